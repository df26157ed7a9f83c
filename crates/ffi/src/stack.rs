//! A stack of our own. A JVM's threads have 1 MiB, and a phone's less, which a session overflows.

use std::{io, panic, thread};

use tokio::runtime::{Builder, Runtime};

/// A thread with room for a session.
pub(crate) fn thread() -> thread::Builder {
    thread::Builder::new().name("blindnotary".into()).stack_size(8 << 20)
}

/// A runtime for such a thread to block on. Its own threads only move bytes, and a session computes on another.
pub(crate) fn runtime() -> io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(2).enable_all().build()
}

/// Runs `work` on another thread, and waits for it.
pub(crate) fn on_own_stack<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| {
        let worker = thread().spawn_scoped(scope, work);
        worker
            .expect("the system has another thread")
            .join()
            .unwrap_or_else(|cause| panic::resume_unwind(cause))
    })
}
