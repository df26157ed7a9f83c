//! A request with the marker behind it, and borrowers who send something else there or misread its answer.

use blindnotary_tls::Plaintext;

use super::{fixture::*, liar::*};
use crate::*;

const POST: &str =
    "POST /pay HTTP/1.1\r\nHost: harbor.test\r\nConnection: close\r\nContent-Length: 3\r\n\r\na=1";
const ANSWER: &str = "HTTP/1.1 200 OK\r\nSet-Cookie: visit=c00kie\r\nContent-Length: 500\r\n\r\n";

fn record() -> String {
    String::from_utf8(with_marker(POST.as_bytes()).unwrap().to_vec()).unwrap()
}

fn receipt() -> String {
    page("application/json", r#"{"paid":5}"#)
}

#[test]
fn the_page_is_proved_and_the_markers_answer_stays_hidden() {
    let marker = "HEAD / HTTP/1.1\r\nHost: harbor.test\r\nConnection: close\r\n\r\n";
    assert_eq!(record(), POST.replace("close", "keep-alive") + marker);
    let world = World::new();
    let capture = world.exchange(record(), receipt() + ANSWER);
    let mut policy = Policy::url(world.trust.clone(), "https://harbor.test/pay").unwrap();
    let Form::Url(expected) = &mut policy.form else { panic!("another form") };
    (expected.method, expected.body) = ("POST".to_owned(), ExpectedBody::Any);
    policy.roots = world.roots.clone();
    for selector in ["/paid", "body", "response"] {
        let (proof, _) = capture.disclose(&reveal(&[selector])).unwrap();
        assert!(!contains(&proof, "c00kie"));
        let verified = verify(&proof, &policy, world.now_ms).unwrap();
        assert!(verified.is_valid() && verified.hides_part_of_response());
        assert_eq!(get(&verified, "/paid").unwrap(), "5");
    }
    refused(world.field(&capture, "header:Set-Cookie"), Kind::Selector, "no such header");
    // An answer that tells only of the server keeps the cheaper proof, which discloses the server's key.
    let capture = world.exchange(record(), receipt() + "HTTP/1.1 404 No\r\nServer: x\r\n\r\n");
    assert!(!world.prove(&capture, &Disclosure::body()).unwrap().hides_part_of_response());
}

#[test]
fn nothing_but_the_marker_may_follow_a_request() {
    let world = World::new();
    for request in [
        record().replace("HEAD /", "HEAD /x"),
        record().replace("HEAD /", "POST /"),
        record().replace("HEAD /", "HEAD «/»"),
        record().replace("/ HTTP/1.1\r\nHost: harbor", "/ HTTP/1.1\r\nHost: friend"),
        record().replace("close\r\n", "close\r\nCookie: a=1\r\n"),
        record().replace("Length: 3", "Length: 4"),
        record() + &marker("harbor.test"),
        record() + "\r\n",
    ] {
        refused(
            hide(&world, &request, &(receipt() + ANSWER), &reveal(&["/paid"])),
            Kind::Request,
            "more bytes",
        );
    }
    refused(with_marker(record().as_bytes()), Kind::Usage, "marker already");
    let mut old = world.exchange(record(), receipt() + ANSWER).recording;
    as_version_2(&mut old);
    refused(world.prove(&world.attest(old), &reveal(&["/paid"])), Kind::Request, "before 0.3.0");
}

#[test]
fn exactly_one_whole_answer_follows_the_page() {
    let world = World::new();
    let short_by = |len: usize| receipt().replace("Length: 10", &format!("Length: {}", 10 + len));
    for (response, kind, words) in [
        (receipt() + ANSWER.trim_end(), Kind::Incomplete, "cut short"),
        (receipt() + ANSWER + ANSWER, Kind::Response, "another response"),
        (receipt() + ANSWER + "«HTTP/1.1 200 OK»", Kind::Disclosure, "doesn't establish"),
        (receipt() + "«" + ANSWER + "»", Kind::Response, "something other than a response"),
        // A body that is short of its length isn't filled from the marker's answer.
        (short_by(9) + ANSWER, Kind::Response, "something other than a response"),
        (short_by(ANSWER.len()) + ANSWER, Kind::Incomplete, "not every request"),
        (short_by(1) + &ANSWER[..1], Kind::Incomplete, "not every request"),
        (short_by(4) + &ANSWER[..4], Kind::Incomplete, "not every request"),
        (short_by(5) + &ANSWER[..5], Kind::Incomplete, "not every request"),
        (
            "HTTP/1.1 200 OK\r\nX: ".to_owned() + &ANSWER.replace("500", "0"),
            Kind::Incomplete,
            "not every request",
        ),
    ] {
        refused(hide(&world, &record(), &response, &Disclosure::body()), kind, words);
    }
}

#[test]
fn a_page_that_says_it_is_the_last_needs_no_answer_to_the_marker() {
    let world = World::new();
    let closed =
        |response: &str| world.script(record().as_bytes(), [data(response.as_bytes()), CLOSE_NOTIFY]);
    let closing = receipt().replace("OK\r\n", "OK\r\nConnection: close\r\n");
    let undelimited = |page: &str| page.replace("Content-Length: 10\r\n", "");
    for response in [closing.clone(), closing.clone() + ANSWER, undelimited(&closing)] {
        assert_eq!(world.field(&closed(&response), "/paid").unwrap(), "5");
    }
    let swallowing = closed(&(undelimited(&receipt()) + ANSWER));
    refused(world.field(&swallowing, "body"), Kind::Response, "doesn't say where it ends");
}

#[test]
fn a_page_that_holds_none_of_the_markers_answer_may_end_the_stream() {
    let world = World::new();
    let closed =
        |response: &str| world.script(record().as_bytes(), [data(response.as_bytes()), CLOSE_NOTIFY]);
    let undelimited = receipt().replace("Content-Length: 10\r\n", "");
    for capture in [
        closed(&receipt()),
        closed(&(receipt() + "\r\n")),
        closed(&undelimited),
        world.exchange(record(), receipt()),
    ] {
        assert_eq!(world.field(&capture, "/paid").unwrap(), "5");
    }
    // A borrower can't get a filled page through by hiding what filled it.
    let filled = receipt().replace("Length: 10", &format!("Length: {}", 10 + ANSWER.len()));
    assert!(world.field(&closed(&(filled.clone() + ANSWER)), "/paid").is_err());
    assert!(hide(&world, &record(), &format!("{filled}«{ANSWER}»"), &reveal(&["bytes:0-9"])).is_err());
}

#[test]
fn the_borrower_is_told_of_a_whole_page_only_at_its_end_or_that_of_the_markers_answer() {
    let pipeline = Pipeline::of(record().as_bytes()).unwrap();
    assert_eq!(pipeline, Pipeline { methods: vec!["POST".to_owned()], has_marker: true });
    let stream = receipt() + ANSWER;
    let ends = [receipt().len(), stream.len()];
    for len in 0..=stream.len() {
        let plaintext = Plaintext { data: stream.as_bytes()[..len].to_vec(), alert: None };
        match &completeness_of_each(&plaintext, &pipeline).unwrap()[..] {
            [Completeness::Complete { status: 200, set_cookies, .. }] => {
                assert!(ends.contains(&len) && set_cookies.is_empty())
            }
            [Completeness::Incomplete { missing: None }] => assert!(!ends.contains(&len)),
            _ => panic!("at {len} bytes"),
        }
    }
}

#[test]
fn a_whole_page_that_names_the_protocol_may_end_the_stream_unless_it_holds_a_status_line() {
    let world = World::new();
    let field = |page: &str, is_closed: bool| {
        let script = [data(page.as_bytes()), CLOSE_NOTIFY].into_iter().take(1 + usize::from(is_closed));
        world.field(&world.script(record().as_bytes(), script.collect::<Vec<_>>()), "/paid")
    };
    let with_memo = |memo: &str| page("application/json", &format!(r#"{{"paid":5,"memo":"{memo}"}}"#));
    for is_closed in [true, false] {
        let via = receipt().replace("OK\r\n", "OK\r\nVia: HTTP/1.1 proxy\r\n");
        for page in
            [via, with_memo("HTTP/2 is on"), with_memo("GET / HTTP/1.1"), with_memo("HTTP/1.1 200 OK")]
        {
            assert_eq!(field(&page, is_closed).unwrap(), "5", "{page}");
        }
    }
    // The borrower may cut the marker's answer anywhere, and a memo before it may start a status line too.
    for (memo, len) in
        ["", "HTTP/1.1 2", "HTT"].into_iter().flat_map(|it| (1..=ANSWER.len()).map(move |len| (it, len)))
    {
        let filled = page("text/plain", &format!("5 {memo}{}", &ANSWER[..len]));
        let pipeline = Pipeline::of(record().as_bytes()).unwrap();
        assert!(pipeline.walk(&mut crate::tape::Tape::open(filled.as_bytes()), false).is_err(), "{filled}");
    }
}

#[test]
fn a_whole_page_is_valid_only_if_its_text_or_a_sure_length_shows_its_end() {
    const GET: &str = "GET / HTTP/1.1\r\nHost: harbor.test\r\nConnection: close\r\n\r\n";
    let world = World::new();
    let policy = Policy::url(world.trust.clone(), "https://harbor.test/").unwrap();
    let policy = Policy { roots: world.roots.clone(), ..policy };
    let cut = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nTransfer-Encoding: chunked\r\n\r\n9\r\n<html><p>\r\n0\r\n\r\n";
    for (response, is_marked, closes, reason) in [
        (page("text/csv", "20,é\n"), false, true, Some("end")),
        (page("text/csv", "20,é\n"), true, true, Some("end")),
        (page("text/csv", "20,e\n"), true, false, None),
        (page("text/csv", "20,e\n"), false, false, None),
        (page("text/xml", "\u{feff}<?xml version='1.0'?>\n<a><a>é</a><b/></a>\n"), false, false, None),
        (page("text/xml", "<a><a>é</a>"), false, true, Some("end")),
        (page("text/xml", "<a>é<![CDATA[</a>"), false, true, Some("end")),
        (page("application/json", "[\"é\"]"), false, false, None),
        (page("application/pdf", "%PDF-1.4\n%é\n%%EOF\n"), false, false, None),
        (page("text/html", "<html><html>é</html></html>"), false, false, None),
        (page("text/html", "<html><html>é</html>"), false, true, Some("end")),
        (cut.to_owned(), false, true, Some("end")),
    ] {
        let request = if is_marked { with_marker(GET.as_bytes()).unwrap().to_vec() } else { GET.into() };
        let stream = response + if is_marked { ANSWER } else { "" };
        let records = [data(stream.as_bytes())].into_iter().chain(closes.then_some(CLOSE_NOTIFY));
        let (proof, _) = world.script(&request, records).disclose(&reveal(&["body"])).unwrap();
        let refusal = verify(&proof, &policy, world.now_ms).err();
        assert_eq!(refusal.map(|error| error.reason.unwrap()), reason, "{stream}");
        let trusting = Policy { length_counts_bytes: true, ..policy.clone() };
        assert!(!stream.contains("text/csv") || verify(&proof, &trusting, world.now_ms).unwrap().is_valid());
    }
}

/// The reason for which a proof of this whole `response` is refused by its URL, if it is.
fn refusal_by_url(world: &World, response: &str) -> Option<&'static str> {
    by_url(world, response).err().map(|error| error.reason.unwrap())
}

fn by_url(world: &World, response: &str) -> Result<Verified, Error> {
    const GET: &str = "GET / HTTP/1.1\r\nHost: harbor.test\r\nConnection: close\r\n\r\n";
    let policy = Policy::url(world.trust.clone(), "https://harbor.test/").unwrap();
    let policy = Policy { roots: world.roots.clone(), ..policy };
    let capture = world.script(GET.as_bytes(), [data(response.as_bytes()), CLOSE_NOTIFY]);
    let (proof, _) = capture.disclose(&reveal(&["body"])).unwrap();
    verify(&proof, &policy, world.now_ms)
}

/// The first of two lines. Its memo has an accent for each byte of the second.
const FIRST_LINE: &str = "{\"debt\":20,\"memo\":\"éééééééééééééééé\"}\n";

#[test]
fn one_line_of_json_shows_its_end_only_if_no_record_can_have_gone_uncounted() {
    let world = World::new();
    let chunked = |kind: &str, body: &str| {
        let head = format!("HTTP/1.1 200 OK\r\nContent-Type: {kind}\r\nTransfer-Encoding: chunked\r\n\r\n");
        format!("{head}{:x}\r\n{body}\r\n0\r\n\r\n", body.len())
    };
    for (kind, reason) in [
        ("text/plain", Some("end")),
        ("application/octet-stream", Some("end")),
        ("application/stream+json", Some("end")),
        ("application/jsonl", Some("end")),
        ("application/nd-json", Some("end")),
        ("application/json", None),
        ("application/hal+json", None),
        ("text/x-json", None),
    ] {
        for body in [FIRST_LINE, FIRST_LINE.trim_end()] {
            assert_eq!(refusal_by_url(&world, &page(kind, body)), Some("end"), "{kind}");
            assert_eq!(refusal_by_url(&world, &chunked(kind, body)), reason, "{kind}");
        }
    }
    let indented = FIRST_LINE.replace(',', ",\n ");
    for whole in [
        page("text/plain", &FIRST_LINE.replace('é', "e")),
        page("text/plain", r#"{"name":"José Muñoz García"}"#),
        page("application/json", r#"{"name":"José Muñoz García"}"#),
        page("application/json", &indented),
        page("text/plain", &indented),
        chunked("text/plain", &indented),
    ] {
        assert_eq!(refusal_by_url(&world, &whole), None, "{whole}");
    }
}

/// A bank that counts characters, and whose proxy drops a second line, sends the very bytes of an honest one.
#[test]
fn the_report_on_one_line_of_json_says_that_it_rests_on_the_stated_length() {
    let verified = by_url(&World::new(), &page("application/json", &FIRST_LINE.replace('é', "e"))).unwrap();
    assert!(verified.is_valid() && verified.cautions().concat().contains("misstate its length"));
}

#[test]
#[should_panic(expected = "not every request has its answer")]
fn known_issue_a_page_that_holds_a_status_line_is_lost_if_the_marker_gets_no_answer() {
    let response = page("text/plain", "HTTP/1.1 200 OK\r\n");
    let capture = World::new().script(record().as_bytes(), [data(response.as_bytes()), CLOSE_NOTIFY]);
    capture.disclose(&reveal(&["body"])).map(drop).unwrap();
}
