//! Tells how long the disk will last. Replicas grow alike, so all of them would fill up on the same day.

use std::{path::PathBuf, sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};

use super::core::Core;
use crate::store::files::free_bytes;

const INTERVAL: Duration = Duration::from_secs(10);
const WARN_DAYS: f64 = 30.0;
const BETWEEN_WARNINGS: Duration = Duration::from_secs(3600);

pub(super) async fn watch(core: Arc<Core>, path: PathBuf) {
    let mut warned: Option<Instant> = None;
    loop {
        let path = path.clone();
        if let Ok((Some(free), per_day)) =
            core.read(move |ledger| Ok((free_bytes(&path), ledger.bytes_per_day()))).await
        {
            let days_left = free as f64 / per_day.max(1) as f64;
            core.metrics.disk_free.set(free as f64);
            core.metrics.seconds_left.set(days_left * 86_400.0);
            if days_left < WARN_DAYS && warned.is_none_or(|at| at.elapsed() > BETWEEN_WARNINGS) {
                warned = Some(Instant::now());
                let (days_left, free_mib) = (days_left as u64, free >> 20);
                tracing::warn!(days_left, free_mib, "the log will fill this disk; enlarge it");
            }
        }
        sleep(INTERVAL).await;
    }
}
