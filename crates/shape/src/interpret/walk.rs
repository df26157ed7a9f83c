//! Matches a JSON value against a skeleton.

use std::collections::BTreeSet;

use super::value::{Found, is_one_of};
use crate::escapes::spellings;
use crate::json::{Inside, Json, unescape};
use crate::language::{Form, Node, Shape};
use crate::{Fault, NewKey, Unmet};

/// What a match found. Lists' rows are left for the caller to match.
#[derive(Default)]
pub struct Matched<'a> {
    /// Each with its field's index.
    pub values: Vec<(usize, Found)>,
    pub lists: Vec<Rows<'a>>,
    /// Each list's index, and the number of rows that the page says it has.
    pub counts: Vec<(usize, usize)>,
    pub new_keys: BTreeSet<NewKey>,
}

/// A list on one page.
pub struct Rows<'a> {
    pub list: usize,
    pub row: &'a Node,
    pub skipped: Option<&'a Node>,
    pub items: &'a [Json<'a>],
}

impl<'a> Matched<'a> {
    pub fn of(shape: &Shape, node: &'a Node, json: &'a Json<'a>) -> Result<Self, Unmet> {
        let mut matched = Self::default();
        matched.walk(shape, node, json)?;
        Ok(matched)
    }

    /// The value of a field that the skeleton has.
    pub fn value(&self, field: usize) -> &Found {
        &self.values.iter().find(|(index, _)| *index == field).expect("a match has all its fields").1
    }

    fn walk(&mut self, shape: &Shape, node: &'a Node, json: &'a Json<'a>) -> Result<(), Unmet> {
        let unmet = |fault| Unmet::at(&node.place, fault);
        match (&node.form, &json.inside, json.quoted()) {
            (Form::Free, ..) => {}
            (Form::Text(text), _, Some(spelling)) if unescape(spelling).as_ref() == Some(text) => {
                check_escapes(node, text, spelling)?;
            }
            (Form::Bare(spelling), ..) if json.raw == spelling => {}
            (Form::EmptyList, Inside::Items(items), _) if items.is_empty() => {}
            (Form::Skip(words), _, Some(spelling)) if is_one_of(words, spelling) => {}
            (Form::Field(field), ..) => {
                self.values.push((*field, shape.fields[*field].read_json(json).map_err(unmet)?));
            }
            (Form::Count(list), ..) => {
                self.counts.push((*list, json.raw.parse().map_err(|_| unmet(Fault::Differs))?));
            }
            (Form::Object(expected), Inside::Members(found), _) => {
                self.object(shape, node, expected, found)?
            }
            (Form::Rows { list, row, skipped }, Inside::Items(items), _) => {
                self.lists.push(Rows { list: *list, row, skipped: skipped.as_deref(), items });
            }
            _ => return Err(unmet(Fault::Differs)),
        }
        Ok(())
    }

    fn object(
        &mut self,
        shape: &Shape,
        object: &Node,
        expected: &'a [(String, Node)],
        found: &'a [(&str, Json<'a>)],
    ) -> Result<(), Unmet> {
        let mut seen: BTreeSet<&str> = BTreeSet::new();
        for (spelling, json) in found {
            let name = unescape(spelling).ok_or_else(|| Unmet::at(&object.place, Fault::NotJson))?;
            let Some((key, node)) = expected.iter().find(|(key, _)| *key == name) else {
                self.new_keys.insert(NewKey { place: object.place.clone(), name });
                continue;
            };
            if !seen.insert(key) && !node.is_free() {
                return Err(Unmet::at(&node.place, Fault::Repeated));
            }
            check_escapes(node, key, spelling)?;
            self.walk(shape, node, json)?;
        }
        let missing = expected.iter().find(|(key, node)| !node.is_free() && !seen.contains(key.as_str()));
        missing.map_or(Ok(()), |(_, node)| Err(Unmet::at(&node.place, Fault::Missing)))
    }
}

fn check_escapes(node: &Node, text: &str, spelling: &str) -> Result<(), Unmet> {
    let is_usual = text == spelling || spellings(text).contains(spelling);
    if is_usual { Ok(()) } else { Err(Unmet::at(&node.place, Fault::Escapes)) }
}
