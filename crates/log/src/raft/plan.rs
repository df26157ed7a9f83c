//! Which roster a log's members are in, or are passing to. No I/O.
//!
//! The plan is part of Raft's membership. So it is in every snapshot, greeting and testimony, and a disk that goes back
//! takes it along.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_log_client::epochs::Seats;
use openraft::ChangeMembers;
use serde::{Deserialize, Serialize};

use super::types::{Member, Members, RaftId};

/// How far a log has come with its latest change of seats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Plan {
    /// The roster whose keys sign the checkpoints.
    pub seats: Seats,
    /// The latest roster that was known to have signed one. Its seats become the voters only after that.
    pub begun: u32,
}

impl Plan {
    pub fn of(members: &Members) -> Self {
        members.nodes().map(|(_, member)| member.plan).max().unwrap_or_default()
    }
}

/// How many seats have a vote. Halfway through a change, that is those of the larger roster.
pub(crate) fn seat_count(members: &Members) -> u8 {
    members.voter_ids().map(|id| id.seat().saturating_add(1)).max().unwrap_or(0)
}

/// The voter in `seat`, or else its learner.
pub(crate) fn holder(members: &Members, seat: u8) -> Option<RaftId> {
    members.voter_ids().chain(members.nodes().map(|(id, _)| *id)).find(|id| id.seat() == seat)
}

/// Whether the voters have yet to become the seats of the plan.
pub fn is_changing(members: &Members) -> bool {
    let Plan { seats, begun } = Plan::of(members);
    let differs = |voters: &BTreeSet<RaftId>| voters.len() != usize::from(seats.count);
    seats.roster > 0 && (begun < seats.roster || members.get_joint_config().iter().any(differs))
}

/// The seats that have no vote among `members`, and may have got one in a part of the log that those have lost.
/// `begun` is the latest roster that is known to have begun.
pub(crate) fn added_seats(members: &Members, begun: Seats) -> impl Iterator<Item = u8> + use<> {
    seat_count(members)..Plan::of(members).seats.count.max(begun.count)
}

/// What a leader must commit next to give the log to `goal`, unless that is done or must wait. `begun` is the number of
/// the latest roster that has signed a checkpoint, and `is_ready` says whether a member could vote at once.
pub(crate) fn next_step(
    members: &Members,
    goal: Seats,
    begun: u32,
    is_ready: impl Fn(RaftId) -> bool,
) -> Option<ChangeMembers<RaftId, Member>> {
    let plan = Plan::of(members);
    let [voters] = &members.get_joint_config()[..] else { return None };
    let set = |plan| {
        let nodes = members.nodes().map(|(id, member)| (*id, Member { plan, ..member.clone() }));
        Some(ChangeMembers::SetNodes(nodes.collect()))
    };
    if goal.roster > plan.seats.roster {
        return set(Plan { seats: goal, ..plan });
    }
    is_changing(members).then_some(())?;
    let learners = || members.nodes().map(|(id, _)| *id).filter(|id| !voters.contains(id));
    let unseated = BTreeSet::from_iter(learners().filter(|id| id.seat() >= plan.seats.count));
    if plan.begun < plan.seats.roster {
        if !unseated.is_empty() {
            return Some(ChangeMembers::RemoveNodes(unseated));
        }
        return set(Plan { begun: plan.seats.roster, ..plan }).filter(|_| begun >= plan.seats.roster);
    }
    let mut holders = BTreeMap::from_iter(learners().map(|id| (id.seat(), id)));
    holders.extend(voters.iter().map(|id| (id.seat(), *id)));
    let next: BTreeSet<_> =
        (0..plan.seats.count).map(|seat| holders.get(&seat).copied()).collect::<Option<_>>()?;
    let ready = next.iter().filter(|id| is_ready(**id)).count();
    (ready > next.len() / 2).then_some(ChangeMembers::ReplaceAllVoters(next))
}

#[cfg(test)]
mod tests {
    use super::{super::types::Membership, *};

    const FIVE: Seats = Seats { roster: 1, count: 5 };

    /// Three voters among this many members.
    fn three_of(count: u8, plan: Plan) -> Members {
        let nodes = (0..count).map(|seat| (RaftId::founder(seat), Member { address: None, plan }));
        let voters = (0..3).map(RaftId::founder).collect();
        Members::new(None, Membership::new(vec![voters], BTreeMap::from_iter(nodes)).unwrap())
    }

    #[test]
    fn new_seats_vote_only_once_their_roster_has_signed_and_each_has_a_holder() {
        let step = |members, begun| next_step(&members, FIVE, begun, |_| true);
        let (signs, has_signed) = (Plan { seats: FIVE, begun: 0 }, Plan { seats: FIVE, begun: 1 });
        let sets = |plan| {
            Some(ChangeMembers::SetNodes(
                three_of(5, plan).nodes().map(|(id, it)| (*id, it.clone())).collect(),
            ))
        };
        assert_eq!(step(three_of(5, Plan::default()), 0), sets(signs));
        assert_eq!(step(three_of(5, signs), 0), None);
        assert_eq!(step(three_of(5, signs), 1), sets(has_signed));
        assert_eq!(step(three_of(4, has_signed), 1), None);
        assert_eq!(next_step(&three_of(5, has_signed), FIVE, 1, |id| id.seat() < 2), None);
        let all = (0..5).map(RaftId::founder).collect();
        assert_eq!(step(three_of(5, has_signed), 1), Some(ChangeMembers::ReplaceAllVoters(all)));
    }

    #[test]
    fn a_seat_may_have_got_its_vote_if_the_log_or_anyone_else_knows_of_its_roster() {
        let added = |plan, begun| Vec::from_iter(added_seats(&three_of(5, plan), begun));
        assert_eq!(added(Plan::default(), Seats::default()), [0; 0]);
        assert_eq!(added(Plan::default(), FIVE), [3, 4]);
        assert_eq!(added(Plan { seats: FIVE, begun: 0 }, Seats::default()), [3, 4]);
    }
}
