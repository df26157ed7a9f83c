//! Answers the operator's commands. Where the root has signed, or nothing is secret, others may ask too.

use blindnotary_log_client::{
    Refusal,
    protocol::{
        load::REPORT_INTERVAL,
        message::{MAX_READ, Obstacle},
        needs::Needs,
        status::State,
    },
};
use blindnotary_trust::{Certificate, Role, Scope};

use super::{Desk, No};
use crate::{
    judge::History,
    protocol::{Reply, Request},
    replica::{gossip, rosters, scrub, word},
};

impl Desk {
    pub(super) async fn answer_operator(
        &self,
        caller: Option<&Certificate>,
        request: Request,
    ) -> Result<Reply, No> {
        let core = &self.core;
        match request {
            Request::Needs => {
                let (shared, folder) = (self.core.clone(), self.folder.clone());
                let kept = core.read(move |_| Ok(scrub::kept(&shared, &folder))).await?;
                Ok(Reply::Needs(Needs { kept, ..word::needs(core) }))
            }
            Request::HasErased => Ok(Reply::Count(Box::pin(rosters::has_erased(core)).await.into())),
            Request::Holder => Ok(Reply::Holder(Box::pin(gossip::holder(core)).await.into())),
            // A retirement waits until the log can spare that seat.
            Request::Shun(revocation) if revocation.scope == Scope::Retired || caller.is_none() => {
                Err(Refusal::NotYours.into())
            }
            Request::Shun(revocation) => {
                core.caught_up.get().ok_or(Obstacle::Recovering)?;
                revocation.verify(&core.credentials.root()).or(Err(Refusal::BadSignature))?;
                let key = revocation.key;
                let is_due = !core.ledger.is_revoked(key) && revocation.bars(key, core.ledger.size());
                Ok(Reply::Count((is_due && core.peers.shunned.lock().begin(key)).into()))
            }
            Request::Gone(word) => Ok(Reply::Taken(word::hear(core, *word))),
            _ if core.caught_up.get().is_none() => Err(Obstacle::Recovering.into()),
            _ if core.state() != State::Leader => Err(Obstacle::NotLeader.into()),
            Request::Reseat(record) => {
                self.in_role(caller, &[Role::Operator])?;
                Ok(Reply::Taken(Box::pin(self.peers.seating.reseat(&self.issuer, *record)).await))
            }
            Request::Holders | Request::PagedHolders => {
                let mut status = Box::pin(gossip::census(core)).await;
                let holders = status.members.iter_mut().map(|seat| seat.holder.take()).collect();
                Ok(self.polls.complete(status, Some(holders), request.takes_pages()))
            }
            Request::UnretiredKeys(end) => {
                self.in_role(caller, &[Role::Operator])?;
                Box::pin(self.unretired_keys(end)).await
            }
            Request::Namesakes(_) if caller.is_none() => Err(Refusal::NotYours.into()),
            Request::Namesakes(name) => Ok(Reply::Namesakes(Box::pin(self.namesakes(name)).await?)),
            Request::Keyholders => {
                self.member(caller)?;
                Ok(Reply::Names(core.ledger.keyholders()))
            }
            Request::Notaries => {
                self.check_heard_all().await?;
                Ok(Reply::Notaries(self.board.lock().all()))
            }
            _ => Err(Refusal::NotYours.into()),
        }
    }

    /// Fails until every live node has had time to report to this leader.
    async fn check_heard_all(&self) -> Result<(), Obstacle> {
        let since =
            self.core.raft()?.with_raft_state(|state| state.vote_last_modified()).await.ok().flatten();
        let new = since.is_none_or(|since| openraft::Instant::elapsed(&since) < REPORT_INTERVAL * 3 / 2);
        // In the first term no node can have reported to anyone else.
        let is_founder = self.core.found.last.is_some_and(|last| last.index == 0);
        let began_at = self.core.peers.register.lock().resumed_at().filter(|_| is_founder);
        if new && self.core.inspect(|raft| raft.current_term) > began_at.map(|term| term + 1) {
            Err(Obstacle::NewLeader)
        } else {
            Ok(())
        }
    }

    /// The unrevoked notaries that ever registered a key as `name`, and the relays and replicas that go by it now.
    async fn namesakes(&self, name: String) -> Result<Vec<Certificate>, Obstacle> {
        let core = &self.core;
        self.check_heard_all().await?;
        let replicas = core.peers.others().into_iter().filter_map(|peer| peer.certificate());
        let mut running = self.board.lock().named(&name);
        running
            .extend(replicas.chain([core.credentials.certificate().clone()]).filter(|it| it.name() == name));
        let called = name.clone();
        let (mut nodes, mut found) =
            (core.read(move |ledger| ledger.unrevoked_called(&called)).await?, Vec::new());
        // In many small jobs, since a long one would pass for a hung disk.
        while let Some(&node) = nodes.first() {
            let name = name.clone();
            let near = core.read(move |ledger| ledger.certificates_near(&name, node)).await?;
            found.extend(near.into_iter().filter(|it| nodes.remove(&it.node_id())));
            nodes.remove(&node);
        }
        found.extend(running);
        Ok(found)
    }

    /// Searches in many small jobs, since a long one would pass for a hung disk.
    async fn unretired_keys(&self, end: u64) -> Result<Reply, No> {
        // Only a leader that can still commit knows every key.
        self.issuer.submit(None).await?;
        let size = self.core.ledger.size().min(end);
        let mut keys = Vec::new();
        for first in 0..=u8::MAX {
            keys.extend(self.core.read(move |ledger| ledger.unretired_keys(size, first)).await?);
            if keys.len() >= MAX_READ as usize {
                break;
            }
        }
        keys.truncate(MAX_READ as usize);
        Ok(Reply::UnretiredKeys(size, keys))
    }
}
