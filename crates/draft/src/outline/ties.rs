//! Choices that go together, which an outline allows only as the samples have combined them.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    difference::Scope,
    forms::{self, Forms, Standing},
    freedoms::Refused,
    run::Run,
    write::{Place, Writer, starts},
};
use crate::Result;

/// The most bytes of an element outside rows that is written once for each combination, unless the author insists.
const MAX_REPEATED: usize = 2000;

/// A place with several options that count.
#[derive(Clone)]
pub struct Site {
    pub key: String,
    /// The index of the option that the samples have at each page's index and offset.
    options: BTreeMap<(usize, usize), usize>,
}

impl Site {
    /// The option in this `run`.
    pub fn option(&self, run: Run) -> Option<usize> {
        let mut later = self.options.range((run.page, run.at)..);
        later.next().filter(|it| run.has(*it.0)).map(|it| *it.1)
    }
}

impl Writer<'_, '_, '_> {
    /// One of some `options`, which the samples have at these `places`. The `key` has their path and their sort.
    pub fn choose(
        &mut self,
        key: (&str, &str),
        places: impl Iterator<Item = Vec<(usize, usize)>>,
        mut options: Vec<(Forms, Standing)>,
        join: impl Fn(&[&str]) -> String,
    ) -> Forms {
        let key = format!("{} {}", key.0, key.1);
        let counts = |it: &(Forms, Standing)| it.0.counts(it.1);
        // Texts with other codes may share one slot.
        let first_like = |own: &(Forms, Standing)| {
            let is_same = |it: &(Forms, Standing)| {
                std::ptr::eq(it, own) || key.ends_with("text") && it.0.counted == own.0.counted
            };
            options.iter().position(|it| counts(it) && counts(own) && is_same(it))
        };
        let indexes = Vec::from_iter(options.iter().map(first_like));
        let chosen = places.zip(&indexes).filter_map(|(places, index)| Some((places, (*index)?)));
        let chosen = BTreeMap::from_iter(
            chosen.flat_map(|(places, index)| places.into_iter().map(move |at| (at, index))),
        );
        if let Some(&pin) = self.pins.get(&key) {
            options
                .iter_mut()
                .zip(indexes)
                .filter(|it| it.1 != Some(pin))
                .for_each(|it| it.0.1 = Standing::Unknown);
        }
        if BTreeSet::from_iter(chosen.values()).len() > 1 && self.sites.iter().all(|it| it.key != key) {
            self.sites.push(Site { key, options: chosen });
        }
        Forms::choice(&options, join)
    }

    /// What `write` gives while only these options count.
    pub fn pinned(
        &mut self,
        pins: impl Iterator<Item = (String, usize)>,
        write: impl FnOnce(&mut Self) -> Result<Forms>,
    ) -> Result<Forms> {
        let (before, known) = (self.pins.clone(), self.sites.len());
        self.pins.extend(pins);
        // Its own sites are found anew.
        let forms = write(self);
        self.pins = before;
        self.sites.truncate(known);
        forms
    }

    /// The element that `write` gives for these `runs`, once for each combination of the choices in it that go together.
    pub fn tied(
        &mut self,
        runs: &[Run],
        place: &Place,
        write: impl Fn(&mut Self) -> Result<Forms>,
    ) -> Result<Forms> {
        let outer = std::mem::take(&mut self.sites);
        let mut forms = write(self)?;
        let sites = std::mem::take(&mut self.sites);
        let starts_row = place.row_at((runs[0].page, runs[0].at)).is_some_and(|row| row.at == runs[0].at);
        let is_row = starts_row && place.scope != Scope::Section;
        let may_repeat =
            place.scope != Scope::Page || !place.rows.is_empty() || forms.counted.len() <= MAX_REPEATED;
        let is_refused =
            |site: &Site| site.options.keys().any(|&at| self.interview.refused.has(Refused::Mix, at) > 0);
        let go_together = |one: &Site, other: &Site| {
            let pairs =
                BTreeSet::from_iter(runs.iter().filter_map(|&it| one.option(it).zip(other.option(it))));
            let ones = BTreeSet::from_iter(pairs.iter().map(|it| it.0)).len();
            let others = BTreeSet::from_iter(pairs.iter().map(|it| it.1)).len();
            // A row without fields is a label and what it says.
            let is_likely = pairs.len() == ones.max(others)
                || !place.rows.is_empty() && forms.fields.is_empty() && is_row;
            pairs.len() < ones * others && (is_likely && may_repeat || is_refused(one) && is_refused(other))
        };
        // A section can't start with a choice.
        let is_tied = |own: &&Site| {
            is_row == starts_row && sites.iter().any(|it| it.key != own.key && go_together(own, it))
        };
        let (tied, others): (Vec<_>, Vec<_>) = sites.iter().partition(is_tied);
        let mut combinations: BTreeMap<Vec<Option<usize>>, Vec<Run>> = BTreeMap::new();
        for &run in runs.iter().filter(|_| !tied.is_empty()) {
            combinations.entry(tied.iter().map(|it| it.option(run)).collect()).or_default().push(run);
        }
        // A run with an uncounted option lacks its site, and shows no combination that counts.
        let is_barred = |run: &Run| self.rulings.iter().any(|it| it.bars() && run.has(it.at));
        combinations.retain(|_, runs| !runs.iter().all(is_barred));
        let mut options = Vec::new();
        for combination in combinations.keys() {
            let pins = tied
                .iter()
                .zip(combination)
                .filter_map(|(site, option)| Some((site.key.clone(), (*option)?)));
            options.push((self.pinned(pins, &write)?, Standing::Counts));
        }
        self.sites = outer.into_iter().chain(others.into_iter().cloned()).collect();
        if !options.is_empty() {
            let join = if is_row { forms::kinds } else { forms::either };
            let chosen =
                self.choose((&place.path, "mix"), combinations.values().map(|it| starts(it)), options, join);
            (forms.counted, forms.never_counts) = (chosen.counted, chosen.never_counts);
        }
        Ok(forms)
    }
}
