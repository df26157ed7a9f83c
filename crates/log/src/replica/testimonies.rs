//! Learns how far the log had come from the other replicas' disks, when no leader can say.
//!
//! Any disk may have been rolled back since its replica last ran. The last entries may thus be on any one voter's disk
//! alone, and every voter must answer, unless the operator has declared its seat gone.
//!
//! If all their holders have been rolled back, entries are lost unnoticed, and a disk that has them may yet return. So the
//! log resumes at a term that the clocks give. No term is then used twice, and no such disk passes for the longest log.
//! With wrong clocks it may, and it then [contests](crate::consensus::starts) its terms, so that nothing is erased.
//!
//! Disks that go back to before a change of seats name too few voters. So the seats of any later roster that is known must
//! answer too, and a log from before that roster isn't the longest, whatever its term.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use blindnotary_log_client::{protocol::counters, rpc::unexpected};
use blindnotary_trust::GoneWord;
use futures::future::join_all;
use tokio::time::sleep;

use super::{
    core::{Core, Halt},
    peer_requests::HAS_LEADER,
    restore,
};
use crate::{
    consensus::{
        peers::Peer,
        starts::{Claim, GivenUp},
    },
    protocol::peer::{PeerReply, PeerRequest, Standing, Testimony},
    raft::{
        plan::{self, Plan},
        types::{LogId, Members, RaftId, Vote},
    },
};

const PATIENCE: Duration = Duration::from_secs(1);
/// How long a witness that answers greetings may take.
const SLOWEST_TESTIMONY: Duration = Duration::from_secs(25);

/// What one round of questions has shown.
pub(super) enum Heard {
    /// The highest vote, and the end of the longest log.
    Enough(Vote, Option<LogId>),
    /// These seats must answer too. There are none if this replica can only wait for a leader.
    Missing(Vec<u8>),
}

pub(super) async fn ask(core: &Core) -> Heard {
    ask_all(core).await.unwrap_or(Heard::Missing(Vec::new()))
}

async fn ask_all(core: &Core) -> Option<Heard> {
    let begun = core.peers.epochs.seats();
    // An empty disk has a new id, which is no voter: it can only wait for a leader. One that was rewound has kept its id.
    let is_rewound = || begun.roster > 0 && core.peers.members().voter_ids().any(|id| id == core.id);
    let own_term = core.found.last.map(|last| last.leader_id.term).or_else(|| is_rewound().then_some(0))?;
    // An adopted folder waits for its epoch to begin, and no word helps it.
    core.peers.lineage.has_begun().then_some(())?;
    // Only a leader can show that this folder's history is still the log.
    restore::unsigned_doubt(core).is_none().then_some(())?;
    // A claim unseats any other process under this id. So it waits while the log goes on, perhaps with that process, and
    // while too few seats answer for this recovery to succeed.
    let others = core.peers.others();
    let sees_commits = |peer: &Arc<Peer>| core.peers.health(peer.id).is_some_and(|it| it.state.is_current());
    // A restore has given this folder's history up, however many of its folders come back.
    if others.iter().any(sees_commits) || core.peers.is_outdated() {
        return None;
    }
    let silent = silent_seats(core);
    core.waiting.lock().note_silence(&silent);
    let word_term = core.waiting.lock().word_for(&silent).map(|word| word.gone.term);
    if !silent.is_empty() && word_term.is_none() {
        return Some(Heard::Missing(silent));
    }
    let by_clock = counters::by_clock(core.batch_time().unwrap_or(0));
    let least = word_term.max(Some(core.waiting.lock().term(by_clock)));
    let start = {
        let mut register = core.peers.register.lock();
        if core.raft().is_err() { register.claim(least) } else { register.holding()? }.token
    };
    let asked = join_all(others.into_iter().map(|peer| hear(core, peer, start))).await;
    let has_leader = asked.iter().any(|reply| reply.as_ref().is_err_and(|why| why.to_string() == HAS_LEADER));
    let own = (core.testimony().await?, core.standing());
    let (mut witnesses, resumed_at): (Vec<_>, Vec<_>) = asked.into_iter().flatten().unzip();
    witnesses.push(own);
    (!core.peers.is_outdated()).then_some(())?;

    let testimonies = || witnesses.iter().map(|(testimony, _)| testimony);
    let vote = testimonies().map(|testimony| testimony.vote).max_by_key(|vote| vote.leader_id)?;
    // A learner can't stand, and no commit has ever counted on it. If it alone kept a leader's last entries, nobody
    // could be elected with a log that long.
    let voters = || testimonies().filter(|it| it.is_voter());
    // A log that says that a roster has begun holds all that the earlier ones confirmed.
    let reached = voters().map(|it| Plan::of(&it.members).begun).max()?.min(begun.roster);
    let is_earlier = |testimony: &Testimony| Plan::of(&testimony.members).seats.roster < reached;
    let longest = voters().filter(|it| !is_earlier(it)).max_by_key(|testimony| testimony.last)?;
    if testimonies().any(|it| it.id == core.id && is_earlier(it) && it.last > longest.last) {
        // Raft would have it vote for no log that has the change.
        core.halt(Halt::Rewind);
        return None;
    }
    let is_new = |testimony: &Testimony| testimony.last.is_none_or(|last| last.index == 0);
    let answers = |id: RaftId| {
        // `--create` on a fresh volume gives a founder's id to what is still an empty folder.
        let counts = |(testimony, standing): &(Testimony, Standing)| {
            let is_rewound = begun.roster > 0 && testimony.last.is_none();
            // A folder that a move left behind has never heard of the later copy, whose volume may only be unmounted.
            let is_left_behind =
                *standing == Standing::Original && testimony.members.voter_ids().all(|voter| voter != id);
            // A copy that has no vote yet is that seat's disk all the same, but nobody could be elected with its log.
            let stands_in =
                testimony.id.is_akin_to(id) && testimony.last <= longest.last && hears_voters(core);
            (testimony.id == id || stands_in && !is_left_behind)
                && *standing != Standing::SetAside
                && (!is_new(testimony) || is_new(longest) || is_rewound)
        };
        witnesses.iter().any(counts) || has_never_voted(core, &longest.members, id.seat())
    };
    let mut missing: BTreeSet<_> =
        longest.members.voter_ids().filter(|&id| !answers(id)).map(RaftId::seat).collect();
    // The log doesn't say under which id such a seat voted, so any folder with a log answers for it.
    let has_log =
        |seat: u8| testimonies().any(|it| it.id.seat() == seat && it.last.is_some() && answers(it.id));
    missing.extend(plan::added_seats(&longest.members, begun).filter(|&seat| !has_log(seat)));
    let missing = Vec::from_iter(missing);
    // A disk that missed the last outage must hear of it, and keep its last batches, before this one takes its place.
    let last_outage = core.peers.register.lock().known().resumption();
    let was_used = last_outage.map(|it| it.number) < longest.last.map(|id| id.leader_id.term);
    if was_used && resumed_at.iter().any(|known| *known < last_outage) {
        return None;
    }
    if !missing.is_empty() {
        let Some(word) = core.waiting.lock().word_for(&missing) else {
            // A witness that has just seen a commit declines, and is not missing.
            return (!has_leader).then_some(Heard::Missing(missing));
        };
        give_up(core, &word, &missing);
    }
    // The claims carry each replica's term and the word's, so those that recover together mostly agree on one.
    let mut register = core.peers.register.lock();
    let term = register.known().highest_number().max(least?).max(own_term);
    register.witness(start, voters().any(|it| it.id == core.id));
    register.resume(start, term);
    let vote = std::cmp::max_by_key(vote, Vote::new(term, RaftId::NOBODY), |vote| vote.leader_id);
    Some(Heard::Enough(vote, longest.last))
}

/// Records that `seats` are given up.
fn give_up(core: &Core, word: &GoneWord, seats: &[u8]) {
    let term = word.gone.term;
    let name = u64::from_le_bytes(std::array::from_fn(|at| word.digest()[at]));
    let mut register = core.peers.register.lock();
    for &seat in seats {
        if register.given_up_at(seat) < Some(term) {
            tracing::warn!(seat, "going on without this seat, on the operator's word");
        }
        register.give_up(GivenUp { seat, term, word: name });
    }
}

/// Whether enough voters answer to elect a leader. A folder may have a vote and yet be no answer for its seat.
pub(super) fn hears_quorum(core: &Core) -> bool {
    let members = core.peers.members();
    let alive: BTreeSet<_> =
        members.voter_ids().filter(|&id| core.peers.is_alive(id)).map(RaftId::seat).collect();
    let has_majority =
        |voters: &BTreeSet<RaftId>| alive.range(..voters.len() as u8).count() > voters.len() / 2;
    !alive.is_empty() && members.get_joint_config().iter().all(has_majority)
}

/// Whether a majority of each set of voters answers under those very ids.
fn hears_voters(core: &Core) -> bool {
    let has_majority = |voters: &BTreeSet<RaftId>| {
        voters.iter().filter(|id| core.peers.is_alive(**id)).count() > voters.len() / 2
    };
    core.peers.members().get_joint_config().iter().all(has_majority)
}

/// The seats in which no voter answers greetings.
fn silent_seats(core: &Core) -> Vec<u8> {
    let members = core.peers.members();
    let copies_count = hears_voters(core);
    let answers = |id: RaftId| core.peers.is_alive(id) || copies_count && core.peers.has_live_kin(id);
    let is_heard = |seat: u8| members.voter_ids().any(|id| id.seat() == seat && answers(id));
    let seats: BTreeSet<_> = members.voter_ids().map(RaftId::seat).collect();
    let live = core.peers.live_seats();
    let added = plan::added_seats(&members, core.peers.epochs.seats());
    let added = added.filter(|seat| *seat != core.id.seat() && !live.contains(seat));
    seats
        .into_iter()
        .filter(|&seat| !is_heard(seat) && !has_never_voted(core, &members, seat))
        .chain(added)
        .collect()
}

/// Whether the seat answers with a folder of an earlier history, and can have had no vote in this one.
///
/// A seat gets a vote by adopting the copy, or by joining under a new id. If it may have, its later volume may be intact.
fn has_never_voted(core: &Core, members: &Members, seat: u8) -> bool {
    let Some(epoch) = &core.epoch else { return false };
    // Every claim is of this epoch, and no joiner takes a founder's id.
    let claimed = Vec::from_iter(core.peers.register.lock().known().0.keys().copied());
    let founders = (0..epoch.seats).map(RaftId::founder);
    let earlier_ids = BTreeSet::from_iter(founders.chain(claimed.iter().filter_map(|id| id.copied())));
    let ids = BTreeSet::from_iter(members.nodes().map(|(id, _)| *id).filter(|id| id.seat() == seat));
    let has_run = |id: RaftId| core.peers.has_live_kin(id) || claimed.iter().any(|it| it.is_akin_to(id));
    let heard = earlier_ids.iter().filter(|id| has_run(**id)).map(|id| id.seat());
    let adopters = BTreeSet::from_iter(heard.chain(core.pledged_seats.iter().copied()));
    let mut answers = core
        .peers
        .others()
        .into_iter()
        .filter(|peer| peer.id.seat() == seat)
        .filter_map(|peer| peer.outsider());
    let may_have_joined = ids.is_empty() || !ids.is_subset(&earlier_ids);
    let may_have_adopted = adopters.contains(&seat) || adopters.len() < epoch.folders().len();
    !may_have_joined
        && !may_have_adopted
        && answers.any(|it| !it.is_empty && core.peers.lineage.outdates(&it.lineage))
}

/// A witness's answer, and the term at which the log last resumed as far as it knows.
async fn hear(
    core: &Core,
    peer: Arc<Peer>,
    start: u64,
) -> io::Result<((Testimony, Standing), Option<Claim>)> {
    // It syncs this start's claim before it answers. One that is only slow must not be reported as missing.
    let falls_silent = async {
        sleep(PATIENCE).await;
        while core.peers.is_alive(peer.id) {
            sleep(PATIENCE / 10).await;
        }
    };
    let reply = tokio::select! {
        reply = peer.call(PeerRequest::Testify { start }, SLOWEST_TESTIMONY) => reply?,
        () = falls_silent => return Err(io::ErrorKind::TimedOut.into()),
    };
    let PeerReply::Testified(testimony, standing, _, starts) = reply else { return Err(unexpected()) };
    core.peers.register.lock().learn(&starts);
    Ok(((testimony, standing), starts.resumption()))
}
