//! No bank is kept waiting, and nothing is waited for without end. The clock moves only when a test says so.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use blindnotary_client::{Advice, Budget, Kind, LoginSignal, Party, Proved, Request, Secrets};
use futures::{FutureExt, channel::oneshot, future::ok};
use serde_json::json;
use testbed::clock;

use crate::{
    library::balance,
    puppet::{Puppet, World},
    rig::{NOTARY, Stage, until},
    sharing::add_query,
};

fn skip(seconds: u64) -> impl FnOnce(&mut World) {
    move |world| world.now += Duration::from_secs(seconds)
}

/// Speeds [`creep`] up to half the true speed, if the bank `stalls` each rehearsal for seconds.
fn outlast_rehearsals(stalls: bool) -> impl Fn(&mut World) {
    move |world| world.now += Duration::from_millis(if stalls { 40 } else { 0 })
}

/// The budget, and whether a session has begun its key exchange under it. From that moment its notary isn't heard.
fn hold_at_key_exchange(puppet: &Puppet, budget: Budget) -> (Budget, Arc<AtomicBool>) {
    let is_exposed = Arc::new(AtomicBool::new(false));
    let (flag, puppet) = (is_exposed.clone(), puppet.clone());
    let hold = move |_| {
        if !flag.swap(true, Relaxed) {
            puppet.change(hold_notary);
        }
    };
    (budget.on_change(hold), is_exposed)
}

fn hold_notary(world: &mut World) {
    world.lines[0].held = true;
}

/// Moves the clock on for this long, at the true speed, and never returns.
pub async fn tick<T>(puppet: &Puppet, seconds: u32) -> T {
    const STEP: Duration = Duration::from_millis(100);
    for _ in 0..seconds * 10 {
        tokio::time::sleep(STEP).await;
        puppet.change(|world| world.now += STEP);
    }
    std::future::pending().await
}

/// Moves the clock on at a tenth of the true speed, with a `change` at each step, and never returns.
pub async fn creep<T>(puppet: &Puppet, change: impl Fn(&mut World)) -> T {
    loop {
        tokio::time::sleep(Duration::from_millis(100)).await;
        puppet.change(|world| {
            world.now += Duration::from_millis(10);
            change(world);
        });
    }
}

impl Stage {
    pub fn only_notary(&self) -> Vec<String> {
        vec![self.notary(0).to_string()]
    }

    pub fn request_for(&self, query: &str) -> Request {
        let url = self.bank.url(&format!("/api/accounts?{query}"));
        Request::new(&url).unwrap().header("Cookie", &self.login.cookie).unwrap().secrets(Secrets::Random)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_that_stalls_the_handshake_is_left_before_the_banks_thirty_seconds() {
    let stage = Stage::new(1, &[]);
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let prepared = client.prepare(1024).await.unwrap();
    let (budget, is_exposed) = hold_at_key_exchange(&puppet, Budget::default());
    let request = stage.request().budget(budget);
    let options = balance();
    let mut show = puppet.show(client.prove_prepared(prepared, &request, &options));
    show.until("the key exchange", |_| is_exposed.load(Relaxed)).await;
    puppet.change(skip(29));
    show.until("the hang-up", |world| !world.hung_up.is_empty()).await;
    assert_eq!(show.finish().await.unwrap().stats.setbacks[0].cause(), Kind::Timeout);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ready_session_lapses_while_its_login_has_no_session_to_spare() {
    let stage = Stage::new(1, &[]);
    let budget = Budget::resume(2);
    let (other, slow) = (stage.client(), stage.request_for("delay_ms=200000").budget(budget.clone()));
    let other = tokio::spawn(async move { other.prove(&slow, &balance()).await });
    until("the other request", async || !stage.bank.exchanges().is_empty()).await;

    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let (request, signal, options) = (stage.request().budget(budget), LoginSignal::default(), balance());
    let (log_in, login) = oneshot::channel();
    let login = login.map(|_| Ok(request.clone()));
    signal.submitted();
    let mut show = puppet.show(client.prove_after_login(&request, 1024, &signal, login, &options));
    show.until("the handshake", |world| world.has("ready")).await;
    log_in.send(()).unwrap();
    show.advance(10).await;
    let before = puppet.world().hung_up.len();
    puppet.change(skip(16));
    show.until("the hang-up", |world| world.hung_up.len() > before).await;
    other.abort();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_that_never_ends_is_the_servers_failure_and_gets_no_second_session() {
    let stage = Stage::new(1, &[]);
    let (client, puppet) = stage.puppet(stage.only_notary(), "waiting", |world| world.server_bytes = Some(1));
    let mut show = puppet.show(stage.prove_with(&client, stage.request()));
    for _ in 0..4 {
        show.until("a byte", |world| world.server_bytes == Some(0)).await;
        puppet.change(|world| world.server_bytes = Some(1));
        puppet.change(skip(50));
    }
    show.until("a byte", |world| world.server_bytes == Some(0)).await;
    let error = show.finish_after(35_000).await.err().unwrap();
    assert_eq!(
        (error.cause(), error.party(), error.advice()),
        (Kind::Timeout, Party::Server, Advice::LogInAgain)
    );
    assert_eq!(stage.bank.exchanges().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lookup_that_drags_on_gives_way_to_a_session() {
    let stage = Stage::new(1, &[]);
    let template = stage.write_changed_template(|template| add_query(template, 0, "delay_ms=200000"));
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let options = crate::template::options_for(&template);
    let mut values = stage.values();
    values.remove("customer");
    let mut show = puppet.show(client.prove_template(&template, ok(values.into()), &options));
    show.until("the lookup", |_| stage.bank.exchanges().len() == 1).await;
    puppet.change(skip(21));
    show.until("the session's request", |_| stage.bank.exchanges().len() == 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_key_before_the_page_is_refused_after_a_brief_silence() {
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --only tls13");
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let request = stage.request_for("key_update=true&end=open");
    // The clock stops short of the minute that a silent server gets.
    let error = tokio::select! {
        outcome = puppet.show(stage.prove_with(&client, request)).finish() => outcome.err().unwrap(),
        never = tick(&puppet, 50) => never,
    };
    assert!(error.to_string().contains("KeyUpdate"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_does_not_outwait_a_server_that_has_said_close_notify_and_keeps_its_socket() {
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --only tls13 --linger");
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let clock = async {
        // So slowly that the rehearsal is never late.
        until("the rehearsal", async || stage.bank.heads().len() == 1).await;
        for _ in 0..60 {
            tokio::time::sleep(Duration::from_millis(50)).await;
            puppet.change(|world| world.now += Duration::from_millis(5));
        }
        while !puppet.world().has("receiving") {
            tokio::time::sleep(Duration::from_millis(50)).await;
            puppet.change(|world| world.now += Duration::from_millis(5));
        }
        tick(&puppet, 25).await
    };
    tokio::select! {
        outcome = puppet.show(stage.prove_with(&client, stage.request().body("a=1"))).finish() => drop(outcome.unwrap()),
        never = clock => never,
    }
}

/// In TLS 1.3, two bytes of a page make a record that is as long as close_notify.
#[tokio::test(flavor = "multi_thread")]
async fn a_post_outwaits_a_pause_after_two_bytes_at_a_server_that_keeps_its_socket() {
    const WIRE_LEN: usize = 24;
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --only tls13 --linger");
    let (client, puppet) = stage.puppet(stage.only_notary(), "waiting", |world| world.server_bytes = Some(0));
    let request = stage.request_for("record=2&end=fin").body("a=1");
    let mut show = puppet.show(stage.prove_with(&client, request));
    while !puppet.world().has("waiting") {
        show.advance(5).await;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    while !puppet.world().has("receiving") {
        puppet.change(|world| world.server_bytes = Some(1));
        show.until("a byte", |world| world.server_bytes == Some(0)).await;
    }
    // Past the last record whose first byte the borrower can read.
    for _ in 0..10 {
        puppet.change(|world| world.server_bytes = Some(WIRE_LEN));
        show.until("a record", |world| world.server_bytes == Some(0)).await;
        show.advance(3_000).await;
        assert!(!puppet.world().has("attesting"), "a pause was taken for the page's end");
        let heard = puppet.world().lines[0].bytes_read;
        show.until("a heartbeat", |world| world.lines[0].bytes_read > heard).await;
        show.advance(100).await;
    }
    puppet.change(|world| world.server_bytes = None);
    show.finish().await.unwrap();
}

/// All three must lie within a minute, also if each has to wait for the one before.
#[tokio::test(flavor = "multi_thread")]
async fn one_of_three_unrepeatable_requests_takes_only_its_share_of_the_silence() {
    let stage = Stage::without_pipelining(1);
    let template = stage.write_three_requests(|request| {
        request["repeatable"] = false.into();
        request["url"] = format!("{}?end=open", request["url"].as_str().unwrap()).into();
    });
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let options = crate::template::options_for(&template);
    let mut show = puppet.show(client.prove_template(&template, ok(stage.values().into()), &options));
    show.until("a page", |world| world.has("receiving")).await;
    puppet.change(skip(14));
    // After two idle minutes the bank hangs up, which ends the page too.
    let committing = show.until("its commitment", |world| world.has("attesting"));
    tokio::time::timeout(Duration::from_secs(60), committing).await.expect("it waits for longer");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_that_pauses_gets_the_silence_that_the_other_posts_did_not_need() {
    let stage = Stage::without_pipelining(1);
    let mut queries = ["?pause_ms=200000", "", ""].into_iter();
    let template = stage.write_three_requests(|request| {
        request["repeatable"] = false.into();
        request["url"] = format!("{}{}", request["url"].as_str().unwrap(), queries.next().unwrap()).into();
    });
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let options = crate::template::options_for(&template);
    let commitments = |world: &World| world.steps.iter().filter(|&&step| step == "attesting").count();
    let mut show = puppet.show(client.prove_template(&template, ok(stage.values().into()), &options));
    show.until("the other pages", |world| world.lines.iter().filter(|line| line.dropped).count() == 2).await;
    show.until("the third request", |_| stage.bank.exchanges().len() == 3).await;
    // The notary's heartbeats keep real time, so the clock waits for each.
    let mut outwait = async |seconds| {
        let heard = |world: &World| world.lines.iter().map(|line| line.bytes_read).sum::<usize>();
        for _ in 0..2 {
            let before = heard(&puppet.world());
            show.until("a heartbeat", |world| heard(world) > before).await;
        }
        puppet.change(skip(seconds));
        show.advance_until(100, |world| commitments(world) == 3).await;
        commitments(&puppet.world()) == 2
    };
    assert!(outwait(35).await, "a pause was taken for the page's end");
    assert!(!outwait(20).await, "it waits for longer than the proof's minute allows");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_takes_no_more_than_its_share_of_the_silence_while_a_get_is_unanswered() {
    let stage = Stage::without_pipelining(1);
    let mut kinds = [("", false), ("?end=open", false), ("?delay_ms=200000", true)].into_iter();
    let template = stage.write_three_requests(|request| {
        let (query, repeatable) = kinds.next().unwrap();
        request["repeatable"] = repeatable.into();
        request["url"] = format!("{}{query}", request["url"].as_str().unwrap()).into();
    });
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let (mut values, options) = (stage.values(), crate::template::options_for(&template));
    values.remove("customer");
    let mut show = puppet.show(client.prove_template(&template, ok(values.into()), &options));
    show.until("the second page", |world| {
        let mut later = world.steps.iter().skip_while(|&&step| step != "attesting");
        later.any(|&step| step == "receiving") && stage.bank.exchanges().len() == 3
    })
    .await;
    puppet.change(skip(21));
    let commitments = |world: &World| world.steps.iter().filter(|&&step| step == "attesting").count();
    let committing = show.until("its commitment", |world| commitments(world) == 2);
    tokio::time::timeout(Duration::from_secs(60), committing).await.expect("it waits for longer");
}

/// Whether a POST on a route that stays open, with two GETs to follow, is ended by so many seconds of `silence` after
/// its page has taken `delay`.
async fn silence_ends_a_post(delay: u64, silence: u64, declared_ms: Option<u64>) -> bool {
    let stage = Stage::without_pipelining(1);
    let mut kinds = [("?end=open", false), ("", true), ("", true)].into_iter();
    let template = stage.write_three_requests(|request| {
        if let Some(ms) = declared_ms {
            request["ends_after_silence_ms"] = ms.into();
        }
        let (query, repeatable) = kinds.next().unwrap();
        request["repeatable"] = repeatable.into();
        request["url"] = format!("{}{query}", request["url"].as_str().unwrap()).into();
    });
    let (client, puppet) = stage.puppet(stage.only_notary(), "waiting", |world| world.servers_held = true);
    let (mut values, options) = (stage.values(), crate::template::options_for(&template));
    values.remove("customer");
    let mut show = puppet.show(client.prove_template(&template, ok(values.into()), &options));
    show.until("the request", |world| world.has("waiting") && !stage.bank.exchanges().is_empty()).await;
    puppet.change(skip(delay));
    puppet.change(|world| world.servers_held = false);
    show.until("the page", |world| world.has("receiving")).await;
    // A declared silence must do even if the bank ignores the half-close.
    puppet.change(|world| world.drops_half_close = declared_ms.is_some());
    puppet.change(skip(silence));
    show.advance_until(100, |world| world.has_half_closed || world.has("attesting")).await;
    if puppet.world().has_half_closed {
        assert!(declared_ms.is_none(), "a declared silence brings no half-close");
        show.until("the bank's close", |world| world.has("attesting")).await;
    }
    puppet.world().has("attesting")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_ends_after_the_silence_that_its_template_declares_and_no_sooner() {
    assert!(silence_ends_a_post(0, 3, Some(3000)).await, "it waits for longer");
    assert!(!silence_ends_a_post(0, 2, Some(3000)).await, "a pause was taken for the page's end");
}

#[tokio::test(flavor = "multi_thread")]
async fn tickets_of_unexpected_lengths_do_not_start_the_silence_that_ends_a_post() {
    outwait_tickets("--late-tickets", 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ticket_that_only_a_post_gets_does_not_end_it() {
    outwait_tickets("", 1).await;
}

/// Sends three POSTs to a bank with these `flags`, which answers each with so many further `tickets` and no page.
async fn outwait_tickets(flags: &str, tickets: u32) {
    let mut stage = Stage::new(1, &[]);
    stage.change_bank(&format!("--key p256 --only tls13 --pipelined close {flags}"));
    let template = stage.write_three_requests(|request| {
        request["repeatable"] = false.into();
        request["url"] =
            format!("{}?tickets={tickets}&delay_ms=200000", request["url"].as_str().unwrap()).into();
    });
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let options = crate::template::options_for(&template);
    let mut show = puppet.show(client.prove_template(&template, ok(stage.values().into()), &options));
    show.until("a ticket", |world| world.has("receiving")).await;
    puppet.change(skip(14));
    show.advance(100).await;
    assert!(!puppet.world().has("attesting"), "the page hadn't begun");
}

/// The clock moves only with the download, at 5 Mbit/s, and until that stops the bank isn't heard. A bank that
/// drops a second request gets no marker, and its POST waits a minute.
#[tokio::test(flavor = "multi_thread")]
async fn a_post_gets_its_marker_though_the_download_delays_the_rehearsal_or_the_answer_is_split() {
    for (flags, markers) in [("", 1), ("--record 100", 1), ("--pipelined drop", 0)] {
        let mut stage = Stage::new(1, &[]);
        stage.change_bank(&format!("--key p256 --ignore-close {flags}"));
        let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
        puppet.change(|world| (world.servers_held, world.byte_time) = (true, Duration::from_nanos(1600)));
        let mut show = puppet.show(stage.prove_with(&client, stage.request().body("a=1")));
        show.until("the hellos", |world| world.greetings == 2).await;
        // Another session of the same client's, which needs no bank.
        tokio::select! {
            prepared = client.prepare(1024) => drop(prepared.unwrap()),
            () = show.until("the download", |_| false) => {}
        }
        assert!(puppet.world().now > Duration::from_secs(5));
        puppet.change(|world| (world.servers_held, world.byte_time) = (false, Duration::ZERO));
        show.until("the rehearsal", |_| stage.bank.heads().len() == 1).await;
        tokio::select! {
            () = show.until("the request", |world| world.has("waiting")) => {}
            never = creep(&puppet, outlast_rehearsals(markers == 0)) => never,
        }
        show.until("the page", |world| world.has("receiving")).await;
        // A page that is still coming starts the silence anew.
        let began = puppet.world().now;
        while !puppet.world().has("attesting") {
            let heard = |world: &World| world.lines.iter().map(|line| line.bytes_read).sum::<usize>();
            let before = heard(&puppet.world());
            let has_moved = |world: &World| heard(world) > before || world.has("attesting");
            // `until` looks only now and then, and the marker's answer lets the whole proof end between two looks.
            let at_each_wake = std::future::poll_fn(|_| match has_moved(&puppet.world()) {
                true => std::task::Poll::Ready(()),
                false => std::task::Poll::Pending,
            });
            tokio::select! {
                biased;
                () = at_each_wake => {}
                () = show.until("a heartbeat", has_moved) => {}
            }
            show.advance_until(3_000, |world| world.has("attesting")).await;
        }
        let waited = puppet.world().now - began;
        assert_eq!(waited < Duration::from_secs(55), markers == 1, "{flags}: {waited:?}");
        show.finish().await.unwrap();
        assert_eq!((stage.bank.exchanges().len(), stage.markers()), (1, markers));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_that_is_answered_late_does_not_wait_past_the_proofs_minute() {
    assert!(silence_ends_a_post(24, 32, None).await, "it waits for longer");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a GET of 24 s misses the minute")]
async fn known_issue_a_post_that_stays_open_leaves_a_slow_get_its_time() {
    assert!(silence_ends_a_post(0, 36, None).await, "a GET of 24 s misses the minute");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_template_gets_no_session_from_a_borrower_whose_date_is_behind() {
    let stage = Stage::new(1, &[]);
    let now = SystemTime::now();
    let lag = Duration::from_secs(now.duration_since(UNIX_EPOCH).unwrap().as_secs() % 86_400 + 600);
    let yesterday = humantime::format_rfc3339(now - lag).to_string()[..10].to_owned();
    let template = stage.write_template(json!({ "expires": yesterday }));
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    puppet.change(|world| world.date_lag = lag);
    let options = crate::template::options_for(&template);
    let proving = client.prove_template(&template, ok(stage.values().into()), &options);
    let error = puppet.show(proving).finish().await.err().unwrap();
    assert_eq!(stage.bank.exchanges().len(), 0, "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_template_gets_no_lookup_from_a_borrower_whose_date_is_behind() {
    let stage = Stage::new(1, &[]);
    let now = SystemTime::now();
    let lag = Duration::from_secs(now.duration_since(UNIX_EPOCH).unwrap().as_secs() % 86_400 + 600);
    let yesterday = humantime::format_rfc3339(now - lag).to_string()[..10].to_owned();
    let template = stage.write_template(json!({ "expires": yesterday }));
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    puppet.change(|world| world.date_lag = lag);
    let (options, mut values) = (crate::template::options_for(&template), stage.values());
    values.remove("customer");
    let proving = client.prove_template(&template, ok(values.into()), &options);
    let error = puppet.show(proving).finish().await.err().unwrap();
    assert_eq!(stage.bank.exchanges().len(), 0, "{error}");

    stage.write_template(json!({ "expires": "9999-12-31" }));
    assert_eq!(stage.prove_template(&["--var", &stage.token_flag()]).ok()["attempts"], 1);
}

/// Proves a POST whose first relay freezes during the key exchange, and checks that it isn't sent into that one.
async fn post_past_a_frozen_relay(stage: &Stage, body: &str, budget: Budget) -> Proved {
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    puppet.change(|world| world.relay_messages = Some(1));
    let prepared = client.prepare(1024).await.unwrap();
    let (budget, is_exposed) = hold_at_key_exchange(&puppet, budget);
    let (request, mut options) = (stage.request().body(body).budget(budget), balance());
    options.disclosure.reveal_request_body = !body.starts_with("pin");
    let mut show = puppet.show(client.prove_prepared(prepared, &request, &options));
    show.until("the key exchange", |_| is_exposed.load(Relaxed)).await;
    puppet.change(skip(5));
    puppet.change(|world| {
        (world.lines[0].held, world.servers_held) = (false, true);
        world.losing_step = world.steps.last().copied();
    });
    tokio::select! {
        () = show.until("its next step", |world| world.has("waiting") || world.has("retrying")) => {}
        never = creep(&puppet, |_| {}) => never,
    }
    assert!(!puppet.world().has("waiting"), "a POST isn't sent into a silent relay");
    assert!(puppet.world().has("attesting"), "the commitment that checks the notary is reported too");
    show.finish().await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_is_not_sent_into_a_relay_that_has_missed_its_heartbeats() {
    let stage = Stage::new(1, &[]);
    let proved = post_past_a_frozen_relay(&stage, "a=1", Budget::default()).await;
    assert_eq!((proved.stats.setbacks[0].cause(), stage.bank.exchanges().len()), (Kind::RelayLost, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_with_a_pin_or_in_a_logins_last_session_goes_past_a_frozen_relay() {
    for (body, spent) in [("pin=1234", 0), ("a=1", 2)] {
        let stage = Stage::new(1, &[]);
        let proved = post_past_a_frozen_relay(&stage, body, Budget::resume(spent)).await;
        assert_eq!((proved.stats.sessions_lost, stage.bank.exchanges().len()), (spent, 1), "{body}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_sits_out_a_pause_of_its_only_relay_and_is_not_sent_if_that_stays_frozen() {
    let beat_until_then = |world: &mut World| {
        world.relay_messages = world.relay_messages.map(|it| it + u64::from(!world.has_weighed_relays));
    };
    for thaws in [true, false] {
        let stage = Stage::new(1, &[]);
        let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
        puppet.change(|world| (world.relay_messages, world.is_relay_alone) = (Some(1), true));
        let mut show =
            puppet.show(stage.prove_with(&client, stage.request().body("a=1").secrets(Secrets::Guessable)));
        tokio::select! {
            () = show.until("its request", |world| world.has_weighed_relays || world.has("waiting")) => {}
            never = creep(&puppet, beat_until_then) => never,
        }
        show.advance(8000).await;
        assert!(!puppet.world().has("waiting"), "a POST isn't sent into a silent relay");
        puppet.change(|world| {
            world.relay_messages = world.relay_messages.map(|it| it + u64::from(thaws));
            world.losing_step = world.steps.last().copied();
        });
        let outcome = tokio::select! {
            outcome = show.finish() => outcome,
            never = creep(&puppet, |_| {}) => never,
        };
        let error = outcome.err();
        assert_eq!(error.as_ref().map(|it| it.advice()), (!thaws).then_some(Advice::LogInAgain), "{error:?}");
        assert_eq!(stage.bank.exchanges().len(), usize::from(thaws));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_is_sent_through_a_relay_that_beats() {
    let stage = Stage::new(1, &[]);
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let beat = |world: &mut World| world.relay_messages = Some(1 + world.now.as_millis() as u64 / 250);
    puppet.change(beat);
    let proved = tokio::select! {
        proved = puppet.show(stage.prove_with(&client, stage.request().body("a=1"))).finish() => proved.unwrap(),
        never = creep(&puppet, beat) => never,
    };
    assert_eq!(proved.stats.attempts, 1);
}

/// The second page's session can't begin until the first is over a minute old, as it would seem to be if its notary
/// had dated it back.
#[tokio::test(flavor = "multi_thread")]
async fn a_page_that_is_dated_too_long_before_the_others_is_fetched_again_through_another_notary() {
    let stage = Stage::without_pipelining(2);
    let template = stage.write_template(json!({}));
    let (client, puppet) = stage.puppet(stage.both_notaries(), "", |_| {});
    puppet.change(|world| world.notary_dials = Some(1));
    let options = crate::template::options_for(&template);
    let mut show = puppet.show(client.prove_template(&template, ok(stage.values().into()), &options));
    show.until("the first page", |world| world.lines.first().is_some_and(|line| line.dropped)).await;
    tokio::time::sleep(Duration::from_secs(61)).await;
    puppet.change(|world| world.notary_dials = None);
    let proved = show.finish().await.unwrap();
    let mut notaries = Vec::from_iter(proved.verified.attested().map(|it| it.notary.as_str()));
    notaries.sort_unstable();
    assert_eq!((notaries, stage.bank.exchanges().len()), (vec!["notary-0", "notary-1"], 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_three_unrepeatable_requests_outwaits_a_long_pause() {
    let stage = Stage::without_pipelining(1);
    let template = stage.write_three_requests(|request| {
        request["repeatable"] = false.into();
        request["url"] = format!("{}?pause_ms=200000", request["url"].as_str().unwrap()).into();
    });
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let options = crate::template::options_for(&template);
    let mut show = puppet.show(client.prove_template(&template, ok(stage.values().into()), &options));
    show.until("a page", |world| world.has("receiving")).await;
    puppet.change(skip(14));
    show.advance_until(100, |world| world.has("attesting")).await;
    assert!(!puppet.world().has("attesting"), "a pause was taken for the page's end");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_outwaits_a_pause_after_a_record_as_long_as_the_markers_answer() {
    const RECORD_OVERHEAD: usize = 29;
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --ignore-close");
    stage.prove("/api/accounts", &["-d", "a=1"]).ok();
    let length = stage.bank.heads().last().unwrap().response_len;
    let (client, puppet) = stage.puppet(stage.only_notary(), "waiting", |world| world.server_bytes = Some(0));
    let request = stage.request_for(&format!("size=20000&record={length}")).body("a=1");
    let mut show = puppet.show(stage.prove_with(&client, request));
    tokio::select! {
        () = show.until("the request", |world| world.has("waiting")) => {}
        never = creep(&puppet, |_| {}) => never,
    }
    while !puppet.world().has("receiving") {
        puppet.change(|world| world.server_bytes = Some(1));
        show.until("a byte", |world| world.server_bytes == Some(0)).await;
    }
    puppet.change(|world| world.server_bytes = Some(length + RECORD_OVERHEAD));
    show.until("a record", |world| world.server_bytes == Some(0)).await;
    show.advance_until(3_000, |world| world.has("attesting")).await;
    assert!(!puppet.world().has("attesting"), "a pause was taken for the page's end");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_whose_half_close_is_ignored_leaves_the_unanswered_requests_their_time() {
    let stage = Stage::without_pipelining(1);
    let template = stage.write_three_requests(|request| {
        request["repeatable"] = false.into();
        request["url"] = format!("{}?end=open", request["url"].as_str().unwrap()).into();
    });
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    puppet.change(|world| world.drops_half_close = true);
    let options = crate::template::options_for(&template);
    let mut show = puppet.show(client.prove_template(&template, ok(stage.values().into()), &options));
    show.until("a page", |world| world.has("receiving")).await;
    puppet.change(skip(14));
    show.until("the half-close", |world| world.has_half_closed).await;
    let heard = |world: &World| Vec::from_iter(world.lines.iter().map(|line| line.bytes_read));
    let before = heard(&puppet.world());
    show.until("a heartbeat", |world| heard(world) != before).await;
    puppet.change(skip(12));
    show.advance_until(100, |world| world.has("attesting")).await;
    assert!(puppet.world().has("attesting"), "the third request would miss the minute");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rest_of_a_page_that_paused_is_waited_for_under_the_step_of_receiving() {
    let stage = Stage::new(1, &[]);
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let mut show = puppet.show(stage.prove_with(&client, stage.request_for("pause_ms=200000")));
    show.until("the page", |world| world.has("receiving")).await;
    tokio::select! {
        () = show.until("the commitment", |world| world.has("attesting")) => {}
        never = creep(&puppet, |_| {}) => never,
    }
    show.until("the session's end", |world| {
        world.lines[0].dropped || world.steps.last() != Some(&"attesting")
    })
    .await;
    assert_eq!(puppet.world().steps.last(), Some(&"receiving"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_two_of_four_posts_outwait_a_pause_that_is_longer_than_their_share() {
    let stage = Stage::without_pipelining(1);
    let template = stage.write_changed_template(|template| {
        for name in ["third", "fourth"] {
            let more = template["requests"][1].to_string().replace("{checking}", &format!("{{{name}}}"));
            template["fields"][name] = template["fields"]["checking"].clone();
            template["requests"].as_array_mut().unwrap().push(serde_json::from_str(&more).unwrap());
        }
        for index in 0..4 {
            template["requests"][index]["repeatable"] = false.into();
            add_query(template, index, "pause_ms=200000");
        }
    });
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    puppet.change(|world| world.drops_half_close = true);
    let options = crate::template::options_for(&template);
    let mut show = puppet.show(client.prove_template(&template, ok(stage.values().into()), &options));
    show.until("two pages", |world| world.has("receiving") && stage.bank.exchanges().len() == 2).await;
    puppet.change(skip(12));
    tokio::select! {
        () = show.until("the share's end", |world| world.has_half_closed || world.has("attesting")) => {}
        never = tick(&puppet, 12) => never,
    }
    assert!(!puppet.world().has("attesting"), "a pause was taken for the page's end");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_waits_for_both_connections_of_a_slow_rehearsal() {
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --ignore-close");
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let prepared = client.prepare(1024).await.unwrap();
    let (request, options) = (stage.request().body("a=1"), balance());
    let mut show = puppet.show(client.prove_prepared(prepared, &request, &options));
    show.until("the first connection", |_| stage.bank.heads().len() == 1).await;
    // With the clock stopped, the session gets as far as it can.
    _ = tokio::time::timeout(Duration::from_secs(2), show.until("nothing", |_| false)).await;
    let greetings = puppet.world().greetings;
    puppet.change(|world| world.servers_held = true);
    puppet.change(skip(4));
    show.until("the second connection", |world| world.greetings > greetings).await;
    puppet.change(skip(2));
    show.advance(10).await;
    puppet.change(|world| world.servers_held = false);
    tokio::select! {
        () = show.until("the marker", |_| stage.markers() == 1) => {}
        never = creep(&puppet, |_| {}) => never,
    }
}

/// Guessable secrets make them run in turn, so the last waits for over twice as long as a notary bears silence.
#[test]
fn sessions_that_wait_for_their_turn_are_not_taken_for_frozen() {
    let stage = Stage::simulated(1, &[]);
    stage.write_three_requests(|request| {
        request["repeatable"] = false.into();
        request["url"] = format!("{}?delay_ms=17000", request["url"].as_str().unwrap()).into();
    });
    let customer = format!("customer={}", stage.login.customer);
    stage.prove_template(&["--var", &stage.token_flag(), "--var", &customer, "--secrets", "guessable"]).ok();
    assert!(!stage.log_of(NOTARY).contains("too_slow"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_of_tls13_ends_ten_seconds_after_its_commitment() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --only tls13");
    let (client, puppet) = stage.puppet(stage.only_notary(), "attesting", hold_notary);
    let mut show = puppet.show(stage.prove_with(&client, stage.request()));
    show.until("the commitment", |world| world.has("attesting")).await;
    let committed = clock::now();
    until("the notary's deadline", async || stage.log_of(NOTARY).contains("deadline")).await;
    let waited = clock::now() - committed;
    assert!(!clock::simulate() || waited < Duration::from_millis(10_800), "{waited:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_whose_marker_is_answered_leaves_the_minute_to_the_others_though_its_bank_stays_open() {
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --ignore-close");
    let template = stage.write_three_requests(|request| request["repeatable"] = false.into());
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    puppet.change(|world| world.drops_half_close = true);
    let options = crate::template::options_for(&template);
    let mut show = puppet.show(client.prove_template(&template, ok(stage.values().into()), &options));
    tokio::select! {
        () = show.until("two markers", |world| world.has_half_closed && stage.markers() == 2) => {}
        never = creep(&puppet, |_| {}) => never,
    }
    for (seconds, has_ended) in [(6, false), (5, true)] {
        let heard = |world: &World| world.lines.iter().map(|line| line.bytes_read).sum::<usize>();
        let before = heard(&puppet.world());
        show.until("a heartbeat", |world| heard(world) > before).await;
        puppet.change(skip(seconds));
        show.advance_until(100, |world| world.has("attesting")).await;
        let is_committing = puppet.world().has("attesting");
        assert_eq!(is_committing, has_ended);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_that_is_dropped_while_its_borrower_is_suspended_in_a_rehearsal_costs_the_login_nothing() {
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --ignore-close");
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    let mut show =
        puppet.show(stage.prove_with(&client, stage.request().body("a=1").secrets(Secrets::Guessable)));
    // With the clock stopped the rehearsal can't end, so the session gets no further than waiting for it.
    show.until("the rehearsal", |world| world.has("handshake") && stage.bank.heads().len() == 1).await;
    let heard = |world: &World| world.lines[0].bytes_read;
    let mut bare_heartbeats: u32 = 0;
    while bare_heartbeats < 8 {
        let before = heard(&puppet.world());
        show.until("a heartbeat", |world| heard(world) > before).await;
        bare_heartbeats = if heard(&puppet.world()) - before < 128 { bare_heartbeats + 1 } else { 0 };
    }
    until("the session's end", async || stage.log_of(NOTARY).contains("too_slow")).await;
    puppet.change(skip(19));
    let proved = tokio::select! {
        proved = show.finish() => proved.unwrap(),
        never = creep(&puppet, |_| {}) => never,
    };
    assert_eq!((proved.stats.sessions_lost, stage.bank.exchanges().len()), (0, 1));
}
