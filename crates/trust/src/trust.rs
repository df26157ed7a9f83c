//! What a lender pins: `trust.json`.

use serde::{Deserialize, Serialize};

use crate::{Certificate, Error, Revocation, RootKey};

const VERSION: u64 = 1;

/// A fleet's root key, and any revocations that the holder has chosen to load.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trust {
    root: RootKey,
    revocations: Vec<Revocation>,
}

/// Unknown fields are refused: a misspelt `revocations` must not be ignored.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    version: u64,
    root: RootKey,
    #[serde(default)]
    revocations: Vec<Revocation>,
}

#[derive(Deserialize)]
struct Header {
    version: u64,
}

impl Trust {
    /// Trusts everything that `root` certified.
    pub fn new(root: RootKey) -> Self {
        Self { root, revocations: Vec::new() }
    }

    /// Reads `trust.json`, checking each revocation's signature.
    pub fn from_json(text: &str) -> Result<Self, Error> {
        let malformed =
            |error: serde_json::Error| Error::TrustFile { line: error.line(), column: error.column() };
        let Header { version } = serde_json::from_str(text).map_err(malformed)?;
        if version != VERSION {
            return Err(Error::Version { what: "the trust file", version });
        }
        let file: File = serde_json::from_str(text).map_err(malformed)?;
        let mut trust = Self::new(file.root);
        file.revocations.into_iter().try_for_each(|revocation| trust.add_revocation(revocation))?;
        Ok(trust)
    }

    /// Writes `trust.json`.
    pub fn to_json(&self) -> String {
        let file = File { version: VERSION, root: self.root, revocations: self.revocations.clone() };
        serde_json::to_string_pretty(&file).expect("the file has only string keys") + "\n"
    }

    /// The root key.
    pub fn root(&self) -> RootKey {
        self.root
    }

    /// The revocations loaded.
    pub fn revocations(&self) -> &[Revocation] {
        &self.revocations
    }

    /// Adds a revocation that the root signed.
    pub fn add_revocation(&mut self, revocation: Revocation) -> Result<(), Error> {
        revocation.verify(&self.root)?;
        if !self.revocations.contains(&revocation) {
            self.revocations.push(revocation);
        }
        Ok(())
    }

    /// Checks that `node` still counted for the entry at `index`. Use `u64::MAX` to ask about the present.
    pub fn check_standing(&self, node: &Certificate, index: u64) -> Result<(), Error> {
        match self.revocations.iter().find(|r| r.key == node.key() && r.from_index <= index) {
            Some(r) => Err(Error::Revoked { name: r.name.clone(), from_index: r.from_index }),
            None => Ok(()),
        }
    }
}
