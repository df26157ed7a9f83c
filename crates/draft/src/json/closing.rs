//! Closing a skeleton: each value that it left free is described as the samples have it.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_shape::json::pointer;
use serde_json::{Map, Value, json};

use super::{
    ANY, MAX_KEYS,
    tree::{Node, dotted},
};
use crate::{
    Beside, Error, Result,
    interview::{Decision, Interview, shortened},
    spelling,
};

const VALUE: &str = "{value}";
pub const SKIP: &str = "{skip}";
const OR: &str = "{or}";
const ABSENT: &str = "{absent}";

/// The most described keys that a page must have. Each takes one of a proof's 255 fields, so the author must
/// accept that further ones may be missing.
const MAX_NEEDED: usize = 100;

/// What the samples have at one place, each with its customer's index.
type Seen<'n> = Vec<(usize, &'n Node)>;

/// Closes one request's skeleton.
pub struct Closer<'i, 'a> {
    interview: &'i mut Interview<'a>,
    /// The request's `lists`.
    lists: Value,
    /// The names of the described keys that all samples have.
    needed: Vec<String>,
    /// The name of the free value that is being described, and whether the author has seen all of it.
    shown: (String, bool),
    /// The pointer of each value that was free.
    pub described: Vec<String>,
    /// The names of the values that are held because all samples share them.
    pub held: Vec<String>,
}

impl<'i, 'a> Closer<'i, 'a> {
    /// Closes the skeleton of `request` in place. `roots` has each customer's page.
    pub fn run(interview: &'i mut Interview<'a>, request: &mut Value, roots: &[Node]) -> Result<Self> {
        for key in ["lists", "held"] {
            if let Some(pointers) = request.get_mut(key) {
                let renamed = pointers.to_string().replace(&format!("/{ANY}"), &format!("/{VALUE}"));
                *pointers = renamed.parse().expect("a key's name changes no JSON");
            }
        }
        let lists = request["lists"].clone();
        let mut closer = Self {
            interview,
            lists,
            needed: Vec::new(),
            shown: Default::default(),
            described: Vec::new(),
            held: Vec::new(),
        };
        let roots = Vec::from_iter(roots.iter().enumerate());
        request["json"] = closer.close(&request["json"], ("", ""), &roots, false)?;
        if let Some([first, later @ ..]) = closer.needed.get(MAX_NEEDED..) {
            closer.interview.doubt(
                Beside::of_rows("required".to_owned(), first.clone(), later.to_vec()),
                &format!(
                    "a proof can require only {MAX_NEEDED} keys, so {first} and those after it may be missing"
                ),
                "free by name the values that mean nothing",
            )?;
        }
        Ok(closer)
    }

    /// `place` has a name for the author, and a pointer. `may_lack` says whether some sample lacks its key.
    fn close(&mut self, skeleton: &Value, place: (&str, &str), seen: &Seen, may_lack: bool) -> Result<Value> {
        let (name, at) = place;
        Ok(match skeleton {
            _ if skeleton == ANY => {
                self.described.push(at.to_owned());
                // The question about it showed only the start of a long value.
                let is_cut = |it: &(usize, &Node)| shortened(&it.1.to_string()) != it.1.to_string();
                self.shown = (name.to_owned(), !seen.iter().any(is_cut));
                self.describe(name, seen, may_lack)?
            }
            Value::Array(items) if self.lists.get(at).is_some() => {
                json!([self.close_row(&items[0], (name, &pointer(at, "0")), seen)?])
            }
            Value::Array(items) => {
                let item = |(position, item): (usize, &Value)| {
                    let seen = inside(seen, |list| list.children().get(position).copied());
                    let key = position.to_string();
                    self.close(item, (&dotted(name, &key), &pointer(at, &key)), &seen, false)
                };
                items.iter().enumerate().map(item).collect::<Result<_>>()?
            }
            Value::Object(members) => {
                let member = |(key, value): (&String, &Value)| {
                    let key = if key == ANY { VALUE } else { key };
                    let closed = if self.lists.get(at).is_some() {
                        self.close_row(value, (name, &pointer(at, key)), seen)
                    } else if key == "{json}" {
                        self.close(value, (name, &pointer(at, key)), &inside(seen, Node::children), false)
                    } else {
                        let inner = inside(seen, |object| object.get(key));
                        self.close(
                            value,
                            (&dotted(name, key), &pointer(at, key)),
                            &inner,
                            inner.len() < seen.len(),
                        )
                    };
                    Ok((key.to_owned(), closed?))
                };
                // A key that only rows have which don't count stays out.
                let is_seen = |(key, value): &(&String, &Value)| {
                    *value != ANY || key.starts_with('{') || seen.iter().any(|it| it.1.get(key).is_some())
                };
                members.iter().filter(is_seen).map(member).collect::<Result<Map<_, _>>>()?.into()
            }
            _ => skeleton.clone(),
        })
    }

    /// A row that its constants keep out goes unread, so it says nothing of what a taken one may have.
    fn close_row(&mut self, row: &Value, place: (&str, &str), lists: &Seen) -> Result<Value> {
        let mut rows = inside(lists, Node::children);
        rows.retain(|(_, node)| self.may_fit(row, node));
        self.close(row, place, &rows, false)
    }

    /// Whether `node` has the constants and words that the objects of `skeleton` hold.
    fn may_fit(&self, skeleton: &Value, node: &Node) -> bool {
        match skeleton {
            Value::Object(members) => members
                .iter()
                .filter(|(key, _)| !key.starts_with('{'))
                .all(|(key, held)| node.get(key).map_or(held == ANY, |node| self.may_fit(held, node))),
            Value::String(text) if text.starts_with('{') => {
                let field = self.interview.fields.get(text.trim_matches(['{', '}']));
                let is_taken = |field| {
                    node.text().is_some_and(|it| !spelling::fitting(field, true, &[it.to_owned()]).is_empty())
                };
                field.filter(|it| it.get("take").is_some()).is_none_or(is_taken)
            }
            Value::Array(items) if !items.is_empty() => true,
            _ => node.to_string().parse::<Value>().is_ok_and(|it| it == *skeleton),
        }
    }

    /// The narrowest description of all that is `seen`, with no text of a page but its keys.
    fn describe(&mut self, name: &str, seen: &Seen, may_lack: bool) -> Result<Value> {
        self.interview.settle(name);
        let is_freed = self.interview.is_freed(name);
        let of =
            |is_wanted: fn(&Node) -> bool| Vec::from_iter(seen.iter().copied().filter(|it| is_wanted(it.1)));
        let lists = of(|it| matches!(it, Node::List(_)));
        let objects = of(|it| matches!(it, Node::Object(_)));
        let scalars = of(|it| !matches!(it, Node::List(_) | Node::Object(_)));

        if !is_freed && scalars.iter().any(|(_, node)| matches!(node, Node::Quoted(_))) {
            self.interview.doubt(
                Beside::of_rows(dotted(name, "inside"), name.to_owned(), Vec::new()),
                &format!("{name} is a string with JSON in it, which goes unread"),
                "point at a value inside it",
            )?;
        }

        let mut options = Vec::new();
        let literals = BTreeSet::from_iter(scalars.iter().map(|(_, node)| literal(node)));
        match Vec::from_iter(literals)[..] {
            [] => {}
            ref held @ ([Some(_)] | [Some("false"), Some("null")] | [Some("null"), Some("true")])
                if !is_freed =>
            {
                options.extend(held.iter().flatten().map(|it| spelled(it)));
            }
            _ => options.push(self.scalar(name, &scalars)?),
        }
        if !lists.is_empty() {
            let items = inside(&lists, Node::children);
            options.push(match (items.is_empty(), is_freed) {
                (true, true) => return Ok(SKIP.into()),
                (true, false) => json!([]),
                (false, _) => json!([self.describe(&dotted(name, "item"), &items, false)?, "{more}"]),
            });
        }
        if !objects.is_empty() {
            options.push(self.describe_objects(name, &objects)?);
        }
        if matches!(&options[..], [Value::String(_) | Value::Number(_)]) {
            return Ok(options.remove(0));
        }
        let is_constant = matches!(&options[..], [only] if !only.is_object() && only.get(0).is_none());
        self.held.extend(is_constant.then(|| self.interview.full_name(name)));
        self.needed.extend((!may_lack).then(|| name.to_owned()));
        options.extend((may_lack || self.needed.len() > MAX_NEEDED).then(|| ABSENT.into()));
        Ok(if options.len() == 1 { options.remove(0) } else { json!({OR: options}) })
    }

    /// What stands for the strings and numbers that are `seen` inside a free value. The author is asked about them, unless
    /// the question about that value has shown them.
    fn scalar(&mut self, name: &str, seen: &Seen) -> Result<Value> {
        if name == self.shown.0 || self.shown.1 && !self.interview.is_held(name) {
            return Ok(VALUE.into());
        }
        let values = BTreeMap::from_iter(seen.iter().rev().map(|it| (it.0, Some(it.1.to_string()))));
        let all = Vec::from_iter(seen.iter().map(|it| it.1.to_string()));
        let held = all.first().filter(|own| all.iter().all(|it| it == *own)).cloned();
        let beside =
            Beside { name: name.to_owned(), values: values.into_values().collect(), other_rows: all, held };
        Ok(match self.interview.decide(beside.clone())? {
            Decision::Free => VALUE.into(),
            Decision::Shared => spelled(&beside.held.unwrap_or_default()),
            Decision::Given(text) if text.contains('|') || text.ends_with('*') => {
                return Err(Error(format!(
                    "{name} stands in a list without fields, so it can be held to only one text"
                )));
            }
            Decision::Given(text) => text.into(),
        })
    }

    fn describe_objects(&mut self, name: &str, objects: &Seen) -> Result<Value> {
        let mut keys: BTreeMap<&str, BTreeSet<usize>> = BTreeMap::new();
        for (customer, object) in objects {
            object.members().iter().for_each(|(key, _)| _ = keys.entry(key).or_default().insert(*customer));
        }
        // Keys that no two customers share are their ids, unless all are words.
        let customers = BTreeSet::from_iter(keys.values().flatten());
        let shared = Vec::from_iter(keys.iter().filter(|it| it.1.len() > 1).map(|it| it.0.to_string()));
        let has_digit = keys.keys().any(|key| key.contains(|c: char| c.is_ascii_digit()));
        let are_ids = customers.len() > 1 && shared.is_empty() && has_digit;
        let is_unwritable = keys.len() > MAX_KEYS || keys.keys().any(|key| key.contains(['{', '}']));
        let omitted = keys.iter().filter(|(key, it)| !self.interview.may_write(key, it.len()));
        if are_ids || is_unwritable || omitted.count() > 0 {
            if let Some(key) = shared.first().cloned() {
                self.interview.doubt(
                    Beside::of_rows(dotted(name, "keys"), key, Vec::new()),
                    &format!("{name} may have any keys, so a new one or a null that fills goes unseen"),
                    &format!("omit none of its keys, and use a page where it has at most {MAX_KEYS}, without braces"),
                )?;
            }
            let item = self.describe(&dotted(name, "item"), &inside(objects, Node::children), false)?;
            return Ok(json!({VALUE: item}));
        }
        let mut members = Map::new();
        for key in keys.into_keys() {
            let seen = inside(objects, |object| object.get(key));
            members.insert(
                key.to_owned(),
                self.describe(&dotted(name, key), &seen, seen.len() < objects.len())?,
            );
        }
        Ok(members.into())
    }
}

fn inside<'n, I: IntoIterator<Item = &'n Node>>(seen: &Seen<'n>, step: impl Fn(&'n Node) -> I) -> Seen<'n> {
    seen.iter().flat_map(|&(customer, node)| step(node).into_iter().map(move |it| (customer, it))).collect()
}

/// The spelling of `null`, `true` or `false`.
fn literal(node: &Node) -> Option<&str> {
    match node {
        Node::Bare(text) if text.starts_with(|first: char| first.is_ascii_alphabetic()) => Some(text),
        _ => None,
    }
}

/// A change's sort, as a skeleton spells it.
pub fn spelled(sort: &str) -> Value {
    sort.parse().unwrap_or_else(|_| sort.into())
}

/// The description of a key that only some pages have, with a value of this `sort`.
pub fn of_new_key(sort: &str) -> Value {
    match sort {
        VALUE | SKIP => sort.into(),
        _ => json!({OR: [spelled(sort), ABSENT]}),
    }
}

/// Lets a `described` value also be of this `sort`.
pub fn widen(described: &mut Value, sort: &str) {
    if sort == SKIP || *described == SKIP {
        *described = SKIP.into();
        return;
    }
    let was_value = *described == VALUE;
    let mut options = described[OR].as_array().cloned().unwrap_or_else(|| vec![described.clone()]);
    options.extend([spelled(sort)].into_iter().chain(was_value.then(|| ABSENT.into())));
    if options.contains(&VALUE.into()) {
        options.retain(|it| !it.is_null() && !it.is_boolean());
    }
    *described = if options.iter().all(|it| it == VALUE || it == ABSENT) {
        VALUE.into()
    } else {
        json!({OR: options})
    };
}
