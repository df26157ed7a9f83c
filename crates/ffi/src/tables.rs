//! The transactions that a proof shows.

use std::collections::HashMap;

use blindnotary_proof::{RowReport, TableReport};

/// The transactions of one account. Amounts are plain numbers, such as `-35.00`, and days are spelled `2026-10-31`.
#[derive(uniffi::Record)]
pub struct Table {
    /// What people call it.
    pub label: String,
    /// Whether the rows are proved to be all that the bank lists for this account and period.
    pub whole: bool,
    /// The number of rows, the period and whether they are whole, in words.
    pub summary: String,
    /// The period's first day, if the template states one.
    pub first_day: Option<String>,
    /// The period's last day.
    pub last_day: Option<String>,
    /// What the pages call the account, if they name it.
    pub account: Option<String>,
    /// The sum of the amounts above zero.
    pub money_in: String,
    /// The sum of those below zero, without its sign.
    pub money_out: String,
    /// In the bank's order.
    pub rows: Vec<Transaction>,
    /// The cells of each row that moved no money, such as a declined payment. No sum has them.
    #[uniffi(default = [])]
    pub uncounted: Vec<HashMap<String, String>>,
}

/// One row of a [`Table`].
#[derive(uniffi::Record)]
pub struct Transaction {
    /// The bank's own name for it.
    pub id: Option<String>,
    /// Its day.
    pub date: String,
    /// It is below zero if the money went out.
    pub amount: String,
    /// Its description.
    pub memo: String,
    /// The balance after it.
    pub balance: Option<String>,
    /// All of its values as the bank spells them, by their columns' titles or their keys.
    pub cells: HashMap<String, String>,
}

impl From<TableReport> for Table {
    fn from(table: TableReport) -> Self {
        let TableReport {
            label,
            whole,
            summary,
            from,
            to,
            account,
            money_in,
            money_out,
            rows,
            uncounted,
            ..
        } = table;
        let rows = rows.into_iter().map(|RowReport { id, date, amount, memo, balance, cells }| Transaction {
            id,
            date,
            amount,
            memo,
            balance,
            cells: cells.into_iter().collect(),
        });
        let rows = rows.collect();
        let uncounted = uncounted.into_iter().map(HashMap::from_iter).collect();
        Self {
            label,
            whole,
            summary,
            first_day: from,
            last_day: to,
            account,
            money_in,
            money_out,
            rows,
            uncounted,
        }
    }
}
