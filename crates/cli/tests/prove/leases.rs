//! Notaries and relays that start from one shared folder, with certificates from a registrar.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use blindnotary_client::Config;
use blindnotary_net::{Credentials, lease::Lessee};
use blindnotary_trust::Role;
use serde_json::json;
use testbed::free_address;

use crate::rig::{BINARY, NOTARY, PATIENCE, Ran, Stage, adopt_everywhere, blindnotary, until};

/// A process that ends with its test.
struct Pod {
    child: Child,
    addr: SocketAddr,
    http: SocketAddr,
}

impl Drop for Pod {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

impl Pod {
    fn get(&self, path: &str) -> String {
        String::from_utf8(testbed::http_get(self.http, path, PATIENCE).unwrap_or_default()).unwrap()
    }

    async fn until_it_says(&self, word: &str) {
        until(word, async || self.get("/readyz").ends_with(&format!("\r\n\r\n{word}\n"))).await;
    }

    fn terminate(&self) {
        let pid = rustix::process::Pid::from_child(&self.child);
        rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    }

    async fn exits_well(mut self) -> bool {
        until("its exit", async || self.child.try_wait().unwrap().is_some()).await;
        self.child.wait().unwrap().success()
    }
}

impl Stage {
    fn line(&self, line: &str) -> Ran {
        blindnotary(self.cluster.dir(), &format!("{line} --json"))
    }

    fn add_setting(&self, member: &str, line: &str) {
        let file = format!("nodes/{member}/node.toml");
        self.write(&file, &format!("{line}\n{}", fs::read_to_string(self.cluster.path(&file)).unwrap()));
    }

    /// Enrolls the registrar `east`, at the address that it returns, and the workloads `notary` and `relay`.
    fn enroll_pool(&self) -> SocketAddr {
        let addr = free_address();
        self.line(&format!("enroll --dir . --role registrar --name east --addr {addr} --listen 127.0.0.1:1"))
            .ok();
        let server = format!("{}:{}", self.bank.host(), self.bank.addr().port());
        for (role, flags) in
            [("notary", String::new()), ("relay", format!(" --allow {server} --resolve {server}:127.0.0.1"))]
        {
            let shared = "--registrar east --listen 127.0.0.1:1";
            self.line(&format!("enroll --dir . --role {role} --name {role} {shared}{flags}")).ok();
        }
        self.add_setting("notary", "threads = 1");
        addr
    }

    /// Pods each have a host of their own. Here they share one, so each gets the settings with its own ports.
    fn spawn(&self, role: &str, member: &str, addr: SocketAddr, own: &[(&str, &str)]) -> Pod {
        let http = free_address();
        let shared = fs::read_to_string(self.cluster.path(&format!("nodes/{member}/node.toml"))).unwrap();
        let config = format!("nodes/{member}/{}.toml", http.port());
        self.write(&config, &shared.replace("\"127.0.0.1:1\"", &format!("'{addr}'\nhttp = '{http}'")));
        let mut command = Command::new(BINARY);
        command.current_dir(self.cluster.dir()).args([role, "--config", &config]).envs(own.iter().copied());
        command.env("BLINDNOTARY_TETHERED", "1").stdin(Stdio::piped());
        command.stderr(File::create(self.cluster.path(&format!("{config}.log"))).unwrap());
        Pod { child: command.spawn().unwrap(), addr, http }
    }

    fn registrar(&self, addr: SocketAddr) -> Pod {
        self.spawn("registrar", "east", addr, &[])
    }

    fn pod_at(&self, role: &str, name: &str, addr: SocketAddr) -> Pod {
        let advertise = if role == "relay" { format!("ws://{addr}") } else { addr.to_string() };
        self.spawn(role, role, addr, &[("BLINDNOTARY_NAME", name), ("BLINDNOTARY_ADVERTISE", &advertise)])
    }

    fn pods(&self, numbers: std::ops::Range<usize>) -> Vec<Pod> {
        numbers.map(|number| self.pod_at("notary", &format!("pod-{number}"), free_address())).collect()
    }

    /// Writes a borrower's list to `file`, as a marketplace would now.
    fn fresh_list(&self, file: &str) -> Config {
        let printed = self.line(&format!("ticket --dir . --tenant acme --valid-for 1h -o {file}")).ok();
        let config = Config::from_toml(&fs::read_to_string(self.cluster.path(file)).unwrap()).unwrap();
        assert_eq!(json!([printed["notaries"], printed["relays"]]), json!([config.notaries, config.relays]));
        config
    }

    /// Waits until `client.toml` can be written with exactly these notaries.
    async fn until_listed(&self, addresses: impl IntoIterator<Item = SocketAddr>) {
        let expected = BTreeSet::from_iter(addresses.into_iter().map(|addr| addr.to_string()));
        until("the list", async || self.fresh_list("client.toml").notaries.iter().eq(&expected)).await;
    }

    /// Proves the bank's page from a fresh list, and returns the notary that a lender finds in the proof.
    fn prove_from_a_fresh_list(&self, borrower: usize) -> String {
        self.fresh_list(&format!("{borrower}.toml"));
        let (host, port, url) = (self.bank.host(), self.bank.addr().port(), self.bank.url("/api/accounts"));
        self.line(&format!(
            "prove {url} --config {borrower}.toml -o {borrower}.proof --reveal body --cacert ca.pem \
             --resolve {host}:{port}:127.0.0.1 -b {}",
            self.login.cookie
        ))
        .ok();
        let verify =
            format!("verify {borrower}.proof --trust first.json --server {host} --inspect --cacert ca.pem");
        self.line(&verify).ok()["notary"].as_str().unwrap().to_owned()
    }
}

#[test]
fn a_fleet_grows_from_3_to_20_and_back_under_load_without_the_root_key_or_a_failure() {
    let stage = Stage::new(1, &[]);
    stage.write("first.json", &stage.trust.to_json());
    let _registrar = stage.registrar(stage.enroll_pool());
    fs::remove_file(stage.cluster.path("root.key")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listed = |pods: &[Pod]| runtime.block_on(stage.until_listed(pods.iter().map(|pod| pod.addr)));
    let mut pods = stage.pods(0..3);
    stage.line(&format!("drain --dir . {NOTARY}")).ok();
    listed(&pods);

    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let (served_by, stopped) = (&Mutex::new(Vec::new()), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let (stage, _stop) = (&stage, Stop(stopped));
        for borrower in 0..4 {
            scope.spawn(move || {
                let _stop = Stop(stopped);
                while !stopped.load(Relaxed) {
                    let notary = stage.prove_from_a_fresh_list(borrower);
                    served_by.lock().unwrap().push(notary);
                }
            });
        }
        let until_served_by = |count: usize| {
            let from = served_by.lock().unwrap().len();
            runtime.block_on(until("proofs", async || {
                assert!(!stopped.load(Relaxed), "a borrower has failed");
                BTreeSet::from_iter(&served_by.lock().unwrap()[from..]).len() >= count
            }));
        };
        until_served_by(2);
        pods.extend(stage.pods(3..20));
        listed(&pods);
        until_served_by(6);
        let leaving = pods.split_off(3);
        leaving.iter().for_each(Pod::terminate);
        assert!(leaving.into_iter().all(|pod| runtime.block_on(pod.exits_well())));
        listed(&pods);
        until_served_by(3);
    });

    let served_by = served_by.lock().unwrap();
    assert!(served_by.iter().all(|notary| notary.ends_with("@east")));
    let entries = stage.entries();
    let count = |kind: &str| entries.iter().filter(|entry| entry["kind"] == kind).count();
    assert!(count("attestation") >= served_by.len());
    let status = stage.line("status --dir .").ok();
    assert_eq!(status["dead"], json!([]));
    assert!(
        status["notaries"]
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["twin"].is_null() && it["foreign_keys"] == 0)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_waits_for_its_registrar_renews_and_stops_only_when_its_lease_runs_out() {
    let stage = Stage::new(1, &[]);
    let addr = stage.enroll_pool();
    let [pod, impatient] = stage.pods(0..2).try_into().ok().unwrap();
    let log = stage.cluster.path(&format!("nodes/notary/{}.toml.log", impatient.http.port()));
    until("a try", async || fs::read_to_string(&log).unwrap().contains("no lease yet")).await;
    impatient.terminate();
    assert!(impatient.exits_well().await);

    let lasting = fs::read_to_string(stage.cluster.path("nodes/east/node.toml")).unwrap();
    stage.add_setting("east", "lease_s = 10");
    let registrar = stage.registrar(addr);
    until("a renewal", async || {
        stage.entries().iter().filter(|entry| entry["notary"] == "pod-0@east").count() >= 2
    })
    .await;
    drop(registrar);
    pod.until_it_says("lease").await;
    assert!(pod.get("/metrics").contains("blindnotary_notary_lease_left_seconds 0"));

    stage.write("nodes/east/node.toml", &lasting);
    let registrar = stage.registrar(addr);
    pod.until_it_says("ready").await;
    drop(registrar);
    stage.assert_proves("/api/accounts", &["--notary", &pod.addr.to_string()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_pod_is_replaced_under_its_name_and_a_revoked_registrar_ends_them_all() {
    let stage = Stage::new(1, &[]);
    let _registrar = stage.registrar(stage.enroll_pool());
    let (first, relay) = (stage.pods(0..1).remove(0), stage.pod_at("relay", "way", free_address()));
    let addr = first.addr;
    first.until_it_says("ready").await;
    until("the relay", async || stage.fresh_list("client.toml").relays == [format!("ws://{}", relay.addr)])
        .await;
    stage.line("revoke --dir . --name pod-0@east --retired").ok();
    assert!(!first.exits_well().await);

    let second = stage.pod_at("notary", "pod-0", addr);
    second.until_it_says("ready").await;
    stage.assert_proves("/api/accounts", &["--notary", &addr.to_string()]);
    stage.line("revoke --dir . --name east --retired").ok();
    assert!(!second.exits_well().await && !relay.exits_well().await);
    stage.verify(&[]).ok();
    stage.line("revoke --dir . --name east --compromised-since always").ok();
    stage.verify(&[]).refused(1, "east is compromised");
    stage
        .line("enroll --dir . --role notary --name more --registrar east --listen 127.0.0.1:1")
        .refused(1, "east is");
    stage.assert_proves("/api/accounts", &["--notary", &stage.notary(0).to_string()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_template_that_asks_for_two_notaries_takes_one_of_a_registrars() {
    let stage = Stage::new(1, &[]);
    let _registrar = stage.registrar(stage.enroll_pool());
    let pods = stage.pods(0..12);
    stage.until_listed(pods.iter().map(|pod| pod.addr).chain([stage.notary(0)])).await;
    stage.write_template(json!({ "notaries": 2 }));
    let token = stage.token_flag();
    stage.prove_template(&["--var", &token]).ok();
    let report = stage.verify_template(&[]).ok().to_string();
    assert!(report.contains(NOTARY) && report.contains("@east"));

    let [one, other] = [0, 1].map(|pod| pods[pod].addr.to_string());
    let error =
        stage.prove_template(&["--var", &token, "--notary", &one, "--notary", &other]).failed(1, "notary");
    assert_eq!(error["kind"], "too_few_notaries");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leased_notary_replaces_a_key_that_a_restore_has_lost() {
    let mut stage = Stage::new(1, &[]);
    let _registrar = stage.registrar(stage.enroll_pool());
    let replicas = ["replica-0", "replica-1", "replica-2"];
    let backup = stage.cluster.path("backup");
    let holder = stage.proved().await.capture.attestation.receipt.cosignatures[0].replica.name().to_owned();
    stage.cluster.kill(&holder).unwrap();
    testbed::copy_folder(&stage.cluster.node(&holder).data_dir, &backup).unwrap();
    let pod = stage.pods(0..1).remove(0);
    pod.until_it_says("ready").await;

    replicas.iter().filter(|name| **name != holder).for_each(|name| stage.cluster.kill(name).unwrap());
    adopt_everywhere(&stage.cluster, &backup, &[]);
    replicas.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    until("a new key", async || stage.entries().iter().any(|entry| entry["notary"] == "pod-0@east")).await;
    stage.assert_proves("/api/accounts", &["--notary", &pod.addr.to_string()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn publishing_after_both_restores_accuses_no_honest_pod() {
    publish_after_both_restores(false, "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn publishing_after_both_restores_on_another_machine_with_the_root_key_accuses_no_honest_pod() {
    publish_after_both_restores(true, " --root-key vault/root.key").await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "another key has that name too")]
async fn known_issue_publishing_after_both_restores_on_another_machine_accuses_an_honest_pod() {
    publish_after_both_restores(true, "").await;
}

async fn publish_after_both_restores(is_elsewhere: bool, flags: &str) {
    let mut stage = Stage::new(1, &[]);
    fs::create_dir(stage.cluster.path("vault")).unwrap();
    fs::copy(stage.cluster.path("root.key"), stage.cluster.path("vault/root.key")).unwrap();
    let _registrar = stage.registrar(stage.enroll_pool());
    let stolen = stage.pods(0..1).remove(0);
    stolen.until_it_says("ready").await;
    until("a backup", async || stage.line("log backup backup --config client.toml").code == 0).await;
    let revoke = format!("revoke --dir . --name pod-0@east --compromised-since always{flags}");
    until("the revocation", async || stage.line(&revoke).code == 0).await;
    drop(stolen);
    let honest = stage.pods(0..1).remove(0);
    honest.until_it_says("ready").await;

    // The fleet's folder is back to before it had published anything, but has the lenders' trust.json.
    fs::remove_file(stage.cluster.path(".published.json")).unwrap();
    stage.write(".examined.json", "[]");
    if is_elsewhere {
        fs::remove_dir_all(stage.cluster.path("blindnotary/signed")).unwrap();
    }
    let replicas = ["replica-0", "replica-1", "replica-2"];
    replicas.iter().for_each(|name| stage.cluster.kill(name).unwrap());
    adopt_everywhere(&stage.cluster, &stage.cluster.path("backup"), &[]);
    replicas.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    let keys = || stage.entries().iter().filter(|entry| entry["notary"] == "pod-0@east").count();
    until("the honest pod's key", async || keys() > 1).await;
    let mut published = None;
    let publish = format!("revoke --dir . --publish{flags}");
    until("an answer", async || published.insert(stage.line(&publish)).code != 75).await;
    published.unwrap().ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovered_proof_reopens_a_revocation_that_missed_its_lost_key() {
    let mut stage = Stage::new(1, &[]);
    let _registrar = stage.registrar(stage.enroll_pool());
    for is_backed_up in [true, false] {
        let pod = stage.pods(0..1).remove(0);
        pod.until_it_says("ready").await;
        stage.assert_proves("/api/accounts", &["--notary", &pod.addr.to_string()]);
        if is_backed_up {
            until("a backup", async || stage.line("log backup backup --config client.toml").code == 0).await;
        }
    }
    let replicas = ["replica-0", "replica-1", "replica-2"];
    replicas.iter().for_each(|name| stage.cluster.kill(name).unwrap());
    adopt_everywhere(&stage.cluster, &stage.cluster.path("backup"), &[]);
    replicas.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    let revoke = async || stage.line("revoke --dir . --name pod-0@east --compromised-since always").code == 0;
    until("the revocation", revoke).await;
    stage.line("log recover --dir . page.proof").refused(1, "another key has that name");
    // As if that run had been cut off once the entries were logged.
    std::fs::remove_file(stage.cluster.path("unfinished.json")).unwrap();
    stage.line("log recover --dir . page.proof").refused(1, "another key has that name");
    until("the second revocation", revoke).await;
    stage.verify(&[]).refused(1, "compromised");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovered_folder_reopens_a_revocation_that_missed_a_lost_key_which_attested_nothing() {
    let mut stage = Stage::new(1, &[]);
    let _registrar = stage.registrar(stage.enroll_pool());
    stage.pods(0..1).remove(0).until_it_says("ready").await;
    until("a backup", async || stage.line("log backup backup --config client.toml").code == 0).await;
    stage.pods(0..1).remove(0).until_it_says("ready").await;
    let replicas = ["replica-0", "replica-1", "replica-2"];
    for name in replicas {
        stage.cluster.kill(name).unwrap();
        testbed::copy_folder(&stage.cluster.node(name).data_dir, &stage.cluster.path(name)).unwrap();
    }
    adopt_everywhere(&stage.cluster, &stage.cluster.path("backup"), &[]);
    replicas.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    let revoke = async || stage.line("revoke --dir . --name pod-0@east --compromised-since always").code == 0;
    let recover = || stage.line("log recover --dir . replica-0 replica-1 replica-2 --unconfirmed");
    until("the revocation", revoke).await;
    recover().refused(1, "another key has that name");
    until("the second revocation", revoke).await;
    recover().ok();
    assert_eq!(stage.line("revoke --dir . --publish").ok()["revocations"].as_array().unwrap().len(), 2);
}

#[test]
fn each_mistake_in_starting_a_pod_is_named() {
    let stage = Stage::new(1, &[]);
    let addr = stage.enroll_pool();
    let _registrar = stage.registrar(addr);
    let enroll = |flags: &str| stage.line(&format!("enroll --dir . {flags} --listen 127.0.0.1:1"));
    enroll("--role notary --name n").refused(2, "--addr, or --registrar");
    enroll("--role notary --name n --registrar issuer").refused(1, "no registrar called issuer");
    enroll("--role operator --name n --registrar east").refused(2, "notary or relay");
    enroll(&format!("--role registrar --name west --addr {addr}")).ok();
    enroll("--role notary --name western --registrar west").ok();

    let start =
        |member: &str, flags: &str| stage.line(&format!("notary --config nodes/{member}/node.toml {flags}"));
    let own = "--name pod --advertise 127.0.0.1:1";
    start("notary", "--name pod").refused(2, "give --advertise");
    start("notary", "--advertise 127.0.0.1:1").refused(2, "give --name");
    start("notary", "--name pod@west --advertise 127.0.0.1:1").refused(1, "a node name");
    start("western", own).refused(1, "for another registrar");
    start(NOTARY, own).refused(2, "--name needs");
    fs::copy(stage.cluster.path("nodes/notary/node.toml"), stage.cluster.path("nodes/relay/node.toml"))
        .unwrap();
    start("relay", own).refused(1, "is not for a notary");
    stage.add_setting("west", "lease_s = 604801");
    stage.line("registrar --config nodes/west/node.toml").refused(1, "lease_s must be");
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_tell_apart_two_leased_notaries_of_one_name() {
    let stage = Stage::new(1, &[]);
    let _registrar = stage.registrar(stage.enroll_pool());
    let [first, second] = [(); 2].map(|()| stage.pod_at("notary", "pod", free_address()));
    stage.until_listed([stage.notary(0), first.addr, second.addr]).await;
    assert_eq!(stage.line("keys rotate --dir .").ok()["rotated"].as_object().unwrap().len(), 3);

    stage.line("drain --dir . pod@east").refused(2, "give an address");
    stage.line(&format!("drain --dir . {}", first.addr)).ok();
    until("the name is unique", async || stage.line("drain --dir . pod@east").code == 0).await;
    assert!(first.exits_well().await && second.exits_well().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leased_name_is_not_called_revoked_until_the_log_has_listed_its_keys() {
    let mut stage = Stage::new(1, &[]);
    let _registrar = stage.registrar(stage.enroll_pool());
    let first = stage.pod_at("notary", "pod", free_address());
    first.until_it_says("ready").await;
    let answered = async |stage: &Stage, line: &str| {
        let mut ran = None;
        until("the log's answer", async || ran.insert(stage.line(line)).code != 75).await;
        ran.unwrap()
    };
    answered(&stage, "revoke --dir . --name pod@east --retired").await.ok();
    let second = stage.pod_at("notary", "pod", free_address());
    second.until_it_says("ready").await;
    answered(&stage, "revoke --dir . --publish").await.ok();
    stage.config.notaries = vec![second.addr.to_string()];
    stage.cluster.kill(NOTARY).unwrap();
    fs::write(stage.cluster.path("page.proof"), stage.proved().await.proof).unwrap();

    // The root key's machine knows only the first key, and only its trust.json is carried back.
    let vault = tempfile::tempdir().unwrap();
    testbed::copy_folder(&stage.cluster.path("certificates"), &vault.path().join("certificates")).unwrap();
    for file in ["fleet.toml", "trust.json", "root.key"] {
        fs::copy(stage.cluster.path(file), vault.path().join(file)).unwrap();
    }
    let theft = "revoke --dir . --name pod@east --compromised-since always";
    blindnotary(&vault, "revoke --dir . --name pod@east --retired --offline --json")
        .refused(1, "revoked before");
    blindnotary(&vault, &format!("{theft} --offline --json")).ok();
    fs::copy(vault.path().join("trust.json"), stage.cluster.path("trust.json")).unwrap();
    for _ in 0..2 {
        answered(&stage, "revoke --dir . --publish").await.refused(1, "another key has that name");
    }
    answered(&stage, theft).await.ok();
    stage.verify(&[]).refused(1, "compromised");

    let third = stage.pod_at("notary", "pod", free_address());
    third.until_it_says("ready").await;
    answered(&stage, "revoke --dir . --publish").await.ok();

    // A folder from a backup is given the lenders' file, whose revocations were finished long ago.
    stage.write(".published.json", &stage.trust.to_json());
    answered(&stage, "revoke --dir . --publish").await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_retires_the_key_of_a_leased_notary_that_does_not_answer() {
    let stage = Stage::new(1, &[]);
    let _registrar = stage.registrar(stage.enroll_pool());
    let pod = stage.pod_at("notary", "pod", free_address());
    pod.until_it_says("ready").await;
    drop(pod);
    until("it succeeds", async || stage.line("keys rotate --dir .").code == 0).await;
    let entries = stage.entries();
    let key = &entries.iter().find(|entry| entry["notary"] == "pod@east").unwrap()["key_id"];
    assert!(entries.iter().any(|entry| entry["kind"] == "key_retired" && entry["key_id"] == *key));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_registrar_gives_no_lease_to_a_revoked_credential() {
    let stage = Stage::new(1, &[]);
    let registrar = stage.registrar(stage.enroll_pool());
    until("it is revoked", async || {
        stage.line("revoke --dir . --name notary --compromised-since always").code == 0
    })
    .await;
    let workload = Credentials::load(&stage.cluster.path("nodes/notary"), Role::Workload).unwrap();
    let joined = Lessee::join(&workload, &registrar.addr.to_string(), "pod").await;
    assert!(joined.err().unwrap().to_string().contains("is revoked"));
    let honest = Credentials::load(&stage.cluster.path("nodes/relay"), Role::Workload).unwrap();
    Lessee::join(&honest, &registrar.addr.to_string(), "pod").await.unwrap();
    until("it is revoked", async || stage.line("revoke --dir . --name east --retired").code == 0).await;
    assert!(Lessee::join(&honest, &registrar.addr.to_string(), "pod").await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_lists_proofs_by_their_registrar() {
    let stage = Stage::new(1, &[]);
    let _registrar = stage.registrar(stage.enroll_pool());
    stage.proved().await;
    for pod in stage.pods(0..2) {
        pod.until_it_says("ready").await;
        stage.assert_proves("/api/accounts", &["--notary", &pod.addr.to_string()]);
    }
    let list = |flags: &str| {
        let ran = stage.line(&format!("log list --config client.toml --notary {flags}"));
        (ran.code, ran.stdout)
    };
    let both = list("pod-0@east").1 + &list("pod-1@east").1;
    assert!(both.contains("attestation"));
    assert_eq!(list("east"), (0, both));
    assert_eq!(list("east --until 2020-01-01"), (0, String::new()));
    assert_eq!(list("west").0, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_publish_names_a_key_that_an_earlier_release_missed_and_no_successor() {
    let stage = Stage::new(1, &[]);
    let _registrar = stage.registrar(stage.enroll_pool());
    for numbers in [0..2, 1..2] {
        for pod in stage.pods(numbers) {
            pod.until_it_says("ready").await;
        }
    }
    // Only the first key of each name is revoked, and no note is kept.
    let root = blindnotary_net::disk::read_key(&stage.cluster.path("root.key")).unwrap();
    let root = blindnotary_trust::Root::new(root, "local-cluster", 3).unwrap();
    let operator = blindnotary_net::FleetDir::load(stage.cluster.dir()).unwrap().operator().unwrap();
    let log = blindnotary_log_client::LogClient::connect(&stage.config.replicas, &operator);
    let mut trust = stage.trust.clone();
    for name in ["pod-0@east", "pod-1@east"] {
        let first = stage.entries().into_iter().find(|entry| entry["notary"] == name).unwrap();
        let key = first["identity"].as_str().unwrap().parse().unwrap();
        let revocation = root.revoke_key(name, key, blindnotary_trust::Scope::CompromisedSince(0));
        trust.add_revocation(revocation.clone()).unwrap();
        let entry = blindnotary_trust::Entry::Revocation(revocation.into());
        log.append(&entry, tokio::time::Instant::now() + crate::rig::PATIENCE).await.unwrap();
    }
    stage.write("trust.json", &trust.to_json());
    let successor = stage.pods(0..1).remove(0);
    successor.until_it_says("ready").await;
    let mut published = None;
    until("an answer", async || published.insert(stage.line("revoke --dir . --publish")).code != 75).await;
    published.unwrap().refused(1, "revoke --name pod-1@east again");
    let revoke = async || stage.line("revoke --dir . --name pod-1@east --compromised-since always").code == 0;
    until("the revocation", revoke).await;
}

#[test]
fn a_region_for_leased_relays_is_refused_and_not_dropped() {
    let stage = Stage::new(1, &[]);
    stage.enroll_pool();
    let enroll = "enroll --dir . --name more --registrar east --listen 127.0.0.1:1 --region eu --role";
    stage.line(&format!("{enroll} relay --allow bank.test:443")).refused(2, "`regions` in fleet.toml");
    stage.line(&format!("{enroll} notary")).ok();
}
