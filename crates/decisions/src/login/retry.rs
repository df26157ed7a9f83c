//! The rules for trying again, and the record of one request that they go by.

use crate::{
    Advice, Error, Kind, Party,
    login::{
        budget::{Budget, Permit, Stage},
        effects::Effects,
        secrets::Secrets,
    },
};

/// Sessions of one request that may fail at any stage.
const MAX_FAILED: usize = 6;
/// Sessions of one request that may end early at no cost to the login, having been committed during a pause or
/// cut off by a relay or a long wait. A notary that guesses right goes unseen in them, so they are few.
const MAX_FREE: usize = 2;

/// A session that failed.
pub struct Setback {
    /// How far the session had got.
    pub stage: Stage,
    /// How it failed.
    pub error: Error,
}

/// What has become of one request so far, across its redirects.
pub struct Attempts {
    budget: Budget,
    /// Whether the caller keeps the budget. Otherwise its next call may come from another process.
    caller_counts: bool,
    /// The weakest that its sessions have had to hide.
    secrets: Secrets,
    /// See [`Effects::is_declared_guessable`].
    pub is_declared_guessable: bool,
    setbacks: Vec<Setback>,
    /// The method of a request that mustn't be sent twice, once it may have arrived.
    delivered: Option<String>,
}

/// Asks a login's budget for one more session.
pub struct PermitRequest {
    budget: Budget,
    secrets: Secrets,
}

impl PermitRequest {
    /// Waits until the login's other sessions leave room for one more to fail. Fails once the budget is spent.
    pub async fn granted(self) -> Result<Permit, Error> {
        self.budget.permit(self.secrets).await.ok_or_else(login_spent)
    }
}

fn login_spent() -> Error {
    Error::new(Kind::LoginSpent, Party::Local, "no more sessions with this login may fail")
}

impl Default for Attempts {
    /// Those of a request whose login isn't known yet.
    fn default() -> Self {
        Self::new(Budget::default(), false)
    }
}

impl Attempts {
    /// With none made yet. `caller_counts` says whether the caller keeps the `budget` across calls.
    pub fn new(budget: Budget, caller_counts: bool) -> Self {
        Self {
            budget,
            caller_counts,
            secrets: Secrets::Random,
            is_declared_guessable: false,
            setbacks: Vec::new(),
            delivered: None,
        }
    }

    /// The login's count of lost sessions.
    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    /// Fails if no session will ever get a permit, so that none is set up in vain.
    pub fn check_unspent(&self) -> Result<(), Error> {
        if self.left() == 0 { Err(self.conclude(login_spent())) } else { Ok(()) }
    }

    /// Holds the next sessions to the limit of these secrets too.
    pub fn hides(&mut self, secrets: Secrets) {
        self.secrets = self.secrets.min(secrets);
    }

    /// How many more sessions may fail once a guess was possible.
    fn left(&self) -> u32 {
        self.budget.left(self.secrets)
    }

    /// A fresh start for another request of the same login.
    pub fn fork(&self) -> Self {
        Self {
            is_declared_guessable: self.is_declared_guessable,
            ..Self::new(self.budget.clone(), self.caller_counts)
        }
    }

    /// Goes on from the history of a session whose place this request takes.
    pub fn having(mut self, earlier: Self) -> Self {
        self.absorb(earlier);
        self
    }

    /// Takes in the history of another request of the same proof.
    pub fn absorb(&mut self, other: Self) {
        self.hides(other.secrets);
        self.setbacks.extend(other.setbacks);
        self.delivered = self.delivered.take().or(other.delivered);
    }

    /// Forgets what went wrong while sessions were only being prepared, except what counts against the login,
    /// and that a notary was caught.
    pub fn forget_mishaps(&mut self) {
        self.setbacks
            .retain(|setback| setback.stage.is_costly() || setback.error.cause() == Kind::NotaryMisbehaved);
    }

    /// Of two requests' failures, the one to report: the first, unless the second is a caught notary.
    pub fn graver(first: Option<Error>, second: Error) -> Error {
        match first {
            Some(first) if second.cause() == Kind::NotaryMisbehaved => first.after(&second),
            first => first.unwrap_or(second),
        }
    }

    /// Asks the budget for leave to run one more session.
    pub fn request_permit(&self) -> PermitRequest {
        PermitRequest { budget: self.budget.clone(), secrets: self.secrets }
    }

    /// Whether no other session could follow the next one, should that fail once a guess was possible.
    pub fn is_last_chance(&self) -> bool {
        self.left() <= 1 || self.setbacks.len() + 1 >= MAX_FAILED
    }

    /// Whether another session could follow the next one, should that end early with its notary cleared.
    pub fn may_repeat_for_free(&self) -> bool {
        let free = self.setbacks.iter().filter(|setback| setback.stage.is_excused()).count();
        free < MAX_FREE && self.setbacks.len() + 1 < MAX_FAILED
    }

    /// A request that mustn't be sent twice may have reached the server.
    pub fn delivered(&mut self, method: &str) {
        self.delivered = Some(method.to_owned());
    }

    /// Records a failed session, whose permit has been dropped. Returns the error to end with, unless another
    /// session may follow. `repeatable` says whether its request may be sent twice.
    pub fn failed(&mut self, setback: Setback, repeatable: bool) -> Result<&Setback, Error> {
        let another_may_do_better = matches!(setback.error.party(), Party::Notary | Party::Log)
            || matches!(
                setback.error.cause(),
                Kind::RelayLost | Kind::Paused | Kind::HungUp | Kind::Unshared
            );
        if !another_may_do_better || (setback.stage >= Stage::Sent && !repeatable) {
            return Err(setback.error);
        }
        if self.left() == 0 || self.setbacks.len() + 1 >= MAX_FAILED {
            let last = format!("that was attempt {}, the last", self.setbacks.len() + 1);
            return Err(setback.error.noting(last));
        }
        self.setbacks.push(setback);
        Ok(&self.setbacks[self.setbacks.len() - 1])
    }

    /// Records that a session's notary was caught, though the session was served.
    pub fn caught(&mut self, error: Error) {
        self.setbacks.push(Setback { stage: Stage::SetUp, error });
    }

    /// Why each session failed.
    pub fn errors(&self) -> impl DoubleEndedIterator<Item = &Error> {
        self.setbacks.iter().map(|setback| &setback.error)
    }

    /// How many of the attempts counted against the login.
    pub fn sessions_lost(&self) -> u32 {
        self.budget.spent()
    }

    /// Every failure leaves through here, once no session is under way, so no advice can get past the bound.
    pub fn conclude(&self, last: Error) -> Error {
        let mut effects = self.effects();
        // A server that can't be notarized would fail the next login too, and `give_up` invites no further call.
        let is_hopeless = last.advice() == Advice::GiveUp && last.party() == Party::Server;
        if is_hopeless
            && self.budget.spent() <= 1
            && self.left() > 0
            && self.setbacks.iter().all(|it| it.stage == Stage::SetUp)
        {
            effects.needs_new_login = false;
        }
        // A later mishap must not hide that a notary was caught cheating.
        let error = match (
            self.errors().find(|error| error.cause() == Kind::NotaryMisbehaved),
            self.errors().rfind(|earlier| earlier.to_string() != last.to_string()),
        ) {
            (Some(cheating), _) => last.after(cheating),
            (None, Some(earlier)) => last.noting(format_args!("before that, {earlier}")),
            (None, None) => last,
        };
        effects.advise(error)
    }

    /// What the call has done so far.
    pub fn effects(&self) -> Effects {
        // A relay or a server that failed in call after call would otherwise give a notary any number of sessions.
        let was_cut_off = |it: &Setback| {
            it.stage.is_excused() && matches!(it.error.cause(), Kind::RelayLost | Kind::HungUp)
        };
        let lost_some = self.budget.spent() > 0 || self.setbacks.iter().any(was_cut_off);
        Effects {
            delivered: self.delivered.clone(),
            needs_new_login: self.left() == 0 || (lost_some && !self.caller_counts),
            has_short_secret: self.secrets == Secrets::Guessable,
            is_declared_guessable: self.is_declared_guessable,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{error::SOON, login::budget::tests::run_to};

    /// How far the session got, if there was one, and the error.
    type Failure = (Option<Stage>, Error);

    /// Every way in which one session can fail, or be refused.
    fn failures() -> Vec<Failure> {
        let mut all = vec![(None, Error::new("busy", Party::Notary, "busy").refused_for(SOON))];
        for stage in [Stage::SetUp, Stage::Exposed, Stage::Sent] {
            all.extend(
                [
                    Error::new(Kind::NotaryLost, Party::Notary, "lost").transient(),
                    Error::new(Kind::NotaryMisbehaved, Party::Notary, "caught"),
                    Error::new(Kind::Truncated, Party::Server, "cut").transient(),
                    Error::new(Kind::RelayLost, Party::Relay, "relay").transient(),
                ]
                .map(|error| (Some(stage), error)),
            );
        }
        all
    }

    /// Plays the failures until the call ends. Returns its error, and the failures that it met.
    fn play<'a>(mut attempts: Attempts, script: &[&'a Failure]) -> Option<(Error, Vec<&'a Failure>)> {
        for (index, (stage, error)) in script.iter().enumerate() {
            let end = match *stage {
                None => Some(error.clone()),
                Some(stage) => {
                    drop(run_to(&attempts.budget, stage));
                    attempts.failed(Setback { stage, error: error.clone() }, true).err()
                }
            };
            if let Some(end) = end {
                return Some((attempts.conclude(end), script[..=index].to_vec()));
            }
        }
        None
    }

    #[test]
    fn no_sequence_of_failures_advises_a_retry_that_could_pass_the_bound() {
        let failures = failures();
        let mut ended = 0;
        for number in 0..failures.len().pow(4) {
            let digit = |place| &failures[number / failures.len().pow(place) % failures.len()];
            for caller_counts in [false, true] {
                let budget = Budget::default();
                let attempts = Attempts::new(budget.clone(), caller_counts);
                let Some((error, met)) = play(attempts, &[0, 1, 2, 3].map(digit)) else { continue };
                let lost = met.iter().filter(|(stage, _)| stage.is_some_and(Stage::is_costly)).count();
                assert!(lost <= 3 && lost == budget.spent() as usize);
                let must_log_in = lost == 3 || (lost > 0 && !caller_counts);
                assert_eq!(error.advice() == Advice::LogInAgain, must_log_in, "{error}");
                assert!(!(must_log_in && error.is_refusal()));
                let caught = met.iter().any(|(_, error)| error.cause() == Kind::NotaryMisbehaved);
                assert_eq!(error.cause() == Kind::NotaryMisbehaved, caught, "{error}");
                ended += 1;
            }
        }
        assert!(ended > 50_000);
    }
}
