//! A notary's signature on a session, and what it covers beyond the logged commitment.

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Digest, Signature};

/// Set in the last byte of an encoded signature if a key digest follows. An Ed25519 signature ends with a number
/// below 2²⁵³, so no valid one has this bit, and stored proofs read as they always did. An [`Entry`](crate::Entry) may
/// hold an invalid one, and so has another encoding.
const DIGEST_FOLLOWS: u8 = 0x80;

/// A notary's signature on a session's digests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Endorsement {
    /// Over the session, the digest of its commitment, and `key_digest`.
    pub signature: Signature,
    /// The salted digest of what pins the server's key, if the notary learned that only after the commitment.
    pub key_digest: Option<Digest>,
}

fn toggled(signature: Signature) -> Signature {
    let mut bytes = signature.to_bytes();
    bytes[63] ^= DIGEST_FOLLOWS;
    Signature::from_bytes(bytes)
}

impl Serialize for Endorsement {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        match self.key_digest {
            None => (self.signature,).serialize(output),
            Some(key_digest) => (toggled(self.signature), key_digest).serialize(output),
        }
    }
}

impl<'de> Deserialize<'de> for Endorsement {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_tuple(2, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Endorsement;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a signature, and the key digest that it announces")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Endorsement, A::Error> {
        let signature: Signature =
            fields.next_element()?.ok_or_else(|| A::Error::invalid_length(0, &self))?;
        if signature.to_bytes()[63] & DIGEST_FOLLOWS == 0 {
            return Ok(Endorsement { signature, key_digest: None });
        }
        let key_digest = fields.next_element()?.ok_or_else(|| A::Error::invalid_length(1, &self))?;
        Ok(Endorsement { signature: toggled(signature), key_digest: Some(key_digest) })
    }
}
