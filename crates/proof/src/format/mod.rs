//! The files: proofs and captures. The latest version of each is written, and every version is read.

pub(crate) mod bounds;
mod parts;
pub(crate) mod proof;

use blindnotary_tls::MAX_RESPONSE_WIRE;
use blindnotary_trust::canonical;
pub(crate) use parts::{few, stored_template};
pub(crate) use proof::{Parsed, Unsigned, edition_of, is_shaped};
use serde::{Serialize, de};

use crate::error::{Kind, Result};

/// The largest proof or capture: the most records, and room for all that goes with them.
pub const MAX_FILE: usize = MAX_RESPONSE_WIRE + (64 << 20);

/// A kind of file: seven letters, a version byte, and a value in its canonical encoding.
pub(crate) struct Format {
    pub name: &'static str,
    pub magic: &'static [u8; 7],
    /// The version that is written.
    pub version: u8,
}

/// A file's value, in the layout of its version.
pub(crate) enum Versioned<V1, Later> {
    V1(V1),
    /// The versions from 2 on share one layout.
    Later(u8, Later),
}

impl Format {
    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        canonical::encode(&(self.magic, self.version, value))
    }

    pub fn decode<V1, Later>(&self, bytes: &[u8]) -> Result<Versioned<V1, Later>>
    where
        V1: Serialize + de::DeserializeOwned,
        Later: Serialize + de::DeserializeOwned,
    {
        let name = self.name;
        Kind::TooLarge
            .unless(bytes.len() <= MAX_FILE, format_args!("a {name} has {MAX_FILE} bytes at most"))?;
        let Some((&version, value)) = bytes.strip_prefix(self.magic).and_then(<[u8]>::split_first) else {
            return Err(Kind::Format.error(format!("this isn't a blindnotary {name}")));
        };
        let decoded = match version {
            1 => canonical::decode(value).map(Versioned::V1),
            2.. if version <= self.version => {
                canonical::decode(value).map(|it| Versioned::Later(version, it))
            }
            _ => {
                let problem =
                    format!("this {name} has version {version}; this program reads 1 to {}", self.version);
                return Err(Kind::Format.error(problem));
            }
        };
        decoded.map_err(|_| {
            Kind::Format.error(format!("the {name} is damaged or cut short, or a part of it is too long"))
        })
    }
}
