//! What the module's functions return and throw.

use std::fmt::Display;

use blindnotary_client::{Advice, Budget, Error, Party, Proved};
use serde_json::{Value, json};
use wasm_bindgen::prelude::*;

use crate::shapes::{FailureFacts, ProofFacts};

/// A result or a failure, with the files that came of it.
#[wasm_bindgen]
#[derive(Default)]
pub struct Outcome {
    fields: Value,
    proof: Vec<u8>,
    capture: Vec<u8>,
    body: Option<Vec<u8>>,
}

/// An [`Outcome`] that is thrown.
pub type Failure = Outcome;

#[wasm_bindgen]
impl Outcome {
    /// The fields, as JSON.
    pub fn json(&self) -> String {
        self.fields.to_string()
    }

    /// Takes the proof out. It is empty if there is none.
    pub fn proof(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.proof)
    }

    /// Takes the capture out. It is empty if there is none.
    pub fn capture(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.capture)
    }

    /// Takes out the bytes of the response's body, if a verified proof shows all of them.
    pub fn body(&mut self) -> Option<Vec<u8>> {
        self.body.take()
    }
}

impl Outcome {
    pub(crate) fn new(fields: Value, proof: Vec<u8>, capture: Vec<u8>) -> Self {
        Self { fields, proof, capture, body: None }
    }

    pub(crate) fn with_body(self, body: Option<&[u8]>) -> Self {
        Self { body: body.map(<[u8]>::to_vec), ..self }
    }

    /// A failure with these facts, and with the capture that `error` may hold.
    pub(crate) fn failure(error: &Error, facts: FailureFacts) -> Failure {
        let mut fields = json!(facts);
        fields["message"] = error.to_string().into();
        Self::new(fields, Vec::new(), error.capture_file().map(|file| file.to_vec()).unwrap_or_default())
    }

    /// What came of proving, with the count of a budget that the caller keeps.
    pub(crate) fn of_proof<Kept, File: AsRef<[u8]>>(
        proved: Result<Proved<Kept>, Error>,
        file: impl FnOnce(&Kept) -> File,
        budget: Option<&Budget>,
    ) -> Result<Self, Failure> {
        let sessions_lost = budget.map(Budget::spent);
        let failed = |error| Self::failure(&error, FailureFacts { sessions_lost, ..facts_of(&error) });
        let Proved { proof, verified, capture, stats } = proved.map_err(failed)?;
        let capture = file(&capture).as_ref().to_vec();
        let facts = ProofFacts {
            view: verified.report().map_err(|error| Self {
                capture: capture.clone(),
                ..failed(stats.effects.advise(error.into()))
            })?,
            session: verified.session().to_string(),
            log_index: verified.log_index(),
            attempts: stats.attempts,
            sessions_lost,
            // A notary can fail two sessions and serve the third, and the next call may be another process's.
            advice: stats.advice().map(Advice::name),
            bytes_up: stats.bytes_up,
            bytes_down: stats.bytes_down,
            seconds: stats.elapsed.as_secs_f64(),
        };
        Ok(Self::new(json!(facts), proof, capture))
    }

    /// A verifier's refusal.
    pub(crate) fn refusal(cause: blindnotary_proof::Error) -> Failure {
        let error = Error::new(cause.kind(), Party::Borrower, &cause);
        let changes = (!cause.changes.is_empty()).then(|| cause.changes.into());
        Self::failure(&error, FailureFacts { reason: cause.reason, changes, ..facts_of(&error) })
    }
}

pub fn facts_of(error: &Error) -> FailureFacts<'_> {
    FailureFacts {
        kind: error.kind(),
        party: error.party(),
        advice: error.advice().name(),
        retry_after_ms: error.retry_after().map(|wait| wait.as_millis() as u64),
        reason: error.reason(),
        field: error.field(),
        mismatch: error.mismatch().map(Into::into),
        tells: error.mismatch().map(|it| it.tells.as_str()),
        attempt: error.attempt().map(|id| id.to_string()),
        changes: None,
        mistakes: None,
        sessions_lost: None,
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::failure(&error, facts_of(&error))
    }
}

impl From<blindnotary_proof::Error> for Failure {
    fn from(error: blindnotary_proof::Error) -> Self {
        Error::from(error).into()
    }
}

pub fn usage(cause: impl Display) -> Failure {
    Error::usage(cause).into()
}
