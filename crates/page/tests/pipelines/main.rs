//! The reader of pipelined responses against hyper's, on streams that are generated, damaged, or sent by real servers.

mod servers;

use blindnotary_http::{Pipeline, tape::Tape};
use http_body_util::{BodyExt, Empty};
use proptest::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// The status and the body of each response, the marker's included.
type Parsed = Vec<(u16, Vec<u8>)>;

/// What a lender reads, with as much hidden as the reader allows.
fn ours(pipeline: &Pipeline, stream: &[u8]) -> Result<Parsed, String> {
    let mut planning = Tape::planning(stream);
    pipeline.walk(&mut planning, true).map_err(|error| error.to_string())?;
    let hidden = planning.hidden();
    let mut redacted = stream.to_vec();
    hidden.iter().for_each(|range| redacted[range.clone()].fill(0));
    let responses = pipeline.walk(&mut Tape::hiding(&redacted, &hidden), true).unwrap();
    let all = responses.pages.iter().chain(&responses.marker);
    Ok(all.map(|response| (response.head.status, planning.gather(&response.body))).collect())
}

/// The responses that hyper reads before it gives up. It takes no bytes that precede their request, so it gets one
/// at a time, and only while it waits for a response.
fn hypers(pipeline: &Pipeline, stream: &[u8]) -> Parsed {
    let (client, mut server) = tokio::io::duplex(1 << 16);
    let methods = pipeline.methods.iter().map(String::as_str).chain(pipeline.has_marker.then_some("HEAD"));
    let exchange = async {
        let mut builder = hyper::client::conn::http1::Builder::new();
        builder.allow_spaces_after_header_name_in_responses(true);
        builder.allow_obsolete_multiline_headers_in_responses(true).ignore_invalid_headers_in_responses(true);
        let (mut sender, connection) = builder.handshake(hyper_util::rt::TokioIo::new(client)).await.unwrap();
        tokio::spawn(connection);
        let mut rest = stream.iter();
        let mut reading = Vec::new();
        for method in methods {
            let fetch = async {
                sender.ready().await.ok()?;
                let request = hyper::Request::builder().method(method).body(Empty::<&[u8]>::new()).unwrap();
                let (head, body) = sender.send_request(request).await.ok()?.into_parts();
                Some((head.status.as_u16(), body.collect().await.ok()?.to_bytes().to_vec()))
            };
            let serve = async {
                let _ = server.read(&mut [0; 256]).await;
                for &byte in &mut rest {
                    let _ = server.write_u8(byte).await;
                    for _ in 0..3 {
                        tokio::task::yield_now().await;
                    }
                }
                let _ = server.shutdown().await;
                std::future::pending().await
            };
            match tokio::select! { biased; response = fetch => response, never = serve => never } {
                Some(response) => reading.push(response),
                None => break,
            }
        }
        reading
    };
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(exchange)
}

/// Pieces of a body, which a reader that searched would take for framing.
const MEMOS: [&str; 6] =
    ["a", "\r\n", "0\r\n\r\n", "HTTP/1.1 200 OK\r\n", "Content-Length: 1\r\n\r\n", "HTTP/1.1 204 No\r\n\r\n"];

prop_compose! {
    /// A response, and what it says.
    fn response(is_head: bool)(
        interim in prop::sample::select(&["", "", "HTTP/1.1 100 Continue\r\n\r\n", "HTTP/1.1 103 A\r\nContent-Length: 5\r\n\r\n"][..]),
        status in prop::sample::select(&[200, 200, 200, 404, 204, 304][..]),
        extra in prop::sample::select(&["", "Set-Cookie: a=HTTP/1.1 200 OK\r\n", "X-Fold: a\r\n b\r\n", "HttpOnly\r\n"][..]),
        memos in prop::collection::vec(prop::sample::select(&MEMOS[..]), 0..4),
        chunking in prop::option::of((prop::sample::select(&["", ";a=b"][..]), prop::sample::select(&["", "Content-Length: 7\r\n"][..]))),
    ) -> (String, (u16, Vec<u8>)) {
        let pieces = [&["{"][..], &memos].concat();
        let body = pieces.concat();
        let (header, framed) = match chunking {
            None => (format!("Content-Length: {}", body.len()), body.clone()),
            Some((extension, trailer)) => {
                let chunks = pieces.iter().map(|piece| format!("{:x}{extension}\r\n{piece}\r\n", piece.len()));
                ("Transfer-Encoding: chunked".into(), format!("{}0\r\n{trailer}\r\n", chunks.collect::<String>()))
            }
        };
        let [body, framed] = if is_head || [204, 304].contains(&status) { Default::default() } else { [body, framed] };
        (format!("{interim}HTTP/1.1 {status} A\r\n{extra}{header}\r\n\r\n{framed}"), (status, body.into_bytes()))
    }
}

prop_compose! {
    fn answered()(
        pages in prop::collection::vec(response(false), 1..4),
        marker in prop::option::of(response(true)),
    ) -> (Pipeline, Vec<u8>, Parsed) {
        let pipeline = Pipeline { methods: vec!["GET".to_owned(); pages.len()], has_marker: marker.is_some() };
        let (stream, reading): (String, _) = pages.into_iter().chain(marker).unzip();
        (pipeline, stream.into_bytes(), reading)
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn pipelined_responses_read_as_in_hyper((pipeline, stream, sent) in answered()) {
        prop_assert_eq!(&hypers(&pipeline, &stream), &sent);
        prop_assert_eq!(ours(&pipeline, &stream), Ok(sent));
    }

    #[test]
    fn a_stream_that_is_cut_anywhere_is_refused((pipeline, stream, sent) in answered(), at: prop::sample::Index) {
        // A lone page needs no answer to the marker, if it is whole.
        if let Ok(read) = ours(&pipeline, &stream[..at.index(stream.len())]) {
            prop_assert!(pipeline.has_marker && pipeline.methods.len() == 1);
            prop_assert_eq!(&read[..], &sent[..1]);
        }
    }

    #[test]
    fn damaged_responses_never_read_otherwise_than_in_hyper(
        (pipeline, mut stream, _) in answered(),
        at: prop::sample::Index,
        removed in 0..3_usize,
        inserted in "[\r\n :;0-2a\t]{0,2}",
    ) {
        let at = at.index(stream.len());
        stream.splice(at..stream.len().min(at + removed), inserted.bytes());
        if let Ok(ours) = ours(&pipeline, &stream) {
            prop_assert!(ours.starts_with(&hypers(&pipeline, &stream)), "{}", stream.escape_ascii());
        }
    }
}
