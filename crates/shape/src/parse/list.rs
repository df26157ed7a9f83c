//! Which rows a list takes, and what may be claimed of them.

use super::source::Source;
use crate::language::{End, Field, Home, Kind, List, Shape, Take, rows_per_tally};
use crate::{MAX_ROWS, ShapeError};

/// The most rows that a page may be said to hold.
const MAX_PAGE_SIZE: usize = 1000;

/// Parses a list. If its end is a flag or a count, that one's pointer comes with it.
pub fn parse<'a>(source: &Source<'a>, fields: &[Field]) -> Result<(List, Option<Source<'a>>), ShapeError> {
    let mut object = source.object()?;
    let declared = object.needed("take")?;
    let (take, evidence) = match declared.text()?.as_str() {
        "some" => (Take::Some, None),
        "all" => end(&object.needed("end")?).map(|(end, evidence)| (Take::All(end), evidence))?,
        _ => return Err(declared.error("expected some or all")),
    };
    let most = object.needed("most")?.number(1..=MAX_ROWS)?;
    let distinct = object.optional("distinct", |source| id(source, fields))?;
    object.finish()?;
    Ok((List { place: source.place.clone(), take, most, distinct }, evidence))
}

/// The index of the field of the type `id` that `source` names.
pub fn id(source: &Source, fields: &[Field]) -> Result<usize, ShapeError> {
    let name = source.text()?;
    let index = fields.iter().position(|field| field.name == name && matches!(field.kind, Kind::Id));
    index.ok_or_else(|| source.error("expected the name of a field of the type id"))
}

fn end<'a>(source: &Source<'a>) -> Result<(End, Option<Source<'a>>), ShapeError> {
    let mut members = source.object()?.members;
    match members.pop_first().filter(|_| members.is_empty()) {
        Some((key, value)) if key == "flag" => Ok((End::Flag, Some(value))),
        Some((key, value)) if key == "count" => Ok((End::Count, Some(value))),
        Some((key, value)) if key == "fewer_than" => {
            Ok((End::FewerThan(value.number(2..=MAX_PAGE_SIZE)?), None))
        }
        _ => Err(source.error("expected one of `flag`, `count` and `fewer_than`")),
    }
}

/// Refuses a list whose way of taking rows can't support its fields' tests.
pub fn check(shape: &Shape, index: usize) -> Result<(), ShapeError> {
    let list = &shape.lists[index];
    let count = |test: fn(&Kind) -> bool| shape.fields_of(index).filter(|(_, it)| test(&it.kind)).count();
    let floors = count(|kind| kind.least_total().is_some());
    let skips = count(|kind| !kind.skip().is_empty());
    let picks_freely = list.take == Take::Some;
    let cause = if count(|_| true) == 0 {
        "its row has no field"
    } else if list.distinct.is_some_and(|field| shape.fields[field].home != Home::List(index)) {
        "`distinct` must name a field of its row"
    } else if floors > 0 && list.distinct.is_none() {
        "`sum_at_least` needs `distinct`, or one row could count twice"
    } else if picks_freely && count(Kind::caps_total) > 0 {
        "`sum_at_most` needs `\"take\": \"all\"`, or the borrower could leave rows out"
    } else if picks_freely && skips > 0 {
        "`skip` needs `\"take\": \"all\"`"
    } else if picks_freely && floors > 1 {
        "rows can be picked for only one sum"
    } else if skips > 0
        && matches!(list.take, Take::All(End::FewerThan(size)) if rows_per_tally(size).is_none())
    {
        "with `skip`, `fewer_than` must be at most 65, or a number up to 65 times one up to 20"
    } else if skips > 1 {
        "only one of its fields may have `skip`"
    } else {
        return Ok(());
    };
    Err(ShapeError::new(&list.place, cause))
}
