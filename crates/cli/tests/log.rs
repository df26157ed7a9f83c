//! `replica`, `log dump`, `log audit` and `log keys`, as real processes.

mod rig;

use std::time::Duration;

use blindnotary_log_client::{LogClient, Reader};
use blindnotary_net::{Credentials, FleetDir, disk};
use blindnotary_trust::{Entry, NodeId, Receipt, Role, Root, SessionId};
use rig::{BINARY, Ran, blindnotary, until};
use signed_note::{Note, StandardVerifier, Verifier, VerifierList};
use testbed::{Cluster, Options};
use tokio::time::Instant;

fn start() -> Cluster {
    let options = Options { notaries: 1, replicas: 3, ..Options::default() };
    Cluster::start(BINARY, &options).unwrap()
}

fn deadline() -> Instant {
    Instant::now() + Duration::from_secs(90)
}

/// A newly enrolled notary.
fn notary(cluster: &Cluster) -> (LogClient, NodeId) {
    let fleet = FleetDir::load(cluster.dir()).unwrap();
    let root = Root::new(disk::read_key(&cluster.path("root.key")).unwrap(), &fleet.name, 3).unwrap();
    let notary = Credentials::from(root.enroll("tester", Role::Notary, None).unwrap());
    (LogClient::connect(&fleet.replicas, &notary), notary.certificate().node_id())
}

async fn commit_as(log: &LogClient, node: NodeId, time_ms: u64) -> (SessionId, Receipt) {
    let session = SessionId::mint(time_ms, node);
    (session, log.append(&Entry::Commitment { session, digest: [0xab; 32] }, deadline()).await.unwrap())
}

async fn commit(cluster: &Cluster) -> (SessionId, Receipt) {
    let (log, node) = notary(cluster);
    commit_as(&log, node, log.status(deadline()).await.unwrap().time_ms).await
}

fn log(cluster: &Cluster, args: &[&str]) -> Ran {
    Ran::new(cluster.dir(), &[&["log"], args, &["--config", "client.toml", "--json"]].concat(), "")
}

#[tokio::test]
async fn dump_and_audit_report_what_is_logged_and_who_is_missing() {
    let mut cluster = start();
    let (session, receipt) = commit(&cluster).await;
    let signer = cluster.node(receipt.cosignatures[0].replica.name()).addr.to_string();
    let lines = log(&cluster, &["dump", "--replica", &signer]).lines();
    assert_eq!(lines[0]["kind"], "key_registered");
    let expected = serde_json::json!({
        "index": receipt.index, "kind": "commitment", "session": session.to_string(), "digest": "ab".repeat(32),
    });
    assert_eq!(lines[receipt.index as usize], expected);

    cluster.kill("replica-0").unwrap();
    commit(&cluster).await;
    assert_eq!(log(&cluster, &["dump", "--from", &receipt.index.to_string()]).lines()[0], expected);
    let audit = log(&cluster, &["audit"]).ok();
    assert_eq!((&audit["valid"], &audit["kinds"]["commitment"]), (&true.into(), &2.into()));
    assert!(audit["replicas"][0]["error"].is_string() && audit["replicas"][1]["entries"].is_u64(), "{audit}");

    cluster.kill("replica-1").unwrap();
    log(&cluster, &["audit"]).failed(75, "log");
}

#[tokio::test]
async fn a_file_from_before_most_seats_moved_still_leads_to_every_replica() {
    let cluster = start();
    commit(&cluster).await;
    let file = cluster.dir().join("client.toml");
    let mut text = std::fs::read_to_string(&file).unwrap();
    // Nothing answers where seat 1 was, and it has taken the address that seat 0 had.
    let abandoned = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    for (name, old) in
        [("replica-1", abandoned.local_addr().unwrap()), ("replica-0", cluster.node("replica-1").addr)]
    {
        let address = format!("\"{}\"", cluster.node(name).addr);
        assert!(text.contains(&address));
        text = text.replace(&address, &format!("\"{old}\""));
    }
    std::fs::write(&file, text).unwrap();
    assert_eq!(log(&cluster, &["dump"]).lines()[0]["kind"], "key_registered");
    let audit = log(&cluster, &["audit"]).ok();
    assert!((0..3).all(|seat| audit["replicas"][seat]["entries"].is_u64()), "{audit}");
    assert_eq!(log(&cluster, &["keys"]).ok()["keys"].as_array().unwrap().len(), 3);
}

#[tokio::test]
async fn the_printed_keys_verify_the_served_checkpoint() {
    let mut cluster = start();
    let printed = blindnotary(cluster.dir(), "log keys --config client.toml").stdout;
    let verifiers =
        printed.lines().map(|key| Box::new(StandardVerifier::new(key).unwrap()) as Box<dyn Verifier>);
    let verifiers = VerifierList::new(verifiers.collect());
    let mut reply = String::new();
    until("a checkpoint", async || {
        let got = testbed::http_get(cluster.node("replica-1").http, "/checkpoint", rig::PATIENCE);
        reply = String::from_utf8(got.unwrap()).unwrap();
        &reply[9..12] == "200"
    })
    .await;
    let text = reply.split_once("\r\n\r\n").unwrap().1;
    let (verified, unknown) = Note::from_bytes(text.as_bytes()).unwrap().verify(&verifiers).unwrap();
    let listed = log(&cluster, &["keys"]).ok();
    assert_eq!((verified.len(), unknown.len(), &listed["quorum"]), (2, 0, &2.into()));
    assert_eq!(listed["origin"].as_str(), text.lines().next());
    assert_eq!(
        printed.lines().collect::<Vec<_>>(),
        [0, 1, 2].map(|seat| listed["keys"][seat]["key"].as_str().unwrap())
    );

    cluster.kill("replica-0").unwrap();
    log(&cluster, &["keys"]).refused(75, "--replica");
    let last = cluster.node("replica-2").addr.to_string();
    assert_eq!(log(&cluster, &["keys", "--replica", &last]).ok()["keys"][0], listed["keys"][2]);
    let stranger = start();
    let elsewhere = stranger.node("replica-0").addr.to_string();
    log(&cluster, &["keys", "--replica", &elsewhere]).failed(75, "log");
}

/// A named pipe stands where the leader's ledger will seal its first segment. That blocks in the kernel, with the
/// ledger locked for writing, while its heartbeats and Raft's log carry on.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_leader_whose_ledger_hangs_hands_over_and_is_not_ready() {
    use std::fs;

    let lay_pipes = |node: &testbed::Node| {
        let pipes = [node.data_dir.join("entries/segments/000000")];
        assert!(std::process::Command::new("mkfifo").args(&pipes).status().unwrap().success());
        pipes
    };
    let mut cluster = start();
    let (log, notary) = notary(&cluster);
    let mut victim = cluster.node(&log.status(deadline()).await.unwrap().name).clone();
    let mut pipes = lay_pipes(&victim);
    loop {
        let status = log.status(deadline()).await.unwrap();
        assert!(status.size < 500_000, "the ledger never hung");
        if status.name != victim.name {
            if fs::read_to_string(&victim.log).unwrap().contains("handing over") {
                break;
            }
            // A busy machine has caused an election.
            pipes.iter().for_each(|pipe| drop(fs::remove_file(pipe)));
            victim = cluster.node(&status.name).clone();
            pipes = lay_pipes(&victim);
        }
        futures::future::join_all((0..1024).map(|_| commit_as(&log, notary, status.time_ms))).await;
    }
    assert!(cluster.is_running(&victim.name));
    let (_, receipt) = commit(&cluster).await;
    let readiness =
        String::from_utf8(testbed::http_get(victim.http, "/readyz", rig::PATIENCE).unwrap()).unwrap();
    assert!(&readiness[9..12] == "503" && readiness.contains("its disk has hung"), "{readiness}");
    // Later it takes no work that could queue up, and still says how it is.
    let reader = Reader::new(&victim.addr.to_string(), FleetDir::load(cluster.dir()).unwrap().root);
    let patience = Duration::from_secs(1);
    until("it turns requests away", async || tokio::time::timeout(patience, reader.heads()).await.is_err())
        .await;
    assert!(!reader.status().await.unwrap().state.serves());

    cluster.kill(&victim.name).unwrap();
    let audit = self::log(&cluster, &["audit"]).ok();
    assert!(audit["entries"].as_u64() > Some(receipt.index), "{audit}");
}

/// A limit on file size fails the replica's writes as a full disk does.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_replica_that_cannot_write_stops_cleanly_and_comes_back() {
    use std::process::{Command, Stdio};

    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let mut cluster = start();
    let node = cluster.node("replica-1").clone();
    cluster.kill(&node.name).unwrap();
    // With the signal ignored, a write beyond the limit returns an error.
    let mut command = Command::new("sh");
    command.args(["-c", "trap '' XFSZ; exec \"$@\"", "sh"]).args(&node.argv).env("BLINDNOTARY_TETHERED", "1");
    let mut replica = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let _tether = replica.stdin.take();
    let serves = |cluster: &Cluster| log(cluster, &["dump", "--replica", &node.addr.to_string()]).code == 0;
    until("it serves", async || serves(&cluster)).await;

    prlimit(Some(Pid::from_child(&replica)), Resource::Fsize, Rlimit { current: Some(0), maximum: Some(0) })
        .unwrap();
    until("it stops", async || replica.try_wait().unwrap().is_some()).await;
    let ended = replica.wait_with_output().unwrap();
    let complaint = String::from_utf8(ended.stderr).unwrap();
    assert_eq!(ended.status.code(), Some(1), "{complaint}");
    assert!(
        complaint.contains("stopped on a storage failure") && !complaint.contains("panicked"),
        "{complaint}"
    );

    let (_, receipt) = commit(&cluster).await;
    assert!(receipt.cosignatures.iter().all(|signed| signed.replica.name() != node.name));
    cluster.restart(&node.name).unwrap();
    until("it serves again", async || serves(&cluster)).await;
    let audit = log(&cluster, &["audit"]).ok();
    assert!(audit["replicas"][1]["entries"].as_u64() > Some(receipt.index), "{audit}");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn silent_connections_leave_a_replica_files_to_open() {
    blindnotary_net::raise_open_file_limit();
    let mut cluster =
        Cluster::start(BINARY, &Options { notaries: 1, replicas: 1, ..Options::default() }).unwrap();
    let limit = |cluster: &mut Cluster, files: u32| {
        let limited = |argv: &[String]| {
            let mut command = std::process::Command::new("sh");
            command.args(["-c", &format!("ulimit -n {files}; exec \"$@\""), "sh"]).args(argv);
            command
        };
        cluster.restart_with("replica-0", limited).unwrap();
    };
    limit(&mut cluster, 512);
    cluster.wait_for_exit("replica-0").unwrap();
    assert!(std::fs::read_to_string(&cluster.node("replica-0").log).unwrap().contains("ulimit -n"));

    limit(&mut cluster, 1024);
    let node = cluster.node("replica-0").clone();
    until("it serves", async || node.is_ready()).await;
    let scrubbed = || {
        let metrics =
            String::from_utf8(testbed::http_get(node.http, "/metrics", rig::PATIENCE).ok()?).ok()?;
        metrics
            .lines()
            .find(|line| line.starts_with("blindnotary_log_scrubbed_entries_total"))
            .map(str::to_owned)
    };
    // It opens its files again when it next checks them.
    let before = scrubbed();
    let mut silent = std::collections::VecDeque::new();
    until("it has checked its files", async || {
        silent.extend(
            (0..1500).flat_map(|_| std::net::TcpStream::connect_timeout(&node.addr, Duration::from_secs(1))),
        );
        silent.drain(..silent.len().saturating_sub(1500));
        assert!(cluster.is_running(&node.name));
        tokio::time::sleep(Duration::from_secs(1)).await;
        scrubbed() > before
    })
    .await;
}
