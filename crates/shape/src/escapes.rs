//! The ways in which a page may spell a text that its shape gives.

use std::collections::BTreeSet;

/// What may stand between JSON's quotes for `text`: only the escapes that JSON demands, or also those of
/// all slashes, or of all that isn't ASCII (in either case), or both.
///
/// Allowing every escape of every character would multiply a reader's states by six.
pub fn spellings(text: &str) -> BTreeSet<String> {
    let quoted = serde_json::Value::from(text).to_string();
    let plain = &quoted[1..quoted.len() - 1];
    let in_ascii = |escape: fn(u16) -> String| -> String {
        let spell = |unit: u16| match u8::try_from(unit) {
            Ok(byte) if byte.is_ascii() => char::from(byte).to_string(),
            _ => escape(unit),
        };
        plain.encode_utf16().map(spell).collect()
    };
    let lower = in_ascii(|unit| format!("\\u{unit:04x}"));
    let upper = in_ascii(|unit| format!("\\u{unit:04X}"));
    [plain.to_owned(), lower, upper].into_iter().flat_map(|one| [one.replace('/', "\\/"), one]).collect()
}

/// What follows `text` in `spelling`, if that starts with one of its spellings.
pub fn after<'a>(spelling: &'a str, text: &str) -> Option<&'a str> {
    spellings(text).iter().find_map(|start| spelling.strip_prefix(start.as_str()))
}

/// What precedes `text` in `spelling`, if that ends with one of its spellings.
pub fn before<'a>(spelling: &'a str, text: &str) -> Option<&'a str> {
    spellings(text).iter().filter_map(|end| spelling.strip_suffix(end.as_str())).min_by_key(|rest| rest.len())
}
