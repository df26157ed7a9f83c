//! Which GraphQL queries a draft may keep.

use blindnotary_proof::{has_code, template::names_secret};

use super::words::{is_known, names_count};

/// Whether `text` is a query with no string, comment or code, and no argument that could be its author's own.
/// A number may have `max_digits`.
pub fn is_plain_query(text: &str, max_digits: usize) -> bool {
    let query = percent_encoding::percent_decode_str(text).decode_utf8_lossy();
    let query = ["\\n", "\\r", "\\t"].iter().fold(query.into_owned(), |text, space| text.replace(space, " "));
    let (fields, arguments) = part_arguments(&query);
    query.contains('{')
        && !query.contains(['"', '\'', '#'])
        && query.split(|c: char| !c.is_ascii_digit()).all(|run| run.len() <= max_digits)
        && !has_code(&query)
        && are_plain_arguments(&arguments)
        // An alias can't be told from a member of an object that is no query at all.
        && !words(&fields).windows(3).any(|it| it[1] == ":" && (names_secret(&it[0]) || !is_known(&it[2])))
}

/// What stands outside all parentheses, and what stands in any.
fn part_arguments(query: &str) -> (String, String) {
    let (mut fields, mut arguments, mut depth) = (String::new(), String::new(), 0_usize);
    for character in query.chars() {
        depth += usize::from(character == '(');
        if depth == 0 { &mut fields } else { &mut arguments }.push(character);
        depth = depth.saturating_sub(usize::from(character == ')'));
    }
    (fields, arguments)
}

/// The names and numbers of `text`, and each `:` and `=`.
fn words(text: &str) -> Vec<String> {
    let spaced = text.replace(':', " : ").replace('=', " = ");
    let words = spaced.split(|c: char| !c.is_alphanumeric() && !"_$:=".contains(c));
    words.filter(|word| !word.is_empty()).map(str::to_owned).collect()
}

/// GraphQL takes a word without quotes as a value too, so each must be a variable, a flag, a count or a known word. A
/// value can reach a secret's name through an object or a variable, so beside such a name only the first two pass.
fn are_plain_arguments(text: &str) -> bool {
    let words = words(text);
    let has_secret = words.iter().any(|word| names_secret(word.trim_start_matches('$')));
    let mut words = words.iter().map(String::as_str).peekable();
    let (mut key, mut is_type) = ("", false);
    while let Some(word) = words.next() {
        if words.next_if_eq(&":").is_some() {
            // A variable is declared as `$name: Type = default`.
            (key, is_type) = (word, word.starts_with('$'));
        } else if word == "=" {
            is_type = false;
        } else if !is_type && !word.starts_with('$') && !["true", "false", "null"].contains(&word) {
            let is_usual = (word.parse::<u16>().is_ok() && names_count(key)) || is_known(word);
            if !is_usual || has_secret {
                return false;
            }
        }
    }
    true
}
