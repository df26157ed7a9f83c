//! The way in for the frozen readers of `blindnotary-markup`. A program that parses no template of version 3 links none.

use std::fmt::Debug;
use std::sync::Arc;

use blindnotary_zk::relation::reading::{Reader, ReadingError};

use crate::compile::layout::Layout;
use crate::interpret::Matched;
use crate::language::Body;
use crate::parse::Paging;
use crate::parse::source::{Object, Source};
use crate::rows::PickedRows;
use crate::{Cut, NewName, Shape, ShapeError, Unmet};

/// Takes a frozen body from the keys of a shape's next request, which come with its `content_type`, if it has one.
pub type Parse =
    fn(&mut Shape, &Source, (&mut Object, &str), &mut Paging) -> Result<Option<Arc<dyn Frozen>>, ShapeError>;

/// A request's `markup` or `csv`.
pub trait Frozen: Debug + Send + Sync {
    fn facts(&self) -> Facts;

    /// Reads a page with these picks. Without any, it offers all its rows.
    fn read(&self, shape: &Shape, page: &[u8], picks: Option<&[usize]>) -> Result<Matched, Unmet>;

    fn reader(&self, shape: &Shape, layout: &mut Layout, request: usize) -> Result<Reader, ReadingError>;

    /// Adds the readers that all frozen bodies share. It is called on one of them, once each has its own.
    fn finish(&self, layout: &mut Layout) -> Result<(), ReadingError>;

    /// The most picks that further readers need, besides those of twins.
    fn picks_in_copies(&self, _: &Shape) -> usize {
        0
    }

    fn kinds_of_skipped(&self, list: usize) -> usize;

    /// This body with a new name, if that is one of its own.
    fn ignoring(&self, _: &NewName) -> Option<Arc<dyn Frozen>> {
        None
    }

    /// Fails if the names that it ignores can't stand together.
    fn check_names(&self, _: &Shape) -> Result<(), ShapeError> {
        Ok(())
    }

    /// This body with each of its rows as one of `list`.
    fn picking_from(&self, list: usize) -> Arc<dyn Frozen>;

    fn add_rows(&self, shape: &Shape, picked: &mut PickedRows, request: usize);
}

/// What a frozen body says of its pages.
pub struct Facts {
    /// Each after its place.
    pub constants: Vec<(String, String)>,
    /// What it passes over, in English.
    pub unread: &'static str,
    pub is_html: bool,
    pub is_xml: bool,
    /// Whether its delimiters are bytes in which no character of Shift_JIS or its kin ends.
    pub has_low_delimiters: bool,
    pub shows_end: bool,
    pub shows_very_end: bool,
    /// What dropping its end does, unless it shows its very end.
    pub cut: Cut,
    /// The picks that a page needs outside its lists.
    pub picks: usize,
    pub fields: Vec<usize>,
    /// Those of its units that take all rows.
    pub fields_of_all: Vec<usize>,
    /// Whether it refuses rows in wrappers, or amounts outside a list, which format 5 allowed.
    pub guards_places: bool,
    /// Why a proof of format 5 may be false.
    pub doubt: Option<ShapeError>,
}

impl Body {
    pub fn frozen(&self) -> Option<&dyn Frozen> {
        if let Self::Frozen(body) = self { Some(&**body) } else { None }
    }
}

impl Shape {
    pub(crate) fn frozen(&self) -> impl Iterator<Item = &dyn Frozen> {
        self.requests.iter().filter_map(|request| request.body.frozen())
    }
}
