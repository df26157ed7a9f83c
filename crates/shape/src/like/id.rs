//! The form of an id, which its author declares as a simple regular expression.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

/// The most characters that a pattern may count, since each costs a reader some states.
const MAX_COUNTED: usize = 64;

/// No placeholder is likely to be a word of just a pattern's length, if that is this or more.
const SHORTEST_CODE: usize = 14;

/// A pattern such as `c-[0-9]{10}`.
#[derive(Clone, Debug)]
pub struct IdPattern {
    /// There is at least one.
    pub runs: Vec<Run>,
}

/// Some characters in a row, all from one set.
#[derive(Clone, Debug)]
pub struct Run {
    pub chars: BTreeSet<char>,
    /// At least 1.
    pub fewest: usize,
    pub most: Option<usize>,
}

impl IdPattern {
    /// The pattern that `text` spells, if it is one.
    pub fn parse(mut text: &str) -> Option<Self> {
        text.bytes().all(|byte| matches!(byte, b' '..=b'~')).then_some(())?;
        let mut runs = Vec::new();
        while !text.is_empty() {
            let chars = chars(&mut text)?;
            let (fewest, most) = count(&mut text)?;
            (fewest > 0 && (fewest..=MAX_COUNTED).contains(&most.unwrap_or(fewest))).then_some(())?;
            runs.push(Run { chars, fewest, most });
        }
        let counted: usize = runs.iter().map(|run| run.most.unwrap_or(run.fewest)).sum();
        let has_outer_space = [runs.first()?, runs.last()?].iter().any(|run| run.chars.contains(&' '));
        (counted <= MAX_COUNTED && !has_outer_space).then_some(Self { runs })
    }

    /// Whether all of `text` fits.
    pub fn fits(&self, text: &str) -> bool {
        let mut ends = BTreeSet::from([0]);
        for run in &self.runs {
            let from = |&start: &usize| {
                let len = text[start..].chars().take_while(|c| run.chars.contains(c)).count();
                start + run.fewest..=start + len.min(run.most.unwrap_or(len))
            };
            ends = ends.iter().flat_map(from).collect();
        }
        ends.contains(&text.len())
    }

    /// Whether it says more of an id than its label, such as `cus_`, its marks, its length and its kind of characters.
    pub fn spells(&self) -> bool {
        let letters =
            |run: &Run| BTreeSet::from_iter(run.chars.iter().copied().filter(char::is_ascii_alphanumeric));
        let mut literal = self
            .runs
            .iter()
            .take_while(|run| run.chars.len() == 1 && !run.chars.iter().any(char::is_ascii_digit));
        // With several words, each guess could add one to the last.
        let label = literal.position(|run| letters(run).is_empty()).unwrap_or(0);
        let sets = BTreeSet::from_iter(self.runs[label..].iter().map(letters).filter(|set| !set.is_empty()));
        sets.len() != 1 || sets.iter().any(|set| tells_letters_apart(|c| set.contains(&c)))
    }

    /// Whether all its values have one length, and too many characters that vary for a word.
    pub fn is_code(&self) -> bool {
        let varying: usize = self.runs.iter().filter(|run| run.chars.len() > 1).map(|run| run.fewest).sum();
        varying >= SHORTEST_CODE && self.runs.iter().all(|run| run.most == Some(run.fewest))
    }

    /// Whether an id may have a choice of letters anywhere, and so could be a word.
    pub fn has_free_letters(&self) -> bool {
        self.runs.iter().any(|run| run.chars.len() > 1 && run.chars.iter().any(char::is_ascii_alphabetic))
    }

    /// Whether an id may have this character.
    pub fn allows(&self, c: char) -> bool {
        self.runs.iter().any(|run| run.chars.contains(&c))
    }
}

/// Whether the set that `has` some characters splits a kind of them: digits, or one case's letters or those of hex.
pub fn tells_letters_apart(has: impl Fn(char) -> bool) -> bool {
    const KINDS: [RangeInclusive<char>; 5] = ['0'..='9', 'a'..='f', 'a'..='z', 'A'..='F', 'A'..='Z'];
    let has_kind_of = |c: char| KINDS.into_iter().any(|mut kind| kind.contains(&c) && kind.all(&has));
    KINDS.into_iter().flatten().any(|c| has(c) && !has_kind_of(c))
}

/// Takes one character, or a set such as `[a-f0-9-]`, off the start of `text`.
fn chars(text: &mut &str) -> Option<BTreeSet<char>> {
    let Some(rest) = text.strip_prefix('[') else {
        let first = text.chars().next().filter(|&c| !r"\^$.|?*+(){}]".contains(c))?;
        *text = &text[1..];
        return Some([first].into());
    };
    let (set, rest) = rest.split_once(']').filter(|(set, _)| !set.starts_with('^') && !set.contains('\\'))?;
    *text = rest;
    let (mut set, mut chars) = (set.as_bytes(), BTreeSet::new());
    loop {
        let (range, rest) = match set {
            [first, b'-', last, rest @ ..] => ((first <= last).then_some(*first..=*last)?, rest),
            [only, rest @ ..] => (*only..=*only, rest),
            [] => return (!chars.is_empty()).then_some(chars),
        };
        chars.extend(range.map(char::from));
        set = rest;
    }
}

/// Takes any `+`, `{3}`, `{3,}` or `{3,5}` off the start of `text`.
fn count(text: &mut &str) -> Option<(usize, Option<usize>)> {
    if let Some(rest) = text.strip_prefix('+') {
        *text = rest;
        return Some((1, None));
    }
    let Some(rest) = text.strip_prefix('{') else { return Some((1, Some(1))) };
    let (count, rest) = rest.split_once('}')?;
    *text = rest;
    let (fewest, most) = count.split_once(',').unwrap_or((count, count));
    Some((fewest.parse().ok()?, if most.is_empty() { None } else { Some(most.parse().ok()?) }))
}
