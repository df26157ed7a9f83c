//! Proofs of format 5: honest borrowers, and those who state what they like and prove as much of it as is true.

mod accounts;
mod amendments;
mod bounds;
mod caches;
mod canaries;
mod changes;
mod charsets;
mod claims;
mod closed;
mod consent;
mod dates;
mod documents;
mod finds;
mod framing;
mod guesses;
mod known_issues;
mod lies;
mod memos;
mod one_login;
mod open;
mod open_heads;
mod outlines;
mod paging;
mod policy;
mod reports;
mod samples;
mod samples_6;
mod secrecy;
mod tables;

use std::collections::BTreeSet;

use blindnotary_template::{Template, Values};
use serde_json::{Value, json};

use super::fixture::*;
use crate::{
    Binding, Capture, Choices, Contents, HeadStart, Kept, Kind, Policy, Recording, TemplateCapture, Verified,
    error::Result,
    shaped::{
        claim::{Claim, ShownField},
        plan::{self, Plan},
    },
    verify,
};

const LOAN: &str = "loan 7";
const TOKEN: &str = "Zk3xQ9vB7mT2pL8wR5nC";
const UNPROVED: &str = "doesn't establish";
const JSON: &str = "Content-Type: application/json\r\n";
/// A page that meets [`funds`].
const FUNDED: &str = r#"{"name":"Ann Archer","customer":"c-17","balance":8200.50,"offers":[1,2]}"#;

/// A request for `path` with a bearer token, whose page has this skeleton.
fn request(path: &str, skeleton: Value) -> Value {
    json!({"url": format!("https://harbor.test{path}"), "headers": {"Authorization": "Bearer {{token}}"},
        "content_type": "application/json", "json": skeleton})
}

/// Shows the holder of at least 5,000.
fn funds() -> Value {
    let skeleton =
        json!({"name": "{holder}", "customer": "{owner}", "balance": "{funds}", "offers": "{any}"});
    json!({"version": 3, "holes": {"token": "random"}, "requests": [request("/me", skeleton)], "fields": {
        "holder": {"type": "name", "show": true, "label": "Name"},
        "owner": {"type": "id"},
        "funds": {"type": "amount", "like": "1234.56", "at_least": "5000"}}})
}

/// Different payments on up to three pages that total at least 9,000.
fn income() -> Value {
    let mut request = request(
        "/tx?page={{page}}",
        json!({"customer": "{owner}", "rows": [{"id": "{tx}", "amount": "{pay}"}]}),
    );
    request["pages"] = 3.into();
    request["lists"] = json!({"/rows": {"take": "some", "most": 3, "distinct": "tx"}});
    json!({"version": 3, "link": "owner", "requests": [request], "fields": {
        "owner": {"type": "id", "pattern": "c-[0-9]+"}, "tx": {"type": "id", "longest": 8},
        "pay": {"type": "amount", "like": "1234", "sum_at_least": "9000"}}})
}

/// A page for [`income`].
fn statement(customer: &str, rows: &[(u32, i32)]) -> String {
    let rows = Vec::from_iter(rows.iter().map(|(id, amount)| json!({"id": id, "amount": amount})));
    json!({"customer": customer, "rows": rows}).to_string()
}

fn page(body: &str) -> String {
    page_with("", body)
}

fn page_with(headers: &str, body: &str) -> String {
    String::from_utf8(ok(&format!("{JSON}{headers}"), body.as_bytes())).unwrap()
}

/// A template, and the sessions that a borrower has had for it.
struct Loan {
    world: World,
    template: Template,
    values: Values,
    has_marker: bool,
    /// Whether the server ends each session with close_notify.
    closes: bool,
    sessions: Vec<(Vec<usize>, Capture)>,
}

impl Loan {
    fn new(template: &Value) -> Self {
        let template = Template::parse(&template.to_string()).unwrap();
        let mut values = Values::default();
        values.set("token", TOKEN);
        Self { world: World::new(), template, values, has_marker: false, closes: true, sessions: Vec::new() }
    }

    /// Has a session for the requests in `group`, which is attested after `change`.
    fn fetch_with(
        &mut self,
        group: &[usize],
        responses: &(impl AsRef<[u8]> + ?Sized),
        change: impl FnOnce(&mut Recording),
    ) -> &mut Self {
        let request = self.template.fill_group(group, &self.values, self.has_marker).unwrap();
        let records = responses.as_ref().chunks(100).map(data).chain(self.closes.then_some(CLOSE_NOTIFY));
        let mut recording = self.world.script(&request, records).recording;
        recording.binding = Binding::for_template(LOAN, self.template.hash());
        change(&mut recording);
        recording.statement.binding = recording.binding.digest();
        self.sessions.push((group.to_vec(), self.world.attest(recording)));
        self
    }

    fn fetch(&mut self, group: &[usize], responses: &str) -> &mut Self {
        self.fetch_with(group, responses, |_| {})
    }

    /// Has a session for the first request, in place of any earlier ones.
    fn only(&mut self, response: &str) -> &mut Self {
        self.sessions.clear();
        self.fetch(&[0], response)
    }

    fn capture(&self) -> TemplateCapture {
        let (groups, captures) = self.sessions.iter().cloned().unzip();
        TemplateCapture { template: self.template.clone(), captures, groups }
    }

    /// What the library's own prover makes of the sessions, once they have been through a capture's file.
    fn disclose(&self, choices: &Choices) -> Result<(Vec<u8>, Contents)> {
        let Kept::Template(kept) = Kept::from_bytes(&self.capture().to_bytes())? else {
            panic!("another kind")
        };
        kept.disclose(choices)
    }

    /// That of a lender who accepts an open template.
    fn policy(&self) -> Policy {
        let policy = Policy::template(self.world.trust.clone(), self.template.clone(), LOAN);
        Policy { roots: self.world.roots.clone(), allow_open_template: true, ..policy }
    }

    fn verify(&self, proof: &[u8]) -> Result<Verified> {
        verify(proof, &self.policy(), self.world.now_ms)
    }

    fn proof(&self) -> Result<Vec<u8>> {
        Ok(self.capture().disclose(&reviewed())?.0)
    }

    fn prove(&self) -> Result<Verified> {
        self.verify(&self.proof()?)
    }

    #[track_caller]
    fn assert_valid(&self) {
        assert!(self.prove().unwrap().is_valid());
    }

    /// The honest plan.
    fn plan(&self) -> Plan {
        let capture = self.capture();
        Plan::new(&self.template, (&capture.recordings(), &capture.groups), &[], &[]).unwrap()
    }

    /// A plan that hides what an honest one would, whatever the pages say. It picks no row, and shows Ann as any holder.
    fn blind_plan(&self) -> Plan {
        let capture = self.capture();
        let mut secrets = Default::default();
        let (sessions, _) =
            plan::sessions(&self.template, &capture.recordings(), &capture.groups, &mut secrets).unwrap();
        let shown = self.template.shape().unwrap().fields().filter(|field| field.show);
        let shown = shown
            .map(|field| ShownField { name: field.name, values: vec!["Ann Archer".to_owned()] })
            .collect();
        let claim = Claim { template: self.template.to_json(), sessions, shown, ignored: Vec::new() };
        Plan {
            claim,
            picks: vec![Vec::new(); self.template.fetches()],
            fields: Vec::new(),
            secrets,
            uncovered: Vec::new(),
            of_outlines: Vec::new(),
            open_heads: Vec::new(),
        }
    }

    fn submit(&self, plan: &Plan) -> Result<Verified> {
        self.verify(&self.forge(plan))
    }

    /// The best proof of `plan`: a true one if there is any, or else one of the right length.
    fn forge(&self, plan: &Plan) -> Vec<u8> {
        let capture = self.capture();
        let unsigned = plan.claim.unsigned(&self.template);
        let zero_knowledge = plan.claim.read(&self.template).map(|reading| {
            let proved =
                reading.prove(HeadStart::default(), &capture.recordings(), &plan.picks, &unsigned.context());
            proved.unwrap_or_else(|_| vec![2; reading.proof_len()])
        });
        unsigned.complete(&zero_knowledge.unwrap_or_default(), &capture.attestations())
    }

    /// Submits the blind plan after `change`.
    fn lie(&self, change: impl FnOnce(&mut Plan)) -> Result<Verified> {
        let mut plan = self.blind_plan();
        change(&mut plan);
        self.submit(&plan)
    }

    /// All that a proof states besides its ciphertexts and its notary's statement.
    fn stated(&self) -> Vec<u8> {
        let Claim { sessions, shown, ignored, .. } = self.plan().claim;
        let sessions = Vec::from_iter(sessions.iter().map(|session| {
            let opened = session.evidence().open().unwrap();
            let hidden = BTreeSet::from_iter(opened.received.hidden.iter().map(|run| (run.start, run.end)));
            (opened.sent.bytes, opened.received.bytes, hidden, &session.heads)
        }));
        blindnotary_trust::canonical::encode(&(sessions, shown, ignored))
    }
}

/// The reason for which `result` failed.
#[track_caller]
fn reason<T>(result: Result<T>) -> &'static str {
    let Err(error) = result else { panic!("it was accepted") };
    error.reason.unwrap_or_else(|| panic!("{error:?} has no reason"))
}
