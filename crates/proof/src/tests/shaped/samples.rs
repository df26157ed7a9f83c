//! Proofs, captures and signed templates that the release with format 5 wrote. The readers that a shape compiles to
//! are a part of its proof's relation, so any change to them needs a new format.

use blindnotary_template::Amendment;

use blindnotary_template::shape::Edition;

use super::*;
use crate::{
    MaxAge, Statement,
    tests::stored::{sample, stored_policy},
};

const FOLDER: &str = "v5-shapes";

/// Each sample, what it says first, and why it is only genuine, if it is.
const SAMPLES: [(&str, &str, Option<&str>); 14] = [
    ("json", "funds is at least 5000.00", None),
    ("amended", "funds is at least 5000.00", None),
    ("quoted", "funds is \"8200.50\"", None),
    ("paging", "debt totals at most 1000.00, in all rows", None),
    ("html", "funds is at least 5000.00", None),
    ("script", "funds is at least 5000.00", None),
    ("xml", "funds is at least 5000.00", None),
    ("document", "PDF", None),
    ("nested", "debt totals at most 1000.00", Some("may have had no row")),
    ("picked-outer", "holder is", Some("in every list around it")),
    ("spellings", "ends is on or after 2027-01-01", Some("counted as 2098")),
    ("html-all", "debt totals at most 1000.00", Some("left unread")),
    ("html-open", "debt totals at most 1000.00", Some("needs a container")),
    ("csv", "pay totals at least 5000.00", Some("under other titles")),
];

fn file(name: &str) -> Vec<u8> {
    sample(&format!("{FOLDER}/{name}"))
}

fn lender(name: &str) -> Policy {
    let amendment = Amendment::parse(str::from_utf8(&file("amendment.json")).unwrap()).unwrap();
    let amendments = Vec::from_iter((name == "amended").then_some(amendment));
    Policy { inspect: false, max_age: MaxAge::Any, amendments, ..stored_policy(FOLDER, name, "loan-1") }
}

fn template(name: &str) -> Template {
    Template::parse(str::from_utf8(&file(&format!("{name}.json"))).unwrap()).unwrap()
}

fn format_of(proof: &[u8]) -> u8 {
    proof[b"BNPROOF".len()]
}

#[test]
fn each_stored_proof_opens_and_is_valid_unless_its_readers_leave_a_doubt() {
    for (name, first, doubt) in SAMPLES {
        let proof = file(&format!("{name}.proof"));
        assert_eq!(format_of(&proof), 5);
        let report = verify(&proof, &Policy { inspect: true, ..lender(name) }, 0).unwrap().report().unwrap();
        let documents = report.documents.iter().map(|it| &it.summary);
        let said = Vec::from_iter(report.findings.iter().map(|it| &it.text).chain(documents));
        assert!(said[0].starts_with(first), "{name}: {said:?}");
        let is_cautioned = report.cautions.concat().contains("hides or strikes out");
        assert_eq!(is_cautioned, name.starts_with("html") || name == "script", "{name}");
        match (verify(&proof, &lender(name), 0), doubt) {
            (Ok(verified), None) => assert!(verified.is_valid(), "{name}"),
            (Err(error), Some(doubt)) => {
                assert_eq!(error.reason, Some("format_5"), "{name}: {error}");
                let message = error.to_string();
                assert!(message.contains(doubt) && message.contains("for a new proof"), "{name}: {message}");
            }
            (verdict, _) => panic!("{name}: {:?}", verdict.err()),
        }
    }
}

#[test]
fn each_stored_template_keeps_its_signature() {
    for (name, ..) in SAMPLES {
        let template = template(name);
        template.check_signature(&[template.signer().unwrap()]).unwrap();
    }
    let fault = template("html-open").check_rules().unwrap_err().to_string();
    assert!(fault.contains("needs a container"), "{fault}");
    let doubts = template("spellings").check_format_5().unwrap_err().to_string();
    assert!(doubts.contains("decimals that were cut off"), "{doubts}");
}

#[test]
fn each_stored_capture_gives_a_valid_proof_unless_its_template_has_a_fault() {
    for (name, ..) in SAMPLES {
        let Kept::Template(kept) = Kept::from_bytes(&file(&format!("{name}.capture"))).unwrap() else {
            panic!("another kind")
        };
        let (proof, _) = kept.disclose(&reviewed()).unwrap_or_else(|error| panic!("{name}: {error}"));
        // That sample tests a date which lay after its session.
        let is_sound = kept.template.check_shape().is_ok() && name != "spellings";
        assert_eq!(format_of(&proof), if is_sound { 7 } else { 5 }, "{name}");
        let verified = verify(&proof, &Policy { inspect: !is_sound, ..lender(name) }, 0).unwrap();
        assert_eq!(verified.is_valid(), is_sound, "{name}");
    }
}

#[test]
fn only_an_older_session_can_have_a_proof_of_format_5() {
    let mut loan = Loan::new(&funds());
    loan.template = loan.template.in_edition(Edition::V5).unwrap();
    refused(loan.only(&page(FUNDED)).lie(|_| {}), Kind::Statement, "older than its sessions");

    as_older(&mut loan.sessions[0].1.recording.statement);
    refused(loan.lie(|_| {}), Kind::Attestation, "another statement");

    loan.sessions.clear();
    loan.fetch_with(&[0], &page(FUNDED), |recording| as_older(&mut recording.statement));
    assert!(loan.lie(|_| {}).unwrap().is_valid());
}

#[test]
fn a_proof_of_format_5_that_shows_a_reference_of_xml_is_only_genuine() {
    let verdict = |name: &str| {
        let request = json!({"url": "https://harbor.test/", "content_type": "text/xml", "last_tag": "</r>",
            "markup": [{"row": "<n>{holder}</n>"}]});
        let mut loan = Loan::new(&json!({"version": 3, "requests": [request],
            "fields": {"holder": {"type": "name", "show": true}}}));
        loan.template = loan.template.in_edition(Edition::V5).unwrap();
        let page = ok("Content-Type: text/xml\r\n", format!("<r><n>{name}</n></r>").as_bytes());
        loan.fetch_with(&[0], str::from_utf8(&page).unwrap(), |recording| as_older(&mut recording.statement));
        loan.submit(&loan.plan())
    };
    assert_eq!(reason(verdict("<![CDATA[A&amp;B]]>")), "format_5");
    assert!(verdict("<![CDATA[A  and B]]>").unwrap().is_valid());
}

#[test]
fn a_proof_of_format_5_that_links_two_logins_is_only_genuine() {
    let verdict = |second_login: &str| {
        let mut requests = [
            request("/me", json!({"id": "{owner}", "name": "{holder}"})),
            request("/funds", json!({"id": "{owner}", "balance": "{funds}"})),
        ];
        requests[1]["headers"]["Authorization"] = second_login.into();
        let mut template = funds();
        template["link"] = "owner".into();
        template["requests"] = requests.into();
        template["fields"]["owner"]["pattern"] = "[0-9]{5,}".into();
        let mut loan = Loan::new(&template);
        loan.template = loan.template.in_edition(Edition::V5).unwrap();
        loan.values.set("other", "Hs7dK2mQ9xW4vB6nT3pZ");
        for (index, rest) in [r#""name":"Eve""#, r#""balance":90000"#].into_iter().enumerate() {
            let body = format!(r#"{{"id":"99999999",{rest}}}"#);
            loan.fetch_with(&[index], &page(&body), |recording| as_older(&mut recording.statement));
        }
        loan.submit(&loan.plan())
    };
    refused(verdict("Bearer {{other}}"), Kind::Policy, "a placeholder may have linked two people");
    assert!(verdict("Bearer {{token}}").unwrap().is_valid());
}

fn as_older(statement: &mut Statement) {
    let Statement::V6(timed) = statement.clone() else { panic!("another version") };
    *statement = Statement::V4(timed);
}
