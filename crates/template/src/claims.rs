//! What a closed template leaves open that could contradict its own claim, unless its author has ruled that out.
//!
//! A draft asks about each and writes the answer, so a template that was written by hand meets the same rules.

use blindnotary_shape::{Declared, Shape};

use crate::{
    json::Json,
    mistakes::Mistakes,
    tables::has_limit,
    template::{Template, hash_of},
};

/// A request's keys that are only its author's word to a verifier. They change nothing that is sent or proved.
const ASSURANCES: [&str; 2] = ["no_skipped_debts", "allow_moved_funds"];

impl Template {
    /// Whether a proof of `other` is a proof of this template too, since they differ at most in their authors'
    /// assurances. A verifier takes those from its own template alone.
    pub fn proves_the_same_as(&self, other: &Self) -> bool {
        hash_without_assurances(self.members.clone()) == hash_without_assurances(other.members.clone())
    }

    fn closed_shape(&self) -> Option<&Shape> {
        self.shape().filter(|it| it.is_closed())
    }

    /// Under a limit, each skipped part that could hold a debt, after the index of its request.
    pub fn open_skips(&self) -> Vec<(usize, String)> {
        let requests = 0..self.requests.len();
        let Some(shape) = self.closed_shape().filter(|it| requests.clone().any(|at| has_limit(it, at)))
        else {
            return Vec::new();
        };
        let elements = shape.skips().into_iter().filter(|it| it.1.contains("{skip}"));
        let values = shape.skipped_values().into_iter().map(|place| (place.clone(), place));
        let of_request = |(place, part): (String, String)| {
            let request: usize = place.split('/').nth(2)?.parse().ok()?;
            (!self.requests[request].no_skipped_debts).then_some((request, part))
        };
        values.chain(elements).filter_map(of_request).collect()
    }

    /// Each amount that could count money which another fetch has counted, after the index of its request. It has a
    /// lower bound and no date, and is added up over pages or follows another such amount.
    pub fn movable_funds(&self) -> Vec<(usize, String)> {
        let fields = Vec::from_iter(self.closed_shape().into_iter().flat_map(Shape::fields));
        let has_floor = |field: &Declared, key: &str| {
            let is_above_zero = |it: &str| !it.starts_with('-') && it.contains(|c| !"0.".contains(c));
            self.bound_is_input(&field.name, key)
                || field.tests.get(key).is_some_and(|it| is_above_zero(&it[0]))
        };
        let is_balance = |field: &&Declared| {
            (has_floor(field, "at_least") || has_floor(field, "sum_at_least"))
                && !fields.iter().any(|it| it.kind == "date" && shares_row(it, field))
        };
        let balances = || fields.iter().filter(is_balance).filter_map(|it| Some((*it.requests.first()?, it)));
        let is_movable = |&(request, field): &(usize, &Declared)| {
            let has_pages = self.pages_of(request).nth(1).is_some();
            (has_pages && has_floor(field, "sum_at_least") || balances().any(|it| it.0 < request))
                && !self.requests[request].allow_moved_funds
        };
        balances().filter(is_movable).map(|(request, field)| (request, field.name.clone())).collect()
    }

    /// Whether the lender supplies the bound `key` of the field `name`, which may then be above zero.
    fn bound_is_input(&self, name: &str, key: &str) -> bool {
        let fields = self.members.iter().find(|it| it.0 == "fields").map(|it| &it.1);
        let bound = fields.and_then(|it| it.member(name)?.member(key));
        matches!(bound, Some(Json::String(text)) if text.starts_with("{{"))
    }

    /// Fails if it has [`Template::open_skips`]. Stored proofs may have such a template.
    pub fn check_skips(&self) -> Result<(), Mistakes> {
        refuse(self.open_skips(), |part| {
            format!(
                "the limit reads nothing in {part}, which could hold a debt. If the bank never puts one there, add \
                 \"no_skipped_debts\": true, and earlier proofs will do. Or else write {{skip but digits}} in an outline, \
                 which needs new proofs"
            )
        })
    }

    /// Fails if it has [`Template::movable_funds`]. Stored proofs may have such a template.
    pub fn check_fetches(&self) -> Result<(), Mistakes> {
        refuse(self.movable_funds(), |name| {
            format!(
                "{name} rests on several fetches, so money that is moved between two could count twice. For new \
                 proofs, use one page that has all the accounts, or give each payment's date a field. Or else add \
                 \"allow_moved_funds\": true, and earlier proofs will do"
            )
        })
    }
}

/// The hash that a template of these `members` had before its author added any assurance.
pub(crate) fn hash_without_assurances(mut members: Vec<(String, Json)>) -> [u8; 32] {
    if let Some((_, Json::Array(requests))) = members.iter_mut().find(|it| it.0 == "requests") {
        for request in requests {
            if let Json::Object(keys) = request {
                keys.retain(|(key, _)| !ASSURANCES.contains(&key.as_str()));
            }
        }
    }
    hash_of(members)
}

/// Nobody picks the rows of a list of all, so its fields aren't tied.
fn shares_row(one: &Declared, other: &Declared) -> bool {
    let is_of_all = |field: &Declared| field.in_list && !field.is_picked;
    one.tied.contains(&other.name) || is_of_all(one) && is_of_all(other) && one.requests == other.requests
}

fn refuse(open: Vec<(usize, String)>, problem: fn(&str) -> String) -> Result<(), Mistakes> {
    let mut mistakes = Mistakes::default();
    open.iter().for_each(|(request, it)| mistakes.add(&format!("requests[{request}]"), problem(it)));
    if mistakes.0.is_empty() { Ok(()) } else { Err(mistakes) }
}
