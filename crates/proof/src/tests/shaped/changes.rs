//! When the bank changes its page: the verdict `changed`, amendments, and reports of a mismatch.

use blindnotary_template::shape::NewName;
use blindnotary_trust::SecretKey;

use super::*;
use crate::{Amendment, ConsentKind, Mismatch};

#[test]
fn a_new_key_is_named_with_consent_and_an_amendment_makes_the_same_proof_valid() {
    let author = SecretKey::generate();
    let mut loan = Loan::new(&funds());
    loan.template = loan.template.signed(&author);
    loan.only(&page(&FUNDED.replacen('{', r#"{"tier":"platinum","#, 1)));
    let (proof, preview) = loan.disclose(&reviewed()).unwrap();
    let (names, others): (Vec<_>, Vec<_>) =
        preview.needs_consent().iter().partition(|it| it.kind == ConsentKind::Extra);
    assert_eq!(Vec::from_iter(names.iter().map(|item| &item.text)), ["tier"]);
    let agree = others.iter().map(|item| item.text.clone()).collect();
    refused(loan.disclose(&Choices { agree, ..Choices::default() }), Kind::Credential, "tier");
    assert!(!contains(&proof, "platinum"));

    let with = |amendments| verify(&proof, &Policy { amendments, ..loan.policy() }, loan.world.now_ms);
    assert_eq!(reason(with(Vec::new())), "changed");
    let inspected = verify(&proof, &Policy { inspect: true, ..loan.policy() }, loan.world.now_ms).unwrap();
    let report = inspected.report().unwrap();
    assert_eq!((report.valid, &*report.ignored[0].name), (None, "tier"));

    let new = |name: &str| [NewName { place: report.ignored[0].place.clone(), name: name.to_owned() }];
    let file = Amendment::sign(&loan.template, new("tier"), &author).to_json();
    assert!(with(vec![Amendment::parse(&format!("\u{feff}{file}")).unwrap()]).unwrap().is_valid());
    let other_name = Amendment::sign(&loan.template, new("side"), &author);
    assert_eq!(reason(with(vec![other_name.clone()])), "changed");
    for forged in [
        Amendment::parse(&other_name.to_json().replace("side", "tier")).unwrap(),
        Amendment::sign(&loan.template, new("tier"), &SecretKey::generate()),
        Amendment::sign(&Template::parse(&income().to_string()).unwrap(), new("tier"), &author),
    ] {
        assert_eq!(reason(with(vec![forged])), "amendment");
    }
}

#[test]
fn a_new_key_cannot_go_unnamed() {
    let mut loan = Loan::new(&funds());
    loan.only(&page(&FUNDED.replacen('{', r#"{"side":"DEBIT","#, 1)));
    refused(loan.lie(|_| {}), Kind::Disclosure, UNPROVED);
    let harmless = NewName { place: "/requests/0/json".to_owned(), name: "tier".to_owned() };
    refused(loan.lie(|plan| plan.claim.ignored.push(harmless)), Kind::Disclosure, UNPROVED);
}

#[test]
fn a_mismatch_is_reported_by_its_place_and_kind_and_a_failed_test_is_not() {
    let mut loan = Loan::new(&funds());
    let template = hex::encode(loan.template.signed_hash());
    let report = |place: &str, kind: &str| {
        Some(Box::new(Mismatch {
            template: template.clone(),
            place: place.to_owned(),
            kind: kind.to_owned(),
        }))
    };
    let mut mismatch =
        |from: &str, to: &str| loan.only(&page(&FUNDED.replace(from, to))).proof().unwrap_err().mismatch;
    assert_eq!(mismatch("balance", "saldo"), report("/requests/0/json/balance", "missing"));
    assert_eq!(mismatch("8200.50", "\"8.200,50\""), report("/requests/0/json/balance", "type"));
    assert_eq!(mismatch("8200", "12"), None);
    let moved = loan.only(&page(FUNDED).replace("200 OK", "404 Not Found")).proof().unwrap_err();
    assert_eq!(moved.mismatch, report("/requests/0/status", "status"));
}

#[test]
fn a_report_is_the_same_whether_or_not_a_bound_is_met() {
    let mut template = funds();
    let later = request("/more", json!({"of": "{owner}", "plan": "basic"}));
    template["requests"].as_array_mut().unwrap().push(later);
    template["link"] = "owner".into();
    template["fields"]["owner"]["pattern"] = "c-[0-9]+".into();
    let outcome = |balance: &str, plan: &str| {
        let mut loan = Loan::new(&template);
        loan.fetch(&[0], &page(&FUNDED.replace("8200", balance)));
        // The second page is fetched in either case.
        loan.sessions[0].1.recording.learn(&loan.template, &[0], &mut loan.values).unwrap();
        loan.fetch(&[1], &page(&json!({"of": "c-17", "plan": plan}).to_string())).proof()
    };
    let [rich, poor] = ["8200", "12"].map(|balance| outcome(balance, "gold").unwrap_err().mismatch);
    assert_eq!(rich, poor);
    assert_eq!(rich.unwrap().place, "/requests/1/json/plan");
    assert!(outcome("8200", "basic").is_ok());
    assert_eq!(reason(outcome("12", "basic")), "unmet");
}
