//! Readers of HTTP, JSON and HTML that is partly hidden, and the selectors that name its parts.
//!
//! Prover and verifier run the same readers over a [`tape::Tape`]. The prover learns what it must
//! disclose, and the verifier what must be proved about the rest. The crate does no I/O.

pub mod body;
pub mod charset;
mod edition;
mod encoding;
pub mod error;
pub mod http;
mod legacy;
mod lengths;
pub mod tape;

pub use coding::inflate;
pub use edition::Edition;
pub use found::{Pick, Quantity};
pub use html::pattern::{PatternKind, Patterns};
pub use legacy::{amount, neighbours, selector};
use legacy::{coding, found, html, json, raw, reader, text, threshold};
pub use raw::{Markup, Raw};
pub use reader::{Match, Reader, Value};
pub use threshold::Threshold;

/// The largest body, before and after it is inflated.
pub const MAX_BODY: usize = 16 << 20;
