//! Servers under a low limit on open files: they refuse or make room, and never fall silent.

use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use blindnotary_trust::{Ticket, testing::Fleet};
use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use testbed::Verifier;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;
use tokio_tungstenite::{client_async, tungstenite::Message};

const FILES: usize = 256;
const PATIENCE: Duration = Duration::from_secs(60);

fn limited() -> Command {
    let mut command = Command::new("sh");
    command.args([
        "-c",
        &format!("ulimit -n {FILES}; exec \"$0\" \"$@\""),
        env!("CARGO_BIN_EXE_blindnotary"),
    ]);
    command
}

#[test]
fn the_service_answers_beside_more_idle_connections_than_it_has_files() {
    let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/v4-neighbours");
    let flags =
        "--trust trust.json --cacert ca.pem --allow-v2-template --allow-open-template --template list.json";
    let service = Verifier::start_by(limited(), &dir, flags.split(' ')).unwrap();
    let _idle = Vec::from_iter((0..FILES + 10).map(|_| TcpStream::connect(service.addr()).unwrap()));
    let answer = testbed::http_get(service.addr(), "/healthz", PATIENCE).unwrap();
    assert!(answer.starts_with(b"HTTP/1.1 200") || answer.starts_with(b"HTTP/1.0 200"));
    let proof = std::fs::read(dir.join("list.proof")).unwrap();
    assert_eq!(service.connect().unwrap().verify("bind=loan+7", &proof).unwrap().0, 200);
}

#[tokio::test]
async fn a_full_relay_says_busy_and_can_still_dial_for_all_that_it_admitted() {
    let (fleet, dir) = (Fleet::new(), tempfile::tempdir().unwrap());
    std::fs::write(dir.path().join("trust.json"), fleet.trust().to_json()).unwrap();
    let bank = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = bank.local_addr().unwrap().port();
    let line = format!(
        "relay --json --listen 127.0.0.1:0 --trust trust.json --allow bank.test:{port} --resolve bank.test:{port}:127.0.0.1"
    );
    let mut command = limited();
    command.args(line.split(' ')).current_dir(&dir).env("BLINDNOTARY_TETHERED", "1");
    let mut relay = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let started = BufReader::new(relay.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let addr = serde_json::from_str::<Value>(&started).unwrap()["addr"].as_str().unwrap().to_owned();

    let mut admitted = Vec::new();
    let refusal = loop {
        let ticket = Ticket::mint(&fleet.issuer, &format!("tenant-{}", admitted.len()), 1 << 35).unwrap();
        let open = async {
            let socket = tokio::net::TcpStream::connect(&addr).await.unwrap();
            let (mut browser, _) = client_async(format!("ws://{addr}/"), socket).await.unwrap();
            let open = json!({"version": 1, "ticket": ticket, "host": "bank.test", "port": port});
            browser.send(Message::text(open.to_string())).await.unwrap();
            (browser.next().await.unwrap().unwrap(), browser)
        };
        match timeout(PATIENCE, open).await.expect("the relay answers") {
            (Message::Close(frame), _) => break frame.unwrap(),
            (_, browser) => admitted.push(browser),
        }
    };
    assert!(refusal.reason.contains("the relay is full"), "{refusal}");
    assert_eq!(admitted.len(), FILES / 4);

    let mut dialled = Vec::new();
    for browser in &mut admitted {
        browser.send(Message::binary(&b"?"[..])).await.unwrap();
        let (mut server, _) = timeout(PATIENCE, bank.accept()).await.expect("the relay dials").unwrap();
        assert_eq!(server.read_u8().await.unwrap(), b'?');
        server.write_u8(b'!').await.unwrap();
        dialled.push(server);
    }
    relay.wait().unwrap();
}
