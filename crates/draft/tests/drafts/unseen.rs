//! What no sample had can't be picked, though the author holds nothing.

use crate::{HTML, draft};

const FUNDS: &str = "amount funds=$6,000.50; set funds.at_least=5000; free rest";
const XML: &str = "text/xml";
const CSV: &str = "text/csv";

/// Drafts from two customers whose page is `own`, with a sum for `@`. A rich customer's pages are then judged.
#[track_caller]
pub fn judge(content_type: &str, own: &str, said: &str, honest: &[&str], misleading: &[&str]) {
    let samples = ["$6,000.50", "$1.25"].map(|sum| own.replace('@', sum));
    let drafted = draft(content_type, &[&samples[0], &samples[1]], &format!("{FUNDS}; {said}"));
    let [honest, misleading] = [&[honest, &[own]].concat()[..], misleading]
        .map(|pages| Vec::from_iter(pages.iter().map(|page| page.replace('@', "$9,000.00"))));
    let [honest, misleading] = [&honest, &misleading].map(|it| Vec::from_iter(it.iter().map(String::as_str)));
    drafted.judge(&honest, &misleading);
}

#[test]
fn no_other_section_counts_whatever_names_it() {
    for layout in [
        "<div><p>Savings</p><table>ROW</table></div>",
        "<h2>Savings</h2><table>ROW</table>",
        "<h2>Accounts</h2><div class=head><b class=title>Savings</b><a>+</a></div><table>ROW</table>",
        "<section><div class=title>Savings</div><p>As of today</p><table>ROW</table></section>",
        "<table><caption>Savings</caption>ROW</table>",
        "<table><tr><th>Savings</th></tr>ROW</table>",
        "<table><tr><th>Sum</th></tr><tr class=group><td>Savings</td></tr>ROW</table>",
        "<table><tr><th>Sum</th></tr><tr><td colspan=2>Savings</td></tr>ROW</table>",
        "<fieldset><legend>Savings</legend><h3>Accounts</h3><table>ROW</table></fieldset>",
        "<div id=Savings><table>ROW</table></div>",
        "<div class='panel Savings'><table>ROW</table></div>",
    ] {
        let own = layout.replace("ROW", "<tr><td>@</td></tr>");
        let loans = own.replace("Savings", "Loans");
        let (poor, indebted) = (own.replace('@', "$1.00"), loans.replace('@', "$1.00"));
        judge(HTML, &own, "", &[&(indebted + &own)], &[&loans, &(poor + &loans)]);
    }
}

#[test]
fn a_section_without_a_label_does_not_inherit_one() {
    let own = "<div class=panel><p>Savings</p><table><tr><td>@</td></tr></table></div>";
    judge(HTML, own, "", &[], &[&(own.replace('@', "$1.00") + &own.replace("<p>Savings</p>", ""))]);
}

#[test]
fn no_other_section_of_xml_counts() {
    for own in [
        "<r><group><label>Savings</label><list><sum>@</sum></list></group></r>",
        "<r><group><Summary>Savings</Summary><sum>@</sum></group></r>",
        "<r><group type='Savings'><list><sum>@</sum></list></group></r>",
    ] {
        judge(XML, own, "set funds.row=1", &[], &[&own.replace("Savings", "Loans")]);
    }
}

#[test]
fn a_titles_numbers_and_dates_may_change_and_its_author_may_free_it() {
    let of = |title: &str| format!("<h2>{title}</h2><table><tr><td>@</td></tr></table>");
    let own = &of("Savings (2) on Monday, 4 January 2027");
    judge(
        HTML,
        own,
        "free funds.unheld",
        &[&of("Savings (11) on Friday, 12 March 2027")],
        &[&own.replace("Savings", "Loans")],
    );
    judge(HTML, &of("Good morning"), "free funds.heading", &[&of("Good evening")], &[]);
}

#[test]
fn a_further_attribute_or_badge_keeps_a_row_out_unless_the_author_allows_it() {
    let own = "<table><tr data-row=a><td>Main</td><td>@</td></tr></table>";
    let (marked, badged) = (&own.replace("<tr", "<tr data-void"), &own.replace("Main", "Main <b>Void</b>"));
    judge(HTML, own, "", &[&own.replace("=a", "=b"), &(marked.clone() + own)], &[marked, badged]);
    judge(HTML, own, "set funds.new_attributes=any; free funds.tags", &[marked, badged], &[]);
    let own = "<r><entry no='1' sum='@'/></r>";
    judge(XML, own, "", &[], &[&own.replace("/>", " void='true'/>")]);
}

#[test]
fn a_word_before_the_amount_is_that_accounts_though_no_sample_has_two() {
    let account =
        |unit: &str, sum: &str| format!("<acct><unit>{unit}</unit><bal><sum>{sum}</sum></bal></acct>");
    let page = |accounts: &[String]| format!("<all>{}</all>", accounts.concat());
    judge(
        XML,
        &page(&[account("USD", "@")]),
        "word unit=USD; set funds.row=1; set unit.row=1",
        &[&page(&[account("MXN", "$1.00"), account("USD", "@")])],
        &[&page(&[account("USD", "$1.00"), account("MXN", "@")])],
    );
}

#[test]
fn a_word_after_the_amount_is_the_pages_only_one_or_is_accepted_by_name() {
    let account = |unit: &str, sum: &str| format!("<acct><sum>{sum}</sum><x><unit>{unit}</unit></x></acct>");
    let page = |accounts: String| format!("<all>{accounts}</all>");
    let said = "word unit=USD; set funds.row=1; set unit.row=1; free funds.unheld";
    let two = &page(account("USD", "$1.00") + &account("MXN", "@"));
    judge(XML, &page(account("USD", "@")), said, &[], &[two]);
    judge(XML, &page(account("USD", "@")), &format!("{said}; free unit.apart"), &[two], &[]);
    let pages = ["$6,000.50", "$1.25"].map(|sum| page(account("USD", sum) + "<x><unit>kg</unit></x>"));
    draft(XML, &[&pages[0], &pages[1]], &format!("{FUNDS}; {said}")).doubts("unit.apart", "");
}

#[test]
fn a_row_in_a_further_element_does_not_count() {
    let own = "<r><accounts><sum>@</sum></accounts></r>";
    judge(XML, own, "", &[], &[&own.replace("<sum>@</sum>", "<loans><sum>@</sum></loans>")]);
    let own = "<h2>Accounts</h2><table><tr><td>@</td></tr></table>";
    let folded = &(own.replace("<table>", "<details><summary>Closed</summary><table>") + "</details>");
    judge(HTML, own, "", &[], &[folded]);
    judge(HTML, own, "free funds.depth; free funds.lead", &[folded], &[]);
}

#[test]
fn a_memo_in_the_names_own_element_spells_no_label() {
    let of = |name: &str, memos: &str| format!("<main><p>Holder: {name}</p><ul>{memos}</ul></main>");
    let memo = "<li><p>Holder: Eve</p></li>";
    draft(HTML, &[&of("Ann", ""), &of("Bob", "")], "name holder=Ann")
        .judge(&[&of("Cy", memo)], &[&of("", memo)]);
}

#[test]
fn a_payee_with_the_holders_class_is_not_the_holder() {
    let of = |name: &str, rest: &str| format!("<header><b class=name>{name}</b></header><main>{rest}</main>");
    let payee = "<b class=name>Eve</b>";
    draft(HTML, &[&of("Ann", ""), &of("Bob", "")], "name holder=Ann")
        .judge(&[&of("Cy", payee)], &[&of("", payee)]);
}

#[test]
fn the_words_before_the_titles_of_csv_are_held_beside_a_date() {
    let own = "Savings as of 2027-01-09\nJanuary\nNo;Balance\n1;@\n";
    let later = own.replace("01-09", "02-10").replace("January", "February");
    judge(CSV, own, "", &[&later], &[&own.replace("Savings", "Loans")]);
    judge(CSV, own, "free line1.cell1", &[&own.replace("Savings", "Checking")], &[]);
}

#[test]
fn a_later_section_of_csv_is_found_by_its_name() {
    for own in [
        "Loans\nNo;Rate;Owed\n1;2;$3.00\n\nSavings\nNo;Sum\n2;@\n3;$1.00\n",
        "No;Sum\nLoans;\n1;$3.00\nSavings;\n2;@\n",
    ] {
        let (checking, cards) = (&own.replace("Savings", "Checking"), &own.replace("Savings", "Cards"));
        judge(CSV, own, "", &[], &[cards, &own.replace('@', "$1.00").replace("$3.00", "@")]);
        judge(CSV, own, "hold funds.section=Savings|Checking", &[checking], &[cards]);
    }
}

#[test]
fn a_page_whose_rows_have_other_markup_can_be_reported() {
    let of = |sum: &str| format!("<table><tr><td>{sum}</td></tr></table>");
    let drafted = draft(HTML, &[&of("$6,000.50"), &of("$1.25")], FUNDS);
    assert!(drafted.departs(HTML, "<div><span>$9,000.00</span></div>"));
    assert!(!drafted.departs(HTML, &of("$1.00")));
}

#[test]
fn ancestors_that_no_template_can_hold_get_a_plain_error() {
    let of = |sum: &str| format!("<a><b><c><d><e><sum>{sum}</sum></e></d></c></b></a>");
    let holding = |said: &str| draft(XML, &[&of("$6,000.50"), &of("$1.25")], &format!("{FUNDS}; {said}"));
    holding("hold funds.inside=<e>|<f>").fails("takes no alternatives");
    holding(&["", "2", "3", "4", "5"].map(|level| format!("hold funds.inside{level}")).join("; "))
        .fails("can hold 4 elements");
}

#[test]
fn only_a_titles_digits_and_dates_may_vary() {
    let of = |title: &str| format!("<h2>{title}</h2><table><tr><td>@</td></tr></table>");
    for (own, honest, misleading) in [
        ("Account 123 EUR 08.01.2027", "Account 45 EUR 09.02.2027", "Account 123 HUF 08.01.2027"),
        ("Savings 0.50%", "Savings 1.25%", "Savings Secured Loan 4.25%"),
        ("Savings 0.50% p.a.", "Savings 1.25% p.a.", "Loans 4.25% p.a."),
        ("S01 at 10:32 AM", "S02 at 2:05 PM", "L01 at 10:32 AM"),
    ] {
        judge(HTML, &of(own), "free funds.unheld", &[&of(honest)], &[&of(misleading)]);
    }
}

#[test]
fn a_label_that_ends_in_a_full_stop_is_held() {
    let own = "<div class=title>Savings 0.50% p.a.</div><table><tr><td>@</td></tr></table>";
    judge(HTML, own, "", &[&own.replace("0.50", "1.25")], &[&own.replace("Savings", "Loans")]);
}

#[test]
fn the_letters_of_a_titles_date_or_time_may_vary() {
    let of = |title: &str| format!("<h2>{title}</h2><table><tr><td>@</td></tr></table>");
    for (own, later) in [
        ("January 8th", "March 21st"),
        ("8th January", "21st March"),
        ("10:32am", "2:05pm"),
        ("08JAN27", "08FEB27"),
        ("08-Jan-2027", "08-Feb-2027"),
    ] {
        let [own, later] = &[own, later].map(|date| of(&format!("Savings EUR, {date}")));
        judge(HTML, own, "", &[later], &[&own.replace("Savings", "Loans"), &own.replace("EUR", "HUF")]);
    }
}

#[test]
fn another_outer_heading_or_a_new_subheading_keeps_rows_out() {
    let own = "<h2>Savings</h2><h3>Personal</h3><table><tr><th>Sum</th></tr><tr><td>@</td></tr></table>";
    judge(
        HTML,
        own,
        "",
        &[],
        &[&own.replace("Savings", "Loans"), &own.replace("<tr><td>", "<tr><th>Loans</th></tr><tr><td>")],
    );
}

#[test]
fn each_word_of_a_group_of_xml_is_held_or_put_to_the_author() {
    let own = "<r><group><bank>Harbor</bank><kind>Savings</kind><ccy>USD</ccy><list><sum>@</sum></list></group></r>";
    judge(XML, own, "set funds.row=1", &[], &[&own.replace("Savings", "Loan")]);
    let of = |sum: &str| format!("<r><group><list><sum>{sum}</sum></list><kind>Savings</kind></group></r>");
    draft(XML, &[&of("$6,000.50"), &of("$1.25")], &format!("{FUNDS}; set funds.row=1"))
        .doubts("funds.unheld", "Savings");
}

#[test]
fn sections_of_csv_that_only_numbers_tell_apart_are_put_to_the_author() {
    let of = |sum: &str| format!("Last 30 days\nNo;Sum\n1;{sum}\nLast 365 days\nNo;Sum\n2;$80,000.00\n");
    let pages = [&*of("$6,000.50"), &of("$1.25")];
    draft(CSV, &pages, FUNDS).doubts("funds.place", "Last 365 days");
    draft(CSV, &pages, &format!("{FUNDS}; hold funds.section=Last 30 days")).judge(&pages[..1], &pages[1..]);
}

#[test]
fn a_title_or_a_mark_that_no_sample_has_keeps_the_rows_after_it_out() {
    let table = "<section><h2>All</h2><table><tbody><tr><th>No<th>Sum<tr><td>1<td>$3.00^<tr><td>2<td>@</table></section>";
    let list = "<div><ul><li><i>1</i><b>$3.00</b></li>^<li><i>2</i><b>@</b></li></ul></div>";
    let cards = "<main><div class=card><div>1</div><b>$3.00</b></div>^<div class=card><div>2</div><b>@</b></div></main>";
    let groups = "<r><g><unit>USD</unit><list><a no='1' sum='$3.00'/>^<a no='2' sum='@'/></list></g></r>";
    for (layout, old, new) in [
        (table, "^", "<tr><td colspan=2>Loans (1)"),
        (table, "<tr><td>1", "<tr><td>Loans<td>Owed<tr><td>1"),
        (table, "^", "</table><p>Loans</p><table><tbody><tr><th>No<th>Sum"),
        (table, "<tbody>", "<caption>Loans</caption><tbody>"),
        (table, "<tbody>", "<tbody class=loans>"),
        (table, "<section>", "<section data-closed>"),
        (list, "^", "<li>Loans</li>"),
        (list, "<ul>", "<h3>Loans</h3><ul>"),
        (cards, "^", "<div>Loans</div>"),
        (groups, "<g>", "<g closed='true'>"),
        (groups, "<g>", "<g><kind>Loans</kind>"),
        (groups, "^", "<closed/>"),
    ] {
        let (content_type, said) = match layout {
            _ if layout == groups => (XML, "set funds.row=1"),
            _ if layout == table => (HTML, ""),
            _ => (HTML, "set funds.row=1"),
        };
        let [own, other] = &[layout, &layout.replace(old, new)].map(|it| it.replace('^', ""));
        let beside = other.replace('@', "$1.00") + own;
        judge(content_type, own, said, &[&beside.replace("</r><r>", "")], &[other]);
    }
    let own = &table.replace('^', "");
    judge(HTML, own, "free funds.lead", &[&own.replace("<table>", "<p>A notice</p><table>")], &[]);
}

#[test]
fn another_lists_rows_are_not_counted_as_titles() {
    let paid = "<li><i>Paid</i><b>12.00</b></li>";
    let own = &format!("<h2>Savings</h2><ul>{paid}{paid}</ul><table><tr><td>@</td></tr></table>");
    judge(HTML, own, "free funds.unheld; free funds.label", &[&own.replace(paid, &paid.repeat(2))], &[]);
}

#[test]
fn the_total_of_an_empty_section_of_csv_is_no_line_of_titles() {
    let own = "No;Sum\nSavings\n1;@\nLoans\nTotal;$0\n";
    judge(CSV, own, "", &[], &[&own.replace("Savings", "Cards")]);
}

#[test]
#[should_panic(expected = "interest 1,012.50")]
fn known_issue_a_title_holds_the_groups_of_an_amount() {
    let own = "<h2>Savings, interest 12.50</h2><table><tr><td>@</td></tr></table>";
    judge(HTML, own, "", &[&own.replace("12.50", "1,012.50")], &[]);
}
