//! Every request that can grow, at its largest, against a real replica.

use std::{sync::Arc, time::Duration};

use blindnotary_log_client::{
    Demand, Load, LogError, MAX_DETAIL_LEN, MAX_TENANTS, Pool, Signed,
    epochs::Known,
    protocol::{
        demand::TENANTS_PER_REQUEST,
        load::{MAX_ADDRESS_LEN, Sender},
        lost::LostRequest,
        message::Request,
    },
    rpc::{MAX_REQUEST, Remote},
};
use blindnotary_trust::{
    Checkpoint, Cosignatures, Entry, FolderNonce, GoneSeats, LostEntry, LostSignature, MAX_REPLICAS, Origin,
    PledgedEpoch, Restore, Role, Root, Roster, Scope, SecretKey, SessionId, SigningKey, StartNonce,
    canonical,
};

use crate::harness::{Cluster, deadline};

const PATIENCE: Duration = Duration::from_secs(60);

/// They are of a fleet with the most seats, and the longest names and numbers.
fn largest_requests() -> Vec<Request> {
    let name = "n".repeat(63);
    let root = Root::new(SecretKey::generate(), &name, MAX_REPLICAS).unwrap();
    let root = root.for_roster(Roster::draw(u32::MAX), MAX_REPLICAS).unwrap();
    let seats = || 0..MAX_REPLICAS;
    let replicas = Vec::from_iter(seats().map(|seat| root.enroll(&name, Role::Replica, Some(seat)).unwrap()));

    let checkpoint = Checkpoint { size: u64::MAX, root: [0; 32] };
    let restore = Restore { checkpoint, copy: u64::MAX, copy_ends_ms: u64::MAX, signed_ms: u64::MAX };
    let folders = seats().map(|seat| FolderNonce::from_bytes([seat; 16])).collect();
    let epoch = root.sign_restore(u32::MAX, restore, folders).unwrap();
    let origin = Origin::after_loss(Some(&epoch), [0; 32]);
    let pledged = PledgedEpoch::new(epoch.clone(), replicas.iter().map(|it| epoch.pledge(it)).collect());
    let signers = replicas.iter().map(|replica| checkpoint.sign(replica, origin)).collect();
    let signed = Signed { checkpoint, cosignatures: Cosignatures::new(origin, signers) };
    let nonces = seats().map(|seat| StartNonce::from_bytes([seat; 16])).collect();
    let gone = GoneSeats { epoch: u32::MAX, seats: seats().collect(), nonces, term: u64::MAX };

    let registrar = root.enroll(&name, Role::Registrar, None).unwrap();
    let workload = root.enroll_workload(&name, Role::Notary, registrar.certificate()).unwrap();
    let (secret, hour) = (SecretKey::generate(), Duration::from_secs(3600));
    let lease = registrar.grant_lease(workload.certificate(), &name, secret.public(), 1 << 60, hour).unwrap();
    let notary = blindnotary_trust::Identity::new(secret, lease).unwrap();
    let key = SigningKey::generate(&notary);
    let registered = Entry::KeyRegistered(key.certificate().clone().into());
    let request = Box::new(notary.sign_request_until(&registered, u64::MAX));
    let (session, digest) = (SessionId::mint(1 << 47, notary.certificate().node_id()), [0; 32]);
    let signature = key.sign(&session, &digest, Some(digest));
    let lost = LostSignature { key: key.certificate().clone(), signature, former_index: Some(u64::MAX) };
    let revocation = root.revoke(notary.certificate(), Scope::Retired);

    let (address, detail) = ("a".repeat(MAX_ADDRESS_LEN), vec![0; MAX_DETAIL_LEN]);
    let load = Load { address, sessions: u32::MAX, capacity: u32::MAX, accepting: true, detail };
    let sender = Sender { process: u64::MAX, round_trips_ms: seats().map(|seat| (seat, u32::MAX)).collect() };
    let long_name = notary.certificate().name();
    vec![
        Request::Epochs(Known { latest: Some(pledged), rival: Some(epoch.clone()) }.into()),
        Request::Roster(Arc::new(signed.clone())),
        Request::ConfirmedAgo(signed.into(), u64::MAX),
        Request::Gone(root.declare_gone(gone).into()),
        Request::Reseat(root.sign_reseat(Some(epoch.id())).unwrap().into()),
        Request::RegisterAfter(u64::MAX, key.certificate().clone().into(), request.clone()),
        Request::AppendSigned(registered, request),
        Request::Lost(LostRequest::Recover(
            root.recover(LostEntry { session, digest, signed: Some(lost) }).into(),
        )),
        Request::Shun(revocation.into()),
        Request::Attested { notary: long_name.into(), first: session, end_ms: u64::MAX },
        Request::Namesakes(long_name.into()),
        Request::ReportInPool(load, sender, Pool { protocol: u8::MAX, region: Some("r".repeat(32)) }),
        Request::Demand(demand(TENANTS_PER_REQUEST)),
    ]
}

fn demand(tenants: usize) -> Vec<(u64, Demand)> {
    (0..tenants as u64).map(|n| (u64::MAX - n, Demand { came: u16::MAX, served: u16::MAX })).collect()
}

fn remote(cluster: &Cluster) -> Remote {
    let (credentials, _) = cluster.node("caller", Role::Notary);
    Remote::new(credentials.connector(Role::Replica), cluster.addresses.clone())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_answers_the_largest_request_of_each_kind_also_by_a_detour() {
    let cluster = Cluster::start(1).await;
    let remote = remote(&cluster);
    for request in largest_requests() {
        for request in [Request::Forward(canonical::encode(&request)), request] {
            // A connection that has lasted has the longest call numbers.
            assert!(
                blindnotary_log_client::rpc::encode(u64::MAX, &request).len() <= MAX_REQUEST,
                "{request:?}"
            );
            remote.call(&request, PATIENCE).await.unwrap();
        }
    }
    assert_eq!(remote.connection_number().await.unwrap(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_that_is_too_large_costs_only_its_own_call() {
    let cluster = Cluster::start(1).await;
    let (remote, name) = (remote(&cluster), "n".repeat(MAX_REQUEST));
    assert!(remote.call(&Request::Namesakes(name.clone()), PATIENCE).await.is_err());
    assert!(remote.send(&Request::Namesakes(name.clone())).await.is_err());
    remote.call(&Request::Status, PATIENCE).await.unwrap();
    assert_eq!(remote.connection_number().await.unwrap(), 1);

    let (_, log) = cluster.node("operator", Role::Operator);
    let error = log.namesakes(&name, deadline()).await.unwrap_err();
    assert!(matches!(&error, LogError::Unavailable(why) if why.contains("reads at most 4096")), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_leader_counts_every_tenant_of_the_longest_report() {
    let cluster = Cluster::start(1).await;
    let (_, log) = cluster.node("flooded", Role::Notary);
    log.ready(deadline()).await.unwrap();
    let mut report = demand(MAX_TENANTS);
    report.iter_mut().for_each(|(_, demand)| demand.served = 1);
    crate::harness::until("all of them are heavy", async || {
        (log.report_demand(report.clone(), deadline()).await.unwrap().len() == MAX_TENANTS).then_some(())
    })
    .await;
}
