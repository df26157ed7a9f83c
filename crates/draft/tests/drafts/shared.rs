//! What all samples share around an amount is held, or else put to the author.

use crate::{HTML, JSON, Outcome, draft, draft_file};

const FUNDS: &str = "amount funds=$6,000.50; set funds.at_least=5000; free rest";
const XML: &str = "text/xml";
const CSV: &str = "text/csv";
const TABLE: &str = "<table><tr><td>@</td></tr></table>";
const LIST: &str = "<table><tr><td>@</td></tr><tr><td>$3.00</td></tr></table>";

/// Drafts from two customers whose page is `own`, with a sum for `@`.
fn drafted(content_type: &str, own: &str, said: &str) -> Outcome {
    let samples = ["$6,000.50", "$1.25"].map(|sum| own.replace('@', sum));
    let row = if content_type == XML { "set funds.row=1" } else { "" };
    draft(content_type, &[&samples[0], &samples[1]], &format!("{FUNDS}; {row}; {said}"))
}

fn rich(page: &str) -> String {
    page.replace('@', "$9,000.00")
}

#[test]
fn a_shared_word_or_code_that_stays_free_is_put_to_the_author() {
    for (content_type, layout, shown) in [
        (HTML, "<p>Savings</p><div><h2>Personal</h2>TABLE</div>", "Savings"),
        (HTML, "<div>Savings TABLE</div>", "Savings"),
        (HTML, "<div>TABLE<dl><dt>Kind<dd>Savings<dt>Number<dd>1234</dl></div>", "Savings"),
        (HTML, "<div id=tab1>LIST</div>", "tab1"),
        (HTML, "<div class=kind1>LIST</div>", "kind1"),
        (HTML, "<div class='box savings wide pale'>LIST</div>", "savings"),
        (HTML, "<div data-kind=savings>TABLE</div>", "savings"),
        (HTML, "<div id=savings><div id=list>TABLE</div></div>", "savings"),
        (HTML, "<h2>Details</h2><p>Kind: Savings</p><h2>Balance</h2>TABLE", "Savings"),
        (HTML, "<div>TABLE<p><b>Savings</b><i>12345678</i></p></div>", "Savings"),
        (HTML, "<div>TABLE<p><b>Total savings</b><i>$7,000.00</i></p></div>", "savings"),
        (HTML, "<div><img alt=Savings>TABLE</div>", "Savings"),
        (HTML, "<h2><i class=savings></i>Account</h2>TABLE", "savings"),
        (HTML, "<select><option selected>Savings</option><option>Loans</option></select>TABLE", "selected"),
        (HTML, "<h2>€</h2>TABLE", "€"),
        (HTML, "<h2>Product 10-200</h2>TABLE", "10-200"),
        (XML, "<r><g><kind code='SAV'/><sum>@</sum></g></r>", "SAV"),
        (XML, "<r><g><savings><no>1</no></savings><list><sum>@</sum></list></g></r>", "<savings>"),
        (XML, "<r><g><kind>100200</kind><list><sum>@</sum></list></g></r>", "100200"),
        (XML, "<r><g><kind>2001</kind><list><sum>@</sum></list></g></r>", "2001"),
        (HTML, "<header><h1>Savings</h1></header><main><h2>Personal</h2>TABLE", "Savings"),
        (HTML, "<h1>Statement for January</h1><h2>Savings</h2>TABLE", "January"),
        (HTML, "<h2>Plan 529</h2>TABLE", "529"),
        (XML, "<r><g><list><sum>@</sum></list><kind>Savings 12 months</kind></g></r>", "Savings"),
        (XML, "<r><list><sum>@</sum></list><about><kind>Savings</kind><no>1234</no></about></r>", "Savings"),
        (XML, "<r><g><a>A</a><kind>Savings</kind><b>B</b><c>C</c><d>D</d><sum>@</sum></g></r>", "Savings"),
        (XML, "<r><g><kind>10</kind><sum>@</sum></g></r>", "10"),
        (XML, "<r><g><kind>T01</kind><sum>@</sum></g></r>", "T01"),
        (XML, "<r><g kind='1'><sum>@</sum></g></r>", "kind='1'"),
        (XML, "<r kind='savings'><g><sum>@</sum></g></r>", "savings"),
        (XML, "<r><savings><a><b><c><d><sum>@</sum></d></c></b></a></savings></r>", "savings"),
        (CSV, "No;Sum\n1;@\n2;$1.00\nKind: Savings\n", "Savings"),
        (CSV, "Product 10\nNo;Sum\n1;@\n", "10"),
    ] {
        drafted(content_type, &layout.replace("TABLE", TABLE).replace("LIST", LIST), "")
            .doubts("funds.unheld", shown);
    }
}

#[test]
fn every_outer_heading_is_held_unless_it_greets_the_customer() {
    for layout in ["<h1>Savings</h1><h2>Personal</h2>", "<h2>Savings</h2><h3>Personal</h3><h4>Open</h4>"] {
        let own = &format!("{layout}{TABLE}");
        drafted(HTML, own, "").judge(&[&rich(own)], &[&rich(&own.replace("Savings", "Loans"))]);
    }
    let of = |name: &str, sum: &str| {
        format!("<h1>Good morning, {name}</h1><h2>Savings</h2>{}", TABLE.replace('@', sum))
    };
    draft(HTML, &[&of("Ann", "$6,000.50"), &of("Bob", "$1.25")], FUNDS)
        .doubts("funds.unheld", "Good morning");
}

#[test]
fn a_limit_on_one_picked_account_is_refused() {
    let file = r#"{"version": 3, "requests": [{"url": "https://bank.example/"},
        {"url": "https://bank.example/{{card}}", "no_uploads": true}]}"#;
    let drafted = |cards: &str, said: &str| {
        let pages = [cards, r#""plans":[{"no":1,"sum":"300.50"}]"#]
            .map(|rest| ["10203", "40506"].map(|id| format!(r#"{{"id":"{id}",{rest}}}"#)));
        let [first, second] = &pages.each_ref().map(|it| it.each_ref().map(String::as_bytes));
        let said = format!(
            "id owner=10203; link owner; set owner.pattern=[0-9]{{5}}; id card=c7; amount debt=300.50; \
             set debt.sum_at_most=1000; set debt.end=fewer_than:9; free rest; {said}"
        );
        draft_file(file, JSON, &[first, second], &said)
    };
    let several = r#""cards":[{"no":"c7","kind":"credit"}]"#;
    drafted(several, "").fails("Use a page that lists all debts");
    drafted(several, "free 2:debt.picked").fails("Use a page that lists all debts");
    assert!(matches!(drafted(r#""card":"c7""#, ""), Outcome::Wrote(_)));
}

#[test]
fn an_id_that_numbers_each_customers_account_is_put_to_the_author() {
    let of = |id: &str, sum: &str| format!("<div id={id}>{}</div>", LIST.replace('@', sum));
    draft(HTML, &[&of("savings41", "$6,000.50"), &of("savings7", "$1.25")], FUNDS)
        .doubts("funds.unheld", "savings41");
}

#[test]
fn the_author_holds_or_frees_it_by_the_name_that_the_question_gives() {
    let own = &format!("<h1>Plan 529</h1><h2>Personal</h2>{TABLE}");
    let other = &rich(&own.replace("529", "401"));
    drafted(HTML, own, "").doubts("funds.unheld", "funds.label");
    drafted(HTML, own, "hold funds.label").judge(&[&rich(own)], &[other]);
    drafted(HTML, own, "free funds.label").judge(&[other], &[]);
    drafted(HTML, own, "free funds.unheld").judge(&[other], &[]);
    drafted(HTML, own, "hold funds.unheld").fails("Plan 529");
}

#[test]
fn a_pages_frame_its_dates_and_its_other_sections_raise_no_question() {
    let loans = TABLE.replace('@', "$80,000.00");
    let own = &format!(
        "<html lang=en><body><header><a>Log out</a></header><main><nav>Home</nav><h2>Loans</h2><p>Owed</p>{loans}\
         <h2>Savings</h2><i>2027-01-09</i>{TABLE}</main><footer>Bank</footer></body></html>"
    );
    drafted(HTML, own, "hold funds.heading").judge(&[&rich(own)], &[&own.replace('@', "$1.00")]);
}

#[test]
fn a_guard_for_which_the_pages_are_too_long_is_put_to_the_author() {
    let own = &format!("<r><sum>@</sum><!--{}--></r>", " ".repeat(1 << 20));
    drafted(XML, own, "").doubts("funds.depth", "");
}

#[test]
fn other_amounts_that_no_template_can_list_are_put_to_the_author() {
    let others = String::from_iter(('a'..='z').map(|class| format!("<b class={class}>$1.00</b>")));
    let of = |sum: &str| format!("<table id=debts><tr><td>{sum}</td></tr></table>{others}");
    let said = "amount debt=$300.50; set debt.sum_at_most=1000; set debt.end=fewer_than:9; \
                free rest; free debt.unread";
    let pages = [&*of("$300.50"), &of("$1.25")];
    draft(HTML, &pages, said).doubts("debt.other_amounts", "");
}

#[test]
fn a_row_that_sums_up_others_is_put_to_the_author() {
    for (content_type, page, row) in [
        (CSV, "Name;Sum\nROWS", "NAME;SUM\n"),
        (HTML, "<table>ROWS</table>", "<tr><td>NAME</td><td>SUM</td></tr>"),
        (JSON, r#"{"rows":[ROWS{}]}"#, r#"{"name":"NAME","sum":"SUM"},"#),
    ] {
        let of = |rows: &[(&str, &str)]| {
            let rows = rows.iter().map(|(name, sum)| row.replace("NAME", name).replace("SUM", sum));
            page.replace("ROWS", &String::from_iter(rows))
        };
        let said = &format!("{FUNDS}; {}", if content_type == JSON { "set funds.list2=2" } else { "" });
        let drafted = |own: &[_], other: &[_]| draft(content_type, &[&of(own), &of(other)], said);
        let [main, spare, total] = [("Main", "$6,000.50"), ("Spare", "$3,000.00"), ("In all", "$9,000.50")];
        let [small, its_total] = [("Kids", "$1.25"), ("In all", "$1.25")];
        drafted(&[main, spare, total], &[small]).doubts("funds.place", "In all");
        drafted(&[total, main, spare], &[small]).doubts("funds.place", "In all");
        drafted(&[spare, ("In all", "$3,000.00"), main], &[small, its_total]).doubts("funds.place", "In all");
        // One customer's two accounts may be equal by chance.
        drafted(&[main, spare], &[small, its_total]).judge(&[&of(&[main])], &[]);
    }
}

#[test]
fn a_links_pattern_that_fits_a_mask_is_put_to_the_author() {
    let file = r#"{"version": 3, "requests": [{"url": "https://bank.example/a"}, {"url": "https://bank.example/b"}]}"#;
    let drafted = |ids: [&str; 2], said: &str| {
        let pages = ids.map(|id| format!(r#"{{"id":"{id}"}}"#));
        let pages = pages.each_ref().map(String::as_bytes);
        let said = format!("id owner={}; link owner; set owner.pattern={said}", ids[0]);
        draft_file(file, JSON, &[&pages, &pages], &said)
    };
    for (ids, pattern, shown) in [
        (["c-91319552", "c-48200173"], "c-[a-z0-9]+", "c-xxxx"),
        (["411182732222", "411190213333"], "[0-9X]{12}", "XXXX2222"),
    ] {
        drafted(ids, pattern).doubts("owner.placeholder", shown);
        assert!(matches!(drafted(ids, &format!("{pattern}; free owner.placeholder")), Outcome::Wrote(_)));
    }
    for (ids, pattern) in [
        (["ann1984", "carla77"], "[a-z0-9]{5,}"),
        (["c-9131955227", "c-4820017365"], "c-[0-9]{10}"),
        (["5f3a9c01", "77e0b2d4"], "[0-9a-f]{8}"),
        (["cus_Nff8Fe2UfNV2Hi", "cus_Q1w2E3r4T5y6U7"], "cus_[A-Za-z0-9]{14}"),
    ] {
        let outcome = drafted(ids, pattern);
        assert!(matches!(outcome, Outcome::Wrote(_)), "{outcome:?}");
    }
}
