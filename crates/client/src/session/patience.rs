//! How long a server waits in the middle of a handshake.
//!
//! Nothing tells that in advance. But a slow link has greeted the server long before it can go on, so that connection is
//! left open, and shows it. No key exchange ever uses it.

use std::time::Duration;

use blindnotary_transport::{Platform, server::Server};
use futures::FutureExt;

/// The longest that the connection is kept. A bank allows 30 s.
pub const LONGEST_TRIAL: Duration = Duration::from_secs(20);

/// Leaves the server that `greeting` brings waiting. Each call of the result looks at it, and says how long it has been seen
/// to wait, or zero once it has hung up. Dropping the result hangs up.
pub fn try_out<'a, P: Platform>(
    greeting: impl Future<Output = Option<Server<'a, P>>>,
) -> impl FnMut() -> Duration {
    let (mut greeting, mut waiting, mut shown) = (Box::pin(greeting.fuse()), None, Duration::ZERO);
    move || {
        if let Some(greeted) = greeting.as_mut().now_or_never() {
            waiting = greeted;
        }
        waiting.take_if(|server| match server.receive().now_or_never() {
            Some(Ok([_, ..])) => false,
            // Its limit is then just what it has shown, which leaves no room for a forecast that falls short.
            Some(_) => {
                shown = Duration::ZERO;
                true
            }
            None => {
                shown = (server.platform.now() - server.connected).min(LONGEST_TRIAL);
                shown == LONGEST_TRIAL
            }
        });
        shown
    }
}
