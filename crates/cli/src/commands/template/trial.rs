//! `blindnotary template try`

use std::path::PathBuf;

use blindnotary_client::{TriedRequest, try_template};
use blindnotary_proof::{Pages, Template, Trial};
use serde::Serialize;
use serde_json::json;

use super::customers::{Customers, Sample};
use crate::{
    failure::Failure,
    output::{Output, escape},
};

#[derive(clap::Args)]
pub struct Args {
    /// The template
    file: PathBuf,
    #[command(flatten)]
    customers: Customers,
}

/// What came of one customer's pages.
#[derive(Serialize)]
pub struct Tried {
    #[serde(flatten)]
    pub trial: Trial,
    /// Those that were sent.
    requests: Vec<TriedRequest>,
}

pub fn run(args: &Args, output: &Output) -> Result<(), Failure> {
    let template = super::read_shaped(&args.file)?;
    template.check_faults().map_err(|mistakes| super::mistaken(&args.file, &mistakes))?;
    let customers = try_each(&template, &args.customers, None, output)?;
    let lines = (1..).zip(&customers).flat_map(|(number, tried)| describe(&template, number, tried));
    let text = String::from_iter(lines.map(|line| escape(&line) + "\n"));
    let problems = (1..).zip(&customers).flat_map(|(number, Tried { trial, .. })| {
        let changed = (!trial.new_names.is_empty()).then_some("the verdict would be `changed`");
        trial
            .problems
            .iter()
            .map(String::as_str)
            .chain(changed)
            .map(move |it| format!("customer {number}: {it}"))
    });
    let problems = Vec::from_iter(problems);
    if problems.is_empty() {
        let report = json!({ "met": true, "customers": customers, "only_genuine": template.obstacles() });
        return output.result(&report, text + "The template is met." + &super::advice_if_open(&template));
    }
    if !output.is_json() {
        output.line(text.trim_end())?;
    }
    let options =
        blindnotary_client::TemplateOptions { choices: args.customers.choices(), ..Default::default() };
    let as_run = options.limit_repeats(&template);
    let mut sent = customers.iter().flat_map(|it| &it.requests).map(|it| as_run.request(it.index));
    let mut failure = Failure::local("template", problems.join("; "));
    if let Some(request) = sent.find(|it| !it.repeatable()) {
        let delivered = Some(request.method().to_owned());
        failure = failure.after(&blindnotary_client::Effects { delivered, ..Default::default() });
    }
    Err(failure.with("met", false).with("customers", json!(customers)))
}

/// Tries each customer. None of their files may be the one that is to be `written`.
pub fn try_each(
    template: &Template,
    customers: &Customers,
    written: Option<&std::path::Path>,
    output: &Output,
) -> Result<Vec<Tried>, Failure> {
    let attempt = |sample: Sample| {
        sample.warn_of_values_in(template, &template.to_json(), output);
        let (trial, requests) = match sample {
            Sample::Login(values) => {
                let roots = customers.server.roots()?;
                crate::block_on(async {
                    Ok(try_template(
                        &customers.server.platform(),
                        &roots,
                        template,
                        values,
                        &customers.choices(),
                    )
                    .await?)
                })?
            }
            Sample::Saved(saved) => (of_saved(template, &saved).0, Vec::new()),
        };
        Ok(Tried { trial, requests })
    };
    customers.samples(template, written)?.into_iter().map(attempt).collect()
}

/// Judges a customer's saved responses, each of which comes after its file's path.
pub fn of_saved<'t>(template: &'t Template, saved: &[(PathBuf, Vec<u8>)]) -> (Trial, Pages<'t>) {
    let mut pages = Pages::new(template).expect("the template has a shape");
    let added = saved.iter().enumerate().try_for_each(|(index, it)| pages.add_saved(index, &it.1));
    pages.set_time(crate::now().as_millis() as u64);
    (pages.trial(added.err()), pages)
}

fn describe(template: &Template, number: usize, Tried { trial, requests }: &Tried) -> Vec<String> {
    let outcome = match (trial.problems.is_empty(), trial.reason) {
        (true, _) if trial.new_names.is_empty() => "would get a valid proof",
        (true, _) => "would get the verdict `changed`",
        (false, Some("unmet" | "next_page")) => "falls short of a test",
        (false, _) => "would be refused",
    };
    let mut lines = vec![format!("Customer {number} {outcome}.")];
    lines.extend(trial.problems.iter().map(|problem| format!("  Because {problem}")));
    lines.extend(trial.near.iter().map(|near| format!("  The page has: {near}")));
    lines.extend(
        trial.new_names.iter().map(|new| format!("  New to the template: {:?} at {}", new.name, new.place)),
    );
    for field in template.shape().into_iter().flat_map(|shape| shape.fields()) {
        let Some(values) = trial.fields.get(&field.name).map(|values| values.join(", ")) else { continue };
        lines.push(match (field.show, field.is_tested()) {
            (true, _) => format!("  The lender sees: {} = {values}", field.name),
            (_, true) => format!("  The lender learns: {} (hidden: {values})", field.sentence),
            _ => format!("  Hidden: {} = {values}", field.name),
        });
    }
    lines
        .extend(trial.documents.iter().map(|(label, it)| format!("  The lender sees: all of {label}, {it}")));
    lines.extend(trial.tables.iter().map(|it| {
        format!(
            "  The lender sees: {}. {} {} came in, and {} went out.",
            it.label, it.summary, it.money_in, it.money_out
        )
    }));
    for tried in requests {
        let Some(needs) = &tried.needs else { continue };
        let lists = [
            ("needs", &needs.needed),
            ("gives other fields without, so keep constant", &needs.change_fields),
            ("doesn't need", &needs.needless),
        ];
        let lists = lists.into_iter().filter(|(_, list)| !list.is_empty());
        lines.extend(
            lists.map(|(what, list)| format!("  Request {} {what}: {}", tried.index + 1, list.join(", "))),
        );
    }
    lines
}
