//! `verify` and its service under a cap on memory, given genuine proofs that were swollen and sealed anew.

#![cfg(target_os = "linux")]

use std::{fs, process::Command, thread};

use blindnotary_trust::{SecretKey, canonical};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;
use tempfile::TempDir;
use testbed::Verifier;

const BINARY: &str = env!("CARGO_BIN_EXE_blindnotary");
/// The stored proof tests a date, so its format leaves it only genuine.
const LENDER: &str = "--trust trust.json --cacert ca.pem --template template.json --max-age any \
                     --amendment amendment.json --inspect";
/// A stated header of the stored proof, and its shown value.
const TEXTS: [&str; 2] = [" chunked", "Amara Haddad"];
const SEAL_LEN: usize = 96;
/// The allocator maps this much at its start, and the cap counts that although little of it is used.
const RESERVED: u64 = 1 << 30;

fn stored() -> (TempDir, Vec<u8>) {
    let dir = tempfile::tempdir().unwrap();
    testbed::copy_sample("v5", dir.path()).unwrap();
    let proof = fs::read(dir.path().join("page.proof")).unwrap();
    (dir, proof)
}

/// `proof` with `len` commas in place of `text`, under a new seal.
fn swollen(proof: &[u8], text: &str, len: usize) -> Vec<u8> {
    let old = canonical::encode(text);
    let at = memchr::memmem::find(proof, &old).unwrap();
    let rest = &proof[at + old.len()..proof.len() - SEAL_LEN];
    let mut bytes = [&proof[..at], &canonical::encode(&",".repeat(len)), rest].concat();
    let key = SecretKey::generate();
    let signature = key.seal_proof(&blindnotary_statement::hash("blindnotary proof file v1", &[&bytes]));
    bytes.extend(canonical::encode(&(key.public(), signature)));
    bytes
}

#[test]
fn the_command_refuses_a_swollen_proof_within_a_few_times_its_size() {
    const LEN: usize = 100 << 20;
    let (dir, honest) = stored();
    let verify = |proof: &[u8]| -> Value {
        fs::write(dir.path().join("given.proof"), proof).unwrap();
        let kib = (RESERVED + 3 * LEN as u64) >> 10;
        let line =
            format!("ulimit -d {kib} && exec \"$0\" verify given.proof {LENDER} --bind 'loan 7' --json");
        let output = Command::new("sh").args(["-c", &line, BINARY]).current_dir(&dir).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
    };
    assert_eq!(verify(&honest)["genuine"], true);
    for text in TEXTS {
        assert_eq!(verify(&swollen(&honest, text, LEN))["error"]["kind"], "format");
    }
}

#[test]
fn the_service_outlives_as_many_swollen_proofs_as_it_admits() {
    const ROOM: usize = 512 << 20;
    const JOBS: usize = 16;
    let (dir, honest) = stored();
    let service = Verifier::start(BINARY, dir.path(), format!("{LENDER} --jobs {JOBS}").split(' ')).unwrap();
    let post = |proof: &[u8]| service.connect().unwrap().verify("bind=loan+7", proof).unwrap().0;
    assert_eq!(post(&honest), 200);

    let status = fs::read_to_string(format!("/proc/{}/status", service.pid())).unwrap();
    let mapped = status.split_once("VmData:").unwrap().1.split_whitespace().next().unwrap();
    let cap = Some((mapped.parse::<u64>().unwrap() << 10) + 4 * ROOM as u64);
    prlimit(Pid::from_raw(service.pid()), Resource::Data, Rlimit { current: cap, maximum: cap }).unwrap();

    let proof = swollen(&honest, TEXTS[0], ROOM / JOBS - honest.len());
    thread::scope(|scope| {
        for _ in 0..JOBS {
            // On a busy machine, an upload may run out of time.
            scope.spawn(|| assert!([422, 408].contains(&post(&proof))));
        }
    });
    assert_eq!(post(&honest), 200);
}
