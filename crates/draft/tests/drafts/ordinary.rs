//! Ordinary files that must be drafted, or get a clear error.

use crate::{HTML, JSON, ONE_REQUEST, Outcome, draft, draft_file};

const FUNDS: &str = "amount funds=6000.50; set funds.at_least=5000; free rest";

#[test]
fn a_row_that_nothing_closes_is_an_error() {
    let page = |sum: &str| format!("<tr><td>Checking</td><td>{sum}</td>");
    draft(HTML, &[&page("6000.50"), &page("7.50")], FUNDS).fails("has no end");
}

#[test]
fn xml_shows_its_own_end() {
    let page = |sum: &str| format!("<?xml version='1.0'?><Doc><Bal>{sum}</Bal><More/></Doc>\n");
    draft("text/xml", &[&page("6000.50"), &page("7.50")], &format!("{FUNDS}; free funds.unheld"))
        .judge(&[&page("9000")], &[&page("9000").replace("</Doc>", "")]);
}

#[test]
fn a_download_is_drafted_whatever_its_type() {
    let page = |sum: &str| format!("Id,Sum\n1,{sum}\n");
    for content_type in ["application/vnd.ms-excel", "application/octet-stream", "text/plain"] {
        draft(content_type, &[&page("6000.50"), &page("7.50")], FUNDS).judge(&[&page("9000")], &[&page("1")]);
    }
    draft("text/plain", &["You have 6000.50", "You have 7.50"], FUNDS).fails("only JSON, HTML, XML and CSV");
}

#[test]
fn a_title_that_is_not_utf_8_is_held_whole() {
    let page = |sum: &str| [b"Empf\xe4nger;Betrag (\x80)\nx;", sum.as_bytes(), b"\n"].concat();
    let outcome = draft_file(
        ONE_REQUEST,
        "text/csv; charset=windows-1252",
        &[&[&page("6000.50"), &page("7.50")]],
        FUNDS,
    );
    let Outcome::Wrote(text) = outcome else { panic!("{outcome:?}") };
    assert!(text.contains(r#"["Empfänger", "Betrag (€)"]"#), "{text}");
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
fn a_limit_leaves_out_a_tables_total_on_the_authors_word() {
    for total in ["<tfoot><tr><th>Total</th><td>#</td></tr></tfoot>", "<tr class=sum><th>Total<th><b>#</b>"] {
        let page = |sum: &str| {
            let total = total.replace('#', sum);
            format!("<table><tr><th>For<th>Owed</tr><tr><td>Car</td><td>{sum}</td></tr>{total}</table>")
        };
        let said =
            "amount debt=20.50; set debt.where=1; set debt.at_most=99; set debt.end=fewer_than:9; free rest";
        let drafted = |more: &str| draft(HTML, &[&page("20.50"), &page("7.50")], &format!("{said}{more}"));
        drafted("; hold debt.columns").doubts("debt.total", "Total");
        drafted("; hold debt.columns; free debt.total")
            .judge(&[&page("99")], &[&page("100"), &page("99").replace("Total", "Card")]);
    }
}

#[test]
fn ofx_is_drafted_under_its_own_type_and_with_its_own_dates() {
    let page = |day: &str| format!("<OFX><DTPOSTED>{day}120000.000[-5:EST]</DTPOSTED></OFX>");
    let said =
        "date day=20261213120000.000[-5:EST]; set day.from=2026-10-01; set day.utc_offset=+00:00; free rest";
    draft("application/x-ofx", &[&page("20261213"), &page("20261101")], said)
        .judge(&[&page("20261001")], &[&page("20260930")]);
}

#[test]
fn a_streamed_part_is_read_though_it_is_hidden() {
    let page =
        |id: &str, sum: &str| format!("<div hidden id='{id}'><table><tr><td>{sum}</td></tr></table></div>");
    draft(HTML, &[&page("S:0", "6000.50"), &page("S:0", "7.50")], FUNDS)
        .judge(&[&page("S:0", "9000")], &[&page("old", "9000")]);
}
