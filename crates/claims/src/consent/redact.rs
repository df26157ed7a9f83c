//! What may be kept of a capture once its keys are gone.

use blindnotary_template::shape::Veiled;

use super::sent::search_for;
use crate::{Disclosure, Recording, Redirected, error::Result, http::Response, tape::Tape};

/// The responses of these sessions, with `*` in place of each value that they or the `earlier` requests sent, each cookie
/// that was set, and each code. A body that is no text is left out, since it may have those packed inside it.
pub fn without_secrets(recordings: &[&Recording], earlier: &[Redirected]) -> Result<Vec<u8>> {
    let own = recordings.iter().flat_map(|recording| Redirected::of_session(recording));
    let earlier = earlier.iter().cloned().chain(own).collect();
    let mut secrets = Disclosure { earlier, ..Disclosure::body() }.earlier_secrets()?;
    let mut text = Vec::new();
    for recording in recordings {
        let texts = recording.decrypt()?;
        let data = texts.data();
        // A chunk's size may stand in the midst of a secret.
        let body =
            Response::walk(&mut Tape::open(data), "GET", texts.closed).map(|it| it.body).unwrap_or_default();
        let head = memchr::memmem::find(data, b"\r\n\r\n").map_or(data.len(), |at| at + 4);
        let rest = body.last().map_or(head, |it| it.end)..data.len();
        let after_head = Vec::from_iter(body.into_iter().chain([rest]).flat_map(|it| &data[it]).copied());
        let is_binary = after_head.iter().any(|it| it.is_ascii_control() && !it.is_ascii_whitespace());
        text.extend(&data[..head]);
        if !is_binary && memchr::memmem::find(&after_head, b"%PDF").is_none() {
            text.extend(after_head);
        }
        text.push(b'\n');
    }
    secrets.add_renewals([&text, b""], "");
    for Veiled { range, .. } in search_for(&secrets.kept(&[])).locate(&text) {
        text[range].fill(b'*');
    }
    Ok(text)
}
