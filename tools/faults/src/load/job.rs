//! One borrower's wish for one proof, carried out by the product's client.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use blindnotary_client::{
    Choices, Client, Disclosure, LoginSignal, Options, Party, Progress, Request, Secrets, Template,
    TemplateOptions, Values, request_names,
};
use blindnotary_trust::SessionId;
use futures::FutureExt;
use harbor::Login;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use testbed::link::{Link, Shape};
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::platform::Tapped;
use super::shared::{Shared, Workload};
use super::trip::{Trap, Trip};
use crate::record::{self, BankRequest, Call, Job, Kind, Outcome, Tls};

const SLOW_LINK: Shape = Shape::new(1.0, 1.0, 100);
const WEAK_LINKS: [Shape; 2] = [Shape::new(5.0, 20.0, 80), Shape::new(2.0, 10.0, 100)];
/// How long a borrower takes to log in, while its sessions are prepared.
const LOGIN: Duration = Duration::from_secs(4);
/// How long before a login's end the borrower submits it.
const SUBMITTED: Duration = Duration::from_secs(2);
/// How the banks of POSTs left open send the page. The pause is longer than the silence that ends a GET.
const OPEN_STYLES: [&str; 3] = ["pause_ms=0", "pause_ms=400", "pause_ms=400&framing=chunked"];
/// Brings a request to about 2 KB.
const PADDING: usize = 1800;
/// How long a borrower who keeps something back waits to be given what it has not earned.
const VIGIL: Duration = Duration::from_secs(2);
/// How long one of a crowd waits for room.
const CROWD_PATIENCE: Duration = Duration::from_secs(3);

/// The banks of successive jobs. Its length has no factor in common with [`TEMPLATE_EVERY`].
const BANKS: [Tls; 7] =
    [Tls::Usual, Tls::Tls13, Tls::Usual, Tls::Aes256, Tls::Usual, Tls::X25519, Tls::Tls13];
/// One honest GET in this many is a template's.
const TEMPLATE_EVERY: usize = 3;

/// Starts a job. Its task says whether it got a proof.
pub(super) fn send(shared: &Arc<Shared>, kind: Kind, trap: Option<Trap>) -> JoinHandle<bool> {
    let login = Login::fresh();
    let began = shared.now();
    let mut jobs = shared.jobs.lock();
    let id = jobs.len();
    // The API spells it in cents.
    let balance = if kind == Kind::Pair { login.balance.replace('.', "") } else { login.balance.clone() };
    // The 30 s of a bank are promised on the slowest link only for the cheapest handshake, which is all that was measured.
    let tls = if kind == Kind::Slow { Tls::Usual } else { BANKS[id % BANKS.len()] };
    let template = kind == Kind::Pair || (kind == Kind::Get && id.is_multiple_of(TEMPLATE_EVERY));
    let job = Job {
        id,
        kind,
        tenant: if kind == Kind::Crowd { 0 } else { tenant(&shared.workload, id) },
        tls,
        template,
        balance,
        began,
        prepared: 0,
        ended: began,
        bank_kept: 0,
        was_ready: false,
        calls: Vec::new(),
        outcome: Outcome::Hung,
    };
    let job = Arc::new(Mutex::new(job));
    jobs.push(job.clone());
    let link = Link::new(match kind {
        Kind::Slow => SLOW_LINK,
        Kind::Weak => WEAK_LINKS[id % WEAK_LINKS.len()],
        _ => shared.workload.link,
    });
    let trap = Mutex::new(trap);
    let withheld = Notify::new();
    // Borrowers start at different relays.
    let mut relays = shared.fleet.listed(&shared.fleet.relays);
    let first = id % relays.len().max(1);
    relays.rotate_left(first);
    let relays = blindnotary_client::Relays::new(relays, Default::default());
    let trip = Arc::new(Trip { shared: shared.clone(), kind, link, job, trap, withheld, relays });
    let run = async move {
        let outcome = tokio::select! {
            outcome = trip.prove(id, &login) => outcome,
            () = async { trip.withheld.notified().await; sleep(VIGIL).await } => Ok(Outcome::Left),
        };
        trip.end(outcome)
    };
    shared.running.spawn_on(run, &shared.work)
}

/// Draws a job's tenant. The nth has about 1/n of the first's borrowers.
fn tenant(workload: &Workload, job: usize) -> usize {
    let mut rng = ChaCha8Rng::seed_from_u64(workload.seed.rotate_left(16) ^ job as u64);
    let tenants = usize::from(workload.tenants);
    (((tenants + 1) as f64).powf(rng.random()) as usize).clamp(1, tenants) - 1
}

/// The job behind a request that the bank got.
pub(super) fn recognize(exchange: &harbor::Exchange) -> Option<BankRequest> {
    let mut words = str::from_utf8(&exchange.request).ok()?.split(' ');
    let method = words.next()?;
    let target = words.next()?;
    let job = target.rsplit_once("job=")?.1.parse().ok()?;
    Some(BankRequest { job, method: method.to_owned(), page: record::page_hash(&exchange.body) })
}

impl Trip {
    async fn prove(self: &Arc<Self>, id: usize, login: &Login) -> Result<Outcome> {
        let shared = &self.shared;
        let style = match self.kind {
            // A crowd's bank is slow, so that its seats stay taken.
            Kind::Crowd => "delay_ms=2000",
            Kind::OpenPost => OPEN_STYLES[id % OPEN_STYLES.len()],
            Kind::Pin => "pin=4821",
            _ => "delay_ms=0",
        };
        let url = self.bank().url(&format!("/api/accounts?size=2048&{style}&job={id}"));
        let mut request =
            Request::new(&url)?.header("Cookie", &login.cookie)?.header("X-Padding", "x".repeat(PADDING))?;
        if self.kind != Kind::Pin {
            // The query only names the job, and tells the test bank how to answer.
            request = request.secrets(Secrets::Random);
        }
        if self.kind.is_post() {
            request = request.method("POST")?.body("transfer=1");
        }
        let reveal = vec![if self.kind == Kind::OpenPost { "body" } else { record::FIELD }.parse()?];
        let agree = vec!["layout".to_owned()];
        let disclosure = Disclosure { reveal, agree, reveal_request_body: true, ..Disclosure::default() };
        let options = Options { disclosure, ..Options::default() };

        let trip = self.clone();
        let mut client = Client::on(Tapped(self.clone()), self.config())?
            .roots(shared.roots.clone())
            .on_progress_by_session(move |session, progress| trip.follow(session, progress));
        if self.kind == Kind::Crowd {
            client = client.retry_for(CROWD_PATIENCE);
        }
        let signal = LoginSignal::default();
        let outcome = if self.job.lock().template {
            let mut values = Values::default();
            values.set("padding", &"x".repeat(PADDING));
            values.set("job", &id.to_string());
            let template = if self.kind == Kind::Pair {
                values.set("token", &login.token);
                Template::parse(include_str!("pair.json"))?
            } else {
                values.set("session", login.cookie.trim_start_matches("session="));
                Template::parse(include_str!("template.json"))?
            };
            let values = async {
                if self.kind == Kind::Pair && id.is_multiple_of(2) {
                    self.log_in(id.is_multiple_of(4).then_some(&signal)).await;
                }
                Ok(values.into())
            };
            let bind = format!("job {id}");
            let choices = Choices {
                allow: [vec![harbor::HOST.into()], request_names(&template)].concat(),
                will_review: true,
                ..Choices::default()
            };
            let options = TemplateOptions {
                bind,
                choices,
                secrets: Some(Secrets::Random),
                signal: signal.clone(),
                preview: None,
            };
            let proved = client.prove_template(&template, values, &options).await;
            proved.map(|proved| (proved.proof, proved.verified))
        } else if self.kind == Kind::Prepared {
            let prepare =
                client.prepare_for(harbor::HOST, self.bank().addr().port(), request.to_bytes()?.len());
            let prove = async {
                let (prepared, ()) = tokio::try_join!(prepare, self.log_in(None).map(Ok))?;
                client.prove_prepared(prepared, &request, &options).await
            };
            prove.await.map(|proved| (proved.proof, proved.verified))
        } else if self.kind == Kind::Ready || (self.kind == Kind::OpenPost && id.is_multiple_of(2)) {
            let login = self.log_in(Some(&signal)).map(|()| Ok(request.clone()));
            let size = request.to_bytes()?.len();
            let proved = client.prove_after_login(&request, size, &signal, login, &options).await;
            proved.map(|proved| (proved.proof, proved.verified))
        } else {
            client.prove(&request, &options).await.map(|proved| (proved.proof, proved.verified))
        };
        Ok(match outcome {
            Ok((proof, verified)) => {
                std::fs::write(record::proof_path(&shared.out, id), proof)?;
                let attested = verified.attested().next().context("the proof has no session")?;
                Outcome::Proved { session: attested.session, index: attested.log_index }
            }
            Err(error) => Outcome::Failed {
                kind: error.kind().to_owned(),
                message: error.to_string(),
                by_server: error.party() == Party::Server,
                refusal: error.is_refusal(),
                retry_after_ms: error.retry_after().map(|wait| wait.as_millis() as u64),
                advice: Some(error.advice().name().to_owned()),
            },
        })
    }

    /// Waits as long as a login takes, and gives `signal` shortly before it ends. The wait counts from that end.
    async fn log_in(&self, signal: Option<&LoginSignal>) {
        sleep(LOGIN - SUBMITTED).await;
        signal.into_iter().for_each(LoginSignal::submitted);
        sleep(SUBMITTED).await;
        let mut job = self.job.lock();
        job.prepared = self.shared.now() - job.began;
        job.began += job.prepared;
    }

    /// Notes the steps that don't show on the link to the notary.
    fn follow(&self, session: Option<SessionId>, progress: &Progress<'_>) {
        let mut job = self.job.lock();
        job.was_ready |= matches!(progress, Progress::Ready);
        let is_meant = |call: &&mut Call| call.admitted.is_some_and(|(_, id)| Some(id) == session);
        let Some(call) = job.calls.iter_mut().find(is_meant) else { return };
        let now = self.shared.now();
        call.commitment_due |= matches!(progress, Progress::Waiting | Progress::Attesting);
        match progress {
            Progress::Preparing { .. } => call.spare = false,
            Progress::Handshake => call.bank_dialled = Some(now),
            Progress::Waiting => (call.requested, call.requested_at) = (true, Some(now)),
            Progress::Proving => call.decrypted = true,
            _ => {}
        }
    }

    fn end(&self, outcome: Result<Outcome>) -> bool {
        self.trap.lock().take();
        let outcome = outcome.unwrap_or_else(|error| {
            self.shared.history.lock().troubles.push(format!("the tester failed: {error:#}"));
            Outcome::Left
        });
        let mut job = self.job.lock();
        job.outcome = outcome;
        job.ended = self.shared.now();
        matches!(job.outcome, Outcome::Proved { .. })
    }
}
