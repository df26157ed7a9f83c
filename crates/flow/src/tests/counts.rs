//! A login's count of lost sessions follows it across asks, templates and restarts.

use blindnotary_client::{Advice, Party};
use serde_json::{Value, json};

use super::sim::*;
use crate::{Action, COUNT_LIFETIME_MS, Event, ScreenKind, Sockets, Trouble, counts::hash, machine::News};

fn spend(sim: &mut Sim) -> &mut Sim {
    sim.hear(News::LoginLost(3)).fail(failure("login_spent", Party::Local, Advice::LogInAgain))
}

/// The next flow, in which the bank's script makes this request with these cookies.
fn ask_again(sim: &Sim, template: &Value, cookies: &str, visit: Visit) -> Sim {
    let mut next = sim.next_ask(template);
    next.press("Agree").jar = cookies.to_owned();
    next.visit(visit).is_at(ScreenKind::Proving);
    next
}

fn fresh() -> Sim {
    Sim::new(start(&template(json!({}))))
}

/// A value like `like`, whose hash does or doesn't have the same four bits.
fn twin(like: &str, has_its_bits: bool) -> String {
    let mut others = (0..).map(|number| format!("{like}{number}"));
    others.find(|other| (hash(other)[..1] == hash(like)[..1]) == has_its_bits).unwrap()
}

#[test]
fn a_count_outlives_its_flow_whatever_the_next_template_asks() {
    let mut sim = fresh();
    for lost in 0..3 {
        let headers = json!({ "Cookie": "id={{id}}", "User-Agent": "{{agent}}" });
        let template = template(json!({ "url": format!("{BANK}/{lost}"), "headers": headers }));
        sim = ask_again(&sim, &template, &format!("id={TOKEN}"), page("/").header("User-Agent", "Fox"));
        assert_eq!(sim.lost(), lost);
        // The host is ended in the midst of a session.
        sim.hear(News::LoginLost(lost + 1));
        assert_eq!(ask_again(&sim, &template, "id=new", page("/").header("User-Agent", "Fox")).lost(), 0);
    }
}

#[test]
fn a_session_that_ends_well_leaves_no_row() {
    let mut sim = Sim::proving();
    assert_eq!(sim.hear(News::LoginLost(1)).counts.logins.len(), 1);
    assert!(sim.hear(News::LoginLost(0)).counts.logins.is_empty());
}

#[test]
fn a_login_anywhere_in_the_request_is_counted_beside_a_long_cookie_that_changes() {
    for login in [TOKEN, "471108"] {
        for (request, target, cookie) in [
            (json!({ "url": format!("{BANK}/me?t={{{{t}}}}") }), format!("/me?t={login}"), String::new()),
            (json!({ "url": format!("{BANK}/me/{{{{t}}}}") }), format!("/me/{login}"), String::new()),
            (json!({ "optional_cookies": ["s"] }), "/me".to_owned(), format!("; s={login}")),
        ] {
            let template = template(request);
            let ask = |sim: &Sim, roll: u32| {
                ask_again(sim, &template, &format!("id={roll}{TOKEN}{cookie}"), script(&target))
            };
            let mut first = ask(&fresh(), 1);
            first.hear(News::LoginLost(1));
            assert_eq!(ask(&first, 2).lost(), 1, "{target}{cookie}");
            let (cookie, target) = (cookie.replace(login, "another"), target.replace(login, "another"));
            assert_eq!(
                ask_again(&first, &template, &format!("id=3{TOKEN}{cookie}"), script(&target)).lost(),
                0
            );
            first.counts.hashes.clear();
            assert_eq!(ask(&first, 4).lost(), 1, "after a restart");
        }
    }
}

#[test]
fn a_customers_number_doesnt_pass_a_count_on_to_the_next_login() {
    let template = linked([json!({}), json!({ "url": format!("{BANK}/accounts/{{{{person}}}}") })]);
    let mut first = ask_again(&fresh(), &template, &format!("id=1{TOKEN}"), script("/accounts/7"));
    assert!(!spend(&mut first).text().contains("Tell Ledgerlight"), "a spent login is no change of the page");
    let next = ask_again(&first, &template, &format!("id=2{TOKEN}"), script("/accounts/7"));
    assert_eq!((next.value("person"), next.lost()), (Some("7"), 0));
}

#[test]
fn a_flag_that_two_banks_both_set_doesnt_pass_a_count_on() {
    let ask = |sim: &Sim, site: &str| {
        let request = json!({ "url": format!("{site}/me"), "optional_cookies": ["seen"] });
        let template = with(template(request), json!({ "login": format!("{site}/") }));
        let cookies = format!("id={}; seen=1", hash(site));
        ask_again(sim, &template, &cookies, script(&format!("{site}/me")).by(Some(site)))
    };
    assert_eq!(ask(spend(&mut ask(&fresh(), BANK)), STRANGER).lost(), 0);
}

#[test]
fn a_value_that_never_changes_keeps_the_count_until_the_borrower_has_logged_in_afresh() {
    for request in [
        json!({ "headers": { "Cookie": "id={{id}}; device={{device}}" } }),
        json!({ "optional_cookies": ["device"] }),
    ] {
        let template = template(request);
        let jar = |roll: u32| format!("id={roll}{TOKEN}; device=d{TOKEN}");
        let mut first = ask_again(&fresh(), &template, &jar(1), page("/"));
        spend(&mut first);
        // A submission alone clears nothing, nor does being told alone, nor both without a new value.
        let mut sim = first.next_ask(&template);
        sim.press("Agree").visit(page("/in").posting("pin=1").answered(Some(401))).jar = jar(2);
        assert_eq!(sim.visit(page("/")).lost(), 3);
        spend(&mut sim).press("Go to my bank").jar = jar(3);
        assert_eq!(sim.visit(page("/")).is_at(ScreenKind::Proving).lost(), 3);
        spend(&mut sim).press("Go to my bank").jar = jar(1);
        assert_eq!(sim.visit(page("/in").posting("pin=1")).is_at(ScreenKind::Proving).lost(), 3);
        spend(&mut sim).press("Go to my bank").jar = jar(4);
        assert_eq!(sim.visit(page("/in").posting("pin=1")).lost(), 0);
        sim.hear(News::LoginLost(0));
        assert_eq!(ask_again(&sim, &template, &jar(5), page("/")).lost(), 0);
        assert_eq!(ask_again(&sim, &template, &jar(1), page("/")).lost(), 3);
    }
}

#[test]
fn many_optional_cookies_dont_keep_a_fresh_login_out_after_a_restart() {
    let template = template(json!({ "optional_cookies": ["_t*"] }));
    let trackers = String::from_iter((0..80).map(|number| format!("; _t{number}={number}")));
    let mut first = ask_again(&fresh(), &template, &format!("id={TOKEN}{trackers}"), page("/"));
    spend(&mut first).counts.hashes.clear();
    let mut sim = ask_again(&first, &template, &first.jar, page("/"));
    assert_eq!(sim.lost(), 3);
    spend(&mut sim).press("Go to my bank").jar = format!("id={}{trackers}", twin(TOKEN, false));
    assert_eq!(sim.visit(page("/in").posting("pin=1")).lost(), 0);
}

#[test]
fn a_password_keeps_its_count_after_a_fresh_login() {
    let template =
        template(json!({ "headers": { "Cookie": "id={{id}}", "Authorization": "Basic {{basic}}" } }));
    let basic = || script("/me").header("Authorization", "Basic YW5uOjQ3MTEwOA==");
    let mut sim = ask_again(&fresh(), &template, "id=1", basic());
    spend(&mut sim).press("Go to my bank").jar = "id=2".into();
    assert_eq!(sim.visit(page("/in").posting("pin=1")).visit(basic()).is_at(ScreenKind::Proving).lost(), 3);
}

#[test]
fn the_count_of_a_pin_is_kept_at_every_site_and_cant_confirm_a_guess() {
    for pin in ["471108", "YW5uLmFyY2hlckBleGFtcGxlLmNvbTo0NzExMDg", &hash("471108")] {
        let ask = |sim: &Sim, site: &str, header: &str, pin: &str| {
            let request = json!({ "url": format!("{site}/me"), "headers": { header: "{{pin}}" } });
            let template = with(template(request), json!({ "login": format!("{site}/") }));
            ask_again(sim, &template, "", script(&format!("{site}/me")).by(Some(site)).header(header, pin))
        };
        let mut first = ask(&fresh(), BANK, "X-Auth", pin);
        first.hear(News::LoginLost(1));
        assert_eq!(ask(&first, BANK, "X-Other", pin).lost(), 1);
        assert_eq!(ask(&first, STRANGER, "X-Other", pin).lost(), 1);

        // Another PIN with the same four bits leaves the very same rows on disk.
        let mut other = ask(&fresh(), BANK, "X-Auth", &twin(pin, true));
        assert_eq!(other.hear(News::LoginLost(1)).counts.logins, first.counts.logins);
        assert_eq!(ask(&first, BANK, "X-Auth", &twin(pin, true)).lost(), 0);
        first.counts.hashes.clear();
        for (pin, lost) in [(pin.to_owned(), 1), (twin(pin, true), 1), (twin(pin, false), 0)] {
            assert_eq!(ask(&first, BANK, "X-Auth", &pin).lost(), lost);
        }
    }
}

#[test]
fn the_rows_of_release_0_5_0_still_count() {
    let place = "cceb78516de8ad7f7726d7116b476a3620b4b4524e648e5e4d167a439f66a196";
    let stored = json!({"logins": {"3 123e4567e89b12d3a456426614174000": {"lost": 2, "at": START_MS}},
        "unclaimed": {place: {"lost": 1, "at": START_MS}}, "hashes": {}});
    let mut old = fresh();
    old.counts = serde_json::from_value(stored).unwrap();
    let sim = ask_again(&old, &template(json!({})), &format!("id={TOKEN}"), page("/"));
    assert_eq!((sim.lost(), sim.prepared()), (2, vec![1]));
}

#[test]
fn a_count_lasts_a_day_and_no_longer_if_its_date_is_far_ahead() {
    for (now_ms, lost) in [
        (START_MS + COUNT_LIFETIME_MS - 2, 1),
        (START_MS + COUNT_LIFETIME_MS, 0),
        (START_MS - 2 * COUNT_LIFETIME_MS, 0),
    ] {
        let mut first = Sim::proving();
        first.hear(News::LoginLost(1)).hear(News::UnclaimedLost(1)).now_ms = now_ms;
        let mut sim = ask_again(&first, &template(json!({})), &first.jar, page("/"));
        assert_eq!((sim.lost(), sim.prepared()), (lost, vec![lost]));
        assert_eq!(sim.hear(News::UnclaimedLost(0)).counts.logins.len(), lost as usize);
    }
}

#[test]
fn a_handshake_that_is_open_when_its_flow_ends_is_paid_by_the_next_login_in_the_same_place() {
    let (own, other) = (template(json!({})), template(json!({ "headers": { "Cookie": "other={{id}}" } })));
    let mut first = Sim::agreed(&own);
    first.hear(News::UnclaimedLost(1));
    let mut second = ask_again(&first, &other, "other=1", page("/"));
    assert_eq!(second.hear(News::LoginLost(0)).hear(News::UnclaimedLost(0)).prepared(), [0]);
    let mut third = ask_again(&second, &own, "id=2", page("/"));
    assert_eq!(third.prepared(), [1]);
    third.hear(News::LoginLost(1)).hear(News::UnclaimedLost(0));
    let fourth = ask_again(&third, &own, "id=2", page("/"));
    assert_eq!((fourth.prepared(), fourth.lost()), (vec![0], 1));

    first.hear(News::UnclaimedLost(0));
    assert_eq!(first.next_ask(&own).press("Agree").prepared(), [0], "one that has passed is free");
}

#[test]
fn nothing_leaves_until_the_newest_count_is_stored() {
    let mut sim = Sim::proving();
    sim.is_slow = |action| matches!(action, Action::StoreCounts { .. });
    sim.hear(News::LoginLost(1)).hear(News::LoginLost(2));
    assert_eq!(sim.wait(60_000).catch_up().sockets, Sockets::Held);
    assert_eq!(sim.catch_up().sockets, Sockets::Open);
    // Nor is the outcome shown, after which the borrower may end the host.
    sim.hear(News::LoginLost(0))
        .finish("Ann")
        .is_at(ScreenKind::Proving)
        .catch_up()
        .is_at(ScreenKind::Review);
}

#[test]
fn the_disk_is_left_alone_only_while_it_has_no_count_and_needs_none() {
    let stores = |sim: &Sim| sim.deeds().iter().filter(|it| *it == "store_counts").count();
    let mut sim = Sim::proving();
    assert_eq!(stores(sim.hear(News::LoginLost(0)).hear(News::UnclaimedLost(0))), 0);
    assert_eq!(stores(sim.hear(News::LoginLost(1)).hear(News::LoginLost(0)).hear(News::LoginLost(0))), 2);
    assert!(sim.counts.logins.is_empty());
    let mut next = sim.hear(News::UnclaimedLost(1)).next_ask(&template(json!({})));
    assert!(next.press("Agree").hear(News::UnclaimedLost(0)).counts.unclaimed.is_empty());
}

#[test]
fn nothing_ever_leaves_if_a_count_cant_be_stored() {
    let mut sim = Sim::proving();
    sim.is_slow = |action| matches!(action, Action::StoreCounts { .. });
    sim.hear(News::LoginLost(1)).send(Event::Failed { message: "the disk is full".into() });
    assert_eq!(sim.catch_up().sockets, Sockets::Shut);
}

#[test]
fn a_bank_that_hangs_up_while_a_slow_disk_holds_the_session_is_not_blamed() {
    for (disk_ms, trouble) in [(16_000, Trouble::Internal), (100, Trouble::BankSilent)] {
        let mut sim = Sim::proving();
        sim.is_slow = |action| matches!(action, Action::StoreCounts { .. });
        sim.hear(News::LoginLost(1)).wait(disk_ms).catch_up().wait(20_000);
        sim.fail(failure("closed", Party::Server, RETRY)).is_in(trouble);
    }
}

#[test]
#[should_panic(expected = "a new login has lost nothing")]
fn known_issue_after_a_restart_one_new_login_in_sixteen_inherits_a_count() {
    let template = template(json!({}));
    let mut first = ask_again(&fresh(), &template, &format!("id={TOKEN}"), script("/me"));
    first.hear(News::LoginLost(1)).counts.hashes.clear();
    let next = ask_again(&first, &template, &format!("id={}", twin(TOKEN, true)), script("/me"));
    assert_eq!(next.lost(), 0, "a new login has lost nothing");
}
