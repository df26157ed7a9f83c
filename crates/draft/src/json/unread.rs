//! The amounts of a page of JSON that a limit doesn't read.

use super::{meant::Skeleton, tree::Node};
use crate::spelling::outline_of_amount;

/// The way to a limited amount: what the first customer's page has so far, and all the steps.
type Way<'s> = (&'s Node, &'s [usize]);

/// Finds the values that are like one limited amount.
pub struct Search<'s> {
    skeleton: &'s Skeleton,
    key: Option<&'s str>,
    /// Its spelling, if that has decimals or a currency.
    outline: Option<String>,
    /// Each with the object that has it, after the key that leads there.
    pub found: Vec<String>,
}

impl<'s> Search<'s> {
    /// For the amount at this `path`.
    pub fn new(skeleton: &'s Skeleton, path: &[usize]) -> Self {
        let (key, own) = path.iter().fold((None, &skeleton.root.0), |(_, node), &step| {
            (node.members().get(step).map(|it| it.0.as_str()), node.children()[step])
        });
        let outline =
            own.text().and_then(outline_of_amount).filter(|it| Some(it) != outline_of_amount("1").as_ref());
        Self { skeleton, key, outline, found: Vec::new() }
    }

    /// Searches a `node` at this `depth`, apart from the rows that the `ways` lead to.
    pub fn add(&mut self, (name, node): (&str, &Node), ways: &[Way<'s>], depth: usize) {
        let is_row = ways.iter().any(|(_, path)| path.len() <= depth + 1);
        let is_amount = |(key, value): &(String, Node)| {
            let outline = value.text().and_then(outline_of_amount);
            outline.is_some() && (Some(key.as_str()) == self.key || outline == self.outline)
        };
        if !is_row && node.members().iter().any(is_amount) {
            let mut values = Vec::from_iter(node.members().iter().filter(|it| it.1.text().is_some()));
            values.sort_by_key(|it| !is_amount(it));
            let values = Vec::from_iter(values.iter().map(|(key, value)| format!("{key} {value}")));
            self.found.push(format!("{name}: {}", values.join(", ")));
        }
        let lists = |path: &[usize]| {
            let around = self.skeleton.lists.iter().filter(|list| path.starts_with(&list.path));
            Vec::from_iter(around.map(|list| list.path.len()))
        };
        if ways.iter().any(|(_, path)| lists(path).into_iter().max() == Some(depth)) {
            return;
        }
        for (position, child) in node.children().into_iter().enumerate() {
            let key = node.members().get(position).map(|it| it.0.as_str());
            let inner = ways.iter().filter_map(|&(own, path)| {
                let step = *path.get(depth)?;
                let is_same =
                    own.members().get(step).map_or(step == position, |it| Some(it.0.as_str()) == key);
                (is_same || lists(path).contains(&depth)).then(|| (own.children()[step], path))
            });
            self.add((key.unwrap_or(name), child), &Vec::from_iter(inner), depth + 1);
        }
    }
}
