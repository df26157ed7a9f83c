//! A first template from a real request. Its author says which values are constants, and which are holes.

mod decide;
mod posts;
mod slots;

use base64::{Engine, prelude::BASE64_STANDARD};
use blindnotary_decisions::Error;
use blindnotary_proof::Template;
use blindnotary_tls::{Details, HelloStyle};
use blindnotary_transport::request::Request;
use serde::{Serialize, Serializer};
use serde_json::{Map, Value, json};

pub use self::posts::TokenOptions;
use self::{
    decide::{Decision, decide},
    slots::{Rewritten, Slot, rewrite, slots},
};

/// A draft rounds lengths up to a multiple of this, so that it doesn't tell that of a password.
const LENGTH_STEP: usize = 256;

/// What the author says about a draft, and the evidence at hand.
#[derive(Default)]
pub struct DraftOptions {
    /// The most pages of a list to read. The hole `page` then stands for a page's number.
    pub pages: Option<usize>,
    /// How much that number grows from page to page, if not by 1.
    pub page_step: Option<usize>,
    /// The author's word that no hole can name a file which a customer uploaded.
    pub no_uploads: bool,
    /// The author's word that the bank refuses the request if the link in it is another customer's.
    pub refuses_others: bool,
    /// The default is the host.
    pub title: Option<String>,
    /// The names of values that are the same for every borrower. Here and below, a part's name such as `path` stands
    /// for its values that have no decision of their own.
    pub constants: Vec<String>,
    /// The names of values that the borrower may choose. `NAME=OTHER` gives the hole another name.
    pub holes: Vec<String>,
    /// The names of cookies and headers that the bank doesn't need.
    pub omitted: Vec<String>,
    /// The author's word that a POST only reads.
    pub repeatable: bool,
    /// The bank's page that makes the request. For a POST, the default is a Referer that both logins have.
    pub visit: Option<String>,
    /// What the borrower must do on that page.
    pub hint: Option<String>,
    /// The names of values that are a new UUID in each request.
    pub new_ids: Vec<String>,
    /// A CSRF token that each request uses up.
    pub token: Option<TokenOptions>,
    /// The same request from another customer's login. What is equal in both is a constant.
    pub other_login: Option<Request>,
    /// What a handshake with the server showed. The draft pins its certificate, and names its mode.
    pub server: Option<Details>,
}

/// A template for its author to finish, and what became of each value. Each value is listed by its name and its place.
pub struct Drafted {
    /// A template's JSON without its shape. There is none while a value is undecided, since even its name may be a secret.
    pub text: Option<String>,
    /// The values that the author must make constants or holes.
    pub undecided: Vec<(String, String)>,
    /// The values that are constants because the other login has them too.
    pub shared: Vec<(String, String)>,
    /// The headers that are constants because the author's browser sent them.
    pub browsers: Vec<(String, String)>,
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
    #[serde(skip_serializing_if = "Map::is_empty")]
    holes: Map<String, Value>,
    requests: [Entry<'a>; 1],
    #[serde(flatten)]
    stand_in: Option<Value>,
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
    #[serde(skip_serializing_if = "Option::is_none")]
    tls: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hello: Option<HelloStyle>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    require_tls13: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    no_uploads: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    refuses_others: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pages: Option<Value>,
    #[serde(flatten)]
    for_posts: Map<String, Value>,
    #[serde(flatten)]
    stand_in: Option<Value>,
}

/// Drafts a template of one request. Apart from the host and the method, it has only the text that `options` name, or
/// that the other login's request has too.
pub fn draft_template(request: &Request, options: &DraftOptions) -> Result<Drafted, Error> {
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
        browsers: with(Decision::Browsers),
        left_out: with(Decision::LeftOut),
        wider_alphabets: Map::new(),
    };
    if drafted.undecided.is_empty() {
        // With stand-ins for the shape and for the author's word on uploads, the rest can be checked at once.
        let parsed = Template::parse(&write(request, options, &decisions, Map::new(), Stage::Check)?);
        let checked = parsed.and_then(|template| template.check_rules().map(|()| template));
        let template = checked.map_err(|it| Error::usage(format!("no template can say this: {it}")))?;
        let repeatable = options.repeatable || template.requests()[0].is_graphql_query();
        let holes = usual_lengths(&template, (&own, others.as_deref().unwrap_or_default()), &decisions);
        drafted.text = Some(write(request, options, &decisions, holes, Stage::Final { repeatable })?);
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
    holes: Map<String, Value>,
    stage: Stage,
) -> Result<String, Error> {
    let pages = options.pages.map(|most| paging(request, decisions, most, options.page_step)).transpose()?;
    // A single page's number would be a hole like any other, for the borrower to choose.
    let has_one_page = options.pages == Some(1);
    let pages = pages.filter(|_| !has_one_page);
    let for_posts = posts::keys(request, decisions, options)?;
    let mut decisions = decisions.iter();
    let Rewritten { url, mut headers, body } = rewrite(request, &mut |slot| match decisions.next()? {
        Decision::Constant | Decision::Shared | Decision::Browsers => Some(slot.text),
        Decision::Hole(name) if name == "page" && has_one_page => Some(slot.text),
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
        tls: options.server.as_ref().map(|server| server.mode.to_string()),
        hello: options.server.as_ref().map(|server| server.hello).filter(|&it| it != HelloStyle::Plain),
        require_tls13: request.is_only_tls13(),
        no_uploads: options.no_uploads || stage == Stage::Check,
        refuses_others: options.refuses_others,
        pages,
        for_posts,
        stand_in: (stage == Stage::Check).then(|| json!({"content_type": "*/*", "json": ["{_}"]})),
    };
    let file = File {
        version: 4,
        title: options.title.as_deref().unwrap_or(&host),
        login: posts::login(request, options),
        holes,
        requests: [entry],
        stand_in: (stage == Stage::Check)
            .then(|| json!({"link": "_", "fields": {"_": {"type": "id", "pattern": "1"}}})),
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

/// The `usual_length` of each hole that may be a login or has a long value, in the `own` request or the other login's.
fn usual_lengths(
    template: &Template,
    (own, others): (&[Slot], &[Slot]),
    decisions: &[Decision],
) -> Map<String, Value> {
    let measured = template.holes().iter().filter_map(|hole| {
        let decided = own.iter().zip(decisions);
        let its =
            decided.filter(|(_, decision)| matches!(decision, Decision::Hole(name) if *name == hole.name));
        let samples = its.flat_map(|(slot, _)| {
            others.iter().filter(|other| (other.part, &other.key) == (slot.part, &slot.key)).chain([slot])
        });
        let longest = samples.map(|slot| slot.text.len()).max()?;
        let usual = longest.next_multiple_of(LENGTH_STEP).max(LENGTH_STEP).min(*hole.length.end());
        let matters = longest > LENGTH_STEP || template.request(0).may_log_in_with(&hole.name);
        matters.then(|| (hole.name.clone(), json!({ "usual_length": usual })))
    });
    measured.collect()
}

/// The settings of each hole whose usual alphabet lacks a character of the author's own value.
fn wider_alphabets(template: &Template, slots: &[Slot], decisions: &[Decision]) -> Map<String, Value> {
    let widened = slots.iter().zip(decisions).filter_map(|(slot, decision)| {
        let Decision::Hole(name) = decision else { return None };
        let hole = template.holes().iter().find(|hole| hole.name == *name)?;
        hole.check(slot.text.as_bytes()).err()?;
        Some((name.clone(), json!({ "alphabet": hole.alphabet.widened_for(&slot.text).to_string() })))
    });
    widened.collect()
}

/// The `pages` of a request for a list's first page.
fn paging(
    request: &Request,
    decisions: &[Decision],
    most: usize,
    step: Option<usize>,
) -> Result<Value, Error> {
    let mut decided = slots(request)?.into_iter().zip(decisions);
    let number = decided.find(|(_, decision)| **decision == Decision::Hole("page".to_owned()));
    match number.and_then(|(slot, _)| slot.text.parse::<u8>().ok()) {
        Some(1) if step.is_none() => Ok(most.into()),
        Some(first @ (0 | 1)) => Ok(json!({"most": most, "first": first, "step": step.unwrap_or(1)})),
        _ => Err(Error::usage(
            "with --pages, give the first page's request with its number, which is 0 or 1, and say where that is with \
             --hole NAME=page",
        )),
    }
}
