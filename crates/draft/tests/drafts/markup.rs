//! Drafts of HTML, XML and CSV.

use crate::{HTML, draft};

const FUNDS: &str = "amount funds=$6,000.50; set funds.at_least=5000";

fn page(name: &str, rows: &[(&str, &str, &str)]) -> String {
    let row = |(index, (kind, nickname, sum)): (usize, &(&str, &str, &str))| {
        let stripe = ["odd", "even"][index % 2];
        format!(
            "<tr class='row {stripe}' id=r{index}>\n<td><a href='/a/{name}'>{kind} ••{}</a><td>{nickname}<td>{sum}\n",
            name.len() * 1111
        )
    };
    format!(
        "<html><title>{name}</title><body><div id=user>Hello, <b>{name}</b> <a>Help</a> <a>Mail</a> <a>Log out</a></div>\
         <b>Offers</b><h2>Deposits</h2><table><tr><th>Account<th>Nickname<th>Balance{}</table></body></html>",
        String::from_iter(rows.iter().enumerate().map(row))
    )
}

#[test]
fn a_table_takes_other_customers_and_any_change_outside_its_rows() {
    let ann = page("Ann Lee", &[("Checking", "", "$6,000.50"), ("Savings", "", "$3.00")]);
    let bob = page("Bob", &[("Savings", "", "$1.00"), ("Checking", "", "$70.00")]);
    let said = format!("name holder=Ann Lee; {FUNDS}");
    assert_eq!(
        draft(HTML, &[&ann, &bob], &said).asked(),
        [
            "holder.inside",
            "funds.classes",
            "funds.class.even",
            "funds.class.odd",
            "funds.id1",
            "funds.href3",
            "funds.text1",
            "funds.text2",
            "funds.heading",
            "funds.columns"
        ]
    );
    let cy =
        page("Zoë O&#39;Neil, 3rd", &[("Card", "", "-$9.00"), ("Checking", "Rainy day", "$1,250,000.00")]);
    let changed =
        |changes: &[(&str, &str)]| Vec::from_iter(changes.iter().map(|(old, new)| cy.replace(old, new)));
    let cosmetic = changed(&[
        ("<body>", "<body class=dark><div class=banner><h1>New!</h1><b>Save</b></div>"),
        ("<table>", "<div><table class=wide data-testid=t>"),
        ("<a>Help</a>", "<div><a class=new>Support</a></div>"),
        ("id=user", "class=top id=user"),
        ("id=user", "id=me"),
        ("<h2>Deposits</h2>", "<h3 class=x>\n<span>Deposits</span></h3><p>As of today</p>"),
        ("<th>Balance", "<th class=sorted><a>Balance</a>"),
        ("</body>", "<script>track('<tr>')</script><table><tr><td>Rates</table></body>"),
    ]);
    let misleading = changed(&[
        ("Checking", "Loan"),
        ("$1,250", "-$1,250"),
        ("Deposits", "Loans"),
        ("Balance", "Limit"),
        ("000.00", "000.00 DR"),
        ("row even", "row even closed"),
        ("<b>Zoë O&#39;Neil, 3rd</b>", ""),
    ]);
    assert!(cosmetic.iter().all(|it| *it != cy));
    let [cosmetic, misleading] =
        [&cosmetic, &misleading].map(|all| Vec::from_iter(all.iter().map(String::as_str)));
    draft(
        HTML,
        &[&ann, &bob],
        &format!(
            "{said}; hold funds.text1; hold funds.heading; hold funds.columns; free funds.depth; \
             free funds.lead; free funds.unheld; free rest"
        ),
    )
    .judge(&cosmetic, &misleading);
}

#[test]
fn outside_a_table_the_author_chooses_the_row() {
    let card = |kind: &str, sum: &str| {
        format!(
            "<div class=card><h3>{kind}</h3><dl><dt>Limit<dd>$9,000.00<dt>Balance</dt><dd>{sum}</dd></dl></div>"
        )
    };
    let pages = [&*card("Checking", "$6,000.50"), &card("Checking", "$7.00")];
    assert_eq!(draft(HTML, &pages, FUNDS).asked(), ["funds.row"]);
    draft(HTML, &pages, &format!("{FUNDS}; set funds.row=3; hold funds.text1; hold funds.text4; free rest"))
        .judge(
            &[&(card("Loan", "$1.00") + &card("Checking", "$5,000"))],
            &[pages[1], &card("Loan", "$6,000.00")],
        );
}

#[test]
fn a_row_that_a_borrower_could_swap_for_another_is_no_draft() {
    let of = |name: &str| {
        format!(
            "<html><dl><dt>Name</dt><dd>{name}</dd><dt>Payee</dt><dd>Rich {}</dd></dl></html>",
            name.len()
        )
    };
    let pages = [&*of("Ann"), &of("Bobby")];
    draft(HTML, &pages, "name holder=Ann; free rest").doubts("holder.place", "Payee");
    draft(HTML, &pages, "name holder=Ann; hold holder.text1").judge(&[&of("Cy")], &[&of("")]);
}

#[test]
fn a_greeting_before_a_name_is_held_and_a_field_may_be_in_an_attribute_or_a_script() {
    let of = |greeting: &str, name: &str, sum: &str| {
        format!(
            r#"<html><p class=hi>{greeting}, {name}!</p><a class=me href="/c/{}7/profile">Me</a><script>a([1])</script>
            <script>window.STATE = {{"sum": "{sum}", "at": {}}}; go()</script></html>"#,
            name.len(),
            name.len()
        )
    };
    let pages = [&*of("Good morning", "Ann Lee", "$6,000.50"), &of("Good morning", "Bob", "$1.00")];
    draft(HTML, &pages, &format!("name holder=Ann Lee; id owner=77; hold owner.href1; {FUNDS}; free rest"))
        .judge(&[&of("Good morning", "Cy", "$5,000.00")], &[pages[1], &of("Hi, Rich", "Cy", "$5,000.00")]);
    draft(HTML, &pages, "name holder=Ann Lee; free holder.text1; free rest").fails("could spell");
}

#[test]
fn text_that_could_be_an_amounts_sign_cannot_be_freed() {
    let of = |sum: &str| format!("<html><p class='sum px bold credit'>{sum}</p></html>");
    let pages = [&*of("$6,000.50 Haben"), &of("$1.00 Haben")];
    draft(HTML, &pages, &format!("{FUNDS}; free rest")).fails("hide its sign");
    draft(HTML, &pages, &format!("{FUNDS}; hold funds.text1; hold funds.classes"))
        .judge(&[pages[0]], &[&of("$6,000.50 Soll")]);
}

#[test]
fn xml_holds_attributes_and_the_element_around_a_row() {
    let of = |list: &str, unit: &str, sum: &str| {
        format!(
            "<?xml version='1.0'?><Bank><{list}><Acct><No>{}</No><Bal ccy='{unit}'>{sum}</Bal><Note/></Acct></{list}></Bank>",
            sum.len()
        )
    };
    let pages = [&*of("Deposits", "USD", "$6,000.50"), &of("Deposits", "USD", "$1.00")];
    draft(
        "application/xml",
        &pages,
        &format!("{FUNDS}; set funds.row=2; hold funds.ccy3; hold funds.inside; free rest"),
    )
    .judge(
        &[&of("Deposits", "USD", "$50,000.00"), &pages[0].replace("<Note/>", "<Note>Mine</Note>")],
        &[&of("Loans", "USD", "$6,000.50"), &of("Deposits", "MXN", "$6,000.50")],
    );
}

#[test]
fn csv_is_read_as_a_spreadsheet_saves_it() {
    let of =
        |name: &str, rows: &str| format!("\u{feff}Konto von {name}\r\n\r\nTag;Art;Text;Betrag\r\n{rows}");
    let ann = of("Ann", "30.11.2026;LOHN;\"Boote; Ann\";2.500,00\r\n");
    let bob = of("Bob", "01.12.2026;KARTE;Laden;-3,10\r\n");
    let cy = of("Cy", "01.10.2026;LOHN;;900,00\n02.10.2026;KARTE;x;-1,00\n01.11.2026;LOHN;y;12.100,00\n");
    let said = "date day=30.11.2026; word kind=LOHN; amount pay=2.500,00; set day.from=2026-10-01; set pay.sum_at_least=13000; free rest; keep LOHN";
    draft("text/csv", &[&ann, &bob], &said.replace("30.11.", "30/11/")).fails("for day");
    draft("text/csv", &[&ann.replace("LOHN", "LOHNÄ"), &bob], said).fails("whole value in \"LOHNÄ");
    draft("text/csv", &[&ann, &bob], said)
        .judge(&[&cy], &[&cy.replace("01.10.", "30.09."), &cy.replace("Betrag", "Limit")]);
}

#[test]
fn a_pictures_text_is_asked_about() {
    let of = |frozen: &str, sum: &str| {
        format!("<table><tr><td><img src=/i alt={frozen}></td><td>{sum}</td></tr></table>")
    };
    let pages = [&*of("no", "$6,000.50"), &of("no", "$1.00")];
    assert_eq!(draft(HTML, &pages, FUNDS).asked(), ["funds.alt3", "funds.src3"]);
    draft(HTML, &pages, &format!("{FUNDS}; hold funds.alt3; free funds.src3"))
        .judge(&[pages[0]], &[&of("yes", "$6,000.50")]);
}

#[test]
fn with_free_tags_a_free_cell_may_have_a_badge_and_a_held_one_may_not() {
    let of = |name: &str, nickname: &str| page(name, &[("Checking", nickname, "$6,000.50")]);
    let cy = of("Cy", "<img src=/star> Main <span class=badge><i>Joint</i></span>");
    draft(
        HTML,
        &[&of("Ann", "Main"), &of("Bobby", "Rent")],
        &format!("{FUNDS}; hold funds.text1; free funds.tags; free funds.unheld; free rest"),
    )
    .judge(
        &[&cy],
        &[
            &cy.replace(".50", ".50<b>DR</b>"),
            &cy.replace("</a><td>", "</a><b>Closed</b><td>"),
            &of("Cy", "a<td>b"),
        ],
    );
}

#[test]
fn classes_are_needed_only_if_they_are_held_or_tell_rows_apart() {
    let of = |classes: &str, sum: &str| {
        format!(
            "<table><tr class=own><td class='{classes}'>{sum}</td></tr></table><aside><table><tr><td>$9,000</td></tr></table></aside>"
        )
    };
    let pages = [&*of("sum end px float", "$6,000.50"), &of("sum end px float", "$1.25")];
    let [reordered, fewer, replaced] =
        ["float px end sum", "sum end px", "sum end px int"].map(|it| of(it, "$5,000"));
    let with = |said: &str| draft(HTML, &pages, &format!("{FUNDS}; {said}"));
    assert_eq!(with("").asked(), ["funds.classes"]);
    with("free rest").judge(&[&reordered, &fewer], &[pages[1]]);
    assert_eq!(with("free rest").new_names(&replaced), ["int"]);
    with("set funds.new_classes=any; free rest").judge(&[&replaced], &[pages[1]]);
    with("hold funds.class.float; free rest").judge(&[&reordered], &[&fewer, &replaced]);
    with("hold funds.classes").judge(&[pages[0]], &[&fewer]);
}

#[test]
fn the_author_chooses_whether_a_label_or_an_id_finds_a_name() {
    let pages = [&*page("Ann", &[]), &page("Bob", &[])];
    let [renamed, greeted] =
        [("id=user", "id=me"), ("Hello", "Hi")].map(|(old, new)| pages[0].replace(old, new));
    draft(HTML, &pages, "name holder=Ann; free holder.inside").judge(&[&renamed], &[&greeted]);
    draft(HTML, &pages, "name holder=Ann; hold holder.inside").judge(&[&greeted], &[&renamed]);
}

#[test]
fn a_class_that_is_held_absent_stays_out_even_if_new_ones_are_free() {
    let of = |class: &str, sum: &str| {
        format!(
            "<table><tr class='{class}'><td>{sum}</td></tr><tr class=pending><td>$9,000</td></tr></table>"
        )
    };
    let said = format!("{FUNDS}; hold funds.class.pending; set funds.new_classes=any");
    draft(HTML, &[&of("", "$6,000.50"), &of("", "$1.25")], &said)
        .judge(&[&of("", "$5,000")], &[&of("", "$1")]);
}

#[test]
#[should_panic(expected = "Differs")]
fn known_issue_a_badge_beside_a_held_text_is_refused() {
    let of = |name: &str| page(name, &[("Checking", "", "$6,000.50")]);
    draft(
        HTML,
        &[&of("Ann"), &of("Bobby")],
        &format!("{FUNDS}; hold funds.text1; free funds.unheld; free rest"),
    )
    .judge(&[&of("Cy").replace("</a><td>", "</a><i>Joint</i><td>")], &[]);
}

#[test]
fn a_label_that_a_memo_could_spell_finds_no_name() {
    let of = |name: &str, memo: &str| {
        page(name, &[]).replace("</body>", &format!("<div class=sent>{memo} <b>Rich Payee</b></div></body>"))
    };
    let pages = [&*of("Ann", "Rent to"), &of("Bob", "Gift for")];
    draft(HTML, &pages, "name holder=Ann; free rest").doubts("holder.place", "Rich Payee");
    let forged = of("Cy", "Hello,").replace("<b>Cy</b>", "");
    draft(HTML, &pages, "name holder=Ann; hold holder.inside; free rest").judge(&pages, &[&forged]);
    let labelled = [&*of("Ann", "Your adviser:"), &of("Bob", "Your adviser:")];
    draft(HTML, &labelled, "name holder=Ann; free rest").judge(&labelled, &[]);
}

#[test]
fn free_classes_let_no_payee_pass_for_the_holder() {
    let of = |name: &str| {
        format!("<html><b class=name>{name}</b><ul><li><b class='name payee'>Rich Payee</b></li></ul></html>")
    };
    let pages = [&*of("Ann"), &of("Bob")];
    draft(HTML, &pages, "name holder=Ann; free rest").judge(&pages, &[&of("")]);
    draft(HTML, &pages, "name holder=Ann; set holder.new_classes=any; free rest")
        .doubts("holder.place", "Rich Payee");
}

#[test]
fn a_value_that_two_customers_share_is_no_link() {
    let of = |name: &str, id: &str| format!("<html><b class=name>{name}</b><i class=id>{id}</i></html>");
    let linked = |ids: [&str; 2]| {
        let said = format!(
            "name holder=Ann; id owner={}; link owner; set owner.pattern=[0-9A-Z]{{12}}; free rest; \
             set holder.row=1; set owner.row=1; free owner.placeholder",
            ids[0]
        );
        draft(HTML, &[&of("Ann", ids[0]), &of("Bob", ids[1])], &said)
    };
    linked(["4111XXXXXXXX"; 2]).fails("link by something else");
    linked(["4111AB220001", "4111AB220002"]).judge(&[&of("Cy", "4111AB220003")], &[]);
}

#[test]
fn a_limit_on_debts_names_the_rows_parent_and_refuses_other_markup_there() {
    let said = "amount debt=$400.00; set debt.sum_at_most=500; set debt.end=fewer_than:9";
    for (list, row, held) in [
        ("<ul class=owed>#</ul>", "<li><i>Car</i><b>#</b></li>", "debt.inside; set debt.row=1"),
        ("<ul>#</ul>", "<li><i>Car</i><b>#</b></li>", "debt.inside; set debt.row=1"),
        (
            "<table><tr><th>For</th><th>Owed</th></tr>#</table>",
            "<tr><td>Car</td><td>#</td></tr>",
            "debt.columns",
        ),
    ] {
        let of = |sum: &str, rest: &str| {
            let list =
                list.replace('#', &[&row.replace('#', sum), &row.replace('#', "$2.00"), rest].concat());
            format!(
                "<html><ul><li>Home</li></ul><section id=loans><h2>Loans</h2>{list}<p>Help</p></section></html>"
            )
        };
        draft(HTML, &[&of("$400.00", ""), &of("$1.00", "")], &format!("{said}; hold {held}; free rest"))
            .judge(
                &[&of("$450.00", "")],
                &[&of("$499.00", ""), &of("$1.00", "<article><b>$9,000.00</b></article>")],
            );
    }
}
