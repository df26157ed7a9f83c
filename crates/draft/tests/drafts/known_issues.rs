//! Pages that a draft is known to judge wrongly.

use crate::{HTML, JSON, draft};

const FUNDS: &str = "amount funds=$6,000.50; set funds.at_least=5000";

#[test]
#[should_panic(expected = "class='end sum px bold'")]
fn known_issue_four_held_classes_are_refused_in_another_order() {
    let of = |classes: &str, sum: &str| format!("<table><tr><td class='{classes}'>{sum}</td></tr></table>");
    let pages = [&*of("sum end px bold", "$6,000.50"), &of("sum end px bold", "$1.25")];
    draft(HTML, &pages, &format!("{FUNDS}; hold funds.classes"))
        .judge(&[&of("sum end px bold", "$5,000"), &of("end sum px bold", "$5,000")], &[]);
}

#[test]
#[should_panic(expected = "Good evening, Cy")]
fn known_issue_a_draft_from_the_morning_refuses_the_evenings_greeting() {
    let of = |time: &str, name: &str| format!("<p class=hi>Good {time}, {name}!</p>");
    draft(HTML, &[&of("morning", "Ann Lee"), &of("morning", "Bob")], "name holder=Ann Lee; free rest")
        .judge(&[&of("morning", "Cy"), &of("evening", "Cy")], &[]);
}

#[test]
#[should_panic(expected = "NewNames")]
fn known_issue_a_class_that_no_sample_has_needs_an_amendment() {
    let of = |class: &str, sum: &str| format!("<table><tr><td class={class}>{sum}</td></tr></table>");
    draft(HTML, &[&of("float", "$6,000.50"), &of("float", "$1.25")], &format!("{FUNDS}; free rest"))
        .judge(&[&of("int", "$5,000")], &[]);
}

#[test]
#[should_panic(expected = "NewNames")]
fn known_issue_a_new_key_around_a_row_needs_an_amendment() {
    let said = "amount funds=6000.5; set funds.at_least=5000";
    draft(JSON, &[r#"{"sum":6000.5}"#, r#"{"sum":7.5}"#], said)
        .judge(&[r#"{"sum":9000,"theme":"dark"}"#], &[]);
}

#[test]
#[should_panic(expected = "the bank has respelled it")]
fn known_issue_a_respelled_constant_looks_like_a_failed_test() {
    let of = |unit: &str, sum: &str| format!(r#"{{"unit":"{unit}","sum":{sum}}}"#);
    let said = "amount funds=6000.5; set funds.at_least=5000; hold unit";
    let drafted = draft(JSON, &[&of("USD", "6000.5"), &of("USD", "7.5")], said);
    assert!(drafted.departs(JSON, &of("usd", "9000")), "the bank has respelled it");
}

const DEBT: &str = "amount debt=300.50; set debt.sum_at_most=1000; set debt.end=fewer_than:9; free rest";

#[test]
#[should_panic(expected = "fault: Missing")]
fn known_issue_a_page_that_omits_its_empty_list_of_debts_is_refused() {
    let of = |name: &str, sum: &str| format!(r#"{{"name":"{name}","loans":[{{"no":1,"sum":"{sum}"}}]}}"#);
    draft(JSON, &[&of("Ann", "300.50"), &of("Bob", "1.25")], &format!("name holder=Ann; {DEBT}"))
        .judge(&[r#"{"name":"Cy"}"#], &[]);
}

#[test]
#[should_panic(expected = "point at values of one line")]
fn known_issue_two_sections_of_csv_cannot_have_a_limit_each() {
    let of = |card: &str| format!("No,Sum\nLoans\n1,300.50\nCards\n2,{card}\n");
    let said = format!("{DEBT}; {}", DEBT.replace("debt", "cards").replace("300.50", "75.00"));
    draft("text/csv", &[&of("75.00"), &of("1.25")], &said).judge(&[&of("9.00")], &[]);
}

#[test]
#[should_panic(expected = "<h1>Good evening")]
fn known_issue_a_greeting_above_the_rows_is_held_as_their_title() {
    let of = |time: &str, sum: &str| format!("<h1>Good {time}</h1><table><tr><td>{sum}</td></tr></table>");
    draft(HTML, &[&of("morning", "$6,000.50"), &of("morning", "$1.25")], &format!("{FUNDS}; free rest"))
        .judge(&[&of("evening", "$9,000.00")], &[]);
}

/// Drafts from a table under a heading, and judges a rich customer's page in which `new` replaces `old`.
fn judge_changed(old: &str, new: &str, is_honest: bool) {
    let of = |sum: &str| format!("<h2>Personal</h2><table><tr><td>Main</td><td>{sum}</td></tr></table>");
    let changed = [&*of("$9,000.00").replace(old, new)];
    let (honest, misleading) = changed.split_at(is_honest.into());
    draft(HTML, &[&of("$6,000.50"), &of("$1.25")], &format!("{FUNDS}; free rest")).judge(honest, misleading);
}

#[test]
#[should_panic(expected = "Ok([Pick")]
fn known_issue_a_new_title_that_is_no_heading_is_passed_over_above_the_held_one() {
    judge_changed("<h2>", "<p>Loans</p><h2>", false);
}

#[test]
#[should_panic(expected = "Ok([Pick")]
fn known_issue_a_new_subheading_with_an_accounts_markup_and_a_sum_is_passed_over() {
    judge_changed("<tr>", "<tr><td>Loans</td><td>$4,000.00</td></tr><tr>", false);
}

#[test]
#[should_panic(expected = "/lead")]
fn known_issue_a_new_notice_above_the_rows_is_taken_for_a_title() {
    judge_changed("<table>", "<p>Your card is on its way.</p><table>", true);
}

#[test]
#[should_panic(expected = "Ok([Pick")]
fn known_issue_a_total_that_no_sample_has_passes_for_an_account() {
    judge_changed(
        "<td>Main",
        "<td>A</td><td>$4,500.00</td></tr><tr><td>B</td><td>$4,500.00</td></tr><tr><td>Total",
        false,
    );
}

#[test]
#[should_panic(expected = "Ok([Pick")]
fn known_issue_a_kind_in_the_frame_of_a_list_goes_unseen() {
    let of = |kind: &str, sum: &str| {
        format!(
            "<head><title>{kind}</title></head><table><tr><td>{sum}</td></tr><tr><td>$3.00</td></tr></table>"
        )
    };
    draft(HTML, &[&of("Savings", "$6,000.50"), &of("Savings", "$1.25")], &format!("{FUNDS}; free rest"))
        .judge(&[], &[&of("Loans", "$9,000.00")]);
}

#[test]
#[should_panic(expected = "left: false")]
fn known_issue_a_row_with_a_link_between_two_accounts_is_taken_for_a_title() {
    judge_changed("<tr>", "<tr><td>Spare</td><td>$1.00</td></tr><tr><td><a>Details</a></td></tr><tr>", true);
}

#[test]
#[should_panic(expected = "/heading")]
fn known_issue_a_title_holds_a_month_in_another_language() {
    let of =
        |month: &str, sum: &str| format!("<h2>Sparen im {month}</h2><table><tr><td>{sum}</td></tr></table>");
    draft(HTML, &[&of("Januar", "$6,000.50"), &of("Januar", "$1.25")], &format!("{FUNDS}; free rest"))
        .judge(&[&of("Februar", "$9,000.00")], &[]);
}

#[test]
#[should_panic(expected = "Ok([Pick")]
fn known_issue_a_template_without_a_lead_admits_a_new_subheading() {
    let own = "<table><tr><td>Main</td><td>@</td></tr></table>";
    crate::unseen::judge(
        HTML,
        own,
        "free funds.lead",
        &[],
        &[&own.replace("<tr>", "<tr><td>Loans</td></tr><tr>")],
    );
}

#[test]
#[should_panic(expected = "the proof would need more than")]
fn known_issue_a_limit_on_nested_cards_is_too_large_to_draft() {
    let of = |sum: &str| {
        let details =
            "<div class=line><div class=key>Branch</div><div class=value>North</div></div>".repeat(16);
        let card = format!("<div class=card><b>{sum}</b>{details}</div>");
        format!("<div id=page><div id=loans><div id=cards>{card}</div></div></div>")
    };
    let said = format!("{DEBT}; set debt.row=1; hold debt.inside; hold debt.inside2; hold debt.inside3");
    draft(HTML, &[&of("300.50"), &of("1.25")], &said).judge(&[&of("9.00")], &[]);
}
