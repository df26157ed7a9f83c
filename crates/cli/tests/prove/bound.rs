//! The bound on a notary's guesses, for a caller that does what each error advises.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use blindnotary_client::{Advice, Budget, Kind, Request, Secrets, Template, Values};
use futures::future::{join_all, ok};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
};

use crate::{
    cheater::{Borrower, refuse, tag_request},
    library::balance,
    rig::{BALANCE, NOTARY, Stage, until},
    tap::{Fate, rewriting_tap, tap},
};

const REVEAL: [&str; 2] = ["--reveal", BALANCE];

#[track_caller]
fn assert_wants_a_new_login(error: &Value) {
    assert!(error["advice"] == "log_in_again" && error["retry_after_ms"].is_null(), "{error}");
    assert!(error["message"].as_str().unwrap().contains("log in afresh"), "{error}");
}

impl Stage {
    /// A notary that takes each session past the borrower's check and then drops it, but refuses every
    /// `period`th. The counter is of the sessions that it could have guessed in.
    async fn guesser(&self, period: usize) -> (String, Arc<AtomicUsize>) {
        let hellos = Arc::new(AtomicUsize::new(0));
        let guesses = Arc::new(AtomicUsize::new(0));
        let counter = guesses.clone();
        let serve = move |link: Borrower, hello| {
            let refuses = hellos.fetch_add(1, Ordering::Relaxed) % period == period - 1;
            counter.fetch_add(usize::from(!refuses), Ordering::Relaxed);
            async move {
                if refuses {
                    refuse(link, 1_000_000).await;
                } else {
                    tag_request(link, hello, 0).await.unwrap();
                }
            }
        };
        (self.impostor(|_| Vec::new(), serve).await, guesses)
    }

    /// The bank's JSON page behind a tap.
    fn url_through(&self, tap: &str) -> String {
        format!("https://{}/api/accounts?size=30000", tap.replace("127.0.0.1", self.bank.host()))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_after_a_guess_does_not_advise_a_retry() {
    let stage = Stage::simulated(1, &[]);
    for period in [2, 3] {
        let (guesser, guesses) = stage.guesser(period).await;
        let error =
            stage.prove("/api/accounts", &["--notary", &guesser, "--reveal", BALANCE]).failed(1, "notary");
        assert_wants_a_new_login(&error);
        assert_eq!(guesses.load(Ordering::Relaxed), period - 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_with_one_login_share_three_sessions_and_a_new_login_has_its_own() {
    let stage = Stage::simulated(1, &[]);
    let (guesser, guesses) = stage.guesser(usize::MAX).await;
    let client = stage.client().only_notaries(vec![guesser]);
    let requests = [(); 5].map(|()| stage.request());
    let options = balance();
    for outcome in join_all(requests.iter().map(|request| client.prove(request, &options))).await {
        assert_eq!(outcome.err().unwrap().advice(), Advice::LogInAgain);
    }
    assert_eq!(client.prove(&stage.request(), &options).await.err().unwrap().cause(), Kind::LoginSpent);
    assert_eq!(guesses.load(Ordering::Relaxed), 3);

    let page = Request::new(&stage.bank.url("/api/accounts")).unwrap();
    client.prove(&page.header("Cookie", stage.bank.login().cookie).unwrap(), &options).await.err().unwrap();
    assert_eq!(guesses.load(Ordering::Relaxed), 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_login_that_is_no_cookie_is_counted_across_calls_too() {
    let stage = Stage::simulated(1, &[]);
    let (guesser, guesses) = stage.guesser(usize::MAX).await;
    let client = stage.client().only_notaries(vec![guesser]);
    let page = |rest: &str| Request::new(&stage.bank.url(&format!("/api/accounts{rest}"))).unwrap();
    let requests = [
        page("").header("X-Api-Key", "first-0123456789abcdef").unwrap(),
        page("?key=second-0123456789abcdef"),
        page(";jsessionid=third-0123456789abcdef"),
        page("").body("token=fourth-0123456789abcdef"),
    ];
    let mut options = balance();
    options.disclosure.reveal_request_body = false;
    for request in &requests.map(|it| it.secrets(Secrets::Random)) {
        join_all([(); 5].map(|()| client.prove(request, &options))).await;
        assert_eq!(guesses.swap(0, Ordering::Relaxed), 3);
        assert_eq!(client.prove(request, &options).await.err().unwrap().cause(), Kind::LoginSpent);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_templates_login_in_a_query_is_counted_across_calls() {
    let stage = Stage::simulated(1, &[]);
    let (guesser, guesses) = stage.guesser(usize::MAX).await;
    let client = stage.client().only_notaries(vec![guesser]);
    let request = json!({"url": stage.bank.url("/api/accounts?key={{key}}")});
    let template = Template::parse(&crate::template::showing_name(request).to_string()).unwrap();
    let options = crate::template::options_for(&template);
    for (key, expected) in [("first", 3), ("first", 0), ("second", 3)].map(|(key, n)| (key.repeat(4), n)) {
        let mut values = Values::default();
        values.set("key", &key);
        let error = client.prove_template(&template, ok(values.into()), &options).await.err().unwrap();
        assert_eq!((error.advice(), guesses.swap(0, Ordering::Relaxed)), (Advice::LogInAgain, expected));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_secret_gets_one_failed_session_and_a_short_setting_does_not_make_one() {
    let stage = Stage::simulated(1, &[]);
    let (guesser, guesses) = stage.guesser(usize::MAX).await;
    let page = |rest: &str| Request::new(&stage.bank.url(&format!("/api/accounts{rest}"))).unwrap();
    let logged_in = |request: Request| request.header("Cookie", "sid=0123456789abcdef012345").unwrap();
    for (request, expected) in [
        (page("").basic_auth(b"ann:correct horse battery"), 1),
        (page("").header("Cookie", "id=4711").unwrap(), 1),
        (
            page("")
                .header("Cookie", "_ga=GA1.2.1234567890.1234567890; session=4711")
                .unwrap()
                .secrets(Secrets::Guessable),
            1,
        ),
        (page("?password=hunter2"), 1),
        (logged_in(page("").header("X-Pin", "1234").unwrap()), 1),
        (logged_in(page("").body("card_pin=1234")), 1),
        (logged_in(page("?q=4821")), 1),
        (logged_in(page("").body("data=%7B%22password%22%3A%22my%20dog%20rex%22%7D")), 1),
        (logged_in(page("?month=3")).secrets(Secrets::Random), 3),
        (logged_in(page("").header("Cookie", "lang=en; session_count=2").unwrap()), 3),
    ] {
        let client = stage.client().only_notaries(vec![guesser.clone()]);
        let mut options = balance();
        options.disclosure.reveal_request_body = false;
        let outcomes = join_all([(); 4].map(|()| client.prove(&request, &options))).await;
        assert!(
            outcomes.into_iter().all(|outcome| outcome.is_err_and(|error| error.retry_after().is_none()))
        );
        assert_eq!(
            guesses.swap(0, Ordering::Relaxed),
            expected,
            "{:?}",
            request.to_bytes().map(|it| String::from_utf8(it.to_vec()))
        );
    }
}

#[test]
fn a_time_limit_advises_by_how_far_the_proof_got() {
    let stage = Stage::simulated(1, &[]);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let silent = listener.local_addr().unwrap().to_string();
    for (flags, advice) in [
        (&["--notary", &silent][..], "retry"),
        (&[], "log_in_again"),
        (&["-d", "month=3", "--reveal-request-body"], "check_outcome"),
    ] {
        let requests = stage.bank.exchanges().len();
        let error =
            stage.prove("/api/accounts?delay_ms=50000", &[&["-m", "4"], flags].concat()).failed(1, "local");
        assert_eq!(stage.bank.exchanges().len() > requests, advice != "retry");
        assert_eq!((&error["kind"], &error["advice"]), (&json!("timeout"), &json!(advice)));
        assert_eq!(error["retry_after_ms"].is_null(), advice != "retry");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_that_keeps_the_budget_may_retry_until_it_is_spent() {
    let stage = Stage::simulated(1, &[]);
    let (guesser, guesses) = stage.guesser(2).await;
    let mut spent = 0;
    for expected in ["retry", "retry", "log_in_again"] {
        let budget = Budget::resume(spent);
        let client = stage.client().only_notaries(vec![guesser.clone()]);
        let error = client.prove(&stage.request().budget(budget.clone()), &balance()).await.err().unwrap();
        assert_eq!(error.advice().name(), expected, "{error}");
        spent = budget.spent();
    }
    assert_eq!((spent, guesses.load(Ordering::Relaxed)), (3, 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancelled_session_counts() {
    let stage = Stage::simulated(1, &[]);
    let budget = Budget::default();
    let slow = Request::new(&stage.bank.url("/api/accounts?delay_ms=50000")).unwrap().budget(budget.clone());
    let client = stage.client();
    let options = balance();
    tokio::select! {
        _ = client.prove(&slow, &options) => panic!("the page came"),
        () = until("the request", async || !stage.bank.exchanges().is_empty()) => {}
    }
    assert_eq!(budget.spent(), 1);
}

#[test]
fn the_count_runs_across_redirects() {
    let stage = Stage::simulated(1, &[]);
    let bank = stage.bank.clone();
    // Each session sends one request. Those of the first and the third are followed to a redirect.
    let mut before = Vec::new();
    let notary = tap(stage.notary(0), move |chunk| {
        let requests = bank.exchanges().len();
        before.resize(before.len().max(chunk.connection + 1), requests);
        let has_asked = requests > before[chunk.connection];
        if has_asked && ![1, 3].contains(&requests) { Fate::Cut } else { Fate::Pass }
    });
    let flags = ["-L", "--notary", &notary, "--reveal", BALANCE];
    let error = stage.prove("/redirect?to=/redirect%3Fto=/api/accounts", &flags).failed(1, "notary");
    assert_wants_a_new_login(&error);
    assert_eq!(stage.bank.exchanges().len(), 5);
}

#[test]
fn a_page_that_is_cut_short_does_not_advise_a_retry() {
    let stage = Stage::simulated(1, &[]);
    let error = stage.prove("/api/accounts?size=30000&cut=100", &REVEAL).failed(1, "server");
    assert_eq!(error["kind"], "truncated");
    assert_wants_a_new_login(&error);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_servers_failure_does_not_hide_a_caught_cheater() {
    let stage = Stage::simulated(2, &[]);
    let cheater = stage.spoiling_notary().await;
    let flags = ["--notary", &cheater, "--notary", &stage.notary(1).to_string(), "--reveal", BALANCE];
    let error = stage.prove("/api/accounts?size=30000&cut=100", &flags).failed(1, "notary");
    assert_eq!(error["kind"], "notary_misbehaved");
    assert!(error["message"].as_str().unwrap().contains("cut its response short"), "{error}");
    assert_wants_a_new_login(&error);
}

/// To the server, keys from a false hash look like a damaged Finished. The release tells them apart.
#[test]
fn an_honest_notary_is_not_blamed_for_a_finished_that_was_damaged_on_its_way() {
    const CHANGE_CIPHER_SPEC: &[u8] = &[20, 3, 3, 0, 1, 1];
    let stage = Stage::simulated(1, &[]);
    let bank = rewriting_tap(stage.bank.addr(), move |chunk, bytes| {
        if let Some(at) = memchr::memmem::find(bytes, CHANGE_CIPHER_SPEC).filter(|_| chunk.from_client) {
            bytes[at + 24] ^= 1;
        }
        Fate::Pass
    });
    let ran =
        stage.prove_url(&stage.url_through(&bank), &["-b", &stage.login.cookie, "--reveal", BALANCE], "");
    let error = ran.failed(1, "server");
    assert_eq!(error["kind"], "keys_refused");
    assert_wants_a_new_login(&error);
}

#[test]
fn a_session_that_was_committed_during_a_pause_costs_the_login_nothing() {
    let stage = Stage::simulated(1, &[]);
    let report = stage.prove("/api/accounts?end=open&pause_ms=3000", &REVEAL).ok();
    assert!(report["setbacks"][0]["kind"] == "paused" && report["advice"].is_null(), "{report}");
}

/// Whoever is on the bank's link holds up the survey, and refuses it only once a session has sent its request.
/// Left as one of a wrong mode, that session would be a free repeat that nothing counts.
#[tokio::test(flavor = "multi_thread")]
async fn a_late_refusal_of_the_survey_does_not_hide_a_session_that_sent_its_request() {
    const HANDSHAKE_FAILURE: [u8; 7] = [21, 3, 3, 0, 2, 2, 40];
    let stage = Stage::simulated(1, &[]);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    let url = format!("https://{}:{port}/api/accounts?end=open&pause_ms=3000", stage.bank.host());
    let request =
        Request::new(&url).unwrap().header("Cookie", &stage.login.cookie).unwrap().secrets(Secrets::Random);
    let bank = stage.bank.addr();
    let meddle = async {
        // The session's connection may open first, but the survey is the first to speak.
        let (found, survey) = tokio::sync::oneshot::channel();
        let found = std::sync::Arc::new(std::sync::Mutex::new(Some(found)));
        tokio::spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                let found = found.clone();
                tokio::spawn(async move {
                    if near.peek(&mut [0]).await.unwrap_or(0) == 0 {
                        return;
                    }
                    if let Some(found) = found.lock().unwrap().take() {
                        return found.send(near).unwrap();
                    }
                    let mut far = TcpStream::connect(bank).await.unwrap();
                    _ = copy_bidirectional(&mut near, &mut far).await;
                });
            }
        });
        let mut survey = survey.await.unwrap();
        until("the release", async || stage.log_of(NOTARY).contains("the borrower left")).await;
        survey.write_all(&HANDSHAKE_FAILURE).await.unwrap();
        survey
    };
    let (client, _) = stage.client_of_any_port(&request);
    let (proved, _) = tokio::join!(stage.prove_with(&client, request), meddle);
    assert_eq!(proved.unwrap().stats.attempts as usize, stage.bank.exchanges().len());
}
