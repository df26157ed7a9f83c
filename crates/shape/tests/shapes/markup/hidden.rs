//! Rows that a browser hides or strikes out.

use blindnotary_shape::Fault;
use serde_json::json;

use super::Rig;
use crate::support::{CONTEXT, prove, relation};

const ROW: &str = "<b class=sum>$99,999</b>";

fn funds() -> Rig {
    Rig::new(json!({"markup": [{"row": "<b class='sum'>{funds}</b>"}]}))
}

#[test]
fn a_row_can_be_picked_after_a_hidden_element_but_not_in_it() {
    let rig = funds();
    for wrapper in [
        "<div hidden>#</div>",
        "<div style='color: red; DISPLAY : none !important'><div><div></div></div>#</div>",
        "<span style=visibility:hidden><span>a</span>#</span>",
        "<em style='text-decoration: red line-through'><br>#</em>",
        "<x-card hidden><svg><path/><title>a</title></svg><p>#</x-card>",
        "<template><div>#</div></template>",
        "<del>#</del>",
        "<xmp>#</xmp>",
        "<iframe>#</iframe>",
        "<noframes>#</noframes>",
        "<ul><li hidden><ul><li>a</ul>#<li>b</ul>",
        "<table><tr hidden><td><table><tr><td></table>#<tr><td></table>",
        "<script/>#</script>",
    ] {
        rig.newly_refuses(&format!("<b class=sum>$12</b>{}</html>", wrapper.replace('#', ROW)));
        assert_eq!(rig.accepts(&format!("{wrapper}{ROW}</html>")), "funds=9999900");
    }
    for shown in [
        "<body hidden>",
        "<input hidden>",
        "<div aria-hidden=false style='overflow:hidden'>",
        "<option hidden>",
    ] {
        rig.accepts(&format!("{shown}{ROW}</html>"));
    }
}

#[test]
fn nothing_can_be_picked_after_a_hidden_element_that_nests_too_deep() {
    let page = |depth: usize| {
        format!("<div hidden>{}{}{ROW}</html>", "<div>".repeat(depth), "</div>".repeat(depth + 1))
    };
    funds().accepts(&page(16));
    funds().refuses(&page(17), "markup/0/row", Fault::Hidden);
}

#[test]
fn a_unit_may_name_a_hidden_place() {
    let rig = Rig::new(
        json!({"markup": [{"inside": ["<div hidden id='S:0'>"], "row": "<b class='sum'>{funds}</b>"}]}),
    );
    rig.accepts(&format!("<div hidden id='S:0'>{ROW}</div></html>"));
}

#[test]
fn under_all_a_hidden_row_counts_against_a_cap_and_adds_nothing_to_an_income() {
    let rig = |row: &str| {
        Rig::new(json!({"markup": [{"inside": ["<ul>"], "row": row, "take": "all", "least": 0, "most": 2,
            "distinct": "tx", "end": {"fewer_than": 9}}]}))
    };
    let page = |sum: &str| format!("<div hidden><ul><li id=a>{sum}</li></ul></div></html>");
    assert_eq!(rig("<li id='{tx}'>{debt}</li>").accepts(&page("$950")), "debt=95000 tx=a");
    rig("<li id='{tx}'>{pay}</li>").newly_refuses(&page("950"));
}

#[test]
fn no_pick_in_the_copy_gives_a_proof_of_a_hidden_row() {
    let rig = funds();
    let [shown, hidden] = ["normal", "hidden"].map(|it| format!("<p {it}>{ROW}</p></html>").into_bytes());
    let picks = rig.compiled.picks(&rig.pages(&[&shown]), &rig.shape.pick(&rig.pages(&[&shown])).unwrap());
    let claim = || rig.claim(1, &Default::default()).unwrap();
    let [honest, lying] =
        [&shown, &hidden].map(|page| relation(claim(), &rig.compiled.texts(rig.pages(&[page]))));
    honest.verify(&CONTEXT, &prove(&honest, &picks).unwrap()).unwrap();
    for offset in 0..hidden.len() {
        let mut picks = picks.clone();
        picks.last_mut().unwrap().offset = offset;
        assert!(prove(&lying, &picks).is_none(), "{offset}");
    }
}

#[test]
#[should_panic(expected = "the row is still hidden")]
fn known_issue_a_spare_end_tag_does_not_end_a_hidden_custom_element() {
    let proves =
        |name: &str| funds().verdict(format!("<{name} hidden></a>{ROW}</{name}></html>").as_bytes()).is_ok();
    assert!(!proves("aside"));
    assert!(!proves("x-card"), "the row is still hidden");
}
