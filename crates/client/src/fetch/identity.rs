//! Telling a tracking cookie by its name, for drafts.

use blindnotary_proof::template::has_secrets_name;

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

/// Whether a cookie's name says that it only serves analytics or records a consent.
pub fn is_tracking_cookie(name: &str) -> bool {
    !has_secrets_name(name)
        && TRACKING_COOKIES.iter().any(|start| name.to_ascii_lowercase().starts_with(start))
}
