//! How messages grow while two neighbouring releases share a log.
//!
//! A message's bytes never change. Something new is a new kind of request, which goes only to a replica that has
//! shown a *level* high enough to read it.

/// The level of release 0.2.0, the oldest that this release talks to.
pub(crate) const OLDEST: u8 = 2;
/// From this level on, replicas tell each other which process stands for each Raft id.
pub(crate) const STARTS: u8 = 4;
/// From this level on, a list of a notary's attestations skips no segment.
pub(crate) const WHOLE_LISTS: u8 = 4;
/// From this level on, a replica reads the entries that note a loss or recover what was lost.
pub(crate) const LOSSES: u8 = 5;
/// This release's level. Release 0.4.0 has level 4.
pub(crate) const CURRENT: u8 = 5;

/// A field that is always there, but that the wire spells as an `Option`.
pub(crate) mod present {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    pub fn serialize<S: Serializer, T: Serialize>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_some(value)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<T, D::Error> {
        Option::deserialize(from)?.ok_or_else(|| D::Error::custom("a field is missing"))
    }
}
