//! Giving each hole an alphabet that can leave none of its places.

use blindnotary_shape::{Declared, Shape};

use super::object::Object;
use crate::{
    alphabet::Alphabet,
    field::Field,
    hole::{Hole, Part, Place, Secret},
    json::Json,
    mistakes::Mistakes,
    request::Request,
    template::Template,
};

const KEYS: &[&str] = &["alphabet", "length", "shown", "fresh", "guessable", "unique"];
const KEYS_SINCE_3: &[&str] = &["secret", "alphabet", "length", "usual_length", "shown", "fresh"];
const MAX_LENGTH: usize = 8192;
const MAX_HOLES: usize = 64;

/// Every hole of `requests`. If those are `whole`, `holes` may describe no other. With `inner_equals`, a
/// value in a cookie or the query may by default have `=` anywhere.
pub(super) fn read(
    top: &Object,
    requests: &[&Request],
    whole: bool,
    inner_equals: bool,
    mistakes: &mut Mistakes,
) -> Vec<Hole> {
    let declares = [3, 4].iter().any(|&it| top.get("version") == Some(&Json::Number(it.into())));
    let mut uses: Vec<(&str, Vec<&Place>, Alphabet)> = Vec::new();
    for request in requests {
        let in_fields = request.fields.iter().filter_map(Field::hole).map(|name| (name, &Place::Field));
        for (name, place) in request.holes().chain(in_fields) {
            let default = match request.cursor() {
                Some(cursor) if cursor == name => cursor_alphabet(place),
                _ if declares && matches!(place, Place::Cookie(_)) => {
                    Alphabet::COOKIE.union(Alphabet::BEYOND_ASCII)
                }
                _ => default_alphabet(request, place),
            };
            match uses.iter_mut().find(|(other, ..)| *other == name) {
                Some((_, places, common)) => {
                    places.push(place);
                    *common = common.intersection(default);
                }
                None => uses.push((name, vec![place], default)),
            }
        }
    }
    let problem = format_args!("they have {} holes, and the limit is {MAX_HOLES}", uses.len());
    mistakes.unless(uses.len() <= MAX_HOLES, "requests", problem);
    let described = top.get("holes").and_then(|json| Object::open(json, top.at("holes"), mistakes));
    for (name, _) in described.iter().filter(|_| whole).flat_map(|object| object.members) {
        let is_used = uses.iter().any(|(other, ..)| other == name);
        mistakes.unless(is_used, &format!("holes.{name}"), "no request or field has this hole");
    }
    let holes = uses.iter().map(|(name, places, default)| {
        let at = format!("holes.{name}");
        let json = described.as_ref().and_then(|object| object.get(name));
        let json = json.map(|json| match json {
            Json::String(_) if declares => Json::Object(vec![("secret".to_owned(), json.clone())]),
            _ => json.clone(),
        });
        let keys = if declares { KEYS_SINCE_3 } else { KEYS };
        let object = json.as_ref().and_then(|json| Object::with_keys(json, at.clone(), keys, mistakes));
        let object = object.unwrap_or(Object { at, members: &[] });
        let hole = hole(name, places, *default, inner_equals, &object, mistakes);
        let is_cursor = requests.iter().any(|request| request.cursor().or(request.each()) == Some(name));
        Hole { fresh: hole.fresh || is_cursor, ..hole }
    });
    let holes = Vec::from_iter(holes);
    let is_closed = top.get("version") == Some(&Json::Number(4.into()));
    let may_have_extension = |name: &str| {
        let has_dot = holes.iter().any(|it| it.name == name && it.alphabet.contains(b'.'));
        is_closed && !has_dot && requests.iter().any(|it| it.may_give(name))
    };
    requests
        .iter()
        .filter(|it| it.page <= 1)
        .for_each(|it| check_extensions(it, may_have_extension, mistakes));
    holes
}

/// Only an id from a page may share its segment of the path, and only with an extension at which it can't help ending.
fn check_extensions(request: &Request, may_have_one: impl Fn(&str) -> bool, mistakes: &mut Mistakes) {
    for pair in request.target.0.windows(2) {
        let [Part::Hole(name, Place::Path), Part::Text(next)] = pair else { continue };
        let Some(extension) = next.strip_prefix('.') else { continue };
        let is_plain = !extension.is_empty() && extension.bytes().all(|it| it.is_ascii_alphanumeric());
        mistakes.unless(
            is_plain && may_have_one(name),
            &format!("requests[{}].url", request.origin),
            format_args!(
                "{{{{{name}}}}} must be a whole path segment. Only an id that a page gives may have an extension such \
                 as .pdf after it, if its alphabet has no dot"
            ),
        );
    }
}

/// Checks each hole of version 3 that gets its value from the field of its name.
pub(super) fn check_against_fields(template: &Template, shape: &Shape, mistakes: &mut Mistakes) {
    for request in &template.requests {
        let Some(name) = request.each() else { continue };
        let is_listed =
            |it: Declared| it.name == name && it.show && it.in_list && it.requests != [request.origin];
        let is_only_use =
            template.requests.iter().filter(|it| it.holes().any(|hole| hole.0 == name)).count() == 1;
        let is_file =
            shape.is_closed() && shape.document(request.origin).is_some_and(|it| it.table.is_none());
        mistakes.unless(
            is_file && is_only_use && shape.fields().any(is_listed),
            &format!("requests[{}].pages.each", request.origin),
            "expected a shown id in the rows of an earlier page, which only this request sends, for a PDF or a picture",
        );
    }
    for field in shape.fields() {
        let is_each = template.requests.iter().any(|request| request.each() == Some(&field.name));
        let Some(hole) = template.holes.iter().find(|hole| hole.name == field.name) else { continue };
        let at = format!("holes.{}", hole.name);
        mistakes.unless(
            !hole.fresh || is_each,
            &at,
            "a fresh value differs in each session, so no field can give it",
        );
        let problem = format_args!("the field {} gives it its value, and so must be of type id", field.name);
        mistakes.unless(field.is_id, &at, problem);
        mistakes.unless(!hole.guessable, &at, "comparing it with the page's field would test a guess at it");
        let problem = format_args!("it is a secret, so the field {} can't be shown", field.name);
        mistakes.unless(!(hole.is_declared_secret() && field.show), &at, problem);
    }
}

/// A cursor is the bank's own text, which the prover escapes in a query or a form.
fn cursor_alphabet(place: &Place) -> Alphabet {
    match place {
        Place::Query(_) | Place::Form(_) => Alphabet::WORD.with(b".~%"),
        Place::Path => place.widest_alphabet().without(b"."),
        Place::Cookie(_) => Alphabet::COOKIE,
        _ => place.widest_alphabet(),
    }
}

fn default_alphabet(request: &Request, place: &Place) -> Alphabet {
    let is_whole_value = |name: &str| {
        request.headers.iter().any(|(other, value)| {
            other == name && matches!(&value.0[0], Part::Text(scheme) if scheme.is_empty())
        })
    };
    match place {
        Place::Path | Place::Form(_) | Place::JsonString => Alphabet::WORD,
        Place::Parameter(_) => Alphabet::WORD.with(b".~!:"),
        Place::Query(_) => Alphabet::WORD.with(b".~="),
        Place::Header(name) if name.eq_ignore_ascii_case("user-agent") => Alphabet::PRINTABLE,
        // It may bring its own scheme, but no comma for a second value.
        Place::Header(name) if is_whole_value(name) => Alphabet::COOKIE.with(b" "),
        Place::Header(_) | Place::Cookie(_) => Alphabet::COOKIE,
        Place::JsonNumber => Alphabet::DIGITS,
        Place::Field => place.widest_alphabet(),
    }
}

fn hole(
    name: &str,
    places: &[&Place],
    default: Alphabet,
    inner_equals: bool,
    object: &Object,
    mistakes: &mut Mistakes,
) -> Hole {
    // A gateway that searches the whole header or query for `mode=` would find it inside a value.
    let is_searched =
        !inner_equals && places.iter().any(|place| matches!(place, Place::Cookie(_) | Place::Query(_)));
    let padded = is_searched
        && default.contains(b'=')
        && object.get("alphabet").is_none()
        && !places.contains(&&Place::Field);
    let default = if is_searched { default.without(b"=") } else { default };
    let secret: Option<Secret> = object.parsed("secret", mistakes);
    let hole = Hole {
        name: name.to_owned(),
        alphabet: (object.parsed("alphabet", mistakes)).unwrap_or(default),
        length: object.range("length", 1..=MAX_LENGTH, mistakes).unwrap_or(1..=MAX_LENGTH),
        usual_length: object.number("usual_length", 1..=MAX_LENGTH, mistakes),
        padded,
        shown: object.flag("shown", mistakes).unwrap_or(false),
        fresh: object.flag("fresh", mistakes).unwrap_or(false),
        guessable: object.flag("guessable", mistakes).unwrap_or(secret == Some(Secret::Guessable)),
        secret,
        unique: object.flag("unique", mistakes).unwrap_or(false),
        has_own_form: ["alphabet", "length"].iter().all(|key| object.get(key).is_some()),
    };
    let escape = |place: &&Place| Some((hole.alphabet.beyond(place.widest_alphabet()), (*place).clone()));
    if let Some((beyond, place)) =
        places.iter().filter_map(escape).find(|(beyond, _)| !beyond.bytes().is_empty())
    {
        mistakes.add(
            &object.at("alphabet"),
            format_args!("with [{beyond}], the value could leave its place in {place}"),
        );
    }
    mistakes.unless(
        !(places.contains(&&Place::Path) && hole.alphabet.contains(b'.') && *hole.length.start() < 3),
        &object.at("alphabet"),
        "in a path, the value could be . or .., which lead elsewhere. Give it a length of 3 or more",
    );
    let problem = "a fresh value differs in each session, so no field can be said to equal it";
    mistakes.unless(!(hole.fresh && places.contains(&&Place::Field)), &object.at("fresh"), problem);
    mistakes.unless(
        !(hole.shown && hole.is_declared_secret()),
        &object.at("shown"),
        "a secret can't be shown",
    );
    hole
}
