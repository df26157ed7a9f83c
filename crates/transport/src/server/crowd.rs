//! A client's own connections to one server, which may allow an address only a few at once.
//!
//! Nothing tells that limit, so connections are made as they are needed. One that the server drops unanswered waits until
//! the client has fewer, and is made again. The drop is believed only when it recurs with no other connection open.

use std::{sync::Arc, time::Duration};

use blindnotary_decisions::{Error, Party, watched::Watched};
use blindnotary_tls as tls;

use crate::{Platform, platform::within, server::Said};

/// The pause before a dropped connection is made again, in which the server learns that another has ended.
pub(super) const SPACING: Duration = Duration::from_millis(100);
/// The pauses after drops that met no company, at a server that is known to answer. A busy one learns of an end late.
const LATER_SPACINGS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(2)];
/// A dial that takes longer than this to fail has timed out, and wasn't turned away.
const DROPPED_WITHIN: Duration = Duration::from_secs(5);
/// How long a dropped connection waits for the others in all. A template's pages have no longer.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// How long a new connection leaves the way clear for one that is being made again.
const RIGHT_OF_WAY: Duration = Duration::from_secs(2);
/// How often one connection is made again.
const MAX_REDIALS: u32 = 10;

/// The connections to one server. Clones share them.
#[derive(Clone, Default)]
pub struct Crowd(Arc<Watched<State>>);

#[derive(Default)]
struct State {
    /// With their ids, the oldest first.
    places: Vec<(u64, Stage)>,
    next_id: u64,
    ended: Ended,
}

/// How many connections have ended, and how many of them the server had answered.
#[derive(Clone, Copy, Default)]
struct Ended {
    all: usize,
    answered: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It was dropped, and waits until fewer than so many are open.
    Waiting(usize),
    /// It is being made again. Only one at a time is.
    Returning,
    Dialled,
    Answered,
}

/// Counts one connection among the crowd, until it is dropped.
pub struct Place {
    crowd: Crowd,
    id: u64,
}

/// The tries at one connection.
pub struct Tries<'a, P> {
    platform: &'a P,
    crowd: &'a Crowd,
    end: Duration,
    redials: u32,
    /// The next is made once fewer than so many are open. That falls with each try.
    below: usize,
    /// Whether the server may be counting a connection that it has answered, and how often that was waited out.
    has_answered: bool,
    later_pauses: usize,
    /// When the latest began, and what had ended by then.
    latest: (Duration, Ended),
}

impl State {
    fn count(&self, is_counted: impl Fn(Stage) -> bool) -> usize {
        self.places.iter().filter(|(_, stage)| is_counted(*stage)).count()
    }

    fn open(&self) -> usize {
        self.count(|stage| !matches!(stage, Stage::Waiting(_)))
    }

    fn is_one_returning(&self) -> bool {
        self.count(|stage| stage == Stage::Returning) > 0
    }

    /// Lets the first connection return that has waited enough.
    fn call_next(&mut self) {
        let open = if self.is_one_returning() { usize::MAX } else { self.open() };
        let may_return = |stage| matches!(stage, Stage::Waiting(company) if open < company);
        if let Some((_, stage)) = self.places.iter_mut().find(|(_, stage)| may_return(*stage)) {
            *stage = Stage::Returning;
        }
    }
}

impl Crowd {
    /// The place for a new connection, and what it takes to make that again.
    pub async fn enter<'a, P: Platform>(&'a self, platform: &'a P) -> (Place, Tries<'a, P>) {
        within(platform, RIGHT_OF_WAY, self.0.until(|state| (!state.is_one_returning()).then_some(()))).await;
        let now = platform.now();
        let latest = (now, self.0.lock().ended);
        (
            self.add(Stage::Dialled),
            Tries {
                platform,
                crowd: self,
                end: now + LONGEST_WAIT,
                redials: 0,
                below: usize::MAX,
                has_answered: false,
                later_pauses: 0,
                latest,
            },
        )
    }

    /// Returns once a connection waits for another to end. Whoever holds one that is idle should then hang up.
    pub async fn is_blocked(&self) {
        let is_blocked = |state: &State| state.open() < state.places.len() && !state.is_one_returning();
        self.0.until(|state| is_blocked(state).then_some(())).await;
    }

    fn add(&self, stage: Stage) -> Place {
        self.change(|state| {
            state.next_id += 1;
            state.places.push((state.next_id, stage));
            Place { crowd: self.clone(), id: state.next_id }
        })
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.lock();
        let outcome = change(&mut state);
        state.call_next();
        drop(state);
        self.0.wake();
        outcome
    }
}

impl Place {
    /// The server has begun to answer, so it has taken this connection.
    pub(super) fn note_answer(&self) {
        self.crowd.change(|state| {
            state.places.iter_mut().filter(|(id, _)| *id == self.id).for_each(|it| it.1 = Stage::Answered);
        });
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.crowd.change(|State { places, ended, .. }| {
            for (_, stage) in places.extract_if(.., |(id, _)| *id == self.id) {
                ended.all += usize::from(!matches!(stage, Stage::Waiting(_)));
                ended.answered += usize::from(stage == Stage::Answered);
            }
        });
    }
}

impl<P: Platform> Tries<'_, P> {
    /// How many other connections the latest try has met, and how many of those the server has answered. Ask once it has ended.
    pub(super) fn company(&self) -> (usize, usize) {
        let (state, before) = (self.crowd.0.lock(), self.latest.1);
        let answered = state.count(|stage| stage == Stage::Answered) + state.ended.answered - before.answered;
        // One that is returning may have been called only by this try's end.
        let open = state.count(|stage| matches!(stage, Stage::Dialled | Stage::Answered));
        ((open + state.ended.all - before.all).saturating_sub(1), answered)
    }

    /// The place for another try, if the client's other connections may explain this `outcome` of a hello.
    /// A hang-up on terms that are `in_doubt` is likely a refusal, and isn't waited out.
    pub async fn after<T>(&mut self, outcome: &mut Result<Said<T>, Error>, in_doubt: bool) -> Option<Place> {
        match outcome {
            Ok(Err(tls::Error::Refused(_, None))) if in_doubt => self.later_pauses = LATER_SPACINGS.len(),
            Ok(Err(tls::Error::Refused(_, None) | tls::Error::Closed)) => {}
            Err(error) if error.party() == Party::Server => {}
            _ => return None,
        }
        self.has_answered |= self.crowd.0.lock().ended.answered > 0;
        self.again().await
    }

    /// Like [`after`](Self::after), for a try that the server has dropped or ignored.
    pub(super) async fn again(&mut self) -> Option<Place> {
        let (platform, (others, answered)) = (self.platform, self.company());
        let is_prompt = platform.now() < self.latest.0 + DROPPED_WITHIN;
        // The server may still have counted a connection that had just ended, so a first drop is worth no longer wait.
        let may_be_mishap = is_prompt && self.redials == 0;
        // Some servers leave the excess waiting. One that has answered nothing is simply away.
        let is_explained = may_be_mishap || (others > 0 && (is_prompt || answered > 0));
        self.has_answered |= answered > 0;
        let later = LATER_SPACINGS.get(self.later_pauses).filter(|_| is_prompt && self.has_answered);
        let pause = if is_explained { SPACING } else { *later? };
        if self.redials == MAX_REDIALS {
            return None;
        }
        self.later_pauses += usize::from(!is_explained);
        self.redials += 1;
        if !may_be_mishap {
            self.below = others.min(self.below - 1).max(1);
        }
        let place = self.crowd.add(Stage::Waiting(self.below));
        let returns =
            self.crowd.0.until(|state| state.places.contains(&(place.id, Stage::Returning)).then_some(()));
        within(platform, self.end.saturating_sub(platform.now()), returns).await?;
        // The server may still count a connection that ends during the pause.
        let ended = self.crowd.0.lock().ended;
        platform.sleep(pause).await;
        self.latest = (platform.now(), ended);
        Some(place)
    }
}
