//! How old a proof may be.

use std::{str::FromStr, time::Duration};

use blindnotary_error::{Error, Kind, Result};

/// How long ago a session may have begun. The default is 24 hours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MaxAge {
    /// At most this long.
    Limit(Duration),
    /// At any time.
    Any,
}

impl Default for MaxAge {
    fn default() -> Self {
        Self::Limit(Duration::from_secs(24 * 3600))
    }
}

impl FromStr for MaxAge {
    type Err = Error;

    /// A bare number counts seconds.
    fn from_str(text: &str) -> Result<Self> {
        if text == "any" {
            return Ok(Self::Any);
        }
        let limit = text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text));
        limit.map(Self::Limit).map_err(|_| {
            Kind::Usage.error(format!("expected an age such as 15m, 24h, 30d or any, not {text:?}"))
        })
    }
}
