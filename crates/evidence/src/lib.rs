//! The first layer of a proof: from attestations and TLS records to the bytes that each session carried.
//!
//! A borrower holds a [`Recording`], with its keys. A proof holds the [`Evidence`] that is made from one, which a
//! verifier [opens](Evidence::open) into two plaintexts with gaps. All that depends on the version of TLS or on the
//! suite is in this crate, and it knows nothing of HTTP. It does no I/O and reads no clock.

mod attested;
mod binding;
mod excerpt;
pub mod file;
mod handshake;
mod plaintexts;
mod recording;
mod records;
mod session;

pub use attested::{Vouched, check_attestations};
pub use binding::{Binding, check_lengths, check_reference};
use blindnotary_error as error;
use blindnotary_statement::{Statement, fingerprint_block, received_hash, sent_hash};
pub use excerpt::{Excerpt, Redacted};
pub use plaintexts::{Plaintexts, cipher_of};
pub use recording::{Recording, Texts, WriteKeys};
pub use records::{Ending, Received, Typed};
pub use session::{Decryption, Evidence, MOST_BLOCKS, Opened, Transcript, check_size};
