//! What the borrower chooses about a template's proof.

use std::sync::Arc;

use blindnotary_decisions::login::{secrets::Secrets, signal::LoginSignal};
use blindnotary_proof::{Choices, Contents, Draft, HeadStart, Template, TemplateCapture};
use blindnotary_requests::sending;

/// What a template leaves to the borrower.
#[derive(Clone, Default)]
pub struct TemplateOptions {
    /// Text that the proof is bound to, such as a loan application's number.
    pub bind: String,
    /// Which match to use for an `any` field, and which credentials may appear in what is shown.
    pub choices: Choices,
    /// Declares what the requests hide, in place of what the rule would find. A hole that the template calls
    /// `guessable` still limits its requests to one lost session.
    pub secrets: Option<Secrets>,
    /// Keep a clone, and tell it whenever the borrower submits a login.
    pub signal: LoginSignal,
    /// Is given all that the proof will show, once its sessions have ended and before the proof is made.
    /// Making it may yet fail, so share only the finished proof.
    pub preview: Option<Preview>,
}

/// A listener for [`TemplateOptions::preview`].
pub type Preview = Arc<dyn Fn(&Contents) + Send + Sync>;

impl TemplateOptions {
    /// `template` as it is run. A request that may act is sent only once, whatever the template says, unless the
    /// borrower has allowed `repeats`.
    pub fn limit_repeats(&self, template: &Template) -> Template {
        template.repeating_only(|request| sending::may_repeat(request, &self.choices))
    }

    /// Makes all of the proof but its attestations.
    pub(crate) fn draft(
        &self,
        head_start: HeadStart,
        capture: &TemplateCapture,
    ) -> Result<Draft, blindnotary_proof::Error> {
        let preview = |contents: &Contents| self.preview.iter().for_each(|listener| listener(contents));
        let sessions = (&capture.recordings()[..], &capture.groups[..]);
        Draft::of_template(
            head_start,
            &capture.template,
            sessions,
            (capture.earlier(), &self.choices),
            preview,
        )
    }
}
