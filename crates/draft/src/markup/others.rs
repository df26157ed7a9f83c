//! The amounts that stand outside a list of all. Unless a sample has one after such a tag, it may be a debt.

use blindnotary_shape::{Fault, Unmet};
use serde_json::{Value, json};

use super::{attribute, meant::Drafted, tree::Tree};
use crate::{Error, Result, interview::Interview, spelling::outline_of_amount, wording::loosened};

/// The most tags of an element that a question shows for an amount.
const MAX_SHOWN: usize = 64;

/// The most bytes of a text that are held. Each costs a reader some states.
const MAX_HELD: usize = 64;

/// A tag as `other_amounts` has it.
fn written(tree: &Tree, token: usize) -> String {
    let (tag, classes) = (tree.tag(token), tree.classes(token).join(" "));
    let classes = if classes.is_empty() { classes } else { attribute("class", &classes) };
    format!("<{}{}{classes}>", if tag.is_end { "/" } else { "" }, tag.name)
}

/// The amount after `token`, with the words around it.
pub fn context(tree: &Tree, token: usize) -> String {
    let amount = tree.text(token);
    if amount.is_empty() {
        let values = tree.tag(token).attributes.iter().map(|(name, value)| attribute(name, &value.decoded()));
        return format!("<{}{}>", tree.tag(token).name, String::from_iter(values));
    }
    let spans = tree.holder(token).into_iter().flat_map(|it| tree.lineage(it)).map(|it| tree.span(it));
    let mut texts = spans.take_while(|span| span.len() <= MAX_SHOWN).map(|span| tree.read(&span));
    texts.find(|text| *text != amount).unwrap_or(amount)
}

/// Gives the unit with this `index` in `keys` its `other_amounts`, if that is held. Returns each customer's tokens
/// before those amounts. `read` gives what each sample fails under some keys.
pub fn add(
    interview: &mut Interview,
    (trees, unit): (&[Tree], &Drafted),
    (keys, index): (&mut Value, usize),
    read: &dyn Fn(&Value) -> Vec<Option<Unmet>>,
) -> Result<Vec<Vec<usize>>> {
    let name = format!("{}.other_amounts", unit.field().name);
    let mut tried = keys.clone();
    let mut listed = list(trees, (&mut tried, index), read, true);
    if read(&tried).is_empty() {
        listed = list(trees, (&mut tried, index), read, false);
    }
    let Listed { tags, found } = listed;
    let mut is_possible = !read(&tried).is_empty();
    if !interview.is_freed(&name) {
        tags.iter().for_each(|(tag, sharing)| is_possible &= interview.may_write(tag, *sharing));
    }
    let problem = format!("the limit on {} misses a debt in other markup", unit.field().name);
    if interview.guards(&name, is_possible, &problem)? {
        if !is_possible {
            return Err(Error(format!(
                "{name} can't be held, since a template can't list the tags of them all"
            )));
        }
        *keys = tried;
    }
    interview.defaults.sort_by_key(|(other, _)| !other.ends_with(&name));
    Ok(found)
}

struct Listed {
    /// Each entry, with the number of samples that have it.
    tags: Vec<(String, usize)>,
    /// Each customer's tokens before amounts that an entry lets vary.
    found: Vec<Vec<usize>>,
}

/// Adds entries to the `other_amounts` of the unit with this `index` in `keys`, until all samples pass or it has too many.
fn list(
    trees: &[Tree],
    (keys, index): (&mut Value, usize),
    read: &dyn Fn(&Value) -> Vec<Option<Unmet>>,
    holds_words: bool,
) -> Listed {
    let mut listed = Listed { tags: Vec::new(), found: vec![Vec::new(); trees.len()] };
    loop {
        keys["markup"][index]["other_amounts"] = listed.tags.iter().map(|it| json!(it.0)).collect();
        let first = read(keys).into_iter().zip(trees).find_map(|(unmet, tree)| match unmet? {
            Unmet::At { fault: Fault::OtherAmount, spot: Some(spot), .. } => {
                Some((tree, tree.tokens.binary_search_by_key(&spot.offset, |it| it.offset).ok()?))
            }
            _ => None,
        });
        let Some((tree, token)) = first else { return listed };
        let (tag, text) = (written(tree, token), tree.text(token));
        let alike = |tree: &Tree, start: &str| {
            let tokens = 0..tree.tokens.len();
            Vec::from_iter(tokens.filter(|&it| written(tree, it) == tag && tree.text(it).starts_with(start)))
        };
        let sharing = |start: &str| trees.iter().filter(|tree| !alike(tree, start).is_empty()).count();
        let words = first_words(&text);
        let worded = format!("{tag}{words}{{any}}");
        let is_new = listed.tags.iter().all(|it| it.0 != worded);
        let (start, entry) = match holds_words && is_new && !words.is_empty() && sharing(words) > 1 {
            true => (words, worded),
            false => ("", tag.clone()),
        };
        let outline = outline_of_amount(&text);
        for (other, found) in trees.iter().zip(&mut listed.found) {
            let has_amount = |&it: &usize| outline_of_amount(&other.text(it)) == outline;
            found.extend(alike(other, start).into_iter().filter(has_amount));
        }
        listed.tags.push((entry, sharing(start)));
    }
}

/// The words that tell a `text` from others after its tag. They end before any number or date, which may change.
fn first_words(text: &str) -> &str {
    let loose = loosened(text);
    let kept = text
        .chars()
        .zip(loose.chars())
        .take_while(|&(c, other)| c == other && (c.is_alphabetic() || c == ' '));
    let len: usize = kept.map(|(c, _)| c.len_utf8()).sum();
    text[..text.floor_char_boundary(len.min(MAX_HELD))].trim_end()
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_date_and_no_number_of_a_sentence_is_held() {
        let texts =
            ["Next payment $25.00 due Jan 15", "Last login: Friday, 10.32", "Due Jan 15: $5", "$5 due"];
        assert_eq!(texts.map(super::first_words), ["Next payment", "Last login", "Due", ""]);
    }
}
