//! Pages that are older than their sessions.

use std::time::{Duration, UNIX_EPOCH};

use super::{links::*, *};
use crate::{
    MaxAge,
    tests::cache_reports::{FORWARDED, HELD},
};

/// Adds header lines to a response.
pub(super) fn with(headers: &str, (request, response): Exchange) -> Exchange {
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
    for fresh in ["Age: 86400", "Age: -1", "Age:", "Age: 0,0", &within, &ahead] {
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
        "Date: Sun, 05-Jan-# 10:00:00 GMT",
        "Date: Sun Jan 05 10:00:00 UTC #",
        "Date: Sun, 05 January # 10:00:00 GMT+00:00",
        "Date: Sun, 05 Jan # 10:00:00",
        "Date: #-01-05 10:00:00",
        "Date: Sat, 05 Jan 2999 10:00:00 GMT,Sun, 05 Jan # 10:00:00 GMT",
    ] {
        let [old, fresh] =
            [("90000", "2020"), ("9", "2997")].map(|(age, year)| header.replace('@', age).replace('#', year));
        refused(loan.fetch(with(&old, page.clone())).lie(), Kind::Policy, "old, more than 24 hours");
        assert!(loan.fetch(with(&fresh, page.clone())).lie().is_ok(), "{fresh}");
    }
}

#[test]
fn an_unreadable_age_is_refused_and_so_is_a_date_unless_the_lender_knows_the_bank_for_it() {
    let (mut loan, page) = one_page();
    let request = json!({"url": "https://harbor.test/", "allow_unreadable_date": true, "fields": {"a": {"select": "/a"}}});
    let mut known = Loan::new(json!({"version": 1, "requests": [request]}));
    for header in [
        "Date:",
        "Date: 05-Dec-2026",
        "Date: Sat Dec 05 10:00:00 CET 2026",
        "Date: 1796464800",
        "Date: 26-12-05 10:00:00",
        "Age: 86,401",
        "Age: 86.401",
        "Age: 0x278d00",
        "Age: 1e1",
        "Age: 30 days",
        "Age: 0\r\nAge: old",
    ] {
        let (proof, now_ms) = (loan.fetch(with(header, page.clone())).lying_proof(), loan.world.now_ms);
        refused(verify(&proof, &loan.policy(), now_ms), Kind::Policy, "can't be read");
        let allowed = verify(&proof, &Policy { allow_unreadable_date: true, ..loan.policy() }, now_ms);
        if header.starts_with("Age") {
            refused(allowed, Kind::Policy, "a cache may have held");
            refused(known.fetch(with(header, page.clone())).lie(), Kind::Policy, "a cache may have held");
            continue;
        }
        assert!(allowed.unwrap().cautions().concat().contains("Date can't be read"));
        let (proof, now_ms) = (known.fetch(with(header, page.clone())).lying_proof(), known.world.now_ms);
        assert!(verify(&proof, &known.policy(), now_ms).is_ok());
        refused(
            verify(&proof, &known.policy(), now_ms + 90_000_000),
            Kind::Policy,
            "the proof is 25 hours old",
        );
    }
    refused(known.fetch(with("Date: soon\r\nAge: 90000", page)).lie(), Kind::Policy, "by its Age header");
    let mut pair = by_field();
    let proof = pair.fetch(with("Date: 05-Dec-2026", me("1"))).fetch(money("1")).lying_proof();
    let any_age = Policy { max_age: MaxAge::Any, ..pair.policy() };
    refused(verify(&proof, &any_age, pair.world.now_ms), Kind::Policy, "can't be read");
}

#[test]
fn a_cache_that_tells_of_itself_but_not_of_the_age_leaves_it_unknown() {
    let (mut loan, page) = one_page();
    let chunked = |trailer: &str| {
        let head = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nTransfer-Encoding: chunked";
        (page.0.clone(), format!("{head}\r\n\r\n7\r\n{{\"a\":1}}\r\n0\r\n{trailer}\r\n\r\n"))
    };
    for stale in [
        with("Warning: 110 - \"Response is Stale\"", page.clone()),
        with("Warning: 214 - \"Changed\",113 - \"Heuristic\"", page.clone()),
        with("Warning: 299 - \"Old\"\r\nwarning: «111 - \"Failed\"»", page.clone()),
        with("Warning: 299 - \"Old«\", 110 - \"Stale»\"", page.clone()),
        with("Warning: 110 - \"Response is Stale\"\r\nAge: 0", page.clone()),
        chunked("Age: 2592000"),
    ] {
        let (proof, now_ms) = (loan.fetch(stale).lying_proof(), loan.world.now_ms);
        refused(verify(&proof, &loan.policy(), now_ms), Kind::Policy, "can't be read");
        let allowing = Policy { allow_unreadable_date: true, ..loan.policy() };
        refused(verify(&proof, &allowing, now_ms), Kind::Policy, "a cache may have held");
    }
    for fresh in [
        with("Warning: 299 - \"Deprecated, 1100 days left\"", page.clone()),
        with("Warning: 110 - \"Response is Stale\"\r\nAge: 5", page.clone()),
        chunked("Server-Timing: 5"),
    ] {
        assert!(loan.fetch(fresh).prove().is_ok());
    }
}

#[test]
fn a_cache_that_reports_no_visit_to_the_server_leaves_the_age_unknown() {
    let (mut loan, page) = one_page();
    for held in HELD {
        refused(loan.fetch(with(held, page.clone())).prove(), Kind::Policy, "a cache may have held");
        refused(loan.fetch(with(held, page.clone())).lie(), Kind::Disclosure, UNPROVED);
        let (proof, now_ms) =
            (loan.fetch(with(held, page.clone())).honest_proof(&reviewed()), loan.world.now_ms);
        let allowing = Policy { allow_unreadable_date: true, ..loan.policy() };
        refused(verify(&proof.unwrap(), &allowing, now_ms), Kind::Policy, "a cache may have held");
    }
    refused(loan.fetch(with("Age: -2592000", page.clone())).lie(), Kind::Policy, "can't be read");
    for fresh in FORWARDED {
        assert!(
            !loan.fetch(with(fresh, page.clone())).prove().unwrap().to_string().contains("secret"),
            "{fresh}"
        );
    }
}

#[test]
fn a_report_of_a_hit_stays_hidden_from_a_lender_who_accepts_it() {
    let (mut loan, page) = one_page();
    for held in
        ["Cache-Status: edge; hit; key=secret", "Server-Timing: cdn-cache-hit, user;desc=secret;dur=1"]
    {
        let proof = loan.fetch(with(held, page.clone())).honest_proof(&reviewed()).unwrap();
        let policy = Policy { max_age: MaxAge::Any, ..loan.policy() };
        assert!(!verify(&proof, &policy, loan.world.now_ms).unwrap().to_string().contains("secret"));
    }
    let admitted = loan.fetch(with("X-Cache: M«ISS»", page)).lie();
    refused(admitted, Kind::Policy, "a cache may have held the response, and its Age is missing");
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
    let [now, minute, minutes, hour] = [0, 60, 290, 3600].map(|seconds| dated(&loan, seconds));
    let mut pair =
        |first: &str, second: &str| loan.fetch(with(first, me("1"))).fetch(with(second, money("1"))).lie();
    for (first, second) in [
        ("Age: 61", "Age: 0"),
        (&now, "Age: 91"),
        (&hour, &now),
        (&minutes, &now),
        (&minutes, "Age: 0"),
        ("Age: 0", &hour),
    ] {
        refused(pair(first, second), Kind::Policy, "apart");
    }
    // A clock may be off by any amount if both pages share it.
    for (first, second) in [("Age: 60", "Age: 0"), (&minute, &now), (&now, "Age: 0"), (&hour, &hour)] {
        assert!(pair(first, second).is_ok(), "{first} and {second}");
    }
}
