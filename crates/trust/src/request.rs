//! A caller's signature on an entry that it asks the log to append.

use serde::{Deserialize, Serialize};

use crate::{Certificate, Entry, Error, Identity, PublicKey, Role, Signature, canonical};

/// Shows every replica who asked for an entry, so that none has to take another's word for it.
///
/// It needs no date or counter. The log holds one entry for each session or key, so a replay adds nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestSignature {
    /// Who signed.
    pub requester: Requester,
    signature: Signature,
}

/// The signer of a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Requester {
    /// A notary's identity key. The log has its certificate already.
    Notary(PublicKey),
    /// Any other member.
    Member(Box<Certificate>),
}

impl Requester {
    /// How the holder of `certificate` names itself in a request.
    pub fn of(certificate: &Certificate) -> Self {
        match certificate.role() {
            Role::Notary => Self::Notary(certificate.key()),
            _ => Self::Member(Box::new(certificate.clone())),
        }
    }
}

impl RequestSignature {
    /// Checks that the requester's key signed for `entry`. Whether that key may ask for it is the log's to judge.
    pub fn verify(&self, entry: &Entry) -> Result<(), Error> {
        let key = match &self.requester {
            Requester::Notary(key) => *key,
            Requester::Member(certificate) => certificate.key(),
        };
        key.verify("request", &message(entry), &self.signature)
    }
}

impl Identity {
    /// Signs a request to append `entry`.
    pub fn sign_request(&self, entry: &Entry) -> RequestSignature {
        let signature = self.secret().sign(&message(entry));
        RequestSignature { requester: Requester::of(self.certificate()), signature }
    }
}

fn message(entry: &Entry) -> Vec<u8> {
    canonical::labelled("log request v1", entry)
}
