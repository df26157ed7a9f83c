//! The index of all entries that are not a session's.
//!
//! A key's id says nothing of its age, so every segment's index would have to be searched. Instead the indexes of 16
//! segments are merged into one file, 16 of those into a larger one, and so on. A search of a billion entries then
//! reads fewer than 50 files. Nothing is deleted, so a reader never loses a file.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    io,
};

use blindnotary_log_client::platform::sized;

use super::pages::{Rows, Writer};
use crate::store::segment::KeyTerm;

const ROW: usize = size_of::<KeyTerm>() + 8;
/// A term, and its value in eight bytes.
pub(super) type KeyRow = [u8; ROW];
pub(super) type KeyRows = Rows<ROW>;

pub(super) fn row(term: &KeyTerm, value: u64) -> KeyRow {
    let mut row = [0; ROW];
    row[..term.len()].copy_from_slice(term);
    row[term.len()..].copy_from_slice(&value.to_le_bytes());
    row
}

pub(super) fn split(row: KeyRow) -> (KeyTerm, u64) {
    (std::array::from_fn(|at| row[at]), u64::from_le_bytes(std::array::from_fn(|at| row[ROW - 8 + at])))
}

/// How many indexes are merged into one.
pub(super) fn fan_in() -> u64 {
    sized(16, 2)
}

/// The `number`th index of its level. One of level 0 is a segment's own.
#[derive(Clone, Copy)]
pub(super) struct Index {
    pub level: u8,
    pub number: u64,
}

impl Index {
    /// The first segment after those that it covers.
    pub fn end(self) -> u64 {
        (self.number + 1) * fan_in().pow(self.level.into())
    }

    /// The indexes that it is merged from.
    pub fn sources(self) -> impl Iterator<Item = Self> {
        (self.number * fan_in()..(self.number + 1) * fan_in())
            .map(move |number| Self { level: self.level - 1, number })
    }
}

/// A merge under way. It is done in steps, since the largest has tens of millions of rows.
pub(super) struct Merge {
    pub index: Index,
    sources: Vec<KeyRows>,
    /// Each source's next row.
    next: BinaryHeap<Reverse<(KeyRow, usize)>>,
    writer: Writer,
    len: u64,
}

impl Merge {
    pub fn begin(index: Index, mut sources: Vec<KeyRows>, writer: Writer) -> io::Result<Self> {
        let mut next = BinaryHeap::new();
        for (source, rows) in sources.iter_mut().enumerate() {
            next.extend(rows.next_row()?.map(|row| Reverse((row, source))));
        }
        Ok(Self { index, sources, next, writer, len: 0 })
    }

    /// Writes rows until `budget` is spent, and says whether that was all. Only counts share a term, and they add up.
    pub fn advance(&mut self, budget: &mut u64) -> io::Result<bool> {
        while let Some(&Reverse((least, _))) = self.next.peek() {
            if *budget == 0 {
                return Ok(false);
            }
            *budget -= 1;
            let (term, _) = split(least);
            let mut sum = 0u64;
            while let Some(mut top) = self.next.peek_mut().filter(|top| top.0.0.starts_with(&term)) {
                let Reverse((row, source)) = *top;
                sum = sum.saturating_add(split(row).1);
                match self.sources[source].next_row()? {
                    Some(row) => top.0.0 = row,
                    None => drop(PeekMut::pop(top)),
                }
            }
            self.writer.write(&row(&term, sum))?;
            self.len += ROW as u64;
        }
        Ok(true)
    }

    /// Makes the file durable, and gives the length of its rows.
    pub fn finish(self) -> io::Result<u64> {
        self.writer.finish().map(|()| self.len)
    }
}
