//! Constants are bytes in the declared charset.

use blindnotary_shape::{Fault, Value};
use blindnotary_text::Charset;
use serde_json::json;

use super::{Rig, refuses};

fn encoded(charset: &str, text: &str) -> Vec<u8> {
    Charset::named(charset).unwrap().encode(text).unwrap().into_owned()
}

#[test]
fn constants_and_fields_are_in_the_declared_charset() {
    let rig = Rig::new("<p>Société: {holder}</p><p>{funds}</p>", json!({"charset": "latin1"}));
    let page = "<p>Société: José</p><p>$6,000.00</p>";
    assert_eq!(rig.accepts(encoded("latin1", page))["holder"][0].value, Value::Text("José".into()));
    assert_eq!(rig.refuses(page), Fault::Differs);
    // A byte order mark would have a browser read the page as UTF-8.
    assert_eq!(rig.refuses(["\u{feff}".as_bytes(), &encoded("latin1", page)].concat()), Fault::Grammar);
    refuses("<p>残高</p>", json!({"charset": "latin1"}), "lacks a character");
    refuses("<meta charset=\"shift_jis\"><p>a</p>", json!({}), "`charset` must say so");
    refuses("<p>a</p>", json!({"charset": "iso-2022-jp"}), "can't be found");
}

#[test]
fn in_shift_jis_a_text_slot_runs_to_its_tokens_end() {
    let request = || json!({"content_type": "text/html; charset=shift_jis"});
    // The last byte of `ア` is an `A`, so this slot would have a browser show no "A" at all.
    refuses("<p>{text}A</p>", request(), "must end its text");
    refuses("<p title=\"{text}A\">a</p>", request(), "must end its text");
    refuses("<p>{byte 83}{one of A|B}</p>", request(), "must end its text");
    refuses("<p>{text}</p>", json!({"content_type": "text/xml; charset=shift_jis"}), "can't be found");

    // `表` ends in a backslash, and `本` in a brace.
    let rig = Rig::new("<p title=\"表{text}\">日本 {holder}</p><p>{text}</p><p>{funds}</p>", request());
    let page = encoded("shift_jis", "<p title=\"表ア\">日本 山田</p><p>ア</p><p>$6,000.00</p>");
    assert_eq!(rig.accepts(page)["holder"][0].value, Value::Text("山田".into()));
}

#[test]
fn no_character_swallows_the_end_of_cdata_in_svg() {
    let rig = Rig::new("<svg><style>{any}</style></svg><p>{funds}</p>", json!({"charset": "shift_jis"}));
    rig.accepts(b"<svg><style><![CDATA[a]]></style></svg><p>$6,000.00</p>");
    rig.refuses(b"<svg><style><![CDATA[\x83]]></style></svg><p>$6,000.00</p>");
}
