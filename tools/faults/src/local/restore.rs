//! A restore of the log under load.

use anyhow::{Context, Result};
use serde_json::Value;
use testbed::copy_folder;

use super::fleet::{Testbed, run};
use super::saboteur::Saboteur;
use crate::record::Effect;

/// Kills every replica, and restores the log from the folder that goes furthest. So no confirmed entry may be lost. A
/// minority keeps its folders, and comes back with a history that has ended.
pub(super) fn from_the_furthest(saboteur: &mut Saboteur<'_>) -> Result<()> {
    let replicas = saboteur.fleet.replicas.clone();
    let mut stragglers = saboteur.followers();
    stragglers.truncate(saboteur.spare());
    saboteur.fleet.kill(&replicas)?;
    let fleet = &*saboteur.fleet;
    let mut reaches = Vec::new();
    for name in &replicas {
        let copy = on_replica(fleet, name, "--describe", &format!("{name}.json"))?;
        // That was only a look. A description that stands would keep a straggler from starting.
        std::fs::remove_file(fleet.cluster.node(name).data_dir.join("nonce"))?;
        reaches.push((["epoch", "term", "entries"].map(|field| copy[field].as_u64()), name));
    }
    let (_, furthest) = reaches.into_iter().max().context("there is no replica")?;
    let copy = fleet.cluster.path("furthest");
    copy_folder(&fleet.cluster.node(furthest).data_dir, &copy)?;
    let adopters = Vec::from_iter(replicas.iter().filter(|name| !stragglers.contains(name)));
    let files = Vec::from_iter(adopters.iter().map(|name| format!("{name}.json")));
    let mut restore = vec!["restore", "--dir", "."];
    for (name, file) in adopters.iter().zip(&files) {
        copy_folder(&copy, &fleet.cluster.node(name).data_dir)?;
        on_replica(fleet, name, "--describe", file)?;
        restore.push(file);
    }
    let signed = json(fleet, &restore)?;
    let epoch = signed["file"].as_str().context("`restore` names no file")?;
    for name in adopters {
        on_replica(fleet, name, "--adopt", epoch)?;
    }
    saboteur.what += &format!(" from {furthest}");
    saboteur.endure(Effect::NoQuorum);
    saboteur.fleet.revive()
}

pub(super) fn on_replica(fleet: &Testbed, name: &str, flag: &str, file: &str) -> Result<Value> {
    json(fleet, &["replica", "--config", &fleet.cluster.node(name).config().to_string_lossy(), flag, file])
}

/// What the command prints.
pub(super) fn json(fleet: &Testbed, arguments: &[&str]) -> Result<Value> {
    Ok(serde_json::from_slice(&run(fleet.cluster.command().args(arguments).arg("--json"))?)?)
}
