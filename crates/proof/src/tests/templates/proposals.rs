//! Patterns as they are proposed from an author's pages, against other customers' pages and changed ones.

use blindnotary_page::with_all_marks;
use blindnotary_template::{Values, with_forms, with_pattern, without_undecided};

use super::*;
use crate::{Questions, TriedPage};

const ACCOUNTS: &str = "<!doctype html><html><head><meta charset=utf-8><title>Accounts, USD</title></head>\
    <body class=personal><header><a href='/out?t=9f3a7c1e'>Log out</a><p>Hello, <b id=who>Ann</b></p>\
    <p>As of 06/01/2027</p></header><main><section class=assets><div><div><div><h2>Deposits</h2><table id=t>\
    <tr><th>Kind<th>Sum<tr id=r1><td>Checking 4711<td><img src='/a1b2c3d4e5f60718293a4b5c6d7e8f90.png'><td class=sum>6000.00\
    <tr id=r2><td>Savings 20<td><img src='/a1b2c3d4e5f60718293a4b5c6d7e8f90.png'><td class=sum>70.00</table></div></div></div></section></main>\
    <footer><p>Page 1 of 1</p><p>Rates per 1000</p></footer></body></html>";
const SAVINGS: &str =
    "<tr id=r2><td>Savings 20<td><img src='/a1b2c3d4e5f60718293a4b5c6d7e8f90.png'><td class=sum>70.00";

/// The patterns of the holder, whom these tests aren't about.
const WHO: [&str; 2] = ["<h1 id='who'>{value}</h1>", "<p>{text}<b id='who'>{value}</b></p>"];

/// The template of an author who tries `pages`, and copies every pattern from the screen with its samples.
fn drafted(field: &Value, pages: &[&str]) -> String {
    drafted_with(json!({"who": {"select": "#who", "surroundings": WHO}, "a": field}), pages)
}

fn drafted_with(fields: Value, pages: &[&str]) -> String {
    let bare = json!({"version": 2, "requests": [{"url": "https://harbor.test/", "fields": fields}]});
    let draft = bare.to_string();
    let template = Template::parse(&without_undecided(&draft)).unwrap();
    let tried = Vec::from_iter(pages.iter().map(|body| {
        TriedPage::new(&template, 0, page("text/html", body).as_bytes(), true, &mut Values::default())
    }));
    let asked = Questions::new(&draft, 0, &Vec::from_iter(&tried));
    asked.patterns.iter().fold(with_forms(&draft, &asked.forms), |draft, it| {
        with_pattern(&draft, (&it.field, it.key), None, &format!("?{}", it.sampled))
    })
}

/// Proves `body` for the laxest author, who keeps every pattern of `draft` and leaves free all that it asks about.
fn loan(draft: &str, body: &str) -> Loan {
    let mut loan = Loan::new(serde_json::from_str(&with_all_marks(&draft.replace("\"?", "\""))).unwrap());
    loan.fetch((get("/", "", "").0, page("text/html", body)));
    loan
}

/// A field with `key`. Only the author can add the `{item}` that a sum needs for a lower bound, so that has an upper one.
fn bounded(key: &str, least: &str) -> Value {
    let (side, bound) = if key == "sum" { ("at_most", "900000") } else { ("at_least", least) };
    json!({"select": "css:#t .sum", key: true, side: bound})
}

fn changed(page: &str, changes: &[(&str, &str)]) -> String {
    changes.iter().fold(page.to_owned(), |page, (old, new)| {
        assert!(page.contains(old), "{old}");
        page.replace(old, new)
    })
}

/// Checks that `draft` proves each of `honest`, and that neither kind of prover gets one of the `changes` past it.
fn judge(draft: &str, honest: &[&str], changes: &[(&str, &str)]) {
    for body in honest {
        assert_eq!(loan(draft, body).prove().err().map(|it| it.to_string()), None, "{body}\n{draft}");
    }
    assert!(changes.is_empty() || loan(draft, honest[0]).lie().is_ok());
    for change in changes {
        let body = changed(honest[0], &[*change]);
        assert!(
            loan(draft, &body).prove().is_err() && loan(draft, &body).lie().is_err(),
            "{change:?}\n{draft}"
        );
    }
}

#[test]
fn nothing_in_the_page_is_left_free_unasked() {
    let other = changed(
        ACCOUNTS,
        &[
            ("Ann", "Bo"),
            ("9f3a7c1e", "zz"),
            ("06/01", "07/02"),
            ("4711", "9"),
            ("6000", "5001"),
            (SAVINGS, ""),
        ],
    );
    for field in [
        json!({"select": "css:#r1 .sum", "at_least": "5000"}),
        json!({"select": "css:#t .sum", "any": true, "at_least": "5000"}),
        json!({"select": "css:#t .sum", "sum": true, "at_most": "9000"}),
    ] {
        judge(
            &drafted(&field, &[ACCOUNTS]),
            &[ACCOUNTS, &other],
            &[
                ("<tr id=r2>", "<tr><td>Overdrawn<tr id=r2>"),
                (
                    "<tr id=r2>",
                    "<tr id=r2><td>Overdrawn 5<td><img src='/a1b2c3d4e5f60718293a4b5c6d7e8f90.png'><td class=due>9<tr id=r2>",
                ),
                ("<tr id=r1>", "<tr><th colspan=3>Loans<tr id=r1>"),
                ("<tr id=r1>", "<tr><th colspan=3>«Loans (1)»<tr id=r1>"),
                ("a1b2c3d4e5f60718293a4b5c6d7e8f90", "f9e8d7c6"),
                ("Accounts, USD", "Accounts, MXN"),
                ("class=assets", "class=debts"),
                ("class=personal", "class=demo"),
                ("<main>", "<div>Sample data</div><main>"),
                ("1 of 1", "1 of 2"),
                ("</footer>", "<a href=?p=2>Older</a></footer>"),
            ],
        );
    }
}

#[test]
fn one_match_does_not_pass_over_a_renamed_row() {
    let page = "<html><h1 id=who>Ann</h1><table id=t><tr><td>Car<td class=owed>100</table></html>";
    let draft = drafted(&json!({"select": "css:#t .owed", "at_most": "500"}), &[page]);
    judge(
        &draft,
        &[page, &page.replace("100", "7")],
        &[("</table>", "<tr><td>Home<td class=due>9000</table>")],
    );
}

#[test]
fn a_picked_row_stays_under_its_heading() {
    let row = |name: &str, sum: &str| format!("<div class=row><i>{name}</i><b>{sum}</b></div>");
    let page = |deposits: &str, loans: &str| {
        format!(
            "<html><h1 id=who>Ann</h1><div id=l><h2>Deposits</h2>{deposits}<h2>Loans</h2>{loans}</div></html>"
        )
    };
    let (small, large) = (row("Account", "7"), row("Account", "6000"));
    let draft =
        drafted(&json!({"select": "css:#l b", "any": true, "at_least": "5000"}), &[&page(&large, &small)]);
    let mut template: Value = serde_json::from_str(&draft).unwrap();
    let patterns = template["requests"][0]["fields"]["a"]["surroundings"].as_array_mut().unwrap();
    assert!(patterns.pop().unwrap().as_str().unwrap().contains("Loans</h2>{rows}<div"));
    let draft = template.to_string();
    assert!(loan(&draft, &page(&[&*small, &large, &small].concat(), "")).prove().is_ok());
    let choices = Choices { picks: [("a".to_owned(), 1)].into(), ..Choices::default() };
    refused(loan(&draft, &page(&small, &large)).honest_proof(&choices), Kind::Selector, "surroundings");
}

#[test]
fn a_second_page_shows_what_is_constant_and_what_varies() {
    let of = |name: &str, day: &str, number: &str, banner: &str| {
        let greeting = format!("<p>Good morning, {name}!</p><p>January {day}, 2027</p>{banner}<main>");
        changed(ACCOUNTS, &[("<main>", &greeting), ("4711", number)])
    };
    let pages = [of("Ann", "6", "4711", ""), of("Bo van Dam", "7", "815", "<aside>Try our app</aside>")];
    let third = of("Cy", "21", "3", "<aside><a>Insure</a> now</aside>");
    for field in [
        json!({"select": "css:#r1 .sum"}),
        json!({"select": "css:#t .sum", "sum": true, "at_most": "900000"}),
    ] {
        assert!(loan(&drafted(&field, &[&pages[0]]), &third).prove().is_err());
        let draft = drafted(&field, &[&pages[0], &pages[1]]);
        for question in [
            "morning, {text? Ann | Bo van Dam}!",
            "{word? January} {digits? 6 | 7}, {digits? 2027}",
            "per 1000",
        ] {
            assert!(draft.contains(question), "{question} in {draft}");
        }
        assert_eq!(drafted(&field, &[&pages[0], &pages[0]]), drafted(&field, &[&pages[0]]));
        judge(
            &draft,
            &[&third, &pages[0], &pages[1]],
            &[("per 1000", "per 100"), ("6000.00", "6000.00<td>DR")],
        );
    }
}

#[test]
fn other_markup_on_the_amounts_line_is_never_merged_away() {
    let field = json!({"select": "#b", "at_least": "5"});
    let of = |line: &str| format!("<html><h1 id=who>Ann</h1><p>{line}</p></html>");
    for debt in ["<img src=m.png><b id=b>6</b>", "<b id=b class=red>6</b>", "<b id=b>6</b> DR"] {
        let draft = drafted(&field, &[&of("<b id=b>6</b>"), &of(debt)]);
        let template: Value = serde_json::from_str(&draft).unwrap();
        assert_eq!(
            template["requests"][0]["fields"]["a"]["surroundings"].as_array().unwrap().len(),
            2,
            "{draft}"
        );
    }
}

#[test]
fn many_rows_that_differ_in_a_text_make_one_question() {
    let of = |payees: &[&str]| {
        let row = |(id, payee)| format!("<tr id=r{id}><td>To {payee}<td class=sum>5");
        format!(
            "<html><h1 id=who>Ann</h1><table id=t>{}</table></html>",
            String::from_iter(payees.iter().enumerate().map(row))
        )
    };
    let payees = ["Al", "Bo", "Cy", "Di", "Ed", "Flo", "Gus", "Hal", "Ida", "Jo"];
    let draft = drafted(&json!({"select": "css:#t .sum", "sum": true, "at_most": "500"}), &[&of(&payees)]);
    assert!(draft.contains("<tr id='r{digits? 0 | 1 | 2}'><td>To {text? Al | Bo | Cy"), "{draft}");
    assert!(draft.contains(&payees.join(" | ")), "{draft}");
    judge(&draft, &[&of(&["Kim Lee", "Lu"])], &[("To Lu", "From Lu")]);
}

#[test]
fn the_page_around_a_list_in_json_is_recorded_too() {
    for (select, holder) in [
        ("#s >> $[*]", "<script id=s>[100]</script>"),
        ("#s >> @data-x >> $[*]", "<div id=s data-x='[100]'></div>"),
        ("#s >> $[*]", "<div id=s hidden>[100]</div>"),
    ] {
        let page = format!("<html><h1 id=who>Ann</h1>{holder}<nav></nav></html>");
        let field = json!({"select": select, "sum": true, "at_most": "500"});
        refused(loan(&drafted(&field, &[]), &page).lie(), Kind::Selector, "needs \"list\"");
        judge(
            &drafted(&field, &[&page]),
            &[&page, &page.replace("100", "7,80"), &page.replace("100", "")],
            &[("<nav>", "<nav><a href=?p=2>Older</a>"), ("<nav>", "<p>«Could not load»<nav>")],
        );
    }
}

#[test]
fn a_large_page_gets_a_pattern_that_asks_about_what_it_leaves_out() {
    let links =
        String::from_iter((0..400).map(|it| format!("<p><a href=/help/topic>Help on topic {it}</a></p>")));
    for (large, start) in
        [(format!("<footer>{links}</footer>"), "<footer>{markup? Help"), (links, "{markup? ")]
    {
        let page = format!("<html><h1 id=who>Ann</h1><p>Now: <b id=b>6</b></p>{large}</html>");
        let draft = drafted(&json!({"select": "#b", "at_least": "5"}), &[&page]);
        assert!(draft.contains(start) && draft.len() < 1000, "{draft}");
        judge(&draft, &[&page], &[("Now", "Owed")]);
    }
}

#[test]
fn a_borrower_can_pick_the_last_of_many_rows() {
    let of = |rows: usize| {
        let rows = "<tr><td>Pay 12<td class=sum>5".repeat(rows);
        format!("<html><h1 id=who>Ann</h1><table id=t>{rows}<tr><td>Pay 7<td class=sum>6000</table></html>")
    };
    let draft = drafted(&json!({"select": "css:#t .sum", "any": true, "at_least": "5000"}), &[&of(20)]);
    assert!(draft.len() < 1000, "{draft}");
    judge(&draft, &[&of(3000)], &[]);
}

#[test]
fn a_total_takes_no_row_from_a_section_that_was_empty_on_the_authors_page() {
    let (row, none) = ("<tr><td>Account<td class=sum>6000", "<tr><td>None");
    let of = |[cards, deposits, loans]: [&str; 3]| {
        let rows = format!("<tr><th>Cards{cards}<tr><th>Deposits{deposits}<tr><th>Loans{loans}");
        format!("<html><h1 id=who>Ann</h1><table id=t>{rows}</table></html>")
    };
    let draft = drafted(
        &json!({"select": "css:#t .sum", "sum": true, "at_most": "900000"}),
        &[&of([none, row, none])],
    );
    judge(&draft, &[&of([none, &row.repeat(2), none])], &[]);
    for sections in [[row, row, none], [none, row, row], [none, "", row]] {
        refused(loan(&draft, &of(sections)).lie(), Kind::Selector, "\"list\"");
    }
}

#[test]
fn a_picked_amount_stays_in_its_column() {
    let of = |credit: &str, debit: &str| {
        format!(
            "<html><h1 id=who>Ann</h1><div><p class=sum>{credit}</p><p class=sum>{debit}</p></div></html>"
        )
    };
    let draft = drafted(&json!({"select": "css:.sum", "any": true, "at_least": "5000"}), &[&of("6000", "7")]);
    let mut template: Value = serde_json::from_str(&draft).unwrap();
    template["requests"][0]["fields"]["a"]["surroundings"].as_array_mut().unwrap().truncate(1);
    judge(&template.to_string(), &[&of("5000", "8")], &[]);
    assert!(loan(&template.to_string(), &of("7", "6000")).prove().is_err());
}

#[test]
fn the_page_around_the_only_item_of_json_is_recorded_too() {
    let page = "<html><h1 id=who>Ann</h1><script id=s>[100]</script><nav></nav></html>";
    let draft = drafted(&json!({"select": "#s >> $[*]", "at_most": "500"}), &[page]);
    judge(&draft, &[page], &[("<nav>", "<nav><a href=?p=2>Older</a>")]);
}

#[test]
fn a_heading_keeps_its_place_whatever_its_markup() {
    let (in_table, in_block) =
        ("<tr><td>Account<td class=sum>#", "<div><i>Account</i><b class=sum>#</b></div>");
    for (list, heading, row) in [
        ("table", "<tr><td colspan=2>#", in_table),
        ("table", "<tr><th colspan=2># (1)", in_table),
        ("div", "<div class=group>#</div>", in_block),
        ("ul", "<li>#", "<li>Account <b class=sum>#</b>"),
    ] {
        let of = |deposits: &[&str], loans: &[&str]| {
            let section = |name, sums: &[&str]| {
                heading.replace('#', name) + &String::from_iter(sums.iter().map(|it| row.replace('#', it)))
            };
            let rows = section("Deposits", deposits) + &section("Loans", loans);
            format!("<html><h1 id=who>Ann</h1><{list} id=t>{rows}</{list}></html>")
        };
        for key in ["sum", "any"] {
            let field = bounded(key, "5000");
            let draft = drafted(&field, &[&of(&["6000", "7"], &[])]);
            judge(&draft, &[&of(&["6000"], &[]), &of(&["1", "2", "6000"], &[])], &[]);
            let debtor = of(&[], &["6000"]);
            assert!(
                loan(&draft, &debtor).prove().is_err() && loan(&draft, &debtor).lie().is_err(),
                "{draft}"
            );
        }
    }
}

#[test]
fn a_row_that_may_be_a_heading_is_asked_about() {
    let row = "<tr><td>Account<td class=sum>6000";
    for heading in ["<tr class=group><td>Loans<td>0.00", "<tr><td><b>Loans</b><td>9"] {
        let of = |above: &str, below: &str| {
            format!("<html><h1 id=who>Ann</h1><table id=t>{above}{heading}{below}</table></html>")
        };
        for key in ["sum", "any"] {
            let field = bounded(key, "5000");
            let page = of(&row.repeat(2), "");
            let draft = drafted(&field, &[&page, &page]);
            // Beside a picked row, the other accounts' rows are asked about too.
            assert_eq!(draft.matches("{anywhere? ").count(), if key == "any" { 2 } else { 1 }, "{draft}");
            judge(&draft, &[&page, &of("", row)], &[]);

            let mut template: Value = serde_json::from_str(&draft).unwrap();
            let field = &mut template["requests"][0]["fields"]["a"];
            let kind = field["rows"].as_array_mut().unwrap().pop().unwrap();
            let (start, _) = kind.as_str().unwrap()[1..].split_once("{anywhere").unwrap();
            let moved = template.to_string().replace("</tbody>", &format!("{start}</tr>{{markup}}</tbody>"));
            judge(&moved, &[&page, &of(row, "<tr><td>Car<td>7")], &[]);
            assert!(loan(&moved, &of("", row)).lie().is_err());
        }
        let cap = json!({"select": "css:#t .sum", "sum": true, "at_most": "9000"});
        for field in [cap, json!({"select": "css:#t .sum", "at_least": "5000"})] {
            let draft = drafted(&field, &[&of(row, "")]);
            assert_eq!(draft.matches("{anywhere? ").count(), 1, "{draft}");
            judge(&draft, &[&of(row, "")], &[]);
        }
    }
}

#[test]
fn the_headings_of_days_come_and_go() {
    for days in [["Jan 5", "Jan 6", "Feb 17"], ["05.01.27", "06.01.27", "17.02.27"], ["1/5", "1/6", "2/17"]] {
        let of = |days: &[&str]| {
            let day = |it| format!("<tr><td colspan=2>{it}<tr><td>Pay<td class=sum>9");
            format!(
                "<html><h1 id=who>Ann</h1><table id=t>{}</table></html>",
                String::from_iter(days.iter().map(day))
            )
        };
        let draft =
            drafted(&json!({"select": "css:#t .sum", "sum": true, "at_most": "900000"}), &[&of(&days[..1])]);
        judge(&draft, &[&of(&days)], &[]);
    }
}

#[test]
fn a_mark_for_one_cell_of_a_grid_does_not_free_another() {
    let row = "<div>Rainy</div><div class=sum>6000</div><div>CR</div>";
    for cells in [row.repeat(2), row.to_owned(), format!("<div>No. <i>12</i></div>{row}").repeat(2)] {
        let page = format!("<html><h1 id=who>Ann</h1><div id=t>{cells}</div></html>");
        let draft = drafted(&json!({"select": "css:#t .sum", "sum": true, "at_most": "900000"}), &[&page]);
        judge(&draft.replace("Rainy", "{text}"), &[&page, &page.replace("Rainy", "Car")], &[("CR", "DR")]);
    }
}

#[test]
fn the_mark_for_a_date_or_a_token_has_no_room_for_a_sign() {
    for (line, later, changes) in [
        ("@ Jan 6", ("Jan 6", "Feb 17"), [("Jan", "DR Jan"), ("Jan", "DR&nbsp;Jan"), ("Jan", "DR\u{a0}Jan")]),
        (
            "@ Jan 6",
            ("Jan", "M&#xE4;rz"),
            [("Jan", "DR&#160Jan"), ("Jan", "DR\u{2007}Jan"), ("Jan", "DR/Jan")],
        ),
        ("@ Jan 6", ("Jan", "&#1103;нв."), [("Jan", "DR&#8199;Jan"), ("Jan", "▼Jan"), ("Jan", "&minus;Jan")]),
        ("@ Jan 6", ("Jan", "Sept."), [("Jan", "DR-Jan"), ("Jan", "-Jan"), ("Jan", "DR_Jan")]),
        ("@ 9f3a7c1e55b0", ("9f3a", "-k_%2B"), [("9f", "- 9f"), ("9f", "(9f"), ("9f", "&minus;9f")]),
        ("May 6, 2027 @", ("May", "June"), [("27 ", "27 -"), ("27 ", "27 owed "), ("May", "Owed&#32;May")]),
        ("@ 9f3a7c1e55b0", ("9f3a", "00"), [("9f", "DR 9f"), ("b0", "b0\nDR"), ("9f", "DR&#xA0;9f")]),
        (
            "<i id=ctl00_row1_lblCredit>@</i>",
            ("Ann", "Bo"),
            [("Credit", "Debit"), ("Credit", ""), ("lbl", "")],
        ),
    ] {
        let page = format!(
            "<html><meta charset=utf-8><h1 id=who>Ann</h1><p>{}</p></html>",
            line.replace('@', "<b id=b>6</b>")
        );
        let draft = drafted(&json!({"select": "#b", "at_least": "5"}), &[&page]);
        judge(&draft, &[&page, &changed(&page, &[later])], &changes);
    }
}

#[test]
fn a_heading_with_a_match_is_asked_about() {
    let field = json!({"select": "css:#t .sum", "any": true, "at_least": "5"});
    let account = "<tr><td>Main<td class=sum>6";
    for heading in [
        "<tr class=group><td>@<td class=sum>0",
        "<tr><th colspan=2>@<td class=sum>0",
        "<tr><th rowspan=2>@<td>Main<td class=sum>0",
        "<tr><td>@<td class=sum>0",
    ] {
        let rows = ["Deposits", "Loans"].map(|name| heading.replace('@', name) + account).concat();
        let page = format!("<html><h1 id=who>Ann</h1><table id=t>{rows}</table></html>");
        let draft = drafted(&field, &[&page]);
        let template: Value = serde_json::from_str(&draft).unwrap();
        let kinds = template["requests"][0]["fields"]["a"]["rows"].as_array().unwrap().iter();
        let of_loans = Vec::from_iter(kinds.filter_map(Value::as_str).filter(|it| it.contains("Loans")));
        assert!(!of_loans.is_empty() && of_loans.iter().all(|it| it.contains("{anywhere? ")), "{draft}");
        assert!(loan(&draft, &page.replace(">0", ">7")).prove().is_ok(), "{draft}");
    }
}

#[test]
fn a_total_among_a_lists_matches_is_asked_about() {
    let row = "<tr><td>Main<td class=sum>6";
    for (last, is_asked) in [("<tr class=total><td>", true), ("<tr><th>", true), ("<tr><td>", false)] {
        for key in ["sum", "all"] {
            let page = format!(
                "<html><h1 id=who>Ann</h1><table id=t>{row}{last}Other<td class=sum>6</table></html>"
            );
            let draft = drafted(&bounded(key, "5"), &[&page]);
            assert_eq!(draft.matches("{anywhere? ").count(), if is_asked { 2 } else { 0 }, "{draft}");
            judge(&draft, &[&page, &page.replace(row, &row.repeat(3))], &[]);
        }
    }
}

#[test]
fn a_token_in_the_form_of_a_name_is_asked_about() {
    for markup in
        ["<a href='/out?s=#'>Out</a>", "<p data-csrf=#></p>", "<input type=hidden value=#>", "<p>#</p>"]
    {
        let markup = markup.replace('#', "sess_QZKWMVR83_PTLXN41");
        let page = format!("<html><h1 id=who>Ann</h1><div>{markup}</div><p><b id=b>6</b></p></html>");
        let draft = drafted(&json!({"select": "#b", "at_least": "5"}), &[&page]);
        judge(&draft, &[&page, &page.replace("QZKWMVR83", "a7-b")], &[]);
    }
}

#[test]
fn a_question_shows_each_difference_or_says_that_it_has_no_room() {
    let long = "Thank you for banking with us since your first day.";
    let table = |status: &str| format!("<table><tr><td>{status}</table>");
    for (notices, sample) in [
        (vec![format!("<p>{long}</p>"), format!("<h2>{long} You owe</h2>")], "… day. | … day. You owe"),
        (vec![String::new(), "<p>Ad</p>".into(), "<h2>You owe</h2>".into()], "| Ad | You owe}"),
        (vec!["<p class=up>Ann</p>".into(), "<p class=down>Bo</p>".into()], "Bo | p class=up | p class=down"),
        (vec![table("In credit"), table("Overdrawn")], "{markup? In credit | Overdrawn}"),
        (vec![table(long)], "since your…}"),
        (vec!["<p id=acct-9f3a7c1e55-credit></p>".into()], "{text? acct-9f3a7c1e55-credit}"),
    ] {
        let of = |it| format!("<html><h1 id=who>Ann</h1><div>{it}</div><p><b id=b>6</b></p></html>");
        let pages = Vec::from_iter(notices.iter().map(of));
        let pages = Vec::from_iter(pages.iter().map(String::as_str));
        let draft = drafted(&json!({"select": "#b", "at_least": "5"}), &pages);
        assert!(draft.contains(sample), "{draft}");
        judge(&draft, &pages, &[]);
    }
}

#[test]
fn merging_two_pages_never_hides_how_they_differ() {
    let field = json!({"select": "#b", "at_least": "5"});
    let of = |far: &str, near: &str| {
        format!("<html><h1 id=who>Ann</h1>{far}<div><div>Main</div><div id=b>6</div>{near}</div></html>")
    };
    for (funds, debt, sample) in [
        ("<div class=up></div>", "<div class=down></div>", "div class=up | div class=down"),
        ("<div><img src=p.png></div>", "<div><img src=m.png></div>", "img src=p.png | img src=m.png"),
        ("", "<div class=overdrawn></div>", "| div class=overdrawn"),
        ("<div class=pos>Now</div>", "<div class=neg>Now</div>", "div class=pos | div class=neg"),
    ] {
        let draft = drafted(&field, &[&of(funds, ""), &of(debt, "")]);
        assert!(draft.contains(sample), "{draft}");
        let draft = drafted(&field, &[&of("", funds), &of("", debt)]);
        assert!(draft.matches("{value}").count() == 2 + WHO.len() && !draft.contains("{markup"), "{draft}");
    }
}

#[test]
fn a_template_outlives_the_day_and_the_tokens_of_its_authors_page() {
    let form = "<form><input type=hidden name=t value='#'></form>";
    for (markup, own, later) in [
        (form, "/wEPDwUKq7Hx2LmZ9+vKpr/RtW8aZ==", "k7Qx9Lm2ZpVw4Rt8Q+b"),
        (form, "gFbAceDDagBfCCeaGb", "aaBBccDDeeFFggAAbb"),
        (form, "4123412341234123412:77123412341234123", "-41234123412341:-771234123412"),
        ("<a href='/out?t=#&amp;l=en'>Out</a>", "q7Hx2LmZ9%2BvKpr%3D", "k7Qx9Lm2"),
        ("<p>Reference: #</p>", "9f3a7c1e55b0d2aa", "0aa1b2c3ffffe4d5"),
        ("<p>As of # in USD</p>", "January 6, 2027", "February 17, 2028"),
        ("<p>#.</p>", "Wednesday, 6th January 2027", "Monday, 1st February 2027"),
        ("<p>Stand: #</p>", "6. Januar 2027", "1. März 2027"),
        ("<p>Due #</p>", "Jan 6", "Feb 16"),
        ("<p>#</p>", "06-Jan-2027 09:30", "07-Feb-2027 19:31"),
        ("<p>Last login #</p>", "01/05/2027 9:30 AM", "11/15/2027 12:00 PM"),
        ("<p>© # Bank</p>", "2027", "2028"),
        ("<p>#</p>", "6 de enero de 2027", "17 de febrero de 2027"),
        ("<p>#</p>", "2027年1月6日", "2027年12月17日"),
        ("<p>#</p>", "6. 1. 2027", "17. 2. 2027"),
        ("<p>#</p>", "6 janv. 2027", "17 f&eacute;vr. 2027"),
        ("<p>#</p>", "Jan. 6, 2027", "May 7, 2027"),
    ] {
        let of = |text: &str, who: &str| {
            let markup = markup.replace('#', text);
            format!("<html><h1 id=who>{who}</h1>{markup}<p>Paid {who}, 1 of 1</p><p><b id=b>6</b></p></html>")
        };
        let draft = drafted(&json!({"select": "#b", "at_least": "5"}), &[&of(own, "Ann"), &of(own, "Bo")]);
        judge(&draft, &[&of(later, "Cy"), &of(own, "Cy")], &[("1 of 1", "1 of 2")]);
    }
}

#[test]
fn a_number_that_was_the_count_on_each_page_is_asked_about_as_a_count() {
    let loans = |rows: usize, all: usize| {
        let list = "<li class=n>5</li>".repeat(rows);
        format!(
            "<html><body><b id=who>Ann</b><ul id=l>{list}</ul><p>Showing {rows} of {all}</p><p>Page 1</p></body></html>"
        )
    };
    let field = json!({"select": "css:#l .n", "sum": true, "at_most": "100"});
    for counts in [&[2, 1, 0][..], &[0, 1, 2], &[1, 0, 2], &[1, 2, 0], &[1, 0], &[0, 1]] {
        let pages = Vec::from_iter(counts.iter().map(|&count| loans(count, count)));
        let draft = drafted(&field, &Vec::from_iter(pages.iter().map(String::as_str)));
        judge(
            &draft,
            &[&loans(2, 2), &loans(1, 1), &loans(3, 3)],
            &[("2 of 2", "2 of 9"), ("Page 1", "Page 2")],
        );
    }
}

#[test]
fn an_abridged_pattern_keeps_what_is_near_and_asks_about_each_block_that_it_leaves_out() {
    let menu = String::from_iter((0..140).map(|at| {
        format!("<p><a href='/products/savings/offer-{at}'>A fine offer of ours, number {at}</a></p>")
    }));
    let after = "<p>Ask about our mortgages</p><p>In credit</p><p>a</p><p>Our cards</p><p>Sample data</p>";
    let body =
        format!("<html><body><b id=who>Ann</b>{menu}<p>Funds: <b id=n>6000</b></p>{after}</body></html>");
    let draft = drafted(&json!({"select": "#n", "at_least": "5000"}), &[&body]);
    assert!(draft.contains("{markup? Our cards | Sample data}"), "{draft}");
    judge(&draft, &[&body], &[("In credit", "Overdrawn")]);
}

#[test]
fn lines_that_have_no_element_of_their_own_stay_in_their_places() {
    let loans = |rows: usize| {
        let lines = "Loan: <b class=sum>5</b><br>".repeat(rows);
        format!("<html><body><h1 id=who>Ann</h1><p id=t>{lines}</p></body></html>")
    };
    let draft = drafted(&bounded("sum", ""), &[&loans(2), &loans(3)]);
    judge(&draft, &[&loans(2), &loans(3)], &[("<br></p>", "<br>Card: <b class=due>9</b></p>")]);
}

#[test]
fn an_amount_in_json_inside_an_element_has_the_page_around_it_recorded() {
    let body = r#"<html><body><b id=who>Ann</b><div id=b class=credit data-props='{"n":6000}'>In credit</div></body></html>"#;
    let field = json!({"select": "#b >> @data-props >> /n", "at_least": "5000"});
    refused(loan(&drafted(&field, &[]), body).lie(), Kind::Selector, "needs \"list\"");
    let changes = [("class=credit", "class=debit"), ("In credit", "Overdrawn")];
    judge(&drafted(&field, &[body]), &[body, &body.replace("6000", "7500")], &changes);
}

#[test]
fn a_text_in_the_match_that_the_field_does_not_read_stays_a_constant() {
    for unread in ["<svg><title>Credit</title></svg>", "<span hidden>Credit</span>"] {
        let body = format!("<html><body><b id=who>Ann</b><p><b id=b>{unread}6000</b></p></body></html>");
        let draft = drafted(&json!({"select": "#b", "at_least": "5000"}), &[&body]);
        judge(&draft, &[&body, &body.replace("6000", "7500")], &[("Credit", "Debit")]);
    }
}

#[test]
fn the_rows_of_one_list_are_free_in_the_pattern_of_another() {
    let table = |name: &str, count: usize| {
        let rows = (0..count).map(|n| format!("<tr><td>No. {}<td class=v>{}.00", 1001 + n, 100 + n));
        format!("<table id={name}><thead><tr><th>Account<th>Owed<tbody>{}</table>", String::from_iter(rows))
    };
    let of = |(loans, cards)| {
        format!("<html><h1 id=who>Ann</h1>{}{}</html>", table("loans", loans), table("cards", cards))
    };
    let sum = |name: &str| json!({"select": format!("css:#{name} td.v"), "sum": true, "at_most": "9000"});
    let draft =
        drafted_with(json!({"loans": sum("loans"), "cards": sum("cards")}), &[&of((2, 2)), &of((3, 1))]);
    let honest = [(2, 2), (4, 1), (2, 0), (0, 5)].map(of);
    let changes =
        ["loans", "cards"].map(|name| format!("<table id={name}><thead><tr><th>Account<th>Owed<tbody>"));
    let renamed = changes.each_ref().map(|start| format!("{start}<tr><td>No. 7<td class=due>9999.00"));
    judge(
        &draft,
        &honest.each_ref().map(String::as_str),
        &[(&changes[0], &renamed[0]), (&changes[1], &renamed[1])],
    );
}

#[test]
fn elements_that_each_hold_json_are_rows() {
    let row = r#"<div class=loan data-p='{"owed":100}'>Loan</div>"#;
    let of =
        |count| format!("<html><h1 id=who>Ann</h1><div id=all>{}</div><p>End</p></html>", row.repeat(count));
    let field = json!({"select": "css:div.loan >> @data-p >> /owed", "sum": true, "at_most": "900"});
    let renamed = format!("{}</div><p>", row.replace("loan", "late"));
    judge(
        &drafted(&field, &[&of(2)]),
        &[&of(2), &of(1), &of(5)],
        &[("</div><p>", &renamed), ("End", "More")],
    );
}

#[test]
fn rows_that_are_in_scripts_are_held_to_patterns() {
    let of = |rows: &str| format!("<html><h1 id=who>Ann</h1><ul id=all>{rows}</ul></html>");
    let sum = |select: &str| json!({"select": select, "sum": true, "at_most": "900"});
    let is_refused = |draft: &str, body: &str| {
        refused(loan(draft, body).prove(), Kind::Selector, "isn't as the template's");
        refused(loan(draft, body).lie(), Kind::Selector, "isn't as the template's");
    };
    for (row, select) in [
        (r#"<li>Loan<script class=loan>{"owed":100}</script></li>"#, "css:script.loan >> /owed"),
        (r#"<script class=loan>{"all":[100]}</script>"#, "css:#all script.loan >> $.all[*]"),
        ("<script class=loan data-owed=100></script>", "css:#all script.loan >> @data-owed"),
    ] {
        let (two, late) = (of(&row.repeat(2)), row.replace("class=loan", "class=late"));
        let draft = drafted(&sum(select), &[&two]);
        judge(
            &draft,
            &[&two, &of(row), &of(&row.replace("100", "7").repeat(4))],
            &[("class=loan", "class=late")],
        );
        is_refused(&draft, &two.replacen("class=loan", "class=late", 1));
        let only = drafted(&json!({"select": select, "at_most": "900"}), &[&of(row)]);
        judge(&only, &[&of(row)], &[]);
        for place in ["</h1>", "<ul id=all>", "</ul>"] {
            is_refused(&draft, &two.replace(place, &format!("{place}{late}")));
            is_refused(&only, &of(row).replace(place, &format!("{place}{late}")));
        }
    }
    let outside = of("").replace("<ul", r#"<script class=loan>{"all":[1]}</script><ul"#);
    let draft = drafted(&sum("css:script.loan >> $.all[*]"), &[&outside]);
    judge(&draft, &[&outside], &[]);
    is_refused(&draft, &outside.replace("<ul", "<script class=late>{}</script><ul"));
    let one = of(r#"<li>Loans<script id=state>{"all":[100]}</script>"#);
    judge(&drafted(&sum("#state >> $.all[*]"), &[&one]), &[&one], &[]);
    let each = json!({"select": "css:script.loan >> /all/0", "all": true, "partial": true});
    let one = of(r#"<li>Loan<script class=loan>{"all":["a"]}</script>"#);
    judge(&drafted(&each, &[&one]), &[&one], &[]);
}

#[test]
fn an_amount_in_json_is_tied_to_its_place_in_the_page() {
    let account = |sum: u32| format!("<li class=account data-p=[{sum}]>Account</li>");
    let script = |sum: u32| format!("<script class=account>[{sum}]</script>");
    let any = |select: &str| json!({"select": select, "any": true, "at_least": "5000"});
    let (in_rows, in_scripts) = (any("css:.account >> @data-p >> /0"), any("css:script.account >> /0"));
    let judge_pages = |draft: &str, honest: [String; 2], misleading: String| {
        judge(draft, &honest.each_ref().map(String::as_str), &[]);
        assert!(loan(draft, &misleading).prove().is_err(), "{misleading}\n{draft}");
    };
    let of = |funds: &str, debts: &str| {
        format!(
            "<html><h1 id=who>Ann</h1><ul><li><h2>Funds</h2></li>{funds}<li><h2>Debts</h2></li>{debts}</ul></html>"
        )
    };

    let mut by_hand = in_rows.clone();
    by_hand["list"] = json!("<ul><li><h2>Funds</h2></li>{rows}<li><h2>Debts</h2></li>{markup}</ul>");
    by_hand["rows"] = json!([
        "<li class='account' data-p='{value}'>Account</li>",
        "<li class='account' data-p='{text}'>Overdrawn</li>"
    ]);
    let draft = drafted(&by_hand, &[]);
    let overdrawn = account(9000).replace(">Account", ">Overdrawn");
    let honest = || [of(&account(6000), &account(9)), of(&(account(6000) + &overdrawn), "")];
    judge_pages(&draft, honest(), of(&account(10), &account(9000)));
    judge_pages(&draft, honest(), of(&(account(10) + &overdrawn), ""));
    refused(loan(&draft, &of("", &account(9000))).lie(), Kind::Selector, "isn't as the template");

    let draft = drafted(&in_scripts, &[&of(&script(6000), "")]);
    judge_pages(&draft, [6000, 70000].map(|sum| of(&script(sum), "")), of("", &script(9000)));
    refused(loan(&draft, &of("", &script(9000))).lie(), Kind::Selector, "isn't as the template");

    // The author's own page has a debt, and the author takes away its `{value}`.
    let apart = |fund, debt| {
        format!(
            "<html><h1 id=who>Ann</h1><ol>{}</ol><h2>Debts</h2><ul>{}</ul></html>",
            account(fund),
            account(debt)
        )
    };
    let draft = drafted(&in_rows, &[&apart(6000, 5)]);
    let draft = changed(
        &draft,
        &[("<ul><li class='account' data-p='{value}'", "<ul><li class='account' data-p='{text}'")],
    );
    judge_pages(&draft, [apart(6000, 5), apart(7000, 9000)], apart(10, 9000));
}

#[test]
fn a_lone_row_of_json_needs_its_amount_and_no_row_is_a_total_of_nothing() {
    let of = |rows: &[&str]| {
        let rows = rows.iter().map(|json| format!("<li class=loan data-p='{json}'>Loan</li>"));
        format!("<html><h1 id=who>Ann</h1><ul id=all>{}</ul></html>", String::from_iter(rows))
    };
    let (row, select) = (r#"{"id":1,"owed":5}"#, "css:#all li.loan >> @data-p");
    let draft = drafted(
        &json!({"select": format!("{select} >> /owed"), "sum": true, "at_most": "900"}),
        &[&of(&[row; 2])],
    );
    let mut draft: Value = serde_json::from_str(&draft).unwrap();
    draft["requests"][0]["neighbours"] = json!({format!("{select} >> /id"): "any"});
    let draft = draft.to_string();
    let changes =
        [(r#","owed":5"#, ""), ("data-p", "data-q"), ("class=loan", "class=late"), ("id=all", "id=error")];
    judge(&draft, &[&of(&[row]), &of(&[row; 3])], &changes);
    judge(&draft, &[&of(&[])], &[("id=all", "id=error"), ("</ul>", "<li>Try later</ul>")]);
}

#[test]
fn json_whose_id_is_there_twice_is_not_counted_twice() {
    let holder = "<script id=state>[3000]</script>";
    let mut loan =
        of_fields(json!({"a": {"select": "css:script#state >> $[*]", "sum": true, "at_least": "3000"}}));
    let mut prove = |count| {
        let body = format!("<html>{}</html>", holder.repeat(count));
        loan.fetch((get("/", "", "").0, page("text/html", &body))).prove()
    };
    prove(1).unwrap();
    refused(prove(2), Kind::Selector, "more than once");
}

#[test]
fn a_list_in_json_misses_no_further_script() {
    let menu = "<li><a href=/offers>Offers</a>".repeat(40);
    for (holder, select) in [
        (r#"<script id=state>{"all":[100]}</script>"#, "#state >> $.all[*]"),
        (r#"<script id=state>window.STATE = {"all":[100]};</script>"#, "#state >> $.all[*]"),
        (r#"<script id=state src=/a.js data-p='{"all":[100]}'></script>"#, "#state >> @data-p >> $.all[*]"),
        (r#"<div id=state data-p='{"all":[100]}'></div>"#, "#state >> @data-p >> $.all[*]"),
        ("<div><p class=a data-p=[1]></p><p class=a data-p=[100]></p></div>", "css:.a >> @data-p >> /0"),
    ] {
        let body = format!(
            "<html><head><meta charset=utf-8><script>track('visit 1')</script></head><body><h1 id=who>Ann</h1>\
             <ul>{menu}</ul>{holder}<footer><script src=/app.js></script></footer></body></html>"
        );
        let draft = drafted(&json!({"select": select, "sum": true, "at_most": "900"}), &[&body]);
        assert!(draft.contains("<script>{text? track(visit 1)}</script>"), "{draft}");
        let files = ("<script src=/app.js>", "<script src=/b.js></script><script src=/c.js>");
        let other = changed(&body, &[("100", "200"), ("visit 1", "visit 2"), files]);
        judge(&draft, &[&body, &other], &[]);
        let mut further =
            vec![r#"<script id=late>{"all":[50000]}</script>"#, "<script>all.push(50000)</script>"];
        further.extend(select.contains('@').then_some("<script src=/a.js data-p=[50000]></script>"));
        for script in further {
            let places = ["<meta charset=utf-8>", "<ul>", "<footer>", "</html>"];
            let added = places.map(|place| format!("{place}{script}"));
            let changes = places.into_iter().zip(added.iter().map(String::as_str));
            judge(&draft, &[&body], &Vec::from_iter(changes));
        }
    }
}

#[test]
fn no_pattern_leaves_out_a_script_beside_a_list_in_json_unless_its_author_says_so() {
    let of = |more: &str| format!("<html><div><script id=state>[100]</script></div>{more}</html>");
    let draft = |list: &str, rows: &[&str]| {
        let mut field = json!({"select": "#state >> $[*]", "sum": true, "at_most": "900", "list": list});
        rows.iter().for_each(|row| field["rows"] = json!(row));
        drafted_with(json!({"a": field}), &[])
    };
    let own = "<div><script id='state'>{value}</script></div>";
    for list in [own.to_owned(), format!("<body>{own}{{markup}}</body>")] {
        judge(&draft(&list, &[]), &[&of("")], &[("</div>", "</div><script>[50000]</script>")]);
    }
    judge(
        &draft(&format!("<body>{own}{{rows}}</body>"), &["<script class='ad'>{text}</script>"]),
        &[&of(""), &of(&"<script class=ad>show()</script>".repeat(3))],
        &[("</div>", "</div><script>[50000]</script>")],
    );
}

#[test]
fn the_rows_of_json_in_one_list_are_free_in_the_pattern_of_another() {
    let list = |name: &str, count| {
        format!("<div>{}</div>", format!("<p class={name} data-p='[1]'>a</p>").repeat(count))
    };
    let of = |(loans, cards)| format!("<html>{}{}</html>", list("loan", loans), list("card", cards));
    let sum =
        |name: &str| json!({"select": format!("css:p.{name} >> @data-p >> /0"), "sum": true, "at_most": "9"});
    let draft = drafted_with(json!({"loans": sum("loan"), "cards": sum("card")}), &[&of((2, 2))]);
    let late = "<p class=late data-p='[50]'>a</p>";
    judge(
        &draft,
        &[(2, 2), (2, 3), (4, 1)].map(of).each_ref().map(String::as_str),
        &[("</div><div>", &format!("{late}</div><div>")), ("</div></html>", &format!("{late}</div></html>"))],
    );
}

#[test]
#[should_panic(expected = "another number of rows is refused")]
fn known_issue_a_draft_fixes_the_number_of_rows_that_are_links() {
    let row = "<a href=/account><span>Checking</span><b class=sum>6000</b></a>";
    let of = |count| format!("<html><h1 id=who>Ann</h1><div id=t>{}</div></html>", row.repeat(count));
    let draft = drafted(&bounded("any", "5000"), &[&of(2)]);
    loan(&draft, &of(2)).prove().unwrap();
    assert!(loan(&draft, &of(3)).prove().is_ok(), "another number of rows is refused");
}

#[test]
fn an_author_can_make_rows_of_links_by_hand() {
    let row = |mark| format!("<a><span>Checking</span><b class='sum'>{mark}</b></a>");
    let of = |count| format!("<html><h1 id=who>Ann</h1><div id=t>{}</div></html>", row("6000").repeat(count));
    let mut field = bounded("any", "5000");
    field["surroundings"] = json!(format!("<div id='t'>{{rows}}{}{{rows}}</div>", row("{value}")));
    field["rows"] = json!(row("{text}"));
    judge(&drafted(&field, &[]), &[&of(1), &of(3)], &[("Checking", "Loan")]);
}

#[test]
fn the_texts_of_scripts_make_no_whole_list() {
    let of = |tag: &str| {
        format!(
            "<html><h1 id=who>Ann</h1><div id=t>{}</div></html>",
            format!("<{tag} class=sum>100</{tag}>").repeat(2)
        )
    };
    judge(&drafted(&bounded("sum", ""), &[&of("p")]), &[&of("p")], &[]);
    let draft = drafted(&bounded("sum", ""), &[&of("script")]);
    let late = of("script").replace("</div>", "<script class=late>50000</script></div>");
    assert!(loan(&draft, &late).prove().is_err() && loan(&draft, &late).lie().is_err(), "{draft}");
}

#[test]
fn the_texts_of_scripts_make_no_empty_list() {
    let of = |rows: &str| format!("<html><h1 id=who>Ann</h1><div id=t>{rows}</div></html>");
    let draft = |select: &str| {
        drafted(&json!({"select": select, "sum": true, "at_most": "900", "list": "<div id='t'></div>"}), &[])
    };
    judge(&draft("css:#t p.sum"), &[&of("")], &[]);
    let (draft, late) = (draft("css:#t script.sum"), of("<script class=late>50000</script>"));
    refused(loan(&draft, &late).prove(), Kind::Selector, "texts of scripts");
    refused(loan(&draft, &late).lie(), Kind::Selector, "texts of scripts");
}

/// A page with `rows` in its list, and a proxy's scripts around that.
fn among_scripts(rows: &str) -> String {
    format!(
        "<html><script>track()</script><h1 id=who>Ann</h1><div id=t>{rows}</div><script>track()</script></html>"
    )
}

#[test]
fn an_empty_list_whose_rows_are_unknown_holds_no_script() {
    let honest = ["", "<script src=/a.js></script>"].map(among_scripts);
    for select in ["css:#t .sum", "css:#t > *.sum", "#t >> css:[data-owed]"] {
        for mut field in [json!({"sum": true, "at_most": "900"}), json!({"optional": true})] {
            field["select"] = json!(select);
            let draft = drafted(&field, &[&honest[0]]);
            judge(&draft, &[&honest[0], &honest[1]], &[]);
            for row in ["<script class=late>50000</script>", "<script>50000</script>"] {
                refused(loan(&draft, &among_scripts(row)).prove(), Kind::Selector, "may be a renamed row");
                refused(loan(&draft, &among_scripts(row)).lie(), Kind::Selector, "may be a renamed row");
            }
        }
    }
}

#[test]
fn an_empty_list_may_hold_a_script_if_its_rows_are_known_to_be_other_elements() {
    let of = |rows: &str| among_scripts(&format!("{rows}<script>sort()</script>"));
    let named = json!({"select": "css:#t p.sum", "sum": true, "at_most": "900"});
    judge(&drafted(&named, &[&of("")]), &[&of("")], &[]);
    let filled = of(&"<p class=sum>100</p>".repeat(2));
    judge(&drafted(&bounded("sum", ""), &[&filled]), &[&filled, &of("")], &[]);
    for rows in [
        json!("<p class='none'>No loans</p>"),
        json!(["<p class='sum'>{value}</p>", "<div><script class='sum'>{value}</script></div>"]),
    ] {
        let mut field = bounded("sum", "");
        (field["list"], field["rows"]) = (json!("<div id='t'>{rows}</div>"), rows);
        refused(loan(&drafted(&field, &[]), &of("")).prove(), Kind::Selector, "may be a renamed row");
    }
}

#[test]
fn a_page_without_rows_is_recorded_beside_a_script_while_the_rows_are_undecided() {
    let of = |rows: &str| among_scripts(&format!("{rows}<script>sort()</script>"));
    let pages = [of(&format!("<ul>{}</ul>", "<li class=sum>100".repeat(2))), of("<p>No loans</p>")];
    let pages = pages.each_ref().map(String::as_str);
    judge(&drafted(&bounded("sum", ""), &pages), &pages, &[]);
}

/// A page with a list in JSON, and a table of so many payments, each with `in_row` and all with `at_end`.
fn beside_payments(count: usize, in_row: &str, at_end: &str) -> String {
    let rows = String::from_iter((0..count).map(|n| format!("<tr><td>Shop {n}<td>5.00{in_row}")));
    format!(
        "<html><h1 id=who>Ann</h1><table>{rows}</tbody>{at_end}</table><script id=state>[5]</script></html>"
    )
}

fn drafted_beside(payments: &str) -> String {
    drafted(&json!({"select": "#state >> $[*]", "sum": true, "at_most": "900"}), &[payments])
}

#[test]
fn a_script_in_a_table_is_recorded_without_the_tables_rows() {
    let of = |count| beside_payments(count, "", "<script>sort()</script>");
    let draft = drafted_beside(&of(20));
    assert!(!draft.contains("<td>Shop"), "{draft}");
    let added =
        ["<script>[50000]</script>", "<svg><script>[50000]</script></svg>"].map(|it| format!("Shop 3{it}"));
    judge(&draft, &[&of(20), &of(23)], &added.each_ref().map(|it| ("Shop 3", &it[..])));
}

#[test]
#[should_panic(expected = "another number of rows is refused")]
fn known_issue_a_draft_fixes_the_number_of_other_rows_that_each_have_a_script() {
    let of = |count| beside_payments(count, "<script>tip()</script>", "");
    let draft = drafted_beside(&of(20));
    loan(&draft, &of(20)).prove().unwrap();
    assert!(loan(&draft, &of(21)).prove().is_ok(), "another number of rows is refused");
}
