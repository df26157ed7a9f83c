//! Readings of seeded pages, with the plain interpreter as the reference.

mod binding;
mod checks;
mod dates;
mod forger;
mod hiding;
mod honest;
mod lying;
mod readers;

use super::*;
use crate::relation::tests::{CONTEXT, Case, REFUSED, encrypt};
use crate::relation::{Key, Plain, Relation};

const FIRST: Field = Field(0);
const SECOND: Field = Field(1);

const ANY: RangeInclusive<i128> = i128::MIN..=i128::MAX;

/// Lines of two cells. A picked line is `first` or `first,second`, and any other has no `!`.
fn lines() -> Reader {
    #[derive(Clone, Copy, PartialEq, Eq, Hash)]
    enum At {
        Start,
        Cell(Field),
        Skipped,
    }
    // Tests put a date's digits in the page, and those may only be written.
    let keep =
        |field, byte| if DatePart::is_digit(byte) { Label::Write(field, byte) } else { Label::Copy(field) };
    let step = |&at: &At, byte: u8, picked: bool| match (at, picked, byte) {
        (At::Start, true, b'\n') | (At::Cell(FIRST), false, b'\n') => Some((At::Start, Label::End(FIRST))),
        (At::Start, true, b',') | (At::Cell(FIRST), false, b',') => {
            Some((At::Cell(SECOND), Label::End(FIRST)))
        }
        (At::Start, true, _) => Some((At::Cell(FIRST), keep(FIRST, byte))),
        (At::Cell(field), false, b'\n') => Some((At::Start, Label::End(field))),
        (At::Cell(field), false, _) => Some((at, keep(field, byte))),
        (_, true, _) | (_, _, b'!') => None,
        (_, false, b'\n') => Some((At::Start, Label::None)),
        (_, false, _) => Some((At::Skipped, Label::None)),
    };
    Reader::explore(|byte| byte, At::Start, step, |&at| (at == At::Start).then_some(Label::None)).unwrap()
}

/// A reading of one page of [`lines`], with room for six values of eight bytes in each field.
fn of_lines(checks: Vec<Check>) -> Reading {
    Reading {
        readers: vec![lines()],
        fields: vec![Room { width: 8, values: 0..=6 }; 2],
        most_picks: 6,
        checks,
    }
}

/// The page that `marked` spells, in which a `^` stands before each picked byte, and its picks.
fn unmark(page: usize, marked: &[u8]) -> (Vec<u8>, Vec<Pick>) {
    let mut text = Vec::new();
    let mut picks = Vec::new();
    for &byte in marked {
        match byte {
            b'^' => picks.push(Pick { page, offset: text.len() }),
            _ => text.push(byte),
        }
    }
    (text, picks)
}

/// A relation that claims `reading` of wholly hidden pages.
fn hidden(reading: &Reading, pages: &[&[u8]]) -> Case {
    let mut case = Case::new(1);
    let pages = pages.iter().map(|page| case.text(Key::SERVER, page)).collect();
    case.relation.read(reading.clone(), pages).unwrap();
    case
}

fn plan(case: &Case) -> &Plan {
    case.relation.reading.as_ref().unwrap()
}

type Step = Option<(usize, Label)>;

/// An automaton as a table, in which each state is in a value of a field or in none.
#[derive(Clone)]
struct Random {
    /// For each state, kind of byte, and whether it is picked.
    steps: Vec<[[Step; 2]; Self::KINDS]>,
    finishes: Vec<Option<Label>>,
}

impl Random {
    const KINDS: usize = 5;

    fn kind(byte: u8) -> u8 {
        byte / 19 % Self::KINDS as u8
    }

    fn new(case: &mut Case, states: usize) -> Self {
        let open: Vec<Option<Field>> =
            (0..states).map(|state| (state % 3 == 2).then(|| Field(case.below(2) as u8))).collect();
        let step = |case: &mut Case, from: usize| {
            let to = case.below(states);
            let label = match (open[from], open[to]) {
                _ if case.below(6) == 0 => return None,
                (Some(from), Some(to)) if from != to => return None,
                (_, Some(field)) if case.below(3) == 0 => Label::Write(field, case.below(256) as u8),
                (_, Some(field)) => Label::Copy(field),
                (Some(field), None) => Label::End(field),
                (None, None) if case.below(12) == 0 => Label::End(FIRST),
                (None, None) => Label::None,
            };
            Some((to, label))
        };
        Self {
            steps: (0..states)
                .map(|from| [[(); 2]; Self::KINDS].map(|both| both.map(|()| step(case, from))))
                .collect(),
            finishes: (0..states)
                .map(|at| (at == 0 || case.below(4) > 0).then(|| open[at].map_or(Label::None, Label::End)))
                .collect(),
        }
    }

    fn step(&self, state: usize, byte: u8, picked: bool) -> Step {
        self.steps[state][usize::from(Self::kind(byte))][usize::from(picked)]
    }

    fn reader(&self) -> Reader {
        let step = |&state: &usize, byte, picked| self.step(state, byte, picked);
        Reader::explore(Self::kind, 0, step, |&state| self.finishes[state]).unwrap()
    }

    /// `len` bytes and their picks, which mostly avoid refusal, and mostly avoid values once there are a few.
    fn walk(&self, case: &mut Case, page: usize, len: usize) -> (Vec<u8>, Vec<Pick>) {
        let mut state = 0;
        let mut labels = 0;
        let mut text = Vec::new();
        let mut picks = Vec::new();
        for offset in 0..len {
            let tries = (0..24).map(|_| (case.below(256) as u8, picks.len() < 3 && case.below(len) < 3));
            let cost = |&(byte, picked): &(u8, bool)| match self.step(state, byte, picked) {
                Some((_, Label::Copy(_) | Label::Write(..) | Label::End(_))) if labels > 12 => 1,
                Some(_) => 0,
                None => 2,
            };
            let (byte, picked) = tries.min_by_key(cost).unwrap();
            let (next, label) = self.step(state, byte, picked).unwrap_or((state, Label::None));
            state = next;
            labels += usize::from(label != Label::None);
            text.push(byte);
            picks.extend(picked.then_some(Pick { page, offset }));
        }
        (text, picks)
    }
}
