//! Issuance goes on, and nothing issued is lost, whatever happens to the leader.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use blindnotary_log_client::{LogError, Refusal, State};
use blindnotary_trust::Attestation;
use futures::future::join_all;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::{task::JoinHandle, time::Duration};

use crate::harness::{CLIENTS, Cluster, Notary, deadline, until};

/// Sessions that keep running in the background. None of them may fail.
pub struct Traffic(Arc<AtomicBool>, Vec<JoinHandle<Vec<Attestation>>>);

impl Traffic {
    pub fn start(notary: &Notary) -> Self {
        Self::across_losses(notary, 0)
    }

    /// Each of the `losses` that the log notes ends the one session that a lane has under way.
    pub fn across_losses(notary: &Notary, losses: usize) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        let lane = |_| {
            let notary = notary.clone();
            let stop = stop.clone();
            tokio::spawn(async move {
                let (mut issued, mut left) = (Vec::new(), losses);
                while !stop.load(Relaxed) {
                    match notary.try_issue(deadline()).await {
                        Err(LogError::Refused(Refusal::OutsideWindow)) if left > 0 => {
                            left -= 1;
                            notary.in_touch().await;
                        }
                        outcome => issued.push(outcome.unwrap()),
                    }
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                issued
            })
        };
        let lanes = (0..4).map(lane).collect();
        Self(stop, lanes)
    }

    pub async fn finish(self) -> Vec<Attestation> {
        self.0.store(true, Relaxed);
        join_all(self.1).await.into_iter().flat_map(Result::unwrap).collect()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_crashes_or_stops_is_replaced() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let traffic = Traffic::start(&notary);
    for graceful in [false, true, false] {
        let leader = cluster.await_leader().await;
        match graceful {
            true => cluster.nodes[leader].process.take().unwrap().exit(true).await.unwrap(),
            false => cluster.crash(leader),
        }
        notary.issue(1).await;
        notary.log.notaries(deadline()).await.unwrap();
        cluster.boot(leader);
    }
    cluster.verify(&traffic.finish().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_far_successor_takes_over_with_appends_waiting() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let [leader, one, other] = cluster.seats().await[..] else { unreachable!() };
    for (from, to) in [(one, other), (other, one)] {
        cluster.route(from, to).reroute(Duration::from_millis(200)).unwrap();
    }
    let traffic = Traffic::start(&notary);
    cluster.crash(leader);
    let readers = [one, other].map(|seat| cluster.reader(seat));
    let taking_over = async || {
        let statuses = join_all(readers.iter().map(|reader| reader.status())).await;
        statuses.into_iter().flatten().any(|status| status.taking_over)
    };
    until("one takes over", async || taking_over().await.then_some(())).await;
    notary.issue(1).await;
    until("it has taken over", async || (!taking_over().await).then_some(())).await;
    cluster.verify(&traffic.finish().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_is_cut_off_in_any_direction_is_replaced() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let traffic = Traffic::start(&notary);
    for (deaf, mute, frozen) in
        [(true, true, false), (true, false, false), (false, true, false), (true, true, true)]
    {
        let seats = cluster.seats().await;
        for &other in seats[1..].iter().chain(frozen.then_some(&CLIENTS)) {
            deaf.then(|| cluster.cut(other, seats[0]));
            mute.then(|| cluster.cut(seats[0], other));
        }
        notary.issue(2).await;
        cluster.heal();
    }
    cluster.verify(&traffic.finish().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_minority_issues_nothing() {
    let cluster = Cluster::start(5).await;
    let notary = cluster.notary().await;
    let before = notary.issue(1).await;
    let seats = cluster.seats().await;
    seats[2..].iter().for_each(|&seat| cluster.isolate(seat));
    notary.expect_halt().await;
    until("the leader knows", async || (cluster.state(seats[0]).await? == State::Stalled).then_some(()))
        .await;
    until("the client knows", async || (!notary.log.is_reachable()).then_some(())).await;
    cluster.heal();
    cluster.verify(&[before, notary.issue(1).await].concat()).await;
}

/// Set `SEED` for another sequence.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_faults_lose_nothing() {
    let mut random = StdRng::seed_from_u64(std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap()));
    let mut cluster = Cluster::start(5).await;
    for seat in 0..5 {
        cluster.back_up(seat);
        cluster.boot(seat);
    }
    let traffic = Traffic::start(&cluster.notary().await);
    for _ in 0..8 {
        let leader = cluster.await_leader().await;
        let victim = if random.random() { leader } else { random.random_range(0..5) };
        let bystander = (victim + random.random_range(1..5)) % 5;
        match random.random_range(0..4) {
            0 => cluster.wipe(victim),
            1 => cluster.roll_back(victim),
            2 => cluster.back_up(victim),
            _ => (0..5).for_each(|seat| cluster.crash(seat)),
        }
        match random.random_range(0..3) {
            0 => cluster.crash(bystander),
            1 => cluster.isolate(bystander),
            _ => cluster.cut(bystander, leader),
        }
        for seat in 0..5 {
            if cluster.nodes[seat].process.is_none() {
                tokio::time::sleep(Duration::from_millis(random.random_range(0..600))).await;
                cluster.boot(seat);
            }
        }
        tokio::time::sleep(Duration::from_millis(random.random_range(0..3000))).await;
        cluster.heal();
    }
    cluster.verify(&traffic.finish().await).await;
}
