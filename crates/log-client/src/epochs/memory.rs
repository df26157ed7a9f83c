//! Keeps what a program has learned of the epochs, across its restarts.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use blindnotary_trust::{Checkpoint, Cosignatures, Epoch, PledgedEpoch, RootKey};
use tokio::{
    sync::{Mutex, watch},
    time::Instant,
};

use super::{
    files,
    known::{Ended, Known},
    rosters::{RosterMemory, rank},
};
use crate::{epochs::Seats, platform::blocking, rpc::pages::Pages};

/// The epochs of one fleet's log that a program has seen. It follows no replica of an earlier one. Clones share it,
/// and the pages of revocations that their replicas have sent.
///
/// One that is made [from](From) a root key has no place on a disk, and lasts as long as its clones.
#[derive(Clone)]
pub struct EpochMemory(Arc<Inner>);

struct Inner {
    root: RootKey,
    places: Vec<PathBuf>,
    known: watch::Sender<Known>,
    /// The highest number in any genuine record, whether its epoch has begun or not.
    highest: parking_lot::Mutex<u32>,
    /// What each place has been given. Held until what was learned is on the disk.
    written: Arc<Mutex<Known>>,
    rosters: RosterMemory,
    pages: Pages,
}

impl From<RootKey> for EpochMemory {
    fn from(root: RootKey) -> Self {
        Self::open(root, [])
    }
}

impl From<&Self> for EpochMemory {
    fn from(memory: &Self) -> Self {
        memory.clone()
    }
}

impl EpochMemory {
    /// Reads the folder `epochs` in each of `places`. What it learns goes to each of them that can be written.
    pub fn open(root: RootKey, places: impl IntoIterator<Item = PathBuf>) -> Self {
        let places: Vec<_> = places.into_iter().collect();
        let lists: Vec<_> = places.iter().map(|place| files::list(place)).collect();
        let mut records = lists.concat();
        // A rival counts only beside an epoch that has begun.
        records.sort_by_key(|record| !record.has_begun());
        let (known, highest, written, pages) = Default::default();
        let rosters = RosterMemory::open(root, places.clone());
        let memory = Self(Arc::new(Inner { root, places, known, highest, written, rosters, pages }));
        memory.take(&records);
        // Otherwise a place is new or has gone back, and must be able to stand in for the others later.
        let known = memory.known();
        let has = |list: &[PledgedEpoch], record: PledgedEpoch| {
            list.iter().any(|it| it.epoch == record.epoch && it.has_begun() >= record.has_begun())
        };
        if lists.iter().all(|list| known.records().all(|record| has(list, record))) {
            *memory.0.written.try_lock().expect("nobody else has it yet") = known;
        }
        memory
    }

    /// The places of a node: the folder of its key, and the one that systemd gives a service for its state.
    pub fn places_of_node(credentials: &Path) -> Vec<PathBuf> {
        let state = std::env::var_os("STATE_DIRECTORY");
        let state = state.as_ref().and_then(|list| std::env::split_paths(list).next());
        state.filter(|path| path.is_absolute()).into_iter().chain([credentials.to_owned()]).collect()
    }

    pub(crate) fn pages(&self) -> &Pages {
        &self.0.pages
    }

    /// Gives up on `work`, which asks replicas with this memory, after `patience`. It waits on while the pages of a long
    /// list of revocations are coming.
    pub async fn within<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Option<T> {
        self.0.pages.until(Instant::now() + patience, work).await
    }

    /// The fleet's root key.
    pub fn root(&self) -> RootKey {
        self.0.root
    }

    /// The highest epoch that is known to have begun, unless that is epoch 0.
    pub fn latest(&self) -> Option<Epoch> {
        self.0.known.borrow().latest.as_ref().map(|latest| latest.epoch.clone())
    }

    /// The number of the highest epoch that is known to have begun.
    pub fn latest_number(&self) -> u32 {
        self.0.known.borrow().number()
    }

    /// The highest number that the root is known to have signed, whether that epoch began or not.
    pub fn highest_number(&self) -> u32 {
        *self.0.highest.lock()
    }

    /// The records in its places that are numbered after the latest epoch. Any of them may have begun unseen.
    pub fn signed_since(&self) -> Vec<Epoch> {
        let records = self.0.places.iter().flat_map(|place| files::list(place)).map(|record| record.epoch);
        let is_later =
            |epoch: &Epoch| epoch.number > self.latest_number() && epoch.verify(&self.0.root).is_ok();
        let mut later: Vec<Epoch> = records.filter(is_later).collect();
        later.sort_by_key(|epoch| (epoch.number, epoch.id()));
        later.dedup();
        later
    }

    /// Writes down a record that was signed or adopted, so that its number counts as used. It ends no epoch.
    pub fn keep_signed(&self, epoch: &Epoch) {
        self.keep(&PledgedEpoch::new(epoch.clone(), Vec::new()));
    }

    /// Writes down that the folder which `seat` adopted has entered `epoch`, in each place that can be written.
    pub fn note_entry(&self, epoch: &Epoch, seat: u8) {
        self.0.places.iter().for_each(|place| _ = files::add_entry(place, epoch, seat));
    }

    /// Whether any place has the [note](Self::note_entry) that `seat` has entered `epoch`.
    pub fn has_entered(&self, epoch: &Epoch, seat: u8) -> bool {
        self.0.places.iter().any(|place| files::entry(place, epoch, seat).exists())
    }

    /// The latest roster that is known to have begun. A restore names its own, and ends those of earlier epochs.
    pub fn seats(&self) -> Seats {
        let known = self.0.known.borrow();
        let restored = known.latest.as_ref().map(|it| Seats::new(it.epoch.roster.number, it.epoch.seats));
        let proof = self.0.rosters.proof().filter(|proof| rank(&proof.cosignatures).0 >= known.number());
        let signed = proof.and_then(|proof| Some(Seats::of(&proof.cosignatures.first()?.replica)));
        restored.max(signed).unwrap_or_default()
    }

    /// Whether `signers` are of the latest epoch and roster, once this has learned what it can from them.
    ///
    /// A stolen key could greet in the latest epoch, and fetch its receipts from hosts of an earlier one. And hosts
    /// whose disks have all gone back would sign with the keys of a roster that has ended.
    pub fn signs_now(&self, checkpoint: &Checkpoint, signers: &Cosignatures) -> bool {
        self.rosters().note(checkpoint, signers);
        signers.origin.epoch() >= self.latest_number() && signers.roster().number >= self.seats().roster
    }

    pub fn rosters(&self) -> &RosterMemory {
        &self.0.rosters
    }

    pub fn known(&self) -> Known {
        self.0.known.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Known> {
        self.0.known.subscribe()
    }

    pub(crate) fn is_news_to(&self, other: &Known) -> bool {
        self.0.known.borrow().is_news_to(other)
    }

    /// Checks that the history of `epoch` may go on. `None` is epoch 0.
    pub fn check(&self, epoch: Option<&Epoch>) -> Result<(), Ended> {
        self.0.known.borrow().check(epoch)
    }

    /// Takes the genuine ones among `records`. When it returns, all that is known has been written.
    pub async fn learn(&self, records: &[PledgedEpoch]) {
        let mut written = self.0.written.clone().lock_owned().await;
        self.take(records);
        let (known, memory) = (self.known(), self.clone());
        if known != *written {
            let write = move || {
                known.records().for_each(|record| memory.keep(&record));
                *written = known;
                Ok(())
            };
            blocking(write).await.ok();
        }
    }

    /// Writes `record` down. A program that can't must still follow the later epoch, which is better than the earlier.
    fn keep(&self, record: &PledgedEpoch) {
        let places = &self.0.places;
        let errors: Vec<_> = places.iter().filter_map(|place| files::add(place, record).err()).collect();
        if !places.is_empty() && errors.len() == places.len() {
            let epoch = record.epoch.number;
            tracing::error!(
                epoch,
                ?places,
                ?errors,
                "the log's epoch can't be saved, so a restart forgets it"
            );
        }
    }

    fn take(&self, records: &[PledgedEpoch]) {
        let Inner { root, known, highest, .. } = &*self.0;
        for record in records {
            let mut highest = highest.lock();
            if record.epoch.number > *highest && record.epoch.verify(root).is_ok() {
                *highest = record.epoch.number;
            }
            known.send_if_modified(|known| known.learn(record, root));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use blindnotary_trust::testing::Fleet;

    use super::{super::known::tests::record, *};

    #[tokio::test]
    async fn one_place_that_works_is_enough_and_other_files_there_change_nothing() {
        let (fleet, other, dir) = (Fleet::new(), Fleet::new(), tempfile::tempdir().unwrap());
        let [blocked, shared] = ["blocked", "shared"].map(|name| dir.path().join(name));
        fs::write(&blocked, "").unwrap();
        let open = |fleet: &Fleet| EpochMemory::open(fleet.root.key(), [blocked.clone(), shared.clone()]);
        let (ahead, behind) = (open(&fleet), open(&fleet));
        let second = record(&fleet, 2, 0, &[0, 1]);
        ahead.learn(std::slice::from_ref(&second)).await;
        behind.learn(&[record(&fleet, 1, 0, &[0, 1])]).await;
        open(&other).learn(&[record(&other, 7, 0, &[0, 1])]).await;
        fs::write(shared.join("epochs/0.toml"), "torn").unwrap();
        assert_eq!((open(&fleet).latest(), open(&fleet).highest_number()), (Some(second.epoch.clone()), 2));

        ahead.learn(&[record(&fleet, 2, 1, &[])]).await;
        assert_eq!(open(&fleet).check(Some(&second.epoch)), Err(Ended::Disputed(2)));
    }
}
