//! Telling by its name whether a value may be a login.

const SECRET_WORDS: &[&str] =
    &["auth", "csrf", "jwt", "key", "login", "pass", "secret", "sess", "sid", "token", "xsrf"];

/// What common servers call their login's cookie, in lower case.
const LOGIN_COOKIES: &[&str] = &[
    ".aspnetcore.cookies",
    ".aspxauth",
    "access_token",
    "asp.net_sessionid",
    "auth",
    "connect.sid",
    "jsessionid",
    "phpsessid",
    "session",
    "sid",
    "token",
];

/// Whether a cookie, a header or a value with this name is likely a secret.
pub fn has_secrets_name(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    SECRET_WORDS.iter().any(|word| name.contains(word))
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
