//! Which signs of a list's end can be trusted, in a table and in a list whose rows stay hidden.

use crate::interpret::Matched;
use crate::language::{End, Take};
use crate::{Page, Shape, Unmet};

/// Whether the `cursor` after a first page of so many `rows` is the number of a page or of a row. Rows can then move
/// from a later page to an earlier one, between the two requests.
pub fn is_position(cursor: &str, rows: usize) -> bool {
    cursor.parse().is_ok_and(|number: usize| number <= 2 || number.abs_diff(rows) <= 1)
}

/// What one page says of the length of a list that is to be whole.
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
}

impl Tally {
    /// The last key that leads to its list.
    pub fn name(&self) -> String {
        let keys = self.place.split('/').skip(4).flat_map(|it| it.split("~1"));
        keys.filter(|it| !it.is_empty() && it.parse::<usize>().is_err()).last().unwrap_or("list").to_owned()
    }
}

impl Shape {
    /// The tally of each list of all on a page of the request with this index, or that of a table which only its count
    /// can prove whole.
    pub fn tallies(&self, request: usize, page: &Page<&[u8]>) -> Result<Vec<Tally>, Unmet> {
        let matched = self.without_tests().match_page(&self.requests[request], page, None)?;
        if let Some((table, (rows, count))) = self.table(request).zip(matched.tally) {
            let place = format!("/requests/{request}/table");
            let tally = Tally { request, place, rows, count, cursor: None, is_outer: false, skips: false };
            return Ok(Vec::from_iter((!table.is_partial() && !table.has_balances()).then_some(tally)));
        }
        let lists = self.lists.iter().enumerate().filter(|(_, list)| list.request == request);
        let tallies =
            lists.filter(|(_, list)| matches!(list.take, Take::All(_))).map(|(index, list)| Tally {
                request,
                place: list.place.clone(),
                rows: rows_of(&matched, index),
                count: matched.counts.iter().find(|it| it.0 == index).map(|it| it.1),
                cursor: matched.cursor.clone().filter(|_| {
                    !matches!(list.take, Take::All(End::FewerThan(_)))
                        && !matched.flags.iter().any(|&(it, flag)| it == index && list.is_last(flag))
                }),
                is_outer: self.lists.iter().any(|inner| inner.parent == Some(index)),
                skips: list.skips,
            });
        Ok(tallies.collect())
    }
}

/// The rows of the list with this index, in `matched` or inside its rows.
fn rows_of(matched: &Matched, list: usize) -> usize {
    let inside = matched.rows.iter().flat_map(|row| &row.taken).map(|row| rows_of(row, list));
    matched.rows.iter().filter(|row| row.list == list).count() + inside.sum::<usize>()
}
