//! The lessons that one request draws from its notaries' failures and refusals.

use std::time::Duration;

use blindnotary_trust::RootKey;
use blindnotary_wire::{Reason, Refusal};

use super::peer::Peer;
use crate::{
    Error, Kind, Party,
    choice::{Chooser, GiveUp, Memory},
    claims::Claims,
    login::retry::Setback,
};

/// For how long after a refusal for the log a busy notary is put down to that too.
const LOG_BLAMED_FOR: Duration = Duration::from_secs(15);

/// The notaries that could serve one request, and what has gone wrong at them so far.
pub struct Roster {
    pub(super) root: RootKey,
    /// Decides whom to dial.
    pub chooser: Chooser,
    pub(super) memory: Memory,
    /// The notaries of the other fetches of the same request, if there are any.
    pub siblings: Option<Claims>,
    pub(super) refusals: u32,
    /// How often a notary has seemed silent.
    silences: u32,
    /// Why the last dial or hello came to nothing.
    last_failure: Option<Error>,
    /// The last refusal with a hint, whether of a session, a spare or a lookup.
    pub(super) last_refusal: Option<Error>,
    /// When it came.
    refused_at: Duration,
}

impl Roster {
    /// For the fleet under `root`. Notaries that are caught cheating are noted in `memory`.
    pub fn new(root: RootKey, chooser: Chooser, memory: Memory) -> Self {
        let (siblings, refusals, silences, last_failure, last_refusal, refused_at) = Default::default();
        Self { root, chooser, memory, siblings, refusals, silences, last_failure, last_refusal, refused_at }
    }

    /// Begins the borrower's wait, with nothing held against any notary that a cold start wouldn't know.
    pub(super) fn end_login(&mut self, at: Duration) {
        self.chooser.end_login(at);
        self.silences = 0;
        self.last_failure = None;
        self.last_refusal = None;
    }

    /// By how much to stretch the next notary's silence. Each silence doubles it, since the cause may be this end's link.
    pub(super) fn patience(&self) -> u32 {
        1 << self.silences.min(3)
    }

    /// Draws the lesson from a failed session.
    pub(super) fn learn_from(&mut self, peer: &Peer, setback: &Setback, now: Duration) {
        if setback.stage.is_costly() {
            self.chooser.mark_used(&peer.name);
        }
        if matches!(setback.error.party(), Party::Notary | Party::Log) {
            self.blame(peer, &setback.error);
            self.chooser.doubt(&peer.address, now);
        }
    }

    /// A notary that is caught gets no other session of this client.
    pub(super) fn ban_if_caught(&mut self, peer: &Peer, failure: &Error) {
        if failure.cause() == Kind::NotaryMisbehaved {
            self.memory.note_caught(self.root, &peer.name);
            self.chooser.ban(&peer.name);
        }
    }

    /// Draws the lesson from a notary's failure.
    pub(super) fn blame(&mut self, peer: &Peer, failure: &Error) {
        self.ban_if_caught(peer, failure);
        match failure.cause() {
            // Its next session would fail the same way, and each attempt may cost the server a survey's hello.
            Kind::Clock | Kind::Version => {
                self.chooser.ban(&peer.name);
                self.note_failure(failure.clone());
            }
            Kind::NotarySilent => self.silences += 1,
            _ => {}
        }
    }

    /// Keeps a failure to report if no notary is found. An address that could never have served, being of another
    /// version or out of reach, doesn't hide why the others didn't.
    pub(super) fn note_failure(&mut self, failure: Error) {
        if self.last_failure.is_none() || !matches!(failure.cause(), Kind::Version | Kind::PrivateAddress) {
            self.last_failure = Some(failure);
        }
    }

    /// Notes a refusal that came `at` that time, and returns it as an error. That has a wait if a retry can help.
    pub(super) fn note_refusal(&mut self, peer: &Peer, refusal: &Refusal, at: Duration) -> Error {
        let reason = refusal.reason;
        let party = if reason == Reason::LogUnavailable { Party::Log } else { Party::Notary };
        let message = format!("the notary {} ({}) refused the session: {reason}", peer.name, peer.address);
        let error = Error::new(reason.label(), party, message);
        if !reason.is_temporary() {
            return error;
        }
        self.refusals += 1;
        let error = error.refused_for(self.chooser.refused(&peer.address, refusal, at));
        // Notaries fill up once the log is down, so that stays the cause for a while.
        let blames_log = |last: &Error| last.party() == Party::Log && at < self.refused_at + LOG_BLAMED_FOR;
        if party == Party::Log || !self.last_refusal.as_ref().is_some_and(blames_log) {
            (self.last_refusal, self.refused_at) = (Some(error.clone()), at);
        }
        error
    }

    /// The error of a search that found no notary.
    pub(super) fn explain(&self, why: GiveUp) -> Error {
        let refusal = self.last_refusal.as_ref().filter(|_| why == GiveUp::NoRoom);
        let none = || Error::new(Kind::Unreachable, Party::Notary, "no other notary is known");
        refusal.or(self.last_failure.as_ref()).cloned().unwrap_or_else(none)
    }
}

#[test]
fn a_busy_fleet_is_blamed_on_the_log_only_soon_after_a_refusal_for_the_log() {
    let (root, memory) = (RootKey::from_bytes([0; 32]), Memory::default());
    let mut roster = Roster::new(root, Chooser::fixed(&[], memory.clone(), Duration::ZERO), memory);
    for (reason, seconds, party) in [
        (Reason::LogUnavailable, 0, Party::Log),
        (Reason::Busy, 5, Party::Log),
        (Reason::Busy, 45, Party::Notary),
    ] {
        let refusal = Refusal { reason, retry_after_ms: Some(1000), others: Vec::new(), place: None };
        roster.note_refusal(&Peer::default(), &refusal, Duration::from_secs(seconds));
        assert_eq!(roster.explain(GiveUp::NoRoom).party(), party);
    }
}
