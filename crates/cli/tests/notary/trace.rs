//! Finding a failed borrower in the nodes' log lines.

use std::collections::HashSet;
use std::time::Instant;

use blindnotary_client::{AttemptId, Request};
use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio_tungstenite::{client_async, tungstenite::Message};

use crate::rig::{NOTARY, Stage, until, whole_body};
use crate::web::RELAY;

/// The node's lines of an attempt, once there are as many as `count`.
async fn traced(stage: &Stage, node: &str, attempt: &str, count: usize) -> Vec<Value> {
    let trace = || stage.run(&["trace", attempt, &format!("logs/{node}.log")]);
    until("the lines", async || trace().stdout.matches("\"line\"").count() >= count).await;
    assert!(!stage.log_of(node).contains(attempt), "the id itself reached {node}");
    trace().lines().iter().map(|it| serde_json::from_str(it["line"].as_str().unwrap()).unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_failures_id_finds_its_own_lines_at_the_notary_and_no_others() {
    let mut stage = Stage::simulated(1, &[]);
    let other = stage.proved().await.capture.attestation.session.to_string();
    let failed = stage.prove("/no-such-page", &["--fail"]);
    let attempt = failed.json(1)["attempt"].as_str().unwrap().to_owned();
    assert!(failed.stderr.contains(&attempt), "{}", failed.stderr);
    let [line] = &traced(&stage, NOTARY, &attempt, 1).await[..] else { panic!("one session") };
    assert!(line["message"] == "attested" && line["session"] != other, "{line}");
    // A collector's quoting makes no difference.
    let quoted = json!({ "MESSAGE": line.to_string() }).to_string();
    assert_eq!(stage.run_with_input(&["trace", &attempt], &quoted).ok()["line"], quoted);
    stage.run(&["trace", &"0".repeat(32), "logs/notary-0.log"]).refused(1, "no line is of this attempt");

    // Each of a client's calls has an id of its own.
    stage.config.ticket = "forged".into();
    let (client, request) = (stage.client(), Request::new(&stage.bank.url("/")).unwrap());
    for _ in 0..2 {
        let error = client.prove(&request, &whole_body()).await.err().unwrap();
        let lines = traced(&stage, NOTARY, &error.attempt().unwrap().to_string(), 1).await;
        assert_eq!(Vec::from_iter(lines.iter().map(|it| &it["reason"])), ["ticket_invalid"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_logs_a_tag_with_the_connections_end_and_none_of_a_borrowers_text() {
    let stage = Stage::with_relays(1, &[], 1);
    stage.until_ready(RELAY).await;
    let relay = stage.cluster.node(RELAY).addr;
    let open = async |ticket: &str, host: &str, tag: Value| {
        let socket = TcpStream::connect(relay).await.unwrap();
        let (mut browser, _) = client_async(format!("ws://{relay}/"), socket).await.unwrap();
        let port = stage.bank.addr().port();
        let open = json!({"version": 1, "ticket": ticket, "host": host, "port": port, "tag": tag});
        browser.send(Message::text(open.to_string())).await.unwrap();
        let answer = browser.next().await.unwrap().unwrap();
        _ = browser.close(None).await;
        answer.is_text()
    };
    let (ticket, attempt) = (&stage.config.ticket, AttemptId::random());
    let planted = "planted\n{\"message\":\"a line of\"} ";
    for tag in [json!(planted), json!(format!("{}{planted}", attempt.tag())), json!({ planted: 1 })] {
        assert!(open(ticket, harbor::HOST, tag.clone()).await);
        assert!(!open(planted, harbor::HOST, tag).await);
    }
    for (ticket, host) in [(&**ticket, harbor::HOST), (ticket, "planted.test"), (planted, harbor::HOST)] {
        open(ticket, host, json!(attempt.tag().to_string())).await;
    }

    let lines = traced(&stage, RELAY, &attempt.to_string(), 3).await;
    let ends = HashSet::from_iter(lines.iter().map(|it| it["end"].as_str().unwrap()));
    assert_eq!(ends, HashSet::from(["done", "not_allowed", "ticket_invalid"]));
    let log = stage.log_of(RELAY);
    assert_eq!(log.matches("\"tag\"").count(), 3);
    assert!(["planted", harbor::HOST, ticket].iter().all(|text| !log.contains(text)), "{log}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_tickets_failures_fill_no_relays_log_and_hide_no_line_of_another_kind() {
    const RATION: usize = 6000;
    let began = Instant::now();
    let stage = Stage::with_relays(1, &[], 1);
    stage.until_ready(RELAY).await;
    let relay = stage.cluster.node(RELAY).addr;
    let open = async |host: &str, attempt: &AttemptId| {
        let socket = TcpStream::connect(relay).await.unwrap();
        let (mut browser, _) = client_async(format!("ws://{relay}/"), socket).await.unwrap();
        let (ticket, port, tag) = (&stage.config.ticket, stage.bank.addr().port(), attempt.tag().to_string());
        let open = json!({"version": 1, "ticket": ticket, "host": host, "port": port, "tag": tag});
        browser.send(Message::text(open.to_string())).await.unwrap();
        browser.next().await.unwrap().unwrap();
        browser
    };
    let [flood, honest] = [(); 2].map(|()| AttemptId::random());
    for _ in 0..RATION + 200 {
        // A reset leaves no port in use.
        open("other.test", &flood).await.get_ref().set_zero_linger().unwrap();
    }
    let is_logged = async || {
        _ = open(harbor::HOST, &honest).await.close(None).await;
        stage.log_of(RELAY).contains("\"done\"")
    };
    until("the honest connection's line", is_logged).await;
    let (lines, minutes) =
        (stage.log_of(RELAY).matches("not_allowed").count(), began.elapsed().as_secs() / 60);
    assert!((1..=RATION * (1 + minutes as usize)).contains(&lines), "{lines} lines");
}
