//! Writes a long log straight into a new data folder, for measurements. Through Raft, years would take hours.

use std::{io, sync::mpsc, thread};

use blindnotary_log::{
    ReplicaConfig,
    consensus::lineage::Lineage,
    raft::types::{LogId, RaftId, Vote},
    store::{
        folder::{self, Folder, MARK},
        label::Label,
        leaves::Leaves,
        ledger::Head,
        machine::{Applied, Saved},
        mark::Mark,
        stamp::Stamp,
        tree::{self, Tree},
    },
};
use blindnotary_trust::{Checkpoint, Entry};
use openraft::{StorageHelper, storage::RaftLogStorage};

/// Gives a folder that [`create`](blindnotary_log::create) has just founded a history, as if Raft had committed and purged it.
/// `entries` is rounded up to whole segments. Each other seat then needs a copy, and [`take_seat`].
///
/// `make` is asked for the entries in a range of indexes, on several threads. They aren't judged, and must hold no
/// revocation. `time_ms` is log time after the last.
pub async fn fill(
    config: &ReplicaConfig,
    entries: u64,
    time_ms: u64,
    make: impl Fn(std::ops::Range<u64>) -> Vec<Entry> + Sync,
) -> io::Result<()> {
    let (credentials, seat) = config.identify().map_err(io::Error::other)?;
    let Folder { mut raft_log, ledger, mut machine, .. } =
        Folder::open(&config.data_dir, credentials.root(), seat, false)?;
    if raft_log.last().map(|last| last.index) != Some(0) {
        return Err(io::Error::other("only a log that has just been founded can be filled"));
    }
    let first = ledger.missing_segment()?;
    let (length, segments) = (first.room(), entries.div_ceil(first.room()));
    let build = |number: u64| {
        let mut segment = ledger.segment_at(number * length);
        segment.fill(Leaves::of(&make(number * length..(number + 1) * length))?.iter())?;
        io::Result::Ok(segment)
    };
    let threads = thread::available_parallelism()?.get();
    let mut roots = Tree::default();
    thread::scope(|scope| {
        let start = |worker: usize| {
            let (built, queue) = mpsc::sync_channel(0);
            let mut numbers = (worker as u64..segments).step_by(threads);
            scope.spawn(move || numbers.all(|number| built.send(build(number)).is_ok()));
            queue
        };
        let queues: Vec<_> = (0..threads).map(start).collect();
        queues.iter().cycle().take(segments as usize).try_for_each(|queue| {
            let segment = queue.recv().map_err(io::Error::other)??;
            roots.push(segment.root().ok_or_else(|| io::Error::other("too few entries were made"))?);
            ledger.stage_segment(&segment)
        })
    })?;

    let root = tree::root(segments, |node| roots.get(node).ok_or(io::ErrorKind::NotFound))?;
    let head = Head { checkpoint: Checkpoint { size: segments * length, root }, time_ms, ..Head::default() };
    let stored = StorageHelper::new(&mut raft_log, &mut machine).get_membership().await;
    let members = stored.map_err(io::Error::other)?.effective().as_ref().clone();
    let vote = Vote::new(1, RaftId::founder(0));
    let last = LogId::new(vote.leader_id, 1);
    let saved = Saved { applied: Some(last), members, head };
    ledger.install(&saved.head, &Applied::of(&saved))?;
    raft_log.purge(last).await?;
    raft_log.save_vote(&vote).await?;
    drop((raft_log, ledger, machine));
    folder::await_closed(&config.data_dir).await;
    take_seat(config)
}

/// Makes a copy of a folder that has just been [filled](fill) this replica's own.
pub fn take_seat(config: &ReplicaConfig) -> io::Result<()> {
    let (credentials, seat) = config.identify().map_err(io::Error::other)?;
    let (path, root) = (&config.data_dir, credentials.root());
    Label::write(path, root, RaftId::founder(seat), Lineage::Founded, None)?;
    let folder = Folder::reopen(path, &Label::expect(path, root)?, folder::lock(path)?, |_| Ok(()))?;
    Mark::create(&path.join(MARK), folder.raft_log.last())?;
    Stamp::of(config, seat, &Default::default()).renew()
}
