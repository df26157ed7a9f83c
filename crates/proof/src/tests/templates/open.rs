//! True pages that mislead under a template of version 1, and the same pages under version 2.

use super::*;

fn loan(version: u8, field: &Value, neighbours: &Value) -> Loan {
    let mut request = json!({"url": "https://harbor.test/", "fields": {"a": field}});
    if version == 2 {
        request["neighbours"] = neighbours.clone();
    }
    Loan::new(json!({"version": version, "requests": [request]}))
}

/// The verdict of a lender who doesn't accept version 1, on the proof of a borrower who shows the whole page.
fn by_default(loan: &mut Loan) -> Result<Verified> {
    let policy = Policy { allow_v1_template: false, ..loan.policy() };
    verify(&loan.lying_proof(), &policy, loan.world.now_ms)
}

#[test]
fn only_version_2_refuses_a_page_that_misleads_about_a_bound_a_list_or_an_absence() {
    let debts = json!({"select": "$.loans[*].owed", "sum": true, "at_most": "100"});
    let each = json!({"select": "$.loans[*].owed", "all": true});
    let funds = json!({"select": "/funds", "at_least": "5000"});
    let flag = json!({"select": "/flags/overdraft", "optional": true});
    for (field, claim, neighbours, honest, misleading) in [
        (
            &debts,
            "total",
            json!({"/mehr": [0]}),
            r#"{"loans":[{"owed":5}],"mehr":0}"#,
            r#"{"loans":[{"owed":5}],"mehr":1}"#,
        ),
        (&each, "list", json!({}), r#"{"loans":[{"owed":5}]}"#, r#"{"loans":[],"error":503}"#),
        (
            &funds,
            "bound",
            json!({"/unit": ["USD"]}),
            r#"{"funds":6000,"unit":"USD"}"#,
            r#"{"funds":6000,"unit":"MXN"}"#,
        ),
        (&funds, "bound", json!({}), r#"{"funds":6000}"#, r#"{"funds":6000,"side":"DEBIT"}"#),
        (
            &flag,
            "absence",
            json!({"/flags/vip": "any"}),
            r#"{"flags":{"vip":1}}"#,
            r#"{"flags":{"vip":1,"overdrawn":1}}"#,
        ),
    ] {
        let [mut old, mut new] = [1, 2].map(|version| loan(version, field, &neighbours));
        let what_to_add = format!("the {claim} a needs \"neighbours\"");
        refused(by_default(old.fetch(get("/", "", misleading))), Kind::Policy, &what_to_add);
        let allowed = old.fetch(get("/", "", honest)).lie().unwrap();
        assert!(allowed.is_valid() && allowed.cautions().concat().contains("version 1"));
        refused(by_default(old.fetch(get("/", "", misleading))), Kind::Policy, "begins one of version 4");

        let cautions = by_default(new.fetch(get("/", "", honest))).unwrap().cautions();
        assert_eq!(cautions.concat().contains("version 2 can't check"), claim != "bound", "{honest}");
        let refusal = by_default(new.fetch(get("/", "", misleading))).err().unwrap();
        assert_eq!(refusal.reason, Some("neighbours"), "{misleading}");
    }
}

#[test]
fn the_refusal_of_version_1_names_what_html_and_a_link_need() {
    let html = page("text/html", "<html><ul id=l><li id=a>6000</li></ul></html>");
    for (field, words) in [
        (json!({"select": "#a", "at_least": "5000"}), "needs \"surroundings\""),
        (json!({"select": "css:#l li", "all": true}), "needs \"list\" and \"rows\""),
    ] {
        let mut old = loan(1, &field, &Value::Null);
        refused(by_default(old.fetch((get("/", "", "").0, html.clone()))), Kind::Policy, words);
    }
    let mut linked = links::by_field();
    linked.fetch(links::me("\"unknown\"")).fetch(links::money("\"unknown\""));
    refused(by_default(&mut linked), Kind::Policy, "under holes.customer");
}

#[test]
fn version_1_still_shows_and_compares_plain_values_of_a_whole_page() {
    let mut plain =
        of_fields(json!({"name": {"select": "/name"}, "kind": {"select": "/kind", "equals": "own"}}));
    let verified = by_default(plain.fetch(get("/", "", r#"{"name":"Ann","kind":"own","more":1}"#))).unwrap();
    assert!(verified.is_valid());
}

#[test]
fn selectors_leave_a_page_unread_so_their_lender_must_accept_an_open_template() {
    let verdict = |version, select: &str, allow_open_template| {
        let mut field = json!({"select": select});
        if version == 2 && select != "body" {
            field["form"] = "name".into();
        }
        let mut loan = loan(version, &field, &json!({}));
        let proof = loan.fetch(get("/", "", r#"{"name":"Ann"}"#)).lying_proof();
        let policy =
            Policy { allow_v1_template: false, allow_open_template, inspect: false, ..loan.policy() };
        verify(&proof, &policy, loan.world.now_ms).map(|it| it.is_valid()).map_err(|error| error.reason)
    };
    for version in [1, 2] {
        assert_eq!(verdict(version, "/name", false), Err(Some("open_template")));
        assert_eq!([verdict(version, "/name", true), verdict(version, "body", false)], [Ok(true); 2]);
    }
}

#[test]
fn no_flag_makes_a_page_of_version_2_valid_that_lacks_its_holder() {
    let field = json!({"select": "/own/name", "form": "name", "optional": true});
    for (body, reason) in [(r#"{"own":{"id":1}}"#, Some("holder")), (r#"{"own":{"name":"Ann"}}"#, None)] {
        let mut loan = loan(2, &field, &json!({"/own/id": "any"}));
        let proof = loan.fetch(get("/", "", body)).lying_proof();
        let policy = Policy { allow_v2_template: true, inspect: false, ..loan.policy() };
        assert_eq!(verify(&proof, &policy, loan.world.now_ms).err().map(|it| it.reason.unwrap()), reason);
    }
}

#[test]
fn a_field_that_is_a_list_claims_all_of_it() {
    let failed = r#"{"loans":[],"error":"timeout"}"#;
    for (field, body) in [
        (json!({"select": "/loans", "equals": "[]"}), failed),
        (json!({"select": "/loans"}), failed),
        (
            json!({"select": "$.loans[*].state", "equals": "PAID"}),
            r#"{"loans":[{"state":"PAID"}],"more":true}"#,
        ),
    ] {
        refused(
            by_default(loan(1, &field, &Value::Null).fetch(get("/", "", body))),
            Kind::Policy,
            "the list a needs",
        );
    }
    let mut strict = loan(2, &json!({"select": "/loans", "equals": "[]"}), &json!({}));
    let (request, whole) = get("/", "", r#"{"loans":[]}"#);
    let paged = whole.replacen("\r\n", "\r\nLink: </2>; rel=next\r\n", 1);
    assert!(by_default(strict.fetch((request.clone(), whole))).is_ok());
    refused(by_default(strict.fetch((request, paged))), Kind::Selector, "links to a next one");
}

/// A proxy that searches the whole header for `mode=` finds it inside another cookie's value.
#[test]
fn a_hidden_cookie_of_release_0_2_0_may_hold_a_setting_and_is_not_valid() {
    let judged = |headers: Value, sent: &str, change: fn(&mut Recording)| {
        let request =
            json!({"url": "https://harbor.test/", "headers": headers, "fields": {"a": {"select": "/a"}}});
        let mut loan = Loan::new(json!({"version": 1, "requests": [request]}));
        loan.fetch_with(get("/", sent, r#"{"a":"Ann"}"#), change);
        let (proof, allowing) = (loan.lying_proof(), loan.policy());
        assert!(verify(&proof, &allowing, loan.world.now_ms).unwrap().is_valid());
        verify(&proof, &Policy { allow_v1_template: false, ..allowing }, loan.world.now_ms)
    };
    let cookie = json!({"Cookie": "sid={{sid}}"});
    refused(
        judged(cookie.clone(), "Cookie: sid=«7.mode=demo»\r\n", as_version_2),
        Kind::Policy,
        "release 0.2.0",
    );
    assert!(judged(cookie, "Cookie: sid=«7»\r\n", |_| {}).is_ok());
    assert!(
        judged(json!({"Authorization": "Bearer {{t}}"}), "Authorization: Bearer «7»\r\n", as_version_2)
            .is_ok()
    );
}
