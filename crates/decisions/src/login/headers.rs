//! The headers that a request has whatever its bank and its login.

/// Headers that the prover writes itself, or that don't change what a request does. So are all of `Sec-`.
const INERT_HEADERS: &[&str] = &[
    "accept",
    "accept-encoding",
    "accept-language",
    "cache-control",
    "connection",
    "content-length",
    "cookie",
    "host",
    "user-agent",
];
/// Headers that a browser or a tracing library adds, and that a template may leave out of a request that was made.
const ADDED_HEADERS: &[&str] = &[
    "adrum",
    "alt-used",
    "b3",
    "baggage",
    "device-memory",
    "dnt",
    "downlink",
    "dpr",
    "ect",
    "elastic-apm-traceparent",
    "newrelic",
    "origin",
    "pragma",
    "priority",
    "referer",
    "request-context",
    "rtt",
    "save-data",
    "sentry-trace",
    "te",
    "traceparent",
    "tracestate",
    "uber-trace-id",
    "upgrade-insecure-requests",
    "viewport-width",
    "x-amzn-trace-id",
    "x-cloud-trace-context",
    "x-dtpc",
    "x-newrelic-id",
];
/// Whole families of those.
const ADDED_PREFIXES: [&str; 3] = ["x-b3-", "x-datadog-", "x-instana-"];

/// Whether the header with this name in lower case leaves unchanged what a request does.
pub fn is_inert(name: &str) -> bool {
    name.starts_with("sec-") || INERT_HEADERS.contains(&name)
}

/// Whether a browser or a tracing library adds the header with this name in lower case.
pub fn is_added(name: &str) -> bool {
    ADDED_HEADERS.contains(&name) || ADDED_PREFIXES.iter().any(|it| name.starts_with(it))
}

/// Whether a header other than Cookie describes the browser, or repeats what the server said of a cached page. Its
/// value is then no secret of the borrower's.
pub fn is_browsers_own(name: &str, value: &[u8]) -> bool {
    match &*name.to_ascii_lowercase() {
        "content-type" | "if-modified-since" | "if-none-match" => true,
        // Chromium sends the second with a navigation, and its older releases copy the first beside the URL.
        "authority" | "service-worker-navigation-preload" => true,
        "x-requested-with" => value == b"XMLHttpRequest",
        name => is_inert(name) || is_added(name),
    }
}
