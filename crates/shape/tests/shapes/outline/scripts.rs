//! A script's JSON, and a link's cursor.

use blindnotary_shape::{NewName, Unmet};
use serde_json::{Value, json};

use super::{Rig, refuses, spelled, text};

const OUTLINE: &str = "<h1>{holder}</h1><script>{json}</script><p>USD</p>";

fn request() -> Value {
    json!({"guard": "window.data = {json};", "lists": {"/accounts": {"take": "one"}},
        "json": {"lien": null, "accounts": [{"kind": "deposit", "memo": "{value}", "sum": "{funds}"}]}})
}

fn rig(outline: &str) -> Rig {
    let mut shape = text(outline, request());
    shape["fields"]["funds"] = json!({"type": "amount", "like": "1234.56", "at_least": "5000"});
    Rig::of(&shape)
}

const PAGE: &str = r#"<h1>Ada</h1><script> window.data = {"lien": null, "accounts": [
    {"kind": "deposit", "memo": "a < b", "sum": 1}, {"kind": "deposit", "sum": 6000}]}; </script><p>USD</p>"#;

#[test]
fn a_scripts_json_is_closed_and_its_rows_are_picked() {
    let rig = rig(OUTLINE);
    assert_eq!(spelled(&rig.accepts(PAGE), "funds"), ["6000"]);
    rig.proves(PAGE, &PAGE.replace("6000", "4000"));
    for (old, new) in [
        ("6000", "-6000"),
        ("deposit\", \"sum", "loan\", \"sum"),
        ("]}; ", "]}; data.lien = 1"),
        ("]}; ", "]"),
        ("window.", "other."),
        ("a < b", "</script><p>Owed</p><script>"),
        ("a < b", "<!--<script>"),
        ("null", "{}"),
        ("USD", "MXN"),
    ] {
        rig.refuses(PAGE.replace(old, new));
    }
    rig.refuses("<h1>Ada</h1><script></script><p>USD</p>");
}

#[test]
fn a_page_may_have_changes_of_its_json_beside_edits() {
    let (rig, page) = (rig(OUTLINE), PAGE.replace("null", "true").replace("USD", "MXN"));
    let Err(Unmet::NewNames(names)) = rig.shape.pick(&rig.pages(page.as_bytes())) else {
        panic!("no new names")
    };
    assert_eq!(Vec::from_iter(names.iter().map(|it: &NewName| &it.name)), ["true", "swap MXN"]);
    let shape = rig.shape.ignoring(&names).unwrap();
    Rig { compiled: shape.compile().unwrap(), shape, ..rig }.accepts(page);
}

#[test]
fn no_other_script_can_pass_for_the_one_with_the_json() {
    let rig = rig(&OUTLINE.replace("<script>", "{maybe}<script>{any}</script><hr>{end}<script>"));
    let decoy = &PAGE[PAGE.find("<script>").unwrap()..PAGE.find("<p>").unwrap()];
    rig.accepts(PAGE);
    rig.accepts(PAGE.replace("<script>", "<script>window.ads = 1</script><hr><script>"));
    rig.refuses(PAGE.replace("6000", "1").replace("<script>", &format!("{decoy}<hr><script>")));

    let request = json!({"json": {"a": "{value}"}});
    let either =
        "{maybe}<script>{any}</script>{end}<script>{json}</script>{maybe}<script>{any}</script>{end}";
    refuses(either, request.clone(), "two ways");
    refuses("{maybe}<script>{json}</script>{end}<p>a</p>", request.clone(), "same fields");
    refuses("<p>a</p>", request, "exactly if");
    refuses("<script>{json}</script>", json!({}), "exactly if");
}

#[test]
fn a_link_gives_the_next_pages_cursor() {
    let request = json!({"cursor": "next", "lists": {"pay": {"take": "some", "most": 2, "distinct": "tx"}}});
    let rows = "{rows pay}<p>{tx}: {pay}</p>{end}";
    refuses(rows, request.clone(), "`cursor` in braces");
    let rig =
        Rig::new(&format!("{rows}{{maybe}}<a href=\"?after={{next}}&amp;n=9\">Older</a>{{end}}"), request);
    let [first, last] =
        ["<a href=\"?after=c%2F7&amp;n=9\">Older</a>", ""].map(|link| format!("<p>t1: $9,000.00</p>{link}"));
    let cursor = |page: &str| rig.shape.peek(0, &rig.pages(page.as_bytes())[0][0]).unwrap().cursor;
    assert_eq!([cursor(&first), cursor(&last)], [Some("c/7".to_owned()), None]);
    rig.accepts(first);
}
