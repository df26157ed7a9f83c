//! Bodies of a template's own, hosts of one employer, and banks that ask for a pause.

use std::time::Duration;

use blindnotary_client::{Advice, Party};
use serde_json::{Value, json};

use super::sim::*;
use crate::{Action, Choice, Event, ScreenKind::*, Trouble, trouble::Failure};

/// A template for a name, with these changes to itself and to its request.
fn shaped(top: Value, request: Value) -> Value {
    let usual = json!({ "url": format!("{BANK}/me"), "headers": { "Cookie": "id={{id}}" },
        "content_type": "application/json", "json": { "name": "{name}" } });
    let fields = json!({ "name": { "type": "name", "show": true } });
    with(
        json!({ "version": 4, "login": format!("{BANK}/"), "requests": [with(usual, request)], "fields": fields }),
        top,
    )
}

fn with_own_body(body: &str, keys: Value) -> Sim {
    Sim::new(start(&shaped(json!({}), with(post("/search"), json!({ "body": body, "own_keys": keys })))))
}

fn agree(sim: &mut Sim) -> &mut Sim {
    sim.send(Event::Pressed { screen: sim.screen().id, choice: Choice::Agree, checked: true })
}

#[test]
fn a_body_of_the_templates_own_needs_a_tick_and_the_pages_post_to_that_address() {
    let longer = || with_own_body("op=list&days=90", json!(["days"]));
    let own = || script("/search").posting("op=list&days=30");
    let mut sim = longer();
    sim.says("op=list&days=90").press("Agree").visit(own()).is_at(Consent);
    agree(&mut sim).visit(own()).says("op=list&days=90").approve().is_at(Proving);
    agree(&mut longer()).visit(script("/search").posting("op=list")).approve().is_at(Proving);

    for visit in [
        script("/other").posting("op=list&days=30"),
        script("/search?dry=1").posting("op=list&days=30"),
        script("/search").posting("op=count&days=30"),
        own().header("X-Dry-Run", "1"),
    ] {
        agree(&mut longer()).visit(visit).stays_put("in your name");
    }
    agree(&mut longer()).visit(own().by(Some(STRANGER))).stays_put("no value");
    let mut sim = longer();
    agree(&mut sim).send(Event::Background).visit(own()).wait(60_000);
    sim.send(Event::Foreground).stays_put("in your name");
    agree(&mut with_own_body("op=list&method=DELETE", json!(["days", "method"])))
        .visit(own())
        .stays_put("in your name");
}

#[test]
fn nothing_is_promised_of_what_a_body_of_the_templates_own_does() {
    let promise = "can't move your money";
    assert!(!with_own_body("op=list", json!(["op"])).says("can't be checked here").text().contains(promise));
    assert!(!Sim::new(start(&shaped(json!({}), json!({})))).text().contains(promise));
}

fn at_employer(login: &str, domain: &str, employer: &str) -> Value {
    let top =
        json!({ "login": login, "inputs": { "at": { "type": "subdomain" } }, "values": { "at": employer } });
    shaped(top, json!({ "url": format!("https://{{{{at}}}}.{domain}/me") }))
}

#[test]
fn an_employers_host_is_named_and_no_sibling_gets_the_login() {
    let mut sim = Sim::agreed(&at_employer("https://{{at}}.bank.test/", "bank.test", "acme"));
    assert!(
        sim.actions
            .iter()
            .any(|it| matches!(it, Action::OpenBank { url, .. } if url == "https://acme.bank.test/"))
    );
    sim.says("Log in at acme.bank.test");

    // The cookie is the whole domain's, so the browser has it for every tenant.
    let logged_in_at_acme = |asked: &str| {
        let mut sim = Sim::agreed(&at_employer("https://bank.test/", "bank.test", asked));
        sim.log_in(TOKEN).visit(page("https://acme.bank.test/home"));
        sim
    };
    logged_in_at_acme("acme").is_at(Proving);
    logged_in_at_acme("lender").stays_put("lender.bank.test");

    for (login, domain) in [("https://bank.test/", "co.uk"), ("https://{{at}}.co.uk/", "bank.test")] {
        Sim::new(start(&at_employer(login, domain, "lender"))).is_in(Trouble::Untrusted);
    }
}

#[test]
fn a_bank_that_asks_for_a_pause_gets_nothing_until_it_is_over() {
    let mut sim = Sim::agreed(&shaped(json!({}), json!({})));
    let usual = std::mem::replace(&mut sim.direct, response(429, "{}"));
    sim.direct.as_mut().unwrap().headers.push(("Retry-After".into(), "30".into()));
    sim.log_in(TOKEN).says("wait up to a minute").direct = usual;
    assert_eq!(sim.visit(page("/accounts")).wait(29_999).is_at(LoggingIn).fetches().len(), 1);
    sim.wait(1).is_at(Proving);

    let busy = failure("status", Party::Server, Advice::Retry(Duration::from_secs(120)));
    sim.fail(Failure { reason: Some("retry_after"), ..busy }).is_in(Trouble::BankUnavailable);
    assert_eq!(sim.press("Try again").says("wait 2 minutes").wait(119_999).logins().len(), 1);
    assert_eq!(sim.wait(1).logins().len(), 2);
    sim.finish("Ann").is_at(Review);
}

#[test]
fn a_pause_before_the_login_is_on_the_screen_only_while_it_lasts() {
    let mut sim = Sim::agreed(&shaped(json!({}), json!({})));
    sim.direct = response(503, "{}");
    sim.direct.as_mut().unwrap().headers.push(("Retry-After".into(), "90".into()));
    sim.log_in(TOKEN).says("wait 2 minutes").direct = response(401, "{}");
    sim.wait(90_000).is_at(LoggingIn).says("Waiting for your login");
}

#[test]
fn a_scripts_post_is_a_login_only_where_the_template_says_so() {
    let template = shaped(json!({ "login_posts": ["https://id.bank.test/anmelden"] }), json!({}));
    for (url, handshakes) in [
        ("https://id.bank.test/anmelden?step=1", 1),
        ("https://id.bank.test/anmelden/77/tan", 1),
        ("https://id.bank.test/anmeldenummer", 0),
        ("https://bank.test/anmelden", 0),
        ("https://id.bank.test/login", 0),
    ] {
        assert_eq!(
            Sim::agreed(&template).visit(script(url).posting("pin=1")).handshakes(),
            handshakes,
            "{url}"
        );
    }
}
