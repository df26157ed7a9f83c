//! Choosing a relay, for a platform that can't reach servers by itself.

use std::{collections::HashSet, time::Duration};

use blindnotary_decisions::{
    Error, Kind, Party,
    choice::{Chooser, Memory, Purpose, Reply, Search},
};
use blindnotary_net::Listed;
use parking_lot::{Mutex, MutexGuard};

use super::{Platform, random, within};
use crate::platform::dialling::{DialError, SharedChooser};

/// How long a relay has to say that it is ready. The client gives a whole route 15 s.
const ANSWER: Duration = Duration::from_secs(8);

/// A borrower's relays. A plain list is tried in order. Of one with regions, a near relay is drawn at random.
pub struct Relays {
    listed: Vec<String>,
    memory: Memory,
    /// The same for each connection, so that they go to one relay while that works.
    seed: u64,
    /// The URLs of those that couldn't reach a server. They are left out until no other remains.
    cut_off: Mutex<HashSet<String>>,
}

impl Relays {
    /// Each entry is `URL` or `REGION=URL`.
    pub fn new(listed: Vec<String>, memory: Memory) -> Self {
        Self { listed, memory, seed: u64::from_le_bytes(random()), cut_off: Mutex::default() }
    }

    /// Runs `open` on one relay's URL, and on more beside it if that fails or lags. Returns the first to succeed.
    pub async fn open<T, F: Future<Output = Result<T, Error>>>(
        &self,
        platform: &impl Platform,
        open: impl Fn(String) -> F,
    ) -> Result<T, Error> {
        let chooser = SharedChooser::new(self.chooser(platform.now()));
        let dial = |url: String| {
            let (opening, chooser) = (open(url.clone()), &chooser);
            async move {
                let late =
                    || Err(down(format_args!("the relay at {url} gave no answer in {} s", ANSWER.as_secs())));
                match within(platform, ANSWER, opening).await.unwrap_or_else(late) {
                    Ok(opened) => Ok((opened, Reply::default())),
                    Err(error) => {
                        chooser.lock().doubt(&url, platform.now());
                        Err(DialError { error, worth_retrying: true })
                    }
                }
            }
        };
        // A relay that gave a reason says more than one that is down.
        let mut telling: Option<Error> = None;
        let is_down = |error: &Error| (error.party(), error.cause()) == (Party::Relay, Kind::Unreachable);
        let failed = |error| {
            if telling.as_ref().is_none_or(is_down) {
                telling = Some(error);
            }
        };
        let found =
            chooser.find(platform, &mut Search::new(Purpose::Relay, Duration::ZERO), dial, failed).await;
        found.map_err(|_| {
            self.cut_off().clear();
            telling.unwrap_or_else(|| down("no relay is listed"))
        })
    }

    /// Notes that an open connection through `url` has failed, and returns the error to report. Another session is
    /// worth its cost only if the relay may have been at fault and there is another.
    pub fn lost(&self, url: &str, error: Error, now: Duration) -> Error {
        self.chooser(now).doubt(url, now);
        let may_do_better = match (error.party(), error.cause()) {
            (Party::Server, Kind::Unreachable) => self.leave_out(url),
            (party, _) => party == Party::Relay && error.retry_after().is_some() && self.are_several(),
        };
        if may_do_better {
            return Error::new(Kind::RelayLost, Party::Relay, error).transient();
        }
        error
    }

    /// Whether a relay that fails can be replaced.
    pub fn are_several(&self) -> bool {
        self.listed.len() > 1
    }

    /// Leaves out a relay that couldn't reach a server. Returns whether any is left to try.
    fn leave_out(&self, url: &str) -> bool {
        self.cut_off().insert(url.to_owned());
        let is_any_left = !self.usable().is_empty();
        self.cut_off().retain(|_| is_any_left);
        is_any_left
    }

    fn usable(&self) -> Vec<String> {
        let cut_off = self.cut_off();
        self.listed.iter().filter(|entry| !cut_off.contains(Listed::split(entry).address)).cloned().collect()
    }

    fn cut_off(&self) -> MutexGuard<'_, HashSet<String>> {
        self.cut_off.lock()
    }

    fn chooser(&self, now: Duration) -> Chooser {
        match self.listed.iter().any(|entry| Listed::split(entry).region.is_some()) {
            true => Chooser::new(&self.usable(), self.memory.clone(), self.seed, now),
            false => Chooser::fixed(&self.usable(), self.memory.clone(), now),
        }
    }
}

fn down(message: impl std::fmt::Display) -> Error {
    Error::new(Kind::Unreachable, Party::Relay, message).transient()
}
