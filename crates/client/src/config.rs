//! `client.toml`: what a borrower needs to reach a fleet.

use std::fmt;

use blindnotary_decisions::{Error, Kind, Party};
use blindnotary_trust::PublicKey;
use serde::{Deserialize, Serialize};

const VERSION: u32 = 1;

/// The contents of `client.toml`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    version: u32,
    /// The fleet's root public key, spelled as in `trust.json`.
    pub root: String,
    /// Notaries to start from, as `HOST:PORT`. Any one that answers leads to the others.
    pub notaries: Vec<String>,
    /// Log replicas, as `HOST:PORT`, for the commands that read the log.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replicas: Vec<String>,
    /// Relays, as URLs, through which a browser reaches servers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<String>,
    /// The keys of revoked members. A notary that has one, or has its lease from one, is told nothing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revoked: Vec<PublicKey>,
    /// The marketplace's ticket.
    pub ticket: String,
}

/// Why a configuration can't be used.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ConfigError(String);

impl Config {
    /// A configuration in the current format.
    pub fn new(root: String, notaries: Vec<String>, replicas: Vec<String>, ticket: String) -> Self {
        Self { version: VERSION, root, notaries, replicas, relays: Vec::new(), revoked: Vec::new(), ticket }
    }

    /// Parses the text of `client.toml`.
    pub fn from_toml(text: &str) -> Result<Self, ConfigError> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        // The parser's own rendering quotes the line, which may hold the ticket.
        let describe = |error: toml::de::Error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            ConfigError(format!("line {}: {}", before.matches('\n').count() + 1, error.message()))
        };
        match toml::from_str::<Versioned>(text).map_err(describe)?.version {
            VERSION => toml::from_str(text).map_err(describe),
            other => {
                Err(ConfigError(format!("it has version {other}, and this program reads version {VERSION}")))
            }
        }
    }

    /// The text of `client.toml`.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("strings and lists of strings are valid TOML")
    }
}

impl fmt::Debug for Config {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Config").field("notaries", &self.notaries).finish_non_exhaustive()
    }
}

impl From<ConfigError> for Error {
    fn from(error: ConfigError) -> Self {
        Self::new(Kind::Config, Party::Local, format!("the client configuration is invalid: {error}"))
    }
}
