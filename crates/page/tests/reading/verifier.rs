//! A verifier whose shapes are checked in the clear. A fuzz target uses it too.

use std::ops::Range;

use blindnotary_error::Result;
use blindnotary_http::tape::{FREE, Rule, SHOWN, Tape};
use blindnotary_page::{Edition, Quantity, body::Page};
use blindnotary_zk::relation::Shape;

/// Shows what each of `selectors` matches.
pub fn reading<'s>(
    content_type: &str,
    selectors: &'s [&'s str],
    quantity: Quantity,
) -> impl Fn(&mut Tape) -> Result<Vec<String>> + use<'s> {
    reading_as(Edition::LATEST, false, content_type, selectors, quantity)
}

/// Like [`reading`], in any edition. If it `is_lenient`, it also gives answers that may mislead.
pub fn reading_as<'s>(
    edition: Edition,
    is_lenient: bool,
    content_type: &str,
    selectors: &'s [&'s str],
    quantity: Quantity,
) -> impl Fn(&mut Tape) -> Result<Vec<String>> + use<'s> {
    let page = Page::new(content_type);
    move |tape| {
        let mut reader = page.reader(tape, edition);
        if is_lenient {
            reader = reader.noting_objections();
        }
        let mut texts = Vec::new();
        for selector in selectors {
            for found in reader.select(&selector.parse()?, quantity)? {
                texts.push(reader.text(&found)?);
            }
        }
        reader.finish().map(|()| texts)
    }
}

/// What a verifier concludes when `hidden` is hidden. `None` if it refuses, or if a shape that it
/// asks for is false, so that there can be no zero-knowledge proof.
pub fn concluded<T>(
    text: &[u8],
    hidden: &[Range<usize>],
    read: impl Fn(&mut Tape) -> Result<T>,
) -> Option<T> {
    let mut redacted = text.to_vec();
    hidden.iter().for_each(|run| redacted[run.clone()].fill(0));
    let mut tape = Tape::hiding(&redacted, hidden);
    let value = read(&mut tape).ok()?;
    let mut strings: Vec<Vec<u8>> = Vec::new();
    for (at, &byte) in text.iter().enumerate().filter(|&(at, _)| ![SHOWN, FREE].contains(&tape.mark(at))) {
        match tape.rule(tape.mark(at)) {
            Rule::Without(set) if set.contains(byte) => return None,
            Rule::JsonString { first: true } => strings.push(vec![byte]),
            Rule::JsonString { first: false } => strings.last_mut().unwrap().push(byte),
            Rule::Without(_) | Rule::Threshold(_) => {}
        }
    }
    let holds = |(ranges, shape): &(Vec<Range<usize>>, Shape)| shape.admits(&Tape::open(text).gather(ranges));
    (strings.iter().all(|string| Shape::JsonString.admits(string)) && tape.required().iter().all(holds))
        .then_some(value)
}
