//! Drafting a template anew loses nothing that it required, unless its author says so.

use serde_json::{Value, json};

use crate::{JSON, Outcome, draft_file};

fn file(mut request: Value) -> String {
    request["url"] = "https://bank.example/".into();
    let fields =
        json!({"tx": {"type": "id"}, "pay": {"type": "amount", "like": "1234.56", "at_least": "2000"}});
    json!({"version": 3, "requests": [request], "fields": fields}).to_string()
}

fn redraft(request: Value, content_type: &str, page: &str, said: &str) -> Outcome {
    let other = page.replace("2500", "2600");
    let said = format!("id tx=t1; amount pay=2500.00; free rest; {said}");
    draft_file(&file(request), content_type, &[&[page.as_bytes(), other.as_bytes()]], &said)
}

fn payments(sums: &[&str]) -> String {
    Value::from_iter(
        (1..).zip(sums).map(|(id, sum)| json!({"id": format!("t{id}"), "kind": "PAY", "sum": sum})),
    )
    .to_string()
}

#[test]
fn a_list_keeps_the_rows_that_it_needed() {
    let three = &payments(&["2500.00", "2100.00", "2200.00"]);
    for (list, misleading) in [
        (json!({"take": "some", "least": 3, "most": 3, "distinct": "tx"}), payments(&["2500.00"])),
        (json!({"take": "all", "most": 8, "end": {"fewer_than": 9}}), payments(&["2500.00", "-90000.00"])),
    ] {
        let request = json!({"json": [{"id": "{tx}", "kind": "{any}", "sum": "{pay}"}], "lists": {"": list}});
        redraft(request, JSON, three, "free pay.headings").judge(&[three], &[&misleading]);
    }
}

#[test]
fn a_held_header_stays_held() {
    let request = json!({"head": {"X-Currency": ["USD"]}});
    redraft(request, JSON, &payments(&["2500.00"]), "").fails("X-Currency");
}

#[test]
fn a_value_that_was_held_is_freed_only_by_name() {
    let json =
        json!({"json": [{"id": "{tx}", "kind": "PAY", "sum": "{pay}"}], "lists": {"": {"take": "one"}}});
    let page = &payments(&["2500.00"]);
    let with = |said: &str| redraft(json.clone(), JSON, page, said);
    let refund = &page.replace("PAY", "REFUND");
    assert_eq!(with("").asked(), ["dropped"]);
    with("hold kind").judge(&[page], &[refund]);
    with("hold kind=PAY|WAGE").judge(&[page], &[refund]);
    with("free dropped").judge(&[refund], &[]);
}
