//! From the aligned samples to an outline: its elements and choices, as the author decides.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_shape::outline::sample::{Node, Value as Attribute, tells_nothing};
use serde_json::{Map, Value};

use super::{
    Mark,
    align::Part,
    difference::{Answer, Scope, Variant, name},
    forms::{self, Forms, Standing},
    freedoms::Refused,
    rulings::Ruling,
    run::{Run, Tellings, Told, attribute, texts},
    script,
    ties::Site,
    wording::grouped,
};
use crate::{
    Error, Result,
    interview::{Interview, shortened},
};

/// The most characters of markup that a question shows. The texts of a longer part are asked about one by one.
const MAX_MARKUP: usize = 400;

pub struct Writer<'i, 'a, 'p> {
    pub interview: &'i mut Interview<'a>,
    pub marks: &'i [Mark<'p>],
    /// Each page's.
    pub customers: &'i [usize],
    /// Answers add to these.
    pub told: Tellings,
    /// For each uncounted variant, where its rows or sections start: as an earlier pass has found, and as this one does.
    pub barred: [BTreeSet<BTreeSet<(usize, usize)>>; 2],
    /// Each page's spelling of its customer's name, once that has been found.
    pub names: BTreeMap<usize, String>,
    /// The request's `lists`.
    pub lists: Map<String, Value>,
    /// What each row with fields says, after its page's index and its offset.
    pub rows: BTreeMap<(usize, usize), String>,
    /// Where the samples have the texts and tags with fields, in rows that count or not.
    pub fields_at: BTreeSet<(usize, usize)>,
    /// What the author has said of the samples' texts and elements.
    pub rulings: Vec<Ruling>,
    /// The choices so far in the innermost row, or else in the page.
    pub sites: Vec<Site>,
    /// The only option that counts for now at some of them, by their keys.
    pub pins: BTreeMap<String, usize>,
}

/// Where a part stands.
#[derive(Clone)]
pub struct Place<'r, 'n> {
    pub path: String,
    pub scope: Scope,
    /// The rows of the innermost list around it.
    pub rows: &'r [Run<'n>],
    /// In sections, the elements that could be either a heading, or a note on the row above.
    pub doubtful: &'r [Run<'n>],
    /// Whether it is in the smallest element that has both a field of an account and another text.
    pub is_near: bool,
    /// Whether a limit needs every row that counts.
    pub takes_all: bool,
    /// Whether a page may lack it, or have it twice.
    pub is_in_group: bool,
    /// Whether the author has called a part around it personal.
    pub is_personal: bool,
    /// What a question about a part around it has shown in full.
    pub shown: Option<Run<'n>>,
    /// The name of an uncounted variant around it that has no words of its own.
    pub barred_by: Option<String>,
}

impl<'n> Place<'_, 'n> {
    pub fn root() -> Self {
        let (path, scope) = ("page".to_owned(), Scope::Page);
        Self {
            path,
            scope,
            rows: &[],
            doubtful: &[],
            is_near: false,
            takes_all: false,
            is_in_group: false,
            is_personal: false,
            shown: None,
            barred_by: None,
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

/// Where each of `runs` starts, after its page's index.
pub fn starts(runs: &[Run]) -> Vec<(usize, usize)> {
    runs.iter().map(|it| (it.page, it.at)).collect()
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
                let is_near = place.is_near || self.is_around_field(runs[0], content);
                let place = &Place { is_near, ..place.clone() };
                self.tied(runs, place, |writer| {
                    let start = writer.start_tag(runs, place)?;
                    let end = Forms::constant(runs[0].nodes[0].end.as_deref().unwrap_or_default());
                    Ok(Forms::joined(&[start, writer.sequence(content, place)?, end], forms::element))
                })
            }
            Part::Choice(parts, branches) => self.choice(parts, branches, place),
            Part::Rows(kinds) if self.marks_in(kinds[0].runs[0]).next().is_some() => {
                self.counted_rows(&kinds[0], place)
            }
            Part::Rows(kinds) => self.other_rows(kinds, place),
            Part::Sections(sections) => self.sections(sections, place),
        }
    }

    pub fn marks_in(&self, run: Run) -> impl Iterator<Item = &Mark<'_>> {
        self.marks.iter().filter(move |mark| run.has((0, mark.offset)))
    }

    /// Whether the element in `run`, with this `content`, is the smallest to have a field of an account and another text.
    fn is_around_field(&self, run: Run, content: &[Part]) -> bool {
        let has_both = |run: Run| self.marks_in(run).any(|it| it.is_of_row) && texts(run.nodes).len() > 1;
        has_both(run) && !content.iter().any(|it| matches!(it, Part::Element(runs, _) if has_both(runs[0])))
    }

    /// Whether the `attribute` that these `runs` have may have any value. If not, it is aligned like a text.
    fn is_any(&self, runs: &[Run], attribute: &Attribute, place: &Place) -> bool {
        let node = &runs[0].nodes[0];
        if !attribute.is_unshown[0] || self.marks_at(runs[0], Some(&attribute.name)).next().is_some() {
            return false;
        }
        let is_near = place.is_near
            || place.scope != Scope::Page
            || self.marks_in(runs[0]).next().is_some()
            || script::has_fields(node);
        let is_shared = attribute.written.len() <= MAX_MARKUP
            && runs.iter().all(|it| it.nodes[0].values.contains(attribute))
            && runs.iter().any(|it| self.customers[it.page] != self.customers[runs[0].page]);
        let is_refused = runs.iter().any(|it| self.interview.refused.has(Refused::Any, (it.page, it.at)) > 0);
        tells_nothing(&attribute.name, &node.name) || !is_near && !is_shared && !is_refused
    }

    fn start_tag<'n>(&mut self, runs: &[Run<'n>], place: &Place<'_, 'n>) -> Result<Forms> {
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
                let is_any = self.is_any(&having, value, place);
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
        let options = options.into_iter().zip(counts).collect();
        Ok(self.choose((&place.path, "tag"), builds.iter().map(|it| starts(it)), options, forms::either_tag))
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
        // A text that only some of the runs have is a variant of its own, so no answer here may cover it.
        let bare = |text: &str| text.replace(|c: char| c.is_ascii_digit() || ",.".contains(c), "");
        let all = Vec::from_iter(runs.iter().map(|it| bare(&it.markup(&|_| true))));
        let is_uniform = all.iter().all(|it| *it == all[0]);
        let values =
            Vec::from_iter(runs.iter().map(|it| BTreeSet::from_iter(it.values().into_iter().map(bare))));
        let markup = runs[0].markup(&|text| values.iter().all(|it| it.contains(&bare(text))));
        let text = match markup.char_indices().nth(MAX_MARKUP) {
            Some((end, _)) => format!("{}…", &markup[..end]),
            None => markup.clone(),
        };
        let is_whole = is_uniform && text == markup;
        let mut variant = self.variant(runs, (wording, text), place);
        variant.row = variant.row.filter(|_| is_uniform);
        let answer = self.interview.answer_for(&variant)?;
        let is_asked = answer.is_some() || !self.is_own(runs[0], &variant, place);
        let shown = (is_whole && is_asked).then_some(runs[0]).or(place.shown);
        let is_personal = place.is_personal || answer == Some(Answer::Personal);
        let has_words =
            texts(runs[0].nodes).iter().any(|it| values.iter().all(|all| all.contains(&bare(it.1))));
        let is_barred = answer == Some(Answer::Uncounted) && !has_words && place.scope == Scope::Row;
        let barred_by = is_barred.then(|| variant.name.clone());
        Ok((variant, Place { is_personal, shown, barred_by, is_in_group: true, ..place.clone() }))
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
            let ends =
                |run: &Run| !run.nodes.is_empty() && self.told.get(&(run.page, run.at)) == Some(&Told::Ends);
            let is_heading = groups.len() > 1 && runs.iter().all(ends);
            let answer = if is_heading { Some(Answer::Later) } else { self.interview.answer_for(variant)? };
            let is_usual = groups.len() == 1 || index == 0 && self.is_own(runs[0], variant, place);
            counts.push(self.settle(variant, (answer, is_usual), &starts(runs), place)?);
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
    ) -> Result<Standing> {
        if let (Some(outer), Some(Answer::Harmless)) = (&place.barred_by, answer) {
            return Err(Error(format!(
                "{} can't be harmless, since it stands only in {outer}, which is uncounted. If only some of the texts \
                 in that keep a row from counting, call those uncounted, and {outer} harmless",
                variant.name
            )));
        }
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
            return Ok(if variant.lacks_field { Standing::Uncounted } else { Standing::Unknown });
        }
        match answer {
            Some(Answer::Later) => self.end_rows(places, place),
            Some(_) => self.ask_if_note(variant, answer, places, place)?,
            None => {}
        }
        if let Some(answer @ (Answer::Uncounted | Answer::Later)) = answer {
            self.barred[1].extend(Some(rows).filter(|it| !it.is_empty()));
            self.rulings.extend(places.iter().map(|&at| Ruling::barring(&variant.name, answer, at, place)));
            let ends = answer == Answer::Later && place.scope != Scope::Page;
            return Ok(if ends { Standing::Ends } else { Standing::Uncounted });
        }
        Ok(if variant.lacks_field { Standing::Uncounted } else { Standing::Counts })
    }

    /// Has the next pass start a section with each element among rows that has one of these `places`.
    fn end_rows(&mut self, places: &[(usize, usize)], place: &Place) {
        for &at in places.iter().filter(|_| place.scope != Scope::Page) {
            let nodes = place.row_at(at).map_or(&[][..], |row| row.nodes);
            // A heading already does.
            let mut nodes = nodes.iter().skip(usize::from(place.scope == Scope::Section));
            let node = nodes.find(|it| it.span.contains(&at.1));
            self.told.extend(node.map(|it| ((at.0, it.span.start), Told::Ends)));
        }
    }

    /// Asks which rows a `variant` speaks of, if it stands only in headings that could be notes, and that matters.
    fn ask_if_note(
        &mut self,
        variant: &Variant,
        answer: Option<Answer>,
        places: &[(usize, usize)],
        place: &Place,
    ) -> Result<()> {
        let heading = |&at: &(usize, usize)| place.doubtful.iter().find(|it| it.has(at));
        let is_barred = |row: &Run| self.barred[0].iter().any(|it| it.contains(&(row.page, row.at)));
        let starts_section = |run: &Run| place.rows.iter().any(|it| (it.page, it.at) == (run.page, run.at));
        let resumes =
            place.rows.iter().any(is_barred) && places.iter().filter_map(heading).all(starts_section);
        let matters = answer == Some(Answer::Uncounted) || resumes;
        let Some(headings) = places.iter().map(heading).collect::<Option<Vec<_>>>().filter(|_| matters)
        else {
            return Ok(());
        };
        if headings.iter().any(|it| self.told.contains_key(&(it.page, it.at))) {
            return Ok(());
        }
        let text =
            format!("{:?} stands between rows. Which does it speak of?", shortened(&headings[0].read()));
        let options = ["the rows below it, as a heading does", "the row above it, as a note does"];
        let chosen =
            self.interview.choose(format!("{}.of", variant.name), text, options.map(str::to_owned).into())?;
        for run in headings.into_iter().filter(|it| !it.nodes.is_empty()) {
            let told = match (chosen, starts_section(run)) {
                (Some(1), true) => Some(Told::Note),
                // It stands above the headings that follow.
                (Some(0), false) => Some(Told::Ends),
                _ => None,
            };
            self.told.extend(told.map(|it| ((run.page, run.at), it)));
        }
        Ok(())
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
        let options = options.into_iter().zip(counts).collect();
        Ok(self.choose((&place.path, "branch"), groups.iter().map(|it| starts(it)), options, forms::either))
    }
}
