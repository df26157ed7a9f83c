//! Fitting a session's plan to the way to its notary, of which only the round trip is known before the hello.
//!
//! Fewer round trips cost more bytes. That pays on a link that is far and fast, and loses on one that is slow. A weak link
//! has long round trips too, so they count as distance only if the link can't explain them. See journal/far-paths.md.

use std::time::Duration;

use blindnotary_session::{Path, Plan};

/// A round trip that is the distance's doing, if the server is much nearer.
const FAR: Duration = Duration::from_millis(120);
/// One that is too long for a mobile link alone.
const SURELY_FAR: Duration = Duration::from_millis(200);
/// The bytes a second that a far borrower is taken to have.
const DOWNLOAD: u64 = 50 * 125_000;

/// The `plan` for a notary at this round trip, given that to the `server` if it is known.
pub fn fit(plan: Plan, notary: Duration, server: Option<Duration>) -> Plan {
    let is_far = notary >= SURELY_FAR || (notary >= FAR && server.is_some_and(|server| server <= notary / 2));
    let far = is_far.then(|| plan.on(Path { round_trip: notary, download: DOWNLOAD }));
    far.filter(|far| far.round_trips() < plan.round_trips()).unwrap_or(plan)
}

#[test]
fn only_distance_buys_fewer_round_trips_with_bytes() {
    let plan = Plan::cold(blindnotary_session::Mode::default(), 6144).unwrap();
    let is_far = |notary, server: Option<u64>| {
        fit(plan, Duration::from_millis(notary), server.map(Duration::from_millis)) != plan
    };
    assert!(is_far(240, None) && is_far(240, Some(240)) && is_far(150, Some(40)));
    assert!(!is_far(150, None) && !is_far(150, Some(150)) && !is_far(70, Some(5)));
}
