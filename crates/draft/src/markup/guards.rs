//! The keys of a unit that keep out rows of which no sample has an example.

use blindnotary_shape::{
    MAX_TEXT,
    markup::{depths, tokens},
};
use serde_json::Value;

use super::{rows::Row, tree::Tree, unit::Unit};
use crate::{Result, interview::Interview};

/// Adds `depth` to the `entry` of a unit whose row could be found in a further element too, as a memo's or a loan's.
pub fn add_depth(interview: &mut Interview, unit: &Unit, entry: &mut Value, pages: &[&[u8]]) -> Result<()> {
    let Row { tree, start, .. } = unit.alike.twins[0];
    let is_loose = !has_attribute(unit, "id") && !interview.answers.set.contains_key(&unit.name("anywhere"));
    if entry["take"] == "all" || !unit.has_amount() && !is_loose {
        return Ok(());
    }
    let name = unit.name("depth");
    let has_room = can_scan_again(interview, pages);
    let problem = format!("{} may come from a further element that no sample has", unit.fields[0].0.name);
    if interview.guards(&name, has_room, &problem)? {
        // The tree has end tags that the page lacks.
        let tokens = tokens(pages[0], tree.dialect).unwrap_or_default();
        let own = tokens.partition_point(|it| it.offset < tree.tokens[start].offset);
        entry["depth"] = depths(&tokens, tree.dialect)[own].into();
    }
    Ok(())
}

/// Lifts the language's own defaults from the `entry` of a unit, since the draft settles those guards by itself.
pub fn lift_defaults(unit: &Unit, entry: &mut Value) {
    let key = if entry["take"] == "all" { "other_amounts" } else { "depth" };
    if unit.has_amount() && entry.get(key).is_none() && (key != "depth" || entry.get("inside").is_some()) {
        entry[key] = "any".into();
    }
}

/// Whether a proof can scan the `pages` once more. It then holds fewer bytes of them.
pub fn can_scan_again(interview: &Interview, pages: &[&[u8]]) -> bool {
    let declared = &interview.old.0["pages"];
    let count = declared.get("most").unwrap_or(declared).as_u64().unwrap_or(1) as usize;
    pages.iter().all(|page| page.len().saturating_mul(count) <= MAX_TEXT / 2)
}

/// Adds `once` to the `entry` of a unit that describes another's amount, so that it can't be a second account's.
pub fn add_once(
    interview: &mut Interview,
    (trees, units): (&[Tree], &[Unit]),
    unit: &Unit,
    entry: &mut Value,
) -> Result<()> {
    let field = unit.fields.iter().find(|it| it.0.kind.describes_amount());
    let amount =
        units.iter().filter(|it| it.has_amount()).min_by_key(|it| it.span.start.abs_diff(unit.span.start));
    if let Some(((_, spot), amount)) = field.zip(amount)
        && !(unit.has_amount() || unit.is_label.get() || interview.is_freed(&unit.name("apart")))
        && let Some(tag) = super::labels::sole(trees, spot.token, amount.span.start)
    {
        interview.must_write(&tag, trees.len())?;
        let name = interview.full_name(&unit.name("apart"));
        interview.notes.push(format!("A page with a second {tag} is refused, unless you add --free {name}."));
        entry["once"] = tag.into();
    }
    Ok(())
}

/// Whether some tag of a unit's row has the attribute `name`.
pub fn has_attribute(unit: &Unit, name: &str) -> bool {
    unit.span.clone().any(|token| unit.alike.twins[0].tree.attribute(token, name).is_some())
}
