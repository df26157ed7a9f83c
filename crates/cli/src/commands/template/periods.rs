//! Whether a bank heeds both days of a table's period, and includes them. A draft asks it for shorter periods.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_proof::{RowReport, TableReport, Trial};

use crate::failure::Failure;

fn days(table: &TableReport) -> BTreeSet<&str> {
    table.rows.iter().map(|row| row.date.as_str()).collect()
}

/// For each whole table with a period, the customer whose payments have the most days, and their table.
pub fn to_check(trials: &[Trial]) -> impl Iterator<Item = (usize, &TableReport)> {
    let tables =
        trials.iter().enumerate().flat_map(|(customer, it)| it.tables.iter().map(move |it| (customer, it)));
    let mut tables = Vec::from_iter(tables.filter(|(_, table)| table.whole && table.from.is_some()));
    tables.sort_by_key(|(_, table)| days(table).len());
    BTreeMap::from_iter(tables.into_iter().map(|it| (it.1.request_index, it))).into_values()
}

/// A period that starts later and one that ends sooner, each on a day with a payment, and without another such day.
pub fn shorter(table: &TableReport) -> Vec<[&str; 2]> {
    let days = Vec::from_iter(days(table));
    let (Some(from), Some(to), true) = (&table.from, &table.to, days.len() > 1) else { return Vec::new() };
    vec![[days[days.len() / 2], to], [from, days[days.len() / 2 - 1]]]
}

/// Fails unless the `trial` of the days `from` and `to` has just those payments of the longer `table`.
pub fn compare(table: &TableReport, [from, to]: [&str; 2], trial: &Trial) -> Result<(), Failure> {
    let payments = |rows: &[RowReport]| {
        let within = rows.iter().filter(|row| (from..=to).contains(&row.date.as_str()));
        let mut payments = Vec::from_iter(within.map(|row| (row.date.clone(), row.amount.clone())));
        payments.sort();
        payments
    };
    let expected = payments(&table.rows);
    let cause = match trial.tables.iter().find(|it| it.request_index == table.request_index) {
        Some(found) if payments(&found.rows) == expected => return Ok(()),
        Some(found) => format!(
            "it gave {} payments, and the longer period has {} there",
            found.rows.len(),
            expected.len()
        ),
        None => trial.problems.join(". "),
    };
    let problem = format!(
        "nothing is written, since the bank doesn't take the request's two days for the period's first and last. Asked \
         for {from} to {to}, {cause}. Check the days' names in the request, table.date and any table.utc_offset, or set \
         table.partial=true"
    );
    Err(Failure::local("template", problem))
}
