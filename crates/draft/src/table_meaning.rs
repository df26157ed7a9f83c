//! What a table's amounts mean: their signs, their unit, and whether its balances are owed.
//!
//! Nothing is guessed. The verifier's own reader reads the samples under each meaning that the columns could have, and
//! only one may fit both the payments that the author points at and the bank's own sums.

use blindnotary_shape::{
    Shape, decimal,
    like::AmountLike,
    table::{Fetch, Gap, Joined, TablePage},
};
use serde_json::{Value, json};

use crate::{
    Error, Result, Sample,
    interview::Interview,
    spelling::Written,
    table::{NONE, key},
};

/// The most decimals of an amount.
const DECIMALS: u8 = 6;
/// The most columns of amounts. Each doubles the meanings.
const MOST_COLUMNS: usize = 4;

/// The true values of some payments out, below zero, and in, each with [`DECIMALS`]. A side without any has no payments.
pub struct Pointed([Vec<i128>; 2]);

impl Pointed {
    pub fn ask(interview: &mut Interview) -> Result<Self> {
        let mut side = |name: &str, verb: &str, sign: i128| {
            let text = format!(
                "Point at a payment of a sample that {verb} the account, by its true value in whole units of the \
                 currency, as in 42.50. On a card, a purchase goes out. Part several by |"
            );
            let none = vec![(NONE.to_owned(), "no sample has one".to_owned())];
            let answer = interview.answer(key(interview, name), text, none).filter(|&it| it != NONE);
            let value = |text: &str| {
                let units = AmountLike::plain(DECIMALS).read(text.trim()).filter(|&it| it != 0);
                units
                    .map(|it| sign * it.abs())
                    .ok_or_else(|| Error(format!("table.{name} must be a number such as 42.50")))
            };
            answer.into_iter().flat_map(|it| it.split('|')).map(value).collect::<Result<Vec<_>>>()
        };
        let sides = [side("out", "left", -1)?, side("in", "came into", 1)?];
        match sides.concat().is_empty() && interview.questions.is_empty() {
            true => Err(Error("point at some payment, with table.out or table.in".to_owned())),
            false => Ok(Self(sides)),
        }
    }

    /// Whether the `samples` have these payments, if their amounts have so many `decimals`.
    fn fit(&self, samples: &[Joined], decimals: u8) -> bool {
        let unit = 10_i128.pow((DECIMALS - decimals).into());
        let amounts = || samples.iter().flat_map(|it| &it.rows).map(|row| row.amount.saturating_mul(unit));
        self.0.iter().zip([-1, 1]).all(|(values, sign)| match values.is_empty() {
            true => amounts().all(|amount| amount.signum() != sign),
            false => values.iter().all(|value| amounts().any(|amount| amount == *value)),
        })
    }
}

/// What stands in a skeleton for the column of amounts with this index, until its meaning is settled.
pub fn open_mark(index: usize) -> String {
    format!("{{amount {index}}}")
}

/// A table with one meaning, and the samples as it reads them.
struct Meaning {
    table: Value,
    decimals: u8,
    samples: Vec<Joined>,
}

impl Meaning {
    /// The first sample that contradicts it.
    fn fault(&self, has_pages: bool) -> Option<(usize, Gap)> {
        (1..).zip(&self.samples).find_map(|(number, Joined { gaps, .. })| {
            let lacks_pages =
                has_pages && gaps.iter().any(|it| matches!(it, Gap::Count { .. } | Gap::GoesOn));
            let contradicts = |gap: &&Gap| !gap.is_omission() || **gap == Gap::Balances && !lacks_pages;
            Some((number, *gaps.iter().find(contradicts)?))
        })
    }

    fn amounts(&self) -> (u8, Vec<i128>) {
        (self.decimals, self.samples.iter().flat_map(|it| &it.rows).map(|row| row.amount).collect())
    }
}

/// A table whose amounts have [open marks](open_mark), and what it is drafted from.
pub struct Open<'a> {
    pub table: Value,
    /// For each mark, the role that the author gave its column.
    pub columns: Vec<&'a str>,
    pub written: Written,
    pub samples: &'a [Sample<'a>],
    pub content_type: &'a str,
}

impl Open<'_> {
    /// The table with its one meaning. It is worthless while the `interview` has a question.
    pub fn settle(&self, interview: &mut Interview, pointed: &Pointed) -> Result<Value> {
        if self.columns.len() > MOST_COLUMNS {
            return Err(Error(format!("a draft takes up to {MOST_COLUMNS} columns of amounts")));
        }
        let mut meanings = Vec::new();
        for table in self.tables(interview) {
            let (samples, table, decimals) = self.read(interview, table)?;
            let units = if table["amounts"]["like"] == "1234" { 0..=DECIMALS } else { decimals..=decimals };
            let fitting = units.filter(|&decimals| pointed.fit(&samples, decimals));
            meanings.extend(fitting.map(|decimals| Meaning {
                table: table.clone(),
                decimals,
                samples: samples.clone(),
            }));
        }
        let Some(first) = meanings.first() else {
            return Err(Error(
                "however the amounts are read, the samples lack a payment that table.out or table.in points at, or have \
                 one where you say none. If amounts have no sign, give the column that says which way the money went as \
                 table.direction. If that is told by the amount's column, give table.amount and table.debit"
                    .to_owned(),
            ));
        };
        let fault = first.fault(interview.has_pages);
        meanings.retain(|it| it.fault(interview.has_pages).is_none());
        if let Some((number, gap)) = fault.filter(|_| meanings.is_empty()) {
            return Err(Error(format!(
                "with these answers, customer {number}'s table is refused, since {gap}. If a row is no payment, see \
                 table.status and table.no_payments. If a fee has a column of its own, add that to table.debit"
            )));
        }
        if meanings.iter().any(|it| it.amounts() != meanings[0].amounts()) {
            return Err(Error(
                "the payments that you point at leave a sign or the unit open. Add others to table.out and table.in, \
                 parted by |, with one from each column of amounts"
                    .to_owned(),
            ));
        }
        if meanings.iter().any(|it| it.table["owed"] != meanings[0].table["owed"]) {
            let choices = [("false", "what the customer has"), ("true", "what the customer owes")];
            let choices = choices.map(|it| (it.0.to_owned(), it.1.to_owned())).into();
            interview.answer(key(interview, "owed"), "What is a balance above zero?".to_owned(), choices);
        }
        let Meaning { mut table, decimals, samples } = meanings.swap_remove(0);
        interview.notes.extend((1..).zip(&samples).map(|(number, it)| first_rows(number, it, decimals)));
        match decimals {
            _ if table["amounts"]["like"] != "1234" => {}
            1.. => table["amounts"]["implied_decimals"] = decimals.into(),
            // Another customer will have cents.
            0 if self.written == Written::AsNumber => table["amounts"]["like"] = "1234.56*".into(),
            0 if interview.setting(&key(interview, "amounts")).is_none() => {
                table["amounts"]["like"] = "1,234.56".into()
            }
            0 => {}
        }
        Ok(table)
    }

    /// The table under each meaning of its signs. What the author's answers say comes first.
    fn tables(&self, interview: &mut Interview) -> Vec<Value> {
        let mut texts = vec![self.table.to_string()];
        let has_direction = texts[0].contains("\"{direction}\"");
        for (index, &role) in self.columns.iter().enumerate() {
            let roles = match role {
                _ if has_direction && index == 0 => vec![role],
                "debit" if self.columns.len() > 1 => vec!["debit", "signed_debit"],
                "debit" => vec!["debit", "amount"],
                _ => vec!["amount", "debit"],
            };
            let with = |text: &String| {
                Vec::from_iter(roles.iter().map(|it| text.replace(&open_mark(index), &format!("{{{it}}}"))))
            };
            texts = texts.iter().flat_map(with).collect();
        }
        let has_balance = ["\"{balance}\"", "\"{opening}\""].iter().any(|it| texts[0].contains(it));
        let senses = match has_balance.then(|| interview.setting(&key(interview, "owed"))) {
            Some(None) => vec![false, true],
            answer => vec![answer == Some(Some("true"))],
        };
        let table = |text: &String, is_owed: bool| {
            let mut table: Value = text.parse().expect("only its marks have changed");
            if is_owed {
                table["owed"] = true.into();
            }
            table
        };
        texts.iter().flat_map(|text| senses.iter().map(|&is_owed| table(text, is_owed))).collect()
    }

    /// The samples as `table` reads them, the table, and its decimals. The table learns which rows the bank counts.
    fn read(&self, interview: &Interview, mut table: Value) -> Result<(Vec<Joined>, Value, u8)> {
        let pages = &interview.declared["pages"];
        let mut request = json!({"content_type": self.content_type, "document": "Table", "table": table});
        let keys = [
            ("pages", pages.get("most").unwrap_or(pages)),
            ("cursor", &pages["cursor"]),
            ("cursor_longest", &pages["longest"]),
        ];
        keys.into_iter().filter(|it| !it.1.is_null()).for_each(|(key, value)| request[key] = value.clone());
        let shape =
            Shape::parse(&json!({"version": 4, "link_by_login": true, "requests": [request]}).to_string());
        let shape = shape.map_err(|error| Error(format!("no template can say this: {error}")))?;
        let reader = shape.table(0).expect("the request has a table");
        let mut samples = Vec::new();
        for (number, sample) in (1..).zip(self.samples) {
            let shape =
                sample.secrets.clone().map_or_else(|| shape.clone(), |secrets| shape.veiling(secrets));
            let pages = [sample.page.body].into_iter().chain(sample.later.iter().copied());
            let pages = pages.map(|body| reader.read(&shape, body)).collect::<Result<Vec<TablePage>, _>>();
            let pages = pages.map_err(|unmet| {
                Error(format!(
                    "with these answers, customer {number}'s table is refused {unmet}. If that row is no payment, see \
                     table.status and table.no_payments"
                ))
            })?;
            let rows = || pages.iter().flat_map(|page| &page.rows);
            if rows().any(|row| row.is_line()) && pages[0].count == Some(rows().count()) {
                table["count_has_no_payments"] = true.into();
            }
            samples.push(
                reader.join(pages, Fetch { time_ms: u64::MAX, is_account_given: true, is_chosen: false }),
            );
        }
        Ok((samples, table, reader.decimals()))
    }
}

/// A sample's first payment out and its first in, for its author to check.
fn first_rows(number: usize, sample: &Joined, decimals: u8) -> String {
    let rows =
        [-1, 1].into_iter().filter_map(|sign| sample.rows.iter().find(|row| row.amount.signum() == sign));
    let told =
        rows.map(|row| format!("{} on {} for {:?}", decimal(row.amount, decimals), row.date, row.memo));
    match Vec::from_iter(told).join(", and ") {
        told if told.is_empty() => format!("Customer {number} has no payments."),
        told => format!("Customer {number} has, for example, {told}."),
    }
}
