//! The edges of JSON, of escapes and of selectors' own syntax.

use blindnotary_http::tape::Tape;
use blindnotary_page::{Edition, Quantity, body::Page, selector::Selector};

use crate::{
    cases::{reads, refuses, seen},
    harness::*,
};

fn selector(spelling: &str) -> Selector {
    spelling.parse().unwrap()
}

#[test]
fn an_object_passes_for_a_list_without_matches_only_if_it_is_empty() {
    let all = |page| read_every_way(page, &vec![], reading(JSON, &["$.loans[*].sum"], Quantity::All));
    assert_eq!([r#"{"loans":{}}"#, r#"{"loans":{"error":1}}"#].map(all), [Some(vec![]), None]);
}

#[test]
fn an_escaped_quote_ends_no_key_or_string() {
    reads(JSON, r#"{"a\"":1,"b\\":2,"c":3}"#, "/c", "3");
    assert_eq!(seen(JSON, r#"{"a\"b":1,"c":3}"#, "/c"), r#"{".\..":.,"c":3}"#);
    reads(HTML, r#"<p t='["\&quot;",3]'>"#, "css:p >> @t >> /1", "3");
    reads(JSON, r#"{"d":"[\"\\\"\",3]"}"#, "/d >> /1", "3");
}

#[test]
fn json_that_ends_early_is_malformed() {
    for page in ["", r#"{"a":"#] {
        refuses("text/plain", page, "", "isn't JSON");
    }
    refuses(JSON, r#"{"a":"#, "/a", "isn't JSON at byte 5");
    refuses(JSON, r#"{"d":""}"#, "/d >> /a", "isn't JSON");
    refuses(JSON, r#"{"d":"[1]\u00"}"#, "/d >> /0", "malformed escape");
    refuses(JSON, r#"{"a":{}"#, "/a/b", "matches nothing");
    let absent = reading(JSON, &["/a/b"], Quantity::Optional);
    assert!(absent(&mut Tape::planning(br#"{"a":{}"#)).is_err());
    refuses(JSON, r#"{"d":"\"\\"}"#, "/d >> /a", "isn't JSON");
}

#[test]
fn a_guard_has_a_name_and_two_signs_of_its_own() {
    refuses(JSON, "/*%[1]%*/", "/0", "isn't JSON");
    refuses(JSON, "/*a%a*/", "/0", "doesn't close");
    reads(JSON, "/*abcd%[1]%abcd*/", "/0", "1");
}

#[test]
fn a_constant_is_compared_within_its_text_only() {
    refuses(HTML, "<p t=é>1", "css:[t^='é>']", "matches nothing");
    refuses(HTML, "<p>é<!---->1", "css:p:text-is('é<')", "matches nothing");
    refuses(HTML, "<p t=a", "css:[t='aaaaaa']", "matches nothing");
    refuses(JSON, r#"["a"]"#, "$[?@=='aaaaaa']", "matches nothing");
    reads(HTML, r"<p t=\u00e9>9<p t=&eacute;>1", "css:[t=é]", "1");
    reads(HTML, "<p t='{\"&eacute;\\n\":1}'>", "css:p >> @t >> $['é\\n']", "1");
    reads("application/json;charset=latin1", b"{\"\xe9\\/\":1}", "/é~1", "1");
    assert_eq!(seen(JSON, r#"{"éa":9,"éb":1}"#, "/éb"), r#"{"...":.,"éb":1}"#);
    assert_eq!(seen(HTML, "<p t=&#1234;>9<p t=a>1", "css:[t=a]"), "<p t=&#.....>.<p t=a>1");
    assert_eq!(seen(HTML, "<p t=&#7777;>9<p t=a>1", "css:[t=a]"), "<p t=&#.....>.<p t=a>1");
}

#[test]
fn a_reference_that_is_too_long_to_read_is_refused() {
    let page = |zeros| format!("<p><p t=&#{}97;>1", "0".repeat(zeros));
    reads(HTML, page(34), "css:[t=a]", "1");
    refuses(HTML, page(36), "css:[t=a]", "can't be compared");
}

#[test]
fn a_separator_in_a_constant_parts_nothing() {
    reads(HTML, "<p t='a >> b'>1", "css:[t='a >> b']", "1");
    reads(HTML, "<p t=\"'\">1", r#"css:[t="'"] >> @t"#, "'");
    reads(HTML, "<p t=\"' >> \">1", r"css:[t='\' >> ']", "1");
    reads(HTML, "<p t=\"' >> \">1", r#"css:[t="' >> "]"#, "1");
    reads(JSON, r#"{"'":"[1]"}"#, "/' >> /0", "1");
    reads(JSON, "[0]", "$[?@==-0.0]", "0");
    assert!("$[?@==1e999]".parse::<Selector>().is_err());
}

#[test]
fn a_shown_value_answers_only_for_selectors_that_lead_through_it() {
    let page = "<p id=a t='{\"b\":{\"c\":1}}'>";
    let outer = selector("#a >> @t >> /b");
    let kind = Page::new(HTML);
    let value = kind.reader(&mut Tape::open(page.as_bytes()), Edition::LATEST).get(&outer).unwrap();
    let text = |inner| value.inner(&outer, &selector(inner)).map(|value| value.map(|it| it.text));
    assert_eq!(text("#a >> @t >> /b/c"), Some(Ok("1".to_owned())));
    assert_eq!(
        ["#z >> @t >> /b/c", "#a >> @z >> /b/c", "#a >> css:i >> @t >> /b/c"].map(text),
        [None, None, None]
    );
    assert!(!selector("#a >> css:td").shares_list(&selector("#a >> $.rows[*]")));
}

#[test]
fn what_follows_the_json_stays_hidden() {
    assert_eq!(seen(JSON, r#"{"n":1,"x":2}a b"#, "/n"), r#"{"n":1,".":.}..."#);
}

#[test]
fn a_rest_of_four_mebibytes_hides_its_punctuation_and_a_longer_one_is_walked() {
    let end = |len: usize| {
        let page = format!(r#"{{"n":1,"x":"{}"}}"#, "a".repeat(len - 7));
        seen(JSON, &page, "/n").split_off(page.len() - 2)
    };
    assert_eq!([4 << 20, (4 << 20) + 1].map(end), [".}", "\"}"]);
}
