//! A simulated clock for real processes. It moves only while every thread of a test, and of all that it has started,
//! is asleep. So computing, syncing a disk and waiting for a core take no time, and a timer fires only where it would
//! on a very fast machine. It runs ahead of real time only by a [`leap`].
//!
//! It needs Linux with glibc. Elsewhere this clock is the real one.

use std::os::fd::AsRawFd;
use std::process::{self, Command};
use std::sync::{LazyLock, Mutex, OnceLock};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{env, fs::File, thread};

use crate::procfs;

const TICK: Duration = Duration::from_millis(20);
/// The name of the thread that moves the clock.
const TICKER: &str = "testbed-clock";
const LIBRARY: Option<&str> = option_env!("CLOCK_LIBRARY");

/// Its length is the time. See `preload.rs`.
static FILE: OnceLock<File> = OnceLock::new();

/// Simulates the clock for the rest of this test, and tells whether it can. Call it before starting a cluster.
///
/// # Panics
///
/// Unless the test has a process to itself, as cargo-nextest gives. On the real clock some tests couldn't fail.
pub fn simulate() -> bool {
    let is_alone = env::var("NEXTEST_EXECUTION_MODE").is_ok_and(|mode| mode == "process-per-test");
    if LIBRARY.is_some() && procfs::lists_children() {
        assert!(is_alone, "this test needs a process to itself: run it with `cargo nextest run`");
        FILE.get_or_init(start);
    }
    FILE.get().is_some()
}

fn start() -> File {
    let file = tempfile::tempfile().unwrap();
    let dial = file.try_clone().unwrap();
    advance(&dial, now());
    let tick = move || {
        loop {
            thread::sleep(TICK);
            // A look may miss work that passes between threads just then. It never misses one that waits for a core.
            if !procfs::is_busy(&process::id().to_string(), TICKER) {
                advance(&dial, TICK);
            }
        }
    };
    thread::Builder::new().name(TICKER.into()).spawn(tick).unwrap();
    file
}

fn advance(file: &File, by: Duration) {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock().unwrap();
    file.set_len(file.metadata().unwrap().len() + by.as_millis() as u64).unwrap();
}

/// Moves the simulated clock ahead at once. A program finds its timers due when it next wakes.
pub fn leap(by: Duration) {
    advance(FILE.get().expect("the clock is simulated"), by);
}

/// Puts a command, and all that it starts, on this clock.
pub fn impose(command: &mut Command) -> &mut Command {
    let (Some(file), Some(library)) = (FILE.get(), LIBRARY) else { return command };
    let path = format!("/proc/{}/fd/{}", process::id(), file.as_raw_fd());
    command.env("LD_PRELOAD", library).env("TESTBED_CLOCK", path)
}

/// The least that is worth sleeping in a program on this clock. A timer that is set again and again for less would
/// keep its thread busy, and so stop the clock for good.
#[cfg(target_os = "linux")]
pub(crate) static LEAST_SLEEP: LazyLock<Duration> =
    LazyLock::new(|| env::var_os("TESTBED_CLOCK").map_or(Duration::ZERO, |_| TICK));

/// The time since 1970. It never goes back.
pub fn now() -> Duration {
    static ORIGIN: LazyLock<(Duration, Instant)> =
        LazyLock::new(|| (UNIX_EPOCH.elapsed().unwrap(), Instant::now()));
    match FILE.get() {
        Some(file) => Duration::from_millis(file.metadata().unwrap().len()),
        None => ORIGIN.0 + ORIGIN.1.elapsed(),
    }
}

/// Waits on this clock.
pub async fn sleep(duration: Duration) {
    let end = now().saturating_add(duration);
    tokio::time::sleep(duration).await;
    while now() < end {
        tokio::time::sleep(end.saturating_sub(now())).await;
    }
}
