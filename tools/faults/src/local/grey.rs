//! Faults that leave a replica running, and answering its health checks.

use std::fs;
use std::slice;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::fault::{Grey, Victim};
use super::fleet::Launch;
use super::saboteur::Saboteur;
use crate::record::Effect;

const FAR: Duration = Duration::from_millis(150);
/// How long the log is flooded, so that a follower that can't keep up is left far behind.
const FLOOD: Duration = Duration::from_secs(8);
/// How long a far leader may stay. It measures for 12 s, and waits for 5.
const FAR_REIGN: Duration = Duration::from_secs(30);
/// More than the 64 that a replica keeps.
const IDLE_CONNECTIONS: usize = 100;

/// Does the fault to a healthy fleet, and undoes it.
pub(super) fn inflict(saboteur: &mut Saboteur<'_>, fault: Grey) -> Result<()> {
    match fault {
        Grey::FarFollower => {
            let name = saboteur.choose(Victim::Follower).remove(0);
            saboteur.fleet.network.move_away(&name, FAR)?;
            lean_on(saboteur, &name)?;
            saboteur.fleet.network.move_away(&name, Duration::ZERO)?;
        }
        Grey::SlowDiskFollower => {
            let name = saboteur.choose(Victim::Follower).remove(0);
            saboteur.fleet.launch(&name, Launch::SlowDisk)?;
            saboteur.leader = saboteur.fleet.await_health()?;
            lean_on(saboteur, &name)?;
            saboteur.fleet.await_health()?;
            saboteur.fleet.launch(&name, Launch::Plain)?;
        }
        Grey::FarLeader => {
            let name = saboteur.choose(Victim::Leader).remove(0);
            let begun = Instant::now();
            saboteur.fleet.network.move_away(&name, FAR)?;
            while saboteur.fleet.await_health()? == name {
                ensure!(begun.elapsed() < FAR_REIGN, "it still leads after {FAR_REIGN:?}");
                saboteur.endure(Effect::Loss);
            }
            saboteur.fleet.network.move_away(&name, Duration::ZERO)?;
        }
        Grey::UnheardLeader | Grey::UnsignedLeader => {
            let name = saboteur.choose(Victim::Leader).remove(0);
            let unheard = fault == Grey::UnheardLeader;
            saboteur.fleet.guard(&name, !unheard)?;
            let is_replica = |node: &str| saboteur.fleet.replicas.iter().any(|replica| replica == node);
            saboteur.fleet.network.part(|from, to| unheard && from == name && !is_replica(to));
            // Long enough for a borrower's whole wait.
            saboteur.endure_longer(Effect::Loss, Duration::from_secs(4));
            saboteur.fleet.network.move_away(&name, Duration::ZERO)?;
        }
        Grey::IdleConnections => {
            let _idle = saboteur.fleet.connect_idly(IDLE_CONNECTIONS)?;
            saboteur.fleet.audit()?;
            saboteur.endure(Effect::Loss);
        }
        Grey::LostFile | Grey::FlippedBit => damage(saboteur, fault == Grey::LostFile)?,
        Grey::ClockJump => jump(saboteur)?,
    }
    Ok(())
}

/// Floods the log, and then kills as many others as it can spare, so that every receipt needs `weak`.
fn lean_on(saboteur: &mut Saboteur<'_>, weak: &String) -> Result<()> {
    saboteur.load.flood(FLOOD);
    let mut others = saboteur.followers();
    others.retain(|name| name != weak);
    others.truncate(saboteur.spare());
    saboteur.fleet.kill(&others)?;
    saboteur.endure(Effect::Loss);
    saboteur.fleet.revive()
}

/// Harms one part of a replica's folder while the replica is down.
fn damage(saboteur: &mut Saboteur<'_>, lose: bool) -> Result<()> {
    let victim = if saboteur.rng.random() { Victim::Leader } else { Victim::Follower };
    let name = saboteur.choose(victim).remove(0);
    saboteur.fleet.kill(slice::from_ref(&name))?;
    let folder = saboteur.fleet.cluster.node(&name).data_dir.clone();
    let mut parts = testbed::list_folder(&folder)?;
    // A flip in the label may name another fleet or seat, which only an operator can settle.
    let has_bits =
        |part: &_| fs::metadata(folder.join(part)).is_ok_and(|file| file.is_file() && file.len() > 0);
    parts.retain(|part| {
        !part.starts_with("damaged") && (lose || has_bits(part) && !part.ends_with("replica.toml"))
    });
    let part = parts.choose(&mut saboteur.rng).context("the folder is empty")?;
    saboteur.what += &format!(" {}", part.display());
    let path = folder.join(part);
    if !lose {
        let mut bytes = fs::read(&path)?;
        // A sealed file's last page is filled with zeros.
        let used = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0);
        bytes[saboteur.rng.random_range(0..=used)] ^= 1 << saboteur.rng.random_range(0..8);
        fs::write(path, bytes)?;
    } else if path.is_dir() {
        fs::remove_dir_all(path)?;
    } else {
        fs::remove_file(path)?;
    }
    saboteur.endure(Effect::Loss);
    saboteur.fleet.revive()
}

/// Most clocks go two hours ahead and are set right again, and the operator resets log time.
fn jump(saboteur: &mut Saboteur<'_>) -> Result<()> {
    let names = saboteur.choose(Victim::Majority);
    let from = saboteur.load.now();
    for launch in [Launch::Skewed("+2h"), Launch::Plain] {
        for name in &names {
            saboteur.fleet.launch(name, launch)?;
            // A notary that served now would misdate its proofs.
            saboteur.fleet.await_health_but_for("notary")?;
        }
        sleep(Duration::from_secs(1));
    }
    saboteur.fleet.operate(&["log", "reset-time"])?;
    // Notaries ask for the time twice a second.
    sleep(Duration::from_secs(1));
    saboteur.load.note(&saboteur.what, from, Effect::Jump);
    Ok(())
}
