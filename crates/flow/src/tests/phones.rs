//! An app's flow, on a device that sleeps, changes its network and pays for its data.

use blindnotary_client::{Advice, Party};
use serde_json::json;

use super::sim::*;
use crate::{
    Action,
    Event::{self, Background, Foreground},
    HostKind,
    ScreenKind::*,
    Sockets, Start, Trouble,
    machine::{Finished, News, Order},
    trouble::Failure,
};

const ONLINE: Event = Event::Network { online: true };
const OFFLINE: Event = Event::Network { online: false };

fn cut_off() -> Failure {
    failure("notary_lost", Party::Notary, RETRY)
}

fn app() -> Sim {
    Sim::in_app(&template(json!({})))
}

/// An app whose borrower has shared a proof while the marketplace is away.
fn undelivered() -> Sim {
    let mut sim = app();
    sim.is_market_up = false;
    sim.log_in(TOKEN).finish("Ann").press("Share").is_at(Undelivered);
    sim
}

#[test]
fn only_an_apps_consent_says_that_it_can_read_the_login() {
    let start = start(&template(json!({})));
    let app = Sim::new(Start { host: HostKind::App, ..start.clone() }).text();
    assert!(
        app.contains("This app can read your login")
            && !app.contains("never see")
            && !app.contains("extension")
    );
    assert!(!Sim::new(start).says("never see your password").text().contains("This app"));
}

#[test]
fn sessions_are_prepared_only_once_the_borrower_agrees_and_only_for_one_proof() {
    let start = Start { host: HostKind::App, ..start(&template(json!({}))) };
    let mut sim = Sim::with(start, START_MS, |sim| sim.is_slow = |it| matches!(it, Action::OpenBank { .. }));
    assert!(sim.send(ONLINE).send(Background).send(Foreground).wait(60_000).prepared().is_empty());
    assert_eq!(sim.press("Agree").prepared(), [0]);
    sim.catch_up().send(Event::BankOpened).send(ONLINE).send(Background).send(Foreground);
    assert_eq!(sim.log_in(TOKEN).finish("Ann").wait(60_000).prepared(), [0]);
}

#[test]
fn a_failure_before_the_login_page_has_opened_isnt_left_behind_it() {
    let start = Start { host: HostKind::App, ..start(&template(json!({}))) };
    let mut sim = Sim::with(start, START_MS, |sim| sim.is_slow = |it| matches!(it, Action::OpenBank { .. }));
    sim.press("Agree").fail(cut_off()).is_in(Trouble::ServiceSilent);
    assert!(matches!(sim.catch_up().actions[..], [.., Action::Show { .. }, Action::Raise]));
}

#[test]
fn the_login_page_survives_a_trip_for_a_one_time_code() {
    let mut sim = app();
    sim.send(Background).wait(30_000).fail(cut_off()).wait(30_000).is_at(LoggingIn);
    assert_eq!(sim.prepared().len(), 1);
    assert_eq!(sim.send(Foreground).prepared().len(), 2);
    sim.log_in(TOKEN).finish("Ann").is_at(Review);
    assert_eq!(sim.deeds().iter().filter(|it| *it == "open_bank").count(), 1);
}

#[test]
fn no_session_is_put_at_risk_in_the_background() {
    let mut sim = app();
    sim.send(Background)
        .visit(script("/otp").posting("code=1"))
        .log_in(TOKEN)
        .visit(script("/me"))
        .wait(60_000);
    assert_eq!((sim.handshakes(), sim.logins().len(), sim.fetches().len()), (0, 0, 0));
    sim.send(Foreground).is_at(Proving);
}

#[test]
fn a_login_that_couldnt_be_tried_offline_is_tried_on_the_next_network() {
    let mut sim = app();
    let usual = sim.direct.take();
    sim.log_in(TOKEN).send(OFFLINE).fail(cut_off()).is_at(LoggingIn).direct = usual;
    assert_eq!(sim.prepared().len(), 1);
    sim.send(ONLINE).is_at(Proving);
}

#[test]
fn a_proof_that_the_device_cut_off_starts_again_with_its_count() {
    let mut sim = app();
    sim.log_in(TOKEN).hear(News::LoginLost(1)).send(ONLINE).fail(cut_off()).is_at(Proving);
    assert_eq!((sim.logins().len(), sim.lost()), (2, 1));
    assert_eq!(sim.send(Background).fail(cut_off()).wait(60_000).logins().len(), 2);
    assert_eq!(sim.send(Foreground).logins().len(), 3);
    sim.send(OFFLINE).fail(cut_off()).is_in(Trouble::Offline).send(ONLINE).finish("Ann").is_at(Review);
}

#[test]
fn a_flapping_network_costs_three_restarts_before_the_borrower_is_asked() {
    let mut sim = app();
    for _ in 0..4 {
        sim.is_at(LoggingIn).send(ONLINE).fail(cut_off());
    }
    assert_eq!(sim.is_in(Trouble::ServiceSilent).send(ONLINE).prepared().len(), 4);
}

#[test]
fn nothing_starts_again_without_cause_or_against_the_clients_advice() {
    app().log_in(TOKEN).send(Foreground).fail(cut_off()).is_in(Trouble::ServiceSilent);
    for advice in [Advice::LogInAgain, Advice::CheckOutcome] {
        app().log_in(TOKEN).send(ONLINE).fail(Failure { advice, ..cut_off() }).is_in(Trouble::LoginSpent);
    }
    app()
        .log_in(TOKEN)
        .send(ONLINE)
        .fail(failure("status", Party::Server, RETRY))
        .is_in(Trouble::BankUnavailable);
}

#[test]
fn the_device_never_makes_the_flow_send_a_post_again() {
    let mut sim = Sim::in_app(&template(post("/pay")));
    sim.visit(script("/pay").posting("a=1")).approve().is_at(Proving).send(OFFLINE).fail(cut_off());
    sim.send(ONLINE).send(Background).send(Foreground).wait(30_000).is_in(Trouble::Offline);
    assert_eq!((sim.logins().len(), sim.fetches().len()), (1, 0));

    // Nor is one sent from this device, to try a login or to learn why it failed.
    let mut sim = Sim::in_app(&template(post("/pay")));
    sim.direct = None;
    sim.visit(page("/pay").posting("a=1")).approve();
    sim.send(ONLINE).send(Background).send(Foreground).wait(30_000);
    sim.fail(failure("status", Party::Server, Advice::LogInAgain))
        .is_in(Trouble::Refused)
        .says("Tell Ledgerlight");
    assert_eq!((sim.logins().len(), sim.fetches().len()), (1, 0));
}

#[test]
fn a_shared_proof_is_offered_until_the_marketplace_has_it() {
    let mut sim = undelivered();
    for (pause_ms, tries) in [(999, 1), (1, 2), (2000, 3), (4000 + 8000 + 16_000, 6), (300_000, 16)] {
        assert_eq!(sim.wait(pause_ms).deliveries().len(), tries);
    }
    assert_eq!(sim.press("Try now").press("Try now").send(OFFLINE).deliveries().len(), 18);
    sim.is_market_up = true;
    assert!(sim.send(ONLINE).is_closed() && sim.parcels.is_empty());
    assert_eq!(sim.wait(60_000).deliveries(), vec![delivery_of("Ann"); 19]);
}

#[test]
fn a_proof_that_arrives_during_a_pause_isnt_delivered_again() {
    let mut sim = undelivered();
    assert!(sim.send(Event::Delivered { arrived: true }).is_closed() && sim.parcels.is_empty());
    assert_eq!(sim.wait(60_000).deliveries().len(), 1);
}

#[test]
fn a_shared_proof_outlives_the_app_and_goes_only_to_its_own_ask() {
    let (own, mut killed) = (template(json!({})), undelivered());
    let sim = killed.next_ask(&own);
    assert_eq!(sim.deeds(), ["wipe", "deliver", "store_parcels", "close"]);
    assert_eq!((sim.deliveries(), sim.prepared().len(), sim.parcels.len()), (vec![delivery_of("Ann")], 0, 0));

    let other = template(json!({ "url": format!("{BANK}/other") }));
    assert_eq!(killed.next_ask(&other).is_at(Consent).parcels.len(), 1);
    killed.now_ms += 24 * 3_600_000;
    assert!(killed.next_ask(&own).is_at(Consent).parcels.is_empty());
}

#[test]
fn a_stored_proof_ages_from_its_pages_and_not_from_the_press() {
    let mut own = template(json!({}));
    own["max_age"] = "30s".into();
    for (at_review_ms, is_delivered) in [(0, true), (12_000, false)] {
        let mut sim = Sim::in_app(&own);
        sim.is_market_up = false;
        let finished = Finished { age: std::time::Duration::from_secs(5), ..proof_of("Ann") };
        sim.log_in(TOKEN).hear(News::Ended(Ok(finished))).wait(at_review_ms).press("Share").wait(14_000);
        assert_eq!(sim.next_ask(&own).deliveries().len(), usize::from(is_delivered));
    }
}

#[test]
fn a_proof_that_grows_too_old_during_its_review_is_made_anew() {
    let mut own = template(json!({}));
    own["max_age"] = "30s".into();
    let mut sim = Sim::in_app(&own);
    sim.log_in(TOKEN).finish("Ann").wait(31_000).press("Share");
    assert!(sim.deliveries().is_empty(), "a proof that is too old was delivered");
    sim.is_in(Trouble::TooOld).press("Try again").finish("Ann").wait(20_000).press("Share");
    assert_eq!(sim.deliveries().len(), 1);
}

#[test]
fn an_expired_proof_leaves_the_disk_during_its_flow_or_at_any_ask() {
    let mut sim = undelivered();
    let refused = Start { host: HostKind::App, parcels: sim.parcels.clone(), ..start(&template(json!({}))) };
    for (hours, kept) in [(23, 1), (24, 0)] {
        let mut later = Sim::with(refused.clone(), START_MS + hours * 3_600_000, |_| {});
        assert_eq!(later.is_in(Trouble::Expired).parcels.len(), kept);
    }
    assert_eq!(sim.wait(24 * 3_600_000 - 1).parcels.len(), 1);
    assert!(sim.wait(30_001).parcels.is_empty());
}

#[test]
fn only_an_app_stores_a_proof_and_only_once_it_is_shared() {
    assert!(
        !app().log_in(TOKEN).finish("Ann").press("Don't share").deeds().contains(&"store_parcels".into())
    );
    assert!(!Sim::proving().finish("Ann").press("Share").deeds().contains(&"store_parcels".into()));
}

#[test]
fn the_login_is_wiped_at_the_start_and_at_every_end() {
    let ends: [fn(&mut Sim) -> &mut Sim; 5] = [
        |sim| sim.press("Cancel"),
        |sim| sim.finish("Ann").press("Share"),
        |sim| sim.fail(cut_off()).press("Tell"),
        |sim| sim.send(Event::Withdrawn),
        |sim| sim.send(Event::Failed { message: "no cookies".into() }),
    ];
    for end in ends {
        let mut sim = app();
        assert_eq!(sim.deeds()[..2], ["wipe", "open_bank"]);
        sim.log_in(TOKEN).is_market_up = false;
        assert_eq!(end(&mut sim).deeds().iter().filter(|it| *it == "wipe").count(), 2);
        let deeds = sim.deeds();
        sim.send(Event::BankOpened).log_in("new").visit(script("/me"));
        assert!(matches!(sim.orders.last(), Some(Order::Stop)));
        assert_eq!((sim.deeds(), sim.sockets), (deeds, Sockets::Shut));
    }
}
