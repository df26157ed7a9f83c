//! Consecutive entries as bytes: the one form in which they are stored, served as tiles, and copied between replicas.

use std::{fmt, io, ops::Range};

use blindnotary_trust::Entry;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::files::damaged;

/// No entry that the rules accept comes near this.
pub const MAX_LEAF: usize = 4096;

/// Leaves of the tree, each after its length in two bytes, as in an entry bundle of C2SP tlog-tiles.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Leaves {
    bytes: Vec<u8>,
    /// Where each leaf ends.
    ends: Vec<u32>,
}

impl Leaves {
    pub fn of(entries: &[Entry]) -> io::Result<Self> {
        let mut leaves = Self::default();
        entries.iter().try_for_each(|entry| leaves.push(&entry.to_leaf()))?;
        Ok(leaves)
    }

    /// Takes the leaves at the start of `bytes`, up to the first that is not whole.
    pub fn parse(mut bytes: Vec<u8>) -> Self {
        let mut ends = Vec::new();
        let mut end = 0;
        while let Some((len, rest)) = bytes[end..].split_first_chunk()
            && let len = usize::from(u16::from_be_bytes(*len))
            && len <= rest.len().min(MAX_LEAF)
        {
            end += 2 + len;
            ends.push(end as u32);
        }
        bytes.truncate(end);
        Self { bytes, ends }
    }

    pub fn count(&self) -> u64 {
        self.ends.len() as u64
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Where in [`bytes`](Self::bytes) the leaf at `position` begins, with its length.
    pub fn offset(&self, position: u64) -> u32 {
        position.checked_sub(1).map_or(0, |before| self.ends[before as usize])
    }

    pub fn get(&self, position: u64) -> &[u8] {
        &self.bytes[self.offset(position) as usize + 2..self.offset(position + 1) as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.count()).map(|position| self.get(position))
    }

    pub fn entry(&self, position: u64) -> io::Result<Entry> {
        Entry::from_leaf(self.get(position)).map_err(damaged)
    }

    pub fn push(&mut self, leaf: &[u8]) -> io::Result<()> {
        if leaf.len() > MAX_LEAF {
            return Err(io::Error::other(format!("an entry has {} bytes, over {MAX_LEAF}", leaf.len())));
        }
        self.bytes.extend((leaf.len() as u16).to_be_bytes());
        self.bytes.extend(leaf);
        self.ends.push(self.bytes.len() as u32);
        Ok(())
    }

    /// Adds those at `positions` in `other`, and fails if it lacks some.
    pub fn extend(&mut self, other: &Self, positions: Range<u64>) -> io::Result<()> {
        if positions.end > other.count() {
            return Err(damaged(format_args!("{} entries are there, of {}", other.count(), positions.end)));
        }
        let [start, end] = [positions.start, positions.end].map(|position| other.offset(position));
        let base = self.bytes.len() as u32;
        self.bytes.extend(&other.bytes[start as usize..end as usize]);
        let ends = &other.ends[positions.start as usize..positions.end as usize];
        self.ends.extend(ends.iter().map(|end| end - start + base));
        Ok(())
    }
}

impl fmt::Debug for Leaves {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} leaves", self.count())
    }
}

impl Serialize for Leaves {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.bytes)
    }
}

impl<'de> Deserialize<'de> for Leaves {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        struct Bytes;
        impl de::Visitor<'_> for Bytes {
            type Value = Leaves;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("whole leaves")
            }

            fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Leaves, E> {
                let leaves = Leaves::parse(bytes.to_vec());
                if leaves.bytes.len() == bytes.len() {
                    Ok(leaves)
                } else {
                    Err(E::custom("a leaf is cut short"))
                }
            }
        }
        from.deserialize_bytes(Bytes)
    }
}
