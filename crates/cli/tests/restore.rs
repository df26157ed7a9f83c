//! `replica --describe`, `restore` and `replica --adopt`, and what the other programs remember of a restore.

mod rig;

use std::{fs, process::Command};

use rig::{NOTARY, Ran, Stage, adopt_everywhere, on_replica, until};
use serde_json::json;
use testbed::{Node, copy_folder};

const RELAY: &str = "relay-0";

fn log(stage: &Stage, args: &[&str]) -> Ran {
    stage.run(&[&["log"], args, &["--config", "client.toml"]].concat())
}

fn restore(stage: &Stage, flags: &[&str]) -> Ran {
    stage.run(&[&["restore", "--dir", ".", "copy.json"], flags].concat())
}

fn replicas(stage: &Stage) -> Vec<Node> {
    stage.cluster.nodes().filter(|node| node.role == "replica").cloned().collect()
}

fn stop(stage: &mut Stage) {
    for node in replicas(stage) {
        if stage.cluster.is_running(&node.name) {
            stage.cluster.kill(&node.name).unwrap();
        }
    }
}

async fn start(stage: &mut Stage) {
    replicas(stage).iter().for_each(|node| stage.cluster.restart(&node.name).unwrap());
    for node in replicas(stage) {
        stage.until_ready(&node.name).await;
    }
}

/// Copies each stopped replica's whole host, its key's folder included, from one name to another.
fn copy_hosts(stage: &Stage, from: &str, to: &str) {
    for node in replicas(stage) {
        for folder in [&stage.cluster.path(&format!("nodes/{}", node.name)), &node.data_dir] {
            copy_folder(&folder.with_extension(from), &folder.with_extension(to)).unwrap();
        }
    }
}

#[tokio::test]
async fn a_restore_says_how_far_its_copy_goes_and_no_number_is_signed_twice() {
    let mut stage = Stage::new(1, &[]);
    let proved = stage.proved().await;
    fs::write(stage.cluster.path("kept.proof"), &proved.proof).unwrap();
    let holder =
        stage.cluster.node(proved.capture.attestation.receipt.cosignatures[0].replica.name()).clone();
    stage.cluster.kill(&holder.name).unwrap();
    let backup = stage.cluster.path("backup");
    copy_folder(&holder.data_dir, &backup).unwrap();
    let copy = on_replica(&stage.cluster, &holder, "--describe", "copy.json").ok();
    assert!(
        copy["entries"].as_u64() > Some(proved.verified.log_index()) && copy["cut_short"] == false,
        "{copy}"
    );
    assert!(copy["until"].as_str().unwrap().starts_with("20"), "{copy}");
    let usage = stage.run(&["replica", "--config", holder.config().to_str().unwrap(), "--adopt"]);
    usage.refused(2, "blindnotary restore");

    // The other two serve, though perhaps only after an election.
    until("it is refused", async || {
        let outcome = restore(&stage, &["--root-key", "root.key", "--abandon", "500"]);
        assert_ne!(outcome.code, 0);
        outcome.stdout.contains("log_serves")
    })
    .await;
    stop(&mut stage);
    restore(&stage, &["--abandon", "500"]).refused(2, "far beyond");
    restore(&stage, &["copy.json"]).refused(2, "at least 2 folders");
    let other = replicas(&stage).into_iter().find(|node| node.name != holder.name).unwrap();
    copy_folder(&backup, &other.data_dir).unwrap();
    on_replica(&stage.cluster, &other, "--describe", "other.json").ok();
    let described = fs::read_to_string(stage.cluster.path("other.json")).unwrap();
    stage.write("later.json", &described.replace("\"ends_ms\": ", "\"ends_ms\": 1"));
    restore(&stage, &["later.json"]).refused(1, "describe different copies");
    assert_eq!(restore(&stage, &["other.json"]).ok()["epoch"], 1);
    assert!(restore(&stage, &[]).stdout.contains("pass --abandon 1"));
    // The operator's folder is from a backup.
    fs::remove_dir_all(stage.cluster.path("epochs")).unwrap();
    assert!(restore(&stage, &[]).stdout.contains("pass --abandon 1"));

    let signed = adopt_everywhere(&stage.cluster, &backup, &["--abandon", "1"]);
    assert_eq!((&signed["epoch"], &signed["entries"]), (&2.into(), &copy["entries"]));
    start(&mut stage).await;
    log(&stage, &["check", "kept.proof"]).ok();

    // Only the replicas know of epoch 2 now.
    stop(&mut stage);
    copy_folder(&holder.data_dir, &backup).unwrap();
    ["epochs", "blindnotary"].iter().for_each(|it| fs::remove_dir_all(stage.cluster.path(it)).unwrap());
    assert_eq!(adopt_everywhere(&stage.cluster, &backup, &[])["epoch"], 3);
}

#[tokio::test]
async fn no_restore_is_signed_for_a_host_with_a_retired_key() {
    let mut stage = Stage::new(1, &[]);
    stage.proved().await;
    stop(&mut stage);
    let nodes = replicas(&stage);
    nodes[1..].iter().for_each(|node| copy_folder(&nodes[0].data_dir, &node.data_dir).unwrap());
    for (node, file) in nodes.iter().zip(["copy.json", "other.json", "retired.json"]) {
        on_replica(&stage.cluster, node, "--describe", file).ok();
    }
    stage.run(&["revoke", "--dir", ".", "--name", &nodes[2].name, "--retired", "--offline"]).ok();
    restore(&stage, &["other.json", "retired.json"]).refused(1, "Enroll a new key");
    assert_eq!(restore(&stage, &["other.json"]).ok()["epoch"], 1);
}

/// Every host from before the restore returns, with its key, and each witness of the restore has restarted since.
#[tokio::test]
async fn no_command_notary_or_relay_that_has_seen_a_restore_follows_the_hosts_from_before_it() {
    let mut stage = Stage::with_relays(1, &[], 1);
    // As under systemd, the relay can write only to a folder for its state.
    let state = stage.cluster.path("relay-state");
    stage.write("nodes/relay-0/epochs", "");
    let start_relay = |stage: &mut Stage| {
        let command = |argv: &[String]| {
            let mut command = Command::new(&argv[0]);
            command.args(&argv[1..]).env("STATE_DIRECTORY", &state);
            command
        };
        stage.cluster.restart_with(RELAY, command).unwrap();
    };
    start_relay(&mut stage);
    fs::write(stage.cluster.path("before.proof"), stage.proved().await.proof).unwrap();
    until("all hold it", async || {
        let audit = log(&stage, &["audit", "--state", "audit"]);
        let sizes = audit
            .lines()
            .pop()
            .filter(|_| audit.code == 0)
            .map(|audit| (audit["replicas"][0]["entries"].clone(), audit));
        sizes.is_some_and(|(first, audit)| first == audit["entries"])
    })
    .await;
    stop(&mut stage);
    copy_hosts(&stage, "", "old");
    adopt_everywhere(&stage.cluster, &replicas(&stage)[0].data_dir.with_extension("old"), &[]);
    start(&mut stage).await;
    stage.cluster.kill(NOTARY).unwrap();
    stage.cluster.restart(NOTARY).unwrap();
    stage.until_ready(NOTARY).await;
    fs::write(stage.cluster.path("page.proof"), stage.proved().await.proof).unwrap();
    log(&stage, &["check", "page.proof"]).ok();
    until("the relay has saved it", async || {
        let files = fs::read_dir(state.join("epochs")).into_iter().flatten();
        files.flatten().any(|file| file.path().extension().is_some_and(|it| it == "toml"))
    })
    .await;
    [NOTARY, RELAY].iter().for_each(|name| stage.cluster.kill(name).unwrap());
    stop(&mut stage);
    copy_hosts(&stage, "", "restored");

    for witness in ["check", "dump", "audit", NOTARY, RELAY] {
        copy_hosts(&stage, "old", "");
        start(&mut stage).await;
        match witness {
            "check" => {
                // A lender who has never called the log has only the proof to go by.
                let (lender, config) = (tempfile::tempdir().unwrap(), stage.cluster.path("client.toml"));
                let proof = stage.cluster.path("page.proof");
                let args =
                    ["log", "check", proof.to_str().unwrap(), "--config", config.to_str().unwrap(), "--json"];
                Ran::new(&lender, &args, "").refused(75, "they have missed a restore");
                log(&stage, &["check", "page.proof"]).failed(75, "log");
            }
            "dump" | "audit" => _ = log(&stage, &[witness]).failed(75, "log"),
            RELAY => start_relay(&mut stage),
            node => stage.cluster.restart(node).unwrap(),
        }
        for node in replicas(&stage) {
            let has_stopped = async || {
                let reply = testbed::http_get(node.http, "/readyz", rig::PATIENCE).unwrap_or_default();
                String::from_utf8_lossy(&reply).contains("a later restore has ended")
            };
            until("the old host has stopped", has_stopped).await;
        }
        if [NOTARY, RELAY].contains(&witness) {
            stage.cluster.kill(witness).unwrap();
        }
        stop(&mut stage);
    }

    copy_hosts(&stage, "restored", "");
    start(&mut stage).await;
    stage.cluster.restart(NOTARY).unwrap();
    stage.until_ready(NOTARY).await;
    stage.proved().await;
    ["before.proof", "page.proof"].iter().for_each(|proof| _ = log(&stage, &["check", proof]).ok());
}

/// The old hosts, and a notary that knows no better, log two proofs after the restore. The operator then retires them.
#[tokio::test]
async fn what_hosts_from_before_a_restore_log_after_it_is_recovered_from_a_proof_or_their_folder() {
    let mut stage = Stage::new(1, &[]);
    stage.until_ready(NOTARY).await;
    stage.cluster.kill(NOTARY).unwrap();
    stop(&mut stage);
    copy_hosts(&stage, "", "old");
    adopt_everywhere(&stage.cluster, &replicas(&stage)[0].data_dir.with_extension("old"), &[]);
    start(&mut stage).await;
    stop(&mut stage);
    copy_hosts(&stage, "", "restored");

    copy_hosts(&stage, "old", "");
    start(&mut stage).await;
    stage.cluster.restart(NOTARY).unwrap();
    stage.until_ready(NOTARY).await;
    fs::write(stage.cluster.path("one.proof"), stage.proved().await.proof).unwrap();
    let last = stage.proved().await;
    fs::write(stage.cluster.path("two.proof"), &last.proof).unwrap();
    let holder = stage.cluster.node(last.capture.attestation.receipt.cosignatures[0].replica.name()).clone();
    stage.cluster.kill(NOTARY).unwrap();
    stop(&mut stage);
    copy_folder(&holder.data_dir, &stage.cluster.path("stray")).unwrap();

    copy_hosts(&stage, "restored", "");
    start(&mut stage).await;
    for name in [NOTARY, &holder.name] {
        stage.run(&["revoke", "--dir", ".", "--name", name, "--retired", "--offline"]).ok();
    }
    let now = blindnotary_notary::status::spell_time(
        blindnotary_log_client::WallClock::default().now_ms() + 60_000,
    );
    for (source, proof) in [("one.proof", "one.proof"), ("stray", "two.proof")] {
        log(&stage, &["check", proof]).refused(1, "log recover");
        stage.run(&["log", "recover", "--dir", ".", source]).refused(1, "--until");
        let report =
            stage.run(&["log", "recover", "--dir", ".", source, "--until", &now, "--unconfirmed"]).ok();
        assert_eq!(report["recovered_attestations"], 1, "{report}");
        assert_eq!(log(&stage, &["check", proof]).ok()["sessions"][0]["recovered"], true);
    }
}

/// Repeats a command until the log has answered it.
async fn answered(stage: &Stage, line: &str) -> Ran {
    let mut ran = None;
    until("the log's answer", async || ran.insert(stage.run(&Vec::from_iter(line.split(' ')))).code != 75)
        .await;
    ran.unwrap()
}

fn compare(stage: &Stage, copies: &[&str]) -> Ran {
    stage.run(&[&["replica", "--config", "nodes/replica-0/node.toml", "--compare"], copies].concat())
}

/// Makes `page.proof` and then `backup`, and starts the replicas on disks from before both.
async fn rolled_back(notary_runs_on: bool) -> Stage {
    let mut stage = Stage::new(1, &[]);
    stage.proved().await;
    stop(&mut stage);
    copy_hosts(&stage, "", "old");
    start(&mut stage).await;
    for _ in 0..3 {
        fs::write(stage.cluster.path("page.proof"), stage.proved().await.proof).unwrap();
    }
    answered(&stage, "log backup backup --config client.toml").await.ok();
    if !notary_runs_on {
        stage.cluster.kill(NOTARY).unwrap();
    }
    stop(&mut stage);
    copy_hosts(&stage, "old", "");
    replicas(&stage).iter().for_each(|node| stage.cluster.restart(&node.name).unwrap());
    stage
}

#[tokio::test]
async fn a_folder_that_knows_of_its_rollback_says_so_and_loses_to_the_backup() {
    let mut stage = rolled_back(true).await;
    let node = stage.cluster.node("replica-0").clone();
    until("all have noticed", async || replicas(&stage).iter().all(|it| it.data_dir.join("lacked").exists()))
        .await;
    until("a backup names the cause", async || {
        log(&stage, &["backup", "other"]).stdout.contains("rolled back")
    })
    .await;
    stop(&mut stage);
    let described = on_replica(&stage.cluster, &node, "--describe", "copy.json").ok();
    assert_eq!(described["cut_short"], true);
    let folder = node.data_dir.to_str().unwrap();
    for copies in [[folder, "backup"], ["backup", folder]] {
        let choice = compare(&stage, &copies).ok();
        assert_eq!((&choice["best"], &choice["recover"]), (&json!("backup"), &json!([])));
    }
    assert_eq!(compare(&stage, &[folder]).ok()["cut_short"], true);
    compare(&stage, &[folder, "mistyped"]).refused(1, "mistyped");
    fs::create_dir(stage.cluster.path("empty")).unwrap();
    let choice = compare(&stage, &["empty", "backup"]).ok();
    assert_eq!(choice["best"], "backup");
    assert!(choice.to_string().contains("empty"), "{choice}");
    compare(&stage, &["empty"]).refused(1, "holds no log");

    let signed = adopt_everywhere(&stage.cluster, &stage.cluster.path("backup"), &[]);
    assert!(
        described["until"].as_str() < signed["until"].as_str(),
        "it claims to reach beyond what it lacks"
    );
    start(&mut stage).await;
    answered(&stage, "log check page.proof --config client.toml").await.ok();
}

#[tokio::test]
async fn a_restore_keeps_both_sides_of_a_rollback_that_nobody_noticed() {
    let mut stage = rolled_back(false).await;
    stage.cluster.restart(NOTARY).unwrap();
    stage.until_ready(NOTARY).await;
    fs::write(stage.cluster.path("later.proof"), stage.proved().await.proof).unwrap();
    stop(&mut stage);
    let copies = ["aside-0", "aside-1", "aside-2", "backup"];
    for (node, name) in replicas(&stage).iter().zip(copies) {
        copy_folder(&node.data_dir, &stage.cluster.path(name)).unwrap();
    }
    let choice = compare(&stage, &copies).ok();
    assert_eq!(choice["best"], "backup");
    adopt_everywhere(&stage.cluster, &stage.cluster.path("backup"), &[]);
    start(&mut stage).await;
    let rest = Vec::from_iter(choice["recover"].as_array().unwrap().iter().map(|it| it.as_str().unwrap()));
    let since = choice["since"].as_str().unwrap();
    answered(&stage, &format!("log recover --dir . {} --since {since} --unconfirmed", rest.join(" ")))
        .await
        .ok();
    for proof in ["page.proof", "later.proof"] {
        answered(&stage, &format!("log check {proof} --config client.toml")).await.ok();
    }
}

#[tokio::test]
async fn a_published_revocation_outlasts_a_restore_and_an_older_trust_file() {
    let mut stage = Stage::new(1, &[]);
    fs::write(stage.cluster.path("page.proof"), stage.proved().await.proof).unwrap();
    answered(&stage, "log backup backup --config client.toml").await.ok();
    answered(&stage, "revoke --dir . --name notary-0 --compromised-since always").await.ok();
    // First the folder's own copy is all that has it, and then the user's.
    for (lost, flags) in [("blindnotary/signed", &[][..]), (".published.json", &["--abandon", "1"])] {
        stop(&mut stage);
        adopt_everywhere(&stage.cluster, &stage.cluster.path("backup"), flags);
        start(&mut stage).await;
        stage.write("trust.json", &stage.trust.to_json());
        let lost = stage.cluster.path(lost);
        fs::remove_dir_all(&lost).or_else(|_| fs::remove_file(&lost)).ok();
        answered(&stage, "revoke --dir . --publish").await.ok();
        stage.verify(&[]).refused(1, "compromised");
        assert!(stage.entries().iter().any(|entry| entry["kind"] == "revocation"));
    }
    // A theft can't wait for the log, so lenders may be given the file even after this.
    stop(&mut stage);
    stage.write("trust.json", &stage.trust.to_json());
    stage.run(&["revoke", "--dir", ".", "--publish"]).failed(75, "log");
    stage.verify(&[]).refused(1, "compromised");
}

/// A thief runs copies of the hosts while the true log is down. The operator only retires their keys.
#[tokio::test]
#[should_panic(expected = "a forged proof is not recovered")]
async fn known_issue_a_proof_that_was_forged_during_the_lost_interval_is_recovered() {
    let mut stage = Stage::new(1, &[]);
    stop(&mut stage);
    copy_hosts(&stage, "", "true");
    start(&mut stage).await;
    fs::write(stage.cluster.path("forged.proof"), stage.proved().await.proof).unwrap();
    stage.cluster.kill(NOTARY).unwrap();
    stop(&mut stage);
    adopt_everywhere(&stage.cluster, &replicas(&stage)[0].data_dir.with_extension("true"), &[]);
    start(&mut stage).await;
    answered(&stage, "revoke --dir . --name notary-0 --retired").await.ok();
    let recovered = answered(&stage, "log recover --dir . forged.proof").await;
    assert_ne!(recovered.code, 0, "a forged proof is not recovered");
}

#[tokio::test]
async fn a_revocation_that_lies_only_beside_the_root_key_outlasts_a_restore() {
    let mut stage = Stage::new(1, &[]);
    fs::write(stage.cluster.path("page.proof"), stage.proved().await.proof).unwrap();
    answered(&stage, "log backup backup --config client.toml").await.ok();
    fs::create_dir(stage.cluster.path("vault")).unwrap();
    fs::rename(stage.cluster.path("root.key"), stage.cluster.path("vault/root.key")).unwrap();
    let root = "--dir . --root-key vault/root.key";
    answered(&stage, &format!("revoke {root} --name notary-0 --compromised-since always")).await.ok();
    let forget = |stage: &Stage| {
        stage.write("trust.json", &stage.trust.to_json());
        stage.write(".published.json", &stage.trust.to_json());
        fs::remove_dir_all(stage.cluster.path("blindnotary/signed")).ok();
    };
    let lines = [
        "revoke --dir . --publish",
        &format!("revoke {root} --publish"),
        &format!("log recover {root} backup"),
    ];
    for (epoch, line) in lines.into_iter().enumerate() {
        stop(&mut stage);
        forget(&stage);
        let flags = ["--root-key", "vault/root.key", "--abandon", &epoch.to_string()];
        adopt_everywhere(&stage.cluster, &stage.cluster.path("backup"), &flags);
        start(&mut stage).await;
        // A command that has the root key needs no help from `restore`.
        if line.contains(root) {
            forget(&stage);
        }
        answered(&stage, line).await.ok();
        stage.verify(&[]).refused(1, "compromised");
        assert!(stage.entries().iter().any(|entry| entry["kind"] == "revocation"), "{line}");
    }
    answered(&stage, "revoke --dir . --publish --root-key unmounted").await.refused(1, "not here");
}

/// So it works on a read-only medium.
#[tokio::test]
async fn comparing_writes_nothing_into_the_copies() {
    let mut stage = Stage::new(1, &[]);
    stage.proved().await;
    answered(&stage, "log backup backup --config client.toml").await.ok();
    stop(&mut stage);
    copy_folder(&replicas(&stage)[0].data_dir, &stage.cluster.path("folder")).unwrap();
    fs::remove_file(stage.cluster.path("folder/lock")).unwrap();
    let contents =
        || ["backup", "folder"].map(|copy| testbed::list_folder(&stage.cluster.path(copy)).unwrap());
    let before = contents();
    compare(&stage, &["backup", "folder"]).ok();
    assert_eq!(contents(), before, "it wrote into the copy");
}
