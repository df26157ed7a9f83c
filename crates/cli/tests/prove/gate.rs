//! Neither a login nor a request that can't be sent again is spent on a session that couldn't finish.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed, mpsc},
    thread,
    time::Duration,
};

use blindnotary_client::{Advice, Budget, Client, Error, Party, Secrets};
use serde_json::json;
use testbed::clock;
use tokio::sync::Notify;

use crate::{
    flow::site::Site,
    library::balance,
    requests::{Scene, page},
    rig::{BALANCE, NOTARY, PATIENCE, Stage, until},
};

const TAGS: &str = "phase_seconds_count{phase=\"handshake\"}";

#[tokio::test(flavor = "multi_thread")]
async fn a_sealed_post_is_held_while_its_notary_is_silent_and_goes_to_whichever_can_finish() {
    for speaks_again in [true, false] {
        let stage = Stage::new(2, &[]);
        let (_, puppet) = stage.puppet(Vec::new(), "", |_| {});
        // Unlike the puppet's own client, this one rests for a second after its rehearsal.
        let client = Client::on(puppet.clone(), &stage.config).unwrap().roots(stage.roots());
        let client = client.only_notaries(stage.both_notaries());
        let mut show = puppet.show(stage.prove_with(&client, stage.request().body("a=1")));
        show.until("the tag", |_| stage.metric(TAGS) > 0.0).await;
        for _ in 0..2 {
            let read = puppet.world().lines[0].bytes_read;
            show.until("a heartbeat", |world| world.lines[0].bytes_read > read).await;
        }
        puppet.change(|world| (world.lines[0].held, world.notary_dials) = (true, Some(1)));
        show.advance(2500).await;
        let pause = tokio::time::Instant::now() + Duration::from_millis(500);
        show.until("a pause", |_| tokio::time::Instant::now() > pause).await;
        assert!(stage.bank.exchanges().is_empty(), "it was sent under a silent notary's keys");
        puppet.change(|world| match speaks_again {
            true => world.lines[0].held = false,
            false => world.notary_dials = None,
        });
        let proved = show.finish().await.unwrap();
        stage.assert_shows_balance(&proved);
        assert_eq!((stage.bank.exchanges().len(), proved.stats.attempts), (1, 2 - u32::from(speaks_again)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_is_kept_from_a_server_that_has_hung_up_and_goes_in_the_next_session() {
    let stage = Stage::new(1, &[]);
    for (method, hangs_up) in [("POST", true), ("GET", true), ("POST", false)] {
        let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
        let watcher = puppet.clone();
        // The first key exchange outlasts the bank. The clock then stands, so the second doesn't.
        let budget = Budget::default().on_change(move |at_risk| {
            watcher.change(|world| {
                if hangs_up && at_risk > 0 && world.servers_patience.replace(Duration::ZERO).is_none() {
                    world.now += Duration::from_millis(1);
                }
            })
        });
        let (request, before) = (stage.request().method(method).unwrap(), stage.bank.exchanges().len());
        let proved = puppet.show(stage.prove_with(&client, request.budget(budget))).finish().await.unwrap();
        stage.assert_shows_balance(&proved);
        let setbacks = Vec::from_iter(proved.stats.setbacks.iter().map(Error::kind));
        assert_eq!(setbacks, Vec::from_iter(hangs_up.then_some("hung_up")), "{method}");
        assert_eq!(stage.bank.exchanges().len(), before + 1, "{method}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_notary_that_has_just_lost_the_log_costs_a_pin_nothing() {
    let mut stage = Stage::new(2, &[]);
    let network = stage.insert_network();
    let client = stage.client().only_notaries(stage.both_notaries());
    let request = stage.request().body("a=1").secrets(Secrets::Guessable);
    network.part(|from, to| from == NOTARY || to == NOTARY);
    let proved = stage.prove_with(&client, request).await.unwrap();
    assert_eq!((proved.stats.sessions_lost, stage.bank.exchanges().len()), (0, 1));
    tokio::task::block_in_place(|| drop(network));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_prepared_post_is_not_sent_through_a_notary_that_has_lost_the_log_since() {
    let mut stage = Stage::new(2, &[]);
    let network = stage.insert_network();
    let client = stage.still_client(stage.both_notaries());
    let prepared = client.prepare(1024).await.unwrap();
    network.part(|from, to| from == NOTARY || to == NOTARY);
    until("the notary to close", async || stage.get(NOTARY, "/readyz").contains(" 503 ")).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let request = stage.request().body("a=1").secrets(Secrets::Guessable);
    let (options, puppet) = (balance(), client.platform());
    let mut show = puppet.show(client.prove_prepared(prepared, &request, &options));
    show.until("the hello", |world| world.greetings > 0).await;
    show.advance(100).await;
    let stats = show.finish().await.unwrap().stats;
    assert_eq!((stats.setbacks[0].kind(), stats.sessions_lost), ("log_unavailable", 0));
    tokio::task::block_in_place(|| drop(network));
}

#[test]
fn a_post_outlasts_half_a_minute_without_the_log() {
    const REPLICAS: [&str; 3] = ["replica-0", "replica-1", "replica-2"];
    let stage = Stage::simulated(1, &[]);
    let site = Site::start(&stage);
    let ((arrive, arrived), (answer, may_answer)) = (mpsc::channel(), mpsc::channel());
    site.serve(move |_| {
        arrive.send(()).unwrap();
        may_answer.recv().ok()
    });
    thread::scope(|scope| {
        let proving = scope.spawn(|| stage.prove_url(&site.url("/me"), &["-d", "a=1"], ""));
        arrived.recv_timeout(PATIENCE).unwrap();
        stage.cluster.pause_together(&REPLICAS).unwrap();
        answer.send((200, "[]".to_owned())).unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(clock::sleep(Duration::from_secs(30)));
        REPLICAS.iter().for_each(|replica| stage.cluster.resume(replica).unwrap());
        proving.join().unwrap().ok();
    });
    assert_eq!(stage.verified_body(), (200, b"[]".to_vec()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_is_not_sent_once_its_callers_time_is_nearly_up_and_that_costs_the_login_nothing() {
    let stage = Stage::new(1, &[]);
    for (step, is_sent) in [("preparing", false), ("waiting", true)] {
        let (client, puppet) =
            stage.puppet(stage.only_notary(), step, |world| world.now += Duration::from_secs(2));
        let client = client.cancelled_after(Duration::from_secs(3));
        let budget = Budget::default();
        let request = stage.request().body("a=1").budget(budget.clone());
        let advice =
            puppet.show(stage.prove_with(&client, request)).finish().await.err().map(|it| it.advice());
        assert_eq!(matches!(advice, Some(Advice::Retry(_))), !is_sent, "{advice:?}");
        assert_eq!((stage.bank.exchanges().len(), budget.spent()), (usize::from(is_sent), 0));
    }
}

#[test]
fn a_post_whose_answer_comes_after_the_time_limit_is_kept() {
    let stage = Stage::simulated(1, &[]);
    let report = stage.prove("/api/accounts?delay_ms=20000", &["-d", "a=1", "-m", "15"]).json(1);
    assert_eq!([&report["error"]["kind"], &report["error"]["advice"]], ["timeout", "check_outcome"]);
    stage
        .run(&["disclose", report["capture"].as_str().unwrap(), "-o", "page.proof", "--reveal", BALANCE])
        .ok();
    stage.assert_balance_proved();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prepared_session_waits_for_its_count_to_be_stored() {
    let stage = Stage::new(1, &[]);
    for is_stored in [false, true] {
        let (asked, answer) = (Arc::new(Notify::new()), Arc::new(Notify::new()));
        let shared = (asked.clone(), answer.clone());
        let client = stage.still_client(stage.only_notary()).awaiting_stores(move || {
            let (asked, answer) = shared.clone();
            async move {
                asked.notify_one();
                answer.notified().await;
                answer.notify_one();
                is_stored.then_some(()).ok_or_else(|| Error::new("file", Party::Local, "the store is down"))
            }
        });
        let (prepared, request) = (client.prepare(1024).await.unwrap(), stage.request().body("a=1"));
        let store = async {
            asked.notified().await;
            tokio::time::sleep(Duration::from_secs(1)).await;
            assert_eq!(stage.metric("phase_seconds_count{phase=\"handshake\"}"), 0.0);
            answer.notify_one();
        };
        let options = balance();
        let (outcome, ()) = tokio::join!(client.prove_prepared(prepared, &request, &options), store);
        assert_eq!((outcome.is_ok(), stage.bank.exchanges().len()), (is_stored, usize::from(is_stored)));
    }
}

#[test]
fn a_long_post_waits_for_a_slow_rehearsal_and_is_sent_only_if_the_server_takes_its_form() {
    let stage = Stage::new(1, &[]);
    let site = Site::start(&stage);
    site.answers_heads.store(true, Relaxed);
    for keeps_alive in [false, true] {
        site.closes_each.store(!keeps_alive, Relaxed);
        let mut is_first = true;
        site.serve(move |visit| {
            if visit.line == "HEAD /" && (!keeps_alive || std::mem::take(&mut is_first)) {
                thread::sleep(Duration::from_secs(5));
            }
            Some((200, if visit.line == "HEAD /" { "" } else { "[]" }.into()))
        });
        let padding = format!("X-Padding: {}", "x".repeat(9000));
        let ran = stage.prove_url(&site.url("/me"), &["-H", &padding, "-d", &"y".repeat(9000)], "");
        let is_sent = site.provers_requests().contains(&"POST /me".into());
        assert_eq!((ran.code == 0, is_sent), (keeps_alive, keeps_alive), "{}", ran.stdout);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn on_a_weak_link_every_session_is_set_up_before_the_first_post_leaves() {
    const POSTS: usize = 5;
    let scene = Scene::new();
    let once = |number| scene.request(&format!("/page/{number}"), json!({"repeatable": false}));
    let mut requests = Vec::from_iter((0..POSTS).map(once));
    requests[1..].iter_mut().for_each(|request| request["json"]["name"] = "{value}".into());
    scene.write(requests.into(), json!({}), json!({}));
    // At 4 Mbit/s the later sessions' set-ups would take most of a minute. The fast link hastens nothing.
    for (byte_time, is_weak) in [(Duration::from_micros(2), true), (Duration::ZERO, false)] {
        let (proving, puppet) = scene.prove_by_puppet("", |_| {});
        puppet.change(|world| world.byte_time = byte_time);
        let (tell, told) = mpsc::channel();
        let watcher = puppet.clone();
        scene.site.serve(move |_| {
            tell.send(watcher.world().now).unwrap();
            Some((200, page().to_string()))
        });
        let ticks = async {
            loop {
                tokio::time::sleep(Duration::from_millis(20)).await;
                puppet.change(|world| {
                    world.now += if is_weak { Duration::from_millis(1) } else { Duration::ZERO }
                });
            }
        };
        tokio::select! {
            proved = puppet.show(proving).finish() => drop(proved.unwrap()),
            () = ticks => {}
        }
        let times = Vec::from_iter(told.try_iter());
        assert!(times[POSTS - 1] - times[0] < Duration::from_secs(30), "{times:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_weak_link_is_seen_though_no_timer_has_fired_since_the_start() {
    let scene = Scene::new();
    let once = |number| scene.request(&format!("/page/{number}"), json!({"repeatable": false}));
    let mut requests = Vec::from_iter((0..7).map(once));
    requests[1..].iter_mut().for_each(|request| request["json"]["name"] = "{value}".into());
    scene.write(requests.into(), json!({}), json!({}));
    let (proving, puppet) = scene.prove_by_puppet("", |_| {});
    puppet.change(|world| {
        (world.byte_time, world.timers_from) = (Duration::from_micros(2), Duration::from_secs(14))
    });
    let ((tell, told), watcher) = (mpsc::channel(), puppet.clone());
    scene.site.serve(move |_| {
        tell.send(watcher.world().now).unwrap();
        Some((200, page().to_string()))
    });
    let ticks = async {
        loop {
            tokio::time::sleep(Duration::from_millis(20)).await;
            puppet.change(|world| world.now += Duration::from_millis(1));
        }
    };
    tokio::select! {
        proved = puppet.show(proving).finish() => drop(proved.unwrap()),
        () = ticks => {}
    }
    let times = Vec::from_iter(told.try_iter());
    assert!(times[6] - times[0] < Duration::from_secs(30), "{times:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_further_post_is_sent_for_a_proof_that_has_lost_a_page_or_its_minute() {
    let scene = Scene::new();
    let once = |number| scene.request(&format!("/page/{number}"), json!({"repeatable": false}));
    let mut requests = Vec::from_iter((0..4).map(once));
    requests[1..].iter_mut().for_each(|request| request["json"]["name"] = "{value}".into());
    scene.write(requests.into(), json!({}), json!({}));
    scene.site.serve(|_| None);
    let error = scene.prove_by_puppet("", |_| {}).0.await.err().unwrap();
    assert!(error.party() == Party::Server && scene.site.provers_requests().len() <= 2, "{error}");

    // A bank that takes a minute over the first page.
    scene.site.serve(|_| Some((200, page().to_string())));
    let error =
        scene.prove_by_puppet("proving", |world| world.now += Duration::from_secs(61)).0.await.err().unwrap();
    assert!(error.capture_file().is_some() && scene.site.provers_requests().len() <= 2, "{error}");
}

#[test]
fn no_further_post_is_sent_once_a_page_was_served_and_refused() {
    clock::simulate();
    let scene = Scene::new();
    let once = |number| scene.request(&format!("/page/{number}"), json!({"repeatable": false}));
    let mut requests = Vec::from_iter((0..5).map(once));
    requests[1..].iter_mut().for_each(|request| request["json"]["name"] = "{value}".into());
    scene.write(requests.into(), json!({}), json!({}));
    let allowed = Vec::from_iter((1..5).map(|number| format!("--allow=GET harbor.test/page/{number}")));
    for (first, is_good) in [((401, page()), false), ((200, json!({})), false), ((200, page()), true)] {
        let first = std::sync::Mutex::new(Some(first));
        scene.site.serve(move |_| {
            let first = first.lock().unwrap().take();
            // Two sessions run at once. The next two keep the rest waiting until the first page has been judged.
            let (status, page) = first.unwrap_or_else(|| {
                tokio::runtime::Runtime::new().unwrap().block_on(clock::sleep(Duration::from_secs(1)));
                (200, page())
            });
            Some((status, page.to_string()))
        });
        let ran = scene.prove("/page/0", &Vec::from_iter(allowed.iter().map(String::as_str)));
        let sent = scene.site.provers_requests().len();
        assert!(
            (ran.code == 0) == is_good && if is_good { sent == 5 } else { (1..=3).contains(&sent) },
            "{sent} were sent: {}",
            ran.stderr
        );
    }
}

#[test]
fn a_posts_redirect_is_kept_if_it_cannot_be_followed_or_leads_to_a_refusal() {
    let stage = Stage::simulated(1, &[]);
    let site = Site::start(&stage);
    for (location, status, is_kept) in [
        ("Location: https://elsewhere.test/file\r\n", 200, true),
        ("Location: /receipt\r\n", 401, true),
        ("Location: /receipt\r\n", 200, false),
    ] {
        *site.headers.lock().unwrap() = location;
        site.serve(move |visit| Some((if visit.line == "POST /me" { 303 } else { status }, "[]".into())));
        let ran = stage.prove_url(&site.url("/me"), &["-d", "a=1", "-L", "--fail"], "");
        assert_eq!(ran.code, i32::from(is_kept), "{}", ran.stdout);
        if is_kept {
            let report = ran.json(1);
            let disclose =
                ["disclose", report["capture"].as_str().unwrap(), "-o", "page.proof", "--reveal", "body"];
            assert_eq!(stage.run(&disclose).ok()["status"], 303);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_error_after_a_lost_last_reply_has_the_sessions_and_the_log_has_the_rest() {
    let stage = Stage::new(1, &[]);
    let (client, puppet) = stage.puppet(stage.only_notary(), "proving", |world| {
        (world.lines[0].held, world.notary_dials) = (true, Some(1));
    });
    let mut show = puppet.show(stage.prove_with(&client, stage.request().body("a=1")));
    show.until("the attestation", |_| stage.entries().iter().any(|entry| entry["kind"] == "attestation"))
        .await;
    puppet.change(|world| world.lines[0].cut = true);
    show.advance(100).await;
    let error = show.finish_after(20_000).await.err().unwrap();
    assert_eq!((error.advice(), error.capture_file().is_some()), (Advice::CheckOutcome, true));
    let kept = stage.client().finish(error.unfinished().unwrap().clone()).await.unwrap();
    std::fs::write(stage.cluster.path("kept"), kept.to_bytes()).unwrap();
    stage.run(&["disclose", "kept", "-o", "page.proof", "--reveal", BALANCE]).ok();
    stage.assert_balance_proved();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_time_that_a_login_took_is_no_part_of_a_pages_age() {
    let stage = Stage::simulated(1, &[]);
    let template = stage.write_changed_template(|template| template["max_age"] = "10s".into());
    let (client, steps) = stage.watched_client();
    let login = async {
        until("a session", async || steps.lock().unwrap().contains(&"prepared")).await;
        clock::sleep(Duration::from_secs(11)).await;
        Ok(stage.values().into())
    };
    let proved = client.prove_template(&template, login, &crate::template::options()).await.unwrap();
    let prepared_for = clock::now() - Duration::from_millis(proved.verified.session().time_ms());
    assert!(proved.verified.age_when_fetched().unwrap() + Duration::from_secs(10) < prepared_for);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_login_that_ends_as_its_prepared_session_is_evicted_is_not_spent() {
    let stage = Stage::new(1, &["max_sessions=1"]);
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let prepared = client.prepare(1024).await.unwrap();
    puppet.change(|world| world.lines[0].held = true);
    stage.proved().await;
    let budget = Budget::default();
    let (request, options) = (stage.request().budget(budget.clone()), balance());
    let mut show = puppet.show(client.prove_prepared(prepared, &request, &options));
    show.until("the bank's answer", |world| world.answers > 0).await;
    show.advance(100).await;
    puppet.change(|world| world.lines[0].held = false);
    show.until("its end", |world| world.lines[0].dropped).await;
    drop(show);
    assert_eq!(budget.spent(), 0, "the login was spent");
}
