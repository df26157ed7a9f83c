//! Finding, in a page of any format, the tokens that a server hands out.

use std::ops::Range;

/// What names a login that a response hands out. `auth` and `key` also name a customer or a cache's entry.
pub(crate) const TOKEN_WORDS: [&str; 4] = ["authorization", "jwt", "session", "token"];
/// A shorter run of letters and digits may well be a word or an account's number.
const RANDOM_LEN: usize = 16;
/// An IBAN changes between letters and digits less often than this.
const RANDOM_CHANGES: usize = 7;
/// A longer text before a value is no name.
const MAX_NAME: usize = 64;

/// Whether a token, or an escape in one, may have this byte.
fn is_in_token(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"-_.~+/%".contains(&byte)
}

/// Each word that follows a token's name, as in `"access_token": "…"`, `token=…` or `name="token" value="…"`,
/// with that name; and each JSON Web Token, whatever its name.
pub(crate) fn named_or_signed(text: &[u8]) -> Vec<(String, &[u8])> {
    let mut found = Vec::new();
    let mut name: Option<&[u8]> = None;
    for piece in text.split_inclusive(|&byte| !is_in_token(byte)) {
        let (word, end) = piece.split_at(piece.iter().take_while(|&&byte| is_in_token(byte)).count());
        let introduces_value = [&b""[..], b"value", b"content", b"Bearer", b"quot"].contains(&word);
        if word.starts_with(b"eyJ") && word.iter().filter(|&&byte| byte == b'.').count() >= 2 {
            found.push((name.map_or("jwt".into(), String::from_utf8_lossy).into_owned(), word));
        } else if let Some(name) = name.filter(|_| !introduces_value && !is_prose(word)) {
            found.push((String::from_utf8_lossy(name).into_owned(), word));
        }
        if !introduces_value {
            name = Some(word).filter(|word| is_tokens_name(word));
        }
        name = name.filter(|_| !matches!(end, b"," | b"{" | b"}" | b"<" | b">"));
    }
    found
}

fn is_tokens_name(word: &[u8]) -> bool {
    let has =
        |part: &&str| word.windows(part.len()).any(|window| window.eq_ignore_ascii_case(part.as_bytes()));
    word.len() <= MAX_NAME && TOKEN_WORDS.iter().any(has)
}

/// Whether a word is a time, a path or an attribute's name, which often follow a name such as `sessionExpires`.
fn is_prose(word: &[u8]) -> bool {
    let is_time = [4, 7].map(|at| word.get(at)) == [Some(&b'-'); 2]
        && word.iter().all(|byte| b"0123456789-.TZ".contains(byte));
    let is_plain = word.iter().all(|byte| byte.is_ascii_lowercase() || b"-_./".contains(byte));
    is_time || (is_plain && word.split(|byte| !byte.is_ascii_lowercase()).all(|run| run.len() < RANDOM_LEN))
}

/// Each long run of letters and digits that reads like no word, name or number.
pub(crate) fn random_words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|byte| !byte.is_ascii_alphanumeric()).filter(|word| {
        let count = |class: fn(&u8) -> bool| word.iter().filter(|byte| class(byte)).count();
        word.len() >= RANDOM_LEN
            && count(u8::is_ascii_lowercase) > 0
            && count(u8::is_ascii_digit) + count(u8::is_ascii_uppercase) > word.len() / 4
    })
}

/// Each word of hex, Base32 or Base64 that keeps changing between letters and digits, or to capitals. A UUID is
/// left out, since banks name accounts and payments by them.
pub(crate) fn encoded_words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|byte| !byte.is_ascii_alphanumeric() && !b"-_+".contains(byte)).filter(|word| {
        let is_uuid = word.split(|&byte| byte == b'-').map(<[u8]>::len).eq([8, 4, 4, 4, 12]);
        let is_change = |pair: &&[u8]| {
            pair.iter().all(u8::is_ascii_alphanumeric)
                && (pair[0].is_ascii_digit() != pair[1].is_ascii_digit()
                    || (pair[0].is_ascii_lowercase() && pair[1].is_ascii_uppercase()))
        };
        word.len() >= RANDOM_LEN && !is_uuid && word.windows(2).filter(is_change).count() >= RANDOM_CHANGES
    })
}

/// A range of `text`, widened on each side to the next space, quote or tag.
pub(crate) fn whole_words<'t>(text: &'t [u8], range: &Range<usize>) -> Option<&'t [u8]> {
    let is_inside = |byte: &&u8| !byte.is_ascii_whitespace() && !b"\"'<>".contains(byte);
    let inner = text.get(range.clone())?;
    let before = inner
        .first()
        .filter(is_inside)
        .map_or(0, |_| text[..range.start].iter().rev().take_while(is_inside).count());
    let after =
        inner.last().filter(is_inside).map_or(0, |_| text[range.end..].iter().take_while(is_inside).count());
    Some(&text[range.start - before..range.end + after])
}
