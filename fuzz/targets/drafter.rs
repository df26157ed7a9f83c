//! Any customers' pages, and an author who answers every question. A finished draft must be a template whose
//! interpreter and readers agree on those pages.
#![no_main]

use blindnotary_draft::{Answer, Answers, Draft, Kind, Pointer, Question, Sample, Step, with_document};
use blindnotary_fuzz::{NOW_MS, SEPARATOR, agreement::Readers};
use blindnotary_proof::Template;
use blindnotary_shape::Page;

const FILE: &str = r#"{"version": 4, "requests": [{"url": "https://harbor.test/"}]}"#;
const KINDS: [Kind; 6] = [Kind::Name, Kind::Text, Kind::Id, Kind::Word, Kind::Date, Kind::Amount];
const MAX_ROUNDS: usize = 8;

/// `coins` decide between the answers to a question.
fn answer(questions: Vec<Question>, answers: &mut Answers, coins: &mut impl Iterator<Item = usize>) {
    for (question, coin) in questions.into_iter().zip(coins) {
        match question {
            Question::Choice { name, choices, .. } => {
                let choice = choices.get(coin % choices.len().max(1));
                answers.set.insert(name, choice.map_or("1", |it| &it.0).into());
            }
            Question::Beside(beside) if coin % 2 == 1 => _ = answers.hold.insert(beside.name, None),
            Question::Beside(rows) | Question::Doubt { rows, .. } => _ = answers.free.insert(rows.name),
            Question::Unshared { text } => _ = answers.texts.insert(text, coin % 2 == 0),
            Question::Difference(difference) => {
                for variant in difference.variants.into_iter().filter(|it| it.is_open) {
                    let all = [Answer::Harmless, Answer::Personal, Answer::Uncounted, Answer::Later];
                    answers
                        .variants
                        .insert(variant.name, all[if variant.lacks_field { 2 } else { coin % 4 }]);
                }
            }
        }
    }
}

/// Each line of `said` points at a value, as `amount funds=1.50` does, or sets a key, as `set funds.at_least=1` does.
/// With nothing to point at, the pages are a table's.
fn draft(said: &str, samples: &[Sample], coins: &[u8]) -> Option<String> {
    let (mut pointers, mut answers) = (Vec::new(), Answers::default());
    for line in said.lines().take(8) {
        let (flag, rest) = line.split_once(' ')?;
        let (name, text) = rest.split_once('=').map(|it| (it.0.to_owned(), it.1.to_owned()))?;
        match KINDS.into_iter().find(|kind| kind.to_string() == flag) {
            Some(kind) => pointers.push(Pointer { name, kind, text }),
            None => _ = answers.set.insert(name, text),
        }
    }
    let file = if pointers.is_empty() { with_document(FILE, "Rows", None, "").unwrap() } else { FILE.into() };
    let mut draft = Draft::new(&file, pointers, None, NOW_MS).ok()?;
    let mut coins = coins.iter().map(|&coin| usize::from(coin)).cycle();
    let mut rounds = 0..MAX_ROUNDS;
    while let Step::Asks(questions) = draft.shape(0, samples, &answers).ok()? {
        rounds.next()?;
        answer(questions, &mut answers, &mut coins);
    }
    while let Err(questions) = draft.close(&answers).ok()? {
        rounds.next()?;
        answer(questions, &mut answers, &mut coins);
    }
    draft.finish(&answers).ok()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let parts: Vec<_> = input.splitn(7, |&byte| byte == SEPARATOR).collect();
    let [coins, said, content_type, ref bodies @ ..] = parts[..] else { return };
    let head = [b"HTTP/1.1 200 OK\r\nContent-Type: ", content_type, b"\r\n\r\n"].concat();
    let samples =
        Vec::from_iter(bodies.iter().map(|&body| Page { head: &head[..], body, cursor: b"" }.into()));
    if bodies.is_empty() {
        return;
    }
    let Some(text) = draft(&String::from_utf8_lossy(said), &samples, coins) else { return };
    if let Some(readers) = Readers::new(&Template::parse(&text).unwrap()) {
        bodies.iter().for_each(|body| drop(readers.judge(body)));
    }
});
