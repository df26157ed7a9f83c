//! Accepted edits become part of an outline.

use serde_json::json;

use super::{Rig, one};

const OUTLINE: &str = r#"<body>
 <h1 title="For Ada">Ada's accounts</h1>
 <aside>Try our app</aside>
 <ul>
  {rows accounts}
   <li class="deposit"><b>{funds}</b><i>USD</i></li>
  {end}
 </ul>
</body>"#;

const PAGE: &str = r#"<body><h1 title="For Ada">Ada's accounts</h1><aside>Try our app</aside>
<ul><li class="deposit"><b>$6,000.00</b><i>USD</i></li></ul></body>"#;

/// The outline that also fits `page`, if its edits may be written in.
fn folded(page: &str) -> Option<String> {
    let rig = Rig::new(OUTLINE, one());
    let edits = rig.shape.find_edits(&rig.pages(page.as_bytes())).unwrap();
    Some(rig.shape.folded(0, &edits).ok()?.join("\n"))
}

#[test]
fn an_edit_becomes_optional() {
    let page = PAGE.replace("<h1", "<p>Closed on 25 May</p><h1");
    let outline = folded(&page).unwrap();
    assert_eq!(outline, OUTLINE.replace(" <h1", " {maybe}<p>Closed on {digits} May</p>{end}\n <h1"));
    let rig = Rig::new(&outline, one());
    rig.accepts(PAGE);
    rig.accepts(page);
}

#[test]
fn on_a_page_without_amounts_or_rows_a_swap_and_an_omission_become_optional_too() {
    let named = |text: &str, name: &str| {
        let (start, end) = (text.find("<ul>").unwrap() + 4, text.find("</ul>").unwrap());
        format!("{}<li>{name}</li>{}", &text[..start], &text[end..])
    };
    let (rig, plain) = (Rig::new(&named(OUTLINE, "{holder}"), json!({})), named(PAGE, "Ada Lee"));
    let page = plain
        .replace("<aside>Try our app</aside>", "")
        .replace("<h1", "<p>Closed on 25 May</p><h1")
        .replace("<ul>", "<ul class=\"wide\">")
        .replace("Ada's", "Your");
    let edits = rig.shape.find_edits(&rig.pages(page.as_bytes())).unwrap();
    let outline = rig.shape.folded(0, &edits).unwrap().join("\n");
    let expected = r#"<body>
 {maybe}<p>Closed on {digits} May</p>{end}
 <h1 title="For Ada">{either}Ada's accounts{or}Your accounts{end}</h1>
 {maybe}<aside>Try our app</aside>{end}
 <ul>{also}<ul class="wide"><li>{holder}</li></ul>
</body>"#;
    assert_eq!(outline, expected);
    let rig = Rig::new(&outline, json!({}));
    rig.accepts(plain);
    rig.accepts(page);
}

#[test]
fn no_edit_of_a_list_with_fields_is_written_in() {
    for (old, new) in
        [("deposit", "loan"), ("</i>", "</i><em>Frozen</em>"), ("USD", "JPY"), ("<li", "<h3>Loans</h3><li")]
    {
        let rows = &PAGE[PAGE.find("<li").unwrap()..PAGE.find("</ul>").unwrap()];
        assert_eq!(folded(&PAGE.replace(rows, &format!("{rows}{}", rows.replace(old, new)))), None, "{new}");
    }
}
