//! The ledger under seeded traffic, in simulated time.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use blindnotary_session::{Mode, Plan};
use rand::{RngExt, SeedableRng};

use super::*;

pub const ROOMY: Capacity = Capacity { threads: 1, memory: 64 << 30, sessions: 100_000, bandwidth: None };
pub const USUAL: Priority = Priority { is_low: false, waited_ms: 0 };
const LOW: Priority = Priority { is_low: true, waited_ms: 2000 };
const SECONDS: u32 = 120;

pub fn cost(request_len: usize) -> Cost {
    Plan::new(Mode::default(), request_len).unwrap().cost()
}

pub fn owner(tenant: &str, address: u32) -> Owner {
    Owner { tenant: tenant.into(), origin: IpAddr::from(address.to_be_bytes()).into() }
}

pub fn request(owner: Owner, waited_s: u64) -> Request {
    let (waited, round_trip) = (Duration::from_secs(waited_s), Duration::ZERO);
    Request { owner, ticket: None, cost: cost(2048), priority: USUAL, waited, round_trip }
}

impl Admission {
    /// For a borrower who won't wait. Fails with the reason for its refusal, or with none if it was put in line.
    pub(super) fn admit(
        &mut self,
        owner: Owner,
        cost: Cost,
        priority: Priority,
    ) -> Result<Slot, Option<Reason>> {
        let slot = self.ask(Request { cost, priority, ..request(owner, 0) });
        match self.orders.pop_if(|(other, _)| *other == slot) {
            Some((_, Order::Refuse(full))) => Err(Some(full.reason)),
            Some(_) => Ok(slot),
            None => {
                self.leave(slot);
                Err(None)
            }
        }
    }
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
    let mut ended = 0;
    let mut source_of = HashMap::new();
    let mut counts = vec![(0.0, 0.0); sources.len()];
    for ms in 0..SECONDS * 1000 {
        ledger.advance(Duration::from_millis(ms.into()), Runnable::default());
        while let Some((_, slot)) = running.pop_front_if(|(end, _)| *end <= ms) {
            ended += 1;
            ledger.shrink(slot, Duration::from_secs_f64(work * if ended % 5 == 0 { 3.0 } else { 0.5 }));
            ledger.leave(slot);
        }
        for (source, &(tenant, first, addresses, rate)) in sources.iter().enumerate() {
            if rng.random_bool(rate / 1000.0) {
                let owner = owner(tenant, first + rng.random_range(0..addresses));
                source_of.insert(ledger.ask(request(owner, 0)), source);
            }
        }
        if ms % TICK.subsec_millis() == 0 {
            ledger.serve();
        }
        for (slot, order) in ledger.take_orders() {
            let (admitted, refused) = &mut counts[source_of[&slot]];
            if order == Order::Start {
                deliver(&mut ledger, slot);
                running.push_back((ms + 2000, slot));
                *admitted += 1.0;
            } else {
                *refused += 1.0;
            }
        }
        assert!(ledger.usage().memory <= 1.0);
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

fn assert_a_new_notary_starts_a_second_of_work_at_once(is_stated: bool) {
    for threads in [1, 8, 64] {
        let mut ledger = Admission::new(Capacity {
            threads,
            bandwidth: is_stated.then_some(threads as u64 * 125_000_000),
            ..ROOMY
        });
        let mut running = VecDeque::new();
        // Six borrowers for each thread come at once, and each is followed by another.
        for tenth in 0..50 {
            ledger.advance(tenth * Duration::from_millis(100), Runnable::default());
            for slot in running.drain(..running.len().min(threads)) {
                deliver(&mut ledger, slot);
                ledger.shrink(slot, Duration::from_millis(90));
                ledger.leave(slot);
            }
            while running.len() < 6 * threads {
                running.push_back(ledger.admit(owner("a", 1), cost(2048), USUAL).expect("kept waiting"));
            }
        }
    }
}

#[test]
fn a_new_notary_refuses_nobody_while_its_threads_have_under_a_second_of_work() {
    assert_a_new_notary_starts_a_second_of_work_at_once(true);
}

#[test]
fn a_new_notary_on_an_unstated_link_starts_its_first_crowd_at_once() {
    assert_a_new_notary_starts_a_second_of_work_at_once(false);
}

#[test]
fn a_session_that_waits_long_for_a_thread_counts_as_load_and_holds_newcomers_back() {
    let mut ledger = Admission::new(ROOMY);
    ledger.advance(TICK, Runnable { count: 1, longest_wait: BURST });
    assert_eq!((ledger.load().wait(), ledger.admit(owner("a", 1), cost(2048), USUAL)), (BURST, Err(None)));
    ledger.advance(2 * TICK, Runnable { count: 1, longest_wait: TICK });
    assert!(ledger.admit(owner("a", 1), cost(2048), USUAL).is_ok());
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
    assert_eq!(ledger.admit(owner("new", 2), cost(0), USUAL).unwrap_err(), Some(Reason::Busy));

    ledger.set_idle(slots[0], true);
    assert!(ledger.admit(owner("large", 2), cost(0), USUAL).is_err());
    ledger.set_idle(slots[2], true);
    ledger.admit(owner("new", 2), cost(0), USUAL).unwrap();
    assert_eq!(ledger.take_orders(), [(slots[2], Order::Evict)]);
}

#[test]
fn a_session_that_has_only_just_rested_gives_way_to_no_newcomer() {
    let mut ledger = Admission::new(Capacity { sessions: 1, ..ROOMY });
    let slot = ledger.admit(owner("a", 1), cost(2048), USUAL).unwrap();
    ledger.rest(slot);
    assert_eq!(ledger.usage().memory, cost(2048).resting as f64 / ROOMY.memory as f64);
    assert!(ledger.admit(owner("b", 2), cost(2048), USUAL).is_err());
    ledger.set_idle(slot, true);
    assert!(ledger.admit(owner("b", 2), cost(2048), USUAL).is_ok());
}

#[test]
fn sessions_that_wait_for_a_login_take_little_room_and_never_overfill_it_by_waking() {
    let mut ledger = Admission::new(Capacity { memory: 1 << 30, ..ROOMY });
    let mut waiting = Vec::new();
    for second in 0..300 {
        ledger.advance(Duration::from_secs(second), Runnable::default());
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
        assert!(ledger.usage().memory <= 1.0 + cost(2048).memory as f64 / f64::from(1 << 30));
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
fn borrowers_who_wait_for_a_login_evict_none_of_each_other_and_give_way_to_an_active_one() {
    const AHEAD: Priority = Priority { is_low: true, ..USUAL };
    let mut ledger = Admission::new(Capacity { threads: 8, sessions: 10, ..ROOMY });
    let waiting = Vec::from_iter(std::iter::from_fn(|| ledger.admit(owner("a", 1), cost(2048), AHEAD).ok()));
    for &slot in &waiting {
        deliver(&mut ledger, slot);
        ledger.rest(slot);
    }
    ledger.advance(Duration::from_secs(1), Runnable::default());
    ledger.admit(owner("a", 1), cost(2048), USUAL).unwrap();
    assert_eq!(ledger.take_orders(), [(waiting[0], Order::Evict)]);

    waiting.iter().for_each(|&slot| ledger.set_idle(slot, true));
    assert!(ledger.admit(owner("a", 1), cost(2048), AHEAD).is_err());
    assert_eq!(ledger.take_orders(), []);
    for _ in 0..3 {
        ledger.admit(owner("b", 2), cost(2048), AHEAD).expect("a small tenant's borrowers may wait too");
    }
}

#[test]
fn a_session_that_keeps_its_seat_is_not_evicted_and_one_that_was_is_told() {
    const AHEAD: Priority = Priority { is_low: true, ..USUAL };
    let mut ledger = Admission::new(Capacity { threads: 8, sessions: 10, ..ROOMY });
    let waiting = Vec::from_iter(std::iter::from_fn(|| ledger.admit(owner("a", 1), cost(2048), AHEAD).ok()));
    for &slot in &waiting {
        deliver(&mut ledger, slot);
        ledger.rest(slot);
        ledger.set_idle(slot, true);
    }
    assert!(ledger.keep_seat(waiting[0]));
    ledger.advance(Duration::from_secs(1), Runnable::default());
    ledger.admit(owner("a", 1), cost(2048), USUAL).unwrap();
    assert_eq!(ledger.take_orders(), [(waiting[1], Order::Evict)]);
    assert!(!ledger.keep_seat(waiting[1]));
}

#[test]
fn sessions_keep_their_seats_only_while_memory_holds_them_all_awake() {
    let cost = cost(2048);
    let memory = (4 * cost.memory + cost.memory / 2) as u64;
    let mut ledger = Admission::new(Capacity { memory, ..ROOMY });
    let resting = Vec::from_iter((0..8).map(|second| {
        ledger.advance(Duration::from_secs(second), Runnable::default());
        let slot = ledger.admit(owner("a", 1), cost, USUAL).unwrap();
        deliver(&mut ledger, slot);
        ledger.rest(slot);
        slot
    }));
    let (kept, others) = resting.split_at(4);
    assert!(kept.iter().all(|&slot| ledger.keep_seat(slot)));
    assert_eq!(ledger.take_orders(), [(others[0], Order::Evict)]);
    assert!(others.iter().all(|&slot| !ledger.keep_seat(slot)));
    for &slot in kept {
        ledger.wake(slot);
        assert!(ledger.usage().memory <= 1.0);
    }
    // A refusal costs no other session its seat.
    assert_eq!(ledger.take_orders(), []);
    ledger.leave(kept[0]);
    assert!(ledger.keep_seat(resting[7]));
}

/// A notary with one thread that has all the work it may start, from the address 0.
fn busy() -> Admission {
    let mut ledger = Admission::new(ROOMY);
    while ledger.admit(owner("first", 0), cost(2048), USUAL).is_ok() {}
    ledger
}

/// Lets the queue run empty, and returns the slots in the order in which they started.
fn starts(ledger: &mut Admission) -> Vec<Slot> {
    let mut started = Vec::new();
    while ledger.waiting() > 0 {
        ledger.advance(ledger.now + TICK, Runnable::default());
        (1..=ledger.hellos).for_each(|slot| deliver(ledger, slot));
        ledger.serve();
        let orders = ledger.take_orders().into_iter();
        started.extend(orders.filter(|(_, order)| *order == Order::Start).map(|(slot, _)| slot));
    }
    started
}

#[test]
fn tenants_take_turns_and_each_is_served_oldest_first() {
    let mut ledger = busy();
    let hellos = [("a", 0), ("a", 9), ("a", 5), ("b", 0), ("b", 1), ("c", 0)];
    let [a0, a9, a5, b0, b1, c0] =
        hellos.map(|(tenant, waited_s)| ledger.ask(request(owner(tenant, 1), waited_s)));
    assert_eq!(starts(&mut ledger), [a9, b1, c0, a5, b0, a0]);
}

#[test]
fn a_tenant_that_has_had_little_passes_those_that_have_had_much_though_their_lines_were_empty() {
    let mut ledger = busy();
    let large = Vec::from_iter((0..24).map(|number| format!("large-{number}")));
    for _ in 0..12 {
        large.iter().for_each(|tenant| _ = ledger.ask(request(owner(tenant, 1), 0)));
        starts(&mut ledger);
    }
    large.iter().for_each(|tenant| _ = ledger.ask(request(owner(tenant, 1), 9)));
    let small = [0, 1].map(|_| ledger.ask(request(owner("small", 2), 0)));
    assert_eq!(starts(&mut ledger)[..2], small);
}

#[test]
fn a_short_wait_is_shared_only_while_the_log_has_seen_no_flood() {
    let passes = |words: &[&[TenantTag]], waited_s| {
        let mut ledger = busy();
        for _ in 0..ledger.sessions() * 2 / 3 {
            ledger.ask(request(owner("second", 2), 0));
            starts(&mut ledger);
        }
        words.iter().for_each(|heavy| ledger.set_heavy((*heavy).into()));
        ledger.ask(request(owner("first", 1), 9));
        let second = ledger.ask(request(owner("second", 2), waited_s));
        starts(&mut ledger)[0] == second
    };
    assert!(!passes(&[&[]], 0) && passes(&[&[]], 4));
    assert!(passes(&[], 0) && passes(&[&[tag("other")]], 0) && passes(&[&[tag("other")], &[]], 0));
}

#[test]
fn a_small_tenant_shares_no_wait() {
    let mut ledger = busy();
    ledger.set_heavy(Arc::default());
    ledger.ask(request(owner("first", 1), 9));
    let small = ledger.ask(request(owner("small", 2), 0));
    assert_eq!(starts(&mut ledger)[0], small);
}

/// Older borrowers come a little faster than they are served, so they fill the line ahead of a newcomer only slowly.
#[test]
fn a_hello_that_has_waited_long_is_served_however_many_older_ones_follow() {
    for ticks_apart in [1, 2, 3, 4] {
        let mut ledger = busy();
        let (mut came, mut refused) = (HashMap::new(), 0);
        for tick in 1..3000 {
            ledger.advance(tick * TICK, Runnable::default());
            for (is_due, waited_s) in [(tick % ticks_apart == 0, 30), (tick % 50 == 1, 0)] {
                let slot =
                    is_due.then(|| ledger.ask(request(owner("a", tick + waited_s as u32 * 1000), waited_s)));
                came.extend(slot.map(|slot| (slot, ledger.now)));
            }
            ledger.serve();
            for (slot, order) in ledger.take_orders() {
                let stay = ledger.now - came[&slot];
                assert!(order == Order::Start || stay <= queue::UNSURE_FOR, "refused after {stay:?}");
                refused += u32::from(order != Order::Start);
            }
            (ledger.hellos.saturating_sub(500)..=ledger.hellos).for_each(|slot| deliver(&mut ledger, slot));
        }
        assert!(refused > 0 || ticks_apart > 2);
    }
}

#[test]
fn a_thousand_tenants_wait_in_no_longer_a_line_than_one_and_are_then_forgotten() {
    let flood = |tenants: u32| {
        let mut ledger = busy();
        (0..1000).for_each(|n| _ = ledger.ask(request(owner(&(n % tenants).to_string(), n), 0)));
        ledger
    };
    let mut many = flood(1000);
    assert!(many.waiting() <= flood(1).waiting() && many.load().wait() > RETRY.1);
    starts(&mut many);
    many.advance(Duration::from_secs(3600), Runnable::default());
    assert!(many.tenants.is_empty());
}

#[test]
fn the_front_of_a_line_is_its_first_borrower_who_is_still_to_be_served() {
    let mut ledger = busy();
    let front = |ledger: &Admission| ["a", "b"].map(|tenant| ledger.front(&tenant.into()).as_secs());
    (1..1000).for_each(|address| _ = ledger.ask(request(owner("a", address), 0)));
    starts(&mut ledger);
    ledger.advance(Duration::from_secs(20), Runnable::default());
    assert_eq!(front(&ledger), [20, 0]);
    ledger.advance(Duration::from_secs(71), Runnable::default());
    assert_eq!(front(&ledger), [0, 0]);
}

#[test]
fn a_far_borrower_passes_only_those_who_came_up_to_two_seconds_before() {
    let mut ledger = busy();
    let [old, recent, near, far] = [(3, 0), (1, 0), (0, 70), (0, 9000)].map(|(waited_s, ms)| {
        let owner = owner("a", 1 + waited_s as u32 + ms as u32);
        ledger.ask(Request { round_trip: Duration::from_millis(ms), ..request(owner, waited_s) })
    });
    assert_eq!(starts(&mut ledger), [old, far, recent, near]);
}

#[test]
fn a_wait_that_no_place_proves_counts_for_nothing() {
    let mut ledger = busy();
    let honest = ledger.ask(request(owner("a", 1), 0));
    let priority = Priority { waited_ms: u16::MAX, ..USUAL };
    let boaster = ledger.ask(Request { priority, ..request(owner("a", 2), 0) });
    assert_eq!(starts(&mut ledger), [honest, boaster]);
}

#[test]
fn a_full_queue_refuses_its_youngest_with_hints_in_order_and_takes_an_older_or_a_small_tenant() {
    let mut ledger = busy();
    (1..1000).for_each(|address| _ = ledger.ask(request(owner("a", address), 0)));
    let hint = |(_, order)| match order {
        Order::Refuse(Full { reason: Reason::Busy, retry_after }) => retry_after,
        other => panic!("{other:?}"),
    };
    let refusals = ledger.take_orders();
    let youngest = refusals[0].0 - 1;
    let hints: Vec<_> = refusals.into_iter().map(hint).collect();
    assert!(hints.is_sorted() && hints[0] < BOUND && hints.last() == Some(&RETRY.1));
    assert!(ledger.load().wait() > RETRY.1, "borrowers are told of the crowd");

    let [older, small] = [("a", 3), ("b", 0)]
        .map(|(tenant, waited_s)| ledger.ask(request(owner(tenant, 2000 + waited_s as u32), waited_s)));
    assert_eq!(Vec::from_iter(ledger.take_orders().iter().map(|(slot, _)| *slot)), [youngest, youngest - 1]);
    assert_eq!(starts(&mut ledger)[..2], [older, small]);
}

#[test]
fn no_hint_outlasts_the_whole_crowd_however_many_tenants_take_turns() {
    let longest_hint = |tenants: u32| {
        let mut ledger = busy();
        for address in 0..300 {
            let tenant = if address % 2 == 0 { 0 } else { address % tenants };
            ledger.ask(request(owner(&tenant.to_string(), address), 0));
        }
        let hint =
            |(_, order)| if let Order::Refuse(full) = order { full.retry_after } else { Duration::ZERO };
        ledger.take_orders().into_iter().map(hint).max().unwrap()
    };
    let (alone, among_many) = (longest_hint(1), longest_hint(23));
    assert!(among_many <= alone && alone < RETRY.1, "{alone:?} and {among_many:?}");
}

#[test]
fn a_hello_that_finds_no_memory_waits_for_it_but_is_answered_before_its_borrower_gives_up() {
    let mut ledger = Admission::new(Capacity { memory: cost(2048).memory as u64, ..ROOMY });
    let [first, second, third] = [1, 2, 3].map(|address| ledger.ask(request(owner("a", address), 0)));
    assert_eq!(ledger.take_orders(), [(first, Order::Start)]);
    ledger.leave(first);
    ledger.advance(LONGEST_HOLD, Runnable::default());
    ledger.serve();
    let refusal = Order::Refuse(Full { reason: Reason::Busy, retry_after: RETRY.0 });
    assert_eq!(ledger.take_orders(), [(second, Order::Start), (third, refusal)]);
}

#[test]
fn a_session_that_outgrows_all_the_memory_is_refused_at_once_and_keeps_no_other_out() {
    let longest = cost(blindnotary_session::MAX_REQUEST);
    for (spare, admitted) in [(0, Err(Some(Reason::Busy))), (1, Ok(()))] {
        let mut ledger = Admission::new(Capacity { memory: longest.memory as u64 - 1 + spare, ..ROOMY });
        let outcome = ledger.admit(owner("a", 1), longest, USUAL);
        assert_eq!(outcome.map(drop), admitted);
        assert!(outcome.is_ok() || ledger.admit(owner("b", 2), cost(2048), USUAL).is_ok());
    }
}

/// A notary has memory for one long request, or for several short ones. Two tenants send short ones that last
/// `short_s`, after a first that lasts `first_s`. The long one comes at 10 s, and asks again when it is told to.
/// Returns the seconds that it waited, and how many of its tenant's short ones started meanwhile.
fn long_request_among_short_ones(first_s: u64, short_s: u64) -> (u64, usize) {
    let long = cost(16_384);
    let mut ledger = Admission::new(Capacity { threads: 8, memory: long.memory as u64, ..ROOMY });
    let came = Duration::from_secs(10);
    let (mut ask_at, mut long_slot, mut passed) = (Some(came), None, 0);
    let (mut ends, mut tenants) = (Vec::new(), HashMap::new());
    for step in 0..5000 {
        let now = step * TICK;
        ledger.advance(now, Runnable::default());
        ends.extract_if(.., |(end, _)| *end <= now).for_each(|(_, slot)| ledger.leave(slot));
        if step % (20 * short_s as u32) == 0 {
            let tenant = ["b", "a"][tenants.len() % 2];
            tenants.insert(ledger.ask(Request { cost: cost(0), ..request(owner(tenant, step), 0) }), tenant);
        }
        if ask_at.take_if(|time| *time <= now).is_some() {
            let hello = Request { cost: long, waited: now - came, ..request(owner("a", u32::MAX), 0) };
            long_slot = Some(ledger.ask(hello));
        }
        ledger.serve();
        for (slot, order) in ledger.take_orders() {
            match order {
                Order::Start if long_slot == Some(slot) => return ((now - came).as_secs(), passed),
                Order::Refuse(full) if long_slot == Some(slot) => ask_at = Some(now + full.retry_after),
                Order::Start => {
                    deliver(&mut ledger, slot);
                    ends.push((now + Duration::from_secs(if step == 0 { first_s } else { short_s }), slot));
                    passed += usize::from(now >= came && tenants[&slot] == "a");
                }
                _ => {}
            }
        }
    }
    panic!("the long request never started among sessions of {short_s} s");
}

#[test]
fn a_long_request_gets_its_memory_once_the_sessions_before_it_have_ended() {
    for short_s in [1, 3, 7, 12, 20] {
        let (waited_s, _) = long_request_among_short_ones(short_s, short_s);
        assert!(waited_s <= 2 * short_s, "{waited_s} s among sessions of {short_s} s");
    }
}

#[test]
fn short_requests_pass_a_long_one_that_must_wait_for_a_slow_session_anyway() {
    let (waited_s, passed) = long_request_among_short_ones(40, 2);
    assert!((30..=32).contains(&waited_s) && passed >= 10, "{passed} passed in {waited_s} s");
}

#[test]
fn a_flood_of_long_requests_reserves_no_memory_out_of_turn() {
    let long = cost(16_384);
    let mut ledger = Admission::new(Capacity { threads: 8, memory: long.memory as u64, ..ROOMY });
    let flood =
        [1, 2, 3].map(|address| ledger.ask(Request { cost: long, ..request(owner("a", address), 30) }));
    let short = ledger.ask(request(owner("b", 4), 0));
    for slot in [flood[0], flood[1], short, flood[2]] {
        ledger.serve();
        assert_eq!(ledger.take_orders(), [(slot, Order::Start)]);
        ledger.leave(slot);
    }
}

#[test]
fn a_hello_of_low_priority_leaves_room_for_others_and_never_waits() {
    let mut ledger = Admission::new(ROOMY);
    let refusal = (0..).find_map(|_| ledger.admit(owner("a", 1), cost(2048), LOW).err()).unwrap();
    let spare = ledger.sessions();
    assert!(spare > 4 && refusal == Some(Reason::Busy));
    while ledger.admit(owner("a", 1), cost(2048), USUAL).is_ok() {}
    assert!(ledger.sessions() >= 2 * spare - 1);
    assert_eq!(ledger.admit(owner("a", 1), cost(2048), LOW), Err(Some(Reason::Busy)));
}

#[test]
fn a_small_tenant_can_prepare_ahead_at_a_full_notary() {
    busy().admit(owner("b", 2), cost(2048), LOW).expect("no room is kept for it");
}

#[test]
fn a_small_tenant_that_prepares_ahead_leaves_every_other_turn_to_those_who_wait() {
    let mut ledger = busy();
    ledger.ask(request(owner("first", 1), 0));
    let admitted = ["b", "c"].map(|tenant| ledger.admit(owner(tenant, 2), cost(2048), LOW).is_ok());
    assert_eq!(admitted, [true, false]);
}

#[test]
fn a_flood_that_has_waited_long_crowds_out_no_small_tenant_at_its_address() {
    let mut ledger = Admission::new(Capacity { threads: 8, bandwidth: Some(6_250_000), ..ROOMY });
    let mut small = None;
    for step in 0..3000 {
        ledger.advance(step * TICK, Runnable::default());
        ledger.ask(request(owner("big", 1), 30));
        if step % 490 == 489 {
            assert_eq!(small.replace(ledger.ask(request(owner("small", 1), 0))), None);
        }
        for (slot, order) in ledger.take_orders() {
            assert!(small.take_if(|small| *small == slot).is_none() || order == Order::Start);
            deliver(&mut ledger, slot);
            ledger.shrink(slot, Duration::from_millis(40));
            ledger.leave(slot);
        }
    }
}

/// Whether each of ten newcomers gets a session, beside a flood whose `n`th hello is `flood(n)` with a place of 69 s.
/// Downloads end at once, as they do where `bandwidth_mbit` is less than the link can carry.
fn newcomers_beside_saved_places(bandwidth: u64, flood: fn(u32) -> Request, tenant: &str) -> Vec<bool> {
    let mut ledger = Admission::new(Capacity { threads: 8, bandwidth: Some(bandwidth), ..ROOMY });
    let mut newcomer = None;
    let mut admitted = Vec::new();
    for step in 0..5500 {
        ledger.advance(step * TICK, Runnable::default());
        ledger.ask(Request { waited: Duration::from_secs(69), ..flood(step) });
        if step > 0 && step % 500 == 0 {
            newcomer = Some(ledger.ask(request(owner(tenant, u32::MAX - step), 0)));
        }
        for (slot, order) in ledger.take_orders() {
            admitted.extend((newcomer == Some(slot)).then_some(order == Order::Start));
            deliver(&mut ledger, slot);
            ledger.shrink(slot, Duration::from_millis(40));
            ledger.leave(slot);
        }
    }
    admitted
}

#[test]
fn saved_places_keep_no_other_tenant_out_though_the_queue_has_room_for_only_one_hello() {
    let usual = |n| request(owner("a", n), 0);
    let large = |n| Request { cost: cost(16_384), ..request(owner("a", n), 0) };
    for flood in [usual, large] {
        let bandwidth = flood(0).cost.traffic as u64 / 3;
        assert_eq!(newcomers_beside_saved_places(bandwidth, flood, "b"), [true; 10]);
    }
}

#[test]
fn saved_places_at_one_address_keep_none_of_its_tenant_out() {
    assert_eq!(newcomers_beside_saved_places(6_250_000, |_| request(owner("a", 1), 0), "a"), [true; 10]);
}

#[test]
fn saved_places_of_one_ticket_at_many_addresses_keep_none_of_its_tenant_out() {
    let flood = |n| Request { ticket: Some("flood".into()), ..request(owner("a", n), 0) };
    assert_eq!(newcomers_beside_saved_places(6_250_000, flood, "a"), [true; 10]);
}

#[test]
fn borrowers_are_served_oldest_first_whether_they_share_a_ticket_or_not() {
    for tickets in [[Some("x"); 3], [Some("x"), Some("y"), None]] {
        let mut ledger = busy();
        let [new, old, middle] = [(0, 0), (1, 9), (2, 5)].map(|(n, waited_s)| {
            ledger.ask(Request {
                ticket: tickets[n].map(Into::into),
                ..request(owner("a", 1 + n as u32), waited_s)
            })
        });
        assert_eq!(starts(&mut ledger), [old, middle, new]);
    }
}

/// Without a ticket's id, a notary can't tell them from a crowd that has really waited.
#[test]
#[should_panic(expected = "the tenant's other borrowers are kept out")]
fn known_issue_saved_places_at_many_addresses_keep_their_own_tenant_out() {
    let admitted = newcomers_beside_saved_places(6_250_000, |n| request(owner("a", n), 0), "a");
    assert!(admitted.contains(&true), "the tenant's other borrowers are kept out");
}

#[test]
fn a_flood_of_sessions_that_end_before_their_backlog_has_drained_leaves_turns_to_others() {
    for finishes in [true, false] {
        let mut ledger = Admission::new(Capacity { threads: 8, bandwidth: Some(6_250_000), ..ROOMY });
        let mut small = None;
        for step in 0..3200 {
            ledger.advance(step * TICK, Runnable::default());
            ledger.ask(request(owner("big", 1), 0));
            if step % 200 == 199 {
                assert_eq!(small.replace(ledger.ask(request(owner("small", 2), 0))), None, "at step {step}");
            }
            for (slot, order) in ledger.take_orders() {
                assert!(small.take_if(|small| *small == slot).is_none() || order == Order::Start);
                if finishes {
                    deliver(&mut ledger, slot);
                    ledger.shrink(slot, Duration::from_millis(40));
                }
                ledger.leave(slot);
            }
        }
        (1..=ledger.hellos).for_each(|slot| ledger.leave(slot));
        ledger.advance(Duration::from_secs(70), Runnable::default());
        assert_eq!((ledger.seats.len(), ledger.queue.bytes(), ledger.seats.unfinished.total()), (0, 0, 0));
        assert_eq!(ledger.downloads.origins.total(), 0);
    }
}

#[test]
fn the_retry_hint_is_short_again_soon_after_any_crowd() {
    let mut ledger = Admission::new(Capacity { sessions: 1, ..ROOMY });
    ledger.admit(owner("a", 1), cost(0), USUAL).unwrap();
    let hello = Request { cost: cost(0), ..request(owner("a", 1), 0) };
    (0..100_000).for_each(|_| _ = ledger.ask(hello.clone()));
    ledger.advance(Duration::from_secs(4), Runnable::default());
    ledger.ask(hello);
    let Some((_, Order::Refuse(full))) = ledger.take_orders().pop() else { panic!("it wasn't refused") };
    assert!(full.retry_after < Duration::from_millis(600));
}

#[test]
fn unfinished_sessions_add_to_the_load_though_they_are_not_downloading() {
    let mut ledger = Admission::new(ROOMY);
    let mut slots = Vec::new();
    let mut loads = vec![ledger.load()];
    for second in 1..=100 {
        slots.push(ledger.admit(owner("a", 0), cost(2048), USUAL).unwrap());
        deliver(&mut ledger, slots[slots.len() - 1]);
        ledger.advance(Duration::from_secs(second), Runnable::default());
        loads.push(ledger.load());
    }
    assert!(loads.is_sorted_by(|less, more| less < more), "the load hides them");
    assert!((Load(500)..Load::FULL).contains(&ledger.load()));

    let (idle, done) = slots.split_at(50);
    idle.iter().for_each(|&slot| ledger.set_idle(slot, true));
    done.iter().for_each(|&slot| ledger.shrink(slot, Duration::from_millis(1)));
    assert_eq!(ledger.load(), Load(0));
}

#[test]
fn a_tenant_that_is_falsely_called_heavy_still_gets_its_share_in_a_flood() {
    let served = |heavy: &[TenantTag]| {
        let mut ledger = Admission::new(ROOMY);
        let (mut tenants, mut served) = (HashMap::new(), [0_u32; 2]);
        for tick in 0..3000 {
            ledger.advance(TICK * tick, Runnable::default());
            ledger.set_heavy(heavy.into());
            let tenant = usize::from(tick % 25 != 0);
            tenants.insert(ledger.ask(request(owner(["a", "b"][tenant], tick), 0)), tenant);
            for (slot, _) in ledger.take_orders().into_iter().filter(|(_, order)| *order == Order::Start) {
                deliver(&mut ledger, slot);
                ledger.shrink(slot, Duration::from_millis(200));
                ledger.leave(slot);
                served[tenants[&slot]] += 1;
            }
        }
        served
    };
    // It asks 120 times, and the notary serves 300.
    for heavy in [&[][..], &[tag("a")], &[tag("b")]] {
        let [victim, flood] = served(heavy);
        assert!(victim >= 108 && flood > 150, "{victim} {flood}");
    }
}
