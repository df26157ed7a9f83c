//! Pages that a template opens, and POSTs that get a new id or token. See docs/spec/posts.md.

use blindnotary_client::{Advice, Party};
use blindnotary_template::Template;
use serde_json::{Value, json};

use super::sim::*;
use crate::{Action, ScreenKind::*, Trouble};

const UUID: &str = "3f2b8c1e-9d4a-4e7b-8a6c-5b1d0e9f7a23";
const OTHER_UUID: &str = "aa0b8c1e-9d4a-4e7b-8a6c-5b1d0e9f7a00";

/// A POST to `/read` with a hole in this header, which it renews from `source`.
fn renewing(header: &str, source: Value) -> Value {
    let mut request = with(post("/read"), json!({ "renew": { "once": source } }));
    request["headers"][header] = "{{once}}".into();
    request
}

fn with_new_id() -> Value {
    renewing("X-Id", "uuid".into())
}

fn token_page() -> Value {
    json!({ "url": format!("{BANK}/home"), "after": "token=" })
}

fn pages_post(id: &str) -> Visit {
    script("/read").posting("a=1").header("X-Id", id)
}

fn visiting(target: &str) -> Value {
    with(
        post(target),
        json!({ "visit": { "url": format!("{BANK}{target}.html"), "hint": "Choose checking" } }),
    )
}

fn opened(sim: &Sim) -> Vec<&str> {
    let urls = sim.actions.iter().filter_map(|action| match action {
        Action::OpenBank { url, .. } => url.strip_prefix(BANK),
        _ => None,
    });
    urls.collect()
}

#[test]
fn the_consent_names_each_page_and_promises_nothing_of_a_renewed_post() {
    Sim::new(start(&template(visiting("/read")))).says("bank.test/read.html").says("Choose checking");
    let mut sim = Sim::new(start(&template(renewing("X-CSRF", token_page()))));
    sim.says("GET https://bank.test/home").says("token=").says("Make no payment");
    assert!(!sim.text().contains("can't move your money"));
}

#[test]
fn a_page_is_opened_once_the_bank_serves_what_it_refused_before_the_login() {
    let mut sim = Sim::agreed(&template(visiting("/read")));
    assert!(sim.fetches().is_empty());
    sim.direct = response(0, "");
    sim.visit(page("/")).visit(page("/second-factor")).wait(5000);
    assert_eq!(opened(&sim), ["/"]);
    sim.direct = response(200, "");
    sim.log_in(TOKEN).wait(5000).visit(page("/read.html").by(None)).wait(5000);
    assert_eq!(opened(&sim), ["/", "/read.html"]);
    sim.visit(script("/read").posting("a=1")).is_at(Proving);
}

#[test]
fn no_page_is_opened_if_the_first_makes_the_request() {
    let mut sim = Sim::agreed(&template(visiting("/read")));
    sim.direct = response(403, "");
    sim.visit(page("/")).direct = response(200, "");
    sim.log_in(TOKEN).wait(500).visit(script("/read").posting("a=1")).wait(5000).is_at(Proving);
    assert_eq!(opened(&sim), ["/"]);
}

#[test]
fn a_page_that_anybody_gets_is_opened_on_the_borrowers_word_and_the_next_follows() {
    let mut sim = Sim::agreed(&linked([visiting("/read"), visiting("/more")]));
    sim.visit(page("/")).log_in(TOKEN).wait(60_000);
    assert_eq!((opened(&sim), sim.fetches().len()), (vec!["/"], 1));
    sim.press("I've logged in").is_at(LoggingIn).visit(page("/read.html")).wait(5000);
    assert_eq!(opened(&sim), ["/", "/read.html"]);
    sim.visit(script("/read").posting("a=1")).wait(5000);
    assert_eq!(opened(&sim), ["/", "/read.html", "/more.html"]);
    sim.press("I've logged in").press("I've logged in").is_in(Trouble::NotLoggedIn);
}

#[test]
fn a_new_id_serves_only_the_post_that_the_banks_page_has_just_made() {
    let agreed = || Sim::agreed(&template(with_new_id()));
    agreed().visit(pages_post(UUID)).is_at(Proving);
    for visit in [
        script("/read").posting("a=2").header("X-Id", UUID),
        script("/pay").posting("a=1").header("X-Id", UUID),
        pages_post(UUID).header("X-Dry-Run", "1"),
        pages_post(UUID).answered(None),
        // A random id in place of this could turn a preview into a payment.
        pages_post("preview"),
    ] {
        agreed().visit(visit).stays_put("in your name");
    }
    agreed().visit(pages_post(UUID).by(Some(STRANGER))).stays_put("no value");
    let acting = with(with_new_id(), json!({ "body": "a=1&_method=PUT" }));
    let visit = script("/read").posting("a=1&_method=PUT").header("X-Id", UUID);
    Sim::agreed(&template(acting)).visit(visit).stays_put("names an action");
}

#[test]
fn a_hole_in_two_places_carries_no_value_from_one_to_the_other() {
    let in_header_too = with(with_new_id(), json!({ "body": "mode={{once}}" }));
    let plain = with(in_header_too.clone(), json!({ "renew": {} }));
    let twice = with(post("/read"), json!({ "body": "mode={{once}}&q={{once}}" }));
    for (request, rest) in
        [(in_header_too, String::new()), (plain, String::new()), (twice, format!("&q={UUID}"))]
    {
        let visit = |mode: &str| {
            let visit = script("/read").posting(&format!("mode={mode}{rest}"));
            if rest.is_empty() { visit.header("X-Id", UUID) } else { visit }
        };
        Sim::agreed(&template(request.clone())).visit(visit(UUID)).is_at(Proving);
        Sim::agreed(&template(request)).visit(visit("preview")).stays_put("");
    }
}

#[test]
fn the_pages_later_requests_have_other_ids() {
    let mut sim = Sim::agreed(&template(with_new_id()));
    sim.is_slow = |action| matches!(action, Action::ReadCookies { .. });
    sim.visit(page("/")).visit(pages_post(UUID));
    sim.visit(script("/other").posting("b=1").header("X-Id", OTHER_UUID));
    sim.catch_up().catch_up().is_at(Proving);
}

#[test]
fn each_post_of_the_page_is_sent_again_only_once() {
    let mut sim = Sim::agreed(&template(with_new_id()));
    sim.visit(pages_post(UUID)).fail(failure("timeout", Party::Server, RETRY));
    sim.press("Try again").is_at(LoggingIn);
    assert_eq!(sim.logins().len(), 1);
    sim.visit(pages_post(OTHER_UUID)).is_at(Proving);
    sim.fail(failure("status", Party::Server, Advice::LogInAgain))
        .is_in(Trouble::Refused)
        .says("turned away");

    let mut second = with(with_new_id(), json!({ "renew": { "twice": "uuid" } }));
    second["headers"]["X-Id"] = "{{twice}}".into();
    Sim::agreed(&linked([with_new_id(), second])).visit(pages_post(UUID)).stays_put("more often");
}

#[test]
fn a_template_that_could_misuse_either_key_is_refused() {
    let from = |url: &str| json!({ "url": url, "after": "x" });
    let in_body =
        |key: &str| json!({ "body": format!("{key}={{{{once}}}}"), "renew": { "once": token_page() } });
    for honest in [renewing("X-XSRF-Token", token_page()), with(post("/read"), in_body("authenticity_token"))]
    {
        Sim::new(start(&template(honest))).is_at(Consent);
    }
    for (template, why) in [
        (template(renewing("Next-Action", token_page())), "another operation"),
        (template(with(post("/read"), in_body("payee"))), "another operation"),
        (template(with(renewing("X-CSRF", token_page()), in_body("payee"))), "another operation"),
        (template(renewing("X-CSRF", from("https://forum.bank.test/"))), "own server"),
        (template(renewing("X-CSRF", from("https://bank.test/{{id}}"))), "no holes"),
        (template(with(with_new_id(), json!({ "method": "PUT" }))), "only a POST"),
        (template(with(with_new_id(), json!({ "url": format!("{BANK}/{{{{once}}}}") }))), "path"),
        (template(with(with_new_id(), json!({ "renew": { "id": "uuid" } }))), "cookie"),
        (template(with(with_new_id(), json!({ "renew": { "none": "uuid" } }))), "no such hole"),
        (linked([with(with_new_id(), json!({ "body": "p={{page}}", "pages": 2 }))]), "once"),
        (with(template(with_new_id()), json!({ "notaries": 2 })), "once"),
        (with(template(with_new_id()), json!({ "holes": { "once": { "shown": true } } })), "can't be shown"),
        (linked([with_new_id(), with_new_id()]), "another name"),
        (template(json!({ "visit": { "url": "https://forum.bank.test/" } })), "server of `login`"),
        (template(json!({ "visit": { "url": "https://bank.test/{{id}}" } })), "no holes"),
        (template(json!({ "visit": { "url": "https://evil.test\\.bank.test/" } })), "no holes"),
    ] {
        let mistakes = Template::parse(&template.to_string()).unwrap_err().to_string();
        assert!(mistakes.contains(why), "{mistakes}");
    }
    let acting = format!("{BANK}/pay?_method=POST");
    for request in [json!({ "visit": { "url": acting } }), renewing("X-CSRF", from(&acting))] {
        Sim::new(start(&template(request))).is_in(Trouble::Untrusted).says("names an action");
    }
}
