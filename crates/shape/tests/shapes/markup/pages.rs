//! Pages of markup that must be refused, each beside its honest twin.

use blindnotary_shape::{Fault, NewName, Pick, Unmet};
use serde_json::json;

use super::Rig;

const ROW: &str = "<tr class='account'><td>Main</td><td class='balance'>$8,200.50</td></tr>";

fn accounts() -> Rig {
    Rig::new(json!({"markup": [{
        "inside": ["<div id='accounts'>"], "nesting": 2, "heading": "Checking and savings",
        "columns": ["Account", "Balance"], "take": "some", "most": 1,
        "row": "<tr class='account'><td>{any}</td><td class='balance'>{funds}</td></tr>"}]}))
}

fn home() -> String {
    format!(
        "<html><div id='accounts'><h2>Checking and savings</h2><table><tr><th>Account</th><th>Balance</th></tr>\
         {ROW}</table></div></html>"
    )
}

#[test]
fn a_row_counts_only_in_its_place() {
    let rig = accounts();
    assert_eq!(rig.accepts(&home()), "funds=820050");
    for (old, new, key) in [
        ("id='accounts'", "id='accounts old'", "inside"),
        ("id='accounts'", "data-id='accounts'", "inside"),
        ("id='accounts'", "id='account'", "inside"),
        ("<th>Account<", "<th><", "columns"),
        ("<h2>", "</div><div><h2>", "heading"),
        ("savings", "savings <i>of others</i>", "heading"),
        ("<table>", "<h3>Loans</h3><table>", "columns"),
        ("Account</th><th>Balance", "Balance</th><th>Account", "columns"),
        ("Balance</th>", "Balance</th><th>Owed</th>", "columns"),
        ("<tr class", "</table><table><tr class", "row"),
        (ROW, &format!("<table>{ROW}</table>"), "row"),
    ] {
        rig.refuses(&home().replace(old, new), &format!("markup/0/{key}"), Fault::Missing);
    }
    for hiding in
        ["<!--#-->", "<script>#</script>", "<textarea>#</textarea>", "<style>#</style>", "<a b=\"#\">"]
    {
        let hidden = hiding.replace('#', ROW);
        rig.refuses(&home().replace(ROW, &hidden), "markup/0/row", Fault::Missing);
        rig.accepts(&home().replace(ROW, &(hidden + ROW)));
    }
    rig.accepts(
        &home().replace("<table>", "<table><script>x</script>").replace("<th>", "<style>x</style><th>"),
    );
    rig.accepts(&home().replace(ROW, &format!("<tr><td><table><tr><td><div><div></div></div></table>{ROW}")));
    rig.refuses(&home().replace("<h2>", "<div><div><div></div></div></div><h2>"), "markup", Fault::Nesting);
}

#[test]
fn a_rows_tags_texts_style_and_classes_are_held() {
    let rig = accounts();
    for (old, new, fault) in [
        ("<tr class", "<tr hidden class", Fault::Differs),
        ("<tr class", "<tr style='color:red' class", Fault::Differs),
        (" class='balance'", "", Fault::Missing),
        ("class='balance'", "class=''", Fault::Missing),
        ("class='balance'", "class='debit' class='balance'", Fault::Repeated),
        (">$8,200.50</td>", "/>", Fault::Differs),
        ("$8,200.50", "<s>$8,200.50</s>", Fault::Differs),
        ("$8,200.50", "$8,200.50 owed", Fault::Type),
        ("$8,200.50", "$8<!-- -->200", Fault::Type),
        ("</td></tr></table>", "</td><td>DR</td></tr></table>", Fault::Differs),
    ] {
        rig.refuses(&home().replace(old, new), "markup/0/row", fault);
    }
    rig.refuses(&home().replace("$8", "-$8"), "markup/0", Fault::NoRow);
    rig.accepts(
        &home().replace("<tr class", "<TR style='' data-testid=a class").replace('$', "\n &#36;<!-- -->"),
    );
}

#[test]
fn a_cut_page_is_refused() {
    let (rig, page) = (accounts(), home());
    (0..page.len()).for_each(|len| rig.refuses(&page[..len], "markup", Fault::Cut));
    rig.refuses(&page.replace("</html>", "</html "), "markup", Fault::Cut);
    rig.accepts(&(page + "<script>track("));
    assert!(rig.shape.shows_end(0));

    let fragment =
        Rig::new(json!({"last_tag": null, "markup": [{"inside": ["<nav>"], "row": "<b>{holder}</b>"}]}));
    assert!(!fragment.shape.shows_end(0));
    fragment.accepts("<nav><b>A</b></nav>");
    for cut in ["", "</nav><", "</nav><!--", "</nav><a b='>", "</nav><script>"] {
        fragment.refuses(&format!("<nav><b>A</b>{cut}"), "markup", Fault::Cut);
    }
}

#[test]
fn a_sibling_cannot_pass_for_an_ancestor_whose_end_tag_is_left_out() {
    let rig = Rig::new(json!({"markup": [{"inside": ["<ul>", "<li id=me>"], "row": "<b>{holder}</b>"}]}));
    assert_eq!(rig.accepts("<ul><li id=me><b>Ada</b></li><li><b>Eve</b></ul></html>"), "holder=Ada");
    rig.refuses("<ul><li id=me><li><b>Eve</b></ul></html>", "markup", Fault::Cut);
}

#[test]
fn a_new_class_is_named_and_can_be_ignored() {
    let rig = accounts();
    let page = home().replace("'balance'", "'tabular balance'");
    let names = [NewName { place: "/requests/0/markup/0".into(), name: "tabular".into() }].into();
    let amended = Rig::of(rig.text.clone(), rig.head.clone(), rig.shape.ignoring(&names).unwrap());
    assert_eq!(rig.verdict(page.as_bytes()), Err(Unmet::NewNames(names)));
    assert_eq!(amended.accepts(&page), "funds=820050");
    assert!(matches!(amended.verdict(page.replace("tabular", "debit").as_bytes()), Err(Unmet::NewNames(_))));
    rig.refuses(&page.replace("$8", "$1"), "markup/0", Fault::NoRow);

    let single = Rig::new(json!({"markup": [{"row": "<b>{holder}</b>"}]}));
    assert_eq!(single.accepts("<b class=payee>Eve</b><b>Ada</b></html>"), "holder=Ada");
    assert!(matches!(single.verdict(b"<b class=payee>Eve</b></html>"), Err(Unmet::NewNames(_))));
}

#[test]
fn parts_that_a_click_or_a_style_sheet_shows_are_read() {
    let rig = Rig::new(json!({"markup": [{"row": "<p>Checking: <b id='sum'>{funds}</b></p>"}]}));
    for around in ["<template id='B:0'></template><div class=tab>#</div>", "<details>#</details>"] {
        let page =
            around.replace('#', "<p>Checking<!-- -->: <b id=\"sum\">$<!-- -->8,200.50</b></p>") + "</html>";
        assert_eq!(rig.accepts(&page), "funds=820050");
        rig.refuses(&page.replace("Checking", "Not Checking"), "markup/0/row", Fault::Differs);
    }
}

#[test]
fn shown_values_are_decoded_and_have_nothing_around_them() {
    let rig = Rig::new(json!({"markup": [{"row": "<p>{named} has {euros}.</p>"}]}));
    for (name, meaning) in [
        ("Zo&euml;\n   O&#x27;Neil", "Zoë O'Neil"),
        ("Ada<!-- --> <!-- -->Marsh", "Ada Marsh"),
        ("&#x674E;&#26126;", "李明"),
        ("AT&T &amp;lt; & Co", "AT&T &lt; & Co"),
    ] {
        let page = format!("<p> {name} has 8&#8239;200,5&nbsp;&euro;. </p></html>");
        assert_eq!(rig.accepts(&page), format!("euros=820050 named={meaning}"));
    }
    for nobody in ["&nbsp;", "&mdash;", "&#8212;", "-"] {
        rig.refuses(&format!("<p>{nobody} has 1&nbsp;€.</p></html>"), "markup/0/row", Fault::Type);
    }
}

#[test]
fn a_value_ends_at_the_first_occurrence_of_the_constant_after_it() {
    let rig = Rig::new(json!({"markup": [{"row": "<p>for {holder} and {any}</p>"}]}));
    assert_eq!(rig.accepts("<p>for Ada for Bo and Eve and</p></html>"), "holder=Ada for Bo");
    rig.refuses("<p>for &nbsp; and Eve and</p></html>", "markup/0/row", Fault::Type);
    let rig = Rig::new(json!({"markup": [{"row": "<p>{any} for {owner}</p>"}]}));
    assert_eq!(rig.accepts("<p>for c-17</p></html>"), "owner=c-17");
    rig.refuses("<p>Mine for c-18 for c-17</p></html>", "markup/0/row", Fault::Type);
}

#[test]
fn a_nickname_before_an_amount_cannot_spell_it() {
    let rig = Rig::new(json!({"markup": [{"row": "<p>{named}: {funds}</p>"}]}));
    rig.accepts("<p>Rainy day: $6,000</p></html>");
    rig.refuses("<p>Mine: $6,000 : $1</p></html>", "markup/0/row", Fault::Type);
}

#[test]
fn units_whose_rows_start_alike_come_in_any_order() {
    let row = |title: &str, value: &str| format!("<div><b>{value}</b>{title}</div>");
    let fields = ["funds", "holder", "kind", "owner", "tx"];
    let rig = Rig::new(json!({"markup": fields.map(|it| json!({"row": row(it, &format!("{{{it}}}"))}))}));
    let mut rows = Vec::from_iter(
        fields.iter().zip(["$6,000", "A", "SALARY", "1", "2"]).map(|(it, value)| row(it, value)),
    );
    for _ in 0..rows.len() {
        rows.rotate_left(1);
        assert_eq!(
            rig.accepts(&(rows.concat() + "</html>")),
            "funds=600000 holder=A kind=SALARY owner=1 tx=2"
        );
        assert!(rig.verdict((rows[1..].concat() + "</html>").as_bytes()).is_err());
    }
}

#[test]
fn one_page_cannot_give_the_link_for_another() {
    let rig = Rig::new(json!({"pages": 2, "markup": [{"row": "<em>{owner}</em>"}]}));
    let picks = |rows: [(usize, usize); 2]| {
        rows.map(|(page, offset)| [offset, offset + 4].map(|offset| Pick { page, offset })).concat()
    };
    let [one, two, none] = [&b"<em>7</em></html>"[..], b"<em>7</em><em>7</em></html>", b"</html>"];
    assert!(rig.compare(&[one, one], &picks([(0, 0), (1, 0)])).is_ok());
    assert!(rig.compare(&[two, none], &picks([(0, 0), (0, 10)])).is_err());
    assert!(rig.compare(&[none, two], &picks([(1, 0), (1, 10)])).is_err());
    assert!(rig.compare(&[one, b"<em>8</em></html>"], &picks([(0, 0), (1, 0)])).is_err());
}

#[test]
fn a_list_of_all_rows_leaves_none_out() {
    let rig = Rig::new(json!({"markup": [
        {"inside": ["<ul id='loans'>"], "take": "all", "least": 0, "most": 4, "end": {"flag": "/1"},
         "row": "<li>{state}: <b>{debt}</b></li>", "skip": ["<li class='ad'>{any}</li>"]},
        {"row": "<a class='next disabled'>Next</a>"}]}));
    let page = |rows: &str| format!("<ul id=loans>{rows}</ul><a class='disabled next'>Next</a></html>");
    let loan = "<li>Open: <b>$6,000</b></li>";
    assert_eq!(rig.accepts(&page("")), "");
    assert_eq!(
        rig.accepts(&page(&format!("<li class=ad>Hi</li>{loan}<li class=x>Paid off: <b></b></li>"))),
        "debt=600000 state=Open"
    );
    assert!(matches!(
        rig.verdict(page(&loan.repeat(2)).as_bytes()),
        Err(Unmet::At { fault: Fault::Total, .. })
    ));
    assert!(matches!(rig.verdict(page(&loan.replace("Open", "Sold")).as_bytes()), Err(Unmet::NewNames(_))));
    rig.refuses(&page(&format!("{loan}<li><i>In default</i></li>")), "markup/0/row", Fault::Differs);
    rig.refuses(&page("").replace("loans", "offers"), "markup/0/inside", Fault::Missing);
    rig.refuses(&page(loan).replace(">Next</a>", "/>"), "markup/1", Fault::NoEnd);
    rig.refuses(&page(loan).replace("disabled", ""), "markup/1", Fault::NoEnd);
}

#[test]
fn a_row_without_its_end_tag_runs_up_to_a_closer() {
    let rig = Rig::new(
        json!({"markup": [{"columns": ["Owed"], "take": "all", "least": 0, "most": 3, "end": {"fewer_than": 4},
                                          "row": "<tr><td>{debt}", "skip": ["<tr><td>None", "<tr><td>None<td>yet"]}]}),
    );
    let page = |rows: &str| format!("<table><tr><th>Owed{rows}</table></html>");
    assert_eq!(rig.accepts(&page("<tr><td>$1<tr><td>None<tr><td>$2")), "debt=100 debt=200");
    assert_eq!(rig.accepts(&page("<tr><td>None<tr><td>None<td>yet<tr><td>None")), "");
    rig.refuses(&page("<tr><td>$1<td>million"), "markup/0/row", Fault::Differs);
    rig.refuses(&page("<tr><td>$1</td><td>million"), "markup/0/row", Fault::Differs);
    rig.refuses(&page(&"<tr><td>None".repeat(4)), "markup/0", Fault::NoEnd);
}

#[test]
fn a_picked_row_closes_no_row_that_it_could_be_part_of() {
    let rig = Rig::new(json!({"markup": [{"row": "<li>{funds}"}, {"row": "<b>{holder}</b>"}]}));
    rig.accepts("<li>$6,000<li><b>Ada</b></html>");
    rig.refuses("<li>$6,000<b>owed</b></html>", "markup/0/row", Fault::Differs);
}

#[test]
fn many_classes_keep_their_order_and_none_may_be_dropped_or_replaced() {
    let rig = Rig::new(json!({"markup": [{"row": "<b class='a b c credit'>{funds}</b>"}]}));
    rig.accepts("<b class='a b c credit'>$6,000</b></html>");
    rig.accepts("<b class='c a b a c credit b'>$6,000</b></html>");
    rig.refuses("<b class='a b c c'>$6,000</b></html>", "markup/0/row", Fault::Missing);
    rig.refuses("<b class='credit c a b'>$6,000</b></html>", "markup/0/row", Fault::Missing);
    rig.refuses("<b class='a b c'>$6,000</b></html>", "markup/0/row", Fault::Missing);
}

#[test]
fn xml_has_namespaces_cdata_and_empty_elements() {
    let rig = Rig::new(json!({"content_type": "text/xml", "last_tag": "</a:account>", "markup": [
        {"inside": ["<a:account>"], "row": "<a:holder>{named}</a:holder>"},
        {"inside": ["<a:account>", "<loans>"], "take": "all", "least": 0, "most": 0, "end": {"fewer_than": 9}, "row": "<loan>{debt}</loan>"}]}));
    let page = "<?xml version='1.0'?><a:account xmlns:a='urn:a'><a:holder><![CDATA[Ann Lee]]></a:holder><loans/></a:account>";
    assert_eq!(rig.accepts(page), "named=Ann Lee");
    rig.refuses(&page.replace("a:holder", "b:holder"), "markup/0/row", Fault::Missing);
    rig.refuses(&page.replace("<loans/>", "<![CDATA[<loans/>]]>"), "markup/1/inside", Fault::Missing);
    rig.refuses(&page.replace("<loans/>", "<loans><loan>$1</loan></loans>"), "markup/1", Fault::TooManyRows);
}

#[test]
fn json_goes_on_inside_a_script() {
    let rig = Rig::new(json!({"markup": [{
        "row": "<script>start({a: 1}, {json});</script>",
        "json": {"rows": [{"id": "{tx}", "sum": "{pay}"}], "note": "{any}"},
        "lists": {"/rows": {"take": "some", "most": 2, "distinct": "tx"}}}]}));
    let page = r#"<script>go()</script><script nonce=1>
        start({a:1},{"note": "a<b", "rows": [{"id": 1, "sum": "500"}, {"id": 2, "sum": "400"}]} );</script></html>"#;
    assert_eq!(rig.accepts(page), "pay=50000 pay=40000 tx=1 tx=2");
    for (old, new) in [("start", "// start"), (");<", "); negate()<"), ("a<b", "</script>")] {
        rig.refuses(&page.replace(old, new), "markup/0/row", Fault::Differs);
    }

    let quoted =
        json!({"row": "<script>me = JSON.parse({json})</script>", "json": {"{json}": {"name": "{named}"}}});
    let page = r#"<script>me=JSON.parse("{\"name\":\"Ada\"}")</script></html>"#;
    assert_eq!(Rig::new(json!({"markup": [quoted]})).accepts(page), "named=Ada");
}

#[test]
fn free_tags_are_inline_and_hide_no_cell_or_row() {
    let pieces = [
        "<span class='a>b'>",
        "</span>",
        "<SVG/>",
        "<br>",
        "<b",
        "<abbrx>",
        "<s>",
        "</td>",
        "<td>",
        "<td/>",
        "<tr>",
        "</tr>",
        "$1",
        "<",
        "</",
        "</>",
        ">",
        "<!--",
        "-->",
        "<script>",
        "<h2>",
        "<table>",
        " ",
    ];
    let rng = &mut crate::support::Rng::new(0);
    for end in ["</td>", ""] {
        let row = format!("<tr><td>{{any tags}}{end}<td>{{debt}}</td></tr>");
        let rig = Rig::new(
            json!({"markup": [{"inside": ["<main>"], "row": row, "take": "all", "least": 0, "most": 3, "end": {"fewer_than": 9},
            "skip": [format!("<tr><td>{{any tags}}{end}<th>{{any}}</th></tr>")]}]}),
        );
        let page = |cell: &str| {
            format!(
                "<main><tr><td>{cell}{end}<td>$5</td></tr><tr><td><b>Sum</b>{end}<th>5</th></tr></main></html>"
            )
        };
        assert_eq!(rig.accepts(&page("Car <span class=new><img src=a>Joint</span>")), "debt=500");
        assert_eq!(rig.accepts(&page("")), "debt=500");
        assert!(rig.verdict(page(&format!("<b>{end}<td>$50,000</td></tr><tr><td></b>")).as_bytes()).is_err());
        rig.refuses(&page("<h2>Paid</h2>"), "markup/0/row", Fault::Differs);
        for _ in 0..600 {
            drop(rig.verdict(page(&[(); 3].map(|()| rng.choose(&pieces)).concat()).as_bytes()));
        }
    }
}

#[test]
fn a_tables_row_may_have_a_spare_inline_end_tag() {
    let rig = Rig::new(json!({"markup": [{"row": "<tr><td><a>Holder</a></a></td><td>{holder}</td></tr>"}]}));
    let page = |cell: &str| format!("<tr><td>{cell}</td><td>Ada</td></tr></html>");
    assert_eq!(rig.accepts(&page("<a>Holder</a></a>")), "holder=Ada");
    for cell in ["<a>Payee</a></a>", "<a>Holder</a>'s payee</a>", "<a>Holder</a></a>'s payee"] {
        rig.refuses(&page(cell), "markup/0/row", Fault::Differs);
    }
}

#[test]
fn a_row_may_be_the_start_of_a_div() {
    let rig = Rig::new(json!({"markup": [{"row": "<div>Hello, <b>{holder}</b>"}]}));
    assert_eq!(
        rig.accepts("<div>To <b>Eve</b></div><div>Hello, <b>Ada</b>. <form></form></div></html>"),
        "holder=Ada"
    );
}

#[test]
#[should_panic(expected = "not one JSON value")]
fn known_issue_json_after_a_rows_number_in_a_string_can_be_read() {
    // The App Router of Next.js sends its data like this.
    let unit = json!({"row": "<script>self.__next_f.push({json})</script>", "json": [1, {"{json}": {"name": "{named}"}}]});
    let page = r#"<script>self.__next_f.push([1,"5:{\"name\":\"Ada\"}\n"])</script></html>"#;
    assert_eq!(Rig::new(json!({"markup": [unit]})).accepts(page), "named=Ada");
}
