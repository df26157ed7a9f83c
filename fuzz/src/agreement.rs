//! Runs a shape's interpreter and its compiled readers on one page, and compares their verdicts.

use blindnotary_proof::Template;
use blindnotary_shape::{Claim, Compiled, Fault, Page, Pick, Shown, Unmet, public_headers};

use crate::NOW_MS;

/// How many of a cheater's choices of picks are followed at once.
const MAX_RUNS: usize = 64;

/// The shape of a template with one request.
pub struct Readers {
    compiled: Compiled,
    head: Vec<u8>,
    /// A cheater's claim, in which each shown field is `Ada`.
    lie: Option<Claim>,
}

impl Readers {
    /// There are none unless the template is closed, has one page that is no document, and compiles.
    pub fn new(template: &Template) -> Option<Self> {
        let ([request], Some(shape)) = (template.requests(), template.shape()) else { return None };
        if !shape.is_closed() || shape.document(0).is_some() {
            return None;
        }
        let head = format!("HTTP/1.1 200 OK\r\nContent-Type: {}\r\n\r\n", request.page_type()?);
        public_headers(head.as_bytes())?;
        Some(Self::of(shape.compile().ok()?, head.into()))
    }

    fn of(compiled: Compiled, head: Vec<u8>) -> Self {
        let shown = compiled.shape().fields().filter(|field| field.show);
        let shown = shown.map(|field| (field.name, vec!["Ada".to_owned()])).collect();
        let mut readers = Self { compiled, head, lie: None };
        readers.lie = readers.claim(&shown);
        readers
    }

    fn claim(&self, shown: &Shown) -> Option<Claim> {
        self.compiled.claim(&[vec![public_headers(&self.head)?]], shown, NOW_MS).ok()
    }

    /// A page that the interpreter accepts must have a proof, and one that it refuses must have none. If it only
    /// names changes, then the same holds of the shape that allows those.
    pub fn compare(&self, body: &[u8]) {
        let Err(Unmet::NewNames(names)) = self.judge(body) else { return };
        // Edits are refused if a page could match them in two ways.
        let Ok(changed) = self.compiled.shape().ignoring(&names) else { return };
        // Compiling is slow, so most inputs go without.
        if body.len().is_multiple_of(16)
            && let Ok(compiled) = changed.compile()
        {
            drop(Self::of(compiled, self.head.clone()).judge(body));
        }
    }

    /// The interpreter's verdict, which the readers must share.
    pub fn judge(&self, body: &[u8]) -> Result<(), Unmet> {
        let shape = self.compiled.shape().as_of(NOW_MS);
        let pages = [vec![Page { head: &self.head[..], body, cursor: b"" }]];
        let texts = self.compiled.texts(pages.to_vec());
        let picks = shape.pick(&pages).inspect_err(|unmet| {
            // The readers don't check the grammar of the parts that they pass over.
            let is_unchecked = matches!(unmet, Unmet::At { fault: Fault::NotJson, .. });
            for lie in self.lie.iter().filter(|_| !is_unchecked) {
                let is_provable = |picks: &Vec<Pick>| lie.reading.interpret(&texts, picks).is_ok();
                let cheat = pickings(lie, body).into_iter().find(is_provable);
                assert!(cheat.is_none(), "the readers accept too much ({unmet}), with {cheat:?}");
            }
        })?;
        let fields = shape.read(&pages, &picks).expect("the interpreter accepts its own picks");
        let claim = self.claim(&self.compiled.shown(&fields)).expect("what is shown can be claimed");
        let slots = claim.reading.interpret(&texts, &self.compiled.picks(&pages, &picks));
        assert!(slots.is_ok(), "the readers refuse too much: {slots:?}");
        Ok(())
    }
}

/// Sets of picks with which the first reader gets through `body`, whatever the checks then say.
fn pickings(claim: &Claim, body: &[u8]) -> Vec<Vec<Pick>> {
    let reader = &claim.reading.readers[0];
    let mut runs = vec![(0, Vec::new())];
    for (offset, &byte) in body.iter().enumerate() {
        let mut picked = Vec::new();
        runs.retain_mut(|(state, picks)| {
            let with_pick = |(to, _)| (to, [&picks[..], &[Pick { page: 0, offset }]].concat());
            picked.extend(reader.step(*state, byte, true).map(with_pick));
            reader.step(*state, byte, false).map(|(to, _)| *state = to).is_some()
        });
        runs.extend(picked);
        runs.truncate(MAX_RUNS);
    }
    runs.into_iter().filter(|(state, _)| reader.accepts(*state)).map(|(_, picks)| picks).collect()
}
