//! A body that a proof shows whole, such as a statement in PDF.

use blindnotary_zk::relation::reading::{Label, Reader, ReadingError};

use crate::ShapeError;
use crate::language::{Body, Shape};
use crate::parse::Paging;
use crate::parse::source::{Object, Source};
use crate::table::Table;

/// Each type of document that is no table, and the extension of its files. A page isn't among them, since it may hold a
/// login that no borrower would notice, and its scripts would run for whoever opens it.
const TYPES: [(&str, &str); 3] = [("application/pdf", "pdf"), ("image/png", "png"), ("image/jpeg", "jpg")];

/// A request's body that every proof discloses. Its head is held like any other.
#[derive(Clone, Debug)]
pub struct Document {
    /// What people call it.
    pub label: String,
    /// The extension of such a file, without the dot.
    pub extension: &'static str,
    /// How to read its rows, if it lists transactions.
    pub table: Option<Box<Table>>,
    /// Whether its author accepts a series of such files that stops early, with nothing to show that it ends there.
    pub may_stop_early: bool,
}

impl Document {
    /// Parses the document with this `label`, of the next `request` of `shape`. It takes any cursor out of `paging`, since
    /// a table's is read in the clear.
    pub(crate) fn parse(
        shape: &Shape,
        (label, request): (&Source, &mut Object),
        content_type: &str,
        paging: &mut Paging,
    ) -> Result<Self, ShapeError> {
        if let Some(source) = request.members.remove("table") {
            let paging = Paging { most_pages: paging.most_pages, cursor: paging.cursor.take() };
            let table = Table::parse(shape, &source, content_type, paging)?;
            let extension = if source.object()?.members.contains_key("csv") { "csv" } else { "json" };
            return Ok(Self {
                label: label.text()?,
                extension,
                table: Some(table.into()),
                may_stop_early: false,
            });
        }
        let may_have_pages = shape.is_closed && paging.cursor.is_none();
        label.require(paging.most_pages == 1 || may_have_pages, "this document can't have such `pages`")?;
        let types = TYPES.map(|it| it.0).join(", ");
        let problem = format!("a document's `content_type` is one of {types}. JSON and CSV need a `table`");
        let extension = extension_of(content_type).ok_or_else(|| label.error(problem))?;
        let may_stop_early = shape.is_closed && request.optional("partial", Source::flag)? == Some(true);
        Ok(Self { label: label.text()?, extension, table: None, may_stop_early })
    }

    /// Whether a document of this type needs no table.
    pub fn is_file_type(content_type: &str) -> bool {
        extension_of(content_type).is_some()
    }

    /// Whether `bytes` start as such a file must. An empty body or an error's text doesn't.
    pub fn fits(&self, bytes: &[u8]) -> bool {
        match self.extension {
            // Its skeleton says more.
            _ if self.table.is_some() => true,
            // Viewers allow a kilobyte of anything before a PDF.
            "pdf" => bytes.windows(5).take(1024).any(|start| start == b"%PDF-"),
            // They also show a picture of the other of these two types.
            _ => bytes.starts_with(b"\x89PNG\r\n\x1a\n") || bytes.starts_with(b"\xff\xd8\xff"),
        }
    }

    /// Whether `bytes` can be taken with no length that says where they end.
    pub fn shows_end(&self, bytes: &[u8]) -> bool {
        match self.extension {
            "pdf" => bytes.trim_ascii_end().ends_with(b"%%EOF"),
            "json" => true,
            "csv" => bytes.ends_with(b"\n") && self.table.as_ref().is_some_and(|it| it.bears_cut()),
            _ => false,
        }
    }

    /// Whether such a file shows its very end, so that another response may follow it.
    pub fn may_be_followed(&self) -> bool {
        matches!(self.extension, "pdf" | "json")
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

fn extension_of(content_type: &str) -> Option<&'static str> {
    let essence = content_type.split(';').next().unwrap_or_default().trim();
    TYPES.iter().find(|(name, _)| name.eq_ignore_ascii_case(essence)).map(|it| it.1)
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
