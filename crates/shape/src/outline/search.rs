//! The cheapest path through a graph that reads a whole page. It matches a page in the clear, and finds its edits.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashSet;

use super::Outline;
use super::graph::{Graph, Mode, Way};
use super::items::Items;
use super::tree::Token;
use crate::{Fault, Unmet};

/// The most steps that are tried for one page.
const MAX_STEPS: usize = 1 << 22;

/// A position of the graph, and the index of the page's next item.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Point {
    pub position: usize,
    pub item: usize,
}

/// A step along a way of the graph, or a repair of the type `R`.
#[derive(Clone, Copy)]
pub enum Move<'g, 'a, R> {
    Way(&'g Way<'a>),
    Repair(R),
}

/// Each move, with the point that it starts from.
pub type Path<'g, 'a, R> = Vec<(Point, Move<'g, 'a, R>)>;

/// An item that a token doesn't fit, or that follows the outline's end.
pub struct Miss<'a> {
    pub item: usize,
    /// In the written outline.
    pub offset: usize,
    token: Option<&'a Token>,
}

/// `repairs` gives the further steps from a point, each with its cost and its end. The error is about the miss that has
/// made the most `progress`.
pub fn cheapest<'g, 'a, R: Copy>(
    outline: &Outline,
    graph: &'g Graph<'a>,
    items: &Items,
    repairs: impl Fn(Point) -> Vec<(R, usize, Point)>,
    progress: fn(&Miss) -> usize,
) -> Result<Path<'g, 'a, R>, Unmet> {
    // Each point that a move reaches, with that move and the index here of its start.
    let mut reached = vec![(Point { position: 0, item: 0 }, None)];
    let mut queue = BinaryHeap::from([(Reverse(0), 0)]);
    let mut seen = HashSet::default();
    let mut furthest: Vec<Miss> = Vec::new();
    while let Some((Reverse(cost), index)) = queue.pop() {
        if reached.len() > MAX_STEPS {
            return Err(Unmet::at(&outline.written.place, Fault::TooManyEdits));
        }
        let point = reached[index].0;
        if !seen.insert(point) {
            continue;
        }
        if point.position == graph.end && items.next(point.item) == items.all.len() {
            let steps =
                std::iter::successors(reached[index].1, |&(_, before): &(_, usize)| reached[before].1);
            let mut path = Vec::from_iter(steps.map(|(step, before)| (reached[before].0, step)));
            path.reverse();
            return Ok(path);
        }
        let mut missed = |token: Option<&'a Token>| {
            let offset = token.map_or(outline.written.text.len(), |it| it.offset);
            let miss = Miss { item: point.item, offset, token };
            if furthest.first().is_some_and(|it| progress(it) < progress(&miss)) {
                furthest.clear();
            }
            if furthest.first().is_none_or(|it| progress(it) == progress(&miss)) {
                furthest.push(miss);
            }
        };
        if point.position == graph.end {
            missed(None);
        }
        let mut add = |step, more: usize, to| {
            if !seen.contains(&to) {
                queue.push((Reverse(cost + more), reached.len()));
                reached.push((to, Some((step, index))));
            }
        };
        for way in &graph.positions[point.position].ways {
            let read = |token| {
                let (span, after) = items.span_for(token, point.item)?;
                items.fill(token, span, way.stance.mode == Mode::Untaken).map(|_| after)
            };
            match way.token.map_or(Some(point.item), read) {
                Some(item) => {
                    add(Move::Way(way), way.bars.is_some().into(), Point { position: way.to, item })
                }
                None => missed(way.token),
            }
        }
        repairs(point).into_iter().for_each(|(repair, cost, to)| add(Move::Repair(repair), cost, to));
    }
    Err(explain(outline, items, &furthest))
}

/// Why the page can't be read on at these misses, of which there is at least one.
fn explain(outline: &Outline, items: &Items, misses: &[Miss]) -> Unmet {
    let fits_untaken = |miss: &&Miss| {
        let fill = |token| items.fill(token, items.span_for(token, miss.item)?.0, true);
        miss.token.and_then(fill).is_some()
    };
    let untested = misses.iter().find(fits_untaken);
    let &Miss { item: index, offset, .. } = untested.unwrap_or(&misses[0]);
    let span = items.all.get(items.next(index)).map(|item| item.span.clone());
    let fault = match span.clone().map(|span| items.shape.veil.within(span)) {
        Some(Some(secret)) => secret.fault(false),
        _ if untested.is_some() => Fault::Test,
        Some(None) => Fault::Differs,
        None => Fault::Missing,
    };
    Unmet::at(&outline.line(offset), fault).near(span.map_or(items.bytes.len(), |span| span.start))
}
