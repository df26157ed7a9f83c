//! Which of a full listener's connections gives up its place.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::Instant;

/// A connection that has been quiet for less may have a request on its way.
const LEAST_IDLE: Duration = Duration::from_secs(1);

/// What one connection is doing.
pub(crate) struct Activity {
    /// None during a request, and once the connection has been dismissed.
    idle_since: Mutex<Option<Instant>>,
    /// Whether a response waits for the client to read on.
    is_sending: AtomicBool,
    dismissal: Notify,
}

impl Activity {
    /// Counts the connection as busy while `request` is answered.
    pub async fn during<T>(self: Arc<Self>, request: impl Future<Output = T>) -> T {
        *self.idle_since.lock() = None;
        let response = request.await;
        *self.idle_since.lock() = Some(Instant::now());
        response
    }

    /// Returns once another connection needs this one's place.
    pub async fn dismissed(&self) {
        self.dismissal.notified().await;
    }

    fn is_idle(&self) -> bool {
        let is_quiet = self.idle_since.lock().is_some_and(|since| since.elapsed() >= LEAST_IDLE);
        is_quiet && !self.is_sending.load(Ordering::Relaxed)
    }

    fn note_write<T>(&self, write: impl FnOnce() -> Poll<T>) -> Poll<T> {
        // Once the bytes have left, the client may use another connection before this thread runs again.
        self.idle_since.lock().iter_mut().for_each(|since| *since = Instant::now());
        let write = write();
        self.is_sending.store(write.is_pending(), Ordering::Relaxed);
        write
    }
}

/// A socket whose writes count as activity, since a response is made long before its last byte has left.
pub(crate) struct Watched(pub TcpStream, pub Arc<Activity>);

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, buf)
    }
}

impl AsyncWrite for Watched {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self(socket, activity) = self.get_mut();
        activity.note_write(|| Pin::new(socket).poll_write_vectored(cx, bufs))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}

/// The activity of each open connection.
#[derive(Default)]
pub(crate) struct Activities(Vec<Weak<Activity>>);

impl Activities {
    /// Follows a new connection until the result is dropped.
    pub fn add(&mut self) -> Arc<Activity> {
        let activity = Arc::new(Activity {
            idle_since: Some(Instant::now()).into(),
            is_sending: false.into(),
            dismissal: Notify::new(),
        });
        self.0.retain(|it| it.strong_count() > 0);
        self.0.push(Arc::downgrade(&activity));
        activity
    }

    /// Dismisses the connection that has been idle longest, if any is.
    pub fn dismiss_one(&self) {
        let open = self.0.iter().filter_map(Weak::upgrade);
        let idle = open.filter(|it| it.is_idle());
        if let Some(longest) = idle.min_by_key(|it| *it.idle_since.lock()) {
            *longest.idle_since.lock() = None;
            longest.dismissal.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_is_held_up_after_its_write_makes_no_connection_look_newer() {
        let mut activities = Activities::default();
        let [first, second] = [(); 2].map(|()| activities.add());
        _ = first.note_write(|| {
            let written = second.note_write(|| Poll::Ready(()));
            std::thread::sleep(Duration::from_millis(1));
            written
        });
        assert!(*first.idle_since.lock() <= *second.idle_since.lock());
    }
}
