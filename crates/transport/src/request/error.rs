//! Why a request can't be sent.

use blindnotary_decisions::Error;

/// Why a request can't be sent. The messages never quote a header's value.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct RequestError(pub(crate) String);

impl From<RequestError> for Error {
    fn from(error: RequestError) -> Self {
        Self::usage(error)
    }
}

pub(crate) fn refuse<T>(message: impl Into<String>) -> Result<T, RequestError> {
    Err(RequestError(message.into()))
}
