//! Tables from their drafts to the lender's report.

mod ends;
mod exports;
mod ledgers;

use blindnotary_claims::{Pages, TableReport};
use blindnotary_draft::{Answers, Draft, Question, Sample, Step};
use blindnotary_shape::Page;
use blindnotary_template::Template;
use serde_json::json;

/// 10 January 2027.
const NOW_MS: u64 = 1_799_539_200_000;
/// What an author says of a file of one page, unless a test says otherwise.
const USUAL: &str = "date=Date; memo=Text; amount=Amount; id=none; balance=none; account=none; count=none; \
                     from=2026-11-01; to=2026-11-30; out=700; in=900; capped=never; filtered=never";

/// Why a draft wrote nothing: its error, or each open question's name between question marks.
type Refusal = String;

fn response(body: &str) -> String {
    let kind = if body.starts_with(['{', '[']) { "application/json" } else { "text/csv" };
    format!("HTTP/1.1 200 OK\r\nContent-Type: {kind}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
}

fn page(response: &str) -> Page<&[u8]> {
    let (head, body) = response.split_at(response.find("\r\n\r\n").unwrap() + 4);
    Page { head, body, cursor: "" }.map(str::as_bytes)
}

fn names(questions: &[Question]) -> Refusal {
    String::from_iter(
        questions.iter().map(|it| format!("?{}? ", json!(it)["name"].as_str().unwrap_or_default())),
    )
}

/// `said` has answers with `; ` between them: `free NAME`, `hold NAME`, `set NAME=VALUE`, or `KEY=VALUE` for the table.
fn answers(said: &str) -> Answers {
    let mut answers = Answers::default();
    for answer in said.split("; ").filter(|it| !it.is_empty()) {
        let (name, value) = answer.split_once('=').map_or((answer, None), |it| (it.0, Some(it.1.to_owned())));
        match name.split_once(' ') {
            Some(("free", name)) => _ = answers.free.insert(name.to_owned()),
            Some(("hold", name)) => _ = answers.hold.insert(name.to_owned(), value),
            Some((_, name)) => _ = answers.set.insert(name.to_owned(), value.unwrap()),
            None => _ = answers.set.insert(format!("table.{name}"), value.unwrap()),
        }
    }
    answers
}

/// Takes a `draft` of one request through every step, as the command does. An answer that no step needs is no mistake.
fn finish(mut draft: Draft, bodies: &[String], answers: &Answers) -> Result<Template, Refusal> {
    let responses = Vec::from_iter(bodies.iter().map(|it| response(it)));
    let samples = Vec::from_iter(responses.iter().map(|it| Sample::from(page(it))));
    let failed = |error: blindnotary_draft::Error| error.to_string();
    if let Step::Asks(questions) = draft.shape(0, &samples, answers).map_err(failed)? {
        return Err(names(&questions));
    }
    draft.close(answers).map_err(failed)?.map_err(|it| names(&it))?;
    let unbounded = draft.unbounded().map_err(failed)?;
    let tallies =
        Vec::from_iter(samples.iter().map(|it| unbounded.shape().unwrap().tallies(0, &it.page).unwrap()));
    draft.settle_ends(&tallies, answers).map_err(failed)?.map_err(|it| names(&it))?;
    let template = Template::parse(&draft.finish(&Answers::default()).map_err(failed)?).unwrap();
    template.check_rules().and_then(|()| template.check_faults()).unwrap();
    Ok(template)
}

/// Drafts a table from these `bodies`, with the [`USUAL`] answers and those that are `said`.
fn draft(bodies: &[String], said: &str) -> Result<Template, Refusal> {
    let request =
        json!({"url": "https://bank.example/tx?from=2026-11-01&to=2026-11-30", "document": "Transactions"});
    let file = json!({"version": 4, "requests": [request]}).to_string();
    finish(
        Draft::new(&file, Vec::new(), None, NOW_MS).unwrap(),
        bodies,
        &answers(&format!("{USUAL}; {said}")),
    )
}

/// The tables that a lender would get for a page with this `body`, or why there would be no valid proof.
fn judge(template: &Template, body: &str) -> Result<Vec<TableReport>, Refusal> {
    let mut pages = Pages::new(template).unwrap();
    let stopped = pages.add_saved(0, response(body).as_bytes()).err();
    let trial = pages.trial(stopped);
    match (trial.problems.first(), trial.new_names.first()) {
        (Some(problem), _) => Err(problem.clone()),
        (_, Some(new)) => Err(format!("changed: {}", new.name)),
        _ => Ok(trial.tables),
    }
}

fn report(template: &Template, body: &str) -> Result<TableReport, Refusal> {
    judge(template, body).map(|mut tables| tables.remove(0))
}

#[track_caller]
fn assert_refused<T>(result: Result<T, Refusal>, words: &str) {
    let refusal = result.err().unwrap_or_else(|| "nothing is refused".to_owned());
    assert!(refusal.contains(words), "{refusal}");
}
