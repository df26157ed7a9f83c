//! From the aligned samples to an outline: its elements, choices and lists, as the author decides.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_shape::outline::sample::Node;
use serde_json::{Map, Value, json};

use super::{
    Mark,
    align::{Group, Part},
    difference::{Answer, Scope, Variant, name},
    forms::{self, Forms, Standing},
    run::{Run, attribute, texts},
    wording::grouped,
};
use crate::{
    Kind, Result,
    check::unread,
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
fn step(part: &Part) -> String {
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

    fn part<'n>(&mut self, part: &Part<'n>, place: &Place<'_, 'n>) -> Result<Forms> {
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

    fn marks_in(&self, run: Run) -> impl Iterator<Item = &Mark<'_>> {
        self.marks.iter().filter(move |mark| run.has((0, mark.offset)))
    }

    fn start_tag<'n>(&mut self, runs: &[Run<'n>], place: &Place<'_, 'n>) -> Result<Forms> {
        let is_near = place.scope == Scope::Row || self.marks_in(runs[0]).next().is_some();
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
                let is_any = value.is_unshown[usize::from(is_near)] && !is_marked;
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
    fn variant(&self, runs: &[Run], (wording, text): (&str, String), place: &Place) -> Variant {
        Variant {
            name: name(&place.path, wording),
            text,
            customers: BTreeSet::from_iter(runs.iter().map(|it| self.customers[it.page])).len(),
            row: place.row_at((runs[0].page, runs[0].at)).map(|row| shortened(&row.read())),
            ..Variant::default()
        }
    }

    /// The variant for a branch that these `runs` have, and the place of what only that branch has.
    fn branch<'r, 'n>(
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
    fn decide(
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

    /// A list without fields. A kind of row that some customer lacks is asked about.
    fn other_rows<'n>(&mut self, kinds: &[Group<'n>], place: &Place<'_, 'n>) -> Result<Forms> {
        let (mut variants, mut options) = (Vec::new(), Vec::new());
        for (number, Group { runs, parts }) in (1..).zip(kinds) {
            let wording = format!("{} {number}", step(&parts[0]));
            let (mut variant, own) = self.branch(runs, &wording, place)?;
            let answer = self.interview.answer_for(&variant)?;
            let is_usual =
                self.customers.iter().all(|&it| runs.iter().any(|run| self.customers[run.page] == it));
            let starts = Vec::from_iter(runs.iter().map(|it| (it.page, it.at)));
            let counts = self.settle(&mut variant, (answer, is_usual), &starts, place);
            let rows = if place.scope == Scope::Page { runs } else { place.rows };
            let own = Place { rows, shown: if is_usual { place.shown } else { own.shown }, ..own };
            options.push((self.part(&parts[0], &own.step(&wording))?, counts));
            variants.push(variant);
        }
        self.interview.ask_about(&place.path, place.scope, variants);
        let list = Forms::choice(&options, |kinds| forms::group("rows", kinds));
        let barred = options.iter().flat_map(|(it, standing)| {
            if it.is_barred(*standing) { vec![it.loose.clone()] } else { it.uncounted.clone() }
        });
        Ok(Forms {
            never_counts: false,
            uncounted: barred.map(|row| forms::in_turn(&[&list.loose, &row, &list.loose])).collect(),
            ..list
        })
    }

    fn counted_rows<'n>(
        &mut self,
        Group { runs, parts }: &Group<'n>,
        place: &Place<'_, 'n>,
    ) -> Result<Forms> {
        let takes_all = self.marks_in(runs[0]).any(|mark| self.interview.is_capped(&mark.pointer.name));
        let inner = Place {
            scope: Scope::Row,
            rows: runs,
            takes_all,
            is_in_group: true,
            shown: None,
            ..place.clone()
        };
        let mut row = self.part(&parts[0], &inner.step(&step(&parts[0])))?;
        if !takes_all {
            self.keep_totals_out(&mut row)?;
        }
        self.list(&row, runs, place)
    }

    /// Asks what tells an account from a total, if a `row` has only free text beside its amount.
    fn keep_totals_out(&mut self, row: &mut Forms) -> Result<()> {
        let Some(field) = row
            .fields
            .first()
            .filter(|it| row.fields.len() == 1 && self.interview.fields[*it]["type"] == "amount")
        else {
            return Ok(());
        };
        let texts =
            String::from_iter(row.counted.split('<').map(|it| it.split_once('>').map_or(it, |it| it.1)));
        let has_more =
            ["{digits}", "{token", "{one of", "{either}", "{text but"].iter().any(|it| texts.contains(it));
        let question = format!("{field}.total");
        if (has_more || !texts.contains("{text}")) && self.interview.setting(&question).is_none() {
            return Ok(());
        }
        let text = format!(
            "A row has only free text beside {field}, so a total would pass for an account. Which words mark a total?"
        );
        let choices = [
            ("Total|Sum", "a row with one of these words can't be picked"),
            ("none", "this list never has a total"),
        ];
        let choices = choices.map(|(answer, meaning)| (answer.to_owned(), meaning.to_owned()));
        if let Some(words) = self.interview.answer(question, text, choices.into()).filter(|&it| it != "none")
        {
            row.counted = row.counted.replace("{text}", &format!("{{text but {words}}}"));
        }
        Ok(())
    }

    /// The list of these `runs`, which are written as `row`. It has a name if they have fields of their own.
    fn list(&mut self, row: &Forms, runs: &[Run], place: &Place) -> Result<Forms> {
        let mut own =
            Vec::from_iter(self.marks.iter().map(|it| it.pointer).filter(|it| row.fields.contains(&it.name)));
        own.sort_by_key(|it| it.kind != Kind::Amount);
        let fields = Vec::from_iter(own.iter().map(|it| it.name.as_str()));
        let mut marker = "rows".to_owned();
        if row.never_counts {
            return Err(unread(self.marks_in(runs[0]).next().map_or("a field", |it| &it.pointer.name)));
        }
        if let Some(&first) = fields.first() {
            let capped = self
                .marks_in(runs[0])
                .map(|it| it.pointer.name.clone())
                .find(|it| self.interview.is_capped(it));
            let mut list = match capped.filter(|_| row.has_list) {
                Some(capped) => self.interview.taking_around(&fields, &capped, 1),
                None => self.interview.taking(&fields, &self.interview.old.list_of(first).clone())?,
            };
            if list["take"] == "one" && (place.is_in_group || row.has_list) {
                let inner =
                    self.lists.values().filter_map(|it| it["most"].as_u64()).max().filter(|_| row.has_list);
                list = json!({"take": "some", "most": inner.unwrap_or(1)});
            }
            let names_customer =
                self.marks.iter().any(|it| matches!(it.pointer.kind, Kind::Name | Kind::Id) && !it.is_of_row);
            if list["take"] == "all" && list.get("least").is_none() && !names_customer {
                let text = format!(
                    "The page doesn't name its customer, so one without a row for {first} could be anybody's. Does it count?"
                );
                let choices = [("0", "yes, it means no debts"), ("1", "no, it is refused")];
                self.interview.answer(
                    format!("{first}.least"),
                    text,
                    choices.map(|it| (it.0.to_owned(), it.1.to_owned())).into(),
                );
            }
            self.lists.insert(first.to_owned(), list);
            self.rows.extend(runs.iter().map(|it| (it.page, it.read())));
            marker = format!("rows {first}");
        }
        Ok(Forms {
            counted: forms::group(&marker, &Vec::from_iter(row.kinds())),
            loose: forms::group("rows", &[&row.loose]),
            has_list: true,
            ..Forms::default()
        })
    }

    fn sections<'n>(
        &mut self,
        (headings, bare): (&Group<'n>, &[Run<'n>]),
        bodies: &Group<'n>,
        whole: &[Run<'n>],
        place: &Place<'_, 'n>,
    ) -> Result<Forms> {
        let inner =
            Place { scope: Scope::Section, rows: whole, is_in_group: true, shown: None, ..place.clone() };
        let body = self.sequence(&bodies.parts, &inner)?;
        let mut groups = vec![headings.runs.clone()];
        groups.extend((!bare.is_empty()).then(|| bare.to_vec()));
        let is_bare_first = bare.first().is_some_and(|it| (it.page, it.at) == (whole[0].page, whole[0].at));
        groups.rotate_left(usize::from(is_bare_first));
        let (variant, own) = self.branch(&headings.runs, "heading", &inner)?;
        let mut variants = vec![variant];
        variants.extend(bare.first().map(|_| self.variant(bare, ("", String::new()), &inner)));
        variants.rotate_left(usize::from(is_bare_first));
        let heading =
            self.sequence(&headings.parts, &if bare.is_empty() { &inner } else { &own }.step("heading"))?;
        let mut counts = self.decide(&groups, variants, &vec![Forms::default(); groups.len()], &inner)?;
        counts.rotate_left(usize::from(is_bare_first));

        let section = Forms::joined(&[heading, body.clone()], forms::in_turn);
        let later = if counts[0] == Standing::Counts && !section.never_counts {
            self.list(&section, whole, place)?
        } else {
            Forms::constant(&forms::group("rows", &[&section.loose]))
        };
        let first = match counts.get(1) {
            None => Forms::default(),
            Some(&counts) => Forms {
                counted: forms::group(
                    "maybe",
                    &if counts == Standing::Counts { body.kinds().collect() } else { vec![&*body.loose] },
                ),
                loose: forms::group("maybe", &[&body.loose]),
                has_list: true,
                ..Forms::default()
            },
        };
        Ok(Forms::joined(&[first, later], forms::in_turn))
    }
}
