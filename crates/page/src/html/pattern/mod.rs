//! Patterns: the markup that a template's author saw around a field, with marks for what varies.
//!
//! No program can tell which word, class or picture means a debt, or which link leads to more rows. So the author
//! records all of them as they are on a good page, and a page with anything else is refused.

mod fit;
mod scripts;
mod word;

use std::sync::Arc;

use ego_tree::NodeId;
use encoding_rs::UTF_8;

use super::{
    shown::{is_set_apart, is_void},
    tokens::{Token, Tokens},
};
use crate::{
    Edition,
    error::{Kind, Result},
    tape::Tape,
    text::{Entities, Text},
};

/// The most bytes of a pattern.
const MAX_LEN: usize = 16 << 10;
/// The most elements that a pattern may nest.
const MAX_DEPTH: usize = 64;

/// A match in HTML: an element, and the attribute's value if it is one.
pub(crate) type Matched = (NodeId, Option<Text>);

/// What a list's pattern is about.
pub(crate) struct Subject {
    /// The matches, or for JSON the elements and attributes that hold them.
    pub matches: Vec<Matched>,
    /// Every element or attribute whose JSON the selector searched.
    pub sources: Vec<Matched>,
    /// The elements that would hold the matches.
    pub containers: Vec<NodeId>,
}

/// What a pattern describes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PatternKind {
    /// The line or row of one match, whose text is `{value}`, and any more of the page around it.
    Surroundings,
    /// A list, whose rows are `{rows}`, and what stands around it.
    List,
    /// A kind of row in a list, or with `{rows}` a group of rows.
    Row,
}

/// Patterns of one kind, of which one must fit. Clones share memory.
#[derive(Clone, Debug, Default)]
pub struct Patterns(Arc<[Element]>);

#[derive(Debug, Default)]
struct Element {
    /// In lower case, like the names of its attributes.
    name: String,
    attributes: Vec<(String, Vec<Part>)>,
    children: Vec<Child>,
    /// Whether it is a whole pattern that has `{item}`, the author's word that no total fits it.
    is_item: bool,
}

#[derive(Debug)]
enum Child {
    Element(Element),
    Text(Vec<Part>),
    /// Any elements and texts that hold no match and no recorded script.
    Markup,
    /// Any number of rows, each of which fits a pattern of its own.
    Rows,
}

/// A part of a text or of an attribute's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Part {
    Constant(char),
    /// White space of any length.
    Blank,
    /// Any text, which stays hidden.
    Text,
    /// One word, which stays hidden.
    Word,
    /// One token, which stays hidden. Unlike a word, it may have a hyphen.
    Token,
    /// Digits, points and commas, which stay hidden.
    Digits,
    /// Any text of the match itself, or the JSON that holds it.
    Value,
    /// The number of rows.
    Count,
}

impl Element {
    fn is_group(&self) -> bool {
        self.children.iter().any(|child| match child {
            Child::Element(element) => element.is_group(),
            other => matches!(other, Child::Rows),
        })
    }

    /// The names of the elements, among it and those in it, that have `{value}` in their own text.
    fn names_with_value(&self) -> Vec<&str> {
        let names = self.children.iter().flat_map(|child| match child {
            Child::Element(element) => element.names_with_value(),
            Child::Text(parts) if parts.contains(&Part::Value) => vec![&*self.name],
            _ => Vec::new(),
        });
        names.collect()
    }

    /// Whether it is the `tbody` that a browser adds only once a table has a row.
    fn is_implied_by_rows(&self) -> bool {
        self.name == "tbody" && self.attributes.is_empty() && matches!(self.children[..], [Child::Rows])
    }
}

impl Patterns {
    /// Whether there are several, so that a proof tells which one fits.
    pub fn has_alternatives(&self) -> bool {
        self.0.len() > 1
    }

    /// Reads each of `spellings`.
    pub fn parse<'s>(kind: PatternKind, spellings: impl IntoIterator<Item = &'s str>) -> Result<Self> {
        // A pattern without `{digits}`, `{word}` or `{token}` is told from one with them by what is disclosed anyway.
        let mut spellings = Vec::from_iter(spellings);
        spellings.sort_by_key(|spelling| {
            ["{digits}", "{word}", "{token}"].map(|mark| spelling.matches(mark).count())
        });
        spellings.into_iter().map(|spelling| parse(kind, spelling)).collect::<Result<_>>().map(Self)
    }

    /// Whether the author recorded none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether one of them has `{item}`.
    pub fn has_item(&self) -> bool {
        self.0.iter().any(|pattern| pattern.is_item)
    }

    /// Whether they have `{value}` in some element's text, and never in a script's.
    pub(crate) fn has_values_only_outside_scripts(&self) -> bool {
        let names = Vec::from_iter(self.0.iter().flat_map(Element::names_with_value));
        !names.is_empty() && !names.contains(&"script")
    }

    /// Whether each of them has `{item}`.
    pub fn are_items(&self) -> bool {
        self.0.iter().all(|pattern| pattern.is_item)
    }
}

fn parse(kind: PatternKind, spelling: &str) -> Result<Element> {
    let check = |holds, problem: &str| Kind::Selector.unless(holds, problem);
    check(spelling.len() <= MAX_LEN, &format!("a pattern has {MAX_LEN} bytes at most"))?;
    let mut tokens =
        Tokens { tape: &mut Tape::open(spelling.as_bytes()), at: 0, edition: Edition::LATEST, xml: false };
    let mut parser = Parser { spelling, kind, values: 0, has_item: false };
    let mut open = vec![Element::default()];
    loop {
        let ends_element = match tokens.next(false)? {
            Token::Eof if open.len() == 1 => break,
            Token::Text(range) => {
                let children = parser.children(Text { entities: Some(Entities::Text), ..plain(range) })?;
                open.last_mut().expect("the outermost stays open").children.extend(children);
                false
            }
            Token::Start(tag) => {
                let name = spelling[tag.name].to_ascii_lowercase();
                let attributes = tag.attributes.into_iter().map(|attribute| {
                    let value = Text { entities: Some(Entities::Attribute), ..plain(attribute.value) };
                    let parts = match &mut parser.children(value)?[..] {
                        [] => Vec::new(),
                        [Child::Text(parts)] => std::mem::take(parts),
                        _ => return Err(Kind::Selector.error("an attribute has no {markup} and no {rows}")),
                    };
                    Ok((spelling[attribute.name].to_ascii_lowercase(), parts))
                });
                let attributes: Vec<_> = attributes.collect::<Result<_>>()?;
                let names = std::collections::HashSet::<_>::from_iter(attributes.iter().map(|it| &it.0));
                check(names.len() == attributes.len(), &format!("a <{name}> has an attribute twice"))?;
                check(open.len() <= MAX_DEPTH, &format!("a pattern nests {MAX_DEPTH} elements at most"))?;
                let is_empty = is_void(&name) || tag.self_closing;
                open.push(Element { name, attributes, ..Element::default() });
                is_empty
            }
            Token::End(tag)
                if spelling[tag.name.clone()].eq_ignore_ascii_case(&open[open.len() - 1].name) =>
            {
                true
            }
            _ => {
                return Err(Kind::Selector.error(format!(
                    "the pattern is malformed before byte {}: it has only tags and text, and each element that \
                     can have an end tag has one",
                    tokens.at
                )));
            }
        };
        if ends_element && let Some(element) = open.pop() {
            open.last_mut().expect("the outermost stays open").children.push(Child::Element(element));
        }
    }
    let Ok([Child::Element(root)]) = <[_; 1]>::try_from(open.remove(0).children) else {
        return Err(Kind::Selector.error("a pattern is one element, with no text outside it"));
    };
    if kind == PatternKind::Surroundings {
        check(parser.values > 0, "the pattern needs {value} where the field's text stands")?;
        let problem = "a sign may stand beside this element, so start the pattern at the line or row around it, \
                       such as a <p>, a <div> or a <tr>";
        check(is_line_or_row(&root.name), problem)?;
    }
    let is_one_row = parser.values > 0
        && (kind == PatternKind::Surroundings || (kind == PatternKind::Row && !root.is_group()));
    check(is_one_row || !parser.has_item, "only the pattern of one row with {value} has {item}")?;
    Ok(Element { is_item: parser.has_item, ..root })
}

/// Whether nothing outside such an element stands on its line or in its row.
fn is_line_or_row(name: &str) -> bool {
    is_set_apart(name) && !is_void(name) && name != "button"
}

fn plain(range: std::ops::Range<usize>) -> Text {
    Text::plain(range, UTF_8)
}

struct Parser<'s> {
    spelling: &'s str,
    kind: PatternKind,
    values: usize,
    has_item: bool,
}

impl Parser<'_> {
    /// What `text` spells. A brace that stands for itself is written as a reference.
    fn children(&mut self, text: Text) -> Result<Vec<Child>> {
        let mut children = Vec::new();
        let mut parts = Vec::new();
        let mut characters = text.characters(&Tape::open(self.spelling.as_bytes())).into_iter();
        let mut end_text = |parts: &mut Vec<Part>, next: Option<Child>| {
            parts.pop_if(|last| *last == Part::Blank);
            children.extend((!parts.is_empty()).then(|| Child::Text(std::mem::take(parts))));
            children.extend(next);
        };
        while let Some(character) = characters.next() {
            if character.is_blank() {
                parts.extend(parts.last().is_some_and(|last| *last != Part::Blank).then_some(Part::Blank));
                continue;
            }
            if &self.spelling[character.place] != "{" {
                parts.extend(character.known.map(Part::Constant));
                continue;
            }
            let name: String = characters.by_ref().map_while(|it| it.known.filter(|&it| it != '}')).collect();
            let part = match (name.as_str(), self.kind) {
                ("text", _) => Part::Text,
                ("word", _) => Part::Word,
                ("token", _) => Part::Token,
                ("digits", _) => Part::Digits,
                ("value", _) => Part::Value,
                ("count", PatternKind::List) => Part::Count,
                // Only the author's word that the row is no heading.
                ("anywhere", PatternKind::Row) => continue,
                ("item", _) => {
                    let is_placed =
                        matches!(parts.last(), Some(Part::Constant(_) | Part::Digits | Part::Token));
                    let problem =
                        "{item} stands right after the constant, {digits} or {token} that no total has";
                    Kind::Selector.unless(is_placed, problem)?;
                    self.has_item = true;
                    continue;
                }
                _ if name.starts_with("count?") => {
                    return Err(Kind::Selector.error(format!(
                        "{{{name}}} is undecided. Write {{count}} if it is the number of rows, or else that number"
                    )));
                }
                _ if name.starts_with("anywhere?") => {
                    return Err(Kind::Selector.error(
                        "{anywhere?} is undecided. Write {anywhere} if a match under this row means the same. If the \
                         row heads a section, move it to its place around {rows}, and put {markup} for what it heads",
                    ));
                }
                ("markup", _) => {
                    end_text(&mut parts, Some(Child::Markup));
                    continue;
                }
                ("rows", _) => {
                    end_text(&mut parts, Some(Child::Rows));
                    continue;
                }
                _ if name.contains('?') => {
                    let (mark, _) = name.split_once('?').unwrap_or_default();
                    return Err(Kind::Selector.error(format!(
                        "{{{name}}} is undecided. Write {{{mark}}} if nothing there could change what the field means, \
                         or else what the page must have there"
                    )));
                }
                _ => {
                    return Err(Kind::Selector.error(format!(
                        "{{{name}}} has no meaning here. Any pattern has {{value}}, {{text}}, {{word}}, {{token}}, \
                         {{digits}}, {{markup}} and {{rows}}, surroundings and rows also {{item}}, and a list {{count}}. \
                         Write a brace as &#123;"
                    )));
                }
            };
            let is_apart = matches!(parts.last(), None | Some(Part::Constant(_) | Part::Blank));
            Kind::Selector
                .unless(is_apart, format_args!("{{{name}}} can't stand right after another mark"))?;
            self.values += usize::from(part == Part::Value);
            parts.push(part);
        }
        end_text(&mut parts, None);
        Ok(children)
    }
}
