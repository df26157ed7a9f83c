//! How long a response lets a shared cache keep it (RFC 9111, section 4.2). A cache may do so and leave no trace.

use super::time::{date_ms, shown_values};
use crate::{HeaderReport, error::Result, headers::is_order_to_cdn};

/// What Next.js means by a `stale-while-revalidate` without a time.
const YEAR_MS: u64 = 365 * 86_400_000;

/// The greatest age at which a cache may serve the response, which is dated `now_ms`. It fails if the proof hides a
/// header that says so.
pub(super) fn permitted_ms(headers: &[HeaderReport], now_ms: u64) -> Result<u64> {
    let expires = shown_values(headers, "Expires")?.into_iter().filter_map(date_ms).max();
    let until_expiry_ms = expires.map(|expires_ms| expires_ms.saturating_sub(now_ms));
    let mut longest_ms = lifetime_ms(&shown_values(headers, "Cache-Control")?.join(","), until_expiry_ms);
    // An order to a CDN overrides Cache-Control there.
    for header in headers.iter().filter(|header| is_order_to_cdn(&header.name)) {
        let order = shown_values(std::slice::from_ref(header), &header.name)?.concat();
        // A directive for one named cache, as in `max-age=60;edge`, overrides the others there.
        let orders = order.split(',').filter(|directive| directive.contains(';')).chain([&order[..]]);
        longest_ms = orders.map(|order| lifetime_ms(order, None)).fold(longest_ms, u64::max);
    }
    Ok(longest_ms)
}

/// Of directives that contradict each other, the one that allows most counts.
pub(crate) fn lifetime_ms(order: &str, until_expiry_ms: Option<u64>) -> u64 {
    let order = order.to_ascii_lowercase();
    // A word in quotes, as in private="set-cookie, no-store", is a header's name and no directive.
    let is_kept = |(index, part): &(usize, &str)| index % 2 == 0 || !part.contains([',', ';']);
    let unquoted = String::from_iter(order.split('"').enumerate().filter(is_kept).map(|(_, part)| part));
    let has = |names: &[&str]| unquoted.split(',').any(|directive| names.contains(&directive.trim()));
    let ms = |names: &[&str]| {
        // A lenient cache also finds a directive whose comma is missing.
        let directives = unquoted.split([',', ';']).flat_map(|it| it.split_whitespace().chain([it]));
        let pairs = directives.filter_map(|directive| directive.split_once('='));
        pairs.filter(|(name, _)| names.contains(&name.trim())).map(|(_, value)| duration_ms(value)).max()
    };
    let shared_ms = ms(&["s-maxage"]);
    // Beside `must-understand`, `no-store` is only for older caches.
    let is_forbidden = has(&["no-cache", "private"]) || (has(&["no-store"]) && !has(&["must-understand"]));
    let other_ms = ms(&["max-age", "cache-maxage"]).or(until_expiry_ms).filter(|_| !is_forbidden);
    let fresh_ms = shared_ms.or(other_ms).unwrap_or(0);
    // Once nginx has stored a page, it serves that stale in spite of `must-revalidate`.
    // It also renews `Date`, so a page whose `Expires` has passed may have been fresh once.
    let may_have_expired = until_expiry_ms.is_some() && ms(&["s-maxage", "max-age"]).is_none();
    let must_revalidate = has(&["must-revalidate", "proxy-revalidate"]) && !may_have_expired;
    if fresh_ms == 0 && (is_forbidden || must_revalidate) {
        return 0;
    }
    let stale_ms = ms(&["stale-while-revalidate", "stale-if-error"])
        .max(has(&["stale-while-revalidate"]).then_some(YEAR_MS));
    fresh_ms.saturating_add(stale_ms.unwrap_or(0))
}

/// Reads seconds, or as some CDNs have it a time with its unit, such as `7d`, or a sum, such as `60+3600`.
fn duration_ms(value: &str) -> u64 {
    let part_ms = |part: &str| match part.parse::<f64>() {
        Ok(seconds) => (1000.0 * seconds) as u64,
        Err(_) => {
            part.parse::<humantime::Duration>().map_or(0, |it| it.as_millis().try_into().unwrap_or(u64::MAX))
        }
    };
    value.trim().split('+').map(part_ms).fold(0, u64::saturating_add)
}
