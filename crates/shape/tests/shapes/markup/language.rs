//! Shapes of markup and CSV that their authors must mend.

use serde_json::json;

use super::shape_of;

#[track_caller]
fn refused(text: &str, cause: &str) {
    let error =
        blindnotary_markup::parse(text).and_then(|shape| shape.compile().map(|_| ())).expect_err(text);
    assert!(error.cause.contains(cause), "{error} in {text}");
}

#[test]
fn a_faulty_row_is_refused_with_its_cause() {
    for (row, cause) in [
        ("", "starts with a start tag"),
        ("Hi <b>{holder}</b>", "starts with a start tag"),
        ("<b>{holder}</b> x", "ends with a tag"),
        ("<b>{holder}", "in pairs"),
        ("<b>{holder}</b></div>", "in pairs"),
        ("<b>{holder}</b></a>", "in pairs"),
        ("<tr><td>{holder}</div></td></tr>", "in pairs"),
        ("<p>{holder}<b>{any tags}</b></p>", "isn't inline"),
        ("<tr><td>{holder}<td>{any tags}", "isn't inline"),
        ("<b>{holder}</b", "isn't closed"),
        ("<b>{holder}{any}</b>", "some constant between"),
        ("<b>{nobody}</b>", "one of `fields`"),
        ("<b>{holder</b>", "a brace"),
        ("<b>{funds},{any}</b>", "could be part of it"),
        ("<b>{funds}0</b>", "could be part of it"),
        ("<b class='{kind}'></b>", "a class can't be a field"),
        ("<b id=a id=b></b>", "stands once"),
        ("<textarea>{holder}</textarea>", "raw text"),
        ("<script>{json}</script>", "needs the unit's `json`"),
    ] {
        refused(&shape_of(json!({"markup": [{"row": row}]})), cause);
    }
}

#[test]
fn free_text_can_neither_spell_a_field_nor_hide_a_sign() {
    let markup = |text: &str| shape_of(json!({"markup": [{"row": format!("<p>{text}</p>")}]}));
    let csv =
        |text: &str| shape_of(json!({"csv": {"columns": ["A"], "row": [text], "take": "some", "most": 1}}));
    for (text, cause, twin) in [
        ("{any}: {funds} as of {any}", "could spell", "Balance: {funds} as of {any digits}"),
        ("{any}: {funds} for {holder}", "could spell", "{named}: {funds} on {day}"),
        ("{any} for {holder} and {any}", "could spell", "For {holder} and {any}"),
        ("{any} for {holder}", "could spell", "{day} for {holder}"),
        ("{any}, {any} #{tx}", "could spell", "{any}, {any} #{owner}"),
        ("{any}-{owner}", "could spell", "{any} - {owner}"),
        ("{any} {owner} {tx}", "could spell", "{any} {owner} {day}"),
        ("{holder}: {funds} as of {any}", "could spell", "{named}: {funds}"),
        ("{kind}: {funds} as of {any}", "could spell", "{owner}: {funds} as of {any digits}"),
        ("{any}: {kind}", "could spell", "{kind}: {any}"),
        ("{funds} {any}", "hide its sign", "{funds} in {named}"),
        ("{funds} USD {any}", "hide its sign", "{funds} USD"),
        ("{any} {euros}", "hide its sign", "{any word}: {euros}"),
    ] {
        for shape in [markup, csv] {
            refused(&shape(text), cause);
            blindnotary_markup::parse(&shape(twin)).unwrap();
        }
    }
    let list =
        |row: &str| shape_of(json!({"markup": [{"row": row, "take": "some", "most": 2, "distinct": "tx"}]}));
    refused(&list("<p>{any} #{tx}<b>{pay}</b></p>"), "could spell");
    blindnotary_markup::parse(&list("<p>#{tx} {any}<b>{pay}</b></p>")).unwrap();
    let file = json!({"columns": ["A", "B"], "row": ["{any} #{tx}", "{pay}"], "take": "some", "most": 2, "distinct": "tx"});
    refused(&shape_of(json!({"csv": file})), "could spell");
}

#[test]
fn a_unit_that_could_mislead_is_refused() {
    let all = |key: &str, value: serde_json::Value| {
        let mut unit = json!({"inside": ["<ul>"], "take": "all", "most": 2, "end": {"fewer_than": 9},
            "row": "<li><h3>Loan</h3>{debt}</li>"});
        unit[key] = value;
        shape_of(json!({"markup": [unit]}))
    };
    blindnotary_markup::parse(&all("skip", json!(["<li><h3>Total</h3>{any}</li>"]))).unwrap();
    refused(&all("skip", json!(["<li><h3>{any}</h3>{any}</li>"])), "could skip any row");
    refused(&all("skip", json!(["<li><h3>{any tags}</h3>{any}</li>"])), "could skip any row");
    refused(&all("skip", json!(["<a><p>{any tags}</p></a>"])), "could hide a <a>");
    let inside =
        |ancestor: &str, row: &str| shape_of(json!({"markup": [{"inside": [ancestor], "row": row}]}));
    refused(&inside("<span id=a>", "<dl><dt>{any tags}</dt>{holder}</dl>"), "could hide a <span>");
    refused(&inside("<div id=a>", "<div><b>{holder}</b>"), "needs its end tag");
    refused(&all("heading", json!("Loans")), "a row's own heading");
    refused(&all("end", json!({"flag": "/0"})), "a unit of one row");
    refused(&all("end", json!({"count": "/0"})), "`flag` or `fewer_than`");
    refused(&all("inside", json!(["<ul id='{any}'>"])), "without holes");
    refused(&all("inside", json!(["<ul class='a b c d'>"])), "at most 3");

    let debts = super::omissions::all;
    let page = |units| shape_of(json!({"markup": units}));
    refused(&page(json!([debts(json!({"row": "<p>{debt}</p>"}))])), "needs a container");
    refused(&page(json!([debts(json!({"heading": "Loans", "row": "<p>{debt}</p>"}))])), "needs a container");
    let headed = debts(json!({"inside": ["<main>"], "heading": "Loans", "row": "<p>{debt}</p>"}));
    blindnotary_markup::parse(&page(json!([headed, {"row": "<h3>{holder}</h3>"}]))).unwrap();
    refused(
        &page(json!([headed, {"inside": ["<main>"], "row": "<h3>{holder}</h3>"}])),
        "a row's own heading",
    );

    let script = |id: &str| {
        page(json!([{"row": format!("<script {id}>add({{json}})</script>"), "json": {"loans": ["{debt}"]},
            "lists": {"/loans": debts(json!({}))}}]))
    };
    blindnotary_markup::parse(&script("id='loans'")).unwrap();
    for id in ["", "id", "id='{any}'", "id='part-{any}'"] {
        refused(&script(id), "needs a constant `id`");
    }

    let capped = |unit| shape_of(json!({"markup": [unit]})).replace("at_least", "at_most");
    refused(&capped(json!({"row": "<b>{funds}</b>"})), "`at_most` needs `take`");
    blindnotary_markup::parse(&capped(json!({"row": "<b>{funds}</b>", "take": "one"}))).unwrap();

    let csv = json!({"columns": ["A"], "row": ["{debt}"], "skip": [["{any}"]], "take": "all", "most": 2, "end": {"fewer_than": 9}});
    refused(&shape_of(json!({"csv": csv})), "could skip any row");
}

#[test]
fn free_tags_cannot_join_the_start_of_one_element_to_the_end_of_another() {
    let row = |row: &str| shape_of(json!({"markup": [{"row": row}]}));
    // Either would fit `<a class=deposit>Closed</a><a class=loan><p>$9,000</p></a>`.
    refused(&row("<a class=deposit>{any tags}<p>{funds}</p></a>"), "could close");
    refused(&row("<li><a class=deposit><br>{any tags}<p>{funds}</p></a></li>"), "could close");
    for honest in
        ["<a><div>{any tags}</div><p>{funds}</p></a>", "<li><a>Open</a><br>{any tags}<p>{funds}</p></li>"]
    {
        blindnotary_markup::parse(&row(honest)).unwrap();
    }
}

#[test]
fn a_caption_alone_cannot_take_a_table_from_a_list_of_all() {
    let mut debts = super::omissions::all(json!({"columns": ["Sum"], "row": "<tr><td>{debt}</td></tr>"}));
    let holder = json!({"caption": "Owner", "row": "<b>{holder}</b>"});
    refused(&shape_of(json!({"markup": [debts, holder]})), "could be this table's");
    debts["caption"] = "Loans".into();
    super::Rig::new(json!({"markup": [debts, holder]}));
    debts["columns"] = json!(["{any}"]);
    refused(&shape_of(json!({"markup": [debts]})), "could pass for the titles");
}

#[test]
fn a_spare_end_tag_cannot_close_an_ancestor_or_join_two_rows() {
    let inside =
        |tag| json!({"markup": [{"inside": [tag], "row": "<tr><td>Own</a></td><td>{holder}</td></tr>"}]});
    refused(&shape_of(inside("<a>")), "names an ancestor");
    let rig = super::Rig::new(inside("<main>"));
    let proves = |between| rig.proves(&format!("<main>^<tr><td>Own{between}<td>A^l</td></tr></main></html>"));
    assert!(proves("</a></td>"));
    for between in
        ["</td>", "</a></a></td>", "</a></td></tr><tr>", "</a><tr>", "</main></td>", "</a></td><td>"]
    {
        assert!(!proves(between), "{between}");
    }
}
