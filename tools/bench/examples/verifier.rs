//! What `verify --serve` costs beyond the library: verifications for each second of CPU time, user and system.
//!
//! `cargo build --release && cargo run --release -p bench --example verifier [CLIENTS]`
//!
//! Both sides verify stored proofs from as many threads, in alternating rounds, and every verdict is checked. It exits
//! with 1 if the service reaches less than 80% of the library. `RAYON_NUM_THREADS=1` keeps each proof on one core.

use std::{fs, path::Path, thread, time::UNIX_EPOCH};

use anstream::println;
use anyhow::{Context, Result, ensure};
use blindnotary_proof::{Policy, VerifyOptions, verify};
use testbed::{Verifier, procfs};

const ROUNDS: usize = 5;
const PROOFS_A_ROUND: usize = 96;
const FLAGS: &str = "--trust trust.json --cacert ca.pem --max-age any --allow-v1-template --allow-v2-template --allow-open-template";
const TARGET: f64 = 0.8;
/// The folder, the name and the reference of each stored proof.
const SAMPLES: [(&str, &str, &str); 3] = [
    ("v4-neighbours", "list", "loan 7"),
    ("v4-links", "link-1", "loan 7"),
    ("v4-selectors", "html-1", "loan 7"),
];

fn main() -> Result<()> {
    let clients: usize = std::env::args().nth(1).map_or(Ok(8), |text| text.parse())?;
    ensure!((1..=PROOFS_A_ROUND).contains(&clients), "give 1 to {PROOFS_A_ROUND} clients");
    let each = PROOFS_A_ROUND / clients;
    let mut least = f64::MAX;
    println!("| Proof | KB | Library, a second | Service, a second | Share |\n|---|--:|--:|--:|--:|");
    for (folder, name, bind) in SAMPLES {
        let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates/cli/tests/fixtures").join(folder);
        let text = |name: &str| fs::read_to_string(dir.join(name));
        let proof = fs::read(dir.join(format!("{name}.proof")))?;
        let policy = Policy::from_options(&VerifyOptions {
            trust: vec![text("trust.json")?],
            cacert: Some(text("ca.pem")?),
            template: Some(text(&format!("{name}.json"))?),
            bind: Some(bind.to_owned()),
            max_age: Some("any".to_owned()),
            allow_v1_template: true,
            allow_v2_template: true,
            allow_open_template: true,
            ..VerifyOptions::default()
        })?;
        let flags = format!("{FLAGS} --template {name}.json");
        let service = Verifier::start(testbed::binary()?, &dir, flags.split(' '))?;
        let query = format!("bind={}", bind.replace(' ', "+"));
        let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let (mut library_ms, mut service_ms) = (0.0, 0.0);
        for _ in 0..ROUNDS {
            library_ms += cpu_ms(std::process::id() as i32, clients, || {
                for _ in 0..each {
                    ensure!(verify(&proof, &policy, now_ms)?.is_valid());
                }
                Ok(())
            })?;
            service_ms += cpu_ms(service.pid(), clients, || {
                let mut connection = service.connect()?;
                for _ in 0..each {
                    let report: serde_json::Value =
                        serde_json::from_slice(&connection.verify(&query, &proof)?.1)?;
                    ensure!(report["valid"] == true, "{report}");
                }
                Ok(())
            })?;
        }
        let [library, served] =
            [library_ms, service_ms].map(|ms| (ROUNDS * clients * each) as f64 * 1e3 / ms);
        let share = served / library;
        println!("| {name} | {} | {library:.1} | {served:.1} | {:.0}% |", proof.len() / 1000, share * 100.0);
        least = least.min(share);
    }
    ensure!(least >= TARGET, "the service is below {:.0}% of the library", TARGET * 100.0);
    Ok(())
}

/// The CPU time that the process `pid` takes while each of `threads` runs `work`.
fn cpu_ms(pid: i32, threads: usize, work: impl Fn() -> Result<()> + Sync) -> Result<f64> {
    let spent = || procfs::stat_ms(pid, procfs::UTIME).context("this needs Linux's /proc");
    let before = spent()?;
    thread::scope(|scope| {
        let running = Vec::from_iter((0..threads).map(|_| scope.spawn(&work)));
        running.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
    })?;
    Ok(spent()? - before)
}
