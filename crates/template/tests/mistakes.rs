//! What a template may say, and how each mistake is named.

use blindnotary_template::{MAX_TEMPLATE, SCHEMA, Template};
use blindnotary_trust::SecretKey;
use serde_json::{Value, json};

fn good() -> Value {
    json!({
        "version": 1,
        "title": "Name and balance",
        "login": "https://www.bank.example/login",
        "max_age": "24h",
        "link": "customer",
        "notaries": 2,
        "holes": {"day": {"alphabet": "0-9-", "length": 10, "shown": true}, "csrf": {"fresh": true, "length": [8, 64]}},
        "requests": [{
            "url": "https://api.bank.example/me",
            "headers": {"Authorization": "Bearer {{token}}"},
            "fields": {"holder": {"select": "/name", "label": "Name"}, "id": {"select": "/id", "equals": "{{customer}}"}}
        }, {
            "method": "POST",
            "url": "https://api.bank.example/customers/{{customer}}/accounts?on={{day}}",
            "headers": {"Content-Type": "application/json", "Cookie": "SESSION={{session}}; lang=en"},
            "body": r#"{"query":"{a{b}}","variables":{"query":"{{csrf}}","page":{{page}}}}"#,
            "optional_cookies": ["_bot*"],
            "repeatable": true,
            "status": 200,
            "certificate": {"names": ["*.bank.example"], "keys": ["ab".repeat(32)]},
            "fields": {
                "owner": {"select": "/owner", "equals": "{{customer}}"},
                "balance": {"select": "$.accounts[?@.type=='CHECKING'].balance", "amount": "$1,234.56", "at_least": "5000"},
                "loans": {"select": "$.loans[*].name", "all": true}
            }
        }]
    })
}

/// The good template with the value at `pointer` replaced, added, or with `null` removed.
fn changed(pointer: &str, value: Value) -> Value {
    let mut template = good();
    let (parent, key) = pointer.rsplit_once('/').unwrap();
    let parent = template.pointer_mut(parent).unwrap().as_object_mut().unwrap();
    match value {
        Value::Null => parent.remove(key),
        value => parent.insert(key.to_owned(), value),
    };
    template
}

/// Asserts that the change gives a mistake at its own place, or at `at`.
#[track_caller]
fn mistaken(pointer: &str, value: Value, at: Option<&str>, words: &str) {
    let own = pointer[1..].replace("/0", "[0]").replace("/1", "[1]").replace('/', ".");
    let mistakes =
        Template::parse(&changed(pointer, value.clone()).to_string()).expect_err(&value.to_string());
    let found = mistakes.0.iter().any(|it| it.at == at.unwrap_or(&own) && it.message.contains(words));
    assert!(found, "{value}: {mistakes}");
}

#[test]
fn a_hole_is_one_whole_value() {
    for (url, words) in [
        ("https://{{host}}.bank.example/", "host"),
        ("https://bank.example:{{port}}/", "host or port"),
        ("https://bank.example/a{{x}}", "whole path segment"),
        ("https://bank.example/{{x}}{{y}}", "whole path segment"),
        ("https://bank.example/{{x}}.pdf", "whole path segment"),
        ("https://bank.example/?{{x}}=1", "whole value"),
        ("https://bank.example/?{{x}}", "whole value"),
        ("https://bank.example/?a=1{{x}}", "whole value"),
        ("https://bank.example/{{ x }}", "is written {{name}}"),
        ("https://bank.example/?query={{x}}", "GraphQL"),
        ("https://bank.example/?_method={{x}}", "choose what is asked"),
        ("http://bank.example/", "https://"),
    ] {
        mistaken("/requests/0/url", json!(url), None, words);
    }
    for (body, words) in [
        (r#"{"query":"{ account(id: {{x}}) { balance } }"}"#, "GraphQL"),
        (r#"{"query":"{{x}}"}"#, "GraphQL"),
        (r#"[{"operationName":"{{x}}"}]"#, "GraphQL"),
        (r#"{"a":"id {{x}}"}"#, "whole JSON string"),
        (r#"{"a":"\"{{x}}"}"#, "whole JSON string"),
        (r#"{"a":"{\"id\":\"a{{x}}\"}"}"#, "whole JSON string"),
        (r#"{"{{x}}":1}"#, "no key"),
        (r#"{"a":1{{x}}}"#, "isn't JSON"),
        (r#"{"a":1,"a":"{{x}}"}"#, "twice"),
    ] {
        mistaken("/requests/1/body", json!(body), None, words);
    }
    mistaken("/requests/0/body", json!("<id>{{x}}</id>"), None, "Content-Type");
    mistaken("/requests/0/method", json!("{{x}}"), None, "capitals");
    mistaken("/requests/0/fields/holder/select", json!("/{{x}}/name"), None, "can't have a hole");
}

#[test]
fn no_hole_fills_a_whole_cookie_header_or_steers_the_request() {
    for (name, value, words) in [
        ("Cookie", "{{all}}", "one cookie's whole value"),
        ("Cookie", "a=1; {{more}}", "one cookie's whole value"),
        ("Cookie", "{{name}}=1", "one cookie's whole value"),
        ("Accept", "{{x}}", "another page"),
        ("Accept-Charset", "{{x}}", "another page"),
        ("Content-Type", "{{x}}", "another page"),
        ("X-Forwarded-Uri", "{{x}}", "another page"),
        ("X-Envoy-Original-Path", "{{x}}", "another page"),
        ("SCRIPT_NAME", "{{x}}", "another page"),
        ("X-HTTP-Method-Override", "{{x}}", "another page"),
        ("Range", "bytes {{x}}", "another page"),
        ("X-A", "a={{x}}", "whole value"),
        ("X-A", "a\r\nX-B: b", "no line break"),
        ("Host", "other.example", "leave it out"),
        ("{{x}}", "a", "no hole"),
    ] {
        mistaken(&format!("/requests/0/headers/{name}"), json!(value), None, words);
    }
    mistaken("/requests/0/headers/X-Original-URL", json!("/other"), Some("requests[0]"), "another page");
    for entry in ["SESSION", "sess*", "*"] {
        mistaken("/requests/1/optional_cookies", json!([entry]), Some("requests[1].optional_cookies[0]"), "");
    }
}

#[test]
fn no_alphabet_lets_a_value_leave_its_place() {
    for (hole, more) in [
        ("customer", "/"),
        ("customer", "%"),
        ("customer", ";"),
        ("customer", "?"),
        ("day", "&"),
        ("day", "#"),
        ("day", " "),
        ("session", ";"),
        ("csrf", "\""),
        ("csrf", "\\"),
        ("page", ","),
    ] {
        let at = format!("holes.{hole}.alphabet");
        mistaken(
            &format!("/holes/{hole}"),
            json!({"alphabet": format!("0-9{more}")}),
            Some(&at),
            "could leave",
        );
    }
    mistaken("/holes/customer", json!({"alphabet": "a-z."}), Some("holes.customer.alphabet"), ". or ..");
    mistaken("/holes/day/alphabet", json!("0-9\r"), None, "printable");
    mistaken("/holes/day/length", json!([0, 5]), None, "from 1");
    mistaken("/holes/typo", json!({}), None, "no request or field");
}

#[test]
fn several_requests_need_a_link_that_ties_each() {
    mistaken("/link", Value::Null, None, "several requests");
    mistaken("/link", json!("nobody"), None, "no request or field");
    mistaken("/link", json!("csrf"), None, "fresh");
    // The second request has the link in its path, and a cookie that may be someone else's.
    mistaken("/requests/1/fields/owner", Value::Null, Some("requests[1]"), "only hole");
    mistaken("/requests/1/fields/owner/optional", json!(true), Some("requests[1]"), "only hole");
    mistaken("/link", json!("token"), Some("requests[1]"), "only hole");
    mistaken("/requests/1/repeatable", Value::Null, None, "must be repeatable");
}

#[test]
fn a_field_cannot_select_a_login_or_be_met_by_a_login_page() {
    for selector in ["response", "header:Set-Cookie", "request-header:cookie", "name"] {
        mistaken("/requests/0/fields/holder/select", json!(selector), None, "");
    }
    let only_optional = json!({"loan": {"select": "/loan", "optional": true}});
    mistaken("/requests/0/fields", only_optional, Some("requests[0].fields.loan"), "login page");
    mistaken(
        "/requests/0/fields/balance",
        json!({"select": "/b"}),
        Some("requests[1].fields.balance"),
        "earlier",
    );
    mistaken("/requests/1/fields/balance/at_least", json!("5,000"), None, "");
    mistaken("/requests/1/fields/balance/at_least", json!(5000.1), None, "a string");
    mistaken(
        "/requests/1/fields/balance/at_most",
        json!("10"),
        Some("requests[1].fields.balance"),
        "no amount",
    );
    mistaken("/requests/1/fields/balance/amount", json!("$99"), None, "");
}

#[test]
fn every_mistake_is_named_at_once() {
    let mut template = changed("/requests/1/fields/balance/atleast", json!("1"));
    template["max_age"] = json!("soon");
    template["requests"][0]["status"] = json!("200");
    let mistakes = Template::parse(&template.to_string()).unwrap_err();
    let places: Vec<_> = mistakes.0.iter().map(|mistake| mistake.at.as_str()).collect();
    assert_eq!(places, ["requests[0].status", "requests[1].fields.balance.atleast", "max_age"]);
    for (text, words) in [
        ("", "line 1"),
        ("{\n\"version\": 1,\n}", "line 3"),
        (r#"{"version":1,"version":1}"#, "twice"),
        (r#"{"version":5,"new":1}"#, "version: this program reads versions 1 to 4, not 5"),
        (&"[".repeat(60_000), "recursion"),
    ] {
        assert!(Template::parse(text).unwrap_err().to_string().contains(words), "{words}");
    }
}

#[test]
fn the_limits_are_stated() {
    mistaken("/requests", json!(vec![&good()["requests"][0]; 9]), None, "limit is 8");
    let fields: serde_json::Map<_, _> = (0..62).map(|n| (format!("f{n}"), json!({"select": "/a"}))).collect();
    mistaken("/requests/0/fields", fields.into(), Some("requests"), "limit is 64");
    mistaken("/title", json!("x".repeat(MAX_TEMPLATE / 4)), Some(""), "limit is 65536");
    mistaken("/requests/0/body", json!("x".repeat(33_000)), Some("requests[0]"), "limit of 32768");
    mistaken("/notaries", json!(5), None, "from 1 to 4");
}

#[test]
fn the_hash_ignores_how_the_file_was_saved() {
    let template = Template::parse(&good().to_string()).unwrap();
    let saved = format!("\u{feff}{}", template.to_json().replace('\n', "\r\n").replace("Name", "\\u004eame"));
    assert_eq!(Template::parse(&saved).unwrap().hash(), template.hash());
    let reordered = |a: &str, b: &str| {
        let text =
            format!(r#"{{{a},{b},"requests":[{{"url":"a.example","fields":{{"a":{{"select":"/a"}}}}}}]}}"#);
        Template::parse(&text).unwrap().hash()
    };
    assert_eq!(reordered(r#""version":1"#, r#""title":"a""#), reordered(r#""title":"a""#, r#""version":1"#));
    assert_ne!(reordered(r#""version":1"#, r#""title":"a""#), reordered(r#""version":1"#, r#""title":"b""#));
}

#[test]
fn a_signature_covers_all_of_a_template() {
    let key = SecretKey::generate();
    let template = Template::parse(&good().to_string()).unwrap();
    let file = template.signed(&key).to_json();
    let check = |text: &str, key: &SecretKey| {
        Template::parse(text).unwrap().check_signature(&[key.public()]).map_err(|error| error.to_string())
    };
    assert_eq!(check(&file, &key), Ok(()));
    assert_eq!(Template::parse(&file).unwrap().hash(), template.hash());
    assert!(check(&template.to_json(), &key).unwrap_err().contains("isn't signed"));
    assert!(check(&file, &SecretKey::generate()).unwrap_err().contains("isn't a trusted key"));
    assert!(check(&file.replace("api.bank", "mail.bank"), &key).unwrap_err().contains("has changed"));
}

/// Another program's validator, on the good template and on every key of it made wrong.
#[test]
fn the_schema_agrees_on_keys_and_types() {
    let validator = jsonschema::validator_for(&serde_json::from_str(SCHEMA).unwrap()).unwrap();
    let signed = Template::parse(&good().to_string()).unwrap().signed(&SecretKey::generate()).to_json();
    assert!(validator.is_valid(&serde_json::from_str(&signed).unwrap()));
    let mut pending = vec![String::new()];
    let mut tried = 0;
    while let Some(pointer) = pending.pop() {
        match good().pointer(&pointer).unwrap() {
            Value::Array(items) => pending.extend((0..items.len()).map(|index| format!("{pointer}/{index}"))),
            Value::Object(members) => {
                for key in members.keys().map(String::as_str).chain(["unknown"]) {
                    let wrong = changed(&format!("{pointer}/{key}"), json!([[]]));
                    assert!(
                        !validator.is_valid(&wrong) && Template::parse(&wrong.to_string()).is_err(),
                        "{pointer}/{key}"
                    );
                    tried += 1;
                }
                pending.extend(members.keys().map(|key| format!("{pointer}/{key}")));
            }
            _ => {}
        }
    }
    assert!(tried > 50);
}

#[test]
fn a_field_asks_for_nothing_that_cannot_be_checked() {
    for (field, key, words) in [
        (json!({}), ".select", "required"),
        (json!({"select": "/a", "any": true, "all": true}), "", "not both"),
        (json!({"select": "/a", "all": true, "equals": "{{customer}}"}), ".all", "one value"),
        (json!({"select": "/a", "equals": "1", "at_least": "1"}), "", "not both"),
        (json!({"select": "/a", "equals": "c-{{customer}}"}), ".equals", "one whole"),
        (json!({"select": "header:age", "at_least": "1"}), ".select", "JSON or HTML"),
        (json!({"select": "header:age", "equals": "{{customer}}"}), ".select", "JSON or HTML"),
        (json!({"select": "header:age", "any": true}), ".select", "JSON or HTML"),
        (json!({"select": "header:age", "all": true}), ".select", "JSON or HTML"),
    ] {
        mistaken("/requests/0/fields/a", field, Some(&format!("requests[0].fields.a{key}")), words);
    }
    let fields = Some("requests[0].fields");
    mistaken("/requests/0/fields/a", json!({"select": "#a"}), fields, "both kinds");
    let fresh = json!({"select": "/a", "equals": "{{csrf}}"});
    mistaken("/requests/0/fields/a", fresh, Some("holes.csrf.fresh"), "differs in each session");
    for name in ["a\nb", &"a".repeat(65)] {
        mistaken(&format!("/requests/0/fields/{name}"), json!({"select": "/a"}), None, "1 to 64 bytes");
    }
}

#[test]
fn addresses_pins_and_cookies_are_plain() {
    let holes = String::from_iter((0..64).map(|number| format!("/{{{{h{number}}}}}")));
    mistaken(
        "/requests/0/url",
        json!(format!("https://bank.example{holes}")),
        Some("requests"),
        "limit is 64",
    );
    mistaken("/requests/0/url", json!("https://bank.example/a\r\nb"), None, "control character");
    mistaken("/requests/0/url", json!("https://bank.example@other.example/"), None, "name or password");
    for login in ["bank.example/login", "https://bank.example/{{day}}"] {
        mistaken("/login", json!(login), None, "has no holes");
    }
    mistaken("/requests/1/body", json!(r#"{"a":"\u007b{day}}"}"#), None, "with escapes");
    mistaken("/requests/1/certificate", json!({}), None, "names, keys or intermediates");
    let first = |key| format!("requests[1].{key}[0]");
    mistaken("/requests/1/certificate/names", json!(["a b"]), Some(&first("certificate.names")), "no name");
    mistaken(
        "/requests/1/optional_cookies",
        json!(["a;b"]),
        Some(&first("optional_cookies")),
        "cookie's name",
    );
}

#[test]
fn a_token_that_was_pasted_with_its_scheme_is_not_blamed_on_the_alphabet() {
    let template = Template::parse(&good().to_string()).unwrap();
    let token = template.holes().iter().find(|hole| hole.name == "token").unwrap();
    let problem = |value: &str| token.check(value.as_bytes()).unwrap_err().to_string();
    assert!(problem("Bearer abcdefghijklmnop").contains("give only the token"));
    assert!(problem("abcdef ghijklmnop").contains("character 7"));
}
