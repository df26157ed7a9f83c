//! `blindnotary template draft`

use std::{
    collections::BTreeMap,
    io::{IsTerminal, stdin},
    path::PathBuf,
};

use blindnotary_client::{Sampled, TriedRequest};
use blindnotary_draft::{Answers, Draft, Kind, Pointer, Question, Shaped, Step};
use blindnotary_proof::{Pages, Template, Trial};
use serde_json::json;

use super::{
    customers::{Customers, Sample},
    name_and_value, questions,
};
use crate::{
    failure::Failure,
    files,
    output::{Output, escape},
};

const FIELDS: &str = "Fields, each with its value on the first customer's page";
const ANSWERS: &str = "Answers";

#[derive(clap::Args)]
pub struct Args {
    /// The requests, from `template new` or `template upgrade`, or a template to draft anew
    file: PathBuf,
    /// Where to write the template
    #[arg(short = 'o', long = "output", value_name = "FILE")]
    template: PathBuf,
    /// A person's name, which the lender sees
    #[arg(long, value_name = "FIELD=VALUE", value_parser = name_and_value, help_heading = FIELDS)]
    name: Vec<(String, String)>,
    /// Any other text that the lender sees
    #[arg(long, value_name = "FIELD=VALUE", value_parser = name_and_value, help_heading = FIELDS)]
    text: Vec<(String, String)>,
    /// An amount to test
    #[arg(long, value_name = "FIELD=VALUE", value_parser = name_and_value, help_heading = FIELDS)]
    amount: Vec<(String, String)>,
    /// A date to test
    #[arg(long, value_name = "FIELD=VALUE", value_parser = name_and_value, help_heading = FIELDS)]
    date: Vec<(String, String)>,
    /// A word that a row must have
    #[arg(long, value_name = "FIELD=VALUE", value_parser = name_and_value, help_heading = FIELDS)]
    word: Vec<(String, String)>,
    /// What tells customers or rows apart. It stays hidden
    #[arg(long, value_name = "FIELD=VALUE", value_parser = name_and_value, help_heading = FIELDS)]
    id: Vec<(String, String)>,
    /// The id that names the customer on each of several pages
    #[arg(long, value_name = "FIELD", help_heading = FIELDS)]
    link: Option<String>,
    /// Give a field a test or another key, as in funds.at_least=5000, or answer a question
    #[arg(long, value_name = "NAME=VALUE", value_parser = name_and_value, help_heading = ANSWERS)]
    set: Vec<(String, String)>,
    /// Values that every borrower's page must have: NAME,NAME for what the customers share, or 'NAME=TEXT|PREFIX*'
    #[arg(long, value_name = "NAMES", help_heading = ANSWERS)]
    hold: Vec<String>,
    /// Values that may be anything. Here and below, `rest` stands for all that you don't name
    #[arg(long, value_name = "NAMES", value_delimiter = ',', help_heading = ANSWERS)]
    free: Vec<String>,
    /// Keys, classes and the like that only one customer's page has, and that are the bank's
    #[arg(long, value_name = "TEXTS", value_delimiter = ',', help_heading = ANSWERS)]
    keep: Vec<String>,
    /// Such texts that are the customer's own, and must stay out of the template
    #[arg(long, value_name = "TEXTS", value_delimiter = ',', help_heading = ANSWERS)]
    omit: Vec<String>,
    #[command(flatten)]
    customers: Customers,
}

/// What has been fetched for one customer.
#[derive(Default)]
struct Fetched<'t> {
    /// The first page of each request so far.
    pages: Vec<Pages<'t>>,
    /// Their responses, unless those were saved.
    responses: Vec<Sampled>,
    /// The values that they have, by their fields' names.
    found: BTreeMap<String, String>,
}

impl From<blindnotary_draft::Error> for Failure {
    fn from(error: blindnotary_draft::Error) -> Self {
        Self::local("template", error)
    }
}

pub fn run(args: &Args, output: &Output) -> Result<(), Failure> {
    files::check_outputs([&args.file], [&args.template])?;
    let file = files::read_text(&args.file, files::SMALL)?;
    let start = || Draft::new(&file, args.pointers(), args.link.as_deref(), crate::now().as_millis() as u64);
    let mut draft = start()?;
    let requests = draft.requests()?;
    requests.check_request_rules().map_err(|mistakes| super::mistaken(&args.file, &mistakes))?;
    let samples = args.customers.samples(&requests, Some(&args.template))?;
    let mut answers = args.answers();
    let mut fetched = Vec::from_iter(samples.iter().map(|_| Fetched::default()));
    let mut index = 0;
    let mut reported = 0;
    while let Some(request) = requests.requests().get(index) {
        if fetched[0].pages.len() == index {
            output.note(escape(&format!("{} {}", request.method(), request.url())));
            for (number, (sample, fetched)) in (1..).zip(samples.iter().zip(&mut fetched)) {
                fetched.add(&args.customers, &requests, sample).map_err(|it| of_customer(number, it))?;
            }
        }
        let pages = Vec::from_iter(fetched.iter().filter_map(|it| it.pages[index].get(index)));
        match draft.shape(index, &pages, &answers)? {
            Step::Asks(asked) => {
                interview(&asked, &mut answers, output)?;
                // An answer may take a field away from an earlier request.
                (draft, index) = (start()?, 0);
            }
            Step::Done(shaped) => {
                index += 1;
                if index > reported {
                    report(&shaped, output);
                    reported = index;
                }
                let readings = shaped.readings.into_iter().zip(&mut fetched);
                readings.for_each(|(reading, fetched)| fetched.found.extend(reading.unwrap_or_default()));
            }
        }
    }
    let notes = loop {
        match draft.close(&answers)? {
            Ok(notes) => break notes,
            Err(asked) => interview(&asked, &mut answers, output)?,
        }
    };
    report(&Shaped { readings: Vec::new(), notes }, output);
    let unbounded = draft.unbounded()?;
    let mut new_names = Vec::new();
    let mut needed = std::collections::BTreeSet::new();
    for (number, (sample, fetched)) in (1..).zip(samples.iter().zip(&fetched)) {
        let trial = fetched.judge(&args.customers, &unbounded, sample);
        let trial = trial.and_then(|trial| check_fit(&unbounded, &trial).map(|()| trial));
        let trial = trial.map_err(|it| of_customer(number, it))?;
        new_names.push(&trial.new_names | &trial.names_of_rows);
        needed.extend(trial.new_names);
    }
    while let asked @ [_, ..] = &draft.add_keys((&new_names, &needed), &answers)?[..] {
        interview(asked, &mut answers, output)?;
    }
    // Whatever else was typed at a terminal answered a question, though a later answer may have replaced that.
    let text = draft.finish(&Answers { hold: answers.hold, ..args.answers() })?;
    let template = super::parse_checked(&args.template, &text)?;
    template.check_faults().map_err(|mistakes| super::mistaken(&args.template, &mistakes))?;
    samples.iter().for_each(|sample| sample.warn_of_values_in(&template, &text, output));
    files::write(&args.template, text.as_bytes())?;
    let headline = format!(
        "Wrote {}. Run `template try` with further customers, and then sign it.{}",
        args.template.display(),
        super::advice_if_open(&template)
    );
    super::describe(&template, &headline, output)
}

impl Args {
    fn pointers(&self) -> Vec<Pointer> {
        let flags = [
            (Kind::Name, &self.name),
            (Kind::Text, &self.text),
            (Kind::Amount, &self.amount),
            (Kind::Date, &self.date),
            (Kind::Word, &self.word),
            (Kind::Id, &self.id),
        ];
        let pointers = flags.into_iter().flat_map(|(kind, pointed)| {
            pointed.iter().map(move |(name, text)| Pointer {
                name: name.clone(),
                kind,
                text: text.trim().to_owned(),
            })
        });
        pointers.collect()
    }

    fn answers(&self) -> Answers {
        let [free, keep, omit] =
            [&self.free, &self.keep, &self.omit].map(|names| names.iter().cloned().collect());
        let hold = self.hold.iter().flat_map(|flag| questions::held(flag)).collect();
        Answers { hold, free, keep, omit, set: self.set.iter().cloned().collect(), ..Answers::default() }
    }
}

impl<'t> Fetched<'t> {
    /// Gets the first page of the next request.
    fn add(&mut self, customers: &Customers, template: &'t Template, sample: &Sample) -> Result<(), Failure> {
        let index = self.pages.len();
        let pages = match sample {
            Sample::Saved(saved) => {
                let (path, response) = &saved[index];
                let mut pages = Pages::new(template).expect("a draft has stand-ins for its shapes");
                let added = pages.add_saved(index, response);
                added.map_err(|error| Failure::local("template", format!("{}: {error}", path.display())))?;
                pages
            }
            Sample::Login(login) => {
                let (roots, choices) = (customers.server.roots()?, customers.choices());
                let (pages, response) = crate::block_on(async {
                    let platform = customers.server.platform();
                    let values = (login, &self.found);
                    Ok(TriedRequest::sample(&platform, &roots, (template, index), values, &choices).await?)
                })?;
                self.responses.push(response);
                pages
            }
        };
        self.pages.push(pages);
        Ok(())
    }

    /// What `template try` would say of these responses, and of the pages after them.
    fn judge(&self, customers: &Customers, template: &Template, sample: &Sample) -> Result<Trial, Failure> {
        match sample {
            Sample::Saved(saved) => Ok(super::trial::of_saved(template, saved)),
            Sample::Login(login) => {
                let roots = customers.server.roots()?;
                crate::block_on(async {
                    let platform = customers.server.platform();
                    Ok(TriedRequest::judge_samples(&platform, &roots, template, (login, &self.responses))
                        .await?)
                })
            }
        }
    }
}

/// Fails unless a sample fits the `template`, which has no bounds. It may still lack a word or a held value.
fn check_fit(template: &Template, trial: &Trial) -> Result<(), Failure> {
    let needs_end =
        template.shape().is_some_and(|shape| shape.fields().any(|it| it.in_list && !it.is_picked));
    match (trial.problems.first(), trial.reason) {
        (None, _) | (_, Some("unmet")) => Ok(()),
        (_, Some("next_page")) if !needs_end => Ok(()),
        (Some(problem), _) => Err(Failure::local(
            "template",
            format!("nothing is written, since the template would refuse this sample: {problem}"),
        )),
    }
}

fn of_customer(number: usize, mut failure: Failure) -> Failure {
    failure.message.insert_str(0, &format!("customer {number}: "));
    failure
}

/// Prints what a request's shape reads in each customer's page.
fn report(Shaped { readings, notes }: &Shaped, output: &Output) {
    for (number, reading) in (1..).zip(readings) {
        let line = match reading {
            Ok(fields) => Vec::from_iter(fields.iter().map(|(name, it)| format!("{name} = {it}"))).join("; "),
            Err(cause) => format!("warning: this page fails a test {cause}"),
        };
        output.note(format_args!("  Customer {number}: {}", escape(&line)));
    }
    notes.iter().for_each(|note| output.note(format_args!("  {}", escape(note))));
}

/// At a terminal this asks the questions, and elsewhere it fails with all of them.
fn interview(asked: &[Question], answers: &mut Answers, output: &Output) -> Result<(), Failure> {
    if stdin().is_terminal() && !output.is_json() {
        return questions::ask(asked, answers, &mut stdin().lock(), output);
    }
    output.note(questions::for_script(asked));
    let problem =
        "nothing is written while a question is open. Run this again with your answers, before --next";
    Err(Failure::usage(problem).with("questions", json!(asked)))
}
