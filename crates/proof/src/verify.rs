//! Verifying a proof, offline: first that it is genuine, then that it is what the lender expects.

use blindnotary_error::Result;
use blindnotary_evidence::{Transcript, check_attestations};
use blindnotary_old as old;
use blindnotary_trust::{Attestation, Trust};

use crate::{Policy, Verified};

/// Checks a proof against `policy`, at `now_ms` milliseconds since 1970.
///
/// An error of [`Kind::Policy`](crate::Kind::Policy) means that the proof is genuine, but isn't what the lender expects.
/// No bytes make this panic, and its work is bounded by [`crate::MAX_FILE`] and by one limit on reading all pages.
pub fn verify(proof: &[u8], policy: &Policy, now_ms: u64) -> Result<Verified> {
    let roots = if policy.is_inspection() { &policy.roots.ignoring_key_usage() } else { &policy.roots };
    old::open(proof, policy, roots)?.judge(policy, now_ms)
}

/// The host that a proof's first request names. Only [`verify`] establishes that this host answered, and
/// only the lender can tell whether it is a bank.
pub fn named_server(proof: &[u8], trust: &[Trust]) -> Result<String> {
    old::named_server(proof, trust)
}

/// The attestation of each of a proof's sessions, checked against `trust`. Nothing else in the proof is checked.
pub fn attestations(proof: &[u8], trust: &[Trust]) -> Result<Vec<Attestation>> {
    checked_attestations(proof, trust, |_| true).map(|all| all.own)
}

/// A proof's attestations, as one fleet sees them.
#[derive(Debug)]
pub struct FleetAttestations {
    /// That fleet's, which have been checked. There is at least one.
    pub own: Vec<Attestation>,
    /// Those of other fleets, which haven't.
    pub unchecked: Vec<Attestation>,
}

/// Like [`attestations`], for a fleet's own tools: a proof may have sessions of other fleets too.
pub fn fleet_attestations(proof: &[u8], fleet: &Trust) -> Result<FleetAttestations> {
    let is_own = |attestation: &Attestation| attestation.key.node().cluster().root == fleet.root();
    checked_attestations(proof, std::slice::from_ref(fleet), is_own)
}

fn checked_attestations(
    proof: &[u8],
    trust: &[Trust],
    is_own: impl Fn(&Attestation) -> bool,
) -> Result<FleetAttestations> {
    let check = |mut transcripts: Vec<&Transcript>, all: Vec<Attestation>| {
        // With none of its own, all are checked, and that says what is wrong.
        let has_own = all.iter().any(&is_own);
        let counts = |attestation: &Attestation| !has_own || is_own(attestation);
        let is_complete = transcripts.len() == all.len();
        let mut sessions = all.iter();
        transcripts.retain(|_| is_complete && sessions.next().is_some_and(counts));
        let (own, unchecked): (Vec<_>, Vec<_>) = all.into_iter().partition(counts);
        check_attestations(&transcripts, &own, trust).map(|_| FleetAttestations { own, unchecked })
    };
    old::with_sessions(proof, check)
}
