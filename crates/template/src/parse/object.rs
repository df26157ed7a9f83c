//! Reading the keys of one object of a template, and noting each mistake with its place.

use std::{fmt::Display, ops::RangeInclusive, str::FromStr};

use crate::{json::Json, mistakes::Mistakes};

/// An object, and where it stands.
pub(super) struct Object<'j> {
    pub at: String,
    pub members: &'j [(String, Json)],
}

impl<'j> Object<'j> {
    /// An object whose keys are the author's own.
    pub fn open(json: &'j Json, at: String, mistakes: &mut Mistakes) -> Option<Self> {
        let Json::Object(members) = json else {
            mistakes.add(&at, "expected an object");
            return None;
        };
        Some(Self { at, members })
    }

    /// An object that may have only these keys.
    pub fn with_keys(json: &'j Json, at: String, keys: &[&str], mistakes: &mut Mistakes) -> Option<Self> {
        let object = Self::open(json, at, mistakes)?;
        for (key, _) in object.members.iter().filter(|(key, _)| !keys.contains(&key.as_str())) {
            let expected =
                if keys.is_empty() { "none".into() } else { format!("one of {}", keys.join(", ")) };
            mistakes.add(&object.at(key), format_args!("unknown key; expected {expected}"));
        }
        Some(object)
    }

    /// The place of a key.
    pub fn at(&self, key: &str) -> String {
        if self.at.is_empty() { key.to_owned() } else { format!("{}.{key}", self.at) }
    }

    pub fn get(&self, key: &str) -> Option<&'j Json> {
        self.members.iter().find(|(other, _)| other == key).map(|(_, value)| value)
    }

    pub fn require(&self, key: &str, mistakes: &mut Mistakes) {
        mistakes.unless(self.get(key).is_some(), &self.at(key), "this key is required");
    }

    /// The value of `key`, if it is there and `read` takes it.
    fn typed<T>(
        &self,
        key: &str,
        expected: impl Display,
        mistakes: &mut Mistakes,
        read: impl FnOnce(&'j Json) -> Option<T>,
    ) -> Option<T> {
        mistakes.note(&self.at(key), read(self.get(key)?).ok_or_else(|| format!("expected {expected}")))
    }

    pub fn text(&self, key: &str, mistakes: &mut Mistakes) -> Option<&'j str> {
        self.typed(key, "a string", mistakes, text)
    }

    /// A string, or a whole number or a boolean as JSON spells it. A fraction might not survive as a number.
    pub fn scalar(&self, key: &str, mistakes: &mut Mistakes) -> Option<String> {
        self.typed(key, "a string, such as \"1250.75\"", mistakes, |json| match json {
            Json::Number(number) if !number.is_f64() => Some(number.to_string()),
            Json::Bool(value) => Some(value.to_string()),
            other => text(other).map(str::to_owned),
        })
    }

    pub fn parsed<T: FromStr<Err: Display>>(&self, key: &str, mistakes: &mut Mistakes) -> Option<T> {
        let parsed = self.scalar(key, mistakes)?.parse();
        mistakes.note(&self.at(key), parsed)
    }

    pub fn flag(&self, key: &str, mistakes: &mut Mistakes) -> Option<bool> {
        self.typed(key, "true or false", mistakes, |json| {
            if let Json::Bool(value) = json { Some(*value) } else { None }
        })
    }

    pub fn number(&self, key: &str, range: RangeInclusive<usize>, mistakes: &mut Mistakes) -> Option<usize> {
        let expected = format!("a whole number from {} to {}", range.start(), range.end());
        self.typed(key, expected, mistakes, |json| number(json).filter(|number| range.contains(number)))
    }

    /// One number, or a list of the least and the most.
    pub fn range(
        &self,
        key: &str,
        within: RangeInclusive<usize>,
        mistakes: &mut Mistakes,
    ) -> Option<RangeInclusive<usize>> {
        let (least, most) = within.into_inner();
        self.typed(key, format_args!("a number or [LEAST, MOST], from {least} to {most}"), mistakes, |json| {
            let range = match json {
                Json::Array(ends) if ends.len() == 2 => number(&ends[0])?..=number(&ends[1])?,
                other => number(other)?..=number(other)?,
            };
            (!range.is_empty() && *range.start() >= least && *range.end() <= most).then_some(range)
        })
    }

    /// Each item of a list that isn't empty, with its place.
    pub fn list(&self, key: &str, mistakes: &mut Mistakes) -> Vec<(String, &'j Json)> {
        let items = self.typed(key, "a list with at least one item", mistakes, |json| match json {
            Json::Array(items) if !items.is_empty() => Some(items),
            _ => None,
        });
        let placed = |(index, item)| (format!("{}[{index}]", self.at(key)), item);
        items.into_iter().flatten().enumerate().map(placed).collect()
    }

    pub fn texts(&self, key: &str, mistakes: &mut Mistakes) -> Vec<(String, &'j str)> {
        let items = self.list(key, mistakes).into_iter();
        items
            .filter_map(|(at, item)| {
                Some((at.clone(), mistakes.note(&at, text(item).ok_or("expected a string"))?))
            })
            .collect()
    }
}

fn text(json: &Json) -> Option<&str> {
    if let Json::String(text) = json { Some(text) } else { None }
}

fn number(json: &Json) -> Option<usize> {
    if let Json::Number(number) = json { number.as_u64()?.try_into().ok() } else { None }
}
