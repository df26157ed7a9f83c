//! Finding a value in markup, the row around it, and the rows like that in every customer's page.

use std::ops::Range;

use blindnotary_shape::markup::{Dialect, HEADINGS, INLINE};

use super::tree::Tree;
use crate::{
    Beside, Error, Kind, Pointer, Result,
    interview::{Interview, shortened},
    pointer::Occurrence,
    wording::likeness,
};

/// The most tags of a row.
const MAX_TAGS: usize = 128;
/// The most tags of a row that is taken without a question.
const MAX_UNASKED: usize = 8;
/// How many rows the author may choose from.
const MAX_CHOICES: usize = 9;
/// How many of the elements before a value's may start its row.
const MAX_LABELS: usize = 3;

/// Where a value stands.
#[derive(Clone)]
pub struct Spot {
    pub token: usize,
    pub part: Part,
}

#[derive(Clone)]
pub enum Part {
    /// Within the attribute of this name, or else the text after the tag.
    Text(Option<String>, Range<usize>),
    /// At this path in the script's JSON.
    Json(Vec<usize>),
}

/// A row of some customer's page.
#[derive(Clone, Copy)]
pub struct Row<'t> {
    pub customer: usize,
    pub tree: &'t Tree,
    pub start: usize,
}

/// The rows that have the same tags as one of the first customer's.
pub struct Alike<'t> {
    /// That row, and the one most like it from each other customer who has any.
    pub twins: Vec<Row<'t>>,
    /// Those that lie in the same kinds of element as their customer's twin.
    pub peers: Vec<Row<'t>>,
    pub all: Vec<Row<'t>>,
}

/// Each place that has the pointer's text. Attributes and scripts count only if no text has it, or if it is a
/// word, which a customer's memo may spell.
pub fn search(tree: &Tree, pointer: &Pointer) -> Vec<Occurrence<Spot>> {
    let describe = |token: usize, attribute: Option<&String>, text: &str, range: Range<usize>| {
        let at = Spot { token, part: Part::Text(attribute.cloned(), range) };
        let element = at.element(tree)?;
        let mut path = Vec::from_iter(tree.lineage(element));
        path.reverse();
        let names =
            Vec::from_iter(path[path.len().saturating_sub(3)..].iter().map(|&it| &*tree.tag(it).name));
        let classes = tree.attribute(element, "class").unwrap_or_default();
        let classes = String::from_iter(classes.split_whitespace().flat_map(|class| [".", class]));
        let column = format!(
            "{}{classes} {}",
            names.join(" > "),
            attribute.cloned().unwrap_or_else(|| position(tree, element))
        );
        let spans = tree.lineage(element).map(|it| tree.span(it)).take_while(|it| it.len() <= MAX_TAGS);
        let context = spans.map(|it| tree.read(&it)).find(|it| it.len() > pointer.text.len() + 2);
        Some(Occurrence { path, column, context: shortened(context.as_deref().unwrap_or(text)), at })
    };
    let find = |token: usize, attribute: Option<&String>, text: String| {
        let ranges = pointer.find_in(&text).into_iter();
        Vec::from_iter(ranges.filter_map(|range| describe(token, attribute, &text, range)))
    };
    let tokens = 0..tree.tokens.len();
    let mut found = Vec::from_iter(tokens.clone().flat_map(|token| find(token, None, tree.text(token))));
    if found.is_empty() || pointer.kind == Kind::Word {
        for token in tokens {
            let attributes = tree.tag(token).attributes.iter().filter(|it| it.0 != "class");
            found.extend(attributes.flat_map(|(name, value)| find(token, Some(name), value.decoded())));
        }
        for &(token, ref script) in &tree.scripts {
            found.extend(script.root.search(pointer).into_iter().map(|it| Occurrence {
                path: [&[token], &it.path[..]].concat(),
                column: format!("script {}", it.column),
                context: it.context,
                at: Spot { token, part: Part::Json(it.path) },
            }));
        }
    }
    found
}

/// An element's place among its siblings, after those of its cell and of what only wraps it, as in `4.1`.
fn position(tree: &Tree, element: usize) -> String {
    let text = tree.read(&tree.span(element));
    let wraps =
        |&it: &usize| it == element || tree.span(it).len() <= MAX_TAGS && tree.read(&tree.span(it)) == text;
    let number = |it: usize| std::iter::successors(Some(it), |&it| tree.previous(it)).take(MAX_TAGS).count();
    let cell =
        tree.lineage(element).position(|it| tree.tag(it).name == "td" && tree.span(it).len() <= MAX_TAGS);
    let depth = tree.lineage(element).take_while(wraps).count().max(cell.map_or(0, |it| it + 1));
    let mut numbers = Vec::from_iter(tree.lineage(element).take(depth).map(|it| number(it).to_string()));
    numbers.reverse();
    numbers.join(".")
}

impl Spot {
    fn element(&self, tree: &Tree) -> Option<usize> {
        if matches!(self.part, Part::Text(None, _)) { tree.holder(self.token) } else { Some(self.token) }
    }
}

/// The tokens of the row around `spot`, unless the author must still choose them.
pub fn around(
    interview: &mut Interview,
    tree: &Tree,
    pointer: &Pointer,
    spot: &Spot,
) -> Result<Option<Range<usize>>> {
    let element = spot.element(tree).expect("it was found in an element");
    let mut rows = Vec::new();
    for outer in tree.lineage(element) {
        let span = tree.span(outer);
        if tree.tag(outer).name == "tr" && span.len() <= MAX_TAGS {
            // A shape's row ends with its end tag, or at a tag that follows it.
            if span.end == tree.tokens.len() && tree.texts_of(&span) == span {
                return Err(Error(format!("the element around {} has no end", pointer.name)));
            }
            return Ok(Some(span));
        }
        rows.push(span.clone());
        // Labels often come just before their value, with nothing around them all.
        let earlier = std::iter::successors(tree.previous(outer), |&it| tree.previous(it));
        let labelled = earlier.take(MAX_LABELS).map(|label| label..span.end);
        let parent = tree.lineage(outer).nth(1).map(|it| tree.span(it)).filter(|it| it.len() <= MAX_TAGS);
        rows.extend(
            labelled.filter(|it| parent.as_ref().is_none_or(|parent| tree.read(parent) != tree.read(it))),
        );
    }
    if pointer.kind == Kind::Amount && tree.dialect == Dialect::Html {
        rows.iter_mut().for_each(|row| take_in_blanks(tree, row));
    }
    rows.retain(|row| row.len() <= MAX_TAGS && row.contains(&spot.token));
    if rows.is_empty() {
        return Err(Error(format!(
            "the element around {} has no end, or more than {MAX_TAGS} tags",
            pointer.name
        )));
    }
    rows.retain(|row| is_marked(tree, row, pointer));
    rows.dedup_by_key(|row| tree.read(row));
    rows.truncate(MAX_CHOICES);
    let name = format!("{}.row", pointer.name);
    let needs_label = !matches!(pointer.kind, Kind::Name | Kind::Id | Kind::Text);
    if !needs_label && interview.setting(&name).is_none() {
        let marked = rows.first().filter(|row| row.len() <= MAX_UNASKED).cloned();
        match (marked, sole_place(tree, &tree.span(element))) {
            (Some(row), _) if stands_apart(tree, &row) => return Ok(Some(row)),
            (None, Some(place)) => {
                return placed_or_labelled(interview, tree, pointer, element, place).map(Some);
            }
            _ => {}
        }
    }
    if rows.is_empty() {
        return Ok(Some(tree.span(element)));
    }
    let text = format!("Which is the smallest part of the page that says all that {} means?", pointer.name);
    let chosen =
        interview.choose(name, text, rows.iter().map(|row| shortened(&tree.read_all(row))).collect())?;
    Ok(chosen.map(|index| rows[index].clone()))
}

/// Extends a row over the blank inline elements after it, in which another customer's may have a sign.
fn take_in_blanks(tree: &Tree, row: &mut Range<usize>) {
    while tree.tokens.get(row.end).is_some_and(|it| !it.tag.is_end && INLINE.contains(&&*it.tag.name))
        && tree.lineage(row.end).nth(1) == tree.lineage(row.start).nth(1)
        && tree.span(row.end).len() == 2
        && tree.text(row.end).trim().is_empty()
    {
        row.end += 2;
    }
}

/// Whether no words run on beside a row. Those may change what it means, as in `paying to <a><b id=name>`.
fn stands_apart(tree: &Tree, row: &Range<usize>) -> bool {
    let is_inline = |token: &usize| INLINE.contains(&&*tree.tag(*token).name);
    let before = (0..=row.start).rev().take_while(is_inline).count().max(1);
    let after = (row.end - 1..tree.tokens.len()).take_while(is_inline).count().max(1);
    let mut beside = (row.start.saturating_sub(before)..row.start).chain((row.end - 1..).take(after));
    beside.all(|token| tree.text(token).trim().is_empty())
}

/// The row of an `element` that has no mark of its own, and is the only such in `place`. If it follows a label at the
/// start of a `div`, the author chooses which of the two finds it.
fn placed_or_labelled(
    interview: &mut Interview,
    tree: &Tree,
    pointer: &Pointer,
    element: usize,
    place: usize,
) -> Result<Range<usize>> {
    let alone = tree.span(element);
    let labelled = element - 1..alone.end;
    let label = tree.text(labelled.start);
    let alike = Alike::with_tags(std::slice::from_ref(tree), &labelled);
    let has_label = tree.lineage(element).nth(1) == Some(labelled.start)
        && tree.tag(labelled.start).name == "div"
        && label.contains(char::is_alphabetic)
        && alike.iter().filter(|row| tree.text(row.start) == label).count() == 1;
    if !has_label {
        return Ok(alone);
    }
    let held = tree.start_tag(place);
    let other_rows = vec![format!("(if this is free, {label:?} is held instead)")];
    let beside =
        Beside { name: format!("{}.inside", pointer.name), values: vec![held.clone()], other_rows, held };
    Ok(if interview.holds(beside)? { alone } else { labelled })
}

/// The nearest element around `row` that has a name, if it holds no other row with those tags.
pub fn sole_place(tree: &Tree, row: &Range<usize>) -> Option<usize> {
    let place = tree.lineage(row.start).skip(1).find(|&it| tree.start_tag(it).is_some())?;
    let alike = Alike::with_tags(std::slice::from_ref(tree), row);
    (alike.iter().filter(|it| tree.span(place).contains(&it.start)).count() == 1).then_some(place)
}

/// Whether a row has anything that could tell it from others: a label, a heading's tag, a class, an id, or a name of XML.
pub fn is_marked(tree: &Tree, row: &Range<usize>, pointer: &Pointer) -> bool {
    let has_mark = |token: usize| ["class", "id"].iter().any(|name| tree.attribute(token, name).is_some());
    let text = tree.read(row);
    let is_labelled = pointer.find_in(&text).first().is_none_or(|found| found.len() < text.len());
    let has_label_before = tree.previous(row.start).is_some() && tree.span(row.start) == *row;
    let is_alone = || {
        let classes = |start: usize| ["class", "id"].map(|name| tree.attribute(start, name));
        let alike = Alike::with_tags(std::slice::from_ref(tree), row);
        alike.iter().filter(|it| classes(it.start) == classes(row.start)).count() == 1
    };
    let is_only_heading = HEADINGS.contains(&&*tree.tag(row.start).name) && is_alone();
    is_labelled
        || is_only_heading
        || (tree.dialect == Dialect::Xml || row.clone().any(has_mark)) && (!has_label_before || is_alone())
}

impl<'t> Alike<'t> {
    /// Of `all` rows with the tags of `span`, each twin is one of its customer's with the highest `rank`.
    pub fn new(
        trees: &'t [Tree],
        span: &Range<usize>,
        all: Vec<Row<'t>>,
        rank: impl Fn(&Row) -> usize,
    ) -> Self {
        let own = Row { customer: 0, tree: &trees[0], start: span.start };
        let twin = |customer: usize| {
            let rows = all.iter().rev().filter(|it| it.customer == customer);
            rows.max_by_key(|row| (rank(row), own.nearness(row, span))).copied()
        };
        let twins = Vec::from_iter([own].into_iter().chain((1..trees.len()).filter_map(twin)));
        let is_peer =
            |row: &&Row| twins.iter().any(|it| it.customer == row.customer && it.around().eq(row.around()));
        let peers = all.iter().filter(is_peer).copied().collect();
        Self { twins, peers, all }
    }

    pub fn with_tags(trees: &'t [Tree], span: &Range<usize>) -> Vec<Row<'t>> {
        let own = &trees[0].tokens[span.clone()];
        let mut rows = Vec::new();
        for (customer, tree) in trees.iter().enumerate() {
            for (start, tokens) in tree.tokens.windows(own.len()).enumerate() {
                let mut tags = tokens.iter().zip(own).map(|(one, other)| (&one.tag, &other.tag));
                if tags.all(|(one, other)| one.name == other.name && one.is_end == other.is_end) {
                    rows.push(Row { customer, tree, start });
                }
            }
        }
        rows
    }
}

impl<'t> Row<'t> {
    /// The names of the row's first element, and of those around it.
    fn around(&self) -> impl Iterator<Item = &'t str> + use<'t> {
        let tree = self.tree;
        tree.lineage(self.start).map(move |it| &*tree.tag(it).name)
    }

    /// The classes of its tag at `offset`, in the page's order.
    pub fn classes(&self, offset: usize) -> Vec<String> {
        self.tree.classes(self.start + offset)
    }

    /// The text of the last heading, if that ends before the row.
    pub fn heading(&self) -> Option<String> {
        let span = self.tree.span(self.tree.heading(self.start)?);
        (span.end <= self.start).then(|| self.tree.read(&span))
    }

    /// How many words and attributes this row, which has the tokens in `span`, and its surroundings share with `other`.
    fn nearness(&self, other: &Self, span: &Range<usize>) -> usize {
        let attributes = |(own, theirs): (usize, usize)| {
            let attributes = self.tree.tag(own).attributes.iter();
            attributes
                .filter(|(name, value)| other.tree.attribute(theirs, name) == Some(value.decoded()))
                .count()
        };
        let words = |(own, theirs): (usize, usize)| likeness(&self.tree.text(own), &other.tree.text(theirs));
        let tags = span
            .clone()
            .zip(other.start..)
            .chain(self.tree.lineage(self.start).zip(other.tree.lineage(other.start)).skip(1));
        let heading = likeness(&self.heading().unwrap_or_default(), &other.heading().unwrap_or_default());
        let words: usize = self.tree.texts_of(span).zip(other.start..).map(words).sum();
        8 * words + 4 * heading + tags.map(attributes).sum::<usize>()
    }
}

/// How many customers these rows are from.
pub fn customers<'r, 't: 'r>(rows: impl IntoIterator<Item = &'r Row<'t>>) -> usize {
    std::collections::BTreeSet::from_iter(rows.into_iter().map(|row| row.customer)).len()
}
