//! The files that a proof shows whole.

use std::collections::HashSet;

use base64::{Engine, prelude::BASE64_STANDARD};
use blindnotary_template::{Template, shape::Document};
use serde::Serialize;

use crate::{
    Contents, Report, TableReport, View,
    error::{Kind, Result},
    view::in_quotes,
};

/// A file that a template's proof shows whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct DocumentReport {
    /// What people call it. It isn't escaped.
    pub label: String,
    /// Its request's index in the template, from 0.
    pub request_index: usize,
    /// `pdf`, `png` or `jpg`, or for a page of a table `json` or `csv`.
    pub extension: String,
    /// Its kind and size in words, such as `PDF, 48 KB`.
    pub summary: String,
    /// Its exact bytes, in Base64.
    pub base64: String,
}

pub(crate) fn summary(document: &Document, bytes: &[u8]) -> String {
    format!("{}, {} KB", document.extension.to_uppercase(), bytes.len().div_ceil(1000))
}

/// What people call the answer to the request with this index.
pub(crate) fn label(template: &Template, document: &Document, index: usize) -> String {
    let request = template.request(index);
    match template.pages_of(request.origin()).count() {
        1 => document.label.clone(),
        _ => format!("{}, page {}", document.label, request.page() + 1),
    }
}

/// Fails unless each body is a file of its document's kind. From version 4 on, one file can't stand for two.
pub(super) fn check<'a>(
    template: &Template,
    documents: impl Iterator<Item = (&'a Document, &'a [u8])>,
) -> Result<()> {
    let mut seen = HashSet::new();
    for (document, bytes) in documents.filter(|it| it.0.table.is_none()) {
        let fault = match document.fits(bytes) {
            false => format!("is no {} file", document.extension.to_uppercase()),
            true if template.version() >= 4 && !seen.insert(bytes) => {
                "is the same file as another".to_owned()
            }
            true => continue,
        };
        let problem = format_args!("what the server sent for {} {fault}", in_quotes(&document.label));
        return Err(Kind::Response.error(problem).because("document"));
    }
    Ok(())
}

/// Each series of files that a borrower may have ended early: its document, the files `found` for its request's index,
/// and the most that it may have.
fn short_series<'t>(
    template: &'t Template,
    found: impl Fn(usize) -> usize + 't,
) -> impl Iterator<Item = (&'t Document, usize, usize)> {
    template.requests().iter().enumerate().filter_map(move |(origin, request)| {
        let shape = template.shape()?;
        let document = shape.document(origin).filter(|it| it.table.is_none())?;
        let is_listed = shape.fields().any(|it| request.each() == Some(&it.name) && !it.is_picked);
        let (found, most) = (found(origin), template.pages_of(origin).count());
        (found < most && !is_listed).then_some((document, found, most))
    })
}

/// Fails if a series has fewer files than it may, unless the bank's whole list ends it or its template says `partial`.
pub(super) fn check_series(template: &Template, found: impl Fn(usize) -> usize) -> Result<()> {
    let Some((document, found, most)) = short_series(template, &found).find(|it| !it.0.may_stop_early) else {
        return Ok(());
    };
    let problem = format!(
        "{} has {found} of {most} files, and nothing proves that the bank has no more. To accept that, its request in \
         the template needs \"partial\": true",
        in_quotes(&document.label)
    );
    Err(Kind::Response.error(problem).because("partial"))
}

impl Contents {
    /// How many documents answer the declared request `origin`.
    fn documents_of(&self, origin: usize) -> usize {
        let is_its =
            |view: &View| self.template().is_some_and(|it| it.request(view.fetch.request).origin() == origin);
        self.documents().filter(|it| is_its(it.1)).count()
    }

    /// Fails unless each document's body is a file of its kind, and each table and series is as whole as its template says.
    pub(crate) fn check_documents(&self) -> Result<()> {
        let Some(template) = self.template() else { return Ok(()) };
        check(template, self.documents().map(|(document, _, bytes)| (document, bytes)))?;
        check_series(template, |origin| self.documents_of(origin))?;
        self.tables().iter().try_for_each(TableReport::check)
    }

    /// Each document once, with its page and its bytes.
    pub(crate) fn documents(&self) -> impl Iterator<Item = (&Document, &View, &[u8])> {
        self.views.iter().filter(|view| view.copy == 0).filter_map(|view| {
            let template = self.template()?;
            let document = template.shape()?.document(template.request(view.fetch.request).origin())?;
            Some((document, view, view.body()?))
        })
    }

    /// A sentence for each table or series of files of which the borrower may have left something out.
    pub(crate) fn document_cautions(&self) -> Vec<String> {
        let Some((template, shape)) = self.template().and_then(|it| Some((it, it.shape()?))) else {
            return Vec::new();
        };
        let of_tables = self.tables().iter().map(|it| match crate::escape(&it.label) {
            label if !it.whole => format!("{label} may leave out transactions."),
            label if shape.table(it.request_index).is_some_and(|it| it.has_balances()) => format!(
                "{label} is whole unless a setting at the bank hides rows that cancel each other. The template's author \
                 vouches that none does."
            ),
            label => format!(
                "{label} is whole unless a setting at the bank filters both its rows and their count. The template's \
                 author vouches that none does."
            ),
        });
        let of_series =
            short_series(template, |origin| self.documents_of(origin)).map(|(document, found, most)| {
                format!(
                    "{}: {found} of up to {most}. The bank may have more.",
                    crate::escape(&document.label)
                )
            });
        of_tables.chain(of_series).collect()
    }

    /// Each table as CSV and each other document as it came, after a name for its file that has nothing of the bank's.
    pub fn files(&self) -> Vec<(String, Vec<u8>)> {
        let tables =
            (1..).zip(self.tables()).map(|(number, it)| (format!("table-{number}.csv"), it.to_csv().into()));
        let files = (1..).zip(self.documents().filter(|it| it.0.table.is_none()));
        let files = files.map(|(number, (it, _, bytes))| {
            (format!("document-{number:02}.{}", it.extension), bytes.to_vec())
        });
        tables.chain(files).collect()
    }

    /// Puts each document in `report` as a file, and takes it out of the responses, where it would be mangled as text.
    pub(crate) fn fill_documents(&self, report: &mut Report) {
        for (document, view, bytes) in self.documents() {
            let Some(template) = self.template() else { return };
            let request_index = view.fetch.request;
            report.documents.push(DocumentReport {
                label: label(template, document, request_index),
                request_index: template.request(request_index).origin(),
                extension: document.extension.to_owned(),
                summary: summary(document, bytes),
                base64: BASE64_STANDARD.encode(bytes),
            });
            let pages =
                report.sessions.iter_mut().zip(&self.views).chain([(&mut report.first, &self.views[0])]);
            for (session, _) in pages.filter(|(_, view)| view.fetch.request == request_index) {
                session.response.body.clear();
            }
        }
    }
}
