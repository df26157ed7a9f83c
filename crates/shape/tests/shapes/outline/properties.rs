//! What holds of every generated layout.

use blindnotary_shape::outline::{Change, Edit};
use serde_json::json;

use super::generate::{self, cases};
use super::{Rig, one, parse, xml};
use crate::support::Rng;

/// Calls `test` on each layout that matches no page twice, with one of its pages in pieces.
fn for_layouts(count: usize, test: impl Fn(&mut Rng, &Rig, &[(String, bool)])) {
    let mut tested = 0;
    for seed in 0..count {
        let rng = &mut Rng::new(seed);
        let layout = generate::layout(rng);
        let outline = generate::outline(&layout);
        if let Err(error) = parse(&outline, one()) {
            assert!(error.cause.contains("two ways"), "{error}: {outline}");
            continue;
        }
        let mut pieces = Vec::new();
        generate::page(rng, &layout, &mut pieces);
        test(rng, &Rig::new(&outline, one()), &pieces);
        tested += 1;
    }
    assert!(tested > count * 9 / 10, "{tested}");
}

/// The page with `more` before the piece with the index `at`.
fn inserting(pieces: &[(String, bool)], at: usize, more: &str) -> String {
    let [before, after] =
        [&pieces[..at], &pieces[at..]].map(|it| String::from_iter(it.iter().map(|it| &it.0[..])));
    [&before, more, &after].concat()
}

#[test]
fn nothing_that_is_inserted_outside_slots_is_accepted() {
    for_layouts(cases(60), |_, rig, pieces| {
        rig.accepts(inserting(pieces, 0, ""));
        for (at, &(_, is_in_slot)) in pieces.iter().enumerate() {
            let words = ["owed ", "- "].into_iter().filter(|_| !is_in_slot);
            for more in words.chain(["<i></i>", "<div><s>Loans</s></div>", "<s>", "<hr>"]) {
                let page = inserting(pieces, at, more);
                assert!(!rig.gets_through(page.as_bytes()), "{more} at {at}: {page}");
            }
        }
    });
}

#[test]
fn the_reader_and_the_interpreter_agree_on_damaged_pages() {
    for_layouts(cases(60), |rng, rig, pieces| {
        for _ in 0..40 {
            let mut pieces = pieces.to_vec();
            let [from, to] = [(); 2].map(|()| rng.below(pieces.len()));
            match rng.below(3) {
                0 => drop(pieces.drain(from.min(to)..from.max(to))),
                1 => pieces.insert(to, pieces[from].clone()),
                _ => {
                    pieces[to].0 = pieces[to].0.replacen(
                        rng.choose(&[' ', '0', '"', '>', '-']),
                        rng.choose(&["", " ", "1"]),
                        1,
                    )
                }
            }
            let page = inserting(&pieces, 0, "");
            if rig.verdict(&page).is_ok() {
                let offers = rig.shape.offers(0, &rig.pages(page.as_bytes())[0][0]).into_iter();
                let offered = offers.map(|it| vec![it.found.spelling.replace(['$', ','], "")]).collect();
                assert_eq!(rig.provable(&page), offered, "{page}");
            }
        }
    });
}

#[test]
fn an_inserted_element_is_shown_by_edits_that_can_be_folded_in() {
    for_layouts(cases(40), |rng, rig, pieces| {
        let is_between_tags = |at: &usize| pieces[*at].0.starts_with('<') && !pieces[*at].1;
        let at = rng.choose(&Vec::from_iter((0..pieces.len()).filter(is_between_tags)));
        let page = inserting(pieces, at, "<i>Frozen 12</i>");
        let edited = rig.mended(&page);
        assert!(edited.shape.edits().any(|it| it.words.contains("Frozen {digits}")));
        let edits = edited.shape.edits().map(|it| it.edit.clone()).collect();
        let folded = rig.shape.folded(0, &edits).ok();
        assert_eq!(folded.is_some(), edited.shape.edits().all(|it| it.is_amendable));
        folded.into_iter().for_each(|lines| _ = Rig::new(&lines.join("\n"), one()).accepts(&page));
    });
}

/// `text` with a few of its characters dropped, or scraps of the language put in.
fn garbled(rng: &mut Rng, text: &str) -> String {
    const SCRAPS: [&str; 24] = [
        "{",
        "}",
        "<",
        ">",
        "</",
        "/",
        "\"",
        "'",
        "=",
        " ",
        "é",
        "\u{1b}",
        "<!--",
        "-->",
        "<![CDATA[",
        "]]>",
        "{or}",
        "{end}",
        "{also}",
        "{maybe}",
        "{any}",
        "{digits}",
        "{byte 7b}",
        "<svg>",
    ];
    let mut chars = Vec::from_iter(text.chars());
    for _ in 0..1 + rng.below(3) {
        let at = rng.below(chars.len() + 1);
        let end = chars.len().min(at + rng.below(3));
        chars.splice(at..end, rng.choose(&SCRAPS).chars());
    }
    String::from_iter(chars)
}

#[test]
fn a_garbled_outline_or_edit_is_refused_or_has_a_reader() {
    const MARKUP: [&str; 5] =
        ["<b a=\"{digits}\">é</b>", "<div>", "<br>", "a<!---->b", "<script>{any}</script>"];
    for_layouts(cases(20), |rng, rig, _| {
        for _ in 0..100 {
            let markup = rng.choose(&MARKUP);
            let change = rng.choose(&[Change::Add, Change::Swap])(garbled(rng, markup));
            let edit = Edit { request: 0, place: rng.below(40) as u32, change, in_taken_row: false };
            if let Ok(edited) = rig.shape.edited(&[edit].into()) {
                edited.compile().unwrap();
            }
        }
    });
    let outline = "<!a><p b='{digits}' e='d'>é {one of f|g}<!---->h</p>{rows}<i>{also}<i j=\"k\">{text}</i>{or}<l/>{end}";
    for seed in 0..cases(2000) {
        if let Ok(shape) =
            parse(&garbled(&mut Rng::new(seed), outline), if seed % 2 == 0 { xml() } else { json!({}) })
        {
            shape.compile().unwrap();
        }
    }
}
