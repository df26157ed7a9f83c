//! A client remembers how far the log has come, and tells replicas that recover.
//!
//! Disks that were rolled back as a whole look sound to their replicas. A notary that ran on has seen more than they hold.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    protocol::{
        bookmark::Bookmark,
        message::{Reply, Request},
        status::{State, Status},
    },
    rpc::Remote,
};

/// How old the bookmark may get before it is asked for again.
const REFRESH: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(2);

/// The latest bookmark, and when it came.
#[derive(Default)]
pub(super) struct Memory(Mutex<Option<(Bookmark, Instant)>>);

impl Memory {
    /// What to ask of a replica that has just given `status`, if anything.
    pub fn request_for(&self, status: &Status) -> Option<Request> {
        let last = self.0.lock();
        let request = match (status.state, &*last) {
            (State::Recovering, Some((bookmark, _))) => Request::Remind(bookmark.clone()),
            (_, Some((_, at))) if at.elapsed() < REFRESH => return None,
            (state, _) if state.serves() => Request::Bookmark,
            _ => return None,
        };
        (status.level >= request.level()).then_some(request)
    }

    /// Sends that request. A failure costs nothing, since the next status brings another.
    pub async fn exchange(&self, remote: &Remote, request: Option<Request>) {
        let Some(request) = request else { return };
        // The latest counts, and not the furthest: the operator may have accepted a loss.
        if let Ok(Reply::Bookmark(bookmark)) = remote.call(&request, PATIENCE).await {
            *self.0.lock() = Some((bookmark, Instant::now()));
        }
    }
}
