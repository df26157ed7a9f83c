//! A quorum's signatures on a checkpoint, with what they were made under. This is the versioned part of a receipt.

use std::{fmt, ops::Deref};

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Cosignature, Error, Origin};

/// The signatures that make a checkpoint count.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cosignatures {
    /// The tree whose checkpoint they sign.
    pub origin: Origin,
    /// The number of the roster, or set of seats, for which every signer is certified. The seats from `init` are roster 0.
    /// A certificate holds in one roster only, so the keys of two never add up to a quorum.
    pub roster: u64,
    /// Exactly a quorum of signatures, in ascending order of seat.
    pub signers: Vec<Cosignature>,
}

impl Cosignatures {
    /// Signatures by the seats from `init`.
    pub fn new(origin: Origin, signers: Vec<Cosignature>) -> Self {
        Self { origin, roster: 0, signers }
    }

    /// Checks that they name exactly a quorum of one fleet's seats, in ascending order.
    pub(crate) fn check_quorum(&self) -> Result<(), Error> {
        let cluster = self.first().ok_or(Error::Quorum)?.replica.cluster();
        let holds = self.len() == cluster.quorum()
            && self.iter().all(|c| c.replica.cluster() == cluster)
            && self.is_sorted_by(|a, b| a.replica.seat() < b.replica.seat());
        if holds { Ok(()) } else { Err(Error::Quorum) }
    }

    /// Whether version 1 can spell them. No other version may then, so each value has one encoding.
    fn fits_version_1(&self) -> bool {
        self.origin == Origin::Founded && self.roster == 0 && !self.is_empty()
    }
}

impl Deref for Cosignatures {
    type Target = [Cosignature];

    fn deref(&self) -> &[Cosignature] {
        &self.signers
    }
}

/// Version 1 is a bare list, which is never empty. Every later one is an empty list and then a variant of this.
#[derive(Serialize, Deserialize)]
enum Tagged<List> {
    V2 { origin: Origin, roster: u64, signers: List },
}

impl Serialize for Cosignatures {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        let Self { origin, roster, ref signers } = *self;
        if self.fits_version_1() {
            (signers,).serialize(output)
        } else {
            (&signers[..0], Tagged::V2 { origin, roster, signers }).serialize(output)
        }
    }
}

impl<'de> Deserialize<'de> for Cosignatures {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_tuple(2, AnyVersion)
    }
}

struct AnyVersion;

impl<'de> Visitor<'de> for AnyVersion {
    type Value = Cosignatures;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a checkpoint's signatures")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Cosignatures, A::Error> {
        let short = || de::Error::custom("a checkpoint's signatures are cut short");
        let signers: Vec<Cosignature> = parts.next_element()?.ok_or_else(short)?;
        if !signers.is_empty() {
            return Ok(Cosignatures::new(Origin::Founded, signers));
        }
        let Tagged::V2 { origin, roster, signers } = parts.next_element()?.ok_or_else(short)?;
        let cosignatures = Cosignatures { origin, roster, signers };
        if cosignatures.fits_version_1() {
            return Err(de::Error::custom("the first tree's signatures are a bare list"));
        }
        Ok(cosignatures)
    }
}
