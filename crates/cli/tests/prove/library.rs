//! The borrower's library: preparing ahead, refusals and cancellation.

use std::sync::{
    Arc, Mutex,
    atomic::{AtomicUsize, Ordering},
};

use blindnotary_client::{Client, Error, Options, Platform, Proved, Request};

use crate::{
    puppet::Puppet,
    rig::{BALANCE, PATIENCE, Stage, until},
    tap::{Fate, tap},
};

pub type Steps = Arc<Mutex<Vec<&'static str>>>;

/// Shows the balance, and a request's body.
pub fn balance() -> Options {
    let mut options = Options::default();
    options.disclosure.reveal = vec![BALANCE.parse().unwrap()];
    options.disclosure.reveal_request_body = true;
    options.disclosure.agree = vec!["layout".into()];
    options
}

impl Stage {
    pub async fn prove_with(
        &self,
        client: &Client<impl Platform>,
        request: Request,
    ) -> Result<Proved, Error> {
        client.prove(&request, &balance()).await
    }

    /// A client, and the steps that it has taken.
    pub fn watched_client(&self) -> (Client<Puppet>, Steps) {
        let steps = Steps::default();
        let log = steps.clone();
        let client = self.still_client(self.config.notaries.clone());
        (client.on_progress(move |progress| log.lock().unwrap().push(progress.step())), steps)
    }

    pub fn assert_shows_balance(&self, proved: &Proved) {
        assert_eq!(proved.verified.get(&BALANCE.parse().unwrap()).unwrap(), self.login.balance);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prepared_session_goes_straight_to_the_bank_or_is_replaced() {
    let mut stage = Stage::simulated(1, &[]);
    let (client, steps) = stage.watched_client();
    let request = stage.request();
    let options = balance();
    let chunks = Arc::new(AtomicUsize::new(0));
    let counter = chunks.clone();
    let notary = tap(stage.notary(0), move |chunk| {
        counter.fetch_add(usize::from(!chunk.from_client), Ordering::Relaxed);
        Fate::Pass
    });
    let client = client.only_notaries(vec![notary]);
    let prepared = client.prepare(1024).await.unwrap();
    assert!(stage.bank.client_randoms().is_empty());
    // Longer than a notary may be silent.
    chunks.store(0, Ordering::Relaxed);
    until("ten heartbeats", async || chunks.load(Ordering::Relaxed) >= 10).await;
    steps.lock().unwrap().clear();
    stage.assert_shows_balance(&client.prove_prepared(prepared, &request, &options).await.unwrap());
    assert_eq!(steps.lock().unwrap()[0], "handshake");

    let too_small = client.prepare(16).await.unwrap();
    stage.assert_shows_balance(&client.prove_prepared(too_small, &request, &options).await.unwrap());

    let lapsed = client.prepare(1024).await.unwrap();
    stage.cluster.restart("notary-0").unwrap();
    stage.until_ready("notary-0").await;
    let proved = client.prove_prepared(lapsed, &request, &options).await.unwrap();
    assert_eq!(proved.stats.setbacks[0].kind(), "notary_lost");
    stage.assert_shows_balance(&proved);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_notary_refuses_until_a_cancelled_session_makes_room() {
    let stage = Stage::simulated(1, &["max_sessions = 1"]);
    let slow = Request::new(&stage.bank.url("/api/accounts?delay_ms=50000")).unwrap();
    let (holder, _) = stage.watched_client();
    let holding = tokio::spawn(async move { holder.prove(&slow, &balance()).await });
    until("the request", async || !stage.bank.exchanges().is_empty()).await;
    let error = stage.prove("/api/accounts", &["--retry-max-time", "0"]).failed(75, "notary");
    assert!(error["retry_after_ms"].as_u64().unwrap() > 0);

    let request = stage.request();
    let (client, steps) = stage.client_of_any_port(&request);
    let client = client.retry_for(PATIENCE);
    let waiting = tokio::spawn(async move { client.prove(&request, &balance()).await });
    until("a refusal", async || steps.lock().unwrap().contains(&"retrying")).await;
    holding.abort();
    let proved = waiting.await.unwrap().unwrap();
    assert!(proved.stats.refusals > 0);
    stage.assert_shows_balance(&proved);
}
