//! Telling when the borrower has logged in.

use serde_json::json;

use super::sim::*;
use crate::{Action, Event, ScreenKind::*, Trouble};

/// A page with a bearer token, whose second request names the customer.
fn two_pages() -> Sim {
    let headers = json!({ "Authorization": "Bearer {{token}}" });
    let second = json!({ "url": format!("{BANK}/accounts/{{{{person}}}}"), "headers": headers });
    Sim::agreed(&linked([json!({ "headers": headers }), second]))
}

fn with_token(target: &str, token: &str) -> Visit {
    script(target).header("Authorization", &format!("Bearer {token}{TOKEN}"))
}

#[test]
fn a_cookie_that_is_set_before_the_login_costs_no_session() {
    let mut sim = Sim::agreed(&template(json!({})));
    sim.direct = response(200, "<form>Log in</form>");
    sim.log_in(TOKEN).visit(script("/news")).visit(script("/rates")).wait(60_000).is_at(LoggingIn);
    // The bank is asked again only after a step that could have made the cookie a login.
    assert_eq!(sim.fetches(), ["GET https://bank.test/me"]);
    sim.direct = response(200, r#"{"name":"Ann"}"#);
    sim.visit(page("/accounts")).is_at(Proving);
    assert_eq!((sim.fetches().len(), sim.logins().len(), sim.prepared().len()), (2, 1, 1));
}

#[test]
fn a_stale_second_cookie_of_the_logins_name_stops_only_a_post() {
    let both = format!("{TOKEN}; id=stale{TOKEN}");
    let mut sim = Sim::agreed(&template(json!({})));
    assert_eq!(sim.log_in(&both).is_at(Proving).value("id"), Some(TOKEN));
    let mut sim = Sim::agreed(&template(json!({ "method": "POST", "repeatable": true })));
    sim.log_in(&both).press("I've logged in").is_in(Trouble::NotLoggedIn).says("the cookie id twice");
}

#[test]
fn the_borrowers_word_lets_a_changed_page_be_named() {
    let mut sim = Sim::agreed(&template(json!({})));
    sim.direct = response(200, r#"{"holder":"Ann"}"#);
    sim.log_in(TOKEN).is_at(LoggingIn).press("I've logged in").is_at(Proving);
}

#[test]
fn the_bank_isnt_asked_while_its_own_script_waits_for_the_same_page() {
    let mut sim = Sim::agreed(&template(json!({})));
    sim.jar = format!("id={TOKEN}");
    assert!(sim.visit(script("/me").answered(None)).visit(page("/")).fetches().is_empty());
}

#[test]
fn nor_is_it_asked_if_that_script_began_while_the_cookies_were_read() {
    for (status, fetches, screen) in [(None, 0, LoggingIn), (Some(200), 0, Proving), (Some(401), 1, Proving)]
    {
        let mut sim = Sim::agreed(&template(json!({})));
        sim.is_slow = |action| matches!(action, Action::ReadCookies { .. });
        sim.log_in(TOKEN).visit(script("/me").answered(status)).is_slow = |_| false;
        assert_eq!(sim.catch_up().is_at(screen).fetches().len(), fetches, "{status:?}");
    }
}

#[test]
fn a_rehearsal_isnt_waited_for_once_that_script_has_been_served() {
    let mut sim = Sim::agreed(&template(json!({})));
    sim.is_slow = |action| matches!(action, Action::Fetch { .. });
    sim.log_in(TOKEN).visit(script("/news")).visit(script("/me").answered(Some(401))).is_at(LoggingIn);
    sim.visit(script("/me")).is_at(Proving).catch_up().wait(60_000).is_at(Proving);
    assert_eq!((sim.fetches().len(), sim.logins().len()), (1, 1));
}

#[test]
fn a_bank_that_doesnt_answer_this_device_is_waited_for_ten_seconds() {
    let mut sim = Sim::agreed(&template(json!({})));
    sim.is_slow = |action| matches!(action, Action::Fetch { .. });
    sim.log_in(TOKEN).visit(page("/accounts"));
    assert_eq!(sim.wait(9_999).fetches().len(), 1);
    assert_eq!(sim.wait(1).fetches().len(), 2);
    sim.catch_up().is_at(LoggingIn).catch_up().is_at(Proving);
}

#[test]
fn the_pages_other_request_is_waited_for_but_not_for_long() {
    let mut sim = two_pages();
    sim.visit(with_token("/me", "ann")).wait(399).is_at(LoggingIn);
    assert_eq!(sim.visit(with_token("/accounts/7", "ann")).value("person"), Some("7"));

    let mut sim = two_pages();
    sim.visit(with_token("/me", "ann")).wait(300).visit(with_token("/news", "ann")).wait(99).is_at(LoggingIn);
    assert_eq!(sim.wait(1).value("person"), None);
}

#[test]
fn a_login_that_ends_with_another_site_sending_the_window_back_is_noticed() {
    let mut sim = Sim::agreed(&template(json!({})));
    sim.jar = format!("id={TOKEN}");
    sim.visit(page("/").by(Some(STRANGER))).is_at(Proving);
}

#[test]
fn another_login_must_be_new_and_isnt_sent_with_the_last_ones_customer() {
    let mut sim = two_pages();
    sim.visit(with_token("/accounts/bob", "bob")).finish("Bob").press("Use another login");
    sim.says("log out and log in again")
        .visit(with_token("/accounts/bob", "bob"))
        .wait(5000)
        .is_at(LoggingIn);
    // Ann's page never names her in an address, so Bob's number stays the last that was seen.
    sim.visit(with_token("/me", "ann")).wait(400).is_at(Proving);
    assert_eq!((sim.value("token"), sim.value("person")), (Some(&*format!("ann{TOKEN}")), None));
}

#[test]
fn a_closed_window_or_a_hasty_word_is_named_and_costs_no_session() {
    let mut sim = Sim::agreed(&template(json!({})));
    sim.press("Go to my bank").press("Go to my bank");
    assert!(matches!(sim.actions[..], [.., Action::ShowBank, Action::ShowBank]));
    sim.send(Event::BankClosed)
        .is_in(Trouble::BankClosed)
        .says("In your browser")
        .says("Your bank's tab was closed");
    sim.press("Open my bank again").visit(page("/")).press("I've logged in").is_in(Trouble::NotLoggedIn);
    sim.says("At your bank").says("Your accounts haven't appeared yet").press("Go to my bank");
    assert_eq!(sim.log_in(TOKEN).is_at(Proving).prepared(), [0]);
}

#[test]
fn a_bank_that_the_browser_hides_from_the_extension_is_named() {
    let navigating = Event::Navigating { window: 1, url: format!("{BANK}/") };
    let mut sim = Sim::agreed(&template(json!({})));
    sim.send(navigating.clone()).press("I've logged in").is_in(Trouble::BankHidden);
    sim.says("Run on sites with restrictions")
        .press("Go to my bank")
        .send(navigating)
        .visit(page("/").by(None));
    sim.press("I've logged in").is_in(Trouble::NotLoggedIn);
}

#[test]
fn an_answer_that_comes_while_the_cookies_are_read_isnt_missed() {
    let mut sim = Sim::agreed(&template(json!({})));
    sim.is_slow = |action| matches!(action, Action::ReadCookies { .. });
    sim.visit(page("/")).log_in(TOKEN).catch_up().is_at(LoggingIn).catch_up().is_at(Proving);
}

#[test]
fn a_page_of_the_templates_shape_is_a_login_whether_or_not_it_passes_the_tests() {
    let request = json!({
        "url": format!("{BANK}/me"), "headers": { "Cookie": "id={{id}}" }, "content_type": "application/json",
        "json": { "balance": "{funds}" }
    });
    let fields = json!({ "funds": { "type": "amount", "like": "1234.56", "at_least": "5000" } });
    let template =
        json!({ "version": 4, "login": format!("{BANK}/"), "requests": [request], "fields": fields });
    for (body, screen) in [
        (r#"{"balance":9000.25}"#, Proving),
        (r#"{"balance":10.25}"#, Proving),
        (r#"{"balance":9000.25,"offer":1}"#, Proving),
        (r#"{"error":"log in"}"#, LoggingIn),
        ("<form>Log in</form>", LoggingIn),
    ] {
        let mut sim = Sim::agreed(&template);
        sim.direct = response(200, body);
        sim.direct.as_mut().unwrap().headers.push(("content-encoding".into(), "gzip".into()));
        sim.log_in(TOKEN).is_at(screen);
    }
}

#[test]
fn a_login_form_isnt_taken_for_a_page_with_no_rows() {
    for list in [json!({ "take": "one" }), json!({ "take": "some", "most": 1 })] {
        let outline = [
            "<html><h1>{holder}</h1><table>{rows all}<tr><td>Checking</td><td>{funds}</td></tr>{end}</table></html>",
        ];
        let mut request =
            me(json!({ "content_type": "text/html", "outline": outline, "lists": { "all": list } }));
        request.as_object_mut().unwrap().remove("json");
        let funds = json!({ "type": "amount", "like": "1234.56", "at_least": "5000" });
        let fields = json!({ "funds": funds, "holder": { "type": "name" } });
        let template = with(template(json!({})), json!({ "requests": [request], "fields": fields }));
        for (cells, screen) in [
            ("<td>Checking</td><td>9000.25</td>", Proving),
            ("<td>Checking</td><td>10.25</td>", Proving),
            ("<td>Checking</td><td class='new'>9000.25</td>", Proving),
            ("<td>Password</td><td><input></td>", LoggingIn),
        ] {
            let mut sim = Sim::agreed(&template);
            sim.direct =
                response(200, &format!("<html><h1>Welcome</h1><table><tr>{cells}</tr></table></html>"));
            sim.direct.as_mut().unwrap().headers[0].1 = "text/html".into();
            assert_eq!(sim.log_in(TOKEN).screen().kind, screen, "{list} {cells}");
        }
    }
}
