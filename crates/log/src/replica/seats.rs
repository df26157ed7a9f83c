//! Changes of the membership. A replica with a new Raft id asks for its seat; the leader adds it as a learner, and
//! swaps it for the seat's last holder once it has caught up. `rosters` changes the number of seats.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use blindnotary_log_client::{
    epochs::Seats,
    protocol::{load::MAX_ADDRESS_LEN, status::State},
};
use blindnotary_trust::{Certificate, Reseat};
use futures::future::join_all;
use openraft::{ChangeMembers, LogIdOptionExt};
use tokio::time::{Instant, sleep, timeout};

use super::{
    core::{Core, PATIENCE},
    issuer::Issuer,
    rosters,
};
use crate::{
    consensus::peers::{ALIVE, Peer},
    protocol::peer::PeerRequest,
    raft::{
        plan::{self, Plan},
        types::{Member, Members, RaftId},
    },
};

const PAUSE: Duration = Duration::from_millis(200);
const COMPLAIN: Duration = Duration::from_secs(10);
/// A voter that hears no leader for this long may have moved to an address that the others don't know.
const UNHEARD: Duration = Duration::from_secs(3);
/// How many Raft entries a learner may be behind when it gets its vote.
const CLOSE_ENOUGH: u64 = 256;
/// Or for how long, since under load a far one is always more entries behind.
const RECENT: Duration = Duration::from_secs(2);

pub(super) struct Seating {
    core: Arc<Core>,
    /// Held while the membership is being changed.
    reseating: tokio::sync::Mutex<Lead>,
}

/// How many entries this replica had applied at a recent request for a seat, and when that was.
#[derive(Default)]
struct Lead(Option<(u64, Instant)>);

impl Lead {
    /// The Raft entry that a learner must have to get its vote.
    fn close_enough(&mut self, applied: u64, now: Instant) -> u64 {
        self.0.take_if(|(_, at)| now - *at > RECENT);
        let (lately, _) = *self.0.get_or_insert((applied, now));
        lately.min(applied.saturating_sub(CLOSE_ENOUGH))
    }
}

impl Seating {
    pub fn new(core: Arc<Core>) -> Self {
        Self { core, reseating: Default::default() }
    }

    /// Asks for this replica's seat whenever it may have none, and as leader completes half-made changes.
    pub async fn keep(self: Arc<Self>, address: String) {
        let begun = Instant::now();
        let (mut complained, mut heard) = (begun, begun);
        loop {
            sleep(PAUSE).await;
            if self.core.is_fresh() || self.core.raft().is_err() {
                heard = Instant::now();
            }
            // The newest membership that anyone has shown counts here, since this replica's own may be old.
            let seated = self.core.peers.members().voter_ids().any(|id| id == self.core.id)
                && heard.elapsed() < UNHEARD;
            let asks = match self.core.raft() {
                Ok(_) => !seated,
                // The others may be waiting for this seat, and not know where it is.
                Err(_) => {
                    begun.elapsed() > UNHEARD && (self.core.is_log_halted() || self.hears_only_outsiders())
                }
            };
            if begun.elapsed() > UNHEARD {
                self.tell_the_lost(&address).await;
            }
            if self.core.state() == State::Leader {
                timeout(self.core.tempo.stretch(PATIENCE), self.finish_changes()).await.ok();
            } else if asks {
                let request = PeerRequest::Join { id: self.core.id, address: address.clone() };
                if let Err(why) = self.core.peers.ask_any(request, PATIENCE).await
                    && complained.elapsed() > COMPLAIN
                {
                    complained = Instant::now();
                    tracing::warn!(why, "no leader has confirmed this replica's seat");
                }
            }
        }
    }

    /// An empty replica does in a restored log, until that has a leader.
    fn hears_only_outsiders(&self) -> bool {
        let peers = &self.core.peers;
        peers.live_seats().is_empty() && peers.others().iter().any(|peer| peer.outsider().is_some())
    }

    /// Gives this replica's address to each that recovers and doesn't call it. If this one moved while that one was
    /// away, and has led since, no membership says where to ask for the way back. An empty folder has no membership at all,
    /// and its configuration may lack the seats that were added. A restore gives those no address in the membership, so
    /// such a seat tells every replica that doesn't call it.
    async fn tell_the_lost(&self, address: &str) {
        let peers = &self.core.peers;
        let own = peers.members().get_node(&self.core.id).cloned();
        let is_unlisted = own.is_some_and(|own| own.address.is_none() && own.plan.seats.roster > 0);
        let is_lost = |peer: &Arc<Peer>| {
            (is_unlisted || peers.is_recovering(peer.id.seat()) || peer.outsider().is_some())
                && !peers.has_called(peer.id.seat(), UNHEARD)
        };
        let request = PeerRequest::Join { id: self.core.id, address: address.into() };
        let tell = async |peer: Arc<Peer>| peer.call(request.clone(), PATIENCE).await;
        timeout(ALIVE, join_all(peers.others().into_iter().filter(is_lost).map(tell))).await.ok();
    }

    /// Clears up after a leader that died during a change of the membership.
    ///
    /// Between the two steps of a swap, it leaves both sets of voters in force. If its step was never committed, it
    /// leaves a membership that the replicas go on showing each other as the newest. Logging the true one again outranks that.
    async fn finish_changes(&self) -> Option<()> {
        let _changing = self.reseating.try_lock().ok()?;
        let (members, vote) = self.core.inspect(|raft| (raft.membership_config.clone(), raft.vote))?;
        let shown = *self.core.peers.members().log_id();
        let overwritten = shown > *members.log_id() && shown.is_some_and(|id| id.leader_id < vote.leader_id);
        let voters = match &members.get_joint_config()[..] {
            [_, next] => next,
            [voters] if overwritten => voters,
            _ => return rosters::advance(&self.core, Seats::default()).await,
        };
        if !voters.contains(&self.core.id) {
            // It hands over, since the log would otherwise be left without a leader.
            return rosters::advance(&self.core, Seats::default()).await;
        }
        let change = ChangeMembers::ReplaceAllVoters(voters.clone());
        self.core.raft().ok()?.change_membership(change, false).await.ok().map(drop)
    }

    /// [Begins](rosters::begin) a change of the number of seats, while no seat changes its holder.
    pub async fn reseat(&self, issuer: &Issuer, record: Reseat) -> Result<(), String> {
        let _changing = self.reseating.lock().await;
        rosters::begin(&self.core, issuer, record).await
    }

    /// Checks a request for a seat. A log without a leader needs the address, whichever lineage the seat has.
    pub fn locate(&self, seat: u8, id: RaftId, address: &str) -> Result<(), String> {
        if id.seat() != seat || address.len() > MAX_ADDRESS_LEN {
            return Err("that is not the caller's seat, or not an address".into());
        }
        blindnotary_net::check_address(address)?;
        if !self.core.is_fresh() || !self.core.peers.has_address(id) {
            self.core.peers.learn_address(seat, address);
        }
        Ok(())
    }

    /// Takes `id` one step towards its seat, once it has been [located](Self::locate).
    pub async fn seat(&self, caller: &Certificate, id: RaftId, address: String) -> Result<(), String> {
        if self.core.state() != State::Leader {
            return Err("not the leader".into());
        }
        let mut lead =
            self.reseating.try_lock().map_err(|_| "another change of the membership is under way")?;
        let raft = self.core.raft().map_err(|why| why.to_string())?;
        let (members, applied, matched) = self
            .core
            .inspect(|raft| {
                let matched = raft.replication.as_ref().and_then(|all| *all.get(&id)?);
                (Members::clone(&raft.membership_config), raft.last_applied.next_index(), matched)
            })
            .unwrap_or_default();
        let (plan, has_vote) = (Plan::of(&members), id.seat() < plan::seat_count(&members));
        if !has_vote && id.seat() >= plan.seats.count && caller.roster().number <= plan.seats.roster {
            return Err("the log no longer has that seat".into());
        }
        let close_enough = lead.close_enough(applied, Instant::now());
        let is_close = matched.is_some_and(|it| it.index >= close_enough);
        let holders = members.nodes().map(|(id, _)| *id);
        let rivals: Vec<_> = holders.filter(|&other| other.seat() == id.seat() && other != id).collect();
        if rivals.iter().any(|&rival| self.core.peers.is_alive(rival)) {
            return Err("the seat's present holder is running; stop it first".into());
        }
        let voters: BTreeSet<_> = members.voter_ids().collect();
        let abandoned: BTreeSet<_> = rivals.into_iter().filter(|rival| !voters.contains(rival)).collect();
        let member = Member { address: Some(address.clone()), plan };
        let change = match members.get_node(&id) {
            _ if !abandoned.is_empty() => ChangeMembers::RemoveNodes(abandoned),
            None => ChangeMembers::AddNodes([(id, member)].into()),
            // The asker hears no leader, so it is not the process that serves under this id.
            Some(_)
                if voters.contains(&id) && self.core.peers.health(id).is_some_and(|it| it.state.serves()) =>
            {
                return Ok(());
            }
            Some(known)
                if *known != member
                    && (known.address.is_some() || !self.core.peers.is_configured(id, &address)) =>
            {
                ChangeMembers::SetNodes([(id, member)].into())
            }
            Some(_) if voters.contains(&id) || !is_close || !has_vote => return Ok(()),
            // Both holders of the other seat would stay voters, and that seat would have two votes.
            Some(_) if members.get_joint_config().len() > 1 => {
                return Err("another seat's swap is under way".into());
            }
            Some(_) => {
                let others = voters.into_iter().filter(|voter| voter.seat() != id.seat());
                ChangeMembers::ReplaceAllVoters(others.chain([id]).collect())
            }
        };
        tracing::info!(%id, address, ?change, "changing the membership");
        let changed = timeout(self.core.tempo.stretch(PATIENCE), raft.change_membership(change, false)).await;
        changed
            .map_err(|_| "the change was not committed in time")?
            .map(drop)
            .map_err(|error| error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_learner_that_keeps_pace_from_afar_is_close_enough_and_one_that_is_seconds_behind_is_not() {
        // The leader applies two entries a millisecond, and the learner asks twice a second.
        let seated_at_ms = |behind_ms: u64| {
            let (mut lead, start) = (Lead::default(), Instant::now());
            (0..60_000).step_by(500).find(|&ms| {
                let applied = 100_000 + 2 * ms;
                applied - 2 * behind_ms >= lead.close_enough(applied, start + Duration::from_millis(ms))
            })
        };
        assert_eq!([10, 300, 600, 2500].map(seated_at_ms), [Some(0), Some(500), Some(1000), None]);
    }
}
