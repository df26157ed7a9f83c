//! A unit's `lead`.

use super::row::MAX_NAME;
use super::{marked, one_tag};
use crate::language::Ancestor;
use crate::lead::{Lead, MAX_DIGITS, MAX_TEXTS, MAX_TITLES, Opening};
use crate::{Dialect, HEADINGS};
use blindnotary_shape::ShapeError;
use blindnotary_shape::parse::source::Source;

/// The most tags of each list.
const MAX_TAGS: usize = 16;
/// The most attributes and classes that they have together.
const MAX_KNOWN: usize = 64;

pub fn parse(source: &Source, dialect: Dialect) -> Result<Lead, ShapeError> {
    let mut object = source.object()?;
    let mut tags = |key: &'static str, expected: &str, fits: fn(&str, bool) -> bool| {
        let sources = object.optional(key, |it| it.items(MAX_TAGS))?.unwrap_or_default();
        sources.iter().map(|it| bare_tag(it, expected, fits)).collect::<Result<Vec<_>, ShapeError>>()
    };
    let names = |tags: Vec<(String, _)>| tags.into_iter().map(|it| it.0).collect();
    let mut lead = Lead {
        pictures: names(tags("pictures", "expected a start tag without attributes", |_, has_key| !has_key)?),
        subheadings: tags(
            "subheadings",
            "expected a start tag, with at most an attribute's name",
            |_, _| true,
        )?,
        not_under: names(tags("not_under", "expected one of <h1> to <h6>", |name, has_key| {
            HEADINGS.contains(&name) && !has_key
        })?),
        digits: object.optional("digits", |it| it.number(1..=MAX_DIGITS.into()))?.unwrap_or(1) as u8,
        from: opening(&object.needed("from")?, dialect)?,
        item: opening(&object.needed("item")?, dialect)?,
        texts: object.optional("texts", |it| it.number(0..=MAX_TEXTS.into()))?.unwrap_or(0) as u8,
        titles: object.needed("titles")?.number(0..=MAX_TITLES.into())? as u8,
        around: Vec::new(),
        attributes: [].into(),
        classes: [].into(),
    };
    for source in object.optional("around", |it| it.items(MAX_TAGS))?.unwrap_or_default() {
        let text = source.text()?;
        let listed = text.replace(" class='{any}'", "");
        let tag = super::tag_in(&source, &listed, false, "expected one start tag")?;
        source.require(!dialect.is_raw(&tag.name), "this element has no tags inside")?;
        for (key, value) in &tag.attributes {
            let value = value.written();
            if key == "class" {
                lead.classes.extend(value.split_ascii_whitespace().map(str::to_owned));
            } else {
                source.require(value.is_empty(), "only `class` has a value here. Hold others in `inside`")?;
                lead.attributes.insert(key.clone());
            }
        }
        lead.around.push((tag.name, listed != text));
    }
    let known = Vec::from_iter(lead.attributes.iter().chain(&lead.classes));
    source.require(
        known.len() <= MAX_KNOWN && known.iter().all(|it| it.len() <= MAX_NAME),
        format!("`around` may have {MAX_KNOWN} attributes and classes, of {MAX_NAME} bytes each"),
    )?;
    object.finish().map(|()| lead)
}

/// A start tag's name, and that of its only attribute. `fits` gets the first, and whether there is a second.
fn bare_tag(
    source: &Source,
    expected: &str,
    fits: fn(&str, bool) -> bool,
) -> Result<(String, Option<String>), ShapeError> {
    let mut tag = one_tag(source, false, expected)?;
    let key = tag.attributes.pop_if(|it| it.0.len() <= MAX_NAME && it.1.written().is_empty()).map(|it| it.0);
    source.require(tag.attributes.is_empty() && fits(&tag.name, key.is_some()), expected)?;
    Ok((tag.name, key))
}

fn opening(source: &Source, dialect: Dialect) -> Result<Opening, ShapeError> {
    let expected = "expected a start tag, with at most one class or one attribute of one word";
    let Ancestor { name, mut marks, .. } = marked(source, one_tag(source, false, expected)?, dialect)?;
    let mark = marks.pop();
    let is_word = |(key, word): &(String, String)| {
        !word.is_empty() && !word.contains(' ') && key.len() + word.len() <= MAX_NAME
    };
    source.require(marks.is_empty() && mark.iter().all(is_word), expected).map(|()| Opening { name, mark })
}
