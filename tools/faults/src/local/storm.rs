//! Faults that overlap, and that hit nodes in the middle of an election, a recovery or a change of the roster.

use std::collections::HashSet;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use testbed::OUTSIDE;

use super::fleet::{Launch, Testbed};

const BLOWS: usize = 40;
/// The longest pause between two blows, in milliseconds. A restart or an election takes about as long.
const PAUSE_MS: u64 = 800;

/// Rages for about a quarter of a minute, and then leaves every node running and connected.
///
/// Only the `forgetful` replica ever loses data, so the log must keep everything and come back. That seat is declared
/// gone only if it did lose data, and the log waits for it.
pub(super) fn rage(fleet: &mut Testbed, forgetful: &str, rng: &mut impl Rng) -> Result<()> {
    let everyone = fleet.everyone();
    let forgetful = [forgetful.to_owned()];
    let mut dead = HashSet::new();
    let mut has_forgotten = false;
    for _ in 0..BLOWS {
        let running = fleet.running(&everyone);
        let lost = everyone.iter().find(|name| !running.contains(name) && !dead.contains(*name));
        ensure!(lost.is_none(), "{lost:?} exited by itself");
        let count = rng.random_range(1..=2);
        let victims: Vec<_> = running.sample(rng, count).cloned().collect();
        match rng.random_range(0..10) {
            0 | 1 => {
                fleet.kill(&victims)?;
                dead.extend(victims);
            }
            2 => fleet.pause(&victims)?,
            3 | 4 => {
                let names = || everyone.iter().map(String::as_str).chain([OUTSIDE]);
                let pairs = names().flat_map(|from| names().map(move |to| (from, to)));
                let share = rng.random_range(0.05..0.3);
                let parted: HashSet<_> = pairs.filter(|_| rng.random_bool(share)).collect();
                fleet.network.part(|from, to| parted.contains(&(from, to)));
            }
            5 => {
                let running = fleet.running(&forgetful);
                fleet.kill(&running)?;
                if rng.random_bool(0.4) {
                    fleet.back_up(&forgetful[0])
                } else {
                    has_forgotten = true;
                    fleet.swap_disk(&forgetful[0])
                }?;
                fleet.launch(&forgetful[0], Launch::Plain)?;
                dead.remove(&forgetful[0]);
            }
            6 => fleet.network.heal(),
            _ => {
                fleet.resume(&running)?;
                fleet.revive()?;
                dead.clear();
            }
        }
        sleep(Duration::from_millis(rng.random_range(0..PAUSE_MS)));
    }
    fleet.forget_backup(&forgetful[0])?;
    fleet.network.heal();
    let running = fleet.running(&everyone);
    fleet.resume(&running)?;
    fleet.revive()?;
    if has_forgotten { fleet.give_up(&forgetful) } else { Ok(()) }
}
