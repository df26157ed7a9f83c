//! Whether a bank counts bytes for its Content-Length. If it counts characters, accents push a page's end out of a proof.

use blindnotary_shape::{Cut, Page};

use crate::{Error, Result, interview::Interview};

/// The request's key that says so.
pub const KEY: &str = "length_counts_bytes";

/// Whether a request to which a `cut` would do this is to get the [`KEY`].
pub fn counts_bytes(interview: &mut Interview, cut: Cut, pages: &[Page<&[u8]>]) -> Result<bool> {
    let bodies = Vec::from_iter(pages.iter().map(|page| page.body));
    let boundary = match cut {
        Cut::Shows => return Ok(false),
        Cut::IsHarmlessAfter(boundary) => Some(boundary),
        Cut::Misleads => None,
    };
    let is_harmless = |body: &[u8]| boundary.is_some_and(|byte| ending(body).contains(&byte));
    let answer = match interview.setting(KEY) {
        Some(answer) => Some(answer),
        None if bodies.iter().all(|body| is_harmless(body)) => None,
        None if bodies.iter().any(|body| uncounted(body) > 0) => ask(interview),
        None => {
            interview.notes.push(format!(
                "No sample shows whether this bank's Content-Length counts bytes, so a customer whose page has an accent \
                 gets no proof. Draft from such a customer too, or see that their page arrives whole and add --set \
                 {KEY}=true"
            ));
            None
        }
    };
    answer.map_or(Ok(false), str::parse).map_err(|_| Error(format!("{KEY} must be true or false")))
}

fn ask<'a>(interview: &mut Interview<'a>) -> Option<&'a str> {
    let question = "A sample has accents. If the bank counts characters for its Content-Length, that page has lost its \
                    end, and a borrower could hide rows so. Is every sample whole, down to its last character?";
    let choices = [("true", "each is whole"), ("false", "refuse every page with an accent")];
    let choices = choices.map(|(answer, meaning)| (answer.to_owned(), meaning.to_owned()));
    interview.answer(KEY.to_owned(), question.to_owned(), choices.into())
}

/// The white space at the end of `body`, with any `>` before it.
fn ending(body: &[u8]) -> &[u8] {
    let text = body.trim_ascii_end();
    &body[text.len() - usize::from(text.ends_with(b">"))..]
}

/// How many more bytes than characters `body` has in UTF-8.
fn uncounted(body: &[u8]) -> usize {
    body.utf8_chunks().map(|chunk| chunk.valid().len() - chunk.valid().chars().count()).sum()
}
