//! A borrower with too little money, and a rich friend's login.

use blindnotary_template::Values;
use blindnotary_tls::{Group, Mode, Suite};
use blindnotary_trust::{Role, SigningKey, testing::Fleet};

use super::*;
use crate::{Statement, Timed};

pub(super) const TLS_13: Mode = Mode { suite: Suite::Tls13Aes128, group: Group::P256 };

/// Each response says whose it is.
pub(super) fn by_field() -> Loan {
    Loan::new(json!({"version": 1, "link": "customer", "requests": [{
        "url": "https://harbor.test/me",
        "headers": {"Authorization": "Bearer {{token}}"},
        "fields": {"name": {"select": "/name"}, "id": {"select": "/id", "equals": "{{customer}}"}}
    }, {
        "url": "https://harbor.test/money",
        "headers": {"Cookie": "S={{session}}"},
        "fields": {"balance": {"select": "/balance", "at_least": "5000"}, "owner": {"select": "/owner", "equals": "{{customer}}"}}
    }]}))
}

/// `id` is a JSON value.
pub(super) fn me(id: &str) -> Exchange {
    get("/me", "Authorization: Bearer «ann»\r\n", &format!(r#"{{"name":"Ann","id":{id}}}"#))
}

pub(super) fn money(owner: &str) -> Exchange {
    get("/money", "Cookie: S=«sid»\r\n", &format!(r#"{{"balance":«9000»,"owner":{owner}}}"#))
}

pub(super) fn at(sent: u64, committed: u64) -> impl FnOnce(&mut Recording) {
    move |recording| {
        let Statement::V6(Timed { sent_ms, committed_ms, .. }) = &mut recording.statement else {
            panic!("an old statement")
        };
        *sent_ms = sent;
        *committed_ms = committed;
    }
}

#[test]
fn one_persons_pages_are_linked_unseen() {
    let mut loan = by_field();
    assert!(loan.fetch(me("«4711»")).fetch(money("\"«4711»\"")).lie().is_ok());
    // The value straddles chunks here.
    let chunks = "17\r\n{\"balance\":9000,\"owner\"\r\n6\r\n:\"cust\r\n8\r\nomer-7\"}\r\n0\r\n\r\n";
    let chunked =
        format!("HTTP/1.1 200 OK\r\nContent-Type: text/json\r\nTransfer-Encoding: chunked\r\n\r\n{chunks}");
    loan.fetch(me("\"customer-7\"")).fetch((money("").0, chunked));
    let mut values = Values::default();
    crate::learn_from_session(&loan.sessions[0].0.recording, &loan.template, &[0], &mut values).unwrap();
    assert_eq!(values.get("customer"), Some("customer-7"));
    let proof = loan.honest_proof(&reviewed()).unwrap();
    assert!(!contains(&proof, "omer-7"));
    let report = report(verify(&proof, &loan.policy(), loan.world.now_ms));
    assert_eq!(
        [&report["fields"], &report["at_least"]],
        [&json!({"name": "Ann"}), &json!({"balance": "5000"})]
    );
    assert_eq!(report["sessions"].as_array().unwrap().len(), 2);
    assert_eq!(report["sessions"][1]["notary"], "notary-0");
}

#[test]
fn one_persons_name_cannot_be_paired_with_anothers_money() {
    let mut loan = by_field();
    for (id, owner) in [
        ("\"«c-1»\"", "\"«c-2»\""),
        ("\"«c-1»\"", "\"«c-12»\""),
        ("\"«c-1»\"", "\"«c-1»2\""),
        ("\"c-1\"", "\"c-2\""),
        ("\"c-1\"", "\"«c-2»\""),
        ("«1»", "«2»"),
        ("«null»", "«null»"),
        ("«true»", "«true»"),
    ] {
        refused(loan.fetch(me(id)).fetch(money(owner)).lie(), Kind::Disclosure, UNPROVED);
    }
    refused(loan.fetch(me("\"\"")).fetch(money("\"\"")).lie(), Kind::Selector, "0 characters");
    refused(loan.fetch(me("null")).fetch(money("null")).lie(), Kind::Selector, "isn't a value");
    let nameless = get("/money", "Cookie: S=«sid»\r\n", r#"{"balance":«9000»}"#);
    refused(loan.fetch(me("1")).fetch(nameless).lie(), Kind::Selector, "matches nothing");
    refused(loan.fetch(me("1")).fetch(money("2")).prove(), Kind::Selector, "another account or person");
}

#[test]
fn a_mask_or_a_placeholder_links_nobody() {
    let loan = |version: u8, hole: Value| {
        let mut template: Value = serde_json::from_str(&by_field().template.to_json()).unwrap();
        template["version"] = json!(version);
        template["holes"] = json!({"customer": hole});
        Loan::new(template)
    };
    fn linked<'l>(loan: &'l mut Loan, id: &str) -> &'l mut Loan {
        loan.fetch(me(&json!(id).to_string())).fetch(money(&json!(id).to_string()))
    }
    let [mut old, mut shown] = [json!({}), json!({"shown": true})].map(|hole| loan(1, hole));
    let [mut strict, mut unique] = [false, true]
        .map(|unique| loan(2, json!({"alphabet": " !#-%'-;=?-[]-~", "length": [1, 40], "unique": unique})));
    for mask in [
        "****",
        "*1234",
        "XXXX1234",
        "xx1234",
        "...1234",
        "12-XX-XX 5678",
        "ACCTXXXX1234",
        "1234-xx",
        "n/d",
        "411111******1111",
        "N/A",
        "0",
        "000-000",
        "-",
        "null",
        "NULL",
        "-1",
        "----1234",
        "____1234",
        "XX1234-5678",
        "4*1*1*2*3*4",
    ] {
        refused(linked(&mut old, mask).prove(), Kind::Selector, "masked or a placeholder");
        refused(linked(&mut shown, mask).lie(), Kind::Policy, "masked or a placeholder");
        for hidden in [&mut old, &mut unique] {
            refused(linked(hidden, &format!("«{mask}»")).lie(), Kind::Disclosure, UNPROVED);
        }
    }
    for short in [
        "alexxx99",
        "xxavier",
        "cus_NfVxXxb",
        "dXNlcjo/Pw==",
        "1234",
        "ending 1234",
        "unknown",
        "nullah",
        "CUST-000000",
        "7",
        "C-1",
        "-_Ab",
        "ann@example.com",
    ] {
        refused(linked(&mut strict, short).prove(), Kind::Selector, "\"unique\": true");
        refused(linked(&mut strict, &format!("«{short}»")).lie(), Kind::Disclosure, UNPROVED);
        assert!(linked(&mut unique, short).prove().is_ok());
    }
    for whole in ["0000012345", "C-10042", "123e4567-e89b-12d3-a456-426614174000", "maxx/20931", "XX123456"] {
        assert!(linked(&mut strict, whole).prove().is_ok(), "{whole}");
    }
}

/// [`by_field`] in version 2, after `change`.
fn strict_link(change: impl FnOnce(&mut Value)) -> Loan {
    let mut template: Value = serde_json::from_str(&by_field().template.to_json()).unwrap();
    template["version"] = json!(2);
    template["holes"] = json!({"customer": {"alphabet": "C0-9-", "length": 8}});
    change(&mut template);
    Loan::new(template)
}

#[test]
fn in_version_2_a_link_has_the_form_that_its_author_declares() {
    let linked = |mut loan: Loan, id: &str| {
        loan.fetch(me(&format!("\"«{id}»\""))).fetch(money(&format!("\"«{id}»\""))).lie()
    };
    assert!(linked(strict_link(|_| {}), "C-471108").is_ok());
    for other in ["nn-47110", "to 47110", "C-000000"] {
        refused(linked(strict_link(|_| {}), other), Kind::Disclosure, UNPROVED);
    }
    refused(linked(strict_link(|_| {}), "47110"), Kind::Selector, "must have 8 to 8");
    refused(linked(strict_link(|it| it["holes"] = json!({})), "C-471108"), Kind::Policy, "\"alphabet\"");
}

#[test]
fn a_link_that_the_server_may_copy_from_the_request_needs_the_authors_word() {
    let judged = |refuses_others: bool| {
        let mut loan = strict_link(|it| {
            it["requests"][1]["url"] = json!("https://harbor.test/money/{{customer}}");
            it["requests"][1]["refuses_others"] = json!(refuses_others);
        });
        let (request, response) = money("\"«C-471108»\"");
        loan.fetch(me("\"«C-471108»\""))
            .fetch((request.replace("/money", "/money/«C-471108»"), response))
            .lie()
    };
    refused(judged(false), Kind::Policy, "may only copy that into another person's page");
    assert!(judged(true).is_ok());
}

#[test]
fn a_number_on_an_indented_line_of_html_links_pages() {
    let mut loan = strict_link(|it| {
        it["holes"]["customer"] = json!({"alphabet": "0-9", "length": 7});
        for (index, name) in ["id", "owner"].into_iter().enumerate() {
            it["requests"][index]["fields"] = json!({name: {"select": "#i", "equals": "{{customer}}"}});
        }
    });
    let html = |(request, _): Exchange, text: &str| {
        (request, page("text/html", &format!("<html><b id=i>{text}</b></html>")))
    };
    let own = || html(me(""), "\n    «1234567»\n  ");
    let proof = loan.fetch(own()).fetch(html(money(""), "1234567")).honest_proof(&reviewed()).unwrap();
    assert!(verify(&proof, &loan.policy(), loan.world.now_ms).is_ok() && !contains(&proof, "1234567"));
    refused(loan.fetch(own()).fetch(html(money(""), " «1234568» ")).lie(), Kind::Disclosure, UNPROVED);
}

/// The cookie is each request's only hole.
fn by_credential() -> Loan {
    let request = |path: &str| {
        let url = format!("https://harbor.test/{path}");
        json!({"url": url, "headers": {"Cookie": "S={{session}}"}, "fields": {path: {"select": "/a"}}})
    };
    Loan::new(
        json!({"version": 1, "link": "session", "link_by_login": true, "requests": [request("me"), request("money")]}),
    )
}

fn as_user(path: &str, session: &str) -> Exchange {
    get(path, &format!("Cookie: S=«{session}»\r\n"), r#"{"a":1}"#)
}

#[test]
fn a_link_by_credential_is_the_same_in_every_request() {
    let mut loan = by_credential();
    assert!(loan.fetch(as_user("/me", "ann")).fetch(as_user("/money", "ann")).lie().is_ok());
    for other in ["bob", "anne"] {
        refused(
            loan.fetch(as_user("/me", "ann")).fetch(as_user("/money", other)).lie(),
            Kind::Disclosure,
            UNPROVED,
        );
        refused(
            loan.fetch(as_user("/me", "ann")).fetch(as_user("/money", other)).prove(),
            Kind::Request,
            "different values",
        );
    }
    refused(
        loan.fetch(as_user("/money", "ann")).fetch(as_user("/me", "ann")).lie(),
        Kind::Request,
        NOT_THE_TEMPLATES,
    );
    refused(loan.fetch(as_user("/me", "ann")).lie(), Kind::Format, "needs 2 sessions");
}

#[test]
fn the_sessions_are_for_one_loan_and_one_minute() {
    let mut loan = by_field();
    loan.fetch(me("1"))
        .fetch_with(money("1"), |recording| recording.binding.text = Some("loan 8".to_owned()));
    refused(loan.lie(), Kind::Statement, "different texts");
    assert!(loan.fetch_with(me("1"), at(0, 1000)).fetch_with(money("1"), at(59_000, 60_000)).lie().is_ok());
    // In the last two, a page was fetched long before its commitment.
    for (first, second) in [
        (at(0, 1000), at(61_000, 62_000)),
        (at(70_000, 71_000), at(0, 1000)),
        (at(0, 200_000), at(199_000, 200_000)),
        (at(0, 200_000), at(0, 200_000)),
    ] {
        refused(loan.fetch_with(me("1"), first).fetch_with(money("1"), second).lie(), Kind::Policy, "apart");
    }
}

#[test]
fn one_challenge_covers_every_session() {
    (0..2).for_each(splice_session);
}

/// Gives a proof another's session in this `place`, and keeps its own zero-knowledge part.
fn splice_session(place: usize) {
    let mut loan = by_field();
    let [(mut first, captures), (second, _)] = [(); 2].map(|()| {
        loan.fetch(me("«1»")).fetch(money("«1»"));
        let captures = Vec::from_iter(loan.sessions.iter().map(|(capture, _)| capture.clone()));
        (Claim::parse(&loan.lying_proof()).unwrap(), captures)
    });
    let (unsigned, zero_knowledge) = proved(&Vec::from_iter(&captures), &first.claim);
    first.claim.sessions_mut()[place] = second.claim.sessions()[place].clone();
    first.attestations[place] = second.attestations[place].clone();
    let spliced = unsigned.with_claim(&first.claim).complete(&zero_knowledge, &first.attestations);
    refused(verify(&spliced, &loan.policy(), loan.world.now_ms), Kind::Disclosure, UNPROVED);
}

fn twice(key: &str) -> Loan {
    Loan::new(json!({"version": 1, key: 2, "holes": {"nonce": {"fresh": true}}, "requests": [{
        "url": "https://harbor.test/?n={{nonce}}",
        "headers": {"Cookie": "S={{session}}"},
        "fields": {"name": {"select": "/name"}, "balance": {"select": "/balance", "at_least": "5000"}}
    }]}))
}

fn copy(nonce: u8, session: &str, name: &str, balance: u32) -> Exchange {
    get(
        &format!("/?n=«{nonce}»"),
        &format!("Cookie: S=«{session}»\r\n"),
        &format!(r#"{{"name":"{name}","balance":«{balance}»}}"#),
    )
}

pub(super) fn change_notary(loan: &mut Loan) -> &mut Loan {
    let fleet = &mut loan.world.fleet;
    fleet.notary = fleet.root.enroll("notary-1", Role::Notary, None).unwrap();
    fleet.signing_key = SigningKey::generate(&fleet.notary);
    loan
}

#[test]
fn two_notaries_must_not_have_one_registrar() {
    let mut loan = twice("notaries");
    let [east, west] =
        ["east", "west"].map(|name| loan.world.fleet.root.enroll(name, Role::Registrar, None).unwrap());
    let mut through = |registrars: [_; 2]| {
        for registrar in registrars {
            let fleet = &mut loan.world.fleet;
            fleet.notary = fleet.leased_notary(registrar, loan.world.now_ms);
            fleet.signing_key = SigningKey::generate(&fleet.notary);
            loan.fetch(copy(1, "ann", "Ann", 9000));
        }
        loan.lie()
    };
    assert!(through([&east, &west]).is_ok());
    refused(through([&east, &east]), Kind::Policy, "2 different notaries");
}

#[test]
fn two_notaries_must_each_have_fetched_the_same() {
    let mut loan = twice("notaries");
    let honest = || copy(1, "ann", "Ann", 9000);
    let mut then = |second: Exchange| change_notary(loan.fetch(honest())).fetch(second).lie();
    assert!(then(copy(2, "ann", "Ann", 9001)).is_ok());
    refused(then(copy(2, "bob", "Ann", 9000)), Kind::Disclosure, UNPROVED);
    refused(then(copy(2, "ann", "Ann", 1000)), Kind::Disclosure, UNPROVED);
    refused(then(copy(2, "ann", "Bob", 9000)), Kind::Selector, "disagree");

    // A notary's signing keys come and go, and its identity stays.
    loan.fetch(honest());
    loan.world.fleet.signing_key = SigningKey::generate(&loan.world.fleet.notary);
    refused(loan.fetch(honest()).lie(), Kind::Policy, "2 different notaries");
    loan.fetch(honest());
    loan.sessions.push(loan.sessions[0].clone());
    refused(loan.lie(), Kind::Statement, "one session twice");
}

#[test]
fn one_notary_cannot_lengthen_a_list() {
    for field in [json!({"all": true, "at_least": "3000"}), json!({"sum": true, "at_least": "3000"})] {
        let mut template = json!({"version": 1, "notaries": 2, "requests": [
            {"url": "https://harbor.test/", "fields": {"pay": field}}
        ]});
        template["requests"][0]["fields"]["pay"]["select"] = json!("$.pay[*]");
        let mut loan = Loan::new(template);
        let [one, three] =
            ["«3000»", "«3000»,«3000»,«3000»"].map(|it| get("/", "", &format!(r#"{{"pay":[{it}]}}"#)));
        let mut both = |first: &Exchange, second: &Exchange| {
            change_notary(loan.fetch(first.clone())).fetch(second.clone()).lie()
        };
        refused(both(&one, &three), Kind::Policy, "how many matches pay has");
        refused(both(&three, &one), Kind::Policy, "how many matches pay has");
        assert_eq!(report(both(&three, &three))["findings"][0]["matches"], 3);
    }
}

#[test]
fn two_fleets_must_have_different_roots_that_are_both_trusted() {
    let mut loan = twice("fleets");
    let honest = || copy(1, "ann", "Ann", 9000);
    let proof = change_notary(loan.fetch(honest())).fetch(honest()).lying_proof();
    let same_twice = Policy { trust: vec![loan.world.trust.clone(); 2], ..loan.policy() };
    refused(verify(&proof, &same_twice, loan.world.now_ms), Kind::Policy, "2 different fleets");

    loan.fetch(honest()).world.fleet = Fleet::new();
    let proof = loan.fetch(honest()).lying_proof();
    refused(verify(&proof, &loan.policy(), loan.world.now_ms), Kind::Attestation, "trusted fleet");
    let both = Policy { trust: vec![loan.world.fleet.trust(), loan.world.trust.clone()], ..loan.policy() };
    assert!(verify(&proof, &both, loan.world.now_ms).unwrap().is_valid());
}

#[test]
fn sessions_of_different_suites_are_linked() {
    let pair = |id: &str, owner: &str| {
        let first = World::in_mode(Mode { suite: Suite::Tls12Aes256, group: Group::P256 }, "--only aes256");
        let second = World::in_mode(TLS_13, "--only tls13");
        let authorities = format!("{}{}", first.bank.ca_pem(), second.bank.ca_pem());
        let mut loan = Loan { world: first, ..by_field() };
        loan.fetch(me(id));
        loan.world.bank = second.bank;
        loan.world.mode = second.mode;
        loan.world.roots = crate::Roots::from_pem(authorities.as_bytes()).unwrap();
        loan.fetch(money(owner)).lie()
    };
    assert!(pair("«4711»", "«4711»").is_ok());
    refused(pair("«4711»", "«4712»"), Kind::Disclosure, UNPROVED);
}

#[test]
fn a_credential_links_nothing_where_a_certificate_may_have_gone_along() {
    let asking = || World::in_mode(TLS_13, "--only tls13 --client-certificate optional");
    let mut loan = Loan { world: asking(), ..by_credential() };
    let proved = loan.fetch(as_user("/me", "ann")).fetch(as_user("/money", "ann")).lie();
    refused(proved, Kind::Policy, "asked for a certificate");
    let report = report(Loan { world: asking(), ..by_field() }.fetch(me("1")).fetch(money("1")).lie());
    assert_eq!([&report["certificate"]["may_know_client"], &report["fresh_handshake"]], [true, true]);
}

#[test]
fn a_statement_of_the_first_version_serves_no_template() {
    let mut loan = by_field();
    loan.fetch(me("1")).fetch_with(money("1"), |recording| {
        recording.statement = Statement::V1((*recording.statement).clone());
    });
    refused(loan.lie(), Kind::Statement, "new format");
}

#[test]
fn every_request_needs_a_server_that_agreed_to_http() {
    let mut loan = Loan { world: World::in_mode(Mode::default(), "--no-alpn"), ..by_field() };
    let proof = loan.fetch(me("1")).fetch(money("1")).lying_proof();
    refused(verify(&proof, &loan.policy(), loan.world.now_ms), Kind::Policy, "didn't agree");
    let mut lenient = loan.policy();
    lenient.handshake.allow_no_alpn = true;
    assert!(verify(&proof, &lenient, loan.world.now_ms).unwrap().is_valid());

    let mut template: Value = serde_json::from_str(&loan.template.to_json()).unwrap();
    let mut with_key = |request: usize, key: &str| {
        template["requests"][request][key] = true.into();
        loan.template = Template::parse(&template.to_string()).unwrap();
        loan.fetch(me("1")).fetch(money("1")).lie()
    };
    refused(with_key(0, "allow_no_alpn"), Kind::Policy, "didn't agree");
    assert!(with_key(1, "allow_no_alpn").is_ok());
    refused(with_key(1, "require_tls13"), Kind::Policy, "TLS 1.3 is required");
}

fn by_field_twice() -> Loan {
    let mut template: Value = serde_json::from_str(&by_field().template.to_json()).unwrap();
    template["notaries"] = 2.into();
    Loan::new(template)
}

/// A dishonest notary's session can read as two texts, so it must not be all that joins two honest ones.
#[test]
fn a_hidden_link_is_compared_with_every_fetch_once_any_statement_is_of_version_3() {
    let mut loan = by_field_twice();
    for exchange in [me("«4711»"), me("«4711»"), money("«4711»"), money("«4711»")] {
        change_notary(&mut loan).fetch_with(exchange, as_version_2);
    }
    let old_sessions = loan.sessions.clone();
    let old = Claim::parse(&loan.lying_proof()).unwrap().claim;
    let through_first_fetch = old.read().unwrap().relations;
    for renewed in 0..4 {
        let mut claim = old.clone();
        let statement = &mut claim.sessions_mut()[renewed].transcript.statement;
        let Statement::V2(timed) = statement.clone() else { panic!("another version") };
        *statement = Statement::V4(timed);
        let relations = claim.read().unwrap().relations;
        let keys = Vec::from_iter(old_sessions.iter().map(|(capture, _)| &capture.recording));
        let [weak, strong] = [&through_first_fetch, &relations]
            .map(|it| it.prove(Default::default(), &keys, &[0; 32]).unwrap());
        refused(relations.verify(&[0; 32], &weak), Kind::Disclosure, UNPROVED);
        assert!(relations.verify(&[0; 32], &strong).is_ok());
    }
}

#[test]
fn an_old_link_through_one_fetch_is_refused_where_it_spans_two_relations() {
    let prove = |padding: usize, change: fn(&mut Recording)| {
        let mut loan = by_field_twice();
        let padded = money(&format!(r#"«4711»,"padding":"{}""#, "x".repeat(padding)));
        for exchange in [me("«4711»"), me("«4711»"), padded, money("«4711»")] {
            change_notary(&mut loan).fetch_with(exchange, change);
        }
        let proof = loan.lying_proof();
        assert!(loan.world.verify(&proof).is_ok(), "an auditor opens it");
        verify(&proof, &loan.policy(), loan.world.now_ms)
    };
    refused(prove(1_600_000, as_version_2), Kind::Policy, "one dishonest notary");
    assert!(prove(1_600_000, |_| {}).is_ok() && prove(1000, as_version_2).is_ok());
}
