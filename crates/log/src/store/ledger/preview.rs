//! Judges batches that the ledger has not applied, and changes nothing.

use std::{cell::RefCell, collections::HashMap, io, slice};

use blindnotary_log_client::Subject;
use blindnotary_trust::{Entry, LostEntry, NodeId, PublicKey, Revocation};

use super::Ledger;
use crate::{
    judge::{Case, History, Verdict, bars, judge},
    store::files::damage,
};

/// The ledger as it would be after some more batches.
pub struct Preview<'a> {
    ledger: &'a Ledger,
    added: HashMap<Subject, (u64, Entry)>,
    strict: RefCell<HashMap<NodeId, Option<PublicKey>>>,
    revocations: Vec<Revocation>,
    size: u64,
    time_ms: u64,
    floor_ms: u64,
}

impl<'a> Preview<'a> {
    pub fn of(ledger: &'a Ledger) -> io::Result<Self> {
        Ok(Self {
            ledger,
            added: HashMap::new(),
            strict: RefCell::default(),
            revocations: Vec::new(),
            size: ledger.size(),
            time_ms: ledger.time_ms(),
            floor_ms: ledger.floor_ms()?,
        })
    }

    /// Takes the next batch, whose time is `clock_ms`, and gives the entries that it would add to the log.
    pub fn apply<'e>(
        &mut self,
        clock_ms: u64,
        entries: impl IntoIterator<Item: Into<Case<'e>>>,
    ) -> io::Result<Vec<Entry>> {
        self.time_ms = self.time_ms.max(clock_ms);
        let mut accepted = Vec::new();
        for case @ Case { entry, .. } in entries.into_iter().map(Into::into) {
            if judge(&self.ledger.root, self, self.time_ms, case)? == Verdict::Append {
                self.push(clock_ms, entry);
                accepted.push(entry.clone());
            }
        }
        Ok(accepted)
    }

    /// Takes an attestation whose `commitment` may be hidden by damage. That counts only if the attestation then does.
    pub fn apply_with(&mut self, commitment: &Entry, attestation: &Entry) -> io::Result<Vec<Entry>> {
        let implied = self.apply(0, slice::from_ref(commitment))?;
        let attested = self.apply(0, slice::from_ref(attestation));
        if attested.as_ref().is_ok_and(|it| !it.is_empty()) {
            return Ok([implied, attested?].concat());
        }
        for entry in &implied {
            self.added.remove(&Subject::of(entry));
            self.size -= 1;
        }
        attested
    }

    /// Log time.
    pub fn time_ms(&self) -> u64 {
        self.time_ms
    }

    /// Takes an entry that the log is known to have accepted.
    pub fn assume(&mut self, entry: &Entry) {
        if !self.added.contains_key(&Subject::of(entry)) {
            self.push(0, entry);
        }
    }

    fn push(&mut self, clock_ms: u64, entry: &Entry) {
        self.added.insert(Subject::of(entry), (self.size, entry.clone()));
        self.size += 1;
        match entry {
            Entry::KeyRegistered(key) => {
                _ = self.strict.get_mut().insert(key.node().node_id(), key.strict_identity())
            }
            Entry::Revocation(revocation) => self.revocations.push(Revocation::clone(revocation)),
            Entry::TimeReset { to_ms, .. } => {
                self.time_ms = self.time_ms.min(clock_ms.max(*to_ms));
                self.floor_ms = self.floor_ms.min(*to_ms);
            }
            Entry::Loss(loss) => self.floor_ms = loss.to_ms,
            _ => {}
        }
    }
}

impl History for Preview<'_> {
    type Error = io::Error;

    fn find(&self, subject: Subject) -> io::Result<Option<(u64, Entry)>> {
        self.added.get(&subject).map_or_else(|| self.ledger.find(subject), |found| Ok(Some(found.clone())))
    }

    /// A notary whose key is lost to damage counts as lax, so that its commitments aren't lost with that.
    fn strict_identity(&self, node: NodeId) -> io::Result<Option<PublicKey>> {
        if let Some(known) = self.strict.borrow().get(&node) {
            return Ok(*known);
        }
        let identity = match self.ledger.strict_identity(node) {
            Err(error) if damage(&error).is_some() => None,
            outcome => outcome?,
        };
        self.strict.borrow_mut().insert(node, identity);
        Ok(identity)
    }

    fn is_revoked(&self, node: PublicKey) -> bool {
        self.ledger.is_revoked(node) || bars(&self.revocations, node, self.size)
    }

    fn voids(&self, lost: &LostEntry) -> bool {
        self.ledger.voids(lost) || self.revocations.iter().any(|it| lost.is_voided_by(it))
    }

    fn floor_ms(&self) -> io::Result<u64> {
        Ok(self.floor_ms)
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::{Loss, LossCause, Scope, testing::Fleet};

    use super::*;
    use crate::store::folder;

    #[test]
    fn it_accepts_just_what_the_ledger_then_does() {
        let (fleet, dir) = (Fleet::new(), tempfile::tempdir().unwrap());
        let path = dir.path().join("entries");
        Ledger::create(&path, 4, &()).unwrap();
        let ledger =
            Ledger::open::<()>(&path, fleet.root.key(), folder::lock(dir.path()).unwrap()).unwrap().0;
        let [first, second, late] = [9000, 9000, 90_000].map(|time_ms| fleet.session(time_ms));
        let commit = |session, byte| Entry::Commitment { session, digest: [byte; 32] };
        let key = &fleet.signing_key;
        let entries = [
            commit(first, 1),
            commit(first, 2),
            commit(late, 1),
            Entry::KeyRegistered(Box::new(key.certificate().clone())),
            key.attest(first, [1; 32]),
            Entry::Loss(Loss { cause: LossCause::Restore { epoch: 1 }, from_ms: 0, to_ms: 9500 }),
            commit(second, 2),
            Entry::TimeReset { from_ms: 10_000, to_ms: 8000 },
            commit(second, 1),
            Entry::Revocation(Box::new(fleet.root.revoke(fleet.notary.certificate(), Scope::FromIndex(0)))),
            key.attest(second, [1; 32]),
        ];
        let accepted = Preview::of(&ledger).unwrap().apply(10_000, &entries).unwrap();
        assert_eq!((accepted.len(), ledger.size()), (7, 0));
        ledger.advance(10_000);
        for entry in &entries {
            ledger.apply(entry).unwrap().ok();
        }
        assert_eq!(ledger.entries(0..ledger.size()).unwrap(), accepted);
    }
}
