//! The encodings in which fields are read.

use blindnotary_text::Charset;
use encoding_rs::{Encoding, UTF_8};

use crate::error::{Kind, Result};

/// The encoding that `label` names.
pub fn named(label: &str) -> Result<&'static Encoding> {
    Charset::named(label).map(|it| it.0).map_err(|error| Kind::Selector.error(error))
}

/// The encoding that a Content-Type [names](Charset::of_content_type).
pub fn of_content_type(content_type: &str) -> Result<Option<&'static Encoding>> {
    Ok(Charset::of_content_type(content_type).map_err(|error| Kind::Selector.error(error))?.map(|it| it.0))
}

/// Whether a byte below 128 always stands for itself.
pub fn keeps_ascii(encoding: &'static Encoding) -> bool {
    Charset(encoding).keeps_ascii()
}

/// Passes the encodings in which no character has a byte of HTML's delimiters.
pub fn for_html(encoding: &'static Encoding) -> Result<&'static Encoding> {
    let problem = format_args!("fields can't be found in a page in {}", encoding.name());
    Kind::Selector.unless(Charset(encoding).keeps_html(), problem).map(|()| encoding)
}

/// Refuses Shift_JIS and its kin, in which a character's second byte can be a backslash or a bracket.
pub fn for_json(encoding: &'static Encoding) -> Result<()> {
    let problem = format_args!("JSON in {} can't be read", encoding.name());
    Kind::Selector.unless(keeps_ascii(encoding), problem)
}

/// The text that `bytes` spell, which must be valid in `encoding`.
pub fn decode(encoding: &'static Encoding, bytes: &[u8]) -> Result<String> {
    Charset(encoding).decode(bytes).map(String::from).map_err(|error| Kind::Selector.error(error))
}

/// Refuses JSON whose `bytes` a bank's own scripts read one way with `fetch`, which takes all JSON
/// for UTF-8, and another with `XMLHttpRequest`, which goes by the label.
pub fn check_one_reading(encoding: &'static Encoding, bytes: &[u8]) -> Result<()> {
    let problem = format_args!(
        "the JSON's charset means {}, but this text is also UTF-8, so it has two readings",
        encoding.name()
    );
    Kind::Selector.unless(encoding == UTF_8 || bytes.is_ascii() || str::from_utf8(bytes).is_err(), problem)
}
