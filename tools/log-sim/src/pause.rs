//! Measures where the time goes between the loss of the leader and the next receipts.

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use blindnotary_log_client::{State, Status};
use futures::future::{join_all, select_all};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{
    faults::{freeze, machines, partition},
    fleet::{Ending, Fleet},
    notary::Work,
    scenario::{Run, lay_out},
    world::{draw, event, now_ms, wait_ms},
};

/// Long enough for the leadership to move to where it stays.
const SETTLING_MS: u64 = 12_000;
const WATCHED_MS: u64 = 4500;
const OUTAGE_MS: u64 = 3000;
/// The module of openraft that logs each candidacy.
pub const ELECTIONS_TARGET: &str = "openraft::engine::engine_impl";

/// Every term in which a replica has stood for election.
static ELECTIONS: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

/// Takes each line that [`ELECTIONS_TARGET`] logs, since polling could miss an election. If openraft's wording changes,
/// [`measure`] finds no election at all, and panics.
pub fn note_election(line: String) {
    let term = line.split_once("new candidate: {<T").and_then(|(_, vote)| vote.split_once('-'));
    ELECTIONS.lock().extend(term.map(|(term, _)| term.parse::<u64>().expect("a vote starts with its term")));
}

/// The latest term in which a replica has stood.
pub fn last_election() -> u64 {
    *ELECTIONS.lock().last().expect("the first leader was elected")
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Loss {
    /// The leader's process is killed.
    Kill,
    /// The leader's process stands still.
    Freeze,
    /// The leader's region is cut off, with its notary.
    Region,
    /// All replicas lose power for 3 s. Times count from when it is back.
    Outage,
    /// Nothing passes between the leader and the other replicas.
    Cut,
}

/// Gives the number of new terms, and when the first began, when a leader had committed a batch, and when the last
/// notary had a receipt. Then comes the longest that any session waited for its two receipts.
pub async fn measure(
    folder: PathBuf,
    loss: Loss,
    for_ms: u64,
    distance_percent: u64,
    sync_ms: u64,
) -> String {
    lay_out(distance_percent, 2);
    let run = Run::start(
        Fleet::found(&folder, &[0, 0, 1, 1, 2], sync_ms),
        &[0, 1, 2],
        Work { gap_ms: 55, varied: false },
    );
    wait_ms(SETTLING_MS + draw(0..1000)).await;
    let fleet = &run.fleet;
    let seats = fleet.shuffled(true);
    let leader = seats[0];
    let term = async || {
        let other = seats.iter().find(|seat| seat.site() != leader.site()).expect("there are three regions");
        fleet.term_after(other, 0).await.expect("it is running")
    };
    let mut first_term = term().await;
    let mut notaries: Vec<_> = run.notaries.iter().collect();
    event(format_args!("loss: {loss:?}"));
    match loss {
        Loss::Kill => leader.stop(Ending::Kill).await,
        Loss::Freeze => freeze(leader, for_ms),
        Loss::Cut => partition(&[leader.machine], &machines(&seats[1..]), for_ms),
        Loss::Region => {
            let (lost, left): (Vec<_>, Vec<_>) = seats.iter().partition(|seat| seat.site() == leader.site());
            let lost = [machines(&lost), vec![notaries.remove(leader.site()).0]].concat();
            let left = [machines(&left), notaries.iter().map(|(machine, _)| *machine).collect()].concat();
            partition(&lost, &left, for_ms);
        }
        Loss::Outage => {
            join_all(seats.iter().map(|seat| seat.stop(Ending::PowerCut))).await;
            wait_ms(OUTAGE_MS).await;
            seats.iter().for_each(|seat| seat.start());
        }
    }
    let lost_ms = now_ms();
    if loss == Loss::Outage {
        // The log resumes at a term from the clocks, which is no election. One may have begun before any status shows it.
        let resumed = select_all(seats.iter().map(|seat| Box::pin(fleet.term_after(seat, first_term))));
        let seen = resumed.await.0.unwrap_or(first_term);
        let stood = ELECTIONS.lock().range(first_term + 1..).next().copied();
        first_term = stood.map_or(seen, |term| seen.min(term - 1));
    }
    let first = async |wanted: fn(&Status) -> bool| {
        let wanted = |status: &Status| status.term > first_term && wanted(status);
        let seen = select_all(seats.iter().map(|seat| Box::pin(fleet.await_status(seat, wanted))));
        timeout(Duration::from_millis(WATCHED_MS), seen).await.map_or(0, |_| now_ms() - lost_ms)
    };
    let (stands, leads, ()) =
        tokio::join!(first(|_| true), first(|status| status.state == State::Leader), wait_ms(WATCHED_MS));
    // A candidate may have stood unheard.
    let last_term = term().await.max(last_election());
    let terms = last_term - first_term;
    let (mut receipts, mut longest) = (0, 0);
    for (_, finished) in notaries {
        let finished = finished.lock();
        let later = finished.iter().filter(|session| session.begun_ms >= lost_ms);
        receipts =
            later.map(|session| session.committed_ms - lost_ms).min().unwrap_or(u64::MAX).max(receipts);
        let hit = finished.iter().filter(|session| session.attested_ms >= lost_ms);
        longest =
            hit.map(|session| session.attested_ms - session.begun_ms.max(lost_ms)).fold(longest, u64::max);
    }
    if loss == Loss::Kill {
        leader.start();
    }
    run.check().await;
    format!("terms {terms}, stands {stands}, leads {leads}, receipts {receipts}, longest {longest}")
}
