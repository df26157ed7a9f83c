//! What keeps an outside witness from following the log. Each test fails on its last line.

use blindnotary_trust::Origin;
use signed_note::{Note, StandardVerifier, VerifierList};
use tlog_tiles::Checkpoint;

use crate::harness::{Cluster, until};

/// The replica's checkpoint, once that has so many entries.
async fn checkpoint(cluster: &Cluster, seat: usize, size: u64) -> Note {
    until("it serves that checkpoint", async || {
        let note = Note::from_bytes(&cluster.get(seat, "/checkpoint").1).ok()?;
        (Checkpoint::from_bytes(note.text()).unwrap().size() == size).then_some(note)
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "it denies a tile of another's checkpoint")]
async fn known_issue_a_replicas_tiles_lag_anothers_checkpoint() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let [leader, _, late] = cluster.seats().await[..] else { unreachable!() };
    checkpoint(&cluster, late, 1).await;
    assert_eq!(cluster.get(late, "/tile/0/000.p/1").0, 200);
    cluster.isolate(late);
    notary.issue(1).await;
    checkpoint(&cluster, leader, 3).await;
    assert_eq!(cluster.get(leader, "/tile/0/000.p/3").0, 200);
    assert_ne!(cluster.get(late, "/tile/0/000.p/3").0, 404, "it denies a tile of another's checkpoint");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "any running replica's key verifies it")]
async fn known_issue_a_checkpoint_has_the_signatures_of_only_some_replicas() {
    let cluster = Cluster::start(3).await;
    cluster.notary().await;
    let note = checkpoint(&cluster, 0, 1).await;
    let signers = cluster.nodes.iter().filter(|node| {
        let key = node.credentials.certificate().note_verifier_key(Origin::Founded);
        note.verify(&VerifierList::new(vec![Box::new(StandardVerifier::new(&key).unwrap())])).is_ok()
    });
    let signers = signers.count();
    assert!(signers >= 2);
    assert_eq!(signers, 3, "any running replica's key verifies it");
}
