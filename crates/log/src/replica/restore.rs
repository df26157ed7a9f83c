//! Finds out whether the log has been restored, from the answers to this replica's greetings. `consensus::lineage` has the rules.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};

use super::{
    core::{Core, Halt},
    recovery::GRACE,
};
use crate::{
    consensus::lineage::{Change, Lineage, Outsider, change},
    store::{folder::Flaw, stamp::Provenance, superseded},
};

const PAUSE: Duration = Duration::from_millis(100);
const COMPLAIN: Duration = Duration::from_secs(10);

/// `is_recorded` says whether the folder at `path` knows of a later history already.
pub(super) async fn watch(core: Arc<Core>, path: PathBuf, mut is_recorded: bool) {
    let seats = usize::from(core.credentials.certificate().cluster().replicas);
    let begun = Instant::now();
    let mut complained = begun;
    let halt = loop {
        if let Some(later) = core.peers.later.get().cloned() {
            if !is_recorded {
                missed(&core).inspect(|why| tracing::warn!("{why}"));
                let path = path.clone();
                if let Err(error) = core.ledger.jobs.run(move || superseded::write(&path, &later)).await {
                    break Halt::storage(error);
                }
                is_recorded = true;
            }
            if core.raft().is_ok() {
                break Halt::Superseded;
            }
        }
        let heard =
            core.peers.others().iter().filter_map(|peer| Some((peer.id.seat(), peer.outsider()?))).collect();
        match change(&core.to_outsiders(), core.id.seat(), seats, &heard, begun.elapsed() > GRACE) {
            Some(Change::Begin(lineage)) => {
                tracing::info!("the restored log begins a new history");
                break Halt::Relabel { lineage, renames: false };
            }
            Some(Change::Join(lineage)) => break Halt::Relabel { lineage, renames: true },
            Some(Change::Leave) => {
                let why = "a restore has parted its history from the one that a quorum serves";
                break Halt::Flawed(Flaw::Forked, why.into());
            }
            None if complained.elapsed() > COMPLAIN => {
                complained = Instant::now();
                complain(&core, &heard);
            }
            None => {}
        }
        sleep(PAUSE).await;
    };
    core.halt(halt);
}

/// Why a replica waits, if that is because of a restore which its folder has missed.
pub(super) fn missed(core: &Core) -> Option<&'static str> {
    if core.to_outsiders().is_empty {
        None
    } else if core.peers.is_outdated() {
        Some("recovering: a later restore has ended this folder's history; put the restored folders back")
    } else if core.provenance == Provenance::Replaced && core.caught_up.get().is_none() {
        Some("recovering: this folder is from before this host's last --adopt; put the restored one back")
    } else {
        None
    }
}

fn complain(core: &Core, heard: &BTreeMap<u8, Outsider>) {
    let own = &core.peers.lineage;
    let differ = heard.iter().filter(|(_, other)| !other.is_empty && other.lineage.copy() != own.copy());
    let seats_with_another: Vec<_> = differ.map(|(seat, _)| seat).collect();
    if matches!(own, Lineage::Adopted { .. }) {
        tracing::warn!(
            ?seats_with_another,
            "waiting for more replicas that have adopted the same copy; if --adopt was a mistake, move this folder away"
        );
    } else if let Some(why) = missed(core) {
        tracing::warn!(?seats_with_another, "{why}");
    } else if !core.is_fresh() && !core.to_outsiders().is_empty && heard.values().any(Outsider::is_rival) {
        let seats: Vec<_> = heard.keys().collect();
        tracing::warn!(?seats, "a restore has parted this replica's history from that of other seats");
    }
}
