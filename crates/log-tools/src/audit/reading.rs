//! Brings a mirror up to date. Reading, checking signatures and judging run side by side, in that order.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use blindnotary_log::{judge::History, signatures::Checks, store::ledger::Ledger};
use blindnotary_log_client::protocol::message::MAX_READ;
use blindnotary_trust::{Checkpoint, Entry, KeyId, PreparedKey};
use futures::{StreamExt, stream::FuturesOrdered};
use tokio::{sync::mpsc, time::Instant};

use super::{
    AuditError,
    mirror::{Fetch, Mirror},
};

/// The most reads that are under way at once, which hide a far replica's round trip.
const READS: usize = 8;
/// A read that takes longer shows that the link is full, and more would only hold up whatever else uses it.
const PROMPT: Duration = Duration::from_secs(1);
/// How many batches may wait for the judge, so that the signatures go on while it seals files.
const AHEAD: usize = 32;
/// At this many signing keys in memory, of 20 KiB each, all are forgotten. Those of killed notaries are never retired.
const KEYS: usize = 1 << 13;

/// A log that can be audited.
pub(crate) trait Feed: Fetch {
    /// How many entries one read gives at best.
    const STEP: u64;

    /// The size of each tree that it may [vouch](Self::vouches) for. The last is where it ends.
    fn stops(&self) -> BTreeSet<u64>;

    /// Whether a quorum has `tree`. It asks around only if that `is_wanted`.
    async fn vouches(&self, tree: Checkpoint, is_wanted: bool) -> Result<bool, AuditError>;
}

/// Judges the entries that `feed` has beyond the mirror. `progress` is told how many are done, and of how many.
pub(crate) async fn catch_up<F: Feed>(
    mirror: &mut Mirror,
    feed: &F,
    progress: &mut impl FnMut(u64, u64),
) -> Result<(), AuditError> {
    let stops = feed.stops();
    let end = stops.last().copied().unwrap_or(0);
    let mut from = mirror.size();
    let ranges = std::iter::from_fn(move || {
        let stop = *stops.range(from + 1..).next()?;
        let to = stop.min((from + 1).next_multiple_of(F::STEP));
        Some(std::mem::replace(&mut from, to)..to)
    });
    let (batches, mut queue) = mpsc::channel(AHEAD);
    let keys = Keys { ledger: mirror.ledger(), known: HashMap::new() };
    let judge = async {
        while let Some(checks) = queue.recv().await {
            mirror.add(checks?, feed).await?;
            // A later audit must not rest on what only a minority has said, nor on entries of two histories.
            if feed.vouches(mirror.checkpoint(), mirror.is_save_due()).await? {
                mirror.confirm().await?;
            }
            progress(mirror.size(), end);
        }
        Ok(())
    };
    let read = async {
        read_ahead(feed, ranges, keys, batches).await;
        Ok(())
    };
    futures::try_join!(judge, read).map(drop)
}

/// Queues the entries in `ranges` with their checks under way. It ends at an error, or where the feed has no more.
async fn read_ahead(
    feed: &impl Fetch,
    mut ranges: impl Iterator<Item = Range<u64>>,
    mut keys: Keys,
    batches: mpsc::Sender<Result<Arc<Checks>, AuditError>>,
) -> Option<()> {
    let timed = |range| async move {
        let began = Instant::now();
        (read(feed, range).await, began.elapsed())
    };
    let (mut reads, mut at_once) = (FuturesOrdered::new(), 1usize);
    loop {
        reads.extend(ranges.by_ref().take(at_once.saturating_sub(reads.len())).map(timed));
        let ((entries, outcome), took) = reads.next().await?;
        at_once = if took < PROMPT { at_once + 1 } else { at_once - 1 }.clamp(1, READS);
        let mut entries = entries.into_iter();
        while entries.len() > 0 {
            batches
                .send(Ok(keys.check(entries.by_ref().take(MAX_READ as usize).collect()).await))
                .await
                .ok()?;
        }
        match outcome {
            Ok(true) => {}
            Ok(false) => return None,
            Err(error) => return batches.send(Err(error)).await.ok(),
        }
    }
}

/// The first entries in `range`, and whether those are all.
async fn read(feed: &impl Fetch, range: Range<u64>) -> (Vec<Entry>, Result<bool, AuditError>) {
    let mut entries = Vec::new();
    while let from = range.start + entries.len() as u64
        && from < range.end
    {
        match feed.entries(from, range.end).await {
            Ok(more) if more.is_empty() => return (entries, Ok(false)),
            Ok(more) if entries.is_empty() => entries = more,
            Ok(more) => entries.extend(more),
            Err(error) => return (entries, Err(error)),
        }
    }
    (entries, Ok(true))
}

/// The signing keys in use, as far as the log has been read. A key that is missing here only costs time: the judge
/// then checks its signatures itself. And a second registration of an id is a violation, after which nothing counts.
struct Keys {
    ledger: Arc<Ledger>,
    known: HashMap<KeyId, Arc<PreparedKey>>,
}

impl Keys {
    /// Begins to check the signatures of the next entries.
    async fn check(&mut self, entries: Vec<Entry>) -> Arc<Checks> {
        if self.known.len() >= KEYS {
            self.known.clear();
        }
        let mut earlier = HashSet::new();
        for entry in &entries {
            match entry {
                Entry::KeyRegistered(key) => {
                    _ = self.known.entry(key.id()).or_insert(Arc::new(key.clone().into()))
                }
                Entry::Attestation { key_id, .. } if !self.known.contains_key(key_id) => {
                    earlier.insert(*key_id);
                }
                _ => {}
            }
        }
        if !earlier.is_empty() {
            let look_up = |ledger: &Ledger| {
                let found =
                    earlier.into_iter().filter_map(|id| Some((id, Arc::new(ledger.key(id).ok()??.into()))));
                Ok(Vec::from_iter(found))
            };
            self.known.extend(self.ledger.run(look_up).await.unwrap_or_default());
        }
        let checks = Checks::begin_audit(entries, |id| self.known.get(&id).cloned());
        for entry in checks.entries() {
            if let Entry::KeyRetired { key_id } = entry {
                self.known.remove(key_id);
            }
        }
        checks
    }
}
