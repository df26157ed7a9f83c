//! What all the sessions of one client share.

pub mod idle;
pub mod keeping;
pub mod minute;
pub mod rehearsal;
mod tickets;

use std::{pin::pin, sync::Arc, time::Duration};

use blindnotary_decisions::{
    Error,
    choice::Memory,
    login::{budget::Budget, budgets::Budgets},
    watched::Watched,
};
use blindnotary_proof::{HeadStart, Template};
use blindnotary_tls::{Roots, ServerName};
use blindnotary_transport::{
    Platform,
    platform::{meter::Meter, within},
    request::Request,
    server::{Target, direct::Direct, survey::Surveys},
};
use blindnotary_trust::SessionId;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use zeroize::Zeroizing;

use self::{
    idle::IdleWork,
    keeping::{Keeper, Keeping, Stopping},
};
use crate::progress::Progress;

/// More than heartbeats and short messages add up to in a few seconds.
pub const DOWNLOAD: u64 = 16 << 10;

/// Is told each step, and its session if it is the step of one.
type Observer = dyn Fn(Option<SessionId>, &Progress<'_>) + Send + Sync;

/// Waits for whatever the caller is storing, and fails if a count of lost sessions couldn't be stored.
type Stored = dyn Fn() -> BoxFuture<'static, Result<(), Error>> + Send + Sync;

/// Makes the slow part of the proof of a capture's file on another thread, if it can.
type Delegate = dyn Fn(&[u8]) -> BoxFuture<'static, Option<Vec<u8>>> + Send + Sync;

pub struct Context<P> {
    pub platform: Arc<P>,
    pub roots: Roots,
    /// Whether every server is to be reached by TLS 1.3.
    pub only_tls13: bool,
    /// How long to wait for room in a fleet that refuses.
    pub retry_for: Duration,
    /// How long after a rehearsal a request may leave that can't be sent again.
    pub rest: Duration,
    /// When to stop waiting for a silent server to end a response that can't be fetched again.
    pub responses_due: Option<Duration>,
    pub observer: Box<Observer>,
    pub keeper: Box<Keeper>,
    pub stored: Box<Stored>,
    pub delegate: Option<Box<Delegate>>,
    pub stopping: Stopping,
    pub budgets: Budgets,
    pub memory: Memory,
    pub surveys: Surveys,
    /// How far this machine's date is behind that of the notary which last admitted a session, once one has.
    pub date_lag: Watched<Option<Duration>>,
    /// When the last request left that can't be sent again.
    pub unrepeatable_left: Mutex<Option<Duration>>,
    pub idle_work: IdleWork,
    /// The traffic of all sessions.
    pub meter: Arc<Meter>,
}

impl<P: Platform> Context<P> {
    /// The output of `work`, unless a whole `limit` passes in which no session downloads. A server's answer queues
    /// behind our own bulk, so its silence means nothing until that has stopped.
    pub async fn within_idle<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        loop {
            let (_, before) = self.meter.totals();
            let output = within(&*self.platform, limit, work.as_mut()).await;
            let (_, after) = self.meter.totals();
            if output.is_some() || after - before < DOWNLOAD {
                return output;
            }
        }
    }

    /// Ends a call's use of the network, and gives what the lender's proof starts from. Every session must have ended.
    ///
    /// That proof takes longer if a hidden bound holds. So a notary or a relay would learn whether one does from anything
    /// that waited for the proof, or that only shared a core with it.
    pub async fn conclude(&self, capture: &(dyn Fn() -> Zeroizing<Vec<u8>> + Sync)) -> (HeadStart, Roots) {
        self.platform.close_spares();
        let mut head_start = self.idle_work.take();
        if let Some(delegate) = &self.delegate {
            let delegated = delegate(&capture());
            head_start.finished = delegated.await.unwrap_or_default().into();
        }
        (head_start, self.roots.clone())
    }

    /// An ordinary connection to a server. With no notary to tell the time, this machine's clock judges the chain.
    pub async fn connect_directly(&self, target: Target<'_>) -> Result<Direct<'_, P>, Error> {
        let time_ms = self.platform.wall_clock().as_millis() as u64;
        target.connect_directly(&*self.platform, &self.surveys, time_ms).await
    }
}

impl<P> Context<P> {
    /// `only_tls13` is the request's own demand.
    pub fn target<'a>(&'a self, name: &'a ServerName, port: u16, only_tls13: bool) -> Target<'a> {
        Target {
            name,
            port,
            roots: &self.roots,
            intermediates: &[],
            only_tls13: only_tls13 || self.only_tls13,
            named_mode: None,
            hello: Default::default(),
        }
    }

    pub fn report(&self, progress: Progress<'_>) {
        (self.observer)(None, &progress);
    }

    /// What keeps one proof's sessions, if a request isn't `repeatable`.
    pub fn keeping<'a>(&'a self, template: Option<&'a Template>, repeatable: bool) -> Option<Keeping<'a>> {
        (!repeatable).then(|| Keeping::new(&*self.keeper, template))
    }

    pub fn report_in(&self, session: SessionId, progress: Progress<'_>) {
        (self.observer)(Some(session), &progress);
    }

    pub fn budget(&self, request: &Request) -> Budget {
        request.own_budget().cloned().unwrap_or_else(|| self.budgets.of(request.login_key()))
    }
}
