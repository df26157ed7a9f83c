//! The values that an author points at, and which of a page's equal texts each one means.

use std::{cmp::Reverse, ops::Range, slice};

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

/// Each place where `text` has a `value`, other than as a part of a word or a number. Any space stands for any other.
pub fn find(value: &str, text: &str) -> Vec<Range<usize>> {
    let goes_on = |edge: Option<char>, beyond: &mut dyn Iterator<Item = char>| match beyond.next() {
        Some('.' | ',') => edge.is_some_and(char::is_numeric) && beyond.next().is_some_and(char::is_numeric),
        next => [edge, next].iter().all(|it| it.is_some_and(|c| c.is_ascii_alphanumeric())),
    };
    let places = text.char_indices().filter_map(|(start, _)| {
        let rest = value.chars().try_fold(&text[start..], |rest, wanted| {
            rest.strip_prefix(|c: char| c == wanted || c.is_whitespace() && wanted.is_whitespace())
        })?;
        let is_part = goes_on(value.chars().next(), &mut text[..start].chars().rev())
            || goes_on(value.chars().last(), &mut rest.chars());
        (!is_part).then_some(start..text.len() - rest.len())
    });
    places.collect()
}

/// The place of each pointer whose text `search` finds. There are none while the author must still choose one.
pub fn locate<'p, T>(
    interview: &mut Interview,
    pointers: &[&'p Pointer],
    search: impl Fn(&Pointer) -> Vec<Occurrence<T>>,
) -> Result<Option<Vec<Located<'p, T>>>> {
    for (Pointer { name, text, .. }, request) in
        interview.earlier.clone().iter().filter(|it| !search(&it.0).is_empty())
    {
        let choices = [(request, "an earlier page"), (&interview.request, "this page")];
        let choices = choices.map(|(request, meaning)| ((request + 1).to_string(), meaning.to_owned()));
        let question = format!("Several requests' pages have {text:?}. Which gives {name}?");
        interview.answer(format!("{name}.request"), question, choices.into());
    }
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
    let mut located: Vec<Located<T>> = Vec::new();
    let mut found = found.into_iter();
    while let Some((pointer, places)) = found.next() {
        let columns = Vec::from_iter(places.iter().map(|it| it.column.clone()));
        let others = located.iter().map(|it| slice::from_ref(&it.1));
        let others = Vec::from_iter(others.chain(found.as_slice().iter().map(|it| &it.1[..])));
        let mut places = alternatives(interview, pointer, places, &others);
        let text = format!("The page has {:?} in several places. Which is {}?", pointer.text, pointer.name);
        let chosen = interview.choose(format!("{}.where", pointer.name), text, options(&places))?;
        // One question at a time, since its answer changes the next one's choices and their numbers.
        let Some(place) = chosen.map(|index| places.swap_remove(index)) else { return Ok(None) };
        if pointer.kind == Kind::Id && columns.iter().filter(|it| **it == place.column).count() > 1 {
            interview.repeated.insert(pointer.name.clone());
        }
        located.push((pointer, place));
    }
    Ok(Some(located))
}

/// Those of a pointer's `places` that the author must choose from. `others` has where each other field may be.
///
/// Rows often repeat a value, such as their owner's name. A place is dropped if one that reads alike is nearer to some
/// other field and further from none, so that all end up in one row. Nearness never chooses between columns, since
/// one may be a memo that a customer writes, and a tie is always the author's to break.
fn alternatives<T>(
    interview: &Interview,
    pointer: &Pointer,
    places: Vec<Occurrence<T>>,
    others: &[&[Occurrence<T>]],
) -> Vec<Occurrence<T>> {
    let nearness = |it: &Occurrence<T>| -> Vec<usize> {
        others.iter().filter_map(|places| places.iter().map(|other| shared_steps(it, other)).max()).collect()
    };
    let is_of_any_row = pointer.belongs_to_row(interview) || pointer.kind == Kind::Id;
    let mut places = Vec::from_iter(places.into_iter().map(|it| (nearness(&it), it)));
    places.sort_by_key(|(near, _)| Reverse(near.iter().sum::<usize>()));
    let mut kept: Vec<(Vec<usize>, Occurrence<T>)> = Vec::new();
    for (near, place) in places {
        let is_better = |(other_near, other): &(Vec<usize>, Occurrence<T>)| {
            let reads_alike =
                other.column == place.column && (is_of_any_row || other.context == place.context);
            reads_alike
                && *other_near != near
                && other_near.iter().zip(&near).all(|(other, own)| other >= own)
        };
        if !kept.iter().any(is_better) {
            kept.push((near, place));
        }
    }
    let mut places = Vec::from_iter(kept.into_iter().map(|it| it.1));
    // A bank may shuffle its rows between two runs.
    places.sort_by(|one, other| {
        (&one.column, &one.context, &one.path).cmp(&(&other.column, &other.context, &other.path))
    });
    places
}

/// Each of the sorted `places` in words. Those that read alike are numbered.
fn options<T>(places: &[Occurrence<T>]) -> Vec<String> {
    let mut texts = Vec::from_iter(places.iter().map(|it| format!("{}, in: {}", it.column, it.context)));
    for alike in texts.chunk_by_mut(String::eq).filter(|alike| alike.len() > 1) {
        (1..)
            .zip(alike)
            .for_each(|(number, text)| *text += &format!(" (number {number} in the page's order)"));
    }
    texts
}

fn shared_steps<T>(one: &Occurrence<T>, other: &Occurrence<T>) -> usize {
    one.path.iter().zip(&other.path).take_while(|(one, other)| one == other).count()
}
