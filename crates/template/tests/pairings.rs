//! Templates with which one person's name could be paired with another's money.

use blindnotary_template::Template;
use serde_json::{Value, json};

fn mistakes(template: Value) -> String {
    Template::parse(&template.to_string()).err().map(|mistakes| mistakes.to_string()).unwrap_or_default()
}

#[test]
fn a_name_and_a_balance_are_not_picked_from_one_list_apart() {
    for (name, balance, is_refused) in [
        ("$.accounts[*].holder", "$.accounts[*].balance", true),
        ("$.accounts[*].holders[*]", "$.accounts[?@.type=='CHECKING'].balance", true),
        ("/d >> $[*].holder", "$.d >> $[*].balance", true),
        ("css:td.holder", "css:td.balance", true),
        ("$.holders[*]", "$.accounts[*].balance", false),
        ("#holders >> css:li", "#accounts >> css:td.balance", false),
    ] {
        let fields = json!({
            "name": {"select": name, "any": true},
            "balance": {"select": balance, "any": true, "at_least": "5000"}
        });
        let found =
            mistakes(json!({"version": 1, "requests": [{"url": "https://a.example/", "fields": fields}]}));
        assert!(
            if is_refused { found.contains("from one row") } else { found.is_empty() },
            "{name}: {found}"
        );
    }
}

#[test]
fn no_second_login_goes_along_with_a_credential_that_links() {
    for (entry, is_refused) in
        [("SESSION", true), ("J*", true), ("my_auth*", true), ("bm_*", false), ("XSRF-TOKEN", false)]
    {
        let request = |name: &str| {
            json!({
                "url": format!("https://a.example/{name}"),
                "headers": {"Authorization": "Bearer {{token}}"},
                "optional_cookies": [entry],
                "fields": {name: {"select": "/a"}}
            })
        };
        let found =
            mistakes(json!({"version": 1, "link": "token", "requests": [request("me"), request("money")]}));
        assert!(
            if is_refused { found.contains("another person's") } else { found.is_empty() },
            "{entry}: {found}"
        );
    }
}

#[test]
fn a_login_links_only_on_the_authors_word_and_on_one_host() {
    let broken = |link: &str, host: &str, answers: bool, vouched: bool| {
        let request = |name: &str, host: &str| {
            let field = json!({"select": "/a", "equals": format!("{{{{{link}}}}}")});
            let field = if answers { field } else { json!({"select": "/a"}) };
            json!({"url": host, "headers": {"Cookie": "SID={{session}}"}, "fields": {name: field}})
        };
        let requests = [request("me", "a.example"), request("money", host)];
        let template = json!({"version": 1, "link": link, "link_by_login": vouched, "requests": requests});
        Template::parse(&template.to_string())
            .unwrap()
            .check_rules()
            .err()
            .map(|mistakes| mistakes.to_string())
    };
    for answers in [false, true] {
        assert!(broken("session", "a.example", answers, false).unwrap().contains("link_by_login"));
        assert_eq!(broken("session", "a.example", answers, true), None);
        for host in ["b.a.example", "a.example:8443"] {
            assert!(broken("session", host, answers, true).unwrap().contains("can't link"));
        }
    }
    assert_eq!(broken("customer", "b.a.example", true, false), None);
}
