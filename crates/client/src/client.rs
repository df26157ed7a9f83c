//! The library's entry point, and the rules for trying again.

use std::{sync::Arc, time::Duration};

use blindnotary_proof::{Capture, Disclosure, Verified};
use blindnotary_session::borrower;
use blindnotary_tls::{Roots, ServerName};
use blindnotary_trust::{MAX_TICKET_LEN, Role, RootKey, Trust};
use futures_rustls::TlsConnector;

use crate::{
    Config, Error, MAX_REQUEST, Party, Platform, Progress, Request, Stats,
    attempt::{Admitted, Job, Outcome, Stage, Start},
    directory::Directory,
    fleet::Fleet,
    notary::MISBEHAVED,
    response::Expectation,
    spare::{covering, output},
};

/// Sessions of one proof that may fail after the borrower's first announcement. A notary can test a guess
/// about a session's secrets at the price of failing it, and this bounds the guesses.
const MAX_ANNOUNCED: u32 = 3;
/// Sessions of one proof that may fail at any stage.
const MAX_FAILED: usize = 6;
/// Redirects that one proof follows.
const MAX_REDIRECTS: u32 = 5;

/// A borrower's way to a fleet. It holds no connection, and may make any number of proofs at once.
pub struct Client<P> {
    pub(crate) platform: Arc<P>,
    pub(crate) connector: TlsConnector,
    pub(crate) trust: Trust,
    pub(crate) ticket: String,
    pub(crate) roots: Roots,
    pub(crate) retry_for: Duration,
    addresses: Vec<String>,
    fixed: bool,
    observer: Box<dyn Fn(&Progress<'_>) + Send + Sync>,
}

/// What a proof shows, and what it is tied to.
#[derive(Clone, Default)]
pub struct Options {
    /// Text that the proof is bound to, such as a loan application's number.
    pub bind: Option<String>,
    /// What the lender sees. The default is the whole body.
    pub disclosure: Disclosure,
    /// Whether to follow redirects on the same host, each with a new session.
    pub follow_redirects: bool,
}

/// A proof that has passed the lender's verifier.
pub struct Proved {
    /// The file for the lender.
    pub proof: Vec<u8>,
    /// What the lender will see.
    pub verified: Verified,
    /// The source of other proofs of the same page. It holds the session's keys, and so the login.
    pub capture: Capture,
    /// What it cost.
    pub stats: Stats,
}

/// A session whose set-up is done, waiting for its request. Dropping it frees the notary.
pub struct Prepared<P: Platform> {
    fleet: Fleet,
    session: Admitted<P>,
    state: borrower::Prepared,
    capacity: usize,
}

#[cfg(feature = "tokio")]
impl Client<crate::Tokio> {
    /// A client that uses the tokio runtime it is polled on.
    pub fn new(config: &Config) -> Result<Self, Error> {
        Self::on(crate::Tokio::default(), config)
    }
}

impl<P: Platform> Client<P> {
    /// A client that reaches the network through `platform`.
    pub fn on(platform: P, config: &Config) -> Result<Self, Error> {
        let invalid =
            |what: &str| Error::new("config", Party::Local, format!("the client configuration's {what}"));
        let root: RootKey = config.root.trim().parse().map_err(|_| invalid("root is no public key"))?;
        if config.ticket.len() > MAX_TICKET_LEN {
            return Err(invalid("ticket is too long to be one"));
        }
        Ok(Self {
            platform: Arc::new(platform),
            connector: Arc::new(blindnotary_net::tls::client_config(root, Role::Notary)).into(),
            trust: Trust::new(root),
            ticket: config.ticket.trim().to_owned(),
            roots: Roots::default(),
            retry_for: Duration::from_secs(15),
            addresses: config.notaries.clone(),
            fixed: false,
            observer: Box::new(|_| {}),
        })
    }

    /// Trusts these authorities to vouch for servers, in place of Mozilla's list.
    pub fn roots(self, roots: Roots) -> Self {
        Self { roots, ..self }
    }

    /// Dials only these addresses, in this order. They may be TCP proxies.
    pub fn only_notaries(self, addresses: Vec<String>) -> Self {
        Self { addresses, fixed: true, ..self }
    }

    /// How long to wait for room in a fleet that refuses. The default is 15 seconds.
    pub fn retry_for(self, retry_for: Duration) -> Self {
        Self { retry_for, ..self }
    }

    /// Calls `observer` at each step. It should return quickly.
    pub fn on_progress(self, observer: impl Fn(&Progress<'_>) + Send + Sync + 'static) -> Self {
        Self { observer: Box::new(observer), ..self }
    }

    /// Fetches a page through a notary and proves it. Drop the future to cancel.
    ///
    /// A failed notary is replaced by another, unless a request other than GET or HEAD has left.
    pub async fn prove(&self, request: &Request, options: &Options) -> Result<Proved, Error> {
        self.drive(self.fleet()?, None, request, options).await
    }

    /// Does the heavy part of a session ahead of time, for a request of up to `request_bytes` bytes.
    /// No server is involved yet.
    pub async fn prepare(&self, request_bytes: usize) -> Result<Prepared<P>, Error> {
        let (fleet, capacity) = (self.fleet()?, request_bytes.clamp(1, MAX_REQUEST));
        let mut failures = Failures::default();
        loop {
            let (session, opening) =
                fleet.admit(self, capacity).await.map_err(|error| failures.explain(error))?;
            match Box::pin(session.set_up(self, opening)).await {
                Ok(state) => return Ok(Prepared { fleet, session, state, capacity }),
                Err(error) => failures.note(self, &fleet, &session, Stage::Setup, error)?,
            }
        }
    }

    /// Like [`prove`](Self::prove), starting with a prepared session. If that has lapsed, or is too
    /// small for the request, a new one takes its place.
    pub async fn prove_prepared(
        &self,
        Prepared { fleet, session, state, capacity }: Prepared<P>,
        request: &Request,
        options: &Options,
    ) -> Result<Proved, Error> {
        let first =
            (request.to_bytes()?.len() <= capacity).then_some((session, Start::Prepared(state.into())));
        self.drive(fleet, first, request, options).await
    }

    pub(crate) fn report(&self, progress: Progress<'_>) {
        (self.observer)(&progress);
    }

    fn fleet(&self) -> Result<Fleet, Error> {
        if self.addresses.is_empty() {
            return Err(Error::new("config", Party::Local, "the client configuration lists no notary"));
        }
        Ok(Fleet::new(Directory::new(&self.addresses, self.fixed)))
    }

    async fn drive(
        &self,
        fleet: Fleet,
        first: Option<(Admitted<P>, Start)>,
        request: &Request,
        options: &Options,
    ) -> Result<Proved, Error> {
        let mut answered = false;
        self.run_sessions(fleet, first, request, options, &mut answered).await.map_err(|error| {
            // Whatever failed after a redirect, a caller that tried again would start from this request.
            if !answered || request.is_repeatable() || error.retry_after().is_none() {
                return error;
            }
            error.final_because(&format!("the server has already answered the {}", request.method_name()))
        })
    }

    /// Sets `answered` once the server has redirected the request.
    async fn run_sessions(
        &self,
        fleet: Fleet,
        mut first: Option<(Admitted<P>, Start)>,
        request: &Request,
        options: &Options,
        answered: &mut bool,
    ) -> Result<Proved, Error> {
        let started = self.platform.now();
        let name: ServerName = request.host().parse()?;
        let mut request = request.clone();
        let (mut failures, mut redirects, mut learned) = (Failures::default(), 0, None);
        loop {
            let bytes = request.to_bytes()?;
            options
                .disclosure
                .check_request(&bytes)
                .map_err(|error| Error::new("usage", Party::Local, error))?;
            let repeatable = request.is_repeatable() && !failures.is_last_chance();
            let expectation = learned.unwrap_or(Expectation::EAGER);
            let job = Job {
                name: &name,
                port: request.port(),
                method: request.method_name(),
                request: &bytes,
                options,
                expectation: if repeatable { expectation } else { expectation.last_resort() },
                repeatable,
            };
            let (session, start) = match first.take() {
                Some(first) => first,
                None => {
                    let admitted = fleet.admit(self, bytes.len()).await;
                    let (session, opening) = admitted.map_err(|error| failures.explain(error))?;
                    (session, Start::Cold(opening))
                }
            };
            let mut stage = Stage::Setup;
            // Boxed, or every future around this one would be as large, and be copied across the stack.
            let run = Box::pin(session.run(self, &fleet, start, &job, &mut stage));
            let stand_by = |spare: Admitted<P>, opening| {
                let fleet = &fleet;
                async move {
                    let start = spare.stand_by(self, opening).await;
                    // At once, since the spare may be dropped and its error never seen.
                    if start.as_ref().is_err_and(|error| error.kind() == MISBEHAVED) {
                        fleet.known().directory.ban(&spare.notary.name);
                    }
                    (start, spare)
                }
            };
            let (outcome, spare) = match repeatable {
                true => Box::pin(covering(self, &fleet, &session.notary, bytes.len(), run, stand_by)).await,
                false => (run.await, None),
            };
            let error = match outcome {
                Ok(Outcome::Proved(mut proved)) => {
                    let (bytes_up, bytes_down) = fleet.meter.totals();
                    proved.stats = Stats {
                        attempts: 1 + failures.errors.len() as u32,
                        setbacks: failures.errors,
                        refusals: fleet.known().refusals,
                        redirects,
                        round_trips: session.notary.link.traffic().round_trips,
                        bytes_up,
                        bytes_down,
                        elapsed: self.platform.now() - started,
                    };
                    return Ok(*proved);
                }
                Ok(Outcome::Redirect { status, location, set_cookies }) => {
                    *answered = true;
                    let stop = |why: &dyn std::fmt::Display| {
                        Error::new(
                            "redirect",
                            Party::Server,
                            format!("the server's {status} redirect wasn't followed: {why}"),
                        )
                    };
                    if redirects == MAX_REDIRECTS {
                        return Err(stop(&format_args!("{MAX_REDIRECTS} came before it")));
                    }
                    let next = request.redirected(status, &location, set_cookies.iter().map(Vec::as_slice));
                    request =
                        next.and_then(|next| next.to_bytes().map(|_| next)).map_err(|error| stop(&error))?;
                    (redirects, learned) = (redirects + 1, None);
                    self.report(Progress::Redirected { status });
                    continue;
                }
                Ok(Outcome::TooEarly(expectation)) => {
                    learned = Some(expectation);
                    Error::new(TOO_EARLY, Party::Server, "the server paused in the middle of the page")
                }
                Err(error) => error,
            };
            if stage == Stage::Sent && !request.is_repeatable() && error.capture().is_none() {
                let method = request.method_name();
                return Err(error.final_because(&format!(
                    "the {method} may have reached the server, so it wasn't sent again"
                )));
            }
            failures.note(self, &fleet, &session, stage, error)?;
            if let Some(mut spare) = spare {
                session.notary.leave();
                let (start, spare) = output(spare.as_mut()).await;
                spare.report(self);
                match start {
                    Ok(start) => first = Some((spare, start)),
                    Err(error) => failures.note(self, &fleet, &spare, Stage::Setup, error)?,
                }
            }
        }
    }
}

const TOO_EARLY: &str = "paused";

/// The failed sessions of one proof.
#[derive(Default)]
struct Failures {
    errors: Vec<Error>,
    announced: u32,
}

impl Failures {
    fn is_last_chance(&self) -> bool {
        self.announced + 1 >= MAX_ANNOUNCED || self.errors.len() + 1 >= MAX_FAILED
    }

    /// Records a failed session. Fails unless another may follow.
    fn note<P: Platform>(
        &mut self,
        client: &Client<P>,
        fleet: &Fleet,
        Admitted { notary, .. }: &Admitted<P>,
        stage: Stage,
        error: Error,
    ) -> Result<(), Error> {
        let by_the_fleet = matches!(error.party(), Party::Notary | Party::Log);
        if !by_the_fleet && error.kind() != TOO_EARLY {
            return Err(error);
        }
        if stage >= Stage::Announced {
            self.announced += 1;
            fleet.known().directory.mark_used(&notary.name);
        }
        if self.announced >= MAX_ANNOUNCED || self.errors.len() + 1 >= MAX_FAILED {
            let last = format!("that was attempt {}, the last", self.errors.len() + 1);
            // A caller that obeyed a hint to retry would lift the bound on guesses.
            let bounded = self.announced >= MAX_ANNOUNCED;
            return Err(self.explain(if bounded { error.final_because(&last) } else { error.noting(last) }));
        }
        if by_the_fleet {
            fleet.known().blame(&notary.name, &error);
            fleet.known().directory.doubt(&notary.address);
        }
        client.report(Progress::Retrying { cause: &error });
        self.errors.push(error);
        Ok(())
    }

    /// The error that ends a proof. A later mishap must not hide that a notary was caught cheating.
    fn explain(&self, last: Error) -> Error {
        match (self.errors.iter().find(|error| error.kind() == MISBEHAVED), self.errors.last()) {
            (Some(cheating), _) => cheating.clone().noting(format_args!("then {last}")),
            (None, Some(earlier)) => last.noting(format_args!("before that, {earlier}")),
            (None, None) => last,
        }
    }
}
