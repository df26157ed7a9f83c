//! The loss of every replica's disk under load, and the restore from the archive by the steps of docs/log.md.

use std::collections::BTreeSet;
use std::process::Command;

use anyhow::{Context, Result};
use blindnotary_trust::{Entry, SessionId};
use serde_json::Value;
use testbed::{Archiver, Bucket};

use super::fleet::{Testbed, run};
use super::restore::{json, on_replica};
use super::saboteur::Saboteur;
use crate::record::{Disaster, Effect};

/// Proofs from this long before the disaster are given to `log recover`.
const HANDED_IN_MS: u64 = 60_000;

/// The log's archive. Its archiver runs through all of a run's faults.
pub(super) struct Archive {
    archiver: Option<Archiver>,
    /// Without one, the archive is in the fleet's folder.
    bucket: Option<Bucket>,
}

impl Archive {
    pub fn start(fleet: &Testbed, is_s3: bool) -> Result<Self> {
        let bucket = is_s3.then(Bucket::start).transpose().context("SeaweedFS doesn't start")?;
        let mut archive = Self { archiver: None, bucket };
        archive.follow(fleet)?.await_size(0)?;
        Ok(archive)
    }

    fn place(&self) -> &'static str {
        if self.bucket.is_some() { Bucket::PLACE } else { "archive" }
    }

    fn command(&self, fleet: &Testbed) -> Command {
        let mut command = fleet.cluster.command();
        if let Some(bucket) = &self.bucket {
            bucket.admit(&mut command);
        }
        command
    }

    fn follow(&mut self, fleet: &Testbed) -> Result<&mut Archiver> {
        Ok(self.archiver.insert(Archiver::start(&fleet.cluster, self.command(fleet), self.place())?))
    }
}

/// It strikes just after an attestation, so that the archive most likely lacks that. The archiver dies too.
pub(super) fn inflict(saboteur: &mut Saboteur<'_>, archive: &mut Archive) -> Result<()> {
    let (load, replicas, notaries) =
        (saboteur.load, saboteur.fleet.replicas.clone(), saboteur.fleet.notaries.clone());
    load.await_attestation()?;
    archive.archiver = None;
    saboteur.fleet.pause(&replicas)?;
    let at = load.now();
    saboteur.fleet.kill(&replicas)?;
    let disks = saboteur.fleet.destroy_disks()?;
    saboteur.linger();

    let fleet = &mut *saboteur.fleet;
    let files = Vec::from_iter(replicas.iter().map(|name| format!("{name}.json")));
    let mut kept = None;
    for (name, file) in replicas.iter().zip(&files) {
        let mut fetch = archive.command(fleet);
        fetch.args(["replica", "--json", "--config"]).arg(fleet.cluster.node(name).config());
        let copy: Value =
            serde_json::from_slice(&run(fetch.args(["--fetch", archive.place(), "--describe", file]))?)?;
        kept = copy["entries"].as_u64();
    }
    let restore = ["restore", "--dir", "."].into_iter().chain(files.iter().map(String::as_str));
    let signed = json(fleet, &Vec::from_iter(restore))?;
    let epoch = signed["file"].as_str().context("`restore` names no file")?;
    replicas.iter().try_for_each(|name| on_replica(fleet, name, "--adopt", epoch).map(drop))?;
    let restored = load.now();
    load.note(&saboteur.what, at, Effect::NoQuorum);
    let kept = kept.context("the copy has no size")?;
    load.note_disaster(Disaster { at, kept, restored }, logged_beyond(&disks, kept as usize));
    fleet.revive()?;
    archive.follow(fleet)?;
    fleet.await_health_but_for("notary")?;
    fleet.operate(&["revoke", "--publish"])?;

    // Until they are restarted, notaries may sign with keys that the log has lost.
    notaries.iter().try_for_each(|name| fleet.cluster.terminate(name))?;
    notaries.iter().try_for_each(|name| fleet.cluster.wait_for_exit(name))?;
    fleet.revive()?;
    fleet.await_health()?;
    load.note(&saboteur.what, restored, Effect::Storm);

    // As a lender would, the tester hands in every proof that may be affected, without knowing which are.
    let proofs = load.await_proofs(at.saturating_sub(HANDED_IN_MS)..restored)?;
    run(archive.command(fleet).args(["log", "recover", "--dir", ".", archive.place()]).args(proofs)).map(drop)
}

/// The sessions whose commitments a quorum of `disks` had in one place, after their first `kept` entries.
fn logged_beyond(disks: &[Vec<Entry>], kept: usize) -> BTreeSet<SessionId> {
    let entries = disks.iter().flat_map(|disk| disk.iter().enumerate().skip(kept));
    let logged = entries.filter_map(|(index, entry)| {
        let Entry::Commitment { session, .. } = entry else { return None };
        let holders = disks.iter().filter(|disk| disk.get(index) == Some(entry)).count();
        (holders > disks.len() / 2).then_some(*session)
    });
    logged.collect()
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::testing::Fleet;

    use super::*;

    #[test]
    fn only_what_a_quorum_had_and_the_archive_lacked_was_logged_beyond_it() {
        let fleet = Fleet::new();
        let sessions = [0, 1, 2].map(|time_ms| fleet.session(time_ms));
        let log = sessions.map(|session| Entry::Commitment { session, digest: [1; 32] });
        let disks = [1, 2, 3].map(|size| log[..size].to_vec());
        assert_eq!(logged_beyond(&disks, 1), BTreeSet::from([sessions[1]]));
    }
}
