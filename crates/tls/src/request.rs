//! A request in one record or two. docs/spec/tls.md has the rule.

use crate::record::{Cipher, ContentType, MAX_PLAINTEXT};

/// The longest request, in bytes.
pub const MAX_REQUEST: usize = 2 * MAX_PLAINTEXT;
/// The bytes of the blank line that ends a head. A borrower may hold the last one back in a record of its own.
pub const BLANK_LINE: usize = 2;

/// Where a request is cut that is too long for one record.
pub fn needed_cut(request_len: usize) -> Option<usize> {
    (request_len > MAX_PLAINTEXT).then_some(MAX_PLAINTEXT)
}

impl Cipher {
    /// The client's records of a request, which has a second from `cut` on.
    pub fn seal_request(&self, request: &[u8], cut: Option<usize>) -> Vec<u8> {
        let parts = [Some(&request[..cut.unwrap_or(request.len())]), cut.map(|cut| &request[cut..])];
        let numbered = parts.into_iter().flatten().zip(self.iv.version().first_data_seq()..);
        numbered.flat_map(|(part, seq)| self.seal(ContentType::ApplicationData, seq, part)).collect()
    }
}
