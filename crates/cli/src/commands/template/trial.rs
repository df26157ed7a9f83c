//! `blindnotary template try`

use std::path::PathBuf;

use blindnotary_client::{Choices, Effects, TriedRequest, try_template};
use blindnotary_proof::{
    MAX_BODY, Proposal, Template, TriedPage, Values,
    template::{Request, with_neighbours, with_patterns, without_undecided},
};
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
    /// The template or the draft
    file: PathBuf,
    /// Write it here as version 2, with each neighbour in JSON and each pattern of HTML that it lacks, for you to
    /// decide. This may be FILE itself, but no other file that exists
    #[arg(short = 'o', long = "output", value_name = "FILE")]
    recorded: Option<PathBuf>,
    /// Read a saved page in place of the bank's: a body, or a whole HTTP/1.1 response. Give one for each request
    #[arg(long, value_name = "FILE")]
    response: Vec<PathBuf>,
    /// The value of one of the template's holes, or NAME=@FILE to read it
    #[arg(long, value_name = "NAME=VALUE")]
    var: Vec<String>,
    /// Let the template send your values to this host, or make this request, as in 'GET bank.example/me'. `reads` allows every GET
    #[arg(long, value_name = "HOST or REQUEST")]
    allow: Vec<String>,
    /// Try it as a borrower who lets this field show a code, as `prove` has the flag
    #[arg(long, value_name = "NAME")]
    show_credential: Vec<String>,
    #[command(flatten)]
    server: ServerArgs,
    #[command(flatten)]
    request: RequestArgs,
}

const HOW_TO_DECIDE: &str = "Replace each \"?\" with \"any\" if no value there could change what a field means, with \
    a list of the values that are fine, such as [\"USD\"], or with {\"count\": \"/loans\"} for the length of a list. \
    Then try that file.";

const HOW_TO_DECIDE_PATTERNS: &str = "Try that file on another customer's page, with itself as -o, to learn what varies. Then read \
    each pattern that starts with \"?\": a page that fits it will be accepted. Delete one that shows a debt or a list \
    that goes on. In the others, answer each question such as {digits? 1000}: write {digits} if no value there could \
    change what the field means, or else the value. Replace what is your own with {text}, and remove the \"?\". \
    Under \"members\", remove the \"?\" of each value that the lender needs and that can hold no token; if there is \
    any other, select less. Then try that file.";

pub fn run(args: &Args, output: &Output) -> Result<(), Failure> {
    let mut sources = Sources::default();
    let draft = files::read_text(&args.file, files::SMALL)?;
    let text = without_undecided(&draft);
    let pasted = args.request.url().map(|_| args.request.build(&mut sources)).transpose()?;
    let template = super::parse_checked(&args.file, &text)?;
    let values = args
        .response
        .is_empty()
        .then(|| super::values(&template, pasted, &args.request, &args.var, &mut sources));
    let values = values.transpose()?;
    check_output(args, &sources)?;
    let tried = if let Some(values) = values {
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

    let lists_undecided = template.is_strict() || args.recorded.is_some();
    let lines = tried.iter().flat_map(|(index, tried)| {
        let undecided = tried.page.undecided.iter().filter(|_| lists_undecided);
        let patterns = tried.page.patterns.iter().filter(|_| lists_undecided);
        let patterns = patterns.map(|it| format!("  Undecided: {} of {} = {}", it.key, it.field, it.pattern));
        let lines = describe(&template.requests()[*index], tried).into_iter();
        lines.chain(undecided.map(describe_undecided)).chain(patterns)
    });
    let mut text = lines.map(|line| escape(&line) + "\n").collect::<String>();
    let requests = json!(Vec::from_iter(tried.iter().map(|(_, tried)| tried)));
    let wrote = args.recorded.as_ref().filter(|_| tried.iter().all(|(_, it)| it.page.is_found()));
    if let Some(path) = wrote {
        let proposed = Vec::from_iter(tried.iter().flat_map(|(index, tried)| {
            tried.page.undecided.iter().map(|it| (*index, it.place.clone(), it.decision.clone()))
        }));
        let patterns = Vec::from_iter(tried.iter().flat_map(|(_, tried)| &tried.page.patterns));
        let recorded = with_patterns(
            &with_neighbours(&draft, &proposed),
            patterns.iter().map(|it| (&*it.field, it.key, &*it.pattern)),
        );
        files::write(path, recorded.as_bytes())?;
        text += &format!("Wrote {}. ", path.display());
        // With nothing left to decide, whatever still refuses the page is the author's to hear.
        if !proposed.is_empty() || !patterns.is_empty() {
            let advice = if patterns.is_empty() { HOW_TO_DECIDE } else { HOW_TO_DECIDE_PATTERNS };
            return output.result(&json!({ "wrote": path, "requests": requests }), text + advice);
        }
    }
    let mut problems =
        Vec::from_iter(tried.iter().flat_map(|(_, tried)| &tried.page.problems).map(String::as_str));
    let choices = Choices { show_credentials: args.show_credential.clone(), ..Choices::default() };
    let objections = Vec::from_iter(tried.iter().filter_map(|(_, tried)| tried.page.objection(&choices)));
    problems.extend(objections.iter().map(String::as_str));
    if tried.len() < template.requests().len() {
        problems.push("no response gave the value that a later request needs");
    }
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
    Err(failure.with("met", false).with("requests", requests))
}

/// Fails if the output would take the place of an input other than the template, or of an author's earlier decisions.
fn check_output(args: &Args, sources: &Sources) -> Result<(), Failure> {
    let Some(output) = &args.recorded else { return Ok(()) };
    let inputs = sources.paths().chain(args.server.files()).chain(args.response.iter().map(PathBuf::as_path));
    files::check_outputs(inputs, [output])?;
    if output.is_file() && output.canonicalize().ok() != args.file.canonicalize().ok() {
        let path = output.display();
        return Err(Failure::usage(format!(
            "{path} exists, and any decisions in it would be lost. To add to them, run `template try {path} -o {path}`"
        )));
    }
    Ok(())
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

fn describe_undecided(Proposal { place, values, tested, decision }: &Proposal) -> String {
    const MAX_SHOWN: usize = 200;
    let values = values.join(", ");
    let end = values.floor_char_boundary(MAX_SHOWN);
    let advice = match decision.as_str() {
        None => format!(". Suggested: {decision}"),
        Some(_) if place.ends_with("/~others") => ". These are the rows that no field means. Write \"any\" if each is a \
             thing of its own, such as another account. If one may hold a unit or a flag, test it with a field, and \
             write [null]".to_owned(),
        Some(_) if place.ends_with("/~empty") => ". Write \"any\" if a real page may have nothing there".to_owned(),
        Some(_) if *tested => ". A filter tests it, so list every value that it may have".to_owned(),
        Some(_) => String::new(),
    };
    format!(
        "  Undecided: {place} = {}{}{advice}",
        &values[..end],
        if end < values.len() { "..." } else { "" }
    )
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
