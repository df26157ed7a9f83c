//! The leader gathers entries into batches, and has Raft commit them.

use std::{sync::Arc, time::Duration};

use blindnotary_log_client::{Refusal, Subject, protocol::message::Obstacle};
use blindnotary_trust::{Entry, RequestSignature};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    core::{Core, LEADER_FRESH, PATIENCE},
    losses::Recorder,
};
use crate::{
    consensus::settings::{LEASE, Raft},
    judge::History,
    raft::types::{Batch, LogId, MAX_BATCH},
};

/// The most appends that wait for a batch. Beyond it they are told to retry.
const MAX_QUEUED: usize = 16 * 1024;
/// Batches on their way at once. While they all are, arrivals gather into the next, so nothing waits for a timer.
const IN_FLIGHT: usize = 4;
/// The same if the quorum is far. They are spread over the round trip, so more of them means a shorter wait for the next.
const FAR_IN_FLIGHT: usize = 12;
/// Full batches gain nothing by waiting, and more of them keep the network and the judge busy at the same time.
const FULL_IN_FLIGHT: usize = 16;
/// An idle leader commits an empty batch this often. That moves log time, and shows everyone that the log is alive.
const TICK: Duration = Duration::from_millis(200);
/// How long a commit is timed at most.
const SLOWEST_COMMIT: Duration = Duration::from_secs(40);
/// How often a wait for a commit checks that this process is running.
const LOOK: Duration = Duration::from_secs(1);
/// With slower syncs, empty batches alone would take up most places, and an entry would wait a whole commit for one.
const SLOW_SYNC: Duration = Duration::from_millis(200);

/// The id of a committed batch, and the verdict on the entry submitted to it.
type Outcome = (LogId, Option<Result<u64, Refusal>>);

/// An entry for the next batch, or none if the caller only wants to see a batch committed.
pub(super) struct Submission {
    entry: Option<Entry>,
    signature: Option<RequestSignature>,
    outcome: oneshot::Sender<Outcome>,
}

/// The way into the queue that [`run`] empties.
#[derive(Clone)]
pub(super) struct Issuer {
    core: Arc<Core>,
    queue: mpsc::Sender<Submission>,
}

impl Issuer {
    pub fn new(core: Arc<Core>) -> (Self, mpsc::Receiver<Submission>) {
        let (queue, submissions) = mpsc::channel(MAX_QUEUED);
        (Self { core, queue }, submissions)
    }

    /// Commits `entry` in a batch that is begun after this call.
    pub async fn submit(&self, entry: Option<Entry>) -> Result<Outcome, Obstacle> {
        self.submit_signed(entry, None).await
    }

    /// Like [`submit`](Self::submit), with the `signature` of the entry's request.
    pub async fn submit_signed(
        &self,
        entry: Option<Entry>,
        signature: Option<RequestSignature>,
    ) -> Result<Outcome, Obstacle> {
        if !self.core.raft()?.is_leader() && !self.core.is_taking_over() {
            return Err(Obstacle::NotLeader);
        }
        if entry.is_some() && self.core.rollback.is_noticed() {
            return Err(Obstacle::NoQuorum);
        }
        let (outcome, committed) = oneshot::channel();
        self.queue.try_send(Submission { entry, signature, outcome }).map_err(|_| Obstacle::Busy)?;
        committed.await.map_err(|_| Obstacle::NoQuorum)
    }

    /// The entry about `subject`, with its index.
    ///
    /// Only a leader that can still commit can say that there is none. Raft's own check would not do: it takes the answer
    /// to a snapshot for a new heartbeat's, however long ago that snapshot was sent.
    pub async fn find(&self, subject: Subject) -> Result<Option<(u64, Entry)>, Obstacle> {
        let find = async || self.core.read(move |ledger| ledger.find(subject)).await;
        if let Some(found) = find().await? {
            return Ok(Some(found));
        }
        self.submit(None).await?;
        find().await
    }
}

pub(super) async fn run(core: Arc<Core>, mut queue: mpsc::Receiver<Submission>) {
    let (mut batches, mut writes) = (JoinSet::new(), JoinSet::new());
    let mut last = Instant::now();
    let mut early_since = None;
    let mut losses = Recorder::default();
    loop {
        while batches.try_join_next().is_some() || writes.try_join_next().is_some() {}
        let (in_flight, gap) = pacing(&core);
        while batches.len() >= if queue.len() >= MAX_BATCH { FULL_IN_FLIGHT } else { in_flight } {
            batches.join_next().await;
        }
        // Unless they are spread over the round trip, batches leave together, and then nothing can.
        if batches.len() > 1
            && queue.len() < MAX_BATCH
            && let Some(gap) = gap
        {
            sleep_until(last + gap).await;
        }
        let mut submissions = Vec::new();
        tokio::select! {
            _ = timeout(TICK, queue.recv_many(&mut submissions, MAX_BATCH)) => {}
            // A replica that has just been elected needs a first batch before it can serve.
            () = election(&core), if !core.is_elected() => {}
        }
        // Raft would turn the batch down, and its clients would each need a round trip to try again.
        let is_early = || (core.is_elected() || core.is_taking_over()) && !core.is_heeded(LEASE);
        while is_early()
            && early_since.get_or_insert_with(Instant::now).elapsed() < core.tempo.stretch(LEADER_FRESH)
        {
            sleep(Duration::from_millis(2)).await;
        }
        early_since.take_if(|_| !is_early());
        let room = MAX_BATCH - submissions.len();
        submissions.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(room));
        // A leader that can't tell the time commits nothing, and hands over.
        if let Some(raft) = core.raft.get().filter(|raft| raft.is_leader())
            && losses.record(&core).await.is_some()
            && let Some(time_ms) = core.batch_time()
        {
            let entries = submissions.iter().filter_map(|submission| submission.entry.clone()).collect();
            let asking = submissions.iter_mut().filter(|submission| submission.entry.is_some());
            let requests = asking.map(|submission| submission.signature.take()).collect();
            let mut batch = Batch::new(time_ms, entries).signed(requests);
            batch.check(|id| core.ledger.recent_key(id));
            let (written, response) = oneshot::channel();
            writes.spawn(timeout(SLOWEST_COMMIT, write(core.clone(), raft.clone(), batch, written)));
            batches.spawn(timeout(core.tempo.stretch(PATIENCE), answer(response, submissions)));
            last = Instant::now();
        }
    }
}

/// How many batches may be on their way, and the least time between two, if a commit takes long.
fn pacing(core: &Core) -> (usize, Option<Duration>) {
    match (core.tempo.sync(), core.far_quorum()) {
        (sync, _) if sync > SLOW_SYNC => (FULL_IN_FLIGHT, Some(sync / 4)),
        (_, Some(round_trip)) => (FAR_IN_FLIGHT, Some(TICK.min(round_trip) / FAR_IN_FLIGHT as u32)),
        _ => (IN_FLIGHT, None),
    }
}

async fn election(core: &Core) {
    core.tempo.forget_commits();
    while !core.is_elected() {
        sleep(Duration::from_millis(10)).await;
    }
}

/// A committed batch's id, and the verdict on each of its entries.
type Written = (LogId, Vec<Result<u64, Refusal>>);

/// Outlasts the clients' patience, so that a commit which was too slow for them stretches it for the next.
async fn write(core: Arc<Core>, raft: Raft, batch: Batch, written: oneshot::Sender<Written>) {
    let begun = Instant::now();
    let (Ok(response), stood_still) = watch_for_pause(raft.client_write(batch)).await else { return };
    // One pause would count once for each batch on its way, and so pass for slow disks.
    if !stood_still {
        core.tempo.note_commit(begun.elapsed().saturating_sub(core.far_quorum().unwrap_or_default()));
    }
    written.send((response.log_id, response.data)).ok();
}

/// The outcome of `work`, and whether this process stood still meanwhile.
async fn watch_for_pause<T>(work: impl Future<Output = T>) -> (T, bool) {
    let mut work = std::pin::pin!(work);
    let mut stood_still = false;
    loop {
        let looked = Instant::now();
        let outcome = timeout(LOOK, &mut work).await;
        stood_still |= looked.elapsed() > 2 * LOOK;
        if let Ok(outcome) = outcome {
            return (outcome, stood_still);
        }
    }
}

/// If the batch's fate is unknown its submissions are dropped, and their clients try again.
async fn answer(response: oneshot::Receiver<Written>, submissions: Vec<Submission>) {
    let Ok((id, verdicts)) = response.await else { return };
    let mut verdicts = verdicts.into_iter();
    for Submission { entry, outcome, .. } in submissions {
        outcome.send((id, entry.and_then(|_| verdicts.next()))).ok();
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_pause_of_the_process_is_told_from_a_slow_commit() {
    let commit = || watch_for_pause(sleep(12 * LOOK));
    assert_eq!(commit().await, ((), false));
    assert_eq!(tokio::join!(commit(), tokio::time::advance(11 * LOOK)).0, ((), true));
}
