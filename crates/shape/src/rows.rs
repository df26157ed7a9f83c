//! Which fields come from rows that the borrower picks, in every format of page.

use std::collections::BTreeSet;

use crate::language::{Body, Form, Home, Node, Shape, Take};

/// A row, or the rows of one list, that the borrower picks among all that fit.
pub(crate) struct PickedRow {
    request: usize,
    /// The indices of its fields, with those of any lists inside it.
    fields: BTreeSet<usize>,
}

/// How the picked rows of two fields lie to each other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tie {
    Same,
    /// The first one's row is in a list of the second one's row.
    Inside,
    Around,
    /// They are in different lists of one outer row.
    Beside,
    Apart,
}

/// All the rows that a borrower picks for a shape.
pub struct PickedRows<'a> {
    shape: &'a Shape,
    rows: Vec<PickedRow>,
}

impl<'a> PickedRows<'a> {
    pub fn of(shape: &'a Shape) -> Self {
        let mut picked = Self { shape, rows: Vec::new() };
        for (request, declared) in shape.requests.iter().enumerate() {
            declared.body.json().into_iter().for_each(|node| picked.add_lists(request, node));
            match &declared.body {
                Body::Frozen(body) => body.add_rows(shape, &mut picked, request),
                Body::Outline(outline) => {
                    outline.fields_by_list().into_iter().for_each(|it| picked.add(request, Some(it.0), it.1));
                }
                Body::Json(_) | Body::Document(_) => {}
            }
        }
        picked
    }

    /// Whether the borrower's picks decide the values of the field with this index. They don't if any request has
    /// it outside all rows, since it has one value everywhere.
    pub fn decide(&self, field: usize) -> bool {
        let is_picked_in = |request: usize| self.around(field).any(|row| self.rows[row].request == request);
        match &self.shape.fields[field].home {
            Home::Requests(requests) => requests.iter().copied().all(is_picked_in),
            Home::List(list) => is_picked_in(self.shape.lists[*list].request),
        }
    }

    /// How the rows of two fields lie, if both stand in picked ones.
    pub fn tie(&self, field: usize, other: usize) -> Option<Tie> {
        let [own, others] = [field, other].map(|field| BTreeSet::from_iter(self.around(field)));
        let Some(&shared) = own.intersection(&others).next() else {
            return (self.decide(field) && self.decide(other)).then_some(Tie::Apart);
        };
        // A field that several requests have may also stand in a row of another page.
        let is_deeper = |one: &BTreeSet<usize>, other: &BTreeSet<usize>| {
            one.difference(other).any(|&row| self.rows[row].request == self.rows[shared].request)
        };
        Some(match (is_deeper(&own, &others), is_deeper(&others, &own)) {
            (false, false) => Tie::Same,
            (true, false) => Tie::Inside,
            (false, true) => Tie::Around,
            (true, true) => Tie::Beside,
        })
    }

    /// The indices of the picked rows that have this field.
    fn around(&self, field: usize) -> impl Iterator<Item = usize> {
        (0..self.rows.len()).filter(move |&row| self.rows[row].fields.contains(&field))
    }

    /// Adds a row of `list`, unless that takes all. A row without a list is any one that fits.
    pub fn add(&mut self, request: usize, list: Option<usize>, fields: BTreeSet<usize>) {
        if list.is_none_or(|list| !matches!(self.shape.lists[list].take, Take::All(_))) {
            self.rows.push(PickedRow { request, fields });
        }
    }

    pub fn add_lists(&mut self, request: usize, node: &Node) {
        node.clone().visit(&mut |node| {
            if let Form::Rows { list, .. } = node.form {
                self.add(request, Some(list), fields_in(node));
            }
        });
    }
}

pub fn fields_in(node: &Node) -> BTreeSet<usize> {
    let mut fields = BTreeSet::new();
    node.clone().visit(&mut |node| match &node.form {
        Form::Field(field) => fields.extend([*field]),
        Form::Rows { key: Some(key), .. } => fields.extend(fields_in(key)),
        _ => {}
    });
    fields
}
