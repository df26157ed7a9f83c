//! A template's proof under another format, another template's version, or with a byte changed.

use blindnotary_page::Edition;

use super::{links::*, *};
use crate::{Statement, file::Parsed};

fn of_version(version: u8) -> Loan {
    let mut template: Value = serde_json::from_str(&by_field().template.to_json()).unwrap();
    template["version"] = json!(version);
    if version == 2 {
        template["holes"] = json!({"customer": {"alphabet": "0-9", "length": [1, 9]}});
    }
    Loan::new(template)
}

fn as_version_3(recording: &mut Recording) {
    let Statement::V6(timed) = recording.statement.clone() else { panic!("an old statement") };
    recording.statement = Statement::V3(timed);
}

/// Verifies the best proof of the sessions in format 3, after a `change` to its claim.
fn in_format_3(loan: &mut Loan, change: fn(&mut Claim)) -> Result<Verified> {
    let recordings = Vec::from_iter(loan.sessions.iter().map(|(capture, _)| capture.recording.clone()));
    let Parsed { claim, attestations, .. } = Claim::parse(&loan.lying_proof()).unwrap();
    let mut claim = claim.of_edition(Edition::V3);
    change(&mut claim);
    let unsigned = claim.unsigned().in_version(3);
    let keys = Vec::from_iter(&recordings);
    let proved =
        claim.read().and_then(|it| it.relations.prove(Default::default(), &keys, &unsigned.context()));
    verify(&unsigned.complete(&proved.unwrap_or_default(), &attestations), &loan.policy(), loan.world.now_ms)
}

/// Format 3 doesn't prove a link's form, so a borrower with a masked link would like to use it.
#[test]
fn only_old_sessions_and_an_old_template_allow_format_3() {
    let run = |version, makes: [fn(&mut Recording); 2], change| {
        let mut loan = of_version(version);
        loan.fetch_with(me("\"«XXXX1234»\""), makes[0]).fetch_with(money("\"«XXXX1234»\""), makes[1]);
        in_format_3(&mut loan, change)
    };
    assert!(run(1, [as_version_3; 2], |_| {}).is_ok());
    refused(run(1, [as_version_3, |_| {}], |_| {}), Kind::Format, "older than its sessions");
    refused(run(1, [|_| {}, as_version_3], |_| {}), Kind::Format, "older than its sessions");
    refused(run(2, [as_version_3; 2], |_| {}), Kind::Format, "older than its template");
    let relabel = |claim: &mut Claim| {
        let Statement::V6(timed) = claim.evidence().transcript.statement.clone() else { panic!("it is old") };
        claim.evidence().transcript.statement = Statement::V3(timed);
    };
    assert!(run(1, [|_| {}, as_version_3], relabel).is_err_and(|error| error.kind != Kind::Policy));
}

#[test]
fn a_proof_under_one_version_of_a_template_does_not_meet_the_other() {
    let [mut old, strict] = [1, 2].map(of_version);
    let proof = old.fetch(me("«47110»")).fetch(money("«47110»")).lying_proof();
    let policy = Policy::template(old.world.trust.clone(), strict.template, LOAN);
    let policy = Policy { roots: old.world.roots.clone(), ..policy };
    refused(verify(&proof, &policy, old.world.now_ms), Kind::Policy, "another template");
    assert!(verify(&proof, &old.policy(), old.world.now_ms).is_ok());
}

/// By default only a sample of the bytes is tried. `FLIP_STRIDE=1` tries all outside the slow zero-knowledge part.
#[test]
fn a_change_to_any_byte_fails_a_proof_of_a_strict_template() {
    let mut loan = of_version(2);
    let mut proof = loan.fetch(me("47110")).fetch(money("47110")).honest_proof(&reviewed()).unwrap();
    let Parsed { zero_knowledge, attestations, .. } = Claim::parse(&proof).unwrap();
    let end = proof.len() - blindnotary_trust::canonical::encode(&attestations).len();
    let (sampled, policy) = (end - zero_knowledge.len()..end, loan.policy());
    let stride = std::env::var("FLIP_STRIDE").map_or(29, |stride| stride.parse().unwrap());
    for at in (0..proof.len()).filter(|at| at % if sampled.contains(at) { 10_007 } else { stride } == 0) {
        proof[at] ^= 1 << (at % 8);
        assert!(verify(&proof, &policy, loan.world.now_ms).is_err(), "byte {at}");
        proof[at] ^= 1 << (at % 8);
    }
    assert!(verify(&proof, &policy, loan.world.now_ms).is_ok());
}
