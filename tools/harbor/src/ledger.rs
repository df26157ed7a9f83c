//! An account's transactions by day, as JSON in pages, as CSV, and as monthly statements.

use std::collections::HashMap;
use std::fmt::Write;

use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use time::{Date, Month, OffsetDateTime};

use crate::Login;
use crate::account::{PAYEES, money};
use crate::message::{JSON, Page};

const ROWS_PER_PAGE: usize = 100;
const MOST_DAYS: i64 = 1000;
const MONTHS: usize = 14;
/// How a cursor starts. It needs escaping in a URL, as Base64 does.
const CURSOR: &str = "tx+/";

struct Row {
    id: String,
    day: Date,
    memo: &'static str,
    cents: i64,
    balance: i64,
}

/// The answer for a `path` under `/api/`, if there is such a page.
pub(crate) fn answer(path: &str, query: &str, login: &Login) -> Option<Page> {
    let query: HashMap<String, String> = serde_urlencoded::from_str(query).ok()?;
    let account = query.get("account").unwrap_or(&login.number);
    if !account.starts_with(&login.number) {
        return Some(Page::new(403, "Forbidden", JSON, r#"{"error":"This isn't your account."}"#));
    }
    let period = || {
        let [from, to] = ["from", "to"].map(|key| day(query.get(key)?));
        from.zip(to).filter(|(from, to)| (0..MOST_DAYS).contains(&(*to - *from).whole_days()))
    };
    let (media_type, body) = match path {
        "/api/me" => (JSON, json!({ "name": login.name }).to_string()),
        "/api/statements" => {
            // His account is too new to have any.
            let months = if login.name == "Dev Desai" { 0 } else { MONTHS };
            let row = |months_ago| json!({ "id": statement_id(login, months_ago), "kind": "Monthly" });
            (
                JSON,
                json!({ "name": login.name, "statements": Vec::from_iter((1..=months).map(row)) })
                    .to_string(),
            )
        }
        _ if let Some(id) = path.strip_prefix("/api/statements/") => {
            let id = id.strip_suffix(".pdf").unwrap_or(id);
            ("application/pdf", pdf(login, account, (1..=MONTHS).find(|&it| statement_id(login, it) == id)?)?)
        }
        "/api/transactions" => (JSON, page(account, &rows(login, account, period()?), &query)?.to_string()),
        "/api/transactions.csv" => ("text/csv", csv(&rows(login, account, period()?))),
        "/api/statement.pdf" => {
            ("application/pdf", pdf(login, account, query.get("months_ago")?.parse().ok()?)?)
        }
        _ => return None,
    };
    Some(Page::private(media_type, body.into()))
}

/// The id under which a statement is listed.
pub fn statement_id(login: &Login, months_ago: usize) -> String {
    hex::encode(&Sha256::digest(format!("{} {months_ago}", login.number))[..16])
}

fn day(text: &str) -> Option<Date> {
    let parts = Vec::from_iter(text.split(['-', '/']));
    let ((&[year, month, day], false) | (&[month, day, year], true)) = (&parts[..], text.contains('/'))
    else {
        return None;
    };
    let month = Month::try_from(month.parse::<u8>().ok()?).ok()?;
    Date::from_calendar_date(year.parse().ok()?, month, day.parse().ok()?).ok()
}

/// Newest first. Ann has 20 a day, and everybody else 3. Each day's deposit leads to a balance that only its date decides.
fn rows(login: &Login, account: &str, (from, to): (Date, Date)) -> Vec<Row> {
    let draw = |day: i32, index: usize| {
        let hash = Sha256::digest(format!("{account} {day} {index}"));
        i64::from(u32::from_be_bytes(hash.as_chunks().0[0]))
    };
    let closing = |day: i32| 1_000_000 + draw(day, usize::MAX) % 2_000;
    let per_day = if login.name == "Ann Archer" { 20 } else { 3 };
    let mut rows = Vec::new();
    for number in (from.to_julian_day()..=to.to_julian_day()).rev() {
        let day = Date::from_julian_day(number).expect("it lies between two days");
        let mut balance = closing(number);
        for index in 0..per_day {
            let (memo, cents) = match (index, draw(number, index)) {
                _ if index + 1 == per_day => ("Driftwood Boats, Inc. PAYROLL", balance - closing(number - 1)),
                (0, _) if number % 45 == 0 => ("NSF RETURNED ITEM FEE", -3_500),
                // An author of a template points at these two.
                (0, _) if number % 5 == 1 => ("Harbor Parking", -2_500),
                (1, _) if number % 5 == 1 => ("Cashback", 425),
                (_, drawn) => (PAYEES[drawn as usize % PAYEES.len()], -1_000 - drawn % 5_000),
            };
            rows.push(Row {
                id: format!("T{:04}{number}{index:02}", draw(0, 0) % 10_000),
                day,
                memo,
                cents,
                balance,
            });
            balance -= cents;
        }
    }
    rows
}

/// The page with the number in `page`, from 1, or after the cursor in `after`. One beyond the last has no rows. With
/// `beyond=404` it doesn't exist, and with `beyond=last` it is the last again.
fn page(account: &str, rows: &[Row], query: &HashMap<String, String>) -> Option<Value> {
    let mut start: usize = match (query.get("after"), query.get("page")) {
        (Some(cursor), _) => 1 + rows.iter().position(|row| Some(&*row.id) == cursor.strip_prefix(CURSOR))?,
        (_, Some(page)) => page.parse::<usize>().ok()?.checked_sub(1)?.checked_mul(ROWS_PER_PAGE)?,
        _ => 0,
    };
    match query.get("beyond").filter(|_| start >= rows.len()).map(String::as_str) {
        Some("404") => return None,
        Some("last") => start = (rows.len() - 1) / ROWS_PER_PAGE * ROWS_PER_PAGE,
        _ => {}
    }
    let own = Vec::from_iter(rows.iter().skip(start).take(ROWS_PER_PAGE));
    let next = own.last().filter(|_| start + own.len() < rows.len()).map(|row| format!("{CURSOR}{}", row.id));
    let results = Vec::from_iter(own.iter().map(|row| {
        json!({"ref": row.id, "posted": row.day.to_string(), "status": "POSTED", "memo": row.memo,
            "amount": money(row.cents), "balance": money(row.balance)})
    }));
    Some(
        json!({ "account": account, "currency": "USD", "count": rows.len(), "next": next, "results": results }),
    )
}

fn csv(rows: &[Row]) -> String {
    let mut file = "Date,Description,Debit,Credit,Balance\r\n".to_owned();
    for Row { day, memo, cents, balance, .. } in rows {
        let [debit, credit] = [-cents, *cents].map(|it| if it > 0 { money(it) } else { String::new() });
        let day = format!("{:02}/{:02}/{}", u8::from(day.month()), day.day(), day.year());
        _ = write!(file, "{day},\"{memo}\",{debit},{credit},{}\r\n", money(*balance));
    }
    file
}

/// The statement of a month that has ended, from 1 for the last one.
fn pdf(login: &Login, account: &str, months_ago: usize) -> Option<String> {
    let end_before = |day: &Date| day.replace_day(1).ok()?.previous_day();
    let mut ends = std::iter::successors(Some(OffsetDateTime::now_utc().date()), end_before);
    let to = ends.nth(months_ago).filter(|_| (1..=MONTHS).contains(&months_ago))?;
    let from = to.replace_day(1).ok()?;
    let heading = format!("{}, account {account}, {from} to {to}", login.name.replace(['(', ')'], ""));
    let rows = rows(login, account, (from, to));
    let lines = rows.iter().map(|row| format!("{} {} {}", row.day, row.memo, money(row.cents)));
    let text = String::from_iter([heading].into_iter().chain(lines).map(|line| format!("({line}) '\n")));
    let height = 12 * rows.len() + 100;
    let content = format!("BT /F 10 Tf 12 TL 40 {} Td\n{text}ET", height - 30);
    Some(format!(
        "%PDF-1.4\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj\n\
         3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 612 {height}]/Contents 4 0 R\
         /Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>>endobj\n\
         4 0 obj<</Length {}>>stream\n{content}\nendstream endobj\ntrailer<</Root 1 0 R>>\n%%EOF\n",
        content.len()
    ))
}
