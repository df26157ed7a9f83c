//! A request that can't be sent again keeps its proof.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread,
};

use blindnotary_client::Request;

use crate::rig::Stage;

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

#[test]
#[should_panic(expected = "the server cut its response short")]
fn known_issue_a_post_is_lost_if_its_pause_misleads_and_its_server_gives_up_at_a_half_close() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --only tls13 --pipelined drop --linger");
    stage.assert_proves("/api/accounts?end=fin", &[]);
    let page = stage.bank.exchanges().remove(0);
    let record = page.response_len - page.body.len().div_ceil(2) - 2;
    let (host, port) = (stage.bank.host(), proxy_without_half_close(&stage, |_| false));
    let url = format!("https://{host}:{port}/api/accounts?end=fin&pause_ms=40000&record={record}");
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

#[test]
#[should_panic(expected = "a limit of one request at a time is spent")]
fn known_issue_a_rehearsal_counts_against_a_banks_rate_limit() {
    let stage = Stage::simulated(1, &[]);
    stage.assert_proves("/api/accounts", &POST);
    assert!(stage.bank.heads().is_empty(), "a limit of one request at a time is spent");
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
