//! Answers anyone who reads the log or its status.

use blindnotary_log_client::{
    Refusal, Subject,
    protocol::{
        message::{MAX_READ, Obstacle},
        status::State,
    },
};
use blindnotary_trust::{Certificate, Entry, Role, SessionId};

use super::{Desk, No};
use crate::{
    judge::History,
    protocol::{Reply, Request},
    replica::{backup, cosigning, losses},
    store::ledger::Ledger,
};

impl Desk {
    pub(super) async fn answer_reader(
        &self,
        caller: Option<&Certificate>,
        request: Request,
    ) -> Result<Reply, No> {
        let core = &self.core;
        match request {
            Request::Status | Request::StatusUnless(..) => {
                Ok(self.polls.complete(core.status(), None, request.takes_pages()))
            }
            Request::Page(number) => Ok(self.polls.page(number)),
            Request::Poll(poll) => Ok(self.polls.answer(poll).await),
            // A new leader's snapshot may be all that tells a follower that its own tree differs.
            Request::Root(size)
                if size <= core.ledger.size()
                    && core.is_elected()
                    && self.in_role(caller, &[Role::Replica]).is_ok() =>
            {
                Ok(Reply::Root(Some(core.root_at(size).await?)))
            }
            _ if core.caught_up.get().is_none() => Err(Obstacle::Recovering.into()),
            Request::Leader => Ok(Reply::Leader(core.leader().map(|id| id.seat()))),
            Request::Heads | Request::Read(_) | Request::Attested { .. } | Request::Root(_)
                if core.checkpoints.is_disputed() =>
            {
                Err(Obstacle::Recovering.into())
            }
            Request::Heads => {
                let signed = core.checkpoints.latest();
                Ok(Reply::Heads(core.ledger.head().checkpoint, signed))
            }
            Request::Read(from) => {
                let end = core.ledger.size().min(from.saturating_add(MAX_READ));
                Ok(Reply::Entries(core.read(move |ledger| ledger.entries(from..end)).await?))
            }
            Request::Attested { notary, first, end_ms } => {
                let listing = core.read(move |ledger| ledger.attested(&notary, first, end_ms)).await?;
                Ok(Reply::Attested(listing.ok_or(Refusal::NoSuchNotary)?))
            }
            Request::Root(size) if size > core.ledger.size() => Ok(Reply::Root(None)),
            Request::Root(size) => Ok(Reply::Root(Some(core.root_at(size).await?))),
            Request::RestorePoint | Request::BareRestorePoint => {
                let mut point = Box::pin(backup::restore_point(core)).await?;
                if matches!(request, Request::BareRestorePoint) {
                    point.saved.head.revocations = Default::default();
                }
                Ok(Reply::RestorePoint(point.into()))
            }
            Request::Path { index, size } if index < size && size <= core.ledger.size() => {
                Ok(Reply::Path(Some(core.read(move |ledger| ledger.path(index, size)).await?)))
            }
            _ if core.state() != State::Leader => Err(Obstacle::NotLeader.into()),
            Request::Path { .. } => Ok(Reply::Path(None)),
            Request::Lookup(session) => Box::pin(self.look_up(session, false)).await,
            Request::LookupLatest => {
                let session = core.read(Ledger::latest_attested).await?;
                Box::pin(self.look_up(session, true)).await
            }
            Request::Lost(request) => Ok(Reply::Lost(
                Box::pin(losses::answer(core, &self.issuer, self.member(caller), request)).await?,
            )),
            _ => Err(Refusal::NotYours.into()),
        }
    }

    async fn look_up(&self, session: SessionId, with_recovered: bool) -> Result<Reply, No> {
        let core = &self.core;
        let Some((index, entry)) = self.issuer.find(Subject::Attestation(session)).await? else {
            return Ok(Reply::Found(None));
        };
        let key = match entry {
            Entry::Attestation { key_id, .. } => {
                core.read(move |ledger| ledger.key(key_id)).await?.map(|key| *key)
            }
            Entry::Recovered(ref it) if with_recovered => it.lost.signed.clone().map(|signed| signed.key),
            _ => None,
        };
        let Some(key) = key else { return Ok(Reply::Found(None)) };
        Ok(Reply::Found(Some(Box::new((entry, key, cosigning::receipt(core, index).await?)))))
    }
}
