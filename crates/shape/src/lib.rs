//! Shapes of pages, which say what a page must look like and what must hold of the values in it.
//!
//! [`Shape::read`] is a plain interpreter, and defines what a shape means. [`Shape::compile`] makes the
//! readers that prove the same in zero knowledge. `docs/spec/shapes.md` has the language.
//!
//! ```
//! use blindnotary_shape::{Claim, Shape};
//! use blindnotary_zk::relation::{HeadStart, Plain, Relation};
//!
//! let shape = Shape::parse(r#"{
//!     "requests": [{"json": {"name": "{holder}", "balance": "{funds}", "offers": "{any}"}}],
//!     "fields": {"holder": {"type": "name", "show": true},
//!                "funds": {"type": "amount", "like": "1234.56", "at_least": "5000"}}}"#)?;
//! let compiled = shape.compile()?;
//!
//! // The borrower reads the page in the clear.
//! let page = br#"{"balance": 8200.5, "name": "Ada Marsh"}"#;
//! let picks = shape.pick(&[&[page]])?;
//! let shown = compiled.shown(&shape.read(&[&[page]], &picks)?);
//! assert_eq!(shown["holder"], ["Ada Marsh"]);
//!
//! // Both sides derive the claim. A real page's bytes come from `Relation::decrypt`.
//! let claim = compiled.claim(&[1], &shown)?;
//! let mut relation = Relation::new();
//! relation.read(claim.reading, Claim::texts(&[page.map(Plain::known).to_vec()]))?;
//! let proof = relation.prove_picking(&mut HeadStart::default(), &[], &picks, &[0; 32])?;
//! relation.verify(&[0; 32], &proof)?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod compile;
mod error;
mod escapes;
mod interpret;
mod json;
mod language;
mod like;
mod parse;

pub use blindnotary_zk::relation::reading::Pick;

pub use self::compile::{Claim, ClaimError, Compiled, Shown};
pub use self::error::{Fault, NewKey, ShapeError, Unmet};
pub use self::interpret::{Fields, Found, Value};
pub use self::language::Shape;

/// The most bytes of a shape's own text.
pub const MAX_SHAPE: usize = 1 << 16;

/// The most pages of all requests together.
pub const MAX_PAGES: usize = 32;

/// The most bytes of all pages together.
pub const MAX_TEXT: usize = 1 << 20;

/// How deep a page's objects and lists may nest, free parts included.
pub const MAX_DEPTH: usize = 8;

/// The most keys of one object that aren't free. Each doubles a reader's states.
pub const MAX_HELD_KEYS: usize = 8;

/// The most rows that all lists may take together.
pub const MAX_ROWS: usize = 64;

/// The most fields of a shape.
pub const MAX_FIELDS: usize = 24;

/// For each of a shape's requests, the bodies of its pages.
pub type Pages<'a> = [&'a [&'a [u8]]];
