//! Responses that a shared cache may keep for as long as it likes (RFC 9111, section 4.2.2).
//!
//! A cache may report on itself under any name and in any words. So such a response passes as fresh only if each of its
//! headers has a known meaning, or the lender has named it.

use std::{collections::BTreeSet, sync::LazyLock};

use blindnotary_zk::relation::{Automaton, ByteSet, Shape};

/// The headers that a standard or long custom gives a meaning, and the reports that [`super::reports`] passes only if
/// they say that the server was asked. A final `*` stands for any end.
const UNDERSTOOD: &str = "accept-* access-control-* age allow alt-svc cache-control connection content-* cross-origin-* \
    date etag expires keep-alive last-modified link location nel p3p permissions-policy pragma referrer-policy report-to \
    retry-after server set-cookie strict-transport-security trailer transfer-encoding upgrade vary warning \
    www-authenticate x-content-type-options x-frame-options x-powered-by x-request-id x-xss-protection \
    cdn-cache-control edge-control surrogate-control \
    cache-status cf-cache-status x-cache x-cache-hits x-cache-status x-varnish";

/// The longest head in which names are proved. It bounds a verifier's work.
const MAX_HEAD: usize = 32 << 10;

/// Whether nothing limits how long a shared cache may keep the response to a request with this `method`. `headers` has
/// the name and value of each of the response's. `Authorization` is no limit, since nginx and API gateways ignore it.
pub fn may_be_kept_for_ever<'a>(method: &str, headers: impl Iterator<Item = (&'a str, &'a str)>) -> bool {
    let mut control = String::new();
    for (name, value) in headers {
        if name.eq_ignore_ascii_case("expires") {
            return false;
        } else if name.eq_ignore_ascii_case("cache-control") {
            // A word in quotes is a header's name.
            control.extend(value.to_ascii_lowercase().split('"').step_by(2).chain([","]));
        }
    }
    let limits = |directive: &str| {
        ["no-store", "no-cache", "private"].contains(&directive)
            || ["max-age=", "s-maxage="].iter().any(|start| directive.starts_with(start))
    };
    ["GET", "HEAD"].contains(&method) && !control.split(',').map(str::trim).any(limits)
}

/// Whether the header with this `name` can't be a report that goes unnoticed.
pub fn is_understood(name: &str) -> bool {
    let line = format!("{}:", name.to_ascii_lowercase());
    line_starts().any(|start| line.starts_with(&start))
}

fn line_starts() -> impl Iterator<Item = String> {
    UNDERSTOOD.split(' ').map(|name| name.strip_suffix('*').map_or_else(|| format!("{name}:"), str::to_owned))
}

/// The heads or trailers of `len` bytes in which each header [is understood](is_understood), or is one of those that
/// are `named` in lower case.
pub fn only_understood(named: &[String], len: usize) -> Shape {
    static UNNAMED: LazyLock<Option<Automaton>> = LazyLock::new(|| understood_lines(&[]));
    match if named.is_empty() { UNNAMED.clone() } else { understood_lines(named) } {
        Some(automaton) if len <= MAX_HEAD => Shape::Automaton(automaton),
        // No head is without one.
        _ => Shape::Without(ByteSet::of(b"\n")),
    }
}

fn understood_lines(named: &[String]) -> Option<Automaton> {
    // A status line, a folded line and the empty one are no headers.
    let others = ["http/", " ", "\t", "\r"].map(str::to_owned);
    let starts =
        BTreeSet::from_iter(line_starts().chain(others).chain(named.iter().map(|it| format!("{it}:"))));
    let starts = BTreeSet::from_iter(starts.iter().map(String::as_bytes));
    let used = BTreeSet::from_iter(starts.iter().copied().flatten().copied().chain([b'\n']));
    let kind = |byte: u8| Some(byte.to_ascii_lowercase()).filter(|it| used.contains(it)).unwrap_or(0);
    // A state is what the line has had of a start, or none once it has had a whole one.
    let step = |&read: &Option<&[u8]>, byte: u8| match (read, byte) {
        (None | Some([]), b'\n') => Some(Some(&b""[..])),
        (None, _) => Some(None),
        (Some(read), _) => {
            let longer = [read, &[kind(byte)]].concat();
            let from = (std::ops::Bound::Included(&longer[..]), std::ops::Bound::Unbounded);
            let start = starts.range::<[u8], _>(from).next().filter(|it| it.starts_with(&longer))?;
            Some((start.len() > longer.len()).then(|| &start[..longer.len()]))
        }
    };
    Automaton::explore_kinds(kind, Some(&b""[..]), step, |_| true).ok()
}
