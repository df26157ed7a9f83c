//! What a real notary sends the log, for the load generator and the simulation, which have no sessions behind it.

use std::time::Duration;

use blindnotary_log_client::{Load, LogClient, LogError, Pool, REPORT_INTERVAL};
use blindnotary_trust::{Entry, Receipt};
use tokio::time::{Instant, sleep, sleep_until};

/// How often a notary asks about its keys.
const RECOUNT: Duration = Duration::from_secs(5);
/// The length of a notary's account of itself.
const DETAIL_LEN: usize = 480;
/// No borrower speaks this protocol, so no real one is sent to a stand-in.
const PROTOCOL: u8 = 0;
/// How long after its date a commitment may be logged.
const DATED_MS: u64 = 30_000;

/// Reports the load of the notary called `name`, and asks about its keys, until it is dropped.
pub async fn routine(log: LogClient, name: String) {
    let address = format!("{name}.localhost:1");
    let load = Load { address, sessions: 0, capacity: 1000, accepting: true, detail: vec![0; DETAIL_LEN] };
    let pool = Pool { protocol: PROTOCOL, region: Some("stand-ins".into()) };
    let report = async {
        sleep(REPORT_INTERVAL.mul_f64(rand::random())).await;
        loop {
            let next = Instant::now() + REPORT_INTERVAL;
            log.report_in(pool.clone(), load.clone(), next).await.ok();
            sleep_until(next).await;
        }
    };
    let recount = async {
        sleep(RECOUNT.mul_f64(rand::random())).await;
        loop {
            if log.active_keys(Instant::now() + REPORT_INTERVAL).await.is_ok() {
                log.keys_registered(Instant::now() + REPORT_INTERVAL).await.ok();
            }
            sleep(RECOUNT).await;
        }
    };
    tokio::join!(report, recount);
}

/// Logs a `commitment` that is dated `time_ms`, and asks for the time and tries again if that was too long ago.
pub async fn commit(
    log: &LogClient,
    commitment: &Entry,
    time_ms: u64,
    deadline: Instant,
) -> Result<Receipt, LogError> {
    if let Some(receipt) = log.append_until(commitment, time_ms + DATED_MS, deadline).await? {
        return Ok(receipt);
    }
    log.fresh_time_ms(deadline).await?;
    log.append(commitment, deadline).await
}
