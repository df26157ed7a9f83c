//! The interpreter and the readers against other people's parsers, on seeded pages. Each page has one large amount, and
//! may prove it only if that parser finds it in a row.

use scraper::{ElementRef, Html, Selector};
use serde_json::json;

use super::Rig;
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
        <xmp>#</xmp>|<noscript>#</noscript>|<div title=\"#\"></div>";
    const NOISE: &str = "|a < b|<p>a<p>b</p>|<br/>|<svg><g hidden/><title>a</title></svg>|<img hidden>|<![if IE]>|<p hidden>a</p>";
    let rig = Rig::new(json!({"last_tag": null, "markup": [{"row": "<b>{funds}</b>"}]}));
    let rows = Selector::parse("b").unwrap();
    let hiding = Selector::parse("[hidden], [style], template, del").unwrap();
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
