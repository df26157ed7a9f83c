//! Faults that put notaries and relays out of borrowers' reach, wholly or nearly.

use std::num::NonZeroU32;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rand::seq::IndexedRandom;
use testbed::link::Direction;

use super::fault::{Reach, Victim};
use super::saboteur::Saboteur;
use crate::load::{Held, Point};
use crate::record::{Effect, Kind};

/// What a sick node's link still sends.
const SICK_MBIT: f64 = 2.0;
/// How much longer than other faults these last, so that a borrower who sat one out would miss the limit.
const LONGER: Duration = Duration::from_secs(6);
/// The Mbit/s of link for each borrower a second that leave it half used. Over half of the banks need 15 MB a proof.
const HALF_USED_MBIT: f64 = 160.0;
/// By what factor a wrong `bandwidth_mbit` is too high.
const OVERSTATED: f64 = 10.0;
/// How soon after a burst on full links the waits must be usual again.
const RECOVERY_FROM_BURST: Duration = Duration::from_secs(20);
/// How many seconds' worth of borrowers come at once in that burst.
const BURST_SECONDS: usize = 30;
/// How many borrowers may go to other regions before one is served in the region that is to be lost.
const REGION_AIMS: usize = 60;

/// Does the fault to a healthy fleet, and undoes it.
pub(super) fn inflict(saboteur: &mut Saboteur<'_>, fault: Reach) -> Result<()> {
    match fault {
        Reach::LoseRegion => {
            [Kind::Get, Kind::Post].into_iter().try_for_each(|kind| lose_region(saboteur, kind))
        }
        Reach::FullLinks => {
            [None, Some(OVERSTATED)].into_iter().try_for_each(|factor| full_links(saboteur, factor))?;
            saboteur.fleet.restore_limits()
        }
        Reach::SlowNotary => {
            let names = saboteur.choose(Victim::Notary);
            slow(saboteur, &names)
        }
        Reach::SlowRelay => {
            let names = choose_relay(saboteur)?;
            slow(saboteur, &names)
        }
        Reach::PauseRelay => {
            let names = choose_relay(saboteur)?;
            saboteur.fleet.pause(&names)?;
            saboteur.endure_longer(Effect::Loss, LONGER);
            saboteur.fleet.resume(&names)
        }
        Reach::KillRelay => {
            let names = choose_relay(saboteur)?;
            saboteur.fleet.kill(&names)?;
            saboteur.endure_longer(Effect::Loss, LONGER);
            saboteur.fleet.revive()
        }
    }
}

/// Cuts every node of the leader's region off from everyone, that region's borrowers included.
///
/// The cut falls just as a borrower of this `kind` commits there, which is when it costs the most.
fn lose_region(saboteur: &mut Saboteur<'_>, kind: Kind) -> Result<()> {
    saboteur.leader = saboteur.fleet.await_health()?;
    let regions = saboteur.fleet.regions.clone();
    let lost = regions.of_node(&saboteur.leader).context("a region can be lost only with --distances")?;
    let is_lost = |name: &str| regions.of_node(name) == Some(lost);
    let replicas = saboteur.fleet.replicas.iter().filter(|name| is_lost(name)).count();
    ensure!(replicas <= saboteur.spare(), "the log can't spare the {replicas} replicas of region {lost}");
    saboteur.what += &format!(" ({lost}) in a {kind:?}");
    let held = hold_at(saboteur, kind, is_lost)?;
    saboteur.fleet.network.part(|from, to| is_lost(from) != is_lost(to));
    drop(held);
    saboteur.endure_longer(Effect::Loss, LONGER);
    saboteur
        .load
        .note_cut_off(saboteur.fleet.notaries.iter().filter(|name| is_lost(name)).cloned().collect());
    saboteur.fleet.network.heal();
    Ok(())
}

/// Stops a borrower's commitment on its way to a notary that `is_meant`.
fn hold_at(saboteur: &Saboteur<'_>, kind: Kind, is_meant: impl Fn(&str) -> bool) -> Result<Held> {
    for _ in 0..REGION_AIMS {
        let held = saboteur.hold(kind, Point::Commit)?;
        if is_meant(&held.notary) {
            return Ok(held);
        }
    }
    bail!("the leader's region served none of {REGION_AIMS} borrowers in a row")
}

/// Makes the notaries' links their only limit, sends a burst, and then keeps them so while the waits are judged.
/// The notaries are told of no rate, or of one that is too high by a `factor`.
fn full_links(saboteur: &mut Saboteur<'_>, factor: Option<f64>) -> Result<()> {
    let notaries = saboteur.fleet.notaries.clone();
    let rate = saboteur.load.rate();
    let mbit = HALF_USED_MBIT * rate as f64 / notaries.len() as f64;
    saboteur.fleet.limit_only_links(factor.and_then(|factor| NonZeroU32::new((factor * mbit) as u32)))?;
    limit(saboteur, &notaries, mbit)?;
    let from = saboteur.load.now();
    saboteur.load.crowd(BURST_SECONDS * rate);
    sleep(RECOVERY_FROM_BURST.saturating_sub(Duration::from_millis(saboteur.load.now() - from)));
    saboteur.load.note(&saboteur.what, from, Effect::Overload);
    saboteur.endure_longer(Effect::Loss, LONGER);
    limit(saboteur, &notaries, f64::INFINITY)
}

fn slow(saboteur: &mut Saboteur<'_>, names: &[String]) -> Result<()> {
    limit(saboteur, names, SICK_MBIT)?;
    saboteur.endure_longer(Effect::Loss, LONGER);
    limit(saboteur, names, f64::INFINITY)
}

/// Caps what each of these nodes sends to all borrowers together.
fn limit(saboteur: &Saboteur<'_>, names: &[String], mbit: f64) -> Result<()> {
    for name in names {
        saboteur.fleet.network.link_to(name)?.limit(Direction::Down, mbit);
    }
    Ok(())
}

fn choose_relay(saboteur: &mut Saboteur<'_>) -> Result<Vec<String>> {
    let relay = saboteur.fleet.relays.choose(&mut saboteur.rng).context("only --mixed starts relays")?;
    Ok(saboteur.name(vec![relay.clone()]))
}
