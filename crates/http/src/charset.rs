//! The encodings in which fields are read.

use encoding_rs::{BIG5, EUC_JP, EUC_KR, Encoding, GB18030, GBK, SHIFT_JIS, UTF_8, X_USER_DEFINED};

use crate::error::{Kind, Result};

/// The encoding that `label` names.
pub fn named(label: &str) -> Result<&'static Encoding> {
    let problem = || format!("the page's charset, \"{label}\", is none in which fields can be found");
    Encoding::for_label(label.as_bytes()).ok_or_else(|| Kind::Selector.error(problem()))
}

/// The encoding that a Content-Type names. Servers and browsers differ on which of several labels
/// counts, and on what may be quoted, so all that look like one must agree.
pub fn of_content_type(content_type: &str) -> Result<Option<&'static Encoding>> {
    let content_type = content_type.to_ascii_lowercase();
    let values = content_type.split("charset").skip(1).filter_map(|rest| rest.trim_start().strip_prefix('='));
    let mut found = None;
    for value in values {
        let label = value.split([';', ',']).next().unwrap_or_default().trim().trim_matches(['"', '\'']);
        let encoding = named(label)?;
        let first = *found.get_or_insert(encoding);
        let problem = format_args!("the page has more than one charset: {} and {label}", first.name());
        Kind::Selector.unless(first == encoding, problem)?;
    }
    Ok(found)
}

/// Whether a byte below 128 always stands for itself.
pub fn keeps_ascii(encoding: &'static Encoding) -> bool {
    encoding == UTF_8 || (encoding.is_single_byte() && encoding != X_USER_DEFINED)
}

/// Passes the encodings in which a byte below 128 always stands for itself.
pub fn check_ascii(encoding: &'static Encoding) -> Result<()> {
    Kind::Selector
        .unless(keeps_ascii(encoding), format_args!("fields can't be found in a page in {}", encoding.name()))
}

/// Passes the encodings in which no character has a byte of HTML's delimiters. In the East Asian
/// ones a character's later bytes are digits or at least 64, and those delimiters are neither.
pub fn for_html(encoding: &'static Encoding) -> Result<&'static Encoding> {
    let listed = keeps_ascii(encoding) || [BIG5, EUC_JP, EUC_KR, GB18030, GBK, SHIFT_JIS].contains(&encoding);
    let problem = format_args!("fields can't be found in a page in {}", encoding.name());
    Kind::Selector.unless(listed, problem).map(|()| encoding)
}

/// Refuses Shift_JIS and its kin, in which a character's second byte can be a backslash or a bracket.
pub fn for_json(encoding: &'static Encoding) -> Result<()> {
    let problem = format_args!("JSON in {} can't be read", encoding.name());
    Kind::Selector.unless(keeps_ascii(encoding), problem)
}

/// The text that `bytes` spell, which must be valid in `encoding`.
pub fn decode(encoding: &'static Encoding, bytes: &[u8]) -> Result<String> {
    let text = encoding.decode_without_bom_handling_and_without_replacement(bytes);
    text.map(String::from)
        .ok_or_else(|| Kind::Selector.error(format!("the text isn't valid {}", encoding.name())))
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
