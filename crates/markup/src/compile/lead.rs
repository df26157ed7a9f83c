//! A further reader of a page, which refuses a picked row unless its [lead](crate::lead) fits.

use blindnotary_zk::relation::reading::{Field, Label, ReadingError};

use super::Target;
use super::kinds::{DIGITS, Kinds, SPACES, explore, split_each, split_letters};
use super::lexer::{Event, Lexer};
use super::names::Prefix;
use crate::lead::{Course, Lead, Marks, Opening};
use crate::{Dialect, Grammar, HEADINGS};
use blindnotary_shape::compile::layout::Rereading;

/// The names and words that a lead tells apart.
struct Known<'a> {
    lead: &'a Lead,
    grammar: Grammar,
    tags: Vec<&'a str>,
    attributes: Vec<&'a str>,
    /// Those of the `attributes` that make a subheading.
    of_subheadings: Vec<&'a str>,
    words: Vec<&'a str>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    lexer: Lexer,
    course: Course,
    at: At,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum At {
    /// Between tags, and whether a text has started there.
    Text(bool),
    Name {
        prefix: Prefix,
        is_end: bool,
    },
    /// In a tag that has had its effect.
    Passed,
    /// In a start tag, which has this one of the known names.
    Start {
        name: Option<u8>,
        marks: Marks,
        at: InAttribute,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum InAttribute {
    /// No attribute of this tag matters.
    Unread,
    /// Only an attribute that makes a subheading does. There is no name while in a value.
    Sought(Option<Prefix>),
    Name(Prefix),
    /// In a value that doesn't matter.
    Free,
    /// In a word of the value of this one of the known attributes.
    Word(u8, Prefix),
}

/// Adds the reader. The `field` has a value where the first name of a taken row ends, which is `row`.
pub fn add(
    target: &mut Target,
    grammar: Grammar,
    (lead, row): (&Lead, &str),
    field: Field,
) -> Result<(), ReadingError> {
    let openings = [&lead.from, &lead.item];
    let marks = || openings.iter().flat_map(|it| &it.mark);
    let names = openings.iter().map(|it| &it.name).chain(lead.around.iter().map(|it| &it.0));
    let names = names.chain(&lead.pictures).chain(lead.subheadings.iter().map(|it| &it.0));
    let lowest = HEADINGS.iter().rposition(|name| lead.not_under.iter().any(|it| it == name));
    let headings = HEADINGS.into_iter().take(lowest.map_or(0, |it| it + 1));
    let closers = grammar.dialect.closers(&lead.item.name).iter().map(|it| it.trim_start_matches('/'));
    let known = Known {
        lead,
        grammar,
        tags: names.map(String::as_str).chain(closers).chain(headings).collect(),
        attributes: marks()
            .map(|it| &it.0)
            .chain(&lead.attributes)
            .chain(lead.subheadings.iter().flat_map(|it| &it.1))
            .map(String::as_str)
            .chain(["class"])
            .collect(),
        of_subheadings: lead.subheadings.iter().filter_map(|it| it.1.as_deref()).collect(),
        words: marks().map(|it| &it.1).chain(&lead.classes).map(String::as_str).collect(),
    };
    let twin = target.layout.twin();
    // There is no state after what the grammar lacks, which may follow a page's last tag.
    let reader = explore(
        |state: &Option<State>, _, kinds| state.iter().for_each(|state| state.split(&known, kinds)),
        Some(State { lexer: Lexer::Text, course: Course::default(), at: At::Text(false) }),
        |&state, byte, is_picked| {
            let label = match is_picked {
                true => state?.course.titles(lead, grammar.dialect, row).map(|_| Label::End(twin))?,
                false => Label::None,
            };
            Some((state.and_then(|state| state.step(&known, byte)), label))
        },
        |_| Some(Label::None),
    )?;
    target.layout.copies.push(Rereading { request: target.request, reader, pairs: vec![(field, twin)] });
    Ok(())
}

impl State {
    fn split(&self, known: &Known, kinds: &mut Kinds) {
        self.lexer.split(kinds);
        kinds.split(SPACES);
        let start = Prefix::default();
        match self.at {
            At::Text(_) => {
                kinds.split(DIGITS);
                split_each(kinds, *b"%");
                let is_open = matches!(self.lexer, Lexer::Open | Lexer::EndOpen);
                split_letters(kinds, start.next(&known.tags).filter(|_| is_open));
            }
            At::Name { prefix, .. } => split_letters(kinds, prefix.next(&known.tags)),
            At::Passed | At::Start { at: InAttribute::Unread, .. } => {}
            At::Start { at: InAttribute::Sought(prefix), .. } => {
                split_letters(kinds, prefix.unwrap_or(start).next(&known.of_subheadings))
            }
            At::Start { at: InAttribute::Name(prefix), .. } => {
                split_letters(kinds, prefix.next(&known.attributes))
            }
            At::Start { .. } if self.lexer.is_after_attribute() => {
                split_letters(kinds, start.next(&known.attributes))
            }
            At::Start { at: InAttribute::Word(_, prefix), .. } => {
                split_each(kinds, prefix.next(&known.words))
            }
            At::Start { at: InAttribute::Free, .. } => {}
        }
    }

    fn step(mut self, known: &Known, byte: u8) -> Option<Self> {
        let lexer = self.lexer.step(known.grammar, byte, &mut |event| {
            self.at = self.after(known, event);
            Some(())
        })?;
        Some(Self { lexer, ..self })
    }

    fn after(&mut self, known: &Known, event: Event) -> At {
        let (lead, dialect) = (known.lead, known.grammar.dialect);
        let name_of = |index: Option<u8>| index.map_or("", |index| known.tags[usize::from(index)]);
        match (self.at, event) {
            (At::Text(has_started), Event::Text(byte) | Event::Late(byte)) if !byte.is_ascii_whitespace() => {
                if !has_started {
                    self.course.pass_text(lead);
                }
                self.course.pass_byte(lead, byte);
                At::Text(true)
            }
            (_, Event::Open { is_end }) => {
                self.course.end_text(lead);
                At::Name { prefix: Prefix::default(), is_end }
            }
            (_, Event::RawEnd) => At::Passed,
            (At::Name { prefix, is_end }, Event::Name(byte)) => {
                At::Name { prefix: prefix.step(&known.tags, byte), is_end }
            }
            (At::Name { prefix, is_end }, Event::TagNamed) => {
                let index = prefix.whole(&known.tags).map(|index| index as u8);
                if is_end {
                    self.course.pass_tag(lead, dialect, (name_of(index), true, false), Marks::default());
                    return At::Passed;
                }
                let name = name_of(index);
                let has_marks =
                    lead.from.name == name || lead.item.name == name || lead.allows_classes(name).is_some();
                let at = if has_marks && !self.course.is_in_item(lead, dialect, name) {
                    InAttribute::Name(Prefix::default())
                } else if lead.subheadings.iter().any(|it| it.0 == name && it.1.is_some()) {
                    InAttribute::Sought(Some(Prefix::default()))
                } else if dialect == Dialect::Html {
                    self.course.pass_tag(lead, dialect, (name, false, false), Marks::default());
                    return At::Passed;
                } else {
                    InAttribute::Unread
                };
                At::Start { name: index, marks: Marks::default(), at }
            }
            (At::Start { name, marks, .. }, Event::Close { is_empty }) => {
                self.course.pass_tag(lead, dialect, (name_of(name), false, is_empty), marks);
                At::Text(false)
            }
            (At::Start { name, mut marks, at }, _) => {
                let at = at.after(known, name_of(name), &mut marks, event);
                At::Start { name, marks, at }
            }
            (_, Event::Close { .. }) => At::Text(false),
            (at, _) => at,
        }
    }
}

impl InAttribute {
    /// Reads on in a start tag with this `name`, and adds to its `marks`.
    fn after(self, known: &Known, name: &str, marks: &mut Marks, event: Event) -> Self {
        let (lead, start) = (known.lead, Prefix::default());
        let key_of = |key: u8| known.attributes[usize::from(key)];
        let lists_words = |key: u8| key_of(key) == "class" && lead.allows_classes(name) == Some(false);
        let wanted = |opening: &'_ Opening, key: u8| {
            let (_, word) = opening.mark.as_ref().filter(|it| opening.name == name && it.0 == key_of(key))?;
            known.words.iter().position(|it| it == word)
        };
        match (self, event) {
            (Self::Sought(Some(prefix)), Event::Name(byte)) => {
                Self::Sought(Some(prefix.step(&known.of_subheadings, byte)))
            }
            (Self::Sought(Some(prefix)), Event::AttributeNamed) => {
                let key = prefix.whole(&known.of_subheadings).map(|key| known.of_subheadings[key]);
                marks.of_subheading = key.is_some() && lead.is_subheading(name, key);
                if marks.of_subheading { Self::Unread } else { Self::Sought(None) }
            }
            (Self::Sought(_), Event::AttributeEnd) => Self::Sought(Some(start)),
            (Self::Unread | Self::Sought(_), _) => self,
            (Self::Name(prefix), Event::Name(byte)) => Self::Name(prefix.step(&known.attributes, byte)),
            (Self::Name(prefix), Event::AttributeNamed) => {
                let key = prefix.whole(&known.attributes).map(|key| key as u8);
                let is_known =
                    key.map(key_of).is_some_and(|it| it == "class" || lead.attributes.contains(it));
                marks.are_new |= !is_known && lead.allows_classes(name).is_some();
                marks.of_subheading |= key.is_some() && lead.is_subheading(name, key.map(key_of));
                let matters = |&key: &u8| {
                    lists_words(key) || wanted(&lead.from, key).or(wanted(&lead.item, key)).is_some()
                };
                key.filter(matters).map_or(Self::Free, |key| Self::Word(key, start))
            }
            (Self::Word(key, prefix), Event::Text(byte)) if !byte.is_ascii_whitespace() => {
                Self::Word(key, prefix.step(&known.words, byte))
            }
            (Self::Word(key, prefix), Event::Text(_) | Event::AttributeEnd) => {
                let word = prefix.whole(&known.words);
                let is_known =
                    prefix == start || word.is_some_and(|it| lead.classes.contains(known.words[it]));
                marks.of_from |= word.is_some() && word == wanted(&lead.from, key);
                marks.of_item |= word.is_some() && word == wanted(&lead.item, key);
                marks.are_new |= !is_known && lists_words(key);
                if event == Event::AttributeEnd { Self::Name(start) } else { Self::Word(key, start) }
            }
            (_, Event::AttributeEnd) => Self::Name(start),
            _ => self,
        }
    }
}
