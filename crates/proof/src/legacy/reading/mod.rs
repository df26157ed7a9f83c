//! The verifier's reading of a claim: every check that needs neither a trust root nor the
//! zero-knowledge part, and the relations that this part must then prove.

mod template;

use blindnotary_page::Edition;

use crate::{
    Contents, View,
    error::{Kind, Result},
    evidence::Evidence,
    http::Request,
    legacy::{
        claim::{Claim, Fields},
        relation::Relations,
    },
    tape::{Effort, Tape},
};

/// What a claim says, if its relations hold.
pub(crate) struct Reading {
    pub relations: Relations,
    pub contents: Contents,
}

impl Claim {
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
            Self::Page { evidence, fields } => Self::read_page(evidence, fields, effort),
            Self::Template(claim) => claim.read(None, effort),
            Self::Pipelined(claim, groups) => claim.read(Some(groups), effort),
        }
    }

    fn read_page(evidence: &Evidence, fields: &Fields, effort: &Effort) -> Result<Reading> {
        let opened = evidence.open()?;
        let is_v1 = fields.edition == Edition::V1;
        let mut relations = Relations::new(is_v1);

        let mut sent_tape = Tape::hiding(&opened.sent.bytes, &opened.sent.hidden);
        let walk = if is_v1 { Request::walk_v1 } else { Request::walk };
        let request = walk(&mut sent_tape)?;
        let has_lone_login = fields.walk_request(&request, &mut sent_tape)?;
        opened.relate_request(&mut relations, &sent_tape)?;

        let mut tape = opened.response_tape().charging(effort);
        let response = opened.pages(&request.pipeline(), fields.edition, &mut tape)?.remove(0);
        // Nothing makes a borrower deliver the request that the notary tagged.
        let problem = "the server's 408 says that it never got the request";
        Kind::Response.unless(response.head.status != 408, problem)?;
        let mut body = fields.walk_response(&response, &mut tape)?;
        if body.text.hidden.is_empty() {
            body.walk
                .objections
                .extend(body.page.check_unbroken(&mut tape.open_other(&body.text.bytes)).err());
        }
        opened.relate_response(&mut relations, tape, &fields.at_least)?;
        let mut view = View::new(evidence, fields, (&opened.sent, request), (&opened, response), body);
        view.has_lone_login = has_lone_login;
        Ok(Reading { relations, contents: Contents::new(vec![view], None) })
    }
}
