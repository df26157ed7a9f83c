//! `log recover` with a root key that a slow command holds.

#![cfg(unix)]

mod rig;

use std::{fs, process::Command};

use blindnotary_log_client::LogClient;
use blindnotary_net::Credentials;
use blindnotary_trust::{Role, SessionId};
use rig::{NOTARY, PATIENCE, Stage, adopt_everywhere};
use tokio::time::Instant;

const LOST: usize = 40;
/// Takes half a second, notes each call, and fails once there are as many as its argument says.
const SIGNER: &str = r#"cat >message; echo >>calls; sleep 0.5
[ "$(wc -l <calls)" -lt "$1" ] && openssl pkeyutl -sign -rawin -inkey root.key -in message"#;

#[tokio::test]
async fn a_slow_signer_finishes_and_is_not_asked_again_for_what_an_earlier_run_has_logged() {
    let mut stage = Stage::new(1, &[]);
    let run = |stage: &Stage, line: &str| stage.run(&Vec::from_iter(line.split(' ')));
    run(&stage, "enroll --dir . --role notary --name load --addr 127.0.0.1:1").ok();
    run(&stage, "log backup early --config client.toml").ok();
    let notary = Credentials::load(&stage.cluster.path("nodes/load"), Role::Notary).unwrap();
    let log = LogClient::connect(&stage.config.replicas, &notary);
    log.ready(Instant::now() + PATIENCE).await.unwrap();
    for _ in 0..LOST {
        let session = SessionId::mint(log.now_ms().unwrap(), notary.certificate().node_id());
        log.commit(session, [1; 32], Instant::now() + PATIENCE).await.unwrap();
    }
    drop(log);
    run(&stage, "log backup late --config client.toml").ok();
    [NOTARY, "replica-0", "replica-1", "replica-2"].iter().for_each(|name| stage.cluster.kill(name).unwrap());
    adopt_everywhere(&stage.cluster, &stage.cluster.path("early"), &[]);
    stage.cluster.restart_all().unwrap();

    let export = ["pkey", "-in", "root.key", "-pubout", "-out", "root.pub"];
    assert!(
        Command::new("openssl").args(export).current_dir(stage.cluster.dir()).status().unwrap().success()
    );
    stage.write("sign", SIGNER);
    let recover = |calls: usize| {
        stage.write("calls", "");
        let command = ["sh", "sign", &calls.to_string()];
        stage.write("root.toml", &format!("version = 1\npublic_key = \"root.pub\"\ncommand = {command:?}"));
        run(&stage, "log recover --dir . --root-key root.toml late")
    };
    assert_eq!(recover(7).failed(1, "local")["kind"], "root_signer");
    let rest = recover(2 * LOST).ok();
    let [now, before] =
        ["recovered_commitments", "already_logged"].map(|name| rest[name].as_u64().unwrap() as usize);
    assert!(before > 0 && before + now == LOST, "{rest}");
    assert_eq!(fs::read_to_string(stage.cluster.path("calls")).unwrap().len(), now);
}
