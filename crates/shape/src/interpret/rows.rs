//! Takes the picked rows, and checks what concerns a list as a whole.

use std::collections::BTreeSet;

use super::{Found, Matched};
use crate::language::{End, List, Shape, Take};
use crate::{Fault, NewName, Pick, Unmet};

/// What the pages have under some picks.
pub struct Taken {
    /// For each field.
    pub values: Vec<Vec<Found>>,
    pub new_names: BTreeSet<NewName>,
    /// For each list, how many rows it has.
    rows: Vec<usize>,
    /// For each list, how many of those are taken.
    taken: Vec<usize>,
    unused: BTreeSet<Pick>,
}

impl Taken {
    pub fn of(shape: &Shape, pages: &[Matched], picks: &[Pick]) -> Result<Self, Unmet> {
        let mut taken = Self {
            values: vec![Vec::new(); shape.fields.len()],
            new_names: BTreeSet::new(),
            rows: vec![0; shape.lists.len()],
            taken: vec![0; shape.lists.len()],
            unused: picks.iter().copied().collect(),
        };
        for (page, matched) in pages.iter().enumerate() {
            taken.add(shape, page, matched).map_err(|unmet| unmet.moved(|spot| spot.page = page))?;
        }
        if taken.unused.is_empty() { Ok(taken) } else { Err(Unmet::Picks) }
    }

    fn add(&mut self, shape: &Shape, page: usize, matched: &Matched) -> Result<(), Unmet> {
        matched.values.iter().for_each(|(field, found)| self.values[*field].push(found.clone()));
        self.new_names.extend(matched.new_names.iter().cloned());
        if !matched.picks.iter().all(|&offset| self.unused.remove(&Pick { page, offset })) {
            return Err(Unmet::Picks);
        }
        for &offset in &matched.shared_picks {
            self.unused.remove(&Pick { page, offset });
        }
        for row in &matched.rows {
            let pick = Pick { page, offset: row.offset };
            let is_taken = !shape.lists[row.list].has_picks() || self.unused.remove(&pick);
            self.rows[row.list] += 1;
            self.taken[row.list] += usize::from(is_taken);
            if let Some(read) = if is_taken { Some(&row.taken) } else { row.skipped.as_ref() } {
                self.add(shape, page, read.as_ref().map_err(Unmet::clone)?)?;
            }
        }
        matched.ones.iter().try_for_each(|&list| match std::mem::take(&mut self.taken[list]) {
            0 => Err(Unmet::at(&shape.lists[list].place, Fault::NoRow)),
            1 => Ok(()),
            _ => Err(Unmet::at(&shape.lists[list].place, Fault::TooManyRows)),
        })
    }

    /// `pages` are those of the list's request.
    pub fn check_list(&self, shape: &Shape, index: usize, pages: &[Matched]) -> Result<(), Unmet> {
        let (list, rows, taken) = (&shape.lists[index], self.rows[index], self.taken[index]);
        let repeats = |id: usize| {
            let ids = &self.values[id];
            (0..ids.len()).any(|at| ids[..at].iter().any(|earlier| earlier.value == ids[at].value))
        };
        let is_flagged = |last: bool| {
            (1..)
                .zip(pages)
                .all(|(number, page)| page.flags.contains(&(index, last == (number == pages.len()))))
        };
        let fault = match list.take {
            Take::All(End::FewerThan(size)) if rows >= size => Fault::NoEnd,
            Take::All(End::Count) if !pages[0].counts.contains(&(index, rows)) => Fault::NoEnd,
            Take::All(End::LastFlag(last)) if !is_flagged(last) => Fault::NoEnd,
            _ if taken < list.least || rows == 0 && list.needs_any_row => Fault::NoRow,
            _ if taken > list.most || list.most_tallied().is_some_and(|most| rows > most) => {
                Fault::TooManyRows
            }
            _ if list.distinct.is_some_and(repeats) => Fault::SameRow,
            _ => return Ok(()),
        };
        Err(Unmet::at(&list.place, fault))
    }
}

impl List {
    /// Whether a page with this flag is its last.
    pub fn is_last(&self, flag: bool) -> bool {
        self.take == Take::All(End::LastFlag(flag))
    }
}
