//! What a proof of a shape states: all of it that comes before its zero-knowledge part.

use std::collections::{BTreeSet, HashSet};

use blindnotary_template::{
    Template,
    shape::{Edition, NewName, Shown},
};
use blindnotary_tls::{Peer, Roots};
use serde::{Deserialize, Serialize};

use super::framing::Head;
use crate::{
    error::{Kind, Result},
    evidence::{Evidence, Transcript},
    file::{
        Unsigned,
        bounds::{Item, few},
    },
    stored,
};

/// The oldest version of the notary's statement that this format takes.
const OLDEST_STATEMENT: u8 = 4;

/// Sessions whose pages claim to meet a template.
#[derive(Clone, Serialize, Deserialize)]
pub struct Claim {
    /// The template's JSON. A lender compares its hash with that of its own.
    pub template: String,
    /// In the order of their attestations.
    #[serde(deserialize_with = "few")]
    pub sessions: Vec<Session>,
    /// In the order of their names.
    #[serde(deserialize_with = "few")]
    pub shown: Vec<ShownField>,
    /// The names that the pages may have besides the template's, in order.
    #[serde(deserialize_with = "stored::new_names")]
    pub ignored: Vec<NewName>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Session {
    pub evidence: VersionedEvidence,
    /// The index of each request that it carries, in their order in the record.
    #[serde(deserialize_with = "few")]
    pub requests: Vec<usize>,
    /// What is stated of each response's head.
    #[serde(deserialize_with = "few")]
    pub heads: Vec<Head>,
}

/// The evidence has a version of its own, so that a new protocol needs no new reader of pages.
#[derive(Clone, Serialize, Deserialize)]
pub enum VersionedEvidence {
    V1(Evidence),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ShownField {
    pub name: String,
    /// As the pages spell them.
    #[serde(deserialize_with = "few")]
    pub values: Vec<String>,
}

impl Item for ShownField {
    fn is_bounded(&self) -> bool {
        self.name.is_bounded()
    }
}

impl Item for Session {
    fn is_bounded(&self) -> bool {
        self.evidence().is_bounded()
    }
}

impl Session {
    pub fn evidence(&self) -> &Evidence {
        let VersionedEvidence::V1(evidence) = &self.evidence;
        evidence
    }
}

impl Claim {
    /// The proof that starts with this claim. Its format is that of the edition in which `template` is read.
    pub fn unsigned(&self, template: &Template) -> Unsigned {
        let format = template.shape().map_or(Edition::V7, |shape| shape.edition()).format();
        Unsigned::new(format, self, self.sessions.len())
    }

    pub fn transcripts(&self) -> Vec<&Transcript> {
        self.sessions.iter().map(|session| &session.evidence().transcript).collect()
    }

    /// When its first session began, in milliseconds since 1970.
    pub fn time_ms(&self) -> u64 {
        self.transcripts().iter().map(|it| it.session().time_ms()).min().unwrap_or(0)
    }

    pub fn shown(&self) -> Result<Shown> {
        let in_order = self.shown.is_sorted_by(|earlier, later| earlier.name < later.name);
        Kind::Format.unless(in_order, "the proof's shown fields are out of order")?;
        Ok(self.shown.iter().map(|field| (field.name.clone(), field.values.clone())).collect())
    }

    pub fn ignored(&self) -> Result<BTreeSet<NewName>> {
        let in_order = self.ignored.is_sorted_by(|earlier, later| earlier < later);
        Kind::Format.unless(in_order, "the proof's ignored names are out of order")?;
        Ok(self.ignored.iter().cloned().collect())
    }

    /// Checks that each session's handshake was with the host of its requests.
    pub fn check_handshakes(&self, template: &Template, roots: &Roots) -> Result<Vec<Peer>> {
        let intermediates = template.requests().iter().flat_map(|it| it.certificate().intermediates());
        let roots = roots.with_intermediates(intermediates);
        let check = |session: &Session| {
            template.check_group(&session.requests).map_err(|error| Kind::Format.error(error))?;
            session
                .evidence()
                .transcript
                .check_handshake(template.request(session.requests[0]).host(), &roots)
        };
        self.sessions.iter().map(check).collect()
    }

    /// Checks that the sessions are distinct, and were all made for this template and one purpose.
    pub fn check_bindings(&self, template: &Template) -> Result<()> {
        let hash = template.hash();
        let transcripts = self.transcripts();
        let mut seen = HashSet::new();
        let is_format_5 = template.shape().is_some_and(|shape| shape.edition() == Edition::V5);
        for transcript in &transcripts {
            let check = |holds, problem| Kind::Statement.unless(holds, problem);
            check(
                transcript.statement.version() >= OLDEST_STATEMENT,
                "a session is older than the proof's format",
            )?;
            // Only the notary chooses the statement's version, so a borrower can't choose the older readers.
            check(
                !is_format_5 || transcript.statement.version() <= 5,
                "the proof is in a format that is older than its sessions",
            )?;
            check(seen.insert(transcript.session()), "the proof has one session twice")?;
            check(transcript.binding.template == Some(hash), "a session wasn't made for this template")?;
            let purpose = &transcripts[0].binding.text;
            check(transcript.binding.text == *purpose, "the sessions are bound to different texts")?;
        }
        Ok(())
    }
}

/// Sorts sessions that carry these `groups` of requests into the template's fetches, each a whole set of pages, and
/// returns the sessions' indexes. A session belongs to the first fetch that lacks its requests.
pub fn fetches(template: &Template, groups: &[&[usize]], kind: Kind) -> Result<Vec<Vec<usize>>> {
    let mut fetches = vec![(Vec::new(), BTreeSet::new()); template.fetches()];
    for (session, group) in groups.iter().enumerate() {
        template.check_group(group).map_err(|error| kind.error(error))?;
        let lacking = fetches.iter_mut().find(|(_, has)| group.iter().all(|index| !has.contains(index)));
        let (sessions, has) =
            lacking.ok_or_else(|| kind.error("a page was fetched more often than the template says"))?;
        sessions.push(session);
        has.extend(group.iter().copied());
    }
    for (_, has) in &fetches {
        for origin in 0..template.requests().len() {
            let mut later = template.pages_of(origin).skip_while(|index| has.contains(index));
            let is_whole = has.contains(&origin) && later.all(|index| !has.contains(&index));
            kind.unless(is_whole, "each request needs its first page, and no page may be left out")?;
        }
    }
    Ok(fetches.into_iter().map(|(sessions, _)| sessions).collect())
}
