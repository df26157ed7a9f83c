//! Spoiled copies of a page of markup.

use std::ops::Range;

use blindnotary_shape::markup::Dialect;

use super::{meant::Drafted, rows::Part, tree::Tree, unit::escape};
use crate::check::{Change, Edits, SPOILED, Spoil};

/// Something of the first customer's page that the author holds, or could.
#[derive(Clone)]
pub struct Held {
    /// What an answer calls it.
    pub name: String,
    pub token: usize,
    pub aspect: Aspect,
}

/// What is held of a token.
#[derive(Clone, PartialEq)]
pub enum Aspect {
    /// This attribute, or else the text after the tag.
    Text(Option<String>),
    /// Whether the tag has this class.
    Class(String),
    /// The words of the whole element.
    Words,
    /// That the row is inside the element.
    Ancestor,
}

/// The spoiled copies of `page` that concern a unit. `rows` are those that it can take.
pub fn all(tree: &Tree, page: &[u8], unit: &Drafted, rows: &[Range<usize>]) -> Vec<Spoil> {
    let spoil = |change: Change, edits: Edits| Spoil { field: unit.field().name.clone(), change, edits };
    let held = unit
        .held
        .iter()
        .map(|held| spoil(Change::Held(held.name.clone()), changed(tree, unit, held.token, &held.aspect)));
    let mut spoils = Vec::from_iter(held);
    if unit.take == "all" {
        let bytes = |row: &Range<usize>| tree.tokens[row.start].offset..tree.tokens[row.end - 1].span.end;
        spoils.push(spoil(Change::NoRows, rows.iter().map(|row| (bytes(row), Vec::new())).collect()));
        let titles = tree.title_row(unit.span.start).filter(|&(_, row)| !tree.is_head(row));
        if let Some((_, titles)) = titles {
            let edit = (bytes(&tree.span(titles)), page[bytes(&unit.span)].to_vec());
            spoils.push(spoil(Change::RowForTitles, vec![edit]));
        }
    }
    spoils
}

/// What gives a `token` something else for this `aspect`.
pub fn changed(tree: &Tree, unit: &Drafted, token: usize, aspect: &Aspect) -> Edits {
    let of_tag = |token: usize| tree.tokens[token].offset..tree.tokens[token].span.start;
    let with =
        |name: &str, value: &str| vec![(of_tag(token), with_attribute(tree, token, name, value).into())];
    match aspect {
        Aspect::Text(None) => {
            let text = around_fields(unit, (token, &None), &tree.text(token));
            let tag = tree.tag(token);
            match tag.is_empty && !tree.dialect.is_void(&tag.name) {
                true => vec![(of_tag(token), format!("{}{text}</{}>", tree.spelled(token), tag.name).into())],
                false => vec![(tree.tokens[token].span.clone(), text.into())],
            }
        }
        Aspect::Text(attribute @ Some(name)) => with(
            name,
            &around_fields(unit, (token, attribute), &tree.attribute(token, name).unwrap_or_default()),
        ),
        Aspect::Class(class) => {
            let mut classes = tree.classes(token);
            match classes.contains(class) {
                true => classes.retain(|it| it != class),
                false => classes.push(class.clone()),
            }
            with("class", &classes.join(" "))
        }
        Aspect::Words => {
            let texts = tree.texts_of(&tree.span(token)).filter(|&it| !tree.text(it).is_empty());
            texts.map(|it| (tree.tokens[it].span.clone(), SPOILED.into())).collect()
        }
        Aspect::Ancestor if tree.dialect == Dialect::Xml && tree.tag(token).is_empty => {
            vec![(of_tag(token), format!("<{SPOILED}/>").into())]
        }
        Aspect::Ancestor if tree.dialect == Dialect::Xml => {
            let last = tree.span(token).end - 1;
            let has_end = tree.tag(last).is_end && !tree.tag(last - 1).is_empty;
            let end = has_end.then(|| (of_tag(last), format!("</{SPOILED}>").into()));
            [(of_tag(token), format!("<{SPOILED}>").into())].into_iter().chain(end).collect()
        }
        Aspect::Ancestor => vec![(of_tag(token), format!("<{}>", tree.tag(token).name).into())],
    }
}

/// `text` with its fields' values as they are, and something else before and between them.
fn around_fields(unit: &Drafted, (token, attribute): (usize, &Option<String>), text: &str) -> String {
    let mut values = Vec::from_iter(unit.fields.iter().filter_map(|(_, spot)| match &spot.part {
        Part::Text(within, range) if spot.token == token && within == attribute => Some(range.clone()),
        _ => None,
    }));
    values.sort_by_key(|range| range.start);
    escape(&crate::wording::spoiled(text, &values))
}

/// A start tag in which the attribute `name` has another `value`.
fn with_attribute(tree: &Tree, token: usize, name: &str, value: &str) -> String {
    let tag = tree.tag(token);
    let others =
        tag.attributes.iter().filter(|it| it.0 != name).map(|(name, value)| (&**name, value.written()));
    let attributes =
        others.chain([(name, value.to_owned())]).map(|(name, value)| super::attribute(name, &value));
    format!("<{}{}{}>", tag.name, String::from_iter(attributes), if tag.is_empty { "/" } else { "" })
}
