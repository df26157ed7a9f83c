//! Where a template may send a borrower's values, and what it may do in the borrower's name.

use blindnotary_client::{Choices, Request, Template, Values, check_sending};
use blindnotary_proof::template::Observed;
use serde_json::{Value, json};

const TOKEN: &str = "ann-token-0123456789";

/// A template of these requests, each of which gets a field that equals the link.
fn template(mut requests: Value, holes: Value) -> Template {
    for (index, request) in requests.as_array_mut().unwrap().iter_mut().enumerate() {
        request["fields"] = json!({index.to_string(): {"select": "/id", "equals": "{{id}}"}});
    }
    Template::parse(&json!({"version": 1, "link": "id", "holes": holes, "requests": requests}).to_string())
        .unwrap()
}

fn with_token(url: &str) -> Value {
    json!({"url": url, "headers": {"Authorization": "Bearer {{token}}"}})
}

fn typed() -> Values {
    let mut values = Values::default();
    values.set("token", TOKEN);
    values
}

fn pasted(template: &Template, request: Request) -> Values {
    let mut values = Values::default();
    request
        .header("Authorization", format!("Bearer {TOKEN}"))
        .unwrap()
        .give_values(template, &mut values)
        .unwrap();
    values
}

/// The values that a browser would have after this GET with the token.
fn observed(template: &Template, url: &str) -> Values {
    let headers = [("Authorization".to_owned(), format!("Bearer {TOKEN}"))];
    let request = Observed { method: "GET", url, headers: &headers, body: b"" };
    let mut values = Values::default();
    template.take_login(&request, &mut values);
    values.saw(&request);
    values
}

fn is_sent(template: &Template, values: &Values, allow: &[&str]) -> bool {
    let choices = Choices { allow: allow.iter().map(|&it| it.to_owned()).collect(), ..Choices::default() };
    check_sending(template, values, &choices).is_ok()
}

#[test]
fn no_value_leaves_the_banks_site_unless_the_borrower_names_the_host() {
    for second in [
        with_token("lender.co.uk/"),
        json!({"url": "lender.co.uk/{{token}}"}),
        json!({"url": "lender.co.uk/{{id}}"}),
    ] {
        let template = template(json!([with_token("bank.co.uk/"), second]), json!({}));
        let real = pasted(&template, Request::new("bank.co.uk/").unwrap());
        for values in [&typed(), &real, &observed(&template, "https://bank.co.uk/")] {
            assert!(!is_sent(&template, values, &[]) && !is_sent(&template, values, &["bank.co.uk"]));
            assert!(is_sent(&template, values, &["bank.co.uk", "lender.co.uk"]));
        }
        assert!(is_sent(&template, &real, &["lender.co.uk"]));
    }
}

#[test]
fn flags_without_a_url_reach_no_second_site_under_another_name() {
    for second in [
        json!({"url": "lender.example/", "headers": {"Cookie": "S={{other}}"}}),
        json!({"url": "lender.example/", "optional_cookies": ["S"]}),
    ] {
        let template = template(json!([{"url": "bank.example/"}, second]), json!({}));
        let mut values = Values::default();
        let flags = Request::new("bank.example/").unwrap().header("Cookie", "S=hush").unwrap();
        flags.give_login(&template, &mut values).unwrap();
        assert!(!is_sent(&template, &values, &[]));
    }
}

#[test]
fn within_one_site_a_typed_value_and_the_link_move_and_a_seen_login_stays() {
    let of = |second| template(json!([with_token("www.bank.co.uk/"), second]), json!({}));
    for (second, moves_login) in [
        (json!({"url": "api.bank.co.uk/{{id}}"}), false),
        (with_token("www.bank.co.uk/{{id}}"), false),
        (with_token("api.bank.co.uk/"), true),
        (json!({"url": "www.bank.co.uk/?q={{token}}"}), true),
    ] {
        let template = of(second);
        assert!(is_sent(&template, &typed(), &[]));
        assert_eq!(is_sent(&template, &observed(&template, "https://www.bank.co.uk/"), &[]), !moves_login);
    }
}

#[test]
fn only_a_request_that_reads_or_that_the_borrower_made_is_sent_unasked() {
    let post = |url: &str, body: &str| {
        let headers = json!({"Authorization": "Bearer {{token}}", "Content-Type": "application/json"});
        template(
            json!([{"method": "POST", "url": url, "headers": headers, "body": body, "repeatable": true}]),
            json!({}),
        )
    };
    let made = |url: &str, body: &str| {
        Request::new(url).unwrap().header("Content-Type", "application/json").unwrap().body(body)
    };
    let search = post("bank.example/search?a=1", r#"{"b":2}"#);
    assert!(!is_sent(&search, &typed(), &[]) && !is_sent(&search, &typed(), &["bank.example"]));
    assert!(is_sent(&search, &typed(), &["POST bank.example/search"]));
    for (query, body, is_same) in
        [("a=1", r#"{"b":2}"#, true), ("a=2", r#"{"b":2}"#, false), ("a=1", r#"{"b":3}"#, false)]
    {
        let values = pasted(&search, made(&format!("bank.example/search?{query}"), body));
        assert_eq!(is_sent(&search, &values, &[]), is_same);
    }
    for (path, body, only_reads) in [
        ("graphql", r#"{"query":"{me{id}}"}"#, true),
        ("graphql", r#"{"query":"mutation{pay}"}"#, false),
        ("graphql", r#"{"query":"{me{id}}","to":"lender"}"#, false),
        ("confirm", r#"{"query":"{me{id}}"}"#, false),
    ] {
        assert_eq!(
            is_sent(&post(&format!("bank.example/{path}"), body), &typed(), &[]),
            only_reads,
            "{body}"
        );
    }
    assert!(!is_sent(
        &template(json!([with_token("bank.example/?_method=DELETE")]), json!({})),
        &typed(),
        &[]
    ));
}

#[test]
fn a_long_value_from_a_real_request_is_shown_only_if_it_is_a_time() {
    let template = template(json!([{"url": "bank.example/?t={{t}}"}]), json!({"t": {"shown": true}}));
    for (value, is_shown) in [("k7Qx9Lm2ZpVw4Rt8Ny", false), ("20270105T132633.000Z", true), ("usd", true)] {
        let values = pasted(&template, Request::new(&format!("bank.example/?t={value}")).unwrap());
        assert_eq!(is_sent(&template, &values, &[]), is_shown, "{value}");
    }
}
