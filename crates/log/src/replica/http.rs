//! The log over HTTP, in the C2SP tlog-tiles layout, beside metrics and health.

use std::{io, path::PathBuf, sync::Arc};

use axum::{
    Router,
    extract::{Path, State as Shared},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use blindnotary_net::http::{Gauge, probes, register_gauges};
use blindnotary_trust::Role;
use parking_lot::Mutex;

use super::{board::Board, core::Core, gossip, restore};
use crate::{
    protocol::status::{Signed, State},
    store::{folder::Flaw, ledger::Ledger, tree::Node},
};

/// A tile spans 8 levels of the tree, so a full one is 256 hashes wide.
const HEIGHT: u8 = 8;
const FULL: u64 = 1 << HEIGHT;

pub(super) fn routes(core: Arc<Core>, board: Arc<Mutex<Board>>, folder: PathBuf) -> Router {
    let mut registry = core.metrics.registry();
    let measured = core.clone();
    let probed = core.clone();
    register_gauges(&mut registry, move || gauges(&measured, &board, &folder));
    let log = Router::new()
        .route("/checkpoint", get(checkpoint))
        .route("/tile/{*path}", get(tile))
        .route("/safe-to-stop", get(safe_to_stop));
    probes(Arc::new(registry), move || readiness(&probed)).merge(log.with_state(core))
}

fn readiness(core: &Core) -> Result<(), &'static str> {
    match core.state() {
        _ if core.is_disk_stuck() => Err("a read or write on its disk has hung for over 2 s"),
        State::Recovering => Err(restore::missed(core).unwrap_or("recovering")),
        State::Stalled => Err("the log has committed nothing lately, as seen from here"),
        State::Learner => Err("waiting for its seat"),
        State::Lagging => Err("lagging: more than a second behind the other replicas"),
        _ if core.fitness.lock().unreached => Err("too few of the other replicas can connect to it"),
        State::Follower | State::Leader => Ok(()),
    }
}

fn gauges(core: &Core, board: &Mutex<Board>, folder: &std::path::Path) -> Vec<Gauge> {
    let status = core.status();
    let alive = status.members.iter().filter(|seat| seat.alive).count();
    let reports = board.lock().all();
    let notaries = reports.iter().filter(|node| node.role == Role::Notary).count();
    let twins = reports.iter().filter(|node| node.twin.is_some()).count();
    let offset = (core.clock.now_ms() as f64 - status.time_ms as f64) / 1e3;
    let set_aside = Flaw::ALL.iter().any(|flaw| flaw.is_set_aside(folder));
    vec![
        ("entries", "Entries known to be committed", status.size as f64),
        (
            "cosigned_entries",
            "Entries under the latest checkpoint",
            core.checkpoints.size().unwrap_or(0) as f64,
        ),
        ("ready", "1 while the replica has a vote and keeps up", readiness(core).is_ok().into()),
        ("leader", "1 on the replica that takes appends", (status.state == State::Leader).into()),
        ("term", "Raft's term", status.term as f64),
        (
            "lag_seconds",
            "How long it has known of a commit not applied here",
            core.health().lag_ms as f64 / 1e3,
        ),
        ("margin", "Further replicas that the log can lose and still issue", status.margin().into()),
        ("replicas_alive", "Voters heard from in the last second, this one included", alive as f64),
        ("notaries_alive", "Notaries that have reported to this replica lately", notaries as f64),
        ("twins", "Keys under which two processes report to this replica", twins as f64),
        ("clock_offset_seconds", "This machine's clock less log time", offset),
        ("ledger_bytes", "The issuance log's size on disk", core.ledger.disk_bytes() as f64),
        (
            "disk_wait_seconds",
            "The age of its oldest unfinished disk job",
            core.ledger.jobs.longest_wait().as_secs_f64(),
        ),
        ("set_aside", "1 while damaged or forked contents lie in the data folder", set_aside.into()),
    ]
}

async fn safe_to_stop(Shared(core): Shared<Arc<Core>>) -> (StatusCode, &'static str) {
    match gossip::census(&core).await.can_spare(core.id.seat()) {
        true => (StatusCode::OK, "the other replicas would carry on\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "too few other replicas serve, as seen from here\n"),
    }
}

/// Checkpoints aren't stored, so the first that a replica hears after a start may be older than one that it has shown.
fn shown_checkpoint(core: &Core) -> Option<Arc<Signed>> {
    let confirmed = *core.caught_up.get()?;
    core.checkpoints.latest.borrow().clone().filter(|signed| signed.checkpoint.size >= confirmed)
}

async fn checkpoint(Shared(core): Shared<Arc<Core>>) -> Response {
    let Some(signed) = shown_checkpoint(&core) else {
        return StatusCode::SERVICE_UNAVAILABLE.into_response();
    };
    let note = signed.checkpoint.to_note(core.credentials.certificate().cluster(), &signed.cosignatures);
    ([(header::CACHE_CONTROL, "no-cache")], note).into_response()
}

async fn tile(Shared(core): Shared<Arc<Core>>, Path(path): Path<String>) -> Response {
    let Some(signed) = shown_checkpoint(&core) else {
        return StatusCode::SERVICE_UNAVAILABLE.into_response();
    };
    // A tile is cached for good, so it holds only what a quorum has signed.
    let Some(tile) = Tile::parse(&path).filter(|tile| tile.exists_in(signed.checkpoint.size)) else {
        return (StatusCode::NOT_FOUND, [(header::CACHE_CONTROL, "no-store")]).into_response();
    };
    match core.read(move |ledger| tile.read(ledger)).await {
        Ok(bytes) => {
            ([(header::CACHE_CONTROL, "public, max-age=31536000, immutable")], bytes).into_response()
        }
        Err(_) => StatusCode::SERVICE_UNAVAILABLE.into_response(),
    }
}

#[derive(Clone, Copy)]
struct Tile {
    /// The tree level of its hashes, or `None` for a bundle of entries.
    level: Option<u8>,
    first: u64,
    width: u64,
}

impl Tile {
    /// Reads `LEVEL/NUMBER[.p/WIDTH]` or `entries/NUMBER[.p/WIDTH]`, in its one spelling.
    fn parse(path: &str) -> Option<Self> {
        let (kind, rest) = path.split_once('/')?;
        let (digits, width) =
            rest.split_once(".p/").map_or((rest, Ok(FULL)), |(digits, width)| (digits, width.parse()));
        let number = digits.replace(['x', '/'], "").parse::<u64>().ok()?;
        let width = width.ok()?;
        let tier = if kind == "entries" {
            None
        } else {
            Some(kind.parse::<u8>().ok().filter(|&tier| tier < 64 / HEIGHT)?)
        };
        // The library's own parser panics on some paths, so it only spells this tile again.
        (1..=FULL).contains(&width).then_some(())?;
        let spelled =
            tlog_tiles::Tile::new(HEIGHT, tier.unwrap_or(0), number, width as u32, tier.is_none()).path();
        (spelled.replace("data", "entries") == format!("tile/{HEIGHT}/{path}")).then_some(())?;
        Some(Self { level: tier.map(|tier| tier * HEIGHT), first: number.checked_mul(FULL)?, width })
    }

    fn exists_in(&self, size: u64) -> bool {
        self.first.checked_add(self.width).is_some_and(|end| end <= size >> self.level.unwrap_or(0))
    }

    fn read(&self, ledger: &Ledger) -> io::Result<Vec<u8>> {
        let range = self.first..self.first + self.width;
        Ok(match self.level {
            None => ledger.leaves(range)?.bytes().to_vec(),
            Some(0) => {
                ledger.leaves(range)?.iter().flat_map(|leaf| tlog_tiles::record_hash(leaf).0).collect()
            }
            Some(level) => range
                .map(|number| ledger.node(Node { level, number }))
                .collect::<io::Result<Vec<_>>>()?
                .concat(),
        })
    }
}
