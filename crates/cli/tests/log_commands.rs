//! `log check`, `log list`, `log safe-to-stop` and `log reset-time`, as real processes.

mod rig;

use std::{fs, time::Duration};

use blindnotary_log_client::LogClient;
use blindnotary_net::{Credentials, disk};
use blindnotary_trust::{Entry, Role, Root, Scope};
use rig::{BINARY, NOTARY, Ran, Stage, blindnotary, until};
use testbed::{Cluster, Options, Route};
use tokio::time::Instant;

fn log(stage: &Stage, args: &[&str]) -> Ran {
    stage.run(&[&["log"], args, &["--config", "client.toml"]].concat())
}

fn replicas(stage: &Stage) -> Vec<testbed::Node> {
    stage.cluster.nodes().filter(|node| node.role == "replica").cloned().collect()
}

#[tokio::test]
async fn a_proof_is_checked_against_the_live_log() {
    let mut stage = Stage::new(1, &[]);
    let restart = |stage: &mut Stage, change: &dyn Fn(&std::path::Path)| {
        let replicas = replicas(stage);
        replicas.iter().for_each(|node| stage.cluster.kill(&node.name).unwrap());
        replicas.iter().for_each(|node| change(&node.data_dir));
        replicas.iter().for_each(|node| stage.cluster.restart(&node.name).unwrap());
    };
    let prove = async |stage: &Stage, name: &str| {
        // Just after a start, an audit may pass before it can keep the newest entries.
        until("an audit has kept every entry", async || {
            let audit = log(stage, &["audit"]);
            audit.code == 0 && audit.ok()["resumed_at"] == audit.ok()["entries"]
        })
        .await;
        let proved = stage.proved().await;
        fs::write(stage.cluster.path(name), &proved.proof).unwrap();
        proved.verified.log_index()
    };
    let index = prove(&stage, "kept.proof").await;
    restart(&mut stage, &|data| testbed::copy_folder(data, &data.with_extension("old")).unwrap());
    prove(&stage, "lost.proof").await;
    assert_eq!(log(&stage, &["check", "lost.proof"]).ok()["logged"], true);
    // An audit remembers the last one without being asked to.
    assert!(log(&stage, &["audit"]).ok()["resumed_at"].as_u64() > Some(index));

    // Every disk goes back, so the second proof still verifies, and is in no log. No notary runs on to notice.
    stage.cluster.kill(NOTARY).unwrap();
    restart(&mut stage, &|data| testbed::copy_folder(&data.with_extension("old"), data).unwrap());
    until("the log serves", async || log(&stage, &["audit", "--state", "new"]).code == 0).await;
    assert_eq!(log(&stage, &["audit"]).refused(1, "shrunk")["kind"], "log_invalid");
    assert_eq!(log(&stage, &["check", "kept.proof"]).ok()["sessions"][0]["index"], index);
    assert_eq!(log(&stage, &["check", "lost.proof"]).refused(1, "doesn't hold")["kind"], "not_logged");
    log(&stage, &["check", "client.toml"]).failed(1, "borrower");

    stage.run(&["revoke", "--dir", ".", "--name", NOTARY, "--compromised-since", "always"]).ok();
    log(&stage, &["check", "kept.proof"]).refused(1, "compromised");
}

/// Another history of the stage's log, as on hosts that a restore has left behind. Only the true one retires its keys.
async fn retired_hosts(stage: &Stage) -> Cluster {
    let root =
        Root::new(disk::read_key(&stage.cluster.path("root.key")).unwrap(), "local-cluster", 3).unwrap();
    let operator = Credentials::from(root.enroll("tester", Role::Operator, None).unwrap());
    let log = LogClient::connect(&stage.config.replicas, &operator);
    let mut hosts =
        Cluster::start(BINARY, &Options { notaries: 1, replicas: 3, ..Options::default() }).unwrap();
    for seat in 0..3 {
        let name = format!("replica-{seat}");
        let former =
            Credentials::from(root.enroll(&format!("former-{seat}"), Role::Replica, Some(seat)).unwrap());
        hosts.kill(&name).unwrap();
        let folder = hosts.path(&format!("nodes/{name}"));
        fs::remove_file(folder.join("identity.key")).unwrap();
        former.save(&folder).unwrap();
        fs::remove_dir_all(&hosts.node(&name).data_dir).unwrap();
        let created = blindnotary(hosts.dir(), &format!("replica --config nodes/{name}/node.toml --create"));
        assert_eq!(created.code, 0, "{}", created.stderr);
        hosts.restart(&name).unwrap();
        let retirement = Entry::Revocation(Box::new(root.revoke(former.certificate(), Scope::Retired)));
        log.append(&retirement, Instant::now() + rig::PATIENCE).await.unwrap();
    }
    let addresses = [0, 1, 2].map(|seat| hosts.node(&format!("replica-{seat}")).addr.to_string());
    LogClient::anonymous(&addresses, root.key()).ready(Instant::now() + rig::PATIENCE).await.unwrap();
    hosts
}

/// The file names a majority of them, which answer well before the one true replica that it names.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retired_hosts_that_still_serve_answer_no_command() {
    let mut stage = Stage::new(1, &[]);
    fs::write(stage.cluster.path("kept.proof"), &stage.proved().await.proof).unwrap();
    let hosts = retired_hosts(&stage).await;
    let survivor = Route::new(stage.cluster.node("replica-0").addr).unwrap();
    survivor.reroute(Duration::from_millis(100)).unwrap();
    let mut text = fs::read_to_string(stage.cluster.path("client.toml")).unwrap();
    for name in ["replica-0", "replica-1", "replica-2"] {
        let listed = if name == "replica-0" { survivor.addr() } else { hosts.node(name).addr };
        text = text.replace(&format!("\"{}\"", stage.cluster.node(name).addr), &format!("\"{listed}\""));
    }
    fs::write(stage.cluster.path("client.toml"), text).unwrap();

    // On a busy machine the survivor may miss its 2 s, so each command is repeated.
    until("the proof is found", async || log(&stage, &["check", "kept.proof"]).code == 0).await;
    stage.cluster.kill("replica-2").unwrap();
    let is_unsafe = async || log(&stage, &["safe-to-stop", "--seat", "1"]).code == 75;
    until("no other seat may stop", is_unsafe).await;
    stage.cluster.kill("replica-1").unwrap();
    let is_silent = async || log(&stage, &["keys"]).code == 75;
    until("the dead seats are looked for, and not the retired ones", is_silent).await;
    until("no quorum answers", async || log(&stage, &["dump"]).code == 75).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "retired hosts answer no command")]
async fn known_issue_retired_hosts_answer_a_caller_that_reaches_no_other() {
    let stage = Stage::new(1, &[]);
    let hosts = retired_hosts(&stage).await;
    let mut config = stage.config.clone();
    config.replicas = [0, 1, 2].map(|seat| hosts.node(&format!("replica-{seat}")).addr.to_string()).into();
    stage.write("client.toml", &config.to_toml());
    let begun = Instant::now();
    while begun.elapsed() < rig::PATIENCE {
        assert_ne!(log(&stage, &["dump"]).code, 0, "retired hosts answer no command");
    }
}

#[tokio::test]
async fn one_notarys_attestations_are_listed_between_two_times() {
    let stage = Stage::new(2, &[]);
    let mut made = Vec::new();
    for _ in 0..5 {
        let verified = stage.proved().await.verified;
        made.push((verified.notary().to_owned(), verified.session().to_string(), verified.log_index()));
    }
    until("the first replica has them", async || log(&stage, &["dump"]).lines().len() as u64 > made[4].2)
        .await;
    let list = |notary: &str, flags: &[&str]| log(&stage, &[&["list", "--notary", notary], flags].concat());
    for notary in ["notary-0", "notary-1"] {
        let all = list(notary, &[]).lines();
        let listed =
            all.iter().map(|line| (line["session"].as_str().unwrap(), line["index"].as_u64().unwrap()));
        let own =
            made.iter().filter(|(name, ..)| name == notary).map(|(_, session, index)| (&session[..], *index));
        assert_eq!(listed.collect::<Vec<_>>(), own.collect::<Vec<_>>());
        for (number, line) in all.iter().enumerate() {
            let time = line["admitted"].as_str().unwrap();
            assert_eq!(list(notary, &["--since", time]).lines(), all[number..]);
            assert_eq!(list(notary, &["--until", time]).lines(), all[..=number]);
            assert!(list(notary, &["--since", &time[..10], "--until", &time[..10]]).lines().contains(line));
        }
        assert!(list(notary, &["--until", "2020-01-01"]).lines().is_empty());
    }
    list("nobody", &[]).refused(1, "no notary of that name");
    list(NOTARY, &["--since", "2027-01-02", "--until", "2027-01-01"]).refused(2, "before");
}

#[tokio::test]
async fn a_replica_is_safe_to_stop_while_the_others_are_a_quorum() {
    let mut stage = Stage::new(1, &[]);
    let ask = |stage: &Stage, seat: &str| log(stage, &["safe-to-stop", "--seat", seat]);
    until("all serve", async || ask(&stage, "1").code == 0).await;
    ask(&stage, "9").refused(2, "seats are 0 to");
    assert_eq!(stage.run(&["log", "reset-time", "--dir", "."]).ok()["reset"], false);

    stage.cluster.kill("replica-0").unwrap();
    until("it is missed", async || ask(&stage, "1").stdout.contains("seat 0 is silent")).await;
    assert_eq!(ask(&stage, "2").json(75)["safe"], false);
    assert_eq!(ask(&stage, "0").ok()["margin"], 0);
}

#[tokio::test]
async fn a_relay_that_runs_twice_is_named_and_one_that_is_not_listed_is_drained() {
    let stage = Stage::with_relays(1, &[], 1);
    let relay = stage.cluster.node("relay-0");
    let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let settings = fs::read_to_string(relay.config()).unwrap();
    let settings =
        settings.replace(&relay.addr.to_string(), &port).replace(&relay.http.to_string(), "127.0.0.1:0");
    stage.write("nodes/relay-0/twin.toml", &settings);
    let mut command = tokio::process::Command::from(stage.cluster.command());
    let mut twin =
        command.args(["relay", "--config", "nodes/relay-0/twin.toml"]).kill_on_drop(true).spawn().unwrap();
    let mut status = String::new();
    until("status names it", async || {
        status = rig::blindnotary(stage.cluster.dir(), "status --dir .").stdout;
        status.contains("relay-0 runs at both")
    })
    .await;
    assert!(!status.contains("No relay reports"), "{status}");

    assert_eq!(stage.run(&["drain", "--dir", ".", &format!("ws://{port}")]).ok()["drained"], "relay-0");
    assert!(twin.wait().await.unwrap().success());
}

#[tokio::test]
async fn a_drain_that_is_never_answered_ends() {
    use blindnotary_net::{Acceptor, Credentials, control};
    use blindnotary_trust::{Role, testing::Fleet};

    let fleet = Fleet::new();
    let operator = Credentials::from(fleet.root.enroll("operator", Role::Operator, None).unwrap());
    let listener = blindnotary_net::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let acceptor = Acceptor::new((*control::server_config(&fleet.notary.into())).clone());
    let operator = control::Operator::new(&operator);
    let frozen = async { acceptor.accept(listener.accept().await.unwrap().0).await.unwrap() };
    let (console, _frozen) = tokio::join!(operator.dial(&address, Role::Notary), frozen);
    tokio::time::pause();
    let hour = std::time::Duration::from_secs(3600);
    assert!(tokio::time::timeout(hour, console.unwrap().drain()).await.unwrap().is_err());
}
