//! Fields in the JSON of a page's script.

use std::ops::Range;

use blindnotary_shape::outline::sample::Node;

use super::run::attribute;
use crate::{Error, Pointer, Result, json::tree::Embedded};

/// A script's id, and the code before its JSON.
type Name = (String, String);

/// Each script in the `nodes` of a `page` that has JSON, with that.
fn scripts<'n>(nodes: &'n mut [Node], page: &[u8]) -> Vec<(Name, Embedded, &'n mut Node)> {
    let mut found = Vec::new();
    for node in nodes {
        let code = node.code.clone().filter(|_| node.name == "script");
        match code.and_then(|code| Embedded::find(str::from_utf8(&page[code]).ok()?)) {
            Some(json) => found.push(((attribute(node, "id").to_owned(), json.before.clone()), json, node)),
            None => found.extend(scripts(&mut node.children, page)),
        }
    }
    found
}

/// Whether `node` is a script that has been marked, or stands around one.
pub fn has_fields(node: &Node) -> bool {
    node.end.as_ref().is_some_and(|it| it.starts_with("{json}")) || node.children.iter().any(has_fields)
}

/// Marks the script that has one of the `pointers` in each of the `trees`, and gives its bytes in each of the `pages`.
pub fn mark(
    pointers: &[&Pointer],
    trees: &mut [Vec<Node>],
    pages: &[&[u8]],
) -> Result<Option<Vec<Range<usize>>>> {
    let has_field = |json: &Embedded| pointers.iter().any(|it| !json.root.search(it).is_empty());
    let Some((name, ..)) = scripts(&mut trees[0], pages[0]).into_iter().find(|it| has_field(&it.1)) else {
        return Ok(None);
    };
    let mark = |(tree, page): (&mut Vec<Node>, &&[u8])| {
        let (.., node) = scripts(tree, page).into_iter().find(|it| it.0 == name)?;
        node.end = node.end.as_ref().map(|end| end.replacen("{any}", "{json}", 1));
        node.code.clone()
    };
    let spans = trees.iter_mut().zip(pages).map(mark).collect::<Option<_>>();
    spans
        .map(Some)
        .ok_or_else(|| Error("some sample lacks the script in which you point at a value".to_owned()))
}
