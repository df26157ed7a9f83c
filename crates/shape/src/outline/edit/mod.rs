//! Edits, with which a page that doesn't fit its outline can still be proved, and then judged by the lender.
//!
//! A cheater chooses the edits, so [`Shape::edited`] trusts nothing about them. Each only widens the outline: a page may
//! have it or not, and in a list some rows may.

mod align;
mod alike;
mod fold;
mod labels;
mod mask;
mod name;
mod reworded;
mod spots;
mod standing;
mod titles;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use self::alike::{Moved, lookalikes};
use self::spots::Spot;
use self::standing::Judged;
use super::parse::{Flaw, Parsed, Parser, mask, require};
use super::tree::{Part, Reads, Role, Sequence, Token};
use super::write::is_styling;
use super::{Outline, twice};
use crate::language::Body;
use crate::{Shape, ShapeError};

/// The most edits of one proof.
pub const MAX_EDITS: usize = 64;

/// The most bytes of their markup together.
pub const MAX_EDIT_BYTES: usize = 1 << 14;

/// The hole with which an edit hides a text that may be the customer's own. No amendment covers such an edit.
pub const MASK: &str = "{any text}";

/// One way in which pages depart from an outline. It has their text, so only the borrower may decide to share it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    /// The index of the request whose outline it changes.
    pub request: usize,
    /// The number of a place in that outline.
    pub place: u32,
    /// What the pages may have there.
    pub change: Change,
    /// Whether a row that is taken may have it. That is false outside rows with fields. Between rows, whether one may follow it.
    pub in_taken_row: bool,
}

/// What an [`Edit`] does at its place. Markup is written as in an outline.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// These whole elements and texts may stand there. Between a list's rows, they are a further kind of row.
    Add(String),
    /// This many elements, texts or groups may be missing.
    Omit(usize),
    /// This text or start tag may stand for the outline's.
    Swap(String),
}

/// An edit as a borrower or a lender must see it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placed {
    /// The edit.
    pub edit: Edit,
    /// A JSON pointer into the shape's text, to the outline's line.
    pub line: String,
    /// What it omits or swaps, as the outline has it.
    pub old: String,
    /// The texts that it adds or swaps in, without tags or character references.
    pub words: String,
    /// Likewise the texts of `old`.
    pub old_words: String,
    /// The outline's texts before it, back to one that has a word. Holes are in braces, so a field beside it shows.
    pub before: String,
    /// Likewise those after it.
    pub after: String,
    /// Whether it is in a kind of row that has fields.
    pub is_in_counted_row: bool,
    /// Whether it may stand between any two rows of a named list. No later row can then be taken, unless it says so.
    pub is_between_rows: bool,
    /// Whether it stands before an amount or before rows that count, and so may be their heading.
    pub may_be_heading: bool,
    /// Whether an amendment may cover it. It could otherwise choose which value a field has, or which rows count.
    pub is_amendable: bool,
}

/// A valid edit.
#[derive(Debug)]
pub struct Applied {
    pub place: u32,
    pub effect: Effect,
    /// If no taken row may have it, the index of that row's list.
    pub bars: Option<usize>,
    pub placed: Placed,
}

#[derive(Debug)]
pub enum Effect {
    Add(Sequence),
    Omit(usize),
    Swap(Token),
}

impl Change {
    /// What it adds or swaps in.
    pub fn markup(&self) -> &str {
        if let Self::Add(markup) | Self::Swap(markup) = self { markup } else { "" }
    }
}

pub fn are_within_limits(edits: &BTreeSet<Edit>) -> bool {
    edits.len() <= MAX_EDITS
        && edits.iter().map(|it| it.change.markup().len()).sum::<usize>() <= MAX_EDIT_BYTES
}

impl Shape {
    /// The shape whose outlines have these edits, and no others. Prover and verifier both read and compile that.
    pub fn edited(&self, edits: &BTreeSet<Edit>) -> Result<Self, ShapeError> {
        if !are_within_limits(edits) {
            let cause = format!("a proof may have {MAX_EDITS} edits, of {MAX_EDIT_BYTES} bytes together");
            return Err(ShapeError::new("", cause));
        }
        if edits.iter().any(|edit| self.outlines().all(|(request, _)| request != edit.request)) {
            return Err(ShapeError::new("/requests", "an edit names a request that has no outline"));
        }
        let mut shape = self.clone();
        for (request, outline) in self.outlines() {
            let edited = outline.with(&mut shape, edits)?;
            if !edited.edits.is_empty() {
                twice::check(&shape, &edited)?;
            }
            shape.requests[request].body = Body::Outline(edited);
        }
        Ok(shape)
    }

    /// The edits that it [has](Shape::edited), in order.
    pub fn edits(&self) -> impl Iterator<Item = &Placed> {
        self.outlines().flat_map(|(_, outline)| outline.edits.iter().map(|edit| &edit.placed))
    }
}

impl Outline {
    /// This outline with those of `edits` that are its own. A page may then match twice.
    pub(super) fn with(&self, shape: &mut Shape, edits: &BTreeSet<Edit>) -> Result<Self, ShapeError> {
        let spots = spots::all(&self.written.root);
        let apply = |edit: &Edit| {
            let spot = spots.get(edit.place as usize);
            let spot = spot.ok_or_else(|| ShapeError::new(&self.written.place, "an edit names no place"))?;
            self.apply(shape, spot, edit)
                .map_err(|flaw| ShapeError::new(&self.line(spot.offset()), flaw.cause))
        };
        let own = edits.iter().filter(|it| it.request == self.written.request);
        let edited = Self { edits: own.map(apply).collect::<Result<_, _>>()?, ..self.clone() };
        let counted =
            self.written.csv.map_or(Ok(()), |_| self.written.root.check_counted_lines(shape, &edited.edits));
        counted.map(|()| edited).map_err(|cause| ShapeError::new(&self.written.place, cause))
    }

    fn apply(&self, shape: &mut Shape, spot: &Spot, edit: &Edit) -> Parsed<Applied> {
        let flaw = |cause| Flaw::new(0, cause);
        require(
            spot.counted_row.is_some() || !edit.in_taken_row,
            0,
            "this edit is in no row that can be taken",
        )?;
        let masked = mask(edit.change.markup());
        let parser = Parser::new(edit.change.markup(), &masked, self.written.charset, shape);
        let around = &spot.sequence.around;
        let (effect, old, omitted) = match edit.change {
            Change::Add(_) => {
                spot.may_add().map_err(flaw)?;
                (Effect::Add(parser.addition(around, spot.offset())?), "", &[][..])
            }
            Change::Omit(count) => {
                let nodes = spot.omitted(count).map_err(flaw)?;
                let is_last =
                    self.written.root.nodes.last().is_some_and(|it| it.place == nodes[count - 1].place);
                require(!(is_last && self.shows_end()), 0, "no edit omits what shows that a page is whole")?;
                let old = &self.written.text[nodes[0].span.start..nodes[count - 1].span.end];
                (Effect::Omit(count), old, nodes)
            }
            Change::Swap(_) => {
                let (node, old) = spot.swapped().map_err(flaw)?;
                let new = parser.swap(node, old, around)?;
                let cause = "a swap keeps each field, and in a row each slot, in their order and with their attributes";
                require(spot.is_kept(old, &new), 0, cause)?;
                require(
                    !splits_figure(&new),
                    0,
                    "a swap puts no digit beside a field, where it would be a part of its figure",
                )?;
                (Effect::Swap(new), &self.written.text[old.offset..][..old.len], &[][..])
            }
        };
        let new = match &effect {
            Effect::Add(added) => Vec::from_iter(tokens(added)),
            Effect::Swap(token) => vec![token],
            Effect::Omit(_) => Vec::new(),
        };
        let texts = new.iter().filter(|token| token.reads == Reads::Text).map(|token| words(&token.parts[0]));
        let (start, end) = (spot.offset(), spot.offset() + old.len());
        let own = Vec::from_iter(tokens(&self.written.root).filter(|token| token.reads == Reads::Text));
        let [first, last] = [start, end].map(|offset| own.partition_point(|token| token.offset < offset));
        let is_said = |token: &&Token| token.pieces().any(|it| it.hole().is_none());
        let from = own[..first].iter().rposition(is_said).unwrap_or(0);
        let to = own[last..].iter().position(is_said).map_or(own.len(), |at| last + at + 1);
        let said = |tokens: &[&Token]| Vec::from_iter(tokens.iter().map(|it| words(&it.parts[0]))).join(" ");
        let has_lookalike = match &effect {
            Effect::Add(added) => !lookalikes(spot, &added.nodes, Moved::Added).is_empty(),
            Effect::Omit(_) => !lookalikes(spot, omitted, Moved::Omitted).is_empty(),
            Effect::Swap(_) => false,
        };
        let judged = Judged {
            shape,
            root: &self.written.root,
            spot,
            edit,
            effect: &effect,
            omitted,
            end,
            has_lookalike,
        };
        let placed = Placed {
            old_words: said(&own[first..last]),
            before: said(&own[from..first]),
            after: said(&own[last..to]),
            edit: edit.clone(),
            line: self.line(spot.offset()),
            old: old.to_owned(),
            words: Vec::from_iter(texts).join(" "),
            is_in_counted_row: spot.counted_kind.is_some(),
            is_between_rows: spot.is_before_own_rows(),
            may_be_heading: judged.may_be_heading(),
            is_amendable: judged.is_amendable(),
        };
        Ok(Applied {
            place: edit.place,
            effect,
            bars: spot.counted_row.filter(|_| !edit.in_taken_row),
            placed,
        })
    }
}

fn tokens(sequence: &Sequence) -> impl Iterator<Item = &Token> {
    sequence.descendants().into_iter().filter_map(|node| node.token())
}

/// What a person reads for a text or an attribute of an edit.
pub(super) fn words(part: &Part) -> String {
    let text = blindnotary_text::unescape(part.written.replace("<!---->", "").replace("{byte 7b}", "{"));
    Vec::from_iter(text.split_whitespace()).join(" ")
}

/// Whether an added token is a script, or may show a digit.
fn may_have_figure(token: &Token) -> bool {
    let is_shown =
        |part: &&Part| token.reads == Reads::Text || !part.name.is_empty() && !is_styling(&part.name);
    token.reads == Reads::Code && token.name == "script"
        || token.parts.iter().flat_map(Part::roles).any(Role::is_slot)
        || token.parts.iter().filter(is_shown).any(|part| words(part).contains(char::is_numeric))
}

/// Whether a text has a digit right beside a field that takes no words, or with only a separator between them.
fn splits_figure(token: &Token) -> bool {
    let text = words(&token.parts[0]).replace("{digits}", "0");
    let is_near = |chars: &mut dyn Iterator<Item = char>| {
        chars.take(2).take_while(|c| !c.is_alphabetic()).any(char::is_numeric)
    };
    let fields = token.parts[0].own_holes().filter(|it| it.role.is_field() && !it.takes_words);
    fields.filter_map(|it| it.kept_as.as_ref()).any(|name| {
        text.match_indices(&format!("{{{name}}}")).any(|(at, hole)| {
            is_near(&mut text[..at].chars().rev()) || is_near(&mut text[at + hole.len()..].chars())
        })
    })
}
