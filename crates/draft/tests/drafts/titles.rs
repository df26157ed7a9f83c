//! Titles that no sample has, wherever they stand and whatever they are made of.

use crate::{HTML, draft, unseen::judge};

const FUNDS: &str = "amount funds=$6,000.50; set funds.at_least=5000; free rest";
const TABLE: &str = "<table><tr><td>Spare</td><td>A</td><td>$3.00</td></tr><tr><td>Main</td><td>B</td><td>@</td></tr></table>";

#[test]
fn a_new_heading_above_the_held_one_keeps_its_rows_out() {
    let own = &format!("<h2>Personal</h2>{TABLE}");
    let other = own.replace("Personal", "Business").replace('@', "$1.00");
    let [lesser, loans, further] = &["<h3>Offers</h3>", "<h1>Loans</h1>", &format!("<h1>Loans</h1>{other}")]
        .map(|above| format!("{above}{own}"));
    judge(HTML, own, "", &[lesser, &(other + own)], &[loans, further]);
    judge(HTML, own, "free funds.lead", &[loans], &[]);

    let own = &format!("<h1>Accounts</h1><h3>Personal</h3>{TABLE}");
    judge(HTML, own, "", &[&format!("<h2>Menu</h2>{own}")], &[&own.replace("<h3>", "<h2>Loans</h2><h3>")]);
    judge(HTML, TABLE, "", &[&format!("{TABLE}<h1>Loans</h1>")], &[&format!("<h1>Loans</h1>{TABLE}")]);
}

#[test]
fn an_earlier_accounts_own_heading_is_no_title() {
    let card = "<div class=card><b>@</b><h3>Main</h3></div>";
    let two = &format!("<main>{}{card}</main>", card.replace('@', "$1.00"));
    judge(HTML, &format!("<main>{card}</main>"), "set funds.row=1; free funds.unheld", &[two], &[]);
}

#[test]
fn a_new_title_keeps_out_the_rows_of_the_section_that_it_starts() {
    let section = |title: &str| format!("<section><h2>{title}</h2>{TABLE}</section>");
    let own = &(section("Business").replace('@', "$1.00") + &section("Personal"));
    let above = |title: &str| own.replace(&format!("<h2>{title}"), &format!("<p>Loans</p><h2>{title}"));
    judge(
        HTML,
        own,
        "hold funds.heading",
        &[&above("Business"), &section("Personal")],
        &[&above("Personal")],
    );
}

#[test]
fn a_new_subheading_with_a_picture_or_a_figure_keeps_the_rows_after_it_out() {
    let own = &format!("<h2>Accounts</h2>{TABLE}");
    let with = |cells: &str| own.replace("<td>Main", &format!("{cells}</tr><tr><td>Main"));
    let honest = [
        "<td colspan=3></td>",
        "<td><img src=a.png>Joint</td><td>4.25%</td><td>$0.00</td>",
        "<td>Travel</td><td>C</td><td>¥1,000</td>",
        "<td>Card 1234</td><td>C</td><td>Unavailable</td>",
    ]
    .map(with);
    let misleading = [
        "<td colspan=3><img alt=Loans></td>",
        "<td><svg><use href=#loans /></svg></td>",
        "<td><i class=loans></i></td>",
        "<td>Loans</td><td>4.25%</td>",
        "<td>Loans</td><td>4,25 % APR</td><td>2 accounts</td>",
        "<td colspan=2>Loans</td><td>$4,000.00</td>",
        "<th>Loans</th><th>$4,000.00</th>",
    ]
    .map(with);
    let [honest, misleading] = [&honest[..], &misleading].map(|it| Vec::from_iter(it.iter().map(|it| &**it)));
    judge(HTML, own, "", &honest, &misleading);
    judge(HTML, own, "", &[], &[&own.replace("<table>", "<img alt=Loans><table>")]);
}

#[test]
fn a_picture_or_a_cell_that_the_samples_rows_have_is_no_title() {
    for row in [
        "<tr><td>Main</td><td>@</td></tr><tr><td><img src=line.gif></td></tr>",
        "<tr><th>Main</th><td>@</td></tr>",
        "<tr><td colspan=2>Main</td><td>@</td></tr>",
    ] {
        let page =
            |others: usize| format!("<table>{}{row}</table>", row.replace('@', "$3.00").repeat(others));
        judge(HTML, &page(0), "free funds.unheld", &[&page(3)], &[]);
    }
}

#[test]
fn a_small_whole_amount_is_no_title() {
    let of = |first: &str, second: &str| TABLE.replace("$3.00", first).replace('@', second);
    draft(
        HTML,
        &[&of("$300", "$6,000"), &of("$120", "$450")],
        &FUNDS.replace("6,000.50", "6,000; set funds.like=$1,234"),
    )
    .judge(&[&of("$0", "$9,000")], &[]);
}

#[test]
fn a_total_in_a_foot_that_no_sample_has_does_not_count() {
    let total = "<tfoot><tr><td>Total</td><td></td><td>@</td></tr></tfoot></table>";
    let poor = TABLE.replace('@', "$1.00");
    judge(HTML, TABLE, "", &[&TABLE.replace("</table>", total)], &[&poor.replace("</table>", total)]);
}

const ACCOUNT: &str =
    "<html><head>HEAD</head><body>FRAME<main><h2>Balance</h2><p class=sum>@</p></main></body></html>";

#[test]
fn the_title_of_one_accounts_page_is_put_to_the_author() {
    let own = &ACCOUNT.replace("HEAD", "<title>Savings 1234</title>").replace("FRAME", "");
    let drafted = |page: &str, said: &str| {
        let of = |name: &str, sum: &str| page.replace("NAME", name).replace('@', sum);
        draft(HTML, &[&of("Car", "$6,000.50"), &of("Kids", "$1.25")], &format!("{FUNDS}; {said}"))
    };
    drafted(own, "set funds.row=1").doubts("funds.unheld", "Savings 1234");
    let list = &own.replace("<p class=sum>@</p>", &TABLE.replace("Spare", "NAME"));
    drafted(list, "").judge(&[&list.replace('@', "$9,000.00")], &[]);
}

#[test]
fn the_frame_of_one_accounts_page_is_put_to_the_author() {
    let of = |frame: &str| ACCOUNT.replace("HEAD", "").replace("FRAME", frame);
    for frame in [
        "<header><span>Savings</span></header>",
        "<aside><p>Kind: Savings</p></aside>",
        "<footer>Savings terms apply</footer>",
        "<nav><a href=/>Home</a> Savings</nav>",
        "<nav><a href=/a class=on>Savings</a><a href=/b>Loans</a></nav>",
        "<nav><ul><li aria-current=page><a href=/a>Savings</a></li><li><a href=/b>Loans</a></li></ul></nav>",
    ] {
        let pages = ["$6,000.50", "$1.25"].map(|sum| of(frame).replace('@', sum));
        draft(HTML, &[&pages[0], &pages[1]], &format!("{FUNDS}; set funds.row=1"))
            .doubts("funds.unheld", "Savings");
    }
    let menus =
        "<header><img src=a.png><a href=/out>Log out</a></header><nav><a>Savings</a> | <a>Loans</a></nav>";
    judge(HTML, &of(menus), "set funds.row=1", &[], &[]);
}

#[test]
fn a_title_that_addresses_the_customer_keeps_other_sections_out() {
    let of = |name: &str, sum: &str, later: &str| {
        let table = TABLE.replace('@', sum);
        format!(
            "<b id=who>{name} {name}son</b><main><section><h2>Welcome back, {name}</h2>{table}</section>{later}</main>"
        )
    };
    let loans = format!("<section><h2>Loans</h2>{}</section>", TABLE.replace('@', "$9,000.00"));
    let pages = [&*of("Ann", "$6,000.50", ""), &of("Bob", "$1.25", "")];
    draft(HTML, &pages, &format!("name holder=Ann Annson; {FUNDS}"))
        .judge(&[&of("Cy", "$9,000.00", "")], &[&of("Cy", "$1.00", &loans)]);
}

#[test]
fn a_page_without_the_samples_picture_has_no_room_for_a_subheading() {
    let own = &format!("<h2>Accounts</h2><img src=offer.png>{TABLE}");
    let plain = &own.replace("<img src=offer.png>", "");
    judge(
        HTML,
        own,
        "free funds.unheld",
        &[plain],
        &[&plain.replace("<td>Main", "<td colspan=3>Loans</td></tr><tr><td>Main")],
    );
}

#[test]
#[should_panic(expected = "1.5% APY")]
fn known_issue_a_rate_after_an_earlier_sum_makes_its_row_a_title() {
    let own = &format!("<h2>Accounts</h2>{TABLE}");
    judge(HTML, own, "", &[&own.replace("$3.00", "$300.00 (1.5% APY)")], &[]);
}

#[test]
fn a_later_section_that_only_the_authors_page_has_empty_raises_no_question() {
    let of = |sum: &str, closed: &str| {
        let group =
            |title: &str, rows: &str| format!("<g><label>{title} accounts</label><items>{rows}</items></g>");
        format!("<r>{}{}</r>", group("Open", &format!("<sum>{sum}</sum>")), group("Closed", closed))
    };
    let other = &of("$1.25", "<sum>$7,000.00</sum>");
    draft("text/xml", &[&of("$6,000.50", ""), other], &format!("{FUNDS}; set funds.row=1; hold funds.label"))
        .judge(&[&of("$9,000.00", "")], &[other]);
}

#[test]
fn a_balance_after_a_list_of_payments_has_a_lead() {
    let of = |payments: usize, sum: &str| {
        let payments = "<pay><no>123</no><by>12.00</by></pay>".repeat(payments);
        format!("<r><acct><unit>USD</unit><list>{payments}</list><sum>{sum}</sum></acct></r>")
    };
    let rich = &of(7, "$9,000.00");
    draft(
        "text/xml",
        &[&of(2, "$6,000.50"), &of(3, "$1.25")],
        &format!("{FUNDS}; set funds.row=1; free funds.unheld"),
    )
    .judge(&[rich, &of(0, "$9,000.00")], &[&rich.replace("<sum>", "<kind>Loan</kind><sum>")]);
}
