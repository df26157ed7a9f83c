//! Every text that a lender can read in a session, to be searched.

use super::{HeaderReport, Piece, ResponseReport, View};
use crate::{credentials::Shown, selector::Part};

impl View {
    /// Of each of the response's headers with this name, the text before its first gap.
    pub(crate) fn header_starts(&self, name: &str) -> Vec<String> {
        let named = self.response.headers.iter().filter(|header| header.name.eq_ignore_ascii_case(name));
        let start = |header: &HeaderReport| match header.value.first() {
            Some(Piece::Text(text)) => text.clone(),
            _ => String::new(),
        };
        named.map(start).collect()
    }

    /// Each disclosed stretch of the body, unless a field is the body.
    pub(crate) fn shown_of_body(&self) -> Vec<String> {
        let mut texts = Vec::new();
        if !self.fields.reveal.iter().any(|selector| selector.part == Part::Body) {
            add_pieces(&mut texts, &self.body.text.pieces(0..self.body.text.bytes.len(), self.body_encoding));
        }
        texts
    }

    /// What is disclosed of the response around its body, but for the ETag.
    pub(crate) fn shown_of_head(&self) -> Vec<String> {
        let mut texts = Vec::new();
        for mut response in self.response.interim.iter().chain([&self.response]).cloned() {
            response.headers.retain(|header| !header.name.eq_ignore_ascii_case("etag"));
            add_head(&mut texts, &response);
        }
        texts
    }

    /// Each stretch of disclosed text. The body comes both as bytes and decoded.
    pub(crate) fn shown_texts(&self, part: Shown) -> impl Iterator<Item = Vec<u8>> {
        let mut texts = vec![self.request.target.clone()];
        add_pieces(&mut texts, &self.request.body);
        if part == Shown::All || self.fields.reveal.iter().any(|selector| selector.part == Part::Response) {
            add_headers(&mut texts, &self.request.headers);
            for response in self.response.interim.iter().chain([&self.response]) {
                add_head(&mut texts, response);
            }
        }
        let body = &self.body.text;
        if !self.body_encoding.is_ascii_compatible() {
            add_pieces(&mut texts, &body.pieces(0..body.bytes.len(), self.body_encoding));
        }
        // Tags may split a field's text, which then stands whole only here.
        texts.extend(self.asked_or_chosen(&[]).filter_map(|selector| self.get(selector).ok()));
        let starts = [0].into_iter().chain(body.hidden.iter().map(|run| run.end));
        let ends = body.hidden.iter().map(|run| run.start).chain([body.bytes.len()]);
        let runs = starts.zip(ends).map(|(start, end)| body.bytes[start..end].to_vec());
        texts.into_iter().map(String::into_bytes).chain(runs)
    }
}

fn add_head(texts: &mut Vec<String>, response: &ResponseReport) {
    texts.push(response.status_line.clone());
    add_headers(texts, &response.headers);
    add_headers(texts, &response.trailers);
    response.chunk_extensions.iter().for_each(|pieces| add_pieces(texts, pieces));
}

fn add_headers(texts: &mut Vec<String>, headers: &[HeaderReport]) {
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
