//! The files that a proof shows whole.

use base64::{Engine, prelude::BASE64_STANDARD};
use blindnotary_template::shape::Document;
use serde::Serialize;

use crate::{
    Contents, Report, View,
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
    /// `pdf`, `png` or `jpg`.
    pub extension: String,
    /// Its kind and size in words, such as `PDF, 48 KB`.
    pub summary: String,
    /// Its exact bytes, in Base64.
    pub base64: String,
}

pub(crate) fn summary(document: &Document, bytes: &[u8]) -> String {
    format!("{}, {} KB", document.extension.to_uppercase(), bytes.len().div_ceil(1000))
}

/// Fails unless each body is a file of its document's kind.
pub(super) fn check<'a>(mut documents: impl Iterator<Item = (&'a Document, &'a [u8])>) -> Result<()> {
    let Some((document, _)) = documents.find(|(document, bytes)| !document.fits(bytes)) else {
        return Ok(());
    };
    let (label, kind) = (in_quotes(&document.label), document.extension.to_uppercase());
    Err(Kind::Response
        .error(format_args!("what the server sent for {label} is no {kind} file"))
        .because("document"))
}

impl Contents {
    /// Fails unless each document's body is a file of its kind.
    pub(crate) fn check_documents(&self) -> Result<()> {
        check(self.documents().map(|(document, _, bytes)| (document, bytes)))
    }

    /// Each document once, with its page and its bytes.
    pub(crate) fn documents(&self) -> impl Iterator<Item = (&Document, &View, &[u8])> {
        self.views.iter().filter(|view| view.copy == 0).filter_map(|view| {
            let template = self.template()?;
            let document = template.shape()?.document(template.request(view.fetch.request).origin())?;
            Some((document, view, view.body()?))
        })
    }

    /// Puts each document in `report` as a file, and takes it out of the responses, where it would be mangled as text.
    pub(crate) fn fill_documents(&self, report: &mut Report) {
        for (document, view, bytes) in self.documents() {
            let request_index = view.fetch.request;
            report.documents.push(DocumentReport {
                label: document.label.clone(),
                request_index,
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
