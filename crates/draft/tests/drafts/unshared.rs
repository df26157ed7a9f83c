//! No text of one customer's enters a template unless the author has typed it or been asked.

use crate::{JSON, ONE_REQUEST, draft, draft_responses, head};

const PAY: &str =
    "word memo=ACME PAYROLL; amount pay=2500.00; set pay.at_least=2000; free pay.headings; free rest";

fn json(memo: &str, sum: &str) -> String {
    format!(r#"[{{"memo":"{memo}","sum":"{sum}"}},{{"memo":"GROCER","sum":"-5.00"}}]"#)
}

#[test]
fn a_word_that_only_one_customer_has_is_asked_about() {
    let own = json("ACME PAYROLL", "2500.00");
    let drafted =
        |memo: &str, said: &str| draft(JSON, &[&own, &json(memo, "3100.00")], &format!("{PAY}; {said}"));
    assert_eq!(drafted("GLOBEX PAYROLL", "").asked(), ["ACME PAYROLL"]);
    drafted("GLOBEX PAYROLL", "omit rest").fails("ACME PAYROLL");
    drafted("GLOBEX PAYROLL", "keep ACME PAYROLL").judge(&[&own], &[]);
    drafted("GLOBEX PAYROLL", "set memo.take=ACME*|GLOBEX*").judge(&[&own], &[]);
    drafted("ACME PAYROLL", "").judge(&[&own], &[]);
}

#[test]
fn words_in_the_example_of_a_value_are_asked_about() {
    let said = "date day=2026-12-19 Acme; set day.from=2026-01-01; set day.utc_offset=+00:00";
    let pages = [r#"[{"on":"2026-12-19 Acme"}]"#, "[]"];
    assert_eq!(draft(JSON, &pages, &format!("{said}; keep on")).asked(), ["2026-12-31 Acme"]);
}

#[test]
fn a_header_that_only_one_customer_gets_is_asked_about() {
    let heads = [head(&format!("{JSON}\r\nX-Acme-Staff: yes")), head(JSON)];
    let bodies: &[&[u8]] = &[br#"{"n":"Ann"}"#, br#"{"n":"Bob"}"#];
    assert_eq!(
        draft_responses(ONE_REQUEST, &heads, &[bodies], "name holder=Ann; free rest").asked(),
        ["X-Acme-Staff"]
    );
}
