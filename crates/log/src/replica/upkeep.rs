//! Chores that a replica does by the clock.

use std::{sync::Arc, time::Duration};

use blindnotary_log_client::protocol::status::{State, Status};
use tokio::time::{sleep, timeout};

use super::{
    core::{Core, Halt},
    rosters,
};
use crate::judge::History;

const PAUSE: Duration = Duration::from_millis(200);

/// Logs changes of state and of who answers, and halts the replica if Raft has failed or its key is revoked.
pub(super) async fn watch_health(core: Arc<Core>) {
    let mut last = State::Recovering;
    let mut last_silent = Vec::new();
    loop {
        if let Some(Err(fatal)) = core.inspect(|raft| raft.running_state.clone()) {
            return core.halt(Halt::storage(fatal));
        }
        // After a panic Raft's metrics stay as they were, and only a call tells.
        if let Ok(raft) = core.raft()
            && let Ok(Err(fatal)) = timeout(PAUSE, raft.with_raft_state(|_| ())).await
        {
            return core.halt(Halt::storage(fatal));
        }
        if core.ledger.is_revoked(core.credentials.certificate().key()) {
            return rosters::leave(&core, core.seats().len()).await;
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
        sleep(PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_net::Credentials;
    use blindnotary_trust::{Role, Root, SecretKey};

    use super::*;
    use crate::{Replica, ReplicaConfig, ReplicaError};

    #[tokio::test]
    async fn a_panic_in_raft_ends_the_replica() {
        let dir = tempfile::tempdir().unwrap();
        let root = Root::new(SecretKey::generate(), "test", 1).unwrap();
        Credentials::from(root.enroll("replica", Role::Replica, Some(0)).unwrap()).save(dir.path()).unwrap();
        let (listen, seats) = (([127, 0, 0, 1], 0).into(), vec!["127.0.0.1:1".into()]);
        let config = ReplicaConfig::new(dir.path().into(), dir.path().join("data"), listen, seats);
        crate::create(&config).unwrap();
        let replica = Replica::open(&config, Default::default()).await.unwrap();
        let core = replica.core.clone();
        let never = async {
            while core.state() != State::Leader {
                sleep(PAUSE).await;
            }
            core.raft().unwrap().external_request(|_| panic!("a fault in Raft")).await.unwrap();
            sleep(Duration::from_secs(90)).await;
        };
        let ended = replica.run(never).await;
        assert!(matches!(&ended, Err(ReplicaError::Storage(why)) if why.contains("panicked")), "{ended:?}");
    }
}
