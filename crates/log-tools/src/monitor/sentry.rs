//! Notices a rollback or a fork from the replicas' hashes alone, so also while the auditor is hours behind.

use std::convert::Infallible;

use tokio::time::sleep;

use super::{PAUSE, Watch};
use crate::{
    AuditError,
    audit::{replicas::Replicas, sources::Sources},
};

pub(super) async fn run(replicas: &Replicas, watch: &Watch) -> Result<Infallible, AuditError> {
    let mut was_reached = true;
    loop {
        let vouched = watch.hold(&Sources::open(replicas).await).await?.vouched;
        match &vouched {
            Ok(signed) => watch.board.show_log(signed),
            Err(error) if was_reached => tracing::warn!(%error, "no quorum vouches for a checkpoint"),
            Err(_) => {}
        }
        was_reached = vouched.is_ok();
        sleep(PAUSE).await;
    }
}
