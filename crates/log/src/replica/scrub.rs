//! Reads the whole data folder, again and again, so that damage is found while other replicas can still make it good.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use tokio::time::{Instant, sleep, sleep_until};

use super::{copy, core::Core};
use crate::{
    platform::blocking,
    store::{files::damage, folder, ledger::Ledger, raft_log::RaftLog},
};

/// About 320,000 entries a second, for which hashing takes a hundredth of one core.
const BYTES_A_SECOND: f64 = 48e6;
/// After each step it rests at least this many times as long, so it takes at most a fifth of a slow disk's time.
const REST: u32 = 4;
/// After a pass it pauses this many times as long, within the limits below.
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
        let (entries, first) = (stretch.entries, stretch.first);
        let least = Duration::from_secs_f64(stretch.bytes() as f64 / BYTES_A_SECOND);
        let begun = Instant::now();
        let outcome = jobs.run(|| stretch.verify()).await;
        let next = begun + least.max(begun.elapsed() * (1 + REST));
        if let Err(error) = outcome {
            let Some(first) = first.filter(|_| damage(&error).is_some()) else { return Err(error) };
            if !copy::mend(core, first).await {
                return Err(error);
            }
            tracing::error!(%error, "a sealed file was damaged, and has been copied from another replica");
            core.metrics.mended.inc();
        }
        core.metrics.scrubbed.inc_by(entries);
        sleep_until(next).await;
    }
    if core.state().serves() {
        // Removing a whole copy takes long, and says nothing about the store's progress.
        let path = path.to_owned();
        blocking(move || folder::discard_damaged(&path)).await?;
    }
    Ok(())
}
