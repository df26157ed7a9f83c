//! Templates against the ways in which APIs say that a list is whole, goes on, or failed.
//!
//! In `paging.json`, `"ROWS"` stands for a list of rows and `"COUNT"` for its length. A page is honest if its name
//! starts with `whole`, and is then tried with several lengths.

use super::*;

#[test]
fn version_2_mostly_tells_a_whole_list_by_its_neighbours() {
    let apis: Vec<Value> = serde_json::from_str(include_str!("paging.json")).unwrap();
    let mut wrong = Vec::new();
    for api in &apis {
        let target = api["target"].as_str().unwrap();
        let request = json!({"url": format!("https://harbor.test{target}"), "neighbours": api["neighbours"],
            "fields": {"rows": {"select": api["select"], "all": true}}});
        for (name, page) in api["pages"].as_object().unwrap() {
            let passes = |rows: usize| {
                let list = Value::from(vec![api["row"].clone(); rows]).to_string();
                let body =
                    page.to_string().replace("\"ROWS\"", &list).replace("\"COUNT\"", &rows.to_string());
                Loan::new(json!({"version": 2, "requests": [request]}))
                    .fetch(get(target, "", &body))
                    .prove()
                    .is_ok()
            };
            if if name.starts_with("whole") { !(0..6).all(passes) } else { passes(5) } {
                wrong.push(format!("{}: {name}", api["name"].as_str().unwrap()));
            }
        }
    }
    // The first has links that the author never saw. The other needs `["self"]`.
    assert_eq!(wrong, ["Open Banking UK: whole_with_ends", "a list of links: more"]);
}

#[test]
fn a_borrower_whose_list_goes_on_is_told_so_and_not_that_they_have_too_little() {
    let refusal = |partial: bool, neighbours: Value, headers: &str, rest: Value| {
        let pay = json!({"select": "$.rows[?@.type=='PAY'].amount", "sum": true, "item": "/type", "at_least": "9000"});
        let mut request =
            json!({"url": "https://harbor.test/", "fields": {"pay": pay}, "neighbours": neighbours});
        request["fields"]["pay"]["partial"] = json!(partial);
        request["neighbours"]["/rows/*/type"] = json!(["PAY", "CARD"]);
        let mut body = rest;
        body["rows"] = json!([{"type": "PAY", "amount": 4000}]);
        let response = json_page(&body.to_string()).replacen("\r\n", &format!("\r\n{headers}"), 1);
        let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
        let error = loan.fetch((get("/", "", "").0, response)).prove().err().unwrap();
        (error.reason.unwrap(), error.to_string())
    };
    let count = json!({"count": "/rows"});
    for (neighbours, [paged, whole], cause) in [
        (
            json!({"/next": [null]}),
            [("", json!({"next": "/2"})), ("", json!({"next": null}))],
            "/next is none of",
        ),
        (json!({"/n": count}), [("", json!({"n": 3})), ("", json!({"n": 1}))], "/n isn't 1"),
        (json!({"header:x-n": count}), [("X-N: 3\r\n", json!({})), ("X-N: 1\r\n", json!({}))], "header:x-n"),
    ] {
        let (reason, words) = refusal(false, neighbours.clone(), paged.0, paged.1);
        assert!(reason == "neighbours" && words.contains(cause) && words.contains("may go on"), "{words}");
        let (reason, words) = refusal(false, neighbours, whole.0, whole.1);
        assert_eq!((reason, &*words), ("unmet", "pay: in total: the amount is less than 9000"));
    }
    let (reason, words) = refusal(true, json!({}), "", json!({}));
    assert!(
        reason == "next_page" && words.contains("on this page") && words.contains("may go on"),
        "{words}"
    );
}

#[test]
fn a_borrower_whose_pay_is_all_on_a_further_page_is_told_so() {
    let refusal = |next: Value| {
        let pay = json!({"select": "$.rows[?@.type=='PAY'].amount", "sum": true, "item": "/type", "at_least": "9000"});
        let neighbours = json!({"/next": [null], "/rows/*/type": ["PAY", "CARD"], "/rows/~others": "any"});
        let request =
            json!({"url": "https://harbor.test/", "fields": {"pay": pay}, "neighbours": neighbours});
        let body = json!({"rows": [{"type": "CARD", "amount": 40}], "next": next});
        let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
        loan.fetch(get("/", "", &body.to_string())).prove().err().unwrap().to_string()
    };
    assert!(refusal(json!("/2")).contains("may go on"));
    assert_eq!(refusal(json!(null)), "pay: it matches nothing in the page");
}
