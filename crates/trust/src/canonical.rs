//! One encoding for each value: postcard, with every other spelling refused.

use postcard::ser_flavors::{Flavor, Size};
use serde::{Serialize, de::DeserializeOwned};

/// The bytes are not the canonical encoding of the expected type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a canonical encoding")]
pub struct NotCanonical;

/// Encodes a value.
///
/// # Panics
/// If the type serializes a sequence of unknown length, which no derived type does.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(128)).expect("sequence lengths are known")
}

/// The length of what [`encode`] gives, found without a copy.
///
/// # Panics
/// If [`encode`] would.
pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, Size::default()).expect("sequence lengths are known")
}

/// Decodes a value, refusing trailing bytes and any input that [`encode`] would not have produced.
pub fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, NotCanonical> {
    let value = postcard::from_bytes(bytes).map_err(|_| NotCanonical)?;
    postcard::serialize_with_flavor(&value, Expected(bytes)).map_err(|_| NotCanonical)?;
    Ok(value)
}

/// The bytes that an encoder has yet to give. Comparing as it goes spares a large file a further copy.
struct Expected<'a>(&'a [u8]);

impl Flavor for Expected<'_> {
    type Output = ();

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0 = self.0.strip_prefix(bytes).ok_or(postcard::Error::DeserializeBadEncoding)?;
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        self.0.is_empty().then_some(()).ok_or(postcard::Error::DeserializeBadEncoding)
    }
}

/// What is signed or hashed for `value`: `"blindnotary " || label || 0x00 || encoding`.
///
/// A label names the purpose and its version, such as `"attestation v1"`.
pub fn labelled<T: Serialize + ?Sized>(label: &str, value: &T) -> Vec<u8> {
    [b"blindnotary ", label.as_bytes(), &[0], &encode(value)].concat()
}

/// Encodes a value after a version byte.
pub fn encode_versioned<T: Serialize>(version: u8, value: &T) -> Vec<u8> {
    encode(&(version, value))
}

/// The inverse of [`encode_versioned`].
pub fn decode_versioned<T: Serialize + DeserializeOwned>(
    what: &'static str,
    version: u8,
    bytes: &[u8],
) -> Result<T, crate::Error> {
    match bytes.split_first() {
        Some((&found, rest)) if found == version => decode(rest).map_err(|_| crate::Error::Malformed(what)),
        Some((&found, _)) => Err(crate::Error::Version { what, version: found.into() }),
        None => Err(crate::Error::Malformed(what)),
    }
}
