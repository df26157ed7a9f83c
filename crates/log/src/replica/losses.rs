//! The leader notes in the log that entries may be lost, and takes back those that the root has approved.

use std::time::Duration;

use blindnotary_log_client::{
    ID_LEAD, Refusal, Subject,
    protocol::{
        lost::{LostReply, LostRequest},
        message::Obstacle,
    },
};
use blindnotary_trust::{Certificate, Entry, Loss, LossCause, MAX_REPLICAS, Recovered, Role};
use tokio::time::{sleep, timeout};

use super::{
    core::{Core, PATIENCE},
    cosigning,
    issuer::Issuer,
    requests::{No, check_form},
};
use crate::{judge::History, raft::types::Batch, store::ledger::Ledger};

/// No loss is noted this soon after the last entry that it takes: a seat counts as missing only after a longer wait.
const SHORTEST_OUTAGE_MS: u64 = 1000;

/// Sees to it that no batch of a leader comes between a loss and its entry.
#[derive(Default)]
pub(super) struct Recorder {
    /// The causes that the log is known to hold.
    logged: Vec<LossCause>,
}

impl Recorder {
    /// Logs each loss that this leader knows of and the log lacks. Unless it succeeds, no other batch may be made.
    ///
    /// A crash before the commit leaves the cause on the disks, where the next leader finds it.
    pub async fn record(&mut self, core: &Core) -> Option<()> {
        for cause in causes(core) {
            if !self.logged.contains(&cause) {
                timeout(core.tempo.stretch(PATIENCE), Box::pin(record(core, cause))).await.ok()??;
                self.logged.push(cause);
            }
        }
        Some(())
    }
}

/// Why this log has gone on without entries that it may have had.
pub(super) fn causes(core: &Core) -> impl Iterator<Item = LossCause> {
    let restore = core.epoch.as_ref().filter(|epoch| epoch.restore().is_some());
    let given_up =
        |seat| Some(LossCause::SeatGone { seat, term: core.peers.register.lock().given_up_at(seat)? });
    let gone = Vec::from_iter((0..MAX_REPLICAS).filter_map(given_up));
    restore.map(|epoch| LossCause::Restore { epoch: epoch.number }).into_iter().chain(gone)
}

async fn record(core: &Core, cause: LossCause) -> Option<()> {
    let find = async || core.read(move |ledger| ledger.find(Subject::Loss(cause))).await.ok();
    if find().await?.is_some() {
        return Some(());
    }
    // What survived ends where this leader's first entry stands, which Raft commits by itself.
    let leader = core.inspect(|raft| raft.vote.leader_id)?;
    let mut progress = core.progress.clone();
    let is_applied = progress.wait_for(|progress| progress.applied.is_some_and(|id| id.leader_id >= leader));
    let from_ms = is_applied.await.ok()?.head.time_ms;
    if find().await?.is_none() {
        // With fewer clocks, a batch's time may be that of the copy's end.
        let time_ms = core.batch_time().filter(|_| core.peers.clocks().len() + 1 >= core.quorum())?;
        let loss = Loss { cause, from_ms, to_ms: time_ms.max(from_ms) };
        core.raft().ok()?.client_write(Batch::new(time_ms, vec![Entry::Loss(loss)])).await.ok()?;
        find().await??;
        tracing::warn!(
            ?cause,
            from_ms,
            loss.to_ms,
            "entries may be lost; `blindnotary log recover` takes them back"
        );
    }
    Some(())
}

/// Holds back a commitment that is dated seconds ahead. If it were lost at once, it would lie beyond the loss's end, and
/// its session could get a second.
pub(super) async fn await_date(core: &Core, entry: &Entry) {
    let Entry::Commitment { session, .. } = entry else { return };
    let due_ms = session.time_ms().saturating_sub(SHORTEST_OUTAGE_MS);
    if due_ms > core.ledger.time_ms()
        && let Some(wait_ms) = core.batch_time().and_then(|now_ms| due_ms.checked_sub(now_ms))
        && wait_ms + SHORTEST_OUTAGE_MS <= ID_LEAD.as_millis() as u64
    {
        sleep(Duration::from_millis(wait_ms)).await;
    }
}

/// Answers as the leader. `member` is the caller, if it is in good standing.
pub(super) async fn answer(
    core: &Core,
    issuer: &Issuer,
    member: Result<&Certificate, Refusal>,
    request: LostRequest,
) -> Result<LostReply, No> {
    let index = match request {
        LostRequest::Intervals => return Ok(LostReply::Intervals(core.read(Ledger::lost_intervals).await?)),
        LostRequest::Find { session, is_attestation } => {
            let subject = if is_attestation { Subject::Attestation } else { Subject::Commitment }(session);
            let Some((index, _)) = issuer.find(subject).await? else { return Ok(LostReply::Logged(None)) };
            index
        }
        LostRequest::Recover(_) if member?.role() != Role::Operator => return Err(Refusal::NotYours.into()),
        LostRequest::Recover(recovered) => recover(core, issuer, recovered).await?,
    };
    let entry = core.read(move |ledger| ledger.leaves(index..index + 1)?.entry(0)).await?;
    Ok(LostReply::Logged(Some(Box::new((entry, cosigning::receipt(core, index).await?)))))
}

async fn recover(core: &Core, issuer: &Issuer, recovered: Box<Recovered>) -> Result<u64, No> {
    let (session, entry) = (recovered.lost.session, Entry::Recovered(recovered));
    check_form(&entry, &core.credentials.root())?;
    let (_, verdict) = issuer.submit(Some(entry.clone())).await?;
    let verdict = verdict.ok_or(Obstacle::NoQuorum)?;
    let agrees = move |ledger: &Ledger| {
        Ok(ledger.find(Subject::of(&entry))?.is_some_and(|(_, logged)| logged.agrees_with(&entry)))
    };
    if verdict == Err(Refusal::Conflict) && !core.read(agrees).await? {
        tracing::error!(%session, "a lost entry conflicts with the log: its notary has signed for one session twice");
        core.metrics.recovery_conflicts.inc();
    }
    Ok(verdict?)
}
