//! The claims about the requests of one fetch: they are the template's, and each hole has one value.

use std::collections::{BTreeMap, btree_map::Entry};

use blindnotary_template::Filling;
use blindnotary_zk::relation::{ByteSet, Plain, Relation, Shape};

/// Each hole's value where it first stood, by its name and, if it is fresh, its request's index.
#[derive(Default)]
pub(super) struct Holes<'t>(BTreeMap<(&'t str, Option<usize>), Vec<Plain>>);

impl<'t> Holes<'t> {
    /// Claims that a value in the `sent` record keeps to its alphabet, and is what its hole is elsewhere. Returns it,
    /// with its padding.
    pub fn add(
        &mut self,
        relation: &mut Relation,
        (request, filling): (usize, &Filling<'t>),
        sent: &[Plain],
    ) -> Vec<Plain> {
        let Filling { hole, range, padding, alphabet, .. } = filling;
        let mut value = sent[range.clone()].to_vec();
        if hole.is_none_or(|hole| !hole.shown) {
            relation.require(Shape::within(ByteSet::of(&alphabet.bytes())), &value);
            value.extend(&sent[range.end..range.end + padding]);
        }
        match hole.map(|hole| self.0.entry((&hole.name, hole.fresh.then_some(request)))) {
            Some(Entry::Occupied(first)) => relation.equal(first.get(), &value),
            Some(Entry::Vacant(first)) => _ = first.insert(value.clone()),
            None => {}
        }
        value
    }

    /// The value of a hole that isn't fresh.
    pub fn get<'a>(&'a self, name: &'a str) -> Option<&'a [Plain]> {
        self.0.get(&(name, None)).map(Vec::as_slice)
    }
}
