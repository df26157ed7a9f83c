//! Describing all that a draft's skeletons of JSON leave free, once each request has its shape.

use std::collections::BTreeSet;

use blindnotary_shape::NewName;

use crate::{
    Answers, Beside, Draft, Question, Result,
    interview::Interview,
    json::closing::{self, Closer},
    old,
};

impl Draft {
    /// Describes all that the skeletons leave free, and checks the template as a whole. It gives the questions that must
    /// be answered first, or else what the author should know.
    pub fn close(&mut self, answers: &Answers) -> Result<Result<Vec<String>, Vec<Question>>> {
        let mut file = self.file.clone();
        let (mut questions, mut held, mut described) = (Vec::new(), Vec::new(), Vec::new());
        for (&request, roots) in &self.roots {
            let mut interview = Interview::new(answers, request, self.fields.clone());
            let closer = Closer::run(&mut interview, &mut file["requests"][request], roots)?;
            described.extend(closer.described.iter().map(|it| format!("/requests/{request}/json{it}")));
            held.extend(closer.held);
            interview.old = self.old[request].clone();
            old::review(&mut interview, &file["requests"][request], false)?;
            questions.extend(interview.questions);
            self.applied.extend(interview.applied);
        }
        if !questions.is_empty() {
            return Ok(Err(questions));
        }
        let mut notes = Vec::new();
        for interview in self.review_whole(&mut file, answers)? {
            questions.extend(interview.questions);
            notes.extend(interview.notes);
            self.applied.extend(interview.applied);
        }
        if !questions.is_empty() {
            return Ok(Err(questions));
        }
        self.fields.extend(file["fields"].as_object().cloned().unwrap_or_default());
        (self.file, self.described) = (file, described);
        let note = format!(
            "All samples have the same null, true, false or [] at {}. A page that differs there gets the verdict \
             `changed`, unless you free that value by name.",
            held.join(", ")
        );
        notes.extend((!held.is_empty()).then_some(note));
        Ok(Ok(notes))
    }

    /// Asks about each sort of value without which a sample's later pages don't fit. A new key whose value is described
    /// has a question of its own.
    pub(crate) fn doubt_later(&self, interview: &mut Interview, needed: &BTreeSet<NewName>) -> Result<()> {
        for new in needed.iter() {
            let (key, sort) = match new.change() {
                Some((None, sort)) if self.is_described(new) => (None, sort),
                Some((key, closing::SKIP)) if key.is_some() => (key, closing::SKIP),
                _ => continue,
            };
            let steps = new.place.split('/').skip("/requests/0/json".split('/').count());
            let keys = steps.filter(|it| !it.starts_with('{') && it.parse::<usize>().is_err()).chain(key);
            let name = Vec::from_iter(keys).join(".");
            let found = match sort {
                closing::SKIP => "an object or a list, which would go unread",
                "{value}" => "a string or a number",
                "{absent}" => "missing",
                literal => literal,
            };
            interview.doubt(
                Beside::of_rows(format!("{name}.later"), name.clone(), Vec::new()),
                &format!("on any page {name} may be {found}, as on a later page of a sample"),
                "draft without that customer, whose verdict is then `changed`",
            )?;
        }
        Ok(())
    }

    fn is_described(&self, new: &NewName) -> bool {
        self.described.iter().any(|place| new.place == *place || new.place.starts_with(&format!("{place}/")))
    }

    /// Widens what [`Draft::close`] described, where a sample fits only with these `names` of its later pages.
    pub(crate) fn widen(&mut self, names: &BTreeSet<NewName>) {
        // A place inside another comes first, since widening that moves it.
        for new in names.iter().rev() {
            if let Some((None, sort)) = new.change()
                && self.is_described(new)
                && let Some(described) = self.file.pointer_mut(&new.place)
            {
                closing::widen(described, sort);
            }
        }
    }
}
