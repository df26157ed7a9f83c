//! Closed JSON, in which a skeleton describes every object and list, and a page that has more is *changed*.
//!
//! Each such change is a [`NewName`] that says what the page has, but none of its text besides a key:
//!
//! | Change | `place` | `name` |
//! |---|---|---|
//! | A new key | Its object's | The key, a colon, and its value's [`Sort`], as in `lien:null` |
//! | Another sort of value | That value's | The sort, as in `true` |
//! | A missing key | Its value's | `{absent}` |

use strum::{AsRefStr, EnumString, IntoStaticStr};

use crate::json::{Inside, Json, pointer};
use crate::language::{Form, Node};
use crate::{NewName, Shape};

/// What stands between a new key and its value's sort.
const COLON: char = ':';

/// All that a change tells of a value. Each is spelled as a skeleton would allow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, AsRefStr, EnumString, IntoStaticStr)]
pub enum Sort {
    #[strum(serialize = "null")]
    Null,
    #[strum(serialize = "true")]
    True,
    #[strum(serialize = "false")]
    False,
    #[strum(serialize = "[]")]
    EmptyList,
    /// A string or a number.
    #[strum(serialize = "{value}")]
    Value,
    /// An object, or a list with items.
    #[strum(serialize = "{skip}")]
    Nested,
    #[strum(serialize = "{absent}")]
    Absent,
}

impl Sort {
    /// That of `json`.
    pub fn of(json: &Json) -> Self {
        match &json.inside {
            Inside::Items(items) if items.is_empty() => Self::EmptyList,
            Inside::Items(_) | Inside::Members(_) => Self::Nested,
            Inside::Nothing => json.raw.parse().unwrap_or(Self::Value),
        }
    }

    /// The change by which the value at `place` has this sort.
    pub fn at(self, place: &str) -> NewName {
        NewName { place: place.to_owned(), name: self.as_ref().to_owned() }
    }

    /// The change by which the object at `place` has a new key, with a value of this sort.
    pub fn under(self, place: &str, key: &str) -> NewName {
        NewName { place: place.to_owned(), name: format!("{key}{COLON}{}", self.as_ref()) }
    }

    /// The new key of a change, if it has one, and its sort.
    pub fn split(new: &NewName) -> Option<(Option<&str>, Self)> {
        let (key, sort) = new.name.rsplit_once(COLON).map_or((None, &*new.name), |(key, it)| (Some(key), it));
        Some((key, sort.parse().ok()?))
    }
}

impl NewName {
    /// As a change of closed JSON: the new key if it has one, and the value's sort as a skeleton spells it.
    pub fn change(&self) -> Option<(Option<&str>, &'static str)> {
        Sort::split(self).map(|(key, sort)| (key, sort.into()))
    }
}

/// What the first byte of a value can tell. No two options of a choice may have one start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Start {
    /// A literal, or with [`Sort::Value`] a string or a number.
    Only(Sort),
    /// Any string, number or literal.
    Scalar,
    List,
    Object,
}

impl Start {
    /// Whether a value could have both.
    pub fn overlaps(self, other: Self) -> bool {
        self == other
            || matches!((self, other), (Self::Scalar, Self::Only(_)) | (Self::Only(_), Self::Scalar))
    }

    /// Whether `json` starts so.
    pub fn fits(self, json: &Json) -> bool {
        match (self, &json.inside) {
            (Self::Only(sort), _) => sort == Sort::of(json),
            (Self::Scalar, Inside::Nothing) | (Self::List, Inside::Items(_)) => true,
            (Self::Object, Inside::Members(_)) => true,
            _ => false,
        }
    }
}

impl Node {
    /// How its values start, if it can be an option of a choice.
    pub fn start(&self) -> Option<Start> {
        Some(match &self.form {
            Form::Bare(text) => Start::Only(text.parse().ok()?),
            Form::TextOrNumber => Start::Only(Sort::Value),
            Form::Scalar => Start::Scalar,
            Form::Items(_) | Form::Each { has_keys: false, .. } => Start::List,
            Form::Object(_) | Form::Each { has_keys: true, .. } => Start::Object,
            _ => return None,
        })
    }

    /// Whether it has no field and tests nothing, so that another value in its place is a change and no failure.
    pub fn only_describes(&self, held: &[String]) -> bool {
        let inner = |node: &Self| node.only_describes(held);
        match &self.form {
            _ if held.contains(&self.place) => false,
            Form::Free | Form::Scalar | Form::TextOrNumber => true,
            Form::Bare(_) => self.start().is_some(),
            Form::Object(members) => members.iter().all(|(_, node)| inner(node)),
            Form::Items(nodes) | Form::Either(nodes) => nodes.iter().all(inner),
            Form::Optional(node) | Form::Each { item: node, .. } => inner(node),
            _ => false,
        }
    }

    /// Lets every key inside it be missing. A proof can require a key only where it knows how often that may come.
    pub fn loosen(&mut self) {
        self.visit(&mut |node| {
            if let Form::Object(members) = &mut node.form {
                members.iter_mut().for_each(|(_, member)| member.allow_absence());
            }
        });
    }

    fn allow_absence(&mut self) {
        if self.is_needed() {
            self.form = Form::Optional(Box::new(self.clone()));
        }
    }

    /// Also allows a value of this `sort`. Fails on one that no page could need.
    fn allow(&mut self, sort: Sort) -> Option<()> {
        match (sort, &mut self.form) {
            (_, Form::Free) => return None,
            (Sort::Absent, _) => self.allow_absence(),
            (Sort::Nested, _) => self.form = Form::Free,
            (_, Form::Optional(node)) => node.allow(sort)?,
            (Sort::Value, _) => self.add_option(Form::TextOrNumber)?,
            (Sort::EmptyList, _) => self.add_option(Form::Items(Vec::new()))?,
            _ => self.add_option(Form::Bare(sort.as_ref().to_owned()))?,
        }
        Some(())
    }

    /// Makes it a choice that also has `form`, unless an option already starts so.
    fn add_option(&mut self, form: Form) -> Option<()> {
        let may_be_absent = !self.is_needed();
        let added = Self { place: self.place.clone(), form };
        let start = added.start()?;
        let mut options = match &self.form {
            Form::Either(options) => options.clone(),
            _ => vec![self.clone()],
        };
        if !options.iter().any(|it| it.start().is_some_and(|it| it.overlaps(start))) {
            options.push(added);
        }
        self.form = Form::Either(options);
        if may_be_absent {
            self.allow_absence();
        }
        Some(())
    }

    /// Allows the change `new`, if its place is in here. It can't loosen a field or a test.
    pub fn allow_change(&mut self, new: &NewName, held: &[String]) -> bool {
        let Some((key, sort)) = Sort::split(new) else { return false };
        let mut outcome = None;
        self.visit(&mut |node| {
            if outcome.is_some() || node.place != new.place {
                return;
            }
            let changed = match (key, &mut node.form) {
                (None, _) => node,
                (Some(key), Form::Object(members)) => {
                    let at = members.binary_search_by(|(known, _)| known.as_str().cmp(key));
                    let at = at.unwrap_or_else(|at| {
                        let nothing =
                            Self { place: pointer(&new.place, key), form: Form::Either(Vec::new()) };
                        members.insert(at, (key.to_owned(), nothing));
                        members[at].1.allow_absence();
                        at
                    });
                    &mut members[at].1
                }
                _ => return,
            };
            outcome = Some(changed.only_describes(held) && changed.allow(sort).is_some());
        });
        outcome == Some(true)
    }
}

impl Shape {
    /// Whether it describes all of its pages, as a template of version 4 does.
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// The place of each value that a closed shape passes over, whatever it holds.
    pub fn skipped_values(&self) -> Vec<String> {
        let mut places = Vec::new();
        for request in self.requests.iter().filter(|_| self.is_closed) {
            if let Some(node) = request.body.json() {
                node.clone().visit(&mut |node| places.extend(node.is_free().then(|| node.place.clone())));
            }
        }
        places
    }
}
