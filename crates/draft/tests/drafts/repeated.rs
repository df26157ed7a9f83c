//! Drafts from pages that have a value in several places.

use serde_json::{Value, json};

use crate::{HTML, JSON, draft};

/// A list in which each row names the customer.
fn list(name: &str, rows: &[(&str, &str, u32)]) -> String {
    let customer = json!({"id": name.to_uppercase(), "name": name});
    let rows = rows
        .iter()
        .map(|(kind, day, sum)| json!({"kind": kind, "day": day, "sum": sum, "customer": customer}));
    Value::from_iter(rows).to_string()
}

const FEE: (&str, &str, u32) = ("FEE", "2026-10-23", 7);
const FIRST: (&str, &str, u32) = ("SALARY", "2026-10-23", 5000);
const SECOND: (&str, &str, u32) = ("SALARY", "2026-11-23", 5000);

#[test]
fn a_name_in_every_row_is_taken_from_the_row_of_the_amount() {
    let said = "name holder=Ann; amount pay=5000; set pay.like=1234; set pay.at_least=5000; hold kind; free pay.headings; free rest";
    draft(JSON, &[&list("Ann", &[FEE, FIRST]), &list("Bob", &[FIRST, FEE])], said).judge(
        &[&list("Eve", &[SECOND]), &list("Eve", &[FEE, FEE, FIRST])],
        &[&list("Eve", &[FEE, ("GIFT", "2026-10-23", 9000)])],
    );
}

#[test]
fn values_that_each_stand_in_several_rows_mean_the_row_that_has_them_all() {
    let said = "name holder=Ann; id owner=ANN; link owner; set owner.pattern=[A-Z]{3}; date day=2026-10-23; \
                word kind=SALARY; amount pay=5000; set pay.like=1234; set day.from=2026-10-01; \
                set pay.sum_at_least=9000; free owner.placeholder; free pay.headings; free rest";
    draft(JSON, &[&list("Ann", &[FEE, SECOND, FIRST]), &list("Bob", &[FIRST, FEE])], said).judge(
        &[&list("Eve", &[FIRST, SECOND])],
        &[&list("Eve", &[FIRST, FIRST]), &list("Eve", &[FEE, FIRST])],
    );
}

/// Each page has `{a}`, which must not count, and then the field `it` at `{b}`. The author's sample has both equal.
#[track_caller]
fn assert_asks_which(content_type: &str, layout: &str, [good, bad]: [&str; 2], said: &str, answer: u8) {
    let page = |a, b| layout.replace("{a}", a).replace("{b}", b);
    let pages = [&*page(good, good), &page(bad, good)];
    let said = format!("{said}; free rest");
    assert_eq!(draft(content_type, &pages, &said).asked(), ["it.where"]);
    draft(content_type, &pages, &format!("{said}; set it.where={answer}")).judge(&pages, &[&page(good, bad)]);
}

const CODES: [&str; 2] = ["SALARY", "GIFT"];
const CODE: &str = "word it=SALARY; amount pay=6000.50; set pay.at_least=5000";
const SUMS: [&str; 2] = ["6000.50", "7.25"];
const SUM: &str = "amount it=6000.50; set it.at_least=5000";

#[test]
fn equal_items_of_an_array_are_asked_about() {
    assert_asks_which(JSON, r#"["{a}","{b}",6000.50]"#, CODES, CODE, 2);
    assert_asks_which(JSON, r#"[{"v":"{a}","f":0},{"v":"{b}","f":0},{"v":6000.50}]"#, CODES, CODE, 2);
    assert_asks_which(JSON, "[{a},{b}]", SUMS, &format!("{SUM}; set it.list1=1"), 2);
}

#[test]
fn equal_amounts_in_inner_objects_of_two_rows_are_asked_about() {
    let layout = r#"[{"type":"limit","sum":{"value":{a}}},{"type":"booked","sum":{"value":{b}}}]"#;
    assert_asks_which(JSON, layout, SUMS, &format!("{SUM}; hold type; free it.headings"), 2);
}

#[test]
fn equal_values_in_one_text_are_asked_about() {
    assert_asks_which(HTML, "<html>Limit: {a}, balance: {b}</html>", SUMS, SUM, 2);
}
