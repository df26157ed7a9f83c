//! Telling which requests have one login, so that they share one count of lost sessions.
//!
//! A request holds many values, and nothing marks the login among them. A count that goes by too many is lost
//! whenever one changes. One that goes by a value which several people send refuses them all. Only names tell the
//! two apart, and where they leave doubt the count is shared.

use blindnotary_proof::{
    has_code,
    template::{has_secrets_name, is_login_cookie, names_secret},
};

/// A shorter value may be a flag or a setting that many people have.
const LONG: usize = 16;
/// How names end that mean a login and nothing else.
const LOGINS: [&str; 9] = [
    "accesstoken",
    "authtoken",
    "idtoken",
    "jwt",
    "logintoken",
    "session",
    "sessionid",
    "sessiontoken",
    "usertoken",
];
/// In the names of values that change while a login lasts.
const PASSING: [&str; 7] = ["correlation", "csrf", "idempotency", "nonce", "requestid", "trace", "xsrf"];
/// How names end that may belong to an application, and so to all of its users.
const APPLICATIONS: [&str; 8] = [
    "apikey",
    "apisecret",
    "appkey",
    "appsecret",
    "apptoken",
    "clientkey",
    "clientsecret",
    "subscriptionkey",
];
/// The starts of the names of analytics and consent cookies.
const TRACKING_COOKIES: &[&str] = &[
    "__utm",
    "_cl",
    "_fb",
    "_ga",
    "_gcl",
    "_gid",
    "_hj",
    "_pin",
    "_tt",
    "_uet",
    "ajs_",
    "amcv",
    "amp",
    "consent",
    "mbox",
    "mp_",
    "optanon",
    "optimizely",
    "optly",
    "s_cc",
    "s_ecid",
    "s_sq",
    "s_vi",
    "utag",
];
/// In the names of cookies by which a load balancer marks a server, and so many borrowers alike.
const ROUTING: [&str; 7] = ["affinity", "awsalb", "awselb", "bigip", "route", "serverid", "sticky"];

/// Whether a cookie's name says that it only serves analytics or records a consent.
pub fn is_tracking_cookie(name: &str) -> bool {
    !has_secrets_name(name)
        && TRACKING_COOKIES.iter().any(|start| name.to_ascii_lowercase().starts_with(start))
}

/// One of the hashes that a login is known by.
pub type Key = [u8; 32];

/// A hidden value of a request.
#[derive(Clone, Copy)]
pub struct Value<'a> {
    pub is_cookie: bool,
    pub name: &'a str,
    pub bytes: &'a [u8],
    /// Whether more than its name suggests a secret, as the place of a template's hole may.
    pub is_secret: bool,
}

impl Value<'_> {
    fn letters(&self) -> String {
        self.name.to_ascii_lowercase().replace(|c: char| !c.is_ascii_alphanumeric(), "")
    }

    fn ends_with(&self, endings: &[&str]) -> bool {
        endings.iter().any(|ending| self.letters().ends_with(ending))
    }

    fn token(&self) -> &[u8] {
        match self.bytes.split_at_checked(b"Bearer ".len()) {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case(b"Bearer ") => token,
            _ => self.bytes,
        }
    }

    fn is_long(&self) -> bool {
        self.bytes.len() >= LONG
    }

    fn has_logins_name(&self) -> bool {
        self.ends_with(&LOGINS) || (self.is_cookie && is_login_cookie(self.name))
    }

    fn is_passing(&self) -> bool {
        PASSING.iter().any(|word| self.letters().contains(word))
    }

    fn may_be_login(&self) -> bool {
        self.is_long()
            && (self.is_secret || names_secret(self.name) || self.has_logins_name())
            && !self.is_passing()
    }

    /// Whether it is a cookie that looks random, and whose name doesn't say what else it is.
    fn is_unexplained_cookie(&self) -> bool {
        self.is_cookie
            && self.is_long()
            && !(self.is_passing() || is_tracking_cookie(self.name))
            && !ROUTING.iter().any(|word| self.letters().contains(word))
            && has_code(&String::from_utf8_lossy(self.bytes))
    }

    /// Whether it is surely a login.
    pub fn is_login(&self) -> bool {
        self.name.eq_ignore_ascii_case("authorization") || (self.may_be_login() && self.has_logins_name())
    }
}

/// The keys of a request with these values. Requests with a key in common have one login.
///
/// Each value that is surely a login is a key by itself. The cookies together are another, if one of them may be the
/// login. With neither, the likeliest values make a key together. If none is surely a login, each cookie that
/// could be one is a key by itself too.
pub fn keys(values: &[Value<'_>]) -> Vec<Key> {
    let those = |fits: fn(&Value<'_>) -> bool| Vec::from_iter(values.iter().filter(|it| fits(it)));
    let mut keys = Vec::from_iter(those(|it| it.is_login()).into_iter().map(|login| hash(vec![login])));
    let cookies = those(|it| it.is_cookie);
    let is_only_a_setting = |it: &Value<'_>| {
        let is_flag = it.bytes.len() < 4 || [&b"true"[..], b"false"].contains(&it.bytes);
        !it.is_long() && (is_flag || !it.has_logins_name()) && values.iter().any(Value::may_be_login)
    };
    let may_log_in = |it: &&Value<'_>| it.may_be_login() || (keys.is_empty() && !is_only_a_setting(it));
    let personal = those(|it| it.may_be_login() && !it.ends_with(&APPLICATIONS));
    if cookies.iter().any(may_log_in) {
        keys.push(hash(cookies));
        if !values.iter().any(Value::is_login) {
            keys.extend(those(|it| it.is_unexplained_cookie()).into_iter().map(|cookie| hash(vec![cookie])));
        }
    } else if keys.is_empty() {
        let likeliest = [personal, those(|it| !it.is_passing()), those(|_| true)];
        keys.extend(likeliest.into_iter().find(|values| !values.is_empty()).map(hash));
    }
    keys
}

/// The key for the handshakes that fail ahead of a login, in proofs that are bound to `reference`.
pub fn reference_key(reference: &str) -> Key {
    blake3::derive_key("blindnotary 1 reference", reference.as_bytes())
}

/// A hash that doesn't depend on the values' order, or on a scheme such as `Bearer`.
fn hash(values: Vec<&Value<'_>>) -> Key {
    let mut all = Vec::from_iter(values.iter().map(|value| value.token()));
    all.sort_unstable();
    all.dedup();
    let mut hasher = blake3::Hasher::new();
    for bytes in all {
        hasher.update(bytes).update(b"\n");
    }
    hasher.finalize().into()
}
