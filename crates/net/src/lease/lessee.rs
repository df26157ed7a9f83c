//! The node's end: the first lease, and its renewals.

use std::io;
use std::time::Duration;

use blindnotary_trust::{Certificate, Identity, LEASE_BACKDATING, Lease, Role, SecretKey};
use tokio::time::{sleep, timeout};

use super::{Answer, Application, EXCHANGE_TIME, own_clock_ms};
use crate::frame::{read_json, write_json};
use crate::{Connector, Credentials};

/// The first pause between tries, and between looks at the lease.
const TICK: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);

/// Why a node has no new lease.
#[derive(Debug, thiserror::Error)]
pub enum LeaseError {
    /// No registrar of this fleet answered.
    #[error("can't reach the registrar: {0}")]
    Unreachable(#[from] io::Error),
    /// The registrar answered, and says this.
    #[error("the registrar gives no lease: {0}")]
    Refused(String),
    /// The registrar's answer is no lease that this node can use.
    #[error("the registrar's lease can't be used: {0}")]
    Unusable(#[from] blindnotary_trust::Error),
}

/// A node whose identity exists only in memory, under a registrar's lease.
pub struct Lessee {
    line: Line,
    credentials: Credentials,
}

struct Line {
    connector: Connector,
    registrar: String,
    application: Application,
}

impl Lessee {
    /// Draws a key, and has the registrar at `HOST:PORT` certify it under `name`. It waits for as long as that can't be
    /// reached, and fails if it refuses.
    pub async fn join(workload: &Credentials, registrar: &str, name: &str) -> Result<Self, LeaseError> {
        let key = SecretKey::generate();
        let line = Line {
            connector: workload.connector(Role::Registrar),
            registrar: registrar.to_owned(),
            application: Application::LeaseV1 { name: name.to_owned(), key: key.public() },
        };
        let mut pause = TICK;
        loop {
            match line.apply().await {
                Err(error @ LeaseError::Unreachable(_)) => tracing::warn!(%error, registrar, "no lease yet"),
                answer => return Ok(Self { credentials: Identity::new(key, answer?)?.into(), line }),
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// The node's identity, which follows each renewal.
    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// Renews the lease for ever. Sessions are dated by `log_time`, so this machine's clock counts only while the log isn't
    /// `reachable`. Log time may have been reset meanwhile, and the log tells nothing to a node whose lease has run out.
    pub async fn keep(self, log_time: impl Fn() -> Option<u64>, reachable: impl Fn() -> bool) {
        let now_ms = || log_time().unwrap_or_else(own_clock_ms);
        let times_ms = || [now_ms()].into_iter().chain((!reachable()).then(own_clock_ms));
        let mut pause = TICK;
        loop {
            sleep(pause).await;
            let identity = self.credentials.latest();
            let Some(held) =
                identity.certificate().lease().filter(|held| times_ms().any(|now_ms| is_due(held, now_ms)))
            else {
                pause = TICK;
                continue;
            };
            let renewed = self.line.apply().await.and_then(|offered| {
                if !offered
                    .lease()
                    .is_some_and(|offered| times_ms().any(|now_ms| is_better(offered, held, now_ms)))
                {
                    let why = "its dates are off, so check the registrar's clock";
                    return Err(blindnotary_trust::Error::Invalid(why).into());
                }
                Ok(self.credentials.renew(offered)?)
            });
            pause = match renewed {
                Ok(()) => {
                    tracing::info!("renewed the lease");
                    TICK
                }
                Err(error) => {
                    tracing::warn!(%error, left_s = held.left(now_ms()).as_secs(), "can't renew the lease yet");
                    LONGEST_PAUSE.min(2 * pause)
                }
            };
        }
    }
}

impl Line {
    async fn apply(&self) -> Result<Certificate, LeaseError> {
        let exchange = async {
            let (mut stream, _) = self.connector.connect(&self.registrar).await?;
            write_json(&mut stream, &self.application).await?;
            read_json(&mut stream).await
        };
        match timeout(EXCHANGE_TIME, exchange).await.map_err(io::Error::from)?? {
            Answer::Granted(certificate) => Ok(certificate.parse()?),
            Answer::Refused(why) => Err(LeaseError::Refused(why)),
        }
    }
}

/// A lease is renewed after a quarter of its term, which leaves the rest for an outage of the registrar.
fn is_due(held: &Lease, now_ms: u64) -> bool {
    !serves(held, now_ms) || held.left(now_ms) < held.term() * 3 / 4
}

/// Whether it covers a new session, and any that is still under way.
fn serves(lease: &Lease, now_ms: u64) -> bool {
    lease.covers(now_ms) && lease.covers(now_ms.saturating_sub(LEASE_BACKDATING.as_millis() as u64 / 2))
}

/// A registrar with a wrong clock mustn't cost a node a lease that works. A lease that is due as it arrives must last a third
/// longer than the one held, since each renewal puts a new key into the log for good.
fn is_better(offered: &Lease, held: &Lease, now_ms: u64) -> bool {
    let outlasts = !serves(held, now_ms) || held.left(now_ms) < offered.left(now_ms) * 3 / 4;
    serves(offered, now_ms) && (outlasts || !is_due(offered, now_ms))
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::testing::Fleet;

    use super::*;

    const NOW: u64 = 1_800_000_000_000;
    const HOUR: u64 = 3_600_000;

    fn lease(given_ms: u64, hours: u64) -> Lease {
        let root = Fleet::new().root;
        let registrar = root.enroll("east", Role::Registrar, None).unwrap();
        let workload = root.enroll_workload("pods", Role::Notary, registrar.certificate()).unwrap();
        let term = Duration::from_millis(hours * HOUR);
        let leased = registrar.grant_lease(workload.certificate(), "pod", root.key(), given_ms, term);
        leased.unwrap().lease().unwrap().clone()
    }

    #[test]
    fn a_lease_is_renewed_after_a_quarter_of_its_term_or_if_it_is_dated_ahead() {
        let held = lease(NOW, 24);
        let times = [NOW - HOUR, NOW, NOW + 6 * HOUR, NOW + 6 * HOUR + 1, NOW + 25 * HOUR];
        assert_eq!(times.map(|now_ms| is_due(&held, now_ms)), [true, false, false, true, true]);
    }

    struct NoRevocations;

    impl super::super::Revocations for NoRevocations {
        async fn bar(&self, _: &Certificate) -> std::io::Result<bool> {
            Ok(false)
        }
    }

    #[tokio::test]
    async fn a_node_that_last_heard_a_wrong_log_time_renews_its_lease() {
        let root = Fleet::new().root;
        let registrar = root.enroll("east", Role::Registrar, None).unwrap();
        let workload = root.enroll_workload("pods", Role::Notary, registrar.certificate()).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(
            super::super::Registrar::new(registrar.into(), Duration::from_millis(HOUR), NoRevocations)
                .serve(listener),
        );
        let lessee = Lessee::join(&workload.into(), &address, "pod").await.unwrap();
        let credentials = lessee.credentials().clone();
        let first = credentials.latest().certificate().clone();
        tokio::spawn(lessee.keep(|| Some(own_clock_ms() + 48 * HOUR), || false));
        let renewed = async {
            while *credentials.latest().certificate() == first {
                sleep(TICK / 20).await;
            }
        };
        timeout(Duration::from_secs(120), renewed).await.expect("it takes no lease");
    }

    #[test]
    fn a_slow_registrar_keeps_its_nodes_leased_with_a_few_renewals_a_day() {
        let (mut held, mut renewals) = (lease(NOW - 8 * HOUR, 24), 0);
        for now_ms in (NOW..NOW + 24 * HOUR).step_by(HOUR as usize / 6) {
            let offered = lease(now_ms - 8 * HOUR, 24);
            if is_due(&held, now_ms) && is_better(&offered, &held, now_ms) {
                (held, renewals) = (offered, renewals + 1);
            }
            assert!(serves(&held, now_ms));
        }
        assert!(renewals <= 6, "{renewals}");
    }

    #[test]
    fn a_registrars_wrong_clock_replaces_no_lease_that_works() {
        let held = lease(NOW - 7 * HOUR, 24);
        let takes = |given_ms, hours| is_better(&lease(given_ms, hours), &held, NOW);
        assert!(takes(NOW, 24) && takes(NOW + HOUR / 2, 24) && takes(NOW - HOUR, 24));
        assert!(takes(NOW, 1), "the operator has shortened the term");
        assert!(!takes(NOW + HOUR, 24) && !takes(NOW - 23 * HOUR, 24) && !takes(NOW - 25 * HOUR, 24));
        assert!(is_better(&lease(NOW - 23 * HOUR, 24), &lease(NOW + 9 * HOUR, 24), NOW));
    }
}
