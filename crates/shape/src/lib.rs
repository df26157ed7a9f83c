//! Shapes of pages, which say what a page must look like and what must hold of the values in it.
//!
//! [`Shape::read`] is a plain interpreter, and defines what a shape means. [`Shape::compile`] makes the
//! readers that prove the same in zero knowledge. `docs/spec/shapes.md` has the language.
//!
//! ```
//! use blindnotary_shape::{Page, Shape, public_headers};
//! use blindnotary_zk::relation::{HeadStart, Plain, Relation};
//!
//! let shape = Shape::parse(r#"{
//!     "requests": [{"content_type": "application/json",
//!                   "json": {"name": "{holder}", "balance": "{funds}", "offers": "{any}"}}],
//!     "fields": {"holder": {"type": "name", "show": true},
//!                "funds": {"type": "amount", "like": "1234.56", "at_least": "5000"}}}"#)?;
//! let compiled = shape.compile()?;
//!
//! // The borrower reads the page in the clear.
//! let page: Page<&[u8]> = Page {
//!     head: b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 40\r\n\r\n",
//!     body: br#"{"balance": 8200.5, "name": "Ada Marsh"}"#,
//!     cursor: b"",
//! };
//! let picks = shape.pick(&[vec![page]])?;
//! let shown = compiled.shown(&shape.read(&[vec![page]], &picks)?);
//! let headers = public_headers(page.head).ok_or("malformed head")?;
//! assert_eq!(shown["holder"], ["Ada Marsh"]);
//!
//! // Both sides derive the claim. A real page's bytes come from `Relation::decrypt`.
//! let picks = compiled.picks(&[vec![page]], &picks);
//! let claim = compiled.claim(&[vec![headers]], &shown, 1_800_000_000_000)?;
//! let page = page.map(|text| Vec::from_iter(text.iter().copied().map(Plain::known)));
//! let mut relation = Relation::new();
//! relation.read(claim.reading, compiled.texts(vec![vec![page]]))?;
//! let proof = relation.prove_picking(&mut HeadStart::default(), &[], &picks, &[0; 32])?;
//! relation.verify(&[0; 32], &proof)?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod changed;
mod closed;
mod cut;
mod describe;
mod document;
mod edition;
mod error;
mod freedom;
mod future;
mod head;
pub mod json;
mod layout;
pub mod outline;
mod standing;
pub mod table;
pub mod whole;

// These are public only for the frozen readers of `blindnotary-markup`, and may change in any release.
#[doc(hidden)]
pub mod compile;
#[doc(hidden)]
pub mod escapes;
#[doc(hidden)]
pub mod frozen;
#[doc(hidden)]
pub mod interpret;
#[doc(hidden)]
pub mod language;
#[doc(hidden)]
pub mod like;
#[doc(hidden)]
pub mod parse;
#[doc(hidden)]
pub mod references;
#[doc(hidden)]
pub mod rows;
#[doc(hidden)]
pub mod veil;

pub use blindnotary_zk::relation::reading::Pick;

pub use self::changed::fewest;
#[doc(inline)]
pub use self::compile::{Claim, ClaimError, Compiled, Shown};
pub use self::cut::Cut;
pub use self::describe::{Declared, decimal};
pub use self::document::Document;
pub use self::edition::Edition;
pub use self::error::{Fault, NewName, ShapeError, Spot, Unmet};
#[doc(inline)]
pub use self::escapes::Escapes;
pub use self::freedom::{Freedom, Leeway, Use};
pub use self::future::latest_day;
pub use self::head::{Header, MAX_HELD_HEADERS, public_headers};
#[doc(inline)]
pub use self::interpret::{Fields, Found, Offer, Peek, Value};
#[doc(inline)]
pub use self::language::Shape;
pub use self::layout::Confirmed;
#[doc(inline)]
pub use self::like::{IdPattern, tells_letters_apart};
#[doc(inline)]
pub use self::standing::Reach;
pub use self::veil::{Secrets, Veiled};

/// The most bytes of a shape's own text.
pub const MAX_SHAPE: usize = 1 << 16;

/// The most bytes of the text of a [closed](Shape::is_closed) shape, whose outlines are as long as pages.
pub const MAX_CLOSED: usize = 1 << 18;

/// The most bytes of all pages together. A proof may read HTML twice.
pub const MAX_TEXT: usize = blindnotary_zk::relation::reading::MAX_TEXT / 2;

/// The most pages of all requests together.
pub const MAX_PAGES: usize = 32;

/// How deep a page's objects and lists may nest, free parts included.
pub const MAX_DEPTH: usize = 64;

/// The most names that a shape may [ignore](Shape::ignoring).
pub const MAX_NEW_NAMES: usize = 32;

/// The most bytes of one of those names.
pub const MAX_NAME: usize = 128;

/// The most rows that all lists may take together.
pub const MAX_ROWS: usize = 64;

/// The most fields of a shape.
pub const MAX_FIELDS: usize = 24;

/// One response. `T` is a text: its bytes, or what stands for them in a proof.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Page<T> {
    /// From the response's first byte through the blank line, with any interim responses.
    pub head: T,
    /// Without the framing of chunks.
    pub body: T,
    /// The cursor of the page before, as this page's request spelled it. Empty if there is none.
    pub cursor: T,
}

impl<T> Page<T> {
    /// The page with each of its texts changed.
    pub fn map<U>(self, mut change: impl FnMut(T) -> U) -> Page<U> {
        Page { head: change(self.head), body: change(self.body), cursor: change(self.cursor) }
    }
}

/// For each of a shape's requests, its pages in order.
pub type Pages<'a> = [Vec<Page<&'a [u8]>>];
