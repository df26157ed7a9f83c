//! How a page spells amounts.

/// The decimals that an example may have.
const DECIMALS: &str = "567890";

/// What may stand before or after an example's prefix.
const SIGNS: [&str; 4] = ["", "+", "-", "−"];

/// How a page spells 1234 and some decimals, such as `$1,234.56`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AmountLike {
    /// The first is the example's own.
    pub signs: Vec<Sign>,
    /// What may part the thousands.
    pub group: Option<char>,
    /// `.` or `,`, if there are decimals.
    pub mark: Option<char>,
    pub decimals: u8,
    /// Whether more decimals may follow. They are cut off.
    pub cuts: bool,
    /// Whether those that are cut off count against each bound.
    pub minds_cut: bool,
    /// Whether a value may have an exponent.
    pub has_exponents: bool,
}

/// What may stand around the number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sign {
    pub prefix: String,
    pub suffix: String,
    pub is_negative: bool,
}

impl Sign {
    /// Whether it has a dash, other than one that stands for no decimals, as in `1.234,-`.
    pub fn has_dash(&self) -> bool {
        let is_dash = |c: char| matches!(c, '-' | '\u{2010}'..='\u{2015}' | '−' | '\u{fe63}' | '\u{ff0d}');
        let suffix =
            self.suffix.strip_prefix(['.', ',']).map_or(&*self.suffix, |it| it.trim_start_matches(is_dash));
        self.prefix.contains(is_dash) || suffix.contains(is_dash)
    }

    /// Both texts, with a `0` for the number.
    pub fn outline(&self) -> String {
        format!("{}0{}", self.prefix, self.suffix)
    }
}

impl AmountLike {
    /// The spelling of a test's bound.
    pub fn plain(decimals: u8) -> Self {
        let like = Self::parse("1234").expect("this is an example");
        Self { mark: (decimals > 0).then_some('.'), decimals, ..like }
    }

    /// Whether a JSON number can be spelled so.
    pub fn is_plain(&self) -> bool {
        self.signs[0].outline() == "0" && self.group.is_none() && self.mark != Some(',')
    }

    /// Whether it has a further way to be below zero.
    pub fn has_negative(&self) -> bool {
        self.signs.len() > 2 * SIGNS.len()
    }

    pub fn parse(like: &str) -> Option<Self> {
        let (prefix, rest) = like.split_once('1')?;
        let (group, rest) = rest.split_once("234")?;
        let after = rest.rsplit(|c: char| c.is_ascii_digit()).next()?;
        let mut fraction = rest.strip_suffix(after)?.chars();
        let mark = fraction.next();
        let decimals = fraction.as_str();
        let suffix = after.strip_prefix('*').filter(|_| mark.is_some()).unwrap_or(after);
        let mut group = group.chars();
        let (group, excess) = (group.next(), group.next());
        let is_valid = excess.is_none()
            && group.is_none_or(|group| ",.'’ \u{a0}\u{2009}\u{202f}".contains(group))
            && !prefix.chars().chain(suffix.chars()).any(char::is_numeric)
            && mark
                .is_none_or(|mark| ".,".contains(mark) && group != Some(mark) && !suffix.starts_with(mark))
            && DECIMALS.starts_with(decimals);
        let signs = SIGNS.into_iter().flat_map(|sign| {
            let is_negative = !"+".contains(sign);
            let prefixes = [format!("{sign}{prefix}"), format!("{prefix}{sign}")];
            prefixes.map(|prefix| Sign { prefix, suffix: suffix.to_owned(), is_negative })
        });
        let (decimals, cuts) = (decimals.len() as u8, suffix != after);
        is_valid.then(|| Self {
            signs: signs.collect(),
            group,
            mark,
            decimals,
            cuts,
            minds_cut: false,
            has_exponents: false,
        })
    }

    /// Adds another way to spell the example below zero, such as `($1,234.56)`.
    pub fn with_negative(mut self, example: &str) -> Option<Self> {
        let other = Self::parse(example)?;
        let sign = Sign { is_negative: true, ..other.signs[0].clone() };
        let outline = sign.outline();
        let is_told = outline.char_indices().any(|(at, c)| self.is_minus(&outline[..at], c));
        let is_alike = (other.group, other.mark, other.decimals) == (self.group, self.mark, self.decimals);
        self.signs.push(sign);
        (is_told && is_alike).then_some(self)
    }

    /// Whether `c` shows that an amount is negative, if it comes after `before` in a [`Sign::outline`].
    pub fn is_minus(&self, before: &str, c: char) -> bool {
        let start = format!("{before}{c}");
        let may_be_in_number = c == '0' || before.ends_with('0') && Some(c) == self.group;
        !may_be_in_number && self.signs.iter().all(|it| it.is_negative || !it.outline().starts_with(&start))
    }

    /// The amount in units of the last decimal.
    pub fn read(&self, text: &str) -> Option<i128> {
        self.readings(text).map(|[cut, _]| cut)
    }

    /// The amount, and what it is if any decimals that were cut off make a whole unit. A bound must hold of both.
    pub fn readings(&self, text: &str) -> Option<[i128; 2]> {
        let text = self.without_exponent(text)?;
        self.signs.iter().find_map(|sign| {
            let number = text.strip_prefix(&sign.prefix)?.strip_suffix(&sign.suffix)?;
            let units = self.units(number)?;
            let fraction = self.mark.and_then(|mark| number.split_once(mark)).unwrap_or_default().1;
            let is_cut =
                self.minds_cut && fraction.bytes().skip(self.decimals.into()).any(|digit| digit != b'0');
            Some([units, units.checked_add(is_cut.into())?].map(|it| if sign.is_negative { -it } else { it }))
        })
    }

    fn units(&self, number: &str) -> Option<i128> {
        let (whole, fraction) = match self.mark.and_then(|mark| number.split_once(mark)) {
            Some((_, "")) => return None,
            parts => parts.unwrap_or((number, "")),
        };
        let whole = self.ungrouped(whole)?;
        let decimals = usize::from(self.decimals);
        let is_number = !whole.is_empty()
            && whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit())
            && (self.cuts || fraction.len() <= decimals);
        format!("{whole}{fraction:0<decimals$.decimals$}").parse().ok().filter(|_| is_number)
    }

    /// The digits may be in one piece, in threes, or as in India in twos and a last three.
    fn ungrouped(&self, whole: &str) -> Option<String> {
        let groups: Vec<&str> = whole.split(|c| Some(c) == self.group).collect();
        let [first, middle @ .., last] = &groups[..] else { return Some(whole.to_owned()) };
        let fits = |len: usize| (1..=len).contains(&first.len()) && middle.iter().all(|it| it.len() == len);
        (last.len() == 3 && (fits(3) || fits(2))).then(|| groups.concat())
    }
}
