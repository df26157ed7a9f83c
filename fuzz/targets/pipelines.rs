//! The framing of pipelined responses. Wherever the lender's reader and one built on httparse both accept a stream,
//! they find the same responses in it, and no choice of hidden bytes makes a verifier find others.
#![no_main]

#[path = "../../crates/page/tests/reading/verifier.rs"]
#[expect(dead_code, reason = "the rest is for selectors")]
mod verifier;

use std::ops::Range;

use blindnotary_error::Result;
use blindnotary_http::{Pipeline, Response, tape::Tape};
use httparse::Status::Complete;

/// Each response's status, and where its body's pieces lie.
type Layout = Vec<(u16, Vec<Range<usize>>)>;

fn ours(pipeline: &Pipeline, tape: &mut Tape) -> Result<Layout> {
    let responses = pipeline.walk(tape, true)?;
    let layout = |response: Response| (response.head.status, response.body);
    Ok(responses.pages.into_iter().chain(responses.marker).map(layout).collect())
}

/// The response that starts `at`, by RFC 9112, section 6.3. Afterwards `at` is its end.
fn reference(stream: &[u8], at: &mut usize, is_head: bool) -> Option<(u16, Vec<Range<usize>>)> {
    let mut headers = [httparse::EMPTY_HEADER; 64];
    let mut head = httparse::Response::new(&mut headers);
    let Complete(len) = head.parse(&stream[*at..]).ok()? else { return None };
    *at += len;
    let status = head.code?;
    let list = |name: &str| {
        let named = head.headers.iter().filter(|header| header.name.eq_ignore_ascii_case(name));
        let items = named.flat_map(|header| header.value.split(|&byte| byte == b','));
        Vec::from_iter(items.map(|item| String::from_utf8_lossy(item).trim().to_ascii_lowercase()))
    };
    let mut body = Vec::new();
    let mut take = |at: &mut usize, len: usize| {
        let end = at.checked_add(len).filter(|&end| end <= stream.len())?;
        body.push(std::mem::replace(at, end)..end);
        Some(())
    };
    match (&list("transfer-encoding")[..], &list("content-length")[..]) {
        _ if status < 200 => return reference(stream, at, is_head),
        _ if is_head || matches!(status, 204 | 304) => {}
        ([.., last], _) if last == "chunked" => loop {
            let Complete((line, len)) = httparse::parse_chunk_size(&stream[*at..]).ok()? else { return None };
            *at += line;
            if len == 0 {
                let mut trailers = [httparse::EMPTY_HEADER; 64];
                let Complete((len, _)) = httparse::parse_headers(&stream[*at..], &mut trailers).ok()? else {
                    return None;
                };
                *at += len;
                break;
            }
            take(at, len.try_into().ok()?)?;
            *at += stream[*at..].starts_with(b"\r\n").then_some(2)?;
        },
        ([], [len, ..]) => take(at, len.parse().ok()?)?,
        ([], []) => take(at, stream.len() - *at)?,
        // Clients differ on any other Transfer-Encoding.
        _ => return None,
    }
    Some((status, body))
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&[shape, ref lies @ ..], stream)) = input.split_first_chunk::<5>() else { return };
    let mut methods = vec!["GET".to_owned(); 1 + usize::from(shape & 3)];
    if shape & 8 != 0 {
        methods[usize::from(shape & 3)] = "HEAD".to_owned();
    }
    let pipeline = Pipeline { methods, has_marker: shape & 4 != 0 };
    let whole = ours(&pipeline, &mut Tape::open(stream)).ok();

    let mut at = 0;
    for (index, response) in whole.iter().flatten().enumerate() {
        let is_head = pipeline.methods.get(index).is_none_or(|method| method == "HEAD");
        let Some(theirs) = reference(stream, &mut at, is_head) else { break };
        assert_eq!(*response, theirs);
    }

    // Only a reader that hides nothing takes the end of a PDF for the end of a page.
    if stream.windows(5).any(|it| it == b"%%EOF") {
        return;
    }
    let mut planning = Tape::planning(stream);
    assert_eq!(ours(&pipeline, &mut planning).ok(), whole);
    let lying = lies.chunks(2).map(|lie| usize::from(lie[0])..usize::from(lie[0]) + usize::from(lie[1]));
    let lying = lying.filter(|run| run.end <= stream.len()).collect();
    for (hidden, is_honest) in [(planning.hidden(), true), (lying, false)] {
        let read = verifier::concluded(stream, &hidden, |tape| ours(&pipeline, tape));
        assert!(read == whole || read.is_none() && !is_honest, "{read:?}, and not {whole:?}");
    }
});
