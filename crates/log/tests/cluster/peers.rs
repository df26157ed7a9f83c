//! Peers that can't be reached, that have moved, that run twice, or that send what they shouldn't.

use std::{fs, sync::atomic::Ordering::Relaxed, time::Duration};

use blindnotary_log::ReplicaError;
use blindnotary_log_client::{Reader, State};
use blindnotary_net::{read_frame, tls::Clients, write_frame};
use blindnotary_trust::{Entry, Revocation, Role, Scope};
use futures::future::join_all;
use testbed::{Call, link::Direction};
use tokio::{sync::mpsc, task::JoinSet};

use crate::{
    failover::Traffic,
    harness::{CLIENTS, Cluster, Process, ask_raw, deadline, free_address, try_to_ask_raw, until},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_port_is_closed_hands_over() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let seats = cluster.seats().await;
    for &from in seats[1..].iter().chain([&CLIENTS]) {
        let link = cluster.route(from, seats[0]).link();
        [Direction::Up, Direction::Down].into_iter().for_each(|direction| link.block(direction, true));
    }
    let issued = notary.issue(3).await;
    until("it isn't ready", async || (cluster.get(seats[0], "/readyz").0 == 503).then_some(())).await;
    cluster.heal();
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_heartbeats_pass_and_whose_batches_dont_steps_down() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let seats = cluster.seats().await;
    seats[1..].iter().for_each(|&other| cluster.guard(seats[0], other, |call| call == Call::Store));
    assert_eq!(notary.issue(3).await.len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unsigned_revocation_never_reaches_a_disk() {
    const NAME: &str = "a-name-that-the-root-never-signed";
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let (issuer, log) = cluster.node("issuer", Role::TicketIssuer);
    let signed = cluster.root.revoke(issuer.certificate(), Scope::Retired);

    // An append of a revocation by index with no name, in the form of the other scopes.
    let unreadable = (1u8, 4u8, "", ("", signed.key, Scope::FromIndex(0), signed.signature));
    let leader = &cluster.addresses[cluster.await_leader().await];
    assert_eq!(ask_raw(leader, &issuer, unreadable).await, None);
    let forged = Entry::Revocation(Box::new(Revocation { name: NAME.into(), ..signed.clone() }));
    assert_eq!(
        log.append(&forged, deadline()).await,
        Err(blindnotary_log_client::Refusal::BadSignature.into())
    );

    log.append(&Entry::Revocation(Box::new(signed)), deadline()).await.unwrap();
    cluster.verify(&notary.issue(1).await).await;
    for node in &cluster.nodes {
        for file in fs::read_dir(node.config.data_dir.join("batches")).unwrap() {
            assert!(!String::from_utf8_lossy(&fs::read(file.unwrap().path()).unwrap()).contains(NAME));
        }
    }
}

/// Listens with the key of a stopped seat, and gives `reply` to every request of a replica or a reader. It hangs up on
/// notaries, which may still take that seat for the leader. Tells each seat whose greeting it answers.
pub fn stand_in(
    cluster: &Cluster,
    seat: usize,
    reply: impl serde::Serialize + Copy + Send + 'static,
) -> (JoinSet<()>, mpsc::UnboundedReceiver<u8>) {
    let listener = blindnotary_net::listen(cluster.nodes[seat].config.listen).unwrap();
    let acceptor = cluster.nodes[seat].credentials.acceptor(Clients::Anyone);
    let (greeted, greetings) = mpsc::unbounded_channel();
    let mut task = JoinSet::new();
    task.spawn(async move {
        let mut connections = JoinSet::new();
        loop {
            let (socket, _) = blindnotary_net::accept(&listener).await;
            let (acceptor, greeted) = (acceptor.clone(), greeted.clone());
            connections.spawn(async move {
                let (mut stream, caller) = acceptor.accept(socket).await.ok()?;
                let seat = match caller {
                    Some(caller) => Some(caller.seat()?),
                    None => None,
                };
                while let Some(frame) = read_frame(&mut stream, usize::MAX).await.ok()? {
                    let ((_, number), request) = postcard::take_from_bytes::<(u8, u64)>(&frame).ok()?;
                    let reply = blindnotary_trust::canonical::encode(&(1u8, number, reply));
                    write_frame(&mut stream, &reply).await.ok()?;
                    // In a signed epoch, its number and id come first, and then no claims.
                    let is_greeting =
                        request == [8, 0] || request.starts_with(&[20, 4]) && request[19..] == [0, 0];
                    seat.filter(|_| is_greeting).map(|seat| greeted.send(seat));
                }
                Some(())
            });
        }
    });
    (task, greetings)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_peers_word_that_a_replica_is_revoked_ends_nothing() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    cluster.crash(2);
    // Refused, as revoked.
    let (_stand_in, mut refusals) = stand_in(&cluster, 2, (0u8, 5u8));
    // A replica greets again only once it has dealt with the last answer.
    let mut greetings = [0; 2];
    while greetings.iter().any(|count| *count < 4) {
        let seat = tokio::time::timeout_at(deadline(), refusals.recv()).await.expect("a replica has ended");
        greetings[usize::from(seat.unwrap())] += 1;
    }
    cluster.verify(&notary.issue(1).await).await;
}

const HOUR: i64 = 3_600_000;

/// Seats 0 and 1 of so many `seats`, after an outage of three hours. The clock of seat 1 is off by `skew_ms`.
async fn after_an_outage(seats: usize, skew_ms: i64) -> Cluster {
    let mut cluster = Cluster::enroll(seats).await;
    for seat in 0..seats {
        cluster.nodes[seat].skew.store(-3 * HOUR, Relaxed);
        blindnotary_log::create(&cluster.nodes[seat].config).unwrap();
        cluster.boot(seat);
    }
    cluster.notary().await;
    cluster.await_leader().await;
    (0..seats).for_each(|seat| cluster.crash(seat));
    cluster.nodes.iter().zip([0, skew_ms, 0]).for_each(|(node, skew)| node.skew.store(skew, Relaxed));
    (0..2).for_each(|seat| cluster.boot(seat));
    cluster
}

/// Two of three seats [`after_an_outage`], once they wait for the third.
async fn two_back_with_one_wrong_clock(skew_ms: i64) -> Cluster {
    let cluster = after_an_outage(3, skew_ms).await;
    cluster.sign_gone(&[2]).await;
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_clock_that_is_behind_the_log_does_not_hold_back_the_time_of_two_seats() {
    for skew_ms in [0, -24 * HOUR, 24 * HOUR] {
        assert_two_seats_know_the_time(skew_ms).await;
    }
}

/// To the replicas, this is an outage of one hour after which the other clock is two hours fast.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "log time is behind")]
async fn known_issue_a_clock_that_lost_part_of_an_outage_holds_back_the_time_of_a_log_of_two_seats() {
    assert_two_seats_know_the_time(-2 * HOUR).await;
}

async fn assert_two_seats_know_the_time(skew_ms: i64) {
    let cluster = after_an_outage(2, skew_ms).await;
    cluster.await_leader().await;
    let time_ms = cluster.notary().await.log.now_ms().unwrap();
    let problem = if skew_ms == 0 { "right clocks give a wrong time" } else { "log time is behind" };
    assert!(time_ms.abs_diff(cluster.nodes[0].clock().now_ms()) < HOUR as u64, "{problem}");
}

/// What stands against a word that is dated on the host of `seat`.
async fn disputed_on(cluster: &Cluster, seat: usize) -> Option<u64> {
    cluster.survey().await.disputed_time(cluster.nodes[seat].clock().now_ms()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_word_from_the_host_with_the_fast_clock_is_disputed() {
    let cluster = two_back_with_one_wrong_clock(24 * HOUR).await;
    until("its time is disputed", async || disputed_on(&cluster, 1).await).await;
    cluster.nodes[1].skew.store(0, Relaxed);
    until("the mended clock passes", async || disputed_on(&cluster, 1).await.is_none().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_word_from_the_host_with_the_slow_clock_is_disputed() {
    let cluster = two_back_with_one_wrong_clock(-HOUR).await;
    until("its time is disputed", async || disputed_on(&cluster, 1).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_slow_clock_of_two_does_not_hold_log_time_at_the_start_of_an_outage() {
    let cluster = two_back_with_one_wrong_clock(-24 * HOUR).await;
    cluster.declare_gone(&[2]).await;
    let time_ms = cluster.notary().await.log.now_ms().unwrap();
    assert!(time_ms.abs_diff(cluster.nodes[0].clock().now_ms()) < HOUR as u64);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_from_before_the_last_release_is_not_read() {
    let cluster = Cluster::enroll(1).await;
    // A leader's status, with level 4.
    let (leader, none) = (4u8, 0u8);
    let more = Some((4u8, leader, 0u64, none, false));
    let _stand_in = stand_in(&cluster, 0, (2u8, "replica-0", 0u8, leader, [0u64; 3], none, none, more));
    assert_eq!(cluster.reader(0).status().await, Err(blindnotary_log_client::Refusal::Outdated.into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seat_that_has_just_stopped_makes_no_other_safe_to_stop() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let [_, first, second] = cluster.seats().await[..] else { unreachable!() };
    until("either may stop", async || {
        let status = notary.log.census(deadline()).await.ok()?;
        (status.can_spare(second as u8) && cluster.get(second, "/safe-to-stop").0 == 200).then_some(())
    })
    .await;
    cluster.crash(first);
    assert_eq!(cluster.get(second, "/safe-to-stop").0, 503);
    until("only the stopped one can be spared", async || {
        let status = notary.log.census(deadline()).await.unwrap();
        assert!(!status.can_spare(second as u8));
        status.can_spare(first as u8).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_is_not_safe_to_stop_while_its_followers_cannot_reach_each_other() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let [leader, first, second] = cluster.seats().await[..] else { unreachable!() };
    cluster.cut(first, second);
    cluster.cut(second, first);
    let status = notary.log.census(deadline()).await.unwrap();
    assert!(!status.can_spare(leader as u8) && status.margin() <= 0);
    assert_eq!(cluster.get(leader, "/safe-to-stop").0, 503);
    until("a follower may stop", async || {
        let status = notary.log.census(deadline()).await.ok()?;
        (status.can_spare(first as u8) || status.can_spare(second as u8)).then_some(())
    })
    .await;
    cluster.heal();
    until("it may stop", async || {
        notary.log.census(deadline()).await.ok()?.can_spare(leader as u8).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restarted_replica_shows_no_checkpoint_from_before_what_it_has_confirmed() {
    let mut cluster = Cluster::start(5).await;
    let notary = cluster.notary().await;
    cluster.verify(&notary.issue(1).await).await;
    let [_, restarted, behind, ..] = cluster.seats().await[..] else { unreachable!() };
    // One follower hears no newer checkpoint, and the restarted one hears only that follower's.
    for (from, to) in [behind, restarted].into_iter().flat_map(|from| (0..5).map(move |to| (from, to))) {
        if from != to && to != behind {
            cluster.guard(from, to, |call| call == Call::Hello);
        }
    }
    let confirmed = notary.issue(1).await[0].receipt.index + 1;
    cluster.crash(restarted);
    cluster.boot(restarted);
    until("it has a checkpoint", async || {
        let serves = cluster.state(restarted).await?.serves();
        (serves && cluster.metric(restarted, "cosigned_entries") > 0.0).then_some(())
    })
    .await;
    let shown = || {
        let (code, note) = cluster.get(restarted, "/checkpoint");
        (code == 200)
            .then(|| String::from_utf8(note).unwrap().lines().nth(1).unwrap().parse::<u64>().unwrap())
    };
    assert!(shown().is_none_or(|size| size >= confirmed), "{:?} of {confirmed}", shown());
    assert_ne!(cluster.get(restarted, &format!("/tile/entries/000.p/{confirmed}")).0, 404);
    (0..5).filter(|&to| to != restarted).for_each(|to| cluster.guard(restarted, to, |_| false));
    assert_eq!(until("it shows one", async || shown()).await, confirmed);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_is_cut_off_is_not_read_for_the_log() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    cluster.await_leader().await;
    cluster.isolate(0);
    let size = notary.issue(2).await[1].receipt.index + 1;
    let root = cluster.root.key();
    assert_eq!(Reader::up_to_date(&cluster.addresses, root).await.unwrap().1, size);
    let alone = [0, 0].map(|seat| cluster.addresses[seat].clone());
    assert!(Reader::up_to_date(&alone, root).await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seat_is_shown_where_it_answers_and_not_where_it_joined() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    cluster.wipe(0);
    cluster.boot(0);
    cluster.await_leader().await;
    (0..3).for_each(|seat| cluster.crash(seat));
    let moved = free_address();
    cluster.nodes[0].config.listen = moved;
    for seat in 0..3 {
        cluster.nodes[seat].config.replicas[0] = moved.to_string();
        cluster.boot(seat);
    }
    cluster.await_leader().await;
    let status = until("it is heard", async || {
        notary.log.status(deadline()).await.ok().filter(|status| status.members[0].alive)
    })
    .await;
    assert_eq!(status.members[0].address, moved.to_string());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_was_away_finds_a_leader_that_has_moved() {
    let mut cluster = Cluster::start(5).await;
    let [leader, away, ..] = cluster.seats().await[..] else { unreachable!() };
    cluster.crash(away);
    // All others know an address of the leader's that works, and the roster has none.
    cluster.nodes[away].config.replicas[leader] = free_address().to_string();
    cluster.boot(away);
    cluster.await_leader().await;
}

/// Under this load a round trip's worth of batches is far more than a near learner is ever behind.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_far_empty_replica_gets_its_seat_under_load() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let far = cluster.seats().await[2];
    cluster.wipe(far);
    cluster.move_away(far, Duration::from_millis(300));
    cluster.boot(far);
    let load = join_all((0..4).map(async |_| {
        loop {
            notary.log.commit(notary.session(0), [0; 32], deadline()).await.unwrap();
        }
    }));
    let has_seat =
        async || matches!(cluster.state(far).await?, State::Follower | State::Lagging).then_some(());
    tokio::select! {
        _ = load => {}
        () = until("it has its seat", has_seat) => {}
    }
}

/// Starts the backup of `seat` at another address.
fn start_backup(cluster: &Cluster, seat: usize) -> (Process, Reader) {
    let mut config = cluster.nodes[seat].config.clone();
    config.data_dir = cluster.path(&format!("backup-{seat}"));
    (config.listen, config.http) = (free_address(), None);
    config.replicas[seat] = config.listen.to_string();
    let reader = Reader::new(&config.replicas[seat], cluster.root.key());
    (Process::start(config, Default::default()), reader)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_that_is_started_beside_its_replica_never_votes_and_exits() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let seat = cluster.seats().await[2];
    cluster.back_up(seat);
    cluster.boot(seat);
    let traffic = Traffic::start(&notary);
    until("all serve", async || (notary.log.census(deadline()).await.ok()?.margin() == 1).then_some(()))
        .await;
    let (copy, _) = start_backup(&cluster, seat);
    let exit = copy.exit(false).await;
    assert!(matches!(exit, Err(ReplicaError::Twin)), "{exit:?}");
    cluster.verify(&traffic.finish().await).await;

    // Once the replica has stopped, its backup may take the seat.
    cluster.crash(seat);
    let (_copy, reader) = start_backup(&cluster, seat);
    until("the backup serves", async || reader.status().await.ok()?.state.serves().then_some(())).await;
}

/// Stops the last seat, and sends a request to each other one with its key.
async fn steal_and_ask<T: serde::Serialize>(cluster: &mut Cluster, request: impl Fn(u64) -> T) {
    cluster.crash(4);
    for seat in 0..4 {
        let thief = &cluster.nodes[4].credentials;
        // One that hears of a claim to its own id starts anew, which closes its connections.
        let ask =
            async || try_to_ask_raw(&cluster.addresses[seat], thief, request(seat as u64)).await.ok()?;
        until("it can be read", ask).await;
    }
}

/// The second count is as high as a replica accepts, to within a minute.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_claim_or_term_of_a_stolen_key_outlasts_the_thief() {
    let accepted = (1 << 32) + blindnotary_log_client::WallClock::default().now_ms() - 60_000;
    for count in [u64::MAX, accepted] {
        let mut cluster = Cluster::start(5).await;
        let issued = cluster.notary().await.issue(1).await;
        // A request of a log that was never restored, with a claim to each founder's id, for a commit.
        let claims: Vec<_> = (0..4u64).map(|id| (id, count, u64::MAX)).collect();
        steal_and_ask(&mut cluster, |_| (20u8, 0u8, &claims, 4u8)).await;
        cluster.boot(4);
        cluster.verify(&issued).await;

        // A leader's heartbeat, with no claims, pass, batches or position.
        let heartbeat = |to: u64| ([20u8, 0, 0], 1u8, to, 0u8, 0u8, (count, 4u64, true), [0u8; 3]);
        steal_and_ask(&mut cluster, heartbeat).await;
        (0..4).for_each(|seat| cluster.crash(seat));
        (0..5).for_each(|seat| cluster.boot(seat));
        cluster.verify(&[issued, cluster.notary().await.issue(1).await].concat()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the metric misses the cut")]
async fn known_issue_the_leaders_margin_misses_a_cut_between_its_followers() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let [leader, first, second] = cluster.seats().await[..] else { unreachable!() };
    cluster.cut(first, second);
    cluster.cut(second, first);
    until("a census shows the cut", async || notary.log.census(deadline()).await.ok()?.cut_links().pop())
        .await;
    // A follower that lags for a moment lowers the metric too, so this takes many looks.
    for _ in 0..50 {
        cluster.verify(&notary.issue(1).await).await;
        assert!(cluster.metric(leader, "margin") <= 0.0, "the metric misses the cut");
    }
}
