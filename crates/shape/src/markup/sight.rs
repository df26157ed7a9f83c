//! Which parts of an HTML page a browser hides or strikes out, as far as its tags tell without a style sheet.
//!
//! A finite reader can't keep a stack of elements. So it counts those of the hidden element's family, up to a limit.

use std::ops::Range;
use std::sync::LazyLock;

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
const UNCOUNTED: &[&str] =
    &["html", "head", "body", "option", "optgroup", "caption", "colgroup", "rt", "rp", "param"];

/// What a `style` that hides has at the start of a declaration or of a value.
const STYLES: [&str; 3] = ["display:none", "visibility:hidden", "line-through"];

/// The starts of [`STYLES`] that a value follows.
const PROPERTIES: [&str; 2] = ["display", "visibility"];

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

/// The first is that of every other name. Only the first two have elements that `/>` ends.
const FAMILIES: [Family; 13] = [
    Family::paired(&[], 6),
    Family::paired(&["svg"], 2),
    Family::paired(&["div"], 16),
    Family::paired(&["span"], 3),
    Family::paired(&["table", "ul", "ol", "dl"], 3),
    Family::paired(&["section", "nav", "form", "aside", "article", "header", "footer", "main", "dialog"], 3),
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
    Family {
        names: &["p"],
        counted: &[],
        enders: &[
            "p", "/p", "div", "/div", "/section", "/nav", "/form", "/aside", "/article", "/header",
            "/footer", "/main", "/dialog", "/li",
        ],
        depth: 0,
    },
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
    /// A byte of it was picked, so its attributes mustn't hide it.
    Picked,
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
            (_, Pending::Hides(0 | 1)) | (Self::Hidden { family: 0 | 1, .. }, Pending::Counts)
                if is_empty =>
            {
                self
            }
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
pub struct Style {
    prefix: Prefix,
    is_in_reference: bool,
}

impl Style {
    /// The bytes that matter next, in either case, besides white space.
    pub fn next(self) -> impl Iterator<Item = u8> {
        self.prefix.next(&STYLES).chain(Prefix::default().next(&STYLES)).chain(*b":;&")
    }

    /// There is no next state once it hides. Between a property and its value, any character reference counts as
    /// the colon or as a space, since nothing else can stand there.
    pub fn step(self, byte: u8) -> Option<Self> {
        /// For each property, the prefixes before and after its colon.
        static COLONS: LazyLock<[[Prefix; 2]; 2]> = LazyLock::new(|| {
            PROPERTIES.map(|name| {
                let named = name.bytes().fold(Prefix::default(), |prefix, byte| prefix.step(&STYLES, byte));
                [named, named.step(&STYLES, b':')]
            })
        });
        if self.is_in_reference {
            return Some(Self { is_in_reference: byte != b';', ..self });
        }
        let prefix = self.prefix.step(&STYLES, byte.to_ascii_lowercase());
        let after_colon = COLONS.iter().find(|pair| pair.contains(&self.prefix)).map(|pair| pair[1]);
        match (byte, after_colon) {
            _ if prefix != Prefix::UNKNOWN => {
                prefix.whole(&STYLES).is_none().then_some(Self { prefix, ..self })
            }
            (b'&' | b':', Some(prefix)) => Some(Self { prefix, is_in_reference: byte == b'&' }),
            _ if byte.is_ascii_whitespace() && self.prefix != Prefix::UNKNOWN => Some(self),
            _ if byte.is_ascii_whitespace() || b":;".contains(&byte) => Some(Self::default()),
            // A reference may have been the `;` after an empty value.
            _ if after_colon == Some(self.prefix) => Self::default().step(byte),
            _ => Some(Self { prefix, ..self }),
        }
    }
}

/// Whether this attribute hides its element.
fn hides(attribute: &str, value: &[u8]) -> bool {
    attribute == "hidden"
        || attribute == "style" && value.iter().copied().try_fold(Style::default(), Style::step).is_none()
}

/// The hidden parts of a page with these `tokens`, in order. Each starts after a tag's name.
pub fn hidden_parts(page: &[u8], tokens: &[Token]) -> Vec<Range<usize>> {
    let mut parts: Vec<Range<usize>> = Vec::new();
    let mut sight = Sight::Shown;
    for Token { tag, offset, span, .. } in tokens {
        let (named, mut pending) = sight.named(&format!("{}{}", if tag.is_end { "/" } else { "" }, tag.name));
        let after_name = offset + 2 + page[offset + 2..].iter().take_while(|&&byte| !ends_name(byte)).count();
        if let Some(last) = parts.last_mut().filter(|_| sight != Sight::Shown && named == Sight::Shown) {
            last.end = after_name;
        }
        if let Pending::Starts(family) = pending
            && tag.attributes.iter().any(|(name, value)| hides(name, &value.bytes))
        {
            pending = Pending::Hides(family);
        }
        sight = named.closed(pending, tag.is_empty);
        if let Pending::Hides(_) = pending {
            parts.push(after_name..if sight == Sight::Shown { span.start - 1 } else { usize::MAX });
        }
    }
    parts
}

/// A byte of a taken row that must be shown.
#[derive(Clone, Copy)]
pub enum Watched {
    /// The one at which the slot of the field with this index starts.
    Field(usize),
    /// The one after its first tag's name.
    Row,
}

impl Markup {
    /// There is nothing to watch if a hidden row can't help the borrower, or if the unit names a hidden place.
    pub fn watched(&self, shape: &Shape, unit: &Unit) -> Vec<Watched> {
        if self.dialect == Dialect::Xml || self.edition == Edition::V5 || self.names_hidden_place(unit) {
            return Vec::new();
        }
        let kind = |field: usize| &shape.fields[field].kind;
        let has_floor = unit.row.fields().any(|field| kind(field).least_total().is_some());
        if unit.takes_all && !has_floor && unit.list.is_some_and(|list| shape.lists[list].least == 0) {
            return Vec::new();
        }
        let is_own =
            |&field: &usize| !matches!(&shape.fields[field].home, Home::Requests(it) if it.len() > 1);
        let mut fields = Vec::from_iter(unit.row.fields().filter(is_own));
        // A value that the row itself hides is where its author wants it.
        if unit.row.parts.iter().any(is_hiding) {
            if unit.list.is_none() {
                return vec![Watched::Row];
            }
            let hiding = unit.row.parts.iter().filter(|part| is_hiding(part));
            for (_, held) in hiding.flat_map(|part| &part.attributes) {
                if let Held::Value(text) = held {
                    fields.retain(|&field| text.fields().all(|it| it != field));
                }
            }
            if fields.is_empty() {
                return Vec::new();
            }
        } else {
            let is_claimed = |&field: &usize| {
                matches!(kind(field), Kind::Amount { each, total, .. }
                    if shape.fields[field].show || [each, total] != [&(i128::MIN..=i128::MAX); 2])
            };
            let amounts = Vec::from_iter(fields.iter().copied().filter(is_claimed).map(Watched::Field));
            if !amounts.is_empty() {
                return amounts;
            }
        }
        let field = fields.into_iter().max_by_key(|&it| matches!(kind(it), Kind::Amount { .. }));
        vec![field.map_or(Watched::Row, Watched::Field)]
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
