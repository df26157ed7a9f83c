//! Rows that a browser hides or strikes out.

use blindnotary_shape::{Fault, Pick};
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
fn a_spare_end_tag_of_another_element_ends_no_hidden_one() {
    let rig = funds();
    let common =
        ["a", "b", "i", "em", "strong", "font", "span", "div", "form", "ul", "section", "label", "h2"];
    for name in common.iter().chain(&["x-card", "aside", "small", "del", "template"]) {
        for spare in common.iter().filter(|spare| *spare != name) {
            let hidden = format!("<{name} hidden></{spare}>#</{name}>");
            rig.refuses(&(hidden.replace('#', ROW) + "</html>"), "markup/0/row", Fault::Hidden);
            rig.accepts(&format!("{hidden}{ROW}</html>"));
        }
    }
}

#[test]
fn an_honest_prover_takes_no_row_before_a_hidden_elements_own_end_tag() {
    let rig = funds();
    for wrapper in ["<x-a hidden></x-b>#</x-a>", "<nav hidden><nav></u></nav>#</nav>", "<del></s>#</del>"] {
        let page = wrapper.replace('#', ROW) + "</html>";
        let unmet = rig.shape.pick(&rig.pages(&[page.as_bytes()])).unwrap_err();
        assert_eq!(unmet.kind(), "hidden", "{wrapper}");
        rig.accepts(&format!("{wrapper}{ROW}</html>"));
    }
    rig.accepts(&format!("<nav><x-a hidden></nav>{ROW}<x-a></x-a></html>"));
}

#[test]
#[should_panic(expected = "the row is still hidden")]
fn known_issue_a_cheating_prover_can_take_a_hidden_row_after_a_spare_end_tag_of_a_rare_element() {
    let rig = funds();
    let [shown, hidden] = ["a", "b"].map(|it| format!("<x-a hidden></x-{it}>{ROW}</x-a></html>"));
    let [shown, hidden] = [&shown, &hidden].map(|page| rig.pages(&[page.as_bytes()]));
    let picks = rig.compiled.picks(&shown, &rig.shape.pick(&shown).unwrap());
    let reading = rig.claim(1, &Default::default()).unwrap().reading;
    assert!(reading.interpret(&rig.compiled.texts(hidden), &picks).is_err(), "the row is still hidden");
}

#[test]
fn no_tag_in_a_table_or_a_template_ends_the_hidden_element_around_that() {
    let rig = funds();
    for wrapper in [
        "<div hidden><div><table><tr><td></div><tr><td></div></table></div>#</div>",
        "<div hidden><noscript></div></noscript>#</div>",
        "<p hidden><template><div>#</div></template></p>",
        "<ul><li hidden><template><li>#</template></ul>",
        "<table><tr hidden><td><template><tr><td>#</template></table>",
        "<table><tr><td hidden></th>#</table>",
        "<table><caption hidden>#</caption></table>",
        "<dialog><article><header><nav><details><summary><small><sup>#</sup></small></summary></details></nav></header></article></dialog>",
        "<section hidden><section><section><section>#</section></section></section></section>",
    ] {
        rig.refuses(&(wrapper.replace('#', ROW) + "</html>"), "markup/0/row", Fault::Hidden);
        rig.accepts(&format!("{wrapper}{ROW}</html>"));
    }
}

#[test]
fn menus_icons_and_plugins_hide_only_what_is_in_them() {
    let rig = funds();
    for wrapper in [
        "<aside hidden><nav><ul><li>Pay<ul><li><a><svg><use/></svg>Bills</a></li></ul></li></ul></nav>#</aside>",
        "<ul hidden><li><nav><form><ul><li><section><svg/></section></ul></form></nav>#</ul>",
        "<svg style='display:none'><svg/><svg></svg>#</svg>",
        "<object style='display:none'><param name=a value=b>#</object>",
        "<section><p hidden>Error #</section>",
    ] {
        rig.accepts(&format!("{wrapper}{ROW}</html>"));
        rig.refuses(&format!("{}</html>", wrapper.replace('#', ROW)), "markup/0/row", Fault::Hidden);
    }
    rig.accepts(&format!("<svg style='display:none'/>{ROW}</html>"));
    rig.refuses(&format!("<section hidden/>{ROW}</html>"), "markup/0/row", Fault::Hidden);
}

#[test]
fn an_escaped_style_hides_too() {
    let rig = funds();
    let page = |style: &str| format!("<div style='{style}'>{ROW}</div></html>");
    for style in [
        "display&#x3A;none",
        "display&#58; none",
        "display:&#32;none",
        "display&#32;:none",
        "color&#x3A;red&#x3B;&#x20;visibility&colon;&#x20;hidden",
        "display&#x3A;&#x3B;visibility&#x3A;hidden",
        "text-decoration&#x3A;line-through",
        "text-decoration:line&#45;through",
        "&#100;isplay:n&#111;n&#101;",
        "visibility:collapse",
    ] {
        rig.refuses(&page(style), "markup/0/row", Fault::Hidden);
    }
    rig.accepts(&page("display&#x3A;&#x20;block&#x3B;border&#x3A;none&#x3B;overflow&#x3A;hidden"));
}

#[test]
fn each_tested_amount_of_a_row_must_be_shown() {
    let rig = Rig::new(
        json!({"markup": [{"row": "<p><b style='{any}'>{funds}</b><i style='{any}'>{euros}</i></p>"}]}),
    );
    let page = |first: &str, second: &str| {
        format!("<p><b style='{first}'>$9,000</b><i style='{second}'>1,00\u{a0}€</i></p></html>")
    };
    rig.accepts(&page("color:red", "color:red"));
    rig.refuses(&page("text-decoration:line-through", "color:red"), "markup/0/row", Fault::Hidden);
    rig.refuses(&page("color:red", "display:none"), "markup/0/row", Fault::Hidden);

    // With no field shown, the rig also asks the readers about a page that is refused.
    let rig = Rig::new(json!({"markup": [{"take": "some", "most": 1, "distinct": "tx",
        "row": "<p id='{tx}'><b style='{any}'>{funds}</b><i>{pay}</i></p>"}]}));
    let page = |style: &str| format!("<p id=a><b style='{style}'>$9,000</b><i>950</i></p></html>");
    rig.accepts(&page("color:red"));
    rig.newly_refuses(&page("display:none"));
}

#[test]
fn a_tag_hides_its_own_attributes() {
    let rig = |name: &str| {
        Rig::new(
            json!({"markup": [{"row": format!("<{name} data-b='{{funds}}' style='{{any}}'></{name}>")}]}),
        )
    };
    for (name, row) in [
        ("div", "<div data-b='$9,000' style='#'></div>"),
        ("div", "<div style='#' data-b='$9,000'></div>"),
        ("x-a", "<x-a data-b='$9,000' style='#'/>"),
    ] {
        let rig = rig(name);
        let page = |style: &str| row.replace('#', style) + "</html>";
        rig.accepts(&page("color:red"));
        rig.refuses(&page("display:none"), "markup/0/row", Fault::Hidden);
    }
}

#[test]
fn a_row_without_fields_can_hide_itself() {
    let rig = Rig::new(
        json!({"markup": [{"row": "<p style='{any}'>In credit</p>"}, {"row": "<b class='sum'>{funds}</b>"}]}),
    );
    let page = |style: &str| format!("<p style='{style}'>In credit</p>{ROW}</html>");
    rig.accepts(&page("color:red"));
    rig.refuses(&page("display:none"), "markup/0/row", Fault::Hidden);
}

#[test]
fn a_row_may_hold_a_hidden_tag_for_its_attributes() {
    for (take, most) in [("one", json!(null)), ("some", json!(1))] {
        let mut unit = json!({"row": "<p><i hidden data-b='{funds}'></i></p>", "take": take, "most": most});
        unit.as_object_mut().unwrap().retain(|_, value| !value.is_null());
        Rig::new(json!({"markup": [unit]})).accepts("<p><i hidden data-b='$9,000'></i></p></html>");
    }
}

#[test]
fn a_heading_ends_a_hidden_paragraph() {
    funds().accepts(&format!("<p hidden>a<h1>b</h1>{ROW}</html>"));
}

#[test]
fn a_row_that_holds_a_hidden_part_is_judged_at_its_other_amounts() {
    let rig = Rig::new(json!({"markup": [{"row": "<p><i hidden></i><b style='{any}'>{funds}</b></p>"}]}));
    let page = |style: &str| format!("<p><i hidden></i><b style='{style}'>$9,000</b></p></html>");
    rig.accepts(&page("color:red"));
    rig.refuses(&page("text-decoration:line-through"), "markup/0/row", Fault::Hidden);
}

#[test]
fn a_list_whose_fields_are_all_in_its_hidden_parts_is_judged_at_each_rows_start() {
    let some = json!({"take": "some", "most": 1});
    let all = json!({"take": "all", "least": 1, "most": 1, "inside": ["<ul>"], "skip": ["<hr>"], "end": {"fewer_than": 9}});
    for mut unit in [some, all] {
        for row in ["<p><i hidden data-b='{funds}'></i></p>", "<p><i hidden>{funds}</i></p>"] {
            unit["row"] = row.into();
            let rig = Rig::new(json!({"markup": [unit]}));
            let page =
                |state: &str| format!("<ul {state}><hr>{}</ul></html>", row.replace("{funds}", "$9,000"));
            rig.accepts(&page("open"));
            rig.newly_refuses(&page("hidden"));
        }
    }
}

#[test]
fn a_tested_word_must_be_shown_too() {
    let rig = Rig::new(json!({"markup": [{"row": "<p><i style='{any}'>{kind}</i><b>{funds}</b></p>"}]}));
    let page = |style: &str| format!("<p><i style='{style}'>SALARY</i><b>$9,000</b></p></html>");
    rig.accepts(&page("color:red"));
    rig.refuses(&page("text-decoration:line-through"), "markup/0/row", Fault::Hidden);
}

#[test]
fn a_named_hidden_place_excuses_no_other_hidden_element() {
    let rig =
        Rig::new(json!({"markup": [{"inside": ["<div hidden>"], "row": "<b class='sum'>{funds}</b>"}]}));
    let page = |wrapper: &str| wrapper.replace('#', ROW) + "</html>";
    for wrapper in [
        "<div hidden><del>#</del></div>",
        "<div hidden><p style='display:none'>#</p></div>",
        "<template><div hidden>#</div></template>",
    ] {
        rig.newly_refuses(&page(wrapper));
        rig.accepts(&page(&format!("{wrapper}<div hidden><del>a</del>#</div>")));
    }
    no_moved_pick_proves(&rig, ["ins", "del"].map(|it| page(&format!("<div hidden><{it}>#</{it}></div>"))));
}

/// Checks that the first page has a proof, and that the second has none if one pick is moved or added.
fn no_moved_pick_proves(rig: &Rig, [honest, other]: [String; 2]) {
    let [honest, other] = [&honest, &other].map(|page| rig.pages(&[page.as_bytes()]));
    let picks = rig.compiled.picks(&honest, &rig.shape.pick(&honest).unwrap());
    let claim = || rig.claim(1, &Default::default()).unwrap();
    let relation = relation(claim(), &rig.compiled.texts(honest));
    relation.verify(&CONTEXT, &prove(&relation, &picks).unwrap()).unwrap();
    let (reading, texts) = (claim().reading, rig.compiled.texts(other));
    for (page, text) in texts.iter().enumerate() {
        for (offset, dropped) in (0..text.len()).flat_map(|at| (0..picks.len() + 2).map(move |it| (at, it))) {
            let all = picks.iter().copied().chain([Pick { page, offset }]).enumerate();
            let picks = Vec::from_iter(all.filter(|it| it.0 != dropped).map(|it| it.1));
            assert!(reading.interpret(&texts, &picks).is_err(), "{picks:?}");
        }
    }
}

#[test]
fn a_hidden_heading_or_label_names_no_rows() {
    for (key, title, name) in
        [("heading", json!("Savings"), "h2"), ("labels", json!(["<p>Savings</p>"]), "p")]
    {
        let rig = Rig::new(json!({"markup": [{key: title, "row": "<b class='sum'>{funds}</b>"}]}));
        let page = |titles: &str| format!("{}{ROW}</html>", titles.replace('T', name));
        for hidden in ["<T hidden>Savings</T>", "<dialog><T>Savings</T ></dialog>"] {
            assert!(rig.verdict(page(&format!("<T>Loans</T>{hidden}")).as_bytes()).is_err(), "{hidden}");
            rig.accepts(&page(&format!("{hidden}<T>Savings</T>")));
        }
        no_moved_pick_proves(&rig, ["normal", "hidden"].map(|it| page(&format!("<T {it}>Savings</T>"))));
    }
}

#[test]
fn a_heading_may_recur_often_and_name_several_taken_rows() {
    let rig =
        Rig::new(json!({"markup": [{"heading": "Day {any}", "take": "some", "most": 3, "distinct": "tx",
        "row": "<p id='{tx}'>{pay}</p>"}]}));
    let days = "<h3>Day 1</h3><p id=a>1</p>".repeat(300);
    let page = days + "<h3>Day 2</h3><p id=b>300</p><p id=c>300</p><h3>Day 3</h3><p id=d>300</p></html>";
    let picks = rig.shape.pick(&rig.pages(&[page.as_bytes()])).unwrap();
    assert_eq!(rig.compare(&[page.as_bytes()], &picks).unwrap()["pay"].len(), 3);
    assert_eq!(rig.shape.peek(0, &rig.pages(&[page.as_bytes()])[0][0]).unwrap().fields["pay"].len(), 3);
}

#[test]
fn under_all_a_hidden_heading_adds_no_income_and_excepts_no_debt() {
    let rig = |row: &str| {
        Rig::new(json!({"markup": [{"inside": ["<ul>"], "heading": "Own", "except": [{"heading": "Other"}],
            "row": row, "take": "all", "least": 0, "most": 2, "distinct": "tx", "end": {"fewer_than": 9}}]}))
    };
    let (income, cap) = (rig("<li id='{tx}'>{pay}</li>"), rig("<li id='{tx}'>{debt}</li>"));
    for (rig, page) in [
        (&income, "<h2 #>Own</h2><ul><li id=a>950</li></ul></html>"),
        (&cap, "<h2>Own</h2><ul></ul><h2 #>Other</h2>$<ul><li id=a>$90,000</li></ul></html>"),
    ] {
        rig.accepts(&page.replace('#', "normal"));
        assert!(rig.verdict(page.replace('#', "hidden").as_bytes()).is_err(), "{page}");
    }
    cap.accepts("<div hidden><h2>Own</h2><ul><li id=a>$9</li></ul></div></html>");
}

#[test]
fn a_heading_may_have_a_hidden_badge_but_not_only_hidden_text() {
    let rig = Rig::new(json!({"markup": [{"heading": "Savings{any}", "row": "<b class='sum'>{funds}</b>"}]}));
    let page = |text: &str| format!("<h2>Loans</h2><h2>{text}</h2>{ROW}</html>");
    for shown in ["Savings <span hidden>Loading</span>", "<b>Savings</b><small hidden><i>2</i></small>"] {
        rig.accepts(&page(shown));
    }
    for hidden in ["<span hidden>Savings</span>", "<s>Savings</s>"] {
        rig.newly_refuses(&page(hidden));
    }
}
