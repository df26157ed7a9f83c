//! One text or attribute in all samples: the wordings that it has, and how an outline writes each.

use std::{collections::BTreeSet, ops::Range};

use jiff::civil::Date;

use super::{
    Mark,
    token::{Form, LONGEST_CODE, Token, characters, slot, token, tokens},
};

use crate::Kind;

/// Up to this many different numbers may be codes, though none of them recurs.
const FEWEST_NUMBERS: usize = 3;

/// A shorter word is part of too many others to keep a row from counting, if a longer one can.
const SHORTEST_MARKING: usize = 3;

/// What one sample has there.
#[derive(Clone)]
pub struct Text {
    pub customer: usize,
    /// The index of its page, and an offset in its element.
    pub at: (usize, usize),
    pub tokens: Vec<Token>,
}

impl Text {
    pub fn forms(&self) -> Vec<&Form> {
        self.tokens.iter().map(|it| &it.form).collect()
    }

    /// What a person reads, with the names of its fields.
    pub fn shown(&self) -> String {
        let show = |token: &Token| match &token.form {
            Form::Field(name) => format!("{{{name}}}"),
            Form::Secret => "…".to_owned(),
            _ => token.plain.clone(),
        };
        self.tokens.iter().map(show).collect()
    }

    pub fn value_of(&self, field: &str) -> Option<&String> {
        self.tokens
            .iter()
            .find(|it| matches!(&it.form, Form::Field(name) if name == field))
            .map(|it| &it.plain)
    }

    /// Whether it has a figure that is long enough to be an account's number.
    pub fn has_long_figure(&self) -> bool {
        self.tokens.iter().any(|it| it.is_figure() && it.plain.len() > LONGEST_CODE)
    }

    /// Whether it has a letter outside its fields and figures.
    pub fn has_words(&self) -> bool {
        self.tokens
            .iter()
            .any(|it| matches!(it.form, Form::Constant(_)) && it.plain.contains(char::is_alphanumeric))
    }
}

pub fn customers<'t>(texts: impl IntoIterator<Item = &'t Text>) -> usize {
    BTreeSet::from_iter(texts.into_iter().map(|it| it.customer)).len()
}

/// The tokens of `written`, with a field wherever the first customer's text `own` has one of the `marks`.
pub fn with_fields(written: &str, own: &str, marks: &[&Mark]) -> Vec<Token> {
    let (text, own) = (characters(written), characters(own));
    let Some(ranges) = locate(&text, &own, marks).or_else(|| lone_amount(&text, marks)) else {
        return tokens(&text);
    };
    let (mut all, mut at) = (Vec::new(), 0);
    for (range, mark) in ranges.into_iter().zip(marks) {
        all.extend(tokens(&text[at..range.start]));
        all.push(token(Some(Form::Field(mark.pointer.name.clone())), &text[range.clone()]));
        at = range.end;
    }
    all.extend(tokens(&text[at..]));
    all
}

type Characters<'t> = [(char, &'t str)];

/// Where `text` has what `own` has at the `marks`, which are in order.
fn locate(text: &Characters, own: &Characters, marks: &[&Mark]) -> Option<Vec<Range<usize>>> {
    let (first, last) = (marks.first()?.range.start, marks.last()?.range.end);
    if text == own {
        return Some(marks.iter().map(|it| it.range.clone()).collect());
    }
    let mut start = edge(text, &own[..first], false)?;
    // In 20261231093000, nothing but its length shows where the time starts.
    let touches = own.get(last).is_some_and(|it| it.0.is_ascii_digit());
    let end =
        text.len().checked_sub(if touches { own.len() - last } else { edge(text, &own[last..], true)? })?;
    let mut ranges = Vec::new();
    for pair in marks.windows(2) {
        let between = &own[pair[0].range.end..pair[1].range.start];
        let len = text.get(start..end)?.windows(between.len().max(1)).position(|it| it == between)?;
        ranges.push(start..start + len);
        start += len + between.len();
    }
    ranges.push(start..end);
    ranges.iter().all(|it| !it.is_empty()).then_some(ranges)
}

/// Where a `text` of another wording has the only field, if that is an amount and it has just one.
fn lone_amount(text: &Characters, marks: &[&Mark]) -> Option<Vec<Range<usize>>> {
    let tokens = tokens(text);
    let amounts = Vec::from_iter((0..tokens.len()).filter(|&it| tokens[it].is_amount()));
    let ([mark], &[at]) = (marks, &amounts[..]) else { return None };
    let end = |count: usize| tokens[..count].iter().map(|it| characters(&it.written).len()).sum();
    (mark.pointer.kind == Kind::Amount).then(|| std::iter::once(end(at)..end(at + 1)).collect())
}

/// How many characters at the start of `text`, or `at_end`, stand for those that the first customer has `beside` a field.
fn edge(text: &Characters, beside: &Characters, at_end: bool) -> Option<usize> {
    let part = |len: usize| if at_end { &text[text.len() - len..] } else { &text[..len] };
    if beside.len() <= text.len() && part(beside.len()) == beside {
        return Some(beside.len());
    }
    let [mut all, mut own] = [text, beside].map(tokens);
    if at_end {
        all.reverse();
        own.reverse();
    }
    // A greeting may have more words or fewer before its comma.
    let marks = own.iter().rev().take_while(|it| !it.plain.contains(char::is_alphanumeric)).count();
    let marks = &own[own.len() - marks..];
    let is_alike = all.iter().map(|it| &it.form).take(own.len()).eq(own.iter().map(|it| &it.form));
    let count = match marks.iter().any(|it| !it.plain.trim().is_empty()) && !is_alike {
        true => all.windows(marks.len()).position(|it| it == marks)? + marks.len(),
        false => own.len(),
    };
    Some(all.get(..count)?.iter().map(|it| characters(&it.written).len()).sum())
}

/// The `texts` that differ only in their figures, in the order of their first appearance.
///
/// A lone number counts as a word if customers share it, or if it `may_be_code` and is short.
pub fn wordings(texts: &[Text], may_be_code: bool) -> Vec<Vec<&Text>> {
    let all = grouped(texts.iter(), Text::forms);
    let split = |wording: Vec<_>| {
        let by_digits = grouped(wording.iter().copied(), Text::shown);
        let figures =
            Vec::from_iter(wording.iter().flat_map(|it: &&Text| &it.tokens).filter(|it| it.is_figure()));
        let are_lone = figures.len() == wording.len() && figures.iter().all(|it| !it.is_amount());
        let are_short = figures.iter().all(|it| it.plain.len() <= LONGEST_CODE);
        let recur = by_digits.iter().any(|it| customers(it.iter().copied()) > 1);
        // A number in brackets counts something.
        let is_count = wording[0].tokens.windows(2).any(|it| it[0].plain == "(" && it[1].is_figure());
        let are_few = !is_count && by_digits.len() <= FEWEST_NUMBERS.max(wording.len() / 2);
        if are_lone && are_few && if are_short { may_be_code } else { recur } {
            by_digits
        } else {
            vec![wording]
        }
    };
    all.into_iter().flat_map(split).collect()
}

pub fn grouped<T: Copy, K: PartialEq>(items: impl Iterator<Item = T>, key: impl Fn(T) -> K) -> Vec<Vec<T>> {
    let mut groups: Vec<(K, Vec<T>)> = Vec::new();
    for item in items {
        let key = key(item);
        match groups.iter_mut().find(|it| it.0 == key) {
            Some(group) => group.1.push(item),
            None => groups.push((key, vec![item])),
        }
    }
    groups.into_iter().map(|it| it.1).collect()
}

/// Which figures are slots though all samples agree on them.
#[derive(Clone, Copy, PartialEq)]
pub enum Figures {
    None,
    /// Times, and this year's dates.
    Changing,
    /// Also amounts and other dates.
    OfRows,
    All,
}

/// How an outline writes `texts` of one wording. A figure stays only if customers share it, and it won't change by itself.
pub fn written(texts: &[&Text], figures: Figures, today: Date) -> String {
    let (own, is_in_row) = (&texts[0].tokens, figures == Figures::OfRows);
    let column = |index: usize| Vec::from_iter(texts.iter().map(|it| &it.tokens[index]));
    let varies = |index: usize| {
        own[index].is_figure() && column(index).iter().any(|it| it.written != own[index].written)
    };
    let numbers = Vec::from_iter(own.iter().filter_map(|it| it.plain.parse::<i16>().ok()));
    let has_month = own.iter().any(|it| it.form == Form::Calendar(0));
    let is_date = numbers.len() + usize::from(has_month) >= 3 || has_month && !numbers.is_empty();
    let is_recent = [today.year(), today.year() % 100].iter().any(|it| numbers.contains(it));
    let is_time = own.windows(3).any(|it| it[0].is_figure() && it[1].plain == ":" && it[2].is_figure());
    let frees_all = figures == Figures::All
        || customers(texts.iter().copied()) < 2
        || is_time
        || is_date && (is_recent || is_in_row || (0..own.len()).any(varies));
    let is_free = |index: usize| {
        frees_all || varies(index) || own[index].is_amount() && (is_in_row || (0..own.len()).any(varies))
    };
    let write = |(index, token): (usize, &Token)| match token.is_figure()
        && (figures == Figures::None || !is_free(index))
    {
        true => token.written.clone(),
        false => slot(&column(index)),
    };
    own.iter().enumerate().map(write).collect()
}

/// How an outline writes `texts` that have the same fields, with `hole` for the words in which they differ.
pub fn personal(texts: &[&Text], hole: &str) -> String {
    let is_field = |token: &Token| matches!(token.form, Form::Field(_));
    let split = Vec::from_iter(texts.iter().map(|it| Vec::from_iter(it.tokens.split(is_field))));
    let fields = texts[0].tokens.iter().filter(|it| is_field(it)).map(|it| slot(&[it]));
    let is_shared =
        customers(texts.iter().copied()) > 1 && grouped(texts.iter().copied(), Text::forms).len() > 1;
    let between = |index: usize| {
        let (all, own) = (Vec::from_iter(split.iter().map(|it| it[index])), split[0][index]);
        let is_kept = |token: &Token| matches!(&token.form, Form::Constant(it) if is_shared || token.plain.is_empty() && !it.is_empty());
        let shortest = all.iter().map(|it| it.len()).min().unwrap_or(0);
        let start = (0..shortest)
            .take_while(|&at| is_kept(&own[at]) && all.iter().all(|it| it[at] == own[at]))
            .count();
        let ends_alike = |len: &usize| {
            is_kept(&own[own.len() - len]) && all.iter().all(|it| it[it.len() - len] == own[own.len() - len])
        };
        let end = (1..=shortest - start).take_while(ends_alike).count();
        let hole = if split[0].len() > 1 && all.iter().all(|it| it.len() == start + end) { "" } else { hole };
        let [before, after] = [&own[..start], &own[own.len() - end..]]
            .map(|it| String::from_iter(it.iter().map(|it| &*it.written)));
        format!("{before}{hole}{after}")
    };
    (0..split[0].len()).map(between).zip(fields.chain([String::new()])).flat_map(|it| [it.0, it.1]).collect()
}

/// The words of a `barred` text that few of the `free` ones have. None is in all, so none lies outside their slot.
pub fn marking_words<'t>(barred: &'t Text, free: &[&Text]) -> Vec<&'t str> {
    let free = Vec::from_iter(free.iter().map(|it| it.shown().to_lowercase()));
    let having = |word: &str| free.iter().filter(|it| it.contains(&word.to_lowercase())).count();
    let rank = |word: &&str| (2 * having(word) >= free.len(), word.chars().count() < SHORTEST_MARKING);
    let constants = barred.tokens.iter().filter(|it| matches!(it.form, Form::Constant(_)));
    let words = constants.map(|it| it.plain.as_str()).filter(|it| it.contains(char::is_alphanumeric));
    let mut words = Vec::from_iter(words.filter(|it| having(it) < free.len()));
    let best = words.iter().map(rank).min();
    words.retain(|it| Some(rank(it)) == best);
    words
}
