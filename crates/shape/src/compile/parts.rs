//! A JSON skeleton as a graph of parts, each of which reads a piece of the page and names the next.
//!
//! No state remembers which keys an object has had. Its `{` and each held key get a *mark*, an empty value,
//! and the proof checks that the marks alternate. So states grow only as the skeleton's length does.

use blindnotary_zk::relation::reading::{Check, Field, Label, MAX_STATES, ReadingError};

use super::layout::{Layout, Per};
use super::machine::{Machine, Out, Pattern};
use super::{slot, spelling};
use crate::language::{self, Form, Node, Shape, Take, Word};
use crate::{Escapes, MAX_DEPTH};

/// The index of the part that follows the page's value.
pub const END: usize = 0;

pub struct Part {
    /// Whether it is inside a string, where quotes and backslashes are escaped.
    pub is_quoted: bool,
    pub expects: Expects,
}

pub enum Expects {
    /// White space, and then the first of these ways that fits.
    Ways(Vec<Way>),
    /// Any value that nests up to `depth` deep, or only a string if it is a key.
    Free { depth: u8, is_key: bool, then: usize },
    /// What a machine accepts.
    Token(Token),
    /// This byte, with no white space before it, and then the part with this index.
    Exactly(u8, usize),
    /// White space, and the last quote of the string that this JSON is in. The part with this index follows.
    Unquote(usize),
}

#[derive(Clone, Copy)]
pub enum Way {
    /// This byte, which gets the label, and then the part.
    Byte(u8, Label, usize),
    /// The part, which also reads this byte.
    Enter(usize),
    /// The same, but only on this byte.
    Peek(u8, usize),
    /// The part, if this byte is picked. No other way allows a pick.
    Pick(usize),
}

/// A string with its quotes, a number or a literal.
pub struct Token {
    /// Reads a string from after its first quote through its last.
    pub quoted: Machine,
    pub bare: Machine,
    /// What gets the machines' output.
    pub field: Option<Field>,
    /// See [`mark_escapes`](super::json::mark_escapes).
    pub marks_escapes: bool,
    /// For each of the machines' patterns, the label at its end, and the next part.
    pub ends: Vec<(Label, usize)>,
}

/// What a value stands in.
#[derive(Clone, Copy)]
struct Within {
    depth: usize,
    escapes: Escapes,
    /// How often it occurs. Skipped rows have no limit, and so no marks.
    per: Option<Per>,
    /// Whether it may occur less often, since it is one option of several or its key may be missing.
    is_optional: bool,
}

impl Within {
    fn deeper(self) -> Self {
        Self { depth: self.depth + 1, ..self }
    }

    fn optional(self) -> Self {
        Self { is_optional: true, ..self }
    }

    /// A string's text and its last quote, before which a backslash gives `out`.
    fn closed(self, text: Pattern, out: Out) -> Pattern {
        let backslash = if self.escapes == Escapes::JsonTwice { "\\" } else { "" };
        text.then(Pattern::bytes(backslash, out)).then(Pattern::bytes("\"", Out::Nothing))
    }
}

pub struct Parts<'a> {
    shape: &'a Shape,
    layout: &'a mut Layout,
    request: usize,
    parts: Vec<Part>,
    /// Of all machines so far.
    states: usize,
}

type Added = Result<usize, ReadingError>;

impl<'a> Parts<'a> {
    /// The parts, and the index of the first.
    pub fn of(
        shape: &'a Shape,
        layout: &'a mut Layout,
        request: usize,
        node: &Node,
    ) -> Result<(Vec<Part>, usize), ReadingError> {
        let mut parts = Self { shape, layout, request, parts: Vec::new(), states: 0 };
        let within =
            Within { depth: 0, escapes: Escapes::Json, per: Some(Per::Page(request)), is_optional: false };
        let end = parts.ways(within, []);
        let first = parts.value(node, within, end)?;
        Ok((parts.parts, first))
    }

    fn add(&mut self, within: Within, expects: Expects) -> usize {
        self.parts.push(Part { is_quoted: within.escapes == Escapes::JsonTwice, expects });
        self.parts.len() - 1
    }

    fn ways(&mut self, within: Within, ways: impl Into<Vec<Way>>) -> usize {
        self.add(within, Expects::Ways(ways.into()))
    }

    /// Gives the ways to a part that was added without any, since they lead back to it.
    fn close_loop(&mut self, part: usize, ways: impl IntoIterator<Item = Way>) {
        self.parts[part].expects = Expects::Ways(ways.into_iter().collect());
    }

    fn byte(&mut self, within: Within, byte: u8, then: usize) -> usize {
        self.ways(within, [Way::Byte(byte, Label::None, then)])
    }

    fn exactly(&mut self, within: Within, bytes: &[u8], then: usize) -> usize {
        bytes.iter().rfold(then, |then, &byte| self.add(within, Expects::Exactly(byte, then)))
    }

    /// Like [`Self::exactly`], after any white space.
    fn text(&mut self, within: Within, text: &str, then: usize) -> usize {
        let [first, rest @ ..] = text.as_bytes() else { return then };
        let rest = self.exactly(within, rest, then);
        self.byte(within, *first, rest)
    }

    fn free(&mut self, within: Within, then: usize) -> usize {
        let depth = MAX_DEPTH.saturating_sub(within.depth) as u8;
        self.add(within, Expects::Free { depth, is_key: false, then })
    }

    fn scalar(&mut self, within: Within, then: usize) -> usize {
        self.add(within, Expects::Free { depth: 0, is_key: false, then })
    }

    /// Each choice has a string's pattern up to its end, a bare value's, a label and the next part.
    fn token(
        &mut self,
        within: Within,
        field: Option<Field>,
        choices: Vec<([Pattern; 2], (Label, usize))>,
    ) -> Added {
        let (patterns, ends): (Vec<_>, Vec<_>) = choices.into_iter().unzip();
        let (quoted, bare): (Vec<_>, Vec<_>) = patterns.into_iter().map(<(_, _)>::from).unzip();
        let marks_escapes =
            field.and_then(|it| self.shape.fields.get(usize::from(it.0))).is_some_and(|it| it.is_in_string);
        let token = Token {
            quoted: Machine::choosing(&quoted)?,
            bare: Machine::choosing(&bare)?,
            field,
            marks_escapes,
            ends,
        };
        self.states += token.quoted.states() + token.bare.states();
        if self.states > 2 * MAX_STATES {
            return Err(ReadingError::TooMany { of: "states", limit: MAX_STATES });
        }
        Ok(self.add(within, Expects::Token(token)))
    }

    /// Adds the parts for a value that `then` follows, and returns the first.
    fn value(&mut self, node: &Node, within: Within, then: usize) -> Added {
        let words = |words: &[Word]| within.closed(spelling::one_of(words, within.escapes), Out::Nothing);
        let (field, patterns) = match &node.form {
            Form::Object(members) => return self.object(members, within.deeper(), then),
            Form::Items(items) => return self.items(items, within.deeper(), then),
            Form::Rows { list, key, row } => {
                return self.rows(*list, key.as_deref(), row, within.deeper(), then);
            }
            Form::Guarded([before, after], inner) => {
                let last = self.text(within, after, then);
                let first = self.value(inner, within, last)?;
                return Ok(self.text(within, before, first));
            }
            Form::Quoted(inner) => {
                let inside = Within { escapes: Escapes::JsonTwice, ..within };
                let last = self.add(inside, Expects::Unquote(then));
                let first = self.value(inner, inside, last)?;
                return Ok(self.byte(within, b'"', first));
            }
            Form::Cursor(cursor) => {
                let Some(cursors) = self.layout.cursors[self.request] else {
                    return Ok(if self.shape.is_closed {
                        self.scalar(within, then)
                    } else {
                        self.free(within, then)
                    });
                };
                let literal = |text: &str| Pattern::bytes(text, Out::Nothing);
                // In a string, an empty cursor's last backslash could as well start a value.
                let empty = if within.escapes == Escapes::Json { literal("\"") } else { Pattern::NEVER };
                let none = ([empty, literal("null").or(literal("false"))], (Label::None, then));
                let in_address = |key| {
                    [within.closed(spelling::in_address(key, within.escapes), Out::FILLER), Pattern::NEVER]
                };
                let value =
                    cursor.parameter.as_deref().map_or_else(|| patterns(&cursor.field, within), in_address);
                let some = (value, (Label::End(cursors.given), then));
                return self.token(within, Some(cursors.given), vec![none, some]);
            }
            Form::Free => return Ok(self.free(within, then)),
            Form::Scalar => return Ok(self.scalar(within, then)),
            Form::TextOrNumber => {
                let scalar = self.scalar(within, then);
                return Ok(self.ways(within, b"\"-0123456789".map(|first| Way::Peek(first, scalar))));
            }
            Form::Optional(node) => return self.value(node, within.optional(), then),
            Form::Either(options) => {
                // A token would take the quote that starts any string, so a literal is read by its first byte.
                let ways = options.iter().map(|option| match &option.form {
                    Form::Bare(text) => {
                        let rest = self.exactly(within, &text.as_bytes()[1..], then);
                        Ok(Way::Byte(text.as_bytes()[0], Label::None, rest))
                    }
                    _ => self.value(option, within.optional(), then).map(Way::Enter),
                });
                let ways = ways.collect::<Result<Vec<_>, _>>()?;
                return Ok(self.ways(within, ways));
            }
            Form::Each { has_keys, item } => return self.each(*has_keys, item, within.deeper(), then),
            Form::Text(text) => (None, [words(&[Word::exactly(text)]), Pattern::NEVER]),
            Form::Bare(text) => (None, [Pattern::NEVER, Pattern::bytes(text, Out::Nothing)]),
            Form::Skip(field) => {
                let skip = self.shape.fields[*field].kind.skip();
                (None, [words(skip), spelling::bare_words(skip, Out::Nothing)])
            }
            Form::Field(field) => (Some(slot(*field)), patterns(&self.shape.fields[*field], within)),
            Form::Count(list) => (self.layout.counts[*list], [Pattern::NEVER, spelling::whole_number()]),
            Form::Flag(list) => {
                let flag = Pattern::bytes("true", Out::Copy).or(Pattern::bytes("false", Out::Copy));
                (self.layout.counts[*list], [Pattern::NEVER, flag])
            }
        };
        self.token(within, field, vec![(patterns, (ending(field), then))])
    }

    fn items(&mut self, items: &[Node], within: Within, then: usize) -> Added {
        let mut next = self.byte(within, b']', then);
        for (index, item) in items.iter().enumerate().rev() {
            next = self.value(item, within, next)?;
            if index > 0 {
                next = self.byte(within, b',', next);
            }
        }
        Ok(self.byte(within, b'[', next))
    }

    fn each(&mut self, has_keys: bool, item: &Node, within: Within, then: usize) -> Added {
        let [open, close] = if has_keys { *b"{}" } else { *b"[]" };
        let close = Way::Byte(close, Label::None, then);
        let after = self.ways(within, []);
        let mut item = self.value(item, within, after)?;
        if has_keys {
            let then = self.byte(within, b':', item);
            item = self.add(within, Expects::Free { depth: 0, is_key: true, then });
        }
        self.close_loop(after, [close, Way::Byte(b',', Label::None, item)]);
        let first = self.ways(within, [close, Way::Enter(item)]);
        Ok(self.byte(within, open, first))
    }

    fn mark(&mut self, per: Per, within: Within) -> Field {
        if within.is_optional { self.layout.optional_mark(per) } else { self.layout.mark(per) }
    }

    fn object(&mut self, members: &[(String, Node)], within: Within, then: usize) -> Added {
        let is_cursor = |node: &Node| matches!(node.form, Form::Cursor(_));
        let has_held = members.iter().any(|(_, node)| node.is_needed() || is_cursor(node));
        let lead = within.per.filter(|_| has_held).map(|per| self.mark(per, within));
        let close = Way::Byte(b'}', Label::None, then);
        let after = self.ways(within, []);
        let mut held = Vec::new();
        for (key, node) in members.iter().filter(|(_, node)| !node.is_free()) {
            let mark = within.per.filter(|_| node.is_needed()).map(|per| self.mark(per, within));
            lead.zip(mark).into_iter().for_each(|(lead, mark)| self.layout.follows(lead, mark));
            if let Some((lead, cursors)) =
                lead.zip(self.layout.cursors[self.request]).filter(|_| is_cursor(node))
            {
                self.layout.checks.push(Check::Follows { lead, field: cursors.given, but_last: true });
            }
            let value = self.value(node, within, after)?;
            held.push((within.escapes.text(key), (ending(mark), self.byte(within, b':', value))));
        }

        let first = if within.per.is_some() {
            let keys = self.keys(members, held, within, after, Some(close))?;
            self.ways(within, [close, Way::Enter(keys)])
        } else {
            // An object of a skipped row has one held key, so the states can tell whether it has come.
            self.keys(members, Vec::new(), within, after, Some(close))?;
            let before = self.ways(within, []);
            self.keys(members, held, within, before, None)?
        };
        Ok(self.ways(within, [Way::Byte(b'{', ending(lead), first)]))
    }

    /// Adds a key: one of `held`, or a free one of `members`. A free value leads to `after`, which this makes
    /// go on to another such key, or to `close`.
    fn keys(
        &mut self,
        members: &[(String, Node)],
        mut held: Vec<(Pattern, (Label, usize))>,
        within: Within,
        after: usize,
        close: Option<Way>,
    ) -> Added {
        let free = members.iter().filter(|(_, node)| node.is_free()).map(|(key, _)| within.escapes.text(key));
        let value = self.free(within, after);
        held.push((Pattern::Either(free.collect()), (Label::None, self.byte(within, b':', value))));
        let choices =
            held.into_iter().map(|(key, end)| ([within.closed(key, Out::Nothing), Pattern::NEVER], end));
        let keys = self.token(within, None, choices.collect())?;
        self.close_loop(after, close.into_iter().chain([Way::Byte(b',', Label::None, keys)]));
        Ok(keys)
    }

    fn rows(&mut self, index: usize, key: Option<&Node>, row: &Node, within: Within, then: usize) -> Added {
        let list = &self.shape.lists[index];
        let [open, close] = if key.is_some() { *b"{}" } else { *b"[]" };
        let tally = ending(self.layout.tallies[index]);
        let skipped = if list.skips {
            row.skipped(self.shape)
        } else {
            Node { place: String::new(), form: Form::Free }
        };
        // A row that isn't taken, with the part that follows it.
        let other = |parts: &mut Self, after: usize| {
            let value = parts.value(&skipped, Within { per: None, ..within }, after)?;
            let then = parts.byte(within, b':', value);
            let with_key = parts.add(within, Expects::Free { depth: 0, is_key: true, then });
            Ok(Way::Enter(if key.is_some() { with_key } else { value }))
        };

        let after = self.ways(within, []);
        let in_row =
            if list.take == Take::One { within } else { Within { per: Some(Per::Row(index)), ..within } };
        let mut taken = self.value(row, in_row, after)?;
        if let Some(key) = key {
            let colon = self.byte(within, b':', taken);
            taken = self.value(key, in_row, colon)?;
        }
        let later = match list.take {
            Take::One => vec![other(self, after)?],
            _ if list.has_picks() => vec![Way::Pick(taken), other(self, after)?],
            _ => vec![Way::Enter(taken)],
        };
        let later = self.ways(within, later);
        self.close_loop(after, [Way::Byte(b',', tally, later), Way::Byte(close, tally, then)]);

        // A row without fields has only this list to show that it was taken.
        let is_counted =
            |per: &Per| matches!(*per, Per::Row(outer) if self.shape.fields_of(outer).next().is_none());
        let mark = ending(within.per.filter(is_counted).map(|per| self.layout.mark(per)));
        if list.take != Take::One && !list.in_each {
            let first = self.ways(within, [Way::Byte(close, Label::None, then), Way::Enter(later)]);
            let empty = self.byte(within, b']', then);
            let mut ways = vec![Way::Byte(open, mark, first), Way::Byte(b'[', mark, empty)];
            if list.or_null {
                ways.push(Way::Byte(b'n', mark, self.exactly(within, b"ull", then)));
            }
            return Ok(self.ways(within, ways));
        }
        // The list can't end before a taken row.
        let before = self.ways(within, []);
        let first = if list.has_picks() {
            vec![Way::Pick(taken), other(self, before)?]
        } else {
            vec![Way::Enter(taken)]
        };
        let first = self.ways(within, first);
        self.close_loop(before, [Way::Byte(b',', tally, first)]);
        Ok(self.ways(within, [Way::Byte(open, mark, first)]))
    }
}

fn patterns(field: &language::Field, within: Within) -> [Pattern; 2] {
    [
        within.closed(spelling::value(field, within.escapes), spelling::of_escapes(field)),
        spelling::bare(field),
    ]
}

fn ending(field: Option<Field>) -> Label {
    field.map_or(Label::None, Label::End)
}
