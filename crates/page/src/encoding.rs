//! The encoding of a body, which its own markup may name.

use std::ops::Range;

use encoding_rs::{Encoding, UTF_8};

use crate::{
    body::Page,
    edition::Edition,
    error::{Kind, Result},
    html::Document,
    tape::Tape,
};

/// How far into a page a `meta` element that names the encoding must start.
const PRESCAN: usize = 1024;

impl Page {
    /// Walks to whatever in the body names its encoding, for [`Page::display_encoding`] to find.
    pub fn establish_encoding(&self, tape: &mut Tape, edition: Edition) -> Result<()> {
        // A page that has no fields still has ranges.
        match self.declared_encoding(tape, edition) {
            Err(error) if error.kind == Kind::Disclosure => Err(error),
            _ => Ok(()),
        }
    }

    /// The encoding in which to show the disclosed parts of `body`.
    pub fn display_encoding(&self, body: &[u8], hidden: &[Range<usize>]) -> &'static Encoding {
        let labelled = self.charset.clone().ok().flatten();
        let declared = Encoding::for_bom(body).map(|(encoding, _)| encoding).or(labelled).or_else(|| {
            let head = &body[..body.len().min(2 * PRESCAN)];
            let hidden = hidden.iter().filter(|run| run.start < head.len());
            let hidden: Vec<_> = hidden.map(|run| run.start..run.end.min(head.len())).collect();
            // The first edition needs the fewest bytes, which every later one discloses too.
            self.declared_encoding(&mut Tape::hiding(head, &hidden), Edition::V1).ok()?
        });
        declared.unwrap_or(UTF_8)
    }

    fn declared_encoding(&self, tape: &mut Tape, edition: Edition) -> Result<Option<&'static Encoding>> {
        if self.is_html() {
            Document::new(self, tape, edition)?.declared_encoding(tape, PRESCAN)
        } else {
            Ok(self.start(tape)?.1)
        }
    }
}
