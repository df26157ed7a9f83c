//! Founding a fleet, enrolling and revoking, and the local cluster, through the real binary.

mod rig;

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use blindnotary_trust::{Role, Scope, Ticket, Trust};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use testbed::Node;
use tokio::time::{sleep, timeout};

use rig::{BINARY, Stage, blindnotary, until};

const INIT: &str = "init --dir fleet --replica a.test:7000 --replica b.test:7000 --replica c.test:7000";

#[track_caller]
fn succeed(dir: &Path, line: &str) -> Value {
    blindnotary(dir, &format!("{line} --json")).ok()
}

#[track_caller]
fn refuse(dir: &Path, line: &str, code: i32, words: &str) {
    blindnotary(dir, &format!("{line} --json")).refused(code, words);
}

fn trust(fleet: &Path) -> Trust {
    Trust::from_json(&fs::read_to_string(fleet.join("trust.json")).unwrap()).unwrap()
}

/// Starts `cluster up` in `dir` and waits until it serves.
fn cluster_up(dir: &Path, extra: &[&str]) -> (Child, Vec<Node>) {
    await_cluster(start_cluster(dir, extra))
}

fn start_cluster(dir: &Path, extra: &[&str]) -> Child {
    let mut command = Command::new(BINARY);
    command.args(["cluster", "up", "--json", "--dir"]).arg(dir).args(extra).env("BLINDNOTARY_TETHERED", "1");
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
}

fn await_cluster(mut child: Child) -> (Child, Vec<Node>) {
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (child, serde_json::from_str(&line).expect(&line))
}

/// Kills `cluster up` with SIGKILL, and waits until none of its nodes listens.
fn crash(mut supervisor: Child, nodes: &[Node]) {
    supervisor.kill().unwrap();
    supervisor.wait().unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while nodes.iter().any(|node| TcpStream::connect(node.addr).is_ok()) {
        assert!(Instant::now() < deadline, "a node outlived cluster up");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn keys_are_private_and_never_overwritten() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    let fleet = temporary.path().join("fleet");
    let enroll = "enroll --dir fleet --role notary --name n1 --addr n1.test:7001";
    succeed(dir, INIT);
    succeed(dir, enroll);
    let keys = ["root.key", "operator/identity.key", "issuer/identity.key", "nodes/n1/identity.key"];
    let before = keys.map(|key| fs::read(fleet.join(key)).unwrap());
    refuse(dir, INIT, 1, "never overwritten");
    refuse(dir, enroll, 1, "already enrolled");
    refuse(dir, "cluster up --dir fleet", 2, "made by init");
    assert_eq!(keys.map(|key| fs::read(fleet.join(key)).unwrap()), before);
    assert_eq!(keys.map(|key| fleet.join(key).metadata().unwrap().permissions().mode() & 0o777), [0o600; 4]);
}

#[test]
fn an_init_or_enroll_that_failed_at_any_file_can_be_repeated() {
    let enroll = "enroll --dir fleet --role notary --name n1 --addr n1.test:7001";
    for (line, file) in [
        (INIT, "certificates"),
        (INIT, "operator"),
        (INIT, "issuer"),
        (INIT, ".published.json/"),
        (enroll, "nodes"),
        (enroll, "nodes/n1/identity.cert/"),
        (enroll, "nodes/n1/node.toml/"),
    ] {
        let temporary = tempfile::tempdir().unwrap();
        let (dir, fleet) = (temporary.path(), temporary.path().join("fleet"));
        fs::create_dir(&fleet).unwrap();
        (line != INIT).then(|| succeed(dir, INIT));
        // No file can be written where a folder is, and no folder where a link leads nowhere.
        let obstacle = fleet.join(file);
        match file.ends_with('/') {
            true => fs::create_dir_all(&obstacle).unwrap(),
            false => std::os::unix::fs::symlink("nowhere", &obstacle).unwrap(),
        }
        assert_eq!(blindnotary(dir, line).code, 1, "{file}");
        fs::remove_dir_all(obstacle).unwrap();
        let root = fs::read(fleet.join("root.key")).unwrap();
        refuse(dir, &format!("{INIT} --name other"), 1, "never overwritten");
        refuse(dir, &INIT.replace("fleet", "other --root-key fleet/root.key"), 1, "never overwritten");
        succeed(dir, line);
        (line == INIT).then(|| succeed(dir, enroll));
        refuse(dir, enroll, 1, "already enrolled");
        for (folder, role) in
            [("operator", Role::Operator), ("issuer", Role::TicketIssuer), ("nodes/n1", Role::Notary)]
        {
            let credentials = blindnotary_net::Credentials::load(&fleet.join(folder), role).unwrap();
            assert_eq!(credentials.root(), trust(&fleet).root());
        }
        fs::remove_file(fleet.join("fleet.toml")).unwrap();
        refuse(dir, INIT, 1, "never overwritten");
        assert_eq!(fs::read(fleet.join("root.key")).unwrap(), root);
    }
}

/// A certificate that no host has would count as a host that the restore leaves behind.
#[test]
fn an_enroll_that_is_repeated_as_it_was_typed_leaves_one_certificate() {
    let enroll = "enroll --dir fleet --role replica --name r --seat";
    for (file, seat) in [("identity.key", 0), ("identity.cert", 0), ("node.toml", 0), ("node.toml", 1)] {
        let temporary = tempfile::tempdir().unwrap();
        let (dir, fleet) = (temporary.path(), temporary.path().join("fleet"));
        succeed(dir, INIT);
        let folder = fleet.join("nodes/r");
        fs::create_dir_all(folder.join(file)).unwrap();
        assert_eq!(blindnotary(dir, &format!("{enroll} 0")).code, 1, "{file}");
        fs::remove_dir_all(folder.join(file)).unwrap();
        succeed(dir, &format!("{enroll} {seat}"));

        let own = blindnotary_net::Credentials::load(&folder, Role::Replica).unwrap().certificate().clone();
        let all = blindnotary_net::FleetDir::load(&fleet).unwrap().certificates(|it| it.name() == "r");
        assert_eq!(all.len(), 1 + seat, "{file}");
        assert_eq!(Vec::from_iter(all.iter().filter(|it| it.key() == own.key())), [&own]);
        assert_eq!(fs::read_dir(fleet.join(".enrolling")).unwrap().count(), 0);
    }
}

#[test]
fn an_init_that_lacks_only_its_last_file_can_be_repeated() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    let root = succeed(dir, INIT)["root"].take();
    fs::remove_file(dir.join("fleet/fleet.toml")).unwrap();
    assert_eq!(succeed(dir, INIT)["root"], root);
}

#[test]
fn a_notary_is_enrolled_with_its_links_rate() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    succeed(dir, INIT);
    refuse(dir, "enroll --dir fleet --role operator --name bo --bandwidth-mbit 100", 2, "only a notary");
    succeed(dir, "enroll --dir fleet --role notary --name n --addr n.test:1 --bandwidth-mbit 100");
    let config = blindnotary_notary::NotaryConfig::load(&dir.join("fleet/nodes/n/node.toml")).unwrap();
    assert_eq!(config.capacity().bandwidth, Some(12_500_000));
}

#[test]
fn mistakes_are_named_and_change_nothing() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    refuse(dir, "init --dir fleet --replica a.test:1 --replica a.test:1", 2, "two replicas");
    refuse(dir, "init --dir fleet --replica 0.0.0.0:7000", 2, "nobody can dial");
    refuse(dir, "enroll --dir fleet --role operator --name bo", 1, "fleet.toml");
    succeed(dir, INIT);
    let path = dir.join("fleet/fleet.toml");
    let before = fs::read_to_string(&path).unwrap();
    refuse(dir, "enroll --dir fleet --role notary --name ../n --addr n.test:1", 2, "a node name");
    refuse(dir, "enroll --dir fleet --role notary --name n --addr n.test", 2, "HOST:PORT");
    refuse(dir, "enroll --dir fleet --role replica --name r --seat 3", 2, "0 to 2");
    refuse(dir, "enroll --dir fleet --role replica --name r --seat 0 --addr b.test:7000", 2, "another seat");
    refuse(dir, "revoke --dir fleet --name nobody --from-index 0 --offline", 1, "no node called");
    refuse(dir, "revoke --dir fleet --name operator --offline", 2, "--retired");
    refuse(dir, "revoke --dir fleet --name operator --compromised-since 2999-01-01 --offline", 2, "future");
    refuse(
        dir,
        "revoke --dir fleet --name operator --compromised-since yesterday --offline",
        2,
        "2027-01-05",
    );
    assert!(trust(&dir.join("fleet")).revocations().is_empty());
    assert_eq!(fs::read_to_string(&path).unwrap(), before);
    fs::write(&path, before.replace("\"c.test:7000\",", "")).unwrap();
    refuse(dir, "enroll --dir fleet --role replica --name r --seat 0", 1, "can't change after init");
    fs::write(&path, "version = 1\nname = 7\n").unwrap();
    refuse(dir, "enroll --dir fleet --role operator --name bo", 1, "fleet.toml: line 2: invalid type");
}

#[test]
fn only_enrolling_and_revoking_need_the_root_key() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    let fleet = temporary.path().join("fleet");
    succeed(dir, &format!("{INIT} --root-key vault/root.key"));
    refuse(dir, "enroll --dir fleet --role operator --name bo", 1, "--root-key");
    succeed(dir, "enroll --dir fleet --role operator --name bo --root-key vault/root.key");
    succeed(dir, "revoke --dir fleet --name bo --from-index 7 --offline --root-key vault/root.key");
    let trust = trust(&fleet);
    assert_eq!(
        (trust.revocations()[0].name.as_str(), trust.revocations()[0].scope),
        ("bo", Scope::FromIndex(7))
    );

    let minted = succeed(dir, "ticket --dir fleet --tenant acme");
    assert_eq!(Ticket::verify(minted["ticket"].as_str().unwrap(), &trust.root(), 0).unwrap().tenant, "acme");
}

#[test]
fn a_cluster_dies_with_its_supervisor_and_comes_back_the_same() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    let (supervisor, first) = cluster_up(dir, &["--notaries", "1"]);
    let root = trust(dir).root();
    refuse(dir, "cluster up --dir .", 1, "already up");
    assert!(dir.join("nodes.json").exists());
    assert!(first.iter().all(|node| node.data_dir.is_dir()));
    crash(supervisor, &first);

    refuse(dir, "cluster up --dir . --replicas 5", 2, "has 3 replicas");
    refuse(dir, "cluster up --dir . --notary-setting treads=1", 2, "unknown field");
    let (supervisor, second) = cluster_up(dir, &["--notaries", "2"]);
    assert_eq!((second.len(), trust(dir).root()), (5, root));
    assert!(first.iter().zip(&second).all(|(a, b)| a.addr == b.addr && a.argv == b.argv));
    crash(supervisor, &second);
}

/// The process of the node called `name`, in the cluster that is starting in `dir`.
fn process_of(dir: &Path, name: &str) -> Pid {
    let folder = dir.canonicalize().unwrap().join("nodes").join(name);
    let found = fs::read_dir("/proc").unwrap().flatten().find(|process| {
        let command = fs::read_to_string(process.path().join("cmdline")).unwrap_or_default();
        command.contains(folder.to_str().unwrap())
    });
    Pid::from_raw(found.unwrap().file_name().to_str().unwrap().parse().unwrap()).unwrap()
}

#[cfg_attr(not(target_os = "linux"), ignore = "needs /proc")]
#[tokio::test]
async fn a_new_cluster_comes_back_from_a_crash_at_its_first_moment_though_a_founder_was_slow() {
    // The freeze must fall between the founders' first words and their first election, half a second later.
    for delay_ms in [200, 300, 400] {
        let temporary = tempfile::tempdir().unwrap();
        let dir = temporary.path();
        let supervisor = start_cluster(dir, &["--notaries", "1"]);
        let has_begun =
            |seat| fs::read(dir.join(format!("logs/replica-{seat}.log"))).is_ok_and(|log| !log.is_empty());
        until("the founders run", async || (0..3).all(has_begun)).await;
        let founder = process_of(dir, "replica-2");
        sleep(Duration::from_millis(delay_ms)).await;
        kill_process(founder, Signal::STOP).unwrap();
        let listed = until("the cluster serves", async || dir.join("nodes.json").exists());
        let serves_without_it = timeout(Duration::from_secs(4), listed).await.is_ok();
        kill_process(founder, if serves_without_it { Signal::KILL } else { Signal::CONT }).unwrap();
        let (supervisor, nodes) = await_cluster(supervisor);
        crash(supervisor, &nodes);

        let (supervisor, nodes) = cluster_up(dir, &[]);
        assert!(!entries(dir).is_empty());
        crash(supervisor, &nodes);
    }
}

/// The lines that `log dump` prints for a running cluster.
fn entries(dir: &Path) -> Vec<Value> {
    blindnotary(dir, "log dump --config client.toml").lines()
}

#[test]
fn a_refused_start_makes_no_later_one_found_the_log_again() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    let (supervisor, nodes) = cluster_up(dir, &["--notaries", "1"]);
    let first = entries(dir).remove(0);
    crash(supervisor, &nodes);

    fs::rename(dir.join("fleet.toml"), dir.join("aside")).unwrap();
    refuse(dir, "cluster up --dir .", 1, "never overwritten");
    assert!(!dir.join(".founding").exists());
    fs::rename(dir.join("aside"), dir.join("fleet.toml")).unwrap();
    // As release 0.3.0 left it after that refusal.
    fs::write(dir.join(".founding"), "").unwrap();
    let (supervisor, nodes) = cluster_up(dir, &[]);
    assert_eq!(entries(dir)[0], first);
    crash(supervisor, &nodes);
}

#[test]
fn a_start_that_was_cut_off_while_it_founded_the_log_is_finished() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    // The last replica's folder can't be made.
    fs::create_dir(dir.join("data")).unwrap();
    fs::write(dir.join("data/replica-2"), "").unwrap();
    refuse(dir, "cluster up --dir .", 1, "replica-2");
    fs::remove_file(dir.join("data/replica-2")).unwrap();
    let (supervisor, nodes) = cluster_up(dir, &["--notaries", "1"]);
    crash(supervisor, &nodes);
}

#[test]
fn a_start_that_was_cut_off_while_it_made_the_keys_begins_again() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    // The issuer's folder can't be made, so the start ends between the root key and fleet.toml.
    std::os::unix::fs::symlink("nowhere", dir.join("issuer")).unwrap();
    refuse(dir, "cluster up --dir .", 1, "issuer");
    fs::remove_file(dir.join("issuer")).unwrap();
    let key = fs::read(dir.join("root.key")).unwrap();
    let (supervisor, nodes) = cluster_up(dir, &["--notaries", "1"]);
    crash(supervisor, &nodes);
    let aside = fs::read_dir(dir.join("unfinished")).unwrap().next().unwrap().unwrap().path();
    assert_eq!(fs::read(aside.join("root.key")).unwrap(), key);

    // The keys of a cluster that has run stay where they are, even beside a stale marker.
    fs::remove_file(dir.join("fleet.toml")).unwrap();
    fs::write(dir.join(".founding"), "").unwrap();
    refuse(dir, "cluster up --dir .", 1, "never overwritten");
}

#[test]
fn a_cluster_starts_again_with_successors_for_its_revoked_members() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    let flags = ["--notaries", "2", "--allow", "a.test:1"];
    let (supervisor, nodes) = cluster_up(dir, &flags);
    for name in ["notary-0", "relay-0", "issuer", "replica-1"] {
        // A replica can be spared only once the others have caught up.
        let line = format!("revoke --dir . --name {name} --retired");
        assert_eq!((0..1000).map(|_| blindnotary(dir, &line).code).find(|code| *code != 75), Some(0));
    }
    crash(supervisor, &nodes);

    let (supervisor, nodes) = cluster_up(dir, &flags);
    let names: Vec<_> = nodes.iter().map(|node| node.name.as_str()).collect();
    assert_eq!(names, ["replica-0", "replica-3", "replica-2", "notary-1", "notary-2", "relay-1"]);
    assert_eq!(entries(dir).iter().filter(|entry| entry["kind"] == "revocation").count(), 4);
    let config = fs::read_to_string(dir.join("client.toml")).unwrap();
    let config = blindnotary_client::Config::from_toml(&config).unwrap();
    assert!(nodes[3..5].iter().all(|node| config.notaries.contains(&node.addr.to_string())));
    assert_eq!(config.notaries.len(), 2);
    let issuer = Ticket::verify(&config.ticket, &trust(dir).root(), 0).unwrap().issuer;
    trust(dir).check_standing(&issuer).unwrap();
    crash(supervisor, &nodes);
}

#[test]
fn a_revocation_reaches_the_log_once_while_a_replica_is_down() {
    let mut stage = Stage::new(2, &[]);
    stage.cluster.kill("replica-2").unwrap();
    succeed(stage.cluster.dir(), "revoke --dir . --name notary-1 --retired");
    succeed(stage.cluster.dir(), "revoke --dir . --publish");
    assert_eq!(trust(stage.cluster.dir()).revocations()[0].scope, Scope::Retired);
    assert_eq!(stage.entries().iter().filter(|entry| entry["kind"] == "revocation").count(), 1);
}

#[cfg(target_os = "linux")]
#[test]
fn a_relay_raises_its_limit_on_open_files() {
    let dir = tempfile::tempdir().unwrap();
    succeed(dir.path(), INIT);
    let script =
        "ulimit -Sn 256; exec \"$0\" relay --listen 127.0.0.1:0 --trust fleet/trust.json --allow a.test:1";
    let mut command = Command::new("sh");
    command.args(["-c", script, BINARY]).current_dir(&dir).env("BLINDNOTARY_TETHERED", "1");
    let mut relay = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(relay.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(line.starts_with("Relaying on"), "{line}");

    let limits = fs::read_to_string(format!("/proc/{}/limits", relay.id())).unwrap();
    relay.wait().unwrap();
    let files = limits.lines().find_map(|line| line.strip_prefix("Max open files")).unwrap();
    let files: Vec<_> = files.split_whitespace().collect();
    assert_eq!(files[0], files[1]);
}

/// Only `--publish` dates a retirement, so the file that is signed offline isn't the last.
#[test]
fn an_offline_revocation_says_to_give_lenders_the_file_after_it_is_published() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    succeed(dir, INIT);
    let said = blindnotary(dir, "revoke --dir fleet --name operator --retired --offline").stdout;
    let (_, after_publishing) = said.split_once("revoke --publish").expect(&said);
    assert!(after_publishing.contains("Give lenders the file only after that"), "{said}");
}
