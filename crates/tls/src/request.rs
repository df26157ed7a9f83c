//! A request in one record or two. docs/spec/tls.md has the rule.
//!
//! The borrower delivers the records, and so can withhold the second. The first alone must therefore ask for nothing
//! else than both do.

use crate::record::{Cipher, ContentType, MAX_PLAINTEXT};

/// The longest request, in bytes.
pub const MAX_REQUEST: usize = 2 * MAX_PLAINTEXT;
/// The bytes of the blank line that ends a head. A borrower may hold the last one back in a record of its own.
pub const BLANK_LINE: usize = 2;

/// Whether the first record may end after `cut` bytes. It must stop inside the first head, or just short of the last
/// head's blank line. Hidden bytes may stand as zeros, since none in a head is a line break.
pub fn may_cut(request: &[u8], cut: usize) -> bool {
    let Some((first, second)) = request.split_at_checked(cut) else { return false };
    let is_in_first_head = !first.windows(4).any(|window| window == b"\r\n\r\n");
    let holds_back = first.ends_with(b"\r\nConnection: close\r\n") && second == b"\r\n";
    [first, second].iter().all(|part| (1..=MAX_PLAINTEXT).contains(&part.len()))
        && (is_in_first_head || holds_back)
}

/// The earliest cut of a request that is too long for one record.
pub fn needed_cut(request_len: usize) -> Option<usize> {
    request_len.checked_sub(MAX_PLAINTEXT).filter(|&cut| cut > 0)
}

/// Whether a session can send this request. Of a long one, only the first head may be outside the last record.
pub fn fits(request: &[u8]) -> bool {
    needed_cut(request.len()).is_none_or(|cut| may_cut(request, cut))
}

impl Cipher {
    /// The client's records of a request, which has a second from `cut` on.
    pub fn seal_request(&self, request: &[u8], cut: Option<usize>) -> Vec<u8> {
        let parts = [Some(&request[..cut.unwrap_or(request.len())]), cut.map(|cut| &request[cut..])];
        let numbered = parts.into_iter().flatten().zip(self.iv.version().first_data_seq()..);
        numbered.flat_map(|(part, seq)| self.seal(ContentType::ApplicationData, seq, part)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_lies_in_the_first_head_or_before_the_last_blank_line() {
        let head = "POST / HTTP/1.1\r\nContent-Length: 3\r\n\r\n";
        let request = format!("{head}a=1HEAD / HTTP/1.1\r\nConnection: close\r\n\r\n");
        let cuts = Vec::from_iter((0..request.len() + 2).filter(|&cut| may_cut(request.as_bytes(), cut)));
        assert_eq!(cuts, Vec::from_iter((1..head.len()).chain([request.len() - BLANK_LINE])));
    }

    #[test]
    fn only_a_head_makes_a_request_longer_than_a_record() {
        let fits = |head: usize, body| {
            fits(format!("{}\r\n\r\n{}", "h".repeat(head - 4), "b".repeat(body)).as_bytes())
        };
        assert!(fits(MAX_REQUEST, 0) && !fits(MAX_REQUEST + 1, 0));
        assert!(fits(100, MAX_PLAINTEXT - 1) && !fits(100, MAX_PLAINTEXT));
    }
}
