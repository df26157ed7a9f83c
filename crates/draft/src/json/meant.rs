//! What the author of a skeleton meant: which of a list's items may be picked, and which values must not change.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde_json::{Deserializer, Value};

use super::tree::Node;
use crate::{
    Beside, Kind, Pointer, Result,
    check::{Change, Meant, SPOILED, Samples, Spoil},
    interview::Interview,
    totals,
};

/// What was decided while a skeleton was drafted.
pub struct Skeleton {
    /// The first customer's JSON, and where their page has it.
    pub root: (Node, Range<usize>),
    /// The other customers' JSON.
    pub others: Vec<Node>,
    /// Each field, with the steps that lead to it.
    pub fields: Vec<(Pointer, Vec<usize>)>,
    /// A list comes after those inside it.
    pub lists: Vec<List>,
    pub held: Vec<Held>,
}

/// A list or an object whose items are rows.
pub struct List {
    /// The steps that lead to it.
    pub path: Vec<usize>,
    /// Its `take`.
    pub take: String,
    /// What to ask if a prover has a choice of its items.
    pub doubt: Option<Doubt>,
}

/// Why a list's items may not be rows of one kind.
pub enum Doubt {
    /// They may be cells. This has the question's name, text and options.
    Cells(String, String, Vec<String>),
    /// Their keys may say what they are.
    Keys(Beside),
}

/// A value that the author holds.
pub struct Held {
    pub name: String,
    /// The steps that lead to it, or to the object that must lack it.
    pub path: Vec<usize>,
    /// Its key, if it is held to be missing.
    pub missing: Option<String>,
}

impl Skeleton {
    /// The field whose row a change at `path` concerns most.
    fn nearest(&self, path: &[usize]) -> &(Pointer, Vec<usize>) {
        let shared = |other: &[usize]| path.iter().zip(other).take_while(|(one, other)| one == other).count();
        self.fields.iter().max_by_key(|(_, other)| shared(other)).expect("a skeleton has a field")
    }

    pub(super) fn lists_around(&self, path: &[usize]) -> impl Iterator<Item = &List> {
        self.lists.iter().filter(move |list| path.starts_with(&list.path))
    }

    /// Whether some sample has `list` with two rows that a prover could take.
    fn has_choice(&self, samples: &Samples, list: &List) -> bool {
        let (field, path) = self.nearest(&list.path);
        let inner = self.lists_around(path).filter(|it| it.path.len() > list.path.len()).count();
        (0..samples.pages.len()).any(|customer| {
            let mut rows: BTreeMap<&[usize], BTreeSet<usize>> = BTreeMap::new();
            for offer in samples.offered(customer, &field.name) {
                let depth = offer.rows.len() - inner - 1;
                rows.entry(&offer.rows[..depth]).or_default().insert(offer.rows[depth]);
            }
            rows.values().any(|rows| rows.len() > 1)
        })
    }

    /// Asks about a row that could be picked, and that has the total of the others.
    fn review_totals(&self, interview: &mut Interview, samples: &Samples) -> Result<()> {
        for (field, _) in self.fields.iter().filter(|it| it.0.kind == Kind::Amount) {
            let of_customer = |customer: usize| {
                let rows = samples.offered_anywhere(customer, &field.name).filter_map(|(body, offer)| {
                    let rest = body.get(*offer.rows.last()?..)?;
                    let row: Value = Deserializer::from_slice(rest).into_iter().next()?.ok()?;
                    Some((row.to_string().replace(":", ": ").replace(",\"", ", \""), totals::amount(offer)))
                });
                rows.collect()
            };
            let lists = Vec::from_iter((0..samples.pages.len()).map(of_customer));
            let total = Vec::from_iter(totals::find(&lists));
            interview.doubt_place(
                &field.name,
                field.text.clone(),
                total,
                "hold a value that tells them apart",
            )?;
        }
        Ok(())
    }

    pub(super) fn spoil(&self, path: &[usize], change: Change, edit: impl FnOnce(&mut Node)) -> Spoil {
        let (mut root, span) = self.root.clone();
        edit(root.at_mut(path));
        // A script can't have a tag in its JSON.
        let text = root.to_string().replace('<', "\\u003c");
        Spoil { field: self.nearest(path).0.name.clone(), change, range: span, text }
    }
}

impl Meant for Skeleton {
    fn review(&self, interview: &mut Interview, samples: &Samples) -> Result<()> {
        for list in self.lists.iter().rev().filter(|list| self.has_choice(samples, list)) {
            match &list.doubt {
                Some(Doubt::Cells(name, text, options)) => {
                    interview.choose(name.clone(), text.clone(), options.clone())?;
                }
                Some(Doubt::Keys(keys)) => {
                    let field = &self.nearest(&list.path).0.name;
                    let problem = format!("{field} could be taken from under any of these keys");
                    interview.doubt(keys.clone(), &problem, "draft from customers who all have that key")?;
                }
                None => {}
            }
        }
        self.review_totals(interview, samples)?;
        self.review_headings(interview, samples)
    }

    fn spoils(&self) -> Vec<Spoil> {
        let empty = |node: &mut Node| *node = Node::List(Vec::new());
        let pointed = self.fields.iter().map(|(_, path)| self.spoil(path, Change::Pointed, empty));
        let held = self.held.iter().map(|Held { name, path, missing }| {
            let other = Node::Text(SPOILED.to_owned());
            self.spoil(path, Change::Held(name.clone()), |node| match (node, missing) {
                (Node::Object(members), Some(key)) => members.push((key.clone(), other)),
                (node, _) => *node = other,
            })
        });
        let of_all = self.lists.iter().filter(|list| list.take == "all");
        pointed.chain(held).chain(of_all.map(|list| self.spoil(&list.path, Change::NoRows, empty))).collect()
    }
}
