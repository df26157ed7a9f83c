//! A quorum's signatures on a checkpoint, with what they were made under. This is the versioned part of a receipt.

use std::{fmt, ops::Deref};

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Cosignature, Error, Origin, Roster};

/// The signatures that make a checkpoint count.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cosignatures {
    /// The tree whose checkpoint they sign.
    pub origin: Origin,
    /// Exactly a quorum of signatures, in ascending order of seat.
    pub signers: Vec<Cosignature>,
}

impl Cosignatures {
    /// Signatures on a checkpoint of the tree `origin`.
    pub fn new(origin: Origin, signers: Vec<Cosignature>) -> Self {
        Self { origin, signers }
    }

    /// Picks from any number of signatures the lowest quorum of seats, in the latest roster that has one.
    pub fn quorum_of(origin: Origin, mut signers: Vec<Cosignature>) -> Result<Self, Error> {
        let place = |signer: &Cosignature| (signer.replica.roster(), signer.replica.seat());
        signers.sort_by_key(place);
        signers.dedup_by_key(|signer| place(signer));
        let rosters = signers.chunk_by(|a, b| a.replica.roster() == b.replica.roster());
        let quorum = rosters.rev().find_map(|signers| signers.get(..signers[0].replica.cluster().quorum()));
        Ok(Self::new(origin, quorum.ok_or(Error::Quorum)?.to_vec()))
    }

    /// The roster that the signers are in. A checkpoint verifies only if they are all in one.
    pub fn roster(&self) -> Roster {
        self.first().map_or(Roster::FOUNDING, |signer| signer.replica.roster())
    }

    /// Checks that they name exactly a quorum of one roster's seats, in ascending order.
    pub(crate) fn check_quorum(&self) -> Result<(), Error> {
        let cluster = self.first().ok_or(Error::Quorum)?.replica.cluster();
        let holds = self.len() == cluster.quorum()
            && self.iter().all(|c| c.replica.cluster() == cluster && c.replica.roster() == self.roster())
            && self.is_sorted_by(|a, b| a.replica.seat() < b.replica.seat());
        if holds { Ok(()) } else { Err(Error::Quorum) }
    }

    /// Whether version 1 can spell them. No other version may then, so each value has one encoding.
    fn fits_version_1(&self) -> bool {
        self.origin == Origin::Founded && !self.is_empty()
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
    V2 { origin: Origin, signers: List },
}

impl Serialize for Cosignatures {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        let Self { origin, ref signers } = *self;
        if self.fits_version_1() {
            (signers,).serialize(output)
        } else {
            (&signers[..0], Tagged::V2 { origin, signers }).serialize(output)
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
        let Tagged::V2 { origin, signers } = parts.next_element()?.ok_or_else(short)?;
        let cosignatures = Cosignatures { origin, signers };
        if cosignatures.fits_version_1() {
            return Err(de::Error::custom("the first tree's signatures are a bare list"));
        }
        Ok(cosignatures)
    }
}
