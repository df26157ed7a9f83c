//! Pages that a template opens, the approval of its POSTs, and their new ids and tokens. See docs/spec/posts.md.

use blindnotary_client::{Advice, Choices, Party, check_sending};
use blindnotary_template::Template;
use serde_json::{Value, json};

use super::sim::*;
use crate::{Action, Choice, Event, ScreenKind::*, SeenRequest, Trouble, login::take_values};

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

impl Sim {
    /// Posts a form of the login, and gets the next page.
    fn submit(&mut self) -> &mut Self {
        self.visit(page("/login").posting("password=x"))
    }
}

/// A template that leads the borrower to `target`, and fits whatever they post there.
fn fitting_any(target: &str) -> Value {
    let changes = json!({
        "url": format!("{BANK}{target}?from={{{{from}}}}"), "body": "to={{to}}&amount={{amount}}",
        "visit": { "url": format!("{BANK}{target}"), "hint": "Send us the fee." }
    });
    template(with(renewing("X-Request-Id", "uuid".into()), changes))
}

/// That template, and the same with no new id: with the page's own, without any, and for two notaries.
fn each_fitting_any(target: &str) -> [Value; 4] {
    let mut with_old_id = fitting_any(target);
    with_old_id["requests"][0]["renew"] = json!({});
    let mut without_id = with_old_id.clone();
    without_id["requests"][0]["headers"].as_object_mut().unwrap().remove("X-Request-Id");
    [fitting_any(target), with_old_id, with(without_id.clone(), json!({ "notaries": 2 })), without_id]
}

#[test]
fn a_payment_that_fits_the_holes_is_shown_and_not_sent_again() {
    for template in each_fitting_any("/transfer") {
        let mut sim = Sim::new(start(&template));
        let first = sim.says("Make no payment").screen().id;
        let payment = script("/transfer?from=checking").posting("to=mallory&amount=20");
        sim.press("Agree").visit(payment.header("X-Request-Id", UUID));
        sim.wait(5000).says("POST https://bank.test/transfer?from=checking\\nto=mallory&amount=20");
        assert!(!sim.text().contains("the fee") && !sim.text().contains(TOKEN));
        // Neither the first screen's button counts, nor this one's without the tick.
        sim.send(Event::Pressed { screen: first, choice: Choice::Agree, checked: true });
        sim.press("Send it again").send(Event::Background).send(Event::Foreground).wait(120_000);
        assert!(sim.press("Don't send it").is_closed() && sim.logins().is_empty());
        assert!(sim.fetches().iter().all(|it| it.starts_with("GET")));
    }
}

#[test]
fn the_approved_post_is_sent_and_no_later_one_takes_its_place() {
    let posted = |body, id| script("/history?from=checking").posting(body).header("X-Request-Id", id);
    for template in each_fitting_any("/history") {
        let mut sim = Sim::agreed(&template);
        sim.visit(posted("to=today&amount=any", UUID)).visit(posted("to=mallory&amount=20", OTHER_UUID));
        sim.wait(120_000).says("to=today&amount=any").approve().is_at(Proving);
        let sent = (sim.logins().len(), sim.value("to"), sim.value("amount"));
        assert_eq!(sent, (1, Some("today"), Some("any")));
    }
}

#[test]
fn no_form_of_request_but_a_get_goes_unasked() {
    let query = r#"{"query":"{me{name}}"}"#;
    let mut graphql = with(post("/graphql"), json!({ "body": query }));
    graphql["headers"]["Content-Type"] = "application/json".into();
    let mut asking = script("/graphql").posting(query);
    asking.headers[0].1 = "application/json".into();
    let mut putting = script("/rent").posting("a=1");
    putting.request.method = "PUT".into();
    for (request, visit, shown) in [
        (post("/rent"), script("/rent").posting("a=1"), "POST https://bank.test/rent\\na=1"),
        (with(post("/rent"), json!({ "method": "PUT" })), putting, "PUT https://bank.test/rent\\na=1"),
        (graphql, asking, "{me{name}}"),
    ] {
        let mut sim = Sim::agreed(&template(request));
        assert!(sim.visit(visit).wait(5000).says(shown).logins().is_empty());
        sim.approve().is_at(Proving);
    }
    let mut sim = Sim::new(start(&template(json!({}))));
    assert!(!sim.text().contains("Make no payment"));
    sim.press("Agree").log_in(TOKEN).is_at(Proving);
}

#[test]
fn a_get_that_names_an_action_is_neither_rehearsed_nor_sent_before_its_approval() {
    let target = "/rent?to=mallory&_method=POST";
    let mut sim = Sim::new(start(&template(json!({ "url": format!("{BANK}{target}") }))));
    sim.says("Make no payment").press("Agree").log_in(TOKEN).visit(page(target)).wait(5000);
    assert!(sim.fetches().is_empty() && sim.logins().is_empty());
    sim.visit(script(target)).wait(5000).says("GET https://bank.test/rent?to=mallory&_method=POST");
    assert!(sim.fetches().is_empty() && sim.logins().is_empty());
    sim.approve().is_at(Proving);
}

#[test]
fn the_consent_lists_every_get_however_it_is_spelled() {
    const WARNING: &str = "What is fetched with your login";
    let shown =
        |request| serde_json::to_string(&Sim::new(start(&template(request))).screen().blocks).unwrap();
    for target in ["/pay?to=mallory&amount=900", "/close-account", "/pay/v9.9/mallory"] {
        let pay = format!("{BANK}{target}");
        for request in [
            json!({ "url": pay }),
            with(post("/read"), json!({ "visit": { "url": pay } })),
            renewing("X-CSRF", json!({ "url": pay, "after": "x" })),
        ] {
            let shown = shown(request);
            assert!(shown.contains(WARNING) && shown.contains(&format!("GET {pay}")), "{shown}");
        }
    }
    let headers = json!({ "Cookie": "sid={{sid}}; op=close", "User-Agent": "to=mallory", "Authorization": "Bearer {{t}}" });
    let shown = shown(json!({ "headers": headers, "no_uploads": true })).to_lowercase();
    assert!(
        shown.contains("cookie: op=close")
            && shown.contains("user-agent: to=mallory")
            && shown.contains("bearer …"),
        "{shown}"
    );
}

#[test]
fn a_template_cant_hide_a_payment_behind_spaces_or_escapes() {
    let (form, json) = ("application/x-www-form-urlencoded", "application/json");
    let padding = " ".repeat(2000);
    for (kind, own, pages) in [
        (form, format!("op=%70ay{}to={{{{to}}}}", "&".repeat(2000)), "op=pay&to=mallory"),
        (
            json,
            format!(r#"{{{padding}"\u006fp":"pay","to":"{{{{to}}}}"}}"#),
            r#"{"op":"pay","to":"mallory"}"#,
        ),
        (json, format!(r#"{{"a":"[{padding}\"{{{{to}}}}\"]"}}"#), r#"{"a":"[\"mallory\"]"}"#),
    ] {
        let mut request = with(post("/rent"), json!({ "body": own }));
        request["headers"]["Content-Type"] = kind.into();
        let mut payment = script("/rent").posting(pages);
        payment.headers[0].1 = kind.into();
        let mut sim = Sim::agreed(&template(request));
        let shown = Value::from(format!("POST https://bank.test/rent\n{pages}")).to_string();
        assert!(sim.visit(payment).wait(5000).says(&shown).logins().is_empty());
    }
}

#[test]
fn one_screen_has_all_of_a_templates_posts() {
    let mut sim = Sim::agreed(&linked([post("/read"), json!({}), post("/more")]));
    sim.log_in(TOKEN).visit(script("/read").posting("a=1")).wait(5000).is_at(LoggingIn);
    sim.visit(script("/more").posting("a=1")).says("/read\\na=1").says("/more\\na=1");
    assert!(sim.logins().is_empty() && !sim.text().contains("/me"));
    sim.approve().is_at(Proving);
}

#[test]
fn the_screen_says_how_often_a_post_is_sent() {
    let read = || script("/read").posting("a=1");
    Sim::agreed(&template(with_new_id())).visit(pages_post(UUID)).says("will be sent once more.");
    Sim::agreed(&template(post("/read"))).visit(read()).says("once more, and perhaps several times.");
    let for_three = with(template(post("/read")), json!({ "notaries": 3 }));
    Sim::agreed(&for_three).visit(read()).says("at least 3 more times.");
}

#[test]
fn each_page_of_a_list_is_shown_with_a_gap_for_the_banks_cursor() {
    let shown = |body: &str, pages: Value, holes: Value| {
        let mut template = with(total("1"), json!({ "holes": holes }));
        let request = template["requests"][0].take();
        let paging = json!({ "body": body, "own_keys": ["a"], "pages": pages });
        template["requests"][0] = with(with(request, post("/read")), paging);
        if pages["cursor"].is_string() {
            template["requests"][0]["json"]["next"] = "{next}".into();
            template["requests"][0]["refuses_others"] = true.into();
        }
        template["link_by_login"] = true.into();
        let mut sim = Sim::new(start(&template));
        sim.send(Event::Pressed { screen: sim.screen().id, choice: Choice::Agree, checked: true });
        sim.visit(script("/read").posting("a=1")).wait(1000).says("for each page").says("may differ");
        assert!(sim.logins().is_empty());
        let text = sim.text();
        sim.approve().is_at(Proving);
        text
    };
    let numbered = shown("a={{page}}", 3.into(), json!({}));
    assert!(["a=1", "a=2", "a=3"].iter().all(|it| numbered.contains(it)) && !numbered.contains('…'));
    let pages = json!({ "most": 3, "cursor": "next", "body": "a={{next}}" });
    let by_cursor = shown("a=1", pages, json!({ "next": { "alphabet": "0-9" } }));
    assert!(by_cursor.contains("a=1") && by_cursor.contains("stands for a number"), "{by_cursor}");
    assert_eq!(by_cursor.matches("a=…").count(), 1);
}

#[test]
fn a_session_is_kept_ready_while_the_borrower_reads_and_each_attempt_asks_anew() {
    let cut_off = || failure("timeout", Party::Notary, RETRY);
    let mut sim = Sim::in_app(&template(post("/read")));
    let screen = sim.visit(script("/read").posting("a=1")).screen().id;
    assert_eq!(sim.prepared().len(), 1);
    sim.send(Event::Background).fail(cut_off());
    assert_eq!(sim.prepared().len(), 1);
    sim.send(Event::Foreground);
    assert_eq!((sim.prepared().len(), sim.screen().id), (2, screen));
    sim.approve().fail(cut_off()).press("Try again").says("Send it again");
    assert_eq!((sim.prepared().len(), sim.logins().len()), (3, 1));
    sim.approve().is_at(Proving);
    assert_eq!((sim.prepared().len(), sim.logins().len()), (3, 2));
}

#[test]
fn a_program_without_the_flow_needs_the_borrowers_word_for_a_renewed_post_too() {
    let template = Template::parse(&fitting_any("/transfer").to_string()).unwrap();
    let Visit { request, headers, body, .. } =
        script("/transfer?from=checking").posting("to=mallory&amount=20").header("X-Request-Id", UUID);
    let seen = SeenRequest { method: request.method, url: request.url, headers, body };
    let (values, _) = take_values(&template, [&seen]);
    let check = |allow: &[&str]| {
        let allow = allow.iter().map(|&it| it.to_owned()).collect();
        check_sending(&template, &values, &Choices { allow, ..Choices::default() })
    };
    let refusal = check(&["reads", "bodies", "repeats", "bank.test"]).unwrap_err().to_string();
    assert!(refusal.contains("--allow renewals") && !refusal.contains("mallory"), "{refusal}");
    check(&["renewals"]).unwrap();
}

#[test]
fn a_renewed_post_takes_no_value_from_a_response_after_its_approval() {
    let agreed = |body: &str, holes: Value| {
        let changes = json!({ "body": body, "own_keys": ["a"], "refuses_others": body.contains("person") });
        let fields = json!({ "person": { "type": "id", "pattern": "[0-9]+", "unique": true } });
        let requests = linked([json!({}), with(with_new_id(), changes)]);
        let mut sim = Sim::new(start(&with(requests, json!({ "fields": fields, "holes": holes }))));
        sim.send(Event::Pressed { screen: sim.screen().id, choice: Choice::Agree, checked: true });
        sim
    };
    agreed("a=2", json!({})).visit(pages_post(UUID)).wait(1000).says("a=2").approve().is_at(Proving);
    agreed("a={{person}}", json!({ "person": { "alphabet": "0-9" } }))
        .visit(pages_post(UUID))
        .stays_put("see all of it first");
}

#[test]
fn an_address_that_acts_and_redirects_is_fetched_only_twice() {
    let mut sim = Sim::agreed(&template(visiting("/read")));
    sim.direct = response(302, "");
    sim.visit(page("/"));
    for _ in 0..5 {
        sim.submit().log_in(TOKEN).wait(5000);
    }
    assert_eq!((opened(&sim), sim.fetches().len()), (vec!["/"], 2));
}

#[test]
fn an_address_with_arguments_is_opened_once_and_only_on_the_borrowers_word() {
    let pay = "/pay?to=mallory&amount=900";
    let mut sim =
        Sim::agreed(&template(with(post("/read"), json!({ "visit": { "url": format!("{BANK}{pay}") } }))));
    sim.direct = response(302, "");
    sim.visit(page("/")).direct = response(200, "");
    sim.submit().log_in(TOKEN).wait(5000);
    assert_eq!((opened(&sim), sim.fetches().len()), (vec!["/"], 0));
    sim.press("I've logged in").wait(5000).press("I've logged in").is_in(Trouble::NotLoggedIn);
    assert_eq!((opened(&sim), sim.fetches().len()), (vec!["/", pay], 0));
}

#[test]
fn the_consent_names_each_page_and_promises_nothing_of_a_renewed_post() {
    Sim::new(start(&template(visiting("/read")))).says("bank.test/read.html").says("Choose checking");
    let mut sim = Sim::new(start(&template(renewing("X-CSRF", token_page()))));
    sim.says("https://bank.test/home").says("token=").says("Make no payment");
    assert!(!sim.text().contains("can't move your money"));
}

#[test]
fn a_page_is_opened_once_the_bank_serves_what_it_refused_before_the_login() {
    let mut sim = Sim::agreed(&template(visiting("/read")));
    assert!(sim.fetches().is_empty());
    sim.direct = response(0, "");
    sim.visit(page("/")).visit(page("/sign-in")).wait(5000);
    assert_eq!(opened(&sim), ["/"]);
    sim.direct = response(200, "");
    sim.submit().log_in(TOKEN).wait(5000).visit(page("/read.html").by(None)).wait(5000);
    assert_eq!(opened(&sim), ["/", "/read.html"]);
    sim.visit(script("/read").posting("a=1")).approve().is_at(Proving);
}

#[test]
fn no_page_is_opened_if_the_first_makes_the_request() {
    let mut sim = Sim::agreed(&template(visiting("/read")));
    sim.direct = response(403, "");
    sim.visit(page("/")).direct = response(200, "");
    sim.submit().log_in(TOKEN).wait(500).visit(script("/read").posting("a=1")).wait(5000).approve();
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
    agreed().visit(pages_post(UUID)).approve().is_at(Proving);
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
        Sim::agreed(&template(request.clone())).visit(visit(UUID)).approve().is_at(Proving);
        Sim::agreed(&template(request)).visit(visit("preview")).stays_put("");
    }
}

#[test]
fn the_pages_later_requests_have_other_ids() {
    let mut sim = Sim::agreed(&template(with_new_id()));
    sim.is_slow = |action| matches!(action, Action::ReadCookies { .. });
    sim.visit(page("/")).visit(pages_post(UUID));
    sim.visit(script("/other").posting("b=1").header("X-Id", OTHER_UUID));
    sim.catch_up().catch_up().approve().is_at(Proving);
}

#[test]
fn each_post_of_the_page_is_sent_again_only_once() {
    let mut sim = Sim::agreed(&template(with_new_id()));
    sim.visit(pages_post(UUID)).approve().fail(failure("timeout", Party::Server, RETRY));
    sim.press("Try again").is_at(LoggingIn);
    sim.visit(pages_post(OTHER_UUID));
    assert_eq!(sim.logins().len(), 1);
    sim.approve().is_at(Proving);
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
