//! What a draft of markup must show its author before it is freed.

use blindnotary_draft::{Answers, Draft, Kind, Pointer, Step};
use blindnotary_shape::Page;

use crate::{HTML, draft, head};

const FUNDS: &str = "amount funds=6000.5; set funds.at_least=5000";

#[test]
fn a_status_in_any_attribute_is_asked_about_and_held() {
    for (tag, name, open, closed) in [
        ("img", "src", "src=open.svg", "src=closed.svg"),
        ("img", "title", "title=Open", "title=Closed"),
        ("input", "checked", "checked", ""),
    ] {
        let page = |status, sum| format!("<table><tr><td><{tag} {status}></td><td>{sum}</td></tr></table>");
        let pages = [&*page(open, "6000.5"), &page(open, "7.5")];
        let name = format!("funds.{name}3");
        assert!(draft(HTML, &pages, FUNDS).asked().contains(&&*name), "{name}");
        draft(HTML, &pages, &format!("{FUNDS}; hold {name}; free rest"))
            .judge(&[&page(open, "9000")], &[&page(closed, "9000")]);
    }
}

/// A shape needs each attribute that it lists, so holding a missing one would accept only the rows that have it.
#[test]
fn an_attribute_that_only_other_rows_have_is_never_needed() {
    let row = |mark: &str, sum: &str| format!("<tr {mark}><td>{sum}</td></tr>");
    let holding = |name: &str, mark: &str| {
        let page = |sum| row("", sum) + &row(mark, "7000.5");
        draft(HTML, &[&page("6000.5"), &page("7.5")], &format!("{FUNDS}; hold funds.{name}1; free rest"))
    };
    for (name, mark) in [("data-closed", "data-closed"), ("hidden", "hidden"), ("style", "style=opacity:0")] {
        holding(name, mark).judge(&[&row("", "9000")], &[&row(mark, "9000")]);
    }
}

/// Savings and loans in two tables with the same titles. Only `{kind}` in `layout` tells them apart.
fn two_tables(layout: &str, saved: &str, owed: &str) -> String {
    let table = |(kind, sum): (&str, &str)| {
        let rows = format!("<tr><th>Balance</th></tr><tr><td>{sum}</td></tr>");
        layout.replace("{kind}", kind).replace("{rows}", &rows)
    };
    [("savings", saved), ("loans", owed)].map(table).concat()
}

#[test]
fn the_id_of_a_table_or_of_its_tab_is_asked_about_and_held() {
    for layout in
        ["<table id={kind}>{rows}</table>", "<h1>Bank</h1><div id={kind}><table>{rows}</table></div>"]
    {
        let page = |saved, owed| two_tables(layout, saved, owed);
        let pages = [&*page("6000.5", "20.5"), &page("7.5", "30.5")];
        assert!(draft(HTML, &pages, FUNDS).asked().contains(&"funds.inside"));
        draft(HTML, &pages, &format!("{FUNDS}; hold funds.inside; hold funds.columns; free rest"))
            .judge(&[&page("9000", "0")], &[&page("0", "9000")]);
    }
}

#[test]
fn a_caption_is_asked_about_and_held() {
    let page = |saved, owed| two_tables("<table><caption>{kind}</caption>{rows}</table>", saved, owed);
    let pages = [&*page("6000.5", "20.5"), &page("7.5", "30.5")];
    assert!(draft(HTML, &pages, FUNDS).asked().contains(&"funds.caption"));
    let bare = page("0", "9000").replace("<caption>loans</caption>", "");
    for columns in ["hold", "free"] {
        draft(HTML, &pages, &format!("{FUNDS}; hold funds.caption; {columns} funds.columns; free rest"))
            .judge(&[&page("9000", "0")], &[&page("0", "9000"), &bare]);
    }
}

#[test]
fn a_legend_tells_savings_from_loans() {
    let drafts =
        [("fieldset", "legend"), ("details", "summary"), ("figure", "figcaption")].map(|(parent, label)| {
            let layout = format!("<{parent}><{label}>{{kind}}</{label}><table>{{rows}}</table></{parent}>");
            let pages = [&*two_tables(&layout, "6000.5", "20.5"), &two_tables(&layout, "7.5", "30.5")];
            assert!(draft(HTML, &pages, FUNDS).asked().contains(&"funds.legend"));
            (draft(HTML, &pages, &format!("{FUNDS}; hold funds.legend; free rest")), layout)
        });
    for (held, layout) in drafts {
        held.judge(&[&two_tables(&layout, "9000", "0")], &[&two_tables(&layout, "0", "9000")]);
    }
}

#[test]
fn a_heading_above_a_date_is_asked_about_and_held() {
    let page = |heading, day| format!("<h2>{heading}</h2><table><tr><td>{day}</td></tr></table>");
    let pages = [&*page("Hired", "2019-03-21"), &page("Hired", "2020-03-21")];
    let said = "date it=2019-03-21; set it.from=2019-01-01; set it.utc_offset=+00:00; free it.calendar";
    assert_eq!(draft(HTML, &pages, said).asked(), ["it.heading"]);
    draft(HTML, &pages, &format!("{said}; hold it.heading"))
        .judge(&pages, &[&page("Dismissed", "2020-03-21")]);
}

#[test]
fn words_run_on_through_inline_tags() {
    for layout in
        ["<p>{label} <a><b id=f>{name}</b></a></p>", "<p><span>{label}</span> <b id=f>{name}</b></p>"]
    {
        let page = |label, name| layout.replace("{label}", label).replace("{name}", name);
        let pages = [&*page("Holder:", "Ann"), &page("Holder:", "Bob")];
        assert_eq!(draft(HTML, &pages, "name it=Ann; free rest").asked(), ["it.row"]);
        draft(HTML, &pages, "name it=Ann; set it.row=2; hold it.text1; free rest")
            .judge(&pages, &[&page("Payee:", "Cy")]);
    }
}

#[test]
fn an_outer_id_is_asked_about_and_held() {
    let page =
        |saved, owed| two_tables("<section id={kind}><table id=sums>{rows}</table></section>", saved, owed);
    let pages = [&*page("6000.5", "20.5"), &page("7.5", "30.5")];
    for nearest in ["hold", "free"] {
        let said = format!("{FUNDS}; {nearest} funds.inside; free funds.columns");
        assert_eq!(draft(HTML, &pages, &said).asked(), ["funds.inside2"]);
        draft(HTML, &pages, &format!("{said}; hold funds.inside2"))
            .judge(&[&page("9000", "0")], &[&page("0", "9000")]);
    }
}

#[test]
fn an_outer_element_of_xml_is_held_though_no_sample_has_loans() {
    let page =
        |kind, sum| format!("<report><{kind}><list><item><sum>{sum}</sum></item></list></{kind}></report>");
    let pages = [&*page("savings", "6000.5"), &page("savings", "7.5")];
    draft("text/xml", &pages, &format!("{FUNDS}; free rest"))
        .judge(&[&page("savings", "9000")], &[&page("loans", "9000")]);
}

#[test]
fn a_legend_that_tells_a_samples_rows_apart_is_no_loss_if_an_id_does_too() {
    for (name, table) in [
        ("funds.legend", "<table>{rows}</table>"),
        ("funds.legend2", "<details><summary>More</summary><table>{rows}</table></details>"),
    ] {
        let layout = format!("<fieldset id={{kind}}><legend>{{kind}}</legend>{table}</fieldset>");
        let drafted = |layout: &str, said: &str| {
            let pages = [&*two_tables(layout, "6000.5", "20.5"), &two_tables(layout, "7.5", "30.5")];
            draft(HTML, &pages, &format!("{FUNDS}; {said}"))
        };
        assert!(drafted(&layout, "").asked().contains(&name));
        drafted(&layout.replace(" id={kind}", ""), "free rest").doubts("funds.place", "loans");
        let same = layout.replace("<legend>{kind}", "<legend>Account");
        for (layout, freed) in [(&layout, name), (&same, "rest")] {
            drafted(layout, &format!("hold funds.inside; free {freed}; free rest"))
                .judge(&[&two_tables(layout, "9000", "0")], &[&two_tables(layout, "0", "9000")]);
        }
    }
}

#[test]
fn an_outer_class_or_attribute_is_asked_about_and_held() {
    for (mark, name) in [("class='box {kind}'", "class"), ("data-kind={kind}", "data-kind")] {
        let layout = format!("<section {mark}><table>{{rows}}</table></section>");
        let page = |saved, owed| two_tables(&layout, saved, owed);
        let pages = [&*page("6000.5", "20.5"), &page("7.5", "30.5")];
        let name = format!("funds.around2.{name}");
        assert!(draft(HTML, &pages, FUNDS).asked().contains(&&*name));
        draft(HTML, &pages, &format!("{FUNDS}; hold {name}; free rest"))
            .judge(&[&page("9000", "0")], &[&page("0", "9000")]);
    }
}

#[test]
fn an_attribute_of_an_outer_element_of_xml_is_asked_about_and_held() {
    for kind in ["savings", "Saver's Plus", "Save &amp; Spend"] {
        let page = |kind: &str, number: u8, sum: &str| {
            format!(r#"<report><account no="{number}" type="{kind}"><sum>{sum}</sum></account></report>"#)
        };
        let pages = [&*page(kind, 1, "6000.5"), &page(kind, 2, "7.5")];
        assert_eq!(
            draft("text/xml", &pages, FUNDS).asked(),
            ["funds.inside", "funds.inside.no", "funds.inside.type"]
        );
        for element in ["hold", "free"] {
            draft(
                "text/xml",
                &pages,
                &format!("{FUNDS}; {element} funds.inside; hold funds.inside.type; free rest"),
            )
            .judge(&[&page(kind, 3, "9000")], &[&page("loan", 3, "9000")]);
        }
    }
}

#[test]
fn an_outer_id_is_held_though_one_customer_has_a_further_wrapper() {
    let plain = "<section id={kind}><table>{rows}</table></section>";
    let wrapped = "<section id={kind}><div id=offer><table>{rows}</table></div></section>";
    let pages = [&*two_tables(plain, "6000.5", "20.5"), &two_tables(wrapped, "7.5", "30.5")];
    for layout in [plain, wrapped] {
        draft(HTML, &pages, &format!("{FUNDS}; hold funds.inside; free funds.depth; free rest"))
            .judge(&[&two_tables(layout, "9000", "0")], &[&two_tables(layout, "0", "9000")]);
    }
}

#[test]
fn an_id_that_customers_share_in_part_is_not_offered() {
    let page = |id, sum| format!("<table id={id}><tr><td>{sum}</td></tr></table>");
    let drafted = |id| {
        draft(HTML, &[&page("savings-1", "6000.5"), &page(id, "7.5")], &format!("{FUNDS}; hold funds.inside"))
    };
    drafted("savings-2").fails("the customers don't share funds.inside");
    drafted("savings-1").judge(&[&page("savings-1", "9000")], &[&page("loans-1", "9000")]);
}

#[test]
fn a_place_that_only_one_customer_has_is_written_only_if_kept() {
    let page = "<h2>Ann's savings</h2><table id=c-8812><tr><td class=sum>6000.5</td></tr></table>";
    for (part, text) in [("inside", "<table id='c-8812'>"), ("heading", "Ann&#39;s savings")] {
        let drafted = |said: &str| {
            let said = format!("{FUNDS}; hold funds.{part}; free rest; keep tr; keep td; keep sum; {said}");
            draft(HTML, &[page, "<p>No accounts</p>"], &said)
        };
        assert_eq!(drafted("").asked(), [text]);
        drafted("omit rest").fails("can't do without");
        drafted("keep rest").fails("customer 2's page is refused");
    }
}

#[test]
fn a_loan_in_a_further_element_inside_a_held_one_is_asked_about() {
    let page =
        |saved, owed| format!("<accounts><sum>{saved}</sum><loans><sum>{owed}</sum></loans></accounts>");
    let pages = [&*page("6000.5", "20.5"), &page("7.5", "30.5")];
    draft("text/xml", &pages, &format!("{FUNDS}; set funds.row=1; hold funds.inside"))
        .doubts("funds.place", "<loans>");
}

#[test]
fn a_later_requests_doubt_is_called_by_its_full_name_and_accepted_with_a_note() {
    let layout = "<fieldset><legend>{kind}</legend><table>{rows}</table></fieldset>";
    let bodies = [("6000.5", 88120), ("7.5", 77450)]
        .map(|(sum, owner)| two_tables(layout, sum, "20.5") + &format!("<p class=owner>{owner}</p>"));
    let head = head(HTML);
    let pages = bodies.each_ref().map(|it| Page { head: &head[..], body: it.as_bytes(), cursor: b"" });
    let freeing = |name: &str| {
        let file = r#"{"version": 3, "requests": [{"url": "https://bank.example/a"}, {"url": "https://bank.example/b"}]}"#;
        let funds = Pointer { name: "funds".into(), kind: Kind::Amount, text: "6000.5".into() };
        let owner = Pointer { name: "owner".into(), kind: Kind::Id, text: "88120".into() };
        let set = [("funds.at_least", "1"), ("owner.pattern", "[0-9]{5}")];
        let (free, set) = (
            [name.into(), "2:funds.legend".into(), "rest".into()].into(),
            set.map(|(name, text)| (name.into(), text.into())).into(),
        );
        Draft::new(file, vec![funds, owner], Some("owner"), crate::NOW_MS).unwrap().shape(
            1,
            &pages,
            &Answers { free, set, ..Answers::default() },
        )
    };
    assert!(format!("{:?}", freeing("rest")).contains("2:funds.place"));
    let Ok(Step::Done(shaped)) = freeing("2:funds.place") else { panic!("no shape") };
    assert!(shaped.notes.iter().any(|it| it.starts_with("You have accepted that funds")));
}
