//! What a proof shows, as data for JSON.

use std::collections::BTreeMap;

use blindnotary_trust::SessionId;
use serde::Serialize;

use super::View;
use crate::{Selector, error::Result};

/// A stretch of text, or a gap: `{"text": "…"}` or `{"hidden": 12}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Piece {
    /// Disclosed text.
    Text(String),
    /// This many hidden bytes.
    Hidden(usize),
}

/// All that a proof shows. The texts are the server's and the borrower's, and aren't escaped.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Whether this comes from a verified proof, rather than from a preview of one.
    pub valid: bool,
    /// The host that answered.
    pub server: String,
    /// When the session began, in RFC 3339.
    pub time: String,
    /// The same, in milliseconds since 1970.
    pub time_ms: u64,
    /// The session.
    pub session: SessionId,
    /// The attestation's position in the log, once it is verified.
    pub log_index: Option<u64>,
    /// The notary that attested, once that is verified.
    pub notary: Option<String>,
    /// The text that the session is bound to.
    pub bind: Option<String>,
    /// The final response's status.
    pub status: u16,
    /// The text of each selector.
    pub fields: BTreeMap<String, String>,
    /// For each JSON Pointer with a threshold, the amount that its number reaches.
    pub at_least: BTreeMap<String, String>,
    /// The request.
    pub request: RequestReport,
    /// The response.
    pub response: ResponseReport,
}

/// A request, with its gaps.
#[derive(Clone, Debug, Serialize)]
pub struct RequestReport {
    /// The method.
    pub method: String,
    /// As [`View::target`] gives it.
    pub target: String,
    /// The headers, in order.
    pub headers: Vec<HeaderReport>,
    /// The body.
    pub body: Vec<Piece>,
}

/// A response, with its gaps.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ResponseReport {
    /// The responses with a 1xx status that came first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub interim: Vec<ResponseReport>,
    /// The status line, with control characters escaped.
    pub status_line: String,
    /// The headers, in order.
    pub headers: Vec<HeaderReport>,
    /// The body, without framing or compression.
    pub body: Vec<Piece>,
    /// The chunk extensions of which anything is disclosed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub chunk_extensions: Vec<Vec<Piece>>,
    /// The trailers, in order.
    pub trailers: Vec<HeaderReport>,
}

/// A header or trailer.
#[derive(Clone, Debug, Serialize)]
pub struct HeaderReport {
    /// The name, as it was spelled.
    pub name: String,
    /// The value.
    pub value: Vec<Piece>,
}

impl View {
    /// Like [`Verified::report`](crate::Verified::report), for a preview: `valid` is false.
    pub fn report(&self, get: &[Selector]) -> Result<Report> {
        let fields =
            self.asked_or_chosen(get).map(|selector| Ok((selector.to_string(), self.get(selector)?)));
        let at_least = self.fields.at_least.iter().map(|it| (it.selector.to_string(), it.amount.to_string()));
        let body = self.body.text.pieces(0..self.body.text.bytes.len(), self.body_encoding);
        Ok(Report {
            valid: false,
            server: self.server(),
            time: self.time(),
            time_ms: self.session.time_ms(),
            session: self.session,
            log_index: None,
            notary: None,
            bind: self.bind.clone(),
            status: self.status,
            fields: fields.collect::<Result<_>>()?,
            at_least: at_least.collect(),
            request: self.request.clone(),
            response: ResponseReport { body, ..self.response.clone() },
        })
    }

    /// When the session began, in RFC 3339.
    pub fn time(&self) -> String {
        const END_OF_YEAR_9999: u64 = 253_402_300_799;
        let seconds = (self.session.time_ms() / 1000).min(END_OF_YEAR_9999);
        humantime::format_rfc3339(std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds)).to_string()
    }
}
