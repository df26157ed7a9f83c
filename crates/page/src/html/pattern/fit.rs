//! Whether a page fits a pattern. Constants must be disclosed, so hiding can only keep a page from fitting.

use std::{collections::HashSet, ops::Range};

use blindnotary_zk::relation::{ByteSet, Shape};
use ego_tree::NodeId;
use encoding_rs::UTF_8;

use super::{Child, Element, Matched, Part, Patterns, Subject, word};
use crate::{
    error::{Kind, Result},
    html::{Document, tree::Content},
    tape::Tape,
    text::{Character, Entities, Text},
};

/// What `{digits}` stands for.
const DIGITS: &[u8] = b"0123456789.,";
/// What one comparison costs, in bytes searched.
const EFFORT: usize = 256;
/// The most attempts inside each other, each of which takes room on the stack.
const MAX_ATTEMPTS: usize = 256;

/// `None` if no pattern fits, and else the places of the digits that the fitting one discloses.
pub(crate) type Fitted = Option<Vec<usize>>;

/// A child of an element of the page.
pub(super) enum Item {
    Element(NodeId),
    /// All the text between two tags. Comments and scripts may split it.
    Text(Vec<Text>),
}

/// What a comparison that has succeeded so far relies on.
enum Need {
    Shown(Range<usize>),
    Shaped(Range<usize>, Shape),
    /// This text was compared with constants, which the borrower is told.
    Tested(Range<usize>),
    /// A mark and a constant share a word.
    SplitWord,
    /// The list has this many rows.
    Count(usize),
    Row,
    /// This row fits a pattern with `{item}`.
    Item(NodeId),
}

/// An element, and where its attribute starts if it is one that is meant.
type Place = (NodeId, Option<usize>);

fn places(matches: &[Matched]) -> HashSet<Place> {
    matches.iter().map(|(element, value)| (*element, value.map(|it| it.start))).collect()
}

struct Fit<'f, 'a> {
    page: &'f Document,
    tape: &'f mut Tape<'a>,
    matches: HashSet<Place>,
    /// Where the field's JSON is. `{value}` fits each of these, and is all that fits one with a match.
    sources: HashSet<Place>,
    /// The matches' elements and their ancestors.
    holders: HashSet<NodeId>,
    rows: &'f [Element],
    /// Whether each match must be in a row whose pattern has `{item}`.
    takes_only_items: bool,
    needs: Vec<Need>,
    /// How many attempts are under way, one inside the other.
    depth: usize,
    /// Whether a prover looks only at what it has disclosed, as its verifier will.
    as_verifier: bool,
}

impl Document {
    /// Whether one of `patterns` fits an element around `found`.
    pub fn has_surroundings(
        &self,
        tape: &mut Tape,
        found: Matched,
        (patterns, rows): (&Patterns, &Patterns),
    ) -> Result<Fitted> {
        Fit { rows: &rows.0, ..Fit::new(self, tape, &[found]) }.any(patterns, &self.lineage(found.0))
    }

    /// Whether one of `patterns` fits an element around all matches, or if there are none, around or in all
    /// containers. That element must hold every recorded script.
    pub fn has_list(
        &self,
        tape: &mut Tape,
        Subject { matches, sources, containers }: &Subject,
        (patterns, rows): (&Patterns, &Patterns),
    ) -> Result<Fitted> {
        let elements = Vec::from_iter(matches.iter().map(|found| found.0));
        let mut roots = self.common_lineage(if matches.is_empty() { containers } else { &elements });
        if let ([], [container]) = (&matches[..], &containers[..]) {
            roots.extend(self.tree().node(*container).descendants().skip(1).map(|node| node.id()));
        }
        if let Some(around) = self.around_recorded().map(|id| self.lineage(id)) {
            roots.retain(|root| around.contains(root));
        }
        let (takes_only_items, sources) = (rows.has_item(), places(sources));
        Fit { rows: &rows.0, takes_only_items, sources, ..Fit::new(self, tape, matches) }
            .any(patterns, &roots)
    }

    /// The elements that each are or hold all of `elements`, innermost first. Those are in the page's order.
    pub(super) fn common_lineage(&self, elements: &[NodeId]) -> Vec<NodeId> {
        let Some((&first, &last)) = elements.first().zip(elements.last()) else { return Vec::new() };
        let around_last = self.lineage(last);
        self.lineage(first).into_iter().skip_while(|id| !around_last.contains(id)).collect()
    }

    /// Each attribute's name, in lower case, and its value.
    pub(super) fn attributes(&self, tape: &Tape, element: NodeId) -> Vec<(String, Text)> {
        let tree = self.tree();
        let mut seen = HashSet::new();
        let all = tree.tags_of(element).flat_map(|tag| &tag.attributes).map(|attribute| {
            let name = String::from_utf8_lossy(&tape.bytes()[attribute.name.clone()]).to_ascii_lowercase();
            (name, self.text(attribute.value.clone(), Some(Entities::Attribute)))
        });
        all.filter(|(name, _)| seen.insert(name.clone())).collect()
    }

    /// The children of `element`, without the scripts that proxies and analytics add, unless one is recorded or
    /// `is_match`.
    pub(super) fn items(&self, element: NodeId, is_match: impl Fn(&NodeId) -> bool) -> Vec<Item> {
        let mut items = Vec::new();
        let is_kept = |id: NodeId| is_match(&id) || self.recorded.contains(&id);
        for child in self
            .tree()
            .node(element)
            .children()
            .filter(|child| !child.value().is("script") || is_kept(child.id()))
        {
            match (child.value(), items.last_mut()) {
                (Content::Text(range, entities), Some(Item::Text(texts))) => {
                    texts.push(self.text(range.clone(), *entities))
                }
                (Content::Text(range, entities), _) => {
                    items.push(Item::Text(vec![self.text(range.clone(), *entities)]))
                }
                _ => items.push(Item::Element(child.id())),
            }
        }
        items
    }
}

impl<'f, 'a> Fit<'f, 'a> {
    fn new(page: &'f Document, tape: &'f mut Tape<'a>, matches: &[Matched]) -> Self {
        let elements = Vec::from_iter(matches.iter().map(|found| found.0));
        let mut holders = page.holders_of(&elements);
        holders.extend(elements);
        Self {
            page,
            tape,
            matches: places(matches),
            sources: HashSet::new(),
            holders,
            rows: &[],
            takes_only_items: false,
            needs: Vec::new(),
            depth: 0,
            as_verifier: false,
        }
    }

    /// Whether one of `patterns` fits one of `roots`. Only that comparison discloses anything.
    fn any(mut self, patterns: &Patterns, roots: &[NodeId]) -> Result<Fitted> {
        if !self.find(patterns, roots)? {
            return Ok(None);
        }
        let digits = self.settle()?;
        // A verifier takes the first pattern that hidden bytes may fit, and would ask for a false proof if that is
        // another. To disclose a byte that tells them apart would let a template read a text letter by letter.
        self.as_verifier = true;
        if self.tape.is_planning() && self.find(patterns, roots)? {
            let bytes = self.tape.bytes();
            let is_false = |need: &Need| matches!(need, Need::Shaped(range, shape) if !shape.admits(&bytes[range.clone()]));
            let problem = "two patterns differ only in what stays hidden, so a verifier would take text for {digits}, \
                           {word} or {token}. The template must have {text} there in both";
            Kind::Selector.unless(!self.needs.iter().any(is_false), problem)?;
        }
        Ok(Some(digits))
    }

    fn find(&mut self, patterns: &Patterns, roots: &[NodeId]) -> Result<bool> {
        for (pattern, &root) in patterns.0.iter().flat_map(|it| roots.iter().map(move |root| (it, root))) {
            self.needs.clear();
            if self.element(pattern, root, false)? && self.has_right_counts() && self.has_only_items() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_right_counts(&self) -> bool {
        let rows = self.needs.iter().filter(|need| matches!(need, Need::Row)).count();
        !self.needs.iter().any(|need| matches!(need, Need::Count(count) if *count != rows))
    }

    fn has_only_items(&self) -> bool {
        let items =
            self.needs.iter().filter_map(|it| if let Need::Item(row) = it { Some(*row) } else { None });
        let items = HashSet::<_>::from_iter(items);
        let is_in_item = |(id, _): &(NodeId, _)| self.page.lineage(*id).iter().any(|row| items.contains(row));
        !self.takes_only_items || self.matches.iter().all(is_in_item)
    }

    /// Discloses and requires what the comparison needs, and gives the places of the digits that it discloses.
    fn settle(&mut self) -> Result<Vec<usize>> {
        let mut digits = Vec::new();
        for need in std::mem::take(&mut self.needs) {
            match need {
                Need::Shown(range) => {
                    let is_digit = matches!(self.tape.show(range.clone())?, [b'0'..=b'9']);
                    digits.extend(is_digit.then_some(range.start));
                }
                Need::Shaped(range, shape) => self.tape.require(vec![range], shape)?,
                Need::Tested(range) => self.tape.note_fitted(range),
                // This protects the borrower, so only a prover checks it.
                Need::SplitWord => Kind::Disclosure.unless(
                    !self.tape.is_planning(),
                    "a pattern would show a part of a word or a number, and so could read a login or an amount piece \
                     by piece. A constant beside a mark must end where a word does",
                )?,
                Need::Count(_) | Need::Row | Need::Item(_) => {}
            }
        }
        Ok(digits)
    }

    /// Forgets what `compare` needed, unless it succeeds.
    fn attempt(&mut self, compare: impl FnOnce(&mut Self) -> Result<bool>) -> Result<bool> {
        self.tape.spend(EFFORT)?;
        let len = self.needs.len();
        self.depth += 1;
        let problem =
            format_args!("the patterns need more than {MAX_ATTEMPTS} marks at once to fit this page");
        Kind::TooLarge.unless(self.depth <= MAX_ATTEMPTS, problem)?;
        let fits = compare(self)?;
        self.depth -= 1;
        self.needs.truncate(if fits { usize::MAX } else { len });
        Ok(fits)
    }

    fn element(&mut self, pattern: &Element, id: NodeId, in_match: bool) -> Result<bool> {
        self.tape.spend(EFFORT)?;
        if self.page.name_of(id) != pattern.name {
            return Ok(false);
        }
        let attributes = self.page.attributes(self.tape, id);
        let items = self.page.items(id, |id| self.holders.contains(id));
        self.tape.spend(EFFORT * (attributes.len() + items.len()))?;
        if attributes.len() != pattern.attributes.len() {
            return Ok(false);
        }
        self.tape.spend(4 * attributes.len() * attributes.len())?;
        for (name, value) in attributes {
            let place = (id, Some(value.start));
            match pattern.attributes.iter().find(|(other, _)| *other == name) {
                Some((_, parts)) if self.needs_value(place) && !parts.contains(&Part::Value) => {
                    return Ok(false);
                }
                Some((_, parts)) if self.text(parts, &[value], self.takes_value(place))? => {}
                _ => return Ok(false),
            }
        }
        let has_value = matches!(&pattern.children[..], [Child::Text(parts)] if parts.contains(&Part::Value));
        if self.needs_value((id, None)) && !has_value {
            return Ok(false);
        }
        self.children(&pattern.children, &items, in_match || self.takes_value((id, None)))
    }

    fn takes_value(&self, place: Place) -> bool {
        self.matches.contains(&place) || self.sources.contains(&place)
    }

    /// Otherwise a borrower could pick the JSON of a row that the author only lets stand in the page, such as a loan's.
    fn needs_value(&self, place: Place) -> bool {
        self.matches.contains(&place) && self.sources.contains(&place)
    }

    fn children(&mut self, mut patterns: &[Child], mut items: &[Item], in_match: bool) -> Result<bool> {
        loop {
            let (pattern, rest) = patterns.split_first().map_or((None, patterns), |it| (Some(it.0), it.1));
            let (texts, after_text) = match items {
                [Item::Text(texts), others @ ..] => (&texts[..], others),
                _ => (&[][..], items),
            };
            items = match (pattern, after_text) {
                (Some(run @ (Child::Markup | Child::Rows)), _) => {
                    return self.run(run, rest, items, in_match);
                }
                (Some(Child::Text(parts)), _) if self.text(parts, texts, in_match)? => after_text,
                (Some(Child::Element(pattern)), [Item::Element(id), others @ ..])
                    if self.text(&[], texts, false)? && self.element(pattern, *id, in_match)? =>
                {
                    others
                }
                (Some(Child::Element(pattern)), []) if pattern.is_implied_by_rows() => items,
                (None, []) => return self.text(&[], texts, false),
                _ => return Ok(false),
            };
            patterns = rest;
        }
    }

    /// Lets `run` take as few of `items` as leave the others to `rest`.
    fn run(&mut self, run: &Child, rest: &[Child], mut items: &[Item], in_match: bool) -> Result<bool> {
        while !self.attempt(|fit| fit.children(rest, items, in_match))? {
            match (run, items.split_off_first()) {
                (Child::Markup, Some(Item::Text(_))) => {}
                (Child::Markup, Some(Item::Element(id)))
                    if !self.holders.contains(id) && !self.page.recorded.contains(id) => {}
                (Child::Rows, Some(item)) if self.row(item)? => {}
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Whether `item` is blank, or fits one of the patterns of rows.
    fn row(&mut self, item: &Item) -> Result<bool> {
        let id = match *item {
            Item::Text(ref texts) => return self.text(&[], texts, false),
            Item::Element(id) => id,
        };
        for pattern in self.rows {
            if self.attempt(|fit| fit.element(pattern, id, false))? {
                self.needs.extend((!pattern.is_group()).then_some(Need::Row));
                self.needs.extend(pattern.is_item.then_some(Need::Item(id)));
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `texts`, joined and without the white space around them, are `parts`.
    fn text(&mut self, parts: &[Part], texts: &[Text], in_match: bool) -> Result<bool> {
        if parts.contains(&Part::Value) && !in_match {
            return Ok(false);
        }
        if matches!(parts, [Part::Text | Part::Value]) {
            return Ok(true);
        }
        self.tape.spend(EFFORT + texts.iter().map(|text| 32 * text.range().len()).sum::<usize>())?;
        let mut characters = Vec::from_iter(texts.iter().flat_map(|text| text.characters(self.tape)));
        for character in characters.iter_mut().filter(|_| self.as_verifier) {
            character.known = character.known.filter(|_| self.tape.is_shown(character.place.clone()));
        }
        let start = characters.iter().take_while(|it| it.is_blank()).count();
        let end = characters.iter().rposition(|it| !it.is_blank()).map_or(start, |last| last + 1);
        let tested = texts.iter().map(|text| Need::Tested(text.range()));
        self.needs.extend(tested.filter(|_| !parts.is_empty()));
        self.show(&characters[..start]);
        self.show(&characters[end..]);
        self.parts(parts, &characters[start..end], None)
    }

    fn show(&mut self, characters: &[Character]) {
        self.needs.extend(characters.iter().map(|it| Need::Shown(it.place.clone())));
    }

    /// `last` is the character before `characters`.
    fn parts(
        &mut self,
        mut parts: &[Part],
        mut characters: &[Character],
        mut last: Option<char>,
    ) -> Result<bool> {
        while let Some(&part) = parts.split_off_first() {
            let run = |is_in: fn(&Character) -> bool| characters.iter().take_while(|it| is_in(it)).count();
            let len = match part {
                Part::Constant(wanted) => {
                    characters.first().is_some_and(|it| it.known == Some(wanted)).into()
                }
                Part::Blank => run(Character::is_blank),
                Part::Count => run(|it| it.known.is_some_and(|it| it.is_ascii_digit())),
                Part::Text | Part::Value | Part::Word | Part::Token | Part::Digits => {
                    return self.varying(part, parts, characters, last);
                }
            };
            self.tape.spend(16 * len)?;
            let (own, rest) = characters.split_at(len);
            let count = || String::from_iter(own.iter().filter_map(|it| it.known)).parse();
            self.needs.extend((part == Part::Count).then(|| Need::Count(count().unwrap_or(usize::MAX))));
            if own.is_empty() {
                return Ok(false);
            }
            self.show(own);
            (characters, last) = (rest, own[own.len() - 1].known);
        }
        Ok(characters.is_empty())
    }

    /// Lets `part` take as few of `characters` as leave the others to `rest`.
    fn varying(
        &mut self,
        part: Part,
        rest: &[Part],
        characters: &[Character],
        last: Option<char>,
    ) -> Result<bool> {
        let is_digits = part == Part::Digits;
        let shape = match part {
            Part::Digits => Some(Shape::within(ByteSet::of(DIGITS))),
            Part::Token => Some(word::token()),
            Part::Word => Some(word::shape(self.page.encoding.unwrap_or(UTF_8))),
            _ => None,
        };
        let may_take = |it: &&Character| {
            let is_hidden = it.known.is_none() && self.tape.is_hidden(it.place.clone());
            let bytes = || &self.tape.bytes()[it.place.clone()];
            match &shape {
                Some(_) if is_digits => is_hidden || DIGITS.contains(&bytes()[0]),
                Some(shape) => it.known.is_none() || shape.admits(bytes()),
                None => true,
            }
        };
        for len in usize::from(shape.is_some())..=characters.iter().take_while(may_take).count() {
            if self.attempt(|fit| fit.parts(rest, &characters[len..], None))? {
                let known = |at: usize| characters.get(at).and_then(|it| it.known);
                let is_in_word =
                    |it: char| if is_digits { it.is_ascii_digit() } else { it.is_ascii_alphanumeric() };
                let edges = [[last, known(0)], [len.checked_sub(1).map_or(last, known), known(len)]];
                let splits_word = edges.iter().any(|edge| edge.iter().all(|it| it.is_some_and(is_in_word)));
                self.needs.extend(splits_word.then_some(Need::SplitWord));
                let runs = characters[..len].chunk_by(|one, next| one.place.end == next.place.start);
                let runs = runs.map(|run| run[0].place.start..run[run.len() - 1].place.end);
                self.needs.extend(runs.filter_map(|run| Some(Need::Shaped(run, shape.clone()?))));
                return Ok(true);
            }
        }
        Ok(false)
    }
}
