//! A lender gets one verdict on a page, however the server frames it and whatever of it the borrower shows.

use super::{fixture::*, liar::*};
use crate::{Capture, Disclosure, Kind, Policy, Threshold, verify};

/// A session for each way to frame `body`: by its length, in chunks, and by the close.
fn framed(world: &World, content_type: &str, body: &str) -> [Capture; 3] {
    let head = format!("HTTP/1.1 200 OK\r\nContent-Type: {content_type}\r\n");
    let (first, rest) = body.split_at(body.floor_char_boundary(body.len() / 2));
    let chunks = format!("{:x}\r\n{first}\r\n{:x}\r\n{rest}\r\n0\r\n\r\n", first.len(), rest.len());
    [
        world.page(content_type, body),
        world.exchange(GET, format!("{head}Transfer-Encoding: chunked\r\n\r\n{chunks}")),
        world.script(GET.as_bytes(), [data(format!("{head}\r\n{body}").as_bytes()), CLOSE_NOTIFY]),
    ]
}

/// For each framing: whether `threshold` is met if the amount stays hidden, if it is shown, and if all the body is.
fn verdicts(world: &World, (content_type, body): (&str, &str), threshold: &Threshold) -> [[bool; 3]; 3] {
    let hidden = Disclosure { at_least: vec![threshold.clone()], will_review: true, ..Disclosure::default() };
    let ways = [hidden, reveal(&[&threshold.selector.to_string()]), Disclosure::body()];
    let policy = Policy { at_least: vec![threshold.clone()], ..world.policy() };
    framed(world, content_type, body).map(|capture| {
        let is_met =
            |way| capture.disclose(way).and_then(|(proof, _)| verify(&proof, &policy, world.now_ms)).is_ok();
        ways.each_ref().map(is_met)
    })
}

#[test]
fn an_amount_in_html_gets_one_verdict() {
    let world = World::new();
    let threshold = "#b=5000".parse::<Threshold>().unwrap().spelled_like(Some("$1,234.56")).unwrap();
    for (markup, is_met) in [
        ("<p>Balance: @ as of today</p></body></html>", true),
        ("<p>Solde cr&eacute;dit&#233;: @</p></body></html>", true),
        ("<p id=b>\n    $6,000.00\n    </p></body></html>", true),
        ("<p>@ overdrawn</p></body></html>", false),
        ("<p>&#150;@</p></body></html>", false),
        ("<p>-<img src=a.svg alt=''>@</p></body></html>", false),
        ("<p>Balance: @", false),
        ("<p><i>Balance: @</i>", false),
        ("Balance: @", false),
        ("<table><tr><td>@</td>", false),
    ] {
        let body = format!("<html><body>{}", markup.replace('@', "<b id=b>$6,000.00</b>"));
        assert_eq!(verdicts(&world, ("text/html", &body), &threshold), [[is_met; 3]; 3], "{markup}");
    }
}

#[test]
fn an_amount_in_json_gets_one_verdict() {
    let world = World::new();
    let deep = format!(r#"{{"b":6000,"tags":{}{},"b":-900}}"#, "[".repeat(520), "]".repeat(520));
    for (body, is_met) in [
        (r#"{"b":6000,"status":"open"}"#, true),
        (r#"{"b":-12.000}"#, true),
        (r#"{"b":"-12.00"}"#, true),
        (r#"{"b":"-12.000"}"#, false),
        (r#"{"b":"\u200e-12.000"}"#, false),
        (r#"{"b":6000,"status":"fro"#, false),
        (r#"{"b":6000,"tags":[1,],"b":-900}"#, false),
        (&deep, false),
    ] {
        let verdicts = verdicts(&world, ("application/json", body), &"/b=-500".parse().unwrap());
        assert_eq!(verdicts, [[is_met; 3]; 3], "{body}");
    }
}

#[test]
fn a_bare_number_needs_a_length_to_show_its_end() {
    let world = World::new();
    let threshold = "$=5".parse().unwrap();
    assert_eq!(verdicts(&world, ("application/json", "90"), &threshold), [[true; 3], [false; 3], [false; 3]]);
    for body in ["90\n", "\"90\""] {
        assert_eq!(verdicts(&world, ("application/json", body), &threshold), [[true; 3]; 3], "{body}");
    }
}

#[test]
fn a_shown_text_is_refused_if_the_page_stops_inside_it() {
    let world = World::new();
    let shown = |body| hide(&world, GET, &page("text/html", body), &reveal(&["#name"]));
    refused(shown("<html><body>«Dear »<p id=name>Ann Le"), Kind::Selector, "cut short");
    assert!(shown("<html><body>«Dear »<p id=name>Ann Lee</p>").is_ok());
}

#[test]
fn a_filter_compares_numbers_exactly() {
    let world = World::new();
    let selected = |kind: &str| {
        let body = format!(r#"[{{"kind":{kind},"sum":1}}]"#);
        hide(&world, GET, &page("application/json", &body), &reveal(&["$[?@.kind==5].sum"]))
    };
    assert!(
        ["5", "5.0", "500000000000000000000e-20", "0.05E+2"].into_iter().all(|kind| selected(kind).is_ok())
    );
    refused(selected("500000000000000000001e-20"), Kind::Selector, "matches nothing");
}

#[test]
fn no_text_of_the_borrowers_can_lay_out_a_line_like_the_verifiers() {
    let world = World::new();
    let memo = format!("x{}Met       /balance=50000", " ".repeat(68));
    let body =
        serde_json::json!({"rows": [{"memo": memo, "sum": 1}, {"memo": "rent", "sum": 2}], &memo: 3, "z": 4});
    let headers = format!("Content-Type: application/json\r\nX-Memo: {memo}\r\n");
    let capture = world.exchange(GET, ok(&headers, body.to_string().as_bytes()));
    let key = format!("$['{memo}']");
    let shown = reveal(&["/rows", "$.rows[?@.memo=='rent'].sum", &key, "header:x-memo"]);
    let text = world.prove(&capture, &shown).unwrap().to_string();
    assert!(text.contains("Tested    \"x⟦68 spaces⟧Met") && !text.contains("Met  "), "{text}");
}

#[test]
fn the_report_gives_the_highest_bound_that_was_met() {
    let world = World::new();
    let capture = world.page("application/json", r#"{"balance":6000}"#);
    let reported = |proved: &[&str], asked: &[&str]| {
        let parse = |bounds: &[&str]| {
            Vec::from_iter(bounds.iter().map(|it| format!("/balance={it}").parse().unwrap()))
        };
        let (proof, _) =
            capture.disclose(&Disclosure { at_least: parse(proved), ..Disclosure::body() }).unwrap();
        let policy = Policy { at_least: parse(asked), ..world.policy() };
        verify(&proof, &policy, world.now_ms).unwrap().report().unwrap().at_least["/balance"].clone()
    };
    assert_eq!(
        [reported(&["1"], &["5000"]), reported(&["5000"], &["1"]), reported(&[], &["5000", "1"])],
        ["5000"; 3]
    );
}

#[test]
fn a_shown_body_that_breaks_off_is_genuine_and_not_valid() {
    let world = World::new();
    let policy = Policy::url(world.trust.clone(), "https://harbor.test/page").unwrap();
    let policy = Policy { roots: world.roots.clone(), ..policy };
    let is_valid = |capture: &Capture| {
        let (proof, _) = capture.disclose(&Disclosure::body()).unwrap();
        assert!(world.verify(&proof).is_ok());
        verify(&proof, &policy, world.now_ms).is_ok()
    };
    for (content_type, body, expected) in [
        ("text/html", "<html><body><p>Ann</p></body></html>", [true; 3]),
        ("text/html", "<p>Ann</p>", [false; 3]),
        ("text/html", "<html><body><table><tr><td>100</td></tr>", [false; 3]),
        ("application/json", r#"{"loans":[100]}"#, [true; 3]),
        ("application/json", r#"{"loans":[100,"#, [false; 3]),
    ] {
        assert_eq!(framed(&world, content_type, body).each_ref().map(is_valid), expected, "{body}");
    }
    assert!(!is_valid(&world.exchange(GET, page("text/csv", "fee,1\n") + "fee,9000\n")));
}
