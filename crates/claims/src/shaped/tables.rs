//! The tables that a proof shows, for reports and terminals.

use std::{collections::BTreeMap, fmt};

use blindnotary_template::{
    Template,
    shape::{
        Shape, Unmet, decimal,
        table::{Gap, Table, TablePage},
    },
};
use serde::Serialize;

use crate::{
    error::{Kind, Result},
    view::{in_quotes, quoted},
};

/// The transactions that a template's proof shows, from all pages of one request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct TableReport {
    /// What people call it. It isn't escaped.
    pub label: String,
    /// Its request's index in the template, from 0.
    pub request_index: usize,
    /// Whether the rows are proved to be all that the bank lists for this account and period.
    pub whole: bool,
    /// The number of rows, the period and whether they are whole, in words.
    pub summary: String,
    /// The period's first day, such as `2026-10-01`, if the template states one.
    pub from: Option<String>,
    /// The period's last day.
    pub to: Option<String>,
    /// What the pages call the account, if they name it. It isn't escaped.
    pub account: Option<String>,
    /// The sum of the amounts above zero, as a plain number.
    pub money_in: String,
    /// The sum of those below zero, without its sign.
    pub money_out: String,
    /// In the bank's order.
    pub rows: Vec<RowReport>,
    /// Why a proof with this table isn't valid.
    #[serde(skip)]
    fault: Option<Gap>,
}

/// One transaction. Its texts are the bank's or a payer's, and aren't escaped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct RowReport {
    /// The bank's own name for it.
    pub id: Option<String>,
    /// Its day, such as `2026-10-31`.
    pub date: String,
    /// A plain number, which is below zero if the money went out, such as `-35.00`.
    pub amount: String,
    /// Its description.
    pub memo: String,
    /// The balance after it, as a plain number.
    pub balance: Option<String>,
    /// All of its values as the bank spells them, by their columns' titles or their keys.
    pub cells: BTreeMap<String, String>,
}

/// Reads a page of `table`, of which `shape` must already allow every change.
pub(super) fn read_page(shape: &Shape, table: &Table, body: &[u8]) -> Result<TablePage> {
    let page = table.read(shape, body).and_then(|page| match page.new_names.is_empty() {
        true => Ok(page),
        false => Err(Unmet::NewNames(page.new_names)),
    });
    page.map_err(|unmet| Kind::Disclosure.error(format_args!("a table doesn't meet the template: {unmet}")))
}

impl TableReport {
    /// Joins the `pages` of the request with this index, if it has a table. They were fetched from `time_ms` on.
    pub(super) fn new(
        template: &Template,
        request_index: usize,
        pages: Vec<TablePage>,
        time_ms: u64,
    ) -> Option<Self> {
        let shape = template.shape()?;
        let (document, table) = (shape.document(request_index)?, shape.table(request_index)?);
        let joined = table.join(pages, time_ms, template.gives_account_of(request_index));
        let plain = |units| decimal(units, table.decimals());
        let total = |sign: i128| plain(joined.rows.iter().map(|row| (sign * row.amount).max(0)).sum());
        let (money_in, money_out) = (total(1), total(-1));
        let (from, to) = table.period().map(|it| (it.start().to_string(), it.end().to_string())).unzip();
        let count = match joined.rows.len() {
            1 => "1 transaction".to_owned(),
            count => format!("{count} transactions"),
        };
        let period = table.period().map(|it| format!(" from {} to {}", it.start(), it.end()));
        let verdict = match joined.gap {
            None => "The list is proved whole".to_owned(),
            Some(gap) => format!("The list may be partial: {gap}"),
        };
        let rows = joined.rows.into_iter().map(|row| RowReport {
            id: row.id,
            date: row.date.to_string(),
            amount: plain(row.amount),
            memo: row.memo,
            balance: row.balance.map(plain),
            cells: row.cells,
        });
        Some(Self {
            label: document.label.clone(),
            request_index,
            whole: joined.gap.is_none(),
            summary: format!("{count}{}. {verdict}.", period.unwrap_or_default()),
            from,
            to,
            account: joined.account,
            money_in,
            money_out,
            rows: rows.collect(),
            fault: joined.gap.filter(|&gap| gap != Gap::Partial),
        })
    }

    /// Its rows as CSV. A text that a spreadsheet would run as a formula starts with an apostrophe.
    pub fn to_csv(&self) -> String {
        let cell = |text: &str| {
            let guard = if text.starts_with(['=', '+', '-', '@']) { "'" } else { "" };
            format!("\"{guard}{}\"", text.replace('"', "\"\""))
        };
        let line = |RowReport { id, date, amount, memo, balance, .. }: &RowReport| {
            let [id, balance] = [id, balance].map(|it| it.as_deref().unwrap_or_default());
            format!("{date},{amount},{balance},{},{}\r\n", cell(memo), cell(id))
        };
        "date,amount,balance,memo,id\r\n".to_owned() + &String::from_iter(self.rows.iter().map(line))
    }

    /// Fails unless it is whole, or is one account's and its template says that it may be partial.
    pub(crate) fn check(&self) -> Result<()> {
        let Some(gap) = self.fault else { return Ok(()) };
        let problem = format_args!("{} isn't proved whole, since {gap}", in_quotes(&self.label));
        Err(Kind::Response.error(problem).because("partial"))
    }
}

impl fmt::Display for TableReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Table     {}: {}", quoted(&self.label), self.summary)?;
        write!(f, "\n            {} came in, and {} went out", self.money_in, self.money_out)?;
        self.account.iter().try_for_each(|account| write!(f, ", in the account {}", in_quotes(account)))
    }
}
