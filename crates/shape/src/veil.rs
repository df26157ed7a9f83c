//! Reading pages that repeat the borrower's secrets, so that a shape can't guess at those.
//!
//! Under a veil, no constant, key, word or test is compared with a secret's bytes. Only a free part, a cursor or a
//! hidden id may cover them, and only a free part may cover a piece of one.
//! Each format's interpreter asks here before it compares anything with a page's text.

use std::borrow::Cow;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use crate::language::{Field, Kind, Shape, Word};
use crate::like::IdPattern;
use crate::{Escapes, Fault, Found, NewName, Value};

/// A part of a head or a body that spells a secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Veiled {
    /// Its bytes.
    pub range: Range<usize>,
    /// The caller's number for the secret, which [`Fault::Secret`] gives back.
    pub secret: usize,
}

/// What knows the borrower's secrets.
pub trait Secrets: Send + Sync {
    /// Where a head or a body has them. The parts are in order, and don't overlap.
    fn locate(&self, text: &[u8], is_head: bool) -> Vec<Veiled>;

    /// Where a text has codes, in the order of their starts. A page's own token is one, though no request sent it.
    fn codes(&self, _text: &str) -> Vec<Range<usize>> {
        Vec::new()
    }
}

#[derive(Clone, Default)]
pub struct Veil {
    secrets: Option<Arc<dyn Secrets>>,
    /// Whether `parts` are those of the text that is being read.
    is_located: bool,
    /// Those of the text that is being read.
    parts: Vec<Veiled>,
}

impl fmt::Debug for Veil {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Veil").finish_non_exhaustive()
    }
}

impl Shape {
    /// The shape as a prover reads it. What it finds, picks and refuses depends on where the pages have `secrets`
    /// and on their form, but not on their letters and digits.
    pub fn veiling(&self, secrets: Arc<dyn Secrets>) -> Self {
        Self { veil: Veil { secrets: Some(secrets), ..Veil::default() }, ..self.clone() }
    }

    /// The shape with which to read one head or body.
    pub(crate) fn for_text(&self, text: &[u8], is_head: bool) -> Cow<'_, Self> {
        let secrets = self.veil.secrets.as_ref().filter(|_| !self.veil.is_located);
        let parts = secrets.map(|secrets| secrets.locate(text, is_head));
        match parts.filter(|parts| !parts.is_empty()) {
            Some(parts) => Cow::Owned(Self { veil: self.veil.with(parts), ..self.clone() }),
            None => Cow::Borrowed(self),
        }
    }
}

impl Veil {
    /// The veil of another text, which has each secret at the range that `moved` gives.
    pub fn moved(&self, moved: impl Fn(Range<usize>) -> Range<usize>) -> Self {
        let parts = self.parts.iter().map(|part| Veiled { range: moved(part.range.clone()), ..*part });
        self.with(parts.collect())
    }

    fn with(&self, parts: Vec<Veiled>) -> Self {
        Self { secrets: self.secrets.clone(), is_located: true, parts }
    }

    /// Where `text` has codes, which no edit may show.
    pub(crate) fn codes(&self, text: &str) -> Vec<Range<usize>> {
        self.secrets.as_ref().map(|secrets| secrets.codes(text)).unwrap_or_default()
    }

    /// The first secret that has a byte in `range`.
    pub fn within(&self, range: Range<usize>) -> Option<&Veiled> {
        let first = self.parts.partition_point(|part| part.range.end <= range.start);
        self.parts.get(first).filter(|part| part.range.start < range.end && !range.is_empty())
    }

    /// Fails if a name in `range` has a secret. A proof shows the names that its shape doesn't know.
    pub fn check_name(&self, range: Range<usize>) -> Result<(), Fault> {
        self.within(range).map_or(Ok(()), |part| Err(part.fault(true)))
    }

    /// Fails if `range` cuts a secret. A piece is short enough to guess, and wouldn't be veiled in a page that echoed it.
    pub fn check_whole(&self, range: Range<usize>) -> Result<(), Fault> {
        let is_cut = |edge: usize| self.within(edge..edge + 1).filter(|part| part.range.start < edge);
        is_cut(range.start).or(is_cut(range.end)).map_or(Ok(()), |part| Err(part.fault(false)))
    }

    /// [`Field::read`] for a `spelling` that starts at the offset `at`.
    pub fn read(&self, field: &Field, at: usize, spelling: &str, escapes: Escapes) -> Result<Found, Fault> {
        let span = at..at + escapes.width(spelling);
        let Some(part) = self.within(span.clone()) else { return field.read(spelling, escapes) };
        if field.may_cover_secret() {
            self.check_whole(span)?;
            return field.read(spelling, escapes).map(|found| Found { has_secret: true, ..found });
        }
        // The pages can all be fetched and kept, in case the borrower says that it is no secret.
        let unread = Found { spelling: spelling.into(), value: Value::Text(String::new()), has_secret: true };
        if field.has_tests { Err(part.fault(field.show)) } else { Ok(unread) }
    }

    /// [`Field::skip`] for a word of the page. `offset` says where the page has each byte of its spelling.
    pub fn skip(
        &self,
        field: &Field,
        (spelling, escapes): (&str, Escapes),
        offset: impl Fn(usize) -> usize,
    ) -> Result<Option<NewName>, Fault> {
        if field.has_tests {
            self.check_word(field.kind.skip(), (spelling, escapes), offset)?;
        }
        field.skip(spelling, escapes)
    }

    /// Fails if such a word has a secret, unless what comes before that fits a prefix in `words`.
    pub fn check_word(
        &self,
        words: &[Word],
        (spelling, escapes): (&str, Escapes),
        offset: impl Fn(usize) -> usize,
    ) -> Result<(), Fault> {
        let bytes = escapes.bytes(spelling).ok_or(Fault::Charset)?;
        let first = (0..bytes.len()).find_map(|at| Some((at, self.within(offset(at)..offset(at) + 1)?)));
        let Some((at, part)) = first else { return Ok(()) };
        let before = escapes.spelling(&bytes[..at]).ok().and_then(|it| escapes.decode(&it));
        let fits = before.is_some_and(|text| words.iter().any(|word| word.is_open() && word.fits(&text)));
        if fits { Ok(()) } else { Err(part.fault(false)) }
    }
}

impl Veiled {
    #[doc(hidden)]
    pub fn fault(&self, is_shown: bool) -> Fault {
        Fault::Secret { secret: self.secret, is_shown }
    }
}

impl Field {
    /// Whether it is a hidden id of which a proof tells only the form, and what else it equals.
    #[doc(hidden)]
    pub fn may_cover_secret(&self) -> bool {
        matches!(self.kind, Kind::Id) && !self.show && !self.pattern.as_ref().is_some_and(IdPattern::spells)
    }
}
