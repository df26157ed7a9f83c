//! One way to the leader, the revocations that have come by it, and the checkpoint that is to go by it.

use std::{
    borrow::Cow,
    io,
    pin::pin,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use blindnotary_trust::{Certificate, Receipt, Revocation, canonical};
use futures::TryFutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    protocol::{
        level,
        message::{Obstacle, Reply, Request},
        poll::{Cursor, Poll},
        status::{Signed, State, Status},
    },
    rpc::{Remote, unexpected},
    rules::Refusal,
};

/// How long a poll may take.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Route {
    pub remote: Arc<Remote>,
    /// Whether the replica passes requests on.
    pub detour: bool,
    /// Whether it was outvoted when the other seats were last asked.
    pub is_doubted: AtomicBool,
    heard: Arc<Mutex<Heard>>,
    confirmed: Confirmed,
    showing: Mutex<Showing>,
    /// The term and the connection in which the replica last said that its log has the checkpoint. Held while it is asked.
    acknowledged: tokio::sync::Mutex<Option<(u64, u64)>>,
}

/// The checkpoint of a client's latest receipt. It outlasts a rollback of the replicas' disks, and proves it to them.
#[derive(Clone, Default)]
pub(super) struct Confirmed(Arc<Mutex<Option<(Signed, Instant)>>>);

impl Confirmed {
    /// The request that shows it to a replica, once there has been a receipt.
    fn request(&self) -> Option<Request> {
        let (signed, at) = self.0.lock().clone()?;
        Some(Request::ConfirmedAgo(signed.into(), at.elapsed().as_millis() as u64))
    }

    /// Notes a receipt that has been verified.
    pub fn note(&self, Receipt { checkpoint, cosignatures, .. }: &Receipt) {
        let mut latest = self.0.lock();
        let is_older = |(last, _): &(Signed, Instant)| {
            last.cosignatures.origin != cosignatures.origin || last.checkpoint.size < checkpoint.size
        };
        if latest.as_ref().is_none_or(is_older) {
            *latest = Some((
                Signed { checkpoint: *checkpoint, cosignatures: cosignatures.clone() },
                Instant::now(),
            ));
        }
    }
}

/// Whether the replica at the end of a route has been shown the [`Confirmed`] checkpoint. A log can lose entries only
/// between two leaders, so once in each term is enough.
#[derive(Clone, Copy, Default)]
struct Showing {
    /// That replica's term, if it has ever led. Retries go to a former leader too.
    term: Option<u64>,
    shown_in: Option<u64>,
    /// That replica's seat.
    seat: u8,
}

/// What one address has told this client, on either route.
#[derive(Default)]
struct Heard {
    /// Whether it has given its own status. The first is asked for in a way that no replica holds back.
    has_answered: bool,
    /// Whether its last poll took too long, as one does that brings thousands of revocations over a narrow link. The next
    /// then asks for them in pages.
    is_late: bool,
    /// The last term in which it was taking over.
    stood_in: u64,
    known: Cursor,
    /// The revocations that come into force at a later index.
    pending: Vec<Revocation>,
}

impl Route {
    /// The direct way to `remote`, and the detour through it.
    pub fn both(remote: Arc<Remote>, confirmed: &Confirmed) -> [Arc<Self>; 2] {
        let heard = Arc::<Mutex<Heard>>::default();
        [false, true].map(|detour| {
            Arc::new(Self {
                remote: remote.clone(),
                detour,
                is_doubted: AtomicBool::new(false),
                heard: heard.clone(),
                confirmed: confirmed.clone(),
                showing: Mutex::default(),
                acknowledged: tokio::sync::Mutex::default(),
            })
        })
    }

    /// The request for a status that leaves out the revocations which are known.
    pub fn short_status(&self) -> Request {
        self.heard.lock().request(false, true)
    }

    /// Gives no result before the leader has acknowledged the checkpoint. That leaves just ahead of the request, so it costs
    /// no round trip.
    pub async fn call(&self, request: &Request, patience: Duration) -> io::Result<Reply> {
        let request = self.routed(request);
        let mut reply =
            pin!(self.remote.call_paged(&request, patience, false).inspect_err(|_| self.forget_shown()));
        let mut objection = Box::pin(self.objection(patience));
        let reply = tokio::select! {
            biased;
            objection = &mut objection => match objection? {
                Some(obstacle) => Reply::Retry(obstacle),
                None => reply.await?,
            },
            reply = &mut reply => match reply? {
                retry @ Reply::Retry(_) => retry,
                reply => objection.await?.map_or(reply, Reply::Retry),
            },
        };
        if self.detour || matches!(reply, Reply::Retry(_)) {
            return Ok(reply);
        }
        // The request may have gone by a newer connection than the checkpoint.
        Ok(Box::pin(self.objection(patience)).await?.map_or(reply, Reply::Retry))
    }

    /// Why the leader hasn't acknowledged the checkpoint, if it hasn't. A detour hides the leader's restarts, so there
    /// each call asks.
    async fn objection(&self, patience: Duration) -> io::Result<Option<Obstacle>> {
        let Some(term) = self.showing.lock().term else { return Ok(None) };
        let occasion = Some((term, self.remote.connection_number().await?));
        let mut acknowledged = if self.detour { None } else { Some(self.acknowledged.lock().await) };
        if acknowledged.as_deref() == Some(&occasion) {
            return Ok(None);
        }
        if let Some(request) = self.confirmed.request() {
            match self.remote.call(&self.routed(&request), patience).await? {
                // The log takes no checkpoint from a stranger, or from a node that it has revoked.
                Reply::Noted | Reply::Refused(_) => {}
                Reply::Retry(obstacle) => return Ok(Some(obstacle)),
                _ => return Err(unexpected()),
            }
        }
        self.showing.lock().shown_in = Some(term);
        acknowledged.iter_mut().for_each(|acknowledged| **acknowledged = occasion);
        Ok(None)
    }

    /// Whether the replica at this address has given its own status.
    pub fn has_answered(&self) -> bool {
        self.heard.lock().has_answered
    }

    /// The certificate of the replica that was last reached.
    pub fn replica(&self) -> Option<Certificate> {
        self.remote.reached().map(|(_, replica)| replica)
    }

    /// The seat in [that certificate](Self::replica).
    pub fn seat(&self) -> Option<u8> {
        self.replica()?.seat()
    }

    /// The seat that answers this way. Behind a detour, that is the follower's word.
    pub fn leaders_seat(&self) -> Option<u8> {
        if self.detour { Some(self.showing.lock().seat) } else { self.seat() }
    }

    fn routed<'a>(&self, request: &'a Request) -> Cow<'a, Request> {
        if self.detour {
            Cow::Owned(Request::Forward(canonical::encode(request)))
        } else {
            Cow::Borrowed(request)
        }
    }

    /// Sends a new leader the checkpoint with the next poll, so that a client which makes no calls shows a rollback too.
    async fn show_confirmed(&self) -> io::Result<()> {
        let term = self.showing.lock().term;
        if term.is_none() || term == self.showing.lock().shown_in {
            return Ok(());
        }
        if let Some(request) = self.confirmed.request() {
            self.remote.send(&self.routed(&request)).await?;
        }
        self.showing.lock().shown_in = term;
        Ok(())
    }

    /// The checkpoint may have been lost with a call that failed.
    fn forget_shown(&self) {
        self.showing.lock().shown_in = None;
    }

    /// A status, which may lack the revocations that were in force in an earlier one. If the caller `seeks` the leader,
    /// any other replica takes its time.
    pub async fn status(&self, seeks: bool) -> io::Result<Status> {
        let (known, request) = {
            let heard = self.heard.lock();
            (heard.known, heard.request(seeks, self.detour))
        };
        let reply = if self.detour || matches!(request, Request::Poll(Poll { seeks: Some(_), .. })) {
            let request = self.routed(&request);
            self.show_confirmed().and_then(|()| self.remote.call(&request, PATIENCE)).await
        } else {
            self.show_confirmed().and_then(|()| self.remote.call_paged(&request, PATIENCE, true)).await
        };
        match &reply {
            Ok(Reply::Status(status)) if status.level < level::OLDEST => {
                return Err(io::Error::other(Refusal::Outdated));
            }
            Ok(Reply::Status(status) | Reply::ShortStatus(status)) => {
                let leads = status.taking_over || status.state == State::Leader;
                let Showing { term, seat, .. } = &mut *self.showing.lock();
                *seat = status.seat;
                *term = (leads || term.is_some()).then_some(status.term);
            }
            _ => self.forget_shown(),
        }
        let mut heard = self.heard.lock();
        if !self.detour {
            heard.is_late = reply
                .as_ref()
                .map_or_else(|it| heard.is_late || it.kind() == io::ErrorKind::TimedOut, |_| false);
        }
        let (known, mut status) = match reply? {
            Reply::Status(status) => {
                heard.pending.clear();
                (Cursor::default(), status)
            }
            Reply::ShortStatus(status) => (known, status),
            Reply::Retry(obstacle) => return Err(io::Error::other(obstacle)),
            _ => return Err(unexpected()),
        };
        if !self.detour {
            heard.has_answered = true;
            heard.stood_in = if status.taking_over { status.term } else { heard.stood_in };
        }
        heard.known = status.revocations.iter().fold(known, Cursor::then);
        status.revocations.append(&mut heard.pending);
        heard.pending =
            status.revocations.iter().filter(|it| !it.bars(it.key, status.size)).cloned().collect();
        // A replica that lies could add to them without end. This way it must send all of them in one reply.
        if heard.pending.len() > MAX_PENDING {
            *heard = Heard::default();
        }
        Ok(status)
    }
}

/// How many revocations that are not yet in force are remembered from one poll to the next.
const MAX_PENDING: usize = 256;

impl Heard {
    fn request(&self, seeks: bool, is_detour: bool) -> Request {
        let poll = Poll { known: self.known, seeks: (seeks && !is_detour).then_some(self.stood_in) };
        if self.has_answered && (is_detour || !self.is_late) { Request::Poll(poll) } else { Request::Status }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use blindnotary_net::{Credentials, tls::Clients};
    use blindnotary_trust::testing::Fleet;

    use super::*;
    use crate::{protocol::message::Outside, rpc};

    /// A busy follower and a replica whose disk hangs both turn the checkpoint away, and may take the very next request.
    #[tokio::test]
    async fn no_reply_counts_until_the_checkpoint_is_acknowledged() {
        let fleet = Fleet::new();
        let confirmed = Confirmed::default();
        confirmed.note(&fleet.attest(fleet.session(0), [1; 32]).receipt);
        let listener = blindnotary_net::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let remote =
            Remote::new(rpc::anonymous(fleet.root.key()), vec![listener.local_addr().unwrap().to_string()]);
        let replica = Credentials::from(fleet.replicas.into_iter().next().unwrap());
        let is_busy = Arc::new(AtomicBool::new(true));
        let turns_away = is_busy.clone();
        let answer = move |request| {
            let request = if let Request::Forward(bytes) = request {
                canonical::decode(&bytes).unwrap()
            } else {
                request
            };
            std::future::ready(match request {
                Request::ConfirmedAgo(..) if turns_away.load(Relaxed) => Reply::Retry(Obstacle::Busy),
                Request::ConfirmedAgo(..) => Reply::Noted,
                _ => Reply::Count(1),
            })
        };
        tokio::spawn(async move {
            let (stream, _) = replica.acceptor(Clients::Anyone).accept(listener.accept().await?.0).await?;
            rpc::serve::<Outside, _>(stream, 1 << 16, 8, answer).await
        });
        for route in Route::both(remote.into(), &confirmed) {
            *route.showing.lock() = Showing { term: Some(1), shown_in: None, seat: 0 };
            for busy in [true, true, false] {
                is_busy.store(busy, Relaxed);
                let reply = route.call(&Request::KeysRegistered, Duration::from_secs(90)).await.unwrap();
                assert_eq!(matches!(reply, Reply::Count(1)), !busy, "{reply:?}");
            }
        }
    }
}
