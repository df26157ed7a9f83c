//! Finding a field's `like` from the values that the pages have. Where they leave a doubt, the author is asked.

use blindnotary_shape::{Page, Shape};
use serde_json::json;

use crate::{Kind, Pointer, interview::Interview};

/// The months as newspapers shorten them, and as Django does by default.
const PRESS_MONTHS: [&str; 12] =
    ["Jan.", "Feb.", "March", "April", "May", "June", "July", "Aug.", "Sept.", "Oct.", "Nov.", "Dec."];
/// The bytes of an id, unless its field says otherwise, and the most that it may say.
const USUAL_ID: usize = 48;
const LONGEST_ID: usize = 256;
/// How many values are tried against each spelling of a date.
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
pub fn describe(interview: &mut Interview, pointer: &Pointer, values: &[String], written: Written) {
    let field = &mut interview.fields[&pointer.name];
    let longest = 2 * values[0].len();
    if pointer.kind == Kind::Id && values[0].len() > USUAL_ID - 8 && field.get("longest").is_none() {
        field["longest"] = longest.min(LONGEST_ID).into();
    }
    let (likes, question) = match pointer.kind {
        _ if field.get("like").is_some() => return,
        Kind::Amount => {
            (amounts(values, written), "1234.56? If it counts cents, say 1234 and give bounds in cents")
        }
        Kind::Date => (dates(values), "31 December 2026? Write * for a time or a weekday"),
        _ => return,
    };
    if let [like] = &likes[..] {
        field["like"] = like.as_str().into();
        if like.contains("Dec.") && field.get("months").is_none() {
            field["months"] = json!(PRESS_MONTHS);
        }
        return;
    }
    let choices = likes.into_iter().map(|like| (like, String::new())).collect();
    let text = format!("How would {} spell {question}.", pointer.name);
    interview.answer(format!("{}.like", pointer.name), text, choices);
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

/// The spellings that these amounts may have.
fn amounts(values: &[String], written: Written) -> Vec<String> {
    let Some((prefix, _, suffix)) = parts(&values[0]) else { return Vec::new() };
    let alike = values.iter().filter_map(|it| parts(it)).filter(|it| it.0 == prefix && it.2 == suffix);
    let numbers = Vec::from_iter(alike.map(|it| it.1));
    let spell = |number: &str| format!("{prefix}{number}{suffix}");
    let Some((mark, _)) = numbers.iter().find_map(|it| fraction(it)) else {
        let likely: &[&str] = if written == Written::AsNumber {
            &["1234.56*", "1234"]
        } else {
            &["1,234.56", "1.234,56", "1234"]
        };
        return likely.iter().map(|it| spell(it)).collect();
    };
    if written == Written::AsNumber {
        // Some customer's float will be 0.30000000000000004.
        return vec![spell("1234.56*")];
    }
    let numbers =
        Vec::from_iter(numbers.into_iter().filter(|it| fraction(it).is_some_and(|it| it.0 == mark)));
    let decimals = numbers.iter().filter_map(|it| fraction(it)).map(|it| it.1).max().unwrap_or(2).clamp(2, 6);
    let is_group = |c: &char| *c != mark && (c.is_whitespace() || ",.'’".contains(*c));
    let groups = match numbers.iter().find_map(|it| it.chars().find(is_group)) {
        Some(group) => vec![group.to_string()],
        None if written == Written::ForPrograms && mark == '.' && spell("").is_empty() => vec![String::new()],
        // A value may lack the groups of its `like`, and a richer customer's will have them.
        None if mark == '.' => vec![",".to_owned()],
        None => [".", " ", "\u{a0}", "\u{202f}"].map(str::to_owned).into(),
    };
    groups.iter().map(|group| spell(&format!("1{group}234{mark}{}", &"567890"[..decimals]))).collect()
}

/// The spellings that read the first of these dates, and as many of the others as any does.
fn dates(values: &[String]) -> Vec<String> {
    let mut likes = Vec::from(["1798675200", "1798675200000", "20261231"].map(str::to_owned));
    likes.retain(|like| like.len() == values[0].len());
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
    let shape = json!({"requests": [{"content_type": "a/b", "json": ["{day}"]}], "fields": {"day": field}});
    let shape = Shape::parse(&shape.to_string()).ok()?;
    let reads = |value: &&String| {
        let head: &[u8] = b"HTTP/1.1 200 OK\r\nContent-Type: a/b\r\n\r\n";
        shape.peek(0, &Page { head, body: json!([value]).to_string().as_bytes(), cursor: b"" }).is_ok()
    };
    values.first().filter(reads).map(|_| values.iter().take(MAX_TRIED).filter(reads).count())
}
