//! The rules for entries that no source knows to be confirmed. No I/O.
//!
//! They may be a deposed leader's, to which a cheating notary sent another digest than its proof has. A session gets one
//! digest for good, so taking the wrong one would keep that proof out of the log.

use std::collections::{HashMap, HashSet};

use blindnotary_trust::{LostEntry, SessionId};

use super::tally::Outcome;

/// What all the unconfirmed entries of one run show together.
pub struct Unconfirmed {
    /// The sessions on which two of them disagree. Either may be the one with a proof.
    disputed: HashSet<SessionId>,
    /// The sessions that have an attestation among them.
    attested: HashSet<SessionId>,
    /// Whether the operator has asked for those sessions.
    are_wanted: bool,
}

impl Unconfirmed {
    pub fn of<'e>(entries: impl Iterator<Item = &'e LostEntry>, are_wanted: bool) -> Self {
        let mut all = Self { disputed: HashSet::new(), attested: HashSet::new(), are_wanted };
        let mut earlier = HashMap::<_, Vec<&LostEntry>>::new();
        for lost in entries {
            let agrees = |other: &&LostEntry| match lost.signed.is_some() == other.signed.is_some() {
                true => lost.original().agrees_with(&other.original()),
                false => lost.digest == other.digest,
            };
            let others = earlier.entry(lost.session).or_default();
            if !others.iter().all(agrees) {
                all.disputed.insert(lost.session);
            }
            if lost.signed.is_some() {
                all.attested.insert(lost.session);
            }
            others.push(lost);
        }
        all
    }

    /// Why `lost`, which is one of them, must be left out, if it must.
    pub fn objection(&self, lost: &LostEntry) -> Option<Outcome> {
        if self.disputed.contains(&lost.session) {
            Some(Outcome::Conflict)
        } else if !self.attested.contains(&lost.session) {
            Some(Outcome::Unneeded)
        } else {
            (!self.are_wanted).then_some(Outcome::Unconfirmed)
        }
    }
}
