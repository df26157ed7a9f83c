//! Following a path through JSON.

use std::collections::HashSet;

use super::{Json, Key, Node, filter};
use crate::{
    Edition,
    error::{Error, Kind, Result},
    found::{Ancestor, Ancestry, Found, Notes},
    selector::path::{Path, Step, Test},
};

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
pub(crate) fn search(mut json: Json, path: &Path, around: Ancestry, found: &mut Found<Node>) -> Result<Stop> {
    let to_end = !json.is_body;
    let in_list = found.notes.in_list;
    let mut search =
        Search { ancestry: around, in_list, ..Search::new(&mut json, found, path.steps_in_container()) };
    search.walk(&path.steps, to_end)?;
    Ok(Stop { path: path.clone(), open: search.open, at: json.at })
}

/// Fails if what this side has of the body, which `json` reads as if all of it were disclosed, shows
/// a repeat of a key of `path`. That holds whether or not the rest will be proved.
pub(crate) fn glance(mut json: Json, path: &Path) -> Result<()> {
    let mut unused = Found::new(Notes::default());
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
    Search::new(json, &mut Found::new(Notes::default()), 0).walk(early_steps(path), true)
}

pub(super) struct Search<'s, 't, 'a> {
    pub json: &'s mut Json<'t, 'a>,
    pub found: &'s mut Found<Node>,
    /// How many steps are left at the path's container.
    in_container: usize,
    /// The containers that it stopped in.
    open: Vec<Open>,
    /// The error, if a repeated key ended the search.
    repeat: Option<Error>,
    ancestry: Ancestry,
    /// Whether it is in an item of a list, where each step must find something.
    in_list: bool,
    /// The value that stood where a step expected an object or an array.
    in_the_way: Option<Node>,
}

impl<'s, 't, 'a> Search<'s, 't, 'a> {
    fn new(json: &'s mut Json<'t, 'a>, found: &'s mut Found<Node>, in_container: usize) -> Self {
        Self {
            json,
            found,
            in_container,
            open: Vec::new(),
            repeat: None,
            ancestry: Vec::new(),
            in_list: false,
            in_the_way: None,
        }
    }

    /// Follows `steps` from the value here. Unless `to_end` holds, it may stop inside that value.
    fn walk(&mut self, steps: &[Step], to_end: bool) -> Result<()> {
        let Some((step, rest)) = steps.split_first() else {
            self.found.matches.push((self.json.node()?, self.ancestry.clone()));
            return Ok(());
        };
        let opener = self.json.delimiter()?;
        self.ancestry.push(Ancestor::Json(self.json.at));
        let (is_container, has_step) = match (opener, step) {
            (Some(b'{'), Step::Name(name) | Step::NameOrIndex(name, _)) => {
                (true, self.member(name, rest, to_end)?)
            }
            (Some(b'['), Step::Index(index) | Step::NameOrIndex(_, index)) => {
                if !rest.is_empty() && steps.len() > self.in_container && rest.iter().all(Step::is_single) {
                    self.found.notes.weak_container = Some("an item of a list, which may be an error's");
                }
                (true, self.element(*index, rest, to_end)?)
            }
            (Some(b'['), Step::Each(tests)) => self.each(b']', tests, rest).map(|_| (true, true))?,
            // Where a list is expected, an object with something else in it is likely an error's.
            (Some(b'{'), Step::Each(tests)) => (self.each(b'}', tests, rest)? == 0, true),
            _ => {
                self.in_the_way = Some(self.json.node()?);
                (false, false)
            }
        };
        self.ancestry.pop();
        let notes = &mut self.found.notes;
        notes.has_container |= is_container && steps.len() == self.in_container;
        if self.in_list && !has_step {
            notes.missed.get_or_insert_with(|| format!("an item of the list has no {step}"));
        }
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

    /// Follows `rest` from the member with this `name`, and tells whether there is one.
    fn member(&mut self, name: &str, rest: &[Step], to_end: bool) -> Result<bool> {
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
        Ok(seen)
    }

    /// Follows `rest` from the element at `index`, and tells whether there is one.
    fn element(&mut self, index: i64, rest: &[Step], to_end: bool) -> Result<bool> {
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
                return Ok(true);
            }
            place += 1;
            more = self.json.comma_or(b']')?;
        }
        if let Some(&start) = usize::try_from(place + index).ok().and_then(|place| starts.get(place)) {
            let end = std::mem::replace(&mut self.json.at, start);
            self.walk(rest, true)?;
            self.json.at = end;
        }
        Ok((-place..place).contains(&index))
    }

    /// Follows `rest` from each item that passes `tests`, and tells how many items there are.
    fn each(&mut self, closer: u8, tests: &[Test], rest: &[Step]) -> Result<usize> {
        let mut passed = Vec::new();
        let mut failed = Vec::new();
        let mut count = 0;
        let was_in_list = std::mem::replace(&mut self.in_list, true);
        let mut more = self.json.enter(closer)?;
        while more {
            let key = if closer == b'}' { Some(self.json.key()?) } else { None };
            if filter::passes(self, tests)? {
                self.walk(rest, true)?;
                passed.extend(key);
            } else {
                failed.extend(key);
            }
            count += 1;
            more = self.json.comma_or(closer)?;
        }
        self.in_list = was_in_list;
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

    /// Steps over the item here, and gives what it has where `test` looks.
    pub fn tested(&mut self, test: &Test) -> Result<filter::Tested> {
        let mut found = Found::new(Notes::default());
        let mut search = Search::new(self.json, &mut found, 0);
        let walked = search.walk(&test.steps, true);
        let in_the_way = search.in_the_way;
        self.repeat = search.repeat;
        walked?;
        filter::Tested::new(self.json, test, found.matches.pop().map(|(node, _)| node), in_the_way)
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
