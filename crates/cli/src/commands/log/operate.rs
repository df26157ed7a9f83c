//! `blindnotary log safe-to-stop` and `blindnotary log reset-time`

use std::time::Duration;

use blindnotary_log_client::{ID_LEAD, LogClient};
use blindnotary_notary::status::CLOCK_TOLERANCE_MS;
use blindnotary_trust::Entry;
use serde_json::json;
use tokio::time::Instant;

use crate::{
    failure::{Failure, Party},
    operator::log_failure,
    output::Output,
    utc,
};

const PATIENCE: Duration = Duration::from_secs(5);

pub async fn safe_to_stop(log: &LogClient, seat: u8, output: &Output) -> Result<(), Failure> {
    let mut status = log.census(Instant::now() + PATIENCE).await.map_err(Failure::log_unavailable)?;
    if usize::from(seat) >= status.members.len() {
        return Err(Failure::usage(format!("the log's seats are 0 to {}", status.members.len() - 1)));
    }
    if !status.can_spare(seat) {
        let weak = status.members.iter().enumerate().filter(|(_, seat)| !seat.serves());
        let weak = weak.map(|(number, seat)| match seat.state {
            _ if seat.lacks_key() => format!("; seat {number} has no key that signs"),
            Some(state) => format!("; seat {number} is {}", format!("{state:?}").to_lowercase()),
            None => format!("; seat {number} is silent"),
        });
        let cuts =
            status.cut_links().into_iter().map(|(from, to)| format!("; seat {from} can't reach seat {to}"));
        let why = format!("without seat {seat} the log would stall{}", weak.chain(cuts).collect::<String>());
        return Err(Failure::new("not_safe", Party::Log, why)
            .with("safe", false)
            .retry_after(Duration::from_secs(1)));
    }
    status.members[usize::from(seat)].alive = false;
    let margin = status.margin();
    let text = format!("Seat {seat} is safe to stop. The log could then lose {margin} more.");
    output.result(&json!({ "safe": true, "seat": seat, "margin": margin }), text)
}

pub async fn reset_time(log: &LogClient, output: &Output) -> Result<(), Failure> {
    // Each call has its own, since a long list of revocations puts off the first.
    let deadline = || Instant::now() + PATIENCE;
    let status = log.status(deadline()).await.map_err(Failure::log_unavailable)?;
    let own_ms = crate::now().as_millis() as u64;
    if status.clock_ms.abs_diff(own_ms) > CLOCK_TOLERANCE_MS {
        let [theirs, own] = [status.clock_ms, own_ms].map(utc::spell);
        let why =
            format!("the replicas' clocks say {theirs}, and this machine's {own}; set them right first");
        return Err(Failure::new("clocks", Party::Log, why));
    }
    let [from, to] = [status.time_ms, status.clock_ms].map(utc::spell);
    if status.time_ms <= status.clock_ms + ID_LEAD.as_millis() as u64 {
        return output
            .result(&json!({ "reset": false, "time": from }), format_args!("Log time is right: {from}"));
    }
    let reset = Entry::TimeReset { from_ms: status.time_ms, to_ms: status.clock_ms };
    let receipt = log.append(&reset, deadline()).await.map_err(log_failure)?;
    let index = receipt.index;
    let text = format!(
        "Log time went back from {from} to {to}, at entry {index}.\nProofs made while it was ahead keep their wrong dates."
    );
    output.result(&json!({ "reset": true, "from": from, "time": to, "index": index }), text)
}
