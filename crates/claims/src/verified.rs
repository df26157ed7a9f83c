//! A genuine proof, and who vouches for it.

use std::{collections::BTreeSet, fmt, ops::Deref};

use blindnotary_page::amount::Bounds;
use blindnotary_trust::Attested;

use crate::{
    Contents, Finding, FindingKind, Report, Selector, Template, Threshold, View,
    error::{Change, Result},
    escape,
    evidence::Vouched,
    view::{TrustReport, rfc3339},
};

const BY_LOGIN: &str = "Only one login ties these pages to one customer. The template's author vouches that this bank \
    starts a new session at each login, and that no session can switch to another customer.";

/// A genuine proof. It dereferences to its [`Contents`].
pub struct Verified {
    contents: Contents,
    /// One for each session.
    pub(crate) witnesses: Vec<Vouched>,
    pub(crate) verdict: Option<Verdict>,
}

/// What is kept of a policy that a proof met.
pub(crate) struct Verdict {
    pub valid: bool,
    /// A sentence for each fault that the policy excused.
    pub cautions: Vec<String>,
    pub changes: Vec<Change>,
    pub now_ms: u64,
    pub get: Vec<Selector>,
    pub at_least: Vec<Threshold>,
}

impl Verified {
    pub(crate) fn new(contents: Contents, witnesses: Vec<Vouched>) -> Self {
        Self { contents, witnesses, verdict: None }
    }

    /// Whether the proof met a lender's policy. One that was only inspected, or only just made, is no more
    /// than genuine.
    pub fn is_valid(&self) -> bool {
        self.verdict.as_ref().is_some_and(|verdict| verdict.valid)
    }

    /// What each session's attestation establishes.
    pub fn attested(&self) -> impl Iterator<Item = &Attested> {
        self.witnesses.iter().map(|witness| &witness.attested)
    }

    /// The notary's word on the session that carried a page.
    #[doc(hidden)]
    pub fn witness(&self, view: &View) -> &Vouched {
        &self.witnesses[view.fetch.session]
    }

    /// The position of the first page's attestation in the issuance log.
    pub fn log_index(&self) -> u64 {
        self.witness(self).attested.log_index
    }

    /// The name of the notary that attested the first page.
    pub fn notary(&self) -> &str {
        &self.witness(self).attested.notary
    }

    /// How old the oldest `trust.json` was that the proof needed. A revocation since then is unknown.
    pub fn trust(&self) -> Option<TrustReport> {
        let issued_ms = self.witnesses.iter().map(|witness| witness.trust_issued_ms).min()??;
        let age_ms = self.verdict.as_ref()?.now_ms.saturating_sub(issued_ms);
        Some(TrustReport { issued: rfc3339(issued_ms), age_ms })
    }

    /// A sentence for each way in which the proof is weaker than usual, each once.
    pub fn cautions(&self) -> Vec<String> {
        let handshakes = self.views().iter().flat_map(View::cautions).map(str::to_owned);
        let pages = self.views().iter().flat_map(View::page_cautions);
        let excused = self.verdict.iter().flat_map(|verdict| verdict.cautions.iter().cloned());
        let of_format =
            self.template().and_then(Template::shape).filter(|shape| shape.may_take_hidden_rows());
        let of_format = of_format.map(|_| {
            "The proof is of format 5, in which a row that the page hides or strikes out counts.".to_owned()
        });
        let skips =
            self.template().and_then(Template::shape).into_iter().flat_map(|shape| shape.skipped_values());
        let skips =
            skips.map(|place| format!("The template skips whatever the page has at {}.", escape(&place)));
        let elements = self.template().and_then(Template::shape).into_iter().flat_map(|shape| shape.skips());
        let skips = skips.chain(elements.map(|(line, element)| {
            format!("The template skips whatever the page has in {}, at {line}.", escape(&element))
        }));
        let by_login = self.template().filter(|it| it.is_linked_by_login()).map(|template| {
            let has_others = template.requests().iter().any(|it| it.cookie_alphabets().next().is_some());
            format!(
                "{BY_LOGIN}{}",
                if has_others { " Nor may an optional cookie log anyone in." } else { "" }
            )
        });
        let skips = skips.chain(by_login);
        let of_sessions =
            BTreeSet::from_iter(handshakes.chain(pages).chain(excused).chain(of_format).chain(skips));
        // The template's is the same in each of its proofs, so it comes last.
        let is_asked = self.verdict.as_ref().is_some_and(|verdict| !verdict.at_least.is_empty());
        let of_bounds = (is_asked || self.has_bounds()).then(|| {
            "The bound has no template. The page may have a unit or a sign beside the amount that nothing tests."
                .to_owned()
        });
        // What may be missing comes first.
        self.document_cautions()
            .into_iter()
            .chain(of_sessions)
            .chain(self.findings.as_ref().map_or(of_bounds, |it| it.caution()))
            .collect()
    }

    /// All that the proof shows, for programs. Its `fields` are those that the policy asked for, or
    /// with none the ones that the borrower chose.
    pub fn report(&self) -> Result<Report> {
        let verdict = self.verdict.as_ref();
        let mut report = self.contents.report_of(verdict.map_or(&[], |verdict| &verdict.get))?;
        let asked = verdict.map_or(&[][..], |verdict| &verdict.at_least);
        // A lender who says how the page spells amounts would misread the borrower's plain ones.
        if asked.iter().any(|threshold| threshold.spelling().example().is_some()) {
            report.at_least.clear();
            report.findings.retain(|it| report.template.is_some() || it.kind != FindingKind::AtLeast);
        }
        for threshold in asked {
            let name = threshold.selector().to_string();
            let bounds = |amount: &str| Bounds::parse(threshold.spelling().clone(), Some(amount), None);
            let is_told = |amount: &String| bounds(amount).is_ok_and(|it| it.implies(&threshold.bounds()));
            if !report.at_least.get(&name).is_some_and(is_told) {
                report.findings.push(Finding::at_least(threshold));
                report.at_least.insert(name, threshold.amount());
            }
        }
        let sessions = report.sessions.iter_mut().zip(self.views());
        for (session, view) in sessions.chain([(&mut report.first, &self.views()[0])]) {
            let attested = &self.witness(view).attested;
            session.log_index = Some(attested.log_index);
            session.notary = Some(attested.notary.clone());
        }
        Ok(Report {
            valid: self.is_valid().then_some(true),
            genuine: true,
            trust: self.trust(),
            cautions: self.cautions(),
            changes: verdict.map_or_else(|| report.changes.clone(), |it| it.changes.clone()),
            ..report
        })
    }
}

impl Deref for Verified {
    type Target = Contents;

    fn deref(&self) -> &Contents {
        &self.contents
    }
}

impl fmt::Display for Verified {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.contents.fmt(f)
    }
}
