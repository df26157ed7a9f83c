//! The rule that keeps the history from before a restore from going on beside it. No I/O.
//!
//! A majority of the restore's own seats isn't enough. Those may be added seats or new hosts, and the earlier hosts would
//! then still be a quorum of their own.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_trust::{Certificate, Roster};

use crate::adopt::Description;

/// Keys that take no part in a restore, and are enough to sign receipts without it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the earlier history could go on beside the restored one, since a majority of the seats of {roster} have a key on a \
     host that wasn't described: {}. For {excess} more of those seats, either describe the copy on that key's host, or, \
     if the host is lost or its seat is to go, stop it for good and run `blindnotary revoke --name NAME --retired \
     --offline`",
    .names.join(", ")
)]
pub struct Leftovers {
    /// The roster in which they are a quorum.
    pub roster: Roster,
    /// Their names.
    pub names: Vec<String>,
    /// How many of their seats must still adopt the copy, or be retired.
    pub excess: usize,
}

/// Checks that the hosts which gave `copies` leave no quorum behind, in the copy's roster or in any later one.
///
/// `live` has the certificate of every replica's key that isn't revoked.
pub fn check_leftovers(copies: &[Description], live: &[Certificate]) -> Result<(), Leftovers> {
    let first_roster = copies.iter().map(|copy| copy.begun_roster).min().unwrap_or(0);
    let described = Vec::from_iter(copies.iter().flat_map(Description::keys));
    let mut rosters = BTreeMap::<Roster, Vec<&Certificate>>::new();
    for replica in live {
        if replica.roster().number >= first_roster && !described.contains(&replica.key()) {
            rosters.entry(replica.roster()).or_default().push(replica);
        }
    }
    for (roster, left) in rosters {
        let seats = BTreeSet::from_iter(left.iter().filter_map(|replica| replica.seat()));
        let quorum = left[0].cluster().quorum();
        if seats.len() >= quorum {
            let names = BTreeSet::from_iter(left.iter().map(|replica| replica.name().to_owned()));
            return Err(Leftovers { roster, names: Vec::from_iter(names), excess: seats.len() - quorum + 1 });
        }
    }
    Ok(())
}
