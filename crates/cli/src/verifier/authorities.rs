//! Who may vouch for a server, by the files of `--cacert` and `--crl`.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use blindnotary_net::FileError;
use blindnotary_tls::Roots;
use parking_lot::Mutex;

use super::watched::Watched;
use crate::{failure::Failure, files};

#[derive(Default)]
pub struct Authorities {
    cacert: Option<PathBuf>,
    crl: Vec<PathBuf>,
    roots: Watched<Roots>,
    /// The last that were loaded, for their revocation lists.
    seen: Mutex<Roots>,
    /// The most revocation lists that each file has had.
    lists: Mutex<HashMap<PathBuf, usize>>,
}

impl Authorities {
    pub fn new(cacert: Option<PathBuf>, crl: Vec<Box<Path>>) -> Self {
        Self { cacert, crl: crl.into_iter().map(PathBuf::from).collect(), ..Self::default() }
    }

    /// The roots, with the newest edition of each revocation list that has been loaded since the service started.
    pub fn roots(&self) -> Result<Arc<Roots>, Failure> {
        self.roots.get(&Vec::from_iter(self.cacert.iter().chain(&self.crl)), || self.load())
    }

    fn load(&self) -> Result<Roots, Failure> {
        let mut roots = Roots::default();
        if let Some(path) = &self.cacert {
            let pem = files::read_text(path, files::SMALL)?;
            roots = Roots::from_pem(pem.as_bytes()).map_err(FileError::at(path)).map_err(Failure::usage)?;
        }
        for path in &self.crl {
            let pem = files::read_text(path, files::REVOCATION_LISTS)?;
            roots
                .add_revocation_lists(pem.as_bytes())
                .map_err(FileError::at(path))
                .map_err(Failure::usage)?;
            self.check_lists(path, &pem)?;
        }
        let mut seen = self.seen.lock();
        if roots.keep_revocation_lists(&seen) {
            tracing::warn!(files = ?self.crl, "a revocation list is gone or older than before; the newest still counts");
        }
        seen.clone_from(&roots);
        Ok(roots)
    }

    /// JSON that is cut short can't be read, but PEM that is cut between two lists can.
    fn check_lists(&self, path: &Path, pem: &str) -> Result<(), Failure> {
        let count = pem.matches("-----END X509 CRL-----").count();
        let mut lists = self.lists.lock();
        let most = lists.entry(path.to_owned()).or_default();
        if count < *most {
            let problem =
                format!("it had {most} revocation lists, and has {count}. If that is meant, restart");
            return Err(files::failure("use", path, problem));
        }
        *most = count;
        Ok(())
    }
}
