//! Which edits may be the heading of an amount, and so say what it is.
//!
//! No markup tells a heading from a banner, so whatever stands before an amount may be one. Only a row with an amount
//! of its own heads nothing outside itself.

use crate::language::{Kind, Shape};
use crate::outline::tree::{Form, Node, Part, Sequence};

/// Whether an edit at `place` stands before an amount or a named list. A row's own amount doesn't count, since an edit
/// there says whether a taken row may have it.
pub fn heads_amount(shape: &Shape, root: &Sequence, place: u32) -> bool {
    search(shape, root, place, Context { is_in_row: false, is_followed: false })
}

#[derive(Clone, Copy)]
struct Context {
    is_in_row: bool,
    /// Whether an amount follows the sequence.
    is_followed: bool,
}

fn search(shape: &Shape, sequence: &Sequence, place: u32, context: Context) -> bool {
    // Places are numbered in the order of the text.
    let Some(index) = sequence.nodes.iter().rposition(|it| it.place <= place) else {
        return context.is_followed;
    };
    let from = |index: usize| {
        context.is_followed || sequence.nodes[index..].iter().any(|it| has_amount(shape, it, context))
    };
    let node = &sequence.nodes[index];
    if node.place == place {
        return from(index);
    }
    let is_followed = from(index + 1);
    let Some(inner) = node.sequences().find(|it| place <= it.end_place) else { return is_followed };
    let context = match &node.form {
        Form::Rows { list, between, .. } if std::ptr::eq(between, inner) => {
            // An addition between a named list's rows says itself whether later ones count.
            return is_followed || list.is_none() && from(index);
        }
        Form::Rows { .. } if end_of_amounts(inner).is_some_and(|end| place < end) => {
            Context { is_in_row: true, is_followed: false }
        }
        Form::Rows { .. } => Context { is_followed: from(index), ..context },
        _ => Context { is_followed, ..context },
    };
    search(shape, inner, place, context)
}

fn has_amount(shape: &Shape, node: &Node, context: Context) -> bool {
    let mut fields = node.token().into_iter().flat_map(|it| &it.parts).flat_map(Part::roles);
    let is_amount = |field: usize| matches!(shape.fields[field].kind, Kind::Amount { .. });
    matches!(node.form, Form::Rows { list: Some(_), .. })
        || !context.is_in_row && fields.any(|it| it.field().is_some_and(is_amount))
        || node.sequences().flat_map(|it| &it.nodes).any(|it| has_amount(shape, it, context))
}

/// The place after the last element of a kind of row that has a field or an unread amount. What stands there or later
/// stands between two rows.
fn end_of_amounts(kind: &Sequence) -> Option<u32> {
    let last = kind.nodes.iter().rposition(|node| node.holds.counts || shows_figure(node))?;
    Some(kind.nodes.get(last + 1).map_or(kind.end_place, |next| next.place))
}

fn shows_figure(node: &Node) -> bool {
    let mut parts = node.token().into_iter().flat_map(|it| &it.parts);
    parts.any(|part| part.written.contains("{like ") || part.written.contains("{amount "))
        || node.sequences().flat_map(|it| &it.nodes).any(shows_figure)
}
