//! Limits on debts that share a page with other rows.

use crate::{HTML, JSON, draft};

const DEBT: &str =
    "name holder=Ann; amount debt=300.50; set debt.sum_at_most=1000; set debt.end=fewer_than:9; free rest";

#[test]
fn a_borrower_whose_only_group_is_skipped_has_no_debts() {
    let group = |kind: &str, sum: &str| format!(r#"{{"kind":"{kind}","items":[{{"no":1,"sum":"{sum}"}}]}}"#);
    let page =
        |name: &str, groups: &[String]| format!(r#"{{"name":"{name}","groups":[{}]}}"#, groups.join(","));
    let of = |name: &str, owed: &str| page(name, &[group("saved", "7.00"), group("owed", owed)]);
    let said = format!("{DEBT}; word kind=owed; set kind.skip=saved; set debt.end2=fewer_than:9");
    draft(JSON, &[&of("Ann", "300.50"), &of("Bob", "1.25")], &said)
        .judge(&[&page("Cy", &[group("saved", "9000.00")])], &[&page("Cy", &[]), &of("Cy", "9000.00")]);
}

#[test]
fn a_label_or_a_subheading_parts_debts_from_deposits() {
    for (frame, section) in [
        ("@", "<div class=panel><b class=title>KIND</b><ul><li class=row>Sum <i>SUM</i></li></ul></div>"),
        ("<ul>@</ul>", "<li class=group>KIND</li><li class=row>Sum <i>SUM</i></li>"),
    ] {
        let page = |name: &str, sections: &[(&str, &str)]| {
            let sections =
                sections.iter().map(|(kind, sum)| section.replace("KIND", kind).replace("SUM", sum));
            format!("<p class=name>{name}</p>{}", frame.replace('@', &String::from_iter(sections)))
        };
        let of = |name: &str, owed: &str| page(name, &[("Loans", owed), ("Savings", "9000.00")]);
        let said = format!("{DEBT}; set debt.row=1; hold debt.label; free debt.unread");
        draft(HTML, &[&of("Ann", "300.50"), &of("Bob", "1.25")], &said).judge(
            &[&of("Cy", "999.00")],
            &[&of("Cy", "1001.00"), &page("Cy", &[("Loans", "1.00"), ("Mortgages", "9000.00")])],
        );
    }
}

#[test]
fn a_section_of_csv_that_no_sample_has_may_be_debts() {
    let file = |owed: &str| format!("Savings\nNo,Sum\n1,9000.00\nLoans\nNo,Sum\n2,{owed}\n");
    let pages = [&*file("300.50"), &file("1.25")];
    let said = DEBT.replace("name holder=Ann; ", "");
    draft("text/csv", &pages, &said).doubts("debt.unread", "9000.00");
    draft("text/csv", &pages, &format!("{said}; free debt.unread"))
        .judge(&pages, &[&file("1001.00"), &pages[0].replace("Savings", "Mortgages")]);
}

#[test]
fn the_author_says_whether_a_row_with_another_sign_counts() {
    let row = |sum: &str, sign: &str| format!("<debt sum='{sum}' sign='{sign}'/>");
    let page = |name: &str, rows: String| format!("<r><name>{name}</name><debts>{rows}</debts></r>");
    let pages = [&*page("Ann", row("300.50", "DR")), &page("Bob", row("1.25", "DR") + &row("20.00", "CR"))];
    let said = format!("{DEBT}; set debt.row=1; hold debt.sign1");
    assert_eq!(draft("text/xml", &pages, &said).asked(), ["debt.unlike"]);
    draft("text/xml", &pages, &format!("{said}; set debt.unlike=1")).fails("customer 2's page is refused");
    draft("text/xml", &pages, &format!("{said}; set debt.unlike=2"))
        .judge(&pages, &[&page("Cy", row("1001.00", "CR"))]);
}

fn table(sum: &str) -> String {
    format!("<table><tr><th>Owed</th></tr><tr><td>{sum}</td></tr></table>")
}

#[test]
fn two_tables_that_nothing_tells_apart_both_count() {
    let page = |name: &str, first: &str, second: &str| {
        format!(
            "<html><p class=name>{name}</p><h1>Debts</h1>{}<div>Offers</div>{}</html>",
            table(first),
            table(second)
        )
    };
    let pages = [&*page("Ann", "300.50", "75.00"), &page("Bob", "1.25", "60.00")];
    let indebted = &page("Cy", "1.00", "9000.00");
    draft(HTML, &pages, &format!("{DEBT}; hold debt.columns"))
        .judge(&pages, &[indebted, &indebted.replace("div>", "html>")]);
}

#[test]
fn an_amount_in_other_markup_is_accepted_by_the_author_or_refuses_the_page() {
    let page = |name: &str, sum: &str, more: &str| {
        format!("<p class=name>{name}</p>{}<p>Limit <b class=limit>5000.00</b></p>{more}", table(sum))
    };
    let pages = [&*page("Ann", "300.50", ""), &page("Bob", "1.25", "")];
    let said = format!("{DEBT}; hold debt.columns");
    draft(HTML, &pages, &said).doubts("debt.unread", "Limit 5000.00");
    draft(HTML, &pages, &format!("{said}; free debt.unread"))
        .judge(&pages, &[&page("Cy", "1.00", "<div>Mortgage <span>90000.00</span></div>")]);
}

#[test]
fn an_excepted_title_fits_no_other_words() {
    for (savings, loan) in [("Savings 0.50%", "Savings Secured Loan 4.25%"), ("Account S01", "Account L02")] {
        let page = |name: &str, owed: &str| {
            format!(
                "<p class=name>{name}</p><h2>{savings}</h2>{}<h2>Loans</h2>{}",
                table("9000.00"),
                table(owed)
            )
        };
        let pages = [&*page("Ann", "300.50"), &page("Bob", "1.25")];
        draft(HTML, &pages, &format!("{DEBT}; hold debt.heading; hold debt.columns; free debt.unread"))
            .judge(&pages, &[&pages[0].replace(savings, loan)]);
    }
}

/// A page with a table for each caption and sum.
fn captioned(name: &str, tables: &[(&str, &str)]) -> String {
    let table = |(caption, row): &(&str, &str)| {
        let cells = row.replace(' ', "</td><td>");
        format!(
            "<table><caption>{caption}</caption><tr><th>Name</th><th>Sum</th></tr><tr><td>{cells}</td></tr></table>"
        )
    };
    format!("<p id=name>{name}</p>{}", String::from_iter(tables.iter().map(table)))
}

#[test]
fn two_limits_fit_on_a_page_with_four_tables() {
    let of = |name: &str, loan: &str, card: &str| {
        captioned(name, &[("Checking", "a 7.00"), ("Savings", "b 8.00"), ("Loans", loan), ("Cards", card)])
    };
    let said = format!("{DEBT}; hold debt.caption; hold debt.columns; free debt.unread");
    let second = said.replace("name holder=Ann; ", "").replace("debt", "card").replace("300.50", "75.00");
    draft(
        HTML,
        &[&of("Ann", "c 300.50", "d 75.00"), &of("Bob", "c 1.25", "d 2.50")],
        &format!("{said}; {second}"),
    )
    .judge(
        &[&of("Cy", "c 900.00", "d 900.00")],
        &[&of("Cy", "c 1.00", "d 1001.00"), &of("Cy", "c 1001.00", "d 1.00")],
    );
}

#[test]
fn a_deposit_with_a_loans_nickname_does_not_stop_a_limit() {
    let of = |name: &str, saved: &str, owed: &str| captioned(name, &[("Savings", saved), ("Loans", owed)]);
    let said = format!("{DEBT}; hold debt.caption=Loans; hold debt.columns; free debt.unread; keep rest");
    draft(HTML, &[&of("Ann", "Kids 7.00", "Roof 300.50"), &of("Bob", "Roof 8.00", "Car 1.25")], &said)
        .judge(&[&of("Cy", "a 9000.00", "b 900.00")], &[&of("Cy", "a 1.00", "b 1001.00")]);
}

#[test]
fn a_total_that_lacks_its_rows_links_can_be_skipped() {
    let of = |name: &str, sum: &str| {
        format!(
            "<p id=name>{name}</p><table><tr><td><a>12345</a></td><td>{sum}</td></tr><tr><td>Total</td><td>9.99</td></tr></table>"
        )
    };
    let said = format!("{DEBT}; set debt.skip_rows=<tr><td>Total</td><td>{{any}}</td></tr>");
    draft(HTML, &[&of("Ann", "300.50"), &of("Bob", "1.25")], &said)
        .judge(&[&of("Cy", "999.00")], &[&of("Cy", "1001.00")]);
}

#[test]
fn a_total_whose_label_stands_under_a_free_cell_can_be_skipped() {
    let of = |sum: &str| {
        format!(
            "<table id=loans><tr><td>Car</td><td>771</td><td>{sum}</td></tr>\
             <tr><td colspan=2>Total</td><td>$777.00</td></tr></table>"
        )
    };
    let said = "amount debt=$300.50; set debt.sum_at_most=1000; set debt.end=fewer_than:9; \
                free rest; free debt.total";
    draft(HTML, &[&of("$300.50"), &of("$1.25")], said).judge(&[&of("$900.00")], &[&of("$1,900.00")]);
}
