//! The customers whose pages an author drafts from or tries: their logins, or their saved responses.

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
};

use blindnotary_client::Choices;
use blindnotary_proof::{MAX_BODY, Template, Values};
use clap::Parser;

use crate::{
    curl::{RequestArgs, Sources},
    failure::Failure,
    files,
    output::Output,
    resolve::ServerArgs,
};

/// The fewest bytes of a hole's value that doesn't stand in a template by chance.
const DISTINCT_LEN: usize = 8;
/// The type of a saved body, by the end of its file's name.
const TYPES: [(&str, &str); 4] =
    [("json", "application/json"), ("html", "text/html"), ("xml", "application/xml"), ("csv", "text/csv")];

#[derive(clap::Args)]
pub struct Customers {
    /// Let the template send your values to this host, or make this request, as in 'GET bank.example/me'. `reads` allows every GET
    #[arg(long, value_name = "HOST or REQUEST")]
    allow: Vec<String>,
    /// Another customer's request, --var or --response, as the last arguments. Repeat it for further customers
    #[arg(long, value_name = "URL AND FLAGS", num_args = 1.., allow_hyphen_values = true)]
    next: Vec<OsString>,
    #[command(flatten)]
    pub server: ServerArgs,
    #[command(flatten)]
    first: Customer,
}

// Where one customer's pages come from.
#[derive(Parser)]
#[command(no_binary_name = true)]
struct Customer {
    /// Read a saved page in place of the bank's: a body, or a whole HTTP/1.1 response. Give one for each request, and then any later pages
    #[arg(long, value_name = "FILE")]
    response: Vec<PathBuf>,
    /// The value of one of the template's holes, or NAME=@FILE to read it
    #[arg(long, value_name = "NAME=VALUE")]
    var: Vec<String>,
    #[command(flatten)]
    request: RequestArgs,
}

/// A customer's login, or their saved responses with their files.
pub enum Sample {
    Login(Values),
    Saved(Vec<(PathBuf, Vec<u8>)>),
}

impl Customers {
    pub fn choices(&self) -> Choices {
        Choices { allow: self.allow.clone(), ..Choices::default() }
    }

    /// Each customer's sample. Nothing is sent yet. It fails if one of their files is to be `written`.
    pub fn samples(&self, template: &Template, written: Option<&Path>) -> Result<Vec<Sample>, Failure> {
        let others = self.next.split(|word| word == "--next").filter(|_| !self.next.is_empty());
        let others =
            others.map(Customer::try_parse_from).collect::<Result<Vec<_>, _>>().map_err(|error| {
                Failure::usage(format!(
                    "after --next, give only a request, --var or --response. Other flags go before it: {}",
                    error.kind()
                ))
            })?;
        let customers = || std::iter::once(&self.first).chain(&others);
        let mut sources = Sources::default();
        let samples =
            customers().map(|it| it.sample(template, &mut sources)).collect::<Result<Vec<_>, _>>()?;
        let saved = customers().flat_map(|it| &it.response).map(PathBuf::as_path);
        files::check_outputs(sources.paths().chain(self.server.files()).chain(saved), written)?;
        if (1..samples.len()).any(|at| samples[..at].iter().any(|it| it.is_like(&samples[at], template))) {
            return Err(Failure::usage(
                "after --next, give a different customer's login or page. What two have in common counts as the bank's",
            ));
        }
        Ok(samples)
    }
}

impl Customer {
    fn sample(&self, template: &Template, sources: &mut Sources) -> Result<Sample, Failure> {
        let pasted = self.request.url().map(|_| self.request.build(sources)).transpose()?;
        if self.response.is_empty() {
            return super::values(template, pasted, &self.request, &self.var, sources).map(Sample::Login);
        }
        read_saved(&self.response, template).map(Sample::Saved)
    }
}

/// One customer's saved responses, each after its path.
pub fn read_saved(paths: &[PathBuf], template: &Template) -> Result<Vec<(PathBuf, Vec<u8>)>, Failure> {
    let (least, most) = (template.requests().len(), template.all_requests().count());
    if !(least..=most).contains(&paths.len()) {
        return Err(Failure::usage(format!(
            "give --response once for each of the template's requests ({least}), and for at most {most} pages"
        )));
    }
    let saved = paths.iter().zip(template.all_requests());
    saved.map(|(path, request)| Ok((path.clone(), read_response(path, request)?))).collect()
}

/// A saved response. A bare body gets the head that `request` expects.
fn read_response(path: &Path, request: &blindnotary_proof::template::Request) -> Result<Vec<u8>, Failure> {
    let saved = files::read(path, 2 * MAX_BODY)?;
    let refusal = |problem: &str| {
        Failure::usage(format!(
            "{} {problem}. Save the response with curl -i --raw --http1.1",
            path.display()
        ))
    };
    if saved.starts_with(b"HTTP/") {
        return if saved.starts_with(b"HTTP/1.") { Ok(saved) } else { Err(refusal("isn't HTTP/1.1")) };
    }
    let by_name =
        TYPES.iter().find(|(end, _)| path.extension().is_some_and(|it| it.eq_ignore_ascii_case(end)));
    let media_type = request.page_type().filter(|&it| it != "*/*").or(by_name.map(|it| it.1));
    let media_type =
        media_type.ok_or_else(|| refusal("has no head, and isn't called .json, .html, .xml or .csv"))?;
    let (status, len) = (request.status(), saved.len());
    let head = format!("HTTP/1.1 {status} OK\r\nContent-Type: {media_type}\r\nContent-Length: {len}\r\n\r\n");
    Ok([head.into_bytes(), saved].concat())
}

impl Sample {
    /// Whether both are plainly one customer's.
    fn is_like(&self, other: &Self, template: &Template) -> bool {
        match (self, other) {
            (Self::Login(own), Self::Login(other)) => {
                template.holes().iter().all(|hole| own.get(&hole.name) == other.get(&hole.name))
            }
            (Self::Saved(own), Self::Saved(other)) => {
                own.iter().map(|it| &it.1).eq(other.iter().map(|it| &it.1))
            }
            _ => false,
        }
    }

    /// Warns of each value of the login that stands in the template's `text`.
    pub fn warn_of_values_in(&self, template: &Template, text: &str, output: &Output) {
        let Self::Login(values) = self else { return };
        let is_in =
            |name: &&str| values.get(name).is_some_and(|it| it.len() >= DISTINCT_LEN && text.contains(it));
        for name in template.missing(&Values::default()).into_iter().filter(is_in) {
            output.note(format_args!(
                "warning: the file has your own value of {{{{{name}}}}}, and every borrower will get the file"
            ));
        }
    }
}
