//! `blindnotary template new`

use std::{ffi::OsString, path::PathBuf};

use blindnotary_client::{DraftOptions, Drafted, Error, Request, Target, draft_template};
use blindnotary_tls::Details;
use clap::Parser;
use serde_json::{Map, json};

use crate::{
    curl::{RequestArgs, Sources},
    disclosure,
    failure::Failure,
    files,
    output::{Output, escape},
    resolve::ServerArgs,
};

#[derive(clap::Args)]
pub struct Args {
    /// Where to write the template
    #[arg(short = 'o', long = "output", value_name = "FILE")]
    template: PathBuf,
    /// What the borrower's screens call it [default: the host]
    #[arg(long, value_name = "TEXT")]
    title: Option<String>,
    /// Write this value into the template, for every borrower to send and to read
    ///
    /// Each of these three flags takes several names with commas between them. The names path, query-string,
    /// request-body, headers and cookies stand for all the values there that you don't name one by one.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    constant: Vec<String>,
    /// Let the borrower choose this value
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    hole: Vec<String>,
    /// Leave out this cookie or header
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    omit: Vec<String>,
    /// Make no handshake with the server, and so pin no certificate
    #[arg(long)]
    offline: bool,
    #[command(flatten)]
    server: ServerArgs,
    #[command(flatten)]
    disclosure: disclosure::Flags,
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

const HOW_TO_DECIDE: &str = "Run this again with --constant NAME if every borrower must send your value and it is no \
    secret, --hole NAME if a borrower may send any, or --omit NAME if the bank doesn't need that cookie or header. \
    --constant path keeps the rest of the path. Make your login a hole. A hole for a date, a setting or an account \
    lets the borrower choose what the page says.";

pub fn run(args: &Args, output: &Output) -> Result<(), Failure> {
    let mut sources = Sources::default();
    let request = args.request.build(&mut sources)?;
    let next = (!args.next.is_empty()).then(|| Next::try_parse_from(&args.next)).transpose();
    let next = next.map_err(|error| {
        Failure::usage(format!("after --next, give only a URL and curl's flags: {}", error.kind()))
    })?;
    let mut options = DraftOptions {
        fields: args.disclosure.options(),
        title: args.title.clone(),
        constants: args.constant.clone(),
        holes: args.hole.clone(),
        omitted: args.omit.clone(),
        other_login: next.map(|next| next.request.build(&mut sources)).transpose()?,
        server: None,
    };
    files::check_outputs(sources.paths().chain(args.server.files()), [&args.template])?;
    // A mistake in the flags shouldn't have to wait for the server.
    if draft_template(&request, &options)?.text.is_some() && !args.offline {
        options.server = Some(handshake(&request, &args.server)?);
    }
    let Drafted { text, undecided, shared, left_out, wider_alphabets } = draft_template(&request, &options)?;
    for (what, values) in [
        ("Left out unless you name them", &left_out),
        ("Equal in both logins, so constants", &shared),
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
    files::write(&args.template, text.as_bytes())?;
    if !wider_alphabets.is_empty() {
        output.note(format_args!(
            "Your own values don't fit these holes. If no further character lets a borrower add a setting, as `&` \
             may, add this to the template: \"holes\": {}",
            json!(wider_alphabets)
        ));
    }
    let template = super::read(&args.template)?;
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
    let next_step = format!(
        "Set `login` to the login page. Then run `template try {path} -o {path}` with the same request, and after \
         --next with a second customer's. It shows what their pages have beside each field, for you to decide. Until then `prove` refuses any page that has more than the \
         fields."
    );
    let Err(mistakes) = template
        .check_rules()
        .and_then(|()| template.check_patterns())
        .and_then(|()| template.check_faults())
    else {
        return super::describe(&template, &format!("Wrote {path}. {next_step}"), output);
    };
    let text =
        format!("Wrote {path}, which still lacks this: {}\n{next_step}", escape(&mistakes.to_string()));
    output.result(&json!({ "valid": false, "mistakes": mistakes }), text)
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
    };
    let now_ms = crate::now().as_millis() as u64;
    crate::block_on(async {
        target.probe(&server.platform(), now_ms).await.map_err(|error| {
            let problem = format!(
                "the draft can't pin the bank's certificate: {error}. To draft without a pin, add --offline"
            );
            Failure::local("template", problem)
        })
    })
}
