//! Reading what version 3 adds: the shape of the pages, and how later pages are asked for.

use std::collections::HashSet;

use blindnotary_shape::{MAX_PAGES, Shape, ShapeError};

use super::{inputs, object::Object, request};
use crate::{
    hole::Place,
    inputs::Input,
    json::Json,
    mistakes::Mistakes,
    pages::{Pages, ParseOld},
    request::Request,
    tables::has_limit,
};

/// Stands for a page's number.
const PAGE: &str = "{{page}}";

/// The keys of a request that its shape needs too.
const SHARED_KEYS: &[&str] = &["status", "content_type", "attachment"];

/// A template's requests for their first pages, those for their later ones, and the shape of all.
pub(super) struct Declared {
    pub requests: Vec<Request>,
    pub later_pages: Vec<Request>,
    pub pages: Option<Pages>,
}

/// How the pages of one request are asked for.
struct Paging<'j> {
    most: usize,
    first: usize,
    step: usize,
    cursor: Option<&'j str>,
    each: Option<&'j str>,
    /// The author's word that a cursor can be sent twice, and that its page then gives the same next one.
    is_stable: bool,
    /// The most bytes of the cursor, if that isn't left to the shape.
    longest: Option<&'j Json>,
    /// The `url` and the `body` of the later pages, where they aren't the first page's.
    later: Vec<(String, Json)>,
}

/// `listed` has each request with its place, and with the inputs filled in.
pub(super) fn read<'i>(
    top: &Object,
    listed: &[(String, Json)],
    (inputs, used): (&'i [Input], &mut HashSet<&'i str>),
    old: Option<ParseOld>,
    mistakes: &mut Mistakes,
) -> Declared {
    let mut declared = Declared { requests: Vec::new(), later_pages: Vec::new(), pages: None };
    let mut skeletons = Vec::new();
    for (origin, (at, json)) in listed.iter().enumerate() {
        let Some(object) = Object::open(json, at.clone(), mistakes) else { continue };
        object.require("content_type", mistakes);
        let problem = "a proxy may send the last chunk of a page that it gave up, so nobody can vouch for that. Take \
                       this key away. Without a Content-Length, the template must describe the page up to its end";
        mistakes.unless(object.get("fragment").is_none(), &object.at("fragment"), problem);
        let paging = paging(&object, mistakes);
        let requests = requests(&object, origin, &paging, mistakes);
        skeletons.push(skeleton(&object, &paging, requests.last()));
        let mut requests = requests.into_iter();
        declared.requests.extend(requests.next());
        declared.later_pages.extend(requests);
    }

    let none = Json::Object(Vec::new());
    let fields = top.get("fields").or(old.is_none().then_some(&none));
    if fields.is_none() {
        top.require("fields", mistakes);
    }
    let Some(fields) = fields.filter(|_| skeletons.len() == listed.len() && !listed.is_empty()) else {
        return declared;
    };
    let mut fields = inputs::fill_fields(fields, inputs, used);
    let labels = take_labels(&mut fields, mistakes);
    let mut members = vec![("fields".to_owned(), fields), ("requests".to_owned(), Json::Array(skeletons))];
    members.extend(top.get("link").map(|link| ("link".to_owned(), link.clone())));
    let by_login = top.get("link_by_login").filter(|_| old.is_none());
    members.extend(by_login.map(|flag| ("link_by_login".to_owned(), flag.clone())));
    members.extend(
        top.get("version")
            .filter(|it| **it != Json::Number(3.into()))
            .map(|it| ("version".to_owned(), it.clone())),
    );
    // The hash ignores the order of keys, so the shape must not see it.
    let json = Json::Object(members).sorted();
    let problem = "a number with a fraction or over 18 digits may not keep its spelling. Write a bound as a \
                   string, and make a page's constant an amount with `at_least` and `at_most`";
    mistakes.unless(!has_fraction(&json), "", problem);
    match Pages::parse(json.compact(), labels, old, |shape| check_whole_lists(&declared.requests, shape)) {
        Ok(pages) => {
            note_given_holes(&mut declared, pages.shape());
            declared.pages = Some(pages);
        }
        Err(error) => mistakes.add_of_shape(&error),
    }
    declared
}

fn paging<'j>(request: &Object<'j>, mistakes: &mut Mistakes) -> Paging<'j> {
    const KEYS: &[&str] = &["most", "first", "step", "cursor", "each", "stable", "longest", "url", "body"];
    let plain = Paging {
        most: 1,
        first: 1,
        step: 1,
        cursor: None,
        each: None,
        is_stable: false,
        longest: None,
        later: Vec::new(),
    };
    let described = request.get("pages").filter(|json| matches!(json, Json::Object(_)));
    let Some(object) =
        described.and_then(|json| Object::with_keys(json, request.at("pages"), KEYS, mistakes))
    else {
        return Paging { most: request.number("pages", 1..=MAX_PAGES, mistakes).unwrap_or(1), ..plain };
    };
    object.require("most", mistakes);
    let later = object.members.iter().filter(|(key, _)| key == "url" || key == "body");
    Paging {
        most: object.number("most", 2..=MAX_PAGES, mistakes).unwrap_or(1),
        first: object.number("first", 0..=1, mistakes).unwrap_or(plain.first),
        step: object.number("step", 1..=100_000, mistakes).unwrap_or(plain.step),
        cursor: object.text("cursor", mistakes),
        each: object.text("each", mistakes),
        is_stable: object.flag("stable", mistakes).unwrap_or(false),
        longest: object.get("longest"),
        later: later.cloned().collect(),
    }
}

/// The request for each page. It stops at the first that has a mistake, which the others would repeat.
fn requests(object: &Object, origin: usize, paging: &Paging, mistakes: &mut Mistakes) -> Vec<Request> {
    let mistakes_before = mistakes.0.len();
    let mut requests: Vec<Request> = Vec::new();
    for page in 0..paging.most {
        let later = if page == 0 { &[][..] } else { &paging.later };
        let is_kept = |key: &str| request::is_own_key(key) && later.iter().all(|(other, _)| other != key);
        let mut members = Vec::from_iter(object.members.iter().filter(|(key, _)| is_kept(key)).cloned());
        members.extend_from_slice(later);
        for (key, json) in members.iter_mut().filter(|_| paging.most > 1) {
            if let ("url" | "body", Json::String(text)) = (key.as_str(), json) {
                inputs::replace(key, text, PAGE, &(paging.first + page * paging.step).to_string());
            }
        }
        let request = request::read(&Json::Object(members), object.at.clone(), None, mistakes);
        let cursor = paging.cursor.map(str::to_owned);
        requests.extend(request.map(|request| Request {
            origin,
            page,
            cursor,
            has_stable_cursor: paging.is_stable,
            each: paging.each.map(str::to_owned),
            ..request
        }));
        if mistakes.0.len() > mistakes_before {
            return requests;
        }
    }
    check_paging(&requests, &object.at("pages"), mistakes);
    requests
}

fn check_paging(requests: &[Request], at: &str, mistakes: &mut Mistakes) {
    let [first, .., last] = requests else { return };
    let sends = |request: &Request, name: &str| request.holes().any(|(hole, _)| hole == name);
    let problem = "later pages must come from the first page's server";
    mistakes.unless(first.url.authority() == last.url.authority(), at, problem);
    let problem = format_args!("{PAGE} may stand only in the URL after its host, or in the body");
    mistakes.unless(!sends(first, "page") && !sends(last, "page"), at, problem);
    let has_new_hole = last.holes().any(|(name, _)| !sends(first, name) && Some(name) != first.cursor());
    mistakes.unless(!has_new_hole, at, "later pages may have only the first page's holes, and the cursor");
    match (first.each(), first.cursor()) {
        (Some(name), _) => mistakes.unless(
            sends(first, name) && first.parts().eq(last.parts()),
            at,
            format_args!("with `each`, the pages' requests must differ only by {{{{{name}}}}}"),
        ),
        (None, Some(cursor)) => mistakes.unless(
            !sends(first, cursor) && sends(last, cursor),
            at,
            format_args!(
                "give the later pages a `url` or a `body` with {{{{{cursor}}}}}, which the first lacks"
            ),
        ),
        (None, None) => mistakes.unless(
            requests.windows(2).all(|pair| pair[0].parts().ne(pair[1].parts())),
            at,
            format_args!("the URL or the body needs {PAGE}, for the page's number"),
        ),
    }
}

/// Refuses a list of all on a page that the borrower chooses. In a request of one page, [`PAGE`] is a hole like any other.
fn check_whole_lists(requests: &[Request], shape: &Shape) -> Result<(), ShapeError> {
    let picked = Vec::from_iter(shape.fields().filter(|field| field.is_picked && !field.is_link));
    for request in requests.iter().filter(|it| has_limit(shape, it.origin)) {
        if let Some((hole, _)) = request.holes().find(|(hole, _)| picked.iter().any(|it| it.name == *hole)) {
            return Err(ShapeError {
                place: format!("/requests/{}", request.origin),
                cause: format!(
                    "the borrower picks the row that fills {{{{{hole}}}}}, so a limit would leave out the other rows' \
                     pages. Use a page that lists them all, or take `{hole}` from JSON that has exactly one"
                ),
            });
        }
    }
    let is_given = shape.fields().any(|field| field.name == "page");
    let is_chosen = |request: &&Request| {
        !is_given && shape.takes_all(request.origin) && request.holes().any(|(hole, _)| hole == "page")
    };
    let Some(request) = requests.iter().find(is_chosen) else { return Ok(()) };
    Err(ShapeError {
        place: format!("/requests/{}", request.origin),
        cause: format!(
            "with one page the borrower fills {PAGE}, and could leave out the first rows of a list of `all`. Write the \
             first page's number there"
        ),
    })
}

/// A request's part of the shape's text. `last` asks for its last page.
fn skeleton(request: &Object, paging: &Paging, last: Option<&Request>) -> Json {
    let is_shapes = |key: &str| key != "pages" && (SHARED_KEYS.contains(&key) || !request::is_own_key(key));
    let mut members = Vec::from_iter(request.members.iter().filter(|(key, _)| is_shapes(key)).cloned());
    members.push(("pages".to_owned(), Json::Number(paging.most.into())));
    members.extend(paging.longest.map(|json| ("cursor_longest".to_owned(), json.clone())));
    if let Some(cursor) = paging.cursor {
        let mut holes = last.into_iter().flat_map(Request::holes);
        let is_in_json =
            holes.any(|it| matches!(it, (name, Place::JsonString | Place::JsonNumber) if name == cursor));
        let text = |key: &str, value: &str| (key.to_owned(), Json::String(value.to_owned()));
        members.extend([text("cursor", cursor), text("cursor_in", if is_in_json { "json" } else { "url" })]);
    }
    Json::Object(members)
}

/// Removes each field's `label`, and returns them by the fields' names.
fn take_labels(fields: &mut Json, mistakes: &mut Mistakes) -> Vec<(String, String)> {
    let mut labels = Vec::new();
    for (name, field) in inputs::members(fields) {
        let Json::Object(members) = field else { continue };
        let label = Object { at: format!("fields.{name}"), members }.text("label", mistakes);
        labels.extend(label.map(|label| (name.clone(), label.to_owned())));
        members.retain(|(key, _)| key != "label");
    }
    labels
}

fn has_fraction(json: &Json) -> bool {
    match json {
        Json::Number(number) => number.is_f64(),
        Json::Array(items) => items.iter().any(has_fraction),
        Json::Object(members) => members.iter().any(|(_, value)| has_fraction(value)),
        _ => false,
    }
}

/// A hole that has a field's name gets its value from that field.
fn note_given_holes(declared: &mut Declared, shape: &Shape) {
    let requests = declared.requests.iter().chain(&declared.later_pages);
    let holes: HashSet<String> = requests.flat_map(Request::holes).map(|(name, _)| name.to_owned()).collect();
    for request in declared.requests.iter_mut().chain(&mut declared.later_pages) {
        let given =
            shape.fields().filter(|it| it.requests.contains(&request.origin) && holes.contains(&it.name));
        request.given_holes = given.map(|field| field.name).collect();
    }
}
