//! The pages of a table. Each must have the rows that serde_json or the csv crate finds, and a list that is whole
//! must have every row once, in whatever order they came.
#![no_main]

use std::sync::LazyLock;

use blindnotary_fuzz::{
    NOW_MS, SEPARATOR,
    cases::{self, Case},
    choose,
};
use blindnotary_shape::table::Fetch;
use serde_json::Value;

static CASES: LazyLock<Vec<Case>> = LazyLock::new(cases::tables);

/// The amount of each row of JSON, unless serde_json can't hold one of the page's values.
fn amounts(body: &[u8]) -> Option<Vec<f64>> {
    let page: Value = serde_json::from_slice(body).ok()?;
    let amount = |row: &Value| row["sum"].as_f64().or_else(|| row["sum"].as_str()?.trim().parse().ok());
    page["rows"].as_array().expect("the page has rows").iter().map(amount).collect()
}

/// How many lines of CSV start with a date.
fn dated_lines(body: &[u8]) -> usize {
    let mut reader = csv::ReaderBuilder::new().delimiter(b';').flexible(true).from_reader(body);
    let is_date = |cell: &[u8]| cell.iter().filter(|byte| byte.is_ascii_digit()).count() >= 6;
    reader.byte_records().flatten().filter(|line| is_date(&line[0])).count()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((Case { template, .. }, bodies)) = choose(&CASES, input) else { return };
    let shape = template.shape().unwrap();
    let table = shape.table(0).unwrap();
    let mut pages = Vec::new();
    for body in bodies.split(|&byte| byte == SEPARATOR).take(template.pages_of(0).count()) {
        let Ok(page) = table.read(shape, body) else { return };
        if !page.changes.is_empty() {
            let Ok(changed) = shape.ignoring(&page.changes.keys().cloned().collect()) else { return };
            let again = changed.table(0).unwrap().read(&changed, body).expect("its changes are allowed");
            assert!(again.changes.is_empty() && again.rows == page.rows, "{page:?}\n{again:?}");
        } else if template.requests()[0].page_type() == Some("text/csv") {
            assert_eq!(page.rows.len(), dated_lines(body));
        } else if let Some(amounts) = amounts(body) {
            assert_eq!(page.rows.len(), amounts.len());
            for (row, amount) in page.rows.iter().zip(amounts) {
                assert!((row.amount as f64 / 100.0 - amount).abs() <= 0.01 + amount.abs() / 1e12, "{row:?}");
            }
        }
        pages.push(page);
    }

    let fetch = Fetch { time_ms: NOW_MS, is_account_given: false, is_chosen: false };
    let joined = table.join(pages.clone(), fetch);
    let is_whole = joined.gaps.is_empty();
    let payments = pages.iter().flat_map(|page| &page.rows).filter(|row| !joined.uncounted.contains(row));
    assert!(!is_whole || joined.rows.iter().eq(payments));
    pages.iter_mut().for_each(|page| page.rows.reverse());
    assert_eq!(table.join(pages.clone(), fetch).gaps.is_empty(), is_whole);
    if is_whole && pages[0].count.is_some() && pages[0].rows.pop().is_some() {
        assert!(!table.join(pages, fetch).gaps.is_empty());
    }
});
