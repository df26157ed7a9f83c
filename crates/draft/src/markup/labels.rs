//! Finding the elements before a row that name its section, such as a legend, a styled `div` or a sibling in XML.

use std::{iter::successors, ops::Range};

use blindnotary_shape::markup::{Dialect, HEADINGS};

use super::{
    attribute,
    place::fits,
    rows::{Alike, Row},
    tree::Tree,
    unit::escape,
};
use crate::wording::{holds_letter, loosened};

/// How many levels around a row are searched.
const MAX_LEVELS: usize = 5;
/// How many labels a row gets.
const MAX_LABELS: usize = 16;
/// The most tags of an element that has a label.
const MAX_TAGS: usize = 16;

/// An element of the first customer's page that may say what the rows after it are.
pub struct Label {
    pub element: usize,
    /// The nearest element around both it and the row.
    pub section: Option<usize>,
    /// The start tag that other sections' labels would share.
    pub kind: String,
    /// Whether it is only a table's last title, which a subheading would follow as another of its kind.
    pub is_title: bool,
    /// For each customer, the elements of that kind.
    alike: Vec<Vec<usize>>,
}

impl Label {
    /// The label in `element` for the row at `start`, if some kind tells it from the elements of all `rows`.
    pub fn new(trees: &[Tree], element: usize, start: usize, rows: &[Range<usize>]) -> Option<Self> {
        kinds(&trees[0], element)
            .into_iter()
            .find_map(|kind| Self::of_kind(trees, (element, kind), start, rows))
    }

    fn of_kind(
        trees: &[Tree],
        (element, kind): (usize, String),
        start: usize,
        rows: &[Range<usize>],
    ) -> Option<Self> {
        let tree = &trees[0];
        let name = &tree.tag(element).name;
        let section = tree.lineage(element).find(|&it| tree.span(it).contains(&start));
        let of = |tree: &Tree| {
            Vec::from_iter(
                (0..tree.tokens.len()).filter(|&it| tree.starts(it, name) && fits(tree, it, &kind)),
            )
        };
        let alike = Vec::from_iter(trees.iter().map(of));
        let is_rival =
            |it: &usize| (element + 1..=start).contains(it) || rows.iter().any(|row| row.contains(it));
        let has_end = tree.span(element).skip(1).find(|&it| tree.tag(it).name == *name)
            == Some(tree.span(element).end - 1);
        (has_end && !alike[0].iter().any(is_rival)).then_some(Self {
            element,
            section,
            kind,
            is_title: false,
            alike,
        })
    }

    /// The last element of this kind before `row`.
    pub fn before(&self, row: &Row) -> Option<usize> {
        let alike = &self.alike[row.customer];
        alike[..alike.partition_point(|&it| it < row.start)].last().copied()
    }

    /// The text of that element, unless its section has ended. `own` is the first customer's page.
    pub fn text(&self, own: &Tree, row: &Row) -> Option<String> {
        let element = self.before(row)?;
        let level = own.lineage(self.element).position(|it| Some(it) == self.section);
        let section = level.and_then(|level| row.tree.lineage(element).nth(level));
        let is_inside = section.is_none_or(|it| row.tree.span(it).contains(&row.start));
        is_inside.then(|| row.tree.read(&row.tree.span(element)))
    }

    /// Whether an element of this kind starts among so many tokens of `row`.
    pub fn is_in(&self, row: &Row, len: usize) -> bool {
        self.before(&Row { start: row.start + len, ..*row }) >= Some(row.start)
    }

    /// The elements of this kind in a customer's page.
    pub fn alike(&self, customer: usize) -> &[usize] {
        &self.alike[customer]
    }

    /// A shape's label of this kind, with that `text`.
    pub fn written(&self, own: &Tree, text: &str) -> String {
        format!("{}{text}</{}>", self.kind, own.tag(self.element).name)
    }
}

/// The start tags that could name an element's kind. A short class is likelier than a long one to be every label's.
fn kinds(tree: &Tree, element: usize) -> Vec<String> {
    let mut classes = if tree.dialect == Dialect::Html { tree.classes(element) } else { Vec::new() };
    classes.sort_by_key(|class| (class.contains(|c: char| c.is_ascii_digit()), class.len()));
    let of_cell = ["colspan", "scope"]
        .into_iter()
        .filter_map(|key| Some(attribute(key, &tree.attribute(element, key)?)));
    let marks = classes.iter().map(|class| attribute("class", class)).chain([String::new()]).chain(of_cell);
    marks.map(|mark| format!("<{}{mark}>", tree.tag(element).name)).collect()
}

/// A start tag that every sample has just once, of an element around `field` that doesn't have the `amount` too.
pub fn sole(trees: &[Tree], field: usize, amount: usize) -> Option<String> {
    let own = &trees[0];
    own.lineage(field).take_while(|&it| !own.span(it).contains(&amount)).find_map(|element| {
        let name = &own.tag(element).name;
        let count = |tree: &Tree, kind: &str| {
            (0..tree.tokens.len()).filter(|&it| tree.starts(it, name) && fits(tree, it, kind)).count()
        };
        kinds(own, element).into_iter().find(|kind| trees.iter().all(|tree| count(tree, kind) == 1))
    })
}

/// Whether the last heading before a row says what it is. Otherwise that is a part of the row before.
fn may_have_heading(tree: &Tree, row: &Range<usize>) -> bool {
    !row.clone().any(|token| is_heading(tree, token))
}

fn is_heading(tree: &Tree, token: usize) -> bool {
    HEADINGS.contains(&&*tree.tag(token).name)
}

/// Whether an element is one with which HTML itself labels its parent.
pub fn is_legend(tree: &Tree, element: usize) -> bool {
    tree.dialect == Dialect::Html && matches!(&*tree.tag(element).name, "legend" | "summary" | "figcaption")
}

/// The labels of one of the units' `rows`: its legends, and the last and first texts of the nearest level that has any.
/// In XML each earlier text is one.
pub fn find(trees: &[Tree], row: &Range<usize>, rows: &[Range<usize>]) -> Vec<Label> {
    let tree = &trees[0];
    let has_digit =
        |start: usize| tree.read_all(&(start..start + row.len())).contains(|c: char| c.is_ascii_digit());
    let mut alike = Vec::from_iter(Alike::with_tags(&trees[..1], row).iter().map(|it| it.start));
    // A subheading may have a row's tags.
    alike.retain(|&start| has_digit(start) || !has_digit(row.start));
    let titles = tree.title_row(row.start).map(|it| it.1);
    let heading = tree.heading(row.start).filter(|_| may_have_heading(tree, row));
    let mut labels: Vec<Label> = Vec::new();
    let mut is_named = false;
    for (level, element) in tree.lineage(row.start).enumerate() {
        let parent = tree.lineage(element).nth(1);
        let may_label = |&sibling: &usize| {
            let span = tree.span(sibling);
            let has_row =
                alike.get(alike.partition_point(|&it| it < span.start)).is_some_and(|it| span.contains(it));
            let is_held_otherwise = [titles, heading].iter().flatten().any(|it| span.contains(it));
            let is_frame = matches!(&*tree.tag(sibling).name, "caption" | "head" | "nav");
            let is_near =
                !is_named && level < MAX_LEVELS && heading < Some(sibling) && span.len() <= MAX_TAGS;
            !has_row && !is_held_otherwise && !is_frame && (is_near || is_legend(tree, sibling))
        };
        let siblings = successors(tree.previous(element), |&it| tree.previous(it)).filter(may_label);
        let worded = Vec::from_iter(siblings.filter_map(|it| Some((it, first_words(tree, it, element)?))));
        let first = worded.last().filter(|it| it.0 == parent.map_or(0, |it| it + 1) || is_legend(tree, it.0));
        let others = worded.iter().filter(|_| tree.dialect == Dialect::Xml);
        for &(sibling, holder) in worded.first().into_iter().chain(first).chain(others) {
            let around = tree.lineage(holder).take_while(|&it| it >= sibling);
            let mut around = around.filter(|&it| it == sibling || !is_legend(tree, sibling));
            let label = around.find_map(|it| Label::new(trees, it, row.start, rows));
            labels.extend(label.filter(|new| labels.iter().all(|it| it.kind != new.kind)));
        }
        is_named |= !labels.is_empty() && tree.dialect == Dialect::Html;
    }
    for outer in tree.headings_over(row.start).into_iter().filter(|&it| Some(it) != heading) {
        let label = Label::new(trees, outer, row.start, rows);
        labels.extend(label.filter(|new| labels.iter().all(|it| it.kind != new.kind)));
    }
    let last_title = titles.and_then(|it| tree.span(it).rfind(|&cell| tree.starts(cell, "th")));
    let last_title = last_title.filter(|&title| labels.iter().all(|it| it.element < title));
    let title = last_title.and_then(|it| Label::of_kind(trees, (it, "<th>".to_owned()), row.start, rows));
    labels.extend(title.map(|it| Label { section: None, is_title: true, ..it }));
    labels.truncate(MAX_LABELS);
    labels
}

/// The element that has the first words in a `sibling` of `element`, unless that is another row or section like it.
fn first_words(tree: &Tree, sibling: usize, element: usize) -> Option<usize> {
    let texts = Vec::from_iter(tree.texts_of(&tree.span(sibling)).filter(|&it| !tree.text(it).is_empty()));
    let outline = |start: usize| [start, start + 1].map(|it| tree.tokens.get(it).map(|it| &it.tag.name));
    let is_namesake = tree.tag(sibling).name == tree.tag(element).name;
    let is_cell = tree.tag(element).name == "tr";
    let is_alike = match is_cell || tree.dialect == Dialect::Xml {
        true => texts.len() > 1 || is_namesake && !is_cell,
        false => {
            outline(sibling) == outline(element)
                && tree.classes(sibling).first() == tree.classes(element).first()
        }
    };
    let has_words = |&token: &usize| holds_letter(&loosened(&escape(&tree.text(token))));
    tree.holder(texts.into_iter().find(has_words).filter(|_| !is_alike)?)
}
