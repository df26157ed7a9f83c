//! Whether a cache may have held a response that doesn't say for how long.
//!
//! A cache must send `Age`, but some only report on themselves, in `Cache-Status` (RFC 9211) or in a header of their
//! own. A report may hold the request's address, so it stays hidden.

use std::ops::Range;

use blindnotary_zk::relation::Shape;

use super::{Header, Response, reports, value};
use crate::{error::Result, tape::Tape};

/// How the name of a report ends that counts hits or seconds, or says yes or no.
pub(super) const COUNTERS: [&str; 5] = ["hit", "hits", "cached", "from-cache", "cache-age"];
/// How the name of a cache's verdict ends.
pub(super) const VERDICTS: [&str; 3] = ["cache", "status", "result"];
/// How the name of a server's order to a cache ends.
pub(super) const ORDERS: [&str; 7] =
    ["control", "tag", "tags", "key", "no-cache", "bypass-cache", "cf-edge-cache"];
/// The directives of `Cache-Control` under which no shared cache may answer without asking the server.
const NOT_FOR_CACHES: [&str; 5] = ["no-store", "no-cache", "private", "max-age=0", "s-maxage=0"];

impl Response {
    /// Whether it has no `Age` above zero, and a cache's report leaves open that it was held.
    pub fn may_be_cached(&self, tape: &mut Tape) -> Result<bool> {
        let headers = &self.head.headers;
        for age in headers.iter().filter(|header| header.is("age")).map(|header| header.value.clone()) {
            // Some caches write 0 whatever the age is. A hidden `Age` is the policy's to refuse.
            if tape.known(age).is_none_or(has_seconds) {
                return Ok(false);
            }
        }
        let has_verdict = headers.iter().any(|it| it.is_report(&VERDICTS));
        for header in headers.iter().chain(&self.trailers) {
            let range = header.value.clone();
            let shape = if let Some(shape) = reports::by_own_syntax(&header.name) {
                shape
            } else if has_verdict && header.is_report(&["lookup"]) {
                // Squid says here that it has a copy, whether or not it used it.
                continue;
            } else if header.is_report(&COUNTERS)
                || ((header.is_report(&VERDICTS) || (!has_verdict && header.is_report(&["date", "time"])))
                    && is_storable(headers, tape)?)
            {
                &reports::ALL_FORWARDED
            } else if header.is_report(&[""]) {
                &reports::NO_HIT
            } else {
                // A cache may call its header anything, and say only the one word.
                match ["hit", "stale"].iter().find(|word| word.len() == range.len()) {
                    Some(word) if tape.spells(range.start, word.as_bytes(), true)? => return Ok(true),
                    _ => continue,
                }
            };
            if lacks_shape(tape, range, shape)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Whether an `Age` starts with a whole number above zero.
fn has_seconds(age: &[u8]) -> bool {
    age.iter().take_while(|byte| byte.is_ascii_digit()).any(|&digit| digit != b'0')
}

/// Whether the report in `range` lacks `shape`. A prover admits that by disclosing only its first byte, or its last if
/// its start is disclosed anyway. That needs no proof, since it can only count against the page.
fn lacks_shape(tape: &mut Tape, range: Range<usize>, shape: &Shape) -> Result<bool> {
    let mark = match range.len() {
        0 | 1 => range.clone(),
        _ if tape.is_hidden(range.start + 1..range.start + 2) => range.start..range.start + 1,
        _ => range.end - 1..range.end,
    };
    let is_admitted = tape.is_shown(mark.clone()) && !tape.is_shown(range.clone());
    if !is_admitted && tape.has_shape(vec![range], shape.clone())? {
        return Ok(false);
    }
    tape.show(mark).map(|_| true)
}

/// Whether [`allows_storing`] holds of these headers.
fn is_storable(headers: &[Header], tape: &mut Tape) -> Result<bool> {
    let control = value(headers, "cache-control", tape)?.unwrap_or_default();
    let orders_cdn = headers.iter().any(|it| {
        it.is("surrogate-control")
            || it.is("edge-control")
            || it.name.to_ascii_lowercase().ends_with("-cache-control")
    });
    Ok(allows_storing(&control, orders_cdn))
}

/// Whether a shared cache may answer without asking the server. Only a plain `Cache-Control` rules that out: an order
/// to a CDN overrides it, and a directive in quotes or about stale pages may qualify it.
pub fn allows_storing(control: &str, orders_cdn: bool) -> bool {
    let control = control.to_ascii_lowercase();
    let directives = || control.split(',').map(str::trim);
    let is_shared = directives().any(|it| it.starts_with("s-maxage=") && it != "s-maxage=0");
    let is_qualified = control.contains('"') || control.contains("stale-");
    is_shared
        || orders_cdn
        || is_qualified
        || !directives().any(|directive| NOT_FOR_CACHES.contains(&directive))
}

impl Header {
    fn is_report(&self, ends: &[&str]) -> bool {
        is_report(&self.name.to_ascii_lowercase(), ends)
    }
}

/// Whether `name`, in lower case, is that of a cache's report and has one of these `ends`.
pub(super) fn is_report(name: &str, ends: &[&str]) -> bool {
    let has_end = |ends: &[&str]| ends.iter().any(|end| name.ends_with(end));
    name.contains("cache") && has_end(ends) && !has_end(&ORDERS)
}
