//! `blindnotary template draft`

use std::{
    collections::BTreeMap,
    io::{IsTerminal, stdin},
    path::PathBuf,
};

use blindnotary_client::TriedRequest;
use blindnotary_draft::{Answers, Draft, Kind, Pointer, Shaped, Step};
use blindnotary_proof::{Pages, Template, template::shape::Page};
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

/// The values that one customer's earlier pages had, by their fields' names.
type Found = BTreeMap<String, String>;

impl From<blindnotary_draft::Error> for Failure {
    fn from(error: blindnotary_draft::Error) -> Self {
        Self::local("template", error)
    }
}

pub fn run(args: &Args, output: &Output) -> Result<(), Failure> {
    files::check_outputs([&args.file], [&args.template])?;
    let mut draft =
        Draft::new(&files::read_text(&args.file, files::SMALL)?, args.pointers(), args.link.as_deref())?;
    let requests = draft.requests()?;
    requests.check_request_rules().map_err(|mistakes| super::mistaken(&args.file, &mistakes))?;
    let samples = args.customers.samples(&requests, Some(&args.template))?;
    let mut answers = args.answers();
    let mut found = vec![Found::new(); samples.len()];
    for (index, request) in requests.requests().iter().enumerate() {
        output.note(escape(&format!("{} {}", request.method(), request.url())));
        let fetched = (1..).zip(samples.iter().zip(&found)).map(|(number, (sample, found))| {
            let fetched = fetch(&args.customers, (&requests, index), sample, found);
            fetched.map_err(|mut failure| {
                failure.message.insert_str(0, &format!("customer {number}: "));
                failure
            })
        });
        let fetched = fetched.collect::<Result<Vec<_>, _>>()?;
        let pages = Vec::from_iter(fetched.iter().filter_map(|it| it.get(index)));
        let Shaped { readings, notes } = interview(&mut draft, (index, &pages), &mut answers, output)?;
        for ((number, reading), found) in (1..).zip(readings).zip(&mut found) {
            let line = match &reading {
                Ok(fields) => {
                    Vec::from_iter(fields.iter().map(|(name, it)| format!("{name} = {it}"))).join("; ")
                }
                Err(cause) => format!("warning: the template refuses this page {cause}"),
            };
            output.note(format_args!("  Customer {number}: {}", escape(&line)));
            found.extend(reading.unwrap_or_default());
        }
        notes.iter().for_each(|note| output.note(format_args!("  {}", escape(note))));
    }
    let text = draft.finish(&answers)?;
    let template = super::parse_checked(&args.template, &text)?;
    samples.iter().for_each(|sample| sample.warn_of_values_in(&template, &text, output));
    files::write(&args.template, text.as_bytes())?;
    let headline = format!(
        "Wrote {}. Run `template try` with further customers, and then sign it.",
        args.template.display()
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
        Answers { hold, free, keep, omit, set: self.set.iter().cloned().collect() }
    }
}

/// One customer's first page for the request with this index.
fn fetch<'t>(
    customers: &Customers,
    (template, index): (&'t Template, usize),
    sample: &Sample,
    found: &Found,
) -> Result<Pages<'t>, Failure> {
    match sample {
        Sample::Saved(saved) => {
            let (path, response) = &saved[index];
            let mut pages = Pages::new(template).expect("a draft has stand-ins for its shapes");
            let added = pages.add_saved(index, response);
            added
                .map(|()| pages)
                .map_err(|error| Failure::local("template", format!("{}: {error}", path.display())))
        }
        Sample::Login(login) => {
            let roots = customers.server.roots()?;
            crate::block_on(async {
                let platform = customers.server.platform();
                Ok(TriedRequest::sample(
                    &platform,
                    &roots,
                    (template, index),
                    (login, found),
                    &customers.choices(),
                )
                .await?)
            })
        }
    }
}

/// Drafts one request's shape. At a terminal it asks each question, and elsewhere it fails with all of them.
fn interview(
    draft: &mut Draft,
    (index, pages): (usize, &[Page<&[u8]>]),
    answers: &mut Answers,
    output: &Output,
) -> Result<Shaped, Failure> {
    loop {
        let asked = match draft.shape(index, pages, answers)? {
            Step::Done(shaped) => return Ok(shaped),
            Step::Asks(asked) => asked,
        };
        if stdin().is_terminal() && !output.is_json() {
            questions::ask(&asked, answers, &mut stdin().lock(), output)?;
            continue;
        }
        output.note(questions::for_script(&asked));
        let problem =
            "nothing is written while a question is open. Run this again with your answers, before --next";
        return Err(Failure::usage(problem).with("questions", json!(asked)));
    }
}
