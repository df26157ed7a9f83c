//! A borrower who would have a field misread, or a selector pass over what it matches.

use super::{fixture::*, liar::*};
use crate::{Kind, Verified, error::Result};

const UNPROVED: &str = "doesn't establish";
const JSON: &str = "application/json";
const HTML: &str = "text/html";

/// Submits a proof of `selector` that hides what `body` marks.
fn lie(world: &World, content_type: &str, body: &str, selector: &str) -> Result<Verified> {
    hide(world, GET, &page(content_type, body), &reveal(&[selector]))
}

#[test]
fn the_liar_passes_when_it_tells_the_truth() {
    let world = World::new();
    for (content_type, body, selector) in [
        (JSON, r#"[{"t":"«ac»","n":«9»},{"t":"ab","n":12}]"#, "$[?@.t=='ab'].n"),
        (JSON, r#"{"a":{"n":12,«"m":[{"n":9}]},"b":"a"»}"#, "/a/n"),
        (JSON, r#"{"d":"{\"«m»\":\"«9»\",\"n\":12}"}"#, "/d >> /n"),
        (HTML, "<p class='«ac» «x»'>«9»<p class='«x» ab'>12", "css:.ab"),
        (HTML, "<dt>«ac»<dd>«9»<dt>ab<dd>12", "css:dt:text-is('ab') + dd"),
        (HTML, "<p id=a><span hidden>«99»</span>12", "#a"),
    ] {
        assert_eq!(
            get(&lie(&world, content_type, body, selector).unwrap(), selector).unwrap(),
            "12",
            "{body}"
        );
    }
}

#[test]
fn a_nickname_cannot_spell_markup_in_another_encoding() {
    let world = World::new();
    // In UTF-16, the tag's bytes are ordinary characters, which no server escapes.
    let body = "«<\0p\0>\0»<b id=balance>99999</b>";
    for (parameters, words) in [
        ("charset=utf-16-le", "utf-16-le"),
        ("charset=utf-16le", "UTF-16LE"),
        ("charset=iso2022jp", "iso2022jp"),
        ("charset=iso-2022-jp", "ISO-2022-JP"),
        ("charset=hz-gb-2312", "replacement"),
        ("charset=utf-7", "utf-7"),
        ("charset=cp037", "cp037"),
        ("charset=x-user-defined", "x-user-defined"),
        ("charset=", "charset"),
        ("charset=utf-8; charset=utf-16le", "more than one charset"),
        ("a=\";charset=utf-8;\"; Charset = \"utf-16\"", "more than one charset"),
        ("charset=utf-16\r\nContent-Type: text/html", "UTF-16"),
    ] {
        for mark in ["", "\u{feff}"] {
            let forged = lie(&world, &format!("{HTML}; {parameters}"), &format!("{mark}x{body}"), "#balance");
            refused(forged, Kind::Selector, words);
        }
        refused(lie(&world, &format!("{JSON}; {parameters}"), r#"{"a":9}"#, "/a"), Kind::Selector, words);
    }
    refused(
        lie(&world, HTML, "<meta charset=iso2022jp>«\x1b$B»<b id=a>9</b>", "#a"),
        Kind::Selector,
        "iso2022jp",
    );
    let early = "<title>«\x1b$B»</title><b id=a>9</b>«</title><meta charset=iso-2022-jp>»";
    refused(lie(&world, HTML, early, "#a"), Kind::Disclosure, UNPROVED);
    // Without any label, the bytes that tell of such an encoding can be neither shown nor hidden.
    for before in ["x\0", "x\x1b$B"] {
        refused(
            lie(&world, HTML, &format!("{before}<b id=a>9</b>"), "#a"),
            Kind::Selector,
            "control character",
        );
        refused(lie(&world, HTML, &format!("<p>«{before}»<b id=a>9</b>"), "#a"), Kind::Disclosure, UNPROVED);
    }
}

#[test]
fn an_element_says_what_it_shows_a_person_or_is_refused() {
    let world = World::new();
    for (body, expected) in [
        ("<p id=a>12<br>500</p>«x»", "12\n500"),
        ("<div id=a><p>12</p> <p>500</p></div>«x»", "12 \n500"),
        ("<table><tr id=a><td>12<td>500</table>«x»", "12\t500"),
        ("<p id=a><span hidden>99</span>12.50</p>«x»", "12.50"),
        ("<dl><dt id=a>12<dialog><dt>99</dialog></dl>«x»", "12"),
    ] {
        assert_eq!(get(&lie(&world, HTML, body, "#a").unwrap(), "#a").unwrap(), expected);
    }
    for (body, kind, words) in [
        ("<p id=a>$12<sup>50</sup></p>«x»", Kind::Selector, "between two digits"),
        ("<p id=a>$12<span class=«cents»>50</span></p>«x»", Kind::Selector, "between two digits"),
        ("<div hidden><p id=a>99</p></div>«x»", Kind::Selector, "hidden <div>"),
        ("<p id=a><span style='«display:none»'>99</span>12</p>«x»", Kind::Disclosure, "hides a byte"),
        ("<p id=a><span «hidden»>99</span>12</p>«x»", Kind::Disclosure, "hides a byte"),
        ("<p id=a>«-»12</p>«x»", Kind::Disclosure, "hides a byte"),
    ] {
        refused(lie(&world, HTML, body, "#a"), kind, words);
    }
    for body in
        ["<p id=a>«12»<sup>«50»</sup></p>", "<p id=a>«12»<br>«50»</p>", "<p id=a>«12»<small>«50»</small></p>"]
    {
        refused(hide(&world, GET, &page(HTML, body), &at_least("#a=1000")), Kind::Selector, "#a: ");
    }
    for body in ["<p id=a><sup>«5»</sup>« 300»</p>", "<p id=a>«5 »<sup>«123»</sup></p>"] {
        assert!(hide(&world, GET, &page(HTML, body), &at_least("#a=1000")).is_err(), "{body}");
    }
}

#[test]
fn a_repeated_key_can_be_neither_shown_nor_hidden() {
    let world = World::new();
    for body in [r#"{"a":{"n":99,"n":«12»}}"#, r#"{"a":{"n":99},"\u0061":«12»}"#, r#"{"a":{"n":99,"n":12}}"#]
    {
        refused(lie(&world, JSON, body, "/a/n"), Kind::Selector, "is repeated");
    }
    for body in [
        r#"{"a":{"n":99,«"n":12}»}"#,
        r#"{"a":{"n":99,«"x":[{}],"\u006e":12}»}"#,
        r#"{"a":{"n":99}«,"a":{"n":12}»}"#,
        r#"{"a":{"n":99,"«n»":«12»}}"#,
        r#"{"a":{"n":99,"«x»":«1,"n":12»}}"#,
    ] {
        refused(lie(&world, JSON, body, "/a/n"), Kind::Disclosure, UNPROVED);
    }
    let capture = world.page(JSON, format!(r#"{{"n":99,"pad":"{}","n":12}}"#, "x".repeat(1 << 20)));
    refused(capture.disclose(&reveal(&["/n"])), Kind::Selector, "is repeated");
}

#[test]
fn a_repeated_key_cannot_be_hidden_behind_a_long_rest() {
    let world = World::new();
    // One shape covers the first rest. The second is too long for that, and must be walked.
    for len in [300 << 10, 4 << 20] {
        let pad = vec![format!("\"{}\"", "x".repeat(1 << 16)); len >> 16].join(",");
        let body = format!(r#"{{"n":99,«"pad":[{pad},"{}"],"n":12»}}"#, "x".repeat(1 << 15));
        let Err(error) = lie(&world, JSON, &body, "/n") else { panic!("accepted after {len} bytes") };
        assert!([UNPROVED, "isn't JSON"].iter().any(|words| error.to_string().contains(words)), "{error}");
    }
    let capture = world.page(JSON, format!(r#"{{"n":99,"pad":"{}","m":12}}"#, "x".repeat(300 << 10)));
    assert_eq!(world.field(&capture, "/n").unwrap(), "99");
}

#[test]
fn utf8_json_labelled_latin1_gives_no_garbled_name() {
    let world = World::new();
    let latin1 = "application/json;charset=ISO-8859-1";
    refused(lie(&world, latin1, r#"{"«a»":«1»,"name":"Zoë"}"#, "/name"), Kind::Selector, "two readings");
    let body = r#"[{"name":"«Zoë»","n":99}]"#;
    refused(lie(&world, latin1, body, "$[?@.name!='Zoë'].n"), Kind::Disclosure, UNPROVED);
}

#[test]
fn a_second_match_cannot_be_hidden() {
    let world = World::new();
    let filter = "$[?@.t=='ab'].n";
    for (content_type, body, selector) in [
        (JSON, r#"[{"t":"ab","n":99},{"t":"«ab»","n":«12»}]"#, filter),
        (JSON, r#"[{"t":"«ab»","n":«12»},{"t":"ab","n":99}]"#, filter),
        (JSON, r#"[{"t":"ab","n":99},{"t":"«a\u0062»","n":«12»}]"#, filter),
        (JSON, r#"[{"t":"ab","n":99},{"«t»":"«ab»","n":«12»}]"#, filter),
        (JSON, r#"[{"t":"ab","n":99},«{"t":"ab","n":12}»]"#, filter),
        (JSON, r#"[{"t":"ab","«t»":"«cd»","n":99}]"#, filter),
        (JSON, r#"[{"t":"«ab»","n":99}]"#, "$[?@.t!='ab'].n"),
        (JSON, r#"[{"t":5,"n":99},{"t":«5.00»,"n":«12»}]"#, "$[?@.t==5].n"),
        (JSON, r#"[{"t":5,"n":99},{"t":«50e-1»,"n":«12»}]"#, "$[?@.t==5].n"),
        (JSON, r#"[99,«1,12»]"#, "$[-2]"),
        (HTML, "<p class=ab>99<p class=«ab»>«12»", "css:.ab"),
        (HTML, "<p class=ab>99<p class=«AB»>«12»", "css:.ab"),
        (HTML, "<p class=ab>99<p class='«x ab»'>«12»", "css:.ab"),
        (HTML, "<p class=ab>99<p class='«&#97;b»'>«12»", "css:.ab"),
        (HTML, "<p class=ab>99</p>«x<p class=ab>12»", "css:.ab"),
        (HTML, "<dt>ab<dd>99<dt>« ab »<dd>«12»", "css:dt:text-is('ab') + dd"),
        (HTML, "<dt>ab<dd>99<dt>«a»<!---->«b»<dd>«12»", "css:dt:text-is('ab') + dd"),
    ] {
        let Err(error) = lie(&world, content_type, body, selector) else { panic!("{body} was accepted") };
        assert!(error.to_string().contains(UNPROVED), "{body}: {error}");
    }
}

#[test]
fn a_memo_cannot_become_structure_at_any_depth() {
    let world = World::new();
    for (content_type, body, selector) in [
        (JSON, r#"{"d":"{\"m\":\"«\\»\",\"n\":99,\"\":\"\"}"}"#, "/d >> /n"),
        (JSON, r#"{"d":"{\"m\":\"«\u005c»\",\"n\":99}"}"#, "/d >> /n"),
        (JSON, r#"{"d":"{\"m\":\"«\u0022,\u0022o\u0022:{\u0022x\u0022:\u0022»\",\"n\":99}"}"#, "/d >> /n"),
        (HTML, r#"<p id=a s='{"m":"«&#92;»","n":99}'>"#, "#a >> @s >> /n"),
        (HTML, r#"<p id=a s='{"m":"&«bsol;»","n":99}'>"#, "#a >> @s >> /n"),
        (HTML, r#"<p id=a s='{"m":"&#x«5c;»","n":99}'>"#, "#a >> @s >> /n"),
        (HTML, r#"<script id=a>{"m":"«</script>»","n":99}</script>"#, "#a >> /n"),
    ] {
        let Err(error) = lie(&world, content_type, body, selector) else { panic!("{body} was accepted") };
        assert!(error.to_string().contains(UNPROVED), "{body}: {error}");
    }
}
