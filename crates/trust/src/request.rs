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
    /// A notary's identity key, and the last log time at which its request holds. Release 0.5.0 can't read this.
    NotaryUntil(PublicKey, u64),
}

impl Requester {
    /// How the holder of `certificate` names itself in a request.
    pub fn of(certificate: &Certificate) -> Self {
        match certificate.role() {
            Role::Notary => Self::Notary(certificate.key()),
            _ => Self::Member(Box::new(certificate.clone())),
        }
    }

    /// Whether this names the holder of `certificate`.
    pub fn is(&self, certificate: &Certificate) -> bool {
        match *self {
            Self::NotaryUntil(key, _) => Self::Notary(key) == Self::of(certificate),
            _ => *self == Self::of(certificate),
        }
    }

    /// The last log time at which the request holds, if it has one.
    pub fn until_ms(&self) -> Option<u64> {
        if let Self::NotaryUntil(_, until_ms) = *self { Some(until_ms) } else { None }
    }
}

impl RequestSignature {
    /// Checks that the requester's key signed for `entry`. Whether that key may ask for it is the log's to judge.
    pub fn verify(&self, entry: &Entry) -> Result<(), Error> {
        let key = match &self.requester {
            Requester::Notary(key) | Requester::NotaryUntil(key, _) => *key,
            Requester::Member(certificate) => certificate.key(),
        };
        key.verify("request", &message(entry, &self.requester), &self.signature)
    }
}

impl Identity {
    /// Signs a request to append `entry`.
    pub fn sign_request(&self, entry: &Entry) -> RequestSignature {
        self.sign_as(Requester::of(self.certificate()), entry)
    }

    /// Signs a notary's request to append `entry` no later than log time `until_ms`.
    pub fn sign_request_until(&self, entry: &Entry, until_ms: u64) -> RequestSignature {
        self.sign_as(Requester::NotaryUntil(self.certificate().key(), until_ms), entry)
    }

    fn sign_as(&self, requester: Requester, entry: &Entry) -> RequestSignature {
        RequestSignature { signature: self.secret().sign(&message(entry, &requester)), requester }
    }
}

fn message(entry: &Entry, requester: &Requester) -> Vec<u8> {
    match requester.until_ms() {
        Some(until_ms) => canonical::labelled("log request until v1", &(entry, until_ms)),
        None => canonical::labelled("log request v1", entry),
    }
}
