//! The values that a template requires of the bank's pages. A proof confirms them all.

use blindnotary_template::Template;

use crate::{
    Block, Row,
    Style::{Foreign, Plain},
};

/// Each constant's place in the template, and its value.
pub(super) fn constants(template: &Template) -> Vec<(String, String)> {
    template.shape().map(|shape| shape.constants()).unwrap_or_default()
}

/// One row for all constants, in a borrower's words.
pub(super) fn in_words(template: &Template) -> Option<Row> {
    let mut lines = Vec::new();
    for (place, value) in constants(template) {
        let key = place.rsplit('/').next().unwrap_or_default();
        let line = format!("{key}: {}", value.trim_matches('"'));
        lines.extend((!lines.contains(&line)).then_some(line));
    }
    (!lines.is_empty()).then(|| Row::new(Plain.of("That the page says"), Foreign.of(lines.join("\n"))))
}

/// Each constant exactly as the template has it, for "Details".
pub(super) fn exactly(template: &Template) -> impl Iterator<Item = Block> {
    constants(template).into_iter().map(|(place, value)| Block::Code { text: format!("{value} at {place}") })
}
