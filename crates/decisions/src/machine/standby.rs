//! Keeping a session prepared until its request is known, and making it ready as the login ends.

use std::{
    task::{Poll, ready},
    time::Duration,
};

use super::{
    actions::{Action, Notice, Planning, Work},
    attempt::Attempt,
    events::{Event, Link},
    preparing::Preparing,
    spare::Spare,
    state::State,
};
use crate::{Error, login::budget::StageView};

/// The pause before each set-up. A notary ends idle sessions when it needs the room, so replacements slow down
/// and then stop, and the request starts from cold.
const PAUSES_MS: [u64; 8] = [0, 100, 1000, 2000, 5000, 15_000, 30_000, 60_000];
/// Handshakes ahead of one request. Each that isn't used wastes its session's whole download.
const MAX_HANDSHAKES: u32 = 3;

pub struct Standby {
    repeatable: bool,
    login: Login,
    cue: Cue,
    /// How many sessions were lost or couldn't be had.
    setbacks: usize,
    handshakes: u32,
    phase: Phase,
}

enum Login {
    Pending,
    /// It ended at this time, but a hello is still under way.
    Ending(Duration),
    Over,
}

#[derive(PartialEq, PartialOrd)]
enum Cue {
    Pending,
    /// It has come, but a hello is still under way.
    Coming,
    Given,
    CalledOff,
}

enum Phase {
    Pausing(Duration),
    Planning,
    Preparing(Preparing),
    /// A session is set up. It gets a spare, like one that runs, if its notary falls silent or loses the log.
    Keeping(Box<Attempt<()>>, Kept),
    /// Waiting can't help. The driver is asked whether the login is at stake.
    Failing(Error),
    /// It has stopped trying, and only waits for the cue.
    Idle,
}

enum Kept {
    Prepared,
    Handshaking(StageView),
    Ready,
}

impl Standby {
    pub fn new(is_ahead: bool, repeatable: bool) -> Self {
        Self {
            repeatable,
            login: if is_ahead { Login::Pending } else { Login::Over },
            cue: Cue::Pending,
            setbacks: 0,
            handshakes: 0,
            phase: Phase::Pausing(Duration::ZERO),
        }
    }

    /// Is ready at the cue, with the session that it has then. A set-up or a handshake under way is seen through first.
    pub fn step(&mut self, state: &mut State, event: Event) -> Poll<Result<Option<Link>, Error>> {
        match (&event, &self.login) {
            (Event::LoginEnded, Login::Pending) => self.login = Login::Ending(state.now),
            (Event::Cued, _) => self.cue = Cue::Coming,
            (Event::CalledOff, _) => self.cue = Cue::CalledOff,
            _ => {}
        }
        let outcome = self.advance(state, event);
        let has_news = matches!(self.login, Login::Ending(_)) || self.cue == Cue::Coming;
        if outcome.is_ready() || !has_news || state.is_asking() {
            return outcome;
        }
        // A template's request may be known only later, but its borrower waits from here on.
        if let Login::Ending(at) = std::mem::replace(&mut self.login, Login::Over) {
            state.roster.end_login(at);
        }
        if self.cue == Cue::Coming {
            self.cue = Cue::Given;
        }
        if let Phase::Preparing(preparing) = &mut self.phase {
            preparing.stop();
        }
        self.advance(state, Event::Tick)
    }

    fn advance(&mut self, state: &mut State, mut event: Event) -> Poll<Result<Option<Link>, Error>> {
        let is_cued = self.cue >= Cue::Given;
        loop {
            self.phase = match (&mut self.phase, std::mem::take(&mut event)) {
                (Phase::Pausing(_) | Phase::Planning | Phase::Idle, _) if is_cued => {
                    return Poll::Ready(Ok(None));
                }
                (Phase::Preparing(_), _) if self.cue == Cue::CalledOff => return Poll::Ready(Ok(None)),
                (Phase::Keeping(attempt, Kept::Prepared | Kept::Ready), event) if is_cued => {
                    let has_ended =
                        matches!(event, Event::Lapsed(link) | Event::Failed(link, _) if link == attempt.link);
                    return Poll::Ready(Ok((!has_ended && !attempt.has_ended()).then_some(attempt.link)));
                }

                (Phase::Pausing(end), _) => {
                    ready!(state.wait_until(*end));
                    state.act(Action::Plan(Planning::Certain));
                    Phase::Planning
                }
                // The borrower's patience counts from the cue.
                (Phase::Planning, Event::Planned(Ok(plan))) => {
                    Phase::Preparing(Preparing::new(plan, Duration::MAX))
                }
                (Phase::Planning, Event::Planned(Err(error))) => self.prepared(state, Err(error)),
                (Phase::Preparing(preparing), event) => {
                    let outcome = ready!(preparing.step(state, &event));
                    self.prepared(state, outcome)
                }

                // A handshake is seen through whatever the cue says. Dropped halfway, it would cost the login a session.
                (Phase::Keeping(attempt, kept @ Kept::Prepared), Event::Permit(Ok(permit)))
                    if !attempt.has_ended() =>
                {
                    *kept = Kept::Handshaking(permit.view());
                    self.handshakes += 1;
                    state.act(Action::Work(attempt.link, Work::Handshake(permit)));
                    continue;
                }
                (Phase::Keeping(attempt, kept @ Kept::Handshaking(_)), Event::Done(link))
                    if link == attempt.link =>
                {
                    *kept = Kept::Ready;
                    state[link].is_ready = true;
                    state.report(Notice::Ready);
                    state.act(Action::Work(link, Work::Hold { is_replaceable: self.repeatable }));
                    continue;
                }
                (Phase::Keeping(attempt, kept), event) => {
                    let link = attempt.link;
                    let lapse = matches!(event, Event::Lapsed(lapsed) if lapsed == link).then_some(());
                    match (ready!(attempt.step(state, &event, lapse)), kept) {
                        (Err(error), Kept::Handshaking(stage)) => {
                            // If the server is at fault, the request's own session will say so.
                            drop(state.failed(link, stage.get(), error, true));
                        }
                        (Err(_), _) | (_, Kept::Prepared) => {
                            let now = state.now;
                            let (roster, peer) = state.roster_and(link);
                            roster.chooser.doubt(&peer.address, now);
                            self.setbacks += 1;
                        }
                        (Ok(()), _) => {}
                    }
                    state.act(Action::Leave(link));
                    let spare = attempt.take_spare();
                    self.replace(state, link, spare)
                }

                // The request's own session will meet the same failure, once the login has paid. If a notary could end
                // the proof sooner, a caller that starts again would make a wrong guess free.
                (Phase::Failing(_), Event::LoginAtStake(true)) => Phase::Idle,
                (Phase::Failing(error), Event::LoginAtStake(false)) => {
                    return Poll::Ready(Err(error.clone()));
                }
                _ => return Poll::Pending,
            };
        }
    }

    /// What follows an attempt to prepare a session.
    fn prepared(&mut self, state: &mut State, outcome: Result<Option<Link>, Error>) -> Phase {
        state.attempts.forget_mishaps();
        let link = match outcome {
            Ok(Some(link)) => link,
            Ok(None) => return self.start_over(state),
            Err(error) if error.retry_after().is_none() => {
                state.close_all_but(None);
                state.act(Action::CheckLogin);
                return Phase::Failing(error);
            }
            Err(_) => {
                state.roster.chooser.forget_failures();
                self.setbacks += 1;
                return self.start_over(state);
            }
        };
        state.close_all_but(Some(link));
        if self.cue == Cue::Pending {
            state.report(Notice::Prepared);
        }
        let attempt = Attempt::new(state, link, Work::Hold { is_replaceable: self.repeatable });
        if self.cue == Cue::Pending && self.handshakes < MAX_HANDSHAKES {
            state.act(Action::AwaitSubmission(link));
        }
        Phase::Keeping(attempt, Kept::Prepared)
    }

    /// What follows a session that was lost while it was kept.
    fn replace(&self, state: &mut State, lost: Link, spare: Option<Spare>) -> Phase {
        let Some(spare) = spare else { return self.start_over(state) };
        let mut preparing = Preparing::new(state[lost].plan(), Duration::MAX).adopting(spare);
        if self.cue >= Cue::Given {
            preparing.stop();
        }
        state.close(lost);
        Phase::Preparing(preparing)
    }

    fn start_over(&self, state: &mut State) -> Phase {
        state.close_all_but(None);
        let pause = PAUSES_MS.get(self.setbacks).copied().map(Duration::from_millis);
        pause.map_or(Phase::Idle, |pause| Phase::Pausing(state.now + pause))
    }
}
