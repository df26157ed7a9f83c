//! Finds out whether the log has been restored, and begins an epoch once a majority has adopted its copy.
//! `epochs` and `consensus::lineage` have the rules.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

use blindnotary_log_client::epochs::{Ended, Greeting, Known};
use blindnotary_trust::PledgedEpoch;
use tokio::time::{Instant, timeout};

use super::core::{Core, Halt};
use crate::{
    consensus::lineage::{Change, Lineage, Outsider, change},
    store::{folder::Flaw, stamp::Provenance, unsigned},
};

const PAUSE: Duration = Duration::from_millis(100);
const COMPLAIN: Duration = Duration::from_secs(10);

/// What the replica says first on each connection. It starts anew whenever that would change, which ends them all.
pub(super) fn greeting(core: &Core, record: Option<PledgedEpoch>) -> Greeting {
    let own = record.map(|record| match record.has_begun() {
        true => record,
        false => {
            // It may have got the key of a still later roster since it adopted the copy.
            let key = core.keyring.key(record.epoch.roster.number);
            let pledges = Vec::from_iter(key.map(|key| record.epoch.pledge(key.identity())));
            PledgedEpoch::new(record.epoch, pledges)
        }
    });
    Greeting { own, known: core.peers.epochs.known() }
}

pub(super) async fn watch(core: Arc<Core>, path: PathBuf, greeting: Greeting) {
    let memory = &core.peers.epochs;
    let mut news = memory.watch();
    let mut complained = Instant::now();
    missed(&core).inspect(|why| tracing::warn!("{why}"));
    let halt = loop {
        // This also waits until all that has been learned is on the disk.
        memory.learn(&Vec::from_iter(gather_pledges(&core, &greeting))).await;
        let heard =
            core.peers.others().iter().filter_map(|peer| Some((peer.id.seat(), peer.outsider()?))).collect();
        let known = news.borrow_and_update().clone();
        if let Some(halt) = next_step(&core, &greeting, known, &heard) {
            memory.learn(&[]).await;
            break halt;
        }
        if let Some(later) = later_unsigned_history(&core, &heard) {
            let noted = core.ledger.jobs.run(move || unsigned::supersede(&path, &later)).await;
            break noted.map_or_else(Halt::storage, |()| Halt::Superseded);
        }
        if complained.elapsed() > COMPLAIN {
            complained = Instant::now();
            complain(&core, &heard);
        }
        timeout(PAUSE, news.changed()).await.ok();
    };
    core.halt(halt);
}

/// The epoch that the folder waits for, if a majority of the seats now wait for it too.
fn gather_pledges(core: &Core, greeting: &Greeting) -> Option<PledgedEpoch> {
    let own = greeting.own.clone().filter(|_| core.peers.lineage == Lineage::Pending)?;
    let root = core.credentials.root();
    let waiting = core.peers.others().into_iter().filter(|peer| peer.outsider().is_some());
    let theirs = waiting.filter_map(|peer| peer.greeting()?.own.clone());
    let theirs = theirs.filter(|theirs| theirs.epoch == own.epoch && theirs.verify(&root).is_ok());
    let pledges = theirs.flat_map(|theirs| theirs.pledges).chain(own.pledges.clone()).collect();
    Some(PledgedEpoch::new(own.epoch, pledges)).filter(PledgedEpoch::has_begun)
}

fn next_step(core: &Core, greeting: &Greeting, known: Known, heard: &BTreeMap<u8, Outsider>) -> Option<Halt> {
    let own = core.to_outsiders();
    let is_news = known != greeting.known;
    let is_disputed =
        known.rival.is_some() || matches!(known.check(core.epoch.as_ref()), Err(Ended::Disputed(_)));
    let latest = known.latest;
    // Nothing moves while two records have one number, so that the operator finds every folder as it was.
    if is_disputed {
        return is_news.then_some(Halt::Superseded);
    }
    let lineage = latest.as_ref().map(Lineage::of);
    let is_own = |latest: &PledgedEpoch| Some(&latest.epoch) == core.epoch.as_ref();
    if own.lineage == Lineage::Pending && latest.as_ref().is_some_and(is_own) {
        // Enough folders like this one would begin the epoch a second time, so only a log that goes on may take it in.
        let goes_on = heard.values().any(|other| other.serves && Some(&other.lineage) == lineage.as_ref());
        if core.missed_beginning && !goes_on {
            return is_news.then_some(Halt::Superseded);
        }
        tracing::info!(?lineage, "the restored log begins");
        return Some(Halt::Relabel { lineage: lineage?, renames: false });
    }
    match change((&own, core.peers.is_outdated()), lineage.as_ref(), core.quorum(), heard) {
        Some(Change::Join(lineage)) => Some(Halt::Relabel { lineage, renames: true }),
        Some(Change::Leave) => {
            let why = "a restore has parted its history from the one that the log serves";
            Some(Halt::Flawed(Flaw::Forked, why.into()))
        }
        None => is_news.then_some(Halt::Superseded),
    }
}

/// A restore by release 0.4.0 that ends this folder's history, unless that has ended already.
///
/// Nobody has signed it, so a stolen key can make one up. That halts the log, whereas to ignore a true one loses entries.
fn later_unsigned_history(core: &Core, heard: &BTreeMap<u8, Outsider>) -> Option<Lineage> {
    let is_later = |other: &&Outsider| !other.is_empty && other.lineage.seems_later_than(&core.peers.lineage);
    let later = heard.values().find(is_later)?;
    (!core.to_outsiders().is_empty && !core.peers.is_outdated()).then(|| later.lineage.clone())
}

/// Why a replica waits, if that is because of a restore.
pub(super) fn missed(core: &Core) -> Option<&'static str> {
    if core.peers.epochs.known().rival.is_some() && core.peers.is_outdated() {
        Some(
            "recovering: the root has signed two epochs with one number; stop every replica, and restore the log once more",
        )
    } else if core.to_outsiders().is_empty {
        None
    } else if core.peers.is_outdated() {
        Some("recovering: a later restore has ended this folder's history; put the restored folders back")
    } else {
        match core.peers.lineage {
            Lineage::Pending if core.missed_beginning => Some(
                "recovering: this folder is from before its epoch began here; put the later one back. If most are \
                 lost, restore the log anew",
            ),
            Lineage::Pending => {
                Some("recovering: waiting for a majority of the seats to adopt the same epoch")
            }
            Lineage::Adopted { .. } => {
                Some("recovering: release 0.4.0 left this folder half restored; restore the log anew")
            }
            _ => unsigned_doubt(core),
        }
    }
}

/// Why a restore by release 0.4.0 may have ended this folder's history. That restore may never have begun, so the replica
/// only needs a leader, and the operator is not told to give up the other seats.
pub(super) fn unsigned_doubt(core: &Core) -> Option<&'static str> {
    (core.caught_up.get().is_none() && core.provenance == Provenance::Replaced).then_some(
        "recovering: this folder is from before this host's last --adopt; put the restored one back",
    )
}

fn complain(core: &Core, heard: &BTreeMap<u8, Outsider>) {
    let seats: Vec<_> = heard.iter().filter(|(_, other)| !other.is_empty).map(|(seat, _)| seat).collect();
    let (epoch, latest) = (core.epoch_number(), core.peers.epochs.latest_number());
    if let Some(why) = missed(core) {
        tracing::warn!(epoch, latest, "{why}");
    } else if !core.is_fresh() && !core.to_outsiders().is_empty && !seats.is_empty() {
        tracing::warn!(epoch, ?seats, "a restore has parted this replica's history from that of other seats");
    }
}
