//! Following a path through JSON.

use std::collections::HashSet;

use super::{
    Json, Key, Node, Trail, filter,
    trail::{Compared, Expected, List, Visit},
};
use crate::{
    error::{Error, Kind, Result},
    found::{Ancestor, Ancestry, Found, Notes},
    neighbours::{KEYS, member_place},
    selector::path::{Constant, Path, Step, Test, place_of},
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
            let node = self.json.node()?;
            self.found.matches.push((node, self.ancestry.clone()));
            let text = self.json.source.part(node.spelled.start..self.json.source.end);
            self.note(|trail| {
                trail.matched.clone_from(&trail.place);
                trail.meant.push((text, trail.place.clone()));
            });
            return Ok(());
        };
        let opener = self.json.delimiter()?;
        self.ancestry.push(Ancestor::Json(self.json.at));
        let mut place_len = 0;
        self.note(|trail| place_len = trail.place.len());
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
        self.note(|trail| trail.place.truncate(place_len));
        let notes = &mut self.found.notes;
        notes.has_container |= is_container && steps.len() == self.in_container;
        if self.in_list && !has_step {
            notes.missed.get_or_insert_with(|| format!("an item of the list has no {step}"));
        }
        Ok(())
    }

    /// Lets `write` add to the trail, if one is kept.
    fn note(&mut self, write: impl FnOnce(&mut Trail)) {
        self.found.notes.trail.as_mut().map(write);
    }

    /// Notes that a step goes into the container here, to the place that `inner` gives. Tells which visit that is.
    fn visit(&mut self, is_array: bool, inner: impl FnOnce(&str) -> String) -> usize {
        let Some(trail) = &mut self.found.notes.trail else { return 0 };
        let container = self.json.source.part(self.json.at..self.json.source.end);
        let inner = inner(&trail.place);
        let place = std::mem::replace(&mut trail.place, inner);
        trail.visits.push(Visit { container, is_array, took_scalar: false, place, key: None, row: None });
        trail.visits.len() - 1
    }

    /// Notes that a `visit` of an array means the element here.
    fn note_element(&mut self, visit: usize) -> Result<()> {
        let is_scalar = !matches!(self.json.delimiter()?, Some(b'{' | b'['));
        let start = self.json.at;
        self.note(|trail| {
            (trail.visits[visit].key, trail.visits[visit].took_scalar) = (Some(start), is_scalar)
        });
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
        let visit = self.visit(false, |place| member_place(place, name));
        let mut seen = false;
        let mut more = self.json.enter(b'}')?;
        while more {
            let key = self.json.key()?;
            if !self.json.is_named(key, name)? {
                self.json.value()?;
            } else if std::mem::replace(&mut seen, true) {
                return Err(self.repeated(name));
            } else {
                self.note(|trail| trail.visits[visit].key = Some(key.text.start));
                if !self.descend(rest, to_end)? {
                    self.open.push(Open { start, name: Some(name.to_owned()) });
                    break;
                }
            }
            more = self.json.comma_or(b'}')?;
        }
        Ok(seen)
    }

    /// Follows `rest` from the element at `index`, and tells whether there is one.
    fn element(&mut self, index: i64, rest: &[Step], to_end: bool) -> Result<bool> {
        let start = self.json.at;
        let step =
            |place: &str| if rest.is_empty() { format!("{place}/{index}") } else { format!("{place}/*") };
        let visit = self.visit(true, step);
        let mut more = self.json.enter(b']')?;
        let mut starts = Vec::new();
        let mut place = 0;
        while more {
            if index < 0 {
                starts.push(self.json.at);
            }
            if place != index {
                self.json.value()?;
            } else {
                self.note_element(visit)?;
                if !self.descend(rest, to_end)? {
                    self.open.push(Open { start, name: None });
                    return Ok(true);
                }
            }
            place += 1;
            more = self.json.comma_or(b']')?;
        }
        if !self.in_list && !(0..place).contains(&index) {
            let text = self.json.source.range();
            self.note(|trail| {
                let array = trail.visits[visit].place.clone();
                trail.lists.push(List { place: array, text, len: place as usize, ..List::default() })
            });
        }
        if let Some(&start) = usize::try_from(place + index).ok().and_then(|place| starts.get(place)) {
            let end = std::mem::replace(&mut self.json.at, start);
            self.note_element(visit)?;
            self.walk(rest, true)?;
            self.json.at = end;
        }
        Ok((-place..place).contains(&index))
    }

    /// Follows `rest` from each item that passes `tests`, and tells how many items there are.
    fn each(&mut self, closer: u8, tests: &[Test], rest: &[Step]) -> Result<usize> {
        let mut passed = Vec::new();
        let mut failed = Vec::new();
        let (mut meant, mut others) = (Vec::new(), Vec::new());
        let was_in_list = std::mem::replace(&mut self.in_list, true);
        let start = self.json.at;
        let mut place = String::new();
        self.note(|trail| {
            place.clone_from(&trail.place);
            trail.place += "/*";
        });
        let mut more = self.json.enter(closer)?;
        while more {
            let key = if closer == b'}' { Some(self.json.key()?) } else { None };
            let mut before = (0, 0);
            self.note(|trail| before = (trail.visits.len(), trail.tested.len()));
            self.json.delimiter()?;
            let (row, matches) = (self.json.at, self.found.matches.len());
            if filter::passes(self, tests)? {
                let text = self.json.source.part(row..self.json.source.end);
                if !rest.is_empty() {
                    self.note(|trail| trail.meant.push((text, trail.place.clone())));
                }
                self.walk(rest, true)?;
                passed.extend(key);
            } else {
                failed.extend(key);
                self.note(|trail| {
                    trail.visits.truncate(before.0);
                    trail.tested[before.1..].iter_mut().for_each(|tested| tested.admitted_row = None);
                });
            }
            let rows = if self.found.matches.len() > matches { &mut meant } else { &mut others };
            rows.push(self.json.source.part(row..self.json.at));
            more = self.json.comma_or(closer)?;
        }
        self.in_list = was_in_list;
        let count = meant.len() + others.len();
        let container = Some(self.json.source.part(start..self.json.source.end));
        let text = self.json.source.range();
        self.found.notes.has_array |= closer == b']';
        self.note(|trail| {
            trail.tested.extend(passed.iter().map(|key: &Key| Compared {
                value: key.node(),
                place: format!("{place}/{KEYS}"),
                admitted_row: Some(start),
                expected: Expected::Unknown,
            }));
            let (is_object, is_selective) = (closer == b'}', !tests.is_empty());
            trail.lists.push(List {
                place,
                container,
                text,
                len: count,
                is_object,
                is_selective,
                meant,
                others,
                ..List::default()
            });
        });
        // A later member of the same name would take the place of one that passed.
        let mut names = HashSet::new();
        for key in passed {
            let name = key.text.decode(self.json.tape)?;
            self.json.tape.spend(16 * failed.len())?;
            let mut is_repeated = names.contains(&name);
            for &other in &failed {
                is_repeated |= self.json.is_named(other, &name)?;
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
        let trail = self.found.notes.trail.as_ref().map(|trail| Trail::at(trail.place.clone()));
        let mut found = Found::new(Notes { trail, ..Notes::default() });
        self.json.delimiter()?;
        let row = Some(self.json.at);
        let mut search = Search::new(self.json, &mut found, 0);
        let walked = search.walk(&test.steps, true);
        let in_the_way = search.in_the_way;
        self.repeat = search.repeat;
        walked?;
        let value = found.matches.pop().map(|(node, _)| node);
        if let Some((trail, own)) = self.found.notes.trail.as_mut().zip(found.notes.trail) {
            trail.visits.extend(own.visits.into_iter().map(|visit| Visit { row, ..visit }));
            // That a member isn't empty says nothing of what it means, so it is still a neighbour.
            let admits_anything = !test.equal && test.constant.is_nothing();
            if admits_anything && value.is_some() && !test.steps.is_empty() {
                trail.visits.last_mut().into_iter().for_each(|visit| visit.key = None);
            }
            let expected = match test.constant {
                Constant::Word("null") => Expected::NullOrSomething,
                Constant::Word(_) => Expected::Boolean,
                _ => Expected::Unknown,
            };
            let admitted_row = row.filter(|_| !test.equal);
            // A `null` that ends the way early stands for the value, or a row that failed to load would be skipped.
            let place = if value.is_some() { own.matched } else { place_of(&trail.place, &test.steps) };
            let compared = |value| Compared { value, place, admitted_row, expected };
            trail.tested.extend(value.or(in_the_way).filter(|_| !admits_anything).map(compared));
        }
        filter::Tested::new(self.json, test, value, in_the_way)
    }

    fn repeated(&mut self, name: &str) -> Error {
        let problem =
            format!("the key \"{name}\" is repeated in its object, and programs differ on which counts");
        self.repeat.insert(Kind::Selector.error(problem)).clone()
    }
}
