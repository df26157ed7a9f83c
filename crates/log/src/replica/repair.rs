//! Deals with damage, whatever has met it. The replica goes on serving all that doesn't need the damaged file.
//!
//! A sealed file is made anew. For any other, the replica gives up its folder and copies the log from the others, but
//! only once they can spare it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use blindnotary_log_client::protocol::status::State;
use futures::future::join_all;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{copy, core::Core, leadership, scrub};
use crate::{
    consensus::peers::Peer,
    store::{
        archive::Stretch,
        files::{damage, damaged},
        raft_log::RaftLog,
    },
};

const PAUSE: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(1);
/// How long it shows that it is about to leave. One that left just before is back within that time, as recovering.
const NOTICE: Duration = Duration::from_secs(2);
/// How often work may fail on damage that no checksum shows, before the folder is taken to be at fault.
const UNEXPLAINED: u32 = 5;

/// What became of a report of damage.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    /// No file is damaged.
    Unexplained,
    Mended,
    /// It needs a segment that no replica has given. A rebuild would need the same.
    Waits,
    NeedsRebuild,
}

pub(super) async fn run(
    core: Arc<Core>,
    path: PathBuf,
    raft_log: RaftLog,
    mut reports: watch::Receiver<BTreeSet<String>>,
) {
    core.metrics.repair_due.set(0);
    let mut unexplained = 0;
    let error = loop {
        reports.wait_for(|reports| !reports.is_empty()).await.ok();
        if let Err(error) = attend(&core, &path, &raft_log, &mut unexplained).await {
            break error;
        }
    };
    core.fail(error);
}

/// Returns once no damage is left. Fails with the damage for which the folder must go now, or with a failed write.
///
/// `unexplained` counts the rounds with such a report since a file was last mended.
async fn attend(core: &Core, path: &Path, raft_log: &RaftLog, unexplained: &mut u32) -> io::Result<()> {
    let mut open = BTreeMap::new();
    loop {
        let new = core.ledger.jobs.take_reports();
        let is_met_again = !new.is_empty();
        let reports: BTreeSet<String> = std::mem::take(&mut open).into_keys().chain(new).collect();
        if reports.is_empty() {
            return Ok(());
        }
        for report in reports {
            let outcome = examine(core, path, raft_log, &report).await?;
            open.insert(report, outcome);
        }
        let any = |wanted: Outcome| open.values().any(|outcome| *outcome == wanted);
        *unexplained =
            if any(Outcome::Mended) { 0 } else { *unexplained + u32::from(any(Outcome::Unexplained)) };
        open.retain(|_, outcome| {
            if *outcome == Outcome::Unexplained && *unexplained >= UNEXPLAINED {
                *outcome = Outcome::NeedsRebuild;
            }
            matches!(outcome, Outcome::Waits | Outcome::NeedsRebuild)
        });
        let was_due = core.metrics.repair_due.set(i64::from(!open.is_empty())) > 0;
        if let Some((why, outcome)) =
            open.iter().max_by_key(|(_, outcome)| **outcome == Outcome::NeedsRebuild)
        {
            if !core.keyring.can_repair() {
                return Err(damaged(why));
            }
            if !was_due {
                tracing::warn!(why, "a repair is due, and waits for the other replicas");
            }
            if !was_due || is_met_again && *outcome == Outcome::NeedsRebuild {
                // A follower may need what this replica can't read.
                leadership::hand_over(core).await;
            }
            if *outcome == Outcome::NeedsRebuild && take_turn(core).await {
                return Err(damaged(why));
            }
            // Two that gave notice at the same moment must not do so again.
            sleep(Duration::from_millis(rand::random_range(500..3000))).await;
        }
        sleep(PAUSE).await;
    }
}

async fn examine(core: &Core, path: &Path, raft_log: &RaftLog, report: &str) -> io::Result<Outcome> {
    let stretches = core.ledger.stretches_named(report);
    let Some(file) = stretches.first().cloned() else {
        return match scrub::begin(core, path, raft_log).await {
            Ok(_) => Ok(Outcome::Unexplained),
            Err(error) if damage(&error).is_none() => Err(error),
            Err(error) if core.ledger.stretches_named(&error.to_string()).is_empty() => {
                Ok(Outcome::NeedsRebuild)
            }
            Err(error) => {
                core.ledger.jobs.report(&error);
                Ok(Outcome::Waits)
            }
        };
    };
    if is_sound(core.ledger.jobs.run(|| stretches.into_iter().try_for_each(Stretch::verify)).await)? {
        return Ok(Outcome::Unexplained);
    }
    let mended = match file.first {
        Some(first) => copy::mend(core, first).await,
        None => core.ledger.run(move |ledger| ledger.merge_again(&file)).await.map(|()| true),
    };
    match mended {
        Ok(true) => {
            tracing::error!(why = report, "a sealed file was damaged, and has been made anew");
            core.metrics.mended.inc();
            Ok(Outcome::Mended)
        }
        // Damage in a file that this one is made from has been reported, and comes first.
        unmended => is_sound(unmended.map(drop)).map(|_| Outcome::Waits),
    }
}

/// Whether work met no damage. Any other failure is passed on.
fn is_sound(outcome: io::Result<()>) -> io::Result<bool> {
    match outcome {
        Err(error) if damage(&error).is_some() => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

/// Whether this replica may leave now. It stops counting as a serving one before it counts the others, so of two that
/// want to leave, at least one knows of the other.
async fn take_turn(core: &Core) -> bool {
    let before = states(core).await;
    if !can_be_spared(core, &before) {
        return false;
    }
    leadership::hand_over(core).await;
    if core.is_elected() {
        return false;
    }
    core.is_leaving.store(true, SeqCst);
    sleep(NOTICE).await;
    let now = states(core).await;
    // One that has just fallen silent may be setting its folder aside.
    let leaves = can_be_spared(core, &now) && before.keys().all(|seat| now.contains_key(seat));
    core.is_leaving.store(leaves, SeqCst);
    leaves
}

/// What each other seat says now, if it answers.
async fn states(core: &Core) -> BTreeMap<u8, State> {
    let ask = |peer: Arc<Peer>| async move {
        let status = timeout(PATIENCE, peer.status(PATIENCE)).await.ok()?.ok()?;
        Some((status.seat, status.state))
    };
    join_all(core.peers.others().into_iter().map(ask)).await.into_iter().flatten().collect()
}

/// Whether a quorum of the others serve, and none is catching up or is ahead in line to leave.
fn can_be_spared(core: &Core, states: &BTreeMap<u8, State>) -> bool {
    let goes_first = |(seat, state): (&u8, &State)| match state {
        State::Recovering | State::Learner => true,
        State::Lagging => *seat < core.id.seat(),
        State::Stalled | State::Follower | State::Leader => false,
    };
    states.values().filter(|state| state.serves()).count() >= core.quorum() && !states.iter().any(goes_first)
}
