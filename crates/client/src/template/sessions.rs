//! A template's open sessions: those that wait for their requests, and those that are under way.

use blindnotary_decisions::{Error, Kind, Party, login::retry::Attempts};
use blindnotary_tls::record::MAX_PLAINTEXT;
use blindnotary_transport::{platform::race, request::MAX_REQUEST, server::habits::Habits};
use futures::{StreamExt, channel::oneshot, stream::FuturesUnordered};

use blindnotary_proof::Template;

use super::{run::Run, sharing::Sharing};
use crate::{
    progress::Stats,
    session::{Fetched, Order},
};

/// How many bytes longer than the last a cursor may be, and still fit the session that was prepared for it.
const CURSORS_GROWTH: usize = 32;

/// The part of a proof that one session is to fetch.
#[derive(Clone)]
pub struct Share {
    /// The indexes of its requests, in their order in the record.
    pub group: Vec<usize>,
    /// Which of the template's fetches of them it is.
    pub fetch: usize,
    /// The notary whose session it replaces, and which serves only if no other can.
    pub shunned: Option<String>,
}

/// A session's requests, and its part of the login's budget.
pub struct Cue<'a> {
    pub order: Order<'a>,
    /// The pause that the server has asked for.
    pub wait: std::time::Duration,
    pub attempts: Attempts,
}

/// A session that has yet to be given its requests. Dropping it calls the session off.
struct Uncued<'a> {
    share: Share,
    cue: oneshot::Sender<Cue<'a>>,
    /// The history of the shared session whose place it takes, so that the sessions which cost the login nothing
    /// stay as few as if no request had shared one.
    inherited: Option<Attempts>,
}

/// All that is left of one share's sessions.
pub struct Ended {
    pub share: Share,
    pub stats: Stats,
    pub attempts: Attempts,
    /// There are no pages if it was called off, or if its requests must go apart.
    pub outcome: Result<Option<Box<Fetched>>, Error>,
}

/// Whether a session failed because every notary was down, or served another set of pages.
pub fn is_lack_of_notary(error: &Error) -> bool {
    error.party() == Party::Notary && matches!(error.cause(), Kind::Unreachable | Kind::TooFewNotaries)
}

pub struct Sessions<'a, Start, Session> {
    template: &'a Template,
    /// Starts a session for a share, with a capacity, that waits for its cue.
    start: Start,
    open: FuturesUnordered<Session>,
    uncued: Vec<Uncued<'a>>,
    /// The shares that the proof began with, and their capacities.
    first: Vec<(Share, usize)>,
}

impl<'a, Start, Session> Sessions<'a, Start, Session>
where
    Start: Fn(Share, usize, oneshot::Receiver<Cue<'a>>) -> Session,
    Session: Future<Output = Ended>,
{
    pub fn new(template: &'a Template, start: Start) -> Self {
        Self { template, start, open: FuturesUnordered::new(), uncued: Vec::new(), first: Vec::new() }
    }

    /// Opens a session for each fetch of each group. `len` gives the length that a request will likely have, and
    /// `spare` the room that a group gets beyond its requests'.
    pub fn open_all(
        &mut self,
        sharing: &Sharing,
        habits: &[Habits],
        len: impl Fn(usize) -> usize,
        spare: impl Fn(&[usize]) -> usize,
    ) {
        for group in sharing.groups(self.template, habits, &len) {
            let capacity = group.iter().map(|&index| len(index)).sum::<usize>() + spare(&group);
            for fetch in 0..self.template.fetches() {
                self.first.push((Share { group: group.clone(), fetch, shunned: None }, capacity));
            }
        }
        self.open_again();
    }

    /// Opens the sessions that the proof begins with.
    pub fn open_again(&mut self) {
        for (share, capacity) in self.first.clone() {
            self.open(share, capacity, None);
        }
    }

    /// Opens a session for each of these shares, whose values `run` has.
    pub fn open_further(&mut self, shares: Vec<Share>, run: &Run<'a>) {
        for share in shares {
            let capacity = run.record_len(&share);
            self.open(share, capacity, None);
        }
    }

    fn open(&mut self, share: Share, capacity: usize, inherited: Option<Attempts>) {
        let (cue, cued) = oneshot::channel();
        let most = if share.group.len() > 1 { MAX_PLAINTEXT } else { MAX_REQUEST };
        self.open.push((self.start)(share.clone(), capacity.min(most), cued));
        self.uncued.push(Uncued { share, cue, inherited });
    }

    /// Runs `work` while the sessions wait for their cues. One that ends before its cue has failed for good.
    pub async fn beside<W: Future>(&mut self, work: W) -> Result<W::Output, Error> {
        let failure = async {
            match self.open.next().await {
                Some(Ended { attempts, outcome: Err(error), .. }) => Err(attempts.conclude(error)),
                _ => unreachable!("only a failure comes before its cue"),
            }
        };
        race(async { Ok(work.await) }, failure).await
    }

    /// Runs every session to its end, and adds what they cost to the `total`. After a `failure` those under way are seen
    /// through. Dropped, each would cost the login a session.
    pub async fn finish(
        &mut self,
        run: &mut Run<'a>,
        total: &mut Stats,
        mut failure: Option<Error>,
    ) -> Result<(), Error> {
        let mut may_renew = true;
        loop {
            if self.open.is_empty() && failure.is_none() && std::mem::take(&mut may_renew) {
                for share in run.take_outdated() {
                    let capacity = self.template.group_len(&share.group, false);
                    self.open(share, capacity, None);
                }
            }
            failure =
                failure.or_else(|| self.cue_those_ready(run).inspect_err(|_| run.minute.lose_page()).err());
            run.wait = Default::default();
            self.uncued.retain(|_| failure.is_none());
            let Some(Ended { share, mut stats, attempts, outcome }) = self.open.next().await else {
                return failure.map_or(Ok(()), Err);
            };
            let heirs = outcome.and_then(|fetched| match fetched {
                Some(fetched) => run.note(&share, fetched),
                None => Ok(run.apart(&share)),
            });
            match heirs {
                Ok(groups) if failure.is_none() && !groups.is_empty() => {
                    // Its heir reports them.
                    stats.setbacks.clear();
                    let mut history = Some(run.attempts.fork().having(attempts));
                    for group in groups {
                        let capacity = self.template.group_len(&group, false);
                        self.open(Share { group, ..share.clone() }, capacity, history.take());
                    }
                }
                noted => {
                    run.attempts.absorb(attempts);
                    if let Err(error) = noted {
                        run.stranded = run.stranded.or(is_lack_of_notary(&error).then_some(share.fetch));
                        failure = Some(Attempts::graver(failure.take(), error));
                    }
                }
            }
            total.add(stats);
        }
    }

    /// Gives each session its requests, if their values are known. A shared one is called off if they don't fit a
    /// record, or if it waits for a value that no other session will give first.
    fn cue_those_ready(&mut self, run: &Run<'a>) -> Result<(), Error> {
        for Uncued { share, cue, inherited } in std::mem::take(&mut self.uncued) {
            match run.order(&share) {
                Ok(None) if run.is_needless(&share) => {}
                Ok(None) => self.uncued.push(Uncued { share, cue, inherited }),
                Ok(Some(order)) => {
                    let attempts = inherited.unwrap_or_else(|| run.attempts.fork());
                    // A session that has failed already takes no cue.
                    drop(cue.send(Cue { order, attempts, wait: run.wait }));
                    if let Some(next) = run.likely_after(&share) {
                        self.open(next, run.record_len(&share) + CURSORS_GROWTH, None);
                    }
                }
                Err(_) if share.group.len() > 1 => {}
                Err(error) => return Err(error),
            }
        }
        if !self.open.is_empty() && self.uncued.len() == self.open.len() {
            self.uncued.retain(|it| it.share.group.len() == 1);
            // A request that waits for an optional field which turned out absent would wait for ever.
            if self.uncued.len() == self.open.len() {
                return Err(Error::usage("no response gave the value that a later request needs"));
            }
        }
        Ok(())
    }
}
