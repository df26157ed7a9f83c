//! Drafts the request for a document: a file, or a table.

use blindnotary_shape::Document;
use serde_json::Map;

use crate::{Answers, Draft, Result, Sample, Shaped, Step, file, head, interview::Interview, table};

impl Draft {
    /// [`Draft::shape`] for a request whose response is shown whole.
    pub(crate) fn document(&mut self, request: usize, samples: &[Sample], answers: &Answers) -> Result<Step> {
        let mut keys = self.file["requests"][request].clone();
        if file::is_known_file(&keys) {
            self.declare_ids(request);
            return Ok(Step::Done(Shaped { readings: Vec::new(), notes: Vec::new() }));
        }
        let mut interview = Interview::new(answers, request, Map::new());
        interview.declared = keys.clone();
        interview.has_pages = keys.get("pages").is_some();
        interview.cursor = keys["pages"]["cursor"].as_str().map(str::to_owned);
        let pages = Vec::from_iter(samples.iter().map(|it| it.page));
        let content_type = head::content_type(&pages)?;
        if !Document::is_file_type(&content_type) {
            keys["table"] = table::draft(&mut interview, samples, &content_type)?;
        }
        keys["content_type"] = content_type.into();
        keys["head"] = head::draft(&mut interview, &pages)?;
        if !interview.questions.is_empty() {
            return Ok(Step::Asks(interview.questions));
        }
        keys.as_object_mut().into_iter().for_each(|keys| keys.retain(|_, value| !value.is_null()));
        let is_whole = keys.get("table").is_some_and(|table| table["partial"] != true);
        self.lacks_second_page |=
            is_whole && interview.has_pages && samples.iter().all(|it| it.later.is_empty());
        self.file["requests"][request] = keys;
        table::open_period(&mut self.file, request, self.today);
        self.declare_ids(request);
        self.applied.extend(interview.applied);
        Ok(Step::Done(Shaped { readings: Vec::new(), notes: interview.notes }))
    }

    /// Declares the account and the ids that `request` sends no secrets. A document repeats them, and an IBAN would pass
    /// for a secret by its length.
    fn declare_ids(&mut self, request: usize) {
        let keys = &self.file["requests"][request];
        let sent = format!("{} {}", keys["url"], keys["body"]);
        let is_account = |hole: &str| keys["table"]["account"] == format!("{{{{{hole}}}}}");
        let holes = sent.split("{{").skip(1).filter_map(|it| Some(it.split_once("}}")?.0));
        for hole in Vec::from_iter(holes.filter(|&it| is_account(it) || self.fields.contains_key(it))) {
            if self.file["holes"].get(hole).is_none() {
                self.file["holes"][hole] = "public".into();
            }
        }
    }
}
