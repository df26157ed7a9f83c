//! What the author has said of the samples, and the check that the finished outline does just that.

use std::ops::Range;

use blindnotary_shape::{Freedom, Leeway, Shape, Use};

use super::{
    difference::{Answer, Scope},
    write::Place,
};
use crate::{Error, Result};

/// An answer, for one text or element of a sample.
#[derive(Clone)]
pub struct Ruling {
    /// The variant's.
    name: String,
    answer: Answer,
    /// The index of its page, and its offset.
    pub at: (usize, usize),
    attribute: Option<String>,
    /// The bytes of its row or its section, or else nothing.
    reach: Range<usize>,
}

impl Ruling {
    pub fn personal(at: (usize, usize), attribute: Option<&str>) -> Self {
        let attribute = attribute.map(str::to_owned);
        Self { name: String::new(), answer: Answer::Personal, at, attribute, reach: 0..0 }
    }

    /// That the variant `name` keeps rows from counting.
    pub fn barring(name: &str, answer: Answer, at: (usize, usize), place: &Place) -> Self {
        let row = place.row_at(at).filter(|_| place.scope != Scope::Page);
        let ends = row.and_then(|it| it.nodes.first().zip(it.nodes.last()));
        let reach = match ends {
            Some((first, _)) if answer == Answer::Later && place.scope == Scope::Row => {
                first.span.start..usize::MAX
            }
            Some(_) if answer == Answer::Later => at.1..usize::MAX,
            Some((first, last)) => first.span.start..last.span.end,
            None => 0..0,
        };
        Self { name: name.to_owned(), answer, at, attribute: None, reach }
    }

    pub fn bars(&self) -> bool {
        self.answer != Answer::Personal
    }

    /// Whether the row that it bars starts at this offset of that page.
    pub fn starts_at(&self, at: (usize, usize)) -> bool {
        (self.at.0, self.reach.start) == at
    }

    pub fn ends_rows(&self) -> bool {
        self.answer == Answer::Later
    }

    /// Whether it keeps the row from counting in which something is `used`.
    pub fn covers(&self, used: &Use) -> bool {
        self.at.0 == used.page && self.reach.contains(&used.holes.start)
    }

    /// Whether it calls personal a text that this `freedom` takes.
    pub fn frees(&self, freedom: &Freedom) -> bool {
        let is_here = |it: &Use| it.page == self.at.0 && it.span.contains(&self.at.1);
        !self.bars() && self.attribute == freedom.attribute && freedom.uses.iter().any(is_here)
    }
}

/// The values of fields that a prover can take.
pub fn taken<'f>(
    freedoms: &'f [Freedom],
    is_wanted: impl Fn(&str) -> bool + 'f,
) -> impl Iterator<Item = &'f Use> {
    let fields =
        freedoms.iter().filter(move |it| matches!(&it.leeway, Leeway::Field(name) if is_wanted(name)));
    fields.flat_map(|it| &it.uses).filter(|it| it.counts)
}

/// Fails if a prover can take one of the `fields` from a sample's row that the author has ruled out.
pub fn check(rulings: &[Ruling], freedoms: &[Freedom], fields: &[String]) -> Result<()> {
    for value in taken(freedoms, |name| fields.iter().any(|it| it == name)) {
        // Outside rows, the page must not get by with a slot in the place of that text.
        let is_passed = |it: &&Ruling| {
            let slots = freedoms.iter().filter(|it| matches!(it.leeway, Leeway::Text | Leeway::Figure));
            let mut uses = slots.flat_map(|it| &it.uses).filter(|it| it.page == value.page);
            it.bars()
                && it.reach.is_empty()
                && it.at.0 == value.page
                && uses.any(|used| used.span.contains(&it.at.1))
        };
        if let Some(Ruling { name, answer, .. }) = rulings.iter().find(|it| it.covers(value) || is_passed(it))
        {
            return Err(Error(format!(
                "no outline that the draft can write keeps {name} {answer}: a prover could still take {:?}. Let another \
                 text of those rows keep them from counting, or call no text beside it personal",
                value.value
            )));
        }
    }
    Ok(())
}

/// Fails if a row of the `pages` still gives `field` with one of the `words` that mark a total in any of its free texts.
pub fn check_total(
    shape: &Shape,
    (freedoms, pages): (&[Freedom], &[&[u8]]),
    field: &str,
    words: &str,
) -> Result<()> {
    let rows = Vec::from_iter(taken(freedoms, |name| name == field).map(|it| (it.page, it.rows.last())));
    for freedom in freedoms.iter().filter(|it| it.leeway == Leeway::Text) {
        let is_taken = |it: &&Use| !it.rows.is_empty() && rows.contains(&(it.page, it.rows.last()));
        let Some(text) = freedom.uses.iter().find(is_taken) else { continue };
        for word in words.split('|') {
            let mut page = pages[text.page].to_vec();
            page.splice(text.holes.start..text.holes.start, format!("{word} ").trim_start().bytes());
            let marked = shape.freedoms(0, &[&page]);
            if word.is_ascii()
                && taken(&marked, |name| name == field).any(|it| it.rows.last() == text.rows.last())
            {
                return Err(Error(format!(
                    "{field}.total has no effect: a row with {word:?} at {} still counts",
                    freedom.path
                )));
            }
        }
    }
    Ok(())
}
