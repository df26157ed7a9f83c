//! Watches the log without pause. Its parts run side by side, so that none holds up another's news.
//!
//! | Module | Job |
//! |---|---|
//! | `sentry` | asks the replicas each second whether they still have the latest checkpoint |
//! | `auditor` | judges every entry, and recomputes the tree |
//! | `submitter` | signs what the auditor has passed, and has witnesses sign it |
//! | `lookout` | measures how far the archive is behind |
//!
//! Its folder holds what an audit's does, and:
//!
//! ```text
//! monitor.key          the key with which it signs checkpoints
//! seen, audited        the latest checkpoint of each origin that the sentry has seen, and that the auditor has passed
//! findings/KIND.txt    the first finding of each kind, until the operator moves it away
//! ```

mod auditor;
mod findings;
mod latest;
mod lookout;
mod metrics;
mod sentry;
mod submitter;

use std::{convert::Infallible, path::Path, sync::Arc, time::Duration};

use blindnotary_log_client::{EpochMemory, Reader};
use blindnotary_net::disk;
use blindnotary_trust::SecretKey;
use tokio::time::sleep;

pub use self::metrics::Board;
use self::{auditor::Auditor, findings::Findings, latest::Latest, sentry::Sentry, submitter::Submitter};
use crate::{
    Archive, AuditError, Witnesses,
    audit::{mirror::Mirror, replicas::Replicas},
};

/// The pause between two looks at the log.
const PAUSE: Duration = Duration::from_secs(1);
/// How long a replica has to answer. One that is frozen must not delay the news of the others.
const PATIENCE: Duration = Duration::from_secs(2);
/// How often it looks for seats that have moved or been added.
const RELOCATE: Duration = Duration::from_secs(5);

/// A monitor that has opened its folder.
pub struct Monitor {
    configured: Vec<String>,
    replicas: Replicas,
    sentry: Sentry,
    auditor: Auditor,
    findings: Findings,
    board: Arc<Board>,
}

impl Monitor {
    /// Opens the folder `state`, and makes its key there the first time. `addresses` lead to the replicas.
    pub async fn open(
        state: &Path,
        addresses: Vec<String>,
        epochs: EpochMemory,
        witnesses: Witnesses,
    ) -> Result<Self, AuditError> {
        // This locks the folder.
        let mirror = Mirror::open(state, epochs.root()).await?;
        let path = state.join("monitor.key");
        if !path.exists() {
            disk::write_key(&path, &SecretKey::generate()).map_err(unusable)?;
        }
        let key = disk::read_key(&path).map_err(unusable)?;
        let board = Arc::new(Board::new());
        let submitter = Submitter::new(key, witnesses, board.clone())?;
        let mut replicas = Replicas::new(&addresses, epochs, PATIENCE);
        replicas.only_signed = true;
        Ok(Self {
            replicas,
            configured: addresses,
            sentry: Sentry::new(Latest::open(state.join("seen"))?),
            auditor: Auditor::new(mirror, Latest::open(state.join("audited"))?, submitter),
            findings: Findings::new(state.join("findings"), board.clone()),
            board,
        })
    }

    /// What it has to show, for as long as it runs.
    pub fn board(&self) -> Arc<Board> {
        self.board.clone()
    }

    /// Runs until its folder fails. No finding ends it. It also watches `archive`, if there is one.
    pub async fn run(self, archive: Option<Archive>) -> Result<Infallible, AuditError> {
        let Self { configured, replicas, sentry, auditor, findings, board } = self;
        let relocate = async {
            loop {
                replicas.move_to(&Reader::follow_moves(&configured, &replicas.epochs).await.seats);
                sleep(RELOCATE).await;
            }
        };
        let look_out = async {
            match &archive {
                Some(archive) => lookout::watch(archive, &board).await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            never = look_out => Ok(never),
            failed = sentry.run(&replicas, &findings, &board) => failed,
            failed = auditor.run(&replicas, &findings, &board) => failed,
            failed = relocate => failed,
        }
    }
}

fn unusable(error: impl std::fmt::Display) -> AuditError {
    AuditError::State(error.to_string())
}
