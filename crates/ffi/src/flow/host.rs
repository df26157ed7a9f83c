//! The app's side of a flow.

use blindnotary_flow::Action;

/// Carries out a flow's actions.
#[uniffi::export(with_foreign)]
pub trait FlowHost: Send + Sync {
    /// Takes the JSON of one action. Begin anything slow and return, since the next action waits. Answer with the
    /// flow's `send`. Throwing has the effect of the event `failed`.
    fn act(&self, action: String) -> Result<(), HostError>;
}

/// What a host may throw. Any other exception is taken for one.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum HostError {
    /// An action couldn't be carried out.
    #[error("{reason}")]
    Failed {
        /// Why not. The borrower can read it under "Details".
        reason: String,
    },
}

impl From<uniffi::UnexpectedUniFFICallbackError> for HostError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Failed { reason: error.reason }
    }
}

pub(super) fn pass(host: &dyn FlowHost, action: &Action) -> Result<(), HostError> {
    host.act(serde_json::json!(action).to_string())
}
