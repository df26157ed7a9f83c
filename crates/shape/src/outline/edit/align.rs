//! Finds the edits of an honest borrower, by aligning each page with its outline.

use std::collections::BTreeSet;

use super::spots::{self, Spot};
use super::{Change, Edit, are_within_limits, reworded};
use crate::language::{Shape, Take};
use crate::outline::Outline;
use crate::outline::cut::{Cut, Element, Inside, Refusal};
use crate::outline::graph::{Graph, Taking};
use crate::outline::items::Items;
use crate::outline::search::{self, Move, Point};
use crate::outline::tree::{Form, Part, Reads};
use crate::outline::write::{Mark, Writer};
use crate::{Fault, NewName, Pages, Unmet};

/// What one repair costs, besides a unit for each byte that it has the lender read.
const COST: usize = 40;

/// What it costs besides to add an element that may be a row with fields, which are then lost to the proof.
const ROW_COST: usize = 8 * COST;

/// What it costs besides to omit a list with fields.
const LIST_COST: usize = 16 * ROW_COST;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Repair {
    Add,
    Omit,
    Swap,
}

impl Shape {
    /// The edits with which `pages` fit their outlines, which are none if they fit already. They show no secret that the
    /// shape [veils](Shape::veiling), and allow a taken row only what the best rows need.
    pub fn find_edits(&self, pages: &Pages) -> Result<BTreeSet<Edit>, Unmet> {
        let shape = self.edited(&BTreeSet::new()).expect("an outline needs no edit");
        let names = match shape.pick(pages) {
            Ok(_) => BTreeSet::new(),
            Err(Unmet::NewNames(names)) => names,
            Err(_) => shape.match_pages(pages, None)?.into_iter().flat_map(|it| it.new_names).collect(),
        };
        Ok(names.iter().filter_map(NewName::edit).collect())
    }
}

impl Outline {
    /// The edits that `page` needs. None is allowed in a taken row, unless that row's list takes all.
    pub(crate) fn align(&self, shape: &Shape, page: &[u8]) -> Result<BTreeSet<Edit>, Unmet> {
        let (root, graph) = (self.cut(page)?, Graph::of(shape, self, Taking::None));
        let items = Items::of(shape, page, &root);
        let spots = spots::all(&self.written.root);
        let row_starts = spots.iter().filter_map(Spot::row_start).collect();
        let aligner = Aligner { outline: self, graph: &graph, items: &items, spots, row_starts };
        let mut found: Vec<Edit> = Vec::new();
        let mut last = None;
        // Repairs get past any item, so a failure is where they don't get past the outline.
        let path =
            search::cheapest(self, &graph, &items, |point| aligner.repairs(point), |miss| miss.offset)?;
        for (point, step) in path {
            let repair = if let Move::Repair(repair) = step { Some(repair) } else { None };
            let goes_on = std::mem::replace(&mut last, repair) == repair;
            let Some((repair, (place, spot))) = repair.zip(aligner.spot(point)) else { continue };
            let change = aligner.change(repair, spot, point).map_err(|refusal| {
                let secret = shape.veil.within(refusal.offset..refusal.offset + 1);
                let fault = secret.map_or(Fault::Differs, |secret| secret.fault(true));
                Unmet::at(&self.line(spot.offset()), fault).near(refusal.offset)
            })?;
            match (found.last_mut().map(|it| &mut it.change), change) {
                (Some(Change::Omit(count)), Change::Omit(_)) if goes_on => *count += 1,
                (Some(Change::Add(markup)), Change::Add(more)) if goes_on && !spot.is_between_rows => {
                    *markup += &more
                }
                (_, change) => {
                    let in_taken_row =
                        spot.counted_row.is_some_and(|it| matches!(shape.lists[it].take, Take::All(_)));
                    found.push(Edit { request: self.written.request, place, change, in_taken_row })
                }
            }
        }
        let mut shape = shape.clone();
        let masked = |edit: Edit| self.masked(&mut shape, &aligner.spots[edit.place as usize], edit);
        let found = BTreeSet::from_iter(found.into_iter().map(masked));
        if are_within_limits(&found) {
            Ok(found)
        } else {
            Err(Unmet::at(&self.written.place, Fault::TooManyEdits))
        }
    }
}

struct Aligner<'a> {
    outline: &'a Outline,
    graph: &'a Graph<'a>,
    items: &'a Items<'a>,
    spots: Vec<Spot<'a>>,
    row_starts: BTreeSet<(&'a str, &'a str)>,
}

impl<'a> Aligner<'a> {
    fn spot(&self, point: Point) -> Option<(u32, &Spot<'a>)> {
        self.graph.positions[point.position].place.map(|place| (place, &self.spots[place as usize]))
    }

    fn repairs(&self, point: Point) -> Vec<(Repair, usize, Point)> {
        let (mut repairs, position) = (Vec::new(), &self.graph.positions[point.position]);
        let Some((_, spot)) = self.spot(point) else { return repairs };
        if let (Ok([node]), Some(after)) = (spot.omitted(1), position.after) {
            // Otherwise a whole table could be dropped and added again, which shows its rows and proves none.
            let more = if node.holds.counts { LIST_COST } else { 0 };
            repairs.push((Repair::Omit, COST + more + node.span.len(), Point { position: after, ..point }));
        }
        let index = self.items.next(point.item);
        let item = self.items.all.get(index).filter(|item| item.depth == spot.sequence.around.depth);
        let Some((item, cut)) = item.and_then(|item| Some((item, item.cut?))) else { return repairs };
        if spot.may_add().is_ok() && cut.is_tidy() {
            let is_like_row = |name: &str| self.row_starts.contains(&(name, &spot.sequence.around.ancestors));
            let len = match cut {
                Cut::Element(Element { inside: Inside::Code(_), .. }) => COST,
                Cut::Element(it) if is_like_row(&it.start.name) => {
                    ROW_COST + cut.span().len() + usize::from(!spot.is_between_rows)
                }
                // What may stand before or after a list needn't be allowed between its rows.
                _ => cut.span().len() + usize::from(spot.is_between_rows),
            };
            repairs.push((Repair::Add, COST + len, Point { item: item.after, ..point }));
        }
        if self.kept(spot, cut).is_some() || self.marks(spot, cut).is_some() {
            let to = Point { position: position.ways[0].to, item: index + 1 };
            // An account is no total with another name, and a new section is rather one that doesn't count.
            let around = &spot.sequence.around;
            let is_in = |(name, outer): &(&str, &str)| {
                around.ancestors.strip_prefix(outer).is_some_and(|it| it.split(' ').next() == Some(name))
            };
            let loses_row = !around.is_in_row && self.row_starts.iter().any(is_in);
            let more = usize::from(loses_row) * ROW_COST + usize::from(spot.heads_counted_rows()) * COST / 2;
            repairs.push((Repair::Swap, COST + more + item.span.len(), to));
        }
        repairs
    }

    /// If a swap can make the text at `spot` fit `cut`, where that has the holes which it keeps.
    fn marks(&self, spot: &Spot<'a>, cut: &Cut) -> Option<Vec<Mark>> {
        let (old, Cut::Text(span)) = (spot.swapped().ok()?.1, cut) else { return None };
        (old.reads == Reads::Text).then(|| reworded::marks(self.items, spot, &old.parts[0], span.clone()))?
    }

    /// If a swap can make the node at `spot` start like `cut`, the part that it keeps for each attribute.
    fn kept(&self, spot: &Spot<'a>, cut: &Cut) -> Option<Vec<Option<&'a Part>>> {
        let (node, old) = spot.swapped().ok()?;
        let Cut::Element(Element { start, inside, .. }) = cut else { return None };
        let is_open = matches!(inside, Inside::Markup(_));
        if old.reads != Reads::Tag
            || start.name != old.name
            || is_open != matches!(node.form, Form::Element { .. })
        {
            return None;
        }
        let kept = Vec::from_iter(start.attributes.iter().map(|attribute| {
            let fits = |part: &Part| {
                self.items.fill_pieces(part.pieces.iter(), attribute.span.clone(), true).is_some()
            };
            old.parts.iter().find(|part| part.name == attribute.name && part.has_own_holes() && fits(part))
        }));
        let is_kept = |part: &Part| kept.iter().flatten().any(|it| std::ptr::eq(*it, part));
        old.parts
            .iter()
            .filter(|part| part.own_holes().any(|it| spot.must_keep(it)))
            .all(is_kept)
            .then_some(kept)
    }

    fn change(&self, repair: Repair, spot: &Spot<'a>, point: Point) -> Result<Change, Refusal> {
        let cut = self.items.all.get(self.items.next(point.item)).and_then(|item| item.cut);
        let marks = cut.filter(|_| repair == Repair::Swap).and_then(|cut| self.marks(spot, cut));
        let writer = Writer {
            page: self.items.bytes,
            charset: self.outline.written.charset,
            marks: &marks.unwrap_or_default(),
            veil: &self.items.shape.veil,
            hides_digits: repair == Repair::Add,
        };
        let around = &spot.sequence.around;
        let is_in_row = around.list.is_some();
        match (repair, cut) {
            (Repair::Omit, _) | (_, None) => Ok(Change::Omit(1)),
            (Repair::Add, Some(cut)) => writer.whole(cut, around.context, is_in_row).map(Change::Add),
            (Repair::Swap, Some(cut @ Cut::Element(element))) => {
                let is_near_field = is_in_row || spot.node().is_some_and(|node| node.holds.counts);
                let kept = self.kept(spot, cut).unwrap_or_default();
                writer.tag(&element.start, around.context, is_near_field, &kept).map(Change::Swap)
            }
            (Repair::Swap, Some(cut)) => writer.whole(cut, around.context, is_in_row).map(Change::Swap),
        }
    }
}
