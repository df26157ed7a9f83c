//! A proof's documents and tables, for the borrower to read before sharing them.

use base64::{Engine, prelude::BASE64_STANDARD};
use blindnotary_proof::{DocumentReport, Piece, Report, RowReport, TableReport};
use blindnotary_template::Template;

use super::values::grouped;
use crate::{
    Block, Row, RowsKind,
    Style::{Foreign, Plain},
};

/// How many of a table's rows are on the screen. Its copy has them all.
const FIRST_ROWS: usize = 5;

/// The documents that are no table's pages.
pub(super) fn files(report: &Report) -> impl Iterator<Item = &DocumentReport> {
    report
        .documents
        .iter()
        .filter(|it| report.tables.iter().all(|table| table.request_index != it.request_index))
}

pub(super) fn blocks(report: &Report) -> Vec<Block> {
    let copy = |label: &str, extension: &str, base64| Block::File {
        label: format!("Read a copy of “{label}”"),
        name: label.to_owned(),
        extension: extension.to_owned(),
        base64,
    };
    let of_table = |table: &TableReport| {
        let account = table.account.iter().map(|it| Row::new(Plain.of("Account"), Foreign.of(it)));
        let rows = Vec::from_iter(account.chain(table.rows.iter().take(FIRST_ROWS).map(row)));
        let count = table.rows.len();
        let heading = Some(format!("The first {} of {count} transactions", count.min(FIRST_ROWS)));
        let first = (!rows.is_empty()).then_some(Block::Rows { kind: RowsKind::Extras, heading, rows });
        let rest = Block::quiet("“Details” has each of these pages exactly as it will be shared.");
        first
            .into_iter()
            .chain([rest, copy(&table.label, "csv", BASE64_STANDARD.encode(table.to_full_csv()))])
    };
    let files = files(report).map(|it| copy(&it.label, &it.extension, it.base64.clone()));
    report.tables.iter().flat_map(of_table).chain(files).collect()
}

/// A transaction with all of its cells.
fn row(RowReport { date, amount, memo, cells, .. }: &RowReport) -> Row {
    let others = cells.iter().filter(|it| ![date, memo].contains(&it.1));
    let lines =
        [grouped(amount.clone())].into_iter().chain(others.map(|(name, text)| format!("{name}: {text}")));
    Row::new(Foreign.of(format!("{date} {memo}")), Foreign.of(Vec::from_iter(lines).join("\n")))
}

/// Puts the text of each page of a table in its response, where a host draws it.
pub(super) fn spell_out(template: &Template, report: &mut Report) {
    for table in &report.tables {
        let pages = report.documents.iter().filter(|it| it.request_index == table.request_index);
        // Each fetch of a page has the same text.
        let sessions = report.sessions.iter_mut().filter(|it| it.request_index == table.request_index);
        for (session, page) in sessions.step_by(template.fetches()).zip(pages) {
            let bytes = BASE64_STANDARD.decode(&page.base64).expect("a report's documents are in Base64");
            session.response.body = vec![Piece::Text(String::from_utf8_lossy(&bytes).into_owned())];
        }
    }
}
