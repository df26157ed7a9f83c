//! All that stands around a row, and could say what kind of account it is.
//!
//! That is each element around it, each heading above it, and each text beside those that isn't another section's. A
//! page's frame is its `head`, its menus, and its own `header`, `footer` and `aside`. That counts only on one account's page.

use std::{cmp::Ordering, collections::BTreeSet, iter::successors};

use blindnotary_shape::markup::{Dialect, HEADINGS};

use super::{
    attribute,
    meant::Drafted,
    rows::Part,
    spoil::{Aspect, Held, changed},
    tree::Tree,
    unit::escape,
};
use crate::{
    spelling::outline_of_amount,
    unheld::{Surroundings, Thing, shared, spoiled},
    wording::{is_figure, pieces, without_figures},
};

/// The most letters beside an amount: a currency's code, and `CR`.
const MAX_LETTERS: usize = 5;

/// Something around a row.
struct Item {
    token: usize,
    aspect: Aspect,
    /// Its element's name, and its attribute's.
    kind: String,
    text: String,
}

/// What all customers have around a `unit`'s row. `rows` has each customer's page and row, the author's first.
pub fn of(unit: &Drafted, rows: &[(&Tree, usize)]) -> Surroundings {
    let tree = rows[0].0;
    let has_frame = is_one_account(unit, rows);
    let mut items = Vec::from_iter(rows.iter().map(|&(tree, row)| Page { tree, unit, row }.items(has_frame)));
    let things = items.remove(0).into_iter().filter_map(|Item { token, aspect, kind, text }| {
        let (kind, own_side) = (&kind, side(rows[0], token, &aspect));
        let others = items.iter().zip(&rows[1..]).map(|(all, &row)| {
            let alike =
                all.iter().filter(move |it| it.kind == *kind && side(row, it.token, &it.aspect) == own_side);
            alike.map(|it| it.text.as_str())
        });
        let name = unit.named.iter().find(|it| covers(tree, it, token, &aspect)).map(|it| it.name.clone());
        if let Aspect::Text(None) = aspect {
            let spoil = |other: &String| vec![(tree.tokens[token].span.clone(), escape(other).into())];
            return Some(Thing {
                name,
                spoils: spoiled(&text, others).iter().map(spoil).collect(),
                shown: text,
            });
        }
        let mark = kind.split_once(' ').map(|(_, key)| attribute(key, &text)).unwrap_or_default();
        let words = Vec::from_iter(pieces(&text).filter(|it| it.starts_with(char::is_alphanumeric)));
        (!shared(&text, &words, others).is_empty()).then(|| Thing {
            name,
            shown: format!("<{}{mark}>", tree.tag(token).name),
            spoils: vec![changed(tree, unit, token, &aspect)],
        })
    });
    Surroundings {
        field: unit.field().name.clone(),
        row: tree.read_all(&unit.span),
        things: things.collect(),
    }
}

/// Whether this `aspect` of a `token` stands before a `row`, around it or after it.
fn side((tree, row): (&Tree, usize), token: usize, aspect: &Aspect) -> Ordering {
    let is_around = *aspect != Aspect::Text(None) && tree.span(token).contains(&row);
    if is_around { Ordering::Equal } else { token.cmp(&row) }
}

/// Whether the pages show one account each, as far as their amounts tell: each has one, or all have the same labels.
fn is_one_account(unit: &Drafted, rows: &[(&Tree, usize)]) -> bool {
    let labels = Vec::from_iter(rows.iter().map(|&(tree, row)| {
        let alike = (0..tree.tokens.len()).filter(|&it| Page { tree, unit, row }.is_like_row(it));
        Vec::from_iter(alike.map(|it| without_figures(&tree.read(&tree.span(it)))))
    }));
    let is_labelled = |own: &Vec<String>| BTreeSet::from_iter(own).len() == own.len();
    labels.iter().all(|it| it.len() == 1) || labels.iter().all(|it| *it == labels[0] && is_labelled(it))
}

/// Whether a `named` value is, or has, this `aspect` of that `token`.
fn covers(tree: &Tree, named: &Held, token: usize, aspect: &Aspect) -> bool {
    match (&named.aspect, aspect) {
        (Aspect::Words, Aspect::Text(None)) => tree.texts_of(&tree.span(named.token)).contains(&token),
        _ if named.token != token => false,
        (Aspect::Ancestor, Aspect::Text(Some(key))) => key == "id" && tree.dialect == Dialect::Html,
        (Aspect::Text(Some(key)), Aspect::Class(_)) => key == "class",
        (own, _) => own == aspect,
    }
}

fn is_amount(text: &str) -> bool {
    text.contains(|c: char| c.is_ascii_digit()) && text.matches(char::is_alphabetic).count() <= MAX_LETTERS
}

/// One customer's page.
struct Page<'a> {
    tree: &'a Tree,
    unit: &'a Drafted,
    /// The first token of their row.
    row: usize,
}

impl Page<'_> {
    /// The nearest first.
    fn items(&self, has_frame: bool) -> Vec<Item> {
        let tree = self.tree;
        let headings = tree.headings_over(self.row);
        let others = self.headings_with_rows();
        let mut seen = BTreeSet::new();
        let mut of_token =
            |token: usize| if seen.insert(token) { self.items_beside(token) } else { Vec::new() };
        let mut items = Vec::new();
        for element in tree.lineage(self.row) {
            if element != self.row {
                items.extend(self.marks(element));
            }
            let beside = self.tokens_beside(element).into_iter();
            items.extend(
                beside.filter(|&it| !self.is_elsewhere(it, &headings, &others)).flat_map(&mut of_token),
            );
        }
        items.extend(headings.iter().flat_map(|&it| tree.texts_of(&tree.span(it))).flat_map(&mut of_token));
        let framed = (0..tree.tokens.len()).filter(|&it| has_frame && self.is_frames_own(it));
        let framed = framed.filter(|&it| !self.is_elsewhere(it, &headings, &others));
        items.extend(framed.flat_map(of_token).filter(|it| it.aspect == Aspect::Text(None)));
        items.extend(self.title().filter(|_| has_frame));
        items
    }

    /// The page's own `title`, which no shape can hold.
    fn title(&self) -> Option<Item> {
        let tree = self.tree;
        let token = (0..self.row).find(|&it| tree.starts(it, "title") && tree.is_raw(it))?;
        let text = tree.tokens[token].text.decoded();
        let is_pages = tree.lineage(token).all(|it| !tree.starts(it, "svg"));
        is_pages.then(|| Item { token, aspect: Aspect::Text(None), kind: "title".to_owned(), text })
    }

    /// Whether the text after `token` stands in the frame, and isn't just a link to another page.
    fn is_frames_own(&self, token: usize) -> bool {
        let tree = self.tree;
        let around = || tree.holder(token).into_iter().flat_map(|it| tree.lineage(it));
        let marks =
            |it: usize| (tree.classes(it), Vec::from_iter(tree.tag(it).attributes.iter().map(|it| &it.0)));
        // A menu marks the page that it is on.
        let stands_out = |element: usize| {
            let parent = tree.lineage(element).nth(1);
            let siblings = parent.into_iter().flat_map(|it| tree.span(it)).filter(|&it| {
                it != element && tree.starts(it, &tree.tag(element).name) && tree.lineage(it).nth(1) == parent
            });
            let others = Vec::from_iter(siblings.map(marks));
            !others.is_empty() && !others.contains(&marks(element))
        };
        let link = || around().find(|&it| tree.starts(it, "a") || tree.starts(it, "button"));
        !tree.text(token).is_empty()
            && around().any(|it| self.is_frame(it) && !tree.span(it).contains(&self.row))
            && link().is_none_or(|link| tree.lineage(link).take(2).any(stands_out))
    }

    /// What a `token` beside the row says, by its text and by its tag.
    fn items_beside(&self, token: usize) -> Vec<Item> {
        let tree = self.tree;
        let kind = tree.holder(token).map(|it| tree.tag(it).name.clone()).unwrap_or_default();
        let text = Item { token, aspect: Aspect::Text(None), kind, text: tree.text(token) };
        let mut items = Vec::from_iter((!text.text.is_empty()).then_some(text));
        let span = tree.span(token);
        if tree.tag(token).is_end || tree.is_raw(token) || span.contains(&self.row) {
            return items;
        }
        let words = tree.read(&span);
        for item in self.marks(token) {
            match &item.aspect {
                // A value's name is its page's, and so is that of each of the root's parts.
                Aspect::Ancestor
                    if !words.is_empty() && (span.len() == 2 || tree.lineage(token).count() == 2) => {}
                Aspect::Text(Some(key)) if ["selected", "checked"].contains(&&**key) => {
                    let text =
                        tree.attribute(token, "value").filter(|_| words.is_empty()).unwrap_or(words.clone());
                    items.push(Item { text, ..item });
                }
                // In HTML only an icon or a control speaks through its attributes.
                _ if tree.dialect == Dialect::Html && !words.is_empty() => {}
                _ => items.push(item),
            }
        }
        items
    }

    /// The attributes of an `element` around the row, and in XML its name.
    fn marks(&self, element: usize) -> Vec<Item> {
        let (tree, tag) = (self.tree, self.tree.tag(element));
        let item = |aspect: Aspect, kind: String, text: String| Item { token: element, aspect, kind, text };
        let mut items = Vec::new();
        if tree.dialect == Dialect::Xml {
            items.push(item(Aspect::Ancestor, tag.name.clone(), tag.name.clone()));
        }
        // These say which language or which kind of control an element is of, and nothing of its content.
        let is_formal = |key: &str| tag.name == "html" || key == "role" || key.starts_with("xmlns");
        for (key, value) in tag.attributes.iter().filter(|it| !is_formal(&it.0)) {
            let kind = format!("{} {key}", tag.name);
            if key == "class" {
                let classes = tree.classes(element).into_iter();
                items.extend(classes.map(|class| item(Aspect::Class(class.clone()), kind.clone(), class)));
            } else {
                items.push(item(Aspect::Text(Some(key.clone())), kind, value.decoded()));
            }
        }
        items
    }

    /// The tokens that say something beside `element`, unless other rows or sections stand nearer to them.
    fn tokens_beside(&self, element: usize) -> Vec<usize> {
        let tree = self.tree;
        let (before, mut after) = self.gaps(element);
        let kind = |&token: &usize| tree.holder(token).map(|it| (&tree.tag(it).name, tree.classes(it)));
        let nearest = before.iter().rfind(|gap| !gap.is_empty()).cloned().unwrap_or_default();
        // The first texts may be over all sections, unless the row's own section has their like.
        let first = before[0].iter().filter(|&token| nearest.iter().all(|it| kind(it) != kind(token)));
        let last = after.pop().filter(|_| after.iter().all(Vec::is_empty)).unwrap_or_default();
        nearest.iter().rev().chain(first).copied().chain(last).collect()
    }

    /// The texts between those siblings of `element` that have rows: before it, and after it.
    fn gaps(&self, element: usize) -> (Vec<Vec<usize>>, Vec<Vec<usize>>) {
        let tree = self.tree;
        let parent = tree.lineage(element).nth(1);
        let own = tree.texts_of(&(self.row..tree.tokens.len().min(self.row + self.unit.span.len())));
        let (mut before, mut after) = (vec![Vec::new()], vec![Vec::new()]);
        let mut skipped = 0..0;
        for token in parent.map_or(0..tree.tokens.len(), |it| tree.texts_of(&tree.span(it))) {
            let gaps: &mut Vec<Vec<usize>> = if token < element { &mut before } else { &mut after };
            let is_start = !tree.tag(token).is_end && Some(token) != parent && !skipped.contains(&token);
            let is_sibling = is_start && token != element && tree.lineage(token).nth(1) == parent;
            let has_row = is_sibling && self.has_row(token, element);
            gaps.extend(has_row.then(Vec::new));
            if has_row || token == element || is_start && self.is_frame(token) {
                skipped = tree.texts_of(&tree.span(token));
            }
            if !skipped.contains(&token) && !own.contains(&token) && !self.items_beside(token).is_empty() {
                gaps.last_mut().into_iter().for_each(|gap| gap.push(token));
            }
        }
        (before, after)
    }

    /// What a row that starts with this token has for its amount.
    fn value(&self, start: usize) -> String {
        let spot = &self.unit.fields[0].1;
        let token = start + spot.token - self.unit.span.start;
        match &spot.part {
            _ if token >= self.tree.tokens.len() => String::new(),
            Part::Text(Some(name), _) => self.tree.attribute(token, name).unwrap_or_default(),
            _ => self.tree.text(token),
        }
    }

    /// Whether a row with the same tags, and an amount, starts with this token.
    fn is_like_row(&self, start: usize) -> bool {
        let names = |start: usize| {
            self.tree.tokens[start..]
                .iter()
                .take(self.unit.span.len())
                .map(|it| (&it.tag.name, it.tag.is_end))
        };
        names(start).eq(names(self.row))
            && (is_amount(&self.value(start))
                || !is_amount(&self.value(self.row)) && is_figure(&self.value(start)))
    }

    /// Whether a `sibling` of `element` has a row like the unit's, is a row with other tags, or is their total.
    fn has_row(&self, sibling: usize, element: usize) -> bool {
        let (tree, span) = (self.tree, self.tree.span(sibling));
        let texts = Vec::from_iter(tree.texts_of(&span).map(|it| tree.text(it)).filter(|it| !it.is_empty()));
        let is_spelled_alike = |text: &str| {
            let number = |it: &str| outline_of_amount(it.trim_matches(|c: char| !c.is_ascii_digit()));
            number(text) == number(&self.value(self.row))
        };
        let name = &*tree.tag(element).name;
        let class = tree.classes(element).into_iter().next();
        let is_namesake = tree.starts(sibling, name)
            && (tree.dialect == Dialect::Xml
                || matches!(name, "tr" | "li" | "tbody")
                || class.is_some() && tree.classes(sibling).first() == class.as_ref());
        // A longer label, such as `Total owed`, may say what the rows are.
        let is_total = tree.dialect == Dialect::Html
            && sibling > element
            && matches!(&texts[..], [label, sum] if !label.contains(' ') && is_spelled_alike(sum));
        span.clone().any(|it| self.is_like_row(it) || self.is_like_list(it))
            || (is_namesake || is_total) && texts.iter().any(|it| is_figure(it) && is_amount(it))
    }

    /// Whether an `element` has the titles of the row's table, or the class of its list, though perhaps no rows.
    fn is_like_list(&self, element: usize) -> bool {
        let tree = self.tree;
        let Some(list) = tree.list(self.row).filter(|&it| tree.starts(element, &tree.tag(it).name)) else {
            return false;
        };
        let titles = |table: usize| Some(tree.titles(tree.span(table).end - 1)?.1).filter(|it| it.len() > 1);
        if tree.starts(list, "table") {
            return titles(list).is_some() && titles(list) == titles(element);
        }
        let is_row = |&it: &usize| tree.list(it) == Some(list) && tree.starts(it, &tree.tag(self.row).name);
        !tree.classes(list).is_empty()
            && tree.classes(list) == tree.classes(element)
            && tree.span(list).filter(is_row).nth(1).is_some()
    }

    fn is_frame(&self, element: usize) -> bool {
        let tree = self.tree;
        let is_outermost = || {
            let parent = tree.lineage(element).nth(1);
            parent.is_none_or(|it| {
                tree.starts(it, "body") || tree.span(it).skip(1).any(|it| tree.starts(it, "main"))
            })
        };
        match &*tree.tag(element).name {
            _ if tree.dialect == Dialect::Xml => false,
            "head" | "nav" => true,
            "header" | "footer" | "aside" => is_outermost(),
            _ => false,
        }
    }

    /// The headings under which stands a row or a list like the unit's.
    fn headings_with_rows(&self) -> BTreeSet<usize> {
        let rows = (0..self.tree.tokens.len()).filter(|&it| self.is_like_row(it) || self.is_like_list(it));
        let nearest = BTreeSet::from_iter(rows.filter_map(|it| self.tree.heading(it)));
        nearest.into_iter().flat_map(|it| self.tree.headings_over(it + 1)).collect()
    }

    /// Whether the text after `token` stands under one of `others` that isn't among the row's own `headings`.
    fn is_elsewhere(&self, token: usize, headings: &[usize], others: &BTreeSet<usize>) -> bool {
        let tree = self.tree;
        let is_heading = !tree.tag(token).is_end && HEADINGS.contains(&&*tree.tag(token).name);
        let last = if is_heading { Some(token) } else { tree.heading(token) };
        let reaches =
            |heading: usize| tree.lineage(heading).nth(1).is_none_or(|it| tree.span(it).contains(&token));
        let over = successors(last, |&it| tree.heading(it)).find(|it| headings.contains(it) || reaches(*it));
        over.is_some_and(|it| !headings.contains(&it) && others.contains(&it))
    }
}
