//! What an auditor remembers of the log. It is a ledger as a replica's is, so its memory doesn't grow with the log.
//!
//! Old segments are deleted, and only their hashes, their times and the index of keys stay. The rare entry that needs
//! one, such as an old session's after a reset of log time, has it fetched again and compared with its hash.

use std::{
    cell::Cell,
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use blindnotary_log::{
    signatures::Checks,
    store::{
        archive::Missing,
        files, folder,
        jobs::Jobs,
        leaves::Leaves,
        ledger::{Head, Ledger, usual_height},
        tree::Node,
    },
};
use blindnotary_log_client::{
    ID_LEAD, LogError,
    platform::{blocking, sized},
};
use blindnotary_net::disk;
use blindnotary_trust::{Checkpoint, Digest, Entry, Epoch, LossCause, Origin, RootKey};
use serde::{Deserialize, Serialize};
use tlog_tiles::{Hash, HashReader};

use super::AuditError;

/// Names the format, which is that of a replica's ledger in a data folder of this version.
const LEDGER: &str = "audited-v2";
/// The extension of a ledger that doesn't count.
const DRAFT: &str = "new";
/// The most confirmed entries that an audit reads again after it was cut off.
const SAVE_EVERY: u64 = 1 << 18;

/// Where entries come from.
pub(crate) trait Fetch {
    /// The entries from `from` on, and none at `end` or beyond. There are none only if it has no more.
    async fn entries(&self, from: u64, end: u64) -> Result<Vec<Entry>, AuditError>;
}

/// What is saved with the head.
#[derive(Clone, Serialize, Deserialize)]
struct Note {
    root: RootKey,
    kinds: BTreeMap<String, u64>,
}

/// How far a mirror goes back.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Rewind {
    ToSaved,
    ToStart,
}

pub(crate) struct Mirror {
    path: PathBuf,
    ledger: Arc<Ledger>,
    note: Note,
    saved: u64,
    /// The latest state that the next audit may start from, unless that is saved.
    confirmed: Option<(Head, Note)>,
}

fn failed(path: &Path, error: io::Error) -> AuditError {
    let path = path.display();
    AuditError::State(match files::damage(&error) {
        Some(why) => {
            format!("the audit's folder {path} is damaged: {why}. Delete it to audit from the start")
        }
        None => format!("the audit's folder {path}: {error}. Another can be named with --state"),
    })
}

impl Mirror {
    pub async fn open(path: &Path, root: RootKey) -> Result<Self, AuditError> {
        let state = path.to_owned();
        let open = move || Self::open_locked(folder::lock(&state)?, state, root);
        blocking(open).await.map_err(|error| failed(path, error))
    }

    fn open_locked(jobs: Arc<Jobs>, path: PathBuf, root: RootKey) -> io::Result<Self> {
        let place = path.join(LEDGER);
        if !place.exists() {
            let draft = place.with_extension(DRAFT);
            files::remove(&draft)?;
            Ledger::create(&draft, usual_height(), &Note { root, kinds: BTreeMap::new() })?;
            fs::rename(draft, &place)?;
            disk::sync_folder(&path)?;
        }
        let (ledger, note): (_, Note) = Ledger::open(&place, root, jobs)?;
        if note.root != root {
            return Err(io::Error::other("it holds the audit of another fleet"));
        }
        Ok(Self { path, saved: ledger.size(), ledger: Arc::new(ledger), note, confirmed: None })
    }

    /// Forgets entries. A crash leaves the saved ones or none.
    pub async fn rewind(&mut self, how_far: Rewind) -> Result<(), AuditError> {
        let (jobs, path, root) = (self.ledger.jobs.clone(), self.path.clone(), self.note.root);
        let reopen = move || {
            if how_far == Rewind::ToStart {
                fs::rename(path.join(LEDGER), path.join(LEDGER).with_extension(DRAFT))?;
            }
            Self::open_locked(jobs, path, root)
        };
        *self = blocking(reopen).await.map_err(|error| failed(&self.path, error))?;
        Ok(())
    }

    pub fn ledger(&self) -> Arc<Ledger> {
        self.ledger.clone()
    }

    /// How many of its entries a quorum has vouched for.
    pub fn confirmed_size(&self) -> u64 {
        self.confirmed.as_ref().map_or(self.saved, |(head, _)| head.checkpoint.size)
    }

    pub fn size(&self) -> u64 {
        self.ledger.size()
    }

    pub fn checkpoint(&self) -> Checkpoint {
        self.ledger.head().checkpoint
    }

    pub fn kinds(self) -> BTreeMap<String, u64> {
        self.note.kinds
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Ledger) -> io::Result<T> + Send + 'static,
    ) -> Result<T, AuditError> {
        self.ledger.run(work).await.map_err(|error| failed(&self.path, error))
    }

    /// Repeats `work` until it no longer needs a segment that was deleted.
    async fn run_fetching<T: Send + 'static>(
        &self,
        sources: &impl Fetch,
        work: impl FnOnce(&Ledger) -> io::Result<T> + Clone + Send + 'static,
    ) -> Result<T, AuditError> {
        loop {
            match self.ledger.run(work.clone()).await.map_err(io::Error::downcast) {
                Ok(result) => return Ok(result),
                Err(Ok(Missing { first, .. })) => self.fetch_segment(first, sources).await?,
                Err(Err(error)) => return Err(failed(&self.path, error)),
            }
        }
    }

    async fn fetch_segment(&self, first: u64, sources: &impl Fetch) -> Result<(), AuditError> {
        let mut segment = self.ledger.segment_at(first);
        let end = first + segment.room();
        while segment.end() < end {
            let entries = sources.entries(segment.end(), end).await?;
            if entries.is_empty() {
                return Err(LogError::Unavailable(format!("nobody gave entry {}", segment.end())).into());
            }
            let fill = move || segment.fill(Leaves::of(&entries)?.iter()).map(|()| segment);
            segment = blocking(fill).await.map_err(|error| AuditError::Violation(error.to_string()))?;
        }
        let why = format!("entries {first} to {} have changed since they were checked", end - 1);
        self.run(move |ledger| ledger.restore(&segment))
            .await?
            .then_some(())
            .ok_or(AuditError::Violation(why))
    }

    pub async fn root_at(&self, size: u64, sources: &impl Fetch) -> Result<Digest, AuditError> {
        self.run_fetching(sources, move |ledger| ledger.root_at(size)).await
    }

    pub async fn loss_causes(&self) -> Result<Vec<LossCause>, AuditError> {
        self.run(Ledger::loss_causes).await
    }

    /// The origin that the first `size` entries must be signed under, in `epoch`.
    pub async fn origin_at(
        &self,
        size: u64,
        epoch: Option<Epoch>,
        sources: &impl Fetch,
    ) -> Result<Origin, AuditError> {
        Ok(match self.run_fetching(sources, move |ledger| ledger.last_loss(size)).await? {
            Some(index) => Origin::after_loss(epoch.as_ref(), self.root_at(index + 1, sources).await?),
            None => Origin::Founded,
        })
    }

    /// The RFC 6962 proof that the first `size` entries begin with the first `old`.
    pub async fn consistency(
        &self,
        old: u64,
        size: u64,
        sources: &impl Fetch,
    ) -> Result<Vec<Hash>, AuditError> {
        if old == 0 {
            return Ok(Vec::new());
        }
        let prove = move |ledger: &Ledger| {
            let nodes = Nodes(ledger, Cell::new(None));
            let proof = tlog_tiles::prove_tree(size, old, &nodes);
            proof.map_err(|error| nodes.1.take().unwrap_or_else(|| io::Error::other(error.to_string())))
        };
        self.run_fetching(sources, prove).await
    }

    /// Applies the log's rules to the next entries.
    pub async fn add(&mut self, checks: Arc<Checks>, sources: &impl Fetch) -> Result<(), AuditError> {
        let (judged, from) = (checks.clone(), self.size());
        let judge = move |ledger: &Ledger| first_violation(ledger, &judged, (ledger.size() - from) as usize);
        if let Some(why) = self.run_fetching(sources, judge).await? {
            return Err(AuditError::Violation(why));
        }
        for kind in checks.entries().iter().map(Entry::kind) {
            match self.note.kinds.get_mut(kind) {
                Some(count) => *count += 1,
                None => _ = self.note.kinds.insert(kind.into(), 1),
            }
        }
        Ok(())
    }

    /// Notes that a quorum vouches for every entry so far.
    pub async fn confirm(&mut self) -> Result<(), AuditError> {
        self.confirmed = Some((self.ledger.head(), self.note.clone()));
        if self.is_save_due() { self.save().await } else { Ok(()) }
    }

    pub fn is_save_due(&self) -> bool {
        self.size() - self.saved >= sized(SAVE_EVERY, 64)
    }

    /// Lets the next audit start after the last confirmed entry.
    pub async fn save(&mut self) -> Result<(), AuditError> {
        let Some((head, note)) = self.confirmed.take() else { return Ok(()) };
        self.saved = head.checkpoint.size;
        self.run(move |ledger| ledger.save(&head, &note).and_then(|()| ledger.prune(&head))).await
    }
}

/// A ledger's tree, and why a node of it couldn't be read, which the library's errors can't carry.
struct Nodes<'a>(&'a Ledger, Cell<Option<io::Error>>);

impl HashReader for Nodes<'_> {
    fn read_hashes(&self, indexes: &[u64]) -> Result<Vec<Hash>, tlog_tiles::Error> {
        let nodes = indexes.iter().map(|index| tlog_tiles::split_stored_hash_index(*index));
        let hashes = nodes.map(|(level, number)| self.0.node(Node { level, number }).map(Hash));
        hashes.collect::<io::Result<_>>().map_err(|error| {
            self.1.set(Some(error));
            tlog_tiles::Error::IndexesNotInTree
        })
    }
}

/// Appends the entries after the first `done` up to the first that breaks a rule, and says how it does.
fn first_violation(ledger: &Ledger, checks: &Checks, done: usize) -> io::Result<Option<String>> {
    for case in checks.cases().skip(done) {
        // Entries carry no log time, but it can't have been less than this.
        ledger.advance(match case.entry {
            Entry::Commitment { session, .. } | Entry::Attestation { session, .. } => {
                session.time_ms().saturating_sub(ID_LEAD.as_millis() as u64)
            }
            Entry::Loss(loss) => loss.to_ms,
            _ => 0,
        });
        let index = ledger.size();
        let why = match ledger.apply(case)? {
            Ok(first) if first == index => continue,
            Ok(first) => format!("repeats entry {first}"),
            Err(refusal) => format!("should have been refused: {refusal}"),
        };
        return Ok(Some(format!("entry {index} ({}) {why}", case.entry.kind())));
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::testing::Fleet;

    use super::*;
    use blindnotary_log_client::Subject;

    const NOW: u64 = 1 << 40;

    /// A log, and how many of its entries were fetched.
    struct Listed(Vec<Entry>, Cell<usize>);

    impl Fetch for Listed {
        async fn entries(&self, from: u64, end: u64) -> Result<Vec<Entry>, AuditError> {
            let entries = &self.0[from as usize..end.min(from + 5) as usize];
            self.1.update(|count| count + entries.len());
            Ok(entries.to_vec())
        }
    }

    fn unchecked(entries: Vec<Entry>) -> Arc<Checks> {
        Checks::begin_audit(entries, |_| None)
    }

    fn commit(session: blindnotary_trust::SessionId, digest: u8) -> Entry {
        Entry::Commitment { session, digest: [digest; 32] }
    }

    /// Audits `first` and then 1,000 sessions a minute apart, in segments of 16, and leaves one more unconfirmed.
    async fn audit_long_log(path: &Path, fleet: &Fleet, first: &[Entry]) -> Listed {
        let root = fleet.root.key();
        Ledger::create(&path.join(LEDGER), 4, &Note { root, kinds: BTreeMap::new() }).unwrap();
        let later = (1..=1000).map(|minute| commit(fleet.session(NOW + minute * 60_000), 1));
        let log = Listed(first.iter().cloned().chain(later).collect(), Cell::new(0));
        let mut mirror = Mirror::open(path, root).await.unwrap();
        mirror.add(unchecked(log.0.clone()), &log).await.unwrap();
        mirror.confirm().await.unwrap();
        mirror.add(unchecked(vec![commit(fleet.session(2 * NOW), 1)]), &log).await.unwrap();
        mirror.save().await.unwrap();
        assert_eq!(fs::read_dir(path.join(LEDGER).join("segments")).unwrap().count(), 16, "of 62");
        log
    }

    #[tokio::test]
    async fn a_second_attestation_is_found_however_late_it_comes_and_after_a_reset_of_time() {
        let (fleet, dir) = (Fleet::new(), tempfile::tempdir().unwrap());
        let key = &fleet.signing_key;
        let [session, unfinished] = [NOW; 2].map(|time_ms| fleet.session(time_ms));
        let attested = key.attest(session, [1; 32]);
        let registered = Entry::KeyRegistered(Box::new(key.certificate().clone()));
        let first = [registered, commit(session, 1), attested.clone(), commit(unfinished, 1)];
        let log = audit_long_log(dir.path(), &fleet, &first).await;

        let stranger = Mirror::open(dir.path(), Fleet::new().root.key()).await;
        assert!(stranger.err().unwrap().to_string().contains("another fleet"));
        let mut mirror = Mirror::open(dir.path(), fleet.root.key()).await.unwrap();
        assert_eq!(mirror.size(), 1004, "only what was confirmed is kept");
        let mut add =
            async |entries| mirror.add(unchecked(entries), &log).await.map_err(|error| error.to_string());
        let fresh = fleet.session(2 * NOW);
        add(vec![commit(fresh, 1)]).await.unwrap();
        assert_eq!(log.1.get(), 0);
        // The key's segment is needed in the middle of these.
        add(vec![commit(fleet.session(2 * NOW), 1), key.attest(fresh, [1; 32])]).await.unwrap();
        assert_eq!(log.1.get(), 16);

        assert_eq!(add(vec![attested]).await.unwrap_err(), "entry 1007 (attestation) repeats entry 2");
        assert_eq!(
            add(vec![log.0[99].clone()]).await.unwrap_err(),
            "entry 1007 (commitment) repeats entry 99"
        );
        assert!(add(vec![commit(fleet.session(NOW), 1)]).await.unwrap_err().contains("window"));
        add(vec![Entry::TimeReset { from_ms: 2 * NOW, to_ms: NOW }]).await.unwrap();
        add(vec![commit(fleet.session(NOW), 1), key.attest(unfinished, [1; 32])]).await.unwrap();
        let (old, _) = Subject::of(&log.0[200]).session_key().unwrap();
        for session in [session, old] {
            assert!(add(vec![commit(session, 2)]).await.unwrap_err().contains("a different entry"));
        }
    }

    #[tokio::test]
    async fn a_segment_that_is_fetched_again_must_have_its_old_hash() {
        let (fleet, dir) = (Fleet::new(), tempfile::tempdir().unwrap());
        let mut log = audit_long_log(dir.path(), &fleet, &[]).await;
        let mirror = Mirror::open(dir.path(), fleet.root.key()).await.unwrap();
        let honest = std::mem::replace(&mut log.0[30], commit(fleet.session(NOW), 1));
        let why = "entries 16 to 31 have changed since they were checked";
        assert_eq!(mirror.root_at(17, &log).await, Err(AuditError::Violation(why.into())));

        log.0[30] = honest;
        let tree: blindnotary_log::store::tree::Tree = log.0[..17].iter().map(Entry::leaf_hash).collect();
        let expected = blindnotary_log::store::tree::root(17, |node| tree.get(node).ok_or(())).unwrap();
        assert_eq!(mirror.root_at(17, &log).await, Ok(expected));
    }

    #[tokio::test]
    async fn a_proof_of_consistency_reaches_into_deleted_segments_and_a_mirror_can_go_back() {
        let (fleet, dir) = (Fleet::new(), tempfile::tempdir().unwrap());
        let log = audit_long_log(dir.path(), &fleet, &[]).await;
        let mut mirror = Mirror::open(dir.path(), fleet.root.key()).await.unwrap();
        for (old, size) in [(1, 1000), (21, 77), (512, 999), (1000, 1000)] {
            let proof = mirror.consistency(old, size, &log).await.unwrap();
            let root = async |size| Hash(mirror.root_at(size, &log).await.unwrap());
            tlog_tiles::check_tree(&proof, size, root(size).await, old, root(old).await).unwrap();
        }
        mirror.add(unchecked(vec![commit(fleet.session(2 * NOW), 1)]), &log).await.unwrap();
        for (how_far, size) in [(Rewind::ToSaved, 1000), (Rewind::ToStart, 0), (Rewind::ToStart, 0)] {
            mirror.rewind(how_far).await.unwrap();
            assert_eq!(mirror.size(), size);
            assert!(Mirror::open(dir.path(), fleet.root.key()).await.is_err(), "it stays locked");
        }
    }

    #[tokio::test]
    async fn an_audit_by_release_0_4_0_is_taken_up() {
        let dir = tempfile::tempdir().unwrap();
        testbed::copy_sample("v4-fleet/audit", dir.path()).unwrap();
        let root = "c021a5b066ef2510cc0c71fc2421ad59cea47a57217d0896bbb582014105561f".parse().unwrap();
        let mirror = Mirror::open(dir.path(), root).await.unwrap();
        assert_eq!((mirror.size(), mirror.kinds()["attestation"]), (8, 2));
    }
}
