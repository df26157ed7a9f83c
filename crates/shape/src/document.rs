//! A body that a proof shows whole, such as a statement in PDF.

use blindnotary_zk::relation::reading::{Label, Reader, ReadingError};

use crate::ShapeError;
use crate::language::{Body, Shape};
use crate::parse::source::Source;

/// Each type of document, and the extension of its files. A page isn't among them, since it may hold a login that no
/// borrower would notice, and its scripts would run for whoever opens it.
const TYPES: [(&str, &str); 3] = [("application/pdf", "pdf"), ("image/png", "png"), ("image/jpeg", "jpg")];

/// A request's body that every proof discloses. Its head is held like any other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Document {
    /// What people call it.
    pub label: String,
    /// The extension of such a file, without the dot.
    pub extension: &'static str,
}

impl Document {
    pub(crate) fn parse(source: &Source, content_type: &str, most_pages: usize) -> Result<Self, ShapeError> {
        source.require(most_pages == 1, "a document has no `pages`")?;
        let essence = content_type.split(';').next().unwrap_or_default().trim();
        let known = TYPES.iter().find(|(name, _)| name.eq_ignore_ascii_case(essence));
        let problem = || format!("a document's `content_type` is one of {}", TYPES.map(|it| it.0).join(", "));
        let &(_, extension) = known.ok_or_else(|| source.error(problem()))?;
        Ok(Self { label: source.text()?, extension })
    }

    /// Whether `bytes` start as such a file must. An empty body or an error's text doesn't.
    pub fn fits(&self, bytes: &[u8]) -> bool {
        match self.extension {
            // Viewers allow a kilobyte of anything before a PDF.
            "pdf" => bytes.windows(5).take(1024).any(|start| start == b"%PDF-"),
            // They also show a picture of the other of these two types.
            _ => bytes.starts_with(b"\x89PNG\r\n\x1a\n") || bytes.starts_with(b"\xff\xd8\xff"),
        }
    }

    /// Accepts any bytes, and no pick.
    pub(crate) fn reader() -> Result<Reader, ReadingError> {
        Reader::explore(
            |_| 0,
            (),
            |(), _, picked| (!picked).then_some(((), Label::None)),
            |()| Some(Label::None),
        )
    }
}

impl Shape {
    /// The document that the request with this index fetches, if it does.
    pub fn document(&self, request: usize) -> Option<&Document> {
        match &self.requests[request].body {
            Body::Document(document) => Some(document),
            _ => None,
        }
    }
}
