//! Tells a row that isn't picked from a line that starts another section, such as loans' titles after savings.

use blindnotary_zk::relation::reading::ReadingError;

use super::Text;
use crate::compile::kinds::Kinds;
use crate::language::Hole;
use blindnotary_shape::compile::machine::{self, Machine, Out, Pattern};
use blindnotary_shape::compile::spelling;
use blindnotary_shape::language::{Kind, Shape};

/// For each column that has an amount or a date, how its cells are spelled.
#[derive(Clone)]
pub struct Section(Vec<Option<Column>>);

impl std::fmt::Debug for Section {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Section").finish_non_exhaustive()
    }
}

#[derive(Clone)]
struct Column {
    spelling: Machine,
    /// For each byte, the lowest that is treated alike.
    kinds: [u8; 256],
    /// Whether a cell may start with any word, as a title does.
    starts_free: bool,
}

/// What a line has had so far.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Scan {
    column: u8,
    cell: Cell,
    /// The state of the column's spelling.
    state: u16,
    /// Whether white space has come that the spelling hasn't had yet.
    is_spaced: bool,
    line: Evidence,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Cell {
    #[default]
    Empty,
    /// It has only signs, as a dash for no amount.
    Blank,
    /// It starts as its column's values do.
    Value,
    Text,
}

/// The strongest counts.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Evidence {
    /// Only the first cell is filled, as in a heading.
    #[default]
    None,
    /// A later cell is filled.
    Filled,
    /// A text stands in place of an amount or a date.
    Title,
    /// An amount or a date is in its place.
    Value,
}

/// The bytes that may stand around any number.
const SIGNS: &str = "+-−()";

impl Section {
    pub fn of(shape: &Shape, row: &[Text]) -> Result<Self, ReadingError> {
        let is_typed =
            |field: usize| matches!(shape.fields[field].kind, Kind::Amount { .. } | Kind::Date { .. });
        let column = |cell: &Text| {
            let mut parts = vec![shape.in_csv().plain(&cell.start, Out::Nothing)];
            for (index, (hole, after)) in cell.holes.iter().enumerate() {
                parts.push(match *hole {
                    Hole::Field(field) if is_typed(field) => {
                        spelling::value(&shape.fields[field], shape.in_csv())
                    }
                    Hole::Digits => spelling::digits(),
                    _ => Pattern::byte(0..=u8::MAX, Out::Nothing).repeated(),
                });
                let is_last = index + 1 == cell.holes.len();
                parts.push(
                    shape.in_csv().plain(if is_last { after.trim_ascii_end() } else { after }, Out::Nothing),
                );
            }
            let others = cell.fields().filter_map(|field| match &shape.fields[field].kind {
                Kind::Amount { like, .. } => {
                    Some(any_amount(shape.in_csv().plain(&like.signs[0].prefix, Out::Nothing)))
                }
                _ => None,
            });
            let other = Pattern::Either(others.collect());
            let spelling = Machine::of(Pattern::InTurn(parts).or(other).silent())?;
            let own_kind = |byte: u8| if is_sign(byte) { byte } else { byte.is_ascii_digit().into() };
            let starts_free = (b'a'..=b'z').filter(|&letter| spelling.step(0, letter).is_none()).count() <= 1;
            Ok(Column { kinds: machine::kinds([&spelling], own_kind), spelling, starts_free })
        };
        let columns = row.iter().map(|cell| cell.fields().any(is_typed).then(|| column(cell)).transpose());
        columns.collect::<Result<_, _>>().map(Self)
    }

    /// Parts the bytes that the next step tells apart, besides white space.
    pub fn split(&self, scan: Scan, kinds: &mut Kinds) {
        if let Some(column) = self.column(scan) {
            kinds.split_like(&Kinds::by(|byte| column.kinds[usize::from(byte)]));
        }
    }

    fn column(&self, scan: Scan) -> Option<&Column> {
        self.0.get(usize::from(scan.column))?.as_ref()
    }

    /// Takes a byte of a cell's text.
    pub fn step(&self, scan: Scan, byte: u8) -> Scan {
        let column = self.column(scan);
        if byte.is_ascii_whitespace() {
            return Scan { is_spaced: column.is_some() && scan.cell == Cell::Value, ..scan };
        }
        let Some(Column { spelling, .. }) = column.filter(|_| scan.cell != Cell::Text) else {
            return Scan { cell: scan.cell.max(Cell::Blank), ..scan };
        };
        let next = |state: u16, byte: u8| Some(spelling.step(state, byte)?.0);
        let state = next(scan.state, b' ').filter(|_| scan.is_spaced).unwrap_or(scan.state);
        // A row that isn't picked may have a sign or a decimal that the field doesn't read.
        let is_spare = is_sign(byte) || byte.is_ascii_digit() && spelling.accepts(state).is_some();
        let (cell, state) = match next(state, byte).or(is_spare.then_some(state)) {
            Some(state) if is_sign(byte) => (scan.cell.max(Cell::Blank), state),
            Some(state) => (Cell::Value, state),
            None => (Cell::Text, 0),
        };
        Scan { cell, state, is_spaced: false, ..scan }
    }

    pub fn end_cell(&self, scan: Scan) -> Scan {
        let spelled = self.column(scan).filter(|it| it.spelling.accepts(scan.state).is_some());
        let evidence = match (scan.cell, spelled) {
            (Cell::Blank, _) if scan.column > 0 || self.0.len() == 1 => Evidence::Filled,
            (Cell::Empty | Cell::Blank, _) => Evidence::None,
            (Cell::Value, Some(column)) if column.starts_free => Evidence::Filled,
            (Cell::Value, Some(_)) => Evidence::Value,
            (Cell::Value | Cell::Text, _) => Evidence::Title,
        };
        let column = scan.column + u8::from(usize::from(scan.column) <= self.0.len());
        Scan { column, line: scan.line.max(evidence), ..Scan::default() }
    }

    /// Whether a line whose cells have all ended is a row.
    pub fn goes_on(&self, scan: Scan) -> bool {
        usize::from(scan.column) == self.0.len() && matches!(scan.line, Evidence::Filled | Evidence::Value)
    }
}

/// An amount in any currency: zero, or a number with groups or two decimals, which a year or a date lacks. A few capitals
/// or symbols may stand around it, as in `CA$5.00` or `12.00 CR`. After the field's own `prefix`, any number will do.
fn any_amount(prefix: Pattern) -> Pattern {
    let one_of = |bytes: &[u8]| Pattern::byte(bytes.iter().copied(), Out::Nothing);
    let digits = |len: usize| Pattern::byte(b'0'..=b'9', Out::Nothing).times(len, len);
    let is_symbol = |byte: u8| byte.is_ascii_uppercase() || byte == b'$' || !byte.is_ascii();
    let unit = || Pattern::such(is_symbol, Out::Nothing).times(0, 5);
    let space = || one_of(b" ").optional();
    let group = || one_of(b",.' ").then(digits(3));
    let whole = || spelling::digits().then(group().repeated());
    let with_decimals = whole().optional().then(one_of(b".,")).then(digits(2));
    let number = with_decimals.or(whole().then(group())).or(one_of(b"0"));
    let own = prefix.then(one_of(b" ")).then(spelling::digits());
    Pattern::InTurn(vec![unit(), space(), number, space(), unit()]).or(own)
}

fn is_sign(byte: u8) -> bool {
    SIGNS.as_bytes().contains(&byte)
}
