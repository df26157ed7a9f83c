//! Turning a walked tape into claims about AES blocks.

use std::collections::HashMap;

use blindnotary_tls::record::{ContentType, MASK_COUNTER, counter_block};
use blindnotary_zk::relation::{Byte, ByteSet, Key, Run, Shape};

use super::{FULL, Pin, Relations, Sealed, Side, sealed::Record};
use crate::{
    Statement, Threshold,
    error::{Kind, Result},
    tape::{FREE, Mark, Rule, SHOWN, Tape},
};

/// Adds what is claimed about one direction of a session, under its key.
pub struct Direction<'r, 'c> {
    relations: &'r mut Relations,
    pin: Pin,
    /// The last relation's name for the key.
    key: Key,
    records: Vec<Record<'c>>,
    tape: &'r Tape<'r>,
    thresholds: &'r [Threshold],
    /// Where in the tape the next block starts.
    at: usize,
    /// The last relation's runs.
    runs: HashMap<Rule, Run>,
    /// The run of the last hidden byte, which the next is likely to share.
    last: Option<(Mark, Run)>,
    /// A position through which a string or a number of the last relation is known to go on.
    open_until: Option<usize>,
}

impl<'r, 'c> Direction<'r, 'c> {
    pub fn new(
        relations: &'r mut Relations,
        side: Side,
        statement: &Statement,
        tape: &'r Tape<'r>,
        thresholds: &'r [Threshold],
    ) -> Self {
        let pin = Pin::new(statement, side);
        Self {
            key: relations.key(pin),
            relations,
            pin,
            records: Vec::new(),
            tape,
            thresholds,
            at: 0,
            runs: HashMap::new(),
            last: None,
            open_until: None,
        }
    }

    /// Gives the means to claim more about the records.
    pub fn finish(self) -> Result<Sealed<'c>> {
        let sealed = Sealed::new(self.pin, self.records);
        for (ranges, shape) in self.tape.required() {
            self.relations.require((&sealed, ranges), shape.clone())?;
        }
        Ok(sealed)
    }

    /// Claims that the key encrypts `input` to `output`.
    pub fn state(&mut self, input: [u8; 16], output: [u8; 16]) -> Result<()> {
        self.make_room()?;
        self.relations.last.relation.block(self.key, input, output.map(Byte::Stated));
        Ok(())
    }

    /// Claims that `ciphertext` decrypts to the tape's next bytes, as far as they are marked.
    pub fn record(&mut self, nonce: &[u8; 12], ciphertext: &'c [u8]) -> Result<()> {
        let first_input = counter_block(nonce, MASK_COUNTER + 1);
        let record = Record { start: self.at, first_input, ciphertext };
        self.records.push(record);
        if self.tape.is_free(self.at..self.at + ciphertext.len()) {
            self.at += ciphertext.len();
            return Ok(());
        }
        for (index, ciphertext) in ciphertext.chunks(16).enumerate() {
            self.make_room()?;
            let mut output = [Byte::Free; 16];
            for (output, &ciphertext) in output.iter_mut().zip(ciphertext) {
                *output = match (self.tape.mark(self.at), self.tape.bytes()[self.at]) {
                    (SHOWN, plaintext) => Byte::Stated(ciphertext ^ plaintext),
                    (FREE, _) => Byte::Free,
                    (mark, _) => Byte::Hidden { run: self.run(mark), ciphertext },
                };
                self.at += 1;
            }
            self.relations.last.relation.block(self.key, record.input(index), output);
        }
        Ok(())
    }

    /// Claims that whatever follows `len` bytes of content in a record is its type and then zeros. No other
    /// reading of such a record is possible, since no type is zero.
    pub fn ending(&mut self, nonce: &[u8; 12], ciphertext: &[u8], len: usize, ty: ContentType) -> Result<()> {
        let blocks = if len == ciphertext.len() { 0..0 } else { len / 16..ciphertext.len().div_ceil(16) };
        for block in blocks {
            self.make_room()?;
            let output = std::array::from_fn(|i| match (16 * block + i, ciphertext.get(16 * block + i)) {
                (at, Some(byte)) if at == len => Byte::Stated(byte ^ ty as u8),
                (at, Some(&byte)) if at > len => Byte::Stated(byte),
                _ => Byte::Free,
            });
            let input = counter_block(nonce, MASK_COUNTER + 1 + block as u32);
            self.relations.last.relation.block(self.key, input, output);
        }
        Ok(())
    }

    /// Starts a new relation if the last is full, and no run whose bytes depend on each other is open.
    fn make_room(&mut self) -> Result<()> {
        let blocks = self.relations.last.relation.blocks();
        if blocks < FULL {
            return Ok(());
        }
        self.open_until = self.open_until.filter(|&until| until >= self.at).or_else(|| self.continuation());
        if self.open_until.is_some() {
            let problem = "a hidden JSON string is too long to be proved";
            return Kind::TooLarge.unless(blocks < self.relations.max_blocks(), problem);
        }
        self.relations.start_next()?;
        self.key = self.relations.key(self.pin);
        self.runs.clear();
        self.last = None;
        Ok(())
    }

    /// The position of the next byte of a string or a number that has begun, if one has.
    fn continuation(&self) -> Option<usize> {
        let marks = (self.at..self.tape.len()).map(|at| (at, self.tape.mark(at)));
        let mut rules = marks.filter(|&(_, mark)| mark > FREE).map(|(at, mark)| (at, self.tape.rule(mark)));
        let (at, rule) = rules.find(|(_, rule)| !matches!(rule, Rule::Without(_)))?;
        self.runs.contains_key(&rule).then_some(at)
    }

    fn run(&mut self, mark: Mark) -> Run {
        if let Some((last, run)) = self.last
            && last == mark
        {
            return run;
        }
        let relation = &mut self.relations.last.relation;
        let run = match self.tape.rule(mark) {
            // Each string is a run of its own, or an escape could reach from one into the next.
            Rule::JsonString { first: true } => {
                let run = relation.run(Shape::JsonString);
                self.runs.insert(Rule::JsonString { first: false }, run);
                self.last = None;
                return run;
            }
            rule => *self.runs.entry(rule).or_insert_with(|| {
                relation.run(match rule {
                    Rule::Without(set) => Shape::Without(ByteSet::of(&set.bytes())),
                    Rule::JsonString { .. } => Shape::JsonString,
                    Rule::Threshold(index) => Shape::AtLeast(self.thresholds[index].amount.clone()),
                })
            }),
        };
        self.last = Some((mark, run));
        run
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many relations it takes when `value` starts 8 bytes before the first is full, and how many
    /// blocks that one gets beyond [`FULL`].
    fn split(value: &str, walk: impl Fn(&mut Tape, usize)) -> (usize, usize) {
        let start = (FULL - 1) * 16 - 8;
        let text = format!("{}{value}\"{}", " ".repeat(start), " ".repeat(64));
        let hidden = start..start + value.len();
        let mut tape = Tape::hiding(text.as_bytes(), &[hidden]);
        walk(&mut tape, start);
        let statement = super::super::limits::statement();
        let mut relations = Relations::new(false);
        let thresholds = ["/a=1".parse().unwrap()];
        let mut direction = Direction::new(&mut relations, Side::Server, &statement, &tape, &thresholds);
        direction.record(&[0; 12], text.as_bytes()).unwrap();
        let blocks: usize = relations.parts().map(|part| part.relation.blocks()).sum();
        assert_eq!(blocks, text.len().div_ceil(16) + relations.parts().count(), "each has the fingerprint");
        (relations.parts().count(), relations.full[0].relation.blocks() - FULL)
    }

    #[test]
    fn a_string_or_a_number_stays_in_one_relation() {
        let value = "1".repeat(8 + 17);
        let quote = crate::tape::Set::of(b"\"");
        assert_eq!(split(&value, |tape, at| assert!(tape.until(at, quote).is_ok())), (2, 0));
        assert_eq!(split(&value, |tape, at| assert!(tape.string_end(at).is_ok())), (2, 2));
        assert_eq!(split(&value, |tape, at| tape.threshold(at..at + value.len(), 0).unwrap()), (2, 2));
    }
}
