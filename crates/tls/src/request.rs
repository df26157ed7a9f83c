//! A request in one record or two. docs/spec/tls.md has the rule.

use crate::record::{Cipher, ContentType, MAX_PLAINTEXT};

/// The longest request, in bytes.
pub const MAX_REQUEST: usize = 2 * MAX_PLAINTEXT;
/// The bytes of the blank line that ends a head. A borrower may hold the last one back in a record of its own.
pub const BLANK_LINE: usize = 2;

/// The latest cut of a request that is too long for one record.
pub fn needed_cut(request_len: usize) -> Option<usize> {
    (request_len > MAX_PLAINTEXT).then_some(MAX_PLAINTEXT)
}

/// The last place inside the first head. Hidden bytes may stand as zeros, since none in a head is a line break.
pub fn last_in_head(request: &[u8]) -> usize {
    request.windows(4).position(|window| window == b"\r\n\r\n").map_or(0, |start| start + 3)
}

/// Where a request that is too long for one record is cut, so that its body arrives whole with the head's end.
pub fn cut_in_head(request: &[u8]) -> Option<usize> {
    needed_cut(request.len()).map(|latest| latest.min(last_in_head(request)))
}

/// The capacity that a session needs for a request. With two records, the first counts as full.
pub fn room_for(request: &[u8]) -> usize {
    cut_in_head(request).map_or(request.len(), |cut| MAX_PLAINTEXT + request.len() - cut)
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
    fn a_long_request_is_cut_inside_its_head_and_its_body_must_fit_the_second_record() {
        let request = |head: usize, body| format!("{}\r\n\r\n{}", "h".repeat(head - 4), "b".repeat(body));
        for (head, body, cut, room) in [
            (100, MAX_PLAINTEXT - 100, None, MAX_PLAINTEXT),
            (100, MAX_PLAINTEXT - 1, Some(99), MAX_REQUEST),
            (100, MAX_PLAINTEXT, Some(99), MAX_REQUEST + 1),
            (20_000, 5, Some(MAX_PLAINTEXT), 20_005),
        ] {
            let request = request(head, body).into_bytes();
            assert_eq!((cut_in_head(&request), room_for(&request)), (cut, room));
        }
    }
}
