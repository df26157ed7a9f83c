//! A word may stand anywhere in a hidden memo, and the lender may supply it.

use super::*;

/// Deposits whose memos fit `word` total at least 5,000.
fn deposits(word: &str) -> Value {
    let mut request = request("/tx", json!([{"id": "{tx}", "memo": "{memo}", "sum": "{pay}"}]));
    request["lists"] = json!({"": {"take": "some", "most": 3, "distinct": "tx"}});
    json!({"version": 4, "requests": [request], "fields": {
        "tx": {"type": "id", "longest": 8}, "memo": {"type": "word", "take": [word]},
        "pay": {"type": "amount", "like": "1234", "sum_at_least": "5000"}}})
}

fn listing(memos: [&str; 2]) -> String {
    let [one, other] = memos;
    page(&format!(r#"[{{"id":1,"memo":"{one}","sum":2500}},{{"id":2,"memo":"{other}","sum":2500}}]"#))
}

#[test]
fn a_word_counts_anywhere_in_a_memo_that_stays_hidden() {
    let mut loan = Loan::new(&deposits("*PAYROLL*"));
    for other in ["PAYROLL", r"PAYPAYR\u004fLL 7", "Bäckerei PAYROLL"] {
        loan.only(&listing(["ACME CORP PAYROLL PPD", other])).assert_valid();
        assert!(!String::from_utf8_lossy(&loan.proof().unwrap()).contains("ACME"));
    }
    for other in ["PAY ROLL", "PAYROL", "payroll"] {
        assert_eq!(reason(loan.only(&listing(["ACME CORP PAYROLL PPD", other])).prove()), "unmet");
    }
}

#[test]
fn the_lender_names_the_employer_in_a_word_and_nowhere_else() {
    let mut template = deposits("{{employer}} PAYROLL*");
    template["inputs"] = json!({"employer": {"type": "text", "label": "Employer"}});
    let filled = |employer: &str| {
        let mut template = template.clone();
        template["values"] = json!({"employer": employer});
        template
    };
    let response = listing(["ACME & SONS PAYROLL 1", "ACME & SONS PAYROLL 2"]);
    Loan::new(&filled("ACME & SONS")).only(&response).assert_valid();
    assert_eq!(reason(Loan::new(&filled("ACME")).only(&response).prove()), "unmet");

    let mistakes = |template: &Value| Template::parse(&template.to_string()).unwrap_err().to_string();
    for employer in ["", "*", "A*", " A", "{{employer}}", "A\nB", &"A".repeat(65)] {
        assert!(mistakes(&filled(employer)).contains("values.employer"), "{employer:?}");
    }
    let mut in_url = filled("ACME");
    in_url["fields"]["memo"]["take"] = json!(["PAYROLL*"]);
    in_url["requests"][0]["url"] = "https://harbor.test/tx?of={{employer}}".into();
    assert!(mistakes(&in_url).contains("employer"));
}

#[test]
fn no_row_is_skipped_by_a_word_that_a_taken_row_may_have() {
    let parsed = |take: &str, skip: &str| {
        let request = json!({"content_type": "application/json", "json": [{"kind": "{kind}"}],
            "lists": {"": {"take": "all", "most": 3, "end": {"fewer_than": 20}}}});
        let kind = json!({"type": "word", "take": [take], "skip": [skip]});
        let shape = json!({"version": 4, "requests": [request], "fields": {"kind": kind}});
        blindnotary_template::shape::Shape::parse(&shape.to_string()).is_ok()
    };
    assert!(parsed("*LOAN*", "SAVINGS"));
    assert!(!parsed("*LOAN*", "SAVINGS*") && !parsed("*LOAN*", "NO LOAN") && !parsed("LOAN", "*SAVINGS*"));
}
