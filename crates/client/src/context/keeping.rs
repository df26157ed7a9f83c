//! Keeping what can't be fetched again, whenever and however the caller stops.
//!
//! A session's keys are of no use without its attestation, and a notary attests only after the borrower's last message.
//! So the caller is given the session just before that message leaves. From then on the log has, or will have, the rest.
//! Before then the proof lives in two parties' memory, and only finishing the session saves it: see [`Stopping`].

use std::{cmp::Reverse, future::pending};

use blindnotary_decisions::{Error, watched::Watched};
use blindnotary_proof::{Recorded, Recording, Redirected, Template, Unfinished};
use parking_lot::Mutex;

/// Is given a proof's sessions while one of them can't be fetched again, and nothing once none is left.
pub type Keeper = dyn Fn(Option<&Unfinished>) + Send + Sync;

/// The sessions of one proof, for its keeper.
pub struct Keeping<'a> {
    keeper: &'a Keeper,
    template: Option<&'a Template>,
    entries: Mutex<Vec<Entry>>,
    /// What the keeper was last given.
    latest: Mutex<Option<Unfinished>>,
}

/// One session's state.
pub struct Entry {
    /// Which of the template's fetches it belongs to. For a single page, how many more redirects might have followed.
    pub fetch: usize,
    pub recorded: Recorded,
    pub is_irreplaceable: bool,
}

impl<'a> Keeping<'a> {
    pub fn new(keeper: &'a Keeper, template: Option<&'a Template>) -> Self {
        Self { keeper, template, entries: Mutex::default(), latest: Mutex::default() }
    }

    /// Puts a session in the place of any that had one of its requests, and tells the keeper if that matters. `outside`
    /// gives the requests that are in none of these sessions. Returns whether there is anything to keep.
    pub fn note(&self, entry: Entry, outside: impl FnOnce(&[&Recording]) -> Vec<Redirected>) -> bool {
        let mut entries = self.entries.lock();
        let overlaps =
            |other: &Entry| other.recorded.group.iter().any(|it| entry.recorded.group.contains(it));
        entries.retain(|other| other.fetch != entry.fetch || !overlaps(other));
        entries.push(entry);
        let unfinished = entries.iter().any(|it| it.is_irreplaceable).then(|| {
            // A single page's capture has one session: the last of its redirects that gave anything.
            let mut sorted =
                Vec::from_iter(entries.iter().filter(|it| it.is_irreplaceable || self.template.is_some()));
            sort_by_fetch(&mut sorted, |it| (it.fetch, &it.recorded.group));
            let sessions = Vec::from_iter(sorted.into_iter().map(|it| it.recorded.clone()));
            let earlier = outside(&Vec::from_iter(sessions.iter().map(|it| &it.recording)));
            Unfinished { template: self.template.cloned(), earlier, sessions }
        });
        let mut latest = self.latest.lock();
        if unfinished.is_some() || latest.is_some() {
            (self.keeper)(unfinished.as_ref());
        }
        *latest = unfinished;
        latest.is_some()
    }

    /// Whether it has a session of this fetch and these requests.
    pub fn has(&self, fetch: usize, group: &[usize]) -> bool {
        self.entries.lock().iter().any(|it| it.fetch == fetch && it.recorded.group == group)
    }

    /// Adds to a failure whatever can't be fetched again.
    pub fn add_to(&self, error: Error) -> Error {
        self.latest.lock().take().into_iter().fold(error, Error::keeping_unfinished)
    }
}

/// Puts sessions in a capture's order. One counts for the first fetch that lacks its pages, so a fetch with more pages
/// must come earlier.
pub fn sort_by_fetch<T>(sessions: &mut [T], share: impl Fn(&T) -> (usize, &[usize])) {
    let sizes = Vec::from_iter(sessions.iter().map(&share).map(|(fetch, group)| (fetch, group.len())));
    sessions.sort_by_key(|session| {
        let (fetch, group) = share(session);
        let pages: usize = sizes.iter().filter(|it| it.0 == fetch).map(|it| it.1).sum();
        (Reverse(pages), fetch, group[0])
    });
}

/// Whether the caller wants to stop, and how many requests it must first see through.
#[derive(Default)]
pub struct Stopping(Watched<(bool, usize)>);

/// Lasts from when a request leaves that can't be sent again, until its session has ended.
pub struct InFlight<'a>(&'a Stopping);

impl Stopping {
    /// Returns once no request is in flight that can't be sent again. None leaves from the call on.
    pub async fn stop(&self) {
        self.0.lock().0 = true;
        self.0.wake();
        self.0.until(|(_, in_flight)| (*in_flight == 0).then_some(())).await;
    }

    /// Returns once the caller wants to stop.
    pub async fn is_wanted(&self) {
        self.0.until(|(is_wanted, _)| is_wanted.then_some(())).await;
    }

    /// Never returns once the caller wants to stop.
    pub async fn unless_wanted(&self) {
        self.admit(true).await;
    }

    /// Leave to send a request, which never comes once the caller wants to stop.
    pub async fn admit(&self, repeatable: bool) -> Option<InFlight<'_>> {
        let admit = |(is_wanted, in_flight): &mut (bool, usize)| {
            *in_flight += usize::from(!*is_wanted && !repeatable);
            !*is_wanted
        };
        if !admit(&mut self.0.lock()) {
            return pending().await;
        }
        (!repeatable).then(|| InFlight(self))
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.0.lock().1 -= 1;
        self.0.0.wake();
    }
}
