//! Drafts a template of version 4 from several customers' pages.
//!
//! The author points at values on the first customer's page. A [`Draft`] compares that page with the other customers',
//! and asks [`Question`]s about what it can't know. It writes a closed skeleton for JSON, and an outline for HTML, XML
//! and CSV. The template gets only text that the author chose or two customers share. The last step checks the shape
//! against the samples, with the interpreter that defines what a shape means. The crate does no I/O.
//!
//! ```
//! use blindnotary_draft::{Answers, Draft, Kind, Pointer, Sample, Step};
//! use blindnotary_shape::Page;
//!
//! let head: &[u8] = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n";
//! let pages = [r#"{"name": "Ann", "visits": 3}"#, r#"{"name": "Bob", "visits": 8}"#]
//!     .map(|body| Page { head, body: body.as_bytes(), cursor: b"" }).map(Sample::from);
//! let holder = Pointer { name: "holder".into(), kind: Kind::Name, text: "Ann".into() };
//! let mut answers = Answers::default();
//! let mut draft = Draft::new(r#"{"version": 4, "requests": [{"url": "https://bank.example/me"}]}"#, vec![holder], None, 0)?;
//!
//! assert!(matches!(draft.shape(0, &pages, &answers)?, Step::Asks(_)));
//! answers.free.insert("visits".into());
//! assert!(matches!(draft.shape(0, &pages, &answers)?, Step::Done(_)));
//! assert!(draft.close(&answers)?.is_ok());
//! assert!(draft.finish(&answers)?.contains(r#""visits": "{value}""#));
//! # Ok::<(), blindnotary_draft::Error>(())
//! ```

mod amend;
mod calendar;
mod charset;
mod check;
mod closing;
mod csv;
mod document;
mod draft;
mod ends;
mod fields;
mod file;
mod format;
mod freedoms;
mod head;
mod ids;
mod interview;
mod json;
mod lengths;
mod lists;
mod narrowing;
mod old;
mod outline;
mod pointer;
mod spelling;
mod table;
mod table_meaning;
mod table_pages;
mod table_rows;
mod table_skeleton;
mod table_spelling;
mod totals;
mod unread;
mod unshared;
mod upgrade;
mod whole;

pub use self::{
    amend::{check_amendment, fold_change},
    draft::{Draft, Reading, Sample, Shaped, Step},
    ends::Ends,
    file::{
        add_requests, is_unfinished, linked_by_login, rewrite, with_cursor, with_document, without_bounds,
    },
    freedoms::freedoms,
    interview::{Answers, Beside, Question, REST},
    outline::{Answer, Difference, Scope, Variant},
    pointer::{Kind, Pointer},
    upgrade::{Upgraded, upgrade},
};

/// Why no draft can be made, in words for its author. It may quote a page.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

type Result<T, E = Error> = std::result::Result<T, E>;
