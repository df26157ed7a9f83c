//! The shapes of caches' reports that don't say that the page was held.
//!
//! A report in words is matched against phrases, in lower case, with a blank for all punctuation but a comma. Commas
//! part the reports of several caches. A word of holding counts wherever it stands, but for inside a phrase that says
//! that the server was asked, or in the one name after such a phrase and `from`.

use std::{cell::Cell, collections::BTreeSet, hash::Hash, sync::LazyLock};

use blindnotary_zk::relation::{Automaton, Shape};

/// How a word ends that says that a cache held the page.
const HELD: &str = "hit |stale |updating |cached |fail |, fresh ,";
/// What says anywhere in a report that the server was asked.
const ASKED: &str = "miss |pass |dynamic |skip |disabled |nocache |nostore |uncacheable |notcacheable |uncached |\
    no cache |no store |not cacheable |not cached |refreshhit |tcp refresh hit |tcp expired hit |\
    stale , invalid |stale , valid |stale invalid |stale valid ";
/// What says so only as a cache's whole report, since a further word may turn it round, as in `origin down`.
const ASKED_ALONE: &str = "0|0 0|no|n|n a|none|none unknown|off|false|error|origin|store|invalidate|expired|\
    revalidated|refresh|refresh hit|hit for pass|hit for miss|tcp client refresh|tcp refresh modified|\
    tcp refresh unmodified|lambdageneratedresponse|functiongeneratedresponse";
const BEFORE_NAME: &str = " from ";

/// Reports of which none says that the page was held.
pub(super) static NO_HIT: LazyLock<Shape> = LazyLock::new(|| Phrases::verdicts().shape());
/// Those of which each also says that the server was asked.
pub(super) static ALL_FORWARDED: LazyLock<Shape> =
    LazyLock::new(|| Phrases { needs_asked: true, ..Phrases::verdicts() }.shape());

/// The headers to which a standard or a product gives a syntax of their own.
pub(super) static OWN_SYNTAX: [(&str, LazyLock<Shape>); 5] = [
    ("cache-status", LazyLock::new(without_hit_parameter)),
    (
        "server-timing",
        LazyLock::new(|| {
            Phrases::new(HELD, "refreshhit |refresh hit ", "cdn cache |cfcachestatus |, cache ").shape()
        }),
    ),
    // The second is Traffic Server's code for a hit without a connection to the server.
    ("via", LazyLock::new(|| Phrases::new(" hit ,|chs f ", "", "").shape())),
    ("x-varnish", LazyLock::new(with_one_request)),
    ("x-iinfo", LazyLock::new(without_cached_flag)),
];

/// The shape of the header called `name`, if it has a syntax of its own.
pub(super) fn by_own_syntax(name: &str) -> Option<&'static Shape> {
    OWN_SYNTAX.iter().find(|(own, _)| own.eq_ignore_ascii_case(name)).map(|(_, shape)| &**shape)
}

/// How one kind of report is read.
struct Phrases {
    held: Vec<String>,
    asked: Vec<String>,
    /// If there are any, a report is about a cache only from one of these on.
    topics: Vec<String>,
    needs_asked: bool,
}

/// How far a report has been read.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Reading<'p> {
    /// The longest end of the text so far that starts a phrase.
    tail: &'p str,
    /// Whether `tail` has a word of holding, and so must grow into a phrase that takes it back.
    is_held: bool,
    is_asked: bool,
    is_on_topic: bool,
    is_in_name: bool,
}

impl Phrases {
    /// Each list is parted by `|`.
    fn new(held: &str, asked: &str, topics: &str) -> Self {
        let [held, asked, topics] =
            [held, asked, topics].map(|list| list.split_terminator('|').map(str::to_owned).collect());
        Self { held, asked, topics, needs_asked: false }
    }

    fn verdicts() -> Self {
        let mut phrases = Self::new(HELD, &format!("{ASKED}|, ,"), "");
        let alone = |report| [format!(", {report} ,"), format!(", {report}{BEFORE_NAME}")];
        phrases.asked.extend(ASKED_ALONE.split('|').flat_map(alone));
        phrases
    }

    fn shape<'p>(&'p self) -> Shape {
        let all = [&self.held, &self.asked, &self.topics].into_iter().flatten().map(String::as_str);
        let all = all.chain([BEFORE_NAME, ", "]);
        let starts = BTreeSet::from_iter(all.flat_map(|it| (0..=it.len()).map(|len| &it.as_bytes()[..len])));
        // Most bytes read alike, and come one after another.
        let last = Cell::new(None);
        let step = |&reading: &Reading<'p>, byte: u8| {
            if reading.is_in_name && !b" \t;,".contains(&byte) {
                return Some(reading);
            }
            let byte =
                if byte.is_ascii_alphanumeric() || byte == b',' { byte.to_ascii_lowercase() } else { b' ' };
            if let Some((_, next)) = last.get().filter(|(input, _)| *input == (reading, byte)) {
                return next;
            }
            let text: &[u8] = match byte {
                b',' => b" , ",
                b'0'..=b'9' => &[b' ', byte, b' '],
                _ => &[byte],
            };
            let start = Reading { is_in_name: false, ..reading };
            let next = text.iter().try_fold(start, |reading, &byte| self.after(&starts, reading, byte));
            last.set(Some(((reading, byte), next)));
            next
        };
        shape(Reading { tail: ", ", ..Reading::default() }, step, |end| {
            step(end, b',').is_some_and(|it| !it.is_held)
        })
    }

    /// The `reading` after one more `byte`, unless the report is then out of order. `starts` has each start of a phrase.
    fn after<'p>(&self, starts: &BTreeSet<&'p [u8]>, reading: Reading<'p>, byte: u8) -> Option<Reading<'p>> {
        if byte == b' ' && reading.tail.ends_with(' ') {
            return Some(reading);
        }
        let text = [reading.tail.as_bytes(), &[byte]].concat();
        let tail = str::from_utf8((0..=text.len()).find_map(|at| starts.get(&text[at..]))?).ok()?;
        if reading.is_held && tail.len() < text.len() {
            return None;
        }
        let ends_in =
            |phrases: &[String]| b" ,".contains(&byte) && phrases.iter().any(|it| tail.ends_with(it));
        let is_about_cache = reading.is_on_topic || self.topics.is_empty();
        let is_held = match reading.is_held {
            true => !self.asked.iter().any(|it| it == tail),
            false => is_about_cache && ends_in(&self.held) && !ends_in(&self.asked),
        };
        let is_asked = reading.is_asked || ends_in(&self.asked);
        if byte == b',' && !is_held {
            return (is_asked || !self.needs_asked).then_some(Reading { tail, ..Reading::default() });
        }
        let is_on_topic = reading.is_on_topic || ends_in(&self.topics);
        let is_in_name = is_asked && !is_held && tail.ends_with(BEFORE_NAME);
        Some(Reading {
            tail: if is_in_name { " " } else { tail },
            is_held,
            is_asked,
            is_on_topic,
            is_in_name,
        })
    }
}

fn shape<S: Clone + Eq + Hash>(
    start: S,
    step: impl Fn(&S, u8) -> Option<S>,
    accepts: impl Fn(&S) -> bool,
) -> Shape {
    Shape::Automaton(Automaton::explore(start, step, accepts).expect("it has few states"))
}

/// A `Cache-Status` without the parameter `hit`, which is how the standard says that the server wasn't asked, and
/// without an error of the server's. Some caches send only that word, or `stale`, in place of their names.
fn without_hit_parameter() -> Shape {
    const KNOWN: [&str; 3] = ["hit=?0", "stale", "fwd-status=5"];
    let step = |word: &Option<&'static str>, byte: u8| {
        let goes_on = |word: &str| {
            let fits = |it: &&str| {
                it.starts_with(word) && it.as_bytes().get(word.len()) == Some(&byte.to_ascii_lowercase())
            };
            KNOWN.into_iter().find(fits).map(|known| &known[..=word.len()])
        };
        match (*word, word.and_then(goes_on), byte) {
            (Some("hit=" | "hit=?" | "fwd-status=5"), None, _) => None,
            (Some("hit" | "stale"), None, b';' | b',' | b'=' | b' ' | b'\t' | b'\r' | b'\n') => None,
            (_, _, b';' | b',') | (Some(""), _, b' ' | b'\t' | b'\r' | b'\n') => Some(Some("")),
            (_, longer, _) => Some(longer),
        }
    };
    shape(Some(""), step, |word| step(word, b',').is_some())
}

/// An `X-Varnish` with one number for each cache. A second one is that of the request which filled the cache.
fn with_one_request() -> Shape {
    let step = |&(in_number, is_past): &(bool, bool), byte: u8| match byte {
        b'0'..=b'9' => (!is_past).then_some((true, false)),
        b' ' => Some((false, in_number || is_past)),
        _ => Some((false, false)),
    };
    shape((false, false), step, |_| true)
}

/// An `X-Iinfo` whose second word hasn't `C` for its second letter, which is how Imperva marks a cached page.
fn without_cached_flag() -> Shape {
    let step = |&read: &u8, byte: u8| match (read, byte) {
        (0, b' ') | (1, _) => Some(read + 1),
        (2, _) => (byte != b'C').then_some(3),
        _ => Some(read),
    };
    shape(0, step, |_| true)
}
