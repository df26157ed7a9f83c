//! What a proof shows, as data for JSON.

use std::collections::BTreeMap;

use blindnotary_trust::SessionId;
use serde::Serialize;
use serde_json::Value;

use super::{AlsoShown, Finding, Reported, TlsReport, View};
use crate::{
    ConsentItem, DocumentReport, IgnoredName, Selector, TableReport, Threshold,
    error::{Change, Result},
    selector::Part,
};

/// A stretch of text, or a gap: `{"text": "…"}` or `{"hidden": 12}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "lowercase")]
pub enum Piece {
    /// Disclosed text.
    Text(String),
    /// This many hidden bytes.
    Hidden(usize),
}

/// All that a proof shows. The texts are the server's and the borrower's, and aren't escaped.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Report {
    /// True if the proof met a lender's policy. An inspection and a preview have no such verdict.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub valid: Option<bool>,
    /// Whether this comes from a verified proof, rather than from a preview of one.
    pub genuine: bool,
    /// The text that the proof is bound to.
    pub bind: Option<String>,
    /// All that the proof establishes about fields, in the words to show people.
    pub findings: Vec<Finding>,
    /// The values that selectors tested, as far as the proof discloses them.
    pub also_shown: Vec<AlsoShown>,
    /// For the borrower who made the proof, what it shows only with their consent. A lender's report has none.
    pub needs_consent: Vec<ConsentItem>,
    /// The text of each selector, or of each shown field of a template: a list for `all`, null if absent.
    /// A `body` that isn't text is left out.
    #[cfg_attr(feature = "typescript", ts(type = "Record<string, string | string[] | null>"))]
    pub fields: BTreeMap<String, Value>,
    /// For each selector or field with a lower bound, the amount that its number reaches.
    pub at_least: BTreeMap<String, String>,
    /// For each field with an upper bound, the amount that it doesn't exceed.
    pub at_most: BTreeMap<String, String>,
    /// For each field with `equals`, the constant or the hole.
    pub equals: BTreeMap<String, String>,
    /// What people call each field of a template.
    pub labels: BTreeMap<String, String>,
    /// For each amount, any words that its template requires beside it, such as a currency. A proof with edits has none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub beside: BTreeMap<String, Vec<String>>,
    /// The value of each hole that a template shows.
    pub holes: BTreeMap<String, String>,
    /// Every value in a template's requests that the borrower chose, and where it stands in words.
    pub chosen: BTreeMap<String, String>,
    /// The template that the proof was made from.
    pub template: Option<TemplateReport>,
    /// The names that the pages may have besides the template's. In a valid proof, amendments cover them all.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ignored: Vec<IgnoredName>,
    /// Those names in plain words, and in a verdict also any server's key that the template lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<Change>,
    /// The transactions that a template shows. Their pages are among the `documents`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tables: Vec<TableReport>,
    /// The files that a template shows whole. Their responses have no `body` here.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub documents: Vec<DocumentReport>,
    /// With a template, every fetch of every request, in the template's order. Several may name one session.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sessions: Vec<SessionReport>,
    /// The age of the lender's `trust.json`, if that says when it was issued.
    pub trust: Option<TrustReport>,
    /// A sentence for each way in which a verified proof is weaker than usual.
    pub cautions: Vec<String>,
    /// The first session.
    #[serde(flatten)]
    pub first: SessionReport,
}

/// Which template a proof was made from.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct TemplateReport {
    /// Its title.
    pub title: Option<String>,
    /// Its hash, in hexadecimal.
    pub hash: String,
    /// Its text, which says what each field is.
    pub json: String,
}

/// When a `trust.json` was issued. It knows of no later revocation.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct TrustReport {
    /// In RFC 3339.
    pub issued: String,
    /// How long before the verification that was.
    pub age_ms: u64,
}

/// A server's own certificate. TLS can't tell apart services that share one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct CertificateReport {
    /// Every name that it is valid for.
    pub names: Vec<String>,
    /// The SHA-256 of its SubjectPublicKeyInfo, in hexadecimal.
    pub key: String,
    /// Whether the server asked for a certificate in TLS 1.3, and so may have known the borrower by one.
    pub may_know_client: bool,
}

/// One request of a proof, its response, and the session that carried them.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct SessionReport {
    /// The host that answered.
    pub server: String,
    /// When the session began, in RFC 3339.
    pub time: String,
    /// The same, in milliseconds since 1970.
    pub time_ms: u64,
    /// The session.
    #[cfg_attr(feature = "typescript", ts(type = "string"))]
    pub session: SessionId,
    /// The request's index in the template, from 0.
    pub request_index: usize,
    /// How many requests the session carried before this one.
    pub position: usize,
    /// The attestation's position in the log, once it is verified.
    pub log_index: Option<u64>,
    /// The notary that attested, once that is verified.
    pub notary: Option<String>,
    /// Whether the server's signature is tied to this session. In sessions of release 0.1.0 it isn't.
    pub fresh_handshake: bool,
    /// The handshake, once that is verified.
    pub tls: Option<TlsReport>,
    /// The server's certificate, once that is verified.
    pub certificate: Option<CertificateReport>,
    /// The final response's status.
    pub status: u16,
    /// The request.
    pub request: RequestReport,
    /// The response.
    pub response: ResponseReport,
}

/// A request, with its gaps.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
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
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct ResponseReport {
    /// The responses with a 1xx status that came first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub interim: Vec<ResponseReport>,
    /// The status line, with control characters escaped.
    pub status_line: String,
    /// The headers, in order.
    pub headers: Vec<HeaderReport>,
    /// The body, without framing or compression.
    pub body: Vec<Piece>,
    /// The chunk extensions of which anything is disclosed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub chunk_extensions: Vec<Vec<Piece>>,
    /// The trailers, in order.
    pub trailers: Vec<HeaderReport>,
}

/// A header or trailer.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct HeaderReport {
    /// The name, as it was spelled.
    pub name: String,
    /// The value.
    pub value: Vec<Piece>,
}

impl View {
    /// The report of a proof that has only this session, with no verdict.
    pub(crate) fn report_of(&self, get: &[Selector]) -> Result<Report> {
        let is_binary = |selector: &Selector| selector.part == Part::Body && self.has_binary_body();
        let fields = self.asked_or_chosen(get).filter(|selector| !is_binary(selector));
        let fields = fields.map(|selector| Ok((selector, self.get(selector)?)));
        let fields: Vec<_> = fields.collect::<Result<_>>()?;
        let shown = fields.iter().map(|(selector, text)| Finding::shown(selector, text));
        let findings = shown.chain(self.fields.at_least.iter().map(Finding::at_least)).collect();
        // A spelling that only the borrower chose may read cents as dollars.
        let plain = self.fields.at_least.iter().filter(|it| it.spelling().example().is_none());
        let is_highest = |it: &&Threshold| {
            plain.clone().all(|other| other.selector != it.selector || it.bounds().implies(&other.bounds()))
        };
        let at_least =
            plain.clone().filter(is_highest).map(|it| (it.selector.to_string(), it.amount.to_string()));
        Ok(Report {
            findings,
            also_shown: self.also_shown(),
            fields: fields.into_iter().map(|(selector, text)| (selector.to_string(), text.into())).collect(),
            at_least: at_least.collect(),
            ..self.bare_report()
        })
    }

    /// The report of this session, with no fields and no verdict.
    pub(crate) fn bare_report(&self) -> Report {
        Report {
            valid: None,
            genuine: false,
            bind: self.bind.clone(),
            findings: Vec::new(),
            also_shown: Vec::new(),
            needs_consent: Vec::new(),
            fields: BTreeMap::new(),
            at_least: BTreeMap::new(),
            at_most: BTreeMap::new(),
            equals: BTreeMap::new(),
            labels: BTreeMap::new(),
            holes: BTreeMap::new(),
            chosen: BTreeMap::new(),
            template: None,
            ignored: Vec::new(),
            changes: Vec::new(),
            beside: BTreeMap::new(),
            tables: Vec::new(),
            documents: Vec::new(),
            sessions: Vec::new(),
            trust: None,
            cautions: Vec::new(),
            first: self.session_report(),
        }
    }

    pub(crate) fn session_report(&self) -> SessionReport {
        let len = if self.is_document && self.body().is_some() { 0 } else { self.body.text.bytes.len() };
        let body = self.body.text.pieces(0..len, self.body_encoding);
        SessionReport {
            server: self.server(),
            time: self.time(),
            time_ms: self.session.time_ms(),
            session: self.session,
            request_index: self.origin,
            position: self.fetch.position,
            log_index: None,
            notary: None,
            fresh_handshake: self.statement_version > 1,
            tls: self.tls(),
            certificate: self.certificate(),
            status: self.status,
            request: self.request.clone(),
            response: ResponseReport { body, ..self.response.clone() },
        }
    }

    /// The server's own certificate. A preview has none.
    pub fn certificate(&self) -> Option<CertificateReport> {
        let peer = self.peer.as_ref()?;
        Some(CertificateReport {
            names: peer.names.clone(),
            key: hex::encode(peer.key_sha256),
            may_know_client: peer.may_know_client,
        })
    }

    /// When the session began, in RFC 3339.
    pub fn time(&self) -> String {
        rfc3339(self.session.time_ms())
    }
}

pub(crate) fn rfc3339(time_ms: u64) -> String {
    const END_OF_YEAR_9999: u64 = 253_402_300_799;
    let seconds = (time_ms / 1000).min(END_OF_YEAR_9999);
    humantime::format_rfc3339(std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds)).to_string()
}
