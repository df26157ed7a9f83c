//! A unit's `other_amounts`.

use super::row;
use crate::language::{Content, Hole, Markup, OtherAmounts, Row, Text};
use crate::money::Money;
use blindnotary_shape::language::{Kind, Shape};
use blindnotary_shape::parse::source::{Object, Source};
use blindnotary_shape::{ShapeError, json::Inside};

/// The most tags that may precede another amount.
const MAX_TAGS: usize = 16;

/// Takes the key from a unit's `object`. Without it, a list with an amount allows no other. `likeness` is that of its row.
pub fn parse(
    shape: &Shape,
    markup: &mut Markup,
    likeness: &Row,
    object: &mut Object,
) -> Result<Option<OtherAmounts>, ShapeError> {
    let source = object.members.remove("other_amounts");
    if source.as_ref().is_some_and(Source::is_any) {
        return Ok(None);
    }
    let amount = |(hole, _): &(Hole, String)| {
        let Hole::Like(field) = *hole else { return None };
        let Kind::Amount { like, each, total } = &shape.fields[field].kind else { return None };
        Some(([each, total].iter().any(|it| *it.end() != i128::MAX), field, like))
    };
    let holes = likeness.parts.iter().flat_map(|part| part.texts()).flat_map(|text| &text.holes);
    let capped = holes.filter_map(amount).max_by_key(|(is_capped, ..)| *is_capped);
    let Some((_, field, like)) = capped else {
        return source.map_or(Ok(None), |source| Err(source.error("the unit's row has no amount")));
    };

    let alone = (Hole::Like(field), " ".to_owned());
    let labelled = vec![(Hole::Any, ": ".to_owned()), alone.clone()];
    let mut texts = Vec::from([vec![alone], labelled].map(|holes| Text { start: String::new(), holes }));
    for part in &likeness.parts {
        if let Content::Text(text) = &part.content
            && text.holes.iter().any(|(hole, _)| *hole == Hole::Like(field))
            && !texts.contains(text)
        {
            texts.push(text.clone());
        }
    }
    texts.retain(|_| like.mark.is_none() && like.signs[0].outline() == "0");
    let listed = source.filter(|it| !matches!(&it.json.inside, Inside::Items(items) if items.is_empty()));
    let mut tags = Vec::new();
    for source in listed.map_or(Ok(Vec::new()), |it| it.items(MAX_TAGS))? {
        let (tag, text) = row::tag(&source, markup.grammar())?;
        markup.constants.extend(text.is_some().then(|| (source.place, source.json.raw.to_owned())));
        tags.push((tag, text));
    }
    let money =
        Money::of(like, shape.in_markup()).map_err(|error| ShapeError::new(&likeness.place, error))?.into();
    Ok(Some(OtherAmounts { money, texts, tags }))
}
