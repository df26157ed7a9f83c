//! A full segment as a file: how it is written, and what can be read from it.

use std::{io, ops::Range};

use blindnotary_trust::{Digest, canonical};
use serde::{Deserialize, Serialize};
use tlog_tiles::record_hash;

use super::{
    key_index::{self, KeyRow},
    pages::{Paged, Reader, Rows},
};
use crate::store::{
    active_keys::ActiveKeys,
    files::{damaged, decode},
    leaves::Leaves,
    segment::{Segment, SessionTerm, session_of},
    tree::{Node, Tree},
};

/// Offsets and nodes are stored for groups of `2^GROUP` entries. Lower nodes are computed from the group's leaves.
pub const GROUP: u8 = 4;
/// A session's term, and the entry's position in two bytes.
const SESSION_ROW: usize = size_of::<SessionTerm>() + 2;

/// The parts of the file, in order.
#[derive(Clone, Copy)]
pub(super) enum Part {
    Leaves,
    /// Where in the leaves each group begins, and where the last ends, in four bytes each.
    Offsets,
    /// The tree, level by level from [`GROUP`] up.
    Nodes,
    Sessions,
    Keys,
    /// The keys that are active after the segment's last entry.
    ActiveKeys,
}

/// What the catalog says about a sealed segment.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Summary {
    pub root: Digest,
    /// When its first and its last session were admitted. Without sessions, the first is later than the last.
    pub earliest_ms: u64,
    pub latest_ms: u64,
    /// Where each [`Part`] ends.
    ends: [u64; 6],
}

impl Summary {
    pub fn place(&self, part: Part) -> Range<u64> {
        (part as usize).checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[part as usize]
    }

    /// The segment has `2^height` entries.
    pub fn height(&self) -> u8 {
        let offsets = self.place(Part::Offsets);
        GROUP + ((offsets.end - offsets.start) / 4 - 1).ilog2() as u8
    }

    pub fn len(&self) -> u64 {
        self.place(Part::ActiveKeys).end
    }
}

/// Writes a segment whose hash is `root`. A crash leaves a file that no catalog names.
pub(super) fn write(
    file: Paged,
    segment: &Segment,
    root: Digest,
    active: &ActiveKeys,
) -> io::Result<Summary> {
    let groups = (0..=segment.leaves.count()).step_by(1 << GROUP);
    let offsets: Vec<_> = groups.map(|position| segment.leaves.offset(position).to_le_bytes()).collect();
    let nodes: Vec<_> =
        (GROUP..=segment.height).flat_map(|level| segment.tree.level(level)).copied().collect();
    let mut sessions = Vec::with_capacity(segment.sessions.len() * SESSION_ROW);
    for (term, position) in &segment.sessions {
        sessions.extend(term);
        sessions.extend(position.to_le_bytes());
    }
    let keys: Vec<KeyRow> = segment.keys.iter().map(|(term, value)| key_index::row(term, *value)).collect();
    let parts = [
        segment.leaves.bytes(),
        offsets.as_flattened(),
        nodes.as_flattened(),
        &sessions,
        keys.as_flattened(),
        &canonical::encode(active),
    ];
    let mut writer = file.create()?;
    parts.iter().try_for_each(|part| writer.write(part))?;
    writer.finish()?;

    let mut end = 0;
    let time = |term: &SessionTerm| session_of(term).time_ms();
    Ok(Summary {
        root,
        earliest_ms: segment.sessions.keys().next().map_or(u64::MAX, time),
        latest_ms: segment.sessions.keys().next_back().map_or(0, time),
        ends: parts.map(|part| {
            end += part.len() as u64;
            end
        }),
    })
}

/// An open file. Positions and nodes count from the segment's first entry.
pub(super) struct Sealed {
    pub reader: Reader,
    pub summary: Summary,
    pub height: u8,
}

impl Sealed {
    /// Adds the leaves at `positions` to `leaves`.
    pub fn read_leaves(&mut self, positions: Range<u64>, leaves: &mut Leaves) -> io::Result<()> {
        let offsets = self.summary.place(Part::Offsets).start;
        let start = self.summary.place(Part::Leaves).start;
        let mut offset = |group: u64| {
            self.reader.array(offsets + 4 * group).map(|bytes| start + u64::from(u32::from_le_bytes(bytes)))
        };
        let first = positions.start >> GROUP;
        let bytes = offset(first)?..offset(positions.end.div_ceil(1 << GROUP))?;
        let skipped = first << GROUP;
        leaves.extend(
            &Leaves::parse(self.reader.read(bytes)?),
            positions.start - skipped..positions.end - skipped,
        )
    }

    pub fn node(&mut self, Node { level, number }: Node) -> io::Result<Digest> {
        if level >= GROUP {
            let below: u64 = (GROUP..level).map(|lower| 1 << (self.height - lower)).sum();
            return self.reader.array(self.summary.place(Part::Nodes).start + 32 * (below + number));
        }
        let mut leaves = Leaves::default();
        self.read_leaves(number << level..(number + 1) << level, &mut leaves)?;
        let tree: Tree = leaves.iter().map(|leaf| record_hash(leaf).0).collect();
        tree.get(Node { level, number: 0 }).ok_or_else(|| damaged("a group of entries is incomplete"))
    }

    /// The index of sessions, from `first` on.
    pub fn sessions(self, first: &[u8]) -> io::Result<Sessions> {
        self.reader.rows(self.summary.place(Part::Sessions), first).map(Sessions)
    }

    pub fn active_keys(mut self) -> io::Result<ActiveKeys> {
        decode(&self.reader.read(self.summary.place(Part::ActiveKeys))?)
    }
}

/// Terms in order, each with its entry's position.
pub struct Sessions(Rows<SESSION_ROW>);

impl Iterator for Sessions {
    type Item = io::Result<(SessionTerm, u16)>;

    fn next(&mut self) -> Option<Self::Item> {
        let split = |[term @ .., low, high]: [u8; SESSION_ROW]| (term, u16::from_le_bytes([low, high]));
        self.0.next_row().map(|row| row.map(split)).transpose()
    }
}
