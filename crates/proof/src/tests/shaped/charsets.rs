//! A shown name is what a browser shows, in new proofs and in stored ones.

use blindnotary_template::shape::Edition;

use super::*;

/// The lender's report of a name in GBK whose bytes are those of this UTF-8.
fn report(edition: Edition, bytes: &str) -> Result<String> {
    let request = json!({"url": "https://harbor.test/", "content_type": "text/html; charset=gbk",
        "markup": [{"row": "<p>{holder}</p>"}]});
    let mut loan = Loan::new(&json!({"version": 3, "requests": [request],
        "fields": {"holder": {"type": "name", "show": true}}}));
    loan.template = loan.template.in_edition(edition).unwrap();
    let page = ok("Content-Type: text/html; charset=gbk\r\n", format!("<p>{bytes}</p></html>").as_bytes());
    loan.only(str::from_utf8(&page).unwrap());
    Ok(loan.submit(&loan.plan())?.to_string())
}

#[test]
fn a_name_is_shown_in_its_pages_charset_and_without_references() {
    for edition in [Edition::V6, Edition::V7] {
        assert!(report(edition, "\u{5a3}\u{3b0} &#138;").unwrap().contains("\"郑伟 Š\""), "{edition:?}");
    }
}

#[test]
fn a_stored_name_that_is_no_text_in_its_charset_is_only_genuine() {
    assert_eq!(reason(report(Edition::V6, "张")), "charset");
}
