//! Signing keys whose fate in the log the notary didn't choose, or didn't hear of.

use blindnotary_log_client::LogClient;
use blindnotary_net::Credentials;
use blindnotary_net::control::Operator;
use blindnotary_trust::{Entry, KeyId, Role, SigningKey};
use tokio::time::Instant;

use crate::borrower::Borrower;
use crate::rig::{NOTARY, PATIENCE, Stage, until};

fn as_notary(stage: &Stage) -> LogClient {
    let credentials = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    LogClient::connect(&stage.config.replicas, &credentials)
}

async fn active_keys(log: &LogClient) -> Vec<KeyId> {
    log.active_keys(Instant::now() + PATIENCE).await.unwrap()
}

/// Does what a second process with the notary's folder does at its start.
async fn retire_its_key(log: &LogClient) -> KeyId {
    let key_id = active_keys(log).await[0];
    log.append(&Entry::KeyRetired { key_id }, Instant::now() + PATIENCE).await.unwrap();
    key_id
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_another_process_retired_is_replaced_before_any_borrower_meets_it() {
    let stage = Stage::new(1, &[]);
    let log = as_notary(&stage);
    retire_its_key(&log).await;
    until("a new key", async || active_keys(&log).await.len() == 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_session_whose_key_was_just_retired_is_attested_with_the_next() {
    let stage = Stage::new(1, &[]);
    let mut borrower = Borrower::admit(&stage).await;
    let fetched = borrower.fetch(&stage).await;
    let retired = retire_its_key(&as_notary(&stage)).await;
    assert_ne!(borrower.finish(fetched).await.verify(&stage.trust).unwrap().key_id, retired);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_registration_without_an_answer_is_sent_again_and_never_taken_for_a_thiefs() {
    let mut stage = Stage::new(1, &[]);
    let registered = || stage.entries().iter().filter(|entry| entry["kind"] == "key_registered").count();
    let before = registered();

    let operator =
        Operator::new(&blindnotary_net::FleetDir::load(stage.cluster.dir()).unwrap().operator().unwrap());
    let log = as_notary(&stage);
    until("a registration that times out", async || {
        stage.until_ready(NOTARY).await;
        // The leader vouches for the operator a moment longer, and commits nothing.
        let leader = log.status(tokio::time::Instant::now() + crate::rig::PATIENCE).await.unwrap().name;
        let mut replicas = vec!["replica-0", "replica-1", "replica-2"];
        replicas.retain(|replica| *replica != leader);
        let call = operator.dial(&stage.notary(0).to_string(), Role::Notary).await.unwrap();
        stage.cluster.pause_together(&replicas).unwrap();
        let began = Instant::now();
        assert!(call.rotate().await.is_err());
        replicas.iter().for_each(|replica| stage.cluster.resume(replica).unwrap());
        // A notary that already misses the log refuses the command sooner.
        began.elapsed().as_secs() >= 10
    })
    .await;

    // The key that got no receipt is the one that now signs, with no further command.
    until("the rotation", async || stage.metric("key_rotations_total") == 2.0).await;
    until("the retirement", async || active_keys(&log).await.len() == 1).await;
    assert_eq!((registered(), stage.metric("foreign_keys_total")), (before + 1, 0.0));
    stage.cluster.terminate(NOTARY).unwrap();
    stage.cluster.wait_for_exit(NOTARY).unwrap();
    assert_eq!(active_keys(&log).await, []);
}

/// The test sends the first process's last registration as a proxy would that had held it up.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_registration_that_a_proxy_delivers_after_a_restart_is_refused() {
    let mut stage = Stage::new(1, &[]);
    let own = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    let held = SigningKey::generate_strict(own.identity());
    stage.until_ready(NOTARY).await;
    let log = as_notary(&stage);
    let earlier = log.keys_registered(Instant::now() + PATIENCE).await.unwrap();
    stage.cluster.kill(NOTARY).unwrap();
    stage.cluster.restart(NOTARY).unwrap();
    // It counts its identity's keys before it replaces one that is lost.
    stage.until_ready(NOTARY).await;
    until("one key", async || active_keys(&log).await.len() == 1).await;
    retire_its_key(&log).await;
    until("a new key", async || active_keys(&log).await.len() == 1).await;
    let late = log.register(held.certificate(), earlier, Instant::now() + PATIENCE).await;
    assert_eq!(late, Err(blindnotary_log_client::Refusal::Conflict.into()));
    assert_eq!(stage.metric("foreign_keys_total"), 0.0, "a notary's own key isn't called stolen");

    // A thief names the present count. That raises the alarm, and doesn't keep the notary from its next key.
    log.register(held.certificate(), u64::MAX, Instant::now() + PATIENCE).await.unwrap();
    until("the alarm", async || stage.metric("foreign_keys_total") > 0.0).await;
    until("a rotation", async || stage.run(&["keys", "rotate", "--dir", "."]).code == 0).await;
}
