//! A replica that is far behind copies the log from a follower before it starts Raft.
//!
//! Raft would have the leader send it all. The leader is on every receipt's path, and no single follower is.

use std::{io, ops::Range, sync::Arc, time::Duration};

use blindnotary_log_client::{
    platform::{blocking, sized},
    protocol::{message::MAX_READ, status::State},
    rpc::unexpected,
};
use futures::{Stream, StreamExt, TryStreamExt, future::select_ok, stream};
use tokio::time::{Instant, timeout};

use super::core::Core;
use crate::{
    consensus::peers::Peer,
    protocol::peer::{PeerReply, PeerRequest},
    store::{leaves::Leaves, ledger::Ledger, segment::Segment},
};

const SEARCH: Duration = Duration::from_secs(1);
/// Short, since a log that has lost this source may need this replica's vote.
const PATIENCE: Duration = Duration::from_secs(2);
/// How many sources may fail without giving anything before the rest is left to the leader.
const ATTEMPTS: usize = 2;
/// Reads under way at once, of about 450 KB each, so that a far source is no slower than its link.
const READ_AHEAD: usize = 16;
/// Segments that are hashed and indexed at once, each on a thread.
const INDEXED: usize = 3;
/// How many segments are copied before the source is asked again how it is doing.
const STRETCH: u64 = 32;
const REPORT: Duration = Duration::from_secs(10);

/// Stages committed entries until little is missing, or no follower gives any more.
pub(super) async fn copy_from_followers(core: &Core) {
    let staged = async || core.read(|ledger| ledger.stage(0, &Leaves::default())).await.unwrap_or(u64::MAX);
    // A shorter gap is probably still in Raft's log, unless the folder is empty.
    let far = sized(if core.found.last.is_none() { MAX_READ } else { 16 * MAX_READ }, 32);
    let mut failures = 0;
    while failures < ATTEMPTS
        && let Some((source, size)) = find_follower(core).await
        && let before = staged().await
        && size.saturating_sub(before) > far
    {
        let Err(error) = copy_from(core, &source).await else { return };
        tracing::warn!(seat = source.id.seat(), %error, "can't copy from a follower");
        failures += usize::from(staged().await == before);
    }
}

/// The first follower to answer, with the size of its log.
async fn find_follower(core: &Core) -> Option<(Peer, u64)> {
    let ask =
        |peer: Arc<Peer>| Box::pin(async move { io::Result::Ok((peer.id, follower_size(&peer).await?)) });
    let others = Some(core.peers.others()).filter(|others| !others.is_empty())?;
    let ((id, size), _) = timeout(SEARCH, select_ok(others.into_iter().map(ask))).await.ok()?.ok()?;
    Some((core.peers.separate(id), size))
}

/// Copies whole segments, and then the rest. It stops if the source comes to lead, or sees no commits.
async fn copy_from(core: &Core, source: &Peer) -> io::Result<()> {
    let mut reported = Instant::now();
    loop {
        let missing = core.read(Ledger::missing_segment).await.map_err(io::Error::other)?;
        let size = follower_size(source).await?;
        let whole = size.saturating_sub(missing.start()) / missing.room();
        if whole == 0 {
            let first =
                core.read(|ledger| ledger.stage(0, &Leaves::default())).await.map_err(io::Error::other)?;
            let stage = async |(from, leaves): (u64, Leaves)| {
                // What is wrong here is the source's fault, and must not pass for damage to this replica's folder.
                (0..leaves.count())
                    .try_for_each(|at| leaves.entry(at).map(drop))
                    .map_err(|_| unexpected())?;
                core.read(move |ledger| ledger.stage(from, &leaves)).await.map(drop).map_err(io::Error::other)
            };
            return fetch(source, first..size, MAX_READ).try_for_each(stage).await;
        }
        copy_segments(core, source, &missing, whole.min(STRETCH)).await?;
        if reported.elapsed() > REPORT {
            reported = Instant::now();
            tracing::info!(
                seat = source.id.seat(),
                entries = missing.start(),
                of = size,
                "copying from a follower"
            );
        }
    }
}

/// Copies `count` segments from `first` on. Some are fetched, some indexed and one sealed, all at the same time.
async fn copy_segments(core: &Core, source: &Peer, first: &Segment, count: u64) -> io::Result<()> {
    let (indexed, mut queue) = tokio::sync::mpsc::channel(1);
    let produce = async move {
        let mut segments = std::pin::pin!(segments(core, source, first, count));
        while let Some(segment) = segments.try_next().await? {
            indexed.send(segment).await.map_err(io::Error::other)?;
        }
        Ok(())
    };
    let seal = async move {
        while let Some(segment) = queue.recv().await {
            core.read(move |ledger| ledger.stage_segment(&segment)).await.map_err(io::Error::other)?;
        }
        io::Result::Ok(())
    };
    let (produced, sealed) = futures::join!(produce, seal);
    sealed.and(produced)
}

/// Replaces the damaged file of the segment that begins at the entry `first`, and says whether a replica gave that.
/// It fails only for this replica's own disk.
pub(super) async fn mend(core: &Core, first: u64) -> io::Result<bool> {
    let damaged = core.ledger.segment_at(first);
    for peer in core.peers.others() {
        let source = core.peers.separate(peer.id);
        let copy = std::pin::pin!(segments(core, &source, &damaged, 1)).try_next().await;
        let error = match copy.and_then(|segment| segment.ok_or_else(unexpected)) {
            Ok(segment) => match core.ledger.run(move |ledger| ledger.mend(&segment)).await? {
                true => return Ok(true),
                false => unexpected(),
            },
            Err(error) => error,
        };
        tracing::warn!(seat = source.id.seat(), %error, "can't copy a segment");
    }
    let Some(segment) = piece_together(core, damaged).await else { return Ok(false) };
    core.ledger.run(move |ledger| ledger.mend(&segment)).await
}

/// Fills a segment that is damaged on every replica with the sound parts of each copy, this replica's own among them.
async fn piece_together(core: &Core, mut segment: Segment) -> Option<Segment> {
    let sources = Vec::from_iter(core.peers.others().iter().map(|peer| core.peers.separate(peer.id)));
    while segment.room() > 0 {
        let (from, end) = (segment.end(), segment.end() + segment.room().min(MAX_READ));
        let mut piece = core.ledger.run(move |ledger| ledger.sound_leaves(from..end)).await.ok();
        let mut sources = sources.iter();
        while piece.is_none() {
            if let Ok(PeerReply::Leaves(leaves)) =
                sources.next()?.call(PeerRequest::Leaves(from), PATIENCE).await
            {
                piece = Some(leaves).filter(|leaves| leaves.count() > 0);
            }
        }
        let piece = piece?;
        segment = blocking(move || segment.fill(piece.iter()).map(|()| segment)).await.ok()?;
    }
    Some(segment)
}

/// The source's `count` segments from `first` on, hashed and indexed here.
fn segments(
    core: &Core,
    source: &Peer,
    first: &Segment,
    count: u64,
) -> impl Stream<Item = io::Result<Segment>> {
    let step = first.room().min(MAX_READ);
    let index = |parts: Vec<(u64, Leaves)>| {
        let mut segment = core.ledger.segment_at(parts[0].0);
        blocking(move || {
            // What is wrong here is the source's fault, and must not pass for damage to this replica's folder.
            segment.fill(parts.iter().flat_map(|(_, leaves)| leaves.iter())).map_err(|_| unexpected())?;
            Ok(segment)
        })
    };
    let parts = fetch(source, first.start()..first.start() + count * first.room(), step);
    let fetched = parts.try_chunks((first.room() / step) as usize).map_err(|failed| failed.1);
    fetched.map_ok(index).try_buffered(INDEXED)
}

/// The leaves in `range`, `step` at a time, each lot with the index of its first.
fn fetch(source: &Peer, range: Range<u64>, step: u64) -> impl Stream<Item = io::Result<(u64, Leaves)>> {
    let end = range.end;
    let read = move |from: u64| async move {
        let patience = PATIENCE * READ_AHEAD as u32;
        let PeerReply::Leaves(given) = source.call(PeerRequest::Leaves(from), patience).await? else {
            return Err(unexpected());
        };
        let mut leaves = Leaves::default();
        leaves.extend(&given, 0..step.min(end - from)).map_err(|_| unexpected())?;
        Ok((from, leaves))
    };
    let reads = stream::iter(range.step_by(step as usize)).map(read).buffered(READ_AHEAD);
    stream::try_unfold(reads, |mut reads| async move {
        Ok(timeout(PATIENCE, reads.try_next()).await??.map(|lot| (lot, reads)))
    })
}

async fn follower_size(peer: &Peer) -> io::Result<u64> {
    match peer.status(PATIENCE).await? {
        status if status.state == State::Follower => Ok(status.size),
        _ => Err(io::Error::other("it is not a serving follower")),
    }
}
