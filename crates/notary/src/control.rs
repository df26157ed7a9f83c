//! What an operator's commands do to a notary.

use std::sync::Arc;

use blindnotary_net::control::{Call, Command, ControlReply};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::keys::Keys;

/// What an operator's commands act on.
#[derive(Clone)]
pub(crate) struct Controls {
    pub keys: Arc<Keys>,
    /// No more sessions are admitted.
    pub draining: CancellationToken,
    /// The last session has ended, and the key is erased.
    pub drained: CancellationToken,
    /// The commands that still need an answer.
    pub pending: TaskTracker,
}

impl Controls {
    /// Carries a command out, in a task that outlives the listener.
    pub fn obey(&self, call: Call) {
        let controls = self.clone();
        self.pending.spawn(async move {
            let answer = controls.answer(call.command).await;
            call.answer(&answer).await;
        });
    }

    async fn answer(&self, command: Command) -> ControlReply {
        match command {
            Command::Rotate => match self.keys.rotate().await {
                Ok(key) => ControlReply::Rotated(key),
                Err(error) => ControlReply::Failed(error.to_string()),
            },
            Command::Drain => {
                self.draining.cancel();
                self.drained.cancelled().await;
                ControlReply::Drained
            }
        }
    }
}
