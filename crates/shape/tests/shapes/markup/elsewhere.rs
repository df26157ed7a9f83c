//! Rows like those of a list of all, outside its place.

use blindnotary_shape::{Fault, Pick};
use serde_json::{Value, json};

use super::Rig;
use super::omissions::all;
use crate::support::{CONTEXT, Rng, at, prove, relation};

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
    let rig = debts(
        json!({"inside": ["<ul id='loans'>"], "row": "<li class='debt'>Owed <b>{debt}</b></li>", "other_amounts": "any"}),
    );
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
    let rig = debts(json!({"inside": ["<ul>"], "row": "<b>{debt}</b>", "other_amounts": "any"}));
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

#[test]
fn a_list_of_all_in_xml_cannot_be_cut_after_an_inner_element_with_the_roots_name() {
    let unit = all(json!({"inside": ["<loans>"], "row": "<loan>{debt}</loan>"}));
    let rig = Rig::new(json!({"content_type": "text/xml", "last_tag": "</list>", "markup": [unit]}));
    let cut = "<list><loans><loan>$5</loan></loans><list/><list></list>";
    assert_eq!(rig.newly_refuses(cut), at("/requests/0/markup", Fault::Cut));
    rig.accepts(&format!("{cut}</list>"));
}

#[test]
fn an_amount_in_other_markup_refuses_the_page_unless_its_tag_is_named() {
    let rig =
        debts(json!({"inside": ["<ul>"], "row": "<li>Owed {debt}</li>", "except": [{"inside": ["<aside>"]}],
        "other_amounts": ["<b class='total'>", "</i>"]}));
    let page = |rest: &str| format!("<ul><li>Owed $20</li></ul>{rest}</html>");
    for debt in [
        "<div class=card>Visa <span>$900,000.00</span></div>",
        "<b class='total late'> $900,000 </b>",
        "<p>Tax: -$900,000</p>",
        "<p>Owed $900,000</p>",
        "<p><b>Tax</b> &#36;900,000</p>",
        "</html><p>$900,000",
    ] {
        rig.refuses(&page(debt), "markup/0", Fault::OtherAmount);
    }
    for other in [
        "<b class=total style='color:red'>$20</b><i>Limit</i> $5,000",
        "<aside><span>$900,000</span></aside>",
        "<p>2027</p><script>$5</script><!--$5-->",
    ] {
        assert_eq!(rig.accepts(&page(other)), "debt=2000");
    }
}

#[test]
fn without_a_currency_only_a_number_with_decimals_is_another_amount() {
    let rig = debts(
        json!({"inside": ["<ul>"], "row": "<li id='{tx}'>{pay}</li>", "distinct": "tx", "other_amounts": []}),
    );
    let page = |text: &str| format!("<ul><li id=a>950.00</li></ul><p>{text}</p></html>");
    rig.accepts(&page("2027"));
    rig.refuses(&page("2,027.00"), "markup/0", Fault::OtherAmount);
}

#[test]
fn the_reader_finds_the_other_amounts_that_the_interpreter_does() {
    let pieces = "$5|$5|$|5|a|: |:| |<b>|<b class=t>|<b class=t/>|</b>|<i>|<i/>|</i>|<!---->|<|<aside>|</aside>|<ul></ul>|\
        <title>|</title>|<![CDATA[$5]]>|.00|,000|%|&nbsp;|€|<u>|<u>a|<u a=5.00>|<i a='$5'>|<aside a=$5>|<ul a=$5></ul>";
    let pieces = Vec::from_iter(pieces.split('|'));
    let unit = all(json!({"inside": ["<ul>"], "row": "<li>{debt}</li>", "except": [{"inside": ["<aside>"]}],
        "other_amounts": ["<b class='t'>", "<i>", "</b>", "<u>a{any}"]}));
    let rng = &mut Rng::new(0);
    for kind in ["text/html", "text/xml"] {
        let rig = Rig::new(json!({"content_type": kind, "last_tag": null, "markup": [unit]}));
        let mut is_found = || {
            let page = format!("<ul><li>$1</li></ul>{}", [(); 4].map(|()| rng.choose(&pieces)).concat());
            rig.verdict(page.as_bytes()).is_err_and(|unmet| unmet.kind() == "other_amount")
        };
        let found = (0..2000).filter(|_| is_found()).count();
        assert!((50..1500).contains(&found), "{found}");
    }
}

#[test]
fn an_amount_is_found_whatever_stands_around_it() {
    let rig = debts(json!({"inside": ["<ul>"], "row": "<li>{debt}</li>", "other_amounts": []}));
    let page = |text: &str| format!("<ul><li>$20</li></ul><p>{text}</p></html>");
    let amounts = "You owe $900,000 on your card|($900)|&nbsp;$900|$900*|$900 DR|€900|900&nbsp;&euro;|£ -900|\
        <span>$</span>900|Owed $<b>900</b>|<b>900</b> € due|900<sup>.00</sup>|You owe 90,000.|900.00DR|CHF 90'000.5|\
        9,00,000 in all|90.000,00|&#8377;900|Owed:900,00 kr";
    amounts.split('|').for_each(|text| rig.refuses(&page(text), "markup/0", Fault::OtherAmount));
    let others = "© 2027|Call 1-800-555-0199|As of 31.12.2026|31.12.26|12/31/26 23:59:59.123|4.25% APR|4,25&nbsp;%|\
        Balance ($)|Amounts in €|Version 3.10.2|From 10.20.30.40|Page 1, 20 rows|&#160;&#8364 x";
    others.split('|').for_each(|text| drop(rig.accepts(&page(text))));
}

#[test]
fn other_amounts_refuse_the_page_by_default() {
    let mut unit = json!({"inside": ["<ul>"], "row": "<li>{debt}</li>"});
    let page = "<ul><li>$20</li></ul><div>Visa <b>$900,000</b></div></html>";
    assert_eq!(debts(unit.clone()).newly_refuses(page), at("/requests/0/markup/0", Fault::OtherAmount));
    debts(unit.clone()).accepts("<ul><li>$20</li></ul><div>Visa</div></html>");
    unit["other_amounts"] = "any".into();
    debts(unit).accepts(page);
}

#[test]
fn a_named_sentence_excuses_no_other_after_its_tag() {
    let rig = debts(json!({"inside": ["<ul>"], "row": "<li>{debt}</li>",
        "other_amounts": ["<p>Insured up to $250,000.", "<p>Total{any}"]}));
    let page = |text: &str| format!("<ul></ul><p>Insured up to\n $250,000.</p><p>{text}</p></html>");
    rig.accepts(&page("Total: $20"));
    rig.refuses(&page("You owe $900,000."), "markup/0", Fault::OtherAmount);
    rig.refuses(&page("Insured up to $250,000. You owe $9"), "markup/0", Fault::OtherAmount);
}

#[test]
fn in_xml_an_attribute_may_have_another_amount() {
    let unit = all(json!({"inside": ["<loans>"], "row": "<loan>{debt}</loan>", "other_amounts": ["<sum>"]}));
    let rig = Rig::new(json!({"content_type": "text/xml", "markup": [unit]}));
    let page = |rest: &str| format!("<r v='1.0'><loans><loan fee='1.00'>$5</loan></loans>{rest}</r>");
    rig.accepts(&page("<sum of='5.00'/><card id='4711'/>"));
    rig.refuses(&page("<card id='4711' owed='90000.00'/>"), "markup/0", Fault::OtherAmount);
}

/// Fails unless a cap refuses some page with one of these `others` after its list.
#[track_caller]
fn refuses_any(others: &[&str]) {
    let rig = debts(json!({"inside": ["<ul>"], "row": "<li>{debt}</li>"}));
    let is_refused =
        |rest: &&str| rig.verdict(format!("<ul><li>$20</li></ul>{rest}</html>").as_bytes()).is_err();
    assert!(is_refused(&"<p>$50000</p>"));
    assert!(others.iter().any(is_refused), "the cap misses a debt");
}

#[test]
#[should_panic(expected = "the cap misses a debt")]
fn known_issue_a_cap_misses_a_whole_amount_with_another_currencys_word() {
    refuses_any(&["<p>You owe USD 50000</p>", "<p>Skuld 50 000 kr</p>"]);
}

#[test]
#[should_panic(expected = "the cap misses a debt")]
fn known_issue_a_cap_misses_an_amount_in_a_script_or_an_attribute_of_html() {
    refuses_any(&["<script>owe('$50,000.00')</script>", "<input readonly value='$50,000.00'>"]);
}

#[test]
fn a_whole_amount_is_found_by_the_lists_own_currency_or_groups() {
    for (like, row, other) in [
        ("USD 1234.56", "USD 20", "USD 50000"),
        ("1234,56 kr", "20 kr", "50000 kr"),
        ("1 234,56", "20", "50 000 kr"),
    ] {
        let unit = all(json!({"inside": ["<ul>"], "row": "<li>{debt}</li>"}));
        let Rig { text, head, .. } = Rig::new(json!({"markup": [unit]}));
        let text = text.replace("$1,234.56", like);
        let rig = Rig::of(text.clone(), head, blindnotary_markup::parse(&text).unwrap());
        let page = |rest: &str| format!("<ul><li>{row}</li></ul><p>You owe {rest} too</p></html>");
        rig.accepts(&page("nothing"));
        rig.refuses(&page(other), "markup/0", Fault::OtherAmount);
    }
}

#[test]
#[should_panic(expected = "add the tag before it to `other_amounts`")]
fn known_issue_an_older_template_refuses_a_page_with_a_harmless_amount() {
    let rig = debts(json!({"inside": ["<ul>"], "row": "<li>{debt}</li>"}));
    rig.accepts("<ul><li>$20</li></ul><p>We open at 9.00</p></html>");
}
