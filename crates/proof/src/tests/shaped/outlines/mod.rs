//! Whole proofs of HTML and XML under a template of version 4, for a lender who sets no flag.

mod finds;
mod rules;

use blindnotary_template::shape::{
    NewName, Pick,
    outline::{Change, Edit},
};
use blindnotary_trust::SecretKey;

use super::*;
use crate::Amendment;

/// A bank's page, with the customer's name and a `main` element.
fn framed(holder: &str, main: &str) -> String {
    format!(
        "<html><title>Savings</title><header>{holder}</header><main>{main}</main><footer>In US dollars</footer></html>"
    )
}

fn rows(rows: &[(&str, &str)]) -> String {
    rows.iter().map(|(name, amount)| format!("<tr><td>{name}</td><td>{amount}</td></tr>")).collect()
}

/// A template that shows the holder. It wants one of `accounts` with `funds` of 5,000, or a total `debt` of at most 1,000.
fn outlined(outline: &str) -> Value {
    let mut template = json!({"version": 4, "holes": {"token": "random"},
        "requests": [{"url": "https://harbor.test/me", "headers": {"Authorization": "Bearer {{token}}"},
            "content_type": "text/html", "outline": [outline], "lists": {}, "no_missing_rows": true}],
        "fields": {"holder": {"type": "name", "show": true}}});
    for (name, key, bound) in [("funds", "at_least", "5000"), ("debt", "sum_at_most", "1000")] {
        if outline.contains(&format!("{{{name}}}")) {
            template["fields"][name] = json!({"type": "amount", "like": "$1,234.56", key: bound});
        }
    }
    let all = json!({"take": "all", "most": 4, "end": {"fewer_than": 50}});
    for (name, list) in [("accounts", json!({"take": "one"})), ("debts", all)] {
        if outline.contains(&format!("{{rows {name}}}")) {
            template["requests"][0]["lists"][name] = list;
        }
    }
    template
}

/// A loan with a signed template, and the last page that its borrower fetched.
struct Case {
    loan: Loan,
    author: SecretKey,
    content_type: String,
    body: Vec<u8>,
}

impl Case {
    fn new(outline: &str) -> Self {
        Self::of(&outlined(outline))
    }

    fn of(template: &Value) -> Self {
        let (mut loan, author) = (Loan::new(template), SecretKey::generate());
        loan.template = loan.template.signed(&author);
        let content_type = template["requests"][0]["content_type"].as_str().unwrap().to_owned();
        Self { loan, author, content_type, body: Vec::new() }
    }

    fn fetch(&mut self, body: impl AsRef<[u8]>) -> &mut Self {
        self.body = body.as_ref().to_vec();
        let response = ok(&format!("Content-Type: {}\r\n", self.content_type), &self.body);
        self.loan.sessions.clear();
        self.loan.fetch_with(&[0], &response, |_| {});
        self
    }

    /// The verdict of a lender who has accepted these names: `valid`, or the reason or the kind of its refusal.
    fn verdict(&self, proof: Result<Vec<u8>>, accepted: &[NewName]) -> String {
        let amendments = vec![Amendment::sign(&self.loan.template, accepted.to_vec(), &self.author)];
        let policy = Policy { allow_open_template: false, amendments, ..self.loan.policy() };
        match proof.map(|proof| verify(&proof, &policy, self.loan.world.now_ms)) {
            Ok(Ok(verified)) if verified.is_valid() => "valid".to_owned(),
            Ok(Ok(_)) => "genuine".to_owned(),
            Ok(Err(error)) => error.reason.map_or_else(|| format!("{:?}", error.kind), str::to_owned),
            Err(_) => "no proof".to_owned(),
        }
    }

    fn honestly(&self) -> String {
        self.verdict(self.loan.proof(), &[])
    }

    /// The names that an honest proof states.
    fn names(&self) -> Vec<NewName> {
        self.loan.plan().claim.ignored
    }

    /// Every set of picks that gets the reader with these names through the page, and the empty one.
    fn pickings(&self, plan: &Plan) -> BTreeSet<Vec<Pick>> {
        let names = plan.claim.ignored.iter().cloned().collect();
        let compiled = self.loan.template.shape().unwrap().ignoring(&names).and_then(|it| it.compile());
        let Ok(compiled) = compiled else { return [Vec::new()].into() };
        let headers = [vec![plan.claim.sessions[0].heads[0].headers.clone()]];
        let reading = compiled.claim(&headers, &plan.claim.shown().unwrap(), u64::MAX).unwrap().reading;
        let reader = &reading.readers[0];
        let mut runs = vec![(0, Vec::new())];
        for (offset, &byte) in self.body.iter().enumerate() {
            let ways = runs.iter().flat_map(|run| [false, true].map(|is_picked| (run, is_picked)));
            runs =
                Vec::from_iter(ways.filter_map(|((state, picks), is_picked): (&(u32, Vec<Pick>), bool)| {
                    let (next, _) = reader.step(*state, byte, is_picked)?;
                    Some((
                        next,
                        picks.iter().copied().chain(is_picked.then_some(Pick { page: 0, offset })).collect(),
                    ))
                }));
        }
        runs.into_iter()
            .filter(|(state, _)| reader.accepts(*state))
            .map(|it| it.1)
            .chain([Vec::new()])
            .collect()
    }

    /// Whether any picks make Ann's proof valid, if it states these names and the lender has accepted those.
    fn is_valid_for_cheater(&self, stated: &[NewName], accepted: &[NewName]) -> bool {
        self.cheater_gets(&["valid"], stated, accepted)
    }

    /// Whether any picks get her proof one of these `verdicts`.
    fn cheater_gets(&self, verdicts: &[&str], stated: &[NewName], accepted: &[NewName]) -> bool {
        let mut plan = self.loan.blind_plan();
        plan.claim.ignored = BTreeSet::from_iter(stated.to_vec()).into_iter().collect();
        self.pickings(&plan).into_iter().any(|picks| {
            plan.picks = vec![picks];
            verdicts.contains(&&*self.verdict(Ok(self.loan.forge(&plan)), accepted))
        })
    }

    /// Whether `change` gives a proof at any place, be it one that no amendment makes valid.
    fn is_proved_with(&self, change: &Change) -> bool {
        self.change_gets(&["valid", "changed"], change)
    }

    /// Whether `change` gets one of these `verdicts` at any place, if the lender accepts whatever the proof states.
    fn change_gets(&self, verdicts: &[&str], change: &Change) -> bool {
        let places = (0..60).flat_map(|place| [(place, false), (place, true)]);
        let names = places.map(|(place, in_taken_row)| {
            Edit { request: 0, place, change: change.clone(), in_taken_row }.name()
        });
        let names = Vec::from_iter(names);
        let shape = self.loan.template.shape().unwrap();
        // The first tries the verifier's own refusal, which the others would only repeat.
        let tried =
            names.iter().filter(|&name| *name == names[0] || shape.ignoring(&[name.clone()].into()).is_ok());
        tried.map(std::slice::from_ref).any(|name| self.cheater_gets(verdicts, name, name))
    }

    /// Requires that `honest` is valid, that `misleading` has the `verdict`, and that no cheater does better unamended.
    #[track_caller]
    fn tells_apart(&mut self, honest: impl AsRef<[u8]>, misleading: impl AsRef<[u8]>, verdict: &str) {
        assert_eq!(self.fetch(honest).honestly(), "valid", "{:?}", self.loan.proof().err());
        let page = misleading.as_ref().escape_ascii().to_string();
        assert_eq!(self.fetch(misleading).honestly(), verdict, "{page}");
        assert!(!self.is_valid_for_cheater(&[], &[]), "{page}");
    }
}

#[test]
fn the_cheaters_harness_proves_what_is_true() {
    let mut case = Case::new(&framed(
        "{holder}",
        "<table>{rows accounts}<tr><td>{text}</td><td>{funds}</td></tr>{end}</table>",
    ));
    let table = format!("<table>{}</table>", rows(&[("Kids", "$40.00"), ("Main", "$6,000.50")]));
    assert!(case.fetch(framed("Ann Archer", &table)).is_valid_for_cheater(&[], &[]));
    case.fetch(framed("Ann Archer", &format!("{table}<hr>")));
    assert!(case.change_gets(&["valid"], &Change::Add("<hr>".into())));
}
