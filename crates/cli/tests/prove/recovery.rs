//! One ordinary fault fails no borrower while the fleet has room.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use blindnotary_client::{
    Budget, Error, Kind, LoginSignal, Party, Platform, Relays, Template, Tokio, choice::Memory,
};
use serde_json::{Value, json};

use crate::{
    library::balance,
    rig::{Stage, until},
    tap::{Fate, rewriting_tap, tap},
    waiting::{creep, tick},
};

impl Stage {
    /// The demo's template with its second request twice, after `change` to each.
    pub fn write_three_requests(&self, change: impl FnMut(&mut Value)) -> Template {
        self.write_changed_template(|template| {
            let third = template["requests"][1].to_string().replace("{checking}", "{again}");
            template["fields"]["again"] = template["fields"]["checking"].clone();
            let requests = template["requests"].as_array_mut().unwrap();
            requests.push(serde_json::from_str(&third).unwrap());
            requests.iter_mut().for_each(change);
        })
    }
}

#[test]
fn one_notarys_crash_leaves_a_template_of_three_pages_a_session_to_finish_with() {
    let stage = Stage::without_pipelining(2);
    stage.write_three_requests(|request| {
        request["url"] = format!("{}?delay_ms=4000", request["url"].as_str().unwrap()).into();
    });
    // It dies while the bank prepares as many pages as the borrower dares to ask for at once.
    let (bank, mut busy_since) = (stage.bank.clone(), None);
    let dying = tap(stage.notary(0), move |_| {
        let is_busy = bank.exchanges().len() >= 2;
        let is_dead =
            is_busy && busy_since.get_or_insert_with(Instant::now).elapsed() > Duration::from_secs(2);
        if is_dead { Fate::Cut } else { Fate::Pass }
    });
    let (customer, sound) = (format!("customer={}", stage.login.customer), stage.notary(1).to_string());
    let values = ["--var", &stage.token_flag(), "--var", &customer, "--secrets", "random"];
    let report =
        stage.prove_template(&[&values[..], &["--notary", &dying, "--notary", &sound]].concat()).ok();
    assert_eq!(report["sessions"].as_array().unwrap().len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bank_that_closes_every_connection_for_a_while_is_worth_waiting_for() {
    let stage = Stage::new(1, &[]);
    let (closed, to_close) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(usize::MAX)));
    let (counter, limit) = (closed.clone(), to_close.clone());
    let balancer = tap(stage.bank.addr(), move |chunk| {
        counter.fetch_max(chunk.connection, Relaxed);
        if chunk.connection < limit.load(Relaxed) { Fate::Cut } else { Fate::Pass }
    });
    let url = format!("https://{}/api/accounts", balancer.replace("127.0.0.1", stage.bank.host()));
    let error = stage.prove_url(&url, &[], "").failed(1, "server");
    assert_eq!((&error["kind"], &error["advice"]), (&json!("unreachable"), &json!("retry")));

    let request = stage.request_through(&balancer);
    let (client, steps) = stage.client_of_any_port(&request);
    to_close.store(closed.load(Relaxed) + 12, Relaxed);
    let login = async {
        until("a session", async || steps.lock().unwrap().contains(&"prepared")).await;
        Ok(request.clone())
    };
    let proved = client.prove_after_login(&request, 1024, &LoginSignal::default(), login, &balance()).await;
    stage.assert_shows_balance(&proved.unwrap());
}

#[test]
fn a_bank_that_drops_the_one_hello_that_it_takes_is_asked_again_and_may_be_slow() {
    const ONLY_TLS13: &[u8] = &[0, 43, 0, 3, 2, 3, 4];
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --only tls13");
    let dropped = Arc::new(AtomicUsize::new(0));
    let counter = dropped.clone();
    let balancer = rewriting_tap(stage.bank.addr(), move |chunk, bytes| {
        let is_wanted = chunk.from_client && memchr::memmem::find(bytes, ONLY_TLS13).is_some();
        match is_wanted.then(|| counter.fetch_add(1, Relaxed)) {
            Some(0) => return Fate::Cut,
            // The one before is the last round of the first survey.
            Some(2) => std::thread::sleep(Duration::from_millis(2500)),
            _ => {}
        }
        Fate::Pass
    });
    let url = format!("https://{}/api/accounts", balancer.replace("127.0.0.1", stage.bank.host()));
    stage.prove_url(&url, &["-b", &stage.login.cookie], "").ok();
    assert!(dropped.load(Relaxed) > 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caught_notary_gets_no_session_of_a_later_call() {
    let stage = Stage::new(2, &[]);
    let notaries = vec![stage.spoiling_notary().await, stage.notary(1).to_string()];
    let caught =
        |setbacks: &[Error]| setbacks.iter().filter(|it| it.cause() == Kind::NotaryMisbehaved).count();
    let client = stage.still_client(notaries.clone());
    for expected in [1, 0] {
        let proved = stage.prove_with(&client, stage.request()).await.unwrap();
        assert_eq!(caught(&proved.stats.setbacks), expected);
    }

    // A login's last session ends its call, and the notary must be remembered all the same.
    let client = stage.still_client(notaries);
    drop(stage.prove_with(&client, stage.request().budget(Budget::resume(2))).await);
    assert_eq!(caught(&stage.prove_with(&client, stage.request()).await.unwrap().stats.setbacks), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_that_was_prepared_at_a_notary_is_dropped_once_that_is_caught() {
    let stage = Stage::new(2, &[]);
    let memory = Memory::default();
    let client = |notaries: Vec<String>| stage.still_client(notaries).memory(memory.clone());
    let trusting = client(vec![stage.notary(0).to_string(), stage.notary(1).to_string()]);
    let prepared = trusting.prepare(1024).await.unwrap();
    let error = stage.prove_with(&client(vec![stage.spoiling_notary().await]), stage.request()).await.err();
    assert_eq!(error.unwrap().cause(), Kind::NotaryMisbehaved);

    let request = stage.request().budget(Budget::default());
    let proved = trusting.prove_prepared(prepared, &request, &balance()).await.unwrap();
    std::fs::write(stage.cluster.path("page.proof"), proved.proof).unwrap();
    assert_eq!((&stage.verify(&[]).ok()["notary"], proved.stats.sessions_lost), (&json!("notary-1"), 0));
}

#[tokio::test]
async fn each_relay_is_tried_before_a_bank_is_called_unreachable() {
    let platform = Tokio::default();
    let listed = ["ws://a", "ws://b", "ws://c"].map(str::to_owned);
    let relays = Relays::new(listed.to_vec(), Memory::default());
    // The second round begins with every relay in doubt.
    for _ in 0..2 {
        for (expected, kind) in listed.iter().zip([Kind::RelayLost, Kind::RelayLost, Kind::Unreachable]) {
            let url = relays.open(&platform, async |url| Ok(url)).await.unwrap();
            let refused =
                Error::new(Kind::Unreachable, Party::Server, "the relay can't reach it").transient();
            assert_eq!((&url, relays.lost(&url, refused, platform.now()).cause()), (expected, kind));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_posts_page_outlives_its_relay_if_it_had_come_whole() {
    let stage = Stage::new(1, &[]);
    for (query, failure) in [("end=open", None), ("pause_ms=200000", Some(Kind::RelayLost))] {
        let (client, puppet) = stage.puppet(vec![stage.notary(0).to_string()], "receiving", |world| {
            (world.relays_to_lose, world.losing_step) = (1, Some("receiving"));
        });
        let outcome =
            puppet.show(stage.prove_with(&client, stage.request_for(query).body("a=1"))).finish().await;
        assert_eq!(outcome.err().map(|error| error.cause()), failure);
    }
    assert_eq!(stage.bank.exchanges().len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sessions_dial_that_the_bank_drops_is_repeated() {
    let stage = Stage::simulated(1, &[]);
    let (latest, to_drop) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(usize::MAX)));
    let (counter, dropped) = (latest.clone(), to_drop.clone());
    let balancer = tap(stage.bank.addr(), move |chunk| {
        counter.fetch_max(chunk.connection, Relaxed);
        if chunk.connection == dropped.load(Relaxed) { Fate::Cut } else { Fate::Pass }
    });
    let request = stage.request_through(&balancer);
    let (client, _) = stage.client_of_any_port(&request);
    stage.prove_with(&client, request.clone()).await.unwrap();
    // The client now knows the bank, so its next connection is the session's.
    to_drop.store(latest.load(Relaxed) + 1, Relaxed);
    assert_eq!(stage.prove_with(&client, request).await.unwrap().stats.attempts, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_borrower_whose_date_is_set_back_blames_no_notary() {
    let stage = Stage::simulated(1, &[]);
    let notaries = vec![stage.notary(0).to_string()];
    let (client, puppet) =
        stage.puppet(notaries, "waiting", |world| world.date_lag = Duration::from_secs(20));
    let mut show = puppet.show(stage.prove_with(&client, stage.request_for("delay_ms=12000")));
    show.until("the request", |world| world.has("waiting")).await;
    let began = testbed::clock::now();
    let following = async {
        loop {
            // The clock stands still while any thread waits for a core, so one that wakes often would stop it.
            testbed::clock::sleep(Duration::from_millis(500)).await;
            puppet.change(|world| world.now = testbed::clock::now() - began);
        }
    };
    tokio::select! {
        proved = show.finish() => assert_eq!(proved.unwrap().stats.attempts, 1),
        () = following => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_borrower_who_was_refused_asks_again_for_the_mode_that_the_survey_has_since_found() {
    let mut stage = Stage::new(1, &["max_sessions = 1"]);
    stage.change_bank("--key p256 --only tls13");
    let (other, slow) = (stage.client(), stage.request_for("delay_ms=200000"));
    let seated = tokio::spawn(async move { other.prove(&slow, &balance()).await });
    until("the other request", async || !stage.bank.exchanges().is_empty()).await;
    let admitted = stage.metric("admitted");

    let (client, puppet) = stage.puppet(vec![stage.notary(0).to_string()], "", |_| {});
    puppet.change(|world| world.servers_held = true);
    let mut show = puppet.show(stage.prove_with(&client, stage.request()));
    tokio::select! {
        () = show.until("a refusal", |world| world.lines.first().is_some_and(|line| line.dropped)) => {}
        never = creep(&puppet, |_| {}) => never,
    }
    puppet.change(|world| world.servers_held = false);
    show.until("the bank's answer", |world| !world.hung_up.is_empty()).await;
    seated.abort();
    tokio::select! {
        () = show.until("a session", |world| world.has("preparing")) => {}
        never = tick(&puppet, 50) => never,
    }
    show.finish().await.unwrap();
    assert_eq!(stage.metric("admitted") - admitted, 1.0);
}
