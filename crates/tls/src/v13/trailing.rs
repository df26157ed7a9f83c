//! Whether the server's last record is close_notify, as far as lengths can tell. It looks like two bytes of data.

use crate::record::ALERT_LEN;

/// The longest line that gives the size of a chunk of HTTP.
const SIZE_LINE: usize = 10;
/// The chunk that ends a body.
const LAST_CHUNK: usize = b"0\r\n\r\n".len();

/// The lengths of the server's last records.
#[derive(Default)]
pub(crate) struct Trailing {
    last: Option<usize>,
    before_last: Option<usize>,
    /// Whether a record before the last was so short that the server may write chunks' framing by itself.
    has_scraps: bool,
}

impl Trailing {
    pub fn push(&mut self, len: usize) {
        self.before_last = self.last.replace(len);
        self.has_scraps |= self.before_last.is_some_and(|len| len <= SIZE_LINE);
    }

    pub fn ends_like_alert(&self) -> bool {
        self.last == Some(ALERT_LEN)
    }

    pub fn seems_closed(&self) -> bool {
        self.ends_like_alert() && (!self.has_scraps || self.before_last == Some(LAST_CHUNK))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_line_break_that_ends_a_chunk_is_not_taken_for_close_notify() {
        let seems_closed = |lengths: &[usize]| {
            let mut trailing = Trailing::default();
            lengths.iter().for_each(|&len| trailing.push(len));
            trailing.seems_closed()
        };
        for closed in [&[900, 2][..], &[200, 900, 5, 2], &[200, 5, 900, 2, 5, 2]] {
            assert!(seems_closed(closed), "{closed:?}");
        }
        for open in [&[900][..], &[200, 5, 900, 2], &[200, 905, 2, 905, 2], &[2, 2]] {
            assert!(!seems_closed(open), "{open:?}");
        }
    }
}
