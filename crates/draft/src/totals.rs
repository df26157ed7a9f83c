//! Finding the row with a list's total, among those that a prover could pick.

use blindnotary_shape::{Offer, Value};

/// A row in words, and its amount.
pub type Row = (String, i128);

/// Whether a word is a number such as an amount, a date or an account's, and not a short code.
pub fn is_figure(word: &str) -> bool {
    word.bytes().filter(u8::is_ascii_digit).count() >= 3
}

/// `text` without the digits of its figures, so that texts which differ only in those are equal.
pub fn without_figures(text: &str) -> String {
    let bare = |word: &str| match is_figure(word) {
        true => word.replace(|c: char| c.is_ascii_digit() || ",.".contains(c), ""),
        false => word.to_owned(),
    };
    Vec::from_iter(text.split_whitespace().map(bare)).join(" ")
}

/// The amount of an `offer`, or 0 if it has another kind of value.
pub fn amount(offer: &Offer) -> i128 {
    match offer.found.value {
        Value::Amount(units) => units,
        _ => 0,
    }
}

/// A row that has the sum of several neighbours, or that under the same words has one neighbour's amount in several lists.
pub fn find(lists: &[Vec<Row>]) -> Option<String> {
    let sums = Vec::from_iter(lists.iter().map(|rows| sums(rows)));
    let is_usual = |row: &str| {
        let has_it =
            |sums: &&Vec<(&str, usize)>| sums.iter().any(|it| without_figures(it.0) == without_figures(row));
        sums.iter().filter(has_it).count() > 1
    };
    sums.iter().find_map(|sums| {
        let is_total = |&&(row, parts): &&(&str, usize)| parts > 1 || is_usual(row);
        sums.iter().find(is_total).map(|it| it.0.to_owned())
    })
}

/// Each row whose amount is the sum of some just before or after it, which have other words, and how many those are.
fn sums(rows: &[Row]) -> Vec<(&str, usize)> {
    let words = Vec::from_iter(rows.iter().map(|row| without_figures(&row.0)));
    let parts = |total: usize, neighbours: &mut dyn Iterator<Item = usize>| {
        let mut sum: i128 = 0;
        let position = neighbours.take_while(|&it| words[it] != words[total]).position(|it| {
            sum = sum.saturating_add(rows[it].1);
            sum == rows[total].1
        });
        position.map(|position| position + 1)
    };
    let totals = (0..rows.len()).filter(|&it| rows[it].1 != 0).filter_map(|it| {
        let count = parts(it, &mut (0..it).rev()).max(parts(it, &mut (it + 1..rows.len())))?;
        Some((rows[it].0.as_str(), count))
    });
    totals.collect()
}
