//! Drafts a `table`: what its author calls each value, and its period.

use blindnotary_shape::table::SETTLING_DAYS;
use blindnotary_template::{spell_day, spellings_in};
use jiff::civil::Date;
use serde_json::{Value, json};

use crate::{
    Error, Result, Sample, ends,
    interview::{Interview, shortened},
    spelling::Written,
    table_meaning::{Open, Pointed, open_mark},
    table_pages::{Column, Pages},
    table_rows,
    table_skeleton::{Skeleton, is_zero},
    table_spelling,
};

/// The roles that an author is asked for, each with the question's end.
const ASKED: [(&str, &str); 7] = [
    ("date", "the day by which the bank sorts a row into the period"),
    ("amount", "the amount (if money out has a column of its own, give this the other, and set table.debit)"),
    ("memo", "a row's description"),
    ("id", "what tells a row from all others"),
    ("balance", "the balance after a row"),
    ("account", "what names the account, on the page or in each row"),
    ("count", "the number of rows on all pages together"),
];
const UNASKED: [&str; 6] = ["debit", "direction", "has_more", "opening", "closing", "status"];
pub const NONE: &str = "none";

/// How many days further back than its author a lender may ask. A bank that keeps less may not say so.
const SPARE_DAYS: i32 = 7;
/// How many days ago a day must be, for it to have ended everywhere.
const ENDED_DAYS: i32 = 2;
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

/// Each column that has a role, with that role.
pub type Roles<'p> = Vec<(&'p Column, &'static str)>;

/// The request's `table`. It is worthless while the `interview` has a question.
pub fn draft(interview: &mut Interview, samples: &[Sample], content_type: &str) -> Result<Value> {
    let (pages, mut table) = Pages::read(interview, samples, content_type)?;
    let roles = roles(interview, &pages)?;
    let column = |role: &str| roles.iter().find(|it| it.1 == role).map(|it| it.0.name.as_str());
    let pointed = Pointed::ask(interview)?;
    ending(interview, &mut table, column("count").or(column("opening")).is_some())?;
    if column("count").or(column("opening")).is_some() && table["partial"] != true {
        ask_about_filters(interview, &mut table)?;
    }
    if !interview.questions.is_empty() {
        return Ok(table);
    }

    let mut rows = table_rows::without_lines(interview, &mut table, &pages, &roles)?;
    if let Some(status) = column("status") {
        let keys = [("counted", "has the money moved"), ("uncounted", "has it not moved, or not yet")];
        table_rows::sort_words(interview, &mut table, (&rows, status), keys)?;
        let counted = table.get("counted").and_then(Value::as_array).cloned().unwrap_or_default();
        rows.retain(|row| counted.iter().any(|word| word == row.text(status)));
    }
    if let Some(direction) = column("direction") {
        let keys = [("debits", "did the money go out"), ("credits", "did it come in")];
        table_rows::sort_words(interview, &mut table, (&rows, direction), keys)?;
    }
    if !interview.questions.is_empty() {
        return Ok(table);
    }

    let texts = |wanted: &[&str]| {
        let of_column = |column: &Column| match column.is_of_row {
            true => {
                rows.iter().map(|row| row.text(&column.name).to_owned()).filter(|it| !it.is_empty()).collect()
            }
            false => column.texts.clone(),
        };
        Vec::from_iter(roles.iter().filter(|it| wanted.contains(&it.1)).flat_map(|it| of_column(it.0)))
    };
    let money = Vec::from_iter(roles.iter().filter(|it| ["amount", "debit"].contains(&it.1)));
    // Balances are no help: a partial table's check no row, and running ones don't check the oldest.
    if let Some((unseen, _)) = money.iter().find(|it| is_zero(&it.0.texts)) {
        return Err(Error(format!(
            "{} is zero in every sample, so nothing shows how it changes a row's amount. Add a customer who has such an \
             amount, or give it no role. A row that has one then gives no proof",
            unseen.name
        )));
    }
    let written = match (money.iter().any(|it| it.0.has_number), pages.is_csv) {
        (true, _) => Written::AsNumber,
        (_, true) => Written::ForPeople,
        _ => Written::ForPrograms,
    };
    let dates = texts(&["date"]);
    if dates.is_empty() {
        return Err(Error("a table needs a date that some payment has".to_owned()));
    }
    table["dates"] = table_spelling::dates(interview, &dates)?;
    let amounts = texts(&["amount", "debit", "balance", "opening", "closing"]);
    table["amounts"] = table_spelling::amounts(interview, &amounts, written)?;
    choose_account(interview, &mut table, !texts(&["account"]).is_empty());
    if let Some(id) = column("id").filter(|_| interview.has_pages) {
        ends::doubt_ids(interview, "table", &table_rows::by_customer(&pages, id))?;
    }

    let marks =
        roles.iter().map(|(column, role)| (column.name.clone(), mark(interview, role, &column.texts)));
    let open_marks = money.iter().enumerate().map(|(index, it)| (it.0.name.clone(), open_mark(index)));
    let marks = marks.chain(open_marks).collect();
    Skeleton::write(interview, &pages, marks, &mut table)?;
    if !interview.questions.is_empty() {
        return Ok(table);
    }
    let columns = money.iter().map(|it| it.1).collect();
    Open { table, columns, written, samples, content_type }.settle(interview, &pointed)
}

/// Makes a `table` partial, unless its author knows that it follows no filter. Balances miss rows that cancel each other.
fn ask_about_filters(interview: &mut Interview, table: &mut Value) -> Result<()> {
    let text = "Some banks remember a customer's filter, such as \"money in only\", and then list and count only what \
                passes it. Does this bank?";
    let choices = [
        ("maybe", "it does, or you don't know. The table is then partial"),
        ("never", "you have set each filter on its page, and this request still gave every row"),
    ];
    let name = key(interview, "filtered");
    let choices = choices.map(|(answer, meaning)| (answer.to_owned(), meaning.to_owned()));
    match interview.answer(name.clone(), text.to_owned(), choices.into()) {
        Some("maybe") => table["partial"] = true.into(),
        Some("never") | None => {}
        Some(_) => return Err(Error(format!("{name} must be maybe or never"))),
    }
    Ok(())
}

fn roles<'p>(interview: &mut Interview, pages: &'p Pages) -> Result<Roles<'p>> {
    let mut roles = Roles::new();
    let asked = ASKED.map(|(role, meaning)| (role, Some(meaning)));
    let cursor = interview.cursor.is_some().then_some(("cursor", Some("what asks for the next page")));
    for (role, meaning) in asked.into_iter().chain(cursor).chain(UNASKED.map(|role| (role, None))) {
        let name = key(interview, role);
        let none = (!["date", "cursor"].contains(&role)).then(|| (NONE.to_owned(), String::new()));
        let statuses =
            if role == "status" { table_rows::statuses(interview, pages, &roles) } else { Vec::new() };
        let answer = match meaning {
            Some(meaning) => {
                let is_of_row = !["account", "count", "cursor"].contains(&role);
                let columns =
                    pages.columns.iter().filter(|it| it.is_of_row == is_of_row || role == "account");
                let choices = columns.map(|it| {
                    (it.name.clone(), shortened(&it.texts[..it.texts.len().min(EXAMPLES)].join(", ")))
                });
                interview.answer(name, format!("Which value is {meaning}?"), choices.chain(none).collect())
            }
            None if !statuses.is_empty() && interview.questions.is_empty() => {
                let text =
                    "Which value says whether the money has moved, as opposed to being pending or declined?";
                interview.answer(name, text.to_owned(), statuses.into_iter().chain(none).collect())
            }
            None => interview.setting(&name),
        };
        for column in answer.filter(|&it| it != NONE).map_or(Ok(Vec::new()), |it| pages.columns_in(it))? {
            if let Some((_, other)) = roles.iter().find(|it| it.0.name == column.name) {
                return Err(Error(format!("{} can't be both table.{other} and table.{role}", column.name)));
            }
            roles.push((column, role));
        }
    }
    Ok(roles)
}

/// What the author calls the table's answer `name`.
pub fn key(interview: &Interview, name: &str) -> String {
    interview.full_name(&format!("table.{name}"))
}

/// Gives the `table` its keys for its period and its end. It `is_bounded` if it has a count or balances around its rows.
fn ending(interview: &mut Interview, table: &mut Value, is_bounded: bool) -> Result<()> {
    for (name, which) in [("from", "first"), ("to", "last")] {
        let text = format!("Which is the {which} day that this request asks for, as in 2026-12-31?");
        let none = vec![(NONE.to_owned(), "it names no period".to_owned())];
        let day = interview.answer(key(interview, name), text, none);
        day.filter(|&it| it != NONE).into_iter().for_each(|day| table[name] = day.into());
    }
    let text = "Only the bank's count of all rows, or its balances before and after them, can prove the list whole, since \
                a customer's setting may shorten it. If the page has such balances, set table.opening and table.closing";
    let partial = match is_bounded || !interview.questions.is_empty() {
        true => interview.setting(&key(interview, "partial")),
        false => {
            let choice = ("true".to_owned(), "every report says that the list may be partial".to_owned());
            interview.answer(key(interview, "partial"), text.to_owned(), vec![choice])
        }
    };
    match partial {
        Some("true") => table["partial"] = true.into(),
        Some(_) if !is_bounded && interview.questions.is_empty() => return Err(Error(text.to_owned())),
        _ => {}
    }
    if let Some(size) = interview.setting(&key(interview, "fewer_than")) {
        let size: usize = size.parse().map_err(|_| Error("fewer_than must be a number".to_owned()))?;
        table["fewer_than"] = size.into();
    }
    Ok(())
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
    let least = if own.get("pages").is_some() {
        SETTLING_DAYS
    } else if own["table"]["partial"] == true {
        0
    } else {
        ENDED_DAYS
    };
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
