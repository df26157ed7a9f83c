//! A field's type, spelling and tests.

use jiff::{civil::Date, fmt::strtime, tz::Offset};

use super::source::{Object, Source};
use crate::escapes::{Escapes, forms};
use crate::future::{FIRST_ZONE, LAST_ZONE};
use crate::language::{Field, Home, Kind, Stands, Word};
use crate::like::{AmountLike, DateLike, IdPattern, Piece};
use crate::{Edition, ShapeError};

/// The most words in `take`, and likewise in `skip`.
const MAX_WORDS: usize = 32;

/// The most bytes of an amount, and of a bound on one.
const MAX_AMOUNT: usize = 30;

/// The most bytes of a time since 1970, which a proof checks as a number.
const MAX_EPOCH: usize = 36;

/// The first day that passes a test with only a `to`. Iran's and the Islamic calendar's years are in the 1400s.
pub const EARLIEST_DAY: Date = Date::constant(1900, 1, 1);

/// The most decimals of an amount. A proof limits its bytes and its decimals together.
const MAX_DECIMALS: usize = 6;

/// The bytes that escapes may add to a value of the usual width.
const FOR_ESCAPES: usize = 24;

/// Parses a field that no page has yet.
pub fn parse(name: &str, source: &Source, edition: Edition) -> Result<Field, ShapeError> {
    let is_name = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
    source.require(
        is_name && (1..=32).contains(&name.len()) && name != "any",
        "a field's name has 1 to 32 letters, digits and underscores, and isn't `any`",
    )?;
    let mut object = source.object()?;
    let declared = object.needed("type")?;
    let has_from = object.members.contains_key("from");
    let examples = String::from_iter(
        ["like", "negative"].iter().filter_map(|&key| object.members.get(key)?.text().ok()),
    );
    let (kind, usual, widest) = match declared.text()?.as_str() {
        "name" => (Kind::Name, 256, 256),
        "text" => (Kind::Text, 256, 256),
        "id" => (Kind::Id, 48, 256),
        "word" => (words_to_take(source, &mut object, edition)?, 128, 256),
        "date" => date(&mut object, edition)?,
        "amount" => amount(&mut object, edition).map(|(kind, usual)| (kind, usual, MAX_AMOUNT))?,
        _ => return Err(declared.error("expected name, text, id, word, date or amount")),
    };
    let can_pass = match &kind {
        Kind::Date { within, .. } => !within.is_empty(),
        Kind::Amount { each, total, .. } => !each.is_empty() && !total.is_empty(),
        _ => true,
    };
    source.require(can_pass, "its lower bound is above its upper bound")?;
    let has_start = has_from && matches!(&kind, Kind::Date { within, .. } if *within.start() != Date::ZERO);
    let may_say = matches!(kind, Kind::Date { .. }) && edition > Edition::V6;
    let is_future = may_say && object.optional("future", Source::flag)?.unwrap_or(false);
    let zone = match kind {
        Kind::Date { like: DateLike::Epoch(_), .. } => Some(Offset::UTC),
        _ if may_say => object.optional("utc_offset", utc_offset)?,
        _ => None,
    };
    let show = object.optional("show", Source::flag)?.unwrap_or(false);
    let longest = object.optional("longest", |it| it.number(1..=widest))?;
    let for_references = match kind {
        Kind::Id => 0,
        // Such a value has no run of white space, and a reference is at most 5 bytes longer than its sign.
        Kind::Amount { .. } | Kind::Date { .. } if examples.bytes().all(|it| it.is_ascii_graphic()) => {
            FOR_ESCAPES
                .min(5 * examples.matches(|c: char| c.is_ascii_punctuation() && !",.-".contains(c)).count())
        }
        _ => FOR_ESCAPES,
    };
    let widest_in_outline = match &kind {
        Kind::Amount { like, .. } => MAX_AMOUNT + MAX_DECIMALS - usize::from(like.decimals),
        _ => widest,
    };
    let [longest, longest_escaped, longest_in_outline] =
        [(0, widest), (FOR_ESCAPES, widest), (for_references, widest_in_outline)]
            .map(|(more, widest)| longest.unwrap_or(widest.min(usual + more)));
    let pattern = if let Kind::Id = kind { object.optional("pattern", pattern)? } else { None };
    let may_be_unique = matches!(kind, Kind::Id) && edition > Edition::V5;
    let is_unique = may_be_unique && object.optional("unique", Source::flag)?.unwrap_or(false);
    object.finish()?;
    let home = Home::Requests(Vec::new());
    Ok(Field {
        name: name.to_owned(),
        place: source.place.clone(),
        kind,
        home,
        show,
        longest,
        longest_escaped,
        longest_in_outline,
        pattern,
        is_link: false,
        is_unique,
        is_past: has_start && !is_future,
        zone,
        is_in_string: false,
        has_tests: true,
        is_picked: false,
        escapes: Escapes::None,
        later_escapes: Vec::new(),
    })
}

pub(crate) fn utc_offset(source: &Source) -> Result<Offset, ShapeError> {
    let offset = strtime::parse("%:z", source.text()?).ok().and_then(|it| it.offset());
    let offset = offset.filter(|it| (LAST_ZONE..=FIRST_ZONE).contains(it));
    offset.ok_or_else(|| source.error("expected an offset from -12:00 to +14:00, such as -05:00"))
}

fn pattern(source: &Source) -> Result<IdPattern, ShapeError> {
    IdPattern::parse(&source.text()?).ok_or_else(|| {
        source.error(
            "expected a pattern such as c-[0-9]{10}: ASCII characters or sets in brackets, each perhaps with +, \
             {3}, {3,} or {3,5}. It may count 1 to 64 characters, and allow no space at either end",
        )
    })
}

fn words_to_take(source: &Source, object: &mut Object, edition: Edition) -> Result<Kind, ShapeError> {
    let to_take = |source: &Source| {
        let text = source.text()?;
        let inner = text.strip_prefix('*').and_then(|it| it.strip_suffix('*'));
        match inner.filter(|it| edition > Edition::V6 && !it.is_empty() && !it.contains('*')) {
            Some(inner) => Ok(Word { text: inner.to_owned(), stands: Stands::Anywhere }),
            None => word(source),
        }
    };
    let take = object.optional("take", |it| it.items(MAX_WORDS)?.iter().map(to_take).collect());
    let take: Vec<Word> = take?.unwrap_or_default();
    let skip = object.optional("skip", words)?.unwrap_or_default();
    source.require(skip.is_empty() || !take.is_empty(), "`skip` needs `take`")?;
    let overlaps = |one: &Word| skip.iter().any(|other| one.overlaps(other));
    source.require(!take.iter().any(overlaps), "a word fits both `take` and `skip`")?;
    Ok(Kind::Word { take, skip })
}

pub fn word(source: &Source) -> Result<Word, ShapeError> {
    let text = source.text()?;
    let start = text.strip_suffix('*');
    let word = Word {
        text: start.unwrap_or(&text).to_owned(),
        stands: start.map_or(Stands::Alone, |_| Stands::First),
    };
    let is_word = !word.text.is_empty() && !word.text.contains('*');
    source
        .require(is_word, "expected a word, or the start of one and then `*`. Only `take` may have *A PART*")
        .map(|()| word)
}

pub fn words(source: &Source) -> Result<Vec<Word>, ShapeError> {
    source.items(MAX_WORDS)?.iter().map(word).collect()
}

/// The text of an example, and its length with the escapes that servers commonly use.
fn example(source: &Source) -> Result<(String, usize), ShapeError> {
    let text = source.text()?;
    source.require((1..=40).contains(&text.len()), "expected 1 to 40 bytes")?;
    let len = escaped_len(&text);
    Ok((text, len))
}

fn escaped_len(text: &str) -> usize {
    let len = |c: char| match c {
        '/' | '"' | '\\' => 2,
        ..' ' | '+' | '\'' | '\u{80}'.. => 6,
        _ => 1,
    };
    text.chars().map(len).sum()
}

fn months(source: &Source) -> Result<Vec<String>, ShapeError> {
    let names: Vec<String> =
        source.items(12)?.iter().map(|it| Ok(example(it)?.0)).collect::<Result<_, _>>()?;
    let differs = |at: usize| names[..at].iter().all(|other| forms(other).is_disjoint(&forms(&names[at])));
    source.require(names.len() == 12 && (0..12).all(differs), "expected twelve different names")?;
    Ok(names)
}

/// The type, the width that its values usually fit, and the most that they may have.
pub(crate) fn date(object: &mut Object, edition: Edition) -> Result<(Kind, usize, usize), ShapeError> {
    let source = object.needed("like")?;
    let (text, len) = example(&source)?;
    let like = DateLike::parse(&text, object.optional("months", months)?, edition).ok_or_else(|| {
        source.error(
            "expected 31 December 2026 as the page spells it, such as 12/31/26, 2026-12-31T* or 1798675200",
        )
    })?;
    let bound = |source: &Source| {
        let text = source.text()?;
        let date = DateLike::parse("2026-12-31", None, edition).and_then(|like| like.read(&text));
        date.ok_or_else(|| source.error("expected a date such as 2026-12-31"))
    };
    let has_floor = edition > Edition::V6 && object.members.contains_key("to");
    let from = object.optional("from", bound)?.unwrap_or(if has_floor { EARLIEST_DAY } else { Date::ZERO });
    let to = object.optional("to", bound)?.unwrap_or(Date::MAX);
    let more = |piece: &Piece| match piece {
        // A time may have nanoseconds and a zone, whose plus may be escaped.
        Piece::Any => 28,
        Piece::Named(names) => names.iter().map(|(_, name)| escaped_len(name)).max().unwrap_or(0),
        _ => 0,
    };
    let usual = match &like {
        DateLike::Calendar(calendar) => len + calendar.pieces.iter().map(more).sum::<usize>(),
        DateLike::Epoch(_) => len,
    };
    let can_pass = from > to || !like.passing(&(from..=to)).is_empty();
    source.require(can_pass, "a year of two digits passes a test only from 1970 to 2049")?;
    let widest = if matches!(like, DateLike::Epoch(_)) && edition > Edition::V5 { MAX_EPOCH } else { 64 };
    Ok((Kind::Date { like, within: from..=to }, usual, widest))
}

/// The type, and a width with room for a sign and billions.
pub(crate) fn amount(object: &mut Object, edition: Edition) -> Result<(Kind, usize), ShapeError> {
    let source = object.needed("like")?;
    let (text, mut len) = example(&source)?;
    let like = AmountLike::parse(&text).filter(|like| !like.signs[0].prefix.contains(['-', '−', '(']));
    let mut like = like.ok_or_else(|| {
        source.error("expected 1234, 1234.5, 1234.56 or so on as the page spells it, such as $1,234.56")
    })?;
    source.require(
        edition == Edition::V5 || !like.signs[0].has_dash(),
        "`like` is above zero, so it has no dash. Give that spelling as `negative`",
    )?;
    like.minds_cut = like.cuts && edition > Edition::V5;
    if let Some(source) = object.members.remove("negative") {
        let (text, negative_len) = example(&source)?;
        len = len.max(negative_len);
        let error = || source.error("expected `like` as the page spells it below zero, such as ($1,234.56)");
        like = like.with_negative(&text).ok_or_else(error)?;
    }
    let bound = |source: &Source| {
        let text = source.text()?;
        let units = AmountLike::plain(like.decimals).read(&text).filter(|_| text.len() <= MAX_AMOUNT);
        units.ok_or_else(|| source.error(format!("expected a number with up to {} decimals", like.decimals)))
    };
    let mut bounds = |least: &str, most: &str| -> Result<_, ShapeError> {
        let least = object.optional(least, bound)?.unwrap_or(i128::MIN);
        Ok(least..=object.optional(most, bound)?.unwrap_or(i128::MAX))
    };
    let each = bounds("at_least", "at_most")?;
    let total = bounds("sum_at_least", "sum_at_most")?;
    let groups = like.group.map_or(0, |group| 3 * escaped_len(&group.to_string()));
    // A floating-point number has up to 17 digits.
    let usual = len + 7 + groups + if like.cuts { 9 } else { 0 };
    Ok((Kind::Amount { like, each, total }, usual))
}
