//! The limits on a file's lists and texts, which hold while it is decoded.
//!
//! A list's item can take more room than its bytes, and a text may be split or copied many times. Only byte strings,
//! such as records, may fill a file. Every limit is above what any release could write.

use std::fmt;

use blindnotary_tls::MAX_RESPONSE_PLAINTEXT;
use blindnotary_trust::{Attestation, canonical};
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::{Decryption, Ending, Evidence, Excerpt, MOST_BLOCKS};

/// The most items of most lists: selectors, thresholds, sessions or headers.
pub const MAX_FEW: usize = 64;
/// The most bytes of an attestation.
pub const MAX_ATTESTATION: usize = 64 << 10;
/// The most bytes of a text in a list: a stated header, a shown value, a name or a bound.
const MAX_TEXT: usize = 4 << 10;
/// The most hidden runs of a text. A disclosed byte stands between any two.
const MAX_RUNS: usize = MAX_RESPONSE_PLAINTEXT / 2 + 1;
/// The most redirects in a capture, and the most cookies that each sets.
pub const MAX_SEVERAL: usize = 2048;

/// An item of a list in a file.
pub trait Item {
    /// Whether it is within its own limits. The next item is read only if it is.
    fn is_bounded(&self) -> bool {
        true
    }
}

// These have a fixed size, or their own decoders limit them.
impl Item for u32 {}
impl Item for usize {}
impl Item for (u32, u32) {}
impl Item for Vec<u8> {}
impl Item for Ending {}
impl<T> Item for Few<T> {}

impl Item for String {
    fn is_bounded(&self) -> bool {
        self.len() <= MAX_TEXT
    }
}

impl Item for Attestation {
    fn is_bounded(&self) -> bool {
        canonical::encoded_len(self) <= MAX_ATTESTATION
    }
}

/// Each run and each ending needs two bytes of ciphertext, so many sessions can't each have the most.
impl Item for Evidence {
    fn is_bounded(&self) -> bool {
        let fits = |items: usize, ciphertext: &[u8]| items <= ciphertext.len().div_ceil(2);
        let in_response = match &self.response {
            Decryption::Key(_) => 0,
            Decryption::Part { endings, text: Excerpt { runs, .. }, .. } => endings.len() + runs.len(),
        };
        fits(self.request.runs.len(), &self.transcript.request) && fits(in_response, &self.transcript.records)
    }
}

/// A list that is read by [`few`].
#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "T: Deserialize<'de> + Item"))]
pub struct Few<T>(#[serde(deserialize_with = "few")] pub Vec<T>);

/// Reads a list of at most [`MAX_FEW`] items.
pub fn few<'de, D: Deserializer<'de>, T: Deserialize<'de> + Item>(input: D) -> Result<Vec<T>, D::Error> {
    few_that(input, Item::is_bounded)
}

/// Reads a list of at most [`MAX_FEW`] items, each of which `is_bounded`.
pub fn few_that<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
    is_bounded: fn(&T) -> bool,
) -> Result<Vec<T>, D::Error> {
    input.deserialize_seq(AtMost(MAX_FEW, is_bounded))
}

/// Reads a list of lists, with the limit of [`few`] on each.
pub fn few_of_few<'de, D: Deserializer<'de>, T: Deserialize<'de> + Item>(
    input: D,
) -> Result<Vec<Vec<T>>, D::Error> {
    Ok(few(input)?.into_iter().map(|Few(items)| items).collect())
}

/// Reads a capture's redirects, or the cookies of one.
pub fn several<'de, D: Deserializer<'de>, T: Deserialize<'de> + Item>(input: D) -> Result<Vec<T>, D::Error> {
    input.deserialize_seq(AtMost(MAX_SEVERAL, Item::is_bounded))
}

/// Reads the runs of an [`Excerpt`].
pub(crate) fn runs<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<(u32, u32)>, D::Error> {
    input.deserialize_seq(AtMost(MAX_RUNS, Item::is_bounded))
}

/// Reads the endings of records, each of which costs a block of the proof.
pub(crate) fn endings<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Ending>, D::Error> {
    input.deserialize_seq(AtMost(MOST_BLOCKS, Item::is_bounded))
}

struct AtMost<T>(usize, fn(&T) -> bool);

impl<'de, T: Deserialize<'de>> de::Visitor<'de> for AtMost<T> {
    type Value = Vec<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "at most {} items, each within its limits", self.0)
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
        // The hint is the list's stated length. There is none if the rest of the file is too short for that.
        let len = items.size_hint().unwrap_or(0);
        if len > self.0 {
            return Err(de::Error::invalid_length(len, &self));
        }
        let mut list = Vec::with_capacity(len);
        while let Some(item) = items.next_element::<T>()? {
            if list.len() == self.0 || !self.1(&item) {
                return Err(de::Error::invalid_value(de::Unexpected::Seq, &self));
            }
            list.push(item);
        }
        Ok(list)
    }
}
