//! Where idle compute threads sleep on other systems than Linux. The socket threads wake the sessions there.

use std::io;
use std::task::Waker;

use parking_lot::{Condvar, Mutex};

#[derive(Default)]
pub(crate) struct Sleepers {
    rung: Mutex<bool>,
    bell: Condvar,
}

impl Sleepers {
    pub(super) fn new() -> io::Result<Self> {
        Ok(Self::default())
    }

    /// Ends one [`sleep`](Self::sleep), now or when the next begins.
    pub(super) fn ring(&self) {
        *self.rung.lock() = true;
        self.bell.notify_one();
    }

    /// Waits for the bell.
    pub(super) fn sleep(&self) -> Vec<Waker> {
        let mut rung = self.rung.lock();
        self.bell.wait_while(&mut rung, |rung| !*rung);
        *rung = false;
        Vec::new()
    }

    /// No readers wait here.
    pub(super) fn glance(&self) -> Vec<Waker> {
        Vec::new()
    }
}
