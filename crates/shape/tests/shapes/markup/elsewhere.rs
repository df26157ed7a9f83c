//! Rows like those of a list of all, outside its place.

use blindnotary_shape::{Fault, Pick};
use serde_json::{Value, json};

use super::Rig;
use crate::support::{CONTEXT, at, prove, relation};

fn debts(mut unit: Value) -> Rig {
    let all = json!({"take": "all", "least": 0, "most": 3, "end": {"fewer_than": 9}});
    unit.as_object_mut().unwrap().extend(all.as_object().unwrap().clone());
    Rig::new(json!({"markup": [unit]}))
}

#[track_caller]
fn is_elsewhere(rig: &Rig, page: &str) {
    assert_eq!(rig.newly_refuses(page), at("/requests/0/markup/0", Fault::Elsewhere), "{page}");
}

#[test]
fn a_debt_in_another_list_or_after_the_last_tag_refuses_the_page() {
    let rig =
        debts(json!({"inside": ["<ul id='loans'>"], "row": "<li class='debt'>Owed <b>{debt}</b></li>"}));
    let loans = "<ul id=loans><li class=debt>Owed <b>$20</b></li></ul>";
    let card = "<li class='debt late'>Owed <b>$250,000</b></li>";
    for page in [
        format!("{loans}<ul id=cards>{card}</ul></html>"),
        format!("<li class=debt>Owed {card}{loans}</html>"),
        format!("{loans}<html>Offers</html><ul id=loans>{card}</ul></html>"),
    ] {
        is_elsewhere(&rig, &page);
    }
    let harmless = format!(
        "<li>Owed <b>$9</b></li><li class=debt>Owed <b>means</b></li><!--{card}--><script>{card}</script>"
    );
    assert_eq!(rig.accepts(&format!("{harmless}{loans}</html>{harmless}")), "debt=2000");
}

#[test]
fn a_table_with_other_titles_is_passed_only_if_the_author_names_it() {
    let table = |title: &str, sum: &str| format!("<table><tr><th>{title}<th>Sum<tr><td>A<td>{sum}</table>");
    let page = |title: &str| table("Loan", "$20") + &table(title, "$250,000") + "</html>";
    let mut unit = json!({"columns": ["Loan", "Sum"], "row": "<tr><td>{any}<td>{debt}"});
    is_elsewhere(&debts(unit.clone()), &page("Savings"));
    unit["except"] = json!([{"columns": ["Savings", "Sum"]}, {"heading": "Offers"}, {"inside": ["<aside>"]}]);
    let rig = debts(unit);
    let offer = table("Card", "$5");
    assert_eq!(
        rig.accepts(&format!("<h2>Offers</h2>{offer}<h2>You</h2><aside>{offer}</aside>{}", page("Savings"))),
        "debt=2000"
    );
    rig.refuses(&page("Card"), "markup/0", Fault::Elsewhere);
}

#[test]
fn no_picks_in_the_copy_stretch_the_place() {
    let rig = debts(json!({"inside": ["<ul>"], "row": "<b>{debt}</b>"}));
    let [honest, indebted] =
        ["i", "b"].map(|it| format!("<ul><b>$2</b></ul><{it}>$250,000</{it}></html>").into_bytes());
    let picks = rig.compiled.picks(&rig.pages(&[&honest]), &rig.shape.pick(&rig.pages(&[&honest])).unwrap());
    let claim = || rig.claim(1, &Default::default()).unwrap();
    let relation_of = |page: &[u8]| relation(claim(), &rig.compiled.texts(rig.pages(&[page])));
    relation_of(&honest).verify(&CONTEXT, &prove(&relation_of(&honest), &picks).unwrap()).unwrap();
    let lying = relation_of(&indebted);
    for offset in 0..indebted.len() {
        for kept in [picks.len() - 1, picks.len()] {
            assert!(
                prove(&lying, &[&picks[..kept], &[Pick { page: 1, offset }]].concat()).is_none(),
                "{offset}"
            );
        }
    }
}

#[test]
fn a_place_may_occur_16_times() {
    let rig = debts(json!({"inside": ["<ul>"], "row": "<b>{debt}</b>"}));
    rig.accepts(&("<ul></ul>".repeat(16) + "</html>"));
    rig.refuses(&("<ul></ul>".repeat(17) + "</html>"), "markup", Fault::TooManyRows);
}

#[test]
fn a_list_of_all_cannot_be_cut_after_a_document_that_its_page_includes() {
    let rig = debts(json!({"inside": ["<ul>"], "row": "<b>{debt}</b>"}));
    let cut = "<HTML lang=en><ul><b>$5</b></ul><html>Offers</html>";
    assert_eq!(rig.newly_refuses(cut), at("/requests/0/markup", Fault::Cut));
    rig.accepts(&format!("{cut}<!--<html>--><html-x></html>"));
    rig.refuses(&format!("<html>{cut}</html></html>"), "markup", Fault::Cut);
}
