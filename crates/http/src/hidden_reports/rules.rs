//! What the stored readers are built from.

use std::{
    collections::{BTreeSet, HashMap},
    fs::File,
    io::Write,
};

use blindnotary_zk::relation::{
    Automaton, Shape,
    reading::{Label, Reader},
};

use flate2::{Compression, write::GzEncoder};

use crate::{
    caches::{COUNTERS, ORDERS, VERDICTS, is_report},
    reports::{ALL_FORWARDED, NO_HIT, OWN_SYNTAX, by_own_syntax},
};

fn build(is_storable: bool) -> Reader {
    let lines = Lines::new(is_storable);
    let reader = Reader::explore(
        kind,
        (At::Name(0), Verdict::Missing),
        |&state, byte, is_picked| {
            if is_picked { None } else { Some((lines.step(state, byte)?, Label::None)) }
        },
        |&(at, verdict)| {
            (matches!(at, At::Name(0) | At::AfterReport) && verdict != Verdict::Owed).then_some(Label::None)
        },
    );
    reader.expect("it has few states")
}

/// A byte that every name and every report treats like `byte`.
fn kind(byte: u8) -> u8 {
    match byte {
        b'C' | b'0' | b'5' | b'\t' | b'\n' | b'\r' | b' ' | b',' | b'-' | b':' | b';' | b'=' | b'?' => byte,
        b'1'..=b'9' => b'1',
        _ if byte.is_ascii_alphabetic() => byte.to_ascii_lowercase(),
        _ => 0,
    }
}

/// Whether a header has come that gives a cache's verdict. Some reports count only if none does.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Verdict {
    Missing,
    Owed,
    Given,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum At {
    /// With an index into [`Lines::names`].
    Name(usize),
    /// Before a value, with an index into [`Lines::values`].
    Blanks(usize),
    /// In a value, with its automaton's state.
    Value(usize, usize),
    /// In a line of which nothing more matters.
    Free,
    /// At the start of a line that may not be a fold.
    AfterReport,
}

/// What a value must be.
#[derive(PartialEq)]
struct Value {
    automaton: Automaton,
    /// Whether it may be anything if some header gives a verdict.
    yields: bool,
    may_fold: bool,
}

/// The start of a header's name, as far as it matters.
struct Name {
    next: HashMap<u8, usize>,
    /// If the name ends here: an index into [`Lines::values`], and what the header means for the verdict.
    value: usize,
    verdict: Verdict,
}

struct Lines {
    names: Vec<Name>,
    values: Vec<Value>,
}

impl Lines {
    fn new(is_storable: bool) -> Self {
        // A line feed stands for a name's start.
        let whole = OWN_SYNTAX.iter().map(|(name, _)| format!("\n{name}"));
        let ends = [&COUNTERS[..], &VERDICTS, &ORDERS, &["lookup", "date", "time"]].concat();
        let words = Vec::from_iter(whole.chain(ends.into_iter().map(String::from)));
        let starts = BTreeSet::from_iter(words.iter().flat_map(|it| (0..=it.len()).map(|len| &it[..len])));
        let kinds = BTreeSet::from_iter((0..=u8::MAX).map(kind));
        let other = no_lone_word();

        // A name is known by its longest end that starts a word, and by whether it has had `cache`.
        let mut known = vec![("\n", false)];
        let mut lines = Self { names: Vec::new(), values: Vec::new() };
        while let Some(&(tail, has_cache)) = known.get(lines.names.len()) {
            let next = HashMap::from_iter(kinds.iter().map(|&byte| {
                let text = format!("{tail}{}", char::from(byte.to_ascii_lowercase()));
                let tail = (0..text.len()).find_map(|at| starts.get(&text[at..])).map_or("", |tail| tail);
                (byte, index_in(&mut known, (tail, has_cache || tail.ends_with("cache"))))
            }));
            let alike = format!("{} {tail}", if has_cache { "cache" } else { "" });
            let (value, verdict) = judge(tail.strip_prefix('\n').unwrap_or(&alike), is_storable, &other);
            lines.names.push(Name { next, value: index_in(&mut lines.values, value), verdict });
        }
        lines
    }

    fn step(&self, (at, verdict): (At, Verdict), byte: u8) -> Option<(At, Verdict)> {
        Some(match (at, byte) {
            (At::AfterReport, b' ' | b'\t') => return None,
            (_, b'\r') | (At::Name(_) | At::Blanks(_), b' ' | b'\t') => (at, verdict),
            (At::AfterReport, _) => self.step((At::Name(0), verdict), byte)?,
            (At::Name(_) | At::Free, b'\n') => (At::Name(0), verdict),
            (At::Name(name), b':') => {
                (At::Blanks(self.names[name].value), verdict.max(self.names[name].verdict))
            }
            (At::Name(name), _) => (At::Name(self.names[name].next[&kind(byte)]), verdict),
            (At::Free, _) => (at, verdict),
            (At::Blanks(index), _) => self.step((At::Value(index, 0), verdict), byte)?,
            (At::Value(index, state), _) => {
                let Value { automaton, yields, may_fold } = &self.values[index];
                let next = match byte {
                    b'\n' => automaton.accepts(state).then_some(if *may_fold {
                        At::Name(0)
                    } else {
                        At::AfterReport
                    }),
                    _ => automaton.step(state, byte).map(|state| At::Value(index, state)),
                };
                match next {
                    None if *yields => self.step((At::Free, verdict.max(Verdict::Owed)), byte)?,
                    next => (next?, verdict),
                }
            }
        })
    }
}

/// How a header with this name in lower case is read. `other` is the shape of one that is no report.
fn judge(name: &str, is_storable: bool, other: &Shape) -> (Value, Verdict) {
    let is_verdict = is_report(name, &VERDICTS);
    let report = match by_own_syntax(name) {
        None if is_report(name, &COUNTERS) || (is_verdict && is_storable) => Some(&*ALL_FORWARDED),
        None if is_report(name, &[""]) => Some(&*NO_HIT),
        own => own,
    };
    let verdict = match () {
        _ if is_verdict => Verdict::Given,
        _ if is_storable && is_report(name, &["date", "time"]) => Verdict::Owed,
        _ => Verdict::Missing,
    };
    let Shape::Automaton(automaton) = report.unwrap_or(other).clone() else {
        unreachable!("each is an automaton")
    };
    (Value { automaton, yields: is_report(name, &["lookup"]), may_fold: report.is_none() }, verdict)
}

/// Any value but `hit` or `stale`. A cache may call its header anything, and say only that.
fn no_lone_word() -> Shape {
    const WORDS: [&[u8]; 2] = [b"hit", b"stale"];
    let step = |read: &Option<Vec<u8>>, byte: u8| {
        let read = read.as_ref().map(|read| [&read[..], &[byte.to_ascii_lowercase()]].concat());
        Some(read.filter(|read| WORDS.iter().any(|word| word.starts_with(read))))
    };
    let accepts = |read: &Option<Vec<u8>>| read.as_deref().is_none_or(|read| !WORDS.contains(&read));
    Shape::Automaton(Automaton::explore(Some(Vec::new()), step, accepts).expect("it has few states"))
}

fn index_in<T: PartialEq>(known: &mut Vec<T>, item: T) -> usize {
    known.iter().position(|it| *it == item).unwrap_or_else(|| {
        known.push(item);
        known.len() - 1
    })
}

#[test]
fn the_stored_readers_are_those_of_the_rules() {
    for is_storable in [false, true] {
        assert_eq!(*super::reader_of_misses(is_storable), build(is_storable));
    }
}

#[test]
#[ignore = "rewrites the stored readers, which are a part of format 5 and so must never change"]
fn write_the_stored_readers() {
    for (name, is_storable) in [("unstorable", false), ("storable", true)] {
        let path = format!("{}/src/hidden_reports/{name}.gz", env!("CARGO_MANIFEST_DIR"));
        let mut file = GzEncoder::new(File::create(path).unwrap(), Compression::best());
        file.write_all(&build(is_storable).table()).unwrap();
        file.finish().unwrap();
    }
}

#[test]
fn no_report_tells_the_bytes_of_one_kind_apart() {
    for Value { automaton, .. } in Lines::new(true).values {
        let mut states = vec![0];
        let mut seen = BTreeSet::from([0]);
        while let Some(state) = states.pop() {
            for byte in 0..=u8::MAX {
                let next = automaton.step(state, byte);
                assert_eq!(next, automaton.step(state, kind(byte)), "{byte}");
                states.extend(next.filter(|&next| seen.insert(next)));
            }
        }
    }
}
