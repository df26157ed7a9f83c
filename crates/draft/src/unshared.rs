//! The rule that no text of one customer's enters a template unless its author has typed it or been asked.
//!
//! It reads the finished shape, and so doesn't rely on each drafter having asked.

use std::collections::BTreeSet;

use blindnotary_shape::{Page, Value as Found};
use blindnotary_text::unescape;
use serde_json::Value;

use crate::{
    Beside, Kind, Result, check::Samples, draft::Body, interview::Interview, outline::is_of_calendar,
};

/// The keys of a shape whose values are words of its own language.
const OF_LANGUAGE: [&str; 5] = ["separator", "lists", "dialect", "charset", "held"];

/// The name of the question about the texts that an outline publishes.
const TEXTS: &str = "texts";

/// The words of a `text`, in lower case.
fn words(text: &str) -> Vec<String> {
    let text = unescape(text).to_lowercase();
    text.split(|c: char| !c.is_alphanumeric()).filter(|it| !it.is_empty()).map(str::to_owned).collect()
}

/// Its words, and the letters at either end of each, which an outline may keep of a random word.
fn with_affixes(text: &str) -> Vec<String> {
    let all = words(text);
    let affixes =
        all.iter().flat_map(|it| [it.split(char::is_numeric).next(), it.rsplit(char::is_numeric).next()]);
    affixes.flatten().map(str::to_owned).chain(all.iter().cloned()).collect()
}

/// Adds each text under `value` that a page could have given. In a skeleton or a head, that is the keys too.
fn add_texts(value: &Value, is_skeleton: bool, texts: &mut BTreeSet<String>) {
    match value {
        Value::Object(members) => {
            for (key, value) in members.iter().filter(|it| is_skeleton || !OF_LANGUAGE.contains(&&**it.0)) {
                texts.extend(is_skeleton.then(|| key.clone()));
                add_texts(value, is_skeleton || key == "json" || key == "head", texts);
            }
        }
        Value::Array(items) => items.iter().for_each(|item| add_texts(item, is_skeleton, texts)),
        Value::String(text) if is_skeleton || text != "any" => _ = texts.insert(text.trim().to_owned()),
        Value::Number(number) if is_skeleton => _ = texts.insert(number.to_string()),
        _ => {}
    }
}

/// The words that a shape's `text` has outside its holes, and in those that list words.
fn constants(text: &str) -> impl Iterator<Item = String> {
    let parts = text.split('{').map(|it| match it.strip_prefix("one of ").or(it.strip_prefix("text but ")) {
        Some(words) => words,
        None => it.rsplit('}').next().unwrap_or(it),
    });
    parts.flat_map(words).filter(|it| !is_of_calendar(it))
}

/// The texts of an `outline`, and its attributes' values other than those that style it, in their order.
fn published(outline: &Value) -> Vec<String> {
    let lines = outline.as_array().into_iter().flatten().filter_map(Value::as_str);
    let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
    for part in lines.flat_map(|line| line.split('<')) {
        let (tag, text) = part.split_once('>').unwrap_or(("", part));
        let pieces = Vec::from_iter(tag.split(['"', '\'']));
        let is_styling = |name: &str| [" class=", " style=", " d="].iter().any(|it| name.ends_with(it));
        let values = pieces.chunks_exact(2).filter(|it| !is_styling(it[0])).map(|it| it[1]);
        all.extend(values.chain([text.trim()]).filter(|it| seen.insert(*it)).map(str::to_owned));
    }
    all
}

/// The words of a page, as it spells them and without JSON's escapes.
fn vocabulary(page: &Page<&[u8]>) -> BTreeSet<String> {
    let text = String::from_utf8_lossy(&[page.head, page.body].concat()).into_owned();
    let strings =
        text.split('"').filter(|it| it.contains('\\')).filter_map(blindnotary_shape::json::unescape);
    strings.flat_map(|it| with_affixes(&it)).chain(with_affixes(&text)).collect()
}

/// Asks about each text of a `body` and its fields that only one of the `samples` has, and that isn't in the author's
/// own `answers` or file. The author then confirms an outline's other texts.
pub fn review(interview: &mut Interview, body: &Body, samples: &Samples) -> Result<()> {
    let answers = interview.answers;
    let kept = answers.texts.iter().filter(|it| *it.1).map(|it| it.0).chain(&answers.keep);
    let typed =
        answers.hold.values().flatten().chain(answers.set.values()).chain(kept).chain(&interview.approved);
    let typed =
        BTreeSet::from_iter(typed.chain([&interview.old.0.to_string()]).flat_map(|it| with_affixes(it)));
    let mut texts = BTreeSet::new();
    add_texts(&body.keys, false, &mut texts);
    let of_customer = |(page, later): (&Page<&[u8]>, &Vec<(&[u8], _)>)| {
        let later = later.iter().flat_map(|it| vocabulary(&Page { body: it.0, ..*page }));
        BTreeSet::from_iter(later.chain(vocabulary(page)))
    };
    let pages = Vec::from_iter(samples.pages.iter().zip(&samples.later).map(of_customer));
    let is_personal =
        |word: &String| !typed.contains(word) && pages.iter().filter(|it| it.contains(word)).count() == 1;
    texts.retain(|text| constants(text).any(|word| is_personal(&word)));
    let is_unconfirmed = |word: String| !typed.contains(&word);
    let mut published = published(&body.keys["outline"]);
    published.retain(|text| constants(text).any(is_unconfirmed));
    for pointer in &body.placed {
        let field = &interview.fields[&pointer.name];
        // An example has the words that stand around the value that was pointed at.
        let is_copied =
            |word: &String| !word.starts_with(|c: char| c.is_ascii_digit()) && !"december".starts_with(word);
        let examples = ["like", "negative"].into_iter().filter_map(|key| field[key].as_str());
        let examples =
            examples.filter(|it| words(it).iter().any(|word| is_copied(word) && is_personal(word)));
        texts.extend(examples.map(str::to_owned));
        if pointer.kind == Kind::Word && interview.copies_word.contains(&pointer.name) {
            let word = Found::Text(pointer.text.clone());
            let has_it = |&customer: &usize| {
                samples
                    .untested_offers(customer)
                    .iter()
                    .any(|it| it.field == pointer.name && it.found.value == word)
            };
            let customers = (0..samples.pages.len()).filter(has_it).count();
            interview.must_write(&pointer.text, customers)?;
        }
    }
    texts.iter().try_for_each(|text| interview.must_write(text, 1))?;
    interview.settle(TEXTS);
    if published.is_empty() || !texts.is_empty() && !interview.questions.is_empty() {
        return Ok(());
    }
    interview.doubt(
        Beside { name: TEXTS.to_owned(), values: Vec::new(), other_rows: published, held: None },
        "every borrower gets these texts, which the samples may share by chance, as colleagues share an employer",
        "type a customer's words after --personal",
    )
}
