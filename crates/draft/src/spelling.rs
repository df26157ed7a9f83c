//! Finding a field's `like` from the values that the pages have. Where they leave a doubt, the author is asked.

use std::collections::BTreeSet;

use blindnotary_shape::{Page, Shape, Value as Found, decimal};
use iso_currency::{Currency, IntoEnumIterator};
use serde_json::{Value, json};

use crate::{Error, Kind, Pointer, Result, interview::Interview};

/// The months as newspapers shorten them, and as Django does by default.
pub const PRESS_MONTHS: [&str; 12] =
    ["Jan.", "Feb.", "March", "April", "May", "June", "July", "Aug.", "Sept.", "Oct.", "Nov.", "Dec."];
/// The bytes of an id, unless its field says otherwise, and the most that it may say.
const USUAL_ID: usize = 48;
const LONGEST_ID: usize = 256;
/// How many values are tried against each spelling.
const MAX_TRIED: usize = 200;

/// Who a page's values are written for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Written {
    /// A number of JSON.
    AsNumber,
    /// A string of JSON.
    ForPrograms,
    ForPeople,
}

/// Tells the field of `pointer` how it is spelled. The first of `values` is the one that was pointed at.
pub fn describe(
    interview: &mut Interview,
    pointer: &Pointer,
    values: &[String],
    written: Written,
) -> Result<()> {
    settle_like(interview, pointer, values, written)?;
    let [like, negative] = ["like", "negative"]
        .map(|key| interview.fields[&pointer.name][key].as_str().and_then(outline_of_amount));
    if pointer.text.contains(is_dash) || negative != like && negative == outline_of_amount(&pointer.text) {
        interview.below_zero.insert(pointer.name.clone());
    }
    Ok(())
}

fn settle_like(
    interview: &mut Interview,
    pointer: &Pointer,
    values: &[String],
    written: Written,
) -> Result<()> {
    if pointer.kind == Kind::Word {
        interview.words.insert(pointer.name.clone(), values.iter().cloned().collect());
    }
    let field = &mut interview.fields[&pointer.name];
    if pointer.kind == Kind::Id
        && field.get("longest").is_none()
        && let Some(longest) = longest(&values[0], USUAL_ID)
    {
        field["longest"] = longest.into();
    }
    let (likes, question) = match pointer.kind {
        _ if field.get("like").is_some() => return Ok(()),
        Kind::Amount => {
            (amounts(values, written), "1234.56? If it counts cents, say 1234 and give bounds in cents")
        }
        Kind::Date => (dates(values), "31 December 2026? Write * for a time or a weekday"),
        _ => return Ok(()),
    };
    let mut text = format!("How would {} spell {question}.", pointer.name);
    let signs = parts(&values[0]).map(|(prefix, _, suffix)| possible_signs(&format!("{prefix} {suffix}")));
    let signs = signs.filter(|_| pointer.kind == Kind::Amount).unwrap_or_default();
    let meaning = |like: &String| match read(json!({"type": "amount", "like": like}), &values[..1])[..] {
        [Some((Found::Amount(units), decimals))] => format!("{} is {}", values[0], decimal(units, decimals)),
        _ => String::new(),
    };
    let mut choices = Vec::from_iter(likes.iter().map(|like| (like.clone(), meaning(like))));
    match &likes[..] {
        [like] if signs.is_empty() => {
            field["like"] = like.as_str().into();
            if like.contains("Dec.") && field.get("months").is_none() {
                field["months"] = json!(PRESS_MONTHS);
            }
            return Ok(());
        }
        [like] => return settle_sign(interview, pointer, (like, &signs), values),
        _ if signs.is_empty() => {}
        _ => {
            choices.iter_mut().for_each(|choice| choice.1 += ", if that is above zero");
            text += &format!(" Set {}.negative to how it spells that below zero.", pointer.name);
        }
    }
    interview.answer(format!("{}.like", pointer.name), text, choices);
    Ok(())
}

/// Whether a character is a currency's sign.
pub fn is_symbol(c: char) -> bool {
    matches!(c, '$' | '¢'..='¥' | '\u{20a0}'..='\u{20cf}')
}

pub fn is_dash(c: char) -> bool {
    matches!(c, '-' | '\u{2010}'..='\u{2015}' | '−' | '﹣' | '－')
}

/// The pieces of the text around a number that aren't a currency, and so may say that it is below zero.
fn possible_signs(affixes: &str) -> Vec<String> {
    let is_currency = |word: &str| {
        let word = word.trim_end_matches('.');
        let is_its = |it: Currency| it.code() == word || it.symbol().symbol.trim_end_matches('.') == word;
        // A single letter, or `Db`, is as likely to mark a debit.
        word.is_empty()
            || word.contains(is_symbol)
            || word.len() > 1 && word != "Db" && Currency::iter().any(is_its)
    };
    let is_mark = |c: char| !c.is_alphabetic() && !is_symbol(c) && c != '.';
    let pieces = affixes.split(is_mark).chain(affixes.matches(is_mark).map(str::trim));
    pieces.filter(|piece| !is_currency(piece)).map(str::to_owned).collect()
}

/// Whether the value that was pointed at is below zero, once the author has said so.
fn is_below_zero(interview: &mut Interview, pointer: &Pointer, spelling: &str) -> Result<Option<bool>> {
    let text = format!("For the bounds on {}, is {spelling:?} above or below zero?", pointer.name);
    let options = vec!["above zero".to_owned(), "below zero".to_owned()];
    Ok(interview.choose(format!("{}.sign", pointer.name), text, options)?.map(|index| index == 1))
}

/// Makes `like`, which has these possible `signs`, the field's spelling either above or below zero.
fn settle_sign(
    interview: &mut Interview,
    pointer: &Pointer,
    (like, signs): (&str, &[String]),
    values: &[String],
) -> Result<()> {
    let Some(is_negative) = is_below_zero(interview, pointer, &values[0])? else { return Ok(()) };
    let field = &mut interview.fields[&pointer.name];
    field["like"] = like.into();
    if let Some((prefix, number, suffix)) = parts(like).filter(|_| is_negative) {
        let other = values.iter().filter_map(|it| parts(it)).find(|it| (&it.0, it.2) != (&prefix, suffix));
        let bare =
            || signs.iter().fold(like.to_owned(), |like, sign| without_last(&like, sign)).trim().to_owned();
        field["like"] =
            other.map_or_else(bare, |(prefix, _, suffix)| format!("{prefix}{number}{suffix}")).into();
        field["negative"] = field.get("negative").cloned().unwrap_or(like.into());
    }
    Ok(())
}

fn without_last(text: &str, piece: &str) -> String {
    text.rsplit_once(piece).map_or_else(|| text.to_owned(), |(before, after)| [before, after].concat())
}

/// Fails if the author has left an amount's sign out of its value, so that it stands in the text `before` or `after`.
pub fn check_beside(interview: &mut Interview, pointer: &Pointer, before: &str, after: &str) -> Result<()> {
    let before = before.rsplit(char::is_whitespace).next().unwrap_or_default();
    let after = after.split(char::is_whitespace).next().unwrap_or_default();
    let has_sign =
        before.contains(is_dash) || after.contains(is_dash) || before.contains('(') && after.contains(')');
    let whole = format!("{before}{}{after}", pointer.text);
    if pointer.kind == Kind::Amount && has_sign && is_below_zero(interview, pointer, &whole)? == Some(true) {
        return Err(Error(format!("point at {} with its sign, as in {whole:?}", pointer.name)));
    }
    Ok(())
}

/// The `longest` for ids like this one, unless the `usual` has room to spare.
pub fn longest(id: &str, usual: usize) -> Option<usize> {
    (id.len() > usual - 8).then(|| LONGEST_ID.min(2 * id.len()))
}

/// What an amount shares with others of its spelling: the texts around its number, and its decimals.
pub fn outline_of_amount(text: &str) -> Option<String> {
    parts(text).map(|(prefix, number, suffix)| format!("{prefix}{:?}{suffix}", fraction(number)))
}

/// An amount's prefix without its sign, its number and its suffix.
fn parts(amount: &str) -> Option<(String, &str, &str)> {
    let start = amount.find(|c: char| c.is_ascii_digit())?;
    let end = amount.rfind(|c: char| c.is_ascii_digit())? + 1;
    Some((amount[..start].replace(['+', '-', '−'], ""), &amount[start..end], &amount[end..]))
}

/// A number's decimal mark and its decimals, unless that mark could part thousands.
fn fraction(number: &str) -> Option<(char, usize)> {
    let at = number.rfind(['.', ','])?;
    let mark = char::from(number.as_bytes()[at]);
    let decimals = number.len() - at - 1;
    let has_other_mark = number[..at].contains(|c: char| !c.is_ascii_digit() && c != mark);
    (decimals != 3 || has_other_mark || at > 3 && !number[..at].contains(mark)).then_some((mark, decimals))
}

/// Every spelling that reads these amounts, or else the first. A mark before three digits may part thousands or decimals.
pub fn amounts(values: &[String], written: Written) -> Vec<String> {
    let Some((prefix, _, suffix)) = parts(&values[0]) else { return Vec::new() };
    let alike = values.iter().filter_map(|it| parts(it)).filter(|it| it.0 == prefix && it.2 == suffix);
    let numbers = Vec::from_iter(alike.map(|it| it.1.to_owned()).take(MAX_TRIED));
    let is_whole = numbers.iter().all(|it| !it.contains(['.', ',']));
    let mut likes = Vec::new();
    if written == Written::AsNumber {
        // Some customer's float will be 0.30000000000000004.
        likes.push("1234.56*".to_owned());
    } else {
        let is_plain = written == Written::ForPrograms && prefix.is_empty() && suffix.is_empty();
        likes.extend(['.', ','].into_iter().flat_map(|mark| with_mark(&numbers, mark, is_plain)));
        let counts = |like: &String| read(json!({"type": "amount", "like": like}), &numbers);
        likes.retain(|like| counts(like)[0].is_some());
        let reads_all = |like: &String| counts(like).iter().all(Option::is_some);
        if likes.iter().any(reads_all) {
            likes.retain(reads_all);
        }
    }
    likes.extend(is_whole.then(|| "1234".to_owned()));
    likes.iter().map(|number| format!("{prefix}{number}{suffix}")).collect()
}

/// The spellings of 1234.56 that `numbers` suggest if `mark` is their decimal mark.
fn with_mark(numbers: &[String], mark: char, is_plain: bool) -> Vec<String> {
    let lengths = numbers
        .iter()
        .filter_map(|it| Some(it.rsplit_once(mark)?.1))
        .filter(|it| it.bytes().all(|byte| byte.is_ascii_digit()));
    let decimals = lengths.map(str::len).max().unwrap_or(2).clamp(2, 6);
    let is_group = |c: &char| *c != mark && (c.is_whitespace() || ",.'’".contains(*c));
    let groups = match numbers.iter().find_map(|it| it.chars().find(is_group)) {
        Some(group) => vec![group.to_string()],
        None if is_plain && mark == '.' => vec![String::new()],
        // A value may lack the groups of its `like`, and a richer customer's will have them.
        None if mark == '.' => vec![",".to_owned()],
        None => [".", " ", "\u{a0}", "\u{202f}"].map(str::to_owned).into(),
    };
    groups.iter().map(|group| format!("1{group}234{mark}{}", &"567890"[..decimals])).collect()
}

/// The spellings that read the first of these dates, and as many of the others as any does.
pub fn dates(values: &[String]) -> Vec<String> {
    let mut likes = Vec::from(["1798675200", "1798675200000", "20261231"].map(str::to_owned));
    likes.retain(|like| like.len() == values[0].len());
    // OFX runs the time on after the day.
    // Ten digits may be seconds since 1970, or a date and a time. If both read, the author is asked.
    match values[0].bytes().take_while(u8::is_ascii_digit).count() {
        10 | 12 => likes.extend(["261231*", "20261231*"].map(str::to_owned)),
        14 => likes.push("20261231*".to_owned()),
        _ => {}
    }
    for month in ["12", "Dec", "December", "DEC", "Dec."] {
        for year in ["2026", "26"] {
            let orders = [[year, month, "31"], ["31", month, year], [month, "31", year]];
            likes.extend(
                orders.iter().flat_map(|order| [0, 1].map(|skip| outline(&values[0], order, skip))).flatten(),
            );
        }
    }
    let counted =
        Vec::from_iter(likes.into_iter().filter_map(|like| Some((count_read(&like, values)?, like))));
    let most = counted.iter().map(|it| it.0).max();
    counted.into_iter().filter(|it| Some(it.0) == most).map(|it| it.1).collect()
}

/// `date` with `*` for its first `skip` words, `parts` for the next three, and `*` for any time after them.
fn outline(date: &str, parts: &[&str; 3], skip: usize) -> Option<String> {
    let mut like = String::new();
    let mut rest = date;
    for part in std::iter::repeat_n(&"*", skip).chain(parts) {
        let (gap, word) = rest.split_at(rest.find(|c: char| c.is_ascii_alphanumeric())?);
        let is_number = word.starts_with(|c: char| c.is_ascii_digit());
        rest =
            word.trim_start_matches(|c: char| c.is_ascii_alphanumeric() && c.is_ascii_digit() == is_number);
        match *part {
            "*" if is_number => return None,
            "Dec." => rest = rest.strip_prefix('.').unwrap_or(rest),
            "Dec" if rest.starts_with(". ") => return None,
            _ => {}
        }
        like.extend([gap, part]);
    }
    let has_time = rest.contains(|c: char| c.is_ascii_digit());
    Some(if has_time { format!("{like}{}*", rest.chars().next()?) } else { like + rest })
}

/// How many of `values` are dates with this spelling, if the first is.
fn count_read(like: &str, values: &[String]) -> Option<usize> {
    let mut field = json!({"type": "date", "like": like});
    if like.contains("Dec.") {
        field["months"] = json!(PRESS_MONTHS);
    }
    let read = read(field, values);
    read[0].is_some().then(|| read.iter().flatten().count())
}

/// The start of a `date` that is its day, since an outline has slots for a time.
pub fn without_time(date: &str) -> &str {
    let likes = |text: &str| dates(&[text.to_owned()]);
    if !likes(date).iter().all(|like| like.ends_with('*')) {
        return date;
    }
    let ends = date.match_indices(|c: char| c.is_ascii_digit()).map(|it| it.0 + 1);
    ends.rev()
        .map(|end| &date[..end])
        .find(|day| likes(day).iter().any(|it| !it.contains('*') && !it.starts_with("17")))
        .unwrap_or(date)
}

/// Those of `values` that are spelled as a `field` says. Its bounds don't matter, and its words only if it `takes_all`.
pub fn fitting(field: &Value, takes_all: bool, values: &[String]) -> BTreeSet<String> {
    let mut field = field.clone();
    let is_kept = |key: &str| ["type", "like", "negative", "months", "pattern", "longest"].contains(&key);
    crate::file::retain(Some(&mut field), |key| is_kept(key) || takes_all && key == "take");
    // A row's hidden word may have any length.
    if field["type"] == "word" && field.get("longest").is_none() {
        field["longest"] = LONGEST_ID.into();
    }
    let values = Vec::from_iter(BTreeSet::from_iter(values.iter().cloned()));
    let read = values.chunks(MAX_TRIED).flat_map(|values| read(field.clone(), values));
    values.iter().zip(read).filter(|it| it.1.is_some()).map(|it| it.0.clone()).collect()
}

/// What a `field` reads in each of the first `values`, with the decimals in whose last it counts an amount.
fn read(field: Value, values: &[String]) -> Vec<Option<(Found, u8)>> {
    let shape = json!({"requests": [{"content_type": "a/b", "json": ["{it}"]}], "fields": {"it": field}});
    let shape = Shape::parse(&shape.to_string()).ok();
    let read = |value: &String| {
        let (shape, head): (_, &[u8]) = (shape.as_ref()?, b"HTTP/1.1 200 OK\r\nContent-Type: a/b\r\n\r\n");
        let peek =
            shape.peek(0, &Page { head, body: json!([value]).to_string().as_bytes(), cursor: b"" }).ok()?;
        Some((peek.fields.into_values().flatten().next()?.value, shape.fields().next()?.decimals))
    };
    values.iter().take(MAX_TRIED).map(read).collect()
}
