//! A replica's whole disk is cloned, and the clone starts while the original runs on out of everyone's reach.

use blindnotary_log_client::{Reader, State};

use testbed::{Guard, Route, link::Direction};

use crate::harness::{CLIENTS, Cluster, Process, a_while, deadline, free_address, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_clone_that_starts_while_its_original_is_cut_off_makes_no_second_quorum() {
    part_clone_from_original(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_original_that_outlasts_every_other_process_stays_shut_out() {
    part_clone_from_original(true).await;
}

/// With one of three dead, an original that had to recover anew would wait for that one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stray_backup_that_could_never_recover_does_not_unseat_its_original() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    cluster.back_up(0);
    cluster.boot(0);
    cluster.await_leader().await;
    cluster.crash(2);
    cluster.isolate(0);
    (0..2).for_each(|seat| cluster.cut(CLIENTS, seat));

    let mut config = cluster.nodes[0].config.clone();
    (config.data_dir, config.listen, config.http) = (cluster.path("backup-0"), free_address(), None);
    config.replicas[0] = config.listen.to_string();
    config.replicas[1] = cluster.nodes[1].config.listen.to_string();
    let backup = Process::start(config, Default::default());
    tokio::time::sleep_until(a_while()).await;
    drop(backup);
    cluster.heal();
    notary.issue(1).await;
}

/// A copy without a stamp, as release 0.3.0 made them, stands for the clone. Neither can be told from the original.
async fn part_clone_from_original(all_restart: bool) {
    let mut cluster = Cluster::start(3).await;
    let [original, west, east] = [0, 1, 2];
    cluster.back_up(original);
    cluster.boot(original);
    cluster.await_leader().await;
    cluster.isolate(original);
    // A replica may have given the others the address that clients dial.
    (0..3).for_each(|seat| cluster.cut(CLIENTS, seat));

    let mut config = cluster.nodes[original].config.clone();
    (config.data_dir, config.listen, config.http) = (cluster.path("backup-0"), free_address(), None);
    std::fs::remove_file(config.data_dir.join("stamp")).unwrap();
    let listens = [config.listen, cluster.nodes[west].config.listen, cluster.nodes[east].config.listen];
    let routes = listens.map(|listen| Route::new(listen).unwrap());
    config.replicas = routes.iter().map(|route| route.addr().to_string()).collect();
    let clone = Reader::new(&config.listen.to_string(), cluster.root.key());
    let mut process = Process::start(config.clone(), Default::default());
    let serves = async || clone.status().await.ok()?.state.serves().then_some(());
    until("the clone serves", serves).await;
    if all_restart {
        drop(process);
        [west, east].into_iter().for_each(|seat| cluster.crash(seat));
        [west, east].into_iter().for_each(|seat| cluster.boot(seat));
        process = Process::start(config, Default::default());
        until("the clone serves again", serves).await;
    }
    for seat in [west, east] {
        until("the others serve", async || cluster.state(seat).await?.serves().then_some(())).await;
    }

    // The original comes back to the west, and the clone stays with the east.
    let [from, to] = [east, original].map(|seat| cluster.nodes[seat].credentials.clone());
    routes[original].guard(Guard { from, to, loses: Box::new(|_| false) }).unwrap();
    routes[west].link().block(Direction::Up, true);
    cluster.cut(west, east);
    cluster.cut(east, west);
    for (from, to) in [(original, west), (west, original)] {
        cluster.route(from, to).reroute(Default::default()).unwrap();
    }
    let sides = [[cluster.reader(original), cluster.reader(west)], [clone, cluster.reader(east)]];
    let commits = async |side: &[Reader; 2]| {
        let statuses = futures::future::join_all(side.iter().map(Reader::status)).await;
        statuses.into_iter().flatten().any(|status| status.state == State::Leader)
    };
    // A leader that is cut off owns up within a second.
    tokio::time::sleep_until(a_while()).await;
    let end = deadline();
    while tokio::time::Instant::now() < end {
        assert!(
            !(commits(&sides[0]).await && commits(&sides[1]).await),
            "only one side of a partition commits"
        );
        tokio::time::sleep(std::time::Duration::from_millis(25)).await;
    }
    until("the clone's side commits", async || commits(&sides[1]).await.then_some(())).await;
    drop(process);
}
