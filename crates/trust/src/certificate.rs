//! The offline root and the identities that it certifies.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine as _};
use serde::{Deserialize, Serialize};

use crate::fixed::fixed_bytes;
use crate::{Error, Lease, PublicKey, Role, Roster, SecretKey, Signature, Signer, canonical};

/// The public key that a whole fleet chains to.
pub type RootKey = PublicKey;

/// The most replicas that a log can have.
pub const MAX_REPLICAS: u8 = 9;

const VERSION: u8 = 1;

fixed_bytes!(
    /// A short name for a node, derived from its identity key.
    NodeId, 8, "node id"
);

impl FromStr for Role {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let role = Self::ALL.into_iter().find(|role| role.as_str() == text);
        role.ok_or(Error::Invalid("a role is notary, replica, relay, registrar, operator or ticket-issuer"))
    }
}

/// The fleet that a certificate belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    /// The root's public key.
    pub root: RootKey,
    /// The operator's name for the fleet.
    pub name: String,
    /// The number of seats in a replica's [`Roster`]. Other roles' certificates have that of the founding one.
    pub replicas: u8,
}

impl Cluster {
    /// How many seats must sign a checkpoint: a majority.
    pub fn quorum(&self) -> usize {
        usize::from(self.replicas) / 2 + 1
    }
}

/// The root's statement that a key holds a role in a fleet, or a registrar's under a [`Lease`].
///
/// Its text form (`Display`, `FromStr`) is unpadded base64url of a version byte and the canonical encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub(crate) subject: Subject,
    pub(crate) signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Subject {
    pub cluster: Cluster,
    pub name: String,
    pub role: Role,
    pub tenure: Tenure,
    pub key: PublicKey,
}

/// The terms on which a key holds its role. The first two are encoded as the optional seat of releases up to 0.4.0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Tenure {
    Unseated,
    FoundingSeat(u8),
    Seat(Roster, u8),
    /// It may ask this registrar for leases in this role.
    Workload {
        registrar: PublicKey,
        role: Role,
    },
    Leased(Box<Lease>),
}

impl Subject {
    pub fn sign(self, issuer: &SecretKey) -> Certificate {
        Certificate { signature: issuer.sign(&self.message()), subject: self }
    }

    /// What its issuer signs.
    pub fn message(&self) -> Vec<u8> {
        canonical::labelled("node certificate v1", self)
    }
}

impl Certificate {
    /// Checks that `root` issued this certificate, itself or through a registrar, for any role. A lease's dates
    /// are checked by [`covers`](Self::covers).
    pub fn verify_issuer(&self, root: &RootKey) -> Result<(), Error> {
        if self.subject.cluster.root != *root {
            return Err(Error::ForeignRoot);
        }
        let issuer = match self.lease() {
            Some(lease) => lease.verify(root, &self.subject).map(|()| &lease.registrar)?,
            None => root,
        };
        issuer.verify_familiar("node certificate", &self.subject.message(), &self.signature)
    }

    /// Checks that `root` issued this certificate, for `role`.
    pub fn verify(&self, root: &RootKey, role: Role) -> Result<(), Error> {
        self.verify_issuer(root)?;
        if self.role() == role { Ok(()) } else { Err(Error::Role { expected: role, found: self.role() }) }
    }

    /// The fleet.
    pub fn cluster(&self) -> &Cluster {
        &self.subject.cluster
    }

    /// The node's name, for people. Programs tell nodes apart by [`key`](Self::key).
    pub fn name(&self) -> &str {
        &self.subject.name
    }

    /// The node's role.
    pub fn role(&self) -> Role {
        self.subject.role
    }

    /// A replica's seat, below [`Cluster::replicas`]; `None` for other roles.
    ///
    /// A replacement takes over its predecessor's seat, and a quorum counts seats, so the two never add up.
    pub fn seat(&self) -> Option<u8> {
        match self.subject.tenure {
            Tenure::FoundingSeat(seat) | Tenure::Seat(_, seat) => Some(seat),
            _ => None,
        }
    }

    /// The roster that a replica's seat is in. For other roles it is the founding one.
    pub fn roster(&self) -> Roster {
        match self.subject.tenure {
            Tenure::Seat(roster, _) => roster,
            _ => Roster::FOUNDING,
        }
    }

    /// Its terms, if a registrar signed it.
    pub fn lease(&self) -> Option<&Lease> {
        if let Tenure::Leased(lease) = &self.subject.tenure { Some(lease) } else { None }
    }

    /// Whether it holds at this time. One that the root signed always does.
    pub fn covers(&self, time_ms: u64) -> bool {
        self.lease().is_none_or(|lease| lease.covers(time_ms))
    }

    /// The keys whose revocation reaches it: its own, and a lease's workload credential and registrar.
    pub fn chain(&self) -> impl Iterator<Item = PublicKey> {
        let above = self.lease().into_iter().flat_map(|lease| [lease.workload, lease.registrar]);
        [self.key()].into_iter().chain(above)
    }

    /// Whether `other` differs at most in its lease's dates. A node's connections and signing keys outlive a renewal, so
    /// `==` would take them for different nodes'.
    pub fn is_same_node(&self, other: &Self) -> bool {
        (self.name(), self.role()) == (other.name(), other.role()) && self.chain().eq(other.chain())
    }

    /// The node's identity key.
    pub fn key(&self) -> PublicKey {
        self.subject.key
    }

    /// The short id that the node puts in session ids.
    pub fn node_id(&self) -> NodeId {
        self.subject.key.node_id()
    }
}

impl PublicKey {
    /// The short id of the node whose identity key this is.
    pub fn node_id(&self) -> NodeId {
        NodeId(self.fingerprint("node id v1"))
    }
}

impl fmt::Display for Certificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&BASE64_URL_SAFE_NO_PAD.encode(canonical::encode_versioned(VERSION, self)))
    }
}

impl FromStr for Certificate {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).map_err(|_| Error::Malformed("node certificate"))?;
        canonical::decode_versioned("node certificate", VERSION, &bytes)
    }
}

/// The root's private key. It signs certificates and revocations, and belongs offline.
pub struct Root {
    pub(crate) signer: Arc<dyn Signer>,
    cluster: Cluster,
    roster: Roster,
    seats: u8,
}

impl Root {
    /// The root of the fleet `name`, whose log was founded with `replicas` seats.
    pub fn new(signer: impl Signer + 'static, name: &str, replicas: u8) -> Result<Self, Error> {
        check_name("cluster", name)?;
        check_seats(replicas)?;
        let cluster = Cluster { root: signer.public(), name: name.to_owned(), replicas };
        Ok(Self { signer: Arc::new(signer), cluster, roster: Roster::FOUNDING, seats: replicas })
    }

    /// A copy that certifies replicas, and signs epochs, for `roster`, which has `seats` seats.
    pub fn for_roster(&self, roster: Roster, seats: u8) -> Result<Self, Error> {
        check_seats(seats)?;
        if roster.number == 0 && (roster, seats) != (Roster::FOUNDING, self.cluster.replicas) {
            return Err(Error::Invalid("roster 0 is the one that the log was founded with"));
        }
        Ok(Self { signer: self.signer.clone(), cluster: self.cluster.clone(), roster, seats })
    }

    /// The roster for which it certifies replicas and signs epochs.
    pub fn roster(&self) -> Roster {
        self.roster
    }

    /// The number of seats in its [`roster`](Self::roster).
    pub fn seats(&self) -> u8 {
        self.seats
    }

    /// The public key.
    pub fn key(&self) -> RootKey {
        self.cluster.root
    }

    /// The fleet, as it was founded.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Certifies `key`. A replica needs a `seat`, and no other role has one.
    pub fn certify(
        &self,
        name: &str,
        role: Role,
        seat: Option<u8>,
        key: PublicKey,
    ) -> Result<Certificate, Error> {
        check_name("node", name)?;
        if role == Role::Workload {
            return Err(Error::Invalid("a workload credential needs a registrar"));
        }
        if (role == Role::Replica) != seat.is_some() {
            return Err(Error::Invalid("a replica needs a seat, and no other role has one"));
        }
        if seat.is_some_and(|seat| seat >= self.seats) {
            return Err(Error::Invalid("seats are numbered from 0 and lie below the number of replicas"));
        }
        let (tenure, replicas) = match seat {
            None => (Tenure::Unseated, self.cluster.replicas),
            Some(seat) if self.roster == Roster::FOUNDING => (Tenure::FoundingSeat(seat), self.seats),
            Some(seat) => (Tenure::Seat(self.roster, seat), self.seats),
        };
        let cluster = Cluster { replicas, ..self.cluster.clone() };
        self.issue(Subject { cluster, name: name.to_owned(), role, tenure, key })
    }

    pub(crate) fn issue(&self, subject: Subject) -> Result<Certificate, Error> {
        Ok(Certificate { signature: self.sign(&subject.message())?, subject })
    }

    /// Makes a key and certifies it.
    pub fn enroll(&self, name: &str, role: Role, seat: Option<u8>) -> Result<Identity, Error> {
        let secret = SecretKey::generate();
        Ok(Identity { certificate: self.certify(name, role, seat, secret.public())?, secret })
    }
}

fn check_seats(seats: u8) -> Result<(), Error> {
    if (1..=MAX_REPLICAS).contains(&seats) {
        Ok(())
    } else {
        Err(Error::Invalid("a log has 1 to 9 replicas"))
    }
}

/// A node's private key with its certificate.
pub struct Identity {
    secret: SecretKey,
    certificate: Certificate,
}

impl Identity {
    /// Pairs a key with its certificate, checking that they match and that the certificate is intact.
    pub fn new(secret: SecretKey, certificate: Certificate) -> Result<Self, Error> {
        certificate.verify_issuer(&certificate.cluster().root)?;
        if secret.public() != certificate.key() {
            return Err(Error::Invalid("the certificate is for another private key"));
        }
        Ok(Self { secret, certificate })
    }

    /// The same node under another lease, which may differ from its present one only in its dates.
    pub fn renewed(&self, next: Certificate) -> Result<Self, Error> {
        let own = &self.certificate;
        next.verify(&self.root(), own.role())?;
        if !next.is_same_node(own) {
            return Err(Error::Invalid("the lease is for another node"));
        }
        Ok(Self { secret: self.secret.duplicate(), certificate: next })
    }

    /// The certificate.
    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// The fleet's root key.
    pub fn root(&self) -> RootKey {
        self.certificate.cluster().root
    }

    /// The private key, for storage and for TLS.
    pub fn secret(&self) -> &SecretKey {
        &self.secret
    }
}

/// Names appear in logs, metrics, file names and signed notes, so they keep to characters safe in all of them.
pub(crate) fn check_name(what: &'static str, name: &str) -> Result<(), Error> {
    let plain = name.bytes().all(|b| b.is_ascii_alphanumeric() || b"._-".contains(&b));
    let starts_well = name.starts_with(|c: char| c.is_ascii_alphanumeric());
    if plain && starts_well && name.len() <= 63 { Ok(()) } else { Err(Error::Name(what)) }
}
