//! A claim accounts for all pages of all samples, and for all requests.

use blindnotary_shape::{Page, Pick, public_headers};
use blindnotary_template::Template;
use serde_json::{Value, json};

use crate::{
    JSON, NEXT_PAGE, Outcome, draft, draft_file, head,
    outlines::{DEBT, drafted, page, rows, table},
};

const OWED: &str =
    "name holder=Ann; amount debt=300.50; set debt.sum_at_most=1000; set debt.end=fewer_than:9; free rest";
const OWNER: &str = "id owner=10203; link owner; set owner.pattern=[0-9]{5}; free rest";

fn of_json(pages: [Value; 2], said: &str) -> Outcome {
    draft(JSON, &[&pages[0].to_string(), &pages[1].to_string()], said)
}

/// A draft of a request with this `paging`, from each customer's pages.
fn paged(paging: Value, customers: [Vec<Value>; 2], said: &str) -> Outcome {
    let url =
        if paging.is_object() { "https://bank.example/" } else { "https://bank.example/?page={{page}}" };
    let file = json!({"version": 4, "requests": [{"url": url, "pages": paging, "no_uploads": true}]});
    let bodies = customers
        .map(|pages| Vec::from_iter(pages.iter().map(Value::to_string)).join(&NEXT_PAGE.to_string()));
    draft_file(
        &file.to_string(),
        JSON,
        &[&bodies.each_ref().map(String::as_bytes)],
        &format!("{OWNER}; {said}"),
    )
}

fn by_cursor() -> Value {
    json!({"cursor": "next", "most": 3, "url": "https://bank.example/?after={{next}}"})
}

impl Outcome {
    /// Checks that the compiled readers take the `honest` page, and refuse each of the `others` whichever of its
    /// objects are picked.
    #[track_caller]
    fn proves(&self, honest: &str, others: &[&str]) {
        self.judge(&[honest], others);
        let (template, head) = (Template::parse(self.text()).unwrap(), head(JSON));
        let (shape, compiled) = (template.shape().unwrap(), template.compiled().unwrap());
        let pages = |body| vec![vec![Page { head: &head[..], body: str::as_bytes(body), cursor: b"" }]];
        let picks = shape.pick(&pages(honest)).unwrap();
        let shown = compiled.shown(&shape.read(&pages(honest), &picks).unwrap());
        let claim = compiled.claim(&[vec![public_headers(&head).unwrap()]], &shown, u64::MAX).unwrap();
        let is_taken = |body, picks: &[Pick]| {
            claim
                .reading
                .interpret(&compiled.texts(pages(body)), &compiled.picks(&pages(body), picks))
                .is_ok()
        };
        assert!(is_taken(honest, &picks));
        for body in others {
            let starts = Vec::from_iter(body.match_indices('{').map(|it| Pick { page: 0, offset: it.0 }));
            for chosen in 0..1 << starts.len() {
                let picks =
                    Vec::from_iter((0..starts.len()).filter(|it| chosen >> it & 1 == 1).map(|it| starts[it]));
                assert!(!is_taken(body, &picks), "{body} {picks:?}");
            }
        }
    }
}

#[test]
fn a_limit_shows_every_figure_that_it_leaves_out() {
    let columns = [table("Visa|$300.50|$0.00;Gold|$1.00|$450.00"), table("Visa|$2.00|$1,299.00")];
    drafted(&columns, &format!("{DEBT}; harmless Gold")).doubts("debt.unread", "$1,299.00");

    let of = |sums: &str, whole: &str, payees: &str| {
        let payments = String::from_iter(
            payees.chars().map(|it| format!("<li><i>{it}{it}</i><b>$1.{}</b></li>", 10 + it as u8 % 90)),
        );
        page(&format!(
            "<table>{}</table><div><h3>Card</h3><p>{whole}</p></div><ul>{payments}</ul>",
            rows(sums)
        ))
    };
    let samples = [of("1101|$300.50;1202|$1.00", "450", "abcdefgh"), of("2101|$2.00", "1299", "ijklmnopq")];
    drafted(&samples, &format!("{DEBT}; personal aa")).doubts("debt.unread", "1299 in: Card");

    let inside =
        |name: &str| json!({"name": name, "cards": [{"owed": "300.50", "plans": [{"owed": "70.00"}]}]});
    of_json([inside("Ann"), inside("Bob")], OWED).doubts("debt.unread", "70.00 in: cards.plans.owed");
}

#[test]
fn a_limit_shows_the_figures_of_other_requests() {
    let file = r#"{"version": 4, "requests": [{"url": "https://bank.example/a"}, {"url": "https://bank.example/b"}]}"#;
    let pages = [r#""loans":[{"no":"a","sum":"300.50"}]"#, r#""card":"450.00""#]
        .map(|rest| ["10203", "40506"].map(|id| format!(r#"{{"id":"{id}",{rest}}}"#)));
    let [first, second] = &pages.each_ref().map(|it| it.each_ref().map(String::as_bytes));
    let said = format!("{OWNER}; amount debt=300.50; set debt.sum_at_most=1000; set debt.end=fewer_than:9");
    draft_file(file, JSON, &[first, second], &said).doubts("debt.unread", "450.00");
}

#[test]
fn under_a_limit_no_amount_has_a_sign_that_the_samples_lack() {
    let samples = [table("Loan|$300.50;Savings|$9.00"), table("Loan|$1.00;Loan|$2.00;Savings|$3.50")];
    let said = format!("{DEBT}; uncounted Savings; free debt.unread");
    let overdrawn = table("Loan|$1.00;Savings|-$30,000.00");
    drafted(&samples, &said).judge(
        &[&table("Loan|$1.00;Savings|$30,000.00")],
        &[&overdrawn, &table("Loan|$9,000.00;Loan|-$8,500.00")],
    );
    drafted(&samples.map(|it| it.replace("$3.50", "-$3.50")), &said).judge(&[&overdrawn], &[]);
}

#[test]
fn an_amount_on_the_far_side_of_zero_in_any_sample_is_doubted() {
    let of = |name: &str, sum: &str| json!({"name": name, "cards": [{"no": "a", "sum": sum}]});
    of_json([of("Ann", "300.50"), of("Bob", "-812.25")], &OWED.replace("sum_at_most", "at_most"))
        .doubts("debt.below_zero", "-812.25");
    of_json([of("Ann", "300.50"), of("Bob", "1.00")], &OWED.replace("sum_at_most=", "sum_at_least=-"))
        .doubts("debt.above_zero", "300.50");
}

#[test]
fn each_outer_row_gives_an_amount_unless_the_author_says_otherwise() {
    let loan = |kinds: &str| json!({"no": "a", "sums": Vec::from_iter(kinds.split_whitespace().map(|it| json!({"kind": it, "sum": "300.50"})))});
    let of = |name: &str, loans: &[&str]| json!({"name": name, "loans": Vec::from_iter(loans.iter().map(|it| loan(it)))});
    let said = format!(
        "{OWED}; word kind=booked; set kind.skip=expected; set debt.end2=fewer_than:9; free debt.unread; free debt.headings"
    );
    let both = "booked expected";
    let lacking = [of("Cy", &[both, "expected"]), of("Cy", &["", both]), of("Cy", &["expected"])]
        .map(|it| it.to_string());
    of_json([of("Ann", &[both]), of("Bob", &[both, both])], &said).proves(
        &of("Cy", &["expected booked", "booked"]).to_string(),
        &lacking.each_ref().map(String::as_str),
    );
    let samples = [of("Ann", &[both]), of("Bob", &[both, ""])];
    of_json(samples.clone(), &said).doubts("debt.empty", "");
    of_json(samples, &format!("{said}; free debt.empty")).judge(&[&lacking[1]], &[]);
}

#[test]
fn a_list_ends_without_its_cursors_key_only_if_a_samples_does() {
    let of = |id: &str, next: Option<Value>| {
        let mut page = json!({"id": id, "loans": [{"no": "a", "sum": "300.50"}]});
        next.into_iter().for_each(|next| page["next"] = next);
        page
    };
    let drafted = |last: Option<Value>| {
        let customers =
            [vec![of("10203", Some("k3".into())), of("10203", last.clone())], vec![of("40506", last)]];
        paged(
            by_cursor(),
            customers,
            "id next=k3; amount debt=300.50; set debt.sum_at_most=1000; set debt.end=cursor; keep next; free debt.moved",
        )
    };
    let (with_key, without) = (of("70809", Some(Value::Null)).to_string(), of("70809", None).to_string());
    drafted(Some(Value::Null)).proves(&with_key, &[&without]);
    drafted(None).proves(&without, &[]);
}

#[test]
fn doubts_see_later_pages() {
    let of = |id: &str, rows: &[(&str, &str)], next: Value| json!({"id": id, "next": next, "rows": Vec::from_iter(rows.iter().map(|it| json!({"label": it.0, "sum": it.1})))});
    let customers = |last: (&str, &str), next: Value| {
        let first = of("10203", &[("a", "300.50"), ("b", "4.00")], next);
        [vec![first, of("10203", &[last], Value::Null)], vec![of("40506", &[("c", "1.00")], Value::Null)]]
    };
    let funds = "amount funds=300.50; set funds.at_least=200; set funds.list2=2";
    paged(3.into(), customers(("Total", "304.50"), Value::Null), funds).doubts("funds.place", "Total");
    paged(3.into(), customers(("d", "7.00"), Value::Null), funds).text();
    let debt =
        "id next=k3; amount debt=300.50; set debt.sum_at_most=1000; set debt.end=cursor; free debt.moved";
    paged(by_cursor(), customers(("d", "-900.00"), "k3".into()), debt).doubts("debt.offset", "-900.00");
}

#[test]
fn whatever_is_picked_apart_from_the_amount_is_doubted_and_reported() {
    let funds = "name holder=Ann; amount funds=6000.50; set funds.at_least=5000; free rest";
    let people = |name: &str| json!([{"id": "a7", "kind": "Savings", "name": name}]);
    let sums = json!([{"of": "a7", "sum": "6000.50"}]);
    let pages = ["Ann", "Bob"].map(|name| json!({"accounts": people(name), "sums": sums}));
    of_json(pages.clone(), &format!("{funds}; hold accounts.kind")).doubts("holder.apart", "");
    let accepted = Template::parse(of_json(pages, &format!("{funds}; free holder.apart")).text()).unwrap();
    assert!(accepted.shape().unwrap().fields().all(|it| it.sentence.contains("picked apart from")));

    let of_two = |second: &str, said: &str| {
        let requests = json!([{"url": "https://bank.example/a"}, {"url": second, "no_uploads": true}]);
        let file = json!({"version": 4, "link_by_login": true, "requests": requests}).to_string();
        let first = ["Ann", "Bob"].map(|name| people(name).to_string());
        let second = ["6000.50", "1.00"].map(|sum| sums.to_string().replace("6000.50", sum));
        let [first, second] = &[&first, &second].map(|it| it.each_ref().map(String::as_bytes));
        draft_file(&file, JSON, &[first, second], &format!("{funds}; hold kind; {said}"))
    };
    of_two("https://bank.example/b", "").doubts("holder.apart", "");
    of_two("https://bank.example/b/{{account}}", "id account=a7").text();
}

#[test]
fn a_total_over_accounts_takes_one_amount_of_each() {
    let account = |id: &str, sum: &str| json!({"id": id, "sums": [{"on": "2027-01-08", "sum": sum}, {"on": "2027-01-09", "sum": "2600.00"}]});
    let of = |name: &str, ids: &[&str]| json!({"name": name, "accounts": Vec::from_iter(ids.iter().map(|it| account(it, "2600.50")))});
    let samples = [of("Ann", &["a1"]), of("Bob", &["b1", "b2"])];
    let said = "name holder=Ann; id account=a1; amount funds=2600.50; set funds.sum_at_least=5000; set funds.list2=2; free rest";
    assert_eq!(of_json(samples.clone(), said).asked(), ["funds.adds"]);
    of_json(samples, &format!("{said}; set funds.adds=1"))
        .judge(&[&of("Cy", &["c1", "c2"]).to_string()], &[&of("Cy", &["c1"]).to_string()]);
}

#[test]
fn a_limit_needs_the_group_of_debts_that_every_sample_has() {
    let group = |kind: &&str| json!({"kind": kind, "items": [{"no": "a", "sum": if *kind == "loans" { "300.50" } else { "7.00" }}]});
    let of =
        |name: &str, kinds: &[&str]| json!({"name": name, "groups": Vec::from_iter(kinds.iter().map(group))});
    let said =
        format!("{OWED}; word kind=loans; set kind.skip=saved; set debt.end2=fewer_than:9; free debt.unread");
    let samples = |kinds: &[&str]| ["Ann", "Bob"].map(|name| of(name, kinds));
    of_json(samples(&["saved", "loans"]), &said)
        .proves(&of("Cy", &["loans"]).to_string(), &[&of("Cy", &["saved"]).to_string()]);
    of_json(samples(&["loans", "cards"]), &format!("{said}; set kind.take=loans|cards"))
        .doubts("debt.missing", "cards");
}

#[test]
fn a_group_of_an_outline_in_which_only_some_amounts_count_is_doubted() {
    let loan = |sum: &&str| {
        format!("<div><h3>Loan</h3><table>{}</table></div>", rows(&format!("Booked|{sum};Expected|$1.00")))
    };
    let of = |sums: &[&str]| page(&format!("<main>{}</main>", String::from_iter(sums.iter().map(loan))));
    let samples = [
        of(&["$300.50", "$2.00"]),
        of(&["$3.00"]).replace("</table>", &format!("{}</table>", rows("Expected|$4.00"))),
    ];
    drafted(&samples, &format!("{DEBT}; set debt.list3=2; set debt.list5=2; uncounted Expected"))
        .doubts("debt.empty", "Booked");
}

#[test]
fn under_a_limit_a_skip_has_no_digit_or_is_doubted() {
    let of = |menu: &str, cells: &str| {
        page(&format!("<nav><a href='/7'>{menu}</a></nav><table>{}</table>", rows(cells)))
    };
    let said = format!("{DEBT}; skip nav");
    let samples = |menu: &str| [of(menu, "Loan|$300.50;Loan|$1.00"), of("Help", "Loan|$2.00")];
    drafted(&samples("Home"), &said)
        .judge(&[&of("Cards", "Loan|$1.00")], &[&of("Mortgage $90,000.00", "Loan|$1.00")]);
    drafted(&samples("3 messages"), &said).doubts("debt.skipped", "<nav>");
    let accepted = drafted(&samples("3 messages"), &format!("{said}; free debt.skipped"));
    Template::parse(accepted.text()).unwrap().check_skips().unwrap();

    let of = |name: &str| json!({"name": name, "loans": [{"no": "a", "sum": "300.50"}], "cards": []});
    of_json([of("Ann"), of("Bob")], &format!("{OWED}; free cards")).doubts("debt.skipped", "cards");
}

#[test]
fn balances_that_are_added_up_over_several_fetches_are_doubted() {
    let of = |id: &str| json!({"id": id, "rows": [{"no": "a7", "on": "2027-01-08", "sum": "300.50"}]});
    let drafted = |said: &str| {
        let said = format!("id row=a7; amount funds=300.50; set funds.sum_at_least=5000; {said}");
        paged(3.into(), [vec![of("10203")], vec![of("40506")]], &said)
    };
    drafted("").doubts("funds.moved", "");
    Template::parse(drafted("free funds.moved").text()).unwrap().check_faults().unwrap();
    drafted("date day=2027-01-08; set day.from=2027-01-01; free funds.moved").text();
}

#[test]
fn a_heading_among_the_rows_of_json_is_doubted() {
    let of = |name: &str, items: &Value| json!({"name": name, "items": items});
    let (row, heading) =
        (json!({"view": "account", "sum": "300.50"}), json!({"view": "header", "title": "Loans"}));
    let said = "name holder=Ann; amount funds=300.50; set funds.at_least=200; free rest";
    let drafted = |items: Value| of_json(["Ann", "Bob"].map(|name| of(name, &items)), said);
    drafted(json!([heading, row])).doubts("funds.headings", "Loans");
    // No sample has a loan, and a borrower may.
    drafted(json!([row, heading])).doubts("funds.headings", "Loans");
    drafted(json!([row])).text();
}

#[test]
fn a_heading_with_an_amount_is_doubted_under_a_floor_though_that_has_a_cap_too() {
    let row = |view: &str, no: &str, sum: &str| json!({"view": view, "no": no, "sum": sum});
    let of = |name: &str| json!({"name": name, "items": [row("row", "a7", "300.50"), row("Loans", "", "0.00"), row("row", "b8", "41.00")]});
    let said = "name holder=Ann; amount funds=300.50; id no=a7; word view=row; set view.skip=Loans; set funds.list2=2; \
                set funds.sum_at_least=200; set funds.at_most=250000; set funds.end=fewer_than:9; free rest";
    of_json(["Ann", "Bob"].map(of), said).doubts("funds.headings", "Loans");
}

#[test]
fn a_heading_is_doubted_in_a_key_that_a_field_reads_and_as_the_key_of_a_map() {
    let customers = [("Ann", "Roof", "300.50", "Car"), ("Bob", "Trip", "812.25", "Boat")];
    let said = "name holder=Ann; amount funds=300.50; set funds.at_least=200; set funds.list2=2; free rest";
    let listed = |titles: [&str; 2], field: &str| {
        let pages = [0, 1].map(|at| {
            let (name, first, sum, last) = customers[at];
            let rows = [(first, sum), (titles[at], "0.00"), (last, "41.00")];
            json!({"name": name, "items": rows.map(|(nick, sum)| json!({"nick": nick, "sum": sum}))})
        });
        of_json(pages, &format!("{said}; {field} nick=Roof"))
    };
    for field in ["id", "name"] {
        listed(["Loans", "Loans"], field).doubts("funds.headings", "Loans");
        listed(["Gifts", "Spare"], field).text();
    }
    let mapped = customers.map(|(name, first, sum, last)| {
        json!({"name": name, "items": {first: {"sum": sum}, "Loans": {"sum": "0.00"}, last: {"sum": "41.00"}}})
    });
    of_json(mapped, &format!("{said}; free items.keys")).doubts("funds.headings", "Loans");
}

#[test]
fn a_title_that_only_the_first_row_under_it_has_is_doubted() {
    for none in [Value::Null, "".into()] {
        let row = |number: usize, title: Value, sum: &str| json!({"no": number.to_string(), "title": title, "sum": sum});
        let of = |(name, own, sum): (&str, usize, &str)| json!({"name": name, "items": [row(own, none.clone(), sum), row(own + 1, "Loans".into(), "90.00")]});
        let said =
            "name holder=Ann; amount funds=300.50; set funds.at_least=200; hold items.title; free rest";
        of_json([("Ann", 4410, "300.50"), ("Bob", 7720, "812.25")].map(of), said)
            .doubts("funds.headings", "Loans");
    }
}

#[test]
fn whatever_a_proof_passes_over_is_doubted() {
    let row = |view: &str, number: usize, title: &str, sum: &str| json!({"view": view, "no": number.to_string(), "title": title, "sum": sum});
    let drafted = |between: &dyn Fn(usize) -> Value, said: &str| {
        let of = |(name, own, sum): (&str, usize, &str)| {
            let items = [
                row("account", own, "Account", sum),
                between(own + 1),
                row("account", own + 2, "Account", "41.00"),
            ];
            json!({"name": name, "items": items})
        };
        let said = format!(
            "name holder=Ann; amount funds=300.50; set funds.at_least=200; set funds.list2=2; free rest; {said}"
        );
        of_json([("Ann", 4410, "300.50"), ("Bob", 7720, "812.25")].map(of), &said)
    };
    let headings: [&dyn Fn(usize) -> Value; 5] = [
        &|_| row("header", 0, "Loans", "0.00"),
        &|own| row("header", own, "Loans", "90.00"),
        &|_| row("Loans", 0, "Account", "90.00"),
        &|own| {
            if own < 5000 {
                row("account", own, "Account", "7.00")
            } else {
                row("header", own, "Loans", "9.00")
            }
        },
        &|own| json!({"view": "header", "no": own.to_string(), "label": {"text": "Loans"}, "sum": "9.00"}),
    ];
    for said in ["hold items.view", "word view=account; set view.where=1"] {
        headings.iter().for_each(|heading| drafted(heading, said).doubts("funds.headings", "Loans"));
        drafted(&|own| row("account", own, "Account", "90.00"), said).text();
        drafted(&|own| row("card", own, "Account", "90.00"), &format!("{said}; free funds.headings")).text();
    }
    drafted(&|own| row("account", own, "Loans", "n/a"), "").doubts("funds.headings", "Loans");
}

/// A draft from lists with an item of the kind "Loans" between their accounts. It differs from those in its `amount` alone.
fn with_loans_between(amount: &str, is_in_list: bool) -> Outcome {
    let shown = |sum: &str| if is_in_list { json!([{"booked": sum}]) } else { sum.into() };
    let row = |view: &str, no: usize, sum: &str| json!({"view": view, "no": no, "sum": shown(sum)});
    let of = |(name, own, sum): (&str, usize, &str)| {
        let items = [
            row("account", own, sum),
            row("Loans", own + 1, amount),
            row("account", own + 2, "41.25"),
            row("account", own + 3, "1000.00"),
        ];
        json!({"name": name, "items": items})
    };
    let said = "name holder=Ann; amount funds=300.50; set funds.at_least=200; set funds.list2=2; hold items.view; free rest";
    let said = format!("{said}{}", if is_in_list { "; set funds.list4=2" } else { "" });
    of_json([("Ann", 4410, "300.50"), ("Bob", 7720, "812.25")].map(of), &said)
}

#[test]
fn an_item_with_a_number_of_its_own_is_doubted_whatever_its_amount() {
    for is_in_list in [false, true] {
        for amount in ["0.00", "41.25", "1041.25", "-1,041.25", "812.25", "1041.00", "90.00"] {
            with_loans_between(amount, is_in_list).doubts("funds.headings", "Loans");
        }
    }
}

#[test]
fn a_heading_whose_amount_is_in_an_inner_list_is_doubted() {
    let row =
        |view: &str, nick: &str, sum: &str| json!({"view": view, "nick": nick, "sums": [{"booked": sum}]});
    let of = |(name, nick, sum): (&str, &str, &str)| json!({"name": name, "items": [row("row", nick, sum), row("header", "Loans", "90.00"), row("row", "Car", "41.00")]});
    let said = "name holder=Ann; amount funds=300.50; set funds.at_least=200; set funds.list2=2; set funds.list4=2; hold items.view; free rest";
    of_json([("Ann", "Roof", "300.50"), ("Bob", "Trip", "812.25")].map(of), said)
        .doubts("funds.headings", "Loans");
}

#[test]
fn groups_of_json_that_every_sample_has_are_doubted_whether_their_titles_are_held_or_free() {
    let group = |title: &str, sum: &str| json!({"title": title, "items": [{"no": "a", "sum": sum}]});
    let samples = ["Ann", "Bob"]
        .map(|name| json!({"name": name, "groups": [group("Loans", "300.50"), group("Cards", "7.00")]}));
    let said = format!("{OWED}; set debt.end2=fewer_than:9");
    of_json(samples.clone(), &format!("{said}; hold groups.title=Loans|Cards"))
        .doubts("debt.missing", "Cards");
    of_json(samples, &said).doubts("debt.missing", "group 2");
}

#[test]
fn a_heading_that_differs_from_a_row_only_in_free_text_is_doubted() {
    let of = |name: &str, rows: [(&str, &str); 3]| json!({"name": name, "items": rows.map(|(nick, sum)| json!({"nick": nick, "sum": sum}))});
    let drafted = |[one, other]: [&str; 2]| {
        let samples = [
            of("Ann", [("Roof", "300.50"), (one, "0.00"), ("Car", "41.00")]),
            of("Bob", [("Trip", "812.25"), (other, "0.00"), ("Boat", "77.00")]),
        ];
        of_json(
            samples,
            "name holder=Ann; amount funds=300.50; set funds.at_least=200; set funds.list2=2; free rest",
        )
    };
    drafted(["Loans", "Loans"]).doubts("funds.headings", "Loans");
    drafted(["Kids", "Gifts"]).text();
}

#[test]
fn amounts_with_a_date_may_be_balances_too() {
    let of =
        |id: &str| json!({"id": id, "accounts": [{"no": "a7", "asOf": "2027-01-08", "balance": "300.50"}]});
    let said = "id row=a7; amount funds=300.50; set funds.sum_at_least=5000; date day=2027-01-08; set day.from=2027-01-01";
    paged(3.into(), [vec![of("10203")], vec![of("40506")]], said).doubts("funds.moved", "");
}
