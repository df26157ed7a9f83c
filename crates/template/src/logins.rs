//! Telling by its name and its place whether a value may be a login.

use crate::hole::Place;

/// A value of this many bytes is long enough to be a login wherever it stands. A shorter one turns up by chance.
pub const LOGIN_LEN: usize = 16;
/// A number of this many digits holds 64 bits, and so may be a login too.
pub const LOGIN_DIGITS: usize = 20;

/// How strongly a value's place and name say that it is a login, from the weakest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// It has an innocent name, in the URL, the body or a header that the browser fills.
    Plain,
    /// It has an innocent name, in a cookie or another header.
    Carried,
    /// Its name has a part that a secret's does, as `sortKey` and `sidebar` have too.
    Hinted,
    /// A word of its name says that it is a secret.
    Secret,
    /// HTTP or a common server says that it is the login.
    Login,
}

impl Standing {
    /// That of a value in `place`.
    pub fn of(place: &Place) -> Self {
        match place {
            Place::Cookie(name) if is_login_cookie(name) => Self::Login,
            Place::Header(name) if name.eq_ignore_ascii_case("authorization") => Self::Login,
            Place::Header(name) if is_browsers_header(name) => Self::Plain,
            Place::Cookie(name) | Place::Header(name) => Self::of_name(name).max(Self::Carried),
            Place::Query(name) | Place::Form(name) => Self::of_name(name),
            Place::Path | Place::JsonString | Place::JsonNumber | Place::Field => Self::Plain,
        }
    }

    /// That of a value by its name alone.
    pub fn of_name(name: &str) -> Self {
        match () {
            _ if has_logins_word(name) => Self::Secret,
            _ if names_secret(name) => Self::Hinted,
            _ => Self::Plain,
        }
    }
}

const SECRET_WORDS: &[&str] =
    &["auth", "csrf", "jwt", "key", "login", "pass", "secret", "sess", "sid", "token", "xsrf"];

/// The words that, standing whole in a name, mean a secret however short its value is.
const LOGIN_WORDS: &[&str] = &[
    "apikey",
    "auth",
    "authorization",
    "credential",
    "jwt",
    "otp",
    "pass",
    "passcode",
    "passphrase",
    "passwd",
    "password",
    "pin",
    "pw",
    "pwd",
    "secret",
    "sessid",
    "session",
    "sessionid",
    "sid",
    "token",
    "userpass",
];
/// What common servers call their login's cookie, in lower case.
const LOGIN_COOKIES: &[&str] = &[
    ".aspnetcore.cookies",
    ".aspxauth",
    "_session_id",
    "access_token",
    "asp.net_sessionid",
    "auth",
    "connect.sid",
    "jsessionid",
    "laravel_session",
    "phpsessid",
    "session",
    "sessionid",
    "sid",
    "token",
];

/// The words that say of a few digits that they are a secret. `fa` is what `2FA` leaves.
const PIN_WORDS: &[&str] = &[
    "answer",
    "challenge",
    "cvc",
    "cvv",
    "fa",
    "mfa",
    "security",
    "sms",
    "ssn",
    "tan",
    "totp",
    "verification",
];
/// Further words that say so before `code`.
const CODE_KINDS: &[&str] = &["access", "activation", "confirm", "confirmation", "onetime", "verify"];
/// The words that say of a few digits that they are something else.
const NUMBER_WORDS: &[&str] = &[
    "account", "acct", "amount", "branch", "customer", "limit", "month", "offset", "page", "size", "version",
    "year",
];
/// The words that change nothing beside those.
const FILLER_WORDS: &[&str] = &["end", "from", "id", "no", "number", "start", "to", "x"];

/// The words of a name in any style, in lower case.
fn words(name: &str) -> impl Iterator<Item = String> {
    let words = name.as_bytes().chunk_by(|a, b| {
        a.is_ascii_alphabetic()
            && b.is_ascii_alphabetic()
            && !(a.is_ascii_lowercase() && b.is_ascii_uppercase())
    });
    let words = words.filter(|word| word[0].is_ascii_alphabetic());
    words.map(|word| String::from_utf8_lossy(word).to_ascii_lowercase())
}

fn has_logins_word(name: &str) -> bool {
    words(name).any(|word| LOGIN_WORDS.contains(&&*word))
}

/// Whether a few digits under this name are likely a PIN or a one-time code, unlike a `sort_code`.
pub fn names_pin(name: &str) -> bool {
    let letters = String::from_iter(words(name).filter(|word| word != "x"));
    let is_code = |kind: &str| {
        kind.is_empty() || PIN_WORDS.contains(&kind) || CODE_KINDS.iter().any(|it| kind.ends_with(it))
    };
    words(name).any(|word| PIN_WORDS.contains(&&*word)) || letters.strip_suffix("code").is_some_and(is_code)
}

/// Whether a name says that a few digits are no PIN, and says nothing else.
pub fn names_number(name: &str) -> bool {
    let telling = Vec::from_iter(words(name).filter(|word| !FILLER_WORDS.contains(&&**word)));
    !telling.is_empty() && telling.iter().all(|word| NUMBER_WORDS.contains(&&**word))
}

/// Whether a cookie, a header or a value with this name is likely a secret.
pub fn has_secrets_name(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    SECRET_WORDS.iter().any(|word| name.contains(word))
}

/// Like [`has_secrets_name`], and also for a short secret, whose words count only whole or at an end, as in `cardpin`.
pub fn names_secret(name: &str) -> bool {
    let lower = name.to_ascii_lowercase();
    has_secrets_name(name)
        || has_logins_word(name)
        || ["otp", "pin"].iter().any(|word| lower.starts_with(word) || lower.ends_with(word))
}

/// Whether a browser fills this header by itself, with a value that may differ between borrowers.
pub(crate) fn is_browsers_header(name: &str) -> bool {
    ["origin", "referer", "user-agent"].iter().any(|own| own.eq_ignore_ascii_case(name))
}

/// Whether a common server gives its login's cookie this name.
pub fn is_login_cookie(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    LOGIN_COOKIES.contains(&name.trim_start_matches("__host-").trim_start_matches("__secure-"))
}

/// Whether an entry of `optional_cookies` covers a name that logins usually have.
pub(crate) fn may_cover_login(entry: &str) -> bool {
    let entry = entry.to_ascii_lowercase();
    let guards_forms = entry.contains("csrf") || entry.contains("xsrf");
    (has_secrets_name(&entry) && !guards_forms) || LOGIN_COOKIES.iter().any(|name| lists(&entry, name))
}

/// Whether an entry of `optional_cookies` covers `name`.
pub(crate) fn lists(entry: &str, name: &str) -> bool {
    entry.strip_suffix('*').map_or(entry == name, |prefix| name.starts_with(prefix))
}
