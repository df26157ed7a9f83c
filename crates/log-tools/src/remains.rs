//! All that a data folder holds beyond its ledger's head, however damaged or unfinished the folder is.
//!
//! Each part goes through the checks of a replica's start. One that fails is noted as harmed, and read as far as can be.

use std::{
    collections::{BTreeSet, HashMap},
    io,
    path::Path,
    sync::Arc,
};

use blindnotary_log::{
    judge::{History, registered},
    raft::{plan::Plan, types::LogId},
    store::{
        accepted::accepted,
        archive::{GROUP, loose},
        cut_journal::salvage,
        files::{self, unless_damaged},
        folder::{BATCHES, ENTRIES, MARK},
        jobs::Jobs,
        ledger::{Ledger, preview::Preview, snapshot},
        lost::Lists,
        machine::{Applied, Saved},
        mark::Mark,
        raft_log::{RaftLog, Salvaged},
        seen,
        signers::Signers,
        unrefused::Unrefused,
    },
};
use blindnotary_log_client::Subject;
use blindnotary_trust::{Checkpoint, Entry, KeyCertificate, KeyId, RootKey};
use openraft::{LogIdOptionExt, RaftLogReader};

use crate::{archive::Content, mending::Unmended, vouched};

/// Entries that a folder's log had accepted, or would have.
pub(crate) struct Remains {
    root: RootKey,
    /// The ledger that they follow. A replica's `lost/` has none.
    pub ledger: Option<Arc<Ledger>>,
    /// The sound segments at that ledger's start, if a later one is damaged.
    sound: Option<Arc<Ledger>>,
    /// The number of the roster that signed at that ledger's head, if that is known.
    pub roster: Option<u32>,
    /// Who may have signed for the entries of its lists.
    pub listed_signers: Option<Signers>,
    /// Whether any of its lists doesn't say.
    pub lacks_signers: bool,
    /// Those that it knows to be confirmed, in order, each with its index if that is known.
    pub entries: Vec<(Option<u64>, Entry)>,
    /// The others, which may be a deposed leader's.
    pub unconfirmed: Vec<(Option<u64>, Entry)>,
    /// The keys that are registered beyond the ledger.
    keys: HashMap<KeyId, Box<KeyCertificate>>,
    /// The damage that may hide further entries.
    pub harms: BTreeSet<String>,
}

impl Remains {
    fn new(root: RootKey, ledger: Option<Arc<Ledger>>, harms: BTreeSet<String>) -> Self {
        Self {
            root,
            ledger,
            sound: None,
            roster: None,
            listed_signers: None,
            lacks_signers: false,
            entries: Vec::new(),
            unconfirmed: Vec::new(),
            keys: HashMap::new(),
            harms,
        }
    }

    /// Has nothing yet but the signing keys that `keys` register.
    pub fn of_keys(root: RootKey, keys: &[Entry]) -> Self {
        let mut remains = Self::new(root, None, BTreeSet::new());
        remains.note_keys(keys);
        remains
    }

    /// Adds what one of an archive's objects holds.
    pub fn add_object(&mut self, Content { signed: (first, entries), scraps, harm, .. }: Content) {
        self.add(Some(first), entries);
        self.add_vouched(&scraps);
        self.harms.extend(harm);
    }

    /// Reads a replica's `lost/`.
    pub fn of_lost(path: &Path, root: RootKey) -> io::Result<Self> {
        let mut remains = Self::new(root, None, BTreeSet::new());
        remains.add_lists(Lists::lost(path)?);
        Ok(remains)
    }

    /// Reads a data folder that `jobs` has locked. Segments that end a tree which the log `shares` are left out.
    pub async fn of_folder<E: From<io::Error>>(
        path: &Path,
        root: RootKey,
        jobs: Arc<Jobs>,
        unmended: Option<Unmended>,
        shares: &impl AsyncFn(Checkpoint) -> Result<bool, E>,
    ) -> Result<Self, E> {
        let (entries, mut harms) = (path.join(ENTRIES), BTreeSet::new());
        let whole =
            unless_damaged(Ledger::open_to_read::<Applied>(&entries, root, jobs.clone()), &mut harms)?;
        let is_whole = whole.is_some();
        let saved = is_whole.then(|| Saved::read(&entries)).transpose()?;
        let applied = saved.as_ref().and_then(|saved| saved.applied);
        let ledger =
            whole.map_or_else(|| Ledger::open_remains(&entries, root, jobs.clone(), u64::MAX), |(it, _)| it);
        let ledger = Arc::new(ledger);
        let mut remains = Self::new(root, Some(ledger.clone()), harms);
        remains.roster = saved.map(|saved| Plan::of(&saved.members).seats.roster);
        let mut journal = remains.read_journal(path, applied, jobs.clone()).await?;

        // No verdict may rest on a damaged segment's indexes. So the judge gets the segments before it, and a list of the rest.
        let (mut base, mut listed) = (ledger.clone(), Vec::new());
        if let Some(Unmended { number, keys }) = unmended {
            listed.extend(keys.into_iter().map(|key| Entry::KeyRegistered(key.into())));
            remains.note_keys(&listed);
            base = Arc::new(Ledger::open_remains(
                &entries,
                root,
                jobs,
                number.min(ledger.size() >> ledger.archive().height),
            ));
            remains.sound = Some(base.clone());
            listed.extend(remains.readable_from(&ledger, base.size())?);
        }

        // Batches may build on entries that a ledger which has lost its head no longer shows.
        let mut unshown = remains.add_sealed_ahead(&ledger, shares).await?;
        if is_whole {
            unshown.clear();
        } else {
            for tail in unless_damaged(snapshot::tails(&entries), &mut remains.harms)?.unwrap_or_default() {
                let scraps = unless_damaged(files::read(&tail), &mut remains.harms)?.unwrap_or_default();
                remains.add_vouched(&scraps);
                journal.scraps.extend(scraps);
            }
            unshown.extend(remains.keys.values().cloned().map(Entry::KeyRegistered));
            unshown.extend(remains.entries.iter().map(|(_, entry)| entry.clone()));
        }
        if let Some(mut preview) = unless_damaged(Preview::of(&base), &mut remains.harms)? {
            listed.iter().chain(&unshown).for_each(|entry| preview.assume(entry));
            preview.apply(ledger.time_ms(), &[])?;
            let has_gap = is_whole && (ledger.size() - base.size()) >> ledger.archive().height > 0;
            let next = (!has_gap).then(|| applied.next_index());
            let accepted = accepted(preview, next, &journal, &mut remains.harms)?;
            let is_held =
                |id: &LogId| journal.batches.get(&id.index).is_some_and(|batch| batch.log_id == *id);
            let seen = seen::read(path).and_then(|seen| seen.applied).filter(is_held).next_index();
            let confirmed = remains.entries.len() + accepted.partition_point(|(batch, _)| *batch < seen);
            let accepted = accepted.into_iter().map(|(_, entry)| entry).collect();
            remains.add(remains.harms.is_empty().then(|| ledger.size()), accepted);
            remains.doubt_from(confirmed);
        }

        for (number, file) in loose::dropped(&entries)? {
            if let Some(loose::Loose { entries, .. }) = remains.read_segment(&file)? {
                remains.add(Some(number * entries.len() as u64), entries);
            }
        }
        remains.add_lists(Lists::unchecked(path)?);
        Ok(remains)
    }

    /// The key that was registered under `id`, if that can be read.
    pub fn key(&self, id: KeyId) -> Option<Box<KeyCertificate>> {
        self.keys.get(&id).cloned().or_else(|| self.sound.as_ref().or(self.ledger.as_ref())?.key(id).ok()?)
    }

    /// The ledger's revocations, and its entries from `first` on that can be read or that a signature vouches for.
    fn readable_from(&mut self, ledger: &Ledger, first: u64) -> io::Result<Vec<Entry>> {
        let mut all =
            Vec::from_iter(ledger.head().revocations.iter().map(|it| Entry::Revocation(it.clone().into())));
        let mut scanned = None;
        for from in (first..ledger.size()).step_by(1 << GROUP) {
            let number = from >> ledger.archive().height;
            let group = ledger.entries(from..ledger.size().min(from + (1 << GROUP)));
            let entries = match unless_damaged(group, &mut BTreeSet::new())? {
                Some(entries) => entries,
                None if scanned.replace(number) == Some(number) => continue,
                None => self.vouched_in(ledger, number),
            };
            self.note_keys(&entries);
            all.extend(entries);
        }
        Ok(all)
    }

    fn vouched_in(&self, ledger: &Ledger, segment: u64) -> Vec<Entry> {
        let scraps = loose::content(&ledger.archive().segment_path(segment)).unwrap_or_default();
        vouched::entries(&scraps, &self.root, |id| self.key(id))
    }

    /// Adds the signed entries of a damaged segment of the ledger, but for those that the ledger can still read.
    pub fn add_unreadable(&mut self, ledger: &Ledger, number: u64) {
        let mut entries = self.vouched_in(ledger, number);
        entries.retain(|entry| !ledger.find(Subject::of(entry)).is_ok_and(|found| found.is_some()));
        self.add(None, entries);
    }

    /// Adds consecutive entries, the first of which had the index `first`.
    fn add(&mut self, first: Option<u64>, entries: Vec<Entry>) {
        self.note_keys(&entries);
        self.entries.extend((0..).zip(entries).map(|(count, entry)| (first.map(|it| it + count), entry)));
    }

    /// Takes all but the first `confirmed` entries for unconfirmed.
    fn doubt_from(&mut self, confirmed: usize) {
        self.unconfirmed.extend(self.entries.drain(confirmed..));
    }

    fn note_keys(&mut self, entries: &[Entry]) {
        self.keys.extend(entries.iter().cloned().filter_map(registered).map(|key| (key.id(), key)));
    }

    fn add_vouched(&mut self, scraps: &[u8]) {
        self.add(None, vouched::entries(scraps, &self.root, |id| self.key(id)));
    }

    fn add_lists(&mut self, Lists { entries, signers, lacks_signers, scraps, harms }: Lists) {
        let confirmed = self.entries.len();
        self.add(None, entries);
        self.add_vouched(&scraps);
        self.doubt_from(confirmed);
        self.listed_signers = signers;
        self.lacks_signers = lacks_signers;
        self.harms.extend(harms);
    }

    /// Gives a sound segment. Of a damaged one, it adds what is signed.
    fn read_segment(&mut self, file: &Path) -> io::Result<Option<loose::Loose>> {
        let segment = unless_damaged(loose::read(file), &mut self.harms)?;
        if segment.is_none() {
            self.add_vouched(&loose::content(file).unwrap_or_default());
        }
        Ok(segment)
    }

    /// Adds the segments beyond the ledger's head that the log doesn't share. Gives the entries of the last that it does.
    async fn add_sealed_ahead<E: From<io::Error>>(
        &mut self,
        ledger: &Ledger,
        shares: &impl AsyncFn(Checkpoint) -> Result<bool, E>,
    ) -> Result<Vec<Entry>, E> {
        let archive = ledger.archive();
        let first = ledger.size() >> archive.height;
        let mut roots = archive.tree(first).unwrap_or_default();
        let mut last_shared = Vec::new();
        for (number, file) in loose::sealed(&archive.path, first)? {
            let Some(loose::Loose { root, entries }) = self.read_segment(&file)? else { continue };
            roots.push(root);
            if shares(Checkpoint { size: (number + 1) * entries.len() as u64, root: roots.root() }).await? {
                self.note_keys(&entries);
                last_shared = entries;
            } else {
                // The ledger gives those under its head.
                let start = number * entries.len() as u64;
                let skipped = ledger.size().saturating_sub(start);
                self.add(Some(start + skipped), entries.into_iter().skip(skipped as usize).collect());
            }
        }
        let missing =
            (first..archive.count()).map(|number| archive.segment_path(number)).find(|it| !it.exists());
        self.harms.extend(missing.map(|file| format!("{} is missing", file.display())));
        Ok(last_shared)
    }

    /// The batches after `applied`.
    async fn read_journal(
        &mut self,
        path: &Path,
        applied: Option<LogId>,
        jobs: Arc<Jobs>,
    ) -> io::Result<Salvaged> {
        let open = || {
            let log = RaftLog::open(&path.join(BATCHES), jobs)?;
            // Only the mark shows that the journal wasn't cut between two records.
            log.check_end(Some(&Mark::open(&path.join(MARK))?))?;
            log.check_joins(applied).map(|()| log)
        };
        let Some(mut log) = unless_damaged(open(), &mut self.harms)? else { return salvage(path, applied) };
        let batches = log.try_get_log_entries(applied.next_index()..).await?;
        let batches = batches.into_iter().map(|batch| (batch.log_id.index, batch)).collect();
        Ok(Salvaged { batches, unrefused: Unrefused::read(path), ..Salvaged::default() })
    }
}
