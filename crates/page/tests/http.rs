//! The response reader against hyper's, and on what sloppy servers send.

use std::io::Write;

use blindnotary_http::{MAX_BODY, Response, tape::Tape};
use blindnotary_page::inflate;
use flate2::{Compression, write};
use http_body_util::{BodyExt, Empty};
use proptest::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// The status, the Content-Type and the body.
type Parsed = (u16, Option<String>, Vec<u8>);

/// What a lender reads, with as much hidden as the reader allows. Also returns what the framing discloses.
fn ours(bytes: &[u8]) -> Result<(Parsed, Vec<u8>), String> {
    let mut planning = Tape::planning(bytes);
    Response::walk(&mut planning, "GET", true).map_err(|error| error.to_string())?;
    let hidden = planning.hidden();
    let mut redacted = bytes.to_vec();
    hidden.iter().for_each(|range| redacted[range.clone()].fill(0));
    let response = Response::walk(&mut Tape::hiding(&redacted, &hidden), "GET", true).unwrap();
    let body =
        inflate(planning.gather(&response.body), &response.codings).map_err(|error| error.to_string())?;
    Ok(((response.head.status, response.content_types.last().cloned(), body), redacted))
}

/// With the options that make hyper as lenient as a browser.
fn hypers(bytes: &[u8]) -> Option<Parsed> {
    let (client, mut server) = tokio::io::duplex(1 << 20);
    let serve = async {
        server.read_u8().await.unwrap();
        server.write_all(bytes).await.unwrap();
        server.shutdown().await.unwrap();
    };
    let fetch = async {
        let mut builder = hyper::client::conn::http1::Builder::new();
        builder.allow_spaces_after_header_name_in_responses(true);
        builder.allow_obsolete_multiline_headers_in_responses(true).ignore_invalid_headers_in_responses(true);
        let (mut sender, connection) = builder.handshake(hyper_util::rt::TokioIo::new(client)).await.ok()?;
        tokio::spawn(connection);
        let (head, body) =
            sender.send_request(hyper::Request::new(Empty::<&[u8]>::new())).await.ok()?.into_parts();
        let content_type = head.headers.get_all("content-type").into_iter().next_back();
        let content_type = content_type.map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned());
        Some((head.status.as_u16(), content_type, body.collect().await.ok()?.to_bytes().to_vec()))
    };
    tokio::runtime::Builder::new_current_thread()
        .build()
        .unwrap()
        .block_on(async { tokio::join!(serve, fetch).1 })
}

prop_compose! {
    fn response()(
        interim in prop::sample::select(&["", "", "HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n"][..]),
        status in prop::sample::select(&["200 OK", "200 ", "200", "404 Not Found", "204 No Content"][..]),
        extras in prop::collection::vec(prop::sample::select(&[
            "Set-Cookie: a=1; Path=/", "X-Empty:", "X-Frame-Options : DENY", "HttpOnly;Secure", "X-Fold: a\r\n b",
            "Content-Type: text/html", "content-type:application/json", "expires=Wed, 1 Jan 10:00:00",
        ][..]), 0..5),
        line_end in prop::sample::select(&["\r\n", "\r\n", "\n"][..]),
        chunks in prop::collection::vec("[a-c0-2\r\n:]{1,20}", 0..4),
        framing in 0..4,
        trailer in prop::sample::select(&["", "Server-Timing: a\r\n"][..]),
    ) -> Vec<u8> {
        let whole = chunks.concat();
        let pieces = |extension| chunks.iter().map(|chunk| format!("{:X}{extension}\r\n{chunk}\r\n", chunk.len())).collect::<String>();
        let (header, body) = match framing {
            0 => (format!("Content-Length: {}", whole.len()), whole),
            1 => ("Transfer-Encoding: chunked".into(), format!("{}0\r\n{trailer}\r\n", pieces(""))),
            2 => ("transfer-encoding: Chunked".into(), format!("{}00\r\n{trailer}\r\n", pieces(";a=b"))),
            _ => ("Connection: close".into(), whole),
        };
        let lines: String = extras.iter().chain([&&*header, &""]).map(|line| format!("{line}{line_end}")).collect();
        format!("{interim}HTTP/1.1 {status}{line_end}{lines}{body}").into_bytes()
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_response_reads_as_in_hyper(bytes in response()) {
        prop_assert_eq!(Ok(hypers(&bytes).unwrap()), ours(&bytes).map(|(reading, _)| reading));
    }

    #[test]
    fn a_damaged_response_never_reads_otherwise_than_in_hyper(
        mut bytes in response(),
        at: prop::sample::Index,
        removed in 0..3_usize,
        inserted in "[\r\n :;0-2a\t]{0,2}",
    ) {
        let at = at.index(bytes.len());
        bytes.splice(at..bytes.len().min(at + removed), inserted.bytes());
        if let (Ok(((status, _, body), _)), Some((their_status, _, their_body))) = (ours(&bytes), hypers(&bytes)) {
            prop_assert_eq!((status, body), (their_status, their_body), "{}", bytes.escape_ascii());
        }
    }
}

const PAGE: &str = r#"{"balance":7}"#;

#[test]
fn what_curl_or_a_browser_reads_is_read_and_junk_stays_hidden() {
    for (headers, body) in [
        ("X-Frame-Options \t: DENY\r\nContent-Length: 13", PAGE.to_owned()),
        (
            "Set-Cookie: a=1\r\nsecret;Secure\r\nsecret=1; expires=10:00\r\nContent-Length: 13",
            PAGE.to_owned(),
        ),
        ("Content-Encoding: none\r\nContent-Encoding: UTF-8\r\nContent-Length: 13", PAGE.to_owned()),
        ("Content-Length: 13", format!("{PAGE}\r\n")),
        ("Content-Length: 13", format!("{PAGE}\n<!-- secret -->\0")),
        ("Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked", format!("d\r\n{PAGE}\r\n0\r\n\r\n\r\n")),
    ] {
        let ((_, _, read), shown) =
            ours(format!("HTTP/1.1 200 OK\r\n{headers}\r\n\r\n{body}").as_bytes()).unwrap();
        assert_eq!(read, PAGE.as_bytes(), "{headers}");
        assert!(!String::from_utf8_lossy(&shown).contains("secret"), "{headers}");
    }
}

#[test]
fn what_they_read_differently_is_refused() {
    for (rest, cause) in [
        ("Content-Length : 2\r\n\r\nok and more", "header name"),
        ("Transfer-Encoding\t: chunked\r\n\r\n0\r\n\r\n", "header name"),
        (" Content-Length: 2\r\n\r\nok and more", "header name"),
        ("Content-Length: 2\r\n\r\nok\r\nHTTP/1.1 200 OK\r\n\r\n", "another response"),
        ("Content-Encoding: zstd\r\n\r\nok", "only gzip"),
    ] {
        let error = ours(format!("HTTP/1.1 200 OK\r\n{rest}").as_bytes()).unwrap_err();
        assert!(error.contains(cause), "{rest}: {error}");
    }
}

#[test]
fn a_prover_cannot_pass_a_header_off_as_junk() {
    let bytes = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok and more";
    let line = 17..34;
    let mut tape = Tape::hiding(bytes, std::slice::from_ref(&line));
    Response::walk(&mut tape, "GET", true).unwrap();
    let colon = tape.rule(tape.mark(31));
    assert!(matches!(colon, blindnotary_http::tape::Rule::Without(set) if set.contains(b':')));
}

fn compressed(coding: &str, bytes: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    let mut encoder: Box<dyn Write> = match coding {
        "gzip" => Box::new(write::GzEncoder::new(&mut output, Compression::fast())),
        "deflate" => Box::new(write::ZlibEncoder::new(&mut output, Compression::fast())),
        "Deflate" => Box::new(write::DeflateEncoder::new(&mut output, Compression::fast())),
        _ => Box::new(brotli::CompressorWriter::new(&mut output, 4096, 1, 22)),
    };
    encoder.write_all(bytes).unwrap();
    drop(encoder);
    output
}

#[test]
fn a_compressed_body_is_read_whole_up_to_the_cap() {
    let read = |codings: &str, body: &[u8]| {
        let head = format!("HTTP/1.1 200 OK\r\nContent-Encoding: {codings}\r\n\r\n");
        ours(&[head.as_bytes(), body].concat()).map(|((_, _, body), _)| body)
    };
    // The capital stands for deflate without zlib's wrapper.
    for coding in ["gzip", "deflate", "Deflate", "br"] {
        let body = compressed(coding, PAGE.as_bytes());
        assert_eq!(read(coding, &body).unwrap(), PAGE.as_bytes());
        assert_eq!(read(&format!("{coding}, br"), &compressed("br", &body)).unwrap(), PAGE.as_bytes());
        assert!(read(coding, &body[..body.len() - 2]).is_err(), "{coding}");
        assert!(read(coding, &compressed(coding, &vec![b' '; MAX_BODY + 1])).unwrap_err().contains("limit"));
    }
}
