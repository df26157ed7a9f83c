//! Which of a full listener's connections gives up its place.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// A connection that has been quiet for less may have a request on its way.
const LEAST_IDLE: Duration = Duration::from_secs(1);

/// What one connection is doing.
pub(crate) struct Activity {
    /// None during a request, and once the connection has been dismissed.
    idle_since: Mutex<Option<Instant>>,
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
}

/// The activity of each open connection.
#[derive(Default)]
pub(crate) struct Activities(Vec<Weak<Activity>>);

impl Activities {
    /// Follows a new connection until the result is dropped.
    pub fn add(&mut self) -> Arc<Activity> {
        let activity =
            Arc::new(Activity { idle_since: Some(Instant::now()).into(), dismissal: Notify::new() });
        self.0.retain(|it| it.strong_count() > 0);
        self.0.push(Arc::downgrade(&activity));
        activity
    }

    /// Dismisses the connection that has been idle longest, if any is.
    pub fn dismiss_one(&self) {
        let open = self.0.iter().filter_map(Weak::upgrade);
        let idle = open.filter(|it| it.idle_since.lock().is_some_and(|since| since.elapsed() >= LEAST_IDLE));
        if let Some(longest) = idle.min_by_key(|it| *it.idle_since.lock()) {
            *longest.idle_since.lock() = None;
            longest.dismissal.notify_one();
        }
    }
}
