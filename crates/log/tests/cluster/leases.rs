//! Notaries whose certificates come from a registrar.

use std::{sync::Arc, sync::atomic::Ordering::Relaxed, time::Duration};

use blindnotary_log_client::{ID_LIFETIME, Load, LogClient, LogError, Refusal, WallClock};
use blindnotary_net::Credentials;
use blindnotary_trust::{Certificate, Entry, Identity, PublicKey, Role, Scope, SecretKey, SigningKey};
use tokio::io::AsyncReadExt;

use crate::harness::{Cluster, Notary, a_while, deadline, until};

const MINUTE: u64 = 60_000;
const TERM: Duration = Duration::from_secs(3600);

struct Pool {
    registrar: Identity,
    workload: Identity,
}

impl Pool {
    fn new(cluster: &Cluster) -> Self {
        let registrar = cluster.root.enroll("east", Role::Registrar, None).unwrap();
        let workload = cluster.root.enroll_workload("pods", Role::Notary, registrar.certificate()).unwrap();
        Self { registrar, workload }
    }

    /// A lease that ends `left_ms` from now.
    fn lease(&self, key: PublicKey, left_ms: i64) -> Certificate {
        let given_ms = WallClock::default().now_ms().saturating_add_signed(left_ms) - TERM.as_millis() as u64;
        self.registrar.grant_lease(self.workload.certificate(), "pod", key, given_ms, TERM).unwrap()
    }

    fn credentials(&self, left_ms: i64) -> Credentials {
        let key = SecretKey::generate();
        let lease = self.lease(key.public(), left_ms);
        Identity::new(key, lease).unwrap().into()
    }

    async fn notary(&self, cluster: &Cluster, left_ms: i64) -> Notary {
        let credentials = self.credentials(left_ms);
        register(LogClient::connect(&cluster.addresses, &credentials), credentials).await.unwrap()
    }
}

async fn register(log: LogClient, credentials: Credentials) -> Result<Notary, LogError> {
    let key = Arc::new(SigningKey::generate_strict(&credentials.latest()));
    log.append(&Entry::KeyRegistered(Box::new(key.certificate().clone())), deadline()).await?;
    until("the notary knows log time", async || log.now_ms()).await;
    Ok(Notary { credentials, log, key })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_session_is_attested_only_if_it_began_under_the_lease() {
    let cluster = Cluster::start(3).await;
    let pool = Pool::new(&cluster);
    let notary = pool.notary(&cluster, -(MINUTE as i64)).await;
    let earlier = notary.session(-5 * MINUTE as i64);
    notary.log.commit(earlier, [1; 32], deadline()).await.unwrap();
    notary.log.append(&notary.key.attest(earlier, [1; 32]), deadline()).await.unwrap();
    assert_eq!(notary.try_issue(deadline()).await, Err(Refusal::BadSignature.into()));

    let Notary { credentials, log, .. } = notary;
    credentials.renew(pool.lease(credentials.certificate().key(), 60 * MINUTE as i64)).unwrap();
    let renewed = register(log, credentials).await.unwrap();
    cluster.verify(&renewed.issue(1).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_notary_retires_the_keys_of_each_of_its_leases_and_no_namesakes() {
    let cluster = Cluster::start(1).await;
    let pool = Pool::new(&cluster);
    let namesake = pool.notary(&cluster, 30 * MINUTE as i64).await;
    let Notary { credentials, log, key: first } = pool.notary(&cluster, 30 * MINUTE as i64).await;
    credentials.renew(pool.lease(credentials.certificate().key(), 60 * MINUTE as i64)).unwrap();
    let renewed = register(log, credentials).await.unwrap();
    for key in [&first, &renewed.key] {
        let entry = Entry::KeyRetired { key_id: key.id() };
        assert_eq!(namesake.log.append(&entry, deadline()).await, Err(Refusal::NotYours.into()));
        renewed.log.append(&entry, deadline()).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_hears_a_lapsed_node_again_only_once_it_has_renewed() {
    let cluster = Cluster::start(1).await;
    cluster.notary().await;
    let pool = Pool::new(&cluster);
    let credentials = pool.credentials(-(ID_LIFETIME.as_millis() as i64) + 2000);
    // A connection that was opened in time is closed too.
    let (mut stream, _) = credentials.connector(Role::Replica).connect(&cluster.addresses[0]).await.unwrap();
    tokio::time::timeout_at(deadline(), stream.read_to_end(&mut Vec::new())).await.unwrap().ok();

    let log = LogClient::connect(&cluster.addresses, &credentials);
    assert!(matches!(log.report(Load::default(), a_while()).await, Err(LogError::Unavailable(_))));
    credentials.renew(pool.lease(credentials.certificate().key(), 60 * MINUTE as i64)).unwrap();
    log.report(Load::default(), deadline()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_renewed_notary_loses_no_session_when_its_first_lease_ends_its_connections() {
    let cluster = Cluster::start(3).await;
    cluster.notary().await;
    let pool = Pool::new(&cluster);
    let credentials = pool.credentials(-(ID_LIFETIME.as_millis() as i64) + 2000);
    let end_ms = WallClock::default().now_ms() + 3000;
    let log = LogClient::connect(&cluster.addresses, &credentials);
    log.ready(a_while()).await.ok();
    credentials.renew(pool.lease(credentials.certificate().key(), 60 * MINUTE as i64)).unwrap();
    let notary = register(log, credentials).await.unwrap();
    let mut issued = notary.issue(1).await;
    while issued[issued.len() - 1].session.time_ms() < end_ms {
        issued.extend(notary.issue(1).await);
    }
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_replicas_wrong_clock_ends_no_lease() {
    let cluster = Cluster::start(3).await;
    cluster.notary().await;
    cluster.nodes[cluster.await_leader().await].skew.store(86_400_000, Relaxed);
    Pool::new(&cluster).notary(&cluster, 60 * MINUTE as i64).await.issue(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revoking_a_registrar_or_a_credential_shuts_its_notaries_out() {
    let cluster = Cluster::start(3).await;
    let pools = [(); 3].map(|()| Pool::new(&cluster));
    let spared = pools[2].notary(&cluster, 60 * MINUTE as i64).await;
    for (pool, member) in [(&pools[0], &pools[0].registrar), (&pools[1], &pools[1].workload)] {
        let notary = pool.notary(&cluster, 60 * MINUTE as i64).await;
        notary.issue(1).await;
        let revocation = cluster.root.revoke(member.certificate(), Scope::Retired);
        spared.log.append(&Entry::Revocation(Box::new(revocation)), deadline()).await.unwrap();
        let revoked = || LogError::from(Refusal::Revoked);
        assert_eq!(notary.try_issue(deadline()).await, Err(revoked()));
        assert_eq!(notary.log.report(Load::default(), deadline()).await, Err(revoked()));
        assert_eq!(spared.log.check_revoked(notary.credentials.certificate(), deadline()).await, Ok(true));
        let newcomer = pool.credentials(60 * MINUTE as i64);
        let joined = register(LogClient::connect(&cluster.addresses, &newcomer), newcomer).await;
        assert_eq!(joined.err(), Some(revoked()));
    }
    cluster.verify(&spared.issue(1).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leased_notaries_that_never_retire_their_keys_stay_on_no_list() {
    let cluster = Cluster::start(1).await;
    let pool = Pool::new(&cluster);
    for _ in 0..3 {
        pool.notary(&cluster, 60 * MINUTE as i64).await;
    }
    assert_eq!(cluster.notary().await.log.keyholders(deadline()).await.unwrap(), ["notary"]);
}
