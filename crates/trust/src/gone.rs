//! The operator's word that seats of the log are gone, so that the log may go on without their disks.

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::fixed::fixed_bytes;
use crate::{Digest, Error, Root, RootKey, Signature, canonical};

fixed_bytes!(
    /// A random number that a replica draws at each start. A word that names it is good for that start alone.
    StartNonce, 16, "nonce"
);

/// Which seats are gone, and which waiting replicas may rely on that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GoneSeats {
    /// The number of the log's epoch.
    pub epoch: u32,
    /// The seats. Whatever only their disks hold is given up.
    pub seats: Vec<u8>,
    /// The nonce of each replica that waits.
    pub nonces: Vec<StartNonce>,
    /// The log goes on in a later Raft term than this, which is beyond any that those disks can hold.
    pub term: u64,
}

/// [`GoneSeats`], signed by the root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GoneWord {
    /// What the root says.
    pub gone: GoneSeats,
    /// The root's signature.
    pub signature: Signature,
}

impl GoneSeats {
    fn message(&self) -> Vec<u8> {
        canonical::labelled("seats gone v1", self)
    }
}

impl GoneWord {
    /// Checks that `root` signed this.
    pub fn verify(&self, root: &RootKey) -> Result<(), Error> {
        root.verify("word that a seat is gone", &self.gone.message(), &self.signature)
    }

    /// A hash that names the word.
    pub fn digest(&self) -> Digest {
        Sha256::digest(self.gone.message()).into()
    }
}

impl Root {
    /// Gives the word that these seats are gone.
    pub fn sign_gone(&self, gone: GoneSeats) -> Result<GoneWord, Error> {
        Ok(GoneWord { signature: self.sign(&gone.message())?, gone })
    }
}
