//! The first outline of a sample page.

use std::ops::Range;

use blindnotary_shape::outline::{Mark, draft};
use blindnotary_text::Charset;
use serde_json::json;

use super::{Rig, one};

const PAGE: &str = r#"<!DOCTYPE html><html><head><title>Your  bank</title><script src="/a.js"></script></head>
<body id="top"><!-- x --><nav id="n7"><a href="/">Home</a></nav><p>Hello <!-- -->Ada, {VIP}</p>
<table id="cash"><tr data-kind="a"><td>Rent</td><td>$1.00</td></tr> <tr data-kind="a"><td>Trip</td><td>$6,000.00</td></tr>
<tr><th>Total</th></tr></table><form action="/x"><input type="hidden" name="csrf" value="abc"></form></body></html>"#;

fn span(first: &str, last: &str) -> Range<usize> {
    let start = PAGE.find(first).unwrap();
    start..start + PAGE[start..].find(last).unwrap() + last.len()
}

#[test]
fn a_draft_looks_like_its_page() {
    let field = |text: &str, name: &str| (span(text, text), Mark::Field(name.into()));
    let slot = |text: &str| (span(text, text), Mark::Slot("text".into()));
    let marks = [
        (span("<nav", "</nav>"), Mark::Skip),
        (span("<tr", "</th></tr>"), Mark::Rows("accounts".into())),
        field("Ada", "holder"),
        field("$1.00", "funds"),
        field("$6,000.00", "funds"),
        slot("Rent"),
        slot("Trip"),
    ];
    let outline = draft(PAGE.as_bytes(), true, Charset::UTF_8, &marks).unwrap().join("\n");
    let expected = r#"<!DOCTYPE html>
<html>
 <head><title>Your bank</title><script src="{any}">{any}</script></head>
 <body id="top">
  <nav id="{any}">{skip}</nav>
  <p>Hello <!---->{holder}, {byte 7b}VIP}</p>
  <table id="cash">
   {rows accounts}
    <tr data-kind="a"><td>{text}</td><td>{funds}</td></tr>
   {or}
    <tr><th>Total</th></tr>
   {end}
  </table>
  <form action="{any}"><input type="hidden" name="{any}" value="{any}"></form>
 </body>
</html>"#;
    assert_eq!(outline, expected);
    Rig::new(&outline, one()).accepts(PAGE);
}

#[test]
fn a_mark_that_fits_no_token_is_refused() {
    for range in [span("Rent", "$1.00"), span("head", "head")] {
        let refusal =
            draft(PAGE.as_bytes(), true, Charset::UTF_8, &[(range.clone(), Mark::Slot("text".into()))]);
        assert_eq!(refusal.unwrap_err().offset, range.start);
    }
}

#[test]
fn bytes_that_are_no_text_stay_constant() {
    let page = b"<p title=\"\xe9\">caf\xe9</p>";
    let outline = draft(page, true, Charset::UTF_8, &[]).unwrap().join("\n");
    assert_eq!(outline, "<p title=\"{byte e9}\">caf{byte e9}</p>");
    Rig::new(&outline, json!({})).accepts(page);
}

#[test]
fn a_no_break_space_is_text() {
    let page = "<td>\u{a0}<a>Up</a>\u{a0}</td>";
    Rig::new(&draft(page.as_bytes(), true, Charset::UTF_8, &[]).unwrap().join("\n"), json!({})).accepts(page);
}
