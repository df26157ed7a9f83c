//! Rows that can pass for each other. With such a pair, a borrower could keep a row out of a list of all.

use super::row::differ;
use crate::Dialect;
use crate::language::{Held, Markup, Row, Unit};
use blindnotary_shape::ShapeError;
use blindnotary_shape::language::Shape;

impl Unit {
    /// One of its rows, with the ignored classes allowed.
    fn as_read(&self, row: &Row) -> Row {
        let mut row = row.clone();
        for (_, held) in row.parts.iter_mut().flat_map(|part| &mut part.attributes) {
            if let Held::Classes(classes) = held {
                classes.optional.extend_from_slice(&self.ignored);
            }
        }
        row
    }

    /// Whether its row may be, or hold, a row that `all` must take or count.
    pub fn may_hide_row_of(&self, shape: &Shape, all: &Self) -> bool {
        let counts_skipped = all.list.is_some_and(|list| shape.lists[list].most_tallied().is_some());
        let mut theirs = [&all.row].into_iter().chain(all.skips.iter().filter(|_| counts_skipped));
        let ours = self.as_read(&self.row);
        let from = |start: usize| Row {
            place: String::new(),
            parts: ours.parts[start..].to_vec(),
            closers: if start == 0 { ours.closers } else { &[] },
            labels: ours.labels,
        };
        theirs.any(|row| {
            let row = all.as_read(row);
            (0..ours.parts.len()).any(|start| !differ(shape, &from(start), &row))
        })
    }
}

impl Markup {
    /// Whether the context follows the tags inside picked rows too. Then no pick can hide a label, or hide a heading, a
    /// title or an ancestor from a list of all.
    pub fn follows_rows(&self) -> bool {
        self.takes_all() || self.units.iter().any(|unit| unit.row.labels != [0; 2])
    }

    /// Whether some unit takes all rows.
    pub fn takes_all(&self) -> bool {
        self.units.iter().any(|unit| unit.takes_all)
    }

    /// Whether an odd row of a list of all could pass for this unit's. Among such a list's rows, its own can then have no
    /// digit. In XML, an element's name says what it is.
    pub fn is_loose(&self, shape: &Shape, unit: &Unit) -> bool {
        self.closes_containers()
            && self.dialect == Dialect::Html
            && !unit.takes_all
            && unit.row.is_loose(shape)
    }

    /// The next ancestor that each list of all needs where `innermost` is open, after the list's index. One that is
    /// no child of `innermost` can't open there, so its rows would go unread.
    pub fn awaited(&self, innermost: Option<usize>) -> impl Iterator<Item = (usize, usize)> {
        let is_closed = move |index: &usize| self.chain(innermost).all(|open| open != *index);
        let lists =
            self.units.iter().enumerate().filter(|(_, unit)| unit.takes_all && self.closes_containers());
        lists
            .filter_map(move |(index, unit)| Some((index, self.chain(unit.inside).filter(is_closed).last()?)))
    }

    /// Refuses ignored classes without which a unit's row can't be told from one to skip.
    pub fn check_ignored(&self, shape: &Shape) -> Result<(), ShapeError> {
        for unit in &self.units {
            let taken = unit.as_read(&unit.row);
            let is_blurred =
                |skip: &Row| differ(shape, skip, &unit.row) && !differ(shape, &unit.as_read(skip), &taken);
            if unit.skips.iter().any(is_blurred) {
                return Err(ShapeError::new(
                    &unit.place,
                    "a class that tells `row` from `skip` can't be ignored",
                ));
            }
        }
        Ok(())
    }
}
