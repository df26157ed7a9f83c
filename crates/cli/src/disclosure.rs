//! Choosing what a proof shows, and showing that to the borrower.

use std::io::{self, IsTerminal};

use blindnotary_proof::{
    Account, Choices, ConsentItem, ConsentKind, Contents, DiscloseOptions, Disclosure, Error, escape,
};

use crate::{failure::Failure, output::Output};

/// From this size on, the borrower is told how to get a smaller proof.
const LARGE: usize = 1_000_000;

/// The flags that say what a proof shows.
#[derive(clap::Args)]
#[command(next_help_heading = "What the lender sees")]
pub struct Flags {
    /// Show this part: /JSON/POINTER, $.JSON.PATH, #ID, css:SELECTOR, header:NAME, request-header:NAME, bytes:FROM-TO, body for
    /// the whole page, or response for the page with every header. Give at least one part or bound
    #[arg(long, value_name = "SELECTOR")]
    reveal: Vec<String>,
    /// Prove that a number is at least AMOUNT, showing only how many characters it has
    #[arg(long, value_name = "SELECTOR=AMOUNT")]
    at_least: Vec<String>,
    /// How the page spells 1234.56, for --at-least: '$1,234.56', '1.234,56 €', or 123456 for cents
    /// [default: a plain decimal]
    #[arg(long, value_name = "EXAMPLE")]
    amount: Option<String>,
    /// Show the value with this name in the URL's query. All others are hidden
    #[arg(long, value_name = "NAME")]
    reveal_query: Vec<String>,
    #[arg(long, value_name = "NAME", hide = true)]
    hide_query: Vec<String>,
    /// Show the request's body. Lenders refuse a hidden one unless they choose otherwise
    #[arg(long)]
    reveal_request_body: bool,
    /// The cookie, header, hole or other value of the request with this name is no secret, so it may be shown. `path` names a code in the URL's path
    #[arg(long, value_name = "NAME")]
    show_credential: Vec<String>,
    /// Consent to showing this very text, or all the items of the refusal that gave this digest [default: ask at a terminal]
    #[arg(long, value_name = "TEXT or DIGEST", allow_hyphen_values = true)]
    agree: Vec<String>,
    /// Write the proof without asking. You will show the borrower the result's `needs_consent`, and pass the proof on only if they agree
    #[arg(long)]
    will_review: bool,
    /// If several accounts fit a template, take number N, from 1. FIELD is a field of their rows [default: the first that serves]
    #[arg(long, value_name = "FIELD=N", value_parser = pick)]
    pick: Vec<(String, usize)>,
    /// Let a template send your values to this host and those under it, or make this request, as in 'POST bank.example/me?all=1'. `repeats` lets a POST be sent again [default: ask about requests at a terminal]
    #[arg(long, value_name = "HOST or REQUEST")]
    allow: Vec<String>,
    /// Also print each session's id, and all that needs consent in the template's own terms
    #[arg(short = 'v', long)]
    pub verbose: bool,
}

fn pick(text: &str) -> Result<(String, usize), &'static str> {
    let (name, number) = text.rsplit_once('=').ok_or("expected FIELD=N")?;
    let index = number.parse::<usize>().ok().and_then(|number| number.checked_sub(1));
    Ok((name.to_owned(), index.ok_or("matches are numbered from 1")?))
}

impl Flags {
    /// For a proof of a template.
    pub fn choices(&self) -> Result<Choices, Failure> {
        let chosen = [&self.reveal, &self.at_least, &self.reveal_query].iter().any(|list| !list.is_empty());
        if chosen || self.reveal_request_body || self.amount.is_some() {
            return Err(Failure::usage(
                "a template says by itself what the lender sees, so it takes no --reveal or --at-least",
            ));
        }
        Ok(Choices {
            picks: self.pick.iter().cloned().collect(),
            show_credentials: self.show_credential.clone(),
            allow: self.allow.clone(),
            agree: Vec::new(),
            will_review: true,
        })
    }

    /// For a proof of one page.
    pub fn disclosure(&self) -> Result<Disclosure, Failure> {
        if !(self.pick.is_empty() && self.allow.is_empty()) {
            return Err(Failure::usage("--pick and --allow go with a template"));
        }
        self.options().disclosure().map_err(Failure::usage)
    }

    pub fn options(&self) -> DiscloseOptions {
        DiscloseOptions {
            reveal: self.reveal.clone(),
            at_least: self.at_least.clone(),
            amount: self.amount.clone(),
            reveal_query: self.reveal_query.clone(),
            hide_query: self.hide_query.clone(),
            reveal_request_body: self.reveal_request_body,
            show_credentials: self.show_credential.clone(),
            agree: Vec::new(),
            will_review: true,
        }
    }

    /// Fails unless the borrower consents to all that needs it, by a flag or at a terminal. The library leaves this
    /// to us, so that an answer costs no second fetch. `variables` are those of `--var`.
    pub fn get_consent(&self, output: &Output, view: &Contents, variables: &[String]) -> Result<(), Error> {
        // Typing a date for the lender is consent to it. Any other value may be a login that the template shows.
        let typed = variables.iter().filter_map(|variable| Some(variable.split_once('=')?.1));
        let dates = typed.filter(|value| humantime::parse_rfc3339(&format!("{value}T00:00:00Z")).is_ok());
        let agree = Vec::from_iter(self.agree.iter().cloned().chain(dates.map(str::to_owned)));
        let Err(refusal) = view.check_consent(&agree) else { return Ok(()) };
        if self.will_review || (can_ask() && asks(output, view, &agree)) { Ok(()) } else { Err(refusal) }
    }

    /// Shows the borrower what a lender will see in a proof of `proof_len` bytes.
    pub fn preview(&self, output: &Output, view: &Contents, proof_len: usize) {
        if self.verbose {
            output.note(format_args!("The lender will see:\n\n{view}\n"));
            view.needs_consent().iter().for_each(|item| output.note(format_args!("Needs consent: {item}")));
        } else {
            output.note(briefly(view));
        }
        for Account { pick: (field, index), text, is_taken, .. } in view.accounts() {
            let which = if *is_taken {
                "This proof takes".to_owned()
            } else {
                format!("--pick {field}={} takes", index + 1)
            };
            output.note(escape(&format!("{which} the account with {text}")));
        }
        warn(output, view, proof_len);
    }
}

/// Whether the borrower says yes to the items that `agree` doesn't cover.
fn asks(output: &Output, view: &Contents, agree: &[String]) -> bool {
    output.note("The proof would show these only with your consent:");
    view.unagreed(agree).iter().for_each(|item| output.note(format_args!("  - {item}")));
    says_yes(output, "Write the proof?")
}

/// Whether a person is there to answer.
pub fn can_ask() -> bool {
    io::stdin().is_terminal() && io::stderr().is_terminal()
}

pub fn says_yes(output: &Output, question: &str) -> bool {
    output.note(format_args!("{question} [y/N]"));
    let mut answer = String::new();
    io::stdin().read_line(&mut answer).is_ok() && ["y", "yes"].contains(&&*answer.trim().to_lowercase())
}

/// All that a proof shows, each thing once. Only the template's layout of the pages is summed up, since whoever is asked
/// for consent gets that in full.
fn briefly(view: &Contents) -> String {
    let facts = view.brief();
    let mut text = format!("The lender will see:\n\n{facts}\n\n");
    let (layout, others): (Vec<&ConsentItem>, _) =
        view.needs_consent().iter().partition(|item| item.kind == ConsentKind::Layout);
    let is_told = |item: &ConsentItem| match item.kind {
        ConsentKind::Text => facts.contains(&format!(" = \"{}\"", item.text)),
        ConsentKind::Test => facts.lines().any(|line| line.strip_prefix("Tested    ") == Some(&item.text)),
        _ => false,
    };
    let mut more = Vec::from_iter(others.into_iter().filter(|item| !is_told(item)).map(ToString::to_string));
    more.extend(
        layout.first().map(|_| "that your pages have the template's layout, which --verbose prints".into()),
    );
    if !more.is_empty() {
        text += &format!("With your consent, they also learn:\n  - {}\n\n", more.join("\n  - "));
    }
    text.extend(view.views().iter().map(|page| page.messages().to_string()));
    text.pop();
    text
}

fn warn(output: &Output, view: &Contents, proof_len: usize) {
    if view.template().is_none() && view.hides_request_body() {
        output.note(
            "warning: the request's body is hidden, which a lender refuses by default. \
             If it holds no secret, add --reveal-request-body.",
        );
    }
    if proof_len >= LARGE {
        output.note(format_args!("The proof takes {:.1} MB. {}", proof_len as f64 / 1e6, advice(view)));
    } else {
        output.note(format_args!("The proof takes {} KB.", proof_len.div_ceil(1000)));
    }
}

fn advice(view: &Contents) -> &'static str {
    match (view.hides_part_of_response(), view.body()) {
        _ if view.template().is_some() && view.views().iter().any(|it| it.body().is_some()) => {
            "Much of that is the documents that it shows."
        }
        (false, _) => "Most of that is the encrypted page, so only a smaller page would shrink it.",
        (true, Some(_)) => "To halve it, --reveal only the fields that the lender needs.",
        (true, None) => {
            "It holds the encrypted page, and grows with the hidden text that is read: all of JSON, \
             and HTML as far as the last #id. To shrink it, choose a smaller page."
        }
    }
}
