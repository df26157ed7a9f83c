//! Opening a proof of formats 1 to 4.

use std::collections::BTreeSet;

use blindnotary_template::Template;
use blindnotary_tls::Roots;

use crate::{
    Form, Policy,
    binding::check_lengths,
    error::{Kind, Result},
    format::Parsed,
    legacy::{claim::Claim, reading::Reading},
    tape::Effort,
    verified::check_attestations,
    verify::{ALTERED, Genuine},
};

/// Opens a proof of formats 1 to 4.
pub(crate) fn open_selected(proof: &[u8], policy: &Policy, roots: &Roots) -> Result<Genuine> {
    let Parsed { claim, context, zero_knowledge, attestations, is_altered } = Parsed::new(proof)?;
    let transcripts = claim.transcripts();
    // The attestations come first, so that no parser of pages sees what no notary saw.
    let witnesses = check_attestations(&transcripts, &attestations, &policy.trust)?;
    check_lengths(&transcripts, policy.bind.as_deref())?;
    let Reading { relations, mut contents } = read(&claim, &policy.form, roots)?;
    contents.check_handshakes(&transcripts, roots)?;
    relations.verify(&context, &zero_knowledge)?;
    Kind::Format.unless(!is_altered, ALTERED)?;
    Ok(Genuine { contents, witnesses, has_split_relations: relations.are_several() })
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
