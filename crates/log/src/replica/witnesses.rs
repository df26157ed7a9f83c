//! Learns how far the log had come from the other replicas' disks, when no leader can say.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::core::Core;
use crate::{
    consensus::{gate::witnesses_needed, lineage::Outsider, peers::Peer},
    protocol::{
        bookmark::Reminder,
        peer::{PeerReply, PeerRequest, Standing, Testimony},
    },
    raft::types::{LogId, RaftId, Vote},
    store::seen::{self, Sighting},
};

const PATIENCE: Duration = Duration::from_secs(1);
/// What a replica has applied is on its disk if it still serves this much later, since a hung write ends its service.
const SIGHTING: Duration = Duration::from_secs(3);

struct Witness {
    testimony: Testimony,
    standing: Standing,
    sightings: Vec<Sighting>,
}

/// Remembers how far each other replica has come, so that a folder which goes back in time shows even if its stamp fits.
pub(super) async fn keep_sightings(core: Arc<Core>, path: PathBuf) {
    let mut earlier: Vec<Sighting> = Vec::new();
    loop {
        sleep(SIGHTING).await;
        let sight = |peer: Arc<Peer>| {
            let health = core.peers.health(peer.id).filter(|health| health.state.serves())?;
            Some(Sighting { id: peer.id, reached: health.applied })
        };
        let now: Vec<_> = core.peers.others().into_iter().filter_map(sight).collect();
        let sightings = {
            let mut sightings = core.sightings.lock();
            for durable in earlier.iter().filter(|then| now.iter().any(|now| now.id == then.id)) {
                sightings.retain(|known| known.id.seat() != durable.id.seat());
                sightings.push(*durable);
            }
            sightings.clone()
        };
        earlier = now;
        let path = path.clone();
        if let Err(error) = core.ledger.jobs.run(move || seen::write(&path, &sightings)).await {
            core.fail(error);
            return;
        }
    }
}

/// The highest vote and the longest log, if enough seats bear witness for this start.
///
/// All seats are enough. Once `grace_over`, so are original folders that would meet every quorum with one of them left
/// out: any number of copies may be old, and so may one disk that doesn't show it. They aren't if a client has seen more.
pub(super) async fn ask(core: &Core, grace_over: bool) -> Option<(Vote, Option<LogId>)> {
    // An empty disk has a new id, which is no voter: it can only wait for a leader.
    core.found.last?;
    let start = {
        let may_claim = may_claim(core);
        let mut register = core.peers.register.lock();
        if may_claim { register.claim() } else { register.holding()? }.token
    };
    let (mut witnesses, mut outsiders) = (Vec::new(), Vec::new());
    let asked = core.peers.others().into_iter().map(async |peer| (peer.id, hear(core, peer, start).await));
    for (id, answer) in join_all(asked).await {
        match answer {
            Some(Ok(witness)) => witnesses.push(witness),
            Some(Err(outsider)) => outsiders.push((id, outsider)),
            None => {}
        }
    }
    // A restore has given this folder's history up, however many of its folders come back.
    if core.peers.is_outdated() {
        return None;
    }
    let (standing, sightings) = (core.standing(), core.sightings.lock().clone());
    witnesses.push(Witness { standing, sightings, testimony: core.testimony().await? });
    let sightings: Vec<_> = witnesses.iter().flat_map(|witness| witness.sightings.clone()).collect();
    let is_original = |Witness { testimony, standing, .. }: &&Witness| {
        *standing == Standing::Original
            // A folder that holds only the founding entry might as well be empty.
            && testimony.last.is_some_and(|last| last.index > 0)
            && !sightings.iter().any(|seen| seen.id == testimony.id && seen.reached > testimony.last)
    };
    let originals: BTreeSet<_> = witnesses.iter().filter(is_original).map(|it| it.testimony.id).collect();
    let testimonies = || witnesses.iter().map(|witness| &witness.testimony);
    let longest = testimonies().max_by_key(|testimony| testimony.last)?;
    let vote = testimonies().map(|testimony| testimony.vote).max_by_key(|vote| vote.leader_id)?;

    let meet_every_quorum = |to_spare: usize| {
        let enough = |voters: &BTreeSet<RaftId>| {
            voters.intersection(&originals).count() >= witnesses_needed(voters.len()) + to_spare
        };
        longest.roster.get_joint_config().iter().all(enough)
    };
    let originals_do = meet_every_quorum(0);
    let ids = testimonies().map(|testimony| testimony.id).chain(outsiders.iter().map(|(id, _)| *id));
    let seats: BTreeSet<_> = ids.map(RaftId::seat).collect();
    // Backups must not win over what a seat holds in another lineage, or over entries that it may have set aside.
    let holds_back = outsiders.iter().any(|(_, outsider)| !outsider.is_empty || outsider.has_set_aside)
        || witnesses.iter().any(|witness| witness.standing == Standing::SetAside);
    // A client that saw more than any witness holds shows that some originals are old. It has until the grace is over.
    let has_gone_back = *core.reminder.lock() > Reminder::Reached(longest.last);
    let originals_hold_all = grace_over && !has_gone_back;
    let all_seats = seats.len() == usize::from(core.credentials.certificate().cluster().replicas)
        && (!holds_back || originals_do && originals_hold_all);
    if all_seats && has_gone_back {
        tracing::warn!(
            "every seat has answered, and none holds all that a client has seen; going on without that"
        );
    }

    // A learner can't stand, and no commit has ever counted on it. If it alone kept a leader's last entries, nobody
    // could be elected with a log that long. So only what it knows to be committed counts, unless the voters that
    // committed the rest may all have forgotten that.
    let reach = |testimony: &Testimony| match core.peers.health(testimony.id) {
        Some(health) if originals_do && !testimony.is_voter() => health.applied,
        _ => testimony.last,
    };
    let floor = testimonies().map(reach).max()?;
    (all_seats || originals_hold_all && meet_every_quorum(1)).then_some((vote, floor))
}

/// A claim unseats any other process under this id. So it waits while the log goes on, perhaps with that process, and
/// while too few seats answer for this recovery to succeed.
fn may_claim(core: &Core) -> bool {
    let seats = usize::from(core.credentials.certificate().cluster().replicas);
    let outsiders = core.peers.others().into_iter().filter(|peer| peer.outsider().is_some());
    let answering: BTreeSet<_> =
        outsiders.map(|peer| peer.id.seat()).chain(core.peers.live_seats()).collect();
    let could_succeed = answering.len() >= witnesses_needed(seats).min(seats - 1);
    core.raft().is_err() && (seats == 1 || core.is_log_halted()) && could_succeed
}

async fn hear(core: &Core, peer: Arc<Peer>, start: u64) -> Option<Result<Witness, Outsider>> {
    match timeout(PATIENCE, peer.call(PeerRequest::Testify { start }, PATIENCE)).await.ok()? {
        Ok(PeerReply::Testified(testimony, standing, sightings, starts)) => {
            core.peers.register.lock().learn(&starts);
            Some(Ok(Witness { testimony, standing, sightings }))
        }
        // An earlier release can't tell, and is taken at its word.
        Ok(PeerReply::Testimony(testimony)) => {
            Some(Ok(Witness { testimony, standing: Standing::Original, sightings: Vec::new() }))
        }
        Ok(_) => None,
        Err(error) => error.downcast().ok().map(Err),
    }
}
