//! Drafts a `table`: what its author calls each value, and how the bank spells dates and amounts.

use blindnotary_shape::table::SETTLING_DAYS;
use blindnotary_template::{spell_day, spellings_in};
use jiff::civil::Date;
use serde_json::{Value, json};

use crate::{
    Error, Result, Sample,
    interview::{Interview, shortened},
    spelling::{self, Written},
    table_pages::{Pages, Skeleton},
};

/// The roles that an author is asked for, each with the question's end.
const ASKED: [(&str, &str); 7] = [
    ("date", "the day by which the bank sorts a row into the period"),
    (
        "amount",
        "the money that came in, or below zero went out (for money out that is above zero, set table.debit)",
    ),
    ("memo", "a row's description"),
    ("id", "what tells a row from all others"),
    ("balance", "the balance after a row"),
    ("account", "what names the account, on the page or in each row"),
    ("count", "the number of rows on all pages together"),
];
const UNASKED: [&str; 5] = ["debit", "direction", "has_more", "opening", "closing"];
const NONE: &str = "none";

/// How many days further back than its author a lender may ask. A bank that keeps less may not say so.
const SPARE_DAYS: i32 = 7;
/// How many of a column's texts a question shows.
const EXAMPLES: usize = 3;

/// A table that stands in for a document until its pages have been seen.
pub fn stand_in(request: &Value) -> Value {
    let row = json!({"id": "{id}", "date": "{date}", "amount": "{amount}"});
    let mut page = json!({"of": "{account}", "rows": [row]});
    request["pages"]["cursor"]
        .as_str()
        .into_iter()
        .for_each(|name| page["next"] = format!("{{{name}}}").into());
    json!({"json": page, "dates": {"like": "2026-12-31"}, "amounts": {"like": "1234"}, "partial": true})
}

/// The request's `table`. It is worthless while the `interview` has a question.
pub fn draft(interview: &mut Interview, samples: &[Sample], content_type: &str) -> Result<Value> {
    let (pages, mut table) = Pages::read(interview, samples, content_type)?;
    let mut roles = Vec::new();
    let asked = ASKED.map(|(role, meaning)| (role, Some(meaning)));
    let cursor = interview.cursor.is_some().then_some(("cursor", Some("what asks for the next page")));
    for (role, meaning) in asked.into_iter().chain(cursor).chain(UNASKED.map(|role| (role, None))) {
        let name = key(interview, role);
        let answer = match meaning {
            Some(meaning) => {
                let is_of_row = !["account", "count", "cursor"].contains(&role);
                let columns =
                    pages.columns.iter().filter(|it| it.is_of_row == is_of_row || role == "account");
                let choices = columns.map(|it| {
                    (it.name.clone(), shortened(&it.texts[..it.texts.len().min(EXAMPLES)].join(", ")))
                });
                let none = (!["date", "cursor"].contains(&role)).then(|| (NONE.to_owned(), String::new()));
                interview.answer(name, format!("Which value is {meaning}?"), choices.chain(none).collect())
            }
            None => interview.setting(&name),
        };
        for name in answer.filter(|&it| it != NONE).into_iter().flat_map(|it| it.split('+')) {
            roles.push((pages.column(name)?, role));
        }
    }
    let end = ending(interview, roles.iter().any(|it| ["count", "cursor"].contains(&it.1)))?;
    if !interview.questions.is_empty() {
        return Ok(table);
    }

    let texts = |wanted: &[&str]| {
        let columns = roles.iter().filter(|it| wanted.contains(&it.1));
        Vec::from_iter(columns.flat_map(|it| it.0.texts.iter().cloned()))
    };
    let is_number =
        roles.iter().any(|(column, role)| ["amount", "debit"].contains(role) && column.has_number);
    let written = match (is_number, pages.is_csv) {
        (true, _) => Written::AsNumber,
        (_, true) => Written::ForPeople,
        _ => Written::ForPrograms,
    };
    let mut amounts = texts(&["amount", "debit", "balance", "opening", "closing"]);
    // A spelling is guessed from the first, which must not be the one below zero.
    amounts.sort_by_key(|it| it.contains(['(', '-']));
    let dates = texts(&["date"]);
    if amounts.is_empty() || dates.is_empty() {
        return Err(Error("a table needs a date, and an amount or a debit, that some row has".to_owned()));
    }
    table["dates"] = like(interview, ("dates", "31 December 2026"), spelling::dates(&dates));
    table["amounts"] = like(interview, ("amounts", "1234.56"), spelling::amounts(&amounts, written));
    if let Some(negative) = interview.setting(&key(interview, "negative")) {
        table["amounts"]["negative"] = negative.into();
    }
    for name in ["debits", "credits"] {
        if let Some(words) = interview.setting(&key(interview, name)) {
            table[name] = words.split('|').collect();
        }
    }
    end.into_iter().for_each(|(key, value)| table[key] = value);
    choose_account(interview, &mut table, !texts(&["account"]).is_empty());

    let marks =
        roles.iter().map(|(column, role)| (column.name.clone(), mark(interview, role, &column.texts)));
    let marks = marks.collect();
    table[if pages.is_csv { "csv" } else { "json" }] =
        Skeleton { interview, pages: &pages, marks }.write()?;
    Ok(table)
}

fn key(interview: &Interview, name: &str) -> String {
    interview.full_name(&format!("table.{name}"))
}

/// The table's keys for its period and its end.
fn ending(interview: &mut Interview, has_end: bool) -> Result<Vec<(&'static str, Value)>> {
    let mut keys = Vec::new();
    let is_partial = interview.setting(&key(interview, "partial")) == Some("true");
    keys.extend(is_partial.then(|| ("partial", true.into())));
    for (name, which) in [("from", "first"), ("to", "last")] {
        let text = format!("Which is the {which} day that this request asks for, as in 2026-12-31?");
        let none = vec![(NONE.to_owned(), "it names no period".to_owned())];
        let day = interview.answer(key(interview, name), text, none);
        keys.extend(day.filter(|&it| it != NONE).map(|day| (name, day.into())));
    }
    if !has_end && !is_partial && !interview.has_pages && interview.questions.is_empty() {
        let text = "How many rows does the bank give at most? A list with fewer counts as whole. If you don't know, \
                    or a customer can lower it, set table.partial=true";
        if let Some(size) = interview.answer(key(interview, "fewer_than"), text.to_owned(), Vec::new()) {
            let size: usize = size.parse().map_err(|_| Error("fewer_than must be a number".to_owned()))?;
            keys.push(("fewer_than", size.into()));
        }
    }
    Ok(keys)
}

/// Says which hole chooses the account. Only pages that don't name theirs need the author's word.
fn choose_account(interview: &mut Interview, table: &mut Value, is_named: bool) {
    let sent = format!("{} {}", interview.declared["url"], interview.declared["body"]);
    let holes = sent.split("{{").skip(1).filter_map(|it| Some(it.split_once("}}")?.0));
    let is_period = |name: &str| ["from", "to"].iter().any(|key| table[key] == format!("{{{{{name}}}}}"));
    let holes = Vec::from_iter(holes.filter(|&it| it != "page" && !is_period(it)));
    if holes.is_empty() && (is_named || !interview.has_pages) {
        return;
    }
    let choices = holes.iter().map(|it| (it.to_string(), "this hole".to_owned()));
    let choices =
        choices.chain([("login".to_owned(), "a login has only this one list".to_owned())]).collect();
    let text =
        "What chooses the account? A hole that could filter the rows must be a constant instead".to_owned();
    table["account"] = match interview.answer(key(interview, "chosen_by"), text, choices) {
        Some("login") | None => "login".into(),
        Some(hole) => format!("{{{{{hole}}}}}").into(),
    };
}

fn like(interview: &mut Interview, (name, example): (&str, &str), likes: Vec<String>) -> Value {
    let name = key(interview, name);
    let like = match (interview.setting(&name), &likes[..]) {
        (None, [like]) => like,
        _ => {
            let choices = likes.iter().map(|like| (like.clone(), String::new())).collect();
            interview
                .answer(name, format!("How would the bank spell {example}?"), choices)
                .unwrap_or_default()
        }
    };
    match like.contains("Dec.") {
        true => json!({"like": like, "months": spelling::PRESS_MONTHS}),
        false => json!({"like": like}),
    }
}

/// What a skeleton has for a `role` with these `texts`. A cursor may stand in the next page's address.
fn mark(interview: &Interview, role: &str, texts: &[String]) -> String {
    let Some(cursor) = interview.cursor.as_ref().filter(|_| role == "cursor") else {
        return format!("{{{role}}}");
    };
    let later = interview.declared["pages"]["url"].as_str().unwrap_or_default();
    let before = later.split_once(&format!("={{{{{cursor}}}}}")).map(|it| it.0);
    match before
        .and_then(|it| it.rsplit(['?', '&']).next())
        .filter(|_| texts.iter().any(|it| it.contains('?')))
    {
        Some(parameter) => format!("?{parameter}={{{cursor}}}"),
        None => format!("{{{cursor}}}"),
    }
}

/// Makes the days of the period of `request` inputs. A day that the request lacks stays, and the template is refused.
pub fn open_period(file: &mut Value, request: usize, today: Date) {
    let own = &file["requests"][request];
    let days = ["from", "to"].map(|key| own["table"][key].as_str()?.parse::<Date>().ok());
    let [Some(from), Some(to)] = days else { return };
    let least = if own.get("pages").is_some() { SETTLING_DAYS } else { 0 };
    let days_ago = [least, (today - from).get_days() + SPARE_DAYS];
    let [from, to] = [from, to].map(|it| it.to_string());
    let likes = spellings_in(own, &[&from, &to]);
    // The fifth of May doesn't tell which comes first, and one day doesn't tell which place is the period's start.
    let ([like], false) = (&likes[..], from == to) else { return };
    for (key, name, day) in [("from", "since", from), ("to", "until", to)] {
        if !file["values"].get(name).map_or(file["inputs"].get(name).is_none(), |it| *it == day) {
            continue;
        }
        let (own, place) = (&mut file["requests"][request], format!("{{{{{name}}}}}"));
        for part in ["/url", "/body", "/pages/url", "/pages/body"] {
            if let Some(Value::String(text)) = own.pointer_mut(part) {
                *text = text.replace(&spell_day(&day, like), &place);
            }
        }
        own["table"][key] = place.into();
        let label = if key == "from" { "Transactions from" } else { "Transactions until" };
        file["inputs"][name] = json!({"type": "date", "days_ago": days_ago, "label": label});
        if like != "2026-12-31" {
            file["inputs"][name]["like"] = like.as_str().into();
        }
        file["values"][name] = day.into();
    }
}
