//! A stack of our own. A JVM's threads have 1 MiB, and a phone's less, which a session overflows.

use std::{panic, thread};

/// A thread with room for a session.
pub(crate) fn thread() -> thread::Builder {
    thread::Builder::new().stack_size(8 << 20)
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
