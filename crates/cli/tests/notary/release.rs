//! No receipt, no share; no passed check, no signature.

use std::pin::pin;
use std::time::Duration;

use blindnotary_log_client::ID_LIFETIME;
use blindnotary_net::FleetDir;
use blindnotary_trust::{SessionId, Ticket};
use blindnotary_wire::{Abort, Fault, HEADER_LEN, Link, Lookup, Message, Phase, Reason};
use futures::{StreamExt, stream::FuturesUnordered};
use testbed::clock;

use crate::borrower::{self, Borrower, dial};
use crate::rig::{NOTARY, Stage, until};

async fn look_up(stage: &Stage, session: SessionId) -> Message {
    let link = dial(stage).await;
    link.send_message(Message::Lookup(Lookup { ticket: stage.config.ticket.clone(), session }));
    link.recv_message().await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lookup_takes_a_ticket_that_was_good_when_its_session_began() {
    let stage = Stage::new(1, &[]);
    let session = stage.proved().await.capture.attestation.verify(&stage.trust).unwrap().session;
    let issuer = FleetDir::load(stage.cluster.dir()).unwrap().issuer().unwrap();
    let ticket = |expires_s| Ticket::mint(issuer.identity(), "a", expires_s).unwrap();
    let began_s = session.time_ms() / 1000;
    until("the ticket's end", async || {
        let answer = Borrower::ask(dial(&stage).await, &ticket(began_s + 1)).await;
        answer.is_err_and(|refusal| refusal.reason == Reason::TicketExpired)
    })
    .await;
    let ask = async |expires_s| {
        let link = dial(&stage).await;
        link.send_message(Message::Lookup(Lookup { ticket: ticket(expires_s), session }));
        link.recv_message().await.unwrap()
    };
    assert!(matches!(ask(began_s + 1).await, Message::Attestation(_)));
    assert!(
        matches!(ask(began_s).await, Message::Refused(refusal) if refusal.reason == Reason::TicketExpired)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_tenants_lookups_leave_room_for_anothers() {
    let stage = Stage::new(1, &[]);
    let session = Borrower::admit(&stage).await.id;
    let issuer = FleetDir::load(stage.cluster.dir()).unwrap().issuer().unwrap();
    let ticket = |tenant| Ticket::mint(issuer.identity(), tenant, session.time_ms() / 1000 + 600).unwrap();
    let is_busy = async |link: borrower::Link, tenant| {
        link.send_message(Message::Lookup(Lookup { ticket: ticket(tenant), session }));
        matches!(link.recv_message().await, Ok(Message::Refused(refusal)) if refusal.reason == Reason::Busy)
    };
    let mut links = futures::future::join_all((0..81).map(|_| dial(&stage))).await;
    let other = links.pop().unwrap();
    // Each lookup now keeps its place for 4 s.
    ["replica-0", "replica-1", "replica-2"].iter().for_each(|replica| stage.cluster.pause(replica).unwrap());
    let mut flood: FuturesUnordered<_> = links.into_iter().map(|link| is_busy(link, "a")).collect();
    while flood.next().await == Some(false) {}
    assert!(!is_busy(other, "b").await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_share_is_not_sent_while_the_log_is_unreachable() {
    let stage = Stage::new(1, &[]);
    let mut borrower = Borrower::admit(&stage).await;
    let mut fetched = borrower.fetch(&stage).await;
    let majority = ["replica-0", "replica-1"];
    majority.iter().for_each(|replica| stage.cluster.pause(replica).unwrap());

    let before = borrower.link.traffic();
    let release = tokio::time::timeout(Duration::from_secs(15), borrower.commit_honestly(&mut fetched));
    assert!(release.await.is_err());
    let after = borrower.link.traffic();
    assert_eq!((borrower.link.fault(), after.lacks_log), (None, true));
    // No frame reached the session, and the bytes were heartbeats.
    assert_eq!(after.round_trips, before.round_trips);
    assert!((3 * HEADER_LEN as u64..512).contains(&(after.received - before.received)));

    let refusal = Borrower::ask(dial(&stage).await, &stage.config.ticket).await.err().unwrap();
    assert_eq!((refusal.reason, refusal.retry_after_ms.is_some()), (Reason::LogUnavailable, true));
    assert!(stage.get(NOTARY, "/readyz").contains(" 503 "));

    // The commitment may land late, but the session is over once its borrower has left.
    borrower.link.abort(Abort::Cancelled);
    until("the session's end", async || stage.log_of(NOTARY).contains("the borrower left")).await;
    majority.iter().for_each(|replica| stage.cluster.resume(replica).unwrap());
    stage.proved().await;
    assert!(!stage.kinds(borrower.id).contains(&"attestation".to_owned()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_notary_keeps_its_share_and_gives_up_if_the_log_stays_away_until_the_id_expires() {
    if !clock::simulate() {
        return eprintln!("skipped: this needs the simulated clock");
    }
    let stage = Stage::new(1, &[]);
    let mut borrower = Borrower::admit(&stage).await;
    let mut fetched = borrower.fetch(&stage).await;
    let majority = ["replica-0", "replica-1"];
    stage.cluster.pause_together(&majority).unwrap();

    let (id, link, before) = (borrower.id, borrower.link.clone(), borrower.link.traffic());
    let mut release = pin!(borrower.commit_honestly(&mut fetched));
    let expiry = Duration::from_millis(id.time_ms()) + ID_LIFETIME;
    let margin = Duration::from_secs(4);
    let nearly = async {
        clock::sleep(margin).await;
        clock::leap(expiry - margin - clock::now());
        clock::sleep(margin / 2).await;
    };
    tokio::select! {
        _ = &mut release => panic!("it ended early: {:?}", link.fault()),
        () = nearly => {}
    }
    tokio::select! {
        released = release => assert!(released.is_none()),
        () = clock::sleep(margin) => panic!("it is held after its id has expired"),
    }
    let after = link.traffic();
    assert_eq!(link.fault(), Some(Fault::Aborted(Abort::LogUnavailable(Phase::Commit))));
    // No frame reached the session, and the bytes were heartbeats and the abort.
    assert_eq!(after.round_trips, before.round_trips);
    assert!((3 * HEADER_LEN as u64..512).contains(&(after.received - before.received)));

    majority.iter().for_each(|replica| stage.cluster.resume(replica).unwrap());
    stage.until_ready(NOTARY).await;
    stage.proved().await;
    assert!(!stage.kinds(id).contains(&"attestation".to_owned()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_session_that_waits_for_the_log_keeps_its_room_when_the_log_and_newcomers_return() {
    let mut stage = Stage::new(1, &["max_sessions = 1"]);
    let network = stage.insert_network();
    // So an append takes longer than the news that the log is back.
    let replicas = ["replica-0", "replica-1", "replica-2"];
    replicas.iter().for_each(|replica| network.move_away(replica, Duration::from_millis(150)).unwrap());
    let mut borrower = Borrower::admit(&stage).await;
    let fetched = borrower.fetch(&stage).await;
    stage.cluster.pause_together(&replicas).unwrap();
    let mut asked = 0;
    let newcomers = async {
        clock::sleep(Duration::from_secs(12)).await;
        replicas.iter().for_each(|replica| stage.cluster.resume(replica).unwrap());
        loop {
            _ = Borrower::ask(dial(&stage).await, &stage.config.ticket).await;
            asked += 1;
        }
    };
    let attestation = tokio::select! {
        attestation = borrower.finish(fetched) => attestation,
        never = newcomers => never,
    };
    assert_eq!((attestation.verify(&stage.trust).unwrap().session, asked > 0), (borrower.id, true));
    tokio::task::block_in_place(|| drop(network));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_withheld_commitment_gets_no_share_and_leaves_nothing_in_the_log() {
    let stage = Stage::new(1, &[]);
    let mut borrower = Borrower::admit(&stage).await;
    borrower.fetch(&stage).await;
    // A whole other session passes, and nothing comes.
    tokio::select! {
        frame = borrower.link.recv() => panic!("the notary went on: {:?}", frame.map(|frame| frame.len())),
        _ = stage.proved() => {}
    }
    borrower.link.close().await;
    assert!(borrower.link.recv().await.is_err());
    assert!(stage.kinds(borrower.id).is_empty());
    assert!(matches!(look_up(&stage, borrower.id).await, Message::NotLogged));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wrong_commitment_gives_no_proof() {
    let stage = Stage::new(1, &[]);
    for flip in [0, 1] {
        let mut borrower = Borrower::admit(&stage).await;
        let mut fetched = borrower.fetch(&stage).await;
        let real = fetched.collector.records().to_vec();
        let mut committed = real.clone();
        committed[real.len() - 100] ^= flip;
        let mut released = borrower.commit(&mut fetched, &committed).await.unwrap();
        // The notary is blind, so it attests either. Only the true records can be shown.
        let attestation = borrower.attestation(&mut released).await;
        assert_eq!(fetched.proves(&stage, &released, &real, &attestation), flip == 0);
        assert_eq!(fetched.proves(&stage, &released, &committed, &attestation), flip == 0);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_borrower_that_takes_the_share_and_skips_the_check_gets_no_attestation() {
    let stage = Stage::new(1, &[]);
    let mut borrower = Borrower::admit(&stage).await;
    let mut fetched = borrower.fetch(&stage).await;
    borrower.commit_honestly(&mut fetched).await.unwrap();
    assert_eq!(borrower.link.watch().await, Fault::Aborted(Abort::Deadline(Phase::Check)));
    assert_eq!(stage.kinds(borrower.id), ["commitment"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_attestation_is_found_even_after_its_notary_crashed() {
    let mut stage = Stage::new(1, &[]);
    let mut borrower = Borrower::admit(&stage).await;
    let mut fetched = borrower.fetch(&stage).await;
    let mut released = borrower.commit_honestly(&mut fetched).await.unwrap();
    released.prove(&mut borrower.link).await.unwrap();
    until("the attestation", async || stage.kinds(borrower.id).len() == 2).await;

    stage.cluster.restart(NOTARY).unwrap();
    stage.until_ready(NOTARY).await;
    let Message::Attestation(found) = look_up(&stage, borrower.id).await else { panic!("not found") };
    assert!(fetched.proves(&stage, &released, fetched.collector.records(), &found));

    // The key died with the process, and its successor retires it.
    let retired = |entry: &serde_json::Value| {
        entry["kind"] == "key_retired" && entry["key_id"] == found.key.id().to_string()
    };
    until("the old key's retirement", async || stage.entries().iter().any(retired)).await;
}
