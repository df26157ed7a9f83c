//! A first template from a real request. Its author says which values are constants, and which are holes.

mod decide;
mod slots;

use base64::{Engine, prelude::BASE64_STANDARD};
use blindnotary_proof::{DiscloseOptions, Selector, Template};
use blindnotary_tls::Details;
use serde::{Serialize, Serializer};
use serde_json::{Map, Value, json};

use self::{
    decide::{Decision, decide},
    slots::{Rewritten, Slot, rewrite, slots, unused_name},
};
use crate::{error::Error, request::Request};

/// What the author says about a draft, and the evidence at hand.
#[derive(Default)]
pub struct DraftOptions {
    /// The fields. Values that it reveals in the query become constants.
    pub fields: DiscloseOptions,
    /// The default is the host.
    pub title: Option<String>,
    /// The names of values that are the same for every borrower. Here and below, a part's name such as `path` stands
    /// for its values that have no decision of their own.
    pub constants: Vec<String>,
    /// The names of values that the borrower may choose.
    pub holes: Vec<String>,
    /// The names of cookies and headers that the bank doesn't need.
    pub omitted: Vec<String>,
    /// The same request from another customer's login. What is equal in both is a constant.
    pub other_login: Option<Request>,
    /// What a handshake with the server showed. The draft pins its certificate.
    pub server: Option<Details>,
}

/// A template for its author to finish, and what became of each value. Each value is listed by its name and its place.
pub struct Drafted {
    /// The template's JSON. There is none while a value is undecided, since even its name may be a secret.
    pub text: Option<String>,
    /// The values that the author must make constants or holes.
    pub undecided: Vec<(String, String)>,
    /// The values that are constants because the other login has them too.
    pub shared: Vec<(String, String)>,
    /// The headers and cookies that it leaves out.
    pub left_out: Vec<(String, String)>,
    /// What the template's `holes` needs before the author's own values fit them, by the holes' names.
    pub wider_alphabets: Map<String, Value>,
}

/// A JSON object that keeps its order.
struct Ordered<T>(Vec<(String, T)>);

impl<T: Serialize> Serialize for Ordered<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(key, value)| (key, value)))
    }
}

#[derive(Serialize)]
struct File<'a> {
    version: u32,
    title: &'a str,
    login: String,
    requests: [Entry<'a>; 1],
}

#[derive(Serialize)]
struct Entry<'a> {
    method: &'a str,
    url: String,
    headers: Ordered<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    body: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    repeatable: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    certificate: Option<Value>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    no_uploads: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    require_tls13: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    content_type: Option<&'a str>,
    fields: Ordered<Ordered<String>>,
}

/// Drafts a template of one request. Apart from the host and the method, it has only the text that `options` name, or
/// that the other login's request has too.
pub fn draft_template(request: &Request, options: &DraftOptions) -> Result<Drafted, Error> {
    options.fields.disclosure().map_err(Error::usage)?;
    let own = slots(request)?;
    let others = options.other_login.as_ref().map(slots).transpose()?;
    let may_act = !["GET", "HEAD"].contains(&request.method_name());
    let decisions = decide(&own, others.as_deref(), options, may_act)?;
    let with = |wanted: Decision| {
        let decided = own.iter().zip(&decisions).filter(|(_, decision)| **decision == wanted);
        Vec::from_iter(decided.map(|(slot, _)| (slot.name.clone(), slot.place())))
    };
    let mut drafted = Drafted {
        text: None,
        undecided: with(Decision::Undecided),
        shared: with(Decision::Shared),
        left_out: with(Decision::LeftOut),
        wider_alphabets: Map::new(),
    };
    if drafted.undecided.is_empty() {
        // With a stand-in for the author's word on uploads, the rest can be checked at once.
        let parsed = Template::parse(&write(request, options, &decisions, Stage::Check)?);
        let checked = parsed.and_then(|template| template.check_rules().map(|()| template));
        let template = checked.map_err(|it| Error::usage(format!("no template can say this: {it}")))?;
        let repeatable = template.requests()[0].is_graphql_query();
        drafted.text = Some(write(request, options, &decisions, Stage::Final { repeatable })?);
        drafted.wider_alphabets = wider_alphabets(&template, &own, &decisions);
    }
    Ok(drafted)
}

/// What a draft is written for.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Check,
    Final { repeatable: bool },
}

fn write(
    request: &Request,
    options: &DraftOptions,
    decisions: &[Decision],
    stage: Stage,
) -> Result<String, Error> {
    let disclosure = options.fields.disclosure().map_err(Error::usage)?;
    let mut selectors = disclosure.reveal.iter().chain(disclosure.at_least.iter().map(|it| &it.selector));
    let in_body = selectors.find(|selector| selector.is_in_body()).map(Selector::is_html);
    let mut decisions = decisions.iter();
    let Rewritten { url, mut headers, body } = rewrite(request, &mut |slot| match decisions.next()? {
        Decision::Constant | Decision::Shared => Some(slot.text),
        Decision::Hole(name) => Some(format!("{{{{{name}}}}}")),
        Decision::Undecided | Decision::LeftOut => None,
    })?;
    if !headers.iter().any(|(name, _)| name.eq_ignore_ascii_case("cache-control")) {
        headers.push(("Cache-Control".to_owned(), "no-cache".to_owned()));
    }
    let host = request.host();
    let entry = Entry {
        method: request.method_name(),
        url,
        headers: Ordered(headers),
        body,
        repeatable: stage == Stage::Final { repeatable: true },
        certificate: options.server.as_ref().map(|server| pin(server, &host)),
        no_uploads: stage == Stage::Check,
        require_tls13: request.is_only_tls13(),
        content_type: in_body.map(|is_html| if is_html { "text/html" } else { "application/json" }),
        fields: fields(&options.fields),
    };
    let file = File {
        version: 2,
        title: options.title.as_deref().unwrap_or(&host),
        login: format!("https://{}/", request.address().authority()),
        requests: [entry],
    };
    Ok(serde_json::to_string_pretty(&file).expect("every key is a string") + "\n")
}

/// What tells the server's certificate from another for `host`. A sandbox may have the same wildcard, but not the key.
fn pin(server: &Details, host: &str) -> Value {
    match server.names.iter().any(|name| name.eq_ignore_ascii_case(host)) {
        true => json!({ "names": server.names }),
        false => json!({ "keys": [format!("sha256//{}", BASE64_STANDARD.encode(server.key_sha256))] }),
    }
}

/// The settings of each hole whose usual alphabet lacks a character of the author's own value.
fn wider_alphabets(template: &Template, slots: &[Slot], decisions: &[Decision]) -> Map<String, Value> {
    let widened = slots.iter().zip(decisions).filter_map(|(slot, decision)| {
        let Decision::Hole(name) = decision else { return None };
        let hole = template.hole(name);
        hole.check(slot.text.as_bytes()).err()?;
        let more = slot.text.chars().filter(|c| !hole.alphabet.spells(c.to_string().as_bytes()));
        let more = String::from_iter(std::collections::BTreeSet::from_iter(more));
        let alphabet = format!("{}{more}-", hole.alphabet.to_string().trim_end_matches('-'));
        Some((name.clone(), json!({ "alphabet": alphabet })))
    });
    widened.collect()
}

fn fields(options: &DiscloseOptions) -> Ordered<Ordered<String>> {
    let shown = options.reveal.iter().map(|selector| (selector.as_str(), None));
    let bound = |key| {
        move |text: &'_ String| {
            text.rsplit_once('=').map(|(selector, amount)| (selector.to_owned(), (key, amount.to_owned())))
        }
    };
    let bounds = options.at_least.iter().filter_map(bound("at_least"));
    let mut fields: Vec<(String, Ordered<String>)> = Vec::new();
    let all = shown
        .map(|(selector, bound)| (selector.to_owned(), bound))
        .chain(bounds.map(|(selector, bound)| (selector, Some(bound))));
    for (selector, bound) in all {
        let mut words = selector.rsplit(|c: char| !c.is_ascii_alphanumeric() && c != '_');
        let word = words.find(|word| {
            word.len() > 1 && word.starts_with(char::is_alphabetic) && !["nth", "child", "td"].contains(word)
        });
        let name = unused_name(word.unwrap_or("field"), |name| fields.iter().any(|(other, _)| other == name));
        let spelling = options.amount.clone().filter(|_| bound.is_some()).map(|example| ("amount", example));
        let keys = [Some(("select", selector)), spelling, bound].into_iter().flatten();
        fields.push((name, Ordered(keys.map(|(key, value)| (key.to_owned(), value)).collect())));
    }
    Ordered(fields)
}
