//! The last step of a draft, which sees all requests and all pages of all samples.
//!
//! It narrows the template as far as the samples allow, and then asks about whatever could still contradict its claim.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_shape::{Declared, Shape};
use blindnotary_template::Template;
use serde_json::{Value, json};

use crate::{
    Answers, Beside, Draft, Error, Kind, Pointer, Result, file,
    interview::Interview,
    narrowing::Narrowing,
    totals,
    unread::{self, Unread},
};

impl Draft {
    /// Narrows the closed `file`, and puts the last doubts to the author.
    pub(crate) fn review_whole<'a>(
        &self,
        file: &mut Value,
        answers: &'a Answers,
    ) -> Result<Vec<Interview<'a>>> {
        let whole = self.with_fields(file)?;
        let template = file::without_bounds(&whole.to_string());
        let template = template.map_err(|error| Error(format!("no template can say this: {error}")))?;
        let Some(shape) = template.shape() else { return Ok(Vec::new()) };
        let mut interviews =
            Vec::from_iter((0..self.old.len()).map(|it| Interview::new(answers, it, self.fields.clone())));
        let declared = Vec::from_iter(shape.fields());
        // A template that fails with its bounds fails when it is finished too.
        let movable =
            Template::parse(&file::write(&whole)).map(|it| it.movable_funds(true)).unwrap_or_default();
        let mut narrowing = Narrowing::new(whole, &template, &self.pages);

        let mut figures = self.unread.clone();
        for (request, interview) in interviews.iter().enumerate() {
            let pages =
                self.pages.iter().filter(|it| it.request == request && self.roots.contains_key(&request));
            let (customers, bodies): (Vec<_>, Vec<_>) = pages.map(|it| (it.customer, &it.body[..])).unzip();
            for freedom in
                shape.freedoms(request, &bodies).iter().filter(|it| !it.place.contains("/outline/"))
            {
                if freedom.uses.is_empty() && !bodies.is_empty() {
                    return Err(Error(format!(
                        "the template would free {}, though no sample has it",
                        freedom.path
                    )));
                }
                figures.push(Unread::of_json(interview, freedom, &customers));
            }
        }
        for pointer in self.pointers.iter().filter(|it| !self.is_cursor(&it.name)) {
            let (request, name) = (self.placed[&pointer.name], &pointer.name);
            let interview = &mut interviews[request];
            self.review_tie(interview, pointer, &declared)?;
            if pointer.kind == Kind::Amount && interview.is_capped(name) {
                unread::review(interview, pointer, &figures)?;
                self.hold_sign(interview, shape, name, &mut narrowing.file["fields"][name]);
                self.hold_lists(interview, pointer, &mut narrowing)?;
                self.hold_groups(interview, pointer, (shape, &mut narrowing.file))?;
                narrowing.hold_skips(interview, pointer, shape)?;
            }
            if pointer.kind == Kind::Amount {
                review_fetches(interview, pointer, &movable, &mut narrowing.file)?;
            }
        }
        if interviews.iter().all(|it| it.questions.is_empty()) && interviews[0].has_limit() {
            narrowing.drop_signs(&self.amount_slots(&narrowing.file));
        }
        *file = narrowing.file;
        Ok(interviews)
    }

    /// Asks about a field whose row the borrower picks apart from every amount. What that row holds, such as a kind of
    /// account, may then be another account's too.
    fn review_tie(&self, interview: &mut Interview, field: &Pointer, declared: &[Declared]) -> Result<()> {
        let amounts = Vec::from_iter(self.pointers.iter().filter(|it| it.kind == Kind::Amount));
        let Some(own) = declared.iter().find(|it| it.name == field.name) else { return Ok(()) };
        let row = Vec::from_iter(own.tied.iter().chain([&own.name]));
        let is_tied = |amount: &&Pointer| {
            let fills_hole =
                |id: &&String| self.file["link"] != **id && self.sends(self.placed[&amount.name], id);
            row.contains(&&amount.name) || row.iter().any(fills_hole)
        };
        // An id says nothing by itself, and another field of its row has its own question.
        let says_something =
            field.kind != Kind::Id || own.tied.is_empty() && self.holding.contains(&field.name);
        interview.settle(&format!("{}.apart", field.name));
        match amounts.first() {
            Some(amount) if own.is_picked && says_something && !amounts.iter().any(is_tied) => {
                interview.doubt_tie(field, amount)
            }
            _ => Ok(()),
        }
    }

    /// Requires a taken row of an outer list of JSON whose word skips others, if every sample has one. Such rows are
    /// sections, and a page that lacks its section of debts shows nothing.
    fn hold_groups(
        &self,
        interview: &mut Interview,
        field: &Pointer,
        (shape, file): (&Shape, &mut Value),
    ) -> Result<()> {
        let request = &mut file["requests"][interview.request];
        let [outer, _, ..] = &lists_around(request, &field.name)[..] else { return Ok(()) };
        let is_title =
            |it: &(&String, &Value)| it.1["type"] == "word" && lists_around(request, it.0) == [outer.clone()];
        let title = self.fields.iter().find(is_title).map(|it| it.0);
        // Groups without a word have only their positions.
        let mut words: BTreeMap<usize, BTreeSet<String>> = BTreeMap::new();
        for kept in self.pages.iter().filter(|it| it.request == interview.request) {
            let offers = shape.offers(kept.request, &kept.page());
            let offers = offers.into_iter().filter(|it| it.field == *title.unwrap_or(&field.name));
            let groups =
                BTreeMap::from_iter(offers.filter_map(|it| Some((*it.rows.first()?, it.found.spelling))));
            let word = |(number, word): (usize, String)| {
                if title.is_some() { word } else { format!("group {number}") }
            };
            words.entry(kept.customer).or_default().extend((1..).zip(groups.into_values()).map(word));
        }
        let all = BTreeSet::from_iter(words.values().flatten());
        let usual = Vec::from_iter(
            all.iter().filter(|&&word| words.values().all(|it| it.contains(word))).map(|it| it.to_string()),
        );
        let question = format!("{}.missing", field.name);
        interview.settle(&question);
        let is_needed =
            words.values().all(|it| !it.is_empty()) && request["lists"][outer].get("least").is_none();
        if let Some(title) = title.filter(|_| is_needed && !interview.is_freed(&question)) {
            request["lists"][outer]["least"] = 1.into();
            interview.notes.push(format!(
                "A page is refused if {title} skips all its rows. If that means that nothing is owed, add --free {}.",
                interview.full_name(&question)
            ));
        }
        if usual.is_empty() || all.len() == 1 || title.is_none() && usual.len() < all.len() {
            return Ok(());
        }
        interview.doubt(
            Beside { other_rows: usual, ..Beside::of_rows(question, field.text.clone(), Vec::new()) },
            &format!("a page meets the limit on {} without a kind of row that every sample has", field.name),
            "use a page that has each kind under a key of its own",
        )
    }

    /// Bounds the limited `field` by zero too, if no sample has an amount beyond that. A deposit would cancel debts.
    fn hold_sign(&self, interview: &Interview, shape: &Shape, name: &str, field: &mut Value) {
        let offers = self.pages.iter().filter(|it| it.request == interview.request);
        let offers = Vec::from_iter(offers.flat_map(|it| shape.offers(it.request, &it.page())));
        let has =
            |sign: i128| offers.iter().any(|it| it.field == name && totals::amount(it).signum() == sign);
        let key = match (interview.upper_bound(name), interview.has_lower_bound(name)) {
            (Some(0.0..), false) if !has(-1) => "at_least",
            (None, true) if !has(1) && interview.limits_total(name) => "at_most",
            _ => return,
        };
        field[key] = "0".into();
    }

    /// Makes each list of JSON around a limited `field` end, and give its amounts, only as the samples' do.
    fn hold_lists(
        &self,
        interview: &mut Interview,
        field: &Pointer,
        narrowing: &mut Narrowing,
    ) -> Result<()> {
        let index = interview.request;
        let request = narrowing.file["requests"][index].clone();
        let cursor = request["pages"]["cursor"].as_str().and_then(|it| pointer_to(&request["json"], it));
        if let Some(cursor) = cursor {
            narrowing.attempt(|file| {
                let held = request["held"].as_array().into_iter().flatten().cloned();
                file["requests"][index]["held"] = held.chain([json!(cursor)]).collect();
            });
        }
        let [_, .., innermost] = &lists_around(&request, &field.name)[..] else { return Ok(()) };
        let question = format!("{}.empty", field.name);
        interview.settle(&question);
        if interview.is_freed(&question) {
            return Ok(());
        }
        if narrowing.attempt(|file| file["requests"][index]["lists"][innermost]["in_each"] = true.into()) {
            interview.notes.push(format!(
                "A page is refused if an outer row gives no {}. If that means that nothing is owed, add --free {}.",
                field.name,
                interview.full_name(&question)
            ));
            return Ok(());
        }
        interview.doubt(
            Beside::of_rows(question, field.text.clone(), Vec::new()),
            &format!("an outer row that gives no {} counts as nothing owed, as in some sample", field.name),
            "draft without that customer, who then gets no proof",
        )
    }

    /// Each slot for an amount in the outlines of `file`: the pointer to its line and its offset there, last first.
    fn amount_slots(&self, file: &Value) -> Vec<(String, usize)> {
        let amounts = self.pointers.iter().filter(|it| it.kind == Kind::Amount);
        let starts =
            Vec::from_iter(amounts.map(|it| format!("{{like {}}}", it.name)).chain(["{amount ".to_owned()]));
        let mut slots = Vec::new();
        for (request, keys) in file::requests(file).iter().enumerate() {
            for (number, line) in keys["outline"].as_array().into_iter().flatten().enumerate() {
                let line = line.as_str().unwrap_or_default();
                let offsets = line
                    .match_indices('{')
                    .filter(|it| starts.iter().any(|start| line[it.0..].starts_with(start)));
                slots.extend(offsets.map(|it| (format!("/requests/{request}/outline/{number}"), it.0)));
            }
        }
        slots.reverse();
        slots
    }
}

/// Asks about a `field` that is among the `movable` funds, and writes the author's answer into the `file`.
fn review_fetches(
    interview: &mut Interview,
    field: &Pointer,
    movable: &[(usize, String)],
    file: &mut Value,
) -> Result<()> {
    let rows = Beside::of_rows(format!("{}.moved", field.name), field.text.clone(), Vec::new());
    interview.settle(&rows.name);
    let Some((request, _)) = movable.iter().find(|it| it.1 == field.name) else { return Ok(()) };
    if interview.is_freed(&rows.name) {
        file["requests"][request]["allow_moved_funds"] = true.into();
    }
    interview.doubt(
        rows,
        &format!("{} rests on several fetches, so if it is a balance, money that is moved between two counts twice, and a debt not at all", field.name),
        "use one page that has all the accounts",
    )
}

/// The pointers to the lists of JSON around the field `name` in a `request`, the outermost first.
fn lists_around(request: &Value, name: &str) -> Vec<String> {
    let own = pointer_to(&request["json"], name).unwrap_or_default();
    let lists = request["lists"].as_object().into_iter().flatten().map(|it| it.0);
    lists.filter(|it| own.starts_with(&format!("{it}/"))).cloned().collect()
}

/// The JSON pointer to the field `name` in a `skeleton`.
fn pointer_to(skeleton: &Value, name: &str) -> Option<String> {
    let inside = |(key, value): (String, &Value)| {
        Some(blindnotary_shape::json::pointer("", &key) + &pointer_to(value, name)?)
    };
    match skeleton {
        Value::Object(members) => members.iter().map(|it| (it.0.clone(), it.1)).find_map(inside),
        Value::Array(items) => items.iter().enumerate().map(|it| (it.0.to_string(), it.1)).find_map(inside),
        _ => (*skeleton == format!("{{{name}}}")).then(String::new),
    }
}
