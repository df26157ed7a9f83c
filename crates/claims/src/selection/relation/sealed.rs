//! Claims about any bytes of a session, besides those that their marks on a tape make.

use std::ops::Range;

use blindnotary_zk::relation::{MAX_BLOCKS, Plain, Shape};

use super::{FULL, MAX_RELATIONS, Pin, Relations};
use crate::error::{Kind, Result};

/// A relation's memory goes by the bytes that its claims are about, however few blocks hold them.
const MAX_REQUIRED_OF_ONE: usize = 2 * 16 * FULL;

/// One direction of a session, by which its plaintext's bytes can be named whether shown or hidden.
pub struct Sealed<'a>(Text<'a>);

enum Text<'a> {
    /// The key is disclosed, and so is all the text.
    Shown(&'a [u8]),
    Records(Pin, Vec<Record<'a>>),
}

/// The ciphertext of one record.
#[derive(Clone, Copy)]
pub(super) struct Record<'a> {
    /// Where its plaintext starts in the direction's.
    pub start: usize,
    /// The counter block of its first 16 bytes.
    pub first_input: [u8; 16],
    pub ciphertext: &'a [u8],
}

impl Record<'_> {
    /// The counter block of the 16 bytes numbered `index`. A record is too short for the counter to wrap.
    pub fn input(&self, index: usize) -> [u8; 16] {
        (u128::from_be_bytes(self.first_input) + index as u128).to_be_bytes()
    }
}

impl<'a> Sealed<'a> {
    /// A text that the verifier has decrypted itself.
    pub fn shown(text: &'a [u8]) -> Self {
        Self(Text::Shown(text))
    }

    pub(super) fn new(pin: Pin, records: Vec<Record<'a>>) -> Self {
        Self(Text::Records(pin, records))
    }
}

/// Some bytes of a direction's plaintext, joined.
pub type Excerpted<'s, 'a> = (&'s Sealed<'a>, &'s [Range<usize>]);

impl Relations {
    /// Claims that the text has `shape`.
    pub fn require(&mut self, text: Excerpted, shape: Shape) -> Result<()> {
        self.make_room_for(&[text])?;
        let text = self.bytes(text)?;
        self.last.relation.require(shape, text);
        Ok(())
    }

    /// Claims that two texts, of any sessions, are equal.
    pub fn equal(&mut self, left: Excerpted, right: Excerpted) -> Result<()> {
        self.make_room_for(&[left, right])?;
        let left = self.bytes(left)?;
        let right = self.bytes(right)?;
        self.last.relation.equal(left, right);
        Ok(())
    }

    fn make_room_for(&mut self, texts: &[Excerpted]) -> Result<()> {
        Kind::Format.unless(!self.version_1, "a proof of format 1 can't prove this about hidden text")?;
        let len: usize = texts.iter().flat_map(|(_, ranges)| *ranges).map(Range::len).sum();
        self.required += len;
        Kind::TooLarge.unless(self.required <= 16 * MAX_RELATIONS * FULL, TOO_MUCH)?;
        let blocks = self.last.relation.blocks();
        let is_crowded = self.last.required > 0 && self.last.required + len > MAX_REQUIRED_OF_ONE;
        if is_crowded || blocks >= FULL || (blocks >= FULL / 2 && len >= 8 * FULL) {
            self.start_next()?;
        }
        self.last.required += len;
        Ok(())
    }

    /// Adds the blocks that hold the text to the last relation.
    fn bytes(&mut self, (sealed, ranges): Excerpted) -> Result<Vec<Plain>> {
        let outside = || Kind::Disclosure.error("a claim is about bytes beyond the text");
        let positions = ranges.iter().cloned().flatten();
        let (key, records) = match &sealed.0 {
            Text::Shown(text) => {
                return positions
                    .map(|at| text.get(at).copied().map(Plain::known).ok_or_else(outside))
                    .collect();
            }
            Text::Records(pin, records) => (self.key(*pin), records),
        };
        let mut bytes = Vec::new();
        for range in ranges {
            let mut at = range.start;
            while at < range.end {
                let ended = records.partition_point(|record| record.start + record.ciphertext.len() <= at);
                let record = records.get(ended).ok_or_else(outside)?;
                let index = (at - record.start) / 16;
                let start = record.start + 16 * index;
                let ciphertext = &record.ciphertext[16 * index..record.ciphertext.len().min(16 * index + 16)];
                let relation = &mut self.last.relation;
                let block = (self.last.decrypted.entry((key, start)))
                    .or_insert_with(|| relation.decrypt(key, record.input(index), ciphertext, &[]));
                Kind::TooLarge.unless(relation.blocks() <= MAX_BLOCKS, TOO_MUCH)?;
                let end = range.end.min(start + ciphertext.len());
                bytes.extend(&block[at - start..end - start]);
                at = end;
            }
        }
        Ok(bytes)
    }
}

const TOO_MUCH: &str = "the fields need more of the hidden text to be read than one proof can hold";

#[cfg(test)]
mod tests {
    use blindnotary_zk::relation::ByteSet;

    use super::*;
    use crate::selection::relation::Side;

    #[test]
    fn many_claims_about_the_same_bytes_are_spread_over_relations_and_then_refused() {
        let ciphertext = vec![0; 1 << 19];
        let record = Record { start: 0, first_input: [0; 16], ciphertext: &ciphertext };
        let sealed = Sealed::new(Pin::new(&super::super::limits::statement(), Side::Server), vec![record]);
        let halves = [0..1 << 18, 1 << 18..1 << 19];
        let mut relations = Relations::new(false);
        let mut require = || relations.require((&sealed, &halves), Shape::Without(ByteSet::of(b"x")));
        (0..48).for_each(|_| require().unwrap());
        assert!(require().unwrap_err().to_string().contains(TOO_MUCH));
        assert_eq!(Vec::from_iter(relations.parts().map(|part| part.required >> 20)), [3; 8]);
    }

    #[test]
    fn one_claim_about_more_blocks_than_a_relation_holds_is_refused() {
        let ciphertext = vec![0; 16 * MAX_BLOCKS];
        let record = Record { start: 0, first_input: [0; 16], ciphertext: &ciphertext };
        let sealed = Sealed::new(Pin::new(&super::super::limits::statement(), Side::Server), vec![record]);
        let ranges = Vec::from_iter((0..MAX_BLOCKS).map(|block| 16 * block..16 * block + 1));
        let claim = Relations::new(false).require((&sealed, &ranges), Shape::Without(ByteSet::of(b"x")));
        assert!(claim.unwrap_err().to_string().contains(TOO_MUCH));
    }
}
