//! The reader of a file, which feeds each byte's markup to the reader of the table.
//!
//! A byte has one label and one pick, and a line's first may need a second of each to count its row. So that count
//! waits for a byte with no label, and its pick is the line break before the row.

use blindnotary_zk::relation::reading::{ByteSet, Field, Kinds, Label, Reader, ReadingError};

use super::{At, CELL, Csv, ROW, Turned, is_break};
use crate::outline::cut::BYTE_ORDER_MARK;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    at: At,
    /// That of the table's reader.
    table: u32,
    /// The tally that hasn't counted this row yet.
    owed: Option<Field>,
    /// Whether the last byte picked the next row's first tag.
    picks_row: bool,
}

/// The reader of the files whose tables `table` reads.
pub fn of(csv: Csv, table: &Reader) -> Result<Reader, ReadingError> {
    let file = File { csv, table };
    Reader::explore_by_state(
        |state, _, kinds| file.split(state, kinds),
        State { at: csv.start(), table: 0, owed: None, picks_row: false },
        |state, byte, is_picked| {
            let (at, turned) = csv.step(state.at, byte).ok()?;
            let next = State { at, ..*state };
            let row = || {
                file.feed(next, &turned, false).map(|(it, label)| (State { picks_row: true, ..it }, label))
            };
            let may_pick_row = is_picked && is_break(byte) && at == At::BeforeLine;
            file.feed(next, &turned, is_picked).or_else(|| may_pick_row.then(row)?)
        },
        |state| {
            let turned = csv.finish(state.at).ok()?;
            let ends =
                [true, false].into_iter().filter_map(|is_picked| file.feed(*state, &turned, is_picked));
            let mut whole = ends.filter(|(end, _)| table.accepts(end.table) && end.owed.is_none());
            whole.next().map(|(_, label)| label)
        },
    )
}

struct File<'a> {
    csv: Csv,
    table: &'a Reader,
}

impl File<'_> {
    fn split(&self, state: &State, kinds: &mut Kinds) {
        for &byte in [self.csv.separator, b'"', b'\r', b'\n', b'<'].iter().chain(BYTE_ORDER_MARK) {
            kinds.split(ByteSet::of(&[byte]));
        }
        let in_cell = match state.at {
            At::Mark(_) | At::BeforeLine => self.start_line(*state),
            _ => Some(*state),
        };
        for is_picked in [false, true] {
            in_cell.iter().for_each(|it| kinds.split_like(&self.table.kinds(it.table, is_picked)));
        }
    }

    /// Passes tags that give no label.
    fn pass(&self, table: u32, tags: &[u8]) -> Option<u32> {
        let step = |at, &byte| self.table.step(at, byte, false).filter(|(_, label)| *label == Label::None);
        tags.iter().try_fold(table, |at, byte| Some(step(at, byte)?.0))
    }

    fn start_line(&self, state: State) -> Option<State> {
        let (&last, name) = ROW.as_bytes().split_last()?;
        let (table, tally) = self.table.step(self.pass(state.table, name)?, last, state.picks_row)?;
        let table = self.pass(table, CELL.as_bytes())?;
        let owed = if let Label::End(tally) = tally { Some(tally) } else { None };
        state.owed.is_none().then_some(State { table, owed, picks_row: false, ..state })
    }

    /// Feeds one byte's markup. After a line's first tags, only its first byte can have a label or a pick.
    fn feed(&self, state: State, turned: &Turned, is_picked: bool) -> Option<(State, Label)> {
        let mut state = if turned.starts_line { self.start_line(state)? } else { state };
        let mut label = Label::None;
        match Vec::from_iter(turned.text.into_iter().chain(turned.tags.bytes())).split_first() {
            _ if state.picks_row => return None,
            None if is_picked => return None,
            None => {}
            Some((&first, rest)) => {
                (state.table, label) = self.table.step(state.table, first, is_picked)?;
                state.table = self.pass(state.table, rest)?;
            }
        }
        if label == Label::None {
            label = state.owed.take().map_or(Label::None, Label::End);
        }
        Some((state, label))
    }
}
