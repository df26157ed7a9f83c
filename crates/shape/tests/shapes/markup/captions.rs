//! Tables that only their captions tell apart.

use blindnotary_shape::Fault;
use serde_json::json;

use super::Rig;
use super::omissions::all;
use crate::support::Rng;

const ROW: &str = "<tr><td>{funds}</td></tr>";
const SAVINGS: &str = "<caption>Savings</caption>";
const LOANS: &str = "<caption>Loans</caption>";
const PICKED: &str = "^<tr><td>$6,00^0</td></tr>";

fn table(caption: &str, rows: &str) -> String {
    format!("<table>{caption}<tr><th>Sum</th></tr>{rows}</table>")
}

#[test]
fn a_caption_holds_for_its_own_table_only() {
    let alone = json!({"caption": "Savings", "row": ROW});
    let titled = json!({"caption": "Savings", "columns": ["Sum"], "row": ROW});
    for (unit, place) in [(alone, "markup/0/caption"), (titled, "markup/0/columns")] {
        let rig = Rig::new(json!({"markup": [unit]}));
        for caption in
            [SAVINGS, " <CAPTION class=x> <b>Savings</b> </caption><colgroup><col></colgroup><tbody>"]
        {
            let page = table(LOANS, "") + &table(caption, PICKED) + "</html>";
            assert!(rig.proves(&page), "{page}");
            assert_eq!(rig.accepts(&page.replace('^', "")), "funds=600000");
        }
        for page in [
            table(SAVINGS, "") + &table(LOANS, PICKED),
            table(SAVINGS, "") + &table("", PICKED),
            table(SAVINGS, "") + PICKED,
            format!("<table>{SAVINGS}</table>") + &table("", PICKED),
            table(SAVINGS, &format!("<tr><td>{}</td></tr>", table("", PICKED))),
            table(LOANS, &format!("<tr><td>{}</td></tr>{PICKED}", table(SAVINGS, ""))),
            table("<caption>Savings <b>loans</b></caption>", PICKED),
            table("<tr><th>Savings</th></tr>", PICKED),
        ] {
            assert!(!rig.proves(&format!("{page}</html>")), "{page}");
        }
        rig.refuses(&(table(LOANS, &PICKED.replace('^', "")) + "</html>"), place, Fault::Missing);
    }
}

#[test]
fn a_list_of_all_has_every_table_with_its_caption() {
    let unit = all(json!({"caption": "Loans", "columns": ["Sum"], "row": "<tr><td>{debt}</td></tr>",
        "except": [{"caption": "Savings", "columns": ["Sum"]}]}));
    let rig = Rig::new(json!({"markup": [unit]}));
    let page = |second| table(LOANS, PICKED) + &table(second, "<tr><td>$9,000</td></tr>") + "</html>";
    assert!(rig.proves(&page(SAVINGS)));
    assert!(!rig.proves(&page(LOANS)));
}

#[test]
fn the_reader_finds_the_captions_that_the_interpreter_does() {
    let pieces = "||||<caption>|</caption>|<caption>Savings|Savings|x|<tr>|<th>|<table>|</table>|<col>|<script></script>|<h2>";
    let pieces = Vec::from_iter(pieces.split('|'));
    let holder = json!({"columns": ["Who"], "row": "<b>{holder}</b>"});
    let rng = &mut Rng::new(0);
    for unit in [
        json!({"caption": "Savings", "row": ROW}),
        json!({"caption": "Savings{any}", "columns": ["Sum"], "row": ROW}),
    ] {
        let rig = Rig::new(json!({"markup": [unit, holder]}));
        let mut is_accepted = || {
            let [a, b, c] = [(); 3].map(|()| rng.choose(&pieces));
            let funds = table(&format!("{a}{SAVINGS}{b}"), "<tr><td>$6,000</td></tr>");
            rig.verdict(format!("{funds}<table>{c}<tr><th>Who<tr><td><b>Al</b></table></html>").as_bytes())
                .is_ok()
        };
        let accepted = (0..1000).filter(|_| is_accepted()).count();
        assert!((50..950).contains(&accepted), "{accepted}");
    }
}

/// Elements that add no text to a heading or a title.
const TEXTLESS: [&str; 8] = [
    "<script>sort('<td>')</script>",
    "<script><!-- <script></script>x--></script>",
    "<script/></script>",
    "<textarea>x</textarea>",
    "<style>th {}</style>",
    "<svg><title>Sort</title></svg>",
    "<template id='B:0'></template>",
    "<noscript><img src=x></noscript>",
];

#[test]
fn a_script_in_a_heading_or_among_titles_hides_no_table_from_a_list_of_all() {
    let unit =
        json!({"heading": "Owed", "caption": "Loans", "columns": ["Sum"], "row": "<tr><td>{debt}</td></tr>"});
    let rig = Rig::new(json!({"markup": [all(unit)]}));
    let place = |rows| format!("<h2>Owed</h2>{}", table(LOANS, rows));
    for element in TEXTLESS {
        for at in ["Owed", "</h2>", "<caption>", "Loans", "</caption>", "<tr><th>", "<th>", "Sum", "</th>"] {
            let page = |rows| place(PICKED) + &place(rows).replace(at, &format!("{element}{at}")) + "</html>";
            let (indebted, honest) = (page("<tr><td>$900,000</td></tr>"), page("^<tr><td>$^7</td></tr>"));
            assert!(!rig.proves(&indebted), "{indebted}");
            assert!(rig.proves(&honest), "{honest}");
            assert_eq!(rig.accepts(&honest.replace('^', "")), "debt=600000 debt=700");
        }
    }
}

#[test]
fn the_reader_passes_the_scripts_among_titles_that_the_interpreter_does() {
    let broken =
        "<script>|</script>|<textarea>|</textarea>|<SCRIPT a='>'></table></SCRIPT >|<!--|x|<h3>|<table>|<";
    let pieces = Vec::from_iter(broken.split('|').chain(TEXTLESS));
    let unit = json!({"heading": "Owed", "caption": "Loans{any}", "columns": ["Sum"], "row": "<tr><td>{debt}</td></tr>"});
    let rig = Rig::new(json!({"markup": [all(unit)]}));
    let place = |rows| format!("<h2>Owed</h2>{}", table(LOANS, rows));
    let rng = &mut Rng::new(0);
    let mut is_accepted = || {
        let mut second = place("<tr><td>Unknown</td></tr>");
        for _ in 0..2 {
            let at = rng.choose(&["Owed", "</h2>", "ans", "</caption>", "<th>", "Sum", "</th>"]);
            second = second.replacen(at, &format!("{}{at}", rng.choose(&pieces)), 1);
        }
        rig.verdict((place("") + &second + "</html>").as_bytes()).is_ok()
    };
    let accepted = (0..1000).filter(|_| is_accepted()).count();
    assert!((50..950).contains(&accepted), "{accepted}");
}

#[test]
fn a_picked_script_among_titles_hides_no_table_from_a_list_of_all() {
    let unit = all(json!({"caption": "Loans", "columns": ["Sum"], "row": "<tr><td>{debt}</td></tr>"}));
    let rig = Rig::new(json!({"markup": [unit, {"row": "<script data-user='{holder}'>{any}</script>"}]}));
    for at in ["Loans", "</caption>", "Sum", "</th>"] {
        let script = format!("^<script data-user='A^l'>sort()</script>{at}");
        let page = |rows| table(LOANS, PICKED) + &table(LOANS, rows).replace(at, &script) + "</html>";
        // The next test has the honest page with a pick after the last title.
        assert!(at == "</th>" || rig.proves(&page("^<tr><td>$^7</td></tr>")), "{at}");
        assert!(!rig.proves(&page("<tr><td>$900,000</td></tr>")), "{at}");
    }
}

#[test]
#[should_panic(expected = "Err(Shape { page: 0, offset: 19 })")]
fn known_issue_a_row_after_the_last_titles_text_can_be_picked() {
    let unit = all(json!({"columns": ["Sum"], "row": "<tr><td>{debt}</td></tr>"}));
    let rig = Rig::new(json!({"markup": [unit, {"row": "<em>{any}<i title='{holder}'></i></em>"}]}));
    let page = |title: &str| {
        table("", PICKED).replace("Sum", &title.replace('#', "^<em><i title='A^l'></i></em>")) + "</html>"
    };
    assert!(rig.proves(&page("#Sum")));
    assert!(rig.proves(&page("Sum#")));
}

#[test]
fn a_heading_or_table_among_titles_hides_no_table_from_a_list_of_all() {
    let unit = all(json!({"caption": "Loans", "columns": ["Sum"], "row": "<tr><td>{debt}</td></tr>"}));
    let rig = Rig::new(json!({"markup": [unit, {"heading": "Me", "row": "<em>{holder}</em>"}]}));
    let proves = |caption| {
        let second = table(caption, "<tr><td>$900,000</td></tr>");
        rig.proves(&format!("<h2>Me</h2>^<em>A^l</em>{}{second}</html>", table(LOANS, PICKED)))
    };
    assert!(!proves(LOANS));
    let captions = ["<caption><h3>Loans</h3></caption>", "<caption>Loans<table></table></caption>"];
    assert_eq!(captions.map(proves), [false; 2]);
}
