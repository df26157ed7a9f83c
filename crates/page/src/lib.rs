//! Selectors, which name a part of a JSON or HTML page, and their readers.
//!
//! A proof without a template uses them, and so did templates of versions 1 and 2. Prover and verifier run the same
//! readers over a [`Tape`](tape::Tape) of the partly hidden page. **The questions that they ask of it are part of the
//! proof's format,** so a change to them can stop a stored proof from opening. The crate does no I/O.

pub mod amount;
pub mod body;
mod coding;
mod edition;
mod encoding;
mod found;
mod html;
mod json;
mod lengths;
pub mod neighbours;
mod raw;
mod reader;
pub mod selector;
mod text;
mod threshold;

use blindnotary_error as error;
use blindnotary_http::{self as http, MAX_BODY, charset, tape};
pub use coding::inflate;
pub use edition::Edition;
pub use found::{Pick, Quantity};
pub use html::pattern::{PatternKind, Patterns};
pub use raw::{Markup, Raw};
pub use reader::{Match, Reader, Value};
pub use threshold::Threshold;
