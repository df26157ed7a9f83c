//! Sessions that do their handshake while the login ends.

use std::sync::{
    Arc, Mutex,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use blindnotary_client::{Advice, Budget, Client, Error, LoginSignal, Platform, Proved, Request, Tokio};
use blindnotary_wire::{Hello, Message, Reason, Refusal};
use futures::FutureExt;
use serde_json::json;

use crate::{
    library::{Steps, balance},
    puppet::World,
    rig::{Clocked, Stage, until},
    tap::{Fate, tap},
};

/// Waits until the client has taken this step so many times.
async fn taken(steps: &Steps, step: &str, times: usize) {
    until(step, async || count(steps, step) >= times).await;
}

fn count(steps: &Steps, step: &str) -> usize {
    steps.lock().unwrap().iter().filter(|&&taken| taken == step).count()
}

/// Proves `request` once `login` has ended.
async fn prove_after(
    client: &Client<impl Platform>,
    request: &Request,
    signal: &LoginSignal,
    login: impl Future<Output = ()>,
) -> Result<Proved, Error> {
    let logged_in = async {
        login.await;
        Ok(request.clone())
    };
    client.prove_after_login(request, 1024, signal, logged_in, &balance()).await
}

impl Stage {
    /// The bank's JSON page behind a tap.
    pub fn request_through(&self, tap: &str) -> Request {
        let url = format!("https://{}/api/accounts", tap.replace("127.0.0.1", self.bank.host()));
        Request::new(&url).unwrap().header("Cookie", &self.login.cookie).unwrap()
    }

    /// A notary whose first session ends in its key exchange, as after a wrong guess.
    fn failing_first_handshake(&self, index: usize, steps: &Steps) -> String {
        let seen = steps.clone();
        let first_turn = AtomicUsize::new(usize::MAX);
        // Two turns after the server's hello, the notary has heard of the key exchange.
        tap(self.notary(index), move |chunk| {
            if chunk.connection == 0 && count(&seen, "handshake") > 0 {
                first_turn.fetch_min(chunk.turn, Relaxed);
            }
            let cuts = chunk.connection == 0 && chunk.turn >= first_turn.load(Relaxed).saturating_add(4);
            if cuts { Fate::Cut } else { Fate::Pass }
        })
    }

    pub fn client_of_any_port(&self, request: &Request) -> (Client<Clocked>, Steps) {
        let platform = Tokio::default().resolve("*", request.port(), vec![self.bank.addr().ip()]);
        let client = self.client_on(platform);
        let steps = Steps::default();
        let log = steps.clone();
        (client.on_progress(move |progress| log.lock().unwrap().push(progress.step())), steps)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn in_every_mode_a_ready_session_has_only_its_request_left() {
    let mut stage = Stage::simulated(1, &[]);
    for flags in ["--key p256", "--key p256 --only aes256,x25519", "--key p256 --only tls13"] {
        stage.change_bank(flags);
        let (client, steps) = stage.watched_client();
        let signal = LoginSignal::default();
        let login = async {
            taken(&steps, "prepared", 1).await;
            assert_eq!(count(&steps, "handshake"), 0);
            signal.submitted();
            taken(&steps, "ready", 1).await;
            assert!(stage.bank.exchanges().is_empty());
        };
        let proved = prove_after(&client, &stage.request(), &signal, login).await.unwrap();
        stage.assert_shows_balance(&proved);
        assert_eq!((count(&steps, "handshake"), proved.stats.sessions_lost), (1, 0), "{flags}");
    }
}

/// Tokio's threads have 2 MiB, of which the caller's own frames need some.
#[test]
fn a_templates_sessions_get_ready_too_with_much_of_tokios_stack_to_spare() {
    const STACK: usize = 1280 << 10;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().thread_stack_size(STACK).enable_all().build().unwrap();
    let prove = move || {
        for flags in ["--key p256", "--key p256 --only tls13"] {
            runtime.block_on(Box::pin(prove_a_template_with_ready_sessions(flags)));
        }
    };
    std::thread::Builder::new().stack_size(STACK).spawn(prove).unwrap().join().unwrap();
}

async fn prove_a_template_with_ready_sessions(bank_flags: &str) {
    let mut stage = Stage::simulated(2, &[]);
    stage.change_bank(bank_flags);
    let template = stage.write_template(json!({}));
    let (client, steps) = stage.watched_client();
    let options = crate::template::options_for(&template);
    let login = async {
        options.signal.submitted();
        until("every session", async || {
            count(&steps, "ready") >= 1 && count(&steps, "ready") == count(&steps, "preparing")
        })
        .await;
        Ok(stage.values().into())
    };
    let proved = client.prove_template(&template, login, &options).await.unwrap();
    assert_eq!((count(&steps, "handshake"), proved.stats.attempts), (count(&steps, "ready"), 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_that_fails_a_handshake_before_the_login_is_counted_against_it() {
    let stage = Stage::simulated(1, &[]);
    for (lost_before, proves) in [(0, true), (2, false)] {
        let (client, steps) = stage.watched_client();
        let client = client.only_notaries(vec![stage.failing_first_handshake(0, &steps)]);
        let signal = LoginSignal::default();
        let login = async {
            signal.submitted();
            taken(&steps, "prepared", 2).await;
            signal.submitted();
            testbed::clock::sleep(std::time::Duration::from_millis(300)).await;
        };
        let budget = Budget::resume(lost_before);
        let outcome = prove_after(&client, &stage.request().budget(budget.clone()), &signal, login).await;
        assert_eq!((outcome.is_ok(), budget.spent(), count(&steps, "ready")), (proves, lost_before + 1, 0));
    }
    assert_eq!(stage.bank.exchanges().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proof_that_is_cancelled_before_its_login_leaves_its_loss_to_the_next_for_that_reference() {
    let stage = Stage::simulated(1, &[]);
    let (client, steps) = stage.watched_client();
    let client = client.only_notaries(vec![stage.failing_first_handshake(0, &steps)]);
    let request = stage.request();
    let signal = client.signal_for("loan 7");
    signal.submitted();
    tokio::select! {
        _ = prove_after(&client, &request, &signal, std::future::pending()) => panic!("it ended"),
        () = taken(&steps, "retrying", 1) => {}
    }
    // While that proof may still go on, its loss is its own.
    let proved = prove_after(&client, &request, &client.signal_for("loan 7"), async {}).await;
    assert_eq!(proved.unwrap().stats.sessions_lost, 0);
    drop(signal);
    for (reference, lost) in [("loan 8", 0), ("loan 7", 1)] {
        let proved = prove_after(&client, &request, &client.signal_for(reference), async {}).await;
        assert_eq!(proved.unwrap().stats.sessions_lost, lost);
    }
}

/// A caller that starts again with a new signal would otherwise never pay for the handshake.
#[tokio::test(flavor = "multi_thread")]
async fn a_notary_cannot_end_the_call_between_a_failed_handshake_and_the_login() {
    let stage = Stage::simulated(2, &[]);
    let template = stage.write_template(json!({}));
    for is_template in [false, true] {
        let refused = Arc::new(AtomicBool::new(false));
        let flag = refused.clone();
        let refuse_for_good = move |link: crate::cheater::Borrower, _| {
            let refusal = Refusal {
                reason: Reason::TicketInvalid,
                retry_after_ms: None,
                others: Vec::new(),
                place: None,
            };
            link.send_message(Message::Refused(refusal));
            flag.store(true, Relaxed);
            async move { link.watch().await }
        };
        let accomplice = stage.impostor(|_| Vec::new(), refuse_for_good).await;
        let (client, steps) = stage.watched_client();
        let client = client.only_notaries(vec![stage.failing_first_handshake(1, &steps), accomplice]);
        let options = crate::template::options_for(&template);
        let logged_in = AtomicBool::new(false);
        let login = async {
            options.signal.submitted();
            until("the refusal", async || refused.load(Relaxed)).await;
            testbed::clock::sleep(std::time::Duration::from_millis(300)).await;
            logged_in.store(true, Relaxed);
        };
        let lost = if is_template {
            let login = login.map(|()| Ok(stage.values().into()));
            client.prove_template(&template, login, &options).await.map(|it| it.stats.sessions_lost)
        } else {
            prove_after(&client, &stage.request(), &options.signal, login)
                .await
                .map(|it| it.stats.sessions_lost)
        };
        assert!(logged_in.load(Relaxed), "{lost:?}");
        assert!(matches!(lost.map_err(|error| error.advice()), Ok(1) | Err(Advice::LogInAgain)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_hangs_up_as_the_request_leaves_gets_it_again_unless_it_is_a_post() {
    let stage = Stage::simulated(1, &[]);
    for method in ["GET", "POST"] {
        // Only the request is this long.
        const PADDING: usize = 700;
        let mut fates = [Fate::Cut].into_iter();
        let bank = tap(stage.bank.addr(), move |chunk| {
            let is_request = chunk.from_client && chunk.length > PADDING;
            is_request.then(|| fates.next()).flatten().unwrap_or(Fate::Pass)
        });
        let request = stage.request_through(&bank).method(method).unwrap();
        let request = request.header("X-Padding", "x".repeat(PADDING)).unwrap();
        let platform = Tokio::default().resolve("*", request.port(), vec![stage.bank.addr().ip()]);
        let (client, puppet) = stage.puppet_on(platform, vec![stage.notary(0).to_string()], "", |_| {});
        let signal = LoginSignal::default();
        let login = async {
            signal.submitted();
            until("the handshake", async || puppet.world().has("ready")).await;
        };
        match puppet.show(prove_after(&client, &request, &signal, login)).finish().await {
            Ok(proved) => assert_eq!((method, proved.stats.setbacks[0].kind()), ("GET", "hung_up")),
            Err(error) => assert_eq!((method, error.kind()), ("POST", "hung_up")),
        }
    }
    assert_eq!(stage.bank.exchanges().len(), 1);
}

/// Otherwise one bank's login would go to another.
#[tokio::test(flavor = "multi_thread")]
async fn a_ready_session_carries_no_request_that_is_for_another_server() {
    let stage = Stage::simulated(1, &[]);
    let sent = Arc::new(AtomicUsize::new(0));
    let counter = sent.clone();
    let other = tap(stage.bank.addr(), move |chunk| {
        counter.fetch_add(if chunk.from_client { chunk.length } else { 0 }, Relaxed);
        Fate::Pass
    });
    let expected = stage.request_through(&other);
    let ports = [expected.port(), stage.bank.addr().port()];
    let platform = ports
        .into_iter()
        .fold(Tokio::default(), |it, port| it.resolve("*", port, vec![stage.bank.addr().ip()]));
    let ready = Arc::new(AtomicBool::new(false));
    let flag = ready.clone();
    let client = stage.client_on(platform);
    let client = client.on_progress(move |progress| _ = flag.fetch_or(progress.step() == "ready", Relaxed));
    let signal = LoginSignal::default();
    let login = async {
        signal.submitted();
        until("the handshake", async || ready.load(Relaxed)).await;
        sent.store(0, Relaxed);
        Ok(stage.request())
    };
    stage.assert_shows_balance(
        &client.prove_after_login(&expected, 1024, &signal, login, &balance()).await.unwrap(),
    );
    assert_eq!(sent.load(Relaxed), 0);
}

/// The notary has no room to spare, and would end the call at a hello that insists.
#[tokio::test(flavor = "multi_thread")]
async fn a_borrower_who_was_refused_during_its_login_insists_as_soon_as_that_ends() {
    let stage = Stage::simulated(1, &[]);
    let template = stage.write_template(json!({}));
    let priorities = Arc::new(Mutex::new(Vec::new()));
    let heard = priorities.clone();
    let refuse = move |link: crate::cheater::Borrower, hello: Hello| {
        heard.lock().unwrap().push(hello.priority);
        let (reason, retry_after_ms) =
            if hello.priority.is_low { (Reason::Busy, Some(100)) } else { (Reason::TicketInvalid, None) };
        link.send_message(Message::Refused(Refusal {
            reason,
            retry_after_ms,
            others: Vec::new(),
            place: None,
        }));
        async move { link.watch().await }
    };
    let client = stage.client().only_notaries(vec![stage.impostor(|_| Vec::new(), refuse).await]);
    let options = crate::template::options_for(&template);
    for way in ["prepare", "page", "template"] {
        priorities.lock().unwrap().clear();
        let login = until("two refusals", async || priorities.lock().unwrap().len() >= 2);
        let request = stage.request();
        let error = match way {
            "prepare" => {
                client.prove_prepared(client.prepare(1024).await.unwrap(), &request, &balance()).await.err()
            }
            "page" => prove_after(&client, &request, &options.signal, login).await.err(),
            _ => client
                .prove_template(&template, login.map(|()| Ok(stage.values().into())), &options)
                .await
                .err(),
        };
        assert_eq!(error.unwrap().kind(), "ticket_invalid");
        let priorities = priorities.lock().unwrap();
        let (ahead, after) = priorities.split_at(priorities.partition_point(|it| it.is_ahead()));
        assert!(!ahead.is_empty() && after.iter().all(|it| !it.is_low), "{way}: {priorities:?}");
    }
}

/// On the test's clock no notary seems silent or slow, however busy the machine is.
#[tokio::test(flavor = "multi_thread")]
async fn a_second_notary_adds_no_session_to_those_that_a_login_needs_or_wastes() {
    // A notary counts its backlog in real time. Spread over these threads, five sessions never make it refuse a hello.
    let stage = Stage::simulated(2, &["threads = 32"]);
    for wasted in [0, 3] {
        let (client, puppet) = stage.puppet(stage.both_notaries(), "", |_| {});
        let (request, signal) = (stage.request(), LoginSignal::default());
        let (log_in, login) = tokio::sync::oneshot::channel::<()>();
        let mut show = puppet.show(prove_after(&client, &request, &signal, login.map(drop)));
        let times = |world: &World, step| world.steps.iter().filter(|&&taken| taken == step).count();
        for round in 1..=wasted + 1 {
            show.until("a set-up", |world| times(world, "prepared") == round).await;
            signal.submitted();
            show.until("a handshake", |world| times(world, "ready") == round.min(3)).await;
            if round <= wasted {
                puppet.change(|world| world.lines[round - 1].cut = true);
            }
        }
        drop(log_in);
        let proved = show.finish().await.unwrap();
        let world = puppet.world();
        assert_eq!([times(&world, "handshake"), world.lines.len()], [wasted + 1; 2]);
        assert_eq!((proved.stats.attempts, proved.stats.sessions_lost), (1, 0));
    }
}
