//! Whether a row stands directly in its ancestor, and not in a further element such as `<accounts><loans>`.
//!
//! That is required of an amount unless its unit has a `depth`.

use super::Dialect;
use super::depth::GROUPS;
use super::language::{Markup, Unit};
use blindnotary_shape::ShapeError;

/// The elements of HTML whose children are rows. An ancestor's own rows may stand in one.
const LISTS: [&str; 4] = ["dl", "ol", "table", "ul"];

/// The parts of [`LISTS`] that have rows or cells.
const PARTS: [&str; 4] = ["tbody", "tfoot", "thead", "tr"];

/// The elements of HTML whose end tags also end whatever was left open in them.
const ITEMS: [&str; 5] = ["dd", "li", "td", "th", "tr"];

/// What an open element adds to [`Within::below`]. A list adds 1.
const LEVEL: u8 = 2;

const MAX_BELOW: u8 = 16 * LEVEL;

/// A place inside an ancestor that has such rows.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Within {
    /// An index into the page's ancestors.
    pub ancestor: usize,
    /// The weight of the elements that are open in it.
    below: u8,
}

/// What a tag there leads to.
pub enum Passed {
    Within(Within),
    /// It ends the ancestor.
    Left,
    /// It nests too deep, or ends an element around the ancestor, so the page's structure is unknown from here on.
    Lost,
}

impl Markup {
    /// Whether the ancestor with this index has all of a page's sections, and so says nothing of a row's kind.
    pub fn holds_whole_page(&self, ancestor: usize) -> bool {
        self.dialect == Dialect::Html && matches!(&*self.ancestors[ancestor].name, "html" | "body" | "main")
    }

    /// The start of the ancestor with this index, if some unit's row must stand directly in it.
    pub fn within(&self, ancestor: usize) -> Option<Within> {
        self.directly_in(ancestor).next().map(|_| Within { ancestor, below: 0 })
    }

    fn directly_in(&self, ancestor: usize) -> impl Iterator<Item = &Unit> {
        self.units.iter().filter(move |unit| unit.is_direct && unit.inside == Some(ancestor))
    }

    /// Refuses such an ancestor inside another, since a reader counts in only one.
    pub fn check_direct(&self, unit: &Unit) -> Result<(), ShapeError> {
        let around = self.chain(unit.inside).skip(1).filter(|_| unit.is_direct);
        around.flat_map(|ancestor| self.directly_in(ancestor)).next().map_or(Ok(()), |outer| {
            Err(ShapeError::new(
                &outer.place,
                "its ancestor has amounts at two depths, so it needs a `depth`",
            ))
        })
    }

    /// The same page with no places but its ancestors, and no rows.
    pub fn only_ancestors(&self) -> Self {
        let (units, headings, labels, tables) = Default::default();
        Self { units, headings, labels, tables, has_captions: false, last_tag: None, ..self.clone() }
    }
}

impl Within {
    /// The names that matter here. Any other is like an empty one.
    pub fn names(self, markup: &Markup) -> Vec<&str> {
        let own = &*markup.ancestors[self.ancestor].name;
        let of_html = GROUPS.into_iter().chain(ITEMS).filter(|_| markup.dialect == Dialect::Html);
        of_html.chain([own]).collect()
    }

    /// Whether a row that starts here stands directly in the ancestor.
    pub fn is_direct(self, markup: &Markup) -> bool {
        self.below <= u8::from(!self.is_list(markup))
    }

    fn is_list(self, markup: &Markup) -> bool {
        LISTS.iter().chain(&PARTS).any(|name| *name == markup.ancestors[self.ancestor].name)
    }

    /// Takes a tag with this name. An empty element of XML is left out.
    pub fn pass(self, markup: &Markup, name: &str, is_end: bool) -> Passed {
        let is_own = name == markup.ancestors[self.ancestor].name;
        let weight = match markup.dialect {
            Dialect::Html if LISTS.contains(&name) => 1,
            Dialect::Html if !is_own && !GROUPS.contains(&name) => 0,
            _ => LEVEL,
        };
        let below = if is_end { self.below.checked_sub(weight) } else { Some(self.below + weight) };
        match below {
            Some(0) if is_end && weight == 0 && self.is_outer_item(markup, name) => Passed::Lost,
            Some(below @ ..=MAX_BELOW) => Passed::Within(Self { below, ..self }),
            None if is_own => Passed::Left,
            _ => Passed::Lost,
        }
    }

    /// Whether an element with this name, outside any list of the ancestor's, must be around it.
    fn is_outer_item(self, markup: &Markup, name: &str) -> bool {
        let mut parts = markup.directly_in(self.ancestor).flat_map(|unit| &unit.row.parts);
        ITEMS.contains(&name) && !self.is_list(markup) && parts.all(|part| part.name != name)
    }
}
