//! An upgrade of the notaries, with a pool of old ones kept for old borrowers.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result, ensure};
use blindnotary_client::Config;
use harbor::Bank;

use super::fleet::{Testbed, run};
use super::saboteur::Saboteur;
use crate::record::Effect;

/// Takes all notaries but one back to the previous release, and then forward again one at a time.
///
/// The tester's borrowers list every notary throughout. Until only the last old notary is left to upgrade, the
/// previous release's `prove` also runs without a break, with a list of that one. None of either may fail.
pub(super) fn upgrade(saboteur: &mut Saboteur<'_>) -> Result<()> {
    let notaries = saboteur.fleet.notaries.clone();
    ensure!(saboteur.fleet.regions.names().is_empty(), "the previous release knows no regions");
    let [_, upgraded @ .., kept] = &notaries[..] else { unreachable!("there are two notaries or more") };
    for name in &notaries[1..] {
        change(saboteur, name, true)?;
    }
    let bank = Bank::start(harbor::Options::default())?;
    let mut prove = old_borrower(saboteur.fleet, kept, &bank)?;
    let done = AtomicBool::new(false);
    let proofs = thread::scope(|scope| {
        let borrowers = scope.spawn(|| {
            let mut proofs = 0;
            while proofs == 0 || !done.load(Relaxed) {
                run(&mut prove).context("a borrower of the previous release failed")?;
                proofs += 1;
            }
            anyhow::Ok(proofs)
        });
        let changed = upgraded.iter().try_for_each(|name| change(saboteur, name, false));
        done.store(true, Relaxed);
        changed.and(borrowers.join().expect("the borrowers' thread doesn't panic"))
    })?;
    change(saboteur, kept, false)?;
    saboteur.what += &format!(", with {proofs} proofs by the previous release");
    Ok(())
}

fn change(saboteur: &mut Saboteur<'_>, notary: &str, previous: bool) -> Result<()> {
    saboteur.fleet.set_release(notary, previous)?;
    saboteur.fleet.restart_gently(notary)?;
    saboteur.endure(Effect::Loss);
    Ok(())
}

/// The command with which the previous release proves a page of `bank`, given only `notary`.
fn old_borrower(fleet: &Testbed, notary: &str, bank: &Bank) -> Result<Command> {
    let cluster = &fleet.cluster;
    let mut config = Config::from_toml(&fs::read_to_string(cluster.path("client.toml"))?)?;
    config.notaries = vec![cluster.node(notary).addr.to_string()];
    fs::write(cluster.path("old-client.toml"), config.to_toml())?;
    fs::write(cluster.path("old-bank.pem"), bank.ca_pem())?;
    let mut command = Command::new(fleet.previous.as_ref().context("there is no previous release")?);
    command.current_dir(cluster.dir());
    command.args(["prove", &bank.url("/api/accounts"), "--resolve", &bank.resolve()]);
    command.args(["-H", &format!("Cookie: {}", bank.login().cookie), "--reveal", "/name"]);
    command.args(["--config", "old-client.toml", "--cacert", "old-bank.pem", "-o", "old.proof"]);
    Ok(command)
}
