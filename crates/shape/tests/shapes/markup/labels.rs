//! Rows that only an element before them tells apart.

use blindnotary_shape::Fault;
use serde_json::json;

use super::omissions::all;
use super::{Rig, shape_of};
use crate::support::Rng;

const SAVINGS: &str = "<p class='title'>Savings</p>";
const LOANS: &str = "<p class='title'>Loans</p>";

#[test]
fn a_label_holds_until_the_next_of_its_kind_or_the_end_of_its_ancestor() {
    let labels = [SAVINGS, "<p class='title'>Checking ({any})</p>"].map(|it| format!("<section>{it}"));
    let rig =
        Rig::new(json!({"markup": [{"inside": ["<section>"], "labels": labels, "row": "<li>{funds}</li>"}]}));
    let page = |before: &str| format!("<section>{before}<li>$6,000</li></section></html>");
    for before in [&format!("{LOANS}{SAVINGS}<p>Loans</p>"), "<P class='big title'> Checking <b>(2)</b></p>"]
    {
        rig.accepts(&page(before));
    }
    for before in [
        &format!("{SAVINGS}{LOANS}"),
        &format!("{SAVINGS}<p class='title'/>"),
        &format!("{SAVINGS}</section><section>"),
        &format!("</section>{SAVINGS}<section>"),
        "<p>Savings</p>",
        "<p class=title>Savings <b>loans</b></p>",
    ] {
        assert!(rig.verdict(page(before).as_bytes()).is_err(), "{before}");
    }
    rig.refuses(&page(LOANS), "markup/0/labels", Fault::Missing);
}

#[test]
fn labels_of_two_kinds_must_both_hold() {
    let unit = json!({"inside": ["<acct>"], "labels": ["<acct><tp>CACC</tp>", "<acct><ccy>USD</ccy>"], "row": "<bal>{funds}</bal>"});
    let rig = Rig::new(json!({"content_type": "text/xml", "markup": [unit]}));
    let account =
        |kind: &str, unit: &str| format!("<acct><tp>{kind}</tp><ccy>{unit}</ccy><bal>$6,000</bal></acct>");
    rig.accepts(&account("CACC", "USD"));
    assert!(rig.verdict((account("CACC", "MXN") + &account("LOAN", "USD")).as_bytes()).is_err());
}

#[test]
fn a_label_counts_though_another_unit_picks_it() {
    let unit = json!({"inside": ["<pay>"], "labels": ["<pay><tp>SALARY</tp>"], "row": "<sum>{funds}</sum>"});
    let rig = Rig::new(
        json!({"content_type": "text/xml", "markup": [unit, {"inside": ["<pay>"], "row": "<tp>{holder}</tp>"}]}),
    );
    assert!(rig.proves("<pay>^<tp>SALAR^Y</tp>^<sum>$6,00^0</sum></pay>"));
    assert!(!rig.proves("<pay><tp>SALARY</tp>^<tp>LOA^N</tp>^<sum>$6,00^0</sum></pay>"));
}

#[test]
fn a_second_element_that_must_be_there_once_refuses_the_page() {
    let units = json!([{"once": "<no>", "row": "<no>{tx}</no>"}, {"row": "<sum>{funds}</sum>"}]);
    let rig = Rig::new(json!({"content_type": "text/xml", "markup": units}));
    let page = "^<no>^1</no>^<sum>$6,00^0</sum>";
    assert!(rig.proves(page));
    for second in ["<no>2</no>", "<no/>"] {
        assert!(!rig.proves(&format!("{second}{page}")) && !rig.proves(&format!("{page}{second}")));
    }
}

#[test]
fn a_row_cannot_have_a_tag_that_passes_for_a_label() {
    let shape = |class: &str| {
        let row = format!("<li><p class='{class}'>{{any}}</p><b>{{funds}}</b></li>");
        blindnotary_markup::parse(&shape_of(json!({"markup": [{"labels": [SAVINGS], "row": row}]})))
    };
    shape("nickname").unwrap();
    assert!(shape("title?").unwrap_err().to_string().contains("would pass for a label's"));
}

fn subheading(text: &str) -> String {
    format!("<li class='group'>{text}</li>")
}

fn in_list(text: &str) -> String {
    format!("<ul>{}", subheading(text))
}

fn debts() -> Rig {
    let unit = json!({"inside": ["<ul>"], "labels": [in_list("Loans")], "row": "<li>{debt}</li>",
        "skip": [subheading("Savings"), subheading("Loans")],
        "except": [{"inside": ["<ul>"], "labels": [in_list("Savings")]}]});
    Rig::new(json!({"markup": [all(unit)]}))
}

#[test]
fn a_list_of_all_ends_at_a_subheading_that_it_skips() {
    let rig = debts();
    let page = |second: &str| {
        format!("<ul>{}<li>$1</li>{}<li>$90,000</li></ul></html>", subheading("Loans"), subheading(second))
    };
    assert_eq!(rig.accepts(&page("Savings")), "debt=100");
    for second in ["Loans", "Mortgages"] {
        assert!(rig.verdict(page(second).as_bytes()).is_err(), "{second}");
    }
}

#[test]
fn the_reader_finds_the_labels_that_the_interpreter_does() {
    let pieces = "|||||||||<li class=group>|</li>|<li class=group>Loans|Loans|x|<li class=group />|<ul>|</ul>|</ul><ul>|<b>|\
                  <script></script>|<style>a</style>|<!-- -->|<li class=group>Savings</li>|<li>$1</li>|<li>";
    let pieces = Vec::from_iter(pieces.split('|'));
    let unit = json!({"inside": ["<ul>"], "labels": [in_list("Loans{any}")], "row": "<li>{funds}</li>"});
    let picking = |kind: &str| Rig::new(json!({"content_type": kind, "markup": [unit]}));
    let rng = &mut Rng::new(0);
    for rig in [picking("text/html"), picking("text/xml"), debts()] {
        let mut is_accepted = || {
            let [a, b, c] = [(); 3].map(|()| rng.choose(&pieces));
            let page = format!("<ul>{a}<li class='group'>Loans{b}</li>{c}<li>$6,000</li></ul></html>");
            rig.verdict(page.as_bytes()).is_ok()
        };
        let accepted = (0..1000).filter(|_| is_accepted()).count();
        assert!((50..950).contains(&accepted), "{accepted}");
    }
}
