//! How a notary's threads share a core.

/// Keeps this thread, and all that it starts, from interrupting another when it wakes.
///
/// On a full core the thread with the sockets then waits a few milliseconds for its turn, and serves all that has come
/// meanwhile. That spares three quarters of the context switches (journal/cheaper-proofs.md). An idle core runs it at once.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code, reason = "neither the standard library nor rustix has this call")]
pub fn take_turns() {
    // A policy that the operator chose stays. If the kernel refuses, the threads only switch more often.
    // SAFETY: both calls concern this thread alone, and the second only reads the parameter.
    unsafe {
        if libc::sched_getscheduler(0) == libc::SCHED_OTHER {
            libc::sched_setscheduler(0, libc::SCHED_BATCH, &libc::sched_param { sched_priority: 0 });
        }
    }
}

/// Other systems keep their own policy.
#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn take_turns() {}
