//! One way to the leader, the revocations that have come by it, and the checkpoint that is to go by it.

use std::{borrow::Cow, io, sync::Arc, time::Duration};

use blindnotary_trust::{Receipt, Revocation, Signature, canonical};
use futures::TryFutureExt;
use parking_lot::Mutex;

use crate::{
    protocol::{
        level,
        message::{Reply, Request},
        poll::{Cursor, Poll},
        status::{Signed, State, Status},
    },
    rpc::{Remote, unexpected},
};

/// How long a poll may take.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Route {
    pub remote: Arc<Remote>,
    /// Whether the replica passes requests on.
    pub detour: bool,
    heard: Arc<Mutex<Heard>>,
    confirmed: Confirmed,
    showing: Mutex<Showing>,
}

/// The checkpoint of a client's latest receipt. It outlasts a rollback of the replicas' disks, and proves it to them.
#[derive(Clone, Default)]
pub(super) struct Confirmed(Arc<Mutex<Option<Signed>>>);

impl Confirmed {
    /// Notes a receipt that has been verified.
    pub fn note(&self, Receipt { checkpoint, cosignatures, .. }: &Receipt) {
        let mut latest = self.0.lock();
        let is_older = |last: &Signed| {
            last.cosignatures.origin != cosignatures.origin || last.checkpoint.size < checkpoint.size
        };
        if latest.as_ref().is_none_or(is_older) {
            *latest = Some(Signed { checkpoint: *checkpoint, cosignatures: cosignatures.clone() });
        }
    }
}

/// Whether the replica at the end of a route has been shown the [`Confirmed`] checkpoint. A log can lose entries only
/// between two leaders, so once in each term is enough.
#[derive(Clone, Copy, Default)]
struct Showing {
    /// That replica's term, if it can read the request and has ever led. Retries go to a former leader too.
    term: Option<u64>,
    shown_in: Option<u64>,
}

/// What one address has told this client, on either route.
#[derive(Default)]
struct Heard {
    level: u8,
    /// Whether the last poll ended with the connection.
    was_dropped: bool,
    /// The last term in which it was taking over.
    stood_in: u64,
    known: Cursor,
    last: Option<Signature>,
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
                heard: heard.clone(),
                confirmed: confirmed.clone(),
                showing: Mutex::default(),
            })
        })
    }

    pub async fn call(&self, request: &Request, patience: Duration) -> io::Result<Reply> {
        self.show_confirmed().await?;
        self.remote.call(&self.routed(request), patience).await.inspect_err(|_| self.forget_shown())
    }

    fn routed<'a>(&self, request: &'a Request) -> Cow<'a, Request> {
        if self.detour {
            Cow::Owned(Request::Forward(canonical::encode(request)))
        } else {
            Cow::Borrowed(request)
        }
    }

    /// Sends a new leader the checkpoint, which then leaves in one write with the next request.
    async fn show_confirmed(&self) -> io::Result<()> {
        let Showing { term, shown_in } = *self.showing.lock();
        let is_downgraded = || self.heard.lock().level < level::CONFIRMED && !self.detour;
        if term.is_none() || term == shown_in || is_downgraded() {
            return Ok(());
        }
        let confirmed = self.confirmed.0.lock().clone();
        if let Some(signed) = confirmed {
            self.remote.send(&self.routed(&Request::Confirmed(signed.into()))).await?;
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
            self.call(&request, PATIENCE).await
        } else {
            self.show_confirmed().and_then(|()| self.remote.probe(&request, PATIENCE)).await
        };
        match &reply {
            Ok(Reply::Status(status) | Reply::ShortStatus(status)) => {
                let leads = status.taking_over || status.state == State::Leader;
                let term = &mut self.showing.lock().term;
                *term =
                    ((leads || term.is_some()) && status.level >= level::CONFIRMED).then_some(status.term);
            }
            _ => self.forget_shown(),
        }
        let mut heard = self.heard.lock();
        let (known, mut status) = match reply.inspect_err(|error| heard.note_failure(error))? {
            Reply::Status(status) => {
                heard.pending.clear();
                (Cursor::default(), status)
            }
            Reply::ShortStatus(status) => (known, status),
            Reply::Retry(obstacle) => return Err(io::Error::other(obstacle)),
            _ => return Err(unexpected()),
        };
        heard.was_dropped = false;
        if !self.detour {
            heard.level = status.level;
            heard.stood_in = if status.taking_over { status.term } else { heard.stood_in };
        }
        heard.known = status.revocations.iter().fold(known, Cursor::then);
        heard.last = status.revocations.last().map(|last| last.signature).or(heard.last);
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
        match self.last {
            _ if self.level >= level::POLLS => Request::Poll(Poll {
                known: self.known,
                seeks: (seeks && !is_detour).then_some(self.stood_in),
            }),
            Some(last) if !is_detour => Request::StatusUnless(self.known.count as u64, last),
            _ => Request::Status,
        }
    }

    /// After a failure the replica may be another. One of release 0.4.0 drops each connection that brings it a poll, and
    /// can't check a cursor.
    fn note_failure(&mut self, error: &io::Error) {
        let is_dropped = error.kind() == io::ErrorKind::ConnectionAborted;
        let was_dropped = std::mem::replace(&mut self.was_dropped, is_dropped);
        if self.level < level::POLLS || was_dropped && is_dropped {
            *self = Self::default();
        }
    }
}
