//! The spelling in which reports give an amount or a date.
//!
//! A proof binds their digits, their sign and where those stand. Whatever else a page has there leaves only fillers in
//! a slot, so a prover could state any other text that fits the example. The example supplies those parts.

use super::{AmountLike, Calendar, DateLike, Piece, Sign, is_in_time};

impl AmountLike {
    /// The amount that a page has as `spelling`, which decodes to `text`.
    pub fn respell(&self, spelling: &str, text: &str) -> Option<String> {
        let text = &self.without_exponent(text)?;
        let start = text.find(|c: char| c.is_ascii_digit())?;
        let end = text.rfind(|c: char| c.is_ascii_digit())? + 1;
        let stated = self.signs.iter().find(|it| it.prefix == text[..start] && it.suffix == text[end..])?;
        let Sign { prefix, suffix, .. } =
            self.signs.iter().find(|it| self.marks(it) == self.marks(stated))?;
        // A slot also tells whether a leading minus took more than one byte.
        let is_wide = !spelling.starts_with(|c: char| c.is_ascii() && text.starts_with(c));
        let prefix =
            prefix.strip_prefix('-').filter(|_| is_wide).map_or(prefix.clone(), |rest| format!("−{rest}"));

        let number = &text[start..end];
        let (whole, fraction) =
            number.split_at(self.mark.and_then(|it| number.find(it)).unwrap_or(number.len()));
        let mut whole = whole.to_owned();
        let has_gaps = whole.bytes().all(|byte| byte.is_ascii_digit()) && !spelling.contains(&whole);
        if let Some(group) = self.group.filter(|_| has_gaps) {
            let len = whole.len();
            (3..len).step_by(3).for_each(|after| whole.insert(len - after, group));
        }
        Some(format!("{prefix}{whole}{fraction}{suffix}"))
    }

    /// How many minus signs a slot gets for `sign`, before the number and after it.
    fn marks(&self, sign: &Sign) -> [usize; 2] {
        let outline = sign.outline();
        let mut marks = [0; 2];
        for (at, c) in outline.char_indices() {
            marks[usize::from(at > sign.prefix.len())] += usize::from(self.is_minus(&outline[..at], c));
        }
        marks
    }
}

impl DateLike {
    /// The date that a page has as `text`, once that is decoded.
    pub fn respell(&self, text: &str) -> Option<String> {
        match self {
            Self::Calendar(calendar) => calendar.respell(text, self.read(text)?.month().unsigned_abs()),
            Self::Epoch(_) => Some(text.to_owned()),
        }
    }
}

impl Calendar {
    /// Gives days and months two digits, and a month its shortest name. A time loses its no-break spaces.
    fn respell(&self, mut rest: &str, month: u8) -> Option<String> {
        let mut text = String::new();
        for (index, piece) in self.pieces.iter().enumerate() {
            let digits = |most: usize| {
                let len = rest.bytes().take(most).take_while(u8::is_ascii_digit).count();
                (len, format!("{:0>most$}", &rest[..len]))
            };
            let (len, part) = match piece {
                Piece::Year => digits(4),
                Piece::ShortYear | Piece::Month | Piece::Day => digits(2),
                Piece::Named(names) => {
                    let own = || names.iter().filter(|it| it.0 == month).map(|it| it.1.as_str());
                    let len = own().filter(|name| rest.starts_with(name)).map(str::len).max()?;
                    (len, own().min_by_key(|name| name.len())?.to_owned())
                }
                Piece::Literal(literal) => (literal.len_utf8(), literal.to_string()),
                Piece::Any => {
                    let ends =
                        |c: char| !is_in_time(c) || self.pieces.get(index + 1) == Some(&Piece::Literal(c));
                    let time = rest.split(ends).next()?;
                    (time.len(), time.chars().filter(char::is_ascii).collect())
                }
            };
            text += &part;
            rest = rest.get(len..)?;
        }
        Some(text)
    }
}
