//! The sets of seats that a log has over its life.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::fixed::fixed_bytes;
use crate::key::fill_random;
use crate::{EpochId, Error, Root, RootKey, Signature, canonical};

fixed_bytes!(
    /// A random number that tells two rosters with one number apart.
    RosterNonce, 8, "roster nonce"
);

/// Names one set of the log's seats. A replica is certified for one roster, and a quorum is of one roster, so the keys
/// of two never add up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// Higher than that of every earlier roster.
    pub number: u32,
    /// Tells it from a roster that was signed under the same number, and then dropped.
    pub nonce: RosterNonce,
}

impl Roster {
    /// The seats with which a log is founded.
    pub const FOUNDING: Self = Self { number: 0, nonce: RosterNonce([0; 8]) };

    /// A new roster of this number.
    pub fn draw(number: u32) -> Self {
        let mut nonce = [0; 8];
        fill_random(&mut nonce);
        Self { number, nonce: RosterNonce(nonce) }
    }

    /// Whether a log that has taken this roster can no longer be under `other`.
    pub fn supersedes(self, other: Self) -> bool {
        self != other && self.number >= other.number
    }
}

impl Default for Roster {
    fn default() -> Self {
        Self::FOUNDING
    }
}

impl fmt::Display for Roster {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "roster {}", self.number)
    }
}

/// The root's statement that the log passes to a new roster, on the same tree. It names no checkpoint, since the log
/// keeps growing while the root signs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reseat {
    /// The new seats.
    pub roster: Roster,
    /// How many they are.
    pub seats: u8,
    /// The epoch whose log they take over. Epoch 0 has no record, and so no id.
    pub parent: Option<EpochId>,
    /// The root's signature.
    pub signature: Signature,
}

impl Reseat {
    /// Checks that `root` signed this.
    pub fn verify(&self, root: &RootKey) -> Result<(), Error> {
        root.verify("change of seats", &message(self.roster, self.seats, self.parent), &self.signature)
    }
}

impl Root {
    /// Signs that the log of the epoch `parent` passes to this root's [roster](Self::for_roster).
    pub fn sign_reseat(&self, parent: Option<EpochId>) -> Result<Reseat, Error> {
        let (roster, seats) = (self.roster(), self.seats());
        if roster == Roster::FOUNDING {
            return Err(Error::Invalid("later rosters are numbered from 1"));
        }
        Ok(Reseat { roster, seats, parent, signature: self.sign(&message(roster, seats, parent))? })
    }
}

fn message(roster: Roster, seats: u8, parent: Option<EpochId>) -> Vec<u8> {
    canonical::labelled("change of seats v1", &(roster, seats, parent))
}
