//! A borrower whose files list no revocation still tells a thief of a revoked key nothing.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use blindnotary_client::Client;
use blindnotary_log_client::{LogClient, LogError, Refusal};
use blindnotary_net::Credentials;
use blindnotary_trust::{Role, Standing};
use blindnotary_wire::{Message, Reason};
use tokio::time::Instant;

use crate::{
    cheater::Borrower,
    rig::{PATIENCE, Stage},
};

/// The kind of a borrower's error at a holder of the first notary's key who shows this `standing`, and whether that one
/// got the ticket.
async fn meet(stage: &Stage, standing: Option<Box<Standing>>) -> (String, bool) {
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
    let thief = stage.impostor_showing(blindnotary_session::VERSION, standing, |_| Vec::new(), serve).await;
    let mut config = stage.config.clone();
    config.notaries = vec![thief];
    let client =
        Client::on(stage.platform(), &config).unwrap().roots(stage.roots()).retry_for(Duration::ZERO);
    let error = client.prove(&stage.request(), &crate::rig::whole_body()).await.err().unwrap();
    (error.kind().to_string(), hellos.load(SeqCst) > 0)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_gets_no_ticket_without_a_recent_word_of_the_log_about_itself() {
    let stage = Stage::new(2, &[]);
    let mut redated = stage.standing("notary-0", -100);
    redated.session = stage.standing("notary-0", 0).session;
    for (standing, kind) in [
        (None, "log_unavailable"),
        (Some(stage.standing("notary-0", -32)), "clock"),
        (Some(stage.standing("notary-0", 32)), "clock"),
        (Some(stage.standing("notary-1", 0)), "untrusted_notary"),
        (Some(redated), "untrusted_notary"),
    ] {
        assert_eq!(meet(&stage, standing).await, (kind.to_owned(), false));
    }
    // A word that is due for renewal, at a borrower whose clock is a day ahead, and a new one at a clock a day behind.
    for hours in [-30, 24] {
        assert!(meet(&stage, Some(stage.standing("notary-0", hours))).await.1, "{hours}");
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
    assert!(meet(&stage, Some(ask(&stage, 0).await.unwrap())).await.1);
    assert!(matches!(ask(&stage, 48).await, Err(LogError::Refused(Refusal::OutsideWindow))));
    stage.run(&["revoke", "--dir", ".", "--name", "notary-0", "--compromised-since", "always"]).ok();
    assert!(ask(&stage, 0).await.is_err());
}
