//! A borrower whose files list no revocation still tells a thief of a revoked key nothing.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use blindnotary_log_client::{LogClient, LogError, Refusal};
use blindnotary_net::Credentials;
use blindnotary_trust::{Role, Standing};
use blindnotary_wire::{Load, Message, Peer, Reason};
use tokio::{sync::watch, time::Instant};

use crate::{
    cheater::Borrower,
    rig::{PATIENCE, Stage, until, whole_body},
};

/// Lists only a holder of the first notary's key, who shows this load and word. Gives the count of the messages that it gets.
async fn list_a_thief(
    stage: &mut Stage,
    shown: (Load, Option<Box<Standing>>),
    others: Vec<Peer>,
) -> Arc<AtomicUsize> {
    let hellos = Arc::new(AtomicUsize::new(0));
    let counted = hellos.clone();
    let serve = move |link: Borrower, _| {
        counted.fetch_add(1, SeqCst);
        let refusal = blindnotary_wire::Refusal {
            reason: Reason::TicketExpired,
            retry_after_ms: None,
            others: Vec::new(),
            place: None,
        };
        link.send_message(Message::Refused(refusal));
        async move { link.watch().await }
    };
    let thief = stage.impostor_showing(blindnotary_session::VERSION, shown, |_| others, serve).await;
    stage.config.notaries = vec![thief];
    hellos
}

/// The kind of a borrower's error at such a thief, and whether that one got the ticket.
async fn meet(stage: &mut Stage, load: Load, standing: Option<Box<Standing>>) -> (String, bool) {
    let hellos = list_a_thief(stage, (load, standing), Vec::new()).await;
    let client = stage.client_on(stage.platform()).retry_for(Duration::ZERO);
    let error = client.prove(&stage.request(), &whole_body()).await.err().unwrap();
    (error.kind().to_string(), hellos.load(SeqCst) > 0)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_gets_no_ticket_without_a_recent_word_of_the_log_about_itself() {
    let mut stage = Stage::new(2, &[]);
    let mut redated = stage.standing("notary-0", -100);
    redated.session = stage.standing("notary-0", 0).session;
    for (standing, kind) in [
        (None, "log_unavailable"),
        (Some(stage.standing("notary-0", -32)), "clock"),
        (Some(stage.standing("notary-0", 32)), "clock"),
        (Some(stage.standing("notary-1", 0)), "untrusted_notary"),
        (Some(redated), "untrusted_notary"),
    ] {
        assert_eq!(meet(&mut stage, Load(0), standing).await, (kind.to_owned(), false));
    }
    // So an honest notary looks after a long outage of the log.
    let old = stage.standing("notary-0", -32);
    assert_eq!(meet(&mut stage, Load::CLOSED, Some(old)).await, ("log_unavailable".to_owned(), false));
    // A word that is due for renewal, at a borrower whose clock is a day ahead, and a new one at a clock a day behind.
    for hours in [-30, 24] {
        let word = stage.standing("notary-0", hours);
        assert!(meet(&mut stage, Load(0), Some(word)).await.1, "{hours}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_gives_a_revoked_key_no_new_word() {
    let mut stage = Stage::new(1, &[]);
    stage.cluster.kill("notary-0").unwrap();
    let stolen = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    let log = LogClient::connect(&stage.config.replicas, &stolen);
    let ask = async |stage: &Stage, hours| {
        let session = stage.standing("notary-0", hours).session;
        let receipt = log.append(&Standing::entry(session), Instant::now() + PATIENCE).await?;
        Ok::<_, LogError>(Box::new(Standing { session, receipt }))
    };
    let word = ask(&stage, 0).await.unwrap();
    assert!(meet(&mut stage, Load(0), Some(word)).await.1);
    assert!(matches!(ask(&stage, 48).await, Err(LogError::Refused(Refusal::OutsideWindow))));
    stage.run(&["revoke", "--dir", ".", "--name", "notary-0", "--compromised-since", "always"]).ok();
    assert!(ask(&stage, 0).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_without_a_word_names_its_peers_and_is_told_nothing() {
    let mut stage = Stage::new(2, &[]);
    let peer =
        Peer { name: "notary-1".into(), addr: stage.notary(1).to_string(), region: None, load: Load(0) };
    let hellos = list_a_thief(&mut stage, (Load(0), None), vec![peer]).await;
    stage.proved().await;
    assert_eq!(hellos.load(SeqCst), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_borrower_waits_for_the_log_at_a_notary_that_started_without_it() {
    let mut stage = Stage::new(1, &[]);
    let replicas = ["replica-0", "replica-1", "replica-2"];
    // A founder that is killed before it has joined would leave the log waiting for its seat.
    for name in replicas {
        stage.until_ready(name).await;
    }
    replicas.iter().for_each(|name| stage.cluster.kill(name).unwrap());
    stage.cluster.restart("notary-0").unwrap();
    until("it listens", async || !stage.get("notary-0", "/readyz").is_empty()).await;

    let (tries, mut counted) = watch::channel(0);
    let client = stage
        .client()
        .on_progress(move |it| tries.send_modify(|tries| *tries += u32::from(it.step() == "retrying")));
    let (request, shown) = (stage.request(), whole_body());
    let comeback = async {
        // An address whose dials fail gets fewer tries.
        counted.wait_for(|&tries| tries > 4).await.unwrap();
        replicas.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    };
    tokio::join!(async { client.prove(&request, &shown).await.unwrap() }, comeback);
}
