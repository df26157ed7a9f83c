//! What the functions throw.

use std::sync::Arc;

use blindnotary_client::{ConfigError, Error, Party, RequestError};
use blindnotary_proof::{Change, Mismatch};
use serde::{Deserialize, Serialize};

/// A refusal of a proof, or a failure to make one. Its parts are those of the command's `--json`.
#[derive(Debug, Deserialize, Serialize, thiserror::Error, uniffi::Object)]
#[error("{}", .0.message)]
#[uniffi::export(Display)]
pub struct Failure(Box<Parts>);

#[derive(Debug, Deserialize, Serialize)]
struct Parts {
    kind: String,
    reason: Option<String>,
    party: String,
    advice: String,
    retry_after_ms: Option<u64>,
    message: String,
    mismatch: Option<Mismatch>,
    attempt: Option<String>,
    #[serde(default)]
    changes: Vec<Change>,
    #[serde(skip)]
    source: Option<Error>,
}

/// The failure that gave this text in `to_json`, perhaps in another process.
#[uniffi::export]
pub fn failure_from_json(text: String) -> Result<Arc<Failure>, Failure> {
    Ok(Arc::new(serde_json::from_str(&text).map_err(Error::usage)?))
}

#[uniffi::export]
impl Failure {
    /// All of its parts but the capture.
    pub fn to_json(&self) -> String {
        serde_json::json!(self).to_string()
    }

    /// What went wrong. From `verify`, `policy` means a genuine proof that isn't what was expected.
    pub fn kind(&self) -> String {
        self.0.kind.clone()
    }

    /// Which expectation is unmet, such as `bind`, or for a template's bound `unmet`.
    pub fn reason(&self) -> Option<String> {
        self.0.reason.clone()
    }

    /// Where and how a page departs from its template, as JSON with no text of the page. Pass it on only if the borrower
    /// agrees.
    pub fn mismatch(&self) -> Option<String> {
        self.0.mismatch.as_ref().map(|mismatch| serde_json::json!(mismatch).to_string())
    }

    /// The id by which a fleet's operator can find the failed call in the nodes' log lines. Pass it on only if the
    /// borrower agrees.
    pub fn attempt(&self) -> Option<String> {
        self.0.attempt.clone()
    }

    /// With the reason `changed`, each of the proof's changes, as a list in JSON.
    pub fn changes(&self) -> String {
        serde_json::json!(self.0.changes).to_string()
    }

    /// What had been fetched, for [`disclose`](crate::disclose). It holds the login, so keep it secret. If the
    /// attestation didn't arrive, pass it through `Prover.finish_capture` first.
    pub fn capture(&self) -> Option<Vec<u8>> {
        Some(self.0.source.as_ref()?.capture_file()?.to_vec())
    }

    /// `local`, `borrower`, `notary`, `log`, `server` or `relay`.
    pub fn party(&self) -> String {
        self.0.party.clone()
    }

    /// For a borrower: `retry`, `log_in_again`, `check_outcome`, `fix_input` or `give_up`.
    pub fn advice(&self) -> String {
        self.0.advice.clone()
    }

    /// How long to wait, where the advice is to retry.
    pub fn retry_after_ms(&self) -> Option<u64> {
        self.0.retry_after_ms
    }
}

impl From<blindnotary_proof::Error> for Failure {
    fn from(error: blindnotary_proof::Error) -> Self {
        let party = if error.kind() == "usage" { Party::Local } else { Party::Borrower };
        let mut failure = Self::from(Error::new(error.kind(), party, &error));
        failure.0.reason = error.reason.map(Into::into);
        failure.0.changes = error.changes.into();
        failure
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self(Box::new(Parts {
            kind: error.kind().into(),
            reason: error.reason().map(Into::into),
            party: serde_json::json!(error.party()).as_str().unwrap_or_default().into(),
            advice: error.advice().name().into(),
            retry_after_ms: error.retry_after().map(|wait| wait.as_millis() as u64),
            message: error.to_string(),
            mismatch: error.mismatch().cloned(),
            attempt: error.attempt().map(|id| id.to_string()),
            changes: Vec::new(),
            source: Some(error),
        }))
    }
}

impl From<RequestError> for Failure {
    fn from(error: RequestError) -> Self {
        Error::from(error).into()
    }
}

impl From<ConfigError> for Failure {
    fn from(error: ConfigError) -> Self {
        Error::from(error).into()
    }
}
