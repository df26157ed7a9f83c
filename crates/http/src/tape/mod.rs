//! Text that is partly hidden, and the only ways in which a parser may look at it.
//!
//! Prover and verifier run the same parsers. On the prover's tape, looking at a byte discloses
//! it. On the verifier's, a hidden byte answers "not one of those" to every question, and the
//! answer is recorded as a [`Rule`] for the zero-knowledge proof. If that proof passes, every
//! answer was true, so the parser did just what it would have done on the whole text.

mod differences;
mod effort;
#[cfg(test)]
mod guards;

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
};

use blindnotary_zk::relation::Shape;
pub use differences::END_OF_STRING;
use differences::{Claimed, Difference};
pub use effort::Effort;

use crate::error::{Kind, Result};

/// The most shapes that may be required of one text.
const MAX_REQUIRED: usize = 1 << 21;

/// A set of ASCII bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Set(u128);

impl Set {
    /// The set of these bytes.
    pub const fn of(bytes: &[u8]) -> Self {
        match bytes {
            [] => Self(0),
            [first, rest @ ..] => Self(1 << *first).with(Self::of(rest)),
        }
    }

    /// The union.
    pub const fn with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Whether `byte` is a member.
    pub fn contains(self, byte: u8) -> bool {
        byte < 128 && self.0 >> byte & 1 == 1
    }

    /// The members, in order.
    pub fn bytes(self) -> Vec<u8> {
        self.members().collect()
    }

    /// `byte`, which is ASCII, and if `any_case` holds then its other case too.
    pub fn letter(byte: u8, any_case: bool) -> Self {
        if any_case {
            Self::of(&[byte.to_ascii_lowercase(), byte.to_ascii_uppercase()])
        } else {
            Self::of(&[byte])
        }
    }

    /// Its bytes, in order.
    pub fn members(self) -> impl Iterator<Item = u8> {
        let rests = std::iter::successors(Some(self.0), |rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as u8)
    }

    fn includes(self, other: Self) -> bool {
        self.with(other) == self
    }
}

/// The bytes that mean something inside a JSON string.
pub const QUOTING: Set = Set::of(b"\"\\");

/// What must be proved about a hidden byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Rule {
    /// It is none of these.
    Without(Set),
    /// It is part of a run that stays inside a JSON string.
    JsonString {
        /// Whether it starts the run.
        first: bool,
    },
    /// It is part of the number that meets the threshold with this index.
    Threshold(usize),
}

/// A byte's state: [`SHOWN`], [`FREE`], or the index of its rule.
pub type Mark = u16;
/// Disclosed.
pub const SHOWN: Mark = 0;
/// Hidden, with nothing to prove.
pub const FREE: Mark = 1;

/// Text with a mark for each byte.
pub struct Tape<'a> {
    /// The verifier has zeros for hidden bytes.
    bytes: &'a [u8],
    /// Empty if every byte is shown.
    marks: Vec<Mark>,
    rules: Rules,
    /// Whether this is the prover's tape, which discloses on demand.
    planning: bool,
    /// What must be proved besides the rules.
    required: Vec<Requirement>,
    differences: HashMap<Difference, Claimed>,
    /// The start and the end of each value that a selector compared with a constant.
    tested: BTreeSet<(usize, usize)>,
    /// The same for each value whose hidden bytes decide the outcome of a test.
    probed: BTreeSet<(usize, usize)>,
    effort: Effort,
}

/// A shape that the bytes of some ranges, joined, must be proved to have. Some of them are hidden.
pub type Requirement = (Vec<Range<usize>>, Shape);

/// The rules that marks stand for.
#[derive(Clone)]
struct Rules {
    by_mark: Vec<Rule>,
    marks: HashMap<Rule, Mark>,
    /// The last answers of [`Rules::excluding`], newest first. A parser asks a few things over and over.
    recent: [(Mark, Set, Option<Mark>); 8],
}

/// The marks of [`Rule::JsonString`], for a run's first byte and for the others.
const STRING_FIRST: Mark = 2;
const STRING_LATER: Mark = 3;

impl Default for Rules {
    fn default() -> Self {
        let none = Set::default();
        let [first, later] = [true, false].map(|first| Rule::JsonString { first });
        let by_mark = vec![Rule::Without(none), Rule::Without(none), first, later];
        Self { by_mark, marks: HashMap::new(), recent: [(FREE, none, Some(FREE)); 8] }
    }
}

impl Rules {
    fn mark(&mut self, rule: Rule) -> Option<Mark> {
        let next = Mark::try_from(self.by_mark.len()).ok()?;
        Some(*self.marks.entry(rule).or_insert_with(|| {
            self.by_mark.push(rule);
            next
        }))
    }

    /// The mark that implies both `mark` and "none of `set`", if one can.
    fn excluding(&mut self, mark: Mark, set: Set) -> Option<Mark> {
        if let Some(&(.., stricter)) = self.recent.iter().find(|recent| recent.0 == mark && recent.1 == set) {
            return stricter;
        }
        let stricter = match self.by_mark[usize::from(mark)] {
            Rule::Without(old) => self.mark(Rule::Without(old.with(set))),
            Rule::JsonString { .. } if set.includes(QUOTING) => self.mark(Rule::Without(set)),
            Rule::JsonString { .. } => None,
            Rule::Threshold(_) => spares_numbers(set).then_some(mark),
        };
        self.recent.rotate_right(1);
        self.recent[0] = (mark, set, stricter);
        stricter
    }
}

fn spares_numbers(set: Set) -> bool {
    set.0 & const { Set::of(b"-.0123456789").0 } == 0
}

impl<'a> Tape<'a> {
    /// Text that is disclosed whole.
    pub fn open(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            marks: Vec::new(),
            rules: Rules::default(),
            planning: false,
            required: Vec::new(),
            differences: HashMap::new(),
            tested: BTreeSet::new(),
            probed: BTreeSet::new(),
            effort: Effort::default(),
        }
    }

    /// The prover's tape: all hidden until a parser looks.
    pub fn planning(bytes: &'a [u8]) -> Self {
        Self { marks: vec![FREE; bytes.len()], planning: true, ..Self::open(bytes) }
    }

    /// The verifier's tape.
    pub fn hiding(bytes: &'a [u8], hidden: &[Range<usize>]) -> Self {
        let mut marks = vec![SHOWN; if hidden.is_empty() { 0 } else { bytes.len() }];
        for range in hidden {
            marks[range.clone()].fill(FREE);
        }
        Self { marks, ..Self::open(bytes) }
    }

    /// This tape as the beginning of `bytes`, of which the rest is disclosed.
    pub fn followed_by_shown(mut self, bytes: &'a [u8]) -> Self {
        self.marks.resize(bytes.len(), SHOWN);
        Self { bytes, ..self }
    }

    /// How many bytes there are, hidden ones included.
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Whether there are no bytes.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// The text, with whatever this side has for its hidden bytes. Not for parsers.
    pub fn bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// The state of the byte at `at`.
    pub fn mark(&self, at: usize) -> Mark {
        self.marks.get(at).copied().unwrap_or(SHOWN)
    }

    /// The rule of a mark other than [`SHOWN`].
    pub fn rule(&self, mark: Mark) -> Rule {
        self.rules.by_mark[usize::from(mark)]
    }

    /// The bytes of `range`, which must be disclosed.
    pub fn show(&mut self, range: Range<usize>) -> Result<&'a [u8]> {
        if self.planning {
            self.marks[range.clone()].fill(SHOWN);
        } else {
            Kind::Disclosure.unless(self.is_shown(range.clone()), HIDES_TOO_MUCH)?;
        }
        Ok(&self.bytes[range])
    }

    /// The byte at `at`, which must be disclosed. `None` past the end.
    pub fn byte(&mut self, at: usize) -> Result<Option<u8>> {
        if at < self.len() { Ok(Some(self.show(at..at + 1)?[0])) } else { Ok(None) }
    }

    /// The byte at `at` if it is in `set`. Any other byte may stay hidden.
    pub fn peek(&mut self, at: usize, set: Set) -> Result<Option<u8>> {
        let Some(&byte) = self.bytes.get(at) else { return Ok(None) };
        if self.mark(at) == SHOWN {
            return Ok(set.contains(byte).then_some(byte));
        }
        Ok((self.within(at..at + 1, set)? == at).then_some(byte))
    }

    /// Whether the byte at `at` is `byte`. Any other may stay hidden, if `byte` is ASCII.
    pub fn is(&mut self, at: usize, byte: u8) -> Result<bool> {
        let found = if byte.is_ascii() { self.peek(at, Set::of(&[byte]))? } else { self.byte(at)? };
        Ok(found == Some(byte))
    }

    /// Whether `text` stands at `at`. Only the part that matches is disclosed.
    pub fn has(&mut self, at: usize, text: &[u8]) -> Result<bool> {
        for (offset, &byte) in text.iter().enumerate() {
            if !self.is(at + offset, byte)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The first position from `at` on whose byte is in `set`, or the end. What lies before it
    /// may stay hidden.
    pub fn until(&mut self, at: usize, set: Set) -> Result<usize> {
        self.within(at..self.len(), set)
    }

    /// Like [`Tape::until`], but looks at `range` alone.
    pub fn within(&mut self, range: Range<usize>, set: Set) -> Result<usize> {
        let Range { start: mut at, end } = range;
        while at < end {
            let mark = self.mark(at);
            if mark == SHOWN {
                if set.contains(self.bytes[at]) {
                    return Ok(at);
                }
                at += 1;
                continue;
            }
            let stops = if self.planning { set } else { Set::default() };
            let stricter =
                if stops.contains(self.bytes[at]) { None } else { self.rules.excluding(mark, set) };
            let Some(stricter) = stricter else {
                self.show(at..at + 1)?;
                continue;
            };
            while at < end && self.marks[at] == mark && !stops.contains(self.bytes[at]) {
                self.marks[at] = stricter;
                at += 1;
            }
            // What is left of a string's run becomes a run of its own.
            if matches!(mark, STRING_FIRST | STRING_LATER) && self.mark(at) == STRING_LATER {
                self.marks[at] = STRING_FIRST;
            }
        }
        Ok(end)
    }

    /// Like [`Tape::until`], but gives the bytes on the way, which must be disclosed.
    pub fn word(&mut self, at: usize, set: Set) -> Result<&'a [u8]> {
        let end = self.until(at, set)?;
        self.show(at.min(end)..end)
    }

    /// The first position from `at` on whose byte isn't in `set`.
    pub fn past(&mut self, mut at: usize, set: Set) -> Result<usize> {
        while self.peek(at, set)?.is_some() {
            at += 1;
        }
        Ok(at)
    }

    /// Where `range` ends without its last bytes that are in `set`.
    pub fn trim_end(&mut self, mut range: Range<usize>, set: Set) -> Result<usize> {
        while !range.is_empty() && self.peek(range.end - 1, set)?.is_some() {
            range.end -= 1;
        }
        Ok(range.end)
    }

    /// The position of the quote that ends the JSON string in which `at` lies, or the end. Unlike
    /// [`Tape::until`], this lets the string's escapes stay hidden.
    pub fn string_end(&mut self, mut at: usize) -> Result<usize> {
        let mut in_run = false;
        while at < self.len() {
            let byte = self.bytes[at];
            let mark = self.mark(at);
            // A run starts and ends outside an escape, so an escape isn't hidden by its first half.
            let ends_run = byte == b'"' || (byte == b'\\' && self.mark(at + 1) == SHOWN);
            if mark == SHOWN || (self.planning && ends_run) {
                match self.show(at..at + 1)? {
                    b"\"" => break,
                    b"\\" => at += 2,
                    _ => at += 1,
                }
                in_run = false;
            } else if self.planning {
                at += if byte == b'\\' { 2 } else { 1 };
            } else {
                if matches!(self.rule(mark), Rule::Without(set) if set.includes(QUOTING)) {
                    at += 1;
                    in_run = false;
                    continue;
                }
                let wanted = if in_run { STRING_LATER } else { STRING_FIRST };
                // A number that meets a threshold has neither quotes nor backslashes.
                if !matches!(self.rule(mark), Rule::Threshold(_)) {
                    Kind::Disclosure.unless(mark == FREE || mark == wanted, HIDES_TOO_MUCH)?;
                    self.marks[at] = wanted;
                }
                at += 1;
                in_run = true;
            }
        }
        Ok(at.min(self.len()))
    }

    /// Requires the hidden bytes of `range` to be a number that meets threshold `index`.
    pub fn threshold(&mut self, range: Range<usize>, index: usize) -> Result<()> {
        let mark = self.rules.mark(Rule::Threshold(index));
        for at in range {
            let old = self.mark(at);
            let implied = match self.rule(old) {
                Rule::Without(set) => old != SHOWN && spares_numbers(set),
                Rule::JsonString { .. } => true,
                Rule::Threshold(_) => false,
            };
            self.marks[at] = mark.filter(|_| implied).ok_or_else(|| {
                Kind::Selector.error("the number is partly disclosed, or has another threshold already")
            })?;
        }
        Ok(())
    }

    /// Requires the bytes of `ranges`, joined, to have `shape`. They may stay hidden.
    pub fn require(&mut self, ranges: Vec<Range<usize>>, shape: Shape) -> Result<()> {
        if ranges.iter().all(|range| self.known(range.clone()).is_some()) {
            let problem = "a value lacks the shape that it must be proved to have";
            return Kind::Selector.unless(shape.admits(&self.gather(&ranges)), problem);
        }
        self.required.push((ranges, shape));
        let problem = format_args!("the selectors test more than {MAX_REQUIRED} hidden values");
        Kind::TooLarge.unless(self.required.len() <= MAX_REQUIRED, problem)
    }

    /// What the verifier's [`Tape::require`] left to be proved.
    pub fn required(&self) -> &[Requirement] {
        &self.required
    }

    /// Whether this is the prover's tape, which discloses on demand.
    pub fn is_planning(&self) -> bool {
        self.planning
    }

    /// Whether all of this text was disclosed from the start.
    pub fn is_open(&self) -> bool {
        self.marks.is_empty()
    }

    /// What this side has of the text, as if all of it were disclosed. A verifier has zeros for hidden bytes.
    pub fn as_known(&self) -> Tape<'a> {
        self.open_other(self.bytes)
    }

    /// The bytes of `range` if this side knows them all. Discloses nothing.
    pub fn known(&self, range: Range<usize>) -> Option<&'a [u8]> {
        (self.planning || self.is_shown(range.clone())).then(|| &self.bytes[range])
    }

    /// Whether all of `range` is disclosed so far.
    pub fn is_shown(&self, range: Range<usize>) -> bool {
        self.marks.is_empty() || self.marks[range].iter().fold(SHOWN, |all, &mark| all | mark) == SHOWN
    }

    /// Whether none of `range` is disclosed so far.
    pub fn is_hidden(&self, range: Range<usize>) -> bool {
        range.into_iter().all(|at| self.mark(at) != SHOWN)
    }

    /// Whether nothing is claimed about `range`.
    pub fn is_free(&self, range: Range<usize>) -> bool {
        !self.marks.is_empty() && self.marks[range].iter().fold(0, |any, &mark| any | mark ^ FREE) == 0
    }

    /// The longest runs of hidden bytes, in order.
    pub fn hidden(&self) -> Vec<Range<usize>> {
        let mut start = 0;
        let runs = self.marks.chunk_by(|&a, &b| (a == SHOWN) == (b == SHOWN)).filter_map(|run| {
            start += run.len();
            (run[0] != SHOWN).then_some(start - run.len()..start)
        });
        runs.collect()
    }

    /// The bytes of `pieces`, joined. The verifier gets zeros for hidden ones.
    pub fn gather(&self, pieces: &[Range<usize>]) -> Vec<u8> {
        join(self.bytes, pieces)
    }

    /// Lets `parse` read `pieces` as one text, whose bytes are `gathered`. Some must be hidden.
    pub fn joined<T>(
        &mut self,
        pieces: &[Range<usize>],
        gathered: &[u8],
        parse: impl FnOnce(&mut Tape) -> Result<T>,
    ) -> Result<T> {
        let marks = join(&self.marks, pieces);
        let mut tape =
            Tape { marks, rules: self.rules.clone(), planning: self.planning, ..self.open_other(gathered) };
        let parsed = parse(&mut tape)?;
        let mut marks = tape.marks.as_slice();
        for piece in pieces {
            let (first, rest) = marks.split_at(piece.len());
            self.marks[piece.clone()].copy_from_slice(first);
            marks = rest;
        }
        self.rules = tape.rules;
        let ends = pieces.iter().scan(0, |end, piece| {
            *end += piece.len();
            Some(*end)
        });
        let ends: Vec<usize> = ends.collect();
        for (ranges, shape) in tape.required {
            let scattered = ranges.into_iter().flat_map(|range| scatter(range, pieces, &ends));
            self.required.push((scattered.collect(), shape));
        }
        Ok(parsed)
    }
}

const HIDES_TOO_MUCH: &str = "the proof hides a byte that a verifier must see";

/// Where `range` of the joined `pieces` lies among them. `ends` has where each ends, once joined.
fn scatter(
    range: Range<usize>,
    pieces: &[Range<usize>],
    ends: &[usize],
) -> impl Iterator<Item = Range<usize>> {
    let first = ends.partition_point(|&end| end <= range.start);
    pieces[first..].iter().zip(&ends[first..]).map_while(move |(piece, &end)| {
        let start = end - piece.len();
        let place = |at: usize| piece.start + (at.clamp(start, end) - start);
        (start < range.end).then(|| place(range.start)..place(range.end))
    })
}

fn join<T: Copy>(items: &[T], pieces: &[Range<usize>]) -> Vec<T> {
    let mut joined = Vec::with_capacity(pieces.iter().map(Range::len).sum());
    for piece in pieces {
        joined.extend_from_slice(&items[piece.clone()]);
    }
    joined
}
