//! Tree heads, in the C2SP checkpoint and signed-note formats.

use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde::{Deserialize, Serialize};

use crate::{
    Certificate, Cluster, Cosignatures, Digest, Error, Identity, Origin, Role, RootKey, Signature, note,
};

/// The log's first `size` entries, summed up by their RFC 6962 tree hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The number of entries.
    pub size: u64,
    /// Their tree hash.
    pub root: Digest,
}

/// One replica's signature on a checkpoint, with its certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cosignature {
    /// The signer.
    pub replica: Certificate,
    /// Its signature on [`Checkpoint::text`].
    pub signature: Signature,
}

impl Checkpoint {
    /// The text that replicas sign.
    pub fn text(&self, cluster: &Cluster, origin: Origin) -> String {
        format!("{}\n{}\n{}\n", origin.line(cluster), self.size, BASE64_STANDARD.encode(self.root))
    }

    /// Signs as `replica`, which must know that all `size` entries of the tree `origin` are committed.
    pub fn sign(&self, replica: &Identity, origin: Origin) -> Cosignature {
        let text = self.text(replica.certificate().cluster(), origin);
        Cosignature {
            replica: replica.certificate().clone(),
            signature: replica.secret().sign(text.as_bytes()),
        }
    }

    /// Checks that exactly a quorum of seats signed, in ascending order of seat.
    pub fn verify(&self, root: &RootKey, cosignatures: &Cosignatures) -> Result<(), Error> {
        cosignatures.check_quorum()?;
        cosignatures.iter().try_for_each(|cosignature| {
            cosignature.replica.verify(root, Role::Replica)?;
            cosignature.verify_signature(cosignatures.origin, self)
        })
    }

    /// The checkpoint as a signed note, for outside monitors.
    pub fn to_note(&self, cluster: &Cluster, cosignatures: &Cosignatures) -> String {
        let name = cosignatures.origin.line(cluster);
        let lines = cosignatures.iter().map(|it| note::line(&name, it.replica.key(), &it.signature));
        format!("{}\n{}", self.text(cluster, cosignatures.origin), lines.collect::<String>())
    }
}

impl Cosignature {
    /// Checks the signature on `checkpoint` of the tree `origin`, and not the signer's certificate.
    pub fn verify_signature(&self, origin: Origin, checkpoint: &Checkpoint) -> Result<(), Error> {
        let text = checkpoint.text(self.replica.cluster(), origin);
        self.replica.key().verify("checkpoint", text.as_bytes(), &self.signature)
    }
}

impl Certificate {
    /// The signed-note verifier key with which a monitor checks this replica's signatures on the tree `origin`.
    /// A tree's keys are all named after its origin, and told apart by their ids.
    pub fn note_verifier_key(&self, origin: Origin) -> String {
        self.key().note_verifier_key(&origin.line(self.cluster()))
    }
}
