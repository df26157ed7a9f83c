//! An amount gets one verdict, however its page is written and whatever of it a borrower shows.

use blindnotary_error::Result;
use blindnotary_http::tape::Tape;
use blindnotary_page::{
    Edition, Quantity, Threshold,
    amount::{Bounds, Spelling},
    body::Page,
};
use proptest::{collection::vec, prelude::*};

use crate::{
    beside::{HONEST, HONEST_AND_REFUSED, MISLEADING, page},
    harness::*,
};

/// What a verifier concludes from all that a prover would disclose for `read`, even where the prover gives up.
fn verifies(page: &str, read: impl Fn(&mut Tape) -> Result<()>) -> bool {
    let mut plan = Tape::planning(page.as_bytes());
    let _ = read(&mut plan);
    concluded(page.as_bytes(), &plan.hidden(), read).is_some()
}

/// Whether `#b` is at least 5 if it stays hidden, if it is shown, and if the whole page is.
fn verdicts(page: &str, example: Option<&str>) -> [bool; 3] {
    let threshold = "#b=5".parse::<Threshold>().unwrap().spelled_like(example).unwrap();
    let (kind, selector, bounds) = (Page::new(HTML), &threshold.selector, threshold.bounds());
    let tape = &mut Tape::open(page.as_bytes());
    let mut whole = kind.reader(tape, Edition::LATEST);
    [
        verifies(page, |tape| kind.reader(tape, Edition::LATEST).threshold(&threshold, 0)),
        verifies(page, |tape| kind.reader(tape, Edition::LATEST).get(selector)?.check(&bounds)),
        whole.select(selector, Quantity::One).and_then(|found| whole.amount_text(&found[0], &bounds)).is_ok(),
    ]
}

/// Each line of the lists, with its page, its amount's example, and whether that amount is read.
fn cases() -> Vec<(String, Option<&'static str>, bool)> {
    let lists = [(HONEST, true), (HONEST_AND_REFUSED, false), (MISLEADING, false)];
    let lines =
        lists.into_iter().flat_map(|(lines, is_read)| lines.iter().map(move |line| (page(line), is_read)));
    let case = |(page, is_read): (String, bool)| {
        let examples = [("234", "$1,234.56"), ("300", "1 234,56 €")];
        let example = examples.into_iter().find(|(part, _)| !page.contains("b>6<") && page.contains(part));
        (page, example.map(|it| it.1), is_read)
    };
    lines.map(case).collect()
}

/// `character` as a reference, in the way with this number.
fn reference(character: char, way: u8) -> String {
    let code = u32::from(character);
    let named = htmlize::ENTITIES.entries().filter(|it| *it.1 == character.to_string().as_bytes());
    let named =
        named.map(|it| String::from_utf8_lossy(it.0).into_owned()).filter(|it| it.ends_with(';')).max();
    match (way, encoding_rs::WINDOWS_1252.encode(&character.to_string())) {
        (0, _) => format!("&#{code};"),
        (1, _) => format!("&#x{code:X};"),
        (2, _) => format!("&#X{code:04x};"),
        (3, _) => format!("&#{code:07};"),
        (4, _) => format!("&#{code}"),
        (5, (byte, _, false)) => format!("&#{};", byte[0]),
        _ => named.unwrap_or_else(|| character.into()),
    }
}

/// `page` with the characters on the amount's line written in `ways`, one after another.
fn escaped(page: &str, ways: &[u8]) -> String {
    let (mut ways, mut is_kept, mut escaped) = (ways.iter().cycle(), false, String::new());
    let amount = page.find("<b id=b>").unwrap();
    let amount = amount..amount + page[amount..].find("</b>").unwrap();
    for (at, character) in page.char_indices() {
        is_kept |= character == '<' || (character == '&' && page[at..].contains(';'));
        let is_plain = is_kept || amount.contains(&at);
        escaped += &if is_plain {
            character.into()
        } else {
            // A number needs its semicolon before a digit.
            let next = page[at..].chars().nth(1).unwrap_or('<');
            reference(
                character,
                ways.next().map(|&way| if way == 4 && next.is_ascii_digit() { 0 } else { way }).unwrap(),
            )
        };
        is_kept &= !">;".contains(character);
    }
    escaped
}

#[test]
fn the_verdict_is_the_same_however_much_is_shown() {
    let wrong =
        cases().into_iter().filter(|(page, example, is_read)| verdicts(page, *example) != [*is_read; 3]);
    assert_eq!(Vec::from_iter(wrong.map(|(page, example, _)| (verdicts(&page, example), page))), []);
}

proptest! {
    #![proptest_config(config(1500))]

    #[test]
    fn the_verdict_is_the_same_however_a_character_is_escaped(
        (page, example, is_read) in prop::sample::select(cases()),
        ways in vec(0..8u8, 1..4),
    ) {
        let page = escaped(&page, &ways);
        prop_assert_eq!(verdicts(&page, example), [is_read; 3], "{}", page);
    }
}

#[test]
fn a_name_that_is_written_in_references_stays_hidden_beside_an_amount() {
    let page = page("&#x410;&#x43D;&#1085;&#x4E2D;: @");
    let threshold = "#b=5".parse::<Threshold>().unwrap().spelled_like(Some("$1,234.56")).unwrap();
    let mut plan = Tape::planning(page.as_bytes());
    Page::new(HTML).reader(&mut plan, Edition::LATEST).threshold(&threshold, 0).unwrap();
    let hidden = Vec::from_iter(plan.hidden().into_iter().map(|run| &page[run]));
    assert_eq!(hidden[..4], ["10", "3D", "85", "E2D"]);
}

fn bound(content_type: &str, selector: &str, edition: Edition) -> impl Fn(&mut Tape) -> Result<bool> {
    let bounds = Bounds::parse(Spelling::default(), None, Some("5000")).unwrap();
    move |tape| {
        let kind = Page::new(content_type);
        let mut reader = kind.reader(tape, edition);
        let found = reader.select(&selector.parse()?, Quantity::One)?;
        reader.bound(&found[0], &bounds).map(|()| reader.objections().is_empty())
    }
}

#[test]
fn no_escape_hides_that_a_text_reads_two_ways() {
    let html = ["@", "@&#160;", "&#xa0;@", "@&nbsp;", "&#8206;@"]
        .map(|it| (HTML, "#b", format!("<p id=b>{it}</p>")));
    let json = ["@", "\\u200e@"].map(|it| (JSON, "/b", format!("{{\"b\":\"{it}\"}}")));
    for (kind, selector, page) in html.into_iter().chain(json) {
        let point = if kind == HTML { "&#46;" } else { "\\u002e" };
        for (amount, is_met) in
            [("12.000", false), (&format!("12{point}000"), false), ("12.00", true), ("0.125", true)]
        {
            let page = page.replace('@', amount);
            let is_proved =
                |edition| verifies(&page, |tape| bound(kind, selector, edition)(tape).map(|it| assert!(it)));
            assert_eq!(is_proved(Edition::LATEST), is_met, "{page}");
            // A prover of the third edition saw no second reading where an escape has digits.
            let read = bound(kind, selector, Edition::V3);
            let mut plan = Tape::planning(page.as_bytes());
            let _ = read(&mut plan);
            assert!(is_met || concluded(page.as_bytes(), &plan.hidden(), read) != Some(true), "{page}");
        }
    }
}

#[test]
fn groups_of_two_are_read_with_escaped_commas() {
    assert_eq!(verdicts("<p id=b>1&#44;25&#x2c;000.00</p>", Some("1,234.56")), [true; 3]);
}

#[test]
fn an_amount_is_read_however_it_is_indented_but_never_across_lines() {
    assert_eq!(verdicts("<p id=b>\n  5\n  300,00 €\n</p>", Some("1 234,56 €")), [true; 3]);
    assert_eq!(verdicts("<div id=b><p>5</p>\n300,00 €</div>", Some("1 234,56 €")), [false; 3]);
    assert_eq!(verdicts("<p id=b>&amp;#36;6.00</p>", Some("$1,234.56")), [false; 3]);
}

/// Whether the verifier of a proof of format 3 has no objection to `#b` being at least 5.
fn passes_in_third_edition(line: &str, shows_page: bool) -> bool {
    let page = page(line);
    let read = |tape: &mut Tape| {
        let kind = Page::new(HTML);
        let mut reader = kind.reader(tape, Edition::V3);
        reader.threshold(&"#b=5".parse()?, 0).map(|()| reader.objections().is_empty())
    };
    let mut plan = Tape::planning(page.as_bytes());
    read(&mut plan).unwrap();
    concluded(page.as_bytes(), &if shows_page { Vec::new() } else { plan.hidden() }, read).unwrap()
}

#[test]
fn a_proof_of_format_3_gets_the_newer_checks_as_far_as_it_shows_the_page() {
    assert!(passes_in_third_edition("Balance: #", false) && passes_in_third_edition("Balance: #", true));
    assert!(!passes_in_third_edition("-<img src=sar.svg alt=SAR>#", false));
    assert!(!passes_in_third_edition("Balance: &#150;#", true) && !passes_in_third_edition("# zł DR", true));
}

/// Such a proof is the same for `&#150;` as for six letters.
#[test]
#[should_panic(expected = "a debt met a lower bound")]
fn known_issue_a_proof_of_format_3_can_hide_a_dash_that_is_a_reference() {
    assert!(!passes_in_third_edition("Balance: &#150;#", false), "a debt met a lower bound");
}

/// Whether `selector` is read if the rest of the page is hidden, and if it is shown.
fn is_read(kind: &str, page: &str, selector: &str) -> [bool; 2] {
    let selectors = [selector];
    let read = |tape: &mut Tape| reading(kind, &selectors, Quantity::One)(tape).map(drop);
    let mut all_but_the_field = vec![];
    all_but_the_field.extend(page.find("6,").map(|at| at + 2..page.len() - 1));
    let is_read_hidden = verifies(page, read)
        || (kind == JSON && concluded(page.as_bytes(), &all_but_the_field, read).is_some());
    [is_read_hidden, concluded(page.as_bytes(), &[], read).is_some()]
}

#[test]
fn json_that_is_malformed_after_the_field_is_refused_whether_it_is_hidden_or_shown() {
    let of = |rest: &str| format!(r#"{{"b":6,"c":{rest}}}"#);
    for rest in [
        "[1,]",
        "[,1]",
        "[1 2]",
        "[1}",
        r#"{"a"}"#,
        r#"{"a":}"#,
        r#"{1:2}"#,
        r#""a"b"c""#,
        r#"1,"d""#,
        r#"[[],"a":1]"#,
        r#"[[[[[[]],"a":1}]]]"#,
        r#"[],7"#,
    ] {
        assert_eq!(is_read(JSON, &of(rest), "/b"), [false; 2], "{rest}");
    }
    for rest in ["[]", "{ }", r#"[1 , "a\"" ,{"a" : [[[[null]]]], "b":-1e3}]"#, "NaN"] {
        assert_eq!(is_read(JSON, &of(rest), "/b"), [true; 2], "{rest}");
    }
}

#[test]
fn xhtml_that_a_browser_abandons_is_refused_whether_it_is_hidden_or_shown() {
    let of = |start: &str, part: &str| {
        format!("{start}<html xmlns='http://www.w3.org/1999/xhtml'>{part}<p id='b'>6</p></html>")
    };
    for part in [
        "AT & T",
        "&amp",
        "&nbsp;",
        "&#0;",
        "&#xD800;",
        "&#65534;",
        "&#x110000;",
        "&#X41;",
        "]]>",
        "\u{1}",
        "\u{ffff}",
        "<a b='<'/>",
        "<a b='&'/>",
        "<a b='' b=''/>",
        "<a b=''c=''/>",
        "<a 1=''/>",
        "<a / b=''></a>",
        "<a></a b=''>",
        "<a x:b=''/>",
        "<!-- -- -->",
        "<!-- --->",
        "<![CDATA[\u{1}]]>",
        "<?xml version='1.0'?>",
    ] {
        assert_eq!(is_read(XHTML, &of("", part), "#b"), [false; 2], "{part}");
    }
    for part in [
        "AT &amp; T &lt;&gt;&quot;&apos; &#9;&#0065;&#x10FFFF; é😀\u{fffd} ]] >",
        "<a b=']]>&#38;' xml:lang='en'/>",
        "<a x:b='' xmlns:x='y'></a >",
        "<!-- - & -->",
        "<![CDATA[&<]]>",
        "<?a & ?>",
    ] {
        assert_eq!(is_read(XHTML, &of("<?xml version='1.0'?>", part), "#b"), [true; 2], "{part}");
    }
    let doctype = "<!DOCTYPE html PUBLIC '-//W3C//DTD XHTML 1.1//EN' 'xhtml11.dtd'>";
    assert_eq!(is_read(XHTML, &of(doctype, "&nbsp;"), "#b"), [true; 2]);
}

#[test]
fn a_hidden_amount_is_read_through_unusual_references() {
    for (amount, is_met) in [
        ("&#x0024;6.00", true),
        ("&#X24;1&comma;25&comma;000&period;00", true),
        ("&#x0024;4&#0046;99", false),
        ("&#x002D;&#x0024;6.00", false),
        ("&#x0025;6.00", false),
    ] {
        assert_eq!(verdicts(&format!("<p id=b>{amount}</p>"), Some("$1,234.56")), [is_met; 3], "{amount}");
    }
    assert_eq!(verdicts("<p id=b>6,00&NonBreakingSpace;&#128;</p>", Some("1 234,56 €")), [true; 3]);
}

/// To decode a digit's reference in the clear would disclose the digit, and so would finding the end of a reference
/// that has no semicolon.
#[test]
#[should_panic(expected = "an honest amount is refused while hidden")]
fn known_issue_a_hidden_amount_cannot_have_a_digit_that_is_a_reference() {
    let verdicts = verdicts("<p id=b>$&#54;.00</p>", Some("$1,234.56"));
    assert_eq!(verdicts, [true; 3], "an honest amount is refused while hidden");
}

#[test]
#[should_panic(expected = "left: [false, true, true]")]
fn known_issue_a_hidden_amount_cannot_have_a_reference_without_its_semicolon() {
    assert_eq!(verdicts("<p id=b>&pound6.00</p>", Some("£1,234.56")), [true; 3]);
}

proptest! {
    #![proptest_config(config(2000))]

    #[test]
    fn hidden_json_is_held_to_the_grammar_of_shown_json(
        changes in vec((any::<prop::sample::Index>(), prop::sample::select(&["", "[", "]", "{", "}", ",", ":", "1", " ", "\"k\"", "\""][..])), 0..3),
    ) {
        let mut parts = Vec::from_iter(r#""k" : [ 1 , { "k" : [ [ ] , { } , [ { "k" : 1 } ] ] , "k" : "k" } , [ ] ] , "k" : 1"#.split(' '));
        for (place, part) in changes {
            let at = place.index(parts.len());
            parts[at] = part;
        }
        let [hidden, shown] = is_read(JSON, &format!(r#"{{"b":6,{}}}"#, parts.concat()), "/b");
        prop_assert_eq!(hidden, shown);
    }
}
