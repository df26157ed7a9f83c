//! The reader of a CSV file.

use blindnotary_zk::relation::reading::{Field, Label, Reader, ReadingError};

use super::names::MAX_NAMES;
use super::section::{Scan, Section};
use super::{Csv, MAX_SKIPS, Quoted, Quotes};
use crate::ESCAPE;
use crate::compile::Target;
use crate::compile::kinds::{Kinds, SPACES, explore, split_each};
use crate::compile::lexer::Event;
use crate::compile::text::{Effect, TextMachine, TextState};
use crate::language::Text;
use blindnotary_shape::Edition;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The most lines that one of a file is compared with.
const MAX_ALTERNATIVES: usize = 2 * MAX_NAMES + MAX_SKIPS;

pub fn reader(mut target: Target, csv: &Csv) -> Result<Reader, ReadingError> {
    let shape = target.shape;
    let line =
        |cells: &Vec<Text>| cells.iter().map(|cell| TextMachine::of(shape, cell, shape.in_csv())).collect();
    let unpicked = csv.names.lines.iter().chain(&csv.skips).map(line).collect::<Result<_, ReadingError>>()?;
    let last = csv.last_line.iter().map(line).collect::<Result<_, ReadingError>>()?;
    let preamble = csv.held_preamble.iter().rev().map(line).collect::<Result<_, ReadingError>>()?;
    let lead = target.lead();
    let tally = target.tally(csv.list, lead);
    let file = File {
        csv,
        section: csv.section(shape)?,
        preamble,
        titles: vec![line(&csv.titles)?],
        row: vec![line(&csv.row)?],
        unpicked,
        last,
        tally,
    };

    explore(
        |state, _, kinds| file.split(state, kinds),
        State { at: At::Mark(0), ending: lead, ..before(first(csv, csv.preamble)) },
        |&state, byte, is_picked| {
            file.step(state, byte, is_picked).filter(|_| byte != ESCAPE || shape.edition == Edition::V5)
        },
        |&state| {
            let (end, label) = file.step(state, b'\n', false)?;
            let is_whole =
                if file.last.is_empty() { is_among_rows(end) } else { end == before(Line::Beyond) };
            is_whole.then_some(label)
        },
    )
}

/// For each kind of line, the alternatives that it may fit.
struct File<'a> {
    csv: &'a Csv,
    section: Option<&'a Section>,
    /// The held lines before the titles, from the last.
    preamble: Vec<Vec<TextMachine>>,
    titles: Vec<Vec<TextMachine>>,
    row: Vec<Vec<TextMachine>>,
    /// The names of sections, and then the lines to skip.
    unpicked: Vec<Vec<TextMachine>>,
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
    texts: [Option<TextState>; MAX_ALTERNATIVES],
    /// The field whose value the next byte ends.
    ending: Option<Field>,
    /// The tally, until a byte of the row has been free to count it.
    owed: Option<Field>,
    quoted: Quoted,
    scan: Scan,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Line {
    /// A free line, with this many more before the titles.
    Preamble(usize),
    Titles,
    Picked,
    Unpicked,
    /// A line outside the section, which can't be picked. It is free, unless all rows are taken.
    Later,
    /// The free titles of a section that is excepted, and a later line of it.
    OtherTitles,
    Other,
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

fn first(csv: &Csv, preamble: usize) -> Line {
    preamble
        .checked_sub(1)
        .map_or(if csv.names.titles_repeat { Line::Later } else { Line::Titles }, Line::Preamble)
}

fn before(line: Line) -> State {
    State {
        line,
        at: At::BeforeLine,
        cell: 0,
        texts: [None; MAX_ALTERNATIVES],
        ending: None,
        owed: None,
        quoted: Quoted::default(),
        scan: Scan::default(),
    }
}

/// Whether a line starts next, between the titles and the last line.
fn is_among_rows(state: State) -> bool {
    [Line::Unpicked, Line::Later, Line::OtherTitles, Line::Other].map(before).contains(&state)
}

impl File<'_> {
    /// `None` if the line is free.
    fn alternatives(&self, line: Line) -> Option<&[Vec<TextMachine>]> {
        match line {
            Line::Preamble(more) => self.preamble.get(more..=more),
            Line::Titles => Some(&self.titles),
            Line::Picked => Some(&self.row),
            Line::Unpicked | Line::Other if self.csv.takes_all || !self.unpicked.is_empty() => {
                Some(&self.unpicked)
            }
            Line::Later | Line::OtherTitles if self.csv.names.own > 0 => {
                Some(&self.unpicked[..self.csv.names.lines.len()])
            }
            Line::Last => Some(&self.last),
            Line::Beyond => Some(&[]),
            _ => None,
        }
    }

    fn split(&self, state: &State, kinds: &mut Kinds) {
        split_each(kinds, [self.csv.separator, b'"', b'\r', b'\n', ESCAPE]);
        if let Some(section) = self.section(state) {
            kinds.split(SPACES);
            section.split(state.scan, kinds);
        }
        if matches!(state.at, At::Mark(_) | At::BeforeLine) {
            split_each(kinds, 0..=u8::MAX);
        }
        for (text, cells) in state.texts.iter().zip(self.alternatives(state.line).unwrap_or_default()) {
            text.iter().for_each(|&at| cells[usize::from(state.cell)].split(at, b"", kinds));
        }
    }

    fn step(&self, mut state: State, byte: u8, mut is_picked: bool) -> Option<(State, Label)> {
        if is_picked && is_among_rows(state) && !matches!(byte, b'\r' | b'\n') {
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
                    state.line == Line::Picked || state.line == Line::Unpicked && self.csv.takes_all
                });
                state.at = At::BeforeCell;
                return self.read(state, byte, effect);
            }
            (At::BeforeCell, b'"') if self.csv.quotes != Quotes::Never => At::Quoted,
            (At::Quoted, b'"') => At::Quote,
            (At::Quoted, _) | (At::Quote, b'"') => {
                let is_outside = matches!(state.line, Line::Later | Line::OtherTitles | Line::Other);
                if matches!(state.line, Line::Picked | Line::Unpicked) || is_outside && self.csv.takes_all {
                    state.quoted.step(self.csv, byte);
                }
                self.text(state, byte, effect).map(|()| At::Quoted)?
            }
            _ if is_break => return self.end_line(state),
            _ if byte == self.csv.separator => {
                self.update(state, |cells, at| {
                    cells.get(1).filter(|_| cells[0].may_end(at)).map(TextMachine::start)
                })?;
                state.cell = if state.texts.iter().any(Option::is_some) { state.cell + 1 } else { 0 };
                if let Some(section) = self.section(state) {
                    state.scan = section.end_cell(state.scan);
                }
                At::BeforeCell
            }
            _ => self.text(state, byte, effect).map(|()| At::Bare)?,
        };
        Some(())
    }

    /// What follows this line, if it only needs to be a row of some kind.
    fn section(&self, state: &State) -> Option<&Section> {
        self.section.filter(|_| state.line == if self.csv.takes_all { Line::Other } else { Line::Unpicked })
    }

    fn text(&self, state: &mut State, byte: u8, effect: &mut Effect) -> Option<()> {
        if let Some(section) = self.section(state) {
            state.scan = section.step(state.scan, byte);
        }
        self.update(state, |cells, at| cells[0].step(at, Event::Text(byte), effect))
    }

    fn end_line(&self, state: &mut State) -> Option<()> {
        self.update(state, |cells, at| (cells.len() == 1 && cells[0].may_end(at)).then_some(at))?;
        let ends_section = self.section(state).is_some_and(|section| {
            let is_skipped = state.texts.iter().any(Option::is_some);
            state.quoted.may_hide_rows() || !is_skipped && !section.goes_on(section.end_cell(state.scan))
        });
        let names = &self.csv.names;
        let may_name = matches!(state.line, Line::Unpicked | Line::Later | Line::OtherTitles | Line::Other);
        let name = state.texts[..names.lines.len()].iter().position(Option::is_some);
        let next = match (name.filter(|_| may_name && !state.quoted.may_hide_rows()), state.line) {
            (Some(name), _) => match (name < names.own, names.titles_repeat) {
                (true, true) => Line::Titles,
                (true, false) => Line::Unpicked,
                (false, true) => Line::OtherTitles,
                (false, false) => Line::Other,
            },
            _ if ends_section && !self.csv.takes_all => Line::Later,
            _ if ends_section || state.quoted.may_hide_rows() => return None,
            (_, Line::Preamble(more)) => first(self.csv, more),
            (_, Line::Titles) if names.own > 0 && !names.titles_repeat => Line::Later,
            (_, Line::Last) => Line::Beyond,
            (_, Line::Later) => Line::Later,
            (_, Line::OtherTitles | Line::Other) => Line::Other,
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
        let is_free = state.line == Line::OtherTitles || state.line == Line::Later && !self.csv.takes_all;
        (is_free || self.section(state).is_some() || state.texts.iter().any(Option::is_some)).then_some(())
    }
}
