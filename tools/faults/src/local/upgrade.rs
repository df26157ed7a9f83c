//! Upgrades from the previous release, with an old notary kept for old borrowers.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, slice, thread};

use anyhow::{Context, Result, ensure};
use blindnotary_client::Config;
use harbor::Bank;

use super::fleet::{Launch, Testbed, run};
use super::saboteur::Saboteur;
use crate::check::Lender;
use crate::record::{self, Effect};

/// Upgrades a fleet that the previous release has founded, in the guide's order. At every mix of replicas it kills the
/// leader, and empties one replica of each release.
///
/// No replica can go back, and no new notary serves beside an old replica. So the tester's borrowers begin only with
/// the first new notary. Until then, the load is the tester's own appends and the previous release's borrowers.
pub(super) fn whole_fleet(saboteur: &mut Saboteur<'_>) -> Result<()> {
    beside_old_borrowers(saboteur, |saboteur, notaries| {
        kill_leader(saboteur)?;
        let replicas = saboteur.fleet.replicas.clone();
        for name in &replicas {
            if *name != replicas[0] {
                // Always the same new one, so that the others' converted folders last until the logs are compared.
                empty(saboteur, &replicas[0])?;
                empty(saboteur, name)?;
            }
            saboteur.fleet.set_release(name, false)?;
            saboteur.fleet.launch(name, Launch::Plain)?;
            kill_leader(saboteur)?;
        }
        let (first, rest) = notaries.split_at(1);
        change(saboteur, &[&saboteur.fleet.relays, first].concat(), false)?;
        saboteur.load.send_borrowers();
        change(saboteur, rest, false)
    })
}

/// Takes all notaries but one back to the previous release, and then forward again one at a time. The tester's borrowers
/// list every notary throughout.
pub(super) fn notaries(saboteur: &mut Saboteur<'_>) -> Result<()> {
    let notaries = saboteur.fleet.notaries.clone();
    change(saboteur, &notaries[1..], true)?;
    beside_old_borrowers(saboteur, |saboteur, notaries| change(saboteur, &notaries[1..], false))
}

/// Gives `steps` every notary but the last, and upgrades that one afterwards. Meanwhile the previous release's `prove`
/// runs through it without a break, and must never fail. This release must verify each proof, which goes on record.
fn beside_old_borrowers(
    saboteur: &mut Saboteur<'_>,
    steps: impl FnOnce(&mut Saboteur<'_>, &[String]) -> Result<()>,
) -> Result<()> {
    let notaries = saboteur.fleet.notaries.clone();
    ensure!(saboteur.fleet.regions.names().is_empty(), "the previous release knows no regions");
    let (others, kept) = notaries.split_at(notaries.len() - 1);
    let bank = Bank::start(harbor::Options::default())?;
    let login = bank.login();
    let mut prove = old_borrower(saboteur.fleet, &kept[0], &bank, &login.cookie)?;
    let folder = tempfile::tempdir()?;
    let [trust, authority, proof] =
        [record::TRUST, record::AUTHORITY, "proof"].map(|name| folder.path().join(name));
    fs::copy(saboteur.fleet.cluster.path(record::TRUST), trust)?;
    fs::write(&authority, bank.ca_pem())?;
    prove.arg("--cacert").arg(authority).arg("-o").arg(&proof);
    let (lender, load) = (Lender::load(folder.path())?, saboteur.load);
    let done = AtomicBool::new(false);
    let proofs = thread::scope(|scope| {
        let borrowers = scope.spawn(|| {
            let mut proofs = 0;
            while proofs == 0 || !done.load(Relaxed) {
                run(&mut prove).context("a borrower of the previous release failed")?;
                let shown = lender.verify(&fs::read(&proof)?).context("a proof of the previous release")?;
                ensure!(shown.balance == login.balance, "the previous release proved a wrong balance");
                load.note_old_proof(shown.session, shown.index);
                proofs += 1;
            }
            anyhow::Ok(proofs)
        });
        let changed = steps(saboteur, others);
        done.store(true, Relaxed);
        changed.and(borrowers.join().expect("the borrowers' thread doesn't panic"))
    })?;
    change(saboteur, kept, false)?;
    saboteur.what += &format!(", with {proofs} proofs by the previous release");
    Ok(())
}

fn kill_leader(saboteur: &mut Saboteur<'_>) -> Result<()> {
    let leader = saboteur.fleet.await_health()?;
    saboteur.fleet.kill(&[leader])?;
    saboteur.endure(Effect::Loss);
    saboteur.fleet.revive()?;
    saboteur.fleet.await_health().map(drop)
}

fn empty(saboteur: &mut Saboteur<'_>, replica: &String) -> Result<()> {
    saboteur.fleet.kill(slice::from_ref(replica))?;
    saboteur.fleet.swap_disk(replica)?;
    saboteur.endure(Effect::Loss);
    saboteur.fleet.revive()?;
    saboteur.fleet.await_health().map(drop)
}

/// Restarts these notaries or relays in turn, on this release or the `previous` one.
fn change(saboteur: &mut Saboteur<'_>, names: &[String], previous: bool) -> Result<()> {
    for name in names {
        saboteur.fleet.set_release(name, previous)?;
        saboteur.fleet.restart_gently(name)?;
        saboteur.endure(Effect::Loss);
    }
    Ok(())
}

/// The command with which the previous release proves a page of `bank`, given only `notary`.
fn old_borrower(fleet: &Testbed, notary: &str, bank: &Bank, cookie: &str) -> Result<Command> {
    let cluster = &fleet.cluster;
    let mut config = Config::from_toml(&fs::read_to_string(cluster.path("client.toml"))?)?;
    config.notaries = vec![cluster.node(notary).addr.to_string()];
    fs::write(cluster.path("old-client.toml"), config.to_toml())?;
    let mut command = Command::new(fleet.previous.as_ref().context("there is no previous release")?);
    command.current_dir(cluster.dir()).env("XDG_STATE_HOME", cluster.dir());
    command.args(["prove", &bank.url("/api/accounts"), "--resolve", &bank.resolve()]);
    command.args(["-H", &format!("Cookie: {cookie}"), "--reveal", record::FIELD]);
    command.args(["--agree", "layout", "--config", "old-client.toml"]);
    Ok(command)
}
