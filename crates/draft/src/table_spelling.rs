//! How a bank spells a table's dates and amounts.

use std::collections::BTreeSet;

use blindnotary_shape::table::{Zone, clock, rounds_up};
use jiff::civil::Time;
use serde_json::{Value, json};

use crate::{
    Beside, Error, Result,
    interview::Interview,
    spelling::{self, Written},
    table::key,
};

/// The table's `dates`, for these `texts`.
pub fn dates(interview: &mut Interview, texts: &[String]) -> Result<Value> {
    let like = like(interview, ("dates", "31 December 2026"), spelling::dates(texts));
    let mut dates = json!({"type": "date", "like": like});
    if like.contains("Dec.") {
        dates["months"] = json!(spelling::PRESS_MONTHS);
    }
    if let Some(text) = unread(&dates, texts).first().filter(|_| !like.is_empty()) {
        return Err(Error(format!(
            "the date {text:?} isn't spelled like {like}. If its row is no payment, see table.status and table.no_payments"
        )));
    }
    crate::file::remove(&mut dates, "type");
    let is_number = like.contains("1798675200");
    let zones = Vec::from_iter(texts.iter().filter(|_| !is_number).filter_map(|it| Some(clock(it)?.1)));
    let mut is_utc = is_number || zones.contains(&Zone::Utc);
    if zones.contains(&Zone::Unnamed) {
        let choices =
            [("local", "the bank's own time"), ("utc", "UTC")].map(|it| (it.0.to_owned(), it.1.to_owned()));
        let text = "The dates have times with no zone. Which time are they in?".to_owned();
        match interview.answer(key(interview, "times"), text, choices.into()) {
            Some("utc") => (dates["times_in_utc"], is_utc) = (true.into(), true),
            Some("local") | None => {}
            Some(_) => return Err(Error("table.times must be local or utc".to_owned())),
        }
    }
    let text =
        "The dates are in UTC. In which zone do the bank's days begin? With summer time, give the summer's";
    let offset = match is_utc {
        true => interview.answer(
            key(interview, "utc_offset"),
            text.to_owned(),
            vec![("-04:00".to_owned(), "New York".to_owned())],
        ),
        false => interview.setting(&key(interview, "utc_offset")),
    };
    let is_midnight = |text: &String| match is_number {
        true => text
            .trim_matches(|c: char| !c.is_ascii_digit())
            .parse()
            .is_ok_and(|it: u64| it.is_multiple_of(86_400)),
        false => clock(text).is_some_and(|it| it.0 == Time::midnight()),
    };
    if is_utc && offset.is_some_and(|it| it.starts_with('-')) && texts.iter().all(is_midnight) {
        interview.doubt(
            Beside::of_rows("table.midnight".to_owned(), texts[0].clone(), Vec::new()),
            "each row gets the day before the one that is written, though every time is midnight and may be only a day",
            "set table.utc_offset=+00:00",
        )?;
    }
    offset.into_iter().for_each(|offset| dates["utc_offset"] = offset.into());
    Ok(dates)
}

/// The table's `amounts`, for these `texts`. If they are all whole numbers, the unit is still open.
pub fn amounts(interview: &mut Interview, texts: &[String], written: Written) -> Result<Value> {
    let (mut texts, blanks): (Vec<_>, Vec<_>) =
        texts.iter().cloned().partition(|it| it.contains(char::is_numeric));
    if texts.is_empty() {
        return Err(Error("a table needs an amount or a debit that some payment has".to_owned()));
    }
    // A spelling is guessed from the first, which must not be the one below zero.
    texts.sort_by_key(|it| (it.contains(['(', '-', '−']), it.matches(char::is_alphabetic).count()));
    let is_whole =
        |text: &String| text.trim_start_matches(['-', '+']).bytes().all(|byte| byte.is_ascii_digit());
    let likes = match written {
        _ if texts.iter().all(is_whole) => vec!["1234".to_owned()],
        Written::AsNumber => vec![format!("1234.{}*", &"567890"[..decimals(&texts)])],
        _ => spelling::amounts(&texts, written),
    };
    let like = like(interview, ("amounts", "1234.56"), likes);
    // That is how a bank which counts cents spells it, and the payments that are pointed at settle the unit.
    let mut amounts = json!({"like": if like == "123456" { "1234" } else { like.as_str() }});
    let others = unread(&json!({"type": "amount", "like": amounts["like"]}), &texts);
    let name = key(interview, "negative");
    let negative = match others.first().filter(|_| !like.is_empty() && written != Written::AsNumber) {
        Some(other) => {
            let text = format!(
                "The amount {other:?} isn't spelled like {like}. If that is the bank's way to write the other sign, how \
                 would it write 1234.56 so? If its row is no payment, see table.status and table.no_payments"
            );
            interview.answer(name, text, vec![(with_affixes(&like, other), String::new())])
        }
        None => interview.setting(&name),
    };
    negative.into_iter().for_each(|negative| amounts["negative"] = negative.into());
    let (name, blanks) = (key(interview, "blank"), Vec::from_iter(BTreeSet::from_iter(blanks)).join("|"));
    let blank = match blanks.chars().all(|c| c == '|' || spelling::is_dash(c)) {
        true => interview.setting(&name).or(Some(blanks.as_str()).filter(|it| !it.is_empty())),
        false => {
            let text =
                "Some cells have words where an amount should be. Which of them mean no amount?".to_owned();
            interview.answer(name, text, vec![(blanks.clone(), String::new())])
        }
    };
    blank.into_iter().for_each(|blank| amounts["blank"] = blank.split('|').collect());
    Ok(amounts)
}

/// The decimals that `numbers` of JSON have, apart from the errors of floating point. They drop their last zeros.
fn decimals(numbers: &[String]) -> usize {
    let fits = |number: &String, decimals: usize| {
        let fraction = number.split_once('.').map_or("", |it| it.1.trim_end_matches('0'));
        number.contains(['e', 'E'])
            || fraction.len() <= decimals
            || rounds_up(number, '.', decimals).is_some()
    };
    (2..6).find(|&decimals| numbers.iter().all(|it| fits(it, decimals))).unwrap_or(6)
}

/// The number of `like`, with the texts that stand around that of `other`.
fn with_affixes(like: &str, other: &str) -> String {
    let is_affix = |c: char| !c.is_ascii_digit();
    other.replacen(other.trim_matches(is_affix), like.trim_matches(is_affix), 1)
}

/// Those of `texts` that a `field` can't read.
fn unread<'t>(field: &Value, texts: &'t [String]) -> Vec<&'t String> {
    let read = spelling::fitting(field, false, texts);
    texts.iter().filter(|it| !read.contains(*it)).collect()
}

/// The only one of `likes`, or else the author's. It is empty while that is open.
fn like(interview: &mut Interview, (name, example): (&str, &str), likes: Vec<String>) -> String {
    let name = key(interview, name);
    match (interview.setting(&name), &likes[..]) {
        (None, [like]) => like.clone(),
        _ => {
            let choices = likes.iter().map(|like| (like.clone(), String::new())).collect();
            interview
                .answer(name, format!("How would the bank spell {example}?"), choices)
                .unwrap_or_default()
                .to_owned()
        }
    }
}
