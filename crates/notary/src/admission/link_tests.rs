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
    /// By what part the link's rate may differ from `link_mbit`, anew each second.
    jitter: f64,
    /// Whether the notary is told the link's rate of the first second.
    is_stated: bool,
    /// The most acknowledgements that come at once, as they do when a lost packet has been sent again.
    bunch: u64,
    /// By what factor a borrower's own rate may differ from its kind's. It also sways by a third, anew each second.
    spread: Option<f64>,
    /// How many shares of a full link a download gets in its first second, as when TCP probes for room.
    favour: f64,
    /// Whether borrowers dial their servers only once the rest would take 9 s at their mean pace, as real ones do.
    dials_late: bool,
    seed: u64,
}

const CALM: World = World {
    link_mbit: 250.0,
    arrivals: 0.0,
    poor: 0.0,
    usual: HOME,
    jitter: 0.0,
    is_stated: false,
    bunch: 1,
    spread: None,
    favour: 1.0,
    dials_late: false,
    seed: 1,
};

/// What became of the sessions that arrived or ended in one second.
#[derive(Clone, Default)]
struct Second {
    refused: f64,
    shed: u32,
    /// The times from hello to the end, of all but those on poor links.
    waits: Vec<f64>,
    /// The longest of those times, less its wait in line.
    longest_session: f64,
    /// The longest that a server waited for one of them.
    longest_handshake: f64,
    most_paused: usize,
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
    dialled: Option<u32>,
}

impl Session {
    fn rate(&self) -> f64 {
        self.own_rate * self.luck[0] * self.luck[1]
    }
}

/// The link is shared equally among the sessions that may send and can use it.
fn simulate(seconds: usize, world: impl Fn(usize) -> World) -> Vec<Second> {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(world(0).seed);
    let bandwidth = world(0).is_stated.then(|| (world(0).link_mbit * 125e3) as u64);
    let mut ledger = Admission::new(Capacity { threads: 8, bandwidth, ..ROOMY });
    let mut sessions: BTreeMap<Slot, Session> = BTreeMap::new();
    let mut hellos = BTreeMap::new();
    let mut history = vec![Second::default(); seconds];
    let cost = cost(2048);
    let mut luck = 0.0;
    for tick in 0..seconds as u32 * 100 {
        let World { link_mbit, arrivals, poor, usual, jitter, bunch, spread, favour, dials_late, .. } =
            world(tick as usize / 100);
        if tick % 100 == 0 {
            luck = rng.random_range(-1.0..1.0);
        }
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
                    sessions.insert(
                        slot,
                        Session { own_rate, luck, delivered: 0.0, came, began: tick, dialled: None },
                    );
                }
                Order::Refuse(_) => second.refused += 1.0,
                Order::Evict => second.shed += 1,
            }
        }
        let paused = sessions.keys().filter(|slot| ledger.is_paused(**slot)).count();
        second.most_paused = second.most_paused.max(paused);
        let sending = sessions.iter_mut().filter(|(slot, _)| !ledger.is_paused(**slot));
        let mut running: Vec<_> = sending.map(|(_, session)| session).collect();
        for session in running.iter_mut().filter(|it| spread.is_some() && (tick - it.began) % 100 == 0) {
            session.luck[1] = rng.random_range(0.67..1.33);
        }
        let shares = |session: &Session| if tick - session.began < 100 { favour } else { 1.0 };
        running.sort_by(|a, b| (a.rate() / shares(a)).total_cmp(&(b.rate() / shares(b))));
        let mut shares_left: f64 = running.iter().map(|session| shares(session)).sum();
        let mut left = link_mbit * 125e3 * (1.0 + jitter * luck);
        for session in running {
            let rate = session.rate().min(left * shares(session) / shares_left);
            shares_left -= shares(session);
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
            let done = session.delivered / cost.traffic as f64;
            let seconds_left = f64::from(tick - session.began) / 100.0 * (1.0 / done - 1.0);
            if done > SET_UP && (!dials_late || seconds_left <= 9.0) {
                ledger.wake(slot);
                session.dialled.get_or_insert(tick);
            }
            if !transferring {
                let handshake = f64::from(tick - session.dialled.unwrap_or(tick)) / 100.0;
                second.longest_handshake = second.longest_handshake.max(handshake);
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
fn a_flood_on_an_unstated_link_waits_under_five_seconds() {
    for link_mbit in [100.0, 250.0, 1000.0, 2000.0] {
        let history = simulate(120, |_| World { link_mbit, arrivals: 95.0, ..CALM });
        let steady = &history[40..];
        assert!(goodput(steady) > 0.9 * link_mbit, "{} of {link_mbit}", goodput(steady));
        assert!(longest_wait(steady) < 5.0, "waited too long: {} s at {link_mbit}", longest_wait(steady));
        assert!(steady.iter().all(|second| second.shed == 0), "{link_mbit}");
    }
}

#[test]
fn waits_on_an_unstated_link_are_usual_again_soon_after_a_burst() {
    let arrivals = |second| if (20..35).contains(&second) { 30.0 } else { 2.5 };
    let history = simulate(70, |second| World { arrivals: arrivals(second), ..CALM });
    assert!(longest_wait(&history[42..]) < 2.0, "waited too long: {} s", longest_wait(&history[42..]));
    assert!(history[42..].iter().all(|second| second.refused == 0.0));
}

#[test]
fn a_link_that_degrades_and_recovers_is_followed() {
    let link_mbit = |second| if (20..70).contains(&second) { 200.0 } else { 1000.0 };
    let history = simulate(100, |second| World { link_mbit: link_mbit(second), arrivals: 12.0, ..CALM });
    assert!(goodput(&history[45..70]) > 180.0 && longest_session(&history[45..70]) < 25.0);
    assert!(history[80..].iter().all(|second| second.refused == 0.0 && second.most_held == 0));
}

#[test]
fn waits_on_a_link_that_degrades_stay_under_five_seconds() {
    let link_mbit = |second| if (20..70).contains(&second) { 200.0 } else { 1000.0 };
    let history = simulate(100, |second| World { link_mbit: link_mbit(second), arrivals: 12.0, ..CALM });
    assert!(goodput(&history[45..70]) > 180.0);
    assert!(longest_wait(&history[45..70]) < 5.0, "waited too long");
    assert!(history[80..].iter().all(|second| second.refused == 0.0 && second.most_held == 0));
}

#[test]
fn a_flood_does_not_overfill_a_link_that_is_slower_than_its_setting() {
    let link_mbit = |second| if second < 20 { 1000.0 } else { 200.0 };
    let world = World { arrivals: 12.0, is_stated: true, ..CALM };
    let history = simulate(100, |second| World { link_mbit: link_mbit(second), ..world });
    assert!(longest_session(&history) * (1.0 - SET_UP) < 25.0, "admitted more than it can serve in time");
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
fn assert_weak_links_keep_nobody_out(cases: &[(f64, bool)]) {
    for &(weak_arrivals, is_stated) in cases {
        for (usual_arrivals, usual) in [(0.33, HOME), (0.33, 4.0 * HOME), (1.0, HOME / 4.0), (3.0, HOME)] {
            let arrivals = weak_arrivals + usual_arrivals;
            let poor = weak_arrivals / arrivals;
            let world = World { link_mbit: 10_000.0, arrivals, poor, usual, is_stated, ..CALM };
            let history = simulate(300, |_| world);
            let case = format!("{weak_arrivals} weak a second, and {usual_arrivals} at {usual}");
            assert!(
                history.iter().all(|second| second.refused == 0.0 && second.shed == 0),
                "an idle link refused with {case}"
            );
            let delay = longest_wait(&history) - cost(2048).traffic as f64 / usual;
            assert!(delay < 5.0, "{delay} s with {case}");
        }
    }
}

#[test]
fn borrowers_on_weak_links_close_an_idle_notary_to_nobody_if_they_are_few_or_its_rate_is_stated() {
    assert_weak_links_keep_nobody_out(&[(0.25, false), (1.0, true), (4.0, true)]);
}

#[test]
fn hundreds_of_borrowers_on_weak_links_close_an_unstated_link_to_nobody() {
    assert_weak_links_keep_nobody_out(&[(1.0, false), (4.0, false)]);
}

#[test]
fn weak_links_that_acknowledge_in_bunches_are_not_taken_for_a_full_link() {
    for weak_arrivals in [1.0, 4.0] {
        let arrivals = weak_arrivals + 0.33;
        let poor = weak_arrivals / arrivals;
        let world = World { link_mbit: 10_000.0, arrivals, poor, bunch: 4, ..CALM };
        let refused: f64 = simulate(300, |_| world).iter().map(|second| second.refused).sum();
        assert!(refused == 0.0, "an idle link refused {refused} with {weak_arrivals} weak a second");
    }
}

#[test]
fn a_noisy_link_that_slows_under_load_is_soon_seen_to_be_full() {
    for (before, after, arrivals) in
        [(1000.0, 50.0, 6.0), (300.0, 60.0, 4.0), (60.0, 60.0, 4.0), (1000.0, 200.0, 12.0)]
    {
        let link_mbit = |second| if second < 20 { before } else { after };
        let history =
            simulate(120, |second| World { link_mbit: link_mbit(second), arrivals, jitter: 0.35, ..CALM });
        assert!(
            history[20..30].iter().any(|second| second.refused > 0.0),
            "refused nobody at {before} to {after}"
        );
        assert!(
            goodput(&history[60..]) > 0.9 * after && longest_wait(&history[60..]) < 15.0,
            "{before} to {after}"
        );
    }
}

#[test]
fn acknowledgements_that_come_in_bunches_do_not_hide_a_link_that_has_slowed() {
    for (before, after, arrivals) in [(1000.0, 50.0, 6.0), (300.0, 60.0, 4.0)] {
        let link_mbit = |second| if second < 20 { before } else { after };
        let world = World { arrivals, jitter: 0.1, bunch: 4, ..CALM };
        let history = simulate(90, |second| World { link_mbit: link_mbit(second), ..world });
        assert!(history[20..40].iter().any(|second| second.refused > 0.0), "{before} to {after}");
        assert!(goodput(&history[50..]) > 0.9 * after, "{} of {after}", goodput(&history[50..]));
    }
}

#[test]
fn a_link_that_slows_to_20_mbit_keeps_its_goodput() {
    for (before, after, arrivals) in [(1000.0, 50.0, 6.0), (300.0, 60.0, 4.0), (1000.0, 20.0, 6.0)] {
        let link_mbit = |second| if second < 20 { before } else { after };
        let world = World { arrivals, jitter: 0.1, bunch: 4, ..CALM };
        let history = simulate(90, |second| World { link_mbit: link_mbit(second), ..world });
        assert!(history[20..40].iter().any(|second| second.refused > 0.0), "{before} to {after}");
        assert!(
            goodput(&history[50..]) > 0.9 * after,
            "too few proofs: {} of {after}",
            goodput(&history[50..])
        );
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

#[test]
fn a_flood_does_not_stall_a_narrow_link_that_is_unsteady() {
    for (link_mbit, history) in floods(World { jitter: 0.35, ..CALM }, 0.0) {
        let goodput = goodput(&history);
        assert!(goodput > 0.8 * link_mbit, "the link stalled at {goodput} of {link_mbit}");
    }
}

#[test]
fn a_floods_first_sessions_do_not_overfill_a_link_of_100_mbit() {
    assert_first_sessions_are_in_time(100.0);
}

#[test]
#[should_panic(expected = "admitted more than it can serve in time")]
fn known_issue_a_floods_first_sessions_overfill_a_narrow_link() {
    assert_first_sessions_are_in_time(0.0);
}

#[test]
fn a_flood_on_an_unstated_link_of_five_mbit_meets_the_handshakes_deadline() {
    let has_timely_session = |is_stated| {
        let history = simulate(200, |_| World { link_mbit: 5.0, arrivals: 30.0, is_stated, ..CALM });
        history
            .iter()
            .any(|second| !second.waits.is_empty() && second.longest_session * (1.0 - SET_UP) < 25.0)
    };
    assert!(has_timely_session(true));
    assert!(has_timely_session(false), "no session met the handshake's deadline");
}

#[test]
fn a_flood_on_a_narrow_link_meets_the_deadlines_and_keeps_it_full_whatever_rate_is_stated() {
    let worlds = [(1, 1.0, 1, 0.0), (2, 6.0, 2, 0.0), (3, 3.0, 1, 0.15), (4, 1.0, 2, 0.15)]
        .map(|(seed, favour, bunch, jitter)| World { seed, favour, bunch, jitter, dials_late: true, ..CALM });
    for (link_mbit, world) in [5.0, 20.0, 100.0].into_iter().flat_map(|mbit| worlds.map(|it| (mbit, it))) {
        for stated in [0.0, 1.0, 10.0] {
            let history = simulate(240, |second| match second {
                0 => World { link_mbit: stated * link_mbit, is_stated: stated > 0.0, ..world },
                _ => World { link_mbit, arrivals: 12.0, ..world },
            });
            let handshake = history.iter().map(|second| second.longest_handshake).fold(0.0, f64::max);
            let (goodput, session) = (goodput(&history), longest_session(&history));
            assert!(
                handshake < 25.0 && session < 180.0 && goodput > 0.85 * link_mbit,
                "{handshake} s, {session} s, {goodput} of {link_mbit}, stated {stated} times, seed {}",
                world.seed
            );
        }
    }
}

#[test]
fn downloads_are_paused_on_a_full_link_and_only_briefly_where_borrowers_are_slow_by_themselves() {
    let seconds_with_pauses = |link_mbit, arrivals, usual| {
        let history = simulate(120, |_| World { link_mbit, arrivals, usual, dials_late: true, ..CALM });
        history.iter().filter(|second| second.most_paused > 0).count()
    };
    assert!(seconds_with_pauses(5.0, 12.0, HOME) > 15);
    for (arrivals, usual) in [(0.3, POOR), (4.0, POOR), (8.0, 4.0 * POOR), (12.0, HOME)] {
        let seconds = seconds_with_pauses(10_000.0, arrivals, usual);
        assert!(seconds <= 12, "{seconds} s with {arrivals} a second at {usual}");
    }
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

#[test]
fn an_unsteady_link_is_kept_full_and_its_waits_short() {
    for (link_mbit, usual) in [(250.0, HOME), (250.0, HOME / 4.0), (1000.0, HOME), (1000.0, HOME / 4.0)] {
        let history = simulate(300, |_| World { link_mbit, usual, arrivals: 60.0, jitter: 0.15, ..CALM });
        let steady = &history[40..];
        let alone = cost(2048).traffic as f64 / usual;
        assert!(goodput(steady) > 0.9 * link_mbit, "{} of {link_mbit}", goodput(steady));
        assert!(
            longest_wait(steady) < 3.0 * alone + 4.0,
            "waited too long: {} s at {link_mbit}",
            longest_wait(steady)
        );
    }
}

#[test]
fn a_growing_crowd_of_middling_borrowers_is_not_taken_for_a_full_link() {
    let history = simulate(120, |_| World { link_mbit: 10_000.0, arrivals: 8.0, usual: HOME / 4.0, ..CALM });
    assert!(history.iter().all(|second| second.refused == 0.0 && second.most_held == 0));
}

fn longest_session(seconds: &[Second]) -> f64 {
    seconds.iter().map(|second| second.longest_session).fold(0.0, f64::max)
}

#[test]
fn a_flood_keeps_a_stated_link_of_any_rate_full_and_its_sessions_short() {
    for link_mbit in [20.0, 40.0, 100.0, 250.0, 1000.0, 2000.0] {
        let history = simulate(120, |_| World { link_mbit, is_stated: true, arrivals: 95.0, ..CALM });
        assert!(goodput(&history[40..]) > 0.9 * link_mbit, "{} of {link_mbit}", goodput(&history[40..]));
        assert!(longest_session(&history) < 5.0, "{} s at {link_mbit}", longest_session(&history));
    }
}

#[test]
fn a_flood_keeps_an_unstated_link_full_and_its_sessions_within_the_handshakes_deadline() {
    for link_mbit in [40.0, 60.0, 100.0, 250.0, 1000.0] {
        for (jitter, usual) in [(0.0, HOME), (0.35, HOME), (0.15, HOME / 4.0)] {
            let history = simulate(200, |_| World { link_mbit, jitter, usual, arrivals: 30.0, ..CALM });
            assert!(goodput(&history[40..]) > 0.9 * link_mbit, "{} of {link_mbit}", goodput(&history[40..]));
            assert!(longest_session(&history) < 25.0, "{} s at {link_mbit}", longest_session(&history));
        }
    }
}

#[test]
fn a_flood_does_not_overfill_a_link_that_favours_new_downloads_even_if_its_rate_is_stated_too_high() {
    for (is_stated, seed) in [false, true].into_iter().flat_map(|it| (1..=4).map(move |seed| (it, seed))) {
        let world = World { arrivals: 12.0, favour: 6.0, bunch: 2, is_stated, seed, ..CALM };
        let history = simulate(120, |second| match second {
            0 => World { link_mbit: 1000.0, arrivals: 0.0, ..world },
            _ => World { link_mbit: 100.0, ..world },
        });
        let (goodput, longest) = (goodput(&history[30..]), longest_session(&history));
        let case = format!("{goodput} Mbit/s and {longest} s, stated: {is_stated}, seed {seed}");
        assert!(goodput > 85.0 && longest * (1.0 - SET_UP) < 25.0, "{case}");
        assert!(history.iter().all(|second| second.shed == 0), "{case}");
    }
}

#[test]
fn sessions_are_usual_again_soon_after_a_burst_on_a_stated_link() {
    let arrivals = |second| if (20..35).contains(&second) { 30.0 } else { 2.5 };
    let history = simulate(70, |second| World { arrivals: arrivals(second), is_stated: true, ..CALM });
    assert!(longest_session(&history[42..]) < 2.0, "{}", longest_session(&history[42..]));
    assert!(history[42..].iter().all(|second| second.refused == 0.0));
}

#[test]
fn borrowers_of_all_speeds_are_seldom_taken_for_a_full_link() {
    // A dozen slow downloads can all be slower than the last few by chance, and the link then drains once.
    for (arrivals, usual, tolerated) in
        [(1.0, HOME / 8.0, 0.1), (3.0, HOME / 2.0, 0.03), (10.0, HOME / 2.0, 0.03), (10.0, HOME, 0.03)]
    {
        let world = World { link_mbit: 10_000.0, arrivals, usual, spread: Some(4.0), ..CALM };
        let refused: f64 = simulate(300, |_| world).iter().map(|second| second.refused).sum();
        assert!(refused <= tolerated * 300.0 * arrivals, "{refused} of {arrivals} a second at {usual}");
    }
}

#[test]
fn borrowers_of_all_speeds_keep_a_full_link_full() {
    for link_mbit in [100.0, 500.0] {
        let history = simulate(150, |_| World { link_mbit, arrivals: 20.0, spread: Some(4.0), ..CALM });
        let (goodput, wait) = (goodput(&history[30..]), longest_wait(&history[30..]));
        assert!(goodput > 0.9 * link_mbit && wait < 15.0, "{goodput} of {link_mbit}, and {wait} s");
    }
}

/// Twenty downloads stall beside a fast one, and `given_up` of them are. Returns whether a newcomer then starts at once.
fn has_room_beside_stalls(given_up: usize) -> bool {
    let mut ledger = Admission::new(Capacity { threads: 8, ..ROOMY });
    let slots = [(); 21].map(|()| ledger.admit(owner("a", 1), cost(2048), USUAL).unwrap());
    for quarter in 1..=8 {
        ledger.advance(Duration::from_millis(250 * quarter), Runnable::default());
        for (n, &slot) in slots.iter().enumerate() {
            let delivered = ACK_STEP * if n == 0 { 5 * quarter } else { 1 };
            ledger.progress(
                slot,
                Progress { produced: delivered + 4 * ACK_STEP, delivered, transferring: true },
            );
        }
        if quarter == 7 {
            slots[1..=given_up].iter().for_each(|&slot| ledger.leave(slot));
        }
    }
    ledger.admit(owner("a", 1), cost(2048), USUAL).is_ok()
}

#[test]
fn many_downloads_that_stall_and_are_given_up_show_a_full_link_and_two_do_not() {
    assert!(has_room_beside_stalls(2) && !has_room_beside_stalls(5));
}

/// On a link with room for all, a `tenant` sends two borrowers a second who give up their slow downloads after so many
/// ticks. Tenant "b" sends three who stay, at 10 Mbit/s. Returns how many of those are refused once the others have begun.
fn refused_beside_quitters(tenant: &str, patience: u32) -> usize {
    let mut ledger = Admission::new(Capacity { threads: 8, ..ROOMY });
    let (mut quits, mut began, mut refused) = (BTreeMap::new(), BTreeMap::new(), 0);
    for tick in 0..21_000 {
        ledger.advance(tick * TICK, Runnable::default());
        for (is_quitter, is_due) in [(true, tick >= 3000 && tick % 50 == 0), (false, tick * 3 % 100 < 3)] {
            if is_due {
                let owner = owner(if is_quitter { tenant } else { "b" }, tick);
                quits.insert(ledger.ask(request(owner, 0)), is_quitter);
            }
        }
        ledger.serve();
        for (slot, order) in ledger.take_orders() {
            match order {
                Order::Start => _ = began.insert(slot, (tick, 0.0)),
                _ => refused += usize::from(!quits[&slot] && tick >= 3000),
            }
        }
        began.retain(|&slot, (began, bytes)| {
            let (age, is_quitter) = (tick - *began, quits[&slot]);
            if age > 0 && !ledger.is_paused(slot) {
                *bytes += TICK.as_secs_f64() * if is_quitter { POOR } else { HOME / 4.0 };
            }
            let bytes = *bytes;
            let transferring = bytes < cost(2048).traffic as f64;
            if age % 25 == 0 || !transferring {
                let delivered = bytes as u64 / ACK_STEP * ACK_STEP;
                ledger
                    .progress(slot, Progress { produced: delivered + 4 * ACK_STEP, delivered, transferring });
            }
            let stays = transferring && !(is_quitter && age >= patience);
            if !stays {
                ledger.leave(slot);
            }
            stays
        });
    }
    refused
}

#[test]
fn a_tenant_that_gives_up_slow_downloads_keeps_no_other_out() {
    assert_eq!([50, 200, 600, 2000, u32::MAX].map(|ticks| refused_beside_quitters("a", ticks)), [0; 5]);
}

#[test]
#[should_panic(expected = "an idle link refused")]
fn known_issue_borrowers_who_give_up_slow_downloads_keep_their_own_tenant_out() {
    assert_eq!(refused_beside_quitters("b", 200), 0, "an idle link refused");
}

#[test]
fn a_crowd_behind_one_narrow_link_of_its_own_keeps_no_other_address_out() {
    let mut ledger = Admission::new(Capacity { threads: 8, bandwidth: Some(125_000_000), ..ROOMY });
    let mut office = BTreeMap::new();
    for quarter in 1..=120 {
        ledger.advance(Duration::from_millis(250 * quarter), Runnable::default());
        office.extend(ledger.admit(owner("a", 1), cost(2048), USUAL).ok().map(|slot| (slot, 0)));
        // They share 20 Mbit/s.
        let share = 625_000 / office.len() as u64;
        office.retain(|&slot, bytes| {
            *bytes += share;
            let (delivered, transferring) =
                (*bytes / ACK_STEP * ACK_STEP, *bytes < cost(2048).traffic as u64);
            ledger.progress(slot, Progress { produced: delivered + 4 * ACK_STEP, delivered, transferring });
            transferring
        });
    }
    assert!(ledger.admit(owner("a", 1), cost(2048), USUAL).is_err(), "the office's link is full");
    assert!(ledger.admit(owner("a", 2), cost(2048), USUAL).is_ok(), "an idle link has room");
}

fn refuses_among_a_dozen_slow_borrowers(is_stated: bool, seed: u64) -> bool {
    let world = World { link_mbit: 10_000.0, arrivals: 1.0, usual: HOME / 8.0, spread: Some(4.0), ..CALM };
    simulate(300, |_| World { is_stated, seed, ..world }).iter().any(|second| second.refused > 0.0)
}

#[test]
fn a_dozen_slow_borrowers_do_not_pass_for_a_full_link_whose_rate_is_stated() {
    assert!(!(1..=6).any(|seed| refuses_among_a_dozen_slow_borrowers(true, seed)));
}

#[test]
#[should_panic(expected = "an idle link refused")]
fn known_issue_a_dozen_slow_borrowers_can_pass_for_a_full_link() {
    assert!(!(1..=12).any(|seed| refuses_among_a_dozen_slow_borrowers(false, seed)), "an idle link refused");
}

#[test]
fn seven_borrowers_who_download_nothing_leave_room_for_others() {
    let has_room = |bandwidth| {
        let mut ledger = Admission::new(Capacity { threads: 8, bandwidth, ..ROOMY });
        let slots = [(); 7].map(|()| ledger.admit(owner("a", 1), cost(2048), USUAL).unwrap());
        for quarter in 1..=8 {
            ledger.advance(Duration::from_millis(250 * quarter), Runnable::default());
            for slot in slots {
                ledger.progress(slot, Progress { produced: 4 * ACK_STEP, delivered: 0, transferring: true });
            }
        }
        ledger.admit(owner("a", 2), cost(2048), USUAL).is_ok()
    };
    assert!(has_room(Some(1 << 30)));
    assert!(has_room(None), "an idle link has room");
}

/// Ten downloads acknowledge nothing for so many quarters of a second, beside one that gets `pace` bytes a second.
/// Returns whether a newcomer then starts at once.
fn has_room_beside_silence(quarters: u32, pace: f64) -> bool {
    let mut ledger = Admission::new(Capacity { threads: 8, ..ROOMY });
    // They have two addresses, since one keeps no other out.
    let slots =
        [1, 1, 1, 1, 1, 1, 3, 3, 3, 3, 3].map(|at| ledger.admit(owner("a", at), cost(2048), USUAL).unwrap());
    for quarter in 1..=quarters {
        let now = quarter * Duration::from_millis(250);
        ledger.advance(now, Runnable::default());
        for slot in slots {
            let bytes = if slot == slots[0] { pace * now.as_secs_f64() } else { 0.0 };
            let delivered = bytes as u64 / ACK_STEP * ACK_STEP;
            ledger.progress(
                slot,
                Progress { produced: delivered + 4 * ACK_STEP, delivered, transferring: true },
            );
        }
    }
    ledger.admit(owner("b", 2), cost(2048), USUAL).is_ok()
}

#[test]
fn silent_downloads_hold_others_back_at_first_and_then_only_beside_a_slow_one() {
    let paces = [0.0, POOR, HOME / 4.0];
    assert_eq!(paces.map(|pace| has_room_beside_silence(4, pace)), [false; 3]);
    assert_eq!(paces.map(|pace| has_room_beside_silence(5, pace)), [true, false, true]);
}

#[test]
#[should_panic(expected = "an idle link has room")]
fn known_issue_borrowers_who_download_nothing_beside_a_slow_one_hold_up_others() {
    assert!(has_room_beside_silence(32, POOR));
    assert!(has_room_beside_silence(16, POOR), "an idle link has room");
}
