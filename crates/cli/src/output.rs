//! Results go to standard output, progress and errors to standard error.

use std::{
    fmt::Display,
    io::{self, Write},
    process::ExitCode,
};

pub use blindnotary_proof::escape;
use serde::Serialize;

use crate::failure::{Failure, Party};

/// Where a command prints, and in which form.
pub struct Output {
    json: bool,
}

impl Output {
    pub fn new(json: bool) -> Self {
        Self { json }
    }

    /// Whether `--json` was given.
    pub fn is_json(&self) -> bool {
        self.json
    }

    /// Prints a result: `value` on one line under `--json`, else `text`.
    pub fn result(&self, value: &impl Serialize, text: impl Display) -> Result<(), Failure> {
        if self.json { self.json_line(value) } else { self.line(text) }
    }

    /// Prints `value` as one line of JSON, with or without `--json`.
    pub fn json_line(&self, value: &impl Serialize) -> Result<(), Failure> {
        self.line(serde_json::to_string(value).map_err(|error| Failure::local("output", error))?)
    }

    /// Prints a line as it is. Pass other people's text through [`escape`] first.
    pub fn line(&self, text: impl Display) -> Result<(), Failure> {
        writeln!(io::stdout().lock(), "{text}")
            .map_err(|error| Failure::local("output", format!("can't write to standard output: {error}")))
    }

    /// Prints a remark for people on standard error, as it is.
    pub fn note(&self, text: impl Display) {
        // There is nowhere left to report a closed standard error.
        let _ = writeln!(io::stderr().lock(), "{text}");
    }

    /// Reports a failure, and returns its exit code.
    pub fn fail(&self, failure: &Failure) -> ExitCode {
        if self.json {
            let _ = self.json_line(&failure.to_json());
        }
        self.note(format_args!("error: {}", escape(&failure.message)));
        // The nodes' lines say nothing of the borrower's own mistakes.
        if let Some(id) = failure.beside.get("attempt").and_then(|id| id.as_str())
            && (failure.party != Party::Local || failure.kind == "timeout")
        {
            self.note(format_args!("If you like, give the fleet's operator this attempt's id: {id}"));
        }
        if let Some(wait) = failure.retry_after_ms {
            self.note(format_args!("Try again in {:.1} s.", wait as f64 / 1000.0));
        }
        ExitCode::from(failure.exit_code())
    }
}
