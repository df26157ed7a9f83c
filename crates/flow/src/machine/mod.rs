//! The flow's state machine. It is handed inputs and the time, and hands back what the host and the prover should do.
//!
//! ```text
//! Consent ─▶ LoggingIn ─▶ Proving ─▶ Reviewing ─▶ Delivering ─▶ Over
//!               ▲  │         │           │
//!               │  ▼         ▼           │
//!               └─ Troubled ◀────────────┘
//! ```
//!
//! A template with a POST stops at `Approving` before each proof. Each file here has the transitions of one stretch of that way.

mod accounts;
mod approval;
mod delivery;
mod proving;
mod resting;
mod reviewing;
mod visiting;
mod watching;

use std::{sync::Arc, time::Duration};

use blindnotary_client::AttemptId;
use blindnotary_template::Values;

use self::{accounts::Picking, delivery::Delivering, proving::Attempts, reviewing::Review, watching::Watch};
use crate::{
    AccountIndex, Action, Choice, Delivery, Event, FailureReport, HostKind, Screen, Sockets, Start, Trouble,
    ask::Accepted,
    bank::Bank,
    login::Login,
    screens::{Names, review::Disclosure},
    trouble::{Diagnosis, Failure},
};

/// Something that has happened.
pub(crate) enum Input {
    Host(Event),
    Prover(News),
    /// The [`Output::Timer`] with this id has run out.
    Timer(u32),
}

/// Something to be done, in order.
pub(crate) enum Output {
    Host(Action),
    Prover(Order),
    Sockets(Sockets),
    Timer { id: u32, after: Duration },
}

/// What the prover should do. It makes one proof at a time.
pub(crate) enum Order {
    /// Begin a proof, and keep its sessions ready until it has a login. `unclaimed` is the stored count of the
    /// handshakes that failed before any login, and `pick` the account that the borrower has chosen.
    Prepare { accepted: Arc<Accepted>, attempt: AttemptId, unclaimed: u32, pick: Option<(String, usize)> },
    /// The login may end soon, so dial the relays.
    DialAhead,
    /// A login has been submitted, so do the handshakes.
    Submitted,
    /// Fetch the pages with this login, which has lost this many sessions.
    LogIn { values: Values, lost: u32 },
    /// End any proof, and forget the login and the pages. No order follows.
    Stop,
}

/// A proof, and what it shows.
pub(crate) struct Finished {
    pub proof: Vec<u8>,
    pub disclosure: Disclosure,
    /// How old a lender would have found it when its last page arrived.
    pub age: Duration,
}

/// What the prover has found.
pub(crate) enum News {
    Progress(String),
    /// What the login's count of lost sessions would be if the program ended now.
    LoginLost(u32),
    /// What the count of handshakes that failed before any login would be.
    UnclaimedLost(u32),
    /// What the proof will show, unless its session fails.
    Preview(Disclosure),
    Ended(Result<Finished, Failure>),
}

enum Phase {
    /// The host is asked whether it may read the bank's sites.
    CheckingAccess,
    Consent {
        has_access: bool,
    },
    /// The borrower has agreed, and the browser is asking them too.
    AskingAccess,
    LoggingIn(Box<Watch>),
    /// The borrower is shown the POSTs that this login would send again.
    Approving(Box<Login>),
    /// The cookies with this id are being read, to try the same login again.
    Retrying(u32),
    /// The bank has asked for a pause, and the same login is tried at its end.
    Resting,
    /// A proof was cut off, and starts again once the device is awake and online.
    Interrupted,
    Proving,
    /// The bank didn't give a session the page, and is being asked from this device. The host owes cookies with this
    /// id, or the answer to the template's request at `index`.
    Diagnosing {
        id: u32,
        index: Option<usize>,
        message: String,
    },
    Reviewing(Box<Review>),
    /// A trouble is on the screen, with what may be reported of it.
    Troubled(Option<FailureReport>),
    Delivering(Delivering),
    Over,
}

/// One ask's flow.
pub(crate) struct Machine {
    start: Start,
    /// None if the ask was refused, and once the login has been wiped. Nothing can be watched or proved without it.
    accepted: Option<Arc<Accepted>>,
    names: Names,
    phase: Phase,
    bank: Bank,
    attempts: Attempts,
    screen: Option<Screen>,
    /// Whether a press on the screen would count. Only the first does.
    takes_presses: bool,
    is_online: bool,
    is_in_front: bool,
    /// The id of the newest counts that the host has yet to store.
    unstored: Option<u32>,
    /// Whether the counts that the host last gave or was given have a row. Storing none over none would only cost time.
    host_has_rows: bool,
    /// Random, for the names of rows and the ids of attempts.
    seed: [u8; 16],
    last_id: u32,
    now_ms: u64,
    outputs: Vec<Output>,
}

impl Machine {
    /// Begins a flow. Times are in milliseconds since 1970, so that they go on while a device sleeps.
    pub fn new(start: Start, seed: [u8; 16], now_ms: u64) -> (Self, Vec<Output>) {
        let accepted = Accepted::new(&start, now_ms);
        let mut machine = Self {
            names: Names {
                host: start.host,
                market: start.settings.name.clone(),
                bank: "your bank".to_owned(),
            },
            host_has_rows: start.counts.has_rows(),
            start,
            accepted: None,
            phase: Phase::CheckingAccess,
            bank: Bank::default(),
            attempts: Attempts::default(),
            screen: None,
            takes_presses: false,
            is_online: true,
            is_in_front: true,
            unstored: None,
            seed,
            last_id: 0,
            now_ms,
            outputs: Vec::new(),
        };
        machine.drop_expired_parcels();
        match accepted {
            Ok(accepted) => machine.begin(accepted.into()),
            Err(error) => machine.stop(&Failure::from(error).diagnose(None, true)),
        }
        let outputs = std::mem::take(&mut machine.outputs);
        (machine, outputs)
    }

    pub fn handle(&mut self, input: Input, now_ms: u64) -> Vec<Output> {
        self.now_ms = now_ms;
        if !matches!(self.phase, Phase::Over) {
            self.drop_expired_parcels();
        }
        match (input, self.accepted.clone()) {
            _ if matches!(self.phase, Phase::Over) => {}
            (Input::Host(event), _) => self.hear(event),
            (Input::Prover(news), Some(accepted)) => self.hear_prover(&accepted, news),
            (Input::Prover(_), None) => {}
            (Input::Timer(id), Some(accepted)) => self.time_is_up(&accepted, id),
            (Input::Timer(id), None) => self.pause_is_over(id),
        }
        std::mem::take(&mut self.outputs)
    }

    /// Fails, with the reason, unless a notary or a relay may be dialled at this URL.
    pub fn check_dial(&self, url: &str) -> Result<(), String> {
        self.accepted.as_ref().ok_or("the flow is over")?.check_dial(&self.start.settings, url)
    }

    pub fn template(&self) -> Option<&blindnotary_template::Template> {
        self.accepted.as_ref().map(|accepted| &accepted.template)
    }

    fn begin(&mut self, accepted: Arc<Accepted>) {
        accepted.bank().clone_into(&mut self.names.bank);
        self.accepted = Some(accepted.clone());
        if self.start.host == HostKind::Extension {
            return self.act(Action::CheckAccess { sites: accepted.sites.clone() });
        }
        if !self.deliver_kept(&accepted) {
            // An app that was killed in an earlier flow has left that login behind.
            self.act(Action::Wipe);
            self.access_is(&accepted, true);
        }
    }

    fn hear(&mut self, event: Event) {
        match event {
            Event::Pressed { screen, choice, checked } => self.pressed(screen, choice, checked),
            Event::Delivered { arrived } => self.delivered(arrived),
            Event::Network { online } => self.device_is(online, self.is_in_front),
            Event::Background => self.device_is(self.is_online, false),
            Event::Foreground if self.is_in_front => {}
            Event::Foreground => self.device_is(self.is_online, true),
            // A page hangs up once it has its answer.
            Event::AskerGone if matches!(self.phase, Phase::Delivering(_)) => {}
            Event::Withdrawn => self.close(false),
            Event::AskerGone => self.stop(&Trouble::AskerGone.because("")),
            Event::Failed { .. } if matches!(self.phase, Phase::Delivering(_)) => self.delivered(false),
            Event::Failed { message } if self.accepted.is_some() => {
                self.stop(&Trouble::Internal.because(message))
            }
            _ => {
                if let Some(accepted) = self.accepted.clone() {
                    self.hear_answer(&accepted, event);
                }
            }
        }
    }

    fn hear_answer(&mut self, accepted: &Arc<Accepted>, event: Event) {
        match event {
            Event::Access { granted } => self.access_is(accepted, granted),
            Event::CountsStored { id } => self.counts_are_stored(accepted, id),
            // Nothing of the bank's is kept before consent.
            _ if matches!(
                self.phase,
                Phase::CheckingAccess | Phase::Consent { .. } | Phase::AskingAccess
            ) => {}
            Event::Cookies { id, headers } => {
                self.cookies_are(accepted, id, &zeroize::Zeroizing::new(headers))
            }
            Event::Fetched { id, response } => self.fetched(accepted, id, response),
            _ => self.hear_bank(accepted, event),
        }
    }

    fn access_is(&mut self, accepted: &Arc<Accepted>, granted: bool) {
        let screen = match self.phase {
            Phase::CheckingAccess => {
                let mut screen = self.names.consent(accepted, granted);
                self.names.tell_of_errands(&accepted.template, &mut screen);
                self.names.ask_about_bodies(&accepted.template, &mut screen);
                screen
            }
            Phase::AskingAccess if granted => return self.open_bank(accepted, None),
            Phase::AskingAccess => self.names.no_access(&accepted.sites),
            _ => return,
        };
        self.phase = Phase::Consent { has_access: granted };
        self.show(screen);
    }

    fn pressed(&mut self, id: u32, choice: Choice, is_checked: bool) {
        let screen = self.screen.iter().filter(|screen| screen.id == id && self.takes_presses);
        let mut buttons = screen.flat_map(|screen| &screen.buttons);
        if !buttons.any(|button| button.choice == choice && (is_checked || !button.needs_check)) {
            return;
        }
        if choice == Choice::Another {
            self.attempts.picking = Picking::default();
        }
        self.takes_presses = choice == Choice::ShowBank || matches!(self.phase, Phase::Delivering(_));
        match (choice, &self.phase, &self.accepted.clone()) {
            (Choice::Leave | Choice::Update, ..) => self.close(choice == Choice::Update),
            (_, Phase::Delivering(_), _) => self.deliver_again(),
            (_, _, None) => {}
            (_, Phase::Reviewing(_), Some(accepted)) => self.decide(accepted, choice),
            (Choice::Agree, Phase::Approving(login), Some(accepted)) => {
                self.prove_approved(accepted, Login::clone(login));
            }
            (Choice::Agree, Phase::Consent { has_access: false }, _) => self.phase = Phase::AskingAccess,
            (Choice::Agree | Choice::LogIn, _, Some(accepted)) => self.open_bank(accepted, None),
            (Choice::Another, _, Some(accepted)) => self.await_another(accepted),
            (Choice::ShowBank, ..) => self.act(Action::ShowBank),
            (Choice::LoggedIn, _, Some(accepted)) => self.take_borrowers_word(accepted),
            (Choice::Retry, _, Some(accepted)) => self.retry(accepted),
            (Choice::Report, Phase::Troubled(Some(report)), _) => {
                self.deliver(Delivery::Report(report.clone()))
            }
            (Choice::Account(AccountIndex(index)), _, Some(accepted)) => self.try_account(accepted, index),
            (Choice::Report | Choice::Share, ..) => {}
        }
    }

    /// Shows a trouble that the flow may yet get past.
    fn explain(&mut self, accepted: &Accepted, diagnosis: Diagnosis) {
        let Some((mut diagnosis, next_account)) = self.after_account(accepted, diagnosis) else { return };
        // Once may be maintenance or a spent token. Twice running points to the relay's address.
        let is_turned_away = diagnosis.trouble == Trouble::TurnedAway;
        let is_again =
            std::mem::replace(&mut self.attempts.was_turned_away, is_turned_away) && is_turned_away;
        if is_again && self.start.host != HostKind::NativeApp {
            diagnosis = Trouble::TiedToAddress.because(diagnosis.detail);
        }
        self.attempts.restarts = 0;
        let (template, mismatch) = (hex::encode(accepted.template.hash()), diagnosis.mismatch.clone());
        let attempt = self.attempt().to_string();
        let report = diagnosis.report.map(|failure| FailureReport { template, failure, mismatch, attempt });
        self.phase = Phase::Troubled(report);
        self.act(Action::Raise);
        let remedies = Vec::from_iter(diagnosis.trouble.remedies().iter().copied().chain(next_account));
        self.show(self.names.trouble(&diagnosis, Some(&accepted.template), &remedies));
    }

    /// Shows a trouble after which the borrower can only leave.
    fn stop(&mut self, diagnosis: &Diagnosis) {
        self.wipe();
        self.phase = Phase::Troubled(None);
        self.act(Action::Raise);
        let remedies = diagnosis.trouble.remedies().iter().copied().filter(|&it| it == Choice::Update);
        self.show(self.names.trouble(diagnosis, None, &Vec::from_iter(remedies)));
    }

    /// Ends all work on the login, and forgets it.
    fn wipe(&mut self) {
        if self.accepted.take().is_none() {
            return;
        }
        self.bank = Bank::default();
        self.attempts = Attempts::default();
        // No count is stored from now on, so nothing more may leave.
        self.outputs.push(Output::Sockets(Sockets::Shut));
        self.order(Order::Stop);
        self.act(Action::Wipe);
    }

    fn close(&mut self, look_for_update: bool) {
        self.wipe();
        self.phase = Phase::Over;
        self.screen = None;
        self.act(Action::Close { look_for_update });
    }

    fn show(&mut self, screen: Screen) {
        let screen = Screen { id: self.new_id(), ..screen };
        self.screen = Some(screen.clone());
        self.takes_presses = true;
        self.act(Action::Show { screen: screen.into() });
    }

    /// Changes a part of the screen on which no press depends.
    fn amend(&mut self, change: impl FnOnce(&mut Screen)) {
        let Some(screen) = &mut self.screen else { return };
        change(screen);
        let screen = screen.clone().into();
        self.act(Action::Show { screen });
    }

    fn act(&mut self, action: Action) {
        self.outputs.push(Output::Host(action));
    }

    fn order(&mut self, order: Order) {
        self.outputs.push(Output::Prover(order));
    }

    fn set_timer(&mut self, after: Duration) -> u32 {
        let id = self.new_id();
        self.outputs.push(Output::Timer { id, after });
        id
    }

    fn new_id(&mut self) -> u32 {
        self.last_id = self.last_id.wrapping_add(1);
        self.last_id
    }
}
