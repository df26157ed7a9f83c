//! Borrowers, banks and observers of the log, for a fleet on any machines.
//!
//! The borrowers are the product's own client. All that they exchange with notaries passes a [tap](Point).

mod banks;
mod dump;
mod job;
mod observers;
mod platform;
mod relayed;
mod shared;
mod tap;
mod trip;

use std::collections::HashMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use blindnotary_client::{Config, Roots};
use blindnotary_net::{Credentials, FleetDir};
use blindnotary_trust::{Role, SessionId, Ticket};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::time::{sleep, sleep_until, timeout};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

pub use self::banks::{Banks, start_banks};
use self::shared::Shared;
pub use self::shared::{RECEIPT_DEADLINE, RECOVERY, Target, Workload};
pub use self::trip::{Held, Point};
use crate::record::{self, BankRequest, Call, Disaster, Effect, Fault, History, Job, Kind, Ms, Outcome};

/// How long the jobs that are under way at the end may still take. A slow one needs over a minute.
const LAST_JOBS: Duration = Duration::from_secs(300);

/// Load that is running.
pub struct Load {
    shared: Arc<Shared>,
    arrivals: CancellationToken,
    observers: TaskTracker,
    /// Runs the borrowers' arithmetic.
    work: Runtime,
    /// Runs links, taps and observers, whose timing that arithmetic must not disturb.
    io: Runtime,
}

impl Load {
    /// Starts the observers, which append to the log and read it. The record goes to the new or empty folder `out`.
    pub fn start(target: Target, banks: Banks, workload: &Workload, out: &Path) -> Result<Self> {
        fs::create_dir_all(out).with_context(|| format!("can't make {}", out.display()))?;
        ensure!(fs::read_dir(out)?.next().is_none(), "{} is not empty", out.display());
        fs::create_dir(out.join("proofs"))?;
        let mut fleet = FleetDir::load(&target.dir)?;
        let enrolled = (&fleet).into();
        for url in &mut fleet.relays {
            if let Some(detour) = url.strip_prefix("ws://").and_then(|address| target.detours.get(address)) {
                *url = format!("ws://{detour}");
            }
        }
        let notaries = notary_credentials(&target.dir)?;
        let authorities: String = banks.values().map(harbor::Bank::ca_pem).collect();
        fs::copy(target.dir.join(record::TRUST), out.join(record::TRUST))?;
        fs::write(out.join(record::AUTHORITY), &authorities)?;

        let since_1970 = SystemTime::UNIX_EPOCH.elapsed()?;
        let (issuer, expires_s) = (fleet.issuer()?, since_1970.as_secs() + 7 * 86_400);
        let config = |tenant| {
            let ticket = Ticket::mint(issuer.identity(), &format!("faults-{tenant}"), expires_s)?;
            let notaries = fleet.listed(&fleet.notaries);
            anyhow::Ok(Config::new(fleet.root.to_string(), notaries, fleet.replicas.clone(), ticket))
        };
        let configs = (0..workload.tenants).map(config).collect::<Result<_>>()?;
        let work = Runtime::new()?;
        let io = Builder::new_multi_thread().enable_all().build()?;
        let history = History {
            version: record::VERSION,
            seed: workload.seed,
            replicas: fleet.replicas.len(),
            ..History::default()
        };
        let shared = Arc::new(Shared {
            target,
            fleet,
            enrolled,
            out: out.to_owned(),
            workload: workload.clone(),
            configs,
            notaries,
            roots: Roots::from_pem(authorities.as_bytes())?,
            banks,
            origin: (Instant::now(), since_1970.as_millis() as Ms),
            history: Mutex::new(history),
            jobs: Mutex::default(),
            running: TaskTracker::new(),
            quiet: CancellationToken::new(),
            work: work.handle().clone(),
            io: io.handle().clone(),
        });

        let arrivals = CancellationToken::new();
        let observers = TaskTracker::new();
        observers.spawn_on(observers::append(shared.clone()), io.handle());
        for seat in 0..shared.fleet.replicas.len() {
            observers.spawn_on(observers::read(shared.clone(), seat), io.handle());
        }
        Ok(Self { shared, arrivals, observers, work, io })
    }

    /// Lets borrowers come from now on, until [`finish`](Self::finish). Call it once.
    pub fn send_borrowers(&self) {
        for (seed, mix) in mixes(&self.shared) {
            self.io.spawn(self.arrivals.clone().run_until_cancelled_owned(arrive(
                self.shared.clone(),
                seed,
                mix,
            )));
        }
    }

    /// The record's clock.
    pub fn now(&self) -> Ms {
        self.shared.now()
    }

    /// Borrowers a second, on average.
    pub fn rate(&self) -> usize {
        usize::from(self.shared.workload.rate) * mixes(&self.shared).len()
    }

    /// Records a fault that has been in force since `from`.
    pub fn note(&self, what: &str, from: Ms, effect: Effect) {
        let fault = Fault { what: what.to_owned(), from, to: self.now(), effect, cut_off: Vec::new() };
        self.shared.history.lock().faults.push(fault);
    }

    /// Adds to the last fault the notaries that it cut off.
    pub fn note_cut_off(&self, notaries: Vec<String>) {
        if let Some(fault) = self.shared.history.lock().faults.last_mut() {
            fault.cut_off = notaries;
        }
    }

    /// Records a proof that the previous release made, whose attestation the log must keep at `index`.
    pub fn note_old_proof(&self, session: SessionId, index: u64) {
        self.shared.history.lock().old_proofs.push((session, index));
    }

    /// Records the loss of every replica's disk, and the sessions whose commitments were `destroyed` with them.
    pub fn note_disaster(&self, disaster: Disaster, destroyed: impl IntoIterator<Item = SessionId>) {
        let mut history = self.shared.history.lock();
        history.disasters.push(disaster);
        history.destroyed.extend(destroyed);
    }

    /// Returns as soon as a notary has given another attestation.
    pub fn await_attestation(&self) -> Result<()> {
        let (since, start) = (self.now(), Instant::now());
        while self.attested_jobs(since..Ms::MAX).is_empty() {
            ensure!(start.elapsed() < RECOVERY, "no attestation in {RECOVERY:?}");
            std::thread::sleep(Duration::from_millis(2));
        }
        Ok(())
    }

    /// Waits for the jobs that got an attestation `during` that time, and gives the files of their proofs.
    pub fn await_proofs(&self, during: Range<Ms>) -> Result<Vec<PathBuf>> {
        let (jobs, start) = (self.attested_jobs(during), Instant::now());
        while jobs.iter().any(|job| job.lock().outcome == Outcome::Hung) {
            ensure!(start.elapsed() < LAST_JOBS, "a borrower who has an attestation hangs");
            std::thread::sleep(Duration::from_millis(20));
        }
        let files =
            jobs.iter().map(|job| std::path::absolute(record::proof_path(&self.shared.out, job.lock().id)));
        Ok(files.collect::<Result<Vec<_>, _>>()?.into_iter().filter(|file| file.exists()).collect())
    }

    fn attested_jobs(&self, during: Range<Ms>) -> Vec<Arc<Mutex<Job>>> {
        let is_then =
            |call: &Call| call.attested.as_ref().is_some_and(|attested| during.contains(&attested.at));
        let jobs = self.shared.jobs.lock().clone();
        jobs.into_iter().filter(|job| job.lock().calls.iter().any(is_then)).collect()
    }

    /// Records why the run can't go on.
    pub fn complain(&self, trouble: &anyhow::Error) {
        self.shared.history.lock().troubles.push(format!("{trouble:#}"));
    }

    /// Sends one more borrower, and stops its session at `point`. There is none if it ended sooner.
    pub fn hold(&self, kind: Kind, point: Point) -> Option<Held> {
        let (sender, held) = oneshot::channel();
        job::send(&self.shared, kind, Some((point, sender)));
        held.blocking_recv().ok()
    }

    /// Sends `size` borrowers at once, and waits until all have a proof or a refusal.
    pub fn crowd(&self, size: usize) {
        let from = self.now();
        let crowd = (0..size).map(|_| job::send(&self.shared, Kind::Crowd, None));
        let crowd = futures::future::join_all(crowd);
        // One that outlasts this is recorded as hung.
        self.io.block_on(async { timeout(LAST_JOBS, crowd).await.ok() });
        self.note("crowd", from, Effect::Overload);
    }

    /// Appends as fast as a few callers can, one entry after another, so that nearly each is a batch of its own.
    pub fn flood(&self, length: Duration) {
        self.io.block_on(async { timeout(length, observers::flood(&self.shared)).await.ok() });
    }

    /// Lets the jobs end, waits for the fleet to recover, reads every replica's log, and writes the record.
    pub fn finish(self) -> Result<()> {
        let Self { shared, arrivals, observers, work, io } = self;
        arrivals.cancel();
        let troubles = io.block_on(async {
            shared.running.close();
            timeout(LAST_JOBS, shared.running.wait()).await.ok();
            let (unready, _) =
                tokio::join!(observers::await_readiness(&shared), timeout(RECOVERY, close(&shared)));
            shared.history.lock().troubles.extend(unready);
            shared.quiet.cancel();
            observers.close();
            observers.wait().await;
            dump::collect(&shared).await
        })?;
        work.shutdown_background();
        io.shutdown_background();

        let mut history = std::mem::take(&mut *shared.history.lock());
        history.troubles.extend(troubles);
        history.jobs = shared.jobs.lock().iter().map(|job| job.lock().clone()).collect();
        history.client_randoms =
            shared.banks.values().flat_map(harbor::Bank::client_randoms).map(hex::encode).collect();
        let requests =
            shared.banks.values().flat_map(harbor::Bank::exchanges).map(|exchange| job::recognize(&exchange));
        history.requests =
            requests.collect::<Option<Vec<BankRequest>>>().context("the bank got a request of no job")?;
        Ok(fs::write(shared.out.join(record::HISTORY), serde_json::to_vec(&history)?)?)
    }
}

/// Kinds of borrower, with their weights.
type Mix = Vec<(Kind, u32)>;

/// The streams of arrivals, each with its seed.
fn mixes(shared: &Shared) -> Vec<(u64, Mix)> {
    let Workload { seed, slow, mixed, .. } = shared.workload;
    let usual = vec![
        (Kind::Get, 67),
        (Kind::Post, 20),
        (Kind::Slow, u32::from(slow)),
        (Kind::WithholdsCommitment, 4),
        (Kind::WithholdsLastByte, 4),
        (Kind::WithholdsProof, 4),
    ];
    let mut mixes = vec![(seed, usual)];
    if mixed {
        let relayed = u32::from(!shared.fleet.relays.is_empty());
        let kinds = [Kind::Pair, Kind::Prepared, Kind::Ready, Kind::OpenPost, Kind::Weak];
        let more = kinds.into_iter().map(|kind| (kind, 1)).chain([(Kind::Relayed, relayed)]).collect();
        mixes.push((!seed.reverse_bits(), more));
    }
    mixes
}

/// Sends borrowers at random times, however the earlier ones fare.
async fn arrive(shared: Arc<Shared>, seed: u64, mix: Mix) {
    let rate = shared.workload.rate;
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut next = tokio::time::Instant::now();
    // One of each kind comes first, so that even the shortest run has them.
    for (kind, _) in mix.iter().filter(|(_, weight)| *weight > 0) {
        job::send(&shared, *kind, None);
    }
    loop {
        next += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / f64::from(rate));
        sleep_until(next).await;
        let (kind, _) = mix.choose_weighted(&mut rng, |(_, weight)| *weight).expect("there are weights");
        job::send(&shared, *kind, None);
    }
}

/// Sends one borrower after another, until one gets a proof.
async fn close(shared: &Arc<Shared>) {
    while !job::send(shared, Kind::Closing, None).await.unwrap_or(false) {
        sleep(Duration::from_secs(1)).await;
    }
}

fn notary_credentials(dir: &Path) -> Result<HashMap<String, Credentials>> {
    let nodes = dir.join("nodes");
    let mut notaries = HashMap::new();
    for node in fs::read_dir(&nodes).with_context(|| format!("can't list {}", nodes.display()))? {
        let node = node?.path();
        let certificate = Credentials::read_certificate(&node.join(Credentials::CERTIFICATE_FILE))?;
        if certificate.role() == Role::Notary {
            notaries.insert(certificate.name().to_owned(), Credentials::load(&node, Role::Notary)?);
        }
    }
    ensure!(!notaries.is_empty(), "{} holds no notary's credentials", nodes.display());
    Ok(notaries)
}
