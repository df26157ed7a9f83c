//! Which edits an amendment may cover, and under which key.
//!
//! An accepted edit must leave each field on its value, and the same rows counting, however the page is aligned. The
//! borrower chooses the alignment, so an edit that could fail that needs a new template.

use super::alike::constant_words;
use super::spots::Spot;
use super::{Edit, Effect, MASK, may_have_figure, tokens, words};
use crate::language::{Kind, Shape};
use crate::outline::tree::{Form, Node, Part, Reads, Role, Sequence, Token};

/// An edit in its outline.
pub struct Judged<'a> {
    pub shape: &'a Shape,
    pub root: &'a Sequence,
    pub spot: &'a Spot<'a>,
    pub edit: &'a Edit,
    pub effect: &'a Effect,
    /// The nodes that it omits.
    pub omitted: &'a [Node],
    /// The offset after what it omits or swaps.
    pub end: usize,
    pub has_lookalike: bool,
}

impl Judged<'_> {
    pub fn is_amendable(&self) -> bool {
        let takes_all = self.shape.has_list_of_all();
        !(self.spot.is_in_list
            || self.has_lookalike
            || self.has_second_figure()
            || self.may_move_titles()
            || self.may_move_label()
            || self.edit.change.markup().contains(MASK)
            || takes_all && (self.may_hide_row() || self.may_label_unread()))
    }

    /// Whether it stands before an amount or a named list. No markup tells a heading from a banner, so whatever stands
    /// there may say what they are.
    pub fn may_be_heading(&self) -> bool {
        let mut later = self.root.descendants().into_iter().filter(|it| it.span.start >= self.spot.offset());
        later.any(|it| matches!(it.form, Form::Rows { list: Some(_), .. }) || self.has_amount(it))
    }

    pub(super) fn has_amount(&self, node: &Node) -> bool {
        let roles = node.token().into_iter().flat_map(|it| &it.parts).flat_map(Part::roles);
        roles.filter_map(Role::field).any(|it| matches!(self.shape.fields[it].kind, Kind::Amount { .. }))
    }

    /// Whether it swaps a text with a figure's field for one with a further figure, which may be the true value.
    fn has_second_figure(&self) -> bool {
        let Effect::Swap(new @ Token { reads: Reads::Text, .. }) = self.effect else { return false };
        let holes = || new.parts[0].own_holes();
        let kept = holes().filter_map(|it| it.kept_as.as_ref());
        let own = kept.fold(words(&new.parts[0]), |text, name| text.replace(&format!("{{{name}}}"), ""));
        holes().any(|it| it.role.is_field() && !it.takes_words) && own.contains(char::is_numeric)
    }

    /// Whether a list of all could lack a row, because the edit has it, leads to it, or says that the list is missing.
    fn may_hide_row(&self) -> bool {
        let may_lead_on = |token: &Token| ["a", "button"].contains(&token.name.as_str());
        let hides_value =
            |token: &Token| token.parts.iter().flat_map(Part::roles).any(|it| it == Role::Unshown);
        self.spot.is_in_choice_of_list
            || match self.effect {
                Effect::Add(added) => {
                    tokens(added).any(|it| may_have_figure(it) || may_lead_on(it) || hides_value(it))
                }
                Effect::Omit(_) => self.omitted.iter().any(|it| it.holds.has_rows),
                Effect::Swap(new) => may_have_figure(new) || may_lead_on(new),
            }
    }

    /// Whether it may say what a figure is that no proof reads. Under other words, that may be a debt.
    fn may_label_unread(&self) -> bool {
        let start = self.spot.offset();
        let parts = outside_rows(self.root);
        let has_slot =
            |node: &Node| node.token().is_some_and(|it| it.reads == Reads::Text) && node.holds.has_slot;
        let is_bare = |node: &&&Node| node.token().is_some_and(|it| constant_words(it).is_empty());
        let before = parts.iter().rev().filter(|it| it.span.end <= start).take_while(is_bare);
        let after = parts.iter().filter(|it| it.span.start >= self.end).take_while(is_bare);
        let is_unread_amount = |node: &Node| {
            let mut parts = node.token().into_iter().flat_map(|it| &it.parts);
            parts.any(|part| ["{like ", "{amount ", "{unsigned "].iter().any(|it| part.written.contains(it)))
        };
        let mut ahead = parts
            .iter()
            .filter(|it| it.span.start >= start)
            .take_while(|it| !it.holds.counts || it.token().is_some());
        self.spot.is_in_unread_row
            || self.spot.heads_unread_rows()
            || before.chain(after).any(|it| has_slot(it))
            || ahead.any(|it| is_unread_amount(it))
    }
}

/// The texts, start tags and lists that stand in no row, in order.
pub(super) fn outside_rows(root: &Sequence) -> Vec<&Node> {
    let mut rows_end = 0;
    let mut nodes = root.descendants();
    nodes.retain(|node| {
        let is_outside = node.span.start >= rows_end;
        if is_outside && matches!(node.form, Form::Rows { .. }) {
            rows_end = node.span.end;
        }
        is_outside && !matches!(node.form, Form::Choice(_))
    });
    nodes
}
