//! Verifying a proof, offline: first that it is genuine, then that it is what the lender expects.

use blindnotary_template::{Template, shape::Edition};
use blindnotary_tls::Roots;
use blindnotary_trust::{Attestation, Trust};

use crate::{
    Contents, Form, Policy, Verified, View,
    binding::check_lengths,
    error::{Kind, Result},
    evidence::Transcript,
    format::{Parsed, edition_of, is_shaped, stored_template},
    legacy::open::open_selected,
    policy::check_link_across_relations,
    verified::{Verdict, Witness, check_attestations},
};

/// Checks a proof against `policy`, at `now_ms` milliseconds since 1970.
///
/// An error of [`Kind::Policy`](crate::Kind::Policy) means that the proof is genuine, but isn't what the lender expects.
/// No bytes make this panic, and its work is bounded by [`crate::MAX_FILE`] and by one limit on reading all pages.
pub fn verify(proof: &[u8], policy: &Policy, now_ms: u64) -> Result<Verified> {
    let roots = if policy.is_inspection() { &policy.roots.ignoring_key_usage() } else { &policy.roots };
    let open = if is_shaped(proof) { open_shaped } else { open_selected };
    let Genuine { mut contents, witnesses, has_split_relations } = open(proof, policy, roots)?;
    // The same template can have its keys in any order, and that of the findings is the lender's to choose.
    if let (Form::Template(expected), Some(findings)) = (&policy.form, &mut contents.findings)
        && expected.hash() == findings.template.hash()
    {
        findings.template = Template::clone(expected).sharing_readers_of(&findings.template);
    }
    contents.reporter = View::report_of;
    let mut verified = Verified::new(contents, witnesses);
    let cautions = policy.check(&verified, now_ms)?;
    let valid = policy.gives_valid();
    if !policy.is_inspection() && has_split_relations {
        check_link_across_relations(&verified)?;
    }
    verified.verdict =
        Some(Verdict { valid, cautions, now_ms, get: policy.get.clone(), at_least: policy.at_least.clone() });
    Ok(verified)
}

/// A proof that is genuine, whatever a lender expects.
pub(crate) struct Genuine {
    pub contents: Contents,
    pub witnesses: Vec<Witness>,
    /// Whether one set of pages took several relations.
    pub has_split_relations: bool,
}

pub(crate) const ALTERED: &str = "the proof was changed after it was made";

/// Opens a proof of a shape. Only the lender's own template is compiled, and only for pages of its own bank, unless
/// the proof is merely inspected.
fn open_shaped(proof: &[u8], policy: &Policy, roots: &Roots) -> Result<Genuine> {
    let Parsed { claim, context, zero_knowledge, attestations, is_altered } = Parsed::shaped(proof)?;
    let transcripts = claim.transcripts();
    let witnesses = check_attestations(&transcripts, &attestations, &policy.trust)?;
    Kind::Format.unless(!is_altered, ALTERED)?;
    check_lengths(&transcripts, policy.bind.as_deref())?;
    let template = stored_template(&claim.template)?;
    let another = |problem: &str| Err(Kind::Statement.error(problem).because("template"));
    let template = match &policy.form {
        Form::Template(expected) if expected.hash() == template.hash() => {
            template.sharing_readers_of(expected)
        }
        Form::Template(expected) if expected.request(0).host() != template.request(0).host() => {
            let [named, expected] = [&template, &**expected].map(|it| it.request(0).host());
            let problem =
                format!("the proof was made from another template, which names {named} and not {expected}");
            return Err(Kind::Statement.error(problem).because("server"));
        }
        Form::Template(_) => {
            return another("the proof was made from another template, or from this one with other values");
        }
        Form::Url(_) => return another("the proof was made from a template; give yours with --template"),
        Form::Inspect { .. } => template,
    };
    let template = if edition_of(proof) == Some(Edition::V5) {
        template
            .in_format_5()
            .ok_or_else(|| Kind::Format.error("the proof's format can't have its template"))?
    } else {
        template
            .check_shape()
            .map_err(|mistakes| Kind::Format.error(mistakes).about("the file's template is invalid"))?;
        template
    };
    let peers = claim.check_handshakes(&template, roots)?;
    let mut reading = claim.read(&template)?;
    reading.verify(&context, &zero_knowledge)?;
    reading.contents.views.iter_mut().for_each(|view| view.peer = Some(peers[view.fetch.session].clone()));
    Ok(Genuine { contents: reading.contents, witnesses, has_split_relations: false })
}

/// The host that a proof's first request names. Only [`verify`] establishes that this host answered, and
/// only the lender can tell whether it is a bank.
pub fn named_server(proof: &[u8], trust: &[Trust]) -> Result<String> {
    if is_shaped(proof) {
        attestations(proof, trust)?;
        return Ok(stored_template(&Parsed::shaped(proof)?.claim.template)?.requests()[0].host().to_owned());
    }
    let Parsed { claim, attestations, .. } = Parsed::new(proof)?;
    check_attestations(&claim.transcripts(), &attestations, trust)?;
    Ok(claim.read()?.contents.server())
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
    if is_shaped(proof) {
        let Parsed { claim, attestations, .. } = Parsed::shaped(proof)?;
        return check(claim.transcripts(), attestations);
    }
    let Parsed { claim, attestations, .. } = Parsed::new(proof)?;
    check(claim.transcripts(), attestations)
}
