//! Ordinary files that must be drafted, or get a clear error.

use crate::{JSON, Outcome, draft, draft_file};

const FUNDS: &str = "amount funds=6000.50; set funds.at_least=5000; free rest";

#[test]
fn a_download_is_drafted_whatever_its_type() {
    let page = |sum: &str| format!("Id,Sum\n1,{sum}\n");
    for content_type in ["application/vnd.ms-excel", "application/octet-stream", "text/plain"] {
        draft(content_type, &[&page("6000.50"), &page("7.50")], &format!("{FUNDS}; set funds.list0=2"))
            .judge(&[&page("9000")], &[&page("1")]);
    }
    draft("text/plain", &["You have 6000.50", "You have 7.50"], FUNDS).fails("only JSON, HTML, XML and CSV");
}

#[test]
fn a_documents_request_is_kept_as_it_is() {
    let file = r#"{"version": 3, "requests": [{"url": "https://bank.example/me"}, {"url": "https://bank.example/a.pdf",
        "content_type": "application/pdf", "document": "Statement", "head": {"X-Customer": "{owner}"}}]}"#;
    let said = "id owner=c-12; link owner; set owner.pattern=c-[0-9]+";
    let outcome =
        draft_file(file, JSON, &[&[br#"{"id":"c-12"}"#, br#"{"id":"c-34"}"#], &[b"%PDF-1", b"%PDF-2"]], said);
    assert!(matches!(&outcome, Outcome::Wrote(text) if text.contains("X-Customer")), "{outcome:?}");
}

#[test]
fn ofx_is_drafted_under_its_own_type_and_with_its_own_dates() {
    let page = |day: &str| format!("<OFX><DTPOSTED>{day}120000.000[-5:EST]</DTPOSTED></OFX>");
    let said = "date day=20261213120000.000[-5:EST]; set day.from=2026-10-01; set day.utc_offset=+00:00";
    draft("application/x-ofx", &[&page("20261213"), &page("20261101")], said)
        .judge(&[&page("20261001")], &[&page("20260930")]);
}
