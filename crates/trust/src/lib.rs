//! Who may vouch for what in a fleet, and the evidence that they did.
//!
//! ```text
//! Root ── Certificate ─┬─ notary ── KeyCertificate ── signs an attestation Entry
//!                      ├─ replica ── Cosignature on a Checkpoint ── Receipt for an Entry
//!                      ├─ ticket issuer ── Ticket, Ask
//!                      ├─ registrar ── Lease, which certifies a notary or a relay for a while
//!                      └─ operator, relay, workload
//! ```
//!
//! Everything chains to one [`RootKey`]. Decoding a value proves nothing about it: call its `verify`.
//! The crate does no I/O and reads no clock.

mod ask;
mod attestation;
pub mod canonical;
mod certificate;
mod checkpoint;
mod cosignatures;
mod endorsement;
mod entry;
mod epoch;
mod error;
mod fixed;
mod gone;
mod jwt;
mod key;
mod leaf;
mod lease;
mod loss;
mod note;
mod origin;
mod place;
mod prepared;
mod receipt;
mod request;
mod revocation;
mod role;
mod root_signer;
mod roster;
mod scope;
mod session_id;
mod signing;
mod standing;
#[cfg(feature = "testing")]
pub mod testing;
mod ticket;
mod time;
mod trust;

pub use ask::{Ask, OtherFleet};
pub use attestation::{Attestation, Attested};
pub use certificate::{Certificate, Cluster, Identity, MAX_REPLICAS, NodeId, Root, RootKey};
pub use checkpoint::{Checkpoint, Cosignature};
pub use cosignatures::Cosignatures;
pub use endorsement::Endorsement;
pub use entry::Entry;
pub use epoch::{Epoch, EpochId, EpochStart, FolderNonce, Pledge, PledgedEpoch, Restore};
pub use error::Error;
pub use gone::{GoneSeats, GoneWord, StartNonce};
pub use key::{PublicKey, SecretKey, Signature};
pub use lease::{LEASE_BACKDATING, Lease, MAX_LEASE, registrar_in};
pub use loss::{Loss, LossCause, LostEntry, LostSignature, Recovered};
pub use note::WitnessKey;
pub use origin::Origin;
pub use place::{BEGUN_PLACE_LIFETIME_MS, PLACE_LIFETIME_MS, Place, PlaceClaim};
pub use prepared::PreparedKey;
pub use receipt::{LoggedCommitment, Receipt, ReceiptVerifier};
pub use request::{RequestSignature, Requester};
pub use revocation::{BACKDATING_MS, Revocation};
pub use role::Role;
pub use root_signer::Signer;
pub use roster::{Reseat, Roster, RosterNonce};
pub use scope::Scope;
pub use session_id::SessionId;
pub use signing::{KeyCertificate, KeyId, SigningKey};
pub use standing::Standing;
pub use ticket::{MAX_TICKET_LEN, Ticket};
pub use trust::Trust;

/// A 256-bit hash.
pub type Digest = [u8; 32];
