//! A root key that signs through an outside command, and members whose private keys `enroll` never sees.

#![cfg(unix)]

mod rig;

use std::{fs, path::Path, process::Command};

use blindnotary_net::{Credentials, disk};
use blindnotary_trust::{PublicKey, Role, SecretKey};
use rig::{NOTARY, Stage, adopt_everywhere, blindnotary, until};

const INIT: &str = "init --replica 127.0.0.1:1 --replica 127.0.0.1:2 --json";
const ROOT: [&str; 4] = ["--dir", ".", "--root-key", "vault/root.toml"];
const REPLICAS: [&str; 3] = ["replica-0", "replica-1", "replica-2"];

/// As a SubjectPublicKeyInfo in DER.
fn write_public(path: &Path, key: PublicKey) {
    fs::write(path, hex::decode(format!("302a300506032b6570032100{key}")).unwrap()).unwrap();
}

fn name_command(path: &Path, command: &[&str]) {
    disk::write_text(path, &format!("version = 1\npublic_key = \"root.pub\"\ncommand = {command:?}"))
        .unwrap();
}

/// Makes a SoftHSM token in `vault`, runs the lines of `fill` to give it a key, and writes `root.toml` for that.
fn make_token(vault: &Path, fill: &[&str]) {
    fs::create_dir_all(vault.join("tokens")).unwrap();
    fs::write(vault.join("softhsm.conf"), format!("directories.tokendir = {}/tokens", vault.display()))
        .unwrap();
    let tool = "pkcs11-tool --module /usr/lib/softhsm/libsofthsm2.so --token-label fleet --pin 1234 --id 01";
    let command = |line: &str| format!("env SOFTHSM2_CONF=softhsm.conf {}", line.replace("TOOL", tool));
    let init = "softhsm2-util --init-token --free --label fleet --pin 1234 --so-pin 12345678";
    for line in [init].iter().chain(fill) {
        let output = Command::new("env").args(command(line).split(' ')).current_dir(vault).output().unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
    }
    name_command(
        &vault.join("root.toml"),
        &Vec::from_iter(command("TOOL --sign --mechanism EDDSA").split(' ')),
    );
}

#[test]
fn a_command_that_gives_no_valid_signature_founds_nothing_and_one_that_is_only_found_never_runs() {
    let dir = tempfile::tempdir().unwrap();
    write_public(&dir.path().join("root.pub"), SecretKey::generate().public());
    let zeros = "00".repeat(64);
    let commands: [(&[&str], _); 5] = [
        (&["false"], "it ended with"),
        (&["./absent"], "No such file"),
        (&["true"], "expected 64 bytes"),
        (&["yes"], "it ended with"),
        (&["echo", &zeros], "not a plain Ed25519 one"),
    ];
    for (command, why) in commands {
        name_command(&dir.path().join("root.toml"), command);
        let error = blindnotary(&dir, &format!("{INIT} --dir fleet --root-key root.toml")).refused(1, why);
        assert_eq!(error["kind"], "root_signer");
        assert!(!dir.path().join("fleet/trust.json").exists());
    }
    blindnotary(&dir, &format!("{INIT} --dir fleet")).ok();
    name_command(&dir.path().join("fleet/root.key"), &["touch", "ran"]);
    blindnotary(&dir, "enroll --dir fleet --role operator --name second --json").refused(1, "root.key");
    assert!(!dir.path().join("fleet/ran").exists());
}

#[test]
fn enroll_certifies_a_public_key_once() {
    let dir = tempfile::tempdir().unwrap();
    let root =
        blindnotary(&dir, &format!("{INIT} --dir fleet")).ok()["root"].as_str().unwrap().parse().unwrap();
    let enroll = |name: &str, seat: u8, key| {
        write_public(&dir.path().join("node.pub"), key);
        let flags = format!("--role replica --name {name} --seat {seat} --public-key node.pub");
        blindnotary(&dir, &format!("enroll --dir fleet {flags} --json"))
    };
    let (secret, node) = (SecretKey::generate(), dir.path().join("fleet/nodes/log0"));
    enroll("log0", 0, secret.public()).ok();
    disk::write_key(&node.join(Credentials::KEY_FILE), &secret).expect("no key was there");
    assert_eq!(Credentials::load(&node, Role::Replica).unwrap().certificate().seat(), Some(0));

    enroll("log1", 1, secret.public()).refused(1, "knows this public key");
    // As if the folder were from before that enrolment.
    fs::remove_file(dir.path().join("fleet/certificates/log0.cert")).unwrap();
    for key in [secret.public(), root] {
        enroll("log1", 1, key).refused(1, "knows this public key");
    }
    enroll("log1", 1, PublicKey::from_bytes([0; 32])).refused(1, "malformed public key");
    enroll("log1", 1, SecretKey::generate().public()).ok();
}

#[test]
#[ignore = "needs SoftHSM and OpenSC, which .ci/interop installs"]
fn a_key_that_never_leaves_an_hsm_founds_one_fleet() {
    let dir = tempfile::tempdir().unwrap();
    make_token(
        &dir.path().join("vault"),
        &[
            "TOOL --keypairgen --key-type EC:edwards25519",
            "TOOL --read-object --type pubkey --output-file root.pub",
        ],
    );
    let run = |line: &str| blindnotary(&dir, &format!("{line} --root-key vault/root.toml"));
    let founded = run(&format!("{INIT} --dir fleet")).ok();
    assert!(!dir.path().join("fleet/root.key").exists());
    run("enroll --dir fleet --role replica --name log0 --seat 0 --json").ok();
    let replica = Credentials::load(&dir.path().join("fleet/nodes/log0"), Role::Replica).unwrap();
    assert_eq!(founded["root"], replica.root().to_string());
    run(&format!("{INIT} --dir other")).refused(1, "has a fleet already");
}

#[tokio::test]
#[ignore = "needs SoftHSM and OpenSC, which .ci/interop installs"]
async fn every_command_signs_with_a_key_that_has_moved_into_an_hsm() {
    let mut stage = Stage::new(1, &[]);
    make_token(
        &stage.cluster.path("vault"),
        &["softhsm2-util --import ../root.key --token fleet --label root --id 01 --pin 1234"],
    );
    write_public(&stage.cluster.path("vault/root.pub"), stage.trust.root());
    fs::remove_file(stage.cluster.path("root.key")).unwrap();
    let run = |stage: &Stage, args: &[&str]| stage.run(&[args, &ROOT].concat());
    run(&stage, &["enroll", "--role", "operator", "--name", "second"]).ok();
    run(&stage, &["revoke", "--name", "second", "--retired"]).ok();

    let stop =
        |stage: &mut Stage| [NOTARY].iter().chain(&REPLICAS).for_each(|it| stage.cluster.kill(it).unwrap());
    stop(&mut stage);
    let copy = stage.cluster.path("copy");
    testbed::copy_folder(&stage.cluster.node(REPLICAS[0]).data_dir, &copy).unwrap();
    stage.cluster.restart_all().unwrap();
    fs::write(stage.cluster.path("lost.proof"), stage.proved().await.proof).unwrap();
    stop(&mut stage);
    adopt_everywhere(&stage.cluster, &copy, &ROOT[2..]);
    stage.cluster.restart_all().unwrap();
    assert_eq!(run(&stage, &["log", "recover", "lost.proof"]).ok()["recovered_attestations"], 1);

    stop(&mut stage);
    REPLICAS[..2].iter().for_each(|name| stage.cluster.restart(name).unwrap());
    for name in &REPLICAS[..2] {
        until("it names the seat", async || stage.get(name, "/readyz").contains("waits for seat 2,")).await;
    }
    run(&stage, &["log", "declare-gone", "--seat", "2"]).ok();
    run(&stage, &["log", "seats", "1", "--offline"]);
    assert!(stage.cluster.path("rosters/1/seat-0").exists());
}
