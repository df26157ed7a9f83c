//! Watches the log far more often than sessions do: one task appends, and one for each replica reads.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::{LogClient, LogError, Reader, State};
use blindnotary_notary::status::Overview;
use blindnotary_trust::{Entry, NodeId, SessionId};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::shared::{RECEIPT_DEADLINE, RECOVERY, Shared};
use crate::record::{Append, Poll, Reply};

/// The pause between appends, and so the grain of a measured stall.
const APPEND_PAUSE: Duration = Duration::from_millis(20);
/// One id in this many is offered again with another digest.
const RIVAL_EVERY: usize = 4;
/// A rival comes at once, or this much later, when the leader may be another.
const RIVAL_DELAYS: [Duration; 2] = [Duration::ZERO, Duration::from_secs(2)];
const FLOODERS: usize = 8;
const READ_PAUSE: Duration = Duration::from_millis(50);
/// A first answer takes five round trips, and a replica may be 150 ms away.
const READ_PATIENCE: Duration = Duration::from_secs(1);

/// A client in some notary's name.
fn connect(shared: &Shared) -> Option<(LogClient, NodeId)> {
    let credentials = shared.notaries.values().next()?;
    let replicas: Vec<_> = shared.fleet.replicas.iter().map(|address| shared.route(address)).collect();
    Some((LogClient::connect(&replicas, credentials), credentials.certificate().node_id()))
}

/// Waits until every enrolled node tells the log that it is ready. If some never do, it says which.
pub(super) async fn await_readiness(shared: &Shared) -> Option<String> {
    let (log, _) = connect(shared)?;
    let end = Instant::now() + RECOVERY;
    loop {
        let overview = Overview::take(&log, &shared.enrolled).await;
        let unready = overview.map_or_else(|error| vec![format!("the log ({error})")], unready);
        if unready.is_empty() {
            return None;
        } else if Instant::now() > end {
            return Some(format!("not ready {RECOVERY:?} after the load: {}", unready.join(", ")));
        }
        sleep(READ_PAUSE).await;
    }
}

/// The nodes that don't serve: each one's name, address and state, or only its address if it is silent.
fn unready(fleet: Overview) -> Vec<String> {
    let rows = fleet.tables().into_iter().flat_map(|table| table.rows).filter(|row| !row.serves);
    rows.map(|row| row.cells[..3].join(" ")).chain(fleet.silent).chain(fleet.silent_relays).collect()
}

/// Runs until it is dropped. Its entries are in the dumps, and not in the history.
pub(super) async fn flood(shared: &Shared) {
    let Some((log, node)) = connect(shared) else { return };
    let caller = async |_| loop {
        let session = SessionId::mint(shared.now(), node);
        log.commit(session, [0; 32], Instant::now() + RECEIPT_DEADLINE).await.ok();
    };
    futures::future::join_all((0..FLOODERS).map(caller)).await;
}

/// Offers the log commitments as a notary would, and some that it must refuse.
pub(super) async fn append(shared: Arc<Shared>) {
    let Some((log, node)) = connect(&shared) else { return };
    let mut appends = JoinSet::new();
    for turn in (0..).take_while(|_| !shared.quiet.is_cancelled()) {
        sleep(APPEND_PAUSE).await;
        while appends.try_join_next().is_some() {}
        let Some(now) = log.now_ms() else { continue };
        let session = SessionId::mint(now, node);
        let rival = (turn % RIVAL_EVERY == 0).then(|| RIVAL_DELAYS[turn / RIVAL_EVERY % RIVAL_DELAYS.len()]);
        for delay in [Duration::ZERO].into_iter().chain(rival) {
            appends.spawn(offer(shared.clone(), log.clone(), session, delay));
        }
    }
    appends.join_all().await;
}

async fn offer(shared: Arc<Shared>, log: LogClient, session: SessionId, delay: Duration) {
    sleep(delay).await;
    let sent = shared.now();
    let digest = rand::random();
    let outcome = log.append(&Entry::Commitment { session, digest }, Instant::now() + RECEIPT_DEADLINE).await;
    let append = Append {
        sent,
        ended: shared.now(),
        session,
        digest: hex::encode(digest),
        refused: matches!(outcome, Err(LogError::Refused(_))),
        receipt: outcome.ok().map(|receipt| (receipt.index, (&receipt.checkpoint).into())),
    };
    shared.history.lock().appends.push(append);
}

/// Keeps asking one replica for its tree head.
pub(super) async fn read(shared: Arc<Shared>, seat: usize) {
    let address = &shared.fleet.replicas[seat];
    let mut reader = Reader::new(address, shared.root());
    while !shared.quiet.is_cancelled() {
        let asked = shared.now();
        let answer = match timeout(READ_PATIENCE, ask(&reader)).await {
            Ok(Ok(answer)) => answer,
            Ok(Err(_)) if is_closed(address).await => Reply::Down,
            _ => Reply::Nothing,
        };
        if !matches!(answer, Reply::Served { .. }) {
            // A connection to a host that lost its power stays open.
            reader = Reader::new(address, shared.root());
        }
        shared.history.lock().polls.push(Poll { seat, asked, answer });
        sleep(READ_PAUSE).await;
    }
}

/// The read comes first, since it is a replica that should know better than to answer that is being sought.
async fn ask(reader: &Reader) -> Result<Reply, LogError> {
    let (head, _) = reader.heads().await?;
    let status = reader.status().await?;
    let voter = !matches!(status.state, State::Recovering | State::Learner);
    Ok(Reply::Served { head: (&head).into(), term: status.term, voter })
}

async fn is_closed(address: &str) -> bool {
    let dialled = timeout(READ_PATIENCE, TcpStream::connect(address)).await;
    matches!(dialled, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
}
