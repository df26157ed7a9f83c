//! The rule for how many sessions a login may lose: three if its secrets are long and random, and otherwise one.
//!
//! The rule goes by the place and the [`Class`] of each hidden value, and never by what a bank calls it.

use std::{collections::BTreeSet, str::FromStr};

use blindnotary_proof::{Class, decoded};
use serde::Deserialize;

use crate::login::headers::is_browsers_own;

/// The hash by which a client knows a login, or a reference that stands for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key {
    hash: [u8; 32],
    /// Whether it may leave memory. It may not if it would confirm a guess at a password.
    is_storable: bool,
}

impl Key {
    /// The key of a `reference`, which is no secret.
    pub fn of_reference(reference: &str) -> Self {
        Self { hash: blake3::derive_key("blindnotary 1 reference", reference.as_bytes()), is_storable: true }
    }

    /// A name for it on a disk, if it may have one.
    pub(crate) fn stored_name(self) -> Option<String> {
        self.is_storable.then(|| format!("login-{}", &blake3::Hash::from(self.hash).to_hex()[..12]))
    }
}

/// This many characters hold a dozen words, which is more than anyone types as a password.
const LONGER_THAN_TYPED: usize = 80;

/// What a request hides from the notary, which decides how many of its login's sessions may fail.
///
/// Unless the borrower declares them, a request's secrets are `random` only if it has a cookie or a bearer token that is
/// a [token](Class::Token), and each other value that it hides is one too, or came from the bank's response.
/// A whole body and a Basic credential are `guessable`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub enum Secrets {
    /// A few lucky guesses could find one, as with a PIN or a password. One session may fail.
    Guessable,
    /// Each is long and random, as a session's cookie is. Three sessions may fail.
    Random,
}

impl Secrets {
    /// How many sessions may fail once a notary could test a guess in them.
    pub const fn limit(self) -> u32 {
        match self {
            Self::Guessable => 1,
            Self::Random => 3,
        }
    }

    /// Those of one request that hides these values.
    pub fn of(hidden: &[Hidden<'_>]) -> Self {
        let is_random =
            hidden.iter().any(|it| it.is_long_login()) && !hidden.iter().any(|it| it.is_guessable());
        if is_random { Self::Random } else { Self::Guessable }
    }
}

impl FromStr for Secrets {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "guessable" => Ok(Self::Guessable),
            "random" => Ok(Self::Random),
            _ => Err("secrets are `random` or `guessable`"),
        }
    }
}

/// A value that a request hides.
#[derive(Clone, Copy)]
pub struct Hidden<'a> {
    /// What kind of value it is.
    pub role: Role,
    /// The value.
    pub bytes: &'a [u8],
}

/// What HTTP, or the way that it was got, says of a hidden value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// A cookie's value.
    Cookie,
    /// A bearer token.
    Bearer,
    /// It may hold a password however random it looks: a Basic credential, a whole body or a `guessable` hole.
    Typed,
    /// It came from the bank, and the borrower didn't choose it.
    HandedOut,
    /// A value in the URL's query.
    InQuery,
    /// Anything else.
    Other,
}

impl<'a> Hidden<'a> {
    /// The value that follows `scheme` in the header `name`. With no `scheme`, it may bring its own. There is none
    /// in a header that a browser writes by itself.
    pub fn in_header(name: &str, scheme: &[u8], value: &'a [u8]) -> Option<Self> {
        let (scheme, token) = match value.iter().position(u8::is_ascii_whitespace) {
            Some(at) if scheme.is_empty() => (&value[..at], value[at..].trim_ascii()),
            _ => (scheme.trim_ascii(), value),
        };
        let (role, bytes) = match &scheme.to_ascii_lowercase()[..] {
            b"basic" => (Role::Typed, token),
            _ if is_browsers_own(name, value) => return None,
            b"bearer" => (Role::Bearer, token),
            _ if name.eq_ignore_ascii_case("authorization") => (Role::Other, token),
            _ => (Role::Other, value),
        };
        Some(Self { role, bytes })
    }

    /// Each value in a Cookie header.
    pub fn cookies(header: &'a [u8]) -> impl Iterator<Item = Self> {
        let value = |pair: &'a [u8]| pair.splitn(2, |&byte| byte == b'=').last().unwrap_or_default();
        header.split(|&byte| byte == b';').map(value).map(|bytes| Self { role: Role::Cookie, bytes })
    }

    /// Whether it limits its request to one lost session, whatever stands beside it.
    pub fn is_guessable(self) -> bool {
        match self.role {
            Role::HandedOut => false,
            Role::Typed => !self.bytes.is_empty(),
            _ if is_long(self.bytes) => false,
            Role::Cookie => !matches!(Class::of(self.bytes), Class::Trivial | Class::Token),
            Role::Bearer | Role::InQuery | Role::Other => !decoded(self.bytes).is_empty() && !self.is_token(),
        }
    }

    /// Whether its form is beyond guessing.
    pub fn is_token(self) -> bool {
        Class::of(self.bytes) == Class::Token
    }

    /// Whether it is a cookie or bearer token of that form.
    pub fn is_long_login(self) -> bool {
        matches!(self.role, Role::Cookie | Role::Bearer) && self.is_token()
    }
}

fn is_long(value: &[u8]) -> bool {
    decoded(value).chars().count() >= LONGER_THAN_TYPED
}

/// What a client knows a login by if its caller keeps no budget: exactly these values, in any order. Beside a long
/// cookie or bearer token, a short value in the query is left out, since a month changes while the login stays.
pub fn key_of(hidden: &[Hidden<'_>]) -> Option<Key> {
    let has_login = hidden.iter().any(|it| it.is_long_login());
    let lasts = |it: &&Hidden<'_>| !(has_login && it.role == Role::InQuery && !it.is_token());
    let lasting = Vec::from_iter(hidden.iter().filter(lasts).filter(|it| !it.bytes.is_empty()));
    // A name without the other values would be shared by all the users of one API key or device.
    let is_storable = lasting.iter().any(|it| it.is_token())
        && lasting.iter().all(|it| !it.is_guessable() && (it.is_token() || !is_long(it.bytes)));
    let values = BTreeSet::from_iter(lasting.iter().map(|it| it.bytes));
    let mut hasher = blake3::Hasher::new();
    for value in &values {
        hasher.update(&(value.len() as u64).to_le_bytes()).update(value);
    }
    (!values.is_empty()).then(|| Key { hash: hasher.finalize().into(), is_storable })
}

/// What a login is known by on a disk, which others may read. No mark depends on a value that could be guessed.
///
/// Each long random value has a mark of 16 bits of its hash, so no change to the others hides the login. A login with no
/// such value has only the marks of its hosts. A request that hides nothing has none.
pub struct Marks {
    names: BTreeSet<String>,
    has_tokens: bool,
}

impl Marks {
    /// Those of a login that is sent to `hosts`, and hides these values.
    pub fn of<'h>(hosts: impl IntoIterator<Item = &'h str>, hidden: &[Hidden<'_>]) -> Self {
        let hash = |text: &str| blake3::hash(text.as_bytes()).to_hex();
        let tokens = hidden.iter().filter(|it| !it.is_guessable() && it.is_token());
        let mut names =
            BTreeSet::from_iter(tokens.map(|it| format!("token-{}", &hash(&decoded(it.bytes))[..4])));
        let has_tokens = !names.is_empty();
        let is_secret = |it: &Hidden<'_>| match it.role {
            Role::HandedOut => false,
            Role::Cookie => Class::of(it.bytes) != Class::Trivial || is_long(it.bytes),
            _ => !it.bytes.is_empty(),
        };
        if !has_tokens && hidden.iter().any(is_secret) {
            names.extend(hosts.into_iter().map(|host| format!("host-{}", &hash(host)[..16])));
        }
        Self { names, has_tokens }
    }

    /// A file's name for each.
    pub fn names(&self) -> &BTreeSet<String> {
        &self.names
    }

    /// Whether they come from the login's values, so that a fresh login has a new one.
    pub fn has_tokens(&self) -> bool {
        self.has_tokens
    }
}
