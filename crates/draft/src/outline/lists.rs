//! Writing an outline's lists: rows without fields, rows that count, and sections of those.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::json;

use super::{
    Mark,
    align::{Group, Sections},
    difference::Scope,
    forms::{self, Forms, Standing},
    run::Run,
    ties::Site,
    write::{Place, Writer, starts, step},
};
use crate::{Beside, Kind, Result, check::unread};

impl Writer<'_, '_, '_> {
    /// A list without fields. A kind of row that some customer or the author's own row lacks is asked about.
    pub fn other_rows<'n>(&mut self, kinds: &[Group<'n>], place: &Place<'_, 'n>) -> Result<Forms> {
        let (mut variants, mut options) = (Vec::new(), Vec::new());
        for (number, Group { runs, parts }) in (1..).zip(kinds) {
            let wording = format!("{} {number}", step(&parts[0]));
            let (mut variant, own) = self.branch(runs, &wording, place)?;
            let answer = self.interview.answer_for(&variant)?;
            // Inside a row, what all customers have somewhere may still be what keeps a row from counting.
            let is_usual =
                self.customers.iter().all(|&it| runs.iter().any(|run| self.customers[run.page] == it))
                    && (place.scope == Scope::Page
                        || runs.iter().any(|&run| self.is_own(run, &variant, place)));
            let counts = self.settle(&mut variant, (answer, is_usual), &starts(runs), place)?;
            let rows = if place.scope == Scope::Page { runs } else { place.rows };
            let own = Place { rows, shown: if is_usual { place.shown } else { own.shown }, ..own };
            let known = self.sites.len();
            options.push((self.part(&parts[0], &own.step(&wording))?, counts));
            self.sites.truncate(known);
            variants.push(variant);
        }
        self.interview.ask_about(&place.path, place.scope, variants);
        let list = Forms::choice(&options, |kinds| forms::group("rows", kinds));
        let barred = options.iter().filter(|it| !it.0.ends(it.1)).flat_map(|(it, standing)| {
            if it.is_barred(*standing) { vec![it.loose.clone()] } else { it.uncounted.clone() }
        });
        let ending = options
            .iter()
            .flat_map(|it| if it.0.ends(it.1) { vec![it.0.after.clone()] } else { it.0.ending.clone() });
        Ok(Forms {
            never_counts: false,
            always_ends: false,
            marks_account: false,
            uncounted: barred.map(|row| forms::in_turn(&[&list.loose, &row, &list.loose])).collect(),
            ending: ending.map(|row| forms::in_turn(&[&list.after, &row, &list.after])).collect(),
            ..list
        })
    }

    pub fn counted_rows<'n>(
        &mut self,
        Group { runs, parts }: &Group<'n>,
        place: &Place<'_, 'n>,
    ) -> Result<Forms> {
        let inner = self.inside(Scope::Row, runs, place).step(&step(&parts[0]));
        self.list(runs, place, |writer| writer.part(&parts[0], &inner))
    }

    /// The place in some `rows` with fields, which stand at `place`.
    fn inside<'r, 'n>(&self, scope: Scope, rows: &'r [Run<'n>], place: &Place<'r, 'n>) -> Place<'r, 'n> {
        let takes_all = self.marks_in(rows[0]).any(|mark| self.interview.is_capped(&mark.pointer.name));
        Place { scope, rows, takes_all, is_in_group: true, shown: None, doubtful: &[], ..place.clone() }
    }

    /// Asks what tells an account from a total, if a `row` may have only free text beside its amount.
    fn keep_totals_out(&mut self, row: &mut Forms) -> Result<()> {
        let of_type =
            |name: &String, types: &[&str]| types.iter().any(|it| self.interview.fields[name]["type"] == *it);
        let Some(field) = row.fields.iter().find(|it| of_type(it, &["amount"])) else { return Ok(()) };
        let marks_account =
            row.marks_account || row.fields.iter().any(|it| of_type(it, &["id", "word", "date"]));
        let texts =
            String::from_iter(row.counted.split('<').map(|it| it.split_once('>').map_or(it, |it| it.1)));
        let question = format!("{field}.total");
        if (marks_account || !texts.contains("{text")) && self.interview.setting(&question).is_none() {
            return Ok(());
        }
        let text = format!(
            "A row may have only free text beside {field}, so a total would pass for an account. Which words mark a total?"
        );
        let choices = [
            ("Total|Sum", "a row with one of these words can't be picked"),
            ("none", "this list never has a total"),
        ];
        let choices = choices.map(|(answer, meaning)| (answer.to_owned(), meaning.to_owned()));
        if let Some(words) = self.interview.answer(question, text, choices.into()).filter(|&it| it != "none")
        {
            let counted = row.counted.replace("{text but ", &format!("{{text but {words}|"));
            row.counted = counted.replace("{text}", &format!("{{text but {words}}}"));
        }
        Ok(())
    }

    /// The list of these `runs`, of which `write` gives one.
    fn list(
        &mut self,
        runs: &[Run],
        place: &Place,
        write: impl Fn(&mut Self) -> Result<Forms>,
    ) -> Result<Forms> {
        let outer = std::mem::take(&mut self.sites);
        let mut row = write(self)?;
        let title = std::mem::replace(&mut self.sites, outer).into_iter().find(|it| it.key.ends_with("text"));
        let takes_all = self.marks_in(runs[0]).any(|mark| self.interview.is_capped(&mark.pointer.name));
        if !self.marks_in(runs[0]).any(|mark| self.interview.is_only_capped(&mark.pointer.name)) {
            self.keep_totals_out(&mut row)?;
        }
        let mut kinds = Vec::from_iter(row.kinds());
        if row.never_counts && !row.always_ends {
            kinds = vec![&row.loose];
        }
        let mut counted = forms::group(&self.declare(&row, runs, place)?, &kinds);
        // Sections are counted by the page, which says nothing of a list that a page has several times.
        let pages = BTreeSet::from_iter(place.rows.iter().map(|it| it.page));
        let is_once = place.scope == Scope::Page || pages.len() == place.rows.len();
        if takes_all && is_once && row.fields.is_empty() && !row.never_counts {
            let mut sections = Vec::new();
            for option in self.usual_titles(title.as_ref(), runs) {
                let pin = title.iter().map(|it| (it.key.clone(), option));
                sections.push((option, self.pinned(pin, &write)?.counted));
            }
            counted = self.with_required(&counted, &sections, (title.as_ref(), runs)).unwrap_or(counted);
        }
        let after = forms::group("rows", &[&row.after]);
        let endings = Vec::from_iter(row.ending.iter().map(String::as_str));
        let rest = (!endings.is_empty()).then(|| forms::in_turn(&[&forms::either(&endings), &after]));
        // Only the outermost list knows all the rows that follow.
        if let Some(rest) = rest.as_ref().filter(|_| place.scope == Scope::Page) {
            counted = forms::in_turn(&[&counted, &forms::group("maybe", &[rest])]);
        }
        let ending = rest.filter(|_| place.scope != Scope::Page).map(|it| forms::in_turn(&[&after, &it]));
        let loose = if row.always_ends { String::new() } else { forms::group("rows", &[&row.loose]) };
        Ok(Forms {
            counted,
            loose,
            after,
            ending: Vec::from_iter(ending),
            has_list: true,
            ..Forms::default()
        })
    }

    /// For each page, the option of the `title` in each of its `sections`, in order. Those that don't count have none.
    fn titles(&self, title: Option<&Site>, sections: &[Run]) -> Vec<Vec<Option<usize>>> {
        let option = |run: &Run| {
            let is_barred = self.barred[0].iter().any(|it| it.contains(&(run.page, run.at)));
            title.map_or(Some(0), |it| it.option(*run)).filter(|_| !is_barred)
        };
        let of_page = |page: usize| {
            BTreeMap::from_iter(sections.iter().filter(|it| it.page == page).map(|it| (it.at, option(it))))
        };
        (0..self.customers.len()).map(|page| of_page(page).into_values().collect()).collect()
    }

    /// The options of the `title` that every page has among its `sections`, in the first page's order. One recurs
    /// if all pages have it equally often.
    fn usual_titles(&self, title: Option<&Site>, sections: &[Run]) -> Vec<usize> {
        let pages = self.titles(title, sections);
        let count =
            |page: &[Option<usize>], option: usize| page.iter().filter(|it| **it == Some(option)).count();
        let is_usual = |&(at, option): &(usize, usize)| {
            let mut counts = pages.iter().map(|it| count(it, option));
            let is_first = count(&pages[0][..at], option) == 0;
            counts.all(|it| if is_first { it > 0 } else { it == count(&pages[0], option) })
        };
        let own = pages[0].iter().enumerate().filter_map(|(at, option)| Some((at, (*option)?)));
        own.filter(is_usual).map(|it| it.1).collect()
    }

    /// The `required` sections in turn, with a `list` of any others wherever a sample has one. There is nothing if the
    /// samples have them in different orders.
    fn with_required(
        &self,
        list: &str,
        required: &[(usize, String)],
        (title, sections): (Option<&Site>, &[Run]),
    ) -> Option<String> {
        let mut has_others = vec![false; required.len() + 1];
        for page in self.titles(title, sections) {
            let mut passed = 0;
            for option in page {
                let is_next = required.get(passed).is_some_and(|it| Some(it.0) == option);
                has_others[passed] |= !is_next;
                passed += usize::from(is_next);
            }
            (passed == required.len()).then_some(())?;
        }
        let sections = required.iter().map(|it| match it.1.contains("\n{or}") {
            true => forms::group("either", &[&it.1]),
            false => it.1.clone(),
        });
        let parts = has_others.iter().zip(sections.chain([String::new()]));
        let parts = Vec::from_iter(
            parts.flat_map(|(&has_others, it)| [if has_others { list } else { "" }.to_owned(), it]),
        );
        (!required.is_empty()).then(|| forms::in_turn(&Vec::from_iter(parts.iter().map(String::as_str))))
    }

    /// The marker of the list of these `runs`, which are written as `row`. It has a name if they have fields of their own.
    fn declare(&mut self, row: &Forms, runs: &[Run], place: &Place) -> Result<String> {
        let mut own =
            Vec::from_iter(self.marks.iter().map(|it| it.pointer).filter(|it| row.fields.contains(&it.name)));
        own.sort_by_key(|it| it.kind != Kind::Amount);
        let fields = Vec::from_iter(own.iter().map(|it| it.name.as_str()));
        let mut marker = "rows".to_owned();
        if row.never_counts {
            return if row.has_list {
                Ok(marker)
            } else {
                Err(unread(self.marks_in(runs[0]).next().map_or("a field", |it| &it.pointer.name)))
            };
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
            let is_outer_id = |it: &&Mark| {
                it.is_of_row && it.pointer.kind == Kind::Id && !fields.contains(&&*it.pointer.name)
            };
            if let Some(id) = self.marks.iter().find(is_outer_id).filter(|_| self.interview.is_summed(first))
            {
                self.interview.doubt(
                    Beside::of_rows(format!("{first}.adds"), own[0].text.clone(), Vec::new()),
                    &format!("{first} adds several amounts of one {}, and an account's balances of two days are the same money", id.pointer.name),
                    "use a page that has one amount for each account",
                )?;
            }
            self.lists.insert(first.to_owned(), list);
            self.rows.extend(runs.iter().map(|it| ((it.page, it.at), it.read())));
            marker = format!("rows {first}");
        }
        Ok(marker)
    }

    pub fn sections<'n>(&mut self, sections: &Sections<'n>, place: &Place<'_, 'n>) -> Result<Forms> {
        let Sections { headings, bare, bodies, whole, doubtful } = sections;
        let inner = Place { doubtful, ..self.inside(Scope::Section, whole, place) };
        let mut groups = vec![headings.runs.clone()];
        groups.extend((!bare.is_empty()).then(|| bare.to_vec()));
        let is_bare_first = bare.first().is_some_and(|it| (it.page, it.at) == (whole[0].page, whole[0].at));
        groups.rotate_left(usize::from(is_bare_first));
        let start = if self.marks_in(headings.runs[0]).next().is_some() { "row" } else { "heading" };
        let (variant, own) = self.branch(&headings.runs, start, &inner)?;
        let mut variants = vec![variant];
        variants.extend(bare.first().map(|_| self.variant(bare, ("", String::new()), &inner)));
        variants.rotate_left(usize::from(is_bare_first));
        let mut counts = self.decide(&groups, variants, &vec![Forms::default(); groups.len()], &inner)?;
        counts.rotate_left(usize::from(is_bare_first));

        let later = self.list(whole, place, |writer| {
            let heading =
                writer.sequence(&headings.parts, &if bare.is_empty() { &inner } else { &own }.step(start))?;
            let heading = Forms::choice(&[(heading, counts[0])], |it| it.concat());
            Ok(Forms::joined(&[heading, writer.sequence(&bodies.parts, &inner)?], forms::in_turn))
        })?;
        let Some(&counts) = counts.get(1) else { return Ok(later) };
        let known = self.sites.len();
        let body = self.sequence(&bodies.parts, &inner)?;
        self.sites.truncate(known);
        let first = Forms {
            counted: forms::group(
                "maybe",
                &if counts == Standing::Counts { body.kinds().collect() } else { vec![&*body.loose] },
            ),
            loose: forms::group("maybe", &[&body.loose]),
            after: forms::group("maybe", &[&body.after]),
            has_list: true,
            ..Forms::default()
        };
        Ok(Forms::joined(&[first, later], forms::in_turn))
    }
}
