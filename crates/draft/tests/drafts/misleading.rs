//! Pages that have a fitting value in a field's place, where it means something else.

use serde_json::{Value, json};

use crate::{JSON, Outcome, draft};

const FUNDS: &str = "amount funds=6000.5; set funds.at_least=5000";

#[test]
fn an_item_that_only_its_position_explains_is_a_row_only_on_the_authors_word() {
    for (list, questions) in [
        (r#"["a",SUM,LIMIT]"#, &["funds.list1"][..]),
        (r#"[{"v":SUM},{"v":LIMIT}]"#, &["funds.list2"]),
        ("[[SUM],[LIMIT]]", &["funds.list2", "funds.list1"]),
    ] {
        let page = |sum, limit| list.replace("SUM", sum).replace("LIMIT", limit);
        let pages = [&*page("6000.5", "50"), &page("7.5", "60")];
        assert_eq!(draft(JSON, &pages, &format!("{FUNDS}; free rest")).asked(), questions);
        let answering = |answer: u8| {
            let answers = String::from_iter(questions.iter().map(|name| format!("; set {name}={answer}")));
            let headings = if answer == 2 { "; free funds.headings" } else { "" };
            draft(JSON, &pages, &format!("{FUNDS}; free rest{answers}{headings}"))
        };
        let [first, second] = [page("9000", "0"), page("0", "9000")];
        answering(1).judge(&[&first], &[&second]);
        answering(2).judge(&[&first, &second], &[pages[1]]);
    }
    draft(JSON, &["[6000.5,50]", "[7.5]"], &format!("{FUNDS}; set funds.list1=1")).fails("of one length");
}

#[test]
fn a_table_of_arrays_gives_any_row_and_only_one_column() {
    let pages = [r#"[["a",1,2],["b",6000.5,50]]"#, r#"[["c",7.5,60]]"#];
    draft(JSON, &pages, &format!("{FUNDS}; set funds.list2=2; set funds.list1=1; free rest"))
        .judge(&[r#"[["d",0,0],["e",0,0],["f",9000,0]]"#], &[r#"[["d",0,9000]]"#]);
}

#[test]
fn held_columns_of_json_cannot_change_places() {
    for columns in [
        json!(["account", "balance", "limit"]),
        json!([101, 205, 310]),
        json!([["account", "text"], ["balance", "money"], ["limit", "money"]]),
        json!(["account", "balance", "limit", "rate", "term", "start", "end"]),
    ] {
        let page = |columns: &Value, sum: f64| json!({"columns": columns, "row": ["a", sum, 50]}).to_string();
        let mut moved = columns.clone();
        moved.as_array_mut().unwrap().swap(1, 2);
        let pages = [&*page(&columns, 6000.5), &page(&columns, 7.5)];
        assert!(draft(JSON, &pages, FUNDS).asked().contains(&"columns"));
        draft(JSON, &pages, &format!("{FUNDS}; set funds.list1=1; hold columns; free rest"))
            .judge(&[&page(&columns, 9000.5)], &[&page(&moved, 9000.5)]);
    }
}

#[test]
fn a_period_that_equals_the_number_of_rows_is_asked_about_and_held() {
    let page = |months: u32, sum: u32| {
        let rows = Vec::from_iter((0..months).map(|at| json!({"id": format!("t{at}"), "sum": sum})));
        json!({"months": months, "rows": rows}).to_string()
    };
    let pages = [&*page(3, 4000), &page(3, 10)];
    let said = "id tx=t0; amount pay=4000; set pay.like=1234; set pay.sum_at_least=9000; free pay.headings";
    assert_eq!(draft(JSON, &pages, said).asked(), ["months"]);
    draft(JSON, &pages, &format!("{said}; hold months")).judge(&[&page(3, 3000)], &[&page(12, 800)]);
}

/// Nuxt keeps all values in one array, stores equal ones once, and names them by their index.
fn payload(names: [u8; 3], values: Value) -> String {
    let names = json!({"name": 1, "pending": names[0], "balance": names[1], "limit": names[2]});
    let items = Value::from_iter([names].into_iter().chain(values.as_array().unwrap().clone()));
    items.to_string()
}

fn usual_payload(name: &str, sum: f64) -> String {
    payload([2, 3, 4], json!([name, 20, sum, 9000]))
}

/// A draft by an author who says `of_indices` about the object that has them.
fn by_index(of_indices: &str) -> Outcome {
    let pages = [&*usual_payload("Ann", 6000.5), &usual_payload("Bob", 7.5)];
    draft(JSON, &pages, &format!("{FUNDS}; set funds.list1=1; {of_indices} 0; free rest"))
}

fn assert_takes_no_limit(drafted: &Outcome) {
    let limits = [payload([2, 2, 3], json!(["Cy", 0, 9000])), payload([4, 2, 3], json!(["Cy", 0, 9000, 20]))];
    drafted.judge(&[&usual_payload("Cy", 5000.5)], &[&usual_payload("Cy", 0.5), &limits[0], &limits[1]]);
}

#[test]
fn a_limit_at_the_index_of_the_authors_balance_is_no_balance() {
    assert_takes_no_limit(&by_index("hold"));
}

#[test]
fn a_limit_is_no_balance_though_the_author_frees_the_indices() {
    by_index("free").fails("must be held");
    let said = format!("{FUNDS}; set funds.list1=1; free rest");
    assert_takes_no_limit(&draft(JSON, &[&usual_payload("Ann", 6000.5), &usual_payload("Bob", 7.5)], &said));
    let moved = payload([4, 2, 3], json!(["Bob", 7.5, 9000, 20]));
    draft(JSON, &[&usual_payload("Ann", 6000.5), &moved], &said).fails("differs between customers");

    let page = |[own, loan]: [u8; 2], sum: f64| {
        json!([{"own": own, "loan": loan}, {"sum": 2}, sum, {"sum": 4}, 0, {"seen": sum / 7.0}]).to_string()
    };
    draft(JSON, &[&page([1, 3], 6000.5), &page([1, 3], 7.5)], &said)
        .judge(&[&page([1, 3], 9000.5)], &[&page([3, 1], 9000.5)]);
}

#[test]
fn items_that_nothing_held_tells_apart_are_rows_only_on_the_authors_word() {
    let page = |sum: f64, limit: f64| {
        json!([sum, limit].map(|it| json!({"v": it, "f": format!("${it}"), "unit": "USD"}))).to_string()
    };
    let pages = [&*page(6000.5, 50.0), &page(7.5, 60.0)];
    let [first, second] = [page(9000.0, 0.0), page(0.0, 9000.0)];
    for unit in ["free unit", "hold unit", "hold unit=EUR|US*"] {
        let drafted = |answer: &str| draft(JSON, &pages, &format!("{FUNDS}; {unit}; free rest{answer}"));
        assert_eq!(drafted("").asked(), ["funds.list2"]);
        drafted("; set funds.list2=2").judge(&[&first, &second], &[pages[1]]);
    }
    draft(JSON, &pages, &format!("{FUNDS}; free rest; set funds.list2=1")).judge(&[&first], &[&second]);
}

/// Equal values are stored once, which moves the later ones.
#[test]
#[should_panic(expected = r#""Cy",9000,20]"#)]
fn known_issue_held_indices_refuse_a_customer_with_two_equal_values() {
    by_index("hold").judge(&[&payload([2, 2, 3], json!(["Cy", 9000, 20]))], &[]);
}
