//! Nothing goes unread in the container of a list that takes all rows.

use blindnotary_shape::Fault;
use serde_json::json;

use super::omissions::all;
use super::{Rig, shape_of};
use crate::support::Rng;

const LOAN: &str = "<p><b>$5</b></p>";

/// What might be a debt, or stand for one that comes later.
const STRAYS: [&str; 10] = [
    "<article><b>$900,000</b></article>",
    "<ul><li><b>$900,000</b></li></ul>",
    "<pre><b>$900,000</b></pre>",
    "$900,000",
    "<!-- -->$900,000",
    "</span>$900,000",
    "<loan-card owed='900000'></loan-card>",
    "<h3>Overdue</h3>",
    "<!--$?--><template id='B:0'></template><!--/$-->",
    "<script>loan(900000)</script>",
];

fn section(rows: &str) -> String {
    format!("<h2>Loans</h2><section id=loans>{rows}</section>")
}

fn page(rows: &str) -> String {
    format!("<html><nav>Home</nav>{}<footer>Help</footer></html>", section(rows))
}

fn loans() -> serde_json::Value {
    json!({"inside": ["<section id='loans'>"], "heading": "Loans", "row": "<p><b>{debt}</b></p>"})
}

#[test]
fn a_debt_in_other_markup_is_refused() {
    let mut unit = all(loans());
    unit["skip"] = json!(["<div class='empty'>You have no loans</div>"]);
    let rig = Rig::new(json!({"markup": [unit]}));
    assert_eq!(rig.accepts(&page("")), "");
    assert_eq!(rig.accepts(&page("<div class=empty>You have no loans</div>")), "");
    assert_eq!(rig.accepts(&page(&format!("\n {LOAN}<!-- <i>x</i> -->\r\n\t{LOAN} "))), "debt=500 debt=500");
    assert_eq!(rig.accepts(&page(&format!("<ol class=wide>{LOAN}</ol>"))), "debt=500");
    rig.refuses(&page(&format!("<details>{LOAN}</details>")), "markup/0", Fault::Stray);
    for stray in STRAYS {
        for rows in ["#", "#@", "@#", "@#@"] {
            rig.refuses(&page(&rows.replace('@', LOAN).replace('#', stray)), "markup/0", Fault::Stray);
        }
        rig.refuses(&(section(LOAN) + &page(stray)), "markup/0", Fault::Stray);
        assert!(!rig.proves(&page(stray)), "{stray}");
        assert!(!rig.proves(&page(&format!("^<p><b>$^5</b></p>{stray}"))), "{stray}");
    }
    assert!(rig.proves(&page("^<p><b>$^5</b></p>")));
}

#[test]
fn lists_of_one_or_some_rows_pass_over_other_markup() {
    for mut unit in [json!({"take": "one"}), json!({"take": "some", "most": 2})] {
        unit["inside"] = loans()["inside"].take();
        unit["row"] = "<p><b>{funds}</b></p>".into();
        let rig = Rig::new(json!({"markup": [unit]}));
        assert_eq!(rig.accepts(&page(&(STRAYS.concat() + "<p><b>$6,000</b></p>"))), "funds=600000");
    }
}

#[test]
fn a_tables_rows_count_in_every_group() {
    let unit =
        json!({"columns": ["Owed"], "row": "<tr><td>{debt}</td></tr>", "skip": ["<tr><th>{any}</th></tr>"]});
    let rig = Rig::new(json!({"markup": [all(unit)]}));
    let page = |rows: &str| {
        format!(
            "<table><caption>Loans</caption><thead><tr><th>Owed</th></tr></thead><tbody><tr><td>$5</td></tr></tbody>\
             <tbody class=late>{rows}</tbody><tfoot><tr><th>Total</th></tr></tfoot></table>Help</html>"
        )
    };
    assert_eq!(rig.accepts(&page("<tr><td>$7</td></tr>")), "debt=500 debt=700");
    for stray in ["<td>$900,000</td>", "<table><tr><td>$900,000</td></tr></table>"].iter().chain(&STRAYS) {
        rig.refuses(&page(stray), "markup/0", Fault::Stray);
    }
}

#[test]
fn xml_has_no_other_element_or_cdata_among_its_rows() {
    let unit = all(json!({"inside": ["<loans>"], "row": "<loan owed='{debt}'/>"}));
    let rig = Rig::new(json!({"content_type": "text/xml", "markup": [unit]}));
    let page = |rest: &str| format!("<report><id>7</id><loans><loan owed='$5'/>{rest}</loans></report>");
    assert_eq!(rig.accepts(&page(" <!-- x --><?y?><![CDATA[ ]]>")), "debt=500");
    for stray in
        ["<credit owed='$900,000'/>", "<v2:loan owed='$900,000'/>", "<![CDATA[$900,000]]>", "<tbody/>"]
    {
        rig.refuses(&page(stray), "markup/0", Fault::Stray);
    }
}

#[test]
fn another_units_row_may_stand_among_the_rows_once() {
    let other = json!({"inside": loans()["inside"], "row": "<em>{holder}</em>"});
    let rig = Rig::new(json!({"markup": [all(loans()), other]}));
    let honest = page(&format!("<em>Al</em>{LOAN}"));
    assert_eq!(rig.accepts(&honest), "debt=500 holder=Al");
    assert_eq!(rig.shape.departure(&rig.pages(&[honest.as_bytes()])), None);
    assert!(rig.proves(&page("^<em>A^l</em>")));
    for stray in ["<em>$900,000</em>", "$900,000"] {
        assert!(!rig.proves(&page(&format!("^<em>A^l</em>{stray}"))), "{stray}");
    }
}

#[test]
fn the_reader_finds_the_strays_that_the_interpreter_does() {
    let pieces = "<p>$5|<p>None|<div>yet</div>|<div>|</div>|<em>Al</em>|<em>|x| |<|</|</>|</x>|<!---->|<tbody>|<tbodyx>|<table>|<ul>|\
        <br/>|&nbsp;|<h2>Loans</h2>|</section>|<section id=loans>|<script>|</script>";
    let pieces = Vec::from_iter(pieces.split('|'));
    let mut unit = all(loans());
    unit["row"] = "<p>{debt}".into();
    unit["skip"] = json!(["<p>None", "<p>None<div>yet</div>", "<br>"]);
    let rig = Rig::new(json!({"markup": [unit, {"inside": loans()["inside"], "row": "<em>{holder}</em>"}]}));
    assert!(rig.verdict(page("<em>Al</em><p>None<div>yet</div>").as_bytes()).is_err());
    let rng = &mut Rng::new(0);
    let mut is_accepted = || {
        let mut rows = [rng.choose(&pieces), rng.choose(&pieces), rng.choose(&pieces), "<em>Al</em>"];
        rng.shuffle(&mut rows);
        rig.verdict(page(&rows.concat()).as_bytes()).is_ok()
    };
    let accepted = (0..3000).filter(|_| is_accepted()).count();
    assert!((50..2000).contains(&accepted), "{accepted}");
}

#[test]
fn another_units_ancestor_cannot_hide_a_second_container() {
    let other = json!({"inside": ["<section class='card'>"], "row": "<em>{holder}</em>"});
    let plain = json!({"inside": ["<section class='loans'>"], "row": "<p>{debt}</p>"});
    let mut headed = plain.clone();
    headed["heading"] = "Loans".into();
    let rigs = [(plain, ""), (headed, "<h2>Loans</h2>")]
        .map(|(unit, heading)| (Rig::new(json!({"markup": [other, all(unit)]})), heading));
    let page = |heading: &str, rest: &str| {
        format!(
            "<section class=card>^<em>A^l</em></section>{rest}<h2>More</h2>\
             <section class=loans>{heading}^<p>$^5</p></section></html>"
        )
    };
    let seconds = [
        "<section class='card loans'>#</section>",
        "<section class=card><section class=loans>#</section></section>",
    ];
    let indebted = Vec::from_iter(rigs.iter().flat_map(|(rig, heading)| {
        seconds.map(|it| (rig, page(heading, &it.replace('#', &format!("{heading}<p>$900,000</p>")))))
    }));
    assert_eq!(Vec::from_iter(indebted.iter().map(|(rig, page)| rig.proves(page))), [false; 4]);
    for (rig, page) in indebted {
        rig.refuses(&page.replace('^', ""), "markup", Fault::Covered);
    }
    for (rig, heading) in &rigs {
        let unnamed = "<section class=card><section><p>$900,000</p></section></section>";
        assert!(!rig.proves(&page(heading, unnamed)));
        assert!(rig.proves(&page(heading, unnamed).replace("$900,000", "Offers")));
        let offers = "<section class='card loans'><h2>Offers</h2></section>";
        assert_eq!(rig.proves(&page(heading, offers)), !heading.is_empty());
    }
}

#[test]
fn another_units_table_cannot_hide_a_second_table() {
    let debts = all(json!({"columns": ["Owed"], "row": "<tr><td>{debt}</td></tr>"}));
    let rig = Rig::new(json!({"markup": [debts, {"columns": ["Name"], "row": "<em>{holder}</em>"}]}));
    let owed = |rows: &str| format!("<table><tr><th>Owed</th></tr>{rows}</table>");
    let page = |rest: &str| {
        format!(
            "<table><tr><th>Name</th></tr><tr><td>^<em>A^l</em>{rest}</td></tr></table>{}</html>",
            owed("")
        )
    };
    assert!(rig.proves(&page("")));
    assert!(!rig.proves(&page(&owed("<tr><td>$900,000</td></tr>"))));
}

/// Why a shape is refused, if it is.
fn fault_of(request: serde_json::Value) -> String {
    blindnotary_markup::parse(&shape_of(request)).err().map(|error| error.to_string()).unwrap_or_default()
}

#[test]
fn a_first_debt_cannot_pass_for_the_titles() {
    let table = |title: &str| json!({"markup": [all(json!({"columns": ["{any}", title], "row": "<tr><td>{any}</td><td>{debt}</td></tr>"}))]});
    let file =
        |title: &str| json!({"csv": all(json!({"columns": ["{any}", title], "row": ["{any}", "{debt}"]}))});
    for request in [table("{any}"), file("{any}"), file("${any}")] {
        assert!(fault_of(request).contains("pass for the titles"));
    }
    let [table, file] = [table("Owed on {any}"), file("Owed on {any}")].map(Rig::new);
    assert!(table.proves("<table><tr><td>For</td><td>Owed on May 1</td></tr></table></html>"));
    assert!(!table.proves("<table><tr><td>Car</td><td>$900,000</td></tr></table></html>"));
    assert!(file.proves("For,Owed on May 1\n"));
    assert!(!file.proves("Car,$900000\n"));
}

#[test]
fn a_first_group_of_cells_cannot_pass_for_the_titles() {
    let row = "<tbody><tr><td>{debt}</td></tr></tbody>";
    let table = |title: &str| json!({"markup": [all(json!({"columns": [title], "row": row}))]});
    let rig = Rig::new(table("Owed"));
    let page =
        "<table><thead><tr><th>Owed</th></tr></thead><tbody><tr><td>$5</td></tr></tbody></table></html>";
    assert_eq!(rig.accepts(page), "debt=500");
    assert!(fault_of(table("{any}")).contains("pass for the titles"));
}

/// A borrower could call a loan `Total`, and cut the file after it.
#[test]
fn a_debt_cannot_pass_for_the_last_line() {
    let file = |last: [&str; 3]| {
        json!({"csv": all(json!({"columns": ["For", "State", "Owed"], "row": ["{any}", "{state}", "{debt}"],
            "last_line": last}))})
    };
    for state in ["{any}", "Open", "Paid off"] {
        assert!(fault_of(file(["Total", state, "{any}"])).contains("cut the file"), "{state}");
    }
    let rig = Rig::new(file(["Total", "", "{any}"]));
    let page = |rest: &str| format!("For,State,Owed\nTotal,Open,$5\n{rest}");
    assert_eq!(rig.accepts(&page("Van,Paid off,$9\n\nTotal,,$5\n")), "debt=500 state=Open");
    for stray in ["$900000", "Van,Open,$900000,", "Van;Open;$900000", "Van,Due,$900000", "Total,,$5"] {
        assert!(rig.verdict(page(&format!("{stray}\nTotal,,$5\n")).as_bytes()).is_err(), "{stray}");
    }
    assert!(rig.verdict(page("").as_bytes()).is_err());
}

#[test]
fn a_table_that_is_named_by_its_id_may_skip_its_caption_titles_and_total() {
    let unit = json!({"inside": ["<table id='loans'>"], "row": "<tr><td>{debt}</td></tr>",
        "skip": ["<caption>{any}</caption>", "<tr><th>{any}</th></tr>", "<tr class=total><td>{any}</td></tr>"]});
    let rig = Rig::new(json!({"markup": [all(unit)]}));
    let page = |rows: &str| {
        format!(
            "<table id=loans><caption>Loans</caption><thead><tr><th>Owed</th></tr></thead><tbody>{rows}</tbody>\
             <tfoot><tr class=total><td>$5</td></tr></tfoot></table></html>"
        )
    };
    assert_eq!(rig.accepts(&page("")), "");
    assert_eq!(rig.accepts(&page("<tr><td>$5</td></tr>")), "debt=500");
}

#[test]
fn the_reader_finds_the_covered_places_that_the_interpreter_does() {
    let debts = json!({"inside": ["<ol class='b'>", "<ul>"], "heading": "Loans", "row": "<p>{debt}</p>"});
    let rig =
        Rig::new(json!({"markup": [{"inside": ["<ol class='a'>"], "row": "<em>{holder}</em>"}, all(debts)]}));
    let layers = "<ol class=a>#</ol>|<ol class=b>#</ol>|<ol class='b a'>#</ol>|<ol>#</ol>|<ul>#</ul>|<h2>Loans</h2>#|#";
    let wrap = |inner: &String| Vec::from_iter(layers.split('|').map(|layer| layer.replace('#', inner)));
    for start in (0..4).fold(vec!["<p>$900,000</p>".to_owned()], |all, _| all.iter().flat_map(wrap).collect())
    {
        let page = format!(
            "{start}<h2>Me</h2><ol class=a><em>Al</em></ol><h2>Loans</h2><ol class=b><ul></ul></ol></html>"
        );
        let has_list = |mark: &&str| start.split_once(mark).is_some_and(|it| it.1.contains("<ul>"));
        let is_in_place = start.contains("Loans") && ["=b", "='b"].iter().any(has_list);
        assert!(rig.verdict(page.as_bytes()).is_err() || !is_in_place, "{page}");
    }
}

#[test]
fn an_odd_debt_cannot_pass_for_a_loose_units_row() {
    let beside = |other| Rig::new(json!({"markup": [all(loans()), other]}));
    let odd = page("^<em>Tax $900,00^0</em>");
    assert!(!beside(json!({"row": "<em>{holder}</em>"})).proves(&odd));
    let among = beside(json!({"inside": loans()["inside"], "row": "<em>{holder}</em>"}));
    assert!(!among.proves(&odd), "a debt passed for the name");
    among.refuses(&odd.replace('^', ""), "markup/0", Fault::Stray);
    assert_eq!(among.accepts(&page("<em title=7>Al O&#39;Neil<!-- 7 --></em>")), "holder=Al O'Neil");
    beside(json!({"row": "<em>{holder}</em>"})).accepts(&format!("<em>3M</em>{}</html>", section("")));
    let told = beside(json!({"inside": loans()["inside"], "row": "<em class='who'>{holder}</em>"}));
    told.accepts(&page("<em class=who>3M</em>"));
}

#[test]
fn a_debt_outside_the_container_refuses_the_page() {
    let rig = Rig::new(json!({"markup": [all(loans())]}));
    let page = section("") + "<section id=late><p><b>$900,000</b></p></section></html>";
    assert!(!rig.proves(&page), "a debt went unseen");
}

#[test]
fn a_total_with_a_word_before_its_amount_can_be_skipped() {
    let mut unit = all(loans());
    unit["skip"] = json!(["<p><b>Total {any}</b></p>"]);
    let rig = Rig::new(json!({"markup": [unit]}));
    assert_eq!(rig.accepts(&page(&format!("{LOAN}<p><b>Total $5</b></p>"))), "debt=500");
}
