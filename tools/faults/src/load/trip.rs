//! What one job's client and its taps share.

use std::sync::Arc;

use parking_lot::Mutex;
use testbed::link::Link;
use tokio::sync::{Notify, oneshot};

use super::shared::Shared;
use crate::record::{Job, Kind};

/// A message at which a session can be stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Point {
    /// The borrower's first message after dialling the bank.
    Handshake,
    /// The borrower's commitment.
    Commit,
    /// The notary's share.
    Release,
    /// The borrower's proof of honesty, on which the notary signs.
    Proof,
    /// The attestation. It is never delivered, so the borrower must look it up.
    Reply,
}

/// A session that is stopped. Dropping this lets it go on.
pub struct Held {
    /// The name of its notary.
    pub notary: String,
    pub(super) _go: oneshot::Sender<()>,
}

/// Where to stop a session, and whom to tell.
pub(super) type Trap = (Point, oneshot::Sender<Held>);

pub(super) struct Trip {
    pub shared: Arc<Shared>,
    pub kind: Kind,
    pub link: Link,
    pub job: Arc<Mutex<Job>>,
    pub trap: Mutex<Option<Trap>>,
    /// A tap has kept a message back.
    pub withheld: Notify,
    pub relays: blindnotary_client::Relays,
}

impl Trip {
    pub fn config(&self) -> &blindnotary_client::Config {
        &self.shared.configs[self.job.lock().tenant]
    }

    pub fn bank(&self) -> &harbor::Bank {
        let job = self.job.lock();
        let stays_open = self.kind == Kind::OpenPost || (self.kind == Kind::Pair && job.id.is_multiple_of(3));
        &self.shared.banks[&(job.tls, stays_open)]
    }
}
