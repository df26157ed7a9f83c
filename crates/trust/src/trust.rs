//! What a lender pins: `trust.json`.

use std::collections::{BTreeMap, HashSet};

use serde::{Deserialize, Serialize};

use crate::time::Rfc3339;
use crate::{Certificate, Error, PublicKey, Receipt, Revocation, RootKey, Roster, SessionId};

/// Version 1 has no `issued`, and revokes only by index. Version 2 has no `shut_out` or `latest_session`.
const DATED_VERSION: u64 = 3;
/// Adds `rosters`, and is written only for a file that has some.
const VERSION: u64 = 4;
/// A file without dates is written as this version, so that release 0.3.0 can read it.
const UNDATED_VERSION: u64 = 2;
/// How far the replicas' clocks may once have been ahead of the one that dated their shutting out.
const CLOCK_LEAD_MS: u64 = 3_600_000;

/// A fleet's root key, and any revocations that the holder has chosen to load.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trust {
    root: RootKey,
    issued_ms: Option<u64>,
    revocations: Vec<Revocation>,
    /// For revoked replicas, a time by which the log had stopped taking their signatures.
    shut_out: BTreeMap<PublicKey, Rfc3339>,
    /// The latest date of any proof that the log was seen to hold. A restore of the log may have lost it since.
    latest_session: Option<Rfc3339>,
    /// For each roster that the log has passed to, a time by which it had.
    rosters: BTreeMap<Roster, Rfc3339>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Handover {
    roster: Roster,
    since: Rfc3339,
}

/// Unknown fields are refused: a misspelt `revocations` must not be ignored.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    version: u64,
    root: RootKey,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    issued: Option<Rfc3339>,
    #[serde(default)]
    revocations: Vec<Revocation>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    shut_out: BTreeMap<PublicKey, Rfc3339>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    latest_session: Option<Rfc3339>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rosters: Vec<Handover>,
}

#[derive(Deserialize)]
struct Header {
    version: u64,
}

impl Trust {
    /// The largest `trust.json` that is written or read, in bytes. That is room for 90,000 revocations.
    pub const MAX_LEN: usize = 32 << 20;

    /// Trusts everything that `root` certified.
    pub fn new(root: RootKey) -> Self {
        Self {
            root,
            issued_ms: None,
            revocations: Vec::new(),
            shut_out: BTreeMap::new(),
            latest_session: None,
            rosters: BTreeMap::new(),
        }
    }

    /// Says that the revocations are complete as of this time.
    pub fn issued_at(self, time_ms: u64) -> Self {
        Self { issued_ms: Some(time_ms - time_ms % 1000), ..self }
    }

    /// Reads `trust.json`, checking each revocation's signature.
    pub fn from_json(text: &str) -> Result<Self, Error> {
        let text = text.trim_start_matches('\u{feff}');
        let Header { version } = serde_json::from_str(text).map_err(|error| {
            // The parser would quote the value, and this may be a key that was given by mistake.
            if error.is_data() {
                Error::TrustFile("expected a JSON object whose version is a whole number".to_owned())
            } else {
                Error::TrustFile(format!("it isn't valid JSON: {error}"))
            }
        })?;
        if !(1..=VERSION).contains(&version) {
            return Err(Error::Version { what: "the trust file", version });
        }
        let file: File = serde_json::from_str(text).map_err(|error| Error::TrustFile(error.to_string()))?;
        let mut trust = Self { issued_ms: file.issued.map(|time| time.0), ..Self::new(file.root) };
        trust.add_revocations(file.revocations)?;
        let revoked: HashSet<_> = trust.revocations.iter().map(|revocation| revocation.key).collect();
        if !file.shut_out.keys().all(|key| revoked.contains(key)) {
            return Err(Error::TrustFile("shut_out has a key that isn't revoked".to_owned()));
        }
        let rosters = file.rosters.into_iter().map(|it| (it.roster, it.since)).collect();
        Ok(Self { shut_out: file.shut_out, latest_session: file.latest_session, rosters, ..trust })
    }

    /// Writes `trust.json`.
    pub fn to_json(&self) -> String {
        let Self { root, issued_ms, revocations, shut_out, latest_session, rosters } = self.clone();
        let version = if !rosters.is_empty() {
            VERSION
        } else if !shut_out.is_empty() || latest_session.is_some() {
            DATED_VERSION
        } else {
            UNDATED_VERSION
        };
        let rosters = rosters.into_iter().map(|(roster, since)| Handover { roster, since }).collect();
        let file = File {
            version,
            root,
            issued: issued_ms.map(Rfc3339),
            revocations,
            shut_out,
            latest_session,
            rosters,
        };
        serde_json::to_string_pretty(&file).expect("the file has only string keys") + "\n"
    }

    /// The root key.
    pub fn root(&self) -> RootKey {
        self.root
    }

    /// When the operator wrote the file, in milliseconds since 1970. It lacks every later revocation.
    pub fn issued_ms(&self) -> Option<u64> {
        self.issued_ms
    }

    /// The revocations loaded.
    pub fn revocations(&self) -> &[Revocation] {
        &self.revocations
    }

    /// Adds a revocation that the root signed.
    pub fn add_revocation(&mut self, revocation: Revocation) -> Result<(), Error> {
        self.add_revocations([revocation])
    }

    /// Adds those of `revocations` that it lacks, up to the first that the root didn't sign.
    pub fn add_revocations(
        &mut self,
        revocations: impl IntoIterator<Item = Revocation>,
    ) -> Result<(), Error> {
        let mut known: HashSet<_> = self.revocations.iter().cloned().collect();
        for revocation in revocations.into_iter().filter(|revocation| known.insert(revocation.clone())) {
            revocation.verify(&self.root)?;
            self.revocations.push(revocation);
        }
        Ok(())
    }

    /// Notes that the log holds a proof of `session`, which a wrong clock may have dated in the future.
    pub fn note_session(&mut self, session: SessionId) {
        self.latest_session = self.latest_session.max(Some(Rfc3339(session.time_ms())));
    }

    /// Notes that the log had shut these revoked replicas out by `time_ms`, or by the latest session that was noted, if
    /// that is later. One that has an earlier date keeps it.
    pub fn date_shut_out(&mut self, replicas: &HashSet<PublicKey>, time_ms: u64) {
        let time_ms = self.latest_session.map_or(time_ms, |latest| latest.0.max(time_ms));
        for revocation in self.revocations.iter().filter(|revocation| replicas.contains(&revocation.key)) {
            let date = self.shut_out.entry(revocation.key).or_insert(Rfc3339(time_ms));
            date.0 = date.0.min(time_ms);
        }
    }

    /// Notes that the log had passed to `roster` by `time_ms`, or by the latest session that was noted, if that is later.
    /// Receipts of the rosters that it supersedes then count for no session that began over an hour after that. A roster
    /// that has an earlier date keeps it.
    pub fn note_roster(&mut self, roster: Roster, time_ms: u64) {
        let since = self.latest_session.map_or(time_ms, |latest| latest.0.max(time_ms));
        let date = self.rosters.entry(roster).or_insert(Rfc3339(since));
        date.0 = date.0.min(since);
    }

    /// The latest roster that was [noted](Self::note_roster).
    pub fn roster(&self) -> Roster {
        self.rosters.keys().next_back().copied().unwrap_or_default()
    }

    /// Moves the date of each replica that `may_have_signed` for a recovered `session`, if it would count against that
    /// session's proof. Says whether any has moved.
    pub fn allow_for(&mut self, session: SessionId, may_have_signed: impl Fn(PublicKey) -> bool) -> bool {
        let has_moved = move_dates(&mut self.shut_out, session, may_have_signed);
        if has_moved {
            self.note_session(session);
        }
        has_moved
    }

    /// Moves the date of each roster that `may_have_followed` the one which signed for a recovered `session`, if it would
    /// count against that session's proof. Says whether any has moved.
    pub fn allow_roster_for(
        &mut self,
        session: SessionId,
        may_have_followed: impl Fn(Roster) -> bool,
    ) -> bool {
        let has_moved = move_dates(&mut self.rosters, session, may_have_followed);
        if has_moved {
            self.note_session(session);
        }
        has_moved
    }

    /// Adds everything in another of the fleet's files that can refuse a proof. Neither file needs to be the newer.
    ///
    /// Of two dates for one replica or roster the earlier counts, unless the file with the later knows of a proof in between.
    /// A restore may have let that replica sign it, so the date moves up to that proof, and no further.
    pub fn merge(&mut self, other: &Self) -> Result<(), Error> {
        // Every field is named, so that a new one can't be left out.
        let Self { root, issued_ms, revocations, shut_out, latest_session, rosters } = other;
        if *root != self.root {
            return Err(Error::ForeignRoot);
        }
        let known: HashSet<_> = self.revocations.iter().cloned().collect();
        self.revocations.extend(revocations.iter().filter(|it| !known.contains(it)).cloned());
        let own_proof = self.latest_session;
        let settle = |ours: &mut Rfc3339, theirs: Rfc3339| {
            let (later, proof) = (*ours, own_proof).max((theirs, *latest_session));
            let earlier = theirs.min(*ours);
            *ours = proof.map_or(earlier, |proof| proof.clamp(earlier, later));
        };
        for (&key, &theirs) in shut_out {
            settle(self.shut_out.entry(key).or_insert(theirs), theirs);
        }
        for (&roster, &theirs) in rosters {
            settle(self.rosters.entry(roster).or_insert(theirs), theirs);
        }
        self.latest_session = self.latest_session.max(*latest_session);
        self.issued_ms = self.issued_ms.max(*issued_ms);
        Ok(())
    }

    /// Forgets the dates of all replicas but these. A log that was restored from a backup lets the others sign again.
    pub fn retain_shut_out(&mut self, replicas: &HashSet<PublicKey>) {
        self.shut_out.retain(|key, _| replicas.contains(key));
    }

    /// Checks that the roster of `receipt` may still have held the log, and each signer its seat, when `session` began.
    pub(crate) fn check_seats(&self, receipt: &Receipt, session: SessionId) -> Result<(), Error> {
        let signed = receipt.cosignatures.roster();
        if self.rosters.iter().any(|(roster, since)| roster.supersedes(signed) && had_left(*since, session)) {
            return Err(Error::FormerRoster);
        }
        let is_former = |key| self.shut_out.get(&key).is_some_and(|date| had_left(*date, session));
        let one_had_left = receipt.cosignatures.iter().any(|signer| is_former(signer.replica.key()));
        if one_had_left { Err(Error::FormerReplicas) } else { Ok(()) }
    }

    /// Checks that `member` isn't revoked in any way.
    pub fn check_standing(&self, member: &Certificate) -> Result<(), Error> {
        self.unless_revoked(|revocation| member.chain().any(|key| key == revocation.key))
    }

    /// Checks that `member`'s signature on `session`, logged at `index`, still counts.
    pub fn check_signer(&self, member: &Certificate, session: SessionId, index: u64) -> Result<(), Error> {
        self.unless_revoked(|revocation| member.chain().any(|key| revocation.voids(key, session, index)))
    }

    fn unless_revoked(&self, applies: impl Fn(&&Revocation) -> bool) -> Result<(), Error> {
        match self.revocations.iter().find(applies) {
            Some(Revocation { name, scope, .. }) => Err(Error::Revoked { name: name.clone(), scope: *scope }),
            None => Ok(()),
        }
    }
}

/// Moves each `chosen` one of `dates` that would count against `session` up to that. Says whether any has moved.
fn move_dates<K: Copy>(
    dates: &mut BTreeMap<K, Rfc3339>,
    session: SessionId,
    chosen: impl Fn(K) -> bool,
) -> bool {
    let early = dates.iter_mut().filter(|(key, date)| had_left(**date, session) && chosen(**key));
    early.map(|(_, date)| *date = Rfc3339(session.time_ms())).count() > 0
}

/// Whether a replica that was shut out at `date` can't have signed for `session`.
fn had_left(date: Rfc3339, session: SessionId) -> bool {
    session.time_ms() > date.0.saturating_add(CLOCK_LEAD_MS)
}
