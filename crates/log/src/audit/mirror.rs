//! An auditor's own copy of the log. It is a ledger as a replica's is, so its memory doesn't grow with the log.

use std::{
    collections::{BTreeMap, HashMap},
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use blindnotary_net::disk;
use blindnotary_trust::{Checkpoint, Digest, Entry, RootKey};
use serde::{Deserialize, Serialize};

use super::AuditError;
use crate::{
    judge::{History, ID_LEAD, Subject},
    platform::blocking,
    signatures::Checks,
    store::{
        files, folder,
        ledger::{Head, Ledger, usual_height},
    },
};

/// Names the format, which is that of a replica's ledger in a data folder of this version.
const LEDGER: &str = "audited-v2";
/// The most confirmed entries that an audit reads again after it was cut off.
const SAVE_EVERY: u64 = 1 << 18;

/// What is saved with the head.
#[derive(Clone, Serialize, Deserialize)]
struct Note {
    root: RootKey,
    kinds: BTreeMap<String, u64>,
}

pub(super) struct Mirror {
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
        None => format!("the audit's folder {path}: {error}"),
    })
}

impl Mirror {
    pub async fn open(path: &Path, root: RootKey) -> Result<Self, AuditError> {
        let state = path.to_owned();
        let open = move || {
            let jobs = folder::lock(&state)?;
            let place = state.join(LEDGER);
            if !place.exists() {
                let draft = place.with_extension("new");
                files::remove(&draft)?;
                Ledger::create(&draft, usual_height(), &Note { root, kinds: BTreeMap::new() })?;
                fs::rename(draft, &place)?;
                disk::sync_folder(&state)?;
            }
            let (ledger, note): (_, Note) = Ledger::open(&place, root, jobs)?;
            if note.root != root {
                return Err(io::Error::other("it holds the audit of another fleet"));
            }
            Ok(Self { path: state, saved: ledger.size(), ledger: Arc::new(ledger), note, confirmed: None })
        };
        blocking(open).await.map_err(|error| failed(path, error))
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

    /// Fails if the disk has no room for a log of `size` entries.
    pub fn check_room(&self, size: u64) -> Result<(), AuditError> {
        let remedy = "An audit keeps a copy of the log; give it a folder on a larger disk with --state";
        files::check_room(&self.path, size.saturating_sub(self.size()), remedy)
            .map_err(|error| failed(&self.path, error))
    }

    pub async fn root_at(&self, size: u64) -> Result<Digest, AuditError> {
        self.run(move |ledger| ledger.root_at(size)).await
    }

    /// Applies the log's rules to the next entries.
    pub async fn add(&mut self, entries: Vec<Entry>) -> Result<(), AuditError> {
        let entries = Arc::new(entries);
        let judged = entries.clone();
        if let Some(why) = self.run(|ledger| first_violation(ledger, judged)).await? {
            return Err(AuditError::Violation(why));
        }
        entries.iter().for_each(|entry| *self.note.kinds.entry(entry.kind().into()).or_default() += 1);
        Ok(())
    }

    /// Notes that a quorum vouches for every entry so far.
    pub async fn confirm(&mut self) -> Result<(), AuditError> {
        self.confirmed = Some((self.ledger.head(), self.note.clone()));
        if self.size() - self.saved >= SAVE_EVERY { self.save().await } else { Ok(()) }
    }

    /// Lets the next audit start after the last confirmed entry.
    pub async fn save(&mut self) -> Result<(), AuditError> {
        let Some((head, note)) = self.confirmed.take() else { return Ok(()) };
        self.saved = head.checkpoint.size;
        self.run(move |ledger| ledger.save(&head, &note)).await
    }
}

/// Appends `entries` up to the first that breaks a rule, and says how it does.
fn first_violation(ledger: &Ledger, entries: Arc<Vec<Entry>>) -> io::Result<Option<String>> {
    // A key may sign among the entries that register it.
    let fresh = entries
        .iter()
        .filter_map(|entry| if let Entry::KeyRegistered(key) = entry { Some(key) } else { None });
    let fresh: HashMap<_, _> = fresh.map(|key| (key.id(), key)).collect();
    let checks = Checks::begin(entries.clone(), |id| {
        fresh.get(&id).copied().cloned().or_else(|| ledger.key(id).ok()?)
    });
    for case in checks.cases() {
        // Entries carry no log time, but it can't have been less than this.
        let admitted_ms = Subject::of(case.entry).session_key().map_or(0, |(session, _)| session.time_ms());
        ledger.advance(admitted_ms.saturating_sub(ID_LEAD.as_millis() as u64));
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

    #[tokio::test]
    async fn a_second_attestation_is_found_however_late_it_comes_and_after_a_reset_of_time() {
        const NOW: u64 = 1 << 40;
        let fleet = Fleet::new();
        let dir = tempfile::tempdir().unwrap();
        let key = &fleet.signing_key;
        let commit = |session, digest| Entry::Commitment { session, digest: [digest; 32] };
        let session = fleet.session(NOW);
        let attested = key.attest(session, [1; 32]);
        let registered = Entry::KeyRegistered(Box::new(key.certificate().clone()));
        let mut mirror = Mirror::open(dir.path(), fleet.root.key()).await.unwrap();
        let issued =
            vec![registered, commit(session, 1), attested.clone(), commit(fleet.session(2 * NOW), 1)];
        mirror.add(issued).await.unwrap();
        mirror.confirm().await.unwrap();
        mirror.add(vec![commit(fleet.session(2 * NOW), 1)]).await.unwrap();
        mirror.save().await.unwrap();
        drop(mirror);

        let stranger = Mirror::open(dir.path(), Fleet::new().root.key()).await;
        assert!(stranger.err().unwrap().to_string().contains("another fleet"));
        let mut mirror = Mirror::open(dir.path(), fleet.root.key()).await.unwrap();
        assert_eq!(mirror.size(), 4, "only what was confirmed is kept");
        let mut add = async |entry| mirror.add(vec![entry]).await.map_err(|error| error.to_string());
        assert_eq!(add(attested).await.unwrap_err(), "entry 4 (attestation) repeats entry 2");
        assert!(add(commit(fleet.session(NOW), 1)).await.unwrap_err().contains("window"));
        add(Entry::TimeReset { from_ms: 2 * NOW, to_ms: NOW }).await.unwrap();
        add(commit(fleet.session(NOW), 1)).await.unwrap();
        assert!(add(commit(session, 2)).await.unwrap_err().contains("a different entry"));
    }
}
