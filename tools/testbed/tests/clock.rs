//! Another process keeps the simulated time, which stands still while that process works.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use testbed::clock;

#[tokio::test]
async fn the_clock_moves_only_while_all_are_asleep() {
    if !clock::simulate() {
        return eprintln!("skipped: this needs Linux");
    }
    let start = clock::now();
    clock::sleep(Duration::from_millis(100)).await;

    let mut command = Command::new("sh");
    command.args(["-c", "date +%s%3N; while :; do :; done"]).stdout(Stdio::piped());
    let mut spinner = clock::impose(&mut command).spawn().unwrap();
    let told = BufReader::new(spinner.stdout.take().unwrap()).lines().next();
    let before = clock::now();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let after = clock::now();
    let later = clock::impose(Command::new("date").arg("+%s%3N")).output();
    let end = clock::now();
    spinner.kill().unwrap();
    spinner.wait().unwrap();

    // One tick may have been decided before the spinner began.
    assert!(after - before <= Duration::from_millis(20));
    let time = |text: &str| Duration::from_millis(text.trim().parse().unwrap());
    assert!((start + Duration::from_millis(100)..=before).contains(&time(&told.unwrap().unwrap())));
    assert!((after..=end).contains(&time(str::from_utf8(&later.unwrap().stdout).unwrap())));
}
