//! What the queue must achieve at TLS 1.3 banks, with requests of 2 to 8 KB and tenants of 70, 20, 9 and 1%.

use clap::Parser;
use fleet_sim::{Report, Scenario, Visit};

const WORK: &str = "--tls13 --requests 2048,2048,4096,8192 --link-mbit 1000";
const ONE_SITE: &str = "--notaries 3 --distances a:b=0 --appends 20ms --capacity 7.2";
const THREE_REGIONS: &str = "--notaries 18 --distances a:b=80,b:c=150,a:c=200";

/// For each of five seeds, the run of a fleet at this part of its capacity, and that capacity.
fn runs(load: f64, fleet: &str, more: &str) -> [(Report, f64); 5] {
    let line = format!("fleet-sim {WORK} {fleet} {more}");
    let scenario = Scenario::parse_from(line.split_whitespace());
    let capacity = scenario.fleet_capacity();
    let run = |seed| fleet_sim::run(&Scenario { seed, rate: load * capacity, ..scenario.clone() }).unwrap();
    [201, 202, 203, 204, 205].map(|seed| (run(seed), capacity))
}

fn median(mut figures: [f64; 5]) -> f64 {
    figures.sort_by(f64::total_cmp);
    figures[2]
}

fn p99((report, _): (Report, f64)) -> f64 {
    report.of(|_| true).p99
}

/// The p99 of the `chosen`, over that of the same proofs served oldest first.
fn disorder(report: &Report, chosen: fn(&Visit) -> bool) -> f64 {
    report.of(chosen).p99 / report.p99_in_order(chosen)
}

/// For a tenant that is alone, and for the largest of several.
fn assert_nearly_oldest_first(load: f64, more: &str) {
    for tenants in ["--tenants 1", ""] {
        for (report, _) in runs(load, ONE_SITE, &format!("{tenants} {more}")) {
            assert!(disorder(&report, |visit| visit.tenant == 0) <= 1.25, "{report}");
        }
    }
}

#[test]
fn four_fifths_of_capacity_add_at_most_half_a_second() {
    let [idle, busy] = [0.05, 0.8].map(|load| median(runs(load, ONE_SITE, "").map(p99)));
    assert!(busy - idle <= 0.5, "{idle} and {busy}");
}

#[test]
fn a_tenth_too_many_are_served_nearly_oldest_first() {
    assert_nearly_oldest_first(1.1, "");
}

#[test]
fn tenants_turns_lengthen_the_p99_of_a_mild_overload_by_at_most_a_quarter() {
    let all = runs(1.1, ONE_SITE, "").map(|(report, _)| disorder(&report, |_| true));
    assert!(all.iter().all(|&disorder| disorder <= 1.25), "over a quarter longer: {all:?}");
}

#[test]
fn the_smallest_tenants_hardly_notice_a_mild_overload() {
    for (report, _) in runs(1.1, ONE_SITE, "") {
        assert!(report.of(|visit| visit.tenant >= 2).p99 <= 5.0, "{report}");
    }
}

#[test]
#[should_panic(expected = "waited over 5 s")]
fn known_issue_a_tenant_with_a_fifth_of_the_borrowers_shares_a_mild_overload() {
    let p99 = runs(1.1, ONE_SITE, "").map(|(report, _)| report.of(|visit| visit.tenant == 1).p99);
    assert!(median(p99) <= 5.0, "they waited over 5 s: {p99:?}");
}

#[test]
fn with_one_notary_of_three_lost_borrowers_are_served_nearly_oldest_first() {
    assert_nearly_oldest_first(0.8, "--freeze 1 --duration 75s");
}

#[test]
fn three_times_the_capacity_costs_under_a_twentieth_of_the_goodput_if_a_greeting_takes_half_a_millisecond() {
    let goodput =
        runs(3.0, ONE_SITE, "--greeting 500us").map(|(report, capacity)| report.goodput(10..60) / capacity);
    assert!(median(goodput) >= 0.95, "{goodput:?}");
}

#[test]
#[should_panic(expected = "too few proofs")]
fn known_issue_three_times_the_capacity_costs_over_a_twentieth_of_the_goodput() {
    let goodput = runs(3.0, ONE_SITE, "").map(|(report, capacity)| report.goodput(10..60) / capacity);
    assert!(median(goodput) >= 0.95, "too few proofs: {goodput:?}");
}

#[test]
#[should_panic(expected = "over 2.6 s")]
fn known_issue_the_p99_of_three_regions_at_four_fifths_of_capacity_is_too_long() {
    let p99 = median(runs(0.8, THREE_REGIONS, "").map(p99));
    assert!(p99 <= 2.6, "over 2.6 s: {p99}");
}

/// The session takes 1.47 s at an idle notary, as a real one does.
#[test]
fn requests_of_2_kb_in_three_regions_at_four_fifths_of_capacity_have_a_short_p99() {
    let line = format!("fleet-sim --tls13 --own-time 270ms --link-mbit 1000 {THREE_REGIONS}");
    let scenario = Scenario::parse_from(line.split(' '));
    let report = fleet_sim::run(&Scenario { rate: 0.8 * scenario.fleet_capacity(), ..scenario }).unwrap();
    assert!(report.of(|_| true).p99 <= 2.6, "{report}");
}

/// A session takes 4.7 s from a at b, and 9 s at c. Those of both regions just fill b.
#[test]
fn a_region_that_is_lost_at_half_of_capacity_sends_hardly_anyone_to_the_farthest() {
    let line = format!("fleet-sim --tls13 --own-time 270ms --link-mbit 1000 {THREE_REGIONS} --lose a");
    let scenario = Scenario::parse_from(line.split(' ').chain(["--duration", "45s"]));
    let rate = 0.5 * scenario.fleet_capacity();
    let p99 = [201, 202, 203, 204, 205].map(|seed| {
        let report = fleet_sim::run(&Scenario { seed, rate, ..scenario.clone() }).unwrap();
        report.of(|visit| visit.came_in(15..45)).p99
    });
    assert!(median(p99) < 7.5, "{p99:?}");
}

#[test]
fn nobody_fails_when_a_region_is_lost_at_three_fifths_of_capacity() {
    for (report, _) in runs(0.6, THREE_REGIONS, "--lose c") {
        assert_eq!(report.of(|_| true).failed, 0.0, "{report}");
    }
}

/// The others are then asked for a tenth more than they can make. Turns alone give the largest tenant all of that.
#[test]
fn twenty_four_tenants_share_the_backlog_of_a_lost_region() {
    let weights = Vec::from_iter((1..=24).map(|rank| (1.0 / f64::from(rank)).to_string())).join(",");
    let fleet = "--notaries 48 --distances a:b=80,b:c=150,a:c=200 --capacity 4 --towers --slow-start 1";
    let runs = runs(0.73, fleet, &format!("--tenants {weights} --lose b --at 5s --duration 35s"));
    let p99 = runs.map(|(report, _)| report.of(|visit| visit.came_in(5..35)).p99);
    assert!(p99.iter().all(|&p99| p99 <= 12.0), "{p99:?}");
}

#[test]
fn nobody_fails_in_a_burst_of_eighty_behind_100_mbit() {
    let narrow = "--notaries 1 --distances a:b=0 --appends 20ms --link-mbit 100 --tenants 1";
    for seed in 201..=205 {
        let report = super::run(&format!(
            "{narrow} --rate 1.39 --burst 80 --burst-for 1s --duration 100s --seed {seed}"
        ));
        assert_eq!(report.of(|_| true).failed, 0.0, "{report}");
    }
}

#[test]
fn slow_borrowers_finish_and_close_no_notary() {
    for link in ["", "--unstated"] {
        for (report, _) in runs(0.5, ONE_SITE, &format!("--slow 100 {link}")) {
            assert!(report.of(|_| true).failed <= 1.0, "{report}");
        }
        for (report, _) in runs(0.6, ONE_SITE, &format!("--slow 50 {link}")) {
            assert!(
                report.of(|_| true).failed == 0.0 && report.of(|visit| !visit.is_slow).p99 < 4.0,
                "{report}"
            );
        }
    }
}

/// A flood of three times the capacity, by tenants whose weights fall with this power of their rank.
fn flood(tenants: u32, power: i32) -> (Report, f64) {
    let line = format!("fleet-sim {WORK} {ONE_SITE} --greeting 900us --duration 70s");
    let scenario = Scenario::parse_from(line.split_whitespace());
    let (capacity, tenants) =
        (scenario.fleet_capacity(), (1..=tenants).map(|rank| f64::from(rank).powi(-power)));
    (
        fleet_sim::run(&Scenario { rate: 3.0 * capacity, tenants: tenants.collect(), ..scenario }).unwrap(),
        capacity,
    )
}

#[test]
fn a_flood_costs_under_a_tenth_of_the_goodput_however_many_tenants_send_it() {
    for (tenants, power) in [(4, 2), (24, 0), (24, 1), (1000, 0), (1000, 1)] {
        let (report, capacity) = flood(tenants, power);
        let all = report.of(|_| true);
        assert!(report.goodput(5..70) >= 0.9 * capacity && all.refusals < 5 * all.count as u32, "{report}");
    }
}

#[test]
fn a_tenant_within_its_share_hardly_notices_a_flood_by_a_few_others() {
    for tenants in [4, 24] {
        let (report, _) = flood(tenants, 3);
        assert!(report.within_share().p99 <= 5.0, "{report}");
    }
}

/// The part of all borrowers who were turned away after over 4 s in a line.
fn kept_in_vain(report: &Report) -> f64 {
    report.of(|visit| visit.in_vain.as_secs_f64() > 4.0).count as f64 / report.of(|_| true).count as f64
}

#[test]
fn hardly_anyone_waits_long_in_a_line_only_to_be_turned_away() {
    for (tenants, power) in [(1, 0), (4, 2)] {
        let (report, _) = flood(tenants, power);
        assert!(kept_in_vain(&report) < 0.01, "{report}");
    }
}

#[test]
#[should_panic(expected = "waited in vain")]
fn known_issue_among_many_tenants_a_hello_can_wait_long_and_lose_to_anothers() {
    let (report, _) = flood(24, 1);
    assert!(kept_in_vain(&report) < 0.01, "they waited in vain\n{report}");
}

/// Each sends a notary about one borrower a minute, and so looks like one that sends three.
#[test]
#[should_panic(expected = "waited over 5 s")]
fn known_issue_among_a_thousand_tenants_those_within_their_share_wait_in_a_flood() {
    let (report, _) = flood(1000, 1);
    assert!(report.within_share().p99 <= 5.0, "they waited over 5 s\n{report}");
}

/// As a newcomer, it would take 10 to 18 s.
#[test]
fn a_borrower_whose_notary_dies_in_a_full_fleet_does_not_queue_again() {
    let fleet = "--notaries 4 --capacity 10 --greeting 900us --distances a:b=1 --appends 20ms";
    let recoveries =
        runs(1.1, fleet, "--freeze 1 --at 35s").map(|(report, _)| report.longest_recovery().unwrap());
    assert!(median(recoveries) < 8.0, "{recoveries:?}");
}
