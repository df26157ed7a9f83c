//! Spellings of amounts and dates, which an author gives by example.

use jiff::civil::Date;

use crate::escapes::{after, before, spellings};

/// How a page spells 1234 and some decimals, such as `$1,234.56`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AmountLike {
    pub prefix: String,
    /// What parts the thousands.
    pub group: Option<char>,
    /// `.` or `,`, if there are decimals.
    pub mark: Option<char>,
    pub decimals: u8,
    pub suffix: String,
}

impl AmountLike {
    /// The spelling of a JSON number, and of a test's bound.
    pub fn plain(decimals: u8) -> Self {
        Self { mark: (decimals > 0).then_some('.'), decimals, ..Self::default() }
    }

    pub fn is_plain(&self) -> bool {
        *self == Self::plain(self.decimals)
    }

    pub fn parse(like: &str) -> Option<Self> {
        let (prefix, rest) = like.split_once('1')?;
        let (group, rest) = rest.split_once("234")?;
        let suffix = rest.rsplit(|c: char| c.is_ascii_digit()).next()?;
        let mut fraction = rest.strip_suffix(suffix)?.chars();
        let mark = fraction.next();
        let decimals = fraction.as_str();
        let mut group = group.chars();
        let (group, excess) = (group.next(), group.next());
        let mut texts = prefix.chars().chain(suffix.chars());
        let is_valid = excess.is_none()
            && group.is_none_or(|group| ",.'’ \u{a0}\u{2009}\u{202f}".contains(group))
            && texts.all(|c| !c.is_numeric() && !"-−()\\".contains(c))
            && mark
                .is_none_or(|mark| ".,".contains(mark) && group != Some(mark) && !suffix.starts_with(mark))
            && "567890".starts_with(decimals);
        let decimals = decimals.len() as u8;
        is_valid.then(|| Self { prefix: prefix.into(), group, mark, decimals, suffix: suffix.into() })
    }

    /// The amount in units of the last decimal. One `-` may stand before or after the prefix.
    pub fn read(&self, spelling: &str) -> Option<i128> {
        let signed = spelling.strip_prefix('-');
        let rest = after(signed.unwrap_or(spelling), &self.prefix)?;
        let (sign, rest) = match (signed, rest.strip_prefix('-')) {
            (Some(_), _) => (-1, rest),
            (None, Some(rest)) => (-1, rest),
            (None, None) => (1, rest),
        };
        let number = before(rest, &self.suffix)?;
        let (whole, fraction) = match self.mark.and_then(|mark| number.split_once(mark)) {
            Some((_, "")) => return None,
            parts => parts.unwrap_or((number, "")),
        };
        let missing = usize::from(self.decimals).checked_sub(fraction.len())?;
        let digits = self.ungrouped(whole)? + fraction + &"0".repeat(missing);
        let is_number = !whole.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
        digits.parse::<i128>().ok().filter(|_| is_number).map(|units| sign * units)
    }

    fn ungrouped(&self, whole: &str) -> Option<String> {
        let Some(group) = self.group else { return Some(whole.into()) };
        let mut groups = vec![whole];
        for spelling in spellings(&group.to_string()) {
            groups = groups.iter().flat_map(|group| group.split(&spelling)).collect();
        }
        let in_threes = (1..=3).contains(&groups[0].len()) && groups[1..].iter().all(|one| one.len() == 3);
        in_threes.then(|| groups.concat())
    }
}

const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];

/// How a page spells the last day of 2026, such as `31 Dec 2026`.
#[derive(Clone, Debug)]
pub struct DateLike {
    /// Has one year, one month and one day.
    pub pieces: Vec<Piece>,
    /// Whether printable ASCII without escapes, such as a time, may follow.
    pub has_tail: bool,
}

#[derive(Clone, Debug)]
pub enum Piece {
    Year,
    Month,
    /// Each month's name.
    Named(Vec<String>),
    Day,
    Literal(char),
}

impl DateLike {
    pub fn parse(like: &str) -> Option<Self> {
        let names = |spell: fn(&str) -> String| Piece::Named(MONTHS.map(spell).to_vec());
        let parts = [
            ("2026", 0, Piece::Year),
            ("12", 1, Piece::Month),
            ("December", 1, names(str::to_owned)),
            ("Dec", 1, names(|name| name[..3].to_owned())),
            ("DEC", 1, names(|name| name[..3].to_uppercase())),
            ("31", 2, Piece::Day),
        ];
        let has_tail = like.ends_with('*');
        let mut rest = like.strip_suffix('*').unwrap_or(like);
        let mut pieces = Vec::new();
        let mut counts = [0; 3];
        while let Some(next) = rest.chars().next() {
            let (len, piece) = match parts.iter().find(|(example, ..)| rest.starts_with(example)) {
                Some((example, part, piece)) => {
                    counts[*part] += 1;
                    (example.len(), piece.clone())
                }
                None if next.is_numeric() => return None,
                None => (next.len_utf8(), Piece::Literal(next)),
            };
            pieces.push(piece);
            rest = &rest[len..];
        }
        let is_parted = !has_tail || matches!(pieces.last(), Some(Piece::Literal(_)));
        (counts == [1; 3] && is_parted).then_some(Self { pieces, has_tail })
    }

    /// The fewest digits of a day or a month. Numbers that touch need their leading zeros.
    pub fn fewest_digits(&self) -> usize {
        let is_number = |piece: &Piece| matches!(piece, Piece::Year | Piece::Month | Piece::Day);
        if self.pieces.windows(2).any(|pair| pair.iter().all(is_number)) { 2 } else { 1 }
    }

    /// The date, if it exists.
    pub fn read(&self, spelling: &str) -> Option<Date> {
        let fewest = self.fewest_digits();
        let (mut year, mut month, mut day) = (0, 0, 0);
        let mut rest = spelling;
        for piece in &self.pieces {
            match piece {
                Piece::Year => (year, rest) = number(rest, 4, 4)?,
                Piece::Month => (month, rest) = number(rest, fewest, 2)?,
                Piece::Day => (day, rest) = number(rest, fewest, 2)?,
                Piece::Named(names) => {
                    let named = |(month, name): (i16, &String)| Some((month, rest.strip_prefix(name)?));
                    (month, rest) = (1..).zip(names).find_map(named)?;
                }
                Piece::Literal(literal) => rest = after(rest, &literal.to_string())?,
            }
        }
        let is_whole = rest.bytes().all(|byte| self.has_tail && is_plain(byte));
        Date::new(year, month as i8, day as i8).ok().filter(|_| is_whole)
    }
}

/// Whether `byte` is printable ASCII that a JSON string has as it is.
pub fn is_plain(byte: u8) -> bool {
    (b' '..=b'~').contains(&byte) && !b"\"\\".contains(&byte)
}

/// The number that `text` starts with, and what follows it.
fn number(text: &str, fewest: usize, most: usize) -> Option<(i16, &str)> {
    let len = text.bytes().take(most).take_while(u8::is_ascii_digit).count();
    let number = text[..len].parse().ok().filter(|_| len >= fewest)?;
    Some((number, &text[len..]))
}
