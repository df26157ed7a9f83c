//! Pages as banks serve them, what stays hidden of them, and what a refusal says.

use blindnotary_http::tape::Tape;
use blindnotary_page::{Edition, Markup, Quantity, body::Page, selector::Selector};

use crate::harness::*;

#[track_caller]
pub fn reads(content_type: &str, page: impl AsRef<[u8]>, selector: &str, expected: &str) {
    let selectors = [selector];
    let read = reading(content_type, &selectors, Quantity::One);
    assert_eq!(read(&mut Tape::open(page.as_ref())), Ok(vec![expected.to_owned()]), "{selector}");
    read_every_way(page, &vec![], read);
}

#[track_caller]
pub fn refuses(content_type: &str, page: impl AsRef<[u8]>, selector: &str, words: &str) {
    let read = reading(content_type, &[selector], Quantity::One)(&mut Tape::planning(page.as_ref()));
    assert!(read.as_ref().is_err_and(|error| error.to_string().contains(words)), "{selector}: {read:?}");
}

/// The page as a lender sees it, with a dot for each hidden byte.
pub fn seen(content_type: &str, page: &str, selector: &str) -> String {
    seen_in(Edition::LATEST, content_type, page, selector)
}

/// Like [`seen`], in a proof of this `edition`.
pub fn seen_in(edition: Edition, content_type: &str, page: &str, selector: &str) -> String {
    let mut plan = Tape::planning(page.as_bytes());
    reading_as(edition, false, content_type, &[selector], Quantity::One)(&mut plan).unwrap();
    let mut bytes = page.as_bytes().to_vec();
    plan.hidden().into_iter().for_each(|run| bytes[run].fill(b'.'));
    String::from_utf8(bytes).unwrap()
}

#[test]
fn sloppy_html_reads_as_in_a_browser() {
    for page in [
        "<div id=b><a href=/x><a href=/y>980.10</a></a></div><p>More",
        "<div id=b>980.10</span></div>More",
        "<div id=b><span>980.10</div>More",
        "<b><p id=b>980</b>.10</p>More",
        "<table><tr><td>7</td></tr><b id=b>980.10</b></table>",
        "<font size=1><font size=1><font size=1><font size=1><p id=b>980.10",
        "<div id=b><table>980<!doctype html>.10</table></div>",
        "<pre id=b>\r\n980.10</pre>",
        "<p id=b><small>980</small>.10<svg> <title>Up</title> </svg></p>",
        "<details id=b><summary>980.10</summary>More</details>",
    ] {
        reads(HTML, page, "#b", "980.10");
    }
    reads(HTML, "<table><tr><td class=sum>980.10</table>", "css:table > tbody > tr > .SUM", "980.10");
    refuses(HTML, "<!doctype html><p class=sum>1", "css:.SUM", "matches nothing");
    reads(HTML, "<select><option>1<option selected>2</select>", "css:option[selected]", "2");
    reads(HTML, "<input id=who value='Ida &amp; Co'>", "#who >> @VALUE", "Ida & Co");
    reads(
        HTML,
        "<dt>\n Caf&eacute;\n  Nord <i></i><dd>1<dt>Café<dd>2",
        "css:dt:text-is('Café Nord') + dd",
        "1",
    );
    reads("text/html;charset=gbk", b"<p title=\xd3\xe0>\xb6\xee<p title=\xb6\xee>", "css:[title=余]", "额");
}

#[test]
fn raised_cents_are_read_where_the_decimal_mark_is_in_the_text() {
    for inside in [
        "$1,234<sup>.56</sup>",
        "$1,234.<sup>56</sup>",
        "<sup>$</sup>1,234<sub>.56</sub>",
        "$1,234<i style='vertical-align:super'>.56</i>",
        r"<i style='font-family:\5b8b\4f53'>$1,234.56</i>",
        "<i style='/* display:none; */ color:red'>$1,234.56</i>",
    ] {
        reads(HTML, format!("<p id=b>{inside}</p>"), "#b", "$1,234.56");
    }
}

#[test]
fn xhtml_is_read_as_xml() {
    let page = |body| {
        format!(
            r#"<?xml version="1.0"?><html xmlns="http://www.w3.org/1999/xhtml"><body>{body}</body></html>"#
        )
    };
    reads(XHTML, page(r#"<script src="a"/><p id="b"><![CDATA[1 < 2]]><i/></p>More"#), "#b", "1 < 2");
    reads(XHTML, page("<table><tr><td>1</td></tr></table>"), "css:table > tr > td", "1");
    reads(XHTML, page(r#"<?a > <p id="b">9</p> ?><!--> <p id="b">9</p> --><p id="b">1</p>"#), "#b", "1");
    for body in [r#"<p id="b">1<br></p>"#, "<p id=b>1</p>", r#"<x:script id="b">1</x:script>"#] {
        refuses(XHTML, page(body), "#b", "well-formed");
    }
    refuses(XHTML, "<!DOCTYPE html [<!ENTITY a 'b'>]><html xmlns='a' id='b'/>", "#b", "well-formed");
    refuses(XHTML, "<?xml version='1.0' encoding='utf-7'?><html/>", "#b", "utf-7");
}

#[test]
fn what_a_person_would_read_otherwise_is_refused() {
    for (inside, words) in [
        ("12<sub>5</sub>", "between two digits"),
        ("$1,234.56<sup>1</sup>", "between two digits"),
        ("<sup>5</sup> 300,00 €", "footnote"),
        ("€ <sub><b>5</b></sub> 300", "footnote"),
        ("5 <sup>123</sup>", "footnote"),
        ("<ruby>12<rt>.5</rt></ruby>", "<rt>"),
        ("<i style='/*;*/display:none'>9</i>.1", ""),
        ("<i style='display:/**/none'>9</i>.1", "display: none"),
        ("<s>99</s> 12", "<s>"),
        ("<bdo dir=rtl>21</bdo>", "<bdo>"),
        ("<select><option>99<option selected>12</select>", "<option>"),
        ("12<option><b hidden>50</b></option>", "<option>"),
        ("$<input value=12>.99", "<input>"),
        ("<i style='Display : None !important'>99</i>12", "display: none"),
        ("<i style='font-size:0px'>99</i>12", "font-size"),
        ("<i style='d\\69splay:none'>99</i>12", "escape"),
        ("<i hidden style='display:inline'>-</i>12", "may show"),
        ("12<i style='vertical-align:super'>50</i>", "between two digits"),
        ("<svg><text>-</text></svg>12", "<text>"),
        ("<template shadowrootmode=open>12</template>99", "shadow"),
    ] {
        refuses(HTML, format!("<div id=b>{inside}</div>"), "#b", words);
    }
    for around in
        ["<del>", "<dialog>", "<details>", "<div popover>", "<canvas>", "<div style=visibility:hidden>"]
    {
        refuses(HTML, format!("{around}<p id=b>99"), "#b", "a person doesn't see");
    }
}

/// Chromium needs no script to show -500 in each of these.
#[test]
fn a_place_that_later_markup_fills_is_refused() {
    for (page, patch) in [
        ("<p id=b><?start name=a>0<?end></p>", "-500"),
        ("<p id=b><?marker name=a>500</p>", "-"),
        ("<div><?start name=a><p id=b>0</p></div>", "<p id=b>-500</p>"),
    ] {
        for selector in ["#b", "css:p"] {
            refuses(HTML, format!("{page}<template for=a>{patch}</template>"), selector, "later markup");
        }
    }
    reads(HTML, "<?xml version='1.0'?><?stars?><p id=b>1</p><template for=a>2</template>", "css:p", "1");
    refuses(HTML, "<p id=b>1</p><?marker name=a>", "#b", "later markup");
}

#[test]
fn json_is_read_behind_a_guard_and_inside_other_text() {
    let json = r#"{"memo":"%ab*/","sum":980.10}"#;
    for (before, after) in [
        (")]}',\n", ""),
        (")]}'\r\n", "\n"),
        ("while(1);", ""),
        ("\u{feff}for(;;);", ""),
        ("/*ab%", "%ab*/\n"),
    ] {
        for content_type in [JSON, "text/javascript"] {
            reads(content_type, format!("{before}{json}{after}"), "/sum", "980.10");
        }
    }
    for (before, after) in [("/*ab%", "%cd*/"), ("/*a1%", "%a1*/"), ("while(2);", ""), ("call(", ")")] {
        refuses(JSON, format!("{before}{json}{after}"), "/sum", "");
    }
    reads(HTML, format!("<script id=s type=application/json>{json}</script>"), "#s >> $.sum", "980.10");
    reads(JSON, serde_json::json!({"d": json}).to_string(), "/d >> /sum", "980.10");
    reads(JSON, r#"[{"k":" >> ","n":1},{"k":"","n":2}]"#, r#"$[?(@.k==" >> ")].n"#, "1");
    reads(JSON, r#"[{"k":[1,2]},{"k":[2,1]}]"#, "$[?@.k[-1]==1].k[0]", "2");
}

#[test]
fn a_rest_that_one_shape_cannot_follow_is_walked() {
    for rest in [r#","x":[[[[[[[[1]]]]]]]]}"#, r#","\u0078":1}"#, "} <!-- 3 ms -->"] {
        reads(JSON, format!(r#"{{"n":1{rest}"#), "/n", "1");
    }
    refuses(JSON, r#"{"n":1,n:2}"#, "/n", "isn't JSON");
}

#[test]
fn a_long_container_is_read_alike_by_every_field() {
    let rows = r#"{"n":0},"#.repeat(200);
    let page = format!(r#"{{"rows":[{rows}{{"n":7}}],"a":1,"b":2,"more":[{rows}0]}}"#);
    let read = reading(JSON, &["/b", "$.rows[-1].n", "/a", "/rows/200/n", "/more/0/n"], Quantity::One);
    assert_eq!(read_every_way(page, &vec![], read).unwrap(), ["2", "7", "1", "7", "0"]);
}

#[test]
fn what_a_selector_passes_over_stays_hidden() {
    let page = r#"[{"type":"CHECKERS","n":1},{"type":"CHECKING","n":2},{"tyre":"Caf\u00e9 \"Nord\""}]"#;
    let expected = r#"[{"type":"........",".":.},{"type":"CHECKING","n":2},{"....":".................."}]"#;
    assert_eq!(seen(JSON, page, "$[?@.type=='CHECKING'].n"), expected);
    assert_eq!(
        seen(JSON, r#"{"a":{"n":1,"x":[1,2]},"b":"c"}"#, "/a/n"),
        r#"{"a":{"n":1,..................}"#
    );
    let page = r#"{"d":"{\"who\":\"Zo\u00eb \u674e\",\"n\":1}"}"#;
    assert_eq!(seen(JSON, page, "/d >> /n"), r#"{"d":"{\"...\":\"..\u00...\u....\",\"n\":1}"}"#);
    let page = "<p s='{&quot;w&quot;:&quot;&eacute;&#x674E;&quot;,&quot;n&quot;:1}'>";
    let expected = "<p s='{&quot;.&quot;:&quot;&.......&#x.....&quot;,&quot;n&quot;:1}'>";
    assert_eq!(seen(HTML, page, "css:p >> @s >> /n"), expected);
    assert_eq!(
        seen(HTML, "<p> Car loan 2<p>Car loan", "css:p:text-is('Car loan')"),
        "<p>...........<p>Car loan"
    );
    assert_eq!(seen(HTML, "<p id=ope><p id=is-open>1", "css:[id*=open]"), "<p id=...><p id=...open>1");
    let page = "<dt class='row sun'>Checkers<dd>9<dt class='row sum'>Checking<dd>1";
    assert_eq!(
        seen(HTML, page, "css:.sum + dd"),
        "<dt class='... ...'>........<dd>.<dt class='... sum'>........<dd>1"
    );
    assert_eq!(
        seen(HTML, page, "css:dt:text-is('Checking') + dd"),
        "<dt class='.......'>........<dd>.<dt class='.......'>Checking<dd>1"
    );
}

#[test]
fn a_hidden_value_has_its_place() {
    let place = |content_type, page: &str, selector: &str| {
        let kind = Page::new(content_type);
        let mut tape = Tape::planning(page.as_bytes());
        let mut reader = kind.reader(&mut tape, Edition::LATEST);
        let found = reader.select(&selector.parse().unwrap(), Quantity::One).unwrap();
        let raw = reader.raw(&found[0]).ok()?;
        Some((String::from_utf8(tape.gather(&raw.ranges)).unwrap(), raw.markup))
    };
    assert_eq!(place(JSON, r#"{"n":"\u20ac5"}"#, "/n"), Some((r"\u20ac5".into(), Markup::JsonString)));
    assert_eq!(place(JSON, r#"{"d":"[5]"}"#, "/d >> /0"), Some(("5".into(), Markup::Plain)));
    assert_eq!(place(JSON, r#"{"d":"[\u0035]"}"#, "/d >> /0"), None);
    let page = "<div id=a>\n <p><i class=sign>&euro;</i> 5<b>0</b> </p>\n</div>";
    assert_eq!(place(HTML, page, "#a"), Some(("&euro; 50".into(), Markup::Html)));
}

#[test]
fn a_refusal_names_its_cause() {
    let login = "<!doctype html><title>Welcome</title><form><input type=password></form>";
    refuses(HTML, login, "/sum", "HTML and not JSON: perhaps a login page");
    refuses(JSON, login, "$.sum", "login page");
    refuses(HTML, login, "#sum", "login page");
    refuses(HTML, login, "css:td", "login page");
    refuses(JSON, "{}", "#sum", "not text/html");
    refuses(JSON, "[1,2]", "$[*]", "two matches");
    refuses(HTML, "<p><p><p>", "css:p", "3 matches");
    refuses(HTML, "<input id=a>", "#a", ">> @value");
    refuses(HTML, "<script id=a>var a = {}; go()</script>", "#a >> /a", "before >> isn't JSON");
    refuses(JSON, r#"{"d":{}}"#, "/d >> /a", "isn't a string");
    refuses(JSON, r#"{"a":{"n":1},"a":{"n":2}}"#, "$[?@.n==1]", "\"a\" is repeated");
    refuses("application/json;charset=GBK", "{}", "/a", "GBK");
    refuses(HTML, "<div>".repeat(600), "#a", "512 deep");
    refuses(HTML, "<table><td><object></table>".repeat(5000), "#a", "4096 objects");
    refuses(HTML, "<template><td></template>".repeat(5000), "#a", "unclosed cells");
    refuses(HTML, (0..5000).map(|n| format!("<x{n}></x{n}>")).collect::<String>(), "#a", "kinds of element");
    refuses(HTML, "<frameset>", "#a", "<frameset>");
    for (selector, words) in [
        (".sum", "css:SELECTOR"),
        ("#a .b", "starts with css:"),
        ("$..a", ".. isn't supported"),
        ("$[?@.a>1]", "< or >"),
        ("$[?@.a=='x' || @.b==1]", "||"),
        ("$.a[", "malformed at character 5"),
        ("$[?((((@.a==1))))]", "nested"),
        ("css:a, b", "one selector"),
        ("css:a ~ b", "~ isn't supported"),
        ("css:a:not(b)", ":not(b) isn't supported"),
        ("css:", "malformed"),
        ("/a >> @b", "after an element"),
        ("/a >> css:b", "inside JSON"),
        ("#a >> ", "after >>"),
    ] {
        let error = selector.parse::<Selector>().unwrap_err().to_string();
        assert!(error.contains(words), "{selector}: {error}");
    }
}
