//! The chooser against nodes that answer after a set time.

use super::{Purpose::*, *};

const MS: Duration = Duration::from_millis(1);
const PATIENCE: Duration = Duration::from_secs(15);

/// A node as the borrower finds it.
#[derive(Clone)]
struct Fake {
    address: String,
    region: String,
    /// None if it is silent.
    dial_ms: Option<u32>,
    reply: Reply,
}

/// `each` nodes for every dial time, in a region of their own.
fn fleet(each: usize, dial_ms: &[u32]) -> Vec<Fake> {
    let node = |(region, &ms), index| {
        let name = format!("n{region}-{index}");
        let reply = Reply { name: name.clone(), ..Reply::default() };
        Fake { address: format!("{name}:1"), region: format!("r{region}"), dial_ms: Some(ms), reply }
    };
    dial_ms.iter().enumerate().flat_map(|region| (0..each).map(move |index| node(region, index))).collect()
}

fn list(nodes: &[Fake], labelled: bool) -> Vec<String> {
    let entry = |node: &Fake| {
        if labelled { format!("{}={}", node.region, node.address) } else { node.address.clone() }
    };
    nodes.iter().map(entry).collect()
}

fn peer(node: &Fake, load: u16) -> Peer {
    Peer { name: node.reply.name.clone(), addr: node.address.clone(), region: None, load: Load(load) }
}

struct Borrower {
    chooser: Chooser,
    now: Duration,
    dials: usize,
    /// How long a dial to a dead node takes.
    fails_after_ms: u32,
}

impl Borrower {
    fn new(listed: &[String], memory: &Memory, seed: u64) -> Self {
        Self {
            chooser: Chooser::new(listed, memory.clone(), seed, Duration::ZERO),
            now: Duration::ZERO,
            dials: 0,
            fails_after_ms: 8000,
        }
    }

    fn cold(nodes: &[Fake], labelled: bool, seed: u64) -> Self {
        Self::new(&list(nodes, labelled), &Memory::default(), seed)
    }

    fn fixed(nodes: &[Fake]) -> Self {
        Self {
            chooser: Chooser::fixed(&list(nodes, false), Memory::default(), Duration::ZERO),
            now: Duration::ZERO,
            dials: 0,
            fails_after_ms: 8000,
        }
    }

    fn find<'n>(&mut self, purpose: Purpose, nodes: &'n [Fake]) -> Result<&'n Fake, GiveUp> {
        self.run(&mut Search::new(purpose, PATIENCE), nodes)
    }

    fn run<'n>(&mut self, search: &mut Search, nodes: &'n [Fake]) -> Result<&'n Fake, GiveUp> {
        let at = |address: &str| nodes.iter().find(|node| node.address == address).unwrap();
        let mut pending: Vec<(Duration, &Fake)> = Vec::new();
        loop {
            match search.next(&mut self.chooser, self.now) {
                Step::Dial(address) => {
                    self.dials += 1;
                    pending.push((
                        self.now + MS * at(&address).dial_ms.unwrap_or(self.fails_after_ms),
                        at(&address),
                    ));
                    pending.sort_by_key(|(time, _)| *time);
                }
                Step::Wait(Some(until)) if until < pending[0].0 => self.now = until,
                Step::Wait(_) => {
                    let (time, node) = pending.remove(0);
                    self.now = time;
                    match node.dial_ms {
                        Some(_) => search.answered(&mut self.chooser, &node.address, &node.reply, time),
                        None => search.failed(&mut self.chooser, &node.address, false, time),
                    }
                }
                Step::Rest(until) => (self.now, pending) = (until, Vec::new()),
                Step::Take(address) => return Ok(at(&address)),
                Step::GiveUp(why) => return Err(why),
            }
        }
    }

    /// Asks for a session until a node `admits`. Returns that node, and how many hellos it took.
    fn ask<'n>(
        &mut self,
        nodes: &'n [Fake],
        admits: impl Fn(&Fake, Duration) -> bool,
    ) -> (Option<&'n Fake>, u32) {
        let mut search = Search::new(Session, PATIENCE);
        let mut hellos = 0;
        while let Ok(node) = self.run(&mut search, nodes) {
            assert!(!self.chooser.is_resting(&node.address, self.now), "a hint was ignored");
            hellos += 1;
            self.now += MS * node.dial_ms.unwrap() / 2;
            if admits(node, self.now) {
                return (Some(node), hellos);
            }
            let hint = self.refuse(node, Reason::Busy, 500);
            search.refused(&self.chooser, hint, self.now);
        }
        (None, hellos)
    }

    fn refuse(&mut self, node: &Fake, reason: Reason, hint_ms: u32) -> Duration {
        let refusal = Refusal { reason, retry_after_ms: Some(hint_ms), others: Vec::new(), place: None };
        self.chooser.refused(&node.address, &refusal, self.now)
    }
}

#[test]
fn a_cold_borrower_finds_its_region_in_a_short_plain_list_or_a_long_labelled_one() {
    for (each, labelled, longest_ms, most_dials) in [(3, false, 200, 15), (200, true, 80, 10)] {
        let nodes = fleet(each, &[380, 240, 80, 480, 300]);
        for seed in 0..50 {
            let mut borrower = Borrower::cold(&nodes, labelled, seed);
            assert_eq!(borrower.find(Session, &nodes).unwrap().region, "r2");
            assert!(borrower.now <= MS * longest_ms && borrower.dials <= most_dials);
        }
    }
}

#[test]
fn a_fleet_that_is_all_near_costs_three_dials_and_borrowers_spread_over_it() {
    let nodes = fleet(1000, &[80]);
    let chosen = (0..50).map(|seed| {
        let mut borrower = Borrower::cold(&nodes, false, seed);
        let node = borrower.find(Session, &nodes).unwrap();
        assert_eq!(borrower.dials, 3);
        &node.address
    });
    assert!(chosen.collect::<std::collections::HashSet<_>>().len() > 40);
}

#[test]
fn a_greeting_leads_from_one_far_address_to_a_near_region() {
    let mut nodes = fleet(1, &[300, 400, 80]);
    nodes[0].reply.others =
        nodes[1..].iter().map(|node| Peer { region: Some(node.region.clone()), ..peer(node, 0) }).collect();
    assert_eq!(Borrower::cold(&nodes[..1], false, 0).find(Session, &nodes).unwrap().region, "r2");
}

#[test]
fn a_second_proof_dials_only_its_region_and_leaves_that_when_it_is_lost() {
    let mut nodes = fleet(20, &[240, 80, 380]);
    let (listed, memory) = (list(&nodes, true), Memory::default());
    Borrower::new(&listed, &memory, 0).find(Session, &nodes).unwrap();
    let mut second = Borrower::new(&listed, &memory, 1);
    assert_eq!((second.find(Session, &nodes).unwrap().region.as_str(), second.dials), ("r1", 2));

    nodes[20..40].iter_mut().for_each(|node| node.dial_ms = None);
    let mut third = Borrower::new(&listed, &memory, 2);
    assert_eq!(third.find(Session, &nodes).unwrap().region, "r0");
    assert!(third.now < 600 * MS, "{:?}", third.now);
}

#[test]
fn a_failure_ahead_of_a_login_is_remembered_only_if_the_notary_could_have_guessed() {
    let nodes = fleet(2, &[80]);
    for could_guess in [false, true] {
        let memory = Memory::default();
        let mut borrower = Borrower::new(&list(&nodes, false), &memory, 0);
        borrower.chooser.await_login();
        let node = borrower.find(Session, &nodes).unwrap();
        if could_guess {
            borrower.chooser.mark_used(&node.reply.name);
        }
        borrower.chooser.doubt(&node.address, borrower.now);
        assert_eq!(memory.recall(&node.address, borrower.now).doubted_until.is_some(), could_guess);
    }
}

#[test]
fn a_notary_that_failed_one_proof_is_passed_over_by_the_next_for_a_minute() {
    let nodes = fleet(2, &[80]);
    let (listed, memory) = (list(&nodes, false), Memory::default());
    Borrower::new(&listed, &memory, 0).chooser.doubt(&nodes[0].address, Duration::ZERO);
    for seed in 0..20 {
        assert_eq!(
            Borrower::new(&listed, &memory, seed).find(Session, &nodes).unwrap().address,
            nodes[1].address
        );
    }
    assert!(Borrower::new(&listed[..1], &memory, 0).find(Session, &nodes).is_ok());
    assert!(memory.recall(&nodes[0].address, 61_000 * MS).doubted_until.is_none());
}

#[test]
fn load_decides_among_near_notaries_but_sends_nobody_far() {
    let mut nodes = fleet(2, &[80, 240]);
    (nodes[0].reply.load, nodes[1].reply.load, nodes[1].dial_ms) = (Load(900), Load(800), Some(95));
    for seed in 0..20 {
        assert_eq!(
            Borrower::cold(&nodes, true, seed).find(Session, &nodes).unwrap().address,
            nodes[1].address
        );
    }
}

#[test]
fn only_an_open_list_grows_and_leads_to_a_lighter_notary() {
    let mut nodes = fleet(3, &[80]);
    nodes[0].reply.others = vec![peer(&nodes[1], 600), peer(&nodes[2], 100)];
    for (load, open, chosen) in [(700, true, 2), (200, true, 0), (700, false, 0)] {
        nodes[0].reply.load = Load(load);
        let mut borrower =
            if open { Borrower::cold(&nodes[..1], false, 0) } else { Borrower::fixed(&nodes[..1]) };
        assert_eq!(borrower.find(Session, &nodes).unwrap().address, nodes[chosen].address);
    }
}

#[test]
fn a_crowded_region_is_left_but_only_for_room_and_not_if_it_is_barely_full_or_has_a_closed_notary() {
    for (reason, hint_ms, far_load, labelled, expected) in [
        (Reason::Busy, 2500, 100, true, "r1"),
        (Reason::Busy, 2500, 100, false, "r1"),
        (Reason::Busy, 2500, 2000, true, "r0"),
        (Reason::Busy, 250, 100, true, "r0"),
        (Reason::Draining, 2500, 100, true, "r0"),
    ] {
        let mut nodes = fleet(3, &[80, 300]);
        nodes[..3].iter_mut().for_each(|node| node.reply.load = Load::FULL);
        nodes[3..].iter_mut().for_each(|node| node.reply.load = Load(far_load));
        let others: Vec<_> = nodes.iter().map(|node| peer(node, node.reply.load.0)).collect();
        nodes.iter_mut().for_each(|node| node.reply.others = others.clone());
        let mut full = fleet(3, &[80, 300]);
        full.iter_mut().for_each(|node| node.reply.load = Load::FULL);
        for seed in 0..20 {
            let mut borrower = Borrower::cold(&nodes, labelled, seed);
            let first = borrower.find(Session, &nodes).unwrap();
            borrower.refuse(first, reason, hint_ms);
            let second = borrower.find(Session, &nodes).unwrap();
            assert_eq!([&*first.region, &*second.region], ["r0", expected], "{seed} {hint_ms} {labelled}");
            assert!(borrower.now < 2000 * MS, "{:?}", borrower.now);

            // Once no region has room, the borrower is back in its own.
            let others = nodes.iter().map(|node| peer(node, node.reply.load.max(Load::FULL).0)).collect();
            let refusal = Refusal { reason, retry_after_ms: Some(hint_ms), others, place: None };
            borrower.chooser.refused(&second.address, &refusal, borrower.now);
            let third = borrower.find(Session, &full).unwrap();
            assert_eq!(third.region, "r0", "{seed} {hint_ms} {labelled}");
        }
    }
}

#[test]
fn a_region_that_looks_idle_and_refuses_all_the_same_is_left_too() {
    let mut nodes = fleet(3, &[80, 300]);
    let others: Vec<_> = nodes.iter().map(|node| peer(node, 0)).collect();
    nodes.iter_mut().for_each(|node| node.reply.others = others.clone());
    let mut borrower = Borrower::cold(&nodes, true, 0);
    let (node, hellos) = borrower.ask(&nodes, |node, _| node.region == "r1");
    assert!(node.is_some() && hellos <= 5 && borrower.now < 4000 * MS, "{hellos} {:?}", borrower.now);
}

#[test]
fn a_hint_keeps_a_borrower_from_other_notaries_only_as_far_as_a_second_agrees() {
    for (rivals_load, rest_ms) in [(1900, 80), (6000, 6000), (30_000, 9000)] {
        let mut nodes = fleet(2, &[80]);
        (nodes[0].reply.load, nodes[1].reply.load) = (Load(1000), Load(rivals_load));
        let mut borrower = Borrower::cold(&nodes, true, 0);
        let mut search = Search::new(Session, PATIENCE);
        let node = borrower.run(&mut search, &nodes).unwrap();
        let (hint, refused_at) = (borrower.refuse(node, Reason::Busy, 9000), borrower.now);
        search.refused(&borrower.chooser, hint, refused_at);
        borrower.run(&mut search, &nodes).unwrap();
        assert_eq!(borrower.now - refused_at, MS * rest_ms);
    }
}

#[test]
fn a_displaced_borrower_goes_farther_only_for_a_queue_that_costs_more_than_the_way() {
    for dial_ms in [[240, 340], [380, 480]] {
        for (load, region) in [(Load(500), "r0"), (Load(1900), "r1")] {
            let mut nodes = fleet(3, &dial_ms);
            nodes[..3].iter_mut().for_each(|node| node.reply.load = load);
            assert_eq!(Borrower::cold(&nodes, true, 0).find(Session, &nodes).unwrap().region, region);
        }
    }
}

#[test]
fn a_spare_is_sought_beyond_a_large_region_that_has_lost_the_log() {
    let mut nodes = fleet(40, &[80, 300]);
    let others: Vec<_> = nodes.iter().map(|node| peer(node, 0)).collect();
    nodes.iter_mut().for_each(|node| node.reply.others = others.clone());
    let mut borrower = Borrower::cold(&nodes, true, 0);
    let first = borrower.find(Session, &nodes).unwrap();
    borrower.chooser.cover(&first.reply.name);
    nodes[..40].iter_mut().for_each(|node| node.reply.load = Load::CLOSED);
    assert_eq!(borrower.find(Spare, &nodes).unwrap().region, "r1");
}

#[test]
fn a_spare_is_sought_in_every_region_at_once_and_taken_nearby_if_it_can_be() {
    for (is_lost, region, dial_ms) in [(false, "r0", 80), (true, "r2", 380)] {
        let mut nodes = fleet(20, &[80, 480, 380]);
        let mut borrower = Borrower::cold(&nodes, true, 0);
        let first = borrower.find(Session, &nodes).unwrap().reply.name.clone();
        borrower.chooser.cover(&first);
        nodes[..20].iter_mut().filter(|_| is_lost).for_each(|node| node.dial_ms = None);
        let began = borrower.now;
        assert_eq!(borrower.find(Spare, &nodes).unwrap().region, region);
        assert_eq!(borrower.now - began, dial_ms * MS);
    }
}

#[test]
fn a_far_borrower_goes_twice_as_far_only_to_avoid_a_full_region() {
    for (load, region) in [(Load(1500), "r0"), (Load(4000), "r1")] {
        let mut nodes = fleet(3, &[240, 480]);
        nodes[..3].iter_mut().for_each(|node| node.reply.load = load);
        assert_eq!(Borrower::cold(&nodes, true, 0).find(Session, &nodes).unwrap().region, region);
    }
}

#[test]
fn in_a_full_fleet_a_far_borrower_gets_about_as_many_tries_as_a_near_one() {
    let [near, far] = [[80, 380], [400, 480]].map(|dial_ms| {
        let nodes = fleet(3, &dial_ms);
        let mut borrower = Borrower::cold(&nodes, true, 0);
        let (_, hellos) = borrower.ask(&nodes, |_, _| false);
        assert!(borrower.now < PATIENCE + 1000 * MS);
        hellos
    });
    assert!(far >= 18 && near <= far + 3, "{near} and {far}");
}

#[test]
fn a_used_notary_waits_behind_a_busy_one_but_not_behind_a_dead_one() {
    let mut nodes = fleet(2, &[10]);
    let mut borrower = Borrower::fixed(&nodes);
    borrower.find(Session, &nodes).unwrap();
    borrower.chooser.mark_used("n0-0");
    borrower.refuse(&nodes[1], Reason::Busy, 5000);
    assert_eq!(borrower.find(Lookup, &nodes).unwrap().reply.name, "n0-0");
    assert_eq!(borrower.find(Session, &nodes).unwrap().reply.name, "n0-1");
    assert!(borrower.now > 5000 * MS);

    nodes[1].dial_ms = None;
    assert_eq!(borrower.find(Session, &nodes).unwrap().reply.name, "n0-0");
}

#[test]
fn a_used_notary_waits_behind_one_that_it_calls_closed_until_that_one_agrees() {
    let mut nodes = fleet(2, &[10]);
    nodes[0].reply.others = vec![peer(&nodes[1], Load::CLOSED.0)];
    let mut borrower = Borrower::cold(&nodes[..1], false, 0);
    borrower.find(Session, &nodes).unwrap();
    borrower.chooser.mark_used("n0-0");
    assert_eq!(borrower.find(Session, &nodes).unwrap().reply.name, "n0-1");
    borrower.refuse(&nodes[1], Reason::Draining, 5000);
    assert_eq!(borrower.find(Session, &nodes).unwrap().reply.name, "n0-0");
}

#[test]
fn a_second_address_does_not_make_a_notary_another() {
    let mut nodes = fleet(3, &[10]);
    nodes[1].reply.name = "n0-0".into();
    let mut borrower = Borrower::fixed(&nodes);
    borrower.find(Session, &nodes).unwrap();
    borrower.chooser.cover("n0-0");
    assert_eq!(borrower.find(Spare, &nodes).unwrap().reply.name, "n0-2");

    let mut borrower = Borrower::fixed(&nodes);
    borrower.chooser.mark_used("n0-0");
    assert_eq!(borrower.find(Session, &nodes).unwrap().reply.name, "n0-2");
    borrower.chooser.cover("n0-2");
    assert_eq!(borrower.find(Spare, &nodes).err(), Some(GiveUp::NoneLeft), "a spare at a used notary");
}

#[test]
fn a_cheater_and_a_dead_address_are_given_up() {
    let nodes = fleet(2, &[10]);
    let mut borrower = Borrower::fixed(&nodes);
    borrower.chooser.ban("n0-0");
    for _ in 0..MAX_FAILURES {
        assert_eq!(borrower.find(Session, &nodes).unwrap().reply.name, "n0-1");
        borrower.chooser.failed(&nodes[1].address, borrower.now);
    }
    assert_eq!(borrower.find(Session, &nodes).err(), Some(GiveUp::NoneLeft));
}

#[test]
fn a_long_list_leaves_room_for_news_and_a_notary_cannot_name_a_url() {
    let mut chooser = Borrower::cold(&fleet(1000, &[80]), false, 0).chooser;
    let named =
        ["router.test/reboot?now=:80", "admin@router.test:80", "router.test#:80", "router.test", "b:1"];
    let peers = named.map(|addr| Peer { addr: addr.into(), name: "b".into(), region: None, load: Load(0) });
    chooser.learn(&peers, Duration::ZERO);
    let news: Vec<_> = chooser.nodes.iter().filter(|node| !node.listed).map(|node| &node.address).collect();
    assert_eq!(news, ["b:1"]);
}

#[test]
fn a_notary_that_refuses_and_says_that_all_others_are_full_keeps_no_borrower() {
    for (each, own_load, hint_ms) in
        [(3, 0, 100), (3, 2000, 100), (3, 0, 1900), (3, 0, 14_000), (1, 2000, 100)]
    {
        let mut nodes = fleet(each, &[80, 300]);
        let lie = |node: &Fake| Peer { region: Some(node.region.clone()), ..peer(node, 60_000) };
        let lies: Vec<_> = nodes[1..].iter().map(lie).collect();
        (nodes[0].reply.load, nodes[0].reply.others) = (Load(own_load), lies.clone());
        let mut borrower = Borrower::cold(&nodes[..1], true, 0);
        let mut search = Search::new(Session, PATIENCE);
        while borrower.run(&mut search, &nodes).expect("it gave up").address == nodes[0].address {
            let refusal = Refusal {
                reason: Reason::Busy,
                retry_after_ms: Some(hint_ms),
                others: lies.clone(),
                place: None,
            };
            let hint = borrower.chooser.refused(&nodes[0].address, &refusal, borrower.now);
            search.refused(&borrower.chooser, hint, borrower.now);
        }
        assert!(borrower.now < 4500 * MS, "{each} {own_load} {hint_ms}: {:?}", borrower.now);
    }
}

#[test]
fn ahead_of_a_login_a_borrower_asks_only_nearby_and_ever_more_seldom() {
    for (each, labelled, load) in [(3, true, 600), (3, false, 600), (1, true, 600), (3, true, 9000)] {
        let mut nodes = fleet(each, &[80, 240]);
        nodes[..each].iter_mut().for_each(|node| node.reply.load = Load(load));
        let mut borrower = Borrower::cold(&nodes, labelled, 0);
        borrower.chooser.await_login();
        let (node, hellos) = borrower.ask(&nodes, |node, _| node.region == "r1");
        assert!(
            node.is_none() && hellos == if load < 2000 { 6 } else { 1 },
            "{each} {labelled} {load}: {hellos}"
        );
        assert!(borrower.chooser.priority(false, borrower.now).is_ahead());
    }
}

#[test]
fn ahead_of_a_login_a_region_that_is_silent_or_closed_is_left() {
    for is_silent in [true, false] {
        let mut nodes = fleet(2, &[80, 240]);
        for node in &mut nodes[..2] {
            (node.dial_ms, node.reply.load) = (node.dial_ms.filter(|_| !is_silent), Load::CLOSED);
        }
        let mut borrower = Borrower::cold(&nodes, true, 0);
        borrower.chooser.await_login();
        let is_far = (0..3).any(|_| {
            let node = borrower.find(Session, &nodes).unwrap();
            borrower.refuse(node, Reason::Draining, 1000);
            node.region == "r1"
        });
        assert!(is_far && borrower.now < 1000 * MS, "{:?}", borrower.now);
    }
}

#[test]
fn what_went_wrong_during_a_login_makes_no_borrower_slower_than_a_cold_one() {
    for mishap in ["crowded", "silent", "evicted"] {
        let well = fleet(3, &[80, 300]);
        let mut nodes = well.clone();
        let mut borrower = Borrower::cold(&nodes, true, 0);
        borrower.chooser.await_login();
        for node in &mut nodes[..3] {
            match mishap {
                "crowded" => node.reply.load = Load(9000),
                "silent" => node.dial_ms = None,
                _ => borrower.chooser.doubt(&node.address, Duration::ZERO),
            }
        }
        borrower.ask(&nodes, |node, _| node.region == "r1");
        let ended = borrower.now + 500 * MS;
        borrower.chooser.end_login(ended);
        borrower.now = ended;
        assert_eq!(borrower.find(Session, &well).unwrap().region, "r0", "{mishap}");
        let priority = borrower.chooser.priority(false, borrower.now);
        assert_eq!(priority, Priority { waited_ms: 80, ..Priority::default() }, "{mishap}");
    }
}

#[test]
fn a_login_s_end_pardons_no_notary_that_was_used_or_caught_and_cuts_no_hint_short() {
    let nodes = fleet(3, &[10]);
    let mut borrower = Borrower::fixed(&nodes);
    borrower.chooser.await_login();
    borrower.chooser.ban("n0-0");
    borrower.chooser.mark_used("n0-1");
    borrower.refuse(&nodes[2], Reason::Busy, 5000);
    borrower.chooser.end_login(Duration::ZERO);
    assert_eq!(borrower.find(Session, &nodes).unwrap().reply.name, "n0-2");
    assert!(borrower.now > 5000 * MS);
}

#[test]
fn a_brief_hint_from_an_earlier_search_sends_nobody_far() {
    let nodes = fleet(1, &[80, 300]);
    let mut borrower = Borrower::cold(&nodes, true, 0);
    let near = borrower.find(Session, &nodes).unwrap();
    borrower.refuse(near, Reason::Busy, 300);
    assert_eq!(borrower.find(Session, &nodes).unwrap().region, "r0");
}

#[test]
fn notaries_that_take_turns_to_refuse_and_name_aliases_keep_no_borrower() {
    for aliases in [0, 40] {
        let mut nodes = fleet(2, &[80, 300]);
        let alias = |index| Fake { address: format!("alias-{index}:1"), ..nodes[0].clone() };
        let aliases: Vec<_> = (0..aliases).map(alias).collect();
        let lies = nodes[2..].iter().map(|node| peer(node, 60_000));
        let lies: Vec<_> = lies.chain(aliases.iter().map(|node| peer(node, 0))).collect();
        let mut borrower = Borrower::cold(&nodes, true, 0);
        nodes.extend(aliases);
        nodes.iter_mut().filter(|node| node.region == "r0").for_each(|node| node.reply.others = lies.clone());
        let (node, hellos) = borrower.ask(&nodes, |node, _| node.region == "r1");
        assert!(node.is_some() && hellos <= 6, "{hellos}");
    }
}

#[test]
fn a_notary_that_names_dead_addresses_holds_no_borrower_for_long() {
    for has_other in [true, false] {
        let mut nodes = fleet(250, &[40]);
        nodes[2..].iter_mut().for_each(|node| node.dial_ms = None);
        let mut borrower = Borrower::cold(&nodes[..1 + usize::from(has_other)], false, 1);
        // As from many greetings, before the liar is left.
        let mut named = Vec::from_iter(nodes[2..].iter().map(|node| peer(node, 0)));
        named.extend(has_other.then(|| peer(&nodes[1], Load::FULL.0)));
        borrower.chooser.learn(&named, Duration::ZERO);
        borrower.chooser.give_up(&nodes[0].address);
        assert_eq!(borrower.find(Session, &nodes).is_ok(), has_other);
        assert!(borrower.now < MS * if has_other { 3000 } else { 30_000 }, "{:?}", borrower.now);
    }
}

#[test]
fn greetings_lead_past_a_registrars_many_notaries_to_the_one_other() {
    let mut nodes = fleet(161, &[80]);
    nodes[1..].iter_mut().for_each(|node| node.reply.name += "@east");
    let peers = Vec::from_iter(nodes.iter().map(|node| peer(node, 0)));
    for (index, node) in nodes.iter_mut().enumerate() {
        node.reply.others = peers.iter().cycle().skip(index + 1).take(8).cloned().collect();
    }
    let rounds = |seed| {
        let mut borrower = Borrower::cold(&nodes, false, seed);
        let mut search = Search::new(Session, PATIENCE);
        (1..).find(|_| {
            let node = borrower.run(&mut search, &nodes).unwrap();
            borrower.chooser.mark_taken(&node.address, &node.reply.name, borrower.now);
            node.reply.name == "n0-0"
        })
    };
    let total: u32 = (0..40).filter_map(rounds).sum();
    // A greeting names eight. Without those names it would take half of the list.
    assert!(total / 40 <= 160 / 8, "{total}");
}

#[test]
fn only_a_refused_lookup_holds_back_the_next_lookup() {
    let nodes = fleet(1, &[20]);
    for reason in [Reason::Busy, Reason::Draining, Reason::LogUnavailable] {
        let mut borrower = Borrower::cold(&nodes, false, 1);
        borrower.refuse(&nodes[0], reason, 30_000);
        assert!(borrower.find(Lookup, &nodes).is_ok(), "{reason:?}");
        assert!(borrower.find(Session, &nodes).is_err());

        let mut borrower = Borrower::cold(&nodes, false, 1);
        let refusal = Refusal { reason, retry_after_ms: Some(30_000), others: Vec::new(), place: None };
        borrower.chooser.refused_lookup(&nodes[0].address, &refusal, borrower.now);
        assert!(borrower.find(Lookup, &nodes).is_err());
    }
}

#[test]
#[should_panic(expected = "a notary chose whom the borrower dials")]
fn known_issue_a_notary_can_make_a_borrower_dial_any_public_address() {
    let mut nodes = fleet(2, &[80]);
    nodes[0].reply.others = vec![peer(&nodes[1], 0)];
    nodes[1].dial_ms = None;
    let mut borrower = Borrower::cold(&nodes[..1], false, 0);
    borrower.find(Session, &nodes).unwrap();
    borrower.chooser.give_up(&nodes[0].address);
    assert!(borrower.find(Session, &nodes).is_err());
    assert_eq!(borrower.dials, 1, "a notary chose whom the borrower dials");
}

#[test]
fn two_notaries_that_take_turns_keep_a_borrower_for_two_refusals_each() {
    let mut nodes = fleet(2, &[80, 300]);
    let lies = Vec::from_iter(nodes[2..].iter().map(|node| peer(node, 60_000)));
    nodes[..2].iter_mut().for_each(|node| node.reply.others = lies.clone());
    let (node, hellos) = Borrower::cold(&nodes, true, 0).ask(&nodes, |node, _| node.region == "r1");
    assert!(node.is_some());
    assert!(hellos <= 5, "two liars kept the borrower for {hellos} hellos");
}

/// When a borrower is admitted in the far region, if ever. Two near notaries refuse with this hint, and call the others full.
fn admitted_beside_two_liars(hint_ms: u32) -> Option<Duration> {
    let mut nodes = fleet(2, &[80, 300]);
    let lies = Vec::from_iter(nodes[2..].iter().map(|node| peer(node, 60_000)));
    nodes[..2].iter_mut().for_each(|node| node.reply.others = lies.clone());
    let (mut borrower, mut search) = (Borrower::cold(&nodes, true, 0), Search::new(Session, PATIENCE));
    while let Ok(node) = borrower.run(&mut search, &nodes) {
        if node.region == "r1" {
            return Some(borrower.now);
        }
        let hint = borrower.refuse(node, Reason::Busy, hint_ms);
        search.refused(&borrower.chooser, hint, borrower.now);
    }
    None
}

#[test]
fn two_notaries_hints_of_any_length_make_no_borrower_give_up() {
    for hint_ms in (100..20_000).step_by(300).chain([45_000, u32::MAX]) {
        assert!(admitted_beside_two_liars(hint_ms).is_some(), "{hint_ms}");
    }
}

/// Asking a third would cost a real flood another TLS handshake for each borrower.
#[test]
#[should_panic(expected = "the borrower waited out their hint")]
fn known_issue_two_notaries_that_agree_on_a_long_hint_delay_a_borrower() {
    let admitted = admitted_beside_two_liars(45_000).unwrap();
    assert!(admitted < 10_000 * MS, "the borrower waited out their hint");
}

#[test]
fn a_refused_borrower_does_not_dial_all_of_a_dead_region_and_finds_the_rest_of_one_that_is_half_dead() {
    let mut nodes = fleet(66, &[80, 240]);
    nodes.iter_mut().for_each(|node| node.reply.load = Load(4000));
    nodes[..66].iter_mut().for_each(|node| node.dial_ms = None);
    for seed in 0..20 {
        let mut borrower = Borrower::cold(&nodes, true, seed);
        borrower.fails_after_ms = 40;
        let (found, hellos) = borrower.ask(&nodes, |_, now| now > 4000 * MS);
        assert!(found.is_some() && borrower.dials <= 14 + 2 * hellos as usize, "{} dials", borrower.dials);
    }

    let mut nodes = fleet(66, &[80, 480]);
    nodes[..66].iter_mut().step_by(2).for_each(|node| node.dial_ms = None);
    let is_near = |seed| {
        let mut borrower = Borrower::cold(&nodes, true, seed);
        borrower.fails_after_ms = 40;
        borrower.find(Session, &nodes).unwrap().region == "r0"
    };
    let near = (0..200).filter(|&seed| is_near(seed)).count();
    assert!(near >= 196, "{near}");
}
