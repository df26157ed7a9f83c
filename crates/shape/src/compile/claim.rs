//! The public claim about some pages: their readers, and the room and the checks for each field.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_zk::relation::reading::{self, Check, MAX_COUNT, Reading, ReadingError, Room};

use super::layout::{Per, Rereading};
use super::machine::Out;
use super::{Compiled, json, lone, slot, spelling};
use crate::head::public_values;
use crate::language::{End, Field, Home, Kind, Take};
use crate::like::DateLike;
use crate::{Edition, Escapes, Fields, Found, Header, Page, Pages, Pick, Shape, outline};

/// What a proof states of the shown fields: by their names, each value as the page spells it.
pub type Shown = BTreeMap<String, Vec<String>>;

/// What a proof about some pages claims. It depends on the shape, the public headers and what is shown.
#[derive(Clone, Debug)]
pub struct Claim {
    /// For `Relation::read`, with [`Compiled::texts`] as its pages.
    pub reading: Reading,
    /// What the shown fields' spellings mean.
    pub shown: Fields,
}

/// Why a proof's public statements can't be of this shape.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClaimError {
    /// A request has no page, or more than it may.
    #[error("the numbers of pages don't fit the shape")]
    Pages,
    /// A page's public headers are those of no head.
    #[error("the headers for framing and age are malformed")]
    Headers,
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

    /// The claim that pages with these [public headers](crate::public_headers) meet the shape, and have the
    /// shown values. `headers` has those of each page of each request. Dates are tested
    /// [as of](Shape::as_of) the session's time.
    pub fn claim(
        &self,
        headers: &[Vec<Vec<Header>>],
        shown: &Shown,
        session_ms: u64,
    ) -> Result<Claim, ClaimError> {
        let counts = &Vec::from_iter(headers.iter().map(Vec::len));
        if !self.shape.allows(counts) {
            return Err(ClaimError::Pages);
        }
        let shape = self.shape.as_of(session_ms);
        let to_show = || shape.fields.iter().enumerate().filter(|(_, field)| field.show);
        if !to_show().map(|(_, field)| &field.name).eq(shown.keys()) {
            return Err(ClaimError::Fields);
        }
        let mut claim = Claim { reading: self.reading(&shape, counts), shown: Fields::new() };
        let values: Option<Vec<_>> = headers.iter().flatten().map(|headers| public_values(headers)).collect();
        self.add_headers(&mut claim.reading, values.ok_or(ClaimError::Headers)?.concat());
        for (((index, field), spellings), machine) in to_show().zip(shown.values()).zip(&self.spellings) {
            let wrong = || ClaimError::Values(field.name.clone());
            let room = &claim.reading.fields[index].values;
            let copies = if let Home::Requests(_) = field.home { *room.end() } else { 1 };
            if !room.contains(&(copies * spellings.len())) {
                return Err(wrong());
            }
            let mut found = Vec::new();
            let mut values = Vec::new();
            for spelling in spellings {
                let text = field.escapes.unclosed(spelling);
                let read = field.read(spelling, field.escapes).ok();
                let read = read.filter(|it| field.means_one_thing(it)).ok_or_else(wrong)?;
                found.push(Found { spelling: text.to_owned(), ..read });
                let mut value =
                    field.escapes.bytes(text).and_then(|it| machine.run(&it)).ok_or_else(wrong)?;
                // In any other slot, a backslash's byte is a part of the value.
                let keeps_escapes = spelling::of_escapes(field) == Out::Copy;
                value.resize(field.escapes.width(spelling), if keeps_escapes { b'\\' } else { 0 });
                if keeps_escapes
                    && field.is_in_string
                    && matches!(field.escapes, Escapes::Json | Escapes::JsonTwice)
                {
                    json::mark_escapes(&mut value);
                }
                values.extend(vec![value; copies]);
            }
            claim.reading.checks.push(match field.is_in_string {
                true => Check::Spell { field: slot(index), values },
                false => Check::Are { field: slot(index), values },
            });
            claim.shown.insert(field.name.clone(), found);
        }
        Ok(claim)
    }

    /// Adds to `claim` that one more text, such as a request's hole, is the value of the id `name`. That text
    /// follows those that the claim had. In a list, every taken row must have that value.
    pub fn tie(&self, claim: &mut Claim, name: &str, escapes: Escapes) -> Result<(), ClaimError> {
        let mut fields = self.shape.fields.iter().enumerate();
        let (index, id) = fields
            .find(|(_, it)| it.name == name && matches!(it.kind, Kind::Id))
            .ok_or(ClaimError::Fields)?;
        let field = slot(claim.reading.fields.len());
        claim.reading.readers.push(lone(id, escapes, field).expect("an id's reader is small"));
        claim.reading.fields.push(Room { width: id.longest, values: 1..=1 });
        claim.reading.checks.push(Check::Same(slot(index), field));
        Ok(())
    }

    /// The texts that a claim's reading takes: all bodies, the copies of those that it reads again, all
    /// heads, and then the cursors that it follows.
    pub fn texts<T: Clone>(&self, pages: Vec<Vec<Page<T>>>) -> Vec<T> {
        let copies = self
            .layout
            .copies
            .iter()
            .flat_map(|copy| &pages[copy.request])
            .map(|page| page.body.clone())
            .collect();
        let [mut bodies, mut heads, mut cursors] = [const { Vec::new() }; 3];
        for (pages, reader) in pages.into_iter().zip(&self.cursors) {
            for (index, page) in pages.into_iter().enumerate() {
                bodies.push(page.body);
                heads.push(page.head);
                cursors.extend((index > 0 && reader.is_some()).then_some(page.cursor));
            }
        }
        [bodies, copies, heads, cursors].into_iter().flatten().collect()
    }

    /// The picks of a proof: those with which the pages were [read](crate::Shape::read), and those in their copies.
    /// An outline's reader needs others in place of its rows'.
    pub fn picks(&self, pages: &Pages, picks: &[Pick]) -> Vec<Pick> {
        let counts = Vec::from_iter(pages.iter().map(Vec::len));
        let picked = BTreeSet::from_iter(picks);
        let mut all = picks.to_vec();
        for (request, outline) in self.shape.outlines() {
            for (page, text) in (counts[..request].iter().sum()..).zip(&pages[request]) {
                let is_taken = |offset: usize| picked.contains(&Pick { page, offset });
                let reader = (&self.bodies[request], &self.layout);
                let own = outline::reader::picks((&self.shape, outline), reader, text.body, is_taken);
                all.retain(|pick| pick.page != page);
                all.extend(own.into_iter().map(|offset| Pick { page, offset }));
            }
        }
        for (copy, [first, first_copy]) in self.copies(&counts) {
            for (index, page) in pages[copy.request].iter().enumerate() {
                let is_picked = |offset: usize| picked.contains(&Pick { page: first + index, offset });
                let values = self.bodies[copy.request].locate(page.body, is_picked).into_iter().flatten();
                let values = values.filter(|(field, ..)| copy.pairs.iter().any(|pair| pair.0 == *field));
                all.extend(values.map(|(_, offset, _)| Pick { page: first_copy + index, offset }));
            }
        }
        all
    }

    /// Each further reader, with the indices among the texts of its request's first body and of that one's copy.
    fn copies(&self, counts: &[usize]) -> impl Iterator<Item = (&Rereading, [usize; 2])> {
        self.layout.copies.iter().scan(counts.iter().sum(), |next: &mut usize, copy| {
            let first_copy = std::mem::replace(next, *next + counts[copy.request]);
            Some((copy, [counts[..copy.request].iter().sum(), first_copy]))
        })
    }

    /// Gives the copies of bodies their readers, and ties their picks to the bodies' values.
    fn add_copies(&self, reading: &mut Reading, counts: &[usize]) {
        for (copy, pages) in self.copies(counts) {
            reading.readers[pages[1]..][..counts[copy.request]].fill(copy.reader.clone());
            let pages = pages.map(|index| index as u8);
            reading.checks.extend(copy.pairs.iter().map(|&(field, twin)| Check::Twinned {
                field,
                twin,
                pages,
            }));
        }
        // A borrower seldom needs them all, so a shape isn't refused for want of these picks.
        let pairs = self.layout.copies.iter().flat_map(|copy| &copy.pairs);
        let twins = BTreeSet::from_iter(pairs.map(|(_, twin)| usize::from(twin.0)));
        let picks: usize = twins.into_iter().map(|twin| reading.fields[twin].values.end()).sum();
        let picks = picks + self.shape.frozen().map(|it| it.picks_in_copies(&self.shape)).sum::<usize>();
        reading.most_picks += picks.min(MAX_COUNT.saturating_sub(reading.most_picks));
    }

    /// Checks the limits that hold whatever the pages' lengths, with room for the checks that show fields.
    pub(super) fn validate(&self) -> Result<(), ReadingError> {
        let most_pages: Vec<usize> = self.shape.requests.iter().map(|request| request.most_pages).collect();
        let mut reading = self.reading(&self.shape, &most_pages);
        self.add_headers(&mut reading, Vec::new());
        let shown = self.shape.fields.iter().enumerate().filter(|(_, field)| field.show);
        reading.checks.extend(shown.map(|(index, _)| Check::Are { field: slot(index), values: Vec::new() }));
        let pages = vec![Vec::new(); reading.readers.len()];
        blindnotary_zk::relation::Relation::new().read(reading, pages)
    }

    fn add_headers(&self, reading: &mut Reading, values: Vec<Vec<u8>>) {
        let width = values.iter().map(Vec::len).max().unwrap_or(0);
        reading.fields.push(Room { width, values: values.len()..=values.len() });
        reading.checks.push(Check::Are { field: self.layout.next(), values });
    }

    /// The reading, without the public headers and the checks that show fields.
    fn reading(&self, shape: &Shape, counts: &[usize]) -> Reading {
        let page = |at: usize| Page {
            head: self.heads.get(at),
            body: self.bodies.get(at),
            cursor: self.cursors[at].as_ref(),
        };
        let readers =
            self.texts(counts.iter().enumerate().map(|(at, &count)| vec![page(at); count]).collect());
        let readers = readers.into_iter().flatten().cloned().collect();
        let mut reading =
            Reading { readers, fields: Vec::new(), most_picks: 0, checks: self.layout.checks.clone() };
        for (index, field) in shape.fields.iter().enumerate() {
            let values = match &field.home {
                Home::Requests(requests) => {
                    let pages: usize = requests.iter().map(|&request| counts[request]).sum();
                    let needs_check = pages > 1 && !field.show;
                    reading.checks.extend(needs_check.then_some(Check::Same(slot(index), slot(index))));
                    pages..=pages
                }
                Home::List(list) => {
                    reading.checks.extend(field.is_link.then_some(Check::Same(slot(index), slot(index))));
                    Per::Row(*list).times(shape, counts)
                }
            };
            reading.fields.push(Room { width: if field.is_copied() { field.longest } else { 0 }, values });
            reading.checks.extend(test(field, slot(index)));
        }
        let links = Vec::from_iter(shape.links().map(slot));
        reading.checks.extend(
            links.windows(2).filter_map(<[_]>::as_array).map(|&[one, other]| Check::Same(one, other)),
        );
        if shape.edition > Edition::V5 {
            let (needs_digit, digits_vary) = (shape.link_needs_digit(), shape.link_may_be_shared());
            reading.checks.extend(links.first().map(|&field| Check::Unmasked {
                field,
                needs_digit,
                digits_vary,
            }));
        }
        reading.fields.extend(self.layout.rooms(shape, counts));
        for (request, count) in shape.requests.iter().zip(counts) {
            reading.most_picks += count * request.body.picks();
        }
        for (index, list) in shape.lists.iter().enumerate() {
            let per = shape.owner(Some(index)).map_or(Per::Page(list.request), Per::Row);
            reading.most_picks +=
                list.own_picks.max(list.has_picks().into()) * per.times(shape, counts).end();
            reading.checks.extend(list.distinct.map(slot).map(Check::Distinct));
            if let (Take::All(End::LastFlag(last)), Some(field)) = (list.take, self.layout.counts[index]) {
                let pages = counts[list.request];
                let flags = (1..=pages).map(|page| (last == (page == pages)).to_string().into_bytes());
                reading.checks.push(Check::Are { field, values: flags.collect() });
            }
        }
        if shape.outlines().next().is_some() {
            // How many its reader needs depends on the page, and a spare one costs only a position.
            reading.most_picks = MAX_COUNT;
        }
        self.add_copies(&mut reading, counts);
        reading
    }
}

const UNBOUNDED: std::ops::RangeInclusive<i128> = i128::MIN..=i128::MAX;

/// The check for a field's tests, if it has any that its reader doesn't make.
fn test(declared: &Field, field: reading::Field) -> Option<Check> {
    match &declared.kind {
        Kind::Date { like: like @ DateLike::Calendar(calendar), within } => {
            let (first_year, within) = (calendar.first_year(), like.passing(within));
            let date = |date: &jiff::civil::Date| match u16::try_from(date.year() - first_year) {
                Ok(year) => {
                    reading::Date { year, month: date.month().unsigned_abs(), day: date.day().unsigned_abs() }
                }
                Err(_) => reading::Date { year: 0, month: 0, day: 0 },
            };
            Some(Check::Dates { field, within: date(within.start())..=date(within.end()) })
        }
        Kind::Date { like: DateLike::Epoch(epoch), within } => {
            Some(Check::Amounts { field, decimals: 0, each: epoch.numbers(within), total: UNBOUNDED })
        }
        Kind::Amount { like, each, total } if *each != UNBOUNDED || *total != UNBOUNDED => {
            let (decimals, each, total) = (like.decimals, each.clone(), total.clone());
            Some(if like.has_exponents {
                Check::ScaledAmounts {
                    field,
                    width: declared.longest,
                    decimals,
                    is_cut: like.cuts,
                    each,
                    total,
                }
            } else if like.minds_cut {
                Check::CutAmounts { field, decimals, each, total }
            } else {
                Check::Amounts { field, decimals, each, total }
            })
        }
        _ => None,
    }
}
