//! Clean drafts: a text planted in one sample never reaches the template unasked.

use rand::{RngExt, SeedableRng, distr::Alphabetic, rngs::StdRng, seq::IndexedRandom};

use crate::{HTML, JSON, Outcome, Question, draft};

/// Pages in which each `@` is a place for a text, with `#` for the holder and `%` for the amount.
const PAGES: [(&str, &str); 5] = [
    (
        JSON,
        r##"@;{"@":"@","@":{"name":"#","@":["@"],"@":{"@":"@"}},"@":[{"@":"@","@":"%"},{"@":"@"}],"q":"{\"@\":\"@\"}"}"##,
    ),
    (
        HTML,
        "<html><p class='@ @' id=@ @=@ style='@'>@ of #, @</p><h2>In @</h2><table><tr><th>@<th>Sum @<tr class=@ \
         data-@='@'><td><@-x title=@>On @</@-x><td>% @<tr class=@><td>@<td>@</table></html>",
    ),
    (
        HTML,
        r#"<div class=@><b>#</b><a>@</a><a></a><a></a></div><script id=@>@ = {"@": "@", "sum": "%"}; @()</script>"#,
    ),
    (
        "text/xml",
        "<a><who @='@'>#</who><list><row k='@'><kind>On @</kind><@/><sum @='@'>%</sum></row></list></a>",
    ),
    ("text/csv", "@\n@,@,@,@\n#,On @,@,% @\n@,@,@,@\n"),
];

/// `page` with `planted` at one place, and at each other a word that every customer has there.
fn fill(page: &str, (place, planted): (usize, &str), name: &str, sum: &str) -> String {
    let mut pieces = page.split('@');
    let mut text = pieces.next().unwrap().to_owned();
    let mut tag = String::new();
    for (at, piece) in pieces.enumerate() {
        let word = if at == place { planted.to_owned() } else { format!("w{}", char::from(b'a' + at as u8)) };
        if text.ends_with('<') {
            tag.clone_from(&word);
        }
        text += if text.ends_with("</") { &tag } else { &word };
        text += piece;
    }
    text.replace('#', name).replace('%', sum)
}

/// Drafts as an author who answers at random, but keeps nothing that only one customer has.
fn drafted_carelessly(random: &mut StdRng, content_type: &str, pages: &[&str]) -> Option<String> {
    let mut said = "name holder=Ann; amount funds=60.50; set funds.at_least=5".to_owned();
    loop {
        let questions = match draft(content_type, pages, &said) {
            Outcome::Wrote(text) => return Some(text),
            Outcome::Fails(_) => return None,
            Outcome::Asks(questions) => questions,
        };
        said += &match &questions[0] {
            Question::Choice { name, choices, .. } => {
                format!("; set {name}={}", choices.choose(random).unwrap().0)
            }
            Question::Beside(it) if it.held.is_some() && random.random() => format!("; hold {}", it.name),
            Question::Beside(it) => format!("; free {}", it.name),
            Question::Doubt { rows, .. } => format!("; free {}", rows.name),
            Question::Unshared { .. } => "; omit rest".to_owned(),
        };
    }
}

#[test]
fn a_text_planted_in_one_sample_never_reaches_the_template_unasked() {
    let mut random = StdRng::seed_from_u64(46);
    for (content_type, page) in PAGES {
        let places = page.matches('@').count();
        let (mut written, mut shared) = (0, 0);
        for place in (0..places).cycle().take(16 * places) {
            let planted = String::from_iter((&mut random).sample_iter(Alphabetic).take(9).map(char::from))
                .to_lowercase();
            let is_in =
                [[true, false], [true, false], [false, true], [true, true]].choose(&mut random).unwrap();
            let [ann, bob] = is_in.map(|is_in| (if is_in { place } else { places }, planted.as_str()));
            let pages = [&*fill(page, ann, "Ann", "60.50"), &fill(page, bob, "Bob", "7.00")];
            let Some(text) = drafted_carelessly(&mut random, content_type, &pages) else { continue };
            assert!(*is_in == [true; 2] || !text.contains(&planted), "{planted} of {pages:?} is in {text}");
            written += 1;
            shared += usize::from(text.contains(&planted));
        }
        assert!(
            written > 3 * places && shared > 0,
            "{content_type}: {written} drafts, {shared} with a shared text"
        );
    }
}

#[test]
fn nothing_is_shared_with_a_customer_who_has_no_such_row() {
    let secret = "ID 123-45-6789";
    let funds = "amount funds=60.50; set funds.at_least=5";
    for (content_type, layout, row, said) in [
        ("text/csv", "Memo,Sum\n#", "@: Ann,60.50\n", "name holder=Ann"),
        ("text/csv", "Memo,Sum\n#", "@,60.50\n", "hold column1"),
        (
            HTML,
            "<table>#</table>",
            "<tr><td>@: Ann</td><td>60.50</td></tr>",
            "name holder=Ann; keep tr; keep td",
        ),
        (JSON, "[#]", r#"{"memo":"@","sum":"60.50"}"#, "hold memo; keep memo; keep sum"),
    ] {
        let pages = [&*layout.replace('#', &row.replace('@', secret)), &layout.replace('#', "")];
        let said = format!("{funds}; {said}; free rest");
        assert!(draft(content_type, &pages, &said).asked().concat().contains(secret), "{pages:?}");
        draft(content_type, &pages, &format!("{said}; omit rest")).fails("can't do without");
    }
}
