//! A borrower's whole way from a marketplace's ask to a shared proof, for a native app to host.

mod counts;
mod host;
mod worker;

use std::sync::{Arc, Mutex, PoisonError};

use blindnotary_client::{Error, Party};
use blindnotary_flow::{Action, Asked, Event, HostKind, HostSettings, Start};
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use self::counts::Turn;
use self::host::pass;
pub use self::host::{FlowHost, HostError};
use self::worker::{Handle, Worker};
use crate::failure::Failure;
use crate::prove::{Resolve, platform, roots};

/// What an app is built to trust. Never take it from the network, since it decides whose templates may use a login.
#[derive(uniffi::Record)]
pub struct FlowSettings {
    /// The marketplace's name, as borrowers know it.
    pub name: String,
    /// The text of each fleet's `trust.json`. The first fleet's issuers sign the asks.
    pub trust: Vec<String>,
    /// The offline keys that sign templates.
    pub template_keys: Vec<String>,
    /// The registered domains and IP addresses at which notaries may be dialled.
    pub fleet_sites: Vec<String>,
    /// For tests: PEM certificates to trust in place of the public authorities.
    #[uniffi(default = None)]
    pub test_authority: Option<String>,
    /// For tests: banks to dial elsewhere than their names say.
    #[uniffi(default = [])]
    pub resolve: Vec<Resolve>,
}

/// The flow for one ask. Its events and actions are the JSON of `docs/spec/flow.md`.
#[derive(uniffi::Object)]
pub struct BorrowerFlow {
    handle: Arc<Handle>,
    unstarted: Mutex<Option<Worker>>,
}

#[uniffi::export]
impl BorrowerFlow {
    /// `ask` is the JSON that the marketplace's `signAsk` returned for `origin`. `counts` and `parcels` are the JSON
    /// that the last `store_counts` and `store_parcels` gave in any flow, or null if there has been none.
    #[uniffi::constructor]
    pub fn new(
        settings: FlowSettings,
        ask: String,
        origin: String,
        counts: Option<String>,
        parcels: Option<String>,
    ) -> Result<Self, Failure> {
        let FlowSettings { name, trust, template_keys, fleet_sites, test_authority, resolve } = settings;
        let roots = roots(test_authority.as_deref())?;
        let readable_sites = Vec::new();
        let start = Start {
            host: HostKind::NativeApp,
            settings: HostSettings {
                name,
                trust,
                template_keys,
                fleet_sites,
                readable_sites,
                test_authority,
            },
            asked: Some(Asked { signed: parse("ask", &ask)?, origin }),
            counts: counts.map(|json| parse("counts", &json)).transpose()?.unwrap_or_default(),
            parcels: parcels.map(|json| parse("parcels", &json)).transpose()?.unwrap_or_default(),
        };
        let (handle, worker) = Worker::new(start, platform(resolve)?, roots);
        Ok(Self { handle, unstarted: Some(worker).into() })
    }

    /// Gives `host` each action in order, and returns after `close`. The work is done on other threads. A flow runs
    /// once, and fails while another is running.
    ///
    /// Cancelling a Kotlin coroutine here calls `cancel`. Cancelling a Swift task doesn't, so give it a handler that does.
    pub async fn run(&self, host: Arc<dyn FlowHost>) -> Result<(), Failure> {
        let turn = Turn::take()?;
        let unstarted = self.unstarted.lock().unwrap_or_else(PoisonError::into_inner).take();
        let mut worker = unstarted.ok_or_else(|| Error::usage("this flow has been run already"))?;
        turn.bring_up_to_date(&mut worker.start.counts);
        let mut actions = worker.spawn()?;
        let mut running = Running { handle: &self.handle, host, turn, has_closed: false };
        while let Some(action) = actions.recv().await {
            if self.handle.is_cancelled() {
                return Ok(());
            }
            running.act(action);
            if running.has_closed {
                return Ok(());
            }
            // A coroutine notices that it has been cancelled only when it is suspended.
            tokio::task::yield_now().await;
        }
        Err(Error::new("internal", Party::Local, "the flow's thread has stopped").into())
    }

    /// Does what `run` does, and blocks meanwhile. It is for Java, which has no coroutines.
    pub fn run_and_wait(&self, host: Arc<dyn FlowHost>) -> Result<(), Failure> {
        futures::executor::block_on(self.run(host))
    }

    /// Tells the flow what has happened, from any thread, and returns at once. It throws if the event is malformed.
    pub fn send(&self, event: String) -> Result<(), Failure> {
        self.handle.send(parse("event", &Zeroizing::new(event))?);
        Ok(())
    }

    /// Ends the flow, from any thread. Once this returns, nothing more is written to a notary or the bank. The host's
    /// last action is `wipe`, and then `run` returns.
    pub fn cancel(&self) {
        self.handle.cancel();
    }
}

/// A call of `run`. However it ends, the sessions stop and the host wipes the login.
struct Running<'a> {
    handle: &'a Handle,
    host: Arc<dyn FlowHost>,
    turn: Turn,
    has_closed: bool,
}

impl Running<'_> {
    fn act(&mut self, mut action: Action) {
        match &mut action {
            Action::StoreCounts { counts, .. } => self.turn.withhold_hashes(counts),
            Action::Close { .. } => self.has_closed = true,
            _ => {}
        }
        if let Err(error) = pass(&*self.host, &action) {
            self.handle.send(Event::Failed { message: error.to_string() });
        } else if let Action::StoreCounts { counts, .. } = action {
            self.turn.stored(counts);
        }
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        if !self.has_closed {
            self.handle.cancel();
            // The next flow begins with another wipe.
            _ = pass(&*self.host, &Action::Wipe);
        }
    }
}

/// Serde's own message would quote the text, which may hold a login.
fn parse<T: DeserializeOwned>(name: &str, json: &str) -> Result<T, Error> {
    serde_json::from_str(json).map_err(|error| {
        let message = error.to_string();
        let problem = match message.rsplit_once(", expected ") {
            Some((_, expected)) => format!("expected {expected}"),
            None => message,
        };
        Error::usage(format!("`{name}` is malformed: {problem}"))
    })
}
