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
    assert_eq!(simulate(&["run", "--seeds", "300", "--jobs", "4"]), "300 passed, 0 failed\n");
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

/// The way to the leader and to its quorum is 230 ms for each append. Through the leader alone it would be 310.
#[test]
fn the_farthest_region_waits_for_one_round_trip_to_a_quorum_wherever_the_first_leader_is() {
    for sites in ["0,0,1,1,2", "1,1,0,0,2", "2,2,1,1,0"] {
        let line = simulate(&["regions", "--sites", sites]);
        let p99: u64 = line.split(", ").nth(3).unwrap().rsplit(' ').next().unwrap().parse().unwrap();
        assert!(line.starts_with("leader 0") && (460..500).contains(&p99), "{sites}: {line}");
    }
}
