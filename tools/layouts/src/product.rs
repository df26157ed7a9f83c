//! Runs the `blindnotary` command on saved pages, and the verifier's compiled readers on the same pages.

use std::{fs, path::Path, process::Command};

use anyhow::{Context, Result, anyhow};
use blindnotary_template::{
    Template,
    shape::{self, Page, public_headers},
};
use serde_json::Value;

use crate::{
    author::{Author, Question},
    customer::Customer,
    insertion::Insertion,
    layout::{Layout, Paging},
    pages::{cursor, responses},
};

/// How often an author runs `template draft` before giving up.
const MAX_ROUNDS: usize = 40;
const TEMPLATE: &str = "template.json";

pub struct Product<'a> {
    pub program: &'a Path,
    /// Gets the pages, the template, and the last command of each kind as a script.
    pub folder: &'a Path,
    pub layout: &'a Layout,
}

/// What comes of a borrower's pages.
#[derive(Debug)]
pub enum Verdict {
    /// With the names that a proof can show.
    Valid(Vec<String>),
    /// With each change that an amendment would have to accept.
    Changed(Vec<String>),
    /// With the reason why there is no proof.
    Refused(String),
}

impl Product<'_> {
    /// Saves the customers' pages, and gives the flags that name them.
    fn save(&self, role: &str, customers: &[Customer]) -> Result<Vec<String>> {
        let mut flags = Vec::new();
        for (number, customer) in (1..).zip(customers) {
            flags.extend((number > 1).then(|| "--next".to_owned()));
            for (page, response) in (1..).zip(responses(self.layout, customer)) {
                let name = format!("{role}{number}-{page}.http");
                fs::write(self.folder.join(&name), response)?;
                flags.push(format!("--response={name}"));
            }
        }
        Ok(flags)
    }

    fn run(&self, command: &str, flags: &[String]) -> Result<Value> {
        let quoted = Vec::from_iter(flags.iter().map(|it| format!("'{}'", it.replace('\'', "'\\''"))));
        let script = format!("blindnotary template {command} {}\n", quoted.join(" "));
        fs::write(self.folder.join(format!("{command}.sh")), script)?;
        let mut process = Command::new(self.program);
        process.current_dir(self.folder).args(["template", command, "--json"]).args(flags);
        let output = process.output().with_context(|| format!("can't run {}", self.program.display()))?;
        serde_json::from_slice(&output.stdout).with_context(|| {
            format!("`template {command}` printed no JSON: {}", String::from_utf8_lossy(&output.stderr))
        })
    }

    /// Drafts until no question is open. If no template comes of it, this gives the reason.
    pub fn draft(&self, author: &mut Author, samples: &[Customer]) -> Result<Option<String>> {
        fs::write(self.folder.join("request.json"), author.request().to_string())?;
        let files = ["request.json", "-o", TEMPLATE].map(str::to_owned);
        let mut samples = samples.to_vec();
        let mut asked = String::new();
        for _ in 0..MAX_ROUNDS {
            let pages = self.save("sample", &samples)?;
            let result = self.run("draft", &[&files[..], &author.flags, &pages].concat())?;
            let Some(error) = result.get("error") else { return Ok(None) };
            let Some(questions) = error.get("questions").or(result.get("questions")) else {
                let message = error["message"].as_str().context("an error has no message")?;
                // An author does without a sample that no template can read, such as a list that is cut short.
                let number = message
                    .split("customer ")
                    .nth(1)
                    .and_then(|it| it.split(['\'', ':']).next()?.parse::<usize>().ok());
                if let Some(number @ 4..) = number {
                    samples.remove(number - 1);
                    continue;
                }
                if author.mend(message) {
                    continue;
                }
                return Ok(Some(message.to_owned()));
            };
            for question in serde_json::from_value::<Vec<Question>>(questions.clone())? {
                asked += &format!("{question:?}\n");
                fs::write(self.folder.join("questions.txt"), &asked)?;
                if let Err(reason) = author.answer(&question) {
                    return Ok(Some(reason));
                }
            }
        }
        Ok(Some("the questions never end".to_owned()))
    }

    /// What `template try` says of each customer. It reads pages as the prover does.
    pub fn judge(&self, role: &str, customers: &[Customer]) -> Result<Vec<Verdict>> {
        let result = self.run("try", &[vec![TEMPLATE.to_owned()], self.save(role, customers)?].concat())?;
        let trials = result["customers"].as_array().or(result["error"]["customers"].as_array());
        let trials = trials.filter(|it| it.len() == customers.len());
        let verdict = |trial: &Value| match (trial["problems"][0].as_str(), &trial["new_names"][0]) {
            (Some(problem), _) => Verdict::Refused(problem.to_owned()),
            (None, Value::Null) => {
                let names = trial["fields"]["holder"].as_array().into_iter().flatten();
                Verdict::Valid(names.filter_map(Value::as_str).map(str::to_owned).collect())
            }
            (None, _) => Verdict::Changed(
                trial["new_names"].as_array().into_iter().flatten().map(Value::to_string).collect(),
            ),
        };
        Ok(trials.with_context(|| format!("`template try` gave {result}"))?.iter().map(verdict).collect())
    }

    pub fn template(&self) -> Result<Template> {
        Template::parse(&fs::read_to_string(self.folder.join(TEMPLATE))?).map_err(|it| anyhow!("{it}"))
    }

    /// What the readers that a verifier compiles say of the prover's picks, with every name that a prover could pick.
    /// They must also refuse each of the `insertions` into the first page, and those that they take are given too.
    pub fn verify(
        &self,
        template: &Template,
        customer: &Customer,
        insertions: &[Insertion],
    ) -> Result<(Vec<String>, Vec<String>)> {
        let shape = template.shape().context("the template has no shape")?;
        let compiled = template.compiled().map_err(|it| anyhow!("{it}"))?;
        let responses = responses(self.layout, customer);
        let sent =
            |page: usize| (page > 0 && self.layout.paging == Paging::Cursor).then(|| cursor(customer, page));
        let cursors = Vec::from_iter((0..responses.len()).map(|page| sent(page).unwrap_or_default()));
        let mut pages = Vec::new();
        let mut headers = Vec::new();
        for (response, cursor) in responses.iter().zip(&cursors) {
            let (head, body) = response.split_at(response.find("\r\n\r\n").context("no head")? + 4);
            pages.push(Page { head, body, cursor }.map(str::as_bytes));
            headers.push(public_headers(head.as_bytes()).context("a malformed head")?);
        }
        let offers = pages.iter().flat_map(|page| shape.offers(0, page)).filter(|it| it.field == "holder");
        let names =
            Vec::from_iter(offers.filter(|it| it.new_names.is_empty()).filter_map(
                |it| match it.found.value {
                    shape::Value::Text(name) => Some(name),
                    _ => None,
                },
            ));
        let pages = vec![pages];
        let picks = shape.pick(&pages)?;
        let claim = compiled.claim(&[headers], &compiled.shown(&shape.read(&pages, &picks)?), u64::MAX)?;
        let picks = compiled.picks(&pages, &picks);
        claim.reading.interpret(&compiled.texts(pages.clone()), &picks).map_err(|it| anyhow!("{it:?}"))?;
        let is_taken = |insertion: &&Insertion| {
            let (mut pages, mut picks) = (pages.clone(), picks.clone());
            let body = insertion.apply(pages[0][0].body);
            pages[0][0].body = &body;
            picks.iter_mut().filter(|it| it.page == 0).for_each(|it| it.offset = insertion.moved(it.offset));
            shape.pick(&pages).is_ok() || claim.reading.interpret(&compiled.texts(pages), &picks).is_ok()
        };
        Ok((names, insertions.iter().filter(is_taken).map(|it| format!("{it:?}")).collect()))
    }
}

/// Whether an officer may accept the `change` of a [`Verdict::Changed`].
pub fn is_open(template: &Template, change: &str) -> bool {
    let name = serde_json::from_str::<shape::NewName>(change).ok();
    let edited = name.zip(template.shape()).and_then(|(name, shape)| shape.ignoring(&[name].into()).ok());
    edited.is_some_and(|it| it.edits().all(|edit| edit.is_amendable && !edit.may_be_heading))
}
