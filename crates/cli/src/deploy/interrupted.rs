//! Lets an `init` or an `enroll` that was cut short be repeated as it was typed.

use std::{
    fs,
    path::{Path, PathBuf},
};

use blindnotary_net::{
    Credentials, FileError, FleetDir,
    disk::{self, Existing},
};
use blindnotary_trust::{Certificate, Cluster, Root, SecretKey};

use super::authority::{Location, record};
use crate::failure::Failure;

/// Names the fleet that `init` began in this folder, so that no other's root key is ever taken for its own.
const FOUNDER_FILE: &str = ".founder";

fn spell(cluster: &Cluster) -> String {
    format!("{} {} {}\n", cluster.root, cluster.name, cluster.replicas)
}

/// Must come before the root key is written.
pub(super) fn begin_founding(location: &Location, cluster: &Cluster) -> Result<(), FileError> {
    disk::write_text(&location.dir.join(FOUNDER_FILE), &spell(cluster))
}

/// The root of an unfinished fleet at `location`, if that has the name and the number of seats that are `wanted`.
pub(super) fn founder(location: &Location, wanted: &Cluster) -> Option<Root> {
    let dir = &location.dir;
    let begun = fs::read_to_string(dir.join(FOUNDER_FILE)).ok()?;
    let root = Root::new(super::root_key::open(location).ok()?, &wanted.name, wanted.replicas).ok()?;
    let fleet = FleetDir::new(dir, wanted.name.clone(), root.key(), Vec::new());
    let members = fleet.certificates(|it| ![FleetDir::OPERATOR, FleetDir::ISSUER].contains(&it.name()));
    (begun == spell(root.cluster()) && members.is_empty() && !dir.join(FleetDir::FILE).exists())
        .then_some(root)
}

/// A file that exists from before a member's first file is written until after its last. It holds the member's new key.
#[must_use]
pub(super) struct Enrolment(PathBuf);

impl Enrolment {
    fn path(fleet: &FleetDir, name: &str) -> PathBuf {
        fleet.path().join(".enrolling").join(name)
    }

    /// Whether no enrolment of `name` has been finished.
    pub fn is_free(fleet: &FleetDir, name: &str) -> bool {
        !record(fleet, name).exists() || Self::path(fleet, name).exists()
    }

    /// The key that an unfinished one has made.
    pub fn unfinished_key(fleet: &FleetDir, name: &str) -> Option<SecretKey> {
        disk::read_key(&Self::path(fleet, name)).ok()
    }

    /// Deletes the key that an unfinished one has left in `out`. Its certificate is kept, so that `revoke` reaches it,
    /// unless that is `certificate` itself.
    pub fn begin(
        fleet: &FleetDir,
        certificate: &Certificate,
        secret: Option<&SecretKey>,
        out: &Path,
    ) -> Result<Self, Failure> {
        let (name, key) = (certificate.name(), out.join(Credentials::KEY_FILE));
        if let Ok(earlier) = Credentials::read_certificate(&record(fleet, name)) {
            if earlier != *certificate {
                let aside = record(fleet, &format!("{name}+{}", earlier.node_id()));
                Credentials::write_certificate(&aside, &earlier)?;
            }
            if disk::read_key(&key).is_ok_and(|secret| secret.public() == earlier.key()) {
                fs::remove_file(&key).map_err(FileError::at(&key))?;
            }
        }
        let path = Self::path(fleet, name);
        let pem = secret.map(SecretKey::to_pem).unwrap_or_default();
        disk::create_folder(disk::parent(&path))
            .and_then(|()| disk::write(&path, pem.as_bytes(), 0o600, Existing::Replace))
            .map_err(FileError::at(&path))?;
        Ok(Self(path))
    }

    pub fn finish(self) -> Result<(), FileError> {
        fs::remove_file(&self.0)
            .and_then(|()| disk::sync_folder(disk::parent(&self.0)))
            .map_err(FileError::at(&self.0))
    }
}
