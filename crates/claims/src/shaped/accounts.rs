//! The rows among which a borrower may choose, where a template takes one and several fit.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_template::shape::{Declared, Found, Offer};

use super::{Pages, pages::borrowed};
use crate::error::{Kind, Result};

/// The most rows that are offered. Each costs a reading of all pages.
const MAX_ACCOUNTS: usize = 16;

/// A row's values, by their fields' names.
pub(super) type Row = BTreeMap<String, Found>;

/// One of several rows that a proof could take. It tells what the proof hides, so it is for the borrower alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Account {
    /// The entry of [`Choices::picks`](crate::Choices) that takes it.
    pub pick: (String, usize),
    /// What tells it from the others in a later fetch too: its ids, or without any all its values.
    pub id: String,
    /// Its values, in words. They aren't escaped.
    pub text: String,
    /// Whether this proof takes it.
    pub is_taken: bool,
}

/// Whether a field's one value depends on the row that the borrower picks.
pub(crate) fn is_choice(field: &Declared) -> bool {
    field.is_picked && !field.in_list && !field.is_link
}

impl Pages<'_> {
    /// Each list that takes one row, as its rows that fit. They are in the order of their values, ids first, since a bank
    /// may shuffle them from one fetch to the next.
    fn choices(&self) -> Vec<Vec<Row>> {
        let fields = Vec::from_iter(self.shape.fields().filter(is_choice));
        let mut rows: BTreeMap<(usize, Option<usize>), Row> = BTreeMap::new();
        for (&index, page) in &self.pages {
            let origin = self.template.request(index).origin();
            if !fields.iter().any(|field| field.requests.contains(&origin)) {
                continue;
            }
            for Offer { field, found, rows: around, .. } in self.shape.offers(origin, &borrowed(page)) {
                if fields.iter().any(|it| it.name == field) {
                    rows.entry((index, around.first().copied())).or_default().entry(field).or_insert(found);
                }
            }
        }
        let mut lists: BTreeMap<Vec<String>, BTreeMap<_, Row>> = BTreeMap::new();
        for row in rows.into_values() {
            let is_id = |name: &str| fields.iter().any(|it| it.name == name && it.is_id);
            let order = BTreeSet::from_iter(
                row.iter().map(|(name, it)| (!is_id(name), name.clone(), it.spelling.clone())),
            );
            lists.entry(row.keys().cloned().collect()).or_default().insert(order, row);
        }
        lists.into_values().map(|rows| rows.into_values().take(MAX_ACCOUNTS).collect()).collect()
    }

    /// The values of the rows that the borrower has picked, as far as their pages are there.
    pub(super) fn picked(&self) -> Result<Row> {
        let mut values = Row::new();
        let lists = if self.picks.is_empty() { Vec::new() } else { self.choices() };
        for (name, &index) in &self.picks {
            let Some(rows) = lists.iter().find(|rows| rows[0].contains_key(name)) else { continue };
            let problem =
                || format!("the rows that fit {name} are {}, so that one can't be picked", rows.len());
            values.extend(rows.get(index).ok_or_else(|| Kind::Usage.error(problem()))?.clone());
        }
        Ok(values)
    }

    /// The rows of the first list in which several would meet the template. A proof takes the one with these `fields`.
    pub(super) fn accounts(&self, fields: &BTreeMap<String, Vec<Found>>) -> Vec<Account> {
        let of_list = |rows: Vec<Row>| {
            let is_taken =
                |row: &Row| row.iter().all(|(name, it)| fields.get(name).is_some_and(|all| all.contains(it)));
            let meets =
                |row: &Row| is_taken(row) || self.solve_for(BTreeSet::new(), &self.ids_with(row)).is_ok();
            let fitting = rows.iter().enumerate().filter(|(_, row)| meets(row));
            let account = |(index, row): (usize, &Row)| {
                let text = |(name, it): (&String, _)| {
                    format!("{}: {}", self.template.label(name), self.shape.text_of(name, it))
                };
                let is_id = |name: &str| self.shape.fields().any(|it| it.name == name && it.is_id);
                let has_id = row.keys().any(|name| is_id(name));
                let id = row.iter().filter(|it| !has_id || is_id(it.0)).map(|it| it.1.spelling.as_str());
                Account {
                    id: Vec::from_iter(id).join("\n"),
                    pick: (row.keys().next().cloned().unwrap_or_default(), index),
                    text: Vec::from_iter(row.iter().map(text)).join(", "),
                    is_taken: is_taken(row),
                }
            };
            Vec::from_iter(fitting.map(account))
        };
        let lists = self.choices().into_iter().filter(|rows| rows.len() > 1);
        lists.map(of_list).find(|accounts| accounts.len() > 1).unwrap_or_default()
    }

    /// The ids that requests have sent, with the values of `row` in place of any that it has.
    pub(super) fn ids_with(&self, row: &Row) -> BTreeMap<String, String> {
        let own = row.iter().map(|(name, found)| (name.clone(), found.spelling.clone()));
        self.sent_ids.clone().into_iter().chain(own).collect()
    }
}
