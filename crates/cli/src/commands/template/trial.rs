//! `blindnotary template try`

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
};

use blindnotary_client::{Choices, Effects, TriedRequest, try_template};
use blindnotary_proof::{
    MAX_BODY, Questions, Template, TriedPage, Values,
    template::{Request, without_undecided},
};
use clap::Parser;
use serde_json::json;

use super::questions;
use crate::{
    curl::{RequestArgs, Sources},
    failure::Failure,
    files,
    output::{Output, escape},
    resolve::ServerArgs,
};

/// The fewest bytes of a hole's value that doesn't stand in a template by chance.
const DISTINCT_LEN: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// The template or the draft
    file: PathBuf,
    /// Write it here as version 2, with each neighbour and each pattern that it lacks and that two customers' pages
    /// share, for you to decide. This may be FILE itself, but no other file that exists
    #[arg(short = 'o', long = "output", value_name = "FILE")]
    recorded: Option<PathBuf>,
    /// Let the template send your values to this host, or make this request, as in 'GET bank.example/me'. `reads` allows every GET
    #[arg(long, value_name = "HOST or REQUEST")]
    allow: Vec<String>,
    /// Try it as a borrower who lets this field show a code, as `prove` has the flag
    #[arg(long, value_name = "NAME")]
    show_credential: Vec<String>,
    #[command(flatten)]
    server: ServerArgs,
    #[command(flatten)]
    customer: Customer,
    /// Another customer's request, --var or --response, as the last arguments. Repeat it for further customers
    #[arg(long, value_name = "URL AND FLAGS", num_args = 1.., allow_hyphen_values = true)]
    next: Vec<OsString>,
}

// Where one customer's pages come from.
#[derive(Parser)]
#[command(no_binary_name = true)]
struct Customer {
    /// Read a saved page in place of the bank's: a body, or a whole HTTP/1.1 response. Give one for each request
    #[arg(long, value_name = "FILE")]
    response: Vec<PathBuf>,
    /// The value of one of the template's holes, or NAME=@FILE to read it
    #[arg(long, value_name = "NAME=VALUE")]
    var: Vec<String>,
    #[command(flatten)]
    request: RequestArgs,
}

/// A customer's login, or their saved responses.
enum Sample {
    Login(Values),
    Saved(Vec<Vec<u8>>),
}

/// What came of each request for one customer, by the request's index.
type Tried = Vec<(usize, TriedRequest)>;

pub fn run(args: &Args, output: &Output) -> Result<(), Failure> {
    let draft = files::read_text(&args.file, files::SMALL)?;
    let template = super::parse_checked(&args.file, &without_undecided(&draft))?;
    let samples = samples(args, &template)?;
    for name in samples.iter().flat_map(|sample| sample.holes_in(&template, &draft)) {
        output.note(format_args!(
            "warning: the file has your own value of {{{{{name}}}}}, and every borrower will get the file"
        ));
    }
    let customers = samples.into_iter().map(|sample| sample.run(args, &template));
    let customers = customers.collect::<Result<Vec<Tried>, _>>()?;
    let tried = Vec::from_iter(customers.iter().flatten());

    let lines = tried.iter().flat_map(|(index, tried)| describe(&template.requests()[*index], tried));
    let mut text = lines.map(|line| escape(&line) + "\n").collect::<String>();
    let wrote = args.recorded.as_ref().filter(|_| tried.iter().all(|(_, it)| it.page.is_found()));
    let asked = (0..template.requests().len()).map(|request| {
        let pages = tried.iter().filter(|(index, _)| *index == request).map(|(_, it)| &it.page);
        Questions::new(&draft, request, &Vec::from_iter(pages))
    });
    let asked = Vec::from_iter(asked.filter(|_| template.is_strict() || args.recorded.is_some()));
    let requests = json!(Vec::from_iter(tried.iter().map(|(_, tried)| tried)));
    let to_copy = json!(Vec::from_iter(asked.iter().map(|it| it.to_copy(wrote.is_some()))));
    text += &questions::describe(&asked, wrote.is_some());
    if let Some(path) = wrote {
        files::write(path, asked.iter().fold(draft.clone(), |draft, it| it.record(&draft)).as_bytes())?;
        text += &format!("Wrote {}. ", path.display());
        // With nothing left to decide, whatever still refuses the page is the author's to hear.
        if !asked.iter().all(Questions::is_empty) {
            let report = json!({ "wrote": path, "requests": requests, "to_copy": to_copy });
            return output.result(&report, text + "Once you have decided everything, try that file.");
        }
    }
    let problems = problems(args, &template, &customers);
    if problems.is_empty() {
        let report = json!({ "met": true, "wrote": wrote, "requests": requests });
        return output.result(&report, text + "The template is met.");
    }
    if !output.is_json() {
        output.line(text.trim_end())?;
    }
    let sent =
        tried.iter().filter(|(_, it)| it.server.is_some()).map(|(index, _)| &template.requests()[*index]);
    let delivered = sent.filter(|it| !it.repeatable()).map(|it| it.method().to_owned()).next();
    let mut failure = Failure::local("template", problems.join("; "));
    if delivered.is_some() {
        failure = failure.after(&Effects { delivered, ..Effects::default() });
    }
    Err(failure.with("met", false).with("requests", requests).with("to_copy", to_copy))
}

/// Each customer's sample. Nothing is sent yet.
fn samples(args: &Args, template: &Template) -> Result<Vec<Sample>, Failure> {
    let others = args.next.split(|word| word == "--next").filter(|_| !args.next.is_empty());
    let others = others.map(Customer::try_parse_from).collect::<Result<Vec<_>, _>>().map_err(|error| {
        Failure::usage(format!("after --next, give only a request, --var or --response: {}", error.kind()))
    })?;
    let customers = || std::iter::once(&args.customer).chain(&others);
    let mut sources = Sources::default();
    let samples = customers().map(|it| it.sample(template, &mut sources)).collect::<Result<Vec<_>, _>>()?;
    let saved = customers().flat_map(|it| &it.response).map(PathBuf::as_path);
    check_output(args, sources.paths().chain(args.server.files()).chain(saved))?;
    if (1..samples.len()).any(|at| samples[..at].iter().any(|it| it.is_like(&samples[at], template))) {
        return Err(Failure::usage(
            "after --next, give a different customer's login or page. What two have in common counts as the bank's",
        ));
    }
    Ok(samples)
}

/// Why some customer could make no proof.
fn problems(args: &Args, template: &Template, customers: &[Tried]) -> Vec<String> {
    let choices = Choices { show_credentials: args.show_credential.clone(), ..Choices::default() };
    let mut all = Vec::from_iter(template.check_faults().err().map(|mistakes| mistakes.to_string()));
    for (number, tried) in (1..).zip(customers) {
        let mut problems = Vec::from_iter(tried.iter().flat_map(|(_, it)| it.page.problems.clone()));
        problems.extend(tried.iter().filter_map(|(_, it)| it.page.objection(&choices)));
        if tried.len() < template.requests().len() {
            problems.push("no response gave the value that a later request needs".to_owned());
        }
        let whose = if customers.len() > 1 { format!("customer {number}: ") } else { String::new() };
        all.extend(problems.iter().map(|problem| format!("{whose}{problem}")));
    }
    all
}

/// Fails if the output would take the place of one of the `inputs`, or of an author's earlier decisions.
fn check_output<'p>(args: &Args, inputs: impl Iterator<Item = &'p Path>) -> Result<(), Failure> {
    let Some(output) = &args.recorded else { return Ok(()) };
    files::check_outputs(inputs, [output])?;
    if output.is_file() && output.canonicalize().ok() != args.file.canonicalize().ok() {
        let path = output.display();
        return Err(Failure::usage(format!(
            "{path} exists, and any decisions in it would be lost. To add to them, run `template try {path} -o {path}`"
        )));
    }
    Ok(())
}

impl Customer {
    fn sample(&self, template: &Template, sources: &mut Sources) -> Result<Sample, Failure> {
        let pasted = self.request.url().map(|_| self.request.build(sources)).transpose()?;
        let count = template.requests().len();
        match self.response.len() {
            0 => super::values(template, pasted, &self.request, &self.var, sources).map(Sample::Login),
            given if given == count => {
                let responses = self.response.iter().map(|path| files::read(path, 2 * MAX_BODY));
                responses.collect::<Result<_, _>>().map(Sample::Saved)
            }
            _ => Err(Failure::usage(format!(
                "the template has {count} requests, so give --response {count} times"
            ))),
        }
    }
}

impl Sample {
    /// Whether both are plainly one customer's.
    fn is_like(&self, other: &Self, template: &Template) -> bool {
        match (self, other) {
            (Self::Login(own), Self::Login(other)) => {
                template.holes().iter().all(|hole| own.get(&hole.name) == other.get(&hole.name))
            }
            (Self::Saved(own), Self::Saved(other)) => own == other,
            _ => false,
        }
    }

    /// The names of the holes whose values stand in the `draft`.
    fn holes_in<'t>(&self, template: &'t Template, draft: &str) -> Vec<&'t str> {
        let Self::Login(values) = self else { return Vec::new() };
        let is_in =
            |name: &&str| values.get(name).is_some_and(|it| it.len() >= DISTINCT_LEN && draft.contains(it));
        template.holes().iter().map(|hole| hole.name.as_str()).filter(is_in).collect()
    }

    fn run(self, args: &Args, template: &Template) -> Result<Tried, Failure> {
        let values = match self {
            Self::Login(values) => values,
            Self::Saved(responses) => return Ok(read_saved(template, responses)),
        };
        let choices = Choices { allow: args.allow.clone(), ..Choices::default() };
        let roots = args.server.roots()?;
        crate::block_on(async {
            Ok(try_template(&args.server.platform(), &roots, template, values, &choices).await?)
        })
    }
}

fn read_saved(template: &Template, responses: Vec<Vec<u8>>) -> Tried {
    let mut values = Values::default();
    let read = |(index, mut response): (usize, Vec<u8>)| {
        if !response.starts_with(b"HTTP/") {
            let request = &template.requests()[index];
            let media_type = request.page_type().unwrap_or("application/octet-stream");
            let head = format!(
                "HTTP/1.1 {} OK\r\nContent-Type: {media_type}\r\nContent-Length: {}\r\n\r\n",
                request.status(),
                response.len()
            );
            response.splice(..0, head.bytes());
        }
        let page = TriedPage::new(template, index, &response, true, &mut values);
        (index, TriedRequest { page, server: None, needs: None })
    };
    responses.into_iter().enumerate().map(read).collect()
}

fn describe(request: &Request, TriedRequest { page, server, needs }: &TriedRequest) -> Vec<String> {
    let mut lines = vec![format!("{} to {}", request.method(), request.host())];
    let content_type = page.content_type.as_deref().unwrap_or("no Content-Type");
    lines.extend(page.status.map(|status| format!("  Status {status}, {content_type}")));
    lines.extend(server.iter().map(|server| format!("  Certificate for {}", server.names.join(", "))));
    for field in &page.fields {
        lines.extend(field.matches.is_empty().then(|| format!("  {} matches nothing", field.name)));
        for found in &field.matches {
            lines.push(format!("  {} = {}", field.name, found.text));
            lines.extend(found.neighbours.iter().map(|neighbour| format!("      beside it: {neighbour}")));
        }
    }
    match needs {
        Some(needs) => {
            let lists = [
                ("The bank needs", &needs.needed),
                ("The fields change without, so keep constant", &needs.change_fields),
                ("The bank doesn't need", &needs.needless),
            ];
            let lists = lists.into_iter().filter(|(_, list)| !list.is_empty());
            lines.extend(lists.map(|(what, list)| format!("  {what}: {}", list.join(", "))));
        }
        None if server.is_none() || !page.is_found() => {}
        None if request.repeatable() => lines.push(
            "  What the bank needs is unknown: the fields differ from one fetch to the next".to_owned(),
        ),
        None => lines.push("  What the bank needs is unknown: the request isn't repeatable".to_owned()),
    }
    lines
}
