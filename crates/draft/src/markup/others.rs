//! The amounts that stand outside a list of all. Unless a sample has one after such a tag, it may be a debt.

use blindnotary_shape::{Fault, Unmet};
use serde_json::{Value, json};

use super::{attribute, meant::Drafted, tree::Tree};
use crate::{Error, Result, interview::Interview, spelling::outline_of_amount};

/// The most tags of an element that a question shows for an amount.
const MAX_SHOWN: usize = 64;

/// A tag as `other_amounts` has it.
fn written(tree: &Tree, token: usize) -> String {
    let (tag, classes) = (tree.tag(token), tree.classes(token).join(" "));
    let classes = if classes.is_empty() { classes } else { attribute("class", &classes) };
    format!("<{}{}{classes}>", if tag.is_end { "/" } else { "" }, tag.name)
}

/// The amount after `token`, with the words around it.
pub fn context(tree: &Tree, token: usize) -> String {
    let amount = tree.text(token);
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
    let mut found = vec![Vec::new(); trees.len()];
    let mut tags: Vec<(String, usize)> = Vec::new();
    let mut tried = keys.clone();
    loop {
        tried["markup"][index]["other_amounts"] = tags.iter().map(|it| json!(it.0)).collect();
        let first = read(&tried).into_iter().zip(trees).find_map(|(unmet, tree)| match unmet? {
            Unmet::At { fault: Fault::OtherAmount, spot: Some(spot), .. } => {
                Some((tree, tree.tokens.binary_search_by_key(&spot.offset, |it| it.offset).ok()?))
            }
            _ => None,
        });
        let Some((tree, token)) = first else { break };
        let (tag, outline) = (written(tree, token), outline_of_amount(&tree.text(token)));
        let mut sharing = 0;
        for (tree, found) in trees.iter().zip(&mut found) {
            let alike = Vec::from_iter((0..tree.tokens.len()).filter(|&it| written(tree, it) == tag));
            sharing += usize::from(!alike.is_empty());
            found.extend(alike.into_iter().filter(|&it| outline_of_amount(&tree.text(it)) == outline));
        }
        // A shape with too many tags is no shape, which ends the loop.
        tags.push((tag, sharing));
    }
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
