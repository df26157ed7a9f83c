//! Reading the fields of one request.

use blindnotary_page::{
    PatternKind, Patterns,
    amount::{Amount, Bounds, Spelling},
    selector::{Part, Selector},
};

use super::object::Object;
use crate::{
    MAX_FIELDS,
    field::{ANY_MEMBERS, Field, Test},
    json::Json,
    mistakes::Mistakes,
    parse::UNDECIDED,
    rules::ABSENT_FROM_ANY_PAGE,
    url::hole_name,
};

const KEYS: &[&str] = &[
    "select",
    "label",
    "amount",
    "negative",
    "at_least",
    "at_most",
    "equals",
    "optional",
    "any",
    "all",
    "sum",
    "item",
    "members",
    "form",
    "partial",
    "sign_inside",
    "shows_skipped",
    "surroundings",
    "list",
    "rows",
];

pub(super) fn read(request: &Object, mistakes: &mut Mistakes) -> Vec<Field> {
    request.require("fields", mistakes);
    let listed = request.get("fields").and_then(|json| Object::open(json, request.at("fields"), mistakes));
    let Some(object) = listed else { return Vec::new() };
    let count = object.members.len();
    if !(1..=MAX_FIELDS).contains(&count) {
        mistakes.add(
            &object.at,
            format_args!("there are {count}; a request needs one, and the limit is {MAX_FIELDS}"),
        );
        return Vec::new();
    }
    let members = object.members.iter();
    let fields: Vec<_> =
        members.filter_map(|(name, json)| field(name, json, object.at(name), mistakes)).collect();
    let in_body = fields.iter().filter(|field| field.selector.is_in_body());
    let problem = "a page is either JSON or HTML, so its selectors can't be of both kinds";
    let html = in_body.clone().filter(|field| field.selector.is_html()).count();
    mistakes.unless(html == 0 || html == in_body.clone().count(), &object.at, problem);
    if fields.len() == count && in_body.clone().all(Field::may_be_shown_absent) {
        for field in in_body.filter(|field| !field.selector.names_container()) {
            mistakes.add(&object.at(&field.name), ABSENT_FROM_ANY_PAGE);
        }
    }
    check_picks(&fields, &object, mistakes);
    fields
}

/// With two picks from one list, a borrower could take the name of one account and the money of another.
fn check_picks(fields: &[Field], object: &Object, mistakes: &mut Mistakes) {
    let picked: Vec<_> = fields.iter().filter(|field| field.any).collect();
    let is_bound = |field: &Field| matches!(field.test, Test::Within(_));
    for (index, field) in picked.iter().enumerate() {
        let mut earlier = picked[..index].iter().filter(|other| !(is_bound(field) && is_bound(other)));
        if let Some(other) = earlier.find(|other| field.selector.shares_list(&other.selector)) {
            mistakes.add(
                &object.at(&field.name),
                format_args!(
                    "with any, the borrower could take this from one row and {} from another. Use a filter \
                     that matches one row, or all",
                    other.name
                ),
            );
        }
    }
}

fn field(name: &str, json: &Json, at: String, mistakes: &mut Mistakes) -> Option<Field> {
    let object = Object::with_keys(json, at, KEYS, mistakes)?;
    let is_name = (1..=64).contains(&name.len()) && !name.contains(char::is_control);
    mistakes.unless(is_name, &object.at, "a field's name has 1 to 64 bytes, and no control character");
    object.require("select", mistakes);
    let selector = object.text("select", mistakes).map(selector);
    let selector = selector.and_then(|selector| mistakes.note(&object.at("select"), selector));
    let [optional, any, all, sum, partial, sign_inside, shows_skipped] =
        ["optional", "any", "all", "sum", "partial", "sign_inside", "shows_skipped"]
            .map(|key| object.flag(key, mistakes).unwrap_or(false));
    let all = all || sum;
    let label = object.text("label", mistakes).unwrap_or(name).to_owned();
    let spelling = Spelling::new(object.text("amount", mistakes), object.text("negative", mistakes));
    let key = if object.get("amount").is_some() { "amount" } else { "negative" };
    let spelling = mistakes.note(&object.at(key), spelling);
    let test = test(&object, spelling.clone(), mistakes);
    let is_shown_amount = object.get(key).is_some() && matches!(test, Some(Test::Show));
    let shown_amount = spelling.filter(|_| is_shown_amount).map(|spelling| Bounds::new(spelling, None, None));
    let field = Field {
        name: name.to_owned(),
        label,
        selector: selector?,
        optional,
        any,
        all,
        sum,
        item: object.text("item", mistakes).map(str::to_owned),
        partial,
        sign_inside,
        shows_skipped,
        surroundings: patterns(&object, "surroundings", PatternKind::Surroundings, mistakes),
        list: patterns(&object, "list", PatternKind::List, mistakes),
        rows: patterns(&object, "rows", PatternKind::Row, mistakes),
        members: members(&object, mistakes),
        form: object.parsed("form", mistakes),
        test: test?,
        shown_amount,
    };
    mistakes.unless(!(any && all), &object.at, "a field has any or all, not both");
    let problem = "a sum needs at_least or at_most. To see each amount, use all";
    mistakes.unless(!sum || matches!(field.test, Test::Within(_)), &object.at("sum"), problem);
    let takes_item = |item: &String| sum && !field.selector.ends_in_html() && item.starts_with('/');
    let problem = "only a sum in JSON has this, as a pointer into a row such as /type";
    mistakes.unless(field.item.as_ref().is_none_or(takes_item), &object.at("item"), problem);
    mistakes.unless(!all || field.hole().is_none(), &object.at("all"), "a hole has one value, so use any");
    let needs_body = any || all || matches!(field.test, Test::Within(_) | Test::EqualsHole(_));
    let problem = "bounds, holes, any and all need a selector of JSON or HTML";
    mistakes.unless(!needs_body || field.selector.is_in_body(), &object.at("select"), problem);
    let is_text = field.selector.ends_in_html();
    let problem = "only an element or an attribute has these";
    mistakes.unless(is_text || object.get("surroundings").is_none(), &object.at("surroundings"), problem);
    let problem = "only an element or an attribute, or a field with a list, has these";
    mistakes.unless(
        is_text || field.needs_list() || object.get("rows").is_none(),
        &object.at("rows"),
        problem,
    );
    let problem =
        "only a field of HTML with all, sum or optional, and without partial, or JSON inside HTML, has this";
    mistakes.unless(field.needs_list() || object.get("list").is_none(), &object.at("list"), problem);
    let is_shown = matches!(field.test, Test::Show);
    mistakes.unless(
        is_shown || field.members.is_empty(),
        &object.at("members"),
        "only a shown field has these",
    );
    let is_one_text = is_shown && field.members.is_empty() && field.shown_amount.is_none();
    let problem = "only a shown field without members or amount has this";
    mistakes.unless(is_one_text || field.form.is_none(), &object.at("form"), problem);
    Some(field)
}

/// One text, or a list of them.
fn one_or_more<'j>(field: &Object<'j>, key: &str, mistakes: &mut Mistakes) -> Vec<&'j str> {
    match field.get(key) {
        Some(Json::String(only)) => vec![only.as_str()],
        _ => field.texts(key, mistakes).into_iter().map(|(_, spelling)| spelling).collect(),
    }
}

fn members(field: &Object, mistakes: &mut Mistakes) -> Vec<String> {
    let members = one_or_more(field, "members", mistakes);
    if let Some(other) = members.iter().find(|it| !it.starts_with('/') && **it != ANY_MEMBERS) {
        let problem = match other.strip_prefix(UNDECIDED) {
            Some(place) => format!(
                "{place} is undecided. If it can hold no token and the lender needs it, remove its ?. Otherwise \
                 select only the values that you need"
            ),
            None => "expected places such as /address/city or /*/memo, or \"any\"".to_owned(),
        };
        mistakes.add(&field.at("members"), problem);
    }
    members.into_iter().map(str::to_owned).collect()
}

/// One pattern, or a list of which one must fit.
fn patterns(field: &Object, key: &str, kind: PatternKind, mistakes: &mut Mistakes) -> Patterns {
    let spellings = one_or_more(field, key, mistakes);
    let patterns = match spellings.iter().any(|spelling| spelling.starts_with(UNDECIDED)) {
        true => {
            Err("a pattern is undecided. If every page that fits it means what the field says, remove its ?"
                .into())
        }
        false => Patterns::parse(kind, spellings).map_err(|error| error.to_string()),
    };
    mistakes.note(&field.at(key), patterns).unwrap_or_default()
}

fn selector(text: &str) -> Result<Selector, String> {
    if text.contains("{{") {
        return Err(
            "a selector can't have a hole. Select the value as a field that equals the hole".to_owned()
        );
    }
    let selector = Selector::stored(text).map_err(|error| format!("{error}"))?;
    let problem = match &selector.part {
        Part::Response => "the whole response would show the cookies that it sets; select body or a header",
        Part::Header(name) if name.starts_with("set-cookie") => "Set-Cookie holds the borrower's login",
        Part::RequestHeader(_) => {
            "the request's headers are the template's own. To see a hole, make it shown"
        }
        _ => return Ok(selector),
    };
    Err(problem.to_owned())
}

fn test(object: &Object, spelling: Option<Spelling>, mistakes: &mut Mistakes) -> Option<Test> {
    let is_bounded = ["at_least", "at_most"].into_iter().any(|key| object.get(key).is_some());
    if let Some(text) = object.scalar("equals", mistakes) {
        mistakes.unless(!is_bounded, &object.at, "a field has a bound or equals, not both");
        let hole = hole_name(&text).map(str::to_owned);
        let problem = "expected a constant, or one whole {{hole}}";
        mistakes.unless(hole.is_some() || !text.contains("{{"), &object.at("equals"), problem);
        return Some(hole.map_or(Test::Equals(text), Test::EqualsHole));
    }
    if !is_bounded {
        return Some(Test::Show);
    }
    let [at_least, at_most] =
        ["at_least", "at_most"].map(|key| object.parsed::<Amount>(key, mistakes).map(|it| it.to_string()));
    let bounds = Bounds::parse(spelling?, at_least.as_deref(), at_most.as_deref());
    let bounds = bounds.and_then(|bounds| bounds.check_length().and(bounds.check_typed()).map(|()| bounds));
    mistakes.note(&object.at, bounds).map(Test::Within)
}
