//! A graph's tokens as a nondeterministic automaton over bytes, from which come the reader and the test for two matches.

use blindnotary_zk::relation::reading::ByteSet;

use super::Outline;
use super::graph::{Graph, Mode, Taking, Way};
use super::table::{Edge, Table};
use super::tree::{Piece, Reads, Role, Token};
use crate::Shape;
use crate::compile::machine::Out;

/// The most segments that may follow one another directly, counted over all segments.
const MAX_FOLLOWING: usize = 1 << 21;

/// What a byte is to the claim.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Meaning {
    Nothing,
    /// It is in a value of the field with this index.
    Field(usize),
    /// It is in a slot whose words can keep a row from being taken.
    Gate,
    /// It is in the script that has the request's JSON.
    Json,
    /// It ends the first tag of a row of the list with this index, which has fields or not.
    Row(usize, bool),
}

/// A piece of a token at one place in the graph.
pub struct Segment<'a> {
    reads: Option<Bytes<'a>>,
    /// The segments that may come next, some of which read nothing.
    next: Vec<u32>,
    pub meaning: Meaning,
    pub mode: Mode,
    /// Where the written outline has its token.
    pub offset: usize,
}

#[derive(Clone, Copy)]
enum Bytes<'a> {
    Exactly(&'a [u8]),
    Table(&'a Table),
}

/// One way to have read some bytes: a segment, and a state of its table or a number of its bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Thread {
    pub segment: u32,
    pub at: u32,
}

pub struct Automaton<'a> {
    segments: Vec<Segment<'a>>,
    /// For each segment that reads bytes, and for the first, those that can take the byte after it.
    following: Vec<Vec<u32>>,
    /// A page may end where this segment may start.
    end: u32,
}

impl<'a> Automaton<'a> {
    /// `None` if the outline has too many optional parts in a row.
    pub fn of(shape: &'a Shape, outline: &'a Outline, taking: Taking) -> Option<Self> {
        let graph = Graph::of(shape, outline, taking);
        let mut automaton = Self { segments: Vec::new(), following: Vec::new(), end: 0 };
        // Each position has a segment for after a tag, and one for after a text, which no other text may follow.
        let [after_tag, after_text] = [1, 2].map(|first| move |position: usize| first + 2 * position as u32);
        for _ in 0..after_tag(graph.positions.len()) {
            automaton.add(&[], None);
        }
        let mut before_gap = vec![0];
        before_gap.extend(outline.byte_order_mark().map(|it| automaton.add(&[0], Some(Bytes::Exactly(it)))));
        let gap = automaton.add(&before_gap, Some(Bytes::of(&outline.written.gap, Mode::OutsideRows)));
        automaton.link(gap, after_tag(0));
        for (from, way) in
            graph.positions.iter().enumerate().flat_map(|(at, it)| it.ways.iter().map(move |it| (at, it)))
        {
            let Some(token) = way.token else {
                automaton.link(after_tag(from), after_tag(way.to));
                automaton.link(after_text(from), after_text(way.to));
                continue;
            };
            let (last, to) = match token.reads {
                Reads::Text => (automaton.add_token(&[after_tag(from)], token, way), after_text(way.to)),
                _ => {
                    (automaton.add_token(&[after_tag(from), after_text(from)], token, way), after_tag(way.to))
                }
            };
            automaton.link(last, to);
        }
        automaton.end =
            automaton.add(&[after_tag(graph.end), after_text(graph.end)], Some(Bytes::Exactly(&[])));
        automaton.find_following().map(|()| automaton)
    }

    fn add(&mut self, before: &[u32], reads: Option<Bytes<'a>>) -> u32 {
        let index = self.segments.len() as u32;
        before.iter().for_each(|&before| self.link(before, index));
        let (meaning, mode) = (Meaning::Nothing, Mode::OutsideRows);
        self.segments.push(Segment { reads, next: Vec::new(), meaning, mode, offset: 0 });
        index
    }

    fn link(&mut self, from: u32, to: u32) {
        self.segments[from as usize].next.push(to);
    }

    /// Adds a token and the gap after it, and returns that.
    fn add_token(&mut self, before: &[u32], token: &'a Token, way: &Way) -> u32 {
        let mode = way.stance.mode;
        let mut before = before.to_vec();
        for piece in token.pieces().chain([&token.gap]) {
            before = vec![self.add(&before, Some(Bytes::of(piece, mode)))];
            let segment = &mut self.segments[before[0] as usize];
            (segment.mode, segment.offset) = (mode, token.offset);
            segment.meaning = match piece.hole().map(|hole| hole.role) {
                Some(Role::Field(field)) => Meaning::Field(field),
                Some(Role::Gate) => Meaning::Gate,
                Some(Role::Json) => Meaning::Json,
                _ => Meaning::Nothing,
            };
        }
        if let Some((list, counts)) = way.stance.list.zip(way.stance.starts_row) {
            self.segments[before[0] as usize - 1].meaning = Meaning::Row(list, counts);
        }
        before[0]
    }

    fn find_following(&mut self) -> Option<()> {
        let mut seen_from = vec![usize::MAX; self.segments.len()];
        let mut work = 0;
        for (index, segment) in self.segments.iter().enumerate() {
            let mut following = Vec::new();
            let mut unvisited =
                if index == 0 || segment.reads.is_some() { segment.next.clone() } else { Vec::new() };
            while let Some(next) = unvisited.pop() {
                work += 1;
                if std::mem::replace(&mut seen_from[next as usize], index) != index {
                    let reached = &self.segments[next as usize];
                    following.extend(reached.reads.map(|_| next));
                    if reached.reads.is_none_or(|it| it.ends_at(0)) {
                        unvisited.extend(&reached.next);
                    }
                }
            }
            (work <= MAX_FOLLOWING).then_some(())?;
            self.following.push(following);
        }
        Some(())
    }

    pub fn segment(&self, thread: Thread) -> &Segment<'a> {
        &self.segments[thread.segment as usize]
    }

    pub fn start(&self) -> impl Iterator<Item = Thread> + Clone {
        self.following[0].iter().map(|&segment| Thread { segment, at: 0 })
    }

    pub fn is_end(&self, thread: Thread) -> bool {
        thread.segment == self.end
    }

    /// The bytes that `thread` can take. The targets are within its segment.
    pub fn edges(&self, thread: Thread) -> impl Iterator<Item = Edge> {
        let (byte, edges) = match self.segment(thread).reads {
            Some(Bytes::Exactly(bytes)) => (bytes.get(thread.at as usize), &[][..]),
            Some(Bytes::Table(table)) => (None, table.edges(thread.at)),
            None => (None, &[][..]),
        };
        let edge =
            move |&byte| Edge { bytes: ByteSet::of(&[byte]), target: thread.at + 1, out: Out::Nothing };
        byte.map(edge).into_iter().chain(edges.iter().copied())
    }

    /// The threads after `thread` has taken `edge`, each with whether it has left the segment.
    pub fn after(&self, thread: Thread, edge: Edge) -> impl Iterator<Item = (Thread, bool)> + Clone {
        let within = Thread { at: edge.target, ..thread };
        let ends = self.segment(thread).reads.is_some_and(|it| it.ends_at(edge.target));
        let following = if ends { &self.following[thread.segment as usize][..] } else { &[] };
        let stays = self.edges(within).next().map(|_| (within, false));
        stays.into_iter().chain(following.iter().map(|&segment| (Thread { segment, at: 0 }, true)))
    }
}

impl<'a> Bytes<'a> {
    fn of(piece: &'a Piece, mode: Mode) -> Self {
        match piece {
            Piece::Bytes(bytes) => Self::Exactly(bytes),
            Piece::Hole(hole) => Self::Table(hole.table(mode == Mode::Untaken)),
        }
    }

    fn ends_at(self, at: u32) -> bool {
        match self {
            Self::Exactly(bytes) => at as usize == bytes.len(),
            Self::Table(table) => table.accepts(at),
        }
    }
}
