//! Every text that a lender can read in a session, for the prover to judge.

use super::{HeaderReport, Piece, Reported, ResponseReport, View};
use crate::{Selector, selector::Part};

impl View {
    /// Of each of the response's headers with this name, the text before its first gap.
    #[doc(hidden)]
    pub fn header_starts(&self, name: &str) -> Vec<String> {
        let named = self.response.headers.iter().filter(|header| header.name.eq_ignore_ascii_case(name));
        let start = |header: &HeaderReport| match header.value.first() {
            Some(Piece::Text(text)) => text.clone(),
            _ => String::new(),
        };
        named.map(start).collect()
    }

    /// The headers of the final response, and then its trailers.
    pub(crate) fn headers_and_trailers(&self) -> impl Iterator<Item = &HeaderReport> {
        self.response.headers.iter().chain(&self.response.trailers)
    }

    /// The request's target, and each disclosed stretch of its body.
    pub(crate) fn shown_of_request(&self) -> Vec<String> {
        let mut texts = vec![self.request.target.clone()];
        add_pieces(&mut texts, &self.request.body);
        texts
    }

    /// Each disclosed stretch of the request's headers, but for the host that the proof is about.
    pub(crate) fn shown_of_request_headers(&self) -> Vec<String> {
        let mut texts = Vec::new();
        add_headers(
            &mut texts,
            self.request.headers.iter().filter(|it| !it.name.eq_ignore_ascii_case("host")),
        );
        texts
    }

    /// Each disclosed stretch of the response around its body.
    pub(crate) fn shown_of_head(&self) -> Vec<String> {
        let mut texts = Vec::new();
        self.response.interim.iter().chain([&self.response]).for_each(|it| add_head(&mut texts, it));
        texts
    }

    /// Each disclosed stretch of the body, decoded.
    pub(crate) fn shown_of_body(&self) -> Vec<String> {
        let mut texts = Vec::new();
        add_pieces(&mut texts, &self.body.text.pieces(0..self.body.text.bytes.len(), self.body_encoding));
        texts
    }

    /// The text of each part that was asked for, but for those of a template's fields that lie in JSON or HTML.
    pub(crate) fn chosen_texts(&self) -> Vec<String> {
        let text = |selector: &Selector| match selector.part {
            Part::Response => [self.shown_of_head(), self.shown_of_body()].concat(),
            Part::Body => self.shown_of_body(),
            _ => Vec::from_iter(self.get(selector)),
        };
        self.fields.reveal.iter().flat_map(text).collect()
    }

    /// The selectors and the spellings of amounts that the proof has without a template, one to a line.
    pub(crate) fn constants(&self) -> String {
        let bounds = self.fields.at_least.iter();
        let bounds =
            bounds.map(|it| format!("{}\n{}\n", it.selector, it.spelling().example().unwrap_or_default()));
        self.fields.reveal.iter().map(|selector| format!("{selector}\n")).chain(bounds).collect()
    }

    /// Whether all of the body was asked for.
    pub(crate) fn reveals_body(&self) -> bool {
        self.fields.reveal.iter().any(|selector| matches!(selector.part, Part::Body | Part::Response))
    }

    /// Whether the body spells ASCII's characters as ASCII does.
    pub(crate) fn is_like_ascii(&self) -> bool {
        self.body_encoding.0.is_ascii_compatible()
    }

    /// Each value that a selector or a pattern tested, if more of it than blanks is disclosed.
    pub(crate) fn tested_values(&self) -> impl Iterator<Item = Vec<Piece>> {
        let is_shown = |piece: &Piece| matches!(piece, Piece::Text(text) if !text.trim_ascii().is_empty());
        let all =
            self.body.walk.tested.iter().map(|it| self.body.text.pieces(it.clone(), self.body_encoding));
        all.filter(move |pieces| pieces.iter().any(is_shown))
    }
}

/// The text of `pieces`, with its gaps marked. It isn't escaped.
pub(crate) fn with_gaps(pieces: &[Piece]) -> String {
    let text = |piece: &Piece| match piece {
        Piece::Text(text) => text.clone(),
        Piece::Hidden(len) => format!("[{len} hidden]"),
    };
    pieces.iter().map(text).collect()
}

fn add_head(texts: &mut Vec<String>, response: &ResponseReport) {
    texts.push(response.status_line.clone());
    add_headers(texts, &response.headers);
    add_headers(texts, &response.trailers);
    response.chunk_extensions.iter().for_each(|pieces| add_pieces(texts, pieces));
}

fn add_headers<'h>(texts: &mut Vec<String>, headers: impl IntoIterator<Item = &'h HeaderReport>) {
    for header in headers {
        texts.push(header.name.clone());
        add_pieces(texts, &header.value);
    }
}

fn add_pieces(texts: &mut Vec<String>, pieces: &[Piece]) {
    for piece in pieces {
        if let Piece::Text(text) = piece {
            texts.push(text.clone());
        }
    }
}
