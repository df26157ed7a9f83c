//! Chores that a replica does by the clock.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::core::{Core, Halt};
use crate::{
    error::ReplicaError,
    judge::History,
    protocol::status::{State, Status},
};

/// Logs changes of state and of who answers, and halts the replica if Raft has failed or its key is revoked.
pub(super) async fn watch_health(core: Arc<Core>) {
    let mut last = State::Recovering;
    let mut last_silent = Vec::new();
    loop {
        if let Some(Err(fatal)) = core.inspect(|raft| raft.running_state.clone()) {
            return core.halt(Halt::storage(fatal));
        }
        if core.ledger.is_revoked(core.credentials.certificate().key()) {
            return core.halt(Halt::Exit(ReplicaError::Revoked));
        }
        let Status { state, term, size, members, .. } = core.status();
        if std::mem::replace(&mut last, state) != state {
            tracing::info!(?state, term, entries = size, "state changed");
        }
        let silent: Vec<_> =
            (0u8..).zip(members).filter(|(_, seat)| !seat.alive).map(|(number, _)| number).collect();
        if state != State::Recovering && silent != last_silent {
            match &silent[..] {
                [] => tracing::info!("all seats answer again"),
                seats => tracing::warn!(?seats, "some seats don't answer"),
            }
            last_silent = silent;
        }
        sleep(Duration::from_millis(200)).await;
    }
}
