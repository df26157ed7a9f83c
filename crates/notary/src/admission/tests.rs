//! The ledger under seeded traffic, in simulated time.

use std::collections::VecDeque;
use std::net::IpAddr;

use blindnotary_session::{Mode, Plan};
use rand::{RngExt, SeedableRng};

use super::*;

pub const ROOMY: Capacity = Capacity { threads: 1, memory: 64 << 30, sessions: 100_000, bandwidth: None };
pub const USUAL: Priority = Priority { is_low: false, is_far: false, waited_ms: 0 };
const LOW: Priority = Priority { is_low: true, waited_ms: 2000, ..USUAL };
const SECONDS: u32 = 120;

pub fn cost(request_len: usize) -> Cost {
    Plan::new(Mode::default(), request_len).unwrap().cost()
}

pub fn owner(tenant: &str, address: u32) -> Owner {
    Owner { tenant: tenant.into(), origin: IpAddr::from(address.to_be_bytes()).into() }
}

/// Reports a session's download as done, for tests in which the link is no limit.
fn deliver(ledger: &mut Admission, slot: Slot) {
    ledger.progress(slot, Progress { delivered: cost(2048).traffic as u64, ..Progress::default() });
}

/// A tenant, its first address, how many addresses it has, and its arrivals a second.
type Source = (&'static str, u32, u32, f64);

/// Each source's admissions a second, and the part of its arrivals refused. Every session takes `work`
/// seconds of a thread on average, every fifth three times that, and lasts two.
fn simulate(capacity: Capacity, work: f64, sources: &[Source]) -> Vec<(f64, f64)> {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut ledger = Admission::new(capacity);
    let mut running = VecDeque::new();
    let mut counts = vec![(0.0, 0.0); sources.len()];
    for ms in 0..SECONDS * 1000 {
        ledger.advance(Duration::from_millis(ms.into()), 0);
        while let Some((_, slot)) = running.pop_front_if(|(end, _)| *end <= ms) {
            ledger.shrink(slot, Duration::from_secs_f64(work * if slot % 5 == 0 { 3.0 } else { 0.5 }));
            ledger.leave(slot, None);
        }
        for (&(tenant, first, addresses, rate), (admitted, refused)) in sources.iter().zip(&mut counts) {
            if rng.random_bool(rate / 1000.0) {
                match ledger.admit(owner(tenant, first + rng.random_range(0..addresses)), cost(2048), USUAL) {
                    Ok(slot) => {
                        deliver(&mut ledger, slot);
                        running.push_back((ms + 2000, slot));
                        *admitted += 1.0;
                    }
                    Err(_) => *refused += 1.0,
                }
            }
        }
        assert!(ledger.memory <= capacity.memory);
    }
    counts
        .iter()
        .map(|(admitted, refused)| (admitted / f64::from(SECONDS), refused / (admitted + refused)))
        .collect()
}

#[test]
fn a_flood_is_cut_to_what_the_machine_really_does() {
    for work in [0.02, 0.05, 0.2] {
        let (rate, _) = simulate(ROOMY, work, &[("a", 0, 1000, 5.0 / work)])[0];
        assert!((0.9..1.05).contains(&(rate * work)), "{rate} a second at {work} s each");
    }
}

#[test]
fn a_flood_is_cut_to_the_bandwidth() {
    let capacity = Capacity { bandwidth: Some(5 * cost(2048).traffic as u64), ..ROOMY };
    let (rate, _) = simulate(capacity, 0.02, &[("a", 0, 1000, 50.0)])[0];
    assert!((4.5..5.0).contains(&rate), "{rate}");
}

#[test]
fn a_new_notary_refuses_nobody_while_its_threads_have_under_a_second_of_work() {
    for threads in [1, 8, 64] {
        let mut ledger = Admission::new(Capacity { threads, ..ROOMY });
        let mut running = VecDeque::new();
        // Six borrowers for each thread come at once, and each is followed by another.
        for tenth in 0..50 {
            ledger.advance(tenth * Duration::from_millis(100), 0);
            for slot in running.drain(..running.len().min(threads)) {
                deliver(&mut ledger, slot);
                ledger.shrink(slot, Duration::from_millis(90));
                ledger.leave(slot, None);
            }
            while running.len() < 6 * threads {
                running.push_back(ledger.admit(owner("a", 1), cost(2048), USUAL).unwrap());
            }
        }
    }
}

#[test]
fn hardly_anyone_is_refused_at_two_thirds_of_capacity() {
    assert!(simulate(ROOMY, 0.05, &[("a", 0, 1, 13.0)])[0].1 < 0.01);
}

#[test]
fn a_flooding_tenant_or_address_keeps_nobody_out() {
    let little_memory = Capacity { threads: 8, memory: 1 << 30, ..ROOMY };
    for (capacity, work) in [(ROOMY, 0.05), (ROOMY, 0.1), (little_memory, 0.05)] {
        // A twentieth of what one thread does.
        let light = 0.05 / work;
        for sources in [
            [("a", 0, 1000, 200.0), ("b", 5000, 1000, light)],
            [("a", 0, 1, 200.0), ("a", 5000, 1000, light)],
            [("a", 0, 1, 200.0), ("b", 0, 1, light)],
        ] {
            let (_, refused) = simulate(capacity, work, &sources)[1];
            assert!(refused < 0.05, "{refused} of {sources:?} with {capacity:?}");
        }
    }
}

#[test]
fn two_flooding_tenants_get_about_the_same() {
    let rates = simulate(ROOMY, 0.05, &[("a", 0, 1000, 200.0), ("b", 5000, 1000, 20.0)]);
    assert!(rates[1].0 > 0.6 * rates[0].0, "{rates:?}");
}

#[test]
fn only_idle_sessions_give_way_and_the_largest_tenants_first() {
    let mut ledger = Admission::new(Capacity { sessions: 4, ..ROOMY });
    let slots =
        ["small", "large", "large", "large"].map(|t| ledger.admit(owner(t, 1), cost(0), USUAL).unwrap());
    assert_eq!(ledger.admit(owner("new", 2), cost(0), USUAL).unwrap_err().reason, Reason::Busy);

    ledger.set_idle(slots[0], true);
    assert!(ledger.admit(owner("large", 2), cost(0), USUAL).is_err());
    ledger.set_idle(slots[2], true);
    ledger.admit(owner("new", 2), cost(0), USUAL).unwrap();
    assert_eq!(ledger.take_orders(), [(slots[2], Order::Evict)]);
}

#[test]
fn the_retry_hint_grows_with_the_crowd_and_has_a_cap() {
    let mut ledger = Admission::new(Capacity { sessions: 1, ..ROOMY });
    ledger.admit(owner("a", 1), cost(0), USUAL).unwrap();
    let hints: Vec<_> =
        (0..3000).map(|_| ledger.admit(owner("a", 1), cost(0), USUAL).unwrap_err().retry_after).collect();
    assert!(hints.is_sorted() && hints[50] < Duration::from_millis(500) && hints[2999] == RETRY.1);
}

#[test]
fn unfinished_sessions_are_advertised_after_their_backlog_has_drained_but_refuse_nobody() {
    let mut ledger = Admission::new(ROOMY);
    let mut slots = Vec::new();
    let mut loads = vec![ledger.load()];
    for second in 1..=100 {
        slots.push(ledger.admit(owner("a", 0), cost(2048), USUAL).unwrap());
        deliver(&mut ledger, slots[slots.len() - 1]);
        ledger.advance(Duration::from_secs(second), 0);
        loads.push(ledger.load());
    }
    assert!(loads.is_sorted_by(|less, more| less < more));
    assert!((Load(500)..Load::FULL).contains(&ledger.load()));

    let (idle, done) = slots.split_at(50);
    idle.iter().for_each(|&slot| ledger.set_idle(slot, true));
    done.iter().for_each(|&slot| ledger.shrink(slot, Duration::from_millis(1)));
    assert_eq!(ledger.load(), Load((1e3 * ledger.usage().held() / OPEN) as u16));
}

#[test]
fn the_retry_hint_is_short_again_soon_after_any_crowd() {
    let mut ledger = Admission::new(Capacity { sessions: 1, ..ROOMY });
    ledger.admit(owner("a", 1), cost(0), USUAL).unwrap();
    (0..100_000).for_each(|_| drop(ledger.admit(owner("a", 1), cost(0), USUAL)));
    ledger.advance(Duration::from_secs(4), 0);
    assert!(
        ledger.admit(owner("a", 1), cost(0), USUAL).unwrap_err().retry_after < Duration::from_millis(600)
    );
}

#[test]
fn a_session_that_has_only_just_rested_gives_way_to_no_newcomer() {
    let mut ledger = Admission::new(Capacity { sessions: 1, ..ROOMY });
    let slot = ledger.admit(owner("a", 1), cost(2048), USUAL).unwrap();
    ledger.rest(slot);
    assert_eq!(ledger.memory, cost(2048).resting as u64);
    assert!(ledger.admit(owner("b", 2), cost(2048), USUAL).is_err());
    ledger.set_idle(slot, true);
    assert!(ledger.admit(owner("b", 2), cost(2048), USUAL).is_ok());
}

#[test]
fn sessions_that_wait_for_a_login_take_little_room_and_never_overfill_it_by_waking() {
    let mut ledger = Admission::new(Capacity { memory: 1 << 30, ..ROOMY });
    let mut waiting = Vec::new();
    for second in 0..300 {
        ledger.advance(Duration::from_secs(second), 0);
        let slot = ledger.admit(owner("a", 1), cost(2048), USUAL).unwrap();
        deliver(&mut ledger, slot);
        ledger.rest(slot);
        ledger.set_idle(slot, second % 2 == 0);
        waiting.push(slot);
    }
    assert_eq!(ledger.sessions(), 300);
    for slot in waiting.into_iter().rev() {
        ledger.wake(slot);
        assert!(!ledger.take_orders().contains(&(slot, Order::Evict)));
        assert!(ledger.memory <= (1 << 30) + cost(2048).memory as u64);
    }
}

#[test]
fn idle_sessions_beyond_half_of_the_room_give_way_to_any_tenant_but_not_to_more_waiting() {
    let mut ledger = Admission::new(Capacity { sessions: 10, ..ROOMY });
    for _ in 0..2 {
        ledger.admit(owner("large", 1), cost(0), USUAL).unwrap();
    }
    let mut idle = Vec::new();
    for small in 2..8 {
        let slot = ledger.admit(owner(&small.to_string(), small), cost(0), LOW).unwrap();
        ledger.set_idle(slot, true);
        idle.push(slot);
    }
    ledger.admit(owner("large", 1), cost(0), USUAL).unwrap();
    assert!(ledger.admit(owner("large", 1), cost(0), LOW).is_err());
    assert_eq!(ledger.take_orders(), []);
    ledger.admit(owner("large", 1), cost(0), USUAL).unwrap();
    assert_eq!(ledger.take_orders(), [(idle[0], Order::Evict)]);
    assert!(ledger.admit(owner("large", 1), cost(0), USUAL).is_err());
}

#[test]
fn a_hello_of_low_priority_leaves_room_for_others_and_hears_of_no_share() {
    let mut ledger = Admission::new(ROOMY);
    let refusal = (0..).find_map(|_| ledger.admit(owner("a", 1), cost(2048), LOW).err()).unwrap();
    let spare = ledger.sessions();
    assert!(spare > 4 && refusal.reason == Reason::Busy);
    while ledger.admit(owner("a", 1), cost(2048), USUAL).is_ok() {}
    assert!(ledger.sessions() >= 2 * spare - 1);
    assert_eq!(ledger.admit(owner("a", 1), cost(2048), LOW).unwrap_err().reason, Reason::Busy);
    assert!(ledger.admit(owner("b", 2), cost(2048), LOW).is_ok());
}

/// A notary at second 3 that has just held sessions back from its link, and the one session that it has left.
fn link_lately_full() -> (Admission, Slot) {
    let mut ledger = Admission::new(Capacity { threads: 8, ..ROOMY });
    let slots: Vec<_> = (0..10).map(|_| ledger.admit(owner("a", 1), cost(2048), USUAL).unwrap()).collect();
    for second in 1..=2 {
        for &slot in &slots {
            ledger.progress(slot, Progress { produced: 0, delivered: second * 500_000, transferring: true });
        }
        ledger.advance(Duration::from_secs(second), 0);
    }
    assert_eq!(ledger.take_orders(), [(slots[8], Order::Hold), (slots[9], Order::Hold)]);
    ledger.advance(Duration::from_secs(3), 0);
    slots[..9].iter().for_each(|&slot| ledger.leave(slot, None));
    assert_eq!(ledger.take_orders(), [(slots[8], Order::Send), (slots[9], Order::Send)]);
    (ledger, slots[9])
}

#[test]
fn low_priority_stays_off_a_link_that_was_lately_full_unless_it_is_nearly_idle() {
    let (mut ledger, last) = link_lately_full();
    let spare = |ledger: &mut Admission| ledger.admit(owner("a", 1), cost(2048), LOW);
    assert!(spare(&mut ledger).is_err() && ledger.load() < Load::FULL);
    ledger.leave(last, None);
    assert!(spare(&mut ledger).is_ok() && spare(&mut ledger).is_err());
    ledger.advance(Duration::from_secs(94), 0);
    assert!(spare(&mut ledger).is_ok());
}

#[test]
fn a_link_that_was_lately_full_takes_a_leftover_who_is_about_to_give_up_or_once_it_sends_little() {
    let (mut ledger, _) = link_lately_full();
    let mut spare = |priority| ledger.admit(owner("a", 1), cost(2048), priority).is_ok();
    assert!(!spare(LOW) && !spare(Priority { waited_ms: 40_000, ..LOW }));
    assert!(spare(Priority { waited_ms: 61_000, ..LOW }), "it is about to give up");
    // Those sessions turn out to be slow by themselves.
    ledger.advance(Duration::from_secs(7), 0);
    assert!(ledger.admit(owner("a", 1), cost(2048), LOW).is_ok());
}

/// At its usual load a notary always owes that much, since sessions take many round trips.
#[test]
fn a_notary_whose_processor_was_full_shows_what_it_has_yet_to_send_but_keeps_no_leftover_out_for_it() {
    let mut ledger = Admission::new(ROOMY);
    let traffic = cost(2048).traffic as u64;
    let mut slots: Vec<_> =
        std::iter::from_fn(|| ledger.admit(owner("a", 1), cost(2048), USUAL).ok()).collect();
    // It sends three sessions' bytes a second, until those of two are left.
    for second in 1..=5 {
        for slot in slots.drain(..3.min(slots.len() - 2)) {
            ledger.progress(slot, Progress { produced: traffic, delivered: traffic, transferring: false });
            ledger.leave(slot, None);
        }
        ledger.advance(Duration::from_secs(second), 0);
    }
    assert_eq!((slots.len(), ledger.usage().processor), (2, 0.0));
    assert!((Load(666)..Load(1000)).contains(&ledger.load()), "{:?}", ledger.load());
    assert!(ledger.admit(owner("a", 1), cost(2048), LOW).is_ok());
}

#[test]
fn a_longer_wait_gets_further_in_and_ahead_but_never_as_far_as_a_small_tenant() {
    let mut ledger = Admission::new(ROOMY);
    // Each of these finds the notary filled by those before it.
    let mut fill = |tenant, priority| {
        let slots = std::iter::from_fn(|| ledger.admit(owner(tenant, 1), cost(2048), priority).ok());
        slots.take(if tenant == "flood" { 1000 } else { 1 }).last().expect("no room")
    };
    let waited = |seconds: u16| Priority { waited_ms: seconds * 1000, ..USUAL };
    let slots = [
        fill("flood", LOW),
        fill("flood", USUAL),
        fill("flood", waited(2)),
        fill("flood", waited(8)),
        fill("flood", waited(65)),
        fill("small", USUAL),
    ];
    assert!(slots.is_sorted_by(|later, sooner| later > sooner), "{slots:?}");
}

#[test]
fn a_far_session_yields_to_near_ones_that_come_soon_after_but_not_for_ever() {
    let mut ledger = Admission::new(ROOMY);
    ledger.admit(owner("a", 1), cost(2048), USUAL).unwrap();
    let far = ledger.admit(owner("a", 1), cost(2048), Priority { is_far: true, ..USUAL }).unwrap();
    let [soon, late] = [2, 4].map(|second| {
        ledger.advance(Duration::from_secs(second), 0);
        ledger.admit(owner("a", 1), cost(2048), USUAL).unwrap()
    });
    assert!(soon < far && far < late);
}

#[test]
fn a_flood_of_sessions_that_end_before_their_backlog_has_drained_leaves_the_reserve_to_others() {
    for finishes in [true, false] {
        let mut ledger = Admission::new(Capacity { threads: 8, bandwidth: Some(6_250_000), ..ROOMY });
        for step in 0..3000 {
            ledger.advance(step * Duration::from_millis(20), 0);
            let mut visit = |owner| {
                let slot = ledger.admit(owner, cost(2048), USUAL).ok()?;
                if finishes {
                    deliver(&mut ledger, slot);
                    ledger.shrink(slot, Duration::from_millis(40));
                }
                ledger.leave(slot, Some(Duration::ZERO));
                Some(())
            };
            visit(owner("big", 1));
            assert!(step % 200 != 199 || visit(owner("small", 2)).is_some(), "at step {step}");
        }
        ledger.advance(Duration::from_secs(70), 0);
        assert_eq!((ledger.tenants.held(&"big".into()), ledger.debts.len()), (0, 0));
    }
}

#[test]
#[should_panic(expected = "the small tenant was refused")]
fn known_issue_a_flood_that_has_waited_long_crowds_out_a_small_tenant_at_its_address() {
    let mut ledger = Admission::new(Capacity { threads: 8, bandwidth: Some(6_250_000), ..ROOMY });
    for step in 0..3000 {
        ledger.advance(step * Duration::from_millis(20), 0);
        let mut visit = |tenant, waited_ms| {
            let slot = ledger.admit(owner(tenant, 1), cost(2048), Priority { waited_ms, ..USUAL }).ok()?;
            deliver(&mut ledger, slot);
            ledger.shrink(slot, Duration::from_millis(40));
            ledger.leave(slot, None);
            Some(())
        };
        visit("big", 30_000);
        assert!(step % 490 != 489 || visit("small", 0).is_some(), "the small tenant was refused");
    }
}

#[test]
fn borrowers_who_wait_for_a_login_evict_none_of_each_other_and_give_way_to_an_active_one() {
    const AHEAD: Priority = Priority { is_low: true, ..USUAL };
    let mut ledger = Admission::new(Capacity { threads: 8, sessions: 10, ..ROOMY });
    let waiting = Vec::from_iter(std::iter::from_fn(|| ledger.admit(owner("a", 1), cost(2048), AHEAD).ok()));
    for &slot in &waiting {
        deliver(&mut ledger, slot);
        ledger.rest(slot);
    }
    ledger.advance(Duration::from_secs(1), 0);
    ledger.admit(owner("a", 1), cost(2048), USUAL).unwrap();
    assert_eq!(ledger.take_orders(), [(waiting[0], Order::Evict)]);

    waiting.iter().for_each(|&slot| ledger.set_idle(slot, true));
    assert!(ledger.admit(owner("a", 1), cost(2048), AHEAD).is_err());
    assert_eq!(ledger.take_orders(), []);
    for _ in 0..3 {
        ledger.admit(owner("b", 2), cost(2048), AHEAD).expect("a small tenant's borrowers may wait too");
    }
}
