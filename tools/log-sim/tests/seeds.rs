//! The simulation as CI runs it.

use std::{collections::BTreeSet, process::Command};

/// What the program prints, which must succeed.
fn simulate(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_log-sim")).args(arguments).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{text}{}", String::from_utf8_lossy(&output.stderr));
    text
}

#[test]
fn no_seed_breaks_a_promise() {
    assert_eq!(simulate(&["run", "--seeds", "410", "--jobs", "5"]), "410 passed, 0 failed\n");
}

#[test]
fn a_seed_repeats_its_trace_with_or_without_logging_and_no_other_seed_has_it() {
    let traces = (0..15).map(|seed| {
        let seed = seed.to_string();
        let quiet = simulate(&["replay", &seed]);
        let logged =
            simulate(&["replay", &seed, "--log", "log_sim=info,blindnotary_log=debug,openraft=warn"]);
        assert!(logged.len() > quiet.len() && logged.ends_with(&quiet), "seed {seed} gave {quiet} only once");
        quiet.split_once("trace ").unwrap().1.to_owned()
    });
    assert_eq!(traces.collect::<BTreeSet<_>>().len(), 15);
}

#[test]
fn a_status_that_was_on_its_way_during_a_restart_says_nothing_of_the_new_process() {
    let states = simulate(&["late-status"]);
    assert!(states.starts_with("[Some(Leader), None]"), "{states}");
}

/// Enough runs must have had all three, or it would test nothing.
#[test]
fn no_promise_breaks_under_damage_restores_and_changes_of_seats_together() {
    let tangled =
        (0..20).filter(|seed| simulate(&["replay", &seed.to_string(), "--tangled"]).contains("tangled"));
    assert!(tangled.count() >= 5);
}

/// Plays a staged case for 20 seeds. Most must reach its last step, or it would test nothing.
fn play(case: &str) {
    let staged =
        (0..20).filter(|seed| simulate(&["replay", &seed.to_string(), "--case", case]).contains("staged"));
    assert!(staged.count() >= 10);
}

#[test]
fn no_folder_from_before_a_restore_takes_an_entry_from_the_restored_log() {
    play("restores");
}

#[test]
fn damage_on_every_replica_halts_nothing_and_folders_are_given_up_one_at_a_time() {
    play("damage");
}

#[test]
fn a_deposed_leader_denies_neither_an_attestation_nor_a_key() {
    play("deposed-leader");
    play("late-snapshot-reply");
}

#[test]
fn a_snapshot_is_sent_anew_after_its_receiver_lost_power() {
    play("cut-snapshot");
}

#[test]
fn a_far_follower_that_the_quorum_needs_gets_its_snapshot() {
    play("far-straggler");
}

#[test]
fn an_heir_gets_its_seat_after_the_first_step_was_overwritten() {
    play("overwritten-roster");
}

#[test]
fn entries_that_only_a_learner_kept_halt_nothing() {
    play("longest-learner");
}

#[test]
fn two_holders_of_one_seat_make_no_two_quorums() {
    play("two-holders");
}

#[test]
fn a_clone_and_its_original_make_no_two_quorums() {
    play("clones");
}

#[test]
fn an_empty_heir_is_no_witness_for_its_seat() {
    play("empty-witness");
}

#[test]
fn no_entry_is_lost_while_one_of_its_holders_disks_is_intact() {
    play("two-old-disks");
    play("rollbacks");
    play("forward");
}

#[test]
fn the_seats_change_with_no_long_pause_and_no_rollback_across_that_loses_an_entry() {
    play("reseats");
    play("reseat-rollbacks");
}

#[test]
fn a_follower_that_loses_power_just_after_a_change_of_seats_is_soon_back() {
    play("reseat-power-cut");
}

#[test]
fn seats_that_a_restore_adds_are_found_and_their_empty_folders_are_no_copies() {
    play("restored-growth");
}

#[test]
fn the_earlier_voters_never_go_on_beside_a_restore_into_more_seats() {
    play("leftover-voters");
}

#[test]
fn the_segments_of_an_unfinished_catch_up_are_kept_if_the_log_loses_them() {
    play("cut-catch-up");
}

#[test]
fn a_leader_that_hears_no_clock_logs_nothing_under_an_old_time() {
    play("stale-time");
}

#[test]
fn a_leader_behind_a_firewall_is_replaced_and_no_replica_takes_that_for_its_revocation() {
    play("unreachable-leader");
}

#[test]
fn an_unsigned_revocation_halts_nothing() {
    play("malformed");
}

#[test]
fn a_seat_that_moves_while_all_restart_is_found() {
    play("moved-seat");
}

/// The number after `name` in a line of figures.
fn figure(line: &str, name: &str) -> u64 {
    line.split(", ").find_map(|part| part.strip_prefix(name)).unwrap().trim().parse().unwrap()
}

#[test]
fn one_election_follows_a_loss_and_every_region_soon_has_receipts() {
    for (loss, limit_ms) in [("kill", 1000), ("freeze", 1450), ("region", 1850), ("outage", 2000)] {
        for seed in ["0", "1", "2"] {
            let line = simulate(&["pause", loss, "--seed", seed]);
            assert!(figure(&line, "terms") == 1 && figure(&line, "receipts") < limit_ms, "{loss}: {line}");
        }
    }
}

#[test]
fn one_election_follows_a_loss_though_every_sync_is_slow() {
    for (loss, sync) in [("kill", "150"), ("kill", "250"), ("freeze", "150"), ("freeze", "250")] {
        for seed in ["0", "1", "2"] {
            let line = simulate(&["pause", loss, "--distance", "0", "--sync", sync, "--seed", seed]);
            assert!(figure(&line, "terms") == 1 && figure(&line, "leads") > 0, "{loss}, {sync} ms: {line}");
        }
    }
}

/// An election and the first batch take at least three syncs, one after another.
#[test]
#[should_panic(expected = "the log pauses for under 2 s")]
fn known_issue_a_frozen_leader_costs_over_two_seconds_if_every_sync_is_slow() {
    for seed in (0..100).map(|seed| seed.to_string()) {
        let line = simulate(&["pause", "freeze", "--distance", "0", "--sync", "250", "--seed", &seed]);
        assert!(figure(&line, "leads") < 2000, "the log pauses for under 2 s: {line}");
    }
}

/// Such a sync outlasts a leader's lease. Each run ends with the check that every notary attests and every replica serves.
#[test]
fn the_log_resumes_after_a_loss_though_every_sync_takes_most_of_a_second() {
    for loss in ["kill", "freeze", "cut", "outage"] {
        for seed in ["0", "1", "2"] {
            simulate(&["pause", loss, "--distance", "0", "--sync", "800", "--seed", seed]);
        }
    }
}

#[test]
fn the_log_starts_while_every_sync_takes_two_seconds() {
    play("slow-start");
}

/// The leader dies about when a new log commits its first entry, and all must serve within 15 syncs of its return.
#[test]
#[should_panic(expected = "Resumes is broken")]
fn known_issue_a_new_log_is_slow_to_recover_from_a_crash_while_every_sync_takes_two_seconds() {
    for seed in (0..20).map(|seed| seed.to_string()) {
        simulate(&["pause", "kill", "--distance", "0", "--sync", "2000", "--seed", &seed]);
    }
}

/// In the first, two seats have quick disks and three slow ones. In the second, all start slowly, at different times.
#[test]
fn a_rival_does_not_unseat_a_winner_that_needed_slow_votes() {
    for (seed, case) in [("9604429", "slow-disks"), ("9606794", "slow-start")] {
        assert!(simulate(&["replay", seed, "--case", case]).contains("staged"), "{seed}");
    }
}

#[test]
fn a_leader_stays_while_the_slow_follower_that_it_needs_saves_claims() {
    play("slow-follower");
}

#[test]
fn a_running_log_goes_on_though_syncs_take_two_seconds() {
    play("slow-disks");
}

/// A notary gives both appends of a session 10 s together, and each takes two syncs or three.
#[test]
#[should_panic(expected = "a session misses its notary's limit")]
fn known_issue_a_session_takes_over_ten_seconds_while_syncs_take_two() {
    // About one seed in 20 shows it.
    for seed in (0..200).map(|seed| seed.to_string()) {
        let log = simulate(&["replay", &seed, "--case", "slow-disks", "--log", "log_sim=info"]);
        let took =
            log.lines().find_map(|line| line.split_once("the last session took ")?.1.strip_suffix(" ms"));
        assert!(
            took.is_none_or(|ms| ms.parse::<u64>().unwrap() < 10_000),
            "a session misses its notary's limit"
        );
    }
}

#[test]
fn a_short_freeze_or_cut_brings_no_election() {
    for (loss, distance) in [("freeze", "0"), ("freeze", "100"), ("cut", "0"), ("cut", "100")] {
        let line = simulate(&["pause", loss, "--lasts", "300", "--distance", distance]);
        assert_eq!(figure(&line, "terms"), 0, "{loss}: {line}");
    }
}

/// The way to the leader and to its quorum is at most 230 ms for each append. Through the leader alone it would be 310.
#[test]
fn the_farthest_region_waits_for_one_round_trip_to_a_quorum_wherever_the_first_leader_is() {
    for sites in ["0,0,1,1,2", "1,1,0,0,2", "2,2,1,1,0"] {
        let line = simulate(&["regions", "--sites", sites]);
        let p99: u64 = line.split(", ").nth(3).unwrap().rsplit(' ').next().unwrap().parse().unwrap();
        assert!(line.starts_with("leader 0") && (430..500).contains(&p99), "{sites}: {line}");
    }
}

/// The quorum is 80 ms away. With a second round trip for the signatures, both appends would take 320 ms.
#[test]
fn the_leaders_region_waits_for_one_round_trip_to_a_quorum() {
    let line = simulate(&["regions"]);
    let p99: u64 = line.split(", ").nth(1).unwrap().rsplit(' ').next().unwrap().parse().unwrap();
    assert!(line.starts_with("leader 0") && (160..210).contains(&p99), "{line}");
}

#[test]
#[should_panic(expected = "an early outage: waits for [2]")]
fn known_issue_a_new_log_that_crashes_before_a_founder_has_joined_waits_for_its_seat() {
    for (when, after_ms) in
        [("a later", "2000")].into_iter().chain(["0", "10", "20", "30", "40"].map(|ms| ("an early", ms)))
    {
        let line = simulate(&["early-outage", after_ms]);
        assert!(line.starts_with("waits for []"), "{when} outage: {line}");
    }
}

/// Syncs of 40 ms stand for busy hosts.
#[test]
#[should_panic(expected = "a session waited over 2 s for the log")]
fn known_issue_losing_the_leaders_region_can_hold_a_session_for_over_two_seconds() {
    for seed in ["0", "1", "2"] {
        let line = simulate(&["pause", "region", "--sync", "40", "--seed", seed]);
        assert!(figure(&line, "longest") <= 2000, "a session waited over 2 s for the log: {line}");
    }
}
