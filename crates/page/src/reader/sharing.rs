//! What ties a page to its own place among a session's responses.

use super::Reader;
use crate::{
    body::is_json_container,
    error::{Kind, Result},
    selector::{
        Landmark, Place,
        path::{Path, Step},
    },
};

impl Reader<'_, '_> {
    /// Whether the body's own syntax says that it ends where it does, so that no memo in it can go on past there. A body
    /// that is partly hidden must have been read for a field.
    pub fn shows_own_end(&mut self) -> Result<bool> {
        // Finishing proves that the JSON's containers close.
        if self.json.is_some() || (self.tape.is_open() && is_json_container(self.tape.bytes())) {
            return Ok(true);
        }
        if self.document.is_none() && !self.tape.is_open() {
            return Ok(false);
        }
        let ends =
            self.document().and_then(|(page, tape)| page.read_all(tape).map(|()| page.ends_at_html(tape)));
        ends.or_else(|error| if error.kind == Kind::Selector { Ok(false) } else { Err(error) })
    }

    /// Whether the page lacks `landmark`. A body that is partly hidden must have been read for a field.
    pub fn lacks(&mut self, landmark: &Landmark) -> Result<bool> {
        match &landmark.0 {
            Place::Id(_) if self.json.is_some() || !self.page.is_html() => Ok(true),
            Place::Id(id) => self.document().and_then(|(page, tape)| Ok(page.by_id(tape, id)?.is_empty())),
            Place::Keys(_) if self.document.is_some() => Ok(true),
            Place::Keys(_) if self.json.is_none() && self.json().is_err() => Ok(self.tape.is_open()),
            Place::Keys(keys) => {
                let path = Path { steps: keys.iter().cloned().map(Step::Name).collect() };
                Ok(self.search_body(&path)?.matches.is_empty())
            }
        }
    }
}
