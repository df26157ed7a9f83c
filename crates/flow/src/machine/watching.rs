//! Watching the bank's page until the borrower has logged in.

use std::{sync::Arc, time::Duration};

use zeroize::Zeroizing;

use super::{Machine, Order, Phase, visiting::Visits};
use crate::{
    Action, BankResponse, Event, HostKind, Trouble,
    ask::Accepted,
    bank::{Sighting, body_filters, cookie_queries},
    login::{Identity, Login, Rehearsed},
};

/// How long to wait for the page's other requests. With their values, the sessions needn't wait for each other.
const GRACE: Duration = Duration::from_millis(400);
/// How long the bank has to answer an ordinary request.
pub(super) const REHEARSAL_MS: u32 = 10_000;

/// The wait for one login.
#[derive(Default)]
pub(super) struct Watch {
    /// The login that won't do.
    old: Option<Identity>,
    awaited: Awaited,
    /// Whether the bank has answered something since the cookies were last asked for.
    has_news: bool,
    grace: Grace,
    pub visits: Visits,
    /// The bank's steps and the holes' values when the login was last tried.
    rehearsed: Option<(u64, Zeroizing<Vec<Option<String>>>)>,
}

/// What a watch is waiting for.
#[derive(Default)]
enum Awaited {
    /// The bank's next answer.
    #[default]
    News,
    /// Cookies that were asked for after this many of the bank's steps. They are at least as new as these sightings.
    Cookies { id: u32, steps: u64, sightings: Vec<Sighting> },
    /// Cookies, after the borrower has said that they are logged in.
    Claim { id: u32 },
    /// The bank's answer to the template's request at `index`, with this login.
    Rehearsal { id: u32, index: usize, login: Login },
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Grace {
    #[default]
    Unused,
    Running(u32),
    Over,
}

impl Machine {
    pub(super) fn open_bank(&mut self, accepted: &Accepted, old: Option<Identity>) {
        self.bank.reopen();
        self.phase = Phase::LoggingIn(Watch { old, ..Watch::default() }.into());
        self.prepare_ahead();
        // The ask may have expired.
        if matches!(self.phase, Phase::LoggingIn(_)) {
            self.show_logging_in();
            let (url, sites) = (accepted.login.to_string(), accepted.sites.clone());
            self.act(Action::OpenBank { url, sites, bodies: body_filters(accepted) });
        }
    }

    pub(super) fn show_logging_in(&mut self) {
        if let Phase::LoggingIn(watch) = &self.phase {
            let mut screen = self.names.logging_in(watch.old.is_some());
            screen.blocks.extend(self.accepted.iter().flat_map(|it| self.names.visits(&it.template)));
            self.show_waiting(screen);
        }
    }

    pub(super) fn await_another(&mut self, accepted: &Accepted) {
        self.open_bank(accepted, self.attempts.used.clone());
    }

    /// The borrower can say that they have logged in, to go on or to learn why the flow is still waiting.
    pub(super) fn take_borrowers_word(&mut self, accepted: &Accepted) {
        let id = self.read_cookies(accepted);
        self.watch_for(Awaited::Claim { id });
    }

    pub(super) fn hear_bank(&mut self, accepted: &Arc<Accepted>, event: Event) {
        match event {
            Event::BankOpened if matches!(self.phase, Phase::LoggingIn(_)) => {
                self.bank.is_open = true;
                self.look(accepted);
            }
            // Sessions are prepared while the page opens, so it may have come to cover their failure.
            Event::BankOpened if matches!(self.phase, Phase::Troubled(_)) => self.act(Action::Raise),
            Event::BankClosed => {
                self.bank.is_open = false;
                self.look(accepted);
            }
            Event::Navigating { window, url } => self.bank.navigating(window, url),
            Event::Redirected { request, to } => self.bank.redirected(accepted, &request, to),
            Event::RequestSent { request, headers } => self.bank.sent(&request, headers),
            Event::RequestBegun { request, body } => {
                let submits = self.bank.begun(accepted, request, body, self.now_ms);
                self.hint(submits.then_some(Order::Submitted));
            }
            Event::Answered { request, status } => {
                let is_news = self.bank.answered(accepted, &request, status);
                self.hint(is_news.then_some(Order::DialAhead));
                if is_news {
                    self.look(accepted);
                }
            }
            _ => {}
        }
    }

    /// Lets the prover work ahead. A handshake that the device cuts short would cost one of the login's few sessions.
    fn hint(&mut self, order: Option<Order>) {
        if let (Some(order), Phase::LoggingIn(_), true) = (order, &self.phase, self.is_in_front) {
            self.order(order);
        }
    }

    /// Looks at the login anew, as soon as the last look has ended.
    pub(super) fn look(&mut self, accepted: &Accepted) {
        let Phase::LoggingIn(watch) = &mut self.phase else { return };
        // A rehearsal can say no more than the bank's own answer to its script.
        if matches!(watch.awaited, Awaited::Rehearsal { .. })
            && Login::new(accepted, &self.bank.sightings(self.now_ms), &[]).is_served
        {
            (watch.awaited, watch.rehearsed) = (Awaited::News, None);
        }
        watch.has_news = !(matches!(watch.awaited, Awaited::News) && self.is_in_front);
        if !watch.has_news {
            let id = self.read_cookies(accepted);
            let sightings = self.bank.sightings(self.now_ms);
            self.watch_for(Awaited::Cookies { id, steps: self.bank.steps, sightings });
        }
    }

    pub(super) fn read_cookies(&mut self, accepted: &Accepted) -> u32 {
        let id = self.new_id();
        self.act(Action::ReadCookies { id, queries: cookie_queries(accepted) });
        id
    }

    /// Has the host make a request of the template's in the ordinary way, if it safely can. Gives its id and index.
    pub(super) fn rehearse(&mut self, accepted: &Accepted, login: &Login) -> Option<(u32, usize)> {
        let (index, request) = login.rehearsal(&accepted.template).filter(|_| self.rest_left().is_none())?;
        let id = self.set_timer(Duration::from_millis(REHEARSAL_MS.into()));
        self.act(Action::Fetch { id, request, timeout_ms: REHEARSAL_MS });
        Some((id, index))
    }

    pub(super) fn cookies_are(&mut self, accepted: &Arc<Accepted>, answered: u32, cookies: &[String]) {
        let login = || Login::new(accepted, &self.bank.sightings(self.now_ms), cookies);
        match &self.phase {
            Phase::LoggingIn(watch) => match watch.awaited {
                Awaited::Cookies { id, steps, ref sightings } if id == answered => {
                    let (seen, newest) = (Login::new(accepted, sightings, cookies), login());
                    // The page may have made the request meanwhile, and its own answer spares a rehearsal.
                    let is_under_way =
                        seen.is_under_way || newest.is_under_way || (newest.is_served && watch.has_news);
                    self.judge(accepted, Login { is_under_way, ..seen }, steps);
                }
                Awaited::Claim { id } if id == answered => self.judge_claim(accepted, login()),
                _ => {}
            },
            &Phase::Retrying(id) if id == answered => self.retry_with(accepted, login()),
            &Phase::Diagnosing { id, index: None, .. } if id == answered => {
                self.ask_directly(accepted, &login())
            }
            _ => {}
        }
    }

    pub(super) fn fetched(
        &mut self,
        accepted: &Arc<Accepted>,
        answered: u32,
        response: Option<BankResponse>,
    ) {
        response.iter().for_each(|response| self.heed(response));
        self.hear_of_visit(accepted, answered, response.as_ref());
        let verdict = |index: usize| Rehearsed::of(&accepted.template, index, response);
        match &self.phase {
            Phase::LoggingIn(watch) => match watch.awaited {
                Awaited::Rehearsal { id, index, ref login } if id == answered => match verdict(index) {
                    Rehearsed::Accepted if self.is_in_front => self.prove(accepted, login.clone()),
                    _ => self.keep_watching(accepted),
                },
                _ => {}
            },
            &Phase::Diagnosing { id, index: Some(index), .. } if id == answered => {
                self.conclude(accepted, verdict(index));
            }
            _ => {}
        }
    }

    pub(super) fn time_is_up(&mut self, accepted: &Arc<Accepted>, id: u32) {
        match &mut self.phase {
            Phase::LoggingIn(watch) if watch.grace == Grace::Running(id) => {
                watch.grace = Grace::Over;
                self.look(accepted);
            }
            _ if self.attempts.rest.is_some_and(|rest| rest.timer == id) => self.rest_is_over(accepted),
            _ => self.fetched(accepted, id, None),
        }
    }

    /// Carries on after the device has slept or changed its network, which may be why the last try failed.
    pub(super) fn resume_watching(&mut self, accepted: &Accepted) {
        let Phase::LoggingIn(watch) = &mut self.phase else { return };
        watch.rehearsed = None;
        self.prepare_ahead();
        self.look(accepted);
    }

    fn judge_claim(&mut self, accepted: &Arc<Accepted>, login: Login) {
        let Some(hindrance) = &login.hindrance else { return self.prove(accepted, login) };
        if self.open_page(accepted, &login, true) {
            self.show_logging_in();
            return self.watch_for(Awaited::News);
        }
        let is_hidden = self.start.host == HostKind::Extension && self.bank.is_hidden(accepted);
        let trouble = if is_hidden { Trouble::BankHidden } else { Trouble::NotLoggedIn };
        self.explain(accepted, trouble.because(hindrance));
    }

    /// Proves if the bank has accepted a new login, and asks the bank if it may have.
    fn judge(&mut self, accepted: &Arc<Accepted>, login: Login, steps: u64) {
        if login.hindrance.is_some() {
            self.lead_on(accepted, &login);
        }
        let Phase::LoggingIn(watch) = &mut self.phase else { return };
        if login.hindrance.is_some() || watch.old.as_ref() == Some(&login.identity) || !self.is_in_front {
            return self.keep_watching(accepted);
        }
        // The old login's requests would fill the other holes with another person's values.
        let replaced = watch.old.iter().flat_map(|old| old.iter()).filter(|it| !login.identity.contains(it));
        if self.bank.retire(&Vec::from_iter(replaced)) {
            watch.has_news = true;
            return self.keep_watching(accepted);
        }
        if login.is_served {
            return match watch.grace == Grace::Over
                || login.fills_all(&accepted.template)
                || !self.bank.is_open
            {
                true => self.prove(accepted, login),
                false => self.await_other_requests(accepted),
            };
        }
        // Many banks set their cookie before the login, so having it proves nothing.
        let state = Some((steps, login.holes(&accepted.template)));
        if login.is_under_way || watch.rehearsed == state {
            return self.keep_watching(accepted);
        }
        watch.rehearsed = state;
        match self.rehearse(accepted, &login) {
            Some((id, index)) => self.watch_for(Awaited::Rehearsal { id, index, login }),
            None => self.keep_watching(accepted),
        }
    }

    fn await_other_requests(&mut self, accepted: &Accepted) {
        if matches!(&self.phase, Phase::LoggingIn(watch) if watch.grace == Grace::Unused) {
            let id = self.set_timer(GRACE);
            if let Phase::LoggingIn(watch) = &mut self.phase {
                watch.grace = Grace::Running(id);
            }
        }
        self.keep_watching(accepted);
    }

    /// Ends a look that found no login.
    fn keep_watching(&mut self, accepted: &Accepted) {
        let Phase::LoggingIn(watch) = &mut self.phase else { return };
        watch.awaited = Awaited::News;
        if watch.has_news {
            self.look(accepted);
        } else if !self.bank.is_open && self.is_in_front {
            self.explain(accepted, Trouble::BankClosed.because(""));
        }
    }

    fn watch_for(&mut self, awaited: Awaited) {
        if let Phase::LoggingIn(watch) = &mut self.phase {
            watch.awaited = awaited;
        }
    }
}
