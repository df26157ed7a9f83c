//! Where idle compute threads sleep on Linux: all on one epoll instance, which also has the sessions' sockets.
//!
//! The thread that the kernel wakes for a socket thus runs its session, with no hand-over. The kernel picks
//! the thread that went to sleep last, so a light load stays on a few threads with warm caches.

use std::collections::HashMap;
use std::io::{self, Cursor, IoSlice};
use std::mem::{MaybeUninit, take};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};
use rustix::io::Errno;
use rustix::net::{RecvFlags, Shutdown};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::unix::pipe;

/// The bell's token. Sockets have the others.
const BELL: u64 = 0;
/// The most events that a thread takes at once.
const EVENTS: usize = 256;
/// The most bytes read at once. The TLS library asks for as few as 4,096.
const READ: usize = 64 * 1024;

pub(crate) struct Sleepers {
    epoll: OwnedFd,
    bell: OwnedFd,
    last_token: AtomicU64,
    readers: Mutex<HashMap<u64, Waker>>,
}

impl Sleepers {
    pub(super) fn new() -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        // Every write is an edge, so the counter is never read.
        epoll::add(&epoll, &bell, EventData::new_u64(BELL), EventFlags::IN | EventFlags::ET)?;
        Ok(Self { epoll, bell, last_token: BELL.into(), readers: Mutex::default() })
    }

    /// Ends one [`sleep`](Self::sleep), now or when the next begins.
    pub(super) fn ring(&self) {
        let _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
    }

    /// Waits for the bell or a socket, and returns the readers that can go on.
    pub(super) fn sleep(&self) -> Vec<Waker> {
        self.wait(None)
    }

    /// The readers that can go on now.
    pub(super) fn glance(&self) -> Vec<Waker> {
        self.wait(Some(&Timespec::default()))
    }

    fn wait(&self, timeout: Option<&Timespec>) -> Vec<Waker> {
        let mut events = [MaybeUninit::uninit(); EVENTS];
        // Only a signal makes this fail.
        let Ok((events, _)) = epoll::wait(&self.epoll, &mut events, timeout) else { return Vec::new() };
        let mut readers = self.readers.lock();
        events.iter().filter_map(|event| readers.remove(&event.data.u64())).collect()
    }
}

/// A connection whose arriving bytes wake a compute thread. Room to write still wakes the socket threads,
/// so that sending goes on while every compute thread is busy.
pub(crate) struct Attended {
    /// The socket, as the one kind of stream that Tokio watches only for room to write.
    stream: pipe::Sender,
    sleepers: Arc<Sleepers>,
    token: u64,
    /// Freed whenever the socket is empty, so a waiting session has no buffer.
    unread: Cursor<Vec<u8>>,
}

impl Attended {
    /// Takes over the connection. The caller then drops `stream`, or it would go on waking the socket threads.
    pub fn new(stream: &impl AsFd, sleepers: &Arc<Sleepers>) -> io::Result<Self> {
        let stream = pipe::Sender::from_owned_fd_unchecked(stream.as_fd().try_clone_to_owned()?)?;
        let token = sleepers.last_token.fetch_add(1, Ordering::Relaxed) + 1;
        epoll::add(&sleepers.epoll, &stream, EventData::new_u64(token), EventFlags::ONESHOT)?;
        Ok(Self { stream, sleepers: sleepers.clone(), token, unread: Cursor::default() })
    }

    /// Asks for one wake-up, so bytes that arrive while the session computes disturb nobody.
    fn wake_when_readable(&self, reader: &Waker) -> io::Result<()> {
        let _replaced = self.sleepers.readers.lock().insert(self.token, reader.clone());
        let once = EventFlags::IN | EventFlags::ONESHOT;
        Ok(epoll::modify(&self.sleepers.epoll, self, EventData::new_u64(self.token), once)?)
    }
}

impl Drop for Attended {
    fn drop(&mut self) {
        let _reader = self.sleepers.readers.lock().remove(&self.token);
    }
}

impl AsyncRead for Attended {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.position() == self.unread.get_ref().len() as u64 {
            let mut bytes = take(&mut self.unread).into_inner();
            bytes.clear();
            bytes.reserve_exact(READ);
            match rustix::net::recv(&*self, spare_capacity(&mut bytes), RecvFlags::empty()) {
                Ok(_) => self.unread = Cursor::new(bytes),
                Err(Errno::AGAIN) => {
                    self.wake_when_readable(cx.waker())?;
                    return Poll::Pending;
                }
                Err(error) => return Poll::Ready(Err(error.into())),
            }
        }
        Pin::new(&mut self.unread).poll_read(cx, buf)
    }
}

impl AsFd for Attended {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl AsyncWrite for Attended {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(rustix::net::shutdown(&*self, Shutdown::Write)?))
    }
}
