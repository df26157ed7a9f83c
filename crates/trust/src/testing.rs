//! A whole fleet's keys in memory, for tests that need genuine evidence but no running cluster.

use tlog_tiles::{Hash, node_hash};

use crate::{
    Attestation, Certificate, Checkpoint, Digest, Entry, Error, GoneSeats, GoneWord, Identity,
    LoggedCommitment, LostEntry, Origin, PublicKey, Receipt, Recovered, Revocation, Role, Root, Scope,
    SecretKey, SessionId, SigningKey, Trust,
};

/// Shorthands for a root whose key is in memory, and so can't fail to sign.
impl Root {
    /// Revokes a member.
    pub fn revoke(&self, member: &Certificate, scope: Scope) -> Revocation {
        self.revoke_key(member.name(), member.key(), scope)
    }

    /// Revokes the member that has this name and key.
    pub fn revoke_key(&self, name: &str, key: PublicKey, scope: Scope) -> Revocation {
        self.sign_revocation(name, key, scope).expect("the key is in memory")
    }

    /// Gives the word that these seats are gone.
    pub fn declare_gone(&self, gone: GoneSeats) -> GoneWord {
        self.sign_gone(gone).expect("the key is in memory")
    }

    /// Approves logging `lost` again.
    pub fn recover(&self, lost: LostEntry) -> Recovered {
        self.sign_recovery(lost).expect("the key is in memory")
    }

    /// Makes a key, and certifies it as a workload's.
    pub fn enroll_workload(
        &self,
        name: &str,
        role: Role,
        registrar: &Certificate,
    ) -> Result<Identity, Error> {
        let secret = SecretKey::generate();
        let certificate = self.certify_workload(name, role, registrar, secret.public())?;
        Identity::new(secret, certificate)
    }
}

/// A fresh root with three replicas, one notary and a ticket issuer.
pub struct Fleet {
    /// The root.
    pub root: Root,
    /// The replicas, by seat.
    pub replicas: Vec<Identity>,
    /// The notary.
    pub notary: Identity,
    /// The notary's signing key.
    pub signing_key: SigningKey,
    /// The ticket issuer.
    pub issuer: Identity,
    /// The tree under which its receipts are signed.
    pub origin: Origin,
}

impl Default for Fleet {
    fn default() -> Self {
        Self::new()
    }
}

impl Fleet {
    /// Draws all the keys.
    pub fn new() -> Self {
        let root = Root::new(SecretKey::generate(), "test", 3).expect("valid arguments");
        let enroll = |name: &str, role, seat| root.enroll(name, role, seat).expect("valid arguments");
        let replicas =
            (0..3).map(|seat| enroll(&format!("replica-{seat}"), Role::Replica, Some(seat))).collect();
        let notary = enroll("notary-0", Role::Notary, None);
        let issuer = enroll("issuer", Role::TicketIssuer, None);
        Self {
            signing_key: SigningKey::generate(&notary),
            root,
            replicas,
            notary,
            issuer,
            origin: Origin::Founded,
        }
    }

    /// A new notary, to which `registrar` gives an hour's lease at `now_ms`.
    pub fn leased_notary(&self, registrar: &Identity, now_ms: u64) -> Identity {
        let workload =
            self.root.enroll_workload("pods", Role::Notary, registrar.certificate()).expect("a registrar");
        let (key, hour) = (SecretKey::generate(), std::time::Duration::from_secs(3600));
        let lease = registrar.grant_lease(workload.certificate(), "pod", key.public(), now_ms, hour);
        lease.and_then(|lease| Identity::new(key, lease)).expect("its own credential")
    }

    /// What a lender would pin.
    pub fn trust(&self) -> Trust {
        Trust::new(self.root.key())
    }

    /// A session id of the notary's.
    pub fn session(&self, time_ms: u64) -> SessionId {
        SessionId::mint(time_ms, self.notary.certificate().node_id())
    }

    /// A receipt for `entry` as the second leaf of a two-leaf tree.
    pub fn receipt(&self, entry: &Entry) -> Receipt {
        let first = Entry::KeyRegistered(Box::new(self.signing_key.certificate().clone())).leaf_hash();
        let checkpoint = Checkpoint { size: 2, root: node_hash(Hash(first), Hash(entry.leaf_hash())).0 };
        let cosignatures =
            self.replicas.iter().map(|replica| checkpoint.sign(replica, self.origin)).collect();
        Receipt::new(1, vec![first], checkpoint, self.origin, cosignatures).expect("every replica signed")
    }

    /// The token for a logged commitment.
    pub fn log_commitment(&self, session: SessionId, digest: Digest) -> LoggedCommitment {
        let receipt = self.receipt(&Entry::Commitment { session, digest });
        LoggedCommitment::verify(&self.root.key(), session, digest, &receipt).expect("a genuine receipt")
    }

    /// A logged attestation, valid if `session` came from [`session`](Self::session).
    pub fn attest(&self, session: SessionId, digest: Digest) -> Attestation {
        self.attest_with(session, digest, None)
    }

    /// Like [`attest`](Self::attest), for a session that may have a key digest.
    pub fn attest_with(&self, session: SessionId, digest: Digest, key_digest: Option<Digest>) -> Attestation {
        let entry = self.signing_key.attest_with(session, digest, key_digest);
        Attestation::new(&entry, self.signing_key.certificate().clone(), self.receipt(&entry))
            .expect("our own key")
    }
}
