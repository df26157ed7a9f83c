//! What a template's author has decided about the JSON that stands beside the fields.
//!
//! A *neighbour* is a member of an object that a selector goes through. A *place* names one in every row: it is a
//! JSON Pointer with `*` for any item, as in `/loans/*/currency`. JSON in a string or in HTML has what holds it in
//! front, as in `#state >> /user/id`.

use std::{collections::BTreeMap, fmt};

use serde_json::Value;

/// The last step of the place of the keys of an object whose members are a selector's rows.
pub(crate) const KEYS: &str = "~keys";
/// The last step of the place of a list's rows that no field means.
pub(crate) const OTHERS: &str = "~others";
/// The last step of the place at which an author lets a container be empty.
pub(crate) const EMPTY: &str = "~empty";

/// A place among a response's headers: `header:NAME`, or `header:NAME >> /key` for one of several values in it.
#[derive(Clone, Copy)]
pub struct HeaderPlace<'p> {
    /// The header's name. One that ends in `*` stands for all that start so.
    pub name: &'p str,
    /// The pointer to a value in it.
    pub member: Option<&'p str>,
}

impl<'p> HeaderPlace<'p> {
    /// The parts of `place`, unless it is in the body.
    pub fn of(place: &'p str) -> Option<Self> {
        let rest = place.strip_prefix("header:")?;
        let (name, member) = rest.split_once(" >> ").map_or((rest, None), |(name, key)| (name, Some(key)));
        Some(Self { name, member })
    }

    /// Whether it is in the header called `name`.
    pub fn covers(self, name: &str) -> bool {
        let name = name.to_ascii_lowercase();
        self.name.strip_suffix('*').map_or(name == self.name, |start| name.starts_with(start))
    }
}

impl fmt::Display for HeaderPlace<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "header:{}", self.name)?;
        self.member.iter().try_for_each(|member| write!(f, " >> {member}"))
    }
}

/// What the value at a place may be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Anything, and it may be missing.
    Any,
    /// One of these, each a scalar or an empty container. A missing member counts as `null`.
    OneOf(Vec<Value>),
    /// The number of items in the list at this place.
    Count(String),
}

/// The author's decisions, by place.
pub type Neighbours = BTreeMap<String, Decision>;

/// A place in a page about which the template says nothing.
#[derive(Clone, Debug)]
pub struct Unrecorded {
    /// Where it is.
    pub place: String,
    /// The first few different values there, as they are spelled. A long one is cut short.
    pub values: Vec<String>,
    /// Whether its object holds a list that a field claims to be whole.
    pub is_beside_list: bool,
    /// Whether a filter tests it, and would misjudge a value that the author didn't foresee.
    pub is_tested: bool,
    /// Whether this page passes without a decision there, though another customer's may not.
    pub is_foreseen: bool,
}

impl Unrecorded {
    /// A `place` with these `values`, of which nothing else is known.
    pub fn at(place: String, values: Vec<String>) -> Self {
        Self { place, values, is_beside_list: false, is_tested: false, is_foreseen: false }
    }
}

/// What stands beside the fields of one page.
#[derive(Debug, Default)]
pub struct Survey {
    /// In the order in which they were met.
    pub unrecorded: Vec<Unrecorded>,
    /// The place and the length of each list that a field claims to be whole.
    pub whole_lists: Vec<(String, usize)>,
    /// The first way in which the page departs from a decision.
    pub(crate) departure: Option<String>,
}

/// The place of the member `key` of the object at `place`. A key that is `*` itself is spelled `~2`.
pub fn member_place(place: &str, key: &str) -> String {
    let key = if key == "*" { "~2".to_owned() } else { key.replace('~', "~0").replace('/', "~1") };
    format!("{place}/{key}")
}

/// Whether a decision at `decided` is about `place`: they are alike, but that the first may have `*` for any step.
pub fn covers(decided: &str, place: &str) -> bool {
    let [decided, place] =
        [decided, place].map(|it| Vec::from_iter(it.split(" >> ").flat_map(|it| it.split('/'))));
    decided.len() == place.len() && decided.iter().zip(place).all(|(own, step)| *own == "*" || *own == step)
}

impl Survey {
    /// Why a strict template refuses the page.
    pub(crate) fn problem(&self) -> Option<String> {
        const MAX_NAMED: usize = 5;
        let mut open = self.unrecorded.iter().filter(|it| !it.is_foreseen).map(|it| it.place.as_str());
        let mut places = Vec::from_iter(open.by_ref().take(MAX_NAMED));
        places.extend(open.next().map(|_| "..."));
        self.departure.clone().or((!places.is_empty()).then(|| {
            format!(
                "the template doesn't say what may stand at {}, which may change what its fields mean. Its \
                 author must decide that under \"neighbours\", or run `template upgrade`",
                places.join(", ")
            )
        }))
    }
}
