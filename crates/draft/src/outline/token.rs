//! A text as words and figures, and the slot that takes what the samples have for a figure.

use std::{collections::BTreeSet, sync::LazyLock};

use blindnotary_shape::outline::sample::SECRET;
use blindnotary_text::unescape;
use jiff::civil::date;

use crate::spelling::{self, PRESS_MONTHS, Written, is_symbol};

/// The most digits of a number that may be a code for a kind of account, though no two customers share it.
pub const LONGEST_CODE: usize = 3;
const COMMENT: &str = "<!---->";
const CDATA: [&str; 2] = ["<![CDATA[", "]]>"];
/// The fewest characters of a word with letters and digits that is taken for a random one.
const SHORTEST_RANDOM: usize = 8;
/// The shortest `{token}` whose length may vary.
const SHORTEST_VARYING: usize = 16;

/// Each way to write the months, the days of the week or the halves of a day, after the index of which it is.
static CALENDAR: LazyLock<Vec<(usize, Vec<String>)>> = LazyLock::new(|| {
    let all = |format: &str| {
        let times = (1..=12).map(|it| date(2027, it, it).at(2 * it - 1, 0, 0, 0));
        let times = times.chain((1..=7).map(|it| date(2027, 1, it).at(0, 0, 0, 0)));
        Vec::from_iter(BTreeSet::from_iter(times.map(|it| it.strftime(format).to_string())))
    };
    let formats = [(0, "%b"), (0, "%B"), (0, "%^b"), (1, "%a"), (1, "%A"), (2, "%p"), (2, "%P")];
    let mut styles = Vec::from_iter(formats.map(|(what, format)| (what, all(format))));
    styles.push((0, PRESS_MONTHS.map(str::to_owned).into()));
    styles.push((2, ["a.m.", "p.m."].map(str::to_owned).into()));
    styles
});

/// What a [`Token`] is. Texts whose tokens differ only in their figures have one wording.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Form {
    /// A word, or any other character, as the page spells it.
    Constant(String),
    /// After any currency's symbol.
    Number(String),
    /// A month or the like, by its index in [`CALENDAR`].
    Calendar(usize),
    Random,
    Secret,
    Field(String),
    /// A whole text that is spelled like the amount with this name.
    Like(String),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Token {
    pub form: Form,
    pub written: String,
    pub plain: String,
    /// Whether it is a figure that is asked about like a word, since it may tell a kind of account.
    pub is_code: bool,
}

/// Whether a `word` is that of a month, a day of the week or half of a day, in any case.
pub fn is_of_calendar(word: &str) -> bool {
    CALENDAR.iter().flat_map(|it| &it.1).any(|it| it.split('.').any(|it| it.eq_ignore_ascii_case(word)))
}

/// Each character of a `written` text, with its spelling. What is never read is NUL.
pub fn characters(written: &str) -> Vec<(char, &str)> {
    let (mut all, mut rest) = (Vec::new(), written);
    while let Some(first) = rest.chars().next() {
        let unread = [COMMENT, SECRET, CDATA[0], CDATA[1]].into_iter().find(|it| rest.starts_with(it));
        let reference = rest.bytes().take(12).position(|it| it == b';').filter(|_| first == '&');
        let reference = reference.map(|end| (Vec::from_iter(unescape(&rest[..=end]).chars()), end + 1));
        let (read, len) = match (unread, reference) {
            (Some(unread), _) => ('\0', unread.len()),
            (_, Some((read, len))) if read.len() == 1 => (read[0], len),
            _ if first == '{' => ('{', rest.find('}').map_or(1, |end| end + 1)),
            _ => (first, first.len_utf8()),
        };
        all.push((read, rest.split_at(len).0));
        rest = &rest[len..];
    }
    all
}

/// What a person reads for a `written` text.
pub fn plain(written: &str) -> String {
    characters(written).into_iter().map(|it| it.0).filter(|&it| it != '\0').collect()
}

pub fn token(form: Option<Form>, characters: &[(char, &str)]) -> Token {
    let written = String::from_iter(characters.iter().map(|it| it.1));
    let plain = characters.iter().map(|it| it.0).filter(|&it| it != '\0').collect();
    Token { form: form.unwrap_or_else(|| Form::Constant(written.clone())), written, plain, is_code: false }
}

pub fn tokens(characters: &[(char, &str)]) -> Vec<Token> {
    // No hole but a lone one may stand in CDATA.
    if let [open, inside @ .., close] = characters
        && [open.1, close.1] == CDATA
    {
        return [&[*open], inside, &[*close]].map(|it| token(None, it)).into();
    }
    let text = Vec::from_iter(characters.iter().map(|it| it.0));
    let has_digit = text.iter().any(char::is_ascii_digit);
    let (mut all, mut at) = (Vec::new(), 0);
    while at < text.len() {
        let (rest, follows_word) = (&text[at..], at > 0 && text[at - 1].is_alphanumeric());
        let follows_point = at > 1 && text[at - 1] == '.' && text[at - 2].is_ascii_digit();
        let letters = rest.iter().take_while(|it| it.is_alphabetic()).count();
        let figure = || {
            random(rest)
                .or_else(|| number(rest, follows_word, follows_point))
                .or_else(|| calendar(rest, letters))
        };
        let (form, len) = match has_digit.then(figure).flatten() {
            _ if characters[at].1 == SECRET => (Some(Form::Secret), 1),
            Some((form, len)) => (Some(form), len),
            None => (None, letters.max(1)),
        };
        all.push(token(form, &characters[at..at + len]));
        at += len;
    }
    all
}

/// Whether a form's value is one long code, whatever its parts, as a signed guard against forgery is.
pub fn is_long_code(written: &str) -> bool {
    written.len() >= 2 * SHORTEST_VARYING
        && written.bytes().all(|it| it.is_ascii_alphanumeric() || b"+-./=_".contains(&it))
        && written.contains(|c: char| c.is_ascii_digit())
}

fn random(text: &[char]) -> Option<(Form, usize)> {
    let word = &text[..text.iter().take_while(|it| it.is_ascii_alphanumeric() || **it == '-').count()];
    let signs = Vec::from_iter(word.iter().filter(|it| **it != '-').map(char::is_ascii_digit));
    let changes = signs.windows(2).filter(|it| it[0] != it[1]).count();
    let is_hexadecimal = word.iter().all(|it| it.is_ascii_hexdigit() || *it == '-');
    let is_long = word.len() >= 2 * SHORTEST_VARYING && is_hexadecimal;
    let is_mixed = changes > 2 && word.len() >= SHORTEST_RANDOM && (is_hexadecimal || !word.contains(&'-'));
    (is_long || is_mixed).then_some((Form::Random, word.len()))
}

/// An amount with its sign and symbol, or else some digits.
fn number(text: &[char], follows_word: bool, follows_point: bool) -> Option<(Form, usize)> {
    let is = |at: usize, is_it: fn(char) -> bool| text.get(at).is_some_and(|&it| is_it(it));
    let digits = |at: usize| text.iter().skip(at).take_while(|it| it.is_ascii_digit()).count();
    let sign = |at: usize| usize::from(is(at, |it| "+-−".contains(it)) && (at > 0 || !follows_word));
    let symbol = sign(0)..sign(0) + usize::from(is(sign(0), is_symbol));
    let symbol =
        symbol.start..symbol.end + usize::from(!symbol.is_empty() && is(symbol.end, char::is_whitespace));
    let start = symbol.end + if symbol.is_empty() { 0 } else { sign(symbol.end) };
    let plain = start + Some(digits(start)).filter(|&it| it > 0)?;
    let mut end = plain;
    let is_group =
        |at: usize| is(at, |it| ",.'’".contains(it) || it.is_whitespace()) && text[at] == text[plain];
    while plain - start <= 3 && is_group(end) && digits(end + 1) == 3 {
        end += 4;
    }
    let has_decimals = |at: usize| is(at, |it| ".,".contains(it)) && digits(at + 1) > 0;
    if has_decimals(end) {
        end += 1 + digits(end + 1);
    }
    // A date such as 31.12.2026 is three numbers.
    let end = if has_decimals(end) || follows_point { plain } else { end };
    Some((Form::Number(text[symbol].iter().collect()), end))
}

fn calendar(text: &[char], letters: usize) -> Option<(Form, usize)> {
    let words = CALENDAR.iter().flat_map(|(what, words)| words.iter().map(move |it| (*what, it)));
    let fitting = words
        .filter(|(_, word)| word.len() >= letters && word.chars().eq(text.iter().copied().take(word.len())));
    fitting.max_by_key(|it| it.1.len()).map(|(what, word)| (Form::Calendar(what), word.len()))
}

/// The amounts in a `written` text, each in units of its last digit. Those that `may_be_plain` need no point or symbol.
pub fn amounts(written: &str, may_be_plain: bool) -> Vec<i128> {
    let tokens = tokens(&characters(written));
    let amount = |token: &Token| {
        let units: i64 = token.plain.replace(|c: char| !c.is_ascii_digit(), "").parse().ok()?;
        Some(i128::from(if token.plain.contains(['-', '−']) { -units } else { units }))
    };
    // Short codes would add up by chance.
    tokens
        .iter()
        .filter(|it| it.is_amount() || may_be_plain && it.is_figure() && it.plain.len() > LONGEST_CODE)
        .filter_map(amount)
        .collect()
}

impl Token {
    /// Whether it is a number with more than digits.
    pub fn is_amount(&self) -> bool {
        matches!(self.form, Form::Number(_) | Form::Like(_))
            && !self.plain.bytes().all(|it| it.is_ascii_digit())
    }

    pub fn is_figure(&self) -> bool {
        matches!(self.form, Form::Number(_) | Form::Like(_) | Form::Calendar(_) | Form::Random)
    }
}

/// The slot for some `tokens` of one form.
pub fn slot(tokens: &[&Token]) -> String {
    let seen = BTreeSet::from_iter(tokens.iter().map(|it| it.plain.clone()));
    match &tokens[0].form {
        Form::Constant(written) => written.clone(),
        Form::Field(name) => format!("{{{name}}}"),
        Form::Like(name) => format!("{{like {name}}}"),
        Form::Secret => SECRET.to_owned(),
        Form::Number(_) if !tokens.iter().any(|it| it.is_amount()) => "{digits}".to_owned(),
        Form::Number(_) => {
            let mut values = Vec::from_iter(seen);
            values.sort_by_key(|it| std::cmp::Reverse(it.len()));
            let like = spelling::amounts(&values, Written::ForPeople).into_iter().next();
            format!("{{amount {}}}", like.unwrap_or_else(|| "1234.56*".to_owned()))
        }
        Form::Calendar(what) => {
            let styles = || CALENDAR.iter().filter(|it| it.0 == *what).map(|it| &it.1);
            let has_all = |words: &&Vec<String>| seen.iter().all(|it| words.contains(it));
            let fitting = styles().filter(|it| has_all(it) || !styles().any(|it| has_all(&it)));
            let words = BTreeSet::from_iter(fitting.flatten().map(String::as_str));
            format!("{{one of {}}}", Vec::from_iter(words).join("|"))
        }
        Form::Random => match Vec::from_iter(BTreeSet::from_iter(seen.iter().map(String::len)))[..] {
            [len] => format!("{{token {len}}}"),
            [fewest, .., most] if fewest >= SHORTEST_VARYING => {
                format!("{{token {SHORTEST_VARYING}-{}}}", 512.min(2 * most))
            }
            _ => "{text}".to_owned(),
        },
    }
}
