//! The labels that a place names.

use super::{index_in, marked, one_tag, text};
use crate::language::{Ancestor, Label, MAX_CAPTIONS, Markup, Text};
use crate::read::labels_of;
use crate::{Spelled, tokens};
use blindnotary_shape::ShapeError;
use blindnotary_shape::language::Shape;
use blindnotary_shape::parse::source::Source;

/// Adds the `labels` of a place `inside` this ancestor to the page's, and returns a bit for each.
pub fn parse(markup: &mut Markup, source: &Source, inside: Option<usize>) -> Result<u8, ShapeError> {
    let mut labels = 0;
    for source in source.items(MAX_CAPTIONS)? {
        let label = label(markup, &source, inside)?;
        labels |= 1 << add(markup, &source, label)?;
    }
    Ok(labels)
}

/// Adds a unit's `once` to the page's labels.
pub fn parse_sole(markup: &mut Markup, source: &Source) -> Result<(), ShapeError> {
    let tag =
        marked(source, one_tag(source, false, "expected one start tag, without holes")?, markup.dialect)?;
    add(markup, source, Label { tag, text: Text::any(), is_sole: true }).map(drop)
}

fn add(markup: &mut Markup, source: &Source, label: Label) -> Result<usize, ShapeError> {
    let index = index_in(&mut markup.labels, label);
    source.require(index < MAX_CAPTIONS, format!("a page may have {MAX_CAPTIONS} labels")).map(|()| index)
}

fn label(markup: &Markup, source: &Source, inside: Option<usize>) -> Result<Label, ShapeError> {
    let expected = "expected a start tag, a text and the end tag, as in <legend>Savings</legend>";
    let tokens = tokens(source.text()?.as_bytes(), markup.dialect).unwrap_or_default();
    let (outer, start, end) = match &tokens[..] {
        [start, end] => (None, start, end),
        [outer, start, end] if !outer.tag.is_end && outer.text.bytes.is_empty() => (Some(outer), start, end),
        _ => return Err(source.error(expected)),
    };
    let is_element = (start.tag.is_end, start.tag.is_empty, end.tag.is_end) == (false, false, true);
    source.require(
        is_element && start.tag.name == end.tag.name && tokens[0].offset == 0 && end.span.is_empty(),
        expected,
    )?;
    let parent = outer.map(|outer| {
        let Ancestor { name, marks, .. } = marked(source, outer.tag.clone(), markup.dialect)?;
        let is_it =
            |&index: &usize| markup.ancestors[index].name == name && markup.ancestors[index].marks == marks;
        markup
            .chain(inside)
            .find(is_it)
            .ok_or_else(|| source.error("the first of two start tags must be in `inside`"))
    });
    let text = text::parse(&start.text, text::AS_WRITTEN, &mut text::no_field)
        .map_err(|cause| source.error(cause))?;
    Ok(Label {
        tag: Ancestor { parent: parent.transpose()?, ..marked(source, start.tag.clone(), markup.dialect)? },
        text,
        is_sole: false,
    })
}

/// Notes the labels that each row has. One that is taken under labels may have none, since a customer may write its texts.
pub fn find_in_rows(shape: &Shape, markup: &mut Markup, units: &[Source]) -> Result<(), ShapeError> {
    for (index, unit) in units.iter().enumerate() {
        let mut object = unit.object()?;
        let row = object.needed("row")?;
        let labels = in_row(shape, markup, &row);
        let unit = &mut markup.units[index];
        unit.row.labels = labels;
        row.require(
            labels == [0; 2] || unit.labels == 0 && !unit.takes_all,
            "one of its tags would pass for a label's",
        )?;
        for (number, skip) in object.optional("skip", |it| it.items(usize::MAX))?.iter().flatten().enumerate()
        {
            let labels = in_row(shape, markup, skip);
            skip.require(labels[0] & markup.sole_labels() == 0, "it can't have a tag that is in `once`")?;
            markup.units[index].skips[number].labels = labels;
        }
    }
    Ok(())
}

fn in_row(shape: &Shape, markup: &Markup, row: &Source) -> [u8; 2] {
    let written = row.json.quoted().and_then(blindnotary_shape::json::unescape).unwrap_or_default();
    let mut tokens = tokens(written.as_bytes(), markup.dialect).unwrap_or_default();
    let attributes = tokens.iter_mut().flat_map(|token| &mut token.tag.attributes);
    for (_, classes) in attributes.filter(|it| it.0 == "class") {
        let all = classes.written().replace('?', "");
        *classes = Spelled::of(all.as_bytes(), 0..all.len());
    }
    labels_of(shape, markup, &tokens)
}
