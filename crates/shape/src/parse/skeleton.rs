//! The skeleton of a JSON page, with its lists.

use std::collections::BTreeMap;

use super::list;
use super::source::{Object, Source};
use crate::json::Inside;
use crate::language::{End, Form, Home, Node, Shape, Take};
use crate::{MAX_HELD_KEYS, ShapeError};

/// Parses the skeleton of the next request of `shape`, to which it adds its lists and its fields' homes.
pub fn parse(shape: &mut Shape, json: &Source, lists: Object) -> Result<Node, ShapeError> {
    json.require(!matches!(json.json.inside, Inside::Nothing), "expected an object or a list")?;
    let mut parser = Parser { shape, lists: BTreeMap::new(), ends: BTreeMap::new() };
    for (pointer, source) in lists.members {
        let (list, evidence) = list::parse(&source, &parser.shape.fields)?;
        let index = parser.shape.lists.len();
        if let Some(evidence) = evidence {
            let place = json.place.clone() + &evidence.text()?;
            evidence.require(!parser.ends.contains_key(&place), "another list ends by this key")?;
            parser.ends.insert(place, (index, evidence));
        }
        parser.shape.lists.push(list);
        parser.lists.insert(json.place.clone() + &pointer, (index, source));
    }
    let node = parser.node(json, None)?;
    if let Some((_, source)) = parser.lists.values().next() {
        return Err(source.error("`json` has no list with a row at this pointer"));
    }
    if let Some((_, source)) = parser.ends.values().next() {
        return Err(source.error(
            "expected a pointer into `json`, outside lists: to a constant for a flag, or to {any} for a count",
        ));
    }
    Ok(node)
}

struct Parser<'a> {
    shape: &'a mut Shape,
    /// The lists that haven't been met yet, by their places in the skeleton, with their indices.
    lists: BTreeMap<String, (usize, Source<'a>)>,
    /// The flags and counts that haven't been met yet, by their places, with their lists' indices.
    ends: BTreeMap<String, (usize, Source<'a>)>,
}

impl Parser<'_> {
    /// `list` is the one whose row this is part of.
    fn node(&mut self, source: &Source, list: Option<usize>) -> Result<Node, ShapeError> {
        let mut form = match &source.json.inside {
            Inside::Members(_) => self.object(source, list)?,
            Inside::Items(items) if items.is_empty() => Form::EmptyList,
            Inside::Items(_) if list.is_some() => return Err(source.error("a row can't hold another list")),
            Inside::Items(_) => self.rows(source)?,
            Inside::Nothing if source.json.quoted().is_some() => self.string(source, list)?,
            Inside::Nothing => {
                source.require(source.json.raw.len() <= 32, "a constant number may have 32 bytes")?;
                Form::Bare(source.json.raw.to_owned())
            }
        };
        if let (None, Some(&(ended, _))) = (list, self.ends.get(&source.place)) {
            let take = self.shape.lists[ended].take;
            if take == Take::All(End::Count) && matches!(form, Form::Free) {
                form = Form::Count(ended);
                self.ends.remove(&source.place);
            } else if take == Take::All(End::Flag) && matches!(form, Form::Text(_) | Form::Bare(_)) {
                self.ends.remove(&source.place);
            }
        }
        Ok(Node { place: source.place.clone(), form })
    }

    fn object(&mut self, source: &Source, list: Option<usize>) -> Result<Form, ShapeError> {
        let mut members = Vec::new();
        for (key, value) in source.object()?.members {
            value.require(!key.contains(['{', '}']), "a key can't be a field, or have braces")?;
            members.push((key, self.node(&value, list)?));
        }
        let held = members.iter().filter(|(_, node)| !node.is_free()).count();
        source.require(
            held <= MAX_HELD_KEYS,
            format!("at most {MAX_HELD_KEYS} keys may be other than {{any}}"),
        )?;
        Ok(Form::Object(members))
    }

    fn rows(&mut self, source: &Source) -> Result<Form, ShapeError> {
        let declared = self.lists.remove(&source.place);
        let (list, _) = declared.ok_or_else(|| source.error("`lists` must say which of its rows to take"))?;
        let row = &source.items(1).map_err(|_| source.error("a list has one row, which stands for all"))?[0];
        row.require(matches!(row.json.inside, Inside::Members(_)), "a row must be an object")?;
        let row = self.node(row, Some(list))?;
        let skipped = Some(self.skipped(&row)).filter(|node| !node.is_free());
        Ok(Form::Rows { list, row: row.into(), skipped: skipped.map(Box::new) })
    }

    /// What a skipped row has in place of `node`. Only the way to the word that says to skip it is held.
    fn skipped(&self, node: &Node) -> Node {
        let form = match &node.form {
            Form::Field(field) => match self.shape.fields[*field].kind.skip() {
                [] => Form::Free,
                words => Form::Skip(words.to_vec()),
            },
            Form::Object(members) => {
                let members: Vec<_> =
                    members.iter().map(|(key, it)| (key.clone(), self.skipped(it))).collect();
                if members.iter().all(|(_, node)| node.is_free()) {
                    Form::Free
                } else {
                    Form::Object(members)
                }
            }
            _ => Form::Free,
        };
        Node { place: node.place.clone(), form }
    }

    fn string(&mut self, source: &Source, list: Option<usize>) -> Result<Form, ShapeError> {
        let text = source.text()?;
        if !text.contains(['{', '}']) {
            return Ok(Form::Text(text));
        }
        if text == "{any}" {
            return Ok(Form::Free);
        }
        let index = self.shape.fields.iter().position(|field| text == format!("{{{}}}", field.name));
        let index =
            index.ok_or_else(|| source.error("expected {any}, or one of `fields` alone in braces"))?;
        let request = self.shape.requests.len();
        match (&mut self.shape.fields[index].home, list) {
            (Home::Requests(requests), None) if !requests.contains(&request) => requests.push(request),
            (home, Some(list)) if *home == Home::Requests(Vec::new()) => *home = Home::List(list),
            _ => return Err(source.error("a field stands in one list, or at most once in each request")),
        }
        Ok(Form::Field(index))
    }
}
