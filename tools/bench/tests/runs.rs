//! Both kinds of borrower get verified proofs across a link, and their samples merge.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

fn bench(dir: &Path, line: &str) -> Value {
    let output = testbed::clock::impose(&mut Command::new(env!("CARGO_BIN_EXE_bench")))
        .current_dir(dir)
        .arg("--json")
        .args(line.split(' '))
        .output();
    let output = output.unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{text}{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_str(text.lines().next().unwrap()).unwrap()
}

#[test]
fn cold_and_prepared_runs_are_verified_and_merged() {
    let dir = tempfile::tempdir().unwrap();
    let small = "--warmup 0 --proofs 2 --request 512 --page 4096 --link 200/400/4";
    let cold = bench(dir.path(), &format!("{small} --tenants 3,1 --rate 5 --samples cold"));
    assert_eq!(cold["verified"], 2, "{cold}");
    assert!(cold["wait"]["p50"].as_f64().unwrap() > cold["bytes_down"].as_f64().unwrap() * 8.0 / 400e6);
    bench(
        dir.path(),
        &format!("{small} --prepared --ready 100ms --format html --reveal fields --samples prepared"),
    );

    let both = bench(dir.path(), "--merge cold prepared");
    assert_eq!([&both["verified"], &both["wait"]["count"], &both["wait_prepared"]["count"]], [4, 2, 2]);
}

#[test]
fn held_sessions_are_counted_and_their_hold_is_no_part_of_the_wait() {
    // On this clock only the link makes a set-up or a wait take time.
    testbed::clock::simulate();
    let dir = tempfile::tempdir().unwrap();
    let small = "--warmup 0 --proofs 3 --concurrency 3 --request 512 --page 4096 --link 200/400/40";
    let report = bench(dir.path(), &format!("{small} --prepared --hold 3s"));
    assert_eq!([&report["most_held_at_once"], &report["replaced"]], [3, 0], "{report}");
    assert!(report["wait_prepared"]["max"].as_f64().unwrap() + 3.0 < report["seconds"].as_f64().unwrap());
}

#[test]
fn a_mixed_run_reports_each_kind_of_work_apart() {
    let dir = tempfile::tempdir().unwrap();
    let mix = "--mixed --link none --link 200/400/4 --request 600 --request 700@2 --end notify --end fin";
    let report = bench(dir.path(), &format!("{mix} --warmup 0 --proofs 12 --concurrency 3 --page 4096"));
    assert_eq!(report["verified"], 12, "{report}");
    for (by, kinds) in [
        ("wait_by_link", ["200/400/4", "none"]),
        ("wait_by_request", ["600", "700"]),
        ("wait_by_method", ["get", "post"]),
        ("wait_by_end", ["fin", "notify"]),
    ] {
        let counts =
            kinds.map(|kind| report[by][kind]["count"].as_u64().unwrap_or_else(|| panic!("{report}")));
        assert_eq!(counts[0] + counts[1], 12);
    }
}

#[test]
fn regions_are_reported_apart_and_the_log_is_a_round_trip_away() {
    testbed::clock::simulate();
    let dir = tempfile::tempdir().unwrap();
    let small = "--warmup 0 --proofs 6 --concurrency 2 --request 512 --page 4096 --link none";
    let report = bench(
        dir.path(),
        &format!("{small} --distances a:b=200,b:c=200,a:c=200 --notaries 2 --from a --from c"),
    );
    let [a, c] = ["a", "c"].map(|region| &report["by_region"][region]);
    // Region c has a replica, and no notary.
    assert_eq!(
        [&a["near_percent"], &c["near_percent"], &c["failed"]].map(Value::as_f64),
        [100.0, 0.0, 0.0].map(Some),
        "{report}"
    );
    // Each of two appends takes one round trip, and on this clock nothing else need take any time.
    assert!(a["wait"]["p50"].as_f64().unwrap() >= 2.0 * 0.2, "{report}");
    assert!(c["wait"]["p50"].as_f64().unwrap() > 10.0 * 0.2, "{report}");
}

#[test]
fn templates_and_a_bank_that_ignores_close_are_verified() {
    testbed::clock::simulate();
    let dir = tempfile::tempdir().unwrap();
    let small = "--warmup 0 --proofs 1 --request 600 --link none";
    // The third request's page is like the second's, so it takes a session of its own.
    for (work, most_bytes) in [
        ("--template 2", 9e6),
        ("--template 3", 12e6),
        ("--template 2 --dependent --prepared --ready 1s", 9e6),
        ("--method post --end ignore", 9e6),
    ] {
        let report = bench(dir.path(), &format!("{small} {work}"));
        assert!(report["verified"] == 1 && report["bytes_down"].as_f64().unwrap() < most_bytes, "{report}");
    }
}

#[test]
fn a_lost_regions_borrowers_get_their_proofs_elsewhere() {
    let dir = tempfile::tempdir().unwrap();
    let small = "--warmup 0 --proofs 2 --request 512 --page 4096 --link none";
    let report = bench(
        dir.path(),
        &format!("{small} --distances a:b=20,b:c=20,a:c=20 --from b --lose b --lose-after 0s"),
    );
    assert_eq!(
        [&report["verified"], &report["by_region"]["b"]["near_percent"]].map(Value::as_f64),
        [2.0, 0.0].map(Some)
    );
}

#[test]
fn a_reader_that_has_left_fails_nothing() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut bench = Command::new(env!("CARGO_BIN_EXE_bench"));
    let output =
        bench.args("--json --warmup 0 --proofs 1 --link none".split(' ')).stdout(writer).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
