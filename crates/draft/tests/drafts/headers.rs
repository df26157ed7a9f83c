//! A draft holds the unusual headers that its samples share.

use crate::{JSON, ONE_REQUEST, Outcome, draft_responses, head};

const BODY: &[u8] = br#"{"sum":"$6,000.50"}"#;

fn with(headers: &str) -> Vec<u8> {
    head(&format!("{JSON}\r\nCache-Control: no-store\r\n{}", headers.replace('\n', "\r\n")))
}

fn drafted(headers: [&str; 2], said: &str) -> Outcome {
    let said = format!("amount funds=$6,000.50; set funds.at_least=5000; free rest; {said}");
    draft_responses(ONE_REQUEST, &headers.map(with), &[&[BODY, br#"{"sum":"$1.25"}"#]], &said)
}

#[test]
fn a_shared_header_is_held_unless_it_is_freed_by_name() {
    let samples =
        ["X-Served-From: origin\nX-Trace: a\nServer: a", "x-served-from: origin\nX-Trace: b\nServer: a"];
    let held = drafted(samples, "");
    assert!(held.accepts(&with("X-Served-From: origin\nX-Trace: c\nServer: c"), BODY));
    assert!(!held.accepts(&with("X-Served-From: cache"), BODY));
    assert!(!held.accepts(&with("X-Trace: c"), BODY));
    assert!(drafted(samples, "free X-Served-From").accepts(&with("X-Served-From: cache"), BODY));
}

#[test]
fn a_header_with_a_figure_or_without_room_is_put_to_the_author() {
    assert_eq!(drafted(["X-Client: 203.0.113.9"; 2], "").asked(), ["X-Client"]);
    assert!(!drafted(["X-From: origin-001"; 2], "hold X-From").accepts(&with("X-From: cache-001"), BODY));

    let five = "A: a\nB: b\nC: c\nD: d\nE: e";
    assert_eq!(drafted([five; 2], "").asked(), ["A", "B", "C", "D", "E"]);
    let held = drafted([five; 2], "free A");
    assert!(held.accepts(&with(five), BODY) && !held.accepts(&with(&five.replace('e', "f")), BODY));
}
