//! What slots take, and that none can leave its token.

use blindnotary_shape::{Fault, Value};
use serde_json::json;

use super::{Rig, refuses, spelled, xml};

const OUTLINE: &str = r#"<!doctype html>
<html>
 <head><title>Your account</title><style>{any}</style><script nonce="{any}">{any}</script></head>
 <body>
  <p class="who">Welcome, {holder}!</p>
  <a href="{any}" title='{text}'>Messages ({digits})</a>
  <p>As of {date 12/31/2026}, {digits}:{digits} {one of AM|PM}</p>
  <p>Balance: <b>{funds}</b></p>
  <p>Fees: {amount $1,234.56|($1,234.56)}</p>
  <img src=/chart?v={token 8} alt=Chart>
  <noscript><a href="{any}">Help</a></noscript>
  <p class="note">{text}</p>
 </body>
</html>"#;

const PAGE: &str = r#"<!doctype html><!-- built on Friday --><html><head><title>Your account</title>
<style>p > b { color: red }</style><script nonce="x1"><!--
document.write("<script src=a></script>"); if (a < b) go(); //--></script></head>
<body><p class="who">Welcome, Ada
   Marsh!</p><a href="/inbox?a=1&b='<2>'" title='3 "new"'>Messages (12)</a>
<p>As of 1/9/2027, 9:05 PM</p><p>Balance: <b> $8,200.50 </b></p><p>Fees: ($1.50)</p>
<img src=/chart?v=a1b2-3d4 alt=Chart><noscript><a href="/help">Help</a></noscript><p class="note">NOTE</p></body></html>
"#;

#[test]
fn a_page_is_proved_on_hidden_bytes() {
    let rig = Rig::new(OUTLINE, json!({}));
    let fields = rig.accepts(PAGE);
    assert_eq!(fields["holder"][0].value, Value::Text("Ada Marsh".into()));
    assert_eq!(spelled(&fields, "funds"), ["$8,200.50"]);
    rig.proves(PAGE, &PAGE.replace("Balance", "You owe"));
    rig.accepts(format!("\u{feff}{}", PAGE.replace("NOTE", "")));
    assert_eq!(rig.refuses(PAGE.replace("8,200", "4,200")), Fault::Test);
    assert_eq!(rig.refuses(PAGE.replace("</html>", "")), Fault::Missing);
}

#[test]
fn no_slot_leaves_its_token() {
    let rig = Rig::new(OUTLINE, json!({}));
    for (old, new) in [
        ("NOTE", "<s>"),
        ("NOTE", "\x1b$B"),
        ("Marsh", "Marsh<s>"),
        ("x1", "x1\" type=\"text/plain"),
        ("3 \"new\"", "' hidden x='"),
        ("a1b2-3d4", "a hidden"),
        ("a1b2-3d4", "a><s>bcd"),
        ("color: red", "</style>Overdrawn<style>"),
        ("color: red", "</STYLE\n>Overdrawn<style>"),
        ("color: red", "</style/>Overdrawn<style>"),
        ("//-->", "//--></script>Overdrawn<script>"),
        // The script would go on past its last end tag.
        ("//-->", "<script>"),
        ("on Friday", "-->Overdrawn<!--"),
        ("on Friday", "--!>Overdrawn<!--"),
        ("<!-- built", "<!-->Overdrawn"),
        ("<!-- built", "<!--->Overdrawn"),
        ("/help", "</noscript>Overdrawn"),
        ("<noscript>", "<noscript><!--</noscript>Overdrawn-->"),
        ("<title>", "<title><!--Overdrawn-->"),
    ] {
        assert!(PAGE.contains(old));
        rig.refuses(PAGE.replace(old, new));
    }
}

#[test]
fn only_a_text_slot_takes_words() {
    let rig = Rig::new(OUTLINE, json!({}));
    rig.accepts(PAGE.replace("NOTE", "Overdrawn & closed"));
    for (old, new) in [
        ("(12)", "(12 overdue)"),
        ("1/9/2027", "your default"),
        ("1/9/2027", "2/30/2027"),
        ("PM", "PM frozen"),
        ("($1.50)", "$1.50 overdue"),
        ("a1b2-3d4", "overdrawn"),
        (" $8,200.50 ", "$8,200.50 DR"),
    ] {
        rig.refuses(PAGE.replace(old, new));
    }
    refuses("<p>{date 12/31/2026 *}</p>", json!({}), "could take words");
    refuses("<p>{token 1-20}</p>", json!({}), "a token has one length");
    Rig::new("<p>{token 16-20}</p>", json!({})).accepts("<p>abcdefghijklmnop==</p>");
}

#[test]
fn a_text_slot_stands_only_in_a_text_or_in_quotes() {
    refuses("<script>var a = {text};</script>", json!({}), "written as {any}");
    refuses("<p {text}>a</p>", json!({}), "a hole stands in");
    refuses("<h{digits}>a", json!({}), "a hole stands in");
    refuses("<p class={text}>a</p>", json!({}), "without quotes");
    refuses("<!doctype {text}>", json!({}), "a hole stands in");
    refuses("<p>a <{text}</p>", json!({}), "could make it a tag");
    refuses("<p>a <<!---->s></p>", json!({}), "could make it a tag");
    Rig::new("<p>a < {text}</p>", json!({})).accepts("<p>a < b</p>");
}

#[test]
fn what_is_displayed_or_tells_a_kind_is_no_slot_by_default() {
    for tag in [
        r#"<p class="{any}">"#,
        r#"<p style="{any}">"#,
        r#"<p aria-label="{any}">"#,
        r#"<img src="{any}">"#,
        r#"<input value="{any}">"#,
        r#"<input type="text" type="hidden" value="{any}">"#,
        r#"<meta http-equiv="content-type" content="{any}">"#,
        r#"<x-sum currency="{any}">"#,
    ] {
        refuses(tag, json!({}), "may be displayed");
    }
    refuses(r#"<a href="{any}"/>"#, xml(), "may be displayed");
    refuses(r#"<div id="{any}"><p>{funds}</p></div>"#, json!({}), "kind of an account");
    refuses(
        r#"{rows accounts}<li><i data-kind="{any}"></i>{funds}</li>{end}"#,
        super::one(),
        "kind of an account",
    );

    let rig = Rig::new(
        r#"<i id="{any}"></i><input type="hidden" value="{any}"><p id="savings">{funds}</p>"#,
        json!({}),
    );
    let page = r#"<i id="e7"></i><input type="hidden" value="x"><p id="savings">$6,000.00</p>"#;
    rig.accepts(page);
    rig.refuses(page.replace("savings", "loans"));
}

#[test]
fn no_hidden_words_stand_beside_an_amount() {
    refuses("<p>{text} {funds}</p>", json!({}), "could be a minus");
    let rig = Rig::new("<p>{one of Checking|Savings} {digits}: {funds}</p>", json!({}));
    rig.accepts("<p>Savings 12: $6,000.00</p>");
    assert_eq!(rig.refuses("<p>Savings 12: -$6,000.00</p>"), Fault::Test);
}

#[test]
fn a_comment_splits_a_text_only_where_the_outline_has_one() {
    let rig = Rig::new("<p>Hello <!---->{holder}<!---->, you have {digits} cards</p>", json!({}));
    rig.accepts("<p>Hello <!-- -->Ada<!-- -->, you have 2 cards</p>");
    rig.accepts("<p><!-- a -->Hello Ada, you have 2 cards<!-- b --></p>");
    rig.refuses("<p>Hello A<!-- -->da, you have 2 cards</p>");
}

#[test]
fn xml_has_cdata_and_no_raw_text() {
    let outline = "<?xml version=\"1.0\"?><a:Account kind=\"{one of cash|savings}\"><script>x</script>\
                   <Memo><![CDATA[{text}]]></Memo><Name><![CDATA[{holder}]]></Name><Sum value=\"{funds}\"/></a:Account>";
    let page = "<?xml version=\"1.0\"?>\n<a:Account kind=\"cash\"><!-- <b> --><script>x</script>\
                <Memo><![CDATA[<b> [1]]]></Memo><Name><![CDATA[Ada]]></Name><Sum value=\"$6,000.00\"/></a:Account>";
    let rig = Rig::new(outline, xml());
    assert!(rig.shape.shows_end(0));
    rig.accepts(page);
    rig.proves(page, &page.replace("cash", "loan"));
    for (old, new) in [
        ("[1]", "]]><Loan/><![CDATA["),
        ("<b> -->", "--><Loan/><!---->"),
        ("Memo", "memo"),
        ("Ada", "A&amp;"),
    ] {
        rig.refuses(page.replace(old, new));
    }
}

#[test]
fn an_amount_has_room_for_its_references() {
    for (like, spelled) in
        [("1\u{a0}234,56\u{a0}€", "12&nbsp;345&nbsp;678,90&nbsp;€"), ("$1,234.56", "&#36;1,234,567,890.12")]
    {
        let mut shape = super::text("<p>{funds}</p>", json!({}));
        shape["fields"]["funds"]["like"] = like.into();
        let page = format!("<p>{spelled}</p>");
        Rig::of(&shape).proves(&page, &page.replace("p>", "b>"));
    }
}
