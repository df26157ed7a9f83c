//! The spare session that is set up while a notary is silent. The client's clock is the test's.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use blindnotary_client::Budget;
use blindnotary_wire::Message;
use tokio::sync::Notify;

use crate::{
    cheater::{Borrower, refuse},
    puppet::World,
    rig::Stage,
};

/// More than any greeting.
const BULK: usize = 100_000;

fn silence_the_first(world: &mut World) {
    world.lines[0].held = true;
}

fn has_bulk_from_the_second(world: &World) -> bool {
    world.lines.get(1).is_some_and(|line| line.bytes_read > BULK)
}

impl Stage {
    pub fn both_notaries(&self) -> Vec<String> {
        vec![self.notary(0).to_string(), self.notary(1).to_string()]
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spare_takes_over_from_a_notary_that_stays_silent() {
    let stage = Stage::new(2, &[]);
    let (client, puppet) = stage.puppet(stage.both_notaries(), "waiting", silence_the_first);
    let mut show = puppet.show(stage.prove_with(&client, stage.request()));
    show.until("the commitment", |world| world.has("attesting")).await;
    let hellos = stage.bank.client_randoms().len();
    let doubted = show.advance_until(1000, |world| world.lines.len() > 1).await;
    assert!((300..450).contains(&doubted), "{doubted} ms");
    show.until("the spare's set-up", has_bulk_from_the_second).await;
    show.advance(700 - doubted).await;
    assert!(!puppet.world().has("retrying"));
    assert_eq!(stage.bank.client_randoms().len(), hellos, "the spare met the bank");
    // With no spare it would wait for over a second.
    show.advance(200).await;
    show.until("the switch", |world| world.has("retrying")).await;

    let proved = show.finish().await.unwrap();
    stage.assert_shows_balance(&proved);
    assert_eq!((proved.stats.attempts, stage.bank.client_randoms().len()), (2, hellos + 1));
    assert!(puppet.world().steps.windows(3).any(|steps| steps == ["retrying", "preparing", "handshake"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_notary_that_stalls_for_seconds_keeps_its_session() {
    let stage = Stage::new(1, &[]);
    let (client, puppet) = stage.puppet(stage.only_notary(), "waiting", silence_the_first);
    let mut show = puppet.show(stage.prove_with(&client, stage.request()));
    show.until("the commitment", |world| world.has("attesting")).await;
    show.advance(8000).await;
    puppet.change(|world| world.lines[0].held = false);
    assert_eq!(show.finish().await.unwrap().stats.attempts, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_that_speaks_again_keeps_its_session() {
    let stage = Stage::new(2, &[]);
    let (client, puppet) = stage.puppet(stage.both_notaries(), "waiting", silence_the_first);
    let mut show = puppet.show(stage.prove_with(&client, stage.request()));
    show.until("the commitment", |world| world.has("attesting")).await;
    let hellos = stage.bank.client_randoms().len();
    show.advance(450).await;
    show.until("the spare's set-up", has_bulk_from_the_second).await;
    puppet.change(|world| world.lines[0].held = false);

    let proved = show.finish().await.unwrap();
    stage.assert_shows_balance(&proved);
    assert_eq!((proved.stats.attempts, stage.bank.client_randoms().len()), (1, hellos));
    assert_eq!(puppet.world().steps.iter().filter(|&&step| step == "preparing").count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_silence_that_a_spares_dial_shares_is_not_held_against_the_notary() {
    let stage = Stage::new(2, &[]);
    let (client, puppet) = stage.puppet(stage.both_notaries(), "waiting", |world| {
        silence_the_first(world);
        world.notary_dials = Some(1);
    });
    let mut show = puppet.show(stage.prove_with(&client, stage.request()));
    show.until("the commitment", |world| world.has("attesting")).await;
    show.advance(4000).await;
    puppet.change(|world| world.lines[0].held = false);
    assert_eq!(show.finish().await.unwrap().stats.attempts, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_silent_relay_gets_a_spare_and_a_slow_bank_behind_a_live_one_does_not() {
    let stage = Stage::new(2, &[]);
    let (client, puppet) =
        stage.puppet(stage.both_notaries(), "waiting", |world| world.servers_held |= !world.has("retrying"));
    puppet.change(|world| world.relay_messages = Some(1));
    let budget = Budget::default();
    let mut show = puppet.show(stage.prove_with(&client, stage.request().budget(budget.clone())));
    show.until("the request", |world| world.has("waiting")).await;
    // The notary's heartbeats keep real time, so the clock waits for each.
    let mut beat = async |relay_lives: bool, milliseconds| {
        let read = puppet.world().lines[0].bytes_read;
        show.until("a heartbeat", |world| world.lines[0].bytes_read > read).await;
        puppet.change(|world| {
            world.relay_messages = world.relay_messages.map(|it| it + u64::from(relay_lives))
        });
        show.advance(milliseconds).await;
    };
    for _ in 0..6 {
        beat(true, 200).await;
    }
    assert_eq!(puppet.world().lines.len(), 1);
    for _ in 0..2 {
        beat(false, 200).await;
    }
    assert_eq!(puppet.world().lines.len(), 2);
    assert!(!puppet.world().has("retrying"));
    // The clock stops short of the nine seconds after which a relay is left with no spare.
    for _ in 0..150 {
        if puppet.world().relay_messages.is_some() {
            beat(false, 50).await;
        }
    }

    let proved = show.finish().await.unwrap();
    stage.assert_shows_balance(&proved);
    assert_eq!((proved.stats.setbacks[0].kind(), budget.spent()), ("relay_lost", 0));
    assert_eq!(puppet.world().lines.len(), 2, "the spare was the second session");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_gets_no_spare_and_sits_out_its_notarys_pause() {
    let stage = Stage::new(2, &[]);
    for step in ["waiting", "attesting"] {
        let (client, puppet) = stage.puppet(stage.both_notaries(), step, |world| {
            silence_the_first(world);
            world.servers_held = true;
        });
        let mut show = puppet.show(stage.prove_with(&client, stage.request().body("month=3")));
        show.until(step, |world| world.has(step)).await;
        show.advance(9000).await;
        puppet.change(|world| {
            world.lines[0].held = false;
            world.servers_held = false;
        });
        stage.assert_shows_balance(&show.finish().await.unwrap());
        assert_eq!(puppet.world().lines.len(), 1);
    }
    assert_eq!(stage.bank.exchanges().len(), 2);
}

/// A lost last reply starts a lookup and a spare, and both have only one notary to go to.
#[tokio::test(flavor = "multi_thread")]
async fn a_spares_hello_does_not_cross_the_refusal_of_a_lookup() {
    let stage = Stage::new(2, &[]);
    let [asked, early] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    let go = Arc::new(Notify::new());
    let shared = (asked.clone(), early.clone(), go.clone());
    let serve = move |link: Borrower, first| {
        let (asked, early, go) = shared.clone();
        async move {
            if let Message::Lookup(_) = first {
                asked.store(true, Relaxed);
                go.notified().await;
            } else {
                early.store(true, Relaxed);
            }
            refuse(link, 60_000).await;
        }
    };
    let slow = stage.impostor_for_all(|_| Vec::new(), serve).await;
    let (client, puppet) =
        stage.puppet(vec![stage.notary(1).to_string(), slow], "proving", silence_the_first);
    let mut show = puppet.show(stage.prove_with(&client, stage.request()));
    show.until("the last message", |world| world.has("proving")).await;
    show.advance_until(1000, |world| world.lines.len() == 3).await;
    puppet.change(|world| world.lines[2].held = true);
    show.until("the lookup", |_| asked.load(Relaxed)).await;
    puppet.change(|world| world.lines[2].held = false);
    show.until("the spare's greeting", |world| world.lines[2].bytes_read >= world.lines[1].bytes_read).await;
    go.notify_one();
    show.until("the spare's end", |world| world.lines[2].dropped).await;
    assert!(!early.load(Relaxed), "a hello came before the lookup's hint had passed");
}

/// The lookup is slow, as during an election, and its notary is the only one left.
#[tokio::test(flavor = "multi_thread")]
async fn a_lookup_under_way_outlives_the_silent_notary() {
    let stage = Stage::new(2, &[]);
    let asked = Arc::new(AtomicBool::new(false));
    let go = Arc::new(Notify::new());
    let shared = (asked.clone(), go.clone());
    let serve = move |link: Borrower, _| {
        let (asked, go) = shared.clone();
        async move {
            asked.store(true, Relaxed);
            go.notified().await;
            refuse(link, 60_000).await;
        }
    };
    let slow = stage.impostor_for_all(|_| Vec::new(), serve).await;
    let (client, puppet) =
        stage.puppet(vec![stage.notary(1).to_string(), slow], "proving", silence_the_first);
    let mut show = puppet.show(stage.prove_with(&client, stage.request().body("month=3")));
    show.until("the last message", |world| world.has("proving")).await;
    show.advance_until(1000, |world| world.lines.len() == 2).await;
    show.until("the lookup", |_| asked.load(Relaxed)).await;
    // With the clock stopped, the client couldn't ask again if its next lookup came too early.
    let is_logged = || stage.entries().iter().any(|entry| entry["kind"] == "attestation");
    show.until("the attestation", |_| is_logged()).await;
    // Or a second lookup, beside the slow one, could get the attestation first.
    puppet.change(|world| world.notary_dials = Some(2));
    show.advance(800).await;
    go.notify_one();
    show.until("the lookup's end", |world| world.lines[1].dropped).await;
    puppet.change(|world| world.notary_dials = None);
    stage.assert_shows_balance(&show.finish_after(100).await.unwrap());
    assert_eq!(stage.bank.exchanges().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_that_freezes_at_the_end_costs_a_short_request_at_most_five_seconds_in_tls13() {
    freeze_at_the_end_of_tls13(100).await;
}

/// At 40 Mbit/s a session of TLS 1.3 for 5 KB takes 3 s, and the second can't begin sooner.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the borrower waited over 5 s")]
async fn known_issue_a_notary_that_freezes_at_the_end_costs_at_most_five_seconds_in_tls13() {
    freeze_at_the_end_of_tls13(5000).await;
}

/// Only the download takes time here. The request has `padding` more bytes.
async fn freeze_at_the_end_of_tls13(padding: usize) {
    const LIMIT: Duration = Duration::from_secs(5);
    let mut stage = Stage::new(2, &[]);
    stage.change_bank("--key p256 --only tls13");
    let (client, puppet) = stage.puppet(stage.both_notaries(), "waiting", |world| {
        world.lines.iter_mut().for_each(|line| line.held = true);
    });
    let prepared = client.prepare_for(stage.bank.host(), stage.bank.addr().port(), 1024);
    drop(prepared.await.unwrap());
    puppet.change(|world| world.byte_time = Duration::from_nanos(200));
    let request = stage.request().header("X-Padding", "a".repeat(padding)).unwrap();
    let mut show = puppet.show(stage.prove_with(&client, request));
    show.until("the commitment", |world| world.has("attesting")).await;
    assert!(puppet.world().now < LIMIT, "the link is too slow for one session");
    let lines = puppet.world().lines.len();
    show.advance_until(1000, |world| world.lines.len() > lines).await;
    show.until("the spare's set-up", |world| world.lines[lines].bytes_read > BULK).await;
    // The spare was dialled after 0.3 s of silence, and takes over after 0.75 s, once it is set up.
    show.advance(450).await;
    show.finish().await.unwrap();
    assert!(puppet.world().now <= LIMIT, "the borrower waited over 5 s: {:?}", puppet.world().now);
}
