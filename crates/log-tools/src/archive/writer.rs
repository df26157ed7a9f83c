//! Adds to an archive what the log has confirmed since.
//!
//! A step stores each new segment after its seal, then one piece, and reads all of it back. So a crash leaves every
//! entry that was stored under a quorum's signatures, and the next step keeps the segments. Nothing is kept on this host.
//!
//! A running archiver lets pieces go on past the end of a segment, until that has been stored beside the steps.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use blindnotary_log::{
    protocol::backup::RestorePoint,
    store::{label, leaves::Leaves},
};
use blindnotary_log_client::{LogError, Reader, Signed, protocol::message::MAX_READ};
use blindnotary_trust::{Checkpoint, Digest, Entry, RootKey};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{
    Archive, ArchiveError,
    history::History,
    layout::{self, HEIGHT, LABEL, Piece, PieceName, SEGMENT, SegmentName, TAILS, folder_of, short},
    point::{self, Source},
    prefix::Prefix,
    reminder::End,
    reread::Share,
    seal::{Footing, Seal, Warrant, keys_in},
    store::Store,
};

/// How long a replica has for a step of few entries. Another then takes its place.
const FEW_ENTRIES: Duration = Duration::from_secs(2);
/// How long it has for each question of any other step. With the reads that are under way at once, it must so give
/// more entries a second than a full fleet appends.
const MANY_ENTRIES: Duration = Duration::from_secs(5);
/// How long the last replica that a step tries has. The link itself may be slow, so it gets fewer reads at once.
const LAST_TRY: Duration = Duration::from_secs(60);
const LAST_READ_AHEAD: usize = 2;
/// A step of more entries stores any segment that it fills.
const MAX_DEFERRED: u64 = SEGMENT / 4;
const READ_AHEAD: usize = 8;
/// How many replicas a step tries.
const ATTEMPTS: usize = 3;
const OTHER_ENTRIES: ArchiveError = ArchiveError::Unsigned("other entries than a quorum has signed");

/// What an archive holds after a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Archived {
    /// Its tree.
    pub checkpoint: Checkpoint,
    /// Log time at its end, in milliseconds since the Unix epoch.
    pub ends_ms: u64,
    /// The number of its epoch.
    pub epoch: u32,
    /// How many entries this step has fetched.
    pub copied: u64,
    /// How many bytes it has stored.
    pub sent: u64,
}

/// Writes an archive. Any number may write the same one at once.
pub struct Archiver {
    archive: Archive,
    /// The history as the last step read it back, with the name of its folder.
    last: Mutex<Option<(String, History)>>,
    /// Whether the store may hold less than that.
    is_in_doubt: AtomicBool,
    looked_at: Mutex<BTreeSet<PieceName>>,
    /// Whether a step leaves slow work to other calls.
    defers: bool,
    /// The last segment that such a call has stored and read back.
    stored: Mutex<Option<SegmentName>>,
    /// Damage that has outlasted a piece with all the entries, so that storing them again can't mend it.
    lasting: Mutex<Option<String>>,
}

/// One step's work.
struct Step<'a> {
    archive: &'a Archive,
    replica: &'a Reader,
    /// The checkpoint that the step leads to.
    warrant: Warrant,
    /// How long the replica has for each question.
    patience: Duration,
    /// Whether a segment that it fills may go into a piece.
    defers: bool,
    prefix: Prefix,
    copied: u64,
    sent: u64,
}

impl Archiver {
    /// Like [`Archive::new`], and makes the folder if it is one.
    pub fn new(place: &str, root: RootKey) -> Result<Self, ArchiveError> {
        let archive = Archive::new(place, root)?;
        if matches!(&*archive.store, Store::Folder(path) if path.join(label::LABEL).exists()) {
            return Err(ArchiveError::Place(
                "it is a replica's data folder, or a backup by a release up to 0.5.0; keep it, and name a new folder".into(),
            ));
        }
        archive.store.create()?;
        let (last, is_in_doubt, looked_at, stored, lasting) = Default::default();
        Ok(Self { archive, last, is_in_doubt, looked_at, defers: false, stored, lasting })
    }

    /// Keeps steps short, so that new entries never wait for a segment's megabytes. The caller must then call
    /// [`store_segment`](Self::store_segment) and [`tidy`](Self::tidy) now and then, beside the steps.
    pub fn deferring(self) -> Self {
        Self { defers: true, ..self }
    }

    /// Stores every entry that had a receipt at the call. `sources` are the log's replicas, or one that is [named](Source::named).
    pub async fn step(&self, sources: &[Source]) -> Result<Archived, ArchiveError> {
        let (mut shunned, mut failure) = (None, None);
        for left in (0..ATTEMPTS).rev() {
            let answer = match point::agreed(sources, &self.archive.root, shunned).await {
                Ok(answer) => answer,
                Err(error) if shunned.take().is_none() => return Err(error),
                Err(_) => continue,
            };
            let replica = answer.reader;
            match self.extend_to(answer.point, replica, left > 0).await {
                Err(error @ ArchiveError::Unsigned(_)) => {
                    tracing::warn!(replica = replica.address(), %error, "can't archive from a replica");
                    failure = Some(error);
                }
                Err(
                    error @ (ArchiveError::Log(_) | ArchiveError::Behind { .. } | ArchiveError::OtherHistory),
                ) => {
                    failure = Some(error);
                }
                Ok(archived) if !self.defers => {
                    // The archive is whole without that.
                    self.tidy().await.ok();
                    return Ok(archived);
                }
                outcome => return outcome,
            }
            shunned = Some(replica.address());
        }
        Err(failure.expect("the first attempt has failed"))
    }

    /// If it `is_brisk`, it soon gives up on a slow replica.
    pub(super) async fn extend_to(
        &self,
        mut point: RestorePoint,
        replica: &Reader,
        is_brisk: bool,
    ) -> Result<Archived, ArchiveError> {
        let (archive, folder) = (&self.archive, folder_of(point.signed.cosignatures.origin));
        let last =
            self.last.lock().clone().filter(|(name, _)| *name == folder && !self.is_in_doubt.load(Relaxed));
        let mut history = match last {
            Some((_, history)) => history,
            None => self.open(&folder).await?,
        };
        history.harm.take_if(|why| history.point.is_some() && self.lasting.lock().as_ref() == Some(&*why));
        let (saved, tree, held) =
            (point.saved.head.checkpoint, point.signed.checkpoint, history.prefix.size());
        let is_short = is_brisk && tree.size.saturating_sub(held) <= MAX_READ;
        let patience = match (is_brisk, is_short) {
            (_, true) => FEW_ENTRIES,
            (true, _) => MANY_ENTRIES,
            _ => LAST_TRY,
        };
        let (warrant, prefix, ends_ms) =
            ((&point).into(), (*history.prefix).clone(), point.saved.head.time_ms);
        let is_sound = history.point.is_some() && history.harm.is_none();
        let defers = self.defers && is_sound && tree.size.saturating_sub(held) <= MAX_DEFERRED;
        let mut step = Step { archive, replica, warrant, patience, defers, prefix, copied: 0, sent: 0 };
        if let Some((name, _)) = history.prefix.unstored() {
            // No piece may reach past two segments' ends.
            step.defers &= tree.size >> HEIGHT == held >> HEIGHT;
            if *self.stored.lock() == Some(name) {
                step.prefix.note_stored();
            } else if !step.defers {
                step.sent += store_unstored(archive, &history).await?;
                step.prefix.note_stored();
            }
        }
        // A later roster's signatures give a restore its seats.
        let is_news = |last: &RestorePoint| {
            let [before, now] = [last, &point].map(|it| it.signed.cosignatures.roster().number);
            saved.size >= held && (tree.size > held || now > before)
        };
        let needs_whole = history.harm.is_some() || step.prefix.held_start() > history.prefix.held_start();
        let needs_piece = needs_whole || history.has_hidden_end();
        let is_due = history.point.as_ref().is_none_or(is_news) || needs_piece && saved.size >= held;
        let fetch = async {
            step.check_continues(&history, tree).await?;
            if is_due { step.fetch(saved, tree).await } else { Ok(()) }
        };
        // Storing a segment takes time that isn't the replica's, so such a step is limited only question by question.
        if is_short && tree.size >> HEIGHT == held >> HEIGHT {
            in_time(replica, patience, fetch).await?;
        } else {
            // It may fail after it has stored a seal.
            self.is_in_doubt.store(true, Relaxed);
            fetch.await?;
        }
        self.is_in_doubt.store(true, Relaxed);
        if is_due {
            point.saved.head.checkpoint = tree;
            // A reader takes them from the entries.
            point.saved.head.revocations = Default::default();
            let is_whole = !is_sound || step.prefix.held_start() > history.prefix.held_start();
            let start = if is_whole { step.prefix.held_start() } else { history.next_start(tree.size) };
            // A running archiver's next piece shows soon enough that this one was there.
            step.store_piece(&folder, &history, start, point, !self.defers).await?;
        } else if let Some(last) = history.point.clone().filter(|_| is_sound && !history.is_capped()) {
            step.store_piece(&folder, &history, held, last, false).await?;
        }

        let Step { copied, sent, .. } = step;
        history = archive.history(&folder).await?;
        let due = if is_due { tree.size } else { held };
        let Some(RestorePoint { signed, .. }) =
            history.point.clone().filter(|point| point.signed.checkpoint.size >= due)
        else {
            // Whatever took the pieces may have taken segments too.
            archive.histories.lock().await.entry(folder.clone()).or_default().forget();
            return Err(ArchiveError::Damaged(
                history.harm.unwrap_or_else(|| format!("{TAILS}/{folder} lacks what was stored in it")),
            ));
        };
        if is_due && !is_sound {
            if let Some(why) = &history.harm {
                tracing::warn!(
                    why,
                    "the archive has every entry, and an object that can't be used; remove that"
                );
            }
            self.lasting.lock().clone_from(&history.harm);
        }
        *self.last.lock() = Some((folder, history));
        self.is_in_doubt.store(false, Relaxed);
        let (checkpoint, epoch) = (signed.checkpoint, signed.cosignatures.origin.epoch());
        Ok(Archived { checkpoint, ends_ms, epoch, copied, sent })
    }

    pub(super) fn archive(&self) -> &Archive {
        &self.archive
    }

    /// The folder of the history that the last step read back, and that history's end.
    pub(super) fn last_end(&self) -> Option<(String, End)> {
        let last = self.last.lock();
        let (folder, history) = last.as_ref()?;
        Some((folder.clone(), End { signed: history.furthest.clone()?, dated: history.last_dated() }))
    }

    /// Stores the segment that a step has filled and left, if one has. Gives the number of bytes.
    pub async fn store_segment(&self) -> Result<u64, ArchiveError> {
        let Some((_, history)) = self.last.lock().clone() else { return Ok(0) };
        let name = history.prefix.unstored().map(|(name, _)| name);
        if name.is_none() || name == *self.stored.lock() {
            return Ok(0);
        }
        let sent = store_unstored(&self.archive, &history).await?;
        *self.stored.lock() = name;
        Ok(sent)
    }

    /// Deletes the pieces that others have replaced.
    pub async fn tidy(&self) -> Result<(), ArchiveError> {
        let Some((folder, history)) = self.last.lock().clone() else { return Ok(()) };
        let leftover = self.find_leftover(&history).await;
        let replaced = history.replaced().chain(leftover).map(|name| name.path(&folder));
        self.archive.store.delete(replaced.collect()).await
    }

    /// A piece that a segment has replaced, and that a crash or a slower archiver has left. Each is looked at once.
    async fn find_leftover<'a>(&self, history: &'a History) -> Option<&'a PieceName> {
        let name = {
            let mut looked_at = self.looked_at.lock();
            looked_at.retain(|name| history.unplaced.contains(name));
            history.unplaced.iter().find(|name| looked_at.insert(**name))?
        };
        let root = self.archive.root_at(&history.prefix, name.end).await.ok()??;
        (short(root) == name.after).then_some(name)
    }

    async fn open(&self, folder: &str) -> Result<History, ArchiveError> {
        let (archive, label) = (&self.archive, layout::label(self.archive.root));
        let mut history = archive.history(folder).await?;
        // A step that was cut off may have left a seal, and no piece.
        let sealed = archive.last_sealed(folder, history.prefix.count()).await?;
        history.furthest = history.furthest.into_iter().chain(sealed).max_by_key(|it| it.checkpoint.size);
        match archive.has_label(history.point.is_some() && history.harm.is_none()).await? {
            Some(true) => {}
            Some(false) => archive.store.put(LABEL, label).await?,
            None => {
                archive.store.put_new(LABEL, label).await?;
                // Another fleet may have been first.
                archive.has_label(false).await?;
            }
        }
        Ok(history)
    }

    /// Reads the last step's history anew, as a restore would, but only a `share` of its segments. It stores any of
    /// their seals that is missing. If it finds damage, the next step stores those entries again. It can run beside a step.
    pub async fn check(&self, share: Share) -> Result<(), ArchiveError> {
        let Some((folder, History { prefix, point: Some(point), .. })) = self.last.lock().clone() else {
            return Ok(());
        };
        let own = &self.archive;
        let fresh = own.anew(own.unreadable.clone());
        let found = fresh.history(&folder).await?;
        let mut harm = found.harm;
        if fresh.has_label(true).await? != Some(true) || found.prefix.size() < prefix.size() {
            harm.get_or_insert_with(|| "it has lost objects".into());
        }
        let mut chosen = BTreeSet::from_iter(share.of(prefix.stored()));
        // If the tail is lost, the last seal vouches for every segment.
        if let Some(last) = prefix.stored().last()
            && fresh.seal(&folder, last).await?.is_none()
        {
            chosen.insert(*last);
        }
        let reseal = async |name: SegmentName, leaves: &Leaves| {
            if fresh.seal(&folder, &name).await?.is_some() {
                return Ok(());
            }
            own.store.put(&name.seal_path(&folder), Seal::of(&prefix, &point, &name, leaves).encode()).await
        };
        let Some(why) = fresh.read_each(chosen, reseal).await?.or(harm) else { return Ok(()) };
        own.histories.lock().await.entry(folder).or_default().forget();
        self.is_in_doubt.store(true, Relaxed);
        Err(ArchiveError::Damaged(why))
    }
}

/// Stores the segment whose entries `history` has only in pieces, after its seal, and reads it back.
async fn store_unstored(archive: &Archive, history: &History) -> Result<u64, ArchiveError> {
    let History { folder, prefix, point: Some(point), .. } = history else { return Ok(0) };
    let Some((name, leaves)) = prefix.unstored() else { return Ok(0) };
    archive.store.put(&name.seal_path(folder), Seal::of(prefix, point, &name, leaves).encode()).await?;
    archive.store.put(&name.to_string(), leaves.bytes().to_vec()).await?;
    archive.segment(name).await?;
    Ok(leaves.bytes().len() as u64)
}

impl Step<'_> {
    async fn replicas_root(&self, size: u64) -> Result<Option<Digest>, LogError> {
        in_time(self.replica, self.patience, self.replica.root(size)).await
    }

    /// Fails unless the replica's log begins with all that the archive has had under this origin.
    async fn check_continues(&self, history: &History, tree: Checkpoint) -> Result<(), ArchiveError> {
        let Some(held) = history.furthest.as_ref().map(|it| it.checkpoint).filter(|held| *held != tree)
        else {
            return Ok(());
        };
        let lags = match self.replicas_root(held.size).await? {
            Some(root) if root == held.root => return Ok(()),
            Some(_) => false,
            None => {
                self.archive.root_at(&history.prefix, tree.size).await?.is_none_or(|root| root == tree.root)
            }
        };
        Err(if lags {
            ArchiveError::Behind { has: tree.size, held: held.size }
        } else {
            ArchiveError::OtherHistory
        })
    }

    /// Brings the prefix up to the signed `tree`, and stores the segments that it fills.
    ///
    /// Under load, signatures are often ahead of the state that a replica gives, which ends at `saved`. That state holds
    /// for the signed tree too, if only notaries' entries lie between.
    async fn fetch(&mut self, saved: Checkpoint, tree: Checkpoint) -> Result<(), ArchiveError> {
        let is_far = saved.size >> HEIGHT > self.prefix.count() + 1;
        let stored =
            if is_far { self.archive.list_segments(self.prefix.count()).await? } else { BTreeSet::new() };
        while self.prefix.size() < tree.size {
            self.skip_stored(&stored, saved.size).await?;
            let range = self.prefix.size()..tree.size.min(self.prefix.tail_start() + SEGMENT);
            let (replica, patience) = (self.replica, self.patience);
            let parts = range.clone().step_by(MAX_READ as usize);
            let read = |from: u64| {
                in_time(replica, patience, read_range(replica, from..range.end.min(from + MAX_READ)))
            };
            let ahead = if patience == LAST_TRY { LAST_READ_AHEAD } else { READ_AHEAD };
            let mut parts = stream::iter(parts).map(read).buffered(ahead);
            while let Some(entries) = parts.try_next().await? {
                let from = self.prefix.size();
                if !entries.iter().skip(saved.size.saturating_sub(from) as usize).all(is_a_notarys) {
                    return Err(LogError::Unavailable("the log is being changed".into()).into());
                }
                let leaves =
                    Leaves::of(&entries).map_err(|_| ArchiveError::Unsigned("an entry that is too long"))?;
                self.prefix.extend(from, &leaves);
                self.copied += leaves.count();
            }
            let count = self.prefix.count();
            self.prefix.close();
            if let Some((name, leaves)) =
                self.prefix.unstored().filter(|(it, _)| it.number == count && !self.defers)
            {
                let leaves = leaves.clone();
                self.store_seal(&name, &leaves).await?;
                self.put(&name.to_string(), leaves.bytes().to_vec()).await?;
                self.archive.segment(name).await?;
                self.prefix.note_stored();
            }
        }
        match self.prefix.checkpoint() == tree {
            true => Ok(()),
            false => Err(OTHER_ENTRIES),
        }
    }

    /// A follower of release 0.6.0 gives no path. A later [check](Archiver::check) then stores the seal.
    async fn store_seal(&mut self, name: &SegmentName, leaves: &Leaves) -> Result<(), ArchiveError> {
        let Signed { checkpoint, cosignatures } = &self.warrant.signed;
        let asked = async { Ok::<_, LogError>(self.replica.path(name.end() - 1, checkpoint.size).await) };
        let Some(path) = in_time(self.replica, self.patience, asked).await? else { return Ok(()) };
        let path = path.get(HEIGHT.into()..).ok_or(OTHER_ENTRIES)?.to_vec();
        let seal = Seal { warrant: self.warrant.clone(), path, keys: keys_in(leaves) };
        seal.root_at_end(name).filter(|root| *root == self.prefix.checkpoint().root).ok_or(OTHER_ENTRIES)?;
        self.put(&name.seal_path(&folder_of(cosignatures.origin)), seal.encode()).await
    }

    /// Passes over segments below `size` that an earlier run has stored, or that an earlier history shares.
    async fn skip_stored(&mut self, stored: &BTreeSet<SegmentName>, size: u64) -> Result<(), ArchiveError> {
        let after = |number: u64, base: u64| {
            SegmentName::numbered(stored, number)
                .filter(move |name| name.before == base && name.end() <= size)
        };
        for first in after(self.prefix.count(), self.prefix.base()) {
            let run = std::iter::successors(Some(first), |last| after(last.number + 1, last.after).next());
            let run = Vec::from_iter(run);
            // The log has the first `shared`, and not the first `parted`.
            let (mut shared, mut parted) = (0, run.len() + 1);
            while parted - shared > 1 {
                let count = shared.midpoint(parted);
                let last = run[count - 1];
                match self.replicas_root(last.end()).await?.map(short) == Some(last.after) {
                    true => shared = count,
                    false => parted = count,
                }
            }
            if shared > 0 {
                // A segment is stored only once the one before has been read back. So only the last is in doubt.
                let is_sound = self.archive.segment(*run[shared - 1]).await.is_ok();
                run[..shared - usize::from(!is_sound)]
                    .iter()
                    .for_each(|name| _ = self.prefix.push(name.hash));
                return if is_sound { Box::pin(self.skip_stored(stored, size)).await } else { Ok(()) };
            }
        }
        Ok(())
    }

    /// Stores the entries from the index `start` on, with their restore point. The earlier pieces are in `history`.
    /// If it `caps` them, an empty piece follows.
    async fn store_piece(
        &mut self,
        folder: &str,
        history: &History,
        start: u64,
        point: RestorePoint,
        caps: bool,
    ) -> Result<(), ArchiveError> {
        let (prefix, tree) = (&self.prefix, self.prefix.checkpoint());
        // A piece that begins with a segment says that all earlier segments are stored.
        let start = start - u64::from(prefix.unstored().is_some() && start == prefix.tail_start());
        // Of two pieces with the same entries the greater name stays, which must be the one that has the later seats.
        let random = u64::from(point.signed.cosignatures.roster().number) << 48 | rand::random::<u64>() >> 16;
        let name = PieceName { end: tree.size, start, after: short(tree.root), random };
        let encode = |start: u64, keys| {
            let piece =
                Piece { base: prefix.base(), leaves: prefix.leaves(start..tree.size), point: point.clone() };
            piece.encode(&Footing { peaks: prefix.peaks(start), keys })
        };
        let keys = keys_in(&prefix.leaves(history.start_before(start)..start));
        // Release 0.6.0 sees only the empty piece after one that crosses, and so says that its copy is cut short.
        let empty = (name.crosses() || caps && start < tree.size)
            .then(|| (PieceName { start: tree.size, ..name }, encode(tree.size, Vec::new())));
        for (name, bytes) in [(name, encode(start, keys))].into_iter().chain(empty) {
            self.put(&name.path(folder), bytes).await?;
        }
        Ok(())
    }

    async fn put(&mut self, name: &str, bytes: Vec<u8>) -> Result<(), ArchiveError> {
        self.sent += bytes.len() as u64;
        self.archive.store.put(name, bytes).await
    }
}

/// Gives up on `work` that `replica` holds up for longer than `patience`.
async fn in_time<T, E: From<LogError>>(
    replica: &Reader,
    patience: Duration,
    work: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let late = |_| LogError::Unavailable(format!("{}: it is too slow", replica.address()));
    timeout(patience, work).await.map_err(late)?
}

/// Whether the entry leaves log time, the members and the revocations as they were.
fn is_a_notarys(entry: &Entry) -> bool {
    use Entry::{Attestation, Commitment, KeyRegistered, KeyRetired, Recovered};
    matches!(
        entry,
        Commitment { .. } | Attestation { .. } | KeyRegistered(_) | KeyRetired { .. } | Recovered(_)
    )
}

/// Every entry in `range`, which the replica must have.
pub(crate) async fn read_range(replica: &Reader, range: Range<u64>) -> Result<Vec<Entry>, LogError> {
    let mut entries = Vec::new();
    while let from = range.start + entries.len() as u64
        && from < range.end
    {
        entries.extend(replica.entries(from, range.end).await?);
    }
    Ok(entries)
}
