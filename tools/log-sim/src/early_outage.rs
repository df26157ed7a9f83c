//! Cuts the power of a new log before its first entry has reached every founder.

use std::{path::PathBuf, time::Duration};

use blindnotary_log_client::{State, Survey};

use futures::future::{join_all, select_all};

use crate::{
    fleet::{Ending, Fleet, Seat},
    scenario::lay_out,
    world::wait_ms,
};

/// The seats that the log waits for, half a minute after an outage that came `after_ms` into its first leader's term.
/// The third founder is far from the other two.
pub async fn observe(folder: PathBuf, after_ms: u64) -> String {
    lay_out(100, 0);
    let fleet = Fleet::found(&folder, &[0, 0, 2], 2);
    fleet.seats.iter().for_each(Seat::start);
    let leads = |seat| Box::pin(fleet.await_status(seat, |status| status.state == State::Leader));
    select_all(fleet.seats.iter().map(leads)).await.0.expect("a new log elects a leader");
    wait_ms(after_ms).await;
    join_all(fleet.seats.iter().map(|seat| seat.stop(Ending::PowerCut))).await;
    fleet.seats.iter().for_each(Seat::start);
    wait_ms(30_000).await;
    let survey = Survey::take(&fleet.addresses, fleet.root.key(), Duration::from_secs(2)).await;
    for seat in fleet.seats.iter().filter(|_| survey.missing().is_empty()) {
        fleet.await_status(seat, |status| status.state.serves()).await.expect("it waits for no seat");
    }
    format!("waits for {:?}", survey.missing())
}
