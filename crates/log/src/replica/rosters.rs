//! Changes the number of the log's seats. `raft::plan` has the steps.
//!
//! The seats that stay keep their processes and data folders, and hold a key for each roster meanwhile. A new seat
//! joins as a learner. The leader logs the root's record, has the new keys sign, and only then changes the voters.

use std::{sync::Arc, time::Duration};

use blindnotary_log_client::{Subject, epochs::Seats};
use blindnotary_trust::{Entry, Epoch, Reseat};
use openraft::EntryPayload;
use tokio::time::{Instant, sleep, timeout};

use super::{
    core::{Core, Halt, PATIENCE},
    issuer::Issuer,
    leadership,
};
use crate::{
    error::ReplicaError,
    judge::History,
    protocol::peer::RaftRequest,
    raft::{
        plan::{self, Plan},
        types::{Members, RaftId},
    },
};

const PAUSE: Duration = Duration::from_millis(100);
/// How long a follower whose log lacks a roster waits for a leader that has it. An election takes far less.
const LEADERLESS: Duration = Duration::from_secs(5);

/// Begins the change that `record` orders, as the leader. Says what it waits for, until the change is complete.
///
/// If the leader is lost before the first step is committed, the log stays as it was until the record comes again.
pub(super) async fn begin(core: &Core, issuer: &Issuer, record: Reseat) -> Result<(), String> {
    record.verify(&core.credentials.root()).map_err(|error| error.to_string())?;
    let (goal, members) = (Seats::new(record.roster.number, record.seats), core.members());
    let present = Plan::of(&members).seats.max(core.peers.epochs.seats());
    let is_of_this_epoch = record.parent == core.epoch.as_ref().map(Epoch::id);
    // A fleet's folder from a backup may have signed the present number again.
    let is_rival =
        core.keyring.key(goal.roster).is_some_and(|key| key.certificate().roster() != record.roster);
    if goal != present || is_rival {
        if goal.roster <= present.roster {
            return Err(format!("the log has roster {} already, from another change", present.roster));
        }
        if !is_of_this_epoch {
            return Err("the change was signed for another epoch than the log's".into());
        }
        check_ready(core, &members, &record)?;
    }
    let subject = Subject::Reseat(record.roster);
    let logged = core.read(move |ledger| ledger.find(subject)).await.map_err(|why| why.to_string())?;
    if logged.is_none() && is_of_this_epoch {
        issuer.submit(Some(Entry::Reseat(record.into()))).await.map_err(|why| why.to_string())?;
    }
    advance(core, goal).await;
    let applied = core.progress.borrow().members.clone();
    if Plan::of(&applied).seats == goal && !plan::is_changing(&applied) {
        return Ok(());
    }
    let has_holder = |seat: &u8| members.nodes().any(|(id, _)| id.seat() == *seat && is_ready(core, *id));
    Err(match (0..goal.count).find(|seat| !has_holder(seat)) {
        Some(seat) => format!("the change is under way, and seat {seat} doesn't run or hasn't caught up"),
        None => "the change is under way".into(),
    })
}

fn is_ready(core: &Core, id: RaftId) -> bool {
    id == core.id
        || core.peers.health(id).is_some_and(|health| health.state.is_current() && health.lag_ms < 1000)
}

/// Checks that every seat of the new roster runs with its new key, and has caught up.
fn check_ready(core: &Core, members: &Members, record: &Reseat) -> Result<(), String> {
    let lack = |seat: u8| {
        let Some(holder) = plan::holder(members, seat).filter(|id| is_ready(core, *id)) else {
            return Some(format!("seat {seat} doesn't run or hasn't caught up"));
        };
        let shown = match holder == core.id {
            true => Some(core.credentials.certificate().clone()),
            false => core.peers.shared(holder).certificate(),
        };
        let lacks_key = shown.is_none_or(|shown| shown.roster() != record.roster);
        lacks_key.then(|| format!("seat {seat} hasn't been started with its key for {}", record.roster))
    };
    let lacks = Vec::from_iter((0..record.seats).filter_map(lack));
    if lacks.is_empty() { Ok(()) } else { Err(lacks.join("; ")) }
}

/// Commits the next step towards `goal`, or towards any later roster that the log is bound to, as the leader.
pub(super) async fn advance(core: &Core, goal: Seats) -> Option<()> {
    let (members, begun) = (core.members(), core.peers.epochs.seats());
    // A roster that has begun, and that the log lacks, is passed to again, but only if its seats have testified.
    (core.peers.reach.now().covered >= begun.roster).then_some(())?;
    let goal = goal.max(begun).max(Plan::of(&members).seats);
    (goal != Plan::of(&members).seats || plan::is_changing(&members)).then_some(())?;
    if core.keyring.key(goal.roster).is_none() {
        let has_key = |id| core.peers.shared(id).certificate().is_some_and(|shown| Seats::of(&shown) >= goal);
        leadership::hand_over_among(core, has_key).await;
        return None;
    }
    core.peers.epochs.rosters().save().await;
    let change = plan::next_step(&members, goal, begun.roster, |id| is_ready(core, id))?;
    tracing::info!(roster = goal.roster, seats = goal.count, ?change, "changing the log's seats");
    let changed = core.raft().ok()?.change_membership(change, false);
    timeout(core.tempo.stretch(PATIENCE), changed).await.ok()?.ok().map(drop)
}

/// Refuses the batch or the snapshot that takes this replica's seat away. Its log then ends where it still has a vote, so
/// it can be elected if every disk of the new roster goes back, and it alone holds what it helped to confirm.
pub(super) fn keep_vote(core: &Core, message: &RaftRequest) -> Result<(), &'static str> {
    let is_unseated = ends_vote(message, core.id.seat(), Seats::of(core.credentials.certificate()));
    if is_unseated { Err("the log no longer has its seat") } else { Ok(()) }
}

/// Whether `message` leaves no vote to `seat`, whose newest key is for `certified`.
fn ends_vote(message: &RaftRequest, seat: u8, certified: Seats) -> bool {
    let unseats = |members: &Members| {
        let seats = Plan::of(members).seats;
        plan::seat_count(members).max(seats.count) <= seat && seats > certified
    };
    match message {
        RaftRequest::Append(request) => request.entries.iter().any(|entry| {
            matches!(&entry.payload, EntryPayload::Membership(it) if unseats(&Members::new(None, it.clone())))
        }),
        RaftRequest::Install(_, saved) => unseats(&saved.members),
        _ => false,
    }
}

/// Keeps the proof that a roster has begun, erases the keys that it ends, and recovers anew if the log lacks it.
pub(super) async fn follow(core: Arc<Core>) {
    let memory = core.peers.epochs.rosters();
    let mut checkpoints = core.checkpoints.latest.subscribe();
    let (mut erased_before, mut in_order) = (0, Instant::now());
    loop {
        if let Some(signed) = &*checkpoints.borrow_and_update() {
            memory.note(&signed.checkpoint, &signed.cosignatures);
        }
        memory.save().await;
        let reach = core.peers.reach.now();
        if reach.falls_short() && (core.is_elected() || in_order.elapsed() > core.tempo.stretch(LEADERLESS)) {
            tracing::warn!(
                roster = reach.known,
                "this log is from before a change of seats; recovering anew"
            );
            return core.halt(Halt::Superseded);
        }
        if !reach.falls_short() || core.is_fresh() || core.caught_up.get().is_none() {
            in_order = Instant::now();
        }
        // A seat that leaves needs its key until it has lost its vote.
        if erased_before < reach.known && core.keyring.key(reach.known).is_some() {
            erased_before = reach.known;
            erase_before(&core, reach.known).await;
        }
        // Only a roster's first checkpoint is news.
        if core.signing_roster() > reach.known {
            timeout(PAUSE, checkpoints.changed()).await.ok();
        } else {
            sleep(PAUSE).await;
        }
    }
}

/// Erases the keys of the rosters before this one, and says whether they are gone.
async fn erase_before(core: &Core, roster: u32) -> bool {
    let keyring = core.keyring.clone();
    if keyring.has_key_before(roster)
        && let Ok(Err(error)) = core.ledger.jobs.run(move || Ok(keyring.erase_before(roster))).await
    {
        tracing::warn!(%error, "the key of a former roster can't be erased; delete that file");
    }
    !core.keyring.has_key_before(roster)
}

/// Whether its disk is rid of the keys of former rosters. The operator may have deleted one that it couldn't.
pub(super) async fn has_erased(core: &Core) -> bool {
    let roster = core.peers.epochs.seats().roster;
    core.keyring.key(roster).is_some() && erase_before(core, roster).await
}

/// Ends a replica whose key is revoked. If the log, which has `seats` seats, has given up its seat, it erases that key.
pub(super) async fn leave(core: &Core, seats: usize) {
    // That count comes from greetings, and may lag behind the change.
    let begun = core.peers.epochs.seats();
    if usize::from(core.id.seat()) < seats && (begun.roster == 0 || core.id.seat() < begun.count) {
        return core.halt(Halt::Exit(ReplicaError::Revoked));
    }
    erase_before(core, u32::MAX).await;
    core.halt(Halt::Exit(ReplicaError::Unseated));
}

/// Why the replica can't sign, if that is for want of a key.
pub(super) fn missing_key(core: &Core) -> Option<String> {
    let Seats { roster, count } = core.peers.epochs.seats();
    (roster > Seats::of(core.credentials.certificate()).roster).then(|| match core.id.seat() < count {
        true => format!("it has no key for roster {roster}; enroll a new key for its seat, and run its data folder under that"),
        false => format!("the log's seats are now 0 to {}", count.saturating_sub(1)),
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use blindnotary_net::Credentials;
    use blindnotary_trust::{Role, Root, SecretKey};
    use openraft::raft::AppendEntriesRequest;

    use super::*;
    use crate::{
        Replica, ReplicaConfig,
        protocol::peer::PeerRequest,
        raft::types::{LogId, Member, Membership, RaftEntry, Vote},
    };

    const FIVE: Seats = Seats { roster: 1, count: 5 };
    const THREE: Seats = Seats { roster: 2, count: 3 };

    /// A step of the change to three seats, with these numbers of voters.
    fn step(voters: &[u8]) -> RaftRequest {
        let member = Member { address: None, plan: Plan { seats: THREE, begun: THREE.roster } };
        let nodes = BTreeMap::from_iter((0..voters[0]).map(|seat| (RaftId::founder(seat), member.clone())));
        let sets = voters.iter().map(|count| (0..*count).map(RaftId::founder).collect()).collect();
        let vote = Vote::new_committed(1, RaftId::founder(0));
        let entries = vec![RaftEntry {
            log_id: LogId::new(vote.leader_id, 0),
            payload: EntryPayload::Membership(Membership::new(sets, nodes).unwrap()),
        }];
        RaftRequest::Append(AppendEntriesRequest { vote, prev_log_id: None, entries, leader_commit: None })
    }

    #[tokio::test]
    async fn a_running_replica_refuses_the_batch_that_ends_its_vote() {
        let (dir, root) =
            (tempfile::tempdir().unwrap(), Root::new(SecretKey::generate(), "test", 5).unwrap());
        let addresses = [(); 5].map(|()| testbed::free_address());
        let open = async |seat: u8| {
            let host = dir.path().join(seat.to_string());
            Credentials::from(root.enroll("replica", Role::Replica, Some(seat)).unwrap())
                .save(&host)
                .unwrap();
            let seats = addresses.map(|address| address.to_string()).into();
            let config =
                ReplicaConfig::new(host.clone(), host.join("data"), addresses[usize::from(seat)], seats);
            crate::create(&config).unwrap();
            Replica::open(&config, Default::default()).await.unwrap()
        };
        let (sender, leaving, to) = (open(0).await, open(3).await, RaftId::founder(3));
        let is_unseated = async |voters: &[u8]| {
            let request = PeerRequest::Raft { to, pass: None, message: step(voters).into() };
            let refusal =
                sender.core.peers.shared(to).call(request, Duration::from_secs(90)).await.unwrap_err();
            refusal.to_string().contains("no longer has its seat")
        };
        let check = async { assert!(is_unseated(&[3]).await && !is_unseated(&[5, 3]).await) };
        leaving.run(check).await.unwrap();
    }

    #[test]
    fn only_a_seat_that_leaves_refuses_a_batch_and_only_the_one_that_ends_its_vote() {
        assert!(ends_vote(&step(&[3]), 3, FIVE));
        assert!(!ends_vote(&step(&[5]), 3, FIVE));
        assert!(!ends_vote(&step(&[5, 3]), 3, FIVE), "joint consensus may need it");
        assert!(!ends_vote(&step(&[3]), 2, FIVE), "this one stays, though it lacks its new key");
        assert!(!ends_vote(&step(&[3]), 3, Seats { roster: 3, count: 5 }), "this one was added again since");
    }
}
