//! A shape that ignores names which the bank has added since it was written.

use std::collections::BTreeSet;

use crate::language::{Body, Field, Form, Kind, Node, Shape, Word};
use crate::{MAX_NAME, MAX_NEW_NAMES, NewName, ShapeError};

impl Shape {
    /// The shape in which these keys are free, rows with these words are skipped, and these languages and
    /// classes are allowed. A name can't free anything that the shape holds.
    pub fn ignoring(&self, names: &BTreeSet<NewName>) -> Result<Self, ShapeError> {
        if !are_within_limits(names) {
            let cause = format!("at most {MAX_NEW_NAMES} names of {MAX_NAME} bytes can be ignored");
            return Err(ShapeError::new("", cause));
        }
        let mut shape = self.clone();
        for new in names {
            let is_ignored = shape.fields.iter_mut().any(|field| field.ignore(new))
                || shape.requests.iter_mut().any(|it| it.head.ignore(new) || it.body.ignore(new));
            if !is_ignored {
                return Err(ShapeError::new(&new.place, format!("{:?} can't be a new name here", new.name)));
            }
        }
        for request in &shape.requests {
            if let Body::Markup(markup) = &request.body {
                markup.check_ignored(&shape)?;
            }
        }
        Ok(shape)
    }
}

pub fn are_within_limits(names: &BTreeSet<NewName>) -> bool {
    names.len() <= MAX_NEW_NAMES && names.iter().all(|new| new.name.len() <= MAX_NAME)
}

impl Body {
    fn ignore(&mut self, new: &NewName) -> bool {
        match self {
            Self::Json(node) => node.ignore(new),
            Self::Markup(markup) => markup.ignore(new),
            Self::Csv(_) | Self::Outline(_) | Self::Document(_) => false,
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
        let word = Word { text: new.name.clone(), is_prefix: false };
        let is_known = take.iter().any(|it| it.overlaps(&word)) || skip.iter().any(|it| it.fits(&word.text));
        let is_ignored = self.place == new.place && !skip.is_empty() && !is_known;
        skip.extend(is_ignored.then_some(word));
        is_ignored
    }
}
