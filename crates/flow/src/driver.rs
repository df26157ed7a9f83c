//! Joins the machine to the client, so that a host has only events to send and actions to carry out.

use std::{
    future::pending,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use blindnotary_client::{
    AttemptId, Budget, Choices, Client, Error, Login, LoginSignal, Party, Platform, TemplateOptions,
};
use blindnotary_template::Template;
use futures::{
    StreamExt,
    channel::{mpsc, oneshot},
    future::{Either, select},
};

use crate::{
    Action, Ask, Event, Guarded, Start,
    ask::Accepted,
    gate::Gate,
    login::approved_choices,
    machine::{Finished, Input, Machine, News, Order, Output},
    screens::review::Disclosure,
    trouble::Failure,
};

/// What a flow needs of the program around it. The flow is locked during each call, so none may call it back.
pub trait Runtime: Send + Sync + 'static {
    /// The time, in milliseconds since 1970.
    fn now_ms(&self) -> u64;

    /// Passes an action to the host.
    fn act(&self, action: Action);

    /// Calls [`Flow::wake`] with `id`, after this long.
    fn set_timer(&self, id: u32, after: Duration);

    /// Hears that the login may end soon, so that a way to the bank's server is worth making ready.
    fn dial_ahead(&self);
}

/// One ask's flow. Clones share it.
///
/// Pass the host's events to [`send`](Self::send). Beside that, run each [`Job`] that [`next_job`](Self::next_job)
/// gives, until there is none.
#[derive(Clone)]
pub struct Flow(Arc<Shared>);

struct Shared {
    runtime: Box<dyn Runtime>,
    gate: Gate,
    state: Mutex<State>,
    tasks: futures::lock::Mutex<mpsc::UnboundedReceiver<Work>>,
}

struct State {
    machine: Machine,
    tasks: mpsc::UnboundedSender<Work>,
    signal: Option<LoginSignal>,
    /// Takes the login to the proof that waits for one.
    login: Option<oneshot::Sender<Login>>,
    /// Ends the proof when it is dropped.
    leash: Option<oneshot::Sender<()>>,
}

/// A proof to make, which is too slow to do while the flow is locked.
struct Work {
    accepted: Arc<Accepted>,
    attempt: AttemptId,
    pick: Option<(String, usize)>,
    signal: LoginSignal,
    login: oneshot::Receiver<Login>,
    leash: oneshot::Receiver<()>,
}

impl Flow {
    /// Begins a flow. Its first actions reach `runtime` before this returns.
    pub fn new(start: Start, runtime: impl Runtime) -> Result<Self, Error> {
        let mut seed = [0; 16];
        getrandom::fill(&mut seed).map_err(|error| Error::new("internal", Party::Local, error))?;
        let (machine, outputs) = Machine::new(start, seed, runtime.now_ms());
        let (tasks, receiver) = mpsc::unbounded();
        let state = State { machine, tasks, signal: None, login: None, leash: None };
        let flow = Self(Arc::new(Shared {
            runtime: Box::new(runtime),
            gate: Gate::default(),
            state: state.into(),
            tasks: receiver.into(),
        }));
        flow.carry_out(&mut flow.state(), outputs);
        Ok(flow)
    }

    /// Takes an event from the host.
    pub fn send(&self, event: Event) {
        self.handle(Input::Host(event));
    }

    /// Takes a timer that has run out.
    pub fn wake(&self, id: u32) {
        self.handle(Input::Timer(id));
    }

    /// Takes a line of the client's progress, for the screen's details.
    pub fn progress(&self, message: String) {
        self.handle(Input::Prover(News::Progress(message)));
    }

    /// Fails, with the reason, unless a notary or a relay may be dialled at this URL. [`Guarded`] asks about
    /// notaries. A platform that has relays must ask before it dials one.
    pub fn check_dial(&self, url: &str) -> Result<(), String> {
        self.state().machine.check_dial(url)
    }

    /// Waits for the next proof to make. There is none once the login has been wiped.
    pub async fn next_job(&self) -> Option<Job> {
        let work = self.0.tasks.lock().await.next().await?;
        Some(Job { flow: self.clone(), work })
    }

    /// The ask's template, unless it was refused. Whoever builds its [readers](Template::compiled) spares the proof that.
    pub fn template(&self) -> Option<Template> {
        self.state().machine.template().cloned()
    }

    pub(crate) fn gate(&self) -> Gate {
        self.0.gate.clone()
    }

    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    fn handle(&self, input: Input) {
        let mut state = self.state();
        let outputs = state.machine.handle(input, self.0.runtime.now_ms());
        self.carry_out(&mut state, outputs);
    }

    fn carry_out(&self, state: &mut State, outputs: Vec<Output>) {
        for output in outputs {
            match output {
                Output::Host(action) => {
                    if matches!(action, Action::Close { .. }) {
                        state.tasks.close_channel();
                    }
                    self.0.runtime.act(action);
                }
                Output::Sockets(sockets) => self.0.gate.set(sockets),
                Output::Timer { id, after } => self.0.runtime.set_timer(id, after),
                Output::Prover(order) => self.obey(state, order),
            }
        }
    }

    fn obey(&self, state: &mut State, order: Order) {
        match order {
            Order::Prepare { accepted, attempt, unclaimed, pick } => {
                let counting = || LoginSignal::counting_in(self.budget(unclaimed, News::UnclaimedLost));
                let signal = state.signal.get_or_insert_with(counting).clone();
                let (login, leash) = (oneshot::channel(), oneshot::channel());
                (state.login, state.leash) = (Some(login.0), Some(leash.0));
                _ = state.tasks.unbounded_send(Work {
                    accepted,
                    attempt,
                    pick,
                    signal,
                    login: login.1,
                    leash: leash.1,
                });
            }
            Order::DialAhead => self.0.runtime.dial_ahead(),
            Order::Submitted => state.signal.iter().for_each(LoginSignal::submitted),
            Order::LogIn { values, lost } => {
                let login = Login { values, budget: Some(self.budget(lost, News::LoginLost)) };
                // A proof that has just ended doesn't take it, and says so itself.
                if let Some(waiting) = state.login.take() {
                    _ = waiting.send(login);
                }
            }
            Order::Stop => {
                (state.login, state.leash) = (None, None);
                state.tasks.close_channel();
            }
        }
    }

    /// A count that carries on from `lost`, and tells the machine of each change.
    fn budget(&self, lost: u32, news: fn(u32) -> News) -> Budget {
        let flow = Arc::downgrade(&self.0);
        Budget::resume(lost).on_change(move |count| {
            if let Some(shared) = flow.upgrade() {
                Self(shared).handle(Input::Prover(news(count)));
            }
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One proof to make. Either [`run`](Self::run) it, or say why that can't be done with [`fail`](Self::fail).
pub struct Job {
    flow: Flow,
    work: Work,
}

impl Job {
    /// The ask, which has the fleets and the relays that the client must be made for.
    pub fn ask(&self) -> &Ask {
        &self.work.accepted.ask
    }

    /// The id that a report of this proof would have. Give it to [`Client::in_attempt`], and tag relays' connections by it.
    pub fn attempt(&self) -> AttemptId {
        self.work.attempt
    }

    /// The host and the port of each request, as often as it is fetched.
    pub fn servers(&self) -> Vec<(&str, u16)> {
        let template = &self.work.accepted.template;
        Vec::from_iter(template.requests().iter().map(|it| (it.host(), it.port()))).repeat(template.fetches())
    }

    /// Prepares the sessions, proves once there is a login, and tells the flow how it went. It ends early if the flow does.
    pub async fn run<P: Platform>(self, client: &Client<Guarded<P>>) {
        if !client.platform().obey(&self.flow) {
            return self.fail(Error::new("internal", Party::Local, "this client is another flow's"));
        }
        let Self { flow, work: Work { accepted, pick, signal, login, leash, .. } } = self;
        let template = &accepted.template;
        let previewing = (flow.clone(), accepted.clone());
        let options = TemplateOptions {
            bind: accepted.ask.bind.clone(),
            choices: Choices { picks: pick.into_iter().collect(), ..approved_choices(template) },
            signal,
            preview: Some(Arc::new(move |contents| {
                // If there is nothing to share, the finished proof says why.
                if let Ok(report) = contents.age_when_fetched().and_then(|_| contents.report()) {
                    let disclosure =
                        Disclosure::of(&previewing.1.template, report).among(contents.accounts());
                    previewing.0.handle(Input::Prover(News::Preview(disclosure)));
                }
            })),
            ..TemplateOptions::default()
        };
        let login = async {
            let Ok(login) = login.await else { return pending().await };
            Ok(login)
        };
        let proving = pin!(client.prove_template(template, login, &options));
        let Either::Right((proved, _)) = select(leash, proving).await else { return };
        let has_proof = proved.is_ok();
        let finished = proved.and_then(|proved| {
            let advised = |error: blindnotary_proof::Error| proved.stats.effects.advise(error.into());
            let age = proved.verified.age_when_fetched().map_err(advised)?;
            let report = proved.verified.report().map_err(advised)?;
            let disclosure = Disclosure::of(template, report).among(proved.verified.accounts());
            Ok(Finished { proof: proved.proof, disclosure, age })
        });
        let finished = finished.map_err(|error| {
            let failure = Failure::from(error);
            Failure { is_after_fetching: failure.is_after_fetching || has_proof, ..failure }
        });
        flow.handle(Input::Prover(News::Ended(finished)));
    }

    /// Tells the flow that no client could be made.
    pub fn fail(self, error: Error) {
        self.flow.handle(Input::Prover(News::Ended(Err(error.into()))));
    }
}
