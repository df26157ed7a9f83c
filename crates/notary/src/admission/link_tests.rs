//! The ledger on a link whose rate it isn't told, in simulated time.

use std::collections::BTreeMap;

use blindnotary_wire::ACK_STEP;
use rand::{RngExt, SeedableRng};

use super::tests::{ROOMY, USUAL, cost, owner};
use super::*;

const TICK: Duration = Duration::from_millis(10);
/// The bytes a second that a session reaches on a home link, and on a poor one.
const HOME: f64 = 5e6;
const POOR: f64 = 125e3;
/// The part of a session's bytes that are sent before its server is dialled.
const SET_UP: f64 = 0.22;

/// One second of the world.
#[derive(Clone, Copy)]
struct World {
    link_mbit: f64,
    arrivals: f64,
    /// The part of the arrivals whose own link is poor.
    poor: f64,
    /// The bytes a second that the others reach.
    usual: f64,
    /// By what part the link's rate may differ from `link_mbit`, anew each second.
    jitter: f64,
    /// The bytes in a socket, which still leave after their session is held back.
    unsent: f64,
    /// The most acknowledgements that come at once, as they do when a lost packet has been sent again.
    bunch: u64,
}

const CALM: World =
    World { link_mbit: 250.0, arrivals: 0.0, poor: 0.0, usual: HOME, jitter: 0.0, unsent: 0.0, bunch: 1 };
const UNSENT: f64 = 384e3;

/// What became of the sessions that arrived or ended in one second.
#[derive(Clone, Default)]
struct Second {
    refused: f64,
    shed: u32,
    /// The times from admission to the end, of all but those on poor links.
    waits: Vec<f64>,
    most_held: usize,
    sick: bool,
}

struct Session {
    own_rate: f64,
    delivered: f64,
    began: u32,
    /// The most bytes that it may be sent, which is limited while it is held back.
    limit: f64,
}

/// The link is shared equally among the sessions that may send and can use it.
fn simulate(seconds: usize, world: impl Fn(usize) -> World) -> Vec<Second> {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut ledger = Admission::new(Capacity { threads: 8, ..ROOMY });
    let mut sessions: BTreeMap<Slot, Session> = BTreeMap::new();
    let mut history = vec![Second::default(); seconds];
    let cost = cost(2048);
    let mut luck = 0.0;
    for tick in 0..seconds as u32 * 100 {
        let World { link_mbit, arrivals, poor, usual, jitter, unsent, bunch } = world(tick as usize / 100);
        if tick % 100 == 0 {
            luck = rng.random_range(-1.0..1.0);
        }
        let second = &mut history[tick as usize / 100];
        ledger.advance(tick * TICK, 0);
        if rng.random_bool(arrivals / 100.0) {
            let own_rate = if rng.random_bool(poor) { POOR } else { usual };
            match ledger.admit(owner("a", 1), cost, USUAL) {
                Ok(slot) => {
                    sessions.insert(
                        slot,
                        Session { own_rate, delivered: 0.0, began: tick, limit: f64::INFINITY },
                    );
                }
                Err(_) => second.refused += 1.0,
            }
        }
        let mut running: Vec<_> =
            sessions.values_mut().filter(|session| session.delivered < session.limit).collect();
        running.sort_by(|a, b| a.own_rate.total_cmp(&b.own_rate));
        let mut left = link_mbit * 125e3 * (1.0 + jitter * luck);
        for (others, session) in (1..=running.len()).rev().zip(running) {
            let rate = session.own_rate.min(left / others as f64);
            left -= rate;
            session.delivered += rate * TICK.as_secs_f64();
        }
        sessions.retain(|&slot, session| {
            let transferring = session.delivered < cost.traffic as f64;
            if (tick - session.began) % 25 == 0 || !transferring {
                let step = ACK_STEP * (1 + u64::from(session.began) % bunch);
                let delivered = session.delivered as u64 / step * step;
                ledger
                    .progress(slot, Progress { produced: delivered + 4 * ACK_STEP, delivered, transferring });
            }
            if session.delivered > SET_UP * cost.traffic as f64 {
                ledger.wake(slot);
            }
            if !transferring {
                ledger.shrink(slot, Duration::from_millis(40));
                ledger.leave(slot, None);
                second
                    .waits
                    .extend((session.own_rate == usual).then_some(f64::from(tick - session.began) / 100.0));
            }
            transferring
        });
        for (slot, order) in ledger.take_orders() {
            sessions.entry(slot).and_modify(|session| {
                let unsent = if tick > session.began { unsent } else { 0.0 };
                session.limit = if order == Order::Hold { session.delivered + unsent } else { f64::INFINITY }
            });
            if order == Order::Evict {
                sessions.remove(&slot);
                second.shed += 1;
            }
        }
        second.most_held = second.most_held.max(ledger.held_back());
        second.sick |= ledger.is_link_sick();
    }
    history
}

fn longest_wait(seconds: &[Second]) -> f64 {
    seconds.iter().flat_map(|second| &second.waits).copied().fold(0.0, f64::max)
}

/// The Mbit/s that ended in proofs.
fn goodput(seconds: &[Second]) -> f64 {
    let proofs: usize = seconds.iter().map(|second| second.waits.len()).sum();
    (proofs * cost(2048).traffic) as f64 / 125e3 / seconds.len() as f64
}

#[test]
fn a_flood_keeps_a_link_of_any_rate_full_and_its_queue_short() {
    for link_mbit in [100.0, 250.0, 1000.0, 2000.0] {
        let history = simulate(120, |_| World { link_mbit, arrivals: 95.0, ..CALM });
        let steady = &history[40..];
        assert!(goodput(steady) > 0.9 * link_mbit, "{} of {link_mbit}", goodput(steady));
        assert!(longest_wait(steady) < 5.0, "{} s at {link_mbit}", longest_wait(steady));
        assert!(steady.iter().all(|second| second.shed == 0), "{link_mbit}");
    }
}

#[test]
fn waits_are_usual_again_soon_after_a_burst() {
    let arrivals = |second| if (20..35).contains(&second) { 30.0 } else { 2.5 };
    let history = simulate(70, |second| World { arrivals: arrivals(second), ..CALM });
    assert!(longest_wait(&history[42..]) < 2.0, "{}", longest_wait(&history[42..]));
    assert!(history[42..].iter().all(|second| second.refused == 0.0));
}

#[test]
fn a_link_that_degrades_and_recovers_is_followed() {
    let link_mbit = |second| if (20..70).contains(&second) { 200.0 } else { 1000.0 };
    let history = simulate(100, |second| World { link_mbit: link_mbit(second), arrivals: 12.0, ..CALM });
    assert!(goodput(&history[45..70]) > 180.0 && longest_wait(&history[45..70]) < 5.0);
    assert!(history[80..].iter().all(|second| second.refused == 0.0 && second.most_held == 0));
}

#[test]
fn a_link_that_was_cut_is_not_taken_for_a_full_one() {
    let history = simulate(50, |second| match second {
        20..28 => World { link_mbit: 0.0, ..CALM },
        _ => World { link_mbit: 2000.0, arrivals: 12.0, ..CALM },
    });
    assert!(
        history[28..].iter().all(|second| second.refused == 0.0 && second.most_held == 0 && !second.sick)
    );
}

#[test]
fn borrowers_who_are_slow_by_themselves_cost_the_others_little() {
    // With half of them poor, they take half of the bytes, and only experiments show that the link isn't full.
    for (poor, tolerated) in [(0.0, 0.0), (0.02, 0.0), (0.1, 0.0), (0.5, 0.05)] {
        let history = simulate(300, |_| World { link_mbit: 10_000.0, arrivals: 10.0, poor, ..CALM });
        let refused: f64 = history.iter().map(|second| second.refused).sum();
        let waits = || history.iter().flat_map(|second| &second.waits);
        let delayed = waits().filter(|&&wait| wait > 2.0).count() as f64 / waits().count() as f64;
        assert!(
            refused / 3000.0 <= tolerated && delayed <= tolerated,
            "{poor}: {refused} refused, {delayed} delayed"
        );
        assert!(history.iter().all(|second| !second.sick && second.shed == 0));
    }
}

#[test]
fn an_experiment_on_borrowers_who_are_all_slow_ends_no_session() {
    for (usual, arrivals) in [(POOR, 0.3), (POOR, 1.0), (POOR, 4.0), (4.0 * POOR, 2.0), (4.0 * POOR, 8.0)] {
        let history = simulate(300, |_| World { link_mbit: 10_000.0, arrivals, usual, ..CALM });
        assert!(history.iter().all(|second| second.shed == 0), "{arrivals} a second at {usual}");
    }
}

/// A weak link takes 50 s, so there are 12 to 200 of them at once.
#[test]
fn borrowers_on_weak_links_close_an_idle_notary_to_nobody() {
    for weak_arrivals in [0.25, 1.0, 4.0] {
        for (usual_arrivals, usual) in [(0.33, HOME), (0.33, 4.0 * HOME), (1.0, HOME / 4.0), (3.0, HOME)] {
            let arrivals = weak_arrivals + usual_arrivals;
            let poor = weak_arrivals / arrivals;
            let world = World { link_mbit: 10_000.0, arrivals, poor, usual, unsent: UNSENT, ..CALM };
            let history = simulate(300, |_| world);
            let case = format!("{weak_arrivals} weak a second, and {usual_arrivals} at {usual}");
            assert!(history.iter().all(|second| second.refused == 0.0 && second.shed == 0), "{case}");
            let delay = longest_wait(&history) - cost(2048).traffic as f64 / usual;
            assert!(delay < 5.0, "{delay} s with {case}");
        }
    }
}

#[test]
#[should_panic(expected = "an idle link refused")]
fn known_issue_weak_links_that_acknowledge_in_bunches_can_pass_for_a_full_link() {
    for weak_arrivals in [1.0, 4.0] {
        let arrivals = weak_arrivals + 0.33;
        let poor = weak_arrivals / arrivals;
        let world = World { link_mbit: 10_000.0, arrivals, poor, unsent: UNSENT, bunch: 4, ..CALM };
        let refused: f64 = simulate(300, |_| world).iter().map(|second| second.refused).sum();
        assert!(refused == 0.0, "an idle link refused {refused} with {weak_arrivals} weak a second");
    }
}

#[test]
fn a_flood_is_contained_though_sessions_that_are_held_back_still_empty_their_sockets() {
    for link_mbit in [100.0, 250.0, 1000.0] {
        let history = simulate(120, |_| World { link_mbit, arrivals: 95.0, unsent: UNSENT, ..CALM });
        let steady = &history[40..];
        assert!(goodput(steady) > 0.9 * link_mbit, "{} of {link_mbit}", goodput(steady));
        assert!(longest_wait(steady) < 5.0, "{} s at {link_mbit}", longest_wait(steady));
        assert!(steady.iter().all(|second| second.shed == 0), "{link_mbit}");
    }
}

#[test]
fn a_noisy_link_that_slows_under_load_is_soon_seen_to_be_full() {
    for (before, after, arrivals) in
        [(1000.0, 50.0, 6.0), (300.0, 60.0, 4.0), (60.0, 60.0, 4.0), (1000.0, 200.0, 12.0)]
    {
        let link_mbit = |second| if second < 20 { before } else { after };
        let history = simulate(120, |second| World {
            link_mbit: link_mbit(second),
            arrivals,
            jitter: 0.35,
            unsent: UNSENT,
            ..CALM
        });
        assert!(history[20..30].iter().any(|second| second.refused > 0.0), "{before} to {after}");
        assert!(
            goodput(&history[60..]) > 0.9 * after && longest_wait(&history[60..]) < 15.0,
            "{before} to {after}"
        );
    }
}

#[test]
fn acknowledgements_that_come_in_bunches_do_not_hide_a_link_that_has_slowed() {
    for (before, after, arrivals) in [(1000.0, 50.0, 6.0), (300.0, 60.0, 4.0), (1000.0, 20.0, 6.0)] {
        let link_mbit = |second| if second < 20 { before } else { after };
        let world = World { arrivals, jitter: 0.1, unsent: UNSENT, bunch: 4, ..CALM };
        let history = simulate(90, |second| World { link_mbit: link_mbit(second), ..world });
        assert!(history[20..40].iter().any(|second| second.refused > 0.0), "{before} to {after}");
        assert!(goodput(&history[50..]) > 0.9 * after, "{} of {after}", goodput(&history[50..]));
    }
}

/// A sudden flood on each of several narrow links, with the link's rate.
fn floods(world: World, from_mbit: f64) -> impl Iterator<Item = (f64, Vec<Second>)> {
    let flood = move |link_mbit| simulate(100, |_| World { link_mbit, arrivals: 95.0, ..world });
    let links = [20.0, 40.0, 60.0, 100.0, 250.0].into_iter().filter(move |&mbit| mbit >= from_mbit);
    links.map(move |link_mbit| (link_mbit, flood(link_mbit)))
}

/// On a real notary the handshake's deadline would end later ones, and their borrowers would have to start again.
fn assert_first_sessions_are_in_time(from_mbit: f64) {
    for (link_mbit, history) in floods(CALM, from_mbit) {
        let longest = longest_wait(&history);
        assert!(longest < 25.0, "admitted more than it can serve in time: {longest} s at {link_mbit}");
    }
}

fn assert_unsteady_link_goes_on(from_mbit: f64) {
    for (link_mbit, history) in floods(World { jitter: 0.35, unsent: UNSENT, ..CALM }, from_mbit) {
        let goodput = goodput(&history);
        assert!(goodput > 0.8 * link_mbit, "the link stalled at {goodput} of {link_mbit}");
    }
}

#[test]
fn a_floods_first_sessions_do_not_overfill_a_link_of_100_mbit() {
    assert_first_sessions_are_in_time(100.0);
}

#[test]
fn a_flood_does_not_stall_an_unsteady_link_of_60_mbit() {
    assert_unsteady_link_goes_on(60.0);
}

#[test]
#[should_panic(expected = "admitted more than it can serve in time")]
fn known_issue_a_floods_first_sessions_overfill_a_narrow_link() {
    assert_first_sessions_are_in_time(0.0);
}

#[test]
#[should_panic(expected = "the link stalled")]
fn known_issue_a_flood_stalls_a_narrow_link_that_is_unsteady() {
    assert_unsteady_link_goes_on(0.0);
}

#[test]
fn a_sick_link_is_noticed_and_a_mended_one_too() {
    let link_mbit = |second| if (10..30).contains(&second) { 2.0 } else { 1000.0 };
    let history = simulate(40, |second| World { link_mbit: link_mbit(second), arrivals: 2.0, ..CALM });
    let sick: Vec<_> = (0..40).filter(|&second| history[second].sick).collect();
    assert!((11..=16).contains(&sick[0]) && sick.len() > 12 && sick.last() < Some(&33), "{sick:?}");
}

#[test]
fn two_slow_borrowers_are_no_sick_link() {
    let mut ledger = Admission::new(ROOMY);
    let slots = [1, 2].map(|address| ledger.admit(owner("a", address), cost(2048), USUAL).unwrap());
    for second in 0..100 {
        ledger.advance(Duration::from_secs(second), 0);
        for slot in slots {
            ledger.progress(
                slot,
                Progress { produced: 1 << 22, delivered: second * 40_000, transferring: true },
            );
        }
        assert!(!ledger.is_link_sick());
    }
}

#[test]
fn an_unsteady_link_is_kept_full_for_fast_and_for_middling_borrowers() {
    for (link_mbit, usual) in [(250.0, HOME), (250.0, HOME / 4.0), (1000.0, HOME), (1000.0, HOME / 4.0)] {
        let history = simulate(300, |_| World { link_mbit, usual, arrivals: 60.0, jitter: 0.15, ..CALM });
        let steady = &history[40..];
        let alone = cost(2048).traffic as f64 / usual;
        assert!(goodput(steady) > 0.9 * link_mbit, "{} of {link_mbit}", goodput(steady));
        assert!(longest_wait(steady) < 3.0 * alone + 4.0, "{} s at {link_mbit}", longest_wait(steady));
    }
}

#[test]
fn a_growing_crowd_of_middling_borrowers_is_not_taken_for_a_full_link() {
    let history = simulate(120, |_| World { link_mbit: 10_000.0, arrivals: 8.0, usual: HOME / 4.0, ..CALM });
    assert!(history.iter().all(|second| second.refused == 0.0 && second.most_held == 0));
}
