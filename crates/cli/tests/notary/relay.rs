//! An enrolled relay's list of servers.

use std::fs;

use futures::{SinkExt, StreamExt};
use serde_json::json;
use tokio::net::TcpStream;
use tokio_tungstenite::{client_async, tungstenite::Message};

use crate::rig::{Stage, until};

#[tokio::test]
async fn a_relay_follows_its_list_without_a_restart_and_keeps_it_through_a_broken_file() {
    let flags = ["--relays=1", "--allow=*.pay.test:1", "--resolve=*.pay.test:1:127.0.0.1"];
    let stage = Stage::with_flags(1, &[], flags.map(String::from).to_vec());
    let relay = stage.cluster.node("relay-0");
    let client: toml::Table = fs::read_to_string(stage.cluster.path("client.toml")).unwrap().parse().unwrap();
    let allows = async |host: &str| {
        let socket = TcpStream::connect(relay.addr).await.unwrap();
        let (mut browser, _) = client_async(format!("ws://{}/", relay.addr), socket).await.unwrap();
        let open = json!({"version": 1, "ticket": client["ticket"], "host": host, "port": 1});
        browser.send(Message::text(open.to_string())).await.unwrap();
        browser.next().await.unwrap().unwrap() == Message::text("ready")
    };
    until("an employer is allowed", async || allows("acme.pay.test").await).await;
    assert!(!allows("pay.test").await && !allows("acme.wages.test").await);

    let settings = fs::read_to_string(relay.config()).unwrap();
    fs::write(relay.config(), settings.replace("allow", "alow")).unwrap();
    until("a warning", async || fs::read_to_string(&relay.log).unwrap().contains("keeping the list")).await;
    until("it is still allowed", async || allows("acme.pay.test").await).await;

    fs::write(relay.config(), settings.replace("pay.test", "wages.test")).unwrap();
    until("the new list", async || allows("acme.wages.test").await).await;
    assert!(!allows("acme.pay.test").await);
}
