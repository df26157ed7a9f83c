//! How much of a cookie a template is kept from reading, where a page repeats it.
//!
//! A cookie may hold the login, or a setting that is one of the page's own words. Its form decides how it is treated,
//! but never for the value that is [most like a login](Likeness), which is covered whatever its form.

use super::codes;

/// A random value has at least this many letters and digits.
const LEAST_RANDOM: usize = 8;
/// A shorter cookie, such as `en`, `USD` or `100`, can't tell a bank's customers apart.
const LEAST_LOGIN: usize = 4;

/// What a template can't read of a value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cover {
    /// Nothing. A proof that shows or tests the value needs the borrower's consent.
    Nothing,
    /// Each of its words, but for those that the template itself spells out.
    Words,
    /// Every byte.
    All,
}

/// How much a value is like a login: by its form, and then by its length.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Likeness(Form, usize);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Form {
    /// A person's name, or a value that a page may have given.
    Unlikely,
    Words,
    Random,
}

impl Cover {
    /// For a cookie, or a header that a browser writes, with this decoded `text`. `is_secret` says whether its place
    /// and length make it a secret.
    pub fn of_setting(text: &str, is_secret: bool) -> Self {
        if is_random(text) {
            Self::All
        } else if !is_secret || text.len() < LEAST_LOGIN || is_name(text) {
            Self::Nothing
        } else if is_structured(text) || (codes::is_plain(text) && text.contains(char::is_alphabetic)) {
            Self::Words
        } else {
            Self::All
        }
    }
}

impl Likeness {
    /// That of a value with this decoded `text`, if it could be a login. `is_given` says whether a page may give it.
    pub fn of(text: &str, is_given: bool) -> Option<Self> {
        let form = match is_given || is_name(text) {
            true => Form::Unlikely,
            false if is_random(text) => Form::Random,
            false => Form::Words,
        };
        (text.len() >= LEAST_LOGIN).then_some(Self(form, text.len()))
    }

    /// Whether its value [is random](is_random).
    pub fn is_random(self) -> bool {
        self.0 == Form::Random
    }
}

/// Whether `text` is one token, which reads as no words.
pub(super) fn is_random(text: &str) -> bool {
    text.bytes().filter(u8::is_ascii_alphanumeric).count() >= LEAST_RANDOM
        && !is_structured(text)
        && !codes::is_plain(text)
}

/// Whether `text` starts as a path, a URL or JSON does.
fn is_structured(text: &str) -> bool {
    text.starts_with(['/', '{', '[']) || text.starts_with("https://")
}

/// Whether `text` is written as a person's name or e-mail address is.
fn is_name(text: &str) -> bool {
    let words = Vec::from_iter(text.split([' ', '+', '-', '.', ',', '\'']).filter(|word| !word.is_empty()));
    let is_capitalised = |word: &&str| {
        let capitals = word.chars().filter(|it| it.is_uppercase()).count();
        !word.starts_with(char::is_lowercase) && (capitals <= 2 || !word.contains(char::is_lowercase))
    };
    let is_person = [words.first(), words.last()].into_iter().flatten().all(is_capitalised);
    let is_mail = text.split_once('@').is_some_and(|(_, host)| host.contains('.'));
    let is_letter = |it: char| it.is_alphabetic() || !it.is_ascii() || (is_mail && "@_".contains(it));
    (is_person || is_mail) && words.iter().all(|word| word.chars().all(is_letter)) && !codes::has_code(text)
}
