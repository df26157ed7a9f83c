//! Each failure has its own words, names whose it is, and leaves nothing stuck.

use blindnotary_client::{
    Advice::{CheckOutcome, FixInput, GiveUp, LogInAgain},
    Party::{Local, Log, Notary, Relay, Server},
};
use serde_json::json;

use super::sim::*;
use crate::{
    Action, Block, Delivery, Departure, Event, FailureReport, Reported, ScreenKind, Sockets, Style, Trouble,
    screens::sentence, trouble::Failure,
};

const THEIRS: &str = "On Ledgerlight's side";
const BANKS: &str = "At your bank";

#[track_caller]
fn reads(sim: &Sim, whose: &str, title: &str) {
    let screen = sim.screen();
    assert_eq!((screen.whose.as_deref(), screen.title.as_str()), (Some(whose), title));
    let said = json!([screen.title, screen.blocks, screen.buttons]).to_string().to_lowercase();
    for word in ["notar", "ticket", "relay", "selector", "websocket", "session"] {
        assert!(!said.contains(word), "{said}");
    }
}

fn after_fetching(reason: &'static str) -> Failure {
    let field = Some("pay".to_owned());
    Failure { reason: Some(reason), field, is_after_fetching: true, ..failure("selector", Local, FixInput) }
}

fn proving_a_total() -> Sim {
    let mut sim = Sim::agreed(&total("1234567.5"));
    sim.jar = format!("id={TOKEN}");
    sim.visit(script("/me")).is_at(ScreenKind::Proving);
    sim
}

#[test]
fn a_passing_failure_names_its_party_and_the_same_login_is_tried_again() {
    for (kind, party, advice, whose, title) in [
        ("unreachable", Notary, RETRY, THEIRS, "Ledgerlight's service isn't answering"),
        ("timeout", Log, RETRY, THEIRS, "Ledgerlight's service isn't answering"),
        ("busy", Notary, RETRY, THEIRS, "Ledgerlight's service is busy"),
        ("over_share", Notary, RETRY, THEIRS, "Ledgerlight's service is busy"),
        ("busy", Relay, RETRY, THEIRS, "Ledgerlight's service is busy"),
        ("unreachable", Relay, RETRY, THEIRS, "Ledgerlight's connection to banks is down"),
        ("unreachable", Server, RETRY, BANKS, "bank.test isn't answering"),
        ("status", Server, RETRY, BANKS, "bank.test is busy or down"),
        ("status", Server, GiveUp, BANKS, "bank.test is busy or down"),
        ("status", Server, FixInput, THEIRS, "The details couldn't be read from bank.test"),
        ("certificate", Server, GiveUp, THEIRS, "The details couldn't be read from bank.test"),
        ("clock", Local, FixInput, "On this device", "This device's clock is wrong"),
        ("internal", Local, GiveUp, "In this extension", "Something went wrong"),
    ] {
        let mut sim = Sim::proving();
        reads(sim.fail(failure(kind, party, advice)).says("The cause."), whose, title);
        assert_eq!(sim.wait(60_000).prepared().len(), 1);
        sim.press("Try again").finish("Ann").is_at(ScreenKind::Review);
        assert_eq!((sim.logins().len(), sim.deeds().iter().filter(|it| *it == "open_bank").count()), (2, 1));
    }
}

#[test]
fn a_failure_that_no_retry_mends_offers_none() {
    for (kind, party, whose, title) in [
        ("relay_refused", Relay, THEIRS, "Ledgerlight's service isn't set up for bank.test"),
        ("ticket_expired", Notary, "Nobody's fault", "This request has expired"),
        ("ticket_invalid", Relay, THEIRS, "This request can't be trusted"),
        ("version", Relay, "In your browser", "This extension needs an update"),
    ] {
        // These come while the borrower is still logging in.
        let mut sim = Sim::agreed(&template(json!({})));
        reads(sim.fail(failure(kind, party, GiveUp)), whose, title);
        assert!(!sim.text().contains("Try again"));
        assert!(sim.press("Back to Ledgerlight").is_closed() && sim.deliveries().is_empty());
    }
    let mut sim = Sim::proving();
    sim.fail(failure("version", Notary, GiveUp)).press("Look for an update");
    assert!(matches!(sim.actions.last(), Some(Action::Close { look_for_update: true })));
}

#[test]
fn what_the_bank_gives_this_device_tells_why_a_session_got_no_page() {
    for (direct, title, button) in [
        (response(401, ""), "You have been logged out", "Log in again"),
        (response(0, ""), "You have been logged out", "Log in again"),
        (response(503, ""), "bank.test is busy or down", "Try again"),
        (response(429, ""), "bank.test is busy or down", "Try again"),
        (None, "bank.test is busy or down", "Try again"),
        (response(200, "<h1>Back soon</h1>"), "Your bank showed another page", "Try again"),
        (response(200, r#"{"name":"Ann"}"#), "Your bank turned the check away", "Try again"),
    ] {
        for kind in ["status", "login_page"] {
            let mut sim = Sim::proving();
            let usual = std::mem::replace(&mut sim.direct, direct.clone());
            reads(sim.fail(failure(kind, Server, LogInAgain)), BANKS, title);
            sim.direct = usual;
            sim.press(button).log_in("new").finish("Carla").says("Carla");
        }
    }
}

#[test]
fn only_two_refusals_running_point_to_the_relays_address() {
    let refused = failure("status", Server, LogInAgain);
    let mut sim = Sim::proving();
    sim.fail(refused.clone()).is_in(Trouble::TurnedAway).press("Try again").log_in(TOKEN);
    sim.fail(failure("busy", Notary, RETRY)).press("Try again");
    sim.fail(refused.clone()).is_in(Trouble::TurnedAway).press("Try again").log_in(TOKEN);
    reads(sim.fail(refused), BANKS, "Your bank may accept your login only from this device");
}

#[test]
fn an_app_that_dials_the_bank_itself_never_blames_a_relays_address() {
    let mut sim = Sim::new(crate::Start { host: crate::HostKind::NativeApp, ..start(&template(json!({}))) });
    sim.press("Agree");
    for _ in 0..3 {
        sim.log_in(TOKEN)
            .fail(failure("status", Server, LogInAgain))
            .is_in(Trouble::TurnedAway)
            .press("Try again");
    }
}

#[test]
fn a_login_that_may_not_be_tried_again_gets_no_such_button() {
    for advice in [LogInAgain, CheckOutcome] {
        for party in [Notary, Relay, Server, Local] {
            let mut sim = Sim::proving();
            reads(sim.fail(failure("timeout", party, advice)), "For your safety", "Please log in afresh");
            sim.press("Go to my bank").log_in(TOKEN).is_at(ScreenKind::LoggingIn);
            sim.log_in("new").is_at(ScreenKind::Proving);
        }
    }
}

#[test]
fn a_request_that_may_have_reached_the_bank_is_mentioned_above_the_details() {
    for follows_delivery in [true, false] {
        let mut sim = Sim::proving();
        sim.fail(Failure { follows_delivery, ..failure("timeout", Notary, RETRY) });
        let words = json!(sim.screen().blocks).to_string();
        assert_eq!(words.contains("may have reached"), follows_delivery);
        assert!(!words.contains("several times"));
    }
}

#[test]
fn a_list_that_goes_on_isnt_called_too_little_money() {
    reads(proving_a_total().fail(after_fetching("next_page")), BANKS, "Your list may go on to another page");
    Sim::proving().fail(after_fetching("changed")).is_in(Trouble::Unreadable);
    let mut sim = proving_a_total();
    reads(
        sim.fail(after_fetching("unmet")),
        "About your account",
        "Your account doesn't meet Ledgerlight's condition",
    );
    sim.says("The condition is that “Pay” totals at least 1,234,567.50");
    sim.press("Try another account").says("log out and log in again");
}

#[test]
fn a_failure_is_reported_only_if_the_borrower_chooses_by_template_and_kind() {
    let hash =
        hex::encode(blindnotary_template::Template::parse(&sign(&template(json!({})))).unwrap().hash());
    let attempt = Sim::proving().attempts().remove(0);
    let report = Delivery::Report(FailureReport {
        template: hash,
        failure: Reported::PageChanged,
        mismatch: None,
        attempt,
    });
    for (button, told) in [("Back to Ledgerlight", vec![]), ("Tell Ledgerlight", vec![report])] {
        let mut sim = Sim::proving();
        sim.fail(failure("selector", Local, FixInput)).says("the kind of failure: page changed.");
        assert!(sim.press(button).is_closed());
        assert_eq!(sim.deliveries(), told);
    }
}

#[test]
fn a_mismatch_can_be_reported_though_it_was_found_after_the_fetching() {
    let mismatch = Some(Departure { place: "/requests/0/json/rows".into(), kind: "same_row".into() });
    let mut sim = Sim::proving();
    sim.fail(Failure { mismatch: mismatch.clone(), ..after_fetching("changed") });
    sim.says("with no text of your page").press("Tell Ledgerlight");
    assert!(matches!(&sim.deliveries()[..], [Delivery::Report(report)] if report.mismatch == mismatch));
}

#[test]
fn a_reports_id_never_leads_to_an_earlier_try_that_missed_its_bound() {
    for is_in_front in [true, false] {
        let mut sim = proving_a_total();
        sim.fail(after_fetching("unmet"));
        // In the background no new proof is begun.
        sim.send(if is_in_front { Event::Foreground } else { Event::Background });
        sim.press("Try another account").jar.clear();
        sim.wait(1000).press("I've logged in").says("A random id").press("Tell Ledgerlight");
        let [Delivery::Report(report)] = &sim.deliveries()[..] else { panic!("one report") };
        assert_eq!(sim.attempts().iter().position(|it| *it == report.attempt), is_in_front.then_some(1));
    }
}

#[test]
fn nobody_else_can_tell_too_little_money_from_a_change_of_mind() {
    let mut declining = proving_a_total();
    declining.finish("Ann").wait(60_000).press("Don't share");
    for reason in ["unmet", "next_page", "amount"] {
        let mut poor = proving_a_total();
        assert!(!poor.fail(after_fetching(reason)).text().contains("Tell Ledgerlight"));
        poor.wait(60_000).press("Back to Ledgerlight");
        assert_eq!((poor.deeds(), poor.orders.len()), (declining.deeds(), declining.orders.len()));
    }
}

#[test]
fn a_host_that_cant_do_its_part_stops_the_flow() {
    let mut sim = Sim::proving();
    sim.send(Event::Failed { message: "the disk is full".into() })
        .is_in(Trouble::Internal)
        .says("disk is full");
    assert_eq!((sim.sockets, sim.screen().buttons.len()), (Sockets::Shut, 1));
    sim.finish("Ann").is_in(Trouble::Internal);
}

#[test]
fn details_leave_out_advice_on_the_commands_flags() {
    for (message, expected) in [
        ("it would send a. If that only reads, add --allow x. Then go on", "It would send a."),
        ("it failed; use a new one; say so with --secrets random", "It failed; use a new one."),
        ("été has none. The page says \"a --b\"", "Été has none. The page says \"a --b\"."),
    ] {
        assert_eq!(sentence(message), Block::spans([Style::Foreign.of(expected)]));
    }
}

#[test]
fn a_refused_later_page_gives_a_remedy_and_no_report() {
    for (advice, trouble) in [(LogInAgain, Trouble::LoginLapsed), (RETRY, Trouble::BankUnavailable)] {
        let mut refused = failure("status", Server, advice);
        (refused.reason, refused.is_after_fetching) = (Some("next_page"), true);
        let mut sim = proving_a_total();
        assert!(
            sim.fail(refused)
                .is_in(trouble)
                .screen()
                .buttons
                .iter()
                .all(|it| it.choice != crate::Choice::Report)
        );
    }
}
