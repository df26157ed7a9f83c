//! Writing one text, or one attribute's value: its fields, its figures, and the words in which the samples differ.

use std::collections::BTreeSet;

use blindnotary_shape::outline::sample::SECRET;
use serde_json::Value;

use super::{
    Mark,
    difference::{Answer, Scope, Variant, name},
    figures::{self, Figures},
    forms::{self, Forms, Standing},
    freedoms::Refused,
    rulings::Ruling,
    run::Run,
    token::{Form, Token, characters, is_long_code, token, tokens},
    wording::{self, Text, customers, grouped},
    write::{Place, Writer},
};
use crate::{
    Error, Kind, Pointer, Result, ids,
    interview::shortened,
    pointer::find,
    spelling::{self, Written},
};

/// What a `run` has for an `attribute`, or else as its text.
fn written<'n>(run: Run<'n>, attribute: Option<&str>) -> &'n str {
    let mut values = run.nodes.iter().flat_map(|node| &node.values);
    values.find(|it| it.name == attribute.unwrap_or_default()).map_or("", |it| &it.written)
}

/// What tells a wording from the others at its place, with `#` for each figure.
fn key(text: &Text) -> String {
    let spell = |token: &Token| match &token.form {
        _ if token.is_code => token.plain.clone(),
        Form::Field(name) => format!("{{{name}}}"),
        Form::Constant(_) => token.plain.clone(),
        Form::Number(symbol) => format!("{symbol}#"),
        Form::Like(_) => "amount".to_owned(),
        _ => "#".to_owned(),
    };
    text.tokens.iter().map(spell).collect()
}

impl<'p> Writer<'_, '_, 'p> {
    /// The fields that the first node of `run` has in an `attribute`, or else in its text.
    pub fn marks_at(&self, run: Run, attribute: Option<&str>) -> impl Iterator<Item = &Mark<'p>> {
        let is_here = move |mark: &&Mark| run.has((0, mark.offset)) && run.nodes[0].span.start == mark.offset;
        self.marks.iter().filter(is_here).filter(move |mark| mark.attribute == attribute.unwrap_or_default())
    }

    /// Puts a slot in place of any words that the author has typed as personal, if they are only a part of one of the
    /// first customer's `texts`. Other texts get one wherever the rest is the same.
    fn free_typed(&mut self, texts: &mut [Text], attribute: Option<&str>) {
        let typed = self.interview.answers.variants.iter().filter(|it| *it.1 == Answer::Personal);
        for (words, _) in typed {
            let edges = texts.iter().filter(|it| it.at.0 == 0).filter_map(|it| it.around(words));
            for (before, after) in Vec::from_iter(edges.filter(|it| it.0.len() + it.1.len() > 0)) {
                self.interview.difference(words);
                for text in texts.iter_mut() {
                    let forms = Vec::from_iter(text.forms().into_iter().cloned());
                    let inside = forms.strip_prefix(&before[..]).and_then(|it| it.strip_suffix(&after[..]));
                    if inside.is_some_and(|it| !it.iter().any(|it| matches!(it, Form::Field(_)))) {
                        text.tokens
                            .splice(before.len()..forms.len() - after.len(), tokens(&characters(SECRET)));
                        self.rulings.push(Ruling::personal(text.at, attribute));
                    }
                }
            }
        }
    }

    /// What each of the `runs` has. It has the fields only if it has all, and each can be read.
    fn texts(&mut self, runs: &[Run], attribute: Option<&str>, place: &Place) -> Result<Vec<Text>> {
        let marks = Vec::from_iter(self.marks_at(runs[0], attribute).cloned());
        let (marks, own) = (Vec::from_iter(&marks), written(runs[0], attribute));
        // Only the name gets a slot where every customer has theirs, since the words beside it may differ too.
        let without_name = |run: &Run| {
            let mut text = written(*run, attribute).to_owned();
            text.replace_range(find(self.names.get(&run.page)?, &text).into_iter().next()?, SECRET);
            Some(text)
        };
        // In a row it tells whose account that is, so there the author is asked about each.
        let frees_name =
            marks.is_empty() && place.scope == Scope::Page && self.refusals(runs, attribute) == 0;
        let nameless = runs.iter().map(without_name).collect::<Option<Vec<_>>>().filter(|_| frees_name);
        let text = |(index, run): (usize, &Run)| Text {
            customer: self.customers[run.page],
            at: (run.page, run.at),
            tokens: wording::with_fields(
                nameless.as_ref().map_or(written(*run, attribute), |it| &it[index]),
                own,
                &marks,
            ),
        };
        let mut texts = Vec::from_iter(runs.iter().enumerate().map(text));
        if attribute == Some("value")
            && marks.is_empty()
            && runs.iter().all(|it| is_long_code(written(*it, attribute)))
        {
            for (text, run) in texts.iter_mut().zip(runs) {
                text.tokens = vec![token(Some(Form::Random), &characters(written(*run, attribute)))];
            }
        }
        for Mark { pointer, range, is_of_row, .. } in &marks {
            let values = Vec::from_iter(texts.iter().filter_map(|it| it.value_of(&pointer.name).cloned()));
            for (text, run) in texts.iter().zip(runs).filter(|_| pointer.kind == Kind::Name) {
                let name = text.tokens.iter().find(|it| it.form == Form::Field(pointer.name.clone()));
                self.names.extend(name.map(|it| (run.page, it.written.clone())));
            }
            let own = String::from_iter(characters(own).iter().map(|it| it.0));
            let [before, after] = [0..range.start, range.end..usize::MAX]
                .map(|it| String::from_iter(own.chars().take(it.end).skip(it.start)));
            spelling::check_beside(self.interview, pointer, &before, &after)?;
            spelling::describe(self.interview, pointer, &values, Written::ForPeople)?;
            if pointer.kind == Kind::Id && *is_of_row {
                ids::settle_pattern(self.interview, pointer, &values)?;
            }
            // A row with another word is of another kind, and is asked about as such.
            self.interview.words.clear();
            crate::file::remove(&mut self.interview.fields[&pointer.name], "skip");
            let fitting = spelling::fitting(&self.interview.fields[&pointer.name], place.takes_all, &values);
            for (text, run) in texts.iter_mut().zip(runs).skip(1) {
                if text.value_of(&pointer.name).is_some_and(|it| !fitting.contains(it)) {
                    text.tokens = tokens(&characters(written(*run, attribute)));
                }
            }
        }
        let is_amount = |text: &Text| text.tokens.iter().any(Token::is_amount);
        let has_number = |text: &Text| text.tokens.iter().any(Token::is_figure);
        let refusals = self.refusals(runs, attribute);
        if marks.is_empty()
            && refusals == 0
            && texts.iter().any(is_amount)
            && texts.iter().all(|it| is_amount(it) || !has_number(it))
        {
            self.spell_like_fields(&mut texts, runs, attribute);
        }
        self.free_typed(&mut texts, attribute);
        self.fields_at.extend(texts.iter().filter(|_| !marks.is_empty()).map(|it| it.at));
        figures::mark_codes(&mut texts, refusals);
        Ok(texts)
    }

    /// How many slots the author has refused for what the `runs` have.
    fn refusals(&self, runs: &[Run], attribute: Option<&str>) -> usize {
        let slot = || Refused::Slot(attribute.map(str::to_owned));
        runs.iter().map(|it| self.interview.refused.has(slot(), (it.page, it.at))).max().unwrap_or(0)
    }

    /// Gives one form to the `texts` that a field's spelling reads, whatever their signs.
    fn spell_like_fields(&self, texts: &mut [Text], runs: &[Run], attribute: Option<&str>) {
        let fields = self.marks.iter().map(|it| (&it.pointer.name, &self.interview.fields[&it.pointer.name]));
        let is_amount = |it: &(&String, &Value)| it.1["type"] == "amount" && it.1.get("like").is_some();
        let Some((name, field)) = fields.into_iter().find(is_amount) else { return };
        let fitting = spelling::fitting(field, false, &Vec::from_iter(texts.iter().map(Text::shown)));
        for (text, run) in texts.iter_mut().zip(runs) {
            let characters = characters(written(*run, attribute));
            if fitting.contains(&text.shown()) && characters.iter().all(|it| it.0 != '\0') {
                text.tokens = vec![token(Some(Form::Like(name.clone())), &characters)];
            }
        }
    }

    pub fn value(&mut self, runs: &[Run], attribute: Option<&str>, place: &Place) -> Result<Forms> {
        let texts = self.texts(runs, attribute, place)?;
        let fields = BTreeSet::from_iter(self.marks_at(runs[0], attribute).map(|it| it.pointer.name.clone()));
        let wordings = grouped(texts.iter(), Text::wording);
        let has_fields = |text: &Text| {
            fields.iter().all(|it| text.value_of(it).is_some() || self.interview.cursor.as_ref() == Some(it))
        };
        let lacking = Vec::from_iter(wordings.iter().map(|it| !has_fields(it[0])));

        let (mut variants, mut counts, mut is_personal) = (Vec::new(), Vec::new(), false);
        for (index, texts) in wordings.iter().enumerate() {
            let mut variant = Variant {
                name: name(&place.path, &key(texts[0])),
                text: texts[0].shown(),
                customers: customers(texts.iter().copied()),
                row: place.row_at(texts[0].at).map(|row| shortened(&row.read())),
                lacks_field: lacking[index],
                is_open: false,
            };
            let answer = self.interview.answer_for(&variant)?;
            let is_first = wordings.len() == 1 || index == 0 && self.is_own(runs[0], &variant, place);
            let is_usual =
                is_first && (variant.customers > 1 || !texts[0].has_words() && !texts[0].has_code());
            let places = Vec::from_iter(texts.iter().map(|it| it.at));
            counts.push(self.settle(&mut variant, (answer, is_usual), &places, place)?);
            is_personal |= answer == Some(Answer::Personal);
            variants.push(variant);
        }
        let is_style = attribute.is_some_and(|it| ["class", "style", "type"].contains(&it));
        let names = self.interview.answers.variants.iter().filter(|it| *it.1 == Answer::Personal);
        let mut names = Vec::from_iter(names.map(|it| it.0.as_str()));
        // Words that are only a part of a text already have their slot.
        names.retain(|name| {
            texts.iter().any(|it| it.at.0 == 0 && find(name, &it.shown()).contains(&(0..it.shown().len())))
        });
        names.iter().for_each(|name| _ = self.interview.difference(name));
        is_personal |=
            place.is_personal && !is_style && texts.iter().any(Text::has_words) || !names.is_empty();

        let is_refused = self.refusals(runs, attribute) > 0;
        let plainly = |texts: &[&Text], figures| {
            self.with_fields(figures::written(texts, figures, self.interview.today), texts[0])
        };
        // A long number that only one customer has is likely theirs, unless the author has told such numbers apart.
        let are_own_numbers = |alike: &[usize]| {
            alike.len() > 1
                && !is_refused
                && alike.iter().all(|&it| counts[it] == Standing::Counts)
                && alike.iter().all(|&it| wordings[it][0].has_long_codes(wordings[alike[0]][0]))
                && alike.iter().any(|&it| variants[it].customers < 2)
        };
        let is_choice = counts.iter().filter(|&&it| it == Standing::Counts).count() > 1;
        let option = |index: usize| {
            let own = &wordings[index];
            let alike =
                Vec::from_iter((0..wordings.len()).filter(|&it| wordings[it][0].forms() == own[0].forms()));
            let forms = match are_own_numbers(&alike) {
                true => plainly(
                    &Vec::from_iter(alike.iter().flat_map(|&it| wordings[it].clone())),
                    Figures::Varying,
                ),
                false => plainly(own, if is_refused { Figures::Varying } else { Figures::Changing }),
            };
            let is_kind = is_choice && (own[0].has_words() || own[0].has_code());
            (Forms { marks_account: is_kind, ..forms }, counts[index])
        };
        let mut options = Vec::from_iter((0..wordings.len()).map(option));
        let mut places =
            Vec::from_iter(wordings.iter().map(|all| Vec::from_iter(all.iter().map(|it| it.at))));
        if is_personal {
            let of = |is_free: bool| {
                let is_it = |it: &usize| {
                    !lacking[*it] && is_free == matches!(counts[*it], Standing::Counts | Standing::Unknown)
                };
                (0..wordings.len()).filter(is_it).map(|it| wordings[it].clone()).collect::<Vec<_>>()
            };
            let (texts, barred) = (of(true).concat(), Vec::from_iter(of(false).iter().map(|it| it[0])));
            (options, places) =
                options.into_iter().zip(places).zip(&lacking).filter(|it| *it.1).map(|it| it.0).unzip();
            if !texts.is_empty() {
                options.push((self.personal(&texts, &barred, place)?, Standing::Counts));
                places.push(texts.iter().map(|it| it.at).collect());
                self.rulings.extend(texts.iter().map(|it| Ruling::personal(it.at, attribute)));
            }
            variants.iter_mut().for_each(|it| it.is_open &= it.lacks_field);
        }
        for (forms, _) in &mut options {
            let has_figure = ["{digits}", "{token", "{one of"].iter().any(|it| forms.counted.contains(it));
            forms.marks_account = attribute.is_none() && (forms.marks_account || has_figure);
        }
        self.interview.ask_about(&place.path, place.scope, variants);
        let join = if attribute.is_some() { forms::either_value } else { forms::either_text };
        Ok(self.choose((&place.path, "text"), places.into_iter(), options, join))
    }

    /// A slot for some customers' own `texts`. A row can't be picked if it has a word that marks one that is `barred`.
    fn personal(&mut self, texts: &[&Text], barred: &[&Text], place: &Place) -> Result<Forms> {
        if barred.is_empty()
            && grouped(texts.iter().copied(), Text::forms).len() == 1
            && texts[0].tokens.iter().any(Token::is_figure)
            && (!texts[0].has_words() || customers(texts.iter().copied()) > 1)
        {
            return Ok(
                self.with_fields(figures::written(texts, Figures::All, self.interview.today), texts[0])
            );
        }
        let mut forms = self.with_fields(wording::personal(texts, "{text}"), texts[0]);
        let mut words = BTreeSet::new();
        for text in barred {
            let marking = wording::marking_words(text, texts);
            if marking.is_empty() || place.scope != Scope::Row || place.takes_all {
                return Err(Error(format!(
                    "{:?} stands where any text may, so a customer could write it. Let something else keep it from \
                     counting, or call no text there personal",
                    text.shown()
                )));
            }
            words.extend(marking);
        }
        if !words.is_empty() {
            let slot = format!("{{text but {}}}", Vec::from_iter(words).join("|"));
            forms.counted = forms.counted.replace("{text}", &slot);
            let note = format!(
                "Only the words in {slot} keep a row from counting there. Take out any that are a customer's own."
            );
            self.interview.notes.extend(Some(note).filter(|_| self.pins.is_empty()));
        }
        Ok(forms)
    }

    /// The forms of what is `written` for texts like this `example`.
    fn with_fields(&self, written: String, example: &Text) -> Forms {
        let mut forms = Forms::constant(&written);
        // The last page lacks its cursor, and still counts.
        let is_field = |it: &&Pointer| {
            example.value_of(&it.name).is_some() && self.interview.cursor.as_ref() != Some(&it.name)
        };
        for pointer in self.marks.iter().map(|it| it.pointer).filter(is_field) {
            let is_text = matches!(pointer.kind, Kind::Name | Kind::Text | Kind::Word);
            let slot = if is_text { "{text}".to_owned() } else { format!("{{like {}}}", pointer.name) };
            forms.loose = forms.loose.replace(&format!("{{{}}}", pointer.name), &slot);
            forms.after.clone_from(&forms.loose);
            forms.fields.insert(pointer.name.clone());
        }
        forms
    }
}
