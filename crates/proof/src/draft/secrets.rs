//! Keeping an author's own secrets out of what a trial proposes, since the template goes to every borrower.

use crate::has_code;

/// Whether a text has one of the author's credentials.
pub(super) type IsCredential<'a> = &'a dyn Fn(&[u8]) -> bool;

/// What stands for a credential while a page is described: for one that is a single word, and for any other.
const MASKED_WORD: char = '\u{fffe}';
const MASKED_TEXT: char = '\u{ffff}';

/// `place` with `*` for each key that is a credential.
pub(super) fn out_of_place(place: &str, is_credential: IsCredential) -> String {
    let is_secret = |key: &str| is_credential(key.replace("~1", "/").replace("~0", "~").as_bytes());
    Vec::from_iter(place.split('/').map(|key| if is_secret(key) { "*" } else { key })).join("/")
}

/// A page's `text` without its credentials. Once it is described, one may be cut up, and no search would find it.
pub(super) fn masked(text: &str, is_credential: IsCredential) -> String {
    // A login may have marks of its own, as a signed one does.
    let is_in_run = |it: char| !" '\"<>{}&;?()".contains(it);
    let pieces = text.split_inclusive(|it| !is_in_run(it)).map(|piece| {
        let run = piece.trim_end_matches(|it| !is_in_run(it));
        let mask = if run.bytes().all(is_in_word) { MASKED_WORD } else { MASKED_TEXT };
        if is_credential(run.as_bytes()) {
            format!("{mask}{}", &piece[run.len()..])
        } else {
            piece.to_owned()
        }
    });
    pieces.collect()
}

fn is_in_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"-_".contains(&byte)
}

/// `pattern` with a question for each credential that was [`masked`], and for each code of only letters. Other codes have
/// one already.
pub(super) fn out_of_pattern(pattern: &str) -> String {
    let (mut kept, mut in_mark, mut in_tag, mut in_quotes) = (String::new(), false, false, false);
    let is_in_run = |byte: &u8| is_in_word(*byte) || !byte.is_ascii();
    for run in pattern.as_bytes().chunk_by(|a, b| is_in_run(a) && is_in_run(b)).map(String::from_utf8_lossy) {
        match &*run {
            "{" | "}" => in_mark = run == "{",
            "<" | ">" if !in_quotes => in_tag = run == "<",
            "'" if in_tag => in_quotes = !in_quotes,
            _ => {}
        }
        // The names of tags, attributes and marks stay.
        let is_name = (in_tag && !in_quotes) || kept.ends_with('{');
        let is_code = !is_name && run.bytes().all(|it| it.is_ascii_alphabetic()) && has_code(&run);
        kept += match () {
            _ if !is_code && !run.contains([MASKED_WORD, MASKED_TEXT]) => &run,
            _ if in_mark => "…",
            _ if run.contains(MASKED_TEXT) || (in_quotes && !is_code) => "{text? a token}",
            _ => "{token? a token}",
        };
    }
    kept
}
