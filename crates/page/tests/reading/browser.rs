//! The rare turns of the HTML standard and of XML, which random pages seldom take.

use blindnotary_error::Kind;
use blindnotary_http::tape::Tape;
use blindnotary_page::{Edition, Quantity, body::Page};
use encoding_rs::{UTF_8, WINDOWS_1252};

use crate::{
    cases::{reads, refuses, seen, seen_in},
    harness::*,
};

/// Fails unless `css` has as many matches as in html5ever's own reading, and gives that number.
#[track_caller]
fn count(page: &str, css: &str) -> usize {
    let page = format!("<!doctype html><div id=all>{page}");
    let selector = format!("#all >> css:{css}").parse().unwrap();
    let kind = Page::new(HTML);
    let read =
        |tape: &mut Tape| Ok(kind.reader(tape, Edition::LATEST).select(&selector, Quantity::All)?.len());
    let css = scraper::Selector::parse(&format!("#all {css}")).unwrap();
    let theirs = scraper::Html::parse_document(&page).select(&css).count();
    assert_eq!(read_every_way(&page, &vec![], read), Some(theirs));
    theirs
}

fn xhtml(body: &str) -> String {
    format!(r#"<html xmlns="http://www.w3.org/1999/xhtml"><body>{body}</body></html>"#)
}

#[test]
fn of_four_equal_formatting_elements_three_are_reopened() {
    let reopened =
        |last| count(&format!("<p><b a=1 c=2><b a=1 c=2><b c=2 a=1 a=3><b {last}><p>x"), "p + p b");
    assert_eq!(["a=1 c=2", "a=&#49; c=2", "a=1 c=3", "a=1"].map(reopened), [3, 3, 4, 4]);
    assert_eq!(count("<p><b a=1><b a=1><b a=1><b a=1><b a=1><p>x", "p + p b"), 3);
    assert_eq!(count("<b><b><b><b><p><b a=1><b a=1><b a=1><b a=1><p>x", "p + p b"), 3);
    reads(HTML, "<i id=x><b a=1><b a=1><b a=1><b a=1>1</b></b></b></b></i>", "#x", "1");
}

#[test]
fn attributes_are_disclosed_only_for_a_fourth_formatting_element() {
    for (tags, expected) in [
        ("<b a=1><b a=1><b a=1><i a=1>", "<b a=.><b a=.><b a=.><i a=.>"),
        ("<q a=1><q a=1><q a=1><q a=1>", "<q a=.><q a=.><q a=.><q a=.>"),
        ("<b a=1><b a=1><b a=1><b>", "<b a=.><b a=.><b a=.><b>"),
        ("<b a=1><b a=1><b a=1><b a=1><q a=1>", "<b a=1><b a=1><b a=1><b a=1><q a=.>"),
    ] {
        assert_eq!(seen(HTML, &format!("{tags}<u id=x></u>"), "#x"), format!("{expected}<u id=x></u>"));
    }
    let page = "<b a=1><b a=1><b a=1><u id=x></u><b a=1>";
    assert_eq!(seen_in(Edition::V2, HTML, page, "#x"), "<b a=.><b a=.><b a=.><u id=x></u>.......");
    assert_eq!(seen(HTML, "<b a=1><b a=1><b a=1><u id=x></u>", "#x"), "<b a=.><b a=.><b a=.><u id=x></u>");
    assert_eq!(seen(HTML, "<div><b id=x>1</b><p t=3>2", "#x"), "<div><b id=x>1</b><p t=.>.");
    let page = "<b a=1><b a=1><b a=1><svg id=x t=1><b a=1><i>";
    assert_eq!(seen_in(Edition::V2, HTML, page, "#x >> @t"), page.replace("<i>", "..."));
}

#[test]
fn foreign_content_ends_where_the_standard_says() {
    assert_eq!(count("<svg><font color=red></font></svg>", "svg font"), 0);
    reads(HTML, "<svg><font a=red>", "css:svg font >> @a", "red");
    // Scraper's own tree forgets which annotations hold HTML.
    let page = |encoding| format!("<math><annotation-xml encoding={encoding}><p id=x>1</p>");
    refuses(HTML, page("text/html"), "#x", "<math>");
    reads(HTML, page("text/plain"), "#x", "1");
    reads(HTML, "<fex></fex><animate><b id=x>1</b></animate><p>", "css:#x", "1");
}

#[test]
fn odd_tags_and_comments_end_where_the_standard_says() {
    for (inside, text) in [
        ("</ <b title='>'>1", "'>1"),
        ("</1 a='>'>1", "'>1"),
        ("<pre></>\n1</pre>", "1"),
        ("<textarea>\n1</textarea>", "1"),
        ("<xmp>\n1</xmp>", "\n1"),
        ("<xmp>&lt;\r\n</xmp>", "&lt;\n"),
        ("&#13;1", "\r1"),
        ("<script><!-- --><script></script>1", "1"),
        ("<script><!-- >/script> </script>1", "1"),
        ("<script><!-- >script></script>1", "1"),
        ("<!--a>-->1<!--b->2-->", "1"),
    ] {
        reads(HTML, format!("<div id=x>{inside}</div>"), "#x", text);
    }
    reads(HTML, "<p id=x>1<!-->2<!--->3</p>", "#x", "123");
    reads(HTML, "<!----><!----><!-- - --><p id=x>1<!--> -->2</p>", "#x", "1 -->2");
}

#[test]
fn a_doctypes_identifiers_decide_on_quirks() {
    for (doctype, has_quirks) in [
        ("html system 'about:legacy-compat'", false),
        ("html public \"-//W3C//DTD XHTML 1.0 Strict//EN\"", false),
        ("html public '-//W3C//DTD HTML 3.2//EN'", true),
        ("html privat 'a'", true),
    ] {
        let page = format!("<!doctype {doctype}><p class=a>1");
        let read = read_every_way(page, &vec![], reading(HTML, &["css:.A"], Quantity::One));
        assert_eq!(read.is_some(), has_quirks, "{doctype}");
    }
}

#[test]
fn in_the_second_edition_an_id_is_the_first_in_the_tree_and_is_read_no_further() {
    let page = "<table><tr><td><b id=x>1</b></td></tr><i id=x>2</i></table>";
    let read = reading_as(Edition::V2, true, HTML, &["#x"], Quantity::One);
    assert_eq!(read_every_way(page, &vec![], read).unwrap(), ["2"]);
    // The object keeps the formatting alive beyond its cell, and its copy goes before the table.
    reads(HTML, "<table><td><b id=x>1<object></td>2</table>", "#x", "2");
    reads(HTML, "<form id=x><i>1</form>2</i>3", "#x", "12");
    // The formatting moves into the paragraph as a copy, which comes after the original.
    reads(HTML, "<b id=x>1<p>2</b>3</p>", "#x", "1");
    reads(HTML, "<table><b id=x>1<tr><td>2</td></tr>3</table>", "#x", "1");
    assert_eq!(seen_in(Edition::V2, HTML, "<div><b id=x>1</b><p>2", "#x"), "<div><b id=x>1</b>....");
    let page = xhtml(r#"<table><td id="x">1</td></table>"#);
    assert!(seen_in(Edition::V2, XHTML, &page, "#x").ends_with("1</td>......................"));
    assert_eq!(count("<b><p>1</b>2", "b p"), 0);
    reads(HTML, "<table><input type=&#104;idden></table>", "css:table input >> @type", "hidden");
}

#[test]
fn the_limits_of_a_tree_are_exact() {
    // `html` and `body` count too.
    let nested = |depth: usize| "<div>".repeat(depth - 3) + "<p id=x>1";
    reads(HTML, nested(512), "#x", "1");
    refuses(HTML, nested(513), "#x", "512 deep");
    let waiting =
        |count| (0..count).map(|n| format!("<table><td><b a={n}><object></table>")).collect::<String>();
    reads(HTML, waiting(600) + "<p id=x>1", "#x", "1");
    refuses(HTML, waiting(2100) + "<p id=x>1", "#x", "512 deep");
    reads(HTML, "<template></template>".repeat(5000) + "<p id=x>1", "#x", "1");
}

#[test]
fn a_look_changes_the_text_only_as_it_does_for_a_person() {
    for (inside, text) in [
        ("1<input type=hidden value=9>a", "1a"),
        ("1<input type=radio value=9>a", "1\na"),
        ("1<input>a", "1\na"),
        ("<i value=9>1</i>", "1"),
        ("<text>1</text><desc>a</desc>", "1a"),
        ("a<svg><desc><b>9</b></desc></svg>b", "a\nb"),
        ("<dialog open>1</dialog>", "1"),
        ("<i hidden style=color:red>9</i>1", "1"),
        ("<i style='display:inline;float:none;margin:0;opacity:1'>1</i>", "1"),
        ("<i style='vertical-align:top;font-family:sub'>1</i>", "1"),
        ("1\n<p>a</p>\nb", "1\na\nb"),
    ] {
        reads(HTML, format!("<div id=x>{inside}</div>"), "#x", text);
    }
    for (inside, words) in [
        ("1<i dir=rtl>2</i>", "between two digits"),
        ("1<i style=color:red>2</i>", "between two digits"),
        ("<marquee hidden>9</marquee>1", "hidden <marquee>"),
    ] {
        refuses(HTML, format!("<div id=x>{inside}</div>"), "#x", words);
    }
}

#[test]
fn an_attribute_is_compared_as_css_says() {
    let page = "<p t=abc type=A></p><p t=bca></p><p t=''></p><p t=é></p><svg><g type=A></g></svg>";
    let tests =
        ["[t$=a]", "[t*=b]", "[t^='']", "[t*='']", "[t=ABC i]", "p[type=a]", "[T=abc]", "[T]", "[t$=é]"];
    assert_eq!(tests.map(|css| count(page, css)), [1, 2, 0, 0, 1, 1, 1, 4, 1]);
    refuses(HTML, "<svg><g type=A id=x></g></svg>", "css:[type=a] >> @id", "matches nothing");
    assert_eq!(seen(HTML, "<p t=aba>1", "css:[t$=a]"), "<p t=..a>1");
    assert!("css:[*|t=a]".parse::<blindnotary_page::selector::Selector>().is_err());
    let latin = "text/html;charset=latin1";
    reads(latin, b"<p t=caf\xe9>1", "css:[t*=é]", "1");
    reads(latin, b"<p>\xe9<p>1", "css:p:text-is('é') + p", "1");
    // The second byte of the first character is a `k`.
    reads("text/html;charset=gbk", b"<p t=\x81k>9<p t=k>1", "css:[t*=k]", "1");
    assert_eq!(seen(HTML, "<p>é b<p>é a", "css:p:text-is('é a')"), "<p>....<p>é a");
    assert_eq!(seen(HTML, "<p>a &amp; c<p>a b", "css:p:text-is('a b')"), "<p>a &......<p>a b");
    reads(HTML, "<p>a &#98;<p>c", "css:p:text-is('a b')", "a b");
    reads(HTML, "<p>a<!---->b", "css:p:text-is('ab')", "ab");
    reads(HTML, "<xmp>ab&c</xmp><xmp>abcd</xmp>", "css:xmp:text-is('abcd')", "abcd");
}

#[test]
fn xhtml_is_well_formed_or_refused() {
    let one = r#"<p id="x">1</p>"#;
    reads(XHTML, format!("<!DOCTYPE html>\n{}\n", xhtml(one)), "css:#x", "1");
    reads(XHTML, xhtml(&format!(r#"<template><p id="x">9</p></template>{one}"#)), "#x", "1");
    refuses(
        XHTML,
        xhtml(&format!("<svg><foreignObject>{one}</foreignObject></svg>")),
        "#x",
        "<foreignObject>",
    );
    refuses(XHTML, xhtml(&format!("<svg>{one}</svg>")), "#x", "drawing");
    refuses(XHTML, xhtml("<p id=\"x\" t=\"1\n\"/>"), "#x >> @t", "control character");
    for page in [
        format!("a{}", xhtml(one)),
        format!("{}{}", xhtml(""), xhtml(one)),
        format!("<html>{one}</html>"),
        xhtml(one).replace("html", "root"),
        xhtml(&format!("</ a>{one}")),
        xhtml(&format!("<!a>{one}")),
    ] {
        refuses(XHTML, page, "#x", "well-formed");
    }
    reads(HTML, "<p id=x t='1\n'>", "#x >> @t", "1\n");
}

#[test]
fn only_an_early_meta_that_gives_the_type_names_the_encoding() {
    let kind = Page::new(HTML);
    let encoding = |page: &str| {
        let mut plan = Tape::planning(page.as_bytes());
        kind.establish_encoding(&mut plan, Edition::LATEST).unwrap();
        let mut bytes = page.as_bytes().to_vec();
        plan.hidden().into_iter().for_each(|run| bytes[run].fill(0));
        kind.display_encoding(&bytes, &plan.hidden())
    };
    let late = |at: usize| {
        format!(
            "<!--{}--><meta a='{}' charset=latin1>{}",
            "a".repeat(at - 7),
            "a".repeat(99),
            "a".repeat(3000)
        )
    };
    assert_eq!([1023, 1024].map(|at| encoding(&late(at))), [WINDOWS_1252, UTF_8]);
    assert_eq!(encoding("<meta http-equiv=refresh content='charset=latin1'>"), UTF_8);
    let hiding = |range| {
        kind.establish_encoding(&mut Tape::hiding(b"<meta charset=\0\0\0>", &[range]), Edition::LATEST)
    };
    assert_eq!(hiding(14..17).map_err(|error| error.kind), Err(Kind::Disclosure));
    assert_eq!(kind.establish_encoding(&mut Tape::open(b"<frameset>"), Edition::LATEST), Ok(()));
    let page = [&b"<meta http-equiv=\0 content=a><meta charset=latin1>"[..], &[0; 3000]].concat();
    assert_eq!(kind.display_encoding(&page, &[17..18, 2900..3000]), UTF_8);
    reads("text/html;charset=utf-8", "<p>\x1b<p id=x>1", "#x", "1");
}

#[test]
fn a_login_page_is_suspected_only_of_an_absence_beside_a_password() {
    for page in ["<input type=text>", "<input type=password><p><p>"] {
        let error = reading(HTML, &["css:p"], Quantity::One)(&mut Tape::open(page.as_bytes())).unwrap_err();
        assert!(!error.to_string().contains("login"), "{error}");
    }
}
