//! Keeps a flow's connections from sending while a count of lost sessions is being stored, and after its end.

use std::{
    io,
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Context, Poll, Waker},
};

use futures::io::{AsyncRead, AsyncWrite};

/// Whether bytes may leave on the connections to notaries, relays and servers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Sockets {
    /// They may.
    #[default]
    Open,
    /// A count is being stored. Every write waits, since a notary could test a guess with it.
    Held,
    /// The flow is done with the login. Every write fails.
    Shut,
}

/// The state of all of one flow's connections. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Gate(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    sockets: Sockets,
    waiting: Vec<Waker>,
}

impl Gate {
    /// Once this returns, no write under the earlier state is in progress on any thread.
    pub fn set(&self, sockets: Sockets) {
        let earlier = std::mem::replace(&mut *self.state(), State { sockets, waiting: Vec::new() });
        earlier.waiting.into_iter().for_each(Waker::wake);
    }

    pub fn guard<S>(&self, stream: S) -> Gated<S> {
        Gated { stream, gate: self.clone() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A stream whose writes obey a flow.
pub struct Gated<S> {
    pub(crate) stream: S,
    gate: Gate,
}

impl<S: Unpin> Gated<S> {
    fn pass<T>(
        &mut self,
        cx: &mut Context<'_>,
        write: impl FnOnce(Pin<&mut S>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let mut state = self.gate.state();
        match state.sockets {
            Sockets::Open => write(Pin::new(&mut self.stream), cx),
            Sockets::Shut => Poll::Ready(Err(io::Error::other("the flow is over"))),
            Sockets::Held => {
                if !state.waiting.iter().any(|waker| waker.will_wake(cx.waker())) {
                    state.waiting.push(cx.waker().clone());
                }
                Poll::Pending
            }
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Gated<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.get_mut().stream).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Gated<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().pass(cx, |stream, cx| stream.poll_write(cx, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().pass(cx, S::poll_flush)
    }

    fn poll_close(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().pass(cx, S::poll_close)
    }
}

#[cfg(test)]
mod tests {
    use futures::{AsyncReadExt, AsyncWriteExt, FutureExt, executor::LocalPool, task::LocalSpawnExt};

    use super::*;

    #[test]
    fn every_held_write_leaves_when_the_gate_opens_and_none_when_it_shuts() {
        for (next, sent) in [(Sockets::Open, &b"guess"[..]), (Sockets::Shut, b"")] {
            let gate = Gate::default();
            gate.set(Sockets::Held);
            let mut pool = LocalPool::new();
            let mut writes = [(); 3].map(|()| {
                let mut socket = gate.guard(Vec::new());
                let write = async move { (socket.write_all(b"guess").await.is_ok(), socket.stream) };
                pool.spawner().spawn_local_with_handle(write).unwrap()
            });
            pool.run_until_stalled();
            assert!(writes.iter_mut().all(|write| write.now_or_never().is_none()));
            gate.set(next);
            pool.run_until_stalled();
            for write in writes {
                assert_eq!(write.now_or_never(), Some((next == Sockets::Open, sent.to_vec())));
            }
        }
    }

    #[test]
    fn a_held_connection_still_hears_its_peer() {
        let gate = Gate::default();
        gate.set(Sockets::Held);
        let mut heard = Vec::new();
        gate.guard(&b"alive"[..]).read_to_end(&mut heard).now_or_never().unwrap().unwrap();
        assert_eq!(heard, b"alive");
    }
}
