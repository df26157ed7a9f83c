//! One way to the leader, and the revocations that have come by it.

use std::{io, sync::Arc, time::Duration};

use blindnotary_trust::{Revocation, Signature, canonical};
use parking_lot::Mutex;

use crate::{
    protocol::{
        level,
        message::{Reply, Request},
        poll::{Cursor, Poll},
        status::Status,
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
    pub fn both(remote: Arc<Remote>) -> [Arc<Self>; 2] {
        let heard = Arc::<Mutex<Heard>>::default();
        [false, true].map(|detour| Arc::new(Self { remote: remote.clone(), detour, heard: heard.clone() }))
    }

    pub async fn call(&self, request: &Request, patience: Duration) -> io::Result<Reply> {
        if self.detour {
            self.remote.call(&Request::Forward(canonical::encode(request)), patience).await
        } else {
            self.remote.call(request, patience).await
        }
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
            self.remote.probe(&request, PATIENCE).await
        };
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
