//! From a proof that some format's reader has opened to the lender's verdict on it.

use blindnotary_template::Template;

use super::{Form, Policy, doubts::Doubt};
use crate::{Contents, Verified, View, error::Result, evidence::Vouched, verified::Verdict};

/// A proof that is genuine, whatever a lender expects.
pub struct Genuine {
    pub contents: Contents,
    /// One for each session.
    pub witnesses: Vec<Vouched>,
    pub rules: Box<dyn FormatRules>,
}

/// What a format adds to the checks that every proof must pass.
pub trait FormatRules {
    /// Further checks of the sessions of a proof that was made from the lender's own `template`.
    fn check_sessions(&self, template: &Template, proof: &Verified) -> Result<()>;

    /// What keeps a proof from being valid, though it meets `policy` otherwise.
    fn doubts(&self, policy: &Policy, proof: &Verified) -> Result<Vec<Doubt>>;
}

impl Genuine {
    /// Checks that the proof is what `policy` expects, at `now_ms` milliseconds since 1970.
    pub fn judge(self, policy: &Policy, now_ms: u64) -> Result<Verified> {
        let Self { mut contents, witnesses, rules } = self;
        // The same template can have its keys in any order, and other assurances. Those are the lender's to choose.
        if let (Form::Template(expected), Some(findings)) = (&policy.form, &mut contents.findings)
            && expected.proves_the_same_as(&findings.template)
        {
            findings.template = Template::clone(expected).sharing_readers_of(&findings.template);
        }
        contents.reporter = View::report_of;
        let mut verified = Verified::new(contents, witnesses);
        let cautions = policy.check(&verified, &*rules, now_ms)?;
        let changes = policy.changes(&verified)?;
        let valid = policy.gives_valid();
        verified.verdict = Some(Verdict {
            valid,
            cautions,
            changes,
            now_ms,
            get: policy.get.clone(),
            at_least: policy.at_least.clone(),
        });
        Ok(verified)
    }
}
