//! Aligning the samples: which of their texts and elements stand in one place, and which only some have.

use std::{collections::BTreeSet, ops::Range};

use blindnotary_shape::outline::sample::Node;

use super::{
    Mark,
    rows::{self, Stretch},
    run::{Run, Tellings, attribute, classes, label},
};
use crate::{Result, interview::Interview};

/// One place, with what the samples have there. The first of each list of runs is the one that others are compared with.
pub enum Part<'n> {
    /// Each run has one text, or none.
    Text(Vec<Run<'n>>),
    /// Each run has one element, and the parts are their content.
    Element(Vec<Run<'n>>, Vec<Part<'n>>),
    /// Some parts, and each selection of them that a sample has.
    Choice(Vec<Part<'n>>, Vec<(Vec<usize>, Vec<Run<'n>>)>),
    /// Rows in any order, by their kinds.
    Rows(Vec<Group<'n>>),
    /// Rows that are each a heading and what stands under it. The first may lack its heading.
    Sections(Sections<'n>),
}

pub struct Sections<'n> {
    pub headings: Group<'n>,
    /// The empty headings.
    pub bare: Vec<Run<'n>>,
    pub bodies: Group<'n>,
    /// The one that the author points into is first.
    pub whole: Vec<Run<'n>>,
    /// The elements between rows that could be either a heading, or a note on the row above.
    pub doubtful: Vec<Run<'n>>,
}

/// Some runs, and their aligned parts.
pub struct Group<'n> {
    pub runs: Vec<Run<'n>>,
    pub parts: Vec<Part<'n>>,
}

/// One node of a run, or all of a list's.
#[derive(Clone)]
struct Item<'n> {
    range: Range<usize>,
    first: &'n Node,
    class: usize,
    label: String,
    stretch: Stretch,
}

/// The items that stand in one place, each after its run's index.
type Column<'n> = Vec<(usize, Item<'n>)>;

pub struct Aligner<'i, 'a, 'p> {
    pub interview: &'i mut Interview<'a>,
    pub marks: &'i [Mark<'p>],
    pub told: &'i Tellings,
    /// How many elements stand around the place.
    pub depth: usize,
    /// Whether it is in a row that has a field.
    pub is_in_row: bool,
}

impl Aligner<'_, '_, '_> {
    pub fn parts<'n>(&mut self, runs: &[Run<'n>]) -> Result<Vec<Part<'n>>> {
        let mut classes = classes(runs, self.told);
        let stretches = rows::find(self, runs, &mut classes)?;
        let mut columns: Vec<Column> = Vec::new();
        let mut order = Vec::from_iter(0..runs.len());
        // A run that lacks a place can't show which of two is meant.
        order.sort_by_key(|&it| std::cmp::Reverse(stretches[it].len()));
        for index in order {
            let item = |(range, stretch): &(Range<usize>, Stretch)| {
                let first = &runs[index].nodes[range.start];
                let class = classes[index][range.start];
                Item { range: range.clone(), first, class, label: label(first), stretch: *stretch }
            };
            columns = joined(columns, index, stretches[index].iter().map(item).collect());
        }
        columns.iter_mut().for_each(|column| column.sort_by_key(|it| it.0));

        let is_anchor = |column: &Column| column.len() == runs.len();
        let mut parts = Vec::new();
        let mut start = 0;
        for gap in columns.chunk_by(|one, next| !is_anchor(one) && !is_anchor(next)) {
            let around = &columns[start.max(1) - 1..columns.len().min(start + gap.len() + 1)];
            start += gap.len();
            // Texts mustn't meet, and a heading mustn't vanish, so there only what a sample has is allowed.
            let is_whole =
                around.iter().any(|it| it[0].1.first.name.is_empty()) || gap.len() == columns.len();
            let members = |column: &Column| Vec::from_iter(column.iter().map(|it| it.0));
            let groups = Vec::from_iter(gap.chunk_by(|one, next| members(one) == members(next)));
            let are_apart = groups.iter().map(|it| it[0].len()).sum::<usize>() <= runs.len();
            for group in if is_whole || are_apart { vec![gap] } else { groups } {
                parts.push(self.choice(runs, &classes, group)?);
            }
        }
        Ok(parts)
    }

    /// The part for some `columns` that a run has all, some or none of.
    fn choice<'n>(
        &mut self,
        runs: &[Run<'n>],
        classes: &[Vec<usize>],
        columns: &[Column],
    ) -> Result<Part<'n>> {
        let mut branches: Vec<(Vec<usize>, Vec<Run>)> = Vec::new();
        let mut all = Vec::new();
        for (index, run) in runs.iter().enumerate() {
            let range = |column: &Column| Some(column.iter().find(|it| it.0 == index)?.1.range.clone());
            let own = Vec::from_iter((0..columns.len()).filter_map(|it| Some((it, range(&columns[it])?))));
            let run = run.part(own.first().map_or(0, |it| it.1.start)..own.last().map_or(0, |it| it.1.end));
            let selection = Vec::from_iter(own.iter().map(|it| it.0));
            all.push(run);
            match branches.iter_mut().find(|it| it.0 == selection) {
                Some(branch) => branch.1.push(run),
                None => branches.push((selection, vec![run])),
            }
        }
        if let [column] = columns {
            let Item { first, stretch, .. } = &column[0].1;
            if first.name.is_empty() && *stretch == Stretch::Node {
                return Ok(Part::Text(all));
            }
            if branches.len() == 1 || *stretch != Stretch::Node {
                return self.column(runs, classes, column);
            }
        }
        let parts = columns.iter().map(|it| self.column(runs, classes, it)).collect::<Result<_>>()?;
        Ok(Part::Choice(parts, branches))
    }

    fn column<'n>(&mut self, runs: &[Run<'n>], classes: &[Vec<usize>], column: &Column) -> Result<Part<'n>> {
        let own = Vec::from_iter(column.iter().map(|(index, it)| runs[*index].part(it.range.clone())));
        let classes = Vec::from_iter(column.iter().map(|(index, it)| &classes[*index][it.range.clone()]));
        match column[0].1.stretch {
            Stretch::Node if own[0].nodes[0].name.is_empty() => Ok(Part::Text(own)),
            Stretch::Node => {
                self.depth += 1;
                let content = self.parts(&Vec::from_iter(own.iter().map(|it| it.inside())));
                self.depth -= 1;
                Ok(Part::Element(own, content?))
            }
            Stretch::Rows { .. } => {
                let kinds = rows::kinds(&own, &classes).into_iter();
                Ok(Part::Rows(kinds.map(|rows| self.rows(rows)).collect::<Result<_>>()?))
            }
            Stretch::Sections { row, opener } => {
                let mut sections = rows::sections(&own, &classes, (row, opener), self.told);
                let is_first = |whole: &Run| own.iter().any(|it| (it.page, it.at) == (whole.page, whole.at));
                let later = sections.iter().filter(|it| opener != Some(row) && !is_first(&it.0));
                let mut doubtful = Vec::from_iter(later.map(|&(whole, len)| whole.part(0..len)));
                doubtful.retain(|it| !rows::is_heading(it.nodes, opener.is_some()));
                // What ends a section could as well head those that follow.
                for pair in sections.windows(2).filter(|_| opener.is_some_and(|it| it != row)) {
                    let [(whole, len), (next, _)] = [pair[0], pair[1]];
                    let last = whole.part(whole.nodes.len() - 1..whole.nodes.len());
                    let (list, classes) = own
                        .iter()
                        .zip(&classes)
                        .find(|it| it.0.has((last.page, last.at)))
                        .expect("it is of a list");
                    let is_row =
                        list.nodes.iter().zip(*classes).any(|it| it.0.span.start == last.at && *it.1 == row);
                    doubtful.extend((whole.nodes.len() > len && !is_row && !is_first(&next)).then_some(last));
                }
                sections.sort_by_key(|(whole, _)| !self.is_marked(*whole));
                let whole = Vec::from_iter(sections.iter().map(|it| it.0));
                let bodies = sections.iter().map(|&(whole, len)| whole.part(len..whole.nodes.len()));
                let bodies = self.group(bodies.collect())?;
                let headings = sections.iter().map(|&(whole, len)| whole.part(0..len));
                let (bare, headings) = headings.partition(|it| it.nodes.is_empty());
                let was_in_row = std::mem::replace(&mut self.is_in_row, true);
                let headings = self.group(headings)?;
                self.is_in_row = was_in_row;
                Ok(Part::Sections(Sections { headings, bare, bodies, whole, doubtful }))
            }
        }
    }

    pub fn is_marked(&self, run: Run) -> bool {
        self.marks.iter().any(|mark| run.has((0, mark.offset)))
    }

    /// Rows of one kind, which are one element each.
    fn rows<'n>(&mut self, mut runs: Vec<Run<'n>>) -> Result<Group<'n>> {
        runs.sort_by_key(|it| !self.is_marked(*it));
        let was_in_row = self.is_in_row;
        (self.depth, self.is_in_row) = (self.depth + 1, was_in_row || self.is_marked(runs[0]));
        let content = self.parts(&Vec::from_iter(runs.iter().map(|it| it.inside())));
        (self.depth, self.is_in_row) = (self.depth - 1, was_in_row);
        Ok(Group { parts: vec![Part::Element(runs.clone(), content?)], runs })
    }

    fn group<'n>(&mut self, runs: Vec<Run<'n>>) -> Result<Group<'n>> {
        Ok(Group { parts: self.parts(&runs)?, runs })
    }
}

/// How well two items would share a place. They can't if it is 0.
fn likeness(one: &Item, other: &Item) -> usize {
    let (first, second) = (one.first, other.first);
    if one.stretch != other.stretch
        || matches!(one.stretch, Stretch::Sections { .. } | Stretch::Rows { has_field: true })
    {
        // A field's list has one place, whatever stands around it.
        return 1000 * usize::from(one.stretch == other.stretch);
    }
    if (&first.name, &first.end) != (&second.name, &second.end) {
        return 0;
    }
    let [classes, others] =
        [first, second].map(|it| BTreeSet::from_iter(attribute(it, "class").split_whitespace()));
    let is_plain = |node: &Node| node.children.iter().all(|it| it.name.is_empty());
    let may_share = one.class == other.class
        || classes == others
        || !classes.is_disjoint(&others)
        || is_plain(first) && is_plain(second)
        || ["td", "th", "html", "body"].contains(&first.name.as_str());
    let hints = [
        (1, true),
        (2, one.class == other.class),
        (2, classes == others),
        (3, one.label == other.label),
        (1, first.start == second.start),
        (1, first.values == second.values),
    ];
    if may_share { hints.iter().filter(|it| it.1).map(|it| it.0).sum() } else { 0 }
}

/// The `columns` with the `items` of the run with this `index`, in the places that suit them best.
fn joined<'n>(columns: Vec<Column<'n>>, index: usize, items: Vec<Item<'n>>) -> Vec<Column<'n>> {
    /// How many of a column's items are compared with a new one.
    const COMPARED: usize = 4;
    let score = |column: &Column, item: &Item| {
        let scores = column.iter().take(COMPARED).map(|it| likeness(&it.1, item));
        scores.max().unwrap_or(0)
    };
    // The best total for the columns and the items from each index on.
    let mut best = vec![vec![0; items.len() + 1]; columns.len() + 1];
    for (at, column) in columns.iter().enumerate().rev() {
        for (next, item) in items.iter().enumerate().rev() {
            best[at][next] =
                best[at + 1][next].max(best[at][next + 1]).max(score(column, item) + best[at + 1][next + 1]);
        }
    }
    let (mut all, mut items) = (Vec::new(), items.into_iter().enumerate().peekable());
    for (at, mut column) in columns.into_iter().enumerate() {
        while let Some((next, item)) = items.peek() {
            let score = score(&column, item);
            let is_joined = score > 0 && best[at][*next] == score + best[at + 1][next + 1];
            if !is_joined && best[at][*next] == best[at + 1][*next] {
                break;
            }
            let item = items.next().map(|it| (index, it.1));
            if is_joined {
                column.extend(item);
                break;
            }
            all.push(Vec::from_iter(item));
        }
        all.push(column);
    }
    all.extend(items.map(|it| vec![(index, it.1)]));
    all
}
