//! The verifier's reading of one page: every check that needs neither a trust root nor the zero-knowledge part, and
//! the relations that this part must then prove.

use blindnotary_page::Edition;

use super::{Fields, relation::Relations, tapes::Tapes};
use crate::{
    Contents, View,
    error::{Kind, Result},
    evidence::Evidence,
    http::Request,
    tape::{Effort, Tape},
};

/// What a claim says, if its relations hold.
pub struct Reading {
    pub relations: Relations,
    pub contents: Contents,
}

impl Reading {
    /// Reads the claim that `evidence` has these `fields`.
    pub fn of_page(evidence: &Evidence, fields: &Fields, effort: &Effort) -> Result<Reading> {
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
