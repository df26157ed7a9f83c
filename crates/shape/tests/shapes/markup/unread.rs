//! What a template of version 3 leaves unread can change what its field means. So its proofs need the lender's flag.

use serde_json::json;

use super::Rig;

fn is_taken_for_funds(page: &str) -> bool {
    let rig = Rig::new(
        json!({"markup": [{"inside": ["<ul>"], "row": "<li><span>{any}</span><b>{funds}</b></li>"}]}),
    );
    let row = "<ul><li><span>Balance</span><b>$9,000.00</b></li></ul></html>";
    assert_eq!(rig.accepts(row), "funds=900000");
    rig.verdict(page.as_bytes()).is_ok()
}

#[test]
#[should_panic(expected = "a loan counts as funds")]
fn known_issue_an_open_template_takes_a_loan_that_only_its_title_names() {
    let page = "<h2>Loans</h2><ul><li><span>Balance</span><b>$9,000.00</b></li></ul></html>";
    assert!(!is_taken_for_funds(page), "a loan counts as funds");
}

#[test]
#[should_panic(expected = "an overdraft counts as funds")]
fn known_issue_an_open_template_misses_a_sign_in_the_text_beside_an_amount() {
    let page = "<ul><li><span>Balance -</span><b>$9,000.00</b></li></ul></html>";
    assert!(!is_taken_for_funds(page), "an overdraft counts as funds");
}
