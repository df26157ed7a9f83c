//! `replica`, `log dump` and `log audit`, as real processes.

mod rig;

use std::time::Duration;

use blindnotary_log::LogClient;
use blindnotary_net::{Credentials, FleetDir, disk};
use blindnotary_trust::{Entry, Receipt, Role, Root, SessionId};
use rig::{BINARY, Ran};
use testbed::{Cluster, Options};
use tokio::time::Instant;

fn start() -> Cluster {
    let options = Options { notaries: 1, replicas: 3, ..Options::default() };
    Cluster::start(BINARY, &options).unwrap()
}

/// Logs a commitment as a newly enrolled notary.
async fn commit(cluster: &Cluster) -> (SessionId, Receipt) {
    let fleet = FleetDir::load(cluster.dir()).unwrap();
    let root = Root::new(disk::read_key(&cluster.path("root.key")).unwrap(), &fleet.name, 3).unwrap();
    let notary = Credentials::from(root.enroll("tester", Role::Notary, None).unwrap());
    let (log, deadline) =
        (LogClient::connect(&fleet.replicas, &notary), Instant::now() + Duration::from_secs(90));
    let session =
        SessionId::mint(log.status(deadline).await.unwrap().time_ms, notary.certificate().node_id());
    (session, log.append(&Entry::Commitment { session, digest: [0xab; 32] }, deadline).await.unwrap())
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
    let serves = |cluster: &Cluster| {
        (0..200).any(|_| {
            std::thread::sleep(Duration::from_millis(100));
            log(cluster, &["dump", "--replica", &node.addr.to_string()]).code == 0
        })
    };
    assert!(serves(&cluster));

    prlimit(Some(Pid::from_child(&replica)), Resource::Fsize, Rlimit { current: Some(0), maximum: Some(0) })
        .unwrap();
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
    assert!(serves(&cluster));
    let audit = log(&cluster, &["audit"]).ok();
    assert!(audit["replicas"][1]["entries"].as_u64() > Some(receipt.index), "{audit}");
}
