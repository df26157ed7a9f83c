//! Notaries that are slow or fall silent late, and relays that are lost.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    time::Instant,
};

use blindnotary_client::{Advice, Budget, Client, Error, Kind, Proved};

use crate::{
    puppet::{Line, Puppet, Show, World},
    rig::Stage,
    tap::{Fate, tap},
};

/// Lets the first `lines` notaries share 50 ms of a link with this many Mbit/s. It ends early if another is dialled.
async fn trickle<T>(show: &mut Show<'_, T>, puppet: &Puppet, lines: usize, mbit: usize) {
    let share = Some(mbit * 6250 / lines);
    puppet.change(|world| world.lines[..lines].iter_mut().for_each(|line| line.allowance = share));
    let is_done = |line: &Line| line.allowance == Some(0) || line.dropped;
    show.until("the notaries' bytes", |world| world.lines[..lines].iter().all(is_done)).await;
    let dialled = puppet.world().lines.len();
    show.advance_until(50, |world| world.lines.len() > dialled).await;
}

fn hold_the_first(world: &mut World) {
    world.lines[0].allowance = Some(0);
}

impl Stage {
    /// Runs `work` with a first notary that falls to 2 Mbit/s once so many bytes have come from it. The clock stands
    /// still while the second is dialled or computes, so that one is faster however busy the machine is.
    async fn slowing_after(
        &self,
        bytes: usize,
        work: impl AsyncFnOnce(&Client<Puppet>) -> Result<Proved, Error>,
    ) -> Proved {
        const LONGER_THAN_FINISHED: usize = 150;
        let (has_hello, (open, gate)) = (Arc::new(AtomicBool::new(false)), mpsc::channel::<()>());
        let flag = has_hello.clone();
        let second = tap(self.notary(1), move |chunk| {
            if chunk.from_client && chunk.turn > 0 && chunk.length > LONGER_THAN_FINISHED {
                flag.store(true, Relaxed);
                _ = gate.recv();
            }
            Fate::Pass
        });
        let notaries = vec![self.notary(0).to_string(), second];
        let (client, puppet) = self.puppet(notaries, "preparing", hold_the_first);
        let mut show = puppet.show(work(&client));
        show.until("the set-up", |world| world.has("preparing")).await;
        puppet.change(|world| world.lines[0].allowance = Some(bytes));
        show.until("the fast bytes", |world| world.lines[0].allowance == Some(0)).await;
        while puppet.world().lines.len() == 1 {
            trickle(&mut show, &puppet, 1, 2).await;
        }
        show.until("the second hello", |_| has_hello.load(Relaxed)).await;
        for _ in 0..12 {
            trickle(&mut show, &puppet, 1, 2).await;
        }
        drop(open);
        show.finish().await.unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_notary_is_left_for_a_faster_one_by_a_get_or_a_post_that_has_not_left() {
    let stage = Stage::new(2, &[]);
    let post = || stage.request().body("month=3");
    for (after, request, lost) in [(50_000, stage.request(), 0), (50_000, post(), 0), (3_000_000, post(), 1)]
    {
        let requests = stage.bank.exchanges().len();
        let stats =
            stage.slowing_after(after, async |client| stage.prove_with(client, request).await).await.stats;
        assert_eq!(stats.setbacks[0].kind(), "notary_slow");
        assert_eq!((stats.sessions_lost, stage.bank.exchanges().len()), (lost, requests + 1));
    }
}

/// The notary is silent while the page is awaited, and still when the borrower commits.
#[tokio::test(flavor = "multi_thread")]
async fn a_posts_ten_seconds_do_not_start_again_with_each_phase() {
    let stage = Stage::new(1, &[]);
    let (client, puppet) = stage.puppet(vec![stage.notary(0).to_string()], "waiting", |world| {
        (world.lines[0].held, world.servers_held) = (true, true);
    });
    let mut show = puppet.show(stage.prove_with(&client, stage.request().body("month=3")));
    show.until("the request", |world| world.has("waiting")).await;
    show.advance(9000).await;
    puppet.change(|world| world.servers_held = false);
    show.until("the commitment", |world| world.has("attesting")).await;
    show.advance(450).await;
    let error = show.finish_after(100).await.err().unwrap();
    assert_eq!((error.cause(), error.advice()), (Kind::NotarySilent, Advice::CheckOutcome));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_relay_costs_the_login_nothing_twice_and_then_counts() {
    let mut stage = Stage::new(1, &[]);
    for bank in ["--key p256", "--key p256 --only tls13"] {
        stage.change_bank(bank);
        for (lost, spent) in [(2, 0), (3, 1)] {
            let (client, puppet) = stage.puppet(vec![stage.notary(0).to_string()], "connecting", |_| {});
            puppet.change(|world| world.relays_to_lose = lost);
            let budget = Budget::default();
            let request = stage.request().budget(budget.clone());
            let proved = puppet.show(stage.prove_with(&client, request)).finish().await.unwrap();
            assert_eq!((proved.stats.setbacks.len(), budget.spent()), (lost, spent));
        }
    }
}

/// A relay that works with the notary could otherwise hide each failed guess.
#[tokio::test(flavor = "multi_thread")]
async fn a_lost_relay_counts_if_the_notary_withholds_its_release() {
    let stage = Stage::new(2, &[]);
    let notaries = vec![stage.notary(0).to_string(), stage.notary(1).to_string()];
    let (client, puppet) = stage.puppet(notaries, "waiting", |world| world.relays_to_lose = 1);
    let budget = Budget::default();
    let mut show = puppet.show(stage.prove_with(&client, stage.request().budget(budget.clone())));
    puppet.change(|world| world.cuts_with_relay = true);
    show.until("the next session", |world| world.has("retrying")).await;
    show.finish().await.unwrap();
    assert_eq!(budget.spent(), 1);
}

/// In TLS 1.3 a record's first byte can hold a guess, and losing the relay must not hide its bad tag.
#[tokio::test(flavor = "multi_thread")]
async fn a_lost_relay_counts_if_it_first_planted_a_record() {
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --only tls13");
    let (client, puppet) = stage.puppet(vec![stage.notary(0).to_string()], "connecting", |_| {});
    puppet.change(|world| {
        world.relays_to_lose = 1;
        world.planted_by_relay = [&[23, 3, 3, 0, 20][..], &[0; 20]].concat();
    });
    let budget = Budget::default();
    let request = stage.request().budget(budget.clone());
    let proved = puppet.show(stage.prove_with(&client, request)).finish().await.unwrap();
    assert_eq!((proved.stats.setbacks[0].kind(), budget.spent()), ("relay_lost", 1));
}

#[test]
fn one_dropped_hello_does_not_rule_the_cheaper_suite_out() {
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --only tls13");
    // After the first hello's refusal, the next round asks for three suites at once.
    let way = tap(
        stage.bank.addr(),
        |chunk| if (1..4).contains(&chunk.connection) { Fate::Cut } else { Fate::Pass },
    );
    let report = stage.probe_url(&format!("https://{}/", way.replace("127.0.0.1", stage.bank.host()))).ok();
    assert_eq!(report["suite"], "TLS_AES_128_GCM_SHA256");
}

#[test]
fn a_way_that_stalls_during_a_survey_is_not_taken_for_a_bank_that_lacks_a_mode() {
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --only tls13");
    // The first hello is refused. Those that follow it at once are lost.
    let mut stalled = None;
    let way = tap(stage.bank.addr(), move |chunk| {
        let is_stalled =
            chunk.connection > 0 && stalled.get_or_insert_with(Instant::now).elapsed().as_millis() < 1500;
        if is_stalled { Fate::Lose } else { Fate::Pass }
    });
    stage.probe_url(&format!("https://{}/", way.replace("127.0.0.1", stage.bank.host()))).ok();
}
