//! Tests drafts and verdicts against the truth, at generated banks.
//!
//! A seed gives a bank's layout, a lender's claim, three sample customers and some borrowers. An honest author drafts a
//! template from the samples with the `blindnotary` command. Each borrower's verdict is then compared with what is true
//! of them, which is known from their accounts and never from a page.

mod author;
mod customer;
mod dice;
mod layout;
mod pages;
mod product;
mod spelling;

use std::{collections::BTreeSet, fs, path::Path};

use anyhow::Result;

use self::{
    customer::Customer,
    dice::Dice,
    layout::Layout,
    product::{Product, Verdict},
};

/// How many borrowers each bank has.
const BORROWERS: usize = 16;

/// What came of one bank.
#[derive(Debug, Default)]
pub struct Outcome {
    /// The claim and the page's format.
    pub family: String,
    /// The whole layout, in words.
    pub layout: String,
    /// Why no template was written.
    pub refused_draft: Option<String>,
    /// How many borrowers got a verdict.
    pub judged: usize,
    /// How many borrowers the claim is true of.
    pub honest: usize,
    /// How many of those can prove it.
    pub proved: usize,
    /// Why each of the others can't, if there is a template.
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
///
/// `with_readers` also runs this build's compiled readers, and so suits only a program of the same build.
pub fn run(program: &Path, seed: u64, folder: &Path, with_readers: bool) -> Result<Outcome> {
    let dice = &mut Dice::new(seed);
    let layout = &Layout::new(dice);
    let samples = Customer::samples(dice, layout);
    let borrowers = Vec::from_iter((0..BORROWERS).map(|_| Customer::borrower(dice, layout)));
    fs::create_dir_all(folder)?;
    let product = Product { program, folder, layout };
    let mut outcome = Outcome {
        family: format!("{:?} in {:?}", layout.claim, layout.format),
        layout: format!("{layout:?}"),
        refused_draft: product.draft(&samples)?,
        honest: borrowers.iter().filter(|it| it.meets(layout)).count(),
        ..Outcome::default()
    };
    if outcome.refused_draft.is_some() {
        return Ok(outcome);
    }
    let template = with_readers.then(|| product.template()).transpose()?;
    for ((number, borrower), verdict) in (1..).zip(&borrowers).zip(product.judge("borrower", &borrowers)?) {
        let verdict: Verdict = verdict.and_then(|shown| {
            let offered = template.as_ref().map(|it| product.verify(it, borrower)).transpose();
            let offered = offered.map_err(|error| format!("only the compiled readers refuse: {error}"))?;
            Ok([shown, offered.unwrap_or_default()].concat())
        });
        outcome.judged += 1;
        match (verdict, borrower.meets(layout)) {
            (Ok(names), true) => match names.iter().find(|it| *it != borrower.name) {
                Some(name) => {
                    let cause = format!("borrower {number}, {}, is shown as {name}", borrower.name);
                    outcome.false_verdicts.push(FalseVerdict { cause, was_sampled: true });
                }
                None => outcome.proved += 1,
            },
            (Ok(_), false) => outcome.false_verdicts.push(explain(&product, &samples, number, borrower)?),
            (Err(problem), true) => outcome.refusals.push(format!("borrower {number}: {problem}")),
            (Err(_), false) => {}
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
            && product.judge("reduced", &fewer)?[0].is_ok()
        {
            reduced = fewer;
        }
    }
    let flaws = flaws_of(&reduced);
    let cause = format!("borrower {number} passes with rows that are {flaws:?}");
    Ok(FalseVerdict { cause, was_sampled: flaws.is_subset(&flaws_of(samples)) })
}
