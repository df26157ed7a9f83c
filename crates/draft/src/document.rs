//! Drafts the request for a document: a file, or a table.

use blindnotary_shape::{Cut, Document, Page};
use serde_json::{Map, Value};

use crate::{Answers, Draft, Result, Sample, Shaped, Step, file, head, interview::Interview, lengths, table};

impl Draft {
    /// [`Draft::shape`] for a request whose response is shown whole.
    pub(crate) fn document(&mut self, request: usize, samples: &[Sample], answers: &Answers) -> Result<Step> {
        let mut keys = self.file["requests"][request].clone();
        let mut interview = Interview::new(answers, request, Map::new());
        if file::is_known_file(&keys) {
            end_series(&mut interview, &mut self.file["requests"][request]);
            self.declare_ids(request);
            self.applied.extend(interview.applied);
            return Ok(Step::Done(Shaped { readings: Vec::new(), notes: interview.notes }));
        }
        interview.declared = keys.clone();
        interview.has_pages = keys.get("pages").is_some();
        interview.cursor = keys["pages"]["cursor"].as_str().map(str::to_owned);
        let pages = Vec::from_iter(samples.iter().map(|it| it.page));
        let content_type = head::content_type(&pages)?;
        if Document::is_file_type(&content_type) {
            end_series(&mut interview, &mut keys);
        } else {
            keys["table"] = table::draft(&mut interview, samples, &content_type)?;
            let is_csv = keys["table"].get("csv").is_some() && keys.get(lengths::KEY).is_none();
            if is_csv && lengths::counts_bytes(&mut interview, Cut::Misleads, &with_lengths(samples))? {
                keys[lengths::KEY] = true.into();
            }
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

/// Every page of the `samples`. Only their bodies matter.
fn with_lengths<'a>(samples: &[Sample<'a>]) -> Vec<Page<&'a [u8]>> {
    let later = samples.iter().flat_map(|it| it.later.iter().map(|&body| Page { body, ..it.page }));
    samples.iter().map(|it| it.page).chain(later).collect()
}

/// Says whether the series of files that `request` fetches may stop early.
fn end_series(interview: &mut Interview, request: &mut Value) {
    let Some(pages) = request.get("pages") else { return };
    let (most, name) = (pages.get("most").unwrap_or(pages).clone(), interview.full_name("series.partial"));
    if interview.setting(&name) == Some("true") {
        request["partial"] = true.into();
    } else if request["partial"] != true {
        interview.notes.push(format!(
            "A customer with fewer than {most} files gets a proof only if the bank lists them, and the template takes all \
             of that list, as --set ID.end=… makes it. With --set {name}=true any number will do, and the report says that some may be missing."
        ));
    }
}
