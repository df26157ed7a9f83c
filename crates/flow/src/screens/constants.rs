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
        let words = match place.split('/').nth(3) {
            Some("markup" | "csv") if !place.contains("/json") => words_of_markup(&value),
            _ => vec![format!("{key}: {}", value.trim_matches('"'))],
        };
        for word in words {
            lines.extend((!lines.contains(&word)).then_some(word));
        }
    }
    (!lines.is_empty()).then(|| Row::new(Plain.of("That the page says"), Foreign.of(lines.join("\n"))))
}

/// Each constant exactly as the template has it, for "Details".
pub(super) fn exactly(template: &Template) -> impl Iterator<Item = Block> {
    constants(template).into_iter().map(|(place, value)| Block::Code { text: format!("{value} at {place}") })
}

/// The texts and the attributes' values in a JSON string, or a list of them, without the tags and the fields.
fn words_of_markup(json: &str) -> Vec<String> {
    let one = || serde_json::from_str(json).unwrap_or_else(|_| json.to_owned());
    let sources = serde_json::from_str::<Vec<String>>(json).unwrap_or_else(|_| vec![one()]);
    let mut texts = Vec::new();
    for part in sources.iter().flat_map(|source| source.split('>')) {
        let (text, tag) = part.split_once('<').unwrap_or((part, ""));
        texts.push(text);
        texts.extend(tag.split(['\'', '"']).skip(1).step_by(2));
    }
    let parts = texts.iter().flat_map(|text| text.split('}'));
    let parts = parts.map(|part| part.split('{').next().unwrap_or_default().trim());
    parts.filter(|part| !part.is_empty()).map(str::to_owned).collect()
}
