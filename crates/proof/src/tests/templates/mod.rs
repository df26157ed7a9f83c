//! Borrowers who don't meet a template, or whose friend does, and who prove as much as is true.

mod caches;
mod codes;
mod consent;
mod cuts;
mod doubts;
mod effort;
mod fields;
mod formats;
mod guards;
mod headers;
mod holes;
mod inputs;
mod issued;
mod items;
mod limits;
mod links;
mod lists;
mod neighbours;
mod open;
mod paging;
mod patterns;
mod picks;
mod pipelines;
mod readings;
mod recorded;
mod responses;
mod samples;
mod sharing;
mod totals;

use blindnotary_template::Template;
use serde_json::{Value, json};

use super::{fixture::*, liar::*};
use crate::{
    Binding, Capture, Choices, Kept, Kind, Policy, Recording, TemplateCapture, Verified,
    error::Result,
    evidence::Texts,
    old::claim::{Claim, TemplateClaim},
    verify,
};

const LOAN: &str = "loan 7";
const UNPROVED: &str = "doesn't establish";
const NOT_THE_TEMPLATES: &str = "isn't the template's";
const END: &str = "Accept-Encoding: identity\r\nConnection: close\r\n\r\n";

/// A request and its response, in which `«` and `»` enclose what is hidden.
type Exchange = (String, String);

/// A template, and the sessions that a borrower has had for it.
struct Loan {
    world: World,
    template: Template,
    sessions: Vec<(Capture, Exchange)>,
    /// The requests that each session carries, if any session is shared.
    groups: Option<Vec<Vec<usize>>>,
}

impl Loan {
    fn new(template: Value) -> Self {
        Self {
            world: World::new(),
            template: Template::parse(&template.to_string()).unwrap(),
            sessions: Vec::new(),
            groups: None,
        }
    }

    /// Has a session, which is attested after `change`.
    fn fetch_with(&mut self, exchange: Exchange, change: impl FnOnce(&mut Recording)) -> &mut Self {
        let mut recording = self.world.exchange(marked(&exchange.0).0, marked(&exchange.1).0).recording;
        recording.binding = Binding::for_template(LOAN, self.template.hash());
        change(&mut recording);
        recording.statement.binding = recording.binding.digest();
        self.sessions.push((self.world.attest(recording), exchange));
        self
    }

    fn fetch(&mut self, exchange: Exchange) -> &mut Self {
        self.fetch_with(exchange, |_| {})
    }

    /// Has a session in which close_notify follows the response.
    fn fetch_closed(&mut self, exchange: Exchange) -> &mut Self {
        let records = [data(exchange.1.as_bytes()), CLOSE_NOTIFY];
        let closed = self.world.script(exchange.0.as_bytes(), records).recording;
        let binding = Binding::for_template(LOAN, self.template.hash());
        self.fetch_with(exchange, |recording| *recording = Recording { binding, ..closed })
    }

    /// A lender's, who accepts version 1 too, and for version 2 asks only what its readers refuse.
    fn policy(&self) -> Policy {
        let policy = Policy::template(self.world.trust.clone(), self.template.clone(), LOAN);
        Policy {
            roots: self.world.roots.clone(),
            allow_v1_template: true,
            allow_open_template: true,
            inspect: self.template.is_strict(),
            ..policy
        }
    }

    /// The proof that hides what the exchanges mark. It uses up the sessions.
    fn lying_proof(&mut self) -> Vec<u8> {
        let sessions = std::mem::take(&mut self.sessions);
        let evidence = sessions.iter().map(|(capture, (request, response))| {
            let (request, in_request) = marked(request);
            let (mut response, in_response) = marked(response);
            let data_len = response.len();
            let closed = capture.recording.decrypt().is_ok_and(|texts| texts.closed);
            response.extend(if closed { CLOSE_NOTIFY.1 } else { &[] });
            let texts = Texts { request: request.into(), data_len, response, closed };
            capture.recording.evidence(&texts, &in_request, &in_response).unwrap()
        });
        let requests = self.template.requests().iter();
        let picks =
            requests.flat_map(|it| vec![vec![0; it.fields().len()]; self.template.fetches()]).collect();
        let claim = TemplateClaim {
            template: self.template.to_json(),
            sessions: evidence.collect(),
            picks,
            edition: Default::default(),
        };
        let claim = match self.groups.clone() {
            Some(groups) => Claim::Pipelined(claim, groups),
            None => Claim::Template(claim),
        };
        proof_of_all(&Vec::from_iter(sessions.iter().map(|(capture, _)| capture)), &claim)
    }

    fn lie(&mut self) -> Result<Verified> {
        verify(&self.lying_proof(), &self.policy(), self.world.now_ms)
    }

    fn capture(&self) -> TemplateCapture {
        TemplateCapture {
            template: self.template.clone(),
            captures: self.sessions.iter().map(|(capture, _)| capture.clone()).collect(),
            groups: self.groups.clone().unwrap_or_else(|| self.template.separate_groups()),
        }
    }

    /// What the library's own prover makes of the sessions. It uses them up.
    fn honest_proof(&mut self, choices: &Choices) -> Result<Vec<u8>> {
        Ok(self.disclose(choices)?.0)
    }

    fn disclose(&mut self, choices: &Choices) -> Result<(Vec<u8>, crate::Contents)> {
        let bytes = self.capture().to_bytes();
        self.sessions.clear();
        let Kept::Template(kept) = Kept::from_bytes(&bytes)? else { panic!("another kind of capture") };
        kept.disclose(choices)
    }

    /// The proof of a borrower who agrees to all but what may be a login.
    fn prove(&mut self) -> Result<Verified> {
        let (proof, contents) = self.disclose(&reviewed())?;
        if contents.needs_consent().iter().any(|item| item.kind <= crate::ConsentKind::Code) {
            contents.check_consent(&[])?;
        }
        verify(&proof, &self.policy(), self.world.now_ms)
    }
}

fn json_page(body: &str) -> String {
    page("application/json", body)
}

fn get(target: &str, headers: &str, body: &str) -> Exchange {
    (format!("GET {target} HTTP/1.1\r\nHost: harbor.test\r\n{headers}{END}"), json_page(body))
}

/// A template for `/` with these fields, and no holes.
fn of_fields(fields: Value) -> Loan {
    Loan::new(json!({"version": 1, "requests": [{"url": "https://harbor.test/", "fields": fields}]}))
}

fn report(verified: Result<Verified>) -> Value {
    json!(verified.unwrap().report().unwrap())
}
