//! The verifier's reading of a claim: every check that needs neither a trust root nor the
//! zero-knowledge part, and the relations that this part must then prove.

mod template;

use blindnotary_page::Edition;

use crate::{
    claim::Claim,
    error::{Kind, Result},
    selection::Reading,
    tape::Effort,
};

impl Claim {
    /// What it says, if its relations hold.
    pub fn read(&self) -> Result<Reading> {
        self.read_within(&self.effort())
    }

    /// The limit on reading all of its pages. Earlier releases had one for each page, and counted only some of the
    /// work, so what they accepted needs more. No session of this release can be proved in their formats.
    pub fn effort(&self) -> Effort {
        let pages = match self {
            Self::Page { .. } => 1,
            Self::Template(claim) | Self::Pipelined(claim, _) => claim.picks.len() as u64,
        };
        Effort::new(if self.edition() < Edition::V4 {
            pages.saturating_mul(16 * Effort::MAX)
        } else {
            Effort::MAX
        })
    }

    /// Like [`Claim::read`], with `effort` as the limit for all of its pages together.
    pub fn read_within(&self, effort: &Effort) -> Result<Reading> {
        // Or a borrower could choose the earlier format for its fewer checks.
        let oldest = match self.transcripts().iter().map(|it| it.statement.version()).max() {
            Some(4..) => Edition::V4,
            Some(3) => Edition::V3,
            _ => Edition::V1,
        };
        let problem = "the proof is in a format that is older than its sessions";
        Kind::Format.unless(self.edition() >= oldest, problem)?;
        match self {
            Self::Page { evidence, fields } => Reading::of_page(evidence, fields, effort),
            Self::Template(claim) => claim.read(None, effort),
            Self::Pipelined(claim, groups) => claim.read(Some(groups), effort),
        }
    }
}
