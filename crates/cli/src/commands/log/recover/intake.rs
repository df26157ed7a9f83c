//! Decides which lost entries the root approves, and logs those.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use blindnotary_log::Signers;
use blindnotary_log_client::{LogClient, LogError, LostInterval, Refusal, Status};
use blindnotary_log_tools::LostPart;
use blindnotary_net::FleetDir;
use blindnotary_trust::{
    Attestation, Certificate, Entry, KeyId, LostEntry, PublicKey, Receipt, Recovered, Revocation, Root,
    Roster, Scope, SessionId, Trust,
};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

use super::{
    pace::{MAX_GROUP, Pace},
    tally::{Outcome, Tally},
    unconfirmed::Unconfirmed,
};
use crate::{
    commands::revoke::deadline,
    deploy::{
        authority::{Authority, recover_record},
        unfinished,
    },
    failure::Failure,
    operator::log_failure,
};

/// The root signs for this long at most before what it has signed is sent, so a run that is cut off loses little.
const SIGNING: Duration = Duration::from_secs(2);
/// Each entry of a group puts off the deadline by this much, since the log may have slowed since the last.
const EACH: Duration = Duration::from_millis(10);

/// A lost entry, and the receipt of the proof that it comes from, if it does.
type Found<'a> = (LostEntry, Option<&'a Receipt>);

/// What is asked of the log about one entry.
enum Errand {
    Recover(Box<Recovered>),
    /// The root mustn't approve it, which matters only if the log lacks it.
    Compare(Outcome),
    /// The log has it at this index.
    Done(Entry, u64),
}

pub struct Intake<'a> {
    log: &'a LogClient,
    root: &'a Root,
    fleet: &'a FleetDir,
    intervals: Vec<LostInterval>,
    /// The log's revocations, in its order.
    logged: Vec<Revocation>,
    /// The log's size before this run.
    size: u64,
    /// Every revocation that is known, with the dates of former replicas.
    trust: Trust,
    /// Who may have signed for the folder that is being taken in, if it can tell.
    folder: Option<Signers>,
    /// The sessions whose proofs this run has read, and whose signers it therefore knows.
    proved: HashSet<SessionId>,
    /// What holds for the entries that are still to be taken, once only unconfirmed ones are left.
    pub unconfirmed: Option<Unconfirmed>,
    /// The time since which the root's holder has declared sessions lost.
    pub declared_ms: Option<u64>,
    /// Whether a command signs for the root, which may take seconds or a touch each time.
    pub is_signer_slow: bool,
    pace: Pace,
    pub tally: Tally,
}

impl<'a> Intake<'a> {
    pub fn new(
        log: &'a LogClient,
        authority: &'a Authority,
        intervals: Vec<LostInterval>,
        status: Status,
        trust: Trust,
    ) -> Self {
        log.widen(MAX_GROUP);
        let tally = Tally::new(&intervals);
        Self {
            log,
            root: authority.root(),
            fleet: &authority.fleet,
            intervals,
            logged: status.revocations,
            size: status.size,
            trust,
            folder: None,
            proved: HashSet::new(),
            unconfirmed: None,
            declared_ms: None,
            is_signer_slow: false,
            pace: Pace::default(),
            tally,
        }
    }

    /// Logs both entries of each of the proofs' sessions, if they may be.
    pub async fn take_proofs(&mut self, attestations: &[Attestation]) -> Result<(), Failure> {
        self.proved.extend(attestations.iter().map(|it| it.session));
        for some in attestations.chunks(4 * MAX_GROUP) {
            let both =
                some.iter().flat_map(|it| LostEntry::both_of(it).map(|lost| (lost, Some(&it.receipt))));
            self.take(both.collect()).await?;
        }
        Ok(())
    }

    /// Logs those of a folder's entries that may be. `signers` are that folder's.
    pub async fn take_part(&mut self, part: LostPart, signers: Option<Signers>) -> Result<(), Failure> {
        self.folder = signers;
        for session in self.take(part.entries.into_iter().map(|lost| (lost, None)).collect()).await? {
            // Moving a date for a replica that may never have signed would let a forger use its key.
            if part.has_unknown_signers && !self.proved.contains(&session) && self.may_be_refused(session) {
                self.tally.undated.insert(session);
            }
        }
        Ok(())
    }

    /// Whether lenders would refuse a proof of `session` for the date of some former replica or roster.
    fn may_be_refused(&self, session: SessionId) -> bool {
        let mut trust = self.trust.clone();
        trust.allow_for(session, |_| true) || trust.allow_roster_for(session, |_| true)
    }

    /// Logs those of `entries` that may be, and gives the sessions whose attestations are recovered.
    async fn take(&mut self, entries: Vec<Found<'_>>) -> Result<Vec<SessionId>, Failure> {
        let (mut recovered, mut rest) = (Vec::new(), &entries[..]);
        // An attestation needs its commitment first. Both come soon, so that a run which is cut off has whole sessions.
        while !rest.is_empty() {
            let now = rest.split_off(..rest.len().min(2 * self.pace.group)).unwrap_or_default();
            for has_signature in [false, true] {
                let kind =
                    Vec::from_iter(now.iter().filter(|(lost, _)| lost.signed.is_some() == has_signature));
                let mut kind = &kind[..];
                while !kind.is_empty() {
                    let outcomes = self.settle(&kind[..kind.len().min(self.pace.group)]).await?;
                    for ((lost, receipt), outcome) in
                        kind.split_off(..outcomes.len()).into_iter().flatten().zip(outcomes)
                    {
                        recovered.extend(self.note(lost, *receipt, outcome)?);
                    }
                }
            }
        }
        Ok(recovered)
    }

    /// Counts what became of `lost`, and gives its session if that is an attestation which is recovered.
    fn note(
        &mut self,
        lost: &LostEntry,
        receipt: Option<&Receipt>,
        outcome: Outcome,
    ) -> Result<Option<SessionId>, Failure> {
        self.tally.count(lost, outcome);
        let is_recovered = matches!(outcome, Outcome::Recovered(_) | Outcome::RecoveredBefore);
        let Some(signed) = lost.signed.as_ref().filter(|_| is_recovered) else { return Ok(None) };
        self.move_dates(lost, receipt);
        let earlier = self.revoked_before(lost).unwrap_or_default();
        unfinished::note(self.fleet, self.missed_thefts(signed.key.node(), earlier))?;
        Ok(Some(lost.session))
    }

    /// Whether the root may approve an entry of a folder.
    pub fn approves(&self, lost: &LostEntry) -> bool {
        self.objection(lost, None).is_none()
    }

    /// Retires signing keys again. One whose registration was lost too needs nothing.
    pub async fn retire(&self, keys: &[KeyId]) -> Result<(), Failure> {
        let retire = async |&key_id| match self.log.append(&Entry::KeyRetired { key_id }, deadline()).await {
            Ok(_) | Err(LogError::Refused(Refusal::KeyNotActive)) => Ok(()),
            Err(error) => Err(log_failure(error)),
        };
        stream::iter(keys).map(retire).buffer_unordered(self.pace.group).try_collect().await
    }

    pub fn finish(self) -> (Trust, Tally) {
        (self.trust, self.tally)
    }

    /// Settles the first of `group`, and as many more as the root signs in good time. It signs while no deadline runs.
    async fn settle(&mut self, group: &[&Found<'_>]) -> Result<Vec<Outcome>, Failure> {
        // A slow signer isn't asked again for what an earlier run has logged.
        let asked = group.iter().filter(|_| self.is_signer_slow).map(|(lost, _)| self.find(lost));
        let mut logged = try_join_all(asked).await?.into_iter();
        let (began, mut errands) = (Instant::now(), Vec::new());
        for (lost, receipt) in group {
            let logged = logged.next().flatten().filter(|(entry, _)| *entry.original() == lost.original());
            errands.push(match (self.doubt(lost, *receipt), logged) {
                (Some(objection), _) => Errand::Compare(objection),
                (None, Some((entry, receipt))) => Errand::Done(entry, receipt.index),
                (None, None) => {
                    let signed = self.root.sign_recovery(lost.clone());
                    Errand::Recover(signed.map_err(crate::deploy::root_key::unsigned)?.into())
                }
            });
            if began.elapsed() > SIGNING {
                break;
            }
        }
        let (sent, intake) = (Instant::now(), &*self);
        let run = async |((lost, _), errand): (&&Found<'_>, Errand)| {
            let is_asked = !matches!(errand, Errand::Done(..));
            Ok::<_, Failure>((intake.run(lost, errand).await?, is_asked.then(|| sent.elapsed())))
        };
        let (outcomes, times): (Vec<_>, Vec<_>) =
            try_join_all(group.iter().zip(errands).map(run)).await?.into_iter().unzip();
        if let Some(first) = times.iter().flatten().min() {
            self.pace.note(times.iter().flatten().count(), *first, sent.elapsed());
        }
        Ok(outcomes)
    }

    /// Why `lost` is to be left out, if it is.
    fn doubt(&self, lost: &LostEntry, receipt: Option<&Receipt>) -> Option<Outcome> {
        match self.unconfirmed.as_ref().and_then(|it| it.objection(lost)) {
            // No proof needs it, so its date and its signer fail nothing.
            Some(Outcome::Unneeded) => Some(Outcome::Unneeded),
            doubt => self.objection(lost, receipt).or(doubt),
        }
    }

    async fn run(&self, lost: &LostEntry, errand: Errand) -> Result<Outcome, Failure> {
        let held = match errand {
            Errand::Recover(recovered) => self
                .log
                .recover(&recovered, deadline() + EACH * self.pace.group as u32)
                .await
                .map(|(entry, receipt)| (entry, receipt.index)),
            Errand::Compare(objection) => return Ok(self.compare(lost).await?.unwrap_or(objection)),
            Errand::Done(entry, index) => Ok((entry, index)),
        };
        match held {
            Ok((Entry::Recovered(_), index)) if index >= self.size => Ok(Outcome::Recovered(index)),
            Ok((Entry::Recovered(_), _)) => Ok(Outcome::RecoveredBefore),
            Ok(_) => Ok(Outcome::Held),
            Err(LogError::Refused(Refusal::Conflict)) => {
                Ok(self.compare(lost).await?.unwrap_or(Outcome::Conflict))
            }
            Err(LogError::Refused(Refusal::Revoked)) => Ok(Outcome::Revoked),
            Err(LogError::Refused(Refusal::BadSignature | Refusal::NoCommitment)) => Ok(Outcome::Invalid),
            Err(error) => Err(log_failure(error)),
        }
    }

    /// The log's own entry of the session and kind of `lost`.
    async fn find(&self, lost: &LostEntry) -> Result<Option<(Entry, Receipt)>, Failure> {
        self.log.find(lost.session, lost.signed.is_some(), deadline()).await.map_err(log_failure)
    }

    /// Whether the log's own entry of that session and kind agrees with `lost`, if it has one.
    async fn compare(&self, lost: &LostEntry) -> Result<Option<Outcome>, Failure> {
        Ok(self.find(lost).await?.map(|(entry, _)| {
            if entry.agrees_with(&lost.original()) { Outcome::Held } else { Outcome::Conflict }
        }))
    }

    /// Reopens the revocations that missed any of these leased `notaries`, because the log had lost its registration.
    pub async fn meet(&self, notaries: &[Certificate]) -> Result<(), Failure> {
        for notary in notaries {
            let Some(lease) = notary.lease() else { continue };
            let overlaps = |it: &&LostInterval| lease.from_ms <= it.until_ms && it.since_ms <= lease.until_ms;
            let Some(loss) = self.intervals.iter().find(overlaps) else { continue };
            let missed = self.missed_thefts(notary, self.logged_before(loss));
            if missed.is_empty() {
                continue;
            }
            let known = self.log.namesakes(notary.name(), deadline()).await.map_err(log_failure)?;
            if known.iter().all(|it| it.key() != notary.key())
                && notary.verify_issuer(&self.fleet.root).is_ok()
            {
                recover_record(self.fleet, notary)?;
                unfinished::note(self.fleet, missed)?;
            }
        }
        Ok(())
    }

    /// The names and scopes of the revocations for theft of `notary`'s name that aren't `earlier`, and that missed its key.
    fn missed_thefts(&self, notary: &Certificate, earlier: &[Revocation]) -> Vec<(String, Scope)> {
        let all = self.trust.revocations();
        let has_missed = |theft: &&Revocation| {
            theft.name == notary.name()
                && theft.scope != Scope::Retired
                && !earlier.contains(theft)
                && !all.iter().any(|it| it.key == notary.key() && it.scope == theft.scope)
        };
        all.iter().filter(has_missed).map(|it| (it.name.clone(), it.scope)).collect()
    }

    /// Why the root mustn't approve `lost`, if it mustn't.
    fn objection(&self, lost: &LostEntry, receipt: Option<&Receipt>) -> Option<Outcome> {
        let Some(earlier) = self.revoked_before(lost) else { return Some(Outcome::Outside) };
        let index = receipt.map(|receipt| receipt.index);
        let index = index.or(lost.signed.as_ref().and_then(|it| it.former_index)).unwrap_or(u64::MAX);
        let replicas =
            || receipt.into_iter().flat_map(|it| it.cosignatures.iter()).map(|it| it.replica.key());
        let is_void = self
            .trust
            .revocations()
            .iter()
            .any(|it| lost.is_voided_by(it) || replicas().any(|key| it.voids(key, lost.session, index)));
        // The lost history held these revocations too, so it took nothing from their members, even retired ones.
        let is_forged = earlier.iter().any(|it| {
            let is_signer = lost.rests_on(it.key) || replicas().any(|key| key == it.key);
            is_signer && it.bars(it.key, index) && !self.may_have_retired_later(it, lost)
        });
        (is_void || is_forged).then_some(Outcome::Revoked)
    }

    /// Whether `revocation` is a retirement that may have come after a loss which the log didn't note. Lenders must still
    /// accept the session, or a declaration that reaches far back would admit a forger with any old key.
    fn may_have_retired_later(&self, revocation: &Revocation, lost: &LostEntry) -> bool {
        revocation.scope == Scope::Retired
            && self.declared_ms.is_some_and(|since_ms| since_ms <= lost.session.time_ms())
            && !self.trust.clone().allow_for(lost.session, |key| key == revocation.key)
    }

    /// The revocations that the log had before the first loss that `lost` may be from. `None` if there is no such loss.
    fn revoked_before(&self, lost: &LostEntry) -> Option<&[Revocation]> {
        let is_within = |it: &&LostInterval| (it.since_ms..=it.until_ms).contains(&lost.session.time_ms());
        Some(self.logged_before(self.intervals.iter().find(is_within)?))
    }

    fn logged_before(&self, loss: &LostInterval) -> &[Revocation] {
        self.logged.get(..loss.revocations as usize).unwrap_or(&self.logged)
    }

    /// A folder doesn't tell who signed a receipt, so it may have been any replica that wasn't shut out before the loss.
    /// A log that was rolled back may have forgotten a revocation which the restored one holds.
    fn move_dates(&mut self, lost: &LostEntry, receipt: Option<&Receipt>) {
        let earlier = self.revoked_before(lost).unwrap_or_default();
        let was_known = |it: &&Revocation| self.folder.as_ref().is_none_or(|folder| folder.knew(it));
        let earlier = earlier.iter().filter(|it| it.bars(it.key, self.size)).filter(was_known);
        let earlier = Vec::from_iter(earlier.map(|it| it.key));
        let may_have_signed = |key: PublicKey| match receipt {
            Some(receipt) => receipt.cosignatures.iter().any(|signer| signer.replica.key() == key),
            None => !earlier.contains(&key),
        };
        self.tally.has_moved_dates |= self.trust.allow_for(lost.session, may_have_signed);
        let may_have_followed = |roster: Roster| match receipt {
            Some(receipt) => roster.supersedes(receipt.cosignatures.roster()),
            None => self.folder.as_ref().is_some_and(|folder| roster.number > folder.roster),
        };
        self.tally.has_moved_dates |= self.trust.allow_roster_for(lost.session, may_have_followed);
    }
}
