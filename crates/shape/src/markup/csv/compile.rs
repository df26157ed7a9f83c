//! The reader of a CSV file.

use blindnotary_zk::relation::reading::{Field, Label, Reader, ReadingError};

use super::{Csv, MAX_SKIPS};
use crate::Escapes;
use crate::markup::compile::Target;
use crate::markup::compile::kinds::{Kinds, explore, split_each};
use crate::markup::compile::lexer::Event;
use crate::markup::compile::text::{Effect, TextMachine, TextState};
use crate::markup::language::Text;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub fn reader(mut target: Target, csv: &Csv) -> Result<Reader, ReadingError> {
    let shape = target.shape;
    let line =
        |cells: &Vec<Text>| cells.iter().map(|cell| TextMachine::of(shape, cell, Escapes::Csv)).collect();
    let skips = csv.skips.iter().map(line).collect::<Result<_, ReadingError>>()?;
    let last = csv.last_line.iter().map(line).collect::<Result<_, ReadingError>>()?;
    let lead = target.lead();
    let tally = target.tally(csv.list, lead);
    let file = File { csv, titles: vec![line(&csv.titles)?], row: vec![line(&csv.row)?], skips, last, tally };

    explore(
        |state, _, kinds| file.split(state, kinds),
        State { at: At::Mark(0), ending: lead, ..before(first(csv.preamble)) },
        |&state, byte, is_picked| file.step(state, byte, is_picked),
        |&state| {
            let (end, label) = file.step(state, b'\n', false)?;
            (end == before(if file.last.is_empty() { Line::Unpicked } else { Line::Beyond })).then_some(label)
        },
    )
}

/// For each kind of line, the alternatives that it may fit.
struct File<'a> {
    csv: &'a Csv,
    titles: Vec<Vec<TextMachine>>,
    row: Vec<Vec<TextMachine>>,
    skips: Vec<Vec<TextMachine>>,
    last: Vec<Vec<TextMachine>>,
    /// Gets an empty value for each row that is read.
    tally: Option<Field>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    line: Line,
    at: At,
    cell: u8,
    /// The cell's text in each alternative that may still fit.
    texts: [Option<TextState>; MAX_SKIPS],
    /// The field whose value the next byte ends.
    ending: Option<Field>,
    /// The tally, until a byte of the row has been free to count it.
    owed: Option<Field>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Line {
    /// A free line, with this many more before the titles.
    Preamble(usize),
    Titles,
    Picked,
    Unpicked,
    Last,
    /// Nothing fits after the last line.
    Beyond,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum At {
    /// After this many bytes of a byte order mark.
    Mark(u8),
    BeforeLine,
    BeforeCell,
    Bare,
    Quoted,
    /// After a quote that closes a cell, unless another follows.
    Quote,
}

fn first(preamble: usize) -> Line {
    preamble.checked_sub(1).map_or(Line::Titles, Line::Preamble)
}

fn before(line: Line) -> State {
    State { line, at: At::BeforeLine, cell: 0, texts: [None; MAX_SKIPS], ending: None, owed: None }
}

impl File<'_> {
    /// `None` if the line is free.
    fn alternatives(&self, line: Line) -> Option<&[Vec<TextMachine>]> {
        match line {
            Line::Titles => Some(&self.titles),
            Line::Picked => Some(&self.row),
            Line::Unpicked if self.csv.takes_all => Some(&self.skips),
            Line::Last => Some(&self.last),
            Line::Beyond => Some(&[]),
            _ => None,
        }
    }

    fn split(&self, state: &State, kinds: &mut Kinds) {
        split_each(kinds, [self.csv.separator, b'"', b'\r', b'\n']);
        if matches!(state.at, At::Mark(_) | At::BeforeLine) {
            split_each(kinds, 0..=u8::MAX);
        }
        for (text, cells) in state.texts.iter().zip(self.alternatives(state.line).unwrap_or_default()) {
            text.iter().for_each(|&at| cells[usize::from(state.cell)].split(at, b"", kinds));
        }
    }

    fn step(&self, mut state: State, byte: u8, mut is_picked: bool) -> Option<(State, Label)> {
        if is_picked && state == before(Line::Unpicked) && !matches!(byte, b'\r' | b'\n') {
            (state, is_picked) = (before(Line::Last), false);
        }
        let text = state.texts[0].filter(|_| state.line == Line::Picked);
        let filler = text.map_or(Label::None, |at| self.row[0][usize::from(state.cell)].filler(at));
        let mut effect = Effect { is_picked, label: state.ending.map_or(filler, Label::End), ending: None };
        self.read(&mut state, byte, &mut effect)?;
        state.ending = effect.ending;
        if effect.label == Label::None {
            effect.label = state.owed.take().map_or(Label::None, Label::End);
        }
        if effect.is_picked {
            state = (state == before(Line::Unpicked)).then(|| before(Line::Picked))?;
        }
        (state.at != At::BeforeLine || state.owed.is_none()).then_some((state, effect.label))
    }

    fn read(&self, state: &mut State, byte: u8, effect: &mut Effect) -> Option<()> {
        let is_break = matches!(byte, b'\r' | b'\n');
        let alternatives = self.alternatives(state.line);
        state.at = match (state.at, byte) {
            (At::Mark(len), _) if BYTE_ORDER_MARK.get(usize::from(len)) == Some(&byte) => At::Mark(len + 1),
            (At::Mark(1 | 2), _) if alternatives.is_some() => return None,
            (At::Mark(0 | 3) | At::BeforeLine, _) if is_break => {
                (state.line != Line::Picked).then_some(At::BeforeLine)?
            }
            (At::Mark(0 | 3) | At::BeforeLine, _) => {
                state.texts = std::array::from_fn(|index| Some(alternatives?.get(index)?[0].start()));
                state.owed = self.tally.filter(|_| {
                    alternatives.is_some() && matches!(state.line, Line::Picked | Line::Unpicked)
                });
                state.at = At::BeforeCell;
                return self.read(state, byte, effect);
            }
            (At::BeforeCell, b'"') => At::Quoted,
            (At::Quoted, b'"') => At::Quote,
            (At::Quoted, _) | (At::Quote, b'"') => self.text(state, byte, effect).map(|()| At::Quoted)?,
            _ if is_break => return self.end_line(state),
            _ if byte == self.csv.separator => {
                self.update(state, |cells, at| {
                    cells.get(1).filter(|_| cells[0].may_end(at)).map(TextMachine::start)
                })?;
                state.cell += u8::from(alternatives.is_some());
                At::BeforeCell
            }
            _ => self.text(state, byte, effect).map(|()| At::Bare)?,
        };
        Some(())
    }

    fn text(&self, state: &mut State, byte: u8, effect: &mut Effect) -> Option<()> {
        self.update(state, |cells, at| cells[0].step(at, Event::Text(byte), effect))
    }

    fn end_line(&self, state: &mut State) -> Option<()> {
        self.update(state, |cells, at| (cells.len() == 1 && cells[0].may_end(at)).then_some(at))?;
        let next = match state.line {
            Line::Preamble(more) => first(more),
            Line::Last => Line::Beyond,
            _ => Line::Unpicked,
        };
        *state = State { owed: state.owed, ..before(next) };
        Some(())
    }

    /// Steps each alternative, given its cells from the current one on. A held line must keep one.
    fn update(
        &self,
        state: &mut State,
        mut step: impl FnMut(&[TextMachine], TextState) -> Option<TextState>,
    ) -> Option<()> {
        let Some(alternatives) = self.alternatives(state.line) else { return Some(()) };
        for (text, cells) in state.texts.iter_mut().zip(alternatives) {
            *text = text.and_then(|at| step(&cells[state.cell.into()..], at));
        }
        state.texts.iter().any(Option::is_some).then_some(())
    }
}
