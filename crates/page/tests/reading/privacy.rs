//! What a filter shows of the rows that it doesn't select.

use blindnotary_page::Quantity;
use proptest::{collection::vec, prelude::*, sample::select};

use crate::{cases::*, harness::*};

#[test]
fn a_row_that_fails_one_of_several_tests_shows_none_of_its_values() {
    let page = r#"[{"a":"BET","b":"EUR"},{"a":"PAY","b":"USD"},{"a":"BET","b":"USD"}]"#;
    let expected = r#"[{"a":"...","b":"..."},{"a":"...","b":"..."},{"a":"BET","b":"USD"}]"#;
    assert_eq!(seen(JSON, page, "$[?@.a=='BET' && @.b=='USD'].b"), expected);
    let page = r#"[{"a":7995,"b":true},{"a":7995,"b":false}]"#;
    assert_eq!(
        seen(JSON, page, "$[?@.a==7995 && @.b==false].b"),
        r#"[{"a":....,"b":....},{"a":7995,"b":false}]"#
    );
}

#[test]
fn a_number_that_differs_stays_hidden_with_its_exponent() {
    assert_eq!(seen(JSON, "[1.25075E7,5e0,-3]", "$[?@==5]"), "[.........,5e0,..]");
}

#[test]
fn a_value_that_lacks_a_substring_stays_hidden() {
    let page = "<a t='x=1&amp;y=é'>1</a><a t='a&amp;chèque'>2</a>";
    assert_eq!(seen(HTML, page, "css:[t*=chèque]"), "<a t='...&amp;....'>.</a><a t='.&amp;chèque'>2</a>");
}

/// Every hidden byte has its own place in the ciphertext, and a verifier's reader needs the places.
#[test]
#[should_panic(expected = "a hidden value shows its length")]
fn known_issue_a_hidden_amount_shows_its_number_of_digits() {
    let [small, large] = [r#"{"a":9,"b":1}"#, r#"{"a":90000,"b":1}"#].map(|page| seen(JSON, page, "/b"));
    assert_eq!(small, large, "a hidden value shows its length");
}

#[test]
fn a_row_that_fails_shows_neither_an_escape_nor_what_comes_before_it() {
    let seen_of_one = seen(JSON, r#"["CH\u0041RITY","CHEC\u004bING","a\/b\"cdefgh"]"#, "$[?@=='CHECKING']");
    assert_eq!(seen_of_one, r#"["............","CHEC\u004bING","............"]"#);
    let page = r#"[{"a":"B\u0045T","b":"\u20AC"},{"a":"B\u0045T","b":"\u00a3"}]"#;
    let expected = r#"[{"a":"B\u0045T","b":"\u20AC"},{"a":"........","b":"......"}]"#;
    assert_eq!(seen(JSON, page, "$[?@.a=='BET' && @.b=='€'].b"), expected);
}

#[test]
fn an_attribute_or_nested_json_that_fails_shows_no_text_before_an_escape() {
    let page = "<a t='AT&amp;T Mobile'>1</a><a t='AT&amp;T Wallet'>2</a>";
    let expected = "<a t='..&amp;........'>.</a><a t='AT&amp;T Wallet'>2</a>";
    for selector in ["css:[t='AT&T Wallet']", "css:[t^='AT&T Wallet']"] {
        assert_eq!(seen(HTML, page, selector), expected);
    }
    assert_eq!(
        seen(HTML, "<a t='AT&amp;B'>1</a><a t='AT&amp;T'>2</a>", "css:[t~='AT&T']").matches("AT").count(),
        1
    );
    let page = r#"{"s":"[\"CH\\u0041RITY\",\"CHECKING\"]"}"#;
    assert_eq!(seen(JSON, page, "/s >> $[?@=='CHECKING']").matches("CH").count(), 1);
}

#[test]
#[should_panic(expected = "a row that fails shows some of its value")]
fn known_issue_a_reference_in_an_attribute_that_fails_is_disclosed() {
    let seen = seen(HTML, "<a t='CH&#65;RITY'>1</a><a t='CHECKING'>2</a>", "css:[t=CHECKING]");
    assert_eq!(
        seen, "<a t='...........'>.</a><a t='CHECKING'>2</a>",
        "a row that fails shows some of its value"
    );
}

#[test]
#[should_panic(expected = "a label that fails shows its start")]
fn known_issue_a_label_that_fails_shows_what_matches_before_a_reference() {
    let seen = seen(HTML, "<p>Loan &amp; card</p><p>Loan due</p>", "css:p:text-is('Loan due')");
    assert_eq!(seen.matches("Loan").count(), 1, "a label that fails shows its start");
}

proptest! {
    #![proptest_config(config(1000))]

    #[test]
    fn a_filter_compares_strings_through_escapes(
        values in vec(vec(select(vec!["a", r"\u0061", "/", r"\/", r#"\""#, r"\\", "é", r"\u00E9", r"\ud83d\uDE00", "u"]), 0..3), 2),
        wanted in vec(select(vec!["", "a", "a/", "\"", "\\", "\\u", "é", "😀"]), 2),
        tests in 1..3usize,
        lies in lies(),
    ) {
        let page = format!(r#"[{{"a":"{}","b":"{}","n":1}}]"#, values[0].concat(), values[1].concat());
        let row = &serde_json::from_str::<serde_json::Value>(&page).unwrap()[0];
        let pairs = || ["a", "b"].into_iter().zip(&wanted).take(tests);
        let filter = Vec::from_iter(pairs().map(|(key, it)| format!("@.{key}=={}", serde_json::json!(it))));
        let selector = format!("$[?{}].n", filter.join(" && "));
        let ours = read_every_way(&page, &lies, reading(JSON, &[&selector], Quantity::All));
        prop_assert_eq!(ours.map(|texts| texts.len()), Some(usize::from(pairs().all(|(key, it)| row[key] == *it))));
    }

    #[test]
    fn an_attribute_is_compared_through_references(
        pieces in vec(select(vec!["a", "b", "é", "&amp;", "&#97;", "&#x62", "&eacute;", "&", " ", "-", "A"]), 0..5),
        wanted in select(vec!["a", "ab", "a&b", "&", "é", "aéa", "aba", "a&"]),
        (operator, any_case) in (select(vec!["", "^", "~", "|"]), select(vec!["", " i"])),
        lies in lies(),
    ) {
        let page = format!("<ul id=l><li t='{}'></ul>", pieces.concat());
        let css = format!("#l [t{operator}='{wanted}'{any_case}]");
        let ours = read_every_way(&page, &lies, reading(HTML, &[&format!("css:{css}")], Quantity::All));
        let theirs = scraper::Html::parse_document(&page).select(&scraper::Selector::parse(&css).unwrap()).count();
        prop_assert_eq!(ours.map(|texts| texts.len()), Some(theirs));
    }

    #[test]
    fn a_substring_is_found_through_references(
        pieces in vec(select(vec!["a", "b", "é", "&amp;", "&#97;", "&eacute;", "& ", "A"]), 0..6),
        wanted in select(vec!["a", "ab", "a&b", "&", "é", "aéa", "amp", "&&"]),
        (at_end, any_case) in any::<(bool, bool)>(),
        lies in lies(),
    ) {
        let page = format!("<ul id=l><li t='{}'></ul>", pieces.concat());
        let css = format!("#l [t{}='{wanted}'{}]", if at_end { '$' } else { '*' }, if any_case { " i" } else { "" });
        let ours = read_every_way(&page, &lies, reading(HTML, &[&format!("css:{css}")], Quantity::All));
        let theirs = scraper::Html::parse_document(&page).select(&scraper::Selector::parse(&css).unwrap()).count();
        prop_assert_eq!(ours.map(|texts| texts.len()), Some(theirs));
    }
}
