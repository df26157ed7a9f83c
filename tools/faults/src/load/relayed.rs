//! The way to a bank through one of the fleet's relays. The client's own code chooses the relay, and the rest
//! stands in for a browser's socket.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use blindnotary_client::{Error, Kind, Party, Platform};
use blindnotary_net::{Endpoint, web::Carrier};
use futures::{SinkExt, Stream, StreamExt, future::ok, stream::try_unfold};
use tokio::time::timeout;
use tokio_tungstenite::client_async;
use tokio_tungstenite::tungstenite::{self, Bytes, Message};
use tokio_util::io::{CopyToBytes, SinkWriter, StreamReader};

use super::{platform::Tapped, trip::Trip};

/// How often a relay that has been sent bytes is heard from, and how many of those times it may miss.
const HEARTBEAT: Duration = Duration::from_millis(250);
const MAX_MISSED: u32 = 5;

pub(super) async fn dial(trip: &Arc<Trip>) -> io::Result<Carrier> {
    let open = |url: String| async move { through(trip.clone(), url).await.map_err(down) };
    trip.relays.open(&Tapped(trip.clone()), open).await.map_err(io::Error::other)
}

async fn through(trip: Arc<Trip>, url: String) -> Result<Carrier> {
    let relay = Endpoint::parse(&url).map_err(anyhow::Error::msg)?;
    let address = tokio::net::lookup_host((relay.host, relay.port)).await?.next().context("no address")?;
    let (mut messages, _) = client_async(&url, trip.link.connect(address).await?).await?;
    let opening = serde_json::json!({
        "version": 1,
        "ticket": trip.shared.config.ticket,
        "host": harbor::HOST,
        "port": trip.bank().addr().port(),
        "heartbeat": true,
    });
    messages.send(Message::text(opening.to_string())).await?;
    ensure!(messages.next().await.transpose()? == Some(Message::text("alive")), "the relay refused");

    let (sink, stream) = messages.split();
    let has_written = Arc::new(AtomicBool::new(false));
    let reader = try_unfold((stream, has_written.clone()), async |(mut stream, has_written)| {
        Ok(next_bytes(&mut stream, &has_written).await?.map(|bytes| (bytes, (stream, has_written))))
    });
    let lost = move |cause: anyhow::Error| {
        io::Error::other(trip.relays.lost(&url, down(cause), Tapped(trip.clone()).now()))
    };
    let reader = reader.map(move |bytes| bytes.map_err(&lost));
    let writer = sink.sink_map_err(io::Error::other).with(move |bytes: Bytes| {
        has_written.store(true, Relaxed);
        ok::<_, io::Error>(Message::Binary(bytes))
    });
    Ok(Box::new(tokio::io::join(
        StreamReader::new(Box::pin(reader)),
        SinkWriter::new(CopyToBytes::new(writer)),
    )))
}

/// The server's next bytes, or none at the end of its stream.
async fn next_bytes(
    messages: &mut (impl Stream<Item = tungstenite::Result<Message>> + Unpin),
    has_written: &AtomicBool,
) -> Result<Option<Bytes>> {
    let mut missed = 0;
    loop {
        let Ok(message) = timeout(HEARTBEAT, messages.next()).await else {
            missed += u32::from(has_written.load(Relaxed));
            ensure!(missed < MAX_MISSED, "it stopped answering");
            continue;
        };
        match message.context("its connection broke")?? {
            Message::Binary(bytes) => return Ok(Some(bytes)),
            Message::Close(frame) => {
                ensure!(frame.is_some_and(|frame| u16::from(frame.code) == 1000), "it ended the connection");
                return Ok(None);
            }
            _ => missed = 0,
        }
    }
}

fn down(cause: anyhow::Error) -> Error {
    Error::new(Kind::Unreachable, Party::Relay, format!("a relay failed: {cause}")).transient()
}
