//! Rows that must stand at one depth.

use blindnotary_markup::{Dialect, depths, tokens};
use blindnotary_shape::Fault;
use serde_json::json;

use super::Rig;
use crate::support::{CONTEXT, Rng, prove, relation};

#[test]
fn a_loan_in_a_further_element_of_xml_is_no_account() {
    let unit = json!({"inside": ["<accounts>"], "depth": 2, "row": "<sum>{funds}</sum>"});
    let rig = Rig::new(json!({"content_type": "text/xml", "markup": [unit]}));
    let page = |saved: &str, owed: &str| {
        format!("<r><id/><accounts><loans><sum>{owed}</sum></loans><sum>{saved}</sum></accounts></r>")
    };
    assert_eq!(rig.accepts(&page("$6,000", "$90,000")), "funds=600000");
    rig.refuses(&page("$6", "$90,000"), "markup/0/row", Fault::Test);
}

#[test]
fn each_unit_of_html_has_its_own_depth_in_a_real_proof() {
    let rig = Rig::new(json!({"markup": [{"depth": 0, "row": "<i>{holder}</i>"},
        {"inside": ["<main>"], "depth": 1, "take": "some", "most": 2, "row": "<b>{funds}</b>"}]}));
    let [honest, lying] = ["span", "form"]
        .map(|it| format!("<i>Al</i><main><{it}><b>$6,000</b></{it}></main></html>").into_bytes());
    let picks = rig.compiled.picks(&rig.pages(&[&honest]), &rig.shape.pick(&rig.pages(&[&honest])).unwrap());
    let [honest, lying] = [&honest, &lying].map(|page| {
        relation(rig.claim(1, &Default::default()).unwrap(), &rig.compiled.texts(rig.pages(&[page])))
    });
    honest.verify(&CONTEXT, &prove(&honest, &picks).unwrap()).unwrap();
    assert!(prove(&lying, &picks).is_none());
}

#[test]
fn the_reader_finds_the_depths_that_the_interpreter_does() {
    let pieces = "<div>|<DIV a='>'>|</div>|</div/>|<div/>|<divx>|<ul>|</ul>|<p>|</p>|<!--<div>-->|<script><div></script>";
    let pieces = Vec::from_iter(pieces.split('|'));
    let rng = &mut Rng::new(0);
    for kind in ["text/html", "text/xml"] {
        let unit = json!({"depth": 1, "row": "<div>{funds}</div>"});
        let rig = Rig::new(json!({"content_type": kind, "last_tag": null, "markup": [unit]}));
        let mut is_accepted = || {
            let page = [(); 4].map(|()| rng.choose(&pieces)).concat() + "<div>$6,000</div>";
            let depths = depths(&tokens(page.as_bytes(), Dialect::of(kind)).unwrap(), Dialect::of(kind));
            let is_accepted = rig.verdict(page.as_bytes()).is_ok();
            assert_eq!(is_accepted, depths[depths.len() - 2] == 1, "{page}");
            is_accepted
        };
        assert!((0..1000).filter(|_| is_accepted()).count() > 100);
    }
}

#[test]
fn without_a_depth_an_amount_of_xml_must_stand_directly_in_its_ancestor() {
    let mut unit = json!({"inside": ["<r>", "<accounts>"], "row": "<sum>{funds}</sum>"});
    let rig = |unit: &serde_json::Value| Rig::new(json!({"content_type": "text/xml", "markup": [unit]}));
    let page = |own: &str| {
        format!("<r><a><accounts/><accounts><loans><b/><sum>$90,000</sum></loans>{own}</accounts></a></r>")
    };
    rig(&unit).newly_refuses(&page("<sum>$5</sum>"));
    assert_eq!(rig(&unit).accepts(&page("<sum>$6,000</sum>")), "funds=600000");
    unit["depth"] = "any".into();
    rig(&unit).accepts(&page(""));
}

#[test]
fn without_a_depth_an_amount_of_html_may_stand_only_in_its_ancestors_own_list() {
    let rig = |ancestor: &str| Rig::new(json!({"markup": [{"inside": [ancestor], "row": "<b>{funds}</b>"}]}));
    let page = |wrapper: &str| wrapper.replace('#', "<b>$9,000</b>") + "</html>";
    let accounts = rig("<div id='a'>");
    for own in [
        "<div id=a>#</div>",
        "<div><div id=a><div><ul><li>a</li></ul></div><p>#</p></div></div>",
        "<div id=a><table><tr><td>a</td><td>#</table></div>",
        "<div id=a><div></div></div><div id=a>#</div>",
    ] {
        accounts.accepts(&page(own));
    }
    for other in [
        "<div id=a><div class=loans>#</div></div>",
        "<div id=a><section><table><tr><td>#</table></section></div>",
        "<div id=a><ul><li>Loans<ul><li>#</ul></ul></div>",
        "<section><div id=a></section>#</div>",
        "<table><tr><td><div id=a></td><td>#</div></table>",
    ] {
        accounts.newly_refuses(&page(other));
    }
    rig("<ul id='a'>").newly_refuses(&page("<ul id=a><li>Loans<ul><li>#</ul></ul>"));
    rig("<ul id='a'>").accepts(&page("<ul id=a><li>Loans<ul></ul></li><li>#</li></ul>"));
    rig("<main>").accepts(&page("<main><div><div>#</div></div></main>"));
}

#[test]
#[should_panic(expected = "the row stands in a further element")]
fn known_issue_an_older_template_refuses_a_row_in_a_wrapper() {
    let rig = Rig::new(json!({"markup": [{"inside": ["<section>"], "row": "<b>{funds}</b>"}]}));
    rig.accepts("<section><div class=padded><b>$9,000</b></div></section></html>");
}

#[test]
#[should_panic(expected = "a browser has closed it")]
fn known_issue_a_name_counts_after_a_browser_has_closed_its_ancestor() {
    let rig = Rig::new(json!({"markup": [{"inside": ["<header>"], "depth": 2, "row": "<b>{holder}</b>"}]}));
    let page = b"<nav><header></nav><nav><b>Ann</b></nav></header></html>";
    assert!(rig.verdict(page).is_err(), "a browser has closed it");
}
