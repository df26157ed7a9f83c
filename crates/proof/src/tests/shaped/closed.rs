//! Templates of version 4 for JSON: a lender needs no flag, and nothing unseen is valid.

use blindnotary_template::shape::NewName;
use blindnotary_trust::SecretKey;

use super::*;
use crate::{Amendment, ConsentKind};

const PLAIN: &str =
    r#"{"name":"Ann Archer","balance":8200.50,"lien":null,"loans":[],"frozen":false,"memo":"hi"}"#;

/// Each way in which [`PLAIN`] can come to mean something else, with the change that a proof must then state.
const CHANGES: [(&str, &str, &str, &str); 6] = [
    ("null", r#"{"owed":"777777"}"#, "/lien", "{skip}"),
    ("[]", r#"[{"owed":"777777"}]"#, "/loans", "{skip}"),
    (r#""loans":[],"#, "", "/loans", "{absent}"),
    ("false", "true", "/frozen", "true"),
    (r#""hi""#, r#"["777777"]"#, "/memo", "{skip}"),
    (r#""memo""#, r#""actingFor":"777777","memo""#, "", "actingFor:{value}"),
];

fn closed(memo: &str) -> Value {
    let skeleton = json!({"name": "{holder}", "balance": "{funds}", "lien": null, "loans": [], "frozen": false, "memo": memo});
    json!({"version": 4, "holes": {"token": "random"}, "requests": [request("/me", skeleton)], "fields": {
        "holder": {"type": "name", "show": true},
        "funds": {"type": "amount", "like": "1234.56", "at_least": "5000"}}})
}

fn change(place: &str, name: &str) -> NewName {
    NewName { place: format!("/requests/0/json{place}"), name: name.to_owned() }
}

fn verify_plainly(loan: &Loan, proof: &[u8], amendments: Vec<Amendment>) -> Result<Verified> {
    verify(proof, &Policy { allow_open_template: false, amendments, ..loan.policy() }, loan.world.now_ms)
}

#[test]
fn a_page_that_the_template_describes_is_valid_with_no_flag_and_a_skip_is_listed() {
    let mentions_skips = |memo: &str| {
        let mut loan = Loan::new(&closed(memo));
        let proof = loan.only(&page(PLAIN)).proof().unwrap();
        let verified = verify_plainly(&loan, &proof, Vec::new()).unwrap();
        assert!(verified.is_valid());
        verified.cautions().iter().any(|it| it.contains("skips") && it.contains("/requests/0/json/memo"))
    };
    assert_eq!([mentions_skips("{value}"), mentions_skips("{skip}")], [false, true]);
}

#[test]
fn a_change_gives_a_proof_that_hides_its_text_and_needs_an_amendment() {
    let author = SecretKey::generate();
    let mut loan = Loan::new(&closed("{value}"));
    loan.template = loan.template.signed(&author);
    for (index, (from, to, place, name)) in CHANGES.into_iter().enumerate() {
        let (proof, preview) = loan.only(&page(&PLAIN.replace(from, to))).disclose(&reviewed()).unwrap();
        let told = preview.needs_consent().iter().filter(|it| it.kind == ConsentKind::Extra);
        assert_eq!(
            Vec::from_iter(told.map(|item| &item.text)),
            [&format!("{name} at /requests/0/json{place}")]
        );
        assert!(!contains(&proof, "777777"));
        assert_eq!(reason(verify_plainly(&loan, &proof, Vec::new())), "changed");

        let amended = |place, name| {
            verify_plainly(
                &loan,
                &proof,
                vec![Amendment::sign(&loan.template, [change(place, name)], &author)],
            )
        };
        // A hidden value beside the amount may say that it is a debt, so that takes a new template.
        if to.contains("777777") {
            refused(amended(place, name), Kind::Policy, "needs a new template");
        } else {
            assert!(amended(place, name).unwrap().is_valid());
        }
        let (_, _, other_place, other_name) = CHANGES[(index + 1) % CHANGES.len()];
        assert_eq!(reason(amended(other_place, other_name)), "changed");
    }
}

#[test]
fn a_cheater_can_neither_leave_a_change_out_nor_call_it_another() {
    let mut loan = Loan::new(&closed("{value}"));
    loan.only(&page(PLAIN));
    assert!(loan.lie(|_| {}).unwrap().is_valid());
    for (from, to, place, _) in CHANGES {
        loan.only(&page(&PLAIN.replace(from, to)));
        refused(loan.lie(|_| {}), Kind::Disclosure, UNPROVED);
        let harmless = if place.is_empty() { change("", "actingFor:null") } else { change(place, "null") };
        refused(loan.lie(|plan| plan.claim.ignored.push(harmless)), Kind::Disclosure, UNPROVED);
    }
    loan.only(&page(&PLAIN.replace("8200.50", "null")));
    refused(loan.lie(|plan| plan.claim.ignored.push(change("/balance", "null"))), Kind::Format, "new name");
}
