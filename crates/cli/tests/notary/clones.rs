//! A notary whose memory has another copy, as after a restore from a snapshot.
//!
//! All that the log sees of the other copy is its marks, so these tests send those, under the notary's own key.

use std::fs;

use blindnotary_log_client::{LogClient, Mark};
use blindnotary_wire::{Abort, Fault};
use serde_json::Value;
use tokio::time::Instant;

use crate::borrower::Borrower;
use crate::clocks::{REPLICAS, notarys_log};
use crate::rig::{NOTARY, PATIENCE, Stage, until};

/// The notary's lives, by its own log.
fn lives(stage: &Stage) -> Vec<u64> {
    let lines = fs::read_to_string(&stage.cluster.node(NOTARY).log).unwrap();
    let life = |line| serde_json::from_str::<Value>(line).ok()?["life"].as_str()?.parse().ok();
    lines.lines().filter_map(life).collect()
}

/// Shows the leader a mark of the notary's first life, and returns the latest.
async fn mark(stage: &Stage, log: &LogClient, count: u64) -> Mark {
    let (mark, mut latest) = (Mark { life: lives(stage)[0], count, nonce: 0 }, None);
    until("the log keeps marks", async || {
        latest = log.mark(mark, Instant::now() + PATIENCE).await.unwrap();
        latest.is_some()
    })
    .await;
    latest.unwrap()
}

/// Has another copy of the notary get far ahead of it.
async fn let_a_copy_run(stage: &Stage, log: &LogClient) {
    mark(stage, log, 1 << 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_that_was_put_back_releases_no_earlier_session_and_serves_new_ones() {
    let stage = Stage::new(1, &[]);
    let (mut borrower, log) = (Borrower::admit(&stage).await, notarys_log(&stage));
    let mut fetched = borrower.fetch(&stage).await;
    let_a_copy_run(&stage, &log).await;
    let released = borrower.commit_honestly(&mut fetched).await;
    assert!(released.is_none(), "the keys of a session with two copies were released");
    assert_eq!(borrower.link.fault(), Some(Fault::Aborted(Abort::Internal)));

    // A clone that is still running hears of it too.
    until("the life is barred", async || mark(&stage, &log, 0).await.count == u64::MAX).await;
    stage.proved().await;
    assert_eq!(lives(&stage).len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_marks_its_time_with_sessions_and_tells_a_new_leader() {
    let mut stage = Stage::new(1, &[]);
    let (mut borrower, log) = (Borrower::admit(&stage).await, notarys_log(&stage));
    let fetched = borrower.fetch(&stage).await;
    let count = mark(&stage, &log, 0).await.count;
    until("two more marks", async || mark(&stage, &log, 0).await.count >= count + 2).await;
    borrower.finish(fetched).await;
    drop(borrower);
    restart_replicas(&mut stage).await;
    until("the new leader knows", async || mark(&stage, &log, 0).await.count >= count + 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_outlasts_a_pause_that_breaks_every_connection_to_the_log() {
    let mut stage = Stage::new(1, &[]);
    let mut borrower = Borrower::admit(&stage).await;
    let fetched = borrower.fetch(&stage).await;
    stage.cluster.pause(NOTARY).unwrap();
    restart_replicas(&mut stage).await;
    stage.cluster.resume(NOTARY).unwrap();
    borrower.finish(fetched).await;
    assert_eq!(lives(&stage).len(), 1);
}

/// Marks are only in the leader's memory.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the keys of a session with two copies were released")]
async fn known_issue_a_leader_that_is_new_since_the_other_copy_stopped_knows_nothing_of_it() {
    let mut stage = Stage::new(1, &[]);
    let mut borrower = Borrower::admit(&stage).await;
    let mut fetched = borrower.fetch(&stage).await;
    let log = notarys_log(&stage);
    stage.cluster.pause(NOTARY).unwrap();
    // Any mark that was under way is answered first.
    mark(&stage, &log, 0).await;
    let_a_copy_run(&stage, &log).await;
    restart_replicas(&mut stage).await;
    stage.cluster.resume(NOTARY).unwrap();
    let released = borrower.commit_honestly(&mut fetched).await;
    assert!(released.is_none(), "the keys of a session with two copies were released");
}

async fn restart_replicas(stage: &mut Stage) {
    for name in REPLICAS {
        stage.until_ready(name).await;
    }
    for name in REPLICAS {
        stage.cluster.restart(name).unwrap();
        stage.until_ready(name).await;
    }
}
