//! Takes a notary's or relay's load and latest checkpoint, and tells a notary of its own keys.

use blindnotary_log_client::{
    Refusal,
    protocol::{
        message::Obstacle,
        status::{Signed, State},
    },
};
use blindnotary_trust::{Certificate, Role};

use super::{Desk, No};
use crate::{
    judge::date_ms,
    protocol::{Reply, Request},
    replica::rollback,
};

impl Desk {
    pub(super) async fn answer_node(
        &self,
        caller: Option<&Certificate>,
        request: Request,
    ) -> Result<Reply, No> {
        let core = &self.core;
        match request {
            Request::Confirmed(signed) if caller.is_none() => {
                Box::pin(rollback::hear_stranger(core, &self.issuer, &self.folder, *signed, None)).await;
                Ok(Reply::Noted)
            }
            Request::ConfirmedSince(shown) => {
                let (entry, receipt) = *shown;
                let since_ms = date_ms(&entry).filter(|_| receipt.verify_inclusion(&entry).is_ok());
                let signed = Signed { checkpoint: receipt.checkpoint, cosignatures: receipt.cosignatures };
                Box::pin(rollback::hear_stranger(core, &self.issuer, &self.folder, signed, since_ms)).await;
                Ok(Reply::Noted)
            }
            Request::Confirmed(signed) => {
                // Another replica shows only what it has found to be lost. Any other caller's may be of any age.
                let age_ms = if self.member(caller)?.role() == Role::Replica { 0 } else { u64::MAX };
                Ok(Box::pin(rollback::answer(core, &self.issuer, &self.folder, *signed, age_ms)).await?)
            }
            Request::ConfirmedAgo(signed, age_ms) => {
                self.member(caller)?;
                Ok(Box::pin(rollback::answer(core, &self.issuer, &self.folder, *signed, age_ms)).await?)
            }
            _ if core.caught_up.get().is_none() => Err(Obstacle::Recovering.into()),
            // It comes with a commitment, which a leader takes while it is still taking over.
            Request::Mark(mark) if core.is_taking_over() || core.state() == State::Leader => {
                let node = self.in_role(caller, &[Role::Notary])?.node_id();
                Ok(Reply::Mark(self.board.lock().mark(node, mark)))
            }
            _ if core.state() != State::Leader => Err(Obstacle::NotLeader.into()),
            Request::KeyDigests => Ok(Reply::Noted),
            Request::ActiveKeys => {
                Ok(Reply::Keys(core.ledger.active_keys(self.in_role(caller, &[Role::Notary])?.key())))
            }
            Request::KeysRegistered => {
                let node = self.in_role(caller, &[Role::Notary])?.node_id();
                Ok(Reply::Count(match core.ledger.known_keys_registered(node) {
                    Some(count) => count,
                    None => core.read(move |ledger| ledger.keys_registered(node)).await?,
                }))
            }
            Request::Report(load, _, sender) => {
                let node = self.in_role(caller, &[Role::Notary, Role::Relay])?;
                self.board.lock().report(node, load, sender)?;
                Ok(Reply::Notaries(Vec::new()))
            }
            Request::ReportInPool(load, sender, pool) => {
                let node = self.in_role(caller, &[Role::Notary])?;
                Ok(Reply::Sample(self.board.lock().report_in(pool, node, load, sender)?))
            }
            Request::Demand(report) => {
                let node = self.in_role(caller, &[Role::Notary])?;
                Ok(Reply::Heavy(self.board.lock().divide(node.node_id(), &report)))
            }
            _ => Err(Refusal::NotYours.into()),
        }
    }
}
