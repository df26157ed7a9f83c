//! Ledgers with known totals, written in every way that a bank might. The report must give the truth.

use jiff::{SignedDuration, civil::Date, tz::Offset};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Map, Value};

use super::*;

const BANKS: u64 = 150;
const BORROWERS: usize = 3;

#[derive(Clone)]
struct Payment {
    day: Date,
    minute: i64,
    /// In the currency's smallest unit, and below zero for money out.
    units: i64,
    memo: &'static str,
    has_moved: bool,
    id: u32,
}

struct Ledger {
    opening: i64,
    payments: Vec<Payment>,
}

impl Ledger {
    /// It starts with a payment out and one in, at which an author can point.
    fn new(rng: &mut ChaCha8Rng, has_failures: bool) -> Self {
        let mut payments: Vec<Payment> = Vec::new();
        for index in 0..rng.random_range(4..12) {
            let is_out = if index < 2 { index == 0 } else { rng.random_bool(0.7) };
            let payment = Payment {
                day: jiff::civil::date(2026, 11, *[1, 2, 9, 17, 30].choose(rng).unwrap()),
                minute: rng.random_range(0..24 * 60),
                units: rng.random_range(101..900_000) * if is_out { -1 } else { 1 },
                memo: ["Shop", "Rent", "Pay", "Fuel", "Fee"].choose(rng).unwrap(),
                has_moved: index < 3 || !has_failures || rng.random_bool(0.6),
                id: rng.random(),
            };
            // An equal purchase, and a reversal under its payment's id.
            let twin = payments.last().filter(|_| index > 2 && rng.random_bool(0.3)).cloned();
            payments.push(
                twin.map_or(payment, |it| Payment { units: it.units * [1, -1].choose(rng).unwrap(), ..it }),
            );
        }
        Self { opening: rng.random_range(1_000_000..9_000_000), payments }
    }

    fn moved(&self) -> impl Iterator<Item = &Payment> {
        self.payments.iter().filter(|it| it.has_moved)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Signs {
    Plain,
    /// Purchases are above zero.
    Card,
    TwoColumns,
    /// The column for money out is below zero.
    SignedColumns,
    Word,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Numbers {
    Text,
    Cents,
    /// JSON's, with balances that were added up in floating point.
    Floats,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Days {
    Plain,
    Utc,
    Milliseconds,
}

#[derive(Debug)]
struct Bank {
    is_csv: bool,
    signs: Signs,
    numbers: Numbers,
    decimals: u32,
    days: Days,
    hours_ahead: i8,
    has_status: bool,
    has_balance: bool,
    is_owed: bool,
    has_opening_row: bool,
    is_bounded: bool,
    is_newest_first: bool,
}

impl Bank {
    fn new(rng: &mut ChaCha8Rng) -> Self {
        let is_csv = rng.random();
        let signs = [Signs::Plain, Signs::Card, Signs::TwoColumns, Signs::SignedColumns, Signs::Word];
        Self {
            is_csv,
            signs: *signs.choose(rng).unwrap(),
            numbers: *[Numbers::Text, Numbers::Cents, Numbers::Floats][..3 - usize::from(is_csv)]
                .choose(rng)
                .unwrap(),
            decimals: *[2, 2, 3].choose(rng).unwrap(),
            days: *[Days::Plain, Days::Utc, Days::Milliseconds].choose(rng).unwrap(),
            hours_ahead: rng.random_range(-11..=13),
            has_status: rng.random(),
            has_balance: rng.random(),
            is_owed: rng.random(),
            has_opening_row: rng.random(),
            is_bounded: rng.random(),
            is_newest_first: rng.random(),
        }
    }

    fn plain(&self, units: i64) -> String {
        blindnotary_shape::decimal(units.into(), self.decimals as u8)
    }

    /// The sum of `parts`, as the bank writes it.
    fn amount(&self, parts: &[i64]) -> Value {
        match self.numbers {
            Numbers::Text => self.plain(parts.iter().sum()).into(),
            Numbers::Cents => parts.iter().sum::<i64>().into(),
            Numbers::Floats => {
                parts.iter().map(|&it| it as f64 / 10_f64.powi(self.decimals as i32)).sum::<f64>().into()
            }
        }
    }

    fn row(&self, payment: &Payment, balance: Value) -> Map<String, Value> {
        let time = payment.day.at(0, 0, 0, 0) + SignedDuration::from_mins(payment.minute);
        let instant = Offset::constant(self.hours_ahead).to_timestamp(time).unwrap();
        let date: Value = match self.days {
            Days::Plain => payment.day.to_string().into(),
            Days::Utc => instant.to_string().into(),
            Days::Milliseconds => instant.as_millisecond().into(),
        };
        let (units, size) = (payment.units, self.amount(&[payment.units.abs()]));
        let mut row = match self.signs {
            Signs::Plain => json!({"Amount": self.amount(&[units])}),
            Signs::Card => json!({"Amount": self.amount(&[-units])}),
            Signs::Word => json!({"Amount": size, "Way": if units < 0 { "DR" } else { "CR" }}),
            _ if units > 0 => json!({"Amount": size, "Out": null}),
            Signs::TwoColumns => json!({"Amount": null, "Out": size}),
            Signs::SignedColumns => json!({"Amount": null, "Out": self.amount(&[units])}),
        };
        (row["Date"], row["Text"], row["Id"]) =
            (date, payment.memo.into(), format!("T{}", payment.id).into());
        if self.has_status {
            row["State"] = if payment.has_moved { "Posted" } else { "Declined" }.into();
        }
        if self.has_balance {
            row["Balance"] = if payment.has_moved { balance } else { Value::Null };
        }
        row.as_object().unwrap().clone()
    }

    fn page(&self, ledger: &Ledger) -> String {
        let sense = if self.is_owed { -1 } else { 1 };
        let (mut parts, mut rows) = (vec![sense * ledger.opening], Vec::new());
        let opening = self.amount(&parts);
        if self.has_opening_row {
            let line =
                Payment { units: ledger.opening, memo: "Brought forward", ..ledger.payments[0].clone() };
            rows.push(self.row(&line, opening.clone()));
        }
        for payment in &ledger.payments {
            parts.extend(payment.has_moved.then_some(sense * payment.units));
            rows.push(self.row(payment, self.amount(&parts)));
        }
        if self.is_newest_first {
            rows.reverse();
        }
        let bounds =
            self.is_bounded.then(|| [("Start", opening), ("End", self.amount(&parts))]).into_iter().flatten();
        if !self.is_csv {
            return Value::from_iter(bounds.chain([("rows", json!(rows))])).to_string();
        }
        let cell = |it: &Value| it.as_str().map_or_else(|| it.to_string().replace("null", ""), str::to_owned);
        let above = bounds.map(|(name, it)| format!("{name};{}\r\n", cell(&it)));
        let titles = Vec::from_iter(rows[0].keys().cloned()).join(";") + "\r\n";
        let lines = rows.iter().map(|row| Vec::from_iter(row.values().map(cell)).join(";") + "\r\n");
        above.chain([titles]).chain(lines).collect()
    }

    /// What a truthful author says, who points at the first two payments of `sample`.
    fn answers(&self, sample: &Ledger) -> String {
        let [out, came] = [0, 1].map(|it| self.plain(sample.payments[it].units.abs()));
        let bounds =
            if self.is_csv { "opening=above.1.2; closing=above.2.2" } else { "opening=Start; closing=End" };
        let mut said =
            format!("id=Id; out={out}; in={came}; utc_offset={:+03}:00; no_payments=none", self.hours_ahead);
        for (applies, answers) in [
            (matches!(self.signs, Signs::TwoColumns | Signs::SignedColumns), "debit=Out"),
            (self.signs == Signs::Word, "direction=Way; debits=DR; credits=CR"),
            (self.has_status, "status=State; counted=Posted; uncounted=Declined"),
            (self.has_balance, "balance=Balance"),
            (self.has_opening_row, "no_payments=Brought forward"),
            (self.is_bounded, bounds),
            (!self.is_bounded, "partial=true"),
            (self.numbers == Numbers::Text, &format!("amounts=1234.{}", &"567"[..self.decimals as usize])),
        ] {
            said.extend(applies.then(|| format!("; {answers}")));
        }
        said
    }
}

#[test]
fn a_report_has_the_ledgers_true_payments_however_the_bank_writes_them() {
    for seed in 0..BANKS {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let bank = Bank::new(rng);
        let ledgers = Vec::from_iter((0..2 + BORROWERS).map(|_| Ledger::new(rng, bank.has_status)));
        let samples = Vec::from_iter(ledgers[..2].iter().map(|it| bank.page(it)));
        let template = draft(&samples, &bank.answers(&ledgers[0]));
        let template =
            template.unwrap_or_else(|cause| panic!("seed {seed}, {bank:?}: {cause}\n{}", samples[0]));
        for ledger in &ledgers {
            let page = bank.page(ledger);
            let table = report(&template, &page)
                .unwrap_or_else(|cause| panic!("seed {seed}, {bank:?}: {cause}\n{page}"));
            let total = |sign: i64| bank.plain(ledger.moved().map(|it| (sign * it.units).max(0)).sum());
            assert_eq!(
                (table.money_in, table.money_out, table.whole),
                (total(1), total(-1), bank.is_bounded),
                "seed {seed}"
            );
            let mut truth =
                Vec::from_iter(ledger.moved().map(|it| (it.day.to_string(), bank.plain(it.units))));
            if bank.is_newest_first {
                truth.reverse();
            }
            assert_eq!(
                Vec::from_iter(table.rows.into_iter().map(|it| (it.date, it.amount))),
                truth,
                "seed {seed}"
            );

            // A bank that leaves out a payment, but not its effect on the balances.
            if bank.is_bounded {
                let without = Ledger { opening: ledger.opening, payments: ledger.payments[1..].to_vec() };
                let closing = |it: &Ledger| {
                    let sense = if bank.is_owed { -1 } else { 1 };
                    let parts = Vec::from_iter(
                        [it.opening].into_iter().chain(it.moved().map(|it| it.units)).map(|it| sense * it),
                    );
                    bank.amount(&parts).to_string().replace('"', "")
                };
                let short = bank.page(&without).replacen(&closing(&without), &closing(ledger), 1);
                assert_refused(report(&template, &short), "add up");
            }
        }
    }
}
