//! Why a proof can't be made, or isn't accepted.

mod change;

use std::fmt::Display;

pub use change::{Change, Standing};

/// The check that failed. No retry helps with any of them, except a new session after
/// [`Kind::Incomplete`] or [`Kind::Tag`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The bytes aren't a proof or a capture of a known version, in its one encoding.
    Format,
    /// Something is beyond a stated limit.
    TooLarge,
    /// The notary's attestation isn't trusted, or is for another statement.
    Attestation,
    /// The transcript or a key isn't the one in the statement.
    Statement,
    /// The TLS handshake, or the server's certificate, isn't acceptable.
    Handshake,
    /// A record of the response isn't what the server sent.
    Tag,
    /// The request isn't exactly one plain HTTP/1.1 request for the expected host.
    Request,
    /// The server's bytes aren't exactly one HTTP response.
    Response,
    /// The response was cut short.
    Incomplete,
    /// Bytes are hidden that must be disclosed, or aren't what the proof says that they are.
    Disclosure,
    /// A selector is misspelled, matches nothing, or isn't established by the proof.
    Selector,
    /// The proof is genuine, but isn't what the lender expects.
    Policy,
    /// The proof would show a login.
    Credential,
    /// The caller's options are wrong.
    Usage,
}

impl Kind {
    /// An error of this kind.
    pub fn error(self, message: impl Display) -> Error {
        Error {
            kind: self,
            message: message.to_string(),
            missing: None,
            reason: None,
            field: None,
            mismatch: None,
            changes: Box::default(),
        }
    }

    /// Fails with `message` unless `holds`.
    pub fn unless(self, holds: bool, message: impl Display) -> Result<()> {
        if holds { Ok(()) } else { Err(self.error(message)) }
    }
}

/// A failed check. Its message may quote the page, so escape it for a terminal.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// The check that failed.
    pub kind: Kind,
    message: String,
    /// How many bytes an incomplete response lacks, if its framing says.
    pub missing: Option<u64>,
    /// A stable name for the cause within its kind, such as the expectation that is unmet.
    pub reason: Option<&'static str>,
    /// The name of the template's field that it is about.
    pub field: Option<String>,
    /// What a template's author may be told of it, if the borrower agrees.
    pub mismatch: Option<Box<Mismatch>>,
    /// With the reason `changed`, each of the proof's changes. Those that are accepted are here too, since changes combine.
    pub changes: Box<[Change]>,
}

/// Where and how a page departs from its template. It has no text of the page, and no outcome of a field's test.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Mismatch {
    /// The hash of the template without its lender's values, in hexadecimal.
    pub template: String,
    /// A JSON pointer into the template.
    pub place: String,
    /// The kind of failure, such as `missing` or `type`.
    pub kind: String,
    /// All that an author could learn from it, in English. Show it to the borrower before they agree. It isn't escaped.
    pub tells: String,
}

/// A value, or the check that failed.
pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    /// A stable name for [`Error::kind`](struct.Error.html#structfield.kind), for scripts.
    pub fn kind(&self) -> &'static str {
        match self.kind {
            Kind::Format => "format",
            Kind::TooLarge => "too_large",
            Kind::Attestation => "attestation",
            Kind::Statement => "statement",
            Kind::Handshake => "handshake",
            Kind::Tag => "bad_tag",
            Kind::Request => "request",
            Kind::Response => "response",
            Kind::Incomplete => "incomplete",
            Kind::Disclosure => "disclosure",
            Kind::Selector => "selector",
            Kind::Policy => "policy",
            Kind::Credential => "credential",
            Kind::Usage => "usage",
        }
    }

    /// A response that lacks `missing` bytes, if that is known.
    pub fn incomplete(missing: Option<u64>) -> Self {
        let by = missing.map(|missing| format!(" by {missing} bytes")).unwrap_or_default();
        Self { missing, ..Kind::Incomplete.error(format!("the server's response is cut short{by}")) }
    }

    /// Names the cause within its kind.
    pub fn because(self, reason: &'static str) -> Self {
        Self { reason: Some(reason), ..self }
    }

    /// Adds the report for the template's author.
    pub fn reporting(self, mismatch: Mismatch) -> Self {
        Self { mismatch: Some(mismatch.into()), ..self }
    }

    /// Adds the changes for which a proof is refused.
    pub fn listing(self, changes: Vec<Change>) -> Self {
        Self { changes: changes.into(), ..self }
    }

    /// Says which of a template's fields was being read.
    pub fn of_field(self, name: &str) -> Self {
        Self { field: Some(name.to_owned()), ..self.about(name) }
    }

    /// Puts what was being read before the message.
    pub fn about(self, subject: impl Display) -> Self {
        Self { message: format!("{subject}: {}", self.message), ..self }
    }
}
