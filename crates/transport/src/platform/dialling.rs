//! Carrying out the [`Search`] for a relay on a platform.

use blindnotary_decisions::{
    Error,
    choice::{Chooser, GiveUp, Reply, Search, Step},
};
use parking_lot::{Mutex, MutexGuard};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use crate::{Platform, platform::within};

/// Why a dial failed.
pub struct DialError {
    /// Why it failed.
    pub error: Error,
    /// Whether to dial that address again.
    pub worth_retrying: bool,
}

/// A chooser that a search and its dials use at once.
pub struct SharedChooser(Mutex<Chooser>);

impl SharedChooser {
    /// Shares `chooser`.
    pub fn new(chooser: Chooser) -> Self {
        Self(chooser.into())
    }

    /// The chooser, for one step. Don't hold it across a wait.
    pub fn lock(&self) -> MutexGuard<'_, Chooser> {
        self.0.lock()
    }

    /// Dials until `search` takes a connection. `failed` hears of each dial that fails.
    pub async fn find<T, F: Future<Output = Result<(T, Reply), DialError>>>(
        &self,
        platform: &impl Platform,
        search: &mut Search,
        dial: impl Fn(String) -> F,
        mut failed: impl FnMut(Error),
    ) -> Result<T, GiveUp> {
        let mut dials = FuturesUnordered::new();
        let mut answered = Vec::new();
        loop {
            let now = platform.now();
            let step = search.next(&mut self.lock(), now);
            let ended = match step {
                Step::Dial(address) => {
                    dials.push(dial(address.clone()).map(move |outcome| (address, outcome)));
                    continue;
                }
                Step::Wait(None) => dials.next().await,
                Step::Wait(Some(until)) => within(platform, until - now, dials.next()).await.flatten(),
                Step::Rest(until) => {
                    dials.clear();
                    answered.clear();
                    platform.sleep(until - now).await;
                    continue;
                }
                Step::Take(taken) => {
                    let found = answered.into_iter().rfind(|(address, _)| *address == taken);
                    return Ok(found.expect("a search takes only a node that answered").1);
                }
                Step::GiveUp(why) => return Err(why),
            };
            match ended {
                Some((address, Ok((connection, reply)))) => {
                    search.answered(&mut self.lock(), &address, &reply, platform.now());
                    answered.push((address, connection));
                }
                Some((address, Err(DialError { error, worth_retrying }))) => {
                    search.failed(&mut self.lock(), &address, worth_retrying, platform.now());
                    failed(error);
                }
                None => {}
            }
        }
    }
}
