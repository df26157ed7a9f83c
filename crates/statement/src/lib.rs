//! What a notary attests about one session. The session's two parties each form it, and a lender
//! checks a proof against it.

mod facts;
mod hashes;
mod statement;
pub mod v1;

pub use facts::Facts;
pub use hashes::{client_random, fingerprint_block, hash, received_hash, sent_hash};
pub use statement::{Statement, Timed};
