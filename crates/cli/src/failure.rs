//! Why a command failed, whose doing it was, and the exit code that follows.

use std::{fmt, time::Duration};

use blindnotary_client::Advice;
pub use blindnotary_client::Party;
use serde::Serialize;

/// A failed command.
#[derive(Debug, Serialize)]
pub struct Failure {
    /// A stable name in snake case, for scripts.
    pub kind: &'static str,
    pub party: Party,
    pub message: String,
    /// Present where a retry can help.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
    /// What to do about it, for a failure of the borrower's library.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub advice: Option<&'static str>,
    /// Printed beside `error` in JSON, such as `"valid": false`.
    #[serde(skip)]
    pub beside: serde_json::Map<String, serde_json::Value>,
    #[serde(skip)]
    exit_code: u8,
}

impl Failure {
    /// A failure with exit code 1.
    pub fn new(kind: &'static str, party: Party, message: impl fmt::Display) -> Self {
        let message = message.to_string();
        Self {
            kind,
            party,
            message,
            retry_after_ms: None,
            advice: None,
            beside: Default::default(),
            exit_code: 1,
        }
    }

    /// A failure on this machine, with exit code 1.
    pub fn local(kind: &'static str, message: impl fmt::Display) -> Self {
        Self::new(kind, Party::Local, message)
    }

    /// Wrong usage, with exit code 2.
    pub fn usage(message: impl fmt::Display) -> Self {
        Self { exit_code: 2, ..Self::local("usage", message) }.advising(Advice::FixInput)
    }

    /// The log gave no answer, and may in a second.
    pub fn log_unavailable(cause: impl fmt::Display) -> Self {
        Self::new("log_unavailable", Party::Log, cause).retry_after(Duration::from_secs(1))
    }

    /// Says that a retry after `wait` can help, and sets exit code 75.
    pub fn retry_after(self, wait: Duration) -> Self {
        let retry_after_ms = Some(u64::try_from(wait.as_millis()).unwrap_or(u64::MAX));
        Self { retry_after_ms, exit_code: 75, ..self }
    }

    /// Sets an exit code that only one command has.
    pub fn exiting(self, exit_code: u8) -> Self {
        Self { exit_code, ..self }
    }

    /// Says what to do about it.
    pub fn advising(self, advice: Advice) -> Self {
        let retry_after_ms = match advice {
            Advice::Retry(wait) => Some(u64::try_from(wait.as_millis()).unwrap_or(u64::MAX)),
            _ => None,
        };
        Self { advice: Some(advice.name()), retry_after_ms, ..self }
    }

    /// For a local failure of a borrower's command, after a call that had these `effects`.
    pub fn after(self, effects: &blindnotary_client::Effects) -> Self {
        let error = effects.advise(blindnotary_client::Error::new(self.kind, self.party, self.message));
        Self { beside: self.beside, ..error.into() }
    }

    /// Adds a field beside `error` in the JSON output.
    pub fn with(mut self, name: &str, value: impl Into<serde_json::Value>) -> Self {
        self.beside.insert(name.to_owned(), value.into());
        self
    }

    /// What `--json` prints.
    pub fn to_json(&self) -> serde_json::Value {
        let mut fields = self.beside.clone();
        fields.insert("error".to_owned(), serde_json::json!(self));
        fields.into()
    }

    pub fn exit_code(&self) -> u8 {
        self.exit_code
    }
}

impl From<blindnotary_client::Error> for Failure {
    fn from(error: blindnotary_client::Error) -> Self {
        let failure = match error.cause() {
            // Exit code 2 invites a corrected run.
            blindnotary_client::Kind::Usage if error.advice() != Advice::CheckOutcome => Self::usage(&error),
            kind => Self::new(kind.name(), error.party(), &error),
        };
        let mut failure = failure.advising(error.advice());
        if let Some(mismatch) = error.mismatch().map(|it| serde_json::json!(it)) {
            failure.message += &format!(
                ". If you like, send the template's author this, which has no text of yours: {}",
                blindnotary_proof::escape(&mismatch.to_string())
            );
            failure = failure.with("mismatch", mismatch);
        }
        if error.is_refusal() { Self { exit_code: 75, ..failure } } else { failure }
    }
}
