//! Rotation, draining, restarts and what an operator sees.

use std::collections::HashSet;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use blindnotary_log_client::LogClient;
use blindnotary_net::control::{ControlError, Operator};
use blindnotary_net::{Credentials, FleetDir};
use blindnotary_trust::{Attestation, Entry, Role, SigningKey, testing::Fleet};
use blindnotary_wire::Reason;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::task::JoinSet;

use crate::borrower::{Borrower, dial};
use crate::rig::{NOTARY, PATIENCE, Stage, until};

/// Borrowers that prove one page after another, and fail the test at their first error.
struct Crowd {
    borrowers: JoinSet<Vec<Attestation>>,
    proofs: Arc<AtomicUsize>,
    stop: Arc<AtomicBool>,
}

impl Crowd {
    fn start(stage: &Stage) -> Self {
        let mut crowd = Self { borrowers: JoinSet::new(), proofs: Arc::default(), stop: Arc::default() };
        for _ in 0..3 {
            let client = stage.client();
            let request = stage.request();
            let proofs = crowd.proofs.clone();
            let stop = crowd.stop.clone();
            crowd.borrowers.spawn(async move {
                let mut attestations = Vec::new();
                while !stop.load(SeqCst) {
                    attestations.push(
                        client.prove(&request, &crate::rig::whole_body()).await.unwrap().capture.attestation,
                    );
                    proofs.fetch_add(1, SeqCst);
                }
                attestations
            });
        }
        crowd
    }

    async fn some_proofs(&mut self) {
        let goal = self.proofs.load(SeqCst) + 4;
        until("proofs", async || {
            assert!(self.borrowers.try_join_next().is_none(), "a borrower failed");
            self.proofs.load(SeqCst) >= goal
        })
        .await;
    }

    async fn stop(self) -> Vec<Attestation> {
        self.stop.store(true, SeqCst);
        self.borrowers.join_all().await.concat()
    }
}

fn count(entries: &[serde_json::Value], kind: &str) -> usize {
    entries.iter().filter(|entry| entry["kind"] == kind).count()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_first_days_trust_file_verifies_proofs_across_rotations_under_load() {
    let stage = Stage::new(2, &[]);
    let mut crowd = Crowd::start(&stage);
    for _ in 0..4 {
        crowd.some_proofs().await;
        let rotated = stage.run(&["keys", "rotate", "--dir", "."]).ok();
        let keys: Vec<_> = rotated["rotated"].as_object().unwrap().values().collect();
        assert_eq!(keys.len(), 2);
        let next = stage.proved().await.capture.attestation.key.id().to_string();
        assert!(keys.iter().any(|key| **key == next));
    }
    let attestations = crowd.stop().await;
    let keys: HashSet<_> = attestations.iter().map(|one| one.verify(&stage.trust).unwrap().key_id).collect();
    assert!(keys.len() >= 4);

    // Every commitment got its attestation, so no rotation cost a session.
    let entries = stage.entries();
    assert_eq!((count(&entries, "key_registered"), count(&entries, "key_retired")), (10, 8));
    assert_eq!(count(&entries, "commitment"), count(&entries, "attestation"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_rotate_on_schedule_and_a_session_outlives_them() {
    let stage = Stage::new(1, &["rotate_every_s = 1"]);
    let mut borrower = Borrower::admit(&stage).await;
    let fetched = borrower.fetch(&stage).await;
    let retired = count(&stage.entries(), "key_retired");
    until("two rotations", async || count(&stage.entries(), "key_retired") >= retired + 2).await;
    borrower.finish(fetched).await.verify(&stage.trust).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_rolling_restart_under_load_loses_no_proof() {
    let mut stage = Stage::new(3, &[]);
    let mut crowd = Crowd::start(&stage);
    for (name, by_command) in
        [("notary-0", true), ("notary-1", false), ("notary-2", true), ("notary-0", false)]
    {
        crowd.some_proofs().await;
        if by_command {
            assert_eq!(stage.run(&["drain", "--dir", ".", name]).ok()["drained"], name);
        } else {
            stage.cluster.terminate(name).unwrap();
        }
        stage.cluster.wait_for_exit(name).unwrap();
        stage.cluster.restart(name).unwrap();
        stage.until_ready(name).await;
    }
    crowd.some_proofs().await;
    let attestations = crowd.stop().await;

    // The bank saw one request for each proof, so no session was cut short and repeated.
    let entries = stage.entries();
    assert_eq!(stage.bank.exchanges().len(), attestations.len());
    assert_eq!(count(&entries, "attestation"), attestations.len());
    assert_eq!((count(&entries, "key_registered"), count(&entries, "key_retired")), (7, 4));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_draining_notary_refuses_newcomers_and_waits_for_its_session() {
    let mut stage = Stage::new(1, &[]);
    let mut borrower = Borrower::admit(&stage).await;
    let fetched = borrower.fetch(&stage).await;
    stage.cluster.terminate(NOTARY).unwrap();
    until("the drain", async || stage.get(NOTARY, "/readyz").ends_with("draining\n")).await;
    assert!(stage.get(NOTARY, "/healthz").contains(" 200 "));
    let refusal = Borrower::ask(dial(&stage).await, &stage.config.ticket).await.err().unwrap();
    assert_eq!(refusal.reason, Reason::Draining);

    borrower.finish(fetched).await.verify(&stage.trust).unwrap();
    drop(borrower);
    stage.cluster.wait_for_exit(NOTARY).unwrap();
    assert_eq!(stage.entries().last().unwrap()["kind"], "key_retired");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_fleets_operator_is_obeyed() {
    let stage = Stage::new(1, &[]);
    let addr = stage.notary(0).to_string();
    let issuer = Operator::new(&FleetDir::load(stage.cluster.dir()).unwrap().issuer().unwrap());
    assert!(matches!(
        issuer.dial(&addr, Role::Notary).await.unwrap().drain().await,
        Err(ControlError::Denied)
    ));
    assert!(matches!(
        issuer.dial(&addr, Role::Notary).await.unwrap().rotate().await,
        Err(ControlError::Denied)
    ));
    let foreign = Credentials::from(Fleet::new().root.enroll("operator", Role::Operator, None).unwrap());
    assert!(Operator::new(&foreign).dial(&addr, Role::Notary).await.is_err());

    assert_eq!((stage.metric("ready"), stage.metric("key_rotations_total")), (1.0, 1.0));
    assert_eq!(stage.run(&["drain", "--dir", ".", "nobody"]).code, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_the_page_and_the_log_lines_show_what_happened() {
    let mut stage = Stage::new(2, &[]);
    stage.cluster.kill("notary-1").unwrap();
    let attested = stage.proved().await.capture.attestation.verify(&stage.trust).unwrap();
    let key = attested.key_id.to_string();
    until("status", async || {
        let status = stage.run(&["status", "--dir", "."]).ok();
        let notary = &status["notaries"][0];
        status["silent"][0] == stage.cluster.node("notary-1").addr.to_string()
            && status["log"]["size"].as_u64() > Some(attested.log_index)
            && (notary["attested"] == 1 && notary["key_id"] == key && notary["wait_p99_ms"].is_u64())
    })
    .await;

    let page = stage.get(NOTARY, "/");
    assert!(page.contains(&key[..8]) && page.contains("default-src 'none'"), "{page}");
    assert_eq!(stage.metric("wait_seconds_count"), 1.0);
    let lines: Vec<serde_json::Value> =
        stage.log_of(NOTARY).lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(
        lines.iter().any(|line| line["message"] == "attested" && line["log_index"] == attested.log_index)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_issuer_or_operator_is_turned_away_and_a_revoked_notary_exits() {
    let mut stage = Stage::new(2, &[]);
    let fleet = FleetDir::load(stage.cluster.dir()).unwrap();
    let issuer = fleet.issuer().unwrap();
    let operator = fleet.operator().unwrap();

    stage.run(&["revoke", "--dir", ".", "--name", "notary-1", "--retired"]).ok();
    stage.cluster.wait_for_exit("notary-1").unwrap();
    assert!(stage.log_of("notary-1").contains("revoked"));
    stage.proved().await;

    stage.run(&["revoke", "--dir", ".", "--name", issuer.certificate().name(), "--retired"]).ok();
    until("the ticket's refusal", async || {
        let answer = Borrower::ask(dial(&stage).await, &stage.config.ticket).await;
        answer.is_err_and(|refusal| refusal.reason == Reason::TicketInvalid)
    })
    .await;

    stage.run(&["revoke", "--dir", ".", "--name", operator.certificate().name(), "--retired"]).ok();
    let operator = Operator::new(&operator);
    let addr = stage.notary(0).to_string();
    until("the command's refusal", async || {
        matches!(operator.dial(&addr, Role::Notary).await.unwrap().rotate().await, Err(ControlError::Denied))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_notarys_own_page_leads_with_the_margin_and_names_the_dead() {
    let mut stage = Stage::new(2, &[]);
    until("a full margin", async || stage.get(NOTARY, "/").contains("can lose one more replica")).await;
    stage.cluster.kill("notary-1").unwrap();
    stage.cluster.kill("replica-2").unwrap();
    let expected = ["One more failure", "The replica in seat 2", "Dead notaries: notary-1.", "1 of 2"];
    until("the page", async || {
        let page = stage.get(NOTARY, "/");
        let places = expected.map(|words| page.find(words));
        places[0].is_some() && places.is_sorted()
    })
    .await;
    let metrics = stage.get(NOTARY, "/metrics");
    assert!(
        metrics.contains(&format!("blindnotary_build_info{{version=\"{}\"}} 1", env!("CARGO_PKG_VERSION")))
    );
    assert!(metrics.contains("blindnotary_notary_refused_total{reason=\"busy\"} 0\n"), "{metrics}");
}

/// Waits until the notary's own page has these words.
async fn page_says(stage: &Stage, words: &str) {
    until(words, async || stage.get(NOTARY, "/").contains(words)).await;
}

const GREEN: &str = r#"class="margin">The log can lose"#;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_notarys_own_page_misses_the_nodes_that_have_left_until_they_are_revoked() {
    let mut stage = Stage::with_relays(2, &[], 1);
    page_says(&stage, "2 of 2").await;
    page_says(&stage, GREEN).await;
    stage.cluster.terminate("notary-1").unwrap();
    page_says(&stage, "No notary reports from: ").await;
    stage.run(&["revoke", "--dir", ".", "--name", "notary-1", "--retired"]).ok();
    page_says(&stage, GREEN).await;

    stage.cluster.kill("relay-0").unwrap();
    page_says(&stage, r#"class="margin bad">No relay serves"#).await;
    page_says(&stage, "No relay reports from: ").await;
    // A new process has never seen that relay.
    stage.cluster.kill(NOTARY).unwrap();
    stage.cluster.restart(NOTARY).unwrap();
    stage.until_ready(NOTARY).await;
    stage.proved().await;
    page_says(&stage, r#"class="margin unsure">The log can lose"#).await;
    stage.cluster.restart("relay-0").unwrap();
    page_says(&stage, GREEN).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_notarys_own_page_is_red_from_its_issuers_revocation_until_it_meets_another() {
    let mut stage = Stage::with_relays(1, &[], 1);
    stage.proved().await;
    page_says(&stage, GREEN).await;
    stage.run(&["revoke", "--dir", ".", "--name", "issuer", "--retired"]).ok();
    page_says(&stage, r#"class="margin bad">Perhaps every ticket issuer is revoked"#).await;

    stage.run(&["enroll", "--dir", ".", "--role", "ticket-issuer", "--name", "next"]).ok();
    let signed = stage.run(&["ticket", "--dir", ".", "--tenant", "acme", "--issuer", "nodes/next"]).ok();
    stage.config.ticket = signed["ticket"].as_str().unwrap().into();
    stage.proved().await;
    page_says(&stage, GREEN).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_a_thief_registers_and_retires_at_once_is_noticed() {
    let stage = Stage::new(1, &[]);
    stage.run(&["keys", "rotate", "--dir", "."]).ok();
    stage.proved().await;
    assert_eq!(stage.metric("foreign_keys_total"), 0.0);

    let stolen = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    let log = LogClient::connect(&stage.config.replicas, &stolen);
    let key = SigningKey::generate(stolen.identity());
    for entry in
        [Entry::KeyRegistered(Box::new(key.certificate().clone())), Entry::KeyRetired { key_id: key.id() }]
    {
        log.append(&entry, tokio::time::Instant::now() + PATIENCE).await.unwrap();
    }
    until("the alert", async || stage.get(NOTARY, "/").contains("has registered a signing key as notary-0"))
        .await;
    assert_eq!(stage.metric("foreign_keys_total"), 1.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_fleets_page_is_green_only_while_every_enrolled_node_is_well() {
    let mut stage = Stage::new(1, &[]);
    let mut serve = tokio::process::Command::new(env!("CARGO_BIN_EXE_blindnotary"));
    serve.args(["status", "--serve", "--dir"]).arg(stage.cluster.dir());
    let mut server = serve.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let url = BufReader::new(server.stdout.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    let addr = url.trim_start_matches("http://").trim_end_matches('/').parse().unwrap();
    let says = async |words: &str| {
        let page = || String::from_utf8(testbed::http_get(addr, "/", PATIENCE).unwrap()).unwrap();
        until(words, async || page().contains(words)).await;
    };
    says(r#"class="margin">The log can lose one more replica"#).await;

    let relay =
        ["--role", "relay", "--name", "late", "--addr", "ws://127.0.0.1:1", "--allow", "harbor.test:443"];
    stage.run(&[&["enroll", "--dir", "."][..], &relay].concat()).ok();
    says(r#"class="margin bad">No relay serves"#).await;
    says("No relay reports from: ").await;
    says("Dead relays: late.").await;

    stage.cluster.kill(NOTARY).unwrap();
    says(r#"class="margin bad">No notary serves: no proofs are issued."#).await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_notary_exits_though_nobody_reads_its_standard_error() {
    use std::io::Write;

    let mut stage = Stage::new(1, &[]);
    stage.cluster.kill(NOTARY).unwrap();
    let (_unread, mut pipe) = std::io::pipe().unwrap();
    let argv = stage.cluster.node(NOTARY).argv.clone();
    let mut command = tokio::process::Command::new(&argv[0]);
    let mut notary =
        command.args(&argv[1..]).stderr(pipe.try_clone().unwrap()).kill_on_drop(true).spawn().unwrap();
    // This write fills the pipe, and fails when the test ends.
    std::thread::spawn(move || pipe.write_all(&vec![0; 4 << 20]));
    stage.until_ready(NOTARY).await;
    stage.run(&["revoke", "--dir", ".", "--name", NOTARY, "--retired"]).ok();
    let ended = tokio::time::timeout(PATIENCE, notary.wait()).await.expect("it never ended");
    assert_eq!(ended.unwrap().code(), Some(1));
}

/// Huge pages save a tenth of a notary's time, and one of its allocators turns them off when it starts.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[tokio::test(flavor = "multi_thread")]
async fn a_notarys_heap_may_have_huge_pages() {
    let stage = Stage::new(1, &[]);
    stage.client().prove(&stage.request(), &crate::rig::whole_body()).await.unwrap();
    let read =
        |file: &str| std::fs::read_to_string(format!("/proc/{}/{file}", stage.cluster.node(NOTARY).pid));
    if std::path::Path::new("/sys/kernel/mm/transparent_hugepage").exists() {
        assert!(read("status").unwrap().contains("THP_enabled:\t1"));
        // Only root may read the mappings of a process that guards its memory.
        if let Ok(mappings) = read("smaps") {
            let heap = &mappings[mappings.rfind("[heap]").unwrap()..];
            assert!(heap.lines().find(|line| line.starts_with("VmFlags")).unwrap().contains(" hg"));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_warns_a_prepared_session_before_it_ends_it() {
    let stage = Stage::new(1, &[]);
    let mut borrower = Borrower::admit(&stage).await;
    let prepared = borrower.prepare().await;
    let _prepared = prepared.complete(&mut borrower.link).await.unwrap();
    assert!(!borrower.link.traffic().lacks_log);
    stage.cluster.terminate(NOTARY).unwrap();
    let fault = borrower.link.watch().await;
    assert_eq!(fault, blindnotary_wire::Fault::Aborted(blindnotary_wire::Abort::ShuttingDown));
    assert!(borrower.link.traffic().lacks_log);
}
