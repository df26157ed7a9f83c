//! Copies of what the root has signed, outside the operator's folder, which may be put back from a backup.
//!
//! They lie beside the root key and in the user's state folder. All are public.
//!
//! ```text
//! signed/ROOT_KEY/NAME+ID.cert   each certificate that the root issued
//! signed/ROOT_KEY/finished/      an empty file for each finished revocation of a leased name
//! signed/ROOT_KEY/trust.json     the file that was last published
//! ```

use std::{fs, ops::RangeBounds, path::PathBuf};

use blindnotary_net::{Credentials, FileError, FleetDir, disk};
use blindnotary_trust::{Certificate, PublicKey, Revocation, Trust};

use super::authority::{Location, TRUST_FILE, merge_copy, recover_record};
use crate::memory;

/// The places of one fleet's copies. One that can't be written, such as a read-only medium, fails no command.
pub struct Register {
    places: Vec<PathBuf>,
}

impl Register {
    /// The user's own place.
    pub fn of_user(fleet: &FleetDir) -> Self {
        Self::within(memory::user_state(), fleet)
    }

    /// The user's place, and that beside the root key if the key is at hand and outside the operator's folder.
    pub fn open(location: &Location, fleet: &FleetDir) -> Self {
        let key = location.root_key.as_ref().filter(|key| key.is_file());
        let vault = key.map(|key| disk::parent(key).to_owned());
        Self::within(vault.into_iter().chain(memory::user_state()), fleet)
    }

    fn within(folders: impl IntoIterator<Item = PathBuf>, fleet: &FleetDir) -> Self {
        Self { places: folders.into_iter().map(|it| it.join(format!("signed/{}", fleet.root))).collect() }
    }

    /// Whether the root is known to have signed anything.
    pub fn exists(&self) -> bool {
        self.places.iter().any(|place| place.exists())
    }

    /// Whether the root is known to have certified `key`.
    pub fn has_certified(&self, key: PublicKey) -> bool {
        let (files, ending) = (self.places.iter().flat_map(fs::read_dir), format!("+{}.cert", key.node_id()));
        files.flatten().flatten().any(|file| file.file_name().to_string_lossy().ends_with(&ending))
    }

    /// Adds each certificate of the root's in the operator's folder, whichever release or machine issued it.
    pub fn keep_certificates(&self, fleet: &FleetDir) {
        for place in &self.places {
            let path =
                |member: &Certificate| place.join(format!("{}+{}.cert", member.name(), member.node_id()));
            for member in fleet.certificates(|member| member.lease().is_none() && !path(member).exists()) {
                Credentials::write_certificate(&path(&member), &member).ok();
            }
        }
    }

    /// Notes that the log has listed the keys of the leased name in `revocation`, and that all were revoked.
    pub fn keep_finished(&self, revocation: &Revocation) {
        self.finished_files(revocation).for_each(|path| _ = disk::write_text(&path, ""));
    }

    pub fn is_finished(&self, revocation: &Revocation) -> bool {
        self.finished_files(revocation).any(|path| path.exists())
    }

    fn finished_files(&self, revocation: &Revocation) -> impl Iterator<Item = PathBuf> {
        self.places.iter().map(|place| place.join(format!("finished/{}", revocation.signature)))
    }

    /// Gives the operator's folder each certificate called `name` that it lacks.
    pub fn regain(&self, fleet: &FleetDir, name: &str) -> Result<(), FileError> {
        self.regain_some(fleet, &format!("{name}+"), |_| true)
    }

    /// Gives the operator's folder each certificate of a replica that it lacks, in the rosters with these `numbers`.
    pub fn regain_replicas(&self, fleet: &FleetDir, numbers: impl RangeBounds<u32>) -> Result<(), FileError> {
        self.regain_some(fleet, "", |member| {
            member.seat().is_some() && numbers.contains(&member.roster().number)
        })
    }

    fn regain_some(
        &self,
        fleet: &FleetDir,
        prefix: &str,
        is_wanted: impl Fn(&Certificate) -> bool,
    ) -> Result<(), FileError> {
        let files = self.places.iter().flat_map(fs::read_dir).flatten().flatten();
        files
            .filter(|file| file.file_name().to_string_lossy().starts_with(prefix))
            .flat_map(|file| Credentials::read_certificate(&file.path()))
            .filter(|member| is_wanted(member) && member.verify_issuer(&fleet.root).is_ok())
            .try_for_each(|member| recover_record(fleet, &member))
    }

    /// Adds a file that lenders are to be given.
    pub fn keep_trust(&self, trust: &Trust) {
        for path in self.places.iter().map(|place| place.join(TRUST_FILE)) {
            let mut merged = trust.clone();
            merge_copy(&mut merged, &path);
            disk::write_text(&path, &merged.to_json()).ok();
        }
    }

    /// Adds all that was ever published to `trust`.
    pub fn merge_into(&self, trust: &mut Trust) {
        for place in &self.places {
            merge_copy(trust, &place.join(TRUST_FILE));
        }
    }
}
