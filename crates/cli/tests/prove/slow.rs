//! When the server is dialled on a slow link. The client's clock moves with the bytes that it reads.

use std::collections::HashSet;
use std::time::Duration;

use blindnotary_client::{Budget, Request};
use blindnotary_tls::record::CHANGE_CIPHER_SPEC;

use crate::rig::{Stage, until};
use crate::tap::{Fate, tap};

/// The least that a server is known to allow a handshake.
const SERVERS_PATIENCE: Duration = Duration::from_secs(10);
/// The longest that a server is left waiting after a hello, to see whether it hangs up.
const LONGEST_TRIAL: Duration = Duration::from_secs(20);
/// The bytes of the set-up's steps, before whose end the client doesn't look at that connection.
const STEPS: usize = 2_000_000;
/// From then on it looks after each frame. This is room for two.
const FRAMES: usize = 128 << 10;

/// What the bank saw. The counts of bytes are of those that had come from the notary by then.
struct Seen {
    /// Besides the survey's.
    hellos: usize,
    last_dial: usize,
    /// Whether the client's Finished came only with the request.
    was_held_back: bool,
    /// The end of each connection with more than a hello.
    whole: Vec<usize>,
    /// The end of each with no more.
    only_hellos: Vec<usize>,
}

fn is_one_record(bytes: &[u8]) -> bool {
    bytes.len() == 5 + usize::from(u16::from_be_bytes([bytes[3], bytes[4]]))
}

/// Proves a request that is long enough to fold, on a link that takes `byte_time` for each byte down, at a bank
/// with this `patience`.
async fn prove(stage: &Stage, byte_time: Duration, patience: Duration) -> Seen {
    let notaries = vec![stage.notary(0).to_string()];
    let (client, puppet) = stage.puppet(notaries, "handshake", |world| world.lines[0].held = true);
    // No spare, whose race with the first session would depend on the machine's speed.
    puppet.change(|world| world.notary_dials = Some(1));
    let request = stage.request().header("X-Padding", "x".repeat(4000)).unwrap();
    let before = stage.bank.client_randoms().len();
    let mut show = puppet.show(stage.prove_with(&client, request));
    // To the survey's hello, and to the session's. Once the clock runs, a bank on a busy machine would seem to take seconds.
    show.until("the bank's answers", |world| world.has("handshake") && world.answers >= 2).await;
    puppet.change(|world| {
        world.byte_time = byte_time;
        world.servers_patience = Some(patience);
    });
    if !byte_time.is_zero() {
        // The link stops where the first connection must have ended, so how far the client reads ahead doesn't matter.
        let trial = patience.min(LONGEST_TRIAL).div_duration_f64(byte_time) as usize;
        let limit = Some(STEPS.max(trial + FRAMES));
        puppet.change(|world| (world.lines[0].held, world.lines[0].allowance) = (false, limit));
        show.until("the first connection's end", |world| world.hung_up.len() >= 2).await;
    }
    puppet.change(|world| (world.lines[0].held, world.lines[0].allowance) = (false, None));
    let proved = show.finish().await.unwrap();
    stage.assert_shows_balance(&proved);
    assert_eq!(proved.stats.attempts, 1);

    let randoms = stage.bank.client_randoms().split_off(before);
    assert_eq!(randoms.iter().collect::<HashSet<_>>().len(), randoms.len());
    let world = puppet.world();
    let ended = |short| {
        world.hung_up.iter().filter(|(sent, _)| is_one_record(sent) == short).map(|&(_, read)| read).collect()
    };
    Seen {
        hellos: randoms.len() - 1,
        last_dial: world.read_by_last_dial,
        was_held_back: world.last_write.starts_with(&CHANGE_CIPHER_SPEC),
        whole: ended(false),
        only_hellos: ended(true),
    }
}

/// The same for a link that is slow, where the bank must be dialled twice and then not be kept waiting. Returns
/// the share of the download that came before the second dial, and the whole of it.
async fn prove_slowly(stage: &Stage, byte_time: Duration) -> (f64, usize) {
    let Seen { hellos, last_dial, whole, only_hellos, .. } = prove(stage, byte_time, SERVERS_PATIENCE).await;
    assert_eq!((hellos, whole.len(), only_hellos.len()), (2, 1, 2));
    assert!(only_hellos.iter().all(|&read| read <= last_dial), "{only_hellos:?} of {whole:?}");
    assert!(only_hellos[0].max(STEPS) < whole[0] / 3, "{only_hellos:?} of {whole:?}");
    let wait = byte_time * (whole[0] - last_dial) as u32;
    assert!(wait < SERVERS_PATIENCE, "the bank waited {wait:?}");
    (last_dial as f64 / whole[0] as f64, whole[0])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_link_dials_an_impatient_server_again_once_the_bulk_has_come() {
    let stage = Stage::new(1, &[]);
    let Seen { hellos, whole, .. } = prove(&stage, Duration::ZERO, SERVERS_PATIENCE).await;
    assert_eq!((hellos, whole.len()), (1, 1), "a quick link dials once");

    // At 2 Mbit/s even the linear test would keep the bank too long, so it is folded, which takes more bytes.
    let unfolded = whole[0] + whole[0] / 50;
    let (share, bytes) = prove_slowly(&stage, Duration::from_nanos(4000)).await;
    assert!(share > 0.7 && bytes > unfolded, "{share} of {bytes}");
    // At 5, the rest of the bulk would take just over 10 s, and part of it is enough.
    let (share, bytes) = prove_slowly(&stage, Duration::from_nanos(1600)).await;
    assert!(share > 0.5 && bytes < unfolded, "{share} of {bytes}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_has_been_seen_to_wait_is_dialled_sooner_and_gets_its_finished_with_the_request() {
    let (stage, byte_time) = (Stage::new(1, &[]), Duration::from_nanos(4500));
    let (_, folded) = prove_slowly(&stage, byte_time).await;
    let Seen { hellos, last_dial, was_held_back, whole, .. } =
        prove(&stage, byte_time, 3 * SERVERS_PATIENCE).await;
    assert!(hellos == 2 && whole[0] < folded - folded / 50, "{whole:?} bytes against {folded}");
    let [has_shown, wait] = [last_dial, whole[0] - last_dial].map(|bytes| byte_time * bytes as u32);
    assert!(was_held_back && (SERVERS_PATIENCE..has_shown).contains(&wait), "the bank waited {wait:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_set_up_that_outlasts_the_longest_trial_hangs_up_on_its_server_and_goes_on() {
    let (stage, byte_time) = (Stage::new(1, &[]), Duration::from_micros(50));
    let (client, puppet) = stage.puppet(stage.only_notary(), "handshake", |world| world.lines[0].held = true);
    puppet.change(|world| world.notary_dials = Some(1));
    let mut show = puppet.show(stage.prove_with(&client, stage.request()));
    show.until("the bank's answers", |world| world.has("handshake") && world.answers >= 2).await;
    // The link stops well before the set-up's steps are over.
    let limit = LONGEST_TRIAL.div_duration_f64(byte_time) as usize + FRAMES;
    puppet.change(|world| {
        world.byte_time = byte_time;
        (world.lines[0].held, world.lines[0].allowance) = (false, Some(limit));
    });
    show.until("the first connection's end", |world| world.hung_up.len() >= 2).await;
    puppet.change(|world| {
        world.byte_time = Duration::ZERO;
        (world.lines[0].held, world.lines[0].allowance) = (false, None);
    });
    let proved = show.finish().await.unwrap();
    stage.assert_shows_balance(&proved);
    assert_eq!(proved.stats.attempts, 1);
}

/// Proves a long `request` of a login that has `lost` sessions, at a bank that allows 21 s. The link halves at the key exchange.
/// Returns how many sessions that took.
async fn prove_on_a_halving_link(stage: &Stage, request: Request, lost: u32) -> u32 {
    let (client, puppet) = stage.puppet(stage.only_notary(), "handshake", |world| world.lines[0].held = true);
    puppet.change(|world| world.notary_dials = Some(1));
    let (watcher, byte_time) = (puppet.clone(), Duration::from_nanos(4500));
    let budget = Budget::resume(lost).on_change(move |at_risk| {
        if at_risk > lost && !watcher.world().has("retrying") {
            watcher.change(|world| world.byte_time = 2 * byte_time);
        }
    });
    let request = request.header("X-Padding", "x".repeat(4000)).unwrap().budget(budget.clone());
    let mut show = puppet.show(stage.prove_with(&client, request));
    show.until("the bank's answers", |world| world.has("handshake") && world.answers == world.server_dials)
        .await;
    puppet.change(|world| {
        (world.lines[0].held, world.byte_time) = (false, byte_time);
        world.servers_patience = Some(Duration::from_secs(21));
    });
    let replacing = async {
        until("a failure", async || puppet.world().has("retrying")).await;
        puppet.change(|world| (world.notary_dials, world.byte_time) = (None, Duration::ZERO));
        std::future::pending().await
    };
    let proved = tokio::select! {
        proved = show.finish() => proved.unwrap(),
        never = replacing => never,
    };
    stage.assert_shows_balance(&proved);
    assert_eq!(budget.spent(), lost, "the login lost a session");
    proved.stats.attempts
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_does_not_rely_on_the_patience_that_a_server_has_shown() {
    let stage = Stage::new(1, &[]);
    assert_eq!(prove_on_a_halving_link(&stage, stage.request().body("a=1"), 0).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_logins_last_session_does_not_rely_on_the_patience_that_a_server_has_shown() {
    let stage = Stage::new(1, &[]);
    assert_eq!(prove_on_a_halving_link(&stage, stage.request(), Budget::LIMIT - 1).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_that_halves_costs_the_login_nothing_though_its_session_relied_on_the_servers_patience() {
    let stage = Stage::new(1, &[]);
    assert_eq!(prove_on_a_halving_link(&stage, stage.request(), 0).await, 2);
}

/// Table S-boxes, which have the briefest handshake, show in the larger download.
#[tokio::test(flavor = "multi_thread")]
async fn after_a_handshake_that_was_too_slow_the_next_session_has_table_s_boxes() {
    let stage = Stage::new(1, &[]);
    let request = stage.request().header("X-Padding", "x".repeat(8000)).unwrap();
    let usual = stage.prove_with(&stage.still_client(stage.only_notary()), request.clone()).await.unwrap();

    let (client, puppet) = stage.puppet(stage.only_notary(), "retrying", |world| {
        (world.notary_dials, world.byte_time) = (None, Duration::ZERO);
    });
    puppet.change(|world| world.notary_dials = Some(1));
    let watcher = puppet.clone();
    let budget = Budget::default().on_change(move |_| {
        let byte_time = Duration::from_micros(if watcher.world().has("retrying") { 0 } else { 20 });
        watcher.change(|world| world.byte_time = byte_time);
    });
    let proved = puppet.show(stage.prove_with(&client, request.budget(budget))).finish().await.unwrap();
    assert_eq!(Vec::from_iter(proved.stats.setbacks.iter().map(|it| it.kind())), ["timeout"]);
    let second = puppet.world().lines.last().unwrap().bytes_read as u64;
    assert!(second > usual.stats.bytes_down * 11 / 10, "{second} against {}", usual.stats.bytes_down);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_answers_long_after_the_notary_gets_no_session_of_the_wrong_mode() {
    for bank in ["--key p256 --only tls13", "--key p256"] {
        let mut stage = Stage::new(1, &[]);
        stage.change_bank(bank);
        let (client, puppet) = stage.puppet(vec![stage.notary(0).to_string()], "", |_| {});
        puppet.change(|world| world.servers_held = true);
        let mut show = puppet.show(stage.prove_with(&client, stage.request()));
        // The survey's connection, and the one that waits for a session.
        show.until("a notary that is ready", |world| world.server_dials == 2).await;
        show.advance(500).await;
        puppet.change(|world| world.servers_held = false);
        assert!(!puppet.world().has("preparing"));
        stage.assert_shows_balance(&show.finish().await.unwrap());
        assert_eq!(puppet.world().lines.len(), 1, "{bank}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_link_dials_again_at_once_if_the_server_can_wait_for_the_bulk() {
    // 7 Mbit/s. The steps and the slice of bulk behind them are three tenths of the download.
    let (share, _) = prove_slowly(&Stage::new(1, &[]), Duration::from_nanos(1150)).await;
    assert!(share < 1.0 / 3.0, "{share}");
}

#[tokio::test(flavor = "multi_thread")]
async fn tls13_dials_at_admission_and_after_a_slow_set_up_again_with_another_random_and_key_share() {
    /// The extension `key_share`, up to a share on P-256.
    const KEY_SHARE: [u8; 10] = [0, 51, 0, 71, 0, 69, 0, 23, 0, 65];
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --only tls13");
    let notaries = vec![stage.notary(0).to_string()];
    let (client, puppet) = stage.puppet(notaries, "handshake", |world| world.lines[0].held = true);
    // No spare, whose race with the first session would depend on the machine's speed.
    puppet.change(|world| world.notary_dials = Some(1));
    let mut show = puppet.show(stage.prove_with(&client, stage.request().only_tls13()));
    show.until("the hello", |world| world.has("handshake") && world.greetings == world.server_dials).await;
    let before = puppet.world().server_dials;
    puppet.change(|world| (world.lines[0].held, world.byte_time) = (false, Duration::from_micros(4)));
    assert_eq!(show.finish().await.unwrap().stats.attempts, 1);

    let world = puppet.world();
    assert_eq!(world.server_dials, before + 1);
    let randoms = world.hung_up.iter().map(|(sent, _)| &sent[11..43]);
    let shares = world.hung_up.iter().filter_map(|(sent, _)| {
        let start = sent.windows(KEY_SHARE.len()).position(|bytes| bytes == KEY_SHARE)?;
        Some(&sent[start + KEY_SHARE.len()..][..65])
    });
    let shares = Vec::from_iter(shares);
    assert_eq!(randoms.collect::<HashSet<_>>().len(), world.server_dials);
    assert!(shares.len() >= 2 && shares.iter().collect::<HashSet<_>>().len() == shares.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_bank_is_dialled_with_the_notarys_hello_and_greeted_only_after_its_answer() {
    let stage = Stage::new(1, &[]);
    let (open, gate) = std::sync::mpsc::channel::<()>();
    let notary = tap(stage.notary(0), move |chunk| {
        const LONGER_THAN_FINISHED: usize = 150;
        if chunk.from_client && chunk.turn > 0 && chunk.length > LONGER_THAN_FINISHED {
            _ = gate.recv();
        }
        Fate::Pass
    });
    let (client, puppet) = stage.puppet(vec![notary], "", |_| {});
    let mut show = puppet.show(stage.prove_with(&client, stage.request()));
    // The survey's connection, and the session's.
    show.until("the dial", |world| (world.server_dials, world.greetings) == (2, 1)).await;
    assert!(!puppet.world().has("preparing"));
    drop(open);
    stage.assert_shows_balance(&show.finish().await.unwrap());
    assert_eq!(puppet.world().server_dials, 2);
}
