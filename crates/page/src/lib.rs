//! Readers of HTTP, JSON and HTML that is partly hidden, and the selectors that name its parts.
//!
//! Prover and verifier run the same readers over a [`tape::Tape`]. The prover learns what it must
//! disclose, and the verifier what must be proved about the rest. The crate does no I/O.

pub mod amount;
pub mod body;
mod charset;
mod coding;
mod edition;
mod encoding;
pub mod error;
mod found;
mod html;
pub mod http;
mod json;
pub mod neighbours;
mod raw;
mod reader;
pub mod selector;
pub mod tape;
mod text;
mod threshold;

pub use coding::inflate;
pub use edition::Edition;
pub use found::{Pick, Quantity};
pub use html::pattern::{PatternKind, Patterns};
pub use raw::{Markup, Raw};
pub use reader::{Match, Reader, Value};
pub use threshold::Threshold;

/// The largest body, before and after it is inflated.
pub const MAX_BODY: usize = 16 << 20;
