//! From the aligned samples to an outline: its elements and choices, as the author decides.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_shape::outline::sample::Node;
use serde_json::{Map, Value};

use super::{
    Mark,
    align::Part,
    difference::{Answer, Scope, Variant, name},
    forms::{self, Forms, Standing},
    run::{Run, attribute, may_tell_kind, texts},
    script,
    wording::grouped,
};
use crate::{
    Result,
    interview::{Interview, shortened},
};

/// The most characters of markup that a question shows. The texts of a longer part are asked about one by one.
const MAX_MARKUP: usize = 400;

pub struct Writer<'i, 'a, 'p> {
    pub interview: &'i mut Interview<'a>,
    pub marks: &'i [Mark<'p>],
    /// Each page's.
    pub customers: &'i [usize],
    /// The rows after which no others count, each as a page's index and an offset. Answers add to them.
    pub headings: BTreeSet<(usize, usize)>,
    /// For each uncounted variant, where its rows or sections start: as an earlier pass has found, and as this one does.
    pub barred: [BTreeSet<BTreeSet<(usize, usize)>>; 2],
    /// Each page's spelling of its customer's name, once that has been found.
    pub names: BTreeMap<usize, String>,
    /// The request's `lists`.
    pub lists: Map<String, Value>,
    /// What each row with fields says, after its page's index.
    pub rows: Vec<(usize, String)>,
    /// The amounts outside the rows that count, with what stands around them.
    pub unread: Vec<String>,
}

/// Where a part stands.
#[derive(Clone)]
pub struct Place<'r, 'n> {
    pub path: String,
    pub scope: Scope,
    /// The rows of the innermost list around it.
    pub rows: &'r [Run<'n>],
    /// The innermost elements around it that have several texts.
    pub around: &'r [Run<'n>],
    /// Whether a limit needs every row that counts.
    pub takes_all: bool,
    /// Whether a page may lack it, or have it twice.
    pub is_in_group: bool,
    /// Whether the author has called a part around it personal.
    pub is_personal: bool,
    /// What a question about a part around it has shown in full.
    pub shown: Option<Run<'n>>,
}

impl<'n> Place<'_, 'n> {
    pub fn root() -> Self {
        let (path, scope) = ("page".to_owned(), Scope::Page);
        Self {
            path,
            scope,
            rows: &[],
            around: &[],
            takes_all: false,
            is_in_group: false,
            is_personal: false,
            shown: None,
        }
    }

    pub fn step(&self, step: &str) -> Self {
        Self { path: format!("{} > {step}", self.path), ..self.clone() }
    }

    pub fn row_at(&self, at: (usize, usize)) -> Option<Run<'n>> {
        self.rows.iter().copied().find(|row| row.has(at))
    }
}

/// A part in a path: an element's name, with any id or class that all samples give it.
pub fn step(part: &Part) -> String {
    let Part::Element(runs, _) = part else {
        return if let Part::Text(_) = part { "text" } else { "rows" }.to_owned();
    };
    let shared = |mark: char, name: &str| {
        let first =
            |run: &Run<'_>| attribute(&run.nodes[0], name).split_whitespace().next().map(str::to_owned);
        first(&runs[0])
            .filter(|own| runs.iter().all(|it| first(it).as_ref() == Some(own)))
            .map(|it| format!("{mark}{it}"))
    };
    runs[0].nodes[0].name.clone() + &shared('#', "id").or_else(|| shared('.', "class")).unwrap_or_default()
}

/// The step of each of some `parts`, with a number if an earlier one has the same.
fn steps(parts: &[Part]) -> Vec<String> {
    let of = |part: &Part| match part {
        Part::Choice(parts, _) => format!("{}?", step(&parts[0])),

        _ => step(part),
    };
    let all = Vec::from_iter(parts.iter().map(of));
    let numbered =
        |(index, step): (usize, &String)| match all[..index].iter().filter(|it| *it == step).count() {
            0 => step.clone(),
            earlier => format!("{step} {}", earlier + 1),
        };
    all.iter().enumerate().map(numbered).collect()
}

impl Writer<'_, '_, '_> {
    pub fn sequence<'n>(&mut self, parts: &[Part<'n>], place: &Place<'_, 'n>) -> Result<Forms> {
        let parts = parts.iter().zip(steps(parts)).map(|(part, step)| self.part(part, &place.step(&step)));
        Ok(Forms::joined(&parts.collect::<Result<Vec<_>>>()?, forms::in_turn))
    }

    pub fn part<'n>(&mut self, part: &Part<'n>, place: &Place<'_, 'n>) -> Result<Forms> {
        match part {
            Part::Text(runs) => self.value(runs, None, place),
            Part::Element(runs, content) => {
                let start = self.start_tag(runs, place)?;
                let end = Forms::constant(runs[0].nodes[0].end.as_deref().unwrap_or_default());
                let around = if texts(runs[0].nodes).len() > 1 { runs } else { place.around };
                let content = self.sequence(content, &Place { around, ..place.clone() })?;
                Ok(Forms::joined(&[start, content, end], forms::element))
            }
            Part::Choice(parts, branches) => self.choice(parts, branches, place),
            Part::Rows(kinds) if self.marks_in(kinds[0].runs[0]).next().is_some() => {
                self.counted_rows(&kinds[0], place)
            }
            Part::Rows(kinds) => self.other_rows(kinds, place),
            Part::Sections { headings, bare, bodies, whole } => {
                self.sections((headings, bare), bodies, whole, place)
            }
        }
    }

    pub fn marks_in(&self, run: Run) -> impl Iterator<Item = &Mark<'_>> {
        self.marks.iter().filter(move |mark| run.has((0, mark.offset)))
    }

    fn start_tag<'n>(&mut self, runs: &[Run<'n>], place: &Place<'_, 'n>) -> Result<Forms> {
        let is_near = place.scope == Scope::Row
            || self.marks_in(runs[0]).next().is_some()
            || script::has_fields(&runs[0].nodes[0]);
        let build =
            |node: &'n Node| (&node.start, Vec::from_iter(node.values.iter().map(|it| it.is_unshown)));
        let builds = grouped(runs.iter().copied(), |run| build(&run.nodes[0]));
        let mut options = Vec::new();
        let mut variants = Vec::new();
        for build in &builds {
            let (node, mut parts) = (&build[0].nodes[0], Vec::new());
            let mut shown = String::new();
            for (constant, value) in node.start.iter().zip(&node.values) {
                let is_same = |run: &Run| {
                    run.nodes[0]
                        .values
                        .iter()
                        .any(|it| (&it.name, it.is_unshown) == (&value.name, value.is_unshown))
                };
                let having = Vec::from_iter(runs.iter().copied().filter(is_same));
                let is_marked = self.marks_at(having[0], Some(&value.name)).next().is_some();
                let may_tell = place.scope != Scope::Page && may_tell_kind(&value.name);
                let is_any = value.is_unshown[usize::from(is_near)] && !is_marked && !may_tell;
                shown += &format!("{constant}{}", if is_any { "…" } else { &value.written });
                parts.push(Forms::constant(constant));
                parts.push(match is_any {
                    true => Forms::constant("{any}"),
                    false => {
                        self.value(&having, Some(&value.name), &place.step(&format!("@{}", value.name)))?
                    }
                });
            }
            let last = &node.start[node.values.len()];
            parts.push(Forms::constant(last));
            options.push(Forms::joined(&parts, forms::start_tags));
            variants.push(self.variant(build, (&node.start.concat(), shown + last), place));
        }
        let counts = self.decide(&builds, variants, &options, place)?;
        Ok(Forms::choice(&Vec::from_iter(options.into_iter().zip(counts)), forms::either_tag))
    }

    /// What some `runs` have, which has this wording and is shown as this text.
    pub fn variant(&self, runs: &[Run], (wording, text): (&str, String), place: &Place) -> Variant {
        Variant {
            name: name(&place.path, wording),
            text,
            customers: BTreeSet::from_iter(runs.iter().map(|it| self.customers[it.page])).len(),
            row: place.row_at((runs[0].page, runs[0].at)).map(|row| shortened(&row.read())),
            ..Variant::default()
        }
    }

    /// The variant for a branch that these `runs` have, and the place of what only that branch has.
    pub fn branch<'r, 'n>(
        &mut self,
        runs: &[Run<'n>],
        wording: &str,
        place: &Place<'r, 'n>,
    ) -> Result<(Variant, Place<'r, 'n>)> {
        let markup = runs[0].markup();
        let shown = (markup.chars().count() <= MAX_MARKUP).then_some(runs[0]);
        let text = if shown.is_some() {
            markup
        } else {
            format!("{}…", String::from_iter(markup.chars().take(MAX_MARKUP)))
        };
        let variant = self.variant(runs, (wording, text), place);
        let is_personal = place.is_personal || self.interview.answer_for(&variant)? == Some(Answer::Personal);
        Ok((variant, Place { is_personal, shown: shown.or(place.shown), is_in_group: true, ..place.clone() }))
    }

    /// The standing of each of the `variants`. They are what each of the `groups` of runs has, and are written as `options`.
    pub fn decide(
        &mut self,
        groups: &[Vec<Run>],
        mut variants: Vec<Variant>,
        options: &[Forms],
        place: &Place,
    ) -> Result<Vec<Standing>> {
        let fields = BTreeSet::from_iter(options.iter().flat_map(|it| &it.fields));
        let mut counts = Vec::new();
        for (index, (variant, runs)) in variants.iter_mut().zip(groups).enumerate() {
            variant.lacks_field = options[index].fields.len() < fields.len();
            let starts = Vec::from_iter(runs.iter().map(|it| (it.page, it.at)));
            let is_heading = groups.len() > 1
                && runs.iter().all(|it| self.headings.iter().any(|&at| it.has(at) && it.at == at.1));
            let answer =
                if is_heading { Some(Answer::Uncounted) } else { self.interview.answer_for(variant)? };
            let is_usual = groups.len() == 1 || index == 0 && self.is_own(runs[0], variant, place);
            counts.push(self.settle(variant, (answer, is_usual), &starts, place));
        }
        self.interview.ask_about(&place.path, place.scope, variants);
        Ok(counts)
    }

    /// Whether the first `variant` of a place, which `run` has, is part of what the author points at, or is nothing.
    pub fn is_own(&self, run: Run, variant: &Variant, place: &Place) -> bool {
        let row = place.row_at((run.page, run.at)).filter(|_| place.scope != Scope::Page);
        variant.text.is_empty() && run.page == 0 || self.marks_in(row.unwrap_or(run)).next().is_some()
    }

    /// The standing of a `variant`, which the samples have at these places. It is open unless it has an `answer`, is the
    /// usual one, or has been shown.
    pub fn settle(
        &mut self,
        variant: &mut Variant,
        (answer, is_usual): (Option<Answer>, bool),
        places: &[(usize, usize)],
        place: &Place,
    ) -> Standing {
        let was_shown = place.shown.is_some_and(|run| places.iter().any(|&at| run.has(at)));
        variant.is_open = answer.is_none() && (variant.lacks_field || !is_usual && !was_shown);
        let rows = places.iter().filter_map(|&at| place.row_at(at)).filter(|_| place.scope != Scope::Page);
        let rows = BTreeSet::from_iter(rows.map(|row| (row.page, row.at)));
        // A variant that goes with an uncounted one says the same, as a row's class does.
        let is_implied = match variant.lacks_field {
            true => {
                !rows.is_empty() && rows.iter().all(|row| self.barred[0].iter().any(|it| it.contains(row)))
            }
            false => self.barred[0].contains(&rows),
        };
        if variant.is_open && is_implied && variant.customers > 1 {
            variant.is_open = false;
            return if variant.lacks_field { Standing::Uncounted } else { Standing::Unknown };
        }
        if answer == Some(Answer::Later) && place.scope == Scope::Row {
            self.headings.extend(&rows);
        }
        if matches!(answer, Some(Answer::Uncounted | Answer::Later)) {
            self.barred[1].extend(Some(rows).filter(|it| !it.is_empty()));
            return Standing::Uncounted;
        }
        if variant.lacks_field { Standing::Uncounted } else { Standing::Counts }
    }

    fn choice<'n>(
        &mut self,
        parts: &[Part<'n>],
        branches: &[(Vec<usize>, Vec<Run<'n>>)],
        place: &Place<'_, 'n>,
    ) -> Result<Forms> {
        let (steps, mut variants, mut options) = (steps(parts), Vec::new(), Vec::new());
        let common = Place { is_in_group: true, ..place.clone() };
        for (number, (selection, runs)) in branches.iter().enumerate() {
            let wording = Vec::from_iter(selection.iter().map(|&it| steps[it].as_str())).join(" ");
            let (variant, own) = self.branch(runs, &wording, place)?;

            let is_own = |index: &usize| {
                branches.iter().enumerate().all(|(other, it)| other == number || !it.0.contains(index))
            };
            let written = selection
                .iter()
                .map(|it| self.part(&parts[*it], &if is_own(it) { &own } else { &common }.step(&steps[*it])));
            options.push(Forms::joined(&written.collect::<Result<Vec<_>>>()?, forms::in_turn));
            variants.push(variant);
        }
        let groups = Vec::from_iter(branches.iter().map(|it| it.1.clone()));
        let counts = self.decide(&groups, variants, &options, place)?;
        Ok(Forms::choice(&Vec::from_iter(options.into_iter().zip(counts)), forms::either))
    }
}
