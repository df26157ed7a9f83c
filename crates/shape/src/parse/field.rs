//! A field's type, spelling and tests.

use jiff::civil::Date;

use super::source::{Object, Source};
use crate::ShapeError;
use crate::escapes::spellings;
use crate::language::{Field, Home, Kind, Word};
use crate::like::{AmountLike, DateLike};

/// The most words in `take`, and likewise in `skip`.
const MAX_WORDS: usize = 32;

/// The most bytes of an amount, and of a bound on one.
const MAX_AMOUNT: usize = 30;

/// Parses a field that no page has yet.
pub fn parse(name: &str, source: &Source) -> Result<Field, ShapeError> {
    let is_name = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
    source.require(
        is_name && (1..=32).contains(&name.len()) && name != "any",
        "a field's name has 1 to 32 letters, digits and underscores, and isn't `any`",
    )?;
    let mut object = source.object()?;
    let declared = object.needed("type")?;
    let (kind, usual, widest) = match declared.text()?.as_str() {
        "name" => (Kind::Name, 96, 256),
        "text" => (Kind::Text, 128, 256),
        "id" => (Kind::Id, 40, 256),
        "word" => (word(source, &mut object)?, 32, 256),
        "date" => date(&mut object).map(|(kind, usual)| (kind, usual, 64))?,
        "amount" => amount(&mut object).map(|(kind, usual)| (kind, usual, MAX_AMOUNT))?,
        _ => return Err(declared.error("expected name, text, id, word, date or amount")),
    };
    let can_pass = match &kind {
        Kind::Date { within, .. } => !within.is_empty(),
        Kind::Amount { each, total, .. } => !each.is_empty() && !total.is_empty(),
        _ => true,
    };
    source.require(can_pass, "its lower bound is above its upper bound")?;
    let show = object.optional("show", Source::flag)?.unwrap_or(false);
    let has_tail = matches!(&kind, Kind::Date { like, .. } if like.has_tail);
    source.require(!(show && has_tail), "a date whose `like` ends in `*` can be tested, but not shown")?;
    let longest = object.optional("longest", |it| it.number(1..=widest))?.unwrap_or(usual.min(widest));
    object.finish()?;
    let home = Home::Requests(Vec::new());
    Ok(Field { name: name.to_owned(), place: source.place.clone(), kind, home, show, longest })
}

fn word(source: &Source, object: &mut Object) -> Result<Kind, ShapeError> {
    let take = object.optional("take", words)?.unwrap_or_default();
    let skip = object.optional("skip", words)?.unwrap_or_default();
    source.require(skip.is_empty() || !take.is_empty(), "`skip` needs `take`")?;
    let overlaps = |one: &Word| skip.iter().any(|other| one.fits(&other.text) || other.fits(&one.text));
    source.require(!take.iter().any(overlaps), "a word fits both `take` and `skip`")?;
    Ok(Kind::Word { take, skip })
}

fn words(source: &Source) -> Result<Vec<Word>, ShapeError> {
    let word = |source: &Source| {
        let text = source.text()?;
        let start = text.strip_suffix('*');
        let word = Word { text: start.unwrap_or(&text).to_owned(), is_prefix: start.is_some() };
        let is_word = !word.text.is_empty() && !word.text.contains('*');
        source.require(is_word, "expected a word, or the start of one and then `*`").map(|()| word)
    };
    source.items(MAX_WORDS)?.iter().map(word).collect()
}

/// The text of `like`, and the length of its longest spelling.
fn example(source: &Source) -> Result<(String, usize), ShapeError> {
    let text = source.text()?;
    source.require(text.len() <= 32, "`like` may have 32 bytes")?;
    let len = spellings(&text).iter().map(String::len).max().unwrap_or(0);
    Ok((text, len))
}

/// The type, and the width that its values usually fit.
fn date(object: &mut Object) -> Result<(Kind, usize), ShapeError> {
    let source = object.needed("like")?;
    let (text, len) = example(&source)?;
    let like = DateLike::parse(&text).ok_or_else(|| {
        source.error("expected 31 December 2026 as the page spells it, such as 12/31/2026 or 2026-12-31T*")
    })?;
    let bound = |source: &Source| {
        let text = source.text()?;
        let date = DateLike::parse("2026-12-31").and_then(|like| like.read(&text));
        date.ok_or_else(|| source.error("expected a date such as 2026-12-31"))
    };
    let from = object.optional("from", bound)?.unwrap_or(Date::ZERO);
    let to = object.optional("to", bound)?.unwrap_or(Date::MAX);
    // September is a byte longer than December, and a time may have nanoseconds and a zone.
    let usual = len + if like.has_tail { 24 } else { 1 };
    Ok((Kind::Date { like, within: from..=to }, usual))
}

/// The type, and a width with room for a sign and billions.
fn amount(object: &mut Object) -> Result<(Kind, usize), ShapeError> {
    let source = object.needed("like")?;
    let (text, len) = example(&source)?;
    let like = AmountLike::parse(&text).ok_or_else(|| {
        source.error("expected 1234, 1234.5, 1234.56 or so on as the page spells it, such as $1,234.56")
    })?;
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
    let usual = len + if like.group.is_some() { 9 } else { 7 };
    Ok((Kind::Amount { like, each, total }, usual))
}
