//! Checks that no other test would miss if they were left out.

use blindnotary_error::{Kind, Result};
use blindnotary_http::{MAX_BODY, Request, Response, tape::Tape};
use blindnotary_page::{
    Edition, Quantity,
    body::Page,
    inflate,
    selector::{MAX_SELECTOR_LEN, Selector},
};

use crate::{cases::refuses, harness::*};

#[track_caller]
fn fails<T>(result: Result<T>, words: &str) {
    let error = result.err().map(|error| error.to_string());
    assert!(error.as_ref().is_some_and(|error| error.contains(words)), "expected {words}, got {error:?}");
}

#[test]
fn a_selector_that_could_be_misread_is_refused() {
    for (selector, words) in [
        ("/a >> #b", "only come first"),
        ("@value", "attribute's name"),
        ("#a >> @b c", "attribute's name"),
        ("css:[a='\\9 ']", "control character"),
        ("css:p:contains('a')", "malformed"),
        (&format!("css:{}a{}", ":not(".repeat(9), ")".repeat(9)), "nested"),
        (&"/".repeat(MAX_SELECTOR_LEN + 1), "at most"),
    ] {
        fails(selector.parse::<Selector>(), words);
    }
}

#[test]
fn html_that_a_browser_might_show_otherwise_is_refused() {
    for (page, selector, words) in [
        ("<fex><svg></fex><b id=a>1</b>", "#a", "browsers differ"),
        ("<p id=a>{\"b\":1}<i></i></p>", "#a >> /b", "nothing else"),
        ("<svg><text id=a>1</text></svg>", "#a", "drawing"),
        ("<p id=a><select><option>1<option>2</select></p>", "#a", "sees one"),
        ("<script id=a>1\0</script>", "#a", "NUL"),
        ("<p id=a b='1\0'>", "#a >> @b", "control character"),
        ("<p title='&fjlig;'>1", "css:[title=fj]", "can't be compared"),
    ] {
        refuses(HTML, page, selector, words);
    }
    refuses("text/html;charset=gbk", "<svg><![CDATA[x]]></svg><b id=a>1</b>", "#a", "CDATA");
}

#[test]
fn json_that_a_script_would_read_otherwise_is_refused() {
    for page in [r#"{"a",1}"#, r#"{[b":0,"a":1}"#] {
        refuses(JSON, page, "/a", "JSON");
    }
    refuses("application/json;charset=latin1", r#"{"é":1}"#, "/é", "two readings");
    let both = reading("text/plain", &["/a", "#b"], Quantity::One);
    fails(both(&mut Tape::open(br#"{"a":"<b id=b>1</b>"}"#)), "can't be mixed");
}

#[test]
fn the_first_edition_has_no_css_and_wants_each_value_ended() {
    let select = |content_type, page: &str, selector: &str| {
        let mut tape = Tape::planning(page.as_bytes());
        Page::new(content_type)
            .reader(&mut tape, Edition::V1)
            .select(&selector.parse()?, Quantity::One)
            .map(drop)
    };
    fails(select(HTML, "<p>1</p>", "css:p"), "first format");
    fails(select(JSON, r#"{"a":"1":2}"#, "/a"), "JSON");
}

#[test]
fn a_page_beyond_a_limit_is_refused() {
    refuses(HTML, "<body a>".repeat(70) + "<b id=a>1</b>", "#a", "<body> tags");
    refuses(HTML, "<!---->a".repeat(1 << 20) + &"<p>a".repeat(2 << 20), "#a", "elements and texts");
    // A constant too long for a bound's automaton is compared by its spelling.
    refuses(JSON, format!("[1{}]", "0".repeat(MAX_SELECTOR_LEN)), "$[?@==1e30]", "too long");
}

#[test]
fn a_request_line_that_servers_read_differently_is_refused() {
    for (line, words) in [
        ("CONNECT /", "no method"),
        ("G(T /", "no method"),
        ("GET /?a=é", "percent-encoded"),
        ("GET /?a\x01=1", "malformed query"),
    ] {
        let request = format!("{line} HTTP/1.1\r\nHost: a\r\n\r\n");
        fails(Request::walk_v1(&mut Tape::open(request.as_bytes())), words);
    }
}

#[test]
fn every_framing_and_coding_keeps_to_the_limits() {
    let chunked = format!("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n", MAX_BODY + 1);
    let closed = format!("HTTP/1.1 200 OK\r\n\r\n{}", "x".repeat(MAX_BODY + 1));
    for response in [chunked, closed] {
        let walked = Response::walk(&mut Tape::open(response.as_bytes()), "GET", true);
        assert_eq!(walked.err().map(|error| error.kind), Some(Kind::TooLarge));
    }
    let deflate = |times| vec!["deflate".to_owned(); times];
    // One stored block that holds `1`.
    let stored = b"\x01\x01\x00\xfe\xff1";
    assert_eq!(inflate(stored.to_vec(), &deflate(1)).unwrap(), b"1");
    fails(inflate([&stored[..], b"00"].concat(), &deflate(1)), "followed by other bytes");
    fails(inflate(Vec::new(), &deflate(3)), "more than 2 times");
}

#[test]
fn a_header_line_has_a_name_and_a_colon() {
    for line in ["a(b: 1", "ab;c", ": 1"] {
        let request = format!("GET / HTTP/1.1\r\nHost: a\r\n{line}\r\n\r\n");
        fails(Request::walk(&mut Tape::open(request.as_bytes())), "the request has a malformed header name");
    }
}

#[test]
fn only_a_repeated_chunking_is_dropped_from_the_codings() {
    let response = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip, chunked, chunked\r\n\r\n0;ab\r\n\r\n";
    let walked = Response::walk(&mut Tape::open(response), "GET", false).unwrap();
    assert_eq!(walked.codings, ["gzip"]);
    assert_eq!(&response[walked.extensions[0].clone()], b"ab");
}

#[test]
fn a_compressed_bodys_first_bytes_choose_its_decoder() {
    for first in [0x11, 0x91] {
        fails(inflate(vec![first, 0x1e], &["br".to_owned()]), "can be read");
    }
    // A stored block without zlib's wrapper, whose first two bytes happen to be a multiple of 31.
    let bare = [&[1, 23, 0, !23, !0][..], &[b'a'; 23]].concat();
    assert_eq!(inflate(bare, &["deflate".to_owned()]).unwrap(), [b'a'; 23]);
}

#[test]
fn an_empty_element_is_no_run() {
    let kind = Page::new(HTML);
    let mut tape = Tape::open(b"<p id=a></p>");
    let mut reader = kind.reader(&mut tape, Edition::LATEST);
    let found = reader.select(&"#a".parse().unwrap(), Quantity::One).unwrap();
    fails(reader.run(&found[0]), "is empty");
}
