//! What each kind of hole takes.

use std::ops::RangeInclusive;

use blindnotary_text::Charset;

use crate::compile::machine::{Machine, Out, Pattern};
use crate::compile::spelling;
use crate::json::Json;
use crate::language::{Field, Kind};
use crate::like::{DateLike, Piece as DatePiece};
use crate::outline::cut::lexers::{Cdata, Lexer, Step};
use crate::outline::table::Table;
use crate::outline::tree::{Hole, Role};
use crate::parse::{field, source::Source};
use crate::{Edition, Escapes};

/// The most bytes of a token, since each costs a reader a state.
const LONGEST_TOKEN: usize = 512;

/// The fewest bytes of a token whose length varies. A shorter one could be any word.
const SHORTEST_VARYING: usize = 16;

/// The lengths of a token with which an edit may hide a code.
pub const CODE_LENGTHS: RangeInclusive<usize> = SHORTEST_VARYING..=LONGEST_TOKEN;

/// Where a hole stands.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Within {
    Text,
    /// An attribute's value.
    Quotes {
        quote: u8,
        is_tame: bool,
    },
    /// A value without quotes.
    Bare,
    Cdata,
    /// The rest of a tag, where none may.
    Tag,
}

impl Within {
    /// Whether a hole may take `byte`, which is so unless that could end its token.
    fn allows(self, byte: u8) -> bool {
        byte != 0
            && match self {
                Self::Text => byte != b'<',
                Self::Quotes { quote, is_tame } => byte != quote && !(is_tame && byte == b'<'),
                Self::Bare => is_in_token(byte),
                // There an `&` starts no reference.
                Self::Cdata => !b"]&".contains(&byte),
                Self::Tag => false,
            }
    }
}

/// Whether a `{token}` takes `byte`.
pub fn is_in_token(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"+-./=_".contains(&byte)
}

/// A script's content that isn't empty and has no `</` or `<!`, and so ends at its end tag for every browser.
pub fn json() -> Hole {
    // The state says whether the last byte, if there is any, was a `<`.
    let step = |last: Option<bool>, byte| {
        (last != Some(true) || !b"/!".contains(&byte)).then_some(Some(byte == b'<'))
    };
    Hole::blind(Role::Json, Table::silent(None, step, |last| last.is_some()))
}

type Made = Result<Hole, String>;

/// Makes the holes of one place.
pub struct Holes {
    pub within: Within,
    pub charset: Charset,
    pub escapes: Escapes,
    /// Whether an amount can't be below zero.
    pub is_unsigned: bool,
}

impl Holes {
    pub fn any(&self, role: Role) -> Hole {
        let table = if self.within == Within::Cdata {
            let step =
                |cdata: Cdata, byte| if let Step::To(next) = cdata.step(byte)? { Some(next) } else { None };
            Table::silent(Cdata(0), step, |_| true)
        } else {
            Table::silent((), |(), byte| self.within.allows(byte).then_some(()), |()| true)
        };
        Hole { takes_words: true, ..Hole::blind(role, table) }
    }

    pub fn digits(&self) -> Hole {
        Hole::blind(
            Role::Slot,
            Table::silent(false, |_, byte| byte.is_ascii_digit().then_some(true), |it| it),
        )
    }

    /// The value of one key of an address's query, as that spells it.
    pub fn cursor(&self) -> Hole {
        let step =
            |_, byte: u8| (byte.is_ascii_alphanumeric() || b"%-._~=:,".contains(&byte)).then_some(true);
        Hole { takes_words: true, ..Hole::blind(Role::Cursor, Table::silent(false, step, |it| it)) }
    }

    pub fn token(&self, length: &str) -> Made {
        let (fewest, most) = length.split_once('-').unwrap_or((length, length));
        let [fewest, most] = [fewest, most].map(|it| it.parse().unwrap_or(0));
        if !(1..=most).contains(&fewest) || most > LONGEST_TOKEN || fewest < most.min(SHORTEST_VARYING) {
            return Err(format!(
                "a token has one length, such as 32, or a range that starts at {SHORTEST_VARYING} or more. It may have \
                 {LONGEST_TOKEN} bytes"
            ));
        }
        let step = |len: usize, byte| (len < most && is_in_token(byte)).then_some(len + 1);
        Ok(Hole::blind(Role::Slot, Table::silent(0, step, |len| len >= fewest)))
    }

    pub fn choice(&self, constants: &str) -> Made {
        let spaces = || Pattern::such(|byte| byte.is_ascii_whitespace(), Out::Nothing);
        let char = |c: char| match c {
            ' ' => spaces().then(spaces().repeated()),
            _ => self.escapes.plain(&c.to_string(), Out::Nothing),
        };
        let constant = |text: &str| Pattern::InTurn(text.chars().map(char).collect());
        let machine = machine(Pattern::Either(constants.split('|').map(constant).collect()))?;
        let step = |state, byte| Some(machine.step(state, byte).filter(|_| self.within.allows(byte))?.0);
        let table = Table::silent(0, step, |state| machine.accepts(state).is_some());
        if let Some(text) =
            constants.split('|').find(|it| self.charset.encode(it).is_none_or(|it| !table.fits(&it)))
        {
            return Err(format!("no page in {} can have {text:?} here", self.charset.name()));
        }
        Ok(Hole { is_blind: false, ..Hole::blind(Role::Choice, table) })
    }

    /// A text that has none of the words, in either case and however they are spelled.
    pub fn gate(&self, words: &str) -> Made {
        let char = |c: char| {
            let cases = c.to_lowercase().chain(c.to_uppercase());
            let spelled = |c: char| self.escapes.char(c, Out::Nothing, Out::Nothing);
            Pattern::Either(cases.map(spelled).collect()).or(self.escapes.plain(&c.to_string(), Out::Nothing))
        };
        let words = Vec::from_iter(words.split('|').map(str::trim));
        if words.contains(&"") {
            return Err("expected words with | between them".into());
        }
        let words = words.iter().map(|word| Pattern::InTurn(word.chars().map(char).collect()));
        let machine =
            machine(Pattern::such(|_| true, Out::Nothing).repeated().then(Pattern::Either(words.collect())))?;
        let step = |state, byte| machine.step(state, byte).filter(|&(to, _)| machine.accepts(to).is_none());
        let table = self.trimmed(step, |_| true);
        Ok(Hole {
            role: Role::Gate,
            table,
            untaken: Some(self.any_trimmed()),
            takes_words: true,
            is_blind: false,
            kept_as: None,
        })
    }

    /// An amount or a date that is spelled like an example, and perhaps below zero like a second.
    pub fn example(&self, kind: &str, examples: &str, edition: Edition) -> Made {
        let mut declared = serde_json::json!({"type": kind});
        examples.splitn(2, '|').zip(["like", "negative"]).for_each(|(it, key)| declared[key] = it.into());
        let declared = declared.to_string();
        let json = Json::parse(declared.as_bytes(), 1).expect("it is JSON");
        let field = field::parse(kind, &Source { place: String::new(), json: &json }, edition);
        self.value(&field.map_err(|error| error.cause)?, Role::Slot)
    }

    /// A value of `field`, or of its type if the `role` is a slot's.
    pub fn value(&self, field: &Field, role: Role) -> Made {
        let (is_text, takes_words) = match &field.kind {
            Kind::Date { like: DateLike::Calendar(it), .. } if it.pieces.contains(&DatePiece::Any) => {
                return Err(
                    "a date with * could take words. Write its time beside it, as {digits}:{digits}".into()
                );
            }
            Kind::Name | Kind::Text => (true, true),
            Kind::Word { take, .. } => (true, take.is_empty() || take.iter().any(|word| word.is_open())),
            Kind::Id => (false, field.pattern.is_none()),
            Kind::Date { .. } | Kind::Amount { .. } => (false, false),
        };
        let mut spelled = field.clone();
        if let Kind::Amount { like, .. } = &mut spelled.kind {
            like.signs.retain(|sign| !(self.is_unsigned && sign.is_negative));
        }
        let machine = machine(spelling::value(&spelled, self.escapes))?;
        let table =
            self.trimmed(|state, byte| machine.step(state, byte), |state| machine.accepts(state).is_some());
        let is_blind = matches!(field.kind, Kind::Name | Kind::Text) || field.may_cover_secret();
        Ok(Hole {
            role,
            table,
            untaken: is_text.then(|| self.any_trimmed()),
            takes_words,
            is_blind,
            kept_as: None,
        })
    }

    /// What a text field takes in a row that isn't taken: anything, without the white space around it.
    fn any_trimmed(&self) -> Table {
        let any = self.any(Role::Slot).table;
        let step = |(state, phase), byte: u8| {
            let phase = if byte.is_ascii_whitespace() { Phase::after_space(phase)? } else { Phase::Word };
            Some((any.step(state, byte)?, phase))
        };
        Table::silent((0, Phase::Start), step, |(_, phase)| phase != Phase::Space)
    }

    /// The table of a machine that gets one space for each run of white space, which may stand at neither end.
    fn trimmed(&self, step: impl Fn(u16, u8) -> Option<(u16, Out)>, accepts: impl Fn(u16) -> bool) -> Table {
        // A run's later bytes give a filler wherever its first gave anything.
        let step = |(state, phase, later): (u16, Phase, Out), byte: u8| match phase {
            _ if !self.within.allows(byte) => None,
            _ if !byte.is_ascii_whitespace() => {
                step(state, byte).map(|(to, out)| ((to, Phase::Word, Out::Nothing), out))
            }
            Phase::Start => None,
            Phase::Space => Some(((state, phase, later), later)),
            Phase::Word => step(state, b' ').map(|(to, out)| match out {
                Out::Nothing => ((to, Phase::Space, out), out),
                Out::Copy => ((to, Phase::Space, Out::FILLER), Out::Write(b' ')),
                Out::Write(_) => ((to, Phase::Space, Out::FILLER), out),
            }),
        };
        let accepts = |(state, phase, _)| phase != Phase::Space && accepts(state);
        Table::explore((0, Phase::Start, Out::Nothing), step, accepts)
    }
}

/// What the last byte of a value was.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    Start,
    Word,
    Space,
}

impl Phase {
    fn after_space(self) -> Option<Self> {
        (self != Self::Start).then_some(Self::Space)
    }
}

fn machine(pattern: Pattern) -> Result<Machine, String> {
    Machine::of(pattern).map_err(|error| error.to_string())
}
