//! The fields that a page offers, for a borrower to choose from.

use std::collections::HashSet;

use serde::Serialize;

use crate::{
    Edition, MAX_BODY, Reader,
    body::Page,
    error::{Kind, Result},
    selector::Selector,
    tape::Tape,
    threshold::Threshold,
};

/// The most fields that [`survey`] lists.
const MAX_FIELDS: usize = 2000;
/// An element with more text than this is a part of the layout, and no field.
const MAX_ELEMENT_TEXT: usize = 400;

/// A field that a proof could show.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Field {
    /// Its name in a disclosure.
    pub selector: Selector,
    /// What a lender would read. It is the server's text, and isn't escaped.
    pub text: String,
    /// Whether a threshold can be proved about it.
    pub number: bool,
}

/// Lists the first 2,000 fields of an uncompressed body: JSON's strings, numbers and literals, or
/// HTML's short elements that have an id. The list ends where the page stops being readable.
pub fn survey(content_type: &str, body: &[u8]) -> Result<Vec<Field>> {
    let problem = format_args!("the page is longer than the limit of {MAX_BODY} bytes");
    Kind::TooLarge.unless(body.len() <= MAX_BODY, problem)?;
    let page = Page::new(content_type);
    let mut tape = Tape::open(body);
    let mut reader = page.reader(&mut tape, Edition::LATEST);
    let mut fields = Vec::new();
    // Where a walk fails, so would that to any later field.
    let _ = if reader.json().is_ok() {
        leaves(&mut reader, &mut fields)
    } else {
        elements(&mut reader, &mut fields)
    };
    Ok(fields)
}

fn leaves(reader: &mut Reader, fields: &mut Vec<Field>) -> Result<()> {
    let mut leaves = Vec::new();
    let walked = reader.json()?.leaves("", MAX_FIELDS, &mut leaves);
    for (pointer, node) in leaves {
        let text = reader.text(&node.into());
        fields.extend(plain_selector(&pointer).zip(text.ok()).map(field));
    }
    walked
}

fn elements(reader: &mut Reader, fields: &mut Vec<Field>) -> Result<()> {
    let mut asked = 0;
    let mut seen = HashSet::new();
    while fields.len() < MAX_FIELDS {
        let (document, tape) = reader.document()?;
        let Some(id) = document.next_id(tape, &mut asked)? else { break };
        let Some(selector) = plain_selector(&format!("#{id}")).filter(|_| seen.insert(id)) else { continue };
        match reader.get(&selector) {
            Ok(value) if (1..=MAX_ELEMENT_TEXT).contains(&value.text.trim().len()) => {
                fields.push(field((selector, value.text)))
            }
            Err(error) if error.kind == Kind::TooLarge => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// `spelling` as a selector of one part.
fn plain_selector(spelling: &str) -> Option<Selector> {
    spelling.parse().ok().filter(|_| !spelling.contains(" >> "))
}

fn field((selector, text): (Selector, String)) -> Field {
    let threshold = format!("{selector}={text}").parse::<Threshold>();
    let number = threshold.is_ok_and(|threshold| threshold.selector == selector);
    Field { selector, text, number }
}
