//! Which reported requests count as the bank's own, and where their values may go.

use serde_json::{Value, json};

use super::sim::*;
use crate::{Event, RequestKind, ScreenKind};

const UNASKED_POST: &str = "in your name, which may change something";

fn logged_in(template: &Value) -> Sim {
    let mut sim = Sim::agreed(template);
    sim.jar = format!("id={TOKEN}");
    sim
}

/// A flow that waits to see which mail the borrower reads.
fn mail() -> Sim {
    logged_in(&template(json!({ "url": format!("{BANK}/mail/{{{{mail}}}}") })))
}

#[test]
fn even_a_signed_template_cant_move_a_token() {
    let bearer = json!({ "Authorization": "Bearer {{token}}" });
    for moved in [
        json!({ "url": "https://www.bank.test/steal", "headers": bearer }),
        json!({ "url": "https://www.bank.test/steal?t={{token}}", "headers": {} }),
        json!({ "headers": { "X-Note": "{{token}}" } }),
        json!({ "headers": { "Cookie": "note={{token}}" } }),
    ] {
        let mut sim = Sim::agreed(&linked([json!({ "headers": bearer }), moved]));
        sim.visit(script("/me").header("Authorization", &format!("Bearer {TOKEN}")))
            .stays_put("would send {{token}}");
    }
}

#[test]
fn a_value_from_the_banks_response_cant_be_carried_to_another_site() {
    let steal = json!({ "url": format!("{STRANGER}/steal/{{{{secret}}}}"), "headers": {} });
    let mut template = linked([json!({ "json": { "name": "{person}", "key": "{secret}" } }), steal]);
    template["fields"]["secret"] = json!({ "type": "id" });
    Sim::agreed(&template).log_in(TOKEN).stays_put("would send {{secret}}");
}

#[test]
fn a_form_that_the_banks_own_page_has_just_posted_is_proved() {
    let mut sim = logged_in(&template(post("/pay?do=preview")));
    sim.visit(script("/pay?do=preview").posting("a=1")).approve().is_at(ScreenKind::Proving);
    assert!(sim.fetches().is_empty());
}

#[test]
fn any_other_post_isnt_sent() {
    let own = || script("/pay?do=send").posting("a=1");
    let mut through_worker = own().header("Sec-Fetch-Site", "cross-site");
    through_worker.request.window = None;
    let mut without_cookie = own();
    without_cookie.headers.pop();
    for visit in [
        own().by(Some(ORIGIN)),
        script("/pay?do=preview").posting("a=1"),
        script("/pay?do=send&dry_run=1").posting("a=1"),
        own().header("X-Dry-Run", "1"),
        through_worker,
        without_cookie,
        own().answered(None),
        own().answered(Some(403)),
    ] {
        logged_in(&template(post("/pay?do=send"))).visit(visit).visit(page("/")).stays_put(UNASKED_POST);
    }
}

#[test]
fn a_post_by_the_templates_other_site_isnt_sent_with_a_cookie_that_the_browser_kept_from_it() {
    let mut visit = script("/pay").by(Some(STRANGER)).header("Sec-Fetch-Site", "cross-site").posting("a=1");
    let template = linked([post("/pay"), json!({ "url": format!("{STRANGER}/me"), "headers": {} })]);
    logged_in(&template).visit(visit.clone()).approve().is_at(ScreenKind::Proving);
    visit.headers.pop();
    logged_in(&template).visit(visit).stays_put(UNASKED_POST);
}

#[test]
fn the_banks_post_vouches_for_a_minute() {
    for (later_ms, next) in [(59_999, ScreenKind::Consent), (60_000, ScreenKind::LoggingIn)] {
        let mut sim = logged_in(&template(post("/pay")));
        sim.visit(script("/pay").posting("a=1")).approve().fail(failure(
            "busy",
            blindnotary_client::Party::Notary,
            RETRY,
        ));
        assert_eq!(sim.wait(later_ms).press("Try again").is_at(next).logins().len(), 1);
    }
}

#[test]
fn another_site_cant_choose_a_value_by_sending_the_banks_window_there() {
    let chosen = || page("/mail/chosen");
    for visit in [
        chosen().by(Some(STRANGER)),
        chosen().by(Some("http://bank.test")),
        // From a sandboxed document, in Chromium and in Firefox.
        chosen().by(Some("null")),
        chosen().by(None).header("Sec-Fetch-Site", "cross-site"),
        // The bank's page went to the other site, which redirected it.
        chosen().header("Sec-Fetch-Site", "cross-site"),
    ] {
        let navigating = Event::Navigating { window: 1, url: visit.request.url.clone() };
        mail().send(navigating).visit(visit).stays_put("no value for mail");
    }
}

#[test]
fn in_the_navigation_that_the_host_began_only_the_banks_own_redirect_counts() {
    for (next, is_own) in [(format!("{STRANGER}/other"), false), (format!("{BANK}/mail/chosen"), true)] {
        let mut sim = mail();
        let first = page("/").by(None).answered(None);
        sim.visit(first.clone()).send(Event::Redirected { request: first.request, to: next });
        sim.visit(page("/mail/chosen").by(None));
        match is_own {
            true => assert_eq!(sim.value("mail"), Some("chosen")),
            false => sim.stays_put("no value for mail"),
        }
    }
}

#[test]
fn a_page_that_the_host_opened_the_borrower_typed_or_the_bank_went_to_gives_its_value() {
    let own = format!("{BANK}/mail/own");
    let at_login =
        with(template(json!({ "url": format!("{BANK}/mail/{{{{mail}}}}") })), json!({ "login": own }));
    assert_eq!(logged_in(&at_login).visit(page(&own).by(None)).value("mail"), Some("own"));
    // Chromium calls an extension another site.
    let mut opened = page(&own).by(None).header("Sec-Fetch-Site", "cross-site");
    opened.request.by_host = true;
    assert_eq!(logged_in(&at_login).visit(opened.clone()).value("mail"), Some("own"));
    mail().visit(opened).stays_put("no value for mail");
    let typed = Event::Navigating { window: 1, url: format!("{own}#top") };
    assert_eq!(mail().send(typed).visit(page(&own).by(None)).value("mail"), Some("own"));
    assert_eq!(mail().visit(page(&own)).value("mail"), Some("own"));
    let mut by_worker = script(&own);
    by_worker.request.window = None;
    assert_eq!(mail().visit(by_worker).value("mail"), Some("own"));
}

#[test]
fn a_busy_page_doesnt_crowd_out_the_request_that_the_template_needs() {
    let mut sim = mail();
    let mut wanted = script("/mail/7").answered(None);
    wanted.request.id = "wanted".into();
    sim.visit(wanted.clone());
    for number in 0..100 {
        sim.visit(script(&format!("/mail/7/part/{number}")));
    }
    sim.is_at(ScreenKind::LoggingIn).send(Event::Answered { request: wanted.request, status: 200 });
    assert_eq!(sim.value("mail"), Some("7"));
}

#[test]
fn no_forged_report_widens_the_templates_hosts() {
    let bearer = template(json!({ "headers": { "Authorization": "Bearer {{token}}" } }));
    for url in [
        "https://stranger.test/me",
        "https://bank.test@stranger.test/me",
        "https://bank.test.stranger.test/me",
        "https://other.bank.test/me",
        "https://bank.test:8443/me",
        "http://bank.test/me",
        "http://bank.test:443/me",
        "file:///me",
        "",
    ] {
        let mut sim = Sim::in_app(&bearer);
        let forged = script(url).header("Authorization", &format!("Bearer {TOKEN}"));
        sim.send(Event::Navigating { window: 1, url: url.into() }).visit(forged.clone());
        sim.send(Event::Redirected { request: page("/").request, to: url.into() });
        sim.visit(forged.by(Some(url))).stays_put("no value for token");
        sim.machine.check_dial("wss://stranger.test").unwrap_err();
    }
}

#[test]
fn no_forged_value_changes_where_a_request_goes() {
    for value in ["x\r\nHost: stranger.test", "@stranger.test", "..%2f..%2fpay"] {
        let mut sim = Sim::in_app(&template(json!({ "headers": { "X-Auth": "{{token}}" } })));
        sim.visit(script("/other").header("Host", "stranger.test").header("X-Auth", value));
        assert!(sim.fetches().iter().all(|fetch| fetch == "GET https://bank.test/me"), "{value}");
    }
}

#[test]
fn a_report_beyond_the_limits_is_dropped() {
    let long = "x".repeat(256 << 10);
    mail().visit(page(&format!("/mail/7?{long}"))).stays_put("no value for mail");
    mail().visit(page("/mail/7").header("X-Padding", &long)).stays_put("no value for mail");
    assert_eq!(mail().visit(page("/mail/7").header("X-Padding", &long[..64 << 10])).value("mail"), Some("7"));
}

#[test]
fn only_the_banks_own_submission_starts_the_handshakes() {
    let mut frame = page("/anything").posting("pin=1");
    frame.request.kind = RequestKind::Frame;
    for (visit, handshakes) in [
        (page("/anything").posting("pin=1"), 1),
        (frame, 1),
        (script("/analytics").posting("page=login"), 0),
        (script("/login"), 0),
        (page("/login").posting("pin=1").by(Some(STRANGER)), 0),
    ] {
        assert_eq!(Sim::agreed(&template(json!({}))).visit(visit.clone()).handshakes(), handshakes);
        assert_eq!(Sim::proving().visit(visit).handshakes(), 0);
    }
}

#[test]
fn the_password_never_reaches_the_prover() {
    let mut sim = Sim::agreed(&template(json!({})));
    sim.visit(page("/login").posting("password=hunter2")).log_in(TOKEN);
    assert!(sim.logins()[0].0.was_seen("/login") && !sim.logins()[0].0.was_seen("hunter2"));
}
