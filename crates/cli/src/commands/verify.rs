//! `blindnotary verify`

use std::{convert::Infallible, path::PathBuf, time::Duration};

use blindnotary_proof::{Error, Kind, MAX_FILE, Policy, Verified, VerifyOptions, View, roughly, verify};

use crate::{
    failure::{Failure, Party},
    files,
    output::{Output, escape},
};

/// Check a proof, offline, and print what it shows
#[derive(clap::Args)]
#[command(override_usage = "\
blindnotary verify PROOF --trust FILE --template FILE --bind TEXT
       blindnotary verify PROOF --trust FILE --url URL [OPTIONS]
       blindnotary verify PROOF --trust FILE --server HOST --inspect [OPTIONS]")]
pub struct Args {
    /// The proof, or - for standard input
    proof: PathBuf,
    /// The fleet's trust.json. Repeat it for several fleets
    #[arg(long, value_name = "FILE", required = true)]
    trust: Vec<PathBuf>,
    /// Require all that this template asks for
    #[arg(long, value_name = "FILE")]
    template: Option<PathBuf>,
    /// Refuse a template that wasn't signed with this public key, or another given this way
    #[arg(long, value_name = "KEY", requires = "template")]
    template_key: Vec<String>,
    /// Require this page. {{name}} stands for a hidden value in the query
    #[arg(long)]
    url: Option<String>,
    /// With --inspect, the host that must have answered, without a port
    #[arg(long, value_name = "HOST")]
    server: Option<String>,
    /// Show a proof that is only genuine. With --server, check only the expectations that are given. The verdict is
    /// "genuine", never "valid"
    #[arg(long)]
    inspect: bool,
    /// Require the proof to be bound to this text. Without it, a bound proof is refused
    #[arg(long, value_name = "TEXT")]
    bind: Option<String>,
    /// Refuse a page older than this, such as 15m or 30d, or accept any [default: 24h, or the template's]
    #[arg(long, value_name = "DURATION|any")]
    max_age: Option<String>,
    /// Accept a page whose Date can't be read. Only for a bank that always spells it so
    #[arg(long)]
    allow_unreadable_date: bool,
    /// Accept a template of version 1, or with --url a part of a page or a bound. A true page can then mislead, so use
    /// it only for stored proofs
    #[arg(long)]
    allow_v1_template: bool,
    /// Accept a sum, a whole list, an absence, an index or JSON in a script, which a template of version 2 can't check.
    /// The verdict then has a caution
    #[arg(long)]
    allow_v2_template: bool,
    /// The request's method [default: GET]
    #[arg(long)]
    method: Option<String>,
    /// The response's status [default: 200]
    #[arg(long, value_name = "N")]
    status: Option<u16>,
    /// The request's exact body [default: none]
    #[arg(long, value_name = "TEXT")]
    body: Option<String>,
    /// Accept any request body, even a hidden one, which might have asked for anything
    #[arg(long)]
    allow_hidden_request_body: bool,
    /// Accept this request header, with any value, though it may choose another page
    #[arg(long, value_name = "NAME")]
    allow_header: Vec<String>,
    /// Print this part, and fail unless the proof establishes it
    #[arg(long, value_name = "SELECTOR")]
    get: Vec<String>,
    /// Fail unless the proof establishes that this number is at least AMOUNT. For a verdict of valid, put the bound
    /// in a template
    #[arg(long, value_name = "SELECTOR=AMOUNT")]
    at_least: Vec<String>,
    /// How the page spells 1234.56, for --at-least: '$1,234.56', '1.234,56 €', or 123456 for cents
    /// [default: a plain decimal]
    #[arg(long, value_name = "EXAMPLE")]
    amount: Option<String>,
    /// Write the response's body here. All of it must be disclosed
    #[arg(long, value_name = "FILE")]
    body_out: Option<PathBuf>,
    /// Trust only the certificate authorities in this PEM file [default: Mozilla's list]
    #[arg(long, value_name = "FILE")]
    cacert: Option<PathBuf>,
    /// Require the server's certificate to have exactly the names given this way
    #[arg(long, value_name = "NAME")]
    certificate_name: Vec<String>,
    /// Require the server's public key to have this SHA-256, or another given this way
    #[arg(long, value_name = "SHA256")]
    certificate_key: Vec<String>,
    /// Refuse a certificate on this revocation list, in PEM. One list must be of the server's issuer
    #[arg(long, value_name = "FILE")]
    crl: Vec<PathBuf>,
    /// Accept a server that didn't agree to HTTP/1.1 by ALPN. Only for a bank that never does
    #[arg(long)]
    allow_no_alpn: bool,
    /// With --url, accept a session of release 0.1.0, which isn't tied to the server's signature
    #[arg(long)]
    allow_v1_sessions: bool,
    /// Refuse a TLS 1.2 session that asked for a ticket, as releases before 0.3.0 did, or whose server caches sessions
    #[arg(long)]
    refuse_tls_tickets: bool,
    /// Refuse a session of TLS 1.2
    #[arg(long)]
    require_tls13: bool,
}

impl Args {
    fn policy(&self) -> Result<Policy, Failure> {
        let text = |path: &PathBuf| files::parse(path, "file", |text| Ok::<_, Infallible>(text.to_owned()));
        // A file that isn't what it should be is named here, where its name is known.
        let trust = |path: &PathBuf| crate::deploy::authority::load_trust(path).map(|trust| trust.to_json());
        let options = VerifyOptions {
            trust: self.trust.iter().map(trust).collect::<Result<_, _>>()?,
            cacert: self.cacert.as_ref().map(text).transpose()?,
            template: self.template.as_ref().map(text).transpose()?,
            template_keys: self.template_key.clone(),
            url: self.url.clone(),
            server: self.server.clone(),
            inspect: self.inspect,
            method: self.method.clone(),
            status: self.status,
            body: self.body.clone(),
            allow_hidden_request_body: self.allow_hidden_request_body,
            allow_headers: self.allow_header.clone(),
            bind: self.bind.clone(),
            max_age: self.max_age.clone(),
            max_age_seconds: None,
            allow_unreadable_date: self.allow_unreadable_date,
            allow_v1_template: self.allow_v1_template,
            allow_v2_template: self.allow_v2_template,
            get: self.get.clone(),
            at_least: self.at_least.clone(),
            amount: self.amount.clone(),
            certificate_names: self.certificate_name.clone(),
            certificate_keys: self.certificate_key.clone(),
            crl: self.crl.iter().map(text).collect::<Result<_, _>>()?,
            allow_no_alpn: self.allow_no_alpn,
            allow_v1_sessions: self.allow_v1_sessions,
            refuse_tls_tickets: self.refuse_tls_tickets,
            require_tls13: self.require_tls13,
        };
        Policy::from_options(&options).map_err(Failure::usage)
    }
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    check(&args, output).map_err(|failure| failure.with("valid", false))
}

fn check(args: &Args, output: &Output) -> Result<(), Failure> {
    let refused = |error: Error| {
        let failure = Failure::new(error.kind(), Party::Borrower, &error);
        let failure = if error.kind == Kind::Policy { failure.with("genuine", true) } else { failure };
        error.reason.into_iter().fold(failure, |failure, reason| failure.with("reason", reason))
    };
    if let Some(path) = &args.body_out {
        files::check_outputs(
            args.trust.iter().chain([&args.proof]).chain(&args.cacert).chain(&args.template).chain(&args.crl),
            [path],
        )?;
    }
    let policy = args.policy()?;
    let now_ms = crate::now().as_millis() as u64;
    let verified = verify(&files::read(&args.proof, MAX_FILE)?, &policy, now_ms).map_err(refused)?;
    let mut page = &verified.views()[0];
    if let Some(path) = &args.body_out {
        page = verified.page_of_body().map_err(|error| Failure::usage(error.about("--body-out")))?;
        let problem = "the proof hides part of the body, so there is no body to write; use --get";
        files::write(path, page.body().ok_or_else(|| Failure::new("policy", Party::Borrower, problem))?)?;
    }
    if output.is_json() {
        return output.json_line(&verified.report().map_err(refused)?);
    }
    if args.get.is_empty() && args.at_least.is_empty() && args.body_out.is_none() {
        output.line(&verified)?;
    } else {
        output.line(page.summary(&policy.get).under(&policy.at_least))?;
    }
    for threshold in &policy.at_least {
        output.line(format_args!("Met       {}", escape(&threshold.to_string())))?;
    }
    output.line(verdict(&verified))
}

fn verdict(verified: &Verified) -> String {
    let mut text = String::from(if verified.is_valid() {
        "\nThe proof is valid."
    } else {
        "\nThe proof is genuine. Whether it is of the right page is for you to judge."
    });
    for attested in verified.attested() {
        text += &format!("\nAttested by {}, log entry {}.", escape(&attested.notary), attested.log_index);
        let view = verified.views().iter().find(|view| view.session() == attested.session);
        if let Some(tls) = view.and_then(View::tls) {
            text += &format!(" The session used {}.", tls.version);
        }
    }
    for certificate in verified.certificates() {
        let names = escape(&certificate.names.join(", "));
        text += &format!("\nThe certificate is for {names}; its key's SHA-256 is {}.", certificate.key);
    }
    for caution in verified.cautions() {
        text += &format!("\n{caution}");
    }
    text + &match verified.trust() {
        Some(trust) => format!("\ntrust.json is {} old.", roughly(Duration::from_millis(trust.age_ms))),
        None => "\ntrust.json doesn't say how old it is.".to_owned(),
    }
}
