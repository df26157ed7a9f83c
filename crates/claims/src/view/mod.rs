//! What a proof shows, and the questions that a lender can ask of it.

mod display;
mod handshake;
mod hidden;
mod report;
mod shown;
mod wording;

use std::ops::{Range, RangeInclusive};

use blindnotary_page::{Edition, Quantity, Value};
use blindnotary_text::Charset;
use blindnotary_tls::Peer;
use blindnotary_trust::SessionId;
pub use display::{Summary, escape};
pub use display::{marked, quoted};
pub use handshake::TlsReport;
pub(crate) use report::rfc3339;
pub use report::{
    CertificateReport, HeaderReport, Piece, Report, RequestReport, ResponseReport, SessionReport,
    TemplateReport, TrustReport,
};
pub(crate) use shown::with_gaps;
pub use wording::{AlsoShown, Finding, FindingKind};
pub(crate) use wording::{Scope, in_quotes};

use crate::{
    Selector, Threshold,
    completeness::may_be_miscounted,
    error::{Error, Kind, Result},
    evidence::Redacted,
    evidence::{Evidence, Opened},
    headers::cut_off,
    http::{Header, Request, Response},
    selection::{
        Fields,
        fields::{Body, unmatched},
    },
    selector::Part,
    tape::Tape,
};

/// Where one fetch of one request lies.
#[derive(Clone, Copy, Default)]
pub struct Fetch {
    /// The request's index in the template.
    pub request: usize,
    /// The index of the session that carries it.
    pub session: usize,
    /// How many requests come before it in that session.
    pub position: usize,
}

/// All that a proof shows of one request and its response. `Display` lays it out for a terminal.
pub struct View {
    session: SessionId,
    /// Which of a template's requests this is, and where in the proof's sessions it lies.
    #[doc(hidden)]
    pub fetch: Fetch,
    /// The index of the declared request that it is a page of.
    #[doc(hidden)]
    pub origin: usize,
    /// Under a shape, which of the template's whole sets of pages it belongs to.
    pub(crate) copy: usize,
    /// The length of the cursor that its request has, or 0.
    pub(crate) cursor_len: usize,
    /// A part of the request's head that may choose the page, and that the borrower could have held back.
    pub(crate) cut_off: Option<String>,
    /// Whether its body is a file, which a report has apart.
    pub(crate) is_document: bool,
    /// The name and the comment that such a file has in gzip.
    pub(crate) gzip_label: Option<String>,
    bind: Option<String>,
    fields: Fields,
    layout: Request,
    request: RequestReport,
    status: u16,
    /// Without the body.
    response: ResponseReport,
    #[doc(hidden)]
    pub body: Body,
    /// Whether the server may have sent more than the body's Content-Length, and the borrower have dropped it.
    pub(crate) may_go_on: bool,
    body_encoding: Charset,
    key_disclosed: bool,
    /// The version of the notary's statement: 1 in release 0.1.0, 2 in 0.2.0, and 3 since.
    #[doc(hidden)]
    pub statement_version: u8,
    /// The request's body, if all of it is disclosed.
    request_body: Option<Vec<u8>>,
    /// Whether the request is known to have one cookie, which is a login.
    #[doc(hidden)]
    pub has_lone_login: bool,
    /// The server, once the handshake has been checked.
    #[doc(hidden)]
    pub peer: Option<Peer>,
    /// From the request's tag to the commitment, in the log's time. An old statement doesn't say.
    pub(crate) times: Option<RangeInclusive<u64>>,
}

impl View {
    #[doc(hidden)]
    pub fn new(
        evidence: &Evidence,
        fields: &Fields,
        (sent, layout): (&Redacted, Request),
        (opened, response): (&Opened, Response),
        body: Body,
    ) -> Self {
        let received = &opened.received;
        let is_followed = response.extent.end < received.bytes.len();
        let may_go_on = match body.text.hidden.is_empty() {
            true => body.page.may_go_on(&body.text.bytes),
            // Such a proof says nothing of rows that it doesn't select, so it only needs a sign that the server stopped.
            false => !opened.is_closed() && !is_followed,
        };
        let line = |range| display::inline(&received.pieces(range, Charset::UTF_8));
        let interim = response.interim.iter().map(|head| ResponseReport {
            status_line: line(head.line.clone()),
            headers: received.headers(&head.headers),
            ..ResponseReport::default()
        });
        let extensions =
            response.extensions.iter().map(|range| received.pieces(range.clone(), Charset::UTF_8));
        let report = ResponseReport {
            interim: interim.collect(),
            status_line: line(response.head.line.clone()),
            headers: received.headers(&response.head.headers),
            body: Vec::new(),
            chunk_extensions: extensions.filter(|pieces| pieces.iter().any(is_text)).collect(),
            trailers: received.headers(&response.trailers),
        };
        Self {
            fields: fields.clone(),
            may_go_on: may_be_miscounted(&response) && may_go_on,
            body_encoding: Charset(body.page.display_encoding(&body.text.bytes, &body.text.hidden)),
            ..Self::of(evidence, (sent, layout), (response.head.status, report), body)
        }
    }

    /// The view of a page of which no field was selected.
    fn of(
        evidence: &Evidence,
        (sent, layout): (&Redacted, Request),
        (status, response): (u16, ResponseReport),
        body: Body,
    ) -> Self {
        let request = RequestReport {
            method: layout.method.clone(),
            target: display::inline(&sent.pieces(layout.target.clone(), Charset::UTF_8)),
            headers: sent.headers(&layout.headers),
            body: sent.pieces(layout.body.clone(), Charset::UTF_8),
        };
        Self {
            session: evidence.transcript.session(),
            bind: evidence.transcript.binding.text.clone(),
            fields: Fields::default(),
            request_body: request.body.iter().all(is_text).then(|| sent.bytes[layout.body.clone()].to_vec()),
            statement_version: evidence.transcript.statement.version(),
            fetch: Fetch::default(),
            origin: 0,
            copy: 0,
            cursor_len: 0,
            cut_off: evidence.transcript.statement.request_cut().and_then(|cut| cut_off(sent, &layout, cut)),
            is_document: false,
            gzip_label: None,
            has_lone_login: false,
            may_go_on: false,
            peer: None,
            times: evidence.transcript.statement.times(),
            layout,
            request,
            status,
            response,
            body_encoding: Charset::UTF_8,
            body,
            key_disclosed: evidence.discloses_key(),
        }
    }

    /// The session. Its [`time_ms`](SessionId::time_ms) is the log's time when it began.
    pub fn session(&self) -> SessionId {
        self.session
    }

    /// The host that answered, in lower case and without a port.
    pub fn server(&self) -> String {
        self.layout.server()
    }

    /// The text that the borrower bound the session to.
    pub fn bind(&self) -> Option<&str> {
        self.bind.as_deref()
    }

    /// The request's method.
    pub fn method(&self) -> &str {
        &self.request.method
    }

    /// The request's path and query. A hidden value reads `⟦N hidden⟧`, as no target can.
    pub fn target(&self) -> &str {
        &self.request.target
    }

    /// The final response's status.
    pub fn status(&self) -> u16 {
        self.status
    }

    /// The body without framing or compression, if all of it is disclosed.
    pub fn body(&self) -> Option<&[u8]> {
        self.body.text.hidden.is_empty().then_some(&self.body.text.bytes)
    }

    /// Whether any of the request's body is hidden.
    pub fn hides_request_body(&self) -> bool {
        self.request_body.is_none()
    }

    /// Whether any of the response is hidden, which makes a proof larger and slower.
    pub fn hides_part_of_response(&self) -> bool {
        !self.key_disclosed
    }

    /// The text of a part, if the proof establishes it: a JSON string's decoded value, any other
    /// JSON value as the server spelled it, or an element's text with its entities decoded.
    pub fn get(&self, selector: &Selector) -> Result<String> {
        let text = match (&selector.part, self.body()) {
            (Part::Header(name), _) => {
                let found =
                    joined(&self.response.headers, name).or_else(|| joined(&self.response.trailers, name));
                found.ok_or_else(|| unmatched(selector))?
            }
            (Part::RequestHeader(name), _) => {
                joined(&self.request.headers, name).ok_or_else(|| unmatched(selector))?
            }
            (Part::Bytes(range), _) => self.range(range.clone()),
            (Part::Body, _) => self.range(0..self.body.text.bytes.len()),
            (Part::Response, _) => Err(Kind::Selector.error("ask for its body, a header or a field")),
            (Part::Field(_), body) => match (self.walked(selector), body) {
                (Some(value), _) => value.map(|value| value.text),
                (None, Some(body)) => self
                    .body
                    .page
                    .reader(&mut Tape::open(body), Edition::LATEST)
                    .get(selector)
                    .map(|it| it.text),
                // Other bytes may happen to be disclosed, but only those fields were walked to.
                (None, None) => Err(undisclosed()),
            },
        };
        text.map_err(|error| error.about(selector))
    }

    /// Succeeds if the proof establishes `threshold`: by one at least as high, or by the number itself.
    pub fn at_least(&self, threshold: &Threshold) -> Result<()> {
        let wanted = threshold.bounds();
        let mut proved =
            self.fields.at_least.iter().filter(|proved| proved.selector.part == threshold.selector.part);
        if proved.clone().any(|proved| proved.bounds().implies(&wanted)) {
            return Ok(());
        }
        let checked =
            match (self.body(), self.walked(&threshold.selector), proved.next()) {
                (Some(body), ..) => {
                    let tape = &mut Tape::open(body);
                    let mut reader = self.body.page.reader(tape, Edition::LATEST);
                    let found = reader.select(&threshold.selector, Quantity::One);
                    found.and_then(|found| reader.amount_text(&found[0], &wanted)).map(drop)
                }
                (_, Some(value), _) => value.and_then(|value| value.check(&wanted)),
                (.., Some(proved)) if proved.spelling() != threshold.spelling() => {
                    Err(Kind::Selector.error(format!(
                        "the proof's bound is for an amount spelled like {}, where {} is expected",
                        proved.spelling(),
                        threshold.spelling()
                    )))
                }
                (.., Some(proved)) => Err(Kind::Selector
                    .error(format!("the proof shows only that it is at least {}", proved.amount))),
                (.., None) => Err(undisclosed()),
            };
        checked.map_err(|error| error.about(&threshold.selector))
    }

    /// The value of `selector`, if that is a shown field or lies in one.
    fn walked(&self, selector: &Selector) -> Option<Result<Value>> {
        self.body.walk.values.iter().find_map(|(outer, value)| value.inner(outer, selector))
    }

    /// Whether all of the body is disclosed, and isn't text. Decoded as text, a PDF would be mangled, and yet pass for
    /// what the server sent.
    #[doc(hidden)]
    pub fn has_binary_body(&self) -> bool {
        self.body().is_some_and(|body| self.body_encoding.decode(body).is_err())
    }

    /// Whether the borrower chose to prove a bound, with no template.
    pub(crate) fn has_bounds(&self) -> bool {
        !self.fields.at_least.is_empty()
    }

    /// The request's Host, which may name a port. TLS proves only the name.
    pub fn host(&self) -> &str {
        &self.layout.host
    }

    pub(crate) fn request(&self) -> &RequestReport {
        &self.request
    }

    pub(crate) fn request_body(&self) -> Option<&[u8]> {
        self.request_body.as_deref()
    }

    pub(crate) fn response_headers(&self) -> &[HeaderReport] {
        &self.response.headers
    }

    /// Whether the response says that a cache held it, other than by an `Age` header.
    pub(crate) fn tells_of_cache(&self) -> bool {
        let response = &self.response;
        self.body.may_be_cached
            || warns_of_cache((&response.headers, &response.trailers), self.fields.edition)
    }

    pub(crate) fn checked_peer(&self) -> Result<&Peer> {
        self.peer.as_ref().ok_or_else(|| Kind::Handshake.error("the handshake wasn't checked"))
    }

    pub(crate) fn has_content_range(&self) -> bool {
        self.response.headers.iter().any(|header| header.name.eq_ignore_ascii_case("content-range"))
    }

    fn range(&self, range: Range<usize>) -> Result<String> {
        let len = self.body.text.bytes.len();
        Kind::Selector.unless(range.end <= len, format_args!("the body has only {len} bytes"))?;
        whole(&self.body.text.pieces(range, self.body_encoding))
    }

    /// The borrower's bounds, but for those in another spelling than one that the lender gives.
    fn bounds_for<'a>(&'a self, asked: &'a [Threshold]) -> impl Iterator<Item = &'a Threshold> {
        let mut given = asked.iter().map(Threshold::spelling);
        let given = given.find(|spelling| spelling.example().is_some());
        self.fields.at_least.iter().filter(move |proved| given.is_none_or(|it| it == proved.spelling()))
    }

    /// The fields that the lender asks for, or with none those that the borrower chose.
    fn asked_or_chosen<'a>(&'a self, asked: &'a [Selector]) -> impl Iterator<Item = &'a Selector> {
        let is_field = |selector: &&Selector| !matches!(selector.part, Part::Body | Part::Response);
        let chosen = if asked.is_empty() { &self.fields.reveal[..] } else { &[] };
        asked.iter().chain(chosen.iter().filter(is_field))
    }
}

fn is_text(piece: &Piece) -> bool {
    matches!(piece, Piece::Text(_))
}

fn undisclosed() -> Error {
    Kind::Selector.error("the proof doesn't disclose it")
}

fn whole(pieces: &[Piece]) -> Result<String> {
    match pieces {
        [] => Ok(String::new()),
        [Piece::Text(text)] => Ok(text.clone()),
        _ => Err(undisclosed()),
    }
}

/// The values of the headers called `name`, joined by commas, if there are any.
fn joined(headers: &[HeaderReport], name: &str) -> Option<Result<String>> {
    let named = headers.iter().filter(|header| header.name.eq_ignore_ascii_case(name));
    let values: Vec<_> = named.map(|header| whole(&header.value)).collect();
    (!values.is_empty()).then(|| Ok(values.into_iter().collect::<Result<Vec<_>>>()?.join(", ")))
}

/// A text with gaps, as a report has it.
trait Reported {
    /// The text and the gaps of `range`. A character that a gap cuts becomes U+FFFD.
    fn pieces(&self, range: Range<usize>, encoding: Charset) -> Vec<Piece>;

    fn headers(&self, headers: &[Header]) -> Vec<HeaderReport>;
}

impl Reported for Redacted {
    fn pieces(&self, range: Range<usize>, encoding: Charset) -> Vec<Piece> {
        let text = |range: Range<usize>| {
            // From an odd offset on, the halves of two characters of UTF-16 would spell a third.
            let is_cut = range.start % 2 == 1 && encoding.name().starts_with("UTF-16");
            let bytes = self.bytes.get(range).filter(|it| !it.is_empty())?;
            let text = encoding.0.decode_without_bom_handling(&bytes[usize::from(is_cut)..]).0;
            Some(Piece::Text(if is_cut { format!("\u{fffd}{text}") } else { text.into_owned() }))
        };
        let mut pieces = Vec::new();
        let mut at = range.start;
        let first = self.hidden.partition_point(|run| run.end <= range.start);
        for run in self.hidden[first..].iter().take_while(|run| run.start.max(range.start) < range.end) {
            let gap = run.start.max(at)..run.end.min(range.end);
            pieces.extend(text(at..gap.start));
            pieces.push(Piece::Hidden(gap.len()));
            at = gap.end;
        }
        pieces.extend(text(at..range.end));
        pieces
    }

    fn headers(&self, headers: &[Header]) -> Vec<HeaderReport> {
        let report = |header: &Header| {
            let mut value = self.pieces(header.value.clone(), Charset::UTF_8);
            if let [Piece::Text(text)] = value.as_mut_slice() {
                *text = crate::http::unfold(text);
            }
            HeaderReport { name: header.name.clone(), value }
        };
        headers.iter().map(report).collect()
    }
}

/// Whether a trailer is an `Age`, or a warning has a code from 110 to 113 (RFC 7234). From format 4 on, a hidden
/// warning may be such a one.
pub(crate) fn warns_of_cache(
    (headers, trailers): (&[HeaderReport], &[HeaderReport]),
    edition: Edition,
) -> bool {
    let is_stale =
        |warning: &str| matches!(warning.split_whitespace().next(), Some("110" | "111" | "112" | "113"));
    let warnings = headers.iter().filter(|it| it.name.eq_ignore_ascii_case("warning"));
    let warns = warnings.flat_map(|header| &header.value).any(|piece| match piece {
        Piece::Text(text) => text.split(',').any(is_stale),
        _ => edition >= Edition::V4,
    });
    warns || trailers.iter().any(|it| it.name.eq_ignore_ascii_case("age"))
}
