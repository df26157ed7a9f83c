//! When a proof begins, what it costs its login, and what follows when it fails.

use std::sync::Arc;

use blindnotary_client::{Advice, AttemptId, Party};
use sha2::{Digest, Sha256};

use super::{Finished, Machine, News, Order, Output, Phase, accounts::Picking, resting::Rest};
use crate::{
    Action, Sockets, Trouble,
    ask::Accepted,
    counts::{Account, hash},
    login::{Identity, Login, Rehearsed},
    screens::sentence,
    trouble::Failure,
};

/// How often a proof that the device cut off starts again before the borrower is asked. Each downloads a session.
const RESTARTS: u32 = 3;

/// A notary or a server may hang up on a session that is held for this many milliseconds.
const LONG_HOLD_MS: u64 = 5000;

/// What is known of this flow's proofs.
#[derive(Default)]
pub(super) struct Attempts {
    /// What the latest one's id is derived from.
    number: u32,
    /// Whether the prover has a proof in hand.
    is_under_way: bool,
    /// Whether the device has slept or changed its network during it.
    was_disturbed: bool,
    /// When its sockets were last held, and whether any hold was long.
    held_since_ms: u64,
    was_held_long: bool,
    /// How it ended, while its last count is being stored.
    ended: Option<Result<Finished, Failure>>,
    /// The login that was last proved with, and its rows.
    pub used: Option<Identity>,
    account: Account,
    /// How many logins had been submitted when the borrower was last told to log in afresh.
    told_afresh_at: Option<u64>,
    pub was_turned_away: bool,
    pub picking: Picking,
    pub restarts: u32,
    pub rest: Option<Rest>,
}

impl Machine {
    pub(super) fn hear_prover(&mut self, accepted: &Arc<Accepted>, news: News) {
        match news {
            News::Progress(message) if matches!(self.phase, Phase::Proving) => {
                self.amend(|screen| screen.details = vec![sentence(&message)]);
            }
            News::Preview(disclosure) if matches!(self.phase, Phase::Proving) => self.preview(disclosure),
            News::Progress(_) | News::Preview(_) => {}
            News::LoginLost(lost) => {
                self.start.counts.set_login(&self.attempts.account, lost, self.now_ms);
                self.store_counts();
            }
            News::UnclaimedLost(lost) => {
                self.start.counts.set_unclaimed(&accepted.template, lost, self.now_ms);
                self.store_counts();
            }
            // The host may end as soon as the outcome is on the screen, and an exposed session would then stay counted.
            News::Ended(ended) if self.unstored.is_some() => {
                self.note_hold();
                self.attempts.ended = Some(ended);
            }
            News::Ended(ended) => self.ended(accepted, ended),
        }
    }

    /// Holds the sockets until the counts are on disk, so that no guess is possible before it is counted.
    fn store_counts(&mut self) {
        self.start.counts.expire(self.now_ms);
        let had_rows = std::mem::replace(&mut self.host_has_rows, self.start.counts.has_rows());
        if !had_rows && !self.host_has_rows {
            return;
        }
        let id = self.new_id();
        if self.unstored.replace(id).is_none() {
            self.attempts.held_since_ms = self.now_ms;
            self.outputs.push(Output::Sockets(Sockets::Held));
        }
        self.act(Action::StoreCounts { id, counts: self.start.counts.clone() });
    }

    pub(super) fn counts_are_stored(&mut self, accepted: &Arc<Accepted>, id: u32) {
        if self.unstored.take_if(|newest| *newest == id).is_none() {
            return;
        }
        self.outputs.push(Output::Sockets(Sockets::Open));
        match self.attempts.ended.take() {
            Some(ended) => self.ended(accepted, ended),
            None => self.note_hold(),
        }
    }

    fn note_hold(&mut self) {
        self.attempts.was_held_long |= self.now_ms >= self.attempts.held_since_ms + LONG_HOLD_MS;
    }

    /// Prepares sessions while the borrower logs in or reads a POST, unless the device would only cut them off.
    pub(super) fn prepare_ahead(&mut self) {
        let is_awaited = matches!(self.phase, Phase::LoggingIn(_) | Phase::Approving(_));
        if is_awaited && self.is_in_front && (self.is_online || self.attempts.restarts == 0) {
            self.prepare();
        }
    }

    /// Sees that a proof is under way, and says whether one is. The ask is checked anew, since it expires.
    fn prepare(&mut self) -> bool {
        let mut accepted = match Accepted::new(&self.start, self.now_ms) {
            Ok(accepted) => accepted,
            Err(error) => {
                self.stop(&Failure::from(error).diagnose(None, true));
                return false;
            }
        };
        self.start.counts.expire(self.now_ms);
        if !std::mem::replace(&mut self.attempts.is_under_way, true) {
            self.attempts.was_disturbed = !self.is_in_front;
            self.attempts.was_held_long = false;
            if let Some(known) = self.template() {
                accepted.template = accepted.template.sharing_readers_of(known);
            }
            self.attempts.number += 1;
            let unclaimed = self.start.counts.unclaimed(&accepted.template);
            self.order(Order::Prepare {
                accepted: accepted.into(),
                attempt: self.attempt(),
                unclaimed,
                pick: self.attempts.picking.pick.clone(),
            });
        }
        true
    }

    /// The id that a report would have now. Without the seed, it tells nothing of the flow's others.
    pub(super) fn attempt(&self) -> AttemptId {
        let hash = Sha256::digest([b"attempt", &self.seed[..], &self.attempts.number.to_le_bytes()].concat());
        AttemptId(std::array::from_fn(|at| hash[at]))
    }

    pub(super) fn prove(&mut self, accepted: &Accepted, login: Login) {
        match !accepted.only_gets() && self.rest_left().is_none() {
            true => self.ask_about_posts(accepted, login),
            false => self.prove_approved(accepted, login),
        }
    }

    pub(super) fn prove_approved(&mut self, accepted: &Accepted, login: Login) {
        if self.rest_left().is_some() {
            return self.sit_out();
        }
        if !self.prepare() {
            return;
        }
        let is_afresh = self.attempts.told_afresh_at.take().is_some_and(|then| self.bank.submissions > then);
        let attempt = self.new_id();
        let mut name = hash([&self.seed[..], &attempt.to_le_bytes()].concat());
        let next_name = || {
            name = hash(&name);
            name[..32].to_owned()
        };
        self.attempts.account =
            self.start.counts.account((&accepted.template, &login.values), is_afresh, next_name);
        self.attempts.used = Some(login.identity);
        if accepted.renews() {
            self.bank.spend_posts();
        }
        self.phase = Phase::Proving;
        self.order(Order::LogIn { values: login.values, lost: self.attempts.account.lost });
        self.show(self.names.proving());
        self.act(Action::Raise);
    }

    /// What the bank's page "has just done" grows stale while a failure is on the screen, so the login is read anew.
    pub(super) fn retry(&mut self, accepted: &Accepted) {
        self.phase = Phase::Retrying(self.read_cookies(accepted));
    }

    pub(super) fn retry_with(&mut self, accepted: &Accepted, login: Login) {
        match login.hindrance {
            None => self.prove(accepted, login),
            Some(_) => self.open_bank(accepted, None),
        }
    }

    /// Takes in a change of the device's network, or of whether the app is in front. A proof that is under way is left
    /// alone: its connections may have survived, and the client replaces those that haven't.
    pub(super) fn device_is(&mut self, is_online: bool, is_in_front: bool) {
        (self.is_online, self.is_in_front) = (is_online, is_in_front);
        self.attempts.was_disturbed = true;
        self.resume();
    }

    pub(super) fn resume(&mut self) {
        match (&self.phase, &self.accepted.clone()) {
            (Phase::Delivering(_), _) if self.is_online => self.deliver_again(),
            _ if !self.is_in_front => {}
            (Phase::LoggingIn(_), Some(accepted)) => self.resume_watching(accepted),
            (Phase::Approving(_), _) => self.prepare_ahead(),
            (Phase::Interrupted, Some(accepted)) if self.is_online => self.retry(accepted),
            (Phase::Interrupted, Some(_)) => {
                self.show(self.names.trouble(
                    &Trouble::Offline.because(""),
                    None,
                    Trouble::Offline.remedies(),
                ));
            }
            _ => {}
        }
    }

    fn ended(&mut self, accepted: &Arc<Accepted>, ended: Result<Finished, Failure>) {
        self.attempts.is_under_way = false;
        // Pages that were fetched and not shared hint at a bound, so no later report may lead to their sessions.
        self.attempts.number += u32::from(ended.as_ref().err().is_none_or(Failure::may_tell_of_bound));
        let had_login = match self.phase {
            Phase::Proving | Phase::Reviewing(_) => true,
            Phase::LoggingIn(_) | Phase::Approving(_) => false,
            // Another trouble is on the screen. The next try begins a new proof.
            _ => return,
        };
        let failure = match ended {
            Ok(finished) => return self.proved(accepted, finished),
            // A POST is sent again only once the borrower has approved it again, and nothing would hold a GET back.
            Err(failure) if failure.follows_delivery && accepted.only_gets() => {
                Failure { advice: Advice::CheckOutcome, ..failure }
            }
            Err(failure) if self.attempts.was_held_long && failure.may_be_lost_connection() => {
                let message = "this device took too long to write to its disk".to_owned();
                Failure { kind: "internal", party: Party::Local, message, ..failure }
            }
            Err(failure) => failure,
        };
        if let (Some("retry_after"), Advice::Retry(wait)) = (failure.reason, failure.advice) {
            self.rest_for(wait);
        }
        // A POST may have reached the bank, so only the borrower can have it sent again.
        let may_restart = self.attempts.restarts < RESTARTS && (!had_login || accepted.only_gets());
        if may_restart && self.attempts.was_disturbed && failure.may_be_lost_connection() {
            self.attempts.restarts += 1;
            if had_login {
                self.phase = Phase::Interrupted;
                self.show(self.names.proving());
            }
            return self.resume();
        }
        // A later page's refusal fails a proof only if a bound isn't met, so no diagnosis with a report may follow.
        if failure.advice == Advice::LogInAgain && failure.reason != Some("next_page") {
            if failure.is_banks_answer() {
                let id = self.read_cookies(accepted);
                self.phase = Phase::Diagnosing { id, index: None, message: failure.message };
                return self.show(self.names.proving());
            }
            self.attempts.told_afresh_at = Some(self.bank.submissions);
        }
        self.explain(accepted, failure.diagnose(Some(&accepted.template), self.is_online));
    }

    /// The bank didn't give a session the page. What it gives this device tells why.
    pub(super) fn ask_directly(&mut self, accepted: &Accepted, login: &Login) {
        let Some(asked) = self.rehearse(accepted, login) else {
            // A GET's login is still at hand unless the bank has taken it back. What a POST needs soon grows stale.
            let is_gone = accepted.only_gets() && login.hindrance.is_some();
            return self.blame(accepted, if is_gone { Trouble::LoginLapsed } else { Trouble::Refused });
        };
        if let Phase::Diagnosing { id, index, .. } = &mut self.phase {
            (*id, *index) = (asked.0, Some(asked.1));
        }
    }

    pub(super) fn conclude(&mut self, accepted: &Accepted, rehearsed: Rehearsed) {
        let trouble = match rehearsed {
            Rehearsed::Accepted => Trouble::TurnedAway,
            Rehearsed::Refused => Trouble::LoginLapsed,
            Rehearsed::Unavailable => Trouble::BankUnavailable,
            Rehearsed::OtherPage => Trouble::OtherPage,
        };
        self.blame(accepted, trouble);
    }

    fn blame(&mut self, accepted: &Accepted, trouble: Trouble) {
        let Phase::Diagnosing { message, .. } = &self.phase else { return };
        self.explain(accepted, trouble.because(message));
    }
}
