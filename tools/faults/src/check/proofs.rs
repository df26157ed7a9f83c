//! Promise 4.

use std::collections::HashSet;
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use blindnotary_client::Roots;
use blindnotary_proof::Policy;
use blindnotary_trust::{SessionId, Trust};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::verdict::Verdict;
use crate::record::{self, Effect, Job, Kind, Line, Ms, Outcome, Record, Tls};

/// How far an id's time may be from the tester's clock: the lead that the log allows an id.
const CLOCK_TOLERANCE_MS: Ms = 5000;
/// Most of a proof is its zero-knowledge part. The claim is within this many bytes of the start, and the
/// attestation of the end.
const EDGE: usize = 2048;
/// Where the template of two requests goes.
const API_HOST: &str = "api.harbor.test";

/// What a valid proof shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shown {
    /// Its session.
    pub session: SessionId,
    /// Its attestation's place in the log.
    pub index: u64,
    /// The disclosed field.
    pub balance: String,
    /// A hash of the page, if the proof shows all of it.
    pub page: Option<String>,
}

/// A lender who was given `trust.json` before the first fault, and never again.
pub struct Lender {
    trust: Trust,
    roots: Roots,
}

impl Lender {
    /// Reads the two files in a record's folder.
    pub fn load(dir: &Path) -> Result<Self> {
        let trust = Trust::from_json(&fs::read_to_string(dir.join(record::TRUST))?)?;
        Ok(Self { trust, roots: Roots::from_pem(&fs::read(dir.join(record::AUTHORITY))?)? })
    }

    /// Verifies a proof offline.
    pub fn verify(&self, proof: &[u8]) -> Result<Shown> {
        let named = blindnotary_proof::named_server(proof, std::slice::from_ref(&self.trust))?;
        ensure!([harbor::HOST, API_HOST].contains(&named.as_str()), "it is of {named}");
        let policy = Policy { roots: self.roots.clone(), ..Policy::inspect(self.trust.clone(), &named)? };
        let verified = blindnotary_proof::verify(proof, &policy, 0)?;
        ensure!(
            !verified.views().iter().any(|view| view.hides_request_body()),
            "it hides its request's body"
        );
        let balance = match verified.template() {
            Some(_) => verified.field("balance")?.concat(),
            None => verified.get(&record::FIELD.parse()?)?,
        };
        let page = verified.views().first().and_then(|view| view.body()).map(record::page_hash);
        Ok(Shown { session: verified.session(), index: verified.log_index(), balance, page })
    }
}

/// Every proof passes `verify` and tells the truth, no altered one passes, and keys sign only in their time.
pub fn proofs(record: &Record, verify: impl Fn(&[u8]) -> Result<Shown> + Sync) -> Verdict {
    let mut verdict =
        Verdict::new("4. Every proof verifies with the first trust.json, and no altered one does");
    let check = |job: &Job| {
        let Outcome::Proved { session, index } = job.outcome else { return None };
        let page = (job.kind == Kind::OpenPost).then(|| {
            let request = record.history.requests.iter().find(|request| request.job == job.id);
            request.map(|request| request.page.clone()).unwrap_or_default()
        });
        let truth = Shown { session, index, balance: job.balance.clone(), page };
        let outcome = check_proof(record, job.id, &truth, &verify);
        Some(outcome.map_err(|error| format!("job {}'s proof: {error:#}", job.id)))
    };
    let outcomes: Vec<_> = record.history.jobs.par_iter().filter_map(check).collect();
    verdict.needs(outcomes.len(), "proofs, each also altered in five ways");
    let proved = || record.history.jobs.iter().filter(|job| matches!(job.outcome, Outcome::Proved { .. }));
    verdict.saw(proved().filter(|job| job.template).count(), "of them of a template");
    verdict.saw(proved().filter(|job| job.tls == Tls::Tls13).count(), "of them over TLS 1.3");
    verdict.saw(proved().map(|job| job.tenant).collect::<HashSet<_>>().len(), "tenants with a proof");
    if record.has_ready_load() {
        let sessions =
            |job: &Job| job.calls.iter().filter(|call| call.served() && call.attested.is_some()).count();
        let pipelined = proved().filter(|job| job.kind == Kind::Pair && sessions(job) == 1);
        verdict.needs(pipelined.count(), "proofs of two requests in one session");
    }
    for kind in [Kind::Pair, Kind::Prepared, Kind::Ready, Kind::OpenPost, Kind::Relayed, Kind::Weak] {
        if record.history.jobs.iter().any(|job| job.kind == kind) {
            verdict
                .needs(proved().filter(|job| job.kind == kind).count(), &format!("proofs of kind {kind:?}"));
        }
    }
    verdict.violations.extend(outcomes.into_iter().filter_map(Result::err));

    for (_, call) in record.calls() {
        let Some((admitted, session)) = call.admitted else { continue };
        let right = call.asked.saturating_sub(CLOCK_TOLERANCE_MS)..=admitted + CLOCK_TOLERANCE_MS;
        let time = session.time_ms();
        verdict.require(
            right.contains(&time),
            format_args!("{session} is dated {time}, and began at {admitted}"),
        );
    }
    keys(record, &mut verdict);
    verdict
}

fn check_proof(
    record: &Record,
    job: usize,
    truth: &Shown,
    verify: impl Fn(&[u8]) -> Result<Shown>,
) -> Result<()> {
    let proof = fs::read(record::proof_path(&record.dir, job))?;
    let shown = verify(&proof)?;
    ensure!(shown == *truth, "it shows {shown:?} in place of {truth:?}");

    let mut rng = ChaCha8Rng::seed_from_u64(record.history.seed.rotate_left(32) ^ job as u64);
    let len = proof.len();
    let edge = EDGE.min(proof.len());
    for region in [0..edge, 0..len, len - edge..len] {
        let at = rng.random_range(region);
        let bit = rng.random_range(0..8);
        let mut altered = proof.clone();
        altered[at] ^= 1 << bit;
        ensure!(verify(&altered).is_err(), "it verifies with bit {bit} of byte {at} flipped");
    }
    ensure!(verify(&proof[..len - 1]).is_err(), "it verifies without its last byte");
    ensure!(verify(&[&proof[..], &[0]].concat()).is_err(), "it verifies with a byte added");
    Ok(())
}

fn keys(record: &Record, verdict: &mut Verdict) {
    let mut active = HashSet::new();
    let mut used = HashSet::new();
    for Line { index, kind, key_id, .. } in &record.dumps[0] {
        match kind.as_str() {
            "key_registered" => drop(active.insert(key_id)),
            "key_retired" => drop(active.remove(key_id)),
            Line::ATTESTATION => {
                used.insert(key_id);
                verdict.require(
                    active.contains(key_id),
                    format_args!("entry {index} is signed by an inactive key"),
                );
            }
            _ => {}
        }
    }
    verdict.saw(used.len(), "signing keys");

    let signed = || record.sessions().filter_map(|(_, call)| Some((call.asked, call.attested.as_ref()?)));
    for rotation in record.faults(Effect::Rotation) {
        let before = signed().filter(|(_, attested)| attested.at < rotation.from);
        let old: HashSet<_> = before.map(|(_, attested)| &attested.entry.key_id).collect();
        for (_, attested) in signed().filter(|(asked, _)| *asked > rotation.to) {
            let Line { index, key_id, .. } = &attested.entry;
            verdict.require(
                !old.contains(key_id),
                format_args!("entry {index} is signed by a key from before a rotation"),
            );
        }
    }
}
