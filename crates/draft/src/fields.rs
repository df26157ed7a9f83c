//! The keys of a template's fields: their types, their tests and a link's pattern.

use blindnotary_shape::IdPattern;
use serde_json::{Value, json};

use crate::{
    Beside, Error, Kind, Pointer, Result,
    file::{self, BOUNDS},
    interview::Interview,
    upgrade::UNDECIDED,
};

/// How many characters a mask leaves at an id's end.
const UNMASKED: usize = 4;

/// A pointer's field, with what the file already says of it.
pub fn declared(pointer: &Pointer, mut field: Value) -> Value {
    field["type"] = pointer.kind.to_string().into();
    if matches!(pointer.kind, Kind::Name | Kind::Text) && field.get("show").is_none() {
        field["show"] = true.into();
    }
    field
}

/// Gives a field the keys that the author has set, and asks for a test if it would prove nothing.
pub fn settle(interview: &mut Interview, Pointer { name, kind, text }: &Pointer) -> Result<()> {
    if let Value::String(lost) = file::remove(&mut interview.fields[name], UNDECIDED) {
        let text = format!("The older template said more about {name} than a draft does by itself. {lost}");
        let choices = vec![("done".to_owned(), "I have held all of that, or I do without it".to_owned())];
        if interview.answer(format!("{name}.{UNDECIDED}"), text, choices).is_some_and(|it| it != "done") {
            return Err(Error(format!("{name}.{UNDECIDED} must be `done`")));
        }
    }
    for key in BOUNDS.into_iter().chain([
        "like",
        "negative",
        "label",
        "show",
        "longest",
        "pattern",
        "unique",
        "take",
        "skip",
        "months",
        "future",
        "utc_offset",
    ]) {
        let Some(text) = interview.setting(&format!("{name}.{key}")) else { continue };
        interview.fields[name][key] = match key {
            "take" | "skip" | "months" => text.split('|').collect(),
            "show" | "longest" | "unique" | "future" => {
                serde_json::from_str(text).unwrap_or_else(|_| text.into())
            }
            _ => text.into(),
        };
    }
    if *kind == Kind::Word && interview.fields[name].get("take").is_none() {
        interview.fields[name]["take"] = json!([text]);
        interview.copies_word.insert(name.clone());
    }
    let field = &interview.fields[name];
    let (key, question) = match kind {
        _ if field["show"] == true || BOUNDS.iter().any(|key| field.get(key).is_some()) => return Ok(()),
        Kind::Amount => ("at_least", format!("What is the least that {name} must be, such as 5000?")),
        Kind::Date => ("from", format!("What is the earliest that {name} may be, such as 2026-10-01?")),
        _ => return Ok(()),
    };
    interview.answer(format!("{name}.{key}"), question, Vec::new());
    Ok(())
}

/// Fills each input in the words that a `field` takes, so that the samples can be read. A word whose input has none of
/// the `values` yet becomes the one that was pointed at.
pub fn fill_inputs(field: &mut Value, pointer: &Pointer, values: &Value) {
    for word in field.get_mut("take").and_then(Value::as_array_mut).into_iter().flatten() {
        let values = values.as_object().into_iter().flatten().filter_map(|it| Some((it.0, it.1.as_str()?)));
        let fill = |text: String, (name, value)| text.replace(&format!("{{{{{name}}}}}"), value);
        if let Some(filled) = word.as_str().map(|it| values.fold(it.to_owned(), fill)) {
            *word = if filled.contains("{{") { pointer.text.clone() } else { filled }.into();
        }
    }
}

/// Asks for the form of a link. No sample can show whether it is whole, or how other customers' ids vary.
pub fn settle_link(interview: &mut Interview, Pointer { name, text, .. }: &Pointer) -> Result<()> {
    let Some(pattern) = interview.fields[name].get("pattern") else {
        let question = format!(
            "What pattern does every customer's {name} fit? No masked id or placeholder may fit it, and if \
             {text:?} is one, link by something else."
        );
        let choices = [
            ("[0-9]{5,}", "five digits or more"),
            ("c-[0-9]{10}", "c- and ten digits"),
            ("[0-9a-f-]{36}", "a UUID"),
        ];
        let choices = choices.map(|(answer, meaning)| (answer.to_owned(), meaning.to_owned()));
        interview.answer(format!("{name}.pattern"), question, choices.into());
        return Ok(());
    };
    let Some(pattern) = pattern.as_str().and_then(IdPattern::parse) else { return Ok(()) };
    let question = format!("{name}.placeholder");
    let Some(fitting) = masks(text).find(|it| pattern.fits(it)).filter(|_| interview.request == 0) else {
        interview.settle(&question);
        return Ok(());
    };
    interview.doubt(
        Beside::of_rows(question, text.clone(), vec![fitting]),
        &format!("{name} links two people to whom the bank gives the same mask"),
        &format!("give it a pattern that no mask fits, with --set {name}.pattern"),
    )
}

/// What a bank could write for an `id` that it masks.
fn masks(id: &str) -> impl Iterator<Item = String> {
    let (hidden, shown) = id.split_at(id.floor_char_boundary(id.len().saturating_sub(UNMASKED)));
    let is_long = hidden.bytes().filter(u8::is_ascii_digit).count() * 2 >= hidden.len().max(1);
    let masks = ["X", "x", "#"].into_iter().filter(move |_| is_long);
    masks.map(move |mask| hidden.replace(|c: char| c.is_ascii_digit(), mask) + shown)
}
