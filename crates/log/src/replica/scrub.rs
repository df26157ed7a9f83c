//! Reads the whole data folder, again and again, so that damage is found while other replicas can still make it good.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use blindnotary_log_client::platform::blocking;
use tokio::time::{Instant, sleep, sleep_until};

use super::core::Core;
use crate::store::{
    archive::Stretch,
    folder::{self, Flaw},
    ledger::Ledger,
    lost,
    raft_log::RaftLog,
    spare::{self, Live},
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
    let mut took = Duration::ZERO;
    loop {
        sleep((took * PAUSE).clamp(LEAST_PAUSE, MOST_PAUSE)).await;
        let begun = Instant::now();
        if let Err(error) = pass(&core, &path, &raft_log).await
            && !core.ledger.jobs.report(&error)
        {
            core.fail(error);
            return;
        }
        took = begun.elapsed();
        core.metrics.scrub_seconds.set(took.as_secs_f64());
    }
}

/// Checks the files that aren't sealed. Gives the number of entries in those, and the rest for the caller to check.
pub(super) async fn begin(core: &Core, path: &Path, raft_log: &RaftLog) -> io::Result<(u64, Vec<Stretch>)> {
    let (path, root, raft_log) = (path.to_owned(), core.credentials.root(), raft_log.clone());
    let ledger = core.ledger.clone();
    core.ledger.jobs.run(move || folder::begin_scrub(&path, root, &raft_log, &ledger)).await
}

async fn pass(core: &Core, path: &Path, raft_log: &RaftLog) -> io::Result<()> {
    let jobs = &core.ledger.jobs;
    let (unsealed, mut stretches) = begin(core, path, raft_log).await?;
    core.metrics.scrubbed.inc_by(unsealed);
    // With a random start, restarts leave no part out for good.
    let first = rand::random_range(0..=stretches.len());
    stretches.rotate_left(first);
    let mut is_whole = true;
    for stretch in stretches {
        let entries = stretch.entries;
        let least = Duration::from_secs_f64(stretch.bytes() as f64 / BYTES_A_SECOND);
        let begun = Instant::now();
        match jobs.run(|| stretch.verify()).await {
            Err(error) if jobs.report(&error) => is_whole = false,
            outcome => outcome?,
        }
        core.metrics.scrubbed.inc_by(entries);
        sleep_until(begun + least.max(begun.elapsed() * (1 + REST))).await;
    }
    if is_whole && core.state().serves() {
        delete_spare(core, path).await?;
    }
    Ok(())
}

async fn delete_spare(core: &Core, path: &Path) -> io::Result<()> {
    let (root, seat, lineage) = (core.credentials.root(), core.id.seat(), core.peers.lineage.clone());
    let (starts, folder) = (core.peers.register.lock().known().clone(), path.to_owned());
    let find = move |ledger: &Ledger| Live { root, seat, lineage, starts, ledger }.find_spare(&folder);
    let spare = if core.has_set_aside { core.ledger.run(find).await? } else { None };
    let folder = path.to_owned();
    // Removing a whole copy takes long, and says nothing about the store's progress.
    blocking(move || spare::delete(&folder, spare.as_deref())).await?;
    core.has_judged_damaged.store(true, SeqCst);
    Ok(())
}

/// The folders to tell the operator of. Most damaged ones are soon deleted, so one counts only after its comparison.
pub(super) fn kept(core: &Core, path: &Path) -> Vec<String> {
    let stays = core.has_judged_damaged.load(SeqCst) && Flaw::Damaged.is_set_aside(path);
    lost::kept(path).into_iter().chain(stays.then(|| Flaw::Damaged.name().into())).collect()
}
