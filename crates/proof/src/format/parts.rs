//! Reading the parts that several formats have.

use std::fmt;

use blindnotary_template::Template;
use serde::{Deserialize, Deserializer, de};

use crate::{
    MAX_SELECTORS,
    error::{Kind, Result},
};

/// Reads the template that a file holds.
pub(crate) fn stored_template(text: &str) -> Result<Template> {
    Template::parse(text)
        .map_err(|mistakes| Kind::Format.error(mistakes).about("the file's template is invalid"))
}

/// Reads a list of at most [`MAX_SELECTORS`] items, each of which takes more room than its bytes.
pub(crate) fn few<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
) -> std::result::Result<Vec<T>, D::Error> {
    struct Few<T>(Vec<T>);

    impl<'de, T: Deserialize<'de>> de::Visitor<'de> for Few<T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(f, "at most {MAX_SELECTORS} items")
        }

        fn visit_seq<A: de::SeqAccess<'de>>(mut self, mut items: A) -> std::result::Result<Vec<T>, A::Error> {
            while let Some(item) = items.next_element()? {
                if self.0.len() == MAX_SELECTORS {
                    return Err(de::Error::invalid_length(MAX_SELECTORS + 1, &self));
                }
                self.0.push(item);
            }
            Ok(self.0)
        }
    }
    input.deserialize_seq(Few(Vec::new()))
}
