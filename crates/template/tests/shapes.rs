//! Templates of version 3.

use blindnotary_template::{SCHEMA, Secret, Template, Values};
use serde_json::{Value, json};

fn income() -> Value {
    json!({"version": 3, "holes": {"token": "random"}, "link": "owner",
        "inputs": {"since": {"type": "date", "days_ago": [89, 92]}},
        "requests": [{
            "url": "https://bank.example/tx?page={{page}}", "pages": 3,
            "headers": {"Authorization": "Bearer {{token}}"},
            "content_type": "application/json",
            "json": {"name": "{holder}", "customer": "{owner}", "next": "{any}",
                "rows": [{"id": "{tx}", "on": "{day}", "amount": "{pay}"}]},
            "lists": {"/rows": {"take": "some", "most": 16, "distinct": "tx"}}}],
        "fields": {
            "holder": {"type": "name", "show": true, "label": "Name"},
            "owner": {"type": "id", "pattern": "c-[0-9]{10}"}, "tx": {"type": "id"},
            "day": {"type": "date", "like": "2026-12-31", "from": "{{since}}"},
            "pay": {"type": "amount", "like": "1234.56", "sum_at_least": "9000"}}})
}

/// The example with a value at each of these pointers. A null takes the key away.
fn with(changes: &[(&str, Value)]) -> Value {
    let mut template = income();
    for (pointer, value) in changes {
        let (parent, key) = pointer.rsplit_once('/').unwrap();
        let object = template.pointer_mut(parent).unwrap().as_object_mut().unwrap();
        object.insert(key.to_owned(), value.clone());
        object.retain(|_, value| !value.is_null());
    }
    template
}

fn parse(template: &Value) -> Template {
    let validator = jsonschema::validator_for(&serde_json::from_str(SCHEMA).unwrap()).unwrap();
    validator.validate(template).unwrap();
    Template::parse(&template.to_string()).unwrap()
}

fn urls(template: &Template) -> Vec<String> {
    template
        .pages_of(0)
        .map(|index| template.request(index).url().replace("https://bank.example", ""))
        .collect()
}

#[test]
fn a_date_input_is_sent_as_the_bank_spells_it() {
    let sent = |like: &str| {
        let template = serde_json::json!({"version": 4, "values": {"since": "2012-03-05"},
            "inputs": {"since": {"type": "date", "days_ago": [0, 9000], "like": like}},
            "requests": [{"url": "https://bank.example/?from={{since}}", "content_type": "application/pdf", "document": "A"}]});
        Template::parse(&template.to_string())
            .ok()
            .map(|it| it.requests()[0].url().replace("https://bank.example/?from=", ""))
    };
    let likes = ["12%2F31%2F2026", "31.12.2026", "20261231", "12&31&2026", "12/2026"];
    assert_eq!(
        likes.map(sent).each_ref().map(Option::as_deref),
        [Some("03%2F05%2F2012"), Some("05.03.2012"), Some("20120305"), None, None]
    );
}

#[test]
fn each_page_has_a_request_of_its_own() {
    let template = parse(&income());
    template.check_rules().unwrap();
    assert_eq!(urls(&template), ["/tx?page=1", "/tx?page=2", "/tx?page=3"]);
    assert_eq!((template.requests().len(), template.missing(&Values::default())), (1, vec!["token"]));
    let by_offset = with(&[("/requests/0/pages", json!({"most": 3, "first": 0, "step": 50}))]);
    assert_eq!(urls(&parse(&by_offset)), ["/tx?page=0", "/tx?page=50", "/tx?page=100"]);
    let by_cursor = parse(&with(&[
        ("/requests/0/url", json!("https://bank.example/tx")),
        (
            "/requests/0/pages",
            json!({"most": 2, "cursor": "next", "url": "https://bank.example/tx?after={{next}}"}),
        ),
        ("/requests/0/json/next", json!("{next}")),
    ]));
    assert_eq!(urls(&by_cursor), ["/tx", "/tx?after={{next}}"]);
    assert_eq!(by_cursor.missing(&Values::default()), ["token"]);
}

#[test]
fn inputs_labels_and_secrets_reach_their_places() {
    let template = parse(&income());
    let filled = template.with_values(&[("since".to_owned(), "2026-10-09".to_owned())]).unwrap();
    let day = filled.shape().unwrap().fields().find(|field| field.name == "day").unwrap();
    assert_eq!(day.tests["from"], ["2026-10-09"]);
    assert!(filled.hash() != template.hash() && filled.signed_hash() == template.signed_hash());
    assert_eq!([template.label("holder"), template.label("pay")], ["Name", "pay"]);
    assert_eq!(template.hole("token").secret, Some(Secret::Random));
    assert!(
        parse(&with(&[("/holes/token", json!({"secret": "guessable", "length": 6}))]))
            .hole("token")
            .guessable
    );
}

#[test]
fn each_mistake_is_named_with_its_place() {
    let later = |url: &str| vec![("/requests/0/pages", json!({"most": 2, "url": url}))];
    for (changes, expected) in [
        (vec![("/fields", Value::Null)], "fields: this key is required"),
        (vec![("/requests/0/pages", json!(32)), ("/notaries", json!(3))], "may fetch 96 pages"),
        (
            vec![
                ("/requests/0/url", json!("https://bank.example/{{owner}}?page={{page}}")),
                ("/holes/owner", json!("guessable")),
            ],
            "would test a guess",
        ),
        (vec![("/link", Value::Null)], "need a `link`"),
        (vec![("/link_by_login", json!(true))], "link_by_login: version 3 links pages only by a field"),
        (vec![("/fields/pay/like", json!("lots"))], "fields.pay.like: expected"),
        (vec![("/fields/pay/label", json!(7))], "fields.pay.label: expected a string"),
        (vec![("/fields/day/from", Value::Null)], "inputs.since: an input must stand"),
        (vec![("/requests/0/content_type", Value::Null)], "requests[0].content_type: this key is required"),
        (vec![("/requests/0/neighbours", json!({}))], "requests[0].neighbours: "),
        (vec![("/requests/0/json/rate", json!(1.5))], "may not keep its spelling"),
        (
            vec![("/requests/0/url", json!("https://bank.example/tx"))],
            "requests[0].pages: the URL or the body needs",
        ),
        (vec![("/requests/0/url", json!("https://{{page}}.example/tx"))], "the URL's host"),
        (vec![("/requests/0/pages", json!(33))], "requests[0].pages: expected a whole number"),
        (later("https://other.example/tx"), "from the first page's server"),
        (later("https://bank.example/tx?as={{user}}"), "only the first page's holes"),
        (
            vec![("/requests/0/pages", json!({"most": 2, "cursor": "next"}))],
            "with {{next}}, which the first lacks",
        ),
        (vec![("/holes/token", json!("secret"))], "holes.token.secret: expected random, guessable or public"),
        (vec![("/holes/token", json!({"secret": "random", "shown": true}))], "a secret can't be shown"),
        (
            vec![
                ("/requests/0/url", json!("https://bank.example/{{owner}}?page={{page}}")),
                ("/holes/owner", json!("random")),
                ("/fields/owner/show", json!(true)),
            ],
            "holes.owner: it is a secret",
        ),
        (
            vec![("/requests/0/url", json!("https://bank.example/{{pay}}?page={{page}}"))],
            "must be of type id",
        ),
    ] {
        let mistakes = Template::parse(&with(&changes).to_string()).unwrap_err().to_string();
        assert!(mistakes.contains(expected), "{changes:?}: {mistakes}");
    }
}

#[test]
fn the_rules_for_uploads_and_for_a_link_that_is_sent_still_hold() {
    let broken =
        |url: &str| parse(&with(&[("/requests/0/url", json!(url))])).check_rules().unwrap_err().to_string();
    assert!(broken("https://bank.example/{{file}}?page={{page}}").contains("no_uploads"));
    assert!(broken("https://bank.example/{{owner}}?page={{page}}").contains("refuses_others"));
}

#[test]
fn own_keys_cannot_choose_the_operation() {
    let posting = |content_type: &str, body: &str, key: &str| {
        Template::parse(
            &with(&[
                ("/requests/0/method", json!("POST")),
                ("/requests/0/headers/Content-Type", json!(content_type)),
                ("/requests/0/body", json!(body)),
                ("/requests/0/own_keys", json!([key])),
            ])
            .to_string(),
        )
    };
    let body = r#"[{"operationName":"Rows","extensions":{"persisted":{"sha256Hash":"ab"}},"variables":{"query":"pay"}}]"#;
    for key in
        ["operationName", "query", "extensions", "extensions.persisted", "extensions.persisted.sha256Hash"]
    {
        let mistakes = posting("application/json", body, key).expect_err(key);
        assert!(mistakes.to_string().contains("chooses the operation"), "{mistakes}");
    }
    for key in ["variables", "variables.query", "ext"] {
        posting("application/json", body, key).unwrap();
    }
    let form = |key| posting("application/x-www-form-urlencoded", "doc_id=7&days=90", key);
    assert!(form("doc_id").is_err() && form("_method").is_err() && form("days").is_ok());
}

#[test]
fn a_hole_after_a_semicolon_steers_no_more_than_one_in_a_query() {
    let named = |name: &str| {
        let url = format!("https://bank.example/tx;{name}={{{{it}}}}?page={{{{page}}}}");
        Template::parse(&with(&[("/requests/0/url", json!(url))]).to_string())
    };
    assert!(named("_method").is_err_and(|mistakes| mistakes.to_string().contains("choose what is asked")));
    named("jsessionid").unwrap();
}

#[test]
fn the_borrower_cannot_choose_the_only_page_of_a_list_of_all() {
    let whole = |pages: Value, page: &str| {
        with(&[
            ("/requests/0/pages", pages),
            ("/requests/0/no_uploads", json!(true)),
            ("/requests/0/url", json!(format!("https://bank.example/tx?page={page}"))),
            (
                "/requests/0/lists",
                json!({"/rows": {"take": "all", "most": 16, "distinct": "tx", "end": {"fewer_than": 20}}}),
            ),
        ])
    };
    for pages in [json!(1), json!(null)] {
        let mistakes = parse(&whole(pages.clone(), "{{page}}")).check_shape().unwrap_err().to_string();
        assert!(mistakes.contains("the borrower fills {{page}}"), "{mistakes}");
        parse(&whole(pages, "1"));
    }
}

#[test]
fn the_borrower_cannot_pick_the_row_whose_page_has_a_list_of_all() {
    let with_cards = |lists: Value, test: &str| {
        let cards = json!({"url": "https://bank.example/cards", "content_type": "application/json",
            "json": {"customer": "{owner}", "cards": [{"id": "{card}"}]}, "lists": lists});
        let plans = json!({"url": "https://bank.example/cards/{{card}}", "no_uploads": true,
            "content_type": "application/json", "json": {"customer": "{owner}", "plans": ["{debt}"]},
            "lists": {"/plans": {"take": "all", "most": 4, "end": {"fewer_than": 20}}}});
        parse(&json!({"version": 3, "link": "owner", "requests": [cards, plans], "fields": {
            "owner": {"type": "id", "pattern": "c-[0-9]{10}"}, "card": {"type": "id"},
            "debt": {"type": "amount", "like": "1234.56", test: "1000"}}}))
    };
    let mistakes =
        with_cards(json!({"/cards": {"take": "one"}}), "sum_at_most").check_shape().unwrap_err().to_string();
    assert!(mistakes.contains("picks the row that fills {{card}}"), "{mistakes}");
    with_cards(json!({}), "sum_at_most").check_rules().unwrap();
    with_cards(json!({"/cards": {"take": "one"}}), "at_least").check_rules().unwrap();
}

#[test]
fn only_requests_with_different_logins_need_a_link_with_digits() {
    let linked = |second: &str| {
        let requests = ["{{token}}", second].map(|login| {
            json!({"url": "https://bank.example/", "headers": {"Authorization": login},
                "content_type": "application/json", "json": ["{owner}"]})
        });
        let fields = json!({"owner": {"type": "id", "pattern": "[a-z]+"}});
        parse(&json!({"version": 3, "link": "owner", "requests": requests, "fields": fields})).check_shape()
    };
    linked("{{token}}").unwrap();
    assert!(linked("{{other}}").unwrap_err().to_string().contains("a link without digits"));
}
