//! An outline and its edits as a graph whose ways are tokens. All that reads pages starts from this.

use std::collections::HashMap;

use super::Outline;
use super::edit::{Applied, Effect};
use super::tree::{Form, Node, Sequence, Token};
use crate::language::{Shape, Take};

/// Which rows of lists that take one or some a graph can take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Taking {
    None,
    Any,
    /// As many as each list says.
    AsDeclared,
}

/// How a token is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    OutsideRows,
    Taken,
    Untaken,
}

/// The start is position 0.
pub struct Graph<'a> {
    pub positions: Vec<Position<'a>>,
    pub end: usize,
}

#[derive(Default)]
pub struct Position<'a> {
    pub ways: Vec<Way<'a>>,
    /// The place for edits that it is.
    pub place: Option<u32>,
    /// The position after the node at that place.
    pub after: Option<usize>,
}

#[derive(Clone, Copy)]
pub struct Way<'a> {
    pub to: usize,
    /// Without one it reads nothing.
    pub token: Option<&'a Token>,
    pub stance: Stance,
    /// The edit that it starts, if no taken row may have that.
    pub bars: Option<&'a Applied>,
}

#[derive(Clone, Copy)]
pub struct Stance {
    pub mode: Mode,
    /// The index of the innermost list with a name, in a row of which it stands.
    pub list: Option<usize>,
    /// If it starts such a row, whether that has fields.
    pub starts_row: Option<bool>,
}

impl Stance {
    fn later(self) -> Self {
        Self { starts_row: None, ..self }
    }
}

impl<'a> Graph<'a> {
    pub fn of(shape: &'a Shape, outline: &'a Outline, taking: Taking) -> Self {
        let mut edits: HashMap<u32, Vec<&Applied>> = HashMap::new();
        outline.edits.iter().for_each(|edit| edits.entry(edit.place).or_default().push(edit));
        let mut builder = Builder { shape, taking, edits, positions: vec![Position::default()] };
        let stance = Stance { mode: Mode::OutsideRows, list: None, starts_row: None };
        let end = builder.sequence(&outline.written.root, 0, stance);
        Self { positions: builder.positions, end }
    }
}

struct Builder<'a> {
    shape: &'a Shape,
    taking: Taking,
    /// By their places.
    edits: HashMap<u32, Vec<&'a Applied>>,
    positions: Vec<Position<'a>>,
}

impl<'a> Builder<'a> {
    fn position(&mut self) -> usize {
        self.positions.push(Position::default());
        self.positions.len() - 1
    }

    fn way(
        &mut self,
        from: usize,
        to: usize,
        token: Option<&'a Token>,
        stance: Stance,
        edit: Option<&'a Applied>,
    ) {
        let bars = edit.filter(|it| it.bars.is_some());
        self.positions[from].ways.push(Way { to, token, stance, bars });
    }

    /// Adds a way to a new position, and returns that.
    fn on(&mut self, from: usize, token: Option<&'a Token>, stance: Stance) -> usize {
        let to = self.position();
        self.way(from, to, token, stance, None);
        to
    }

    fn edits_at(&self, place: u32, stance: Stance) -> Vec<&'a Applied> {
        let edits = self.edits.get(&place).into_iter().flatten().copied();
        edits.filter(|edit| edit.bars.is_none() || stance.mode == Mode::Untaken).collect()
    }

    /// Adds `sequence` after `from`, which nothing else leaves, and returns its end.
    fn sequence(&mut self, sequence: &'a Sequence, from: usize, mut stance: Stance) -> usize {
        let mut before = Vec::new();
        let mut after = Vec::new();
        let mut at = from;
        for node in &sequence.nodes {
            let start = self.place(node.place, at, stance.later());
            at = self.node(node, start, stance);
            self.positions[start].after = Some(at);
            before.push(start);
            after.push(at);
            stance = stance.later();
        }
        for (index, node) in sequence.nodes.iter().enumerate() {
            for edit in self.edits_at(node.place, stance) {
                if let Effect::Omit(count) = edit.effect {
                    self.way(before[index], after[index + count - 1], None, stance, Some(edit));
                }
            }
        }
        self.place(sequence.end_place, at, stance)
    }

    /// Adds the additions at `place` after `from`, and returns the position after them.
    fn place(&mut self, place: u32, from: usize, stance: Stance) -> usize {
        let to = if self.edits.contains_key(&place) { self.on(from, None, stance) } else { from };
        self.additions(place, from, to, stance);
        self.positions[to].place = Some(place);
        to
    }

    fn additions(&mut self, place: u32, from: usize, to: usize, stance: Stance) {
        for edit in self.edits_at(place, stance) {
            let Effect::Add(added) = &edit.effect else { continue };
            let start = self.position();
            self.way(from, start, None, stance, Some(edit));
            // Its own places have numbers that mean nothing in the outline.
            let edits = std::mem::take(&mut self.edits);
            let end = self.sequence(added, start, stance);
            self.edits = edits;
            self.way(end, to, None, stance, None);
        }
    }

    fn node(&mut self, node: &'a Node, from: usize, stance: Stance) -> usize {
        let at = self.on(from, node.token(), stance);
        node.others.iter().for_each(|other| self.way(from, at, Some(other), stance, None));
        for edit in self.edits_at(node.place, stance) {
            if let Effect::Swap(token) = &edit.effect {
                self.way(from, at, Some(token), stance, Some(edit));
            }
        }
        let stance = stance.later();
        match &node.form {
            Form::Leaf(_) => at,
            Form::Element { content, end, .. } => {
                let inner = self.sequence(content, at, stance);
                self.on(inner, end.as_ref(), stance)
            }
            Form::Choice(branches) => {
                let to = self.position();
                branches.iter().for_each(|branch| self.branch(branch, at, to, stance));
                to
            }
            Form::Rows { list, kinds, between } => {
                let last = self.rows(*list, kinds, between.end_place, at, stance);
                self.on(last, None, stance)
            }
        }
    }

    fn branch(&mut self, branch: &'a Sequence, from: usize, to: usize, stance: Stance) {
        let start = self.on(from, None, stance.later());
        let end = self.sequence(branch, start, stance);
        self.way(end, to, None, stance.later(), None);
    }

    /// Adds rows that start and end at `first`, and returns the position at which the list may end.
    fn rows(
        &mut self,
        list: Option<usize>,
        kinds: &'a [Sequence],
        between: u32,
        first: usize,
        outer: Stance,
    ) -> usize {
        let take = list.map(|list| self.shape.lists[list].take);
        let takes_all = matches!(take, Some(Take::All(_)));
        let may_take =
            list.is_some() && outer.mode != Mode::Untaken && (takes_all || self.taking != Taking::None);
        let takes_one = may_take && take == Some(Take::One) && self.taking == Taking::AsDeclared;
        let last = if takes_one { self.position() } else { first };
        for kind in kinds {
            let row =
                |mode| list.map_or(outer, |_| Stance { mode, list, starts_row: Some(kind.holds.counts) });
            if may_take && kind.holds.counts {
                self.branch(kind, first, last, row(Mode::Taken));
            }
            if !(takes_all && kind.holds.counts) {
                self.branch(kind, first, first, row(Mode::Untaken));
            }
            if takes_one {
                self.branch(kind, last, last, row(Mode::Untaken));
            }
        }
        self.positions[first].place = Some(between);
        // An addition may be a subheading, so no row is taken after it unless its edit says so.
        let barred = Stance { mode: Mode::Untaken, ..outer };
        let edits = self.edits_at(between, barred);
        let bars_rows = !takes_all && edits.iter().any(|it| it.bars.is_some() && it.placed.is_between_rows);
        self.additions(between, first, first, if bars_rows && !may_take { barred } else { outer });
        if takes_one {
            self.additions(between, last, last, if bars_rows { barred } else { outer });
        } else if bars_rows && may_take {
            let [closed, end] = [(); 2].map(|()| self.position());
            self.additions(between, first, closed, barred);
            self.additions(between, closed, closed, barred);
            for kind in kinds {
                self.branch(
                    kind,
                    closed,
                    closed,
                    Stance { list, starts_row: Some(kind.holds.counts), ..barred },
                );
            }
            [first, closed].into_iter().for_each(|from| self.way(from, end, None, outer, None));
            return end;
        }
        last
    }
}
