//! `blindnotary template try`

use std::path::PathBuf;

use blindnotary_client::{Choices, TriedRequest, fill_undecided, try_template};
use blindnotary_proof::{MAX_BODY, Template, TriedPage, Values, template::Request};
use serde_json::json;

use crate::{
    curl::{RequestArgs, Sources},
    failure::Failure,
    files,
    output::{Output, escape},
    resolve::ServerArgs,
};

#[derive(clap::Args)]
pub struct Args {
    /// The template, or a draft if you give the request that it was made from
    file: PathBuf,
    /// Read a saved page in place of the bank's: a body, or a whole HTTP/1.1 response. Give one for each request
    #[arg(long, value_name = "FILE")]
    response: Vec<PathBuf>,
    /// The value of one of the template's holes, or NAME=@FILE to read it
    #[arg(long, value_name = "NAME=VALUE")]
    var: Vec<String>,
    /// Let the template send your values to this host, or make this request, as in 'POST bank.example/search'
    #[arg(long, value_name = "HOST or REQUEST")]
    allow: Vec<String>,
    #[command(flatten)]
    server: ServerArgs,
    #[command(flatten)]
    request: RequestArgs,
}

pub fn run(args: &Args, output: &Output) -> Result<(), Failure> {
    let mut sources = Sources::default();
    let mut text = files::read_text(&args.file, files::SMALL)?;
    let pasted = args.request.url().map(|_| args.request.build(&mut sources)).transpose()?;
    if let Some(pasted) = &pasted {
        text = fill_undecided(&text, pasted)?;
    }
    let template = super::parse_checked(&args.file, &text)?;
    let tried = if args.response.is_empty() {
        let values = super::values(&template, pasted, &args.request, &args.var, &mut sources)?;
        // Nothing is shown to a lender here.
        let show_credentials = template.holes().iter().map(|hole| hole.name.clone()).collect();
        let choices = Choices { allow: args.allow.clone(), show_credentials, ..Choices::default() };
        let roots = args.server.roots()?;
        crate::block_on(async {
            Ok(try_template(&args.server.platform(), &roots, &template, values, &choices).await?)
        })?
    } else {
        read_saved(&template, &args.response)?
    };

    let lines = tried.iter().flat_map(|(index, tried)| describe(&template.requests()[*index], tried));
    let text = lines.map(|line| escape(&line) + "\n").collect::<String>();
    let requests = json!(Vec::from_iter(tried.iter().map(|(_, tried)| tried)));
    let mut problems =
        Vec::from_iter(tried.iter().flat_map(|(_, tried)| &tried.page.problems).map(String::as_str));
    if tried.len() < template.requests().len() {
        problems.push("no response gave the value that a later request needs");
    }
    if problems.is_empty() {
        return output.result(&json!({ "met": true, "requests": requests }), text + "The template is met.");
    }
    if !output.is_json() {
        output.line(text.trim_end())?;
    }
    Err(Failure::local("template", problems.join("; ")).with("met", false).with("requests", requests))
}

fn read_saved(template: &Template, paths: &[PathBuf]) -> Result<Vec<(usize, TriedRequest)>, Failure> {
    let count = template.requests().len();
    if paths.len() != count {
        return Err(Failure::usage(format!(
            "the template has {count} requests, so give --response {count} times"
        )));
    }
    let mut values = Values::default();
    let read = |(index, path): (usize, &PathBuf)| {
        let mut response = files::read(path, 2 * MAX_BODY)?;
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
        Ok((index, TriedRequest { page, server: None, needs: None }))
    };
    paths.iter().enumerate().map(read).collect()
}

fn describe(request: &Request, TriedRequest { page, server, needs }: &TriedRequest) -> Vec<String> {
    // An undecided value has been filled in, and may be a secret, so the URL isn't printed.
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
