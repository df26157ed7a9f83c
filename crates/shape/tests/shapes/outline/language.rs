//! Outlines that an author can't write, and what they are told.

use blindnotary_shape::{Cut, Shape};
use serde_json::json;

use super::{Rig, all, one, parse, refuses, text, xml};

#[test]
fn only_a_closed_shape_has_outlines() {
    let mut text = text("<p>{funds}</p>", json!({}));
    Shape::parse(&text.to_string()).unwrap();
    text.as_object_mut().unwrap().remove("version");
    assert!(Shape::parse(&text.to_string()).unwrap_err().cause.contains("an outline needs"));
}

#[test]
fn the_specifications_example_reads_a_page() {
    let spec = include_str!("../../../../../docs/spec/outlines.md");
    let rig = Rig::new(spec.split("```").nth(1).unwrap().strip_prefix("html").unwrap(), one());
    let page = r#"<html><head><title>Your accounts</title><script src="a.js"></script></head><body>
        <nav class="menu"><a href="/">Home</a></nav><p>Welcome, Ada!</p><table id="accounts">
        <tr class="deposit odd"><td>Trip</td><td>$6,000.00</td></tr></table></body></html>"#;
    rig.accepts(page);
    rig.refuses(page.replace("deposit odd", "loan"));
}

#[test]
fn an_error_names_its_line_and_quotes_it() {
    let error = parse("<html>\n <p>Hello</p>\n <p>Sum: {fudns}</p>\n</html>", json!({})).unwrap_err();
    assert_eq!(error.place, "/requests/0/outline/2");
    assert!(error.cause.starts_with("near \"{fudns}</p>\": expected one of `fields`"), "{error}");
}

#[test]
fn groups_hold_whole_elements() {
    for (outline, cause) in [
        ("", "expected 1 to"),
        ("<!-- a -->", "needs a tag"),
        ("<div>{maybe}<p>a</p></div>{end}", "needs its {end}"),
        ("{maybe}<p>a</p>", "needs its {end}"),
        ("<p>a</p>{end}", "no group is open"),
        ("{maybe}<s>{end}<p>a</p>", "must end in its branch"),
        ("{maybe}<div><svg></div>{end}</svg>", "needs its end tag"),
        ("<p class=\"{maybe}\">", "where this tag ends"),
        ("<p>a {maybe}<b>b</b>{end} c</p>", "two texts could meet"),
        ("<p>{rows}a{end}</p>", "two texts could meet"),
        ("<select><option><style>{any}</style></select>", "browsers may disagree"),
        ("<p title='{one of a|b' hidden='}'>", "no page in UTF-8 can have"),
        ("<p>{a</p>", "{byte 7b}"),
        ("<p>{byte 3c}</p>", "expected 7b"),
        ("<p>{any}</p>", "Write {text}"),
        (&"<div>".repeat(300), "200 deep"),
    ] {
        refuses(outline, json!({}), cause);
    }
    refuses("<a><b></a>", xml(), "needs its end tag");
    let rig = Rig::new("<table><tr><th>{byte 7b}a}\n{rows}<tr><td>{text}{end}</table>", json!({}));
    rig.accepts("<table><tr><th>{a}<tr><td>b<tr><td></table>");
}

#[test]
fn every_way_through_a_page_or_a_row_has_each_field_once() {
    refuses("<p>{funds}</p><p>{funds}</p>", json!({}), "each field once");
    refuses("{maybe}<p>{funds}</p>{end}", json!({}), "the same fields");
    refuses("{rows}<p>{funds}</p>{end}", json!({}), "need a name");
    refuses("<p>{day}{tx}</p>", json!({}), "a constant between them");
    refuses("{rows accounts}<p>{funds}</p>{or}<p>{day}</p>{end}", one(), "all of its list's fields");
    refuses("{maybe}{rows accounts}<p>{funds}</p>{end}{end}", one(), "the same fields");
    refuses("{rows accounts}<p>a</p>{end}", one(), "has a field");
    refuses("{rows accounts}{funds}<br>{end}", one(), "starts with a tag");
    refuses("{rows cards}<p>{funds}</p>{end}", one(), "`lists` lacks");
    refuses("<p>{funds}</p>", one(), "no meaning here");
    refuses("{rows debts}<p>{debt}</p>{end}<b>{debt}</b>", all(), "stands in one list");
    let lists = json!({"lists": {"a": {"take": "some", "most": 1}, "b": {"take": "one"}, "c": {"take": "some", "most": 1}}});
    let nested = "{rows a}<i>{rows b}<b>{rows c}<p>{funds}</p>{end}</b>{end}</i>{end}";
    refuses(nested, lists.clone(), "a field of its own");
    refuses(&nested.replace("{funds}", "{rows d}<u>{funds}</u>{end}"), lists, "3 deep");
    let flagged = json!({"lists": {"debts": {"take": "all", "most": 4, "end": {"flag": "/1"}}}});
    refuses("{rows debts}<p>{debt}</p>{end}", flagged, "`fewer_than`");

    let rig = Rig::new("{rows debts}<p>{debt}</p>{end}<hr>{rows debts}<li>{debt}</li>{end}", all());
    rig.accepts("<p>$400.00</p><hr><li>$400.00</li>");
    rig.refuses("<p>$400.00</p><hr><li>$700.00</li>");
}

#[test]
fn only_an_outline_that_ends_with_its_root_shows_a_cut() {
    let cut = |outline: &str| parse(outline, all()).unwrap().cut(0);
    assert_eq!(cut("<html>{rows debts}<p>{debt}</p>{end}</html>"), Cut::Shows);
    assert_eq!(cut("{rows debts}<p>{debt}</p>{end}"), Cut::Misleads);
    assert_eq!(cut("<div>{rows debts}<p>{debt}</p>{end}</div>"), Cut::Misleads);
}

#[test]
fn an_element_may_have_several_start_tags() {
    let rig = Rig::new(
        "{rows accounts}<li>{also}<li class=\"new\">\n{also} <li title=\"{text}\">{funds}</li>{end}<hr>{also}<hr/>",
        one(),
    );
    for start in ["<li>", "<li class=\"new\">", "<li title=\"a\">"] {
        rig.accepts(format!("{start}$6,000.00</li><hr/>"));
    }
    rig.refuses("<li class=\"loan\">$6,000.00</li><hr>");
    refuses("<p>{also}<div>a</p>", json!({}), "the same name");
    refuses("<svg>{also}<svg/></svg>", json!({}), "the same name");
    refuses("<p>a{also}<p></p>", json!({}), "follows a start tag");
    refuses("<p title=\"{funds}\">{also}<p></p>", json!({}), "the same fields");
    refuses("<p>{also}<p id=\"{any}\">{funds}</p>", json!({}), "kind of an account");
    refuses("<nav>{also}<nav hidden>{skip}</nav>", json!({}), "one start tag");
}
