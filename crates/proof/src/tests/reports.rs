//! What a lender is told of a proof, and how its options are read.

use std::time::Duration;

use serde_json::json;

use super::fixture::*;
use crate::{view::quoted, *};

/// How a proof of all of `response` is laid out.
fn shown(response: &str) -> String {
    let world = World::new();
    world.prove(&world.exchange(GET, response), &reveal(&["response"])).unwrap().to_string()
}

#[test]
fn an_answer_that_is_not_the_whole_page_is_flagged() {
    for (head, flag) in [
        ("200 OK", "200"),
        ("206 Partial", "206  ONLY A PART OF THE PAGE: the response is a range"),
        ("200 OK\r\nContent-Range: bytes 0-0/9", "200  ONLY A PART OF THE PAGE: the response is a range"),
        ("302 Found", "302  NOT THE PAGE: the server answered with a redirect or without content"),
        ("500 Error", "500  NOT THE PAGE: the server answered with an error"),
    ] {
        let text = shown(&format!("HTTP/1.1 {head}\r\nContent-Length: 1\r\n\r\n1"));
        assert!(text.ends_with(&format!("\nStatus    {flag}")), "{text}");
    }
}

#[test]
fn every_part_of_a_response_is_laid_out_under_its_label() {
    let text =
        shown("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1;a=b\r\n7\r\n0\r\nSum: 9\r\n\r\n");
    let expected = "Response\n  | HTTP/1.1 200 OK\n  | Transfer-Encoding: chunked\n  |\n  | 7\n\
                    Chunk extensions\n  | a=b\nTrailers\n  | Sum: 9\n\nServer";
    assert!(text.contains(expected) && !text.contains("0.1.0"), "{text}");
}

#[test]
fn foreign_text_cannot_alter_our_labels() {
    assert_eq!(escape("e\u{301} क\u{947}"), "e\u{301} क\u{947}");
    assert_eq!(escape("\u{301}1\u{301}"), r"\u{301}1\u{301}");
    assert_eq!(["/a", "", "/a=9", "/\""].map(quoted), ["/a", r#""""#, r#""/a=9""#, r#""/\"""#]);
    assert_eq!([1, 2].map(|seconds| roughly(Duration::from_secs(seconds))), ["1 second", "2 seconds"]);
}

#[test]
fn a_proof_names_its_certificate_and_hides_no_body_that_is_not_there() {
    let world = World::new();
    let verified = world.prove(&world.exchange(GET, ok("", b"1")), &Disclosure::body()).unwrap();
    assert_eq!(Vec::from_iter(verified.certificates()), [verified.certificate().unwrap()]);
    assert!(!verified.hides_request_body());
    assert_eq!(verified.report().unwrap().first.request.body, []);
}

/// An option that read as absent would skip its check.
#[test]
fn options_in_json_keep_their_values() {
    let read = |options| serde_json::from_value::<VerifyOptions>(options);
    let options = read(json!({"trust": "a", "bind": "loan", "status": 200})).unwrap();
    assert_eq!(options.trust, ["a"]);
    assert_eq!((options.bind.as_deref(), options.status), (Some("loan"), Some(200)));
    assert_eq!(read(json!({"trust": ["a", "b"]})).unwrap().trust, ["a", "b"]);
    assert!(read(json!({"bind": null})).is_err());
    assert_eq!(Kind::TooLarge.error("").kind(), "too_large");
}

#[test]
fn a_login_is_found_in_a_page_whose_bytes_are_not_ascii() {
    let world = World::new();
    let login = "0123456789abcdefghij";
    let body = Vec::from_iter(login.encode_utf16().flat_map(u16::to_le_bytes));
    let capture = world
        .exchange(GET.replace("s3cr3t", login), ok("Content-Type: text/plain; charset=utf-16le\r\n", &body));
    refused(capture.disclose(&Disclosure::body()), Kind::Credential, "cookie token");
}

#[test]
fn a_login_is_found_as_a_number_and_with_its_plus_read_as_a_space() {
    let world = World::new();
    let body = r#"{"token":12345678901234567890}"#;
    let post =
        format!("POST / HTTP/1.1\r\nHost: harbor.test\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    let get = GET.replace("s3cr3t", "0123456789+abcdefghij");
    for (request, echo) in [(post, "12345678901234567890"), (get, "0123456789 abcdefghij")] {
        let capture = world.exchange(request, ok("", echo.as_bytes()));
        refused(capture.disclose(&Disclosure::body()), Kind::Credential, "might log in");
    }
}
