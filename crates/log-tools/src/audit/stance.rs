//! What the replicas' answers about one tree amount to. No I/O.

use std::collections::BTreeSet;

use blindnotary_log_client::Signed;
use blindnotary_trust::{Checkpoint, Digest};

use super::findings::Kind;

/// One replica's answer.
pub(super) struct Answer {
    pub address: String,
    pub seat: Option<u8>,
    /// How many entries it had just before.
    pub size: u64,
    /// Its hash of as many entries as the tree has, unless it has fewer.
    pub root: Option<Digest>,
}

/// A replica that is silent is on no side.
pub(crate) struct Stance {
    pub(super) tree: Checkpoint,
    pub(super) answers: Vec<Answer>,
}

impl Stance {
    /// Whether the answers that `count` are from a quorum of the roster that has `signed`. Two addresses may lead to one seat.
    fn is_quorum(&self, signed: &Signed, counts: impl Fn(Option<Digest>) -> bool) -> bool {
        self.seats(counts).range(..signed.cluster().replicas).count() >= signed.cosignatures.len()
    }

    fn seats(&self, counts: impl Fn(Option<Digest>) -> bool) -> BTreeSet<u8> {
        self.answers.iter().filter(|it| counts(it.root)).filter_map(|it| it.seat).collect()
    }

    /// How many seats say that their log begins with the tree.
    pub fn holders(&self) -> usize {
        self.seats(|root| root == Some(self.tree.root)).len()
    }

    pub fn is_known(&self) -> bool {
        self.holders() > 0
    }

    /// Whether a quorum of the roster that has signed `live` says so.
    pub fn is_held(&self, live: &Signed) -> bool {
        self.is_quorum(live, |root| root == Some(self.tree.root))
    }

    /// Names every replica that says that its log begins with another tree of this size, if any does.
    pub fn contradiction(&self) -> Option<String> {
        let others = self.answers.iter().filter(|it| it.root.is_some_and(|root| root != self.tree.root));
        let mut addresses = Vec::from_iter(others.map(|it| &*it.address));
        addresses.dedup();
        let who = match addresses[..] {
            [] => return None,
            [only] => format!("{only} gives"),
            _ => format!("{} give", addresses.join(", ")),
        };
        let (size, seats) = (self.tree.size, self.holders());
        Some(format!("{who} another hash for {size} entries; seats that give the earlier one: {seats}"))
    }

    /// How the replicas depart from the tree, which is that of `signed`, if they do. Any quorum of its roster includes a
    /// seat that signed it.
    pub fn departure(&self, signed: &Signed) -> Option<(Kind, String)> {
        let departs = self.contradiction().is_some() || self.is_quorum(signed, |root| root.is_none());
        departs.then(|| self.describe())
    }

    /// How the log lacks the tree, if a quorum of the roster that has signed `live` does.
    pub fn loss(&self, live: &Signed) -> Option<(Kind, String)> {
        self.is_quorum(live, |root| root != Some(self.tree.root)).then(|| self.describe())
    }

    fn describe(&self) -> (Kind, String) {
        let size = self.tree.size;
        if let Some(how) = self.contradiction() {
            return (Kind::Fork, format!("history has changed: a quorum signed {size} entries, but {how}"));
        }
        let held = self.answers.iter().filter(|it| it.root.is_none()).map(|it| it.size).max().unwrap_or(0);
        (
            Kind::Rollback,
            format!(
                "the log has shrunk: a quorum signed {size} entries, and now a quorum holds {held} at most"
            ),
        )
    }
}
