//! Opening a proof of formats 1 to 6.

use std::collections::BTreeSet;

use blindnotary_claims::policy::Genuine;
use blindnotary_template::Template;
use blindnotary_tls::Roots;
use blindnotary_trust::{Attestation, Trust};

use crate::{
    Form, Policy,
    claim::Claim,
    error::{Kind, Result},
    evidence::{Transcript, check_attestations, check_lengths, file::Parsed},
    file::{edition_of, parse_shaped},
    policy::{OfSelectors, OfShapes},
    selection::Reading,
    stored::stored_template,
    tape::Effort,
};

const ALTERED: &str = "the proof was changed after it was made";

/// Checks that a proof is genuine. `policy` only tells which proofs are worth the work.
pub fn open(proof: &[u8], policy: &Policy, roots: &Roots) -> Result<Genuine> {
    if edition_of(proof).is_some() {
        open_shaped(proof, policy, roots)
    } else {
        open_selected(proof, policy, roots)
    }
}

/// The host that a proof's first request names, once its attestations have been checked.
pub fn named_server(proof: &[u8], trust: &[Trust]) -> Result<String> {
    if edition_of(proof).is_some() {
        let Parsed { claim, attestations, .. } = parse_shaped(proof)?;
        check_attestations(&claim.transcripts(), &attestations, trust)?;
        return Ok(stored_template(&claim.template)?.requests()[0].host().to_owned());
    }
    let Parsed { claim, attestations, .. } = Claim::parse(proof)?;
    check_attestations(&claim.transcripts(), &attestations, trust)?;
    Ok(claim.read()?.contents.server())
}

/// Gives `check` a proof's sessions and their attestations, of which nothing has been checked.
pub fn with_sessions<T>(
    proof: &[u8],
    check: impl FnOnce(Vec<&Transcript>, Vec<Attestation>) -> Result<T>,
) -> Result<T> {
    if edition_of(proof).is_some() {
        let Parsed { claim, attestations, .. } = parse_shaped(proof)?;
        return check(claim.transcripts(), attestations);
    }
    let Parsed { claim, attestations, .. } = Claim::parse(proof)?;
    check(claim.transcripts(), attestations)
}

/// Opens a proof of a shape. Only the lender's own template is compiled, and only for pages of its own bank, unless
/// the proof is merely inspected.
fn open_shaped(proof: &[u8], policy: &Policy, roots: &Roots) -> Result<Genuine> {
    let Parsed { claim, context, zero_knowledge, attestations, is_altered } = parse_shaped(proof)?;
    let transcripts = claim.transcripts();
    let witnesses = check_attestations(&transcripts, &attestations, &policy.trust)?;
    Kind::Format.unless(!is_altered, ALTERED)?;
    check_lengths(&transcripts, policy.bind.as_deref())?;
    let template = stored_template(&claim.template)?;
    let another = |problem: &str| Err(Kind::Statement.error(problem).because("template"));
    let template = match &policy.form {
        Form::Template(expected) if expected.proves_the_same_as(&template) => {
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
    let template = edition_of(proof).and_then(|edition| template.in_edition(edition));
    let template =
        template.ok_or_else(|| Kind::Format.error("the proof's format can't have its template"))?;
    template
        .check_shape()
        .map_err(|mistakes| Kind::Format.error(mistakes).about("the file's template is invalid"))?;
    let peers = claim.check_handshakes(&template, roots)?;
    let read = |template: &Template| {
        claim.read(template).and_then(|reading| reading.verify(&context, &zero_knowledge).map(|()| reading))
    };
    // Nothing but its zero-knowledge part says that a proof has the readers of release 0.6.0.
    let mut reading = read(&template)
        .or_else(|error| template.sparing_link().and_then(|it| read(&it).ok()).ok_or(error))?;
    reading.contents.views.iter_mut().for_each(|view| view.peer = Some(peers[view.fetch.session].clone()));
    Ok(Genuine { contents: reading.contents, witnesses, rules: Box::new(OfShapes) })
}

/// Opens a proof of formats 1 to 4.
fn open_selected(proof: &[u8], policy: &Policy, roots: &Roots) -> Result<Genuine> {
    let Parsed { claim, context, zero_knowledge, attestations, is_altered } = Claim::parse(proof)?;
    let transcripts = claim.transcripts();
    // The attestations come first, so that no parser of pages sees what no notary saw.
    let witnesses = check_attestations(&transcripts, &attestations, &policy.trust)?;
    check_lengths(&transcripts, policy.bind.as_deref())?;
    let Reading { relations, mut contents } = read(&claim, &policy.form, roots)?;
    contents.check_handshakes(&transcripts, roots)?;
    relations.verify(&context, &zero_knowledge)?;
    Kind::Format.unless(!is_altered, ALTERED)?;
    Ok(Genuine {
        contents,
        witnesses,
        rules: Box::new(OfSelectors { has_split_relations: relations.are_several() }),
    })
}

/// Reads `claim`. One that is sure to be refused gets little effort, which is enough to tell of most such proofs
/// whether they are genuine. So only a page of the lender's own bank can be costly.
fn read(claim: &Claim, form: &Form, roots: &Roots) -> Result<Reading> {
    let claimed = claim.template()?;
    let requests = claimed.iter().flat_map(Template::requests);
    let hosts: BTreeSet<String> = match form {
        Form::Template(expected) if claimed.as_ref().is_some_and(|it| it.hash() == expected.hash()) => {
            requests.clone().map(|request| request.host().to_owned()).collect()
        }
        Form::Url(page) if claimed.is_none() => [page.host().to_owned()].into(),
        Form::Inspect { server, .. } => {
            requests.clone().map(|request| request.host().to_owned()).chain([server.to_string()]).collect()
        }
        _ => BTreeSet::new(),
    };
    let roots = &roots.with_intermediates(requests.flat_map(|it| it.certificate().intermediates()));
    let is_wanted = (claim.transcripts().iter())
        .all(|session| hosts.iter().any(|host| session.check_handshake(host, roots).is_ok()));
    let effort = if is_wanted { claim.effort() } else { Effort::little() };
    claim.read_within(&effort).map_err(|error| match effort.left() {
        0 if !is_wanted => {
            let problem = "the proof isn't of the template or the server that you expect, and is too large to check further";
            Kind::TooLarge.error(problem).because("template")
        }
        _ => error,
    })
}
