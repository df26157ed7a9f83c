//! The thread on which a flow takes its events and makes its proofs.

use std::future::pending;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use blindnotary_client::{Error, Party, Roots, Tokio, choice::Memory};
use blindnotary_flow::{Action, Event, Flow, Guarded, Runtime, Start};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::prove::client;
use crate::stack;

/// What the thread is to do next.
enum Call {
    Send(Event),
    Progress(String),
    SetTimer(u32, Duration),
    Wake(u32),
    /// Actions take this way round since the flow is locked as it makes them. Waking a coroutine may run it at once,
    /// and it may then cancel the flow.
    Act(Action),
}

struct Surroundings(UnboundedSender<Call>);

impl Runtime for Surroundings {
    fn now_ms(&self) -> u64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }

    fn act(&self, action: Action) {
        _ = self.0.send(Call::Act(action));
    }

    fn set_timer(&self, id: u32, after: Duration) {
        _ = self.0.send(Call::SetTimer(id, after));
    }

    // There is no relay, and the bank would notice a dial.
    fn dial_ahead(&self) {}
}

/// Other threads' way to a worker.
pub(super) struct Handle {
    calls: UnboundedSender<Call>,
    stage: Mutex<Stage>,
}

enum Stage {
    Unstarted,
    Started(Flow),
    Cancelled,
}

impl Handle {
    pub fn send(&self, event: Event) {
        _ = self.calls.send(Call::Send(event));
    }

    /// Shuts the flow's connections before it returns, ahead of any event that is waiting.
    pub fn cancel(&self) {
        let mut stage = self.stage();
        if let Stage::Started(flow) = std::mem::replace(&mut *stage, Stage::Cancelled) {
            flow.send(Event::Withdrawn);
        }
    }

    pub fn is_cancelled(&self) -> bool {
        matches!(*self.stage(), Stage::Cancelled)
    }

    fn started(&self, flow: &Flow) {
        match &mut *self.stage() {
            Stage::Cancelled => flow.send(Event::Withdrawn),
            stage => *stage = Stage::Started(flow.clone()),
        }
    }

    fn stage(&self) -> MutexGuard<'_, Stage> {
        self.stage.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A flow that has yet to begin.
pub(super) struct Worker {
    pub start: Start,
    platform: Tokio,
    roots: Roots,
    handle: Arc<Handle>,
    calls: UnboundedReceiver<Call>,
}

impl Worker {
    pub fn new(start: Start, platform: Tokio, roots: Roots) -> (Arc<Handle>, Self) {
        let (sender, calls) = unbounded_channel();
        let handle = Arc::new(Handle { calls: sender, stage: Stage::Unstarted.into() });
        (handle.clone(), Self { start, platform, roots, handle, calls })
    }

    /// Begins the flow, and returns its actions. They end without a `close` only if the thread has failed.
    pub fn spawn(self) -> Result<UnboundedReceiver<Action>, Error> {
        let (sender, actions) = unbounded_channel();
        let work = move || {
            let Ok(runtime) = stack::runtime() else { return };
            runtime.block_on(self.work(&sender));
            // A name lookup that hangs must not hold up the thread.
            runtime.shutdown_background();
        };
        stack::thread().spawn(work).map_err(|error| Error::new("internal", Party::Local, error))?;
        Ok(actions)
    }

    async fn work(self, actions: &UnboundedSender<Action>) {
        let Self { start, platform, roots, handle, calls } = self;
        let Ok(flow) = Flow::new(start, Surroundings(handle.calls.clone())) else { return };
        handle.started(&flow);
        let proving = async {
            run_jobs(&flow, &platform, &roots, &handle.calls).await;
            pending().await
        };
        tokio::select! {
            () = take_calls(&flow, (&handle.calls, calls), actions) => {}
            () = proving => {}
        }
    }
}

/// Returns once the flow has closed.
async fn take_calls(
    flow: &Flow,
    (sender, mut calls): (&UnboundedSender<Call>, UnboundedReceiver<Call>),
    actions: &UnboundedSender<Action>,
) {
    while let Some(call) = calls.recv().await {
        match call {
            Call::Send(event) => flow.send(event),
            Call::Progress(message) => flow.progress(message),
            Call::Wake(id) => flow.wake(id),
            Call::SetTimer(id, after) => {
                let sender = sender.clone();
                tokio::spawn(async move {
                    tokio::time::sleep(after).await;
                    _ = sender.send(Call::Wake(id));
                });
            }
            Call::Act(close @ Action::Close { .. }) => return drop(actions.send(close)),
            Call::Act(action) => _ = actions.send(action),
        }
    }
}

/// Returns once the login has been wiped. The ask's relays go unused, since an app can dial the bank itself.
async fn run_jobs(flow: &Flow, platform: &Tokio, roots: &Roots, calls: &UnboundedSender<Call>) {
    let memory = Memory::default();
    while let Some(job) = flow.next_job().await {
        let guarded = Guarded::new(platform.clone(), |pump| drop(tokio::spawn(pump)));
        match client(guarded, &job.ask().config) {
            Ok(client) => {
                let calls = calls.clone();
                let client = client.on_progress(move |step| _ = calls.send(Call::Progress(step.to_string())));
                let client = client.in_attempt(job.attempt());
                job.run(&client.roots(roots.clone()).memory(memory.clone())).await;
            }
            Err(error) => job.fail(Error::new("ask", Party::Local, error)),
        }
    }
}
