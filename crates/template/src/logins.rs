//! The names by which the rules of template versions 1 and 2, and of a lone cookie, know a login.
//!
//! Stored proofs were made under these lists, so they never change. Nothing that guards a borrower's secrets uses them.

const SECRET_WORDS: &[&str] =
    &["auth", "csrf", "jwt", "key", "login", "pass", "secret", "sess", "sid", "token", "xsrf"];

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

/// Whether a cookie, a header or a value with this name is likely a secret.
pub(crate) fn has_secrets_name(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    SECRET_WORDS.iter().any(|word| name.contains(word))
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
