//! Reads the whole data folder, again and again, so that damage is found while other replicas can still make it good.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use tokio::time::{Instant, sleep};

use super::core::Core;
use crate::{
    platform::blocking,
    store::{files::damage, folder, ledger::Ledger, raft_log::RaftLog},
};

/// After each step it rests this many times as long, so it takes a twentieth of one core and of the disk's time.
const REST: u32 = 19;
/// After a pass it pauses this many times as long, within the limits below. So an old log idles like a new one.
const PAUSE: u32 = 30;
const LEAST_PAUSE: Duration = Duration::from_secs(10);
const MOST_PAUSE: Duration = Duration::from_secs(24 * 3600);

pub(super) async fn run(core: Arc<Core>, path: PathBuf, raft_log: RaftLog) {
    core.metrics.repair_due.set(0);
    let mut took = Duration::ZERO;
    let error = loop {
        sleep((took * PAUSE).clamp(LEAST_PAUSE, MOST_PAUSE)).await;
        let begun = Instant::now();
        if let Err(error) = pass(&core, &path, raft_log.clone()).await {
            break error;
        }
        took = begun.elapsed();
        core.metrics.scrub_seconds.set(took.as_secs_f64());
    };
    // Damage that nothing reads does no harm yet, and is no reason to leave the log without a quorum.
    let repairable = damage(&error).is_some() && folder::can_repair(core.credentials.certificate().cluster());
    while repairable && !core.status().can_spare(core.id.seat()) {
        if core.metrics.repair_due.set(1) == 0 {
            tracing::warn!(%error, "a repair is due, and waits until the log can spare this replica");
        }
        // Two replicas that both wait must not go at the same moment.
        sleep(Duration::from_millis(rand::random_range(0..5000))).await;
    }
    core.fail(error);
}

async fn pass(core: &Core, path: &Path, raft_log: RaftLog) -> io::Result<()> {
    let jobs = &core.ledger.jobs;
    jobs.run(move || raft_log.verify()).await?;
    let (unsealed, mut stretches) = core.ledger.run(Ledger::begin_scrub).await?;
    core.metrics.scrubbed.inc_by(unsealed);
    // With a random start, restarts leave no part out for good.
    let first = rand::random_range(0..=stretches.len());
    stretches.rotate_left(first);
    for stretch in stretches {
        let entries = stretch.entries;
        let timed = move || {
            let begun = Instant::now();
            stretch.verify().map(|()| begun.elapsed())
        };
        let took = jobs.run(timed).await?;
        core.metrics.scrubbed.inc_by(entries);
        sleep(took * REST).await;
    }
    if core.state().serves() {
        // Removing a whole copy takes long, and says nothing about the store's progress.
        let path = path.to_owned();
        blocking(move || folder::discard_damaged(&path)).await?;
    }
    Ok(())
}
