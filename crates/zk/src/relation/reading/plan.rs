//! A reading of certain pages: how it is cut into stretches, and what it commits. All of it is public.

use std::fmt;
use std::ops::Range;

use super::machine::{Machine, SYMBOL_BITS};
use super::rules::Rule;
use super::slot::{Slot, slot_bits};
use super::{Field, MAX_TEXT, Pick, Reading, ReadingError, distinct};
use crate::relation::Plain;
use crate::relation::algebra::{Bit, Ring};
use crate::relation::total::Counter;

/// The lengths that a stretch may have.
const STRETCH_LENS: [usize; 7] = [1, 2, 4, 8, 16, 32, 64];

/// The most bits that the slots' rules may commit. They take 3.4 MB of proof.
const MAX_HINTS: usize = 1 << 21;

/// The *text* is the pages end to end, each followed by end symbols that fill its last stretch.
pub struct Plan {
    pub reading: Reading,
    pub pages: Vec<Page>,
    pub machine: Machine,
    /// The symbols in a stretch.
    pub stretch_len: usize,
    /// How many hints and constraints come before each of the slots' rules, and then after the last.
    counts: Vec<Counter>,
}

pub struct Page {
    pub bytes: Vec<Plain>,
    pub stretches: Range<usize>,
    /// The states before its first stretch, and after its last.
    pub ends: [u32; 2],
}

impl Plan {
    pub fn new(reading: Reading, pages: Vec<Vec<Plain>>) -> Result<Self, ReadingError> {
        reading.validate()?;
        if pages.len() != reading.readers.len() {
            return Err(ReadingError::Pages);
        }
        ReadingError::limit("bytes of pages", pages.iter().map(Vec::len).sum(), MAX_TEXT)?;
        let readers = reading.different_readers();
        let machine = Machine::of(&readers);

        // Longer stretches commit fewer states, but each place in them has messages of its own.
        let committed_bits = |&len: &usize| {
            let stretches: usize = pages.iter().map(|page| page.len() / len + 1).sum();
            let elements: usize = place_lens(bits_for(stretches)).sum();
            stretches * bits_for(machine.graph.states()) + len * 128 * (1 + elements)
        };
        let stretch_len = STRETCH_LENS.into_iter().min_by_key(committed_bits).expect("the list isn't empty");

        let mut next = 0;
        let pages = pages.into_iter().zip(&reading.readers).map(|(bytes, reader)| {
            let start = machine.starts[readers.iter().take_while(|&&other| other != reader).count()];
            let stretches = next..next + bytes.len() / stretch_len + 1;
            next = stretches.end;
            Page { bytes, stretches, ends: [start, start + reader.done()] }
        });
        let mut plan = Self { pages: pages.collect(), reading, machine, stretch_len, counts: Vec::new() };
        let mut counter = Counter::default();
        let mut counts = vec![counter];
        for rule in Rule::all(&plan) {
            rule.constrain(&plan, &|_| Bit(false), &mut counter);
            ReadingError::limit("bits to check values", counter.hints, MAX_HINTS)?;
            counts.push(counter);
        }
        plan.counts = counts;
        Ok(plan)
    }

    pub fn stretches(&self) -> usize {
        self.pages.last().map_or(0, |page| page.stretches.end)
    }

    /// The symbols in the text.
    pub fn len(&self) -> usize {
        self.stretch_len * self.stretches()
    }

    pub fn stretch_bits(&self) -> usize {
        bits_for(self.stretches())
    }

    pub fn position_bits(&self) -> usize {
        bits_for(self.len())
    }

    pub fn state_bits(&self) -> usize {
        bits_for(self.machine.graph.states())
    }

    /// For each position, its byte, or `None` for an end symbol.
    pub fn text(&self) -> impl Iterator<Item = Option<Plain>> {
        self.pages.iter().flat_map(|page| {
            (0..self.stretch_len * page.stretches.len()).map(|offset| page.bytes.get(offset).copied())
        })
    }

    pub fn position_of(&self, pick: Pick) -> Option<usize> {
        let page = self.pages.get(pick.page).filter(|page| pick.offset < page.bytes.len())?;
        Some(self.stretch_len * page.stretches.start + pick.offset)
    }

    // The committed bits are the states, the picks, the slots and the rules' hints, in that order.

    /// The bits of the state before `stretch`, or after the page if that is its end. Only those within a
    /// page are committed.
    pub fn state<R: Ring>(
        &self,
        page: usize,
        stretch: usize,
        bit: &impl Fn(usize) -> R,
    ) -> impl DoubleEndedIterator<Item = R> {
        let Page { stretches, ends, .. } = &self.pages[page];
        let known =
            [stretches.start, stretches.end].iter().position(|&end| end == stretch).map(|at| ends[at]);
        let bits = self.state_bits();
        (0..bits).map(move |place| match known {
            Some(state) => R::bit(state >> place & 1 == 1),
            None => bit(bits * (stretch - page - 1) + place),
        })
    }

    /// Each stretch's page, and its own number.
    pub fn pages_and_stretches(&self) -> impl Iterator<Item = (usize, usize)> {
        self.pages
            .iter()
            .enumerate()
            .flat_map(|(index, page)| page.stretches.clone().map(move |at| (index, at)))
    }

    /// Where a pick's position is committed.
    pub fn pick(&self, pick: usize) -> Range<usize> {
        let first = (self.stretches() - self.pages.len()) * self.state_bits() + pick * self.position_bits();
        first..first + self.position_bits()
    }

    fn first_slot(&self, field: usize) -> usize {
        let before = self.reading.fields[..field].iter();
        let before = before.map(|room| room.slots() * slot_bits(self.position_bits(), room.width));
        self.pick(self.reading.most_picks).start + before.sum::<usize>()
    }

    pub fn slots<R: Ring>(&self, field: Field, bit: &impl Fn(usize) -> R) -> impl Iterator<Item = Slot<R>> {
        self.slots_cut_to(self.reading.fields[field.index()].width, field, bit)
    }

    /// The slots with only their positions and first flags, since the verifier pays for each bit it reads.
    pub fn heads<R: Ring>(&self, field: Field, bit: &impl Fn(usize) -> R) -> impl Iterator<Item = Slot<R>> {
        self.slots_cut_to(0, field, bit)
    }

    fn slots_cut_to<R: Ring>(
        &self,
        width: usize,
        field: Field,
        bit: &impl Fn(usize) -> R,
    ) -> impl Iterator<Item = Slot<R>> {
        let room = &self.reading.fields[field.index()];
        let starts = (self.first_slot(field.index())..).step_by(slot_bits(self.position_bits(), room.width));
        starts.take(room.slots()).map(move |mut next| {
            Slot::read(self.position_bits(), width, || {
                next += 1;
                bit(next - 1)
            })
        })
    }

    pub fn fields(&self) -> impl Iterator<Item = Field> + use<> {
        (0..self.reading.fields.len() as u8).map(Field)
    }

    pub fn first_hint(&self) -> usize {
        self.first_slot(self.reading.fields.len())
    }

    pub fn committed_bits(&self) -> usize {
        self.first_hint() + self.counts.last().map_or(0, |all| all.hints)
    }

    /// Each rule, and how much the rules before it take.
    pub fn rules(&self) -> impl Iterator<Item = (Rule, Counter)> {
        Rule::all(self).zip(self.counts.iter().copied())
    }

    /// Where the hints of the check with this index are committed. The checks' rules are the last.
    pub fn hints_of(&self, check: usize) -> Range<usize> {
        let rule = self.counts.len() - self.reading.checks.len() + check;
        self.first_hint() + self.counts[rule - 1].hints..self.first_hint() + self.counts[rule].hints
    }

    /// The highest degree of its constraints, if that is above the 9 of the slots' rules.
    pub fn degree(&self) -> usize {
        (self.position_bits() + 1).max(self.state_bits()).max(distinct::degree(self))
    }

    /// The number of field elements in each message. A challenge follows each.
    pub fn message_lens(&self) -> Vec<usize> {
        let places = (0..self.stretch_len).flat_map(|_| place_lens(self.stretch_bits()));
        let last = std::iter::repeat_n(2, self.state_bits() + SYMBOL_BITS);
        [self.stretch_len + distinct::groups(self)].into_iter().chain(places).chain(last).collect()
    }

    /// Appends a prefix-free encoding of the reading. `plain` appends one byte of a page.
    pub fn encode(&self, out: &mut Vec<u8>, plain: impl Fn(&mut Vec<u8>, &Plain)) {
        let Reading { readers, fields, most_picks, checks } = &self.reading;
        out.extend([readers.len(), fields.len(), *most_picks, checks.len()].map(|count| count as u8));
        for room in fields {
            let numbers = [room.width, *room.values.start(), room.slots()];
            out.extend(numbers.map(|number| (number as u16).to_le_bytes()).as_flattened());
        }
        checks.iter().for_each(|check| check.encode(out));
        for (reader, page) in readers.iter().zip(&self.pages) {
            out.extend(reader.digest());
            out.extend((page.bytes.len() as u64).to_le_bytes());
            page.bytes.iter().for_each(|byte| plain(out, byte));
        }
    }
}

impl fmt::Debug for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} of {} symbols", self.reading, self.len())
    }
}

/// The messages for one place in a stretch: a sumcheck over symbols, one over stretches, and their closing.
fn place_lens(stretch_bits: usize) -> impl Iterator<Item = usize> {
    std::iter::repeat_n(2, SYMBOL_BITS).chain(std::iter::repeat_n(3, stretch_bits + 1))
}

/// How many bits number `count` things.
fn bits_for(count: usize) -> usize {
    count.next_power_of_two().ilog2() as usize
}
