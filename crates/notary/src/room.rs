//! The queue and its room, as a node's tasks share it.

use std::collections::HashMap;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Instant;

use blindnotary_log_client::{LogClient, REPORT_INTERVAL};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};

use crate::admission::{Admission, Full, Order, Request, Slot, TICK};
use crate::compute::Compute;
use crate::config::Capacity;

#[derive(Clone)]
pub(crate) struct Room {
    shared: Arc<Mutex<Shared>>,
    compute: Arc<Compute>,
    started: Instant,
    /// Told of each hello.
    asked: Arc<Notify>,
}

struct Shared {
    admission: Admission,
    /// Where each session hears its latest order.
    sessions: HashMap<Slot, watch::Sender<Option<Order>>>,
}

/// A hello's slot, which its session keeps. Dropping it frees the slot.
pub(crate) struct Booking {
    pub slot: Slot,
    /// The latest order. There is none while the hello waits.
    orders: watch::Receiver<Option<Order>>,
    room: Room,
}

impl Booking {
    /// Waits for the hello's turn, or its refusal.
    pub async fn turn(&mut self) -> Result<(), Full> {
        match *self.orders.wait_for(Option::is_some).await.expect("the sender lasts as long as the booking") {
            Some(Order::Refuse(full)) => Err(full),
            _ => Ok(()),
        }
    }

    /// Returns once the session's room has been given to another.
    pub async fn evicted(&mut self) {
        drop(self.orders.wait_for(|order| *order == Some(Order::Evict)).await);
    }
}

impl Drop for Booking {
    fn drop(&mut self) {
        let mut locked = self.room.lock();
        locked.leave(self.slot);
        locked.0.sessions.remove(&self.slot);
    }
}

/// The ledger, locked. Dropping it passes the ledger's orders on to the sessions.
pub(crate) struct Locked<'a>(MutexGuard<'a, Shared>);

impl Room {
    pub fn new(capacity: Capacity, compute: Arc<Compute>) -> Self {
        let shared = Shared { admission: Admission::new(capacity), sessions: HashMap::new() };
        Self { shared: Arc::new(Mutex::new(shared)), compute, started: Instant::now(), asked: Arc::default() }
    }

    /// The ledger, up to date.
    pub fn lock(&self) -> Locked<'_> {
        let runnable = self.compute.runnable();
        let mut locked = Locked(self.shared.lock());
        locked.advance(self.started.elapsed(), runnable);
        locked
    }

    /// Puts a hello in line.
    pub fn ask(&self, request: Request) -> Booking {
        let mut locked = self.lock();
        let slot = locked.ask(request);
        let (sender, orders) = watch::channel(None);
        locked.0.sessions.insert(slot, sender);
        self.asked.notify_one();
        Booking { slot, orders, room: self.clone() }
    }

    /// While the node is crowded, tells the log who comes, and hears which tenants are over their share.
    pub async fn share_demand(self, log: LogClient) {
        loop {
            let next = tokio::time::Instant::now() + REPORT_INTERVAL;
            let report = self.lock().take_demand();
            if let Some(report) = report
                && let Ok(heavy) = log.report_demand(report, next).await
            {
                self.lock().set_heavy(heavy);
            }
            tokio::time::sleep_until(next).await;
        }
    }

    /// Serves the queue for as long as the node runs.
    pub async fn keep(self) {
        loop {
            self.asked.notified().await;
            while self.lock().waiting() > 0 {
                tokio::time::sleep(TICK).await;
                self.lock().serve();
            }
        }
    }
}

impl Deref for Locked<'_> {
    type Target = Admission;

    fn deref(&self) -> &Admission {
        &self.0.admission
    }
}

impl DerefMut for Locked<'_> {
    fn deref_mut(&mut self) -> &mut Admission {
        &mut self.0.admission
    }
}

impl Drop for Locked<'_> {
    fn drop(&mut self) {
        for (slot, order) in self.take_orders() {
            if let Some(session) = self.0.sessions.get(&slot) {
                session.send_replace(Some(order));
            }
        }
    }
}
