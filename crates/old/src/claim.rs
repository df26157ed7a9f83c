//! What a proof of formats 1 to 4 claims: all of it that comes before its zero-knowledge part.

use blindnotary_page::Edition;
use blindnotary_template::Template;
use serde::{Deserialize, Serialize};

use crate::{
    Statement,
    error::Result,
    evidence::file::bounds::{few, few_of_few},
    evidence::{Evidence, Transcript},
    selection::Fields,
    stored::stored_template,
};

/// The sessions of a proof, and what it sets out to establish about them.
#[derive(Clone, Serialize, Deserialize)]
pub enum Claim {
    /// One session, and fields of the borrower's choice.
    Page { evidence: Box<Evidence>, fields: Fields },
    /// All that a template asks for, with a session for each fetch of each request, in the template's order.
    Template(TemplateClaim),
    /// All that a template asks for, and for each session the indexes of the requests that it carries.
    Pipelined(TemplateClaim, #[serde(deserialize_with = "few_of_few")] Vec<Vec<usize>>),
}

impl Claim {
    /// The sessions, in the order of their attestations.
    pub fn sessions(&self) -> &[Evidence] {
        match self {
            Self::Page { evidence, .. } => std::slice::from_ref(evidence),
            Self::Template(claim) | Self::Pipelined(claim, _) => &claim.sessions,
        }
    }

    pub fn transcripts(&self) -> Vec<&Transcript> {
        self.sessions().iter().map(|evidence| &evidence.transcript).collect()
    }

    /// The template that it claims to satisfy.
    pub fn template(&self) -> Result<Option<Template>> {
        match self {
            Self::Page { .. } => Ok(None),
            Self::Template(claim) | Self::Pipelined(claim, _) => stored_template(&claim.template).map(Some),
        }
    }

    /// The version of the proof's format.
    pub fn edition(&self) -> Edition {
        match self {
            Self::Page { fields, .. } => fields.edition,
            Self::Template(claim) | Self::Pipelined(claim, _) => claim.edition,
        }
    }

    /// The same claim, as a proof of this `edition` makes it.
    pub fn of_edition(mut self, edition: Edition) -> Self {
        match &mut self {
            Self::Page { fields, .. } => fields.edition = edition,
            Self::Template(claim) | Self::Pipelined(claim, _) => claim.edition = edition,
        }
        self
    }

    pub fn into_sessions(self) -> Vec<Evidence> {
        match self {
            Self::Page { evidence, .. } => vec![*evidence],
            Self::Template(claim) | Self::Pipelined(claim, _) => claim.sessions,
        }
    }

    pub fn sessions_mut(&mut self) -> &mut [Evidence] {
        match self {
            Self::Page { evidence, .. } => std::slice::from_mut(evidence),
            Self::Template(claim) | Self::Pipelined(claim, _) => &mut claim.sessions,
        }
    }
}

/// Sessions that claim to satisfy a template.
#[derive(Clone, Serialize, Deserialize)]
pub struct TemplateClaim {
    /// Its JSON. A lender compares its hash with that of its own.
    pub template: String,
    /// In the order of their attestations.
    #[serde(deserialize_with = "few")]
    pub sessions: Vec<Evidence>,
    /// For each fetch and each of its fields, which match is meant, if the field has `any`. All fetches of the
    /// first request come first, then those of the second, and so on.
    #[serde(deserialize_with = "few_of_few")]
    pub picks: Vec<Vec<u32>>,
    /// The version of the proof's format.
    #[serde(skip)]
    pub edition: Edition,
}

/// A template as the release that made these sessions read it.
pub(crate) fn for_sessions<'s>(
    template: Template,
    mut statements: impl Iterator<Item = &'s Statement>,
) -> Template {
    if statements.all(|statement| statement.version() < 3) { template.with_inner_equals() } else { template }
}
