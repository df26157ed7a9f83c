//! The fleet's targets, in simulation. Each scenario is a command line of `fleet-sim`.

mod musts;

use clap::Parser;
use fleet_sim::{Report, Scenario};

/// Nine notaries that can make 65 proofs a second in all.
const THREE_REGIONS: &str = "--notaries 9 --distances a:b=80,b:c=150,a:c=200";

fn run(line: &str) -> Report {
    fleet_sim::run(&Scenario::parse_from(format!("fleet-sim {line}").split(' '))).unwrap()
}

#[test]
fn a_thousand_notaries_lose_their_busiest_region_and_no_borrower() {
    let report = run("--shares 30,25,15,15,15 --duration 8s --lose a --at 4s");
    let calm = report.of(|visit| visit.came_in(0..2));
    assert!(calm.count > 3800 && calm.near >= 99.9 && calm.p99 < 2.2, "{report}");
    assert_eq!(report.of(|_| true).failed, 0.0, "{report}");
    assert_eq!(report.of(|visit| visit.region == 0 && visit.came_in(4..8)).near, 0.0, "{report}");
    assert!(report.of(|visit| visit.region != 0).p99 < 3.5, "{report}");
    assert!(report.of(|visit| visit.region != 0 && visit.came_in(5..8)).p99 < 2.5, "{report}");
}

#[test]
fn a_seed_decides_the_whole_run() {
    let [first, again, other] = [1, 1, 2]
        .map(|seed| run(&format!("{THREE_REGIONS} --rate 80 --duration 20s --lose b --seed {seed}")));
    assert!(first == again && first != other);
}

#[test]
fn at_four_fifths_of_capacity_borrowers_stay_in_their_region() {
    let report = run(&format!("{THREE_REGIONS} --rate 52 --duration 120s"));
    for region in 0..3 {
        let group = report.of(|visit| visit.region == region);
        assert!(group.near >= 99.0 && group.p99 < 4.0, "{report}");
    }
}

#[test]
fn a_lost_region_is_spread_over_the_others() {
    let report = run(&format!("{THREE_REGIONS} --rate 39 --lose b --duration 120s"));
    assert_eq!(report.of(|_| true).failed, 0.0, "{report}");
    // The next region fills until its queue costs as much as the longer way, which is 70 ms for each round trip.
    assert!(report.of(|visit| visit.region != 1).p99 < 3.0 + 22.0 * 0.07, "{report}");
    assert!(report.of(|_| true).p99 < 7.0, "{report}");
}

#[test]
#[should_panic(expected = "the other regions waited")]
fn known_issue_a_lost_region_delays_its_neighbours_own_borrowers() {
    let report = run(&format!("{THREE_REGIONS} --rate 39 --lose b --duration 120s"));
    assert!(report.of(|visit| visit.region != 1).p99 < 3.5, "the other regions waited over 3.5 s\n{report}");
}

#[test]
fn an_overload_after_a_loss_falls_on_every_region_and_wastes_no_capacity() {
    let report = run(&format!("{THREE_REGIONS} --rate 52 --lose b --duration 120s"));
    let failed = [0, 1, 2].map(|region| report.of(|visit| visit.region == region).failed);
    assert!(
        failed.iter().all(|worst| failed.iter().all(|other| *worst == 0.0 || *worst < 2.0 * other)),
        "{report}"
    );
    assert!(report.goodput(30..120) > 0.9 * 6.0 * 7.2, "{report}");
}

/// The links can carry 44 proofs a second. The burst lasts from 15 to 30 s, and its 840 too many take until 125 s to serve,
/// give or take 25 s by the luck of later arrivals.
const FULL_LINKS: &str = "--notaries 9 --distances a:b=0 --appends 20ms --link-mbit 250 --rate 35 --burst 65";

#[test]
fn full_links_stay_full_in_a_burst_spare_small_tenants_and_recover() {
    let report = run(&format!("{FULL_LINKS} --duration 240s"));
    assert!(report.goodput(20..35) > 0.9 * 44.4, "{report}");
    // When the backlog of these very arrivals is gone, if the links stay 96% full.
    let mut backlog = 0.0;
    let is_cleared = |&second: &u64| {
        backlog =
            f64::max(0.0, backlog + report.of(|visit| visit.came_in(second..second + 1)).count as f64 - 42.7);
        second >= 30 && backlog == 0.0
    };
    let calm = 1 + (0..140).find(is_cleared).expect("the backlog lasts beyond 140 s") - 3;
    for from in [calm, calm + 25, calm + 50] {
        assert!(report.of(|visit| visit.came_in(from..from + 25)).p99 < 2.2, "from {from} s\n{report}");
    }
    let [flooding, small] = [0..1, 1..4].map(|tenants| report.of(|visit| tenants.contains(&visit.tenant)));
    assert!(flooding.failed == 0.0 && flooding.p99 < 35.0, "{report}");
    assert!(small.failed == 0.0 && small.p50 < 2.2 && small.p99 < 6.0, "{report}");
}

/// With the usual luck, the burst has been served by then.
#[test]
#[should_panic(expected = "still waited")]
fn known_issue_full_links_are_calm_again_by_125_seconds() {
    let report = run(&format!("{FULL_LINKS} --duration 200s"));
    assert!(report.of(|visit| visit.came_in(175..200)).p99 < 2.2, "{report}");
    assert!(report.of(|visit| visit.came_in(125..150)).p99 < 2.2, "borrowers still waited\n{report}");
}

#[test]
fn full_links_whose_rate_is_unstated_fail_nobody() {
    let report = run(&format!("{FULL_LINKS} --unstated --duration 70s"));
    assert!(report.of(|_| true).failed == 0.0 && report.goodput(30..70) > 0.9 * 44.4, "{report}");
}

#[test]
fn waits_on_unstated_links_are_usual_once_a_burst_has_been_served() {
    let report = run(&format!("{FULL_LINKS} --unstated --duration 150s"));
    assert!(report.of(|visit| visit.came_in(125..150)).p99 < 2.2, "{report}");
}

#[test]
fn unstated_links_stay_full_in_a_burst() {
    let report = run(&format!("{FULL_LINKS} --unstated --duration 70s"));
    assert!(report.goodput(20..35) > 0.9 * 44.4, "too few proofs\n{report}");
}

#[test]
fn a_burst_on_unstated_links_spares_small_tenants() {
    let report = run(&format!("{FULL_LINKS} --unstated --duration 70s"));
    let small = report.of(|visit| (1..4).contains(&visit.tenant));
    assert!(small.failed == 0.0 && small.p50 < 2.2 && small.p99 < 15.0, "small tenants waited\n{report}");
}

#[test]
fn a_frozen_notary_keeps_its_region_waiting_but_sends_hardly_anyone_away() {
    let report = run(&format!("{THREE_REGIONS} --rate 52 --freeze 2 --silent-for 4s --duration 40s"));
    let all = report.of(|_| true);
    assert!(all.failed == 0.0 && all.near >= 99.0 && all.p99 < 5.0, "{report}");
}

#[test]
fn the_backlog_of_an_outage_is_worked_off_oldest_first() {
    let report = run(&format!("{THREE_REGIONS} --rate 52 --log-pause 6s"));
    let all = report.of(|_| true);
    assert!(all.failed == 0.0 && all.p99 < 6.0 + 3.0, "{report}");
}

#[test]
fn a_flood_costs_little_goodput() {
    let report = run(&format!("{THREE_REGIONS} --rate 115 --tenants 1 --duration 80s"));
    assert!(report.goodput(10..80) > 0.9 * 65.0, "{report}");
}

#[test]
#[should_panic(expected = "waited over 5 s")]
fn known_issue_near_capacity_a_lost_notary_costs_over_five_seconds() {
    // The longest wait is 4.8 to 5.8 s, so one seed alone says little.
    for seed in 1..=8 {
        let report = run(&format!(
            "{THREE_REGIONS} --rate 52 --freeze 1 --silent-for 8s --duration 40s --seed {seed}"
        ));
        let all = report.of(|_| true);
        assert_eq!(all.failed, 0.0, "{report}");
        assert!(all.longest <= 5.0, "a borrower waited over 5 s\n{report}");
    }
}

#[test]
fn near_capacity_a_region_that_is_silent_for_eight_seconds_costs_nobody_over_ten() {
    // The longest wait is close to that, so one seed alone says little. In the last, a crowd reaches the farthest region at once.
    for seed in (1..=8).chain([35]) {
        let report =
            run(&format!("{THREE_REGIONS} --rate 52 --lose b --silent-for 8s --duration 60s --seed {seed}"));
        let all = report.of(|_| true);
        assert_eq!(all.failed, 0.0, "{report}");
        assert!(all.longest <= 10.0, "a borrower waited over 10 s\n{report}");
    }
}

#[test]
#[should_panic(expected = "waited over 10 s")]
fn known_issue_near_capacity_a_region_that_is_silent_for_eight_seconds_can_cost_over_ten() {
    // About one seed in eighty does this.
    for seed in [115, 110] {
        let report =
            run(&format!("{THREE_REGIONS} --rate 52 --lose b --silent-for 8s --duration 60s --seed {seed}"));
        let all = report.of(|_| true);
        assert_eq!(all.failed, 0.0, "{report}");
        assert!(all.longest <= 10.0, "a borrower waited over 10 s\n{report}");
    }
}

#[test]
#[should_panic(expected = "waited over 5 s")]
fn known_issue_another_region_takes_over_five_seconds_at_any_load() {
    let report = run(&format!("{THREE_REGIONS} --rate 6 --lose c --duration 40s"));
    let far = report.of(|visit| !visit.near);
    assert!(far.count > 0 && far.failed == 0.0, "{report}");
    assert!(far.longest <= 5.0, "a borrower waited over 5 s\n{report}");
}

#[test]
#[should_panic(expected = "though the burst is 10 s past")]
fn known_issue_a_burst_delays_its_tenants_later_borrowers() {
    let report = run(&format!("{FULL_LINKS} --duration 45s"));
    let [before, after] =
        [0..10, 40..45].map(|seconds| report.of(|it| it.tenant == 0 && it.came_in(seconds.clone())));
    assert!(before.p50 < 2.2 && after.failed == 0.0, "{report}");
    assert!(after.p50 <= 5.0, "most wait over 5 s though the burst is 10 s past\n{report}");
}

/// The fleet that was measured on real machines.
const AS_MEASURED: &str = "--tls13 --towers --own-time 270ms --link-mbit 1000 --addresses 2 --capacity 4";

#[test]
#[should_panic(expected = "a borrower elsewhere waited over 5 s")]
fn known_issue_losing_the_leaders_region_costs_a_borrower_elsewhere_over_five_seconds() {
    for seed in 1..=12 {
        let trouble = format!("--lose b --log-pause 2100ms --duration 40s --seed {seed}");
        let report = run(&format!("{THREE_REGIONS} {AS_MEASURED} --rate 18 --requests 2000,10000 {trouble}"));
        assert!(report.of(|visit| visit.came_in(0..10)).longest <= 5.0, "{report}");
        let elsewhere = report.of(|visit| visit.region != 1);
        assert!(elsewhere.longest <= 5.0, "a borrower elsewhere waited over 5 s\n{report}");
    }
}

/// The cost of a connection is a guess at why real machines did worse than the simulation.
#[test]
fn a_flood_fails_no_small_tenants_borrowers_though_connections_are_costly() {
    let report = run(&format!("{THREE_REGIONS} {AS_MEASURED} --rate 108 --greeting 8ms --duration 100s"));
    assert_eq!(
        report.of(|visit| visit.tenant >= 2).failed,
        0.0,
        "a tenant within its share lost borrowers\n{report}"
    );
}

/// A greeting comes before the ticket, so tenants can't take turns at it.
#[test]
#[should_panic(expected = "a tenant within its share waited over 10 s")]
fn known_issue_a_floods_greetings_delay_a_small_tenant_if_connections_are_costly() {
    let report = run(&format!("{THREE_REGIONS} {AS_MEASURED} --rate 108 --greeting 8ms --duration 60s"));
    let small = report.of(|visit| visit.tenant >= 2);
    assert!(small.longest <= 10.0, "a tenant within its share waited over 10 s\n{report}");
}

#[test]
#[should_panic(expected = "though the fault is over")]
fn known_issue_the_backlog_of_an_outage_sends_later_borrowers_to_another_region() {
    let report = run(&format!("{THREE_REGIONS} {AS_MEASURED} --rate 28.8 --log-pause 15s --duration 60s"));
    assert!(report.of(|visit| visit.came_in(0..10)).near >= 99.0, "{report}");
    let later = report.of(|visit| visit.came_in(31..60));
    assert!(later.near >= 99.0, "over 1% went far though the fault is over\n{report}");
}
