//! The way to a bank through one of the fleet's relays. The client's own code chooses the relay and gives it up.
//! The rest stands in for a browser's socket.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use blindnotary_client::{Error, Kind, Party, Platform};
use blindnotary_net::{Endpoint, web::Carrier};
use futures::{Sink, SinkExt, Stream, StreamExt, channel::mpsc, sink, stream::try_unfold};
use tokio::io::AsyncWrite;
use tokio_tungstenite::client_async;
use tokio_tungstenite::tungstenite::{self, Bytes, Message};
use tokio_util::io::{CopyToBytes, SinkWriter, StreamReader};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::{platform::Tapped, trip::Trip};

/// What the client may see of a connection to a relay, and do to it.
#[derive(Default)]
pub(super) struct Relayed {
    pub messages: AtomicU64,
    pub left: CancellationToken,
}

pub(super) async fn dial(trip: &Arc<Trip>) -> io::Result<(Carrier, Arc<Relayed>)> {
    let open = |url: String| async move { through(trip.clone(), url).await.map_err(down) };
    trip.relays.open(&Tapped(trip.clone()), open).await.map_err(io::Error::other)
}

async fn through(trip: Arc<Trip>, url: String) -> Result<(Carrier, Arc<Relayed>)> {
    let relay = Endpoint::parse(&url).map_err(anyhow::Error::msg)?;
    let address = tokio::net::lookup_host((relay.host, relay.port)).await?.next().context("no address")?;
    let (mut messages, _) = client_async(&url, trip.link.connect(address).await?).await?;
    let opening = serde_json::json!({
        "version": 1,
        "ticket": trip.config().ticket,
        "host": harbor::HOST,
        "port": trip.bank().addr().port(),
        "heartbeat": true,
    });
    messages.send(Message::text(opening.to_string())).await?;
    ensure!(messages.next().await.transpose()? == Some(Message::text("alive")), "the relay refused");

    let (sink, stream) = messages.split();
    let relayed = Arc::new(Relayed { messages: 1.into(), ..Relayed::default() });
    let reader = try_unfold((stream, relayed.clone()), async |(mut stream, relayed)| {
        let bytes = relayed.left.run_until_cancelled(next_bytes(&mut stream, &relayed)).await;
        Ok(bytes.context("it stopped answering")??.map(|bytes| (bytes, (stream, relayed))))
    });
    // A browser's socket takes in messages whether or not anybody reads.
    let (sender, received) = mpsc::unbounded();
    let pump = AbortOnDropHandle::new(tokio::spawn(reader.map(Ok).forward(sender)));
    let lost = move |cause: anyhow::Error| {
        io::Error::other(trip.relays.lost(&url, down(cause), Tapped(trip.clone()).now()))
    };
    let reader = received.inspect(move |_| _ = &pump).map(move |bytes| bytes.map_err(&lost));
    let stream = tokio::io::join(StreamReader::new(Box::pin(reader)), writer(sink));
    Ok((Box::new(stream), relayed))
}

/// Sends bytes as messages. As in a browser, no write fails: only a read finds that the connection has broken.
fn writer(messages: impl Sink<Message> + Unpin) -> impl AsyncWrite + Unpin {
    let bytes = sink::unfold(messages, |mut messages, bytes| async move {
        messages.send(Message::Binary(bytes)).await.ok();
        io::Result::Ok(messages)
    });
    SinkWriter::new(CopyToBytes::new(Box::pin(bytes)))
}

/// The server's next bytes, or none at the end of its stream.
async fn next_bytes(
    messages: &mut (impl Stream<Item = tungstenite::Result<Message>> + Unpin),
    relayed: &Relayed,
) -> Result<Option<Bytes>> {
    loop {
        let message = messages.next().await;
        relayed.messages.fetch_add(1, Relaxed);
        match message.context("its connection broke")?? {
            Message::Binary(bytes) => return Ok(Some(bytes)),
            Message::Close(frame) => {
                ensure!(frame.is_some_and(|frame| u16::from(frame.code) == 1000), "it ended the connection");
                return Ok(None);
            }
            _ => {}
        }
    }
}

fn down(cause: anyhow::Error) -> Error {
    Error::new(Kind::Unreachable, Party::Relay, format!("a relay failed: {cause}")).transient()
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio_tungstenite::{WebSocketStream, tungstenite::protocol::Role};

    use super::*;

    #[tokio::test]
    async fn the_client_may_keep_writing_to_a_relay_that_has_died() {
        let (near, far) = tokio::io::duplex(64);
        let mut writer = writer(WebSocketStream::from_raw_socket(near, Role::Client, None).await);
        let mut relay = WebSocketStream::from_raw_socket(far, Role::Server, None).await;
        let mut send = async |bytes: &[u8]| {
            writer.write_all(bytes).await?;
            writer.flush().await
        };
        send(b"hello").await.unwrap();
        assert_eq!(relay.next().await.unwrap().unwrap(), Message::binary("hello"));

        drop(relay);
        send(b"key exchange").await.unwrap();
        send(b"finished").await.unwrap();
    }
}
