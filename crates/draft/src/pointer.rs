//! The values that an author points at, and which of a page's equal texts each one means.

use std::ops::Range;

use crate::{Error, Result, interview::Interview};

/// A field's type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Kind {
    /// A person's name, which is shown.
    Name,
    /// Any text, which is shown.
    Text,
    /// What tells customers or rows apart.
    Id,
    /// One of a few words.
    Word,
    /// A day.
    Date,
    /// A sum of money.
    Amount,
}

/// A field, and its value on the first customer's page.
#[derive(Clone, Debug)]
pub struct Pointer {
    /// The field's name.
    pub name: String,
    /// The field's type.
    pub kind: Kind,
    /// The value as the page spells it, but without escapes.
    pub text: String,
}

/// A place in the first customer's page that has a pointer's text.
pub struct Occurrence<T> {
    /// The steps from the page's root. The more of them two places share, the nearer they are.
    pub path: Vec<usize>,
    /// The place in words, alike for every row of a list.
    pub column: String,
    /// What stands around it.
    pub context: String,
    /// What the page's format needs to know of the place.
    pub at: T,
}

/// A pointer, and the place that it means.
pub type Located<'p, T> = (&'p Pointer, Occurrence<T>);

impl Pointer {
    /// Where `text` has the value, other than as a part of a word or a number. Any space stands for any other.
    pub(crate) fn find_in(&self, text: &str) -> Option<Range<usize>> {
        let goes_on =
            |edge: Option<char>, mut beyond: Box<dyn Iterator<Item = char> + '_>| match beyond.next() {
                Some('.' | ',') => {
                    edge.is_some_and(char::is_numeric) && beyond.next().is_some_and(char::is_numeric)
                }
                next => [edge, next].iter().all(|it| it.is_some_and(|c| c.is_ascii_alphanumeric())),
            };
        text.char_indices().find_map(|(start, _)| {
            let rest = self.text.chars().try_fold(&text[start..], |rest, wanted| {
                rest.strip_prefix(|c: char| c == wanted || c.is_whitespace() && wanted.is_whitespace())
            })?;
            let is_part = goes_on(self.text.chars().next(), Box::new(text[..start].chars().rev()))
                || goes_on(self.text.chars().last(), Box::new(rest.chars()));
            (!is_part).then_some(start..text.len() - rest.len())
        })
    }

    /// The error for a value that no page has.
    pub(crate) fn missing(&self) -> Error {
        let advice = "Copy it as the response spells it, and in JSON take a whole value";
        Error(format!("no page of the first customer has {:?}, for {}. {advice}", self.text, self.name))
    }

    /// Whether the field only makes sense together with others of its row.
    fn belongs_to_row(&self, interview: &Interview) -> bool {
        let is_summed = |key: &&str| interview.fields[&self.name].get(key).is_some();
        matches!(self.kind, Kind::Word | Kind::Date) || ["sum_at_least", "sum_at_most"].iter().any(is_summed)
    }
}

/// The place of each pointer whose text `search` finds. There are none while the author must still choose one.
pub fn locate<'p, T>(
    interview: &mut Interview,
    pointers: &[&'p Pointer],
    search: impl Fn(&Pointer) -> Vec<Occurrence<T>>,
) -> Result<Option<Vec<Located<'p, T>>>> {
    let mut found = Vec::from_iter(pointers.iter().map(|&it| (it, search(it))).filter(|it| !it.1.is_empty()));
    if found.is_empty() {
        let problem = "the first customer's page has none of the values that you point at. Copy each as the \
                       response spells it, and check that the login still works";
        return Err(Error(problem.to_owned()));
    }
    // An id may still be in a header.
    let is_missing =
        |it: &&&Pointer| it.kind != Kind::Id && found.iter().all(|(other, _)| other.name != it.name);
    if let Some(pointer) = pointers.iter().find(is_missing).filter(|_| interview.is_last) {
        return Err(pointer.missing());
    }
    found.sort_by_key(|(pointer, places)| (pointer.belongs_to_row(interview), places.len()));
    let count = found.len();
    let mut located: Vec<Located<T>> = Vec::new();
    for (pointer, mut places) in found {
        let columns = Vec::from_iter(places.iter().map(|it| it.column.clone()));
        let belongs_to_row = pointer.belongs_to_row(interview);
        let nearness = |it: &Occurrence<T>| located.iter().map(|(_, other)| shared_steps(it, other)).max();
        if belongs_to_row {
            let nearest = places.iter().map(nearness).max().flatten();
            places.retain(|it| nearness(it) == nearest);
        }
        // An id that every row repeats means the row of the other fields.
        if pointer.kind == Kind::Id {
            places.sort_by_cached_key(|it| (it.column.clone(), std::cmp::Reverse(nearness(it))));
            places.dedup_by(|later, first| later.column == first.column && nearness(later) < nearness(first));
        }
        // A bank may shuffle its rows between two runs.
        places.sort_by(|one, other| (&one.column, &one.context).cmp(&(&other.column, &other.context)));
        places.dedup_by(|one, other| {
            one.column == other.column && (belongs_to_row || one.context == other.context)
        });
        let options = places.iter().map(|it| format!("{}, in: {}", it.column, it.context)).collect();
        let text = format!("The page has {:?} in several places. Which is {}?", pointer.text, pointer.name);
        let chosen = interview.choose(format!("{}.where", pointer.name), text, options)?;
        let is_repeated = |index: usize| columns.iter().filter(|it| **it == places[index].column).count() > 1;
        if pointer.kind == Kind::Id && chosen.is_some_and(is_repeated) {
            interview.repeated.insert(pointer.name.clone());
        }
        located.extend(chosen.map(|index| (pointer, places.swap_remove(index))));
    }
    Ok((located.len() == count).then_some(located))
}

fn shared_steps<T>(one: &Occurrence<T>, other: &Occurrence<T>) -> usize {
    one.path.iter().zip(&other.path).take_while(|(one, other)| one == other).count()
}
