//! Tells a row that isn't picked from a line that starts another section, such as loans' titles after savings.

use super::Text;
use crate::escapes::forms;
use crate::language::{Kind, Shape};
use crate::like::{DateLike, Piece};
use crate::markup::language::Hole;

/// For each column that has an amount or a date, how its cells are spelled.
#[derive(Clone, Debug)]
pub struct Section(Vec<Option<Column>>);

#[derive(Clone, Debug)]
struct Column {
    /// The bytes that spell a cell, besides its free text.
    alphabet: Vec<u8>,
    free: Free,
}

/// Where a cell may have free text, such as a date's `*`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Free {
    Nowhere,
    AfterDigit,
    /// A digit then doesn't tell a value from a title.
    Anywhere,
}

/// What a line has had so far.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Scan {
    column: u8,
    cell: Cell,
    line: Evidence,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Cell {
    #[default]
    Empty,
    /// It has only signs, as a dash for no amount.
    Blank,
    Symbols,
    Number,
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
    pub fn of(shape: &Shape, row: &[Text]) -> Self {
        let column = |cell: &Text| {
            let is_typed =
                |field: usize| matches!(shape.fields[field].kind, Kind::Amount { .. } | Kind::Date { .. });
            cell.fields().any(is_typed).then(|| {
                let free = free(shape, cell);
                let holes = String::from_iter(cell.holes.iter().filter_map(|(hole, _)| letters(shape, hole)));
                let alphabet = match free {
                    Free::Anywhere => (0..=u8::MAX).collect(),
                    _ => {
                        String::from_iter(forms(&(holes + &String::from_iter(cell.constants())))).into_bytes()
                    }
                };
                Column { alphabet, free }
            })
        };
        Self(row.iter().map(column).collect())
    }

    /// The sets of bytes that the next step tells apart, besides white space.
    pub fn sets(&self, scan: Scan) -> [&[u8]; 3] {
        [self.column(scan).map_or(&[], |it| &it.alphabet), b"0123456789", SIGNS.as_bytes()]
    }

    fn column(&self, scan: Scan) -> Option<&Column> {
        self.0.get(usize::from(scan.column))?.as_ref()
    }

    /// Takes a byte of a cell's text.
    pub fn step(&self, scan: Scan, byte: u8) -> Scan {
        let cell = match self.column(scan) {
            _ if byte.is_ascii_whitespace() => Cell::Empty,
            None => Cell::Blank,
            _ if SIGNS.as_bytes().contains(&byte) => Cell::Blank,
            _ if byte.is_ascii_digit() => Cell::Number,
            Some(column) if column.alphabet.contains(&byte) => Cell::Symbols,
            Some(column) if column.free == Free::AfterDigit && scan.cell == Cell::Number => Cell::Number,
            Some(_) => Cell::Text,
        };
        Scan { cell: scan.cell.max(cell), ..scan }
    }

    pub fn end_cell(&self, scan: Scan) -> Scan {
        let evidence = match scan.cell {
            Cell::Blank if scan.column > 0 || self.0.len() == 1 => Evidence::Filled,
            Cell::Empty | Cell::Blank => Evidence::None,
            Cell::Symbols | Cell::Text => Evidence::Title,
            Cell::Number if self.column(scan).is_some_and(|it| it.free == Free::Anywhere) => Evidence::Filled,
            Cell::Number => Evidence::Value,
        };
        let column = scan.column + u8::from(usize::from(scan.column) <= self.0.len());
        Scan { column, cell: Cell::Empty, line: scan.line.max(evidence) }
    }

    /// Whether a line whose cells have all ended is a row.
    pub fn goes_on(&self, scan: Scan) -> bool {
        usize::from(scan.column) == self.0.len() && matches!(scan.line, Evidence::Filled | Evidence::Value)
    }
}

fn free(shape: &Shape, cell: &Text) -> Free {
    // What free text would be, if it came next.
    let mut free = Free::Anywhere;
    for (hole, _) in &cell.holes {
        if let Hole::Field(field) = *hole
            && let Kind::Date { like: DateLike::Calendar(like), .. } = &shape.fields[field].kind
        {
            for piece in &like.pieces {
                match piece {
                    Piece::Any => return free,
                    Piece::Literal(_) | Piece::Named(_) => {}
                    _ => free = Free::AfterDigit,
                }
            }
        } else if letters(shape, hole).is_none() {
            return free;
        }
        free = Free::AfterDigit;
    }
    Free::Nowhere
}

/// What a hole can have besides digits and a date's `*`, unless that is nearly anything.
fn letters(shape: &Shape, hole: &Hole) -> Option<String> {
    let Hole::Field(field) = *hole else { return (*hole == Hole::Digits).then(String::new) };
    let of_piece = |piece: &Piece| match piece {
        Piece::Literal(c) => c.to_string(),
        Piece::Named(names) => names.iter().map(|(_, name)| name.as_str()).collect(),
        _ => String::new(),
    };
    match &shape.fields[field].kind {
        Kind::Amount { like, .. } => Some(
            like.signs.iter().map(|it| it.outline()).chain(like.group.map(String::from)).collect::<String>()
                + ".,",
        ),
        Kind::Date { like: DateLike::Calendar(like), .. } => Some(like.pieces.iter().map(of_piece).collect()),
        Kind::Date { like: DateLike::Epoch(like), .. } => Some(like.prefix.clone() + &like.suffix),
        _ => None,
    }
}
