//! Counts the bytes that are exchanged with notaries, for one proof and for the whole client.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use futures::io::{AsyncRead, AsyncWrite};

/// Counts the bytes that streams carry each way.
#[derive(Default)]
pub struct Meter {
    up: AtomicU64,
    down: AtomicU64,
}

impl Meter {
    /// Counts a stream's bytes on each of the `meters`.
    pub fn wrap<S>(meters: [&Arc<Self>; 2], stream: S) -> Metered<S> {
        Metered { stream, meters: meters.map(Arc::clone) }
    }

    /// Bytes up, and bytes down.
    pub fn totals(&self) -> (u64, u64) {
        (self.up.load(Relaxed), self.down.load(Relaxed))
    }
}

/// A stream whose bytes are counted.
pub struct Metered<S> {
    stream: S,
    meters: [Arc<Meter>; 2],
}

fn count(totals: [&AtomicU64; 2], poll: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
    if let Poll::Ready(Ok(length)) = poll {
        for total in totals {
            total.fetch_add(length as u64, Relaxed);
        }
    }
    poll
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let Self { stream, meters } = self.get_mut();
        count(meters.each_ref().map(|meter| &meter.down), Pin::new(stream).poll_read(cx, buffer))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Self { stream, meters } = self.get_mut();
        count(meters.each_ref().map(|meter| &meter.up), Pin::new(stream).poll_write(cx, bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_close(cx)
    }
}
