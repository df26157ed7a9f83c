//! A unit's `other_amounts`.

use super::row;
use crate::language::{Kind, Shape};
use crate::markup::language::{Content, Hole, Markup, OtherAmounts, Row, Text};
use crate::parse::source::Source;
use crate::{ShapeError, json::Inside};

/// The most tags that may precede another amount.
const MAX_TAGS: usize = 16;

/// `likeness` is that of the unit's row.
pub fn parse(
    shape: &Shape,
    markup: &Markup,
    likeness: &Row,
    source: &Source,
) -> Result<OtherAmounts, ShapeError> {
    let amount = |(hole, _): &(Hole, String)| {
        let Hole::Like(field) = *hole else { return None };
        let Kind::Amount { like, each, total } = &shape.fields[field].kind else { return None };
        Some(([each, total].iter().any(|it| *it.end() != i128::MAX), field, like))
    };
    let holes = likeness.parts.iter().flat_map(|part| part.texts()).flat_map(|text| &text.holes);
    let capped = holes.filter_map(amount).max_by_key(|(is_capped, ..)| *is_capped);
    let (_, field, like) = capped.ok_or_else(|| source.error("the unit's row has no amount"))?;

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
    let mark = like.mark.filter(|_| like.signs[0].outline() == "0").map(|mark| mark as u8);
    let is_empty = matches!(&source.json.inside, Inside::Items(items) if items.is_empty());
    let tags = if is_empty { Vec::new() } else { source.items(MAX_TAGS)? };
    let tags = tags.iter().map(|source| row::tag(source, markup.grammar())).collect::<Result<_, _>>()?;
    Ok(OtherAmounts { texts, mark, tags })
}
