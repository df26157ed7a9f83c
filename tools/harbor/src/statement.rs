//! A customer's statement in the API: 100 rows, 20 to a page, of which every tenth is a salary of 2,500.

use std::collections::HashMap;

use serde_json::{Value, json};

use crate::Login;

const ROWS: usize = 100;
const ROWS_PER_PAGE: usize = 20;
/// How a cursor starts. It needs escaping in a URL, as Base64 does.
const CURSOR: &str = "row+/";

/// The page that `query` names by its number in `page`, from 1, or by a cursor in `after`. A page beyond the last has
/// no rows, or with `beyond=404` doesn't exist.
pub(crate) fn page(login: &Login, query: &str) -> Option<Value> {
    let query: HashMap<String, String> = serde_urlencoded::from_str(query).ok()?;
    let start: usize = match (query.get("after"), query.get("page")) {
        (Some(cursor), _) => cursor.strip_prefix(CURSOR)?.parse().ok()?,
        (_, Some(page)) => page.parse::<usize>().ok()?.checked_sub(1)?.checked_mul(ROWS_PER_PAGE)?,
        _ => 0,
    };
    if start >= ROWS && query.get("beyond").is_some_and(|it| it == "404") {
        return None;
    }
    let rows = login.transactions().enumerate().take(ROWS).skip(start).take(ROWS_PER_PAGE).map(|(index, it)| {
        let (code, amount, memo) = match index % 10 {
            9 => ("SALARY", "2500.00", "Driftwood Boats"),
            _ => ("CARD", it.amount.as_str(), it.payee),
        };
        json!({ "id": format!("t{index:04}"), "on": it.date, "code": code, "amount": amount, "memo": memo })
    });
    let next = (start < ROWS - ROWS_PER_PAGE).then(|| format!("{CURSOR}{}", start + ROWS_PER_PAGE));
    let rows = Vec::from_iter(rows);
    Some(
        json!({ "customer": login.customer, "name": login.name, "currency": "USD", "rows": rows, "next": next }),
    )
}
