//! Reading the parts of a claim that several formats have, within their limits.

use blindnotary_template::{
    Template,
    shape::{Header, NewName, outline::MAX_EDIT_BYTES},
};
use serde::{Deserialize, Deserializer};

use crate::{
    error::{Kind, Result},
    file::bounds::{Item, few_that},
};

/// The most bytes of a place in a template, in which each byte of a key may be escaped.
const MAX_PLACE: usize = 2 * blindnotary_template::MAX_TEMPLATE;

/// The most bytes of a new name, which may be an edit with all the markup that a proof may have.
const MAX_NAME: usize = MAX_EDIT_BYTES + "taken swap ".len();

/// Reads the template that a file holds.
pub fn stored_template(text: &str) -> Result<Template> {
    Template::parse(text)
        .map_err(|mistakes| Kind::Format.error(mistakes).about("the file's template is invalid"))
}

/// Reads a list of selectors or thresholds, whose own decoders limit them.
pub fn selectors<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
) -> std::result::Result<Vec<T>, D::Error> {
    few_that(input, |_| true)
}

/// Reads the stated headers of a response.
pub(crate) fn headers<'de, D: Deserializer<'de>>(input: D) -> std::result::Result<Vec<Header>, D::Error> {
    few_that(input, |it: &Header| it.name.is_bounded() && it.value.is_bounded())
}

/// Reads the names that a proof ignores.
pub(crate) fn new_names<'de, D: Deserializer<'de>>(input: D) -> std::result::Result<Vec<NewName>, D::Error> {
    few_that(input, |it: &NewName| it.name.len() <= MAX_NAME && it.place.len() <= MAX_PLACE)
}
