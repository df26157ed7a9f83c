//! Guesses about the figures in a text: which are codes, and which will change by themselves.
//!
//! They only decide how the author is asked. A code is asked about by its value, and any other figure by its slot.

use std::{collections::BTreeSet, ops::Range};

use jiff::civil::Date;

use super::{
    token::{Form, LONGEST_CODE, Token, characters, slot, token, tokens},
    wording::{Text, customers, grouped},
};

/// The fewest letters at the end of a random word that may be a code.
const SHORTEST_AFFIX: usize = 2;
/// The most tokens between two figures of a date.
const WIDEST_GAP: usize = 3;

/// Which figures get a slot. Those of a wording that only one customer has always do, unless they are codes.
#[derive(Clone, Copy, PartialEq)]
pub enum Figures {
    /// Those in which the samples differ.
    Varying,
    /// Also times, and this year's dates.
    Changing,
    All,
}

/// The stretches of some `tokens` that read as a time, or as a date that exists.
fn clocks(tokens: &[Token]) -> Vec<Range<usize>> {
    let figures =
        Vec::from_iter((0..tokens.len()).filter(|&it| tokens[it].is_figure() && !tokens[it].is_amount()));
    let number = |at: usize| tokens[at].plain.parse::<i16>().ok();
    let gap = |from: usize, to: usize| String::from_iter(tokens[from + 1..to].iter().map(|it| &*it.plain));
    let exists = |[year, month, day]: [usize; 3]| {
        let [year, month, day] =
            [number(year).filter(|_| tokens[year].plain.len().is_multiple_of(2)), number(month), number(day)];
        let small = |it: Option<i16>| i8::try_from(it?).ok();
        Date::new(year.filter(|it| *it < 100 || (1900..2200).contains(it))?, small(month)?, small(day)?).ok()
    };
    let mut found = Vec::new();
    for (index, &at) in figures.iter().enumerate() {
        let is_word = |at: usize| matches!(tokens[at].form, Form::Calendar(_));
        found.extend(is_word(at).then_some(at..at + 1));
        let Some(&next) = figures.get(index + 1).filter(|&&it| it - at <= WIDEST_GAP + 1) else { continue };
        let is_time = gap(at, next) == ":" && number(at) < Some(60) && tokens[next].plain.len() == 2;
        let follows_month = index > 0 && tokens[figures[index - 1]].form == Form::Calendar(0);
        found.extend((is_time || is_word(at) || is_word(next) || follows_month).then_some(at..next + 1));
        let Some(&last) = figures.get(index + 2).filter(|&&it| it - next <= WIDEST_GAP + 1) else { continue };
        let is_mark = |gap: &str| ["-", "/", ".", ". "].contains(&gap) || !gap.is_ascii();
        let orders = [[at, next, last], [last, next, at], [last, at, next]];
        let is_date = is_mark(&gap(at, next)) && is_mark(&gap(next, last));
        found.extend((is_date && orders.into_iter().any(|it| exists(it).is_some())).then_some(at..last + 1));
    }
    found.sort_by_key(|it| it.start);
    found.dedup_by(|next, one| {
        let overlaps = next.start < one.end;
        one.end = if overlaps { one.end.max(next.end) } else { one.end };
        overlaps
    });
    found
}

/// Whether a `written` text has a number that could be a sum of money. A date or a part of a word can't.
pub fn may_have_amount(written: &str) -> bool {
    let tokens = tokens(&characters(written));
    let clocks = clocks(&tokens);
    let follows_word = |at: usize| {
        let mut before = tokens[..at].iter().rev().map(|it| &*it.plain);
        // Several letters may be a currency.
        let word = before.next().and_then(|it| {
            if "-_/".contains(it) { before.next() } else { Some(it).filter(|it| it.len() == 1) }
        });
        word.is_some_and(|it| it.bytes().all(|it| it.is_ascii_lowercase()))
    };
    let is_number =
        |at: usize| matches!(tokens[at].form, Form::Number(_)) && !clocks.iter().any(|it| it.contains(&at));
    (0..tokens.len()).any(|at| tokens[at].is_amount() || is_number(at) && !follows_word(at))
}

/// Marks the figures of the `texts` at one place that may be codes: each of which two customers share a value. After
/// the author's first refusal of a slot there, the short ones are too, and after further `refusals` all.
pub fn mark_codes(texts: &mut [Text], refusals: usize) {
    split_affixes(texts, false);
    split_affixes(texts, true);
    for alike in wordings(texts) {
        let own = texts[alike[0]].tokens.clone();
        let column = |at: usize| grouped(alike.iter().map(|&it| &texts[it]), move |it| &it.tokens[at].plain);
        let is_own = customers(alike.iter().map(|&it| &texts[it])) < 2;
        let varying = Vec::from_iter(
            (0..own.len()).filter(|&at| own[at].is_figure() && (is_own || column(at).len() > 1)),
        );
        let in_clock =
            |at: usize| alike.iter().all(|&it| clocks(&texts[it].tokens).iter().any(|it| it.contains(&at)));
        let is_shared = |at: usize| {
            // A number in brackets counts something.
            let is_count =
                at > 0 && own[at - 1].plain == "(" && own.get(at + 1).is_some_and(|it| it.plain == ")");
            column(at).iter().all(|it| !it[0].tokens[at].is_amount())
                && column(at).iter().any(|it| customers(it.iter().copied()) > 1)
                && !is_count
                && !in_clock(at)
        };
        let is_short = |at: usize| column(at).iter().all(|it| it[0].tokens[at].plain.len() <= LONGEST_CODE);
        let has_short = varying.iter().any(|&at| is_short(at) && !is_shared(at));
        let is_refused = |at: usize| refusals > 1 || refusals == 1 && (is_short(at) || !has_short);
        let mut codes = Vec::from_iter(varying.iter().copied().filter(|&at| is_shared(at) || is_refused(at)));
        // A figure that never differs is shown with them.
        let is_constant = |at: &usize| own[*at].is_figure() && !varying.contains(at) && !in_clock(*at);
        codes.extend((0..if codes.is_empty() { 0 } else { own.len() }).filter(is_constant));
        for at in codes {
            alike.iter().for_each(|&it| texts[it].tokens[at].is_code = true);
        }
    }
}

/// The indexes of the `texts` that differ only in their figures.
fn wordings(texts: &[Text]) -> Vec<Vec<usize>> {
    grouped(0..texts.len(), |it| texts[it].forms())
}

/// Makes a word of the letters at the start of random words, or `at_end`, if most of those recur among customers.
fn split_affixes(texts: &mut [Text], at_end: bool) {
    let split = |token: &Token| {
        let (text, is_letter) = (token.written.as_str(), |c: char| c.is_ascii_alphabetic());
        let at = if at_end {
            text.trim_end_matches(is_letter).len()
        } else {
            text.len() - text.trim_start_matches(is_letter).len()
        };
        let (start, end) = text.split_at(at);
        if at_end { [end, start] } else { [start, end] }.map(str::to_owned)
    };
    for alike in wordings(texts) {
        for at in (0..texts[alike[0]].tokens.len()).rev() {
            let by_affix = grouped(alike.iter().map(|&it| &texts[it]), |it| split(&it.tokens[at])[0].clone());
            let recur = by_affix.iter().filter(|it| {
                split(&it[0].tokens[at])[0].len() >= SHORTEST_AFFIX && customers(it.iter().copied()) > 1
            });
            if texts[alike[0]].tokens[at].form != Form::Random
                || 2 * recur.map(Vec::len).sum::<usize>() <= alike.len()
            {
                continue;
            }
            for &index in &alike {
                let [affix, rest] = split(&texts[index].tokens[at]);
                let mut parts =
                    [token(None, &characters(&affix)), token(Some(Form::Random), &characters(&rest))];
                parts.rotate_left(usize::from(at_end));
                texts[index].tokens.splice(at..=at, parts);
            }
        }
    }
}

/// How an outline writes `texts` of one wording.
pub fn written(texts: &[&Text], figures: Figures, today: Date) -> String {
    let own = &texts[0].tokens;
    let column = |at: usize| Vec::from_iter(texts.iter().map(|it| &it.tokens[at]));
    let varies = |at: usize| BTreeSet::from_iter(column(at).iter().map(|it| &it.written)).len() > 1;
    let will_change = |clock: &Range<usize>| {
        let tokens = &own[clock.clone()];
        let numbers = Vec::from_iter(tokens.iter().filter_map(|it| it.plain.parse::<i16>().ok()));
        numbers.iter().all(|it| *it < 100)
            && tokens.iter().any(|it| it.plain == ":" || matches!(it.form, Form::Calendar(_)))
            || [today.year(), today.year() % 100].iter().any(|it| numbers.contains(it))
    };
    let mut clocks = clocks(own);
    clocks.retain(|it| figures == Figures::Changing && (it.clone().any(varies) || will_change(it)));
    let is_own = customers(texts.iter().copied()) < 2;
    let write = |(at, token): (usize, &Token)| {
        let is_free = varies(at) || !token.is_code && (is_own || clocks.iter().any(|it| it.contains(&at)));
        if token.is_figure() && !is_free && figures != Figures::All {
            token.written.clone()
        } else {
            slot(&column(at))
        }
    };
    own.iter().enumerate().map(write).collect()
}
