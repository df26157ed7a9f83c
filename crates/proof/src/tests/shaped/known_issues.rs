//! Honest borrowers who are known to get no valid proof, or the wrong reason. Each test fails on its last line.

use blindnotary_trust::testing::Fleet;

use super::*;

pub(super) fn html(headers: &str, body: &str) -> String {
    let headers = format!("Content-Type: text/html\r\n{headers}");
    String::from_utf8(ok(&headers, format!("<html>{body}</html>").as_bytes())).unwrap()
}

/// Asks for a row of markup with at least 5,000 in dollars.
fn dollars() -> Loan {
    let request = json!({"url": "https://harbor.test/", "content_type": "text/html",
        "markup": [{"row": "<tr><td>{funds}</td><td>USD</td></tr>"}]});
    let mut loan = Loan::new(&json!({"version": 3, "requests": [request],
        "fields": {"funds": {"type": "amount", "like": "1234", "at_least": "5000"}}}));
    assert_eq!(reason(loan.only(&html("", "<tr><td>10</td><td>USD</td></tr>")).proof()), "unmet");
    loan
}

#[test]
#[should_panic(expected = "the page is as it always was")]
fn known_issue_a_borrower_with_only_another_currency_is_told_that_the_page_changed() {
    let proof = dollars().only(&html("", "<tr><td>9000</td><td>EUR</td></tr>")).proof();
    assert_ne!(reason(proof), "changed", "the page is as it always was");
}

#[test]
#[should_panic(expected = "two fetches of the document differ")]
fn known_issue_two_notaries_refuse_a_document_that_is_stamped_with_the_time() {
    let request =
        json!({"url": "https://harbor.test/", "content_type": "application/pdf", "document": "Statement"});
    let mut loan = Loan::new(&json!({"version": 3, "notaries": 2, "requests": [request], "fields": {}}));
    let mut trust = Vec::new();
    for second in [1, 2] {
        let file = format!("%PDF-1.4\n<< /CreationDate (D:2027010812000{second}) >>\n%%EOF\n");
        loan.world.fleet = Fleet::new();
        trust.push(loan.world.fleet.trust());
        loan.fetch(&[0], str::from_utf8(&ok("Content-Type: application/pdf\r\n", file.as_bytes())).unwrap());
    }
    verify(&loan.proof().unwrap(), &Policy { trust, ..loan.policy() }, loan.world.now_ms).unwrap();
}

#[test]
#[should_panic(expected = "a response lets a cache keep it")]
fn known_issue_two_pages_that_a_cache_may_keep_for_a_minute_are_refused() {
    let mut loan = Loan::new(&income());
    let mut prove = |seconds: u32| {
        let header = format!("Cache-Control: max-age={seconds}\r\n");
        let [first, second] = [1, 2].map(|id| page_with(&header, &statement("c-17", &[(id, 5000)])));
        loan.only(&first).fetch(&[1], &second).prove()
    };
    assert!(prove(30).is_ok());
    prove(61).unwrap();
}

#[test]
#[should_panic(expected = "compressed")]
fn known_issue_a_bank_that_always_compresses_gives_no_proof() {
    let mut zipping = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    std::io::Write::write_all(&mut zipping, FUNDED.as_bytes()).unwrap();
    let response =
        ok("Content-Type: application/json\r\nContent-Encoding: gzip\r\n", &zipping.finish().unwrap());
    let mut loan = Loan::new(&funds());
    let request = loan.template.fill_group(&[0], &loan.values, false).unwrap();
    let mut recording = loan.world.script(&request, [data(&response)]).recording;
    recording.binding = Binding::for_template(LOAN, loan.template.hash());
    recording.statement.binding = recording.binding.digest();
    loan.sessions.push((vec![0], loan.world.attest(recording)));
    loan.proof().unwrap();
}
