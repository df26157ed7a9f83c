//! A proof's documents and tables, for the borrower to read before sharing them.

use base64::{Engine, prelude::BASE64_STANDARD};
use blindnotary_proof::{DocumentReport, Report, RowReport, TableReport};

use super::values::grouped;
use crate::{Block, Row, RowsKind, Style::Foreign};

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
        extension: extension.to_owned(),
        base64,
    };
    let row = |it: &RowReport| {
        Row::new(Foreign.of(format!("{} {}", it.date, it.memo)), Foreign.of(grouped(it.amount.clone())))
    };
    let of_table = |table: &TableReport| {
        let rows = Vec::from_iter(table.rows.iter().take(FIRST_ROWS).map(row));
        let heading = Some(format!("The first {} of {} transactions", rows.len(), table.rows.len()));
        let first = (!rows.is_empty()).then_some(Block::Rows { kind: RowsKind::Extras, heading, rows });
        first.into_iter().chain([copy(&table.label, "csv", BASE64_STANDARD.encode(table.to_csv()))])
    };
    let files = files(report).map(|it| copy(&it.label, &it.extension, it.base64.clone()));
    report.tables.iter().flat_map(of_table).chain(files).collect()
}
