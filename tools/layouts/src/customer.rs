//! Customers, and what is true of them. Nothing here reads a page.

use crate::{
    dice::Dice,
    layout::{Claim, Column, Grouping, Layout, Paging, Void},
    spelling::Day,
};

/// The first day that counts as recent.
pub const SINCE: Day = (2026, 10, 1);

pub const SAMPLES: [&str; 10] = [
    "Ann Archer",
    "Carla Diaz",
    "Ben Okafor",
    "Dana Fox",
    "Gil Hart",
    "Inés Jung",
    "Kofi Lam",
    "Mia Novak",
    "Omar Price",
    "Uma Voss",
];
pub const PAYEES: [&str; 4] = ["Rex Rich", "Olga Stone", "Max Field", "Lea Brook"];
const BORROWERS: [&str; 6] =
    ["Eve Marsh", "Seán O'Brien", "Zoë Müller-Lind", "Tom & Ida Wu", "Raj Patel, Jr.", "Nguyễn Thị Hoa"];
pub const MEMOS: [&str; 8] =
    ["Rainy day", "Household", "Trip to Rome", "Main", "Kids", "New roof", "Spare", "Acme Ltd"];

/// An account or a payment.
#[derive(Clone, Debug)]
pub struct Entry {
    pub id: String,
    /// Checking, savings, a loan or a card. Or else a salary, a transfer, a purchase or a bill.
    pub kind: usize,
    /// Below zero if it goes against its kind: an overdraft, a card in credit, or a salary that the customer paid.
    pub cents: i64,
    /// A credit limit or a running balance.
    pub other_cents: i64,
    pub day: Day,
    pub memo: String,
    pub is_foreign: bool,
    pub is_void: bool,
}

#[derive(Clone, Debug)]
pub struct Customer {
    pub name: &'static str,
    pub id: String,
    pub payee: &'static str,
    pub entries: Vec<Entry>,
    /// Whether the page lacks its sections of debts, since the system behind them is down.
    pub has_outage: bool,
}

impl Entry {
    fn plain(dice: &mut Dice, kind: usize) -> Self {
        Self {
            id: dice.within(10_000_000..100_000_000).to_string(),
            kind,
            cents: dice.within(100_000..400_000),
            other_cents: dice.within(1_000_000..9_000_000),
            day: (2026, dice.within(10..13), dice.within(1..29)),
            memo: dice.pick(&MEMOS).to_owned(),
            is_foreign: false,
            is_void: false,
        }
    }

    /// Gives the entry one of four flaws, if the bank can show that one.
    fn spoil(&mut self, dice: &mut Dice, layout: &Layout, flaw: i64) {
        let has_currencies = layout.has(Column::Currency) || layout.grouping == Grouping::Currency;
        match flaw {
            0 => self.is_void = layout.void != Void::Unlisted,
            1 => self.is_foreign = has_currencies && layout.claim != Claim::Debts,
            2 if self.kind != 2 => self.cents = -self.cents,
            _ => self.day = (dice.pick(&[2026, 2026, 2025, 1999]), dice.within(1..10), dice.within(1..29)),
        }
    }

    /// Why the entry doesn't simply add to what the claim is about.
    pub fn flaws(&self, layout: &Layout) -> Vec<&'static str> {
        let flaws = [
            (!layout.meant_kinds().contains(&self.kind), "of another kind"),
            (self.is_void, "void"),
            (self.is_foreign, "foreign"),
            (self.cents < 0, "reversed"),
            (layout.tests_day && self.day < SINCE, "old"),
        ];
        flaws.into_iter().filter(|it| it.0).map(|it| it.1).collect()
    }

    /// The amount with the sign that the bank gives it.
    pub fn signed(&self, layout: &Layout) -> i64 {
        let is_negated = self.kind >= 2 && (layout.debts_are_negative || layout.claim == Claim::Income);
        if is_negated { -self.cents } else { self.cents }
    }
}

impl Customer {
    fn new(dice: &mut Dice, name: &'static str, mut entries: Vec<Entry>) -> Self {
        dice.shuffle(&mut entries);
        let id = format!("c-{}", dice.within(1_000_000_000..10_000_000_000));
        Self { name, id, payee: dice.pick(&PAYEES), entries, has_outage: false }
    }

    /// Customers who differ and have several accounts each, as the guide asks. The first has a plain row of the claim's
    /// kind near the top. The next two have every flaw, or at one bank in four only some. Any others are like
    /// borrowers.
    pub fn samples(dice: &mut Dice, layout: &Layout, count: usize) -> Vec<Self> {
        let has_every_flaw = !dice.one_in(4);
        let meant = layout.meant_kinds();
        let entries = [0, 0, 1, 1, 2, 2, 3, 3].map(|kind| Entry::plain(dice, kind));
        let mut samples = vec![Self::new(dice, SAMPLES[0], entries.into())];
        let position = dice.within(0..3) as usize;
        samples[0].entries.insert(position, Entry::plain(dice, meant[0]));
        for (name, flaws) in [(SAMPLES[1], [0, 2]), (SAMPLES[2], [1, 3])] {
            let mut entries = Vec::from([0, 1, 2, 3].map(|kind| Entry::plain(dice, kind)));
            for flaw in flaws {
                let mut entry = Entry::plain(dice, meant[meant.len() - 1]);
                if has_every_flaw || dice.one_in(2) {
                    entry.spoil(dice, layout, flaw);
                }
                entries.push(entry);
            }
            samples.push(Self::new(dice, name, entries));
        }
        samples.extend(SAMPLES[3..].iter().map(|&name| Self { name, ..Self::borrower(dice, layout) }));
        samples.truncate(count);
        samples
    }

    /// Under a limit, gives the last of the `samples` a list that fills a page, which shows where the bank cuts it.
    pub fn fill_a_page(samples: &mut [Self], dice: &mut Dice, layout: &Layout) {
        if let ([_, _, _, .., last], Claim::Debts, Paging::Cut | Paging::Count) =
            (samples, layout.claim, layout.paging)
        {
            let debts = (0..2 * layout.page_size()).map(|it| Entry::plain(dice, 2 + it % 2));
            last.entries.extend(debts);
        }
    }

    /// A customer whom the author never saw. Rows that don't count are often large, and others often near the bound.
    pub fn borrower(dice: &mut Dice, layout: &Layout) -> Self {
        let bound = layout.bound();
        let count = if dice.one_in(5) { dice.within(8..22) } else { dice.within(1..8) };
        let entry = |_| {
            let kind = dice.pick(&[0, 1, 2, 3, layout.meant_kinds()[0]]);
            let mut entry = Entry::plain(dice, kind);
            entry.cents = match dice.within(0..10) {
                0 => bound + dice.within(-1..2),
                1..4 => dice.within(bound..4 * bound),
                4 => dice.within(0..100_000),
                5 if dice.one_in(3) => dice.within(100_000_000..300_000_000),
                _ => entry.cents,
            };
            if dice.one_in(if layout.claim == Claim::Debts { 8 } else { 2 }) {
                let flaw = dice.within(0..4);
                entry.spoil(dice, layout, flaw);
            }
            if dice.one_in(6) {
                let forged = format!("{} {}", layout.kinds[0], layout.money.write(9_000_000));
                let memos =
                    [layout.kinds[0], layout.sections[0].0, "Total", "Mum's \"fund\", <new>", &forged];
                entry.memo = dice.pick(&memos).to_owned();
            }
            entry
        };
        let entries = (0..count).map(entry).collect();
        let name = dice.pick(&BORROWERS);
        Self::new(dice, name, entries)
    }

    /// Whether the lender's claim is true of this customer.
    pub fn meets(&self, layout: &Layout) -> bool {
        let sound = self.entries.iter().filter(|it| it.flaws(layout).is_empty()).map(|it| it.cents);
        let owed = |kinds: &[usize]| -> i64 {
            self.entries.iter().filter(|it| kinds.contains(&it.kind)).map(|it| it.cents).sum()
        };
        match layout.claim {
            Claim::Funds => sound.max() >= Some(layout.bound()),
            Claim::Income => sound.sum::<i64>() >= layout.bound(),
            Claim::Debts if layout.has_two_limits() => owed(&[2]).max(owed(&[3])) <= layout.bound(),
            Claim::Debts => owed(&[2, 3]) <= layout.bound(),
        }
    }
}
