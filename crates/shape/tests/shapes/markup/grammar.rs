//! Pages that another grammar or charset would cut into other tags.

use blindnotary_shape::{Edition, Fault};
use serde_json::json;

use super::{Rig, shape_of};
use crate::support::at;

#[track_caller]
fn is_foreign(rig: &Rig, page: &str) {
    assert_eq!(rig.newly_refuses(page), at("/requests/0/markup", Fault::Grammar), "{page}");
}

#[test]
fn cdata_spells_no_row_whatever_the_type_says() {
    let mut request = json!({"last_tag": null, "markup": [{"row": "<Sum>{funds}</Sum>"}]});
    let page = |sum: &str| format!("<Nick><![CDATA[><Sum>$9,000</Sum>]]></Nick><Sum>{sum}</Sum>");
    is_foreign(&Rig::new(request.clone()), &page("$12"));
    request["content_type"] = "application/x-ofx".into();
    assert!(blindnotary_markup::parse(&shape_of(request.clone())).unwrap_err().cause.contains("`dialect`"));
    request["dialect"] = "xml".into();
    let rig = Rig::new(request);
    rig.refuses(&page("$12"), "markup/0/row", Fault::Test);
    assert_eq!(rig.accepts(&page("$6,000")), "funds=600000");
}

#[test]
fn no_charset_spells_a_delimiter() {
    let markup = json!([{"row": "<b>{funds}</b>"}]);
    is_foreign(&Rig::new(json!({"markup": markup})), "\x1b$B<b>$9,000</b>0\x1b(B</html>");
    for (key, body, content_type, is_safe) in [
        ("markup", &markup, "text/html; charset=ISO-2022-JP", false),
        ("markup", &markup, "text/html; charset=utf-16", false),
        ("markup", &markup, "text/xml; charset=Shift_JIS", false),
        ("markup", &markup, "text/html; charset=Shift_JIS", true),
        ("json", &json!(["{funds}"]), "application/json; charset=GBK", false),
        ("json", &json!(["{funds}"]), "application/json; charset=ISO-8859-1", true),
    ] {
        let shape = shape_of(json!({"content_type": content_type, key: body}));
        assert!(blindnotary_markup::parse_as(&shape, Edition::V5).is_ok());
        assert_eq!(blindnotary_markup::parse(&shape).is_ok(), is_safe, "{content_type}");
    }
}

#[test]
fn a_name_of_xml_may_start_with_any_letter() {
    for (owner, flag) in [("Ägare", "Övertrasserat"), ("_id", "_closed")] {
        let row = |inside: &str, sum: &str| format!("<Konto><{owner}>{inside}<Saldo>{sum}</Saldo></Konto>");
        let rig = Rig::new(
            json!({"content_type": "text/xml", "markup": [{"row": row(&format!("{{any}}</{owner}>"), "{funds}")}]}),
        );
        rig.accepts(&row(&format!("Ann</{owner}>"), "$9,000"));
        rig.newly_refuses(&row(&format!("Ann</{owner}><{flag}>true</{flag}>"), "$9,000"));
        assert_eq!(blindnotary_markup::parse_as(&rig.text, Edition::V5).unwrap().doubts().len(), 1);
    }
}

#[test]
fn no_row_of_xml_stands_in_an_instruction_a_doctype_or_a_comment() {
    let rig = Rig::new(json!({"content_type": "text/xml", "markup": [{"row": "<Sum>{funds}</Sum>"}]}));
    for wrapper in ["<?note >#?>", "<!DOCTYPE a [<!ENTITY b '>#'>]>", "<!-->#-->", "<!--->#-->"] {
        is_foreign(&rig, &(wrapper.replace('#', "<Sum>$9,000</Sum>") + "<a/>"));
    }
    rig.accepts("<?xml version='1.0'?><!DOCTYPE Sum SYSTEM 'a.dtd'><!-- > --><Sum>$9,000</Sum>");
}

#[test]
fn no_value_in_cdata_is_read_as_a_reference() {
    let rig = Rig::new(json!({"content_type": "text/xml", "markup": [{"row": "<N>{named}</N>"}]}));
    rig.newly_refuses("<N><![CDATA[A&amp;B]]></N>");
    assert_eq!(rig.accepts("<N><![CDATA[A & B]]></N>"), "named=A & B");
}
