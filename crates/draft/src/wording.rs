//! A text of markup or CSV, as a shape has it: the words that customers share, with holes for the others.

use std::ops::{Range, RangeInclusive};

use jiff::civil::Date;

use crate::{
    Beside, Kind, Pointer, Result,
    check::SPOILED,
    interview::{Decision, Interview},
    spelling::{self, Written},
};

pub const ANY: &str = "{any}";

const YEARS: RangeInclusive<u16> = 1970..=2099;
/// The fewest digits of a date, or of a customer's number.
const LONG_NUMBER: usize = 6;

/// What the pages have at one place in a row.
pub struct Texts<'p> {
    /// What an answer calls it.
    pub name: String,
    /// In each customer's row. The first customer's comes first.
    pub customers: Vec<String>,
    pub other_rows: Vec<String>,
    /// The fields in the first customer's text.
    pub fields: Vec<(Range<usize>, &'p Pointer)>,
    /// Spells a constant.
    pub escape: fn(&str) -> String,
}

/// The words of `text`, and each other character.
pub fn pieces(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let word = text.find(|c: char| !c.is_alphanumeric()).unwrap_or(text.len());
        let (piece, rest) = text.split_at(word.max(text.chars().next()?.len_utf8()));
        text = rest;
        Some(piece)
    })
}

pub fn is_word(piece: &str) -> bool {
    piece.starts_with(char::is_alphanumeric)
}

/// How many words of `one`, other than numbers, are in `other` too.
pub fn likeness(one: &str, other: &str) -> usize {
    let words = pieces(one).filter(|it| it.starts_with(char::is_alphabetic)).take(32);
    words.filter(|word| pieces(other).any(|it| it == *word)).count()
}

/// Whether a word is a number such as an amount, a date or an account's, and not a short code.
pub fn is_figure(word: &str) -> bool {
    word.bytes().filter(u8::is_ascii_digit).count() >= 3
}

/// `text` without the digits of its figures, so that texts which differ only in those are equal.
pub fn without_figures(text: &str) -> String {
    let bare = |word: &str| match is_figure(word) {
        true => word.replace(|c: char| c.is_ascii_digit() || ",.".contains(c), ""),
        false => word.to_owned(),
    };
    Vec::from_iter(text.split_whitespace().map(bare)).join(" ")
}

/// A title as a shape has it, with holes for its digits and the words of its dates, which change from day to day.
pub fn loosened(title: &str) -> String {
    let words = Vec::from_iter(title.split(' '));
    let bare = |index: usize| words.get(index).map_or("", |it| it.trim_end_matches([',', '.']));
    let is_number =
        |index: usize, range: RangeInclusive<u16>| bare(index).parse().is_ok_and(|it| range.contains(&it));
    let spells = |index: usize, formats: &[&str]| {
        !bare(index).is_empty() && formats.iter().any(|it| jiff::fmt::strtime::parse(it, bare(index)).is_ok())
    };
    let is_month = |index: usize| spells(index, &["%B", "%b"]);
    let is_in_date = |index: usize| {
        let (before, after) = (index.wrapping_sub(1), index + 1);
        let (follows_day, has_year) = (is_number(before, 1..=31), is_number(after, YEARS));
        let starts_with_digit = |index: usize| bare(index).starts_with(|c: char| c.is_ascii_digit());
        let starts_date = starts_with_digit(after) || is_month(after);
        spells(index, &["%B", "%b", "%A", "%a"])
            && (starts_with_digit(before) || starts_date || words.len() == 1)
            || follows_day
                && has_year
                && !bare(index).is_empty()
                && bare(index).chars().all(char::is_alphabetic)
            || spells(index, &["%p"]) && bare(before).contains(':')
    };
    let loosen = |(index, word): (usize, &&str)| {
        let ending = bare(index).trim_start_matches(|c: char| c.is_ascii_digit());
        let is_ordinal = (1..=2).contains(&(bare(index).len() - ending.len()))
            && ending.len() == 2
            && ending.bytes().all(|byte| byte.is_ascii_lowercase());
        match is_in_date(index) || is_ordinal && [index.wrapping_sub(1), index + 1].into_iter().any(is_month)
        {
            true => word.replacen(bare(index), "{any word}", 1),
            false => dates_freed(word),
        }
    };
    Vec::from_iter(words.iter().enumerate().map(loosen)).join(" ")
}

/// A `word` with holes for its digits, and for a month or a half of the day that is joined to some, as in `10:32am`.
fn dates_freed(word: &str) -> String {
    let formats: &[&str] = if word.contains(':') { &["%p"] } else { &["%B", "%b"] };
    let varies = |piece: &&str| {
        let letters = piece.trim_matches(|c: char| c.is_ascii_digit());
        !letters.is_empty() && formats.iter().any(|it| jiff::fmt::strtime::parse(it, letters).is_ok())
    };
    match pieces(word).find(varies).filter(|_| word.contains(|c: char| c.is_ascii_digit())) {
        Some(piece) => digits_freed(&word.replacen(piece, "{any word}", 1)),
        None => digits_freed(word),
    }
}

/// A `title` without its digits and the words of its dates.
pub fn without_dates(title: &str) -> String {
    // The letters in `c-1234567` or `2027-01-09T10:32Z` are no words.
    let is_number = |word: &&str| {
        word.bytes().filter(u8::is_ascii_digit).count() >= LONG_NUMBER
            && word.split(|c: char| !c.is_alphabetic()).all(|letters| letters.len() < 2)
    };
    let words = Vec::from_iter(title.split(' ').map(|word| if is_number(&word) { "0" } else { word }));
    loosened(&words.join(" ")).replace("{any word}", "").replace("{any digits}", " ")
}

/// The words of a `title` that have a digit, and are no part of a date, a time or a rate. One may name a product.
pub fn codes(title: &str) -> Vec<&str> {
    let loose = loosened(title).replace("{any word}", "\0").replace("{any digits}", "0");
    let in_date = Vec::from_iter(loose.split(' ').map(|word| word.contains('\0')));
    let is_code = |&(index, word): &(usize, &str)| {
        let numbers = Vec::from_iter(word.split(|c: char| !c.is_ascii_digit()).filter(|it| !it.is_empty()));
        let is_day =
            word.get(..8).is_some_and(|it| Date::strptime("%Y%m%d", it).is_ok()) || numbers.len() > 2;
        let is_year = word != title && word.parse().is_ok_and(|year: u16| YEARS.contains(&year));
        let is_near_date = in_date.iter().take(index + 2).skip(index.saturating_sub(1)).any(|&it| it);
        !(numbers.is_empty() || is_day || is_year || is_near_date || word.contains([':', '%', '.', ',']))
    };
    let words = title.split(' ').map(|word| word.trim_matches(['(', ')', '[', ']', ',', '.', ':', '#']));
    words.enumerate().filter(is_code).map(|it| it.1).collect()
}

/// Like [`loosened`], for a title that must tell its section from every other. Its only word stays, even if it is a month.
pub fn section_name(title: &str) -> String {
    Some(loosened(title)).filter(|name| holds_letter(name)).unwrap_or_else(|| digits_freed(title))
}

/// A shape's `text` with a hole for each run of digits that isn't a character reference's.
fn digits_freed(text: &str) -> String {
    let chars = Vec::from_iter(text.chars());
    chars.chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit()).fold(
        String::new(),
        |text, run| match run[0].is_ascii_digit() && !text.ends_with("&#") {
            true => text + "{any digits}",
            false => text + &String::from_iter(run),
        },
    )
}

/// Whether a shape's `text` holds some letter.
pub fn holds_letter(text: &str) -> bool {
    text.split('{').map(|it| it.rsplit('}').next().unwrap_or(it)).any(|it| it.contains(char::is_alphabetic))
}

/// What all customers' `texts` share, as a shape has it.
pub fn shared(customers: Vec<String>, escape: fn(&str) -> String) -> String {
    Texts { name: String::new(), customers, other_rows: Vec::new(), fields: Vec::new(), escape }.shared()
}

/// What all customers' titles share, apart from numbers and dates.
pub fn shared_title(customers: Vec<String>, escape: fn(&str) -> String) -> String {
    let of = |title: &String| loosened(&shared(vec![title.clone()], escape));
    match customers.iter().all(|title| of(title) == of(&customers[0])) {
        true => of(&customers[0]),
        false => loosened(&shared(customers, escape)),
    }
}

/// A text that has the same `values`, which are in order, and something else wherever it had more.
pub fn spoiled(text: &str, values: &[Range<usize>]) -> String {
    let mut spoiled = String::new();
    let mut at = 0;
    for value in values {
        spoiled.extend([if at < value.start { SPOILED } else { "" }, &text[value.clone()]]);
        at = value.end;
    }
    if at < text.len() || spoiled == text { spoiled + SPOILED } else { spoiled }
}

/// The author's `text` for a place with fields. Where alternatives differ, it gets a field that takes each one's words.
fn with_alternatives(interview: &mut Interview, name: &str, text: &str) -> String {
    let all = Vec::from_iter(text.split('|').map(|it| Vec::from_iter(pieces(it))));
    let shortest = all.iter().map(Vec::len).min().unwrap_or(0);
    let start = (0..shortest).take_while(|&at| all.iter().all(|it| it[at] == all[0][at])).count();
    let ends_alike = |&len: &usize| all.iter().all(|it| it[it.len() - len] == all[0][all[0].len() - len]);
    let end = (1..=shortest - start).take_while(ends_alike).count();
    let words = Vec::from_iter(all.iter().map(|it| it[start..it.len() - end].concat())).join("|");
    // Otherwise the bar is the page's own.
    let field = if words.contains(['{', '}']) { None } else { interview.words(name, &words) };
    match field {
        Some(field) => [all[0][..start].concat(), field, all[0][all[0].len() - end..].concat()].concat(),
        None => text.to_owned(),
    }
}

impl Texts<'_> {
    /// The shape's text, as the author decides.
    pub fn decide(mut self, interview: &mut Interview) -> Result<String> {
        self.fields.sort_by_key(|(range, _)| range.start);
        if let Some([(_, one), (_, other)]) =
            self.fields.windows(2).filter_map(<[_]>::as_array).find(|[one, other]| one.0.end > other.0.start)
        {
            return Err(crate::Error(format!("{} and {} point at one value", one.name, other.name)));
        }
        self.describe_fields(interview)?;
        let held = self.shared();
        if held.contains("}{") {
            return Err(crate::Error(format!("point at the whole value in {:?}", self.customers[0])));
        }
        // Nothing but the words before it shows where a name starts.
        let is_open = |it: &Pointer| {
            matches!(it.kind, Kind::Name | Kind::Text | Kind::Id)
                && interview.fields[&it.name].get("pattern").is_none()
        };
        let open = self.fields.iter().rfind(|it| is_open(it.1) && !interview.is_freed(&self.name));
        let label = open.map_or(0, |(range, _)| range.start);
        let freed = match self.fields.is_empty() {
            true => ANY.to_owned(),
            false => self.outline(|piece, at| (at < label || !is_word(piece)) && self.is_shared(piece)),
        };
        let customers = self.customers.len();
        if held == freed
            && !self.fields.is_empty()
            && !held.contains("{any")
            && !interview.is_held(&self.name)
        {
            return interview.must_write(&held, customers).map(|()| held);
        }
        let beside = Beside {
            name: self.name.clone(),
            values: self.customers.into_iter().map(Some).collect(),
            other_rows: self.other_rows,
            held: Some(held.clone()).filter(|held| held != ANY),
        };
        Ok(match interview.decide(beside)? {
            Decision::Free => interview.must_write(&freed, customers).map(|()| freed)?,
            Decision::Shared => held,
            Decision::Given(text) if self.fields.is_empty() => {
                interview.words(&self.name, &text).unwrap_or(text)
            }
            Decision::Given(text) => with_alternatives(interview, &self.name, &text),
        })
    }

    /// The text with `{any}` for what some customer lacks.
    pub fn shared(&self) -> String {
        let own = &self.customers[0];
        let has_shared_word = pieces(own).any(|piece| is_word(piece) && self.is_shared(piece));
        match has_shared_word || !self.fields.is_empty() || self.customers.iter().all(|it| it == own) {
            true => self.outline(|piece, _| self.is_shared(piece)),
            false => ANY.to_owned(),
        }
    }

    /// In texts that differ, numbers are equal only by chance.
    fn is_shared(&self, piece: &str) -> bool {
        let is_number = piece.contains(|c: char| c.is_ascii_digit());
        let has =
            |text: &String| *text == self.customers[0] || !is_number && pieces(text).any(|it| it == piece);
        self.customers.iter().all(has)
    }

    /// The first customer's text with its fields' marks, and `{any}` for each run of pieces that aren't kept.
    /// `keeps` also gets the offset at which the piece's stretch between fields starts.
    fn outline(&self, keeps: impl Fn(&str, usize) -> bool) -> String {
        let own = &self.customers[0];
        let has_amount = self.fields.iter().any(|(_, pointer)| matches!(pointer.kind, Kind::Amount));
        let between = |range: Range<usize>| {
            let mut text = String::new();
            // Where the last `{any}` ends, if no word has followed it.
            let mut open = None;
            for piece in pieces(&own[range.clone()]) {
                if keeps(piece, range.start) {
                    text += &(self.escape)(piece);
                    open = open.filter(|_| !is_word(piece));
                } else if has_amount {
                    // Free text could hide the amount's sign, so what varies keeps its form.
                    text += &match piece.bytes().all(|byte| byte.is_ascii_digit()) {
                        true => "{any digits}".to_owned(),
                        false if is_word(piece) => "{any word}".to_owned(),
                        false => (self.escape)(piece),
                    };
                } else if let Some(end) = open {
                    text.truncate(end);
                } else {
                    text += ANY;
                    open = Some(text.len());
                }
            }
            text
        };
        let mut text = String::new();
        let mut at = 0;
        for (range, pointer) in &self.fields {
            text += &format!("{}{{{}}}", between(at..range.start), pointer.name);
            at = range.end;
        }
        text + &between(at..own.len())
    }

    fn describe_fields(&self, interview: &mut Interview) -> Result<()> {
        let own = &self.customers[0];
        for (range, pointer) in &self.fields {
            let texts = self.customers.iter().chain(&self.other_rows);
            let values =
                texts.filter_map(|it| it.strip_prefix(&own[..range.start])?.strip_suffix(&own[range.end..]));
            spelling::check_beside(interview, pointer, &own[..range.start], &own[range.end..])?;
            spelling::describe(
                interview,
                pointer,
                &Vec::from_iter(values.map(str::to_owned)),
                Written::ForPeople,
            )?;
        }
        Ok(())
    }
}
