//! The one judgement of how secret a value is. No name says anything, and only the borrower can overrule it.
//!
//! It decides how many sessions a login may lose, what a template is kept from reading, and what needs consent.

use percent_encoding::percent_decode;
use zeroize::Zeroizing;

use super::codes;

/// What the form of a value says of it, from the least like a login.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Too little to log in with: two characters, three letters, or one of JSON's three literals.
    Trivial,
    /// It is written as a person's name or e-mail address is.
    Name,
    /// Words, numbers, a path or JSON. It may be a setting, or a password or a PIN.
    Words,
    /// It reads as no words, and is too short to be beyond guessing.
    Opaque,
    /// It has a code: 16 characters or 20 digits that read as nothing harmless. Nobody could guess it.
    Token,
}

impl Class {
    /// That of a value as it is sent. Escapes and quotes make it longer, but no harder to guess.
    pub fn of(value: impl AsRef<[u8]>) -> Self {
        let text = decoded(value.as_ref());
        match () {
            _ if is_trivial(&text) => Self::Trivial,
            _ if !codes::find(&text).is_empty() => Self::Token,
            _ if is_name(&text) => Self::Name,
            _ if is_structured(&text) || codes::is_plain(&text) => Self::Words,
            _ => Self::Opaque,
        }
    }

    /// Whether no page has such a value by chance.
    pub fn is_random(self) -> bool {
        self >= Self::Opaque
    }
}

/// A value without its percent escapes, and without the blanks and quotes around it.
pub fn decoded(value: &[u8]) -> Zeroizing<String> {
    let text = Zeroizing::new(percent_decode(value).decode_utf8_lossy().into_owned());
    text.trim().trim_matches('"').to_owned().into()
}

/// Whether a [decoded] `text` is [`Class::Trivial`], which is quick to tell.
pub(super) fn is_trivial(text: &str) -> bool {
    let is_short = text.len() < 3 || (text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_alphabetic()));
    is_short || ["true", "false", "null"].contains(&text)
}

/// Whether `text` starts as a path, a URL or JSON does.
pub(super) fn is_structured(text: &str) -> bool {
    text.starts_with(['/', '{', '[']) || text.starts_with("https://")
}

fn is_name(text: &str) -> bool {
    let words = Vec::from_iter(text.split([' ', '+', '-', '.', ',', '\'']).filter(|word| !word.is_empty()));
    let is_capitalised = |word: &&str| {
        let capitals = word.chars().filter(|it| it.is_uppercase()).count();
        !word.starts_with(char::is_lowercase) && (capitals <= 2 || !word.contains(char::is_lowercase))
    };
    let is_person = [words.first(), words.last()].into_iter().flatten().all(is_capitalised);
    let is_mail = text.split_once('@').is_some_and(|(_, host)| host.contains('.'));
    let is_letter = |it: char| it.is_alphabetic() || !it.is_ascii() || (is_mail && "@_".contains(it));
    (is_person || is_mail) && words.iter().all(|word| word.chars().all(is_letter))
}

#[cfg(test)]
mod tests {
    use super::Class::{self, *};

    #[test]
    fn each_form_has_its_class() {
        for (class, values) in [
            (Trivial, &["", "1", "en", "USD", "false", "\"en\""][..]),
            (Name, &["Alexandra%20van%20McArcher", "ann@example.com"]),
            (Words, &["dark", "en-US", "482", "4821", "correct-horse-battery-staple", "/accounts/12345678"]),
            (Opaque, &["k3x9v7m2", "Zq7Hx2Lm9vKp4Rt", "9131955227004418"]),
            (Token, &["Zq7Hx2Lm9vKp4RtW", "/out/Zq7Hx2Lm9vKp4RtW", "5d1f83b7-2c94-4a6e-9b30-c48e17d5a2f6"]),
        ] {
            values.iter().for_each(|value| assert_eq!(Class::of(value), class, "{value}"));
        }
    }
}
