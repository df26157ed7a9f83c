//! What holds of every draft, for seeded banks whose rows have kinds, badges, notes and nicknames.

use crate::{
    Outcome,
    outlines::{FUNDS, drafted, page},
};

const SEEDS: u64 = 16;
const KINDS: [&str; 3] = ["Checking", "Savings", "Loan"];
const BADGES: [&str; 4] = ["", "", "Joint", "Frozen"];
/// The truth about the bank's words. A customer's own start with `Own`.
const TRUTH: &str = "uncounted Loan; uncounted Frozen; later Managed; harmless Checking; harmless Savings; harmless Joint; \
                     harmless (nothing); harmless <; harmless Yours; of below";

/// SplitMix64.
struct Dice(u64);

impl Dice {
    fn below(&mut self, limit: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((mixed ^ mixed >> 31) % limit as u64) as usize
    }
}

#[derive(Clone)]
struct Account {
    number: usize,
    kind: &'static str,
    badge: &'static str,
    /// A customer's own words, if any.
    note: String,
    is_managed: bool,
    sum: String,
}

impl Account {
    fn counts(&self) -> bool {
        self.kind != "Loan" && self.badge != "Frozen" && !self.is_managed
    }
}

struct Bank {
    has_cards: bool,
    customers: Vec<Vec<Account>>,
}

impl Bank {
    fn new(seed: u64) -> Self {
        let dice = &mut Dice(seed);
        let (has_cards, has_notes, has_managed) =
            (dice.below(2) == 0, dice.below(2) == 0, dice.below(2) == 0);
        let mut customer = |customer: usize| {
            let count = 2 + dice.below(3);
            let own = if has_managed { 1 + dice.below(count + 1) } else { count };
            let account = |index: usize| {
                let letters = String::from_iter([customer, index].map(|it| char::from(b'a' + it as u8)));
                Account {
                    number: 10_007 * (customer + 1) + 131 * index,
                    kind: KINDS[dice.below(KINDS.len())],
                    badge: BADGES[dice.below(BADGES.len())],
                    note: if has_notes && dice.below(4) == 0 {
                        format!("Own{letters}")
                    } else {
                        String::new()
                    },
                    is_managed: index >= own,
                    sum: format!("${}.{}", 100 + dice.below(900), 10 + dice.below(90)),
                }
            };
            Vec::from_iter((0..count).map(account))
        };
        let mut customers = Vec::from_iter((0..5).map(&mut customer));
        let first = &mut customers[0][0];
        (first.kind, first.badge, first.sum) = ("Checking", "", "$6,000.50".to_owned());
        Self { has_cards, customers }
    }

    fn page(&self, accounts: &[Account]) -> String {
        let (around, row, cell) = if self.has_cards { ("main", "div", "p") } else { ("table", "tr", "td") };
        let optional = |tag: &str, text: &str| {
            if text.is_empty() { String::new() } else { format!("<{tag}>{text}</{tag}>") }
        };
        let line = |Account { number, kind, badge, note, sum, .. }: &Account| {
            let cells = [
                number.to_string(),
                format!("<b>{kind}</b>{}{}", optional("em", badge), optional("small", note)),
                sum.clone(),
            ];
            format!("<{row}>{}</{row}>", cells.map(|it| format!("<{cell}>{it}</{cell}>")).concat())
        };
        let [own, managed] = [false, true].map(|is_managed| {
            String::from_iter(accounts.iter().filter(|it| it.is_managed == is_managed).map(line))
        });
        let heading = if self.has_cards { "<h3>Managed</h3>" } else { "<tr><th>Managed</th></tr>" };
        page(&format!("<{around}>{own}{}{managed}</{around}>", if managed.is_empty() { "" } else { heading }))
    }

    fn draft(&self, order: [usize; 5], said: &str) -> Outcome {
        drafted(&order.map(|it| self.page(&self.customers[it])), &format!("{FUNDS}; {said}; {TRUTH}"))
    }
}

#[test]
fn in_any_order_of_the_samples_just_the_rows_count_that_the_answers_say() {
    for seed in 0..SEEDS {
        let bank = Bank::new(seed);
        let outcome = bank.draft([0, 1, 2, 3, 4], "personal Own");
        for order in [[0, 4, 3, 2, 1], [0, 2, 4, 1, 3]] {
            assert_eq!(outcome.text(), bank.draft(order, "personal Own").text(), "seed {seed}");
        }
        for accounts in &bank.customers {
            for index in 0..accounts.len() {
                let mut accounts = accounts.clone();
                accounts.iter_mut().for_each(|it| it.sum = "$1.00".to_owned());
                accounts[index].sum = "$9,000.00".to_owned();
                let is_valid = outcome.accepts(&crate::head(crate::HTML), bank.page(&accounts).as_bytes());
                assert_eq!(
                    is_valid,
                    accounts[index].counts(),
                    "seed {seed}\n{}\n{}",
                    bank.page(&accounts),
                    outcome.text()
                );
            }
        }
    }
}

#[test]
fn no_text_of_one_customers_enters_unasked() {
    for seed in 0..SEEDS {
        let bank = Bank::new(seed);
        let has_notes = bank.customers.iter().flatten().any(|it| !it.note.is_empty());
        for order in [[0, 1, 2, 3, 4], [0, 4, 3, 2, 1]] {
            let text = bank.draft(order, "personal Own").text().to_owned();
            let mut numbers = bank.customers.iter().flatten().map(|it| it.number.to_string());
            assert!(!text.contains("Own") && numbers.all(|it| !text.contains(&it)), "seed {seed}\n{text}");
            // This author never answers about a customer's words.
            let silent = bank.draft(order, "silent Own");
            assert_eq!(matches!(silent, Outcome::Wrote(_)), !has_notes, "seed {seed}\n{silent:?}");
        }
    }
}
