//! The operator's folder, which `init` makes and `--dir` names.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use blindnotary_trust::{Certificate, Role, RootKey};
use serde::{Deserialize, Serialize};

use crate::{Credentials, FileError, Listed, disk};

const VERSION: u32 = 1;

/// The contents of `fleet.toml`, and the way to the credentials beside it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FleetDir {
    version: u32,
    /// The fleet's name.
    pub name: String,
    /// The root's public key.
    pub root: RootKey,
    /// The replicas' addresses, by seat.
    pub replicas: Vec<String>,
    /// The enrolled notaries' addresses.
    pub notaries: Vec<String>,
    /// The enrolled relays' addresses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<String>,
    /// The region of each address that was enrolled with one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub regions: BTreeMap<String, String>,
    /// Each registrar's address, by its name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub registrars: BTreeMap<String, String>,
    #[serde(skip)]
    path: PathBuf,
}

impl FleetDir {
    /// The name of the file that describes the fleet.
    pub const FILE: &str = "fleet.toml";
    /// The subfolder with the operator's credentials.
    pub const OPERATOR: &str = "operator";
    /// The subfolder with the ticket issuer's credentials.
    pub const ISSUER: &str = "issuer";
    /// The subfolder with every certificate that was issued.
    pub const CERTIFICATES: &str = "certificates";

    /// Describes a fleet that has no notaries yet.
    pub fn new(dir: &Path, name: String, root: RootKey, replicas: Vec<String>) -> Self {
        Self {
            version: VERSION,
            name,
            root,
            replicas,
            notaries: Vec::new(),
            relays: Vec::new(),
            regions: BTreeMap::new(),
            registrars: BTreeMap::new(),
            path: dir.to_owned(),
        }
    }

    /// Reads `dir/fleet.toml`.
    pub fn load(dir: &Path) -> Result<Self, FileError> {
        Ok(Self { path: dir.to_owned(), ..disk::read_toml(&dir.join(Self::FILE), VERSION)? })
    }

    /// Writes `fleet.toml`.
    pub fn save(&self) -> Result<(), FileError> {
        let path = self.path.join(Self::FILE);
        disk::write_text(&path, &toml::to_string_pretty(self).map_err(FileError::at(&path))?)
    }

    /// Addresses as a borrower's list has them, each with its region if it has one.
    pub fn listed<'a>(&self, addresses: impl IntoIterator<Item = &'a String>) -> Vec<String> {
        let listed = |address: &String| {
            Listed { region: self.regions.get(address).map(String::as_str), address }.to_string()
        };
        addresses.into_iter().map(listed).collect()
    }

    /// The folder.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The certificates in the files of [`CERTIFICATES`](Self::CERTIFICATES), under any name. A file that holds none of
    /// this fleet's is left out.
    pub fn certificates(&self, wanted: impl Fn(&Certificate) -> bool) -> Vec<Certificate> {
        let read = self.read_certificates().into_iter().flatten();
        read.filter(|it| wanted(it) && it.verify_issuer(&self.root).is_ok()).collect()
    }

    /// Fails if a file in [`CERTIFICATES`](Self::CERTIFICATES) can't be read, since it may be anybody's.
    pub fn check_certificates(&self) -> Result<(), FileError> {
        self.read_certificates().into_iter().try_for_each(|read| read.map(drop))
    }

    /// Hidden files, such as a crash's drafts, count only if they can be read.
    fn read_certificates(&self) -> Vec<Result<Certificate, FileError>> {
        let folder = self.path.join(Self::CERTIFICATES);
        let files = match std::fs::read_dir(&folder).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
            Ok(files) => files,
            Err(error) => return vec![Err(FileError::at(&folder)(error))],
        };
        let read = |file: &std::fs::DirEntry| {
            let is_hidden = file.file_name().as_encoded_bytes().starts_with(b".");
            Some(Credentials::read_certificate(&file.path())).filter(|read| read.is_ok() || !is_hidden)
        };
        files.iter().filter_map(read).collect()
    }

    /// The credentials for administrative commands.
    pub fn operator(&self) -> Result<Credentials, FileError> {
        Credentials::load(&self.path.join(Self::OPERATOR), Role::Operator)
    }

    /// The credentials for signing tickets.
    pub fn issuer(&self) -> Result<Credentials, FileError> {
        Credentials::load(&self.path.join(Self::ISSUER), Role::TicketIssuer)
    }
}
