//! A process's memory, CPU time and threads, from Linux's `/proc`. Elsewhere the figures are absent.

use std::fs;

/// A size in `/proc/PID/status`, such as `VmRSS:`.
pub fn status_mib(pid: i32, key: &str) -> Option<f64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib: f64 = status.split_once(key)?.1.split_whitespace().next()?.parse().ok()?;
    Some(kib / 1024.0)
}

/// The field of `/proc/PID/stat` with a process's own user time, numbered as in proc(5).
pub const UTIME: usize = 14;
/// The field with the user time of its children that have exited.
pub const CUTIME: usize = 16;

/// The user time in `field`, plus the system time that follows it.
pub fn stat_ms(pid: i32, field: usize) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let from_third = stat.rsplit_once(')')?.1.split_whitespace();
    let ticks: Option<f64> = from_third.skip(field - 3).take(2).map(|text| text.parse::<f64>().ok()).sum();
    Some(ticks? * 1e3 / rustix::param::clock_ticks_per_second() as f64)
}

/// Whether any thread of a process can still run, as it may for a while after SIGSTOP was sent.
pub fn has_running_thread(pid: i32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut statuses = threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok());
    statuses.any(|status| ["R", "S", "D"].iter().any(|state| status.contains(&format!("\nState:\t{state}"))))
}

/// Whether the kernel tells which processes a thread has started.
pub(crate) fn lists_children() -> bool {
    fs::exists("/proc/thread-self/children").unwrap_or(false)
}

/// Whether a thread of a process or its descendants runs, or waits for a core or a disk. One named `except` doesn't count.
pub(crate) fn is_busy(pid: &str, except: &str) -> bool {
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().any(|thread| {
        let read = |name| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
        let works = |(name, state): (&str, &str)| state.starts_with(['R', 'D']) && !name.ends_with(except);
        read("stat").rsplit_once(") ").is_some_and(works)
            || read("children").split_whitespace().any(|child| is_busy(child, except))
    })
}
