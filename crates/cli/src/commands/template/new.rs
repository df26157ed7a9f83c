//! `blindnotary template new`

use std::{ffi::OsString, path::PathBuf};

use blindnotary_client::{DraftOptions, Drafted, Error, Request, Target, TokenOptions, draft_template};
use blindnotary_draft::{add_requests, with_cursor, with_document};
use blindnotary_tls::Details;
use clap::Parser;
use serde_json::{Map, json};

use crate::{
    curl::{RequestArgs, Sources},
    failure::Failure,
    files,
    output::{Output, escape},
    resolve::ServerArgs,
};

#[derive(clap::Args)]
pub struct Args {
    /// Where to write the draft
    #[arg(short = 'o', long = "output", value_name = "FILE")]
    template: PathBuf,
    /// Add the request to those that FILE has
    #[arg(long, conflicts_with = "title")]
    add: bool,
    /// What the borrower's screens call it [default: the host]
    #[arg(long, value_name = "TEXT")]
    title: Option<String>,
    /// Write this value into the template, for every borrower to send and to read
    ///
    /// Each of these three flags takes several names with commas between them. The names path, query-string,
    /// request-body, headers and cookies stand for all the values there that you don't name one by one. A hole's
    /// name is written too, so for --hole they stand only for those whose names the request after --next has too.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    constant: Vec<String>,
    /// Let the borrower choose this value. NAME=OTHER gives the hole another name
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    hole: Vec<String>,
    /// Leave out this cookie or header
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    omit: Vec<String>,
    /// Read up to so many pages of a list. Say where the page's number is with --hole NAME=page, or give --cursor
    #[arg(long, value_name = "N")]
    pages: Option<usize>,
    /// How much that number grows from page to page, if it is an offset
    #[arg(long, value_name = "N", requires = "pages")]
    page_step: Option<usize>,
    /// Page by cursor: later pages add it to this request's query, under this name
    #[arg(long, value_name = "NAME", requires = "pages", conflicts_with_all = ["page_step", "each"])]
    cursor: Option<String>,
    /// Your word that a cursor gives the same page if it is sent twice. Pages can then share a session
    #[arg(long, requires = "cursor")]
    stable_cursor: bool,
    /// Show the response whole, under this label: a PDF or a picture, or transactions in JSON or CSV
    #[arg(long, value_name = "LABEL")]
    document: Option<String>,
    /// Fetch the document for each row of an earlier page's list, up to --pages. This hole gets the row's id
    #[arg(long, value_name = "HOLE", requires_all = ["document", "pages", "no_uploads"])]
    each: Option<String>,
    /// Your word that no hole can name a file which a customer uploaded
    #[arg(long)]
    no_uploads: bool,
    /// Your word that the bank refuses this request if the customer's id in it is someone else's
    #[arg(long)]
    refuses_others: bool,
    /// Your word that this POST only reads. An extension or an app sends no other
    #[arg(long)]
    repeatable: bool,
    /// The bank's page that makes this request, to open after the login [default for a POST: a Referer that both logins have]
    #[arg(long, value_name = "URL")]
    visit: Option<String>,
    /// What the borrower must do on that page
    #[arg(long, value_name = "TEXT")]
    hint: Option<String>,
    /// Give this value of a POST a new UUID, since the bank refuses one that it has seen
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    new_id: Vec<String>,
    /// This value of a POST is a CSRF token that each request uses up
    #[arg(long, value_name = "NAME", requires_all = ["csrf_url", "csrf_after"])]
    csrf: Option<String>,
    /// The page that has the next token
    #[arg(long, value_name = "URL", requires = "csrf")]
    csrf_url: Option<String>,
    /// The text just before the token, in that page or its headers
    #[arg(long, value_name = "TEXT", requires = "csrf")]
    csrf_after: Option<String>,
    /// Make no handshake with the server, and so pin no certificate
    #[arg(long)]
    offline: bool,
    #[command(flatten)]
    server: ServerArgs,
    #[command(flatten)]
    request: RequestArgs,
    /// The same request from another customer's login, as the last arguments. What is equal becomes a constant
    #[arg(long, value_name = "URL AND FLAGS", num_args = 1.., allow_hyphen_values = true)]
    next: Vec<OsString>,
}

/// What follows `--next`.
#[derive(Parser)]
#[command(name = "--next", no_binary_name = true)]
struct Next {
    #[command(flatten)]
    request: RequestArgs,
}

/// Those of the files that can be documents. Any other ending of a pasted address may be the author's own.
const EXTENSIONS: [&str; 4] = [".pdf", ".png", ".jpg", ".jpeg"];

const HOW_TO_DECIDE: &str = "Run this again with --constant NAME if every borrower must send your value and it is no \
    secret, --hole NAME if a borrower may send any, or --omit NAME if the bank doesn't need that cookie or header. \
    --constant path keeps the rest of the path. Make your login a hole. A hole for a date, a setting or an account \
    lets the borrower choose what the page says. Every borrower gets the names of holes too, so take a value out of \
    the request if its name is your own. For a value that a POST uses up, see --new-id and --csrf.";

pub fn run(args: &Args, output: &Output) -> Result<(), Failure> {
    let mut sources = Sources::default();
    let request = args.request.build(&mut sources)?;
    let next = (!args.next.is_empty()).then(|| Next::try_parse_from(&args.next)).transpose();
    let next = next.map_err(|error| {
        Failure::usage(format!("after --next, give only a URL and curl's flags: {}", error.kind()))
    })?;
    let mut options = DraftOptions {
        no_uploads: args.no_uploads,
        refuses_others: args.refuses_others,
        pages: args.pages.filter(|_| args.each.is_none() && args.cursor.is_none()),
        page_step: args.page_step,
        title: args.title.clone(),
        constants: args.constant.clone(),
        holes: args.hole.clone(),
        omitted: args.omit.clone(),
        repeatable: args.repeatable,
        visit: args.visit.clone(),
        hint: args.hint.clone(),
        new_ids: args.new_id.clone(),
        token: args.csrf.clone().map(|name| {
            let [url, after] = [&args.csrf_url, &args.csrf_after].map(|it| it.clone().unwrap_or_default());
            TokenOptions { name, url, after }
        }),
        other_login: next.map(|next| next.request.build(&mut sources)).transpose()?,
        server: None,
    };
    files::check_outputs(sources.paths().chain(args.server.files()), [&args.template])?;
    // A mistake in the flags shouldn't have to wait for the server.
    if draft_template(&request, &options)?.text.is_some() && !args.offline {
        options.server = Some(handshake(&request, &args.server)?);
    }
    let Drafted { text, undecided, shared, browsers, left_out, mut wider_alphabets } =
        draft_template(&request, &options)?;
    for (what, values) in [
        ("Left out unless you name them", &left_out),
        ("Equal in both logins, so constants", &shared),
        ("Your browser's, so constants unless you name them", &browsers),
        ("Undecided", &undecided),
    ] {
        if !values.is_empty() {
            output.note(format_args!("{what}:{}", listed(values)));
        }
    }
    let Some(text) = text else {
        let problem = format!("nothing is written while a value is undecided. {HOW_TO_DECIDE}");
        let undecided = Map::from_iter(undecided.into_iter().map(|(name, place)| (name, place.into())));
        return Err(Failure::usage(problem).with("undecided", undecided));
    };
    let path = request.address().target().split('?').next().unwrap_or_default();
    let extension = EXTENSIONS.into_iter().find(|it| path.ends_with(it)).unwrap_or_default();
    let text = args.document.as_ref().map_or(Ok(text.clone()), |label| {
        with_document(&text, label, args.each.as_deref().zip(args.pages), extension)
    })?;
    wider_alphabets.retain(|name, _| !text.contains(&format!("{{{{{name}}}}}.")));
    let text = match args.cursor.as_deref().zip(args.pages) {
        Some((parameter, most)) => with_cursor(&text, parameter, most, args.stable_cursor)?,
        None => text,
    };
    let text =
        if args.add { files::parse(&args.template, "template", |it| add_requests(it, &text))? } else { text };
    files::write(&args.template, text.as_bytes())?;
    if !wider_alphabets.is_empty() {
        output.note(format_args!(
            "Your own values don't fit these holes. If no further character lets a borrower add a setting, as `&` \
             may, add this to the template: \"holes\": {}",
            json!(wider_alphabets)
        ));
    }
    if options
        .server
        .as_ref()
        .is_some_and(|server| !server.names.iter().any(|it| it.eq_ignore_ascii_case(&request.host())))
    {
        output.note(
            "The certificate doesn't list the host by name, so the draft pins its key. When the bank renews it, or if it \
             has several, `template try` names the other key for you to add.",
        );
    }
    if options.server.is_some_and(|server| !server.alpn) {
        output.note(
            "warning: the server doesn't agree to HTTP/1.1 by ALPN, so a file server with its certificate could pass \
             for it. Ask the bank what else uses that certificate, and then add \"allow_no_alpn\": true to the request.",
        );
    }
    let path = args.template.display();
    let text = format!(
        "Wrote {path}. Set `login` in it to the bank's login page. Then run `template draft {path}` on two customers' pages."
    );
    output.result(&json!({ "wrote": args.template }), text)
}

/// A line for each value, with its name and its place.
fn listed(values: &[(String, String)]) -> String {
    values.iter().map(|(name, place)| format!("\n  {name}: {}", escape(place))).collect()
}

/// What the server's handshake shows. No request is sent.
fn handshake(request: &Request, server: &ServerArgs) -> Result<Details, Failure> {
    let name = request.host().parse().map_err(Error::from)?;
    let target = Target {
        name: &name,
        port: request.port(),
        roots: &server.roots()?,
        intermediates: &[],
        only_tls13: request.is_only_tls13(),
        named_mode: None,
        hello: Default::default(),
    };
    let now_ms = crate::now().as_millis() as u64;
    crate::block_on(async {
        target.probe_any_hello(&server.platform(), now_ms, None).await.map_err(|error| {
            let problem = format!(
                "the draft can't pin the bank's certificate: {error}. To draft without a pin, add --offline"
            );
            Failure::local("template", problem)
        })
    })
}
