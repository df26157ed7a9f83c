//! Which parts of an HTML page a browser hides or strikes out, as far as its tags tell without a style sheet.
//!
//! A finite reader can't keep a stack of elements. So it counts those of the hidden element's family, up to a limit.

use std::ops::Range;
use std::sync::LazyLock;

use super::compile::lexer::ends_name;
use super::compile::names::Prefix;
use super::language::{Ancestor, Content, Held, Markup, Part, Row, Text, Unit};
use super::{Dialect, HEADINGS, INLINE, RAW, Token, VOID};
use blindnotary_shape::Edition;
use blindnotary_shape::language::{Home, Kind, Shape};

/// The elements whose content a browser never shows as it is, unless a script asks for that.
const HIDING: &[&str] = &[
    "template",
    "del",
    "s",
    "strike",
    "dialog",
    "datalist",
    "iframe",
    "noscript",
    "noembed",
    "noframes",
    "xmp",
    "plaintext",
];

/// Besides void and raw elements, those that hide nothing. A page that starts hidden is shown by its script.
const UNCOUNTED: &[&str] = &["html", "head", "body", "option", "optgroup", "colgroup", "rt", "rp", "param"];

/// What a `style` that hides has at the start of a declaration or of a value. A reference that spells the first letter
/// ends with a `;`, so the rest then seems to start one.
const STYLES: [&str; 8] = [
    "display:none",
    "visibility:hidden",
    "visibility:collapse",
    "line-through",
    "isplay:none",
    "isibility:hidden",
    "isibility:collapse",
    "ine-through",
];

/// The starts of [`STYLES`] that a value follows.
const PROPERTIES: [&str; 2] = ["display", "visibility"];

/// How often a page may open the hidden ancestors that its shape names.
const MAX_EXCUSES: usize = 32;

/// Elements that end alike. A browser ignores a spare end tag, so each name that often has one is a family of its own.
struct Family {
    names: &'static [&'static str],
    /// How many more of them may be open inside one.
    depth: u8,
    /// If its end tag is optional, the tags that end it. An end tag's name starts with `/`.
    enders: &'static [&'static str],
    /// The elements inside which no tag ends it.
    walls: &'static [&'static str],
    /// How many of those may be open inside one.
    most_walls: u8,
}

impl Family {
    const fn paired(names: &'static [&'static str], depth: u8) -> Self {
        Self { names, depth, enders: &[], walls: &[], most_walls: 0 }
    }

    const fn optional(names: &'static [&'static str], enders: &'static [&'static str]) -> Self {
        Self { names, depth: 0, enders, walls: WALLS, most_walls: 1 }
    }
}

const WALLS: &[&str] = &["table", "template", "noscript"];

/// Deeper in a hidden element than this, walls aren't followed, since each depth copies their states.
const WALLED_DEPTH: u8 = 3;

/// The first is that of every other name. Only the first two have elements that `/>` ends.
const FAMILIES: [Family; 31] = [
    Family::paired(&[], 6),
    Family::paired(&["svg"], 2),
    Family { walls: WALLS, most_walls: 4, ..Family::paired(&["div"], 16) },
    Family::paired(&["span"], 3),
    Family::paired(&["table"], 3),
    Family::paired(&["ul"], 3),
    Family::paired(&["section"], 3),
    Family::paired(&["dialog"], 1),
    Family::paired(&["form"], 0),
    Family::paired(&["a"], 0),
    Family::paired(&["b"], 1),
    Family::paired(&["i"], 1),
    Family::paired(&["em"], 1),
    Family::paired(&["strong"], 1),
    Family::paired(&["font"], 1),
    Family::paired(&HEADINGS, 0),
    Family::paired(&["template"], 2),
    Family::paired(&["del", "s", "strike"], 2),
    Family::paired(&["noscript"], 1),
    Family::paired(&["iframe", "noembed", "noframes", "xmp"], 1),
    Family::paired(&["button"], 0),
    Family {
        most_walls: 2,
        ..Family::optional(&["tr"], &["tr", "/tr", "tbody", "/tbody", "tfoot", "/table"])
    },
    Family::optional(&["td"], &["td", "/td", "th", "tr", "/tr", "/table"]),
    Family::optional(&["th"], &["td", "th", "/th", "tr", "/tr", "/table"]),
    Family::optional(&["tbody"], &["tbody", "/tbody", "tfoot", "/table"]),
    Family::optional(&["thead", "tfoot"], &["/thead", "tbody", "tfoot", "/tfoot", "/table"]),
    Family {
        most_walls: 0,
        ..Family::optional(&["caption"], &["/caption", "thead", "tbody", "tr", "/table"])
    },
    Family {
        walls: &["ul", "ol", "menu", "table", "template", "noscript"],
        most_walls: 3,
        ..Family::optional(&["li"], &["li", "/li", "/ul", "/ol"])
    },
    Family {
        walls: &["dl", "table", "template", "noscript"],
        ..Family::optional(&["dt", "dd"], &["dt", "/dt", "dd", "/dd", "/dl"])
    },
    Family {
        walls: &["button", "object", "table", "template", "noscript"],
        ..Family::optional(&["p"], AFTER_P)
    },
    Family::paired(&["label"], 0),
];

/// The tags that end a paragraph. A table does so only under some doctypes.
const AFTER_P: &[&str] = &[
    "p", "/p", "div", "/div", "h1", "h2", "h3", "h4", "h5", "h6", "ul", "ol", "dl", "section", "/section",
    "/nav", "/form", "/aside", "/article", "/header", "/footer", "/main", "/dialog", "/li",
];

/// The index of an element's family, unless it can't hide anything.
fn family_of(name: &str) -> Option<u8> {
    let is_counted = ![&VOID[..], &RAW, UNCOUNTED].iter().any(|names| names.contains(&name));
    is_counted.then(|| FAMILIES.iter().position(|family| family.names.contains(&name)).unwrap_or(0) as u8)
}

/// Whether a reader ends an element with this name at an end tag that a browser ignores.
pub fn shares_count(name: &str) -> bool {
    let family = family_of(name).map(|index| &FAMILIES[usize::from(index)]);
    family.is_some_and(|it| it.enders.is_empty() && it.names.len() != 1 && it.names != HEADINGS)
}

/// Whether what comes next is shown.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Sight {
    Shown,
    Hidden {
        family: u8,
        depth: u8,
        walls: u8,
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
        let known =
            || VOID.iter().chain(&RAW).chain(UNCOUNTED).chain(FAMILIES.iter().flat_map(|it| it.names));
        let mut names = vec![Vec::from_iter(known().flat_map(both))];
        names.extend(FAMILIES[1..].iter().map(|family| {
            let paired = family.names.iter().chain(family.walls).flat_map(both);
            paired.chain(family.enders.iter().map(|it| it.to_string())).collect()
        }));
        names.push(known().chain(HIDING).map(|it| it.to_string()).collect());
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
        let Self::Hidden { family, depth, walls } = self else {
            let pending = if HIDING.contains(&name) { Pending::Hides } else { Pending::Starts };
            let family = family_of(name).filter(|_| self == Self::Shown && !is_end);
            return (self, family.map_or(Pending::Nothing, pending));
        };
        let of = &FAMILIES[usize::from(family)];
        let is_wall = of.walls.contains(&name) && depth <= WALLED_DEPTH;
        let is_own = of.enders.is_empty() && family_of(name) == Some(family);
        let next = match is_end {
            false if is_wall && walls == of.most_walls => Self::Lost,
            false if is_wall => Self::Hidden { family, depth, walls: walls + 1 },
            true if is_wall && walls > 0 => Self::Hidden { family, depth, walls: walls - 1 },
            _ if walls > 0 => self,
            _ if of.enders.contains(&tag) => return Self::Shown.named(tag),
            true if is_own && depth == 0 => Self::Shown,
            true if is_own => Self::Hidden { family, depth: depth - 1, walls },
            false if is_own => return (self, Pending::Counts),
            _ => self,
        };
        (next, Pending::Nothing)
    }

    /// Takes that tag's `>`. Only an element that HTML lacks, such as SVG's, can be empty.
    pub fn closed(self, pending: Pending, is_empty: bool) -> Self {
        match (self, pending) {
            (_, Pending::Hides(0 | 1)) | (Self::Hidden { family: 0 | 1, .. }, Pending::Counts)
                if is_empty =>
            {
                self
            }
            (_, Pending::Hides(family)) => Self::Hidden { family, depth: 0, walls: 0 },
            (Self::Hidden { family, depth, walls }, Pending::Counts)
                if depth < FAMILIES[usize::from(family)].depth =>
            {
                Self::Hidden { family, depth: depth + 1, walls }
            }
            (_, Pending::Counts) => Self::Lost,
            _ => self,
        }
    }
}

/// The text since the last start tag of a shown element. A title names nothing if all of that is hidden.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Said {
    Nothing,
    Shown,
    Hidden,
}

impl Said {
    /// Takes a text, unless that is white space.
    pub fn after_text(self, sight: Sight) -> Self {
        if sight == Sight::Shown || self == Self::Shown { Self::Shown } else { Self::Hidden }
    }

    /// Takes a start tag's name. To save states, shown text is remembered only across a badge or an icon.
    pub fn after_name(self, pending: Pending) -> Self {
        let is_inline = match pending {
            Pending::Starts(family) | Pending::Hides(family) => {
                FAMILIES[usize::from(family)].names.iter().all(|name| INLINE.contains(name))
            }
            _ => true,
        };
        if self == Self::Shown && is_inline { self } else { Self::Nothing }
    }

    /// Takes the `>` of a tag, which leads to this `sight`. Deep in a hidden element nothing is remembered.
    pub fn after_tag(self, pending: Pending, sight: Sight) -> Self {
        match (sight, pending) {
            (Sight::Shown, Pending::Starts(_) | Pending::Picked) => Self::Nothing,
            (Sight::Shown | Sight::Hidden { depth: 0, walls: 0, .. }, _) => self,
            _ => Self::Hidden,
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
    /// the colon or as a space, since nothing else can stand there. Within a word, it counts as the next letter.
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
            (b'&', None) if ![Prefix::default(), Prefix::UNKNOWN].contains(&self.prefix) => {
                let next = self.step(self.prefix.next(&STYLES).next()?)?;
                Some(Self { is_in_reference: true, ..next })
            }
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
///
/// The tags at the `excused` offsets hide nothing. The byte after an end tag's name stands for what the element has [`Said`].
pub fn hidden_parts(page: &[u8], tokens: &[Token], excused: &[usize]) -> Vec<Range<usize>> {
    let mut parts: Vec<Range<usize>> = Vec::new();
    let mut sight = Sight::Shown;
    let mut said = Said::Nothing;
    for Token { tag, offset, span, text } in tokens {
        let is_text_hidden = tag.is_end && (sight != Sight::Shown || said == Said::Hidden);
        let (named, mut pending) = sight.named(&format!("{}{}", if tag.is_end { "/" } else { "" }, tag.name));
        let after_name = offset + 2 + page[offset + 2..].iter().take_while(|&&byte| !ends_name(byte)).count();
        if let Some(last) = parts.last_mut().filter(|_| sight != Sight::Shown && named == Sight::Shown) {
            last.end = after_name;
        }
        parts.extend((is_text_hidden && named == Sight::Shown).then_some(after_name..after_name + 1));
        if let Pending::Starts(family) = pending
            && tag.attributes.iter().any(|(name, value)| hides(name, &value.bytes))
        {
            pending = Pending::Hides(family);
        }
        let is_excused = named == Sight::Shown && excused.binary_search(offset).is_ok();
        sight = if is_excused { named } else { named.closed(pending, tag.is_empty) };
        if let Pending::Hides(_) = pending {
            parts.push(after_name..if sight == Sight::Shown { span.start - 1 } else { usize::MAX });
        }
        if !tag.is_end {
            said = said.after_name(pending);
        }
        said = said.after_tag(pending, sight);
        let is_raw = RAW.contains(&&*tag.name) && !tag.is_end && !tag.is_empty;
        if !text.bytes.is_empty() && !is_raw {
            said = said.after_text(sight);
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
    /// There is nothing to watch if a hidden row can't help the borrower, or if the row is meant to be hidden.
    pub fn watched(&self, shape: &Shape, unit: &Unit) -> Vec<Watched> {
        if self.dialect == Dialect::Xml || self.edition == Edition::V5 || unit.row.is_never_shown() {
            return Vec::new();
        }
        let kind = |field: usize| &shape.fields[field].kind;
        let has_floor = unit.row.fields().any(|field| kind(field).least_total().is_some());
        if unit.takes_all && !has_floor && unit.list.is_some_and(|list| shape.lists[list].least == 0) {
            return Vec::new();
        }
        let is_own = |field: usize| !matches!(&shape.fields[field].home, Home::Requests(it) if it.len() > 1);
        let is_amount = |field: usize| matches!(kind(field), Kind::Amount { .. });
        let is_claimed = |field: usize| match kind(field) {
            _ if shape.fields[field].show => true,
            Kind::Amount { each, total, .. } => [each, total] != [&(i128::MIN..=i128::MAX); 2],
            Kind::Word { .. } | Kind::Date { .. } => true,
            Kind::Name | Kind::Text | Kind::Id => false,
        };
        let mut fields = unit.row.fields_in_sight();
        fields.retain(|(field, _)| is_own(*field));
        fields.sort_by_key(|&(field, _)| (!is_claimed(field), !is_amount(field)));
        // Each watched field costs a pick, so one is left out if another has all that could hide it.
        let mut watched = Vec::new();
        let mut judged: Vec<usize> = Vec::new();
        for (field, loose) in fields {
            let is_apart = is_amount(field) || loose.iter().any(|part| !judged.contains(part));
            if watched.is_empty() || is_claimed(field) && is_apart {
                watched.push(Watched::Field(field));
                judged.extend(loose);
            }
        }
        if watched.is_empty() { vec![Watched::Row] } else { watched }
    }

    /// The ancestors that are named as hidden. A script shows them, so they hide none of their units' rows.
    pub fn excused(&self, shape: &Shape) -> Vec<usize> {
        let watched = self.units.iter().filter(|unit| !self.watched(shape, unit).is_empty());
        watched
            .flat_map(|unit| self.chain(unit.inside))
            .filter(|&it| self.ancestors[it].is_hiding())
            .collect()
    }

    /// How often such an ancestor may open in a request's pages.
    pub fn most_excuses(&self) -> usize {
        MAX_EXCUSES.max(2 * self.most_pages)
    }
}

impl Ancestor {
    pub fn is_hiding(&self) -> bool {
        let has_hiding_mark = self.marks.iter().any(|(name, value)| hides(name, value.as_bytes()));
        HIDING.contains(&&*self.name) || has_hiding_mark && family_of(&self.name).is_some()
    }
}

impl Row {
    fn is_never_shown(&self) -> bool {
        self.parts.iter().any(|part| matches!(part.content, Content::Script(_))) || is_hiding(&self.parts[0])
    }

    /// Its fields, each with the indices of the parts around it that a page is free to hide. A field that the row itself
    /// hides is where its author wants it, and is left out.
    fn fields_in_sight(&self) -> Vec<(usize, Vec<usize>)> {
        let mut fields = Vec::new();
        // The parts that could hide what comes next, each with the sight if it did.
        let mut open: Vec<(usize, Sight)> = Vec::new();
        for (index, part) in self.parts.iter().enumerate() {
            let tag = format!("{}{}", if part.is_end { "/" } else { "" }, part.name);
            open.retain_mut(|(_, sight)| {
                let (named, pending) = sight.named(&tag);
                *sight = named.closed(pending, false);
                named != Sight::Shown
            });
            let family =
                family_of(&part.name).filter(|_| !part.is_end && (is_hiding(part) || is_loose(part)));
            open.extend(family.map(|family| (index, Sight::Hidden { family, depth: 0, walls: 0 })));
            let around = Vec::from_iter(open.iter().map(|(index, _)| *index));
            if !around.iter().any(|&index| is_hiding(&self.parts[index])) {
                fields.extend(part.texts().flat_map(Text::fields).map(|field| (field, around.clone())));
            }
        }
        fields
    }
}

/// Whether a row leaves this part's `hidden` or `style` free.
fn is_loose(part: &Part) -> bool {
    let is_fixed = |(name, held): &&(String, Held)| {
        matches!(name.as_str(), "hidden" | "style")
            && !matches!(held, Held::Value(it) if !it.holes.is_empty())
    };
    part.attributes.iter().filter(is_fixed).count() < 2
}

/// Whether a row holds this part to be hidden.
fn is_hiding(part: &Part) -> bool {
    let is_held =
        |(name, held): &(String, Held)| matches!(held, Held::Value(it) if hides(name, it.start.as_bytes()));
    HIDING.contains(&&*part.name) || part.attributes.iter().any(is_held)
}
