//! Every answer has the effect that its author meant, or is an error.

use serde_json::{Value, json};

use crate::{JSON, Outcome, draft, draft_file};

const FUNDS: &str = "amount funds=6000.50; set funds.at_least=5000";

#[test]
fn a_key_or_a_title_is_not_the_name_of_an_answer() {
    let json = |sum: &str| json!({"accounts": [{"type": "checking", "sum": sum}]}).to_string();
    let (page, bare, listed) = (&json, "type", "accounts.type");
    let drafted = |said: String| {
        draft(JSON, &[&page("6000.50"), &page("7.50")], &format!("{FUNDS}; {said}; free rest"))
    };
    for said in
        [format!("hold {bare}"), format!("free {bare}"), format!("set {bare}=x"), format!("omit {listed}")]
    {
        drafted(said).fails("nothing is called");
    }
    drafted("hold funds.at_least".to_owned()).fails("nothing is called");
    drafted(format!("hold {listed}")).judge(&[&page("9000")], &[&page("9000").replace("checking", "loan")]);
}

#[test]
fn a_hold_that_lets_a_spoiled_sample_pass_is_an_error() {
    let pages = ["6000.50", "7.50"].map(|sum| format!(r#"{{"kind":"Checking","sum":"{sum}"}}"#));
    let holding = |text: &str| draft(JSON, &[&pages[0], &pages[1]], &format!("{FUNDS}; hold kind={text}"));
    holding("{any}").fails("holding kind has no effect");
    holding("Checking").judge(&[&pages[0]], &[&pages[0].replace("Checking", "Loan")]);
}

#[test]
fn answers_that_refuse_the_row_pointed_at_are_an_error() {
    let pages = ["6000.50", "7.50"]
        .map(|sum| format!(r#"[{{"kind":"Checking","sum":"{sum}"}},{{"kind":"Loan","sum":"1.00"}}]"#));
    draft(JSON, &[&pages[0], &pages[1]], &format!("{FUNDS}; hold kind=Loan; free rest"))
        .fails("in which you point at funds");
}

#[test]
fn freeing_the_keys_of_rows_frees_no_key_inside_them() {
    let page = |id: &str, sum: &str, limit: &str| {
        json!({"accounts": {id: {"sum": sum, "limit": limit}}}).to_string()
    };
    let pages = [&*page("1001", "6000.50", "1.00"), &page("2002", "7.50", "1.00")];
    draft(JSON, &pages, &format!("{FUNDS}; free accounts.keys; free accounts.limit"))
        .judge(&[&page("3003", "9000", "0")], &[&page("3003", "0", "9000")]);
}

#[test]
fn a_lists_flag_is_held_as_the_last_page_has_it() {
    let page = |owner: &str| {
        json!({"owner": owner, "loans": [{"id": 1, "owed": "10.50"}], "more": true, "next": "n2"}).to_string()
    };
    let pages = [page("c-11"), page("c-22")];
    let paging = json!({"most": 6, "cursor": "next", "url": "https://bank.example/?after={{next}}"});
    let request = json!({"url": "https://bank.example/", "pages": paging, "no_uploads": true});
    let file = json!({"version": 3, "requests": [request]}).to_string();
    let debt =
        "amount debt=10.50; set debt.sum_at_most=99; set debt.end=flag:/more; free rest; free debt.unread";
    let holding = |flag: &str| {
        let said = format!(
            "id owner=c-11; link owner; set owner.pattern=c-[0-9]+; id next=n2; {debt}; free debt.moved; hold {flag}"
        );
        draft_file(&file, JSON, &[&pages.each_ref().map(String::as_bytes)], &said)
    };
    for flag in ["more", "more=false"] {
        let outcome = holding(flag);
        let Outcome::Wrote(text) = outcome else { panic!("{outcome:?}") };
        assert_eq!(text.parse::<Value>().unwrap()["requests"][0]["json"]["more"], false);
    }
    holding("more=true").fails("ends on a page that has a cursor");
    draft(JSON, &[&pages[0], &pages[1]], &format!("{debt}; hold more")).fails("may go on");
}

#[test]
fn a_value_in_two_requests_pages_is_asked_about() {
    let file = r#"{"version": 3, "requests": [{"url": "https://bank.example/me"}, {"url": "https://bank.example/a"}]}"#;
    let pages = |key: &str| {
        [("c-12", "6000.50"), ("c-34", "7.50")].map(|it| json!({"id": it.0, key: it.1}).to_string())
    };
    let [me, accounts] = [pages("assets"), pages("checking")];
    let bodies = [&me, &accounts].map(|pages| pages.each_ref().map(String::as_bytes));
    let drafted = |answer: &str| {
        let said = format!("{FUNDS}; id owner=c-12; link owner; set owner.pattern=c-[0-9]+{answer}");
        draft_file(file, JSON, &[&bodies[0], &bodies[1]], &format!("{said}; free rest"))
    };
    assert_eq!(drafted("").asked(), ["funds.request"]);
    for (request, key) in [(1, "assets"), (2, "checking")] {
        let Outcome::Wrote(text) = drafted(&format!("; set funds.request={request}")) else {
            panic!("no draft")
        };
        assert!(text.contains(&format!(r#""{key}": "{{funds}}""#)), "{text}");
    }
}

#[test]
fn text_around_a_number_is_a_currency_or_is_asked_about() {
    let page = |form: &str, number: &str| json!({"sum": form.replace('#', number)}).to_string();
    let drafted = |form: &str, answer: &str| {
        let said =
            format!("amount funds={}; set funds.at_least=-2000{answer}", form.replace('#', "1,120.50"));
        draft(JSON, &[&page(form, "1,120.50"), &page(form, "310.00")], &said)
    };
    for (debit, credit) in
        [("#-", "#"), ("–#", "#"), ("# DR", "#"), ("($#)", "$#"), ("USD # D", "USD #"), ("# DBT", "#")]
    {
        assert_eq!(drafted(debit, "").asked(), ["funds.sign"], "{debit}");
        drafted(debit, "; set funds.sign=2")
            .judge(&[&page(debit, "2,000.00"), &page(credit, "9,000.00")], &[&page(debit, "9,000.00")]);
    }
    for form in ["US$#", "# kr", "# zł", "MXN #", "₹#"] {
        drafted(form, "; free funds.above_zero")
            .judge(&[&page(form, "9,000.00")], &[&page(form, "-9,000.00")]);
    }
}

#[test]
fn a_sign_that_the_author_left_out_of_the_value_is_asked_about() {
    for form in ["#-", "-$#", "(#)"] {
        let page = |number: &str| format!("<html><p>{}</p></html>", form.replace('#', number));
        let drafted = |answer: &str| {
            draft(crate::HTML, &[&page("6000.50"), &page("7.50")], &format!("{FUNDS}{answer}"))
        };
        assert_eq!(drafted("").asked(), ["funds.sign"]);
        drafted("; set funds.sign=2").fails("with its sign");
    }
}
