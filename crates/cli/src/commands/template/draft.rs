//! `blindnotary template draft`

use std::{
    collections::BTreeMap,
    io::{IsTerminal, stdin},
    path::PathBuf,
};

use blindnotary_client::{Sampled, TriedRequest};
use blindnotary_draft::{Answer, Answers, Draft, Kind, Pointer, Question, Shaped, Step};
use blindnotary_proof::{Pages, TableReport, Template, Trial, template::shape::whole::Tally};
use serde_json::json;

use super::{
    customers::{Customers, Sample},
    differences, name_and_value, periods, questions,
};
use crate::{
    failure::Failure,
    files,
    output::{Output, escape},
};

const FIELDS: &str = "Fields, each with its value on the first customer's page";
const ANSWERS: &str = "Answers";
const JSON: &str = "Answers about JSON and headers";
const OUTLINES: &str = "Answers about HTML, XML and CSV";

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
    /// Tie pages that have no id in common by their one login. It is your word that the bank starts a new session at each login, and that no session can switch to another customer
    #[arg(long, conflicts_with = "link", help_heading = FIELDS)]
    link_by_login: bool,
    /// Give a field a test or another key, as in funds.at_least=5000, or answer a question
    #[arg(long, value_name = "NAME=VALUE", value_parser = name_and_value, help_heading = ANSWERS)]
    set: Vec<(String, String)>,
    /// Values that every borrower's page must have: NAME,NAME for what the customers share, or 'NAME=TEXT|PREFIX*'
    #[arg(long, value_name = "NAMES", help_heading = JSON)]
    hold: Vec<String>,
    /// Values of JSON that may be anything, where `rest` stands for all that you don't name. Or doubts that you accept
    #[arg(long, value_name = "NAMES", value_delimiter = ',', help_heading = ANSWERS)]
    free: Vec<String>,
    /// Keys and words that only one customer's page has, and that are the bank's
    #[arg(long, value_name = "TEXTS", value_delimiter = ',', help_heading = JSON)]
    keep: Vec<String>,
    /// Such texts that are the customer's own, and must stay out of the template
    #[arg(long, value_name = "TEXTS", value_delimiter = ',', help_heading = JSON)]
    omit: Vec<String>,
    /// Texts that are the bank's, and change no field's meaning
    #[arg(long, value_name = "NAMES", value_delimiter = ',', help_heading = OUTLINES)]
    harmless: Vec<String>,
    /// Texts that are a customer's, by their names or as they stand. Any text may then stand in their place
    #[arg(long, value_name = "NAMES", value_delimiter = ',', help_heading = OUTLINES)]
    personal: Vec<String>,
    /// Texts with which a row, or the rows under a heading, don't count. Elsewhere they make a page `changed`
    #[arg(long, value_name = "NAMES", value_delimiter = ',', help_heading = OUTLINES)]
    uncounted: Vec<String>,
    /// Texts with which a row doesn't count, and nor do later rows
    #[arg(long, value_name = "NAMES", value_delimiter = ',', help_heading = OUTLINES)]
    later: Vec<String>,
    /// Elements whose content goes unread, such as nav, #menu or div.offers. Reports list them
    #[arg(long, value_name = "ELEMENTS", value_delimiter = ',', help_heading = OUTLINES)]
    skip: Vec<String>,
    #[command(flatten)]
    customers: Customers,
}

/// What came of trying one customer, and the lengths of the lists on their pages.
type Judged = (Trial, Vec<Tally>);

/// What has been fetched for one customer.
#[derive(Default)]
struct Fetched<'t> {
    /// The first page of each request so far.
    pages: Vec<Pages<'t>>,
    /// Their responses, unless those were saved.
    responses: Vec<Sampled>,
    /// The values that they have, by their fields' names.
    found: BTreeMap<String, String>,
    /// The bodies of the later pages of outlines and tables, each after its request's index.
    later: Vec<(usize, Vec<u8>)>,
}

impl From<blindnotary_draft::Error> for Failure {
    fn from(error: blindnotary_draft::Error) -> Self {
        Self::local("template", error)
    }
}

/// A draft while its author is being asked.
struct Session<'a> {
    args: &'a Args,
    output: &'a Output,
    file: &'a str,
    /// A template that sends the requests.
    requests: &'a Template,
    samples: &'a [Sample],
    /// For each sample.
    fetched: Vec<Fetched<'a>>,
    answers: Answers,
}

pub fn run(args: &Args, output: &Output) -> Result<(), Failure> {
    files::check_outputs([&args.file], [&args.template])?;
    let file = files::read_text(&args.file, files::SMALL)?;
    let file = &if args.link_by_login { blindnotary_draft::linked_by_login(&file)? } else { file };
    let requests = &args.start(file)?.requests()?;
    requests.check_request_rules().map_err(|mistakes| super::mistaken(&args.file, &mistakes))?;
    let samples = &args.customers.samples(requests, Some(&args.template))?;
    let fetched = samples.iter().map(|_| Fetched::default()).collect();
    let given = args.answers()?;
    let mut session = Session { args, output, file, requests, samples, fetched, answers: given.clone() };
    let (mut draft, mut reports) = session.draft()?;
    let (trials, tallies): (Vec<_>, Vec<_>) = loop {
        let (trials, has_more) = session.judge(&draft)?;
        if !has_more {
            break trials.into_iter().unzip();
        }
        let earlier = draft;
        (draft, reports) = session.draft()?;
        draft.follow(earlier);
    };
    reports.iter().for_each(|shaped| report(shaped, output));
    let unbounded = draft.unbounded()?;
    let ends = loop {
        match draft.settle_ends(&tallies, &session.answers)? {
            Ok(ends) => break ends,
            Err(asked) => interview(&asked, &mut session.answers, output)?,
        }
    };
    for (number, trial) in (1..).zip(&trials) {
        if ends.too_long.contains(&(number - 1)) {
            output.note(format_args!(
                "  Customer {number} has too long a list for a proof, and shows where the bank cuts it."
            ));
            continue;
        }
        check_fit(&unbounded, trial).map_err(|it| of_customer(number, it))?;
        for table in &trial.tables {
            let TableReport { label, summary, money_in, money_out, .. } = table;
            let line = format!(
                "  Customer {number}: {label}. {summary} {money_in} came in, and {money_out} went out."
            );
            output.note(escape(&line));
        }
        let is_edited = trial.new_names.iter().any(|new| new.place.contains("/outline#"));
        if is_edited && session.answers.omit.is_empty() {
            let problem =
                "nothing is written, since this sample would get the verdict `changed` under these answers";
            return Err(of_customer(number, Failure::local("template", problem)));
        }
        if trial.new_names.iter().any(|new| new.place.contains("/outline") || new.place.contains("/table/")) {
            output.note(format_args!(
                "  Customer {number} gets the verdict `changed`. `template try` says why."
            ));
        }
    }
    ends.notes.iter().for_each(|note| output.note(format_args!("  {}", escape(note))));
    session.check_periods(&mut draft, &trials)?;
    let new_names = Vec::from_iter(trials.iter().map(|it| &it.new_names | &it.names_of_rows));
    let needed = trials.into_iter().flat_map(|it| it.new_names).collect();
    let mut answers = session.answers;
    while let asked @ [_, ..] = &draft.add_keys((&new_names, &needed), &answers)?[..] {
        interview(asked, &mut answers, output)?;
    }
    if answers.variants != given.variants {
        output.note(escape(&format!("To give these answers again, add: {}", differences::flags(&answers))));
    }
    // Whatever else was typed at a terminal answered a question, though a later answer may have replaced that.
    let text = draft.finish(&Answers { hold: answers.hold, ..given })?;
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

impl Session<'_> {
    /// Drafts every request's shape, and gives what the author should know of each.
    fn draft(&mut self) -> Result<(Draft, Vec<Shaped>), Failure> {
        let (mut draft, mut reports) = (self.args.start(self.file)?, Vec::new());
        while let Some(request) = self.requests.requests().get(reports.len()) {
            let index = reports.len();
            if self.fetched[0].pages.len() == index {
                self.output.note(escape(&format!("{} {}", request.method(), request.url())));
                for (number, (sample, fetched)) in (1..).zip(self.samples.iter().zip(&mut self.fetched)) {
                    fetched
                        .add(&self.args.customers, self.requests, sample)
                        .map_err(|it| of_customer(number, it))?;
                }
            }
            let samples = Vec::from_iter(self.fetched.iter().filter_map(|it| it.sample(index)));
            match draft.shape(index, &samples, &self.answers)? {
                Step::Asks(asked) => {
                    interview(&asked, &mut self.answers, self.output)?;
                    // An answer may take a field away from an earlier request.
                    (draft, reports) = (self.args.start(self.file)?, Vec::new());
                }
                Step::Done(shaped) => {
                    let readings = shaped.readings.iter().zip(&mut self.fetched);
                    readings.for_each(|(reading, fetched)| {
                        fetched.found.extend(reading.clone().unwrap_or_default())
                    });
                    reports.push(shaped);
                }
            }
        }
        loop {
            match draft.close(&self.answers)? {
                Ok(notes) => break reports.push(Shaped { readings: Vec::new(), notes }),
                Err(asked) => interview(&asked, &mut self.answers, self.output)?,
            }
        }
        Ok((draft, reports))
    }

    /// Fetches two shorter periods for each table that is to be whole, and fails unless its rows change as they should.
    fn check_periods(&mut self, draft: &mut Draft, trials: &[Trial]) -> Result<(), Failure> {
        for (customer, table) in periods::to_check(trials) {
            let (sample, request) = (&self.samples[customer], table.request_index);
            let shorter = periods::shorter(table);
            let templates = shorter.iter().map(|&days| draft.for_period(request, days));
            let cause = match templates.collect::<Result<Option<Vec<_>>, _>>()? {
                _ if shorter.is_empty() => "no customer has payments on two days",
                _ if matches!(sample, Sample::Saved(_)) => "the samples are saved pages",
                _ if !self.requests.requests().iter().all(|it| it.repeatable()) => {
                    "a request isn't repeatable"
                }
                None => "the request's two days can't be told apart, or from their months",
                Some(templates) => {
                    for (template, days) in templates.iter().zip(shorter) {
                        let mut fetched =
                            Fetched { found: self.fetched[customer].found.clone(), ..Fetched::default() };
                        let customers = &self.args.customers;
                        template
                            .requests()
                            .iter()
                            .try_for_each(|_| fetched.add(customers, template, sample))?;
                        let (trial, _) = fetched.judge(customers, template, sample)?;
                        periods::compare(table, days, &trial).map_err(|it| of_customer(customer + 1, it))?;
                    }
                    continue;
                }
            };
            while let asked @ [_, ..] = &draft.doubt_period(request, cause, &self.answers)?[..] {
                interview(asked, &mut self.answers, self.output)?;
            }
        }
        Ok(())
    }

    /// Tries each customer with all their pages, and says whether that has found further ones to draft from.
    fn judge(&mut self, draft: &Draft) -> Result<(Vec<Judged>, bool), Failure> {
        let template = draft.unbounded()?;
        let (mut trials, mut has_more) = (Vec::new(), false);
        for (number, (sample, fetched)) in (1..).zip(self.samples.iter().zip(&mut self.fetched)) {
            let (trial, pages) = fetched
                .judge(&self.args.customers, &template, sample)
                .map_err(|it| of_customer(number, it))?;
            let later = template
                .all_requests()
                .enumerate()
                .filter(|(_, it)| it.page() > 0 && draft.learns_from_later_pages(it.origin()));
            let later = Vec::from_iter(
                later.filter_map(|(index, it)| Some((it.origin(), pages.get(index)?.body.to_vec()))),
            );
            if later.len() > fetched.later.len() {
                (fetched.later, has_more) = (later, true);
            }
            let tallies = template
                .all_requests()
                .enumerate()
                .filter_map(|(index, it)| template.shape()?.tallies(it.origin(), &pages.get(index)?).ok());
            trials.push((trial, tallies.flatten().collect()));
        }
        Ok((trials, has_more))
    }
}

impl Args {
    fn start(&self, file: &str) -> Result<Draft, Failure> {
        Ok(Draft::new(file, self.pointers(), self.link.as_deref(), crate::now().as_millis() as u64)?)
    }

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

    fn answers(&self) -> Result<Answers, Failure> {
        let [free, keep, omit, skip] =
            [&self.free, &self.keep, &self.omit, &self.skip].map(|names| names.iter().cloned().collect());
        let hold = self.hold.iter().flat_map(|flag| questions::held(flag)).collect();
        let mut answers = Answers {
            hold,
            free,
            keep,
            omit,
            skip,
            set: self.set.iter().cloned().collect(),
            ..Answers::default()
        };
        let flags = [
            (Answer::Harmless, &self.harmless),
            (Answer::Personal, &self.personal),
            (Answer::Uncounted, &self.uncounted),
            (Answer::Later, &self.later),
        ];
        for (answer, name) in
            flags.into_iter().flat_map(|(answer, names)| names.iter().map(move |it| (answer, it)))
        {
            if let Some(other) =
                answers.variants.insert(name.trim().to_owned(), answer).filter(|&it| it != answer)
            {
                return Err(Failure::usage(format!("{name} can't be both {other} and {answer}")));
            }
        }
        Ok(answers)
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

    /// Its pages of the request with this index.
    fn sample(&self, index: usize) -> Option<blindnotary_draft::Sample<'_>> {
        let later = self.later.iter().filter(|it| it.0 == index).map(|it| &it.1[..]).collect();
        let pages = &self.pages[index];
        Some(blindnotary_draft::Sample { page: pages.get(index)?, later, secrets: Some(pages.veil()) })
    }

    /// What `template try` would say of these responses and of the pages after them, and all of those.
    fn judge<'u>(
        &self,
        customers: &Customers,
        template: &'u Template,
        sample: &Sample,
    ) -> Result<(Trial, Pages<'u>), Failure> {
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

/// Whether the author sits at a terminal.
fn is_asked(output: &Output) -> bool {
    stdin().is_terminal() && !output.is_json()
}

/// At a terminal this asks the questions, and elsewhere it fails with all of them.
fn interview(asked: &[Question], answers: &mut Answers, output: &Output) -> Result<(), Failure> {
    if is_asked(output) {
        return questions::ask(asked, answers, &mut stdin().lock(), output);
    }
    output.note(questions::for_script(asked));
    let problem =
        "nothing is written while a question is open. Run this again with your answers, before --next";
    Err(Failure::usage(problem).with("questions", json!(asked)))
}
