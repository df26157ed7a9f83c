//! Which of a table's rows are payments.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_shape::table::wording;
use serde_json::Value;

use crate::{
    Beside, Error, Result,
    interview::{Interview, shortened},
    table::{NONE, Roles, key},
    table_pages::{Pages, Record},
};

/// The most words of a column that is offered as a status.
const MOST_STATUSES: usize = 8;
/// How many memos a question shows.
const MOST_SHOWN: usize = 12;

/// The columns without a role or an answer that have so few words that they may say whether the money has moved.
pub fn statuses(interview: &Interview, pages: &Pages, roles: &Roles) -> Vec<(String, String)> {
    let open =
        pages.columns.iter().filter(|it| it.is_of_row && roles.iter().all(|role| role.0.name != it.name));
    let open = open.filter(|it| !interview.is_held(&it.name) && !interview.is_freed(&it.name));
    let worded = open.map(|it| (it, BTreeSet::from_iter(it.texts.iter().map(String::as_str))));
    let is_few = |words: &BTreeSet<&str>| (1..=MOST_STATUSES).contains(&words.len());
    let few = worded
        .filter(|(column, words)| is_few(words) && words.len() < pages.records.len() && !column.has_number);
    few.map(|(it, words)| (it.name.clone(), shortened(&Vec::from_iter(words).join(", ")))).collect()
}

/// Has the author sort every word of `column` in these `rows` under one of two `keys`, each with what it means.
pub fn sort_words(
    interview: &mut Interview,
    table: &mut Value,
    (rows, column): (&[&Record], &str),
    keys: [(&str, &str); 2],
) -> Result<()> {
    let mut left = BTreeSet::from_iter(rows.iter().map(|row| row.text(column)));
    for (name, meaning) in keys {
        let text = format!(
            "With which words under {column} {meaning}? Part them by |, and add any that no sample has"
        );
        let choices =
            left.iter().map(|it| (it.to_string(), if it.is_empty() { "a blank" } else { "" }.to_owned()));
        let words = match left.is_empty() {
            true => interview.setting(&key(interview, name)),
            false => interview.answer(key(interview, name), text, choices.collect()),
        };
        let Some(words) = words else { return Ok(()) };
        table[name] = words.split('|').map(str::trim).collect();
        left.retain(|word| words.split('|').all(|it| it.trim() != *word));
    }
    let [(one, _), (other, _)] = keys;
    let unsorted = |word| Error(format!("{column} has {word:?}. Add that to table.{one} or table.{other}"));
    left.first().map_or(Ok(()), |word| Err(unsorted(word)))
}

/// The rows that aren't lines such as a total. The words of those lines go into the `table`.
pub fn without_lines<'p>(
    interview: &mut Interview,
    table: &mut Value,
    pages: &'p Pages,
    roles: &Roles,
) -> Result<Vec<&'p Record>> {
    let words = |row: &Record| {
        let texts = |role: &str| {
            let texts = roles.iter().filter(|it| it.1 == role).map(|it| row.text(&it.0.name));
            Vec::from_iter(texts.filter(|it| !it.is_empty())).join(" ")
        };
        wording(&Some(texts("memo")).filter(|it| !it.is_empty()).unwrap_or_else(|| texts("date")))
    };
    let mut owners: BTreeMap<String, BTreeSet<usize>> = BTreeMap::new();
    pages.records.iter().for_each(|row| _ = owners.entry(words(row)).or_default().insert(row.customer));
    let customers = BTreeSet::from_iter(pages.records.iter().map(|row| row.customer));
    let is_shared = |text: &str| owners[text].len() >= customers.len().min(2);
    let of_customer = |&it: &usize| Vec::from_iter(pages.records.iter().filter(|row| row.customer == it));
    let lists = Vec::from_iter(customers.iter().map(of_customer));
    let suspects = Vec::from_iter(lists.iter().flat_map(|rows| suspects(rows, roles)));

    let edges = lists
        .iter()
        .flat_map(|rows| rows.iter().take(2).chain(rows.iter().rev().take(3)))
        .map(|it| words(it));
    let mut offered =
        Vec::from_iter(suspects.iter().map(|it| words(it)).chain(edges.filter(|it| is_shared(it))));
    offered.extend(owners.keys().filter(|it| owners[*it].len() == customers.len()).cloned());
    let mut seen = BTreeSet::new();
    offered.retain(|it| it.contains(char::is_alphabetic) && seen.insert(it.clone()));
    let name = key(interview, "no_payments");
    let text = "Which rows are no payments, but a balance or a total? Give their descriptions, parted by |";
    let choices = offered.iter().take(MOST_SHOWN).map(|it| (it.clone(), String::new()));
    let choices = choices.chain([(NONE.to_owned(), "every row is a payment".to_owned())]).collect();
    let answer = match offered.is_empty() {
        true => interview.setting(&name).or(Some(NONE)),
        false => interview.answer(name, text.to_owned(), choices),
    };
    let Some(answer) = answer else { return Ok(Vec::new()) };
    let lines = Vec::from_iter(answer.split('|').filter(|_| answer != NONE).map(wording));
    if let Some(line) = lines.iter().find(|it| !owners.contains_key(*it) || it.is_empty()) {
        return Err(Error(format!(
            "no sample has a row with the description {line:?}, which table.no_payments names"
        )));
    }
    let left = Vec::from_iter(suspects.iter().filter(|row| !lines.contains(&words(row))));
    let is_usual =
        |row: &&&&Record| left.iter().any(|it| it.customer != row.customer && words(it) == words(row));
    let usual = Vec::from_iter(left.iter().filter(is_usual).map(|row| row.to_string()));
    if !usual.is_empty() {
        interview.doubt(
            Beside::of_rows("table.totals".to_owned(), usual[0].clone(), usual),
            "rows count as payments whose amounts are their own balances, or the sums of other rows",
            "give their descriptions as table.no_payments, or their column as table.status",
        )?;
    }
    if !lines.is_empty() {
        table["no_payments"] = lines.clone().into();
    }
    Ok(pages.records.iter().filter(|row| !lines.contains(&words(row))).collect())
}

/// Those of one customer's `rows` whose amount is the row's own balance, or the sum of several others in its column.
fn suspects<'p>(rows: &[&'p Record], roles: &Roles) -> Vec<&'p Record> {
    // Amounts of one column have one spelling, so their digits will do.
    let number = |text: &str| {
        let size: Option<i128> =
            String::from_iter(text.chars().filter(char::is_ascii_digit).take(30)).parse().ok();
        size.map_or(0, |size| if text.contains(['-', '(', '−']) { -size } else { size })
    };
    let balance = roles.iter().find(|it| it.1 == "balance");
    let mut found = Vec::new();
    for (column, _) in roles.iter().filter(|it| ["amount", "debit"].contains(&it.1)) {
        let amounts = Vec::from_iter(rows.iter().map(|row| number(row.text(&column.name))));
        // All amounts, those above zero and those below, where a total would have two or more parts.
        let sums = [0, 1, -1].map(|sign: i128| {
            let parts = amounts.iter().filter(|&&it| it != 0 && it.signum() != -sign);
            (parts.clone().count() > 2).then(|| parts.sum::<i128>())
        });
        let is_suspect = |(row, amount): &(&&Record, &i128)| {
            sums.contains(&Some(2 * **amount))
                || balance.is_some_and(|it| number(row.text(&it.0.name)).abs() == amount.abs())
        };
        found.extend(rows.iter().zip(&amounts).filter(|it| *it.1 != 0).filter(is_suspect).map(|it| *it.0));
    }
    found
}

/// Each customer's texts in this `column`.
pub fn by_customer<'p>(pages: &'p Pages, column: &str) -> Vec<Vec<&'p str>> {
    let mut lists: BTreeMap<usize, Vec<&str>> = BTreeMap::new();
    pages.records.iter().for_each(|row| lists.entry(row.customer).or_default().push(row.text(column)));
    lists.into_values().collect()
}
