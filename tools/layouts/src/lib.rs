//! Tests drafts and verdicts against the truth, at generated banks.
//!
//! A seed gives a bank's layout, a lender's claim, sample customers and some borrowers. An honest author drafts a
//! template from the samples with the `blindnotary` command. Each borrower's verdict is then compared with what is true
//! of them, which is known from their accounts and never from a page.

mod author;
mod customer;
mod dice;
mod insertion;
mod layout;
mod pages;
mod product;
mod spelling;

use std::{collections::BTreeSet, fs, path::Path};

use anyhow::Result;

use self::{
    customer::Customer,
    dice::Dice,
    insertion::Insertion,
    layout::{Claim, Grouping, Layout},
    product::{Product, Verdict},
};

/// How much is tried at each bank.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Effort {
    /// How many customers the author drafts from
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(2..=10))]
    pub samples: u8,
    /// How many borrowers the claim is true of. Those of whom it is false come on top
    #[arg(long, default_value_t = 10)]
    pub honest: usize,
    /// How many elements or words to insert, one at a time, into the first valid borrower's page
    #[arg(long, default_value_t = 40)]
    pub insertions: usize,
    /// Also make pages on which only a code, a drawing or a note tells what a row is, and samples with a list that fills a page. A seed then gives another bank
    #[arg(long)]
    pub subtle: bool,
}

/// What came of one bank.
#[derive(Debug, Default)]
pub struct Outcome {
    /// The claim and the page's format.
    pub family: String,
    /// The whole layout, in words.
    pub layout: String,
    /// Why no template was written.
    pub refused_draft: Option<String>,
    /// How many answers the author gave.
    pub answers: usize,
    /// How many borrowers got a verdict.
    pub judged: usize,
    /// How many borrowers the claim is true of.
    pub honest: usize,
    /// How many of those get a proof.
    pub proved: usize,
    /// How many of those proofs are `changed`.
    pub changed: usize,
    /// How many of those have a change that no officer may accept.
    pub beyond_officers: usize,
    /// How many of the later half need an amendment, if every earlier change has been accepted.
    pub late_amendments: usize,
    /// How many insertions were tried.
    pub insertions: usize,
    /// Why each other honest borrower's proof isn't valid, if there is a template.
    pub refusals: Vec<String>,
    /// The valid proofs of something false.
    pub false_verdicts: Vec<FalseVerdict>,
}

/// A valid proof of something false.
#[derive(Debug)]
pub struct FalseVerdict {
    /// What is wrong with the fewest rows that still give it.
    pub cause: String,
    /// Whether the samples had rows with those flaws, so that the draft could have seen them.
    pub was_sampled: bool,
}

/// Tests `program` at the bank with this `seed`, and leaves the pages and commands in `folder`.
/// It must be of the same build, whose compiled readers judge the pages too.
pub fn run(program: &Path, seed: u64, folder: &Path, effort: Effort) -> Result<Outcome> {
    let dice = &mut Dice::new(seed);
    let layout = &Layout::new(dice, effort.subtle);
    let mut samples = Customer::samples(dice, layout, effort.samples.into());
    if effort.subtle {
        Customer::fill_a_page(&mut samples, dice, layout);
    }
    let mut borrowers: Vec<Customer> = Vec::new();
    while borrowers.iter().filter(|it| it.meets(layout)).count() < effort.honest {
        borrowers.push(Customer::borrower(dice, layout));
    }
    // A bank that always has a section for debts shows nothing by a page without it.
    if layout.claim == Claim::Debts && layout.keeps_empty_sections && layout.grouping == Grouping::Side {
        let debtor = borrowers.iter().find(|it| !it.meets(layout));
        borrowers.extend(debtor.cloned().map(|it| Customer { has_outage: true, ..it }));
    }
    fs::create_dir_all(folder)?;
    let product = Product { program, folder, layout };
    let mut author = author::Author::new(layout, &samples);
    let pointed = author.flags.len();
    let mut outcome = Outcome {
        family: format!("{:?} in {:?}", layout.claim, layout.format),
        layout: format!("{layout:?}"),
        refused_draft: product.draft(&mut author, &samples)?,
        answers: author.flags.len().saturating_sub(pointed),
        honest: effort.honest,
        ..Outcome::default()
    };
    if outcome.refused_draft.is_some() {
        return Ok(outcome);
    }
    let template = product.template()?;
    let (mut accepted, mut honest) = (BTreeSet::new(), 0);
    for ((number, borrower), verdict) in (1..).zip(&borrowers).zip(product.judge("borrower", &borrowers)?) {
        let is_honest = borrower.meets(layout);
        honest += usize::from(is_honest);
        outcome.judged += 1;
        match verdict {
            Verdict::Valid(_) if !is_honest => {
                outcome.false_verdicts.push(explain(&product, &samples, number, borrower)?)
            }
            Verdict::Valid(shown) => {
                let response = &pages::responses(layout, borrower)[0];
                let body = response.split_once("\r\n\r\n").map_or("", |it| it.1);
                let insertions = Insertion::some(
                    dice,
                    layout,
                    body,
                    if outcome.insertions == 0 { effort.insertions } else { 0 },
                );

                let verified = product.verify(&template, borrower, &insertions);
                let Ok((offered, taken)) = verified.inspect_err(|error| {
                    outcome
                        .refusals
                        .push(format!("borrower {number}: only the compiled readers refuse: {error}"));
                }) else {
                    continue;
                };
                let strangers = shown
                    .into_iter()
                    .chain(offered)
                    .filter(|it| it != borrower.name)
                    .map(|it| format!("the name {it}"));
                let causes = strangers.chain(taken).map(|it| format!("borrower {number} passes with {it}"));
                outcome.false_verdicts.extend(causes.map(|cause| FalseVerdict { cause, was_sampled: true }));
                outcome.insertions += insertions.len();
                outcome.proved += 1;
            }
            Verdict::Changed(changes) if is_honest => {
                outcome.beyond_officers +=
                    usize::from(!changes.iter().all(|it| product::is_open(&template, it)));
                let needs_amendment = changes.iter().any(|it| !accepted.contains(it));
                outcome.late_amendments += usize::from(needs_amendment && 2 * honest > effort.honest);
                outcome.refusals.push(format!("borrower {number}: changed: {}", changes.join(" ")));
                accepted.extend(changes);
                outcome.proved += 1;
                outcome.changed += 1;
            }
            Verdict::Refused(problem) if is_honest => {
                outcome.refusals.push(format!("borrower {number}: {problem}"))
            }
            Verdict::Changed(_) | Verdict::Refused(_) => {}
        }
    }
    Ok(outcome)
}

/// Finds the kinds of flawed row without which a false verdict goes away.
fn explain(
    product: &Product,
    samples: &[Customer],
    number: usize,
    borrower: &Customer,
) -> Result<FalseVerdict> {
    let layout = product.layout;
    let flaws_of = |customers: &[Customer]| {
        BTreeSet::from_iter(customers.iter().flat_map(|it| &it.entries).flat_map(|it| it.flaws(layout)))
    };
    let mut reduced = [borrower.clone()];
    for flaw in flaws_of(&reduced) {
        let mut fewer = reduced.clone();
        fewer[0].entries.retain(|it| !it.flaws(layout).contains(&flaw));
        if !fewer[0].entries.is_empty()
            && !fewer[0].meets(layout)
            && matches!(product.judge("reduced", &fewer)?[0], Verdict::Valid(_))
        {
            reduced = fewer;
        }
    }
    let flaws = flaws_of(&reduced);
    let cause = format!("borrower {number} passes with rows that are {flaws:?}");
    Ok(FalseVerdict { cause, was_sampled: flaws.is_subset(&flaws_of(samples)) })
}
