//! The public claim about some pages: their readers, and the room and the checks for each field.

use std::collections::BTreeMap;

use blindnotary_zk::relation::reading::{self, Alternative, Check, Reading, ReadingError, Room};

use super::grammar::GRAMMAR;
use super::{Compiled, Tally};
use crate::escapes::spellings;
use crate::language::{End, Field, Home, Kind, MAX_COUNTED, Take, Word};
use crate::{Fields, Found};

/// What a proof states of the shown fields: by their names, each value as the page spells it.
pub type Shown = BTreeMap<String, Vec<String>>;

/// What a proof about some pages claims. It depends on the shape, the numbers of pages and what is shown.
#[derive(Clone, Debug)]
pub struct Claim {
    /// For `Relation::read`, with [`Claim::texts`] as its pages.
    pub reading: Reading,
    /// What the shown fields' spellings mean.
    pub shown: Fields,
}

impl Claim {
    /// The texts that the reading takes, given all requests' pages in order. Each page is there twice: for
    /// its shape's reader, and then for the reader of JSON's grammar.
    pub fn texts<T: Clone>(pages: &[T]) -> Vec<T> {
        [pages, pages].concat()
    }
}

/// Why a proof's public statements can't be of this shape.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClaimError {
    /// A request has no page, or more than it may.
    #[error("the numbers of pages don't fit the shape")]
    Pages,
    /// The shown fields are other than the shape's.
    #[error("the proof must show exactly the fields that the shape shows")]
    Fields,
    /// The field with this name has too few values or too many, or one that fails its type or test.
    #[error("the shown values of `{0}` don't fit that field")]
    Values(String),
}

impl Compiled {
    /// The part of `fields` that the shape shows.
    pub fn shown(&self, fields: &Fields) -> Shown {
        let spellings = |values: &[Found]| values.iter().map(|found| found.spelling.clone()).collect();
        let shown = self.shape.fields.iter().filter(|field| field.show);
        shown.filter_map(|field| Some((field.name.clone(), spellings(fields.get(&field.name)?)))).collect()
    }

    /// The claim that the requests got `counts` pages each, which meet the shape and have the shown values.
    pub fn claim(&self, counts: &[usize], shown: &Shown) -> Result<Claim, ClaimError> {
        if !self.shape.allows(counts) {
            return Err(ClaimError::Pages);
        }
        let to_show = || self.shape.fields.iter().enumerate().filter(|(_, field)| field.show);
        if !to_show().map(|(_, field)| &field.name).eq(shown.keys()) {
            return Err(ClaimError::Fields);
        }
        let mut claim = Claim { reading: self.reading(counts), shown: Fields::new() };
        for ((index, field), spellings) in to_show().zip(shown.values()) {
            let wrong = || ClaimError::Values(field.name.clone());
            let room = &claim.reading.fields[index].values;
            let copies = if let Home::Requests(_) = field.home { *room.end() } else { 1 };
            if !room.contains(&(copies * spellings.len())) {
                return Err(wrong());
            }
            let mut found = Vec::new();
            let mut values = Vec::new();
            for spelling in spellings {
                found.push(field.read(spelling).map_err(|_| wrong())?);
                values
                    .extend(vec![self.spellings[index].run(spelling.as_bytes()).ok_or_else(wrong)?; copies]);
            }
            claim.reading.checks.push(Check::Are { field: slot(index), values });
            claim.shown.insert(field.name.clone(), found);
        }
        Ok(claim)
    }

    /// Checks the limits that hold whatever the pages' lengths, with room for the checks that show fields.
    pub(super) fn validate(&self) -> Result<(), ReadingError> {
        let most_pages: Vec<usize> = self.shape.requests.iter().map(|request| request.most_pages).collect();
        let mut reading = self.reading(&most_pages);
        let shown = self.shape.fields.iter().enumerate().filter(|(_, field)| field.show);
        reading.checks.extend(shown.map(|(index, _)| Check::Are { field: slot(index), values: Vec::new() }));
        let pages = vec![Vec::new(); reading.readers.len()];
        blindnotary_zk::relation::Relation::new().read(reading, pages)
    }

    /// The reading, without the checks that show fields.
    fn reading(&self, counts: &[usize]) -> Reading {
        let shape = &self.shape;
        let readers =
            self.readers.iter().zip(counts).flat_map(|(reader, &count)| vec![reader.clone(); count]);
        let readers = readers.chain(vec![GRAMMAR.clone(); counts.iter().sum()]).collect();
        let mut reading = Reading { readers, fields: Vec::new(), most_picks: 0, checks: Vec::new() };
        for (index, field) in shape.fields.iter().enumerate() {
            let values = match &field.home {
                Home::Requests(requests) => {
                    let pages: usize = requests.iter().map(|&request| counts[request]).sum();
                    reading.checks.extend((pages > 1).then_some(Check::Same(slot(index), slot(index))));
                    pages..=pages
                }
                Home::List(list) => match (shape.lists[*list].take, shape.lists[*list].most) {
                    (Take::Some, most) => 1..=most,
                    (Take::All(End::FewerThan(size)), most) => 0..=most.min(size - 1),
                    (Take::All(_), most) => 0..=most,
                },
            };
            reading.fields.push(Room { width: field.longest, values });
            reading.checks.extend(test(field, slot(index)));
        }
        for (index, (list, tally)) in shape.lists.iter().zip(&self.tallies).enumerate() {
            if list.take == Take::Some || shape.skips(index) {
                reading.most_picks += list.most;
            }
            reading.checks.extend(list.distinct.map(slot).map(Check::Distinct));
            match *tally {
                None => {}
                Some(Tally::Every { most, .. }) => reading.fields.push(Room { width: 1, values: 0..=most }),
                Some(Tally::MinusOne(field)) => {
                    reading.fields.push(Room { width: 2, values: 1..=1 + MAX_COUNTED });
                    reading.checks.push(Check::Amounts { field, decimals: 0, each: UNBOUNDED, total: 0..=0 });
                }
            }
        }
        reading
    }
}

const UNBOUNDED: std::ops::RangeInclusive<i128> = i128::MIN..=i128::MAX;

fn slot(index: usize) -> reading::Field {
    reading::Field(index as u8)
}

/// The check for a field's tests, if it has any.
fn test(declared: &Field, field: reading::Field) -> Option<Check> {
    let date = |date: &jiff::civil::Date| reading::Date {
        year: date.year().unsigned_abs(),
        month: date.month().unsigned_abs(),
        day: date.day().unsigned_abs(),
    };
    let alternatives = |word: &Word| {
        let alternative = if word.is_prefix { Alternative::Prefix } else { Alternative::Exactly };
        spellings(&word.text).into_iter().map(String::into_bytes).map(alternative)
    };
    match &declared.kind {
        Kind::Word { take, .. } if !take.is_empty() => {
            Some(Check::OneOf { field, alternatives: take.iter().flat_map(alternatives).collect() })
        }
        Kind::Date { within, .. } => {
            Some(Check::Dates { field, within: date(within.start())..=date(within.end()) })
        }
        Kind::Amount { like, each, total } if *each != UNBOUNDED || *total != UNBOUNDED => {
            Some(Check::Amounts { field, decimals: like.decimals, each: each.clone(), total: total.clone() })
        }
        _ => None,
    }
}
