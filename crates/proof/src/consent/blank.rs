//! Overwriting the secrets in a page, so that nothing that is found in it depends on them.

use std::cmp::Reverse;

use memchr::memmem;
use zeroize::Zeroizing;

use super::search::Search;

/// The bytes that end a string of JSON, a text or an attribute of markup, or a line.
const ENDS: &[u8] = b"\"<>\r\n";

pub(crate) struct Blanker {
    /// Each secret, and whether it is a whole one. The longest come first.
    secrets: Vec<(Zeroizing<Vec<u8>>, bool)>,
    /// There is none for so many secrets that no proof is made.
    search: Option<Search>,
}

impl Blanker {
    pub fn new(mut secrets: Vec<(Zeroizing<Vec<u8>>, bool)>) -> Self {
        secrets.sort_by(|one, other| key(one).cmp(&key(other)));
        secrets.dedup();
        let search = Search::new(secrets.iter().map(|(secret, is_whole)| (&secret[..], *is_whole))).ok();
        Self { secrets, search }
    }

    /// Overwrites each secret that `text` has as it was sent, with ones if it is a number and else with `a`s. Where
    /// any other spelling starts isn't known, so all of the string that has one is overwritten.
    pub fn blank(&self, text: &mut [u8]) {
        let Some(search) = self.search.as_ref().filter(|search| !search.find(text).is_empty()) else {
            return self.blank_as_sent(text);
        };
        for string in text.split_mut(|byte| ENDS.contains(byte)) {
            let found = search.find(string);
            if found.is_empty() {
                continue;
            }
            let mut secrets = found.iter().map(|&index| &self.secrets[index]);
            let is_respelled = secrets.any(|(it, is_whole)| *is_whole && memmem::find(string, it).is_none());
            self.blank_as_sent(string);
            if is_respelled || !search.find(string).is_empty() {
                // Backslashes at the end escape the quote after them.
                let len = string.iter().rposition(|&byte| byte != b'\\').map_or(0, |last| last + 1);
                string[..len].fill(b'a');
            }
        }
        self.blank_as_sent(text);
    }

    fn blank_as_sent(&self, text: &mut [u8]) {
        for (secret, _) in &self.secrets {
            let filler = if secret.iter().all(u8::is_ascii_digit) { b'1' } else { b'a' };
            for start in Vec::from_iter(memmem::find_iter(text, &secret[..])) {
                text[start..start + secret.len()].fill(filler);
            }
        }
    }
}

fn key((secret, is_whole): &(Zeroizing<Vec<u8>>, bool)) -> (Reverse<usize>, &[u8], bool) {
    (Reverse(secret.len()), secret, *is_whole)
}
