//! A replica's keys. It has one for each roster, and so two while the log's seats change.
//!
//! ```text
//! identity.key, identity.cert                the key with which it was enrolled
//! roster-N-NONCE.key, roster-N-NONCE.cert    its key in the later roster N
//! ```

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use blindnotary_log_client::epochs::Seats;
use blindnotary_net::{Credentials, FileError, disk};
use blindnotary_trust::{Identity, PublicKey, Role, Roster};
use parking_lot::Mutex;

const PREFIX: &str = "roster-";

/// The file, in a replica's folder of credentials, with its key in `roster`. Its certificate is beside it, with the
/// extension `cert`. The nonce keeps a roster that was signed under a used number from overwriting the live keys.
pub fn roster_key_file(credentials: &Path, roster: Roster) -> PathBuf {
    credentials.join(format!("{PREFIX}{}-{}.key", roster.number, roster.nonce))
}

pub struct Keyring {
    /// The key of the latest roster, which the replica shows on its connections.
    pub newest: Credentials,
    /// Each key that is still on the disk, with its file.
    keys: Mutex<Vec<(Credentials, PathBuf)>>,
    /// The keys of earlier rosters that this host has erased. Their certificates stay.
    erased: Vec<PublicKey>,
}

fn roster_of(key: &Credentials) -> u32 {
    Seats::of(key.certificate()).roster
}

impl Keyring {
    /// Reads every key in `folder`. All must be for one seat of one fleet.
    pub fn load(folder: &Path) -> Result<Self, FileError> {
        let mut keys = Vec::new();
        let files: Vec<fs::DirEntry> = match fs::read_dir(folder).and_then(Iterator::collect) {
            // The missing key's own error says what to do.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
            files => files.map_err(FileError::at(folder))?,
        };
        for file in &files {
            if file
                .file_name()
                .to_str()
                .is_some_and(|name| name.starts_with(PREFIX) && name.ends_with(".key"))
            {
                let path = file.path().with_extension("cert");
                let identity =
                    Identity::new(disk::read_key(&file.path())?, Credentials::read_certificate(&path)?);
                keys.push((Credentials::from(identity.map_err(FileError::at(&path))?), file.path()));
            }
        }
        let enrolled = folder.join(Credentials::KEY_FILE);
        if keys.is_empty() || enrolled.exists() {
            keys.push((Credentials::load(folder, Role::Replica)?, enrolled));
        }
        keys.sort_by_key(|(key, _)| roster_of(key));
        for ((one, path), (other, beside)) in keys.iter().zip(&keys[1..]) {
            let place = |key: &Credentials| (key.root(), key.certificate().seat());
            if place(one) != place(other) || roster_of(one) == roster_of(other) {
                let why = format!(
                    "it and {} must be keys of one seat, in rosters of two numbers. Remove the one that you added \
                     last, and run `blindnotary log seats` where it can reach the log",
                    beside.display()
                );
                return Err(FileError::at(path)(why));
            }
        }
        let newest = keys[keys.len() - 1].0.clone();
        let own = newest.certificate();
        let erased = (files.iter().map(fs::DirEntry::path))
            .filter(|file| {
                file.extension().is_some_and(|it| it == "cert") && !file.with_extension("key").exists()
            })
            .filter_map(|file| Credentials::read_certificate(&file).ok())
            .filter(|it| it.seat() == own.seat() && it.roster().number < own.roster().number)
            .map(|it| it.key())
            .collect();
        Ok(Self { newest, keys: keys.into(), erased })
    }

    /// Its key in the roster of this number.
    pub fn key(&self, roster: u32) -> Option<Credentials> {
        self.keys.lock().iter().map(|(key, _)| key).find(|key| roster_of(key) == roster).cloned()
    }

    /// Its keys other than the newest, even those that it has erased.
    pub fn earlier_keys(&self) -> Vec<PublicKey> {
        let (newest, keys) = (self.newest.certificate().key(), self.keys.lock());
        let kept = keys.iter().map(|(key, _)| key.certificate().key()).filter(|key| *key != newest);
        kept.chain(self.erased.iter().copied()).collect()
    }

    /// Whether it has the key of a roster before this one.
    pub fn has_key_before(&self, roster: u32) -> bool {
        self.keys.lock().iter().any(|(key, _)| roster_of(key) < roster)
    }

    /// Whether each of its rosters can give one replica its contents anew, which takes a quorum of the others.
    pub fn can_repair(&self) -> bool {
        let keys = self.keys.lock();
        keys.iter()
            .map(|(key, _)| key.certificate().cluster())
            .all(|it| usize::from(it.replicas) > it.quorum())
    }

    /// Deletes the keys of the rosters before this one. After a crash the next start deletes any that are left.
    pub fn erase_before(&self, roster: u32) -> Result<(), FileError> {
        let keys = self.keys.lock().clone();
        for (_, path) in keys.iter().filter(|(key, _)| roster_of(key) < roster) {
            // On a read-only file system, even a file that the operator has deleted can't be removed.
            let erase = || -> io::Result<()> {
                if path.try_exists()? {
                    fs::remove_file(path.canonicalize()?)?;
                    fs::remove_file(path).ok();
                    disk::sync_folder(disk::parent(path))?;
                }
                Ok(())
            };
            erase().map_err(FileError::at(path))?;
            self.keys.lock().retain(|(_, kept)| kept != path);
        }
        Ok(())
    }
}

/// A file in the folder's place fails for every user, as a lack of permission wouldn't for root.
#[test]
fn a_folder_of_keys_that_cannot_be_listed_is_an_error() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let error = Keyring::load(file.path()).err().unwrap().to_string();
    assert!(error.contains(&format!("{}:", file.path().display())), "{error}");
}
