//! Values in a shape's text that know their place, so that every error can name it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::ShapeError;
use crate::json::{Inside, Json, pointer, unescape};

/// The most keys of an object, or items of a list, in a shape's text.
const MAX_ENTRIES: usize = 128;

/// The most bytes of a key or a string in a shape's text.
const MAX_STRING: usize = 256;

pub struct Source<'a> {
    pub place: String,
    pub json: &'a Json<'a>,
}

impl<'a> Source<'a> {
    pub fn error(&self, cause: impl ToString) -> ShapeError {
        ShapeError::new(&self.place, cause)
    }

    pub fn require(&self, holds: bool, cause: impl ToString) -> Result<(), ShapeError> {
        if holds { Ok(()) } else { Err(self.error(cause)) }
    }

    pub fn text(&self) -> Result<String, ShapeError> {
        self.unescape(self.json.quoted().ok_or_else(|| self.error("expected a string"))?)
    }

    fn unescape(&self, spelling: &str) -> Result<String, ShapeError> {
        let text = unescape(spelling).filter(|text| text.len() <= MAX_STRING);
        text.ok_or_else(|| self.error(format!("a key or a string may have {MAX_STRING} bytes")))
    }

    pub fn number(&self, range: RangeInclusive<usize>) -> Result<usize, ShapeError> {
        let number = self.json.raw.parse().ok().filter(|number| range.contains(number));
        number
            .ok_or_else(|| self.error(format!("expected a number from {} to {}", range.start(), range.end())))
    }

    /// Whether it is the word with which an author lifts a default.
    pub fn is_any(&self) -> bool {
        self.text().is_ok_and(|text| text == "any")
    }

    pub fn flag(&self) -> Result<bool, ShapeError> {
        self.json.raw.parse().map_err(|_| self.error("expected true or false"))
    }

    pub fn items(&self, most: usize) -> Result<Vec<Self>, ShapeError> {
        let Inside::Items(items) = &self.json.inside else { return Err(self.error("expected a list")) };
        self.require((1..=most).contains(&items.len()), format!("expected 1 to {most} items"))?;
        let item = |(index, json)| Self { place: format!("{}/{index}", self.place), json };
        Ok(items.iter().enumerate().map(item).collect())
    }

    pub fn object(&self) -> Result<Object<'a>, ShapeError> {
        let Inside::Members(found) = &self.json.inside else { return Err(self.error("expected an object")) };
        self.require(found.len() <= MAX_ENTRIES, format!("an object may have {MAX_ENTRIES} keys"))?;
        let mut members = BTreeMap::new();
        for (key, json) in found {
            let key = self.unescape(key.quoted().unwrap_or_default())?;
            let member = Self { place: pointer(&self.place, &key), json };
            if let Some(earlier) = members.insert(key, member) {
                return Err(earlier.error("this key is given twice"));
            }
        }
        Ok(Object { place: self.place.clone(), members })
    }
}

/// The members of an object that haven't been taken yet.
#[derive(Default)]
pub struct Object<'a> {
    place: String,
    pub members: BTreeMap<String, Source<'a>>,
}

impl<'a> Object<'a> {
    pub fn needed(&mut self, key: &str) -> Result<Source<'a>, ShapeError> {
        self.members.remove(key).ok_or_else(|| ShapeError::new(&self.place, format!("`{key}` is missing")))
    }

    pub fn optional<T>(
        &mut self,
        key: &str,
        parse: impl FnOnce(&Source<'a>) -> Result<T, ShapeError>,
    ) -> Result<Option<T>, ShapeError> {
        self.members.remove(key).as_ref().map(parse).transpose()
    }

    /// Refuses any member that is left.
    pub fn finish(self) -> Result<(), ShapeError> {
        self.members.values().next().map_or(Ok(()), |left| Err(left.error("this key has no meaning here")))
    }
}
