//! A finished template's freedoms, in words for its author.

use std::collections::BTreeSet;

use blindnotary_shape::{Freedom, Leeway};
use blindnotary_template::Template;

use crate::interview::shortened;

/// Each way in which pages of a `template` may differ, other than in their fields.
pub fn freedoms(template: &Template) -> Vec<String> {
    let Some(shape) = template.shape().filter(|it| it.is_closed()) else { return Vec::new() };
    let mut seen = BTreeSet::new();
    let of_request = |request: usize| {
        let page = if request == 0 { String::new() } else { format!(" of request {}", request + 1) };
        shape.freedoms(request, &[]).into_iter().filter_map(move |it| Some(describe(&it)? + &page))
    };
    (0..template.requests().len()).flat_map(of_request).filter(|it| seen.insert(it.clone())).collect()
}

fn describe(freedom: &Freedom) -> Option<String> {
    let what = match freedom.leeway {
        Leeway::Field(_) => return None,
        Leeway::Rows { .. } => "any number of ",
        _ => "",
    };
    Some(format!("{what}{:?} in {}", written(freedom), place(freedom)))
}

/// The start of what the shape has for a `freedom`, on one line.
pub fn written(freedom: &Freedom) -> String {
    shortened(&Vec::from_iter(freedom.written.split_whitespace()).join(" "))
}

/// The last steps that lead to a `freedom`.
pub fn place(Freedom { path, attribute, .. }: &Freedom) -> String {
    let steps = Vec::from_iter(path.split(" > "));
    let attribute = attribute.as_ref().map(|it| format!(" @{it}")).unwrap_or_default();
    let ending = steps[steps.len().saturating_sub(4)..].join(" > ");
    if ending.is_empty() { "the page".to_owned() } else { ending + &attribute }
}
