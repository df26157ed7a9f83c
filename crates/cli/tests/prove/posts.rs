//! A request that can't be sent again keeps its proof.

use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use blindnotary_client::{Budget, Client, Error, Party, Request, Secrets};
use serde_json::json;

use crate::{
    flow::site::{Answer, Site},
    requests::{LOGIN, Scene, page},
    rig::{BALANCE, Stage},
};

const POST: [&str; 3] = ["-d", "a=1", "--reveal-request-body"];

#[test]
fn a_post_outlasts_a_pause_after_two_bytes_that_pass_for_close_notify() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --only tls13 --pipelined drop --linger");
    stage.assert_proves("/api/accounts?end=fin", &[]);
    let page = stage.bank.exchanges().remove(0);
    let before_pause = page.response_len - page.body.len().div_ceil(2);
    stage
        .prove(&format!("/api/accounts?end=fin&pause_ms=5000&record={}", before_pause - 2), &["-d", "a=1"])
        .ok();
}

#[test]
fn a_post_outlasts_a_pause_after_a_record_that_passes_for_the_markers_answer() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --ignore-close");
    stage.assert_proves("/api/accounts?size=4000", &POST);
    let page = stage.bank.exchanges().remove(0);
    let before_pause = page.response_len - page.body.len().div_ceil(2);
    let record = before_pause - stage.bank.heads().pop().unwrap().response_len;
    stage.assert_proves(&format!("/api/accounts?size=4000&pause_ms=5000&record={record}"), &POST);
}

#[test]
fn a_bank_that_closes_gets_one_request_ahead_of_a_post() {
    let mut stage = Stage::simulated(1, &[]);
    for flags in ["", "--only tls13 --tickets"] {
        stage.change_bank(&format!("--key p256 {flags}"));
        stage.assert_proves("/api/accounts", &POST);
        assert_eq!(stage.bank.heads().len(), 1, "a limit of two requests is spent: {flags}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_posts_attestation_is_looked_up_however_late_its_notary_fails() {
    let stage = Stage::new(2, &[]);
    let (client, puppet) = stage.puppet(stage.both_notaries(), "proving", |world| world.lines[0].held = true);
    let mut show = puppet.show(stage.prove_with(&client, stage.request().body("a=1")));
    show.until("the attestation", |_| stage.entries().iter().any(|entry| entry["kind"] == "attestation"))
        .await;
    puppet.world().lines[0].cut = true;
    stage.assert_shows_balance(&show.finish_after(11_000).await.unwrap());
    assert_eq!(stage.bank.exchanges().len(), 1);
}

#[test]
fn a_local_failure_after_a_post_asks_for_no_new_login() {
    let stage = Stage::simulated(1, &[]);
    let error = stage.prove("/api/accounts", &["-d", "a=1", "--reveal", "/missing"]).failed(1, "local");
    assert_eq!(error["advice"], "check_outcome");
    assert!(!error["message"].as_str().unwrap().contains("log in"), "{error}");
}

/// A proxy that ends both directions when either ends, or when it `cuts` at some bytes of the client's. Returns its port.
fn proxy_without_half_close(stage: &Stage, cuts: impl Fn(&[u8]) -> bool + Clone + Send + 'static) -> u16 {
    let (listener, bank) = (TcpListener::bind("127.0.0.1:0").unwrap(), stage.bank.addr());
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let far = TcpStream::connect(bank).unwrap();
            for (ends, is_clients) in [([&near, &far], true), ([&far, &near], false)] {
                let [mut from, mut to] = ends.map(|end| end.try_clone().unwrap());
                let cuts = cuts.clone();
                thread::spawn(move || -> io::Result<()> {
                    let mut bytes = [0; 4096];
                    loop {
                        let len = from.read(&mut bytes)?;
                        if len == 0 || (is_clients && cuts(&bytes[..len])) {
                            return to.shutdown(Shutdown::Both);
                        }
                        to.write_all(&bytes[..len])?;
                    }
                });
            }
        }
    });
    port
}

/// A proxy that writes `junk` where the bank closes, as a middlebox may. Returns its port.
fn proxy_with_last_word(stage: &Stage, junk: &'static [u8]) -> u16 {
    let (listener, bank) = (TcpListener::bind("127.0.0.1:0").unwrap(), stage.bank.addr());
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let far = TcpStream::connect(bank).unwrap();
            let [mut from, mut to] = [&near, &far].map(|end| end.try_clone().unwrap());
            thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Write)));
            thread::spawn(move || {
                _ = io::copy(&mut &far, &mut &near);
                ((&near).write_all(junk), near.shutdown(Shutdown::Write))
            });
        }
    });
    port
}

#[test]
fn a_posts_page_is_proved_though_stray_bytes_follow_it_unless_they_cut_it_short() {
    let mut stage = Stage::simulated(1, &[]);
    for (bank, end) in [("--key p256", "fin"), ("--key p256 --only tls13", "notify")] {
        stage.change_bank(bank);
        for junk in [&[21, 3, 3, 0, 2, 1, 0][..], b"HTTP/1.1 400 Bad Request\r\n\r\n"] {
            let (host, port) = (stage.bank.host(), proxy_with_last_word(&stage, junk));
            let prove = |query: &str| {
                let url = format!("https://{host}:{port}/api/accounts?{query}");
                stage.prove_url(&url, &["-d", "a=1", "-b", &stage.login.cookie], "")
            };
            prove(&format!("end={end}")).ok();
            let kept = stage.captures().len();
            assert_eq!(prove("end=fin&cut=10").failed(1, "server")["advice"], "check_outcome");
            assert_eq!(stage.captures().len(), kept + 1, "what came of the answer is kept");
        }
    }
}

#[test]
fn a_post_outlasts_a_pause_after_two_bytes_though_its_server_gives_up_at_a_half_close() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --only tls13 --pipelined drop --linger");
    stage.assert_proves("/api/accounts?end=fin", &[]);
    let page = stage.bank.exchanges().remove(0);
    let record = page.response_len - page.body.len().div_ceil(2) - 2;
    let (host, port) = (stage.bank.host(), proxy_without_half_close(&stage, |_| false));
    let url = format!("https://{host}:{port}/api/accounts?end=fin&pause_ms=40000&record={record}");
    stage.prove_url(&url, &["-d", "a=1", "-b", &stage.login.cookie], "").ok();
}

/// The marker's last line hasn't left by then, so the record can't be its answer.
#[test]
fn a_post_outlasts_a_first_pause_after_a_record_as_long_as_the_markers_answer() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --ignore-close");
    stage.assert_proves("/api/accounts?size=4000", &POST);
    let page = stage.bank.exchanges().remove(0);
    let before_pause = page.response_len - page.body.len().div_ceil(2);
    let misleading = before_pause - stage.bank.heads().pop().unwrap().response_len;
    let (host, port) = (stage.bank.host(), proxy_without_half_close(&stage, |_| false));
    let url = format!("https://{host}:{port}/api/accounts?size=4000&pause_ms=40000&record={misleading}");
    stage.prove_url(&url, &["-d", "a=1", "-b", &stage.login.cookie], "").ok();
}

#[test]
#[should_panic(expected = "it waited without a marker")]
fn known_issue_the_longest_post_has_no_room_for_the_marker() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --ignore-close");
    let send = |padding: usize| {
        stage.prove("/api/accounts?end=notify", &["-d", &format!("a={}", "1".repeat(padding))]).ok();
        stage.bank.exchanges().pop().unwrap().request
    };
    let spare = 16_380 - send(10_000).len();
    let request = String::from_utf8(send(10_000 + spare)).unwrap();
    assert!(request.contains("keep-alive"), "it waited without a marker");
}

/// The status of a POST at a bank that turns a request away if another came less than this `gap` before it.
fn status_under_rate_limit(gap: Duration) -> serde_json::Value {
    let stage = Stage::new(1, &[]);
    let site = Site::start(&stage);
    let mut last: Option<Instant> = None;
    site.serve(move |_| {
        let is_early = last.replace(Instant::now()).is_some_and(|last| last.elapsed() < gap);
        Some((if is_early { 429 } else { 200 }, "[]".into()))
    });
    site.answers_heads.store(true, SeqCst);
    stage.prove_url(&site.url("/me"), &POST, "").ok()["status"].take()
}

#[test]
fn a_post_passes_a_limit_of_one_request_a_second() {
    assert_eq!(status_under_rate_limit(Duration::from_secs(1)), 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_rests_after_its_notarys_check_and_is_not_sent_if_that_notary_then_leaves() {
    for leaves in [false, true] {
        let stage = Stage::new(1, &[]);
        let (_, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
        let client = Client::on(puppet.clone(), &stage.config).unwrap().roots(stage.roots());
        let request = stage.request().body("a=1").secrets(Secrets::Guessable);
        let budget = Budget::default();
        let mut show = puppet.show(stage.prove_with(&client, request.budget(budget.clone())));
        show.until("the tag", |_| stage.metric("phase_seconds_count{phase=\"handshake\"}") > 0.0).await;
        assert!(stage.bank.exchanges().is_empty());
        puppet.change(|world| world.lines[0].cut = leaves);
        let outcome = show.finish_after(if leaves { 0 } else { 1000 }).await;
        assert_eq!(outcome.is_err(), leaves);
        assert_eq!((stage.bank.exchanges().len(), budget.spent()), (usize::from(!leaves), u32::from(leaves)));
    }
}

#[test]
#[should_panic(expected = "the rehearsal has spent the limit")]
fn known_issue_a_rehearsal_spends_a_limit_of_one_request_an_hour() {
    assert_eq!(status_under_rate_limit(Duration::from_secs(3600)), 200, "the rehearsal has spent the limit");
}

impl Stage {
    /// The captures that were set aside unasked.
    pub fn captures(&self) -> Vec<PathBuf> {
        let files = fs::read_dir(self.cluster.path("blindnotary"))
            .into_iter()
            .flatten()
            .map(|entry| entry.unwrap().path());
        files.filter(|path| path.extension().is_some_and(|it| it == "capture")).collect()
    }
}

#[test]
fn a_post_whose_page_repeats_a_long_header_is_proved_from_the_capture_that_was_set_aside() {
    let stage = Stage::simulated(1, &[]);
    let site = Site::start(&stage);
    site.serve(|_| Some((200, r#"["online-banking-web"]"#.into())));
    let prove = |flags: &[&str]| stage.prove_url(&site.url("/me"), &[&["-d", "a=1"], flags].concat(), "");
    let repeated = ["-H", "X-App: online-banking-web"];
    prove(&["-H", "X-App: mobile-client-four"]).ok();
    prove(&[&repeated[..], &["--repeatable"]].concat()).refused(1, "--show-credential X-App");
    prove(&[&repeated[..], &["--keep", "/dev/null"]].concat()).refused(1, "--show-credential X-App");
    assert!(stage.captures().is_empty(), "a login was stored without need");

    let refusal = prove(&repeated).json(1);
    let capture = refusal["capture"].as_str().expect("the capture is lost");
    assert!(refusal["error"]["message"].as_str().unwrap().contains(capture));
    assert_eq!(stage.cluster.path(capture).metadata().unwrap().mode() & 0o777, 0o600);
    stage
        .run(&["disclose", capture, "-o", "page.proof", "--reveal", "body", "--show-credential", "X-App"])
        .ok();
    assert_eq!(stage.verified_body(), (200, br#"["online-banking-web"]"#.to_vec()));
    prove(&["--reveal", "/missing"]).failed(1, "local");
    assert_eq!(stage.captures().len(), 2, "one capture took the place of another");
    site.serve(|_| Some((401, "{}".into())));
    prove(&["--reveal", "/missing"]).failed(1, "server");
    assert_eq!(stage.captures().len(), 2, "a refused login was stored");
}

#[test]
fn a_posts_capture_is_set_aside_if_no_file_that_was_named_can_be_written() {
    let stage = Stage::simulated(1, &[]);
    let (url, resolve) = (stage.bank.url("/api/accounts"), stage.bank.resolve());
    let prove = ["prove", &url, "--cacert", "ca.pem", "--resolve", &resolve, "-b", &stage.login.cookie];
    for files in
        [&["-o", "/dev/full"][..], &["-o", "page.proof", "--reveal", "/missing", "--keep", "/dev/full"]]
    {
        let failure = stage.run(&[&prove[..], &POST, &["--reveal", BALANCE], files].concat()).json(1);
        let capture = failure["capture"].as_str().expect("the capture is lost");
        stage.run(&["disclose", capture, "-o", "page.proof", "--reveal", BALANCE]).ok();
        fs::remove_file(stage.cluster.path(capture)).unwrap();
        stage.assert_balance_proved();
    }
}

#[test]
fn a_templates_capture_is_set_aside_if_an_unrepeatable_page_is_refused() {
    let stage = Stage::simulated(1, &[]);
    let site = Site::start(&stage);
    let request = json!({ "url": site.url("/me"), "repeatable": false, "headers": { "Cookie": "session={{session}}" },
        "content_type": "application/json", "json": { "balance": "{balance}" } });
    let fields = json!({ "balance": { "type": "amount", "like": "1234.56", "at_least": "5000" } });
    stage.write(
        "template.json",
        &json!({ "version": 4, "fields": fields, "requests": [request] }).to_string(),
    );
    let (resolve, session) = (format!("*:{}:127.0.0.1", site.port), &stage.login.cookie);
    for (page, code, captures) in
        [(r#"{"balance":9000.00}"#, 0, 0), (r#"{"balance":1.00}"#, 1, 1), (r#"{"funds":9000.00}"#, 1, 2)]
    {
        site.serve(move |_| Some((200, page.into())));
        let ran = stage.prove_template(&["--var", session, "--resolve", &resolve]);
        assert_eq!((ran.code, stage.captures().len()), (code, captures), "{page}: {}", ran.stdout);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handshake_that_breaks_off_does_not_settle_the_tickets_lengths() {
    /// The header of an encrypted alert, which only the handshake for tickets sends.
    const ALERT: [u8; 5] = [23, 3, 3, 0, 19];
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --only tls13 --tickets");
    let handshakes = Arc::new(AtomicUsize::new(0));
    let counted = handshakes.clone();
    let port = proxy_without_half_close(&stage, move |bytes| {
        bytes.windows(ALERT.len()).any(|it| it == ALERT) && counted.fetch_add(1, SeqCst) == 0
    });
    let url = format!("https://{}:{port}/api/accounts", stage.bank.host());
    let request = Request::new(&url).unwrap().header("Cookie", &stage.login.cookie).unwrap().body("a=1");
    let (client, _) = stage.client_of_any_port(&request);
    for _ in 0..3 {
        client.prove(&request, &crate::library::balance()).await.unwrap();
    }
    assert!(handshakes.load(SeqCst) > 1, "no later session asked for the tickets");
}

#[test]
fn pages_by_post_keep_their_minute_at_a_server_that_keeps_its_socket_after_close_notify() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --only tls13 --pipelined drop --linger");
    stage.write_three_requests(|request| request["repeatable"] = false.into());
    let seconds = stage.prove_template(&["--var", &stage.token_flag()]).ok()["seconds"].as_f64().unwrap();
    assert!(!testbed::clock::simulate() || seconds < 25.0, "they waited out their silence: {seconds} s");
}

#[test]
fn the_only_post_among_several_pages_outlasts_a_pause_after_two_bytes() {
    pause_after_two_bytes(1).ok();
}

#[test]
#[should_panic(expected = "the pause passed for the end")]
fn known_issue_a_post_among_several_pages_is_lost_if_it_pauses_after_two_bytes() {
    let ran = pause_after_two_bytes(2);
    assert!(!ran.stdout.contains("cut its response short"), "the pause passed for the end");
}

/// Proves a template whose first page pauses so, and of whose requests so many are `unrepeatable`.
fn pause_after_two_bytes(unrepeatable: usize) -> crate::rig::Ran {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --only tls13 --pipelined drop --linger");
    let (bank, port) = (stage.bank.addr().port(), proxy_without_half_close(&stage, |_| false));
    let prove = |query: &str| {
        stage.write_changed_template(|template| {
            for (index, request) in template["requests"].as_array_mut().unwrap().iter_mut().enumerate() {
                let url = request["url"].as_str().unwrap();
                request["url"] = url.replace(&format!(":{bank}/"), &format!(":{port}/")).into();
                request["repeatable"] = (index >= unrepeatable).into();
            }
            let first = &mut template["requests"][0];
            first["url"] = format!("{}?end=fin{query}", first["url"].as_str().unwrap()).into();
        });
        stage.prove_template(&["--var", &stage.token_flag(), "--resolve", &format!("*:{port}:127.0.0.1")])
    };
    prove("&pause_ms=12000").ok();
    let page = stage.bank.exchanges().remove(0);
    let record = page.response_len - page.body.len().div_ceil(2) - 2;
    prove(&format!("&pause_ms=12000&record={record}"))
}

/// A template's first request can't be repeated, and its page gives this `account` to the second.
fn post_and_follow_up(account: &'static str, holes: serde_json::Value) -> Scene {
    let scene = Scene::new();
    let first = json!({"repeatable": false, "json": {"id": "{owner}", "account": "{account}"}});
    let requests = json!([scene.request("/me", first), scene.request("/account/{{account}}", json!({}))]);
    scene.write(requests, json!({"account": {"type": "id"}}), json!({"holes": holes}));
    scene.site.serve(move |visit| Some((200, follow_up_page(&visit.line, account))));
    scene
}

fn follow_up_page(line: &str, account: &str) -> String {
    if line == "GET /me" { json!({"id": "48210937", "account": account}) } else { page() }.to_string()
}

#[test]
fn a_post_is_kept_if_its_page_would_pass_a_secret_on_to_the_next_request() {
    let scene = post_and_follow_up(LOGIN, json!({"account": {"shown": true}}));
    scene.prove("/me", &[]).refused(1, "a part of the page that has your login");
    assert_eq!(scene.site.provers_requests(), ["GET /me"]);
    scene.assert_kept_page_is_provable();
}

impl Scene {
    fn assert_kept_page_is_provable(&self) {
        let [capture] = &self.stage.captures()[..] else { panic!("nothing is left of the POST") };
        let disclose = ["disclose", capture.to_str().unwrap(), "-o", "page.proof", "--will-review"];
        let disclose = |flags: &[&str]| self.stage.run(&[&disclose[..], flags].concat());
        assert_eq!(disclose(&[]).code, 1, "a part passed for the whole");
        disclose(&["--session", "2", "--reveal", "/id"]).refused(2, "last session is number 1");
        disclose(&["--session", "1", "--reveal", "/id"]).ok();
        let verify =
            ["verify", "page.proof", "--trust", "trust.json", "--cacert", "ca.pem", "--bind", "loan 7"];
        let report = self.stage.run(&[&verify[..], &["--server", harbor::HOST, "--inspect"]].concat()).ok();
        assert!(report.to_string().contains("48210937") && !self.stage.proof_holds(LOGIN));
    }
}

#[test]
fn a_post_is_kept_whatever_becomes_of_the_next_request() {
    type Next = fn() -> Answer;
    let stalls: Next = || loop {
        thread::park();
    };
    let failures: [(Next, &[&str]); 3] =
        [(|| None, &[]), (|| Some((503, "{}".into())), &[]), (stalls, &["-m", "20"])];
    for (index, (next, flags)) in failures.into_iter().enumerate() {
        let scene = post_and_follow_up("a177", json!({}));
        scene.site.serve(move |visit| match &*visit.line {
            "GET /me" => Some((200, follow_up_page(&visit.line, "a177"))),
            _ => next(),
        });
        assert!(scene.prove("/me", flags).json(1)["capture"].is_string(), "case {index}");
        // The session of a busy answer is kept too.
        if index != 1 {
            scene.assert_kept_page_is_provable();
        }
    }
}

#[test]
fn a_posts_capture_is_set_aside_whatever_its_status_unless_its_login_was_refused() {
    let stage = Stage::simulated(1, &[]);
    let site = Site::start(&stage);
    for (status, page, flags, captures) in [
        (401, "{}", &["--fail"][..], 0),
        (500, "{}", &["--fail"], 1),
        (409, "{}", &["--reveal", "/missing"], 2),
        (200, "<html>Done</html>", &["--reveal", "/missing"], 3),
    ] {
        site.serve(move |_| Some((status, page.into())));
        stage.prove_url(&site.url("/me"), &[&["-d", "a=1"], flags].concat(), "").json(1);
        assert_eq!(stage.captures().len(), captures, "{status}");
    }
}

#[test]
fn a_post_stops_waiting_for_a_silent_bank_before_its_time_is_up() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --ignore-close --pipelined drop");
    stage.assert_proves("/api/accounts", &[&POST[..], &["-m", "30"]].concat());
    stage.assert_proves("/api/accounts?pause_ms=15000", &[&POST[..], &["-m", "30"]].concat());
}

#[test]
fn the_markers_answer_is_recognised_though_it_is_cut_otherwise_than_at_the_rehearsal() {
    let mut stage = Stage::simulated(1, &[]);
    for version in ["", "--only tls13"] {
        stage.change_bank(&format!(
            "--key p256 --ignore-close {version} --record 50 --small-records-until 3000"
        ));
        let seconds = stage.prove("/api/accounts?size=4000", &POST).ok()["seconds"].as_f64().unwrap();
        assert!(seconds < 55.0, "it waited out its silence: {seconds} s");
    }
}

/// Every relay goes down once the first request has left, and the clock moves on by `outage_ms` at the next dial.
async fn prove_through_outage(outage_ms: u64, do_relays_return: bool) -> Result<Vec<String>, Error> {
    let scene = post_and_follow_up("a177", json!({}));
    let (answer, held) = std::sync::mpsc::channel::<()>();
    scene.site.serve(move |visit| {
        _ = held.recv();
        Some((200, follow_up_page(&visit.line, "a177")))
    });
    let (proving, puppet) = scene.prove_by_puppet("", |_| {});
    let mut show = puppet.show(proving);
    show.until("both handshakes", |world| world.has("waiting") && world.has("ready")).await;
    // The session that was ready lapses, and no other is had until its request is known.
    puppet.change(|world| {
        world.now += Duration::from_secs(16);
        (world.are_relays_down, world.notary_dials) = (true, Some(world.lines.len()));
    });
    drop(answer);
    show.until("the POST's end", |world| world.lines.iter().all(|line| line.dropped)).await;
    puppet.change(|world| (world.notary_dials, world.server_dials) = (None, 0));
    show.until("the next dial", |world| world.server_dials > 0).await;
    puppet.change(|world| world.are_relays_down = !do_relays_return);
    show.finish_after(outage_ms).await.map(|_| scene.site.provers_requests())
}

#[tokio::test(flavor = "multi_thread")]
async fn relays_that_are_all_down_after_a_post_are_awaited_for_a_minute() {
    assert_eq!(prove_through_outage(8000, true).await.unwrap(), ["GET /me", "GET /account/a177"]);
    assert_eq!(prove_through_outage(61_000, false).await.unwrap_err().party(), Party::Relay);
}

#[tokio::test(flavor = "multi_thread")]
async fn relays_that_are_all_down_before_a_post_fail_the_call_at_once() {
    let stage = Stage::new(1, &[]);
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    // With the bank surveyed, only the session's own dial can fail the call.
    puppet.show(stage.prove_with(&client, stage.request())).finish().await.unwrap();
    puppet.change(|world| world.are_relays_down = true);
    let proving = stage.prove_with(&client, stage.request().body("a=1"));
    assert_eq!(puppet.show(proving).finish().await.map(drop).unwrap_err().party(), Party::Relay);
}
