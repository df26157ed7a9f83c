//! Reading the parts that several formats have.

use blindnotary_template::Template;

pub(crate) use super::bounds::few;
use crate::error::{Kind, Result};

/// Reads the template that a file holds.
pub(crate) fn stored_template(text: &str) -> Result<Template> {
    Template::parse(text)
        .map_err(|mistakes| Kind::Format.error(mistakes).about("the file's template is invalid"))
}
