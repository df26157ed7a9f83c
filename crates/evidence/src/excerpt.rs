//! A text with gaps: as a proof stores it, and as a verifier reads it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::error::{Kind, Result};

/// The disclosed part of a text whose length is known from its ciphertext.
#[derive(Clone, Serialize, Deserialize)]
pub struct Excerpt {
    /// Pairs of lengths: disclosed, then hidden. What follows the last pair is disclosed.
    #[serde(deserialize_with = "crate::file::bounds::runs")]
    pub runs: Vec<(u32, u32)>,
    /// The disclosed bytes, joined.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// A text with zeros where it is hidden.
#[derive(Default)]
pub struct Redacted {
    /// The whole text.
    pub bytes: Vec<u8>,
    /// In order, and neither empty nor adjacent.
    pub hidden: Vec<Range<usize>>,
}

impl Redacted {
    /// Each byte, if it is disclosed.
    pub fn each_byte(&self) -> impl Iterator<Item = Option<u8>> {
        let mut hidden = self.hidden.iter().cloned().flatten().peekable();
        self.bytes.iter().enumerate().map(move |(at, &byte)| hidden.next_if_eq(&at).is_none().then_some(byte))
    }

    /// The longest runs of disclosed bytes, in order.
    pub fn shown(&self) -> impl Iterator<Item = Range<usize>> {
        let starts = [0].into_iter().chain(self.hidden.iter().map(|run| run.end));
        let ends = self.hidden.iter().map(|run| run.start).chain([self.bytes.len()]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|run| !run.is_empty())
    }
}

impl Excerpt {
    /// All of `text` but the `hidden` runs.
    pub fn new(text: &[u8], hidden: &[Range<usize>]) -> Self {
        let mut runs = Vec::new();
        let mut bytes = Vec::new();
        let mut at = 0;
        for run in hidden {
            runs.push(((run.start - at) as u32, run.len() as u32));
            bytes.extend_from_slice(&text[at..run.start]);
            at = run.end;
        }
        bytes.extend_from_slice(&text[at..]);
        Self { runs, bytes }
    }

    /// Spreads the disclosed bytes over a text of length `len`.
    pub fn spread(&self, len: usize) -> Result<Redacted> {
        let malformed = || Kind::Format.error("the proof's hidden runs don't fit its ciphertext");
        let mut text = Redacted::default();
        let mut rest = self.bytes.as_slice();
        text.bytes.reserve_exact(len);
        text.hidden.reserve_exact(self.runs.len());
        for &(shown, hidden) in &self.runs {
            let (bytes, later) = rest.split_at_checked(shown as usize).ok_or_else(malformed)?;
            let end = text.bytes.len() as u64 + u64::from(shown) + u64::from(hidden);
            if hidden == 0 || (shown == 0 && !text.hidden.is_empty()) || end > len as u64 {
                return Err(malformed());
            }
            text.bytes.extend_from_slice(bytes);
            text.hidden.push(text.bytes.len()..end as usize);
            text.bytes.resize(end as usize, 0);
            rest = later;
        }
        if text.bytes.len() + rest.len() != len {
            return Err(malformed());
        }
        text.bytes.extend_from_slice(rest);
        Ok(text)
    }
}
