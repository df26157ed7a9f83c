//! Leaks and false verdicts of proofs by selectors, each beside its honest twin.

use blindnotary_template::shape::Pick;

use super::*;
use crate::ConsentKind;

/// A template for one page with a list at `/rows`.
fn of_rows(row: Value, list: Value, fields: Value) -> Loan {
    let mut request = request("/", json!({"rows": [row]}));
    request["lists"] = json!({"/rows": list});
    Loan::new(&json!({"version": 3, "requests": [request], "fields": fields}))
}

impl Loan {
    /// Checks that both responses give valid proofs that state the same, and show nothing that nobody asked for.
    #[track_caller]
    fn assert_alike(&mut self, responses: [String; 2]) {
        let [one, other] =
            responses.map(|response| {
                let (proof, preview) = self.only(&response).capture().disclose(&reviewed()).unwrap();
                assert!(self.verify(&proof).unwrap().is_valid());
                assert!(preview.needs_consent().iter().all(|it| matches!(
                    it.kind,
                    ConsentKind::Text | ConsentKind::Test | ConsentKind::Layout
                )));
                self.stated()
            });
        assert!(one == other, "the proofs tell the pages apart");
    }

    /// Checks that neither the honest prover nor any choice of rows proves `body`.
    #[track_caller]
    fn assert_unprovable(&mut self, body: &str) {
        assert!(self.only(&page(body)).proof().is_err());
        let rows =
            Vec::from_iter(body.match_indices('{').skip(1).map(|(offset, _)| Pick { page: 0, offset }));
        for subset in 0..1 << rows.len() {
            let picks = (0..rows.len()).filter(|at| subset >> at & 1 == 1).map(|at| rows[at]).collect();
            refused(self.lie(|plan| plan.picks[0] = picks), Kind::Disclosure, UNPROVED);
        }
    }
}

#[test]
fn a_failed_row_shows_no_escape() {
    let mut loan = of_rows(
        json!({"payer": "{payer}", "amount": "{pay}"}),
        json!({"take": "some", "most": 1}),
        json!({"payer": {"type": "word", "take": ["ACME"]}, "pay": {"type": "amount", "like": "1234", "at_least": "2000"}}),
    );
    let after = |payer| {
        page(&format!(r#"{{"rows":[{{"payer":"{payer}","amount":12}},{{"payer":"ACME","amount":2500}}]}}"#))
    };
    loan.assert_alike([after(r"Cl\u00ednica"), after("Corner Store")]);
}

#[test]
fn hidden_flags_do_not_show_by_length() {
    let with = |flags| page(&FUNDED.replace("[1,2]", flags));
    Loan::new(&funds()).assert_alike([
        with(r#"{"overdue":true,"frozen":false}"#),
        with(r#"{"overdue":false,"frozen":true}"#),
    ]);
    Loan::new(&funds())
        .assert_alike([page(FUNDED), page(&FUNDED.replace("8200", "820000").replace("1,2", "1"))]);
}

#[test]
fn a_proof_of_a_name_shows_no_other_text_and_no_headers() {
    let with = |headers, offers| page_with(headers, &FUNDED.replace("[1,2]", offers));
    Loan::new(&funds()).assert_alike([
        with("X-Collections: 1\r\nCache-Control: no-store\r\n", r#""<b class='arrears'>""#),
        with("Cache-Control: no-store\r\nX-Tier: platinum\r\n", r#"{"loans":[1,2,3,4,5]}"#),
    ]);
}

#[test]
fn an_error_after_the_json_is_not_hidden() {
    let mut loan = Loan::new(&funds());
    loan.assert_unprovable(&format!("{FUNDED}\nFatal error: the ledger is stale"));
    loan.assert_unprovable(&format!("{FUNDED}{{}}"));
    loan.only(&page(&format!("{FUNDED}\r\n\r\n  "))).assert_valid();
}

#[test]
fn a_full_page_proves_no_total() {
    let mut loan = of_rows(
        json!({"owed": "{debt}"}),
        json!({"take": "all", "most": 2, "end": {"fewer_than": 3}}),
        json!({"debt": {"type": "amount", "like": "1234", "sum_at_most": "1000"}}),
    );
    loan.assert_unprovable(r#"{"rows":[{"owed":10},{"owed":20},{"owed":30}]}"#);
    loan.only(&page(r#"{"rows":[{"owed":10},{"owed":20}]}"#)).assert_valid();
}

#[test]
fn a_picked_account_without_loans_proves_no_absence_of_debts() {
    let all = json!({"take": "all", "most": 2, "end": {"fewer_than": 3}});
    let said = |outer: &Value, body: &str| {
        let mut request = request("/", json!([{"loans": [{"owed": "{debt}"}]}]));
        request["lists"] = json!({"": outer, "/0/loans": all});
        let fields = json!({"debt": {"type": "amount", "like": "1234", "show": true}});
        let mut loan = Loan::new(&json!({"version": 3, "requests": [request], "fields": fields}));
        let report = loan.only(&page(body)).prove().and_then(|it| it.report());
        report.map(|report| Vec::from_iter(report.findings.into_iter().map(|it| (it.text, it.picked))))
    };
    let picked = said(&json!({"take": "one"}), r#"[{"loans":[]},{"loans":[{"late":900}]}]"#);
    refused(picked, Kind::Usage, "in every list around it");
    assert_eq!(said(&all, r#"[{"loans":[]}]"#).unwrap(), [("debt is absent".to_owned(), false)]);
}

#[test]
fn one_account_listed_twice_counts_once() {
    let mut loan = of_rows(
        json!({"number": "{account}", "balance": "{funds}"}),
        json!({"take": "some", "most": 2, "distinct": "account"}),
        json!({"account": {"type": "id"}, "funds": {"type": "amount", "like": "1234", "sum_at_least": "10000"}}),
    );
    let body = r#"{"rows":[{"number":"A1","balance":6000},{"number":"A1","balance":6000}]}"#;
    loan.assert_unprovable(body);
    loan.only(&page(&body.replacen("A1", "A2", 1))).assert_valid();
}

#[test]
fn a_header_can_name_the_owner() {
    let mut template = funds();
    let mut accounts = request("/accounts", json!({"balance": "{funds}"}));
    accounts["head"] = json!({"X-Customer": "{owner}"});
    template["requests"] = json!([request("/me", json!({"name": "{holder}", "id": "{owner}"})), accounts]);
    template["link"] = "owner".into();
    template["fields"]["owner"]["pattern"] = "c-[0-9]+".into();
    let mut loan = Loan::new(&template);
    let accounts_of = |owner| page_with(&format!("X-Customer: {owner}\r\n"), r#"{"balance":8200}"#);
    loan.only(&page(r#"{"name":"Ann Archer","id":"c-17"}"#)).fetch(&[1], &accounts_of("c-17")).assert_valid();
    loan.sessions.pop();
    assert_eq!(reason(loan.fetch(&[1], &accounts_of("c-18")).proof()), "link");
    refused(loan.lie(|_| {}), Kind::Disclosure, UNPROVED);
}

#[test]
fn the_fields_of_a_picked_row_are_of_that_one_row() {
    let mut loan = of_rows(
        json!({"holder": "{holder}", "balance": "{funds}"}),
        json!({"take": "some", "most": 1}),
        json!({"holder": {"type": "name", "show": true}, "funds": {"type": "amount", "like": "1234", "at_least": "5000"}}),
    );
    let body = r#"{"rows":[{"holder":"Ann Archer","balance":10},{"holder":"Bob Barnes","balance":9000}]}"#;
    assert_eq!(loan.only(&page(body)).prove().unwrap().field("holder").unwrap(), ["Bob Barnes"]);
    for (offset, _) in body.match_indices(r#"{"holder""#) {
        refused(loan.lie(|plan| plan.picks[0] = vec![Pick { page: 0, offset }]), Kind::Disclosure, UNPROVED);
    }
}

#[test]
fn a_proof_of_a_name_shows_no_markup() {
    let mut loan = Loan::new(&json!({"version": 3, "fields": {"holder": {"type": "name", "show": true}},
        "requests": [{"url": "https://harbor.test/", "content_type": "text/html",
            "markup": [{"inside": ["<div id='profile'>"], "row": "<p class='name'>{holder}</p>"}]}]}));
    let between = |before: &str, after: &str| {
        let body = format!(
            "<html><body>{before}<div id=profile><p class=name>Ann  Archer</p></div>{after}</body></html>"
        );
        String::from_utf8(ok("Content-Type: text/html\r\n", body.as_bytes())).unwrap()
    };
    loan.assert_alike([
        between("<arrears-notice></arrears-notice>", ""),
        between("", "<a href=/offers>Good offers!!</a>"),
    ]);
    assert_eq!(loan.prove().unwrap().field("holder").unwrap(), ["Ann Archer"]);
}

#[test]
fn a_mask_or_a_placeholder_links_no_pages() {
    let mut template = funds();
    let me = request("/me", json!({"name": "{holder}", "id": "{owner}"}));
    template["requests"] = json!([me, request("/accounts", json!({"balance": "{funds}", "of": "{owner}"}))]);
    template["link"] = "owner".into();
    assert!(
        Template::parse(&template.to_string()).unwrap_err().to_string().contains("a link needs a `pattern`")
    );
    template["fields"]["owner"]["pattern"] = "[0-9]{5,12}".into();
    let linked_by = |template: &Value, owner: Value| {
        let mut loan = Loan::new(template);
        loan.fetch(&[0], &page(&json!({"name": "Ann Archer", "id": owner}).to_string()));
        loan.fetch(&[1], &page(&json!({"balance": 8200, "of": owner}).to_string()));
        loan
    };
    let masks = [
        "4111XXXX1111",
        "4111-xx-1111",
        "****1234",
        "****12345",
        "411111******1111",
        "XXX12345",
        "xx-12345",
        "...12345",
        "unknown",
    ];
    for shared in masks.map(Value::from).into_iter().chain([json!(0)]) {
        let loan = linked_by(&template, shared);
        refused(loan.lie(|_| {}), Kind::Disclosure, UNPROVED);
        refused(loan.proof(), Kind::Selector, "`pattern`");
    }
    linked_by(&template, json!("411122221111")).assert_valid();
    linked_by(&template, json!(12345)).assert_valid();
    for (pattern, whole) in
        [("c-[0-9]{3} [0-9]{2}", "c-123 45"), ("XXX[0-9]+", "XXX12345"), ("[a-z]+@[a-z.]+", "ann@mail.test")]
    {
        template["fields"]["owner"]["pattern"] = pattern.into();
        linked_by(&template, json!(whole)).assert_valid();
    }
}

#[test]
fn a_report_has_no_lower_bound_of_a_list_that_may_be_empty() {
    let bounds = |least: u8, rows: &str| {
        let mut request = request("/", json!([["{funds}"]]));
        request["lists"] = json!({"": {"take": "all", "least": least, "most": 2, "end": {"fewer_than": 9}}});
        let mut loan = Loan::new(&json!({"version": 3, "requests": [request],
            "fields": {"funds": {"type": "amount", "like": "1234", "at_least": "5000"}}}));
        loan.only(&page(rows)).prove().unwrap().report().unwrap().at_least.len()
    };
    assert_eq!([bounds(0, "[]"), bounds(1, "[[6000]]")], [0, 1]);
}
