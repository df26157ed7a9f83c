//! Tells a far follower when its own sync is all that a batch's quorum lacks.
//!
//! That follower then knows of the commit half a round trip before the leader does, and its signature travels with its
//! acknowledgement. It counts the same acknowledgements as the leader would, and nothing is signed before it is committed.
//! docs/spec/log-recovery.md has the argument.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use blindnotary_log_client::protocol::{level, status::State};
use openraft::{RaftMetrics, async_runtime::WatchReceiver};
use tokio::{task::JoinSet, time::sleep};

use super::{
    core::{Core, PATIENCE},
    origin,
};
use crate::{
    protocol::peer::{PeerRequest, RaftRequest},
    raft::types::{LogId, RaftId, Types, Vote},
};

/// How often a replica looks whether it leads a far quorum.
const LOOK: Duration = Duration::from_millis(100);

pub(super) async fn run(core: Arc<Core>) {
    let (mut told, mut calls) = (BTreeMap::new(), JoinSet::new());
    loop {
        sleep(LOOK).await;
        let Ok(mut metrics) = core.raft().map(|raft| raft.metrics()) else { continue };
        while core.is_elected() && core.far_quorum().is_some() {
            if metrics.changed().await.is_err() {
                return;
            }
            while calls.try_join_next().is_some() {}
            let (vote, mut news) = {
                let raft = metrics.borrow_watched();
                (raft.vote, completable(&raft))
            };
            news.retain(|(id, batch)| told.get(id) < Some(batch) && gains(&core, *id));
            if news.is_empty() || !may_ask_for_signatures(&core, vote).await {
                continue;
            }
            for (to, batch) in news {
                told.insert(to, batch);
                let (pass, message) =
                    (core.peers.pass_for(to, &vote), RaftRequest::Complete(vote, batch).into());
                let peer = core.peers.shared(to);
                // If this fails, the follower hears of the commit from the leader.
                calls
                    .spawn(async move { peer.call(PeerRequest::Raft { to, pass, message }, PATIENCE).await });
            }
        }
    }
}

/// The voters that would each commit a batch by holding it, and that batch.
fn completable(raft: &RaftMetrics<Types>) -> Vec<(RaftId, LogId)> {
    let members = &raft.membership_config;
    // A change of members has a quorum in each of two sets, and is left to the leader.
    let ([voters], Some(synced)) = (&members.get_joint_config()[..], &raft.replication) else {
        return Vec::new();
    };
    if members.log_id() > &raft.last_applied {
        return Vec::new();
    }
    let synced = Vec::from_iter(voters.iter().map(|id| (*id, synced.get(id).copied().flatten())));
    let Some(batch) = one_short(&synced, raft.vote) else { return Vec::new() };
    let lacking = synced.into_iter().filter(|(id, last)| *id != raft.id && *last < Some(batch));
    lacking.map(|(id, _)| (id, batch)).collect()
}

/// The last batch that all but one of a quorum have `synced`, unless a whole quorum has. Only a `leader`'s own batches
/// are committed by being counted.
fn one_short(synced: &[(RaftId, Option<LogId>)], leader: Vote) -> Option<LogId> {
    let mut ends = Vec::from_iter(synced.iter().map(|(_, last)| *last));
    ends.sort_unstable_by(|a, b| b.cmp(a));
    let held_by = |count: usize| *ends.get(count.checked_sub(1)?)?;
    let quorum = synced.len() / 2 + 1;
    held_by(quorum - 1).filter(|batch| batch.leader_id == leader.leader_id && Some(*batch) > held_by(quorum))
}

/// Whether this replica can read the news, and would otherwise hear it much later.
fn gains(core: &Core, id: RaftId) -> bool {
    let health = core.peers.health(id);
    health.is_some_and(|it| it.level >= level::COMPLETING && it.state == State::Follower)
        && core.peers.shared(id).is_far()
}

/// The followers that are told may be a quorum, so the leader first checks all that it does before it asks them to sign.
async fn may_ask_for_signatures(core: &Core, leader: Vote) -> bool {
    let (size, last_batch) = {
        let progress = core.progress.borrow();
        (progress.head.checkpoint.size, progress.last_batch)
    };
    last_batch.is_some_and(|batch| batch.leader_id == leader.leader_id)
        && core.signing_key().is_some()
        && core.rollback.is_ruled_out().await
        && origin::of_tree(core, size).await.is_some()
}

#[test]
fn a_batch_is_one_short_only_if_it_is_the_leaders_own_and_any_other_voter_would_make_a_quorum() {
    let [earlier, leader] = [6, 7].map(|term| Vote::new_committed(term, RaftId::founder(0)));
    let id = |index| LogId::new(if index < 10 { earlier } else { leader }.leader_id, index);
    let short = |ends: &[u64]| {
        let synced = (0..).zip(ends).map(|(seat, &end)| (RaftId::founder(seat), (end > 0).then(|| id(end))));
        one_short(&Vec::from_iter(synced), leader).map(|batch| batch.index)
    };
    assert_eq!(short(&[14, 13, 11, 11, 0]), Some(13));
    assert_eq!(short(&[12, 11, 11]), Some(12));
    assert_eq!(short(&[14, 13, 12, 11]), Some(13));
    for ends in [&[14, 11, 11, 11, 11][..], &[14, 0, 0, 0, 0], &[14, 9, 8, 8, 8], &[14]] {
        assert_eq!(short(ends), None, "{ends:?}");
    }
}
