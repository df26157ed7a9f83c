//! A page fits the outline that it is.

use blindnotary_shape::outline::of_page;
use blindnotary_text::Charset;
use serde_json::json;

use super::Rig;

#[test]
fn bytes_that_are_no_text_stay_constant() {
    let page = b"<p title=\"\xe9\">caf\xe9</p>";
    let outline = of_page(page, true, Charset::UTF_8).unwrap();
    assert_eq!(outline, "<p title=\"{byte e9}\">caf{byte e9}</p>");
    Rig::new(&outline, json!({})).accepts(page);
}

#[test]
fn a_no_break_space_is_text() {
    let page = "<td>\u{a0}<a>Up</a>\u{a0}</td>";
    Rig::new(&of_page(page.as_bytes(), true, Charset::UTF_8).unwrap(), json!({})).accepts(page);
}
