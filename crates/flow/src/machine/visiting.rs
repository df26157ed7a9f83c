//! Opening the bank's page that makes a template's request, once the borrower has logged in.
//!
//! Leaving the login page too soon would break the login. So a page is opened only if the borrower says that they are in,
//! if the bank has served another of the requests, or if it now serves an address that it refused before.

use std::time::Duration;

use blindnotary_template::Visit;

use super::{Machine, Phase, watching::REHEARSAL_MS};
use crate::{Action, BankResponse, SeenRequest, ask::Accepted, bank::body_filters, login::Login};

/// How long the page after the login has to make the request by itself.
const SETTLING: Duration = Duration::from_secs(1);
/// How often the bank is asked whether the borrower is in: before the login is submitted, and after. An address may act
/// and then redirect, which looks like a refusal.
const MOST_PROBES: usize = 2;

/// What is known of the way to the template's pages, during one login.
#[derive(Default)]
pub(super) struct Visits {
    state: State,
    /// The bank's answered submissions at each probe.
    probes: Vec<u64>,
    was_refused: bool,
    /// The index of each request whose page has been opened, and whether that was on the borrower's word.
    opened: Vec<(usize, bool)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Outside,
    /// The host owes the answer with this id.
    Probing(u32),
    /// The bank serves the page to anybody, so a probe tells nothing.
    Blind,
    /// The borrower is in, and the timer with this id is running.
    Settling(u32),
    Inside,
}

impl Visits {
    fn next<'a>(&self, accepted: &'a Accepted, login: &Login, on_word: bool) -> Option<(usize, &'a Visit)> {
        let due = login.unmade.iter().filter(|&&index| !self.opened.contains(&(index, on_word)));
        let mut due = due.filter_map(|&index| Some((index, accepted.template.request(index).visit()?)));
        due.find(|(_, visit)| on_word || is_bare(&visit.url))
    }
}

/// Whether `url` has no query and no figure after its host. The consent has every address, but any other is also fetched
/// only once, when the borrower says so.
fn is_bare(url: &str) -> bool {
    let target = url.splitn(4, '/').nth(3).unwrap_or_default();
    !url.contains(['?', ';']) && !target.contains(|it: char| it.is_ascii_digit())
}

impl Machine {
    fn visits(&mut self) -> Option<&mut Visits> {
        if let Phase::LoggingIn(watch) = &mut self.phase { Some(&mut watch.visits) } else { None }
    }

    /// Takes the next step towards a page whose request the `login` still lacks.
    pub(super) fn lead_on(&mut self, accepted: &Accepted, login: &Login) {
        let is_quiet =
            self.is_in_front && self.bank.is_open && !self.bank.is_answering() && self.rest_left().is_none();
        let (steps, submissions) = (self.bank.steps, self.bank.answered_submissions);
        let Some(visits) = self.visits().filter(|_| is_quiet) else { return };
        let Some((_, visit)) = visits.next(accepted, login, false) else { return };
        // A probe before the login page has come could replace that page's cookie.
        let is_new =
            steps > 0 && visits.probes.last() != Some(&submissions) && visits.probes.len() < MOST_PROBES;
        let is_in = login.is_served && visits.opened.iter().all(|it| !login.unmade.contains(&it.0));
        let state = match visits.state {
            State::Inside => {
                self.open_page(accepted, login, false);
                return;
            }
            State::Outside | State::Blind if is_in => State::Settling(self.set_timer(SETTLING)),
            State::Outside if is_new => {
                visits.probes.push(submissions);
                let id = self.set_timer(Duration::from_millis(REHEARSAL_MS.into()));
                let (method, url) = ("GET".to_owned(), visit.url.clone());
                let request = SeenRequest { method, url, headers: Vec::new(), body: None };
                self.act(Action::Fetch { id, request, timeout_ms: REHEARSAL_MS });
                State::Probing(id)
            }
            _ => return,
        };
        self.visits().into_iter().for_each(|it| it.state = state);
    }

    /// Opens the next page that is due, and says whether there was one.
    pub(super) fn open_page(&mut self, accepted: &Accepted, login: &Login, on_word: bool) -> bool {
        let Some(visits) = self.visits() else { return false };
        let Some((index, Visit { url, .. })) = visits.next(accepted, login, on_word) else { return false };
        visits.opened.extend([(index, false), (index, on_word)]);
        // The next page waits until this one has had its request served.
        visits.state = State::Blind;
        self.bank.is_open = true;
        let (url, sites) = (url.clone(), accepted.sites.clone());
        self.act(Action::OpenBank { url, sites, bodies: body_filters(accepted) });
        true
    }

    /// Takes in a probe's `response`, or the end of a timer, if this `id` is awaited.
    pub(super) fn hear_of_visit(&mut self, accepted: &Accepted, id: u32, response: Option<&BankResponse>) {
        let Some(visits) = self.visits() else { return };
        let state = match (visits.state, response.map(|it| it.status)) {
            (State::Settling(own), _) if own == id => State::Inside,
            (State::Probing(own), status) if own == id => match status {
                Some(200) if visits.was_refused => State::Settling(self.set_timer(SETTLING)),
                Some(200) => State::Blind,
                _ => {
                    visits.was_refused |= matches!(status, Some(0 | 300..=403));
                    State::Outside
                }
            },
            _ => return,
        };
        self.visits().into_iter().for_each(|it| it.state = state);
        self.look(accepted);
    }
}
