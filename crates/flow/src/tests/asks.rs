//! Which asks are run, and consent. The marketplace's page and its ticket key may be in a thief's hands.

use blindnotary_template::Template;
use serde_json::{Value, json};

use super::sim::*;
use crate::{Action, Choice, Event, ScreenKind, Start, Trouble, machine::Order};

#[track_caller]
fn is_refused(start: Start, why: &str) {
    let mut sim = Sim::new(start);
    sim.is_in(Trouble::Untrusted).says(why).press("Back to Ledgerlight");
    assert_eq!(sim.deeds(), ["close"]);
    assert!(sim.orders.is_empty());
}

fn changed(change: impl FnOnce(&mut crate::Asked)) -> Start {
    let mut start = start(&template(json!({})));
    change(start.asked.as_mut().unwrap());
    start
}

/// A template with a bound on a total, whose input is then set to `least`.
fn total_of_at_least(least: &str) -> Start {
    let inputs = json!({ "least": { "type": "integer", "range": [1000, 20000], "label": "Least pay" } });
    let signed = sign(&with(total("{{least}}"), json!({ "inputs": inputs })));
    let filled = with(serde_json::from_str(&signed).unwrap(), json!({ "values": { "least": least } }));
    start_at(filled.to_string(), START_MS)
}

#[test]
fn an_ask_is_for_one_origin() {
    is_refused(changed(|asked| asked.origin = STRANGER.into()), "signed for a page at");
}

#[test]
fn the_ticket_key_cant_aim_the_flow_at_another_site() {
    let mail = template(json!({})).to_string();
    let by_issuer = Template::parse(&mail).unwrap().signed(KEYS.issuer.secret()).to_json();
    let altered = sign(&template(json!({}))).replace("/me", "/mail");
    is_refused(start_at(mail, START_MS), "isn't signed");
    is_refused(start_at(by_issuer, START_MS), "isn't a trusted key");
    is_refused(start_at(altered, START_MS), "changed since it was signed");
}

#[test]
fn a_changed_or_malformed_ask_is_refused() {
    let parts =
        |signed: &Value| Vec::from_iter(signed["ask"].as_str().unwrap().split('.').map(str::to_owned));
    let other = parts(&total_of_at_least("1000").asked.unwrap().signed);
    let spliced = changed(|asked| {
        asked.signed["ask"] = json!(format!("{}.{}.{}", other[0], other[1], parts(&asked.signed)[2]));
    });
    is_refused(spliced, "signature on the ask");
    is_refused(changed(|asked| asked.signed["ask"] = asked.signed["ticket"].clone()), "Malformed ask");
    is_refused(changed(|asked| asked.signed = json!([7])), "no signed ask");
}

#[test]
fn a_flow_shuns_the_notaries_that_its_build_or_the_ask_knows_to_be_revoked() {
    use blindnotary_trust::{Ask, Role, Root, Scope, SecretKey, Trust};

    let fleet = Root::new(SecretKey::generate(), "fleet", 3).unwrap();
    let issuer = fleet.enroll("issuer", Role::TicketIssuer, None).unwrap();
    let [earlier, later] = [(); 2].map(|()| SecretKey::generate().public());
    let mut trust = Trust::new(issuer.root());
    trust.add_revocation(fleet.revoke_key("notary", earlier, Scope::Retired)).unwrap();

    let mut signed = start(&template(json!({}))).asked.unwrap().signed;
    let ask = Ask::verify(signed["ask"].as_str().unwrap(), &Trust::new(KEYS.issuer.root()), ORIGIN, START_MS);
    signed["ask"] = json!(Ask { revoked: vec![later], ..ask.unwrap() }.sign(&issuer).unwrap());
    let built = (&[trust.to_json()][..], &[KEYS.template.public().to_string()][..]);
    let (ask, _) = crate::read_ask(&signed, built, ORIGIN, START_MS).unwrap();
    assert_eq!(blindnotary_client::Config::from_toml(&ask.config[0]).unwrap().revoked, [earlier, later]);
}

#[test]
fn a_post_needs_to_be_repeatable() {
    is_refused(
        start(&template(with(post("/pay"), json!({ "repeatable": false })))),
        "isn't marked as repeatable",
    );
    Sim::new(start(&template(post("/pay")))).is_at(ScreenKind::Consent);
}

#[test]
fn a_template_of_an_older_version_is_refused_before_the_login() {
    let request = json!({ "url": format!("{BANK}/me"), "fields": { "name": { "select": "/name" } } });
    for version in [1, 2] {
        let template = json!({ "version": version, "login": format!("{BANK}/"), "requests": [request] });
        is_refused(start(&template), "template upgrade");
    }
}

#[test]
fn a_template_needs_a_login_page() {
    is_refused(
        start(
            &json!({ "version": 4, "requests": [me(json!({}))], "fields": { "name": { "type": "name" } } }),
        ),
        "no https address under `login`",
    );
}

#[test]
fn a_template_cant_show_a_headers_or_a_cookies_hole() {
    for headers in [json!({ "X-Auth": "{{id}}" }), json!({ "Cookie": "id={{id}}" })] {
        let shown =
            with(template(json!({ "headers": headers })), json!({ "holes": { "id": { "shown": true } } }));
        is_refused(start(&shown), "shows {{id}}");
    }
}

#[test]
fn no_template_can_show_the_response_or_a_new_cookie() {
    for page in
        [json!({ "select": "response" }), json!({ "json": "{skip}", "head": { "Set-Cookie": "{name}" } })]
    {
        let all = template(page);
        is_refused(start_at(all.to_string(), START_MS), "template is invalid");
    }
}

#[test]
fn consent_shows_the_lenders_value_unless_that_is_beyond_the_signed_range() {
    let mut sim = Sim::new(total_of_at_least("9010"));
    sim.is_at(ScreenKind::Consent).says("Only that it totals at least 9,010.00").says(", not the amount");
    sim.says("Least pay").says("9010, set by Ledgerlight").says("apply.example").says("bank.test");
    is_refused(total_of_at_least("20001"), "from 1000 to 20000");
}

#[test]
fn an_ask_expires_before_consent_during_it_or_during_the_login() {
    let template = template(json!({}));
    let mut late = Sim::with(start(&template), START_MS + 3_600_000, |_| {});
    let mut reading = Sim::new(start(&template));
    reading.wait(3_600_000).press("Agree");
    let mut typing = Sim::agreed(&template);
    typing.wait(3_600_000).log_in(TOKEN);
    for sim in [&mut late, &mut reading, &mut typing] {
        sim.is_in(Trouble::Expired).press("Back to Ledgerlight");
        assert!(sim.is_closed() && sim.logins().is_empty() && sim.deliveries().is_empty());
    }
    assert!(matches!(typing.orders.last(), Some(Order::Stop)));
    Sim::agreed(&template).wait(890_000).log_in(TOKEN).is_at(ScreenKind::Proving);
}

#[test]
fn nothing_happens_before_consent_and_only_a_press_gives_it() {
    let mut sim = Sim::new(start(&template(json!({}))));
    let screen = sim.screen().id;
    sim.send(Event::Access { granted: true }).send(Event::BankOpened).log_in(TOKEN).visit(script("/me"));
    sim.send(Event::Pressed { screen: screen + 1, choice: Choice::Agree, checked: false });
    sim.send(Event::Pressed { screen, choice: Choice::LogIn, checked: false });
    sim.wait(60_000).is_at(ScreenKind::Consent).press("No, thanks");
    assert_eq!(sim.deeds(), ["check_access", "wipe", "close"]);
    assert!(sim.prepared().is_empty());
}

#[test]
fn the_browsers_permission_is_explained_first_and_asked_for_until_it_is_given() {
    let mut sim = Sim::with(start(&template(json!({}))), START_MS, |sim| sim.has_access = false);
    sim.says("Your browser will ask you to let this extension read what bank.test sends you.");
    for (button, granted) in [("Agree", false), ("Ask me again", false), ("Ask me again", true)] {
        assert_eq!(sim.screen().buttons[0].asks_for, ["bank.test"]);
        assert_eq!(sim.press(button).deeds(), ["check_access"]);
        sim.send(Event::Access { granted });
    }
    sim.is_at(ScreenKind::LoggingIn);
}

#[test]
fn only_the_fleets_sites_are_dialled_and_never_a_banks() {
    let mut start = start(&template(json!({})));
    start.settings.fleet_sites.extend(["bank.test", "other-bank.test", "127.0.0.1"].map(String::from));
    start.settings.readable_sites.push("other-bank.test".into());
    let mut sim = Sim::new(start);
    for (url, why) in [
        ("wss://www.bank.test/logout", "may be on a bank's site"),
        ("wss://fleet.test@BANK.test/", "may be on a bank's site"),
        ("wss://other-bank.test:8443", "may be on a bank's site"),
        ("wss://bank.test./", "in fleetHosts"),
        ("wss://fleet.test.stranger.test", "wasn't built with stranger.test in fleetHosts"),
        ("ws://127.0.0.2:7047", "wasn't built with 127.0.0.2 in fleetHosts"),
        ("nonsense", "no address"),
    ] {
        let refusal = sim.machine.check_dial(url).unwrap_err();
        assert!(refusal.contains(why), "{url}: {refusal}");
    }
    for url in ["wss://a.b.fleet.test/x", "ws://127.0.0.1:7047/"] {
        sim.machine.check_dial(url).unwrap();
    }
    sim.press("No, thanks").machine.check_dial("wss://fleet.test").unwrap_err();
}

#[test]
fn a_page_that_closes_or_withdraws_ends_the_flow_and_a_reload_is_called_one() {
    let mut sim = Sim::proving();
    sim.finish("Ann").send(Event::AskerGone).is_in(Trouble::AskerGone).says("Ledgerlight's page was closed");
    assert!(matches!(sim.orders.last(), Some(Order::Stop)));
    assert!(sim.says("In your browser").press("Close this tab").is_closed() && sim.deliveries().is_empty());

    assert!(Sim::proving().send(Event::Withdrawn).is_closed());
    Sim::new(Start { asked: None, ..changed(|_| {}) }).says("This tab was reloaded").press("Close this tab");
}

#[test]
fn the_host_is_told_only_the_templates_addresses() {
    let other = json!({ "url": "https://api.other.test/c/{{person}}/sum?x={{x}}" });
    let sim = Sim::agreed(&linked([post("/a.b/{{n}}/pay?do=1"), other]));
    let of_type = |name| json!(sim.actions.iter().find(|action: &&Action| json!(action)["type"] == name));
    assert_eq!(of_type("open_bank")["sites"], json!(["bank.test", "other.test"]));
    let pattern = r"^https://bank\.test(:\d+)?/a\.b/[^/?]*/pay([?#]|$)";
    assert_eq!(of_type("open_bank")["bodies"], json!([{ "method": "POST", "pattern": pattern }]));
    let query = json!({ "url": "https://api.other.test/c/", "topSite": "bank.test", "isCrossSite": true });
    assert_eq!(of_type("read_cookies")["queries"][1], query);
}
