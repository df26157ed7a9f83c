//! What `status`, `drain` and `keys` share: the operator's way to the log and to the notaries.

use std::path::PathBuf;
use std::time::Duration;

use blindnotary_log_client::{LogClient, LogError, Refusal};
use blindnotary_log_tools::ArchiveError;
use blindnotary_net::FleetDir;
use blindnotary_net::control::{ControlError, Operator};
use blindnotary_notary::status::{Enrolled, Overview};
use blindnotary_trust::Role;

use crate::failure::{Failure, Party};

/// The flag that names the fleet.
#[derive(clap::Args)]
pub struct FleetArgs {
    /// The fleet's folder, from `init` or `cluster up`
    #[arg(long)]
    pub dir: PathBuf,
}

/// A fleet, as its operator reaches it.
pub struct Desk {
    pub dir: FleetDir,
    pub log: LogClient,
    pub operator: Operator,
}

impl FleetArgs {
    /// Reads the folder. It must be called inside the runtime.
    pub fn open(&self) -> Result<Desk, Failure> {
        let unreadable = |error| Failure::local("config", error);
        let dir = FleetDir::load(&self.dir).map_err(unreadable)?;
        let credentials = dir.operator().map_err(unreadable)?;
        let log = LogClient::connect_with(&dir.replicas, &credentials, crate::memory::fleets_epochs(&dir));
        Ok(Desk { dir, log, operator: Operator::new(&credentials) })
    }
}

impl Desk {
    pub async fn survey(&self) -> Result<Overview, Failure> {
        Overview::take(&self.log, &Enrolled::from(&self.dir)).await.map_err(log_failure)
    }
}

/// Advises a retry only where one can help: after an outage, or an upgrade.
pub fn log_failure(error: LogError) -> Failure {
    match error {
        LogError::Unavailable(_) | LogError::Refused(Refusal::Outdated) => Failure::log_unavailable(error),
        LogError::Refused(Refusal::Revoked) => {
            let why = "these operator's credentials are revoked; enroll a new operator, and use its folder as DIR/operator";
            Failure::new("log_refused", Party::Log, why)
        }
        LogError::Refused(_) => Failure::new("log_refused", Party::Log, error),
    }
}

/// Blames the node called `name`.
pub fn command_failed(role: Role, name: &str, error: &ControlError) -> Failure {
    let kind = match error {
        ControlError::Unreachable(_) => "unreachable",
        ControlError::Denied => "denied",
        ControlError::Failed(_) => "failed",
    };
    Failure::new(kind, Party::Notary, format!("{role} {name}: {error}"))
}

/// The failure of a command that reads or writes the archive at `place`.
pub fn archive_failure(place: impl std::fmt::Display, error: ArchiveError) -> Failure {
    let text = format!("{place}: {error}");
    match error {
        ArchiveError::Log(error) => log_failure(error),
        ArchiveError::Behind { .. } => Failure::log_unavailable(text),
        ArchiveError::Unsigned(_) => Failure::new("log_invalid", Party::Log, error),
        ArchiveError::Store(_) => Failure::local("storage", text).retry_after(Duration::from_secs(1)),
        ArchiveError::Folder(error) => Failure::local("storage", error),
        ArchiveError::Place(_) | ArchiveError::Damaged(_) | ArchiveError::OtherHistory => {
            Failure::local("storage", text)
        }
    }
}
