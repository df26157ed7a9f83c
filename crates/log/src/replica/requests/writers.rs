//! Decides who may append what, and gives the receipt.

use std::time::Duration;

use blindnotary_log_client::{
    Refusal, Subject,
    protocol::{level, message::Obstacle, status::State},
};
use blindnotary_trust::{Certificate, Entry, RequestSignature, Role, RootKey, SessionId};
use tokio::time::{Instant, timeout};

use super::{Desk, No};
use crate::{
    judge::History,
    protocol::{Reply, Request},
    replica::{cosigning, losses},
    store::ledger::Ledger,
};

/// An entry that takes longer to reach a follower has been refused, or its receipt comes from the leader.
const AWAIT_PATIENCE: Duration = Duration::from_secs(1);

impl Desk {
    pub(super) async fn answer_writer(
        &self,
        caller: Option<&Certificate>,
        request: Request,
    ) -> Result<Reply, No> {
        let core = &self.core;
        match request {
            _ if core.caught_up.get().is_none() => Err(Obstacle::Recovering.into()),
            Request::AwaitReceipt(entry) => self.await_receipt(caller, entry).await,
            _ if !self.serves(&request) => Err(Obstacle::NotLeader.into()),
            Request::Append(entry) => self.count_append(caller, entry, None).await,
            Request::AppendSigned(entry, signature) => {
                self.count_append(caller, entry, Some(*signature)).await
            }
            Request::RegisterAfter(earlier, key, signature) => {
                let (node, id) = (self.in_role(caller, &[Role::Notary])?.node_id(), key.id());
                let is_late = move |ledger: &Ledger| {
                    Ok(ledger.keys_registered(node)? > earlier && ledger.key(id)?.is_none())
                };
                if core.read(is_late).await? {
                    return Err(Refusal::Conflict.into());
                }
                self.count_append(caller, Entry::KeyRegistered(key), Some(*signature)).await
            }
            _ => Err(Refusal::NotYours.into()),
        }
    }

    /// A new leader's ledger may be behind. A session's entry is judged only at its place in the log, so it needn't
    /// wait for that, which would cost a round trip to a quorum.
    fn serves(&self, request: &Request) -> bool {
        let of_session = request.session_entry().is_some();
        // In this order, since the one ends as the other begins.
        of_session && self.core.is_taking_over() || self.core.state() == State::Leader
    }

    async fn count_append(
        &self,
        caller: Option<&Certificate>,
        entry: Entry,
        signature: Option<RequestSignature>,
    ) -> Result<Reply, No> {
        let metrics = &self.core.metrics;
        let begun = Instant::now();
        let reply = self.append(caller, entry, signature).await;
        match &reply {
            Ok(_) => metrics.receipts.observe(begun.elapsed().as_secs_f64()),
            Err(No::Refused(refusal)) => metrics.failures.count(refusal),
            Err(No::Retry(obstacle)) => metrics.failures.count(obstacle),
        }
        reply
    }

    async fn append(
        &self,
        caller: Option<&Certificate>,
        entry: Entry,
        signature: Option<RequestSignature>,
    ) -> Result<Reply, No> {
        let core = &self.core;
        let member = self.member(caller);
        let allowed = match &entry {
            Entry::Commitment { session, .. } | Entry::Attestation { session, .. } => owns(member?, session),
            Entry::KeyRegistered(key) => key.node().is_same_node(member?),
            &Entry::KeyRetired { key_id } => {
                let caller = member?;
                let find = move |ledger: &Ledger| ledger.key(key_id);
                if core.read(find).await?.is_none() {
                    // Only a leader that can still commit can say that there is no such key.
                    self.issuer.submit(None).await?;
                }
                let key = core.read(find).await?.ok_or(Refusal::KeyNotActive)?;
                key.node().is_same_node(caller) || caller.role() == Role::Operator
            }
            // The root's signature is the authority, so even an operator who has just been revoked may bring one.
            Entry::Revocation(_) => caller.is_some(),
            Entry::TimeReset { .. } => {
                member?.role() == Role::Operator
                    && signature.as_ref().is_none_or(|it| it.verify(&entry).is_ok())
            }
            // No caller appends these as ordinary entries.
            Entry::Loss(_) | Entry::Recovered(_) | Entry::Reseat(_) => false,
        };
        // This bounds what a batch holds, since the caller's certificate has been verified.
        let is_callers = |it: &RequestSignature| caller.is_some_and(|caller| it.requester.is(caller));
        if !allowed || !signature.as_ref().is_none_or(is_callers) {
            return Err(Refusal::NotYours.into());
        }
        check_form(&entry, &core.credentials.root())?;
        losses::await_date(core, &entry).await;
        let commits = matches!(entry, Entry::Commitment { .. });
        let is_dated = signature.as_ref().is_some_and(|it| it.requester.until_ms().is_some());
        let verdict = if is_dated && core.peers.common_level() < level::DATED {
            // Some replica may be unable to read such a batch. But the leader before may have known better, and logged it.
            let logged = self.issuer.find(Subject::of(&entry)).await?.filter(|(_, logged)| *logged == entry);
            Some(logged.map(|(index, _)| index).ok_or(Refusal::Outdated))
        } else {
            self.issuer.submit_signed(Some(entry), signature).await?.1
        };
        // Its revocation may have been ahead of it, and not yet applied.
        if commits {
            self.member(caller)?;
        }
        Ok(Reply::Receipt(cosigning::receipt(core, verdict.ok_or(Obstacle::NoQuorum)??).await?))
    }

    /// Waits until a quorum has signed a tree of this replica's that holds `entry`. It appends nothing.
    async fn await_receipt(&self, caller: Option<&Certificate>, entry: Entry) -> Result<Reply, No> {
        let core = &self.core;
        let member = self.member(caller)?;
        if !Subject::of(&entry).session_key().is_some_and(|(session, _)| owns(member, &session)) {
            return Err(Refusal::NotYours.into());
        }
        let mut checkpoints = core.checkpoints.latest.subscribe();
        let logged = async {
            loop {
                match core.ledger.recent_index(&entry) {
                    Some(index) => return Some(index),
                    None => checkpoints.changed().await.ok()?,
                }
            }
        };
        let index = timeout(AWAIT_PATIENCE, logged).await.ok().flatten().ok_or(Obstacle::NotLeader)?;
        // Its revocation may have been ahead of it.
        self.member(caller)?;
        Ok(Reply::Receipt(cosigning::receipt(core, index).await?))
    }
}

/// Every replica must store a batch before it judges the entries. So those of no fixed form need their signatures first,
/// which bounds their size and rules out any value that couldn't be read back.
pub(in crate::replica) fn check_form(entry: &Entry, root: &RootKey) -> Result<(), Refusal> {
    let signed = match entry {
        Entry::KeyRegistered(key) => key.verify(root),
        Entry::Revocation(revocation) => revocation.verify(root),
        Entry::Recovered(recovered) => recovered.verify(root),
        Entry::Reseat(reseat) => reseat.verify(root),
        Entry::Loss(_)
        | Entry::Commitment { .. }
        | Entry::Attestation { .. }
        | Entry::KeyRetired { .. }
        | Entry::TimeReset { .. } => Ok(()),
    };
    signed.or(Err(Refusal::BadSignature))
}

fn owns(caller: &Certificate, session: &SessionId) -> bool {
    caller.role() == Role::Notary && session.node() == caller.node_id()
}
