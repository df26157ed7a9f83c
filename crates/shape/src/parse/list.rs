//! Which rows a list takes, and what may be claimed of them.

use std::ops::RangeInclusive;

use jiff::civil::Date;

use super::source::{Object, Source};
use crate::language::{End, Field, Home, Kind, List, Shape, Take};
use crate::{Edition, MAX_ROWS, ShapeError};

/// The most rows that a page may be said to hold.
const MAX_PAGE_SIZE: usize = 1000;

/// Parses a list of the next request. If its end is a flag or a count, that one's pointer comes with it.
pub fn parse<'a>(source: &Source<'a>, shape: &Shape) -> Result<(List, Option<Source<'a>>), ShapeError> {
    let mut object = source.object()?;
    let (mut list, evidence) = take_from(&mut object, &source.place, shape)?;
    if list.take != Take::One {
        list.or_null = object.optional("or_null", Source::flag)?.unwrap_or(false);
    }
    if matches!(list.take, Take::All(_)) && shape.is_closed && !list.or_null {
        list.in_each = object.optional("in_each", Source::flag)?.unwrap_or(false);
    }
    object.finish().map(|()| (list, evidence))
}

/// Like [`parse`], but leaves the keys that aren't a list's in `object`.
pub fn take_from<'a>(
    object: &mut Object<'a>,
    place: &str,
    shape: &Shape,
) -> Result<(List, Option<Source<'a>>), ShapeError> {
    let declared = object.needed("take")?;
    let (take, evidence) = match declared.text()?.as_str() {
        "one" => (Take::One, None),
        "some" => (Take::Some, None),
        "all" => end(&object.needed("end")?).map(|(end, evidence)| (Take::All(end), evidence))?,
        _ => return Err(declared.error("expected one, some or all")),
    };
    let (place, request) = (place.to_owned(), shape.requests.len());
    let mut list = List {
        place,
        take,
        request,
        parent: None,
        least: 0,
        states_least: object.members.contains_key("least"),
        needs_any_row: false,
        most: 0,
        distinct: None,
        skips: false,
        or_null: false,
        in_each: false,
        own_picks: 0,
    };
    if take != Take::One {
        let fewest = usize::from(take == Take::Some);
        list.most = object.needed("most")?.number(fewest..=MAX_ROWS)?;
        if let Take::All(End::FewerThan(size)) = take {
            list.most = list.most.min(size - 1);
        }
        list.least = object.optional("least", |it| it.number(fewest..=list.most))?.unwrap_or(fewest);
        list.distinct = object.optional("distinct", |source| {
            let name = source.text()?;
            let index = shape.fields.iter().position(|field| field.name == name && field.can_be_distinct());
            index.ok_or_else(|| {
                source.error("expected the name of an id, or of a calendar date that shows no time")
            })
        })?;
    }
    Ok((list, evidence))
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
        Some((key, value)) if key == "cursor" && value.flag()? => Ok((End::Cursor, None)),
        _ => Err(source.error("expected one of `flag`, `count`, `cursor` and `fewer_than`")),
    }
}

/// Whether a list of all needs a row though its author gave no `least`. Without one, it would prove a bound of no
/// value, or prove that nothing is owed from a page that is nobody's.
pub fn needs_row(shape: &Shape, index: usize) -> bool {
    let list = &shape.lists[index];
    let is_outer = shape.lists.iter().any(|inner| inner.parent == Some(index));
    let names_customer = list.parent.is_some()
        || shape.fields.iter().any(|field| {
            matches!(field.kind, Kind::Name | Kind::Id)
                && matches!(&field.home, Home::Requests(requests) if requests.contains(&list.request))
        });
    matches!(list.take, Take::All(_))
        && !list.states_least
        && (has_bound(shape, index) || is_outer || !names_customer)
}

/// Whether a list has a test that says nothing without a taken row.
fn has_bound(shape: &Shape, index: usize) -> bool {
    let kinds = || shape.fields_of(index).map(|(_, field)| &field.kind);
    let is_tested = |bounds: &RangeInclusive<i128>| *bounds != (i128::MIN..=i128::MAX);
    let tests_amount = kinds()
        .any(|it| matches!(it, Kind::Amount { each, total, .. } if is_tested(each) || is_tested(total)));
    kinds().any(|kind| match kind {
        Kind::Amount { each, .. } => !each.contains(&0),
        // Beside an amount's test, a date only says which period the rows are of.
        Kind::Date { within, .. } => !tests_amount && *within != (Date::ZERO..=Date::MAX),
        _ => false,
    })
}

/// Whether a row that a word skips is row enough. It shows that the bank has listed this customer's accounts, which a
/// total or an empty list's notice doesn't.
pub fn may_skip_all(shape: &Shape, index: usize) -> bool {
    let list = &shape.lists[index];
    let kinds_of_skipped =
        shape.requests[list.request].body.frozen().map_or(1, |it| it.kinds_of_skipped(index));
    let has_word = shape.fields_of(index).any(|(_, field)| !field.kind.skip().is_empty());
    has_word && kinds_of_skipped == 1 && list.most_tallied().is_some() && !has_bound(shape, index)
}

/// Refuses a list whose way of taking rows can't support its fields' tests.
pub fn check(shape: &Shape, index: usize) -> Result<(), ShapeError> {
    let list = &shape.lists[index];
    let count = |test: fn(&Kind) -> bool| shape.fields_of(index).filter(|(_, it)| test(&it.kind)).count();
    // A limit takes each row once, as one above zero does.
    let floors = count(|kind| {
        let needs_rows = matches!(kind, Kind::Amount { total, .. } if !total.contains(&0));
        kind.least_total().is_some() && (needs_rows || !kind.caps_total())
    });
    let skips = count(|kind| !kind.skip().is_empty());
    let picks_freely = list.take == Take::Some;
    let has_list = shape.lists.iter().any(|inner| inner.parent == Some(index));
    let is_current = shape.edition > Edition::V5;
    let may_omit = |field: &Field| shape.may_omit(list) || field.is_picked && is_current;
    let cause = if count(|_| true) == 0 && !has_list && list.take != Take::One {
        "its row has no field"
    } else if list.least > 1 && list.distinct.is_none() {
        "`least` needs `distinct`, or one row could count twice"
    } else if list.distinct.is_some_and(|field| shape.fields[field].home != Home::List(index)) {
        "`distinct` must name a field of its row"
    } else if floors > 0 && list.distinct.is_none() {
        "a sum that must reach a bound needs `distinct`, or one row could count twice"
    } else if shape.fields_of(index).any(|(_, it)| may_omit(it) && it.kind.caps_total()) {
        "a cap on a sum needs `\"take\": \"all\"`, also in any list around it, or the borrower \
         could leave rows out"
    } else if is_current && matches!(list.take, Take::All(_)) && shape.may_omit(list) {
        "a list of `all` needs `\"take\": \"all\"` in every list around it, or the borrower could leave rows out"
    } else if list.least > list.most {
        "this list needs a row, unless it says `\"least\": 0`"
    } else if picks_freely && skips > 0 {
        "`skip` needs `\"take\": \"all\"`"
    } else if picks_freely && floors > 1 {
        "rows can be picked for only one sum"
    } else if skips > 0 && !list.skips {
        "a field with `skip` can't be inside another list or a {json} of its row"
    } else if skips > 1 {
        "only one of its fields may have `skip`"
    } else {
        return Ok(());
    };
    Err(ShapeError::new(&list.place, cause))
}
