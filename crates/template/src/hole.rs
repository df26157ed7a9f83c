//! Holes: the borrower's values in a request, and the alphabets that keep each in its place.

use std::{fmt, ops::RangeInclusive};

use blindnotary_error::{Kind, Result};

use crate::alphabet::Alphabet;

/// A value of the borrower's, wherever it stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hole {
    /// What stands between its braces.
    pub name: String,
    /// The characters that it may have. None can end any of its places.
    pub alphabet: Alphabet,
    /// How many it may have, which is never none.
    pub length: RangeInclusive<usize>,
    /// How many it had when the template was written. That sizes a prepared session, and rules out no value.
    pub usual_length: Option<usize>,
    /// Whether one or two `=` may follow those characters, as in Base64. They aren't hidden.
    pub padded: bool,
    /// Whether the lender sees it.
    pub shown: bool,
    /// Whether it may differ from one session to the next.
    pub fresh: bool,
    /// The author's word that a few lucky guesses could find it, however long it is. Its requests may lose one session.
    pub guessable: bool,
    /// What the author declares it to be. Only version 3 can.
    pub secret: Option<Secret>,
    /// For the link, the author's word that no two customers have one value, however few digits it has.
    pub unique: bool,
    /// Whether the template gives its alphabet and its length.
    pub has_own_form: bool,
}

/// An author's word on how secret a hole's value is. It can only add to the protection that the value's place gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Secret {
    /// A secret that nobody could guess, such as a session's token.
    Random,
    /// A secret that a few lucky guesses could find, such as a password.
    Guessable,
    /// No secret, such as an account's number.
    Public,
}

impl std::str::FromStr for Secret {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        match text {
            "random" => Ok(Self::Random),
            "guessable" => Ok(Self::Guessable),
            "public" => Ok(Self::Public),
            _ => Err("expected random, guessable or public"),
        }
    }
}

impl Hole {
    /// Whether the author declares it a secret.
    pub fn is_declared_secret(&self) -> bool {
        self.secret.is_some_and(|secret| secret != Secret::Public)
    }

    /// Fails unless `value` can fill the hole. The message doesn't quote it.
    pub fn check(&self, value: &[u8]) -> Result<()> {
        self.check_length(value.len())?;
        let value = if self.padded { without_padding(value) } else { value };
        let Some(at) = value.iter().position(|&byte| !self.alphabet.contains(byte)) else { return Ok(()) };
        if value[at] == b' ' && value[..at].eq_ignore_ascii_case(b"bearer") {
            return Err(
                Kind::Request.error(format!("{self}'s value starts with `Bearer`; give only the token"))
            );
        }
        Err(Kind::Request.error(format!(
            "character {} of {self}'s value isn't in its alphabet, [{}]. The template can give it another \
             under holes.{}.alphabet",
            at + 1,
            self.alphabet,
            self.name
        )))
    }

    /// Fails unless a value of `len` bytes can fill the hole.
    pub fn check_length(&self, len: usize) -> Result<()> {
        let (least, most) = self.length.clone().into_inner();
        let problem = format_args!("{self}'s value has {len} characters, and must have {least} to {most}");
        Kind::Request.unless(self.length.contains(&len), problem)
    }
}

/// A value without the one or two `=` that Base64 may end in.
pub(crate) fn without_padding(value: &[u8]) -> &[u8] {
    let unpadded = value.strip_suffix(b"==").or(value.strip_suffix(b"="));
    unpadded.filter(|rest| !rest.is_empty()).unwrap_or(value)
}

impl fmt::Display for Hole {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{{{{{}}}}}", self.name)
    }
}

/// Where a hole stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    /// A segment of the path.
    Path,
    /// The value with this name after a `;` in the path.
    Parameter(String),
    /// The value with this name in the query.
    Query(String),
    /// This cookie's value.
    Cookie(String),
    /// This header's value, perhaps after a scheme such as `Bearer`.
    Header(String),
    /// The value with this name in a form.
    Form(String),
    /// A string in a JSON body.
    JsonString,
    /// A number in a JSON body.
    JsonNumber,
    /// A field of the response, which equals it.
    Field,
}

impl Place {
    /// All that a template may allow here.
    pub(crate) fn widest_alphabet(&self) -> Alphabet {
        match self {
            // Servers decode a path before they split it, so it can have no percent sign.
            Self::Path | Self::Parameter(_) => Alphabet::WORD.with(b".~!$'()*+,=:@"),
            Self::Query(_) | Self::Form(_) => Alphabet::WORD.with(b".~!$'()*+,=:@/%"),
            Self::Cookie(_) => Alphabet::PRINTABLE.without(b";").union(Alphabet::BEYOND_ASCII),
            Self::Header(_) => Alphabet::PRINTABLE,
            Self::JsonString => Alphabet::PRINTABLE.without(b"\"\\"),
            Self::JsonNumber => Alphabet::DIGITS.with(b".-"),
            // These stand for themselves in JSON and in HTML, so equal bytes are equal text.
            Self::Field => Alphabet::PRINTABLE.without(b"\"\\<>&"),
        }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Path => f.write_str("a path segment"),
            Self::Parameter(name) => write!(f, "the path's value {name}"),
            Self::Query(name) => write!(f, "the query's value {name}"),
            Self::Cookie(name) => write!(f, "the cookie {name}"),
            Self::Header(name) => write!(f, "the header {name}"),
            Self::Form(name) => write!(f, "the form's value {name}"),
            Self::JsonString => f.write_str("a JSON string"),
            Self::JsonNumber => f.write_str("a JSON number"),
            Self::Field => f.write_str("a field of the response"),
        }
    }
}

/// Fixed text with holes in it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Pattern(pub Vec<Part>);

#[derive(Clone, Debug)]
pub(crate) enum Part {
    Text(String),
    /// The hole with this name.
    Hole(String, Place),
}

impl Pattern {
    pub fn text(&mut self, text: &str) {
        self.0.push(Part::Text(text.to_owned()));
    }

    pub fn hole(&mut self, name: &str, place: Place) {
        self.0.push(Part::Hole(name.to_owned(), place));
    }

    pub fn holes(&self) -> impl Iterator<Item = (&str, &Place)> {
        self.0.iter().filter_map(|part| match part {
            Part::Text(_) => None,
            Part::Hole(name, place) => Some((name.as_str(), place)),
        })
    }
}

impl fmt::Display for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|part| match part {
            Part::Text(text) => f.write_str(text),
            Part::Hole(name, _) => write!(f, "{{{{{name}}}}}"),
        })
    }
}
