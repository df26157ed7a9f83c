//! Further samples become part of an outline, as its author says.

use blindnotary_shape::Fault;
use blindnotary_shape::outline::Answer;

use super::{Rig, one};

const OUTLINE: &str = r#"<body>
 <h1 title="For Ada">Ada's accounts</h1>
 <aside>Try our app</aside>
 <ul>
  {rows accounts}
   <li class="deposit">{text}<b>{funds}</b><i>USD</i></li>
  {end}
 </ul>
</body>"#;

const PAGE: &str = r#"<body><h1 title="For Ada">Ada's accounts</h1><aside>Try our app</aside>
<ul><li class="deposit">Trip<b>$6,000.00</b><i>USD</i></li></ul></body>"#;

/// The outline that also fits `page`, if each of its edits gets `answer`.
fn folded(page: &str, answer: Answer) -> String {
    let rig = Rig::new(OUTLINE, one());
    let edits = rig.shape.find_edits(&rig.pages(page.as_bytes())).unwrap();
    rig.shape.folded(0, &edits.into_iter().map(|edit| (edit, answer)).collect()).unwrap().join("\n")
}

#[test]
fn a_harmless_edit_becomes_optional() {
    let page = PAGE
        .replace("<aside>Try our app</aside>", "")
        .replace("<h1", "<p>Closed on 25 May</p><h1")
        .replace("<ul>", "<ul class=\"wide\"><li>Pinned</li>")
        .replace("USD", "US$");
    let outline = folded(&page, Answer::Harmless);
    let expected = r#"<body>
 {maybe}<p>Closed on {digits} May</p>{end}
 <h1 title="For Ada">Ada's accounts</h1>
 {maybe}<aside>Try our app</aside>{end}
 <ul>{also}<ul class="wide">
  {rows accounts}
   <li class="deposit">{text}<b>{funds}</b><i>{either}USD{or}US${end}</i></li>
  {or}
   <li>Pinned</li>
  {end}
 </ul>
</body>"#;
    assert_eq!(outline, expected);
    let rig = Rig::new(&outline, one());
    rig.accepts(PAGE);
    rig.accepts(page);
}

#[test]
fn a_personal_edit_leaves_none_of_its_text() {
    let page = PAGE
        .replace("Ada", "Bob")
        .replace("<ul>", "<p class=\"tip\" title='Bob'>Well done, <b>Bob</b></p><ul>");
    let outline = folded(&page, Answer::Personal);
    assert!(!outline.contains("Ada") && !outline.contains("Bob"), "{outline}");
    let rig = Rig::new(&outline, one());
    rig.accepts(PAGE);
    rig.accepts(page.replace("Bob", "Cy"));
    rig.refuses(page.replace("tip", "warning"));
}

#[test]
fn a_row_that_does_not_count_becomes_a_kind_without_fields() {
    for (old, new) in
        [("deposit", "loan"), ("</i>", "</i><em>Frozen</em>"), ("<i>USD</i>", ""), ("USD", "JPY")]
    {
        let page = PAGE.replace(old, new);
        let rig = Rig::new(&folded(&page, Answer::Uncounted), one());
        rig.accepts(PAGE);
        assert_eq!(rig.refuses(page), Fault::NoRow);
    }
    let page = PAGE.replace("deposit", "loan").replace("USD", "JPY");
    assert_eq!(Rig::new(&folded(&page, Answer::Uncounted), one()).refuses(page), Fault::NoRow);

    let rig = Rig::new(OUTLINE, one());
    let edit =
        rig.shape.find_edits(&rig.pages(PAGE.replace("Try", "Use").as_bytes())).unwrap().pop_first().unwrap();
    assert!(rig.shape.folded(0, &[(edit, Answer::Uncounted)].into()).is_err());
}
