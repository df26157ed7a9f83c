//! Rows, choices, and the rule that no page matches in two ways.

use std::collections::BTreeSet;

use blindnotary_shape::{Fault, Page, Shape, public_headers};
use serde_json::json;

use super::{NOW_MS, Rig, all, one, parse, refuses, spelled, text};

const TWO_WAYS: &str = "two ways";

fn values(sets: &[&[&str]]) -> BTreeSet<Vec<String>> {
    sets.iter().map(|set| set.iter().map(|it| it.to_string()).collect()).collect()
}

#[test]
fn a_row_counts_only_where_the_outline_has_a_field() {
    let rig = Rig::new(
        "<ul>{rows accounts}
           <li>{text}<b>{funds}</b><i>Deposit</i>
         {or}
           <li>{text}<b>{like funds}</b><i>Loan</i>
         {end}</ul>",
        one(),
    );
    let page = "<ul><li>Car<b>$9,000.00</b><i>Loan</i><li>Rent<b>$6,000.00</b><i>Deposit</i>\
                <li>Trip<b>$7,000.00</b><i>Deposit</i><li><b>$1.00</b><i>Deposit</i></ul>";
    assert_eq!(spelled(&rig.accepts(page), "funds"), ["$6,000.00"]);
    assert_eq!(rig.provable(page), values(&[&["6000.00"], &["7000.00"]]));
    rig.proves(page, &page.replace("Deposit", "   Loan"));
    assert_eq!(rig.refuses(page.replace("Deposit", "Loan")), Fault::NoRow);
    assert_eq!(rig.shape.fields().next().unwrap().sentence, "funds is at least 5000.00, in one row");
}

#[test]
fn some_rows_are_picked_for_a_sum() {
    let rig = Rig::new(
        r#"<table>{rows pay}<tr class="{one of odd|even}" data-id="{tx}"><td>{day}<td>{kind}<td>{pay}{end}</table>"#,
        json!({"lists": {"pay": {"take": "some", "most": 3, "distinct": "tx"}}}),
    );
    let row = |id: u8, day: &str, kind: &str| {
        format!(r#"<tr class="odd" data-id="t{id}"><td>{day}<td>{kind}<td>$5,000.00"#)
    };
    let page = |last: String| {
        let rows =
            [row(1, "10/5/2026", "SALARY"), row(2, "10/6/2026", "From mum"), row(3, "10/7/2026", ""), last];
        format!("<table>{}</table>", rows.concat())
    };
    let honest = page(row(4, "11/5/2026", "SALARY"));
    assert_eq!(spelled(&rig.accepts(&honest), "tx"), ["t1", "t4"]);
    rig.proves(&honest, &page(row(1, "11/5/2026", "SALARY")));
    for last in
        [row(1, "11/5/2026", "SALARY"), row(4, "9/5/2026", "SALARY"), row(4, "11/5/2026", "SALARY BACK")]
    {
        assert_eq!(rig.refuses(page(last)), Fault::Total);
    }
}

#[test]
fn a_list_of_all_takes_every_row_and_counts_the_others() {
    let rig = Rig::new(
        r#"<ul>{rows debts}<li class="debt">{text}<b>{debt}</b></li>{or}<li class="closed">{text}</li>{end}
           <li class="debt">Total<b>{like debt}</b></li></ul>"#,
        all(),
    );
    let debt = |name: &str, sum: &str| format!(r#"<li class="debt">{name}<b>{sum}</b></li>"#);
    let page = |rows: &[&str]| format!("<ul>{}{}</ul>", rows.concat(), debt("Total", "$0.00"));
    let (card, closed) = (debt("Card", "$400.00"), r#"<li class="closed">Old card</li>"#);
    let honest = page(&[&card, closed, &debt("Total", "$500.00")]);
    assert_eq!(rig.provable(&honest), values(&[&["400.00", "500.00"]]));
    rig.proves(&honest, &honest.replace("500", "700"));
    assert_eq!(rig.refuses(page(&[&card, &debt("Total", "$900.00")])), Fault::Total);
    rig.accepts(page(&[&card, &closed.repeat(4)]));
    assert_eq!(rig.refuses(page(&[&card, &closed.repeat(5)])), Fault::NoEnd);
    assert_eq!(rig.refuses(page(&[closed])), Fault::NoRow);
}

#[test]
fn a_row_with_a_listed_word_cannot_be_picked() {
    let rig =
        Rig::new("<table>{rows accounts}<tr><td>{text but total|résumé}<td>{funds}{end}</table>", one());
    let page = |name: &str| format!("<table><tr><td>Cash<td>$1.00<tr><td>{name}<td>$6,000.00</table>");
    for name in ["Savings", "", "To tal"] {
        rig.accepts(page(name));
    }
    for name in ["Total", "Grand\n TOTAL (USD)", "subtotals", "RÉSUMÉ", "R&eacute;sum&#233;"] {
        assert_eq!(rig.refuses(page(name)), Fault::NoRow);
    }
    refuses("{rows debts}<p>{text but Total}<b>{debt}</b></p>{end}", all(), "takes one or some");
}

#[test]
fn an_outline_that_a_page_could_match_twice_is_refused() {
    let row = "<p>{text}<b>{funds}</b></p>";
    let total = "<p>Total<b>{like funds}</b></p>";
    // A total could pass as an account, and a debt that is named so as a total.
    refuses(&format!("{{rows accounts}}{row}{{or}}{total}{{end}}"), one(), TWO_WAYS);
    refuses(&format!("{{rows accounts}}{row}{{end}}{{maybe}}{total}{{end}}"), one(), TWO_WAYS);
    let debts = format!("{{rows debts}}{row}{{or}}{total}{{end}}").replace("funds", "debt");
    refuses(&debts, all(), TWO_WAYS);
    // A nickname could spell the heading of the loans, which would then go unseen.
    let sections = "{rows accounts}<p>{text}</p><b>{funds}</b>{or}<p>{text}</p>{end}\n\
                    {maybe}<p>Loans</p>{rows}<p>{text}</p><b>{like funds}</b>{end}{end}";
    let error = parse(sections, one()).unwrap_err();
    assert_eq!(error.place, "/requests/0/outline/0");
    assert!(error.cause.contains(TWO_WAYS) && error.cause.contains("/requests/0/outline/1"), "{error}");
    // A name could be cut short, and a listed word moved into another slot.
    refuses("<p>{holder}, {text}</p>", json!({}), TWO_WAYS);
    refuses("{rows accounts}<p>{text but Total} {text}<b>{funds}</b></p>{end}", one(), TWO_WAYS);
    refuses("<p>{digits}{like funds}{digits}: {day}{digits}</p><p>{funds}{digits}</p>", json!({}), TWO_WAYS);

    let guarded = format!("{{rows accounts}}{row}{{or}}{total}{{end}}").replace("{text}", "{text but Total}");
    let rig = Rig::new(&guarded, one());
    rig.accepts("<p>Cash<b>$6,000.00</b></p><p>Total<b>$6,000.00</b></p>");
    rig.refuses("<p>Cash<b>$1.00</b></p><p>Total<b>$6,000.00</b></p>");
    // Slots may share bytes in any way.
    Rig::new("<p>{text} {text}</p>{maybe}<p>{text}</p>{end}{maybe}<p>a</p>{end}<b>{funds}</b>", json!({}));
}

#[test]
fn the_test_for_two_matches_gives_up_on_too_much_work() {
    let outline = |parts: usize| format!("{}<b>{{funds}}</b>", "{maybe}<p>{text}</p>{end}".repeat(parts));
    parse(&outline(20), json!({})).unwrap();
    refuses(&outline(900), json!({}), "too many parts");
    refuses(&format!("{{either}}{}{{end}}", "<p></p>{or}".repeat(10_000)), json!({}), "too many parts");
}

#[test]
fn branches_may_have_a_field_in_different_places() {
    let rig = Rig::new(
        "{either}<p>{funds}</p><i>{like funds}</i><hr>{or}<p>{like funds}</p><i>{funds}</i><br>{end}
         {maybe}<p>Closed on Sunday</p>{end}",
        json!({}),
    );
    rig.accepts("<p>$6,000.00</p><i>$1.00</i><hr>");
    rig.accepts("<p>$1.00</p><i>$6,000.00</i><br><p>Closed on Sunday</p>");
    assert_eq!(rig.refuses("<p>$6,000.00</p><i>$1.00</i><br>"), Fault::Test);
}

#[test]
fn rows_hold_lists() {
    let rig = Rig::new(
        "{rows accounts}<section><h2>{kind}</h2>{rows pay}<p>{tx}: {pay}</p>{end}</section>{end}",
        json!({"lists": {"accounts": {"take": "one"}, "pay": {"take": "some", "most": 2, "distinct": "tx"}}}),
    );
    let page = |kinds: [&str; 2], last: &str| {
        format!(
            "<section><h2>{}</h2><p>t1: $5,000.00</p></section>\
             <section><h2>{}</h2><p>t2: $5,000.00</p><p>t3: {last}</p></section>",
            kinds[0], kinds[1]
        )
    };
    assert_eq!(spelled(&rig.accepts(page(["SALARY"; 2], "$4,000.00")), "tx"), ["t2", "t3"]);
    rig.refuses(page(["SALARY"; 2], "$1.00"));
    rig.refuses(page(["SALARY", "GIFTS"], "$4,000.00"));
}

#[test]
fn rows_are_picked_from_several_pages() {
    let request = json!({"pages": 2, "lists": {"pay": {"take": "some", "most": 2, "distinct": "tx"}}});
    let mut text = text("<h1>{owner}</h1>{rows pay}<p>{tx}: {pay}</p>{end}", request);
    text["fields"]["owner"] = json!({"type": "id", "pattern": "c[0-9]{4}"});
    text["link"] = "owner".into();
    let shape = Shape::parse(&text.to_string()).unwrap();
    let compiled = shape.compile().unwrap();
    let head = &b"HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n"[..];
    let bodies = ["<h1>c1234</h1><p>t1: $1.00</p><p>t2: $5,000.00</p>", "<h1>c1234</h1><p>t3: $4,000.00</p>"];
    let pages = [bodies.map(|body| Page { head, body: body.as_bytes(), cursor: b"" }).to_vec()];
    let picks = compiled.picks(&pages, &shape.pick(&pages).unwrap());
    let claim =
        compiled.claim(&[vec![public_headers(head).unwrap(); 2]], &Default::default(), NOW_MS).unwrap();
    let values = claim.reading.interpret(&compiled.texts(pages.to_vec()), &picks).unwrap();
    assert_eq!(values[2], [b"t2", b"t3"]);
}
