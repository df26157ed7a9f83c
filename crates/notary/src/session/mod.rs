//! One admitted session, from set-up to attestation.
//!
//! [`Session::notarize`] is the whole order of events. The protocol's steps run on the compute threads.
//! This task stays with the sockets, where it keeps the deadlines, sends heartbeats and talks to the log.

mod dating;
mod pace;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use blindnotary_log_client::{LogClient, LogError};
use blindnotary_net::{Ration, Subject};
use blindnotary_session::notary::Offer;
use blindnotary_trust::{Attestation, Place, SessionId};
use blindnotary_wire::{Abort, Fault, HEARTBEAT, Message, Phase, Tag, Traffic};
use futures::{FutureExt, TryFutureExt};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::task_tracker::TaskTrackerToken;

use self::dating::Dating;
use self::pace::Pace;
use crate::admission::Progress;
use crate::compute::{Compute, Lost, Stopwatch};
use crate::keys::Keys;
use crate::life::{Life, Lifeline};
use crate::losses::Losses;
use crate::metrics::{DISCONNECTED, Metrics};
use crate::room::{Booking, Room};
use crate::tenant_metrics::TenantCounters;
use crate::transport::{Line, Link, farewell, nudge, throttle};

/// How long an append may take before the borrower is told that the log is away.
const LATE_APPEND: Duration = Duration::from_secs(9);

/// For how long the heartbeats of a prepared session warn that it will end. Its borrower then begins no key exchange,
/// which would cost the login a session if it crossed the abort.
const NOTICE: Duration = Duration::from_secs(1);

/// For how long a prepared session isn't evicted, once its borrower has asked for that. It may ask only once.
const STAY: Duration = Duration::from_secs(10);

/// Why a session gave no attestation.
enum End {
    /// The notary ended it, and tells the borrower this.
    Aborted(Abort),
    /// The borrower ended it, for this reason if it gave one.
    Left(Option<Abort>),
}

impl From<Abort> for End {
    fn from(abort: Abort) -> Self {
        Self::Aborted(abort)
    }
}

/// What every session uses.
pub(crate) struct Services {
    pub log: LogClient,
    pub losses: Losses,
    pub life: Life,
    pub keys: Arc<Keys>,
    pub compute: Arc<Compute>,
    pub room: Room,
    pub metrics: Arc<Metrics>,
    pub lines: Ration,
    pub draining: CancellationToken,
}

/// What admission gives a session.
pub(crate) struct Admitted {
    pub id: SessionId,
    pub tenant: Arc<str>,
    pub booking: Booking,
    pub _running: TaskTrackerToken,
}

pub(crate) struct Session {
    services: Arc<Services>,
    link: Link,
    admitted: Admitted,
    usage: TenantCounters,

    dating: Dating,
    lifeline: Lifeline,
    phase: Phase,
    deadline: Instant,
    ticks: Interval,
    stopwatch: Stopwatch,
    /// Whether its set-up was completed ahead of a login.
    rests: Arc<AtomicBool>,
    /// The time so far, less what was spent idle or waiting for the server's response.
    wait: Duration,
}

impl Session {
    pub fn new(services: Arc<Services>, link: Link, admitted: Admitted) -> Self {
        let now = Instant::now();
        let mut ticks = interval_at(now + HEARTBEAT, HEARTBEAT);
        // A pause of this process counts as one tick, so it isn't held against the borrower's pace.
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            dating: Dating::new(admitted.id, services.log.clone(), &services.losses),
            lifeline: services.life.line(),
            usage: services.metrics.tenants.of(&admitted.tenant),
            services,
            link,
            admitted,
            phase: Phase::Setup,
            deadline: now,
            ticks,
            stopwatch: Stopwatch::default(),
            rests: Arc::default(),
            wait: Duration::ZERO,
        }
    }

    /// Gives the borrower its admission and any new `place`, runs the session to its end, and says how that went.
    pub async fn run(mut self, offer: Offer, tag: Tag, place: Option<Box<Place>>) {
        self.services.metrics.admitted.inc();
        self.usage.admitted.inc();
        self.link.send_message(Message::Admitted(self.admitted.id, place));
        // A burst would otherwise be admitted whole before the first tick.
        self.report_progress(true);
        let outcome = self.notarize(offer).await;
        throttle(&self.link, false);
        let session = self.admitted.id;
        let tenant = &*self.admitted.tenant;
        let phase = self.phase.label();
        let wait_ms = self.wait.as_millis() as u64;
        let busy_ms = self.stopwatch.elapsed().as_millis() as u64;
        match outcome {
            Ok(attestation) => {
                let log_index = attestation.receipt.index;
                self.link.send_message(Message::Attestation(Box::new(attestation)));
                self.services.metrics.attested(self.wait);
                self.usage.attested.inc();
                let thread_wait_ms = self.stopwatch.waited().as_millis() as u64;
                tracing::info!(%session, %tag, tenant, log_index, wait_ms, busy_ms, thread_wait_ms, "attested");
            }
            Err(End::Aborted(why)) => {
                self.link.abort(why);
                self.services.metrics.aborted("notary", why.label(), phase);
                if self.services.lines.allows(Subject::Failure) {
                    tracing::info!(%session, %tag, tenant, phase, reason = why.label(), "aborted");
                }
            }
            Err(End::Left(why)) => {
                let reason = why.map_or(DISCONNECTED, Abort::label);
                self.services.metrics.aborted("borrower", reason, phase);
                if self.services.lines.allows(Subject::Failure) {
                    tracing::info!(%session, %tag, tenant, phase, reason, "the borrower left");
                }
                return;
            }
        }
        // The slot bounds connections too, so it is kept until this one has closed.
        self.report_progress(false);
        self.services.room.lock().set_idle(self.admitted.booking.slot, true);
        tokio::select! {
            () = farewell(&self.link) => {}
            () = self.admitted.booking.evicted() => {}
        }
    }

    async fn notarize(&mut self, offer: Offer) -> Result<Attestation, End> {
        let services = self.services.clone();
        let id = self.admitted.id;
        // Neither a login nor a request may be spent on a session that may yet end for its date.
        let confirmation = self.dating.clone().confirmation();
        let prepare = |mut link| async move { offer.prepare_after(&mut link, id, confirmation).await };
        let prepared = self.compute(Phase::Setup, prepare).await?;
        let rests = self.rests.clone();
        let start = |mut link| async move {
            prepared.start_resting(&mut link, || rests.store(true, Ordering::Relaxed)).await
        };
        let started = self.compute(Phase::Prepared, start).await?;
        self.report_progress(true);
        services.room.lock().wake(self.admitted.booking.slot);
        throttle(&self.link, false);
        let dating = self.dating.clone();
        let handshake =
            |mut link| async move { started.handshake(&mut link, async { dating.now_ms() }).await };
        let waiting = self.compute(Phase::Handshake, handshake).await?;
        self.report_progress(false);
        services.room.lock().shrink(self.admitted.booking.slot, self.stopwatch.elapsed());
        let dating = self.dating.clone();
        let commitment =
            |mut link| async move { waiting.commitment(&mut link, move || dating.now_ms()).await };
        let mut committed = self.compute(Phase::Response, commitment).await?;

        // A crash before the receipt leaves at most a commitment whose share is gone for good.
        self.enter(Phase::Commit);
        let (link, commit) = (self.link.clone(), self.dating.clone().commit(&mut committed));
        // The borrower may have had the keys from another copy of this session.
        let is_alone = self.lifeline.clone().confirm();
        let commit = futures::future::try_join(commit, is_alone.map(Ok)).map_ok(|(logged, ())| logged);
        let departure = async {
            sleep(LATE_APPEND).await;
            link.watch().await
        };
        let logged = tokio::select! {
            logged = self.ask_log(commit) => logged?,
            fault = departure => return Err(End::Left(if let Fault::Aborted(why) = fault { Some(why) } else { None })),
        };
        let check =
            |mut link| async move { committed.release(&mut link, logged).await?.check(&mut link).await };
        let passed = self.compute(Phase::Check, check).await?;

        // A crash after the append leaves an attestation that the borrower can look up. It can after leaving, too.
        self.enter(Phase::Attest);
        self.ask_log(services.keys.attest(passed, self.dating.expiry())).await
    }

    /// Tells admission how far the session's bytes have come, and whether it wants the link.
    fn report_progress(&self, transferring: bool) {
        let progress = progress(self.link.traffic(), transferring);
        self.services.room.lock().progress(self.admitted.booking.slot, progress);
    }

    fn enter(&mut self, phase: Phase) {
        self.phase = phase;
        if let Some(limit) = pace::limit(phase) {
            self.deadline = Instant::now() + limit;
        }
    }

    /// Runs a step of the protocol on the compute threads.
    async fn compute<T, F>(&mut self, phase: Phase, step: impl FnOnce(Line) -> F) -> Result<T, End>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, blindnotary_session::Error>> + Send + 'static,
    {
        use blindnotary_session::Error;
        self.enter(phase);
        let is_heavy = self.services.room.lock().is_heavy(&self.admitted.tenant);
        let turn = self.services.compute.turn((is_heavy, phase, self.admitted.id.time_ms()));
        let task = turn.run(self.stopwatch.clone(), step(Line(self.link.clone(), turn.clone())));
        let error = match self.supervise(task).await? {
            Ok(Ok(next)) => return Ok(next),
            Ok(Err(error)) => error,
            Err(Lost) => return Err(Abort::Internal.into()),
        };
        // These errors name a kind of message or check, and never hold a peer's bytes.
        tracing::debug!(session = %self.admitted.id, %error, "the protocol stopped");
        Err(match (error, self.link.fault()) {
            (Error::CheckFailed(_), _) => Abort::CheckFailed(phase).into(),
            (Error::Link(_), Some(Fault::Aborted(why))) => End::Left(Some(why)),
            (Error::Link(_), Some(Fault::Closed | Fault::Broken(_))) => End::Left(None),
            (Error::Link(_), None) => Abort::Internal.into(),
            _ => Abort::Malformed(phase).into(),
        })
    }

    /// No server waits any more, and the page may be one that can't be fetched again. So the session outlasts an outage
    /// of the log, and is never idle meanwhile: newcomers are admitted only once the log is back, when it is about to end.
    async fn ask_log<T>(&mut self, append: impl Future<Output = Result<T, LogError>>) -> Result<T, End> {
        let appended = self.supervise(append).await?;
        appended.map_err(|error| self.log_failed(&error).into())
    }

    fn log_failed(&self, error: &LogError) -> Abort {
        tracing::warn!(session = %self.admitted.id, phase = self.phase.label(), %error, "no receipt");
        Abort::LogUnavailable(self.phase)
    }

    /// Waits for the current phase's `work`, and drops it if the session must end first.
    async fn supervise<T>(&mut self, work: impl Future<Output = T>) -> Result<T, Abort> {
        let start = Instant::now();
        let mut pace = Pace::new(self.link.traffic());
        let mut work = pin!(work);
        let mut waited = self.phase != Phase::Response;
        let mut ending: Option<(Abort, Instant)> = None;
        let mut stays_until = start;
        loop {
            tokio::select! {
                biased;
                () = self.admitted.booking.evicted() => return Err(Abort::Evicted),
                () = self.lifeline.cut() => return Err(Abort::Internal),
                error = self.dating.failure() => return Err(self.log_failed(&error)),
                done = &mut work => {
                    self.services.metrics.phase(self.phase, start.elapsed());
                    self.wait += if waited { start.elapsed() } else { Duration::ZERO };
                    return Ok(done);
                }
                () = self.link.wish_to_stay() => {}
                _ = self.ticks.tick() => {}
            }
            let wishes_to_stay = self.link.traffic().awaits_stay;
            // Only the borrower knows whether its request can go to another notary, so the session goes on.
            let is_late = pace::limit(self.phase).is_none() && start.elapsed() >= LATE_APPEND;
            let has_log = self.services.log.is_reachable() && !self.dating.is_in_doubt();
            let has_lapsed = self.dating.has_lapsed();
            if has_log && !is_late && !has_lapsed && ending.is_none() {
                self.link.heartbeat()
            } else {
                self.link.heartbeat_without_log()
            }
            if let Some((why, _)) = ending.filter(|(_, due)| Instant::now() >= *due) {
                return Err(why);
            }
            // After the heartbeat, so that the borrower goes on only with the latest word on the log.
            if wishes_to_stay {
                if !self.services.room.lock().keep_seat(self.admitted.booking.slot) {
                    return Err(Abort::Evicted);
                }
                stays_until = Instant::now() + STAY;
                self.link.grant_stay();
            }
            let mut give_notice = |why| _ = ending.get_or_insert((why, Instant::now() + HEARTBEAT + NOTICE));
            let mut traffic = self.link.traffic();
            let is_paused = self.services.room.lock().is_paused(self.admitted.booking.slot);
            throttle(&self.link, is_paused);
            traffic.waiting &= !(self.stopwatch.is_queued() || is_paused && traffic.queued > 0);
            let behind = pace.is_behind(HEARTBEAT, traffic);
            nudge(&self.link);
            match self.phase {
                Phase::Setup | Phase::Handshake => self.report_progress(true),
                // It may be completing its set-up, or only waiting.
                Phase::Prepared => self.report_progress(
                    !behind && (traffic.queued > 0 || progress(traffic, true).is_backed_up()),
                ),
                _ => {}
            }
            match self.phase {
                // The log's client keeps this deadline, and says why it was missed.
                Phase::Commit | Phase::Attest => {}
                phase @ Phase::Prepared if Instant::now() >= self.deadline => {
                    give_notice(Abort::Deadline(phase))
                }
                phase if Instant::now() >= self.deadline => return Err(Abort::Deadline(phase)),
                // It can get no receipt, and would hold room, or a drain, for as long as its borrower or its server takes.
                phase @ (Phase::Setup | Phase::Handshake | Phase::Response) if self.dating.is_doomed() => {
                    return Err(Abort::LogUnavailable(phase));
                }
                phase @ (Phase::Setup | Phase::Handshake) if behind => return Err(Abort::TooSlow(phase)),
                phase @ Phase::Response if pace.is_gone() => return Err(Abort::TooSlow(phase)),
                // A phone suspends its app while the borrower looks up a code, so a login may be silent.
                phase @ Phase::Prepared if pace.is_gone() && !self.rests.load(Ordering::Relaxed) => {
                    return Err(Abort::TooSlow(phase));
                }
                Phase::Prepared if behind && self.services.draining.is_cancelled() => {
                    give_notice(Abort::ShuttingDown)
                }
                phase @ Phase::Prepared if has_lapsed => give_notice(Abort::LogUnavailable(phase)),
                Phase::Prepared if Instant::now() < stays_until => {}
                Phase::Prepared => {
                    waited &= !behind;
                    let mut room = self.services.room.lock();
                    if traffic.queued == 0 && self.rests.load(Ordering::Relaxed) {
                        room.rest(self.admitted.booking.slot);
                    }
                    room.set_idle(self.admitted.booking.slot, behind);
                }
                _ => {}
            }
        }
    }
}

fn progress(traffic: Traffic, transferring: bool) -> Progress {
    Progress { produced: traffic.sent + traffic.queued, delivered: traffic.delivered, transferring }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.services.metrics.ended(&self.stopwatch, self.link.traffic());
        self.usage.sent.inc_by(self.link.traffic().sent);
    }
}
