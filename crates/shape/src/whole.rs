//! Which signs of a list's end can be trusted, in a table and in a list whose rows stay hidden.

use std::collections::BTreeSet;

use crate::interpret::{Matched, Row};
use crate::language::{End, Kind, Take};
use crate::{Page, Shape, Unmet};

/// Whether the `cursor` after a first page of so many `rows` is the number of a page or of a row. Rows can then move
/// from a later page to an earlier one, between the two requests.
pub fn is_position(cursor: &str, rows: usize) -> bool {
    cursor.parse().is_ok_and(|number: usize| number <= 2 || number.abs_diff(rows) <= 1)
}

/// Whether the ids of some customers' rows, each in order, may be only positions: they count up from 0 or 1, or two customers
/// share one. A row that moves to another page would then get another id, and count twice.
pub fn may_be_positions(customers: &[Vec<&str>]) -> bool {
    let counts_rows = |ids: &Vec<&str>| {
        let number = |id: &&str| id.rsplit(|c: char| !c.is_ascii_digit()).next()?.parse::<usize>().ok();
        let numbers = Option::<Vec<_>>::from_iter(ids.iter().map(number)).unwrap_or_default();
        let are_neighbours = numbers.windows(2).all(|pair| pair[0].abs_diff(pair[1]) == 1);
        are_neighbours && numbers.iter().min().is_some_and(|&least| least <= 1)
    };
    let of_each = Vec::from_iter(customers.iter().flat_map(BTreeSet::from_iter).filter(|id| !id.is_empty()));
    let are_shared = BTreeSet::from_iter(&of_each).len() < of_each.len();
    are_shared || !of_each.is_empty() && customers.iter().filter(|ids| !ids.is_empty()).all(counts_rows)
}

/// What one page says of a list's length and of its rows' ids.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tally {
    /// The index of its request.
    pub request: usize,
    /// A JSON pointer to the list's keys in the template, or to the table.
    pub place: String,
    /// Its rows on this page, whether or not they count.
    pub rows: usize,
    /// How many rows the page says that it has.
    pub count: Option<usize>,
    /// What asks for the next page, if the list goes on by a cursor.
    pub cursor: Option<String>,
    /// Whether its rows have lists of their own.
    pub is_outer: bool,
    /// Whether some of its rows may go uncounted.
    pub skips: bool,
    /// The ids that keep its rows from counting twice, if it is hidden.
    pub ids: Vec<String>,
}

impl Tally {
    /// The last key that leads to its list.
    pub fn name(&self) -> String {
        let keys = self.place.split('/').skip(4).flat_map(|it| it.split("~1"));
        keys.filter(|it| !it.is_empty() && it.parse::<usize>().is_err()).last().unwrap_or("list").to_owned()
    }
}

impl Shape {
    /// The tally of each list that takes several rows on a page of the request with this index, or that of a table
    /// which is to be whole.
    pub fn tallies(&self, request: usize, page: &Page<&[u8]>) -> Result<Vec<Tally>, Unmet> {
        let matched = self.without_tests().match_page(&self.requests[request], page, None)?;
        if let Some((table, (rows, count))) = self.table(request).zip(matched.tally) {
            let place = format!("/requests/{request}/table");
            let tally = Tally {
                request,
                place,
                rows,
                count,
                cursor: None,
                is_outer: false,
                skips: false,
                ids: Vec::new(),
            };
            return Ok(Vec::from_iter((!table.is_partial()).then_some(tally)));
        }
        let lists = self.lists.iter().enumerate().filter(|(_, list)| list.request == request);
        let tallies = lists.filter(|(_, list)| list.take != Take::One).map(|(index, list)| Tally {
            request,
            place: list.place.clone(),
            rows: rows_of(&matched, index).len(),
            count: matched.counts.iter().find(|it| it.0 == index).map(|it| it.1),
            cursor: matched.cursor.clone().filter(|_| {
                !matches!(list.take, Take::All(End::FewerThan(_)))
                    && !matched.flags.iter().any(|&(it, flag)| it == index && list.is_last(flag))
            }),
            is_outer: self.lists.iter().any(|inner| inner.parent == Some(index)),
            skips: list.skips,
            ids: rows_of(&matched, index)
                .into_iter()
                .flat_map(|row| row.taken.iter().flat_map(|it| &it.values))
                .filter(|(field, _)| {
                    list.distinct == Some(*field) && matches!(self.fields[*field].kind, Kind::Id)
                })
                .map(|(_, found)| found.spelling.clone())
                .collect(),
        });
        Ok(tallies.collect())
    }
}

/// The rows of the list with this index, in `matched` or inside its rows.
fn rows_of(matched: &Matched, list: usize) -> Vec<&Row> {
    let inside = matched.rows.iter().flat_map(|row| &row.taken).flat_map(|row| rows_of(row, list));
    matched.rows.iter().filter(|row| row.list == list).chain(inside).collect()
}
