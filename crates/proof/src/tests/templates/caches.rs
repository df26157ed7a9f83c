//! Pages that are older than their sessions.

use std::time::{Duration, UNIX_EPOCH};

use super::{links::*, *};
use crate::MaxAge;

/// Adds header lines to a response.
fn with(headers: &str, (request, response): Exchange) -> Exchange {
    (request, response.replacen("\r\n", &format!("\r\n{headers}\r\n"), 1))
}

/// A Date header this many seconds before the sessions.
fn dated(loan: &Loan, seconds: i64) -> String {
    let time = Duration::from_millis(loan.world.now_ms.saturating_add_signed(-1000 * seconds));
    format!("Date: {}", httpdate::fmt_http_date(UNIX_EPOCH + time))
}

fn one_page() -> (Loan, Exchange) {
    (of_fields(json!({"a": {"select": "/a"}})), get("/", "", r#"{"a":1}"#))
}

#[test]
fn age_and_date_count_against_the_limit_on_age() {
    let (mut loan, page) = one_page();
    let [month, beyond, within, ahead] =
        [2_592_000, 86_710, 86_690, -7200].map(|seconds| dated(&loan, seconds));
    let both = format!("{ahead}\r\n{month}");
    for old in
        ["Age: 86401", "age: 0, 90000", "Age: 0\r\nAge: 99999999999999999999999", &month, &beyond, &both]
    {
        refused(loan.fetch(with(old, page.clone())).lie(), Kind::Policy, "old, more than 24 hours");
    }
    for fresh in ["Age: 86400", "Age: -1", "Age:", "Date: soon", &within, &ahead] {
        assert!(loan.fetch(with(fresh, page.clone())).lie().is_ok(), "{fresh}");
    }
    // The time in a cache adds to the time since the session.
    let proof = loan.fetch(with("Age: 86000", page)).lying_proof();
    let later_ms = loan.world.now_ms + 500_000;
    refused(verify(&proof, &loan.policy(), later_ms), Kind::Policy, "by its Age header");
    assert!(verify(&proof, &Policy { max_age: MaxAge::Any, ..loan.policy() }, later_ms).is_ok());
}

#[test]
fn a_misspelled_age_or_date_still_counts() {
    let (mut loan, page) = one_page();
    for header in [
        "Age: \"@\"",
        "Age: @s",
        "Age: @;x=1",
        "Date: Sun, 5 Jan # 10:00:00 GMT",
        "Date: Mon, 05 Jan # 10:00:00 +0000",
        "Date: Sun, 05 Jan # 10:00:00 UTC",
        "Date: #-01-05T10:00:00Z",
    ] {
        let [old, fresh] =
            [("90000", "2020"), ("9", "2999")].map(|(age, year)| header.replace('@', age).replace('#', year));
        refused(loan.fetch(with(&old, page.clone())).lie(), Kind::Policy, "old, more than 24 hours");
        assert!(loan.fetch(with(&fresh, page.clone())).lie().is_ok(), "{fresh}");
    }
}

#[test]
fn neither_header_can_be_hidden_from_a_lender() {
    let (mut loan, page) = one_page();
    for hidden in
        ["Age: «90000»", "Age: «9000»0", "Age: 0\r\nAGE: «9»", "Date: «Sat, 05 Dec 2026 10:00:00 GMT»"]
    {
        let proof = loan.fetch(with(hidden, page.clone())).lying_proof();
        assert!(loan.world.verify(&proof).is_ok(), "an auditor opens it");
        for max_age in [MaxAge::default(), MaxAge::Any] {
            let verdict = verify(&proof, &Policy { max_age, ..loan.policy() }, loan.world.now_ms);
            refused(verdict, Kind::Policy, "hides the response's");
        }
    }
    let headers = format!("Age: 5\r\n{}", dated(&loan, 5));
    assert!(loan.fetch(with(&headers, page)).prove().is_ok(), "an honest prover shows both");
}

#[test]
fn age_and_date_count_against_the_window() {
    let mut loan = by_field();
    let [now, minutes, hour] = [0, 300, 3600].map(|seconds| dated(&loan, seconds));
    let mut pair =
        |first: &str, second: &str| loan.fetch(with(first, me("1"))).fetch(with(second, money("1"))).lie();
    for (first, second) in [("Age: 61", "Age: 0"), (&now, "Age: 91"), (&hour, &now), ("Age: 0", &hour)] {
        refused(pair(first, second), Kind::Policy, "apart");
    }
    // A clock may be a few minutes off, or by any amount if both pages share it.
    for (first, second) in [("Age: 60", "Age: 0"), (&minutes, &now), (&hour, &hour)] {
        assert!(pair(first, second).is_ok(), "{first} and {second}");
    }
}
