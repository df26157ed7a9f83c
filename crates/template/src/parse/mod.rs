//! Reading a template, and finding all of its mistakes at once.

mod fields;
mod holes;
mod inputs;
mod link;
mod neighbours;
mod object;
mod pages;
mod period;
mod places;
mod renewal;
mod request;

use std::{collections::HashSet, sync::Arc};

pub use inputs::spell_day;
use object::Object;
use pages::Declared;
pub use period::spellings_in;

use crate::{
    MAX_FETCHES, MAX_FIELDS, MAX_REQUESTS, MAX_TEMPLATE,
    field::Field,
    inputs::Input,
    json::Json,
    mistakes::Mistakes,
    pages::ParseOld,
    request::Request,
    template::{Template, check_current, longest},
    url::Url,
};

/// The most pages of a proof, each of which may need a session.
const MAX_FETCHED: usize = 64;

/// What a draft of version 2 has for a decision that its author hasn't made, and before a pattern that they haven't read.
const UNDECIDED: &str = "?";

const KEYS: &[&str] = &[
    "$schema",
    "version",
    "title",
    "login",
    "max_age",
    "link",
    "link_by_login",
    "notaries",
    "fleets",
    "expires",
    "inputs",
    "values",
    "holes",
    "requests",
    "signature",
];

impl Template {
    /// Reads a template's JSON, or says all that is wrong with it. It opens whatever a stored proof may hold, so an
    /// author also needs [`Template::check_rules`].
    pub fn parse(text: &str) -> Result<Self, Mistakes> {
        parse(
            text,
            Some(&Frozen {
                requests: selecting_requests,
                check_link: link::check,
                shape: blindnotary_markup::parse_as,
            }),
        )
    }

    /// Like [`Template::parse`], but refuses versions 1 to 3, and a shape with a [fault](Template::check_shape). A
    /// program that only proves thus links none of their readers.
    pub fn parse_current(text: &str) -> Result<Self, Mistakes> {
        let template = parse(text, None)?;
        template.check_shape().map(|()| template)
    }

    /// This template as release 0.2.0 read it, for that release's sessions: a value in a cookie or the query may
    /// have `=` anywhere. A template with `content_type` is newer than that release, and stays as it is.
    pub fn with_inner_equals(self) -> Self {
        if self.requests.iter().any(|request| request.content_type.is_some()) {
            return self;
        }
        let top = Object { at: String::new(), members: &self.members };
        let holes = holes::read(&top, &Vec::from_iter(&self.requests), true, true, &mut Mistakes::default());
        Self { holes, inner_equals: true, ..self }
    }
}

/// The steps that only versions 1 to 3 take.
#[derive(Debug)]
pub(crate) struct Frozen {
    requests: fn(Vec<(String, Json)>, &mut Mistakes) -> Declared,
    check_link: fn(&Template, &mut Mistakes),
    pub shape: ParseOld,
}

pub(crate) fn parse(text: &str, frozen: Option<&'static Frozen>) -> Result<Template, Mistakes> {
    let mut mistakes = Mistakes::default();
    let template = read(text, frozen, &mut mistakes);
    template.filter(|_| mistakes.0.is_empty()).ok_or(mistakes)
}

fn read(text: &str, frozen: Option<&'static Frozen>, mistakes: &mut Mistakes) -> Option<Template> {
    let fits = |limit: usize| {
        let problem = || format!("the template has {} bytes, and the limit is {limit}", text.len());
        (text.len() <= limit).then_some(()).ok_or_else(problem)
    };
    mistakes.note("", fits(MAX_TEMPLATE))?;
    let json = Json::parse(text.trim_start_matches('\u{feff}'));
    let json = mistakes.note("", json.map_err(|error| format!("the template isn't valid JSON: {error}")))?;
    // The keys of an unknown version aren't mistakes, so this comes first.
    let version = version(&Object::open(&json, String::new(), mistakes)?, mistakes)?;
    mistakes.note("", fits(longest(version)))?;
    if frozen.is_none() {
        mistakes.note("", check_current(version))?;
    }
    let keys = [KEYS, if version >= 3 { &["fields", "login_posts"] } else { &[] }].concat();
    let top = Object::with_keys(&json, String::new(), &keys, mistakes)?;
    top.require("version", mistakes);
    top.text("$schema", mistakes);
    top.require("requests", mistakes);
    let listed = top.list("requests", mistakes);
    let limit = if version < 4 { MAX_REQUESTS / 4 } else { MAX_REQUESTS };
    if listed.len() > limit {
        mistakes.add("requests", format_args!("there are {}, and the limit is {limit}", listed.len()));
        return None;
    }
    let mistakes_before = mistakes.0.len();
    let inputs = inputs::read(&top, mistakes);
    let mut used = HashSet::new();
    listed.iter().for_each(|(at, json)| period::check(json, at, &inputs, mistakes));
    let in_host = Vec::from_iter(listed.iter().map(|(_, json)| inputs::is_in_host(json, &inputs)));
    let filled = listed.into_iter().map(|(at, json)| (at, inputs::fill(json, &inputs, &mut used)));
    let filled = Vec::from_iter(filled);
    let Declared { mut requests, mut later_pages, pages } = match version {
        3.. => pages::read(
            &top,
            &filled,
            (&inputs, &mut used),
            frozen.filter(|_| version == 3).map(|it| it.shape),
            mistakes,
        ),
        _ => (frozen?.requests)(filled, mistakes),
    };
    for request in requests.iter_mut().chain(&mut later_pages) {
        request.has_lenders_host = in_host[request.origin];
    }
    let all_requests = Vec::from_iter(requests.iter().chain(&later_pages));
    for name in inputs.iter().map(|input| input.name.as_str()) {
        // Anywhere else it would be a hole, which the borrower fills.
        let is_hole = all_requests.iter().flat_map(|request| request.holes()).any(|(hole, _)| hole == name);
        let problem = "an input must stand in a URL after its host, a body, a bound or equals, and nowhere else. A \
             subdomain stands only in the first of a host's three or more labels";
        mistakes.unless(used.contains(name) && !is_hole, &format!("inputs.{name}"), problem);
    }
    // Where a request couldn't be read, what is said of its holes would only mislead.
    let requests_are_whole = mistakes.0.len() == mistakes_before;
    let mut lenders_logins = Vec::new();
    let mut template = Template {
        members: top.members.iter().filter(|(key, _)| key != "signature").cloned().collect(),
        signature: top.get("signature").and_then(|json| {
            let signature = Object::with_keys(json, top.at("signature"), &["key", "value"], mistakes)?;
            ["key", "value"].into_iter().for_each(|key| signature.require(key, mistakes));
            signature.parsed("key", mistakes).zip(signature.parsed("value", mistakes))
        }),
        version,
        frozen,
        is_strict: version >= 2,
        title: top.text("title", mistakes).map(str::to_owned),
        login: top
            .text("login", mistakes)
            .and_then(|url| address("login", url, (&inputs, &mut lenders_logins), mistakes)),
        login_posts: (top.texts("login_posts", mistakes).into_iter())
            .filter_map(|(at, url)| address(&at, url, (&inputs, &mut lenders_logins), mistakes)?.parse().ok())
            .collect(),
        lenders_logins,
        max_age: top.parsed("max_age", mistakes).unwrap_or_default(),
        link: top.text("link", mistakes).map(|link| crate::hole_name(link).unwrap_or(link).to_owned()),
        link_by_login: top.flag("link_by_login", mistakes).unwrap_or(false),
        notaries: top.number("notaries", 1..=MAX_FETCHES, mistakes).unwrap_or(1),
        fleets: top.number("fleets", 1..=MAX_FETCHES, mistakes).unwrap_or(1),
        holes: holes::read(&top, &all_requests, requests_are_whole, false, mistakes),
        inner_equals: false,
        expires: top.parsed("expires", mistakes),
        inputs,
        requests,
        later_pages,
        pages: pages.map(Arc::new),
    };
    if requests_are_whole {
        template.settle_link();
        match template.shape() {
            Some(shape) => holes::check_against_fields(&template, shape, mistakes),
            None => (frozen?.check_link)(&template, mistakes),
        }
        check_requests(&template, mistakes);
        renewal::check(&template, mistakes);
    }
    Some(template)
}

/// A missing version counts as 1, so that the other mistakes are found too.
fn version(top: &Object, mistakes: &mut Mistakes) -> Option<u8> {
    let Some(stated) = top.get("version") else { return Some(1) };
    let known = (1..=4_u8).find(|&version| *stated == Json::Number(version.into()));
    let problem = || format!("this program reads versions 1 to 4, not {}", stated.compact());
    mistakes.note("version", known.ok_or_else(problem))
}

/// The requests of version 1 or 2.
fn selecting_requests(listed: Vec<(String, Json)>, mistakes: &mut Mistakes) -> Declared {
    let readers = request::Readers { fields: fields::read, neighbours: neighbours::read };
    let requests =
        listed.into_iter().filter_map(|(at, json)| request::read(&json, at, Some(&readers), mistakes));
    let requests = requests.enumerate().map(|(origin, request)| Request { origin, ..request });
    Declared { requests: requests.collect(), later_pages: Vec::new(), pages: None }
}

/// An address of the bank's login, with any subdomain filled in. If it has one, it joins `lenders`.
fn address(
    at: &str,
    url: &str,
    (inputs, lenders): (&[Input], &mut Vec<Url>),
    mistakes: &mut Mistakes,
) -> Option<String> {
    let mut url = url.to_owned();
    let is_lenders = inputs::fill_host(&mut url, inputs, &mut HashSet::new());
    let is_plain = url.starts_with("https://") && !url.contains("{{");
    mistakes.unless(is_plain, at, "expected a URL that starts with https:// and has no holes");
    let parsed = mistakes.note(at, url.parse())?;
    lenders.extend(is_lenders.then_some(parsed));
    Some(url)
}

fn check_requests(template: &Template, mistakes: &mut Mistakes) {
    let problem = "version 3 links pages only by a field that names the customer in each";
    mistakes.unless(template.version != 3 || !template.link_by_login, "link_by_login", problem);
    let names_mode = template.requests.iter().any(|request| request.tls.is_some());
    mistakes.unless(template.version >= 4 || !names_mode, "requests", "tls needs a template of version 4");
    let names_hello = template.requests.iter().any(|request| request.hello.is_some());
    mistakes.unless(template.version >= 4 || !names_hello, "requests", "hello needs a template of version 4");
    let spells_day = template.inputs.iter().any(|input| input.like.is_some());
    mistakes.unless(template.version >= 4 || !spells_day, "inputs", "like needs a template of version 4");
    let pages = template.all_requests().count() * template.fetches();
    let problem =
        format_args!("they may fetch {pages} pages through all notaries, and the limit is {MAX_FETCHED}");
    mistakes.unless(pages <= MAX_FETCHED, "requests", problem);
    let count = template.fields().count();
    mistakes.unless(
        count <= MAX_FIELDS,
        "requests",
        format_args!("they have {count} fields, and the limit is {MAX_FIELDS}"),
    );
    let mut names = HashSet::new();
    for (index, request) in template.requests.iter().enumerate() {
        for field in request.fields.iter().filter(|field| !names.insert(&field.name)) {
            mistakes.add(
                &format!("requests[{index}].fields.{}", field.name),
                "an earlier request has a field of this name",
            );
        }
        let describes_page = |it: &Field| {
            [&it.surroundings, &it.list, &it.rows].iter().any(|it| !it.is_empty())
                || !it.members.is_empty()
                || it.form.is_some()
                || it.item.is_some()
        };
        let is_described = request.is_fragment
            || !request.neighbours.is_empty()
            || request.fields.iter().any(describes_page);
        mistakes.unless(
            template.is_strict || !is_described,
            &format!("requests[{index}]"),
            "neighbours, surroundings, list, rows, item, members, form and fragment need a template of version 2",
        );
        mistakes.unless(
            request.repeatable || template.fetches() == 1,
            &format!("requests[{index}].repeatable"),
            "with several notaries or fleets, each request is sent several times, so it must be repeatable",
        );
    }
}
