//! The fields of a request's body in `multipart/form-data` (RFC 7578).

use memchr::memmem;

/// Each field's name and value. A body that doesn't begin with a boundary has none.
pub(super) fn fields(body: &[u8]) -> Vec<(String, &[u8])> {
    let first_line = body.trim_ascii_start().split(|&byte| byte == b'\n').next().unwrap_or_default();
    let boundary = first_line.trim_ascii_end();
    if !boundary.starts_with(b"--") {
        return Vec::new();
    }
    let starts = Vec::from_iter(memmem::find_iter(body, boundary).chain([body.len()]));
    starts.windows(2).filter_map(|ends| field(&body[ends[0] + boundary.len()..ends[1]])).collect()
}

fn field(part: &[u8]) -> Option<(String, &[u8])> {
    let blank_lines = [&b"\n\r\n"[..], b"\n\n"].map(|blank| memmem::find(part, blank));
    let (head, value) = part.split_at(blank_lines.into_iter().flatten().min()?);
    let head = String::from_utf8_lossy(head);
    let mut parameters = head.split([';', '\n']).filter_map(|parameter| parameter.split_once('='));
    let (_, name) = parameters.find(|(key, _)| key.trim().eq_ignore_ascii_case("name"))?;
    Some((name.trim().trim_matches('"').to_owned(), value.trim_ascii()))
}
