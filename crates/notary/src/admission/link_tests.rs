//! The ledger on a link that sessions share, in simulated time.

use std::collections::BTreeMap;

use blindnotary_wire::ACK_STEP;
use rand::{RngExt, SeedableRng};

use super::tests::{ROOMY, USUAL, cost, owner, request};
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
    /// By what factor a borrower's own rate may differ from its kind's. It also sways by a third, anew each second.
    spread: Option<f64>,
}

const CALM: World = World { link_mbit: 250.0, arrivals: 0.0, poor: 0.0, usual: HOME, spread: None };

/// What became of the sessions that arrived or ended in one second.
#[derive(Clone, Default)]
struct Second {
    refused: f64,
    shed: u32,
    /// The times from hello to the end, of all but those on poor links.
    waits: Vec<f64>,
    /// The longest of those times, less its wait in line.
    longest_session: f64,
    most_held: usize,
    sick: bool,
}

struct Session {
    own_rate: f64,
    /// The factors on that rate: the lasting one, and this second's.
    luck: [f64; 2],
    delivered: f64,
    came: u32,
    began: u32,
}

impl Session {
    fn rate(&self) -> f64 {
        self.own_rate * self.luck[0] * self.luck[1]
    }
}

/// The link is shared equally among the sessions that may send and can use it. The notary is told its first rate.
fn simulate(seconds: usize, world: impl Fn(usize) -> World) -> Vec<Second> {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let bandwidth = (world(0).link_mbit * 125e3) as u64;
    let mut ledger = Admission::new(Capacity { threads: 8, bandwidth, ..ROOMY });
    let mut sessions: BTreeMap<Slot, Session> = BTreeMap::new();
    let mut hellos = BTreeMap::new();
    let mut history = vec![Second::default(); seconds];
    let cost = cost(2048);
    for tick in 0..seconds as u32 * 100 {
        let World { link_mbit, arrivals, poor, usual, spread } = world(tick as usize / 100);
        let second = &mut history[tick as usize / 100];
        ledger.advance(tick * TICK, Runnable::default());
        if rng.random_bool(arrivals / 100.0) {
            let own_rate = if rng.random_bool(poor) { POOR } else { usual };
            hellos.insert(ledger.ask(request(owner("a", 1), 0)), (own_rate, tick));
        }
        ledger.serve();
        for (slot, order) in ledger.take_orders() {
            match order {
                Order::Start => {
                    let (own_rate, came) = hellos[&slot];
                    let luck = [spread.map_or(1.0, |spread| spread.powf(rng.random_range(-1.0..1.0))), 1.0];
                    sessions.insert(slot, Session { own_rate, luck, delivered: 0.0, came, began: tick });
                }
                Order::Refuse(_) => second.refused += 1.0,
                Order::Evict => second.shed += 1,
            }
        }
        let mut running: Vec<_> = sessions.values_mut().collect();
        for session in running.iter_mut().filter(|it| spread.is_some() && (tick - it.began) % 100 == 0) {
            session.luck[1] = rng.random_range(0.67..1.33);
        }
        running.sort_by(|a, b| a.rate().total_cmp(&b.rate()));
        let mut left = link_mbit * 125e3;
        for (others, session) in (1..=running.len()).rev().zip(running) {
            let rate = session.rate().min(left / others as f64);
            left -= rate;
            session.delivered += rate * TICK.as_secs_f64();
        }
        sessions.retain(|&slot, session| {
            let transferring = session.delivered < cost.traffic as f64;
            if (tick - session.began) % 25 == 0 || !transferring {
                let delivered = session.delivered as u64 / ACK_STEP * ACK_STEP;
                ledger
                    .progress(slot, Progress { produced: delivered + 4 * ACK_STEP, delivered, transferring });
            }
            if session.delivered > SET_UP * cost.traffic as f64 {
                ledger.wake(slot);
            }
            if !transferring {
                ledger.shrink(slot, Duration::from_millis(40));
                ledger.leave(slot);
                if session.own_rate == usual {
                    second.longest_session =
                        second.longest_session.max(f64::from(tick - session.began) / 100.0);
                }
                second
                    .waits
                    .extend((session.own_rate == usual).then_some(f64::from(tick - session.came) / 100.0));
            }
            transferring
        });
        second.most_held = second.most_held.max(ledger.waiting());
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
    // With half of them poor, they take half of the bytes.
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
fn borrowers_who_are_all_slow_lose_no_session() {
    for (usual, arrivals) in [(POOR, 0.3), (POOR, 1.0), (POOR, 4.0), (4.0 * POOR, 2.0), (4.0 * POOR, 8.0)] {
        let history = simulate(300, |_| World { link_mbit: 10_000.0, arrivals, usual, ..CALM });
        assert!(history.iter().all(|second| second.shed == 0), "{arrivals} a second at {usual}");
    }
}

/// A weak link takes 50 s, so there are 12 to 200 of them at once.
#[test]
fn hundreds_of_borrowers_on_weak_links_close_an_idle_notary_to_nobody() {
    for weak_arrivals in [0.25, 1.0, 4.0] {
        for (usual_arrivals, usual) in [(0.33, HOME), (0.33, 4.0 * HOME), (1.0, HOME / 4.0), (3.0, HOME)] {
            let arrivals = weak_arrivals + usual_arrivals;
            let world =
                World { link_mbit: 10_000.0, arrivals, poor: weak_arrivals / arrivals, usual, ..CALM };
            let history = simulate(300, |_| world);
            let case = format!("{weak_arrivals} weak a second, and {usual_arrivals} at {usual}");
            assert!(
                history.iter().all(|second| second.refused == 0.0 && second.shed == 0),
                "refused with {case}"
            );
            let delay = longest_wait(&history) - cost(2048).traffic as f64 / usual;
            assert!(delay < 5.0, "{delay} s with {case}");
        }
    }
}

#[test]
#[should_panic(expected = "admitted more than it can serve in time")]
fn known_issue_a_flood_overfills_a_link_that_is_slower_than_its_setting() {
    let link_mbit = |second| if second < 20 { 1000.0 } else { 200.0 };
    let history = simulate(100, |second| World { link_mbit: link_mbit(second), arrivals: 12.0, ..CALM });
    assert!(longest_session(&history) * (1.0 - SET_UP) < 25.0, "admitted more than it can serve in time");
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
        ledger.advance(Duration::from_secs(second), Runnable::default());
        for slot in slots {
            ledger.progress(
                slot,
                Progress { produced: 1 << 22, delivered: second * 40_000, transferring: true },
            );
        }
        assert!(!ledger.is_link_sick());
    }
}

fn longest_session(seconds: &[Second]) -> f64 {
    seconds.iter().map(|second| second.longest_session).fold(0.0, f64::max)
}

#[test]
fn a_flood_keeps_a_link_of_any_rate_full_and_its_sessions_short() {
    for link_mbit in [20.0, 40.0, 100.0, 250.0, 1000.0, 2000.0] {
        let history = simulate(120, |_| World { link_mbit, arrivals: 95.0, ..CALM });
        assert!(goodput(&history[40..]) > 0.9 * link_mbit, "{} of {link_mbit}", goodput(&history[40..]));
        assert!(longest_session(&history) < 5.0, "{} s at {link_mbit}", longest_session(&history));
    }
}

#[test]
fn sessions_are_usual_again_soon_after_a_burst() {
    let arrivals = |second| if (20..35).contains(&second) { 30.0 } else { 2.5 };
    let history = simulate(70, |second| World { arrivals: arrivals(second), ..CALM });
    assert!(longest_session(&history[42..]) < 2.0, "{}", longest_session(&history[42..]));
    assert!(history[42..].iter().all(|second| second.refused == 0.0));
}

#[test]
fn borrowers_of_all_speeds_keep_a_full_link_full() {
    for link_mbit in [100.0, 500.0] {
        let history = simulate(150, |_| World { link_mbit, arrivals: 20.0, spread: Some(4.0), ..CALM });
        let (goodput, wait) = (goodput(&history[30..]), longest_wait(&history[30..]));
        assert!(goodput > 0.9 * link_mbit && wait < 15.0, "{goodput} of {link_mbit}, and {wait} s");
    }
}

#[test]
fn a_dozen_slow_borrowers_do_not_pass_for_a_full_link() {
    let world = World { link_mbit: 10_000.0, arrivals: 1.0, usual: HOME / 8.0, spread: Some(4.0), ..CALM };
    assert!(simulate(300, |_| world).iter().all(|second| second.refused == 0.0));
}

#[test]
fn seven_borrowers_who_download_nothing_leave_room_for_others() {
    let mut ledger = Admission::new(Capacity { threads: 8, bandwidth: 1 << 30, ..ROOMY });
    let slots = [(); 7].map(|()| ledger.admit(owner("a", 1), cost(2048), USUAL).unwrap());
    for quarter in 1..=8 {
        ledger.advance(Duration::from_millis(250 * quarter), Runnable::default());
        for slot in slots {
            ledger.progress(slot, Progress { produced: 4 * ACK_STEP, delivered: 0, transferring: true });
        }
    }
    assert!(ledger.admit(owner("a", 2), cost(2048), USUAL).is_ok());
}
