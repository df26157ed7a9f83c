//! A sign that no sample has, just outside the amount's own element.

use crate::{HTML, draft, unseen::judge};

fn table(cell: &str) -> String {
    format!("<table><tr><td>Main</td><td>{cell}</td></tr></table>")
}

#[test]
fn a_free_text_on_the_amounts_line_hides_no_sign() {
    for cell in [
        "Balance: ^<b>@</b>",
        "Balance ^<b><i>@</i></b>",
        "<b>@</b>^ as of today",
        "<span>^€</span><b>@</b>",
        "<span>Checking 1234: ^</span><b>@</b>",
        "Balance: ^<i>US</i><b>@</b>",
    ] {
        let [own, overdrawn] = &["", "-"].map(|sign| table(&cell.replace('^', sign)));
        judge(HTML, own, "", &[&own.replace("Checking 1234", "Rainy day - 2")], &[overdrawn]);
        judge(HTML, own, "free funds.minus", &[overdrawn], &[]);
    }
    let own = &table("<span>Checking</span> <b>@</b>");
    judge(HTML, own, "", &[&own.replace("Checking", "Rainy day")], &[]);
}

#[test]
fn a_currency_that_the_author_left_out_hides_no_sign() {
    let of = |sign: &str, sum: &str| table(&format!("Balance: {sign}<b>${sum}</b>"));
    let said = "amount funds=6,000.50; set funds.at_least=5000; free rest";
    draft(HTML, &[&of("", "6,000.50"), &of("", "1.25")], said)
        .judge(&[&of("", "9,000.00")], &[&of("-", "9,000.00")]);
}

#[test]
fn a_nickname_that_touches_the_amount_is_put_to_the_author_unless_a_sample_shows_the_sign() {
    let said = "amount funds=$6,000.50; set funds.at_least=5000; free rest";
    let drafted = |other: &str| draft(HTML, &[&table("Car <b>$6,000.50</b>"), &table(other)], said);
    drafted("Kids <b>$1.25</b>").doubts("funds.minus", "");
    drafted("Kids <b>-$1.25</b>").judge(&[&table("Home <b>$9,000.00</b>")], &[]);
}

#[test]
#[should_panic(expected = "Ok([Pick")]
fn known_issue_a_free_word_in_its_own_element_hides_a_sign() {
    let own = &table("<span>Balance</span><b>@</b>");
    judge(HTML, own, "", &[], &[&own.replace("Balance", "Balance -")]);
}
