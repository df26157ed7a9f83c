//! What the module's functions return and throw.

use std::fmt::Display;

use blindnotary_client::{Advice, Budget, Error, Party, Proved};
use blindnotary_proof::{Capture, TemplateCapture};
use serde_json::{Value, json};
use wasm_bindgen::prelude::*;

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

    /// Adds a field, if there is a value for it.
    pub(crate) fn with(mut self, name: &str, value: Option<impl Into<Value>>) -> Self {
        if let Some(value) = value {
            self.fields[name] = value.into();
        }
        self
    }

    /// What came of proving, with the count of a budget that the caller keeps.
    pub(crate) fn of_proof<Kept, File: AsRef<[u8]>>(
        proved: Result<Proved<Kept>, Error>,
        file: impl FnOnce(&Kept) -> File,
        budget: Option<&Budget>,
    ) -> Result<Self, Failure> {
        let counting = |outcome: Self| outcome.with("sessionsLost", budget.map(Budget::spent));
        let Proved { proof, verified, capture, stats } = proved.map_err(|error| counting(error.into()))?;
        let fields = json!({
            "view": verified.report()?,
            "session": verified.session(),
            "logIndex": verified.log_index(),
            "attempts": stats.attempts,
            "bytesUp": stats.bytes_up,
            "bytesDown": stats.bytes_down,
            "seconds": stats.elapsed.as_secs_f64(),
        });
        // A notary can fail two sessions and serve the third, and the next call may be another process's.
        let advice = (budget.is_none() && stats.sessions_lost > 0).then(|| Advice::LogInAgain.name());
        Ok(counting(Self::new(fields, proof, file(&capture).as_ref().to_vec())).with("advice", advice))
    }

    /// A verifier's refusal.
    pub(crate) fn refusal(error: blindnotary_proof::Error) -> Failure {
        Self::from(Error::new(error.kind(), Party::Borrower, &error)).with("reason", error.reason)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let fields = json!({
            "kind": error.kind(),
            "party": error.party(),
            "advice": error.advice().name(),
            "message": error.to_string(),
        });
        let capture = error
            .capture()
            .map(Capture::to_bytes)
            .or(error.template_capture().map(TemplateCapture::to_bytes));
        Self::new(fields, Vec::new(), capture.map(|file| file.to_vec()).unwrap_or_default())
            .with("reason", error.reason())
            .with("field", error.field())
            .with("retryAfterMs", error.retry_after().map(|wait| wait.as_millis() as u64))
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
