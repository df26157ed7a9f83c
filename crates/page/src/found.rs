//! What a search of a page found, and which of that a field means.

use crate::{
    error::{Error, Kind, Result},
    html::NodeId,
    json::Trail,
};

/// How many matches a selector may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quantity {
    /// Exactly one.
    One,
    /// One, or none in a container that is there.
    Optional,
    /// Any number, of which the one with this index is meant.
    Any(usize),
    /// Each of those among which [`Quantity::Any`] picks, with no claim that the list has no others.
    Candidates,
    /// Any number, or none in a container that is there.
    All,
}

/// An element or a JSON value that holds a match.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ancestor {
    Element(NodeId),
    /// The value that starts at this byte.
    Json(usize),
}

/// A match's ancestors, outermost first.
pub(crate) type Ancestry = Vec<Ancestor>;

/// The matches of a selector's parts so far.
pub(crate) struct Found<T> {
    pub matches: Vec<(T, Ancestry)>,
    pub notes: Notes,
}

/// What a search saw on its way.
#[derive(Default)]
pub(crate) struct Notes {
    /// Whether the selector's container is there.
    pub has_container: bool,
    /// In HTML, the elements that are that container.
    pub containers: Vec<NodeId>,
    /// Whether a wildcard or a filter searched an array, though that may only have held the containers.
    pub has_array: bool,
    /// Whether the search has gone into the items of a list.
    pub in_list: bool,
    /// Why an absence shows nothing unless another field is present.
    pub weak_container: Option<&'static str>,
    /// Why a match may have been missed.
    pub missed: Option<String>,
    /// Why a match may not be what the selector's author meant.
    pub mistaken: Option<String>,
    /// Whether a `!=` disclosed the value for which it skipped an item.
    pub shows_skipped: bool,
    /// Its way through JSON, if its neighbours will be checked.
    pub trail: Option<Trail>,
}

/// One match among several, which the borrower picked.
#[derive(Clone, Debug)]
pub struct Pick {
    index: usize,
    ancestries: Vec<Ancestry>,
}

pub(crate) const NOTHING: &str = "it matches nothing in the page";

impl<T> Found<T> {
    pub fn new(notes: Notes) -> Self {
        Self { matches: Vec::new(), notes }
    }

    /// The matches that `quantity` means.
    pub fn choose(self, quantity: Quantity) -> Result<(Vec<T>, Option<Pick>)> {
        let (mut found, ancestries): (Vec<T>, _) = self.matches.into_iter().unzip();
        let problem = match (quantity, found.len()) {
            (Quantity::Candidates, _) => return Ok((found, None)),
            (Quantity::Optional | Quantity::All, 0) if self.notes.has_container => return Ok((found, None)),
            (Quantity::Optional | Quantity::All, 0) => {
                format!(
                    "{NOTHING}, and that counts as absent only if what would hold it is named and is there"
                )
            }
            (_, 0) => self.notes.missed.map_or(NOTHING.to_owned(), |cause| format!("{NOTHING}: {cause}")),
            (Quantity::All, _) | (Quantity::One | Quantity::Optional, 1) => return Ok((found, None)),
            (Quantity::Any(index), count) if index < count => {
                return Ok((vec![found.swap_remove(index)], Some(Pick { index, ancestries })));
            }
            (Quantity::Any(index), count) => {
                format!("it has {count} matches, so none is number {}", index + 1)
            }
            (_, count) => return Err(several(count)),
        };
        Err(Kind::Selector.error(problem))
    }
}

pub(crate) fn several(count: usize) -> Error {
    let count = if count == 2 { "two".to_owned() } else { count.to_string() };
    Kind::Selector.error(format!("it has {count} matches in the page, and must have one")).because("several")
}

impl Pick {
    /// How many matches there were to pick from.
    pub fn among(&self) -> usize {
        self.ancestries.len()
    }

    pub(crate) fn ancestry(&self) -> &Ancestry {
        &self.ancestries[self.index]
    }

    /// Whether both picks are from one list, and aren't surely from one row of it.
    pub fn is_other_row(&self, other: &Self) -> bool {
        self.has_rival(other) || other.has_rival(self)
    }

    /// Whether a match that wasn't picked is as near to the other pick, which lies in the same list.
    fn has_rival(&self, other: &Self) -> bool {
        let shared = |a: &Ancestry, b: &Ancestry| a.iter().zip(b).take_while(|(a, b)| a == b).count();
        let (own, theirs) = (&self.ancestries[self.index], &other.ancestries[other.index]);
        let mut rivals = self.ancestries.iter().enumerate().filter(|&(index, _)| index != self.index);
        rivals.any(|(_, rival)| shared(rival, theirs) >= shared(own, theirs).max(shared(own, rival)))
    }
}
