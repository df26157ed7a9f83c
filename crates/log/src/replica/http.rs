//! A replica's metrics and health over HTTP, beside its [tiles].

use std::{path::PathBuf, sync::Arc};

use axum::{Router, extract::State as Shared, http::StatusCode, routing::get};
use blindnotary_log_client::protocol::status::State;
use blindnotary_net::http::{Gauge, probes, register_gauges};
use blindnotary_trust::Role;
use parking_lot::Mutex;

use super::{board::Board, core::Core, gossip, restore, rosters, scrub, tiles, word};
use crate::store::folder::Flaw;

pub(super) fn routes(core: Arc<Core>, board: Arc<Mutex<Board>>, folder: PathBuf) -> Router {
    let mut registry = core.metrics.registry();
    let measured = core.clone();
    let probed = core.clone();
    register_gauges(&mut registry, move || gauges(&measured, &board, &folder));
    let log = tiles::routes().route("/safe-to-stop", get(safe_to_stop));
    probes(Arc::new(registry), move || readiness(&probed)).merge(log.with_state(core))
}

fn readiness(core: &Core) -> Result<(), String> {
    rosters::missing_key(core).map_or(Ok(()), Err)?;
    if let Some(advice) = word::needs(core).waiting_advice().filter(|_| restore::missed(core).is_none()) {
        return Err(format!("recovering: {advice}"));
    }
    let outcome = match core.state() {
        _ if core.is_disk_stuck() => Err("a read or write on its disk has hung for over 2 s"),
        State::Recovering => Err(restore::missed(core).unwrap_or("recovering")),
        State::Stalled => Err("the log has committed nothing lately, as seen from here"),
        State::Learner if core.signing_key().is_none() => {
            Err("waiting for its seat: it has no key that signs until `log seats` has completed")
        }
        State::Learner => Err("waiting for its seat"),
        State::Lagging => Err("lagging: more than a second behind the other replicas"),
        _ if core.fitness.lock().unreached => Err("too few of the other replicas can connect to it"),
        State::Follower | State::Leader => Ok(()),
    };
    outcome.map_err(str::to_owned)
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
        (
            "keeps_lost_entries",
            "1 while the data folder keeps entries that the log may have lost, or a checkpoint of them",
            (core.rollback.is_noticed() || !scrub::kept(core, folder).is_empty()).into(),
        ),
    ]
}

async fn safe_to_stop(Shared(core): Shared<Arc<Core>>) -> (StatusCode, &'static str) {
    match gossip::census(&core).await.can_spare(core.id.seat()) {
        true => (StatusCode::OK, "the other replicas would carry on\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "too few other replicas serve, as seen from here\n"),
    }
}
