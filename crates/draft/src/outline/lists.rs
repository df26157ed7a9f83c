//! Writing an outline's lists: rows without fields, rows that count, and sections of those.

use serde_json::json;

use super::{
    align::Group,
    difference::Scope,
    forms::{self, Forms, Standing},
    run::Run,
    write::{Place, Writer, step},
};
use crate::{Kind, Result, check::unread};

impl Writer<'_, '_, '_> {
    /// A list without fields. A kind of row that some customer lacks is asked about.
    pub fn other_rows<'n>(&mut self, kinds: &[Group<'n>], place: &Place<'_, 'n>) -> Result<Forms> {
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
            marks_account: false,
            uncounted: barred.map(|row| forms::in_turn(&[&list.loose, &row, &list.loose])).collect(),
            ..list
        })
    }

    pub fn counted_rows<'n>(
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

    /// Asks what tells an account from a total, if a `row` may have only free text beside its amount.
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
        let question = format!("{field}.total");
        if (row.marks_account || !texts.contains("{text}")) && self.interview.setting(&question).is_none() {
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

    pub fn sections<'n>(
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
