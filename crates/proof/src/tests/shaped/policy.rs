//! The lender's verdict and report.

use blindnotary_trust::testing::Fleet;

use super::*;
use crate::{Statement, attestations, named_server};

#[test]
fn the_lender_gets_what_the_borrower_was_shown() {
    let mut loan = Loan::new(&funds());
    let (proof, preview) = loan.only(&page(FUNDED)).disclose(&reviewed()).unwrap();
    let verified = loan.verify(&proof).unwrap();
    assert_eq!(preview.to_string(), verified.to_string());
    assert_eq!(verified.field("holder").unwrap(), ["Ann Archer"]);
    let report = json!(verified.report().unwrap());
    assert_eq!((&report["valid"], &report["fields"]), (&json!(true), &json!({"holder": "Ann Archer"})));
    assert_eq!(report["at_least"], json!({"funds": "5000.00"}));
    let texts = Vec::from_iter(report["findings"].as_array().unwrap().iter().map(|it| &it["text"]));
    assert_eq!(texts, ["funds is at least 5000.00", "Name is \"Ann Archer\"", "owner is there"]);
    assert!([TOKEN, "8200", "c-17"].iter().all(|hidden| !contains(&proof, hidden)));

    let trust = [loan.world.trust.clone()];
    assert_eq!(named_server(&proof, &trust).unwrap(), "harbor.test");
    assert_eq!(attestations(&proof, &trust).unwrap().len(), 1);
    assert!(!loan.world.verify(&proof).unwrap().is_valid(), "an inspection finds it only genuine");
}

#[test]
fn a_proof_is_valid_only_if_it_is_fresh_bound_pinned_and_of_the_lenders_template() {
    let mut loan = Loan::new(&funds());
    let proof = loan.only(&page(FUNDED)).proof().unwrap();
    let now_ms = loan.world.now_ms;
    let check = |change: &dyn Fn(&mut Policy)| {
        let mut policy = loan.policy();
        change(&mut policy);
        verify(&proof, &policy, now_ms)
    };
    assert_eq!(reason(verify(&proof, &loan.policy(), now_ms + 25 * 3_600_000)), "age");
    assert_eq!(reason(check(&|it| it.bind = Some("loan 8".to_owned()))), "bind");
    assert_eq!(reason(check(&|it| it.certificate.add_key(&"00".repeat(32)).unwrap())), "certificate");
    assert_eq!(reason(check(&|it| it.trust = vec![Fleet::new().trust()])), "fleet");
    refused(check(&|it| it.roots = Default::default()), Kind::Handshake, "fails");
    let mut other = funds();
    other["fields"]["funds"]["at_least"] = "9000".into();
    let other = Template::parse(&other.to_string()).unwrap();
    assert_eq!(reason(check(&|it| it.form = crate::Form::Template(other.clone().into()))), "template");

    for stale in [
        "Cache-Control: max-age=172800\r\n",
        "Date: Mon, 01 Jan 2024 00:00:00 GMT\r\n",
        "Warning: 110 - \"\"\r\n",
    ] {
        assert_eq!(reason(loan.only(&page_with(stale, FUNDED)).prove()), "age", "{stale}");
    }
    loan.only(&page_with("Cache-Control: private, max-age=172800\r\n", FUNDED)).assert_valid();
}

#[test]
fn the_pages_of_one_list_are_fetched_close_together() {
    let mut loan = Loan::new(&income());
    loan.fetch(&[0], &page(&statement("c-17", &[(1, 5000)])));
    loan.fetch_with(&[1], &page(&statement("c-17", &[(2, 4000)])), |recording| {
        let Statement::V6(timed) = &mut recording.statement else { panic!("another version") };
        timed.committed_ms += 61_000;
    });
    assert_eq!(reason(loan.prove()), "window");
}

#[test]
fn a_session_of_an_older_release_has_no_proof_in_this_format() {
    let mut loan = Loan::new(&funds());
    refused(loan.fetch_with(&[0], &page(FUNDED), as_version_2).lie(|_| {}), Kind::Statement, "older than");
}

/// Each set of pages is proved by itself. A notary with a page in each could forge the link in both.
#[test]
fn each_set_of_pages_has_notaries_of_its_own() {
    let mut template = income();
    template["notaries"] = 2.into();
    let mut loan = Loan::new(&template);
    let mut fleets = [Fleet::new(), Fleet::new()];
    let trust = Vec::from_iter(fleets.iter().map(Fleet::trust));
    let mut through = |notaries: [usize; 4]| {
        loan.sessions.clear();
        for (index, notary) in [0, 1, 0, 1].into_iter().zip(notaries) {
            std::mem::swap(&mut loan.world.fleet, &mut fleets[notary]);
            loan.fetch(&[index], &page(&statement("c-17", &[(index as u32, 5000)])));
            std::mem::swap(&mut loan.world.fleet, &mut fleets[notary]);
        }
        verify(&loan.proof()?, &Policy { trust: trust.clone(), ..loan.policy() }, loan.world.now_ms)
    };
    assert!(through([0, 0, 1, 1]).unwrap().is_valid());
    assert_eq!(reason(through([0, 1, 1, 0])), "notaries");
    assert_eq!(reason(through([0, 0, 0, 0])), "notaries");
}

#[test]
fn every_set_of_pages_must_meet_the_template() {
    let mut template = funds();
    template["notaries"] = 2.into();
    let mut loan = Loan::new(&template);
    loan.fetch(&[0], &page(FUNDED)).fetch(&[0], &page(&FUNDED.replace("8200", "20")));
    refused(loan.lie(|_| {}), Kind::Disclosure, UNPROVED);
    loan.sessions[1] = loan.sessions[0].clone();
    refused(loan.lie(|_| {}), Kind::Statement, "one session twice");
}
