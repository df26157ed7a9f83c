//! The ways in which a leader gives up its place.

use std::{sync::Arc, time::Duration};

use openraft::raft::VoteRequest;
use tokio::time::{Instant, sleep, timeout};

use super::{Core, FRESH};
use crate::consensus::{Raft, RaftId, Vote};

impl Core {
    /// Steps down after committing nothing for a while. openraft would lead on until it saw a higher vote, but the
    /// others may have shut this term out, and may be unable to elect anyone whose log is shorter than this one.
    pub(super) async fn resign_if_unheeded(self: Arc<Self>) {
        let (mut last, mut since) = (None, Instant::now());
        loop {
            sleep(FRESH / 6).await;
            let leading = self.inspect(|raft| raft.state.is_leader().then_some(raft.vote)).flatten();
            if std::mem::replace(&mut last, leading) != leading {
                since = Instant::now();
            }
            let (Some(vote), Ok(raft)) = (leading, self.raft()) else { continue };
            if since.elapsed() > FRESH
                && !self.is_fresh()
                && let Some(own) = self.testimony().await
            {
                // A vote for nobody is always safe. It stays within the term, so it can't unseat a later leader.
                raft.vote(VoteRequest::new(Vote::new(vote.leader_id.term, RaftId::NOBODY), own.last))
                    .await
                    .ok();
            }
        }
    }

    /// A leader whose disk hangs still sends heartbeats, so nobody would replace it.
    pub(super) async fn resign_if_stuck(self: Arc<Self>) {
        const LIMIT: Duration = Duration::from_millis(500);
        loop {
            let committed =
                self.inspect(|raft| raft.local_committed.filter(|_| raft.state.is_leader())).flatten();
            let applied = self.progress.borrow().applied;
            sleep(LIMIT).await;
            if committed > applied && self.progress.borrow().applied == applied {
                tracing::warn!("the ledger has stopped taking committed entries; handing over");
                timeout(Duration::from_secs(1), self.hand_over()).await.ok();
            }
        }
    }

    /// Runs beside a write to the ledger. A leader could go on from memory for a while, but not for good.
    pub(super) async fn resign_while_hung(&self) {
        loop {
            sleep(Duration::from_secs(2)).await;
            if self.raft().is_ok_and(Raft::is_leader) {
                tracing::warn!("a write to the ledger hangs; handing over");
                timeout(Duration::from_secs(1), self.hand_over()).await.ok();
            }
        }
    }

    /// Passes leadership to the live voter that is furthest along.
    pub(super) async fn hand_over(&self) {
        let successor = self.inspect(|raft| {
            let replication = raft.replication.as_ref()?;
            let others =
                raft.membership_config.voter_ids().filter(|&id| id != self.id && self.peers.is_alive(id));
            others.max_by_key(|id| replication.get(id).copied())
        });
        let (Some(Some(successor)), Ok(raft)) = (successor, self.raft()) else { return };
        if raft.trigger().transfer_leader(successor).await.is_ok() {
            while self.inspect(|raft| raft.current_leader.is_none_or(|leader| leader == self.id))
                == Some(true)
            {
                sleep(Duration::from_millis(10)).await;
            }
        }
    }
}
