//! Drafts a template of version 3 from several customers' pages.
//!
//! The author points at values on the first customer's page. A [`Draft`] finds each value's row, compares it with the
//! other customers' rows, and asks [`Question`]s about what it can't know. It frees no value of a row by
//! itself, holds the row's place as the samples have it, and gives the template
//! only text that the author chose or two customers share. Its last step checks the shape
//! against the samples, with the interpreter that defines what a shape means. The crate does no I/O.
//!
//! ```
//! use blindnotary_draft::{Answers, Draft, Kind, Pointer, Step};
//! use blindnotary_shape::Page;
//!
//! let head: &[u8] = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n";
//! let pages = [r#"{"name": "Ann", "visits": 3}"#, r#"{"name": "Bob", "visits": 8}"#]
//!     .map(|body| Page { head, body: body.as_bytes(), cursor: b"" });
//! let holder = Pointer { name: "holder".into(), kind: Kind::Name, text: "Ann".into() };
//! let mut answers = Answers::default();
//! let mut draft = Draft::new(r#"{"version": 3, "requests": [{"url": "https://bank.example/me"}]}"#, vec![holder], None, 0)?;
//!
//! assert!(matches!(draft.shape(0, &pages, &answers)?, Step::Asks(_)));
//! answers.free.insert("visits".into());
//! assert!(matches!(draft.shape(0, &pages, &answers)?, Step::Done(_)));
//! assert!(draft.finish(&answers)?.contains(r#""visits": "{any}""#));
//! # Ok::<(), blindnotary_draft::Error>(())
//! ```

mod amend;
mod calendar;
mod charset;
mod check;
mod closing;
mod csv;
mod defaults;
mod draft;
mod fields;
mod file;
mod format;
mod head;
mod interview;
mod json;
mod lengths;
mod lists;
mod markup;
mod old;
mod pointer;
mod spelling;
mod totals;
mod unheld;
mod unlike;
mod unshared;
mod upgrade;
mod wording;

pub use self::{
    amend::{check_amendment, fold_change},
    draft::{Draft, Reading, Shaped, Step},
    file::{add_requests, is_unfinished, without_bounds},
    interview::{Answers, Beside, Question, REST},
    pointer::{Kind, Pointer},
    upgrade::{Upgraded, upgrade},
};

/// Why no draft can be made, in words for its author. It may quote a page.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

type Result<T, E = Error> = std::result::Result<T, E>;
