//! What `prove` does when a notary, or a link, fails.

use std::{
    collections::HashSet,
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use blindnotary_client::Progress;
use blindnotary_net::{Connector, tls};
use blindnotary_trust::Role;
use blindnotary_wire::{Connection, Message, Side};
use tokio::runtime::Runtime;
use tokio_util::compat::TokioAsyncReadCompatExt;

use crate::{
    rig::{NOTARY, Stage, until},
    tap::{Chunk, Fate, tap},
};

const MOST_TURNS: usize = 100;
const POST: [&str; 3] = ["-d", "month=3", "--reveal-request-body"];

impl Stage {
    /// A way to a notary on which everything meets `fate` once the bank has had one more request.
    pub fn failing_after_request(&self, notary: usize, fate: Fate) -> String {
        let bank = self.bank.clone();
        let mut before = Vec::new();
        tap(self.notary(notary), move |chunk| {
            let requests = bank.exchanges().len();
            before.resize(before.len().max(chunk.connection + 1), requests);
            if requests > before[chunk.connection] { fate } else { Fate::Pass }
        })
    }

    /// A way to a notary that loses the first session's last reply: whatever follows the release and the
    /// borrower's answer to it.
    pub fn losing_last_reply(&self, notary: usize) -> (String, Arc<AtomicBool>) {
        let bank = self.bank.clone();
        let lost = Arc::new(AtomicBool::new(false));
        let before = bank.exchanges().len();
        let flag = lost.clone();
        let mut released = false;
        let mut answered = false;
        let address = tap(self.notary(notary), move |Chunk { connection, from_client, length, .. }| {
            // Heartbeats are shorter.
            let is_message = !from_client && length > 200;
            released |= is_message && bank.exchanges().len() > before;
            answered |= released && from_client;
            if connection > 0 || !answered || from_client {
                return Fate::Pass;
            }
            flag.fetch_or(is_message, Ordering::Relaxed);
            Fate::Lose
        });
        (address, lost)
    }
}

#[test]
fn a_notary_link_cut_at_any_turn_is_made_good_by_another_notary() {
    let stage = Stage::new(2, &[]);
    let spare = stage.notary(1).to_string();
    let mut sessions = HashSet::new();
    for turn in 0..MOST_TURNS {
        let was_cut = Arc::new(AtomicBool::new(false));
        let flag = was_cut.clone();
        let first = tap(stage.notary(0), move |chunk| {
            // Odd turns lose the borrower's message, and even ones its answer.
            let is_due = chunk.turn > turn || (chunk.turn == turn && chunk.from_client == (turn % 2 == 1));
            flag.fetch_or(is_due, Ordering::Relaxed);
            if is_due { Fate::Cut } else { Fate::Pass }
        });
        let report = stage.prove("/api/accounts", &["--notary", &first, "--notary", &spare]).ok();
        assert!(sessions.insert(report["session"].to_string()));
        stage.assert_balance_proved();
        // On a busy machine the second notary may take over before the cut is due.
        if !was_cut.load(Ordering::Relaxed) && stage.verify(&[]).ok()["notary"] == NOTARY {
            assert!(turn > 10, "the session had only {turn} turns");
            let randoms = stage.bank.client_randoms();
            assert_eq!(randoms.iter().collect::<HashSet<_>>().len(), randoms.len());
            return;
        }
    }
    panic!("a session has more than {MOST_TURNS} turns");
}

#[test]
fn a_bank_link_cut_at_any_step_is_the_servers_failure_and_gives_no_proof() {
    let stage = Stage::new(1, &[]);
    let cuts = [(true, 0), (false, 1), (true, 200), (true, 330), (false, 3000), (false, 100_000)];
    for (from_client, after) in cuts {
        let mut passed = Vec::new();
        let address = tap(stage.bank.addr(), move |chunk| {
            passed.resize(passed.len().max(chunk.connection + 1), 0);
            passed[chunk.connection] += if chunk.from_client == from_client { chunk.length } else { 0 };
            if passed[chunk.connection] > after { Fate::Cut } else { Fate::Pass }
        });
        let url =
            format!("https://{}/api/accounts?size=300000", address.replace("127.0.0.1", stage.bank.host()));
        stage.prove_url(&url, &["-b", &stage.login.cookie], "").failed(1, "server");
    }
}

#[test]
fn a_killed_or_paused_notary_is_replaced() {
    let mut stage = Stage::new(3, &[]);
    let [paused, killed, healthy] = [0, 1, 2].map(|index| stage.notary(index).to_string());
    // On a busy machine a spare could rightly overtake the first notary, which would then not hold the request.
    stage.cluster.pause("notary-2").unwrap();
    let report = thread::scope(|scope| {
        let flags = ["--notary", &paused, "--notary", &healthy];
        let stage = &stage;
        let proving = scope.spawn(move || stage.prove("/api/accounts?delay_ms=1500", &flags));
        Runtime::new().unwrap().block_on(until("the request", async || !stage.bank.exchanges().is_empty()));
        stage.cluster.pause("notary-0").unwrap();
        stage.cluster.resume("notary-2").unwrap();
        proving.join().unwrap().ok()
    });
    let mut setbacks = report["setbacks"].as_array().unwrap().iter();
    let first = setbacks.find(|it| it.to_string().contains(&paused));
    assert_eq!(first.unwrap()["kind"], "notary_silent", "{report}");
    stage.assert_balance_proved();

    stage.cluster.kill("notary-1").unwrap();
    stage.prove("/api/accounts", &["--notary", &killed, "--notary", &paused, "--notary", &healthy]).ok();
    stage.prove("/api/accounts", &[]).ok();
    assert_eq!(stage.verify(&[]).ok()["notary"], "notary-2");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_starting_address_leads_to_the_notaries_that_the_configuration_lacks() {
    let stage = Stage::new(2, &[]);
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    stage.start_from(vec![
        silent.local_addr().unwrap().to_string(),
        stage.failing_after_request(0, Fate::Cut),
    ]);
    let connector = Connector::new(tls::client_config(stage.trust.root(), Role::Notary));
    until("news of the other notary", async || {
        let (stream, _) = connector.connect(&stage.notary(0).to_string()).await.unwrap();
        let (link, _pump) = Connection::new(stream.compat(), Side::Borrower);
        matches!(link.recv_message().await, Ok(Message::Greeting(greeting)) if !greeting.others.is_empty())
    })
    .await;
    stage.prove("/api/accounts", &[]).ok();
    assert_eq!(stage.verify(&[]).ok()["notary"], "notary-1");
}

#[test]
fn dead_and_silent_addresses_are_passed_over() {
    let stage = Stage::new(1, &[]);
    let dead = tokio::net::TcpSocket::new_v4().unwrap();
    dead.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let silent = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses =
        silent.iter().map(TcpListener::local_addr).chain([dead.local_addr(), Ok(stage.notary(0))]);
    stage.start_from(addresses.map(|address| address.unwrap().to_string()).collect());
    stage.prove("/api/accounts", &[]).ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn three_notaries_get_one_attempt_each_and_a_fourth_none() {
    let stage = Stage::new(4, &[]);
    let addresses = [0, 0, 1, 2, 3].map(|notary| stage.failing_after_request(notary, Fate::Cut));
    let (client, puppet) = stage.puppet(addresses.to_vec(), "", |_| {});
    let (tell, told) = std::sync::mpsc::channel();
    let client = client.on_progress(move |progress| {
        if let Progress::Preparing { notary } = progress {
            tell.send(notary.to_string()).unwrap();
        }
    });
    let error = puppet.show(stage.prove_with(&client, stage.request())).finish().await.err().unwrap();
    assert_eq!(Vec::from_iter(told.try_iter()), ["notary-0", "notary-1", "notary-2"]);
    assert_eq!(error.kind(), "notary_lost");
    assert!(error.retry_after().is_none(), "a caller that obeyed the hint would lift the bound");
    assert_eq!(stage.bank.exchanges().len(), 3);
}

#[test]
fn a_post_moves_to_another_notary_only_until_it_has_left() {
    let stage = Stage::simulated(2, &[]);
    let spare = stage.notary(1).to_string();
    let early = tap(stage.notary(0), |chunk| if chunk.turn > 8 { Fate::Cut } else { Fate::Pass });
    stage.prove("/api/accounts", &[&POST[..], &["--notary", &early, "--notary", &spare]].concat()).ok();
    assert_eq!(stage.bank.exchanges().len(), 1);

    let late = stage.failing_after_request(0, Fate::Cut);
    let ran = stage.prove("/api/accounts", &[&POST[..], &["--notary", &late, "--notary", &spare]].concat());
    let error = ran.failed(1, "notary");
    assert!(
        error["message"].as_str().unwrap().contains("wasn't sent again") && error["retry_after_ms"].is_null()
    );
    assert_eq!(stage.bank.exchanges().len(), 2);
}

#[test]
fn a_lost_last_reply_is_fetched_from_the_log() {
    lose_the_last_reply_to_a_post(&Stage::new(2, &[]));
}

#[test]
fn a_lost_last_reply_of_tls13_is_fetched_from_the_log_with_its_key_digest() {
    let mut stage = Stage::new(2, &[]);
    stage.change_bank("--key p256 --only tls13 --tickets");
    lose_the_last_reply_to_a_post(&stage);
}

fn lose_the_last_reply_to_a_post(stage: &Stage) {
    let (lossy, lost) = stage.losing_last_reply(0);
    let flags = ["--notary", &lossy, "--notary", &stage.notary(1).to_string()];
    let report = stage.prove("/api/accounts", &[&POST[..], &flags].concat()).ok();
    assert!(lost.load(Ordering::Relaxed));
    assert_eq!(stage.bank.exchanges().len(), 1);
    assert_eq!(stage.verify(&[]).ok()["log_index"], report["log_index"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fleet_that_is_gone_or_has_no_log_gets_no_request_out() {
    let mut stage = Stage::new(1, &[]);
    for replica in ["replica-0", "replica-1"] {
        stage.cluster.kill(replica).unwrap();
    }
    // The notary takes a moment to notice. Until then sessions start, and fail at the commitment.
    until("the notary to close", async || stage.get(NOTARY, "/readyz").contains(" 503 ")).await;
    let error = stage.prove("/api/accounts", &["--retry-max-time", "1"]).failed(75, "log");
    assert!(error["retry_after_ms"].as_u64().unwrap() > 0);

    stage.cluster.kill("notary-0").unwrap();
    assert_eq!(stage.prove("/api/accounts", &[]).failed(1, "notary")["kind"], "unreachable");
    assert!(stage.bank.client_randoms().len() <= 2, "more than a survey for each");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_whose_clock_is_days_off_is_asked_once() {
    let stage = Stage::new(1, &[]);
    let (hellos, counted) = std::sync::mpsc::channel();
    let serve = move |link, hello| {
        hellos.send(()).unwrap();
        crate::cheater::tag_request(link, hello, 2 * 86_400_000)
    };
    let notary = stage.impostor(|_| Vec::new(), serve).await;
    let error = stage.prove("/api/accounts", &["--notary", &notary]).failed(1, "notary");
    assert_eq!((error["kind"].as_str(), counted.try_iter().count()), (Some("clock"), 1));
    assert_eq!(error["message"].as_str().unwrap().matches("hours from").count(), 1, "{error}");
}

/// The notary would abort the session after 10 s by itself, and its borrower would then go on too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_notary_that_loses_the_log_says_so_and_a_get_moves_to_one_that_has_it() {
    let mut stage = Stage::new(2, &[]);
    let network = stage.insert_network();
    let request = blindnotary_client::Request::new(&stage.bank.url("/api/accounts?delay_ms=8000")).unwrap();
    let request =
        request.header("Cookie", &stage.login.cookie).unwrap().secrets(blindnotary_client::Secrets::Random);
    let (client, shown) = (stage.client(), crate::rig::whole_body());
    let cut = async {
        until("the request", async || !stage.bank.exchanges().is_empty()).await;
        let first = if stage.metric("sessions ") > 0.0 { NOTARY } else { "notary-1" };
        network.part(|from, to| from == first || to == first);
        first
    };
    let (proved, first) = tokio::join!(client.prove(&request, &shown), cut);
    proved.unwrap();
    until("the first session's end", async || stage.log_of(first).contains("the borrower left")).await;
    assert!(!stage.log_of(first).contains("no receipt"));
    tokio::task::block_in_place(|| drop(network));
}
