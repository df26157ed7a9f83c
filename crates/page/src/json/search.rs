//! Following a path through JSON.

use std::collections::HashSet;

use super::{Json, Key, Node};
use crate::{
    Edition,
    error::{Error, Kind, Result},
    selector::{
        MAX_SELECTOR_LEN,
        path::{Constant, Path, Step, Test},
    },
    tape::{Set, Tape},
    text::Text,
};

/// What a search found.
#[derive(Default)]
pub(crate) struct Found {
    pub nodes: Vec<Node>,
    /// Whether the path's container is there.
    pub has_container: bool,
}

/// Where a search of the body ended, with the rest of its containers unread.
pub(crate) struct Stop {
    pub(super) path: Path,
    pub(super) at: usize,
    /// Innermost first.
    pub(super) open: Vec<Open>,
}

/// A container that a search went into.
pub(super) struct Open {
    pub start: usize,
    /// The key that it went by, in an object.
    pub name: Option<String>,
}

/// Adds the values of `path` in the text that `json` is at the start of. In the body it goes no
/// further than it must, and leaves the rest to [`check_rest`](super::check_rest).
pub(crate) fn search(mut json: Json, path: &Path, found: &mut Found) -> Result<Stop> {
    let to_end = !json.is_body;
    let mut search = Search::new(&mut json, found, path.steps_in_container());
    search.walk(&path.steps, to_end)?;
    Ok(Stop { path: path.clone(), open: search.open, at: json.at })
}

/// Fails if what this side has of the body, which `json` reads as if all of it were disclosed, shows
/// a repeat of a key of `path`. That holds whether or not the rest will be proved.
pub(crate) fn glance(mut json: Json, path: &Path) -> Result<()> {
    let mut unused = Found::default();
    let mut search = Search::new(&mut json, &mut unused, 0);
    let _ = search.walk(early_steps(path), true);
    search.repeat.map_or(Ok(()), Err)
}

/// The steps in which a search can stop before its container's end.
fn early_steps(path: &Path) -> &[Step] {
    let reads_all = |step: &Step| matches!(step, Step::Each(_) | Step::Index(..0));
    &path.steps[..path.steps.iter().position(reads_all).unwrap_or(path.steps.len())]
}

/// Follows `path` again, and goes on to the end of each container, or to the limit.
pub(super) fn search_to_end(json: &mut Json, path: &Path) -> Result<()> {
    json.at = json.source.start;
    Search::new(json, &mut Found::default(), 0).walk(early_steps(path), true)
}

struct Search<'s, 't, 'a> {
    json: &'s mut Json<'t, 'a>,
    found: &'s mut Found,
    /// How many steps are left at the path's container.
    in_container: usize,
    /// The containers that it stopped in.
    open: Vec<Open>,
    /// The error, if a repeated key ended the search.
    repeat: Option<Error>,
}

impl<'s, 't, 'a> Search<'s, 't, 'a> {
    fn new(json: &'s mut Json<'t, 'a>, found: &'s mut Found, in_container: usize) -> Self {
        Self { json, found, in_container, open: Vec::new(), repeat: None }
    }

    /// Follows `steps` from the value here. Unless `to_end` holds, it may stop inside that value.
    fn walk(&mut self, steps: &[Step], to_end: bool) -> Result<()> {
        let Some((step, rest)) = steps.split_first() else {
            self.found.nodes.push(self.json.node()?);
            return Ok(());
        };
        let opener = self.json.delimiter()?;
        let is_container = match (opener, step) {
            (Some(b'{'), Step::Name(name) | Step::NameOrIndex(name, _)) => {
                self.member(name, rest, to_end).map(|()| true)?
            }
            (Some(b'['), Step::Index(index) | Step::NameOrIndex(_, index)) => {
                self.element(*index, rest, to_end).map(|()| true)?
            }
            (Some(b'['), Step::Each(tests)) => self.each(b']', tests, rest).map(|_| true)?,
            // Where a list is expected, an object with something else in it is likely an error's.
            (Some(b'{'), Step::Each(tests)) => self.each(b'}', tests, rest)? == 0,
            _ => self.json.value().map(|()| false)?,
        };
        self.found.has_container |= is_container && steps.len() == self.in_container;
        Ok(())
    }

    /// Follows `rest` from the item here, and tells whether to go on to later items.
    fn descend(&mut self, rest: &[Step], to_end: bool) -> Result<bool> {
        self.walk(rest, to_end)?;
        // A number at the very end of a text that is still open may have been cut short.
        let is_new = self.json.at < self.json.limit;
        if rest.is_empty() && is_new && !matches!(self.json.delimiter()?, Some(b',' | b']' | b'}')) {
            return Err(self.json.malformed());
        }
        Ok(to_end)
    }

    fn member(&mut self, name: &str, rest: &[Step], to_end: bool) -> Result<()> {
        let start = self.json.at;
        let mut seen = false;
        let mut more = self.json.enter(b'}')?;
        while more {
            let key = self.json.key()?;
            if !self.is_named(key, name)? {
                self.json.value()?;
            } else if std::mem::replace(&mut seen, true) {
                return Err(self.repeated(name));
            } else if !self.descend(rest, to_end)? {
                self.open.push(Open { start, name: Some(name.to_owned()) });
                break;
            }
            more = self.json.comma_or(b'}')?;
        }
        Ok(())
    }

    fn element(&mut self, index: i64, rest: &[Step], to_end: bool) -> Result<()> {
        let start = self.json.at;
        let mut more = self.json.enter(b']')?;
        let mut starts = Vec::new();
        let mut place = 0;
        while more {
            if index < 0 {
                starts.push(self.json.at);
            }
            if place != index {
                self.json.value()?;
            } else if !self.descend(rest, to_end)? {
                self.open.push(Open { start, name: None });
                break;
            }
            place += 1;
            more = self.json.comma_or(b']')?;
        }
        if let Some(&start) = usize::try_from(place + index).ok().and_then(|place| starts.get(place)) {
            let end = std::mem::replace(&mut self.json.at, start);
            self.walk(rest, true)?;
            self.json.at = end;
        }
        Ok(())
    }

    /// Follows `rest` from each item that passes `tests`, and tells how many items there are.
    fn each(&mut self, closer: u8, tests: &[Test], rest: &[Step]) -> Result<usize> {
        let mut passed = Vec::new();
        let mut failed = Vec::new();
        let mut count = 0;
        let mut more = self.json.enter(closer)?;
        while more {
            let key = if closer == b'}' { Some(self.json.key()?) } else { None };
            if self.passes(tests)? {
                self.walk(rest, true)?;
                passed.extend(key);
            } else {
                failed.extend(key);
            }
            count += 1;
            more = self.json.comma_or(closer)?;
        }
        // A later member of the same name would take the place of one that passed.
        let mut names = HashSet::new();
        for key in passed {
            let name = key.text.decode(self.json.tape)?;
            self.json.tape.spend(16 * failed.len())?;
            let mut is_repeated = names.contains(&name);
            for &other in &failed {
                is_repeated |= self.is_named(other, &name)?;
            }
            if is_repeated {
                return Err(self.repeated(&name));
            }
            names.insert(name);
        }
        Ok(count)
    }

    /// Whether the item here passes all `tests`. One that doesn't is stepped over.
    fn passes(&mut self, tests: &[Test]) -> Result<bool> {
        let start = self.json.at;
        for test in tests {
            let mut found = Found::default();
            let mut search = Search::new(self.json, &mut found, 0);
            let walked = search.walk(&test.steps, true);
            self.repeat = search.repeat;
            walked?;
            let equal = match found.nodes.first() {
                Some(node) => equals(self.json.tape, node, &test.constant)?,
                None => false,
            };
            if equal != test.equal {
                return Ok(false);
            }
            self.json.at = start;
        }
        Ok(true)
    }

    fn is_named(&mut self, key: Key, name: &str) -> Result<bool> {
        let tape = &mut *self.json.tape;
        match (self.json.edition, key.escaped) {
            (Edition::V1, true) => {
                tape.show(key.text.range())?;
                Ok(key.text.decode(tape).is_ok_and(|key| key == name))
            }
            (Edition::V1, false) => key.text.has_bytes_of(tape, name),
            (_, true) => key.text.equals(tape, name, false),
            (_, false) => key.text.outer().equals(tape, name, false),
        }
    }

    fn repeated(&mut self, name: &str) -> Error {
        let problem =
            format!("the key \"{name}\" is repeated in its object, and programs differ on which counts");
        self.repeat.insert(Kind::Selector.error(problem)).clone()
    }
}

fn equals(tape: &mut Tape, node: &Node, constant: &Constant) -> Result<bool> {
    match (constant, node.string) {
        (Constant::String(wanted), Some(string)) => string.equals(tape, wanted, false),
        (Constant::String(_), None) | (_, Some(_)) => Ok(false),
        _ if node.spelled.step(tape, node.spelled.start, Set::of(b"{["))?.found.is_some() => Ok(false),
        (Constant::Word(word), None) => node.spelled.equals(tape, word, false),
        (Constant::Number(number), None) => is_number(tape, &node.spelled, number),
    }
}

/// Whether `spelled`, a number or a literal, has the value of `plain`, as `5.0` and `5e0` have 5's.
fn is_number(tape: &mut Tape, spelled: &Text, plain: &str) -> Result<bool> {
    if tape.within(spelled.range(), spelled.escapes().with(Set::of(b"eE")))? < spelled.end {
        return Ok(spelled.decode(tape)?.parse::<f64>().ok() == plain.parse().ok());
    }
    let len = spelled.range().len();
    Kind::TooLarge.unless(len <= MAX_SELECTOR_LEN, "a number that a filter tests is too long")?;
    let signs: &[&str] = if plain == "0" { &["", "-"] } else { &[""] };
    for sign in signs {
        // The one spelling of this length: zeros follow, after a point.
        let mut wanted = format!("{sign}{plain}");
        if wanted.len() < len && !wanted.contains('.') {
            wanted += ".0";
        }
        let zeros = len.saturating_sub(wanted.len());
        if spelled.equals(tape, &(wanted + &"0".repeat(zeros)), false)? {
            return Ok(true);
        }
    }
    Ok(false)
}
