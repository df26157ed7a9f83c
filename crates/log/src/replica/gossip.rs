//! Each replica keeps asking every other for its clock, its pass, its membership, its latest checkpoint and its health.

use std::{collections::HashSet, sync::Arc, time::Duration};

use blindnotary_log_client::{
    Refusal, platform,
    protocol::status::{Holder, Status},
    revoked::Revoked,
};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::{
    agreement::{self, Claims},
    core::Core,
    rosters,
};
use crate::{
    consensus::peers::{ALIVE, Peer},
    protocol::{
        Reply, Request,
        peer::{Health, Hello},
    },
    raft::{plan, types::LeaderId},
};

const INTERVAL: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) fn hello(core: &Core) -> Hello {
    let pass = core.gate.lock().pass();
    // Read before the health, whose position must cover it.
    let signed = core.checkpoints.latest();
    Hello {
        id: core.id,
        pass,
        clock_ms: core.clock.now_ms(),
        members: core.peers.members(),
        signed,
        spacer: true,
        health: core.health(),
    }
}

pub(super) async fn run(core: Arc<Core>, claims: Claims) {
    let mut calls = FuturesUnordered::new();
    let mut waiting = HashSet::new();
    let mut ticks = interval(INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = ticks.tick() => if !platform::gossip_stalls() {
                if let Some(members) = core.inspect(|raft| raft.membership_config.clone()) {
                    core.peers.settle_members(&members, served_leader(&core));
                }
                for peer in core.peers.others().into_iter().filter(|peer| waiting.insert(peer.id)) {
                    let core = &core;
                    calls.push(async move { (peer.id, greet(core, &peer).await) });
                }
            },
            Some((id, hello)) = calls.next() => {
                waiting.remove(&id);
                hello.into_iter().for_each(|hello| hear(&core, &claims, hello));
            }
        }
    }
}

/// Nobody replicates to a revoked replica, so it may learn of that only here, from a refusal.
async fn greet(core: &Core, peer: &Peer) -> Option<Hello> {
    let error = match peer.greet(PATIENCE).await {
        Ok(hello) => return Some(hello),
        Err(error) => error,
    };
    // A refusal is one replica's word. Only the root's signature ends this one.
    if error.downcast().ok() == Some(Refusal::Revoked)
        && let Ok(status) = peer.whole_status(PATIENCE).await
    {
        let mut revoked = Revoked::new(core.credentials.root());
        revoked.learn(&status.revocations, status.size);
        if revoked.contains(core.credentials.certificate().key()) {
            rosters::leave(core, status.members.len()).await;
        }
    }
    None
}

/// The leader under which this replica serves, if it does.
fn served_leader(core: &Core) -> Option<LeaderId> {
    core.inspect(|raft| raft.vote.leader_id).filter(|_| core.state().serves())
}

fn hear(core: &Core, claims: &Claims, hello: Hello) {
    core.peers.learn(&hello, served_leader(core));
    // A replica that sees no commits may have been left over from before the log was restored.
    // And a quorum may have signed what one from before an outage shows, though the log has lost that.
    let applied = hello.health.applied;
    if hello.health.state.is_current() && !agreement::predates_outage(core, applied) {
        core.lag.lock().hear(applied);
        hello.signed.into_iter().for_each(|signed| claims.offer(signed, applied));
    }
}

async fn greet_now(peer: &Peer) -> Option<Hello> {
    timeout(ALIVE, peer.greet(PATIENCE)).await.ok()?.ok()
}

/// This replica's keys, and the seats that answer a greeting sent after the call.
pub(super) async fn holder(core: &Core) -> Holder {
    let hellos = join_all(core.peers.others().iter().map(|peer| greet_now(peer))).await;
    own_holder(core, hellos.iter().flatten())
}

fn own_holder<'a>(core: &Core, hellos: impl Iterator<Item = &'a Hello>) -> Holder {
    Holder {
        shown: core.credentials.certificate().key(),
        signer: core.signing_key().map(|key| key.certificate().clone()),
        reaches: hellos.map(|hello| hello.id.seat()).collect(),
    }
}

/// What another replica says in a census. One that stops answering halfway counts as silent.
async fn interview(peer: Arc<Peer>) -> Option<(Hello, Holder)> {
    let hello = greet_now(&peer).await?;
    let Reply::Holder(holder) = peer.ask(Request::Holder, PATIENCE).await.ok()? else { return None };
    Some((hello, *holder))
}

/// This replica's status, with only those other seats alive that answer a greeting sent after the call, and with what each
/// holder says of itself. The usual status remembers a replica for a second after its exit.
pub(super) async fn census(core: &Core) -> Status {
    core.peers.learn_members(&core.members());
    let answers =
        Vec::from_iter(join_all(core.peers.others().into_iter().map(interview)).await.into_iter().flatten());
    let members = core.peers.members();
    let mut status = core.status();
    for (number, seat) in (0..).zip(&mut status.members) {
        if number == core.id.seat() {
            seat.holder = Some(own_holder(core, answers.iter().map(|(hello, _)| hello)));
            continue;
        }
        let answer = answers.iter().find(|(hello, _)| Some(hello.id) == plan::holder(&members, number));
        *seat = Health::to_seat(answer.map(|(hello, _)| &hello.health), std::mem::take(&mut seat.address));
        seat.holder = answer.map(|(_, holder)| holder.clone());
    }
    status
}
