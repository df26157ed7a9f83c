//! Keeps the proof that the log has passed to a roster: any checkpoint that a quorum of that roster has signed.
//!
//! A roster signs only once the one before it has committed the change. So whoever has the proof knows that no earlier
//! roster may confirm anything again, even if all its disks go back to before the change.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use blindnotary_net::disk::{self, Existing};
use blindnotary_trust::{Checkpoint, Cosignatures, RootKey, canonical};
use parking_lot::RwLock;
use tokio::sync::Mutex;

use super::files::FOLDER;
use crate::{platform::blocking, protocol::status::Signed};

const EXTENSION: &str = "roster";
const VERSION: u8 = 1;

/// The epoch and the roster of a proof. The greater one holds.
pub type Rank = (u32, u32);

pub fn rank(signers: &Cosignatures) -> Rank {
    (signers.origin.epoch(), signers.roster().number)
}

pub struct RosterMemory {
    root: RootKey,
    places: Vec<PathBuf>,
    latest: RwLock<Option<Arc<Signed>>>,
    /// The proof that each place has been given. Held until a later one is on the disk.
    written: Arc<Mutex<Rank>>,
}

impl RosterMemory {
    pub fn open(root: RootKey, places: Vec<PathBuf>) -> Self {
        let mut memory = Self { root, places, latest: Default::default(), written: Arc::default() };
        let read = |place: &PathBuf| {
            let genuine = list(place).filter(|it| it.checkpoint.verify(&root, &it.cosignatures).is_ok());
            let Some(best) = genuine.max_by_key(|it| rank(&it.cosignatures)) else { return Rank::default() };
            memory.note(&best.checkpoint, &best.cosignatures);
            rank(&best.cosignatures)
        };
        let written = memory.places.iter().map(read).min().unwrap_or_default();
        memory.written = Arc::new(written.into());
        memory
    }

    pub fn proof(&self) -> Option<Arc<Signed>> {
        self.latest.read().clone()
    }

    /// Takes a checkpoint for the proof, if it is genuine and of a later roster than the last.
    pub fn note(&self, checkpoint: &Checkpoint, signers: &Cosignatures) {
        let is_news = |latest: &Option<Arc<Signed>>| {
            latest.as_ref().is_none_or(|latest| rank(&latest.cosignatures) < rank(signers))
        };
        // Anyone may send one, so no lock is held while it is verified.
        if signers.roster().number > 0
            && is_news(&self.proof())
            && checkpoint.verify(&self.root, signers).is_ok()
        {
            let proof = Arc::new(Signed { checkpoint: *checkpoint, cosignatures: signers.clone() });
            let mut latest = self.latest.write();
            if is_news(&latest) {
                *latest = Some(proof);
            }
        }
    }

    /// Returns once the proof is in each place that can be written, and at once if it is there already.
    pub async fn save(&self) {
        let Some(proof) = self.proof() else { return };
        let latest = rank(&proof.cosignatures);
        if self.written.try_lock().is_ok_and(|written| *written >= latest) {
            return;
        }
        let (mut written, places) = (self.written.clone().lock_owned().await, self.places.clone());
        if *written < latest {
            let write = move || {
                let errors: Vec<_> = places.iter().filter_map(|place| add(place, &proof).err()).collect();
                if !places.is_empty() && errors.len() == places.len() {
                    tracing::error!(
                        ?places,
                        ?errors,
                        "the log's roster can't be saved, so a restart forgets it"
                    );
                }
                *written = latest;
                Ok(())
            };
            blocking(write).await.ok();
        }
    }
}

/// A crash leaves the whole file or none. The nonce keeps the files of two fleets apart.
fn add(place: &Path, proof: &Signed) -> std::io::Result<()> {
    let ((epoch, number), folder) = (rank(&proof.cosignatures), place.join(FOLDER));
    let name = format!("{epoch}-{number}-{}.{EXTENSION}", proof.cosignatures.roster().nonce);
    disk::create_folder(&folder)?;
    disk::write(&folder.join(name), &canonical::encode(&(VERSION, proof)), 0o644, Existing::Replace)
}

/// The proofs in `place`, unverified. A file that can't be read mustn't hide the others.
fn list(place: &Path) -> impl Iterator<Item = Signed> + use<> {
    let paths = fs::read_dir(place.join(FOLDER)).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| path.extension().is_some_and(|it| it == EXTENSION)).filter_map(|path| {
        let (version, proof): (u8, Signed) = canonical::decode(&fs::read(path).ok()?).ok()?;
        (version == VERSION).then_some(proof)
    })
}
