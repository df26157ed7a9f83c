//! Which parts of an HTML page a browser hides or strikes out, as far as its tags tell without a style sheet.
//!
//! A finite reader can't keep a stack of elements. So it counts those of the hidden element's family, up to a limit.

use std::ops::Range;

use super::compile::lexer::ends_name;
use super::compile::names::Prefix;
use super::language::{Content, Held, Markup, Part, Unit};
use super::{Dialect, RAW, Token, VOID};
use crate::Edition;
use crate::language::{Home, Kind, Shape};

/// The elements whose content a browser never shows as it is.
const HIDING: &[&str] =
    &["template", "del", "s", "strike", "iframe", "noscript", "noembed", "noframes", "xmp"];

/// Besides void and raw elements, those that hide nothing. A page that starts hidden is shown by its script.
const UNCOUNTED: &[&str] = &["html", "head", "body", "option", "optgroup", "caption", "colgroup", "rt", "rp"];

/// What a `style` that hides has at the start of a declaration or of a value.
const STYLES: [&str; 3] = ["display:none", "visibility:hidden", "line-through"];

/// Elements that end alike.
struct Family {
    names: &'static [&'static str],
    /// The elements that are counted inside one. An end tag too many ends it.
    counted: &'static [&'static str],
    /// The other tags that end it, if no counted element is open. An end tag's name starts with `/`.
    enders: &'static [&'static str],
    /// How many counted elements may be open inside one.
    depth: u8,
}

impl Family {
    const fn paired(names: &'static [&'static str], depth: u8) -> Self {
        Self { names, counted: names, enders: &[], depth }
    }
}

/// The first is that of every other name.
const FAMILIES: [Family; 11] = [
    Family::paired(&[], 6),
    Family::paired(&["div"], 16),
    Family::paired(&["span"], 3),
    Family::paired(
        &[
            "table", "ul", "ol", "dl", "section", "nav", "form", "svg", "aside", "article", "header",
            "footer", "main", "dialog",
        ],
        3,
    ),
    Family::paired(HIDING, 2),
    Family {
        names: &["tr"],
        counted: &["table"],
        enders: &["tr", "/tr", "tbody", "/tbody", "tfoot"],
        depth: 1,
    },
    Family {
        names: &["td", "th"],
        counted: &["table"],
        enders: &["td", "/td", "th", "/th", "tr", "/tr"],
        depth: 1,
    },
    Family {
        names: &["thead", "tbody", "tfoot"],
        counted: &["table"],
        enders: &["/thead", "tbody", "/tbody", "tfoot", "/tfoot"],
        depth: 1,
    },
    Family { names: &["li"], counted: &["ul", "ol"], enders: &["li", "/li"], depth: 2 },
    Family { names: &["dt", "dd"], counted: &["dl"], enders: &["dt", "/dt", "dd", "/dd"], depth: 0 },
    Family { names: &["p"], counted: &[], enders: &["p", "/p", "div", "/div"], depth: 0 },
];

/// The index of an element's family, unless it can't hide anything.
fn family_of(name: &str) -> Option<u8> {
    let is_counted = ![&VOID[..], &RAW, UNCOUNTED].iter().any(|names| names.contains(&name));
    is_counted.then(|| FAMILIES.iter().position(|family| family.names.contains(&name)).unwrap_or(0) as u8)
}

/// Whether what comes next is shown.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Sight {
    Shown,
    Hidden {
        family: u8,
        depth: u8,
    },
    /// A hidden element nested too deep to find its end.
    Lost,
}

/// What a tag does once it is closed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Pending {
    Nothing,
    Counts,
    /// It starts an element of this family, which its attributes may hide.
    Starts(u8),
    Hides(u8),
}

impl Sight {
    /// For each family and then for what is shown, the names that matter there. Any other is like an empty one.
    pub fn names() -> Vec<Vec<String>> {
        let both = |name: &&str| [name.to_string(), format!("/{name}")];
        let uncounted = || VOID.iter().chain(&RAW).chain(UNCOUNTED);
        let unpaired = FAMILIES.iter().filter(|it| !it.enders.is_empty()).flat_map(|it| it.names);
        let mut names = vec![Vec::from_iter(uncounted().chain(unpaired).flat_map(both))];
        names.extend(FAMILIES[1..].iter().map(|family| {
            family
                .counted
                .iter()
                .flat_map(both)
                .chain(family.enders.iter().map(|it| it.to_string()))
                .collect()
        }));
        names.push(
            uncounted().chain(FAMILIES.iter().flat_map(|it| it.names)).map(|it| it.to_string()).collect(),
        );
        names
    }

    /// Its index in [`Sight::names`].
    pub fn index(self) -> usize {
        if let Self::Hidden { family, .. } = self { family.into() } else { FAMILIES.len() }
    }

    /// Takes a tag's name, which starts with `/` in an end tag.
    pub fn named(self, tag: &str) -> (Self, Pending) {
        let name = tag.strip_prefix('/').unwrap_or(tag);
        let is_end = name.len() < tag.len();
        match self {
            Self::Shown if !is_end => {
                let pending = if HIDING.contains(&name) { Pending::Hides } else { Pending::Starts };
                (self, family_of(name).map_or(Pending::Nothing, pending))
            }
            Self::Hidden { family, depth } => {
                let Family { counted, enders, .. } = FAMILIES[usize::from(family)];
                let is_paired =
                    || family_of(name).is_some_and(|it| FAMILIES[usize::from(it)].enders.is_empty());
                let is_counted = counted.contains(&name) || family == 0 && is_paired();
                match (is_counted, is_end) {
                    _ if depth == 0 && (is_counted && is_end || enders.contains(&tag)) => {
                        Self::Shown.named(tag)
                    }
                    (true, true) => (Self::Hidden { family, depth: depth - 1 }, Pending::Nothing),
                    (true, false) => (self, Pending::Counts),
                    (false, _) => (self, Pending::Nothing),
                }
            }
            _ => (self, Pending::Nothing),
        }
    }

    /// Takes that tag's `>`. Only an element that HTML lacks, such as SVG's, can be empty.
    pub fn closed(self, pending: Pending, is_empty: bool) -> Self {
        match (self, pending) {
            (_, Pending::Hides(0)) | (Self::Hidden { family: 0, .. }, Pending::Counts) if is_empty => self,
            (_, Pending::Hides(family)) => Self::Hidden { family, depth: 0 },
            (Self::Hidden { family, depth }, Pending::Counts)
                if depth < FAMILIES[usize::from(family)].depth =>
            {
                Self::Hidden { family, depth: depth + 1 }
            }
            (_, Pending::Counts) => Self::Lost,
            _ => self,
        }
    }
}

/// How far a `style` has come towards hiding its element.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Style(Prefix);

impl Style {
    /// The bytes that matter next, in either case, besides white space.
    pub fn next(self) -> impl Iterator<Item = u8> {
        self.0.next(&STYLES).chain(*b":;")
    }

    /// There is no next state once it hides.
    pub fn step(self, byte: u8) -> Option<Self> {
        let next = self.0.step(&STYLES, byte.to_ascii_lowercase());
        match byte {
            _ if next != Prefix::UNKNOWN => next.whole(&STYLES).is_none().then_some(Self(next)),
            _ if byte.is_ascii_whitespace() && self.0 != Prefix::UNKNOWN => Some(self),
            _ if byte.is_ascii_whitespace() || b":;".contains(&byte) => Some(Self::default()),
            _ => Some(Self(next)),
        }
    }
}

/// Whether this attribute hides its element.
fn hides(attribute: &str, value: &[u8]) -> bool {
    attribute == "hidden"
        || attribute == "style" && value.iter().copied().try_fold(Style::default(), Style::step).is_none()
}

/// The hidden parts of a page with these `tokens`, in order. Each starts at a tag's `>`.
pub fn hidden_parts(page: &[u8], tokens: &[Token]) -> Vec<Range<usize>> {
    let mut parts: Vec<Range<usize>> = Vec::new();
    let mut sight = Sight::Shown;
    for Token { tag, offset, span, .. } in tokens {
        let (named, mut pending) = sight.named(&format!("{}{}", if tag.is_end { "/" } else { "" }, tag.name));
        if let Some(last) = parts.last_mut().filter(|_| sight != Sight::Shown && named == Sight::Shown) {
            last.end = offset + 2 + page[offset + 2..].iter().take_while(|&&byte| !ends_name(byte)).count();
        }
        if let Pending::Starts(family) = pending
            && tag.attributes.iter().any(|(name, value)| hides(name, &value.bytes))
        {
            pending = Pending::Hides(family);
        }
        sight = named.closed(pending, tag.is_empty);
        parts.extend((named == Sight::Shown && sight != Sight::Shown).then(|| span.start - 1..usize::MAX));
    }
    parts
}

/// The byte of a taken row that must be shown.
#[derive(Clone, Copy)]
pub enum Watched {
    /// The one at which the slot of the field with this index starts.
    Field(usize),
    /// The one after its first tag's name.
    Row,
}

impl Markup {
    /// There is nothing to watch if a hidden row can't help the borrower, or if the unit names a hidden place.
    pub fn watched(&self, shape: &Shape, unit: &Unit) -> Option<Watched> {
        if self.dialect == Dialect::Xml || self.edition == Edition::V5 || self.names_hidden_place(unit) {
            return None;
        }
        let kind = |field: usize| &shape.fields[field].kind;
        let has_floor = unit.row.fields().any(|field| kind(field).least_total().is_some());
        if unit.takes_all && !has_floor && unit.list.is_some_and(|list| shape.lists[list].least == 0) {
            return None;
        }
        let is_own =
            |&field: &usize| !matches!(&shape.fields[field].home, Home::Requests(it) if it.len() > 1);
        // A value that the row itself hides is where its author wants it.
        let is_plain = unit.list.is_some() || !unit.row.parts.iter().any(is_hiding);
        let field = unit
            .row
            .fields()
            .filter(|it| is_plain && is_own(it))
            .max_by_key(|&it| matches!(kind(it), Kind::Amount { .. }));
        Some(field.map_or(Watched::Row, Watched::Field))
    }

    fn names_hidden_place(&self, unit: &Unit) -> bool {
        let mut ancestors = self.chain(unit.inside).map(|index| &self.ancestors[index]);

        ancestors.any(|it| {
            HIDING.contains(&&*it.name) || it.marks.iter().any(|(name, value)| hides(name, value.as_bytes()))
        }) || unit.row.parts.iter().any(|part| matches!(part.content, Content::Script(_)))
            || is_hiding(&unit.row.parts[0])
    }
}

/// Whether a row holds this part to be hidden.
fn is_hiding(part: &Part) -> bool {
    let is_held =
        |(name, held): &(String, Held)| matches!(held, Held::Value(it) if hides(name, it.start.as_bytes()));
    HIDING.contains(&&*part.name) || part.attributes.iter().any(is_held)
}
