//! Each way in which pages may depart from their template, in words that a borrower and a lender share.

use blindnotary_error::{Change, Standing};
use blindnotary_template::{
    Amendment, Template, amendment,
    shape::{
        NewName, Reach, Shape,
        outline::{self, Placed},
    },
};
use blindnotary_trust::SecretKey;

use crate::{
    error::{Kind, Result},
    view::in_quotes,
};

/// The most characters of an outline's own text that a sentence quotes at once.
const MOST_QUOTED: usize = 80;

const NEEDS_TEMPLATE: &str = "It could change which value a field has or which rows count, or hide a row of a list that \
    must be whole. So it needs a new template and a new proof.";

/// Accepts changes of `template`'s pages. It fails on one that `key` may not accept.
pub fn amend(template: &Template, names: &[NewName], key: &SecretKey) -> Result<Amendment> {
    let is_author = template.check_signature(&[key.public()]).is_ok();
    for name in names {
        let change = describe_change(template, name)?;
        let problem = format_args!("{} {}", change.sentence, change.cautions.join(" "));
        let is_open =
            change.standing == Standing::Open || is_author && change.standing == Standing::NeedsAuthor;
        Kind::Usage.unless(is_open, problem)?;
    }
    Ok(Amendment::sign(template, names.iter().cloned(), key))
}

/// The change that an amendment lists under this name. It is accepted, unless the verifier heeds no amendment of it.
pub fn describe_amended(template: &Template, name: &NewName) -> Result<Change> {
    let change = describe_change(template, name)?;
    Ok(if change.standing == Standing::NeedsTemplate {
        change
    } else {
        Change { standing: Standing::Accepted, ..change }
    })
}

/// The change that an amendment lists under this name, as if none covered it yet. It fails if no page could have it.
pub fn describe_change(template: &Template, name: &NewName) -> Result<Change> {
    let shape =
        template.shape().ok_or_else(|| Kind::Usage.error("this template is too old to be amended"))?;
    if amendment::server_of(template, name).is_some() {
        return Ok(change(template, name, None));
    }
    let changed = shape
        .ignoring(&[name.clone()].into())
        .or_else(|error| shape.ignoring(&[amendment::example_of(name)].into()).map_err(|_| error))
        .map_err(|error| Kind::Usage.error(error))?;
    Ok(change(template, name, changed.edits().next()))
}

/// Describes the change `name`, which is this `edit` if it is one.
pub(crate) fn change(template: &Template, name: &NewName, edit: Option<&Placed>) -> Change {
    let shape = template.shape().expect("only a shape has changes");
    let told = match (edit, amendment::server_of(template, name)) {
        (Some(edit), _) => of_edit(edit),
        (None, Some(request)) => Change {
            sentence: format!("is from a server of {} whose key the template lacks", request.host()),
            new: name.name.clone(),
            cautions: vec![
                "The bank may have renewed its certificate, or this may be its sandbox. Only the template's author \
                 can add a key, with `template amend --probe`."
                    .to_owned(),
            ],
            standing: Standing::NeedsProbe,
            ..Change::default()
        },
        (None, None) => {
            let mut told = of_name(shape, name);
            let (standing, caution) = match shape.reach(name) {
                Reach::Beside => (Standing::Open, None),
                Reach::Meaning => (
                    Standing::NeedsAuthor,
                    Some("It may say what an amount is, so only the key that signed the template can accept it."),
                ),
                Reach::Rows => (Standing::NeedsTemplate, Some(NEEDS_TEMPLATE)),
            };
            told.cautions.extend(caution.map(str::to_owned));
            Change { standing, ..told }
        }
    };
    let page =
        name.place.strip_prefix("/requests/").and_then(|it| it.split('/').next()?.parse::<usize>().ok());
    let subject = match page.filter(|_| template.requests().len() > 1) {
        Some(index) => format!("Page {}", index + 1),
        None => "The page".to_owned(),
    };
    Change {
        id: amendment::id_of(name),
        place: name.place.clone(),
        name: name.name.clone(),
        sentence: format!("{subject} {}.", told.sentence),
        ..told
    }
}

/// An edit of an outline. Its sentence lacks the subject, which is the page.
pub(super) fn of_edit(placed: &Placed) -> Change {
    let Placed { edit, old, words, old_words, before, after, is_amendable, .. } = placed.clone();
    let what = match (&edit.change, words.is_empty()) {
        (outline::Change::Add(_), false) => format!("adds {}", in_quotes(&words)),
        (outline::Change::Add(_), true) => "adds markup that has no text".to_owned(),
        (outline::Change::Omit(_), _) if old_words.is_empty() => "lacks markup that has no text".to_owned(),
        (outline::Change::Omit(_), _) => format!("lacks {}", briefly(&old_words)),
        (outline::Change::Swap(_), false) => {
            format!("has {} in place of {}", in_quotes(&words), briefly(&old_words))
        }
        (outline::Change::Swap(_), true) => "has a tag with other attributes".to_owned(),
    };
    let place = match (before.is_empty(), after.is_empty()) {
        (false, _) => format!(" after {}", briefly(&before)),
        (true, false) => format!(" before {}", briefly(&after)),
        (true, true) => String::new(),
    };
    let row = match (edit.in_taken_row, placed.is_in_counted_row) {
        (true, _) if placed.is_between_rows => ", between any rows, and the rows after it count",
        (false, _) if placed.is_between_rows => ", between any rows, and no row after it counts",
        (true, _) => ", in a row that counts",
        (false, true) => ", in a row that doesn't count",
        (false, false) => "",
    };
    let new = edit.change.markup();
    let cautions = [
        (
            placed.may_be_heading && is_amendable,
            "It may be the heading of an amount that counts, so only the key that signed the template can accept it.",
        ),
        (
            edit.in_taken_row && !placed.is_between_rows,
            "The row that has this gave the proof a value, so it may change what that means.",
        ),
        (new.contains(amendment::DIGITS), "Each {digits} may be any number, so assume the worst."),
        (new.contains("{token "), "Each {token} may be any letters and digits."),
        (!is_amendable, NEEDS_TEMPLATE),
    ];
    let markup = Vec::from_iter([old.as_str(), new].into_iter().filter(|it| it.contains('<'))).join(" → ");
    Change {
        sentence: format!("{what}{place}{row}"),
        before,
        old: old_words,
        new: words,
        after,
        markup,
        cautions: cautions.into_iter().filter(|it| it.0).map(|it| it.1.to_owned()).collect(),
        standing: match (is_amendable, placed.may_be_heading) {
            (false, _) => Standing::NeedsTemplate,
            (true, true) => Standing::NeedsAuthor,
            (true, false) => Standing::Open,
        },
        ..Change::default()
    }
}

fn briefly(text: &str) -> String {
    let end = text.char_indices().nth(MOST_QUOTED);
    in_quotes(&end.map_or_else(|| text.to_owned(), |(end, _)| format!("{}…", &text[..end])))
}

/// A change that is no edit and no server's key. Its sentence lacks the subject, which is the page.
pub(super) fn of_name(shape: &Shape, new: &NewName) -> Change {
    let steps = Vec::from_iter(new.place.split('/').skip(1));
    let name = in_quotes(&new.name);
    let (sentence, caution) = match (&steps[..], new.change().filter(|_| shape.is_closed())) {
        (["requests", _, "json", path @ ..], Some((key, sort))) => return of_json(path, key, sort),
        (["requests", _, "table", _, path @ ..], Some((key, sort))) => {
            let caution = "Check that it changes no row's meaning, and tells of no missing rows.";
            return Change { cautions: vec![caution.to_owned()], ..of_json(path, key, sort) };
        }
        (["requests", _, "head"], _) => (
            format!("comes with a new header, {name}"),
            "Its value stays hidden. If it is a cache's, an old page could pass for a fresh one.",
        ),
        (["requests", _, "head", _], _) => {
            (format!("is in the language {name}"), "Another language may come with another currency.")
        }
        _ => (
            format!("has {name} at {}, where the template doesn't know it", crate::escape(&new.place)),
            "Check on a real page that it changes no field's meaning.",
        ),
    };
    Change { sentence, new: new.name.clone(), cautions: vec![caution.to_owned()], ..Change::default() }
}

/// A change of closed JSON: at this `path` of the skeleton, or under a new `key` there, is a value of this `sort`.
fn of_json(path: &[&str], key: Option<&str>, sort: &str) -> Change {
    let is_key = |step: &&&str| !step.starts_with('{') && step.parse::<usize>().is_err();
    let keys = path.iter().filter(is_key).map(|step| step.replace("~1", "/").replace("~0", "~"));
    let keys = Vec::from_iter(keys).join(" › ");
    let (value, caution) = match sort {
        "{value}" => ("a text or a number", Some("That value stays hidden, and may be any.")),
        "{skip}" => {
            ("a list or a group of values", Some("All of that stays hidden, and may be a debt or a hold."))
        }
        "[]" => ("an empty list", None),
        "{absent}" => ("nothing", Some("The bank may have failed to load it.")),
        literal => (literal, None),
    };
    let under = if keys.is_empty() { "at its top".to_owned() } else { format!("under {}", in_quotes(&keys)) };
    let sentence = match (key, sort) {
        (Some(key), _) => format!("has a new entry {under}: {}, which is {value}", in_quotes(key)),
        (None, "{absent}") => format!("lacks {}", in_quotes(&keys)),
        (None, _) => format!("has {value} {under}, where the template expects something else"),
    };
    Change {
        sentence,
        new: key.map_or_else(|| value.to_owned(), |key| format!("{key}: {value}")),
        before: if keys.is_empty() { keys } else { keys + " ›" },
        cautions: caution.into_iter().map(str::to_owned).collect(),
        ..Change::default()
    }
}
