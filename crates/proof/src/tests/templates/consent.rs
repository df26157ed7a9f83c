//! Templates that are after more than they say, each beside an honest one.

use super::*;
use crate::ConsentKind::{self, Extra, Hole, Test, Text};

const LOGIN: &str = "76dfZTPtLLKjAyS96HBqcbCt";

/// A template with these fields, whose request had the login in a cookie and got this page.
fn loan(fields: Value, content_type: &str, body: &str) -> Loan {
    let request = json!({"url": "https://harbor.test/", "headers": {"Cookie": "S={{s}}"}, "fields": fields});
    let mut loan = Loan::new(json!({"version": 1, "requests": [request]}));
    loan.fetch((get("/", &format!("Cookie: S={LOGIN}\r\n"), "").0, page(content_type, body)));
    loan
}

fn of_json(fields: Value, body: Value) -> Loan {
    loan(fields, "application/json", &body.to_string())
}

fn of_html(fields: Value, body: &str) -> Loan {
    loan(fields, "text/html; charset=utf-8", &format!("<!DOCTYPE html><html><body>{body}</body></html>"))
}

/// The items that need consent are `expected`. No proof is made without consent to each, and a valid one with it.
#[track_caller]
fn asks(loan: Loan, expected: &[(ConsentKind, &str)]) {
    let capture = loan.capture();
    let (_, shown) = capture.disclose(&reviewed()).unwrap();
    assert_eq!(Vec::from_iter(shown.needs_consent().iter().map(|it| (it.kind, &*it.text))), expected);
    let agreeing = |items: &[(ConsentKind, &str)]| {
        capture
            .disclose(&Choices { agree: items.iter().map(|it| it.1.into()).collect(), ..Choices::default() })
    };
    if let [_, others @ ..] = expected {
        refused(agreeing(others), Kind::Credential, "--agree");
    }
    verify(&agreeing(expected).unwrap().0, &loan.policy(), loan.world.now_ms).unwrap();
}

#[test]
fn no_test_may_look_at_the_login() {
    let holder = json!({"select": "#n"});
    let optional = |test: &str| json!({"select": format!("css:#f input[value{test}] >> @name"), "optional": true, "partial": true});
    let tests = |tests: &[&str]| {
        let fields = tests.iter().enumerate().map(|(at, test)| (format!("f{at}"), optional(test)));
        Value::from_iter(fields.chain([("holder".to_owned(), holder.clone())]))
    };
    for held in [LOGIN, &LOGIN[3..20], &hex::encode(LOGIN), &format!("'next=/a&amp;s={LOGIN}'")] {
        let body =
            format!("<h1 id=n>Ann Lee</h1><form id=f><input type=hidden name=state value={held}></form>");
        // A test that fails tells of the login too.
        for hostile in [&["*='Z'", "*='6'", "*='K'"][..], &["^='x'"], &["='x'"]] {
            refused(of_html(tests(hostile), &body).honest_proof(&reviewed()), Kind::Credential, "the hole s");
        }
        asks(of_html(tests(&[]), &body), &[]);
    }
    let filter = json!({"a": {"select": "$.rows[?@.state=='x'].n", "optional": true, "partial": true}});
    let mut in_json = of_json(filter, json!({"rows": [{"state": LOGIN, "n": 1}]}));
    refused(in_json.honest_proof(&reviewed()), Kind::Credential, "would test the value of the hole s");
}

#[test]
fn ranges_cannot_spell_out_the_login() {
    let ranges = Value::from_iter(
        [7, 9, 11].map(|at| (at.to_string(), json!({"select": format!("bytes:{at}-{}", at + 1)}))),
    );
    refused(of_json(ranges, json!({"t": LOGIN})).honest_proof(&reviewed()), Kind::Credential, "the hole s");
}

#[test]
fn an_optional_test_needs_consent_whatever_its_outcome() {
    let selector = "$.cards[?@.pin=='0042'].kind";
    let cards = |pin: &str| json!({"cards": [{"pin": pin, "kind": "debit"}]});
    for (pin, count) in [("0042", 1), ("7310", 0)] {
        let guess = of_json(json!({"kind": {"select": selector, "optional": true}}), cards(pin));
        asks(guess, &[(Test, &format!("{count} for {selector}"))]);
    }
    asks(of_json(json!({"kind": {"select": "$.cards[?@.kind=='debit'].kind"}}), cards("0042")), &[]);
}

#[test]
fn free_text_needs_consent_however_short() {
    let text = |key: &str| json!({"select": format!("/{key}"), "form": "text"});
    let strict = |fields: Value, body: Value| {
        let request = json!({"url": "https://harbor.test/", "fields": fields});
        let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
        loan.fetch(get("/", "", &body.to_string()));
        loan
    };
    asks(strict(json!({"a": text("a")}), json!({"a": "q7Hx2LmZ9v"})), &[(Text, "q7Hx2LmZ9v")]);
    let pieces = strict(json!({"a": text("a"), "b": text("b")}), json!({"a": "q7Hx2L", "b": "mZvKd"}));
    asks(pieces, &[(Text, "q7Hx2L"), (Text, "mZvKd")]);
    asks(
        strict(json!({"a": {"select": "/a", "form": "number"}}), json!({"a": "4a7b2c"})),
        &[(Text, "4a7b2c")],
    );
    for (form, text) in [("name", "Ann Lee"), ("date", "4th January 2027"), ("number", "USD 1,234.56")] {
        asks(strict(json!({"a": {"select": "/a", "form": form}}), json!({"a": text})), &[]);
    }
}

#[test]
fn consent_to_a_long_text_covers_its_end() {
    let item = |end: &str| {
        let mut loan = of_json(json!({"a": {"select": "/a"}}), json!({"a": "rent, ".repeat(200) + end}));
        loan.disclose(&reviewed()).unwrap().1.needs_consent()[0].text.clone()
    };
    assert!(item("x").len() < 600 && item("x") != item("y"));
}

#[test]
fn a_shown_hole_needs_consent_whatever_it_is_called() {
    let post = |key: &str, value: &str, is_shown: bool| {
        let request = json!({
            "url": "https://harbor.test/", "method": "POST", "body": format!("{key}={{{{since}}}}"),
            "headers": {"Content-Type": "application/x-www-form-urlencoded"}, "fields": {"a": {"select": "/a"}}
        });
        let mut loan =
            Loan::new(json!({"version": 1, "holes": {"since": {"shown": is_shown}}, "requests": [request]}));
        let mut values = crate::Values::default();
        values.set("since", value);
        let request = String::from_utf8(loan.template.fill(0, &values).unwrap().to_vec()).unwrap();
        loan.fetch((request, json_page(r#"{"a":"Ann"}"#)));
        loan
    };
    for (key, value) in [
        ("cvv", "482"),
        ("answer", "Rosebud"),
        ("h", "correct-horse-battery"),
        ("kennwort", "hunter22"),
        ("from", "2026-10-01"),
    ] {
        asks(post(key, value, true), &[(Hole, value)]);
        asks(post(key, value, false), &[]);
    }
    for code in [LOGIN, "83920174650918273645"] {
        refused(
            post("from", code, true).honest_proof(&reviewed()),
            Kind::Credential,
            "--show-credential since",
        );
    }
}

#[test]
fn a_flag_that_shows_by_its_length_needs_consent() {
    let with = |body: Value| {
        let fields = json!({"funds": {"select": "/balance", "at_least": "5000"}});
        let neighbours = json!({"/gambling": "any", "/bankrupt": "any"});
        let request = json!({"url": "https://harbor.test/", "fields": fields, "neighbours": neighbours});
        let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
        loan.fetch(get("/", "", &body.to_string()));
        loan
    };
    let flags = with(json!({"gambling": true, "bankrupt": false, "balance": 6000}));
    asks(flags, &[(Extra, "bankrupt: false"), (Extra, "gambling: true")]);
    asks(with(json!({"gambling": 1234, "bankrupt": "no", "balance": 6000})), &[]);
}

#[test]
fn a_second_account_that_a_class_gives_away_needs_consent() {
    let fields = json!({"funds": {"select": "css:tr.checking.usd > td"}});
    let with = |other: &str| {
        let rows = format!("<tr class='checking usd'><td>6000</td></tr><tr class='{other}'><td>5</td></tr>");
        of_html(fields.clone(), &format!("<table>{rows}</table>"))
    };
    asks(with("checking eur"), &[(Extra, "checking [3 hidden]")]);
    asks(with("savings eur"), &[]);
}

#[test]
fn which_of_several_patterns_fits_needs_consent() {
    let with = |surroundings: Value| {
        let fields = json!({"n": {"select": "#n", "form": "name", "surroundings": surroundings}});
        let request = json!({"url": "https://harbor.test/", "content_type": "text/html; charset=utf-8", "fields": fields});
        let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
        let body = "<!DOCTYPE html><html><head><title>A</title></head><body><p>Card 0042: <b id=n>Ann Lee</b></p></body></html>";
        loan.fetch((get("/", "", "").0, page("text/html; charset=utf-8", body)));
        loan
    };
    let [guess, any] = ["0042", "{digits}"].map(|it| format!("<p>Card {it}: <b id='n'>{{value}}</b></p>"));
    asks(with(json!([guess, any])), &[(Test, "Card 0042: , n")]);
    asks(with(json!(any)), &[]);
}

#[test]
fn a_range_needs_consent_even_if_it_reads_as_a_name() {
    let ranges = json!({"a": {"select": "bytes:6-7"}, "b": {"select": "bytes:8-10"}});
    asks(of_json(ranges, json!({"t": "q7Hx2LmZ9vKp4RtW"})), &[(Text, "q"), (Text, "Hx")]);
    asks(of_json(json!({"a": {"select": "/t"}}), json!({"t": "Hx"})), &[]);
}

#[test]
fn a_header_that_neighbours_disclose_needs_consent_unless_they_fix_its_text() {
    let with = |neighbours: Value, header: &str| {
        let fields = json!({"n": {"select": "/n", "form": "name"}});
        let request = json!({"url": "https://harbor.test/", "fields": fields, "neighbours": neighbours});
        let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
        let response = json_page(r#"{"n":"Ann Lee"}"#).replacen("\r\n", &format!("\r\n{header}\r\n"), 1);
        loan.fetch((get("/", "", "").0, response));
        loan
    };
    let packed = json!({"header:x-user >> /id": ["7"], "header:x-user >> /pin": "any"});
    asks(with(packed, "X-User: id=7; pin=4821"), &[(Extra, "id=7; pin=4821")]);
    let cookie = with(json!({"header:set-cookie >> /sid": "any"}), "Set-Cookie: sid=k7Qx9Lm2Zp");
    asks(cookie, &[(ConsentKind::Sent, "k7Qx9Lm2Zp"), (Extra, "sid=k7Qx9Lm2Zp")]);
    asks(with(json!({"header:x-tier": ["gold", "arrears"]}), "X-Tier: arrears"), &[(Extra, "arrears")]);
    for fixed in [json!("any"), json!(["gold", null])] {
        asks(with(json!({"header:x-tier": fixed}), "X-Tier: gold"), &[]);
    }
}

#[test]
fn listing_every_guess_in_the_template_spares_no_consent() {
    let letter =
        |it: char| json!({"select": format!("css:a[href*='{it}'][title=x]"), "label": format!("}}{it}{{")});
    let links = "<a href=q7Hx2Lm>Out</a><a href=0H0L0 title=x>Home</a>";
    let read = "[1 hidden]H[1 hidden]L[1 hidden], [2 hidden]H[2 hidden]L[1 hidden], x";
    asks(of_html(json!({"a": letter('H'), "b": letter('L')}), links), &[(Test, read)]);
    asks(of_html(json!({"a": {"select": "css:a[title=x]"}}), links), &[]);

    let rows = json!({"rows": [{"pin": "0042", "kind": "debit"}, {"pin": "none", "kind": "gift"}]});
    let guesses = json!({"select": "$.rows[?@.pin!='0041' && @.pin!='0042'].kind", "shows_skipped": true});
    asks(of_json(json!({"a": guesses}), rows), &[(Test, "0042")]);
}

#[test]
fn no_bound_may_be_put_on_the_login() {
    let with = |login: &str| {
        let fields = json!({"a": {"select": "/a", "at_least": "800000000000"}});
        let request =
            json!({"url": "https://harbor.test/", "headers": {"Cookie": "S={{s}}"}, "fields": fields});
        let mut loan = Loan::new(json!({"version": 1, "requests": [request]}));
        loan.fetch(get("/", &format!("Cookie: S={login}\r\n"), r#"{"a":839201746509}"#));
        loan
    };
    refused(
        with("839201746509").honest_proof(&reviewed()),
        Kind::Credential,
        "would test the value of the hole s",
    );
    asks(with(LOGIN), &[]);
}

#[test]
fn a_pattern_may_pass_over_the_login_in_a_link_but_not_show_a_part_of_it() {
    let with = |link: &str| {
        let pattern = format!("<p><b id='n'>{{value}}</b><a href='/out?s={link}'>Log out</a></p>");
        let fields = json!({"n": {"select": "#n", "form": "name", "surroundings": pattern}});
        let request =
            json!({"url": "https://harbor.test/", "headers": {"Cookie": "S={{s}}"}, "fields": fields});
        let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
        let line =
            format!("<p><b id=n>Ann Lee</b><a href='/out?s={}-{}'>Log out</a></p>", &LOGIN[..4], &LOGIN[4..]);
        let body = format!("<!DOCTYPE html><html><body>{line}</body></html>");
        loan.fetch((
            get("/", &format!("Cookie: S={LOGIN}\r\n"), "").0,
            page("text/html; charset=utf-8", &body),
        ));
        loan
    };
    asks(with("{text}"), &[]);
    refused(with("76df-{text}").honest_proof(&reviewed()), Kind::Credential, "the hole s");
    refused(with("7{text}").honest_proof(&reviewed()), Kind::Disclosure, "piece by piece");
}
