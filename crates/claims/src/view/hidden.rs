//! The view of a page that a proof of a shape hides whole.

use blindnotary_template::Request;

use super::{HeaderReport, Piece, ResponseReport, View, escape};
use crate::{
    evidence::Evidence,
    evidence::Redacted,
    http,
    page::Page,
    selection::fields::{Body, Walk},
    shaped::{framing::Head, open_heads::OpenHead},
};

impl View {
    /// The response has only the status that `request` expects, the headers that are stated, and its sizes.
    pub(crate) fn of_hidden_page(
        evidence: &Evidence,
        sent: (&Redacted, http::Request),
        request: &Request,
        head: &Head,
        body_len: usize,
    ) -> Self {
        let headers = head.stated().map(|(name, value)| HeaderReport {
            name: name.to_owned(),
            value: Vec::from_iter((!value.is_empty()).then(|| Piece::Text(value.to_owned()))),
        });
        let response = ResponseReport {
            status_line: format!("HTTP/{} {} ⟦{} hidden⟧", head.version(), request.status(), head.len),
            headers: headers.collect(),
            ..ResponseReport::default()
        };
        let body = Body {
            text: Redacted {
                bytes: vec![0; body_len],
                hidden: Vec::from_iter((body_len > 0).then_some(0..body_len)),
            },
            page: Page::new(request.page_type().unwrap_or_default()),
            walk: Walk::default(),
            may_be_cached: head.may_be_cached,
        };
        Self::of(evidence, sent, (request.status(), response), body)
    }

    /// Adds what the server's key shows of the head.
    pub(crate) fn show_head(&mut self, head: &OpenHead) {
        self.response.status_line = escape(&head.status_line).to_string();
        let further = head.further.iter().cloned();
        let headers = further.map(|(name, value)| HeaderReport { name, value: vec![Piece::Text(value)] });
        self.response.headers.extend(headers);
    }

    pub(crate) fn show_document(&mut self, bytes: &[u8]) {
        self.body.text = Redacted { bytes: bytes.to_vec(), hidden: Vec::new() };
    }
}
