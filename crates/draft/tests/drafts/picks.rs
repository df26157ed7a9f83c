//! Every row that a prover could pick in the samples is one that the author meant.

use blindnotary_shape::Page;
use blindnotary_template::Template;
use serde_json::json;

use crate::{HTML, JSON, Outcome, draft, draft_file, head};

const FUNDS: &str = "amount funds=6000.50; set funds.at_least=5000";
const DEBT: &str = "amount debt=120.50; set debt.sum_at_most=1000; set debt.end=fewer_than:50";

/// Two customers' pages. In `layout`, `@` is the balance that is pointed at.
fn samples(layout: &str) -> [String; 2] {
    ["6000.50", "70.50"].map(|sum| layout.replace('@', sum))
}

#[test]
fn a_loan_that_anything_outside_its_row_marks_is_put_to_the_author() {
    let [own, loan] = ["@", "300.00"].map(|sum| format!("<tr><td>No. 1</td><td>{sum}</td></tr>"));
    for layout in [
        "<h2>Savings</h2><table>A</table><h2>Loans</h2><table>B</table>",
        "<h2>Savings</h2><h3>USD</h3><table>A</table><h2>Loans</h2><h3>USD</h3><table>B</table>",
        "<p>Savings</p><table>A</table><p>Loans</p><table>B</table>",
        "<div id=all><table>A</table><aside id=Loans><table>B</table></aside></div>",
        "<table><tr><th colspan=2>Savings</th></tr>A<tr><th colspan=2>Loans</th></tr>B</table>",
        "<table><tbody><tr><td>Savings</td><td></td></tr>A</tbody><tbody><tr><td>Loans</td><td></td></tr>B</tbody></table>",
        "<table><tr><td><b>Savings</b></td><td><b>100.00</b></td></tr>A<tr><td><b>Loans</b></td><td><b>300.00</b></td></tr>B</table>",
        "<div><table>A</table><p>Savings</p></div><div><table>B</table><p>Loans</p></div>",
        "<div><img src=Savings.png><table>A</table></div><div><img src=Loans.png><table>B</table></div>",
    ] {
        let [ann, bob] = &samples(&layout.replace('A', &own).replace('B', &loan));
        let drafted = |said: &str| draft(HTML, &[ann, bob], &format!("{FUNDS}; free rest{said}"));
        drafted("").doubts("funds.place", "Loans");
        drafted("; hold funds.place").fails("could be taken from other places");
        drafted("; free funds.place; free funds.unheld; free funds.depth; free funds.lead")
            .judge(&[ann], &[bob]);
    }
}

#[test]
fn what_only_its_order_tells_apart_is_put_to_the_author() {
    for (layout, row) in [
        ("<table><tr><td>@</td></tr></table><table><tr><td>300.00</td></tr></table>", ""),
        ("<p><b class=sum>@</b><b class=sum>300.00</b></p>", "; set funds.row=1"),
    ] {
        let [ann, bob] = &samples(layout);
        draft(HTML, &[ann, bob], &format!("{FUNDS}; free rest{row}")).doubts("funds.place", "300.00");
    }
}

#[test]
fn a_sibling_in_xml_a_section_of_csv_or_a_key_of_json_is_put_to_the_author() {
    let [ann, bob] =
        &samples("<r><a><kind>1</kind><sum>@</sum></a><a><kind>2</kind><sum>300.00</sum></a></r>");
    draft("text/xml", &[ann, bob], &format!("{FUNDS}; set funds.row=1; hold funds.text1; free rest"))
        .judge(&[ann], &[&bob.replace("300.00", "9000")]);
    let [ann, bob] =
        &samples("<r><a><sum>@</sum><kind>1</kind></a><a><sum>300.00</sum><kind>2</kind></a></r>");
    draft("text/xml", &[ann, bob], &format!("{FUNDS}; set funds.row=1; free rest"))
        .doubts("funds.place", "2: 300.00");

    let ann = &json!({"checking": {"sum": "6000.50"}, "loan": {"sum": "300.00"}}).to_string();
    let bob = &json!({"savings": {"sum": "70.50"}}).to_string();
    draft(JSON, &[ann, bob], &format!("{FUNDS}; free rest")).doubts("keys", "loan");

    let [ann, bob] = &samples("No,Balance\n1,@\n\nLoan,Owed\n2,300.00\n");
    draft("text/csv", &[ann, bob], &format!("{FUNDS}; free rest"))
        .judge(&[ann], &[&bob.replace("300.00", "9000")]);
}

#[test]
fn rows_of_one_list_need_no_question() {
    let rows = |row: &str| {
        let rows = [("Checking", "@"), ("Loan", "300.00"), ("Checking", "12.00"), ("Checking", "1500.00")];
        String::from_iter(rows.map(|(kind, sum)| row.replace("KIND", kind).replace("SUM", sum)))
    };
    for (list, row, said) in [
        ("<table>#</table>", "<tr><td>KIND</td><td>SUM</td></tr>", ""),
        (
            "<table>#<tr><th>Total</th><th>9.99</th></tr></table>",
            "<tbody><tr><td>KIND</td><td>SUM</td></tr></tbody>",
            "",
        ),
        ("<p>Accounts</p><ul>#</ul>", "<li><i>KIND</i><b>SUM</b></li>", "; set funds.row=1"),
        (
            "<h2>Accounts</h2>#",
            "<div class=card><p><i>KIND</i><b>SUM</b></p><a>More</a></div><hr>",
            "; set funds.row=1; free funds.unheld",
        ),
    ] {
        let [ann, bob] = &samples(&list.replace('#', &rows(row)));
        draft(HTML, &[ann, bob], &format!("{FUNDS}; hold funds.text1; free rest{said}"))
            .judge(&[ann, &bob.replace("1500", "9000")], &[&bob.replace("300", "9000")]);
    }
}

#[test]
fn a_blank_after_an_amount_is_part_of_its_row() {
    let [ann, bob] = &samples("<div><span>Balance</span><b>@</b><i>&nbsp;</i></div>");
    draft(HTML, &[ann, bob], &format!("{FUNDS}; set funds.row=1; hold funds.text2"))
        .judge(&[ann], &[&ann.replace("&nbsp;", "DR")]);
}

#[test]
fn a_name_is_read_only_where_the_samples_have_it() {
    for (content_type, layout, forgery, said) in [
        (HTML, "<html><main>#</main><footer><p>Holder: @</p></footer></html>", "<p>Holder: Eve</p>", ""),
        (HTML, "<html>#<div id=who><p>Holder: @</p></div></html>", "<p>Holder: Eve</p>", ""),
        ("text/xml", "<Stmt><Ownr><Nm>@</Nm></Ownr><Dbtr>#</Dbtr></Stmt>", "<Nm>Eve</Nm>", "; free rest"),
    ] {
        let page = |name: &str, more: &str| layout.replace('@', name).replace('#', more);
        draft(content_type, &[&page("Ann", ""), &page("Bob", "")], &format!("name holder=Ann{said}"))
            .judge(&[&page("Cy", forgery)], &[&page("", forgery)]);
    }
}

#[test]
fn a_column_with_several_names_gives_no_holder() {
    let page = |name: &str| format!("Party,Sum,Id\n{name},6000.50,1\nRich Payee,30.00,2\n");
    draft("text/csv", &[&page("Ann"), &page("Bob")], &format!("name holder=Ann; {FUNDS}; free rest"))
        .doubts("funds.place", "Rich Payee");
}

#[test]
fn a_word_in_another_row_than_its_amount_is_refused_or_asked_about() {
    let account = |kind: &str, sum: &str| {
        format!("<tr class=kind><td>{kind}</td></tr><tr class=sum><td>Balance</td><td>{sum}</td></tr>")
    };
    let said = format!("{FUNDS}; word kind=Checking; free rest");
    let [ann, bob] =
        &samples(&format!("<table>{}{}</table>", account("Checking", "@"), account("Loan", "300.00")));
    draft(HTML, &[ann, bob], &said).fails("Point at values of one row");
    let [ann, bob] = &samples(&format!("<table>{}</table>", account("Checking", "@")));
    draft(HTML, &[ann, bob], &said).doubts("kind.apart", "");

    let account =
        |kind: &str, sum: &str| format!("<stmt><kind>{kind}</kind><bal><sum>{sum}</sum></bal></stmt>");
    let [ann, bob] =
        &samples(&format!("<r>{}{}</r>", account("Checking", "@"), account("Checking", "300.00")));
    draft("text/xml", &[ann, bob], &format!("{said}; set funds.row=1; set kind.row=1"))
        .judge(&[ann], &[&ann.replacen("Checking", "Loan", 1)]);

    let [ann, bob] = &samples(r#"{"kinds":[{"id":1,"kind":"Checking"}],"sums":[{"id":1,"sum":"@"}]}"#);
    draft(JSON, &[ann, bob], &said).doubts("kind.apart", "");

    let [ann, bob] = &samples("<p class=kind>Checking</p><table><tr><td>@</td></tr></table>");
    draft(HTML, &[ann, bob], &said).judge(&[ann], &[&ann.replace("Checking", "Loan")]);
}

#[test]
fn under_a_limit_no_first_row_passes_for_the_titles() {
    let csv = |first: &str, second: &str| format!("Loan,{first}\r\nCard,{second}\r\n");
    let said = format!("{DEBT}; free rest; keep rest");
    draft("text/csv", &[&csv("300.00", "120.50"), &csv("80.00", "400.00")], &said).fails("refused");
    let said = format!("{DEBT}; free rest; omit rest");
    draft("text/csv", &[&csv("300.00", "120.50"), &csv("80.00", "400.00")], &said).fails("title");

    let html = |first: &str, second: &str| {
        format!(
            "<table id=owed><tr><td>Loan</td><td>{first}</td></tr><tr><td>Card</td><td>{second}</td></tr></table>"
        )
    };
    let pages = [&*html("300.00", "120.50"), &html("80.00", "400.00")];
    assert!(!draft(HTML, &pages, DEBT).asked().contains(&"debt.columns"));
    draft(HTML, &pages, &format!("{DEBT}; free rest"))
        .judge(&pages, &[&html("9000", "1"), &html("1", "9000")]);
}

#[test]
fn amounts_that_a_limit_leaves_out_are_put_to_the_author() {
    for cards in ["<tr><td>Card</td><td>75.00</td></tr>", "<tr><td>Card</td><td>Visa</td><td>75.00</td></tr>"]
    {
        let page = |sum: &str| {
            format!(
                "<table id=loans><tr><td>Car</td><td>{sum}</td></tr></table><table id=cards>{cards}</table>"
            )
        };
        let drafted = |said: &str| {
            draft(HTML, &[&page("120.50"), &page("80.00")], &format!("{DEBT}; hold debt.inside; {said}"))
        };
        drafted("free rest").doubts("debt.unread", "Card");
        drafted("hold debt.unread; free rest").fails("leaves out rows");
        drafted("free debt.unread; free rest").judge(&[&page("999")], &[&page("1001")]);
    }
}

#[test]
fn a_lower_bound_on_all_rows_needs_a_row() {
    let page = |sums: &[&str]| {
        json!(Vec::from_iter(sums.iter().map(|sum| json!({"id": 1, "sum": sum})))).to_string()
    };
    let said = format!("{FUNDS}; set funds.at_most=9000; set funds.end=fewer_than:9; free rest");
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
    let said = "free rest; set kind.skip=savings; set debt.end2=fewer_than:9";
    drafted(said).judge(&[&page(&[])], &["[]"]);
    drafted(&format!("{said}; set debt.least2=0")).judge(&["[]"], &[]);
    drafted("free rest; set kind.skip=savings; set debt.end2=fewer_than:9")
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
fn debts_in_another_body_of_the_same_table_are_put_to_the_author() {
    let body = |id: &str, sum: &str| format!("<tbody id={id}><tr><td>{id}</td><td>{sum}</td></tr></tbody>");
    let page = |sum: &str| format!("<table>{}{}</table>", body("loans", sum), body("cards", "75.00"));
    draft(HTML, &[&page("120.50"), &page("80.00")], &format!("{DEBT}; free rest"))
        .doubts("debt.unread", "cards");
}

#[test]
fn a_customer_who_has_only_a_loan_is_not_taken_for_a_saver() {
    let page = |label: &str, sum: &str| format!("<p>{label}</p><table><tr><td>{sum}</td></tr></table>");
    draft(HTML, &[&page("Savings", "6000.50"), &page("Loans", "300.00")], FUNDS)
        .doubts("funds.place", "Loans");
}

#[test]
fn another_customers_first_section_is_compared_with_the_authors() {
    for (content_type, section) in [
        ("text/csv", "KIND accounts\nProduct,Balance\nChecking,SUM\n"),
        (HTML, "<p>KIND accounts</p><table><tr><th>Balance</th></tr><tr><td>SUM</td></tr></table>"),
    ] {
        let section = |kind: &str, sum: &str| section.replace("KIND", kind).replace("SUM", sum);
        let ann = &section("Active", "6000.50");
        let drafted = |rest: String| draft(content_type, &[ann, &rest], &format!("{FUNDS}; free rest"));
        drafted(section("Closed", "300.00")).doubts("funds.place", "Closed");
        let with_both = drafted(section("Closed", "300.00") + &section("Active", "70.50"));
        match content_type {
            HTML => with_both.doubts("funds.place", "Closed"),
            _ => with_both.judge(&[&(section("Closed", "1.00") + ann)], &[&section("Closed", "9000.00")]),
        }
        drafted(section("Active", "70.50")).judge(&[ann], &[&section("Closed", "9000.00")]);
    }
}

#[test]
fn a_samples_badge_in_a_free_cell_is_put_to_the_author() {
    let [ann, bob] =
        &samples("<tr><td>1</td><td>@</td></tr><tr><td>2 <b>Closed</b></td><td>300.00</td></tr>");
    draft(HTML, &[ann, bob], &format!("{FUNDS}; free rest")).doubts("funds.place", "Closed");
}

#[test]
fn a_limit_skips_the_words_and_rows_that_its_author_names() {
    for (content_type, layout, row, notice) in [
        (
            HTML,
            "<table>#</table>",
            "<tr><td>KIND</td><td>SUM</td><td>1</td></tr>",
            "<tr><td>That is all</td></tr>",
        ),
        ("text/csv", "Kind,Sum,No\n#\n", "KIND,SUM,1\n", "That is all"),
    ] {
        let row = |kind: &str, sum: &str| row.replace("KIND", kind).replace("SUM", sum);
        let page = |sum: &str, end: &str| {
            layout.replace('#', &(row("Loan", sum) + &row("Savings", "8000.00") + end))
        };
        let drafted = |said: &str| {
            draft(
                content_type,
                &[&page("120.50", ""), &page("1.00", notice)],
                &format!("{DEBT}; word kind=Loan; {said}"),
            )
        };
        assert_eq!(drafted("free rest").asked(), ["kind.skip"]);
        drafted(&format!("free rest; set kind.skip=Savings; set debt.skip_rows={notice}"))
            .judge(&[&page("999", notice)], &[&page("1001", notice)]);
    }
}

#[test]
fn deposits_that_would_cancel_debts_are_put_to_the_author() {
    let group = |label: &str, sum: &str| {
        format!("<group><label>{label}</label><items><sum>{sum}</sum></items></group>")
    };
    let page = |sum: &str| format!("<all>{}{}</all>", group("Deposits", "10.25"), group("Loans", sum));
    draft("text/xml", &[&page("120.50"), &page("7.10")], &format!("{DEBT}; set debt.row=1; free rest"))
        .doubts("debt.place", "Deposits");
    let page =
        |sum: &str| json!([{"kind": "loan", "sum": sum}, {"kind": "savings", "sum": "-10.25"}]).to_string();
    draft(JSON, &[&page("120.50"), &page("7.10")], &format!("{DEBT}; free rest"))
        .doubts("debt.offset", "-10.25");
}

#[test]
fn a_section_name_that_all_samples_have_before_the_titles_is_held() {
    let file = |kind: &str, sum: &str| format!("What you {kind}\nNo;Balance\n1;{sum}\n");
    let pages = [&*file("have", "$6,000.50"), &file("have", "$1.25")];
    draft("text/csv", &pages, "amount funds=$6,000.50; set funds.at_least=5000; free rest")
        .judge(&[&file("have", "$9,000.00")], &[&file("owe", "$9,000.00")]);
}

#[test]
fn a_total_with_an_accounts_markup_is_put_to_the_author() {
    for (content_type, page) in [
        (HTML, "<table><tr><td>12345</td><td>@</td></tr><tr><td>Total</td><td>7000.00</td></tr></table>"),
        ("text/csv", "No,Sum\n12345,@\nTotal,7000.00\n"),
    ] {
        let [ann, bob] = &samples(page);
        draft(content_type, &[ann, bob], &format!("{FUNDS}; free rest")).doubts("funds.place", "Total");
        let [ann, bob] = &samples(&page.replace("Total", "67890"));
        draft(content_type, &[ann, bob], &format!("{FUNDS}; free rest")).judge(&[ann], &[]);
    }
}
