//! The review comes before the proof, and a press counts only for what was on the screen.

use blindnotary_client::Party;
use blindnotary_proof::{Account, ConsentItem, ConsentKind, Piece, Policy, Report, Template, verify};
use serde_json::json;

use super::sim::*;
use crate::{
    Choice, Event, ScreenKind,
    machine::{News, Order},
    screens::review::Disclosure,
};

fn account(id: &str, index: usize, is_taken: bool) -> Account {
    Account { pick: ("funds".into(), index), id: id.into(), text: format!("number {id}"), is_taken }
}

/// The place of the account that the latest proof was to take.
fn last_pick(sim: &Sim) -> Option<usize> {
    let mut picks = sim
        .orders
        .iter()
        .filter_map(|it| if let Order::Prepare { pick, .. } = it { Some(pick) } else { None });
    picks.next_back()?.as_ref().map(|it| it.1)
}

fn finish_among(sim: &mut Sim, accounts: &[Account]) {
    let mut finished = proof_of("Ann");
    finished.disclosure = finished.disclosure.among(accounts);
    sim.hear(News::Preview(finished.disclosure.clone())).hear(News::Ended(Ok(finished)));
}

fn previewing() -> Sim {
    let mut sim = Sim::proving();
    sim.hear(News::Preview(showing("Ann"))).is_at(ScreenKind::Review).says("Ann");
    sim
}

#[test]
fn a_press_on_the_preview_counts_once_the_proof_is_there_and_leaving_works_at_once() {
    let mut sim = previewing();
    assert!(sim.press("Share").says("One moment").wait(60_000).deliveries().is_empty());
    assert!(sim.press("Use another login").finish("Ann").is_closed());
    assert_eq!(sim.deliveries(), [delivery_of("Ann")]);

    let mut sim = previewing();
    assert!(sim.press("Don't share").is_closed());
    assert!(sim.finish("Ann").deliveries().is_empty());
}

#[test]
fn choosing_another_account_proves_again_with_the_same_login_and_shares_only_the_new_proof() {
    let account = |index: usize| account(&index.to_string(), index, index == 0);
    let mut sim = Sim::proving();
    sim.hear(News::Preview(showing("Ann").among(&[account(0), account(2)]))).says("Account 1 (chosen)");
    let choice = json!(sim.screen().buttons[0].choice);
    assert_eq!((&choice, sim.screen().buttons.len()), (&json!("account_1"), 4));
    let choice = serde_json::from_value(choice).unwrap();
    sim.send(Event::Pressed { screen: sim.screen().id, choice, checked: false })
        .finish("Ann")
        .is_at(ScreenKind::Proving);
    assert_eq!((last_pick(&sim), sim.logins().len()), (Some(2), 2));
    assert_eq!(sim.finish("Anna").press("Share").deliveries(), [delivery_of("Anna")]);
}

#[test]
fn a_chosen_account_is_followed_when_another_appears_and_is_dropped_when_it_fails() {
    let choosing = || {
        let mut sim = Sim::proving();
        finish_among(&mut sim, &[account("b", 0, true), account("c", 1, false)]);
        sim.press("Use account 2");
        sim
    };
    let mut sim = choosing();
    finish_among(&mut sim, &[account("a", 0, false), account("b", 1, true), account("c", 2, false)]);
    assert_eq!(last_pick(sim.is_at(ScreenKind::Proving)), Some(2));
    finish_among(&mut sim, &[account("a", 0, false), account("b", 1, false), account("c", 2, true)]);
    assert!(!json!(sim.says("Account 3 (chosen)").screen()).to_string().contains("may not be the account"));

    let mut sim = choosing();
    assert_eq!(last_pick(sim.fail(failure("timeout", Party::Log, RETRY)).press("Try again")), None);
    finish_among(&mut sim, &[account("b", 0, true), account("c", 1, false)]);
    sim.says("This may not be the account that you chose");
}

#[test]
fn the_proof_doesnt_void_a_press_that_is_on_its_way() {
    let mut sim = previewing();
    let press = Event::Pressed { screen: sim.screen().id, choice: Choice::Share, checked: false };
    assert_eq!(sim.finish("Ann").send(press.clone()).send(press).deliveries(), [delivery_of("Ann")]);
}

#[test]
fn share_gives_only_what_the_review_showed() {
    let mut sim = previewing();
    let press = Event::Pressed { screen: sim.screen().id, choice: Choice::Share, checked: false };
    sim.send(press.clone()).hear(News::Preview(showing("Anna"))).finish("Anna");
    assert!(sim.says("had to be repeated").says("Anna").send(press).deliveries().is_empty());
    assert_eq!(sim.press("Share").deliveries(), [delivery_of("Anna")]);
}

#[test]
fn a_press_on_a_preview_whose_proof_fails_doesnt_count_for_the_next() {
    let mut sim = previewing();
    sim.press("Share").fail(failure("timeout", Party::Log, RETRY)).press("Try again").finish("Ann");
    assert!(sim.is_at(ScreenKind::Review).deliveries().is_empty());
}

#[test]
fn each_change_of_the_page_is_told_apart_from_what_the_template_asks() {
    let mut finished = proof_of("Ann");
    let (about, text) = (r#"that your page adds "Frozen""#.into(), "<b title=Eve>Frozen</b>".into());
    finished.disclosure.needs_consent.push(ConsentItem { kind: ConsentKind::Edit, about, text });
    let mut sim = Sim::proving();
    sim.hear(News::Ended(Ok(finished))).says("isn't quite as").says("Adds").says("title=Eve");
    assert_eq!(sim.press("Share").deliveries().len(), 1);
}

#[test]
fn a_review_shows_the_name_of_an_element_that_an_edit_adds() {
    let mut finished = proof_of("Ann");
    let (about, text) = ("that your page adds markup that has no text".into(), "<WageGarnishment/>".into());
    finished.disclosure.needs_consent.push(ConsentItem { kind: ConsentKind::Edit, about, text });
    Sim::proving().hear(News::Ended(Ok(finished))).says("WageGarnishment");
}

#[test]
fn a_code_that_may_be_a_login_is_shared_only_with_its_box_ticked() {
    for (kind, needs_tick) in
        [(ConsentKind::Code, true), (ConsentKind::Sent, true), (ConsentKind::Extra, false)]
    {
        let mut finished = proof_of("Ann");
        finished.disclosure.needs_consent.push(ConsentItem {
            kind,
            about: "a part".into(),
            text: "x7Gq".into(),
        });
        let mut sim = Sim::proving();
        sim.hear(News::Ended(Ok(finished))).says("A part").says("x7Gq");
        sim.says(if needs_tick { "Check these codes" } else { "By sharing, you agree" });
        assert_eq!(sim.press("Share").deliveries().is_empty(), needs_tick);
        sim.send(Event::Pressed { screen: sim.screen().id, choice: Choice::Share, checked: true });
        assert_eq!(sim.deliveries(), [delivery_of("Ann")]);
    }
}

#[test]
fn a_proof_shows_what_its_preview_did_only_if_nothing_but_its_vouching_differs() {
    let read = |name: &str| {
        std::fs::read(format!("{}/../cli/tests/fixtures/v5/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
    };
    let text = |name| String::from_utf8(read(name)).unwrap();
    let options = json!({
        "trust": [text("trust.json")], "cacert": text("ca.pem"), "template": text("template.json"),
        "bind": "loan 7", "inspect": true, "maxAge": "any"
    });
    let policy = Policy::from_options(&serde_json::from_value(options).unwrap()).unwrap();
    let report = verify(&read("page.proof"), &policy, START_MS).unwrap().report().unwrap();
    let template = Template::parse(&text("template.json")).unwrap();
    let digest = |change: fn(&mut Report)| {
        let mut changed = report.clone();
        change(&mut changed);
        Disclosure::of(&template, changed).digest
    };
    assert_eq!(digest(|_| {}), digest(|it| (it.genuine, it.sessions[0].notary) = (false, None)));
    assert_ne!(digest(|_| {}), digest(|it| _ = it.fields.insert("name".into(), json!("Anna"))));
    assert_ne!(digest(|_| {}), digest(|it| it.sessions[0].response.body.push(Piece::Hidden(1))));
}
