//! A first template from a real request. The login becomes a hole, and whatever can't be placed is left to the
//! author, as `{{?name}}`.

mod decide;
mod graphql;
mod slots;
mod words;

use std::collections::BTreeMap;

use blindnotary_proof::{DiscloseOptions, Selector, Template};
use blindnotary_tls::Details;
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use self::{
    decide::{Decision, decide, keep_request_ids},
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
    /// The names of values that are the same for every borrower.
    pub constants: Vec<String>,
    /// The names of values that the borrower may choose.
    pub holes: Vec<String>,
    /// The names of cookies and headers that the bank doesn't need.
    pub omitted: Vec<String>,
    /// The same request from another customer's login. What is equal in both is a constant.
    pub other_login: Option<Request>,
    /// What a handshake with the server showed. The draft pins its certificate's names.
    pub server: Option<Details>,
}

/// A template for its author to finish.
pub struct Drafted {
    /// Its JSON, which is a template once nothing is undecided.
    pub text: String,
    /// The name and the place of each value that the author must make a constant or a hole.
    pub undecided: Vec<(String, String)>,
    /// The places of the values that are constants because the other login has them too.
    pub shared: Vec<String>,
    /// The request's headers and cookies that it leaves out.
    pub left_out: Vec<String>,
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
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    holes: BTreeMap<String, Value>,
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

/// Drafts a template of one request. It holds the text of no value that is a hole or undecided.
pub fn draft_template(request: &Request, options: &DraftOptions) -> Result<Drafted, Error> {
    let disclosure = options.fields.disclosure().map_err(Error::usage)?;
    let own = slots(request)?;
    let others = options.other_login.as_ref().map(slots).transpose()?;
    let mut decisions = decide(&own, others.as_deref(), options)?;
    let mut selectors = disclosure.reveal.iter().chain(disclosure.at_least.iter().map(|it| &it.selector));
    let in_body = selectors.find(|selector| selector.is_in_body()).map(Selector::is_html);
    let content_type = in_body.map(|is_html| if is_html { "text/html" } else { "application/json" });
    let host = request.host();
    let names = options.server.as_ref().map(|server| &server.names).filter(|names| !names.is_empty());

    let write = |decisions: &[Decision],
                 undecided: fn(&Slot) -> String,
                 holes: &BTreeMap<String, Value>,
                 repeatable,
                 is_check| {
        let mut decisions = decisions.iter();
        let Rewritten { url, mut headers, body } = rewrite(request, &mut |slot| match decisions.next()? {
            Decision::Constant | Decision::Shared => Some(slot.text),
            Decision::Hole(name) => Some(format!("{{{{{name}}}}}")),
            Decision::Undecided => Some(undecided(&slot)),
            Decision::LeftOut => None,
        })?;
        if !headers.iter().any(|(name, _)| name.eq_ignore_ascii_case("cache-control")) {
            headers.push(("Cache-Control".to_owned(), "no-cache".to_owned()));
        }
        let entry = Entry {
            method: request.method_name(),
            url,
            headers: Ordered(headers),
            body,
            repeatable,
            certificate: names.map(|names| json!({ "names": names })),
            no_uploads: is_check,
            require_tls13: request.is_only_tls13(),
            content_type,
            fields: fields(&options.fields),
        };
        let file = File {
            version: 2,
            title: options.title.as_deref().unwrap_or(&host),
            login: format!("https://{}/", request.address().authority()),
            holes: holes.clone(),
            requests: [entry],
        };
        Ok::<_, Error>(serde_json::to_string_pretty(&file).expect("every key is a string") + "\n")
    };
    // With a stand-in for each undecided value and for the author's word on uploads, the rest can be checked at once.
    let check = |decisions: &[Decision], holes: &BTreeMap<String, Value>| {
        let parsed = Template::parse(&write(decisions, |_| "0".to_owned(), holes, false, true)?);
        let checked = parsed.and_then(|template| template.check_rules().map(|()| template));
        checked.map_err(|mistakes| Error::usage(format!("no template can say this: {mistakes}")))
    };
    let repeatable = check(&decisions, &BTreeMap::new())?.requests()[0].is_graphql_query();
    if !repeatable && !["GET", "HEAD"].contains(&request.method_name()) {
        keep_request_ids(&own, &mut decisions, options);
    }
    let holes = wider_alphabets(&check(&decisions, &BTreeMap::new())?, &own, &decisions);
    check(&decisions, &holes)?;

    let with =
        |wanted: Decision| own.iter().zip(&decisions).filter(move |(_, it)| **it == wanted).map(|it| it.0);
    Ok(Drafted {
        text: write(&decisions, marker, &holes, repeatable, false)?,
        undecided: with(Decision::Undecided).map(|slot| (slot.name.clone(), slot.place())).collect(),
        shared: with(Decision::Shared).map(Slot::place).collect(),
        left_out: with(Decision::LeftOut)
            .filter(|slot| slot.key != "cache-control")
            .map(Slot::place)
            .collect(),
    })
}

/// A draft's text with the values of `request` in place of the undecided ones, so that its author can try it.
pub fn fill_undecided(draft: &str, request: &Request) -> Result<String, Error> {
    if !draft.contains("{{?") {
        return Ok(draft.to_owned());
    }
    Ok(slots(request)?.iter().fold(draft.to_owned(), |text, slot| {
        let quoted = Value::from(slot.text.as_str()).to_string();
        text.replace(&marker(slot), &quoted[1..quoted.len() - 1])
    }))
}

/// What stands in a draft for an undecided value.
fn marker(slot: &Slot) -> String {
    format!("{{{{?{}}}}}", slot.name)
}

/// The settings of each hole whose usual alphabet lacks a character of the author's own value.
fn wider_alphabets(template: &Template, slots: &[Slot], decisions: &[Decision]) -> BTreeMap<String, Value> {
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
