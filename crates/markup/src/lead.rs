//! What leads up to a row. That tells it from a like row under a title, or in a marked element, that no sample had.

use std::collections::BTreeSet;

use super::{Dialect, HEADINGS, Spelled, Tag, Token};
use blindnotary_shape::veil::Veil;

/// The most `titles` of a lead.
pub const MAX_TITLES: u8 = 16;
/// The most `texts` that a row can be said to have.
pub const MAX_TEXTS: u8 = 3;
/// The most `digits` that a row can be said to have.
pub const MAX_DIGITS: u8 = 3;
/// How many elements of its own name may be open in an item, with itself.
const MAX_OPEN: u8 = 8;

/// A unit's `lead`.
#[derive(Clone, Debug, Default)]
pub struct Lead {
    /// The tag from which titles are counted.
    pub from: Opening,
    /// The element that has one row, or a subheading.
    pub item: Opening,
    /// How many texts an item needs, and then a figure too, to be a row. With 0, it needs neither.
    pub texts: u8,
    /// How many digits make a text a figure. Those before a `%` are a rate's, and don't count.
    pub digits: u8,
    /// The names of the elements that are titles, unless they stand in an item with a text.
    pub pictures: Vec<String>,
    /// The elements that are titles, or make their item one. Each has a name, and may need an attribute.
    pub subheadings: Vec<(String, Option<String>)>,
    /// The names of the headings under which no row counts.
    pub not_under: Vec<String>,
    /// How many titles may stand before a row.
    pub titles: u8,
    /// The names of the elements whose attributes must be known, each with whether it may have any class.
    pub around: Vec<(String, bool)>,
    /// The known attributes' names.
    pub attributes: BTreeSet<String>,
    /// The known classes.
    pub classes: BTreeSet<String>,
}

/// A kind of start tag.
#[derive(Clone, Debug, Default)]
pub struct Opening {
    /// Its name.
    pub name: String,
    /// An attribute, and a word that its value must have.
    pub mark: Option<(String, String)>,
}

/// What a start tag's attributes are to a lead.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Marks {
    pub of_from: bool,
    pub of_item: bool,
    pub of_subheading: bool,
    pub are_new: bool,
}

/// Where a page has got to.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Course {
    /// The titles since `from`. There is no number while no row can be taken.
    titles: Option<u8>,
    /// If an element with a new attribute has opened since the last text or item, this is 1, or 2 inside a further one.
    marked: u8,
    item: Option<Item>,
    /// Under a heading of `not_under`, this many of the highest ranks can end that.
    barred: Option<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Item {
    open: u8,
    content: Content,
}

/// What an item has had so far.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Content {
    Nothing,
    Picture,
    /// The `digits` are those of a text that hasn't ended.
    Texts {
        count: u8,
        digits: u8,
        has_figure: bool,
    },
    /// Without a text or a picture, it is only a spacer.
    Subheading {
        is_filled: bool,
    },
}

impl Lead {
    pub(super) fn follow(&self, tokens: &[Token], dialect: Dialect, veil: &Veil) -> Vec<Option<u8>> {
        let before = |course: &mut Course, Token { tag, text, .. }: &Token| {
            let titles = course.titles(self, dialect, &tag.name);
            course.pass_tag(self, dialect, (&tag.name, tag.is_end, tag.is_empty), self.marks(tag, veil));
            let is_raw = !tag.is_end && !tag.is_empty && dialect.is_raw(&tag.name);
            if !is_raw && !text.bytes.is_empty() {
                course.pass_text(self);
            }
            // A secret could be anything, so it counts as the worst.
            let bytes = open_words(text, veil).filter(|_| !is_raw).flat_map(|word| word.unwrap_or(b"%"));
            bytes.for_each(|&byte| course.pass_byte(self, byte));
            course.end_text(self);
            Some(titles)
        };
        tokens.iter().scan(Course::default(), before).collect()
    }

    fn marks(&self, tag: &Tag, veil: &Veil) -> Marks {
        let words = |key: &'_ str| {
            let values = tag.attributes.iter().filter(|it| it.0 == key);
            Vec::from_iter(values.flat_map(|it| open_words(&it.1, veil)))
        };
        let has =
            |it: &Opening| it.mark.iter().any(|(key, word)| words(key).contains(&Some(word.as_bytes())));
        let is_known = |class: Option<&[u8]>| self.classes.iter().any(|it| Some(it.as_bytes()) == class);
        let are_new = self.allows_classes(&tag.name).is_some_and(|allows_classes| {
            tag.attributes.iter().any(|it| it.0 != "class" && !self.attributes.contains(&it.0))
                || !allows_classes && !words("class").into_iter().all(is_known)
        });
        let of_subheading = tag.attributes.iter().any(|it| self.is_subheading(&tag.name, Some(&it.0)));
        Marks { of_from: has(&self.from), of_item: has(&self.item), of_subheading, are_new }
    }

    /// Whether `subheadings` has this `name` with just that `attribute`.
    pub(super) fn is_subheading(&self, name: &str, attribute: Option<&str>) -> bool {
        self.subheadings.iter().any(|it| it.0 == name && it.1.as_deref() == attribute)
    }

    /// Whether an element with this `name` may have any class, if its attributes matter at all.
    pub(super) fn allows_classes(&self, name: &str) -> Option<bool> {
        self.around.iter().find(|it| it.0 == name).map(|it| it.1)
    }
}

impl Course {
    /// The titles before a row that starts here with a tag of this `name`, if it can be taken.
    pub fn titles(mut self, lead: &Lead, dialect: Dialect, name: &str) -> Option<u8> {
        if dialect.closers(&lead.item.name).contains(&name) {
            self.end_item(lead);
        }
        self.titles.filter(|_| self.marked == 0 && self.barred.is_none())
    }

    /// Whether a start tag with this `name` lies inside an item, so that its attributes don't matter.
    pub fn is_in_item(&self, lead: &Lead, dialect: Dialect, name: &str) -> bool {
        let closers = dialect.closers(&lead.item.name);
        self.item.is_some() && (closers.is_empty() || !closers.contains(&name) && name != lead.from.name)
    }

    pub fn pass_tag(&mut self, lead: &Lead, dialect: Dialect, tag: (&str, bool, bool), marks: Marks) {
        let (name, is_end, _) = tag;
        let barred = if is_end { self.barred } else { self.barred_after(lead, name) };
        self.pass_structure(lead, dialect, tag, marks);
        if !is_end && (marks.of_subheading || lead.is_subheading(name, None)) {
            self.add(lead, |content| match content {
                Content::Subheading { .. } => content,
                _ => Content::Subheading { is_filled: content != Content::Nothing },
            });
        } else if !is_end && lead.pictures.iter().any(|it| it == name) {
            self.add(lead, |content| match content {
                Content::Nothing => Content::Picture,
                Content::Subheading { .. } => Content::Subheading { is_filled: true },
                _ => content,
            });
        }
        // If nothing can end the bar, a reader needs no other state.
        *self = Self { barred, ..if barred == Some(0) { Self::default() } else { *self } };
    }

    fn barred_after(&self, lead: &Lead, name: &str) -> Option<u8> {
        let Some(rank) = HEADINGS.iter().position(|it| *it == name) else { return self.barred };
        let bars = |name: &str| lead.not_under.iter().any(|it| it == name);
        let higher = HEADINGS[..rank].iter().rposition(|it| !bars(it)).map_or(0, |it| it as u8 + 1);
        self.barred.filter(|&ranks| rank >= ranks.into()).or(bars(name).then_some(higher))
    }

    /// Follows a tag into or out of a section, an item or a marked element.
    fn pass_structure(
        &mut self,
        lead: &Lead,
        dialect: Dialect,
        (name, is_end, is_empty): (&str, bool, bool),
        marks: Marks,
    ) {
        let is_whole = is_empty && dialect == Dialect::Xml;
        let closes =
            |closer: &&str| closer.starts_with('/') == is_end && closer.trim_start_matches('/') == name;
        if dialect.closers(&lead.item.name).iter().any(closes) {
            self.end_item(lead);
        }
        let is_counted = lead.allows_classes(name).is_some();
        if is_end || self.is_in_item(lead, dialect, name) {
            self.marked = self.marked.saturating_sub(is_counted.into());
            match self.item.as_mut().filter(|_| name == lead.item.name && !is_whole) {
                Some(Item { open: 1, .. }) if is_end => self.end_item(lead),
                Some(item) if is_end => item.open -= 1,
                Some(Item { open: MAX_OPEN, .. }) => *self = Self::default(),
                Some(item) => item.open += 1,
                None => {}
            }
            return;
        }
        let marked = 2.min(self.marked + u8::from(marks.are_new || is_counted && self.marked > 0));
        let is = |kind: &Opening, has_mark: bool| kind.name == name && (has_mark || kind.mark.is_none());
        if is(&lead.from, marks.of_from) {
            *self = Self { titles: Some(0), marked, ..Self::default() };
        } else if is(&lead.item, marks.of_item) {
            self.settle_mark();
            let item = Item { open: 1, content: Content::Nothing };
            self.item = self.titles.filter(|_| !is_whole).map(|_| item);
        } else if is_whole {
            self.pass_text(lead);
        } else {
            self.marked = marked;
        }
    }

    /// Passes the start of a text.
    pub fn pass_text(&mut self, lead: &Lead) {
        self.settle_mark();
        self.add(lead, |content| {
            let (count, has_figure) = match content {
                Content::Subheading { .. } => return Content::Subheading { is_filled: true },
                Content::Texts { count, has_figure, .. } => (count, has_figure),
                Content::Nothing | Content::Picture => (0, lead.texts == 0),
            };
            Content::Texts { count: lead.texts.min(count + 1), digits: 0, has_figure }
        });
    }

    /// Passes a byte of a text.
    pub fn pass_byte(&mut self, lead: &Lead, byte: u8) {
        if let Some(Item { content: Content::Texts { digits, has_figure: false, .. }, .. }) = &mut self.item {
            *digits =
                if byte == b'%' { 0 } else { lead.digits.min(*digits + u8::from(byte.is_ascii_digit())) };
        }
    }

    pub fn end_text(&mut self, lead: &Lead) {
        if let Some(Item { content: Content::Texts { digits, has_figure, .. }, .. }) = &mut self.item {
            *has_figure |= std::mem::take(digits) >= lead.digits;
        }
    }

    /// Passes something that is a title outside items, and that may `change` an item's content.
    fn add(&mut self, lead: &Lead, change: impl Fn(Content) -> Content) {
        match &mut self.item {
            Some(item) => item.content = change(item.content),
            None => self.add_title(lead),
        }
    }

    /// What follows a new attribute can't count, up to the next `from`.
    fn settle_mark(&mut self) {
        if self.marked > 0 {
            *self = Self::default();
        }
    }

    fn end_item(&mut self, lead: &Lead) {
        self.end_text(lead);
        let is_title = |item: Item| match item.content {
            Content::Nothing => false,
            Content::Texts { count, has_figure, .. } => count < lead.texts || !has_figure,
            // Such a lead's rows may have their values in attributes.
            Content::Picture => lead.texts > 0,
            Content::Subheading { is_filled } => is_filled,
        };
        if self.item.take().is_some_and(is_title) {
            self.add_title(lead);
        }
    }

    fn add_title(&mut self, lead: &Lead) {
        self.titles = self.titles.filter(|&titles| titles < lead.titles).map(|titles| titles + 1);
    }
}

/// The words of a `text`, with nothing for each that has a secret.
fn open_words<'t>(text: &'t Spelled, veil: &Veil) -> impl Iterator<Item = Option<&'t [u8]>> {
    text.words().map(|word| veil.within(text.span_of(word)).is_none().then_some(word))
}
