//! One text or attribute in all samples: the wordings that it has, and how an outline writes each.

use std::{collections::BTreeSet, ops::Range};

use super::{
    Mark,
    token::{Form, LONGEST_CODE, Token, characters, slot, token, tokens},
};

use crate::{Kind, pointer::find};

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

    /// What tells it from the other variants of its place: its words and its codes.
    pub fn wording(&self) -> Vec<(&Form, Option<&str>)> {
        self.tokens.iter().map(|it| (&it.form, it.is_code.then_some(&*it.plain))).collect()
    }

    /// The forms before and after the first tokens that spell these `words`.
    pub fn around(&self, words: &str) -> Option<(Vec<Form>, Vec<Form>)> {
        let found =
            find(words, &String::from_iter(self.tokens.iter().map(|it| &*it.plain))).into_iter().next()?;
        let offset = |count: usize| self.tokens[..count].iter().map(|it| it.plain.len()).sum::<usize>();
        let [start, end] =
            [found.start, found.end].map(|at| (0..=self.tokens.len()).find(|&it| offset(it) == at));
        Some(
            [&self.tokens[..start?], &self.tokens[end?..]]
                .map(|it| it.iter().map(|it| it.form.clone()).collect())
                .into(),
        )
    }

    pub fn has_code(&self) -> bool {
        self.tokens.iter().any(|it| it.is_code)
    }

    /// What a person reads, with the names of its fields.
    pub fn shown(&self) -> String {
        let show = |token: &Token| match &token.form {
            // A question about a code is about no other figure.
            _ if token.is_figure() && !token.is_code && self.has_code() => "#".to_owned(),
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

    /// Whether each code in which it differs from an `other` of its form is long enough to be an account's number.
    pub fn has_long_codes(&self, other: &Self) -> bool {
        let mut pairs = self.tokens.iter().zip(&other.tokens);
        pairs.all(|(own, other)| !own.is_code || own.plain == other.plain || own.plain.len() > LONGEST_CODE)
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
        all.extend(if at > 0 { after_field } else { tokens }(&text[at..range.start]));
        all.push(token(Some(Form::Field(mark.pointer.name.clone())), &text[range.clone()]));
        at = range.end;
    }
    all.extend(after_field(&text[at..]));
    all
}

type Characters<'t> = [(char, &'t str)];

/// The tokens of a `text` that follows a field. A dash there is no sign of the next number.
fn after_field(text: &Characters) -> Vec<Token> {
    let (dash, rest) = text.split_at(usize::from(text.first().is_some_and(|it| it.0 == '-')));
    [tokens(dash), tokens(rest)].concat()
}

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
    let [mut all, mut own] = [tokens(text), if at_end { after_field(beside) } else { tokens(beside) }];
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
