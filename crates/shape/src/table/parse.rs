//! From a request's `table` to a valid [`Table`].

use std::collections::BTreeSet;

use jiff::civil::Date;
use serde_json::Value;

use super::{Amounts, Dates, MONEY, Part, Role, Table, csv, wording};
use crate::json::{Json, pointer};
use crate::language::{Form, Kind, Node, Shape};
use crate::like::AmountLike;
use crate::parse::source::{Object, Source};
use crate::parse::{Paging, field, skeleton};
use crate::{MAX_DEPTH, ShapeError};

/// The most words of each kind.
const MAX_WORDS: usize = 32;

const OF_PAGES: [Role; 5] = [Role::Account, Role::Count, Role::HasMore, Role::Opening, Role::Closing];

impl Table {
    /// Parses the table of the next request of `shape`.
    pub(crate) fn parse(
        shape: &Shape,
        source: &Source,
        content_type: &str,
        mut paging: Paging,
    ) -> Result<Self, ShapeError> {
        source.require(shape.is_closed, "a table needs \"version\": 4")?;
        let mut object = source.object()?;
        let is_csv = object.members.contains_key("csv");
        let skeleton = object.needed(if is_csv { "csv" } else { "json" })?;
        let csv = is_csv.then(|| csv::Layout::parse(&skeleton, &mut object, content_type)).transpose()?;
        let has_cursor = paging.cursor.is_some();
        paging.cursor.iter_mut().for_each(|cursor| cursor.is_proved = true);
        let (page, row, rows) = parts(shape, &skeleton, &mut paging)?;
        skeleton.require(!is_csv || rows == "/rows", "{date} must stand in the one item of `rows`")?;

        let [from, to] = ["from", "to"].map(|key| object.optional(key, day));
        let (from, to) = (from?, to?);
        source.require(from.is_some() == to.is_some() && from <= to, "expected a `from` and a later `to`")?;
        let fewer_than = object.optional("fewer_than", |it| it.number(2..=usize::from(u16::MAX)))?;
        let mut flag = |key| Ok::<_, ShapeError>(object.optional(key, Source::flag)? == Some(true));
        let (is_partial, is_owed) = (flag("partial")?, flag("owed")?);
        let (no_other_payments, counts_lines) = (flag("no_other_payments")?, flag("count_has_no_payments")?);
        let has_end = page.has(Role::Count) || page.has(Role::Opening) || has_cursor;
        source.require(
            has_end || is_partial || fewer_than.is_some() && paging.most_pages == 1,
            "nothing would show that the list is whole. It needs the bank's {count} of all rows, or its {opening} and \
             {closing} balances. Or else say \"partial\": true",
        )?;
        let table = Self {
            has_other_list: !no_other_payments && has_other_list(&page.node, &rows),
            page,
            row,
            rows,
            csv,
            dates: dates(shape, &object.needed("dates")?)?,
            amounts: amounts(shape, &object.needed("amounts")?, is_csv)?,
            is_owed,
            directions: sorted_words(&mut object, ["debits", "credits"])?,
            statuses: sorted_words(&mut object, ["counted", "uncounted"])?,
            no_payments: Vec::from_iter(BTreeSet::from_iter(
                words(&mut object, "no_payments")?.iter().map(|it| wording(it)),
            )),
            counts_lines,
            period: from.zip(to).map(|(from, to)| from..=to),
            is_partial,
            fewer_than,
            has_cursor,
            account: object.optional("account", Source::text)?,
        };
        object.finish()?;
        table.fault(paging.most_pages > 1).map_or(Ok(table), |cause| Err(source.error(cause)))
    }

    /// Why its reports could mislead, if they could.
    fn fault(&self, has_pages: bool) -> Option<&'static str> {
        let Self { page, row, .. } = self;
        let is_repeated = |&(_, role): &(String, Role)| {
            !MONEY.contains(&role) && role != Role::Memo && page.count(role) + row.count(role) > 1
        };
        Some(if page.roles.iter().any(|it| !OF_PAGES.contains(&it.1)) {
            "only {account}, {count}, {has_more}, {opening} and {closing} may stand outside the row"
        } else if row.roles.iter().any(|it| OF_PAGES[1..].contains(&it.1)) {
            "{count}, {has_more}, {opening} and {closing} must stand outside the row"
        } else if page.roles.iter().chain(&row.roles).any(is_repeated) {
            "only {amount}, {debit}, {signed_debit} and {memo} may stand in several places"
        } else if row.amounts() == 0 {
            "a row needs an {amount} or a {debit}"
        } else if row.has(Role::Direction) == self.directions.is_empty() {
            "{direction} goes with the words in `debits` and `credits`"
        } else if row.has(Role::Status) == self.statuses.is_empty() {
            "{status} goes with the words in `counted` and `uncounted`"
        } else if self.no_payments.iter().any(|it| !it.contains(char::is_alphabetic)) {
            "each of `no_payments` needs a letter"
        } else if page.has(Role::Opening) != page.has(Role::Closing) {
            "{opening} goes with {closing}"
        } else if page.has(Role::HasMore) && !self.has_cursor {
            "{has_more} needs a cursor, since a setting may change the size of numbered pages"
        } else if self.account.as_ref().is_some_and(|it| it != "login") && self.account_hole().is_none() {
            "`account` is the hole that chooses the account, such as {{account}}, or else login"
        } else if !has_pages {
            return None;
        } else if !self.names_account() && self.account.is_none() {
            "several pages could be of different accounts. Mark what names the account as {account}. If nothing \
             does, set `account` to the hole that chooses it, or to login if a login has only this one list"
        } else if !row.has(Role::Id) && (!self.has_cursor || self.has_count() && !self.is_partial) {
            "a row could be on two of these pages, so it needs an {id}"
        } else if self.period.is_none() && !self.is_partial() {
            "a borrower could hide a row by adding another between two pages, so the request must ask for a period \
             that has ended. Give its days as `from` and `to`, or else say \"partial\": true"
        } else {
            return None;
        })
    }
}

/// The skeletons of a page and of a row, and the pointer from the one to the list of the other.
fn parts(shape: &Shape, source: &Source, paging: &mut Paging) -> Result<(Part, Part, String), ShapeError> {
    let mut page: Value = serde_json::from_str(source.json.raw).map_err(|error| source.error(error))?;
    let mut roles = Vec::new();
    take_roles(&mut page, "", &mut roles);
    let date = roles.iter().find(|it| it.1 == Role::Date).map_or("", |it| &it.0);
    let mut around = date.rmatch_indices('/').map(|(end, _)| &date[..end]);
    let rows = around.find(|it| page.pointer(it).and_then(Value::as_array).is_some_and(|it| it.len() == 1));
    let rows = rows.ok_or_else(|| source.error("expected a list of one row, which has a {date}"))?.to_owned();
    let list = std::mem::replace(page.pointer_mut(&rows).expect("it was just found"), "{skip}".into());

    let in_row = format!("{rows}/0");
    let of_row = |(place, role): &(String, Role)| Some((place.strip_prefix(&in_row)?.to_owned(), *role));
    let row_roles = roles.iter().filter_map(of_row).collect();
    roles.retain(|it| of_row(it).is_none());
    // The shape's fields are hidden and tested, and none can stand here.
    let mut scratch = Shape { fields: Vec::new(), ..shape.clone() };
    let mut part = |skeleton: &Value, place: String, roles, paging: &mut Paging| {
        let text = skeleton.to_string();
        let json = Json::parse(text.as_bytes(), MAX_DEPTH).map_err(|error| source.error(error))?;
        let source = Source { place, json: &json };
        let node = match skeleton.is_string() && paging.cursor.is_none() {
            true => Node { place: source.place, form: Form::Free },
            false => skeleton::parse(&mut scratch, &source, Object::default(), paging)?,
        };
        Ok::<_, ShapeError>(Part { node, roles })
    };
    let lone = &mut Paging { most_pages: 1, cursor: None };
    let row = part(&list[0], source.place.clone() + &in_row, row_roles, lone)?;
    Ok((part(&page, source.place.clone(), roles, paging)?, row, rows))
}

/// Puts `{value}` for each role that has one place in a page or a row, and notes that place.
fn take_roles(skeleton: &mut Value, place: &str, roles: &mut Vec<(String, Role)>) {
    match skeleton {
        Value::String(text) => {
            let name = text.strip_prefix('{').and_then(|it| it.strip_suffix('}'));
            if let Some(role) = name.and_then(|it| it.parse().ok()) {
                roles.push((place.to_owned(), role));
                *text = "{value}".to_owned();
            }
        }
        Value::Array(items) if items.last().is_none_or(|it| it != "{more}") => {
            for (index, item) in items.iter_mut().enumerate() {
                take_roles(item, &format!("{place}/{index}"), roles);
            }
        }
        Value::Object(members) => {
            for (key, member) in members.iter_mut().filter(|it| !it.0.starts_with('{')) {
                take_roles(member, &pointer(place, key), roles);
            }
        }
        _ => {}
    }
}

fn day(source: &Source) -> Result<Date, ShapeError> {
    let text = source.text()?;
    let day = text.parse().ok().filter(|day: &Date| day.to_string() == text);
    day.ok_or_else(|| source.error("expected a date such as 2026-12-31"))
}

/// Whether the skeleton of a `page` lets it have a list of objects, or anything at all, besides its `rows`.
fn has_other_list(page: &Node, rows: &str) -> bool {
    let (rows, mut found) = (format!("{}{rows}", page.place), false);
    page.clone().visit(&mut |node| {
        found |= match &node.form {
            Form::Free => node.place != rows,
            Form::Each { item, .. } => !matches!(item.form, Form::Scalar),
            _ => false,
        };
    });
    found
}

fn dates(shape: &Shape, source: &Source) -> Result<Dates, ShapeError> {
    let mut object = source.object()?;
    let zone = object.optional("utc_offset", field::utc_offset)?;
    let times_in_utc = object.optional("times_in_utc", Source::flag)? == Some(true);
    source.require(!times_in_utc || zone.is_some(), "`times_in_utc` needs the bank's `utc_offset`")?;
    let Kind::Date { like, .. } = field::date(&mut only(object, ["like", "months"])?, shape.edition)?.0
    else {
        unreachable!("it was parsed as a date")
    };
    Ok(Dates { like, zone, times_in_utc })
}

fn amounts(shape: &Shape, source: &Source, is_csv: bool) -> Result<Amounts, ShapeError> {
    let mut object = source.object()?;
    let implied_decimals = object.optional("implied_decimals", |it| it.number(1..=6))?.unwrap_or(0) as u8;
    let blanks = words(&mut object, "blank")?;
    source.require(!blanks.concat().contains(char::is_numeric), "what stands for no amount has no digit")?;
    let Kind::Amount { like, .. } = field::amount(&mut only(object, ["like", "negative"])?, shape.edition)?.0
    else {
        unreachable!("it was parsed as an amount")
    };
    source.require(
        implied_decimals == 0 || like.decimals == 0,
        "`implied_decimals` needs a `like` without any",
    )?;
    let like = AmountLike { has_exponents: !is_csv && like.is_plain() && !like.has_negative(), ..like };
    Ok(Amounts { like, implied_decimals, blanks })
}

/// `object`, which may have only these `keys` left.
fn only<'a>(object: Object<'a>, keys: [&str; 2]) -> Result<Object<'a>, ShapeError> {
    match object.members.iter().find(|it| !keys.contains(&it.0.as_str())) {
        Some((_, other)) => Err(other.error("this key has no meaning here")),
        None => Ok(object),
    }
}

fn words(object: &mut Object, key: &str) -> Result<Vec<String>, ShapeError> {
    object.optional(key, |it| it.items(MAX_WORDS))?.unwrap_or_default().iter().map(Source::text).collect()
}

/// The words under two `keys`, each with whether it is the first key's.
fn sorted_words(table: &mut Object, keys: [&str; 2]) -> Result<Vec<(String, bool)>, ShapeError> {
    let mut words: Vec<(String, bool)> = Vec::new();
    for key in keys {
        for source in table.optional(key, |it| it.items(MAX_WORDS))?.unwrap_or_default() {
            let word = source.text()?;
            source.require(words.iter().all(|it| it.0 != word), "this word is given twice")?;
            words.push((word, key == keys[0]));
        }
    }
    Ok(words)
}
