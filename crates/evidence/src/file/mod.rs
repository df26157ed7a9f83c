//! The files: proofs and captures. The latest version of each is written, and every version is read.

pub mod bounds;
mod proof;

use blindnotary_tls::MAX_RESPONSE_WIRE;
use blindnotary_trust::canonical;
pub use proof::{Later, PROOF, Parsed, SEALED, Seal, Unsigned, before, context, split_seal, version_of};
use serde::{Serialize, de};

use crate::error::{Kind, Result};

/// The largest proof or capture: the most records, and room for all that goes with them.
pub const MAX_FILE: usize = MAX_RESPONSE_WIRE + (64 << 20);

/// A kind of file: seven letters, a version byte, and a value in its canonical encoding.
pub struct Format {
    /// What messages call it.
    pub name: &'static str,
    /// Its first bytes.
    pub magic: &'static [u8; 7],
    /// The version that is written.
    pub version: u8,
}

/// A file's value, in the layout of its version.
pub enum Versioned<V1, Later> {
    /// Version 1 has a layout of its own.
    V1(V1),
    /// The versions from 2 on share one layout.
    Later(u8, Later),
}

impl Format {
    /// The file that holds `value`.
    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        canonical::encode(&(self.magic, self.version, value))
    }

    /// Reads a file of this version or an earlier one.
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
