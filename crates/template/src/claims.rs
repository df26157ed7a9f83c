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
const ASSURANCES: [&str; 3] = ["no_skipped_debts", "allow_moved_funds", "no_missing_rows"];
/// Each set of assurances costs a hash. Of more than these, those of one key are taken to have been added together.
const MAX_APART: usize = 8;

impl Template {
    /// Whether a proof of `other` is a proof of this template too, since they differ at most in their authors'
    /// assurances. A verifier takes those from its own template alone.
    pub fn proves_the_same_as(&self, other: &Self) -> bool {
        let [own, other] = [self, other].map(|it| hash_without(it.members.clone(), &it.assurances()));
        own == other
    }

    /// Its [signed hash](Template::signed_hash), and each that it may have had before its author added some assurances.
    pub(crate) fn earlier_hashes(&self) -> impl Iterator<Item = [u8; 32]> {
        let all = self.assurances();
        let are_apart = all.len() <= MAX_APART;
        let steps = Vec::from_iter(all.chunk_by(|a, b| !are_apart && a.0 == b.0).map(<[_]>::to_vec));
        (0..1 << steps.len()).map(move |set: usize| {
            let added = (0..).zip(&steps).filter(|(bit, _)| set >> bit & 1 == 1).flat_map(|it| it.1);
            hash_without(self.signed_members(), &Vec::from_iter(added.copied()))
        })
    }

    /// Each assurance that its file has, with its request's index.
    fn assurances(&self) -> Vec<(&'static str, usize)> {
        let requests = self.members.iter().find(|it| it.0 == "requests");
        let Some((_, Json::Array(requests))) = requests else { return Vec::new() };
        let has = |&(key, at): &(&str, usize)| matches!(&requests[at], Json::Object(keys) if keys.iter().any(|it| it.0 == key));
        ASSURANCES.iter().flat_map(|&key| (0..requests.len()).map(move |at| (key, at))).filter(has).collect()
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

    /// Each amount whose money could have been elsewhere during another fetch, after the index of its request. It is
    /// shown or has a bound, and its rows are on several pages or it follows another such amount. One with a date in its
    /// row may be a payment, and is among them only `with_dated`.
    pub fn movable_funds(&self, with_dated: bool) -> Vec<(usize, String)> {
        let fields = Vec::from_iter(self.closed_shape().into_iter().flat_map(Shape::fields));
        let is_balance = |field: &&Declared| {
            field.kind == "amount"
                && (field.show || field.is_tested())
                && (with_dated || !fields.iter().any(|it| it.kind == "date" && shares_row(it, field)))
        };
        let balances = || fields.iter().filter(is_balance).filter_map(|it| Some((*it.requests.first()?, it)));
        let is_movable = |&(request, field): &(usize, &Declared)| {
            let has_pages = self.pages_of(request).nth(1).is_some();
            // One picked row may stand on any page, unless another amount may then stand on a different one.
            let is_apart = |(at, other): (usize, &Declared)| {
                at == request && other.name != field.name && !shares_row(other, field)
            };
            let has_rows = !field.is_picked
                || field.show
                || field.tests.keys().any(|it| it.starts_with("sum_"))
                || balances().any(is_apart);
            (has_pages && field.in_list && has_rows || balances().any(|it| it.0 < request))
                && !self.requests[request].allow_moved_funds
        };
        balances().filter(is_movable).map(|(request, field)| (request, field.name.clone())).collect()
    }

    /// Fails if a list is to be whole, be that a table or a limit's, and nobody has checked what only several customers'
    /// pages can show. A table's balances stand in for that. Stored proofs may have such a template.
    pub fn check_ends(&self) -> Result<(), Mistakes> {
        let Some(shape) = self.closed_shape() else { return Ok(()) };
        let list_of = |request: usize| match shape.table(request) {
            Some(table) => (!table.is_partial() && !table.has_any_balance()).then_some("table"),
            None => has_limit(shape, request).then_some("limit's list"),
        };
        let open = (0..self.requests.len()).filter(|&it| !self.requests[it].no_missing_rows);
        refuse(open.filter_map(|it| Some((it, list_of(it)?.to_owned()))).collect(), |list| {
            format!(
                "nothing shows that the {list} has every row. Draft it again, or check three things at the bank: that a \
                 list which is too long for one page doesn't seem to end there, that no filter which it keeps with a \
                 login hides a row from this request, and that no other list of the page has such rows. Then add \
                 \"no_missing_rows\": true, and earlier proofs will do"
            )
        })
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

    /// Fails if it has [`Template::movable_funds`] without a date. Stored proofs may have such a template.
    pub fn check_fetches(&self) -> Result<(), Mistakes> {
        refuse(self.movable_funds(false), |name| {
            format!(
                "{name} rests on several fetches, so money that is moved between two could count twice, or a debt not at all. For new \
                 proofs, use one page that has all the accounts, or give each payment's date a field. Or else add \
                 \"allow_moved_funds\": true, and earlier proofs will do"
            )
        })
    }
}

/// The hash that a template of these `members` had before its requests got these `assurances`.
fn hash_without(mut members: Vec<(String, Json)>, assurances: &[(&str, usize)]) -> [u8; 32] {
    if let Some((_, Json::Array(requests))) = members.iter_mut().find(|it| it.0 == "requests") {
        for (at, request) in requests.iter_mut().enumerate() {
            if let Json::Object(keys) = request {
                keys.retain(|(key, _)| !assurances.contains(&(key.as_str(), at)));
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
