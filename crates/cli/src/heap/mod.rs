//! A notary's heap: one for all its threads, kept while sessions come and returned in a lull.
//!
//! A session allocates and frees megabytes, on whichever thread is free. With a heap for each thread, every
//! one grows to a session's peak. But a shared heap has a lock, so in a crowd small blocks avoid it.
//! All this needs glibc. Other systems keep their own allocator and its defaults.

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[path = "glibc.rs"]
mod system;

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod system {
    pub fn share() {}

    pub fn keep_little() {}

    pub fn fit(_: super::Demand) {}

    pub fn trim() {}
}

use std::time::Duration;
use std::{io, thread};

pub use self::system::{keep_little, share};

/// More sessions than this in a second keep enough threads busy to queue for a lock.
const CROWD: u64 = 20;
/// For how many seconds a crowd is remembered, and how often to look for a lull.
const PERIOD: u64 = 15;
/// A period is a lull if the busiest since the last lull admitted this many times as much.
const LULL: u64 = 8;

/// How much is asked of the heap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Demand {
    /// What each thread would keep for itself is much, beside the sessions' memory.
    Light,
    /// Every thread has a session a second. Short blocks are quicker from its own heap, and arrays in huge pages.
    Steady,
    /// Threads would queue for the shared heap's lock.
    Crowded,
}

/// Starts a thread that fits the heap to the load on so many compute `threads`. `admitted` counts sessions.
pub fn follow(threads: usize, admitted: impl Fn() -> u64 + Send + 'static) -> io::Result<()> {
    let watch = move || {
        let mut load = Load::default();
        let mut before = 0;
        loop {
            thread::sleep(Duration::from_secs(1));
            let now = admitted();
            let lull = load.end_second(now - before, threads as u64);
            before = now;
            system::fit(load.demand());
            // This holds up allocations while it lasts, so it isn't done under load.
            if lull {
                system::trim();
            }
        }
    };
    thread::Builder::new().name("heap".into()).spawn(watch).map(drop)
}

#[derive(Default)]
struct Load {
    seconds: u64,
    steady_until: u64,
    crowded_until: u64,
    /// Sessions in this period, and in the busiest since the last lull.
    recent: u64,
    busiest: u64,
}

impl Load {
    /// Counts a second's sessions, and says whether a lull has just ended.
    fn end_second(&mut self, sessions: u64, threads: u64) -> bool {
        self.seconds += 1;
        self.recent += sessions;
        if sessions >= threads {
            self.steady_until = self.seconds + PERIOD;
        }
        if sessions > CROWD {
            self.crowded_until = self.seconds + PERIOD;
        }
        if !self.seconds.is_multiple_of(PERIOD) {
            return false;
        }
        let recent = std::mem::take(&mut self.recent);
        let lull = recent * LULL <= self.busiest;
        self.busiest = if lull { recent } else { self.busiest.max(recent) };
        lull
    }

    fn demand(&self) -> Demand {
        match self.seconds {
            now if now < self.crowded_until => Demand::Crowded,
            now if now < self.steady_until => Demand::Steady,
            _ => Demand::Light,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_go_back_when_the_load_falls_and_not_while_it_lasts() {
        let mut load = Load::default();
        for (rate, lulls) in [(1, 0), (80, 0), (40, 0), (9, 1), (8, 0), (0, 1), (0, 1)] {
            assert_eq!(
                (0..PERIOD).filter(|_| load.end_second(rate, 32)).count(),
                lulls,
                "at {rate} a second"
            );
            assert_eq!(load.demand(), if rate > CROWD { Demand::Crowded } else { Demand::Light });
        }
        load.end_second(1, 1);
        assert_eq!(load.demand(), Demand::Steady);
    }
}
