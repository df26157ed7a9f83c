//! What a lost history knew of the replicas that could sign its receipts.
//!
//! Lenders refuse a replica's receipts from after its retirement. A history that had forgotten the retirement may have used
//! that replica all the same, and a recovery must then move its date. Every other date must stay.

use std::{io, path::Path};

use blindnotary_log_client::Subject;
use blindnotary_trust::{Entry, PublicKey, Revocation, Scope};
use serde::{Deserialize, Serialize};

use super::{files, ledger::Ledger, machine::Progress};
use crate::{judge::History, raft::plan::Plan};

/// What a folder or a list shows of the replicas that may have signed its entries' receipts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signers {
    /// The number of the earliest such roster.
    pub roster: u32,
    revoked: Vec<(PublicKey, Scope)>,
}

impl Signers {
    pub fn new(roster: u32, revocations: &[Revocation]) -> Self {
        Self { roster, revoked: revocations.iter().map(|it| (it.key, it.scope)).collect() }
    }

    /// The signers of the batches that follow `progress`.
    pub fn after(progress: &Progress) -> Self {
        Self::new(Plan::of(&progress.members).seats.roster, &progress.head.revocations)
    }

    /// The signers of a history that shares the ledger's first `size` entries.
    pub(super) fn sharing(ledger: &Ledger, size: u64) -> io::Result<Self> {
        let is_shared =
            |subject| io::Result::Ok(ledger.find(subject)?.is_some_and(|(index, _)| index < size));
        let mut signers = Self::new(0, &[]);
        for roster in ledger.rosters()? {
            if is_shared(Subject::Reseat(roster))? {
                signers.roster = signers.roster.max(roster.number);
            }
        }
        for Revocation { key, scope, .. } in ledger.head().revocations.iter() {
            if is_shared(Subject::Revocation(*key, *scope))? {
                signers.revoked.push((*key, *scope));
            }
        }
        Ok(signers)
    }

    /// Adds the revocations among `entries`.
    pub fn learn(&mut self, entries: &[Entry]) {
        for entry in entries {
            if let Subject::Revocation(key, scope) = Subject::of(entry) {
                self.revoked.push((key, scope));
            }
        }
    }

    /// Whether that history held `revocation`.
    pub fn knew(&self, revocation: &Revocation) -> bool {
        self.revoked.contains(&(revocation.key, revocation.scope))
    }

    /// The replicas that may have signed for any of `all`.
    pub fn of_any(all: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        all.into_iter().flatten().reduce(|mut one, other| {
            one.revoked.retain(|it| other.revoked.contains(it));
            Self { roster: one.roster.min(other.roster), ..one }
        })
    }

    /// Reads the record that follows a list's entries. A list of an earlier release has none.
    pub(super) fn of_list(path: &Path) -> io::Result<Option<Self>> {
        let bytes = files::read(path)?;
        let start = files::records(&bytes).next().map_or(0, |(place, ())| place.end as usize);
        let signers = files::records(&bytes[start..]).next().map(|(_, signers)| signers);
        files::check_sum(path, signers.is_some() || start == bytes.len()).map(|()| signers)
    }
}
