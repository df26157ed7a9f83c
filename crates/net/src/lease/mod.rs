//! How a notary or a relay gets its certificate from a registrar, and keeps it fresh.
//!
//! The node dials over mutual TLS with its workload credential, and sends one frame of JSON. The answer is another.

mod lessee;
#[cfg(feature = "http")]
mod registrar;

use std::time::{Duration, UNIX_EPOCH};

use blindnotary_trust::PublicKey;
use serde::{Deserialize, Serialize};

pub use self::lessee::{LeaseError, Lessee};
#[cfg(feature = "http")]
pub use self::registrar::{Registrar, RegistrarConfig, Revocations};

/// How long one exchange may take, from the dial to the answer.
const EXCHANGE_TIME: Duration = Duration::from_secs(5);

/// What a node asks of a registrar. The variant's name is the protocol's version.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Application {
    LeaseV1 { name: String, key: PublicKey },
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Answer {
    /// A certificate, in its text form.
    Granted(String),
    Refused(String),
}

fn own_clock_ms() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64)
}
