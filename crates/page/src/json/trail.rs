//! Where searches went, so that what they passed by can be checked afterwards.

use std::ops::Range;

use super::{Ends, Json, Node};
use crate::{
    Edition,
    found::{Ancestor, Ancestry},
    tape::Tape,
    text::Text,
};

/// The way of one or more selectors through a page's JSON. Rows that a filter skipped aren't part of it.
#[derive(Default)]
pub(crate) struct Trail {
    /// The place of the value that a search is at.
    pub place: String,
    /// The place of the last match.
    pub matched: String,
    pub(super) visits: Vec<Visit>,
    pub(super) tested: Vec<Compared>,
    pub(super) lists: Vec<List>,
    /// The matches, and the rows that a wildcard or a filter went into, each from its start and with its place.
    pub(super) meant: Vec<(Text, String)>,
    /// The places of the matches of the selectors that were added.
    ends: Vec<String>,
    /// Whether its selector found nothing in which to search for nested JSON.
    pub lacks_source: bool,
    /// The places at which such selectors would have searched.
    pub absent_sources: Vec<String>,
    /// The index of the first list of the selector that was added last.
    last_lists: usize,
}

/// An object or an array in which a step looked for one member.
pub(super) struct Visit {
    /// From its bracket to the end of the JSON text that it is in.
    pub container: Text,
    pub is_array: bool,
    /// Whether it is an array from which the step took a scalar.
    pub took_scalar: bool,
    pub place: String,
    /// Where the member's key starts, or in an array the member itself, if it is there.
    pub key: Option<usize>,
    /// Where the row starts, if this is a step of a filter's test of it.
    pub row: Option<usize>,
}

/// A value on which it depends whether a row counts, and which the bank may come to spell differently.
pub(super) struct Compared {
    pub value: Node,
    pub place: String,
    /// Where a container starts that holds the row, if a value that nobody foresaw would have let the row count.
    pub admitted_row: Option<usize>,
    pub expected: Expected,
}

/// What a [`Compared`] value may be where the author has made no decision.
#[derive(Clone, Copy)]
pub(super) enum Expected {
    /// Nothing, since only the author knows the bank's names and numbers.
    Unknown,
    Anything,
    Boolean,
    /// `null`, or something that isn't another way to say nothing.
    NullOrSomething,
}

/// What a wildcard or a filter searched, or an index that came to its end.
#[derive(Default)]
pub(super) struct List {
    pub place: String,
    /// From the bracket of what a wildcard or a filter searched to the end of the JSON text that it is in.
    pub container: Option<Text>,
    /// Where the JSON text lies that it is in.
    pub text: Range<usize>,
    pub len: usize,
    pub is_object: bool,
    pub is_whole: bool,
    /// Whether a filter or a pick may pass over rows.
    pub is_selective: bool,
    /// Whether a field may say that no row passes its filter, which is true of no rows too.
    pub needs_rows: bool,
    /// The rows that have a match, as they are spelled.
    pub meant: Vec<Text>,
    /// The other rows.
    pub others: Vec<Text>,
}

/// At the start of `text`. `body` is the page's JSON, unless the page is HTML.
pub(super) fn json_at<'t, 'a>(
    text: Text,
    tape: &'t mut Tape<'a>,
    body: Option<Text>,
    ends: &'t mut Ends,
) -> Json<'t, 'a> {
    match body.filter(|_| text.strings == 0) {
        Some(_) => Json::body(tape, text, Edition::V4).keeping(ends),
        None => Json::nested(tape, text, Edition::V4),
    }
}

impl Trail {
    /// A trail that starts at the JSON which is at `place`.
    pub fn at(place: String) -> Self {
        Self { matched: place.clone(), place, ..Self::default() }
    }

    /// Keeps what lies on the way to the match with this `ancestry`, which the borrower picked.
    pub fn keep_row(&mut self, ancestry: &Ancestry) {
        let holds = |start: usize| ancestry.contains(&Ancestor::Json(start));
        self.visits.retain(|visit| holds(visit.container.start) || visit.row.is_some_and(holds));
        self.tested.retain(|tested| tested.admitted_row.is_none_or(holds));
        for list in &mut self.lists {
            list.is_selective = true;
            if list.meant.len() > 1 {
                list.others.append(&mut list.meant);
            }
        }
    }

    /// Whether some selector has its matches at `place`.
    pub(super) fn ends_at(&self, place: &str) -> bool {
        self.ends.iter().any(|end| end == place)
    }

    /// Of the matches, keeps only the one with this `index`.
    pub fn keep_match(&mut self, index: usize) {
        let mut indices = 0..;
        self.meant.retain(|(_, place)| *place != self.matched || indices.next() == Some(index));
    }

    /// Adds the trail of one selector. Without `claims_no_other`, a skipped row's tested value needs no decision.
    pub fn add(&mut self, mut other: Self, claims_no_other: bool) {
        for tested in other.tested.iter_mut().filter(|it| !claims_no_other && it.admitted_row.is_none()) {
            tested.expected = Expected::Anything;
        }
        self.visits.append(&mut other.visits);
        self.tested.append(&mut other.tested);
        self.meant.append(&mut other.meant);
        self.ends.push(other.matched);
        self.absent_sources.append(&mut other.absent_sources);
        self.last_lists = self.lists.len();
        self.lists.append(&mut other.lists);
    }

    /// Notes that the selector which was added last means all of its lists.
    pub fn claim_whole(&mut self, is_shown: bool) {
        for list in &mut self.lists[self.last_lists..] {
            (list.is_whole, list.needs_rows) = (true, is_shown && list.is_selective);
        }
    }
}
