//! Templates of JSON, from `prove` to `verify`.

use blindnotary_client::Template;
use blindnotary_proof::Amendment;
use blindnotary_trust::SecretKey;
use serde_json::{Value, json};

use crate::rig::{Ran, Stage};

impl Stage {
    fn api_request(&self, path: &str, skeleton: Value) -> Value {
        json!({"url": format!("https://api.harbor.test:{}/v2/{path}", self.bank.addr().port()),
            "headers": {"Authorization": "Bearer {{token}}"}, "content_type": "application/json", "json": skeleton})
    }

    /// A template for salaries that total at least `least`. Each of the bank's five pages has 5,000.
    fn income(&self, query: &str, pages: Value, least: &str) -> Value {
        let row = json!({"id": "{tx}", "on": "{day}", "code": "{kind}", "amount": "{pay}", "memo": "{skip}"});
        let skeleton = json!({"name": "{holder}", "customer": "{owner}", "currency": "USD", "next": "{value}", "rows": [row]});
        let mut request = self.api_request(&format!("statement?{query}"), skeleton);
        request["pages"] = pages;
        request["lists"] = json!({"/rows": {"take": "some", "most": 12, "distinct": "tx"}});
        json!({"version": 4, "holes": {"token": "random"}, "link": "owner", "requests": [request], "fields": {
            "holder": {"type": "name", "show": true},
            "owner": {"type": "id", "pattern": "c-[0-9]{10}"}, "tx": {"type": "id", "longest": 8},
            "day": {"type": "date", "like": "2026-12-31", "from": "2026-01-01", "utc_offset": "-05:00"},
            "kind": {"type": "word", "take": ["SALARY"], "longest": 8},
            "pay": {"type": "amount", "like": "1234.56", "sum_at_least": least}}})
    }

    fn prove_shape(&self, template: &Value) -> Ran {
        self.write("template.json", &template.to_string());
        self.prove_template(&["--var", &self.token_flag(), "--will-review"])
    }

    /// Proves and verifies `template`, and returns how many sessions and pages the proof has.
    #[track_caller]
    fn sessions_and_pages(&self, template: &Value) -> (usize, usize) {
        let proved = self.prove_shape(template).ok();
        let report = self.verify_template(&[]).ok();
        assert_eq!((&report["valid"], &report["fields"]["holder"]), (&json!(true), &json!(self.login.name)));
        assert!(!self.proof_holds(&self.login.token) && !self.proof_holds(&self.login.customer));
        assert!(proved["advice"].is_null(), "a session was lost: {proved}");
        (proved["sessions"].as_array().unwrap().len(), report["sessions"].as_array().unwrap().len())
    }
}

#[test]
fn a_statements_pages_share_a_session_wherever_its_total_is_met() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --only tls13 --tickets");
    assert_eq!(stage.sessions_and_pages(&stage.income("page={{page}}", json!(6), "5000")), (1, 6));
    assert_eq!(stage.bank.exchanges().len(), 6);
    for (query, pages) in [("page={{page}}&framing=chunked", 6), ("page={{page}}&beyond=404", 5)] {
        assert_eq!(stage.sessions_and_pages(&stage.income(query, json!(6), "20000")), (1, pages));
    }
    let mut long = stage.income("page={{page}}", json!(6), "5000");
    long["requests"][0]["headers"]["X-Context"] = "x".repeat(5000).into();
    assert_eq!(stage.sessions_and_pages(&long), (2, 5));
    stage.change_bank("--key p256 --pipelined close");
    assert_eq!(stage.sessions_and_pages(&stage.income("page={{page}}", json!(6), "15000")), (5, 5));
}

#[test]
fn a_borrower_is_told_that_they_fall_short_only_at_the_lists_end() {
    let stage = Stage::simulated(1, &[]);
    for (query, pages, may_go_on) in [("", 6, false), ("&beyond=404", 6, false), ("", 3, true)] {
        let template = stage.income(&format!("page={{{{page}}}}{query}"), json!(pages), "25000.01");
        let ran = stage.prove_shape(&template);
        let message = ran.refused(1, "pay totals at least 25000.01")["message"].to_string();
        assert_eq!(message.contains("may go on"), may_go_on, "{message}");
        assert!(ran.json(1)["mismatch"].is_null());
    }
    assert_eq!(stage.metric("admitted"), 4.0, "only a page beyond the end costs a second session");
}

#[test]
fn a_whole_statement_is_read_by_its_cursors() {
    let stage = Stage::simulated(1, &[]);
    let mut template = stage.income("page=3", Value::Null, "15000");
    let request = &mut template["requests"][0];
    let later = request["url"].as_str().unwrap().replace("page=3", "after={{next}}");
    request["pages"] = json!({"most": 4, "cursor": "next", "url": later});
    request["json"]["next"] = "{next}".into();
    ["no_skipped_debts", "no_missing_rows", "allow_moved_funds"]
        .iter()
        .for_each(|key| request[key] = true.into());
    request["lists"]["/rows"] = json!({"take": "all", "most": 8, "distinct": "tx", "end": {"cursor": true}});
    template["fields"]["kind"]["skip"] = json!(["CARD"]);
    template["fields"]["pay"]["sum_at_most"] = "15000".into();
    assert_eq!(stage.sessions_and_pages(&template), (3, 3));
    template["requests"][0]["pages"]["stable"] = true.into();
    assert_eq!(stage.sessions_and_pages(&template), (2, 3));
}

#[test]
fn a_field_fills_a_later_request_in_one_session_or_through_two_notaries() {
    let stage = Stage::simulated(2, &[]);
    let me = json!({"id": "{owner}", "name": "{holder}", "email": "{skip}", "visit": "{skip}"});
    let account = json!({"number": "{skip}", "type": "CHECKING", "currency": "USD", "balance": "{funds}",
        "cents": "{skip}", "limit": "{skip}"});
    let mut accounts = stage
        .api_request("customers/{{owner}}/accounts", json!({"customer": "{owner}", "accounts": [account]}));
    accounts["lists"] = json!({"/accounts": {"take": "some", "most": 1}});
    accounts["refuses_others"] = true.into();
    let mut template = json!({"version": 4, "link": "owner", "requests": [stage.api_request("me", me), accounts],
        "fields": {"owner": {"type": "id", "pattern": "c-[0-9]{10}"}, "holder": {"type": "name", "show": true},
            "funds": {"type": "amount", "like": "$1,234.56", "at_least": "5000"}}});
    assert_eq!(stage.sessions_and_pages(&template), (1, 2));
    template["notaries"] = 2.into();
    assert_eq!(stage.sessions_and_pages(&template), (4, 4));
}

#[test]
fn a_changed_page_is_proved_with_consent_and_amended_and_a_broken_one_is_reported() {
    let stage = Stage::simulated(1, &[]);
    let author = SecretKey::generate();
    let template = |skeleton| {
        json!({"version": 4, "requests": [stage.api_request("me", skeleton)],
            "fields": {"holder": {"type": "name", "show": true}}})
    };
    let lacking_a_key = template(json!({"id": "{skip}", "name": "{holder}", "email": "{skip}"}));
    let signed = Template::parse(&lacking_a_key.to_string()).unwrap().signed(&author);
    stage.write("template.json", &signed.to_json());
    let refusal = stage
        .prove_template_unagreed(&["--var", &stage.token_flag(), "--keep", "kept"])
        .refused(1, "\"visit:{value} at /requests/0/json\"");
    let digest = &refusal["message"].as_str().unwrap().split("--agree ").nth(1).unwrap()[..16];
    stage.run(&["disclose", "kept", "-o", "page.proof", "--agree", digest]).ok();

    let verdict = stage.verify_template(&[]).json(1);
    assert_eq!(
        [&verdict["valid"], &verdict["genuine"], &verdict["reason"]],
        [&json!(false), &json!(true), &json!("changed")]
    );
    let names: Vec<_> =
        serde_json::from_value(stage.verify_template(&["--inspect"]).ok()["ignored"].take()).unwrap();
    stage.write("amendment.json", &Amendment::sign(&signed, names, &author).to_json());
    assert_eq!(stage.verify_template(&["--amendment", "amendment.json"]).ok()["valid"], true);
    check_service_takes_amendment(&stage);

    let renamed =
        template(json!({"id": "{skip}", "full_name": "{holder}", "email": "{skip}", "visit": "{skip}"}));
    let hash = hex::encode(Template::parse(&renamed.to_string()).unwrap().signed_hash());
    let report = stage.prove_shape(&renamed).json(1)["mismatch"].take();
    assert_eq!(
        ["template", "place", "kind"].map(|it| &report[it]),
        [&*hash, "/requests/0/json/full_name", "missing"]
    );
    assert!(report["tells"].as_str().unwrap().contains("email: …"));
}

/// A running service refuses the changed proof until the amendment is put beside its template.
fn check_service_takes_amendment(stage: &Stage) {
    let at = |name| stage.cluster.path(name);
    std::fs::create_dir_all(at("templates/harbor.v3")).unwrap();
    for name in ["templates/harbor.v3.json", "templates/other.json"] {
        std::fs::copy(at("template.json"), at(name)).unwrap();
    }
    let flags = "--trust trust.json --cacert ca.pem --templates templates".split(' ');
    let service =
        testbed::Verifier::start(env!("CARGO_BIN_EXE_blindnotary"), stage.cluster.dir(), flags).unwrap();
    let bind = stage.verify_template(&["--inspect"]).ok()["bind"].as_str().unwrap().replace(' ', "+");
    let ask = |name: &str| {
        let query = format!("template={name}&bind={bind}");
        let (status, body) =
            service.connect().unwrap().verify(&query, &std::fs::read(at("page.proof")).unwrap()).unwrap();
        (status, serde_json::from_slice::<Value>(&body).unwrap()["reason"].take())
    };
    assert_eq!(ask("harbor.v3"), (422, json!("changed")));
    std::fs::copy(at("amendment.json"), at("templates/harbor.v3/visit.json")).unwrap();
    assert_eq!([ask("harbor.v3"), ask("other")], [(200, Value::Null), (422, json!("changed"))]);
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_still_share_sessions_if_a_late_login_is_far_longer_than_expected() {
    let stage = Stage::simulated(1, &[]);
    let mut template = stage.income("page={{page}}", json!(6), "25000");
    template["requests"][0]["headers"]["Cookie"] = "context={{context}}".into();
    let template = Template::parse(&template.to_string()).unwrap();
    let prepared = std::sync::Arc::new(tokio::sync::Notify::new());
    let notice = prepared.clone();
    let client = stage.client().on_progress(move |step| {
        if step.step() == "prepared" {
            notice.notify_one();
        }
    });
    let login = async {
        prepared.notified().await;
        let mut values = stage.values();
        values.set("context", &"Zq81kd0Pw7".repeat(500));
        Ok(values.into())
    };
    let mut options = crate::template::options_for(&template);
    options.choices.will_review = true;
    let proved = client.prove_template(&template, login, &options).await.unwrap();
    assert_eq!(proved.capture.groups, [vec![0, 1, 2], vec![3, 4]]);
}
