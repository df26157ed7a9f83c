//! What notaries and relays tell the leader about themselves.

use std::time::Duration;

use blindnotary_trust::Role;
use serde::{Deserialize, Serialize};

/// How often a notary reports its load.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The most bytes in [`Load::detail`].
pub const MAX_DETAIL_LEN: usize = 1024;
/// The longest `HOST:PORT`.
pub const MAX_ADDRESS_LEN: usize = 260;

/// What a notary or a relay says about itself. The leader keeps it in memory for a few seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Where borrowers reach it, as `HOST:PORT`.
    pub address: String,
    /// Sessions in progress.
    pub sessions: u32,
    /// Sessions that it can hold.
    pub capacity: u32,
    /// Whether borrowers should be sent to it.
    pub accepting: bool,
    /// Anything else, in its own format.
    #[serde(with = "serde_bytes")]
    pub detail: Vec<u8>,
}

/// Which borrowers a notary is for. A sample of other notaries is drawn to suit it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pool {
    /// The version of the protocol that it speaks with borrowers.
    pub protocol: u8,
    /// Where it is, if its operator has said.
    pub region: Option<String>,
}

/// A notary in a sample. It accepts sessions, and speaks the protocol of the notary that asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sampled {
    /// The name in its certificate.
    pub name: String,
    /// Where it is, if its operator has said.
    pub region: Option<String>,
    /// Its latest report, with `detail` empty.
    pub load: Load,
}

/// What the log's client adds to a [`Load`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sender {
    /// Random, and the same for as long as the process runs.
    pub process: u64,
    /// The round trip to each seat that answers it.
    pub round_trips_ms: Vec<(u8, u32)>,
}

/// A live notary's or relay's latest report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotaryLoad {
    /// The name in its certificate.
    pub name: String,
    /// The report. In a sample, `detail` is empty.
    pub load: Load,
    /// The report's age.
    pub age_ms: u32,
    /// The role in its certificate. A sample has notaries only.
    pub role: Role,
    /// The address of a second process that reports under the same key: a mistake, or a theft.
    pub twin: Option<String>,
}

/// A list of [`NotaryLoad`] on the wire: every name, load and age, the byte 1, and every role and twin.
pub(super) mod wire {
    use serde::{Deserializer, Serializer};

    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Form(Vec<(String, Load, u32)>, bool, Vec<(Role, Option<String>)>);

    pub fn serialize<S: Serializer>(all: &[NotaryLoad], to: S) -> Result<S::Ok, S::Error> {
        let split = |NotaryLoad { name, load, age_ms, role, twin }| ((name, load, age_ms), (role, twin));
        let (reports, more) = all.iter().cloned().map(split).unzip();
        Form(reports, true, more).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<NotaryLoad>, D::Error> {
        let Form(reports, _, more) = Form::deserialize(from)?;
        let join = |((name, load, age_ms), (role, twin))| NotaryLoad { name, load, age_ms, role, twin };
        Ok(reports.into_iter().zip(more).map(join).collect())
    }
}
