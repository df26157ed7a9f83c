//! The root's withdrawal of a member's authority.

use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::time::Rfc3339;
use crate::{Error, PublicKey, Root, RootKey, Scope, SessionId, Signature, canonical};

/// How far before the theft a thief's session may be dated. The log takes ids that are 15 minutes old,
/// and the rest allows for replicas whose clocks lag.
pub const BACKDATING_MS: u64 = 3_600_000;

/// The root's statement that an identity key no longer counts.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Revocation {
    /// The member's name, for people.
    pub name: String,
    /// The identity key.
    pub key: PublicKey,
    /// Which proofs are void.
    pub scope: Scope,
    /// The root's signature.
    pub signature: Signature,
}

impl Revocation {
    /// Checks that `root` signed this.
    pub fn verify(&self, root: &RootKey) -> Result<(), Error> {
        root.verify("revocation", &message(&self.name, self.key, self.scope), &self.signature)
    }

    /// Whether a log that holds this revocation refuses `member` the entry at `index`.
    pub fn bars(&self, member: PublicKey, index: u64) -> bool {
        self.key == member && !matches!(self.scope, Scope::FromIndex(first) if index < first)
    }

    /// Whether it voids `member`'s signature on `session`, logged at `index`.
    pub fn voids(&self, member: PublicKey, session: SessionId, index: u64) -> bool {
        self.key == member
            && match self.scope {
                Scope::FromIndex(first) => index >= first,
                Scope::Retired => false,
                Scope::CompromisedSince(ms) => session.time_ms() >= ms.saturating_sub(BACKDATING_MS),
            }
    }
}

impl Root {
    /// Revokes the member that has this name and key, whose certificate need not be at hand.
    pub fn sign_revocation(&self, name: &str, key: PublicKey, scope: Scope) -> Result<Revocation, Error> {
        Ok(Revocation {
            name: name.to_owned(),
            key,
            scope,
            signature: self.sign(&message(name, key, scope))?,
        })
    }
}

fn message(name: &str, key: PublicKey, scope: Scope) -> Vec<u8> {
    match scope {
        Scope::FromIndex(index) => canonical::labelled("revocation v1", &(name, key, index)),
        _ => canonical::labelled("revocation v2", &(name, key, scope)),
    }
}

/// The JSON form, which has exactly one of the three optional fields.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Text {
    name: String,
    key: PublicKey,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    from_index: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    retired: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    compromised_since: Option<Rfc3339>,
    signature: Signature,
}

/// In binary, a revocation by index starts with its name. The others start with an empty one, which
/// no member has, so logs that hold only the first kind keep their bytes and their tree.
impl Serialize for Revocation {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        let Self { ref name, key, scope, signature } = *self;
        if !output.is_human_readable() {
            return match scope {
                Scope::FromIndex(index) => (name, key, index, signature).serialize(output),
                _ => ("", (name, key, scope, signature)).serialize(output),
            };
        }
        let mut text = Text {
            name: name.clone(),
            key,
            from_index: None,
            retired: false,
            compromised_since: None,
            signature,
        };
        match scope {
            Scope::FromIndex(index) => text.from_index = Some(index),
            Scope::Retired => text.retired = true,
            Scope::CompromisedSince(ms) => text.compromised_since = Some(Rfc3339(ms)),
        }
        text.serialize(output)
    }
}

impl<'de> Deserialize<'de> for Revocation {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if !input.is_human_readable() {
            return input.deserialize_tuple(2, Binary);
        }
        let Text { name, key, from_index, retired, compromised_since, signature } = Text::deserialize(input)?;
        let scope = match (from_index, retired, compromised_since) {
            (Some(index), false, None) => Scope::FromIndex(index),
            (None, true, None) => Scope::Retired,
            (None, false, Some(Rfc3339(ms))) => Scope::CompromisedSince(ms),
            _ => return Err(de::Error::custom("expected one of from_index, retired and compromised_since")),
        };
        Ok(Self { name, key, scope, signature })
    }
}

struct Binary;

impl<'de> Visitor<'de> for Binary {
    type Value = Revocation;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a revocation")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Revocation, A::Error> {
        let short = || de::Error::custom("a revocation is cut short");
        let name: String = parts.next_element()?.ok_or_else(short)?;
        if name.is_empty() {
            let (name, key, scope, signature) = parts.next_element()?.ok_or_else(short)?;
            if matches!(scope, Scope::FromIndex(_)) {
                return Err(de::Error::custom("a revocation by index starts with its name"));
            }
            return Ok(Revocation { name, key, scope, signature });
        }
        let (key, index, signature) = parts.next_element()?.ok_or_else(short)?;
        Ok(Revocation { name, key, scope: Scope::FromIndex(index), signature })
    }
}
