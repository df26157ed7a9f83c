//! How a borrower's failure is found in the nodes' log lines, with nothing in those that links two connections.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// A random name for one try at a proof. No node is told it. Whoever the borrower gives it to can tell that try's
/// [`Tag`]s from all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttemptId(pub [u8; 16]);

/// What one connection of an attempt gives a node to log: 8 random bytes, and 8 of their hash under the attempt's id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag(pub [u8; 16]);

/// Why a text is no [`AttemptId`] or [`Tag`].
#[derive(Debug, thiserror::Error)]
#[error("expected 32 hexadecimal digits")]
pub struct NotAnId;

impl AttemptId {
    /// A new id.
    pub fn random() -> Self {
        Self(random())
    }

    /// A new tag, for one connection.
    pub fn tag(&self) -> Tag {
        self.tag_from(&random::<8>())
    }

    /// Whether `tag` is one of this attempt's.
    pub fn has(&self, tag: Tag) -> bool {
        self.tag_from(&tag.0[..8]) == tag
    }

    fn tag_from(&self, nonce: &[u8]) -> Tag {
        let hash = blake3::derive_key("blindnotary 1 tag", &[&self.0, nonce].concat());
        Tag([nonce, &hash[..8]].concat().try_into().expect("two halves"))
    }
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system's random generator works");
    bytes
}

macro_rules! in_hexadecimal {
    ($($name:ident),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl FromStr for $name {
            type Err = NotAnId;

            fn from_str(text: &str) -> Result<Self, NotAnId> {
                hex::FromHex::from_hex(text).map(Self).or(Err(NotAnId))
            }
        }
    )*};
}

in_hexadecimal!(AttemptId, Tag);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_knows_its_own_tags_which_share_neither_half() {
        let (id, other) = (AttemptId::random(), AttemptId::random());
        let (first, second) = (id.tag(), id.tag());
        assert!(id.has(first) && id.has(second) && !other.has(first) && !id.has(Tag::default()));
        assert!(first.0[..8] != second.0[..8] && first.0[8..] != second.0[8..]);
        assert_eq!(first.to_string().parse::<Tag>().unwrap(), first);
        for text in ["", "harbor.test", &"g".repeat(32), &"0".repeat(34)] {
            assert!(text.parse::<Tag>().is_err(), "{text}");
        }
    }
}
