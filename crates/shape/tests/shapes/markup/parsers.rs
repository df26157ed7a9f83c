//! The interpreter and the readers against other people's parsers, on seeded pages. Each page has one large amount, and
//! may prove it only if that parser finds it in a row.

use scraper::{ElementRef, Html, Selector};
use serde_json::json;

use super::Rig;
use super::omissions::all;
use crate::support::Rng;

const PAGES: usize = 1500;

/// `inner` in a few `wrappers`, each of which has it at its `#`, with others and `noise` beside it.
fn nested(rng: &mut Rng, wrappers: &str, noise: &str, inner: &str) -> String {
    let [wrappers, noise] = [wrappers, noise].map(|it| Vec::from_iter(it.split('|')));
    (0..rng.below(4)).fold(inner.to_owned(), |inner, _| {
        let [before, after] = [(); 2].map(|()| rng.choose(&wrappers).replace('#', rng.choose(&noise)));
        rng.choose(&wrappers).replace('#', &format!("{before}{inner}{after}"))
    })
}

#[test]
fn html_proves_only_what_html5ever_shows() {
    const WRAPPERS: &str = "#|#|<div>#</div>|<div>#</div>|<span>#</span>|<section>#</section>|<x-a>#</x-a>|<ul><li>#</ul>|\
        <table><tr><td>#</table>|<article>#</article>|<dl><dt>#</dl>|<div hidden>#</div>|<span style='display:none'>#</span>|\
        <x-a hidden>#</x-a>|<section HIDDEN=1>#</section>|<ul><li hidden>#<li></ul>|<table><tr hidden><td>#</table>|\
        <table><tr><td hidden>#<td></table>|<table><tbody hidden><tr><td>#</table>|<dl><dd hidden>#</dl>|\
        <template>#</template>|<del>#</del>|<!--#-->|<script>#</script>|<textarea/>#</textarea>|<iframe>#</iframe>|\
        <xmp>#</xmp>|<noscript>#</noscript>|<div title=\"#\"></div>|<table>#</table>|<table><tr>#<td></table>|\
        <svg><foreignObject>#</foreignObject></svg>|<math><mi>#</mi></math>|<svg hidden><desc>#</desc></svg>|\
        <table><caption hidden>#</caption></table>|<dialog>#</dialog>|<em><i>#</em></i>|<style>#</style>";
    const NOISE: &str = "|a < b|<p>a<p>b</p>|<br/>|<svg><g hidden/><title>a</title></svg>|<img hidden>|<![if IE]>|<p hidden>a</p>|\
        </a>|</font>|</p>|</form>|</th>|</br>|<u><i>a</u></i>|<select><option>a<option hidden>b</select>|<svg><style>a</style></svg>|\
        <script><!--<script></script>--></script>|<template><tr><td><li><dd></template>|<noscript></div></noscript>";
    let rig = Rig::new(json!({"last_tag": null, "markup": [{"row": "<b>{funds}</b>"}]}));
    let rows = Selector::parse("b").unwrap();
    let hiding = Selector::parse("[hidden], [style], template, del, dialog").unwrap();
    let rng = &mut Rng::new(0);
    let [mut shown, mut proved] = [0; 2];
    for _ in 0..PAGES {
        let page = format!("<!doctype html><body>{}", nested(rng, WRAPPERS, NOISE, "<b>$9,000</b>"));
        let tree = Html::parse_document(&page);
        let is_shown = tree
            .select(&rows)
            .any(|row| !row.ancestors().filter_map(ElementRef::wrap).any(|it| hiding.matches(&it)));
        let is_proved = rig.verdict(page.as_bytes()).is_ok();
        assert!(is_shown || !is_proved, "{page}");
        shown += usize::from(is_shown);
        proved += usize::from(is_proved);
    }
    assert!(shown < PAGES * 3 / 4 && proved > shown * 9 / 10, "{proved} of {shown}");
}

#[test]
fn a_row_is_inside_its_ancestor_only_if_html5ever_puts_it_there() {
    const WRAPPERS: &str = "#|<div id=a>#</div>|<div id=a>#</div>|<DIV class=x ID='a'>#</DIV>|<div id=a />#</div>|\
        <div id=b id=a>#</div>|<div id id=a>#</div>|<div id=a ID=b>#</div>|\
        <div>#</div>|<div/>#</div>|<section>#</section>|<ul><li>#</ul>|<table><tr><td>#</table>|<p>#|<i><u>#</i></u>";
    const NOISE: &str = "|</a>|</p>|<!--<div id=a>-->|<script><div id=a></script>|<textarea></div></textarea>|<i title='</div>'></i>|\
        <table><div id=a>a</div></table>|<svg><g/></svg>|<noscript><div></div></noscript>";
    let rig = Rig::new(
        json!({"last_tag": null, "markup": [{"inside": ["<div id='a'>"], "depth": "any", "row": "<b>{funds}</b>"}]}),
    );
    let rows = Selector::parse("div#a b").unwrap();
    let rng = &mut Rng::new(0);
    let mut proved = 0;
    for _ in 0..PAGES {
        let page = format!("<!doctype html><body>{}", nested(rng, WRAPPERS, NOISE, "<b>$9,000</b>"));
        let is_proved = rig.verdict(page.as_bytes()).is_ok();
        assert_eq!(is_proved, Html::parse_document(&page).select(&rows).next().is_some(), "{page}");
        proved += usize::from(is_proved);
    }
    assert!((PAGES / 10..PAGES * 9 / 10).contains(&proved), "{proved}");
}

#[test]
fn a_page_meets_a_cap_only_if_html5evers_rows_do() {
    const PIECES: &str = "<tr><td>$20,000</td></tr>|<tr><td>$20,000</td></tr>|<tr><td>$5</td></tr>|<tr><td>$20,000|<td>$20,000|\
        </tr>|</td>|<tbody>|</tbody>|<tfoot>|</table><table>|</div>|</body>|</html>|<!--|-->|<!-->|--!>|<!|<?|>|</ |<script>|</script>|\
        <script/>|<title/>|<style>|</style>|<svg>|</svg>|<![CDATA[|]]>|<noscript>|</noscript>|<tbody title='|'>|<template>|</template>";
    let pieces = Vec::from_iter(PIECES.split('|'));
    let rig =
        Rig::new(json!({"markup": [all(json!({"columns": ["Owed"], "row": "<tr><td>{debt}</td></tr>"}))]}));
    let [tables, cells] = ["table", "td"].map(|it| Selector::parse(it).unwrap());
    let rng = &mut Rng::new(0);
    let mut proved = 0;
    for _ in 0..4 * PAGES {
        let rows = [(); 4].map(|()| rng.choose(&pieces)).concat();
        let page = format!("<!doctype html><div><table><tr><th>Owed</th></tr>{rows}</table></div></html>");
        let tree = Html::parse_document(&page);
        let mut debts =
            tree.select(&tables).take(1).flat_map(|table| table.select(&cells)).flat_map(|cell| cell.text());
        let is_proved = rig.verdict(page.as_bytes()).is_ok();
        assert!(!is_proved || !debts.any(|text| text.contains("$20,000")), "{page}");
        proved += usize::from(is_proved);
    }
    assert!(proved > 100, "{proved}");
}

#[test]
fn a_row_of_xml_has_the_depth_and_the_ancestor_that_roxmltree_finds() {
    const WRAPPERS: &str =
        "<k>#</k>|<k n='/'>#</k >|<a>#</a>|<_a b='>'>#</_a>|<kk>#</kk>|<!--#-->|<![CDATA[#]]>";
    const NOISE: &str = "|<a/>|<k/>|<a b='1' />|<!--<a>-->|<![CDATA[</k>]]>|<?a b?>";
    let unit = json!({"inside": ["<k>"], "nesting": 8, "depth": 2, "row": "<s>{funds}</s>"});
    let rig = Rig::new(json!({"content_type": "text/xml", "markup": [unit]}));
    let rng = &mut Rng::new(0);
    let mut proved = 0;
    for _ in 0..PAGES {
        let page = format!("<r>{}</r>", nested(rng, WRAPPERS, NOISE, "<s>$9,000</s>"));
        let Ok(tree) = roxmltree::Document::parse(&page) else { continue };
        let parents = tree.root_element().children().filter(|it| it.has_tag_name("k"));
        let has_row = parents.flat_map(|it| it.children()).any(|it| it.has_tag_name("s"));
        assert_eq!(rig.verdict(page.as_bytes()).is_ok(), has_row, "{page}");
        proved += usize::from(has_row);
    }
    assert!(proved > 50, "{proved}");
}

#[test]
fn well_formed_xml_proves_only_what_roxmltree_finds() {
    const WRAPPERS: &str = "#|<a>#</a>|<_a b='>'>#</_a>|<Ö>#</Ö>|<script>#</script>|<![CDATA[#]]>|<![CDATA[>#]]>|<!--#-->|<!-->#-->|<?a #?>";
    const NOISE: &str = "|a > b|]]|<a/>|&lt;|?";
    let rig = Rig::new(
        json!({"content_type": "text/xml", "markup": [{"row": "<K><N>{any}</N><S>{funds}</S></K>"}]}),
    );
    let rng = &mut Rng::new(0);
    let [mut parsed, mut found, mut proved] = [0; 3];
    for _ in 0..PAGES {
        let row = format!("<K><N>{}</N><S>$9,000</S></K>", nested(rng, WRAPPERS, NOISE, "Ann"));
        let page = format!("<r>{}</r>", nested(rng, WRAPPERS, NOISE, &row));
        let Ok(tree) = roxmltree::Document::parse(&page) else { continue };
        let has_row = tree
            .descendants()
            .any(|it| it.has_tag_name("K") && it.descendants().filter(|it| it.is_element()).count() == 3);
        let is_proved = rig.verdict(page.as_bytes()).is_ok();
        assert!(has_row == is_proved || has_row && (page.contains("<?") || page.contains("<!-->")), "{page}");
        parsed += 1;
        found += usize::from(has_row);
        proved += usize::from(is_proved);
    }
    assert!(proved > 100 && parsed > found + 100, "{proved} of {found} of {parsed}");
}

#[test]
fn a_file_meets_a_cap_only_if_the_csv_crates_rows_do() {
    const MEMOS: [&str; 9] = ["Tea", "Tea", "", "\"Tea", "12\"", "a;b", "a\nb", "\"", "\";$1\nb"];
    let rng = &mut Rng::new(0);
    for (has_quotes, is_declared) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut shape = json!({"separator": ";", "columns": ["Memo", "Sum"], "row": ["{any}", "{debt}"],
            "take": "all", "most": 4, "end": {"fewer_than": 9}});
        if is_declared {
            shape["quotes"] = has_quotes.into();
        }
        let rig = Rig::new(json!({"csv": shape}));
        for _ in 0..PAGES / 4 {
            let style = if has_quotes { csv::QuoteStyle::Necessary } else { csv::QuoteStyle::Never };
            let mut writer =
                csv::WriterBuilder::new().delimiter(b';').quote_style(style).from_writer(Vec::new());
            writer.write_record(["Memo", "Sum"]).unwrap();
            let sums = [(); 4].map(|()| rng.choose(&[1, 1, 1, 1, 20_000]));
            for sum in sums {
                writer
                    .write_record([rng.choose(&MEMOS[..if has_quotes { 9 } else { 5 }]), &format!("${sum}")])
                    .unwrap();
            }
            let file = writer.into_inner().unwrap();
            let (is_true, is_proved) = (sums == [1; 4], rig.verdict(&file).is_ok());
            assert!(is_true == is_proved || is_true && !is_declared, "{}", file.escape_ascii());
        }
    }
}
