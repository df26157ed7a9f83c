//! What became of the lost entries, and how that is reported.

use std::collections::BTreeSet;

use blindnotary_log_client::LostInterval;
use blindnotary_trust::{LostEntry, SessionId};
use serde::Serialize;
use serde_json::json;

use crate::{
    deploy::authority::TRUST_FILE,
    failure::{Failure, Party},
    output::Output,
    utc,
};

/// What became of one entry.
#[derive(Clone, Copy)]
pub enum Outcome {
    /// This run has logged it, at this index.
    Recovered(u64),
    /// An earlier run recovered it.
    RecoveredBefore,
    /// The log has it.
    Held,
    /// The log or another source has another entry for its session.
    Conflict,
    /// Its session is from no time in which the log lost entries.
    Outside,
    Revoked,
    /// The lost history would have refused it too.
    Invalid,
    /// No source knows that its session's attestation was confirmed, and the operator hasn't asked for those.
    Unconfirmed,
    /// A commitment that no source knows to be confirmed, and that no attestation follows.
    Unneeded,
}

/// How many sessions a message names.
const NAMED: usize = 20;

/// Every count is of entries, of which a proof's session has two.
#[derive(Default, Serialize)]
pub struct Tally {
    recovered_commitments: u64,
    recovered_attestations: u64,
    already_logged: u64,
    outside: u64,
    revoked: u64,
    pub invalid: u64,
    /// Unconfirmed commitments that no attestation follows, which no proof needs.
    unneeded: u64,
    conflicts: BTreeSet<SessionId>,
    /// The sessions whose attestations were left out, because they may never have been confirmed.
    unconfirmed: BTreeSet<SessionId>,
    /// The recovered sessions whose proofs a date in `trust.json` may still refuse.
    pub undated: BTreeSet<SessionId>,
    /// The sessions in proofs that are other fleets'.
    pub unchecked: BTreeSet<SessionId>,
    #[serde(rename = "dates_moved")]
    pub has_moved_dates: bool,
    /// Where this run has logged entries. Several sources may hold one.
    #[serde(skip)]
    indexes: BTreeSet<u64>,
    /// The dates of the first and the last session that was outside.
    #[serde(skip)]
    outside_ms: Option<(u64, u64)>,
    /// The times that are taken, for people.
    #[serde(skip)]
    intervals: Vec<String>,
}

impl Tally {
    pub fn new(intervals: &[LostInterval]) -> Self {
        let spell = |it: &LostInterval| format!("{} to {}", utc::spell(it.since_ms), utc::spell(it.until_ms));
        Self { intervals: intervals.iter().map(spell).collect(), ..Self::default() }
    }

    pub fn count(&mut self, lost: &LostEntry, outcome: Outcome) {
        match outcome {
            Outcome::Recovered(index) if !self.indexes.insert(index) => self.already_logged += 1,
            Outcome::Recovered(_) if lost.signed.is_some() => self.recovered_attestations += 1,
            Outcome::Recovered(_) => self.recovered_commitments += 1,
            Outcome::RecoveredBefore | Outcome::Held => self.already_logged += 1,
            Outcome::Conflict => _ = self.conflicts.insert(lost.session),
            Outcome::Outside => {
                let time_ms = lost.session.time_ms();
                let (first, last) = self.outside_ms.unwrap_or((time_ms, time_ms));
                self.outside_ms = Some((first.min(time_ms), last.max(time_ms)));
                self.outside += 1;
            }
            Outcome::Revoked => self.revoked += 1,
            Outcome::Invalid => self.invalid += 1,
            Outcome::Unconfirmed => _ = self.unconfirmed.insert(lost.session),
            Outcome::Unneeded => self.unneeded += 1,
        }
    }

    /// Fails unless the log now holds all that any proof needs, and there are no other `failures`. A conflict comes before all else.
    pub fn report(&self, failures: Vec<Failure>, output: &Output) -> Result<(), Failure> {
        let mut done = format!(
            "Recovered {} attestations and {} commitments. The log already held {} of the entries.",
            self.recovered_attestations, self.recovered_commitments, self.already_logged
        );
        if !self.unchecked.is_empty() {
            done += &format!(
                " {} of the proofs' sessions are other fleets', and weren't checked.",
                self.unchecked.len()
            );
        }
        if self.has_moved_dates {
            done += &format!(" Dates of retirements have moved: give lenders the new {TRUST_FILE}.");
        }
        let own = self.left_out().into_iter().chain(self.needed_proofs());
        let mut failures = self.conflict().into_iter().chain(failures).chain(own);
        let Some(mut failure) = failures.next() else { return output.result(self, done) };
        let others: String = failures.map(|other| format!(" Also, {}.", other.message)).collect();
        failure.message = format!("{}.{others} {done}", failure.message);
        failure.beside.extend(json!(self).as_object().cloned().unwrap_or_default());
        Err(failure)
    }

    fn conflict(&self) -> Option<Failure> {
        let first = self.conflicts.first()?;
        let why = format!(
            "the log or a source holds another digest or signature for {} of the sessions, the first being {first}. \
             Their notary, node {}, has signed twice for one session: keep the evidence, and revoke it as compromised",
            self.conflicts.len(),
            first.node()
        );
        Some(Failure::new("conflict", Party::Notary, why))
    }

    fn needed_proofs(&self) -> impl Iterator<Item = Failure> {
        let unconfirmed = name_sessions(&self.unconfirmed).map(|sessions| {
            format!(
                "no source knows that the log confirmed the attestations of {sessions}, so they were left out. Name \
                 their proofs, and every other copy of the log. If you have no more of either, pass --unconfirmed"
            )
        });
        let undated = name_sessions(&self.undated).map(|sessions| {
            format!(
                "lenders may still refuse the proofs of {sessions}, since their source doesn't say which replicas \
                 signed, and some had retired by then. Name those proofs too, in the same run"
            )
        });
        [unconfirmed, undated].into_iter().flatten().map(|why| Failure::local("needs_proofs", why))
    }

    fn left_out(&self) -> Option<Failure> {
        let outside = self.outside_ms.map(|(first, last)| {
            let noted = match &self.intervals[..] {
                [] => "the log has noted no loss".to_owned(),
                intervals => format!("the log lost sessions only from {}", intervals.join(", and from ")),
            };
            format!(
                "{} are dated {} to {}, and {noted}. A forger would date one so. If you know that the lost history \
                 held them, say how far it went with --since or --until",
                self.outside,
                utc::spell(first),
                utc::spell(last)
            )
        });
        let revoked = (self.revoked > 0).then(|| {
            format!(
                "{} have a signer that is revoked (if it only retired after they were lost, give --since)",
                self.revoked
            )
        });
        let invalid =
            (self.invalid > 0).then(|| format!("{} lack a valid signature or a commitment", self.invalid));
        let reasons = Vec::from_iter([revoked, invalid, outside].into_iter().flatten());
        let why = format!("some entries were left out: {}", reasons.join("; "));
        (!reasons.is_empty()).then(|| Failure::local("not_recovered", why))
    }
}

/// Counts `sessions` and names the first few, unless there are none.
fn name_sessions(sessions: &BTreeSet<SessionId>) -> Option<String> {
    let named = Vec::from_iter(sessions.iter().take(NAMED).map(SessionId::to_string));
    let rest = if sessions.len() > NAMED { ", and others that --json lists" } else { "" };
    (!named.is_empty()).then(|| format!("{} of the sessions ({}{rest})", sessions.len(), named.join(", ")))
}
