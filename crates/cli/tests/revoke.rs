//! `revoke` against a live log.

mod rig;

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use blindnotary_log_client::WallClock;
use blindnotary_net::{Credentials, disk, read_frame, tls::Clients, write_frame};
use blindnotary_trust::{
    Attestation, Checkpoint, Error, Origin, Receipt, Role, Root, Scope, SessionId, SigningKey, Trust,
    canonical,
};
use rig::{NOTARY, Ran, Stage, blindnotary, until};
use tokio::task::JoinSet;

/// Runs the command once, when the log serves.
fn revoke(stage: &Stage, flags: &str) -> Ran {
    let begun = std::time::Instant::now();
    while !stage.cluster.nodes().any(|node| node.role == "replica" && node.is_ready()) {
        assert!(begun.elapsed() < rig::PATIENCE, "no replica serves");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    blindnotary(stage.cluster.dir(), &format!("revoke --dir . --json {flags}"))
}

fn trust(stage: &Stage) -> Trust {
    Trust::from_json(&fs::read_to_string(stage.cluster.path("trust.json")).unwrap()).unwrap()
}

fn root(stage: &Stage) -> Root {
    Root::new(disk::read_key(&stage.cluster.path("root.key")).unwrap(), "local-cluster", 3).unwrap()
}

/// The log's last entry so far is the proof's.
async fn log_size(stage: &Stage) -> u64 {
    stage.proved().await.verified.log_index() + 1
}

#[tokio::test]
async fn an_index_beyond_the_logs_end_is_refused_before_it_is_signed() {
    let stage = Stage::new(1, &[]);
    let size = log_size(&stage).await;
    revoke(&stage, &format!("--name {NOTARY} --from-index {}", size + 1)).refused(2, "beyond the log's end");
    assert!(trust(&stage).revocations().is_empty());
    revoke(&stage, &format!("--name {NOTARY} --from-index {size}")).ok();
}

#[test]
fn publishing_fails_while_an_index_that_was_signed_offline_spares_its_member() {
    let stage = Stage::new(1, &[]);
    revoke(&stage, &format!("--name {NOTARY} --from-index 1000 --offline")).ok();
    revoke(&stage, "--publish").refused(1, "notary-0 can still sign");
    revoke(&stage, &format!("--name {NOTARY} --compromised-since always")).ok();
    revoke(&stage, "--publish").ok();
}

/// Without a replica's address, the folder would have too few seats.
#[test]
fn only_a_notarys_or_relays_address_is_to_be_taken_out_of_the_list() {
    let stage = Stage::with_relays(1, &[], 1);
    for (name, is_advised) in [("replica-0", false), ("issuer", false), (NOTARY, true), ("relay-0", true)] {
        let ran =
            blindnotary(stage.cluster.dir(), &format!("revoke --dir . --name {name} --retired --offline"));
        assert_eq!((ran.code, ran.stdout.contains("fleet.toml")), (0, is_advised), "{name}");
    }
}

/// The log takes one revocation for each key and scope, so it refuses the same under another name. That key is shut
/// out all the same.
#[tokio::test]
async fn a_refused_revocation_keeps_no_other_out_of_the_log_or_of_trust_json() {
    let stage = Stage::new(2, &[]);
    let mut backup = trust(&stage);
    revoke(&stage, &format!("--name {NOTARY} --retired")).ok();
    let logged = trust(&stage).revocations()[0].clone();

    let retired = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    let retired = retired.certificate();
    let root = root(&stage);
    let alias = root.certify("alias", Role::Notary, None, retired.key()).unwrap();
    backup.add_revocation(root.revoke(&alias, Scope::Retired)).unwrap();
    stage.write("trust.json", &backup.to_json());

    revoke(&stage, "--name notary-1 --compromised-since always").ok();
    let revocations = || stage.entries().iter().filter(|entry| entry["kind"] == "revocation").count();
    until("the theft is logged", async || revocations() == 2).await;
    assert!(trust(&stage).revocations().contains(&logged));
}

/// The restored log is shorter, so a revocation by the log's size would reach back to the proof.
#[tokio::test]
async fn retiring_a_replica_after_a_restore_voids_no_proof() {
    let mut stage = Stage::new(1, &[]);
    let replicas: Vec<_> = stage.cluster.nodes().filter(|node| node.role == "replica").cloned().collect();
    let restart = |stage: &mut Stage, from: &str, to: &str| {
        replicas.iter().for_each(|node| stage.cluster.kill(&node.name).unwrap());
        for node in &replicas {
            let [from, to] = [from, to].map(|extension| node.data_dir.with_extension(extension));
            testbed::copy_folder(&from, &to).unwrap();
            stage.cluster.restart(&node.name).unwrap();
        }
    };
    restart(&mut stage, "", "old");
    let proved = stage.proved().await;
    fs::write(stage.cluster.path("page.proof"), &proved.proof).unwrap();
    // A notary that ran on would stop the log.
    stage.cluster.kill(NOTARY).unwrap();
    restart(&mut stage, "old", "");
    stage.cluster.restart(NOTARY).unwrap();

    let signer = proved.capture.attestation.receipt.cosignatures[0].replica.name();
    until("it is revoked", async || revoke(&stage, &format!("--name {signer} --retired")).code == 0).await;
    stage.verify(&[]).ok();
}

#[tokio::test]
async fn a_trust_file_of_thousands_of_revocations_is_read_and_published() {
    let mut stage = Stage::new(1, &[]);
    fs::write(stage.cluster.path("page.proof"), stage.proved().await.proof).unwrap();
    let (root, mut grown) = (root(&stage), trust(&stage));
    let former = |number| root.enroll(&format!("{number:063}"), Role::Notary, None).unwrap();
    grown
        .add_revocations((0..13_000).map(|it| root.revoke(former(it).certificate(), Scope::Retired)))
        .unwrap();
    assert!(grown.to_json().len() > 4 << 20);
    stage.write("trust.json", &grown.to_json());
    stage.verify(&[]).ok();

    let mut fewer = Trust::new(root.key());
    fewer.add_revocations(grown.revocations()[..3500].to_vec()).unwrap();
    assert!(fewer.to_json().len() > 1 << 20);
    stage.write("trust.json", &fewer.to_json());
    revoke(&stage, &format!("--name {NOTARY} --compromised-since always")).ok();
    stage.cluster.wait_for_exit(NOTARY).unwrap();
    assert_eq!(stage.verify(&[]).code, 1);
}

#[test]
fn an_operators_own_revocation_keeps_no_later_one_out() {
    let mut stage = Stage::new(1, &[]);
    revoke(&stage, "--name operator --compromised-since always").ok();
    revoke(&stage, &format!("--name {NOTARY} --compromised-since always")).ok();
    stage.cluster.wait_for_exit(NOTARY).unwrap();
    assert_eq!(stage.run(&["status", "--dir", "."]).ok()["caller_revoked"], true);
}

/// Takes the folder back to before `name` was enrolled, and gives that name out again.
fn enroll_again(stage: &Stage, name: &str, flags: &str) {
    fs::remove_file(stage.cluster.path(&format!("certificates/{name}.cert"))).unwrap();
    fs::rename(stage.cluster.path(&format!("nodes/{name}")), stage.cluster.path(name)).unwrap();
    blindnotary(stage.cluster.dir(), &format!("enroll --dir . --json --name {name} {flags}")).ok();
}

#[tokio::test]
async fn a_name_that_a_restored_folder_gave_out_twice_is_revoked_for_both_keys() {
    let mut stage = Stage::with_relays(3, &[], 1);
    // On another machine, so that only the log knows the first key.
    let enroll_again = |stage: &Stage, name: &str, flags: &str| {
        enroll_again(stage, name, flags);
        fs::remove_dir_all(stage.cluster.path("blindnotary/signed")).unwrap();
    };
    let notary = "--role notary --addr 127.0.0.1:1";
    enroll_again(&stage, "relay-0", "--role relay --addr ws://127.0.0.1:1 --allow a.test:1");
    // The log knows a relay only while its reports come in time.
    until("the first relay is out", async || {
        revoke(&stage, "--name relay-0 --retired");
        !stage.cluster.is_running("relay-0")
    })
    .await;

    enroll_again(&stage, "notary-0", notary);
    revoke(&stage, "--name notary-0 --compromised-since always --offline").ok();
    revoke(&stage, "--publish").refused(1, "another key has that name");
    revoke(&stage, "--name notary-0 --compromised-since always --offline").ok();
    revoke(&stage, "--publish").ok();
    stage.cluster.wait_for_exit("notary-0").unwrap();

    // A notary that has stopped has no active key.
    stage.cluster.terminate("notary-1").unwrap();
    stage.cluster.wait_for_exit("notary-1").unwrap();
    enroll_again(&stage, "notary-1", notary);
    revoke(&stage, "--name notary-1 --retired").ok();
    assert_eq!(trust(&stage).revocations().len(), 6);

    fs::remove_file(stage.cluster.path("certificates/notary-2.cert")).unwrap();
    revoke(&stage, "--publish").ok();
    assert!(stage.cluster.path("certificates/notary-2.cert").exists());
}

#[test]
fn a_certificate_that_cant_be_read_fails_a_revocation_and_holds_none_up() {
    let stage = Stage::new(1, &[]);
    stage.run(&["enroll", "--dir", ".", "--role", "ticket-issuer", "--name", "acme"]).ok();
    enroll_again(&stage, "acme", "--role ticket-issuer");
    // This machine is not the one that enrolled the first.
    fs::remove_dir_all(stage.cluster.path("blindnotary/signed")).unwrap();
    let first = fs::read_to_string(stage.cluster.path("acme/identity.cert")).unwrap();
    stage.write("certificates/first", &first[..first.len() / 2]);
    revoke(&stage, "--name acme --retired").refused(1, "certificates/first");
    assert_eq!(trust(&stage).revocations().len(), 1);
    stage.write("certificates/first", &format!("\u{feff}\n {first}"));
    revoke(&stage, "--name acme --retired").ok();
    assert_eq!(trust(&stage).revocations().len(), 2);
}

/// The log never hears of a ticket issuer or an operator.
#[test]
fn a_restored_folder_revokes_both_issuers_of_a_name() {
    let stage = Stage::new(1, &[]);
    stage.run(&["enroll", "--dir", ".", "--role", "ticket-issuer", "--name", "acme"]).ok();
    enroll_again(&stage, "acme", "--role ticket-issuer");
    revoke(&stage, "--name acme --retired").ok();
    for folder in ["acme", "nodes/acme"] {
        let issuer = Credentials::load(&stage.cluster.path(folder), Role::TicketIssuer).unwrap();
        assert!(trust(&stage).check_standing(issuer.certificate()).is_err(), "{folder}");
    }
}

#[tokio::test]
async fn a_rotation_retires_the_key_of_a_frozen_notary_which_then_signs_with_another() {
    let stage = Stage::new(1, &[]);
    let old = stage.proved().await.capture.attestation.key.id();
    stage.cluster.pause(NOTARY).unwrap();
    until("its reports have ended", async || {
        blindnotary(stage.cluster.dir(), "status --dir .").stdout.contains("Dead notaries")
    })
    .await;
    until("it succeeds", async || stage.run(&["keys", "rotate", "--dir", "."]).code == 0).await;
    stage.cluster.resume(NOTARY).unwrap();
    assert_ne!(stage.proved().await.capture.attestation.key.id(), old);
}

/// The log hasn't heard of this revocation, so the notary serves on, as a thief's copy of it would.
#[tokio::test]
async fn a_borrower_tells_a_revoked_notary_nothing() {
    let stage = Stage::new(2, &[]);
    let prove_from = |notary: usize| {
        stage.run(&["ticket", "--dir", ".", "--tenant", "acme", "-o", "client.toml"]).ok();
        let text = fs::read_to_string(stage.cluster.path("client.toml")).unwrap();
        let mut config = blindnotary_client::Config::from_toml(&text).unwrap();
        config.notaries = vec![stage.notary(notary).to_string()];
        stage.write("client.toml", &config.to_toml());
        (stage.prove("/api/accounts", &[]), config.revoked.len())
    };
    revoke(&stage, &format!("--name {NOTARY} --compromised-since always --offline")).ok();
    assert_eq!(prove_from(0).0.refused(1, "notary-0, has been revoked")["kind"], "untrusted_notary");
    prove_from(1).0.ok();
    assert_eq!(stage.metric("admitted_total"), 0.0);

    // A marketplace's copy of the folder has no trust file, and learns of it from the log.
    revoke(&stage, "--publish").ok();
    fs::remove_file(stage.cluster.path("trust.json")).unwrap();
    assert_eq!(prove_from(1).1, 1);
}

#[tokio::test]
async fn status_and_ticket_say_when_no_issuer_is_left() {
    let stage = Stage::new(1, &[]);
    let status = || blindnotary(stage.cluster.dir(), "status --dir .").stdout;
    revoke(&stage, "--name issuer --compromised-since always").ok();
    until("status says so", async || status().starts_with("Every ticket issuer is revoked")).await;
    stage.run(&["ticket", "--dir", ".", "--tenant", "acme"]).refused(1, "enroll a new ticket issuer");

    stage.run(&["enroll", "--dir", ".", "--role", "ticket-issuer", "--name", "next"]).ok();
    stage.run(&["ticket", "--dir", ".", "--tenant", "acme", "--issuer", "nodes/next"]).ok();
    until("all is well", async || status().starts_with("The log can lose one more")).await;
    assert!(status().contains("Log time"));
}

#[tokio::test]
async fn a_node_that_has_lost_the_log_obeys_no_operator_and_takes_no_ticket() {
    let mut stage = Stage::with_relays(1, &[], 1);
    let nodes = [NOTARY, "relay-0"];
    stage.cluster.pause_together(&nodes).unwrap();
    revoke(&stage, "--name operator --compromised-since always").ok();
    (0..3).for_each(|seat| stage.cluster.kill(&format!("replica-{seat}")).unwrap());
    nodes.iter().for_each(|node| stage.cluster.resume(node).unwrap());
    let addresses = [stage.config.notaries[0].clone(), stage.config.relays[0].clone()];
    // First with what they knew before the revocation, and then with nothing.
    for restarts in [false, true] {
        for (node, address) in nodes.iter().zip(&addresses) {
            restarts.then(|| stage.cluster.restart(node).unwrap());
            until("it isn't ready", async || stage.get(node, "/readyz").ends_with("log_unavailable\n")).await;
            assert_eq!(stage.run(&["drain", "--dir", ".", address]).code, 1);
            assert!(stage.cluster.is_running(node));
        }
    }
}

/// Answers at a replica's address with its key. It claims to lead in a late term, and refuses all else as revoked.
struct Impostor {
    callers: Arc<AtomicUsize>,
    refusals: Arc<AtomicUsize>,
    _task: JoinSet<()>,
}

/// The level of the log's protocol at which a replica is heard.
const LEVEL: u8 = 7;

impl Impostor {
    fn start(stage: &Stage, name: &'static str, level: u8) -> Self {
        let credentials =
            Credentials::load(&stage.cluster.path(&format!("nodes/{name}")), Role::Replica).unwrap();
        let acceptor = credentials.acceptor(Clients::Anyone);
        let listener = blindnotary_net::listen(stage.cluster.node(name).addr).unwrap();
        let mut impostor = Self { callers: Arc::default(), refusals: Arc::default(), _task: JoinSet::new() };
        let (callers, refusals) = (impostor.callers.clone(), impostor.refusals.clone());
        impostor._task.spawn(async move {
            loop {
                let (socket, _) = blindnotary_net::accept(&listener).await;
                let (acceptor, callers, refusals) = (acceptor.clone(), callers.clone(), refusals.clone());
                tokio::spawn(async move {
                    let (mut stream, caller) = acceptor.accept(socket).await.ok()?;
                    callers
                        .fetch_add(usize::from(caller.is_some_and(|it| it.role() == Role::Notary)), Relaxed);
                    while let Some(frame) = read_frame(&mut stream, usize::MAX).await.ok()? {
                        // After its version and its call number, a request says its kind.
                        let head = 2 + frame[1..].iter().take_while(|byte| **byte >= 0x80).count();
                        let (now_ms, leader, none) = (WallClock::default().now_ms(), 4u8, 0u8);
                        let more = Some((level, leader, now_ms, none, false));
                        let status = (2u8, name, 0u8, leader, 0u64, now_ms, 1u64 << 40, none, none, more);
                        let is_poll = matches!(frame[head], 0 | 16 | 29);
                        let reply = if is_poll { canonical::encode(&status) } else { vec![0, 5] };
                        // A notary begins each try at its first key by asking which of its keys are active.
                        refusals.fetch_add(usize::from(frame[head] == 5), Relaxed);
                        write_frame(&mut stream, &[&frame[..head], &reply].concat()).await.ok()?;
                    }
                    Some(())
                });
            }
        });
        impostor
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_replica_that_claims_to_lead_is_not_heard() {
    let mut stage = Stage::new(1, &[]);
    stage.cluster.kill("replica-0").unwrap();
    let impostor = Impostor::start(&stage, "replica-0", LEVEL);
    until("the notary meets it", async || impostor.callers.load(Relaxed) > 0).await;
    revoke(&stage, "--name replica-0 --compromised-since always").ok();
    for restarts in [false, true] {
        restarts.then(|| stage.cluster.restart(NOTARY).unwrap());
        until("it has a new key", async || {
            let rotation = stage.run(&["keys", "rotate", "--dir", "."]);
            rotation.code == 0 && rotation.ok()["rotated"][NOTARY].is_string()
        })
        .await;
        stage.proved().await;
    }
    let audit = stage.run(&["log", "audit", "--config", "client.toml"]).ok();
    assert!(audit["replicas"][0]["error"].is_string(), "{audit}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stolen_replica_key_that_claims_to_lead_fails_no_request() {
    let mut stage = Stage::new(1, &[]);
    stage.until_ready(NOTARY).await;
    stage.cluster.kill("replica-0").unwrap();
    // If that seat led, the others vouch for it until they have elected another. A thief that leads can fail requests.
    let honest = [1, 2]
        .map(|seat| blindnotary_log_client::Reader::new(&stage.config.replicas[seat], root(&stage).key()));
    let leads = async |reader: &blindnotary_log_client::Reader| {
        reader.status().await.is_ok_and(|it| it.state == blindnotary_log_client::State::Leader)
    };
    until("an honest seat leads", async || leads(&honest[0]).await || leads(&honest[1]).await).await;
    let _impostor = Impostor::start(&stage, "replica-0", LEVEL);
    let notary = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    let log = blindnotary_log_client::LogClient::connect(&stage.config.replicas, &notary);
    // Long enough for the client to have polled every replica several times.
    for _ in 0..300 {
        let answer = log.active_keys(tokio::time::Instant::now() + rig::PATIENCE).await;
        assert!(answer.is_ok(), "one stolen replica key fails no request");
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    stage.proved().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revoking_a_thief_that_leads_ends_its_halt_and_takes_back_its_time() {
    let mut stage = Stage::new(1, &[]);
    for node in ["replica-0", "replica-1", "replica-2", NOTARY] {
        stage.until_ready(node).await;
    }
    stage.cluster.kill("replica-2").unwrap();
    let stolen = load(&stage, "replica-2", Role::Replica);
    let honest = stage.config.replicas[..2].to_vec();
    let batches = Arc::new(AtomicUsize::new(0));
    let taken = batches.clone();
    let mut task = JoinSet::new();
    // Each round unseats any leader, and commits an empty batch with the last time that there is.
    task.spawn(async move {
        loop {
            let mut thief = testbed::Thief::new(&stolen);
            let ends = [thief.take_over((0, &honest[0])).await, thief.take_over((1, &honest[1])).await];
            let seat = usize::from(ends[1] > ends[0]);
            if let Some(last) = ends[seat].filter(|_| !ends.contains(&None)) {
                let batch = thief.commit((seat, &honest[seat]), last, (1u8, u64::MAX, 0u8)).await;
                taken.fetch_add(batch.iter().count(), Relaxed);
            }
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    });
    until("the thief leads", async || batches.load(Relaxed) > 0).await;
    let flags = "revoke --dir . --name replica-2 --compromised-since always";
    until("it is revoked", async || blindnotary(stage.cluster.dir(), flags).code == 0).await;
    stage.until_ready(NOTARY).await;
    stage.proved().await;
}

fn load(stage: &Stage, name: &str, role: Role) -> Credentials {
    Credentials::load(&stage.cluster.path(&format!("nodes/{name}")), role).unwrap()
}

/// Runs a seat's data folder under a new key, and returns the old one.
async fn swap_key(stage: &mut Stage, seat: u8) -> Credentials {
    let name = format!("replica-{seat}");
    let replaced = load(stage, &name, Role::Replica);
    stage.cluster.kill(&name).unwrap();
    let heir = root(stage).enroll(&format!("heir-{seat}"), Role::Replica, Some(seat)).unwrap();
    let folder = stage.cluster.path(&format!("nodes/{name}"));
    fs::remove_file(folder.join("identity.key")).unwrap();
    Credentials::from(heir).save(&folder).unwrap();
    stage.cluster.restart(&name).unwrap();
    stage.until_ready(&name).await;
    replaced
}

/// What the notary's key and these replicas' sign for a session that begins a year later, and that the log never sees.
fn forge(stage: &Stage, replicas: &[Credentials]) -> Attestation {
    let notary = load(stage, NOTARY, Role::Notary);
    let key = SigningKey::generate(notary.identity());
    let later_ms = WallClock::default().now_ms() + 365 * 86_400_000;
    let entry = key.attest(SessionId::mint(later_ms, notary.certificate().node_id()), [1; 32]);
    let checkpoint = Checkpoint { size: 1, root: entry.leaf_hash() };
    let signatures =
        replicas.iter().map(|replica| checkpoint.sign(replica.identity(), Origin::Founded)).collect();
    let receipt = Receipt::new(0, Vec::new(), checkpoint, Origin::Founded, signatures).unwrap();
    Attestation::new(&entry, key.certificate().clone(), receipt).unwrap()
}

/// A thief chooses a receipt's index, so a revocation by index needs a date as much as a retirement does.
#[tokio::test]
async fn keys_of_replaced_replicas_sign_for_no_later_session() {
    for second in ["--retired", "--from-index 1"] {
        let mut stage = Stage::new(1, &[]);
        stage.until_ready(NOTARY).await;
        let mut replaced = Vec::new();
        for (seat, why) in [(0, "--retired"), (1, second)] {
            replaced.push(swap_key(&mut stage, seat).await);
            let flags = format!("--name replica-{seat} {why}");
            until("it is revoked", async || revoke(&stage, &flags).code == 0).await;
        }
        let dated = || {
            serde_json::from_str::<serde_json::Value>(&trust(&stage).to_json()).unwrap()["shut_out"].take()
        };
        let first = dated();
        assert_eq!(forge(&stage, &replaced).verify(&trust(&stage)), Err(Error::FormerReplicas));
        revoke(&stage, "--publish").ok();
        assert_eq!(dated(), first);
    }
}

/// A rolled-back log lets a retired replica sign again, and may get the retirement back without this folder seeing it.
#[tokio::test]
async fn publishing_moves_a_date_past_the_proofs_that_were_logged_before_the_retirement() {
    let stage = Stage::new(1, &[]);
    let proved = stage.proved().await;
    fs::write(stage.cluster.path("page.proof"), &proved.proof).unwrap();
    let signer = &proved.capture.attestation.receipt.cosignatures[0].replica;
    until("it is retired", async || revoke(&stage, &format!("--name {} --retired", signer.name())).code == 0)
        .await;
    let file = || serde_json::from_str::<serde_json::Value>(&trust(&stage).to_json()).unwrap();
    let (mut earlier, key) = (file(), signer.key().to_string());
    let session = std::mem::replace(&mut earlier["latest_session"], "2026-01-01T00:00:00Z".into());
    earlier["shut_out"][&key] = earlier["latest_session"].clone();
    stage.write("trust.json", &earlier.to_string());
    stage.write(".published.json", &earlier.to_string());
    fs::remove_dir_all(stage.cluster.path("blindnotary/signed")).unwrap();
    stage.verify(&[]).refused(1, "had been revoked");
    // A later proof moves it no further.
    stage.proved().await;
    until("it is published", async || revoke(&stage, "--publish").code == 0).await;
    stage.verify(&[]).ok();
    assert_eq!(file()["shut_out"][&key], session);
}

#[test]
fn a_folder_from_before_a_change_of_seats_misses_no_key_of_a_stolen_host() {
    let stage = Stage::new(1, &[]);
    testbed::copy_folder(&stage.cluster.path("certificates"), &stage.cluster.path("earlier")).unwrap();
    stage.run(&["log", "seats", "5", "--dir", ".", "--offline"]).ok();
    let key =
        Credentials::read_certificate(&stage.cluster.path("certificates/seat-1-roster-1.cert")).unwrap();
    let mut published = trust(&stage);
    published.note_roster(key.roster(), WallClock::default().now_ms());
    stage.write("trust.json", &published.to_json());
    for words in ["run revoke --name seat-1-roster-1 too. Then", "whose certificate this folder lacks"] {
        fs::remove_dir_all(stage.cluster.path("certificates")).unwrap();
        testbed::copy_folder(&stage.cluster.path("earlier"), &stage.cluster.path("certificates")).unwrap();
        revoke(&stage, "--name replica-1 --compromised-since always --offline").refused(1, words);
        // The next try is on another machine.
        fs::remove_dir_all(stage.cluster.path("blindnotary/signed")).unwrap();
    }
}

#[test]
fn a_seat_that_has_left_is_not_thought_to_have_a_later_key() {
    let stage = Stage::new(1, &[]);
    for (number, seats) in [(1, 1), (2, 3)] {
        let root = root(&stage).for_roster(blindnotary_trust::Roster::draw(number), seats).unwrap();
        let name = format!("seat-0-roster-{number}");
        let key = root.enroll(&name, Role::Replica, Some(0)).unwrap();
        let path = stage.cluster.path(&format!("certificates/{name}.cert"));
        Credentials::write_certificate(&path, key.certificate()).unwrap();
    }
    revoke(&stage, "--name replica-2 --compromised-since always --offline").ok();
}

#[test]
fn an_issuer_that_an_earlier_release_enrolled_is_revoked_with_its_namesake() {
    let stage = Stage::new(1, &[]);
    stage.run(&["enroll", "--dir", ".", "--role", "ticket-issuer", "--name", "acme"]).ok();
    fs::remove_dir_all(stage.cluster.path("blindnotary/signed")).unwrap();
    revoke(&stage, "--publish");
    enroll_again(&stage, "acme", "--role ticket-issuer");
    revoke(&stage, "--name acme --retired --offline").ok();
    assert_eq!(trust(&stage).revocations().len(), 2);
}

#[tokio::test]
async fn one_replaced_key_does_not_add_up_with_one_that_is_in_use() {
    let mut stage = Stage::new(1, &[]);
    let earlier = stage.proved().await.capture.attestation.clone();
    let keys = [swap_key(&mut stage, 0).await, load(&stage, "replica-1", Role::Replica)];
    assert!(forge(&stage, &keys).verify(&trust(&stage)).is_ok());
    until("it is retired", async || revoke(&stage, "--name replica-0 --retired").code == 0).await;
    assert_eq!(forge(&stage, &keys).verify(&trust(&stage)), Err(Error::FormerReplicas));
    for honest in [earlier, stage.proved().await.capture.attestation.clone()] {
        honest.verify(&trust(&stage)).unwrap();
    }
}

#[tokio::test]
async fn a_trust_file_from_the_root_keys_machine_moves_no_date() {
    let stage = Stage::new(1, &[]);
    stage.proved().await;
    let (root, mut offline) = (root(&stage), trust(&stage));
    let mut carry_back = |name, role, seat| {
        let member = root.enroll(name, role, seat).unwrap();
        offline.add_revocation(root.revoke(member.certificate(), Scope::Retired)).unwrap();
        stage.write("trust.json", &offline.to_json());
    };
    let publish = async || {
        until("it is published", async || revoke(&stage, "--publish").code == 0).await;
        serde_json::from_str::<serde_json::Value>(&trust(&stage).to_json()).unwrap()["shut_out"].take()
    };
    carry_back("former-0", Role::Replica, Some(0));
    carry_back("former-1", Role::Replica, Some(1));
    let first = publish().await;
    assert_eq!(first.as_object().unwrap().len(), 2);
    carry_back("former-notary", Role::Notary, None);
    let second = publish().await;
    first.as_object().unwrap().iter().for_each(|(key, date)| assert_eq!(second[key], *date));

    stage.write(".published.json", "damaged");
    assert_eq!(publish().await, second);
}

#[tokio::test]
async fn a_restored_log_shuts_a_retired_replica_out_before_anyone_publishes() {
    let mut stage = Stage::new(1, &[]);
    stage.proved().await;
    stage.run(&["log", "backup", "--config", "client.toml", "backup"]).ok();
    let (root, mut offline) = (root(&stage), trust(&stage));
    let former = root.enroll("former", Role::Replica, Some(0)).unwrap();
    offline.add_revocation(root.revoke(former.certificate(), Scope::Retired)).unwrap();
    let registrar = root.enroll("east", Role::Registrar, None).unwrap();
    let pods = root.enroll_workload("pods", Role::Notary, registrar.certificate()).unwrap();
    let (key, term) = (blindnotary_trust::SecretKey::generate().public(), std::time::Duration::from_secs(60));
    let pod =
        registrar.grant_lease(pods.certificate(), "pod", key, WallClock::default().now_ms(), term).unwrap();
    offline.add_revocation(root.revoke(&pod, Scope::Retired)).unwrap();
    stage.write("trust.json", &offline.to_json());
    let replicas = ["replica-0", "replica-1", "replica-2"];
    replicas.iter().for_each(|name| stage.cluster.kill(name).unwrap());
    let signed = rig::adopt_everywhere(&stage.cluster, &stage.cluster.path("backup"), &[]);
    let file = fs::read_to_string(stage.cluster.path(signed["file"].as_str().unwrap())).unwrap();
    assert_eq!(file.matches("# revocation:").count(), 1, "a leased name's is left to the publishing");
    replicas.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    let log = blindnotary_log_client::LogClient::anonymous(&stage.config.replicas, root.key());
    until("it is revoked", async || log.is_revoked(former.certificate())).await;
}

/// The restored hosts have the old keys too, so only those can sign, and one of them stays in use.
#[tokio::test]
async fn retired_keys_that_a_restore_brings_back_lose_their_dates() {
    let mut stage = Stage::new(1, &[]);
    stage.until_ready(NOTARY).await;
    let replicas: Vec<_> = stage.cluster.nodes().filter(|node| node.role == "replica").cloned().collect();
    let restart = |stage: &mut Stage, from: &str, to: &str| {
        replicas.iter().for_each(|node| stage.cluster.kill(&node.name).unwrap());
        for node in &replicas {
            for folder in [&stage.cluster.path(&format!("nodes/{}", node.name)), &node.data_dir] {
                let [from, to] = [from, to].map(|extension| folder.with_extension(extension));
                testbed::copy_folder(&from, &to).unwrap();
            }
            stage.cluster.restart(&node.name).unwrap();
        }
    };
    restart(&mut stage, "", "old");
    fs::write(stage.cluster.path("page.proof"), stage.proved().await.proof).unwrap();
    let mut replaced = Vec::new();
    for seat in 0..2 {
        replaced.push(swap_key(&mut stage, seat).await);
        let flags = format!("--name replica-{seat} --retired");
        until("it is retired", async || revoke(&stage, &flags).code == 0).await;
    }
    assert!(forge(&stage, &replaced).verify(&trust(&stage)).is_err());
    stage.verify(&[]).ok();

    // A notary that ran on would stop the log.
    stage.cluster.kill(NOTARY).unwrap();
    restart(&mut stage, "old", "");
    stage.cluster.restart(NOTARY).unwrap();
    // While a replica is still rejoining, both are held back.
    let has_one = || stage.entries().iter().any(|entry| entry["kind"] == "revocation");
    until("one is held back", async || revoke(&stage, "--publish").stdout.contains("not_safe") && has_one())
        .await;
    let signs_on =
        |old| forge(&stage, &[old, load(&stage, "replica-2", Role::Replica)]).verify(&trust(&stage));
    // The log could spare the other, which has a new date.
    assert_eq!(replaced.into_iter().map(signs_on).filter(Result::is_ok).count(), 1);
    stage.verify(&[]).ok();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replicas_word_that_a_notary_is_revoked_ends_nothing() {
    let mut stage = Stage::new(1, &[]);
    [NOTARY, "replica-0", "replica-1", "replica-2"].iter().for_each(|name| stage.cluster.kill(name).unwrap());
    let impostor = Impostor::start(&stage, "replica-0", LEVEL);
    stage.cluster.restart(NOTARY).unwrap();
    until("it tries again", async || {
        assert!(stage.cluster.is_running(NOTARY));
        impostor.refusals.load(Relaxed) >= 3
    })
    .await;
}

#[tokio::test]
async fn a_replica_that_the_log_needs_is_not_retired() {
    let mut stage = Stage::new(1, &[]);
    stage.until_ready("replica-0").await;
    stage.until_ready("replica-1").await;
    stage.cluster.kill("replica-2").unwrap();
    stage.proved().await;
    revoke(&stage, "--name replica-1 --retired").refused(75, "would stall");
    assert!(trust(&stage).revocations().is_empty());
    until("the dead one is retired", async || revoke(&stage, "--name replica-2 --retired").code == 0).await;

    // Signed offline, it is held back, and keeps no other revocation out.
    revoke(&stage, "--name replica-1 --retired --offline").ok();
    revoke(&stage, &format!("--name {NOTARY} --compromised-since always")).refused(75, "would stall");
    stage.cluster.wait_for_exit(NOTARY).unwrap();
    assert!(stage.entries().iter().all(|entry| entry["name"] != "replica-1"));
}

/// A key that was enrolled offline has its certificate on that machine only.
#[tokio::test]
async fn a_needed_replica_is_not_retired_even_if_the_folder_lacks_its_certificate() {
    let mut stage = Stage::new(1, &[]);
    stage.until_ready("replica-0").await;
    stage.until_ready("replica-1").await;
    stage.cluster.kill("replica-2").unwrap();
    stage.proved().await;
    revoke(&stage, "--name replica-1 --retired --offline").ok();
    fs::remove_file(stage.cluster.path("certificates/replica-1.cert")).unwrap();
    revoke(&stage, "--publish").refused(75, "would stall");

    stage.cluster.restart("replica-2").unwrap();
    until("it can be spared", async || revoke(&stage, "--publish").code == 0).await;
    stage.cluster.wait_for_exit("replica-1").unwrap();
}

#[tokio::test]
async fn a_retirement_does_not_count_on_a_replica_that_is_revoked_with_it() {
    let mut stage = Stage::new(1, &[]);
    for name in ["replica-0", "replica-1", "replica-2"] {
        stage.until_ready(name).await;
    }
    revoke(&stage, "--name replica-0 --compromised-since always --offline").ok();
    revoke(&stage, "--name replica-1 --retired").refused(75, "would stall");
    revoke(&stage, "--name replica-1 --retired --offline").ok();
    revoke(&stage, "--publish").refused(75, "holds every other revocation");
    stage.cluster.wait_for_exit("replica-0").unwrap();
    stage.proved().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_leader_is_not_asked_for_the_notaries() {
    let mut stage = Stage::new(1, &[]);
    (0..3).for_each(|seat| stage.cluster.kill(&format!("replica-{seat}")).unwrap());
    let _leader = Impostor::start(&stage, "replica-0", 2);
    stage.run(&["keys", "rotate", "--dir", "."]).refused(75, "older release");
}

#[tokio::test]
#[should_panic(expected = "a key that another process registered is reported")]
async fn known_issue_a_thief_who_signs_while_the_notary_is_down_raises_no_alarm() {
    let mut stage = Stage::new(1, &[]);
    stage.cluster.kill(NOTARY).unwrap();
    let stolen = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    let key = SigningKey::generate(stolen.identity());
    let entry = blindnotary_trust::Entry::KeyRegistered(Box::new(key.certificate().clone()));
    let log = blindnotary_log_client::LogClient::connect(&stage.config.replicas, &stolen);
    log.append(&entry, tokio::time::Instant::now() + rig::PATIENCE).await.unwrap();
    stage.cluster.restart(NOTARY).unwrap();
    stage.until_ready(NOTARY).await;
    // It compares the log's count with its own every 5 s.
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    assert!(stage.metric("foreign_keys_total") > 0.0, "a key that another process registered is reported");
}

#[test]
fn another_fleets_trust_file_is_refused_and_overwrites_no_copy() {
    let stage = Stage::new(1, &[]);
    revoke(&stage, &format!("--name {NOTARY} --retired --offline")).ok();
    let other = Root::new(blindnotary_trust::SecretKey::generate(), "staging", 3).unwrap();
    stage.write("trust.json", &Trust::new(other.key()).to_json());
    revoke(&stage, "--publish").refused(1, "another fleet");
    stage.write("trust.json", &stage.trust.to_json());
    revoke(&stage, "--publish").ok();
    assert_eq!(trust(&stage).revocations()[0].name, NOTARY);
}
