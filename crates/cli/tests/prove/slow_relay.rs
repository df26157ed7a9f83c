//! A proof through a real relay on a slow link, on the simulated clock.

use std::{net::SocketAddr, time::Duration};

use blindnotary_client::{Platform, Request};
use futures::{SinkExt, StreamExt, TryStreamExt};
use serde_json::json;
use testbed::clock;
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
};
use tokio_tungstenite::{client_async, tungstenite::Message};
use tokio_util::io::ReaderStream;

use crate::{puppet::Puppet, rig::Stage};

/// 2 Mbit/s.
const BYTE_TIME: Duration = Duration::from_micros(4);
const PAGE_BYTES: u32 = 32_768;

/// Stands in for a browser's socket, which hands over each of the relay's messages only once all of it has come.
async fn carry(client: TcpStream, relay: SocketAddr, opening: String, puppet: Puppet) {
    let socket = TcpStream::connect(relay).await.unwrap();
    [&client, &socket].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
    let (mut upward, mut downward) = client_async(format!("ws://{relay}"), socket).await.unwrap().0.split();
    upward.send(Message::text(opening)).await.unwrap();
    let (reader, mut writer) = client.into_split();
    tokio::spawn(ReaderStream::new(reader).map_ok(Message::Binary).err_into().forward(upward));
    while let Some(Ok(message)) = downward.next().await {
        puppet.sleep(BYTE_TIME * message.len() as u32).await;
        puppet.change(|world| world.relay_messages = world.relay_messages.map(|count| count + 1));
        match message {
            Message::Binary(bytes) => _ = writer.write_all(&bytes).await,
            Message::Close(_) => break,
            _ => {}
        }
    }
}

async fn follow_the_clock(puppet: Puppet) {
    let start = clock::now();
    loop {
        tokio::time::sleep(Duration::from_millis(10)).await;
        puppet.change(|world| world.now = clock::now() - start);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proof_outlives_a_slow_relay() {
    let is_simulated = clock::simulate();
    let stage = Stage::with_relays(2, &[], 1);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let way = listener.local_addr().unwrap();
    let native = stage.platform().resolve("*", way.port(), vec![way.ip()]);
    let (client, puppet) = stage.puppet_on(native, stage.both_notaries(), "", |_| {});
    puppet.change(|world| world.relay_messages = Some(1));
    tokio::spawn(follow_the_clock(puppet.clone()));

    let (host, port) = (stage.bank.host(), stage.bank.addr().port());
    let opening =
        json!({ "version": 1, "ticket": stage.config.ticket, "host": host, "port": port, "heartbeat": true });
    let (relay, watcher) = (stage.cluster.node("relay-0").addr, puppet.clone());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(carry(client, relay, opening.to_string(), watcher.clone()));
        }
    });

    let url = format!("https://{host}:{}/api/accounts?size={PAGE_BYTES}", way.port());
    let cookie = format!("{}; pad={}", stage.login.cookie, "x".repeat(1800));
    let request = Request::new(&url).unwrap().header("Cookie", &cookie).unwrap();
    let proved = puppet.show(stage.prove_with(&client, request)).finish().await.unwrap();
    stage.assert_shows_balance(&proved);
    assert!(proved.stats.elapsed >= BYTE_TIME * PAGE_BYTES, "the page took the slow way");
    assert!(proved.stats.attempts == 1 || !is_simulated, "{:?}", proved.stats.setbacks);
}
