//! A byte stream made of binary WebSocket messages.
//!
//! A browser can't pin the fleet's root in its own TLS, so it runs ours inside. The messages' edges
//! mean nothing. The request's path and origin are ignored: only the ticket, inside, gives authority.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::{SinkExt, StreamExt};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Bytes, Message};

use super::socket::{Envelope, Socket};

/// The longest message, either way.
const MAX_MESSAGE: usize = 128 * 1024;
/// How many messages without data one poll passes over before it lets other tasks run.
const MESSAGES_PER_POLL: usize = 32;

pub(crate) struct WebSocket {
    messages: WebSocketStream<Socket>,
    unread: Bytes,
}

impl WebSocket {
    pub async fn accept(socket: Socket) -> io::Result<Self> {
        let config = WebSocketConfig::default()
            .read_buffer_size(16 * 1024)
            .write_buffer_size(0)
            .max_write_buffer_size(2 * MAX_MESSAGE)
            .max_message_size(Some(MAX_MESSAGE))
            .max_frame_size(Some(MAX_MESSAGE));
        let mut messages = tokio_tungstenite::accept_async_with_config(socket, Some(config))
            .await
            .map_err(io::Error::other)?;
        // The handshake fails if anything was read past the request.
        messages.get_mut().expect(Envelope::WebSocket);
        Ok(Self { messages, unread: Bytes::new() })
    }

    pub(super) fn socket(&mut self) -> &mut Socket {
        self.messages.get_mut()
    }
}

impl AsyncRead for WebSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        for _ in 0..MESSAGES_PER_POLL {
            if !self.unread.is_empty() {
                let len = self.unread.len().min(buf.remaining());
                buf.put_slice(&self.unread.split_to(len));
                return Poll::Ready(Ok(()));
            }
            match ready!(self.messages.poll_next_unpin(cx)).transpose().map_err(io::Error::other)? {
                Some(Message::Binary(bytes)) => self.unread = bytes,
                Some(Message::Ping(_) | Message::Pong(_)) => {}
                Some(Message::Close(_)) | None => return Poll::Ready(Ok(())),
                Some(Message::Text(_) | Message::Frame(_)) => {
                    return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
                }
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }
}

impl AsyncWrite for WebSocket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.messages.poll_ready_unpin(cx)).map_err(io::Error::other)?;
        let taken = &buf[..buf.len().min(MAX_MESSAGE)];
        self.messages
            .start_send_unpin(Message::Binary(Bytes::copy_from_slice(taken)))
            .map_err(io::Error::other)?;
        Poll::Ready(Ok(taken.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.messages.poll_flush_unpin(cx).map_err(io::Error::other)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.messages.poll_close_unpin(cx).map_err(io::Error::other)
    }
}
