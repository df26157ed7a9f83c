//! The library's entry point.

use std::{sync::Arc, time::Duration};

use blindnotary_decisions::{
    Error, Kind, Party,
    choice::{Chooser, Memory},
    claims::Claims,
    login::{budget::Budget, budgets::Budgets, secrets::Key, signal::LoginSignal},
    machine::Roster,
};
use blindnotary_proof::{Kept, Template, TemplateCapture, Unfinished};
use blindnotary_session::{Mode, Plan};
use blindnotary_tls::Roots;
use blindnotary_transport::{
    Platform,
    platform::random,
    request::{MAX_REQUEST, Request},
    server::survey::Surveys,
};
use blindnotary_wire::AttemptId;

use crate::{
    config::Config,
    context::Context,
    fetch::{Expected, Fetch, Prepared},
    fleet::{Fleet, access::Access, lookup::Sought, turns::Turns},
    options::{Options, Proved},
    page,
    progress::Progress,
    template::{self, Deal, Fleets, Login, Share, TemplateOptions},
};

/// How long [`Client::prepare`] waits for room: long enough to ask twice. It can't tell when the login ends, and from then
/// on a cold start would be served first.
const PREPARING_PATIENCE: Duration = Duration::from_secs(1);

/// The most of a caller's time that is set aside for the commitment and the attestation.
const TIME_TO_ATTEST: Duration = Duration::from_secs(5);

/// A borrower's way to a fleet. It holds no connection, and may make any number of proofs at once, though
/// only two sessions with one login run at a time.
pub struct Client<P> {
    context: Context<P>,
    fleets: Vec<Arc<Access>>,
    /// The only addresses to dial, if the caller named them.
    fixed: Option<Vec<String>>,
    attempt: Option<AttemptId>,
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
        let context = Context {
            idle_work: Default::default(),
            platform: Arc::new(platform),
            roots: Roots::default(),
            only_tls13: false,
            meter: Arc::default(),
            retry_for: crate::choice::PATIENCE,
            rest: crate::context::rehearsal::REST,
            responses_due: None,
            observer: Box::new(|_, _| {}),
            keeper: Box::new(|_| {}),
            stored: Box::new(|| Box::pin(async { Ok(()) })),
            delegate: None,
            stopping: Default::default(),
            budgets: Budgets::default(),
            memory: Memory::default(),
            surveys: Surveys::default(),
            date_lag: Default::default(),
            unrepeatable_left: Default::default(),
        };
        Ok(Self { context, fleets: vec![Access::new(config)?.into()], fixed: None, attempt: None })
    }

    /// What it reaches the network through.
    pub fn platform(&self) -> &P {
        &self.context.platform
    }

    /// Adds a fleet under another root, for templates that ask for several.
    pub fn add_fleet(mut self, config: &Config) -> Result<Self, Error> {
        let access = Access::new(config)?;
        if self.fleets.iter().any(|other| other.trust.root() == access.trust.root()) {
            return Err(Error::usage(
                "two client configurations are of one fleet: they have the same root key",
            ));
        }
        self.fleets.push(access.into());
        Ok(self)
    }

    /// Trusts these authorities to vouch for servers, in place of Mozilla's list.
    pub fn roots(mut self, roots: Roots) -> Self {
        self.context.roots = roots;
        self
    }

    /// Uses TLS 1.3 with every server, also for a template that doesn't say so, for a lender who requires it.
    pub fn only_tls13(mut self) -> Self {
        self.context.only_tls13 = true;
        self
    }

    /// Offers each proof's capture to `delegate`, for a platform whose other threads share no memory with this one.
    /// It gives the [slow part](blindnotary_proof::Draft::slow_part) of that proof, or `None` to have that made here.
    #[doc(hidden)]
    pub fn delegating<F>(mut self, delegate: impl Fn(&[u8]) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Option<Vec<u8>>> + Send + 'static,
    {
        self.context.delegate = Some(Box::new(move |capture| Box::pin(delegate(capture))));
        self
    }

    /// Dials only these addresses, in this order. They may be TCP proxies.
    pub fn only_notaries(self, addresses: Vec<String>) -> Self {
        Self { fixed: Some(addresses), ..self }
    }

    /// Gives all its calls this id, for a client that makes one try at one proof. Otherwise each call draws its own,
    /// which is in [its error](Error::attempt).
    pub fn in_attempt(self, attempt: AttemptId) -> Self {
        Self { attempt: Some(attempt), ..self }
    }

    /// How long to wait for room in a fleet that refuses. The default is 60 seconds.
    pub fn retry_for(mut self, retry_for: Duration) -> Self {
        self.context.retry_for = retry_for;
        self
    }

    /// Says that the caller will cancel its calls once this `limit` has passed from now. A request that can't be sent
    /// again then stops waiting for a silent server while there is still time to attest its page, and isn't sent once that time has
    /// come. Call [`wind_up`](Self::wind_up) before cancelling, since a server may be slower still.
    pub fn cancelled_after(mut self, limit: Duration) -> Self {
        self.context.responses_due = self.platform().now().checked_add(limit - TIME_TO_ATTEST.min(limit / 3));
        self
    }

    /// Gives `keeper` a proof's sessions whenever they change, while one has an answer that can't be fetched again. It
    /// gets `None` if that turns out to refuse the login. A keeper that has stored them by the time it returns loses no
    /// proof to a crash, since the notary is asked to attest only after that: see [`finish`](Self::finish). The notary
    /// can time it, so it mustn't look into the pages. Such a client should make one proof at a time.
    pub fn on_unfinished(mut self, keeper: impl Fn(Option<&Unfinished>) + Send + Sync + 'static) -> Self {
        self.context.keeper = Box::new(keeper);
        self
    }

    /// For a caller that stores a [count of lost sessions](Budget::on_change) or [its sessions](Self::on_unfinished) in the
    /// background, or may fail to. `stored` waits for all that is being stored, and fails if a count couldn't be. A key
    /// exchange begins only once it has succeeded. An attestation is asked for once it has ended, or after 5 s.
    pub fn awaiting_stores<F>(mut self, stored: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<(), Error>> + Send + 'static,
    {
        self.context.stored = Box::new(move || Box::pin(stored()));
        self
    }

    /// Whether any request of this client's has left that can't be sent again.
    pub fn has_sent_unrepeatable(&self) -> bool {
        self.context.unrepeatable_left.lock().is_some()
    }

    /// Gets ready to cancel this client's calls, which must be polled meanwhile. From now on it sends no request
    /// through a notary. This returns once each that has left, and can't be sent again, has been attested or has failed.
    /// Two seconds of silence end such a response.
    pub async fn wind_up(&self) {
        self.context.stopping.stop().await;
    }

    /// Gets from the log the attestations that these sessions lack, and sends nothing to their servers. The capture
    /// leaves out any session that was never attested.
    pub async fn finish(&self, mut unfinished: Unfinished) -> Result<Kept, Error> {
        for session in unfinished.sessions.iter_mut().filter(|it| it.attestation.is_none()) {
            let sought = Sought::of(&session.recording);
            for (index, access) in self.fleets.iter().enumerate() {
                if session.attestation.is_none() {
                    let fleet = Fleet::new(access.clone(), Turns::new(self.attempt()));
                    session.attestation =
                        Box::pin(fleet.search_log(&self.context, self.addresses(index)?, sought)).await?;
                }
            }
        }
        let message =
            "the log has no attestation of this capture: its session ended too soon, or was in another fleet";
        unfinished.attested().ok_or_else(|| Error::new("not_logged", Party::Log, message))
    }

    /// Sends a request right after its rehearsal, for a test whose clock stands still.
    #[doc(hidden)]
    pub fn without_rest(mut self) -> Self {
        self.context.rest = Duration::ZERO;
        self
    }

    /// Shares with other clients the counts of the calls that bring no [`Budget`] of their own.
    pub fn budgets(mut self, budgets: Budgets) -> Self {
        self.context.budgets = budgets;
        self
    }

    /// Shares with other clients what is known of notaries' distances and failures, and which were caught cheating. They must have one clock.
    pub fn memory(mut self, memory: Memory) -> Self {
        self.context.memory = memory;
        self
    }

    /// Calls `observer` at each step. It should return quickly.
    pub fn on_progress(self, observer: impl Fn(&Progress<'_>) + Send + Sync + 'static) -> Self {
        self.on_progress_by_session(move |_, progress| observer(progress))
    }

    /// Like [`on_progress`](Self::on_progress), but names the session of each set-up, handshake, request,
    /// commitment and proof. A template may run several at once.
    pub fn on_progress_by_session(
        mut self,
        observer: impl Fn(Option<blindnotary_trust::SessionId>, &Progress<'_>) + Send + Sync + 'static,
    ) -> Self {
        self.context.observer = Box::new(observer);
        self
    }

    /// Fetches a page through a notary and proves it. Drop the future to cancel.
    ///
    /// A failed notary is replaced by another, unless a request that isn't [repeatable](Request::repeatable) has left.
    /// After a failure, do as [`Error::advice`] says.
    pub async fn prove(&self, request: &Request, options: &Options) -> Result<Proved, Error> {
        let attempt = self.attempt();
        let fleet = self.fleet(0, None, Turns::new(attempt))?;
        self.ahead_of(attempt, Box::pin(page::prove(Fetch::new(&self.context, fleet), request, options)))
            .await
    }

    /// Does the heavy part of a session ahead of time, for a request of up to `request_bytes` bytes.
    /// No server is involved yet, so the session is of no use for one that lacks the cheapest [`Mode`].
    ///
    /// If the fleet has no room to spare, this returns after a second with no session, and the proof starts from cold.
    /// [`prove_after_login`](Self::prove_after_login) keeps trying until the login ends.
    pub async fn prepare(&self, request_bytes: usize) -> Result<Prepared<P>, Error> {
        self.prepare_in(Mode::default(), request_bytes).await
    }

    /// Like [`prepare`](Self::prepare), for whichever mode this server needs. The server gets a hello, and
    /// nothing more.
    pub async fn prepare_for(
        &self,
        host: &str,
        port: u16,
        request_bytes: usize,
    ) -> Result<Prepared<P>, Error> {
        let name = host.parse()?;
        let terms = self
            .context
            .surveys
            .terms(&*self.context.platform, self.context.target(&name, port, false))
            .await?;
        self.prepare_in(terms.mode, request_bytes).await
    }

    async fn prepare_in(&self, mode: Mode, request_bytes: usize) -> Result<Prepared<P>, Error> {
        let attempt = self.attempt();
        let fleet = self.fleet(0, None, Turns::new(attempt))?;
        let capacity = request_bytes.clamp(1, MAX_REQUEST);
        // The request may turn out to be a POST.
        let plan = Plan::new(mode, capacity).map_err(Error::usage)?.holding_back();
        let patience = PREPARING_PATIENCE.min(self.context.retry_for);
        let prepared = Box::pin(Fetch::new(&self.context, fleet).prepare(plan, patience)).await;
        prepared.map_err(|error| error.of_attempt(attempt))
    }

    /// Like [`prove`](Self::prove), starting with a prepared session. If that has lapsed, or doesn't
    /// fit the request or its server, a new one takes its place.
    pub async fn prove_prepared(
        &self,
        prepared: Prepared<P>,
        request: &Request,
        options: &Options,
    ) -> Result<Proved, Error> {
        let fetch = Fetch::resume(&self.context, prepared);
        self.ahead_of(fetch.fleet.turns.attempt, Box::pin(page::prove(fetch, request, options))).await
    }

    /// Like [`prove`](Self::prove), for a `request` that is pending until the borrower has logged in.
    ///
    /// Meanwhile it keeps a session prepared for a request of up to `request_bytes`, with the server and method of
    /// `expected`. At each `signal` that session does its handshake, which leaves the least for after the login.
    pub async fn prove_after_login(
        &self,
        expected: &Request,
        request_bytes: usize,
        signal: &LoginSignal,
        request: impl Future<Output = Result<Request, Error>>,
        options: &Options,
    ) -> Result<Proved, Error> {
        let attempt = self.attempt();
        let fleet = self.fleet(0, None, Turns::new(attempt))?;
        let name = expected.host().parse()?;
        let target = self.context.target(&name, expected.port(), expected.is_only_tls13());
        let capacity = request_bytes.min(MAX_REQUEST);
        let expected = Expected { target, capacity, repeatable: expected.is_repeatable() };
        let fetch = Fetch::new(&self.context, fleet);
        self.ahead_of(attempt, Box::pin(page::prove_after_login(fetch, expected, signal, request, options)))
            .await
    }

    /// Sends a template's requests, and proves that their answers satisfy it. Drop the future to cancel.
    ///
    /// Call it before the borrower logs in. While `login` is pending it prepares every session and replaces any
    /// that is lost, and fails only where waiting can't help. With the values at hand, pass a future that is ready.
    /// With [`TemplateOptions::signal`], the sessions also do their handshakes while the login ends.
    pub async fn prove_template(
        &self,
        template: &Template,
        login: impl Future<Output = Result<Login, Error>>,
        options: &TemplateOptions,
    ) -> Result<Proved<TemplateCapture>, Error> {
        template.check_current().map_err(Error::usage)?;
        template
            .check_usable_at(self.context.platform.wall_clock().as_millis() as u64)
            .map_err(Error::usage)?;
        let wanted = template.fleets();
        if self.fleets.len() < wanted {
            return Err(Error::usage(format!(
                "the template asks for {wanted} fleets, so give each one's --config"
            )));
        }
        let lists = (0..wanted).map(|index| self.addresses(index).map(<[_]>::len));
        let deal = Deal::new(template.fetches(), &lists.collect::<Result<Vec<_>, _>>()?);
        let attempt = self.attempt();
        let turns: Vec<_> = (0..wanted).map(|_| Turns::new(attempt)).collect();
        let for_share = |deal: &Deal, share: &Share| {
            let (index, siblings) = deal.seat(share);
            let (fleet, mut roster) =
                self.fleet(index, siblings, turns[index].clone()).expect("each fleet lists a notary");
            share.shunned.iter().for_each(|name| roster.chooser.mark_used(name));
            (fleet, roster)
        };
        let trust = self.fleets[..wanted].iter().map(|access| access.trust.clone()).collect();
        let proof =
            template::prove(&self.context, Fleets { deal, for_share, trust }, template, login, options);
        self.ahead_of(attempt, Box::pin(proof)).await
    }

    /// The count of the sessions that this request's login has lost.
    pub fn budget(&self, request: &Request) -> Budget {
        self.context.budget(request)
    }

    /// A signal for the login that `reference` stands for, such as a loan's number with the bank's name. If it is
    /// dropped after a handshake has failed and before a login has paid, the next login for that reference pays.
    pub fn signal_for(&self, reference: &str) -> LoginSignal {
        LoginSignal::following(self.context.budgets.of(Some(Key::of_reference(reference))))
    }

    fn attempt(&self) -> AttemptId {
        self.attempt.unwrap_or_else(AttemptId::random)
    }

    async fn ahead_of<T>(
        &self,
        attempt: AttemptId,
        proof: impl Future<Output = Result<T, Error>> + Unpin,
    ) -> Result<T, Error> {
        let outcome = self.context.idle_work.along(&*self.context.platform, proof).await;
        outcome.map_err(|error| error.of_attempt(attempt))
    }

    fn addresses(&self, fleet: usize) -> Result<&[String], Error> {
        match &self.fixed.as_ref().unwrap_or(&self.fleets[fleet].addresses)[..] {
            [] => Err(Error::new(Kind::Config, Party::Local, "the client configuration lists no notary")),
            addresses => Ok(addresses),
        }
    }

    fn fleet(&self, index: usize, siblings: Option<Claims>, turns: Turns) -> Result<(Fleet, Roster), Error> {
        let access = self.fleets[index].clone();
        let addresses = self.addresses(index)?;
        let Context { memory, platform, .. } = &self.context;
        let chooser = match self.fixed {
            Some(_) => Chooser::fixed(addresses, Memory::default(), platform.now()),
            None => Chooser::new(addresses, memory.clone(), u64::from_le_bytes(random()), platform.now()),
        };
        let mut roster = Roster::new(access.trust.root(), chooser, memory.clone());
        roster.siblings = siblings;
        Ok((Fleet::new(access, turns), roster))
    }
}

#[cfg(all(test, feature = "tokio"))]
mod tests {
    use super::*;

    /// Compiles only if proofs can be spawned on a runtime with several threads.
    #[expect(dead_code, reason = "it need only compile")]
    fn spawn(client: &'static Client<crate::Tokio>, request: Request, template: Template) {
        tokio::spawn(async move { client.prove(&request, &Options::default()).await.is_ok() });
        tokio::spawn(async move {
            let login = async { Ok(Login::default()) };
            client.prove_template(&template, login, &TemplateOptions::default()).await.is_ok()
        });
    }
}
