//! Which changes of JSON, and which new words, could choose what counts. An outline's edits say so themselves.

use crate::NewName;
use crate::closed::Sort;
use crate::json::pointer;
use crate::language::{Form, Kind, Node, Shape, Take};

/// What accepting a change could do, from the least on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// It lets a page have more or less beside its fields.
    Beside,
    /// It may say what an amount is.
    Meaning,
    /// It could let other rows count, hide a row of a list that must be whole, or end such a list early.
    Rows,
}

impl Shape {
    /// Whether any of its lists takes all rows. A debt on any page could then be missing from it.
    pub(crate) fn has_list_of_all(&self) -> bool {
        self.lists.iter().any(|list| matches!(list.take, Take::All(_)))
    }

    /// What accepting `new` could do. It is a name that the shape [can ignore](Shape::ignoring), and no edit.
    pub fn reach(&self, new: &NewName) -> Reach {
        if self.fields.iter().any(|it| it.place == new.place && matches!(it.kind, Kind::Word { .. })) {
            return Reach::Rows;
        }
        let Some((key, sort)) = Sort::split(new).filter(|_| self.is_closed) else { return Reach::Beside };
        // A known key can be named as if it were new.
        let place = key.map_or_else(|| new.place.clone(), |key| pointer(&new.place, key));
        let is_nothing_new = sort == Sort::EmptyList || sort == Sort::Null && key.is_some();
        // It may be what tells a loan from a deposit, or a declined payment from one that was made.
        let may_tell_kind = matches!(sort, Sort::Value | Sort::Nested | Sort::True | Sort::False);
        let mut tables = (0..self.requests.len()).filter_map(|request| self.table(request));
        if tables.any(|table| {
            table.reads(&place)
                || table.holds_flag(&place)
                || table.is_in_row(&place) && may_tell_kind
                || table.could_end_at(&new.place) && !is_nothing_new
        }) {
            return Reach::Rows;
        }

        let (mut is_in_json, mut is_in_row, mut is_beside_amount, mut old) = (false, false, false, None);
        for mut root in self.requests.iter().filter_map(|it| it.body.json().cloned()) {
            root.visit(&mut |node| {
                is_in_json |= node.place == new.place;
                is_in_row |= matches!(&node.form, Form::Rows { row, .. } if is_within(&place, &row.place));
                is_beside_amount |= is_within(&place, &node.place) && self.has_own_amount(node);
                old = old.take().or_else(|| (node.place == place).then(|| node.clone()));
            });
        }
        let held = old.as_ref().map(held_values).unwrap_or_default();
        let is_flag = |sort: &Sort| matches!(sort, Sort::True | Sort::False);
        let may_hide_row = match sort {
            Sort::Value | Sort::Nested => true,
            Sort::True | Sort::False => !is_in_row,
            // The bank may have failed to load it.
            Sort::Null | Sort::Absent => old.is_some() && (!is_in_row || held.contains(&Sort::EmptyList)),
            Sort::EmptyList => false,
        };
        match () {
            _ if !is_in_json => Reach::Beside,
            _ if may_hide_row && self.has_list_of_all() => Reach::Rows,
            _ if is_in_row && (may_tell_kind || held.iter().any(is_flag)) => Reach::Rows,
            _ if is_beside_amount && matches!(sort, Sort::Value | Sort::Nested) => Reach::Rows,
            _ if held.iter().any(is_flag) || is_in_row && !held.is_empty() => Reach::Meaning,
            _ if is_beside_amount && is_flag(&sort) => Reach::Meaning,
            _ => Reach::Beside,
        }
    }

    /// Whether `node` has an amount that stands in no list of its own, and so describes one account as a row does.
    fn has_own_amount(&self, node: &Node) -> bool {
        match &node.form {
            Form::Field(index) => matches!(self.fields[*index].kind, Kind::Amount { .. }),
            Form::Object(members) => members.iter().any(|(_, it)| self.has_own_amount(it)),
            _ => false,
        }
    }
}

/// Whether the JSON pointer `place` is `outer`, or leads inside it.
pub(crate) fn is_within(place: &str, outer: &str) -> bool {
    place.strip_prefix(outer).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

/// Whether `node` leaves some flag no choice.
pub(crate) fn holds_flag(node: &Node) -> bool {
    held_values(node).iter().any(|it| matches!(it, Sort::True | Sort::False))
}

/// The literals and empty lists in `node` that leave a page no choice of that sort. The author may rely on each.
fn held_values(node: &Node) -> Vec<Sort> {
    match &node.form {
        Form::Bare(text) => text.parse().into_iter().collect(),
        Form::Items(items) if items.is_empty() => vec![Sort::EmptyList],
        Form::Items(items) => items.iter().flat_map(held_values).collect(),
        Form::Object(members) => members.iter().flat_map(|(_, node)| held_values(node)).collect(),
        Form::Optional(node) | Form::Each { item: node, .. } => held_values(node),
        Form::Either(options) => {
            let mut held = Vec::from_iter(options.iter().flat_map(held_values));
            let is_free =
                |sort| options.iter().any(|it| matches!(it.form, Form::Bare(_)) && held_values(it) == [sort]);
            let has_both = is_free(Sort::True) && is_free(Sort::False);
            held.retain(|it| *it != Sort::Null && !(has_both && matches!(it, Sort::True | Sort::False)));
            held
        }
        _ => Vec::new(),
    }
}
