//! Every row that a prover could pick in the samples is one that the author meant.

use blindnotary_shape::Page;
use blindnotary_template::Template;
use serde_json::json;

use crate::{JSON, Outcome, draft, draft_file, head};

const FUNDS: &str = "amount funds=6000.50; set funds.at_least=5000";
const DEBT: &str = "amount debt=120.50; set debt.sum_at_most=1000; set debt.end=fewer_than:50";

/// Two customers' pages. In `layout`, `@` is the balance that is pointed at.
fn samples(layout: &str) -> [String; 2] {
    ["6000.50", "70.50"].map(|sum| layout.replace('@', sum))
}

#[test]
fn a_key_that_may_tell_the_kind_is_put_to_the_author() {
    let ann = &json!({"checking": {"sum": "6000.50"}, "loan": {"sum": "300.00"}}).to_string();
    let bob = &json!({"savings": {"sum": "70.50"}}).to_string();
    draft(JSON, &[ann, bob], &format!("{FUNDS}; free rest")).doubts("keys", "loan");
}

#[test]
fn a_word_in_another_row_than_its_amount_is_refused_or_asked_about() {
    let said = format!("{FUNDS}; word kind=Checking; free rest");
    let [ann, bob] = &samples(r#"{"kinds":[{"id":1,"kind":"Checking"}],"sums":[{"id":1,"sum":"@"}]}"#);
    draft(JSON, &[ann, bob], &said).doubts("kind.apart", "");
}

#[test]
fn a_lower_bound_on_all_rows_needs_a_row() {
    let page = |sums: &[&str]| {
        json!(Vec::from_iter(sums.iter().map(|sum| json!({"id": 1, "sum": sum})))).to_string()
    };
    let said =
        format!("{FUNDS}; set funds.at_most=9000; set funds.end=fewer_than:9; free rest; free funds.unread");
    draft(JSON, &[&page(&["6000.50"]), &page(&["70.50"])], &said).judge(&[&page(&["5000"])], &[&page(&[])]);
}

#[test]
fn a_limit_takes_every_row_of_an_outer_list_but_those_that_a_word_leaves_out() {
    let page = |sums: &[&str]| {
        let group = |kind: &str, sum: &str| json!({"kind": kind, "accounts": [{"no": 1, "sum": sum}]});
        json!(Vec::from_iter(sums.iter().map(|sum| group("loans", sum)).chain([group("savings", "8000.00")])))
            .to_string()
    };
    let drafted = |said: &str| {
        draft(JSON, &[&page(&["120.50"]), &page(&["1.00"])], &format!("{DEBT}; word kind=loans; {said}"))
    };
    assert_eq!(drafted("free rest").asked(), ["kind.skip", "debt.end2"]);
    let said = "free rest; set kind.skip=savings; set debt.end2=fewer_than:9; free debt.unread";
    drafted(said).judge(&[], &[&page(&[])]);
    drafted(&format!("{said}; free debt.missing")).judge(&[&page(&[])], &["[]"]);
    drafted(&format!("{said}; set debt.least2=0")).judge(&["[]"], &[]);
    drafted("free rest; set kind.skip=savings; set debt.end2=fewer_than:9; free debt.unread")
        .judge(&[&page(&["1.00", "999.00"])], &[&page(&["1.00", "9000.00"])]);
}

#[test]
fn an_upper_limit_on_debts_that_are_below_zero_is_put_to_the_author() {
    let page = |sums: &[&str]| {
        json!(Vec::from_iter((1..).zip(sums).map(|(id, sum)| json!({"id": id, "sum": sum})))).to_string()
    };
    let drafted = |bound: &str| {
        let said =
            format!("id no=1; amount debt=-120.50; set debt.{bound}; set debt.end=fewer_than:9; free rest");
        draft(JSON, &[&page(&["-120.50"]), &page(&["-1.00"])], &said)
    };
    drafted("sum_at_most=1000").doubts("debt.below_zero", "");
    drafted("sum_at_least=-1000").judge(&[&page(&["-1.00", "-999.00"])], &[&page(&["-1.00", "-9000.00"])]);
}

#[test]
fn one_amount_may_be_on_any_of_several_pages() {
    let page = |owner: &str, sum: &str| json!({"owner": owner, "rows": [{"id": 1, "sum": sum}]}).to_string();
    let file = r#"{"version": 3, "requests": [{"url": "https://bank.example/?p={{page}}", "pages": 3}]}"#;
    let said = format!("{FUNDS}; id owner=c-12; link owner; set owner.pattern=c-[0-9]+; free rest");
    let outcome = draft_file(
        file,
        JSON,
        &[&[page("c-12", "6000.50").as_bytes(), page("c-34", "1.00").as_bytes()]],
        &said,
    );
    let Outcome::Wrote(text) = outcome else { panic!("{outcome:?}") };
    let (head, bodies) = (head(JSON), [page("c-56", "1.00"), page("c-56", "9000.00")]);
    let pages =
        Vec::from_iter(bodies.iter().map(|it| Page { head: &head[..], body: it.as_bytes(), cursor: b"" }));
    Template::parse(&text).unwrap().shape().unwrap().pick(&[pages]).unwrap();
}

#[test]
fn deposits_that_would_cancel_debts_are_put_to_the_author() {
    let page =
        |sum: &str| json!([{"kind": "loan", "sum": sum}, {"kind": "savings", "sum": "-10.25"}]).to_string();
    draft(JSON, &[&page("120.50"), &page("7.10")], &format!("{DEBT}; free rest"))
        .doubts("debt.offset", "-10.25");
}
