//! Drafting a template anew loses nothing that it required, unless its author says so.

use serde_json::{Value, json};

use crate::{HTML, JSON, Outcome, draft_file};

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
        redraft(request, JSON, three, "").judge(&[three], &[&misleading]);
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
    let html = json!({"markup": [{"row": "<tr><td>{tx}</td><td>PAY</td><td>{pay}</td></tr>"}]});
    for (request, content_type, page, name) in [
        (json, JSON, &*payments(&["2500.00"]), "kind"),
        (html, HTML, "<tr><td>t1</td><td>PAY</td><td>2500.00</td></tr>", "pay.text2"),
    ] {
        let with = |said: &str| redraft(request.clone(), content_type, page, said);
        let refund = &page.replace("PAY", "REFUND");
        assert_eq!(with("").asked(), ["dropped"]);
        with(&format!("hold {name}")).judge(&[page], &[refund]);
        with(&format!("hold {name}=PAY|WAGE")).judge(&[page], &[refund]);
        with("free dropped").judge(&[refund], &[]);
    }
}

#[test]
fn a_cell_that_was_held_to_be_empty_is_freed_only_by_name() {
    let html = json!({"markup": [{"row": "<tr><td>{tx}</td><td></td><td>{pay}</td></tr>"}]});
    let csv = json!({"csv": {"columns": ["Id", "Sign", "Sum"], "row": ["{tx}", "", "{pay}"]}});
    for (request, content_type, page, name) in [
        (html, HTML, "<tr><td>t1</td><td></td><td>2500.00</td></tr>", "pay.text2"),
        (csv, "text/csv", "Id,Sign,Sum\nt1,,2500.00\n", "column2"),
    ] {
        assert_eq!(redraft(request.clone(), content_type, page, "").asked(), ["dropped"]);
        redraft(request, content_type, page, &format!("hold {name}")).judge(&[page], &[]);
    }
}

#[test]
fn a_held_symbol_or_a_word_of_the_titles_is_freed_only_by_name() {
    for sign in ["CR", "+", "€"] {
        let request = json!({"csv": {"columns": ["Id", "CR/DR", "Sum"], "row": ["{tx}", sign, "{pay}"]}});
        let page = &format!("Id,CR/DR,Sum\nt1,{sign},2500.00\n");
        assert_eq!(redraft(request.clone(), "text/csv", page, "").asked(), ["dropped"]);
        redraft(request, "text/csv", page, "hold column2").judge(&[page], &[]);
    }
}
