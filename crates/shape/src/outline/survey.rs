//! An outline's [freedoms](crate::Freedom), and what the way of a page through it takes at each.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::ops::Range;

use super::graph::{Graph, Mode, Taking};
use super::items::Items;
use super::search::{self, Move};
use super::tree::{Form, Node, Piece, Reads, Role, Sequence, Token};
use super::{Outline, defaults};
use crate::{Freedom, Leeway, Shape, Use};

/// What it means that a page's way passes a place.
enum Event {
    /// It takes this branch of the freedom with that index.
    Branch { freedom: usize, branch: usize },
    /// It starts a list, whose kinds of row are these freedoms.
    List(Vec<usize>),
    /// It starts a row, of a kind that is this freedom if its list has no name.
    Row { freedom: Option<usize>, between: u32, is_named: bool },
}

struct Survey<'a> {
    shape: &'a Shape,
    outline: &'a Outline,
    freedoms: Vec<Freedom>,
    /// By their places.
    events: HashMap<u32, Vec<Event>>,
    /// By a token's offset, the freedoms that it is in, each with the index of its part if it is one.
    tokens: HashMap<usize, Vec<(usize, Option<usize>)>>,
}

/// Where some nodes stand.
#[derive(Clone, Default)]
struct Around {
    path: String,
    /// How many earlier siblings have each name.
    siblings: BTreeMap<String, usize>,
    is_uncounted: bool,
}

/// A row that a page's way is in.
struct OpenRow {
    start: usize,
    between: u32,
    is_named: bool,
    /// The indices of its kind's freedom and of its own use of that.
    used: Option<(usize, usize)>,
}

impl Outline {
    /// Its freedoms, and where each of the `pages` has its script's JSON.
    pub(crate) fn freedoms(
        &self,
        shape: &Shape,
        pages: &[&[u8]],
    ) -> (Vec<Freedom>, Vec<Option<Range<usize>>>) {
        let (freedoms, events, tokens) = Default::default();
        let mut survey = Survey { shape, outline: self, freedoms, events, tokens };
        survey.sequence(&self.written.root, &mut Around::default());
        let scripts = pages.iter().enumerate().map(|(index, page)| survey.follow(index, page)).collect();
        (survey.freedoms, scripts)
    }
}

impl Survey<'_> {
    fn add(&mut self, leeway: Leeway, span: Range<usize>, around: &Around) -> usize {
        self.freedoms.push(Freedom {
            place: self.outline.line(span.start),
            path: around.path.clone(),
            attribute: None,
            leeway,
            written: self.outline.written.text[span].to_owned(),
            is_uncounted: around.is_uncounted,
            uses: Vec::new(),
        });
        self.freedoms.len() - 1
    }

    fn sequence(&mut self, sequence: &Sequence, around: &mut Around) {
        for node in &sequence.nodes {
            match &node.form {
                Form::Leaf(token) | Form::Element { start: token, .. } => self.element(node, token, around),
                Form::Choice(branches) => {
                    let freedom = self.add(Leeway::Choice(branches.len()), node.span.clone(), around);
                    self.branches(branches, around, false, |_, (branch, _)| Event::Branch {
                        freedom,
                        branch,
                    });
                }
                Form::Rows { list, kinds, between } => {
                    let (between, is_named, mut all) = (between.end_place, list.is_some(), Vec::new());
                    self.branches(kinds, around, node.holds.counts, |survey, (index, around)| {
                        let kind = &kinds[index];
                        let span =
                            kind.nodes.first().map_or(kind.end_offset, |it| it.span.start)..kind.end_offset;
                        let leeway = Leeway::Rows { counts: kind.holds.counts };
                        let freedom = (!is_named).then(|| survey.add(leeway, span, around));
                        all.extend(freedom);
                        Event::Row { freedom, between, is_named }
                    });
                    self.events.entry(node.place).or_default().push(Event::List(all));
                }
            }
        }
    }

    /// Adds the `branches` of a group, and the event that each one's start is. If they `are_kinds` of a list with
    /// fields, those without any never count.
    fn branches(
        &mut self,
        branches: &[Sequence],
        around: &mut Around,
        are_kinds: bool,
        mut event: impl FnMut(&mut Self, (usize, &Around)) -> Event,
    ) {
        let before = around.clone();
        for (index, branch) in branches.iter().enumerate() {
            let is_uncounted = before.is_uncounted || are_kinds && !branch.holds.counts;
            let mut own = Around { is_uncounted, ..before.clone() };
            let event = event(self, (index, &own));
            self.events
                .entry(branch.nodes.first().map_or(branch.end_place, |it| it.place))
                .or_default()
                .push(event);
            self.sequence(branch, &mut own);
            for (name, count) in own.siblings {
                let most = around.siblings.entry(name).or_default();
                *most = count.max(*most);
            }
        }
    }

    fn element(&mut self, node: &Node, token: &Token, around: &mut Around) {
        let name = if token.reads == Reads::Text { "text" } else { &token.name };
        let count = around.siblings.entry(name.to_owned()).or_default();
        *count += 1;
        let step = if *count > 1 { format!("{name} {count}") } else { name.to_owned() };
        let path = if around.path.is_empty() { step } else { format!("{} > {step}", around.path) };
        let mut own = Around { path, siblings: BTreeMap::new(), is_uncounted: around.is_uncounted };
        let span = token.offset..token.offset + token.len;
        let tags =
            (!node.others.is_empty()).then(|| self.add(Leeway::Choice(1 + node.others.len()), span, &own));
        for token in [token].into_iter().chain(&node.others) {
            self.tokens.entry(token.offset).or_default().extend(tags.map(|it| (it, None)));
            self.parts(token, &own);
        }
        if let Form::Element { content, .. } = &node.form {
            self.sequence(content, &mut own);
        }
    }

    fn parts(&mut self, token: &Token, around: &Around) {
        for (index, part) in token.parts.iter().enumerate() {
            let holes = || part.pieces.iter().filter_map(Piece::hole);
            let slots = || holes().filter(|it| matches!(it.role, Role::Slot | Role::Gate));
            let may_tell = !part.name.is_empty() && !defaults::tells_nothing(&part.name, &token.name);
            let own = match slots().next() {
                Some(_) if slots().any(|it| it.takes_words) => Some(Leeway::Text),
                Some(_) => Some(Leeway::Figure),
                None if holes().any(|it| it.role == Role::Choice) => {
                    Some(Leeway::Choice(part.written.split('|').count()))
                }
                None => (may_tell && holes().any(|it| it.role == Role::Unshown)).then_some(Leeway::Unshown),
            };
            let fields = part.roles().filter_map(Role::field);
            for leeway in
                Vec::from_iter(fields.map(|it| Leeway::Field(self.shape.fields[it].name.clone())).chain(own))
            {
                let freedom = self.add(leeway, token.offset..token.offset + token.len, around);
                let added = &mut self.freedoms[freedom];
                added.attribute = (!part.name.is_empty()).then(|| part.name.clone());
                added.written = part.written.trim().to_owned();
                self.tokens.entry(token.offset).or_default().push((freedom, Some(index)));
            }
        }
    }

    /// Adds what the `page` with this `index` uses, and gives the place of its script's JSON.
    fn follow(&mut self, index: usize, page: &[u8]) -> Option<Range<usize>> {
        let (shape, outline) = (self.shape, self.outline);
        let reading = outline.reading(shape, page).ok()?;
        let taken = outline.matched(shape, page, &reading).map(|it| it.taken_rows()).unwrap_or_default();
        let (root, graph) = (outline.cut(page).ok()?, Graph::of(shape, outline, Taking::None));
        let items = Items::of(shape, page, &root);
        let path = search::cheapest(outline, &graph, &items, |_| Vec::new(), |miss| miss.item).ok()?;
        let (mut rows, mut end): (Vec<OpenRow>, _) = (Vec::new(), 0);
        for (point, Move::<Infallible>::Way(way)) in path {
            let start = items.all.get(items.next(point.item)).map_or(page.len(), |it| it.span.start);
            let place = graph.positions[point.position].place;
            if let Some((freedom, used)) =
                rows.pop_if(|row| Some(row.between) == place).and_then(|it| it.used)
            {
                self.freedoms[freedom].uses[used].span.end = end;
            }
            let used = |rows: &[OpenRow], span: Range<usize>| Use {
                page: index,
                holes: span.clone(),
                span,
                value: String::new(),
                rows: rows.iter().map(|it| it.start).collect(),
                counts: rows.iter().all(|it| !it.is_named || taken.contains(&it.start)),
            };
            for event in place.and_then(|it| self.events.get(&it)).into_iter().flatten() {
                let here = used(&rows, start..start);
                match *event {
                    Event::Branch { freedom, branch } => {
                        self.freedoms[freedom].uses.push(Use { value: branch.to_string(), ..here });
                    }
                    Event::List(ref kinds) => {
                        kinds.iter().for_each(|&it| self.freedoms[it].uses.push(here.clone()))
                    }
                    Event::Row { freedom, between, is_named } => {
                        let used = freedom.map(|freedom| {
                            let uses = &mut self.freedoms[freedom].uses;
                            uses.pop_if(|it| it.span.is_empty());
                            uses.push(here);
                            (freedom, uses.len() - 1)
                        });
                        rows.push(OpenRow { start, between, is_named, used });
                    }
                }
            }
            let Some(token) = way.token else { continue };
            let (span, _) = items.span_for(token, point.item)?;
            end = span.end;
            let filled = items.fill(token, span.clone(), way.stance.mode == Mode::Untaken)?;
            for &(freedom, part) in self.tokens.get(&token.offset).into_iter().flatten() {
                let mut here = Use { value: token.offset.to_string(), ..used(&rows, span.clone()) };
                if let Some(part) = part {
                    let count =
                        |parts: Range<usize>| token.parts[parts].iter().flat_map(|it| it.roles()).count();
                    let own = filled.iter().skip(usize::from(token.reads == Reads::Text) + count(0..part));
                    let is_field = matches!(self.freedoms[freedom].leeway, Leeway::Field(_));
                    let own = own.take(count(part..part + 1));
                    let own = Vec::from_iter(
                        own.filter(|it| it.0.role != Role::Blank && it.0.role.is_field() == is_field),
                    );
                    here.holes = own.first()?.1.start..own.last()?.1.end;
                    here.value = String::from_utf8_lossy(&page[here.holes.clone()]).into_owned();
                }
                self.freedoms[freedom].uses.push(here);
            }
        }
        reading.json
    }
}
