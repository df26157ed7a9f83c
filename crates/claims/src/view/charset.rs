//! Turning disclosed bytes into text.

use std::{borrow::Cow, panic::RefUnwindSafe};

use encoding_rs::Encoding;

/// An encoding. A shape shows only UTF-8, and this trait keeps the others' tables out of its prover.
pub(super) trait Charset: Sync + RefUnwindSafe {
    /// The text, with U+FFFD for what isn't valid.
    fn read<'a>(&'static self, bytes: &'a [u8]) -> Cow<'a, str>;

    fn is_valid(&'static self, bytes: &[u8]) -> bool;

    /// Whether it spells ASCII's characters as ASCII does.
    fn is_like_ascii(&'static self) -> bool;
}

pub(super) struct Utf8;

impl Charset for Utf8 {
    fn read<'a>(&self, bytes: &'a [u8]) -> Cow<'a, str> {
        String::from_utf8_lossy(bytes)
    }

    fn is_valid(&self, bytes: &[u8]) -> bool {
        str::from_utf8(bytes).is_ok()
    }

    fn is_like_ascii(&self) -> bool {
        true
    }
}

impl Charset for Encoding {
    fn read<'a>(&'static self, bytes: &'a [u8]) -> Cow<'a, str> {
        self.decode_without_bom_handling(bytes).0
    }

    fn is_valid(&'static self, bytes: &[u8]) -> bool {
        self.decode_without_bom_handling_and_without_replacement(bytes).is_some()
    }

    fn is_like_ascii(&'static self) -> bool {
        self.is_ascii_compatible()
    }
}

#[cfg(test)]
mod tests {
    use encoding_rs::UTF_8;

    use super::*;

    #[test]
    fn broken_utf8_reads_as_it_does_in_a_browser() {
        let edges =
            [b'a', 0x80, 0x8f, 0x90, 0x9f, 0xa0, 0xbb, 0xbf, 0xc0, 0xc2, 0xe0, 0xed, 0xef, 0xf0, 0xf4, 0xff];
        for number in 0..1 << 16 {
            let bytes = [0, 4, 8, 12].map(|shift| edges[(number >> shift) & 15]);
            assert_eq!(
                (Utf8.read(&bytes), Utf8.is_valid(&bytes)),
                (UTF_8.read(&bytes), UTF_8.is_valid(&bytes))
            );
        }
    }
}
