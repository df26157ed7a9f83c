//! A shape that ignores names which the bank has added since it was written.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crate::closed::Sort;
use crate::language::{Body, Field, Form, Kind, Node, Shape, Word};
use crate::outline::{self, Edit, MAX_EDITS, Outline};
use crate::{Fault, MAX_NAME, MAX_NEW_NAMES, NewName, ShapeError};

impl Shape {
    /// The shape in which these keys are free, rows with these words are skipped, these languages and
    /// classes are allowed, and outlines have these [edits](NewName::edit). A name can't free anything that the shape
    /// holds.
    pub fn ignoring(&self, names: &BTreeSet<NewName>) -> Result<Self, ShapeError> {
        if check_limits(names) == Err(Fault::TooManyNames) {
            let cause = format!("at most {MAX_NEW_NAMES} names of {MAX_NAME} bytes can be ignored");
            return Err(ShapeError::new("", cause));
        }
        let (edits, mut names) = split(names);
        let mut shape = if edits.is_empty() { self.clone() } else { self.edited(&edits)? };
        // Freeing a value takes away the places inside it, so that comes last, and from the inside out.
        names.sort_by_key(|new| match Sort::split(new) {
            Some((key, Sort::Nested)) if self.is_closed => Some(Reverse((&new.place, key))),
            _ => None,
        });
        for new in names {
            let is_ignored = shape.fields.iter_mut().any(|field| field.ignore(new))
                || shape.requests.iter_mut().any(|it| {
                    it.head.ignore(new) || self.is_closed && it.head.free(new) || it.body.ignore(self, new)
                });
            if !is_ignored {
                let lacks_sort = self.is_closed && Sort::split(new).is_none();
                let hint = if lacks_sort {
                    ". A new key says what it holds, as in tier:null or tier:{value}"
                } else {
                    ""
                };
                return Err(ShapeError::new(
                    &new.place,
                    format!("{:?} can't be a new name here{hint}", new.name),
                ));
            }
        }
        shape.frozen().try_for_each(|body| body.check_names(&shape))?;
        Ok(shape)
    }
}

/// The edits among `names`, and the others.
fn split(names: &BTreeSet<NewName>) -> (BTreeSet<Edit>, Vec<&NewName>) {
    (
        names.iter().filter_map(NewName::edit).collect(),
        names.iter().filter(|it| it.edit().is_none()).collect(),
    )
}

/// Fails if no proof can state all of `names`.
pub fn check_limits(names: &BTreeSet<NewName>) -> Result<(), Fault> {
    let (edits, others) = split(names);
    if others.len() > MAX_NEW_NAMES || others.iter().any(|new| new.name.len() > MAX_NAME) {
        Err(Fault::TooManyNames)
    } else if names.len() > MAX_EDITS || !outline::are_within_limits(&edits) {
        Err(Fault::TooManyEdits)
    } else {
        Ok(())
    }
}

/// `names` without each edit that another of them allows in taken rows too.
pub fn fewest(names: &BTreeSet<NewName>) -> BTreeSet<NewName> {
    let is_covered = |new: &NewName| new.in_taken_row().is_some_and(|it| it != *new && names.contains(&it));
    names.iter().filter(|new| !is_covered(new)).cloned().collect()
}

impl Body {
    fn ignore(&mut self, shape: &Shape, new: &NewName) -> bool {
        match self {
            Self::Json(node) | Self::Outline(Outline { json: Some(node), .. }) if shape.is_closed => {
                node.allow_change(new, &shape.held)
            }
            Self::Json(node) => node.ignore(new),
            Self::Frozen(body) => body.ignoring(new).map(|it| *body = it).is_some(),
            Self::Document(document) => document.table.as_mut().is_some_and(|table| table.allow_change(new)),
            Self::Outline(_) => false,
        }
    }
}

impl Node {
    /// Frees the key `new`, if its object is in here and lacks it.
    pub fn ignore(&mut self, new: &NewName) -> bool {
        let mut is_ignored = false;
        self.visit(&mut |node| {
            if let Form::Object(members) = &mut node.form
                && node.place == new.place
                && let Err(at) = members.binary_search_by(|(key, _)| key.cmp(&new.name))
            {
                members.insert(at, (new.name.clone(), Self { place: new.place.clone(), form: Form::Free }));
                is_ignored = true;
            }
        });
        is_ignored
    }
}

impl Field {
    fn ignore(&mut self, new: &NewName) -> bool {
        let Kind::Word { take, skip } = &mut self.kind else { return false };
        let word = Word::exactly(&new.name);
        let is_known = take.iter().any(|it| it.overlaps(&word)) || skip.iter().any(|it| it.fits(&word.text));
        let is_ignored = self.place == new.place && !skip.is_empty() && !is_known;
        skip.extend(is_ignored.then_some(word));
        is_ignored
    }
}
