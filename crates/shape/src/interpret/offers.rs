//! Every value that a prover could take from a page, for tools that check what a shape means.

use std::collections::BTreeSet;

use super::{Found, Matched};
use crate::json::Json;
use crate::language::Body;
use crate::parse::{list, source::Source};
use crate::{NewName, Page, Shape};

/// A value that a prover could give a field.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offer {
    /// The field's name.
    pub field: String,
    /// The value.
    pub found: Found,
    /// The first pick of each row that must be taken to get it, the outermost first.
    pub rows: Vec<usize>,
    /// The names that a proof with those rows would have to ignore.
    pub new_names: BTreeSet<NewName>,
}

impl Shape {
    /// The values of every row that fits, in one page of the request with this index. It judges no total, and
    /// nothing that depends on other pages.
    pub fn offers(&self, request: usize, page: &Page<&[u8]>) -> Vec<Offer> {
        let of = |shape: &Self| {
            let matched = shape.match_page(&shape.requests[request], page, None);
            matched.ok().and_then(|matched| shape.offers_in(&matched)).unwrap_or_default()
        };
        let of_all = self.fields_of_all(request);
        let mut offers = of(&self.with_only_lists(request));
        if !of_all.is_empty() {
            offers.retain(|offer| !of_all.contains(&offer.field));
            offers.extend(of(self).into_iter().filter(|offer| of_all.contains(&offer.field)));
        }
        offers
    }

    /// The fields of the units of markup that take all rows.
    fn fields_of_all(&self, request: usize) -> BTreeSet<String> {
        let fields = self.requests[request].body.frozen().into_iter().flat_map(|it| it.facts().fields_of_all);
        fields.map(|field| self.fields[field].name.clone()).collect()
    }

    /// The shape in which each unit is a list to pick from. Otherwise the interpreter stops at a single row's first fit.
    fn with_only_lists(&self, request: usize) -> Self {
        let json = Json::parse(br#"{"take": "some", "most": 1}"#, 1).expect("it is JSON");
        let (some, _) =
            list::parse(&Source { place: String::new(), json: &json }, self).expect("it is a list");
        let mut shape = self.clone();
        shape.lists.push(some);
        if let Body::Frozen(body) = &mut shape.requests[request].body {
            *body = body.picking_from(self.lists.len());
        }
        shape
    }

    /// What a page or a row offers, unless a list in it needs a row and has none.
    fn offers_in(&self, matched: &Matched) -> Option<Vec<Offer>> {
        let mut offers = Vec::from_iter(matched.values.iter().map(|(field, found)| Offer {
            field: self.fields[*field].name.clone(),
            found: found.clone(),
            rows: Vec::new(),
            new_names: BTreeSet::new(),
        }));
        let mut served = BTreeSet::new();
        for row in &matched.rows {
            let Some(mut inner) = row.taken.as_ref().ok().and_then(|it| self.offers_in(it)) else { continue };
            served.insert(row.list);
            inner.iter_mut().for_each(|offer| offer.rows.insert(0, row.offset));
            offers.extend(inner);
        }
        offers.iter_mut().for_each(|offer| offer.new_names.extend(matched.new_names.iter().cloned()));
        matched.ones.iter().all(|list| served.contains(list)).then_some(offers)
    }
}
