//! The tables that a proof shows, for reports and terminals.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use blindnotary_template::{
    Template,
    shape::{
        NewName, Shape, Unmet, decimal,
        table::{Fetch, Gap, Joined, RowKind, Sighting, Table, TablePage, TableRow},
    },
};
use serde::Serialize;

use super::framing::Head;
use crate::{
    Contents,
    error::{Error, Kind, Result},
    view::{in_quotes, quoted},
};

/// How many values of one change an officer is shown, and how many characters of each.
const MOST_SIGHTINGS: usize = 3;
const MOST_QUOTED: usize = 200;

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
    /// The payments, in the bank's order.
    pub rows: Vec<RowReport>,
    /// The cells of each row that moved no money, such as a declined payment or a line with a balance. No sum has them.
    pub uncounted: Vec<BTreeMap<String, String>>,
    /// Why a proof with this table isn't valid.
    #[serde(skip)]
    faults: Vec<Gap>,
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
    /// The balance after it, as a plain number, which is below zero if it is owed.
    pub balance: Option<String>,
    /// All of its values as the bank spells them, by their columns' titles or their keys.
    pub cells: BTreeMap<String, String>,
}

/// Reads a page of `table`, of which `shape` must already allow every change.
pub(super) fn read_page(shape: &Shape, table: &Table, response: (&Head, &[u8])) -> Result<TablePage> {
    let page = read_changed(shape, table, response)?;
    if page.changes.is_empty() {
        Ok(page)
    } else {
        Err(unread(&Unmet::NewNames(page.changes.into_keys().collect())))
    }
}

/// Reads a page of `table`, whatever its changes.
pub(super) fn read_changed(shape: &Shape, table: &Table, (head, body): (&Head, &[u8])) -> Result<TablePage> {
    let page = table.read(shape, body).map_err(|unmet| unread(&unmet))?;
    Ok(TablePage { may_be_cut: page.may_be_cut && !head.bounds_body(), ..page })
}

fn unread(unmet: &Unmet) -> Error {
    Kind::Disclosure.error(format_args!("a table doesn't meet the template: {unmet}"))
}

/// A row's cells by their names. Of two that are spelled alike, as `a.b` and the `b` in `a` are, the second gets a mark.
fn by_name(cells: Vec<(String, String)>) -> BTreeMap<String, String> {
    let mut named = BTreeMap::new();
    for (index, (name, text)) in cells.into_iter().enumerate() {
        named.insert(if named.contains_key(&name) { format!("{name} ({index})") } else { name }, text);
    }
    named
}

/// Some `gaps`, as the end of a sentence.
fn causes(gaps: &[Gap]) -> String {
    Vec::from_iter(gaps.iter().map(Gap::to_string)).join("; and ")
}

impl Contents {
    /// For each of these changes that a table has, sentences with its value and its row.
    pub(crate) fn sightings(&self, names: &BTreeSet<NewName>) -> BTreeMap<NewName, Vec<String>> {
        let mut told: BTreeMap<NewName, Vec<String>> = BTreeMap::new();
        let Some(shape) = self.template().and_then(Template::shape).filter(|_| !names.is_empty()) else {
            return told;
        };
        for (table, body) in self.documents().filter_map(|(it, _, body)| Some((it.table.as_ref()?, body))) {
            let Ok(TablePage { rows, changes, .. }) = table.read(shape, body) else { continue };
            for (name, sightings) in changes {
                let sentences = sightings.iter().map(|Sighting { row, value }| {
                    let place = row.map_or("The page".to_owned(), |row| match &rows[row] {
                        TableRow { kind: RowKind::Payment, date, amount, memo, .. } => {
                            format!(
                                "The payment of {} on {date}, {},",
                                decimal(*amount, table.decimals()),
                                brief(memo)
                            )
                        }
                        TableRow { memo, .. } => format!("The uncounted row {}", brief(memo)),
                    });
                    let value = value.as_deref().map(|it| brief(it.trim_matches('"')));
                    format!("{place} has {} there.", value.as_deref().unwrap_or("nothing"))
                });
                let known = told.entry(name).or_default();
                known.extend(sentences.take(MOST_SIGHTINGS - known.len()));
            }
        }
        told
    }
}

fn brief(text: &str) -> String {
    let end = text.char_indices().nth(MOST_QUOTED);
    in_quotes(&end.map_or_else(|| text.to_owned(), |(end, _)| format!("{}…", &text[..end])))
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
        let (is_account_given, is_chosen) =
            (template.gives_account_of(request_index), template.is_chosen(request_index));
        let Joined { rows, uncounted, account, mut gaps } =
            table.join(pages, Fetch { time_ms, is_account_given, is_chosen });
        let plain = |units| decimal(units, table.decimals());
        let total = |sign: i128| plain(rows.iter().map(|row| (sign * row.amount).max(0)).sum());
        let (money_in, money_out) = (total(1), total(-1));
        let (from, to) = table.period().map(|it| (it.start().to_string(), it.end().to_string())).unzip();
        let count = match rows.len() {
            1 => "1 transaction".to_owned(),
            count => format!("{count} transactions"),
        };
        let period =
            table.period().map(|it| format!(" from {} to {}", it.start(), it.end())).unwrap_or_default();
        let others = match uncounted.len() {
            0 => String::new(),
            1 => ", and 1 row that moved no money".to_owned(),
            count => format!(", and {count} rows that moved no money"),
        };
        let summary = match gaps.first() {
            None => format!("{count}{period}{others}. The list is proved whole."),
            Some(gap) if gap.is_omission() => {
                format!("The list may be partial: {}. It has {count}{period}{others}.", causes(&gaps))
            }
            Some(_) => {
                format!("Don't rely on these figures: {}. It has {count}{period}{others}.", causes(&gaps))
            }
        };
        let rows = rows.into_iter().map(|row| RowReport {
            id: row.id,
            date: row.date.to_string(),
            amount: plain(row.amount),
            memo: row.memo,
            balance: row.balance.map(plain),
            cells: by_name(row.cells),
        });
        let whole = gaps.is_empty();
        gaps.retain(|gap| !(table.is_partial() && gap.is_omission()));
        Some(Self {
            label: document.label.clone(),
            request_index,
            whole,
            summary,
            from,
            to,
            account,
            money_in,
            money_out,
            rows: rows.collect(),
            uncounted: uncounted.into_iter().map(|row| by_name(row.cells)).collect(),
            faults: gaps,
        })
    }

    /// Its rows as CSV. A text that a spreadsheet would run as a formula gets an apostrophe before it, also after a
    /// character at which some spreadsheet would cut the cell.
    pub fn to_csv(&self) -> String {
        self.csv_with(&[], &[])
    }

    /// Like [`TableReport::to_csv`], with every cell as the bank spells it, and with the uncounted rows.
    pub fn to_full_csv(&self) -> String {
        self.csv_with(&self.columns(), &self.uncounted)
    }

    /// The name of each cell that any row has.
    pub(crate) fn columns(&self) -> Vec<&str> {
        let all = self.rows.iter().map(|row| &row.cells).chain(&self.uncounted);
        Vec::from_iter(BTreeSet::from_iter(all.flat_map(BTreeMap::keys).map(String::as_str)))
    }

    fn csv_with(&self, columns: &[&str], uncounted: &[BTreeMap<String, String>]) -> String {
        let cell = |text: &str| {
            let guarded = text.split_inclusive([';', ',', '\t', '\r', '\n']).flat_map(|piece| {
                let start = piece.trim_start_matches(|c: char| c.is_whitespace() || c == '"');
                [
                    if start.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']) {
                        "'"
                    } else {
                        ""
                    },
                    piece,
                ]
            });
            format!("\"{}\"", String::from_iter(guarded).replace('"', "\"\""))
        };
        let more = |cells: &BTreeMap<String, String>| {
            String::from_iter(
                columns.iter().map(|&it| format!(",{}", cell(cells.get(it).map_or("", String::as_str)))),
            )
        };
        let line = |RowReport { id, date, amount, memo, balance, cells, .. }: &RowReport| {
            let [id, balance] = [id, balance].map(|it| it.as_deref().unwrap_or_default());
            format!("{date},{amount},{balance},{},{}{}\r\n", cell(memo), cell(id), more(cells))
        };
        let titles = String::from_iter(columns.iter().map(|it| format!(",{}", cell(it))));
        let lines =
            self.rows.iter().map(line).chain(uncounted.iter().map(|it| format!(",,,,{}\r\n", more(it))));
        format!("date,amount,balance,memo,id{titles}\r\n{}", String::from_iter(lines))
    }

    /// Fails unless it is whole, or at worst lacks rows and its template says that it may be partial.
    pub(crate) fn check(&self) -> Result<()> {
        let Some(worst) = self.faults.first() else { return Ok(()) };
        let verdict = if worst.is_omission() { "isn't proved whole" } else { "can't be relied on" };
        let problem = format!("{} {verdict}, since {}", in_quotes(&self.label), causes(&self.faults));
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
