//! What an example of 1234.56 says about how a bank spells amounts.

use super::References;
use std::fmt;

use super::medium::usual_form;
use crate::error::{Kind, Result};

/// The most characters in an example.
const MAX_EXAMPLE: usize = 32;
/// The most bytes of a picture's name in an example.
const MAX_PICTURE: usize = 256;

/// How a bank spells amounts. The default is a plain decimal, as JSON has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spelling {
    example: Option<String>,
    negative: Option<String>,
    /// What the example has in braces.
    picture: Option<String>,
    pub(super) digits: Digits,
    /// No two have the same affixes, so a text has at most one of them.
    pub(super) forms: Vec<Form>,
    /// The unusual character references of the one amount that is being read.
    pub(super) references: References,
}

/// What stands between the affixes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Digits {
    /// What parts the thousands.
    pub group: Option<char>,
    pub decimals: Decimals,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decimals {
    /// Any number after a full stop, and perhaps an exponent.
    Any,
    /// This mark, and then exactly so many.
    After(char, u8),
    /// The number is whole, and its last so many digits are the decimals.
    Implied(u8),
}

/// What surrounds the digits of amounts of one sign.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Form {
    pub prefix: Vec<char>,
    pub suffix: Vec<char>,
    pub negative: bool,
}

impl Default for Spelling {
    fn default() -> Self {
        let digits = Digits { group: None, decimals: Decimals::Any };
        Self::around(digits, Form { prefix: Vec::new(), suffix: Vec::new(), negative: false })
    }
}

impl Spelling {
    /// `example` is how the bank spells 1234.56. `negative` is how it spells -1234.56, and giving it also
    /// lets a negative amount meet an upper bound. A leading minus always makes an amount negative.
    pub fn new(example: Option<&str>, negative: Option<&str>) -> Result<Self> {
        let mut spelling = match example {
            None => Self::default(),
            Some(example) => {
                let (text, picture) = without_picture(example);
                let (digits, form) = read(&text)?;
                let signed = form.prefix.iter().any(|symbol| matches!(symbol, '-' | '('));
                let problem = format_args!("the example \"{example}\" looks negative; spell +1234.56");
                Kind::Selector.unless(!signed, problem)?;
                Self { example: Some(example.to_owned()), picture, ..Self::around(digits, form) }
            }
        };
        if let Some(negative) = negative {
            let (digits, form) = read(negative)?;
            let plain = Digits { group: None, decimals: Decimals::After('.', 2) };
            let fits = digits == if example.is_some() { spelling.digits } else { plain };
            let problem = format_args!(
                "the negative example \"{negative}\" must have the digits of {spelling}, and another sign around them"
            );
            Kind::Selector.unless(fits && form != spelling.forms[0], problem)?;
            spelling.add(Form { negative: true, ..form });
            spelling.negative = Some(negative.to_owned());
        }
        Ok(spelling)
    }

    fn around(digits: Digits, positive: Form) -> Self {
        let mut spelling = Self {
            example: None,
            negative: None,
            picture: None,
            digits,
            forms: vec![positive.clone()],
            references: References::default(),
        };
        for prefix in [[&['-'], &positive.prefix[..]].concat(), [&positive.prefix[..], &['-']].concat()] {
            spelling.add(Form { prefix, suffix: positive.suffix.clone(), negative: true });
        }
        spelling
    }

    fn add(&mut self, form: Form) {
        if !self.forms.contains(&form) {
            self.forms.push(form);
        }
    }

    /// The example of 1234.56, unless this is the default.
    pub fn example(&self) -> Option<&str> {
        self.example.as_deref()
    }

    /// Whether a negative amount may meet an upper bound.
    pub fn has_negative(&self) -> bool {
        self.negative.is_some()
    }

    /// Whether a positive amount has more than its number.
    pub(crate) fn has_currency(&self) -> bool {
        !self.forms[0].prefix.is_empty() || !self.forms[0].suffix.is_empty()
    }

    /// What a positive amount has on one side of its number, from there outwards.
    pub(crate) fn affix(&self, is_after: bool) -> Vec<char> {
        let Form { prefix, suffix, .. } = &self.forms[0];
        if is_after { suffix.clone() } else { prefix.iter().rev().copied().collect() }
    }

    /// On one side of the number, the words of each example that the other lacks there, as one phrase. The sign
    /// depends on them. Beside a longer word, one such as "by" is left out.
    pub(crate) fn sign_words(&self, is_after: bool) -> Vec<String> {
        let Some((_, negative)) = self.negative.as_deref().and_then(|it| read(it).ok()) else {
            return Vec::new();
        };
        let [ours, theirs] = [&self.forms[0], &negative].map(|form| {
            let affix = if is_after { &form.suffix } else { &form.prefix };
            Vec::from_iter(affix.split(|it| !it.is_alphabetic()).filter(|it| !it.is_empty()))
        });
        let own = [(&ours, &theirs), (&theirs, &ours)].map(|(words, others)| {
            let is_own = |word: &&[char]| !others.contains(word);
            let least = words.iter().copied().filter(is_own).map(<[_]>::len).max()?.min(3);
            let counts = |word: &&[char]| is_own(word) && word.len() >= least;
            Some(words[words.iter().position(counts)?..=words.iter().rposition(counts)?].join(&' '))
        });
        own.into_iter().flatten().map(String::from_iter).collect()
    }

    /// The name of a picture that may stand in or beside an amount's element.
    pub(crate) fn picture(&self) -> Option<&str> {
        self.picture.as_deref()
    }

    /// How an element's own text is spelled if these outer ends of the example stand beside it. It may repeat them.
    pub(super) fn within(&self, affixes: &[String; 2]) -> Self {
        let [before, after] = affixes.each_ref().map(|it| Vec::from_iter(it.chars()));
        let mut forms: Vec<Form> = Vec::new();
        for (start, end) in [(&before[..], &after[..]), (&before, &[]), (&[], &after), (&[], &[])] {
            for form in
                self.forms.iter().filter(|it| it.prefix.starts_with(&before) && it.suffix.ends_with(&after))
            {
                let prefix = form.prefix[start.len()..].to_vec();
                let suffix = form.suffix[..form.suffix.len() - end.len()].to_vec();
                if forms.iter().all(|other| (&other.prefix, &other.suffix) != (&prefix, &suffix)) {
                    forms.push(Form { prefix, suffix, negative: form.negative });
                }
            }
        }
        Self { forms, ..self.clone() }
    }

    pub(crate) fn allows_negatives(&self) -> bool {
        self.negative.is_some()
    }

    /// Every character but digits that an amount can have.
    pub(super) fn symbols(&self) -> Vec<char> {
        let affixes = self.forms.iter().flat_map(|form| form.prefix.iter().chain(&form.suffix));
        let mut symbols: Vec<char> = affixes.copied().chain(self.digits.group).chain([' ']).collect();
        match self.digits.decimals {
            Decimals::Any => symbols.extend(['.', 'e', 'E', '+']),
            Decimals::After(mark, _) => symbols.push(mark),
            Decimals::Implied(_) => {}
        }
        symbols.sort_unstable();
        symbols.dedup();
        symbols
    }
}

impl fmt::Display for Spelling {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.example {
            Some(example) => write!(f, "\"{example}\""),
            None => f.write_str("a plain decimal number such as 1234.56"),
        }
    }
}

/// `example` without a picture's name in braces, and that name.
fn without_picture(example: &str) -> (String, Option<String>) {
    let parts = example.split_once('{').and_then(|(before, rest)| Some((before, rest.split_once('}')?)));
    match parts {
        Some((before, (name, after))) if (1..=MAX_PICTURE).contains(&name.len()) => {
            (format!("{before}{after}"), Some(name.to_owned()))
        }
        _ => (example.to_owned(), None),
    }
}

fn read(example: &str) -> Result<(Digits, Form)> {
    let mut text: Vec<char> = example.trim().chars().take(MAX_EXAMPLE + 1).map(usual_form).collect();
    let fits = text.len() <= MAX_EXAMPLE
        && !text.iter().any(|&symbol| symbol.is_control() || "\"\\<&".contains(symbol));
    text.dedup_by(|left, right| *left == ' ' && *right == ' ');
    let parts = || {
        let first = text.iter().position(char::is_ascii_digit).filter(|_| fits)?;
        let last = text.iter().rposition(char::is_ascii_digit)?;
        let form =
            Form { prefix: text[..first].to_vec(), suffix: text[last + 1..].to_vec(), negative: false };
        Some((digits(&text[first..=last])?, form))
    };
    parts().ok_or_else(|| {
        Kind::Selector.error(format!(
            "\"{example}\" isn't an example of an amount. Write 1234.56 as the page shows it, in at most \
             {MAX_EXAMPLE} characters: $1,234.56 or 1.234,56 €, 123456 for cents, ¥1,235 without decimals"
        ))
    })
}

fn digits(text: &[char]) -> Option<Digits> {
    let (group, rest) = match text {
        ['1', '2', rest @ ..] => (None, rest),
        ['1', group @ (',' | '.' | ' ' | '\''), '2', rest @ ..] => (Some(*group), rest),
        _ => return None,
    };
    let count = |decimals: &[char]| match decimals {
        ['5' | '6'] => Some(1),
        ['5', '6', zeros @ ..] if zeros.iter().all(|&zero| zero == '0') => Some(decimals.len() as u8),
        _ => None,
    };
    let decimals = match rest {
        ['3', '4' | '5'] => Decimals::Implied(0),
        ['3', '4', mark @ ('.' | ','), decimals @ ..] if group != Some(*mark) => {
            Decimals::After(*mark, count(decimals)?)
        }
        ['3', '4', decimals @ ..] if group.is_none() => Decimals::Implied(count(decimals)?),
        _ => return None,
    };
    Some(Digits { group, decimals })
}
