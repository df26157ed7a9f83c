//! What a lender requires of a proof in an old format, beyond what it requires of any.

mod doubts;
mod placeholders;
mod sessions;

use blindnotary_claims::policy::{FormatRules, doubts::Doubt};
use blindnotary_template::{Template, shape::Edition};

pub use self::sessions::check as check_sessions;
use crate::{Form, Policy, Verified, error::Result};

/// The rules for proofs of formats 1 to 4.
pub(crate) struct OfSelectors {
    /// Whether one set of pages took several relations.
    pub has_split_relations: bool,
}

impl FormatRules for OfSelectors {
    fn check_sessions(&self, template: &Template, proof: &Verified) -> Result<()> {
        sessions::check(template, proof)?;
        if self.has_split_relations { sessions::check_link_across_relations(proof) } else { Ok(()) }
    }

    fn doubts(&self, policy: &Policy, proof: &Verified) -> Result<Vec<Doubt>> {
        match (&policy.form, &proof.findings) {
            (Form::Template(template), Some(findings)) if template.is_strict() => {
                doubts::of_version_2(template, findings, proof.views(), policy)
            }
            (Form::Template(_), Some(findings)) => doubts::of_version_1(findings, proof.views(), policy),
            _ => Ok(Vec::new()),
        }
    }
}

/// The rules for proofs of formats 5 to 7.
pub(crate) struct OfShapes;

impl FormatRules for OfShapes {
    fn check_sessions(&self, _: &Template, _: &Verified) -> Result<()> {
        Ok(())
    }

    fn doubts(&self, policy: &Policy, proof: &Verified) -> Result<Vec<Doubt>> {
        let Form::Template(template) = &policy.form else { return Ok(Vec::new()) };
        Ok(Vec::from_iter(doubt_of_format(template, proof)))
    }
}

/// What a proof of format 5 leaves in doubt, if anything.
fn doubt_of_format(template: &Template, proof: &Verified) -> Option<Doubt> {
    (proof.template()?.shape()?.edition() == Edition::V5).then_some(())?;
    let misread = proof.established.as_ref().and_then(|it| it.misread.as_ref());
    let misread = misread
        .map(|name| format!("`{name}` has a character reference, which is plain text if it stood in CDATA"));
    let mistakes = template.check_format_5().err().map(|it| it.to_string()).or(misread)?;
    let remedy = match template.check_shape() {
        Ok(()) => "Ask for a new proof, which this release's `disclose` can also make from the capture",
        Err(_) => "Mend what `template check` names, and ask for a new proof",
    };
    Some(Doubt::new(
        "format_5",
        format!("it is of format 5, which can't establish this: {mistakes}. {remedy}"),
    ))
}
