//! What a template of version 1 or 2 asks of its sessions together, and of those who vouch for them.

use std::collections::HashSet;

use blindnotary_claims::policy::{expect, unmet};
use blindnotary_template::{Field, Request, Template};

use crate::{Verified, View, error::Result, findings::Findings, link::LinkForm};

/// The checks that need the handshakes and the attestations. `proof` was made from `template`.
pub fn check(template: &Template, proof: &Verified) -> Result<()> {
    // The verdict says "each of 12", which must not be the word of one notary.
    if let Some(Field { name, .. }) = proof.findings.as_ref().and_then(Findings::uneven_list) {
        return Err(unmet("notaries", format_args!("two fetches disagree on how many matches {name} has")));
    }
    if let Some(Field { name, .. }) = proof.findings.as_ref().and_then(Findings::uneven_source) {
        return Err(unmet("notaries", format_args!("two fetches disagree on the bytes of {name}")));
    }
    for field in template.fields() {
        let Some(form) = field.hole().and_then(|name| LinkForm::of(template, name)) else { continue };
        let mut shown = proof.findings.iter().flat_map(|findings| findings.shown_by(field));
        shown.try_for_each(|text| form.check(text)).map_err(|error| unmet("link", error))?;
    }
    for views in proof.views().chunk_by(|one, other| one.fetch.request == other.fetch.request) {
        for view in views {
            check_response_kind(template.request(view.fetch.request), view)?;
        }
        let witnesses = Vec::from_iter(views.iter().map(|view| proof.witness(view)));
        let notaries = witnesses.iter().map(|it| it.attested.party).collect::<HashSet<_>>().len();
        let fleets = witnesses.iter().map(|it| it.root.to_string()).collect::<HashSet<_>>().len();
        for (what, found, needed) in
            [("notaries", notaries, template.notaries()), ("fleets", fleets, template.fleets())]
        {
            let problem = format_args!(
                "the template needs {needed} different {what} for each request, and one has {found}"
            );
            expect(what, found >= needed, problem)?;
        }
    }
    Ok(())
}

/// Fails unless the response's type and disposition are those that `request` expects.
fn check_response_kind(request: &Request, view: &View) -> Result<()> {
    let [types, dispositions] = ["content-type", "content-disposition"].map(|name| view.header_starts(name));
    request.check_response_kind(&types, &dispositions).map_err(|error| unmet("content_type", error))
}

/// For a proof of several relations, fails if its link rests on one notary though its template asks for more.
///
/// Before version 3 of the statement, every request was compared with a single fetch. A dishonest notary can
/// make that fetch read as another text in each relation.
pub(super) fn check_link_across_relations(proof: &Verified) -> Result<()> {
    let joins_notaries = proof.template().is_some_and(|it| it.fetches() > 1 && it.requests().len() > 1);
    let is_old = proof.views().iter().all(|view| view.statement_version < 3);
    let problem = "the sessions are of release 0.2.0, where one dishonest notary could forge the link between \
                   pages that are this large";
    expect("notaries", !(joins_notaries && is_old), problem)
}
