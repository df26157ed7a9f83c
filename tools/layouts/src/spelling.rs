//! How banks write amounts and dates.

use crate::dice::Dice;

/// A year, a month and a day.
pub type Day = (i64, i64, i64);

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

/// What shows that an amount is below zero.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sign {
    /// The texts around an amount that is above zero, and those around one below.
    Around([(&'static str, &'static str); 2]),
    /// A minus between the currency's symbol and the digits.
    AfterSymbol,
    /// A cell with the first word or the second.
    Cell([&'static str; 2]),
    /// The amount's element has the first class or the second.
    Class([&'static str; 2]),
    /// The amount is red.
    Red,
    /// The first markup stands before the amount, or the second: a drawing, or a dot in some colour.
    Beside([&'static str; 2]),
    /// Credits and debits have a column each.
    Columns,
}

const MINUS: Sign = Sign::Around([("", ""), ("-", "")]);

#[derive(Clone, Copy, Debug)]
pub struct Money {
    prefix: &'static str,
    group: &'static str,
    /// Empty if the bank counts cents.
    point: &'static str,
    suffix: &'static str,
    pub sign: Sign,
}

impl Money {
    pub fn for_people(dice: &mut Dice) -> Self {
        let (prefix, group, point, suffix) = dice.pick(&[
            ("$", ",", ".", ""),
            ("$", ",", ".", ""),
            ("£", ",", ".", ""),
            ("", ",", ".", ""),
            ("", "", ".", ""),
            ("", ".", ",", ""),
            ("", ".", ",", " €"),
            ("", "\u{a0}", ",", "\u{a0}€"),
            ("", " ", ",", " kr"),
            ("CHF ", "'", ".", ""),
            ("R$ ", ".", ",", ""),
            ("", ",", ".", " CAD"),
        ]);
        let sign = dice.pick(&[
            MINUS,
            MINUS,
            MINUS,
            Sign::AfterSymbol,
            Sign::Around([("+", ""), ("-", "")]),
            Sign::Around([("", ""), ("−", "")]),
            Sign::Around([("", ""), ("- ", "")]),
            Sign::Around([("", ""), ("", "-")]),
            Sign::Around([("", ""), ("(", ")")]),
            Sign::Around([("", ""), ("", " OD")]),
            Sign::Around([("", " CR"), ("", " DR")]),
            Sign::Cell(["CR", "DR"]),
            Sign::Cell(["", "DR"]),
            Sign::Columns,
        ]);
        Self { prefix, group, point, suffix, sign }
    }

    pub fn for_programs(dice: &mut Dice) -> Self {
        let sign = dice.pick(&[MINUS, MINUS, MINUS, Sign::Cell(["CRDT", "DBIT"])]);
        Self { prefix: "", group: "", point: dice.pick(&[".", ".", ".", ""]), suffix: "", sign }
    }

    /// Whether the text of an amount has its sign.
    pub fn is_signed(&self) -> bool {
        matches!(self.sign, Sign::Around(_) | Sign::AfterSymbol)
    }

    pub fn has_symbol(&self) -> bool {
        !self.prefix.is_empty() || !self.suffix.is_empty()
    }

    /// A bound in the bank's units.
    pub fn bound(&self, cents: i64) -> String {
        (if self.point.is_empty() { cents } else { cents / 100 }).to_string()
    }

    /// The bank's spelling of the guide's example.
    pub fn like(&self) -> String {
        self.write(if self.point.is_empty() { 1234 } else { 123_456 })
    }

    pub fn digits(&self, cents: i64) -> String {
        let cents = cents.abs();
        if self.point.is_empty() {
            return cents.to_string();
        }
        let mut whole = (cents / 100).to_string();
        for at in (1..whole.len()).rev().skip(2).step_by(3) {
            whole.insert_str(at, self.group);
        }
        format!("{whole}{}{:02}", self.point, cents % 100)
    }

    pub fn write(&self, cents: i64) -> String {
        let (before, inside, after) = match self.sign {
            Sign::Around(texts) => {
                let (before, after) = texts[usize::from(cents < 0)];
                (before, "", after)
            }
            Sign::AfterSymbol if cents < 0 => ("", "-", ""),
            _ => ("", "", ""),
        };
        [before, self.prefix, inside, &self.digits(cents), self.suffix, after].concat()
    }
}

pub const DATES_FOR_PEOPLE: [&str; 8] =
    ["%m/%d/%Y", "%d/%m/%Y", "%d.%m.%Y", "%m/%d/%y", "%d %b %Y", "%B %e, %Y", "%d-%b-%y", "%Y-%m-%d"];
pub const DATES_FOR_PROGRAMS: [&str; 4] = ["%Y-%m-%d", "%Y-%m-%dT09:30:00Z", "%Y%m%d", "%Y%m%d093000"];

/// Spells a day by a `pattern` like those of `strftime`.
pub fn write_day(pattern: &str, (year, month, day): Day) -> String {
    let name = MONTHS[month as usize - 1];
    let parts = [
        ("%Y", year.to_string()),
        ("%y", format!("{:02}", year % 100)),
        ("%m", format!("{month:02}")),
        ("%b", name[..3].to_owned()),
        ("%B", name.to_owned()),
        ("%d", format!("{day:02}")),
        ("%e", day.to_string()),
    ];
    parts.iter().fold(pattern.to_owned(), |text, (mark, part)| text.replace(mark, part))
}
