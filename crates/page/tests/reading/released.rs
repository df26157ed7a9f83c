//! The first edition against release 0.1.0. A stored proof verifies only if today's readers ask of each hidden
//! byte exactly what that release's did, which `released.jsonl` records. Each of its lines has a Content-Type, a
//! page, a selector or a threshold, the text that the release read, and the hidden runs.

use blindnotary_error::Result;
use blindnotary_http::tape::{Rule, SHOWN, Tape};
use blindnotary_page::{Edition, body::Page};

/// A range of hidden bytes, and what is proved of each.
type Run = (usize, usize, String);

fn read(content_type: &str, selector: &str, tape: &mut Tape) -> Result<String> {
    let page = Page::new(content_type);
    let mut reader = page.reader(tape, Edition::V1);
    let text = if selector.contains('=') {
        reader.threshold(&selector.parse()?, 0).map(|()| String::new())?
    } else {
        reader.get(&selector.parse()?)?.text
    };
    reader.finish().map(|()| text)
}

fn runs(tape: &Tape) -> Vec<Run> {
    let mut runs: Vec<Run> = Vec::new();
    for at in (0..tape.len()).filter(|&at| tape.mark(at) != SHOWN) {
        let rule = match tape.rule(tape.mark(at)) {
            Rule::Without(set) => format!("not {}", String::from_utf8(set.bytes()).unwrap()),
            Rule::JsonString { first: true } => "string".to_owned(),
            Rule::JsonString { first: false } => "more".to_owned(),
            Rule::Threshold(_) => "number".to_owned(),
        };
        match runs.last_mut() {
            Some((_, end, last)) if *end == at && *last == rule => *end += 1,
            _ => runs.push((at, at + 1, rule)),
        }
    }
    runs
}

#[test]
fn the_first_edition_asks_and_answers_as_the_release_did() {
    for line in include_str!("released.jsonl").lines() {
        let (content_type, page, selector, text, expected): (String, String, String, String, Vec<Run>) =
            serde_json::from_str(line).unwrap();
        let hidden = Vec::from_iter(expected.iter().map(|&(start, end, _)| start..end));
        let mut bytes = page.into_bytes();
        hidden.iter().for_each(|run| bytes[run.clone()].fill(0));
        let mut tape = Tape::hiding(&bytes, &hidden);
        assert_eq!(read(&content_type, &selector, &mut tape), Ok(text), "{line}");
        assert_eq!(runs(&tape), expected, "{line}");
        assert!(tape.required().is_empty(), "{line}");
    }
}

#[test]
fn the_first_edition_takes_what_is_disclosed_as_today() {
    for (page, words) in [
        ("<p id=x style=display:none>v</p>m", "display: none"),
        ("<template id=x></template><p id=x>v</p>m", "<template>"),
    ] {
        let hidden = page.len() - 1..page.len();
        let read = read("text/html", "#x", &mut Tape::hiding(page.as_bytes(), &[hidden]));
        assert!(read.unwrap_err().to_string().contains(words), "{page}");
    }
}

#[test]
fn the_first_edition_takes_hidden_text_between_cells_for_blank() {
    // Any other text would reopen the `s` around the field.
    let page = b"<p><s>\0</p><table>\0<textarea id=x>v</textarea>";
    assert_eq!(read("text/html", "#x", &mut Tape::hiding(page, &[6..7, 18..19])).unwrap(), "v");
}

#[test]
fn a_page_that_is_all_disclosed_is_read_as_today() {
    assert_eq!(read("text/html", "css:p", &mut Tape::open(b"<p>v")).unwrap(), "v");
}
