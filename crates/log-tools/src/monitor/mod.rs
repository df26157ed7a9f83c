//! Watches the log without pause. Its parts run side by side, so that none holds up another's news.
//!
//! | Module | Job |
//! |---|---|
//! | `sentry` | asks the replicas each second whether they still have every checkpoint that was seen |
//! | `auditor` | judges every entry, and recomputes the tree |
//! | `submitter` | signs what the auditor has passed, and has witnesses sign it |
//! | `lookout` | measures how far the archive is behind, and reads it again for damage |
//!
//! Its folder holds what an audit's does, and:
//!
//! ```text
//! monitor.key          the key with which it signs checkpoints
//! audited              the latest checkpoint of each origin that it has signed
//! ```

mod auditor;
mod lookout;
mod metrics;
mod sentry;
mod submitter;

use std::{convert::Infallible, path::Path, sync::Arc, time::Duration};

use blindnotary_log_client::EpochMemory;
use blindnotary_net::disk;
use blindnotary_trust::SecretKey;
use tokio::time::{sleep, timeout};

pub use self::metrics::Board;
use self::{auditor::Auditor, submitter::Submitter};
use crate::{
    Archive, AuditError, Whereabouts, Witnesses,
    audit::{
        evidence::{Evidence, Look},
        findings::Kind,
        latest::Latest,
        mirror::Mirror,
        replicas::Replicas,
        sources::Sources,
    },
};

/// The pause between two looks at the log.
const PAUSE: Duration = Duration::from_secs(1);
/// How long a replica has to answer. One that is frozen must not delay the news of the others.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long the first signature waits for the archive, which may show that the log has gone back.
const FIRST_READ: Duration = Duration::from_secs(30);

/// A monitor that has opened its folder.
pub struct Monitor {
    whereabouts: Whereabouts,
    /// The sentry's connections, and the auditor's. No question of the sentry's waits behind entries.
    replicas: [Replicas; 2],
    auditor: Auditor,
    watch: Watch,
}

/// What the monitor's parts share.
struct Watch {
    evidence: Evidence,
    archive: Option<Archive>,
    board: Arc<Board>,
}

impl Watch {
    async fn hold(&self, sources: &Sources<'_>) -> Result<Look, AuditError> {
        let archived = self.archive.as_ref().map(Archive::checkpoints).unwrap_or_default();
        let look = self.evidence.hold(sources, &archived).await;
        self.show_findings();
        look
    }

    /// Brings the metrics into line with the files.
    fn show_findings(&self) {
        for kind in Kind::ALL {
            self.board.show_finding(kind.name(), self.evidence.findings.stands(kind));
        }
    }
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
        let replicas = [(); 2].map(|()| {
            let mut replicas = Replicas::new(&addresses, epochs.clone(), PATIENCE);
            replicas.only_signed = true;
            replicas
        });
        let evidence = Evidence::open(state, &mirror).await?;
        let auditor = Auditor::new(mirror, Latest::open(state.join("audited"))?, submitter);
        let watch = Watch { evidence, archive: None, board };
        watch.show_findings();
        Ok(Self { whereabouts: Whereabouts::new(addresses, epochs), replicas, auditor, watch })
    }

    /// What it has to show, for as long as it runs.
    pub fn board(&self) -> Arc<Board> {
        self.watch.board.clone()
    }

    /// Runs until its folder fails. No finding ends it. It also watches `archive`, if there is one.
    pub async fn run(self, archive: Option<Archive>) -> Result<Infallible, AuditError> {
        let Self { mut whereabouts, replicas, auditor, watch } = self;
        let watch = &Watch { archive, ..watch };
        let relocate = async {
            loop {
                let seats = whereabouts.look().await.seats;
                replicas.iter().for_each(|replicas| replicas.move_to(&seats));
                sleep(Whereabouts::PAUSE).await;
            }
        };
        let look_out = async {
            match &watch.archive {
                Some(archive) => lookout::watch(archive, &watch.board).await,
                None => std::future::pending().await,
            }
        };
        let audit = async {
            if let Some(archive) = &watch.archive {
                let read = futures::future::join(archive.latest(), archive.read_last_seals());
                timeout(FIRST_READ, read).await.ok();
            }
            auditor.run(&replicas[1], watch).await
        };
        tokio::select! {
            never = look_out => Ok(never),
            failed = sentry::run(&replicas[0], watch) => failed,
            failed = audit => failed,
            failed = relocate => failed,
        }
    }
}

fn unusable(error: impl std::fmt::Display) -> AuditError {
    AuditError::State(error.to_string())
}
